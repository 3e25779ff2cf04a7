//! How old the commits are, by a clock that may be wrong for a while.
//!
//! Now and then a site notes the time and its last commit. A mark that lies in the future was made while the
//! clock was ahead, or else the clock is behind now. It is passed over, and a later mark speaks for its commits.
//!
//! The wall clock alone never makes a commit old enough to go. The site also counts the time for which it has
//! run, by its leaders' monotonic clocks, and a mark must be old by that count too.

use std::time::Duration;

use hawser_model::{Csn, Time};
use hawser_tree::storage::{Rows, Table, Txn, load};
use serde::{Deserialize, Serialize};

use crate::Log;

const KEY: &[u8] = b"ages";

/// A site makes at most this many marks in one retention period: one an hour, by default.
const MARKS: u32 = 720;

/// The moment at which a chore is looked for, or done.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// By the wall clock.
    pub time: Time,
    /// How long the site has run since its last [`Command::Reclaim`](crate::Command::Reclaim), at the least.
    pub elapsed_ms: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Ages {
    /// How long the site is known to have run.
    run_ms: u64,
    /// In the order in which they were made.
    marks: Vec<Mark>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Mark {
    csn: Csn,
    /// Since 1970.
    seconds: i64,
    run_ms: u64,
}

impl Ages {
    pub fn load(rows: &dyn Rows) -> Self {
        load(rows, Table::Meta, KEY).unwrap_or_default()
    }

    pub fn store(&self, txn: &mut Txn) {
        txn.put(Table::Meta, KEY, self);
    }

    /// Forgets the marks of commits that have been taken back.
    pub fn keep_up_to(txn: &mut Txn, last: Csn) {
        let mut ages = Self::load(txn);
        ages.marks.retain(|mark| mark.csn <= last);
        ages.store(txn);
    }

    /// Counts time for which the site has run.
    pub fn count(txn: &mut Txn, elapsed_ms: u64) {
        let ages = Self::load(txn);
        Self { run_ms: ages.run_ms.saturating_add(elapsed_ms), ..ages }.store(txn);
    }

    /// The marks that are not in the future, with their ages by the wall clock.
    fn at(&self, now: Time) -> impl Iterator<Item = (Mark, u64)> {
        self.marks.iter().filter_map(move |mark| {
            Some((*mark, u64::try_from(now.parts().0.saturating_sub(mark.seconds)).ok()?))
        })
    }
}

impl Log<'_> {
    /// The last commit that is at least `span` old. A mark that is too young ends the search, since any
    /// after it which seem old enough were made while the clock was behind.
    pub(super) fn aged(&self, span: Duration, now: Now) -> Csn {
        let ages = Ages::load(self.rows);
        let run_ms = ages.run_ms.saturating_add(now.elapsed_ms);
        let is_old = |(mark, age): &(Mark, u64)| (*age).min((run_ms - mark.run_ms) / 1000) >= span.as_secs();
        let old = ages.at(now.time).take_while(is_old);
        if span.is_zero() { self.csn() } else { old.last().map_or(Csn(0), |(mark, _)| mark.csn) }
    }

    /// Whether any commit after `csn` seems that old. This is for when too early is better than too late.
    pub(super) fn has_aged_since(&self, csn: Csn, span: Duration, now: Time) -> bool {
        span.as_secs() == 0
            || Ages::load(self.rows).at(now).any(|(mark, age)| mark.csn > csn && age >= span.as_secs())
    }

    /// The marks with a new one, if that is due.
    pub(super) fn next_ages(&self, now: Now) -> Option<Ages> {
        let retention = Some(self.view.retention()).filter(|retention| !retention.is_zero())?;
        let (mut ages, round) = (Ages::load(self.rows), (retention / MARKS).as_secs().max(1) as i64);
        let (last, made) = ages.marks.last().map_or((Csn(0), i64::MIN), |mark| (mark.csn, mark.seconds));
        let seconds = now.time.parts().0;
        let age = seconds.saturating_sub(made);
        (age < -round || age >= round && self.head.last_change > last).then_some(())?;
        let needed = self.aged(retention, now).max(self.floor());
        ages.marks.retain(|mark| mark.csn >= needed);
        ages.marks.push(Mark { csn: self.csn(), seconds, run_ms: ages.run_ms });
        Some(ages)
    }
}
