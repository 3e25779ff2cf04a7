//! Boards on simulated links.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hawser_model::{Document, MAX_NOTICES, Name, Notice, ObjectId, Origin, SiteId, VersionId, codec};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::TICK;
use super::board::{Board, Message, News};

const SECOND: u32 = 10;
const VESSEL_RATE: u64 = 250_000;
const OFFICE_RATE: u64 = 2_500_000;
/// Of IP, UDP, QUIC and the lane, for a packet and for its acknowledgement.
const HEADERS_BYTES: usize = 150;

struct Fleet {
    boards: Vec<Board>,
    own: Vec<BTreeSet<Notice>>,
    /// The other sites are vessels.
    offices: usize,
    /// What is on its way from one site to another, with the tick at which it arrives.
    links: BTreeMap<(usize, usize), VecDeque<(u32, Message)>>,
    /// Sent and received by each.
    bytes: Vec<usize>,
    tick: u32,
}

fn id(site: usize) -> SiteId {
    SiteId(site as u32)
}

fn notice(file: u64, uid: u32, tick: u32) -> Notice {
    let object = ObjectId(VersionId { origin: Origin { site: id(0), nonce: 7 }, serial: 20_000_000 + file });
    let document = Document::new(object, &Name::new("hull.dwg").unwrap());
    Notice { document, uid: 100_000 + uid, since: 1_800_000_000 + tick / SECOND }
}

impl Fleet {
    /// The offices all have links to each other, and each vessel to the first and to one more.
    fn new(offices: usize, vessels: usize) -> Self {
        let sites = offices + vessels;
        let boards = (0..sites).map(|site| Board::new(id(site), 0)).collect();
        let (own, bytes) = (vec![BTreeSet::new(); sites], vec![0; sites]);
        let mut fleet = Self { boards, own, offices, links: BTreeMap::new(), bytes, tick: 0 };
        for (a, b) in (0..offices).flat_map(|a| (a + 1..sites).map(move |b| (a, b))) {
            if b < offices || a == 0 || a == b % offices {
                fleet.link(a, b, true);
            }
        }
        fleet
    }

    fn link(&mut self, a: usize, b: usize, is_up: bool) {
        for (from, to) in [(a, b), (b, a)] {
            self.links.remove(&(from, to));
            self.boards[from].handle_disconnected(id(to));
            if is_up {
                self.links.insert((from, to), VecDeque::new());
                self.boards[from].handle_connected(id(to));
            }
        }
    }

    fn change(&mut self, site: usize, change: impl FnOnce(&mut BTreeSet<Notice>)) {
        change(&mut self.own[site]);
        self.boards[site].handle_own(self.own[site].iter().copied());
    }

    fn run(&mut self, ticks: u32) {
        for _ in 0..ticks {
            self.tick += 1;
            for (&(from, to), queue) in &mut self.links {
                while let Some((_, message)) = queue.pop_front_if(|(due, _)| *due <= self.tick) {
                    self.boards[to].handle_message(id(from), message);
                }
            }
            for (from, board) in self.boards.iter_mut().enumerate() {
                let is_at_sea = |to: SiteId| from.max(to.0 as usize) >= self.offices;
                let rate_to = |to| if is_at_sea(to) { VESSEL_RATE } else { OFFICE_RATE };
                for (to, message) in board.poll(TICK * self.tick, rate_to) {
                    let (delay, to) = (if is_at_sea(to) { 4 } else { 1 }, to.0 as usize);
                    let bytes = codec::encode(&message).len() + HEADERS_BYTES;
                    [from, to].into_iter().for_each(|site| self.bytes[site] += bytes);
                    self.links.get_mut(&(from, to)).unwrap().push_back((self.tick + delay, message));
                }
            }
        }
    }

    fn known(&self, at: usize, of: usize) -> BTreeSet<Notice> {
        self.boards[at].elsewhere().remove(&id(of)).unwrap_or_default()
    }

    /// Of the busiest vessel's link so far, with both directions counted against one.
    fn percent_of_link(&self) -> f64 {
        let bytes = *self.bytes[self.offices..].iter().max().unwrap() as f64;
        100.0 * bytes / (VESSEL_RATE as f64 * (TICK * self.tick).as_secs_f64())
    }
}

#[test]
fn a_notice_reaches_every_site_and_costs_nothing_while_it_stands() {
    let mut fleet = Fleet::new(8, 12);
    fleet.run(5 * SECOND);
    assert_eq!(fleet.bytes.iter().sum::<usize>(), 0);
    for (file, ticks) in [(1, 3 * SECOND), (2, SECOND)] {
        fleet.change(19, |own| _ = own.insert(notice(file, 1, 0)));
        fleet.run(ticks);
        assert!((0..19).all(|site| fleet.known(site, 19) == fleet.own[19]));
    }
    let before = fleet.bytes.clone();
    fleet.run(60 * SECOND);
    assert_eq!(fleet.bytes, before);
}

