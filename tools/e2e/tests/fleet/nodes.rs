//! A site of several nodes loses any of them, in every way, while people work on all of them.

use std::fs;
use std::io::Write;
use std::path::Path;

use hawser_e2e::{
    Lab, PATIENCE, Site, Topology, converge, eventually, fleet, noise, privileged, wear_reserves,
};

use crate::office::Office;

const SITES: [&str; 2] = ["shore", "vessel"];

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Stop,
    Pause,
    CutOff,
    PowerLoss,
    EmptyDisk,
    OldDisk,
    DamagedDisk,
}

/// Two sites, of which `site` has this many nodes, each with a file system of its own.
fn fleet_with(site: &str, nodes: usize) -> Lab {
    let build =
        |name| if name == site { Site::new(name).nodes(nodes).disk_mib(2048) } else { Site::new(name) };
    fleet(Topology::new(SITES.map(build)))
}

fn others(lab: &Lab, node: &str) -> Vec<String> {
    lab.nodes(lab.site_of(node)).into_iter().filter(|other| other != node).collect()
}

fn leader_or_follower(lab: &Lab, site: &str, leader: bool) -> String {
    let node = lab.leader(site).unwrap();
    if leader { node } else { others(lab, &node).remove(0) }
}

/// Flips a byte in every page of every file under `dir`.
fn damage(dir: &Path) {
    for path in fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            damage(&path);
        } else if fs::metadata(&path).unwrap().len() < 16 << 20 {
            let mut bytes = fs::read(&path).unwrap();
            bytes.iter_mut().skip(100).step_by(4096).for_each(|byte| *byte ^= 0x10);
            fs::write(path, bytes).unwrap();
        }
    }
}

impl Fault {
    fn strike(self, lab: &Lab, node: &str) {
        match self {
            Self::Kill | Self::DamagedDisk => lab.kill(node),
            Self::Stop => lab.stop(node),
            Self::Pause => lab.pause(node),
            Self::CutOff => lab.isolate(node),
            Self::PowerLoss => lab.power_loss(node),
            Self::EmptyDisk => lab.wipe(node),
            Self::OldDisk => lab.roll_back(node, "old"),
        }
        .unwrap();
        if let Self::DamagedDisk = self {
            ["log", "rows", "content"].into_iter().for_each(|part| damage(&lab.data_dir(node).join(part)));
        }
    }

    /// The others carry on meanwhile, and afterwards the node does too.
    fn endure(self, lab: &Lab, office: &Office, node: &str) {
        println!("{self:?} at {node}");
        let outage = || {
            self.strike(lab, node);
            office.await_work(&others(lab, node));
            match self {
                Self::Pause => lab.resume(node),
                Self::CutOff => lab.heal(node),
                _ => lab.launch(node),
            }
            .unwrap();
            lab.wait_ready(node, PATIENCE).unwrap();
        };
        match self {
            // The node's own people wait, and then find that their calls have succeeded.
            Self::Pause | Self::CutOff => outage(),
            _ => office.excusing(node, outage),
        }
        office.await_work(&lab.nodes(lab.site_of(node)));
    }
}

fn leader_and_follower_endure(site: &str, faults: &[Fault]) {
    if !privileged() {
        return;
    }
    let lab = fleet_with(site, 3);
    Office::run(&lab, site, |office| {
        lab.snapshot_disk(site, "old").unwrap();
        for fault in faults {
            for leader in [true, false] {
                fault.endure(&lab, office, &leader_or_follower(&lab, site, leader));
            }
        }
    });
    assert_eq!(lab.status(site).unwrap().nodes.len(), 3);
}

const OF_PROCESSES: [Fault; 4] = [Fault::Kill, Fault::Pause, Fault::CutOff, Fault::Stop];
/// An empty disk comes last: it makes a new node, and the old copy is that of a removed one.
const OF_DISKS: [Fault; 4] = [Fault::PowerLoss, Fault::OldDisk, Fault::DamagedDisk, Fault::EmptyDisk];

#[test]
fn the_primary_survives_nodes_that_are_killed_paused_or_cut_off() {
    leader_and_follower_endure("shore", &OF_PROCESSES);
}

