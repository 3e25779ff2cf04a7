//! The list of a seed's files. It is written last, so a seed that has one was finished.
//!
//! ```text
//! the list, as a record | the primary's signature 64 | a hash of both 32
//! ```

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use hawser_model::{SiteKey, codec};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::files::{self, at};

/// Of the file in a seed that lists the others.
pub const NAME: &str = "manifest";

/// Each path. A directory has no sum.
#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest(Vec<(PathBuf, Option<files::Summed>)>);

impl Manifest {
    pub fn of(seed: &Path) -> Result<Self, Error> {
        let describe = |path: PathBuf| files::settle(&seed.join(&path)).map(|file| (path, file));
        files::list(seed)?.into_par_iter().map(describe).collect::<Result<_, _>>().map(Self)
    }

    pub fn write(&self, seed: &Path, key: &SigningKey) -> Result<(), Error> {
        let (path, mut bytes) = (seed.join(NAME), codec::encode(self));
        bytes.extend(key.sign(&statement(&bytes)).to_bytes());
        bytes.extend(*blake3::hash(&bytes).as_bytes());
        File::create(&path).and_then(|mut file| file.write_all(&bytes)).map_err(at(&path))?;
        files::settle(&path).and_then(|_| files::settle(seed)).map(drop)
    }

    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        self.0.iter().map(|(path, _)| path.as_path())
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().filter_map(|(_, file)| *file).map(|(size, _)| size).sum()
    }

    pub fn check_sizes(&self, seed: &Path) -> Result<(), Error> {
        self.0.iter().try_for_each(|(path, file)| {
            let damaged = |what: String| Error::Damaged(seed.join(path), what);
            let found =
                seed.join(path).metadata().map_err(|error| damaged(format!("cannot be read: {error}")))?;
            let fits = file.map_or(found.is_dir(), |(size, _)| found.is_file() && found.len() == size);
            fits.then_some(()).ok_or_else(|| damaged("has the wrong size".into()))
        })
    }

    /// Checks the files under `copy`, which came from `seed`, and makes them durable.
    pub fn check_hashes(&self, copy: &Path, seed: &Path) -> Result<(), Error> {
        self.0.par_iter().try_for_each(|(path, file)| {
            let is_same = files::settle(&copy.join(path))? == *file;
            is_same.then_some(()).ok_or_else(|| Error::Damaged(seed.join(path), "has changed".into()))
        })
    }
}

/// A manifest as it was read: whole, but perhaps anybody's.
pub(crate) struct Signed {
    manifest: Manifest,
    statement: [u8; 32],
    signature: Signature,
}

impl Signed {
    pub fn read(seed: &Path) -> Result<Self, Error> {
        let path = seed.join(NAME);
        let damaged = |what: String| Error::Damaged(path.clone(), what);
        let bytes = fs::read(&path).map_err(|error| damaged(format!("cannot be read: {error}")))?;
        let checked = bytes.split_last_chunk().filter(|(signed, sum)| blake3::hash(signed) == **sum);
        let (record, signature) = checked
            .and_then(|(signed, _)| signed.split_last_chunk())
            .ok_or_else(|| damaged("fails its checksum".into()))?;
        let manifest = codec::decode(record).map_err(|error| damaged(format!("is unreadable: {error}")))?;
        Ok(Self { manifest, statement: statement(record), signature: Signature::from_bytes(signature) })
    }

    /// Good only for looking.
    pub fn unverified(&self) -> &Manifest {
        &self.manifest
    }

    pub fn verify(&self, key: &SiteKey) -> Option<&Manifest> {
        VerifyingKey::from_bytes(&key.0).ok()?.verify_strict(&self.statement, &self.signature).ok()?;
        Some(&self.manifest)
    }
}

/// The key also signs the log, and neither signature may pass for the other.
fn statement(record: &[u8]) -> [u8; 32] {
    blake3::derive_key("hawser seed manifest", record)
}
