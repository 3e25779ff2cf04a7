//! Other sites' work, and how it gives way to the people at this one.
//!
//! The site log executes one thing at a time, so a call waits for whatever is ahead of it. While people
//! are at work, other sites' work goes in short [slices](slice), and none starts in the middle of a save.
//! Otherwise it goes in large ones. Either way, one is executed while the one before it is logged and stored.

mod slice;

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::{join_all, try_join_all};
use futures_util::stream::{FuturesOrdered, StreamExt};
use hawser_model::Seen;
use hawser_replica::{Batch, Command, Refusal, Reply, are_one_sequence, transfer};
use hawser_sitelog::Handling;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::order::Order;
use crate::{Cargo, Site, Sort};
use slice::{Pace, Slice, weight_of};

/// People count as at work for this long after a call. The first after a longer pause may meet a large slice.
const AT_WORK_FOR: Duration = Duration::from_secs(10);

/// A save is several calls, each of which follows the one before within about this.
const LULL: Duration = Duration::from_millis(4);

/// The longest that one slice waits for a lull.
const PATIENCE: Duration = Duration::from_millis(12);

/// While entries wait, landing leaves them most of the time. Fresh saves are behind them, and they supersede much that is incoming.
const MOST_VERSIONS_BESIDE_ENTRIES: usize = 512;

/// One slice is executed while the one before it is logged and stored.
const IN_FLIGHT: usize = 2;

pub(crate) struct Turn {
    /// How long a slice may wait for a lull: no longer than slices have worked, since in a full office none ever comes.
    patience: Mutex<Duration>,
    /// A slice holds this meanwhile, so that the next does not pass it.
    waiting: tokio::sync::Mutex<()>,
    in_flight: Semaphore,
    reading_ahead: Arc<Semaphore>,
    /// Each intake that is under way holds a clone.
    intakes: Arc<()>,
    entries: Mutex<Pace>,
    versions: Mutex<Pace>,
}

impl Default for Turn {
    fn default() -> Self {
        let (patience, waiting, intakes, entries, versions) = Default::default();
        let (in_flight, reading_ahead) = (Semaphore::new(IN_FLIGHT), Semaphore::new(IN_FLIGHT).into());
        Self { patience, waiting, in_flight, reading_ahead, intakes, entries, versions }
    }
}

impl Site {
    /// Executes one slice of work that nobody here is waiting for. On return it is durable on a
    /// majority, and this node shows it.
    pub async fn execute_remote(&self, command: Command) -> Result<Reply, Refusal> {
        self.ready().await;
        let turn = &self.0.remote_turn;
        let _in_flight = turn.in_flight.acquire().await;
        let waiting = turn.waiting.lock().await;
        let (queued, patience) = (Instant::now(), std::mem::take(&mut *turn.patience.lock()));
        while (self.calls_waiting() > 0 || self.was_called_within(LULL)) && queued.elapsed() < patience {
            tokio::time::sleep(LULL / 4).await;
        }
        let (left, began) = (patience.saturating_sub(queued.elapsed()), Instant::now());
        let paced = match &command {
            Command::Ingest { batches, .. } if !batches.is_empty() => {
                Some((&turn.entries, batches.iter().map(weight_of).sum()))
            }
            Command::Land(versions) => Some((&turn.versions, versions.len() as u64)),
            _ => None,
        };
        drop(waiting);
        let answer = self.submit_as(Order::Replica(command), Cargo::default(), Handling::Background).await;
        *turn.patience.lock() = PATIENCE.min(left + began.elapsed());
        paced.into_iter().for_each(|(pace, size)| pace.lock().note(size, began.elapsed()));
        answer.into_reply()
    }

