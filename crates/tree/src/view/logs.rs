//! Where a database's log or journal is shown.
//!
//! **One that [names its version](LogNote) shows only beside that.** SQLite would write it into any other.
//!
//! | That version | The log of `survey.db` |
//! |---|---|
//! | Has the name | `survey.db-wal` |
//! | Is a conflict copy | That copy's name, with `-wal` |
//! | Is not shown, and another database has the name | A conflict name of its own |
//! | Is not shown, and none has the name | `survey.db-wal` |
//!
//! Like all conflict names these are derived, and [no call changes them](crate::local::logs) by the way.

use hawser_model::{Level, Name, ObjectId, Place};

use super::{Directory, Thing, View};
use crate::Companion;
use crate::shown::companion::may_be_database;
use crate::shown::face::{Face, Kept};

/// What a file's note says of its claim to the name that it wants.
pub(crate) enum Standing {
    /// Its database has the name that goes with that.
    AtHome,
    /// Nothing. It may be no log at all.
    Unknown,
    /// Its database is this conflict copy.
    Follows(Thing),
    /// Its database is not shown, and another is.
    Astray,
}

impl Standing {
    /// Sorts the things that want one name, the best entitled first.
    pub fn rank(&self, thing: &Thing) -> u8 {
        match self {
            _ if thing.leader().kept >= Some(Kept::Name) => 0,
            _ if thing.is_directory() && !thing.leader().yields() => 0,
            Self::AtHome => 1,
            Self::Unknown => 2,
            Self::Follows(_) | Self::Astray => 3,
        }
    }
}

impl View<'_> {
    pub(crate) fn standing(&self, dir: &Directory, log: &Thing) -> Standing {
        match log.log_note() {
            Some(_) if self.level() >= Level::LOGS_NAME_VERSIONS => self.standing_by_note(dir, log),
            _ => Standing::Unknown,
        }
    }

    /// The same at any level.
    pub(crate) fn standing_by_note(&self, dir: &Directory, log: &Thing) -> Standing {
        let Some((note, (_, name))) = log.log_note().zip(Companion::of_log(&log.leader().place.name)) else {
            return Standing::Unknown;
        };
        let holder = self.thing_named(dir, &name).filter(|it| may_be_database(&it.leader().body));
        let is_its_own = |database: &Thing| note.names(&database.leader().body);
        if holder.as_ref().is_some_and(is_its_own) {
            return Standing::AtHome;
        }
        match self.copies_of_database(dir, &name).into_iter().find(is_its_own) {
            Some(copy) => Standing::Follows(copy),
            None if holder.is_some() && note.is_exact() => Standing::Astray,
            None => Standing::Unknown,
        }
    }

    /// Unlike [`Self::copies`] it looks at no other name's, among which may be the log that asks.
    pub(crate) fn copies_of_database(&self, dir: &Directory, name: &Name) -> Vec<Thing> {
        let (key, keys) = (self.key(name), self.keys_of_copies(dir, name));
        let is_side = |it: &&Vec<u8>| it[..] == *key || self.original_of(dir, it).as_deref() == Some(&*key);
        let things = keys.iter().filter(is_side).flat_map(|key| self.things(dir, key));
        things.filter(|it| it.original_name().is_some_and(|of| self.key(of) == key)).collect()
    }

    /// The conflict copy that `log` has its name from, if it has.
    pub(crate) fn copy_followed_by(&self, dir: &Directory, log: &Thing) -> Option<Thing> {
        let Standing::Follows(copy) = self.standing(dir, log) else { return None };
        Companion::of_log(&log.name).is_some_and(|(_, name)| name == copy.name).then_some(copy)
    }

    /// The name for `log` beside `database`, if that is free and a lookup would find it there.
    pub(super) fn name_beside(&self, dir: &Directory, log: &Face, database: &Thing) -> Option<Name> {
        let (kind, _) = Companion::of_log(&log.place.name)?;
        let name = kind.name_beside(&database.name)?;
        let key = self.key(&name).into_owned();
        let leads_back = self.original_of(dir, &key).as_deref() == Some(&*self.key(&log.place.name));
        (leads_back && !self.things(dir, &key).iter().any(|it| it.holds_place)).then_some(name)
    }

    /// The things that want to be a log or journal of `database`, and have a note.
    pub(crate) fn noted_logs(&self, dir: &Directory, database: &Name) -> Vec<Thing> {
        let things = self.keys_of_logs(database).into_iter().flat_map(|key| self.things(dir, &key));
        things.filter(|it| it.log_note().is_some()).collect()
    }

    /// The keys of the names that those want.
    pub(crate) fn keys_of_logs(&self, database: &Name) -> Vec<Vec<u8>> {
        let names = Companion::LOGS.into_iter().filter_map(|kind| kind.name_beside(database));
        names.map(|name| self.key(&name).into_owned()).collect()
    }

    pub(crate) fn has_log_note(&self, id: ObjectId) -> bool {
        self.decoded(id).shown().iter().any(|it| it.log_note().is_some())
    }

    /// Whether the coming or going of `face` may change where a log is shown. The indexes need not be up to date.
    pub(crate) fn bears_on_log(&self, face: &Face) -> bool {
        let has_log = |place: Place| {
            self.tenants(&[place.parent], &self.key(&place.name))
                .iter()
                .any(|it| self.has_log_note(it.object))
        };
        face.log_note().is_some()
            || may_be_database(&face.body)
                && Companion::LOGS.into_iter().filter_map(|it| it.place_beside(&face.place)).any(has_log)
    }
}
