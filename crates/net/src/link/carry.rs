//! Carries a link's lanes over byte streams: one for each lane, or one for all.
//!
//! Messages go in fragments, most urgent lane first. A frame is a tag byte, a 16-bit length and a payload.

use std::array;
use std::io;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::{Semaphore, mpsc};

use super::cap::Throttle;
use super::pulse::{Health, Pulse};
use super::quic::Path;
use super::stall::Flow;
use super::turns::Turns;
use super::{FAR_AWAY, LANES, Lane, MAX_MESSAGE_BYTES};
use crate::{LONGEST_ROUND_TRIP, Stream, violation};

/// Holds a more urgent message up for 33 ms at 2 Mbit/s.
const TCP_FRAGMENT_BYTES: usize = 8 << 10;
/// What a lane may have sent and not yet had read: several times what the longest, fastest link holds.
pub(super) const WINDOW_BYTES: usize = 16 << 20;
/// Signals that wait to be written. A ping that finds no room is not needed.
const QUEUED_SIGNALS: usize = 8;

/// A link with a shorter round trip is taken for a local network's, until it turns out to be slower.
const NEARBY: Duration = Duration::from_millis(15);
const NEARBY_RATE: u64 = 100_000_000;
/// Over TCP nothing is measured, so a link is taken for a satellite's or an office's.
const FAR_RATE: u64 = 250_000;
const OFFICE_RATE: u64 = 2_500_000;

type Reader = Box<dyn AsyncRead + Send + Unpin>;
type Writer = Box<dyn AsyncWrite + Send + Unpin>;

/// The streams of a link that has just opened.
pub(crate) struct Wire {
    pub(super) readers: Vec<Reader>,
    pub(super) writers: Vec<Writer>,
    /// `None` over TCP.
    pub(super) path: Option<Path>,
    /// Whom the other end's certificate names.
    pub(super) peer: Option<hawser_trust::Peer>,
    /// As the handshake found it.
    pub(super) round_trip: Duration,
}

impl Wire {
    pub(crate) fn over_tcp(stream: Stream, round_trip: Duration) -> Self {
        let peer = hawser_trust::Peer::of(stream.get_ref().1);
        let (reader, writer) = tokio::io::split(stream);
        Self {
            readers: vec![Box::new(reader)],
            writers: vec![Box::new(writer)],
            path: None,
            peer,
            round_trip,
        }
    }
}

pub(super) enum Frame {
    Fragment {
        lane: usize,
        last: bool,
        bytes: Bytes,
    },
    /// That much of the lane's window has been read.
    Credit {
        lane: usize,
        bytes: u32,
    },
    Ping,
    Pong,
    /// The most bytes a second that the sender of this wants to receive.
    Allowance(NonZeroU64),
}

impl Frame {
    fn expects_answer(&self) -> bool {
        matches!(self, Self::Fragment { .. } | Self::Ping)
    }

    fn encode(&self) -> Vec<u8> {
        let frame = |kind: u8, lane: usize, payload: &[u8]| {
            [&[kind << 2 | lane as u8][..], &(payload.len() as u16).to_be_bytes(), payload].concat()
        };
        match self {
            Self::Fragment { lane, last, bytes } => frame(u8::from(*last), *lane, bytes),
            Self::Credit { lane, bytes } => frame(2, *lane, &bytes.to_be_bytes()),
            Self::Ping => frame(3, 0, &[]),
            Self::Pong => frame(4, 0, &[]),
            Self::Allowance(rate) => frame(5, 0, &rate.get().to_be_bytes()),
        }
    }

