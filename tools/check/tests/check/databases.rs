//! SQLite, and locks.

use hawser_check::history::FaultKind::*;
use hawser_check::history::*;
use hawser_check::promises::Promise::*;

use crate::story::*;

const DATABASES: [&str; 2] = ["own/ship/books/rollback/rows.db", "own/ship/books/wal/rows.db"];
const LOCKED: &str = "disputed/locked-0/plan.dwg";
const EIO: i32 = 5;
const EAGAIN: i32 = 11;
const EUCLEAN: i32 = 117;

fn commit(story: &mut Story, database: &str) {
    story.call(1.0, "ship-1", Op::Add(database.into(), 7), Outcome::Done);
    story.holds(database, &[7]);
}

#[test]
fn every_commit_is_kept_and_shows_next_door() {
    for database in DATABASES {
        only_if_guilty(NoLostSave, |story, guilty| {
            commit(story, database);
            story.holds(database, &[7][usize::from(guilty)..]);
        });
        only_if_guilty(FreshReads, |story, guilty| {
            commit(story, database);
            let node = if guilty { "ship-2" } else { "tug-1" };
            story.call(2.0, node, Op::Items(database.into()), Outcome::Items(vec![]));
        });
    }
}

#[test]
fn a_database_may_be_busy_but_never_unsound() {
    for unsound in [failure(EUCLEAN), Outcome::Items(vec![None])] {
        only_if_guilty(SoundDatabases, |story, guilty| {
            commit(story, DATABASES[1]);
            let outcome = if guilty { unsound.clone() } else { failure(EAGAIN) };
            story.call(2.0, "tug-1", Op::Items(DATABASES[1].into()), outcome);
        });
    }
}

#[test]
fn a_database_that_is_always_busy_proves_nothing() {
    only_if_guilty(Exercised, |story, guilty| {
        for item in 100..130 {
            story.call(2.0, "ship-1", Op::Add(DATABASES[0].into(), item), failure(EAGAIN));
        }
        if !guilty {
            commit(story, DATABASES[0]);
        }
    });
}

/// Holds the lock for a second.
fn hold(story: &mut Story, at: f64, node: &str, last_seen: u64, was_shared: bool) {
    let held =
        Held { from: micros(at), to: micros(at + 1.0), seen: [whole(1), whole(last_seen)], was_shared };
    story.call(at, node, Op::Hold(LOCKED.into()), Outcome::Held(held)).end = micros(at + 1.0);
}

#[test]
fn a_lock_excludes_its_own_site_and_no_other() {
    only_if_guilty(LocksHold, |story, guilty| hold(story, 5.0, "ship-1", 1, guilty));
    only_if_guilty(LocksHold, |story, guilty| {
        hold(story, 5.0, "ship-1", 1, false);
        hold(story, 5.5, if guilty { "ship-2" } else { "tug-1" }, 1, false);
    });
}

#[test]
fn nothing_is_swapped_under_a_lock_unless_its_node_was_cut_off() {
    only_if_guilty(LocksHold, |story, guilty| {
        story.fault(Isolate, &[if guilty { "ship-2" } else { "ship-1" }], 5.2, 5.8);
        hold(story, 5.0, "ship-1", 2, false);
    });
}

#[test]
fn a_database_that_one_site_writes_has_no_copy_even_after_a_crash() {
    only_if_guilty(NoNeedlessConflict, |story, guilty| {
        commit(story, DATABASES[1]);
        story.fault(Kill, &["ship-1"], 2.0, 6.0);
        if guilty {
            story.holds("own/ship/books/wal/rows (conflict from tug 2027-01-04 k3f9).db", &[]);
        }
    });
}

#[test]
fn a_node_that_was_cut_off_may_refuse_a_query_but_not_answer_it_wrongly() {
    let wrong = [(SoundDatabases, failure(EUCLEAN)), (FreshReads, Outcome::Items(vec![]))];
    for (promise, outcome) in wrong {
        only_if_guilty(promise, |story, guilty| {
            commit(story, DATABASES[0]);
            story.fault(Isolate, &["ship-2"], 1.5, 3.0);
            let outcome = if guilty { outcome.clone() } else { failure(EIO) };
            story.call(2.0, "ship-2", Op::Items(DATABASES[0].into()), outcome);
        });
    }
}

#[test]
fn a_connection_works_again_once_there_is_room() {
    only_if_guilty(NoRefusal, |story, guilty| {
        story.fault(FullDisk, &["ship-1"], 2.0, if guilty { 4.0 } else { 6.0 });
        let error = Error::from(std::io::Error::from_raw_os_error(EIO)).since(micros(1.0));
        story.call(5.0, "ship-1", Op::Add(DATABASES[1].into(), 7), Outcome::Failed(error));
    });
}

