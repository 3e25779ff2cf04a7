//! The files that SQLite keeps beside a database, and which mean nothing apart from it.
//!
//! SQLite finds them by the name that it was given. So a conflict copy's are beside the name that it is shown under.

use hawser_model::{Name, Place, Seen};

use crate::view::Thing;
use crate::{Ino, Item, View};

/// What a file beside a database is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Companion {
    /// `-journal`: the old pages, while a transaction changes the database.
    Journal,
    /// `-wal`: commits that have yet to be copied into the database.
    Wal,
    /// `-shm`: an index of those commits, which the database's programs map and share.
    Index,
}

impl Companion {
    pub(crate) const ALL: [Self; 3] = [Self::Journal, Self::Wal, Self::Index];

    fn suffix(self) -> &'static [u8] {
        match self {
            Self::Journal => b"-journal",
            Self::Wal => b"-wal",
            Self::Index => b"-shm",
        }
    }

    /// Where it belongs, for a database at `place`.
    pub fn place_beside(self, place: &Place) -> Option<Place> {
        Some(Place { name: Name::new([place.name.as_bytes(), self.suffix()].concat()).ok()?, ..*place })
    }

    /// Which companion has a name like this, and the name of its database.
    pub fn of(name: &Name) -> Option<(Self, Name)> {
        Self::ALL
            .into_iter()
            .find_map(|kind| Some((kind, Name::new(name.as_bytes().strip_suffix(kind.suffix())?).ok()?)))
    }
}

impl View<'_> {
    /// Where programs find `file`. `None` for a conflict copy that has gone.
    pub fn shown_place(&self, file: &Item) -> Option<Place> {
        let name = if file.is_copy { self.thing(file.ino).ok()?.name } else { file.place.name.clone() };
        Some(Place { name, ..file.place })
    }

    /// Whether a log or journal that was written here lay beside `database` when its last lock ended, and still does.
    pub fn was_left_with_log(&self, database: Ino) -> bool {
        let kept = self.kept_files();
        kept.contains(&database) || self.numbers_of(database).iter().any(|number| kept.contains(number))
    }

    /// If `place` is a companion's: which one, and its database.
    pub fn database_of(&self, place: &Place) -> Option<(Companion, Item)> {
        let (kind, name) = Companion::of(&place.name)?;
        Some((kind, self.item(&self.file_at(&Place { name, ..*place })?)))
    }

    /// Whether `place` is that of a companion whose database is locked. Otherwise its name may be chance.
    pub fn is_companion_in_use(&self, place: &Place) -> bool {
        self.header.totals.locked_files > 0
            && self.database_of(place).is_some_and(|(_, it)| self.is_locked(it.ino))
    }

    /// That companion of the database at `place`, if it has one.
    pub fn companion_of(&self, place: &Place, kind: Companion) -> Option<Item> {
        Some(self.item(&self.file_at(&kind.place_beside(place)?)?))
    }

    /// If `file` is a write-ahead log or has one: the version of the database that this site last sent to the others.
    pub fn last_shared(&self, file: Ino) -> Option<Seen> {
        let file = self.stat(file).ok()?;
        let database = self.database_of(&self.shown_place(&file)?).map_or(file, |(_, database)| database);
        self.companion_of(&self.shown_place(&database)?, Companion::Wal)?;
        let mut logged = self.readable_of(database.seen.object).into_iter().map(|(seen, _)| seen);
        logged.find(|seen| seen.version.origin.site == self.site())
    }

    pub(crate) fn file_at(&self, place: &Place) -> Option<Thing> {
        let thing = self.thing_named(&self.directory_of(place.parent)?, &place.name);
        thing.filter(|thing| !thing.is_directory())
    }
}
