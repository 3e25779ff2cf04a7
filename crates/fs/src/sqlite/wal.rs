//! Reads SQLite's write-ahead log, whose format is part of its documented file format.

use std::collections::BTreeMap;

use hawser_content::{Result, Saved, Store};
use hawser_model::Content;

use super::pages::{Pages, word};

const DATABASE_MAGIC: &[u8; 16] = b"SQLite format 3\0";
const HEADER_BYTES: usize = 32;
pub(super) const FRAME_HEADER_BYTES: usize = 24;
/// Its last bit says in which byte order the checksums read the log.
const MAGIC: u32 = 0x377f_0682;
const VERSION: u32 = 3_007_000;
const READ_BYTES: usize = 4 << 20;

/// Whether these really are SQLite's files, and not others that are named like them.
pub(super) fn is_sqlite(store: &Store, database: Content, wal: Content) -> Result<bool> {
    let mut start = [0; DATABASE_MAGIC.len()];
    store.read_at(if wal.size == 0 { database } else { wal }, 0, &mut start)?;
    Ok(if wal.size == 0 { start == *DATABASE_MAGIC } else { commits(store, wal)?.page_bytes > 0 })
}

/// Stores `database` as it would be after a checkpoint of `wal`. `None` if that has no commit.
pub(super) fn checkpointed(store: &Store, database: Content, wal: Content) -> Result<Option<Saved>> {
    let commits = commits(store, wal)?;
    (commits.count > 0).then(|| commits.put_into(store, database, wal)).transpose()
}

/// The log ends at the first frame that is torn, or is left over from before it was restarted.
fn commits(store: &Store, wal: Content) -> Result<Pages> {
    let (mut header, mut commits) = ([0; HEADER_BYTES], Pages::default());
    store.read_at(wal, 0, &mut header)?;
    let (magic, page_bytes) = (word(&header, 0), word(&header, 2) as usize);
    let mut checksum = Checksum { is_big_endian: magic & 1 == 1, sums: [0; 2] };
    checksum.add(&header[..24]);
    let is_page_size = Pages::is_size(page_bytes as u64);
    if (magic & !1, word(&header, 1)) != (MAGIC, VERSION) || !is_page_size || !checksum.is(&header[24..]) {
        return Ok(commits);
    }
    commits.page_bytes = page_bytes as u64;

    let frame_bytes = FRAME_HEADER_BYTES + page_bytes;
    let (mut offset, mut uncommitted) = (HEADER_BYTES as u64, BTreeMap::new());
    let mut buffer = vec![0; READ_BYTES / frame_bytes * frame_bytes];
    while offset + frame_bytes as u64 <= wal.size {
        let filled = store.read_at(wal, offset, &mut buffer)?;
        for frame in buffer[..filled].chunks_exact(frame_bytes) {
            checksum.add(&frame[..8]);
            checksum.add(&frame[FRAME_HEADER_BYTES..]);
            let (page, pages, has_salt) = (word(frame, 0), word(frame, 1), frame[8..16] == header[16..24]);
            if page == 0 || !has_salt || !checksum.is(&frame[16..]) {
                return Ok(commits);
            }
            uncommitted.insert(page.into(), offset + FRAME_HEADER_BYTES as u64);
            offset += frame_bytes as u64;
            if pages > 0 {
                commits.count = pages.into();
                commits.found_at.extend(std::mem::take(&mut uncommitted));
            }
        }
    }
    Ok(commits)
}

/// It runs on from the log's header through all of its frames.
struct Checksum {
    is_big_endian: bool,
    sums: [u32; 2],
}

impl Checksum {
    fn add(&mut self, bytes: &[u8]) {
        let read = if self.is_big_endian { u32::from_be_bytes } else { u32::from_le_bytes };
        let [first, second] = &mut self.sums;
        for [even, odd] in bytes.as_chunks::<4>().0.as_chunks().0 {
            *first = first.wrapping_add(read(*even)).wrapping_add(*second);
            *second = second.wrapping_add(read(*odd)).wrapping_add(*first);
        }
    }

    fn is(&self, stored: &[u8]) -> bool {
        self.sums == [word(stored, 0), word(stored, 1)]
    }
}
