//! Reading the tree as this site shows it.

mod conflicts;
mod copies;
pub(crate) mod findings;
pub(crate) mod logs;
mod names;
mod past;
mod progress;
mod relatives;
mod target;
pub(crate) mod wards;

use std::cell::{OnceCell, RefCell};

use hawser_model::{Attrs, Body, Genesis, Kind, Member, Name, ObjectId, Origin, Place, Seen, SiteId, Time};
use hawser_rules::{Object, OldVersion};
use serde::{Deserialize, Serialize};

pub use conflicts::{Conflict, ConflictId, ConflictKind};
pub(crate) use logs::Standing;
pub(crate) use names::{Directory, Thing};
pub use past::{Holding, Past};
pub use progress::{DraftInfo, Need, Want};
pub use relatives::{Relative, kinship};
pub use target::Target;

use crate::header::{GENESIS_KEY, HEADER_KEY, Header};
use crate::shown::index::{Tenant, name_key};
use crate::shown::record::Record;
use crate::storage::{
    Key, Remembered, Rows, Table, decode_object_row, decode_row, load, object_row_bytes, side_by_side,
};
use crate::tree::member_key;
use crate::{Ascent, At, Call, CallError, Companion, Ino, Totals, part_size};

/// The tree as this site shows it, in one consistent state.
pub struct View<'a> {
    pub(crate) rows: &'a dyn Rows,
    pub(crate) header: Header,
    genesis: OnceCell<Genesis>,
    merged: RefCell<names::Merged>,
}

/// A shown file, directory or link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    /// Its inode number.
    pub ino: Ino,
    /// Its version: what to give as a basis, after reading it.
    pub seen: Seen,
    /// The place that it wants, which for a conflict copy may be another's.
    pub place: Place,
    /// Its content.
    pub body: Body,
    /// Its attributes.
    pub attrs: Attrs,
    /// For a directory, when its listing last changed at this site, unless it was set since.
    pub mtime: Time,
    /// When it last changed at this site.
    pub ctime: Time,
    /// As last set at this site, or else its modification time.
    pub atime: Time,
    /// The site that saved this version.
    pub author: SiteId,
    /// It is shown under a conflict name.
    pub is_copy: bool,
}

/// One name in a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// The name.
    pub name: Name,
    /// What it names.
    pub ino: Ino,
    /// What that is.
    pub kind: Kind,
}

/// Part of a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// The names. Conflict copies follow the name that they are copies of.
    pub names: Vec<Listed>,
    /// Where to go on, if there is more.
    pub next: Option<Cursor>,
}

/// A position in a listing that stays valid while the directory changes: after the name with this key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cursor(pub Vec<u8>);

impl<'a> View<'a> {
    /// Reads the tree in `rows`.
    ///
    /// # Panics
    /// If there is none; see [`crate::Tree::exists`].
    pub fn new(rows: &'a dyn Rows) -> Self {
        Self::with_header(rows, load(rows, Table::Meta, HEADER_KEY).expect("the site has been started"))
    }

    pub(crate) fn with_header(rows: &'a dyn Rows, header: Header) -> Self {
        Self { rows, header, genesis: OnceCell::new(), merged: RefCell::default() }
    }

    /// The same, remembering every directory that it finds. That pays for a report on many things in few directories.
    pub fn for_many_lookups(mut self) -> Self {
        self.merged.get_mut().remembers_all = true;
        self
    }

    /// What `look` finds for each of `items`, in order. Many are shared out among threads.
    pub fn map<T: Sync, U: Send + Sync>(&self, items: &[T], look: impl Fn(&View, &T) -> U + Sync) -> Vec<U> {
        let (rows, header, size) = (self.rows, self.header, part_size(items.len()));
        if items.len() <= size {
            return items.iter().map(|item| look(self, item)).collect();
        }
        let found = side_by_side(rows, &Vec::from_iter(items.chunks(size)), |items| {
            let rows = Remembered::new(rows);
            let view = View::with_header(&rows, header);
            Vec::from_iter(items.iter().map(|item| look(&view, item)))
        });
        found.into_iter().flatten().collect()
    }

