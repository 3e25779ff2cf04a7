//! A site of three nodes behaves as one machine.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Barrier;
use std::thread;

use hawser_e2e::{
    Lab, Link, Site, Topology, converge, eventually, fleet, noise, privileged, wear_reserves,
    with_own_descriptors,
};
use rustix::fs::{FlockOperation, fcntl_lock, flock};

fn office() -> (Lab, Vec<PathBuf>) {
    let lab = fleet(Topology::new([Site::new("bergen").nodes(3)]));
    let mounts = lab.nodes("bergen").iter().map(|node| lab.mount(node)).collect();
    (lab, mounts)
}

/// Runs `work` on all mounts at once.
fn race<T: Send>(mounts: &[PathBuf], work: impl Fn(usize, &Path) -> T + Sync) -> Vec<T> {
    let (start, work) = (&Barrier::new(mounts.len()), &work);
    thread::scope(|scope| {
        let runners = mounts.iter().enumerate().map(|(node, mount)| {
            scope.spawn(move || {
                start.wait();
                with_own_descriptors(|| work(node, mount))
            })
        });
        runners.collect::<Vec<_>>().into_iter().map(|runner| runner.join().unwrap()).collect()
    })
}

fn names(dir: &Path) -> Vec<String> {
    let names = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let mut names = Vec::from_iter(names);
    names.sort();
    names
}

fn open_to_edit(path: PathBuf) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

#[test]
fn exclusive_create_mkdir_and_rename_each_have_one_winner() {
    if !privileged() {
        return;
    }
    let (lab, mounts) = office();
    let winner = |results: Vec<std::io::Result<()>>, loss: ErrorKind| {
        let lost = results.iter().filter(|result| result.as_ref().is_err_and(|error| error.kind() == loss));
        assert_eq!(lost.count(), 2, "{results:?}");
        results.iter().position(Result::is_ok).expect("one succeeds")
    };
    for round in 0..50 {
        let [file, dir] = ["file", "dir"].map(|kind| format!("{kind}-{round}"));
        let create = |node, mount: &Path| write!(File::create_new(mount.join(&file))?, "{node}");
        let creator = winner(race(&mounts, create), ErrorKind::AlreadyExists);
        winner(race(&mounts, |_, mount| fs::create_dir(mount.join(&dir))), ErrorKind::AlreadyExists);
        let take = |node, mount: &Path| fs::rename(mount.join(&file), mount.join(format!("{dir}/{node}")));
        let taker = winner(race(&mounts, take), ErrorKind::NotFound).to_string();
        for mount in &mounts {
            assert_eq!(names(&mount.join(&dir)), [taker.as_str()]);
            assert_eq!(fs::read_to_string(mount.join(&dir).join(&taker)).unwrap(), creator.to_string());
        }
    }
    converge(&lab);
}

#[test]
fn appends_from_all_nodes_land_whole_once_and_in_order() {
    if !privileged() {
        return;
    }
    let (lab, mounts) = office();
    race(&mounts, |node, mount| {
        let open = || File::options().append(true).create(true).open(mount.join("log")).unwrap();
        let mut kept_open = open();
        for line in 0..100 {
            let text = format!("{node} {line}\n");
            match node {
                0 => kept_open.write_all(text.as_bytes()).and_then(|()| kept_open.sync_all()).unwrap(),
                _ => open().write_all(text.as_bytes()).unwrap(),
            }
        }
    });
    for mount in &mounts {
        let log = fs::read_to_string(mount.join("log")).unwrap();
        assert_eq!(log.lines().count(), 300);
        for node in 0..3 {
            let own = log.lines().filter_map(|line| line.strip_prefix(&format!("{node} ")));
            assert!(own.map(|line| line.parse::<u32>().unwrap()).eq(0..100), "{log}");
        }
    }
    converge(&lab);
    assert_eq!(names(&mounts[0]), ["log"]);
}

