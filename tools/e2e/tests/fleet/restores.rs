//! Whole sites that are put back from old copies of their disks.

use std::fs;

use hawser_e2e::{Lab, PATIENCE, Site, Topology, converge, eventually, fleet, noise, privileged, seal};

const FILES: u64 = 10;

/// Saves files that no other `batch` has, in name or bytes.
fn save(lab: &Lab, site: &str, batch: u64) {
    for file in batch * FILES..(batch + 1) * FILES {
        fs::write(lab.mount(site).join(format!("file-{file}")), noise(file, 20_000)).unwrap();
    }
}

#[track_caller]
fn assert_holds_exactly(lab: &Lab, site: &str, batches: u64) {
    for file in 0..batches * FILES {
        let found = fs::read(lab.mount(site).join(format!("file-{file}")));
        assert!(found.is_ok_and(|found| found == noise(file, 20_000)), "{site} lacks file-{file}");
    }
    assert_eq!(fs::read_dir(lab.mount(site)).unwrap().count() as u64, batches * FILES);
}

fn sees_a_fork(lab: &Lab, site: &str) -> bool {
    let status = lab.status(site).unwrap();
    status.raw["peers"].as_array().unwrap().iter().any(|peer| peer["forked"].as_bool().unwrap())
}

fn commits_taken_back(lab: &Lab) -> u64 {
    lab.sites().iter().map(|site| lab.status(site).unwrap().raw["commits_taken_back"].as_u64().unwrap()).sum()
}

/// `site` saves a batch, is copied, saves another that reaches the other site, and is rolled back.
fn rolled_back(site: &str, nodes: usize) -> Lab {
    let build = |name| Site::new(name).nodes(if name == site { nodes } else { 1 });
    let lab = fleet(Topology::new(["shore", "vessel"].map(build)));
    save(&lab, site, 0);
    converge(&lab);
    lab.snapshot_disk(site, "old").unwrap();
    save(&lab, site, 1);
    converge(&lab);
    lab.roll_back(site, "old").unwrap();
    lab
}

/// Had the new entries taken the names of the forgotten ones, shore would have passed them over.
fn a_restored_vessel_reuses_no_name_and_gets_its_work_back(nodes: usize) {
    if !privileged() {
        return;
    }
    let lab = rolled_back("vessel", nodes);
    for batch in [2, 3] {
        lab.cut("vessel").unwrap();
        lab.roll_back("vessel", "old").unwrap();
        lab.start("vessel").unwrap();
        assert_holds_exactly(&lab, "vessel", 1);
        save(&lab, "vessel", batch);
        seal(&lab, "vessel");
        lab.heal("vessel").unwrap();
        converge(&lab);
        assert_holds_exactly(&lab, "vessel", batch + 1);
    }
    assert!(
        lab.conflicts("shore").unwrap().is_empty()
            && !sees_a_fork(&lab, "shore")
            && commits_taken_back(&lab) == 0
    );
}

#[test]
fn a_restored_vessel_of_one_node() {
    a_restored_vessel_reuses_no_name_and_gets_its_work_back(1);
}

#[test]
fn a_restored_vessel_of_three_nodes() {
    a_restored_vessel_reuses_no_name_and_gets_its_work_back(3);
}

#[test]
fn a_restored_primary_adopts_the_longer_log_of_a_site_that_it_can_reach() {
    if !privileged() {
        return;
    }
    let lab = rolled_back("shore", 3);
    lab.start("shore").unwrap();
    save(&lab, "shore", 2);
    converge(&lab);
    assert_holds_exactly(&lab, "shore", 3);
    assert!(!sees_a_fork(&lab, "shore") && !sees_a_fork(&lab, "vessel") && commits_taken_back(&lab) == 0);
}

fn a_primary_restored_out_of_reach_has_commits_taken_back_and_loses_no_save(nodes: usize) {
    if !privileged() {
        return;
    }
    let lab = rolled_back("shore", nodes);
    lab.cut("vessel").unwrap();
    lab.start("shore").unwrap();
    save(&lab, "shore", 2);
    lab.wait("shore", &["--site", "shore"], PATIENCE).unwrap();
    lab.heal("vessel").unwrap();
    converge(&lab);
    assert_holds_exactly(&lab, "vessel", 3);
    assert!(commits_taken_back(&lab) > 0 && lab.conflicts("shore").unwrap().is_empty());
    let logs = lab
        .sites()
        .iter()
        .flat_map(|site| lab.nodes(site))
        .map(|node| fs::read_to_string(lab.log(&node)).unwrap())
        .collect::<String>();
    assert!(logs.contains("ALARM: the fleet has gone on without commits"));
    eventually("the end of the fork", || !sees_a_fork(&lab, "shore") && !sees_a_fork(&lab, "vessel"));
}

#[test]
fn a_forked_primary_of_one_node() {
    a_primary_restored_out_of_reach_has_commits_taken_back_and_loses_no_save(1);
}

#[test]
fn a_forked_primary_of_three_nodes() {
    a_primary_restored_out_of_reach_has_commits_taken_back_and_loses_no_save(3);
}
