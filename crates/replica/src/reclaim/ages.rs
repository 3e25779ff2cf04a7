//! How old the commits are, by a clock that may be wrong for a while.
//!
//! Now and then a site notes the time and its last commit. A mark that lies in the future was made while the
//! clock was ahead, or else the clock is behind now. It is passed over, and a later mark speaks for its commits.

use std::time::Duration;

use hawser_model::{Csn, Time};
use hawser_tree::storage::{Rows, Table, Txn, load};
use serde::{Deserialize, Serialize};

use crate::Log;

const KEY: &[u8] = b"ages";

/// A site makes at most this many marks in one retention period: one an hour, by default.
const MARKS: u32 = 720;

/// The marks, in the order in which they were made. Each has the seconds since 1970.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Ages(Vec<(Csn, i64)>);

impl Ages {
    pub fn load(rows: &dyn Rows) -> Self {
        load(rows, Table::Meta, KEY).unwrap_or_default()
    }

    pub fn store(&self, txn: &mut Txn) {
        txn.put(Table::Meta, KEY, self);
    }

    /// Forgets the marks of commits that have been taken back.
    pub fn keep_up_to(txn: &mut Txn, last: Csn) {
        let Self(mut marks) = Self::load(txn);
        marks.retain(|(csn, _)| *csn <= last);
        Self(marks).store(txn);
    }

    /// The commits and ages of the marks that are not in the future.
    fn at(&self, now: Time) -> impl Iterator<Item = (Csn, u64)> {
        self.0.iter().filter_map(move |(csn, made)| {
            Some((*csn, u64::try_from(now.parts().0.saturating_sub(*made)).ok()?))
        })
    }
}

impl Log<'_> {
    /// The last commit that is at least `span` old. A mark that is too young ends the search, since any
    /// after it which seem old enough were made while the clock was behind.
    pub(super) fn aged(&self, span: Duration, now: Time) -> Csn {
        let ages = Ages::load(self.rows);
        let old = ages.at(now).take_while(|(_, age)| *age >= span.as_secs());
        if span.is_zero() { self.csn() } else { old.last().map_or(Csn(0), |(csn, _)| csn) }
    }

    /// Whether any commit after `csn` seems that old. This is for when too early is better than too late.
    pub(super) fn has_aged_since(&self, csn: Csn, span: Duration, now: Time) -> bool {
        span.as_secs() == 0
            || Ages::load(self.rows).at(now).any(|(marked, age)| marked > csn && age >= span.as_secs())
    }

    /// The marks with a new one, if that is due.
    pub(super) fn next_ages(&self, now: Time) -> Option<Ages> {
        let retention = Some(self.view.retention()).filter(|retention| !retention.is_zero())?;
        let (Ages(mut marks), round) = (Ages::load(self.rows), (retention / MARKS).as_secs().max(1) as i64);
        let (last, made) = marks.last().copied().unwrap_or((Csn(0), i64::MIN));
        let age = now.parts().0.saturating_sub(made);
        (age < -round || age >= round && self.head.last_change > last).then_some(())?;
        let needed = self.aged(retention, now).max(self.floor());
        marks.retain(|(csn, _)| *csn >= needed);
        marks.push((self.csn(), now.parts().0));
        Some(Ages(marks))
    }
}
