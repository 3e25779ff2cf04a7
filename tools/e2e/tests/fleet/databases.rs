//! SQLite databases that one site writes and others read.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use hawser_e2e::{
    Lab, Link, PATIENCE, Program, Site, Topology, converge, eventually, fleet, privileged, seal, sh,
};

use crate::bundles::bundle;
use crate::full_disk::{fill_from_outside, make_room, small};

/// Some eight pages for each transaction, so that a database which is a mixture of two will not pass.
const COMMIT: &str = "db.execute('insert into t select randomblob(700) from generate(40)'); db.commit()";
const ROWS_PER_COMMIT: u64 = 40;

fn office_and_vessel(nodes: usize) -> Lab {
    let link = Link::new(20.0, 100, 0.0);
    fleet(Topology::new([
        Site::new("shore").nodes(nodes).link(link),
        Site::new("vessel").nodes(nodes).link(link),
    ]))
}

fn connect(program: &mut Program, name: &str, pragmas: &str) {
    program.run(&format!("db = sqlite3.connect('{name}', timeout=120); db.executescript('{pragmas}')"));
}

fn commit(program: &mut Program) {
    let rows =
        "(with recursive n(i) as (select 1 union all select i + 1 from n where i < 40) select i from n)";
    program.run(&COMMIT.replace("generate(40)", rows));
}

/// How many commits a program of its own finds, in a database that must be sound.
#[track_caller]
fn commits(lab: &Lab, at: &str, name: &str) -> u64 {
    let query = "'begin' 'pragma integrity_check' 'select count(*) from t'";
    let answer = sh(lab.mount(at), &format!("sqlite3 -bail -cmd '.timeout 120000' {name} {query}"));
    let rows: u64 =
        answer.strip_prefix("ok\n").unwrap_or_else(|| panic!("{at}: {answer}")).trim().parse().unwrap();
    assert_eq!(rows % ROWS_PER_COMMIT, 0);
    rows / ROWS_PER_COMMIT
}

fn create(lab: &Lab, name: &str, mode: &str) {
    sh(
        lab.mount("shore"),
        &format!("sqlite3 {name} 'pragma journal_mode = {mode}' 'create table t (v unique)'"),
    );
}

/// How long a reader leaves a database alone between its queries.
const READERS_PAUSE: Duration = Duration::from_millis(150);

/// Waits until the shore has so many commits, beside a reader there that has `querying` during each query.
///
/// Nothing is swapped under a lock, and on a slow machine two readers always overlap. So after a while they pause together.
fn await_commits(lab: &Lab, name: &str, count: u64, querying: &Mutex<()>) {
    let began = Instant::now();
    eventually("commits to reach the other site", || {
        if began.elapsed() > Duration::from_secs(10) {
            let _alone = querying.lock();
            std::thread::sleep(READERS_PAUSE);
        }
        commits(lab, "shore", name) == count
    });
}

/// The vessel writes, so that the readers' site is the one whose entries commit first.
fn write_while_others_read(lab: &Lab, name: &str, pragmas: &str, is_long_lived: bool) {
    let (mut writer, mut reader, done) =
        (Program::start(lab.mount("vessel")), Program::start(lab.mount("shore")), AtomicBool::new(false));
    let querying = [Mutex::new(()), Mutex::new(())];
    std::thread::scope(|scope| {
        for (site, querying) in ["shore", "vessel"].into_iter().zip(&querying) {
            let (at, done) = (lab.nodes(site)[0].clone(), &done);
            scope.spawn(move || {
                let mut seen = 0;
                while !done.load(Relaxed) {
                    let now = querying.lock().map(|_querying| commits(lab, &at, name)).unwrap();
                    assert!(now >= seen, "{name} at {at} has gone back from {seen} commits to {now}");
                    seen = now;
                    std::thread::sleep(READERS_PAUSE);
                }
            });
        }
        let work = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            for count in 1..=30 {
                if count == 1 || !is_long_lived {
                    writer.run("db = None");
                    connect(&mut writer, name, pragmas);
                }
                commit(&mut writer);
                if count == 15 {
                    await_commits(lab, name, count, &querying[0]);
                    connect(&mut reader, name, "select count(*) from t");
                }
                std::thread::sleep(Duration::from_millis(100));
            }
            writer.run("db.close()");
            reader.run("db.execute('select count(*) from t').fetchall(); db.close()");
        }));
        done.store(true, Relaxed);
        work.unwrap();
    });
}