#[test]
fn a_counter_under_either_kind_of_lock_loses_no_increment() {
    if !privileged() {
        return;
    }
    let (lab, mounts) = office();
    let kinds: [fn(&File, FlockOperation) -> rustix::io::Result<()>; 2] =
        [|file, operation| flock(file, operation), |file, operation| fcntl_lock(file, operation)];
    for lock in kinds {
        fs::write(mounts[0].join("counter"), 0u64.to_le_bytes()).unwrap();
        // The file stays open, so only the lock can refresh what is cached, and only the unlock saves.
        race(&mounts, |_, mount| {
            let (file, mut count) = (open_to_edit(mount.join("counter")), [0; 8]);
            for _ in 0..60 {
                lock(&file, FlockOperation::LockExclusive).unwrap();
                file.read_exact_at(&mut count, 0).unwrap();
                file.write_all_at(&(u64::from_le_bytes(count) + 1).to_le_bytes(), 0).unwrap();
                lock(&file, FlockOperation::Unlock).unwrap();
            }
        });
        assert_eq!(fs::read(mounts[1].join("counter")).unwrap(), 180u64.to_le_bytes());
    }
    converge(&lab);
}

#[test]
fn a_killed_nodes_locks_are_released() {
    if !privileged() {
        return;
    }
    let (lab, mounts) = office();
    fs::write(mounts[0].join("drawing"), "").unwrap();
    let leader = lab.leader("bergen").unwrap();
    let survivor = mounts.iter().find(|mount| **mount != lab.mount(&leader)).unwrap();
    with_own_descriptors(|| {
        let [held, wanted] = [&lab.mount(&leader), survivor].map(|mount| open_to_edit(mount.join("drawing")));
        held.lock().unwrap();
        fcntl_lock(&held, FlockOperation::LockExclusive).unwrap();
        assert!(wanted.try_lock().is_err());
        assert!(fcntl_lock(&wanted, FlockOperation::NonBlockingLockShared).is_err());

        lab.kill(&leader).unwrap();
        eventually("the lock to be released", || wanted.try_lock().is_ok());
        fcntl_lock(&wanted, FlockOperation::NonBlockingLockExclusive).unwrap();
    });
}

#[test]
fn a_paused_node_cannot_overwrite_what_the_next_holder_of_its_lock_saved() {
    if !privileged() {
        return;
    }
    let (lab, mounts) = office();
    fs::write(mounts[0].join("ledger"), "old").unwrap();
    with_own_descriptors(|| {
        let [paused, next] = [0, 1].map(|node| open_to_edit(mounts[node].join("ledger")));
        paused.lock().unwrap();
        lab.pause("bergen-1").unwrap();
        eventually("the lock to be released", || next.try_lock().is_ok());
        next.write_all_at(b"new", 0).and_then(|()| next.sync_all()).unwrap();

        lab.resume("bergen-1").unwrap();
        assert!(paused.write_all_at(b"bad", 0).and_then(|()| paused.sync_all()).is_err());
    });
    converge(&lab);
    assert_eq!(fs::read_to_string(mounts[0].join("ledger")).unwrap(), "new");
}

#[test]
fn a_node_that_is_stuck_on_a_full_disk_loses_its_locks() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen").nodes(3).disk_mib(128)]));
    fs::write(lab.mount("bergen-1").join("drawing"), "").unwrap();
    with_own_descriptors(|| {
        let [held, wanted] =
            ["bergen-3", "bergen-2"].map(|node| open_to_edit(lab.mount(node).join("drawing")));
        held.lock().unwrap();
        let role = |status: hawser_lab::Status| status.role_of(lab.address("bergen-3")).map(str::to_owned);
        let is_stuck =
            || lab.status("bergen-1").ok().and_then(role).is_some_and(|role| role == "catching-up");
        // Dropped first, since closing `held` waits for room.
        let mut filler = tempfile::tempfile_in(lab.disk_dir("bergen-3")).unwrap();
        eventually("the lock to be released", || {
            while filler.write_all(&[1; 1 << 16]).is_ok() {}
            if !is_stuck() {
                wear_reserves(&lab.mount("bergen-1"));
            }
            wanted.try_lock().is_ok()
        });
    });
    converge(&lab);
}

