//! Where long work had come to, for after a restart. A bookmark may be lost or old, so it must only ever save time.

use std::fs;

use hawser_model::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Store;

pub(crate) const DIR: &str = "bookmarks";

impl Store {
    /// What was last [set](Self::set_bookmark) under this name, unless it has been damaged.
    pub fn bookmark<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        let bytes = fs::read(self.0.path.join(DIR).join(name)).ok()?;
        let (value, sum) = bytes.split_last_chunk()?;
        (crc32fast::hash(value).to_le_bytes() == *sum).then(|| codec::decode(value).ok())?
    }

    /// Sets a bookmark or removes it, if the disk allows.
    pub fn set_bookmark<T: Serialize>(&self, name: &str, value: Option<T>) {
        let dir = self.0.path.join(DIR);
        let Some(mut bytes) = value.as_ref().map(codec::encode) else {
            return drop(fs::remove_file(dir.join(name)));
        };
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        let new = dir.join(name).with_extension("new");
        let set = fs::create_dir_all(&dir).and_then(|()| fs::write(&new, bytes));
        let set = set.and_then(|()| fs::File::open(&new)?.sync_data());
        if let Err(error) = set.and_then(|()| fs::rename(&new, dir.join(name))) {
            tracing::debug!(%error, name, "cannot set a bookmark");
        }
    }
}
