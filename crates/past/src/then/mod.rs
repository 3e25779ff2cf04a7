//! The tree as this site had it at one second, a name or a directory at a time.
//!
//! Invariant: a reader needs each right both then and now. If `bids` was open on Monday and is closed today, or the other way
//! round, Monday's `bids` is closed.
//!
//! Versions and deletes are read from the tree's rows, and moves and attributes are undone by way of the [`Index`].
//! So the cost goes by the size of the directory, and not by that of the log.

mod gaps;
mod index;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{Attrs, Level, Name, ObjectId, Place, Seen, Time};
use hawser_replica::Log;
use hawser_tree::{Ino, Object, Reader, Version, View, attributed_name};

use crate::changes::{Change, What};
use crate::rewind::Rewound;
pub use index::Index;

/// As in [`attributed_name`].
const FROM: &[u8] = b" (from ";

const READ: u16 = 0o4;
const SEARCH: u16 = 0o1;

/// The tree at the end of one second, by this site's clock. Another site's change counts from when it was shown here.
pub struct Then<'a> {
    /// The present.
    pub view: &'a View<'a>,
    /// Its log.
    pub log: &'a Log<'a>,
    /// Up to date with that.
    pub index: &'a Index,
    /// After 1970.
    pub second: i64,
}

/// A file or directory as it was.
#[derive(Clone, Debug)]
pub struct Former {
    /// Its object.
    pub object: ObjectId,
    /// Its directory, and the name under which it is listed there.
    pub place: Place,
    /// Its content.
    pub version: Version,
    /// Its attributes.
    pub attrs: Attrs,
    /// Equal directories of the same name, which showed as one with it.
    merged: Vec<ObjectId>,
}

impl Former {
    fn objects(&self) -> impl Iterator<Item = ObjectId> {
        [self.object].into_iter().chain(self.merged.iter().copied())
    }
}