#[test]
fn a_vessel_survives_nodes_that_are_killed_paused_or_cut_off() {
    leader_and_follower_endure("vessel", &OF_PROCESSES);
}

#[test]
fn the_primary_survives_old_damaged_and_empty_disks() {
    leader_and_follower_endure("shore", &OF_DISKS);
}

#[test]
fn a_vessel_survives_old_damaged_and_empty_disks() {
    leader_and_follower_endure("vessel", &OF_DISKS);
}

/// After some seconds the others give a node up, and seal the saves that it had under way.
#[test]
fn a_node_that_was_given_up_for_dead_finishes_its_calls() {
    if !privileged() {
        return;
    }
    let lab = fleet_with("vessel", 3);
    let times_given_up = |nodes: &[String]| -> usize {
        nodes
            .iter()
            .map(|node| fs::read_to_string(lab.log(node)).unwrap().matches("a node is down").count())
            .sum()
    };
    Office::run(&lab, "vessel", |office| {
        for fault in [Fault::Pause, Fault::CutOff] {
            let leader = lab.leader("vessel").unwrap();
            let others = others(&lab, &leader);
            let before = times_given_up(&others);
            fault.strike(&lab, &leader);
            eventually("the node to be given up", || times_given_up(&others) > before);
            lab.resume(&leader).and_then(|()| lab.heal(&leader)).unwrap();
            office.await_work(&lab.nodes("vessel"));
        }
    });
}

/// Another program takes every block, and the site goes on until the node has used up its reserve.
#[test]
fn a_node_whose_disk_is_kept_full_stops_only_itself_and_needs_no_restart() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("shore"), Site::new("vessel").nodes(3).disk_mib(256)]));
    Office::run(&lab, "vessel", |office| {
        for leader in [true, false] {
            let node = &leader_or_follower(&lab, "vessel", leader);
            let (others, path) = (others(&lab, node), lab.disk_dir(node).join("filler"));
            office.excusing(node, || {
                let mut filler = fs::File::create(&path).unwrap();
                eventually("the node to stall", || {
                    for piece in [1 << 20, 4096] {
                        while filler.write_all(&vec![1; piece]).is_ok() {}
                    }
                    wear_reserves(&lab.mount(&others[0]));
                    lab.status(&others[0])
                        .is_ok_and(|status| status.role_of(lab.address(node)) == Some("catching-up"))
                });
                office.await_work(&others);
                lab.wait(&others[0], &[], PATIENCE).unwrap();
                // Others may have inherited the descriptor, so unlinking might free nothing.
                filler.set_len(0).unwrap();
                office.await_work(&lab.nodes("vessel"));
            });
        }
    });
}

fn whole_site_comes_back(site: &str) {
    if !privileged() {
        return;
    }
    let lab = fleet_with(site, 3);
    Office::run(&lab, site, |office| {
        for fault in [Fault::Kill, Fault::PowerLoss, Fault::Kill, Fault::PowerLoss] {
            office.excusing(site, || {
                fault.strike(&lab, site);
                lab.start(site).unwrap();
            });
            office.await_work(&lab.nodes(site));
        }
    });
}

#[test]
fn the_primary_comes_back_after_losing_all_nodes_at_once() {
    whole_site_comes_back("shore");
}

#[test]
fn a_vessel_comes_back_after_losing_all_nodes_at_once() {
    whole_site_comes_back("vessel");
}

/// Two nodes hold the latest saves. One dies, and the other comes back without them.
#[test]
fn a_forgetful_node_makes_no_majority_with_one_that_lags() {
    if !privileged() {
        return;
    }
    let lab = fleet_with("vessel", 3);
    let nodes = lab.nodes("vessel");
    let [holder, forgetful, laggard] = &nodes[..] else { unreachable!() };
    Office::run(&lab, "vessel", |office| {
        lab.snapshot_disk(forgetful, "old").unwrap();
        for fault in [Fault::OldDisk, Fault::DamagedDisk] {
            lab.isolate(laggard).unwrap();
            office.await_work(&nodes[..2]);
            office.excusing(holder, || {
                office.excusing(forgetful, || {
                    lab.kill(holder).unwrap();
                    fault.strike(&lab, forgetful);
                    lab.heal(laggard).unwrap();
                    lab.launch(forgetful).unwrap();
                    office.assert_stands_still();
                    lab.start("vessel").unwrap();
                });
            });
            office.await_work(&nodes);
        }
    });
}

