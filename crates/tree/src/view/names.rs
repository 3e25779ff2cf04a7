//! From faces that may want the same place to things with unique names.
//!
//! Among the faces that want one place, directories merge and so do equal files, provided that the
//! same people may read them. A directory keeps the name, or else the latest to have claimed it, or
//! else the first to arrive; the rest are conflict copies. What came under void keys ranks after all of those.
//! A database's [log](super::logs) may be kept from its place even if nothing else wants that.
//! The children of merged directories then compete for places in the same way.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use hawser_model::{Attrs, Content, Name, ObjectId, Origin, Seen, VersionId};

use super::{Standing, View};
use crate::shown::conflict_name::{self, Label, Original};
use crate::shown::face::Face;
use crate::shown::index::{Tenant, name_key};
use crate::storage::{Key, Table, decode_row, load};
use crate::{Ascent, CallError, Ino, LogNote};

/// A directory with more members than this is read whole, once as many names have been looked up in it.
const MANY: usize = 32;

/// What a view has found out about merged directories. Thousands can merge under one name, and
/// each would otherwise have all the others read again.
#[derive(Clone, Default)]
pub(super) struct Merged {
    /// For each member.
    directories: HashMap<ObjectId, Arc<Directory>>,
    /// For each list of many members.
    listings: HashMap<Vec<ObjectId>, Listing>,
    /// It also notes the directories that have not merged.
    pub remembers_all: bool,
}

#[derive(Clone, Default)]
struct Listing {
    lookups: usize,
    tenants: Option<HashMap<Vec<u8>, Vec<Tenant>>>,
}

/// What one name stands for.
#[derive(Clone, Debug)]
pub(crate) struct Thing {
    /// One, or several that have merged, in order of arrival.
    pub faces: Vec<Face>,
    /// The name that it is shown under.
    pub name: Name,
    /// Whether that is the name which it wants.
    pub holds_place: bool,
    /// It is another version's [log](super::logs), so it would not get that name by being alone there.
    pub is_kept_away: bool,
}

/// A shown directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Directory {
    pub ino: Ino,
    /// The objects that have merged into it, in order of arrival.
    pub members: Vec<ObjectId>,
}

impl Thing {
    /// The face whose spelling, time and permissions are shown.
    pub fn leader(&self) -> &Face {
        &self.faces[0]
    }

    /// The leader's, with the extended attributes of the others.
    pub fn attrs(&self) -> Attrs {
        let mut attrs = self.leader().attrs.clone();
        self.faces[1..].iter().for_each(|face| attrs.merge_xattrs(&face.attrs));
        if self.is_directory() { attrs.without_membership() } else { attrs }
    }

    /// If it is a database's log or journal, and names its version.
    pub fn log_note(&self) -> Option<LogNote> {
        self.faces.iter().find_map(Face::log_note)
    }

    /// The first face that gives an attribute another value than an earlier one does.
    pub fn face_with_other_value(&self) -> Option<&Face> {
        let (first, others) = self.faces.split_first().filter(|(_, others)| !others.is_empty())?;
        let mut earlier = first.attrs.clone();
        others.iter().find(|face| {
            let differs = face.attrs.has_other_value_than(&earlier);
            earlier.merge_xattrs(&face.attrs);
            differs
        })
    }

    /// The oldest at this site, so that a newcomer which merges in does not change it.
    pub fn ino(&self) -> Ino {
        self.faces.iter().map(|face| face.ino).min().expect("a thing has a face")
    }

    pub fn is_directory(&self) -> bool {
        self.leader().is_directory()
    }

    pub fn is_copy(&self) -> bool {
        self.original_name().is_some()
    }

    /// The name that it is a conflict copy of, if it is one.
    pub fn original_name(&self) -> Option<&Name> {
        if self.holds_place { self.leader().pinned_from.as_ref() } else { Some(&self.leader().place.name) }
    }

    pub fn as_directory(&self) -> Directory {
        Directory { ino: self.ino(), members: self.faces.iter().map(|face| face.seen.object).collect() }
    }

    fn alone(face: Face) -> Self {
        Self { name: face.place.name.clone(), faces: vec![face], holds_place: true, is_kept_away: false }
    }
}

impl Directory {
    pub fn is_merged(&self) -> bool {
        self.members.len() > 1
    }
}

