//! Many sites wanting the same bytes.

use super::world::*;
use crate::fetch::Recalled;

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
