//! What a batch of orders came to, as the site log holds it.
//!
//! **Applying an outcome needs no knowledge of any order.** It has the rows as they are to be stored, and all else that a node must
//! hear of. For example, that of a small save has a dozen rows, the event that the inode has changed, and the file's bytes.
//!
//! The rows are compressed together with the summary. Each is its table, its key and its value, with a length before the last two.
//! The value's is one more than its bytes, and 0 deletes the row.
//!
//! A small change to a long row must not take much of the log, or renames would fill a disk. So the long rows that it replaces,
//! which every node has, serve as a dictionary.

use std::fmt::Display;
use std::io::{self, Read, Write};

use bytes::Bytes;
use hawser_model::codec;
use hawser_tree::storage::{Changes, Rows, Table, side_by_side};
use hawser_tree::{Call, Digest};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Cargo;
use crate::order::Effects;
use crate::poison::Evidence;

/// The next batch waits for the compressing, so threads share it, with so many rows each.
const PIECE_ROWS: usize = 512;

const LONG_ROW_BYTES: usize = 4096;

/// Among so few rows, a long value is also looked for under the keys of the short ones, since it may have moved.
const FEW_ROWS: usize = 512;
const MOST_DICTIONARY_BYTES: usize = 32 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct Outcome {
    /// The bytes of small files, each with the call that named them.
    pub cargoes: Vec<(Cargo, Option<Call>)>,
    /// The tables and keys of the dictionary. If there are any, Zstandard has done the compressing, and otherwise LZ4.
    replaced: Vec<(u8, Bytes)>,
    /// Each compressed by itself. What they stand for is to be read end to end.
    pieces: Vec<Bytes>,
}

/// All of an outcome but rows and bytes.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Summary {
    /// An encoded answer for each order.
    pub replies: Vec<Bytes>,
    pub effects: Effects,
    pub elapsed_ms: u64,
    /// That of the leader's tree before the batch.
    pub began_with: Digest,
    pub skipped: Vec<Evidence>,
}

impl Outcome {
    /// `changes` are on top of `before`.
    pub fn encode(
        before: &dyn Rows,
        summary: &Summary,
        changes: &Changes,
        cargoes: Vec<(Cargo, Option<Call>)>,
    ) -> Bytes {
        let (rows, (replaced, dictionary)) =
            (Vec::from_iter(changes.rows()), long_rows_replaced(before, changes));
        let numbers = Vec::from_iter(0..=rows.len() / PIECE_ROWS);
        let mut pieces = side_by_side(before, &numbers, |&number| {
            let mut plain = Vec::with_capacity(4096);
            if number == 0 {
                codec::put_field(&mut plain, &Bytes::from(codec::encode(summary)));
            }
            for &(table, key, value) in rows.iter().skip(number * PIECE_ROWS).take(PIECE_ROWS) {
                codec::put_field(
                    &mut plain,
                    &(table as u8, key.len(), value.map_or(0, |value| value.len() + 1)),
                );
                plain.extend_from_slice(key);
                plain.extend_from_slice(value.unwrap_or_default());
            }
            Bytes::from(if replaced.is_empty() { lz4_flex::compress_prepend_size(&plain) } else { plain })
        });
        if !replaced.is_empty() {
            pieces = vec![compress_with(&dictionary, &pieces.concat()).expect("it writes to memory").into()];
        }
        codec::encode(&Self { cargoes, replaced, pieces }).into()
    }

    /// `None` if `before` is not what the leader had.
    fn decompress(&self, before: &dyn Rows) -> io::Result<Option<Vec<u8>>> {
        /// No input makes LZ4 do better.
        const BEST_RATIO: usize = 255;
        let (mut dictionary, mut plain) = (Vec::new(), Vec::new());
        if self.replaced.is_empty() {
            for piece in &self.pieces {
                let (length, block) = lz4_flex::block::uncompressed_size(piece).map_err(unreadable)?;
                plain.extend(
                    lz4_flex::decompress(block, length.min(BEST_RATIO * block.len())).map_err(unreadable)?,
                );
            }
            return Ok(Some(plain));
        }
        let compressed = self.pieces.concat();
        for (number, key) in &self.replaced {
            dictionary.extend(before.get(table(*number)?, key).unwrap_or_default());
        }
        let mut decoder = zstd::Decoder::with_ref_prefix(&compressed[..], &dictionary)?;
        Ok(decoder.read_to_end(&mut plain).is_ok().then_some(plain))
    }

    /// `None` if `before` is found not to be what the leader had.
    pub fn unpack(&self, before: &dyn Rows) -> io::Result<Option<(Summary, Changes)>> {
        let Some(plain) = self.decompress(before)? else { return Ok(None) };
        let (rest, mut changes) = (&mut &plain[..], Changes::default());
        let length = codec::take_field(rest).map_err(unreadable)?;
        let summary = decode(take(rest, length)?)?;
        while !rest.is_empty() {
            let (number, key, value): (u8, usize, usize) = codec::take_field(rest).map_err(unreadable)?;
            let key = take(rest, key)?;
            let value = value.checked_sub(1).map(|length| take(rest, length)).transpose()?;
            changes.set(table(number)?, key, value.map(<[u8]>::to_vec));
        }
        Ok(Some((summary, changes)))
    }
}