    async fn read(reader: &mut BufReader<Reader>) -> io::Result<Self> {
        let tag = reader.read_u8().await?;
        let mut payload = vec![0; reader.read_u16().await?.into()];
        reader.read_exact(&mut payload).await?;
        let lane = usize::from(tag & 3);
        match (tag >> 2, payload.as_slice()) {
            (kind @ (0 | 1), _) => Ok(Self::Fragment { lane, last: kind == 1, bytes: payload.into() }),
            (2, &[a, b, c, d]) => Ok(Self::Credit { lane, bytes: u32::from_be_bytes([a, b, c, d]) }),
            (3, []) => Ok(Self::Ping),
            (4, []) => Ok(Self::Pong),
            (5, rate)
                if let Some(rate) =
                    rate.try_into().ok().map(u64::from_be_bytes).and_then(NonZeroU64::new) =>
            {
                Ok(Self::Allowance(rate))
            }
            _ => Err(violation("a frame of no known kind")),
        }
    }
}

/// What a message takes of the window. One that is too long goes out too, for the receiver to refuse.
fn charge(message: &Bytes) -> u32 {
    (message.len().min(MAX_MESSAGE_BYTES) + 64) as u32
}

/// For how long, in all, some lane has had a fragment waiting for the link.
#[derive(Default)]
pub(super) struct Backlog {
    waits: [bool; LANES],
    since: Option<Instant>,
    earlier: Duration,
}

impl Backlog {
    pub(super) fn total(&self) -> Duration {
        self.earlier + self.since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    fn note(&mut self, lane: usize, waits: bool) {
        (self.earlier, self.waits[lane]) = (self.total(), waits);
        self.since = self.waits.contains(&true).then(Instant::now);
    }
}

/// The state that one link's tasks share.
pub(super) struct Carrier {
    pub(super) path: Option<Path>,
    /// With the count of signs of life that it has been told of.
    pulse: Mutex<(Pulse, u64)>,
    /// See [`super::Traffic`].
    pub(super) sent: AtomicU64,
    pub(super) backlog: Mutex<Backlog>,
    pub(super) received: AtomicU64,
    has_received: AtomicBool,
    first_round_trip: Duration,
    signals: mpsc::Sender<Frame>,
    may_send: [Semaphore; LANES],
    may_receive: [Semaphore; LANES],
    site_cap: Arc<Mutex<Throttle>>,
    allowance: Mutex<Throttle>,
}

impl Carrier {
    /// Also returns the work of carrying, which ends when a stream breaks, the peer misbehaves or a
    /// lane is dropped.
    pub(super) fn new(
        Wire { readers, writers, path, round_trip, .. }: Wire,
        lanes: [Lane; LANES],
        dialled_here: bool,
        site_cap: Arc<Mutex<Throttle>>,
    ) -> (Arc<Self>, impl Future<Output = io::Result<()>> + Send) {
        let (now, (signals, queued_signals)) = (Instant::now(), mpsc::channel(QUEUED_SIGNALS));
        let windows = || array::from_fn(|_| Semaphore::new(WINDOW_BYTES));
        let carrier = Arc::new(Self {
            path,
            pulse: (Pulse::new(now, dialled_here), 0).into(),
            sent: 0.into(),
            backlog: Mutex::default(),
            received: 0.into(),
            has_received: false.into(),
            first_round_trip: round_trip,
            signals,
            may_send: windows(),
            may_receive: windows(),
            site_cap,
            allowance: Throttle::new(None, now).into(),
        });
        (carrier.clone(), async move {
            let (fragments, queues): (Vec<_>, _) = (0..LANES).map(|_| mpsc::channel(1)).unzip();
            // Bounded by `may_receive`.
            let (inboxes, arrived): (Vec<_>, Vec<_>) = (0..LANES).map(|_| mpsc::unbounded_channel()).unzip();
            let ends = lanes.into_iter().zip(arrived).enumerate();
            let lanes =
                try_join_all(ends.map(|(n, (lane, inbox))| carrier.lane(n, lane, &fragments[n], inbox)));
            let reads = try_join_all(readers.into_iter().map(|reader| carrier.read(reader, &inboxes)));
            let timing = try_join_all(carrier.path.iter().map(Path::keep_time));
            tokio::try_join!(reads, timing, carrier.write(writers, queued_signals, queues), lanes).map(drop)
        })
    }

