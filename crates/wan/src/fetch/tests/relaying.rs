//! Many sites wanting the same bytes.

use std::time::Duration;

use super::world::*;
use crate::fetch::Recalled;
use crate::fetch::message::{Answer, Request, Ticket};
use crate::fetch::queue::{Pending, Search};
use crate::hubs::{Plan, Standing};

const SIZE: usize = 20 * MIB;

fn fleet() -> World {
    let mut world = World::unlinked(8, None);
    world.connect_all();
    world
}

#[test]
fn a_large_file_leaves_and_enters_each_site_once_and_is_pipelined() {
    let mut world = fleet();
    world.save_for_all(1, &noise(1, SIZE));
    // Crossing one link takes 20 steps, and each further site adds a step or two.
    world.finish_within(20 + 2 * 8);
    for site in &world.sites {
        assert!(site.sent_bytes.max(site.received_bytes) < SIZE + SIZE / 100);
    }
}

#[test]
fn a_relay_that_dies_costs_only_time() {
    for dead in [PRIMARY, 4] {
        let mut world = fleet();
        world.save_for_all(1, &noise(1, SIZE));
        world.run(15);
        (0..8).filter(|&site| site != dead).for_each(|site| world.cut(dead, site));
        world.sites[dead].tree.0.clear();
        world.finish_within(30);
        let lost_with_it = world.sites[dead].received_bytes - world.sites[dead].sent_bytes;
        assert!(world.sites[AUTHOR].sent_bytes < SIZE + lost_with_it + SIZE / 100);
    }
}

#[test]
fn the_chain_survives_an_author_whose_link_flaps() {
    let mut world = fleet();
    world.save_for_all(1, &noise(1, SIZE));
    for _ in 0..2 {
        world.run(10);
        (0..8).filter(|&site| site != AUTHOR).for_each(|site| world.cut(AUTHOR, site));
        world.run(40);
        (0..8).filter(|&site| site != AUTHOR).for_each(|site| world.connect(AUTHOR, site));
    }
    world.finish_within(30);
    assert!(world.sites[AUTHOR].sent_bytes < SIZE + 2 * MIB);
}

#[test]
fn an_office_does_not_fetch_through_a_vessel() {
    let mut world = World::unlinked(5, None);
    world.sites[HERE].round_trip_ms = 600;
    world.connect_all();
    world.save_for_all(1, &noise(1, SIZE));
    world.finish_within(60);
    assert!(world.sites[HERE].sent_bytes < 1000);
}

#[test]
fn a_site_out_of_the_authors_reach_gets_the_file_while_it_is_still_coming() {
    let mut world = World::unlinked(3, None);
    world.connect(AUTHOR, PRIMARY);
    world.connect(PRIMARY, HERE);
    world.save_for_all(1, &noise(1, SIZE));
    world.finish_within(26);
}

#[test]
fn a_backlog_of_small_files_leaves_a_slow_site_about_once() {
    let mut world = fleet();
    world.sites[AUTHOR].rate_bytes = MIB / 4;
    world.sites[PRIMARY].rate_bytes = 8 * MIB;
    (1..=2000).for_each(|file| world.save_for_all(file, &noise(file, 4000)));
    world.finish_within(60);
    assert!(world.sites[AUTHOR].sent_bytes < 2000 * 4000 * 5 / 4);
}

#[test]
fn vessels_are_not_sent_to_each_other_for_an_offices_small_files() {
    let mut world = World::unlinked(6, None);
    world.sites[HERE..].iter_mut().for_each(|vessel| vessel.round_trip_ms = 600);
    world.connect(AUTHOR, PRIMARY);
    (HERE..6).for_each(|a| (AUTHOR..a).for_each(|b| world.connect(a, b)));
    for file in 1..=1000 {
        let content = world.store(AUTHOR, &noise(file, 4000));
        (HERE..6).for_each(|vessel| _ = world.announce(vessel, file, content));
    }
    world.finish_within(30);
    assert!(world.sites[HERE..].iter().all(|vessel| vessel.sent_bytes == 0));
}

fn fleet_with_a_vessel(vessel: usize) -> World {
    let mut world = World::unlinked(8, None);
    world.sites[vessel].round_trip_ms = 600;
    world.sites[vessel].rate_bytes = MIB / 4;
    world.connect_all();
    world.run(1);
    world
}

#[test]
fn a_hub_fetches_for_a_site_that_heard_of_the_file_before_it() {
    let mut world = fleet_with_a_vessel(AUTHOR);
    let content = world.store(AUTHOR, &noise(1, 100_000));
    let wanted = world.announce(HERE, 1, content);
    world.run(2);
    for site in [PRIMARY, 3, 4, 5, 6, 7] {
        // Its tree has the entry, and its puller has not been told.
        world.sites[site].tree.0.insert(object(1), wanted);
    }
    world.run(12);
    assert_eq!(world.sites[HERE].landed, [wanted]);
    assert!(world.sites[AUTHOR].sent_bytes < 101_000);
}

