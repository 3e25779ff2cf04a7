//! Drives anti-entropy over links. Every decision is [`Exchange`]'s; this supplies the clock, the
//! lanes and the site log. A new link starts from what each side holds, so any interruption resumes.

use std::time::{Duration, Instant};

use ed25519_dalek::SigningKey;
use hawser_model::SiteId;
use hawser_net::{Lane, LaneReceiver, LaneSender};
use hawser_replica::{Command, Exchange, Log};
use hawser_site::Site;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::LinkError;
use crate::wire::{Decoder, Encoder};

/// How often the exchange is told the time.
const TICK: Duration = Duration::from_millis(100);

pub(crate) struct Trader {
    site: Site,
    exchange: Mutex<Exchange>,
    started: Instant,
    /// Fires when the exchange may have something new to send.
    stirred: watch::Sender<()>,
}

impl Trader {
    pub(crate) fn new(site: Site, key: SigningKey) -> Self {
        let exchange = Exchange::new(key, Duration::ZERO).into();
        Self { site, exchange, started: Instant::now(), stirred: watch::Sender::new(()) }
    }

    pub(crate) fn forks(&self) -> Vec<SiteId> {
        self.exchange.lock().forks().collect()
    }

    pub(crate) fn set_primary_lag(&self, lags: bool) {
        self.with(|exchange, _, _| exchange.handle_primary_lag(lags));
        self.stirred.send_replace(());
    }

    /// Passes on the time and the growth of the log, and lets a restarted primary commit again.
    pub(crate) async fn run(&self) {
        let stir = async {
            let mut positions = self.site.positions();
            while !matches!(tokio::time::timeout(TICK, positions.changed()).await, Ok(Err(_))) {
                self.stirred.send_replace(());
            }
        };
        let open_epochs = async {
            loop {
                if !self.with(|exchange, now, log| exchange.epoch_is_due(now, log)) {
                    tokio::time::sleep(TICK).await;
                } else if let Err(refusal) = self.site.execute_remote(Command::OpenEpoch).await {
                    tracing::error!(%refusal, "the primary cannot resume committing");
                    tokio::time::sleep(Duration::from_secs(10)).await;
                }
            }
        };
        tokio::select! {
            () = stir => {}
            () = open_epochs => {}
        }
    }

    /// Trades entries with `peer` until the link ends. The previous call for it must have been dropped.
    pub(crate) async fn link(&self, peer: SiteId, Lane { tx, rx }: Lane) -> Result<(), LinkError> {
        struct Connected<'a>(&'a Trader, SiteId);
        impl Drop for Connected<'_> {
            fn drop(&mut self) {
                self.0.exchange.lock().handle_disconnected(self.1);
                self.0.stirred.send_replace(());
            }
        }
        self.with(|exchange, now, _| exchange.handle_connected(now, peer));
        let _connected = Connected(self, peer);
        tokio::try_join!(self.send(peer, tx), self.receive(peer, rx)).map(drop)
    }

    async fn send(&self, peer: SiteId, lane: LaneSender) -> Result<(), LinkError> {
        let (mut encoder, mut stirred) = (Encoder::new()?, self.stirred.subscribe());
        loop {
            let slot = lane.ready().await?;
            stirred.mark_unchanged();
            match self.with(|exchange, now, log| exchange.poll_message(now, log, peer)) {
                Some(message) => slot.send(encoder.encode(&message)?),
                None => drop(stirred.changed().await),
            }
        }
    }

    async fn receive(&self, peer: SiteId, mut lane: LaneReceiver) -> Result<(), LinkError> {
        let mut decoder = Decoder::new()?;
        loop {
            let message = decoder.decode(&lane.recv().await?)?;
            if let Some(batch) = self.with(|exchange, _, log| exchange.handle_message(log, peer, message))? {
                self.site.execute_remote(Command::Ingest(batch)).await.map_err(LinkError::Refused)?;
            }
            self.stirred.send_replace(());
        }
    }

    /// The view is taken under the lock, so that the exchange never sees the log go backwards.
    fn with<T>(&self, step: impl FnOnce(&mut Exchange, Duration, &Log) -> T) -> T {
        tokio::task::block_in_place(|| {
            let mut exchange = self.exchange.lock();
            step(&mut exchange, self.started.elapsed(), &self.site.view().log())
        })
    }
}
