//! What the final trees must hold.

use hawser_check::history::Pattern::*;
use hawser_check::history::*;
use hawser_check::promises::Promise::*;

use crate::story::*;

const COPY: &str = "shared/0/plan (conflict from ship 2027-01-04 k3f9).dwg";
const FILE: &str = "tree/f00000001.txt";

#[test]
fn only_an_unacknowledged_save_may_vanish() {
    only_if_guilty(NoLostSave, |story, guilty| {
        story.save_own_twice(Fsync).outcome = if guilty { Outcome::Done } else { Outcome::Unknown };
        story.ends_with(OWN, 1);
    });
}

fn edit_at_both_sites(story: &mut Story) {
    story.save(1.0, "shore-1", SHARED, 1, Some(1000), Truncate);
    story.save(9.0, "ship-1", SHARED, 2, Some(1000), AutoCad);
    story.ends_with(SHARED, 2);
}

#[test]
fn a_stale_editor_leaves_the_unseen_version_under_the_real_name() {
    for wrong_place in ["shared/0/plan.bak", "shared/0/~WRL0001.tmp"] {
        only_if_guilty(NoLostSave, |story, guilty| {
            edit_at_both_sites(story);
            story.ends_with(if guilty { wrong_place } else { COPY }, 1);
        });
    }
}

#[test]
fn a_save_that_came_apart_deletes_an_unseen_version_only_if_it_failed() {
    only_if_guilty(NoLostSave, |story, guilty| {
        story.save(1.0, "shore-1", SHARED, 1, Some(1000), Truncate);
        let slow = story.save(9.0, "ship-1", SHARED, 2, Some(1000), AutoCad);
        (slow.end, slow.gap) = (micros(14.0), micros(5.0));
        slow.outcome = if guilty { Outcome::Done } else { Outcome::Unknown };
        story.ends_with(SHARED, 2);
        story.ends_with("shared/0/plan.bak", 1);
    });
}

#[test]
fn a_save_that_came_apart_excuses_no_later_one() {
    only_if_guilty(NoLostSave, |story, guilty| {
        let slow = story.save(1.0, "ship-1", SHARED, 1, Some(1000), Word);
        (slow.end, slow.gap) = (micros(6.0), micros(5.0));
        story.save(7.0, "shore-1", SHARED, 2, Some(1), Truncate);
        story.save(9.0, "ship-1", SHARED, 3, Some(1), Truncate);
        story.ends_with(SHARED, 3);
        if !guilty {
            story.ends_with(COPY, 2);
        }
    });
}

#[test]
fn only_an_edit_of_a_forgotten_file_belongs_in_recovered() {
    for (gap, promises) in [(5.0, &[][..]), (1.0, &[NoLostSave, ValidTree])] {
        let mut story = Story::new();
        let slow = story.save(1.0, "shore-1", SHARED, 1, Some(1000), Excel);
        (slow.end, slow.gap) = (micros(6.0), micros(gap));
        story.fault(FaultKind::Forget, &[], 7.0, 8.0);
        story.fault(FaultKind::OldSite, &["tug-1"], 9.0, 10.0);
        story.save(11.0, "tug-1", SHARED, 2, Some(1000), Truncate);
        story.save(12.0, "tug-1", "notes/tug-1/3", 3, None, Create);
        story.ends_with(SHARED, 1);
        story.ends_with("../Recovered/k3f9", 2);
        story.ends_with("notes/tug-1/3", 3);
        story.breaks(promises);
    }
}

#[test]
fn a_dropped_conflict_copy_is_noticed() {
    let mut story = Story::new();
    edit_at_both_sites(&mut story);
    story.breaks(&[NoLostSave]);
}

#[test]
fn a_save_that_left_no_trace_replaces_nothing() {
    only_if_guilty(NoLostSave, |story, guilty| {
        story.save(1.0, "ship-1", SHARED, 1, Some(1000), Truncate);
        story.save(2.0, "ship-1", SHARED, 2, Some(1), Truncate).outcome = Outcome::Unknown;
        story.save(2.0, "shore-1", SHARED, 3, Some(1000), Truncate);
        story.ends_with(SHARED, 3);
        if !guilty {
            story.ends_with(COPY, 2);
        }
    });
}

