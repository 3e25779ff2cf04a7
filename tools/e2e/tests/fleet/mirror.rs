//! `hawser import --mirror`.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use hawser_e2e::{
    Lab, Site, Topology, assert_same_tree, converge, eventually, fleet, fleet_of, privileged, sh,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Whether it succeeded, and what it said.
fn pass(lab: &Lab, at: &str, source: &Path, options: &[&str]) -> (bool, String) {
    let args = [&["import", source.to_str().unwrap(), "--to", "firm/old", "--mirror"], options].concat();
    let output = lab.hawser_within(at, &args, hawser_e2e::PATIENCE).unwrap();
    (output.status.success(), String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned())
}

#[track_caller]
fn expect((succeeded, said): (bool, String), success: bool, words: &[&str]) {
    assert!(succeeded == success && words.iter().all(|it| said.contains(it)), "{words:?}: {said}");
}

/// From the first line of what a pass has said.
fn counts(said: &str) -> &str {
    said.lines().next().unwrap().split_once(": ").unwrap().1
}

fn described(dir: &Path) -> String {
    sh(dir, "find . -printf '%p %y %m %U %G %T@ %l\\n' | sort; find . -type f -exec sha1sum {} + | sort")
}

#[test]
fn every_pass_leaves_the_tree_as_the_source_is_after_random_work_there() {
    if !privileged() {
        return;
    }
    let (lab, old) = (
        fleet(Topology::new([Site::new("bergen").nodes(3), Site::new("skarv")])),
        tempfile::tempdir().unwrap(),
    );
    let (mut random, tree) = (ChaCha8Rng::seed_from_u64(49), lab.mount("bergen-2").join("firm/old"));
    for round in 0..25 {
        let mut script = String::new();
        for step in 0..20 {
            let [one, other] = [(); 2].map(|()| {
                let depth = random.random_range(1..4);
                PathBuf::from_iter((0..depth).map(|_| ["a", "b", "c", "a.bak"].choose(&mut random).unwrap()))
            });
            let (one, other) = (one.display(), other.display());
            script += &match random.random_range(0..12) {
                0..2 => format!("mkdir -p {one}\n"),
                2..4 => format!("[ -L {one} ] || echo {round} {step} >> {one}\n"),
                4 => format!("echo {round} {step} > new; mv -T new {one}\n"),
                5..8 => format!("mv -T {one} {other}\n"),
                8 => format!("rm -r {one}\n"),
                9 => format!("chmod 7{}0 {one}; chown -h {step} {other}\n", step % 8),
                10 => format!("ln -sfT nowhere{step} {one}\n"),
                _ => format!("ln -T {one} {other}\n"),
            };
        }
        sh(old.path(), &format!("set +e; exec 2>/dev/null\n{script}true"));
        let [foretold, done] = [&["--dry-run"][..], &[]].map(|it| pass(&lab, "bergen-2", old.path(), it));
        assert_eq!(counts(&foretold.1), counts(&done.1), "after:\n{script}");
        expect(done, true, &["0 with a conflict copy"]);
        assert_eq!(described(&tree), described(old.path()), "after:\n{script}");
    }
    expect(pass(&lab, "bergen-2", old.path(), &["--compare"]), true, &[]);
    converge(&lab);
    assert_same_tree(&[old.path().into(), lab.mount("skarv").join("firm/old")]);
    assert!(lab.conflicts("skarv").unwrap().is_empty());
}

