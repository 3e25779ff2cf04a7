//! The store against rows in memory, and against damage.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use hawser_store::{OpenError, Store};
use hawser_tree::storage::{Changes, MemoryRows, Remembered, Rows, Table, Txn, side_by_side};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::mount::{MountFlags, UnmountFlags};

/// On disk only and resident, with neighbours on both sides, and the last one before the notes.
const TABLES: [Table; 5] = [Table::Meta, Table::Members, Table::Drafts, Table::Due, Table::Host];

fn random_key(rng: &mut impl Rng, longest: usize) -> Vec<u8> {
    (0..rng.random_range(0..=longest)).map(|_| [0, 1, 254, 255][rng.random_range(0..4)]).collect()
}

fn random_changes(rng: &mut impl Rng, rows: usize, value_bytes: usize) -> Changes {
    let empty = MemoryRows::default();
    let mut txn = Txn::new(&empty);
    for _ in 0..rows {
        let (table, key) = (TABLES[rng.random_range(0..TABLES.len())], random_key(rng, 4));
        match rng.random_bool(0.7) {
            true => txn.put(table, key, &vec![rng.random::<u8>(); value_bytes]),
            false => txn.delete(table, key),
        }
    }
    txn.into_changes()
}

fn all_rows(rows: &dyn Rows) -> Vec<Vec<(Vec<u8>, Vec<u8>)>> {
    Table::ALL.iter().map(|&table| rows.scan(table, &[], &[]).collect()).collect()
}

fn note(number: u64) -> [(u64, Option<Bytes>); 1] {
    [(0, Some(Bytes::from(number.to_string())))]
}

#[test]
fn reads_equal_those_of_rows_in_memory_across_reopening() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(1));
    let (mut store, mut model) = (Store::open(dir.path()).unwrap(), MemoryRows::default());
    for round in 0..300 {
        let changes = random_changes(&mut rng, 20, 8);
        store.commit(changes.clone(), &note(round)).unwrap();
        model.apply(changes);
        if round % 100 == 50 {
            drop(store);
            store = Store::open(dir.path()).unwrap();
            assert_eq!(store.notes()[&0], round.to_string());
        }
        for table in TABLES {
            let prefix = random_key(&mut rng, 2);
            let from = [prefix.clone(), random_key(&mut rng, 2)].concat();
            assert_eq!(store.snapshot().get(table, &from), model.get(table, &from));
            assert!(store.snapshot().scan(table, &prefix, &from).eq(model.scan(table, &prefix, &from)));
        }
    }
}

#[test]
fn a_large_commit_is_read_and_exported_whole_while_it_is_still_being_written() {
    let (dirs, mut rng) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), ChaCha8Rng::seed_from_u64(7));
    let (mut store, mut model) = (Store::open(dirs[0].path()).unwrap(), MemoryRows::default());
    for round in 0..6 {
        let changes = random_changes(&mut rng, if round == 2 { 10 } else { 20_000 }, 20);
        model.apply(changes.clone());
        store.commit(changes.clone(), &note(round)).unwrap();
        assert_eq!(all_rows(store.snapshot()), all_rows(&model));
        assert_eq!(store.notes().into_values().next(), note(round)[0].1);

        let (rows, keys): (_, Vec<_>) = (Remembered::new(store.snapshot()), changes.into_rows().collect());
        assert!(
            !side_by_side(&rows, &keys, |(table, key, value)| rows.get(*table, key) == *value)
                .contains(&false)
        );
        assert!(keys.iter().all(|(table, key, value)| rows.get(*table, key) == *value));
    }
    let mut copy = Store::open(dirs[1].path()).unwrap();
    store.snapshot().export().for_each(|piece| copy.import(&piece).unwrap());
    assert_eq!(all_rows(copy.snapshot()), all_rows(&model));
    drop(store);
    assert_eq!(all_rows(Store::open(dirs[0].path()).unwrap().snapshot()), all_rows(&model));
}

#[test]
fn a_snapshot_outlives_commits_and_clearing() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(2));
    let mut store = Store::open(dir.path()).unwrap();
    store.commit(random_changes(&mut rng, 200, 8), &note(1)).unwrap();
    let (snapshot, before) = (store.snapshot().clone(), all_rows(store.snapshot()));

    store.commit(random_changes(&mut rng, 200, 8), &note(2)).unwrap();
    store.clear().unwrap();
    assert_eq!(all_rows(&snapshot), before);
    assert!(store.notes().is_empty() && all_rows(store.snapshot()).concat().is_empty());

    assert!(dir.path().join("1").exists());
    drop(snapshot);
    assert!(!dir.path().join("1").exists());
}