/// Every node has just looked at what is about to change, so whatever can be cached is.
fn change_and_look_everywhere(round: usize, writer: &Path, readers: &[PathBuf]) {
    let [old, new] = [round, round + 1].map(|round| PathBuf::from(format!("hulls/h-{round}")));
    let (text, mode) = (format!("{round:0width$}", width = 5 + round / 2), 0o750 + round as u32 % 2 * 5);
    let everywhere = |check: &dyn Fn(&Path)| readers.iter().for_each(|mount| check(mount));

    everywhere(&|mount| drop(fs::read(mount.join(&old).join("lines")).unwrap()));
    // Calls on an open file look no name up, so only its attributes tell the kernel to ask.
    let kept_open = Vec::from_iter(readers.iter().map(|mount| open_to_edit(mount.join(&old).join("lines"))));
    kept_open.iter().for_each(|file| assert!(file.metadata().unwrap().is_file()));
    fs::write(writer.join(&old).join("lines"), &text).unwrap();
    for file in kept_open {
        assert_eq!(file.metadata().unwrap().len(), text.len() as u64);
        assert_eq!(std::io::read_to_string(file).unwrap(), text);
    }
    everywhere(&|mount| {
        assert_eq!(fs::metadata(mount.join(&old).join("lines")).unwrap().len(), text.len() as u64);
        assert_eq!(fs::read_to_string(mount.join(&old).join("lines")).unwrap(), text);
    });

    fs::set_permissions(writer.join(&old), PermissionsExt::from_mode(mode)).unwrap();
    everywhere(&|mount| {
        assert_eq!(fs::metadata(mount.join(&old)).unwrap().permissions().mode() & 0o777, mode);
        assert!(!mount.join(&new).exists());
    });

    fs::rename(writer.join(&old), writer.join(&new)).unwrap();
    let modified = fs::metadata(writer.join("hulls")).unwrap().modified().unwrap();
    everywhere(&|mount| {
        assert!(!mount.join(&old).exists(), "{old:?} is still at {mount:?}");
        assert_eq!(fs::metadata(mount.join("hulls")).unwrap().modified().unwrap(), modified);
        assert_eq!(names(&mount.join("hulls")), [format!("h-{}", round + 1)]);
    });
}

#[test]
fn no_node_reads_stale_bytes_attributes_or_names() {
    if !privileged() {
        return;
    }
    let (lab, mounts) = office();
    fs::create_dir_all(mounts[0].join("hulls/h-0")).unwrap();
    fs::write(mounts[0].join("hulls/h-0/lines"), "").unwrap();
    with_own_descriptors(|| {
        for round in 0..300 {
            change_and_look_everywhere(round, &mounts[round % 3], &mounts);
        }
    });
    converge(&lab);
}

#[test]
fn a_node_that_was_cut_off_waits_rather_than_answer_from_its_caches() {
    if !privileged() {
        return;
    }
    let (lab, mounts) = office();
    for (node, name) in lab.nodes("bergen").iter().enumerate() {
        let (cut_off, writer) = (&mounts[node], &mounts[(node + 1) % 3]);
        fs::create_dir(writer.join("old")).unwrap();
        thread::scope(|scope| {
            // Keeps the name cached for as long as the node allows it.
            let looking = scope.spawn(|| while cut_off.join("old").exists() {});
            lab.isolate(name).unwrap();
            fs::rename(writer.join("old"), writer.join(name)).unwrap();
            let asking = scope.spawn(|| cut_off.join("old").exists());
            thread::sleep(std::time::Duration::from_secs(1));
            let answered_while_cut_off = asking.is_finished();
            lab.heal(name).unwrap();
            assert!(!asking.join().unwrap() && !answered_while_cut_off);
            looking.join().unwrap();
        });
        lab.wait_ready("bergen", hawser_e2e::PATIENCE).unwrap();
    }
    converge(&lab);
}

