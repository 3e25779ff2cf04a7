//! Saying what some bytes are, to someone who has similar ones.
//!
//! The new bytes in a delta are left uncompressed, so that a link can compress them together with
//! those of other files. That is why this is not zstd's own patch format; `journal/deltas.md` has
//! the figures for both.

use std::ops::Range;

use memchr::memmem;
use serde::{Deserialize, Serialize};

use crate::MAX_BLOB_BYTES;

/// The old bytes are indexed by a word at every `STRIDE`th offset.
const WORD_BYTES: usize = 8;
const STRIDE: usize = 4;

/// A shorter match costs more to describe than to compress. One that carries on where the last
/// ended, as after an overwrite, has no jump to describe.
const MIN_MATCH_BYTES: usize = 40;
const MIN_ALIGNED_MATCH_BYTES: usize = 8;

/// How many places with the same word are tried.
const MAX_CANDIDATES: usize = 16;

/// In haste, bytes are compared this many at a time, and looked for elsewhere only by samples of that length.
const BLOCK_BYTES: usize = 32;
const SAMPLE_EVERY_BYTES: usize = 4 << 10;
const SAMPLES_FOR_ALIGNING: usize = 16;

/// A blob's bytes, as pieces of old bytes with new ones between them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    steps: Vec<Step>,
    /// What the steps insert, followed by whatever comes after the last.
    pub new: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Step {
    insert: u32,
    /// Where to copy from, counting from where the old bytes would be if the insert overwrote them.
    jump: i32,
    copy: u32,
}

/// Where each word of the old bytes occurs: chains from a hash table, with offsets counted from 1.
struct Words {
    heads: Vec<u32>,
    earlier: Vec<u32>,
}

impl Words {
    fn index(old: &[u8]) -> Self {
        let count = old.len().saturating_sub(WORD_BYTES - 1).div_ceil(STRIDE);
        let mut words = Self { heads: vec![0; (2 * count).next_power_of_two()], earlier: Vec::new() };
        for number in 0..count {
            let slot = words.slot(&old[number * STRIDE..]);
            words.earlier.push(std::mem::replace(&mut words.heads[slot], number as u32 + 1));
        }
        words
    }

    fn slot(&self, bytes: &[u8]) -> usize {
        let word = u64::from_le_bytes(*bytes.first_chunk().expect("a whole word is left"));
        (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as usize & (self.heads.len() - 1)
    }

    fn candidates(&self, bytes: &[u8]) -> impl Iterator<Item = usize> {
        let number = |link: u32| (link as usize).checked_sub(1);
        std::iter::successors(number(self.heads[self.slot(bytes)]), move |&at| number(self.earlier[at]))
            .take(MAX_CANDIDATES)
            .map(|number| number * STRIDE)
    }
}

fn common<'a>(a: impl Iterator<Item = &'a u8>, b: impl Iterator<Item = &'a u8>) -> usize {
    a.zip(b).take_while(|(a, b)| a == b).count()
}

/// How many bytes the two begin with.
fn common_start(a: &[u8], b: &[u8]) -> usize {
    let blocks = a.as_chunks::<BLOCK_BYTES>().0.iter().zip(b.as_chunks::<BLOCK_BYTES>().0);
    let same = blocks.take_while(|(a, b)| a == b).count() * BLOCK_BYTES;
    same + common(a[same..].iter(), b[same..].iter())
}

/// Where the block of `new` at `at` is in `old`.
fn find_block(old: &[u8], new: &[u8], at: usize) -> Option<usize> {
    memmem::find(old, new.get(at..at + BLOCK_BYTES)?)
}