#[test]
fn an_export_carries_every_row_and_no_note_and_is_checked() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(3));
    let [mut from, mut to] = ["a", "b"].map(|name| Store::open(&dir.path().join(name)).unwrap());
    from.commit(random_changes(&mut rng, 2000, 8000), &note(1)).unwrap();

    let pieces: Vec<_> = from.snapshot().export().collect();
    assert!(pieces.len() > 2);
    let mut altered = pieces[0].to_vec();
    altered[5000] ^= 1;
    assert!(to.import(&altered).is_err());

    pieces.iter().for_each(|piece| to.import(piece).unwrap());
    assert!(all_rows(to.snapshot()) == all_rows(from.snapshot()));
    assert!(to.notes().is_empty());
}

#[test]
fn a_second_open_and_a_newer_format_are_told_apart_from_damage() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = Store::open(dir.path()).unwrap();
    store.commit(Changes::default(), &note(1)).unwrap();
    assert!(matches!(Store::open(dir.path()), Err(OpenError::InUse(_))));
    drop(store);

    let record = [2, 0, 0];
    fs::write(dir.path().join("current"), [&record[..], blake3::hash(&record).as_bytes()].concat()).unwrap();
    assert!(matches!(Store::open(dir.path()), Err(OpenError::Format { found: 2, .. })));
}

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

#[test]
fn a_changed_bit_anywhere_in_the_journal_is_reported_or_leaves_a_prefix_of_the_commits() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(5));
    let mut store = Store::open(dir.path()).unwrap();
    let mut history = vec![all_rows(store.snapshot())];
    for round in 1..=3 {
        store.commit(random_changes(&mut rng, 1, 4), &note(round)).unwrap();
        history.push(all_rows(store.snapshot()));
    }
    drop(store);
    let path = dir.path().join("1/0.jnl");
    let mut good = fs::read(&path).unwrap();
    good.truncate(good.iter().rposition(|&byte| byte != 0).unwrap() + 1);
    for (at, bit) in (0..good.len()).flat_map(|at| [(at, 1), (at, 128)]) {
        let mut bytes = good.clone();
        bytes[at] ^= bit;
        fs::write(&path, bytes).unwrap();
        match Store::open(dir.path()) {
            Ok(store) => {
                let round = store.notes().get(&0).map_or(0, |note| usize::from(note[0] - b'0'));
                assert!(all_rows(store.snapshot()) == history[round], "bit {bit} of byte {at}");
            }
            Err(error) => assert!(matches!(error, OpenError::Damaged { .. }), "byte {at}: {error}"),
        }
    }
}

