//! What an operation on attributes has replaced. The log says where a thing was moved from and which version was saved over,
//! but not what a mode was before `chmod`. Each site notes that for itself, so it costs no link anything.
//!
//! Invariant: a row is written whenever its operation is applied, and goes when its entry leaves the log.

use std::ops::RangeInclusive;

use hawser_model::{AttrChange, Attrs, Entry, Lamport, Op, Origin, Time};
use hawser_tree::storage::{Key, Rows, Table, Txn, load};
use hawser_tree::{Arrival, Object, Tree};

use super::Log;

/// The attributes and the modification time of the version that an operation names.
pub(crate) struct Former(Attrs, Time);

impl Former {
    /// `None` unless `op` is about those.
    pub fn of(tree: &Tree, object: Option<&Object>, op: &Op) -> Option<Self> {
        let object = object.filter(|_| op.action.changes_attributes())?;
        let found = tree.view().find(object, op.seen)?;
        Some(Self(object.attrs_of(&found), found.version.mtime))
    }

    /// Notes what undoes `op`, which has left `object` as it is.
    pub fn store(self, tree: &mut Tree, object: Option<&Object>, op: &Op, at: &Arrival) {
        let Some(Self(attrs, mtime)) = Self::of(tree, object, op) else { return };
        let mut undo = attrs.changes_to(&self.0);
        undo.extend((mtime != self.1).then_some(AttrChange::Mtime(self.1)));
        tree.txn().put(Table::Former, key(at.origin, at.lamport).number(at.index), &undo);
    }

    /// Drops the rows of an origin's entries with these timestamps.
    pub fn forget(txn: &mut Txn, origin: Origin, entries: RangeInclusive<Lamport>) {
        let (first, end) = (key(origin, *entries.start()), key(origin, Lamport(entries.end().0 + 1)));
        let rows = txn.scan(Table::Former, Key::new().origin(origin).as_ref(), first.as_ref());
        let keys = Vec::from_iter(rows.map(|(key, _)| key).take_while(|key| &key[..] < end.as_ref()));
        keys.iter().for_each(|key| txn.delete(Table::Former, key));
    }
}

impl Log<'_> {
    /// What undoes the operation at `index` in `entry`. That is not known if it was applied by commit 7106f08, or came with
    /// another site's state.
    pub fn former_attributes(&self, entry: &Entry, index: usize) -> Option<Vec<AttrChange>> {
        load(self.rows, Table::Former, key(entry.id.origin, entry.lamport).number(index as u64))
    }
}

pub(super) fn key(origin: Origin, lamport: Lamport) -> Key {
    Key::new().origin(origin).number(lamport.0)
}