#[test]
fn whatever_links_come_and_go_a_site_knows_the_notices_of_just_those_within_reach() {
    for seed in 0..300 {
        let (mut fleet, mut random) = (Fleet::new(3, 2), StdRng::seed_from_u64(seed));
        for _ in 0..100 {
            let (a, step) = (random.random_range(0..5), random.random_range(1..5));
            fleet.link(a, (a + step) % 5, random.random_bool(0.4));
            let changed = notice(random.random_range(0..6), 1, 0);
            fleet.change(random.random_range(0..5), |own| _ = own.remove(&changed) || own.insert(changed));
            fleet.run(random.random_range(0..8));
        }
        fleet.run(20 * SECOND);
        for at in 0..5 {
            let mut reached = BTreeSet::from([at]);
            for &(from, to) in (0..5).flat_map(|_| fleet.links.keys()) {
                reached.extend(reached.contains(&from).then_some(to));
            }
            for of in (0..5).filter(|of| *of != at) {
                let due = if reached.contains(&of) { fleet.own[of].clone() } else { BTreeSet::new() };
                assert_eq!(fleet.known(at, of), due, "seed {seed}: {of} at {at}");
            }
        }
    }
}

#[test]
fn a_flood_of_notices_keeps_to_its_share_of_a_link_and_the_latest_goes_first() {
    let mut fleet = Fleet::new(1, 1);
    fleet.change(0, |own| own.extend((0..8000).map(|file| notice(file, 1, 0))));
    fleet.run(30 * SECOND);
    let latest = notice(9000, 2, fleet.tick);
    fleet.change(0, |own| _ = own.insert(latest));
    fleet.run(2 * SECOND);
    assert!(fleet.known(1, 0).contains(&latest));
    assert!(fleet.percent_of_link() < 0.4, "{}", fleet.percent_of_link());
}

#[test]
fn nonsense_from_a_peer_stays_within_bounds() {
    let (mut fleet, mut random) = (Fleet::new(3, 0), StdRng::seed_from_u64(1));
    for round in 0..30 {
        let offers = [(id(1), 0), (id(random.random_range(2..5)), random.random()), (id(0), 0)];
        let ended = (0..9).map(|_| usize::MAX >> random.random_range(0..64)).collect();
        let begun = (0..1000).map(|file| notice(file, round, 0)).collect();
        fleet.boards[0].handle_message(id(1), Message::Offer(offers.into()));
        fleet.boards[0].handle_message(id(1), Message::News(vec![News { site: id(1), ended, begun }]));
        fleet.run(1);
    }
    assert_eq!((fleet.known(0, 1).len(), fleet.known(0, 0).len()), (MAX_NOTICES, 0));
}

/// Plays a fleet of 8 offices and 12 vessels, of which 3 are cut off. Its 2,400 users each open a file every six minutes, and
/// edit it for up to 24. A few of the 200,000 files are far busier than the rest.
///
/// Returns how many edits were begun, how many of those while another site was editing that file, and what it cost a vessel.
fn working_day(minutes: u32, heeds_notices: bool) -> (u32, u32, f64) {
    /// For a node to notice an open file, and for another to hear from its gateway.
    const NODES_DELAY: u32 = SECOND;
    let (mut fleet, mut random) = (Fleet::new(8, 12), StdRng::seed_from_u64(48));
    (0..8).for_each(|office| (17..20).for_each(|vessel| fleet.link(office, vessel, false)));
    let (mut editing, mut agenda) = (BTreeSet::new(), BTreeSet::<(u32, usize, u64, Notice)>::new());
    let (mut edits, mut conflicts) = (0, 0);
    while fleet.tick < minutes * 60 * SECOND {
        fleet.run(1);
        while agenda.first().is_some_and(|(due, ..)| *due <= fleet.tick) {
            let (_, site, file, notice) = agenda.pop_first().unwrap();
            if fleet.own[site].contains(&notice) {
                editing.remove(&(file, site));
            }
            fleet.change(site, |own| _ = own.remove(&notice) || own.insert(notice));
        }
        let (user, file) = (random.random_range(0..3600), (random.random::<f64>().powi(2) * 2e5) as u64);
        let (notice, lasts) = (notice(file, user, fleet.tick), random.random_range(5..24 * 60) * SECOND);
        let site = match user as usize {
            0..600 => 0,
            user @ 600..2160 => 1 + user % 7,
            user @ 2160..2400 => 8 + user % 12,
            _ => continue,
        };
        let is_conflict = editing.range((file, 0)..(file + 1, 0)).next().is_some();
        let is_told =
            || fleet.boards[site].elsewhere().values().any(|it| notice.document.among(it).count() > 0);
        // Within a site, locks keep a second editor out.
        if editing.contains(&(file, site)) || is_conflict && heeds_notices && is_told() {
            continue;
        }
        (edits, conflicts) = (edits + 1, conflicts + u32::from(is_conflict));
        editing.insert((file, site));
        agenda.extend([NODES_DELAY, lasts].map(|after| (fleet.tick + after, site, file, notice)));
    }
    (edits, conflicts, fleet.percent_of_link())
}

fn compare_days(minutes: u32) {
    let [(edits, without, _), (_, with, percent)] = [false, true].map(|heeds| working_day(minutes, heeds));
    println!(
        "{edits} edits; {without} conflicts without notices, {with} with; {percent:.2}% of a vessel's link"
    );
    assert!(without > 50 && with * 5 < without && percent < 1.0);
}

#[test]
fn notices_prevent_most_conflicts_for_under_a_hundredth_of_a_vessels_link() {
    compare_days(10);
}

#[test]
#[ignore = "a measurement that takes most of an hour, for journal/open-elsewhere.md"]
fn a_whole_working_day() {
    compare_days(8 * 60);
}
