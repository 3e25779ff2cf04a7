//! Copies pages from a companion into its database.

use std::collections::BTreeMap;

use hawser_content::{Patch, Result, Saved, Store};
use hawser_model::Content;

/// What a companion makes of its database.
#[derive(Default)]
pub(super) struct Pages {
    pub page_bytes: u64,
    /// The size of the database.
    pub count: u64,
    /// Where in the companion each page is that it replaces. The first page has the number 1.
    pub found_at: BTreeMap<u64, u64>,
}

impl Pages {
    /// Whether a database can have pages of this size.
    pub fn is_size(bytes: u64) -> bool {
        bytes.is_power_of_two() && (512..=65_536).contains(&bytes)
    }

    pub fn put_into(self, store: &Store, database: Content, companion: Content) -> Result<Saved> {
        let Self { page_bytes, count, found_at } = self;
        let written = |(page, _): (&u64, _)| Patch::Written((page - 1) * page_bytes..page * page_bytes);
        let patches: Vec<Patch> = found_at.range(..=count).map(written).collect();
        let read = |offset: u64, page: &mut [u8]| {
            let from = found_at[&(offset / page_bytes + 1)];
            store.read_at(companion, from, page).map(drop).map_err(std::io::Error::other)
        };
        store.edit(database, (count * page_bytes).min(crate::open::writing::MAX_FILE_BYTES), &patches, read)
    }
}

/// One of the big-endian numbers of which SQLite's headers consist.
pub(super) fn word(bytes: &[u8], index: usize) -> u32 {
    u32::from_be_bytes(bytes.as_chunks().0[index])
}