#[test]
fn a_copy_needs_a_concurrent_change() {
    only_if_guilty(NoNeedlessConflict, |story, guilty| {
        story.save(1.0, "shore-1", SHARED, 1, Some(1000), Truncate);
        story.save(9.0, "ship-1", SHARED, 2, Some(if guilty { 1 } else { 1000 }), Truncate);
        story.ends_with(SHARED, 2);
        story.ends_with(COPY, 1);
    });
    only_if_guilty(NoNeedlessConflict, |story, guilty| {
        let name = if guilty { "plan (conflict from ship 2027-01-04 k3f9).dwg" } else { "plan.bak" };
        story.call(1.0, "shore-1", Op::List("own/ship/1-0".into()), Outcome::Names(vec![name.into()]));
    });
}

#[test]
fn a_copy_has_a_record() {
    only_if_guilty(ConflictsAreRecorded, |story, guilty| {
        edit_at_both_sites(story);
        story.ends_with(COPY, 1);
        let (path, copy_path) = (format!("check/{SHARED}"), Some(format!("check/{COPY}")));
        let record = Conflict { kind: "edit".into(), path, copy_path, site: "ship".into() };
        story.call(
            901.0,
            "ship-1",
            Op::Conflicts,
            Outcome::Conflicts(Vec::from_iter((!guilty).then_some(record))),
        );
    });
}

#[test]
fn a_delete_removes_only_what_its_site_could_see() {
    only_if_guilty(NoLostSave, |story, guilty| {
        story.save(1.0, "shore-1", FILE, 1, None, Create);
        story.fault(FaultKind::Partition, &["ship"], 4.0, if guilty { 9.0 } else { 6.0 });
        story.save(5.0, "ship-1", FILE, 2, Some(1), Truncate);
        story.call(8.0, "shore-1", Op::Delete(FILE.into()), Outcome::Done);
    });
}

#[test]
fn a_file_outlives_its_directory() {
    for path in ["tree/hull/f00000001.txt", "tree/hull/notes.txt"] {
        only_if_guilty(NoLostSave, |story, guilty| {
            story.call(1.0, "shore-1", Op::MakeDir("tree/hull".into()), Outcome::Done);
            story.save(2.0, "ship-1", path, 1, None, Create);
            story.call(2.0, "shore-1", Op::RemoveDir("tree/hull".into()), Outcome::Done);
            if !guilty {
                story.ends_with(path, 1);
            }
        });
    }
}

#[test]
fn a_deleted_file_comes_back_only_for_a_concurrent_change() {
    only_if_guilty(NoNeedlessConflict, |story, guilty| {
        story.save(1.0, "shore-1", FILE, 1, None, Create);
        story.call(5.0, "ship-1", Op::Delete(FILE.into()), Outcome::Done);
        if !guilty {
            story.call(5.0, "shore-1", Op::Move(FILE.into(), "tree/a/f00000001.txt".into()), Outcome::Done);
        }
        story.ends_with(FILE, 1);
    });
}

#[test]
fn the_copy_of_a_broken_rewrite_is_deleted_apart_from_its_file() {
    let copy = FILE.replace(".txt", " (conflict from ship 2027-01-04 k3f9).txt");
    for (deleted, stays, version) in [(&copy[..], FILE, 1), (FILE, &copy[..], 2)] {
        only_if_guilty(NoNeedlessConflict, |story, guilty| {
            story.save(1.0, "ship-1", FILE, 1, None, Create);
            story.save(2.0, "ship-1", FILE, 2, Some(1), Truncate).outcome =
                if guilty { Outcome::Done } else { aborted_write() };
            story.fault(FaultKind::Stop, &["ship-1"], 2.05, 3.0);
            story.call(5.0, "ship-1", Op::Delete(deleted.into()), Outcome::Done);
            story.ends_with(stays, version);
        });
    }
}

