//! Locks and mappings, while other sites change the file.

use std::fs;
use std::time::Duration;

use hawser_e2e::{Lab, Program, Site, Topology, converge, eventually, fleet, listing, privileged, seal, sh};
use serde_json::Value;

pub fn status(lab: &Lab, at: &str, path: &str) -> Value {
    serde_json::from_slice(&lab.hawser(at, &["status", "--json", path]).unwrap().stdout).unwrap()
}

fn office_and_vessel() -> Lab {
    fleet(Topology::new([Site::new("shore"), Site::new("vessel").nodes(3)]))
}

/// Waits until the vessel has all of the shore's entries and bytes, whether or not it shows them.
fn arrive(lab: &Lab) {
    seal(lab, "shore");
    let held_up = lab.hawser("vessel", &["wait", "--timeout", "1"]).unwrap();
    if !String::from_utf8_lossy(&held_up.stderr).contains("programs here") {
        assert!(!held_up.status.success(), "the wait has ended, so nothing is held up");
        arrive(lab);
    }
}

const WAYS: [(&str, &str); 4] = [
    ("flock", "fcntl.flock(files[-1], fcntl.LOCK_SH)"),
    ("posix", "fcntl.lockf(files[-1], fcntl.LOCK_EX, 1, 5)"),
    ("ofd", "fcntl.fcntl(files[-1], fcntl.F_OFD_SETLK, struct.pack('hhqqq', fcntl.F_WRLCK, 0, 0, 0, 0))"),
    ("mapped", "files.append(mmap.mmap(files[-1].fileno(), 0))"),
];

#[test]
fn a_version_rename_or_delete_stays_incoming_until_the_holder_lets_go() {
    if !privileged() {
        return;
    }
    let lab = office_and_vessel();
    let (shore, vessel) = (lab.mount("shore"), lab.mount("vessel-2"));
    let names =
        |way: &str| ["saved", "replaced", "renamed", "deleted", "d/deleted"].map(|it| format!("{it}-{way}"));
    fs::create_dir(shore.join("d")).unwrap();
    WAYS.iter().flat_map(|(way, _)| names(way)).for_each(|name| fs::write(shore.join(name), "old").unwrap());
    converge(&lab);
    let before = sh(&vessel, "find . -type f -printf '%p %i %s\\n' | sort");
    let mut holder = Program::start(lab.mount("vessel-1"));
    holder.run("files = []");
    for (way, lock) in WAYS {
        for name in names(way) {
            holder.run(&format!("files.append(open('{name}', 'r+')); {lock}"));
            eventually("the lock to show", || {
                status(&lab, "vessel-3", &name)["locks"][0]["pid"] == holder.pid()
            });
        }
    }

    for (way, _) in WAYS {
        sh(
            &shore,
            &format!("echo new > saved-{way}; echo new > t; mv t replaced-{way}; mv renamed-{way} {way}"),
        );
        sh(&shore, &format!("rm deleted-{way}"));
    }
    sh(&shore, "rm -r d; sleep 2.5; echo another > deleted-flock");
    arrive(&lab);
    assert_eq!(sh(&vessel, "find . -type f -printf '%p %i %s\\n' | sort"), before);
    sh(&vessel, "! flock -n saved-flock true");
    let saved = status(&lab, "vessel-2", "saved-flock");
    assert!(saved["incoming"] == true && saved["state"] == "committed", "{saved}");
    let named = format!("locked by root (process {} on ", holder.pid());
    let (wait, site) =
        (lab.hawser("vessel-2", &["wait", "--timeout", "2"]), lab.hawser("vessel-2", &["status"]));
    assert!(String::from_utf8_lossy(&wait.unwrap().stderr).contains(&named));
    assert!(String::from_utf8_lossy(&site.unwrap().stdout).contains(&named));

    // Commits and reclaiming go on, and the bytes that are shown stay.
    assert!(lab.hawser("shore", &["retention", "0s", "--yes"]).unwrap().status.success());
    fs::write(vessel.join("other"), "work").unwrap();
    lab.wait("shore", &[], Duration::from_secs(180)).unwrap();
    let committed = lab.status("shore").unwrap().committed_csn;
    eventually("reclaiming", || {
        // An idle fleet keeps the commits that only acknowledge others.
        sh(&shore, "touch .; sleep 0.3");
        let site: Value =
            serde_json::from_slice(&lab.hawser("vessel", &["status", "--json"]).unwrap().stdout).unwrap();
        site["truncated_csn"].as_u64() >= Some(committed)
    });
    assert_eq!(sh(&vessel, "cat saved-posix d/deleted-ofd deleted-flock"), "oldoldold");

    drop(holder);
    converge(&lab);
    assert_eq!(sh(&vessel, "cat saved-mapped replaced-ofd posix deleted-flock"), "new\nnew\noldanother\n");
    assert_eq!((listing(&vessel).len(), lab.conflicts("shore").unwrap().len()), (14, 0));
}