    /// Lets `with` see or change the pulse. QUIC acknowledges by itself, so there any packet is an answer.
    pub(super) fn pulse<T>(&self, with: impl FnOnce(&mut Pulse) -> T) -> T {
        let signs = self.path.as_ref().map_or(0, Path::signs_of_life);
        let (pulse, told) = &mut *self.pulse.lock();
        if signs > *told {
            *told = signs;
            pulse.heard(Instant::now(), false);
        }
        with(pulse)
    }

    pub(super) fn round_trip(&self) -> Duration {
        self.path.as_ref().map_or(self.first_round_trip, Path::round_trip).min(LONGEST_ROUND_TRIP)
    }

    /// See [`super::LaneSender::rate`].
    fn rate(&self) -> u64 {
        let rate = match self.path.as_ref().map(|path| path.governor.rate()) {
            None | Some((_, false)) if self.round_trip() < NEARBY => NEARBY_RATE,
            Some((rate, _)) => rate,
            None if self.round_trip() >= FAR_AWAY => FAR_RATE,
            None => OFFICE_RATE,
        };
        let caps = [self.site_cap.lock().rate, self.allowance.lock().rate];
        caps.into_iter().flatten().map(NonZeroU64::get).fold(rate, u64::min)
    }

    pub(super) fn health(&self) -> Health {
        let round_trip = self.round_trip();
        self.pulse(|pulse| {
            pulse.round_trip = round_trip;
            pulse.health(Instant::now())
        })
    }

    /// Whether any whole message has arrived.
    pub(super) fn has_received(&self) -> bool {
        self.has_received.load(Relaxed)
    }

    /// TCP delivers in order, so there a link that moves nothing has no pulse either.
    pub(super) fn flow(&self, now: Instant) -> Flow {
        match self.path.as_ref().map_or(Flow::Moving, |path| path.flow(now)) {
            Flow::Moving if !self.has_received() => Flow::Unsure,
            flow => flow,
        }
    }

    pub(super) fn lags(&self) -> bool {
        let least = if self.path.is_some() { Duration::ZERO } else { Duration::from_secs(1) };
        let round_trip = self.round_trip().max(least);
        self.pulse(|pulse| pulse.lags(Instant::now(), round_trip))
    }

    pub(super) fn ping(&self, now: Instant) {
        self.pulse(|pulse| pulse.expect(now));
        self.signal(Frame::Ping);
    }

    /// Returns whether there was room for it.
    pub(super) fn signal(&self, frame: Frame) -> bool {
        self.signals.try_send(frame).is_ok()
    }

    /// Cuts the lane's outgoing messages into fragments, and hands over its incoming ones.
    async fn lane(
        &self,
        lane: usize,
        Lane { tx: deliver, rx: mut outbox }: Lane,
        fragments: &mpsc::Sender<Frame>,
        mut inbox: mpsc::UnboundedReceiver<Bytes>,
    ) -> io::Result<()> {
        let send = async {
            deliver.rate.store(self.rate(), Relaxed);
            while let Ok(mut message) = outbox.recv().await {
                deliver.rate.store(self.rate(), Relaxed);
                tracing::trace!(lane, bytes = message.len(), "message");
                self.may_send[lane].acquire_many(charge(&message)).await.map_err(closed)?.forget();
                loop {
                    let most =
                        self.path.as_ref().map_or(TCP_FRAGMENT_BYTES, |path| path.governor.fragment_bytes());
                    let bytes = message.split_to(message.len().min(most));
                    let (last, length) = (message.is_empty(), bytes.len());
                    self.backlog.lock().note(lane, true);
                    fragments.send(Frame::Fragment { lane, last, bytes }).await.map_err(closed)?;
                    self.sent.fetch_add(length as u64, Relaxed);
                    self.backlog.lock().note(lane, false);
                    if last {
                        break;
                    }
                }
            }
            Err::<(), _>(closed(()))
        };
        let receive = async {
            let mut read = 0;
            while let Some(message) = inbox.recv().await {
                read += charge(&message);
                deliver.send(message).await.map_err(closed)?;
                if read as usize >= WINDOW_BYTES / 8 {
                    self.may_receive[lane].add_permits(read as usize);
                    let credit = Frame::Credit { lane, bytes: std::mem::take(&mut read) };
                    self.signals.send(credit).await.map_err(closed)?;
                }
            }
            Ok(())
        };
        tokio::try_join!(send, receive).map(drop)
    }

