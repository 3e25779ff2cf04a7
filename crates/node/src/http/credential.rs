//! The console's one credential. An open tab sends it to whoever holds the port, so it is made when the node
//! gets the port, kept only in memory, and worth nothing once the node has let the port go.

use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;

/// Only its hash is compared, which takes the same time wherever a guess goes wrong.
#[derive(Clone, Copy)]
pub(super) struct Credential(blake3::Hash);

impl Credential {
    /// A new one, and the key that shows it.
    pub(super) fn random() -> (Self, String) {
        let key = format!("{:032x}", rand::random::<u128>());
        (Self(blake3::hash(key.as_bytes())), key)
    }

    pub(super) fn is_shown_in(&self, headers: &HeaderMap) -> bool {
        let key = headers.get(AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
        key.is_some_and(|key| blake3::hash(key) == self.0)
    }
}
