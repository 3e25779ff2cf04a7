//! A data directory that is in use, damaged or wiped: a clear error, no change, and a way back.

use std::fs;
use std::path::Path;

use hawser_e2e::{assert_same_tree, eventually, noise, privileged, sh, snapshot};

use crate::by_hand::{Machine, assert_refused, succeeded};

/// Overwrites every file under `dir`, keeping its length.
fn scramble(dir: &Path) {
    for file in sh(dir, "find . -type f -size -64M").lines().map(|name| dir.join(name)) {
        fs::write(&file, noise(1, file.metadata().unwrap().len() as usize)).unwrap();
    }
}

#[test]
fn a_directory_in_use_is_not_served_made_or_reset_again() {
    if !privileged() {
        return;
    }
    let bergen = Machine::primary("bergen");
    fs::write(bergen.mount.join("hull"), "lines").unwrap();
    let (token, before) = (bergen.invite("skarv"), bergen.standing());
    assert_refused(bergen.try_serve(), "already using");
    assert_refused(bergen.hawser(&["reset"]), "already using");
    assert_refused(bergen.hawser(&["init", "--site", "oslo", "--listen", "127.0.0.1:1"]), "not empty");
    assert_refused(bergen.join(&token), "not empty");
    assert_eq!(bergen.standing(), before);
    assert_eq!(fs::read_to_string(bergen.mount.join("hull")).unwrap(), "lines");
    succeeded(Machine::blank().join(&token));
}

#[test]
fn a_node_stops_cleanly_and_clears_the_mount_of_one_that_was_killed() {
    if !privileged() {
        return;
    }
    let mut bergen = Machine::primary("bergen");
    fs::write(bergen.mount.join("hull"), "lines").unwrap();
    assert_eq!(bergen.signal("TERM"), Some(0));
    assert_eq!(fs::read_dir(&bergen.mount).unwrap().count(), 0);
    assert_refused(bergen.hawser(&["status"]), "no node is running");
    bergen.serve();
    bergen.signal("KILL");
    assert_refused(bergen.hawser(&["status"]), "no node is running");
    bergen.serve();
    assert_eq!(fs::read_to_string(bergen.mount.join("hull")).unwrap(), "lines");
    assert_eq!(bergen.signal("TERM"), Some(0));
    assert_eq!(fs::read_dir(&bergen.mount).unwrap().count(), 0);
}

#[test]
fn damage_is_reported_and_left_as_it_was_found() {
    if !privileged() {
        return;
    }
    let mut bergen = Machine::primary("bergen");
    fs::write(bergen.mount.join("hull"), "lines").unwrap();
    bergen.signal("TERM");
    for part in ["rows", "log"] {
        scramble(&bergen.data.join(part));
    }
    let stores = || ["rows", "log"].map(|part| snapshot(bergen.data.join(part)));
    let before = stores();
    assert_refused(bergen.try_serve(), "damaged");
    assert_refused(bergen.hawser(&["reset"]), "restore the data directory from a backup");
    assert_eq!(stores(), before);

    fs::write(bergen.data.join("identity"), noise(2, 500)).unwrap();
    assert_refused(bergen.try_serve(), "identity is damaged");
    fs::remove_dir_all(&bergen.data).unwrap();
    assert_refused(bergen.try_serve(), "not a Hawser data directory");
    assert!(!bergen.data.exists());
}

#[test]
fn a_directory_in_another_format_is_refused_and_left_as_it_was_found() {
    if !privileged() {
        return;
    }
    let mut bergen = Machine::primary("bergen");
    fs::write(bergen.mount.join("hull"), "lines").unwrap();
    bergen.signal("KILL");
    let (format, elsewhere) = (bergen.data.join("format"), tempfile::tempdir().unwrap());
    let current = fs::read(&format).unwrap();
    for (text, why) in [
        (None, "older Hawser"),
        (Some("hawser data format 4000\n"), "newer Hawser"),
        (Some("hawser da"), "format is damaged"),
    ] {
        text.map_or_else(|| fs::remove_file(&format), |text| fs::write(&format, text)).unwrap();
        let before = snapshot(&bergen.data);
        assert_refused(bergen.try_serve(), why);
        assert_refused(bergen.hawser(&["reset"]), why);
        assert_refused(bergen.hawser(&["seed", elsewhere.path().to_str().unwrap()]), why);
        assert_eq!(snapshot(&bergen.data), before);
    }
    fs::write(&format, current).unwrap();
    bergen.serve();
    assert_eq!(fs::read_to_string(bergen.mount.join("hull")).unwrap(), "lines");
}

