//! Disks that are old, empty, damaged or full, and sites that start cold.

use std::fs;

use hawser_model::NodeId;
use hawser_sitelog::{Handling, OpenError, Role, Stopped};

use crate::ledger::Disk;
use crate::site::{Backup, Site, until};

fn back_up(site: &mut Site, id: u64) -> Backup {
    site.kill(id);
    let backup = site.back_up(id);
    site.start(id);
    site.settle();
    backup
}

/// Only the leader and one follower have a command. The follower forgets it while the leader is
/// down. Plain Raft would now let the two followers elect each other, and lose it.
fn forgetting_while_the_leader_is_down(forget: impl FnOnce(&mut Site, u64, &Backup)) {
    let mut site = Site::of(3);
    let forgetful = 3;
    let backup = back_up(&mut site, forgetful);
    site.isolate(2);
    site.write(1).wait();
    site.kill(1);
    site.kill(forgetful);
    forget(&mut site, forgetful, &backup);
    site.heal();
    site.start(forgetful);

    let (write, read) = (site.write(2), site.read(forgetful).stays_waiting());
    assert_eq!(site.roles(2)[&forgetful], Role::CatchingUp);
    site.start(1);
    write.wait();
    read.wait();
    site.check();
}

/// The numbers of a node's log files, newest first.
fn segments(site: &Site, id: u64) -> Vec<u64> {
    let names =
        fs::read_dir(site.dir(id)).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap());
    let mut numbers: Vec<u64> = names.filter_map(|name| name.strip_suffix(".log")?.parse().ok()).collect();
    numbers.sort_by_key(|&number| std::cmp::Reverse(number));
    numbers
}

#[test]
fn an_old_disk_does_not_vote() {
    forgetting_while_the_leader_is_down(Site::restore);
}

#[test]
fn an_empty_disk_does_not_vote() {
    forgetting_while_the_leader_is_down(|site, id, _| site.wipe(id));
}

#[test]
fn a_damaged_disk_does_not_vote() {
    forgetting_while_the_leader_is_down(|site, id, _| site.damage(id));
}

#[test]
fn a_forgotten_vote_does_not_revive_a_deposed_leader() {
    let mut site = Site::of(3);
    let [leader, successor, forgetful] = site.settle()[..] else { panic!() };
    let backup = back_up(&mut site, forgetful);
    let frozen = site.pause(leader);
    site.write(successor).wait();
    site.isolate(successor);
    site.kill(forgetful);
    site.restore(forgetful, &backup);
    site.start(forgetful);
    drop(frozen);

    let (write, read) = (site.write(leader), site.read(leader).stays_waiting());
    site.heal();
    write.wait();
    read.wait();
    site.check();
}

/// The forgetful node is admitted, but only the deposed leader can send it entries.
#[test]
fn a_forgotten_vote_is_learnt_back_before_any_entry_is_taken() {
    let mut site = Site::of(5);
    let [deposed, loyal, a, b, forgetful] = site.settle()[..] else { panic!() };
    let backup = back_up(&mut site, forgetful);
    site.part(&[deposed, loyal], &[a, b, forgetful]);
    site.write(a).wait();
    site.kill(forgetful);
    site.restore(forgetful, &backup);
    {
        let mut network = site.network.lock();
        network.cuts.retain(|&(from, to)| from != forgetful && to != forgetful);
        network.refusals.extend([(a, forgetful), (b, forgetful)]);
    }
    site.start(forgetful);

    let write = site.write(deposed).stays_waiting();
    site.heal();
    write.wait();
    site.check();
}

#[test]
fn of_five_nodes_one_catches_up_while_another_is_down() {
    let mut site = Site::of(5);
    site.fill(1, 10, 0);
    site.kill(4);
    site.kill(5);
    site.wipe(5);
    site.start(5);
    site.settle();
    site.kill(1);
    site.write(5).wait();
    site.check();
}

#[test]
fn a_site_that_is_killed_whole_comes_back_cold() {
    let mut site = Site::of(3);
    for round in 1..=3 {
        site.fill(round, 10, 0);
        let before = site.disks[&round].lock().eras().len();
        (1..=3).for_each(|id| site.kill(id));
        (1..=3).for_each(|id| site.start(id));
        site.check();
        assert!(site.disks[&1].lock().eras()[before].starts_with("era cold"));
    }
}

