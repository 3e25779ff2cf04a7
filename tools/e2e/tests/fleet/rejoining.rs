//! Sites that the log cannot bring back: restored, forked, or both, in a fleet that has forgotten.

use std::fs;

use hawser_e2e::{
    Lab, PATIENCE, Site, Topology, converge, eventually, fleet, fleet_of, privileged, seal, sh,
};

use crate::by_hand::succeeded;

fn run(lab: &Lab, at: &str, command: &str) -> String {
    let data = lab.data_dir(at);
    let args: Vec<&str> = command.split(' ').chain(["--data", data.to_str().unwrap()]).collect();
    succeeded(lab.hawser_within(at, &args, PATIENCE).unwrap())
}

fn number(lab: &Lab, site: &str, field: &str) -> u64 {
    lab.status(site).unwrap().raw[field].as_u64().unwrap()
}

/// Waits until all that has been committed so far has left the logs of `sites`. The first is the primary.
fn forget(lab: &Lab, sites: &[&str]) {
    let before = number(lab, sites[0], "committed_csn");
    eventually("the logs to be truncated", || {
        sh(lab.mount(sites[0]), "touch .; sleep 0.3");
        sites.iter().all(|site| number(lab, site, "truncated_csn") > before)
    });
}

fn restore_out_of_reach(lab: &Lab, site: &str) {
    lab.cut(site).unwrap();
    lab.roll_back(site, "old").unwrap();
    lab.start(site).unwrap();
}

fn assert_at_peace(lab: &Lab, sites: &[&str], primary: &str) {
    for site in sites {
        assert_eq!(lab.status(site).unwrap().primary, primary);
        eventually("no alarm", || lab.status(site).unwrap().raw["alarms"] == serde_json::json!([]));
    }
}

#[test]
fn a_former_primary_that_is_restored_from_before_the_log_rejoins_by_way_of_any_site() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen", "oslo", "skarv"]);
    run(&lab, "bergen", "retention 0s --yes");
    sh(lab.mount("bergen"), "echo 1 > plan; echo old > deleted; echo 1 > moved");
    converge(&lab);
    lab.snapshot_disk("bergen", "old").unwrap();
    run(&lab, "bergen", "primary hand-over oslo --yes");
    sh(lab.mount("oslo"), "echo 2 > plan; rm deleted");
    converge(&lab);
    forget(&lab, &["oslo", "bergen", "skarv"]);

    // It takes itself for the primary, and commits.
    restore_out_of_reach(&lab, "bergen");
    sh(lab.mount("bergen"), "mkdir own empty; echo own > own/file; mv moved own/");
    lab.wait("bergen", &["--site", "bergen"], PATIENCE).unwrap();
    let unsent = run(&lab, "bergen", "site unsent");
    assert!(
        ["empty", "own/file", "own/moved"].iter().all(|path| unsent.lines().any(|line| line == *path)),
        "{unsent}"
    );

    lab.stop("oslo").unwrap();
    lab.heal("bergen").unwrap();
    eventually("its work to reach skarv", || lab.mount("skarv").join("own/file").exists());
    assert_eq!(run(&lab, "bergen", "site unsent"), "empty\nown/file\nown/moved\n");
    lab.start("oslo").unwrap();
    converge(&lab);
    assert_eq!(sh(lab.mount("oslo"), "ls; cat plan own/*"), "empty\nown\nplan\n2\nown\n1\n");
    assert_at_peace(&lab, &["bergen", "oslo", "skarv"], "oslo");
    assert_eq!(run(&lab, "bergen", "site unsent"), "");
}