/// The site log can replay what is missing from the end. It cannot know of anything else.
#[test]
fn damage_to_any_file_is_reported_or_leaves_a_prefix_of_the_commits() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(4));
    let good = dir.path().join("good");
    let mut store = Store::open(&good).unwrap();
    let mut history = vec![all_rows(store.snapshot())];
    for round in 1..=8 {
        // Enough, in the middle, for some rows to move from the journal into a table.
        let value_bytes = if round == 4 { 150_000 } else { 8 };
        store
            .commit(random_changes(&mut rng, if round == 4 { 900 } else { 40 }, value_bytes), &note(round))
            .unwrap();
        history.push(all_rows(store.snapshot()));
    }
    while !files_under(&good.join("1/keyspaces/1")).iter().any(|file| file.ends_with("v1")) {
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    drop(store);
    drop(Store::open(&good).unwrap());

    let files = files_under(&good);
    let mut reported = 0;
    for (victim, fault) in files.iter().flat_map(|file| (0..8).map(move |fault| (file, fault))) {
        let copy = dir.path().join("copy");
        for file in &files {
            let mut bytes = fs::read(file).unwrap();
            match fault {
                _ if file != victim || bytes.is_empty() => {}
                0 => continue,
                1 => bytes.truncate(bytes.len() / 2),
                _ => {
                    let at = rng.random_range(0..bytes.len());
                    bytes[at] ^= 1 << rng.random_range(0..8);
                }
            }
            let path = copy.join(file.strip_prefix(&good).unwrap());
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
        match Store::open(&copy) {
            Ok(store) => {
                let round = store.notes().get(&0).map_or(0, |note| usize::from(note[0] - b'0'));
                assert!(all_rows(store.snapshot()) == history[round], "fault {fault} in {victim:?}");
            }
            Err(OpenError::Damaged { .. }) => {
                reported += 1;
                Store::blank(&copy).commit(Changes::default(), &note(9)).unwrap();
                assert_eq!(Store::open(&copy).unwrap().notes()[&0], "9");
            }
            Err(error) => panic!("fault {fault} in {victim:?}: {error}"),
        }
        fs::remove_dir_all(copy).unwrap();
    }
    assert!(reported >= 10, "only {reported} faults were reported");
}

/// A file system of its own, so that it can be filled.
struct SmallDisk(tempfile::TempDir);

impl SmallDisk {
    fn mount() -> Option<Self> {
        let dir = tempfile::tempdir().unwrap();
        let mounted = rustix::mount::mount("none", dir.path(), "tmpfs", MountFlags::empty(), c"size=400m");
        if let Err(error) = mounted {
            assert!(std::env::var_os("CI").is_none(), "this test needs root, to mount a tmpfs: {error}");
            let _ = writeln!(std::io::stderr(), "SKIPPED the store on a full disk: needs root");
            return None;
        }
        Some(Self(dir))
    }

    /// Takes all but `leave_bytes` of what is free.
    fn fill(&self, leave_bytes: u64) -> fs::File {
        let mut filler = tempfile::tempfile_in(self.0.path()).unwrap();
        while filler.write_all(&[1; 1 << 16]).is_ok() {}
        filler.set_len(filler.metadata().unwrap().len() - leave_bytes).unwrap();
        filler
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = rustix::mount::unmount(self.0.path(), UnmountFlags::DETACH);
    }
}

#[test]
fn the_room_ahead_of_the_journal_outlasts_the_first_restart() {
    let Some(disk) = SmallDisk::mount() else { return };
    let dir = disk.0.path().join("rows");
    let runway = || hawser_reserve::Runway::of(&dir.join("1")).unwrap();
    let mut store = Store::open(&dir).unwrap();
    store.commit(Changes::default(), &note(1)).unwrap();
    runway().extend(2 << 20).unwrap();
    drop(store);
    let store = Store::open(&dir).unwrap();
    assert!(runway().bytes().unwrap() > 1 << 20 && store.notes().len() == 1);
}

#[test]
fn a_flush_that_meets_a_full_disk_costs_neither_reads_nor_rows_nor_a_restart() {
    let (Some(disk), mut rng) = (SmallDisk::mount(), ChaCha8Rng::seed_from_u64(5)) else { return };
    let (dir, mut model) = (disk.0.path().join("rows"), MemoryRows::default());
    let mut store = Store::open(&dir).unwrap();
    let mut rows = 0u64;
    let mut commit = |store: &mut Store, model: &mut MemoryRows, bytes: usize| {
        let mut txn = Txn::new(&*model);
        txn.put(Table::Host, rows.to_be_bytes(), &Vec::from_iter((0..bytes).map(|_| rng.random::<u8>())));
        txn.put(Table::Meta, b"rows", &rows);
        let changes = txn.into_changes();
        store.commit(changes.clone(), &note(rows))?;
        rows += 1;
        model.apply(changes);
        std::io::Result::Ok(())
    };

    // A table on disk, and nearly enough for another.
    (0..63).for_each(|_| commit(&mut store, &mut model, 1 << 20).unwrap());
    while !dir.join("1/keyspaces/1/v1").exists() {
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    let filler = disk.fill(12 << 20);
    (0..4).for_each(|_| drop(commit(&mut store, &mut model, 1 << 20)));
    while store.sync().is_ok() {
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    assert!(commit(&mut store, &mut model, 1).is_err() && store.recover().is_err());
    let (reader, read_before) = (store.snapshot().clone(), all_rows(&model));
    assert!(all_rows(&reader) == read_before);

    drop(filler);
    store.recover().unwrap();
    commit(&mut store, &mut model, 1).unwrap();
    assert!(all_rows(&reader) == read_before);
    drop((reader, store));
    assert!(all_rows(Store::open(&dir).unwrap().snapshot()) == all_rows(&model));
}

#[test]
fn commits_go_on_while_there_is_no_room_to_recover_from_a_failed_flush() {
    let (Some(disk), mut rng) = (SmallDisk::mount(), ChaCha8Rng::seed_from_u64(9)) else { return };
    let (dir, mut model) = (disk.0.path().join("rows"), MemoryRows::default());
    let mut store = Store::open(&dir).unwrap();
    let mut commit = |store: &mut Store, model: &mut MemoryRows, key: u8, bytes: usize| {
        let mut txn = Txn::new(&*model);
        txn.put(Table::Host, [key], &Vec::from_iter((0..bytes).map(|_| rng.random::<u8>() >> 1)));
        txn.delete(Table::Host, [key ^ 128]);
        let changes = txn.into_changes();
        store.commit(changes.clone(), &note(key.into())).unwrap();
        model.apply(changes);
    };
    (0..31).for_each(|key| commit(&mut store, &mut model, key, 1 << 20));
    // The flush takes every free block before it fails, so the journal needs room of its own, as on a node.
    hawser_reserve::Runway::of(&dir.join("1")).unwrap().extend(8 << 20).unwrap();
    let filler = disk.fill(12 << 20);
    (31..34).for_each(|key| commit(&mut store, &mut model, key, 1 << 20));
    let is_behind = (0..12_000).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(10));
        commit(&mut store, &mut model, 40, 1);
        !store.can_sync()
    });
    assert!(is_behind);
    [41, 128, 129, 41].into_iter().for_each(|key| commit(&mut store, &mut model, key, 10));
    assert!(all_rows(store.snapshot()) == all_rows(&model) && store.notes()[&0] == "41");

    drop(filler);
    store.sync().unwrap();
    drop(store);
    assert!(all_rows(Store::open(&dir).unwrap().snapshot()) == all_rows(&model));
}

