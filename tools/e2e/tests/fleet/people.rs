//! What people see and do on the command line: conflicts, history, and status.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use hawser_e2e::{
    Lab, Link, Site, Topology, converge, eventually, fleet, fleet_of, hawser_binary, listing, noise,
    privileged, seal, sh,
};
use serde_json::{Value, json};

/// Runs a script in a mount. `hawser` is on its path, and `guest` runs a command as an ordinary user.
#[track_caller]
pub fn run(lab: &Lab, site: &str, script: &str) -> String {
    // The build directory may be closed to other users.
    let bin = lab.dir().join("bin");
    if fs::create_dir(&bin).is_ok() {
        sh("/", &format!("cp '{}' '{}/hawser'", hawser_binary().display(), bin.display()));
    }
    let guest = r#"guest() { setpriv --reuid=4000 --regid=4000 --clear-groups "$@"; }"#;
    let refused = r#"refused() { local why=$1 said; shift; if said=$("$@" 2>&1) || [[ $said != *"$why"* ]]; then
        echo "$*: expected $why, got $said" >&2; return 1; fi; }"#;
    sh(lab.mount(site), &format!("PATH='{}':$PATH\n{guest}\n{refused}\n{script}", bin.display()))
}

#[track_caller]
pub fn report(lab: &Lab, site: &str, command: &str) -> Value {
    serde_json::from_str(&run(lab, site, &format!("{command} --json"))).unwrap()
}

pub fn column(list: &Value, pointer: &str) -> Value {
    list.as_array().unwrap().iter().map(|item| item.pointer(pointer).unwrap().clone()).collect()
}

/// Cuts the vessel off, and waits until both ends have noticed.
pub fn put_to_sea(lab: &Lab) {
    lab.cut("skarv").unwrap();
    let is_linked = |site| lab.status(site).unwrap().peers[0].connected;
    eventually("the link to be given up", || !is_linked("skarv") && !is_linked("bergen"));
}

/// Both sites start from `before`, and then work while they are apart.
pub fn apart(before: &str, ashore: &str, aboard: &str) -> Lab {
    let lab = fleet_of(&["bergen", "skarv"]);
    run(&lab, "bergen", before);
    converge(&lab);
    lab.cut("skarv").unwrap();
    run(&lab, "bergen", ashore);
    run(&lab, "skarv", aboard);
    lab.heal("skarv").unwrap();
    converge(&lab);
    lab
}

#[test]
fn conflicts_are_explained_and_settled_for_every_site() {
    if !privileged() {
        return;
    }
    let lab = apart(
        "mkdir dir; for f in a b c d e moved deleted; do echo old > $f; done",
        "echo ashore | tee a b c d e deleted dir/new; mv moved left",
        "echo aboard | tee a b c d e; mv moved right; rm deleted; rmdir dir",
    );
    let words = run(&lab, "skarv", "hawser conflicts");
    for sentence in [
        "root at skarv saved it, and so did bergen",
        "root at skarv moved it to right, but another site had moved it first",
        "root at skarv deleted it, unaware that bergen had saved it",
        "--keep original | --keep copy | --keep both",
        "8 open conflicts",
    ] {
        assert!(words.contains(sentence), "{words}");
    }
    let stale = report(&lab, "bergen", "hawser conflicts a")[0]["id"].clone();
    run(
        &lab,
        "bergen",
        &format!("echo later > a; refused 'has changed' hawser resolve --id {stale} --keep copy"),
    );
    let id = report(&lab, "bergen", "hawser conflicts a")[0]["id"].clone();
    run(
        &lab,
        "bergen",
        &format!(
            "cat b > /dev/null; ls > /dev/null; hawser conflicts > /dev/null
            hawser resolve --id {id} --keep original; hawser resolve b --keep copy; [ $(cat b) = aboard ]
            hawser resolve 'c ('* --keep both --as c2; mv 'd ('* d2
            refused 'not one of the ways' hawser resolve left --keep copy
            hawser resolve left --redo; hawser resolve deleted --dismiss; hawser resolve dir --dismiss"
        ),
    );
    converge(&lab);
    assert_eq!(column(&report(&lab, "skarv", "hawser conflicts"), "/path"), json!(["e"]));

    // Opposite choices leave both versions, and the question open.
    lab.cut("skarv").unwrap();
    run(&lab, "bergen", "hawser conflicts; hawser resolve e --keep original");
    run(&lab, "skarv", "hawser conflicts; hawser resolve e --keep copy");
    lab.heal("skarv").unwrap();
    converge(&lab);
    assert_eq!(run(&lab, "skarv", "cat e* | sort"), "aboard\nashore\n");
    assert_eq!(
        run(&lab, "skarv", "cat a b c c2 d2 right deleted | xargs"),
        "later aboard ashore aboard aboard old ashore\n"
    );
    // What was not kept is still to be had.
    let versions = report(&lab, "bergen", "hawser history a")["versions"].clone();
    let discarded =
        versions.as_array().unwrap().iter().find(|version| version["state"] == "deleted").unwrap();
    assert_eq!(run(&lab, "bergen", &format!("hawser history a --cat {}", discarded["id"])), "aboard\n");
}