#[test]
fn work_in_the_tree_outlives_every_change_at_the_source() {
    if !privileged() {
        return;
    }
    let (lab, old) = (fleet_of(&["bergen", "skarv"]), tempfile::tempdir().unwrap());
    let (old, aboard) = (old.path(), lab.mount("skarv").join("firm/old"));
    sh(
        old,
        "mkdir gone cleared hull; for f in both ours deleted back moved kept rights gone/f cleared/f hull/f; do echo first > $f; done",
    );
    expect(pass(&lab, "bergen", old, &["--dry-run"]), true, &["14 new", ".: to add"]);
    assert!(!lab.mount("bergen").join("firm").exists());
    expect(pass(&lab, "bergen", old, &[]), true, &["14 new"]);
    converge(&lab);

    sh(
        &aboard,
        "for f in both ours kept new secret gone/ours hull/ours; do echo hawser > $f; done
         chmod 600 secret; chmod 640 rights; rm -r deleted back cleared; mv moved hull/elsewhere",
    );
    sh(
        old,
        "for f in both back moved new secret cleared/new; do echo source > $f; done
         chmod 666 rights; rm -r kept gone; mv hull hull-2",
    );
    converge(&lab);
    lab.stop("bergen").unwrap();
    lab.start("bergen").unwrap();
    let before = described(&lab.mount("bergen"));
    let counts = "3 new, 1 changed, 1 moved, 1 removed, 2 with a conflict copy";
    expect(
        pass(&lab, "bergen", old, &["--compare"]),
        false,
        &["ours: it was saved in the tree", "hull-2: to move"],
    );
    assert_eq!(described(&lab.mount("bergen")), before);
    expect(pass(&lab, "bergen", old, &[]), true, &[counts, "kept: it was deleted at the source"]);
    sh(old, "echo again > both");
    expect(pass(&lab, "bergen", old, &[]), true, &["0 new, 1 changed, 0 moved, 0 removed, 0 with"]);
    expect(
        pass(&lab, "bergen", old, &["--compare"]),
        true,
        &["deleted: it was deleted in the tree", "gone: only the tree"],
    );
    converge(&lab);

    let files =
        sh(&aboard, r"grep -r . | sed 's/ (\([a-z]*\) .*)/+\1/' | LC_ALL=C sort; stat -c %a rights secret");
    let expected = "back:source both+conflict:hawser both:again cleared/new:source gone/ours:hawser hull-2/elsewhere:source \
        hull-2/f:first hull-2/ours:hawser kept:hawser new+conflict:hawser new:source ours:hawser rights:first \
        secret+from:source secret:hawser 640 600";
    assert_eq!(Vec::from_iter(files.split_whitespace()).join(" "), expected);
    assert_eq!(lab.conflicts("skarv").unwrap().len(), 2);
}

#[test]
fn what_is_in_use_waits_for_the_next_pass_and_a_missing_source_removes_nothing() {
    if !privileged() {
        return;
    }
    let (lab, dir) = (fleet_of(&["bergen"]), tempfile::tempdir().unwrap());
    let (old, tree) = (&dir.path().join("old"), lab.mount("bergen").join("firm/old"));
    sh(dir.path(), "mkdir old; echo first | tee old/open old/parts.db");
    expect(pass(&lab, "bergen", old, &[]), true, &[]);
    sh(old, r"echo source | tee open parts.db; printf '\067\177\006\202' > parts.db-wal");
    hawser_e2e::with_own_descriptors(|| {
        let mut open = fs::File::options().write(true).open(tree.join("open")).unwrap();
        expect(
            pass(&lab, "bergen", old, &[]),
            false,
            &["open: a program", "parts.db: it is part of", "3 left out"],
        );
        open.write_all(b"hawser\n").unwrap();
    });
    sh(old, "rm parts.db-wal");
    eventually("the release", || pass(&lab, "bergen", old, &[]).0);
    assert_eq!(sh(&tree, "cat open open?* parts.db").trim(), "source\nhawser\nsource");

    sh(dir.path(), "mv old unmounted; mkdir old");
    expect(pass(&lab, "bergen", old, &[]), false, &["is the old server mounted?"]);
    assert_eq!(fs::read_dir(&tree).unwrap().count(), 3);
}

/// Mirrors what `first` makes, does the work on each side, and checks that a dry run foretells the next pass.
/// Returns each file of the tree with its owner, mode and text.
fn after(first: &str, in_tree: &str, at_source: &str) -> String {
    let lab = fleet(Topology { case_insensitive: true, ..Topology::new([Site::new("bergen")]) });
    let (old, tree) = (tempfile::tempdir().unwrap(), lab.mount("bergen").join("firm/old"));
    sh(old.path(), &format!("umask 22; {first}"));
    expect(pass(&lab, "bergen", old.path(), &[]), true, &[]);
    sh(&tree, &format!("umask 22; {in_tree}"));
    sh(old.path(), &format!("umask 22; {at_source}"));
    let [foretold, done] = [&["--dry-run"][..], &[]].map(|options| {
        let (succeeded, said) = pass(&lab, "bergen", old.path(), options);
        assert!(succeeded && !said.contains("beside"), "{said}");
        counts(&said).to_owned()
    });
    assert_eq!(foretold, done);
    expect(pass(&lab, "bergen", old.path(), &["--compare"]), true, &[]);
    let files = sh(&tree, r"find . -type f -printf '%P %U %m ' -exec cat {} \; | LC_ALL=C sort");
    Vec::from_iter(files.lines()).join(", ")
}

#[test]
fn a_moved_file_with_a_new_hard_link_gets_both_names() {
    if privileged() {
        assert_eq!(after("echo one > a", "", "ln a b; mv a c"), "b 0 644 one, c 0 644 one");
    }
}

