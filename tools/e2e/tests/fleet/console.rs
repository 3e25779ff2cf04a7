//! The web console, in a real browser. `browser.py` does the clicking.

use std::ffi::OsStr;
use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::ffi::OsStrExt;

use hawser_e2e::{
    Lab, Link, Site, Topology, converge, eventually, fleet, hawser_binary, listing, noise, privileged, seal,
    sh,
};

use crate::by_hand::{Machine, assert_refused, free_address, run};
use crate::people;

/// Only loopback has it, so it is used from inside the node's own machine.
const PORT: &str = "7480";
const HOSTILE: &str = "<img src=x onerror=document.title='hacked'>\u{202e}?#%2F.dwg";
const AS_ENGINEER: &str = "setpriv --reuid=7001 --regid=7001 --clear-groups";

fn with_console(site: Site) -> Site {
    Site { serve_args: vec!["--http".into(), PORT.into()], ..site }
}

#[track_caller]
fn browse(lab: &Lab, scene: &str) {
    let address = String::from_utf8(lab.hawser("bergen", &["console"]).unwrap().stdout).unwrap();
    let mut python = lab.command("bergen", "/usr/bin/python3");
    python.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/browser.py")).args([scene, address.trim()]);
    python.arg(lab.pid("bergen-1").unwrap().to_string());
    let output = python.env("HOME", lab.dir()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

fn start_again(lab: &Lab) {
    lab.start("bergen-1").unwrap();
    eventually("the console", || lab.hawser("bergen-1", &["console"]).unwrap().status.success());
}

#[test]
fn an_administrator_follows_a_catch_up_settles_a_conflict_and_restores_a_version() {
    if !privileged() {
        return;
    }
    let sites = [
        with_console(Site::new("bergen").nodes(3)),
        Site::new("singapore"),
        Site::new("skarv"),
        Site::new("terne"),
    ];
    let lab = fleet(Topology::new(sites));
    let (bergen, skarv) = (lab.mount("bergen"), lab.mount("skarv"));
    sh(
        &bergen,
        "mkdir -p hulls/h-204 surveys parts; cd hulls/h-204; echo first > lines.3dm; echo 1 > tanks.xlsx; echo 1 > old.txt",
    );
    sh(&bergen, "cd parts; for n in $(seq 100 229); do : > bolt-$n.step; done");
    for name in [OsStr::new(HOSTILE), OsStr::from_bytes(b"latin-\xe6")] {
        fs::create_dir(bergen.join("surveys").join(name)).unwrap();
        fs::write(bergen.join("surveys").join(name).join("inside"), "x").unwrap();
    }
    converge(&lab);

    ["skarv", "terne"].iter().for_each(|site| lab.cut(site).unwrap());
    sh(&bergen, "cd hulls/h-204; echo bergen > lines.3dm; echo 2 > tanks.xlsx; rm old.txt");
    sh(&skarv, "echo skarv > hulls/h-204/lines.3dm");
    (0..40).for_each(|line| {
        fs::write(skarv.join(format!("surveys/line-{line}.xyz")), noise(line, 200_000)).unwrap()
    });
    ["bergen", "skarv"].iter().for_each(|site| seal(&lab, site));
    lab.reshape("skarv", Link::new(2.0, 100, 0.0)).unwrap();
    lab.heal("skarv").unwrap();
    browse(&lab, "work");

    lab.heal_all().unwrap();
    converge(&lab);
    assert_eq!(sh(skarv.join("hulls/h-204"), "cat lines.3dm tanks.xlsx old.txt"), "skarv\n1\n1\n");
    assert_eq!(listing(skarv.join("hulls/h-204")).len(), 3);
}

#[test]
fn the_console_does_not_call_what_it_cannot_know_nothing() {
    if !privileged() {
        return;
    }
    let ashore = fleet(Topology::new([with_console(Site::new("bergen")), Site::new("skarv")]));
    ashore.cut("skarv").unwrap();
    sh(ashore.mount("bergen"), "for n in 1 2 3 4 5; do echo $n > $n; done");
    browse(&ashore, "absent");
    drop(ashore);

    let away = fleet(Topology::new([Site::new("oslo"), with_console(Site::new("bergen"))]));
    away.cut("bergen").unwrap();
    browse(&away, "cut_off");
}

#[test]
fn the_console_of_a_paused_node_shows_nothing_old() {
    if !privileged() {
        return;
    }
    browse(&fleet(Topology::new([with_console(Site::new("bergen")), Site::new("skarv")])), "paused");
}

#[test]
fn a_restore_outlasts_the_page_that_began_it() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([with_console(Site::new("bergen"))]));
    let source = lab.dir().join("parts");
    fs::create_dir(&source).unwrap();
    (0..10_000).for_each(|part| fs::write(source.join(part.to_string()), part.to_string()).unwrap());
    people::run(&lab, "bergen", &format!("hawser import '{}' --to parts; rm -r parts", source.display()));
    seal(&lab, "bergen");
    browse(&lab, "reload");
    assert_eq!(listing(lab.mount("bergen").join("parts")).len(), 10_000);
}

