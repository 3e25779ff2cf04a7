//! Joining, leaving, replacing and recovering.

use hawser_model::NodeId;
use hawser_sitelog::{RecoverError, RecoveryPlan, RemoveError, Role, Stopped};

use crate::site::{Site, until};

fn remove(site: &Site, on: u64, id: u64) -> Result<(), RemoveError> {
    site.on(on, |client| async move { client.log.remove(NodeId(id)).await }).wait()
}

fn plan(site: &Site, on: u64) -> Result<RecoveryPlan, RecoverError> {
    site.on(on, |client| async move { client.log.plan_recovery().await }).wait()
}

fn recover(site: &Site, on: u64, plan: RecoveryPlan) -> Result<(), RecoverError> {
    site.on(on, |client| async move { client.log.recover(&plan).await }).wait()
}

fn stopped(site: &Site, id: u64) -> Stopped {
    site.on(id, |client| async move { client.log.stopped().await }).wait()
}

#[test]
fn the_survivor_of_a_recovery_has_no_vote_but_is_no_newcomer() {
    let mut site = Site::of(3);
    site.open(4).unwrap();
    site.read(4).wait();
    assert_eq!([1, 2, 3, 4].map(|id| site.log(4).is_newcomer(NodeId(id))), [false, false, false, true]);

    (1..=4).for_each(|id| site.kill(id));
    [1, 2].into_iter().for_each(|id| site.open(id).unwrap());
    let recover = |client: crate::site::Client| async move {
        client.log.recover(&client.log.plan_recovery().await?).await
    };
    until("the site is recovered", || {
        site.roles(1).get(&2) != Some(&Role::Down) && site.on(1, recover).wait().is_ok()
    });
    site.read(1).wait();
    assert_eq!(site.log(1).group().borrow().nodes.iter().filter(|node| node.voter).count(), 1);
    assert_eq!([1, 2].map(|id| site.log(1).is_newcomer(NodeId(id))), [false; 2]);
}

#[test]
fn a_newcomer_counts_only_once_it_serves() {
    let mut site = Site::retaining(1, 10_000);
    site.fill(1, 50, 50_000);
    site.open(2).unwrap();
    site.write(2).wait();
    until("it is listed", || site.roles(1).get(&2) == Some(&Role::CatchingUp));
    site.kill(2);
    site.write(1).wait();
    site.kill(1);
    site.start(1);
    site.write(1).wait();
    assert!(site.log(1).group().borrow().is_majority(&[NodeId(1)]));

    site.start(2);
    site.settle();
    assert!(!site.log(1).group().borrow().is_majority(&[NodeId(1)]));
    site.check();
}

#[test]
fn a_newcomer_does_not_execute_a_long_log() {
    let mut site = Site::of(2);
    (0..600).for_each(|_| _ = site.write(1).wait());
    site.start(3);
    site.settle();
    site.check();
    assert!(site.disks[&3].lock().executed < 100);
}

#[test]
fn a_restarted_voter_is_shown_as_catching_up_until_it_serves() {
    let mut site = Site::of(3);
    site.kill(3);
    site.open(3).unwrap();
    site.write(3).wait();
    site.kill(1);
    site.write(3).wait();
    assert_ne!(site.roles(3)[&3], Role::Follower);
    site.start(1);
    site.settle();
}

#[test]
fn a_site_shrinks_to_one_node_and_the_removed_stay_out() {
    let mut site = Site::of(3);
    let [leader, dead, last] = site.settle()[..] else { panic!() };
    assert_eq!(remove(&site, last, 9), Err(RemoveError::Unknown(NodeId(9))));
    site.kill(dead);
    until("it is down", || site.roles(leader)[&dead] == Role::Down);
    assert_eq!(remove(&site, last, leader), Err(RemoveError::Needed(NodeId(leader))));
    remove(&site, last, dead).unwrap();
    remove(&site, leader, leader).unwrap();
    assert_eq!(stopped(&site, leader), Stopped::Removed);
    site.kill(leader);
    site.write(last).wait();
    assert_eq!(remove(&site, last, last), Err(RemoveError::Needed(NodeId(last))));

    site.kill(last);
    site.start(last);
    site.start(dead);
    assert_eq!(stopped(&site, dead), Stopped::Removed);
    site.kill(dead);
    site.check();
}

