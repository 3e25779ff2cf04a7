//! Which of other sites' entries a site must show while bytes are late, worked out from the definition.
//!
//! | An entry | Waits for |
//! |---|---|
//! | Any that makes, saves, moves or removes something | Its origin's earlier ones that touch one of the same things, names or units |
//! | | The entries that it names |
//! | One that removes a directory | Its origin's earlier ones that touch a name in that |
//! | One that moves or removes, is in a unit, or names versions | Each version that it makes, moves or names, unless it removes that |
//! | One in a unit | A lock on a name that it changes. See [`crate::check::waits`] |
//!
//! A file that an entry both makes and removes does not count for the last row. A version need no longer be waited for if it is forgotten, or if it or a later one is here, was deleted, or is missing.
//! The entry that made or deleted that one must not be waiting itself. As few entries wait as these rules allow, and one
//! that has stopped never waits again. No row asks whose entry anything is.

use std::collections::BTreeSet;

use hawser_model::{Action, Entry, EntryId, NameRules, ObjectId, Op, Place, Seen};

use super::{Bytes, Deed, Reference};

fn is_removal(op: &Op) -> bool {
    matches!(op.action, Action::Delete { .. } | Action::Absorb)
}

fn is_move(op: &Op) -> bool {
    matches!(op.action, Action::Move { .. })
}

fn changes(entry: &Entry) -> impl Iterator<Item = &Op> {
    entry.ops.iter().filter(|op| op.made().is_some() || is_move(op) || is_removal(op))
}

fn places(entry: &Entry) -> impl Iterator<Item = &Place> {
    entry.ops.iter().flat_map(|op| match &op.action {
        Action::Create { place, .. } | Action::Delete { from: place } => vec![place],
        Action::Move { from, to, .. } => vec![from, to],
        _ => Vec::new(),
    })
}

fn follows(rules: NameRules, entry: &Entry, earlier: &Entry) -> bool {
    let (after, before) =
        (entry.after().cloned().unwrap_or_default(), earlier.after().cloned().unwrap_or_default());
    let is_removed = |dir: ObjectId| entry.ops.iter().any(|op| op.seen.object == dir && is_removal(op));
    let is_touched =
        |old: &Place| places(entry).any(|it| it.parent == old.parent && rules.same(&it.name, &old.name));
    let overlaps = changes(earlier).any(|old| changes(entry).any(|op| op.seen.object == old.seen.object))
        || places(earlier).any(|old| is_touched(old) || is_removed(old.parent))
        || before.units.iter().any(|unit| after.units.contains(unit));
    let is_named = after.entries.contains(&earlier.into());
    earlier.lamport < entry.lamport
        && changes(entry).next().is_some()
        && (is_named || earlier.id.origin == entry.id.origin && overlaps)
}

fn needs(entry: &Entry) -> Vec<Seen> {
    let after = entry.after().cloned().unwrap_or_default();
    let does = |op: &Op, is_it: fn(&Op) -> bool| {
        entry.ops.iter().any(|it| it.seen.object == op.seen.object && is_it(it))
    };
    let is_lasting =
        |op: &&Op| !(does(op, is_removal) && does(op, |it| matches!(it.action, Action::Create { .. })));
    if after.units.is_empty()
        && after.versions.is_empty()
        && changes(entry).filter(is_lasting).all(|op| op.made().is_some())
    {
        return Vec::new();
    }
    let own =
        entry.ops.iter().filter(is_lasting).filter_map(|op| op.made().or(is_move(op).then_some(op.seen)));
    let is_removed = |seen: &Seen| entry.ops.iter().any(|op| op.seen == *seen && is_removal(op));
    own.chain(after.versions).filter(|seen| !is_removed(seen)).collect()
}

