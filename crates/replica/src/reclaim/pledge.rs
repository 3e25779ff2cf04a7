//! Getting ready to acknowledge.
//!
//! A site is done with some commits once it shows nothing that they outdate. Until then a call may name such
//! a version, since its successor's bytes are late or a draft is in the way. A busy site is never without
//! incoming files, so it notes a commit, and waits only for those that it finds from then on, a slice at a time.
//! Likewise it then waits only for the drafts that it has by that time.
//!
//! It does not wait for a file that a program keeps open or locked, which may be for months. That file stays
//! as it is shown, and if it is saved after its version has been forgotten, the save is kept as a copy.
//! Nor does it wait for a missing version: the primary forgets nothing that may stand in for one.

use hawser_model::{Added, FleetChange, Lamport, ObjectId, Seen, Time};
use hawser_tree::storage::{Table, load};
use hawser_tree::{DraftInfo, Tree};
use serde::{Deserialize, Serialize};

use super::Agreed;
use crate::writer::Writer;
use crate::{Chain, Log, Point};

const KEY: &[u8] = b"pledge";

/// A site acknowledges at most this often in one retention period: about daily, by default.
const ACKNOWLEDGEMENTS: u32 = 32;

/// The most versions that it waits for at a time.
const MAX_AWAITED: usize = 256;

/// An acknowledgement that this site is working towards, or has logged.
#[derive(Serialize, Deserialize)]
pub(super) struct Pledge {
    at: Point,
    awaited: Vec<Seen>,
    /// The incoming files after this one have not been looked at.
    rest: Option<ObjectId>,
    /// When all that it waited for had landed, by the clock of the drafts.
    landed_ms: Option<u64>,
    is_logged: bool,
    /// It also waits for the entries up to this timestamp that are held, if any were.
    #[serde(with = "Added::<7306>")]
    held_up_to: Option<Lamport>,
}

impl Log<'_> {
    /// The next state of the pledge, if it can go on.
    pub(super) fn next_pledge(&self, now: Time) -> Option<Pledge> {
        let pledge = load(self.rows, Table::Meta, KEY).filter(|pledge: &Pledge| self.counts(pledge.at));
        let mut done = self.acknowledged(&Agreed::load(self.rows), self.view.site());
        match pledge {
            Some(pledge @ Pledge { is_logged: false, .. }) => return self.go_on_with(pledge),
            // Its entry may be waiting for a commit.
            Some(logged) if self.head.tentative_entries > 0 => done = done.max(logged.at.csn),
            _ => {}
        }
        let is_owed = self.has_owed(done, self.view.retention() / ACKNOWLEDGEMENTS, now);
        let held_up_to = (self.view.totals().held_entries > 0).then_some(self.head.lamport);
        is_owed.then(|| Pledge { held_up_to, ..self.survey(self.head.end(), None) })
    }

    fn go_on_with(&self, pledge: Pledge) -> Option<Pledge> {
        let is_shown = |seen: &Seen| self.view.has_shown(*seen) || self.view.is_missing(*seen);
        let is_held = |last| {
            let mut firsts =
                self.view.members_ever().into_iter().filter_map(|it| self.view.first_held(it.id, Lamport(0)));
            firsts.any(|first| first.lamport <= last)
        };
        if !pledge.awaited.iter().all(is_shown) || pledge.held_up_to.is_some_and(is_held) {
            return None;
        } else if pledge.rest.is_some() {
            return Some(Pledge { held_up_to: pledge.held_up_to, ..self.survey(pledge.at, pledge.rest) });
        }
        let landed_ms = pledge.landed_ms.unwrap_or(self.view.draft_clock_ms());
        let is_in_the_way = |draft: &DraftInfo| {
            draft.masking && (draft.is_in_doubt || draft.started_ms.is_some_and(|ms| ms <= landed_ms))
        };
        let is_logged = !self.view.drafts().iter().any(is_in_the_way);
        (is_logged || pledge.landed_ms.is_none()).then_some(Pledge {
            awaited: Vec::new(),
            landed_ms: Some(landed_ms),
            is_logged,
            ..pledge
        })
    }

    fn survey(&self, at: Point, after: Option<ObjectId>) -> Pledge {
        let mut wanted = self.view.wants(after).map(|want| want.seen).peekable();
        let mut awaited = Vec::from_iter(wanted.by_ref().take(MAX_AWAITED));
        let last = awaited.last().map(|seen| seen.object);
        awaited.extend(std::iter::from_fn(|| wanted.next_if(|fork| Some(fork.object) == last)));
        Pledge {
            at,
            awaited,
            rest: wanted.next().and(last),
            landed_ms: None,
            is_logged: false,
            held_up_to: None,
        }
    }
}

impl Pledge {
    pub(super) fn store(self, tree: &mut Tree, writer: &mut Writer) {
        tree.txn().put(Table::Meta, KEY, &self);
        if self.is_logged {
            let Point { csn, chain: Chain(chain) } = self.at;
            writer.write(tree, 0, Vec::new(), Some(FleetChange::Acknowledge { csn, chain }));
        }
    }
}