impl View<'_> {
    pub(crate) fn key<'n>(&self, name: &'n Name) -> Cow<'n, [u8]> {
        self.header.names.key(name.as_bytes())
    }

    pub(crate) fn tenants(&self, parents: &[ObjectId], key: &[u8]) -> Vec<Tenant> {
        if parents.len() > MANY {
            let mut merged = self.merged.borrow_mut();
            let listing = merged.listings.entry(parents.to_vec()).or_default();
            listing.lookups += 1;
            if listing.lookups > MANY {
                let all = listing.tenants.get_or_insert_with(|| self.all_tenants(parents));
                return all.get(key).cloned().unwrap_or_default();
            }
        }
        let row = |parent: &ObjectId| load::<Vec<Tenant>>(self.rows, Table::Names, name_key(*parent, key));
        parents.iter().filter_map(row).flatten().collect()
    }

    fn all_tenants(&self, parents: &[ObjectId]) -> HashMap<Vec<u8>, Vec<Tenant>> {
        let mut all = HashMap::<_, Vec<Tenant>>::new();
        for prefix in parents.iter().map(|parent| Key::of(*parent)) {
            for (key, row) in self.rows.scan(Table::Names, prefix.as_ref(), prefix.as_ref()) {
                let tenants = all.entry(Key::split_object(&key).1.to_vec()).or_default();
                tenants.extend(decode_row::<Vec<Tenant>>(Table::Names, &row));
            }
        }
        all
    }

    pub(super) fn face(&self, object: ObjectId, ino: Ino) -> Face {
        let face = self.decoded(object).shown().iter().find(|face| face.ino == ino).cloned();
        face.expect("the indexes list only faces that are shown")
    }

    /// The things that want one place, starting with the one that holds it, if any does.
    pub(crate) fn things(&self, dir: &Directory, key: &[u8]) -> Vec<Thing> {
        self.things_in_turn(dir, key).collect()
    }

    /// Likewise. A copy's name is derived only once it is reached.
    fn things_in_turn(&self, dir: &Directory, key: &[u8]) -> impl Iterator<Item = Thing> {
        let judge = |thing: Thing| (self.standing(dir, &thing), thing);
        let (mut things, mut taken) =
            (Vec::from_iter(self.unnamed_things(dir, key).into_iter().map(judge)), Vec::new());
        things.sort_by_key(|(standing, thing)| standing.rank(thing));
        things.into_iter().enumerate().map(move |(turn, (standing, thing))| {
            let is_kept_away = standing.rank(&thing) > Standing::Unknown.rank(&thing);
            if turn == 0 && !is_kept_away {
                return thing;
            }
            let beside = match &standing {
                Standing::Follows(database) => self.name_beside(dir, thing.leader(), database),
                _ => None,
            };
            let name = beside.filter(|name| !taken.contains(name));
            let name =
                name.unwrap_or_else(|| self.free_copy_name(dir, thing.leader(), &Vec::from_iter(&taken)));
            taken.push(name.clone());
            Thing { name, holds_place: false, is_kept_away, ..thing }
        })
    }

    /// Likewise, each as if it were alone there.
    fn unnamed_things(&self, dir: &Directory, key: &[u8]) -> Vec<Thing> {
        let tenants = self.tenants(&dir.members, key);
        if let [Tenant { object, ino, .. }] = tenants[..] {
            return vec![Thing::alone(self.face(object, ino))];
        }
        // The forks of one file are all in its record, which is long if they are many. So each is read once.
        let mut of_object = BTreeMap::new();
        let mut take = |Tenant { object, ino, .. }: &Tenant| {
            let faces: &mut Vec<Face> =
                of_object.entry(*object).or_insert_with(|| self.decoded(*object).shown().to_vec());
            let at = faces.iter().position(|face| face.ino == *ino);
            faces.swap_remove(at.expect("the indexes list only faces that are shown"))
        };
        let mut faces: Vec<Face> = tenants.iter().map(&mut take).collect();
        faces.sort_by_key(Face::precedence);

        let mut things: Vec<Thing> = Vec::new();
        for face in faces {
            if let Some(thing) = things.iter_mut().find(|thing| thing.leader().merges_with(&face)) {
                thing.faces.push(face);
            } else {
                things.push(Thing::alone(face));
            }
        }
        things
    }

    /// The first conflict name for `face` that is not a real name in `dir`, nor among `taken`.
    pub(crate) fn free_copy_name(&self, dir: &Directory, face: &Face, taken: &[&Name]) -> Name {
        (0..)
            .map(|attempt| self.copy_name(face, attempt))
            .find(|name| {
                !taken.iter().any(|taken| self.header.names.same(taken, name))
                    && self.tenants(&dir.members, &self.key(name)).is_empty()
            })
            .expect("a directory has fewer names than there are attempts")
    }

    /// The name that a version has, or would have, as a conflict copy where its branch is.
    pub fn name_as_copy(&self, seen: Seen) -> Option<Name> {
        let object = self.object(seen.object)?;
        // No name depends on the inode number.
        Some(self.copy_name(&Face::new(seen.object, &object, &self.find(&object, seen)?, Ino::ROOT), 0))
    }

    /// The conflict name that `face` tries after so many others.
    pub(crate) fn copy_name(&self, face: &Face, attempt: u32) -> Name {
        self.derived_name(face, attempt, false)
    }

    /// That, or the name that marks it as unfinished.
    pub(crate) fn derived_name(&self, face: &Face, attempt: u32, is_unfinished: bool) -> Name {
        let from = face.label();
        let site =
            self.member(from.site).map_or_else(|| from.site.to_string(), |member| member.name.to_string());
        let place_of = |id: ObjectId| {
            Some(self.object(id).filter(|_| id != ObjectId::ROOT)?.branches.swap_remove(0).place)
        };
        let above = std::iter::successors(place_of(face.place.parent), |place| place_of(place.parent));
        let avoids_spaces = conflict_name::is_among_git_references(above.map(|place| place.name));
        let label = Label {
            site: &site,
            time: from.time(),
            // Programs find the parts of a layer by their common stem.
            line: match face.is_in_layer() {
                true => VersionId { origin: Origin { site: from.site, nonce: 0 }, serial: 0 },
                false => face.line,
            },
            avoids_spaces,
            is_unfinished,
            tag_format: self.genesis().tag_format,
        };
        conflict_name::derive(self.header.names, &face.place.name, &label, attempt)
    }

    /// The key of the place whose copies `key` would name, if it has the form of a conflict name.
    pub(crate) fn original_of(&self, dir: &Directory, key: &[u8]) -> Option<Vec<u8>> {
        match conflict_name::parse(key)? {
            Original::Exactly(original) => Some(original),
            Original::Shortened { prefix, hash } => dir.members.iter().find_map(|member| {
                let prefix = name_key(*member, prefix);
                let rows = self.rows.scan(Table::Names, prefix.as_ref(), prefix.as_ref());
                rows.map(|(key, _)| Key::split_object(&key).1.to_vec())
                    .find(|key| conflict_name::has_hash(key, hash))
            }),
        }
    }

    pub(crate) fn thing_named(&self, dir: &Directory, name: &Name) -> Option<Thing> {
        let key = self.key(name);
        let holder = self.things_in_turn(dir, &key).next().filter(|it| it.holds_place);
        holder.or_else(|| {
            let copies = self.things(dir, &self.original_of(dir, &key)?);
            copies.into_iter().find(|copy| !copy.holds_place && self.key(&copy.name) == key)
        })
    }

    pub(crate) fn thing(&self, ino: Ino) -> Result<Thing, CallError> {
        let face = self.face(self.owner_of(ino).ok_or(CallError::NotFound)?, ino);
        if ino == Ino::ROOT {
            return Ok(Thing::alone(face));
        }
        let dir =
            self.directory_of(face.place.parent).expect("what is shown is in a directory that is shown");
        Ok(self.thing_in(&dir, face))
    }

    pub(super) fn thing_in(&self, dir: &Directory, face: Face) -> Thing {
        let key = self.key(&face.place.name);
        if self.tenants(&dir.members, &key).len() == 1 && face.log_note().is_none() {
            return Thing::alone(face);
        }
        let thing = self.things_in_turn(dir, &key).find(|thing| thing.faces.contains(&face));
        thing.expect("a face is among those that want its place")
    }

    pub(crate) fn directory(&self, ino: Ino) -> Result<Directory, CallError> {
        self.directory_of(self.owner_of(ino).ok_or(CallError::NotFound)?).ok_or(CallError::NotDirectory)
    }

    /// The shown directory that an object is, or has merged into.
    pub(crate) fn directory_of(&self, id: ObjectId) -> Option<Directory> {
        if self.header.shared_places == 0 {
            let ino = self.decoded(id).shown().last().filter(|face| face.is_directory())?.ino;
            return Some(Directory { ino, members: vec![id] });
        }
        if let Some(known) = self.merged.borrow().directories.get(&id) {
            return Some(Directory::clone(known));
        }
        let face_of = |id: ObjectId| self.decoded(id).shown().last().filter(|it| it.is_directory()).cloned();
        let mut top = face_of(id)?;
        // Whether two directories merge depends on whether their parents did, so start from the root.
        let (mut below, mut ascent) = (Vec::new(), Ascent::default());
        while top.seen.object != ObjectId::ROOT {
            let parent = face_of(ascent.pass(top.place.parent))?;
            below.push(std::mem::replace(&mut top, parent));
        }
        let top = Thing::alone(top).as_directory();
        Some(below.into_iter().rev().fold(top, |dir, face| self.directory_in(&dir, face)))
    }

    /// What to call some content of an object in a message: its path, or else the name that its file had last.
    pub fn label_of(&self, id: ObjectId, content: Content) -> String {
        if let Some(path) = self.path_of(id, content) {
            return Vec::from_iter(path.iter().map(|name| String::from_utf8_lossy(name.as_bytes())))
                .join("/");
        }
        let name = self.object(id).and_then(|it| Some(it.branches.first()?.place.name.to_string()));
        let is_incoming = self.record(id).incoming().any(|it| it.head.body.bytes_apart() == Some(content));
        let which = if is_incoming { "the newest" } else { "an old" };
        format!("{which} version of {}", name.as_deref().unwrap_or("a file"))
    }

    fn directory_in(&self, parent: &Directory, face: Face) -> Directory {
        if let Some(known) = self.merged.borrow().directories.get(&face.seen.object) {
            return Directory::clone(known);
        }
        let dir = self.thing_in(parent, face).as_directory();
        if dir.is_merged() || self.merged.borrow().remembers_all {
            let known = Arc::new(dir.clone());
            self.merged.borrow_mut().directories.extend(dir.members.iter().map(|id| (*id, known.clone())));
        }
        dir
    }
}
