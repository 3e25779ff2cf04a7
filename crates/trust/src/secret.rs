//! Key material, and the one way of deriving keys from it.

use std::fmt;

use ed25519_dalek::SigningKey;
use serde::{Deserialize, Serialize};

/// Thirty-two random bytes that never appear in a log line.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Secret([u8; 32]);

impl Secret {
    pub(crate) fn random() -> Self {
        Self(rand::random())
    }

    /// A keyed hash of `subject`. Each `purpose` gives unrelated results.
    pub(crate) fn authenticate(&self, purpose: &str, subject: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&blake3::derive_key(purpose, &self.0), subject)
    }

    /// A secret that reveals nothing of this one.
    pub(crate) fn derive(&self, purpose: &str, subject: &[u8]) -> Self {
        Self(self.authenticate(purpose, subject).into())
    }

    /// Hides or reveals `message`. Each `purpose` may only ever be used for one.
    pub(crate) fn pad(&self, purpose: &str, message: [u8; 32]) -> [u8; 32] {
        let pad = self.derive(purpose, b"").0;
        std::array::from_fn(|at| message[at] ^ pad[at])
    }

    pub(crate) fn bytes(&self) -> [u8; 32] {
        self.0
    }

    /// The Ed25519 key for `purpose`.
    pub(crate) fn key(&self, purpose: &str) -> SigningKey {
        SigningKey::from_bytes(&self.derive(purpose, b"").0)
    }
}

impl From<[u8; 32]> for Secret {
    fn from(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}