#[test]
fn the_worst_site_comes_first_and_conflicts_are_searched_downloaded_and_settled_together() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([
        with_console(Site::new("bergen")),
        Site::new("skarv"),
        Site::new("terne").nodes(3),
    ]));
    sh(lab.mount("bergen"), "mkdir parts plans; echo first | tee plans/{a,b}");
    converge(&lab);
    sh(lab.dir(), "date +%FT%T > before; sleep 1");
    lab.cut("skarv").unwrap();
    sh(lab.mount("bergen"), "rm plans/a; echo ashore | tee plans/b parts/bolt-{100..229}");
    sh(lab.mount("skarv"), "echo onboard | tee parts/bolt-{100..229}");
    seal(&lab, "bergen");
    lab.heal("skarv").unwrap();
    converge(&lab);
    lab.stop("terne-3").unwrap();
    browse(&lab, "crowd");
    assert_eq!(lab.conflicts("bergen").unwrap().len(), 120);
    assert_eq!(
        sh(lab.mount("bergen"), "cat plans/* parts/bolt-{219,220}"),
        "first\nfirst\nashore\nonboard\n"
    );
}

#[test]
fn the_console_settles_nothing_that_has_changed_since_it_was_shown() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([with_console(Site::new("bergen")), Site::new("skarv")]));
    sh(lab.mount("bergen"), "echo first | tee deck hull keel mast");
    converge(&lab);
    lab.cut("skarv").unwrap();
    sh(lab.mount("bergen"), "rm keel; echo ashore | tee deck hull mast");
    sh(lab.mount("skarv"), "echo aboard | tee deck hull keel mast");
    seal(&lab, "bergen");
    lab.heal("skarv").unwrap();
    converge(&lab);
    browse(&lab, "changed");
    assert_eq!(
        sh(lab.mount("bergen"), "cat deck?* hull keel mast"),
        "newer work\nnew work\nnew work\naboard\n"
    );
}

#[test]
fn the_console_reaches_all_that_was_deleted_and_each_files_conflict() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([with_console(Site::new("bergen")), Site::new("skarv")]));
    sh(lab.mount("bergen"), r"mkdir remade alive; echo first | tee {remade,alive}/a alive/b $'latin-\xe6'");
    converge(&lab);
    lab.cut("skarv").unwrap();
    sh(lab.mount("bergen"), "rm -r remade alive latin-*; mkdir remade; echo ashore | tee hull hull-2");
    sh(lab.mount("skarv"), "echo aboard | tee alive/b hull hull-2");
    lab.heal("skarv").unwrap();
    converge(&lab);
    sh(lab.mount("bergen"), "echo more | tee -a 'hull ('*");
    browse(&lab, "deleted");
    assert_eq!(sh(lab.mount("bergen"), "cat latin-* remade/a alive/{a,b}"), "first\nfirst\nfirst\naboard\n");
}