    /// What a name in a directory stands for.
    pub fn lookup(&self, dir: Ino, name: &Name) -> Result<Item, CallError> {
        Ok(self.item(&self.looked_up(dir, name)?))
    }

    fn looked_up(&self, dir: Ino, name: &Name) -> Result<Thing, CallError> {
        let thing = self.thing_named(&self.directory(dir)?, name);
        thing.filter(|it| !self.header.names.confuse(&it.name, name)).ok_or(CallError::NotFound)
    }

    /// What an inode number stands for, as long as it is shown.
    pub fn stat(&self, ino: Ino) -> Result<Item, CallError> {
        Ok(self.item(&self.thing(ino)?))
    }

    /// The next `limit` names of a directory, and the conflict copies of those.
    pub fn list(&self, dir: Ino, after: Option<&Cursor>, limit: usize) -> Result<Page, CallError> {
        let (dir, limit) = (self.directory(dir)?, limit.max(1));
        let mut rows = Vec::<(Vec<u8>, Vec<Tenant>)>::new();
        for member in &dir.members {
            let prefix = Key::of(*member);
            let from = after.map_or_else(|| prefix.clone(), |after| name_key(*member, &after.0).successor());
            for (mut key, value) in
                self.rows.scan(Table::Names, prefix.as_ref(), from.as_ref()).take(limit.saturating_add(1))
            {
                key.drain(..prefix.as_ref().len());
                rows.push((key, decode_row(Table::Names, &value)));
            }
        }
        if dir.is_merged() {
            rows.sort_by(|a, b| a.0.cmp(&b.0));
            rows.dedup_by(|later, first| {
                later.0 == first.0 && {
                    first.1.append(&mut later.1);
                    true
                }
            });
        }
        let next = rows.get(limit - 1).filter(|_| rows.len() > limit).map(|(key, _)| Cursor(key.clone()));
        let mut names = Vec::with_capacity(rows.len());
        for (key, mut tenants) in rows.into_iter().take(limit) {
            if let [Tenant { ino, kind, spelling, .. }] = &mut tenants[..] {
                let name =
                    spelling.take().unwrap_or_else(|| Name::new(&key[..]).expect("an unspelt key is a name"));
                if Companion::of_log(&name).is_none() {
                    names.push(Listed { name, ino: *ino, kind: *kind });
                    continue;
                }
            }
            for thing in self.things(&dir, &key) {
                names.push(Listed { ino: thing.ino(), kind: thing.leader().body.kind(), name: thing.name });
            }
        }
        Ok(Page { names, next })
    }

    /// All the names of a directory. Anything else has none.
    pub fn list_all(&self, dir: Ino) -> impl Iterator<Item = Listed> {
        let page = move |after: Option<&Cursor>| self.list(dir, after, 1024).ok();
        std::iter::successors(page(None), move |last| page(Some(last.next.as_ref()?))).flat_map(|it| it.names)
    }

    /// The directory that something is in, and its name there.
    pub fn locate(&self, ino: Ino) -> Option<At> {
        let thing = self.thing(ino).ok().filter(|_| ino != Ino::ROOT)?;
        Some(At { dir: self.directory_of(thing.leader().place.parent)?.ino, name: thing.name })
    }

    /// Like [`Self::locate`], but for a conflict copy, the name that it is a copy of.
    pub fn locate_original(&self, ino: Ino) -> Option<At> {
        let (thing, at) = (self.thing(ino).ok()?, self.locate(ino)?);
        Some(At { name: thing.original_name().cloned().unwrap_or(at.name), ..at })
    }

