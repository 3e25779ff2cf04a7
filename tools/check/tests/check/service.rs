//! Refusals, waits and crashes.

use hawser_check::history::FaultKind::*;
use hawser_check::history::*;
use hawser_check::promises::Promise::*;

use crate::story::*;

const EPERM: i32 = 1;
const EIO: i32 = 5;
const ENOSPC: i32 = 28;

#[test]
fn only_a_full_node_or_a_full_majority_refuses_a_save() {
    for enough in [&["ship-1"][..], &["ship-2", "ship-3"]] {
        only_if_guilty(NoRefusal, |story, guilty| {
            story.fault(FullDisk, if guilty { &["ship-2"] } else { enough }, 4.0, 6.0);
            story.save_own_twice(Pattern::Fsync).outcome = failure(ENOSPC);
        });
    }
}

#[test]
fn a_full_disk_refuses_no_delete() {
    only_if_guilty(NoRefusal, |story, guilty| {
        story.fault(FullDisk, &["ship-1"], 4.0, 6.0);
        let op = if guilty { Op::Delete } else { Op::MakeDir };
        story.call(5.0, "ship-1", op("tree/hull".into()), failure(ENOSPC));
    });
}

#[test]
fn a_full_disk_refuses_no_rename() {
    only_if_guilty(NoRefusal, |story, guilty| {
        story.fault(FullDisk, &["ship-1"], 4.0, 6.0);
        let (hull, keel) = ("tree/hull".into(), "tree/keel".into());
        story.call(
            5.0,
            "ship-1",
            if guilty { Op::Move(hull, keel) } else { Op::Link(hull) },
            failure(ENOSPC),
        );
    });
}

#[test]
fn deleting_makes_room() {
    only_if_guilty(DeletingFreesSpace, |story, guilty| {
        story.fault(Hoard, &["ship-1"], 4.0, 6.0);
        story.call(5.0, "ship-1", Op::Refill(9), if guilty { failure(ENOSPC) } else { Outcome::Done });
    });
}

#[test]
fn a_call_fails_only_with_its_own_node() {
    only_if_guilty(NoRefusal, |story, guilty| {
        story.fault(Kill, if guilty { &["ship-2", "ship-3"] } else { &["ship-1"] }, 4.0, 6.0);
        story.save_own_twice(Pattern::Fsync).outcome = failure(EIO);
    });
}

#[test]
fn a_read_is_denied_only_on_a_node_that_a_disaster_kills() {
    for (node, at) in [("tug-1", 4.5), ("ship-2", 2.0)] {
        only_if_guilty(NoRefusal, |story, guilty| {
            story.fault(LostMinority, &["ship-1", "ship-3"], 4.0, 6.0);
            story.save(7.0, "ship-1", "notes/ship/1.dwg", 1, None, Pattern::Create);
            story.ends_with("notes/ship/1.dwg", 1);
            let (node, at) = if guilty { (node, at) } else { ("ship-2", 4.5) };
            story.call(at, node, Op::Read(SHARED.into()), failure(EPERM));
        });
    }
}

#[test]
fn a_call_waits_only_for_a_majority() {
    for (kind, targets) in [(Partition, ["ship"]), (Pause, ["ship-2"])] {
        only_if_guilty(NoWaiting, |story, guilty| {
            story.fault(kind, &targets, 4.0, 30.0);
            if !guilty {
                story.fault(Kill, &["ship-2", "ship-3"], 4.0, 25.0);
            }
            story.call(5.0, "ship-1", Op::Read(SHARED.into()), Outcome::Saw(whole(1000))).end = micros(31.0);
        });
    }
}

#[test]
fn a_call_that_never_returns_has_waited() {
    let mut story = Story::new();
    story.call(5.0, "ship-1", Op::Read(SHARED.into()), Outcome::Unknown).end = NEVER;
    story.breaks(&[NoWaiting]);
}

#[test]
fn a_node_ends_by_itself_only_for_damage() {
    only_if_guilty(NodesRecover, |story, guilty| {
        story.fault(Damage, &[if guilty { "ship-2" } else { "ship-1" }], 1.0, 2.0);
        story.fault(Exit, &["ship-1"], 4.0, 5.0).detail = "the data directory is damaged".into();
    });
}

#[test]
fn a_node_comes_back_once_nothing_is_wrong() {
    only_if_guilty(NodesRecover, |story, guilty| {
        story.fault(Kill, &["ship-1"], 1.0, 2.0).over = micros(100.0);
        story.fault(Pause, &["ship-2"], 1.0, if guilty { 30.0 } else { 90.0 });
    });
}

#[test]
fn an_idle_node_proves_nothing() {
    only_if_guilty(Exercised, |story, guilty| {
        story.history.calls.retain(|call| !guilty || &*call.node != "ship-3")
    });
}

#[test]
fn a_full_disk_is_no_reason_to_wait() {
    only_if_guilty(NoWaiting, |story, guilty| {
        story.fault(FullDisk, &["ship-1"], 4.0, 90.0);
        story.save_own_twice(Pattern::Fsync).end = micros(if guilty { 16.0 } else { 14.0 });
    });
}

#[test]
fn a_save_succeeds_as_soon_as_there_is_room() {
    only_if_guilty(NoRefusal, |story, guilty| {
        story.fault(FullDisk, &["ship-1"], 2.0, if guilty { 4.99 } else { 5.01 });
        story.save_own_twice(Pattern::Fsync).outcome = failure(ENOSPC);
    });
}

#[test]
fn an_alarm_has_a_cause_and_ends_with_it() {
    let causes = [
        ("forked", Takeover, "tug"),
        ("no-majority", Pause, "ship-2"),
        ("behind", Pause, "ship-2"),
        ("disk-full", FullDisk, "ship-1"),
    ];
    for (kind, cause, target) in causes {
        only_if_guilty(NoFalseAlarm, |story, guilty| {
            story.fault(cause, &[target], 4.0, if guilty { 6.0 } else { 19.0 });
            let alarms = vec![Alarm { kind: kind.into(), ..Alarm::default() }];
            story.call(20.0, "ship-1", Op::Status, Outcome::Status(Status { alarms, ..Status::default() }));
        });
    }
}
