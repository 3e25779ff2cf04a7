//! One site fetching from others.

use hawser_model::{Content, ContentId};

use super::world::*;
use crate::fetch::message::{Answer, Ticket};
use crate::fetch::puller::Puller;

#[test]
fn many_small_files_take_few_round_trips() {
    let mut world = World::new();
    for file in 0..20_000 {
        world.save(file, &noise(file, 50));
    }
    world.finish_within(5);
    assert_eq!(world.sites[AUTHOR].asks_received, 20_000);
}

#[test]
fn a_large_file_fills_the_link_and_a_small_one_passes_it() {
    let mut world = World::new();
    world.save(1, &noise(1, 30 * MIB));
    world.run(10);
    let small = world.save(2, &noise(2, 20_000));
    world.run(3);
    assert_eq!(world.sites[HERE].landed, [small]);
    world.finish_within(21);
}

#[test]
fn shared_blobs_cross_once() {
    let mut world = World::new();
    let bytes = noise(1, 20 * MIB);
    world.save(1, &bytes);
    world.save(2, &bytes);
    world.save(3, &bytes[MIB..10 * MIB]);
    world.finish_within(30);
    assert!(world.sites[AUTHOR].sent_bytes < 21 * MIB);
}

#[test]
fn what_is_already_here_lands_without_any_link() {
    let mut world = World::new();
    world.cut(HERE, AUTHOR);
    let content = world.sites[HERE].store.save(b"hull").unwrap().content;
    world.announce(HERE, 1, content);
    world.finish_within(1);
}

#[test]
fn a_flapping_link_and_a_new_gateway_keep_their_progress() {
    let mut world = World::new();
    world.save(1, &noise(1, 20 * MIB));
    for flap in 0..4 {
        world.run(5);
        world.cut(HERE, AUTHOR);
        world.run(3);
        if flap == 2 {
            world.sites[HERE].puller = Puller::new(world.sites[HERE].store.clone());
        }
        world.connect(HERE, AUTHOR);
    }
    world.finish_within(10);
    assert!(world.sites[AUTHOR].sent_bytes < 20 * MIB + 50_000);
}

#[test]
fn a_file_saved_faster_than_it_can_be_sent_still_advances_over_a_flapping_link() {
    let mut world = World::new();
    world.connect(HERE, PRIMARY);
    for round in 0..12 {
        world.save(1, &noise(round, 6 * MIB));
        world.run(3);
        world.cut(HERE, AUTHOR);
        world.run(2);
        world.connect(HERE, AUTHOR);
    }
    assert!(
        (3..8).contains(&world.sites[HERE].landed.len()),
        "{} versions landed",
        world.sites[HERE].landed.len()
    );
    world.finish_within(20);
}

#[test]
fn a_version_superseded_or_deleted_before_it_is_sent_is_not_sent() {
    let mut world = World::new();
    world.cut(HERE, AUTHOR);
    let mut last = None;
    for round in 0..5 {
        last = Some(world.save(1, &noise(round, MIB)));
        world.step();
    }
    let deleted = world.save(2, &noise(9, MIB)).seen.object;
    world.step();
    world.sites[HERE].tree.0.remove(&deleted);
    world.sites[HERE].puller.handle_changed(deleted);
    world.connect(HERE, AUTHOR);
    world.finish_within(5);
    assert_eq!(world.sites[HERE].landed, Vec::from_iter(last));
    assert!(world.sites[AUTHOR].sent_bytes < MIB + 5000);
}

/// While a long log arrives, a file is announced in three versions, each before the last has crossed.
fn with_a_long_log(between: impl Fn(&mut World)) -> World {
    let mut world = World::new();
    world.sites[HERE].puller.handle_entries_coming([id(AUTHOR)].into(), [].into());
    for round in 0..3 {
        world.save(1, &noise(round, 12 * MIB));
        world.draw_horizon();
        world.run(3);
        between(&mut world);
    }
    world.sites[HERE].puller.handle_entries_coming([].into(), [].into());
    world.finish_within(60);
    world
}

