//! What the source had when each of its things was last brought over. It is on disk, since there may be many millions.
//!
//! Invariant: the things form a tree under [`TOP`], by ids that outlast a move. So moving a directory changes one record.

use std::collections::HashMap;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use hawser_model::{Attrs, Body, Name, ObjectId, Time, codec};
use hawser_tree::storage::Key;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::tally::Tally;
use super::{Mirror, Mode};
use crate::Error;

/// The id of the source's top.
pub(super) const TOP: u64 = 0;

/// The first byte of a key: of a record by its id, or of an id by its name, by the source's inode number or by its twin.
const RECORD: u8 = b'r';
const NAME: u8 = b'n';
const NUMBER: u8 = b'i';
const TWIN: u8 = b't';

/// Earlier releases wrote no [`TWIN`] keys. This key says that they have been made up for.
const HAS_TWINS: &[u8] = b"has twins";

const TALLY: &[u8] = b"count of passes";

/// One thing as the source has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Thing {
    pub id: u64,
    /// Its directory's id, and its name. The top has neither.
    pub place: Option<(u64, Name)>,
    pub inode: SourceInode,
    pub body: Body,
    pub mtime: Time,
    pub attrs: Attrs,
    /// What stands for it in the tree, and the name that it got there.
    pub twin: Option<(ObjectId, Option<Name>)>,
}

/// What tells a file of the source from others, and from its own past.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SourceInode {
    pub number: u64,
    /// Not every file system has it.
    pub born: Option<Time>,
    /// `None` if it was so recent that a further change might get the same time.
    pub changed: Option<Time>,
}

pub(super) struct Memory {
    database: Database,
    rows: Keyspace,
    last_id: u64,
    is_writable: bool,
    /// For a pass that may remember nothing: the new directories that the tree has already, as after a plain import.
    supposed: HashMap<u64, Thing>,
}

impl Memory {
    pub fn open(data: &Path, Mirror { source, to, mode }: &Mirror) -> Result<Self, Error> {
        let path = directory(data, source, to).map_err(fjall::Error::Io)?;
        let database = Database::builder(path).worker_threads(1).open();
        let database = database.map_err(|error| match error {
            fjall::Error::Locked => Error::PassRunning,
            other => other.into(),
        })?;
        let rows = database.keyspace("things", KeyspaceCreateOptions::default)?;
        let last = rows.prefix([RECORD]).next_back().map(|row| decode::<Thing>(&row.value()?)).transpose()?;
        if !rows.contains_key(HAS_TWINS)? {
            for row in rows.prefix([RECORD]) {
                let thing: Thing = decode(&row.value()?)?;
                twin_key(&thing).map_or(Ok(()), |key| rows.insert(key, codec::encode(&thing.id)))?;
            }
            rows.insert(HAS_TWINS, [])?;
        }
        Ok(Self {
            database,
            rows,
            last_id: last.map_or(TOP, |it| it.id),
            is_writable: *mode == Mode::Apply,
            supposed: HashMap::new(),
        })
    }

    pub fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn get(&self, id: u64) -> Result<Option<Thing>, Error> {
        Ok(self.load(key(RECORD, id, None))?.or_else(|| self.supposed.get(&id).cloned()))
    }

    /// Lets a pass that changes nothing look into the tree's like of a new `directory`.
    pub fn suppose(&mut self, directory: &Thing) {
        if !self.is_writable {
            self.supposed.insert(directory.id, directory.clone());
        }
    }

    pub fn named(&self, directory: u64, name: &Name) -> Result<Option<Thing>, Error> {
        self.load(key(NAME, directory, Some(name)))?.map_or(Ok(None), |id| self.get(id))
    }

    /// The last to have had this inode number.
    pub fn numbered(&self, number: u64) -> Result<Option<Thing>, Error> {
        self.load(key(NUMBER, number, None))?.map_or(Ok(None), |id| self.get(id))
    }

    pub fn within(&self, directory: u64) -> Result<Vec<Thing>, Error> {
        self.all_under(key(NAME, directory, None))
    }

    /// The things whose twins are sides of `object`.
    pub fn twinned_with(&self, object: ObjectId) -> Result<Vec<Thing>, Error> {
        self.all_under(twins_prefix(object))
    }

    fn all_under(&self, prefix: Vec<u8>) -> Result<Vec<Thing>, Error> {
        let rows = self.rows.prefix(prefix);
        rows.map(|row| self.get(decode(&row.value()?)?)).filter_map(Result::transpose).collect()
    }

