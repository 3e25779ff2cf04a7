//! Making many files at once. They are whole when they arrive, so they need no drafts.

use hawser_model::{Action, Attrs, Body, Name, ObjectId, Op, Place, Seen, Time};
use serde::{Deserialize, Serialize};

use super::Journal;
use super::namespace::require;
use super::save::check_attrs;
use crate::record::{Landed, Record};
use crate::storage::{Key, Table};
use crate::view::Directory;
use crate::{Call, CallError, Ino, MAX_DEPTH, Tree};

/// Things to make in one directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shipment {
    /// From the root. Directories that are missing on the way are made.
    pub directory: Vec<Name>,
    /// For each name in `directory`, how the source protects it, if that is known. Such a directory is never
    /// made here, and must be protected in the same way: a user may have put another in its place.
    pub protections: Vec<Option<Protection>>,
    /// The things.
    pub goods: Vec<Imported>,
}

/// An owner, a group and a mode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protection(u32, u32, u16);

impl Protection {
    /// That of something with these attributes.
    pub fn of(attrs: &Attrs) -> Self {
        Self(attrs.uid, attrs.gid, attrs.mode)
    }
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
    /// A file that is there already is never replaced, and is an error unless it has the same content.
    /// A directory that is there already takes the attributes given.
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
        for (depth, name) in shipment.directory.iter().enumerate() {
            let (there, wanted) = (self.tree.view().thing_named(&dir, name), shipment.protections.get(depth));
            if let Some(Some(wanted)) = wanted {
                let found = there.as_ref().map(|there| Protection::of(&there.leader().attrs));
                require(found == Some(*wanted), CallError::OtherDirectory)?;
            }
            require(there.is_some() || depth < MAX_DEPTH, CallError::TooDeep)?;
            let found = there.or_else(|| {
                let attrs = Attrs::new(0o755, self.owner.0, self.owner.1);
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
        require(there.leader().body == thing.body, CallError::Exists)?;
        let changes = there.leader().attrs.changes_to(&thing.attrs);
        if there.is_directory() && !changes.is_empty() {
            // Where case is ignored, `Plans` must not lose its permissions to `plans`.
            require(there.name == thing.name, CallError::Exists)?;
            self.flush();
            self.tree.call(
                self.owner.0,
                &Call::SetAttrs { ino: there.ino(), changes, atime: None },
                self.journal,
            )?;
        }
        Ok(())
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
            let landed = Landed { version: seen.version, ino: self.tree.header.next_ino(), superseded: None };
            self.tree.txn.put(
                Table::Objects,
                Key::of(seen.object),
                &Record { landed: vec![landed], ..Record::default() },
            );
        }
        if !self.ops.is_empty() {
            self.journal.append(self.tree, self.owner.0, std::mem::take(&mut self.ops));
        }
    }
}
