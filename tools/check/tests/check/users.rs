//! What users do to each other, to their conflicts and to their past.

use hawser_check::history::Pattern::*;
use hawser_check::history::*;
use hawser_check::promises::Promise::*;

use crate::story::*;

const DISPUTED: &str = "disputed/0/plan.dwg";
const ARCHIVE: &str = "archive/ship-1/plan.dwg";

#[test]
fn only_its_owner_reads_a_secret() {
    only_if_guilty(PrivateStaysPrivate, |story, guilty| {
        story.call(1.0, "ship-1", Op::Confide("homes/common/bid".into(), 7001, Version(7)), Outcome::Done);
        let peek = Op::Peek("homes/common".into(), if guilty { 7002 } else { 7001 });
        story.call(5.0, "tug-1", peek, Outcome::Glimpsed(vec![Version(7)]));
    });
}

/// Versions 1 and 2 are in conflict, and a site keeps one.
fn resolve(story: &mut Story, at: f64, node: &str, kept: u64) {
    let (kept, dropped) = (Some(Version(kept)), Some(Version(3 - kept)));
    story.call(at, node, Op::Resolve { path: DISPUTED.into(), kept, dropped }, Outcome::Done);
}

fn dispute(story: &mut Story) {
    story.save(1.0, "ship-1", DISPUTED, 1, Some(99), Truncate);
    story.save(1.0, "tug-1", DISPUTED, 2, Some(99), Truncate);
    story.ends_with(DISPUTED, 1);
}

/// Version 2 is refused at `step` for want of room. In the end the file holds `last`.
fn refused_rewrite(story: &mut Story, step: &str, last: u64) {
    story.save(1.0, "ship-1", DISPUTED, 1, Some(99), Truncate);
    story.save(1.0, "tug-1", DISPUTED, 3, Some(99), Truncate);
    story.fault(FaultKind::FullDisk, &["ship-1"], 4.0, 6.0);
    let mut refusal = Error::from(std::io::Error::from(rustix::io::Errno::NOSPC));
    refusal.text = format!("{step}: {}", refusal.text);
    story.save(5.0, "ship-1", DISPUTED, 2, Some(1), Fsync).outcome = Outcome::Failed(refusal);
    story.ends_with("disputed/0/plan (conflict from tug 2027-01-04 k3f9).dwg", 3);
    story.ends_with(DISPUTED, last);
}

#[test]
fn a_save_whose_fsync_was_refused_replaces_its_parent_only_if_it_is_seen() {
    only_if_guilty(NoLostSave, |story, guilty| refused_rewrite(story, "fsync", if guilty { 3 } else { 2 }));
}

#[test]
fn what_a_close_saves_after_a_refused_fsync_may_end_as_a_conflict_copy() {
    only_if_guilty(NoLostSave, |story, guilty| {
        refused_rewrite(story, if guilty { "close: fsync" } else { "fsync" }, 3);
        story.ends_with("disputed/0/plan (conflict from ship 2027-01-04 m2c7).dwg", 2);
    });
}

#[test]
fn a_rewrite_whose_write_was_refused_replaces_nothing() {
    only_if_guilty(NoLostSave, |story, guilty| refused_rewrite(story, "write", if guilty { 2 } else { 1 }));
}

#[test]
fn a_save_whose_close_was_refused_replaces_nothing() {
    only_if_guilty(NoLostSave, |story, guilty| {
        refused_rewrite(story, if guilty { "close" } else { "fsync" }, 2)
    });
}

#[test]
fn resolve_removes_only_what_was_not_chosen() {
    only_if_guilty(NoLostSave, |story, guilty| {
        dispute(story);
        resolve(story, 5.0, "ship-1", if guilty { 2 } else { 1 });
    });
}

#[test]
fn two_sites_that_choose_differently_each_keep_theirs() {
    only_if_guilty(NoLostSave, |story, guilty| {
        dispute(story);
        story.fault(FaultKind::Partition, &["tug"], 4.0, 9.0);
        resolve(story, 5.0, "ship-1", 1);
        resolve(story, 6.0, "tug-1", 2);
        if !guilty {
            story.ends_with("disputed/0/plan (conflict from tug 2027-01-04 k3f9).dwg", 2);
        }
    });
}

#[test]
fn a_restore_succeeds_and_brings_back_the_right_version() {
    let restore = |story: &mut Story, outcome| {
        story.save(1.0, "ship-1", ARCHIVE, 1, None, Replace);
        story.save(4.0, "ship-1", ARCHIVE, 2, Some(1), Replace);
        story.call(7.0, "ship-1", Op::Restore(ARCHIVE.into(), Version(1)), outcome);
    };
    only_if_guilty(RestoresWork, |story, guilty| {
        restore(story, Outcome::Done);
        story.ends_with(ARCHIVE, if guilty { 2 } else { 1 });
    });
    only_if_guilty(RestoresWork, |story, guilty| {
        story.fault(if guilty { FaultKind::Verify } else { FaultKind::Forget }, &[], 2.0, 3.0);
        restore(story, Outcome::Failed(Error::plain("exit status: 1: no such version")));
        story.ends_with(ARCHIVE, 2);
    });
}

#[test]
fn a_fuzzer_gets_only_errors_that_make_sense() {
    let (enoent, eio, enotempty) = (failure(2), failure(5), failure(39));
    let [refusal, crash] =
        ["exit status: 1: no", "signal: 6"].map(|text| Outcome::Failed(Error::plain(text)));
    for (syscall, sensible, senseless) in [
        (Syscall::Open, &enoent, &eio),
        (Syscall::Remove, &enotempty, &eio),
        (Syscall::Write, &Outcome::Done, &enoent),
        (Syscall::Command, &refusal, &crash),
    ] {
        only_if_guilty(NoRefusal, |story, guilty| {
            let outcome = if guilty { senseless } else { sensible };
            story.call(5.0, "ship-1", Op::Fuzz("fuzz/a".into(), syscall, String::new()), outcome.clone());
        });
    }
}

#[test]
fn one_nodes_loss_of_its_history_neither_fails_a_restore_nor_holds_it_up() {
    let restore = |story: &mut Story, outcome, seconds: f64| {
        story.save(1.0, "ship-1", ARCHIVE, 1, None, Replace);
        story.save(4.0, "ship-1", ARCHIVE, 2, Some(1), Replace);
        story.fault(FaultKind::EmptyDisk, &["ship-1"], 5.0, 6.0);
        story.call(7.0, "ship-1", Op::Restore(ARCHIVE.into(), Version(1)), outcome).end =
            micros(7.0 + seconds);
    };
    for (kind, targets) in
        [(FaultKind::Partition, &["ship"][..]), (FaultKind::FullDisk, &["ship-2", "ship-3"])]
    {
        only_if_guilty(RestoresWork, |story, guilty| {
            if !guilty {
                story.fault(kind, targets, 6.5, 8.0);
            }
            restore(story, Outcome::Failed(Error::plain("exit status: 1: no site has it")), 0.1);
            story.ends_with(ARCHIVE, 2);
        });
    }
    only_if_guilty(NoWaiting, |story, guilty| {
        story.fault(FaultKind::Partition, &["ship"], 6.5, if guilty { 20.0 } else { 60.0 });
        restore(story, Outcome::Done, 60.0);
        story.ends_with(ARCHIVE, 1);
    });
}