#[test]
fn a_hub_that_hears_late_is_asked_again_before_all_other_offices_have_been() {
    const SITES: usize = 30;
    for is_backlog in [false, true] {
        let mut world = World::unlinked(SITES, None);
        world.sites[AUTHOR].round_trip_ms = 600;
        world.connect_all();
        world.run(2);
        let hub = world.hub_of(AUTHOR).unwrap();
        (0..SITES).filter(|&site| site != hub).for_each(|site| world.cut(AUTHOR, site));
        world.run(2);
        world.save_for_all(1, b"note");
        if is_backlog {
            world.draw_horizon();
        }
        let late = std::mem::take(&mut world.sites[hub].tree);
        world.run(6);
        world.sites[hub].tree = late;
        world.sites[hub].puller.handle_changed(object(1));
        world.finish_within(20);
    }
}

#[test]
fn a_search_for_what_nobody_has_asks_everybody_and_ends() {
    let mut world = World::unlinked(16, None);
    let peers = || (0..16).filter(|site| ![HERE, AUTHOR].contains(site));
    peers().for_each(|peer| world.connect(HERE, peer));
    world.run(1);
    world.save(1, b"at sea for good");
    let (now, Site { puller, tree, .. }) = (world.now, &mut world.sites[HERE]);
    let mut tickets = [Ticket(0); 16];
    for _ in 0..20 {
        for (peer, _) in puller.poll(now, tree).requests {
            puller.handle_answer(now, peer, tickets[peer.0 as usize].take(), Answer::Lack);
        }
    }
    assert!(puller.poll(now, tree).requests.is_empty());
    assert!(peers().all(|peer| tickets[peer] != Ticket(0)));
}

#[test]
fn a_version_that_the_hub_has_passed_over_is_not_drawn_from_the_vessel() {
    let mut world = fleet_with_a_vessel(AUTHOR);
    world.announce(HERE, 1, world.store(AUTHOR, &noise(1, 100_000)));
    world.run(1);
    world.save_for_all(1, &noise(2, 100_000));
    world.finish_within(30);
    assert!(world.sites[AUTHOR].sent_bytes < 101_000);
}

#[test]
fn an_old_version_is_sought_over_links_that_the_vessel_has_done_without() {
    let mut world = fleet_with_a_vessel(HERE);
    (3..8).for_each(|office| world.cut(HERE, office));
    let content = world.store(7, b"hull");
    world.run(1);
    for step in 0.. {
        let now = world.now;
        match world.sites[HERE].puller.handle_recall(now, content) {
            Recalled::Here => break,
            recalled => assert!(matches!(recalled, Recalled::Coming { .. }) && step < 20),
        }
        if world.sites[HERE].puller.is_seeking() {
            world.connect(HERE, 7);
        }
        world.step();
    }
}

#[test]
fn each_loss_is_sought_over_links_that_the_vessel_has_done_without() {
    let mut world = fleet_with_a_vessel(HERE);
    for bytes in [b"hull", b"keel"] {
        (3..8).for_each(|office| world.cut(HERE, office));
        let content = world.store(7, bytes);
        world.run(60);
        world.sites[HERE].store.note_loss(content.into());
        world.sites[HERE].puller.handle_damage();
        for _ in 0..20 {
            if world.sites[HERE].puller.is_seeking() {
                world.connect(HERE, 7);
                world.run(2);
            }
            world.step();
        }
        assert_eq!(world.sites[HERE].store.read(content, 0, 4).unwrap(), bytes);
    }
}

#[test]
fn the_same_bytes_from_two_authors_keep_nobody_waiting_who_could_be_waited_for() {
    let mut world = fleet();
    world.run(1);
    for at in 1..8 {
        let authors = || (0..8).filter(move |author| *author != at);
        for (file, author) in (2..).zip(authors().flat_map(|a| authors().flat_map(move |b| [a, b]))) {
            world.announce(at, file, world.store(PRIMARY, &noise(file / 2, 33_000)));
            world.sites[at].tree.0.entry(object(file)).and_modify(|it| it.author = id(author));
        }
        // A peer that asks with the very rank of this site's own ask may be the one that it is waiting for.
        let (site, mut count) = (&mut world.sites[at], 0);
        for (peer, request) in site.puller.poll(world.now, &site.tree).requests {
            let Request::Blobs(class, asks) = request else { continue };
            for ask in asks.into_iter().filter(|ask| ask.relayed.is_some()) {
                let pending = Pending { ticket: Ticket(0), class, ask, search: Search::NotBegun };
                site.puller.handle_unmet(world.now, peer, pending);
                count += 1;
            }
        }
        assert!(count > 0);
        assert_eq!(site.puller.poll(world.now, &site.tree).returned.len(), count);
    }
}

