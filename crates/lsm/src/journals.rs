//! Tells a journal that a power cut has torn from one that is damaged, since fjall mistakes each for the other.
//!
//! A batch's checksum covers its rows, but not its sequence number, which decides what write of a row wins. And
//! fjall takes whatever it cannot parse for the end of a journal, even if a later journal follows. Both are damage.
//!
//! Of the sectors that were written since the last sync, a disk may keep a later one and leave an earlier one zero.
//! Fjall refuses a batch with such a hole, but the journal only ends there.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::Path;

use xxhash_rust::xxh3::Xxh3Default;

/// Flushes and compactions take sequence numbers too, but never so many between two batches.
const LARGEST_STEP: u64 = 1 << 48;

const SECTOR_BYTES: usize = 512;

/// So many zeros are taken for the end of what a journal holds. Fjall makes the file longer than that.
const BLANK_BYTES: u64 = 4096;

/// The file that has what was last cut from a journal.
const CUT_OFF: &str = "cut-off";

struct Batch {
    sequence: u64,
    is_sound: bool,
}

/// Call it before opening the store in `dir`. It cuts off a torn end. Damage is an error of the kind `InvalidData`.
pub fn check_journals(dir: &Path) -> io::Result<()> {
    let lock = File::open(dir.join("lock")).ok();
    if let Some(Err(TryLockError::WouldBlock)) = lock.as_ref().map(File::try_lock) {
        // The store is in use, as fjall will say.
        return Ok(());
    }
    let checked = check_locked(dir);
    checked.and(lock.map_or(Ok(()), |lock| lock.unlock()))
}