fn every_commit_is_kept(nodes: usize) {
    let lab = office_and_vessel(nodes);
    let wal = "pragma wal_autocheckpoint = 100; pragma synchronous =";
    let cases = [
        ("delete", "pragma synchronous = full".to_owned()),
        ("delete", "pragma synchronous = off".to_owned()),
        ("delete", "pragma journal_mode = truncate".to_owned()),
        ("wal", format!("{wal} full")),
        ("wal", format!("{wal} normal")),
    ];
    let cases = cases.iter().enumerate().flat_map(|(index, (mode, pragmas))| {
        [true, false].map(|is_long_lived| {
            (format!("{index}-{mode}-{is_long_lived}.db"), *mode, pragmas, is_long_lived)
        })
    });
    let cases: Vec<_> = cases.collect();
    cases.iter().for_each(|(name, mode, ..)| create(&lab, name, mode));
    converge(&lab);
    std::thread::scope(|scope| {
        for (name, _, pragmas, is_long_lived) in &cases {
            scope.spawn(|| write_while_others_read(&lab, name, pragmas, *is_long_lived));
        }
    });
    converge(&lab);
    let conflicts = lab.conflicts("shore").unwrap();
    assert!(conflicts.is_empty(), "{conflicts:?}");
    for (name, ..) in &cases {
        assert_eq!(commits(&lab, "shore", name), 30, "{name}");
    }
}

#[test]
fn readers_at_both_sites_cost_no_commit_and_make_no_copy() {
    if privileged() {
        every_commit_is_kept(1);
    }
}

#[test]
fn nor_do_they_on_sites_of_three_nodes() {
    if privileged() {
        every_commit_is_kept(3);
    }
}

/// Has made five commits, and is so far into a sixth that it has written to the database or its log.
fn half_way(lab: &Lab, name: &str, pragmas: &str) -> Program {
    let mut writer = Program::start(lab.mount("vessel-1"));
    connect(&mut writer, name, &format!("pragma cache_size = 2; {pragmas}"));
    (0..5).for_each(|_| commit(&mut writer));
    writer.run("db.execute('update t set v = randomblob(900)')");
    writer
}

#[test]
fn the_death_of_a_writer_or_of_its_node_leaves_other_sites_nothing_to_recover() {
    if !privileged() {
        return;
    }
    let lab = office_and_vessel(3);
    let cases = [
        ("wal", ""),
        ("delete", ""),
        ("delete", "pragma synchronous = off"),
        ("delete", "pragma journal_mode = persist"),
    ];
    for death in ["program", "node"] {
        let names = [0, 1, 2, 3].map(|index| format!("{death}-{index}"));
        names.iter().zip(cases).for_each(|(name, (mode, _))| create(&lab, name, mode));
        converge(&lab);
        let writers =
            Vec::from_iter(names.iter().zip(cases).map(|(name, (_, pragmas))| half_way(&lab, name, pragmas)));
        if death == "node" {
            lab.stop("vessel-1").unwrap();
        }
        drop(writers);
        converge(&lab);
        assert_eq!(sh(lab.mount("shore"), &format!("echo {death}*")).trim(), names.join(" "));
        for name in names {
            assert_eq!(commits(&lab, "shore", &name), 5, "{name}");
            assert_eq!(
                sh(lab.mount("shore"), &format!("sqlite3 {name} 'select max(length(v)) from t'")),
                "700\n"
            );
        }
    }
}