/// The keys of the rows that the long ones among `changes` are likely to repeat, and their values end to end.
fn long_rows_replaced(before: &dyn Rows, changes: &Changes) -> (Vec<(u8, Bytes)>, Vec<u8>) {
    let is_long = |value: Option<&[u8]>| value.is_some_and(|value| value.len() >= LONG_ROW_BYTES);
    let (mut keys, mut values) = (Vec::new(), Vec::new());
    let tries_all =
        changes.rows().nth(FEW_ROWS).is_none() && changes.rows().any(|(.., value)| is_long(value));
    for (table, key, _) in changes.rows().filter(|(.., value)| tries_all || is_long(*value)) {
        let fits = |old: &Vec<u8>| is_long(Some(old)) && values.len() + old.len() <= MOST_DICTIONARY_BYTES;
        if let Some(old) = before.get(table, key).filter(fits) {
            keys.push((table as u8, Bytes::copy_from_slice(key)));
            values.extend(old);
        }
    }
    (keys, values)
}

fn compress_with(dictionary: &[u8], plain: &[u8]) -> io::Result<Vec<u8>> {
    let mut encoder = zstd::Encoder::with_ref_prefix(Vec::new(), 1, dictionary)?;
    encoder.set_pledged_src_size(Some(plain.len() as u64))?;
    encoder.window_log(((dictionary.len() + plain.len()).ilog2() + 1).min(27))?;
    encoder.long_distance_matching(true)?;
    encoder.include_checksum(true)?;
    encoder.write_all(plain)?;
    encoder.finish()
}

fn table(number: u8) -> io::Result<Table> {
    Table::ALL.get(usize::from(number)).copied().ok_or_else(|| unreadable("a row has no known table"))
}

fn take<'a>(rest: &mut &'a [u8], length: usize) -> io::Result<&'a [u8]> {
    rest.split_off(..length).ok_or_else(|| unreadable("an entry is cut short"))
}

/// Reads an outcome or an order.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    codec::decode(bytes).map_err(unreadable)
}

fn unreadable(reason: impl Display) -> io::Error {
    io::Error::other(format!("cannot read the site log: {reason}; run one version on all nodes"))
}

#[cfg(test)]
mod tests {
    use hawser_tree::storage::{Changed, MemoryRows};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_long_row_that_hardly_changes_takes_little_room_and_is_never_rebuilt_from_another() {
        let long: Vec<u8> = StdRng::seed_from_u64(45).random_iter().take(200_000).collect();
        let (empty, mut old, mut new) = (MemoryRows::default(), Changes::default(), Changes::default());
        old.set(Table::Objects, b"file", Some(long.clone()));
        new.set(Table::Objects, b"file", None);
        new.set(Table::Versions, b"version", Some([b"deleted", &long[..]].concat()));
        let encoded = Outcome::encode(&Changed::resume(&empty, &old), &Summary::default(), &new, Vec::new());
        assert!(encoded.len() < 500, "{}", encoded.len());
        let on = |old: &Changes| {
            decode::<Outcome>(&encoded).unwrap().unpack(&Changed::resume(&empty, old)).unwrap()
        };
        assert_eq!(on(&old).unwrap().1, new);
        old.set(Table::Objects, b"file", Some([&long[..9000], &[!long[9000]], &long[9001..]].concat()));
        assert!(on(&old).is_none());
    }

    #[test]
    fn rows_come_back_whole_from_any_number_of_pieces() {
        for count in [0, PIECE_ROWS - 1, PIECE_ROWS, 3 * PIECE_ROWS + 1] {
            let (before, mut changes) = (MemoryRows::default(), Changes::default());
            (0..count).for_each(|row| {
                changes.set(Table::Names, &row.to_be_bytes(), Some(vec![row as u8; row % 9]))
            });
            let outcome: Outcome =
                decode(&Outcome::encode(&before, &Summary::default(), &changes, Vec::new())).unwrap();
            assert_eq!(outcome.unpack(&before).unwrap().unwrap().1, changes);
        }
    }

    #[test]
    fn rows_come_back_as_they_were_and_damage_never_panics() {
        let (mut changes, mut random) = (Changes::default(), StdRng::seed_from_u64(45));
        for (table, length) in Table::ALL.into_iter().zip((0..).step_by(7)) {
            changes.set(table, &vec![1; length], Some(vec![2; length]));
            changes.set(table, b"gone", None);
        }
        let (before, summary) = (MemoryRows::default(), Summary { elapsed_ms: 9, ..Summary::default() });
        let sound = Outcome::encode(&before, &summary, &changes, Vec::new());
        let read = |bytes: &[u8]| decode::<Outcome>(bytes)?.unpack(&before);
        let (summary, rows) = read(&sound).unwrap().unwrap();
        assert_eq!((summary.elapsed_ms, rows), (9, changes));
        assert!((0..sound.len()).all(|length| read(&sound[..length]).is_err()));
        for _ in 0..5000 {
            let mut damaged = sound.to_vec();
            damaged[random.random_range(0..sound.len())] = random.random();
            drop(read(&damaged));
        }
    }
}