#[test]
fn the_console_does_not_call_a_backlog_nothing() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([with_console(Site::new("bergen")), Site::new("skarv")]));
    sh(lab.mount("bergen"), "mkdir surveys");
    converge(&lab);
    lab.reshape("skarv", Link::new(0.5, 100, 0.0)).unwrap();
    fs::write(lab.mount("bergen").join("chart"), noise(1, 40_000_000)).unwrap();
    browse(&lab, "backlog");
}

#[test]
fn a_restore_that_its_node_broke_off_is_reported_and_can_be_finished() {
    break_off_a_restore(|lab| lab.kill("bergen-1").unwrap());
}

#[test]
fn so_is_one_whose_node_was_told_to_stop() {
    break_off_a_restore(|lab| {
        let pid = lab.pid("bergen-1").unwrap();
        sh(lab.dir(), &format!("kill -TERM {pid}; kill -CONT {pid}"));
        lab.stop("bergen-1").unwrap();
    });
}

/// `end_node` finds the node paused, just after the restore has begun.
fn break_off_a_restore(end_node: impl FnOnce(&Lab)) {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([with_console(Site::new("bergen"))]));
    let source = lab.dir().join("parts");
    fs::create_dir(&source).unwrap();
    (0..5000).for_each(|part| fs::write(source.join(part.to_string()), part.to_string()).unwrap());
    people::run(&lab, "bergen", &format!("hawser import '{}' --to parts; rm -r parts", source.display()));
    seal(&lab, "bergen");
    browse(&lab, "break_off");
    end_node(&lab);
    start_again(&lab);
    browse(&lab, "broken_off");
    assert_eq!(listing(lab.mount("bergen").join("parts")).len(), 5000);
}

#[test]
fn a_save_is_safe_in_a_conflict_that_is_not_drawn_or_has_moved() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([with_console(Site::new("bergen")), Site::new("skarv")]));
    sh(lab.mount("bergen"), "mkdir parts");
    converge(&lab);
    lab.cut("skarv").unwrap();
    sh(lab.mount("bergen"), "echo ashore | tee parts/bolt-{100..329}");
    sh(lab.mount("skarv"), "echo aboard | tee parts/bolt-{100..329}");
    seal(&lab, "bergen");
    lab.heal("skarv").unwrap();
    converge(&lab);
    browse(&lab, "undrawn");
    assert_eq!(sh(lab.mount("bergen"), "cat spares/bolt-{104,320,321}"), "newer work\nnew work\naboard\n");
}

#[test]
fn each_kind_of_conflict_is_found_by_what_it_shows_and_offers_its_own_choices() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([with_console(Site::new("bergen")), Site::new("skarv")]));
    let (bergen, skarv) = (lab.mount("bergen"), lab.mount("skarv"));
    sh(
        &bergen,
        "mkdir plans; echo new > draft; echo first | tee hull note plans/{deck,mast}; chmod 666 plans/deck",
    );
    converge(&lab);
    lab.cut("skarv").unwrap();
    sh(&bergen, "mv draft filed; setfattr -n user.note -v ashore note; echo ashore | tee plans/{deck,mast}");
    sh(&skarv, "mv draft hull; setfattr -n user.note -v aboard note; echo aboard > plans/mast");
    sh(&skarv, &format!("echo aboard | {AS_ENGINEER} tee plans/deck"));
    seal(&lab, "bergen");
    lab.heal("skarv").unwrap();
    converge(&lab);
    browse(&lab, "kinds");
    converge(&lab);
    assert_eq!(sh(&skarv, "ls"), "hull\nnote\nplans\n");
    assert_eq!(sh(&skarv, "cat hull plans/{deck,mast}"), "new\naboard\nashore\n");
    assert_eq!(sh(&skarv, r#"getfattr -d note | cut -sd'"' -f2 | sort"#), "aboard\nashore\n");
    assert!(lab.conflicts("skarv").unwrap().is_empty());
}

#[test]
fn going_back_goes_by_the_fields_on_screen_which_outlast_a_refresh() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([with_console(Site::new("bergen"))]));
    sh(lab.mount("bergen"), "mkdir plans; echo first | tee plans/{a,b}; chmod 666 plans/a");
    converge(&lab);
    sh(lab.dir(), "date +%FT%T > before; sleep 1");
    sh(lab.mount("bergen"), &format!("echo second > plans/b; echo second | {AS_ENGINEER} tee plans/a"));
    converge(&lab);
    browse(&lab, "filtered");
    assert_eq!(sh(lab.mount("bergen"), "cat plans/a"), "first\n");
}

