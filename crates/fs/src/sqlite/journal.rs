//! Reads SQLite's rollback journal, whose format is part of its documented file format.

use std::collections::BTreeMap;
use std::iter::successors;

use hawser_content::{Result, Saved, Store};
use hawser_model::{Content, Name};
use hawser_tree::{Ino, View};

use super::pages::{Pages, word};

const MAGIC: [u8; 8] = [0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7];
const HEADER_BYTES: usize = 28;
/// A record's checksum takes one byte in so many of its page.
const CHECKSUM_STRIDE: usize = 200;

/// A super-journal's path is followed by its length, a checksum and the magic.
const TRAILER_BYTES: usize = 16;
const LONGEST_PATH_BYTES: u32 = 4096;
/// A super-journal's name ends in this and so many random characters.
const SUPER_SUFFIX: (&[u8], usize) = (b"-mj", 9);

/// If the transaction spans several databases, the path of its super-journal. Removing that is what commits it.
fn super_journal(store: &Store, journal: Content) -> Result<Option<Vec<u8>>> {
    let (mut trailer, end) = ([0; TRAILER_BYTES], journal.size.saturating_sub(TRAILER_BYTES as u64));
    store.read_at(journal, end, &mut trailer)?;
    if !trailer.ends_with(&MAGIC) {
        return Ok(None);
    }
    let mut path = vec![0; word(&trailer, 0).min(LONGEST_PATH_BYTES) as usize];
    store.read_at(journal, end.saturating_sub(path.len() as u64), &mut path)?;
    Ok(Some(path))
}

/// Whether the tree has the super-journal that a journal in `dir` names. Its writer may have had any folder mounted anywhere,
/// so each end of the path is tried from each folder above.
pub(super) fn has_super_journal(view: &View, dir: Ino, path: &[u8]) -> bool {
    let names = Vec::from_iter(path.split(|byte| *byte == b'/').filter_map(|it| Name::new(it.to_vec()).ok()));
    let leads_to_file = |top, names: &[Name]| {
        names.iter().try_fold(top, |dir, name| view.lookup(dir, name).map(|it| it.ino)).is_ok()
    };
    let parent = |dir: &Ino| view.locate(*dir).map(|at| at.dir).filter(|_| *dir != Ino::ROOT);
    path[..path.len().saturating_sub(SUPER_SUFFIX.1)].ends_with(SUPER_SUFFIX.0)
        && successors(Some(dir), parent)
            .any(|top| (0..names.len()).any(|at| leads_to_file(top, &names[at..])))
}

/// Stores `database` as it was before the transaction in `journal`, unless it is still empty.
///
/// `None` if the journal has no transaction, or names a super-journal that is not known to be there.
pub(super) fn rolled_back(
    store: &Store,
    database: Content,
    journal: Content,
    is_there: impl Fn(&[u8]) -> bool,
) -> Result<Option<Option<Saved>>> {
    let mut header = [0; HEADER_BYTES];
    store.read_at(journal, 0, &mut header)?;
    let [count, sector_bytes, page_bytes] = [4, 5, 6].map(|index| u64::from(word(&header, index)));
    let is_sound = Pages::is_size(page_bytes)
        && sector_bytes.is_power_of_two()
        && (32..=journal.size).contains(&sector_bytes);
    if !header.starts_with(&MAGIC)
        || !is_sound
        || super_journal(store, journal)?.is_some_and(|it| !is_there(&it))
    {
        return Ok(None);
    } else if database.size == 0 {
        return Ok(Some(None));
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
    pages.put_into(store, database, journal).map(|saved| Some(Some(saved)))
}
