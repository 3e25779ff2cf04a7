//! Getting ready to acknowledge.
//!
//! A site is done with some commits once it shows nothing that they outdate. Until then a call may name such
//! a version, since its successor's bytes are late or a draft is in the way. A busy site is never without
//! incoming files, so it notes a commit, and waits only for those that it finds from then on, a slice at a time.

use hawser_model::{Csn, FleetChange, ObjectId, Seen, Time};
use hawser_tree::Tree;
use hawser_tree::storage::{Table, load};
use serde::{Deserialize, Serialize};

use super::Agreed;
use crate::writer::Writer;
use crate::{Chain, Log};

const KEY: &[u8] = b"pledge";

/// A site acknowledges at most this often in one retention period: about daily, by default.
const ACKNOWLEDGEMENTS: u32 = 32;

/// The most versions that it waits for at a time.
const MAX_AWAITED: usize = 256;

/// An acknowledgement that this site is working towards, or has logged.
#[derive(Serialize, Deserialize)]
pub(super) struct Pledge {
    at: (Csn, Chain),
    awaited: Vec<Seen>,
    /// The incoming files after this one have not been looked at.
    rest: Option<ObjectId>,
    is_logged: bool,
}

impl Log<'_> {
    /// The next state of the pledge, if it can go on.
    pub(super) fn next_pledge(&self, now: Time) -> Option<Pledge> {
        let pledge = load(self.rows, Table::Meta, KEY).filter(|pledge: &Pledge| self.counts(pledge.at));
        let mut done = self.acknowledged(&Agreed::load(self.rows), self.view.site());
        match pledge {
            Some(pledge @ Pledge { is_logged: false, .. }) => return self.go_on_with(pledge),
            // Its entry may be waiting for a commit.
            Some(logged) if self.head.tentative_entries > 0 => done = done.max(logged.at.0),
            _ => {}
        }
        let is_owed = self.has_owed(done, self.view.retention() / ACKNOWLEDGEMENTS, now);
        is_owed.then(|| self.survey((self.head.csn, self.head.chain), None))
    }

    fn go_on_with(&self, pledge: Pledge) -> Option<Pledge> {
        if !pledge.awaited.iter().all(|seen| self.view.is_readable(*seen)) {
            return None;
        } else if pledge.rest.is_some() {
            return Some(self.survey(pledge.at, pledge.rest));
        }
        let is_done = self.view.drafts().iter().all(|draft| !draft.masking);
        is_done.then_some(Pledge { awaited: Vec::new(), is_logged: true, ..pledge })
    }

    fn survey(&self, at: (Csn, Chain), after: Option<ObjectId>) -> Pledge {
        let mut wanted = self.view.wants(after).map(|want| want.seen).peekable();
        let mut awaited = Vec::from_iter(wanted.by_ref().take(MAX_AWAITED));
        let last = awaited.last().map(|seen| seen.object);
        awaited.extend(std::iter::from_fn(|| wanted.next_if(|fork| Some(fork.object) == last)));
        Pledge { at, awaited, rest: wanted.next().and(last), is_logged: false }
    }
}

impl Pledge {
    pub(super) fn store(self, tree: &mut Tree, writer: &mut Writer) {
        tree.txn().put(Table::Meta, KEY, &self);
        if self.is_logged {
            let (csn, Chain(chain)) = self.at;
            writer.write(tree, 0, Vec::new(), Some(FleetChange::Acknowledge { csn, chain }));
        }
    }
}