#[test]
fn a_site_restored_from_old_disks_begins_an_era_never_seen_before() {
    let mut site = Site::of(3);
    (1..=3).for_each(|id| site.kill(id));
    let backups: Vec<_> = (1..=3).map(|id| site.back_up(id)).collect();
    let mut last_eras = Vec::new();
    for _ in 0..2 {
        site.forget_history();
        for id in 1..=3 {
            site.restore(id, &backups[id as usize - 1]);
        }
        (1..=3).for_each(|id| site.start(id));
        site.write(2).wait();
        site.check();
        last_eras.extend(site.disks[&2].lock().eras().into_iter().rfind(|era| era.starts_with("era cold")));
        (1..=3).for_each(|id| site.kill(id));
    }
    assert_ne!(last_eras[0], last_eras[1]);
}

#[test]
fn one_current_disk_among_old_ones_is_enough() {
    let mut site = Site::of(3);
    let backups = [back_up(&mut site, 1), back_up(&mut site, 2)];
    site.fill(3, 10, 0);
    (1..=3).for_each(|id| site.kill(id));
    site.restore(1, &backups[0]);
    site.restore(2, &backups[1]);
    (1..=3).for_each(|id| site.start(id));
    site.check();
}

#[test]
fn a_lost_machine_is_refilled_from_a_snapshot() {
    let mut site = Site::retaining(3, 100_000);
    site.fill(1, 100, 100_000);
    let files = |site: &Site| segments(site, 1).len();
    until("old files are deleted", || files(&site) <= 2);
    site.kill(1);
    *site.disks[&1].lock() = Disk::default();
    site.start(1);
    site.check();
    assert!(site.disks[&1].lock().imports >= 100);
}

#[test]
fn a_lone_node_refuses_a_damaged_log_and_leaves_it_as_it_is() {
    let mut site = Site::of(1);
    site.fill(1, 5, 0);
    site.kill(1);
    site.damage_end(1);
    let error = site.open(1).unwrap_err();
    assert!(matches!(error, OpenError::Damaged { .. }) && error.to_string().contains("checksum"), "{error}");
    site.damage_end(1);
    site.start(1);
    site.check();

    // The first entry was applied and synced when the site was founded, so nothing is lost with it.
    site.kill(1);
    site.damage(1);
    site.start(1);
    site.check();

    site.kill(1);
    site.wipe(1);
    assert!(matches!(site.open(1), Err(OpenError::Damaged { .. })));
}

/// Damages so many words of the fourth of five commands, none of which is in the machine after the power cut.
fn lone_node_with_a_damaged_entry(words: usize) -> (Site, Vec<bytes::Bytes>) {
    let mut site = Site::of(1);
    site.fill(1, 5, 64);
    let rows = site.disks[&1].lock().committed.rows.clone();
    site.kill(1);
    let path = site.dir(1).join(format!("{:012}.log", segments(&site, 1)[0]));
    let (mut bytes, command) = (fs::read(&path).unwrap(), &rows[rows.len() - 2]);
    let at = bytes.windows(command.len()).rposition(|window| window == command).unwrap();
    (0..words).for_each(|word| bytes[at + 8 * word] ^= 0x55);
    fs::write(path, bytes).unwrap();
    site.lose_mirror(1);
    (site, rows)
}

#[test]
fn a_lone_node_mends_one_word_of_an_entry_that_it_needs() {
    let (mut site, _) = lone_node_with_a_damaged_entry(1);
    site.start(1);
    site.check();
}

#[test]
fn a_lone_node_does_not_take_a_damaged_last_entry_with_zeros_for_a_torn_one() {
    let mut site = Site::of(1);
    let command = bytes::Bytes::from([&b"the last"[..], &[0; 2048]].concat());
    let sent = command.clone();
    site.on(1, |client| async move { client.log.submit(sent, Handling::Ordinary).await }).wait().unwrap();
    site.kill(1);
    let path = site.dir(1).join(format!("{:012}.log", segments(&site, 1)[0]));
    let mut bytes = fs::read(&path).unwrap();
    let at = bytes.windows(command.len()).rposition(|window| window == command).unwrap();
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
    site.lose_mirror(1);
    site.start(1);
    site.write(1).wait();
    assert!(site.disks[&1].lock().committed.rows.contains(&command));
}

/// Blanks the sectors of the node's log from the one with the start of `command` to the end of that file.
fn blank_from(site: &Site, id: u64, command: &[u8]) {
    for number in segments(site, id) {
        let path = site.dir(id).join(format!("{number:012}.log"));
        let mut bytes = fs::read(&path).unwrap();
        if let Some(at) = bytes.windows(command.len()).rposition(|window| window == command) {
            bytes[at / 512 * 512..].fill(0);
            return fs::write(path, bytes).unwrap();
        }
    }
    panic!("the command is not in the log");
}