    /// Takes in batches from one peer, in slices. After a refusal, only those before some point are in.
    pub async fn ingest(&self, batches: &[Batch]) -> Result<(), Refusal> {
        self.ready().await;
        let _intake = Arc::clone(&self.0.remote_turn.intakes);
        let ingest =
            |batches: &[Batch]| Command::Ingest { batches: batches.to_vec(), effort: self.slice().effort };
        let take_in = async |command: Command, end: usize, is_early: bool| {
            self.wait_for_room_for(&command).await;
            (self.execute_remote(command).await, end, is_early)
        };
        // The batches before `done` are in, and those from there to `sent` on their way.
        let (mut done, mut sent, mut flights) = (0, 0, FuturesOrdered::new());
        loop {
            while flights.len() < IN_FLIGHT && sent < batches.len() {
                let (end, is_early) = (sent + self.slice().takes(&batches[sent..]), sent > done);
                if is_early && !are_one_sequence(&batches[done..end]) {
                    break;
                }
                flights.push_back(take_in(ingest(&batches[sent..end]), end, is_early));
                sent = end;
                self.read_ahead(&batches[sent..]);
            }
            let Some((reply, end, is_early)) = flights.next().await else { return Ok(()) };
            match reply {
                Ok(Reply::Again) => {
                    (sent, flights) = (done, FuturesOrdered::new());
                    let go_on = async |_| {
                        while self.execute_remote(ingest(&[])).await? == Reply::Again {}
                        Ok::<_, Refusal>(())
                    };
                    try_join_all((0..IN_FLIGHT).map(&go_on)).await?;
                }
                Ok(_) => done = end,
                // It may have passed the one before it, so it is sent again.
                Err(Refusal::Batch(_)) if is_early => (sent, flights) = (done, FuturesOrdered::new()),
                Err(refusal) => return Err(refusal),
            }
        }
    }

    /// Has an idle processor bring the rows for the next slice of `batches` into the store's cache. Nobody waits for that.
    fn read_ahead(&self, batches: &[Batch]) {
        if batches.is_empty() || hawser_store::reader_count() <= IN_FLIGHT {
            return;
        }
        let Ok(permit) = Arc::clone(&self.0.remote_turn.reading_ahead).try_acquire_owned() else { return };
        let (view, next) = (self.view(), batches[..self.slice().takes(batches)].to_vec());
        tokio::task::spawn_blocking(move || {
            let (tree, _permit) = (view.tree(), permit);
            next.iter()
                .flat_map(Batch::entries)
                .filter(|it| it.check().is_ok())
                .for_each(|it| tree.read_ahead(it));
        });
    }

    /// Takes one step of a transfer. After the last, it returns when the new state is shown.
    pub async fn transfer(&self, id: u64, step: transfer::Step) -> Result<(), Refusal> {
        let command = Command::Transfer { id, step };
        let go_on = || self.execute_remote(Command::Ingest { batches: Vec::new(), effort: self.effort() });
        self.wait_for_room_for(&command).await;
        while self.execute_remote(command.clone()).await? == Reply::Again {
            while go_on().await? == Reply::Again {}
        }
        while self.view().log().is_adopting() {
            go_on().await?;
        }
        Ok(())
    }

    /// How much one command may do just now, of work that is not timed.
    pub(crate) fn effort(&self) -> u64 {
        match self.is_cramped() || self.was_called_within(AT_WORK_FOR) {
            true => Slice::SMALL.effort,
            false => Slice::LARGE.effort,
        }
    }

    /// Shows versions whose bytes are durable at this site, in slices.
    /// One that is refused does not hold the others up.
    pub async fn land(&self, versions: &[Seen]) -> Result<(), Refusal> {
        let rest = Mutex::new(versions);
        let next = || {
            let most = if self.suspects(Sort::Landing) { 1 } else { self.slice().versions };
            let mut rest = rest.lock();
            let count = rest.len().min(most).max(1);
            rest.split_off(..count).map(|now| Command::Land(now.to_vec()))
        };
        let land = async |_| {
            let mut outcome = Ok(());
            while let Some(command) = next() {
                outcome = outcome.and(self.execute_remote(command).await.map(drop));
            }
            outcome
        };
        join_all((0..IN_FLIGHT).map(&land)).await.into_iter().collect()
    }

    fn slice(&self) -> Slice {
        let turn = &self.0.remote_turn;
        let slice = if self.is_cramped() {
            Slice::SMALL
        } else if self.was_called_within(AT_WORK_FOR) {
            let least = Slice::SMALL.for_threads(hawser_store::reader_count());
            least.grown_to(*turn.entries.lock(), *turn.versions.lock())
        } else {
            Slice::LARGE
        };
        match Arc::strong_count(&turn.intakes) {
            1 => slice,
            _ => Slice { versions: slice.versions.min(MOST_VERSIONS_BESIDE_ENTRIES), ..slice },
        }
    }

    /// On a disk that is nearly full, a large slice would overshoot into the room that is kept for saves.
    fn is_cramped(&self) -> bool {
        self.content().space().is_ok_and(|space| space.incoming_bytes == 0)
    }

    fn was_called_within(&self, span: Duration) -> bool {
        self.0.published.called_at.lock().is_some_and(|at| at.elapsed() < span)
    }
}
