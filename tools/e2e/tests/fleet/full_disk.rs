//! Disks that fill up: real ext4 file systems, small enough to fill in a moment.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::RecvTimeoutError;
use std::time::Duration;

use hawser_e2e::{
    Lab, PATIENCE, Program, Site, Topology, converge, eventually, fleet, noise, privileged, sh,
};

const MIB: usize = 1 << 20;
const DISK_MIB: u64 = 192;
/// What saves may use of such a disk, at the least, after the file system's and Hawser's own needs.
const USABLE_MIB: usize = 120;
const FILE_MIB: usize = 4;

pub fn small(name: &str) -> Site {
    Site::new(name).disk_mib(DISK_MIB)
}

/// A site of one node with as much usable room: its parity takes up to a sixteenth more.
fn small_with_parity(name: &str) -> Site {
    Site::new(name).disk_mib(DISK_MIB + USABLE_MIB as u64 / 16)
}

fn save(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}

fn numbered(number: usize) -> Vec<u8> {
    noise(number as u64, FILE_MIB * MIB)
}

#[track_caller]
fn assert_full(result: io::Result<()>) {
    assert_eq!(result.expect_err("there should be no room").kind(), io::ErrorKind::StorageFull);
}

/// Saves numbered files from `first` on until one is refused, and returns the number of that one.
fn fill(mount: &Path, first: usize) -> usize {
    for number in first..first + DISK_MIB as usize {
        if let Err(error) = save(&mount.join(number.to_string()), &numbered(number)) {
            assert_full(Err(error));
            let _ = fs::remove_file(mount.join(number.to_string()));
            return number;
        }
    }
    panic!("the disk took more than it can hold");
}

#[track_caller]
fn assert_intact(mount: &Path, numbers: std::ops::Range<usize>) {
    for number in numbers {
        assert!(fs::read(mount.join(number.to_string())).unwrap() == numbered(number), "file {number}");
    }
}

fn free_blocks(disk: &Path) -> u64 {
    rustix::fs::statvfs(disk).map(|disk| disk.f_bfree * disk.f_frsize / 512).unwrap()
}

/// Removes a filler, and returns whether the disk has most of its blocks back.
fn remove_filler(filler: &Path, remove: impl FnOnce()) -> impl Fn() -> bool {
    let disk = filler.parent().unwrap();
    let enough = free_blocks(disk) + fs::metadata(filler).unwrap().blocks() / 2;
    remove();
    move || free_blocks(disk) >= enough
}

/// Gives a filler's room back at once, so that any later `ENOSPC` is Hawser's. Removing it is not enough for
/// that: a program that another test is just starting may still have it open.
pub fn make_room(filler: &Path) {
    let has_room =
        remove_filler(filler, || File::create(filler).and_then(|_| fs::remove_file(filler)).unwrap());
    assert!(has_room(), "the filler's room did not come back");
}

/// Removes a filler as an administrator would, and waits for the file system alone.
fn await_room(filler: &Path) {
    eventually("the filler's room", remove_filler(filler, || fs::remove_file(filler).unwrap()));
}

fn remove(mount: &Path, numbers: std::ops::Range<usize>) {
    numbers.for_each(|number| fs::remove_file(mount.join(number.to_string())).unwrap());
}

fn free_mib(mount: &Path) -> usize {
    sh("/", &format!("df --output=avail -BM {} | tr -dc 0-9", mount.display())).parse().unwrap()
}

/// Takes every last block of the node's disk, as another program might.
pub fn fill_from_outside(lab: &Lab, node: &str) {
    let mut filler = File::create(lab.disk_dir(node).join("filler")).unwrap();
    for piece in [MIB, 4096] {
        while filler.write_all(&vec![1; piece]).is_ok() {}
    }
}