#[test]
fn and_stays_deleted() {
    let copy = FILE.replace(".txt", " (conflict from ship 2027-01-04 k3f9).txt");
    for file_stays in [true, false] {
        only_if_guilty(NoNeedlessConflict, |story, guilty| {
            story.save(1.0, "ship-1", FILE, 1, None, Create);
            story.save(2.0, "ship-1", FILE, 2, Some(1), Truncate).outcome = aborted_write();
            story.fault(FaultKind::Stop, &["ship-1"], 2.05, 3.0);
            story.call(5.0, "ship-1", Op::Delete(copy.clone()), Outcome::Done);
            if file_stays {
                story.ends_with(FILE, 1);
            } else {
                story.call(6.0, "ship-1", Op::Delete(FILE.into()), Outcome::Done);
            }
            if guilty {
                story.ends_with(&copy, 2);
            }
        });
    }
}

#[test]
fn at_one_site_only_a_neighbours_save_that_was_under_way_outlives_a_delete() {
    for (at, node) in [(1.05, "ship-1"), (1.2, "ship-2")] {
        only_if_guilty(NoNeedlessConflict, |story, guilty| {
            let (at, node) = if guilty { (at, node) } else { (1.05, "ship-2") };
            story.save(1.0, "ship-1", FILE, 1, None, Create);
            story.call(at, node, Op::Delete(FILE.into()), Outcome::Done);
            story.ends_with(FILE, 1);
        });
    }
}

#[test]
fn a_save_that_has_outlived_a_delete_may_be_edited_again() {
    for (at, node) in [(1.05, "ship-1"), (1.2, "ship-2"), (3.0, "ship-2")] {
        only_if_guilty(NoNeedlessConflict, |story, guilty| {
            let (at, node) = if guilty { (at, node) } else { (1.05, "ship-2") };
            story.save(1.0, "ship-1", FILE, 1, None, Create);
            story.call(at, node, Op::Delete(FILE.into()), Outcome::Done);
            story.save(2.0, "ship-1", FILE, 2, Some(1), Truncate);
            story.ends_with(FILE, 2);
        });
    }
}

#[test]
fn a_save_that_returns_late_does_not_outlive_the_delete_of_its_successor() {
    only_if_guilty(NoNeedlessConflict, |story, guilty| {
        story.save(0.7, "ship-1", FILE, 1, None, Create);
        story.save(1.0, "ship-1", FILE, 2, Some(1), Truncate).end = micros(5.0);
        story.call(if guilty { 3.0 } else { 1.05 }, "ship-2", Op::Delete(FILE.into()), Outcome::Done);
        story.save(2.0, "ship-3", FILE, 3, Some(2), Truncate);
        story.ends_with(FILE, 3);
    });
}

#[test]
fn a_new_file_keeps_its_place_however_long_its_node_was_away() {
    only_if_guilty(ValidTree, |story, guilty| {
        story.fault(FaultKind::Isolate, &["ship-1"], 4.0, 16.0);
        story.save(5.0, "ship-1", FILE, 1, None, Create).end = micros(16.0);
        story.ends_with(if guilty { "../Recovered/k3f9/f00000001.txt" } else { FILE }, 1);
    });
}

#[test]
fn trees_end_equal_and_committed() {
    only_if_guilty(Convergence, |story, guilty| {
        story.survey("ship-2");
        story.tree.get_mut(SHARED).unwrap().replicated += if guilty { " user.mark=1" } else { "" };
    });
    only_if_guilty(Convergence, |story, guilty| {
        story.tree.get_mut(SHARED).unwrap().state =
            Some(if guilty { "tentative" } else { "committed" }.into());
    });
    only_if_guilty(Convergence, |story, guilty| {
        if guilty {
            story.call(900.0, "ship-2", Op::Survey, failure(107));
        }
    });
}

