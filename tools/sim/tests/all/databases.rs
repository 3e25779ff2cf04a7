//! A database's log shows only beside the version that it names.

use hawser_sim::history::Act;
use hawser_tree::Resolution::{self, KeepCopy, KeepOriginal};

use crate::story::*;

const COPY: &str = "s (conflict from Terne).db";
const COPYS_LOG: &str = "s (conflict from Terne).db-wal";

fn resolve(path: &str, how: Resolution) -> Act {
    Act::Resolve(path.into(), Resolution::ALL.iter().position(|it| *it == how).unwrap())
}

fn copy_in(path: &str, text: &str) -> [Act; 2] {
    [write(path, text), Act::Pair(path.into())]
}

/// Terne has copied in a database with its log, and Skarv's version has the name.
fn conflict() -> Story {
    let terne = &[copy_in("s.db", "terne#"), copy_in("s.db-wal", "log")].concat();
    Race { before: &[write("s.db", "old#")], skarv: &[write("s.db", "skarv#")], terne }.skarv_first()
}

#[test]
fn a_log_follows_its_database_into_a_conflict_and_shares_its_lot() {
    let both = ["s.db=skarv#", &format!("{COPY}=terne#"), &format!("{COPYS_LOG}=log")];
    conflict().ends_with(&both, &["edit-edit s.db: Terne"]);
    for (how, left) in [(KeepOriginal, &["s.db=skarv#"][..]), (KeepCopy, &["s.db=terne#", "s.db-wal=log"])] {
        conflict().at(LUNDE, &[resolve("s.db", how)]).settle().ends_with(left, &[]);
    }
}

#[test]
fn a_log_stays_beside_a_copy_that_is_saved_and_away_from_the_name_when_that_is_deleted() {
    let log = format!("{COPYS_LOG}=log");
    let saved = conflict().at(TERNE, &[write(COPY, "recovered#")]).settle();
    saved.shows(BERGEN, &["s.db=skarv#", &format!("{COPY}=recovered#"), &log]);
    conflict().at(LUNDE, &[rm(COPY)]).settle().shows(BERGEN, &["s.db=skarv#", &log]);
}

#[test]
fn a_log_whose_version_has_been_replaced_is_listed_and_cannot_be_chosen() {
    let (before, terne) = (&[write("s.db", "old#")], &copy_in("s.db-wal", "log"));
    let astray = ["s.db=skarv#", &format!("{COPYS_LOG}=log")];
    Race { before, skarv: &[write("s.db", "skarv#")], terne }
        .skarv_first()
        .at(LUNDE, &[resolve(COPYS_LOG, KeepCopy)])
        .settle()
        .ends_with(&astray, &["same-name s.db-wal: Terne"])
        .at(LUNDE, &[resolve(COPYS_LOG, KeepOriginal)])
        .settle()
        .ends_with(&["s.db=skarv#"], &[]);
}
