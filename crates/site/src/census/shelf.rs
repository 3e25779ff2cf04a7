//! The counts of a large tree's wards, a file for each, so that a node need not read every object after each start.
//!
//! Invariant: nothing here is believed unless the digests of all the counts add up to the tree's own. So no file is synced,
//! and every error is ignored. If a node is killed before it has removed the count of a ward that has changed, the sum
//! is wrong at its next start, and it counts everything.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Sender, channel};

use hawser_model::codec;
use hawser_tree::{Ward, WardCount};

const DIR: &str = "census";

#[derive(Clone)]
pub(super) struct Shelf(PathBuf);

impl Shelf {
    /// That of the node with this data directory.
    pub fn new(data: &Path) -> Self {
        Self(data.join(DIR))
    }

    pub fn exists(&self) -> bool {
        self.0.is_dir()
    }

    pub fn create(&self) {
        let _ = std::os::unix::fs::DirBuilderExt::mode(&mut fs::DirBuilder::new(), 0o700).create(&self.0);
    }

    pub fn get(&self, ward: Ward) -> Option<WardCount> {
        let bytes = fs::read(self.path(ward)).ok()?;
        let (hash, record) = bytes.split_first_chunk()?;
        codec::decode(record).ok().filter(|_| blake3::hash(record).as_bytes() == hash)
    }

    pub fn put(&self, ward: Ward, count: &WardCount) {
        let record = codec::encode(count);
        let _ = fs::write(self.path(ward), [blake3::hash(&record).as_bytes(), &record[..]].concat());
    }

    /// Removes the count of each ward that it is sent, on a thread of its own, so that no commit waits for that.
    pub fn remover(&self) -> Sender<Ward> {
        let ((remover, wards), shelf) = (channel(), self.clone());
        let remove = move || wards.into_iter().for_each(|ward| _ = fs::remove_file(shelf.path(ward)));
        let _ = std::thread::Builder::new().name(DIR.into()).spawn(remove);
        remover
    }

    fn path(&self, ward: Ward) -> PathBuf {
        self.0.join(ward.to_string())
    }
}
