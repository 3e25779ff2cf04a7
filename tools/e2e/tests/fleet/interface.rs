//! The commands, fields and exit statuses that scripts rely on.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use hawser_e2e::{Lab, PATIENCE, converge, eventually, fleet_of, hawser_binary, noise, privileged, seal, sh};
use serde_json::{Value, json};

use crate::by_hand::{Machine, assert_refused, free_address, run, succeeded};

fn json(lab: &Lab, at: &str, args: &[&str]) -> Value {
    serde_json::from_str(&succeeded(lab.hawser(at, &[args, &["--json"]].concat()).unwrap())).unwrap()
}

#[test]
fn bad_usage_exits_with_2() {
    let usages: [&[&str]; 7] = [
        &[],
        &["moor"],
        &["status"],
        &["serve", "--data", "d"],
        &["init", "--data", "d", "--site", "a/b", "--listen", "host:1"],
        &["init", "--data", "d", "--site", "a", "--listen", "host"],
        &["wait", "--data", "d", "--timeout", "soon"],
    ];
    for args in usages {
        let output = run(Command::new(hawser_binary()).args(args).env_remove("HAWSER_DATA"));
        assert_eq!(output.status.code(), Some(2), "{args:?}");
        assert!(output.stdout.is_empty() && !output.stderr.is_empty(), "{args:?}");
    }
}

#[test]
fn status_conflicts_and_wait_follow_a_cut_and_its_healing() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen", "skarv"]);
    let (shore, vessel) = (lab.mount("bergen"), lab.mount("skarv"));
    sh(&shore, "mkdir hulls; echo one > hulls/lines.3dm");
    converge(&lab);
    let file = || json(&lab, "skarv", &["status", "hulls/lines.3dm"]);
    let calm = json(&lab, "skarv", &["status"]);
    assert_eq!((&calm["site"], &calm["primary"]), (&json!("skarv"), &json!("bergen")));
    for counter in ["tentative_entries", "incoming_bytes", "outgoing_bytes", "open_conflicts"] {
        assert_eq!(calm[counter], 0, "{counter}");
    }
    assert_eq!(calm["nodes"][0]["address"], lab.address("skarv").to_string());
    assert_eq!(calm["nodes"][0]["role"], "leader");
    assert_eq!((&calm["peers"][0]["site"], &calm["peers"][0]["connected"]), (&json!("bergen"), &json!(true)));
    assert_eq!(
        file(),
        json!({"path": "hulls/lines.3dm", "state": "committed", "incoming": false, "conflict": false, "damaged": false, "shown": true, "unsaved": false, "unfinished": false, "locks": [], "beneath": null, "all_committed": true})
    );
    assert_eq!(json(&lab, "skarv", &["conflicts"]), json!([]));

    lab.cut("skarv").unwrap();
    sh(&shore, "echo ashore > hulls/lines.3dm");
    sh(&vessel, "echo aboard > hulls/lines.3dm");
    seal(&lab, "skarv");
    eventually("the cut to be noticed", || {
        json(&lab, "skarv", &["status"])["peers"][0]["connected"] == false
    });
    let apart = json(&lab, "skarv", &["status"]);
    assert!(apart["tentative_entries"].as_u64().unwrap() > 0);
    assert_eq!((&apart["outgoing_bytes"], &apart["committed_csn"]), (&json!(7), &calm["committed_csn"]));
    assert_ne!(apart["tree_digest"], calm["tree_digest"]);
    assert_eq!(file()["state"], "tentative");
    let wait = |args: &[&str]| lab.hawser("skarv", &[&["wait", "--timeout", "2"], args].concat()).unwrap();
    assert_refused(wait(&["--readable"]), "timed out");
    assert_refused(wait(&["--site", "skarv"]), "timed out");

    lab.heal("skarv").unwrap();
    converge(&lab);
    assert_refused(lab.hawser("skarv", &["wait", "--site", "atlantis"]).unwrap(), "no site called");
    let (together, conflicts) = (json(&lab, "skarv", &["status"]), json(&lab, "bergen", &["conflicts"]));
    assert_eq!(together["open_conflicts"], 1);
    assert!(together["committed_csn"].as_u64() > calm["committed_csn"].as_u64());
    assert_eq!((&conflicts[0]["path"], &conflicts[0]["site"]), (&json!("hulls/lines.3dm"), &json!("skarv")));
    assert!(conflicts[0]["kind"].is_string());
    assert_eq!(
        fs::read_to_string(shore.join(conflicts[0]["copy_path"].as_str().unwrap())).unwrap(),
        "aboard\n"
    );
    assert_eq!(
        file(),
        json!({"path": "hulls/lines.3dm", "state": "committed", "incoming": false, "conflict": true, "damaged": false, "shown": true, "unsaved": false, "unfinished": false, "locks": [], "beneath": null, "all_committed": true})
    );
}