#[test]
fn only_a_rewrite_that_was_cut_off_leaves_an_unfinished_copy() {
    let copy = "own/ship/1-0/plan (conflict from ship 2027-01-04 k3f9).dwg";
    for (pattern, promises) in [(Truncate, &[][..]), (Replace, &[WholeVersions, NoNeedlessConflict])] {
        let mut story = Story::new();
        story.save_own_twice(pattern).outcome = Outcome::Unknown;
        story.ends_with(OWN, 1);
        story
            .tree
            .insert(copy.into(), Entry { seen: Some(Seen::Torn(Some(Version(2)))), ..Entry::default() });
        story.breaks(promises);
    }
}

fn aborted_write() -> Outcome {
    Outcome::Failed(Error::from(std::io::Error::from(rustix::io::Errno::CONNABORTED)).during("write"))
}

#[test]
fn only_a_clean_stop_leaves_half_a_new_file_and_only_under_a_marked_name() {
    let marked = FILE.replace(".txt", " (unfinished from ship 2027-01-04 k3f9).txt");
    for (fault, path) in [(FaultKind::Kill, &marked[..]), (FaultKind::Stop, FILE)] {
        only_if_guilty(WholeVersions, |story, guilty| {
            let (fault, path) = if guilty { (fault, path) } else { (FaultKind::Stop, &marked[..]) };
            story.save(1.0, "ship-1", FILE, 1, None, Create).outcome = aborted_write();
            story.fault(fault, &["ship-1"], 1.05, 2.0);
            story
                .tree
                .insert(path.into(), Entry { seen: Some(Seen::Torn(Some(Version(1)))), ..Entry::default() });
        });
    }
}

#[test]
fn so_it_does_of_a_temporary_file() {
    let marked = "own/ship/1-0/temporary (unfinished from ship 2027-01-04 k3f9)";
    for (fault, path) in [(FaultKind::Kill, marked), (FaultKind::Stop, OWN)] {
        only_if_guilty(WholeVersions, |story, guilty| {
            let (fault, path) = if guilty { (fault, path) } else { (FaultKind::Stop, marked) };
            story.save(1.0, "ship-1", OWN, 1, None, Create);
            story.save(2.0, "ship-1", OWN, 2, Some(1), Replace).outcome = aborted_write();
            story.fault(fault, &["ship-1"], 2.05, 3.0);
            story.call(5.0, "ship-1", Op::Read(path.into()), Outcome::Saw(Seen::Torn(Some(Version(2)))));
            story.ends_with(OWN, 1);
        });
    }
}

#[test]
fn a_claim_or_a_ledgers_line_that_was_cut_off_explains_one_copy() {
    for (place, copy) in [
        ("own/ship/claims", "own/ship/claims/7 (unfinished"),
        ("own/ship/ledger", "own/ship/ledger (conflict"),
    ] {
        only_if_guilty(NoNeedlessConflict, |story, guilty| {
            story.call(1.0, "ship-1", Op::Add(place.into(), 7), aborted_write());
            for tag in &["k3f9", "m2x7"][..1 + usize::from(guilty)] {
                story.tree.insert(format!("{copy} from ship 2027-01-04 {tag})"), Entry::default());
            }
        });
    }
}

#[test]
fn a_ledgers_line_that_its_unlock_has_saved_explains_none() {
    only_if_guilty(NoNeedlessConflict, |story, guilty| {
        let error = Error::from(std::io::Error::from(rustix::io::Errno::CONNABORTED));
        let outcome = Outcome::Failed(error.during(if guilty { "close" } else { "unlock" }));
        story.call(1.0, "ship-1", Op::Add("own/ship/ledger".into(), 7), outcome);
        story.tree.insert("own/ship/ledger (conflict from ship 2027-01-04 k3f9)".into(), Entry::default());
    });
}