    async fn write(
        &self,
        mut writers: Vec<Writer>,
        mut signals: mpsc::Receiver<Frame>,
        queues: Vec<mpsc::Receiver<Frame>>,
    ) -> io::Result<()> {
        let mut turns = Turns::new(queues);
        loop {
            let frame = tokio::select! {
                biased;
                signal = signals.recv() => signal,
                fragment = self.next_fragment(&mut turns) => fragment,
            };
            let frame = frame.ok_or_else(|| closed(()))?;
            let (now, bytes) = (Instant::now(), frame.encode());
            self.pulse(|pulse| pulse.sent(now, matches!(frame, Frame::Fragment { .. })));
            self.site_cap.lock().charge(now, bytes.len());
            self.allowance.lock().charge(now, bytes.len());
            self.path.iter().for_each(|path| path.writing(bytes.len()));
            let stream = if let Frame::Fragment { lane, .. } = frame { lane % writers.len() } else { 0 };
            writers[stream].write_all(&bytes).await?;
            writers[stream].flush().await?;
        }
    }

    async fn next_fragment(&self, turns: &mut Turns) -> Option<Frame> {
        // The lane that was just served gets the chance to offer its next fragment.
        tokio::task::yield_now().await;
        let free_at = self.site_cap.lock().free_at.max(self.allowance.lock().free_at);
        if free_at > Instant::now() {
            tokio::time::sleep_until(free_at.into()).await;
        }
        let room = async {
            if let Some(path) = &self.path {
                path.governor.room().await;
            }
        };
        turns.next(room).await
    }

    /// Never waits for a lane's reader, so that signs of life always get through.
    async fn read(&self, reader: Reader, inboxes: &[mpsc::UnboundedSender<Bytes>]) -> io::Result<()> {
        let (mut reader, mut partial) = (BufReader::new(reader), <[BytesMut; LANES]>::default());
        loop {
            let frame = Frame::read(&mut reader).await?;
            if self.path.is_none() {
                self.pulse(|pulse| pulse.heard(Instant::now(), frame.expects_answer()));
            }
            match frame {
                Frame::Fragment { lane, last, bytes } => {
                    if partial[lane].len() + bytes.len() > MAX_MESSAGE_BYTES {
                        return Err(violation("a message is too long"));
                    }
                    self.received.fetch_add(bytes.len() as u64, Relaxed);
                    partial[lane].extend_from_slice(&bytes);
                    if last {
                        self.has_received.store(true, Relaxed);
                        let message = std::mem::take(&mut partial[lane]).freeze();
                        tracing::trace!(lane, bytes = message.len(), "received");
                        let room = self.may_receive[lane].try_acquire_many(charge(&message));
                        room.map_err(|_| violation("a lane's window was overrun"))?.forget();
                        inboxes[lane].send(message).map_err(closed)?;
                    }
                }
                Frame::Credit { lane, bytes } => {
                    if self.may_send[lane].available_permits() + bytes as usize > WINDOW_BYTES {
                        return Err(violation("credit for more than was sent"));
                    }
                    self.may_send[lane].add_permits(bytes as usize);
                }
                Frame::Allowance(rate) => self.allowance.lock().rate = Some(rate),
                Frame::Ping if self.path.is_none() => drop(self.signal(Frame::Pong)),
                Frame::Ping | Frame::Pong => {}
            }
        }
    }
}

fn closed<E>(_: E) -> io::Error {
    io::Error::new(io::ErrorKind::ConnectionAborted, "closed at this end")
}
