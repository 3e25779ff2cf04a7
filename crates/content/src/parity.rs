//! Parity among a pack's records, so that a node which has the only copy of a blob loses nothing to a bad sector.
//!
//! A *stripe* is a run of whole records. It ends with the one that takes it to 64 KiB, or at a flush. Its *seal* follows:
//!
//! ```text
//! records | label | parity 4096 | label
//! label:  magic 4 | stripe's start 4 | stripe's end 4 | its crc 4 | parity's crc 4 | crc 4
//! ```
//!
//! Each byte of the parity is the XOR of the stripe's bytes that have the same place in their sectors. **So no sector holds both
//! a byte and its parity, or both labels,** and nothing needs padding. A seal is no record, and whoever looks for records steps over it.

use std::ops::Range;

use bytes::Bytes;

use crate::Blob;
use crate::disk::SECTOR_BYTES;
use crate::record::{self, Location, Position};

const MAGIC: [u8; 4] = *b"\xb1Hp\x01";
const SECTOR: usize = SECTOR_BYTES as usize;
const LABEL_BYTES: usize = 24;
const STRIPE_BYTES: u32 = 64 << 10;

/// What a flush adds to a pack that has parity, at the most.
pub const SEAL_BYTES: u32 = (SECTOR + 2 * LABEL_BYTES) as u32;

/// No stripe is longer, with its seal.
pub const REACH_BYTES: u32 = STRIPE_BYTES + record::MAX_BYTES + SEAL_BYTES;

/// The most that so many bytes of records take with their seals, if no flush comes between them.
pub fn with_seals(bytes: u64) -> u64 {
    bytes + bytes.div_ceil(STRIPE_BYTES.into()) * u64::from(SEAL_BYTES)
}

/// How many bytes of records surely fit in `room` with their seals.
pub fn without_seals(room: u64) -> u64 {
    room.saturating_sub(room.div_ceil((STRIPE_BYTES + SEAL_BYTES).into()) * u64::from(SEAL_BYTES))
}

/// The stripe that is being written.
#[derive(Clone)]
pub struct OpenStripe {
    start: Position,
    end: u32,
    sum: crc32fast::Hasher,
    /// By the place in a sector.
    parity: Box<[u8; SECTOR]>,
}

impl OpenStripe {
    pub fn new(start: Position) -> Self {
        Self { start, end: start.offset, sum: crc32fast::Hasher::new(), parity: Box::new([0; SECTOR]) }
    }

    pub fn add(&mut self, bytes: &[u8]) {
        self.sum.update(bytes);
        fold(&mut self.parity, self.end, bytes);
        self.end += bytes.len() as u32;
    }

    pub fn is_full(&self) -> bool {
        self.end - self.start.offset >= STRIPE_BYTES
    }

    /// What must follow it, as it is now.
    pub fn seal(&self) -> Vec<u8> {
        let mut parity = *self.parity;
        parity.rotate_left((self.end as usize + LABEL_BYTES) % SECTOR);
        let fields = [self.start.offset, self.end, self.sum.clone().finalize(), crc32fast::hash(&parity)];
        let mut label = [&MAGIC, fields.map(u32::to_le_bytes).as_flattened()].concat();
        label.extend(checksum(self.start, &label).to_le_bytes());
        [&label[..], &parity, &label].concat()
    }
}

/// XORs `bytes`, which lie at `offset` in their pack, into `parity`.
fn fold(parity: &mut [u8; SECTOR], offset: u32, bytes: &[u8]) {
    let place = offset as usize % SECTOR;
    let (first, rest) = bytes.split_at(bytes.len().min(SECTOR - place));
    xor(&mut parity[place..], first);
    rest.chunks(SECTOR).for_each(|sector| xor(parity, sector));
}

fn xor(into: &mut [u8], from: &[u8]) {
    into.iter_mut().zip(from).for_each(|(into, from)| *into ^= from);
}

fn checksum(within: Position, label: &[u8]) -> u32 {
    crc32fast::hash(&[&within.pack.0.to_le_bytes(), label].concat())
}

/// A seal of which at least one label can be read.
pub struct Seal {
    stripe: Range<u32>,
    sum: u32,
    /// Nothing of the seal itself is damaged.
    pub is_sound: bool,
}

impl Seal {
    /// All that have a label in `bytes`, which were read from `at`.
    pub fn all_in(bytes: &[u8], at: Position) -> Vec<Self> {
        let found = memchr::memmem::find_iter(bytes, &MAGIC).filter_map(|index| Self::read(bytes, at, index));
        let mut seals = Vec::from_iter(found);
        seals.dedup_by_key(|seal| seal.stripe.clone());
        seals
    }

    fn read(bytes: &[u8], at: Position, index: usize) -> Option<Self> {
        let label = bytes[index..].get(..LABEL_BYTES)?;
        let [start, end, sum, parity_sum, own_sum] =
            [1, 2, 3, 4, 5].map(|field| u32::from_le_bytes(label.as_chunks().0[field]));
        // Its place is checked too, so that nobody is misled by a pack that was saved as a file.
        let lead = (at.offset as usize + index).checked_sub(end as usize)?;
        let is_label = [0, LABEL_BYTES + SECTOR].contains(&lead)
            && start < end
            && own_sum == checksum(at, &label[..LABEL_BYTES - 4]);
        let rest = bytes[index + LABEL_BYTES..].get(..SECTOR + LABEL_BYTES).filter(|_| lead == 0);
        let is_sound = |rest: &[u8]| rest.ends_with(label) && crc32fast::hash(&rest[..SECTOR]) == parity_sum;
        is_label.then(|| Self { stripe: start..end, sum, is_sound: rest.is_some_and(is_sound) })
    }

