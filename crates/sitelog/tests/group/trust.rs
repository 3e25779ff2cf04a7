//! Sites whose disks are never put back unannounced.

use std::fs;
use std::path::PathBuf;

use hawser_sitelog::{Handling, distrust_disk};

use crate::site::{Backup, Site};

fn trust(site: &Site, id: u64, trusts: bool) {
    site.on(id, |client| async move { client.log.trust_disk(trusts).await }).wait().unwrap();
}

fn trusting(nodes: u64) -> Site {
    let site = Site::of(nodes);
    (1..=nodes).for_each(|id| trust(&site, id, true));
    site
}

fn black_out(site: &mut Site) {
    site.running().into_iter().for_each(|id| site.kill(id));
}

/// Only nodes 1 and 3 have the last command, and all are off. Returns node 3's disk from before that.
fn blackout_with_a_laggard() -> (Site, Backup) {
    let mut site = trusting(3);
    site.kill(3);
    let backup = site.back_up(3);
    site.start(3);
    site.settle();
    site.isolate(2);
    site.write(1).wait();
    black_out(&mut site);
    site.heal();
    (site, backup)
}

/// Nodes 2 and 3 do nothing without node 1, for much longer than they would wait if they could do without it.
fn waits_for_the_third(mut site: Site) {
    [2, 3].into_iter().for_each(|id| site.start(id));
    let write = site.write(2).stays_waiting().stays_waiting().stays_waiting().stays_waiting();
    site.start(1);
    write.wait();
    site.check();
}

fn newest_segment(site: &Site, id: u64) -> PathBuf {
    let files = fs::read_dir(site.dir(id)).unwrap().map(|file| file.unwrap().path());
    files.filter(|path| path.extension().is_some_and(|end| end == "log")).max().unwrap()
}

#[test]
fn a_majority_carries_on_after_each_blackout() {
    let (mut site, _) = blackout_with_a_laggard();
    for survivors in [[2, 3], [1, 2]] {
        survivors.into_iter().for_each(|id| site.start(id));
        site.write(2).wait();
        site.check();
        black_out(&mut site);
    }
    (1..=3).for_each(|id| site.start(id));
    site.check();
}

#[test]
fn three_of_five_carry_on_and_take_in_an_old_disk() {
    let mut site = trusting(5);
    site.kill(4);
    let backup = site.back_up(4);
    site.fill(1, 10, 0);
    black_out(&mut site);
    site.restore(4, &backup);
    distrust_disk(&site.dir(4)).unwrap();
    (2..=5).for_each(|id| site.start(id));
    site.write(4).wait();
    site.check();
}

#[test]
fn an_old_disk_that_is_announced_does_not_vote() {
    let (mut site, backup) = blackout_with_a_laggard();
    site.restore(3, &backup);
    distrust_disk(&site.dir(3)).unwrap();
    // It has not caught up, so this must do nothing.
    site.start(3);
    trust(&site, 3, true);
    site.kill(3);
    waits_for_the_third(site);
}

#[test]
fn a_trusted_disk_that_is_damaged_does_not_vote() {
    let (site, _) = blackout_with_a_laggard();
    site.damage(3);
    waits_for_the_third(site);
}

#[test]
fn a_site_that_has_taken_the_promise_back_waits_again() {
    let mut site = trusting(3);
    trust(&site, 2, false);
    black_out(&mut site);
    waits_for_the_third(site);
}

/// Without the mirror, which only a synced entry reaches, that would pass for a write that was never acknowledged.
#[test]
fn an_unsynced_last_entry_outlives_sectors_that_read_as_zeros() {
    let mut site = trusting(3);
    site.isolate(2);
    site.write(1).wait();
    let before = fs::read(newest_segment(&site, 3)).unwrap();
    let submitted =
        site.on(1, |client| async move { client.log.submit("last".into(), Handling::Unsynced).await });
    submitted.wait().unwrap();
    let mirrors = ["mirror-0", "mirror-1"].map(|name| site.dir(3).join(name)).map(|it| (fs::read(&it), it));
    black_out(&mut site);
    site.heal();
    // A node that is killed here still syncs as it closes its files.
    mirrors.into_iter().for_each(|(bytes, path)| drop(bytes.map(|bytes| fs::write(path, bytes).unwrap())));
    fs::write(newest_segment(&site, 3), before).unwrap();

    [2, 3].into_iter().for_each(|id| site.start(id));
    site.read(2).wait();
    assert!(site.disks[&2].lock().committed.rows.contains(&"last".into()));
}
