//! The derived rows that several objects may have a say in: inode numbers, names, and their directories' own.
//!
//! Invariant: every change of an object's faces becomes one [`Refacing`], which is stored before the tree is read again.
//!
//! Working one out only reads, so any thread can. If two files come to one name, the second finds that the row has
//! changed since, and reads it again.

use std::collections::BTreeMap;

use hawser_model::{Kind, Lamport, Name, ObjectId, Place, SiteId, codec};
use smallvec::SmallVec;

use crate::shown::face::Face;
use crate::shown::index::Tenant;
use crate::shown::listing::last_naming;
use crate::shown::record::Record;
use crate::storage::{Key, Table, load};
use crate::{Ino, Tree, View};

/// What a change of one object's faces does to those rows.
pub(crate) struct Refacing {
    object: ObjectId,
    lost: SmallVec<[Ino; 1]>,
    gained: SmallVec<[Ino; 1]>,
    places: Vec<Tenancy>,
    /// The name that a directory has left.
    departure: Option<Name>,
    /// See [`last_naming`].
    named_by: Option<(Lamport, SiteId)>,
}

/// An object's new part in one row of `Table::Names`.
struct Tenancy {
    row: Key,
    place: Place,
    is_directory: bool,
    /// See [`View::bears_on_log`].
    bears_on_log: bool,
    own: Vec<Tenant>,
    /// The whole row, as it was then.
    all: Vec<Tenant>,
}

/// How a directory's listing has changed.
#[derive(Default)]
struct Relisting {
    /// One of the rows that did.
    row: Key,
    named_by: SmallVec<[Option<(Lamport, SiteId)>; 1]>,
}

impl Tree<'_> {
    /// For an object that is to have `record`.
    pub(crate) fn refacing(&self, object: ObjectId, was: &[Face], is: &[Face], record: &Record) -> Refacing {
        let numbers = |faces: &[Face], others: &[Face]| {
            faces.iter().map(|face| face.ino).filter(|ino| others.iter().all(|it| it.ino != *ino)).collect()
        };
        let (rules, row_of) = (self.header.names, |face: &Face| self.name_row(&face.place).1);
        let changed =
            was.iter().filter(|face| !is.contains(face)).chain(is.iter().filter(|face| !was.contains(face)));
        let changed = changed.filter(|_| object != ObjectId::ROOT);
        let tenant = |face: &Face| {
            let name = &face.place.name;
            let spelling = (*rules.key(name.as_bytes()) != *name.as_bytes()).then(|| name.clone());
            Tenant { object, ino: face.ino, kind: face.body.kind(), spelling }
        };
        let tenancy = |(row, face): (Key, &Face)| Tenancy {
            place: face.place.clone(),
            is_directory: face.is_directory(),
            bears_on_log: was
                .iter()
                .chain(is)
                .any(|it| it.place == face.place && self.view().bears_on_log(it)),
            own: is.iter().filter(|face| row_of(face) == row).map(tenant).collect(),
            all: load(&self.txn, Table::Names, &row).unwrap_or_default(),
            row,
        };
        let departure = match was {
            [was] if was.is_directory() && is.iter().all(|is| is.place != was.place) => {
                Some(was.place.name.clone())
            }
            _ => None,
        };
        Refacing {
            object,
            lost: numbers(was, is),
            gained: numbers(is, was),
            places: BTreeMap::from_iter(changed.map(|face| (row_of(face), face)))
                .into_iter()
                .map(tenancy)
                .collect(),
            departure,
            named_by: last_naming(record),
        }
    }

    pub(crate) fn store_shared(&mut self, mut refacings: Vec<Refacing>) {
        // Showing or hiding something can show or hide a whole chain of removed directories above it.
        while !refacings.is_empty() {
            let (mut relisted, now) = (BTreeMap::new(), self.now);
            for refacing in refacings.drain(..) {
                self.index_inodes(&refacing);
                self.index_names(refacing, &mut relisted);
            }
            let relisted = Vec::from_iter(relisted);
            let outcomes = self.view().map(&relisted, |view, (directory, Relisting { row, named_by })| {
                (
                    codec::encode(&view.listing_after(*directory, named_by, now)),
                    view.has_turned(*directory, row),
                )
            });
            for (&(directory, _), (listing, has_turned)) in relisted.iter().zip(outcomes) {
                self.txn.put_bytes(Table::Listed, Key::of(directory), listing);
                if has_turned {
                    let record = self.view().record(directory);
                    let turned = Record { occupied: !record.occupied, ..record.clone() };
                    refacings.extend(self.store_own(directory, &record, turned));
                }
            }
        }
    }

    fn index_inodes(&mut self, Refacing { object, lost, gained, .. }: &Refacing) {
        for ino in lost {
            // A rename over another file hands the number to that object, which may be stored first.
            let key = Key::new().number(ino.0);
            if !self.txn.changes(Table::Inodes, key.as_ref()) || self.view().owner_of(*ino) == Some(*object) {
                self.txn.delete(Table::Inodes, key);
            }
        }
        gained.iter().for_each(|ino| self.txn.put(Table::Inodes, Key::new().number(ino.0), object));
    }

    fn index_names(&mut self, refacing: Refacing, relisted: &mut BTreeMap<ObjectId, Relisting>) {
        let Refacing { object, places, departure, named_by, .. } = refacing;
        if let Some(name) = departure {
            self.touched.depart(
                self.header.names.key(name.as_bytes()).into(),
                object,
                self.header.shared_places > 0,
            );
        }
        for Tenancy { row, place, is_directory, bears_on_log, own, all: mut old } in places {
            if self.txn.changes(Table::Names, row.as_ref()) {
                old = load(&self.txn, Table::Names, &row).unwrap_or_default();
            }
            let mut new = Vec::from_iter(old.iter().filter(|it| it.object != object).cloned().chain(own));
            new.sort_by_key(|tenant| tenant.ino);
            let parent = place.parent;
            self.touched.place(
                place,
                is_directory.then_some(object),
                old != new,
                old.len().max(new.len()) > 1 || bears_on_log,
            );
            if old == new {
                continue;
            }
            let shared =
                |row: &[Tenant]| row.iter().filter(|tenant| tenant.kind == Kind::Directory).count() > 1;
            self.header.shared_places =
                self.header.shared_places + u64::from(shared(&new)) - u64::from(shared(&old));
            self.flag(Table::Contested, &row, old.len() > 1, new.len() > 1);
            self.put_list(Table::Names, &row, &new);
            let relisting = relisted.entry(parent).or_default();
            relisting.row = row;
            relisting.named_by.push(named_by);
        }
    }
}

impl View<'_> {
    /// Whether a removed directory has got its first name or lost its last. `row` is one that has changed.
    fn has_turned(&self, directory: ObjectId, row: &Key) -> bool {
        let record = self.decoded(directory);
        // From the first name on, a scan would step over the tombstone of each that has been deleted.
        let holds_anything = || {
            let mut from_row = self.rows.scan(Table::Names, Key::of(directory).as_ref(), row.as_ref());
            from_row.next().is_some() || self.holds_anything(directory)
        };
        record.is_removed_directory() && record.occupied != holds_anything()
    }
}