    /// The names that lead to a directory by the log alone. It need not be shown, and may have been deleted.
    pub fn logged_path(&self, dir: ObjectId) -> Vec<Name> {
        let place_of =
            |dir: ObjectId| Some(self.object(dir).filter(|_| dir != ObjectId::ROOT)?.trunk().place.clone());
        let places = std::iter::successors(place_of(dir), |place| place_of(place.parent));
        let mut path = Vec::from_iter(places.take(crate::MAX_DEPTH + 1).map(|place| place.name));
        path.reverse();
        path
    }

    /// The names that lead from the root to something.
    pub fn path(&self, ino: Ino) -> Option<Vec<Name>> {
        let (mut face, mut below) = (self.face(self.owner_of(ino)?, ino), Vec::new());
        let mut ascent = Ascent::default();
        while face.seen.object != ObjectId::ROOT {
            let parent = ascent.pass(face.place.parent);
            below.push(std::mem::replace(&mut face, self.decoded(parent).shown().last()?.clone()));
        }
        // A name depends on which of the directories above it have merged, so go down from the root.
        let (mut dir, mut path) = (self.directory_of(ObjectId::ROOT)?, Vec::new());
        for face in below.into_iter().rev() {
            let thing = self.thing_in(&dir, face);
            dir = thing.as_directory();
            path.push(thing.name);
        }
        Some(path)
    }

    /// The versions that show as this inode, each with the place that it is shown for.
    /// There are several if equal files or directories have merged.
    pub fn members_of(&self, ino: Ino) -> Result<Vec<(Seen, Place)>, CallError> {
        Ok(self.thing(ino)?.faces.into_iter().map(|face| (face.seen, face.place)).collect())
    }

    /// The numbers of all that shows as this inode.
    pub fn numbers_of(&self, ino: Ino) -> Vec<Ino> {
        self.thing(ino).into_iter().flat_map(|thing| thing.faces).map(|face| face.ino).collect()
    }

    /// The numbers under which an object is shown. It has several if it has forked.
    pub fn inodes_of(&self, id: ObjectId) -> Vec<Ino> {
        self.record(id)
            .faces(id)
            .into_iter()
            .filter_map(|face| Some(self.thing(face.ino).ok()?.ino()))
            .collect()
    }

    /// The replicated state of an object, after all entries held.
    pub fn object(&self, id: ObjectId) -> Option<Object> {
        self.record(id).object
    }

    /// Like [`Self::object`], and whether any of those entries that name it is tentative.
    pub fn object_and_status(&self, id: ObjectId) -> (Option<Object>, bool) {
        let Record { object, tentative, .. } = self.record(id);
        (object, tentative)
    }

    /// Likewise, and the object as it is shown if some of its moves or removals are [held](Self::is_held).
    pub fn states_of(&self, id: ObjectId) -> (Option<Object>, bool, Option<Object>) {
        let Record { object, tentative, admitted, .. } = self.record(id);
        (object, tentative, admitted.map(|it| it.object))
    }

    /// [`Self::object_and_status`] of every object from `first` on, in order.
    pub fn objects_from(
        rows: &dyn Rows,
        first: ObjectId,
    ) -> impl Iterator<Item = (ObjectId, Option<Object>, bool)> {
        rows.scan(Table::Objects, &[], Key::of(first).as_ref()).map(|(key, value)| {
            let id = Key::split_object(&key).0;
            let Record { object, tentative, .. } = decode_object_row(rows, Table::Objects, id, &value);
            (id, object, tentative)
        })
    }

    /// Finds a version in the given state of its object.
    pub fn find(&self, object: &Object, seen: Seen) -> Option<OldVersion> {
        object.find(seen.version, || self.old_version(seen))
    }

    /// What was fixed when the fleet was made.
    pub fn genesis(&self) -> &Genesis {
        self.genesis
            .get_or_init(|| load(self.rows, Table::Meta, GENESIS_KEY).expect("written with the header"))
    }

