//! Keeps SQLite's retries cheap while another program is writing the database.
//!
//! A connection that finds the database busy sleeps and tries again, some twenty times in the first second, and
//! counts only the sleeping against its timeout. So a refusal takes no round of the site log. But each try takes a read lock, is refused
//! the write lock, and unlocks: two rounds or three, during which its read lock also keeps the writer from committing.
//! So a connection that keeps being refused is told that the database is busy at the first step of most tries.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use hawser_model::NodeId;
use hawser_site::{Family, Lock, Mode};
use hawser_tree::Ino;
use tokio::time::timeout_at;

use super::steps::{RESERVED_BYTE, is_first_step, is_step};
use crate::FileSystem;
use crate::editors::Address;
use crate::open::handles::Handle;

/// SQLite sleeps for a fifth of this at most. A try that comes later is for something new.
const SAME_WAIT_WITHIN: Duration = Duration::from_millis(500);

/// How many tries are cut short after each refusal in a row. The next try may be only to read, which the writer
/// allows. So a program that does not keep trying is never held back, and any other for a tenth of a second or so.
const CUT_SHORT: [u8; 4] = [0, 0, 3, 7];

/// SQLite asks for an index a hundred times, with growing pauses. If no two asks are closer than this, it gives up
/// after some 17 s, however long its other calls take on a busy machine.
const INDEX_ASKS_APART: Duration = Duration::from_millis(150);

/// Those 17 s are for one node's turn. To make up for the time that earlier turns took, an ask waits so much longer.
/// After a long turn few asks are left.
const MAKE_UP_PER_ASK: Duration = Duration::from_secs(2);

/// One connection's refusals in a row.
#[derive(Default)]
pub(crate) struct Backoff {
    /// The name whose log it must keep away from, if it was [outdated](super::outdated) at its last lock.
    pub(super) lost_name: Option<Address>,
    /// Whether it has taken an exclusive lock since then.
    pub may_write: bool,
    /// Whether it has read the header of a database that is not in WAL mode.
    pub has_read_header: bool,
    /// Whether the first [steps](super::steps) of its present transaction share a round.
    pub(super) begins_at_once: bool,
    refusals: usize,
    was_refused: bool,
    to_cut_short: u8,
    answered_at: Option<Instant>,
    /// When it last stopped waiting for the index.
    waited_at: Option<Instant>,
    /// Whose turn at the index it is waiting out, and since when.
    turn: Option<(NodeId, Instant)>,
    /// The time that it spent on earlier turns, and has not yet made up.
    to_make_up: Duration,
}

impl Backoff {
    fn end(&mut self) {
        let Self { lost_name, may_write, has_read_header, begins_at_once, .. } = *self;
        *self = Self { lost_name, may_write, has_read_header, begins_at_once, ..Self::default() };
    }

    /// The connection has had the last answer of a try.
    pub fn note_answer(&mut self, now: Instant) {
        self.answered_at = Some(now);
    }

    /// Whether it was refused the write lock a moment ago. It is true once for each refusal.
    pub(super) fn take_refusal(&mut self) -> bool {
        std::mem::take(&mut self.was_refused)
    }

    fn note_refusal(&mut self) {
        self.to_cut_short = CUT_SHORT[self.refusals.min(CUT_SHORT.len() - 1)];
        self.refusals += 1;
        self.was_refused = true;
    }

    /// Until when an ask for the index may wait, while `first` is first in line.
    fn next_ask(&mut self, first: Option<NodeId>, now: Instant) -> Instant {
        if let Some(first) = first.filter(|&first| self.turn.is_none_or(|(node, _)| node != first)) {
            self.to_make_up +=
                self.turn.replace((first, now)).map_or(Duration::ZERO, |(_, since)| now - since);
        }
        let longer = self.to_make_up.min(MAKE_UP_PER_ASK);
        self.to_make_up -= longer;
        self.waited_at.unwrap_or(now) + INDEX_ASKS_APART + longer
    }

    /// A try begins.
    fn may_cut_short(&mut self, now: Instant) -> bool {
        if self.answered_at.is_none_or(|at| at + SAME_WAIT_WITHIN < now) {
            self.end();
        }
        self.to_cut_short.checked_sub(1).inspect(|left| self.to_cut_short = *left).is_some()
    }
}

impl FileSystem {
    /// Whether to refuse `lock`, which does not wait, without an entry in the site log. It is only ever so while
    /// another program's lock is in its way, or is the database's write lock, as a majority confirms.
    pub(crate) async fn is_database_busy(&self, handle: &Handle, lock: &Lock) -> bool {
        if !is_step(lock) {
            return false;
        }
        let begins_try = is_first_step(lock) && handle.locks_database.load(Ordering::Relaxed);
        let to_write = Lock { range: RESERVED_BYTE, mode: Mode::Exclusive, ..lock.clone() };
        let wanted = if begins_try && handle.backoff.lock().may_cut_short(Instant::now()) {
            to_write
        } else {
            lock.clone()
        };
        let is_busy = !self.0.site.seems_free(&wanted) && self.0.site.test_lock(wanted).await.is_some();
        handle.backoff.lock().note_answer(Instant::now());
        if is_busy {
            handle.note_lock(lock, false);
        }
        is_busy
    }

    /// Keeps a connection's asks for the `index` of `database` apart, unless `it_is_free` first.
    pub(crate) async fn wait_for_index(&self, index: &Handle, database: Ino, it_is_free: impl Future) {
        let handles = self.0.handles.those(|it| (it.file.ino, it.process) == (database, index.process));
        let Some(connection) = handles.first() else { return };
        let first = self.0.site.view().first_to_lock(database);
        let until = connection.backoff.lock().next_ask(first, Instant::now());
        let _ = timeout_at(until.into(), it_is_free).await;
        connection.backoff.lock().waited_at = Some(Instant::now());
    }
}

impl Handle {
    /// Call it with the outcome of each lock.
    pub(crate) fn note_lock(&self, lock: &Lock, is_granted: bool) {
        match (lock.family, &lock.range) == (Family::Posix, &RESERVED_BYTE) {
            true if is_granted => self.backoff.lock().end(),
            true => self.backoff.lock().note_refusal(),
            false => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn five_of_a_seconds_twenty_tries_go_all_the_way_and_a_pause_starts_afresh() {
        let (mut backoff, now) = (Backoff::default(), Instant::now());
        let mut is_whole = |now| {
            let is_whole = !backoff.may_cut_short(now);
            if is_whole {
                backoff.note_refusal();
            }
            backoff.note_answer(now);
            is_whole
        };
        assert_eq!(Vec::from_iter((1..=20).filter(|_| is_whole(now))), [1, 2, 3, 7, 15]);
        assert!(is_whole(now + 2 * SAME_WAIT_WITHIN));
    }
}
