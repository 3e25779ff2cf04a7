//! The data directory: who this node is, and the lock that makes it one process.
//!
//! Anybody may pass through the directory, to reach the control socket. Everything else in it is its
//! owner's alone.

use std::fs::{self, File, OpenOptions, Permissions, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use hawser_model::{Founding, Genesis, NodeId, SiteId, Tenure, codec};
use hawser_site::{CONTENT_DIR, LOG_DIR, ROWS_DIR};
use hawser_trust::Credentials;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::{Error, at};
use crate::format;
use crate::neighbours::Surroundings;
use crate::setup::Addresses;

const IDENTITY: &str = "identity";
const CONTACTS: &str = "contacts";
const DAMAGED: &str = "damaged";
const LATER_START: &str = "later-start";
const NAMES: &str = "names";
const NEIGHBOURS: &str = "neighbours";
/// It is kept with the packs, so that a directory whose volume is not mounted does not pass for a copy.
const PLACE: &str = "content/place";
/// It is made before all else, and goes once the directory is a node or a seed.
const PREPARING: &str = "being-prepared";
const SET_ASIDE: &str = "set-aside-";

/// What a node is told when it is made. It changes at a reset, and when the node gets new keys or another address.
#[derive(Clone, Serialize, serde::Deserialize)]
pub(crate) struct Identity {
    pub(crate) node: NodeId,
    pub(crate) addresses: Addresses,
    pub(crate) credentials: Credentials,
    pub(crate) genesis: Genesis,
    /// That of the primary at the time.
    pub(crate) tenure: Tenure,
    /// Where that site's nodes were.
    pub(crate) primary_addresses: Vec<String>,
    /// Where this site's other nodes were. Empty if this node started the site.
    pub(crate) neighbour_addresses: Vec<String>,
    /// Where the other sites were, if the node has been reset.
    pub(crate) other_sites: Vec<(SiteId, Vec<String>)>,
    /// Set from a reset of the site's only node until its next start, which founds the site again as this.
    pub(crate) to_found: Option<Founding>,
}

/// A data directory that this process has to itself.
pub(crate) struct Home {
    dir: PathBuf,
    /// The directory itself, locked. The kernel lets go when the process dies.
    handle: File,
    /// As it was last read or written. Held while the file is written.
    identity: parking_lot::Mutex<Option<Identity>>,
}

impl Home {
    /// Takes a directory that has nothing in it, or only what an interrupted preparation has left. It is made if need be.
    pub(crate) fn create(dir: &Path) -> Result<Self, Error> {
        fs::create_dir_all(dir).map_err(at(dir))?;
        let home = require_unused(dir).and_then(|()| Self::lock(dir))?;
        require_unused(dir)?;
        home.clear()?;
        File::create(dir.join(PREPARING)).and_then(|_| home.handle.sync_all()).map_err(at(dir))?;
        format::stamp(dir)?;
        home.handle.sync_all().map_err(at(dir))?;
        Ok(home)
    }

    /// From now on [`Self::create`] refuses the directory, whatever it may come to lack.
    pub(crate) fn end_preparation(&self) -> Result<(), Error> {
        let mark = self.dir.join(PREPARING);
        if !mark.exists() {
            return Ok(());
        }
        fs::remove_file(&mark).and_then(|()| self.handle.sync_all()).map_err(at(&mark))
    }

    /// Takes a directory that was prepared, in the format that this program reads.
    pub(crate) fn open(dir: &Path) -> Result<Self, Error> {
        let home = Self::lock(dir)?;
        require_servable(&home.dir)?;
        if is_prepared(dir) {
            home.end_preparation()?;
        }
        Ok(home)
    }

    fn lock(dir: &Path) -> Result<Self, Error> {
        let handle = match File::open(dir) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Err(Error::NotPrepared(dir.to_owned()));
            }
            opened => opened.map_err(at(dir))?,
        };
        // A predecessor that was just killed holds the lock until the kernel has torn it down.
        for _ in 0..40 {
            match handle.try_lock() {
                Ok(()) => {
                    return Ok(Self {
                        dir: dir.canonicalize().map_err(at(dir))?,
                        handle,
                        identity: None.into(),
                    });
                }
                Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(50)),
                Err(TryLockError::Error(error)) => return Err(at(dir)(error)),
            }
        }
        Err(Error::InUse(dir.to_owned()))
    }

    /// Absolute.
    pub(crate) fn dir(&self) -> &Path {
        &self.dir
    }

    pub(crate) fn identity(&self) -> Result<Identity, Error> {
        let mut known = self.identity.lock();
        let found = read(self.dir.join(IDENTITY))?.ok_or_else(|| Error::NotPrepared(self.dir.clone()))?;
        Ok(known.insert(found).clone())
    }

    pub(crate) fn set_identity(&self, identity: &Identity) -> Result<(), Error> {
        self.handle.set_permissions(Permissions::from_mode(0o711)).map_err(at(&self.dir))?;
        let mut known = self.identity.lock();
        self.write(IDENTITY, identity)?;
        *known = Some(identity.clone());
        self.end_preparation()
    }

    /// Writes the two files that a start needs anew, if the disk has damaged them. Returns how many it had.
    pub(crate) fn mend(&self) -> Result<u64, Error> {
        let on_disk =
            |name| hawser_reserve::read_past_cache(&self.dir.join(name), 0..u64::MAX).unwrap_or_default();
        let (known, mut mended) = (self.identity.lock(), Vec::new());
        if let Some(identity) = known.as_ref().filter(|_| checked(&on_disk(IDENTITY)).is_none()) {
            self.write(IDENTITY, identity)?;
            mended.push(IDENTITY);
        }
        if format::parse(&on_disk(format::FILE)) != Some(format::CURRENT) {
            replace(&self.dir, format::FILE, format::text().as_bytes(), 0o644)?;
            mended.push(format::FILE);
        }
        mended.iter().for_each(|file| tracing::warn!(file, "a damaged file was written again from memory"));
        Ok(mended.len() as u64)
    }

    /// `None` if they are not known, or the file is damaged. The node can run without.
    pub(crate) fn surroundings(&self) -> Option<Surroundings> {
        read(self.dir.join(NEIGHBOURS)).inspect_err(|error| tracing::warn!(%error)).ok().flatten()
    }

    pub(crate) fn set_surroundings(&self, surroundings: &Surroundings) -> Result<(), Error> {
        self.write(NEIGHBOURS, surroundings)
    }

    /// For when they are known to be out of date. That takes no room on the disk.
    pub(crate) fn forget_surroundings(&self) {
        let _ = fs::remove_file(self.dir.join(NEIGHBOURS)).and_then(|()| self.handle.sync_all());
    }

    /// The address at which a copy of this directory last took its place. Damage to this is no error, since the site stops one of the two.
    pub(crate) fn later_start(&self) -> Option<String> {
        read(self.dir.join(LATER_START)).ok().flatten()
    }

    pub(crate) fn set_later_start(&self, address: &String) -> Result<(), Error> {
        self.write(LATER_START, address)
    }

    /// What other nodes' names stood for. A name server can say it again, so damage to this is no error.
    pub(crate) fn names(&self) -> hawser_net::Remembered {
        read(self.dir.join(NAMES)).ok().flatten().unwrap_or_default()
    }

    pub(crate) fn set_names(&self, names: &hawser_net::Remembered) -> Result<(), Error> {
        self.write(NAMES, names)
    }

    /// Only for reports, so damage to it is no error.
    pub(crate) fn contacts(&self) -> crate::peers::LastContacts {
        read(self.dir.join(CONTACTS)).ok().flatten().unwrap_or_default()
    }

    pub(crate) fn set_contacts(&self, contacts: &crate::peers::LastContacts) -> Result<(), Error> {
        self.write(CONTACTS, contacts)
    }

    /// The blobs that were known to be damaged. A scrub would find them again, so damage to this is no error.
    pub(crate) fn damaged(&self) -> Vec<hawser_content::BlobId> {
        read(self.dir.join(DAMAGED)).ok().flatten().unwrap_or_default()
    }

    pub(crate) fn set_damaged(&self, blobs: &[hawser_content::BlobId]) -> Result<(), Error> {
        self.write(DAMAGED, blobs)
    }

    /// Whether these files have been copied from elsewhere since [`Self::note_place`].
    pub(crate) fn is_copy(&self) -> bool {
        read(self.dir.join(PLACE)).ok().flatten().is_some_and(|noted| Some(noted) != self.place())
    }

    /// Whether a backup has been put back over any of the content since [`Self::note_place`].
    pub(crate) fn is_restored_in_place(&self) -> bool {
        let noted = fs::metadata(self.dir.join(PLACE)).and_then(|place| place.modified());
        noted.is_ok_and(|noted| has_file_put_back(&self.dir.join(CONTENT_DIR), noted))
    }

    pub(crate) fn note_place(&self) -> Result<(), Error> {
        let is_news = |place: &_| {
            read(self.dir.join(PLACE)).ok().flatten() != Some(*place) || self.is_restored_in_place()
        };
        self.place().filter(is_news).map_or(Ok(()), |place| self.write(PLACE, &place))
    }

    pub(crate) fn mark_as_copy(&self) -> Result<(), Error> {
        self.write(PLACE, &(0_u64, None::<SystemTime>))
    }

    /// What no copy keeps: the inode number and the time of birth of the directory with the packs.
    fn place(&self) -> Option<(u64, Option<SystemTime>)> {
        let content = fs::metadata(self.dir.join(CONTENT_DIR)).ok()?;
        Some((content.ino(), content.created().ok()))
    }

    /// Moves all but the node's identity into a new directory, and returns that.
    pub(crate) fn set_state_aside(&self, label: &str) -> Result<PathBuf, Error> {
        let aside = self.dir.join(format!("{SET_ASIDE}{label}"));
        fs::create_dir(&aside).map_err(at(&aside))?;
        for name in [format::FILE, IDENTITY] {
            fs::copy(self.dir.join(name), aside.join(name)).map_err(at(&aside))?;
        }
        for name in entries(&self.dir)? {
            if ![format::FILE, IDENTITY, NAMES, NEIGHBOURS].contains(&name.as_str())
                && !name.starts_with(SET_ASIDE)
            {
                fs::rename(self.dir.join(&name), aside.join(&name)).map_err(at(&self.dir.join(name)))?;
            }
        }
        self.handle.sync_all().map_err(at(&self.dir))?;
        Ok(aside)
    }

    /// Undoes a preparation that has failed half-way, so that it can be tried again.
    pub(crate) fn abandon(self, existed: bool) {
        let _ = self.clear();
        if !existed {
            let _ = fs::remove_dir(&self.dir);
        }
    }

    fn clear(&self) -> Result<(), Error> {
        let mut names = entries(&self.dir)?;
        names.sort_by_key(|name| name == PREPARING);
        names.into_iter().map(|name| self.dir.join(name)).try_for_each(|path| {
            fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).map_err(at(&path))
        })
    }

    fn write<T: Serialize + ?Sized>(&self, name: &str, record: &T) -> Result<(), Error> {
        write(&self.dir, name, record)
    }
}

