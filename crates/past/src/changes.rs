//! The operations in the log that people made, and that bear on one path.
//!
//! Invariant: whatever has been at or under the path at any moment since the given time has all its changes since then here.
//! So has every directory, since any may be on the way to where such a thing was. If `a/f` is moved to `b/f` and then saved,
//! the changes of `a` include that save.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use hawser_model::{Action, Entry, Lamport, Name, ObjectId, Op, Origin, Place, Seen, Time, VersionId};
use hawser_replica::{Log, Undo};
use hawser_tree::{Branch, Companion, Stamp, View};

use crate::renamed::Renamed;
use crate::rewind::Line;

/// The most changes that are held at once, at some 200 bytes each.
pub const MAX_CHANGES: usize = 2_000_000;

/// Why the past cannot be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// See the message.
    #[error(
        "over {MAX_CHANGES} changes have been made since then\nhint: give a later time, or a smaller folder"
    )]
    TooMany,
    /// The log does not go back that far. It does to this time.
    #[error("the history goes back only to {0}\nhint: see `hawser retention`")]
    TooEarly(Time),
}

/// One thing that somebody did to one file or directory.
pub(crate) struct Change {
    pub order: (Lamport, Origin, usize),
    pub by: Stamp,
    pub seen: Seen,
    pub what: What,
}

pub(crate) enum What {
    Made,
    Saved(VersionId),
    /// It was there already, and the log has none of its earlier bytes.
    SavedWhileOpen,
    Moved {
        from: Place,
        to: Place,
    },
    /// A conflict copy's name has become its own, because of what was done to the file that it was a copy of.
    Pinned {
        from: Place,
        to: Place,
    },
    Deleted,
    /// It was a conflict copy, and the file that had the name stayed.
    DeletedCopy,
    /// With what undoes it, if this site knows that.
    Attributes(Option<Undo>),
}

/// The changes to a path and all beneath it since some time, the last to be applied first.
pub struct Changes {
    pub(crate) list: Vec<Change>,
    pub(crate) path: Vec<Name>,
    pub(crate) since: Time,
    /// What has been at the path itself.
    pub(crate) holders: HashSet<ObjectId>,
    /// For each line that has been [`Renamed`], the one that it goes on as now.
    pub(crate) continued: HashMap<Line, Line>,
}

impl Changes {
    /// Reads those that were made after the second `since`.
    pub fn read(log: &Log, view: &View, path: &[Name], since: Time, now: Time) -> Result<Self, Error> {
        let entries = || log.entries_after(since, now);
        let departures = Departures::read(view, entries().map(|(entry, _)| entry), since)?;
        let (mut dirs, mut holders) = (HashSet::new(), HashSet::from([ObjectId::ROOT]));
        for name in path {
            dirs = holders;
            holders = departures.holders(view, &dirs, name);
        }
        let partners = path.last().into_iter().flat_map(partners_of);
        let partners: HashSet<_> = partners.flat_map(|name| departures.holders(view, &dirs, &name)).collect();

        let (mut list, mut beneath, commit_of) = (Vec::new(), HashMap::new(), log.commit_numbers());
        for (entry, time) in entries().take_while(|_| !holders.is_empty()) {
            let early = Vec::from_iter(Early::all_in(&entry, since));
            let renames = Renamed::all_in(view, &entry);
            for (index, op) in entry.ops.iter().enumerate() {
                let id = op.seen.object;
                let file = early.iter().find(|it| it.seen == op.seen);
                let stay =
                    file.and_then(|it| it.stay).filter(|_| matches!(op.action, Action::Backdate { .. }));
                let moved = stay
                    .zip(file)
                    .map(|(stay, file)| What::Moved { from: stay.0.clone(), to: file.place.clone() });
                let Some(what) = moved.or_else(|| What::of(log, &entry, index)) else { continue };
                let what = match (&op.action, file) {
                    (Action::Delete { .. }, _) if renames.iter().any(|it| it.old == op.seen) => continue,
                    (Action::Delete { .. }, _) if deletes_copy(view, &entry, op) => What::DeletedCopy,
                    (Action::Create { .. }, None) => match renames.iter().find(|it| it.new == op.seen) {
                        Some(it) => What::Moved { from: it.from.clone(), to: it.to.clone() },
                        None => what,
                    },
                    (Action::Create { .. }, Some(file)) if file.had_its_bytes => continue,
                    (Action::Create { .. }, Some(_)) => What::SavedWhileOpen,
                    // That version had been saved over by then.
                    (Action::Delete { from }, None)
                        if early
                            .iter()
                            .any(|it| it.had_its_bytes && it.stay.is_none() && it.place == from) =>
                    {
                        continue;
                    }
                    _ => what,
                };
                let id = departures.goes_on_as(id);
                let Some(object) = view.object(id) else { continue };
                let mut parents =
                    object.branches.iter().map(|it| it.place.parent).chain(departures.parents(id));
                let has_been_beneath =
                    |dir| *beneath.entry(dir).or_insert_with(|| departures.has_been_in(view, dir, &holders));
                if object.is_directory()
                    || holders.contains(&id)
                    || holders.contains(&op.seen.object)
                    || partners.contains(&id)
                    || parents.any(has_been_beneath)
                {
                    let uid = match entry.ops.get(index + 1).map(|next| &next.action) {
                        Some(Action::SavedBy(saver)) => *saver,
                        _ => entry.uid,
                    };
                    let (uid, seconds) =
                        stay.map_or((uid, time.parts().0), |(_, span, mover)| (*mover, span.end));
                    let by = Stamp { site: entry.id.origin.site, uid, seconds };
                    let order = (entry.lamport, entry.id.origin, index);
                    list.push((commit_of(entry.id), Change { order, by, seen: op.seen, what }));
                }
            }
            if list.len() > MAX_CHANGES {
                return Err(Error::TooMany);
            }
        }
        list.sort_unstable_by_key(|(commit, change)| std::cmp::Reverse((*commit, change.order)));
        let list = list.into_iter().map(|(_, change)| change).collect();
        Ok(Self { list, path: path.to_vec(), since, holders, continued: departures.continued })
    }

