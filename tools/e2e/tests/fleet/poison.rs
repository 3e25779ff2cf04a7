//! Commands that meet a bug. Each test plants one in running nodes: see `hawser_site`'s `poison/planted.rs`.

use std::fs;
use std::io::{BufRead, Write};
use std::time::Duration;

use hawser_e2e::{Lab, PATIENCE, Site, Topology, converge, eventually, fleet, hawser_binary, privileged, sh};
use serde_json::Value;

const BUGS: [&str; 3] = ["panic", "overflow", "loop"];

/// Bergen, which is the primary, and two vessels.
fn fleet_with(nodes: [usize; 3]) -> Option<Lab> {
    if hawser_binary().iter().any(|part| part == "release") {
        _ = writeln!(std::io::stderr(), "SKIPPED: bugs cannot be planted in a release build");
        assert!(std::env::var_os("CI").is_none());
        return None;
    }
    let sites = ["bergen", "skarv", "terne"].into_iter().zip(nodes).filter(|(_, nodes)| *nodes > 0);
    privileged().then(|| fleet(Topology::new(sites.map(|(name, nodes)| Site::new(name).nodes(nodes)))))
}

fn plant(lab: &Lab, who: &str, bug: &str) {
    lab.nodes(who).iter().for_each(|node| fs::write(lab.data_dir(node).join("planted"), bug).unwrap());
}

fn alarm(lab: &Lab, at: &str, kind: &str) -> Option<Value> {
    let status: Value =
        serde_json::from_slice(&lab.hawser(at, &["status", "--json"]).unwrap().stdout).ok()?;
    status["alarms"].as_array().unwrap().iter().find(|alarm| alarm["kind"] == kind).cloned()
}

/// The bug is fixed, and an administrator says so.
fn mend(lab: &Lab, site: &str) {
    plant(lab, site, "");
    assert!(lab.hawser(site, &["poison", "--clear"]).unwrap().status.success());
    assert_eq!(alarm(lab, site, "poison"), None);
}

fn has(lab: &Lab, at: &str, path: &str) -> bool {
    lab.mount(at).join(path).exists()
}

#[test]
fn a_call_that_meets_a_bug_fails_alone() {
    let Some(lab) = fleet_with([1, 3, 0]) else { return };
    for (round, bug) in BUGS.into_iter().enumerate() {
        plant(&lab, "skarv", &format!("{bug} shown"));
        let open = fs::File::create(lab.mount("skarv-3").join(format!("open-{bug}"))).unwrap();
        for _ in 0..2 {
            let refused = fs::create_dir(lab.mount("skarv-2").join("poison")).unwrap_err();
            assert_eq!(refused.raw_os_error(), Some(libc::EIO));
        }
        (&open).write_all(b"still open").and_then(|()| open.sync_all()).unwrap();
        drop(open);
        sh(lab.mount("skarv-2"), &format!("mkdir {bug}; echo after > {bug}/f"));
        converge(&lab);
        assert!(alarm(&lab, "skarv-1", "poison").is_some() && alarm(&lab, "bergen", "poison").is_none());
        // The second call never reached the log.
        let listed = String::from_utf8(lab.hawser("skarv-2", &["poison"]).unwrap().stdout).unwrap();
        let [line] = listed.lines().collect::<Vec<_>>()[..] else { panic!("{listed}") };
        let account = fs::read_to_string(line.rsplit(' ').next().unwrap()).unwrap();
        let cause = ["a planted bug", "overflowed the stack", "did not end"][round];
        assert!(account.contains(cause) && account.contains("name: poison"), "{account}");
        mend(&lab, "skarv");
    }
    // Without the bug, and from nothing but its log, a node still skips what it has skipped.
    lab.kill("skarv").unwrap();
    fs::remove_dir_all(lab.data_dir("skarv-2").join("rows")).unwrap();
    lab.start("skarv").unwrap();
    converge(&lab);
    assert!(!has(&lab, "skarv-2", "poison"));
}

