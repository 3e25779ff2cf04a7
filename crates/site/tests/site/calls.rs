//! Calls, fresh views, and the leader's duties.

use futures_util::future::join_all;
use hawser_model::AttrChange;
use hawser_site::testing::{Group, until};
use hawser_site::{Change, Family, Lock, Mode};
use hawser_tree::Event;

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restart_keeps_the_tree_and_draws_a_new_origin() {
    let mut group = Group::start(1).await;
    let made = create(&group.site(0), "a", Content::EMPTY).await.unwrap();
    assert!(group.site(0).claim([1; 16]).await);
    let origin = group.site(0).view().log().origin();

    group.restart(0).await;
    let site = group.site(0);
    assert_eq!(soon(lookup(&site, "a")).await.unwrap().ino, made.ino);
    assert_ne!(site.view().log().origin(), origin);
    assert!(!site.claim([1; 16]).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_returned_on_one_node_is_in_a_fresh_view_on_the_others() {
    let group = Group::start(3).await;
    for round in 0..150 {
        let name = round.to_string();
        create(&group.site(round % 3), &name, Content::EMPTY).await.unwrap();
        for seen in join_all(group.all().map(async |node| lookup(&group.site(node), &name).await)).await {
            seen.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_racing_creates_one_wins_and_every_node_hears_whose_it_was() {
    let group = Group::start(3).await;
    let mut changes = group.site(2).changes();
    let race = group.all().map(async |node| create(&group.site(node), "a", Content::EMPTY).await);
    let results = join_all(race).await;
    assert_eq!(results.iter().filter(|result| **result == Err(CallError::Exists)).count(), 2);

    let winner = group.site(results.iter().position(Result::is_ok).unwrap()).node();
    let event = (Some(winner), Event::Name(at("a")));
    while !matches!(soon(changes.next()).await, Change::Applied(applied) if applied.events.contains(&event)) {
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn without_a_majority_calls_wait_and_then_take_effect_once() {
    let mut group = Group::start(3).await;
    let leader = group.leader().await;
    let (site, others) = (group.site(leader), [(leader + 1) % 3, (leader + 2) % 3]);
    for node in others {
        group.stop(node).await;
    }
    let mut creating = Box::pin(create(&site, "a", Content::EMPTY));
    assert_waits("a call", &mut creating).await;
    until("no view is fresh", async || {
        tokio::time::timeout(Duration::from_secs(1), site.fresh()).await.is_err()
    })
    .await;

    for node in others {
        group.restart(node).await;
    }
    soon(creating).await.unwrap();
    soon(lookup(&group.site(others[0]), "a")).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_leader_seals_the_drafts_that_fall_due() {
    let mut group = Group::start(3).await;
    let leader = group.leader().await;
    let site = group.site((leader + 1) % 3);
    create(&site, "a", Content::EMPTY).await.unwrap();
    site.execute(hawser_replica::Command::Seal).await.unwrap();
    group.stop(leader).await;

    soon(site.call(0, Call::Unlink(at("a"), None))).await.unwrap();
    assert_eq!(site.view().tree().drafts().len(), 1);
    until("the draft is sealed", async || site.view().tree().drafts().is_empty()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_fleet_is_told_every_address() {
    let group = Group::start(3).await;
    let site = group.site(0);
    let mut addresses: Vec<_> = group.all().map(|node| group.net(node).local_addr().to_string()).collect();
    addresses.sort();
    until("all are published", async || site.view().tree().members()[0].addresses == addresses).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_rows_are_made_again() {
    let mut group = Group::start(3).await;
    create(&group.site(0), "a", Content::EMPTY).await.unwrap();
    group.stop(2).await;
    std::fs::write(group.dir(2).join("rows/current"), "rubbish").unwrap();
    group.restart(2).await;
    soon(lookup(&group.site(2), "a")).await.unwrap();
}

#[cfg(debug_assertions)]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bug_that_one_call_of_a_crowd_meets_costs_none_of_the_others() {
    let group = Group::start(1).await;
    let site = group.site(0);
    std::fs::write(group.dir(0).join("planted"), "panic shown").unwrap();
    let names = Vec::from_iter((0..60).map(|it| if it == 40 { "poison".to_owned() } else { it.to_string() }));
    let made =
        futures_util::future::join_all(names.iter().map(|name| create(&site, name, Content::EMPTY))).await;
    for (name, made) in names.iter().zip(made) {
        assert_eq!(made.err(), (name == "poison").then_some(hawser_tree::CallError::Poison), "{name}");
        assert_eq!(lookup(&site, name).await.is_ok(), name != "poison");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_the_log_has_left_behind_is_sent_all_rows_with_the_locks() {
    let group = Group::start(3).await;
    let leader = group.leader().await;
    let (node, site) = ((leader + 1) % 3, group.site(leader));
    let (behind, file) = (group.site(node), create(&site, "a", Content::EMPTY).await.unwrap().ino);
    let lock = Lock {
        file,
        place: None,
        family: Family::Flock,
        owner: 1,
        pid: 1,
        uid: 0,
        range: 0..=0,
        mode: Mode::Exclusive,
    };
    let mut changes = behind.changes();

    group.deafen(node, true);
    site.lock(lock.clone()).await;
    let mut ballast = Vec::new();
    for number in 0..32 {
        ballast.push(create(&site, &number.to_string(), Content::EMPTY).await.unwrap().ino);
    }
    let log_has_its_start = || group.dir(leader).join("log/000000000001.log").exists();
    assert!(log_has_its_start());
    until("the leader has purged its log", async || {
        for &ino in &ballast {
            // The log is compressed, so only random bytes fill it.
            let value = Some(rand::random_iter().take(60_000).collect());
            let changes = vec![AttrChange::Xattr { name: b"user.a".to_vec(), value }];
            site.call(0, Call::SetAttrs { ino, changes, atime: None }).await.unwrap();
        }
        !log_has_its_start()
    })
    .await;
    create(&site, "b", Content::EMPTY).await.unwrap();
    group.deafen(node, false);

    while !matches!(soon(changes.next()).await, Change::Missed) {}
    soon(lookup(&behind, "b")).await.unwrap();
    assert!(soon(behind.try_lock(lock)).await.is_err());
    assert_eq!(
        behind.confirmed().await.tree().totals().digest,
        site.confirmed().await.tree().totals().digest
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removal_by_way_of_a_backups_name_does_not_pass_for_roots() {
    let (group, [alice, carol]) = (Group::start(1).await, [7001, 7003]);
    let site = group.site(0);
    let drawing = bytes::write(&site, 100_000).0;
    site.call(alice, creation("log.bak", drawing.content)).await.unwrap();
    bytes::save(&site, "log", 100_000).await;
    let is_quiet = async || !site.fresh().await.tree().needs_ticks();
    hawser_site::testing::until("neither is new", is_quiet).await;

    let (from, to, mode) = (at("log"), at("log.bak"), hawser_tree::RenameMode::Replace);
    site.call(carol, Call::Rename { from, to, mode, basis: None, remover: None, just_closed: false })
        .await
        .unwrap();
    site.call(0, Call::Unlink(at("log.bak"), Default::default())).await.unwrap();
    hawser_site::testing::until("both are deleted", is_quiet).await;
    let view = site.fresh().await;
    let past = view.tree().holdings(None).flat_map(|it| it.past).find(|it| it.content == drawing.content);
    assert_eq!(past.unwrap().deleter, Some(carol));
}
