//! The named cases of `docs/conflicts.md`, through real mounts over a cut link, in both commit orders.

use std::fs;
use std::sync::LazyLock;

use hawser_e2e::{
    Lab, PATIENCE, Site, Topology, converge, eventually, fleet, fleet_of, listing, privileged, seal, sh,
};

use crate::offline::{Case, Verdicts, play};

/// Each case becomes two tests. `left` and `right` are done at different sites while they are apart.
macro_rules! cases {
    ($($name:ident {
        before: $before:expr, left: $left:expr, right: $right:expr,
        left_first: $left_first:expr, right_first: $right_first:expr, conflict: $conflict:expr,
    })*) => {
        static VERDICTS: LazyLock<Verdicts> = LazyLock::new(|| play(&[$(
            case(concat!(stringify!($name), "-left"), $before, [$left, $right], &$left_first, $conflict),
            case(concat!(stringify!($name), "-right"), $before, [$right, $left], &$right_first, $conflict),
        )*]));

        $(mod $name {
            #[test]
            fn left_first() {
                super::check(concat!(stringify!($name), "-left"));
            }

            #[test]
            fn right_first() {
                super::check(concat!(stringify!($name), "-right"));
            }
        })*
    };
}

fn case(name: &str, before: &str, [first, second]: [&str; 2], tree: &[&str], is_conflict: bool) -> Case {
    let tree = tree.iter().map(|line| line.to_string()).collect();
    Case {
        name: name.into(),
        before: before.into(),
        at_shore: first.into(),
        at_vessel: second.into(),
        tree,
        is_conflict,
    }
}

fn check(case: &str) {
    if privileged() {
        VERDICTS.assert_passed(case);
    }
}

cases! {
    fifty_offline_saves_against_an_edit_make_one_copy {
        before: "echo old > hull.dwg",
        left: "echo left > hull.dwg",
        right: "for n in {1..50}; do echo right $n > hull.dwg; done",
        left_first: ["hull.dwg = left", "hull (conflict from vessel).dwg = right 50"],
        right_first: ["hull.dwg = right 50", "hull (conflict from vessel).dwg = left"],
        conflict: true,
    }
    the_same_edit_twice {
        before: "echo old > f", left: "echo new > f", right: "echo new > f",
        left_first: ["f = new"], right_first: ["f = new"], conflict: false,
    }
    edit_against_delete {
        before: "echo old > f", left: "echo new > f", right: "rm f",
        left_first: ["f = new"], right_first: ["f = new"], conflict: true,
    }
    the_same_delete_twice {
        before: "echo old > f; echo kept > g", left: "rm f", right: "rm f",
        left_first: ["g = kept"], right_first: ["g = kept"], conflict: false,
    }
    edit_under_a_removed_directory {
        before: "mkdir -p a/b; echo old > a/b/f; echo untouched > a/b/g",
        left: "echo new > a/b/f", right: "rm -r a",
        left_first: ["a/b/f = new"], right_first: ["a/b/f = new"], conflict: true,
    }
    create_under_a_removed_directory {
        before: "mkdir -p a/b; echo untouched > a/b/g",
        left: "echo new > a/b/f", right: "rm -r a",
        left_first: ["a/b/f = new"], right_first: ["a/b/f = new"], conflict: true,
    }
    one_name_for_two_files {
        before: "", left: "echo left > f.txt", right: "echo right > f.txt",
        left_first: ["f.txt = left", "f (conflict from vessel).txt = right"],
        right_first: ["f.txt = right", "f (conflict from vessel).txt = left"],
        conflict: true,
    }
    one_name_for_two_equal_files {
        before: "", left: "echo same > f", right: "echo same > f",
        left_first: ["f = same"], right_first: ["f = same"], conflict: false,
    }
    one_name_for_two_directories {
        before: "", left: "mkdir -p d/e; echo left > d/e/l", right: "mkdir -p d/e; echo right > d/e/r",
        left_first: ["d/e/l = left", "d/e/r = right"],
        right_first: ["d/e/l = left", "d/e/r = right"],
        conflict: false,
    }
    one_name_for_a_file_and_a_directory {
        before: "", left: "echo file > x", right: "mkdir x; echo inner > x/f",
        left_first: ["x/f = inner", "x (conflict from shore) = file"],
        right_first: ["x/f = inner", "x (conflict from vessel) = file"],
        conflict: true,
    }
    move_against_move {
        before: "echo old > f", left: "mv f l", right: "mv f r",
        left_first: ["l = old"], right_first: ["r = old"], conflict: true,
    }
    the_same_move_twice {
        before: "echo old > f", left: "mv f g", right: "mv f g",
        left_first: ["g = old"], right_first: ["g = old"], conflict: false,
    }
    a_into_b_against_b_into_a {
        before: "mkdir a b; echo 1 > a/f; echo 2 > b/g", left: "mv a b/", right: "mv b a/",
        left_first: ["b/a/f = 1", "b/g = 2"], right_first: ["a/f = 1", "a/b/g = 2"], conflict: true,
    }
    an_ancestor_moved_into_a_directory_that_was_itself_moved {
        before: "mkdir -p a/b/c x; echo 1 > x/f", left: "mv x a/b/c/", right: "mv a x/",
        left_first: ["a/b/c/x/f = 1"], right_first: ["x/a/b/c/", "x/f = 1"], conflict: true,
    }
    move_against_delete {
        before: "echo old > f", left: "mv f g", right: "rm f",
        left_first: ["g = old"], right_first: ["g = old"], conflict: true,
    }
    edit_inside_a_moved_directory {
        before: "mkdir -p a/b z; echo old > a/b/f", left: "echo new > a/b/f; echo more > a/g", right: "mv a z/y",
        left_first: ["z/y/b/f = new", "z/y/g = more"],
        right_first: ["z/y/b/f = new", "z/y/g = more"],
        conflict: false,
    }
    edit_against_a_change_of_mode {
        before: "echo old > f", left: "echo new > f", right: "chmod 600 f",
        left_first: ["f = new"], right_first: ["f = new"], conflict: false,
    }
}

