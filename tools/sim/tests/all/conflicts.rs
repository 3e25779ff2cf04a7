//! Each case of `docs/conflicts.md`, in every commit order.

use hawser_model::NameRules;
use hawser_sim::history::{Act, Step};

use crate::story::*;

#[test]
fn edit_against_edit_keeps_both() {
    let race = Race {
        before: &[write("hull.dwg", "old")],
        skarv: &[write("hull.dwg", "skarv")],
        terne: &[write("hull.dwg", "terne")],
    };
    race.skarv_first().ends_with(
        &["hull.dwg=skarv", "hull (conflict from Terne).dwg=terne"],
        &["edit-edit hull.dwg: Terne"],
    );
    race.terne_first().ends_with(
        &["hull.dwg=terne", "hull (conflict from Skarv).dwg=skarv"],
        &["edit-edit hull.dwg: Skarv"],
    );
}

#[test]
fn fifty_offline_saves_make_one_copy() {
    let apart = || {
        let story = Story::after(&[write("f", "old")]).at(TERNE, &[write("f", "terne")]);
        (1..=50).fold(story, |story, save| story.at(SKARV, &[write("f", &format!("save {save}"))]))
    };
    apart()
        .commit(&[SKARV, TERNE])
        .ends_with(&["f=save 50", "f (conflict from Terne)=terne"], &["edit-edit f: Terne"]);
    apart()
        .commit(&[TERNE, SKARV])
        .ends_with(&["f=terne", "f (conflict from Skarv)=save 50"], &["edit-edit f: Skarv"]);
}

#[test]
fn edit_against_delete_keeps_the_edit() {
    Race { before: &[write("f", "old")], skarv: &[write("f", "new")], terne: &[rm("f")] }
        .either_way_ends_with(&["f=new"], &["edit-delete f: Terne"]);
}

#[test]
fn an_edit_under_a_removed_directory_revives_its_ancestors_and_nothing_else() {
    Race {
        before: &[mkdir("a"), mkdir("a/b"), write("a/b/f", "old"), write("a/other", "other")],
        skarv: &[write("a/b/f", "new")],
        terne: &[rm("a/b/f"), rmdir("a/b"), rm("a/other"), rmdir("a")],
    }
    .either_way_ends_with(
        &["a/", "a/b/", "a/b/f=new"],
        &["directory-kept a: Terne", "directory-kept a/b: Terne", "edit-delete a/b/f: Terne"],
    );
}

#[test]
fn a_create_under_a_removed_directory_revives_its_ancestors() {
    Race {
        before: &[mkdir("a"), mkdir("a/b")],
        skarv: &[write("a/b/f", "new")],
        terne: &[rmdir("a/b"), rmdir("a")],
    }
    .either_way_ends_with(
        &["a/", "a/b/", "a/b/f=new"],
        &["directory-kept a: Terne", "directory-kept a/b: Terne"],
    );
}

#[test]
fn two_files_with_one_name_are_both_kept() {
    let race = Race { before: &[], skarv: &[write("f", "skarv")], terne: &[write("f", "terne")] };
    race.skarv_first().ends_with(&["f=skarv", "f (conflict from Terne)=terne"], &["same-name f: Terne"]);
    race.terne_first().ends_with(&["f=terne", "f (conflict from Skarv)=skarv"], &["same-name f: Skarv"]);
}

#[test]
fn two_directories_with_one_name_merge() {
    Race {
        before: &[],
        skarv: &[mkdir("d"), write("d/s", "skarv")],
        terne: &[mkdir("d"), write("d/t", "terne")],
    }
    .either_way_ends_with(&["d/", "d/s=skarv", "d/t=terne"], &[]);
}

#[test]
fn merged_directories_part_again_if_one_was_renamed() {
    Race {
        before: &[],
        skarv: &[mkdir("New folder"), write("New folder/s", "skarv"), mv("New folder", "Keel")],
        terne: &[mkdir("New folder"), write("New folder/t", "terne")],
    }
    .either_way_ends_with(&["Keel/", "Keel/s=skarv", "New folder/", "New folder/t=terne"], &[]);
}