#[test]
fn a_commit_whose_room_a_failed_flush_has_taken_is_kept_in_memory() {
    let (Some(disk), mut rng) = (SmallDisk::mount(), ChaCha8Rng::seed_from_u64(10)) else { return };
    let (dir, mut model) = (disk.0.path().join("rows"), MemoryRows::default());
    let mut store = Store::open(&dir).unwrap();
    let mut commit = |store: &mut Store, key: u8, bytes: usize| {
        let mut txn = Txn::new(&model);
        txn.put(Table::Host, [key], &Vec::from_iter((0..bytes).map(|_| rng.random::<u8>() >> 1)));
        let changes = txn.into_changes();
        store.commit(changes.clone(), &note(key.into())).unwrap();
        model.apply(changes);
    };
    (0..31).for_each(|key| commit(&mut store, key, 1 << 20));
    let filler = disk.fill(12 << 20);
    commit(&mut store, 31, 2 << 20);
    let flush_has_failed = (0..12_000).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(10));
        rustix::fs::statvfs(&dir).unwrap().f_bavail == 0
    });
    assert!(flush_has_failed);
    // More than the journal has set aside.
    commit(&mut store, 32, 3 << 20);
    assert!(!store.can_sync());

    drop(filler);
    store.sync().unwrap();
    drop(store);
    assert!(all_rows(Store::open(&dir).unwrap().snapshot()) == all_rows(&model));
}

#[test]
fn a_large_commit_that_has_been_shown_is_not_taken_back_when_its_write_fails() {
    let (Some(disk), mut rng) = (SmallDisk::mount(), ChaCha8Rng::seed_from_u64(8)) else { return };
    let dir = disk.0.path().join("rows");
    let mut store = Store::open(&dir).unwrap();
    let mut commit = |store: &mut Store, keys: std::ops::Range<u64>, bytes: usize| {
        let (empty, last) = (MemoryRows::default(), keys.end);
        let mut txn = Txn::new(&empty);
        for key in keys {
            txn.put(Table::Host, key.to_be_bytes(), &Vec::from_iter((0..bytes).map(|_| rng.random::<u8>())));
        }
        store.commit(txn.into_changes(), &note(last)).unwrap();
    };

    // A flush fails in the background, which the store learns only from its next write.
    (0..31).for_each(|key| commit(&mut store, key..key + 1, 1 << 20));
    let filler = disk.fill(12 << 20);
    commit(&mut store, 31..33, 1 << 20);
    std::thread::sleep(std::time::Duration::from_secs(3));
    drop(filler);

    commit(&mut store, 100..2100, 10);
    let shown = (all_rows(store.snapshot()), store.notes());
    while store.sync().is_err() {
        store.recover().unwrap();
    }
    assert!((all_rows(store.snapshot()), store.notes()) == shown);
    drop(store);
    assert!(all_rows(Store::open(&dir).unwrap().snapshot()) == shown.0);
}

