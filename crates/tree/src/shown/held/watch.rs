//! Finding the held entries that a change may let through, however many others are held.
//!
//! Invariant: a held entry is due to be looked at, or watches things of which one must change before it can be admitted.

use std::collections::VecDeque;

use hawser_model::{EntryRef, ObjectId};
use serde::{Deserialize, Serialize};

use super::HeldEntry;
use crate::storage::{Key, Table, decode_row, load};
use crate::{Ino, Tree, View};

/// This begins the rows of `Table::Locked` that count a blocker's watchers. Each watcher's row follows that.
const WATCH_ROW: &[u8] = b"W";

/// This begins those that list what is overdue.
const OVERDUE_ROW: &[u8] = b"D";

/// What is in an entry's way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Blocker {
    /// An entry that it follows.
    Entry(EntryRef),
    /// A version of this object is not there.
    Object(ObjectId),
    /// This file is [locked](super::locks).
    Lock(Ino),
}

/// What is to be looked at.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Due {
    Entry(EntryRef),
    /// Those that watch a blocker, after this one.
    Watchers(Blocker, Option<EntryRef>),
}

impl Blocker {
    fn key(self) -> Key {
        let key = Key::new().bytes(WATCH_ROW);
        match self {
            Self::Entry(entry) => with_entry(key.bytes(b"e"), entry),
            Self::Object(id) => key.bytes(b"o").version(id.0),
            Self::Lock(ino) => key.bytes(b"l").number(ino.0),
        }
    }
}

impl View<'_> {
    pub(super) fn watchers_of(&self, blocker: Blocker) -> Option<Due> {
        self.rows.get(Table::Locked, blocker.key().as_ref()).map(|_| Due::Watchers(blocker, None))
    }
}

impl Tree<'_> {
    /// Has an entry watch `blockers`, and nothing else. Its own row is the caller's to store.
    pub(super) fn watch(&mut self, held: &mut HeldEntry, blockers: Vec<Blocker>) {
        for old in held.blockers.iter().filter(|old| !blockers.contains(old)) {
            self.txn.retract(Table::Locked, with_entry(old.key(), held.at).as_ref());
            match self.count_watchers(*old) - 1 {
                0 => self.txn.retract(Table::Locked, old.key().as_ref()),
                left => self.txn.put(Table::Locked, old.key(), &left),
            }
        }
        for new in blockers.iter().filter(|new| !held.blockers.contains(new)) {
            self.txn.put(Table::Locked, with_entry(new.key(), held.at), &held.at);
            self.txn.put(Table::Locked, new.key(), &(self.count_watchers(*new) + 1));
        }
        held.blockers = blockers;
    }

    /// Up to `limit` of the entries that are `next`. The rest stay `due`.
    pub(super) fn entries_of(&self, next: Due, limit: usize, due: &mut VecDeque<Due>) -> Vec<EntryRef> {
        let (blocker, last) = match next {
            Due::Entry(entry) => return vec![entry],
            Due::Watchers(blocker, last) => (blocker, last),
        };
        let from = last.into_iter().fold(blocker.key(), with_entry).successor();
        let rows = self.rows().scan(Table::Locked, blocker.key().as_ref(), from.as_ref()).take(limit);
        let entries = Vec::from_iter(rows.map(|(_, row)| decode_row(Table::Locked, &row)));
        due.extend(entries.get(limit - 1).map(|last| Due::Watchers(blocker, Some(*last))));
        entries
    }

    /// Leaves `due` to later commands.
    pub(super) fn put_off(&mut self, due: VecDeque<Due>) {
        for next in due.into_iter().rev() {
            self.txn.put(Table::Locked, overdue_key(self.header.totals.overdue_looks), &next);
            self.header.totals.overdue_looks += 1;
        }
    }

    pub(super) fn take_overdue(&mut self) -> Option<Due> {
        self.header.totals.overdue_looks = self.header.totals.overdue_looks.checked_sub(1)?;
        let key = overdue_key(self.header.totals.overdue_looks);
        let next = load(self.rows(), Table::Locked, &key);
        self.txn.delete(Table::Locked, key);
        next
    }

    fn count_watchers(&self, blocker: Blocker) -> u64 {
        load(self.rows(), Table::Locked, blocker.key()).unwrap_or(0)
    }
}

fn with_entry(key: Key, entry: EntryRef) -> Key {
    key.number(entry.lamport.0).origin(entry.origin)
}

fn overdue_key(index: u64) -> Key {
    Key::new().bytes(OVERDUE_ROW).number(index)
}