#[test]
fn a_new_node_at_a_dead_nodes_address_replaces_it() {
    let mut site = Site::of(3);
    site.kill(1);
    site.addresses.insert(4, "host-1".into());
    site.start(4);
    site.settle();
    assert_eq!(site.roles(2).into_keys().collect::<Vec<_>>(), [2, 3, 4]);
    site.check();
}

#[test]
fn a_lost_majority_is_recovered_by_force_and_says_what_it_may_lose() {
    let mut site = Site::of(5);
    assert_eq!(plan(&site, 1), Err(RecoverError::NotNeeded));
    site.isolate(4);
    site.fill(5, 10, 0);
    (1..=3).for_each(|id| site.kill(id));
    site.heal();
    let write = site.write(4);
    let eras = site.disks[&5].lock().eras().len();

    let plan = plan(&site, 4).unwrap();
    assert_eq!(plan.survivors.iter().map(|node| node.member.id.0).collect::<Vec<_>>(), [5, 4]);
    assert!(plan.may_lose && plan.lost.len() == 3 && plan.to_string().contains("MAY BE MISSING"));
    recover(&site, 4, plan).unwrap();
    write.wait();
    site.settle();
    site.check();
    assert!(site.disks[&5].lock().eras()[eras].starts_with("era cold"));

    (1..=3).for_each(|id| site.start(id));
    (1..=3).for_each(|id| assert_eq!(stopped(&site, id), Stopped::Removed));
}

#[test]
fn a_cold_site_waits_for_its_missing_node_until_told_not_to() {
    let mut site = Site::of(3);
    site.fill(1, 10, 0);
    (1..=3).for_each(|id| site.kill(id));
    (1..=2).for_each(|id| site.start(id));
    let write = site.write(1).stays_waiting();
    let plan = plan(&site, 1).unwrap();
    assert!(!plan.may_lose);

    let mut other = plan.clone();
    other.lost.clear();
    assert_eq!(recover(&site, 1, other), Err(RecoverError::PlanChanged));
    recover(&site, 1, plan).unwrap();
    write.wait();
    site.settle();
    site.check();
}

#[test]
fn a_majority_of_empty_disks_needs_a_recovery() {
    let mut site = Site::of(3);
    site.fill(1, 10, 0);
    for id in 2..=3 {
        site.kill(id);
        site.wipe(id);
    }
    (2..=3).for_each(|id| site.start(id));
    let read = site.read(2).stays_waiting();
    let plan = plan(&site, 2).unwrap();
    assert!(plan.may_lose && plan.lost.is_empty());
    recover(&site, 2, plan).unwrap();
    read.wait();
    site.settle();
    site.check();
}

#[test]
fn a_node_that_the_survivor_had_never_heard_of_is_removed_too() {
    let mut site = Site::of(3);
    site.kill(1);
    site.start(4);
    site.settle();
    (2..=4).for_each(|id| site.kill(id));
    site.start(1);
    recover(&site, 1, plan(&site, 1).unwrap()).unwrap();
    site.write(1).wait();
    site.kill(1);
    site.start(1);
    site.write(1).wait();

    site.start(4);
    assert_eq!(stopped(&site, 4), Stopped::Removed);
    site.kill(4);
    site.write(1).wait();
    site.check();
}

#[test]
fn each_step_from_one_voter_to_two_begins_a_later_founding() {
    let mut site = Site::of(1);
    for (old, new) in [(1, 2), (2, 3)] {
        let alone = site.log(old).founding();
        site.start(new);
        site.settle();
        remove(&site, new, old).unwrap();
        site.kill(old);
        assert!(site.log(new).founding() > alone.after_reset());
    }
}