/// Runs itself again as a child, which is the process that gets stopped.
#[test]
fn a_read_that_meets_damage_stops_the_process_and_the_next_start_knows() {
    const NAME: &str = "a_read_that_meets_damage_stops_the_process_and_the_next_start_knows";
    let Some(dir) = std::env::var_os("DAMAGED_STORE").map(PathBuf::from) else {
        let dir = tempfile::tempdir().unwrap();
        let mut child = std::process::Command::new(std::env::current_exe().unwrap());
        let output = child.args([NAME, "--nocapture"]).env("DAMAGED_STORE", dir.path()).output().unwrap();
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && complaint.contains("is damaged"), "{complaint}");
        assert!(dir.path().join("damaged").exists());
        return assert!(matches!(Store::open(dir.path()), Err(OpenError::Damaged { .. })));
    };
    let mut store = Store::open(&dir).unwrap();
    store.commit(random_changes(&mut ChaCha8Rng::seed_from_u64(6), 900, 150_000), &note(1)).unwrap();
    while !dir.join("1/keyspaces/1/v1").exists() {
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    for table in files_under(&dir.join("1/keyspaces/1/tables")) {
        let mut bytes = fs::read(&table).unwrap();
        bytes.iter_mut().step_by(100).for_each(|byte| *byte ^= 1);
        fs::write(table, bytes).unwrap();
    }
    // Until a snapshot is taken after the flush is over, it reads from memory.
    for round in 2..1000 {
        store.commit(Changes::default(), &note(round)).unwrap();
        all_rows(store.snapshot());
    }
}

#[test]
fn checking_finds_one_changed_bit_in_a_table_and_the_next_start_can_be_told() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = Store::open(dir.path()).unwrap();
    store.commit(random_changes(&mut ChaCha8Rng::seed_from_u64(7), 900, 150_000), &note(1)).unwrap();
    let flushed = (0..12_000).find_map(|_| {
        std::thread::sleep(std::time::Duration::from_millis(10));
        store.snapshot().check_table(None).unwrap()
    });
    let table = dir.path().join(format!("1/keyspaces/1/tables/{}", flushed.expect("a table")));
    let mut bytes = fs::read(&table).unwrap();
    bytes[1000] ^= 1;
    fs::write(&table, &bytes).unwrap();
    assert!(matches!(store.snapshot().check_table(None), Err(OpenError::Damaged { .. })));
    store.snapshot().condemn("a test");
    assert!(matches!(Store::open(dir.path()), Err(OpenError::Damaged { .. })));

    drop(store);
    assert!(Store::acquit(dir.path()).is_none());
    bytes[1000] ^= 1;
    fs::write(table, bytes).unwrap();
    assert!(Store::acquit(dir.path()).is_some());
    assert!(!Store::open(dir.path()).unwrap().is_blank());
}

#[test]
fn checking_finds_damage_to_each_small_file_that_a_start_needs() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = Store::open(dir.path()).unwrap();
    store.clear().unwrap();
    let is_damaged = || matches!(store.snapshot().check_table(None), Err(OpenError::Damaged { .. }));
    let mut files = Vec::from(["current", "1/version", "1/lock"].map(|name| dir.path().join(name)));
    for keyspace in ["1/keyspaces/0", "1/keyspaces/1"].map(|name| dir.path().join(name)) {
        let number = fs::read(keyspace.join("current")).unwrap()[0];
        files.extend([keyspace.join("current"), keyspace.join(format!("v{number}"))]);
        files.extend(fs::read_dir(keyspace.join("tables")).unwrap().map(|it| it.unwrap().path()).max());
    }
    for file in files {
        let sound = fs::read(&file).unwrap();
        if let Some(byte) = sound.get(sound.len() / 2) {
            let mut bytes = sound.clone();
            bytes[sound.len() / 2] = byte ^ 4;
            fs::write(&file, bytes).unwrap();
            assert!(is_damaged(), "a changed bit in {file:?}");
        }
        fs::remove_file(&file).unwrap();
        assert!(is_damaged(), "without {file:?}");
        fs::write(&file, sound).unwrap();
        store.snapshot().check_table(None).unwrap();
    }
}
