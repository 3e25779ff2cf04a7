//! What the source had when each of its things was last brought over. It is on disk, since there may be many millions.
//!
//! Invariant: the things form a tree under [`TOP`], by ids that outlast a move. So moving a directory changes one record.

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use hawser_model::{Attrs, Body, Name, ObjectId, Time, codec};
use hawser_tree::storage::Key;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Mirror;
use super::tally::{Tally, Witness};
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
const WITNESS: &[u8] = b"witness";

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
    home: Home,
    /// In a rehearsal `rows` are a copy, in this store. These are the real ones.
    original: Option<(Database, Keyspace)>,
}

/// Where a pair is remembered: in a directory of `mirrors`, to which all the pair's other names are links.
struct Home {
    path: PathBuf,
    /// The source's path as it was given, and as it is without links.
    sources: [PathBuf; 2],
}

impl Memory {
    /// `destination` is what has the destination's name now.
    pub fn open(
        data: &Path,
        mirror: &Mirror,
        real_source: PathBuf,
        destination: impl Iterator<Item = ObjectId>,
    ) -> Result<Self, Error> {
        let home = Home::find(data, mirror, real_source, destination).map_err(fjall::Error::Io)?;
        let path = &home.path;
        hawser_lsm::check_before_opening(path).map_err(fjall::Error::Io)?;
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
        Ok(Self { database, rows, last_id: last.map_or(TOP, |it| it.id), home, original: None })
    }

    /// From now on only a copy is changed. Returns a place for the tree's rehearsed rows. Both go with this memory.
    pub fn begin_rehearsal(&mut self) -> Result<Keyspace, Error> {
        let path = self.home.path.with_extension("rehearsal");
        if path.exists() {
            std::fs::remove_dir_all(&path).map_err(fjall::Error::Io)?;
        }
        let scratch = Database::builder(path).worker_threads(1).temporary(true).open()?;
        let [copy, tree] =
            ["things", "tree"].map(|name| scratch.keyspace(name, KeyspaceCreateOptions::default));
        let copy = copy?;
        for row in self.rows.iter() {
            let (key, value) = row.into_inner()?;
            copy.insert(key, value)?;
        }
        self.original =
            Some((std::mem::replace(&mut self.database, scratch), std::mem::replace(&mut self.rows, copy)));
        Ok(tree?)
    }

    /// Has later passes find this memory by the destination itself, whatever its name is then.
    pub fn follow_destination(&self) -> Result<(), Error> {
        match self.get(TOP)?.and_then(|top| top.twin).filter(|_| self.original.is_none()) {
            Some((object, _)) => Ok(self
                .home
                .link(&names(&self.home.sources, &("object", object)))
                .map_err(fjall::Error::Io)?),
            None => Ok(()),
        }
    }

    pub fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn get(&self, id: u64) -> Result<Option<Thing>, Error> {
        self.load(key(RECORD, id, None))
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
        if before.as_ref() == thing {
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

    /// Has the next pass read a file whose times hide a change. That outlasts a rehearsal.
    pub fn distrust(&self, thing: &Thing) -> Result<(), Error> {
        let (rows, key) =
            (self.original.as_ref().map_or(&self.rows, |(_, rows)| rows), key(RECORD, thing.id, None));
        if let Some(mut known) = rows.get(&key)?.map(|row| decode::<Thing>(&row)).transpose()? {
            known.inode.changed = None;
            rows.insert(key, codec::encode(&known))?;
        }
        Ok(())
    }

    pub fn tally(&self) -> Result<Option<(Tally, Witness)>, Error> {
        Ok(self.load(TALLY.to_vec())?.zip(Some(self.load(WITNESS.to_vec())?.unwrap_or_default())))
    }

    /// Durably.
    pub fn set_tally(&self, tally: &Tally, witness: &Witness) -> Result<(), Error> {
        let mut batch = self.database.batch();
        batch.insert(&self.rows, TALLY, codec::encode(tally));
        batch.insert(&self.rows, WITNESS, codec::encode(witness));
        batch.commit()?;
        self.sync()
    }

    pub fn sync(&self) -> Result<(), Error> {
        let lasting = self.original.as_ref().map_or(&self.database, |(database, _)| database);
        Ok(lasting.persist(PersistMode::SyncAll)?)
    }

    fn load<T: DeserializeOwned>(&self, key: Vec<u8>) -> Result<Option<T>, Error> {
        self.rows.get(key)?.map(|row| decode(&row)).transpose()
    }
}

impl Home {
    /// The destination itself goes before its name, which another directory may have had.
    fn find(
        data: &Path,
        mirror: &Mirror,
        real_source: PathBuf,
        destination: impl Iterator<Item = ObjectId>,
    ) -> io::Result<Self> {
        let sources = [PathBuf::from_iter(mirror.source.components()), real_source];
        let (mirrors, by_name) = (data.join("mirrors"), names(&sources, &mirror.to));
        let mut all =
            destination.flat_map(|object| names(&sources, &("object", object))).chain(by_name.clone());
        let known =
            mirrors.join(all.find(|name| mirrors.join(name).exists()).as_ref().unwrap_or(&by_name[1]));
        if !known.exists() && known.is_symlink() {
            std::fs::remove_file(&known)?;
        }
        std::fs::DirBuilder::new().recursive(true).mode(0o700).create(&known)?;
        let path = known.read_link().map_or(known, |target| mirrors.join(target));
        let home = Self { path, sources };
        home.link(&by_name).map(|()| home)
    }

    /// Gives it those of `names` that are free.
    fn link(&self, names: &[String]) -> io::Result<()> {
        for link in names.iter().map(|name| self.path.with_file_name(name)) {
            if !link.exists() {
                // It may lead to a memory that has been deleted.
                let _ = std::fs::remove_file(&link);
                std::os::unix::fs::symlink(self.path.file_name().unwrap_or_default(), link)?;
                std::fs::File::open(self.path.with_file_name("."))?.sync_all()?;
            }
        }
        Ok(())
    }
}

fn names(sources: &[PathBuf; 2], destination: &impl Serialize) -> [String; 2] {
    sources.each_ref().map(|source| {
        blake3::hash(&codec::encode(&(source.as_os_str().as_bytes(), destination))).to_hex()[..32].to_owned()
    })
}

fn decode<T: DeserializeOwned>(row: &[u8]) -> Result<T, Error> {
    Ok(codec::decode(row).map_err(|error| fjall::Error::Io(io::Error::other(error)))?)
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