#[test]
fn a_file_is_incoming_until_its_bytes_arrive_and_tentative_until_the_primary_has_them() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen", "skarv"]);
    let (shore, vessel) = (lab.mount("bergen").join("model"), lab.mount("skarv").join("model"));
    fs::write(&vessel, "small").unwrap();
    converge(&lab);
    // At this rate the bytes need longer than the test's patience.
    lab.reshape("skarv", hawser_e2e::Link::new(0.5, 20, 0.0)).unwrap();
    let model = noise(1, 20 << 20);
    fs::write(&vessel, &model).unwrap();
    eventually("the entry to arrive", || json(&lab, "bergen", &["status"])["incoming_bytes"] == 20 << 20);
    eventually("its commit to come back", || json(&lab, "skarv", &["status"])["tentative_entries"] == 0);
    assert_eq!(json(&lab, "bergen", &["status", "model"])["incoming"], true);
    assert_eq!(fs::read(&shore).unwrap(), b"small");
    assert_eq!(json(&lab, "skarv", &["status", "model"])["state"], "tentative");
    assert_eq!(xattr::get(&vessel, "user.hawser.state").unwrap().unwrap(), b"tentative");
    for site in ["bergen", "skarv"] {
        assert_refused(lab.hawser(site, &["wait", "--timeout", "2"]).unwrap(), "timed out");
    }

    lab.reshape("skarv", hawser_e2e::Link::UNSHAPED).unwrap();
    lab.wait("skarv", &["--site", "skarv"], PATIENCE).unwrap();
    assert!(fs::read(&shore).unwrap() == model);
    assert_eq!(xattr::get(&vessel, "user.hawser.state").unwrap().unwrap(), b"committed");
}

#[test]
fn a_save_that_is_still_a_draft_counts_as_tentative() {
    if !privileged() {
        return;
    }
    let bergen = Machine::primary("bergen");
    let status = format!("'{}' status --json", hawser_binary().display());
    let while_open = sh(&bergen.mount, &format!("exec 3> log; echo calm >&3; {status}"));
    assert_eq!(serde_json::from_str::<Value>(&while_open).unwrap()["tentative_entries"], 1);
    bergen.ok(&["wait"]);
    assert_eq!(bergen.json(&["status"])["tentative_entries"], 0);
}

