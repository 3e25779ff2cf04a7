//! A slow site's share of the log while the primary is away, and feeders while it is not. Terne and Lunde play the offices.

use hawser_sim::history::{SiteIndex, Step};
use hawser_sim::{FEEDER_SEEDS, HUB_SEEDS};

use crate::story::*;

const LINKS: [(SiteIndex, SiteIndex); 3] = [(TERNE, LUNDE), (TERNE, SKARV), (LUNDE, SKARV)];

fn linked() -> Story {
    LINKS.into_iter().fold(Story::after(&[]), |story, (a, b)| story.step(Step::Talk(a, b)))
}

/// Both offices make 30 changes. Returns the bytes that the vessel sends meanwhile, and those that Lunde sends it.
fn work(story: &mut Story) -> (usize, usize) {
    let count = |it: &Story| {
        (it.0.sent_bytes(SKARV, TERNE) + it.0.sent_bytes(SKARV, LUNDE), it.0.sent_bytes(LUNDE, SKARV))
    };
    let before = count(story);
    for round in 0..30 {
        let name = |site| format!("{site}-{}", before.0);
        let changes = [TERNE, LUNDE].map(|site| Step::Do(site, 0, [mkdir, rmdir][round % 2](&name(site))));
        let messages = LINKS.into_iter().flat_map(|(a, b)| [Step::Deliver(a, b, 9), Step::Deliver(b, a, 9)]);
        changes.into_iter().chain(messages).for_each(|step| story.0.step(&step).unwrap());
    }
    (count(story).0 - before.0, count(story).1 - before.1)
}

#[test]
fn a_vessel_trades_with_its_hub_alone_even_after_changing_it() {
    let without = work(&mut linked());
    let mut story = linked().step(Step::Hub(SKARV, LUNDE));
    work(&mut story);
    let with = work(&mut story.step(Step::Hub(SKARV, TERNE)));
    println!("without a hub {without:?}, with one {with:?}");
    assert!(4 * with.0 < without.0 && 4 * with.1 < without.1);
}

#[test]
fn it_still_carries_what_its_hub_cannot_get_or_pass_on() {
    let story = linked().step(Step::Hub(SKARV, TERNE)).step(Step::Cut(TERNE, LUNDE));
    let story = story.at(LUNDE, &[mkdir("a")]).at(TERNE, &[mkdir("b")]);
    let story =
        [TERNE, LUNDE, TERNE].into_iter().fold(story, |story, site| story.step(Step::Talk(SKARV, site)));
    story.shows(TERNE, &["a/", "b/"]).shows(LUNDE, &["a/", "b/"]);
}

#[test]
fn seeds_in_which_hubs_change_keep_every_promise() {
    if let Some(failure) = hawser_sim::run_seeds(HUB_SEEDS.start..HUB_SEEDS.start + 150, 1).failures.pop() {
        panic!("{}", failure.shrunk());
    }
}

fn talk_all(story: Story) -> Story {
    let links = [TERNE, LUNDE, SKARV].map(|site| (BERGEN, site)).into_iter().chain(LINKS);
    links.fold(story, |story, (a, b)| story.step(Step::Talk(a, b)))
}

/// The primary makes 30 changes. Returns the bytes that it, Terne and Lunde send the vessel meanwhile.
fn feed(story: &mut Story, name: &str) -> [usize; 3] {
    let sent = |story: &Story| [BERGEN, TERNE, LUNDE].map(|site| story.0.sent_bytes(site, SKARV));
    let before = sent(story);
    for round in 0..30 {
        story.0.step(&Step::Do(BERGEN, 0, mkdir(&format!("{name}{round}")))).unwrap();
        for (a, b) in [TERNE, LUNDE, SKARV].map(|site| (BERGEN, site)).into_iter().chain(LINKS) {
            [Step::Deliver(a, b, 9), Step::Deliver(b, a, 9)].iter().for_each(|it| story.0.step(it).unwrap());
        }
    }
    assert_eq!(story.0.shown(SKARV).listing(), story.0.shown(BERGEN).listing());
    std::array::from_fn(|site| sent(story)[site] - before[site])
}

#[test]
fn commits_come_from_the_feeder_alone_even_after_changing_it() {
    let mut story = talk_all(Story::after(&[]));
    let [direct, ..] = feed(&mut story, "direct");
    for (at, feeder) in [(1, TERNE), (2, LUNDE), (0, BERGEN)] {
        story = talk_all(story.step(Step::Feeder(SKARV, feeder)));
        let sent = feed(&mut story, &format!("by{feeder}-"));
        assert!(sent[at] > direct / 2 && sent.iter().sum::<usize>() < direct * 5 / 4, "{sent:?} {direct}");
    }
}

#[test]
fn sites_that_feed_only_each_other_turn_to_the_primary() {
    let story = talk_all(Story::after(&[])).step(Step::Feeder(SKARV, TERNE)).step(Step::Feeder(TERNE, SKARV));
    let story = talk_all(story).begin(BERGEN, &[mkdir("a")]).step(Step::Deliver(BERGEN, SKARV, 9));
    story.shows(SKARV, &[]).step(Step::Talk(BERGEN, SKARV)).shows(SKARV, &["a/"]);
}

#[test]
fn seeds_in_which_feeders_change_keep_every_promise() {
    if let Some(failure) =
        hawser_sim::run_seeds(FEEDER_SEEDS.start..FEEDER_SEEDS.start + 150, 1).failures.pop()
    {
        panic!("{}", failure.shrunk());
    }
}
