//! Sites that cannot reach each other, or the primary.

use std::fs;

use hawser_e2e::{Link, PATIENCE, Site, Topology, converge, fleet, fleet_of, noise, privileged, sh};

use crate::by_hand::assert_refused;

#[test]
fn offices_keep_sharing_through_a_relay_while_the_primary_is_away() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen", "oslo", "tromso", "skarv"]);
    lab.cut("bergen").unwrap();
    lab.cut_between("oslo", "skarv").unwrap();
    fs::write(lab.mount("skarv").join("survey"), noise(1, 1 << 20)).unwrap();

    lab.wait("oslo", &["--site", "skarv", "--readable"], PATIENCE).unwrap();
    assert!(fs::read(lab.mount("oslo").join("survey")).unwrap() == noise(1, 1 << 20));
    assert_eq!(lab.path_status("oslo", "survey").unwrap().state, "tentative");
    assert_refused(lab.hawser("oslo", &["wait", "--site", "skarv", "--timeout", "2"]).unwrap(), "timed out");

    // The author is gone before the primary returns, and its work still commits.
    lab.kill("skarv").unwrap();
    lab.heal_all().unwrap();
    lab.wait("oslo", &["--site", "bergen", "--site", "tromso"], PATIENCE).unwrap();
    hawser_e2e::eventually("the commit", || lab.path_status("oslo", "survey").unwrap().state == "committed");
    lab.start("skarv").unwrap();
    converge(&lab);
}

#[test]
fn wait_is_not_satisfied_by_another_sites_version_that_has_not_arrived_either() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen", "oslo", "skarv"]);
    lab.reshape("bergen", Link::new(0.5, 20, 0.0)).unwrap();
    fs::write(lab.mount("skarv").join("model"), noise(1, 20 << 20)).unwrap();
    lab.wait("oslo", &["--site", "skarv", "--readable"], PATIENCE).unwrap();
    fs::write(lab.mount("oslo").join("model"), noise(2, 21 << 20)).unwrap();
    hawser_e2e::eventually("both entries", || lab.status("bergen").unwrap().incoming_bytes == 21 << 20);
    let wait = ["wait", "--site", "skarv", "--readable", "--timeout", "10"];
    assert_refused(lab.hawser("bergen", &wait).unwrap(), "timed out");

    lab.reshape("bergen", Link::UNSHAPED).unwrap();
    lab.wait("bergen", &wait[1..4], PATIENCE).unwrap();
    assert!(lab.mount("bergen").join("model").exists());
}

#[test]
fn wait_reaches_along_a_chain_of_sites() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["a", "b", "c", "d"]);
    for (one, other) in [("a", "c"), ("a", "d"), ("b", "d")] {
        lab.cut_between(one, other).unwrap();
    }
    sh(lab.mount("a"), "echo a > from-a");
    sh(lab.mount("d"), "echo d > from-d");
    converge(&lab);
    assert_eq!(sh(lab.mount("a"), "cat from-*"), "a\nd\n");
}

#[test]
fn a_catch_up_survives_cuts_and_the_death_of_both_gateways() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen").nodes(3), Site::new("skarv").nodes(3)]));
    lab.cut("skarv").unwrap();
    lab.reshape("skarv", Link::new(4.0, 100, 1.0)).unwrap();
    for (seed, site) in [(0, "bergen"), (1000, "skarv")] {
        for number in seed..seed + 200 {
            fs::write(lab.mount(site).join(number.to_string()), noise(number, 20_000)).unwrap();
        }
    }
    for site in ["skarv", "bergen"] {
        let before = lab.wire("skarv");
        lab.heal("skarv").unwrap();
        hawser_e2e::eventually("some traffic", || (lab.wire("skarv") - before).sent_bytes > 500_000);
        lab.cut("skarv").unwrap();
        lab.restart(&lab.leader(site).unwrap()).unwrap();
    }
    lab.heal("skarv").unwrap();
    converge(&lab);
    assert_eq!(fs::read_dir(lab.mount("skarv")).unwrap().count(), 400);
}
