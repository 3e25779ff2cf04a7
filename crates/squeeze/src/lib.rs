//! Compresses a text against an older one, harder than zstd can, for links on which bytes are dearer than time.
//!
//! Long repeats are [copied](copies). Every other bit is [predicted](model) and [coded](coder), which takes as long
//! to undo as to do. Both directions go through the same code, so they cannot disagree. For example, where an edit
//! has moved a point, the copy stops at its coordinates, and the old ones still predict their leading bytes.

mod coder;
mod copies;
mod model;
mod stream;

use coder::{Coder, Numbers, Reader, Writer};
use copies::{Finder, Repeat};
use model::{Matter, Model};
pub use stream::{Restorer, Squeezer};

/// Changes whenever the bytes do. Sites whose versions differ must exchange something else.
pub const VERSION: u8 = 1;

/// The most bytes that are predicted in one step.
const STEP_BYTES: usize = 64 << 10;

/// How many distances are remembered. One more symbol stands for a new one.
const RECENT: usize = 15;

const ODD: u64 = 0x9e37_79b9_7f4a_7c15;

/// Compresses `text[start..]`, for somebody who has the rest. `None` as soon as `may_go_on` says no, or for 4 GiB or more.
pub fn squeeze(text: &[u8], start: usize, may_go_on: impl Fn() -> bool) -> Option<Vec<u8>> {
    u32::try_from(text.len()).ok()?;
    let mut coder = Writer::new();
    let mut memory =
        Memory::new(Matter::Revision, &text[..start], Numbers::new().code(&mut coder, text.len() - start));
    memory.write(&mut coder, &mut Finder::new(text.len()), text, start, may_go_on)?;
    Some(coder.finish())
}

/// Appends to `text` what was squeezed after it. `None` if that is malformed, or longer than `most_bytes`.
pub fn restore(squeezed: &[u8], text: &mut Vec<u8>, most_bytes: usize) -> Option<()> {
    let mut coder = Reader::new(squeezed)?;
    let bytes = Some(Numbers::new().code(&mut coder, 0)).filter(|&bytes| bytes <= most_bytes)?;
    text.reserve_exact(bytes);
    Memory::new(Matter::Revision, text, bytes).read(&mut coder, text, bytes)
}

/// What both ends have learnt of one text.
struct Memory {
    model: Model,
    steps: Box<Steps>,
}

impl Memory {
    fn new(matter: Matter, old: &[u8], new_bytes: usize) -> Self {
        Self { model: Model::new(matter, old, new_bytes), steps: Steps::new(old.len()) }
    }

    fn write(
        &mut self,
        coder: &mut Writer,
        finder: &mut Finder,
        text: &[u8],
        mut at: usize,
        may_go_on: impl Fn() -> bool,
    ) -> Option<()> {
        let Self { model, steps } = self;
        while at < text.len() {
            may_go_on().then_some(())?;
            let until = text.len().min(at + STEP_BYTES);
            let repeat = finder.next(text, at, until, &steps.recent);
            let repeat = repeat.unwrap_or(Repeat { start: until, ..Repeat::default() });
            steps.code(coder, at, repeat);
            for at in at..repeat.start {
                model.code(coder, &text[..at], text[at]);
            }
            at = repeat.start + repeat.length;
            if repeat.length > 0 {
                model.handle_copy(&text[..at], repeat.length, repeat.distance);
            }
        }
        Some(())
    }

    /// Appends so many `bytes` to `text`.
    fn read(&mut self, coder: &mut Reader, text: &mut Vec<u8>, bytes: usize) -> Option<()> {
        let (Self { model, steps }, end) = (self, text.len() + bytes);
        while text.len() < end {
            let Repeat { start, length, distance } = steps.code(coder, text.len(), Repeat::default());
            let is_sound =
                (text.len() + 1..=end).contains(&(start + length)) && start <= text.len() + STEP_BYTES;
            (is_sound && !coder.has_run_out).then_some(())?;
            while text.len() < start {
                text.push(model.code(coder, text, 0));
            }
            if length > 0 {
                let from = start.checked_sub(distance).filter(|_| distance > 0)?;
                while text.len() < start + length {
                    text.extend_from_within(from..text.len().min(from + start + length - text.len()));
                }
                model.handle_copy(text, length, distance);
            }
        }
        (!coder.has_run_out).then_some(())
    }
}

/// Codes how many bytes are predicted, and which are then copied.
struct Steps {
    /// The latest first.
    recent: [usize; RECENT],
    last_rank: usize,
    ranks: [[u16; RECENT + 1]; RECENT + 1],
    gaps: [Numbers; 3],
    lengths: [Numbers; 3],
    distances: Numbers,
}

