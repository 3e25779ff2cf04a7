//! Lets commands be worked out side by side, although each of them reads and writes the header.
//!
//! Invariant: changes that [`Allotment::fit`] accepts are those that the command would have made in its turn, had some numbers been skipped before it.
//!
//! For example, the last serial is 10, and two files are to be created. The second is worked out as if the last were 13. If the first has
//! gone no further, the second's rows stand, and what it has added to the totals is added to the first's.

use hawser_model::codec;

use crate::header::{HEADER_KEY, Header};
use crate::local::REFILL_MS;
use crate::storage::{Changes, Rows, Table, decode_row};
use crate::{Call, Totals, View};

/// Commands only ask whether any draft has a timer, and no call seals this many.
const MANY_DRAFTS: u64 = 64;

/// The header that a command is expected to find.
#[derive(Clone, Copy)]
pub struct Allotment(Header);

impl Allotment {
    /// That of the next command on `rows`.
    pub fn next_on(rows: &dyn Rows) -> Self {
        Self(View::new(rows).header)
    }

    /// Moves on by as many numbers as such a call usually takes.
    pub fn pass_call(&mut self, call: &Call) {
        let (serials, inodes) = if let Call::Create { .. } = call { (3, 1) } else { (2, 0) };
        self.0.serial += serials;
        self.0.last_ino.0 += inodes;
        self.0.last_change.iter_mut().for_each(|last| last.count += 1);
    }

    /// Likewise for a tick.
    pub fn pass_time(&mut self, elapsed_ms: u64) {
        self.0.clock_ms += elapsed_ms.min(REFILL_MS);
    }

    /// What makes some rows have it.
    pub fn as_changes(&self) -> Changes {
        let mut changes = Changes::default();
        changes.set(Table::Meta, HEADER_KEY, Some(codec::encode(&self.0)));
        changes
    }

    /// Has `changes`, which began with this header, begin with the `actual` one. False if the command could have told them apart.
    pub fn fit(&self, changes: &mut Changes, &Self(actual): &Self) -> bool {
        let expected = &self.0;
        if actual == *expected {
            return true;
        }
        let changes_fit = actual.last_change.zip(expected.last_change);
        let drafts = [actual.totals.timed_drafts, expected.totals.timed_drafts];
        let fits = actual.serial <= expected.serial
            && actual.last_ino <= expected.last_ino
            && changes_fit
                .is_some_and(|(is, expected)| is.origin == expected.origin && is.count <= expected.count)
            && (drafts[0] == drafts[1] || drafts.iter().all(|drafts| *drafts > MANY_DRAFTS))
            && actual.heeded() == expected.heeded();
        if fits && let Some(Some(row)) = changes.get(Table::Meta, HEADER_KEY) {
            let (after, mut totals) = (decode_row::<Header>(Table::Meta, row), actual.totals);
            totals.exchange(&expected.totals, &after.totals);
            let Totals { drafts_in_doubt, locked_files, left_databases, frozen, .. } = after.totals;
            totals.timed_drafts = totals.timed_drafts + after.totals.timed_drafts - drafts[1];
            totals.conflict_changes += after.totals.conflict_changes - expected.totals.conflict_changes;
            let totals = Totals { drafts_in_doubt, locked_files, left_databases, frozen, ..totals };
            let new_until_ms = after.new_until_ms.max(actual.new_until_ms);
            changes.absorb(Self(Header { totals, new_until_ms, ..after }).as_changes());
        }
        fits
    }

    /// The `actual` header, with the numbers up to these skipped.
    pub fn skipped_to(&self, &Self(actual): &Self) -> Self {
        let Header { serial, last_ino, last_change, .. } = self.0;
        Self(Header { serial, last_ino, last_change, ..actual })
    }
}

impl Header {
    /// Without what a call only counts on from, adds to or raises.
    fn heeded(&self) -> Self {
        let Totals { incoming_files, drafts_in_doubt, hiding, locked_files, left_databases, frozen, .. } =
            self.totals;
        let totals = Totals {
            incoming_files,
            drafts_in_doubt,
            hiding,
            locked_files,
            left_databases,
            frozen,
            ..Totals::default()
        };
        Self { serial: 0, last_ino: crate::Ino::ROOT, last_change: None, new_until_ms: 0, totals, ..*self }
    }
}
