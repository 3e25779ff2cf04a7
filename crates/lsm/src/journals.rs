//! Finds the damage to a store's journals that fjall would replay without noticing.
//!
//! A batch's checksum covers its rows, but not its sequence number, which decides what write of a row wins. And
//! fjall takes whatever it cannot parse for the end of a journal, even if a later journal follows.

use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read, Seek};
use std::path::Path;

/// Flushes and compactions take sequence numbers too, but never so many between two batches.
const LARGEST_STEP: u64 = 1 << 48;

/// Call it before opening the store in `dir`. Damage is an error of the kind `InvalidData`.
pub fn check_journals(dir: &Path) -> io::Result<()> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(dir).into_iter().flatten() {
        let name = entry?.file_name();
        numbers.extend(name.to_str().and_then(|name| name.strip_suffix(".jnl")?.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    let mut latest = None;
    for number in &numbers {
        let damaged = |what| Err(io::Error::new(ErrorKind::InvalidData, format!("{number}.jnl {what}")));
        let mut journal = BufReader::new(File::open(dir.join(format!("{number}.jnl")))?);
        let mut end = 0;
        while let Some(sequence) = next_batch(&mut journal)? {
            if Some(sequence) <= latest || sequence - latest.unwrap_or(0) > LARGEST_STEP {
                return damaged("has a batch that is out of order");
            }
            (latest, end) = (Some(sequence), journal.stream_position()?);
        }
        // A crash can cut only the last journal short. The others were synced before the next was begun.
        if Some(number) != numbers.last() && !is_blank_from(journal, end)? {
            return damaged("has a batch that cannot be read");
        }
    }
    Ok(())
}

/// Passes over one whole batch, as fjall 3 lays it out, and returns its sequence number.
fn next_batch(journal: &mut BufReader<File>) -> io::Result<Option<u64>> {
    let mut pass = || {
        let [1, a, b, c, d, sequence @ ..] = take::<13>(journal)? else { return Ok(None) };
        for _ in 0..u32::from_le_bytes([a, b, c, d]) {
            // The kind of row and of compression, the keyspace, and the lengths of the key, the value and what is stored.
            let [2, 0..=2, 0..=1, .., k, l, _, _, _, _, a, b, c, d] = take::<21>(journal)? else {
                return Ok(None);
            };
            let (key, stored) = (u16::from_le_bytes([k, l]), u32::from_le_bytes([a, b, c, d]));
            journal.seek_relative(i64::from(key) + i64::from(stored))?;
        }
        let is_whole = matches!(take::<13>(journal)?, [3, .., b'F', b'J', b'L', 3]);
        Ok(is_whole.then_some(u64::from_le_bytes(sequence)))
    };
    pass().or_else(
        |error: io::Error| if error.kind() == ErrorKind::UnexpectedEof { Ok(None) } else { Err(error) },
    )
}

fn take<const N: usize>(journal: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    journal.read_exact(&mut bytes).map(|()| bytes)
}

/// Fjall makes a journal longer than what it holds.
fn is_blank_from(mut journal: BufReader<File>, offset: u64) -> io::Result<bool> {
    journal.seek(io::SeekFrom::Start(offset))?;
    let mut next = Vec::new();
    journal.take(4096).read_to_end(&mut next)?;
    Ok(next.iter().all(|&byte| byte == 0))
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
}
