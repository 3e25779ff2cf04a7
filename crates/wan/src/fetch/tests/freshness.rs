//! Saves made after link-up, against a backlog and against each other.

use super::world::*;
use crate::fetch::class::Class;
use crate::fetch::job::Wanted;

/// A slow link that has just come up, with minutes of small files to carry.
fn behind_a_backlog() -> World {
    let mut world = World::new();
    world.sites[AUTHOR].rate_bytes = 250_000;
    (1..1500).for_each(|file| _ = world.save(file, &noise(file, 20_000)));
    world.draw_horizon();
    world
}

fn has_landed(world: &World, saves: &[Wanted]) -> bool {
    saves.iter().all(|save| world.sites[HERE].landed.contains(save))
}

#[test]
fn what_was_saved_before_link_up_never_goes_express() {
    let mut world = World::new();
    // The log comes in bursts, and the first of them is all that there is for a while.
    for burst in 0..5 {
        (0..10).map(|file| 10 * burst + file).for_each(|file| _ = world.save(file, &noise(file, 2000)));
        world.draw_horizon();
        world.run(3);
    }
    assert_eq!(world.sites[HERE].classes, [Class::Small; 50]);
}

#[test]
fn a_save_that_arrives_with_the_end_of_the_backlog_passes_it() {
    let mut world = behind_a_backlog();
    let saves = [world.save(2000, &noise(2000, 20_000)), world.save(2001, &noise(2001, 100_000))];
    world.run(4);
    assert!(has_landed(&world, &saves));
}

#[test]
fn a_burst_of_saves_passes_a_backlog_that_has_not_begun() {
    for is_found_by_a_walk in [false, true] {
        let mut world = World::new();
        world.run(2);
        let old = Vec::from_iter((1..1500).map(|file| world.save(file, &noise(file, 20_000))));
        world.draw_horizon();
        if is_found_by_a_walk {
            world.sites[HERE].tree.0.clear();
            world.run(1);
            world.sites[HERE].tree.0.extend(old.iter().map(|it| (it.seen.object, *it)));
            world.sites[HERE].puller.handle_unknown_changes();
        }
        let saves = Vec::from_iter((2000..2150).map(|file| world.save(file, &noise(file, 1000))));
        world.run(6);
        assert!(has_landed(&world, &saves));
    }
}

#[test]
fn a_burst_of_saves_passes_a_backlog_that_was_given_up_with_its_link() {
    let mut world = behind_a_backlog();
    world.run(3);
    world.cut(HERE, AUTHOR);
    world.run(5);
    let saves = Vec::from_iter((2000..2150).map(|file| world.save(file, &noise(file, 1000))));
    world.run(1);
    world.connect(HERE, AUTHOR);
    world.run(8);
    assert!(has_landed(&world, &saves));
}

#[test]
fn a_burst_of_saves_does_not_wait_for_the_log() {
    let mut world = World::new();
    world.run(2);
    world.sites[HERE].puller.handle_entries_coming([id(AUTHOR)].into(), [].into());
    (0..300).for_each(|file| _ = world.save(file, &noise(file, 1000)));
    world.finish_within(8);
    assert_eq!(world.sites[HERE].classes, [Class::FreshSmall; 300]);
}

#[test]
fn saves_keep_their_window_whoever_is_named_their_author() {
    let mut world = behind_a_backlog();
    let name_author = |world: &mut World, site| {
        world.sites[HERE].tree.0.range_mut(object(2000)..).for_each(|(_, it)| it.author = id(site));
        world.run(1);
    };
    (2000..2100).for_each(|file| _ = world.save(file, &noise(file, 20_000)));
    name_author(&mut world, PRIMARY);
    name_author(&mut world, AUTHOR);
    let save = world.save(3000, &noise(3000, 20_000));
    world.run(3);
    assert!(has_landed(&world, &[save]));
}

#[test]
fn saves_that_must_wait_for_each_other_do_not_join_the_backlog() {
    let mut world = behind_a_backlog();
    world.run(3);
    let saves = Vec::from_iter((2000..2090).map(|file| world.save(file, &noise(file, 20_000))));
    world.run(20);
    assert!(has_landed(&world, &saves));
}

#[test]
fn a_flood_delays_nobody_else_and_leaves_the_backlog_its_turn() {
    let mut world = behind_a_backlog();
    let mut saves = Vec::new();
    for step in 0..20 {
        world.user = 1;
        let flood = (0..200).map(|file| 10_000 + 200 * step + file);
        flood.for_each(|file| _ = world.save(file, &noise(file, 20_000)));
        world.user = 2;
        saves.push(world.save(2000 + step, &noise(2000 + step, 20_000)));
        world.run(1);
        assert!(has_landed(&world, &saves[..saves.len() - 1]));
    }
    let landed_of = |user| world.sites[HERE].landed.iter().filter(|it| it.user == user).count();
    assert!(landed_of(0) > 20 * 250_000 / 20_000 / 2, "only {} of the backlog", landed_of(0));
}