#[test]
fn an_ask_that_is_left_from_an_earlier_plan_keeps_nobody_waiting_who_could_be_waited_for() {
    let mut world = World::unlinked(3, None);
    world.connect(HERE, PRIMARY);
    (1..3).for_each(|file| _ = world.save(file, &noise(file, 1000)));
    world.draw_horizon();
    let plan = |is_slow: bool| Plan {
        me: id(HERE),
        primary: id(PRIMARY),
        own: Standing { is_slow, hub: is_slow.then_some(id(PRIMARY)), ..Standing::default() }.into(),
        peers: [(id(PRIMARY), Standing { wards: [id(AUTHOR)].into(), ..Standing::default() }.into())].into(),
        spares_links: false,
    };
    let (Site { puller, tree, .. }, later) = (&mut world.sites[HERE], Duration::from_secs(40));
    puller.handle_plan(plan(true));
    let Some((_, Request::Blobs(class, mut asks))) = puller.poll(Duration::ZERO, tree).requests.pop() else {
        panic!()
    };
    // Its hub is silent for so long that it gives up, and begins again as an office.
    puller.poll(later, tree);
    puller.handle_plan(plan(false));
    puller.handle_answer(later, id(PRIMARY), Ticket(0), Answer::Lack);
    assert!(!puller.poll(later, tree).requests.is_empty());
    let ask = asks.remove(1);
    puller.handle_unmet(
        later,
        id(PRIMARY),
        Pending { ticket: Ticket(0), class, ask, search: Search::NotBegun },
    );
    assert_eq!(puller.poll(later, tree).returned.len(), 1);
}

#[test]
fn a_source_that_only_ever_promises_a_small_file_is_passed_over() {
    let mut world = World::unlinked(4, None);
    [PRIMARY, 3].into_iter().for_each(|site| world.connect(HERE, site));
    world.save(1, b"hull");
    let Site { puller, tree, .. } = &mut world.sites[HERE];
    let mut asked = Vec::new();
    for now in (0..90).map(Duration::from_secs) {
        puller.handle_coming(now, id(PRIMARY));
        let requests = puller.poll(now, tree).requests.into_iter();
        asked.extend(requests.filter(|(_, it)| matches!(it, Request::Blobs(..))).map(|(site, _)| site));
    }
    assert_eq!(asked, [id(PRIMARY), id(3)]);
}

#[test]
fn an_office_that_lacked_a_file_is_asked_again_once_it_is_the_authors_hub() {
    const OLD_HUB: usize = 3;
    let mut world = World::unlinked(4, None);
    [PRIMARY, OLD_HUB].into_iter().for_each(|peer| world.connect(HERE, peer));
    world.save(1, &noise(1, 2 * MIB));
    let plan = |peers: &[(usize, Standing)]| Plan {
        me: id(HERE),
        primary: id(PRIMARY),
        peers: peers.iter().map(|(site, standing)| (id(*site), standing.clone().into())).collect(),
        ..Plan::default()
    };
    let (now, Site { puller, tree, .. }) = (world.now, &mut world.sites[HERE]);
    let asked = |puller: &mut crate::fetch::puller::Puller| {
        let requests = puller.poll(now, tree).requests.into_iter();
        Vec::from_iter(requests.filter_map(|(to, it)| matches!(it, Request::Blobs(..)).then_some(to)))
    };
    puller.handle_plan(plan(&[(PRIMARY, Standing::default())]));
    assert_eq!(asked(puller), [id(PRIMARY)]);
    puller.handle_answer(now, id(PRIMARY), Ticket(0), Answer::Lack);
    assert_eq!(asked(puller), [id(OLD_HUB)]);

    puller.handle_connected(id(AUTHOR));
    puller.handle_plan(plan(&[
        (PRIMARY, Standing { wards: [id(AUTHOR)].into(), ..Standing::default() }),
        (AUTHOR, Standing { is_slow: true, hub: Some(id(PRIMARY)), ..Standing::default() }),
    ]));
    puller.handle_disconnected(id(OLD_HUB));
    assert_eq!(asked(puller), [id(PRIMARY)]);
}

#[test]
fn an_office_that_becomes_the_authors_hub_asks_the_author_even_for_a_small_file() {
    let mut world = World::unlinked(3, None);
    [PRIMARY, AUTHOR].into_iter().for_each(|peer| world.connect(HERE, peer));
    world.save(1, &noise(1, 10_000));
    let plan = |hub: usize| {
        let office = |site: usize| Standing {
            wards: (site == hub).then_some(id(AUTHOR)).into_iter().collect(),
            ..Standing::default()
        };
        let vessel = Standing { is_slow: true, hub: Some(id(hub)), ..Standing::default() };
        Plan {
            me: id(HERE),
            primary: id(PRIMARY),
            own: office(HERE).into(),
            peers: [(id(PRIMARY), office(PRIMARY).into()), (id(AUTHOR), vessel.into())].into(),
            spares_links: false,
        }
    };
    let (now, Site { puller, tree, .. }) = (world.now, &mut world.sites[HERE]);
    for (hub, source) in [(PRIMARY, PRIMARY), (HERE, AUTHOR)] {
        puller.handle_plan(plan(hub));
        let asked = puller.poll(now, tree).requests.pop();
        assert!(matches!(asked, Some((to, Request::Blobs(..))) if to == id(source)), "hub {hub}");
    }
}
