//! Parts that were applied before those that they need. **Whoever then applies the part before one is told to go back to it,**
//! since every disk has been used by then, and a file is still lacking.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use crate::notes::Note;
use crate::{Error, part};

pub(crate) struct Early {
    note: Note,
    /// Each by its bundle and its number.
    parts: BTreeSet<(String, u64)>,
}

impl Early {
    pub fn load(note: Note) -> Self {
        Self { parts: note.load().unwrap_or_default(), note }
    }

    /// Records how the latest reading of a part has ended. Whoever applies a bundle's first part begins it anew.
    pub fn set(&mut self, path: &Path, is_early: bool) -> Result<(), Error> {
        let Some(part) = part::place(path).map(|(bundle, number, _)| (bundle, number)) else { return Ok(()) };
        let before = self.parts.clone();
        self.parts.retain(|other| *other != part && (other.0 != part.0 || part.1 > 0));
        self.parts.extend(is_early.then_some(part));
        if self.parts == before { Ok(()) } else { self.note.save(&self.parts) }
    }

    /// Takes out those whose turn has come, now that `applied` are done.
    pub fn take_due(&mut self, applied: &[PathBuf]) -> Result<Vec<(String, u64)>, Error> {
        let places = applied.iter().filter_map(|path| part::place(path));
        let applied = BTreeSet::from_iter(places.map(|(bundle, number, _)| (bundle, number)));
        let next = applied.iter().map(|(bundle, number)| (bundle.clone(), number.saturating_add(1)));
        let due = Vec::from_iter(next.filter(|part| !applied.contains(part) && self.parts.remove(part)));
        if due.is_empty() { Ok(due) } else { self.note.save(&self.parts).map(|()| due) }
    }
}