#[test]
fn nodes_that_move_directories_in_one_parent_do_not_wait_on_each_other_for_ever() {
    if !privileged() {
        return;
    }
    let (lab, mounts) = office();
    race(&mounts, |node, mount| {
        fs::create_dir(mount.join(format!("{node}-0"))).unwrap();
        for round in 0..15 {
            names(mount).iter().for_each(|name| drop(fs::metadata(mount.join(name))));
            let [old, new] = [round, round + 1].map(|round| mount.join(format!("{node}-{round}")));
            fs::rename(old, new).unwrap();
        }
    });
    converge(&lab);
    assert_eq!(names(&mounts[0]), ["0-15", "1-15", "2-15"]);
}

fn packs(lab: &Lab, node: &str) -> Vec<PathBuf> {
    fs::read_dir(lab.data_dir(node).join("content/packs")).unwrap().map(|pack| pack.unwrap().path()).collect()
}

fn stored_bytes(lab: &Lab, node: &str) -> usize {
    let written =
        |pack: &PathBuf| fs::read(pack).unwrap_or_default().iter().filter(|&&byte| byte != 0).count();
    packs(lab, node).iter().map(written).sum()
}

/// Flips a byte of the stored copy of `sample`, which must not compress.
fn damage(lab: &Lab, node: &str, sample: &[u8]) {
    let found = packs(lab, node).into_iter().find_map(|pack| {
        let at = fs::read(&pack).unwrap().windows(sample.len()).position(|window| window == sample)?;
        Some((pack, at))
    });
    let (pack, at) = found.expect("the node holds the sample");
    open_to_edit(pack).write_all_at(&[!sample[0]], at as u64).unwrap();
}

#[test]
fn a_node_that_was_away_or_is_damaged_gets_bytes_from_its_neighbours() {
    if !privileged() {
        return;
    }
    let (lab, mounts) = office();
    let model = noise(1, 4 << 20);
    lab.kill("bergen-3").unwrap();
    fs::write(mounts[0].join("model"), &model).unwrap();
    lab.start("bergen-3").unwrap();
    eventually("the node to fill itself, unasked", || {
        stored_bytes(&lab, "bergen-3") > model.len() / 100 * 99
    });

    // No node has a whole good copy now.
    lab.stop("bergen").unwrap();
    for (number, node) in lab.nodes("bergen").iter().enumerate() {
        damage(&lab, node, &model[(number << 20) + 1000..][..16]);
    }
    lab.start("bergen").unwrap();
    for mount in &mounts {
        assert!(fs::read(mount.join("model")).unwrap() == model);
    }
    converge(&lab);
}

#[test]
fn each_byte_crosses_the_link_once_though_the_gateway_dies_half_way() {
    if !privileged() {
        return;
    }
    const SIZE: u64 = 24 << 20;
    let vessel = Site::new("skarv").nodes(3).link(Link::new(20.0, 50, 0.0));
    let lab = fleet(Topology::new([Site::new("bergen"), vessel]));
    let before = lab.wire("skarv").received_bytes;
    let received = || lab.wire("skarv").received_bytes - before;

    let model = noise(2, SIZE as usize);
    fs::write(lab.mount("bergen").join("model"), &model).unwrap();
    let gateway = lab.leader("skarv").unwrap();
    eventually("half of it to cross", || received() > SIZE / 2);
    lab.kill(&gateway).unwrap();
    assert!(received() < SIZE, "the transfer was over before the gateway died");
    converge(&lab);

    lab.start(&gateway).unwrap();
    converge(&lab);
    assert!(fs::read(lab.mount(&gateway).join("model")).unwrap() == model);
    // Headers cost 4%, and what was in flight is lost with the gateway.
    assert!(received() < SIZE / 100 * 115, "{} bytes crossed for {SIZE}", received());
}
