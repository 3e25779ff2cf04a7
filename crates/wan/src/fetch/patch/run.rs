//! The clocks and channels around a [`Desk`] and the [`Workshop`].

use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_net::LaneSender;
use hawser_site::blocking;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::desk::{Desk, LinkState};
use super::{Rebuild, Workshop};
use crate::fetch::Shared;
use crate::fetch::class::Way;
use crate::fetch::driver::Input;
use crate::fetch::job::Key;
use crate::fetch::message::FileTag;
use crate::fetch::queue::{AskQueue, Pending};

/// How often a desk with wishes looks at its link.
const TICK: Duration = Duration::from_millis(50);

/// How often the peer is told that it is worth waiting.
const REASSURE_EVERY: Duration = Duration::from_secs(5);

pub enum Errand {
    Wish(Box<Pending>),
    Hurry(FileTag),
}

/// One link's way to its desk.
pub struct Counter {
    /// Absent only during a step.
    desk: Option<Desk>,
    errands: mpsc::UnboundedReceiver<Errand>,
    finished: watch::Receiver<()>,
    reassured_at: Instant,
}

impl Counter {
    pub fn new(workshop: &Arc<Workshop>, errands: mpsc::UnboundedReceiver<Errand>) -> Self {
        let (desk, finished) = (Some(Desk::new(Arc::clone(workshop))), workshop.finished.subscribe());
        Self { desk, errands, finished, reassured_at: Instant::now() }
    }

    /// Waits for something to happen. Returns the asks to put back, and whether to tell the peer that more are coming.
    pub async fn next(&mut self, bulk: &LaneSender, queue: &Mutex<AskQueue>) -> (Vec<Pending>, bool) {
        let mut desk = self.desk.take().expect("no step is abandoned while its link lasts");
        let (was_empty, mut errands, mut wishes) = (desk.is_empty(), Vec::new(), Vec::new());
        tokio::select! {
            biased;
            _ = self.errands.recv_many(&mut errands, usize::MAX) => {}
            _ = self.finished.changed(), if !was_empty => {}
            () = tokio::time::sleep(TICK), if !was_empty => {}
        }
        for errand in errands {
            match errand {
                Errand::Wish(pending) => wishes.push(*pending),
                Errand::Hurry(file) => desk.hurry(file),
            }
        }
        let link = LinkState { rate: bulk.rate() as f64, asks: queue.lock().len(Way::Bulk) };
        let (ready, desk) = blocking(move || (desk.step(wishes, link), desk)).await;
        self.desk = Some(desk);
        let is_due = self.reassured_at.elapsed() >= REASSURE_EVERY;
        if was_empty || is_due {
            self.reassured_at = Instant::now();
        }
        (ready, is_due && !was_empty)
    }
}

/// Applies the patches that arrive, and tells the puller of each. They are as few as its jobs.
pub async fn rebuild_all(shared: &Shared, mut rebuilds: mpsc::UnboundedReceiver<(Key, Rebuild)>) {
    let mut running = JoinSet::new();
    while let Some((key, rebuild)) = rebuilds.recv().await {
        while running.try_join_next().is_some() {}
        let (workshop, inputs) = (Arc::clone(&shared.workshop), shared.inputs.clone());
        running.spawn(async move {
            let _ = inputs.send(Input::Rebuilt(key, workshop.rebuild(rebuild).await));
        });
    }
}
