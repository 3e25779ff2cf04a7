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
    /// It waits for a [stage](super::stages), until the ticks' clock shows this.
    Deadline(u64),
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
            Self::Deadline(ms) => deadlines().number(ms),
        }
    }
}

impl View<'_> {
    /// Whether ticks will look at some held entries, even if nothing more arrives.
    pub fn is_admitting(&self) -> bool {
        self.has_overdue_looks() || self.first_deadline().is_some()
    }

    /// Whether held entries may be ready, and wait only for a tick to look at them.
    pub fn has_overdue_looks(&self) -> bool {
        self.header.totals.overdue_looks > 0
    }

    /// The earliest, with an entry that watches it.
    pub(super) fn first_deadline(&self) -> Option<(u64, EntryRef)> {
        let prefix = (self.header.totals.held_entries > 0).then(deadlines)?;
        // The first row is the count.
        let (key, row) = self.rows.scan(Table::Locked, prefix.as_ref(), prefix.as_ref()).nth(1)?;
        Some((Key::split_number(&key[prefix.as_ref().len()..]).0, decode_row(Table::Locked, &row)))
    }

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

    /// The first of the entries that are `next`. The rest stay `due`.
    pub(super) fn entry_of(&self, next: Due, due: &mut VecDeque<Due>) -> Option<EntryRef> {
        let (blocker, last) = match next {
            Due::Entry(entry) => return Some(entry),
            Due::Watchers(blocker, last) => (blocker, last),
        };
        let from = last.into_iter().fold(blocker.key(), with_entry).successor();
        let mut rows = self.rows().scan(Table::Locked, blocker.key().as_ref(), from.as_ref());
        let entry = decode_row(Table::Locked, &rows.next()?.1);
        rows.next().inspect(|_| due.push_front(Due::Watchers(blocker, Some(entry))));
        Some(entry)
    }

    /// Leaves `due` to later commands.
    pub(super) fn put_off(&mut self, due: VecDeque<Due>) {
        for next in due.into_iter().rev() {
            self.txn.put(Table::Locked, overdue_key(self.header.totals.overdue_looks), &next);
            self.header.totals.overdue_looks += 1;
        }
    }

    /// What has been put off, or once nothing is, an entry whose deadline has passed.
    pub(super) fn take_overdue(&mut self) -> Option<Due> {
        if self.header.totals.overdue_looks == 0 {
            let (_, entry) = self.view().first_deadline().filter(|(ms, _)| *ms <= self.header.clock_ms)?;
            self.give_up_stages(entry);
            return Some(Due::Entry(entry));
        }
        self.header.totals.overdue_looks -= 1;
        let key = overdue_key(self.header.totals.overdue_looks);
        let next = load(self.rows(), Table::Locked, &key);
        self.txn.delete(Table::Locked, key);
        next
    }

    fn count_watchers(&self, blocker: Blocker) -> u64 {
        load(self.rows(), Table::Locked, blocker.key()).unwrap_or(0)
    }
}

fn deadlines() -> Key {
    Key::new().bytes(WATCH_ROW).bytes(b"t")
}

fn with_entry(key: Key, entry: EntryRef) -> Key {
    key.number(entry.lamport.0).origin(entry.origin)
}

fn overdue_key(index: u64) -> Key {
    Key::new().bytes(OVERDUE_ROW).number(index)
}