#[test]
fn a_conflict_on_a_255_byte_name_has_a_copy_that_can_be_used() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["shore", "vessel"]);
    // The second has characters of two bytes, which must not be cut in half.
    let names = [format!("{}.dwg", "n".repeat(251)), format!("{}n.dwg", "ø".repeat(125))];
    lab.cut("vessel").unwrap();
    for site in ["shore", "vessel"] {
        names.iter().for_each(|name| fs::write(lab.mount(site).join(name), site).unwrap());
        seal(&lab, site);
    }
    lab.heal("vessel").unwrap();
    converge(&lab);

    let (root, conflicts) = (lab.mount("vessel"), lab.conflicts("vessel").unwrap());
    assert_eq!(conflicts.len(), 2, "{conflicts:?}");
    for conflict in conflicts {
        let copy = conflict.copy_path.unwrap();
        assert!(copy.len() <= 255 && copy.ends_with(").dwg"), "{copy}");
        assert_eq!(fs::read(root.join(&conflict.path)).unwrap(), b"shore");
        assert_eq!(fs::read(root.join(&copy)).unwrap(), b"vessel");
        fs::rename(root.join(copy), root.join(conflict.path)).unwrap();
    }
    converge(&lab);
    assert_eq!(listing(lab.mount("shore")), names.map(|name| format!("{name} = vessel")));
    assert_eq!(lab.status("shore").unwrap().open_conflicts, 0);
}

/// Ends the cut between two sites until each has what the other had saved.
fn meet(lab: &Lab, a: &str, b: &str) {
    lab.heal_between(a, b).unwrap();
    lab.wait(a, &["--site", b, "--readable"], PATIENCE).unwrap();
    lab.wait(b, &["--site", a, "--readable"], PATIENCE).unwrap();
    lab.cut_between(a, b).unwrap();
}

fn cut_every_pair(lab: &Lab) {
    for (index, a) in lab.sites().iter().enumerate() {
        lab.sites()[..index].iter().for_each(|b| lab.cut_between(a, b).unwrap());
    }
}

#[test]
fn of_three_moves_that_close_a_cycle_the_last_to_commit_is_skipped() {
    if !privileged() {
        return;
    }
    for (second, third, tree) in [("skarv", "terne", "c/b/a/"), ("terne", "skarv", "b/a/c/")] {
        let lab = fleet_of(&["shore", "skarv", "terne"]);
        sh(lab.mount("shore"), "mkdir a b c");
        converge(&lab);

        cut_every_pair(&lab);
        for (site, script) in [("shore", "mv a b/"), ("skarv", "mv b c/"), ("terne", "mv c a/")] {
            sh(lab.mount(site), script);
            seal(&lab, site);
        }
        meet(&lab, "shore", second);
        lab.heal_all().unwrap();
        converge(&lab);

        assert_eq!(listing(lab.mount("shore")), [tree]);
        let conflicts = lab.conflicts("shore").unwrap();
        assert_eq!(conflicts.iter().map(|conflict| &conflict.site).collect::<Vec<_>>(), [third]);
    }
}

