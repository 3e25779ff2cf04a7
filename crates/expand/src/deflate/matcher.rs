//! Predicts a deflate writer's next token, by searching as such writers do: along a chain of earlier places
//! that start alike. It is always told what the writer really chose, so one wrong guess does not lead to more.

use serde::{Deserialize, Serialize};

use super::blocks::{LITERAL, Token};
use crate::{common_length, limits};

pub const WINDOW: usize = 1 << 15;
const LONGEST: usize = 258;

/// How a writer searches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Habits {
    /// How many places it tries.
    pub tries: u16,
    /// It stops at a copy of this length.
    pub enough: u16,
    /// Under this length, it looks whether the next byte starts a longer copy.
    pub lazy: u16,
    /// From this length, it looks only a quarter as hard.
    pub good: u16,
    /// It does not remember the places inside a longer copy than this.
    pub remembered: u16,
    pub shortest: u16,
    /// How far back a copy of three bytes may start.
    pub triple_reach: u16,
    pub reach: u16,
    /// Whether places are chained by four bytes, rather than three.
    pub by_four: bool,
    /// The size of the hash of three bytes, at most 16.
    pub hash_bits: u8,
}

pub struct Matcher<'a> {
    habits: Habits,
    text: &'a [u8],
    pub at: usize,
    /// The latest place with each hash, and the one before each place. Place 0 stands for none.
    latest: Box<[u32; 1 << 16]>,
    earlier: Box<[u32; WINDOW]>,
    /// All places before this have been chained or passed over.
    chained: usize,
    /// The longer copy, for whose sake a literal was predicted.
    deferred: Option<(usize, Token)>,
    /// How many places it has tried.
    tried: usize,
}

impl<'a> Matcher<'a> {
    pub fn new(habits: Habits, text: &'a [u8], at: usize) -> Self {
        fn zeros<const N: usize>() -> Box<[u32; N]> {
            vec![0; N].try_into().expect("the lengths are equal")
        }
        Self { habits, text, at, latest: zeros(), earlier: zeros(), chained: 0, deferred: None, tried: 0 }
    }

    #[inline]
    fn chain_up_to(&mut self, end: usize) {
        let (shift, mask) = (self.habits.hash_bits.div_ceil(3), (1 << self.habits.hash_bits) - 1);
        for place in self.chained..end {
            let word = match self.text[place..] {
                [a, b, c, d, ..] => u32::from_be_bytes([a, b, c, d]),
                [a, b, c] => u32::from_be_bytes([a, b, c, 0]),
                _ => break,
            };
            let hash = if self.habits.by_four {
                word.swap_bytes().wrapping_mul(0x9e37_79b1) >> 16
            } else {
                (word >> 24 << (2 * shift) ^ (word >> 16 & 255) << shift ^ word >> 8 & 255) & mask
            };
            self.earlier[place % WINDOW] = std::mem::replace(&mut self.latest[hash as usize], place as u32);
        }
        self.chained = self.chained.max(end);
    }

    /// The distances to the places that are chained to `at`, nearest first.
    #[inline]
    fn distances(&self, at: usize) -> impl Iterator<Item = usize> {
        let (mut place, mut reach) = (at, usize::from(self.habits.reach));
        std::iter::from_fn(move || {
            let next = self.earlier[place % WINDOW] as usize;
            ((1..place).contains(&next) && at - next <= reach).then(|| {
                // Only the nearest place may lie at the very limit.
                reach = usize::from(self.habits.reach) - 1;
                place = next;
                at - next
            })
        })
    }

    /// The best copy at `at` that is longer than `beaten`.
    #[inline]
    fn search(&mut self, at: usize, beaten: u16, tries: u16) -> Token {
        self.chain_up_to(at + 1);
        let ahead = &self.text[at..self.text.len().min(at + LONGEST)];
        let (mut length, mut distance, enough) =
            (usize::from(beaten), 0, ahead.len().min(self.habits.enough.into()));
        if length >= ahead.len() {
            return LITERAL;
        }
        let (tries, mut tried) =
            ((limits::TRIES * (at + WINDOW)).saturating_sub(self.tried).min(tries.into()), 0);
        for back in self.distances(at).take(tries) {
            tried += 1;
            let there = &self.text[at - back..];
            if there[length - 1..=length] == ahead[length - 1..=length] {
                let common = common_length(there, ahead);
                if common > length {
                    (length, distance) = (common, back);
                    if length >= enough {
                        break;
                    }
                }
            }
        }
        self.tried += tried;
        let token = Token { length: length as u16, distance: distance as u16 };
        let is_poor =
            token.length < self.habits.shortest || length == 3 && token.distance > self.habits.triple_reach;
        if distance == 0 || is_poor { LITERAL } else { token }
    }

    #[inline]
    pub fn predict(&mut self) -> Token {
        let Habits { tries, lazy, good, .. } = self.habits;
        let token = match self.deferred.take() {
            Some((at, token)) if at == self.at => token,
            _ => self.search(self.at, 2, tries),
        };
        if token != LITERAL && token.length < lazy {
            let next =
                self.search(self.at + 1, token.length, if token.length < good { tries } else { tries / 4 });
            if next != LITERAL {
                self.deferred = Some((self.at + 1, next));
                return LITERAL;
            }
        }
        token
    }

    /// Moves past the token that the writer chose.
    #[inline]
    pub fn advance(&mut self, token: Token) {
        self.at += usize::from(token.length);
        if token.length > self.habits.remembered {
            self.chained = self.at;
        }
    }

    /// After [`predict`](Self::predict): the distances that it could have chosen.
    pub fn choices(&self) -> impl Iterator<Item = usize> {
        let triple = |at: usize| self.text.get(at..at + 3);
        self.distances(self.at).take(128).filter(move |back| triple(self.at - back) == triple(self.at))
    }

    /// How long a copy from this far back can be.
    pub fn longest(&self, distance: usize) -> Option<usize> {
        let ahead = &self.text[self.at..self.text.len().min(self.at + LONGEST)];
        Some(common_length(&self.text[self.at.checked_sub(distance)?..], ahead))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::deflate::writers::WRITERS;

    #[test]
    fn a_text_of_endless_chains_takes_limited_work() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let text: Vec<u8> = (0..40_000).map(|_| random.random_range(0..2)).collect();
        let keenest = WRITERS.iter().map(|writer| writer.0).max_by_key(|habits| (habits.tries, habits.lazy));
        let mut matcher = Matcher::new(keenest.unwrap(), &text, 0);
        for _ in &text {
            matcher.predict();
            matcher.advance(LITERAL);
        }
        assert!(matcher.tried <= limits::TRIES * (text.len() + WINDOW));
    }
}