impl Then<'_> {
    /// The top directory.
    pub fn root(&self) -> Option<Former> {
        self.as_it_was(ObjectId::ROOT, &self.view.object(ObjectId::ROOT)?, 0)
    }

    /// What had `name` in `dir`.
    pub fn lookup(&self, dir: &Former, name: &Name) -> Option<Former> {
        let is_it = |it: &Former| self.view.genesis().names.same(&it.place.name, name);
        let among = |wanted: Option<&Name>| self.holders(dir, wanted).into_iter().find(is_it);
        among(Some(name)).or_else(|| {
            let bytes = name.as_bytes();
            let end = bytes.iter().rposition(|byte| *byte == b')')?;
            let start = bytes[..end].windows(FROM.len()).rposition(|it| it.eq_ignore_ascii_case(FROM))?;
            let original = Name::new([&bytes[..start], &bytes[end + 1..]].concat()).ok();
            // A copy's name may have been cut to fit.
            among(original.as_ref()).or_else(|| among(None))
        })
    }

    /// All that was in `dir`.
    pub fn list(&self, dir: &Former) -> Vec<Former> {
        self.holders(dir, None)
    }

    /// Whether `reader` may look names up in `dir`.
    pub fn may_search(&self, dir: &Former, reader: Reader) -> bool {
        self.may_use_directory(dir, reader, SEARCH)
    }

    /// Whether `reader` may have a directory's names, or anything else's bytes, as `hawser history` would give them.
    pub fn may_read(&self, former: &Former, reader: Reader) -> bool {
        if reader.uid == 0 || former.version.body.is_directory() {
            return self.may_use_directory(former, reader, READ);
        }
        let seen = Seen { object: former.object, version: former.version.id };
        grants(&former.attrs, reader, READ)
            && self.view.versions(seen, reader).any(|it| it.version.id == seen.version && it.is_readable)
            && self.view.shown_after(seen).is_none_or(|ino| self.is_shown_open(ino, reader, READ))
    }

    fn may_use_directory(&self, dir: &Former, reader: Reader, rights: u16) -> bool {
        let is_open_now = |id| {
            let mut logged = Vec::from_iter(self.view.attrs_above(id));
            logged.pop().is_some_and(|own| grants(&own, reader, rights))
                && logged.iter().all(|above| grants(above, reader, SEARCH))
                && self.view.inodes_of(id).into_iter().all(|ino| self.is_shown_open(ino, reader, rights))
        };
        reader.uid == 0 || grants(&dir.attrs, reader, rights) && dir.objects().all(is_open_now)
    }

    /// A draft may have closed what the log still has open.
    fn is_shown_open(&self, ino: Ino, reader: Reader, rights: u16) -> bool {
        let may = |ino, rights| self.view.stat(ino).is_ok_and(|item| grants(&item.attrs, reader, rights));
        let way = std::iter::successors(Some(ino), |it| Some(self.view.locate(*it)?.dir));
        may(ino, rights) && way.skip(1).all(|dir| may(dir, SEARCH))
    }

    /// Where several wanted one name, the first to claim it has it, and the others are named after their authors.
    fn holders(&self, dir: &Former, name: Option<&Name>) -> Vec<Former> {
        let (rules, mut found) = (self.view.genesis().names, Vec::new());
        for id in BTreeSet::from_iter(dir.objects().flat_map(|dir| self.candidates(dir, name))) {
            let Some(object) = self.view.object(id) else { continue };
            let sides =
                (0..object.branches.len()).filter_map(|at| Some((at, self.as_it_was(id, &object, at)?)));
            let sides = Vec::from_iter(sides);
            // A save that has since become a conflict copy had simply replaced its base.
            let position = |it: &Former| {
                Some(self.view.find(&object, Seen { object: id, version: it.version.id })?.position())
            };
            let is_replaced = |(at, base): &(usize, Former)| {
                let mut others = sides.iter().filter(|(other, _)| other != at);
                others.any(|(_, it)| {
                    position(it).zip(position(base)).is_some_and(|(it, base)| object.descends(it, base))
                })
            };
            found.extend(sides.iter().filter(|side| !is_replaced(side)).cloned());
        }
        found.retain(|(_, Former { place, .. })| {
            dir.objects().any(|it| it == place.parent)
                && name.is_none_or(|name| rules.same(name, &place.name))
        });
        let key = |it: &Former| rules.key(it.place.name.as_bytes()).into_owned();
        found.sort_by_cached_key(|(_, it)| key(it));
        for rivals in found.chunk_by_mut(|a, b| rules.same(&a.1.place.name, &b.1.place.name)) {
            rivals.sort_by_cached_key(|(branch, it)| {
                (self.is_copy_now(it), *branch, it.version.claim, it.object)
            });
        }
        let mut named = BTreeMap::<Vec<u8>, Former>::new();
        for (_, mut former) in found {
            let (wanted, by) = (former.place.name.clone(), former.version.by);
            for later in 0.. {
                let key = key(&former);
                let Some(first) = named.get_mut(&key) else {
                    named.insert(key, former);
                    break;
                };
                if first.version.body == former.version.body && first.attrs.admits_the_same(&former.attrs) {
                    first.merged.push(former.object);
                    break;
                }
                let site = self.view.member(by.site).map(|it| it.name.to_string()).unwrap_or_default();
                let time = Time::from_parts(by.seconds.clamp(0, 1 << 35) + later, 0);
                former.place.name = attributed_name(&wanted, &site, time);
            }
        }
        named.into_values().collect()
    }

    fn is_copy_now(&self, former: &Former) -> bool {
        let shown = self.view.shown_after(Seen { object: former.object, version: former.version.id });
        shown.is_some_and(|ino| self.view.stat(ino).is_ok_and(|item| item.is_copy))
    }

    /// All that may ever have been in `dir`: what is there, what was deleted there, and what has been moved.
    fn candidates(&self, dir: ObjectId, name: Option<&Name>) -> Vec<ObjectId> {
        let (view, mut shown) = (self.view, Vec::new());
        let mut all = self.index.passers(view.genesis().names, dir, name);
        all.extend(view.remains(dir, name).map(|it| it.seen.object));
        all.extend(name.map_or_else(|| view.left_dir(dir).collect(), |name| view.vacated_by(dir, name)));
        for ino in view.inodes_of(dir) {
            match name {
                Some(name) => {
                    shown.extend(view.lookup(ino, name).map(|item| item.ino));
                    shown.extend(view.copies_of(ino, name).into_iter().flatten().map(|(_, copy)| copy.ino));
                }
                None => shown.extend(view.list_all(ino).map(|listed| listed.ino)),
            }
        }
        all.extend(
            shown.into_iter().flat_map(|ino| view.members_of(ino)).flatten().map(|(seen, _)| seen.object),
        );
        all
    }

    fn was_in(&self, id: ObjectId, dir: ObjectId) -> bool {
        let Some(object) = self.view.object(id) else { return false };
        let sides = (0..object.branches.len()).filter(|at| object.branches[*at].place.parent == dir);
        sides.into_iter().any(|at| self.as_it_was(id, &object, at).is_some_and(|it| it.place.parent == dir))
    }

    /// `None` if that branch had yet to be made, or had been deleted.
    fn as_it_was(&self, id: ObjectId, object: &Object, at: usize) -> Option<Former> {
        let (view, branch) = (self.view, &object.branches[at]);
        let had_come = |by, lamport| self.index.second_here(by, lamport) <= self.second;
        let was_admitted = |by, lamport| {
            had_come(by, lamport) && self.index.admission(self.log, by, lamport) <= Some(self.second)
        };
        let mut rewound = Rewound::new(branch);
        // The depths beyond this had yet to land, or never did.
        let mut deepest = Some(u64::MAX);
        // Below that level a deleted version whose bytes have been discarded looks like one that never had any.
        let mut has_landed = branch.removal().is_some() && view.level() < Level::LANDING_TIMES;
        // It is asked from the newest on.
        let mut was_shown = |version: &Version| {
            let (landing, by, lamport) = (self.log.landing(version), version.by, version.lamport);
            // A directory is made at once.
            let is_due =
                if object.is_directory() { had_come(by, lamport) } else { was_admitted(by, lamport) };
            if let Some(landing) = landing.filter(|it| it.second > self.second || !is_due) {
                deepest = deepest.min(landing.replaced);
            }
            has_landed |= landing.is_some();
            let is_incoming = || {
                let is_abroad = by.site != view.site() && version.body.bytes_apart().is_some();
                is_abroad && !has_landed && !view.has_landed(Seen { object: id, version: version.id })
            };
            Some(version.depth) <= deepest && is_due && !is_incoming()
        };
        if id != ObjectId::ROOT && !was_shown(&branch.head) {
            let older = view.superseded(id).filter_map(|seen| view.find(object, seen));
            let mut older = Vec::from_iter(older.filter(|it| it.branch == at));
            older.sort_unstable_by_key(|it| Reverse(it.version.depth));
            let old = older.into_iter().find(|it| was_shown(&it.version))?;
            (rewound.state.attrs, rewound.state.version) = (object.attrs_of(&old), old.version);
        }
        // A save that came later may have undone the delete.
        let is_deleted = branch
            .dismissed
            .is_some_and(|it| it.depth >= rewound.state.version.depth && was_admitted(it.by, it.lamport));
        if is_deleted && (!object.is_directory() || view.inodes_of(id).is_empty()) {
            return None;
        }
        // A move is undone on whichever branch it has taken effect.
        let bears = |change: &&Change| {
            matches!(change.what, What::Moved { .. } | What::Pinned { .. })
                || view.find(object, change.seen).map_or(0, |it| it.branch) == at
        };
        let later = self.index.changes(self.log, id, object, self.second + 1..);
        later.iter().filter(bears).for_each(|it| rewound.undo(it));
        // A move that had been made here may have lost to one that came later.
        if later.iter().any(|it| it.by.site != view.site() && matches!(it.what, What::Moved { .. }))
            && !object.has_forked()
        {
            for change in self.index.changes(self.log, id, object, ..=self.second).into_iter().rev() {
                if let What::Moved { from, to } = change.what
                    && from == rewound.state.place
                {
                    rewound.state.place = to;
                }
            }
        }
        let Rewound { mut state, has_unknown_attrs, .. } = rewound;
        if has_unknown_attrs {
            state.attrs.mode &= !0o077;
        }
        let former = Former {
            object: id,
            place: state.place,
            version: state.version,
            attrs: state.attrs,
            merged: Vec::new(),
        };
        // A directory that has been removed is shown while anything is in it.
        let is_in_it = |inner: &ObjectId| *inner != id && self.was_in(*inner, id);
        (!is_deleted || self.candidates(id, None).iter().any(is_in_it)).then_some(former)
    }
}

fn grants(attrs: &Attrs, reader: Reader, rights: u16) -> bool {
    attrs.grants(reader.uid, reader.groups, rights)
}
