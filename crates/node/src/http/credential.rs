//! The console's one credential. It lies in the data directory, so whoever can read it could read the tree anyway.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;

use crate::error::{Error, at};

/// Holds the console's address, with the credential as its fragment.
const FILE: &str = "console";
const BEFORE_KEY: &str = "/#key=";
const KEY_DIGITS: usize = 32;

/// Only its hash is compared, which takes the same time wherever a guess goes wrong.
#[derive(Clone, Copy)]
pub(crate) struct Credential(blake3::Hash);

impl Credential {
    /// The one from the last start, or else a new one. If it cannot be recorded, as on a full disk,
    /// the node starts all the same.
    pub(crate) fn establish(dir: &Path, mut listening: SocketAddr) -> Self {
        let before = console_address(dir).unwrap_or_default();
        let key = before
            .split_once(BEFORE_KEY)
            .map(|(_, key)| key.to_owned())
            .filter(|key| key.len() == KEY_DIGITS);
        let key = key.unwrap_or_else(|| format!("{:0KEY_DIGITS$x}", rand::random::<u128>()));
        if listening.ip().is_unspecified() {
            listening.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        let address = format!("http://{listening}{BEFORE_KEY}{key}");
        let write = || {
            File::options()
                .write(true)
                .create(true)
                .truncate(true)
                .mode(0o600)
                .open(dir.join(FILE))?
                .write_all(address.as_bytes())
        };
        if address != before
            && let Err(error) = write()
        {
            tracing::warn!(%error, "cannot record the console's credential, so nobody can sign in");
        }
        Self(blake3::hash(key.as_bytes()))
    }

    pub(super) fn is_shown_in(&self, headers: &HeaderMap) -> bool {
        let key = headers.get(AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
        key.is_some_and(|key| blake3::hash(key) == self.0)
    }
}

/// The address that opens the console of the node in `dir`, signed in.
pub fn console_address(dir: &Path) -> Result<String, Error> {
    let path = dir.join(FILE);
    fs::read_to_string(&path).map_err(|error| match error.kind() {
        ErrorKind::NotFound => {
            Error::Refused("this node has no console\nhint: give `hawser serve` --http PORT".into())
        }
        _ => at(&path)(error),
    })
}