/// Stores a record for [`read`] in the data directory `dir`.
pub(crate) fn write<T: Serialize + ?Sized>(dir: &Path, name: &str, record: &T) -> Result<(), Error> {
    let mut bytes = codec::encode(record);
    bytes.extend(*blake3::hash(&bytes).as_bytes());
    replace(dir, name, &bytes, 0o600)
}

/// Durably and atomically.
fn replace(dir: &Path, name: &str, bytes: &[u8], mode: u32) -> Result<(), Error> {
    let (path, next) = (dir.join(name), dir.join(format!("{name}.next")));
    let replace = || {
        let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(mode).open(&next)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(&next, &path)?;
        File::open(dir)?.sync_all()
    };
    replace().map_err(at(&path))
}

fn require_unused(dir: &Path) -> Result<(), Error> {
    let made = [PREPARING, format::FILE, NAMES, ROWS_DIR, CONTENT_DIR, LOG_DIR, hawser_seed::MANIFEST];
    let is_made = |name: &String| {
        made.contains(&name.as_str())
            || name.strip_suffix(".next").is_some_and(|it| [NAMES, IDENTITY].contains(&it))
    };
    let names = entries(dir)?;
    let is_unused =
        names.is_empty() || names.iter().any(|name| name == PREPARING) && names.iter().all(is_made);
    if is_unused { Ok(()) } else { Err(Error::NotEmpty(dir.to_owned())) }
}

