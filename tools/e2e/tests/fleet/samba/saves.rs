//! AutoCAD's and Word's saves and lock files, at two sites.

use std::collections::BTreeSet;

use hawser_e2e::{Lab, converge, listing, privileged, seal};

use super::{Client, shore_and_vessel};

#[derive(Clone, Copy, Debug)]
enum Program {
    AutoCad,
    Word,
    /// Writes over the file, as Notepad and a copy in Explorer do.
    InPlace,
}
use Program::{AutoCad, InPlace, Word};

const PROGRAMS: [Program; 3] = [AutoCad, Word, InPlace];

impl Program {
    fn locks(self) -> &'static [&'static str] {
        match self {
            AutoCad => &["hull.dwl", "hull.dwl2"],
            Word => &["~$hull.doc"],
            InPlace => &["hull.doc.rhl"],
        }
    }

    /// Each program works on `hull.doc`, in a directory of its own.
    fn enter(self, client: &mut Client, case: &str) {
        client.run(&format!("cd /{self:?}-{case}"));
    }

    fn open(self, client: &mut Client, who: &str) -> String {
        self.locks().iter().for_each(|lock| client.put(lock, who));
        client.get("hull.doc")
    }

    fn save(self, client: &mut Client, text: &str) {
        let (temporary, steps) = match self {
            AutoCad => ("sav4f2a.tmp", "del hull.bak; rename hull.doc hull.bak; rename sav4f2a.tmp hull.doc"),
            Word => (
                "~WRD0000.tmp",
                "rename hull.doc ~WRL0001.tmp; rename ~WRD0000.tmp hull.doc; del ~WRL0001.tmp",
            ),
            InPlace => return client.put("hull.doc", text),
        };
        client.put(temporary, text);
        client.run(steps);
    }

    /// Programs do not mind if a lock file has gone.
    fn close(self, client: &mut Client) {
        self.locks().iter().for_each(|lock| drop(client.ask(&format!("del {lock}"))));
    }

    /// Without the backup, which is a file of its own.
    fn documents(self, lab: &Lab, case: &str) -> Vec<String> {
        let mut files = listing(lab.mount("shore").join(format!("{self:?}-{case}")));
        files.retain(|line| !line.contains(".bak = "));
        files
    }
}

fn prepare(lab: &Lab, client: &mut Client, cases: &[&str]) {
    for (program, case) in PROGRAMS.iter().flat_map(|program| cases.iter().map(move |case| (program, case))) {
        client.run(&format!("cd /; mkdir {program:?}-{case}"));
        program.enter(client, case);
        client.put("hull.doc", "old");
        client.put("hull.bak", "older");
    }
    converge(lab);
}

#[test]
fn saves_across_a_cut_link_end_as_documented_and_leave_no_lock_files() {
    if !privileged() {
        return;
    }
    let lab = shore_and_vessel(&[]);
    let (mut alice, mut bob) = (Client::new(&lab, "shore", "alice"), Client::new(&lab, "vessel", "bob"));
    prepare(&lab, &mut alice, &["shore-first", "vessel-first", "renamed", "deleted"]);
    lab.cut("vessel").unwrap();
    for program in PROGRAMS {
        for (case, rival) in [
            ("shore-first", None),
            ("vessel-first", None),
            ("renamed", Some("rename hull.doc keel.doc")),
            ("deleted", Some("del hull.doc")),
        ] {
            program.enter(&mut alice, case);
            program.enter(&mut bob, case);
            program.open(&mut bob, "bob");
            program.save(&mut bob, "bob's");
            if let Some(rival) = rival {
                program.close(&mut bob);
                alice.run(rival);
            } else {
                program.open(&mut alice, "alice");
                program.save(&mut alice, "alice's");
            }
        }
    }
    seal(&lab, "shore");
    lab.heal("vessel").unwrap();
    converge(&lab);

    for program in PROGRAMS {
        // Both still have the drawing open, so their lock files have met.
        assert_eq!(program.documents(&lab, "shore-first").len(), 2 + 2 * program.locks().len());
        for (case, first) in [("shore-first", &mut alice), ("vessel-first", &mut bob)] {
            program.enter(first, case);
            program.close(first);
        }
    }
    converge(&lab);
    for program in PROGRAMS {
        for (case, second) in [("shore-first", &mut bob), ("vessel-first", &mut alice)] {
            program.enter(second, case);
            program.close(second);
        }
    }
    converge(&lab);

    for program in PROGRAMS {
        for case in ["shore-first", "vessel-first"] {
            let both = ["hull (conflict from vessel).doc = bob's", "hull.doc = alice's"];
            assert_eq!(program.documents(&lab, case), both, "{program:?}");
        }
        assert_eq!(program.documents(&lab, "renamed"), ["keel.doc = bob's"], "{program:?}");
        assert_eq!(program.documents(&lab, "deleted"), ["hull.doc = bob's"], "{program:?}");
    }
    let conflicts = lab.conflicts("shore").unwrap();
    let names: BTreeSet<_> =
        conflicts.iter().filter_map(|conflict| conflict.path.rsplit('/').next()).collect();
    assert!(names.is_subset(&["hull.doc", "hull.bak"].into()), "{conflicts:#?}");
}

