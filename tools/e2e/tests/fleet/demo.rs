//! The demo checks its own story, and drives the lab by its command line as a person would.

use std::fs;
use std::process::{Command, Output};

use hawser_e2e::{hawser_binary, privileged};

#[test]
fn the_demo_plays_leaves_its_mounts_up_and_stops() {
    if !privileged() {
        return;
    }
    let dir = tempfile::tempdir().unwrap();
    let run = |program: &str, args: &[&str]| -> Output {
        let mut command = Command::new("timeout");
        command.args(["600", program]).args(args);
        command.env("HAWSER_BIN", hawser_binary()).env("HAWSER_LAB", dir.path()).output().unwrap()
    };
    let played = run("../../scripts/demo", &[]);
    let explored = fs::read_to_string(dir.path().join("mnt/skarv-1/hulls/schedule.txt"));
    let inside = run(hawser_binary().to_str().unwrap(), &["lab", "exec", "skarv", "ip", "-4", "address"]);
    // Before any assertion, since this lab would outlive the test.
    let stopped = run("../../scripts/demo", &["stop"]);

    for Output { status, stdout, stderr } in [&played, &inside, &stopped] {
        assert!(status.success(), "{}{}", String::from_utf8_lossy(stdout), String::from_utf8_lossy(stderr));
    }
    assert_eq!(explored.unwrap(), "launch in May\n");
    assert!(String::from_utf8_lossy(&inside.stdout).contains("10.42.3.1"));
    assert!(!dir.path().join("mnt").exists());
}
