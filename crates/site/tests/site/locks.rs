//! Locks across nodes.

use std::ops::RangeInclusive;

use futures_util::FutureExt;
use hawser_site::testing::{Group, until};
use hawser_site::{Family, Lock, Mode};
use tokio::task::JoinHandle;

use super::*;

const FILE: Ino = Ino(7);
const ALL: RangeInclusive<u64> = 0..=u64::MAX;

/// Always the same owner number: on different nodes those are different owners.
fn posix(range: RangeInclusive<u64>, mode: Mode) -> Lock {
    Lock { file: FILE, place: None, family: Family::Posix, owner: 1, pid: 42, uid: 0, range, mode }
}

fn flock(mode: Mode) -> Lock {
    Lock { family: Family::Flock, ..posix(ALL, mode) }
}

/// Has `lock` waited for, and returns once that has its place in the queue.
async fn queue_for(
    site: &Site,
    lock: Lock,
    then: impl Future<Output = ()> + Send + 'static,
) -> JoinHandle<()> {
    let (before, waiter) = (site.confirmed().await.lock_waiters(FILE), site.clone());
    let task = tokio::spawn(async move {
        waiter.lock(lock).await;
        then.await
    });
    until("it waits", async || site.view().lock_waiters(FILE) > before).await;
    task
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn waiters_on_all_nodes_get_the_lock_in_order() {
    const WAITERS: u64 = 60;
    let group = Group::start(3).await;
    let (first, (got, mut order)) = (group.site(0), tokio::sync::mpsc::unbounded_channel());
    first.lock(flock(Mode::Exclusive)).await;
    for owner in 2..2 + WAITERS {
        let (site, got) = (group.site((owner * owner / 4 % 3) as usize), got.clone());
        queue_for(&site.clone(), Lock { owner, ..flock(Mode::Exclusive) }, async move {
            got.send(owner).unwrap();
            site.unlock(FILE, Family::Flock, owner, ALL).await;
        })
        .await;
    }
    // Whoever unlocks and asks again at once comes last.
    first.unlock(FILE, Family::Flock, 1, ALL).await;
    soon(first.lock(flock(Mode::Exclusive))).await;
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| order.try_recv().ok())), Vec::from_iter(2..2 + WAITERS));
    assert_eq!(first.view().lock_waiters(FILE), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nobody_queues_behind_a_waiter_that_is_blocked_or_wants_other_bytes() {
    let group = Group::start(3).await;
    let [a, b, c] = [0, 1, 2].map(|node| group.site(node));
    a.lock(posix(0..=9, Mode::Shared)).await;
    let writer = queue_for(&b, posix(0..=19, Mode::Exclusive), async {}).await;
    // The holder may need these before it can let go.
    soon(a.lock(posix(10..=19, Mode::Exclusive))).await;
    soon(c.lock(posix(0..=9, Mode::Shared))).await;
    soon(c.lock(posix(20..=29, Mode::Exclusive))).await;
    assert_eq!(c.view().lock_waiters(FILE), 1);
    a.unlock(FILE, Family::Posix, 1, ALL).await;
    c.unlock(FILE, Family::Posix, 1, 0..=9).await;
    soon(writer).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_waiter_that_gives_up_stalls_or_dies_holds_nobody_up() {
    let mut group = Group::start(3).await;
    let [a, b] = [0, 1].map(|node| group.site(node));
    let waiters =
        async |count| until("the queue is as long", async || a.view().lock_waiters(FILE) == count).await;
    a.lock(flock(Mode::Exclusive)).await;
    queue_for(&b, flock(Mode::Exclusive), async {}).await.abort();
    waiters(0).await;

    // Its node is well, and is never given up.
    let mut stalled = Box::pin(b.lock(flock(Mode::Exclusive)));
    tokio::select! {
        () = &mut stalled => panic!("the lock is held"),
        () = waiters(1) => {}
    }
    a.unlock(FILE, Family::Flock, 1, ALL).await;
    soon(a.lock(flock(Mode::Exclusive))).await;
    a.unlock(FILE, Family::Flock, 1, ALL).await;
    soon(stalled).await;

    let _dead = queue_for(&group.site(2), flock(Mode::Exclusive), async {}).await;
    waiters(1).await;
    group.stop(2).await;
    waiters(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ranges_modes_and_families_conflict_as_on_one_machine() {
    let group = Group::start(3).await;
    let [a, b, c] = [0, 1, 2].map(|node| group.site(node));
    a.try_lock(posix(10..=29, Mode::Exclusive)).await.unwrap();
    b.try_lock(posix(30..=39, Mode::Shared)).await.unwrap();
    c.try_lock(posix(35..=50, Mode::Shared)).await.unwrap();
    c.try_lock(flock(Mode::Exclusive)).await.unwrap();
    assert_eq!(b.try_lock(posix(0..=10, Mode::Shared)).await.unwrap_err().range, 10..=29);
    assert_eq!(b.try_lock(posix(30..=39, Mode::Exclusive)).await.unwrap_err().range, 35..=50);

    a.unlock(FILE, Family::Posix, 1, 15..=19).await;
    assert_eq!(c.test_lock(posix(15..=19, Mode::Exclusive)).await, None);
    assert_eq!(
        c.test_lock(posix(15..=20, Mode::Shared)).await,
        Some(Lock { pid: 0, ..posix(20..=29, Mode::Exclusive) })
    );
    assert_eq!(a.test_lock(Lock { owner: 2, ..posix(0..=10, Mode::Shared) }).await.unwrap().pid, 42);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_waiter_gets_the_lock_when_it_is_released_and_two_upgrades_do_not_deadlock() {
    let group = Group::start(3).await;
    let [a, b] = [0, 1].map(|node| group.site(node));
    a.lock(flock(Mode::Shared)).await;
    b.lock(flock(Mode::Shared)).await;
    let mut upgrading = Box::pin(a.lock(flock(Mode::Exclusive)));
    assert_waits("an upgrade", &mut upgrading).await;

    until("a has given up its shared lock", async || b.test_lock(flock(Mode::Exclusive)).await.is_none())
        .await;
    soon(b.lock(flock(Mode::Exclusive))).await;
    assert_waits("an upgrade", &mut upgrading).await;
    b.unlock(FILE, Family::Flock, 1, ALL).await;
    soon(upgrading).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_abandoned_lock_is_undone_and_leaves_what_was_held_before() {
    let group = Group::start(3).await;
    let [a, b] = [0, 1].map(|node| group.site(node));
    a.lock(posix(0..=9, Mode::Shared)).await;
    assert!(a.lock(posix(ALL, Mode::Exclusive)).now_or_never().is_none());

    // An owner's changes go in order, so the undoing is over once this returns.
    a.lock(posix(100..=100, Mode::Shared)).await;
    assert_eq!(b.test_lock(posix(ALL, Mode::Shared)).await, None);
    assert_eq!(b.test_lock(posix(ALL, Mode::Exclusive)).await.unwrap().range, 0..=9);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_or_restarted_node_loses_its_locks_and_open_drafts() {
    let mut group = Group::start(3).await;
    let site = group.site(0);
    for (node, restarts) in [(1, true), (2, false)] {
        let mut call = creation(&node.to_string(), Content::EMPTY);
        let Call::Create { held_by, .. } = &mut call else { unreachable!() };
        *held_by = Some(group.site(node).node());
        group.site(node).call(0, call).await.unwrap();
        group.site(node).lock(flock(Mode::Exclusive)).await;
        assert_eq!(site.fresh().await.tree().drafts().len(), 1);

        group.stop(node).await;
        if restarts {
            group.restart(node).await;
        }
        soon(site.lock(flock(Mode::Exclusive))).await;
        site.unlock(FILE, Family::Flock, 1, ALL).await;
        until("the draft is sealed", async || site.view().tree().drafts().is_empty()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_was_given_up_cannot_write_under_the_lock_that_it_lost() {
    let group = Group::start(3).await;
    let leader = group.leader().await;
    let (node, other) = ((leader + 1) % 3, group.site(leader));
    let site = group.site(node);
    site.lock(posix(0..=0, Mode::Shared)).await;
    let fence = site.fence();
    let create = async |fence, name| {
        site.call_fenced(fence, 0, creation(name, Content::EMPTY), Default::default()).await
    };
    create(fence, "a").await.unwrap().unwrap();
    assert_eq!(site.lost_locks(), []);

    group.deafen(node, true);
    soon(other.lock(posix(ALL, Mode::Exclusive))).await;
    other.unlock(FILE, Family::Posix, 1, ALL).await;
    group.deafen(node, false);

    // Taking more does not make up for it: the program still trusts what it read under the first.
    soon(site.lock(posix(ALL, Mode::Exclusive))).await;
    assert_eq!(create(fence, "b").await, None);
    assert!(site.lost_locks().iter().map(|lost| (lost.file, lost.owner)).eq([(FILE, 1)]));
    site.unlock(FILE, Family::Posix, 1, ALL).await;
    site.lock(posix(ALL, Mode::Exclusive)).await;
    assert_eq!(site.lost_locks(), []);
    create(site.fence(), "b").await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_node_loses_its_locks_however_often_the_leader_changes() {
    let mut group = Group::start(3).await;
    group.site(2).lock(flock(Mode::Exclusive)).await;
    group.stop(2).await;
    let [a, b] = [0, 1].map(|node| group.site(node));
    let trade_places = async {
        loop {
            tokio::time::sleep(std::time::Duration::from_secs(4)).await;
            _ = a.log().hand_over_to(b.node()).await || b.log().hand_over_to(a.node()).await;
        }
    };
    tokio::select! {
        _ = soon(a.lock(flock(Mode::Exclusive))) => {}
        () = trade_places => {}
    }
}
