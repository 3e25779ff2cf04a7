//! How few bytes cross a link, and in what order.

use super::world::*;

fn text(seed: u64, lines: usize) -> Vec<u8> {
    let numbers = noise(seed, lines);
    let line = |(at, number)| format!("#{at}=CARTESIAN_POINT('frame',({number}.,0.,0.));\n");
    numbers.iter().enumerate().map(line).collect::<String>().into_bytes()
}

/// What the author sends for the saves that `save` makes.
fn cost(world: &mut World, save: impl FnOnce(&mut World)) -> usize {
    let before = world.sites[AUTHOR].sent_bytes;
    save(world);
    world.finish_within(60);
    world.sites[AUTHOR].sent_bytes - before
}

#[test]
fn an_edit_costs_about_the_change() {
    let mut world = World::new();
    for (file, mut bytes) in [(1, text(1, 500)), (2, noise(2, 20 * MIB))] {
        cost(&mut world, |world| _ = world.save(file, &bytes));
        let middle = bytes.len() / 2;
        bytes.splice(middle..middle + 10, noise(3, 100));
        let cost = cost(&mut world, |world| _ = world.save(file, &bytes));
        assert!(cost < 500, "the edit of file {file} cost {cost} bytes");
    }
}

#[test]
fn similar_files_are_compressed_together() {
    let mut world = World::new();
    let common = noise(0, 2000);
    let save = |world: &mut World| {
        (1..500).for_each(|file| _ = world.save(file, &[&noise(file, 20), &common[..]].concat()))
    };
    assert!(cost(&mut world, save) < 2000 + 500 * 30);
}

#[test]
fn a_damaged_base_only_costs_the_delta() {
    let mut world = World::new();
    let mut bytes = noise(1, 10_000);
    cost(&mut world, |world| _ = world.save(1, &bytes));
    let packs = world.dir.path().join(format!("{HERE}/packs"));
    std::fs::write(std::fs::read_dir(packs).unwrap().next().unwrap().unwrap().path(), "").unwrap();
    bytes[0] ^= 1;
    cost(&mut world, |world| _ = world.save(1, &bytes));
}

#[test]
fn a_fresh_save_passes_a_backlog_of_its_own_size() {
    for (size, backlog) in [(20_000, 1500), (300_000, 100)] {
        let mut world = World::new();
        (1..backlog).for_each(|file| _ = world.save(file, &noise(file, size)));
        world.run(8);
        let fresh = world.save(backlog, &noise(0, size));
        world.run(3);
        assert!(world.sites[HERE].landed.contains(&fresh), "a file of {size} bytes is stuck");
        assert!(world.sites[HERE].tree.0.len() > backlog as usize / 2);
    }
}

#[test]
fn the_end_of_a_backlog_does_not_push_fresh_saves_into_it() {
    let mut world = World::new();
    world.sites[AUTHOR].rate_bytes = 20_000;
    (1..100).for_each(|file| _ = world.save(file, &noise(file, 200_000)));
    world.run(3);
    let fresh: Vec<_> = (100..110).map(|file| world.save(file, &noise(file, 20_000))).collect();
    world.run(15);
    assert!(fresh.iter().all(|save| world.sites[HERE].landed.contains(save)));
}

#[test]
fn a_small_edit_of_a_large_file_passes_a_new_one() {
    let mut world = World::new();
    let mut bytes = noise(1, 17 * MIB);
    cost(&mut world, |world| _ = world.save(1, &bytes));
    world.save(2, &noise(2, 30 * MIB));
    world.run(5);
    bytes[MIB] ^= 1;
    let edit = world.save(1, &bytes);
    world.run(5);
    assert_eq!(world.sites[HERE].landed.last(), Some(&edit));
}

#[test]
fn a_file_that_somebody_asks_for_goes_first() {
    let mut world = World::new();
    (1..40).for_each(|file| _ = world.save(file, &noise(file, MIB)));
    world.run(4);
    world.sites[HERE].puller.handle_urgent(vec![object(20), object(21)]);
    world.run(4);
    assert!([20, 21].iter().all(|&file| !world.sites[HERE].tree.0.contains_key(&object(file))));
    world.finish_within(40);
    assert!(world.sites[AUTHOR].sent_bytes < 40 * MIB);
}

#[test]
fn a_deleted_file_stops_coming_and_a_short_lived_one_never_starts_over_a_long_link() {
    // The way down the lists of a large one is less than any chunk.
    for (round_trip_ms, life_steps, mib, most_bytes) in
        [(150, 5, 17, 4 * MIB), (600, 3, 15, 0), (600, 3, 17, 8000)]
    {
        let mut world = World::unlinked(3, None);
        world.sites[HERE].round_trip_ms = round_trip_ms;
        world.connect(HERE, AUTHOR);
        world.save(1, &noise(1, mib * MIB));
        world.run(life_steps);
        world.sites[HERE].tree.0.clear();
        world.sites[HERE].puller.handle_changed(object(1));
        world.run(20);
        assert!(world.sites[AUTHOR].sent_bytes <= most_bytes);
    }
}

#[test]
fn a_backup_that_was_saved_with_its_drawing_repeats_nothing_however_long_the_backlog() {
    let mut world = World::new();
    let save = |world: &mut World| {
        for file in 1..400 {
            let drawing = noise(file, 30_000);
            world.save(file, &drawing);
            world.save(1000 + file, &drawing[100..]);
        }
    };
    assert!(cost(&mut world, save) < 400 * 31_000);
}

#[test]
fn text_costs_no_more_for_being_sent_among_noise() {
    let [apart, together] = [1, 0].map(|apart| {
        let mut world = World::new();
        let mut files: Vec<_> = (1..400).flat_map(|file| [text(file, 40), noise(file, 2000)]).collect();
        files.sort_by_key(|bytes| apart * usize::from(bytes.len() == 2000));
        cost(&mut world, |world| (1..).zip(&files).for_each(|(file, bytes)| _ = world.save(file, bytes)))
    });
    assert!(together < apart + apart / 200, "{together} against {apart}");
}

#[test]
fn a_version_deep_in_a_backlog_is_not_asked_for_until_its_turn() {
    let mut world = World::new();
    world.sites[AUTHOR].rate_bytes = 100_000;
    (1..3000).for_each(|file| _ = world.save(file, &noise(file, 2000)));
    world.run(3);
    let superseded = world.sites[HERE].tree.0[&object(2000)];
    world.save(2000, b"newer");
    world.finish_within(100);
    assert!(!world.sites[HERE].store.holds(superseded.content).unwrap());
}

#[test]
fn a_fresh_save_is_not_crowded_out_when_the_primary_stores_a_backlog() {
    let mut world = World::new();
    world.sites[AUTHOR].rate_bytes = 100_000;
    (1..3000).for_each(|file| _ = world.save(file, &noise(file, 2000)));
    world.run(5);
    let fresh = world.save(3000, &noise(0, 2000));
    (1000..2000).for_each(|_| world.sites[HERE].puller.handle_news());
    world.run(2);
    assert!(world.sites[HERE].landed.contains(&fresh));
}