/// The primary, since no other site could invite its new node.
#[test]
fn a_site_that_restarts_without_one_of_its_disks_carries_on_once_that_is_replaced() {
    if !privileged() {
        return;
    }
    let lab = fleet_with("shore", 3);
    fs::write(lab.mount("shore-3").join("drawing"), noise(1, 100_000)).unwrap();
    for (lost, restarted) in [("shore-3", &["shore-2"][..]), ("shore-1", &["shore-2", "shore-3"])] {
        lab.wipe(lost).unwrap();
        restarted.iter().for_each(|node| lab.kill(node).unwrap());
        restarted.iter().for_each(|node| lab.launch(node).unwrap());
        // The first token may be from before the loss was noticed.
        eventually("the new disk to join", || lab.launch(lost).is_ok());
        lab.start("shore").unwrap();
        assert!(fs::read(lab.mount(lost).join("drawing")).unwrap() == noise(1, 100_000));
    }
    converge(&lab);
    assert_eq!(lab.status("shore").unwrap().nodes.len(), 3);
}

#[test]
fn a_token_from_a_site_without_a_majority_works_once_and_only_where_it_was_issued() {
    if !privileged() {
        return;
    }
    let lab = fleet_with("vessel", 3);
    ["vessel-2", "vessel-3"].into_iter().for_each(|node| lab.wipe(node).unwrap());
    eventually("the loss to be noticed", || {
        hawser(&lab, "vessel-1", &["node", "list"]).1.matches("down").count() == 2
    });
    let invite = || lab.hawser("vessel-1", &["invite", "--site", "vessel"]).unwrap().stdout;
    let join = |node: &str, token: &[u8]| {
        let (data, listen) = (lab.data_dir(node), lab.address(node).to_string());
        let token = str::from_utf8(token).unwrap().trim();
        hawser(&lab, node, &["join", "--data", data.to_str().unwrap(), "--listen", &listen, "--token", token])
    };
    let (token, unused) = (invite(), invite());
    assert!(join("vessel-2", &token).0);
    assert!(join("vessel-3", &token).1.contains("already been used"));
    lab.kill("vessel-1").unwrap();
    lab.launch("vessel-1").unwrap();
    eventually("a refusal", || join("vessel-3", &unused).1.contains("has restarted"));
}

#[test]
fn five_nodes_survive_two_faults_at_once() {
    if !privileged() {
        return;
    }
    let lab = fleet_with("shore", 5);
    Office::run(&lab, "shore", |office| {
        lab.snapshot_disk("shore", "old").unwrap();
        for fault in [Fault::OldDisk, Fault::DamagedDisk, Fault::EmptyDisk] {
            let leader = lab.leader("shore").unwrap();
            let mut rest = others(&lab, &leader);
            let paused = rest.pop().unwrap();
            lab.pause(&paused).unwrap();
            office.excusing(&leader, || {
                fault.strike(&lab, &leader);
                office.await_work(&rest);
                lab.start(&leader).unwrap();
            });
            lab.resume(&paused).unwrap();
            office.await_work(&lab.nodes("shore"));
        }
    });
}