#[test]
fn a_new_file_that_was_cut_off_explains_one_marked_file_and_one_record() {
    let marked = |tag| format!("own/ship/1-0/temporary (unfinished from ship 2027-01-04 {tag})");
    let cut_off = |story: &mut Story, pattern| {
        story.save_own_twice(pattern).outcome = aborted_write();
        story.ends_with(OWN, 1);
    };
    for (pattern, version) in [(Replace, 1), (Truncate, 2)] {
        only_if_guilty(NoNeedlessConflict, |story, guilty| {
            cut_off(story, if guilty { pattern } else { Replace });
            story.ends_with(&marked("k3f9"), if guilty { version } else { 2 });
        });
    }
    only_if_guilty(NoNeedlessConflict, |story, guilty| {
        cut_off(story, Replace);
        let record = |tag| Conflict {
            kind: "create-create".into(),
            path: format!("check/{OWN}"),
            copy_path: Some(marked(tag)),
            site: "ship".into(),
        };
        let records = ["k3f9", "m2x7"][..1 + usize::from(guilty)].iter().copied().map(record).collect();
        story.call(901.0, "ship-1", Op::Conflicts, Outcome::Conflicts(records));
    });
}

#[test]
fn half_of_a_save_by_rename_and_create_is_only_ever_a_copy() {
    let copy = "own/ship/1-0/plan (conflict from ship 2027-01-04 k3f9).dwg";
    only_if_guilty(WholeVersions, |story, guilty| {
        story.save_own_twice(Vim).outcome = aborted_write();
        story.fault(FaultKind::Stop, &["ship-1"], 5.05, 6.0);
        story.ends_with(OWN, 1);
        let half = Seen::Torn(Some(Version(2)));
        story.tree.insert(copy.into(), Entry { seen: Some(half), ..Entry::default() });
        story.read(8.0, "shore-1", if guilty { OWN } else { copy }, half);
    });
}

#[test]
fn half_of_a_patch_is_only_ever_a_copy_and_never_an_empty_one() {
    let copy = "own/ship/1-0/plan (conflict from ship 2027-01-04 k3f9).dwg";
    let half = Seen::Torn(Some(Version(2)));
    for wrong in [(OWN, half), (copy, Seen::Empty)] {
        only_if_guilty(WholeVersions, |story, guilty| {
            story.save_own_twice(Pattern::Patch).outcome = aborted_write();
            story.fault(FaultKind::Stop, &["ship-1"], 5.05, 6.0);
            story.ends_with(OWN, 1);
            story.tree.insert(copy.into(), Entry { seen: Some(half), ..Entry::default() });
            let (path, seen) = if guilty { wrong } else { (copy, half) };
            story.read(8.0, "shore-1", path, seen);
        });
    }
}

#[test]
fn a_rewrite_that_was_cut_off_explains_one_copy_and_one_record() {
    let copy = |tag| format!("own/ship/1-0/plan (conflict from ship 2027-01-04 {tag}).dwg");
    only_if_guilty(NoNeedlessConflict, |story, guilty| {
        story.save_own_twice(Truncate).outcome = Outcome::Unknown;
        story.ends_with(OWN, 1);
        story.ends_with(&copy("k3f9"), if guilty { 1 } else { 2 });
    });
    only_if_guilty(NoNeedlessConflict, |story, guilty| {
        story.save_own_twice(Truncate).outcome = Outcome::Unknown;
        let record = |tag| Conflict {
            kind: "create-create".into(),
            path: format!("check/{OWN}"),
            copy_path: Some(copy(tag)),
            site: "ship".into(),
        };
        let records = ["k3f9", "m2x7"][..1 + usize::from(guilty)].iter().copied().map(record).collect();
        story.call(901.0, "ship-1", Op::Conflicts, Outcome::Conflicts(records));
    });
}

#[test]
fn no_ordinary_save_ends_in_quarantine() {
    only_if_guilty(ValidTree, |story, guilty| {
        story.call(1.0, "tug-1", Op::Fuzz("fuzz/a".into(), Syscall::Rename, "rename".into()), Outcome::Done);
        story.ends_with("../Quarantine/1/first", if guilty { 2000 } else { 77 });
    });
}
