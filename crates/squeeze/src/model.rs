//! Predicts each bit of the bytes that are not copied, by mixing what several contexts have seen.
//!
//! Only sums, products and quotients of `f32` are used, which are the same on every machine.

use std::sync::LazyLock;

use crate::coder::{Coder, learn};
use crate::{ODD, word_before};

const CONTEXTS: usize = 6;
const INPUTS: usize = CONTEXTS + 2;

/// 8 MiB each. Four times the slots gained 0.2%.
const MAX_SLOTS: usize = 1 << 18;
const MAX_PLACES: usize = 1 << 21;

const LEARNING_RATE: f32 = 0.012;

/// Nothing is learnt from a bit whose chance was this near, in 65,536ths. That is quicker, and also gains 1%.
const NEAR_ENOUGH: i32 = 600;

/// A check, and the chances for the 15 ways into half a byte.
#[derive(Clone, Copy)]
#[repr(align(32))]
struct Slot([u16; 16]);

/// Between a chance and the logarithm of its odds, which is what is mixed.
struct Curves {
    odds: [f32; 4096],
    chances: [u16; 4096],
}

/// Of the table of chances, for each unit of that logarithm.
const STEPS: f32 = 192.0;

static CURVES: LazyLock<Curves> = LazyLock::new(|| {
    let chances = std::array::from_fn(|step| {
        // `exp` may differ between machines.
        let power = (0..20)
            .fold(1.0 + (2047.5 - step as f64) / f64::from(STEPS) / f64::from(1 << 20), |it, _| it * it);
        (65536.0 / (1.0 + power)) as u16
    });
    let odds =
        |chance| (chances.partition_point(|&it| usize::from(it) < chance * 16 + 8) as f32 - 2048.0) / STEPS;
    Curves { odds: std::array::from_fn(odds), chances }
});

/// An earlier place whose bytes may come again.
#[derive(Clone, Copy, Default)]
struct Echo {
    distance: usize,
    /// A bit for each of the last bytes, set if it was wrong.
    misses: u32,
}

impl Echo {
    const STATES: usize = 64;

    fn byte(self, text: &[u8]) -> u8 {
        text.get(text.len().wrapping_sub(self.distance)).copied().unwrap_or(0)
    }

    fn run(self) -> u32 {
        self.misses.trailing_zeros()
    }

    /// For how long it has been right, and how often wrong, each from 0 to 7.
    fn state(self) -> usize {
        let grade = |count: u32| {
            if count < 8 { [0, 1, 2, 3, 3, 4, 4, 4][count as usize] } else { 7.min(4 + count as usize / 8) }
        };
        grade(self.run()) * 8 + grade(self.misses.count_ones())
    }
}

/// The sum of two sets of weights is used, and both learn.
struct Mixer {
    /// By which contexts have been seen before, and the echoes' votes.
    by_contexts: [[f32; INPUTS]; 9 << CONTEXTS],
    /// By the first echo's run, the bit's place, and the votes.
    by_run: [[f32; INPUTS]; 8 * 8 * 9],
}

/// What the text is expected to be.
#[derive(Clone, Copy)]
pub enum Matter {
    /// A new version after an old one, with small changes throughout.
    Revision,
    /// What was new in many files.
    Cuttings,
}

/// The word or number that `bytes` end in, whatever its case, and their pattern of letters, digits and the rest.
#[inline]
fn word_and_pattern(bytes: u64) -> [u64; 2] {
    const KINDS: [u8; 256] = {
        let (mut kinds, mut byte) = ([0; 256], 0u8);
        while byte < u8::MAX {
            byte += 1;
            kinds[byte as usize] = match byte {
                b'0'..=b'9' => b'0',
                b'a'..=b'z' | b'A'..=b'Z' => b'1',
                other => other,
            };
        }
        kinds
    };
    const EACH: u64 = u64::MAX / 255;
    let pattern = u64::from_le_bytes(bytes.to_le_bytes().map(|byte| KINDS[usize::from(byte)]));
    let length = ((pattern | EACH) ^ (EACH * u64::from(b'1'))).leading_zeros() / 8;
    [bytes.unbounded_shr(64 - 8 * length) | (EACH * 0x20), pattern].map(|it| it.wrapping_mul(ODD) >> 8)
}

