//! Hash chains and their signatures.
//!
//! Each origin's entries form a chain, and so do the commits. One signature on a chain's head covers
//! all before it, so a relay can neither alter, drop nor reorder what it passes on.

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use hawser_model::{Csn, EntryId, FleetId, Genesis, SiteId, SiteKey, Tenure, codec};
use serde::{Deserialize, Serialize};

use crate::StateHash;

/// The hash of a sequence. The empty one is all zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain(pub [u8; 32]);

impl Chain {
    /// An origin's chain after one more entry.
    pub(crate) fn with_entry(self, encoded: &[u8]) -> Self {
        self.with(encoded)
    }

    /// The commit chain after one more commit, given that entry's chain at its origin.
    pub(crate) fn with_commit(self, entry: Chain) -> Self {
        self.with(&entry.0)
    }

    fn with(self, link: &[u8]) -> Self {
        Self(*blake3::keyed_hash(&self.0, link).as_bytes())
    }
}

/// A place in a commit order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    /// How many commits lead up to it.
    pub csn: Csn,
    /// Their hash.
    pub chain: Chain,
}

/// A primary's word on the commit order up to some point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// That point.
    pub point: Point,
    /// The state that they give. The primary knows that only where one of its commands ended.
    pub state: Option<StateHash>,
    /// In which it was given.
    pub term: Term,
    /// With the key that signs commits.
    pub signature: Signature,
}

impl Claim {
    pub(crate) fn sign(
        fleet: FleetId,
        authority: &SigningKey,
        point: Point,
        state: Option<StateHash>,
        term: Term,
    ) -> Self {
        Self { point, state, term, signature: Statement::Commits(point, state, term).sign(fleet, authority) }
    }

    pub(crate) fn is_signed(&self, genesis: &Genesis) -> bool {
        Statement::Commits(self.point, self.state, self.term).is_signed(
            genesis.fleet,
            &genesis.primary.key,
            self.signature,
        )
    }
}

/// An Ed25519 signature, in halves because serde stops at arrays of 32.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

/// One unbroken spell of committing. All that is signed in one term is part of one order, so two
/// commit logs that contradict each other end in different terms, which decide between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term {
    /// Whose it is.
    pub tenure: Tenure,
    /// Greater than in any term that the primary knew of.
    pub number: u64,
    /// That of the primary's origin. A primary that was restored from old disks may use a number again.
    pub nonce: u32,
}

impl Default for Term {
    fn default() -> Self {
        Self { tenure: Tenure::first(SiteId(0)), number: 0, nonce: 0 }
    }
}

/// What a site vouches for.
#[derive(Clone, Copy, Serialize)]
pub(crate) enum Statement {
    /// "These are my entries up to this one."
    Entries(EntryId, Chain),
    /// "This is the commit order up to here, and the state that it gives."
    Commits(Point, Option<StateHash>, Term),
    /// "This site is now the primary."
    TakeOver(Tenure),
    /// "I have begun this life."
    Founded(hawser_model::Founding),
}

impl Statement {
    pub fn sign(self, fleet: FleetId, key: &SigningKey) -> Signature {
        let signature = key.sign(&self.text(fleet));
        Signature([*signature.r_bytes(), *signature.s_bytes()])
    }

    pub fn is_signed(self, fleet: FleetId, key: &SiteKey, Signature([r, s]): Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_components(r, s);
        VerifyingKey::from_bytes(&key.0)
            .is_ok_and(|key| key.verify_strict(&self.text(fleet), &signature).is_ok())
    }

    fn text(self, fleet: FleetId) -> Vec<u8> {
        codec::encode(&("hawser log", fleet, self))
    }
}
