//! Reads SQLite's rollback journal, whose format is part of its documented file format.

use std::collections::BTreeMap;

use hawser_content::{Result, Saved, Store};
use hawser_model::Content;

use super::pages::{Pages, word};

const MAGIC: [u8; 8] = [0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7];
const HEADER_BYTES: usize = 28;
/// A record's checksum takes one byte in so many of its page.
const CHECKSUM_STRIDE: usize = 200;

/// Stores `database` as it was before the transaction in `journal`.
///
/// `None` if the journal has none, or if that spans several databases and so may have been committed after all.
pub(super) fn rolled_back(store: &Store, database: Content, journal: Content) -> Result<Option<Saved>> {
    let (mut header, mut end) = ([0; HEADER_BYTES], [0; MAGIC.len()]);
    store.read_at(journal, 0, &mut header)?;
    store.read_at(journal, journal.size.saturating_sub(MAGIC.len() as u64), &mut end)?;
    let [count, sector_bytes, page_bytes] = [4, 5, 6].map(|index| u64::from(word(&header, index)));
    let is_sound = Pages::is_size(page_bytes)
        && sector_bytes.is_power_of_two()
        && (32..=journal.size).contains(&sector_bytes);
    if !header.starts_with(&MAGIC) || end == MAGIC || !is_sound || database.size == 0 {
        return Ok(None);
    }
    let mut pages = Pages { page_bytes, count, found_at: BTreeMap::new() };
    let (mut offset, mut record) = (0, vec![0; page_bytes as usize + 8]);
    // Each header says how many records follow it. The journal ends at the first that is torn.
    'headers: while store.read_at(journal, offset, &mut header)? == HEADER_BYTES && header.starts_with(&MAGIC)
    {
        offset += sector_bytes;
        for _ in 0..word(&header, 2) {
            let is_whole = store.read_at(journal, offset, &mut record)? == record.len();
            let (number, page) = (word(&record, 0), &record[4..record.len() - 4]);
            let sampled = page.iter().rev().skip(CHECKSUM_STRIDE - 1).step_by(CHECKSUM_STRIDE);
            let checksum = sampled.fold(word(&header, 3), |sum, byte| sum.wrapping_add((*byte).into()));
            if !is_whole || number == 0 || !record.ends_with(&checksum.to_be_bytes()) {
                break 'headers;
            }
            pages.found_at.insert(number.into(), offset + 4);
            offset += record.len() as u64;
        }
        offset = offset.next_multiple_of(sector_bytes);
    }
    pages.put_into(store, database, journal).map(Some)
}