/// The commands are of such sizes that the log goes on to new files, and that one needs a longer file.
#[test]
fn a_lone_node_gets_back_what_a_power_cut_and_blank_sectors_take_from_its_log() {
    let mut site = Site::of(1);
    for (bytes, back) in [(64, 1), (64, 3), (900_000, 3), (900_000, 1), (3 << 20, 1), (64, 2)] {
        site.fill(1, 3, bytes);
        let rows = site.disks[&1].lock().committed.rows.clone();
        site.kill(1);
        let command = &rows[rows.len() - back];
        blank_from(&site, 1, &command[..command.len().min(64)]);
        site.start(1);
        site.check();
    }
}

#[test]
fn a_node_that_is_left_as_the_only_voter_does_too() {
    let mut site = Site::of(2);
    site.on(2, |client| async move { client.log.remove(NodeId(1)).await }).wait().unwrap();
    site.kill(1);
    site.fill(2, 3, 64);
    let rows = site.disks[&2].lock().committed.rows.clone();
    site.kill(2);
    blank_from(&site, 2, rows.last().unwrap());
    site.start(2);
    site.check();
}

#[test]
fn a_lone_node_ends_its_log_before_worse_damage_only_if_it_is_told_to() {
    let (mut site, rows) = lone_node_with_a_damaged_entry(3);
    assert!(site.open(1).unwrap_err().to_string().contains("hawser reset --log"));
    hawser_sitelog::allow_cut(&site.dir(1)).unwrap();
    site.forget_history();
    site.start(1);
    site.write(1).wait();
    let now = site.disks[&1].lock().committed.rows.clone();
    let (kept, lost) = rows.split_at(rows.len() - 2);
    assert!(now.starts_with(kept) && lost.iter().all(|command| !now.contains(command)));

    site.kill(1);
    site.damage_end(1);
    assert!(matches!(site.open(1), Err(OpenError::Damaged { .. })), "it was told so only once");
}

#[test]
fn a_disk_from_when_the_site_had_one_node_rejoins_or_stops() {
    let mut site = Site::of(1);
    let backup = back_up(&mut site, 1);
    (2..=3).for_each(|id| site.start(id));
    site.settle();
    site.fill(2, 5, 0);
    site.kill(1);
    site.restore(1, &backup);
    site.start(1);
    site.check();

    // Cut off, it cannot tell. It must at least never mix its history with the site's.
    site.kill(1);
    site.restore(1, &backup);
    site.isolate(1);
    site.start(1);
    site.on(1, |client| async move { client.log.ready().await }).wait().unwrap();
    site.heal();
    site.on(1, |client| async move { client.log.outdated().await }).wait();
    site.kill(1);
    let own = site.disks[&1].lock().committed.rows.clone();
    site.open(1).unwrap();
    assert_eq!(site.log(1).outdated_by().unwrap(), ["host-2", "host-3"]);
    site.on(1, |client| async move { client.log.ready().await }).wait().unwrap();
    site.write(2).wait();
    let written = site.disks[&2].lock().committed.rows.last().unwrap().clone();
    let now = site.disks[&1].lock().committed.rows.clone();
    assert!(now.starts_with(&own) && !now.contains(&written));
    assert_ne!(site.roles(2)[&1], Role::Follower);
    site.kill(1);
    site.check();
}

#[test]
fn a_machine_that_fails_stops_only_its_node_and_only_for_a_time() {
    let site = Site::of(3);
    let [leader, follower, _] = site.settle()[..] else { panic!() };
    site.disks[&leader].lock().forgets_on_open = true;
    site.disks[&leader].lock().full = true;
    let write = site.write(leader);
    site.fill(follower, 10, 0);
    let write = write.stays_waiting();
    site.fill(follower, 10, 0);
    site.disks[&leader].lock().full = false;
    write.wait();
    site.check();
}

