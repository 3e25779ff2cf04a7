//! The files that SQLite keeps beside a database, and which mean nothing apart from it.
//!
//! SQLite finds them by the name that it was given. So a conflict copy's are beside the name that it is shown under.

use hawser_model::{Level, Name, Place, Seen, codec};

use crate::view::Thing;
use crate::{Ino, Item, View};

/// On a log or journal that was copied in: which bytes it had, and which the database beside it. Programs never see it.
pub const LOG_OF_XATTR: &[u8] = b"hawser.log-of";

/// An earlier release would try to put that note on the files that it takes out of a backup.
const NOTES_ON_LOGS: Level = Level(4);

fn note(log: &Item, database: &Item) -> Option<Vec<u8>> {
    let both = (log.body.bytes_apart()?, database.body.bytes_apart()?);
    (log.author == database.author).then(|| blake3::hash(&codec::encode(&both)).as_bytes().to_vec())
}

/// Whether one site has put just these bytes beside each other.
pub(crate) fn is_log_of(log: &Item, database: &Item) -> bool {
    log.attrs.xattrs.get(LOG_OF_XATTR).is_some_and(|noted| note(log, database).as_ref() == Some(noted))
}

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
    /// Those that a database is not whole without.
    pub(crate) const LOGS: [Self; 2] = [Self::Journal, Self::Wal];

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

    /// If this site has put `file` beside its database or log, and neither is in use: the database, the log, and the [`LOG_OF_XATTR`] that it lacks.
    pub fn logs_to_note(&self, file: Ino) -> Vec<(Item, Item, Vec<u8>)> {
        let Some(file) = self.stat(file).ok().filter(|it| !it.is_copy && self.level() >= NOTES_ON_LOGS)
        else {
            return Vec::new();
        };
        let database = self.database_of(&file.place).map_or(file, |(_, database)| database);
        let unnoted = |kind| {
            let log = self.companion_of(&database.place, kind)?;
            let is_idle = !self.is_locked(database.ino) && !self.is_held_for_database(log.ino);
            let is_due =
                is_idle && !database.is_copy && log.author == self.site() && !is_log_of(&log, &database);
            note(&log, &database).filter(|_| is_due).map(|note| (database.clone(), log, note))
        };
        Companion::LOGS.into_iter().filter_map(unnoted).collect()
    }

    /// The logs that the conflict which `file` is in has parted from their databases, each with its own. Those have no other beside them.
    pub fn parted_logs(&self, file: Ino) -> Vec<(Companion, Item, Item)> {
        let (Ok(file), mut parted) = (self.thing(file), Vec::new()) else { return Vec::new() };
        let place = Place { name: file.original_name().unwrap_or(&file.name).clone(), ..file.leader().place };
        let Some(dir) =
            self.directory_of(place.parent).filter(|dir| !self.copies(dir, &place.name).is_empty())
        else {
            return parted;
        };
        let sides = |place: &Place| {
            let things = self.file_at(place).into_iter().chain(self.copies(&dir, &place.name));
            Vec::from_iter(things.map(|it| self.item(&it)))
        };
        let has_log = |database: &Item| {
            let beside = |kind| self.companion_of(&self.shown_place(database)?, kind)?.body.bytes_apart();
            Companion::LOGS.into_iter().any(|kind| beside(kind).is_some())
        };
        let databases = sides(&place);
        for kind in Companion::LOGS {
            for log in kind.place_beside(&place).iter().flat_map(sides) {
                let own = databases.iter().find(|it| is_log_of(&log, it)).filter(|it| !has_log(it));
                parted.extend(own.map(|database| (kind, log, database.clone())));
            }
        }
        parted
    }

    pub(crate) fn file_at(&self, place: &Place) -> Option<Thing> {
        let thing = self.thing_named(&self.directory_of(place.parent)?, &place.name);
        thing.filter(|thing| !thing.is_directory())
    }
}