/// Refuses all but a data directory in a format that this program reads.
pub fn require_servable(dir: &Path) -> Result<(), Error> {
    let is_being_converted = dir.join("upgrade").join(format::FILE).exists();
    if !is_prepared(dir) && !dir.join(format::FILE).exists() && !is_being_converted {
        return Err(Error::NotPrepared(dir.to_owned()));
    }
    format::check(dir)
}

/// The keys in a copy of a node's identity file.
pub fn read_credentials(path: &Path) -> Result<Credentials, Error> {
    let identity: Option<Identity> = read(path.to_owned())?;
    identity.map(|identity| identity.credentials).ok_or_else(|| at(path)(ErrorKind::NotFound.into()))
}

pub(crate) fn read<T: DeserializeOwned>(path: PathBuf) -> Result<Option<T>, Error> {
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => read.map_err(at(&path))?,
    };
    let record = match checked(&bytes) {
        Some(record) => codec::decode(record).map_err(|e| e.to_string()),
        None => Err("its checksum is wrong".to_owned()),
    };
    record.map(Some).map_err(|reason| Error::Damaged { path, reason })
}

/// The record in a file, if its checksum holds.
fn checked(bytes: &[u8]) -> Option<&[u8]> {
    let (record, sum) = bytes.split_last_chunk()?;
    (blake3::hash(record) == *sum).then_some(record)
}

