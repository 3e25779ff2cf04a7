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
fn a_busy_backup_doubles_only_a_file_that_was_open() {
    only_if_guilty(NoNeedlessConflict, |story, guilty| {
        story.save(if guilty { 1.5 } else { 1.95 }, "ship-1", OWN, 3, None, Create);
        story.fault(Backup, &["ship-1", "ship-2", "ship-3"], 2.0, 2.5);
        disaster(story, BusyBackup);
        story.ends_with(OWN, 3);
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