#[test]
fn a_lone_node_whose_machine_fails_answers_reads_unless_it_has_fallen_back() {
    let site = Site::of(1);
    let place = site.write(1).wait();
    site.disks[&1].lock().full = true;
    let write = site.write(1).stays_waiting();
    assert!(site.read(1).wait() > place);

    site.disks[&1].lock().full = false;
    write.wait();

    site.write(1).wait();
    let applied = *site.log(1).applied().borrow();
    site.disks[&1].lock().forgets_on_open = true;
    site.disks[&1].lock().full = true;
    let write = site.write(1);
    until("it has been opened again", || *site.log(1).applied().borrow() < applied);
    let read = site.read(1).stays_waiting();
    site.disks[&1].lock().full = false;
    write.wait();
    read.wait();
    site.check();
}

#[test]
fn a_log_that_cannot_grow_stops_only_its_node_and_only_for_a_time() {
    let site = Site::of(3);
    for place in [0, 1] {
        let nodes = site.settle();
        // With this in the way no new file can be made, just as on a full disk.
        let obstacle =
            site.dir(nodes[place]).join(format!("{:012}.log", segments(&site, nodes[place])[0] + 1));
        fs::create_dir(&obstacle).unwrap();
        site.fill(nodes[2], 30, 100_000);
        until("it no longer serves", || site.roles(nodes[2])[&nodes[place]] == Role::CatchingUp);
        site.fill(nodes[2], 5, 0);
        fs::remove_dir(obstacle).unwrap();
        site.write(nodes[place]).wait();
    }
    site.check();
}

/// The node was one of the majority for that command, and a snapshot has only rows.
#[test]
fn a_snapshot_drops_no_command_that_the_machine_has_not_seen() {
    let mut site = Site::retaining(3, 1_000);
    let [leader, laggard, other] = site.settle()[..] else { panic!() };
    site.isolate(other);
    site.disks[&laggard].lock().full = true;
    site.write(leader).wait();
    site.kill(laggard);
    site.disks[&laggard].lock().full = false;
    site.heal();
    until("the others' logs no longer have that command", || {
        site.fill(leader, 5, 100_000);
        [leader, other].into_iter().all(|id| !segments(&site, id).contains(&1))
    });
    // A new leader does not know what the laggard has, and so cannot tell it to apply that.
    [leader, other].into_iter().for_each(|id| site.kill(id));
    (1..=3).for_each(|id| site.start(id));
    site.check();
    let disk = site.disks[&laggard].lock();
    assert!(disk.imports > 0 && disk.recalled_unapplied > 0);
}

/// The log is far too short to be purged, which was once the only thing that made a node sync.
#[test]
fn a_power_cut_makes_no_node_execute_old_commands_again() {
    let mut site = Site::of(3);
    site.disks.values().for_each(|disk| disk.lock().takes_checkpoints = true);
    for _ in 0..2 {
        site.fill(1, 50, 0);
        site.check();
        until("every node has a checkpoint", || site.disks.values().all(|disk| disk.lock().is_durable()));
        (1..=3).for_each(|id| site.kill(id));
        site.disks.values().for_each(|disk| disk.lock().executed = 0);
        (1..=3).for_each(|id| site.start(id));
        site.write(1).wait();
        site.check();
        assert!(site.disks.values().all(|disk| disk.lock().executed == 1));
    }
}

/// Node 3 gets a new disk, and so is node 4 at the same address. It has no vote yet when another restarts.
#[test]
fn a_site_gets_over_a_restart_while_a_disk_is_being_replaced() {
    for restarted in [&[1][..], &[2], &[1, 2]] {
        let mut site = Site::of(3);
        site.fill(3, 10, 0);
        site.kill(3);
        site.write(1).wait();
        restarted.iter().for_each(|id| site.kill(*id));
        restarted.iter().for_each(|id| site.start(*id));
        let write = site.write(2).stays_waiting();
        site.addresses.insert(4, "host-3".into());
        site.start(4);
        write.wait();
        site.settle();
        assert_eq!(Vec::from_iter(site.roles(1).into_keys()), [1, 2, 4]);
        site.check();
    }
}

#[test]
fn a_newcomer_does_not_make_up_for_a_majority_that_has_lost_its_disks() {
    let mut site = Site::of(3);
    site.isolate(1);
    site.write(2).wait();
    [2, 3].into_iter().for_each(|id| site.kill(id));
    site.wipe(2);
    site.addresses.insert(4, "host-3".into());
    site.heal();
    [2, 4].into_iter().for_each(|id| site.start(id));
    site.read(1).stays_waiting();
}

