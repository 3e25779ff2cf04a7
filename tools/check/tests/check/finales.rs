//! Sites that lose their disks, or are sent more than fits on them.

use hawser_check::history::FaultKind::*;
use hawser_check::history::Pattern::*;
use hawser_check::history::*;
use hawser_check::promises::Promise::*;

use crate::story::*;

const BEFORE: &str = "notes/ship/1.dwg";
const AFTER: &str = "notes/ship/2.dwg";

/// The ship saves a note on each side of a disaster.
fn disaster(story: &mut Story, kind: FaultKind) {
    story.save(1.0, "ship-1", BEFORE, 1, None, Create);
    story.fault(kind, &["ship-1", "ship-2", "ship-3"], 4.0, 6.0);
    story.save(7.0, "ship-1", AFTER, 2, None, Create);
    story.ends_with(AFTER, 2);
}

#[test]
fn what_had_left_a_site_comes_back() {
    for kind in [OldSite, LostMajority, LostSite] {
        only_if_guilty(NoLostSave, |story, guilty| {
            disaster(story, kind);
            let (list, names) = (Op::List("notes/ship".into()), Outcome::Names(vec!["1.dwg".into()]));
            story.call(2.0, if guilty { "tug-1" } else { "ship-2" }, list, names);
        });
    }
}

#[test]
fn a_lost_minority_takes_nothing_with_it() {
    only_if_guilty(NoLostSave, |story, guilty| {
        disaster(story, if guilty { LostMinority } else { LostMajority })
    });
}

#[test]
fn a_mended_site_saves_and_keeps_what_it_saves() {
    only_if_guilty(NoLostSave, |story, guilty| {
        disaster(story, OldSite);
        story.tree.retain(|path, _| !guilty || path != AFTER);
    });
    only_if_guilty(NodesRecover, |story, guilty| {
        disaster(story, OldSite);
        story.history.calls.retain(|call| !guilty || call.op.path() != AFTER);
        story.tree.retain(|path, _| !guilty || path != AFTER);
    });
}

#[test]
fn only_a_site_with_old_disks_shows_what_it_had_replaced() {
    only_if_guilty(FreshReads, |story, guilty| {
        story.save(1.0, "ship-1", SHARED, 3, Some(1000), Truncate);
        story.ends_with(SHARED, 3);
        disaster(story, if guilty { LostMinority } else { OldSite });
        story.ends_with(BEFORE, 1);
        story.read(8.0, "ship-1", SHARED, whole(1000));
    });
}

#[test]
fn a_note_that_a_survivor_half_knows_is_empty_nowhere_else() {
    only_if_guilty(WholeVersions, |story, guilty| {
        disaster(story, LostMajority);
        story.read(8.0, if guilty { "tug-1" } else { "ship-1" }, BEFORE, Seen::Empty);
    });
}

#[test]
fn a_busy_backup_leaves_one_copy_of_a_draft_whose_file_went_on_changing() {
    let copy = |tag| format!("own/ship/1-0/plan (conflict from ship 2027-01-04 {tag}).dwg");
    for flaw in ["not a draft", "not restored", "not touched again", "another version", "two copies"] {
        only_if_guilty(NoNeedlessConflict, |story, guilty| {
            let has = |this| guilty && flaw == this;
            story.save(0.1, "ship-1", OWN, 5, None, Create);
            story.save(if has("not a draft") { 0.3 } else { 0.5 }, "ship-1", OWN, 3, Some(5), Replace);
            story.fault(Backup, &["ship-1", "ship-2", "ship-3"], 3.0, 3.5).detail =
                if has("not restored") { "for OldSite" } else { "for BusyBackup" }.into();
            story.ends_with(OWN, 3);
            if !has("not touched again") {
                story.save(3.6, "ship-1", OWN, 4, Some(3), Replace);
                story.ends_with(OWN, 4);
            }
            disaster(story, BusyBackup);
            story.ends_with(&copy("k3f9"), if has("another version") { 5 } else { 3 });
            if has("two copies") {
                story.ends_with(&copy("m2x7"), 3);
            }
        });
    }
}

#[test]
fn a_busy_backup_leaves_one_copy_of_each_open_log() {
    for needless in ["1 (conflict from ship 2027-01-04 m2x7)", "2 (conflict from ship 2027-01-04 m2x7)"] {
        only_if_guilty(NoNeedlessConflict, |story, guilty| {
            story.fault(Backup, &["ship-1", "ship-2", "ship-3"], 3.0, 3.5).detail = "for BusyBackup".into();
            disaster(story, BusyBackup);
            for (node, log) in [("ship-1", "own/ship/logs/1"), ("ship-3", "own/ship/logs/3")] {
                story.call(2.0, node, Op::Append(log.into(), 7), Outcome::Done);
                story.call(3.6, node, Op::Append(log.into(), 8), Outcome::Done);
                story.holds(log, &[7, 8]);
            }
            let second = if guilty { needless } else { "3 (conflict from ship 2027-01-04 m2x7)" };
            for copy in ["1 (conflict from ship 2027-01-04 k3f9)", second] {
                story.holds(&format!("own/ship/logs/{copy}"), &[7]);
            }
        });
    }
}

#[test]
fn a_draft_lasts_longer_only_while_its_site_stands_still() {
    only_if_guilty(NoNeedlessConflict, |story, guilty| {
        story.save(0.1, "ship-1", OWN, 3, None, Create);
        let site = if guilty { "shore" } else { "ship" };
        story.fault(PowerLoss, &[&format!("{site}-1")], 1.0, 2.9);
        story.fault(Backup, &["ship-1", "ship-2", "ship-3"], 3.0, 3.5).detail = "for BusyBackup".into();
        story.save(3.6, "ship-1", OWN, 4, Some(3), Replace);
        disaster(story, BusyBackup);
        story.ends_with(OWN, 4);
        story.ends_with("own/ship/1-0/plan (conflict from ship 2027-01-04 k3f9).dwg", 3);
    });
}

