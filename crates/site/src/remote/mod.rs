//! Other sites' work, and how it gives way to the people at this one.
//!
//! The site log executes one thing at a time, so a call waits for whatever is ahead of it. Other sites' work
//! therefore goes in slices, which are [sized by the time](gauge) that the last ones took. While people are at work
//! they are short, and none starts in the middle of a save.

mod gauge;

use std::time::{Duration, Instant};

use hawser_model::{Seen, codec};
use hawser_replica::{Batch, Command, EFFORT, MAX_BATCHES, Refusal, Reply, transfer};
use hawser_sitelog::Handling;
use tokio::sync::Mutex;

use crate::order::Order;
use crate::{Cargo, Site, Sort};
use gauge::{Gauge, Work};

/// People count as at work for this long after a call. The first after a longer pause may meet a large slice.
const AT_WORK_FOR: Duration = Duration::from_secs(10);

/// A save is several calls, each of which follows the one before within about this.
const LULL: Duration = Duration::from_millis(4);

/// The longest that one slice waits for a lull.
const PATIENCE: Duration = gauge::LONG;

/// How many tentative operations a slice may redo for each entry that it may take in.
const EFFORT_PER_WEIGHT: u64 = 8;

/// A batch has a signature to check, however little is in it.
const LEAST_WEIGHT: u64 = 4;

const BYTES_PER_WEIGHT: u64 = 256;

fn weight_of(batch: &Batch) -> u64 {
    match batch.weight() {
        full if full >= Work::Entries.least() => full,
        entries => entries.max(LEAST_WEIGHT).max(codec::encode(batch).len() as u64 / BYTES_PER_WEIGHT),
    }
}

/// How many of `batches` go in a slice of at `most` that weight, and what they weigh. A peer that commits as fast as
/// people here save sends many small ones, and with one to a slice a busy site would fall ever further behind.
fn fill(most: u64, batches: &[Batch]) -> (usize, u64) {
    let (mut count, mut weight) = (0, 0);
    for more in batches.iter().take(MAX_BATCHES).map(weight_of) {
        if count > 0 && weight + more > most {
            break;
        }
        (count, weight) = (count + 1, weight + more);
    }
    (count, weight)
}

#[derive(Default)]
pub(crate) struct Slices {
    /// Held for each, so that they go one at a time. Says how long the next may wait for a lull: no
    /// longer than slices have worked, since in a full office none ever comes.
    turn: Mutex<Duration>,
    gauge: parking_lot::Mutex<Gauge>,
}

impl Site {
    /// Executes one slice of work that nobody here is waiting for. On return it is durable on a
    /// majority, and this node shows it.
    pub async fn execute_remote(&self, command: Command) -> Result<Reply, Refusal> {
        self.execute_slice(command, None).await
    }

    /// Like [`Self::execute_remote`], and learns from it how long so much of that work takes.
    async fn execute_slice(&self, command: Command, size: Option<(Work, u64)>) -> Result<Reply, Refusal> {
        self.ready().await;
        let mut patience = self.0.slices.turn.lock().await;
        let queued = Instant::now();
        while (self.calls_waiting() > 0 || self.was_called_within(LULL)) && queued.elapsed() < *patience {
            tokio::time::sleep(LULL / 4).await;
        }
        let (left, began) = (patience.saturating_sub(queued.elapsed()), Instant::now());
        let answer = self.submit_as(Order::Replica(command), Cargo::default(), Handling::Background).await;
        *patience = PATIENCE.min(left + began.elapsed());
        let reply = answer.into_reply();
        if let (Some((work, size)), Ok(Reply::Done)) = (size, &reply) {
            self.0.slices.gauge.lock().note(work, size, self.0.log.background_took());
        }
        reply
    }

    /// Takes in batches from one peer, in slices. Together they must fit in one command.
    /// After a refusal, only those before some point are in.
    pub async fn ingest(&self, mut batches: &[Batch]) -> Result<(), Refusal> {
        self.ready().await;
        let ingest = |batches: &[Batch]| Command::Ingest { batches: batches.to_vec(), effort: self.effort() };
        while !batches.is_empty() {
            let (count, weight) = fill(self.slice(Work::Entries), batches);
            let (now, later) = batches.split_at(count);
            let command = ingest(now);
            self.wait_for_room_for(&command).await;
            match self.execute_slice(command, Some((Work::Entries, weight))).await? {
                Reply::Again => while self.execute_remote(ingest(&[])).await? == Reply::Again {},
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
        EFFORT.min(EFFORT_PER_WEIGHT * self.slice(Work::Entries))
    }

    /// Shows versions whose bytes are durable at this site, in slices.
    /// One that is refused does not hold the others up.
    pub async fn land(&self, mut versions: &[Seen]) -> Result<(), Refusal> {
        let mut outcome = Ok(());
        while !versions.is_empty() {
            let most = if self.suspects(Sort::Landing) { 1 } else { self.slice(Work::Landing) as usize };
            let now;
            (now, versions) = versions.split_at(versions.len().min(most));
            let size = Some((Work::Landing, now.len() as u64));
            outcome = outcome.and(self.execute_slice(Command::Land(now.to_vec()), size).await.map(drop));
        }
        outcome
    }

    /// How much `work` the next slice may hold.
    fn slice(&self, work: Work) -> u64 {
        // On a disk that is nearly full, a large one would overshoot into the room that is kept for saves.
        let is_cramped = self.content().space().is_ok_and(|space| space.incoming_bytes == 0);
        let is_at_work = self.was_called_within(AT_WORK_FOR);
        if is_cramped { work.least() } else { self.0.slices.gauge.lock().size(work, is_at_work) }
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
        assert_eq!([64, 2048].map(|most| fill(most, &batches).0), [16, MAX_BATCHES]);
    }
}
