//! Fleets of [`Hubs`] on modelled links. One author has an endless file, which flows as the sites' plans say.

use std::time::Instant;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const MBIT: u64 = 125_000;
const PRIMARY: usize = 0;

/// Up and down in bytes a second, and the round trip in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Kind(u64, u64, u64);

const OFFICE: Kind = Kind(20 * MBIT, 20 * MBIT, 150);
const FIBRE: Kind = Kind(100 * MBIT, 100 * MBIT, 90);
const GEOSTATIONARY: Kind = Kind(2 * MBIT, 2 * MBIT, 600);
const LOW_ORBIT: Kind = Kind(15 * MBIT, 100 * MBIT, 45);
const TRICKLE: Kind = Kind(MBIT / 2, MBIT / 2, 150);

struct Site {
    kind: Kind,
    hubs: Hubs,
    links: BTreeSet<usize>,
    /// Only for the links that have carried something, and the nearest.
    traffic: BTreeMap<SiteId, Traffic>,
    needless: BTreeSet<SiteId>,
    /// For how many ticks that has been the same.
    settled_for: u32,
    close_after: Option<Duration>,
    is_up: bool,
    has_bytes: u64,
    sent_bytes: u64,
}

struct Fleet {
    sites: Vec<Site>,
    author: usize,
    spread: Spread,
    can_meet: fn(usize, usize) -> bool,
    now: Duration,
    opened: Instant,
}

fn id(site: usize) -> SiteId {
    SiteId(site as u32)
}

impl Fleet {
    fn new(kinds: &[(Kind, usize)], author: usize) -> Self {
        let kinds = Vec::from_iter(kinds.iter().flat_map(|&(kind, count)| vec![kind; count]));
        let site = |(at, &kind)| {
            let mut hubs = Hubs::new(id(at));
            hubs.handle_members(id(PRIMARY), (0..kinds.len()).map(id).collect());
            let (links, traffic, needless) = Default::default();
            let has_bytes = if at == author { u64::MAX } else { 0 };
            Site {
                kind,
                hubs,
                links,
                traffic,
                needless,
                settled_for: 0,
                close_after: None,
                is_up: true,
                has_bytes,
                sent_bytes: 0,
            }
        };
        let sites = kinds.iter().enumerate().map(site).collect();
        Self {
            sites,
            author,
            spread: Spread::Chain,
            can_meet: |_, _| true,
            now: TICK,
            opened: Instant::now(),
        }
    }

    fn standing(&self, site: usize) -> &Standing {
        &self.sites[site].hubs.plan().own
    }

    fn hub(&self, site: usize) -> Option<usize> {
        self.standing(site).hub.map(|hub| hub.0 as usize)
    }

    fn slow(&self) -> Vec<usize> {
        Vec::from_iter((0..self.sites.len()).filter(|&at| self.sites[at].is_up && self.standing(at).is_slow))
    }

    fn source(&self, at: usize) -> Option<usize> {
        let planned = self.sites[at].hubs.plan().source(id(self.author), self.spread);
        planned.map(|site| site.0 as usize).filter(|_| at != self.author)
    }

    /// How many sites the file passes on its way to each. Panics unless it gets to all that are up.
    fn depths(&self) -> Vec<usize> {
        let sources = Vec::from_iter((0..self.sites.len()).map(|at| self.source(at)));
        let depth = |at: usize| {
            let way = std::iter::successors(Some(at), |&at| sources[at]).take(sources.len() + 1);
            let (depth, end) = way.enumerate().last().unwrap();
            assert_eq!(end, self.author, "site {at} is not fed");
            depth
        };
        (0..self.sites.len()).filter(|&at| self.sites[at].is_up).map(depth).collect()
    }

    fn keep_links(&mut self) {
        for a in 0..self.sites.len() {
            for b in 0..a {
                let ends = [(&self.sites[a], id(b)), (&self.sites[b], id(a))];
                let closes = |(site, peer): &(&Site, SiteId)| {
                    site.close_after.is_some_and(|after| TICK * site.settled_for > after)
                        && site.needless.contains(peer)
                };
                let is_open = self.sites[a].links.contains(&b);
                let is_wanted = match is_open {
                    true => !ends.iter().any(closes),
                    false => ends.iter().any(|(site, peer)| !site.needless.contains(peer)),
                };
                if is_open == (is_wanted && ends.iter().all(|(site, _)| site.is_up) && (self.can_meet)(b, a))
                {
                    continue;
                }
                for (at, peer) in [(a, b), (b, a)] {
                    let site = &mut self.sites[at];
                    if is_open {
                        site.links.remove(&peer);
                        site.traffic.remove(&id(peer));
                        site.hubs.handle_disconnected(id(peer));
                    } else {
                        site.links.insert(peer);
                        site.hubs.handle_connected(id(peer));
                    }
                }
            }
        }
    }

