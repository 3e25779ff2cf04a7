//! Two sets of nodes with one site's keys: the fleet trades with the later, and the earlier loses nothing.

use std::collections::BTreeSet;
use std::fs;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::process::Output;

use hawser_e2e::{Lab, PATIENCE, Site, Topology, converge, eventually, fleet, noise, privileged, sh};

use crate::by_hand::{assert_refused, succeeded};

fn run(lab: &Lab, at: &str, command: &str) -> Output {
    let data = lab.data_dir(at);
    let args: Vec<&str> = command.split(' ').chain(["--data", data.to_str().unwrap()]).collect();
    lab.hawser_within(at, &args, PATIENCE).unwrap()
}

fn join(lab: &Lab, node: &str, token: &str, flags: &str) -> Output {
    run(lab, node, format!("join --listen {} --token {} {flags}", lab.address(node), token.trim()).trim())
}

fn await_superseded(lab: &Lab, node: &str) {
    let is_superseded = |alarm: &serde_json::Value| alarm["kind"] == "superseded";
    eventually("the alarm", || {
        lab.status(node)
            .is_ok_and(|status| status.raw["alarms"].as_array().unwrap().iter().any(is_superseded))
    });
    let refused = fs::write(lab.mount(node).join("too late"), "lines").unwrap_err();
    assert_eq!(refused.kind(), ErrorKind::ReadOnlyFilesystem);
    let site = node.split_once('-').unwrap().0;
    assert_refused(run(lab, node, &format!("invite --site {site}")), "superseded");
}

#[test]
fn a_site_that_was_rebuilt_while_at_sea_keeps_its_unsent_saves_for_a_rescue() {
    if !privileged() {
        return;
    }
    let slow = hawser_e2e::Link::new(2.0, 150, 0.0);
    let lab = fleet(Topology::new([Site::new("bergen"), Site::new("skarv").spares(1).link(slow)]));
    converge(&lab);
    let token = succeeded(run(&lab, "bergen", "invite --site skarv"));
    assert_refused(join(&lab, "skarv-2", &token, "--rebuild"), "is running");

    // Its name crosses, and its bytes would take two minutes.
    let survey = noise(1, 30 << 20);
    fs::write(lab.mount("skarv-1").join("survey"), &survey).unwrap();
    let incoming = || lab.status("bergen").unwrap().raw["incoming_files"].as_u64().unwrap();
    eventually("the save to be announced", || incoming() == 1);
    lab.cut("skarv-1").unwrap();
    succeeded(join(&lab, "skarv-2", &token, "--rebuild"));
    lab.start("skarv-2").unwrap();
    eventually("the fleet to give it up", || incoming() == 0);

    lab.heal_all().unwrap();
    await_superseded(&lab, "skarv-1");
    assert!(fs::read(lab.mount("skarv-1").join("survey")).unwrap() == survey);
    let outside = tempfile::tempdir().unwrap();
    succeeded(run(&lab, "skarv-1", &format!("site rescue {}/rescued.tar", outside.path().display())));
    sh(outside.path(), "tar xf rescued.tar");
    assert!(fs::read(outside.path().join("survey")).unwrap() == survey);

    fs::write(lab.mount("skarv-2").join("log"), "calm").unwrap();
    lab.wait("bergen", &["--site", "skarv", "--allow-missing"], PATIENCE).unwrap();
    assert_refused(run(&lab, "bergen", "wait --site skarv"), "1 file(s) is missing: survey");
    assert_eq!(fs::read_to_string(lab.mount("bergen").join("log")).unwrap(), "calm");
}

#[test]
fn a_recovery_beside_a_living_majority_stops_that_majority_until_it_is_reinstated() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen"), Site::new("oslo").nodes(3)]));
    converge(&lab);
    ["oslo-1", "oslo-2"].into_iter().for_each(|other| lab.cut_between("oslo-3", other).unwrap());
    eventually("a recovery", || run(&lab, "oslo-3", "recover --yes").status.success());
    fs::write(lab.mount("oslo-3").join("hull"), "lines").unwrap();
    ["oslo-1", "oslo-2"].into_iter().for_each(|node| await_superseded(&lab, node));
    lab.wait("oslo-3", &[], PATIENCE).unwrap();

    lab.wipe("oslo-3").unwrap();
    lab.heal_all().unwrap();
    eventually("a recovery", || run(&lab, "oslo-2", "recover --yes").status.success());
    lab.start("oslo").unwrap();
    fs::write(lab.mount("oslo-1").join("keel"), "plates").unwrap();
    converge(&lab);
    assert_eq!(fs::read_to_string(lab.mount("oslo-2").join("hull")).unwrap(), "lines");
}

