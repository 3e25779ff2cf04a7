//! The content store, through its public interface and on a real disk.

mod bucket;
mod deltas;
mod files;
mod parity;
mod reclaiming;
mod recovery;
mod transfer;
mod whole_packs;

use std::fs;
use std::path::{Path, PathBuf};

use hawser_content::{Assembly, Options, Proof, Purpose, Scrutiny, Store};
use hawser_model::Content;
use tempfile::TempDir;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

/// A small reserve makes small packs, and no cache makes every read go to them.
fn open(dir: &Path) -> Store {
    Store::open(dir, Options { cache_bytes: 0, reserve_bytes: Some(32 << 20) }).unwrap()
}

fn new_store() -> (TempDir, Store) {
    let dir = TempDir::new().unwrap();
    let store = open(dir.path());
    (dir, store)
}

/// Incompressible bytes, the same on every machine.
fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

#[track_caller]
fn assert_reads(store: &Store, content: Content, expected: &[u8]) {
    assert!(store.read(content, 0, usize::MAX).unwrap() == expected, "{content:?} reads wrongly");
}

fn damage_in(store: &Store, content: Content) -> Vec<hawser_content::BlobId> {
    match store.prove(content, Scrutiny::Read) {
        Proof::Proven => Vec::new(),
        Proof::Lacks(bad) if !bad.is_empty() => bad,
        other => panic!("{other:?}"),
    }
}

fn packs(dir: &Path) -> Vec<PathBuf> {
    let mut packs: Vec<_> = fs::read_dir(dir.join("packs")).unwrap().map(|e| e.unwrap().path()).collect();
    packs.sort();
    packs
}

fn pack_bytes(dir: &Path) -> usize {
    packs(dir).iter().map(|pack| pack.metadata().unwrap().len() as usize).sum()
}

fn flip(file: &Path, offset: usize) {
    let mut bytes = fs::read(file).unwrap();
    bytes[offset] ^= 0x10;
    fs::write(file, bytes).unwrap();
}

/// Feeds `assembly` from `source` until it is complete or has had `budget` bytes. Returns the bytes.
fn feed(assembly: &mut Assembly, source: &Store, budget: usize) -> usize {
    let mut moved = 0;
    while !assembly.is_complete() && moved < budget {
        let ids = assembly.request(16, 1 << 20);
        assert!(!ids.is_empty(), "the assembly is incomplete and wants nothing");
        for id in ids.into_iter().rev() {
            let blob = source.get(id).unwrap();
            moved += blob.len();
            assembly.accept(&blob).unwrap();
        }
    }
    moved
}

fn transfer(from: &Store, to: &Store, content: Content) -> usize {
    feed(&mut Assembly::new(to, content, Purpose::Save).unwrap(), from, usize::MAX)
}
