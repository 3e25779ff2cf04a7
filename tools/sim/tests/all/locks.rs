//! What other sites do around a locked file, without changing the file itself.

use hawser_sim::history::Step;

use crate::story::*;

#[test]
fn a_directory_takes_a_locked_name_only_when_the_lock_ends() {
    Story::after(&[write("db", "1")])
        .step(Step::Lock(SKARV, "db".into()))
        .at(BERGEN, &[rm("db"), mkdir("db"), write("db/part", "2")])
        .meet(BERGEN, SKARV)
        .shows(SKARV, &["db=1", "db (conflict from Bergen)/", "db (conflict from Bergen)/part=2"])
        .step(Step::Unlock(SKARV))
        .shows(SKARV, &["db/", "db/part=2"])
        .settle()
        .ends_with(&["db/", "db/part=2"], &[]);
}

#[test]
fn a_directory_that_is_swapped_in_brings_no_other_file_to_a_locked_name() {
    let new = [mkdir("new"), write("new/db", "2"), write("new/db-wal", "2w")];
    let old = [mkdir("job"), write("job/db", "1"), write("job/db-wal", "1w")];
    let copies = ["job/db (conflict from Bergen)=2", "job/db-wal (conflict from Bergen)=2w"];
    Story::after(&new)
        .at(BERGEN, &old)
        .settle()
        .step(Step::Lock(SKARV, "job/db".into()))
        .at(BERGEN, &[rm("job/db"), rm("job/db-wal"), rmdir("job"), mv("new", "job")])
        .meet(BERGEN, SKARV)
        .shows(SKARV, &["job/", "job/db=1", "job/db-wal=1w", copies[0], copies[1]])
        .settle()
        .ends_with(&["job/", "job/db=2", "job/db-wal=2w"], &[]);
}

#[test]
fn another_databases_log_does_not_come_to_a_locked_one() {
    let copies = ["job/db (conflict from Bergen)=2", "job/db-wal (conflict from Bergen)=2w"];
    Story::after(&[mkdir("new"), write("new/db", "2"), write("new/db-wal", "2w")])
        .at(SKARV, &[mkdir("job"), write("job/db", "1")])
        .step(Step::Lock(SKARV, "job/db".into()))
        .at(BERGEN, &[mv("new", "job")])
        .meet(BERGEN, SKARV)
        .shows(SKARV, &["job/", "job/db=1", copies[0], copies[1]])
        .settle()
        .shows(SKARV, &["job/", "job/db=2", "job/db-wal=2w", "job/db (conflict from Skarv)=1"]);
}

#[test]
fn a_locked_file_that_has_kept_its_name_is_saved_under_it() {
    Story::after(&[write("db", "1")])
        .step(Step::Lock(SKARV, "db".into()))
        .at(BERGEN, &[rm("db"), mkdir("db")])
        .meet(BERGEN, SKARV)
        .at(SKARV, &[write("db", "2"), write("db", "3")])
        .shows(SKARV, &["db=3", "db (conflict from Bergen)/"])
        .settle()
        .shows(BERGEN, &["db/", "db (conflict from Skarv)=3"]);
}