    /// Like [`Self::read`], but refuses if the log may have dropped any of them.
    pub fn read_all(log: &Log, view: &View, path: &[Name], since: Time, now: Time) -> Result<Self, Error> {
        match log.reaches_back_to() {
            Some(earliest) if since < earliest => Err(Error::TooEarly(earliest)),
            _ => Self::read(log, view, path, since, now),
        }
    }
}

/// A deleted file that was in the tree at some time, though the log has it only from a later entry.
struct Early<'a> {
    seen: Seen,
    /// Where it was deleted.
    place: &'a Place,
    /// If it was elsewhere at that time, as [`Action::Backdate`] has it.
    stay: Option<&'a (Place, Range<i64>, u32)>,
    had_its_bytes: bool,
}

impl<'a> Early<'a> {
    fn all_in(entry: &'a Entry, time: Time) -> impl Iterator<Item = Self> {
        let second = time.parts().0;
        entry.ops.iter().filter_map(move |op| {
            let Action::Backdate { came, saved, ref earlier } = op.action else { return None };
            let last = entry.ops.iter().rfind(|it| it.seen == op.seen)?;
            let Action::Delete { from: place } = &last.action else { return None };
            let stay = earlier.iter().find(|(_, seconds, _)| seconds.contains(&second));
            (stay.is_some() || came <= second).then_some(Self {
                seen: op.seen,
                place,
                stay,
                had_its_bytes: saved <= second,
            })
        })
    }
}

/// The names of the logs that a database of this name would have, and of the database if it is a log's. They go back together.
fn partners_of(name: &Name) -> impl Iterator<Item = Name> {
    let place = Place { parent: ObjectId::ROOT, name: name.clone() };
    let logs = [Companion::Wal, Companion::Journal].map(|kind| Some(kind.place_beside(&place)?.name));
    logs.into_iter().flatten().chain(Companion::of(name).map(|(_, database)| database))
}

/// Whether a delete is of a conflict copy. Its entry then keeps the file that has the name. Had it been of that one, the
/// copies would have been pinned.
fn deletes_copy(view: &View, entry: &Entry, delete: &Op) -> bool {
    let Action::Delete { from } = &delete.action else { return false };
    let has_name = |place: &Place| view.genesis().names.same(&place.name, &from.name);
    let is_moved =
        |seen: Seen| entry.ops.iter().any(|op| op.seen == seen && matches!(op.action, Action::Move { .. }));
    let had_name = |branch: Branch| {
        has_name(&branch.place) || branch.former_places.iter().any(|former| has_name(&former.place))
    };
    let mut kept = entry.ops.iter().filter(|op| op.action == Action::Keep).map(|op| op.seen);
    kept.any(|seen| !is_moved(seen) && view.branch_of(seen).is_some_and(had_name))
}