/// Returns whether the command succeeded, and all that it printed.
fn hawser(lab: &Lab, node: &str, args: &[&str]) -> (bool, String) {
    let output = lab.hawser_within(node, args, PATIENCE).unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

/// The first nodes hold the only copies at first, so this also shows that newcomers take the bytes.
#[test]
fn every_node_is_replaced_while_the_site_is_offline() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("shore"), Site::new("vessel").nodes(3).spares(3)]));
    lab.cut("vessel").unwrap();
    for step in 1..=3 {
        let (old, new) = (format!("vessel-{step}"), format!("vessel-{}", step + 3));
        fs::write(lab.mount(&old).join(format!("file-{step}")), noise(step, 2 << 20)).unwrap();
        lab.start(&new).unwrap();
        lab.kill(&old).unwrap();
        let (removed, said) = hawser(&lab, &new, &["node", "remove", &lab.address(&old).to_string()]);
        assert!(removed, "{said}");
    }
    let (_, list) = hawser(&lab, "vessel-6", &["node", "list"]);
    let listed = |number| list.contains(&lab.address(&format!("vessel-{number}")).to_string());
    assert_eq!((1..=6).map(listed).collect::<Vec<_>>(), [false, false, false, true, true, true], "{list}");
    let (removed, said) = hawser(&lab, "vessel-6", &["node", "remove", "nobody:1"]);
    assert!(!removed && said.contains("no node"), "{said}");

    lab.heal("vessel").unwrap();
    lab.wait("shore", &[], PATIENCE).unwrap();
    for step in 1..=3 {
        assert!(fs::read(lab.mount("shore").join(format!("file-{step}"))).unwrap() == noise(step, 2 << 20));
    }
    lab.launch("vessel-1").unwrap();
    eventually("the removed node to stop", || !lab.is_running("vessel-1"));
    assert!(fs::read_to_string(lab.log("vessel-1")).unwrap().contains("removed from its site"));
}

/// Five nodes become one. Leader and follower are each removed alive and dead, and by another node.
#[test]
fn nodes_are_removed_while_people_work() {
    if !privileged() {
        return;
    }
    let lab = fleet_with("vessel", 5);
    Office::run(&lab, "vessel", |office| {
        // The audit reads through the first node, so that one stays.
        let mut left = lab.nodes("vessel");
        for (leader, dead) in [(true, false), (true, true), (false, true), (false, false)] {
            while leader && lab.leader("vessel").unwrap() == left[0] {
                lab.pause(&left[0]).unwrap();
                office.await_work(&left[1..]);
                lab.resume(&left[0]).unwrap();
                office.await_work(&left);
            }
            let leading = lab.leader("vessel").unwrap();
            let chosen = left.iter().skip(1).position(|node| (*node == leading) == leader);
            let node = left.remove(chosen.unwrap_or(0) + 1);
            println!("removing {node}: leader {}, dead {dead}", node == leading);
            office.dismiss(&node);
            if dead { lab.kill(&node) } else { lab.expect_exit(&node) }.unwrap();
            let (removed, said) =
                hawser(&lab, &left[0], &["node", "remove", &lab.address(&node).to_string()]);
            assert!(removed, "{said}");
            eventually("the removed node to stop", || !lab.is_running(&node));
            office.await_work(&left);
            assert_eq!(lab.status(&left[0]).unwrap().nodes.len(), left.len());
        }
    });
}

/// The survivor missed the last save, which had reached shore.
#[test]
fn a_lost_majority_is_recovered_by_command() {
    if !privileged() {
        return;
    }
    let lab = fleet_with("vessel", 3);
    let (recovered, said) = hawser(&lab, "vessel-3", &["recover", "--yes"]);
    assert!(!recovered && said.contains("nothing to recover"), "{said}");
    fs::write(lab.mount("vessel-1").join("early"), "early").unwrap();
    converge(&lab);
    lab.isolate("vessel-3").unwrap();
    fs::write(lab.mount("vessel-1").join("late"), noise(1, 100_000)).unwrap();
    lab.wait("vessel-1", &[], PATIENCE).unwrap();
    lab.wipe("vessel-1").unwrap();
    lab.wipe("vessel-2").unwrap();
    lab.heal("vessel-3").unwrap();

    let (recovered, plan) = hawser(&lab, "vessel-3", &["recover"]);
    assert!(!recovered && plan.contains("SAVES MAY BE MISSING"), "{plan}");
    assert!(plan.contains(&lab.address("vessel-1").to_string()), "{plan}");
    assert!(lab.status("vessel-3").is_err(), "showing the plan must not act on it");
    let (recovered, said) = hawser(&lab, "vessel-3", &["recover", "--yes"]);
    assert!(recovered, "{said}");

    fs::write(lab.mount("vessel-3").join("after"), "after").unwrap();
    lab.start("vessel").unwrap();
    converge(&lab);
    assert_eq!(fs::read_dir(lab.mount("shore")).unwrap().count(), 3);
    assert!(fs::read(lab.mount("vessel-3").join("late")).unwrap() == noise(1, 100_000));
    assert_eq!(lab.status("vessel").unwrap().nodes.len(), 3);
}