#[test]
fn a_waiter_and_a_newcomer_never_both_get_the_lock_and_both_edits_are_kept() {
    if !privileged() {
        return;
    }
    let lab = office_and_vessel();
    let (shore, vessel) = (lab.mount("shore"), lab.mount("vessel-3"));
    sh(&shore, "echo old > read; echo old > edited");
    converge(&lab);
    let (mut holder, mut waiter) =
        (Program::start(lab.mount("vessel-1")), Program::start(lab.mount("vessel-2")));
    let open = "files = [open(name, 'r+') for name in ('read', 'edited')]";
    let lock = "for file in files: fcntl.flock(file, fcntl.LOCK_EX)";
    holder.run(&format!("{open}\n{lock}"));
    waiter.run(open);
    sh(&shore, "echo shore > read; echo shore > edited");
    arrive(&lab);
    holder.run(
        "files[1].write('vessel\\n'); files[1].flush()\nfor file in files: fcntl.flock(file, fcntl.LOCK_UN)",
    );
    converge(&lab);
    assert_eq!(sh(&shore, "cat read; cat edited* | sort"), "shore\nshore\nvessel\n");

    waiter.run(lock);
    sh(&vessel, "! flock -n read true && ! flock -n edited true");
    sh(&shore, "echo again > read");
    arrive(&lab);
    assert_eq!(sh(&vessel, "cat read"), "shore\n");
    lab.kill("vessel-2").unwrap();
    converge(&lab);
    assert_eq!(sh(&vessel, "flock -n read cat read"), "again\n");
}

#[test]
fn a_locked_file_keeps_its_name_from_a_directory_and_from_a_rival_that_a_merge_brings() {
    if !privileged() {
        return;
    }
    let lab = office_and_vessel();
    let (shore, vessel) = (lab.mount("shore"), lab.mount("vessel-2"));
    sh(&shore, "mkdir drafts; echo ashore > drafts/plan");
    converge(&lab);
    lab.cut("vessel").unwrap();
    sh(&shore, "mkdir notes; echo ashore > notes/inside; mv drafts final");
    sh(&vessel, "mkdir final; echo aboard | tee notes final/plan");
    let mut holder = Program::start(lab.mount("vessel-1"));
    holder
        .run("files = [open('notes'), open('final/plan')]; [fcntl.flock(it, fcntl.LOCK_EX) for it in files]");
    lab.heal("vessel").unwrap();
    arrive(&lab);
    let rivals = "for it in notes final/plan; do flock -n $it echo free || cat $it; done";
    assert_eq!(sh(&vessel, rivals), "aboard\naboard\n");
    assert_eq!(sh(&vessel, "cat notes?*/inside final/plan?*"), "ashore\nashore\n");
    drop(holder);
    converge(&lab);
    assert_eq!(
        sh(&vessel, "cat notes/inside; cat notes?* final/* | sort"),
        "ashore\naboard\naboard\nashore\n"
    );
}

#[test]
fn an_open_directory_takes_attributes_after_another_site_has_removed_it() {
    if !privileged() {
        return;
    }
    let lab = office_and_vessel();
    sh(lab.mount("shore"), "mkdir gone");
    converge(&lab);
    let mut program = Program::start(lab.mount("vessel-1"));
    program.run("gone = os.open('gone', os.O_RDONLY)");
    sh(lab.mount("shore"), "rmdir gone");
    converge(&lab);
    program.run("os.setxattr(gone, 'user.mark', b'1'); os.utime(gone); os.chmod(gone, 0o700)");
    assert_eq!(program.run("print(os.fstat(gone).st_nlink)"), "0");
}
