//! Emptying the end of the commit log, for another site's to take its place.
//!
//! An entry that the other site has committed too just goes. Any other is *taken back*: it becomes tentative
//! again, in front of those that are already, and its operations wait until their objects are adopted.

use std::collections::VecDeque;

use hawser_model::Csn;
use hawser_tree::Tree;
use hawser_tree::storage::{Key, Table};

use super::state::{Piece, Spot};
use crate::batch::Salvage;
use crate::log::segment::{Commits, Entries, Held, Reader};
use crate::log::{OriginRow, RunRow};
use crate::replay::{TakenBack, committed_state};
use crate::writer::Writer;
use crate::{Chain, Log, Vector};

/// Removes the last commits, back to the signature before or else to `keep`. Returns how many.
pub(super) fn last_commits(tree: &mut Tree, writer: &mut Writer, keep: Csn, theirs: &Vector) -> u64 {
    let can_sign = tree.view().has_authority(tree.view().site());
    let signature_at = |tree: &Tree, csn| {
        let segment = Commits::ending_at(tree.rows(), csn)?;
        Some((segment.signature?, segment.state))
    };
    let (head, mut ids) = (&mut writer.head, VecDeque::new());
    let (last, signed) = (head.csn, signature_at(tree, head.csn));
    while ids.is_empty() || !can_sign && head.csn > keep && signature_at(tree, head.csn).is_none() {
        let segment = Commits::ending_at(tree.rows(), head.csn).expect("the log ends with a segment");
        tree.txn().delete(Table::Commits, Key::new().number(head.csn.0));
        head.csn.0 -= segment.count();
        Vec::from_iter(segment.entries()).into_iter().rev().for_each(|id| ids.push_front(id));
    }
    head.chain = Log::new(tree.rows()).chain_at(head.csn).expect("it is not below the floor");

    let mut reader = Reader::up_to(ids.iter().copied());
    let entries: Vec<Held> = ids.into_iter().map(|id| reader.read(tree.rows(), id)).collect();
    let mut end = entries.len();
    let is_theirs = |held: &Held| held.id.seq <= theirs.get(held.id.origin);
    for stretch in entries.chunk_by(|a, b| a.id.origin == b.id.origin && is_theirs(a) == is_theirs(b)).rev() {
        let (first, newest) = (stretch[0].id, stretch[stretch.len() - 1].id);
        if is_theirs(&stretch[0]) {
            Entries::remove(tree.txn(), first, newest.seq);
        } else {
            let chains = |entries: &[Held]| entries.iter().map(|held| held.chain).collect::<Vec<_>>();
            let signed = signed.filter(|_| !can_sign && first.origin.site != tree.view().site());
            let salvage = signed.map(|((_, term), state)| Salvage {
                before: chains(&entries[..end - 1]).into_iter().fold(head.chain, Chain::with_commit),
                after: chains(&entries[end..]),
                csn: last,
                state,
                term,
            });
            head.first_run -= 1;
            let run = RunRow {
                last: newest,
                signature: signed.map(|((signature, _), _)| signature),
                salvage,
                endorsement: None,
            };
            tree.txn().put(Table::Runs, Key::new().number(head.first_run), &run);
            Entries::move_to_run(tree.txn(), first, newest.seq, head.first_run);
            let row = OriginRow { committed: first.seq - 1, ..OriginRow::load(tree.rows(), first.origin) };
            tree.txn().put(Table::Origins, Key::new().origin(first.origin), &row);
            head.taken_back += stretch.len() as u64;
            head.tentative_entries += stretch.len() as u64;
            stretch.iter().for_each(|held| set_aside(tree, held));
        }
        end -= stretch.len();
    }
    entries.len() as u64
}

/// An object must be adopted in order to get its operations back, even if they have made no difference.
fn set_aside(tree: &mut Tree, held: &Held) {
    let entry = held.entry();
    TakenBack::store(tree.txn(), &entry);
    for spot in entry.ops.iter().map(|op| Spot::of(op.seen.object)) {
        if tree.rows().get(Table::Staged, spot.key().as_ref()).is_none() {
            let same = committed_state(&tree.view(), tree.rows(), spot.object).map(Piece::Object);
            tree.txn().put(Table::Staged, spot.key(), &(spot, same));
        }
    }
}
