//! The children of each list, in the order of the index, so that a sweep need not seek to the lists themselves.
//!
//! **An outline cannot be out of date.** A list's name is the hash of its children's, so what is noted of it is true on
//! any disk, at any time. It says nothing of what is stored or needed. A list that an outline lacks is read from its
//! pack, and so is every one after a wrong checksum. The files can be deleted at any time.
//!
//! ```text
//! list's name 32 | children 2 | the first 8 bytes of each child's name | crc 4
//! ```

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use bytes::Bytes;

use crate::blob::Node;
use crate::{BlobId, Purpose, Result, Store};

pub(crate) const DIR: &str = "outlines";

const NAME_BYTES: usize = 32;
const HEAD_BYTES: usize = NAME_BYTES + 2;
const CHILD_BYTES: usize = 8;
const SUM_BYTES: usize = 4;

/// Writing this much takes about as long as the seek that it saves.
const SEEK_BYTES: usize = 256 << 10;

/// The outline of the lists of one level whose names begin with one byte.
pub(super) struct Outline<'a> {
    store: &'a Store,
    /// `None` if it is not kept on the disk.
    path: Option<PathBuf>,
    /// What the last sweep wrote, from the next name on.
    old: Bytes,
    new: Vec<Bytes>,
    old_bytes: usize,
    missed: usize,
}

impl<'a> Outline<'a> {
    pub fn open(store: &'a Store, level: u8, first_byte: u8, is_kept: bool) -> Self {
        let path = is_kept.then(|| store.0.path.join(DIR).join(format!("{level}-{first_byte:02x}")));
        let old = Bytes::from(path.as_ref().and_then(|path| fs::read(path).ok()).unwrap_or_default());
        Self { store, path, old_bytes: old.len(), old, new: Vec::new(), missed: 0 }
    }

    /// Passes on the [prefix](BlobId::prefix) of each child of a list. Ask in the order of their names.
    pub fn children(&mut self, list: BlobId, each: impl FnMut(u64)) -> Result<()> {
        let record = match self.find(list) {
            Some(record) => record,
            None => self.read_from_pack(list)?,
        };
        let (children, _) = record[HEAD_BYTES..record.len() - SUM_BYTES].as_chunks::<CHILD_BYTES>();
        children.iter().copied().map(u64::from_le_bytes).for_each(each);
        self.new.extend(self.path.is_some().then_some(record));
        Ok(())
    }

    fn find(&mut self, list: BlobId) -> Option<Bytes> {
        loop {
            let (name, count) = self.old.get(..HEAD_BYTES)?.split_last_chunk()?;
            let length = HEAD_BYTES + usize::from(u16::from_le_bytes(*count)) * CHILD_BYTES + SUM_BYTES;
            let (checked, sum) =
                self.old.get(..length).filter(|_| *name <= list.0[..])?.split_last_chunk()?;
            if crc32fast::hash(checked).to_le_bytes() != *sum {
                self.old.clear();
                return None;
            }
            let record = self.old.split_to(length);
            if record.starts_with(&list.0) {
                return Some(record);
            }
        }
    }

    fn read_from_pack(&mut self, list: BlobId) -> Result<Bytes> {
        let node = self.store.load(list)?;
        let children = if let Node::List(list) = &node { list.children() } else { &[] };
        let mut record = [&list.0[..], &(children.len() as u16).to_le_bytes()].concat();
        record.extend(children.iter().flat_map(|child| child.id.prefix().to_le_bytes()));
        record.extend(crc32fast::hash(&record).to_le_bytes());
        self.missed += 1;
        Ok(record.into())
    }

    /// Keeps the lists that were asked about for the next sweep, if that is worth the writing and there is room.
    pub fn close(self) {
        let bytes = self.new.iter().map(Bytes::len).sum();
        let is_due = self.missed * SEEK_BYTES > bytes || self.old_bytes > 2 * bytes;
        let has_room = || self.store.admit(bytes as u64, Purpose::Incoming).is_ok();
        let Some(path) = self.path.as_ref().filter(|_| is_due && has_room()) else { return };
        let write = || -> io::Result<()> {
            fs::create_dir_all(self.store.0.path.join(DIR))?;
            let mut file = File::create(path)?;
            // Or gigabytes of them would gather, for some save's flush to wait behind.
            file.write_all(&self.new.concat()).and_then(|()| file.sync_data())
        };
        if let Err(error) = write() {
            tracing::debug!(%error, "cannot keep an outline");
        }
    }
}
