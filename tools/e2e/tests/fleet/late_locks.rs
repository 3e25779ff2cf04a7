//! Locks that are granted to a node which has just been out of touch.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use hawser_e2e::{Site, Topology, converge, fleet, privileged, with_own_descriptors};

#[test]
fn whoever_gets_a_lock_after_a_cut_reads_all_that_was_added_meanwhile() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("shore").nodes(3), Site::new("vessel")]));
    lab.cut("vessel").unwrap();
    ["shore", "vessel"].iter().for_each(|site| fs::create_dir(lab.mount(site).join("0")).unwrap());
    fs::write(lab.mount("shore").join("ledger"), "").unwrap();
    lab.heal("vessel").unwrap();
    converge(&lab);
    let leader = lab.leader("shore").unwrap();
    let late = lab.nodes("shore").into_iter().find(|node| *node != leader).unwrap();
    let (busy, done) = (lab.mount(&leader), AtomicBool::new(false));

    let lengths = std::thread::scope(|scope| {
        // Moving a directory that has merged may change any inode, so the kernel's caches are never left alone.
        scope.spawn(|| {
            for turn in (0..20_000).take_while(|_| !done.load(Relaxed)) {
                fs::rename(busy.join(turn.to_string()), busy.join((turn + 1).to_string())).unwrap();
            }
        });
        let round = |_| {
            let mut ledger =
                File::options().read(true).write(true).open(lab.mount(&late).join("ledger")).unwrap();
            lab.isolate(&late).unwrap();
            File::options().append(true).open(busy.join("ledger")).unwrap().write_all(b"x").unwrap();
            std::thread::sleep(std::time::Duration::from_secs(3));
            lab.heal_all().unwrap();
            ledger.lock().unwrap();
            ledger.read_to_end(&mut Vec::new()).unwrap()
        };
        let lengths: Vec<usize> = with_own_descriptors(|| (0..4).map(round).collect());
        done.store(true, Relaxed);
        lengths
    });
    assert_eq!(lengths, [1, 2, 3, 4]);
}
