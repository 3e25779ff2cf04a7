//! Making the staged differences the committed state.
//!
//! The logs change in one step, and the objects follow in slices, with local calls in between. Other sites'
//! work waits. An object is adopted only after the directories above it, so the tree is whole throughout.

use std::collections::BTreeSet;

use hawser_model::{Lamport, ObjectId, Origin, Seen};
use hawser_tree::storage::{Key, Rows, Table, load};
use hawser_tree::{Object, Tree};
use serde::{Deserialize, Serialize};

use super::state::{self, Difference, Piece, Spot};
use super::{Summit, TransferError};
use crate::replay::{Adopter, committed_state};
use crate::writer::Writer;

const KEY: &[u8] = b"adoption";

/// Adopting an object takes about as long as redoing this many operations.
const EFFORT_PER_OBJECT: u64 = 8;

#[derive(Serialize, Deserialize)]
struct Adoption {
    /// Each origin's operations up to this timestamp were tentative here, and are part of the new state.
    retired: Vec<(Origin, Lamport)>,
    /// Once nothing is staged, it goes through the other objects that have tentative operations.
    staged_is_done: bool,
    /// Where to go on.
    next: Vec<u8>,
}

pub(crate) fn is_adopting(rows: &dyn Rows) -> bool {
    rows.get(Table::Meta, KEY).is_some()
}

pub(super) fn begin(tree: &mut Tree, writer: &mut Writer, summit: &Summit) -> Result<(), TransferError> {
    let retired = summit.take_over(tree, writer)?;
    tree.txn().put(Table::Meta, KEY, &Adoption { retired, staged_is_done: false, next: Vec::new() });
    Ok(())
}

/// Does one slice.
pub(crate) fn go_on(tree: &mut Tree, writer: &mut Writer, effort: u64) {
    let mut adoption: Adoption = load(tree.rows(), Table::Meta, KEY).expect("it is adopting");
    let (mut adopter, mut adopted) = (Adopter::new(&adoption.retired), BTreeSet::new());
    let mut is_done = false;
    while (adopted.len() as u64) < effort.div_ceil(EFFORT_PER_OBJECT) && !is_done {
        let table = if adoption.staged_is_done { Table::Bases } else { Table::Staged };
        let Some((key, _)) = tree.rows().scan(table, &[], &adoption.next).next() else {
            is_done = std::mem::replace(&mut adoption.staged_is_done, true);
            adoption.next.clear();
            continue;
        };
        let id = Key::split_object(&key).0;
        for id in with_staged_ancestors(tree, id).into_iter().rev() {
            if adopted.insert(id) {
                adopt(tree, &mut adopter, id);
            }
        }
        adoption.next = Key::of(id).successor().as_ref().to_vec();
    }
    adopter.show(tree);

    for id in adopted {
        let branches = tree.view().object(id).into_iter().flat_map(|object| object.branches);
        let heads: Vec<_> = branches.map(|branch| branch.head).collect();
        writer.perhaps_lost.extend(heads.iter().any(|head| head.dropped).then_some(id));
        let bytesless = heads.iter().filter(|head| head.body.bytes_apart().is_none());
        bytesless.for_each(|head| _ = tree.land(Seen { object: id, version: head.id }));
    }
    if is_done { tree.txn().delete(Table::Meta, KEY) } else { tree.txn().put(Table::Meta, KEY, &adoption) }
}

/// `id`, and those of the directories above it in the new state that have yet to be adopted, innermost first.
fn with_staged_ancestors(tree: &Tree, id: ObjectId) -> Vec<ObjectId> {
    let new_state = |id| match load(tree.rows(), Table::Staged, Key::of(id)) {
        Some::<Difference>((_, Some(Piece::Object(object)))) => (true, Some(object)),
        Some(_) => (true, None),
        None => (false, None),
    };
    let parents =
        |object: Option<Object>| object.into_iter().flat_map(|it| it.branches).map(|it| it.place.parent);
    let mut chain = vec![id];
    for mut above in parents(new_state(id).1) {
        let mut passed = BTreeSet::new();
        while above != ObjectId::ROOT && passed.insert(above) {
            let (is_staged, object) = new_state(above);
            chain.extend(is_staged.then_some(above));
            let object = object.or_else(|| committed_state(&tree.view(), tree.rows(), above));
            above = parents(object).next().unwrap_or(ObjectId::ROOT);
        }
    }
    chain
}

fn adopt(tree: &mut Tree, adopter: &mut Adopter, id: ObjectId) {
    let old = committed_state(&tree.view(), tree.rows(), id);
    // The rows of tentative versions would pass for committed ones below a newer head. Redoing writes them again.
    if tree.view().object_and_status(id).1 {
        let rows = hawser_tree::View::old_versions_from(tree.rows(), id, None);
        let tentative = rows.filter(|row| old.as_ref().is_none_or(|old| !old.has_superseded(row)));
        let tentative: Vec<_> = tentative.map(|row| row.version.id).collect();
        tentative.into_iter().for_each(|version| tree.forget_old_version(Seen { object: id, version }));
    }
    let (staged, mut new) =
        (Vec::from_iter(state::staged(tree.rows(), Key::of(id).as_ref(), Spot::of(id))), old);
    for (spot, piece) in staged {
        match (spot.version, piece) {
            (_, Some(Piece::Object(object))) => new = Some(object),
            (_, Some(Piece::Version(old))) => tree.keep_old_version(id, &old),
            (Some(version), None) => tree.forget_old_version(Seen { object: id, version }),
            (None, None) => new = new.filter(Object::is_directory),
        }
        tree.txn().delete(Table::Staged, spot.key());
    }
    adopter.adopt(tree, id, new);
}