pub(crate) fn is_prepared(dir: &Path) -> bool {
    dir.join(IDENTITY).exists()
}

/// Backup tools keep a file's time of change, so one that they have put back is born after it was last written.
fn has_file_put_back(dir: &Path, since: SystemTime) -> bool {
    fs::read_dir(dir).into_iter().flatten().flatten().any(|entry| match entry.metadata() {
        Ok(it) if it.is_dir() => has_file_put_back(&entry.path(), since),
        Ok(it) => it.created().is_ok_and(|born| born > since && it.modified().is_ok_and(|at| born > at)),
        Err(_) => false,
    })
}

/// What is in `dir`, apart from what a fresh file system comes with.
fn entries(dir: &Path) -> Result<Vec<String>, Error> {
    let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
    let names = fs::read_dir(dir).and_then(|list| list.map(|entry| entry.map(name)).collect());
    let names: Vec<String> = names.map_err(at(dir))?;
    Ok(names.into_iter().filter(|name| name != "lost+found").collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_an_interrupted_preparation_has_left_is_cleared() {
        let dir = tempfile::tempdir().unwrap();
        let (dir, rows, photo) = (dir.path(), dir.path().join(ROWS_DIR), dir.path().join("photo"));
        drop(Home::create(dir).unwrap());
        [&rows, &photo].iter().for_each(|path| fs::write(path, "bytes").unwrap());
        assert!(matches!(Home::create(dir), Err(Error::NotEmpty(_))));
        fs::remove_file(photo).unwrap();
        let home = Home::create(dir).unwrap();
        assert!(!rows.exists());
        home.end_preparation().unwrap();
        drop(home);
        assert!(matches!(Home::create(dir), Err(Error::NotEmpty(_))));
    }

    #[test]
    fn every_flipped_bit_and_lost_tail_is_noticed() {
        let dir = tempfile::tempdir().unwrap();
        let home = Home::create(dir.path()).unwrap();
        home.write("record", "skarv").unwrap();
        let good = fs::read(dir.path().join("record")).unwrap();
        assert_eq!(read::<String>(dir.path().join("record")).unwrap().unwrap(), "skarv");
        for index in 0..good.len() {
            let mut flipped = good.clone();
            flipped[index] ^= 1;
            for bad in [&flipped, &good[..index]] {
                fs::write(dir.path().join("record"), bad).unwrap();
                assert!(matches!(read::<String>(dir.path().join("record")), Err(Error::Damaged { .. })));
            }
        }
    }
}
