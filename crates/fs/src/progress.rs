//! How far the programs that have a file open have come with it.
//!
//! A program need not close or sync a file for days. What may be done with its writes meanwhile
//! depends on whether they only add to the file or replace what it had.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use hawser_tree::Writing;

use crate::{Edit, HandleId};

/// Writes are saved when they are this old, which leaves ten seconds of the thirty that are promised.
/// Appended bytes then go on to other sites.
pub(crate) const SAVE_AFTER: Duration = Duration::from_secs(20);

/// A file that grows without `O_APPEND` is most likely a copy or an export, which is of no use until it
/// is whole. One that is still at it after this long is more likely a recording.
const UNFINISHED_AFTER: Duration = Duration::from_secs(600);

/// The kernel follows the last close of a file with a release well within this.
const LAST_CLOSE_WITHIN: Duration = Duration::from_secs(1);

/// What a handle has done to the file since that was last known to be whole. Each includes the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Change {
    #[default]
    Nothing,
    Appended,
    /// Added bytes at the end, by their offsets.
    Grown,
    Rewritten,
}

impl Change {
    /// What `edit` does to a file of `size` bytes.
    pub fn by(edit: &Edit, size: u64) -> Self {
        match *edit {
            Edit::Append(_) => Self::Appended,
            Edit::Truncate(from) if from == size => Self::Nothing,
            Edit::Write { offset: from, .. } | Edit::Truncate(from) if from < size => Self::Rewritten,
            Edit::Zero(ref range) if range.start < size => Self::Rewritten,
            _ => Self::Grown,
        }
    }
}

pub(crate) struct Progress {
    /// For each handle that has written, what it has done and when it began.
    writers: HashMap<HandleId, (Change, Instant)>,
    /// When the oldest write was made that other sites may not see yet.
    pub kept_since: Option<Instant>,
    /// When a close last saved the file, unless that is known not to have been the last close.
    pub closed_at: Option<Instant>,
    first_closed_at: Option<Instant>,
    /// Some close has turned out not to be the last, as with the children of `script > file`. Nor need the next be.
    pub outlives_closes: bool,
    /// What the site was last told of the content that it holds.
    pub told: Writing,
}

impl Progress {
    pub fn new() -> Self {
        let (writers, kept_since, closed_at, first_closed_at, outlives_closes, told) = Default::default();
        Self { writers, kept_since, closed_at, first_closed_at, outlives_closes, told }
    }

    pub fn note(&mut self, writer: HandleId, change: Change) {
        let now = Instant::now();
        let (so_far, _) = self.writers.entry(writer).or_insert((change, now));
        *so_far = change.max(*so_far);
        self.kept_since.get_or_insert(now);
    }

    /// A close is about to save the file.
    pub fn note_close(&mut self, now: Instant) {
        self.outlives_closes |= *self.first_closed_at.get_or_insert(now) + LAST_CLOSE_WITHIN <= now;
    }

    /// Returns whether it had written.
    pub fn forget(&mut self, writer: HandleId) -> bool {
        let had_written = self.writers.remove(&writer).is_some();
        if self.writers.is_empty() {
            *self = Self::new();
        }
        had_written
    }

    /// A program has said that the file is whole as it is.
    pub fn begin_again(&mut self) {
        let writers = self.writers.drain().map(|(writer, (_, since))| (writer, (Change::Nothing, since)));
        *self = Self { writers: writers.collect(), ..Self::new() };
    }

    pub fn change(&self) -> Change {
        self.writers.values().map(|(change, _)| *change).max().unwrap_or_default()
    }

    /// Whether the file is still open so long after a close that this cannot have been the last.
    pub fn has_outlived_close(&self, now: Instant) -> bool {
        self.closed_at.is_some_and(|at| at + LAST_CLOSE_WITHIN <= now)
    }

    /// Whether it is time for other sites to see the file as it is.
    pub fn is_due_elsewhere(&self, now: Instant) -> bool {
        let may_be_seen = |&(change, since): &(Change, Instant)| match change {
            Change::Nothing | Change::Appended => true,
            Change::Grown => since + UNFINISHED_AFTER <= now,
            Change::Rewritten => false,
        };
        self.kept_since.is_some_and(|since| since + SAVE_AFTER <= now)
            && self.change() != Change::Nothing
            && self.writers.values().all(may_be_seen)
    }
}
