//! Other sites' work, and how it gives way to the people at this one.
//!
//! The site log executes one thing at a time, so a call waits for whatever is ahead of it. While people
//! are at work, other sites' work goes in slices that take a fraction of a save, and none starts in the
//! middle of one. Otherwise it goes in large slices, which is several times as fast.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::{join_all, try_join_all};
use hawser_model::{Seen, codec};
use hawser_replica::{Batch, Command, EFFORT, MAX_BATCHES, Refusal, Reply, transfer};
use hawser_sitelog::Handling;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::order::Order;
use crate::{Cargo, Site, Sort};

/// People count as at work for this long after a call. The first after a longer pause may meet a large slice.
const AT_WORK_FOR: Duration = Duration::from_secs(10);

/// A save is several calls, each of which follows the one before within about this.
const LULL: Duration = Duration::from_millis(4);

/// The longest that one slice waits for a lull.
const PATIENCE: Duration = Duration::from_millis(12);

/// How much goes in one command.
struct Slice {
    /// Entries and notices.
    weight: u64,
    versions: usize,
    effort: u64,
}

/// For one thread: see [`Slice::for_threads`].
const SMALL: Slice = Slice { weight: 64, versions: 24, effort: EFFORT / 8 };
const LARGE: Slice = Slice { weight: 32 * 64, versions: 2048, effort: EFFORT };

/// While entries wait, landing leaves them most of the time. Fresh saves are behind them, and they supersede much that is incoming.
const MOST_VERSIONS_BESIDE_ENTRIES: usize = 512;

/// A batch has a signature to check, however little is in it.
const LEAST_WEIGHT: u64 = 4;

const BYTES_PER_WEIGHT: u64 = 256;

fn weight_of(batch: &Batch) -> u64 {
    match batch.weight() {
        full if full >= SMALL.weight => full,
        entries => entries.max(LEAST_WEIGHT).max(codec::encode(batch).len() as u64 / BYTES_PER_WEIGHT),
    }
}

impl Slice {
    /// One that takes not much longer when so many share it. Less of the work on entries can be shared.
    fn for_threads(self, threads: usize) -> Self {
        Self { weight: self.weight * threads.div_ceil(2) as u64, versions: self.versions * threads, ..self }
    }

    /// How many of `batches` it takes. A peer that commits as fast as people here save sends many small
    /// ones, and with one to a slice a busy site would fall ever further behind.
    fn takes(&self, batches: &[Batch]) -> usize {
        let mut weight = 0;
        let fits = |batch: &&Batch| {
            weight += weight_of(batch);
            weight <= self.weight
        };
        batches.iter().take(MAX_BATCHES).take_while(fits).count().max(1)
    }
}

/// One slice is executed while the one before it is logged and stored.
const IN_FLIGHT: usize = 2;

pub(crate) struct Turn {
    /// How long a slice may wait for a lull: no longer than slices have worked, since in a full office none ever comes.
    patience: Mutex<Duration>,
    in_flight: Semaphore,
    /// Each intake that is under way holds a clone.
    intakes: Arc<()>,
}

impl Default for Turn {
    fn default() -> Self {
        Self { patience: Mutex::default(), in_flight: Semaphore::new(IN_FLIGHT), intakes: Arc::default() }
    }
}

impl Site {
    /// Executes one slice of work that nobody here is waiting for. On return it is durable on a
    /// majority, and this node shows it.
    pub async fn execute_remote(&self, command: Command) -> Result<Reply, Refusal> {
        self.ready().await;
        let turn = &self.0.remote_turn;
        let _in_flight = turn.in_flight.acquire().await;
        let (queued, patience) = (Instant::now(), std::mem::take(&mut *turn.patience.lock()));
        while (self.calls_waiting() > 0 || self.was_called_within(LULL)) && queued.elapsed() < patience {
            tokio::time::sleep(LULL / 4).await;
        }
        let (left, began) = (patience.saturating_sub(queued.elapsed()), Instant::now());
        let answer = self.submit_as(Order::Replica(command), Cargo::default(), Handling::Background).await;
        *turn.patience.lock() = PATIENCE.min(left + began.elapsed());
        answer.into_reply()
    }

    /// Takes in batches from one peer, in slices. Together they must fit in one command.
    /// After a refusal, only those before some point are in.
    pub async fn ingest(&self, mut batches: &[Batch]) -> Result<(), Refusal> {
        self.ready().await;
        let _intake = Arc::clone(&self.0.remote_turn.intakes);
        let ingest =
            |batches: &[Batch]| Command::Ingest { batches: batches.to_vec(), effort: self.slice().effort };
        while !batches.is_empty() {
            let (now, later) = batches.split_at(self.slice().takes(batches));
            let command = ingest(now);
            self.wait_for_room_for(&command).await;
            match self.execute_remote(command).await? {
                Reply::Again => {
                    let go_on = async |_| {
                        while self.execute_remote(ingest(&[])).await? == Reply::Again {}
                        Ok::<_, Refusal>(())
                    };
                    try_join_all((0..IN_FLIGHT).map(&go_on)).await?;
                }
                _ => batches = later,
            }
        }
        Ok(())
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

    /// How much one command may do just now.
    pub(crate) fn effort(&self) -> u64 {
        self.slice().effort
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
        // On a disk that is nearly full, a large one would overshoot into the room that is kept for saves.
        let is_cramped = self.content().space().is_ok_and(|space| space.incoming_bytes == 0);
        if is_cramped {
            SMALL
        } else if self.was_called_within(AT_WORK_FOR) {
            SMALL.for_threads(hawser_store::reader_count())
        } else if Arc::strong_count(&self.0.remote_turn.intakes) > 1 {
            Slice { versions: MOST_VERSIONS_BESIDE_ENTRIES, ..LARGE }
        } else {
            LARGE
        }
    }

    fn was_called_within(&self, span: Duration) -> bool {
        self.0.published.called_at.lock().is_some_and(|at| at.elapsed() < span)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_batches_share_a_slice() {
        let batches = vec![Batch::default(); 100];
        assert_eq!([SMALL.takes(&batches), LARGE.takes(&batches)], [16, MAX_BATCHES]);
    }
}