fn check_locked(dir: &Path) -> io::Result<()> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(dir).into_iter().flatten() {
        let name = entry?.file_name();
        numbers.extend(name.to_str().and_then(|name| name.strip_suffix(".jnl")?.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    let mut latest = None;
    for number in &numbers {
        let damaged = |what| Err(io::Error::new(ErrorKind::InvalidData, format!("{number}.jnl {what}")));
        // A crash can tear only the last journal. The others were synced before the next was begun.
        let (path, is_last) = (dir.join(format!("{number}.jnl")), Some(number) == numbers.last());
        let (mut journal, mut end) = (BufReader::new(File::open(&path)?), 0);
        while let Some(Batch { sequence, is_sound }) = next_batch(&mut journal)? {
            let place = end..journal.stream_position()?;
            if !is_sound && is_last && has_unwritten_sector(&mut journal, &place)? {
                break;
            } else if !is_sound {
                return damaged("has a batch that fails its checksum");
            } else if Some(sequence) <= latest || sequence - latest.unwrap_or(0) > LARGEST_STEP {
                return damaged("has a batch that is out of order");
            }
            (latest, end) = (Some(sequence), place.end);
        }
        if !is_zero(&read(&mut journal, end..end + BLANK_BYTES)?) {
            return if is_last { cut(&path, end) } else { damaged("has a batch that cannot be read") };
        }
    }
    Ok(())
}

/// Reads one whole batch, as fjall 3 lays it out.
fn next_batch(journal: &mut BufReader<File>) -> io::Result<Option<Batch>> {
    let mut pass = || {
        let [1, a, b, c, d, sequence @ ..] = take::<13>(journal)? else { return Ok(None) };
        let mut sum = Xxh3Default::new();
        for _ in 0..u32::from_le_bytes([a, b, c, d]) {
            // The kind of row and of compression, the keyspace, and the lengths of the key, the value and what is stored.
            let header @ [2, 0..=2, 0..=1, .., k, l, _, _, _, _, a, b, c, d] = take::<21>(journal)? else {
                return Ok(None);
            };
            sum.update(&header);
            let (key, stored) = (u16::from_le_bytes([k, l]), u32::from_le_bytes([a, b, c, d]));
            add_to(&mut sum, journal, usize::from(key) + stored as usize)?;
        }
        let [3, stored @ .., b'F', b'J', b'L', 3] = take::<13>(journal)? else { return Ok(None) };
        let is_sound = sum.digest() == u64::from_le_bytes(stored);
        Ok(Some(Batch { sequence: u64::from_le_bytes(sequence), is_sound }))
    };
    pass().or_else(
        |error: io::Error| if error.kind() == ErrorKind::UnexpectedEof { Ok(None) } else { Err(error) },
    )
}

fn add_to(sum: &mut Xxh3Default, journal: &mut impl BufRead, mut bytes: usize) -> io::Result<()> {
    while bytes > 0 {
        let buffer = journal.fill_buf()?;
        let length @ 1.. = buffer.len().min(bytes) else { return Err(ErrorKind::UnexpectedEof.into()) };
        sum.update(&buffer[..length]);
        journal.consume(length);
        bytes -= length;
    }
    Ok(())
}

fn take<const N: usize>(journal: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    journal.read_exact(&mut bytes).map(|()| bytes)
}

/// As much of `place` as there is.
fn read(journal: &mut (impl Read + Seek), place: Range<u64>) -> io::Result<Vec<u8>> {
    journal.seek(SeekFrom::Start(place.start))?;
    let mut bytes = Vec::new();
    journal.take(place.end.saturating_sub(place.start)).read_to_end(&mut bytes).map(|_| bytes)
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.chunks(SECTOR_BYTES).all(|sector| sector == &[0; SECTOR_BYTES][..sector.len()])
}

fn has_unwritten_sector(journal: &mut BufReader<File>, place: &Range<u64>) -> io::Result<bool> {
    let sectors = read(journal, place.start.next_multiple_of(SECTOR_BYTES as u64)..place.end)?;
    Ok(sectors.as_chunks::<SECTOR_BYTES>().0.iter().any(|sector| is_zero(sector)))
}

/// Damage can look like a tear, so a copy of the rest is kept, unless the disk has no room for one.
fn cut(path: &Path, end: u64) -> io::Result<()> {
    let mut journal = File::options().read(true).write(true).open(path)?;
    let rest = read(&mut journal, end..u64::MAX)?;
    let blank: usize = rest.rchunks(SECTOR_BYTES).take_while(|it| is_zero(it)).map(<[u8]>::len).sum();
    let copy = path.with_file_name(CUT_OFF);
    if File::create(&copy).and_then(|mut file| file.write_all(&rest[..rest.len() - blank])).is_err() {
        _ = fs::remove_file(copy);
    }
    journal.set_len(end)?;
    journal.sync_all()
}

#[cfg(test)]
mod tests {
    use fjall::{Database, KeyspaceCreateOptions};

    use super::*;

    #[test]
    fn only_the_last_journal_may_end_in_the_middle_of_a_batch() {
        let dir = tempfile::tempdir().unwrap();
        let database = Database::builder(dir.path()).open().unwrap();
        let rows = database.keyspace("rows", KeyspaceCreateOptions::default).unwrap();
        // The second value is long enough to be compressed.
        rows.insert("short", "value").unwrap();
        rows.insert("long", vec![7; 100_000]).unwrap();
        rows.remove("short").unwrap();
        drop((rows, database));
        let (first, second) = (dir.path().join("0.jnl"), dir.path().join("1.jnl"));
        let mut bytes = fs::read(&first).unwrap();

        fs::write(&second, "").unwrap();
        check_journals(dir.path()).unwrap();
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).unwrap());
        fs::write(&first, bytes).unwrap();
        assert_eq!(check_journals(dir.path()).unwrap_err().kind(), ErrorKind::InvalidData);
        fs::remove_file(second).unwrap();
        check_journals(dir.path()).unwrap();
    }

    #[test]
    fn any_unwritten_sector_leaves_just_the_batches_before_it() {
        let dir = tempfile::tempdir().unwrap();
        let open = || {
            check_journals(dir.path()).unwrap();
            let database = Database::builder(dir.path()).worker_threads_unchecked(0).open().unwrap();
            (database.keyspace("rows", KeyspaceCreateOptions::default).unwrap(), database)
        };
        let (rows, database) = open();
        (0..12).for_each(|key: u8| rows.insert([key], vec![7; 960 + 3 * usize::from(key)]).unwrap());
        drop((rows, database));
        let path = dir.path().join("0.jnl");
        let mut whole = read(&mut File::open(&path).unwrap(), 0..1 << 16).unwrap();
        whole.truncate(whole.iter().rposition(|&byte| byte != 0).unwrap() + 1);

        for at in (0..whole.len()).step_by(SECTOR_BYTES) {
            let mut torn = whole.clone();
            torn[at..whole.len().min(at + SECTOR_BYTES)].fill(0);
            fs::write(&path, torn).unwrap();
            let before = whole[..at].windows(4).filter(|bytes| bytes == b"FJL\x03").count();
            assert_eq!(open().0.len().unwrap(), before, "with zeros at {at}");
        }

        whole[500] ^= 1;
        fs::write(&path, &whole).unwrap();
        assert_eq!(check_journals(dir.path()).unwrap_err().kind(), ErrorKind::InvalidData);
        assert!(fs::read(path).unwrap() == whole, "a flipped bit is no tear");
    }
}
