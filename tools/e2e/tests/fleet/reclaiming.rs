//! Logs that are truncated, and sites that turn out to be older than what is left.

use std::fs;

use hawser_e2e::{Lab, Site, Topology, converge, eventually, fleet, fleet_of, privileged, seal, sh};
use hawser_model::{Name, Time};
use hawser_store::Store;
use hawser_tree::{Ino, Tree};

fn keep_nothing(lab: &Lab) {
    assert!(lab.hawser("shore", &["retention", "0s", "--yes"]).unwrap().status.success());
}

fn truncated(lab: &Lab, site: &str) -> u64 {
    lab.status(site).unwrap().raw["truncated_csn"].as_u64().unwrap()
}

/// Waits until all that has been done so far has left the logs of `sites`.
fn truncate(lab: &Lab, sites: &[&str]) {
    sh(lab.mount("shore"), "touch .");
    converge(lab);
    let before = lab.status("shore").unwrap().committed_csn;
    sh(lab.mount("shore"), "touch .");
    eventually("the logs to be truncated", || sites.iter().all(|site| truncated(lab, site) >= before));
    converge(lab);
}

#[test]
fn the_period_is_set_at_the_primary_and_an_absent_site_holds_reclaiming_back() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["shore", "skarv"]);
    let said = |site, args: &[&str]| {
        let output = lab.hawser(site, args).unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    assert!(said("shore", &["retention", "0s"]).contains("would discard"));
    assert!(said("skarv", &["retention", "90d"]).contains("only the primary"));
    assert!(said("shore", &["retention"]).contains("30 days"));
    sh(lab.mount("shore"), "echo 1 > plan");
    keep_nothing(&lab);
    truncate(&lab, &["shore", "skarv"]);

    lab.cut("skarv").unwrap();
    let left_at = lab.status("shore").unwrap().committed_csn;
    sh(lab.mount("shore"), "rm plan");
    seal(&lab, "shore");
    eventually("status to name it", || said("shore", &["status"]).contains("Reclaiming waits for skarv to"));
    assert!(truncated(&lab, "shore") <= left_at);

    // So its move still finds the file, and brings it back.
    sh(lab.mount("skarv"), "mv plan moved");
    seal(&lab, "skarv");
    lab.heal("skarv").unwrap();
    truncate(&lab, &["shore", "skarv"]);
    assert_eq!(sh(lab.mount("shore"), "cat moved"), "1\n");
    eventually("status to name nobody", || !said("shore", &["status"]).contains("Reclaiming"));
}

#[test]
fn sites_that_are_older_than_the_log_are_sent_the_difference_and_keep_their_own_work() {
    if !privileged() {
        return;
    }
    let future = Site::new("tind").nodes(0).spares(1);
    let lab = fleet(Topology::new([Site::new("shore"), Site::new("skarv"), future]));
    let (shore, skarv) = (lab.mount("shore"), lab.mount("skarv"));
    sh(&shore, "mkdir many a b; for f in edited deleted both moved; do echo old-$f > $f; done");
    // Names that do not compress, so that a listing of them would show on the wire.
    let name = |n| hawser_e2e::noise(n, 100).iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    (0..1000).for_each(|n| fs::create_dir(shore.join("many").join(name(n))).unwrap());
    keep_nothing(&lab);
    converge(&lab);
    lab.snapshot_disk("skarv", "old").unwrap();
    sh(&shore, "echo new > edited; echo shore > both; rm deleted; mv a b/; mv moved b/a/; echo new > made");
    truncate(&lab, &["shore", "skarv"]);

    lab.cut("skarv").unwrap();
    lab.roll_back("skarv", "old").unwrap();
    lab.start("skarv").unwrap();
    sh(&skarv, "echo skarv > both; echo rescued > deleted; echo own > a/own");
    seal(&lab, "skarv");
    let before = lab.wire_between("shore", "skarv").sent_bytes;
    lab.heal("skarv").unwrap();
    converge(&lab);
    assert_eq!(
        sh(&skarv, "cat edited made b/a/moved b/a/own Recovered/* both both?*; ls | wc -l"),
        "new\nnew\nold-moved\nown\nrescued\nshore\nskarv\n7\n"
    );
    let mut kinds: Vec<_> = lab.conflicts("shore").unwrap().into_iter().map(|it| it.kind).collect();
    kinds.sort();
    assert_eq!(kinds, ["edit-edit", "recovered"]);
    let sent = lab.wire_between("shore", "skarv").sent_bytes - before;
    assert!(sent < 70_000, "{sent} bytes, where the names alone are 100,000");

    lab.start("tind-1").unwrap();
    sh(lab.mount("tind-1"), "echo tind > first");
    converge(&lab);
    assert_eq!(sh(lab.mount("tind-1"), "ls many | wc -l; cat first both"), "1000\ntind\nshore\n");
}

#[test]
fn a_primary_that_is_restored_from_before_the_log_takes_the_state_of_another_site() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["shore", "skarv"]);
    sh(lab.mount("shore"), "echo 1 > plan");
    keep_nothing(&lab);
    converge(&lab);
    lab.snapshot_disk("shore", "old").unwrap();
    sh(lab.mount("skarv"), "echo 2 > plan; echo new > made");
    truncate(&lab, &["shore", "skarv"]);
    lab.roll_back("shore", "old").unwrap();
    lab.start("shore").unwrap();
    sh(lab.mount("shore"), "echo own > own");
    converge(&lab);
    assert_eq!(sh(lab.mount("shore"), "cat *"), "new\nown\n2\n");
}

/// Changes a file's mode in a stopped node's rows, as a bug might, with no entry.
fn tamper(lab: &Lab, node: &str, name: &str) {
    let mut store = Store::open(&lab.data_dir(node).join("rows")).unwrap();
    let rows = store.snapshot().clone();
    let mut tree = Tree::open(&rows, Time(0));
    let id = tree.view().lookup(Ino::ROOT, &Name::new(name).unwrap()).unwrap().seen.object;
    let mut object = tree.view().object(id).unwrap();
    object.branches[0].attrs.mode = 0o400;
    tree.replace(id, Some(object), None, false);
    store.commit(tree.finish().0, &[]).unwrap();
    store.sync().unwrap();
}

#[test]
fn trees_that_differ_after_the_same_commits_raise_an_alarm_that_names_the_file() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["shore", "skarv"]);
    sh(lab.mount("shore"), "mkdir $(seq 100); echo 1 > plan; echo 2 > other");
    converge(&lab);
    let peer = |site| lab.status(site).unwrap().raw["peers"][0].clone();
    assert_eq!(peer("shore")["diverged"], false);
    lab.stop("skarv").unwrap();
    tamper(&lab, "skarv", "plan");
    lab.start("skarv").unwrap();
    for site in ["shore", "skarv"] {
        eventually("the file to be named", || peer(site)["differing_paths"] == serde_json::json!(["plan"]));
        assert!(String::from_utf8(lab.hawser(site, &["status"]).unwrap().stdout).unwrap().contains("ALARM"));
    }
}
