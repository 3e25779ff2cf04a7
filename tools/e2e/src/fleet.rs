//! Starting a fleet for a test, and checking that it has come to rest.

use std::env;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use hawser_lab::{Lab, Options, Site, Topology};

use crate::{PATIENCE, assert_same_tree};

/// Whether fleets can run here. A test begins `if !privileged() { return; }`.
///
/// Says loudly when they cannot, and fails instead under `CI`.
pub fn privileged() -> bool {
    static PRIVILEGED: LazyLock<bool> = LazyLock::new(|| {
        let probe = Lab::up(&Topology::new([Site::new("probe")]), Options::network_only());
        probe.is_ok_and(|lab| lab.is_shaped()) && Path::new("/dev/fuse").exists()
    });
    if !*PRIVILEGED {
        assert!(env::var_os("CI").is_none(), "this test needs root, /dev/fuse and /dev/net/tun");
        // Written directly, since the harness hides what a passing test prints.
        let test = std::thread::current();
        let _ =
            writeln!(std::io::stderr(), "SKIPPED {}: needs root and /dev/fuse", test.name().unwrap_or(""));
    }
    *PRIVILEGED
}

/// The program under test: `HAWSER_BIN`, or else this workspace's, first brought up to date.
pub fn hawser_binary() -> PathBuf {
    static PROGRAM: LazyLock<PathBuf> =
        LazyLock::new(|| env::var_os("HAWSER_BIN").map_or_else(build_program, PathBuf::from));
    PROGRAM.clone()
}

/// Cargo does not build one package's program for another's tests, and a stale one would mislead.
fn build_program() -> PathBuf {
    let test = env::current_exe().expect("the test's own path");
    let profile_dir = test.ancestors().nth(2).expect("a test runs from target/PROFILE/deps");
    let mut cargo = Command::new(env!("CARGO"));
    cargo
        .args(["build", "--quiet", "--workspace", "--bin", "hawser"])
        .current_dir(env!("CARGO_MANIFEST_DIR"));
    cargo.args(profile_dir.ends_with("release").then_some("--release"));
    // Build scripts watch these, and would run again on seeing this package's.
    for (name, _) in
        env::vars().filter(|(name, _)| ["CARGO_PKG_", "CARGO_MANIFEST_"].iter().any(|p| name.starts_with(p)))
    {
        cargo.env_remove(name);
    }
    assert!(cargo.status().expect("cargo runs").success(), "the hawser program does not build");
    profile_dir.join("hawser")
}

/// A running fleet in which every site knows of every other.
#[track_caller]
pub fn fleet(topology: Topology) -> Lab {
    let lab = Lab::up(&topology, Options::new(hawser_binary())).unwrap_or_else(|error| panic!("{error}"));
    lab.settle(PATIENCE).unwrap_or_else(|error| panic!("{error}"));
    lab
}

/// A fleet of one-node sites on unshaped links. The first is the primary.
#[track_caller]
pub fn fleet_of(sites: &[&str]) -> Lab {
    fleet(Topology::new(sites.iter().copied().map(Site::new)))
}

/// Puts all that a site has saved into its log, so that the order of later work is certain.
/// Needs no link.
#[track_caller]
pub fn seal(lab: &Lab, site: &str) {
    lab.wait(site, &["--site", site, "--readable"], PATIENCE).unwrap_or_else(|error| panic!("{error}"));
}

/// Waits for everything to commit, then checks that no node crashed and that all running nodes show
/// the same tree.
#[track_caller]
pub fn converge(lab: &Lab) {
    let settled = lab.settle(PATIENCE);
    assert_eq!(lab.crashed(), [""; 0], "these nodes ended by themselves");
    settled.unwrap_or_else(|error| panic!("{error}"));
    let nodes = lab.sites().into_iter().flat_map(|site| lab.nodes(&site));
    let mounts: Vec<_> = nodes.filter(|node| lab.is_running(node)).map(|node| lab.mount(&node)).collect();
    assert_same_tree(&mounts);
}

/// Makes the damage that has just been done to the node's packs more than their parity mends.
#[track_caller]
pub fn beyond_parity(lab: &Lab, node: &str) {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/defects/beyond_parity.py");
    crate::sh(lab.data_dir(node), &format!("python3 '{script}' ."));
}