#[test]
fn the_console_replaces_no_save_that_it_has_not_shown() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([with_console(Site::new("bergen"))]));
    sh(lab.mount("bergen"), "mkdir plans; echo first > plans/a");
    converge(&lab);
    sh(lab.dir(), "date +%FT%T > before; sleep 1");
    sh(lab.mount("bergen"), "echo second > plans/a");
    converge(&lab);
    browse(&lab, "overtaken");
    assert_eq!(sh(lab.mount("bergen"), "cat plans/a"), "during another dialog\n");
}

#[test]
fn a_refused_restore_is_not_called_half_done() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("oslo"), with_console(Site::new("bergen"))]));
    sh(lab.mount("bergen"), "echo first > hull");
    converge(&lab);
    lab.cut("bergen").unwrap();
    sh(lab.mount("bergen"), "echo second > hull");
    seal(&lab, "bergen");
    browse(&lab, "refused");
    lab.stop("bergen-1").unwrap();
    start_again(&lab);
    browse(&lab, "after_refusal");
}

#[test]
fn a_node_that_was_down_when_a_link_went_gives_the_sites_last_contact() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([with_console(Site::new("bergen").nodes(3)), Site::new("skarv")]));
    converge(&lab);
    lab.stop("bergen-1").unwrap();
    // The time that passes is the story.
    sh(lab.dir(), "sleep 8; date +%FT%T > still-connected; sleep 4");
    let is_connected = |node| lab.status(node).unwrap().raw["peers"][0]["connected"] == true;
    eventually("both to see the link", || is_connected("bergen-2") && is_connected("bergen-3"));
    lab.stop("skarv-1").unwrap();
    eventually("the link to go", || !is_connected("bergen-2"));
    start_again(&lab);
    browse(&lab, "last_contact");
}

#[test]
fn an_office_that_is_not_the_primary_counts_what_a_vessel_waits_for() {
    if !privileged() {
        return;
    }
    let lab =
        fleet(Topology::new([Site::new("oslo"), with_console(Site::new("bergen")), Site::new("skarv")]));
    converge(&lab);
    lab.reshape("skarv", Link::new(0.5, 100, 0.0)).unwrap();
    fs::write(lab.mount("oslo").join("chart"), noise(1, 40_000_000)).unwrap();
    eventually("the office to have it", || {
        fs::metadata(lab.mount("bergen").join("chart")).is_ok_and(|it| it.len() == 40_000_000)
    });
    browse(&lab, "others_backlog");
}

#[test]
fn a_node_with_no_majority_is_not_called_silent() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([with_console(Site::new("bergen").nodes(3))]));
    ["bergen-2", "bergen-3"].iter().for_each(|node| lab.kill(node).unwrap());
    browse(&lab, "no_majority");
}

