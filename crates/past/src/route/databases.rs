//! Which version of a database a `-wal`, `-journal` or `-shm` file belongs to.
//!
//! Invariant: a log never comes back beside a database that has gone on without it. If Ola's program has removed the log, and Kari
//! has committed since, then bringing back what Ola removed would have SQLite write the old pages over hers.

use std::collections::HashMap;

use hawser_model::{Body, Name, ObjectId, Place};
use hawser_tree::Companion;

use super::Excuse;
use crate::rewind::{Line, Rewind, State};

/// The files that changes have named, by their rewound places.
pub(super) struct Databases<'a> {
    rewind: &'a Rewind<'a>,
    files: HashMap<(ObjectId, Vec<u8>), Vec<Line>>,
}

impl<'a> Databases<'a> {
    pub fn new(rewind: &'a Rewind<'a>) -> Self {
        let mut all = Self { rewind, files: HashMap::new() };
        for (line, rewound) in &rewind.lines {
            let place = &rewound.state.place;
            all.files.entry(all.key(place.parent, &place.name)).or_default().push(*line);
        }
        all
    }

    /// The bytes of the database that `line` is the log of, if there is one in the rewound tree.
    pub fn beside(&self, line: Line) -> Result<Option<Body>, Excuse> {
        let rewind = self.rewind;
        let Some(log) = rewind.state(line) else { return Ok(None) };
        let Some((_, name)) = Companion::of(&log.place.name) else { return Ok(None) };
        let databases = self.files_at(log.place.parent, &name);
        let is_later = |line: &Line| {
            rewind.lines.get(line).is_some_and(|it| it.has_moved_on || it.has_forgotten_version)
        };
        let has_left_it = |(database, state): &(Line, State)| {
            is_later(database) && !(is_later(&line) && state.version.lamport <= log.version.lamport)
        };
        if databases.iter().any(has_left_it) {
            return Err(Excuse::StaleLog);
        }
        Ok(databases.into_iter().next().map(|(_, state)| state.version.body))
    }

    /// The logs without which `database` is not whole.
    pub fn logs_of(&self, database: &State) -> Vec<(Companion, Line, State)> {
        let mut logs = Vec::new();
        for kind in [Companion::Wal, Companion::Journal] {
            if let (Body::File(_), Some(Place { parent, name })) =
                (&database.version.body, kind.place_beside(&database.place))
            {
                logs.extend(
                    self.files_at(parent, &name).into_iter().map(|(line, state)| (kind, line, state)),
                );
            }
        }
        logs
    }

    fn files_at(&self, dir: ObjectId, name: &Name) -> Vec<(Line, State)> {
        let rewind = self.rewind;
        let shown = rewind.shown((dir, 0)).and_then(|dir| rewind.view.lookup(dir.ino, name).ok());
        let shown = shown.into_iter().flat_map(|item| rewind.lines_of(&item)).flatten();
        let unchanged = shown.filter(|line| !rewind.lines.contains_key(line));
        let lines = unchanged.chain(self.files.get(&self.key(dir, name)).into_iter().flatten().copied());
        let is_file = |state: &State| state.exists && matches!(state.version.body, Body::File(_));
        lines.filter_map(|line| Some((line, rewind.state(line).filter(is_file)?))).collect()
    }

    fn key(&self, dir: ObjectId, name: &Name) -> (ObjectId, Vec<u8>) {
        (dir, self.rewind.view.genesis().names.key(name.as_bytes()).into_owned())
    }
}
