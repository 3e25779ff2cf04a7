//! The files that SQLite keeps beside a database, and which mean nothing apart from it.
//!
//! SQLite finds them by the name that it was given. So a conflict copy's are beside the name that it is shown under.

use hawser_model::{AttrChange, Body, Level, Name, Place, Seen};

use crate::view::{Standing, Thing};
use crate::{Call, Ino, Item, LOG_OF_XATTR, LogNote, Pairing, Plan, View};

/// How a write-ahead log begins, in either byte order, and a journal that has yet to be rolled back.
pub const LOG_MAGIC: [[u8; 4]; 3] = [*b"\x37\x7f\x06\x82", *b"\x37\x7f\x06\x83", *b"\xd9\xd5\x05\xf9"];

/// An earlier release would try to put a note on the files that it takes out of a backup.
const NOTES_ON_LOGS: Level = Level(4);

const SMALLEST_PAGE_BYTES: u64 = 512;

/// A database and a log that are saved further apart have not been copied together.
const ONE_COPYING_SECONDS: u64 = 600;

pub(crate) fn may_be_database(body: &Body) -> bool {
    matches!(body, Body::File(content) if content.size.is_multiple_of(SMALLEST_PAGE_BYTES))
}

/// Whether a file has bytes, and the size of a database or the name of a log.
pub fn may_be_part_of_database(name: &Name, body: &Body) -> bool {
    body.bytes_apart().is_some() && (may_be_database(body) || Companion::of_log(name).is_some())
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
        Some(Place { name: self.name_beside(&place.name)?, ..*place })
    }

    pub(crate) fn name_beside(self, database: &Name) -> Option<Name> {
        Name::new([database.as_bytes(), self.suffix()].concat()).ok()
    }

    /// Which companion has a name like this, and the name of its database.
    pub fn of(name: &Name) -> Option<(Self, Name)> {
        Self::ALL
            .into_iter()
            .find_map(|kind| Some((kind, Name::new(name.as_bytes().strip_suffix(kind.suffix())?).ok()?)))
    }

    /// The same, unless it is an index.
    pub fn of_log(name: &Name) -> Option<(Self, Name)> {
        Self::of(name).filter(|(kind, _)| *kind != Self::Index)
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

    /// The same for a `database` that may be a conflict copy.
    pub fn companion_beside(&self, database: &Item, kind: Companion) -> Option<Item> {
        self.companion_of(&self.shown_place(database)?, kind)
    }

    /// The database that `file` is shown as a companion of, or else itself.
    pub fn database_with(&self, file: &Item) -> Item {
        let beside = self.shown_place(file).and_then(|place| self.database_of(&place));
        beside.map_or_else(|| file.clone(), |(_, database)| database)
    }

    /// If `file` is a write-ahead log or has one: the version of the database that this site last sent to the others.
    pub fn last_shared(&self, file: Ino) -> Option<Seen> {
        let database = self.database_with(&self.stat(file).ok()?);
        self.companion_beside(&database, Companion::Wal)?;
        let mut logged = self.readable_of(database.seen.object).into_iter().map(|(seen, _)| seen);
        logged.find(|seen| seen.version.origin.site == self.site())
    }

    /// If `file` is a database or its log: each log that this site has put beside that, with the plan that [notes](LogNote) just
    /// this version on it, unless it has that note. It is for the caller to know that they are a pair.
    pub fn notes_to_make(&self, file: &Item, pairing: Pairing) -> Vec<(Item, Plan)> {
        let is_part = may_be_part_of_database(&file.place.name, &file.body);
        let Some(file) = is_part.then(|| self.stat(file.ino).ok()).flatten() else { return Vec::new() };
        let beside = self.database_with(&file);
        let unnoted = |kind| {
            let log = self.companion_beside(&beside, kind).filter(|it| it.author == self.site())?;
            let present = LogNote::on(&log.body, &log.attrs);
            let is_new = pairing == Pairing::Copied && log.ino == file.ino && present.is_none();
            let displaced = is_new.then(|| self.copied_before(&log, &beside)).flatten();
            let (is_in_doubt, database) = (displaced.is_some(), displaced.unwrap_or(beside.clone()));
            let note = match self.level() {
                _ if !may_be_database(&database.body) => None,
                level if is_in_doubt => {
                    (level >= Level::LOGS_NAME_VERSIONS).then(|| LogNote::of_no_version(&log.body))
                }
                level if level >= Level::LOGS_NAME_VERSIONS => {
                    Some(LogNote::new(&log.body, &database.body, pairing))
                }
                level if level >= NOTES_ON_LOGS && database.author == log.author => {
                    LogNote::of_pair(&log.body, &database.body)
                }
                _ => None,
            };
            let is_known = present.as_ref().is_some_and(|it| it.was_written_for(&database.body));
            let note = note.filter(|it| !is_known && present.as_ref() != Some(it))?;
            let changes = vec![AttrChange::Xattr { name: LOG_OF_XATTR.into(), value: Some(note.encode()) }];
            let calls = vec![Call::SetAttrs { ino: log.ino, changes, atime: None }];
            let unlocked = if pairing == Pairing::Copied { vec![log.ino, database.ino] } else { Vec::new() };
            let located = [log.clone(), database].into_iter().map(|it| Some((self.locate(it.ino)?, it)));
            let (premises, clears_up) = (located.collect::<Option<_>>()?, pairing == Pairing::Written);
            Some((log, Plan { premises, unlocked, calls, clears_up, ..Plan::default() }))
        };
        Companion::LOGS.into_iter().filter_map(unnoted).collect()
    }

    /// The database that this site has copied in just before `log`, if another site's version, `holder`, has taken its name in between.
    /// The log may be of either, or of a database that is yet to come, and nothing in its bytes says which. So it must show beside none.
    fn copied_before(&self, log: &Item, holder: &Item) -> Option<Item> {
        let dir = self.directory_of(holder.place.parent).filter(|_| holder.author != self.site())?;
        let copies = self.copies_of_database(&dir, &self.shown_place(holder)?.name);
        let own = copies.iter().filter(|it| it.leader().author.site == self.site());
        let own = own.max_by_key(|it| it.leader().saved_at)?;
        let gap = self.thing(log.ino).ok()?.leader().label().seconds.abs_diff(own.leader().label().seconds);
        let (saves, own) = (self.last_saves(own.ino()), self.item(own));
        let has_log = Companion::LOGS.into_iter().any(|kind| self.companion_beside(&own, kind).is_some());
        (gap <= ONE_COPYING_SECONDS && saves.patched_at <= saves.rewritten_at && !has_log).then_some(own)
    }

    /// Whether a conflict has parted `database` from its log, or has put another side's beside it. That ends with
    /// [`Level::LOGS_NAME_VERSIONS`]: a node of an earlier release would not find a log by the name that follows its version.
    pub fn has_wrong_log(&self, database: Ino) -> bool {
        let side = (self.level() < Level::LOGS_NAME_VERSIONS).then(|| self.thing(database).ok()).flatten();
        let Some((dir, side)) = side.and_then(|it| Some((self.directory_of(it.leader().place.parent)?, it)))
        else {
            return false;
        };
        self.noted_logs(&dir, side.original_name().unwrap_or(&side.name)).iter().any(|log| {
            let is_beside =
                Companion::of_log(&log.name).is_some_and(|(_, it)| self.key(&it) == self.key(&side.name));
            match self.standing_by_note(&dir, log) {
                Standing::Follows(copy) => is_beside != (copy.ino() == side.ino()),
                Standing::AtHome => is_beside == side.is_copy(),
                Standing::Unknown | Standing::Astray => false,
            }
        })
    }

    /// Whether SQLite at another site has left a journal beside `database` that its site could not roll back. That names a super-journal
    /// outside the tree. SQLite would not find it here, and would take the transaction for committed, however little of it was written.
    pub fn is_undecided(&self, database: Ino) -> bool {
        self.stat(database).is_ok_and(|database| {
            let journal =
                self.companion_beside(&database, Companion::Journal).filter(|it| it.author != self.site());
            journal
                .and_then(|it| LogNote::on(&it.body, &it.attrs))
                .is_some_and(|it| it.was_written_for(&database.body))
        })
    }

    pub(crate) fn file_at(&self, place: &Place) -> Option<Thing> {
        let thing = self.thing_named(&self.directory_of(place.parent)?, &place.name);
        thing.filter(|thing| !thing.is_directory())
    }
}