#[test]
fn a_client_that_never_read_the_other_sites_version_keeps_it_as_a_copy() {
    if !privileged() {
        return;
    }
    let lab = shore_and_vessel(&[]);
    let (mut alice, mut bob) = (Client::new(&lab, "shore", "alice"), Client::new(&lab, "vessel", "bob"));
    let cases = ["stale", "previewed", "reopened"];
    prepare(&lab, &mut alice, &cases);
    let mut closes = Vec::new();
    for program in PROGRAMS {
        for case in cases {
            program.enter(&mut bob, case);
            assert_eq!(program.open(&mut bob, "bob"), "old");
            closes.extend((case == "previewed").then(|| bob.hold("hull.doc")));
            program.enter(&mut alice, case);
            program.save(&mut alice, "alice's");
        }
    }
    converge(&lab);

    for (program, close) in PROGRAMS.into_iter().zip(closes) {
        for case in cases {
            program.enter(&mut bob, case);
            if case != "stale" {
                assert_eq!(bob.get("hull.doc"), "alice's");
            }
            if case == "previewed" {
                bob.run(&close);
            }
            program.save(&mut bob, "bob's");
            program.close(&mut bob);
        }
    }
    converge(&lab);
    for program in PROGRAMS {
        for case in ["stale", "previewed"] {
            let both = ["hull (conflict from shore).doc = alice's", "hull.doc = bob's"];
            assert_eq!(program.documents(&lab, case), both, "{program:?} {case}");
        }
        assert_eq!(program.documents(&lab, "reopened"), ["hull.doc = bob's"], "{program:?}");
    }
}

#[test]
fn a_lock_file_that_loses_its_name_while_it_is_open_goes_when_it_is_closed() {
    if !privileged() {
        return;
    }
    let lab = shore_and_vessel(&[]);
    let (mut alice, mut bob) = (Client::new(&lab, "shore", "alice"), Client::new(&lab, "vessel", "bob"));
    lab.cut("vessel").unwrap();
    alice.put("~$hull.doc", "alice");
    bob.put("~$hull.doc", "bob");
    let close = bob.hold("~$hull.doc");
    seal(&lab, "shore");
    lab.heal("vessel").unwrap();
    converge(&lab);
    assert_eq!(bob.names("*").len(), 2);

    // Each program closes its document, and removes the mark by the name that it gave it.
    bob.run(&close);
    bob.run("del ~$hull.doc");
    converge(&lab);
    assert_eq!(listing(lab.mount("shore")), [""; 0]);
    assert!(lab.conflicts("shore").unwrap().is_empty());
}

#[test]
fn a_lock_file_that_a_stale_client_writes_over_leaves_no_copy_either() {
    if !privileged() {
        return;
    }
    let lab = shore_and_vessel(&[]);
    let (mut alice, mut bob) = (Client::new(&lab, "shore", "alice"), Client::new(&lab, "vessel", "bob"));
    bob.put("hull.dwl", "bob, yesterday");
    converge(&lab);
    alice.run("del hull.dwl");
    converge(&lab);
    alice.put("hull.dwl", "alice");
    converge(&lab);

    lab.cut("vessel").unwrap();
    bob.put("hull.dwl", "bob");
    assert_eq!(bob.names("*").len(), 2);
    seal(&lab, "vessel");
    alice.run("del hull.dwl");
    bob.run("del hull.dwl");
    lab.heal("vessel").unwrap();
    converge(&lab);
    assert_eq!(listing(lab.mount("shore")), [""; 0]);
    assert!(lab.conflicts("shore").unwrap().is_empty());
}

#[test]
fn a_copy_that_is_too_large_to_be_a_lock_file_stays() {
    if !privileged() {
        return;
    }
    let lab = shore_and_vessel(&[]);
    let (mut alice, mut bob) = (Client::new(&lab, "shore", "alice"), Client::new(&lab, "vessel", "bob"));
    let work = "bob's".repeat(1000);
    lab.cut("vessel").unwrap();
    alice.put("~$sums.xls", "alice's");
    bob.put("~$sums.xls", &work);
    seal(&lab, "shore");
    lab.heal("vessel").unwrap();
    converge(&lab);
    alice.run("del ~$sums.xls");
    converge(&lab);
    assert_eq!(listing(lab.mount("shore")), [format!("~$sums (conflict from vessel).xls = {work}")]);
}