/// Fills the node's disk, and during `work` takes every block that comes free.
fn while_filling<T>(lab: &Lab, node: &str, work: impl FnOnce() -> T) -> T {
    fill_from_outside(lab, node);
    let mut filler = File::options().append(true).open(lab.disk_dir(node).join("filler")).unwrap();
    let (running, is_running) = std::sync::mpsc::channel::<()>();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            while is_running.recv_timeout(Duration::from_micros(200)) == Err(RecvTimeoutError::Timeout) {
                for piece in [MIB, 4096] {
                    while filler.write_all(&vec![1; piece]).is_ok() {}
                }
            }
        });
        let _running = running;
        work()
    })
}

/// Runs calls that a stuck node would never answer, and fails rather than hang.
#[track_caller]
fn in_time(what: &str, calls: impl FnOnce() + Send + 'static) {
    let caller = std::thread::spawn(|| hawser_e2e::with_own_descriptors(calls));
    eventually(what, || caller.is_finished());
    caller.join().unwrap();
}

#[test]
fn deleting_frees_a_full_primary_while_a_vessel_is_away() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small_with_parity("bergen"), Site::new("skarv")]));
    let (mount, pid) = (lab.mount("bergen"), lab.pid("bergen-1"));
    lab.cut("skarv").unwrap();
    let mut first = 0;
    for _ in 0..3 {
        let refused = fill(&mount, first);
        assert!((refused - first) * FILE_MIB >= USABLE_MIB, "only {} files fitted", refused - first);
        assert!(free_mib(&mount) <= 2 * FILE_MIB);
        assert_intact(&mount, first..refused);
        remove(&mount, first..refused);
        first = refused;
    }
    eventually("df to show the space", || free_mib(&mount) >= USABLE_MIB);
    save(&mount.join("last"), b"hull").unwrap();
    lab.heal("skarv").unwrap();
    converge(&lab);
    assert_eq!(lab.pid("bergen-1"), pid);
}

#[test]
fn a_vessel_frees_space_by_deleting_or_overwriting_what_never_went_ashore() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen"), small("skarv").nodes(3)]));
    let mount = lab.mount("skarv-2");
    lab.cut("skarv").unwrap();
    for version in 0..12 {
        save(&mount.join("model"), &noise(1000 + version, 30 * MIB)).unwrap();
    }
    let refused = fill(&mount, 0);
    remove(&lab.mount("skarv-3"), 0..10);
    for number in refused..refused + 8 {
        save(&mount.join(number.to_string()), &numbered(number)).unwrap();
    }
    lab.heal("skarv").unwrap();
    converge(&lab);
    assert_intact(&lab.mount("bergen"), 10..refused + 8);
    assert!(fs::read(lab.mount("bergen").join("model")).unwrap() == noise(1011, 30 * MIB));
}

#[test]
fn one_file_can_use_nearly_the_whole_disk_and_keeps_what_was_written() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small_with_parity("bergen")]));
    let (path, bytes) = (lab.mount("bergen").join("model"), noise(1, DISK_MIB as usize * MIB));
    let mut file = File::create(&path).unwrap();
    assert_full(file.write_all(&bytes));
    file.sync_all().unwrap();
    drop(file);
    lab.restart("bergen").unwrap();
    let kept = fs::read(&path).unwrap();
    assert!(kept.len() >= (USABLE_MIB - 5) * MIB && bytes.starts_with(&kept), "{} bytes", kept.len());
}

#[test]
fn an_open_file_keeps_its_bytes_until_it_is_closed() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small("bergen")]));
    let (mount, bytes) = (lab.mount("bergen"), noise(1000, 80 * MIB));
    save(&mount.join("open"), &bytes).unwrap();
    lab.restart("bergen").unwrap();
    let mut open = File::open(mount.join("open")).unwrap();
    fs::remove_file(mount.join("open")).unwrap();
    let refused = fill(&mount, 0);
    let mut read = Vec::new();
    io::Read::read_to_end(&mut open, &mut read).unwrap();
    assert!(read == bytes);
    drop(open);
    eventually("the space of the closed file", || free_mib(&mount) >= 78);
    assert_intact(&mount, 0..refused);
}