impl Delta {
    /// Describes `new` as `old` with some bytes overwritten, which needs no index. `None` if samples show
    /// that bytes have moved, or there are too few to be worth the haste. The receiver's old bytes have
    /// `skipped` more at their start.
    pub(crate) fn in_place(skipped: usize, old: &[u8], new: &[u8]) -> Option<Self> {
        if new.len() < 2 * SAMPLE_EVERY_BYTES {
            return None;
        }
        let mut samples = (0..new.len()).step_by(new.len() / SAMPLES_FOR_ALIGNING);
        let Some((at, from)) = samples.find_map(|at| Some((at, find_block(old, new, at)?))) else {
            return Some(Self { steps: Vec::new(), new: new.to_vec() });
        };
        let (mut at, shift) = (at.saturating_sub(from), from as isize - at as isize);
        let (mut delta, mut done) = (Self::default(), 0);
        let is_new = |bytes: &[u8]| {
            let first = (bytes.len() / 2).min(SAMPLE_EVERY_BYTES / 2);
            (first..bytes.len()).step_by(SAMPLE_EVERY_BYTES).all(|at| find_block(old, bytes, at).is_none())
        };
        while let from = at.wrapping_add_signed(shift)
            && let Some((was, is)) = old.get(from..from + BLOCK_BYTES).zip(new.get(at..at + BLOCK_BYTES))
        {
            if was != is {
                at += BLOCK_BYTES;
                continue;
            }
            let behind = common(old[..from].iter().rev(), new[done..at].iter().rev());
            let (inserted, ahead) = (&new[done..at - behind], common_start(&old[from..], &new[at..]));
            if !is_new(inserted) {
                return None;
            }
            let jump = if delta.steps.is_empty() { shift as i32 + skipped as i32 } else { 0 };
            delta.steps.push(Step { insert: inserted.len() as u32, jump, copy: (behind + ahead) as u32 });
            delta.new.extend_from_slice(inserted);
            at += ahead;
            done = at;
        }
        delta.new.extend_from_slice(&new[done..]);
        is_new(&new[done..]).then_some(delta)
    }

    /// Describes `new` by way of `old`.
    pub(crate) fn between(old: &[u8], new: &[u8]) -> Self {
        let words = Words::index(old);
        let mut delta = Self::default();
        // How far each side has been described, and the byte that a match is being sought for.
        let (mut old_done, mut new_done, mut at) = (0, 0, 0);
        while at + WORD_BYTES <= new.len() && !old.is_empty() {
            let aligned = old_done + (at - new_done);
            let try_at = |from: usize| {
                let ahead = common_start(old.get(from..)?, &new[at..]);
                if ahead < WORD_BYTES {
                    return None;
                }
                let behind = common(old[..from].iter().rev(), new[new_done..at].iter().rev());
                let least = if from == aligned { MIN_ALIGNED_MATCH_BYTES } else { MIN_MATCH_BYTES };
                Some(((ahead + behind).checked_sub(least)?, from, behind, ahead))
            };
            let best = words.candidates(&new[at..]).chain([aligned]).filter_map(try_at).max();
            let Some((_, from, behind, ahead)) = best else {
                at += 1;
                continue;
            };
            let inserted = &new[new_done..at - behind];
            let jump = from as i32 - aligned as i32;
            delta.steps.push(Step { insert: inserted.len() as u32, jump, copy: (behind + ahead) as u32 });
            delta.new.extend_from_slice(inserted);
            at += ahead;
            (old_done, new_done) = (from + ahead, at);
        }
        delta.new.extend_from_slice(&new[new_done..]);
        delta
    }

    /// The bytes that it describes, or `None` if it is malformed. `copy` appends a range of the old bytes, or fails.
    pub(crate) fn apply_with(
        &self,
        mut copy: impl FnMut(Range<usize>, &mut Vec<u8>) -> Option<()>,
    ) -> Option<Vec<u8>> {
        let mut bytes = Vec::with_capacity(self.plain_bytes());
        let (mut new, mut old_done) = (self.new.as_slice(), 0_usize);
        for step in &self.steps {
            let (inserted, rest) = new.split_at_checked(step.insert as usize)?;
            let from = (old_done + inserted.len()).checked_add_signed(step.jump as isize)?;
            (new, old_done) = (rest, from + step.copy as usize);
            bytes.extend_from_slice(inserted);
            if bytes.len() + step.copy as usize > MAX_BLOB_BYTES {
                return None;
            }
            copy(from..old_done, &mut bytes)?;
        }
        bytes.extend_from_slice(new);
        (bytes.len() <= MAX_BLOB_BYTES).then_some(bytes)
    }