#[test]
fn a_save_under_another_spelling_takes_the_name() {
    if privileged() {
        assert_eq!(after("echo one > Hull", "", "echo two > HULL; rm Hull"), "HULL 0 644 two");
    }
}

#[test]
fn a_dry_run_knows_which_names_it_would_have_freed() {
    if privileged() {
        let files = after("mkdir d k; echo one > d/f", "echo ours > d/g", "rm -r d k; echo two > k");
        assert_eq!(files, "d/g 0 644 ours, k 0 644 two");
    }
}

#[test]
fn work_in_the_tree_gives_nobody_what_the_source_has_closed_since() {
    if privileged() {
        let files = after(
            "mkdir -m 700 safe; echo one | tee bid notes; chown 7001:7001 notes; chmod 600 notes",
            "mv bid offer; chmod 640 notes",
            "mv bid safe; chown 7002:7002 notes; echo secret | tee safe/bid notes",
        );
        assert_eq!(files, "notes 0 600 secret, offer 0 600 secret");
    }
}

#[test]
fn a_busy_directory_is_gone_from_the_mount_when_the_pass_returns() {
    if !privileged() {
        return;
    }
    let (lab, old) = (fleet_of(&["bergen"]), tempfile::tempdir().unwrap());
    let busy = lab.mount("bergen").join("firm/old/busy");
    sh(old.path(), "mkdir busy");
    expect(pass(&lab, "bergen", old.path(), &[]), true, &[]);
    sh(old.path(), "rmdir busy; touch busy");
    std::thread::scope(|scope| {
        let passing = scope.spawn(|| pass(&lab, "bergen", old.path(), &[]));
        while !passing.is_finished() {
            let _ = fs::metadata(&busy);
        }
        expect(passing.join().unwrap(), true, &[]);
    });
    assert!(busy.is_file());
}

#[test]
fn an_edit_comes_back_although_its_deleted_directory_has_lost_its_name() {
    if privileged() {
        let files =
            after("mkdir d; echo one > d/f; touch -d @86400 d", "rm -r d; echo ours > d", "echo two > d/f");
        assert_eq!(files, "d (from import 1970-01-02 00.00.00)/f 0 644 two, d 0 644 ours");
    }
}

#[test]
fn a_comparison_after_a_plain_import_finds_only_what_differs() {
    if !privileged() {
        return;
    }
    let (lab, old) = (fleet_of(&["bergen"]), tempfile::tempdir().unwrap());
    sh(old.path(), "mkdir -p a/b; echo 1 > a/b/hull; echo 2 > keel");
    let import = ["import", old.path().to_str().unwrap(), "--to", "firm/old"];
    assert!(lab.hawser_within("bergen", &import, hawser_e2e::PATIENCE).unwrap().status.success());
    expect(pass(&lab, "bergen", old.path(), &["--compare"]), true, &["0 new"]);
    sh(old.path(), "echo 3 > a/b/deck");
    expect(pass(&lab, "bergen", old.path(), &["--compare"]), false, &["1 new", "a/b/deck: to add"]);
}

#[test]
fn another_path_to_the_source_brings_nothing_back() {
    if !privileged() {
        return;
    }
    let (lab, old) = (fleet_of(&["bergen"]), tempfile::tempdir().unwrap());
    sh(old.path(), "mkdir -p export/a; echo 1 > export/hull; ln -s export link");
    expect(pass(&lab, "bergen", &old.path().join("link"), &[]), true, &["3 new"]);
    sh(lab.mount("bergen"), "rm firm/old/hull");
    for path in ["export", "export/a/..", "link"] {
        expect(pass(&lab, "bergen", &old.path().join(path), &[]), true, &["0 new"]);
    }
}

#[test]
fn two_moves_that_would_close_a_loop_do_not_fail_every_pass() {
    if !privileged() {
        return;
    }
    let (lab, old) = (fleet_of(&["bergen"]), tempfile::tempdir().unwrap());
    sh(old.path(), "mkdir a b");
    expect(pass(&lab, "bergen", old.path(), &[]), true, &[]);
    sh(lab.mount("bergen"), "mv firm/old/a firm/old/b/");
    sh(old.path(), "mv b a/; echo 1 > a/b/hull");
    expect(pass(&lab, "bergen", old.path(), &[]), true, &["stays where it is"]);
    assert_eq!(fs::read(lab.mount("bergen").join("firm/old/b/hull")).unwrap(), b"1\n");
    expect(pass(&lab, "bergen", old.path(), &["--compare"]), true, &[]);
}