/// Two vessels edit. Each hands its edit to `judge`, where someone settles the conflict. Only one
/// vessel's edit can then reach shore first, and it is the one that `judge` had as the loser, or not.
fn settle_while_tentative(loser_commits_first: bool) {
    let lab = fleet_of(&["shore", "skarv", "terne", "judge", "courier"]);
    let files = ["merged", "kept", "swapped"];
    sh(lab.mount("shore"), "for f in merged kept swapped; do echo old > $f; done");
    converge(&lab);

    cut_every_pair(&lab);
    // Its earlier work makes terne's edits the later ones, wherever they meet while tentative.
    for _ in 0..10 {
        sh(lab.mount("terne"), "mkdir -p busy/$RANDOM$RANDOM");
        seal(&lab, "terne");
    }
    for vessel in ["skarv", "terne"] {
        files.iter().for_each(|file| drop(sh(lab.mount(vessel), &format!("echo {vessel} > {file}"))));
    }
    // The vessel that will commit first must not learn of the other's edits, so a courier carries its own.
    let (first, second) = if loser_commits_first { ("terne", "skarv") } else { ("skarv", "terne") };
    meet(&lab, first, "courier");
    meet(&lab, second, "judge");
    lab.heal_between("courier", "judge").unwrap();
    eventually("the courier's cargo", || lab.status("judge").unwrap().open_conflicts == 3);
    let shown = || listing(lab.mount("judge")).into_iter().filter(|line| line.starts_with("kept"));
    assert_eq!(shown().collect::<Vec<_>>(), ["kept (conflict from terne) = terne", "kept = skarv"]);

    sh(lab.mount("judge"), "echo both > merged; rm merged?*; rm kept?*; mv swapped?* swapped; rm -r busy");
    meet(&lab, first, "shore");
    lab.heal_all().unwrap();
    converge(&lab);
    assert_eq!(listing(lab.mount("shore")), ["kept = skarv", "merged = both", "swapped = terne"]);
    assert_eq!(lab.status("shore").unwrap().open_conflicts, 0);
}

#[test]
fn a_conflict_settled_while_tentative_stays_settled_in_the_same_commit_order() {
    if privileged() {
        settle_while_tentative(false);
    }
}

#[test]
fn a_conflict_settled_while_tentative_stays_settled_in_the_other_commit_order() {
    if privileged() {
        settle_while_tentative(true);
    }
}

#[test]
fn in_a_case_insensitive_fleet_names_clash_across_case_and_unicode_form() {
    if !privileged() {
        return;
    }
    let sites = [Site::new("shore"), Site::new("vessel")];
    let lab = fleet(Topology { case_insensitive: true, ..Topology::new(sites) });
    lab.cut("vessel").unwrap();
    sh(lab.mount("shore"), "mkdir Dir; echo shore | tee Dir/a Hull.dwg \u{e9}");
    sh(lab.mount("vessel"), "mkdir dir; echo vessel | tee dir/b hull.DWG e\u{301}");
    seal(&lab, "shore");
    lab.heal("vessel").unwrap();
    converge(&lab);
    let tree = [
        "Dir/a = shore",
        "Dir/b = vessel",
        "Hull.dwg = shore",
        "e\u{301} (conflict from vessel) = vessel",
        "hull (conflict from vessel).DWG = vessel",
        "\u{e9} = shore",
    ];
    assert_eq!(listing(lab.mount("vessel")), tree);
}

#[test]
fn in_a_case_insensitive_fleet_a_rename_can_change_only_the_case() {
    if !privileged() {
        return;
    }
    let sites = [Site::new("shore"), Site::new("vessel")];
    let lab = fleet(Topology { case_insensitive: true, ..Topology::new(sites) });
    let top = &lab.mount("shore");
    sh(top, "mkdir dir; for f in hull keel mast; do echo $f > dir/$f; done; cat DIR/HULL");
    std::fs::rename(top.join("DIR/hull"), top.join("DIR/HULL")).unwrap();
    sh(top, "mv dir/KEEL dir/Keel; mv dir/MAST dir/boom; mv dir Dir");
    converge(&lab);
    assert_eq!(listing(lab.mount("vessel")), ["Dir/HULL = hull", "Dir/Keel = keel", "Dir/boom = mast"]);
}