/// All go back to Monday, and work goes on. Returns node 3's disk from the Tuesday that has been abandoned.
fn restored_with_a_later_backup(site: &mut Site) -> Backup {
    let back_up_all = |site: &mut Site| {
        (1..=3).for_each(|id| site.kill(id));
        Vec::from_iter((1..=3).map(|id| site.back_up(id)))
    };
    let monday = back_up_all(site);
    // Tuesday has the longer log, and the higher term.
    for _ in 0..3 {
        (1..=3).for_each(|id| site.start(id));
        site.fill(1, 20, 0);
        site.check();
        site.on(3, |client| async move { client.log.shutdown().await }).wait();
        back_up_all(site);
    }
    let tuesday = site.back_up(3);
    site.forget_history();
    (1..=3).for_each(|id| site.restore(id, &monday[id as usize - 1]));
    (1..=3).for_each(|id| site.start(id));
    site.fill(1, 5, 0);
    site.check();
    tuesday
}

#[test]
fn a_disk_from_an_abandoned_history_gives_way_to_the_majority() {
    for restarted in [&[3][..], &[1, 2, 3]] {
        let mut site = Site::of(3);
        let tuesday = restored_with_a_later_backup(&mut site);
        restarted.iter().for_each(|id| site.kill(*id));
        site.restore(3, &tuesday);
        restarted.iter().for_each(|id| site.start(*id));
        site.write(3).wait();
        site.settle();
        site.check();
    }
}

#[test]
fn a_node_stops_once_a_copy_of_its_disk_has_started() {
    for place in [0, 1] {
        let mut site = Site::of(3);
        let id = site.settle()[place];
        site.kill(id);
        let backup = site.back_up(id);
        site.start(id);
        site.settle();
        site.write(id).wait();
        let pause = site.pause(id);
        let (original, runtime) = site.start_copy(id, &backup);
        site.settle();
        site.write(id).wait();
        drop(pause);
        let stopped =
            async { tokio::time::timeout(std::time::Duration::from_secs(90), original.stopped()).await };
        assert_eq!(runtime.block_on(stopped), Ok(Stopped::Fenced));
        site.write(id).wait();
        site.check();
    }
}

#[test]
fn a_disk_from_an_abandoned_history_drops_nothing_until_its_owner_says_so() {
    let mut site = Site::of(3);
    let tuesday = restored_with_a_later_backup(&mut site);
    site.kill(3);
    site.restore(3, &tuesday);
    let own = site.disks[&3].lock().committed.rows.clone();
    site.open(3).unwrap();
    until("it is contradicted", || *site.log(3).contradicted().borrow());
    let write = site.write(3).stays_waiting();
    site.write(1).wait();
    assert_eq!(site.log(3).rivals(), ["host-1", "host-2"]);
    assert!(site.disks[&3].lock().committed.rows.starts_with(&own));
    site.log(3).drop_history();
    write.wait();
    site.check();
}

/// Nodes 1 and 2 are stopped, and have disks from before node 3 joined. That alone has the latest commands.
fn grown_and_partly_restored() -> Site {
    let mut site = Site::of(2);
    let backups = [1, 2].map(|id| back_up(&mut site, id));
    site.start(3);
    site.settle();
    site.fill(3, 5, 0);
    [1, 2].into_iter().for_each(|id| site.kill(id));
    (1..).zip(&backups).for_each(|(id, backup)| site.restore(id, backup));
    site
}

#[test]
fn old_disks_that_know_only_each_other_listen_for_a_later_node() {
    let mut site = grown_and_partly_restored();
    site.isolate(3);
    [1, 2].into_iter().for_each(|id| site.start(id));
    // Toward a machine that was off, attempts come this seldom.
    std::thread::sleep(std::time::Duration::from_secs(1));
    site.heal();
    site.write(1).wait();
    site.check();
}

#[test]
fn a_disk_from_when_a_second_node_was_joining_overrules_nobody() {
    let mut site = Site::of(1);
    site.open(2).unwrap();
    site.write(2).wait();
    site.kill(1);
    let backup = site.back_up(1);
    [1, 3].into_iter().for_each(|id| site.start(id));
    site.settle();
    site.fill(2, 5, 0);
    site.isolate(1);
    site.kill(1);
    site.restore(1, &backup);
    site.write(2).wait();
    // Each start raises its term.
    for start in 1..=3 {
        site.start(1);
        site.on(1, |client| async move { client.log.ready().await }).wait().unwrap();
        if start < 3 {
            site.kill(1);
        }
    }
    site.heal();
    site.on(1, |client| async move { client.log.outdated().await }).wait();
    site.kill(1);
    site.write(3).wait();
    site.check();
}