#[test]
fn equal_files_part_again_if_one_was_renamed_and_each_keeps_the_save_made_to_both() {
    let same = [write("f", "same")];
    let story = Race { before: &[write("f", "old")], skarv: &same, terne: &same }.run();
    let story = story.meet(TERNE, LUNDE).meet(SKARV, LUNDE).at(LUNDE, &[write("f", "both")]);
    let story = story.at(TERNE, &[mv("f", "g")]).commit(&[SKARV, TERNE]).shows(BERGEN, &["f=both", "g=both"]);
    story.at(SKARV, &[write("g", "one")]).settle().shows(BERGEN, &["f=both", "g=one"]);
}

#[test]
fn directories_that_different_people_may_read_do_not_merge() {
    let race =
        Race { before: &[], skarv: &[mkdir("d"), Act::Chmod("d".into(), 0o700)], terne: &[mkdir("d")] };
    race.skarv_first().ends_with(&["d/", "d (conflict from Terne)/"], &["same-name d: Terne"]);
    race.terne_first().ends_with(&["d/", "d (conflict from Skarv)/"], &["same-name d: Skarv"]);
}

#[test]
fn a_directory_keeps_the_name_from_a_file() {
    Race { before: &[], skarv: &[write("x", "file")], terne: &[mkdir("x")] }
        .either_way_ends_with(&["x/", "x (conflict from Skarv)=file"], &["same-name x: Skarv"]);
}

#[test]
fn of_two_moves_the_first_wins() {
    let race = Race { before: &[write("f", "old")], skarv: &[mv("f", "s")], terne: &[mv("f", "t")] };
    race.skarv_first().ends_with(&["s=old"], &["move-move s: Terne wanted t"]);
    race.terne_first().ends_with(&["t=old"], &["move-move t: Skarv wanted s"]);
}

#[test]
fn a_into_b_against_b_into_a_skips_the_second() {
    let race = Race { before: &[mkdir("a"), mkdir("b")], skarv: &[mv("a", "b/a")], terne: &[mv("b", "a/b")] };
    race.skarv_first().ends_with(&["b/", "b/a/"], &["move-cycle b: Terne wanted b/a/b"]);
    race.terne_first().ends_with(&["a/", "a/b/"], &["move-cycle a: Skarv wanted a/b/a"]);
}

#[test]
fn a_cycle_of_three_sites_skips_the_last_move() {
    for (last, others, tree, conflict) in [
        (SKARV, [TERNE, LUNDE], ["a/", "a/c/", "a/c/b/"], "move-cycle a: Skarv wanted a/c/b/a"),
        (TERNE, [SKARV, LUNDE], ["b/", "b/a/", "b/a/c/"], "move-cycle b: Terne wanted b/a/c/b"),
        (LUNDE, [SKARV, TERNE], ["c/", "c/b/", "c/b/a/"], "move-cycle c: Lunde wanted c/b/a/c"),
    ] {
        for order in [[others[0], others[1], last], [others[1], others[0], last]] {
            Story::after(&[mkdir("a"), mkdir("b"), mkdir("c")])
                .at(SKARV, &[mv("a", "b/a")])
                .at(TERNE, &[mv("b", "c/b")])
                .at(LUNDE, &[mv("c", "a/c")])
                .commit(&order)
                .ends_with(&tree, &[conflict]);
        }
    }
}

#[test]
fn an_ancestor_moved_into_a_directory_that_was_itself_moved() {
    let race = Race {
        before: &[mkdir("top"), mkdir("top/mid"), mkdir("big"), write("big/f", "old")],
        skarv: &[mv("big", "top/mid/big")],
        terne: &[mv("top", "big/top")],
    };
    race.skarv_first().ends_with(
        &["top/", "top/mid/", "top/mid/big/", "top/mid/big/f=old"],
        &["move-cycle top: Terne wanted top/mid/big/top"],
    );
    race.terne_first().ends_with(
        &["big/", "big/f=old", "big/top/", "big/top/mid/"],
        &["move-cycle big: Skarv wanted big/top/mid/big"],
    );
}

#[test]
fn a_cycle_through_a_deleted_directory_is_still_a_cycle() {
    let race = Race {
        before: &[mkdir("a"), mkdir("b")],
        skarv: &[mv("b", "a/b"), rmdir("a/b")],
        terne: &[mv("a", "b/a")],
    };
    race.skarv_first().ends_with(&["a/"], &["move-cycle a: Terne"]);
    race.terne_first()
        .ends_with(&["b/", "b/a/"], &["move-cycle b: Skarv wanted b/a/b", "move-delete b: Skarv"]);
}

