//! Tells a site's present set of nodes from earlier ones that have the same keys.

use serde::{Deserialize, Serialize};

/// One life of a site. Of two, the fleet trades only with the greater.
///
/// It is one number, because the site log keeps it in the upper bits of its terms. From the top, it counts the
/// rebuilds and recoveries, says whether the site has since had a second node, and counts the resets of its only
/// node. That count starts at random, which tells two recoveries apart that knew nothing of each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Founding(pub u64);

const NUMBER_SHIFT: u32 = 16;
const GROWN: u64 = 1 << 15;

impl Founding {
    /// How often the site has been rebuilt or recovered.
    pub fn number(self) -> u64 {
        self.0 >> NUMBER_SHIFT
    }

    /// That of a rebuild or a recovery after this one.
    pub fn next(self, random: u64) -> Self {
        Self(((self.number() + 1) << NUMBER_SHIFT) | (random % (GROWN / 2)))
    }

    /// This one, once the site has had a second node. A disk from before that can run alone, and must count as older.
    pub fn grown(self) -> Self {
        Self(self.0 | GROWN)
    }

    /// That after a reset of the site's only node. If that node's disk was an old copy, this is still older than the site's.
    pub fn after_reset(self) -> Self {
        Self(self.0 + 1)
    }

    /// Whether a site log can hold it, and the next.
    pub fn is_valid(self) -> bool {
        self.number() < 1 << 19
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
        let lives = [first, first.after_reset(), first.grown(), first.grown().after_reset(), first.next(0)];
        assert!(lives.is_sorted_by(|a, b| a < b));
    }
}