impl Reference {
    /// Those of `waiting` that must go on waiting. This has had all entries applied.
    pub fn still_held(
        &self,
        rules: NameRules,
        waiting: &[&Entry],
        is_here: impl Fn(Seen) -> bool,
        awaits_lock: impl Fn(&Entry) -> bool,
    ) -> BTreeSet<EntryId> {
        let mut held: Vec<&Entry> = Vec::new();
        loop {
            let is_admitted = |deed: Deed| held.iter().all(|entry| entry.id != deed.entry);
            let must_wait = |entry: &&&Entry| {
                held.iter().any(|earlier| follows(rules, entry, earlier))
                    || entry.after().is_some_and(|it| !it.units.is_empty()) && awaits_lock(entry)
                    || needs(entry).into_iter().any(|seen| !self.is_there(seen, &is_here, is_admitted))
            };
            match waiting.iter().filter(|entry| !held.contains(entry)).find(must_wait) {
                Some(entry) => held.push(entry),
                None => return held.iter().map(|entry| entry.id).collect(),
            }
        }
    }

    fn is_there(
        &self,
        seen: Seen,
        is_here: impl Fn(Seen) -> bool,
        is_admitted: impl Fn(Deed) -> bool,
    ) -> bool {
        if self.versions.get(&seen.version).is_none_or(|it| it.forgotten || it.body.is_directory()) {
            return true;
        }
        let later = self.versions.iter().filter(|(id, _)| self.ancestry(**id).any(|it| it == seen.version));
        later.clone().any(|(&version, it)| {
            let is_missing =
                matches!(it.bytes, Bytes::Missing | Bytes::Noticed) && self.lines[it.line].head == version;
            // Of two deletes of one line, only that of the later version counts.
            let is_last = || {
                let mut deleted =
                    later.clone().filter(|(_, other)| other.line == it.line && other.dismissed_by.is_some());
                deleted.all(|(other, _)| self.ancestry(version).any(|it| it == *other))
            };
            !it.forgotten && is_here(Seen { version, ..seen }) && is_admitted(it.made)
                || it.dismissed_by.is_some_and(|delete| is_admitted(delete) && is_last())
                || is_missing && it.dismissed_by.is_none()
        })
    }

    /// Whether an operation of a held entry is left out of what is shown. None is that comes before the forgetting of a deleted line.
    pub(super) fn puts_off(&mut self, op: &Op) -> bool {
        let is_file = self.versions.get(&op.seen.version).is_some_and(|it| !it.body.is_directory());
        let is_guard = matches!(op.action, Action::Guard { .. }) && self.put_off.contains(&op.seen.object);
        let is_past = self.ended.get(&op.seen.object).is_some_and(|end| self.entries <= *end);
        let is_put_off = is_file && !is_past && (is_move(op) || is_removal(op) || is_guard);
        self.put_off.extend(is_put_off.then_some(op.seen.object));
        is_put_off
    }

    /// Brings back the directories that only held entries have removed. They give way to any other that wants their names.
    /// One in a unit does not come back while its making is held too.
    pub(super) fn keep_directories(&mut self, order: &[&Entry], held: &BTreeSet<EntryId>) {
        for (id, directory) in self.versions.iter_mut().filter(|(_, it)| it.body.is_directory()) {
            let Some(removal) = directory.dismissed_by else { continue };
            let mut since = order.iter().skip_while(|entry| entry.id != removal.entry);
            let removes = |entry: &Entry| entry.ops.iter().any(|op| op.seen.version == *id && is_removal(op));
            let is_in_unit = |entry: &Entry| entry.after().is_some_and(|it| !it.units.is_empty());
            let is_early = held.contains(&directory.made.entry)
                && order.iter().any(|entry| entry.id == directory.made.entry && is_in_unit(entry));
            if held.contains(&removal.entry)
                && !is_early
                && since.all(|entry| held.contains(&entry.id) || !removes(entry))
            {
                directory.dismissed_by = None;
                let line = &mut self.lines[directory.line];
                // To be leaving is no new arrival, so one that has yielded its name does not get that back.
                line.yielded = (line.yielded == Some(line.arrival.order)).then_some(usize::MAX);
                (line.arrival.order, line.arrival.lamport.0) = (usize::MAX, u64::MAX);
            }
        }
    }
}