#[test]
fn a_version_that_the_rest_of_a_backlog_replaces_is_given_up() {
    let world = with_a_long_log(|_| {});
    assert_eq!(world.sites[HERE].landed.len(), 1);
    assert!(world.sites[AUTHOR].sent_bytes < 20 * MIB, "{}", world.sites[AUTHOR].sent_bytes);
}

#[test]
fn one_that_was_begun_on_an_earlier_link_is_finished() {
    let world = with_a_long_log(|world| {
        world.cut(HERE, AUTHOR);
        world.run(2);
        world.connect(HERE, AUTHOR);
    });
    assert_eq!(world.sites[HERE].landed.len(), 2);
}

#[test]
fn a_version_that_nobody_has_gives_way_at_once_however_long_another_has_been_sought() {
    let mut world = World::unlinked(3, None);
    world.connect(HERE, PRIMARY);
    world.save(1, b"at sea for good");
    world.run(140);
    world.save(2, b"superseded");
    world.draw_horizon();
    world.step();
    let newer = world.announce(HERE, 2, world.store(PRIMARY, b"passed on"));
    world.draw_horizon();
    world.run(10);
    assert_eq!(world.sites[HERE].landed, [newer]);
}

#[test]
fn a_want_that_was_dropped_during_other_work_is_found_again() {
    let mut world = World::new();
    world.save(1, &noise(1, 3 * MIB));
    world.run(2);
    let dropped = world.announce(PRIMARY, 2, world.store(AUTHOR, b"hull"));
    world.sites[HERE].tree.0.insert(object(2), dropped);
    world.run(20);
    assert!(world.sites[HERE].landed.contains(&dropped));
}

#[test]
fn another_peer_stands_in_for_an_author_that_is_gone_silent_or_empty() {
    for fault in ["gone", "silent", "empty"] {
        let mut world = World::new();
        world.connect(HERE, PRIMARY);
        let bytes = noise(1, 5 * MIB);
        let content = world.store(PRIMARY, &bytes);
        if fault != "empty" {
            world.store(AUTHOR, &bytes);
        }
        world.announce(HERE, 1, content);
        world.run(3);
        match fault {
            "gone" => world.cut(HERE, AUTHOR),
            "silent" => world.sites[AUTHOR].rate_bytes = 0,
            _ => {}
        }
        world.finish_within(40);
    }
}

#[test]
fn a_peer_that_has_left_an_ask_unanswered_is_still_asked_for_what_nobody_else_has() {
    let mut world = World::new();
    world.sites[AUTHOR].rate_bytes = 0;
    world.save(1, &noise(1, 40_000));
    world.run(60);
    let asks = world.sites[AUTHOR].asks_received;
    world.save(2, &noise(2, 40_000));
    world.run(10);
    assert!(world.sites[HERE].landed.is_empty() && world.sites[AUTHOR].asks_received > asks);
}

#[test]
fn what_nobody_has_is_seldom_asked_for_and_blocks_nothing() {
    let mut world = World::new();
    for file in 0..10_000_u64 {
        world.announce(
            HERE,
            file,
            Content { id: ContentId(*blake3::hash(&file.to_le_bytes()).as_bytes()), size: 9 },
        );
    }
    let obtainable = world.save(10_000, b"hull");
    world.run(90);
    assert_eq!(world.sites[HERE].landed, [obtainable]);
    assert!(world.sites[AUTHOR].asks_received < 25_000);
}

#[test]
fn a_relay_is_asked_again_when_it_has_news() {
    let mut world = World::new();
    world.cut(HERE, AUTHOR);
    world.connect(HERE, PRIMARY);
    world.save(1, b"hull");
    world.run(1100);
    world.store(PRIMARY, b"hull");
    world.sites[HERE].puller.handle_news();
    world.finish_within(2);
}