    fn traffic(&mut self, at: usize, peer: usize) -> &mut Traffic {
        let round_trip = Duration::from_millis(self.sites[at].kind.2.max(self.sites[peer].kind.2));
        let (opened, backed_up) = (self.opened, Duration::ZERO);
        let idle = Traffic { opened, sent_bytes: 0, received_bytes: 0, backed_up, round_trip, is_well: true };
        let traffic = self.sites[at].traffic.entry(id(peer)).or_insert(idle);
        traffic.round_trip = round_trip;
        traffic
    }

    /// Each sender shares its link out evenly, among those that can take their share.
    fn flow(&mut self) {
        let in_a_tick = |rate: u64| (rate as f64 * TICK.as_secs_f64()) as u64;
        let mut asks = BTreeMap::<usize, Vec<(u64, u64, usize)>>::new();
        for (to, from) in (0..self.sites.len()).filter_map(|to| Some((to, self.source(to)?))) {
            let due = self.sites[from].has_bytes.saturating_sub(self.sites[to].has_bytes);
            asks.entry(from).or_default().push((due.min(in_a_tick(self.sites[to].kind.1)), due, to));
        }
        for (from, mut asks) in asks {
            asks.retain(|(.., to)| self.sites[from].links.contains(to));
            asks.sort_unstable();
            let mut room = in_a_tick(self.sites[from].kind.0);
            for (served, &(most, due, to)) in asks.iter().enumerate() {
                let bytes = most.min(room / (asks.len() - served) as u64);
                room -= bytes;
                self.sites[from].sent_bytes += bytes;
                self.sites[to].has_bytes += bytes;
                self.traffic(to, from).received_bytes += bytes;
                let sending = self.traffic(from, to);
                sending.sent_bytes += bytes;
                sending.backed_up += TICK * u32::from(bytes < due);
            }
        }
    }

    fn tick(&mut self) {
        self.now += TICK;
        self.flow();
        self.keep_links();
        let mut messages = Vec::new();
        for at in 0..self.sites.len() {
            if let Some(&nearest) = self.sites[at].links.iter().min_by_key(|&&peer| self.sites[peer].kind.2) {
                self.traffic(at, nearest);
            }
            let site = &mut self.sites[at];
            site.hubs.handle_traffic(self.now, &site.traffic);
            let actions = site.hubs.poll();
            site.settled_for = if site.needless == actions.needless { site.settled_for + 1 } else { 0 };
            (site.needless, site.close_after) = (actions.needless, actions.close_after);
            messages.extend(actions.messages.into_iter().map(|(to, message)| (at, to, message)));
        }
        for (from, to, message) in messages {
            self.sites[to.0 as usize].hubs.handle_message(self.now, id(from), message);
        }
    }

    /// Returns the rates at which each site has sent and received meanwhile.
    fn run(&mut self, seconds: u64) -> Vec<(u64, u64)> {
        let counts =
            |fleet: &Self| Vec::from_iter(fleet.sites.iter().map(|site| (site.sent_bytes, site.has_bytes)));
        let before = counts(self);
        (0..2 * seconds).for_each(|_| self.tick());
        let rates = counts(self).into_iter().zip(before);
        rates.map(|(now, then)| ((now.0 - then.0) / seconds, (now.1 - then.1) / seconds)).collect()
    }
}

#[test]
fn a_vessels_file_leaves_it_once_and_it_keeps_few_links() {
    for offices in [2, 14, 70] {
        let mut fleet = Fleet::new(&[(OFFICE, offices), (GEOSTATIONARY, offices * 3 / 7 + 1)], offices);
        fleet.spread = Spread::Tree;
        fleet.run(35);
        assert_eq!(fleet.slow(), Vec::from_iter(offices..fleet.sites.len()));
        for (at, (_, received)) in fleet.run(5).into_iter().enumerate().filter(|(at, _)| *at != offices) {
            assert_eq!(received, GEOSTATIONARY.0, "site {at} among {offices} offices");
        }
        assert!(fleet.sites[offices..].iter().all(|vessel| vessel.links.len() == 2));
    }
}

#[test]
fn in_a_large_fleet_nobody_feeds_many_and_nobody_is_far_from_the_primary() {
    for (offices, most_fed, most_hops) in [(14, 19, 1), (70, 12, 3)] {
        let mut fleet = Fleet::new(&[(OFFICE, offices), (GEOSTATIONARY, offices * 3 / 7)], offices);
        fleet.run(15);
        let feeder = |at: usize| fleet.sites[at].hubs.sources().feeder.map_or(PRIMARY, |it| it.0 as usize);
        for at in 0..fleet.sites.len() {
            assert!((1..fleet.sites.len()).filter(|&fed| feeder(fed) == at).count() <= most_fed);
            assert_eq!((0..most_hops).fold(at, |at, _| feeder(at)), PRIMARY);
        }
    }
}