    /// `thing` and the directories above it, up to the top.
    pub fn ancestry(&self, thing: &Thing) -> Result<Vec<Thing>, Error> {
        let (mut all, mut next) = (Vec::new(), Some(thing.clone()));
        while let Some(thing) = next {
            next = thing.place.as_ref().map_or(Ok(None), |(parent, _)| self.get(*parent))?;
            all.push(thing);
        }
        Ok(all)
    }

    /// `None` forgets it.
    pub fn set(&self, id: u64, thing: Option<&Thing>) -> Result<(), Error> {
        let before = self.get(id)?;
        if !self.is_writable || before.as_ref() == thing {
            return Ok(());
        }
        let (mut batch, keys) =
            (self.database.batch(), Vec::from_iter(thing.into_iter().flat_map(index_keys)));
        for old in before.iter().flat_map(index_keys).filter(|old| !keys.contains(old)) {
            if self.load(old.clone())? == Some(id) {
                batch.remove(&self.rows, old);
            }
        }
        keys.into_iter().for_each(|key| batch.insert(&self.rows, key, codec::encode(&id)));
        match thing {
            Some(thing) => batch.insert(&self.rows, key(RECORD, id, None), codec::encode(thing)),
            None => batch.remove(&self.rows, key(RECORD, id, None)),
        }
        Ok(batch.commit()?)
    }

    /// Has the next pass read a file whose times hide a change.
    pub fn distrust(&self, thing: &Thing) -> Result<(), Error> {
        let thing = Thing { inode: SourceInode { changed: None, ..thing.inode }, ..thing.clone() };
        Ok(self.rows.insert(key(RECORD, thing.id, None), codec::encode(&thing))?)
    }

    pub fn tally(&self) -> Result<Option<Tally>, Error> {
        self.load(TALLY.to_vec())
    }

    /// Durably.
    pub fn set_tally(&self, tally: &Tally) -> Result<(), Error> {
        self.rows.insert(TALLY, codec::encode(tally))?;
        self.sync()
    }

    pub fn sync(&self) -> Result<(), Error> {
        Ok(self.database.persist(PersistMode::SyncAll)?)
    }

    fn load<T: DeserializeOwned>(&self, key: Vec<u8>) -> Result<Option<T>, Error> {
        self.rows.get(key)?.map(|row| decode(&row)).transpose()
    }
}

/// Where a pair is remembered. That is found by the source's path as it was given, and as it is without links.
fn directory(data: &Path, source: &Path, to: &[Name]) -> std::io::Result<PathBuf> {
    let [given, real] = [PathBuf::from_iter(source.components()), source.canonicalize()?].map(|source| {
        PathBuf::from(&blake3::hash(&codec::encode(&(source.as_os_str().as_bytes(), to))).to_hex()[..32])
    });
    let mirrors = data.join("mirrors");
    let (known, other) = if mirrors.join(&given).exists() { (given, real) } else { (real, given) };
    std::fs::DirBuilder::new().recursive(true).mode(0o700).create(mirrors.join(&known))?;
    if mirrors.join(&other).symlink_metadata().is_err() {
        std::os::unix::fs::symlink(&known, mirrors.join(other))?;
    }
    Ok(mirrors.join(known))
}

fn decode<T: DeserializeOwned>(row: &[u8]) -> Result<T, Error> {
    Ok(codec::decode(row).map_err(|error| fjall::Error::Io(std::io::Error::other(error)))?)
}

fn key(kind: u8, number: u64, name: Option<&Name>) -> Vec<u8> {
    [&[kind][..], &number.to_be_bytes(), name.map_or(&[], Name::as_bytes)].concat()
}

fn index_keys(thing: &Thing) -> impl Iterator<Item = Vec<u8>> {
    let by_name = thing.place.iter().map(|(parent, name)| key(NAME, *parent, Some(name)));
    by_name.chain([key(NUMBER, thing.inode.number, None)]).chain(twin_key(thing))
}

fn twins_prefix(object: ObjectId) -> Vec<u8> {
    [&[TWIN], Key::of(object).as_ref()].concat()
}

fn twin_key(thing: &Thing) -> Option<Vec<u8>> {
    thing.twin.as_ref().map(|(object, _)| [&twins_prefix(*object)[..], &thing.id.to_be_bytes()].concat())
}