#[test]
fn versions_files_and_directories_come_back() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen", "skarv"]);
    let (first, drawing) = (noise(1, 5 << 20), lab.mount("bergen").join("hull.dwg"));
    put_to_sea(&lab);
    fs::write(&drawing, &first).unwrap();
    seal(&lab, "bergen");
    run(&lab, "bergen", "echo second > new; mv new hull.dwg");
    seal(&lab, "bergen");
    lab.heal("skarv").unwrap();
    converge(&lab);

    // The first version was superseded before it could reach the vessel.
    let versions = report(&lab, "skarv", "hawser history hull.dwg")["versions"].clone();
    let seen = ["/state", "/here", "/size", "/saved/site"].map(|field| column(&versions, field));
    assert_eq!(json!(seen), json!([["current", "old"], [true, false], [7, 5 << 20], ["bergen", "bergen"]]));
    let restore = format!("hawser restore hull.dwg --version {}", versions[1]["id"]);
    put_to_sea(&lab);
    run(&lab, "skarv", &format!("refused 'not at this site' {restore}"));
    lab.heal("skarv").unwrap();
    converge(&lab);
    run(
        &lab,
        "skarv",
        &format!("{restore}; hawser history hull.dwg --cat {} | cmp - hull.dwg", versions[1]["id"]),
    );
    converge(&lab);
    assert!(fs::read(&drawing).unwrap() == first);

    run(
        &lab,
        "bergen",
        "mkdir -p p/q/empty; echo one > p/one; seq 70 | split -l 1 - p/q/part; ln -s one p/link
        chown 4000:4001 p/one p/q; chmod 750 p/one p/q; touch -d 2020-01-02 p/one",
    );
    converge(&lab);
    let details = "find p -printf '%p %m %U %G\n' | sort; stat -c %Y p/one";
    let before = (listing(lab.mount("skarv").join("p")), run(&lab, "skarv", details));
    run(&lab, "skarv", "rm -r p");
    assert_eq!(column(&report(&lab, "skarv", "hawser history .")["deleted"], "/name"), json!(["p"]));
    assert_eq!(run(&lab, "skarv", "hawser restore p/q/partab > /dev/null; cat p/q/*"), "2\n");
    assert_eq!(report(&lab, "skarv", "hawser restore p")["restored"], 72);
    converge(&lab);
    assert_eq!((listing(lab.mount("bergen").join("p")), run(&lab, "bergen", details)), before);

    // Two sites that restore the same things get one of each.
    run(&lab, "bergen", "rm -r p/q/*; refused 'not deleted' hawser restore p/one");
    converge(&lab);
    lab.cut("skarv").unwrap();
    ["bergen", "skarv"].into_iter().for_each(|site| drop(run(&lab, site, "hawser restore . --since 1h")));
    lab.heal("skarv").unwrap();
    converge(&lab);
    assert_eq!(
        (listing(lab.mount("bergen").join("p")), lab.conflicts("bergen").unwrap().len()),
        (before.0, 0)
    );
}

