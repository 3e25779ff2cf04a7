//! The office of primary, and how it passes from one site to another.

use serde::{Deserialize, Serialize};

use crate::{Lamport, SiteId};

/// One site's time as the primary. The greatest that a site has heard of is the one in force.
///
/// A takeover outranks all handovers that it knew nothing of, since it is made when they are out of reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tenure {
    /// How often the office has been taken by force.
    pub takeovers: u32,
    /// How often it has been handed over since then.
    pub handovers: u32,
    /// The primary.
    pub site: SiteId,
    /// The site that last took the office by force, or else the founder. It tells the heirs of two rivals apart.
    pub taker: SiteId,
}

impl Tenure {
    /// The founder's.
    pub const fn first(site: SiteId) -> Self {
        Self { takeovers: 0, handovers: 0, site, taker: site }
    }

    /// The one that follows if this is handed to `site`.
    pub fn handed_to(self, site: SiteId) -> Self {
        Self { handovers: self.handovers.saturating_add(1), site, ..self }
    }

    /// The one that follows if `site` takes this by force.
    pub fn taken_by(self, site: SiteId) -> Self {
        Self { takeovers: self.takeovers.saturating_add(1), handovers: 0, site, taker: site }
    }
}

/// The fleet's secret, in a form that only one site can read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedAuthority(pub [u8; 32]);

/// A step in a change of primary. Each takes effect when it is held, in whatever order, and is never undone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Succession {
    /// The primary names its heir, or none after all. While there is one, it announces no more stored bytes.
    Nominate {
        /// The primary's own. The nomination lapses with it.
        during: Tenure,
        /// The heir, and what it will need.
        heir: Option<(SiteId, SealedAuthority)>,
    },
    /// The heir holds all that the primary had stored before the nomination with this timestamp.
    Accept(Lamport),
    /// The primary's last commit, which begins its heir's tenure.
    HandOver(Tenure),
    /// An administrator makes the author's site the primary.
    TakeOver {
        /// Its tenure.
        tenure: Tenure,
        /// For its other nodes.
        authority: SealedAuthority,
        /// On `tenure`, with the key that signs commits.
        signature: [[u8; 32]; 2],
    },
}