#[test]
fn incoming_work_leaves_room_for_local_saves_and_resumes() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen"), small("skarv")]));
    let (shore, vessel) = (lab.mount("bergen"), lab.mount("skarv"));
    for number in 0..50 {
        save(&shore.join(number.to_string()), &numbered(number)).unwrap();
    }
    eventually("the vessel's disk to fill", || free_mib(&vessel) < 22);
    save(&vessel.join("survey"), &noise(1000, 10 * MIB)).unwrap();
    lab.wait("bergen", &["--site", "skarv"], PATIENCE).unwrap();
    assert!(lab.status("skarv").unwrap().incoming_bytes > 0);

    remove(&shore, 0..30);
    converge(&lab);
    assert_intact(&vessel, 30..50);
}

#[test]
fn a_disk_filled_by_another_program_still_reads_and_deletes() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small("bergen")]));
    let (mount, pid) = (lab.mount("bergen"), lab.pid("bergen-1"));
    (0..20).for_each(|number| save(&mount.join(number.to_string()), &numbered(number)).unwrap());
    fill_from_outside(&lab, "bergen-1");
    assert_full(save(&mount.join("refused"), b"hull"));
    assert_intact(&mount, 0..20);
    remove(&mount, 0..15);
    save(&mount.join("20"), &numbered(20)).unwrap();
    assert_eq!(lab.pid("bergen-1"), pid);

    // It also starts on a disk without a single free block.
    lab.kill("bergen").unwrap();
    fs::rename(lab.disk_dir("bergen").join("filler"), lab.disk_dir("bergen").join("older")).unwrap();
    fill_from_outside(&lab, "bergen-1");
    lab.start("bergen").unwrap();
    assert_intact(&mount, 15..21);
    make_room(&lab.disk_dir("bergen").join("older"));
    save(&mount.join("21"), &numbered(21)).unwrap();
}

#[test]
fn one_full_node_stops_neither_saves_nor_incoming_work() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen"), small("skarv").nodes(3)]));
    let full = lab.leader("skarv").unwrap();
    let other = lab.nodes("skarv").into_iter().find(|node| *node != full).unwrap();
    fill_from_outside(&lab, &full);
    for number in 0..6 {
        let at = if number % 2 == 0 { other.as_str() } else { "bergen" };
        save(&lab.mount(at).join(number.to_string()), &numbered(number)).unwrap();
    }
    lab.wait(&other, &[], PATIENCE).unwrap();
    lab.wait("bergen", &[], PATIENCE).unwrap();
    assert_intact(&lab.mount(&full), 0..6);

    make_room(&lab.disk_dir(&full).join("filler"));
    save(&lab.mount(&full).join("6"), &numbered(6)).unwrap();
    converge(&lab);
    assert_eq!(lab.crashed(), Vec::<String>::new());
}

#[test]
fn deleting_makes_room_after_a_slow_program_has_taken_all_that_the_node_let_go() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small("bergen")]));
    let mount = lab.mount("bergen");
    (0..20).for_each(|number| save(&mount.join(number.to_string()), &numbered(number)).unwrap());
    let at = mount.clone();
    while_filling(&lab, "bergen-1", || {
        in_time("the refusal", move || assert_full(save(&at.join("refused"), b"hull")));
        std::thread::sleep(Duration::from_secs(2));
    });
    in_time("the deletes and the save", move || {
        assert_intact(&mount, 0..20);
        remove(&mount, 0..15);
        save(&mount.join("20"), &numbered(20)).unwrap();
        assert_intact(&mount, 15..21);
    });
    assert_eq!(lab.crashed(), Vec::<String>::new());
}