#[test]
fn a_disk_from_when_its_site_had_one_node_is_refused_and_once_reset_joins_the_others() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen"), Site::new("oslo").spares(2)]));
    converge(&lab);
    lab.snapshot_disk("oslo-1", "installed").unwrap();
    ["oslo-2", "oslo-3"].into_iter().for_each(|node| lab.start(node).unwrap());
    fs::write(lab.mount("oslo-2").join("hull"), "lines").unwrap();
    converge(&lab);

    // It hears the fleet, and not its neighbours.
    ["oslo-2", "oslo-3"].into_iter().for_each(|other| lab.cut_between("oslo-1", other).unwrap());
    lab.roll_back("oslo-1", "installed").unwrap();
    lab.start("oslo-1").unwrap();
    await_superseded(&lab, "oslo-1");

    lab.stop("oslo-1").unwrap();
    lab.heal_all().unwrap();
    succeeded(run(&lab, "oslo-1", "reset"));
    lab.start("oslo-1").unwrap();
    assert_eq!(lab.status("oslo-1").unwrap().raw["nodes"].as_array().unwrap().len(), 3);
    assert_eq!(fs::read_to_string(lab.mount("oslo-1").join("hull")).unwrap(), "lines");
    converge(&lab);
}

/// What an old disk does while it cannot know, and what the site's present nodes do meanwhile.
fn work_apart(lab: &Lab, old: &str, present: &str) -> Vec<u8> {
    let survey = noise(2, 3 << 20);
    let (apart, site) = (lab.mount(old), lab.mount(present));
    fs::write(site.join("hull"), "the site's").unwrap();
    sh(&apart, "mkdir -m 700 private && echo -n apart >hull && mv keel private/keel && rm scrap");
    fs::write(apart.join("private/survey"), &survey).unwrap();
    (0..200).for_each(|n| fs::write(apart.join(format!("private/sounding-{n}")), n.to_string()).unwrap());
    survey
}

fn assert_delivered(lab: &Lab, node: &str, survey: &[u8]) {
    let tree = lab.mount(node);
    eventually("the last save", || fs::read(tree.join("private/sounding-199")).is_ok_and(|it| it == b"199"));
    eventually("the rest", || {
        let files = fs::read_dir(&tree).unwrap().filter_map(|file| fs::read(file.unwrap().path()).ok());
        BTreeSet::from_iter(files) == [b"apart".to_vec(), b"the site's".to_vec()].into()
            && fs::read(tree.join("private/survey")).is_ok_and(|it| it == survey)
            && fs::read_dir(tree.join("private")).unwrap().count() == 202
    });
    assert_eq!(fs::metadata(tree.join("private")).unwrap().mode() & 0o777, 0o700);
}

#[test]
fn an_old_disk_that_the_fleet_refuses_delivers_what_it_has_confirmed() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen"), Site::new("oslo").spares(1)]));
    sh(lab.mount("oslo-1"), "for name in hull keel scrap; do echo old >$name; done");
    converge(&lab);
    lab.snapshot_disk("oslo-1", "alone").unwrap();
    lab.start("oslo-2").unwrap();
    succeeded(run(&lab, "oslo-2", &format!("node remove {}", lab.address("oslo-1"))));
    lab.wait("oslo-2", &[], PATIENCE).unwrap();
    lab.roll_back("oslo-1", "alone").unwrap();
    lab.cut("oslo-1").unwrap();
    lab.start("oslo-1").unwrap();
    let survey = work_apart(&lab, "oslo-1", "oslo-2");

    lab.heal_all().unwrap();
    await_superseded(&lab, "oslo-1");
    ["bergen", "oslo-2"].into_iter().for_each(|node| assert_delivered(&lab, node, &survey));
    eventually("the alarm to say so", || {
        succeeded(run(&lab, "oslo-1", "status")).contains("have been delivered to bergen")
    });
    assert!(!succeeded(run(&lab, "bergen", "conflicts --json")).contains("lost-save"));
}

/// It has committed them too, and one is in a file that is still open.
#[test]
fn an_old_disk_of_the_primary_delivers_its_saves_to_its_neighbours_and_then_stops() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen").spares(2)]));
    sh(lab.mount("bergen-1"), "for name in hull keel scrap; do echo old >$name; done");
    converge(&lab);
    lab.snapshot_disk("bergen-1", "installed").unwrap();
    ["bergen-2", "bergen-3"].into_iter().for_each(|node| lab.start(node).unwrap());
    lab.cut("bergen-1").unwrap();
    lab.roll_back("bergen-1", "installed").unwrap();
    lab.start("bergen-1").unwrap();
    let survey = work_apart(&lab, "bergen-1", "bergen-2");
    fs::create_dir(lab.mount("bergen-1").join("logs")).unwrap();
    let mut open = fs::File::create(lab.mount("bergen-1").join("logs/engine")).unwrap();
    open.write_all(b"running").and_then(|()| open.sync_all()).unwrap();

    lab.heal_all().unwrap();
    eventually("the old disk to stop", || lab.pid("bergen-1").is_none());
    assert_delivered(&lab, "bergen-3", &survey);
    assert_eq!(fs::read(lab.mount("bergen-3").join("logs/engine")).unwrap(), b"running");
    lab.wait("bergen-2", &[], PATIENCE).unwrap();
    assert!(!succeeded(run(&lab, "bergen-2", "conflicts --json")).contains("lost-save"));
}