impl What {
    pub fn of(log: &Log, entry: &Entry, index: usize) -> Option<Self> {
        Some(match &entry.ops[index].action {
            Action::Create { .. } => Self::Made,
            Action::Write { version, .. } => Self::Saved(*version),
            Action::Move { from, to, pin: false, .. } if from != to => {
                Self::Moved { from: from.clone(), to: to.clone() }
            }
            Action::Move { from, to, pin: true, .. } => Self::Pinned { from: from.clone(), to: to.clone() },
            Action::Respell { from, to } => {
                Self::Moved { from: from.clone(), to: Place { parent: from.parent, name: to.clone() } }
            }
            Action::Delete { .. } => Self::Deleted,
            action if action.changes_attributes() => Self::Attributes(log.former_attributes(entry, index)),
            _ => return None,
        })
    }
}

/// The places that things have been moved from.
struct Departures {
    places: HashMap<ObjectId, Vec<Place>>,
    /// See [`Changes::continued`].
    continued: HashMap<Line, Line>,
}

impl Departures {
    fn read(view: &View, entries: impl Iterator<Item = Entry>, since: Time) -> Result<Self, Error> {
        let (mut places, mut count) = (HashMap::<_, Vec<_>>::new(), 0);
        let mut renames = Vec::new();
        for entry in entries {
            let renamed = Renamed::all_in(view, &entry);
            renames.extend(renamed.iter().map(|it| (entry.lamport, it.old_line, (it.new.object, 0))));
            let moves = entry.ops.iter().filter_map(|op| match &op.action {
                Action::Move { from, .. } => Some((op.seen, from)),
                _ => None,
            });
            let stays = Early::all_in(&entry, since).filter_map(|it| Some((it.seen, &it.stay?.0)));
            for (seen, from) in moves.chain(stays).chain(renamed.iter().map(|it| (it.new, it.from))) {
                places.entry(seen.object).or_default().push(from.clone());
                count += 1;
            }
            if count > MAX_CHANGES {
                return Err(Error::TooMany);
            }
        }
        // The last first, since a backup may have been renamed in its turn.
        renames.sort_unstable_by_key(|(lamport, ..)| std::cmp::Reverse(*lamport));
        let mut continued = HashMap::new();
        for (_, old, new) in renames {
            let last: Line = continued.get(&new).copied().unwrap_or(new);
            continued.insert(old, last);
            let earlier = places.get(&old.0).into_iter().chain(places.get(&new.0).filter(|_| new != last));
            let earlier = Vec::from_iter(earlier.flatten().cloned());
            places.entry(last.0).or_default().extend(earlier);
        }
        Ok(Self { places, continued })
    }

    /// The object by whose whereabouts the changes to `id` count.
    fn goes_on_as(&self, id: ObjectId) -> ObjectId {
        self.continued.get(&(id, 0)).map_or(id, |line| line.0)
    }

    fn parents(&self, id: ObjectId) -> impl Iterator<Item = ObjectId> {
        self.places.get(&id).into_iter().flatten().map(|place| place.parent)
    }

    /// All that has had `name` in one of `dirs`.
    fn holders(&self, view: &View, dirs: &HashSet<ObjectId>, name: &Name) -> HashSet<ObjectId> {
        let rules = view.genesis().names;
        let shown = dirs.iter().flat_map(|dir| view.inodes_of(*dir)).flat_map(|dir| view.lookup(dir, name));
        let shown = shown.flat_map(|item| view.members_of(item.ino)).flatten().map(|(seen, _)| seen.object);
        let deleted = dirs.iter().flat_map(|dir| view.restorable(*dir, Some(name))).map(|it| it.seen.object);
        let is_there = |place: &Place| dirs.contains(&place.parent) && rules.same(&place.name, name);
        let moved = self.places.iter().filter(|(_, places)| places.iter().any(is_there)).map(|(id, _)| *id);
        shown.chain(deleted).chain(moved).collect()
    }

    /// Whether `dir` is one of `tops`, or may ever have been beneath one.
    fn has_been_in(&self, view: &View, dir: ObjectId, tops: &HashSet<ObjectId>) -> bool {
        let (mut pending, mut passed) = (vec![dir], HashSet::new());
        while let Some(dir) = pending.pop() {
            if tops.contains(&dir) {
                return true;
            } else if passed.insert(dir) {
                pending.extend(view.object(dir).map(|it| it.trunk().place.parent));
                pending.extend(self.parents(dir));
            }
        }
        false
    }
}