#[test]
fn a_node_reads_deletes_and_restarts_beside_a_program_that_never_stops_filling() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small("bergen")]));
    let mount = lab.mount("bergen");
    (0..10).for_each(|number| save(&mount.join(number.to_string()), &numbered(number)).unwrap());
    sh(&mount, "mkdir notes && cd notes && for n in $(seq 100); do echo $n > $n; done");
    while_filling(&lab, "bergen-1", || {
        std::thread::sleep(Duration::from_secs(2));
        let at = mount.clone();
        in_time("the deletes", move || {
            sh(&at, "rm -r notes && mv 9 kept && mv kept 9");
            remove(&at, 0..4);
            assert_intact(&at, 4..10);
        });
        eventually("the deleted files' space", || {
            let packs = fs::read_dir(lab.data_dir("bergen").join("content/packs")).unwrap();
            let lengths = packs.filter_map(|pack| Some(pack.ok()?.metadata().ok()?.len() as usize));
            lengths.sum::<usize>() < 8 * FILE_MIB * MIB
        });
        lab.kill("bergen").unwrap();
        lab.start("bergen").unwrap();
        let at = mount.clone();
        in_time("the calls after the restart", move || {
            remove(&at, 4..5);
            assert_intact(&at, 5..10);
            assert_eq!(fs::read_dir(&at).unwrap().count(), 5);
        });
    });
    await_room(&lab.disk_dir("bergen").join("filler"));
    save(&mount.join("10"), &numbered(10)).unwrap();
    assert_eq!(lab.crashed(), Vec::<String>::new());
}

#[test]
fn a_node_follows_its_site_beside_a_program_that_never_stops_filling() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small("skarv").nodes(3)]));
    let full = lab.leader("skarv").unwrap();
    let other = lab.mount(&lab.nodes("skarv").into_iter().find(|node| *node != full).unwrap());
    let note = |number: usize| noise(number as u64, 64 << 10);
    // Small files ride in the site log until the site hears that a node is full, so some arrive as it fills.
    let (at, filled) = (other.clone(), lab.disk_dir(&full).join("filler"));
    let saver = std::thread::spawn(move || {
        hawser_e2e::with_own_descriptors(|| {
            eventually("the filler", || filled.exists());
            (0..100).for_each(|number| save(&at.join(format!("note {number}")), &note(number)).unwrap());
        })
    });
    while_filling(&lab, &full, || {
        eventually("the notes", || saver.is_finished());
        saver.join().unwrap();
        std::thread::sleep(Duration::from_secs(2));
        let mount = lab.mount(&full);
        in_time("the calls on the full node", move || {
            (0..4).for_each(|number| save(&other.join(number.to_string()), &numbered(number)).unwrap());
            assert_intact(&mount, 0..4);
            for number in 0..100 {
                let path = mount.join(format!("note {number}"));
                assert!(fs::read(&path).unwrap() == note(number));
                fs::remove_file(path).unwrap();
            }
        });
    });
    await_room(&lab.disk_dir(&full).join("filler"));
    save(&lab.mount(&full).join("4"), &numbered(4)).unwrap();
    converge(&lab);
    assert_eq!(lab.crashed(), Vec::<String>::new());
}

#[test]
fn a_file_given_up_for_space_comes_back_from_the_vessel_that_moved_it() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small("bergen"), Site::new("skarv")]));
    let (shore, vessel) = (lab.mount("bergen"), lab.mount("skarv"));
    save(&shore.join("same"), &numbered(1000)).unwrap();
    save(&shore.join("edited"), &numbered(1001)).unwrap();
    converge(&lab);
    lab.cut("skarv").unwrap();
    sh(&vessel, "mv same same-moved && mv edited edited-moved");
    save(&shore.join("edited"), &numbered(1002)).unwrap();
    sh(&shore, "rm same edited");
    remove(&shore, 0..fill(&shore, 0));
    lab.heal("skarv").unwrap();
    converge(&lab);
    assert!(fs::read(shore.join("same-moved")).unwrap() == numbered(1000));
    assert!(fs::read(shore.join("edited-moved")).unwrap() == numbered(1001));
}

#[test]
fn a_save_that_waits_on_a_full_node_and_a_dead_one_ends_once_there_is_room() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small("skarv").nodes(3)]));
    let leader = lab.leader("skarv").unwrap();
    let others: Vec<String> = lab.nodes("skarv").into_iter().filter(|node| *node != leader).collect();
    lab.kill(&others[0]).unwrap();
    fill_from_outside(&lab, &others[1]);
    let path = lab.mount(&leader).join("0");
    let saver = std::thread::spawn(move || hawser_e2e::with_own_descriptors(|| save(&path, &numbered(0))));
    // Long enough for the full node to refuse the bytes.
    std::thread::sleep(Duration::from_secs(5));
    make_room(&lab.disk_dir(&others[1]).join("filler"));
    eventually("the save", || saver.is_finished());
    saver.join().unwrap().unwrap();
    assert_intact(&lab.mount(&others[1]), 0..1);
}

