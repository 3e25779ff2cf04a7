//! Finds the long repeats, which are far quicker to copy than to predict.

use crate::{common_length, word_before};

/// Every so many places are remembered, by the bytes that follow them.
const STRIDE: usize = 8;
const KEY_BYTES: usize = 24;

/// A repeat must be longer than this to be copied, at a recent distance and at another.
const RECENT_COST_BYTES: usize = 16;
const FAR_COST_BYTES: usize = 32;

/// How many places with one key are remembered.
const WAYS: usize = 4;

#[derive(Clone, Copy, Default)]
pub struct Repeat {
    pub start: usize,
    pub length: usize,
    pub distance: usize,
}

pub struct Finder {
    places: Vec<[u32; WAYS]>,
    noted_until: usize,
}

impl Finder {
    /// For one text of about that length, which may grow from call to call.
    pub fn new(bytes: usize) -> Self {
        let rows = (bytes / STRIDE / WAYS).next_power_of_two().min(1 << 21);
        Self { places: vec![[0; WAYS]; rows], noted_until: 0 }
    }

    fn row(&self, text: &[u8], at: usize) -> usize {
        let mix =
            |hash: u64, end| (hash.rotate_left(23) ^ word_before(text, at + end)).wrapping_mul(crate::ODD);
        ([8, 16, KEY_BYTES].into_iter().fold(0, mix) >> 40) as usize & (self.places.len() - 1)
    }

    /// The first that begins in `from..until`. One at a `recent` distance costs less, and so may be shorter.
    pub fn next(&mut self, text: &[u8], from: usize, until: usize, recent: &[usize]) -> Option<Repeat> {
        let (mut best, mut until) = ((0, None), until.min(text.len().saturating_sub(KEY_BYTES)));
        let mut at = from;
        while at < until {
            while self.noted_until < at {
                let row = self.row(text, self.noted_until);
                let [first, second, third, _] = self.places[row];
                self.places[row] = [self.noted_until as u32, first, second, third];
                self.noted_until += STRIDE;
            }
            let found = self.places[self.row(text, at)].map(|place| (at - place as usize, FAR_COST_BYTES));
            let recent = recent
                .iter()
                .filter(|_| at.is_multiple_of(STRIDE))
                .map(|&distance| (distance, RECENT_COST_BYTES));
            for (distance, least) in recent.chain(found) {
                if !(1..=at).contains(&distance)
                    || word_before(text, at + 8) != word_before(text, at + 8 - distance)
                    || best.1.is_some_and(|it: Repeat| it.distance == distance)
                {
                    continue;
                }
                let before =
                    (from.max(distance)..at).rev().take_while(|&at| text[at] == text[at - distance]).count();
                let length = before + common_length(&text[at..], &text[at - distance..]);
                if length > least + best.0 {
                    best = (length - least, Some(Repeat { start: at - before, length, distance }));
                    // A better one may be remembered by a later place.
                    until = until.min(at + STRIDE);
                }
            }
            at += 1;
        }
        best.1
    }
}