#[test]
fn a_large_fleets_primary_stays_an_office_and_one_fast_office_is_not_everybodys_hub() {
    for odd in [(PRIMARY, TRICKLE), (5, Kind(1000 * MBIT, 1000 * MBIT, 90))] {
        let mut fleet = Fleet::new(&[(OFFICE, 30)], 1);
        fleet.sites[odd.0].kind = odd.1;
        fleet.run(40);
        assert!(fleet.slow().len() < 3 && !fleet.standing(PRIMARY).is_slow, "{:?}", fleet.slow());
    }
}

#[test]
fn offices_whose_sources_fail_them_do_not_all_turn_to_one() {
    let mut fleet = Fleet::new(&[(OFFICE, 40)], 1);
    fleet.run(1);
    let source =
        |at: usize, failures| fleet.sites[at].hubs.plan().source_after(failures, id(1), Spread::Tree);
    assert!((2..40).filter(|&at| source(at, 1) != source(at, 0)).count() >= 37);
    assert!((2..40).filter(|&at| source(at, 1) == Some(id(PRIMARY))).count() <= 3);
}

#[test]
fn a_vessel_in_low_orbit_is_found_out_by_its_uplink_though_it_is_nearer_than_the_offices() {
    // Each author has the offices in another order.
    for (offices, author) in [(2, 0), (2, 1), (6, 0), (6, 1), (6, 2), (6, 3)] {
        let mut fleet = Fleet::new(&[(FIBRE, offices), (LOW_ORBIT, 1)], author);
        assert!(fleet.run(25)[offices].0 * 25 < 8 * LOW_ORBIT.0, "it relayed for over 8 s");
        let rates = fleet.run(60);
        assert_eq!(rates[offices].0, 0);
        // Its downlink takes half of its hub's.
        assert!((0..offices).all(|at| at == author || rates[at].1 >= FIBRE.0 / 2), "{rates:?}");
    }
}

#[test]
fn a_trickle_slows_nobody_else_wherever_it_is() {
    for (trickle, author) in
        (0..7).flat_map(|trickle| [(trickle, (trickle + 1) % 7), (trickle, (trickle + 3) % 7)])
    {
        let mut fleet = Fleet::new(&[(OFFICE, 7)], author);
        fleet.sites[trickle].kind = TRICKLE;
        fleet.run(30);
        let rates = fleet.run(60);
        assert_eq!(fleet.slow(), [trickle]);
        let others = (0..7).filter(|at| ![trickle, author].contains(at));
        assert!(others.into_iter().all(|at| rates[at].1 > OFFICE.0 * 9 / 10), "{trickle} {author} {rates:?}");
    }
}

#[test]
fn a_role_follows_the_link_out_of_port_and_back() {
    let mut fleet = Fleet::new(&[(OFFICE, 6)], 1);
    for (kind, slow) in
        [(FIBRE, vec![]), (GEOSTATIONARY, vec![4]), (OFFICE, vec![]), (TRICKLE, vec![4]), (OFFICE, vec![])]
    {
        fleet.sites[4].kind = kind;
        fleet.run(45);
        assert_eq!(fleet.slow(), slow, "{kind:?}");
        assert_eq!(fleet.sites[4].links.len(), if slow.is_empty() { 5 } else { 2 });
    }
}

#[test]
fn the_standby_takes_over_at_once_also_from_the_primary() {
    let mut fleet = Fleet::new(&[(OFFICE, 6), (GEOSTATIONARY, 5)], 6);
    fleet.run(35);
    for _ in 0..5 {
        let (hub, links) = (fleet.hub(6).unwrap(), fleet.sites[6].links.clone());
        fleet.sites[hub].is_up = false;
        fleet.tick();
        assert!(fleet.hub(6).is_some_and(|next| next != hub && links.contains(&next)));
        fleet.run(35);
        fleet.depths();
    }
}

#[test]
fn two_vessels_alone_trade_with_each_other() {
    let mut fleet = Fleet::new(&[(OFFICE, 4), (GEOSTATIONARY, 2)], 4);
    fleet.run(35);
    assert!(!fleet.sites[4].links.contains(&5));
    fleet.sites[..4].iter_mut().for_each(|office| office.is_up = false);
    fleet.run(3);
    assert_eq!(fleet.run(5)[5].1, GEOSTATIONARY.0);
}

#[test]
fn a_vessel_keeps_its_link_to_an_office_that_its_hub_cannot_reach() {
    let mut fleet = Fleet::new(&[(OFFICE, 6), (GEOSTATIONARY, 1)], 5);
    fleet.can_meet = |low, high| high != 5 && (low != 5 || high == 6);
    fleet.run(70);
    assert_eq!(fleet.source(6), Some(5));
}