#[test]
fn a_handle_that_read_a_refused_save_cannot_patch_what_is_there_instead() {
    use std::os::unix::fs::FileExt;
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small("skarv").nodes(3)]));
    let path = lab.mount("skarv-1").join("plan");
    save(&path, b"old old").unwrap();
    hawser_e2e::with_own_descriptors(|| {
        let (mut refused, new) = (File::create(&path).unwrap(), numbered(0));
        refused.write_all(&new[..MIB]).unwrap();
        ["skarv-2", "skarv-3"].iter().for_each(|node| fill_from_outside(&lab, node));
        assert_full(refused.write_all(&new[MIB..]));
        assert_full(refused.sync_all());
        let patcher = File::options().read(true).write(true).open(&path).unwrap();
        let seen = fs::read(&path).unwrap();
        assert!(seen.len() >= MIB && new.starts_with(&seen));
        drop(refused);
        eventually("the refused writes to go", || fs::read(&path).unwrap() == b"old old");
        ["skarv-2", "skarv-3"].iter().for_each(|node| make_room(&lab.disk_dir(node).join("filler")));
        assert!(patcher.write_all_at(b"patch", 1000).is_err());
    });
    converge(&lab);
    assert_eq!(fs::read(&path).unwrap(), b"old old");
}

#[test]
fn an_open_after_a_refused_close_finds_the_last_saved_version() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small("skarv").nodes(3)]));
    let path = lab.mount("skarv-1").join("plan");
    save(&path, b"old").unwrap();
    ["skarv-2", "skarv-3"].iter().for_each(|node| fill_from_outside(&lab, node));
    in_time("the refusals", move || {
        for number in 0..3 {
            let mut refused = File::create(&path).unwrap();
            assert_full(refused.write_all(&numbered(number)));
            assert_full(nix::unistd::close(refused).map_err(io::Error::from));
            let found = fs::read(&path).unwrap();
            assert!(found == b"old", "{} bytes, from {:?}", found.len(), found.get(..8));
        }
    });
}

#[test]
fn a_new_node_on_a_full_disk_waits_for_room() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small("skarv").nodes(3)]));
    save(&lab.mount("skarv-1").join("0"), &numbered(0)).unwrap();
    // It has its identity, and meets the full disk at one step or another of making its stores.
    for free_kib in [0, 24, 100, 1000] {
        lab.kill("skarv-3").unwrap();
        sh(lab.data_dir("skarv-3"), "rm -r content rows log");
        fill_from_outside(&lab, "skarv-3");
        sh(lab.disk_dir("skarv-3"), &format!("truncate -s -{free_kib}K filler && sync -f ."));
        lab.launch("skarv-3").unwrap();
        std::thread::sleep(Duration::from_secs(2));
        make_room(&lab.disk_dir("skarv-3").join("filler"));
        lab.wait_ready("skarv-3", PATIENCE).unwrap();
        assert_intact(&lab.mount("skarv-3"), 0..1);
    }
    converge(&lab);
}

#[test]
fn a_save_waits_for_a_delete_to_free_its_space_however_the_node_stalls() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small("bergen")]));
    let mount = lab.mount("bergen");
    (0..15).for_each(|number| save(&mount.join(number.to_string()), &numbered(number)).unwrap());
    fill_from_outside(&lab, "bergen-1");
    remove(&mount, 0..15);
    let saver = std::thread::spawn(move || {
        hawser_e2e::with_own_descriptors(|| save(&mount.join("15"), &numbered(15)))
    });
    std::thread::sleep(Duration::from_millis(700));
    lab.pause("bergen").unwrap();
    std::thread::sleep(Duration::from_secs(4));
    lab.resume("bergen").unwrap();
    eventually("the save", || saver.is_finished());
    saver.join().unwrap().unwrap();
}

