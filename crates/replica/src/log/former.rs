//! What an operation on attributes has replaced. The log says where a thing was moved from and which version was saved over,
//! but not what a mode was before `chmod`. Each site notes that for itself, so it costs no link anything.
//!
//! Invariant: a row is written whenever its operation is applied, and goes when its entry leaves the log.

use std::ops::RangeInclusive;

use hawser_model::{AttrChange, Attrs, Entry, Lamport, Op, Origin, Time, holds_values};
use hawser_tree::storage::{Key, Rows, Table, Txn, load};
use hawser_tree::{Arrival, Object, Tree};

use super::Log;

/// Ends the key of an operation's second row.
const IN_NEWEST: u64 = 0;

/// What an operation may change.
pub(crate) struct Former {
    /// Those of the version that it names.
    attrs: Attrs,
    mtime: Time,
    /// Those of the newest version on that branch, if the operation can make a copy of a value there.
    newest: Option<Attrs>,
}

/// What undoes a change of attributes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Undo {
    /// For the version that the operation names.
    pub changes: Vec<AttrChange>,
    /// What the newest version needs after those. It may have had values that the author had not seen.
    pub in_newest: Vec<AttrChange>,
}

impl Former {
    /// `None` unless `op` is about those.
    pub fn of(tree: &Tree, object: Option<&Object>, op: &Op) -> Option<Self> {
        let object = object.filter(|_| op.action.changes_attributes())?;
        let found = tree.view().find(object, op.seen)?;
        let sets_value = op.action.attr_changes().iter().any(|it| matches!(it, AttrChange::Value(_)));
        let newest = sets_value.then(|| object.branches[found.branch].attrs.clone());
        Some(Self { attrs: object.attrs_of(&found), mtime: found.version.mtime, newest })
    }

    /// Notes what undoes `op`, which has left `object` as it is.
    pub fn store(self, tree: &mut Tree, object: Option<&Object>, op: &Op, at: &Arrival) {
        let Some(Self { attrs, mtime, newest }) = Self::of(tree, object, op) else { return };
        let mut undo = attrs.changes_to(&self.attrs);
        undo.extend((mtime != self.mtime).then_some(AttrChange::Mtime(self.mtime)));
        let key = || key(at.origin, at.lamport).number(at.index);
        tree.txn().put(Table::Former, key(), &undo);
        if let Some((mut now, before)) = newest.zip(self.newest) {
            now.apply_all(&undo);
            let mut rest = now.changes_to(&before);
            rest.retain(|change| change.xattr().is_some_and(|(name, _)| holds_values(name)));
            tree.txn().put(Table::Former, key().number(IN_NEWEST), &rest);
        }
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
    pub fn former_attributes(&self, entry: &Entry, index: usize) -> Option<Undo> {
        let key = || key(entry.id.origin, entry.lamport).number(index as u64);
        let in_newest = load(self.rows, Table::Former, key().number(IN_NEWEST)).unwrap_or_default();
        Some(Undo { changes: load(self.rows, Table::Former, key())?, in_newest })
    }
}

pub(super) fn key(origin: Origin, lamport: Lamport) -> Key {
    Key::new().origin(origin).number(lamport.0)
}