#[test]
fn incoming_work_is_no_reason_to_refuse_a_save() {
    only_if_guilty(RoomForLocalSaves, |story, guilty| {
        story.fault(if guilty { Influx } else { FullDisk }, &["ship-1"], 4.0, 6.0);
        story.save(5.0, "ship-1", BEFORE, 1, None, Create).outcome = failure(28);
    });
}

#[test]
fn a_note_is_safe_once_the_fleet_has_settled() {
    only_if_guilty(NoLostSave, |story, guilty| {
        disaster(story, OldSite);
        story.history.settled.push(micros(if guilty { 2.0 } else { 0.8 }));
    });
}

#[test]
fn a_half_known_note_does_not_outlast_a_wait() {
    only_if_guilty(WholeVersions, |story, guilty| {
        disaster(story, LostMajority);
        story.call(if guilty { 7.5 } else { 3.0 }, "ship-2", Op::Wait, Outcome::Done);
        story.read(8.0, "ship-1", BEFORE, Seen::Empty);
    });
}

#[test]
fn only_the_primarys_loss_takes_commits_back() {
    only_if_guilty(CommitIsFinal, |story, guilty| {
        if !guilty {
            story.fault(Handover, &["ship"], 1.5, 2.0);
        }
        disaster(story, OldSite);
        for (at, committed_csn) in [(3.0, 9), (8.0, 7)] {
            story.call(
                at,
                "tug-1",
                Op::Status,
                Outcome::Status(Status { committed_csn, ..Status::default() }),
            );
        }
    });
}

#[test]
fn a_retired_site_lists_all_that_it_never_sent() {
    only_if_guilty(NoLostSave, |story, guilty| {
        story.save(1.0, "ship-1", BEFORE, 1, None, Create);
        story.fault(Retire, &["ship"], 4.0, 5.0);
        let unsent = Vec::from_iter((!guilty).then(|| format!("check/{BEFORE}")));
        story.call(6.0, "ship-2", Op::Unsent, Outcome::Names(unsent));
    });
}

#[test]
fn a_finale_without_the_primary_must_give_something_to_judge() {
    only_if_guilty(Exercised, |story, guilty| {
        story.fault(PrimaryAway, &[], 2.0, 41.0);
        story.fault(Partition, &["ship", "tug"], 3.0, 40.0);
        story.save_own_twice(Truncate);
        story.read(if guilty { 20.0 } else { 30.0 }, "tug-1", OWN, whole(2));
    });
}

#[test]
fn a_site_that_is_older_than_the_log_goes_on_showing_its_documents() {
    only_if_guilty(WholeVersions, |story, guilty| {
        story.fault(Forget, &[], 2.0, 3.0);
        disaster(story, OldSite);
        story.read(8.0, "ship-1", SHARED, if guilty { Seen::Missing } else { whole(1000) });
    });
}

#[test]
fn not_even_a_restored_primary_puts_a_backups_draft_first() {
    let copy = "own/ship/1-0/plan (conflict from ship 2027-01-04 k3f9).dwg";
    for (named, copied, promises) in [(4, 3, &[][..]), (3, 4, &[NoLostSave, NoNeedlessConflict])] {
        let mut story = Story::new();
        story.fault(Handover, &["ship"], 0.6, 0.7);
        story.save(1.0, "ship-1", OWN, 3, None, Create);
        story.fault(Backup, &["ship-1", "ship-2", "ship-3"], 1.2, 1.3).detail = "for BusyBackup".into();
        story.save(2.0, "ship-1", OWN, 4, Some(3), Fsync);
        disaster(&mut story, BusyBackup);
        story.ends_with(OWN, named);
        story.ends_with(copy, copied);
        story.breaks(promises);
    }
}

#[test]
fn a_restored_site_lacks_a_name_only_if_its_backup_caught_that_vacant() {
    for flaw in ["not vacant", "not restored", "after a wait"] {
        only_if_guilty(WholeVersions, |story, guilty| {
            let has = |this| guilty && flaw == this;
            story.save(if has("not vacant") { 1.5 } else { 1.95 }, "ship-1", SHARED, 3, Some(1000), Word);
            story.fault(Backup, &["ship-1", "ship-2", "ship-3"], 2.0, 2.5).detail =
                if has("not restored") { "for OldSite" } else { "for BusyBackup" }.into();
            disaster(story, BusyBackup);
            if has("after a wait") {
                story.call(7.5, "ship-1", Op::Wait, Outcome::Done);
            }
            story.read(8.0, "ship-1", SHARED, Seen::Missing);
            story.ends_with(SHARED, 3);
        });
    }
}

#[test]
fn a_backup_leaves_no_empty_copy_even_of_a_redirection_that_it_caught_half_way() {
    for (at, pattern) in [(1.95, Redirect), (1.5, Redirect), (1.95, Replace)] {
        let mut story = Story::new();
        story.save(0.1, "ship-1", OWN, 3, None, Create);
        story.save(at, "ship-1", OWN, 4, Some(3), pattern);
        story.fault(Backup, &["ship-1", "ship-2", "ship-3"], 2.0, 2.5).detail = "for BusyBackup".into();
        story.save(3.0, "ship-1", OWN, 5, Some(4), Replace);
        disaster(&mut story, BusyBackup);
        story.ends_with(OWN, 5);
        let empty = Entry { seen: Some(Seen::Empty), ..Entry::default() };
        story.tree.insert("own/ship/1-0/plan (conflict from ship 2027-01-04 k3f9).dwg".into(), empty);
        story.breaks(&[WholeVersions]);
    }
}