#[test]
fn a_save_goes_on_as_soon_as_reclaiming_has_made_room_for_it() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology { adjustable_clocks: true, ..Topology::new([small("bergen")]) });
    let mount = lab.mount("bergen");
    // A little of this file lies in every pack, so all must be rewritten once it is deleted.
    let mut journal = File::create(mount.join("journal")).unwrap();
    for number in 0.. {
        let saved = save(&mount.join(number.to_string()), &noise(number, MIB))
            .and_then(|()| journal.write_all(&noise(1000 + number, MIB / 8)))
            .and_then(|()| journal.sync_all());
        if saved.is_err() {
            assert_full(saved);
            break;
        }
    }
    drop(journal);
    let packs = sh(lab.disk_dir("bergen"), "find . -name '*.pack'");
    let is_left = |pack: &&str| lab.disk_dir("bergen").join(pack).exists();

    let done = AtomicBool::new(false);
    let (saved, left) = std::thread::scope(|scope| {
        // A slow disk: it lets syncs through for a moment, ten times a second.
        scope.spawn(|| {
            while !done.load(Relaxed) {
                for (stalled, millis) in [(true, 100), (false, 2)] {
                    lab.stall_syncs("bergen", stalled).unwrap();
                    std::thread::sleep(Duration::from_millis(millis));
                }
            }
        });
        let saved = fs::remove_file(mount.join("journal"))
            .and_then(|()| save(&mount.join("plan"), &noise(2000, MIB)));
        done.store(true, Relaxed);
        (saved, packs.lines().filter(is_left).count())
    });
    saved.unwrap();
    assert!(left >= packs.lines().count() / 4, "the save waited until only {left} old packs were left");
}

#[test]
fn other_sites_entries_leave_room_for_local_saves_and_resume() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen"), small("skarv")]));
    let (shore, vessel) = (lab.mount("bergen"), lab.mount("skarv"));
    lab.cut("skarv").unwrap();
    // A link's target travels in its entry, so these need no content, and 16 MB of log.
    for number in 0..4000 {
        let target: String = noise(number, 4000).iter().map(|byte| char::from(b'0' + byte % 64)).collect();
        std::os::unix::fs::symlink(target, shore.join(format!("link {number}"))).unwrap();
    }
    let filler = lab.disk_dir("skarv").join("filler");
    fs::write(&filler, noise(1, (free_mib(&vessel) - 16) * MIB)).unwrap();
    lab.heal("skarv").unwrap();
    eventually("the first entries", || vessel.join("link 0").is_symlink());
    assert!(lab.wait("skarv", &[], Duration::from_secs(5)).is_err(), "they should not fit");
    save(&vessel.join("survey"), &noise(2, 3 * MIB)).unwrap();

    make_room(&filler);
    converge(&lab);
}

#[test]
fn a_save_is_refused_when_one_node_is_full_and_so_is_the_replacement_for_another() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small("skarv").nodes(3)]));
    let leader = lab.leader("skarv").unwrap();
    let others: Vec<String> = lab.nodes("skarv").into_iter().filter(|node| *node != leader).collect();
    save(&lab.mount(&leader).join("0"), &numbered(0)).unwrap();
    lab.kill(&others[0]).unwrap();
    lab.wipe(&others[0]).unwrap();
    for node in &others {
        // Enough is left to join and to follow the log, but none of it for saves.
        fill_from_outside(&lab, node);
        sh(
            lab.disk_dir(node),
            if *node == others[0] { "truncate -s -24M filler" } else { "truncate -s -8M filler" },
        );
    }
    lab.launch(&others[0]).unwrap();
    let path = lab.mount(&leader).join("1");
    let saver = std::thread::spawn(move || hawser_e2e::with_own_descriptors(|| save(&path, &numbered(1))));
    eventually("the refusal", || saver.is_finished());
    assert_full(saver.join().unwrap());

    others.iter().for_each(|node| make_room(&lab.disk_dir(node).join("filler")));
    save(&lab.mount(&leader).join("1"), &numbered(1)).unwrap();
    converge(&lab);
    assert_intact(&lab.mount(&others[0]), 0..2);
}