#[test]
fn a_vessels_only_node_gets_its_work_back_after_damage_and_after_a_wipe() {
    if !privileged() {
        return;
    }
    let bergen = Machine::primary("bergen");
    let mut skarv = bergen.enrol("skarv");
    let work_and_compare = |skarv: &Machine, round: u64| {
        fs::write(skarv.mount.join(format!("survey-{round}")), noise(round, 300_000)).unwrap();
        skarv.ok(&["wait"]);
        bergen.ok(&["wait"]);
        assert_eq!(snapshot(&skarv.mount).len() as u64, round);
        assert_same_tree(&[bergen.mount.clone(), skarv.mount.clone()]);
    };
    work_and_compare(&skarv, 1);

    skarv.signal("KILL");
    scramble(&skarv.data.join("log"));
    scramble(&skarv.data.join("rows"));
    assert_refused(skarv.try_serve(), "hawser reset");
    skarv.ok(&["reset"]);
    skarv.serve();
    work_and_compare(&skarv, 2);

    skarv.signal("KILL");
    fs::remove_dir_all(&skarv.data).unwrap();
    let token = bergen.invite("skarv");
    assert_refused(skarv.join(&token), "add --rebuild");
    skarv.ok(&["join", "--rebuild", "--listen", &skarv.address, "--token", &token]);
    skarv.serve();
    work_and_compare(&skarv, 3);

    drop(skarv);
    let mut skarv = Machine::blank();
    skarv.ok(&["join", "--rebuild", "--listen", &skarv.address, "--token", &bergen.invite("skarv")]);
    skarv.serve();
    work_and_compare(&skarv, 4);
}

#[test]
fn a_site_sheds_a_node_and_recovers_from_losing_its_majority() {
    if !privileged() {
        return;
    }
    let first = Machine::primary("bergen");
    let [mut second, mut third] = [first.enrol("bergen"), first.enrol("bergen")];
    eventually("three voters", || first.ok(&["status"]).matches("follower").count() == 2);
    fs::write(first.mount.join("hull"), "lines").unwrap();
    assert_refused(first.hawser(&["recover", "--yes"]), "nothing to recover");

    third.signal("KILL");
    first.ok(&["node", "remove", &third.address]);
    eventually("two nodes", || first.json(&["status"])["nodes"].as_array().unwrap().len() == 2);

    second.signal("KILL");
    eventually("the majority to be missed", || first.hawser(&["status"]).status.code() == Some(1));
    eventually("a plan", || {
        String::from_utf8_lossy(&first.hawser(&["recover"]).stdout).contains(&second.address)
    });
    assert_eq!(first.hawser(&["status"]).status.code(), Some(1), "showing the plan must not act on it");
    first.ok(&["recover", "--yes"]);
    assert_eq!(fs::read_to_string(first.mount.join("hull")).unwrap(), "lines");
    fs::write(first.mount.join("keel"), "plates").unwrap();
}

#[test]
fn the_tree_is_not_mounted_over_its_own_data() {
    if !privileged() {
        return;
    }
    let mut bergen = Machine::primary("bergen");
    bergen.signal("TERM");
    let link = bergen.data.with_file_name("link");
    std::os::unix::fs::symlink(&bergen.data, &link).unwrap();
    for mount in [&bergen.data, &bergen.data.join("tree"), bergen.data.parent().unwrap(), &link] {
        assert_refused(bergen.hawser(&["serve", "--mount", mount.to_str().unwrap()]), "overlaps the data");
    }
    bergen.serve();
}
