//! Draws a history from a seed, one step at a time, looking at what the sites show.
//!
//! Each seed first draws a temperament: how many names there are, and how likely each kind of step
//! is, with many kinds left out altogether. A rare conflict needs the same few things to happen
//! again and again, which an even mix of everything almost never does.

mod mixes;
mod picks;
mod plans;
mod thefts;

use std::collections::VecDeque;

use hawser_model::NameRules;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::history::{Act, PRIMARY, Setup, SiteIndex, Step, User};
use crate::world::World;
use mixes::{
    Draw, EDITING, FORGETTING, LOCKING, REARRANGING, STALLS, UPHEAVALS, WEATHER, WORK, tilt, weighted,
};

const USERS: User = 3;

/// From this seed on, nodes may also stall, and living sites be retired. Earlier seeds keep the histories that they had.
pub const LATER_SEEDS: u64 = 1_000_000;

/// In these seeds members of a group make the same folders.
pub const GROUP_SEEDS: std::ops::Range<u64> = 1 << 50..1 << 51;

/// In these seeds sites append to the same files.
pub const APPEND_SEEDS: std::ops::Range<u64> = 1 << 51..1 << 52;

/// In these seeds users save revisions, and delete what those replace.
pub const REVISION_SEEDS: std::ops::Range<u64> = 1 << 52..1 << 53;

/// In these seeds users work in git directories, marked folders, databases and shapefiles.
pub const UNIT_SEEDS: std::ops::Range<u64> = 1 << 53..1 << 54;

/// In these seeds the fleet has yet to raise its level from that of release 0.2.
pub const UPGRADE_SEEDS: std::ops::Range<u64> = 1 << 54..1 << 55;

/// In these seeds users copy databases in with their logs.
pub const LOG_SEEDS: std::ops::Range<u64> = 1 << 55..1 << 56;

/// In these seeds sites choose hubs.
pub const HUB_SEEDS: std::ops::Range<u64> = 1 << 41..1 << 42;

/// And in this half of them, feeders too.
pub const FEEDER_SEEDS: std::ops::Range<u64> = 3 << 40..1 << 42;

/// In these seeds sites are often revoked or retired, and go on passing their work to those that have not heard.
pub const THEFT_SEEDS: std::ops::Range<u64> = 1 << 46..1 << 47;

/// In these seeds a fleet has two to four sites.
pub const SMALL_FLEET_SEEDS: std::ops::Range<u64> = 1 << 40..1 << 41;

/// The source of one seed's steps.
pub struct Generator {
    rng: ChaCha8Rng,
    setup: Setup,
    names: Vec<String>,
    work: Vec<(u32, Draw<Vec<Act>>)>,
    weather: Vec<(u32, Draw<Step>)>,
    /// The chance that a step is a user's, and that a running program takes the next one.
    busy: f64,
    hurried: f64,
    /// The chance that a save has bytes that others save too.
    twins: f64,
    /// The chance that somebody tries to settle a conflict, if there is one.
    tidy: f64,
    /// The primary hears from nobody until the end.
    primary_away: bool,
    has_upheavals: bool,
    /// Sites that will have next to no effort for replay, so that its slices are many.
    throttled: Vec<SiteIndex>,
    /// Only this site works, until the fleet next settles. Such a history has no concurrency.
    writer: Option<SiteIndex>,
    /// Programs that are part-way through.
    running: Vec<(SiteIndex, User, VecDeque<Act>)>,
    /// The rest of an exchange that has begun, last step first.
    exchange: Vec<Step>,
    /// Steps that come before all others, last step first.
    opening: Vec<Step>,
    /// 1 if permissions count, so that nobody is root.
    first_user: User,
    /// Steps that build a tree for the sites to share before they part.
    prologue: usize,
    /// The fleet is about to be told to keep nothing.
    forgetful: bool,
    left: usize,
    saves: u32,
}