#[test]
fn memory_that_programs_share_through_a_file_does_not_go_back_when_the_disk_fills() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small("bergen")]));
    let mount = lab.mount("bergen");
    save(&mount.join("table"), &[b'0'; 4096]).unwrap();
    let map =
        "file = open('table', 'r+b'); memory = mmap.mmap(file.fileno(), 0); fcntl.lockf(file, fcntl.LOCK_SH)";
    let [mut stays, mut leaves] = [(); 2].map(|()| Program::start(&mount));
    stays.run(map);
    leaves.run(map);
    fill_from_outside(&lab, "bergen-1");
    leaves.run("memory[:3] = b'new'\ntry: memory.flush()\nexcept OSError: pass");
    leaves.run("fcntl.lockf(file, fcntl.LOCK_UN)");
    drop(leaves);
    assert_eq!(sh(&mount, "head -c 4 table"), "new0");
    assert_eq!(stays.run("print(memory[:4].decode())"), "new0");
    make_room(&lab.disk_dir("bergen").join("filler"));
    stays.run("os.fsync(os.open('table', os.O_RDONLY))");
    drop(stays);
    lab.restart("bergen").unwrap();
    assert_eq!(sh(&mount, "head -c 4 table"), "new0");
}

#[test]
fn writes_that_were_taken_up_to_the_last_byte_of_room_are_saved() {
    use std::os::unix::fs::FileExt;
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small("bergen")]));
    let (mount, path) = (lab.mount("bergen"), lab.mount("bergen").join("model"));
    let mut expected = noise(1, MIB);
    save(&path, &expected).unwrap();
    fs::write(lab.disk_dir("bergen").join("filler"), noise(2, (free_mib(&mount) - 3) * MIB)).unwrap();
    // Saving these costs more than their bytes, since the chunks around them are made again.
    let file = File::options().write(true).open(&path).unwrap();
    for offset in (0..MIB).step_by(MIB / 4) {
        file.write_all_at(b"patch", offset as u64).unwrap();
        expected[offset..][..5].copy_from_slice(b"patch");
    }
    for piece in noise(3, 16 * MIB).chunks(4096) {
        match file.write_all_at(piece, expected.len() as u64) {
            Ok(()) => expected.extend(piece),
            refused => {
                assert_full(refused);
                break;
            }
        }
    }
    file.sync_all().unwrap();
    drop(file);
    lab.restart("bergen").unwrap();
    assert!(fs::read(&path).unwrap() == expected && expected.len() < 17 * MIB);
}

#[test]
fn a_refused_rewrite_leaves_the_file_as_it_was() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen"), small("skarv")]));
    let ways = [
        "printf new > plan",
        "printf new | dd of=plan conv=fsync",
        "exec 3> plan; flock 3; printf new >&3; written=$?; flock -u 3; exit $written",
    ];
    let mount = lab.mount("skarv");
    save(&mount.join("plan"), b"old").unwrap();
    converge(&lab);
    fill_from_outside(&lab, "skarv-1");
    for way in ways {
        assert_eq!(
            sh(&mount, &format!("if sh -c '{way}' 2>/dev/null; then echo saved; fi; cat plan")),
            "old",
            "{way}"
        );
    }
    make_room(&lab.disk_dir("skarv").join("filler"));
    converge(&lab);
    assert_eq!(hawser_e2e::listing(lab.mount("bergen")), ["plan = old"]);
}