#[test]
fn whatever_comes_and_goes_every_site_is_fed_in_the_end_and_no_vessel_relays() {
    for seed in 0..60 {
        println!("seed {seed}");
        let mut random = StdRng::seed_from_u64(seed);
        let (offices, vessels) = (random.random_range(3..12), random.random_range(1..6));
        let author = random.random_range(0..offices + vessels);
        let mut fleet = Fleet::new(&[(OFFICE, offices), (GEOSTATIONARY, vessels)], author);
        fleet.spread = [Spread::Star, Spread::Tree, Spread::Chain][random.random_range(0..3)];
        for _ in 0..20 {
            let at = random.random_range(0..offices + vessels);
            match random.random_range(0..3) {
                0 if at != author && at != 1 && at != 2 => fleet.sites[at].is_up ^= true,
                1 if at > 2 && at < offices => {
                    fleet.sites[at].kind = [OFFICE, TRICKLE, FIBRE][random.random_range(0..3)]
                }
                _ => drop(fleet.run(random.random_range(1..40))),
            }
        }
        fleet.run(90);
        fleet.depths();
        let rates = fleet.run(20);
        assert!((offices..offices + vessels).all(|at| at == author || rates[at].0 == 0), "{rates:?}");
    }
}

#[test]
fn a_thousand_sites_form_a_shallow_tree_with_the_vessels_spread_over_it() {
    let mut fleet = Fleet::new(&[(OFFICE, 700), (GEOSTATIONARY, 300)], 999);
    fleet.spread = Spread::Tree;
    (0..5).for_each(|_| fleet.tick());
    assert_eq!(fleet.slow(), Vec::from_iter(700..1000));
    assert!(fleet.depths().into_iter().max() <= Some(14));
    let mut fed = vec![0; 1000];
    (0..1000).filter_map(|at| fleet.source(at)).for_each(|source| fed[source] += 1);
    assert!(fed[..700].iter().max() <= Some(&6) && fed[700..999].iter().max() == Some(&0) && fed[999] == 1);
    assert!(fleet.sites[700..].iter().all(|vessel| vessel.needless.len() == 997));
}

#[test]
fn an_office_does_not_tell_a_hundred_peers_of_each_link_that_opens() {
    let mut hubs = Hubs::new(id(0));
    hubs.handle_members(id(0), (0..100).map(id).collect());
    let mut told = BTreeMap::<SiteId, Vec<Message>>::new();
    for step in 1..200 {
        hubs.handle_traffic(Duration::from_millis(50 * step as u64), &BTreeMap::new());
        if step < 100 {
            hubs.handle_connected(id(step));
        }
        hubs.poll().messages.into_iter().for_each(|(to, message)| told.entry(to).or_default().push(message));
    }
    let last = Message::Standing(hubs.plan().own.clone());
    assert!(told.len() == 99 && told.values().all(|all| all.last() == Some(&last)));
    assert!(told.values().skip(MANY_PEERS).all(|all| all.len() <= 5));
}

#[test]
fn a_vessel_looks_for_a_standby_until_it_has_one_that_is_an_office() {
    let mut fleet = Fleet::new(&[(OFFICE, 4), (GEOSTATIONARY, 2)], 0);
    fleet.can_meet = |low, high| high != 5 || low == 0 || low == 4;
    fleet.run(3);
    assert_eq!(fleet.sites[5].hubs.poll().appetite, Appetite::Standby);
    fleet.can_meet = |low, high| high != 5 || low == 0 || low == 2;
    fleet.run(3);
    assert_eq!(fleet.sites[5].hubs.poll().appetite, Appetite::Sated);
}

#[test]
fn a_busy_vessel_stays_with_its_hub_when_the_primary_returns() {
    let mut fleet = Fleet::new(&[(OFFICE, 6), (GEOSTATIONARY, 1)], 6);
    fleet.sites[PRIMARY].is_up = false;
    fleet.run(35);
    let hub = fleet.hub(6);
    fleet.sites[PRIMARY].is_up = true;
    fleet.run(20);
    assert!(hub.is_some() && fleet.hub(6) == hub);
}

#[test]
fn a_fast_link_takes_a_hub_for_as_long_as_it_has_a_budget() {
    let (office, vessel) = (SiteId(1), SiteId(2));
    let mut hubs = Hubs::new(vessel);
    hubs.handle_members(office, [office, vessel].into());
    hubs.handle_connected(office);
    let fast = Standing { rate: 2_500_000, ..Standing::default() };
    hubs.handle_message(Duration::ZERO, office, Message::Standing(fast.into()));
    for (has_budget, hub) in [(false, None), (true, Some(office)), (false, None)] {
        hubs.handle_budget(has_budget);
        hubs.poll();
        assert_eq!(hubs.plan().own.hub, hub);
    }
}
