//! A command spends a fixed budget of steps, however much is waiting to be shown or recorded.

use hawser_model::{Attrs, Body, Name, Seen, Time};
use hawser_replica::Command;
use hawser_sim::shown::content;
use hawser_tree::{Imported, Protection, Shipment};

use crate::bench::Counted;

const UNIT: &str = "unit.git";

/// Asserts that no command reads much more for four times the files. `most` returns the most that one has read.
fn assert_bounded(most: impl Fn(usize) -> u64) {
    let (few, many) = (most(1_500), most(6_000));
    assert!(many <= few + few / 4, "{few} rows in one command became {many}");
}

fn import(site: &mut Counted, folder: &str, count: usize, text: &str) {
    let file = |n| Imported {
        name: Name::new(format!("f{n}")).unwrap(),
        body: Body::File(content(&format!("{text} {n}"))),
        mtime: Time(0),
        attrs: Attrs::new(0o644, 0, 0),
    };
    for goods in Vec::from_iter((0..count).map(file)).chunks(100) {
        let (directory, protections) = (vec![Name::new(folder).unwrap()], vec![Protection::Any]);
        let shipments = vec![Shipment { directory, protections, goods: goods.to_vec() }];
        site.run(&Command::Import { owner: (0, 0), shipments });
    }
}

fn files_in(site: &Counted, folder: &str) -> usize {
    site.view().list_all(site.find(folder).unwrap()).count()
}

fn wanted(site: &Counted) -> Vec<Seen> {
    site.view().wants(None).map(|want| want.seen).collect()
}

/// A vessel that has the log of `work` in a unit, and none of its bytes.
fn behind(work: impl FnOnce(&mut Counted)) -> Counted {
    let [mut shore, mut vessel] = Counted::pair();
    shore.mkdir(UNIT);
    work(&mut shore);
    vessel.talk(&mut shore);
    vessel.rest();
    vessel.count_anew();
    vessel
}

/// Lands what is wanted until nothing is held, and has `check` look after each command.
fn take_in(vessel: &mut Counted, check: impl Fn(&Counted)) {
    while vessel.view().totals().held_entries > 0 {
        let wanted = wanted(vessel);
        assert!(!wanted.is_empty() || vessel.view().totals().overdue_looks > 0, "it waits for nothing");
        let landings = wanted.chunks(100).map(|seen| Command::Land(seen.to_vec()));
        for command in landings.chain([Command::Tick { elapsed_ms: 50 }]) {
            vessel.run(&command);
            check(vessel);
        }
    }
}

fn index_around_parts(count: usize) -> Counted {
    behind(|shore| {
        shore.write("unit.git/index", "first");
        import(shore, UNIT, count, "part");
        shore.write("unit.git/index", "last");
    })
}

#[test]
fn a_unit_behind_one_late_file_is_admitted_in_slices() {
    assert_bounded(|count| {
        let mut vessel = behind(|shore| {
            shore.write("unit.git/video", "video");
            import(shore, UNIT, count, "sounding");
        });
        let small = Vec::from_iter(vessel.view().wants(None).filter(|it| it.content != content("video")));
        small.chunks(100).for_each(|it| vessel.run(&Command::Land(it.iter().map(|it| it.seen).collect())));
        assert_eq!(files_in(&vessel, UNIT), 0);
        take_in(&mut vessel, |_| {});
        assert_eq!(files_in(&vessel, UNIT), count + 1);
        vessel.most
    });
}

#[test]
fn a_large_group_is_admitted_in_stages_that_its_author_had() {
    assert_bounded(|count| {
        let mut vessel = index_around_parts(count);
        take_in(&mut vessel, |vessel| {
            let files = files_in(vessel, UNIT);
            let is_whole = files == count + 1 && vessel.has("unit.git/index", "last");
            assert!(files == 0 || is_whole || vessel.has("unit.git/index", "first"));
        });
        assert!(vessel.has("unit.git/index", "last"));
        vessel.most
    });
}

#[test]
fn so_is_a_unit_whose_files_were_all_saved_twice() {
    assert_bounded(|count| {
        let name = |n| format!("{UNIT}/f{n}");
        let mut vessel = behind(|shore| {
            import(shore, UNIT, count, "part");
            (0..count).for_each(|n| shore.write(&name(n), &format!("revised {n}")));
        });
        take_in(&mut vessel, |vessel| {
            assert!(!vessel.has(&name(0), "revised 0") || vessel.find(&name(count - 1)).is_some());
        });
        assert!((0..count).all(|n| vessel.has(&name(n), &format!("revised {n}"))));
        vessel.most
    });
}

#[test]
fn a_busy_file_in_a_unit_crosses_only_once_for_each_stage() {
    assert_bounded(|count| {
        let mut vessel =
            behind(|shore| (0..count).for_each(|n| shore.write("unit.git/index", &n.to_string())));
        let mut fetched = 0;
        while vessel.view().totals().held_entries > 0 {
            fetched += vessel.fetch();
            vessel.run(&Command::Tick { elapsed_ms: 50 });
        }
        assert!(
            fetched <= count / 400 && vessel.has("unit.git/index", &(count - 1).to_string()),
            "{fetched}"
        );
        vessel.most
    });
}

#[test]
fn a_large_group_whose_pinned_version_nobody_has_is_shown_whole_in_the_end() {
    let mut vessel = index_around_parts(1_500);
    vessel.fetch();
    assert!(vessel.view().wants(None).map(|want| want.content).eq([content("first")]));
    for _ in 0..30 {
        assert!(vessel.view().needs_ticks() && files_in(&vessel, UNIT) == 0);
        vessel.run(&Command::Tick { elapsed_ms: 1_000 });
    }
    assert!(vessel.has("unit.git/index", "last") && files_in(&vessel, UNIT) == 1_501);
    assert_eq!(wanted(&vessel), []);
}