#[test]
fn a_reader_that_recovers_a_copy_of_a_database_does_not_take_the_name_from_its_writer() {
    if !privileged() {
        return;
    }
    let lab = office_and_vessel(1);
    let modes = [("wal", "wal"), ("delete", "journal")];
    for (mode, companion) in modes {
        create(&lab, "original", mode);
        converge(&lab);
        let writer = half_way(&lab, "original", "");
        sh(
            lab.mount("vessel"),
            &format!("cp original {mode}; cp original-{companion} {mode}-{companion}; rm original*"),
        );
        drop(writer);
        converge(&lab);
        assert!(lab.mount("shore").join(format!("{mode}-{companion}")).exists());
    }

    lab.cut("vessel").unwrap();
    for (mode, _) in modes {
        let mut writer = Program::start(lab.mount("vessel"));
        connect(&mut writer, mode, "");
        (0..5).for_each(|_| commit(&mut writer));
        writer.run("db.close()");
        assert_eq!(commits(&lab, "shore", mode), 5);
    }
    lab.heal("vessel").unwrap();
    converge(&lab);
    assert_eq!(modes.map(|(mode, _)| commits(&lab, "shore", mode)), [10, 10]);
}

#[test]
fn a_writer_whose_node_was_given_up_has_no_more_commits_acknowledged() {
    if !privileged() {
        return;
    }
    let lab = office_and_vessel(3);
    create(&lab, "parts", "wal");
    converge(&lab);
    let mut writer = Program::start(lab.mount("vessel-1"));
    connect(&mut writer, "parts", "");
    commit(&mut writer);
    lab.pause("vessel-1").unwrap();
    eventually("the log to be cleared up", || !lab.mount("vessel-2").join("parts-wal").exists());
    lab.resume("vessel-1").unwrap();
    let attempt =
        "try: db.execute('insert into t values (1)'); db.commit()\nexcept sqlite3.Error: print('refused')";
    assert_eq!(writer.run(attempt), "refused");
    drop(writer);
    converge(&lab);
    assert_eq!(commits(&lab, "shore", "parts"), 1);
}

#[test]
fn a_killed_writer_and_readers_that_may_not_write_leave_only_the_database() {
    if !privileged() {
        return;
    }
    let lab = office_and_vessel(1);
    create(&lab, "parts", "wal");
    sh(lab.mount("shore"), "for name in notes notes-wal notes-shm; do echo text > $name; done");
    converge(&lab);
    lab.cut("vessel").unwrap();
    let mut writer = Program::start(lab.mount("vessel"));
    connect(&mut writer, "parts", "pragma synchronous = off");
    (0..5).for_each(|_| commit(&mut writer));
    drop(writer);
    sh(lab.mount("shore"), "sqlite3 -readonly parts 'select count(*) from t'");
    sh(lab.mount("shore"), "flock notes sh -c 'echo more >> notes-wal'");
    lab.heal("vessel").unwrap();
    converge(&lab);
    assert_eq!(sh(lab.mount("shore"), "echo *"), "notes notes-shm notes-wal parts\n");
    assert_eq!(commits(&lab, "shore", "parts"), 5);
}

#[test]
fn a_program_waits_out_another_nodes_long_turn_at_a_database_with_a_log() {
    if !privileged() {
        return;
    }
    let lab = office_and_vessel(3);
    create(&lab, "parts", "wal");
    let mut writer = Program::start(lab.mount("shore-1"));
    connect(&mut writer, "parts", "pragma synchronous = normal");
    commit(&mut writer);
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| commits(&lab, "shore-2", "parts"));
        // Longer than SQLite's own pauses add up to.
        writer.run("import time; time.sleep(15); db.close()");
        assert_eq!(reader.join().unwrap(), 1);
    });
}

#[test]
fn programs_on_two_nodes_take_turns_at_a_database_with_a_log() {
    if !privileged() {
        return;
    }
    let lab = office_and_vessel(3);
    create(&lab, "parts", "wal");
    std::thread::scope(|scope| {
        for node in lab.nodes("shore") {
            let lab = &lab;
            scope.spawn(move || {
                let mut writer = Program::start(lab.mount(&node));
                for _ in 0..8 {
                    connect(&mut writer, "parts", "pragma synchronous = normal");
                    commit(&mut writer);
                    writer.run("db.close()");
                    commits(lab, &node, "parts");
                }
            });
        }
    });
    converge(&lab);
    assert_eq!(commits(&lab, "vessel", "parts"), 24);
}

