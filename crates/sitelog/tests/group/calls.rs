//! Submitting and reading, with nodes that are killed, frozen and cut off.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::join_all;
use hawser_sitelog::{Handling, MAX_COMMAND_BYTES, Role, Stopped, SubmitError};

use crate::site::{Site, until};

#[test]
fn a_group_of_one_replays_what_its_machine_forgot() {
    let mut site = Site::of(1);
    for _ in 0..3 {
        site.fill(1, 20, 0);
        site.kill(1);
        site.start(1);
        site.check();
    }
    let eras = site.disks[&1].lock().eras();
    assert!(eras.len() == 4 && eras.iter().all(|era| era.starts_with("era cold")), "{eras:?}");
}

#[test]
fn commands_are_batched_and_keep_their_order() {
    let site = Site::of(3);
    let follower = site.settle()[1];
    let before = site.log(follower).applied().borrow().0;
    let places = site.on(follower, |client| async move {
        tokio::task::unconstrained(join_all((0..3000).map(|_| client.write(0)))).await
    });
    assert!(places.wait().is_sorted());
    assert!(site.log(follower).applied().borrow().0 - before < 300);
    site.check();
}

#[test]
fn the_largest_command_passes_and_a_larger_one_is_refused() {
    let site = Site::of(3);
    let submit = |bytes| {
        site.on(2, |client| async move { client.log.submit(vec![7; bytes].into(), Handling::Ordinary).await })
            .wait()
    };
    submit(MAX_COMMAND_BYTES).unwrap();
    assert_eq!(submit(MAX_COMMAND_BYTES + 1), Err(SubmitError::TooLarge(MAX_COMMAND_BYTES + 1)));
    site.check();
}

#[test]
fn a_new_leader_begins_a_warm_era() {
    let mut site = Site::of(3);
    let [leader, follower, _] = site.settle()[..] else { panic!() };
    let before = site.disks[&follower].lock().eras().len();
    site.kill(leader);
    site.write(follower).wait();
    until("the dead node is shown as down", || site.roles(follower)[&leader] == Role::Down);
    site.start(leader);
    site.check();
    let eras = site.disks[&follower].lock().eras().split_off(before);
    assert!(!eras.is_empty() && eras.iter().all(|era| era.starts_with("era warm")), "{eras:?}");
}

#[test]
fn without_a_majority_calls_wait_and_dropped_ones_do_no_harm() {
    let site = Site::of(3);
    let [leader, follower, _] = site.settle()[..] else { panic!() };
    site.isolate(leader);
    site.write(follower).wait();
    site.on(leader, |client| async move {
        for _ in 0..5 {
            tokio::time::timeout(Duration::from_millis(20), client.write(0)).await.unwrap_err();
            tokio::time::timeout(Duration::from_millis(20), client.read()).await.unwrap_err();
        }
    })
    .wait();
    let (write, read) = (site.write(leader), site.read(leader).stays_waiting());
    until("the leader knows that it is cut off", || site.log(leader).group().borrow().leader.is_none());
    site.heal();
    write.wait();
    read.wait();
    site.check();
}

#[test]
fn a_leader_that_was_frozen_answers_nothing_stale() {
    let site = Site::of(3);
    let [leader, follower, _] = site.settle()[..] else { panic!() };
    let frozen = site.pause(leader);
    let place = site.write(follower).wait();
    site.isolate(leader);
    let read = site.read(leader);
    drop(frozen);
    let read = read.stays_waiting();
    site.heal();
    assert!(read.wait() > place);
}

#[test]
fn a_leader_that_can_send_but_not_hear_is_replaced() {
    let site = Site::of(3);
    let [leader, a, b] = site.settle()[..] else { panic!() };
    site.network.lock().cuts.extend([(a, leader), (b, leader)]);
    site.write(a).wait();
    site.heal();
    site.check();
}

#[test]
fn a_follower_that_is_cut_off_raises_no_term() {
    let site = Site::of(3);
    let follower = site.settle()[1];
    site.isolate(follower);
    let term = site.log(follower).group().borrow().term;
    site.read(follower).stays_waiting();
    assert_eq!(site.log(follower).group().borrow().term, term);
}

#[test]
fn a_reply_survives_in_a_snapshot() {
    let site = Site::retaining(3, 10_000);
    let [leader, deaf, other] = site.settle()[..] else { panic!() };
    site.network.lock().cuts.extend([(leader, deaf), (other, deaf)]);
    let rows = site.read(leader).wait();
    let write = site.write(deaf);
    until("the others have applied it", || site.read(leader).wait() > rows);
    site.fill(leader, 40, 50_000);
    let write = write.stays_waiting();
    site.heal();
    write.wait();
    assert!(site.disks[&deaf].lock().imports > 0);
    site.check();
}

