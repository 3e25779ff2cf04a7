//! What reads and listings may return.

use hawser_check::history::Pattern::*;
use hawser_check::history::*;
use hawser_check::promises::Promise::*;
use rustix::io::Errno;

use crate::story::*;

#[test]
fn a_follower_must_show_a_save_that_has_returned() {
    for stale in [whole(1), Seen::Size(1), Seen::Missing] {
        only_if_guilty(FreshReads, |story, guilty| {
            story.save_own_twice(AutoCad);
            story.read(if guilty { 5.2 } else { 5.05 }, "ship-2", OWN, stale);
        });
    }
}

#[test]
fn clocks_that_differ_accuse_nobody() {
    only_if_guilty(FreshReads, |story, guilty| {
        story.history.skew = micros(if guilty { 0.05 } else { 0.2 });
        story.save_own_twice(Truncate);
        story.read(5.2, "ship-2", OWN, whole(1));
    });
}

#[test]
fn another_site_may_lag_but_not_go_back() {
    only_if_guilty(FreshReads, |story, guilty| {
        story.save_own_twice(Truncate);
        story.read(6.0, "shore-1", OWN, whole(if guilty { 2 } else { 1 }));
        story.read(7.0, "shore-2", OWN, whole(1));
    });
}

#[test]
fn a_site_never_shows_a_shared_version_that_it_has_replaced() {
    only_if_guilty(FreshReads, |story, guilty| {
        story.save(1.0, "ship-1", SHARED, 1, Some(1000), Replace);
        story.ends_with(SHARED, 1);
        story.read(2.0, if guilty { "ship-2" } else { "shore-2" }, SHARED, whole(1000));
    });
}

#[test]
fn a_save_in_progress_shows_only_at_its_own_site() {
    for (pattern, passing) in [(Redirect, Seen::Empty), (Patch, Seen::Torn(Some(Version(2))))] {
        only_if_guilty(WholeVersions, |story, guilty| {
            story.save_own_twice(pattern);
            story.read(5.05, if guilty { "shore-1" } else { "ship-1" }, OWN, passing);
        });
    }
}

#[test]
fn a_save_whose_node_died_in_its_close_may_tear_one_read_at_its_own_site() {
    let torn = Seen::Torn(Some(Version(1)));
    for flaw in [
        "elsewhere",
        "shown before",
        "torn before",
        "saved since",
        "replaced",
        "acknowledged",
        "refused",
        "undone",
    ] {
        only_if_guilty(WholeVersions, |story, guilty| {
            let has = |it| guilty && flaw == it;
            story.fault(FaultKind::FullDisk, &["ship-1"], 4.9, 5.2);
            let save = story.save_own_twice(if has("replaced") { Replace } else { Truncate });
            let errno = if has("refused") { Errno::NOSPC } else { Errno::CONNABORTED };
            if !has("acknowledged") {
                let error = Error::from(std::io::Error::from(errno));
                save.outcome = Outcome::Failed(error.during("close"));
            }
            let earlier = if has("torn before") {
                torn
            } else {
                whole(1 + u64::from(has("shown before") || has("acknowledged")))
            };
            story.read(5.5, "ship-2", OWN, earlier);
            if has("saved since") {
                story.save(5.7, "ship-1", OWN, 3, Some(1), Truncate);
                story.ends_with(OWN, 3);
            }
            story.read(6.0, if has("elsewhere") { "shore-1" } else { "ship-2" }, OWN, torn);
            if has("undone") {
                story.read(7.0, "ship-2", OWN, whole(1));
            }
        });
    }
}

#[test]
fn a_name_may_be_vacant_elsewhere_only_if_its_save_came_apart() {
    only_if_guilty(WholeVersions, |story, guilty| {
        let save = story.save(1.0, "ship-1", SHARED, 1, Some(1000), Word);
        (save.end, save.gap) = (micros(4.0), micros(if guilty { 1.9 } else { 2.1 }));
        story.ends_with(SHARED, 1);
        story.read(4.5, "shore-1", SHARED, Seen::Missing);
    });
}

#[test]
fn a_version_is_not_read_before_it_is_written() {
    only_if_guilty(WholeVersions, |story, guilty| {
        story.save_own_twice(Truncate);
        story.read(if guilty { 4.0 } else { 6.0 }, "shore-1", OWN, whole(2));
    });
}