impl Generator {
    /// Draws the temperament of `seed`.
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let sites = if rng.random_ratio(1, 25) { rng.random_range(6..=20) } else { rng.random_range(2..=5) };
        let sites = if HUB_SEEDS.contains(&seed) || THEFT_SEEDS.contains(&seed) {
            4
        } else if SMALL_FLEET_SEEDS.contains(&seed) {
            2 + sites % 3
        } else {
            sites
        };
        let folded = rng.random_ratio(1, 4);
        let mut names = ["a", "b", "f.dwg", "c", ".g"].map(String::from)[..rng.random_range(2..=5)].to_vec();
        if folded || rng.random_ratio(1, 10) {
            names.extend(["A", "\u{e5}", "A\u{30a}"].map(String::from));
        }
        if rng.random_ratio(1, 8) {
            names.extend(["x.dwg", "y.dwg"].map(|end| "\u{f8}".repeat(125) + end));
        }
        let has_upheavals = rng.random_ratio(2, 5);
        let mut generator = Self {
            opening: Vec::new(),
            first_user: 0,
            has_upheavals,
            setup: Setup::new(sites, if folded { NameRules::Folded } else { NameRules::Exact }),
            names,
            work: match rng.random_range(0..6) {
                0 => REARRANGING.to_vec(),
                1 => tilt(&mut rng, &EDITING),
                _ => tilt(&mut rng, &WORK),
            },
            weather: [
                tilt(&mut rng, &WEATHER),
                if has_upheavals { tilt(&mut rng, &UPHEAVALS) } else { Vec::new() },
            ]
            .concat(),
            busy: rng.random_range(0.3..0.7),
            hurried: *[0.2, 0.7, 1.0].choose(&mut rng).expect("not empty"),
            twins: *[0.0, 0.1, 0.5].choose(&mut rng).expect("not empty"),
            tidy: *[0.0, 0.05, 0.3].choose(&mut rng).expect("not empty"),
            primary_away: sites > 2 && rng.random_ratio(1, 3),
            writer: rng.random_ratio(1, 10).then_some(1),
            throttled: if rng.random() { (0..sites.min(5)).collect() } else { Vec::new() },
            running: Vec::new(),
            exchange: Vec::new(),
            forgetful: rng.random_ratio(1, 3),
            prologue: rng.random_range(1..12),
            left: rng.random_range(40..200),
            saves: 0,
            rng,
        };
        if seed % 5 == 4 || GROUP_SEEDS.contains(&seed) {
            generator.plan_permissions();
        }
        if GROUP_SEEDS.contains(&seed) {
            generator.weather.extend(mixes::SHARING);
        }
        if APPEND_SEEDS.contains(&seed) {
            generator.work.extend(mixes::APPENDING);
        }
        if REVISION_SEEDS.contains(&seed) {
            generator.names.push("f0.dwg".into());
            generator.work.extend(mixes::REVISING);
            generator.weather.extend(mixes::HASTE);
        }
        if UNIT_SEEDS.contains(&seed) {
            let units = [&["r.git"][..], &["w.shp", "w.dbf"], &["a-journal"], &["a.gz"]];
            let names = units.into_iter().filter(|_| generator.rng.random()).flatten();
            generator.names.extend(Vec::from_iter(names.map(|name| name.to_string())));
            generator.work.extend(mixes::PACKING);
            generator.weather.extend(mixes::HASTE.into_iter().chain(mixes::TRICKLING));
        }
        if LOG_SEEDS.contains(&seed) {
            generator.names.extend(["a-journal", "f.dwg", "f.dwg-wal"].map(String::from));
            generator.work.extend(mixes::COPYING_DATABASES);
            generator.weather.extend(mixes::HASTE.into_iter().chain(mixes::TRICKLING));
        }
        if UPGRADE_SEEDS.contains(&seed) {
            generator.setup.level = hawser_model::Level(4);
            generator.weather.extend(mixes::HASTE.into_iter().chain(mixes::TRICKLING));
        }
        if seed % 4 == 3 {
            generator.names.push("a-wal".into());
            generator.weather.extend(LOCKING);
        }
        if seed >= LATER_SEEDS && generator.rng.random_ratio(1, 4) {
            generator.weather.extend(STALLS);
        }
        if seed >= LATER_SEEDS && generator.rng.random_ratio(1, 6) {
            generator.weather.push((3, |_, _, s| Step::Expel(s)));
        }
        if THEFT_SEEDS.contains(&seed) {
            generator.weather.extend(thefts::THEFTS);
        }
        if HUB_SEEDS.contains(&seed) {
            generator.weather.push((20, |g, w, s| Step::Hub(s, g.linked(w, s))));
        }
        if FEEDER_SEEDS.contains(&seed) {
            generator.weather.push((40, |g, w, s| Step::Feeder(s, g.linked(w, s))));
        }
        generator
    }

    /// The fleet of this seed.
    pub fn setup(&self) -> Setup {
        self.setup
    }

    /// What happens next in `world`.
    pub fn next(&mut self, world: &World) -> Option<Step> {
        if let Some(step) = self.opening.pop() {
            return Some(step);
        }
        if let Some(site) = self.throttled.pop() {
            return Some(Step::Throttle(site, self.rng.random_range(1..4)));
        }
        if std::mem::take(&mut self.forgetful) {
            self.weather.extend(FORGETTING);
            self.left += 100;
            return Some(Step::KeepNothing);
        }
        self.left = self.left.checked_sub(1)?;
        if let Some(left) = self.prologue.checked_sub(1) {
            self.prologue = left;
            let path = self.place(world, PRIMARY);
            let act =
                if self.rng.random_bool(0.6) { Act::Mkdir(path) } else { Act::Write(path, self.text()) };
            // Where permissions count, what is made now is for all to work on.
            let (Act::Mkdir(made) | Act::Write(made, _)) = act.clone() else { unreachable!("one of these") };
            let user = if self.first_user > 0 { self.user() } else { 0 };
            self.opening.extend((user > 0 && left > 0).then_some(Step::Do(
                PRIMARY,
                0,
                Act::Chmod(made, 0o777),
            )));
            return Some(if left == 0 { Step::Settle } else { Step::Do(PRIMARY, user, act) });
        }
        loop {
            let site = self.site();
            if let Some(act) = self.resolution(world, site) {
                return Some(Step::Do(site, self.user(), act));
            }
            // A replay that is under way goes on slowly, while people at its site work on.
            let replaying = world.replaying().filter(|_| self.rng.random_bool(0.7));
            let site = replaying.map_or(site, |(_, to)| to);
            if let Some((from, to)) = replaying.filter(|_| self.rng.random_bool(0.4)) {
                return Some(Step::Deliver(from, to, 1));
            } else if !self.exchange.is_empty() && self.rng.random_bool(0.8) {
                return self.exchange.pop();
            } else if !self.running.is_empty() && self.rng.random_bool(self.hurried) {
                let index = self.rng.random_range(0..self.running.len());
                let (site, user, acts) = &mut self.running[index];
                match acts.pop_front() {
                    Some(act) => return Some(Step::Do(*site, *user, act)),
                    None => drop(self.running.remove(index)),
                }
            } else if self.rng.random_bool(self.busy) {
                let (site, user) = (self.writer.unwrap_or(site), self.user());
                if !self.running.iter().any(|running| (running.0, running.1) == (site, user)) {
                    let acts = weighted(&mut self.rng, &self.work)(self, world, site);
                    self.running.push((site, user, acts.into()));
                }
            } else {
                let step = weighted(&mut self.rng, &self.weather)(self, world, site);
                if !self.has_upheavals && matches!(step, Step::Restore(PRIMARY) | Step::Lose(PRIMARY)) {
                    continue;
                }
                if step == Step::Settle && self.writer.is_some() {
                    self.running.clear();
                    self.writer = Some(site);
                }
                if let Step::Connect(a, b) = step {
                    self.plan_exchange(a, b);
                }
                if step == Step::Restore(site) && self.writer.is_none() && self.rng.random_ratio(1, 4) {
                    self.plan_busy_backup(world, site);
                    continue;
                }
                return Some(step);
            }
        }
    }
}
