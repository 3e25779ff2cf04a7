//! What a file lacks because a handle's writes were refused. **It is made good only when all of that has been written.**

use std::ops::Range;

use crate::Write;

/// Beyond this many, the gaps between them count as refused too.
const MOST_RANGES: usize = 256;

#[derive(Clone, Debug)]
pub(crate) struct Shortfall {
    /// Of the first refusal.
    pub errno: i32,
    ranges: Vec<Range<u64>>,
    appended_bytes: u64,
}

impl Shortfall {
    /// Any write makes this good.
    pub fn new(errno: i32) -> Self {
        Self { errno, ranges: Vec::new(), appended_bytes: 0 }
    }

    pub fn add(&mut self, refused: &Write) {
        match refused {
            // It may be another try at the same bytes.
            Write::Append(bytes) => self.appended_bytes = self.appended_bytes.max(*bytes),
            Write::At(new) | Write::Page(new) => {
                let is_full = self.ranges.len() >= MOST_RANGES;
                let touches = |it: &mut Range<u64>| is_full || it.start <= new.end && new.start <= it.end;
                let joined = self.ranges.extract_if(.., touches);
                let joined = joined.fold(new.clone(), |all, it| all.start.min(it.start)..all.end.max(it.end));
                self.ranges.push(joined);
            }
            Write::Create { .. } | Write::Truncate(_) | Write::Grow(_) => {}
        }
    }

    /// What is still lacking once that has been `written`.
    pub fn less(mut self, written: &Write) -> Option<Self> {
        match *written {
            Write::Append(bytes) => self.appended_bytes = self.appended_bytes.saturating_sub(bytes),
            Write::At(Range { start, end }) | Write::Page(Range { start, end }) => {
                let sides = |it: Range<u64>| [it.start..it.end.min(start), it.start.max(end)..it.end];
                self.ranges = self.ranges.into_iter().flat_map(sides).filter(|it| !it.is_empty()).collect();
            }
            Write::Create { .. } | Write::Truncate(_) | Write::Grow(_) => return Some(self),
        }
        (self.appended_bytes > 0 || !self.ranges.is_empty()).then_some(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_made_good(refused: &[Write], written: &[Write]) -> bool {
        let mut shortfall = Shortfall::new(28);
        refused.iter().for_each(|write| shortfall.add(write));
        written.iter().try_fold(shortfall, Shortfall::less).is_none()
    }

    #[test]
    fn every_refused_byte_must_be_written_in_whatever_parts() {
        let at = |offset, len| Write::At(offset..offset + len);
        let refused = [at(10, 10), at(40, 10), at(10, 10)];
        assert!(!is_made_good(&refused, &[at(10, 10), at(40, 1)]));
        assert!(is_made_good(&refused, &[at(45, 9), at(10, 10), at(40, 5)]));

        let append = Write::Append;
        assert!(!is_made_good(&[append(10)], &[append(1)]));
        assert!(is_made_good(&[append(10), append(10)], &[append(4), append(6)]));
    }
}
