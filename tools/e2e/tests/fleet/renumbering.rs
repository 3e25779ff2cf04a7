//! Which renames are saves and which are moves, with real programs on real mounts.

use std::thread::sleep;
use std::time::Duration;

use hawser_e2e::{PATIENCE, Program, Site, Topology, eventually, fleet, listing, privileged, seal, sh};

/// Well over the time for which a file stays new.
const AGE: Duration = Duration::from_secs(6);

#[test]
fn sheets_that_are_renumbered_stay_apart_and_a_slow_save_is_still_a_save() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("shore").nodes(3), Site::new("vessel")]));
    let (shore, vessel) = (lab.mount("shore-1"), lab.mount("vessel"));
    sh(&shore, "mkdir d; cd d; for f in s1 s2 a b either slow far over under; do echo $f > $f; done");
    lab.settle(PATIENCE).unwrap();
    lab.cut("vessel").unwrap();
    let (shore, vessel) = (shore.join("d"), vessel.join("d"));
    let mut slow = Program::start(&shore);
    slow.run("file = open('part', 'w'); print('saved', file=file, flush=True); os.fsync(file)");
    sleep(AGE);

    slow.run("file.close(); os.rename('part', 'slow')");
    sh(&shore, "mv s2 s3; mv s1 s2; echo cover > s1; mv a t; mv b a; mv t b; mv over under");
    sh(&shore, "mv either aside; echo other > either");
    sh(&shore, &format!("echo saved > part2; cd {}; mv part2 far", lab.mount("shore-2").join("d").display()));
    sh(&vessel, "echo s2 edited > s2; echo a edited > a; echo over edited > over");
    sh(&vessel, "for f in either slow far; do mv $f $f-renamed; done");
    ["shore", "vessel"].into_iter().for_each(|site| seal(&lab, site));
    lab.heal("vessel").unwrap();
    lab.settle(PATIENCE).unwrap();

    let expected = [
        "a = b",
        "aside = either",
        "b = a edited",
        "either-renamed = other",
        "far-renamed = saved",
        "s1 = cover",
        "s2 = s1",
        "s3 = s2 edited",
        "slow-renamed = saved",
        "under = over edited",
    ];
    assert_eq!(listing(&vessel), expected);
    let conflicts = lab.conflicts("vessel").unwrap();
    let listed: Vec<_> = conflicts.iter().map(|it| (&it.path[..], &it.kind[..])).collect();
    assert_eq!(listed, [("d/either-renamed", "change-replace")]);
}

#[test]
fn a_save_is_still_a_save_when_its_node_is_paused_and_taken_for_dead() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("shore").nodes(3), Site::new("vessel")]));
    let (shore, vessel) = (lab.mount("shore-2"), lab.mount("vessel"));
    sh(&shore, "echo old > closed; echo old > open");
    lab.settle(PATIENCE).unwrap();
    lab.cut("vessel").unwrap();
    sh(&vessel, "mv closed closed-renamed; mv open open-renamed");

    let mut editor = Program::start(&shore);
    editor.run("file = open('open.new', 'w'); print('saved', file=file, flush=True)");
    editor.run("other = open('closed.new', 'w'); print('saved', file=other); other.close()");
    lab.pause("shore-2").unwrap();
    eventually("its open file is dropped", || !lab.mount("shore-1").join("open.new").exists());
    lab.resume("shore-2").unwrap();
    editor.run(
        "file.close(); [(os.rename(f, f + '.bak'), os.rename(f + '.new', f)) for f in ('closed', 'open')]",
    );
    ["shore", "vessel"].into_iter().for_each(|site| seal(&lab, site));
    lab.heal("vessel").unwrap();
    lab.settle(PATIENCE).unwrap();
    let expected = ["closed-renamed = saved", "closed.bak = old", "open-renamed = saved", "open.bak = old"];
    assert_eq!(listing(&vessel), expected);
}