#[test]
fn status_says_what_is_late_and_why() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen", "skarv"]);
    run(&lab, "bergen", "mkdir -p hulls/h1 hulls/h2 quiet; echo old > hulls/h1/gone");
    converge(&lab);
    lab.cut("skarv").unwrap();
    run(&lab, "skarv", "echo new > hulls/h1/new; rm hulls/h1/gone");
    let beneath = |path: &str| report(&lab, "skarv", &format!("hawser status {path}"))["beneath"].clone();
    assert_eq!(beneath("hulls")["total"]["tentative"], 2);
    assert_eq!(column(&beneath("hulls")["children"], "/name"), json!(["h1"]));
    assert_eq!(beneath("quiet")["children"], json!([]));
    put_to_sea(&lab);
    let last_contact = lab.status("skarv").unwrap().raw["peers"][0]["last_contact"].clone();
    assert!(last_contact.is_string());
    let words = run(&lab, "skarv", "hawser status");
    assert!(words.contains("no link to the primary") && words.contains("last contact"), "{words}");

    // Far more than will cross the link while anybody waits.
    lab.reshape("skarv", Link::new(1.0, 20, 0.0)).unwrap();
    fs::write(lab.mount("bergen").join("hulls/h2/scan"), noise(2, 64 << 20)).unwrap();
    lab.heal("skarv").unwrap();
    let mut watch = Command::new("timeout");
    watch
        .arg("180")
        .arg(hawser_binary())
        .args(["status", "--watch", "--json", "--data"])
        .arg(lab.data_dir("skarv"));
    let mut watch = watch.stdout(Stdio::piped()).spawn().unwrap();
    let reports = BufReader::new(watch.stdout.take().unwrap()).lines();
    let mut reports = reports.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
    let moving = reports
        .find(|report| report["catch_up_seconds"].as_u64() > Some(0) && report["remaining_bytes"] != 0);
    drop(reports);
    assert!(watch.wait().unwrap().success(), "it ends quietly when its reader has gone");
    let moving = moving.unwrap();
    assert!(moving["remaining_bytes"].as_u64() < moving["incoming_bytes"].as_u64(), "{moving}");
    assert_eq!(beneath("hulls")["total"]["incoming_bytes"], 64 << 20);
    eventually("the primary to know how far behind the vessel is", || {
        let peer = lab.status("bergen").unwrap().raw["peers"][0].clone();
        peer["bytes_to_send"].as_u64() > Some(0) && peer["catch_up_seconds"].as_u64() > Some(0)
    });

    run(&lab, "bergen", "rm hulls/h2/scan");
    converge(&lab);
    eventually("nothing to be left", || {
        ["bergen", "skarv"]
            .into_iter()
            .map(|site| lab.status(site).unwrap().raw)
            .all(|status| status["obstacles"] == json!([]) && status["peers"][0]["catch_up_seconds"] == 0)
    });
}

#[test]
fn a_file_is_restored_from_the_directory_that_has_only_just_been_removed() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen"]);
    for script in ["mkdir a; echo older > a/f", "rm -r a", "mkdir a; echo newer > a/f"] {
        run(&lab, "bergen", script);
        seal(&lab, "bergen");
    }
    assert_eq!(run(&lab, "bergen", "rm -r a; hawser restore a/f >&2; cat a/f"), "newer\n");
}

#[test]
fn what_was_deleted_last_is_restored_whatever_the_clock_said() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology { adjustable_clocks: true, ..Topology::new([Site::new("bergen")]) });
    for (text, offset_seconds) in [("first", 0), ("second", -3600), ("third", -3600)] {
        lab.set_clock("bergen", offset_seconds).unwrap();
        run(&lab, "bergen", &format!("echo {text} > f"));
        seal(&lab, "bergen");
        assert_eq!(
            run(&lab, "bergen", "rm f; hawser restore f > /dev/null 2>&1; cat f"),
            format!("{text}\n")
        );
    }
}

#[test]
fn a_user_learns_and_does_no_more_than_the_mount_allows() {
    if !privileged() {
        return;
    }
    let lab = apart(
        "mkdir -m 700 secret; mkdir -m 755 public; mkdir -m 777 shared; mkdir -m 1777 sticky
        echo old | tee {secret,public,shared,sticky}/plan public/taken secret/{moved,gone} shared/{tool,private}
        mkdir -m 700 shared/closed; echo old > shared/closed/bid; chmod 4777 shared/tool; chmod 600 shared/private",
        "echo ashore | tee {secret,public,shared,sticky}/plan; mv secret/moved public/taken shared
        rm -r secret/gone shared/{tool,private,closed}",
        "echo aboard | tee {secret,public,shared,sticky}/plan; mv secret/moved secret/hideout; mv public/taken secret",
    );
    lab.cut("skarv").unwrap();
    let old =
        |path: &str| report(&lab, "skarv", &format!("hawser history {path}"))["versions"][1]["id"].clone();
    let hidden = report(&lab, "skarv", "hawser conflicts secret")[0]["id"].clone();
    let (secret, public) = (old("secret/plan"), old("public/plan"));
    let told = run(
        &lab,
        "skarv",
        &format!(
            "echo tentative > secret/draft
            refused 'ermission denied' guest ls secret
            for command in status history restore; do for path in secret/{{plan,gone,absent}}; do
                refused 'permission denied' guest hawser $command $path; done; done
            refused 'permission denied' guest hawser history secret
            refused 'permission denied' guest hawser history secret/plan --cat {secret}
            refused 'permission denied' guest hawser history public/plan --cat {public}
            refused 'permission denied' guest hawser restore public/plan --version {public}
            for path in shared/{{private,closed,closed/bid,absent}}; do
                refused 'no such file' guest hawser history $path; refused 'no such file' guest hawser restore $path; done
            refused 'no open conflict' guest hawser resolve secret/plan --keep copy
            refused 'no conflict' guest hawser resolve --id {hidden} --keep copy
            for path in public/plan sticky/plan; do for keep in original copy both; do
                refused 'permission denied' guest hawser resolve $path --keep $keep; done; done
            [ -e secret/taken ]; for path in {{public,shared}}/taken; do refused 'no such file' guest hawser history $path; done
            refused 'is gone' guest hawser resolve shared/moved --redo
            for json in '' --json; do
                guest hawser conflicts $json; guest hawser status $json; guest hawser status . $json
                guest hawser history . $json; guest hawser history shared $json; done"
        ),
    );
    for name in ["secret", "hideout", "draft", "private", "closed", "bid"] {
        assert!(!told.contains(name), "{name} is in {told}");
    }
    assert_eq!(report(&lab, "skarv", "guest hawser status secret")["beneath"], Value::Null);
    let total =
        |who: &str| report(&lab, "skarv", &format!("{who} hawser status ."))["beneath"]["total"].clone();
    assert_eq!(json!([total("guest")["tentative"], total("guest")["conflicts"]]), json!([0, 4]));
    assert_eq!(json!([total("")["tentative"], total("")["conflicts"]]), json!([1, 6]));

    let done = run(
        &lab,
        "skarv",
        "guest hawser conflicts > /dev/null; guest hawser resolve shared/plan --keep copy > /dev/null; cat shared/plan
        refused 'could not be restored' guest hawser restore . --since 1h; ls secret shared | grep -cE 'gone|private|closed' || true
        stat -c '%a %u' shared/tool",
    );
    assert_eq!(done, "aboard\n0\n777 4000\n");
}