#[test]
fn a_site_that_is_restored_in_mid_transaction_harms_no_later_version() {
    if !privileged() {
        return;
    }
    let lab = office_and_vessel(1);
    let modes = ["wal", "delete"];
    modes.iter().for_each(|mode| create(&lab, mode, mode));
    converge(&lab);
    let mut writers = modes.map(|mode| half_way(&lab, mode, ""));
    sh(lab.mount("vessel"), "sync wal-wal delete");
    lab.snapshot_disk("vessel", "busy").unwrap();
    for writer in &mut writers {
        (0..5).for_each(|_| commit(writer));
        writer.run("db.close()");
    }
    converge(&lab);
    lab.roll_back("vessel", "busy").unwrap();
    lab.start("vessel").unwrap();
    converge(&lab);
    assert_eq!(sh(lab.mount("shore"), "shopt -s nullglob; echo *-wal *-journal"), "\n");
    assert_eq!(
        modes.map(|mode| commits(&lab, "shore", mode)),
        [10, 10],
        "{}",
        sh(lab.mount("shore"), "ls -l")
    );
}

/// What a statement gives, or "refused".
fn attempt(program: &mut Program, statement: &str) -> String {
    program.run(&format!(
        "try: print(db.execute('{statement}').fetchall()); db.commit()\nexcept sqlite3.Error: print('refused')"
    ))
}

fn count_of(commits: u64) -> String {
    format!("[({},)]", commits * ROWS_PER_COMMIT)
}

const COUNT: &str = "select count(*) from t";

#[test]
fn connections_that_come_and_go_on_a_full_disk_find_every_commit_in_the_log() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small("shore")]));
    create(&lab, "parts", "wal");
    let [mut writer, mut reader] = [(); 2].map(|()| Program::start(lab.mount("shore")));
    connect(&mut writer, "parts", "pragma synchronous = full");
    commit(&mut writer);
    assert_eq!(commits(&lab, "shore", "parts"), 1);
    (0..4).for_each(|_| commit(&mut writer));
    fill_from_outside(&lab, "shore-1");
    for _ in 0..3 {
        connect(&mut reader, "parts", "");
        assert_eq!(attempt(&mut reader, COUNT), count_of(5));
        reader.run("db.close()");
    }
    make_room(&lab.disk_dir("shore").join("filler"));
    commit(&mut writer);
    writer.run("db.close()");
    assert_eq!(commits(&lab, "shore", "parts"), 6);
}

#[test]
fn commits_that_a_full_site_could_not_save_are_refused_and_every_node_agrees() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small("shore").nodes(3), Site::new("vessel")]));
    let (modes, full) = ([("wal", "normal"), ("truncate", "off")], ["shore-2", "shore-3"]);
    let mut writers = modes.map(|(mode, synchronous)| {
        create(&lab, mode, mode);
        let mut writer = Program::start(lab.mount("shore-1"));
        connect(
            &mut writer,
            mode,
            &format!("pragma journal_mode = {mode}; pragma synchronous = {synchronous}"),
        );
        commit(&mut writer);
        writer
    });
    lab.wait("vessel", &[], PATIENCE).unwrap();
    // This node has room, but each transaction is larger than what its neighbours had set aside.
    full.iter().for_each(|node| fill_from_outside(&lab, node));
    let large = "insert into t select randomblob(30000) from t limit 40";
    for (writer, (mode, _)) in writers.iter_mut().zip(modes) {
        let commit =
            format!("try: db.execute('{large}'); db.commit()\nexcept sqlite3.Error: print('refused')");
        assert_eq!(writer.run(&commit), "refused", "{mode}");
        writer.run("db.close()");
    }
    lab.kill("shore-1").unwrap();
    full.iter().for_each(|node| make_room(&lab.disk_dir(node).join("filler")));
    lab.start("shore-1").unwrap();
    for node in ["shore-1", "shore-2"] {
        assert_eq!(modes.map(|(mode, _)| commits(&lab, node, mode)), [1, 1]);
    }
    converge(&lab);
    assert_eq!(modes.map(|(mode, _)| commits(&lab, "vessel", mode)), [1, 1]);
    assert!(lab.conflicts("shore").unwrap().is_empty());
}

