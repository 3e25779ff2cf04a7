//! Taking commits back, when the fleet has gone on from an earlier point than this site.
//!
//! That happens only if the primary was replaced by force, or restored from old disks. The site goes back
//! from the end of its commit log, a batch at a time. Each batch's entries become tentative again, in front
//! of those that are already, so the site shows a sound state after every step, and loses nothing.

use std::collections::VecDeque;

use hawser_model::{Csn, EntryId};
use hawser_tree::Tree;
use hawser_tree::storage::{Key, Table};

use crate::batch::{Load, Salvage};
use crate::log::RunRow;
use crate::log::segment::{Commits, Entries, Held, Reader};
use crate::replay::Images;
use crate::writer::Writer;
use crate::{Chain, Log, Term};

impl Log<'_> {
    /// Whether this site has commits that it could take back.
    pub(crate) fn can_retreat(&self) -> bool {
        !self.is_committing() && self.csn() > self.point_of_no_return()
    }
}

impl Writer {
    /// Stops committing, and begins to return to `keep`, because the log of `term` differs after it.
    pub fn give_way(&mut self, tree: &mut Tree, term: Term, keep: Csn) {
        if term > self.head.term {
            tree.learn_of(term.tenure);
            (self.head.committing, self.head.fence) = (false, term.max(self.head.fence));
            self.head.retreat = Some(self.head.retreat.map_or(keep, |earlier| earlier.min(keep)));
            crate::rehearsal::abandon(tree.txn());
        }
    }

    /// Takes back about one batch of commits.
    pub fn retreat(&mut self, tree: &mut Tree) {
        let log = Log::new(tree.rows());
        let (floor, least) = (log.floor(), log.point_of_no_return());
        let Some(keep) = self.head.retreat.map(|keep| keep.max(least)) else { return };
        let mut load = Load::default();
        while self.head.csn > keep && !load.is_full() {
            self.take_back_last(tree, floor, &mut load);
        }
        self.head.retreat.take_if(|_| self.head.csn <= keep);
    }

    /// Goes back to where this site has a signature, or can make one, so that it can still pass its log on.
    fn take_back_last(&mut self, tree: &mut Tree, floor: Csn, load: &mut Load) {
        let can_sign = tree.view().has_authority(tree.view().site());
        let (last, mut ids) = (self.head.csn, VecDeque::new());
        let signed = Commits::ending_at(tree.rows(), last).and_then(|segment| segment.signature);
        let kept = loop {
            let segment =
                Commits::ending_at(tree.rows(), self.head.csn).expect("the log ends with a segment");
            tree.txn().delete(Table::Commits, Key::new().number(self.head.csn.0));
            let entries: Vec<EntryId> = segment.entries().collect();
            self.head.csn.0 -= entries.len() as u64;
            entries.into_iter().rev().for_each(|id| ids.push_front(id));
            let before = Commits::ending_at(tree.rows(), self.head.csn).and_then(|segment| segment.signature);
            if can_sign || before.is_some() || self.head.csn <= floor {
                break before;
            }
        };
        self.head.chain = Log::new(tree.rows()).chain_at(self.head.csn).expect("it is not below the floor");
        self.head.term = kept.map_or(self.head.term, |(_, term)| term);
        self.head.last_change = self.head.last_change.min(self.head.csn);
        self.head.taken_back += ids.len() as u64;
        self.head.tentative_entries += ids.len() as u64;

        let mut reader = Reader::up_to(ids.iter().copied());
        let entries: Vec<Held> = ids.into_iter().map(|id| reader.read(tree.rows(), id)).collect();
        let mut images = Images::take(tree.txn(), self.head.csn.next(), last);
        for (index, held) in entries.iter().enumerate().rev() {
            load.add(&held.encoded);
            self.tail.uncommit(tree.rows(), held.id);
            self.agenda.uncommit(&held.entry(), Csn(self.head.csn.0 + 1 + index as u64), &mut images);
        }

        let mut end = entries.len();
        for stretch in entries.chunk_by(|a, b| a.id.origin == b.id.origin).rev() {
            let (first, newest) = (stretch[0].id, stretch[stretch.len() - 1].id);
            let chains = |entries: &[Held]| entries.iter().map(|held| held.chain).collect::<Vec<_>>();
            let signed = signed.filter(|_| !can_sign && first.origin.site != tree.view().site());
            let salvage = signed.map(|(_, term)| Salvage {
                before: chains(&entries[..end - 1]).into_iter().fold(self.head.chain, Chain::with_commit),
                after: chains(&entries[end..]),
                csn: last,
                term,
            });
            self.head.first_run -= 1;
            let row = RunRow { last: newest, signature: signed.map(|(signature, _)| signature), salvage };
            tree.txn().put(Table::Runs, Key::new().number(self.head.first_run), &row);
            Entries::move_to_run(tree.txn(), first, newest.seq, self.head.first_run);
            end -= stretch.len();
        }
    }
}
