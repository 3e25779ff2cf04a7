//! Tells a site's present set of nodes from earlier ones that have the same keys.

use serde::{Deserialize, Serialize};

/// One life of a site. Of two, the fleet trades only with the greater.
///
/// It is one number, because the site log keeps it in the upper bits of its terms. From the top, it counts the
/// rebuilds and recoveries, the times that the site has gone from one voter to more, and the resets of its only
/// node. The last count starts at random, which tells two recoveries apart that knew nothing of each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Founding(pub u64);

const NUMBER_SHIFT: u32 = 26;
const GROWTH: u64 = 1 << 14;

impl Founding {
    /// How often the site has been rebuilt or recovered.
    pub fn number(self) -> u64 {
        self.0 >> NUMBER_SHIFT
    }

    /// That of a rebuild or a recovery after this one.
    pub fn next(self, random: u64) -> Self {
        Self(((self.number() + 1) << NUMBER_SHIFT) | (random % (GROWTH / 2)))
    }

    /// This one, after so many steps from one voter to more. A disk from before one can run alone, and must count as older.
    pub fn grown(self, times: u64) -> Self {
        Self(self.0.saturating_add(times * GROWTH))
    }

    /// That after a reset of the site's only node. If that node's disk was an old copy, this is still older than the site's.
    pub fn after_reset(self) -> Self {
        Self(self.0 + 1)
    }

    /// Whether a site log can hold it, and the next.
    pub fn is_valid(self) -> bool {
        self.number() < 1 << 13
    }
}

/// A founding, signed with its site's key, so that no other site can make one up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedFounding {
    /// What is signed.
    pub founding: Founding,
    /// On that.
    pub signature: [[u8; 32]; 2],
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reset_of_an_old_disk_does_not_outrank_the_site() {
        let first = Founding::default().next(u64::MAX);
        let lives = [
            first,
            first.after_reset(),
            first.grown(1),
            first.grown(1).after_reset(),
            first.grown(2),
            first.next(0),
        ];
        assert!(lives.is_sorted_by(|a, b| a < b));
    }
}
