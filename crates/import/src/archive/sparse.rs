//! Fills in the holes of a sparse file, in GNU's own format and in the pax formats 0.0, 0.1 and 1.0.
//!
//! Invariant: the stretches are in order, lie within the file, and add up to the entry's data. A map of `4096, 512` for a file
//! of 8,192 bytes reads as 4,096 zeros, the entry's 512 bytes, and 3,584 zeros.

use std::io::{self, Read};
use std::ops::Range;

use super::blocks::{BLOCK_BYTES, Entry, MAX_HEADER_BYTES, spend};
use super::pax::decimal;

/// A few bytes of map can stand for any number of zeros, and they all have to be read.
const MAX_SPARSE_BYTES: u64 = 16 << 40;

/// The bytes of a file, which need not have any hole.
pub(super) struct Filled<R> {
    data: R,
    /// The last comes first.
    stretches: Vec<Range<u64>>,
    position: u64,
    pub size: u64,
}

impl<R: Read> Filled<R> {
    pub fn new(entry: &Entry, data: R) -> io::Result<Self> {
        let (records, mut data) = (&entry.records, data.take(entry.size));
        let stated = records.number("GNU.sparse.realsize")?.or(records.number("GNU.sparse.size")?);
        let version = (records.number("GNU.sparse.major")?, records.number("GNU.sparse.minor")?);
        let (size, map) = match (stated, version) {
            _ if entry.header.entry_type().is_gnu_sparse() => (entry.header.size()?, entry.map.clone()),
            (Some(size), (Some(1), Some(0))) => (size, leading_map(&mut data)?),
            (Some(size), (None | Some(0), _)) => (size, records.sparse_map().ok_or_else(unreadable)?),
            _ if records.is_sparse() => return Err(unreadable()),
            _ => (entry.size, vec![0, entry.size]),
        };
        if size > MAX_SPARSE_BYTES.max(entry.size) {
            return Err(io::Error::other("it is a sparse file of over 16 TiB"));
        }
        let stretches = stretches(&map, size, data.limit()).ok_or_else(unreadable)?;
        Ok(Self { data: data.into_inner(), stretches, position: 0, size })
    }
}

fn unreadable() -> io::Error {
    io::Error::other("it is a sparse file whose map cannot be read")
}

fn stretches(map: &[u64], size: u64, stored: u64) -> Option<Vec<Range<u64>>> {
    let (pairs, []) = map.as_chunks() else { return None };
    let filled = pairs.iter().rev().filter(|[_, length]| *length > 0);
    let all: Vec<_> =
        filled.map(|&[start, length]| Some(start..start.checked_add(length)?)).collect::<Option<_>>()?;
    let is_sound = all.is_sorted_by(|later, earlier| earlier.end <= later.start)
        && all.first().is_none_or(|last| last.end <= size)
        && all.iter().map(|it| it.end - it.start).sum::<u64>() == stored;
    is_sound.then_some(all)
}

/// Format 1.0 has whole blocks of lines before the data: how many stretches there are, and two numbers for each.
fn leading_map(data: &mut impl Read) -> io::Result<Vec<u64>> {
    let (mut numbers, mut line, mut room) = (Vec::new(), Vec::new(), MAX_HEADER_BYTES);
    loop {
        let mut block = [0; BLOCK_BYTES];
        spend(&mut room, BLOCK_BYTES as u64)?;
        data.read_exact(&mut block).map_err(|_| unreadable())?;
        for byte in block {
            if byte != b'\n' {
                line.push(byte);
                continue;
            }
            numbers.push(decimal(&std::mem::take(&mut line)).ok_or_else(unreadable)?);
            if numbers[0].checked_mul(2) == Some(numbers.len() as u64 - 1) {
                return Ok(numbers.split_off(1));
            }
        }
    }
}

impl<R: Read> Read for Filled<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stretches.pop_if(|next| next.end == self.position);
        let next = self.stretches.last().cloned().unwrap_or(self.size..self.size);
        let is_hole = self.position < next.start;
        let left = if is_hole { next.start } else { next.end } - self.position;
        let length = left.min(buffer.len() as u64) as usize;
        if is_hole {
            buffer[..length].fill(0);
        } else {
            self.data.read_exact(&mut buffer[..length])?;
        }
        self.position += length as u64;
        Ok(length)
    }
}
