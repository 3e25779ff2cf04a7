//! Sorted rows, in pages. A page ends where a key's hash says, so a changed row changes only its own page, and the
//! next backup shares all others.

use std::collections::HashMap;
use std::sync::Arc;

use hawser_store::Row;
use serde::{Deserialize, Serialize};

use crate::packs::{Packer, Spot, name_of};
use crate::vault::MAX_OBJECT_BYTES;
use crate::{Result, Vault};

const AVERAGE_ROWS: u16 = 512;
/// A page also ends with the row that takes it past this.
const MAX_PAGE_BYTES: usize = 1 << 20;
const CACHED_PAGES: usize = 512;

#[derive(Clone, Serialize, Deserialize)]
struct Page {
    first_key: Vec<u8>,
    hash: [u8; 32],
    spot: Spot,
}

/// Writes rows, which must come in order.
#[derive(Default)]
pub(crate) struct Binder {
    earlier: HashMap<[u8; 32], Spot>,
    pages: Vec<Page>,
    rows: Vec<Row>,
    bytes: usize,
}

impl Binder {
    pub fn sharing(earlier: Option<&Pages>) -> Self {
        let earlier = earlier.iter().flat_map(|it| &it.pages).map(|page| (page.hash, page.spot)).collect();
        Self { earlier, ..Self::default() }
    }

    pub fn add(&mut self, packer: &mut Packer, (key, value): Row) -> Result<()> {
        let [a, b, ..] = *blake3::hash(&key).as_bytes();
        self.bytes += key.len() + value.len();
        self.rows.push((key, value));
        let ends = u16::from_le_bytes([a, b]).is_multiple_of(AVERAGE_ROWS) || self.bytes >= MAX_PAGE_BYTES;
        if ends { self.end_page(packer) } else { Ok(()) }
    }

    /// Returns where [`Pages::open`] finds the rows so far.
    pub fn bind(&mut self, packer: &mut Packer) -> Result<Spot> {
        self.end_page(packer)?;
        packer.add(&self.pages)
    }

    fn end_page(&mut self, packer: &mut Packer) -> Result<()> {
        let Some((first_key, _)) = self.rows.first().cloned() else { return Ok(()) };
        let piece = hawser_store::pack(&std::mem::take(&mut self.rows));
        let hash = *piece.last_chunk().expect("a piece ends in its checksum");
        let spot = match self.earlier.get(&hash) {
            Some(spot) => *spot,
            None => packer.add(&zstd::bulk::compress(&piece, 3).expect("the level is valid"))?,
        };
        self.pages.push(Page { first_key, hash, spot });
        self.bytes = 0;
        Ok(())
    }
}

/// Reads them.
pub(crate) struct Pages<'a> {
    vault: &'a Vault,
    pages: Vec<Page>,
    cache: quick_cache::sync::Cache<usize, Arc<[Row]>>,
}

impl<'a> Pages<'a> {
    pub fn open(vault: &'a Vault, spot: Spot) -> Result<Self> {
        Ok(Self { vault, pages: vault.read(spot)?, cache: quick_cache::sync::Cache::new(CACHED_PAGES) })
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let Some(number) = self.page_of(key) else { return Ok(None) };
        let rows = self.page(number)?;
        Ok(rows.binary_search_by(|row| row.0[..].cmp(key)).ok().map(|at| rows[at].1.clone()))
    }

    /// The rows from `from` on. A page that cannot be read gives one error in their place.
    pub fn scan(&self, from: Vec<u8>) -> impl Iterator<Item = Result<Row>> {
        (self.page_of(&from).unwrap_or(0)..self.pages.len()).flat_map(move |number| {
            let (rows, error) =
                self.page(number).map_or_else(|error| ([].into(), Some(error)), |rows| (rows, None));
            let wanted = rows.partition_point(|row| row.0 < from)..rows.len();
            wanted.map(move |at| Ok(rows[at].clone())).chain(error.map(Err))
        })
    }

    /// Each page's rows.
    pub fn all(&self) -> impl Iterator<Item = Result<Arc<[Row]>>> {
        self.pages.iter().map(|page| self.read(page.spot))
    }

    /// Where each page lies.
    pub fn spots(&self) -> impl Iterator<Item = Spot> {
        self.pages.iter().map(|page| page.spot)
    }

    fn page_of(&self, key: &[u8]) -> Option<usize> {
        self.pages.partition_point(|page| page.first_key[..] <= *key).checked_sub(1)
    }

    fn page(&self, number: usize) -> Result<Arc<[Row]>> {
        self.cache.get_or_insert_with(&number, || self.read(self.pages[number].spot))
    }

    /// The rows of the page there.
    pub fn read(&self, spot: Spot) -> Result<Arc<[Row]>> {
        let packed: Vec<u8> = self.vault.read(spot)?;
        let length = zstd::zstd_safe::get_frame_content_size(&packed).ok().flatten().unwrap_or(0);
        let piece = zstd::bulk::decompress(&packed, length.min(MAX_OBJECT_BYTES) as usize);
        let rows = piece.and_then(|piece| hawser_store::unpack(&piece));
        rows.map(Arc::from)
            .map_err(|error| self.vault.damaged(&name_of(spot.pack), &format!("cannot be read: {error}")))
    }
}
