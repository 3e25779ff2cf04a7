//! The place where one site's backups lie. All but its marker is encrypted if it has a key, and is read back once written.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind, Read, Seek};
use std::sync::Arc;

use hawser_content::Bucket;
use hawser_model::codec;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::packs::OpenPacks;
use crate::window::{Window, is_bad_sector, patiently};
use crate::{Error, Key, Result};

pub(crate) const MARKER: &str = "hawser-backup";
const FORMAT: &str = "hawser backup format 1\n";

/// No object is written or read beyond this.
pub(crate) const MAX_OBJECT_BYTES: u64 = 128 << 20;

const SUM_BYTES: usize = 16;

/// The backups of one site.
pub struct Vault {
    bucket: Arc<dyn Bucket>,
    key: Option<Key>,
    pub(crate) open_packs: OpenPacks,
    /// Every pack that a record has been read from, since this was last emptied.
    pub(crate) packs_read: Mutex<BTreeSet<u64>>,
}

pub(crate) trait Object: Read + Seek + Send {}
impl<T: Read + Seek + Send> Object for T {}

impl Vault {
    /// Opens one that exists.
    pub fn open(bucket: Arc<dyn Bucket>, key: Option<Key>) -> Result<Self> {
        let vault = Self { bucket, key, open_packs: OpenPacks::default(), packs_read: Mutex::default() };
        let (marker, place) = (vault.marker()?, vault.address(""));
        let refusal = match marker.as_deref().map(|marker| marker.strip_prefix(FORMAT.as_bytes())) {
            None if vault.numbers()?.is_empty() => format!("there is no backup in {place}"),
            None => return Err(vault.damaged(MARKER, "is missing")),
            Some(None) => return Err(vault.damaged(MARKER, "has changed, or is of a later release")),
            Some(Some(line)) if line == key_line(vault.key.as_ref()).as_bytes() => return Ok(vault),
            Some(Some([])) => format!("the backups in {place} are not encrypted\nhint: leave out --key"),
            Some(Some(_)) if vault.key.is_none() => {
                format!("the backups in {place} are encrypted\nhint: give --key FILE")
            }
            Some(Some(_)) => format!("that is not the key which {place}{MARKER} names"),
        };
        Err(Error::Refused(refusal))
    }

    /// Like [`Self::open`], and makes it if there is none.
    pub fn open_or_make(bucket: Arc<dyn Bucket>, key: Option<Key>) -> Result<Self> {
        let vault = Self { bucket, key, open_packs: OpenPacks::default(), packs_read: Mutex::default() };
        if vault.marker()?.is_none() && vault.numbers()?.is_empty() {
            let marker = format!("{FORMAT}{}", key_line(vault.key.as_ref()));
            vault.bucket.put_new(MARKER, marker.as_bytes()).map_err(vault.failed(MARKER))?;
        }
        Self::open(vault.bucket, vault.key)
    }

    fn marker(&self) -> Result<Option<Vec<u8>>> {
        patiently(|| self.bucket.get(MARKER, None)).map_err(self.failed(MARKER))
    }

    /// Stores a new object, and reads it back. Returns its length there.
    pub(crate) fn put(&self, name: &str, plain: Vec<u8>) -> Result<u64> {
        let bytes = match &self.key {
            Some(key) => key.seal(&plain).map_err(self.failed(name))?,
            None => plain,
        };
        // A try whose answer was lost may have worked, so it is what lies there that counts.
        let put = patiently(|| self.bucket.put_new(name, &bytes));
        match patiently(|| self.bucket.get(name, None)) {
            Ok(Some(found)) if found == bytes => Ok(bytes.len() as u64),
            found => {
                put.and(found).map_err(self.failed(name))?;
                Err(self.damaged(name, "does not read back as it was written"))
            }
        }
    }

    pub(crate) fn object(&self, name: &str) -> Result<Box<dyn Object>> {
        let window = Window::new(self.bucket.clone(), name);
        Ok(match &self.key {
            Some(key) => Box::new(key.open(window).map_err(self.unreadable(name))?),
            None => Box::new(window),
        })
    }

    /// Stores an object that is one record.
    pub(crate) fn put_record(&self, name: &str, record: &impl Serialize) -> Result<()> {
        self.put(name, summed(name, 0, record)).map(drop)
    }

    pub(crate) fn get_record<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        let mut bytes = Vec::new();
        self.object(name)?.take(MAX_OBJECT_BYTES).read_to_end(&mut bytes).map_err(self.unreadable(name))?;
        self.checked(name, 0, &bytes)
    }

    /// Undoes [`summed`].
    pub(crate) fn checked<T: DeserializeOwned>(&self, name: &str, offset: u32, bytes: &[u8]) -> Result<T> {
        let whole = bytes.split_last_chunk().filter(|(record, found)| sum(name, offset, record) == **found);
        let (record, _) = whole.ok_or_else(|| self.damaged(name, "has changed"))?;
        codec::decode(record).map_err(|error| {
            Error::Refused(format!("{} seems to be of a later release: {error}", self.address(name)))
        })
    }

    pub(crate) fn list(&self, prefix: &str) -> Result<Vec<(String, u64)>> {
        patiently(|| self.bucket.list(prefix)).map_err(self.failed(prefix))
    }

    /// Leaves out the files of a directory that were never finished.
    pub(crate) fn list_whole(&self, prefix: &str) -> Result<Vec<(String, u64)>> {
        let mut objects = self.list(prefix)?;
        objects.retain(|(name, _)| !name.ends_with(crate::directory::PARTIAL));
        Ok(objects)
    }

    pub(crate) fn delete(&self, name: &str) -> Result<()> {
        patiently(|| self.bucket.delete(name)).map_err(self.failed(name))
    }

    pub(crate) fn has_kept_deleted(&self) -> bool {
        self.bucket.has_kept_deleted()
    }

    pub(crate) fn address(&self, name: &str) -> String {
        format!("{:?}{name}", self.bucket)
    }

    pub(crate) fn damaged(&self, name: &str, how: &str) -> Error {
        Error::Damaged(self.address(name), how.to_owned())
    }

    fn failed(&self, name: &str) -> impl Fn(io::Error) -> Error {
        move |error| Error::Io(self.address(name), error)
    }

    /// For the errors of an [`Object`].
    pub(crate) fn unreadable(&self, name: &str) -> impl Fn(io::Error) -> Error {
        move |error| match error.kind() {
            ErrorKind::NotFound => self.damaged(name, "is missing"),
            ErrorKind::UnexpectedEof => self.damaged(name, "is cut short"),
            ErrorKind::InvalidData => self.damaged(name, "has changed"),
            _ if is_bad_sector(&error) => self.damaged(name, &format!("cannot be read: {error}")),
            _ => self.failed(name)(error),
        }
    }
}

fn key_line(key: Option<&Key>) -> String {
    key.map_or_else(String::new, |key| format!("encrypted with age, key {}\n", key.fingerprint))
}

/// A record, and a checksum that holds only at that place in that object.
pub(crate) fn summed(name: &str, offset: u32, record: &impl Serialize) -> Vec<u8> {
    let mut bytes = codec::encode(record);
    bytes.extend(sum(name, offset, &bytes));
    bytes
}

fn sum(name: &str, offset: u32, record: &[u8]) -> [u8; SUM_BYTES] {
    let mut sum = [0; SUM_BYTES];
    blake3::Hasher::new()
        .update(record)
        .update(name.as_bytes())
        .update(&offset.to_le_bytes())
        .finalize_xof()
        .fill(&mut sum);
    sum
}