#[test]
fn nothing_is_restored_into_a_directory_that_only_has_the_same_name() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen"]);
    let ways = [
        ("directory", "bid"),
        ("inner", "bid/inner"),
        ("file", "bid/inner/price"),
        ("since", ". --since 1h"),
        (
            "version",
            "bid/inner/price --version $(hawser history bid/inner/price | awk '/deleted/ { print $1 }')",
        ),
    ];
    for step in [
        "mkdir -m 1777 $way; mkdir -m 700 $way/bid; mkdir $way/bid/inner; echo secret > $way/bid/inner/price",
        "rm -r $way/bid",
        "guest mkdir -p $way/bid/inner; [ $way != version ] || guest touch $way/bid/inner/price",
    ] {
        run(&lab, "bergen", &format!("for way in {}; do {step}; done", ways.map(|(way, _)| way).join(" ")));
        seal(&lab, "bergen");
    }
    for (way, what) in ways {
        let said = run(&lab, "bergen", &format!("cd {way}; hawser restore {what}"));
        assert!(said.contains(&format!("under another name: {way}/bid (from bergen")), "{said}");
        let found = format!(
            "cd {way}; hawser restore {what} &> /dev/null || true
            grep -rh secret .; stat -c '%u %a' 'bid ('*; guest grep -rs secret . || true"
        );
        assert_eq!(run(&lab, "bergen", &found), "secret\n0 700\n", "{way}");
    }
}

#[test]
fn another_users_file_with_the_same_bytes_does_not_pass_for_the_restored_one() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen"]);
    for step in ["mkdir -m 777 p; echo 1 > p/terms", "rm p/terms", "guest sh -c 'echo 1 > p/terms'"] {
        run(&lab, "bergen", step);
        seal(&lab, "bergen");
    }
    run(&lab, "bergen", "refused 'left out p/terms' hawser restore p --since 1h");
}

#[test]
fn a_restore_brings_back_all_that_wanted_one_name_or_says_what_it_left_out() {
    if !privileged() {
        return;
    }
    let lab = apart(
        "mkdir p; echo old > p/hull; echo deleted > p/taken",
        "cd p; echo 1 > hull; mkdir notes; mkdir -m 700 bid; echo 2 > notes/a; echo 3 > bid/a",
        "cd p; echo 4 > hull; echo 5 > notes; mkdir -m 750 bid; echo 6 > bid/a",
    );
    for step in ["rm p/hull", "rm -r p", "hawser restore p/hull; echo new > p/taken"] {
        run(&lab, "bergen", step);
        seal(&lab, "bergen");
    }
    for _ in 0..2 {
        let script = "refused 'left out p/taken: its name is in use' hawser restore p
            cat p/hull p/notes/a p/bid/a | xargs; grep -rh . p | sort | xargs";
        assert_eq!(run(&lab, "bergen", script), "1 2 3\n1 2 3 4 5 6 new\n");
    }
}
