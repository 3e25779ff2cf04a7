//! What the tests of real fleets share. The tests are in `tests/fleet/`, one file for each subject.
//!
//! Everything here panics on failure. A test that fails keeps its nodes' logs and says where;
//! with `HAWSER_LAB_KEEP_DATA=1` it keeps their disks too.

mod fleet;
mod process;
mod tree;

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

pub use hawser_lab::{Lab, Link, Site, Topology};
use rand::{RngCore, SeedableRng};

pub use self::fleet::{beyond_parity, converge, fleet, fleet_of, hawser_binary, privileged, seal};
pub use self::process::{Program, sh, sh_while_it_works, with_own_descriptors};
pub use self::tree::{Entry, Snapshot, assert_same_tree, listing, snapshot};

/// How long to wait for something that should be quick. Generous, for two busy cores.
pub const PATIENCE: Duration = Duration::from_secs(180);

/// Waits until `done`, for at most [`PATIENCE`].
#[track_caller]
pub fn eventually(what: &str, mut done: impl FnMut() -> bool) {
    let started = Instant::now();
    while !done() {
        assert!(started.elapsed() < PATIENCE, "timed out waiting for {what}");
        sleep(Duration::from_millis(20));
    }
}

/// Bytes that neither compress nor repeat, the same for the same seed.
pub fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand_chacha::ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

/// Has every node of the mount's site write some hundred kilobytes of metadata, in a few calls.
#[track_caller]
pub fn wear_reserves(mount: &Path) {
    let path = mount.join("wear");
    std::fs::File::options().create(true).append(true).open(&path).unwrap();
    for _ in 0..4 {
        let value = noise(rand::random(), 30_000);
        rustix::fs::setxattr(&path, "user.wear", &value, rustix::fs::XattrFlags::empty()).unwrap();
    }
}