    /// This site.
    pub fn site(&self) -> SiteId {
        self.header.origin.site
    }

    /// This site in its present life.
    pub fn origin(&self) -> Origin {
        self.header.origin
    }

    /// The sites that this one has heard of, itself included, less those that have been retired.
    pub fn members(&self) -> Vec<Member> {
        let (mut members, retired) = (self.members_ever(), self.retired());
        members.retain(|member| !retired.contains(&member.id));
        members
    }

    /// Like [`Self::members`], with the retired.
    pub fn members_ever(&self) -> Vec<Member> {
        self.rows
            .scan(Table::Members, &[], &[])
            .map(|(_, value)| decode_row(Table::Members, &value))
            .collect()
    }

    /// One site.
    pub fn member(&self, site: SiteId) -> Option<Member> {
        load(self.rows, Table::Members, member_key(site))
    }

    /// Figures for the whole tree.
    pub fn totals(&self) -> Totals {
        self.header.totals
    }

    /// The object that shows an inode number.
    pub fn owner_of(&self, ino: Ino) -> Option<ObjectId> {
        load(self.rows, Table::Inodes, Key::new().number(ino.0))
    }

    /// The length of the longest record that `call` is about. It reads each as a whole, with all its forks.
    pub fn longest_record_for(&self, call: &Call) -> usize {
        let named = |at: &At| self.lookup(at.dir, &at.name).ok().map(|item| item.seen.object);
        let objects = match call {
            Call::Create { at, .. } | Call::Unlink(at, _) | Call::RemoveDir(at) => [named(at), None],
            Call::Rename { from, to, .. } => [named(from), named(to)],
            Call::Save(save) => [self.owner_of(save.ino), save.last_shown.as_ref().map(|it| it.seen.object)],
            Call::Release { ino, .. }
            | Call::Break { ino, .. }
            | Call::SetAttrs { ino, .. }
            | Call::Dismiss { ino, .. }
            | Call::Withhold(ino)
            | Call::Share(ino) => [self.owner_of(*ino), None],
            Call::KeepCopy { .. } => [None, None],
        };
        objects
            .into_iter()
            .flatten()
            .map(|id| object_row_bytes(self.rows, Table::Objects, id))
            .max()
            .unwrap_or(0)
    }

    pub(crate) fn holds_anything(&self, directory: ObjectId) -> bool {
        let prefix = Key::of(directory);
        self.rows.scan(Table::Names, prefix.as_ref(), prefix.as_ref()).next().is_some()
    }

    /// The modification time that a thing shows. Of merged files it is that of the first that is finished, since
    /// the others take it, and nothing of an unfinished one may reach the log.
    pub(crate) fn time_of(&self, thing: &Thing) -> Time {
        let finished =
            thing.faces.iter().find(|face| thing.faces.len() == 1 || self.hold_on(face.ino).is_none());
        finished.unwrap_or(thing.leader()).mtime
    }

    pub(crate) fn item(&self, thing: &Thing) -> Item {
        let leader = thing.leader();
        let record = self.decoded(leader.seen.object);
        let directories = thing.faces.iter().filter(|face| face.is_directory());
        let listings = Vec::from_iter(directories.filter_map(|face| self.listing(face.seen.object)));
        let mtime = self.time_of(thing);
        let listed = listings.iter().filter(|it| !it.is_dated).map(|it| it.changed).max();
        Item {
            ino: thing.ino(),
            seen: leader.seen,
            mtime: listed.unwrap_or(mtime),
            ctime: listings
                .iter()
                .map(|it| it.changed)
                .chain(self.date_to_come(thing))
                .fold(record.ctime, Time::max),
            atime: record.atime.unwrap_or(mtime),
            author: leader.author.site,
            is_copy: thing.is_copy(),
            place: leader.place.clone(),
            body: leader.body.clone(),
            attrs: thing.attrs(),
        }
    }
}