#[test]
fn move_against_delete_keeps_what_was_moved() {
    Race { before: &[write("f", "old")], skarv: &[mv("f", "g")], terne: &[rm("f")] }
        .either_way_ends_with(&["g=old"], &["move-delete g: Terne"]);
    Race { before: &[mkdir("d")], skarv: &[mv("d", "e")], terne: &[rmdir("d")] }
        .either_way_ends_with(&["e/"], &["move-delete e: Terne"]);
}

#[test]
fn an_edit_inside_a_moved_directory_is_no_conflict() {
    Race {
        before: &[mkdir("d"), mkdir("archive"), write("d/f", "old")],
        skarv: &[mv("d", "archive/d")],
        terne: &[write("d/f", "new"), write("d/g", "added")],
    }
    .either_way_ends_with(&["archive/", "archive/d/", "archive/d/f=new", "archive/d/g=added"], &[]);
}

#[test]
fn doing_the_same_thing_is_no_conflict() {
    let same = [mv("a", "b"), rm("gone"), write("f", "equal"), write("new", "equal too")];
    Race { before: &[mkdir("a"), write("gone", "1"), write("f", "2")], skarv: &same, terne: &same }
        .either_way_ends_with(&["b/", "f=equal", "new=equal too"], &[]);
}

#[test]
fn attributes_merge_field_by_field_and_never_conflict() {
    let race = Race {
        before: &[write("f", "old")],
        skarv: &[Act::Chmod("f".into(), 0o600), Act::Chown("f".into(), 7)],
        terne: &[Act::Chmod("f".into(), 0o640), write("f", "new")],
    };
    for (story, last_mode) in [(race.skarv_first(), 0o640), (race.terne_first(), 0o600)] {
        let story = story.ends_with(&["f=new"], &[]);
        let attrs = &story.0.shown(LUNDE).find("f").unwrap().item.attrs;
        assert_eq!((attrs.mode, attrs.uid), (last_mode, 7));
    }
}

/// Skarv and Terne both edit `f` and meet in port. Skarv's edit is older, so it keeps the name for now.
fn forked_in_port() -> Story {
    Story::after(&[write("f", "old")])
        .at(SKARV, &[write("f", "skarv")])
        .at(TERNE, &[mkdir("d"), rmdir("d"), write("f", "terne")])
        .meet(SKARV, TERNE)
        .shows(SKARV, &["f=skarv", "f (conflict from Terne)=terne"])
}

#[test]
fn a_conflict_settled_while_tentative_stays_settled_in_the_other_commit_order() {
    let copy = "f (conflict from Terne)";
    for order in [[SKARV, TERNE], [TERNE, SKARV]] {
        forked_in_port().at(SKARV, &[rm(copy)]).commit(&order).shows(BERGEN, &["f=skarv"]);
        forked_in_port().at(SKARV, &[mv(copy, "f")]).commit(&order).shows(BERGEN, &["f=terne"]);
        forked_in_port().at(SKARV, &[mv(copy, "g")]).commit(&order).ends_with(&["f=skarv", "g=terne"], &[]);
        forked_in_port()
            .at(SKARV, &[write("f", "merged"), rm(copy)])
            .commit(&order)
            .ends_with(&["f=merged"], &[]);
    }
}

#[test]
fn removing_the_holder_of_a_name_does_not_hand_it_to_the_copy() {
    for order in [[SKARV, TERNE], [TERNE, SKARV]] {
        forked_in_port()
            .at(SKARV, &[rm("f")])
            .commit(&order)
            .shows(BERGEN, &["f (conflict from Terne)=terne"]);
    }
}

#[test]
fn a_conflict_on_a_name_of_255_bytes_fits_and_keeps_its_extension() {
    let name = "\u{f8}".repeat(125) + "x.dwg";
    let race = Race {
        before: &[write(&name, "old")],
        skarv: &[write(&name, "skarv")],
        terne: &[write(&name, "terne")],
    };
    for (story, holder, copy) in
        [(race.skarv_first(), "skarv", "Terne"), (race.terne_first(), "terne", "Skarv")]
    {
        let tree = story.0.shown(LUNDE);
        let path = &tree.nodes().find(|node| node.item.is_copy).unwrap().path;
        assert!(
            path.len() <= 255 && path.starts_with(&"\u{f8}".repeat(90)) && path.ends_with(").dwg"),
            "{path}"
        );
        assert!(path.contains(&format!(" (conflict from {copy} 2027-01-04 ")), "{path}");
        let path = path.clone();
        story.at(LUNDE, &[rm(&path)]).settle().ends_with(&[&format!("{name}={holder}")], &[]);
    }
}