#[test]
fn a_log_and_its_index_outlive_the_node_that_made_them_while_another_uses_them() {
    if !privileged() {
        return;
    }
    let lab = office_and_vessel(3);
    create(&lab, "parts", "wal");
    converge(&lab);
    let [mut first, mut reader, mut writer] =
        ["vessel-1", "vessel-2", "vessel-2"].map(|node| Program::start(lab.mount(node)));
    connect(&mut first, "parts", COUNT);
    // With a lock like another connection's in its way, the first leaves the two files behind.
    writer.run("held = open('parts'); fcntl.lockf(held, fcntl.LOCK_SH, 510, 0x40000002)");
    first.run("db.close()");
    connect(&mut reader, "parts", COUNT);
    let numbers = || sh(lab.mount("vessel-2"), "stat -c %i parts-wal parts-shm");
    let before = numbers();
    let mut witness = Program::start(lab.mount("vessel-1"));
    witness.run("held = open('witness', 'w'); fcntl.flock(held, fcntl.LOCK_EX)");
    lab.kill("vessel-1").unwrap();
    eventually("the node to be given up", || !lab.mount("vessel-2").join("witness").exists());

    assert_eq!(numbers(), before);
    connect(&mut writer, "parts", "");
    commit(&mut writer);
    assert_eq!(attempt(&mut reader, COUNT), count_of(1));
    drop((first, reader, writer, witness));
    lab.start("vessel-1").unwrap();
    converge(&lab);
    assert_eq!(sh(lab.mount("shore"), "echo *"), "parts\n");
    assert_eq!(commits(&lab, "shore", "parts"), 1);
}

#[test]
fn a_reader_whose_node_was_given_up_does_not_answer_from_its_old_index() {
    if !privileged() {
        return;
    }
    let lab = office_and_vessel(3);
    create(&lab, "parts", "wal");
    converge(&lab);
    let [mut reader, mut writer] = ["vessel-1", "vessel-2"].map(|node| Program::start(lab.mount(node)));
    connect(&mut reader, "parts", COUNT);
    lab.pause("vessel-1").unwrap();
    eventually("the log to be cleared up", || !lab.mount("vessel-2").join("parts-wal").exists());
    connect(&mut writer, "parts", "");
    commit(&mut writer);
    writer.run("db.close()");
    lab.resume("vessel-1").unwrap();
    assert_eq!(attempt(&mut reader, COUNT), "refused");
    reader.run("db.close()");
    assert_eq!(commits(&lab, "vessel-1", "parts"), 1);
}

#[test]
fn a_query_whose_node_was_given_up_half_way_fails_rather_than_mix_two_transactions() {
    if !privileged() {
        return;
    }
    let lab = office_and_vessel(3);
    create(&lab, "parts", "delete");
    converge(&lab);
    let [mut reader, mut writer] = ["vessel-1", "vessel-2"].map(|node| Program::start(lab.mount(node)));
    connect(&mut writer, "parts", "");
    (0..2).for_each(|_| commit(&mut writer));
    connect(&mut reader, "parts", "");
    reader.run("rows = db.execute('select length(v) from t not indexed'); rows.fetchone()");
    lab.pause("vessel-1").unwrap();
    assert_eq!(attempt(&mut writer, "update t set v = randomblob(600)"), "[]");
    lab.resume("vessel-1").unwrap();
    let rest = "try: print(set(rows))\nexcept sqlite3.OperationalError: print('refused')";
    assert_eq!(reader.run(rest), "refused");
    reader.run("rows.close()");
    assert_eq!(attempt(&mut reader, "select distinct length(v) from t"), "[(600,)]");
}

