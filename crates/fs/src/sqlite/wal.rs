//! Reads SQLite's write-ahead log, whose format is part of its documented file format.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use hawser_content::{Result, Saved, Store};
use hawser_model::Content;

use super::pages::{Pages, word};

const DATABASE_MAGIC: &[u8; 16] = b"SQLite format 3\0";
pub(super) const HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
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
    let Some((page_bytes, mut checksum)) = parse_header(&header) else { return Ok(commits) };
    commits.page_bytes = page_bytes as u64;

    let frame_bytes = FRAME_HEADER_BYTES + page_bytes;
    let (mut offset, mut uncommitted) = (HEADER_BYTES as u64, BTreeMap::new());
    let mut buffer = vec![0; READ_BYTES / frame_bytes * frame_bytes];
    while offset + frame_bytes as u64 <= wal.size {
        let filled = store.read_at(wal, offset, &mut buffer)?;
        for frame in buffer[..filled].chunks_exact(frame_bytes) {
            let (page, pages) = (word(frame, 0), word(frame, 1));
            if !belongs_to(&header, frame) || !checksum.passes(frame) {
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

/// The size of a log's pages, and the checksum that its first frame goes on from. `None` unless `header` is whole and sound.
fn parse_header(header: &[u8]) -> Option<(usize, Checksum)> {
    let header = header.get(..HEADER_BYTES)?;
    let (magic, page_bytes) = (word(header, 0), word(header, 2));
    let mut checksum = Checksum { is_big_endian: magic & 1 == 1, sums: [0; 2] };
    checksum.add(&header[..24]);
    let is_known = (magic & !1, word(header, 1)) == (MAGIC, VERSION) && Pages::is_size(page_bytes.into());
    (is_known && checksum.is(&header[24..])).then_some((page_bytes as usize, checksum))
}

/// Whether `frame` names a page, and has been written since the log got this `header`.
fn belongs_to(header: &[u8], frame: &[u8]) -> bool {
    word(frame, 0) != 0 && frame[8..16] == header[16..24]
}

/// Whether the checksums run on unbroken to a commit frame, from one of the frames that have just been `written` to.
/// That is so after a transaction's last write, whichever that is. `None` if `read` fails, which gives a part of the log's `size` bytes.
///
/// A transaction that is tried again after a rollback writes the same frames, and each write would follow all the old ones after it.
/// So `dead_end` remembers a run of frames that has no commit, and after which the checksums fail.
pub(super) async fn reaches_commit<Read: Future<Output = Option<Bytes>>>(
    header: &[u8],
    size: u64,
    written: Range<u64>,
    dead_end: &mut Range<u64>,
    read: impl Fn(Range<u64>) -> Read,
) -> Option<bool> {
    let mut known = std::mem::take(dead_end);
    let Some((page_bytes, checksum)) = parse_header(header) else { return Some(false) };
    let (first, frame_bytes) = (HEADER_BYTES as u64, (FRAME_HEADER_BYTES + page_bytes) as u64);
    let header_at = |at: u64| read(at..at + FRAME_HEADER_BYTES as u64);
    let mut at = first + written.start.saturating_sub(first) / frame_bytes * frame_bytes;
    // Whether they fail at a frame depends on its neighbours' headers too.
    if at <= known.end + frame_bytes && written.end + frame_bytes > known.end {
        known = 0..0;
    }
    let mut untouched = None;
    while at + frame_bytes <= size {
        if at >= written.end {
            let start = *untouched.get_or_insert(at);
            if known.contains(&at) {
                *dead_end = known.start.min(start)..known.end;
                return Some(false);
            }
        }
        let (frame, next) = (header_at(at).await?, at + frame_bytes);
        let is_commit = word(&frame, 1) > 0;
        if is_commit && known.contains(&at) {
            known = 0..0;
        }
        // This spares most of a long transaction's frames their checksums.
        let may_lead_to_commit = belongs_to(header, &frame)
            && (is_commit || next + frame_bytes <= size && belongs_to(header, &header_at(next).await?));
        let is_sound = may_lead_to_commit && {
            let before = if at == first { None } else { Some(header_at(at - frame_bytes).await?) };
            let sums = before.map_or(checksum.sums, |before| [word(&before, 4), word(&before, 5)]);
            Checksum { sums, ..checksum }.passes(&read(at..next).await?)
        };
        match is_sound {
            true if is_commit => return Some(true),
            false if next >= written.end => break,
            _ => at = next,
        }
    }
    *dead_end = untouched.map(|start| start..at).filter(|run| !run.is_empty()).unwrap_or(known);
    Some(false)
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

    /// Runs on through `frame`. Returns whether that gives the sum which the frame has.
    fn passes(&mut self, frame: &[u8]) -> bool {
        self.add(&frame[..8]);
        self.add(&frame[FRAME_HEADER_BYTES..]);
        self.is(&frame[16..])
    }

    fn is(&self, stored: &[u8]) -> bool {
        self.sums == [word(stored, 0), word(stored, 1)]
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    const FRAME_BYTES: usize = FRAME_HEADER_BYTES + 512;

    /// A log with one transaction, whose pages are filled with these bytes.
    fn log_of(fills: &[u8], commits: bool) -> Vec<u8> {
        let words = |words: &[u32]| Vec::from_iter(words.iter().flat_map(|it| it.to_be_bytes()));
        let mut log = words(&[MAGIC, VERSION, 512, 0, 7, 8]);
        let mut checksum = Checksum { is_big_endian: false, sums: [0; 2] };
        checksum.add(&log);
        log.extend(words(&checksum.sums));
        for (index, fill) in fills.iter().enumerate() {
            let start = words(&[1, u32::from(commits && index + 1 == fills.len())]);
            checksum.add(&start);
            checksum.add(&[*fill; 512]);
            log.extend([start, words(&[7, 8]), words(&checksum.sums), vec![*fill; 512]].concat());
        }
        log
    }

    #[derive(Default)]
    struct Log {
        bytes: Vec<u8>,
        dead_end: Range<u64>,
        reads: Cell<usize>,
    }

    impl Log {
        async fn write(&mut self, from: &[u8], part: Range<usize>) -> bool {
            self.bytes.resize(self.bytes.len().max(part.end), 0);
            self.bytes[part.clone()].copy_from_slice(&from[part.clone()]);
            let (bytes, reads) = (&self.bytes, &self.reads);
            let read = |at: Range<u64>| {
                reads.set(reads.get() + 1);
                std::future::ready(Some(Bytes::copy_from_slice(&bytes[at.start as usize..at.end as usize])))
            };
            let written = part.start as u64..part.end as u64;
            reaches_commit(bytes, bytes.len() as u64, written, &mut self.dead_end, read).await.unwrap()
        }
    }

    #[tokio::test]
    async fn a_transaction_that_is_tried_again_reads_each_frame_only_a_few_times() {
        const FRAMES: usize = 1000;
        let mut log = Log::default();
        for commits in [false, false, true] {
            let whole = log_of(&[1; FRAMES], commits);
            log.write(&whole, 0..HEADER_BYTES).await;
            for at in (HEADER_BYTES..whole.len()).step_by(FRAME_BYTES) {
                let (page, end) = (at + FRAME_HEADER_BYTES, at + FRAME_BYTES);
                log.write(&whole, at..page).await;
                assert_eq!(log.write(&whole, page..end).await, commits && end == whole.len());
            }
        }
        assert!(log.reads.get() < 3 * 20 * FRAMES, "{}", log.reads.get());
    }

    #[tokio::test]
    async fn a_commits_last_write_is_known_in_any_order_and_over_any_rollbacks() {
        for seed in 0..2000 {
            let (mut random, mut log) = (StdRng::seed_from_u64(seed), Log::default());
            for commits in [false, false, true] {
                let fills = (0..random.random_range(1..12)).map(|_| 1 + u8::from(random.random_bool(0.1)));
                let whole = log_of(&Vec::from_iter(fills), commits);
                log.write(&whole, 0..HEADER_BYTES).await;
                let mut cuts =
                    Vec::from_iter((0..20).map(|_| random.random_range(HEADER_BYTES..whole.len())));
                cuts.extend([HEADER_BYTES, whole.len()]);
                cuts.sort();
                cuts.dedup();
                let mut parts = Vec::from_iter(cuts.windows(2).map(|it| it[0]..it[1]));
                parts.shuffle(&mut random);
                let mut has_committed = false;
                for part in parts {
                    has_committed = log.write(&whole, part).await;
                }
                assert_eq!(has_committed, commits, "seed {seed}");
            }
        }
    }
}
