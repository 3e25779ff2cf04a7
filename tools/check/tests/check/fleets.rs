//! Short runs against real fleets.

use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{self, Child, Command};
use std::{env, fs, thread};

use hawser_e2e::{Lab, Link, PATIENCE, Site, Topology, fleet, hawser_binary, privileged, sh};

const CHECKER: &str = env!("CARGO_BIN_EXE_hawser-check");

/// Whether the run passed, and what it printed, which ends with any broken promises. A run that fails keeps its evidence.
fn run(hawser: &Path, name: &str, options: &str) -> (bool, String) {
    // Not under `target/`, which the clients' other users may be unable to reach.
    let out = env::temp_dir().join(format!("hawser-check-{name}-{}", process::id()));
    let mut run = Command::new(CHECKER);
    run.arg("run").arg("--hawser").arg(hawser).arg("--out").arg(&out).args(options.split(' '));
    let output = run.output().unwrap();
    if output.status.success() {
        fs::remove_dir_all(out).unwrap();
    }
    (output.status.success(), String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned())
}

/// The real limits on waiting need cores that other tests do not take.
fn slowness() -> u8 {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    if cores < 8 {
        // Not `eprintln!`, which the test harness would hide.
        _ = writeln!(io::stderr(), "With only {cores} cores, the limits on waiting are six times as long.");
    }
    if cores < 8 { 6 } else { 1 }
}

#[test]
fn short_seeds_keep_every_promise() {
    if !privileged() {
        return;
    }
    let roomy = thread::available_parallelism().is_ok_and(|cores| cores.get() >= 16);
    let size = if roomy { "--sites 4 --jobs 3" } else { "--sites 2" };
    let options = format!("--seeds 1..3 --seconds 30 --finales 1 --slowness {} {size}", slowness());
    let (passed, account) = run(&hawser_binary(), "seeds", &options);
    assert!(passed, "{account}");
}

#[test]
fn random_calls_at_three_sites_upset_nothing() {
    if !privileged() {
        return;
    }
    let options = "--fuzz --seconds 25 --sites 3 --nodes 1 --faults partition,flap,kill,forget";
    let (passed, account) = run(&hawser_binary(), "fuzz", &format!("{options} --slowness {}", slowness()));
    assert!(passed, "{account}");
}

#[test]
fn a_program_that_never_syncs_is_caught() {
    if !privileged() {
        return;
    }
    let dir = tempfile::tempdir().unwrap();
    sh(
        &dir,
        "echo 'int fsync(int f){return 0;} int fdatasync(int f){return 0;}' | cc -xc -shared -o lie.so -",
    );
    let (liar, library) = (dir.path().join("hawser"), dir.path().join("lie.so"));
    let script = format!("#!/bin/sh\nLD_PRELOAD={library:?} exec {:?} \"$@\"\n", hawser_binary());
    fs::write(&liar, script).unwrap();
    fs::set_permissions(&liar, PermissionsExt::from_mode(0o755)).unwrap();

    let (passed, account) =
        run(&liar, "liar", "--seeds 1 --seconds 12 --sites 1 --nodes 1 --faults power-loss");
    assert!(!passed && account.contains("BROKEN") && account.contains("PowerLoss"), "{account}");
}

/// Runs a client of the checker at each of `nodes`, side by side.
fn at_each(lab: &Lab, records: &Path, nodes: &[&str], words: &str) {
    let start = |node: &&str| {
        let mut client = Command::new(CHECKER);
        client.args(words.split(' ')).args(["--node", node]).arg("--mount").arg(lab.mount(node));
        client.arg("--record").arg(records.join(node)).arg("--hawser").arg(hawser_binary()).spawn().unwrap()
    };
    let clients: Vec<Child> = nodes.iter().map(start).collect();
    clients.into_iter().for_each(|mut client| assert!(client.wait().unwrap().success()));
}

/// Whether the records keep every promise, and the account of them.
fn verify(records: &Path) -> (bool, String) {
    let verdict = Command::new(CHECKER).arg("verify").arg(records).output().unwrap();
    (verdict.status.success(), String::from_utf8_lossy(&verdict.stdout).into_owned())
}

#[test]
fn clients_started_by_hand_make_a_history_that_can_be_judged() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("shore"), Site::new("ship")]));
    let records = tempfile::tempdir().unwrap();
    let step = |nodes: &[&str], words: &str| {
        at_each(&lab, records.path(), nodes, words);
        lab.settle(PATIENCE).unwrap();
    };
    step(&["shore-1"], "prepare --site shore=1 --site ship=1");
    step(&["shore-1", "ship-1"], "work --seconds 10");
    step(&["shore-1", "ship-1"], "survey");

    let (passed, account) = verify(records.path());
    assert!(passed, "{account}");
}

/// The ship makes the copy once the office's edit has arrived, which is the last thing that any site waits for. The trees are equal
/// as soon as the others have the copy, and the ship hears of its commit only half a round trip later.
#[test]
fn a_copy_that_is_made_while_the_fleet_settles_ends_committed() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new(["shore", "office", "ship"].map(Site::new)));
    let (records, fuzz) = (tempfile::tempdir().unwrap(), |node| lab.mount(node).join("check/fuzz"));
    at_each(&lab, records.path(), &["shore-1"], "prepare --site shore=1 --site office=1 --site ship=1");
    sh(fuzz("shore-1"), "echo built >hull.dwg");
    lab.settle(PATIENCE).unwrap();

    lab.cut("office").unwrap();
    sh(fuzz("office-1"), "seq 100000 >hull.dwg");
    let save_slowly = "import os, time; open('hull.dwg').read(); open('hull.tmp', 'w').write('at sea'); \
        os.rename('hull.dwg', 'hull.previous'); time.sleep(6); os.rename('hull.tmp', 'hull.dwg')";
    sh(fuzz("ship-1"), &format!("python3 -c \"{save_slowly}\""));
    lab.wait("ship", &["--site", "shore"], PATIENCE).unwrap();
    lab.reshape("ship", Link { round_trip_ms: 2000, ..Link::UNSHAPED }).unwrap();
    lab.heal("office").unwrap();
    lab.settle(PATIENCE).unwrap();
    at_each(&lab, records.path(), &["shore-1", "office-1", "ship-1"], "survey");

    // No client has worked, so the history as a whole does not pass.
    let (_, account) = verify(records.path());
    assert!(account.contains("final entries") && !account.contains("Convergence"), "{account}");
    sh(fuzz("ship-1"), "grep -qx 100000 'hull (conflict'*");
}
