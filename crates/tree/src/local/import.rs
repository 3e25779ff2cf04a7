//! Making many files at once. They are whole when they arrive, so they need no drafts.

use std::collections::BTreeMap;

use hawser_model::{Action, Attrs, Body, Name, ObjectId, Op, Place, Seen, Time};
use serde::{Deserialize, Serialize};

use super::Journal;
use super::namespace::require;
use super::xattrs::check_attrs;
use crate::shown::record::{Landed, Record};
use crate::storage::{Forked, Table};
use crate::view::Directory;
use crate::{Call, CallError, Ino, MAX_DEPTH, Tree};

/// The extended attribute that marks a [`placeholder`].
const PLACEHOLDER: &[u8] = b"trusted.hawser.placeholder";

/// Things to make in one directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shipment {
    /// From the root.
    pub directory: Vec<Name>,
    /// One for each name in `directory`.
    pub protections: Vec<Protection>,
    /// The things.
    pub goods: Vec<Imported>,
}

/// What an import expects of a directory on its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Protection {
    /// It is above the destination, and no part of the source. If it is missing, it is made as by `mkdir -p`.
    Any,
    /// The source has not described it, or not yet. If it is missing, a [`placeholder`] is made.
    Unknown,
    /// It must be there, with this [`Attrs::access_hash`]: a user may have put another in its place.
    Exactly([u8; 16]),
}

impl Protection {
    /// That of a directory with these attributes.
    pub fn of(attrs: &Attrs) -> Self {
        Self::Exactly(attrs.access_hash())
    }
}

/// The attributes of a directory that `owner` makes for the sake of what is in it. It is closed to everybody else until the
/// source describes it, in this import or a later one. Once anybody has changed or renamed it, it is a directory like any other.
pub fn placeholder(owner: (u32, u32), name: &Name) -> Attrs {
    let xattrs = BTreeMap::from([(PLACEHOLDER.to_vec(), name.as_bytes().to_vec())]).into();
    Attrs { xattrs, ..Attrs::new(0o700, owner.0, owner.1) }
}

/// One thing to make.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Imported {
    /// Its name.
    pub name: Name,
    /// Its content, already durable at this site.
    pub body: Body,
    /// Its modification time.
    pub mtime: Time,
    /// Its attributes.
    pub attrs: Attrs,
}

impl Tree<'_> {
    /// Makes each thing whose name is free, and says for each how it went.
    ///
    /// What is there already stays as it is, and is an error unless it has the same spelling, content and access.
    /// Only a [`placeholder`] takes the attributes given.
    pub fn import(
        &mut self,
        owner: (u32, u32),
        shipment: &Shipment,
        journal: &mut dyn Journal,
    ) -> Vec<Result<(), CallError>> {
        let mut loader = Loader { tree: self, journal, owner, ops: Vec::new() };
        let outcomes = match loader.directory(shipment) {
            Ok(dir) => {
                loader.tree.guard_directory(owner.0, dir.members[0], loader.journal);
                shipment.goods.iter().map(|thing| loader.add(&dir, thing)).collect()
            }
            Err(error) => vec![Err(error); shipment.goods.len()],
        };
        loader.flush();
        outcomes
    }
}

struct Loader<'t, 'a> {
    tree: &'t mut Tree<'a>,
    journal: &'t mut dyn Journal,
    owner: (u32, u32),
    /// Creates that are not shown yet.
    ops: Vec<Op>,
}

impl Loader<'_, '_> {
    fn directory(&mut self, shipment: &Shipment) -> Result<Directory, CallError> {
        let mut dir = self.tree.view().directory(Ino::ROOT)?;
        for (depth, (name, wanted)) in shipment.directory.iter().zip(&shipment.protections).enumerate() {
            let there = self.tree.view().thing_named(&dir, name);
            let is_meant = match (wanted, &there) {
                (Protection::Exactly(_), None) => false,
                // Where case is ignored, what is in `Plans` must not go into `plans`.
                (Protection::Exactly(_) | Protection::Unknown, Some(there)) if there.name != *name => false,
                (Protection::Exactly(_), Some(there)) => Protection::of(&there.leader().attrs) == *wanted,
                _ => true,
            };
            require(is_meant, CallError::OtherDirectory)?;
            require(there.is_some() || depth < MAX_DEPTH, CallError::TooDeep)?;
            let found = there.or_else(|| {
                let attrs = match wanted {
                    Protection::Any => Attrs::new(0o755, self.owner.0, self.owner.1),
                    _ => placeholder(self.owner, name),
                };
                self.create(
                    &dir,
                    &Imported { name: name.clone(), body: Body::Directory, mtime: self.tree.now, attrs },
                );
                self.flush();
                self.tree.view().thing_named(&dir, name)
            });
            dir = found.filter(|thing| thing.is_directory()).ok_or(CallError::NotDirectory)?.as_directory();
        }
        Ok(dir)
    }

    fn add(&mut self, dir: &Directory, thing: &Imported) -> Result<(), CallError> {
        require(thing.body.is_valid(), CallError::Invalid)?;
        check_attrs(&thing.attrs)?;
        let rules = self.tree.header.names;
        if self.ops.iter().any(
            |op| matches!(&op.action, Action::Create { place, .. } if rules.same(&place.name, &thing.name)),
        ) {
            self.flush();
        }
        let Some(there) = self.tree.view().thing_named(dir, &thing.name) else {
            if thing.body.is_directory() {
                self.tree.view().check_depth(dir)?;
            }
            self.create(dir, thing);
            return Ok(());
        };
        require(there.name == thing.name && there.leader().body == thing.body, CallError::Exists)?;
        let attrs = &there.leader().attrs;
        if !there.is_directory() || *attrs != placeholder(self.owner, &thing.name) {
            return require(attrs.access_hash() == thing.attrs.access_hash(), CallError::OtherAccess);
        }
        let call = Call::SetAttrs { ino: there.ino(), changes: attrs.changes_to(&thing.attrs), atime: None };
        self.flush();
        self.tree.call(self.owner.0, &call, self.journal).map(drop)
    }

    fn create(&mut self, dir: &Directory, thing: &Imported) {
        let (version, Imported { name, body, mtime, attrs }) =
            (self.tree.header.next_version(), thing.clone());
        let action = Action::Create { place: Place { parent: dir.members[0], name }, body, mtime, attrs };
        self.ops.push(Op { seen: Seen { object: ObjectId(version), version }, action });
    }

    fn flush(&mut self) {
        // Landed before they exist, so each is indexed once and is never incoming. Such a record shows nothing.
        for Op { seen, .. } in &self.ops {
            let landed = Landed {
                withdrawn_from: None,
                version: seen.version,
                ino: self.tree.header.next_ino(),
                superseded: None,
                is_disowned: false,
                is_held: false,
            };
            let record = Record { landed: vec![landed], ..Record::default() };
            self.tree.txn.set_object_row(
                Table::Objects,
                seen.object,
                Some(&record),
                Forked { before: false, after: false },
            );
        }
        if !self.ops.is_empty() {
            self.tree.touched.skips_newcomers = self.tree.count_imported(self.ops.len());
            self.journal.append(self.tree, self.owner.0, std::mem::take(&mut self.ops));
            self.tree.touched.skips_newcomers = false;
        }
    }
}