#[test]
fn wait_brings_everything_saved_before_it() {
    only_if_guilty(WaitMeansHere, |story, guilty| {
        story.save_own_twice(Truncate);
        story.call(if guilty { 6.0 } else { 4.0 }, "shore-1", Op::Wait, Outcome::Done);
        story.read(7.0, "shore-2", OWN, whole(1));
    });
}

#[test]
fn a_listing_has_no_name_twice() {
    only_if_guilty(ValidTree, |story, guilty| {
        let names = vec!["hull".into(), if guilty { "hull" } else { "keel" }.into()];
        story.call(1.0, "ship-1", Op::List("tree".into()), Outcome::Names(names));
    });
}

#[test]
fn a_directory_is_not_inside_itself() {
    only_if_guilty(ValidTree, |story, guilty| {
        story.call(1.0, "ship-1", Op::MakeDir("tree/hull".into()), Outcome::Done);
        let path = if guilty { "tree/hull/hull/hull" } else { "tree/hull" };
        story.tree.insert(path.into(), Entry::default());
    });
}

/// Two nodes add items 1 and 2, at 1 s and 2 s.
fn add_two(story: &mut Story, path: &str, in_the_end: &[u64]) {
    story.call(1.0, "ship-1", Op::Add(path.into(), 1), Outcome::Done);
    story.call(2.0, "ship-2", Op::Add(path.into(), 2), Outcome::Done);
    let items = Some(in_the_end.iter().copied().map(Some).collect());
    story.tree.insert(path.into(), Entry { items, ..Entry::default() });
}

#[test]
fn appends_are_neither_lost_nor_doubled() {
    only_if_guilty(NoLostSave, |story, guilty| {
        add_two(story, "own/ship/ledger", if guilty { &[2] } else { &[1, 2] })
    });
    only_if_guilty(AtomicInSite, |story, guilty| {
        add_two(story, "own/ship/log", &[1, 2]);
        let items = [Some(1), Some(2), Some(2)][..2 + usize::from(guilty)].to_vec();
        story.call(3.0, "ship-3", Op::Items("own/ship/log".into()), Outcome::Items(items));
    });
}

#[test]
fn a_name_is_claimed_once_and_then_listed_on_every_node() {
    let claims = "own/ship/claims";
    only_if_guilty(AtomicInSite, |story, guilty| {
        add_two(story, claims, &[1, 2]);
        story.call(
            2.0,
            "ship-3",
            Op::Add(claims.into(), 2),
            if guilty { Outcome::Done } else { failure(17) },
        );
    });
    only_if_guilty(FreshReads, |story, guilty| {
        add_two(story, claims, &[1, 2]);
        story.call(
            if guilty { 3.0 } else { 2.0 },
            "ship-3",
            Op::Items(claims.into()),
            Outcome::Items(vec![Some(1)]),
        );
    });
}

#[test]
fn a_stale_editor_takes_the_name() {
    only_if_guilty(FreshReads, |story, guilty| {
        story.save(1.0, "shore-1", SHARED, 1, Some(1000), Truncate);
        story.fault(FaultKind::Partition, &["ship"], 3.0, 20.0);
        story.save(10.0, "ship-1", SHARED, 2, Some(1000), Truncate);
        story.read(11.0, "ship-2", SHARED, whole(if guilty { 1 } else { 2 }));
        story.ends_with(SHARED, 2);
        story.ends_with("shared/0/plan (conflict from shore 2027-01-04 k3f9).dwg", 1);
    });
}

#[test]
fn two_vessels_share_their_saves_in_port() {
    only_if_guilty(SharingWithoutPrimary, |story, guilty| {
        story.fault(FaultKind::Partition, &["ship", "tug"], 3.0, 40.0);
        story.save_own_twice(Truncate);
        story.save(5.0, "tug-1", "own/tug/1-0/plan.dwg", 3, None, Create);
        story.ends_with("own/tug/1-0/plan.dwg", 3);
        story.read(30.0, "ship-1", "own/tug/1-0/plan.dwg", whole(3));
        story.read(30.0, "tug-1", OWN, whole(if guilty { 1 } else { 2 }));
    });
}

#[test]
fn sharing_is_judged_only_if_somebody_was_still_looking() {
    only_if_guilty(SharingWithoutPrimary, |story, guilty| {
        story.fault(FaultKind::Partition, &["ship", "tug"], 3.0, 40.0);
        story.save_own_twice(Truncate);
        story.read(if guilty { 30.0 } else { 6.0 }, "tug-1", OWN, whole(1));
    });
}