#[test]
fn a_save_that_cannot_be_sealed_stays_readable_and_holds_no_other_up() {
    let Some(lab) = fleet_with([3, 1, 0]) else { return };
    for (site, other, bug) in [("bergen", "skarv", "loop"), ("skarv", "bergen", "overflow")] {
        plant(&lab, site, &format!("{bug} logged"));
        sh(
            lab.mount(site),
            &format!("mkdir {bug}; cd {bug}; echo before > a; echo saved > poison; echo after > b"),
        );
        eventually("the other saves", || {
            has(&lab, other, &format!("{bug}/b")) && has(&lab, other, &format!("{bug}/a"))
        });
        assert_eq!(alarm(&lab, site, "poison").unwrap()["paths"][0], format!("{bug}/poison"));
        let skipped = || lab.hawser(site, &["poison"]).unwrap().stdout.lines().count();
        let skipped_before = skipped();
        lab.restart(site).unwrap();
        assert_eq!(sh(lab.mount(site), &format!("cat {bug}/poison")), "saved\n");
        assert_eq!(lab.path_status(site, &format!("{bug}/poison")).unwrap().state, "tentative");
        lab.wait(site, &["--site", site], Duration::from_secs(3)).expect_err("a save has not left");
        assert_eq!(skipped(), skipped_before, "a restart does not meet the bug again");
        mend(&lab, site);
        converge(&lab);
        assert!(has(&lab, other, &format!("{bug}/poison")));
    }
}

#[test]
fn a_peers_entry_that_meets_a_bug_pauses_only_what_comes_from_that_peer() {
    let Some(lab) = fleet_with([3, 1, 1]) else { return };
    for bug in BUGS {
        ["bergen", "terne"].into_iter().for_each(|site| plant(&lab, site, &format!("{bug} shown")));
        sh(lab.mount("skarv"), &format!("echo aboard > poison-{bug}"));
        eventually("the alarms", || {
            alarm(&lab, "bergen", "poison").and(alarm(&lab, "skarv", "refused")).is_some()
        });
        sh(lab.mount("terne"), &format!("echo elsewhere > terne-{bug}"));
        sh(lab.mount("bergen"), &format!("echo ashore > bergen-{bug}"));
        lab.wait("terne", &["--site", "terne", "--site", "bergen"], PATIENCE).unwrap();
        eventually("the vessel to hear of both", || has(&lab, "skarv", &format!("terne-{bug}")));
        assert!(!has(&lab, "bergen", &format!("poison-{bug}")));
        ["bergen", "terne"].into_iter().for_each(|site| mend(&lab, site));
        converge(&lab);
        assert!(has(&lab, "terne", &format!("poison-{bug}")));
    }
}

#[test]
fn a_command_that_fails_on_one_node_alone_is_not_skipped() {
    let Some(lab) = fleet_with([3, 0, 0]) else { return };
    let leader = lab.leader("bergen").unwrap();
    let other = lab.nodes("bergen").into_iter().find(|node| *node != leader).unwrap();
    plant(&lab, &leader, "panic shown");
    sh(lab.mount(&other), "echo saved > poison");
    eventually("the node to doubt itself", || {
        fs::read_to_string(lab.log(&leader)).unwrap().contains("will be made again")
    });
    sh(lab.mount(&other), "echo later > f");
    plant(&lab, &leader, "");
    converge(&lab);
    assert!(has(&lab, &leader, "poison") && alarm(&lab, &leader, "poison").is_none());
}

#[test]
fn a_node_that_was_away_and_lacks_the_bug_ends_up_like_the_others() {
    let Some(lab) = fleet_with([3, 0, 0]) else { return };
    lab.stop("bergen-3").unwrap();
    ["bergen-1", "bergen-2"].into_iter().for_each(|node| plant(&lab, node, "panic shown"));
    fs::create_dir(lab.mount("bergen-1").join("poison")).unwrap_err();
    sh(lab.mount("bergen-1"), "echo later > f");
    lab.start("bergen-3").unwrap();
    assert!(has(&lab, "bergen-3", "f") && !has(&lab, "bergen-3", "poison"));
    converge(&lab);
}

#[test]
fn a_site_that_is_killed_in_the_middle_of_an_endless_command_comes_back() {
    let Some(lab) = fleet_with([1, 3, 0]) else { return };
    for site in ["bergen", "skarv"] {
        sh(lab.mount(site), &format!("echo before > {site}"));
        plant(&lab, site, "loop shown");
        let path = lab.mount(site).join("poison");
        std::thread::scope(|scope| {
            scope.spawn(|| fs::create_dir(path).unwrap_err());
            std::thread::sleep(Duration::from_millis(700));
            lab.kill(site).unwrap();
        });
        lab.start(site).unwrap();
        sh(lab.mount(site), &format!("echo after >> {site}"));
    }
    converge(&lab);
    assert_eq!(sh(lab.mount("bergen"), "cat bergen skarv"), "before\nafter\nbefore\nafter\n");
}
