//! Tells a journal that a power cut has torn from one that is damaged, since fjall mistakes each for the other.
//!
//! A batch's checksum covers its rows, but not its sequence number, which decides what write of a row wins. And
//! fjall takes whatever it cannot parse for the end of a journal, even if a later journal follows. Both are damage.
//!
//! Of the sectors that were written since the last sync, a disk may keep a later one and leave an earlier one zero.
//! Fjall refuses a batch with such a hole, but the journal only ends there.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use fjall::{AbstractTree, Database, Keyspace, PersistMode};
use hawser_reserve::read_past_cache;
use xxhash_rust::xxh3::Xxh3Default;

/// Flushes and compactions take sequence numbers too, but never so many between two batches.
const LARGEST_STEP: u64 = 1 << 48;

const SECTOR_BYTES: usize = 512;
const READ_BYTES: usize = 1 << 20;

/// So many zeros are taken for the end of what a journal holds. Fjall makes the file longer than that.
const BLANK_BYTES: u64 = 4096;

/// The file that has what was last cut from a journal.
const CUT_OFF: &str = "cut-off";

struct Batch {
    sequence: u64,
    is_sound: bool,
}

/// What the journals of a store hold, up to their first flaw.
struct Reading {
    /// The sequence number of the last sound batch.
    latest: Option<u64>,
    flaw: Option<Flaw>,
}

#[derive(PartialEq, Eq)]
struct Flaw {
    journal: u64,
    /// Where the last sound batch ends.
    offset: u64,
    what: &'static str,
    /// A crash could have left it, or a write that is under way.
    may_be_tear: bool,
}

impl Flaw {
    fn as_damage(&self) -> io::Error {
        io::Error::new(ErrorKind::InvalidData, format!("{}.jnl {}", self.journal, self.what))
    }
}

/// Checks the journals of the closed store in `dir`, and cuts off a torn end.
pub(crate) fn check_closed(dir: &Path) -> io::Result<()> {
    match read_all(dir, |path| Ok(Some(BufReader::new(File::open(path)?))))?.flaw {
        Some(flaw) if flaw.may_be_tear => cut(&path_of(dir, flaw.journal), flaw.offset),
        Some(flaw) => Err(flaw.as_damage()),
        None => Ok(()),
    }
}

/// Checks what the disk has of the journals of a store that is in use. Nothing has torn them, so they must have every batch.
pub(crate) fn check_in_use(dir: &Path, database: &Database, keyspace: &Keyspace) -> io::Result<()> {
    let unflushed = keyspace.tree.get_highest_memtable_seqno();
    let read = || {
        // This outwaits the batch that is being written. After a failed write there may be half of one, and the store is opened again.
        let open = |path: &Path| Ok(OnDisk::open(path)?.map(|it| BufReader::with_capacity(READ_BYTES, it)));
        database.persist(PersistMode::Buffer).is_ok().then(|| read_all(dir, open)).transpose()
    };
    let Some(mut reading) = read()? else { return Ok(()) };
    if let Some(flaw) = reading.flaw {
        let Some(again) = read()? else { return Ok(()) };
        if again.flaw.as_ref().is_some_and(|it| (it.journal, it.offset) == (flaw.journal, flaw.offset)) {
            return Err(flaw.as_damage());
        }
        reading = again;
    }
    if numbers_in(dir)?.is_empty() {
        return Err(ErrorKind::NotFound.into());
    }
    match reading.latest.max(keyspace.tree.get_highest_persisted_seqno()) >= unflushed {
        true => Ok(()),
        false => Err(io::Error::new(ErrorKind::InvalidData, "its last batches are missing")),
    }
}

fn path_of(dir: &Path, number: u64) -> PathBuf {
    dir.join(format!("{number}.jnl"))
}