#[test]
fn a_conflict_name_gives_way_to_a_real_file_of_that_name() {
    let story = forked_in_port();
    let name = story.0.shown(SKARV).nodes().find(|node| node.item.is_copy).unwrap().path.clone();
    let story = story.at(LUNDE, &[write(&name, "real")]).commit(&[SKARV, LUNDE]);
    assert!(!story.0.shown(BERGEN).find(&name).unwrap().item.is_copy);
    story.shows(BERGEN, &["f=skarv", "f (conflict from Terne)=terne", "f (conflict from Terne)=real"]);
}

#[test]
fn names_that_differ_by_case_or_form_clash_only_where_the_fleet_folds_them() {
    let apart = |names| {
        Story::with_names(names, &[]).at(SKARV, &[write("\u{c5}", "s")]).at(TERNE, &[write("a\u{30a}", "t")])
    };
    apart(NameRules::Exact).commit(&[SKARV]).shows(BERGEN, &["\u{c5}=s", "a\u{30a}=t"]);
    apart(NameRules::Folded)
        .commit(&[SKARV])
        .shows(BERGEN, &["\u{c5}=s", "a\u{30a} (conflict from Terne)=t"]);
    apart(NameRules::Folded)
        .commit(&[TERNE])
        .shows(BERGEN, &["\u{c5} (conflict from Skarv)=s", "a\u{30a}=t"]);
}

#[test]
fn a_site_shows_what_it_had_until_the_bytes_arrive() {
    Story::after(&[write("f", "old"), write("gone", "old too")])
        .at(SKARV, &[write("f", "new"), write("g", "added"), rm("gone"), mv("f", "renamed")])
        .step(Step::Talk(SKARV, TERNE))
        .shows(TERNE, &["f=old"])
        .meet(SKARV, TERNE)
        .shows(TERNE, &["renamed=new", "g=added"]);
}

#[test]
fn deleting_a_file_whose_next_version_is_incoming_deletes_only_what_was_shown() {
    Story::after(&[write("f", "old")])
        .at(SKARV, &[write("f", "new")])
        .step(Step::Talk(SKARV, TERNE))
        .at(TERNE, &[rm("f")])
        .shows(TERNE, &[])
        .settle()
        .ends_with(&["f=new"], &["edit-delete f: Terne"]);
}

#[test]
fn two_sites_that_each_touch_their_own_version_leave_the_name_filled() {
    let save_and_touch = |story: Story, site, text| {
        let story = story.begin(site, &[Act::Load("f".into())]).at(site, &[write("f", text)]);
        story.at(site, &[Act::Touch("f".into(), 7)])
    };
    let story = Story::after(&[write("f", "old")]).begin(TERNE, &[Act::Load("f".into())]);
    let story = story.at(SKARV, &[write("f", "s1")]).at(TERNE, &[write("f", "t1")]).commit(&[SKARV, TERNE]);
    let story = story.at(TERNE, &[write("f", "t2"), Act::Touch("f".into(), 8)]);
    save_and_touch(story, SKARV, "s2")
        .commit(&[TERNE, SKARV])
        .shows(BERGEN, &["f=s2", "f (conflict from Terne)=t2"]);
}

#[test]
fn a_copy_outlasts_a_save_of_its_own_bytes_under_the_name() {
    let race = Race { before: &[write("f", "old")], skarv: &[write("f", "s")], terne: &[write("f", "t")] };
    race.skarv_first()
        .at(BERGEN, &[write("f", "t")])
        .settle()
        .shows(SKARV, &["f=t", "f (conflict from Terne)=t"]);
}

#[test]
fn the_same_bytes_saved_everywhere_again_and_again_do_not_multiply_forks() {
    let mut story = Story::after(&[write("f", "old")]);
    for round in 0..5 {
        let save = [write("f", &format!("v{round}"))];
        story = story.at(BERGEN, &save).at(SKARV, &save).at(TERNE, &save).settle();
        let forks: usize = story.0.shown(BERGEN).nodes().map(|node| node.members.len()).max().unwrap();
        assert!(forks <= 12, "{forks} forks in round {round}");
    }
    story.ends_with(&["f=v4"], &[]);
}