#[test]
fn after_a_wait_a_new_connection_has_every_commit_and_an_older_one_the_version_that_it_opened() {
    if !privileged() {
        return;
    }
    let lab = office_and_vessel(3);
    create(&lab, "parts", "delete");
    converge(&lab);
    let [mut writer, mut older] = ["vessel-1", "shore-2"].map(|node| Program::start(lab.mount(node)));
    connect(&mut writer, "parts", "");
    for count in 1..=5 {
        connect(&mut older, "parts", COUNT);
        commit(&mut writer);
        lab.wait("shore-1", &[], PATIENCE).unwrap();
        assert_eq!(commits(&lab, "shore-3", "parts"), count);
        assert_eq!(attempt(&mut older, COUNT), count_of(count - 1));
    }
}

#[test]
fn a_log_stays_with_its_database_when_merged_directories_part() {
    if !privileged() {
        return;
    }
    let lab = office_and_vessel(1);
    let (shore, vessel) = (lab.mount("shore"), lab.mount("vessel"));
    lab.cut("vessel").unwrap();
    sh(&shore, "mkdir job");
    sh(&vessel, "mkdir job; sqlite3 job/parts 'pragma journal_mode = wal' 'create table t (v)'");
    // The vessel hears of the shore's directory, and the shore then renames it without having heard of the vessel's.
    seal(&lab, "shore");
    let disk = tempfile::tempdir().unwrap();
    bundle(&lab, "shore", "export", &[disk.path()]).unwrap();
    bundle(&lab, "vessel", "apply", &[disk.path()]).unwrap();
    let mut writer = Program::start(&vessel);
    connect(&mut writer, "job/parts", "");
    commit(&mut writer);
    sh(&shore, "mv job other");
    lab.heal("vessel").unwrap();
    eventually("the directories to part", || vessel.join("other").exists());
    assert_eq!(sh(&vessel, "echo */*"), "job/parts job/parts-shm job/parts-wal\n");
    commit(&mut writer);
    writer.run("db.close()");
    converge(&lab);
    assert_eq!(commits(&lab, "shore", "job/parts"), 2);
}

#[test]
fn waiting_for_another_nodes_index_changes_nothing() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("shore").nodes(3)]));
    create(&lab, "parts", "wal");
    let [mut holder, mut waiter] = ["shore-1", "shore-2"].map(|node| Program::start(lab.mount(node)));
    connect(&mut holder, "parts", COUNT);
    let changed = || sh(lab.mount("shore-3"), "stat -c %z parts-shm");
    let before = changed();
    waiter.run("db = sqlite3.connect('parts')");
    assert_eq!(attempt(&mut waiter, COUNT), "refused");
    assert_eq!(changed(), before);
    holder.run("db.close()");
    assert_eq!(attempt(&mut waiter, COUNT), count_of(0));
}

#[test]
fn a_wait_covers_the_commits_in_a_log_and_ends_however_many_follow() {
    if !privileged() {
        return;
    }
    let lab = office_and_vessel(1);
    create(&lab, "parts", "wal");
    converge(&lab);
    let mut writer = Program::start(lab.mount("vessel"));
    connect(&mut writer, "parts", "");
    for count in 1..=2 {
        commit(&mut writer);
        lab.wait("shore", &[], PATIENCE).unwrap();
        assert_eq!(commits(&lab, "shore", "parts"), count);
    }

    writer.run("db.execute('create table ticks (v)'); done = 0");
    let ticking = "db = sqlite3.connect('parts')\n global done\n while True:\n  \
                   db.execute('insert into ticks values (1)'); db.commit(); done += 1";
    writer.run(&format!("def tick():\n {ticking}\nthreading.Thread(target=tick, daemon=True).start()"));
    let done: u64 = writer.run("while done < 5: time.sleep(0.01)\nprint(done)").parse().unwrap();
    lab.wait("shore", &[], PATIENCE).unwrap();
    let found: u64 =
        sh(lab.mount("shore"), "sqlite3 parts 'select count(*) from ticks'").trim().parse().unwrap();
    assert!(found >= done, "{found} of {done}");
}