pub struct Model {
    matter: Matter,
    slots: Vec<Slot>,
    /// Where each eight bytes were last seen.
    places: Vec<u32>,
    /// That of the last copy, and that of the last few bytes.
    echoes: [Echo; 2],
    /// How often an echo is right: by its state and the bit's place, the other's vote, and its own.
    trust: Box<[[[u16; 4]; 4]; 2 * Echo::STATES * 8]>,
    mixer: Box<Mixer>,
}

impl Model {
    pub fn new(matter: Matter, old: &[u8], new_bytes: usize) -> Self {
        let slots = (4 * new_bytes).next_power_of_two().min(MAX_SLOTS);
        let places = (old.len() + new_bytes).next_power_of_two().min(MAX_PLACES);
        let mut model = Self {
            matter,
            slots: vec![Slot([0; 16]); slots],
            places: vec![0; places],
            echoes: Default::default(),
            trust: Box::new([[[3 << 14; _]; _]; _]),
            mixer: Box::new(Mixer { by_contexts: [[0.3; _]; _], by_run: [[0.0; _]; _] }),
        };
        model.note(old, 0);
        model
    }

    fn place(&mut self, word: u64) -> &mut u32 {
        let row = (word.wrapping_mul(ODD) >> 40) as usize & (self.places.len() - 1);
        &mut self.places[row]
    }

    fn note(&mut self, text: &[u8], from: usize) {
        for end in (from..text.len()).step_by(2) {
            *self.place(word_before(text, end)) = end as u32;
        }
    }

    /// The last `length` bytes of `text` were copied.
    pub fn handle_copy(&mut self, text: &[u8], length: usize, distance: usize) {
        self.note(text, text.len() - length.min(32));
        self.echoes = [Echo { distance, misses: 0 }, Echo { distance: 0, misses: u32::MAX }];
    }

    /// Moves the second echo to where the last bytes were seen before, if that fits better.
    fn listen(&mut self, text: &[u8], word: u64) {
        let (place, run) =
            (std::mem::replace(self.place(word), text.len() as u32) as usize, self.echoes[1].run());
        if run < 8 && place > 0 {
            let same = |back| {
                let [there, here] =
                    [place, text.len()].map(|end| word_before(text, end.saturating_sub(back)));
                (there ^ here).leading_zeros() / 8
            };
            let found = if same(0) == 8 { 8 + same(8) } else { same(0) };
            if found > run.max(3) {
                self.echoes[1] = Echo { distance: text.len() - place, misses: u32::MAX << found };
            }
        }
    }

    /// The slot of each context for the half byte after `partial`, and a bit for each that had one already.
    #[inline]
    fn find_slots(&mut self, contexts: [u64; CONTEXTS], partial: usize) -> ([usize; CONTEXTS], usize) {
        let hashes: [u64; CONTEXTS] =
            std::array::from_fn(|n| (contexts[n] << 8 | (partial << 3 | n) as u64).wrapping_mul(ODD));
        let rows = hashes.map(|hash| (hash >> 42) as usize & (self.slots.len() - 1));
        // All are read before any is tested, so that their waits for memory overlap.
        let (checks, mut known) = (rows.map(|row| self.slots[row].0[0]), 0);
        for n in 0..CONTEXTS {
            let check = (hashes[n] >> 26) as u16 | 1;
            known = known << 1 | usize::from(checks[n] == check);
            if checks[n] != check {
                self.slots[rows[n]].0 = [1 << 15; 16];
                self.slots[rows[n]].0[0] = check;
            }
        }
        (rows, known)
    }