fn numbers_in(dir: &Path) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(dir).into_iter().flatten() {
        let name = entry?.file_name();
        numbers.extend(name.to_str().and_then(|name| name.strip_suffix(".jnl")?.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

/// `open` gives `None` for a journal that has been flushed and removed meanwhile.
fn read_all<R: BufRead + Seek>(
    dir: &Path,
    open: impl Fn(&Path) -> io::Result<Option<R>>,
) -> io::Result<Reading> {
    let (numbers, mut latest) = (numbers_in(dir)?, None);
    for &number in &numbers {
        let Some(mut journal) = open(&path_of(dir, number))? else { continue };
        // A crash can tear only the last journal. The others were synced before the next was begun.
        let (is_last, mut offset) = (Some(&number) == numbers.last(), 0);
        let (what, may_be_tear) = loop {
            let Some(Batch { sequence, is_sound }) = next_batch(&mut journal)? else {
                // Zeros that stand for lost batches must not pass for the end of a journal that another follows.
                let is_end = is_zero(&read(
                    &mut journal,
                    offset..if is_last { offset + BLANK_BYTES } else { u64::MAX },
                )?);
                break ((!is_end).then_some("has a batch that cannot be read"), is_last);
            };
            let place = offset..journal.stream_position()?;
            if !is_sound {
                let may_be_tear = is_last && has_unwritten_sector(&mut journal, &place)?;
                break (Some("has a batch that fails its checksum"), may_be_tear);
            } else if Some(sequence) <= latest || sequence - latest.unwrap_or(0) > LARGEST_STEP {
                break (Some("has a batch that is out of order"), false);
            }
            (latest, offset) = (Some(sequence), place.end);
        };
        if let Some(what) = what {
            return Ok(Reading { latest, flaw: Some(Flaw { journal: number, offset, what, may_be_tear }) });
        }
    }
    Ok(Reading { latest, flaw: None })
}

/// A journal that is read past the kernel's cache.
struct OnDisk {
    /// It can be read on if fjall removes it.
    file: File,
    position: u64,
}

impl OnDisk {
    fn open(path: &Path) -> io::Result<Option<Self>> {
        match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            opened => Ok(Some(Self { file: opened?, position: 0 })),
        }
    }
}

impl Read for OnDisk {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let path = PathBuf::from(format!("/proc/self/fd/{}", self.file.as_raw_fd()));
        let bytes = read_past_cache(&path, self.position..self.position + buffer.len() as u64)?;
        buffer[..bytes.len()].copy_from_slice(&bytes);
        self.position += bytes.len() as u64;
        Ok(bytes.len())
    }
}

impl Seek for OnDisk {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let position = match to {
            SeekFrom::Start(position) => Some(position),
            SeekFrom::Current(step) => self.position.checked_add_signed(step),
            SeekFrom::End(step) => self.file.metadata()?.len().checked_add_signed(step),
        };
        self.position = position.ok_or(ErrorKind::InvalidInput)?;
        Ok(self.position)
    }
}

/// Reads one whole batch, as fjall 3 lays it out.
fn next_batch(journal: &mut impl BufRead) -> io::Result<Option<Batch>> {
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

fn has_unwritten_sector(journal: &mut (impl Read + Seek), place: &Range<u64>) -> io::Result<bool> {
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
    use std::os::unix::fs::FileExt;

    use fjall::KeyspaceCreateOptions;
    use xxhash_rust::xxh3::xxh3_64;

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
        check_closed(dir.path()).unwrap();
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).unwrap());
        fs::write(&first, bytes).unwrap();
        assert_eq!(check_closed(dir.path()).unwrap_err().kind(), ErrorKind::InvalidData);
        fs::remove_file(second).unwrap();
        check_closed(dir.path()).unwrap();
    }

    #[test]
    fn any_unwritten_sector_leaves_just_the_batches_before_it() {
        let dir = tempfile::tempdir().unwrap();
        let open = || {
            check_closed(dir.path()).unwrap();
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
        assert_eq!(check_closed(dir.path()).unwrap_err().kind(), ErrorKind::InvalidData);
        assert!(fs::read(path).unwrap() == whole, "a flipped bit is no tear");
    }

    #[test]
    fn a_journal_in_use_is_damaged_by_any_changed_byte_or_lost_end_and_not_by_writes() {
        let dir = tempfile::tempdir().unwrap();
        let database = Database::builder(dir.path()).open().unwrap();
        let rows = database.keyspace("rows", KeyspaceCreateOptions::default).unwrap();
        let check = || check_in_use(dir.path(), &database, &rows).map_err(|error| error.kind());
        (0..3).for_each(|key: u8| rows.insert([key], "value").unwrap());
        let file = File::options().read(true).write(true).open(dir.path().join("0.jnl")).unwrap();
        let mut sound = read(&mut &file, 0..4096).unwrap();
        sound.truncate(sound.iter().rposition(|&byte| byte != 0).unwrap() + 1);
        let last_sequence = sound.len() / 3 * 2 + 5..sound.len() / 3 * 2 + 13;
        for at in 0..sound.len() {
            file.write_all_at(&vec![0; sound.len() - at], at as u64).unwrap();
            assert_eq!(check(), Err(ErrorKind::InvalidData), "with zeros from {at}");
            file.write_all_at(&sound, 0).unwrap();
            // A higher number on the last batch changes no order.
            if !last_sequence.contains(&at) {
                file.write_all_at(&[sound[at] ^ 0x80], at as u64).unwrap();
                assert_eq!(check(), Err(ErrorKind::InvalidData), "with a flip at {at}");
                file.write_all_at(&sound, 0).unwrap();
            }
        }

        std::thread::scope(|scope| {
            // Enough for several flushes and journals. Hashes do not compress.
            let value = Vec::from_iter((0..3000_u64).flat_map(|it| xxh3_64(&it.to_le_bytes()).to_le_bytes()));
            let rows = &rows;
            let writer = scope
                .spawn(move || (0..6000_u32).for_each(|key| rows.insert(key.to_be_bytes(), &value).unwrap()));
            while !writer.is_finished() {
                assert_eq!(check(), Ok(()));
            }
        });
        assert_eq!(check(), Ok(()));
    }
}
