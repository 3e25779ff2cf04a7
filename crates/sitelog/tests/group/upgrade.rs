//! A site that is upgraded while one of its nodes is down.

use std::fs;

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
        (1..=3).for_each(|id| fs::remove_file(site.dir(id).join("commands-2")).unwrap());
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
