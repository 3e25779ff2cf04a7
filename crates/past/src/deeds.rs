//! Who did what, under the paths that things had at the time.
//!
//! Invariant: a reader is told only of names that they could have listed then, in directories that they could list now.

use std::collections::{HashMap, HashSet};

use hawser_model::{AttrChange, Kind, Name, ObjectId};
use hawser_tree::{Reader, Stamp, View};

use crate::changes::{Change, Changes, What};
use crate::rewind::{Line, Rewind, State, Whereabouts};

/// One change, as a person would tell it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Deed {
    /// Who made it, and when.
    pub by: Stamp,
    /// What they did.
    pub verb: Verb,
    /// To what kind of thing.
    pub kind: Kind,
    /// Where it was before. `None` for a move from where the reader may not look.
    pub path: Option<Vec<Name>>,
}

/// What somebody did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verb {
    /// Made it.
    Created,
    /// Gave it new bytes.
    Saved,
    /// Moved it to this path, or to where the reader may not look.
    Moved(Option<Vec<Name>>),
    /// Removed it.
    Deleted,
    /// Deleted it, but it stayed for the sake of what another site had done.
    DeletedInVain,
    /// Changed these attributes, which had these values. None are given if that is not known.
    Altered(Vec<AttrChange>),
}

struct Teller<'a> {
    rewind: Rewind<'a>,
    reader: Reader<'a>,
    /// Good until a directory is moved or altered.
    dirs: HashMap<ObjectId, Option<Whereabouts>>,
    /// The lines that are gone, and of which no other change has been passed than deletes. Several sites may have deleted one.
    just_deleted: HashSet<Line>,
}

impl Changes {
    /// What was done at or under the path, to whatever has been at the path itself, and the moves of directories above it, newest first.
    pub fn deeds<'a>(&'a self, view: &'a View<'a>, reader: Reader<'a>) -> impl Iterator<Item = Deed> {
        let mut teller = Teller::new(view, self, reader);
        self.list.iter().filter_map(move |change| teller.undo(change))
    }

    /// The path that the newest thing to have been moved from the path has now, or was deleted from.
    pub fn last_path(&self, view: &View, reader: Reader) -> Option<Vec<Name>> {
        let mut teller = Teller::new(view, self, reader);
        let states = self.holders.iter().filter_map(|id| Some((*id, teller.rewind.state((*id, 0))?)));
        let (id, state) = states.max_by_key(|(id, state)| (state.version.lamport, *id))?;
        self.deeds(view, reader).next().and(teller.path(id, &state))
    }
}

impl<'a> Teller<'a> {
    fn new(view: &'a View<'a>, changes: &'a Changes, reader: Reader<'a>) -> Self {
        Self {
            rewind: Rewind::new(view, changes),
            reader,
            dirs: HashMap::new(),
            just_deleted: HashSet::new(),
        }
    }

    fn undo(&mut self, change: &Change) -> Option<Deed> {
        let (line @ (object, _), _) = self.rewind.subject(change)?;
        let after = self.rewind.state(line)?;
        let path_after = self.path(object, &after);
        self.rewind.pass(change, true);
        let before = self.rewind.state(line)?;
        if before.version.body.is_directory()
            && (&before.place, &before.attrs) != (&after.place, &after.attrs)
        {
            self.dirs.clear();
        }
        let mut path = self.path(object, &before);
        let is_delete = matches!(change.what, What::Deleted | What::DeletedCopy);
        let has_stayed = is_delete && self.has_stayed(line, &after);
        if is_delete && !has_stayed {
            self.just_deleted.insert(line);
        } else if matches!(change.what, What::Saved(_) | What::Moved { .. }) {
            self.just_deleted.remove(&line);
        }

        let changes = self.rewind.changes;
        let is_asked = |path: &Vec<Name>| {
            changes.holders.contains(&object)
                || self.rewind.starts_with(path, &changes.path)
                || before.place != after.place
                    && !changes.holders.is_empty()
                    && self.rewind.starts_with(&changes.path, path)
        };
        path.iter().chain(&path_after).find(|path| is_asked(path))?;
        let verb = match &change.what {
            What::Made => Verb::Created,
            What::Saved(_) | What::SavedWhileOpen => Verb::Saved,
            What::Moved { .. } if before.place == after.place => return None,
            What::Moved { .. } => Verb::Moved(path_after),
            What::Pinned { .. } => return None,
            What::Deleted | What::DeletedCopy if has_stayed => Verb::DeletedInVain,
            What::Deleted | What::DeletedCopy => Verb::Deleted,
            What::Attributes(former) => Verb::Altered(former.clone().map_or(Vec::new(), |undo| undo.changes)),
        };
        if let (What::DeletedCopy, Some(name)) = (&change.what, path.as_mut().and_then(|it| it.last_mut())) {
            *name = self.rewind.view.name_as_copy(change.seen).unwrap_or_else(|| name.clone());
        }
        Some(Deed { by: change.by, verb, kind: after.version.body.kind(), path })
    }

    /// Whether a line has outlived a delete, `after` which it had that state. A directory does for what is in it.
    fn has_stayed(&self, line: Line, after: &State) -> bool {
        match after.exists {
            true => !self.just_deleted.contains(&line),
            // One whose removal waits for bytes is still shown, and has not been kept.
            false => {
                after.version.body.is_directory()
                    && self.rewind.shown(line).is_some()
                    && !self.rewind.view.is_held_back(line.0)
            }
        }
    }

    fn path(&mut self, id: ObjectId, State { place, .. }: &State) -> Option<Vec<Name>> {
        let dir = self
            .dirs
            .entry(place.parent)
            .or_insert_with(|| self.rewind.whereabouts(place.parent, self.reader));
        let (path, is_known) = self.rewind.path_in(dir.as_ref()?, id, place);
        is_known.then_some(path)
    }
}