#[test]
fn a_save_passes_the_end_of_its_own_authors_flood() {
    let mut world = behind_a_backlog();
    (2000..3000).for_each(|file| _ = world.save(file, &noise(file, 20_000)));
    world.run(2);
    let save = world.save(3000, &noise(3000, 20_000));
    world.run(3);
    assert!(has_landed(&world, &[save]));
}

#[test]
fn so_does_one_whose_entry_was_made_before_the_floods() {
    let mut world = behind_a_backlog();
    let flood = Vec::from_iter((2000..2300).map(|file| world.save(file, &noise(file, 20_000))));
    let save = Wanted { lamport: flood[0].lamport, ..world.save(3000, &noise(3000, 20_000)) };
    world.sites[HERE].tree.0.insert(save.seen.object, save);
    world.run(4);
    assert!(has_landed(&world, &[save]));
}

#[test]
fn a_save_that_its_source_lacked_at_first_is_still_fresh() {
    let mut world = behind_a_backlog();
    world.run(3);
    let bytes = noise(2000, 20_000);
    let save = world.announce(HERE, 2000, world.store(PRIMARY, &bytes));
    world.run(10);
    world.store(AUTHOR, &bytes);
    world.sites[HERE].puller.handle_news();
    world.run(4);
    assert!(has_landed(&world, &[save]));
}

#[test]
fn a_save_that_only_a_walk_finds_is_still_fresh() {
    let mut world = World::new();
    let (content, like) = (world.store(AUTHOR, b"keel"), world.save(1, b"hull"));
    world.run(2);
    let seen = hawser_model::Seen { object: object(2), ..like.seen };
    world.sites[HERE].tree.0.insert(seen.object, Wanted { seen, content, ..like });
    world.sites[HERE].puller.handle_unknown_changes();
    world.finish_within(3);
    assert_eq!(world.sites[HERE].classes, [Class::FreshSmall; 2]);
}

#[test]
fn a_save_does_not_wait_for_an_earlier_version_deep_in_the_senders_queue() {
    let mut world = behind_a_backlog();
    world.run(3);
    let save = world.save(400, &noise(2000, 20_000));
    world.run(5);
    assert!(has_landed(&world, &[save]));
}

#[test]
fn a_file_that_was_lately_used_comes_first_and_then_its_folder() {
    for is_known_at_link_up in [false, true] {
        let mut world = behind_a_backlog();
        world.run(if is_known_at_link_up { 0 } else { 3 });
        world.sites[HERE].puller.handle_used(world.now, vec![object(1399)], vec![folder_of(1399)]);
        let is_here = |world: &World, file| !world.sites[HERE].tree.0.contains_key(&object(file));
        world.run(3);
        assert!(is_here(&world, 1399) && !is_here(&world, 1398));
        world.run(10);
        assert!((1300..1400).all(|file| is_here(&world, file)));
        assert!(!is_here(&world, 200));
        world.sites[AUTHOR].rate_bytes = 10 * MIB;
        world.finish_within(10);
        assert!(world.sites[AUTHOR].sent_bytes < 1500 * 20_100, "something came twice");
    }
}

#[test]
fn behind_a_very_long_log_small_files_land_once_and_in_order_and_no_others_wait() {
    let mut world = World::new();
    world.run(2);
    world.sites[HERE].puller.handle_entries_coming([id(AUTHOR)].into(), [id(AUTHOR)].into());
    let mut newest = Vec::new();
    for round in 0..5 {
        newest = (0..400).rev().map(|file| world.save(file, &noise(1000 * round + file, 100))).collect();
        world.draw_horizon();
        world.run(3);
    }
    let larger = world.save(1000, &noise(0, 300_000));
    world.draw_horizon();
    let fresh = world.save(1001, &noise(1, 100));
    world.run(8);
    assert!(has_landed(&world, &[larger, fresh]));
    let early = world.sites[HERE].landed.len();
    assert!(early < 200, "{early} have landed");

    world.sites[HERE].puller.handle_entries_coming([].into(), [].into());
    world.finish_within(20);
    let later = &world.sites[HERE].landed[early..];
    assert!(has_landed(&world, &newest) && later.len() <= newest.len());
    assert!(later[0].seen.object < later[later.len() - 1].seen.object);
}
