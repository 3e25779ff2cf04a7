//! What a node has lost by being given up for dead: its locks, and the names of the files that it had only created.
//!
//! It may just have been paused, and its programs then go on as if nothing had happened. So each of their calls
//! says how many losses the node knew of when it let the call pass, and the log refuses it if there have been more.

use hawser_model::{Name, NodeId};
use hawser_tree::storage::{Rows, Table, Txn, load};
use hawser_tree::{At, Ino, View};
use serde::{Deserialize, Serialize};

use super::{LostLock, table};
use crate::order::Row;

/// Those of earlier losses make way beyond this. The latest loss is remembered whole.
const REMEMBERED_LOCKS: usize = 4096;

/// Counts the occasions on which a node has lost something.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence(u64);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Losses {
    pub fence: Fence,
    /// The files that were dropped with the node since it started, and whose names others have taken.
    pub names: Vec<Ino>,
}

/// A file that was dropped with its node. While nobody takes its name, its first save brings it back unharmed.
#[derive(Serialize, Deserialize)]
struct Dropped {
    node: NodeId,
    file: Ino,
    name: Name,
}

pub(crate) fn of(rows: &dyn Rows, node: NodeId) -> Losses {
    load(rows, Table::Host, Row::Losses.key().number(node.0)).unwrap_or_default()
}

/// Counts a loss.
fn note(txn: &mut Txn, node: NodeId, change: impl FnOnce(&mut Vec<Ino>)) {
    let Losses { fence: Fence(count), mut names } = of(txn, node);
    change(&mut names);
    txn.put(Table::Host, Row::Losses.key().number(node.0), &Losses { fence: Fence(count + 1), names });
}

/// Call it before the node's locks are released. If it is restarted, its programs live on, and only this remembers them.
pub(crate) fn note_release(txn: &mut Txn, node: NodeId) {
    note(txn, node, |_| {});
    let mut locks = table::held_on(txn, |id| id == node);
    if !locks.is_empty() {
        let kept = locks.len().max(REMEMBERED_LOCKS);
        locks.extend(released_from(txn, |id| id == node));
        locks.truncate(kept);
        txn.put(Table::Host, Row::Released.key().number(node.0), &locks);
    }
}

pub(crate) fn released_from(rows: &dyn Rows, is_chosen: impl Fn(NodeId) -> bool) -> Vec<LostLock> {
    let all = Row::Released.all::<Vec<LostLock>>(rows).into_iter();
    all.filter(|(node, _)| is_chosen(NodeId(*node))).flat_map(|(_, locks)| locks).collect()
}

fn dropped_in(rows: &dyn Rows, dir: Ino) -> Vec<Dropped> {
    load(rows, Table::Host, Row::Dropped.key().number(dir.0)).unwrap_or_default()
}

fn write(txn: &mut Txn, dir: Ino, dropped: &[Dropped]) {
    match dropped {
        [] => txn.delete(Table::Host, Row::Dropped.key().number(dir.0)),
        _ => txn.put(Table::Host, Row::Dropped.key().number(dir.0), &dropped),
    }
}

pub(crate) fn note_dropped(txn: &mut Txn, node: NodeId, file: Ino, At { dir, name }: At) {
    let mut dropped = dropped_in(txn, dir);
    dropped.push(Dropped { node, file, name });
    write(txn, dir, &dropped);
}

/// A call has put something at `at`.
pub(crate) fn note_taken(txn: &mut Txn, at: &At) {
    let mut dropped = dropped_in(txn, at.dir);
    if dropped.is_empty() {
        return;
    }
    let rules = View::new(txn).genesis().names;
    for Dropped { node, file, .. } in dropped.extract_if(.., |it| rules.same(&it.name, &at.name)) {
        note(txn, node, |names| names.push(file));
    }
    write(txn, at.dir, &dropped);
}

/// The node has started or is stopping, so it has no program left that could want a name.
pub(crate) fn forget_names(txn: &mut Txn, node: NodeId) {
    note(txn, node, Vec::clear);
    for (dir, mut dropped) in Row::Dropped.all::<Vec<Dropped>>(txn) {
        dropped.retain(|it| it.node != node);
        write(txn, Ino(dir), &dropped);
    }
}