impl Steps {
    fn new(old_bytes: usize) -> Box<Self> {
        let [gaps, lengths] = [(); 2].map(|()| std::array::from_fn(|_| Numbers::new()));
        let (ranks, distances) = ([[1 << 15; RECENT + 1]; RECENT + 1], Numbers::new());
        Box::new(Self { recent: [old_bytes; RECENT], last_rank: 0, ranks, gaps, lengths, distances })
    }

    fn code(&mut self, coder: &mut impl Coder, at: usize, repeat: Repeat) -> Repeat {
        let rank =
            self.recent.iter().position(|&it| it == repeat.distance || repeat.length == 0).unwrap_or(RECENT);
        let rank = coder::symbol(coder, &mut self.ranks[self.last_rank], 4, rank);
        let distance =
            self.recent.get(rank).copied().unwrap_or_else(|| self.distances.code(coder, repeat.distance));
        self.recent[..=rank.min(RECENT - 1)].rotate_right(1);
        (self.recent[0], self.last_rank) = (distance, rank);
        let kind = usize::from(rank > 0) + usize::from(rank == RECENT);
        let start = at + self.gaps[kind].code(coder, repeat.start.saturating_sub(at));
        Repeat { start, length: self.lengths[kind].code(coder, repeat.length), distance }
    }
}

/// The eight bytes before `end`, with the last as the highest. Nothing near the start.
#[inline]
fn word_before(text: &[u8], end: usize) -> u64 {
    text[..end].last_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes))
}

/// How many bytes the two have in common at their starts.
#[inline]
fn common_length(one: &[u8], other: &[u8]) -> usize {
    let mut length = 0;
    for (one, other) in one.as_chunks().0.iter().zip(other.as_chunks().0) {
        match u64::from_le_bytes(*one) ^ u64::from_le_bytes(*other) {
            0 => length += 8,
            difference => return length + difference.trailing_zeros() as usize / 8,
        }
    }
    length + one[length..].iter().zip(&other[length..]).take_while(|(one, other)| one == other).count()
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Points along a curve, and then the same with some of them moved. Also where the second version starts.
    fn versions(points: usize) -> (Vec<u8>, usize) {
        let (mut random, mut place) = (ChaCha8Rng::seed_from_u64(1), 0u64);
        let point = |number| {
            place += random.random_range(0..300u64);
            [format!("point {number} ").as_bytes(), &place.to_le_bytes()].concat()
        };
        let old = Vec::from_iter((0..points).flat_map(point));
        let new = old.chunks(1000).flat_map(|part| [&part[3..], b"moved"].concat());
        (old.iter().copied().chain(new).collect(), old.len())
    }

    fn round_trip(text: &[u8], start: usize) -> Vec<u8> {
        let (squeezed, mut restored) = (squeeze(text, start, || true).unwrap(), text[..start].to_vec());
        restore(&squeezed, &mut restored, text.len() - start).unwrap();
        assert!(restored == text);
        squeezed
    }

    #[test]
    fn it_beats_zstd_and_an_edit_costs_little() {
        let (text, start) = versions(10_000);
        let zstd = zstd::bulk::compress(&text[..start], 19).unwrap();
        assert!(round_trip(&text[..start], 0).len() < zstd.len() * 9 / 10);
        assert!(round_trip(&text, start).len() < start / 100);
    }

    /// If this changes, so must `VERSION`.
    #[test]
    fn the_bytes_are_those_of_this_version() {
        let hash = blake3::hash(&round_trip(&versions(1000).0, 5000));
        assert_eq!((VERSION, &hash.to_hex()[..16]), (1, "ed63b09b371d8680"));
    }

    #[test]
    fn any_text_comes_back() {
        let mut random = ChaCha8Rng::seed_from_u64(2);
        for length in (0..200).chain([STEP_BYTES, 3 * STEP_BYTES + 1]) {
            let letters = [0, 1, 255][length % 3];
            let text = Vec::from_iter((0..length).map(|_| random.random_range(0..=letters)));
            round_trip(&text, random.random_range(0..=length));
            round_trip(&text.repeat(3), 0);
        }
    }

    #[test]
    fn damage_neither_panics_nor_swells() {
        let ((text, start), mut random) = (versions(200), ChaCha8Rng::seed_from_u64(3));
        let sound = round_trip(&text, start - 100);
        for _ in 0..1000 {
            let (mut squeezed, mut restored) = (sound.clone(), text[..start - 100].to_vec());
            squeezed[random.random_range(0..sound.len())] = random.random();
            squeezed.truncate(random.random_range(0..2 * sound.len()));
            restore(&squeezed, &mut restored, 10_000);
            assert!(restored.len() <= start + 10_000);
        }
        assert_eq!(squeeze(&text, start, || false), None);
    }
}