    /// Where it lies in its pack.
    pub fn place(&self) -> Range<u32> {
        self.stripe.end..self.stripe.end.saturating_add(SEAL_BYTES)
    }

    /// Where it and its stripe lie, if `bytes`, which were read from `at`, show no flaw in the stripe.
    pub fn guarded(&self, bytes: &[u8], at: Position) -> Option<Range<u32>> {
        let within = |start: u32| bytes.get(start as usize..(self.stripe.end - at.offset) as usize);
        let stripe = self.stripe.start.checked_sub(at.offset).and_then(within);
        stripe.is_none_or(|it| crc32fast::hash(it) == self.sum).then(|| self.stripe.start..self.place().end)
    }

    /// Its stripe as it was written, if that or the seal is damaged, `bytes` has them, and they can be mended.
    pub fn mend(&self, bytes: &[u8], at: Position) -> Option<FrailStripe> {
        let from_start = bytes.get(self.stripe.start.checked_sub(at.offset)? as usize..)?;
        let (stripe, seal) = from_start.split_at_checked(self.stripe.len())?;
        let start = Position { offset: self.stripe.start, ..at };
        if crc32fast::hash(stripe) == self.sum {
            return (!self.is_sound).then(|| FrailStripe {
                start,
                bytes: Bytes::copy_from_slice(stripe),
                has_lost_bytes: true,
            });
        }
        let mut error = [0; SECTOR];
        fold(&mut error, start.offset, stripe);
        fold(&mut error, self.stripe.end + LABEL_BYTES as u32, seal.get(LABEL_BYTES..LABEL_BYTES + SECTOR)?);
        // Nothing says which sector is the bad one, so each is tried.
        let (mut stripe, mut from) = (stripe.to_vec(), 0);
        while from < stripe.len() {
            let error = &error[(start.offset as usize + from) % SECTOR..];
            let sector = from..stripe.len().min(from + error.len());
            let error = &error[..sector.len()];
            xor(&mut stripe[sector.clone()], error);
            if crc32fast::hash(&stripe) == self.sum {
                return Some(FrailStripe { start, bytes: stripe.into(), has_lost_bytes: true });
            }
            xor(&mut stripe[sector.clone()], error);
            from = sector.end;
        }
        None
    }
}

/// The right bytes of a stripe that could not stand another bad sector.
#[derive(Clone)]
pub struct FrailStripe {
    pub start: Position,
    /// Otherwise it only lacks parity.
    pub has_lost_bytes: bool,
    bytes: Bytes,
}

impl FrailStripe {
    /// Those that touch `stretch`. `bytes` were read from `at`, and have what there is [within its reach](reach).
    pub fn all_in(bytes: &[u8], at: Position, stretch: &Range<u32>) -> Vec<Self> {
        let touches = |seal: &&Seal| seal.stripe.start < stretch.end && stretch.start < seal.place().end;
        Seal::all_in(bytes, at).iter().filter(touches).filter_map(|seal| seal.mend(bytes, at)).collect()
    }

    /// For a stretch that has no seal, or one that does not fit it.
    pub fn unguarded(start: Position, bytes: &[u8]) -> Self {
        Self { start, bytes: Bytes::copy_from_slice(bytes), has_lost_bytes: false }
    }

    pub fn records(&self) -> impl Iterator<Item = (Location, Blob)> + use<> {
        record::scan(self.bytes.clone(), self.start)
    }
}

/// Where the stripes that touch `stretch` can lie.
pub fn reach(stretch: &Range<u32>) -> Range<u32> {
    stretch.start.saturating_sub(REACH_BYTES)..stretch.end.saturating_add(REACH_BYTES)
}

/// The parts of `whole` that none of `parts` covers.
pub fn gaps(whole: Range<u32>, mut parts: Vec<Range<u32>>) -> Vec<Range<u32>> {
    parts.sort_unstable_by_key(|part| part.start);
    let (mut gaps, mut offset) = (Vec::new(), whole.start);
    for part in parts.into_iter().chain(std::iter::once(whole.end..whole.end)) {
        if offset < part.start.min(whole.end) {
            gaps.push(offset..part.start.min(whole.end));
        }
        offset = offset.max(part.end);
    }
    gaps
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::{Options, Store};

    #[test]
    fn records_that_a_power_cut_left_without_their_seal_get_one() {
        let dir = tempfile::tempdir().unwrap();
        let open = || {
            let store = Store::open(dir.path(), Options { cache_bytes: 0, ..Options::default() }).unwrap();
            store.keep_parity(true);
            store
        };
        let pack = |number: u32| {
            fs::File::options().write(true).open(dir.path().join(format!("packs/{number:010}.pack"))).unwrap()
        };
        let content = open().save(b"hull").unwrap().content;
        pack(1).set_len(pack(1).metadata().unwrap().len() - u64::from(SEAL_BYTES)).unwrap();

        let store = open();
        store.store_frail().unwrap();
        [1, 2].into_iter().for_each(|number| pack(number).write_all_at(&[0; SECTOR], 0).unwrap());
        assert_eq!(store.read(content, 0, 4).unwrap(), b"hull"[..]);
    }
}