#[test]
fn wrong_bytes_are_refused_and_fetched_elsewhere() {
    let mut world = World::new();
    world.connect(HERE, PRIMARY);
    world.sites[AUTHOR].rate_bytes = 0;
    let content = world.store(PRIMARY, b"hull");
    world.announce(HERE, 1, content);
    world.step();
    let other = world.sites[AUTHOR].store.get(world.store(AUTHOR, b"keel").into()).unwrap();
    let forged = Answer::Stored(other.without_name());
    world.sites[HERE].puller.handle_answer(world.now, id(AUTHOR), Ticket::default(), forged);
    world.finish_within(3);
    assert_eq!(world.sites[HERE].store.read(content, 0, 9).unwrap(), b"hull");
}

#[test]
fn nothing_is_asked_for_while_the_disk_has_no_room_for_it() {
    let mut world = World::unlinked(3, Some(u64::MAX));
    world.connect(HERE, AUTHOR);
    world.save(1, b"hull");
    world.run(10);
    assert_eq!(world.sites[AUTHOR].asks_received, 0);
}

#[test]
fn damage_is_repaired_from_another_site() {
    let mut world = World::new();
    let bytes = noise(1, MIB);
    let content = world.save(1, &bytes).content;
    world.finish_within(5);
    let pack = std::fs::read_dir(world.dir.path().join(format!("{HERE}/packs")))
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path();
    let mut stored = std::fs::read(&pack).unwrap();
    stored[MIB / 2] ^= 1;
    std::fs::write(pack, stored).unwrap();
    world.sites[HERE].store.read(content, 0, MIB).unwrap_err();
    world.sites[HERE].puller.handle_damage();
    world.run(2);
    assert!(world.sites[HERE].store.read(content, 0, MIB).unwrap() == bytes);
}

#[test]
fn a_link_on_which_each_parcel_takes_minutes_still_delivers_each_blob_once() {
    let mut world = World::new();
    let sizes = [10_000, 200_000, MIB];
    (0..3).for_each(|file| _ = world.save(file, &noise(file, sizes[file as usize])));
    for _ in 0..40 {
        world.sites[AUTHOR].rate_bytes = 0;
        world.run(100);
        world.sites[AUTHOR].rate_bytes = 1;
        world.step();
    }
    assert_eq!(world.sites[HERE].landed.len(), 3);
    assert!(world.sites[AUTHOR].sent_bytes < sizes.iter().sum::<usize>() + 5000);
}

#[test]
fn a_file_that_shrinks_is_fetched_elsewhere_when_its_author_leaves_half_way() {
    let mut world = World::new();
    world.connect(HERE, PRIMARY);
    world.save(1, &noise(1, 8 * MIB));
    world.run(4);
    world.announce(HERE, 1, world.store(PRIMARY, b"short"));
    world.run(1);
    world.cut(HERE, AUTHOR);
    world.finish_within(60);
}

#[test]
fn a_long_link_does_not_idle_while_a_new_file_has_its_lists_sent() {
    let mut world = World::unlinked(3, None);
    (world.sites[HERE].round_trip_ms, world.sites[AUTHOR].rate_bytes) = (600, 10 * MIB);
    world.connect(HERE, AUTHOR);
    world.save(1, &noise(1, 100 * MIB));
    world.run(6);
    for _ in 0..7 {
        let before = world.sites[AUTHOR].sent_bytes;
        world.step();
        assert!(world.sites[AUTHOR].sent_bytes - before >= 10 * MIB);
    }
}

#[test]
fn the_primarys_own_saves_arrive_while_it_calls_nothing_stored() {
    let mut world = World::unlinked(3, None);
    world.connect_all();
    world.run(1);
    for file in 0..500 {
        world.announce(HERE, file, world.store(PRIMARY, &noise(file, 2000)));
        world.sites[HERE].tree.0.entry(object(file)).and_modify(|wanted| wanted.author = id(PRIMARY));
    }
    world.run(30);
    assert_eq!(world.sites[HERE].landed.len(), 500);
}