#[test]
fn a_rebuilt_site_takes_back_commits_that_it_got_with_a_state() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen", "oslo", "skarv"]);
    let identity = lab.dir().join("identity-backup");
    fs::copy(lab.data_dir("bergen").join("identity"), &identity).unwrap();
    run(&lab, "bergen", "retention 0s --yes");
    sh(lab.mount("bergen"), "echo 1 > plan; echo 1 > deleted");
    forget(&lab, &["bergen", "oslo", "skarv"]);
    converge(&lab);
    lab.cut("oslo").unwrap();
    sh(lab.mount("bergen"), "echo late > late; rm deleted; chmod 600 plan");
    seal(&lab, "bergen");
    lab.wipe("skarv").unwrap();
    lab.start("skarv").unwrap();
    lab.wait("skarv", &["--site", "bergen"], PATIENCE).unwrap();

    lab.cut("skarv").unwrap();
    lab.wipe("bergen").unwrap();
    lab.heal("oslo").unwrap();
    // Both take over, unknown to each other.
    for site in ["oslo", "skarv"] {
        eventually("the link to be given up", || {
            lab.status(site).unwrap().raw["peers"][0]["connected"] == false
        });
        run(&lab, site, &format!("primary take-over --authority {} --yes", identity.display()));
        sh(lab.mount(site), &format!("echo {site} > from-{site}"));
    }
    lab.heal("skarv").unwrap();
    for (site, other) in [("oslo", "skarv"), ("skarv", "oslo")] {
        lab.wait(site, &["--site", other], PATIENCE).unwrap();
        assert_eq!(sh(lab.mount(site), "cat *; stat -c %a plan"), "oslo\nskarv\nlate\n1\n600\n");
    }
    assert_at_peace(&lab, &["oslo", "skarv"], &lab.status("oslo").unwrap().primary);
}

#[test]
fn a_takeover_from_an_old_backup_brings_nothing_back_that_the_fleet_has_deleted() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen", "oslo"]);
    let identity = lab.dir().join("identity-backup");
    fs::copy(lab.data_dir("bergen").join("identity"), &identity).unwrap();
    run(&lab, "bergen", "retention 0s --yes");
    sh(lab.mount("bergen"), "echo 1 > plan; echo old > deleted");
    converge(&lab);
    lab.snapshot_disk("oslo", "old").unwrap();
    sh(lab.mount("bergen"), "echo 2 > plan; rm deleted");
    converge(&lab);
    forget(&lab, &["bergen", "oslo"]);

    restore_out_of_reach(&lab, "oslo");
    run(&lab, "oslo", &format!("primary take-over --authority {} --yes", identity.display()));
    sh(lab.mount("oslo"), "echo own > own");
    lab.heal("oslo").unwrap();
    converge(&lab);
    assert_eq!(sh(lab.mount("bergen"), "cat *"), "own\n2\n");
    assert_at_peace(&lab, &["bergen", "oslo"], "oslo");
}

#[test]
fn neither_a_clock_that_was_ahead_nor_an_open_or_locked_file_holds_reclaiming_back() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology { adjustable_clocks: true, ..Topology::new(["bergen", "oslo"].map(Site::new)) });
    run(&lab, "bergen", "retention 1s --yes");
    sh(lab.mount("bergen"), "echo 1 > open; echo 1 > locked");
    for site in ["oslo", "bergen"] {
        lab.set_clock(site, 365 * 86_400).unwrap();
        forget(&lab, &["bergen", "oslo"]);
        lab.set_clock(site, 0).unwrap();
        forget(&lab, &["bergen", "oslo"]);
    }

    let open = |name| fs::OpenOptions::new().write(true).open(lab.mount("oslo").join(name)).unwrap();
    let (mut file, locked) = (open("open"), open("locked"));
    std::io::Write::write_all(&mut file, b"oslo\n").unwrap();
    drop(file.try_clone().unwrap());
    locked.lock().unwrap();
    sh(lab.mount("bergen"), "echo bergen > open; echo bergen > locked");
    seal(&lab, "bergen");
    forget(&lab, &["bergen", "oslo"]);
    drop((file, locked));
    converge(&lab);
    assert_eq!(sh(lab.mount("bergen"), "cat locked; cat open* | sort"), "bergen\nbergen\noslo\n");
}