#[test]
fn a_node_that_has_missed_forty_times_the_usual_log_is_spared_a_large_snapshot() {
    let site = Site::retaining(3, 50_000);
    let [leader, away, _] = site.settle()[..] else { panic!() };
    (1..=3).for_each(|id| site.log(id).note_snapshot_cost(u64::MAX));
    site.isolate(away);
    site.fill(leader, 40, 50_000);
    // Time for a purge. A busy machine can only make this pass when it should not.
    std::thread::sleep(std::time::Duration::from_secs(1));
    site.heal();
    site.check();
    let has_room = hawser_reserve::is_far_from_full(&site.dir(leader));
    assert!(site.disks[&away].lock().imports == 0 || !has_room);
}

#[test]
fn the_leadership_can_be_handed_over() {
    let site = Site::of(3);
    let [leader, follower, heir] = site.settle()[..] else { panic!() };
    let hand_over =
        |on| site.on(on, |client| async move { client.log.hand_over_to(hawser_model::NodeId(heir)).await });
    assert!(!hand_over(follower).wait() && hand_over(leader).wait());
    until("the heir leads", || site.roles(follower)[&heir] == Role::Leader);
}

#[test]
fn a_leader_whose_disk_hangs_hands_over() {
    let site = Site::of(3);
    let [leader, a, b] = site.settle()[..] else { panic!() };
    let hung = site.disks[&leader].lock();
    site.write(a).wait();
    until("it is shown as stuck", || site.roles(a)[&leader] == Role::CatchingUp);
    site.write(b).wait();
    drop(hung);
    site.settle();
    site.check();
}

#[test]
fn a_node_that_is_cut_from_the_leader_alone_is_served() {
    let site = Site::of(3);
    let [leader, cut, between] = site.settle()[..] else { panic!() };
    site.part(&[leader], &[cut]);
    site.write(cut).wait();
    site.check();
    until("the node that reaches both leads", || site.roles(cut)[&between] == Role::Leader);
}

#[test]
fn a_node_that_can_answer_the_leader_but_not_call_it_is_served() {
    let site = Site::of(5);
    let [leader, mute, ..] = site.settle()[..] else { panic!() };
    site.network.lock().refusals.insert((mute, leader));
    site.write(mute).wait();
    site.check();
}

#[test]
fn shutting_down_ends_waiting_calls() {
    let site = Site::of(3);
    let [leader, follower, _] = site.settle()[..] else { panic!() };
    site.on(leader, |client| async move { client.log.shutdown().await }).wait();
    site.write(follower).wait();
    site.isolate(follower);
    let write =
        site.on(follower, |client| async move { client.log.submit("late".into(), Handling::Ordinary).await });
    site.on(follower, |client| async move { client.log.shutdown().await }).wait();
    assert_eq!(write.wait(), Err(SubmitError::Stopped(Stopped::ShutDown)));
}

#[test]
fn nonsense_from_a_peer_changes_nothing() {
    let site = Site::of(1);
    site.on(1, |client| async move {
        for length in 0..2000 {
            let request: Vec<u8> =
                [1, 200].into_iter().chain((0..length % 50).map(|_| rand::random())).collect();
            client.log.handle(hawser_model::NodeId(9), request.into()).await;
        }
    })
    .wait();
    site.write(1).wait();
    site.check();
}

#[test]
fn a_node_that_returns_executes_nothing_that_it_has_missed() {
    let mut site = Site::of(3);
    site.kill(3);
    site.fill(1, 20, 0);
    site.start(3);
    site.check();
    assert_eq!(site.disks[&3].lock().worked_out.load(SeqCst), 0);
}

#[test]
fn what_a_deposed_leader_has_executed_ahead_is_never_shown() {
    let site = Site::of(3);
    let [leader, follower, _] = site.settle()[..] else { panic!() };
    site.isolate(leader);
    // Its outcome takes several entries.
    let write = site.on(leader, |client| async move { client.write(3 << 20).await });
    let place = site.write(follower).wait();
    let write = write.stays_waiting();
    assert_eq!(site.disks[&leader].lock().executed, 0);
    site.heal();
    assert!(write.wait() > place);
    site.check();
}

#[test]
fn long_outcomes_are_whole_or_void_whenever_their_leader_dies() {
    let mut site = Site::of(3);
    for _ in 0..4 {
        let [leader, follower, _] = site.settle()[..] else { panic!() };
        let before = site.disks[&leader].lock().worked_out.load(SeqCst);
        let acknowledged = site.acknowledged();
        let write = site.on(follower, |client| async move { client.write(4_000_000).await });
        until("it is on its way", || {
            site.disks[&leader].lock().worked_out.load(SeqCst) > before || site.acknowledged() > acknowledged
        });
        site.kill(leader);
        write.wait();
        site.start(leader);
    }
    site.check();
}