#[test]
fn a_node_is_found_by_flag_by_environment_or_from_inside_its_mount() {
    if !privileged() {
        return;
    }
    let bergen = Machine::primary("bergen");
    let hulls = bergen.mount.join("hulls");
    sh(&bergen.mount, "mkdir hulls; echo one > hulls/lines");
    let hawser = || {
        let mut command = Command::new(hawser_binary());
        command.env_remove("HAWSER_DATA");
        command
    };
    let token = succeeded(run(hawser().args(["invite", "--site", "skarv"]).env("HAWSER_DATA", &bergen.data)));
    assert_eq!(token.split_whitespace().count(), 1);
    succeeded(run(hawser().arg("wait").current_dir(&hulls)));
    assert!(succeeded(run(hawser().arg("status").current_dir(&hulls))).contains("bergen"));
    for command in [
        hawser().args(["status", "lines"]).current_dir(&hulls),
        hawser().arg("status").arg(hulls.join("lines")),
    ] {
        assert!(succeeded(run(command)).starts_with("hulls/lines: committed"));
    }
    assert_refused(run(hawser().arg("status").arg(hulls.join("keel"))), "no such file");
    assert_refused(run(hawser().args(["status", "/etc/passwd"])), "not inside a Hawser mount");
}

#[test]
fn a_user_is_told_no_more_than_the_mount_would_show() {
    if !privileged() {
        return;
    }
    let mut bergen = Machine::primary("bergen");
    let mut skarv = bergen.enrol("skarv");
    sh(&bergen.mount, "mkdir -m 755 open; mkdir -m 750 tenders; chgrp 4242 tenders");
    skarv.ok(&["wait"]);
    bergen.signal("TERM");
    sh(&skarv.mount, "echo aboard | tee open/notes tenders/bid");
    skarv.signal("TERM");
    bergen.serve();
    sh(&bergen.mount, "echo ashore | tee open/notes tenders/bid");
    skarv.serve();
    bergen.ok(&["wait"]);

    // The build directory may be closed to other users.
    let program = bergen.mount.with_file_name("hawser");
    sh("/", &format!("cp '{}' '{}'", hawser_binary().display(), program.display()));
    let as_user = |groups: &str, args: &[&str]| {
        let mut command = Command::new("setpriv");
        command.args(["--reuid=4000", "--regid=4000", "--groups", groups]).arg(&program);
        run(command.args(args).arg("--data").arg(&bergen.data).current_dir("/"))
    };
    let (outsider, insider) = ("4000", "4001,4242");
    let conflicts = |groups| succeeded(as_user(groups, &["conflicts"]));
    assert!(conflicts(outsider).contains("open/notes") && !conflicts(outsider).contains("bid"));
    assert!(conflicts(insider).contains("tenders/bid"));
    assert!(succeeded(as_user(outsider, &["status", "--json"])).contains("\"open_conflicts\": 1"));
    succeeded(as_user(insider, &["status", "tenders/bid"]));
    for path in ["tenders/bid", "tenders/absent"] {
        assert_refused(as_user(outsider, &["status", path]), "permission denied");
    }
    assert_refused(as_user(insider, &["invite", "--site", "bergen"]), "only root");
    for entry in fs::read_dir(&bergen.data).unwrap().map(Result::unwrap) {
        let open_to_others = entry.metadata().unwrap().permissions().mode() & 0o077 != 0;
        assert_eq!(open_to_others, entry.file_name() == "control.sock", "{entry:?}");
    }
}

#[test]
fn names_are_folded_and_a_second_port_is_opened_only_when_asked() {
    if !privileged() {
        return;
    }
    let (mut bergen, http) = (Machine::blank(), free_address());
    bergen.ok(&["init", "--site", "bergen", "--listen", &bergen.address, "--case-insensitive"]);
    bergen.serve_with(&["--http", &http]);
    let skarv = bergen.enrol("skarv");
    fs::write(skarv.mount.join("Hull.DWG"), "lines").unwrap();
    assert_eq!(fs::read_to_string(skarv.mount.join("hull.dwg")).unwrap(), "lines");

    let (mut client, mut page) = (TcpStream::connect(&http).unwrap(), String::new());
    client.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    client.read_to_string(&mut page).unwrap();
    assert!(page.contains("\nhawser_usable 1\n"), "{page}");
    let ports = |node: &Machine| sh("/", "ss -Hltnp").matches(&format!("pid={},", node.pid())).count();
    assert_eq!((ports(&bergen), ports(&skarv)), (2, 1));
}
