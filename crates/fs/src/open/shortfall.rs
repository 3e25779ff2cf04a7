//! What a file lacks because a handle's writes were refused. **It is made good only when all of that has been written.**

use std::ops::Range;

use crate::{Edit, Errno};

/// Beyond this many, the gaps between them count as refused too.
const MOST_RANGES: usize = 256;

pub(crate) struct Shortfall {
    /// Of the first refusal.
    pub error: Errno,
    ranges: Vec<Range<u64>>,
    appended_bytes: usize,
}

impl Shortfall {
    /// Any write makes this good.
    pub fn new(error: Errno) -> Self {
        Self { error, ranges: Vec::new(), appended_bytes: 0 }
    }

    pub fn add(&mut self, refused: &Edit) {
        if let Edit::Append(data) = refused {
            // It may be another try at the same bytes.
            self.appended_bytes = self.appended_bytes.max(data.len());
            return;
        }
        let (new, is_full) = (refused.range(0), self.ranges.len() >= MOST_RANGES);
        let joined = self.ranges.extract_if(.., |it| is_full || it.start <= new.end && new.start <= it.end);
        let joined = joined.fold(new.clone(), |all, it| all.start.min(it.start)..all.end.max(it.end));
        self.ranges.push(joined);
    }

    /// What is still lacking once that has been `written`.
    pub fn less(mut self, written: &Edit) -> Option<Self> {
        if let Edit::Append(data) = written {
            self.appended_bytes = self.appended_bytes.saturating_sub(data.len());
        } else {
            let Range { start, end } = written.range(0);
            let sides = |it: Range<u64>| [it.start..it.end.min(start), it.start.max(end)..it.end];
            self.ranges = self.ranges.into_iter().flat_map(sides).filter(|it| !it.is_empty()).collect();
        }
        (self.appended_bytes > 0 || !self.ranges.is_empty()).then_some(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_made_good(refused: &[Edit], written: &[Edit]) -> bool {
        let mut shortfall = Shortfall::new(Errno::NOSPC);
        refused.iter().for_each(|edit| shortfall.add(edit));
        written.iter().try_fold(shortfall, Shortfall::less).is_none()
    }

    #[test]
    fn every_refused_byte_must_be_written_in_whatever_parts() {
        let at = |offset, len| Edit::Write { offset, data: vec![0; len].into() };
        let refused = [at(10, 10), at(40, 10), at(10, 10)];
        assert!(!is_made_good(&refused, &[at(10, 10), at(40, 1)]));
        assert!(is_made_good(&refused, &[at(45, 9), at(10, 10), at(40, 5)]));

        let append = |len| Edit::Append(vec![0; len].into());
        assert!(!is_made_good(&[append(10)], &[append(1)]));
        assert!(is_made_good(&[append(10), append(10)], &[append(4), append(6)]));
    }
}