    pub(crate) fn apply(&self, old: &[u8]) -> Option<Vec<u8>> {
        self.apply_with(|range, bytes| old.get(range).map(|old| bytes.extend_from_slice(old)))
    }

    /// Whether it needs any old bytes.
    pub(crate) fn copies(&self) -> bool {
        !self.steps.is_empty()
    }

    /// How many bytes it describes, if it is not malformed.
    pub fn plain_bytes(&self) -> usize {
        let copied = self.steps.iter().map(|step| step.copy as usize);
        copied.fold(self.new.len(), usize::saturating_add).min(MAX_BLOB_BYTES)
    }

    /// About how long it is before compression.
    pub fn size_bytes(&self) -> usize {
        self.new.len() + 6 * self.steps.len()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn a_delta_costs_about_the_edits_and_gives_the_bytes_back() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for round in 0..300 {
            let alphabet = [2, 26, 255][round % 3];
            let old: Vec<u8> =
                (0..random.random_range(0..20_000)).map(|_| random.random_range(0..alphabet)).collect();
            let (mut new, mut inserted) = (old.clone(), 0);
            for _ in 0..5 {
                let start = random.random_range(0..=new.len());
                let end = new.len().min(start + random.random_range(0..300));
                let length = random.random_range(0..300);
                new.splice(start..end, (0..length).map(|_| random.random()));
                inserted += length;
            }
            let delta = Delta::between(&old, &new);
            assert_eq!(delta.apply(&old).unwrap(), new);
            assert!(alphabet == 2 || delta.size_bytes() <= inserted + 150, "round {round}");
        }
    }

    #[test]
    fn haste_finds_overwrites_and_leaves_moved_bytes_to_the_index() {
        let mut random = ChaCha8Rng::seed_from_u64(2);
        for round in 0..300 {
            let alphabet = [1, 2, 255][round % 3];
            let old: Vec<u8> = (0..60_000).map(|_| random.random_range(0..alphabet)).collect();
            let before = random.random_range(0..2000) * (round % 2);
            let mut new: Vec<u8> = (0..before).map(|_| random.random()).collect();
            new.extend(
                &old[random.random_range(0..9000) * (1 - round % 2)..random.random_range(40_000..=60_000)],
            );
            for _ in 0..3 {
                let start = random.random_range(0..new.len() - 3000);
                random.fill(&mut new[start..start + 3000]);
            }
            let delta = Delta::in_place(0, &old, &new);
            assert!(delta.as_ref().is_none_or(|delta| delta.apply(&old).unwrap() == new), "round {round}");
            if alphabet == 255 {
                assert!(delta.unwrap().size_bytes() <= before + 9200, "round {round}");
                assert_eq!(Delta::in_place(0, &old, &[&old[..30_000], &old[30_001..]].concat()), None);
                assert!(!Delta::in_place(0, &[], &new).unwrap().copies());
            }
        }
    }

    #[test]
    fn a_hostile_delta_is_refused() {
        let step = |insert, jump, copy| Step { insert, jump, copy };
        let old = [0; 1000];
        for steps in [vec![step(1, 0, 0)], vec![step(0, -1, 1)], vec![step(0, i32::MAX, u32::MAX)]] {
            assert_eq!(Delta { steps, new: Vec::new() }.apply(&old), None);
        }
        let bomb = [vec![step(0, 0, 1000)], vec![step(0, -1000, 1000); 1000]].concat();
        assert_eq!(Delta { steps: bomb, new: Vec::new() }.apply(&old), None);
    }
}