#[test]
fn a_directory_is_listed_as_deleted_until_all_of_it_is_back_whatever_has_its_name() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([with_console(Site::new("bergen"))]));
    sh(
        lab.mount("bergen"),
        "mkdir -p drawings surveys/north; echo first | tee drawings/a surveys/{a,north/b}",
    );
    converge(&lab);
    sh(
        lab.mount("bergen"),
        "rm -r drawings surveys; mkdir -p surveys/north; echo list > drawings; echo first > surveys/a",
    );
    converge(&lab);
    browse(&lab, "namesakes");
    assert_eq!(sh(lab.mount("bergen"), "cat drawings drawings?*/a surveys/north/b"), "list\nfirst\nfirst\n");
}

#[test]
fn any_wrong_key_leaves_the_form_to_sign_in() {
    if !privileged() {
        return;
    }
    browse(&fleet(Topology::new([with_console(Site::new("bergen"))])), "foreign_key");
}

#[test]
fn the_console_can_be_read_on_a_phone_by_day_and_by_night() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([with_console(Site::new("bergen"))]));
    fs::write(lab.mount("bergen").join("chart"), noise(1, 999_700)).unwrap();
    browse(&lab, "legible");
}

#[test]
fn a_double_click_acts_once() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([with_console(Site::new("bergen")), Site::new("skarv")]));
    sh(lab.mount("bergen"), "mkdir gone; echo first | tee a b c gone/{a,b,c}");
    converge(&lab);
    lab.cut("skarv").unwrap();
    sh(lab.mount("bergen"), "rm gone/*; echo ashore | tee a b c");
    sh(lab.mount("skarv"), "echo aboard | tee a b c");
    lab.heal("skarv").unwrap();
    converge(&lab);
    browse(&lab, "double_click");
    assert_eq!(
        (lab.conflicts("bergen").unwrap().len(), listing(lab.mount("bergen").join("gone")).len()),
        (2, 1)
    );
}

#[test]
fn the_console_is_on_loopback_and_tells_a_stranger_nothing() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([with_console(Site::new("bergen")), Site::new("skarv")]));
    sh(lab.mount("bergen"), "echo 1 > secret");
    let sockets =
        String::from_utf8(lab.command("bergen", "ss").arg("-Hltn").output().unwrap().stdout).unwrap();
    assert!(sockets.contains("127.0.0.1:7480 ") && sockets.matches(PORT).count() == 1, "{sockets}");
    let mut user = lab.command("bergen", "setpriv");
    user.args(["--reuid=7001", "--regid=7001", "--clear-groups"])
        .arg(hawser_binary())
        .args(["console", "--data"]);
    assert_refused(run(user.arg(lab.data_dir("bergen"))), "only root");
    assert!(!lab.hawser("skarv", &["console"]).unwrap().status.success());
    browse(&lab, "stranger");
}

#[test]
fn whoever_takes_the_port_gains_no_key_and_stops_no_node() {
    if !privileged() {
        return;
    }
    let (mut bergen, address) = (Machine::primary("bergen"), free_address());
    let key = |node: &Machine| node.ok(&["console"]).trim().rsplit('=').next().unwrap().to_owned();
    let opens = |key: &str| {
        let (mut stream, mut answer) = (TcpStream::connect(&address).unwrap(), String::new());
        write!(stream, "GET /api/status HTTP/1.1\r\nAuthorization: Bearer {key}\r\n\r\n").unwrap();
        stream.read_to_string(&mut answer).unwrap();
        answer.starts_with("HTTP/1.1 200")
    };
    bergen.signal("TERM");
    bergen.serve_with(&["--http", &address]);
    let overheard = key(&bergen);
    assert!(opens(&overheard));

    bergen.signal("KILL");
    let squatter = TcpListener::bind(&address).unwrap();
    assert!(!bergen.hawser(&["console"]).status.success());
    bergen.serve_with(&["--http", &address]);
    assert_eq!(bergen.json(&["status"])["alarms"][0]["kind"], "console-port-taken");
    assert_refused(bergen.hawser(&["console"]), "cannot listen");

    drop(squatter);
    eventually("the alarm to stop", || bergen.json(&["status"])["alarms"][0].is_null());
    assert!(opens(&key(&bergen)) && !opens(&overheard));
}