    /// Codes the byte that follows `text`.
    #[inline]
    pub fn code(&mut self, coder: &mut impl Coder, text: &[u8], byte: u8) -> u8 {
        let (word, curves) = (word_before(text, text.len()), &*CURVES);
        self.listen(text, word);
        let (expected, states) = (self.echoes.map(|echo| echo.byte(text)), self.echoes.map(Echo::state));
        let ([copied, heard], [copy_misses, misses]) =
            (expected.map(u64::from), self.echoes.map(|it| u64::from(it.misses)));
        let [fourth, sixth] = match self.matter {
            Matter::Revision => {
                [copied | heard << 8 | (copy_misses & 3) << 16 | (misses & 1) << 20, word >> 40 & 0xffff]
            }
            Matter::Cuttings => word_and_pattern(word),
        };
        // The fifth is the same byte of the numbers before, if they have four or eight.
        let contexts = [word >> 56, word >> 48, word >> 32, fourth, word & 0xff_0000_00ff, sixth];
        // The bits so far, after a one.
        let mut partial = 1;
        for half in [4, 0] {
            let ((rows, known), mut node) = (self.find_slots(contexts, partial), 1);
            for place in (half..half + 4).rev() {
                // 0 if it is wrong already, and otherwise 1 more than its bit.
                let vote = |bits: usize| usize::from(bits >> 1 == partial) * (1 + (bits & 1));
                let votes = expected.map(|byte| vote((usize::from(byte) | 256) >> place));
                let trusts = [states[0] * 8 + place, (Echo::STATES + states[1]) * 8 + place];
                let mut inputs = [0.0; INPUTS];
                for n in 0..CONTEXTS {
                    inputs[n] = curves.odds[usize::from(self.slots[rows[n]].0[node & 15] >> 4)];
                }
                for n in 0..2 {
                    let odds = curves.odds[usize::from(self.trust[trusts[n]][votes[1 - n]][votes[n]] >> 4)];
                    inputs[CONTEXTS + n] = odds * [0.0, -1.0, 1.0][votes[n]];
                }

                let both = votes[0] * 3 + votes[1];
                let one = &mut self.mixer.by_contexts[known * 9 + both];
                let other = &mut self.mixer.by_run[(states[0] / 8 * 8 + place) * 9 + both];
                let terms: [f32; INPUTS] = std::array::from_fn(|n| inputs[n] * (one[n] + other[n]));
                let terms: [f32; 4] = std::array::from_fn(|n| terms[n] + terms[n + 4]);
                let odds = (terms[0] + terms[2]) + (terms[1] + terms[3]);
                let chance = curves.chances[((odds * STEPS + 2048.0) as i32).clamp(0, 4095) as usize];
                let bit = coder.bit(byte >> place & 1 == 1, chance);

                let error = (i32::from(bit) << 16) - i32::from(chance);
                if error.abs() > NEAR_ENOUGH {
                    let steps = inputs.map(|input| input * (error as f32 * (LEARNING_RATE / 65536.0)));
                    for weights in [one, other] {
                        *weights = std::array::from_fn(|n| weights[n] + steps[n]);
                    }
                    rows.into_iter().for_each(|row| learn(&mut self.slots[row].0[node & 15], bit));
                }
                for n in 0..2 {
                    let trust = &mut self.trust[trusts[n]][votes[1 - n]][votes[n]];
                    let goal = i32::from(votes[n] == 1 + usize::from(bit)) * 0xffff;
                    *trust = (i32::from(*trust) + ((goal - i32::from(*trust)) >> 6)) as u16;
                }
                (node, partial) = (node << 1 | usize::from(bit), partial << 1 | usize::from(bit));
            }
        }
        for (echo, expected) in self.echoes.iter_mut().zip(expected) {
            echo.misses = echo.misses << 1 | u32::from(expected != partial as u8);
        }
        partial as u8
    }
}
