//! A site that is upgraded while one of its nodes is down.

use hawser_sitelog::testing::rewrite_as_commands;

use crate::ledger::commands_of;
use crate::site::{Site, until};

/// How many commands node 3 executes of the 20 that it missed, once all nodes have started again.
fn executed_on_return(is_upgraded: bool) -> usize {
    let mut site = Site::of(3);
    site.disks.values().for_each(|disk| disk.lock().takes_checkpoints = true);
    site.settle();
    site.kill(3);
    site.fill(1, 20, 10);
    [1, 2].into_iter().for_each(|id| _ = site.read(id).wait());
    until("all that is on disk", || [1, 2].iter().all(|id| site.disks[id].lock().is_durable()));
    [1, 2].into_iter().for_each(|id| site.kill(id));
    if is_upgraded {
        (1..=3).for_each(|id| rewrite_as_commands(&site.dir(id), commands_of).unwrap());
    }
    site.disks[&3].lock().executed = 0;
    (1..=3).for_each(|id| site.start(id));
    site.read(3).wait();
    let executed = site.disks[&3].lock().executed;
    site.check();
    executed
}

#[test]
fn a_node_does_not_execute_what_an_earlier_release_has_applied() {
    assert_eq!(executed_on_return(true), 0);
}

#[test]
fn an_ordinary_restart_keeps_the_log_for_it() {
    assert!(executed_on_return(false) >= 20);
}

#[test]
fn nor_does_one_whose_own_log_has_it_after_a_power_cut() {
    let mut site = Site::of(3);
    site.disks[&2].lock().takes_checkpoints = true;
    site.fill(1, 20, 10);
    site.check();
    until("one node has all that on disk", || site.disks[&2].lock().is_durable());
    for id in 1..=3 {
        site.kill(id);
        rewrite_as_commands(&site.dir(id), commands_of).unwrap();
        site.disks[&id].lock().executed = 0;
    }
    (1..=3).for_each(|id| site.start(id));
    site.check();
    assert!(site.disks.values().all(|disk| disk.lock().executed == 0));
}

#[test]
fn commands_that_no_node_had_applied_are_executed_by_all() {
    for nodes in [1, 3] {
        let mut site = Site::of(nodes);
        site.fill(1, 20, 10);
        (1..=nodes).for_each(|id| site.kill(id));
        (1..=nodes).for_each(|id| rewrite_as_commands(&site.dir(id), commands_of).unwrap());
        for _ in 0..2 {
            (1..=nodes).for_each(|id| site.start(id));
            site.write(1).wait();
            site.check();
            (1..=nodes).for_each(|id| site.kill(id));
        }
    }
}

#[test]
fn the_furthest_node_takes_the_others_rows_if_they_have_upgraded_without_it() {
    let mut site = Site::of(3);
    for id in 1..=3 {
        site.on(id, |client| async move { client.log.trust_disk(true).await }).wait().unwrap();
    }
    site.disks[&3].lock().takes_checkpoints = true;
    site.fill(3, 20, 10);
    until("one node has all that on disk", || site.disks[&3].lock().is_durable());
    (1..=3).for_each(|id| site.kill(id));
    (1..=3).for_each(|id| rewrite_as_commands(&site.dir(id), commands_of).unwrap());
    (1..=2).for_each(|id| site.start(id));
    site.write(1).wait();
    site.disks[&3].lock().imports = 0;
    site.start(3);
    site.check();
    assert!(site.disks[&3].lock().imports > 0);
}
