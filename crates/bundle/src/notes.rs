//! What a node remembers of an interrupted run. It is not on the removable disks, since those change.
//!
//! Losing a note costs only the work that it would have saved, or a reminder. An old one that came back would have an
//! export carry on with a bundle that has gone further, so each change is durable.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use hawser_model::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, at};

pub(crate) struct Note {
    path: PathBuf,
    /// Its directory.
    lock: File,
}

impl Note {
    /// Only one note in `dir` can be open at a time.
    pub fn open(dir: &Path, name: &str) -> Result<Self, Error> {
        let lock = fs::create_dir_all(dir).and_then(|()| File::open(dir)).map_err(at(dir))?;
        lock.try_lock().map_err(|_| Error::Busy)?;
        Ok(Self { path: dir.join(name), lock })
    }

    /// Another note in the same directory, under the same lock.
    pub fn beside(&self, name: &str) -> Result<Self, Error> {
        Ok(Self {
            path: self.path.with_file_name(name),
            lock: self.lock.try_clone().map_err(at(&self.path))?,
        })
    }

    pub fn load<T: DeserializeOwned>(&self) -> Option<T> {
        let bytes = fs::read(&self.path).ok()?;
        let (record, sum) = bytes.split_last_chunk()?;
        (blake3::hash(record) == *sum).then(|| codec::decode(record).ok())?
    }

    pub fn save(&self, note: &impl Serialize) -> Result<(), Error> {
        let (mut bytes, new) = (codec::encode(note), self.path.with_extension("new"));
        bytes.extend(*blake3::hash(&bytes).as_bytes());
        let replace = || {
            let mut file = File::create(&new)?;
            file.write_all(&bytes)?;
            file.sync_all()?;
            fs::rename(&new, &self.path)?;
            self.lock.sync_all()
        };
        replace().map_err(at(&self.path))
    }

    pub fn discard(self) -> Result<(), Error> {
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| self.lock.sync_all()).map_err(at(&self.path)),
        }
    }
}