#[test]
fn a_close_that_was_refused_is_not_saved_by_the_release() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small("skarv").nodes(3)]));
    let mount = lab.mount("skarv-1");
    save(&mount.join("plan"), b"old").unwrap();
    ["skarv-2", "skarv-3"].iter().for_each(|node| fill_from_outside(&lab, node));
    let mut program = Program::start(&mount);
    // A descriptor that is on its way through a socket keeps the release back, and is never closed.
    program
        .run("import socket; ends = socket.socketpair(); file = os.open('plan', os.O_WRONLY | os.O_TRUNC)");
    let write = "try: [os.write(file, os.urandom(1 << 20)) for _ in range(4)]\nexcept OSError as error: print(error.errno)";
    assert_eq!(program.run(write), "28");
    program.run("socket.send_fds(ends[0], [b'x'], [file])");
    assert_eq!(program.run("try: os.close(file)\nexcept OSError as error: print(error.errno)"), "28");
    ["skarv-2", "skarv-3"].iter().for_each(|node| make_room(&lab.disk_dir(node).join("filler")));
    program.run("[end.close() for end in ends]");
    eventually("the refused writes to go", || fs::read(mount.join("plan")).unwrap() == b"old");
}

#[test]
fn accepted_writes_are_saved_beside_programs_that_never_stop_filling_every_disk() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small("skarv").nodes(3)]));
    let mount = lab.mount("skarv-1");
    save(&mount.join("0"), &noise(1000, FILE_MIB * MIB)).unwrap();
    hawser_e2e::with_own_descriptors(|| {
        // One is written over in place, and the others are new.
        let open = |number: usize| {
            let path = mount.join(number.to_string());
            let mut file = File::options().write(true).create(true).truncate(false).open(path).unwrap();
            file.write_all(&numbered(number)).map(|()| file).unwrap()
        };
        let files = [0, 1, 2].map(open);
        let close_all = || files.into_iter().for_each(|file| nix::unistd::close(file).unwrap());
        while_filling(&lab, "skarv-1", || {
            while_filling(&lab, "skarv-2", || {
                while_filling(&lab, "skarv-3", || {
                    close_all();
                    assert_intact(&lab.mount("skarv-2"), 0..3);
                })
            })
        });
    });
    assert_eq!(lab.crashed(), Vec::<String>::new());
}

#[test]
fn the_room_that_was_set_aside_for_a_dead_node_comes_back() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small("skarv").nodes(3)]));
    let (mount, mut program) = (lab.mount("skarv-1"), Program::start(lab.mount("skarv-3")));
    let set_aside_mib =
        || 2 * fs::read_dir(lab.data_dir("skarv-1").join("content/ballast/granted")).unwrap().count();
    save(&mount.join("plan"), b"hull").unwrap();
    // Each is too short to be stored ahead of its save.
    program.run("files = [os.open(str(number), os.O_WRONLY | os.O_CREAT) for number in range(10)]");
    program.run("for file in files: os.write(file, os.urandom(3 << 20))");
    eventually("the grant", || set_aside_mib() >= 30);
    lab.kill("skarv-3").unwrap();
    eventually("the grant to lapse", || set_aside_mib() <= 4);
    // Not until one is refused: with a node down, a write waits if the neighbour is the first to be full.
    (0..USABLE_MIB / FILE_MIB)
        .for_each(|number| save(&mount.join(format!("model {number}")), &numbered(number)).unwrap());
}

#[test]
fn pages_beyond_a_mappings_grant_are_kept_until_there_is_room() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([small("bergen"), Site::new("skarv")]));
    let (mount, path) = (lab.mount("bergen"), lab.mount("bergen").join("table"));
    save(&path, &vec![b'0'; 24 * MIB]).unwrap();
    let mut program = Program::start(&mount);
    program.run("file = open('table', 'r+b'); memory = mmap.mmap(file.fileno(), 0)");
    fill_from_outside(&lab, "bergen-1");
    program.run("memory[:] = b'1' * len(memory)");
    assert_eq!(program.run("try: memory.flush()\nexcept OSError as error: print(error.errno)"), "28");
    drop(program);
    make_room(&lab.disk_dir("bergen").join("filler"));
    let has_pages = |site| fs::read(lab.mount(site).join("table")).is_ok_and(|it| it == vec![b'1'; 24 * MIB]);
    eventually("the pages at the other site", || has_pages("skarv"));
    lab.restart("bergen").unwrap();
    assert!(has_pages("bergen"));
}
