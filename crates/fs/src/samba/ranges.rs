//! A set of offsets in a file.
//!
//! Invariant: no two of its ranges touch.

use std::collections::BTreeMap;
use std::ops::Range;

/// Each range's start and end.
#[derive(Default)]
pub(super) struct Ranges(BTreeMap<u64, u64>);

impl Ranges {
    pub fn insert(&mut self, mut new: Range<u64>) {
        while let Some((&start, &end)) = self.0.range(..=new.end).next_back().filter(|it| *it.1 >= new.start)
        {
            self.0.remove(&start);
            new = start.min(new.start)..end.max(new.end);
        }
        self.0.insert(new.start, new.end);
    }

    pub fn remove_from(&mut self, offset: u64) {
        self.0.split_off(&offset);
        self.0.values_mut().next_back().into_iter().for_each(|end| *end = offset.min(*end));
    }

    /// The parts of `range` that are not in the set, last first.
    pub fn gaps_in(&self, range: Range<u64>) -> Vec<Range<u64>> {
        let (mut gaps, mut until) = (Vec::new(), range.end);
        for (&start, &end) in self.0.range(..range.end).rev().take_while(|(_, end)| **end > range.start) {
            gaps.push(end..until);
            until = start;
        }
        gaps.push(range.start..until);
        gaps.retain(|gap| !gap.is_empty());
        gaps
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn ranges_are_a_set_of_offsets() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let (mut ranges, mut model) = (Ranges::default(), [false; 64]);
        for step in 0..2000 {
            let start = random.random_range(0..56);
            let range = start..start + random.random_range(0..8);
            let mut gaps = Vec::from_iter(ranges.gaps_in(range.clone()).into_iter().flatten());
            gaps.sort();
            assert_eq!(gaps, Vec::from_iter(range.clone().filter(|at| !model[*at as usize])));
            if step % 10 == 0 {
                ranges.remove_from(start);
                model[start as usize..].fill(false);
            } else {
                ranges.insert(range.clone());
                model[start as usize..range.end as usize].fill(true);
            }
        }
    }
}