#[test]
fn sqlite_waits_only_for_a_log_that_another_node_has_open() {
    for (database, closed) in [(DATABASES[0], 9.0), (DATABASES[1], 2.0)] {
        only_if_guilty(NoWaiting, |story, guilty| {
            let (database, closed) = if guilty { (database, closed) } else { (DATABASES[1], 9.0) };
            commit(story, database);
            story.call(closed, "ship-1", Op::Close(database.into()), Outcome::Done);
            story.call(3.0, "ship-2", Op::Items(database.into()), failure(EAGAIN)).end = micros(15.0);
        });
    }
}

/// A connection that has an answer at `from`, and closes at `to`.
fn take_turn(story: &mut Story, node: &str, from: f64, to: f64, outcome: Outcome) {
    story.call(from - 0.1, node, Op::Items(DATABASES[1].into()), outcome);
    story.call(to, node, Op::Close(DATABASES[1].into()), Outcome::Done);
}

/// `ship-1` has the log until `closed`, and `ship-3` waits from 2 s until `answered`.
fn queue(story: &mut Story, closed: f64, answered: f64) {
    commit(story, DATABASES[1]);
    story.call(closed, "ship-1", Op::Close(DATABASES[1].into()), Outcome::Done);
    story.call(2.0, "ship-3", Op::Items(DATABASES[1].into()), failure(EAGAIN)).end = micros(answered);
}

fn the_row() -> Outcome {
    Outcome::Items(vec![Some(7)])
}

#[test]
fn sqlites_wait_begins_afresh_when_a_second_node_takes_its_turn() {
    only_if_guilty(NoWaiting, |story, guilty| {
        queue(story, 14.0, if guilty { 35.2 } else { 35.0 });
        take_turn(story, "ship-2", 15.0, 40.0, the_row());
    });
}

#[test]
fn sqlites_wait_does_not_begin_afresh_when_another_gives_up() {
    only_if_guilty(NoWaiting, |story, guilty| {
        queue(story, 14.0, 24.0);
        take_turn(story, "ship-2", 15.0, 16.0, if guilty { failure(EAGAIN) } else { the_row() });
    });
}

#[test]
fn sqlite_waits_out_no_turn_of_over_17_s() {
    only_if_guilty(NoWaiting, |story, guilty| {
        queue(story, 30.0, if guilty { 40.1 } else { 39.9 });
        take_turn(story, "ship-2", 31.0, 45.0, the_row());
    });
}

#[test]
fn no_node_may_go_ahead_of_sqlite_twice() {
    only_if_guilty(NoWaiting, |story, guilty| {
        queue(story, 4.0, if guilty { 25.2 } else { 25.0 });
        take_turn(story, "ship-2", 5.0, 15.0, the_row());
        story.call(16.0, "ship-1", Op::Items(DATABASES[1].into()), the_row());
        story.call(30.0, "ship-1", Op::Close(DATABASES[1].into()), Outcome::Done);
    });
}

#[test]
fn a_wait_counts_for_the_connections_that_are_opened_after_it() {
    only_if_guilty(WaitMeansHere, |story, guilty| {
        let database = DATABASES[0];
        commit(story, database);
        story.call(2.0, "tug-1", Op::Items(database.into()), Outcome::Items(vec![]));
        if guilty {
            story.call(2.5, "tug-1", Op::Close(database.into()), Outcome::Done);
        }
        story.call(3.0, "tug-1", Op::Wait, Outcome::Done);
        story.call(4.0, "tug-1", Op::Items(database.into()), Outcome::Items(vec![]));
    });
}

#[test]
fn a_wait_outlasts_a_connection_that_keeps_a_later_commit_out_with_its_lock() {
    only_if_guilty(WaitMeansHere, |story, guilty| {
        let database = DATABASES[usize::from(guilty)];
        story.call(0.7, "tug-1", Op::Items(database.into()), Outcome::Items(vec![]));
        commit(story, database);
        story.call(3.0, "tug-1", Op::Wait, Outcome::Done);
        story.call(4.0, "tug-1", Op::Items(database.into()), Outcome::Items(vec![]));
    });
}

#[test]
fn a_full_disk_fails_no_read_of_a_page() {
    only_if_guilty(NoRefusal, |story, guilty| {
        story.fault(FullDisk, &["ship-1"], 2.0, 6.0);
        let text = format!("extended_code: {}", if guilty { 266 } else { 778 });
        let error = Error { text, ..std::io::Error::from_raw_os_error(EIO).into() };
        story.call(5.0, "ship-1", Op::Items(DATABASES[1].into()), Outcome::Failed(error));
    });
}
