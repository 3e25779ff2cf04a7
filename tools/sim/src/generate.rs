//! Draws a history from a seed, one step at a time, looking at what the sites show.
//!
//! Each seed first draws a temperament: how many names there are, and how likely each kind of step
//! is, with many kinds left out altogether. A rare conflict needs the same few things to happen
//! again and again, which an even mix of everything almost never does.

use std::collections::VecDeque;

use hawser_model::{Kind, NameRules};
use hawser_tree::Resolution;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::history::{Act, PRIMARY, Path, Setup, SiteIndex, Step, Text, User};
use crate::programs::Program;
use crate::shown::{Node, Tree, join};
use crate::world::World;

const USERS: User = 3;

type Draw<T> = fn(&mut Generator, &World, SiteIndex) -> T;

/// What users do, and how often in an even mix.
const WORK: [(u32, Draw<Vec<Act>>); 21] = [
    (8, |g, w, s| vec![Act::Mkdir(g.place(w, s))]),
    (8, |g, w, s| vec![Act::Write(g.place(w, s), g.text())]),
    (8, |g, w, s| vec![Act::Write(g.file(w, s), g.text())]),
    (10, |g, w, s| g.program().save(&g.file(w, s), &g.text())),
    (5, |g, w, s| vec![Act::Unlink(g.file(w, s))]),
    (4, |g, w, s| vec![Act::Rmdir(g.directory(w, s))]),
    (3, |g, w, s| remove_all(w.shown(s), &g.directory(w, s))),
    (6, |g, w, s| vec![Act::Rename(g.file(w, s), g.place(w, s))]),
    (10, |g, w, s| vec![Act::Rename(g.directory(w, s), g.place(w, s))]),
    (3, |g, w, s| vec![Act::Rename(g.anything(w, s), g.anything(w, s))]),
    (1, |g, w, s| vec![Act::RenameNew(g.anything(w, s), g.place(w, s))]),
    (2, |g, w, s| vec![Act::Swap(g.anything(w, s), g.anything(w, s))]),
    (2, |g, w, s| vec![Act::Symlink(g.place(w, s), g.text())]),
    (1, |g, w, s| vec![Act::Mkfifo(g.place(w, s))]),
    (4, |g, w, s| vec![g.attribute(w, s)]),
    (3, |g, w, s| vec![Act::Load(g.file(w, s))]),
    (3, |g, w, s| g.editor(w, s)),
    (3, |g, w, s| vec![Act::Open(g.file(w, s))]),
    (3, |g, w, s| vec![Act::Open(g.file(w, s)), Act::Close(g.text()), Act::Close(g.text())]),
    (2, |g, w, s| vec![Act::Open(g.place(w, s)), Act::Close(g.text()), Act::Fsync(g.text()), Act::Release]),
    (6, |g, _, _| vec![if g.rng.random() { Act::Close(g.text()) } else { Act::Fsync(g.text()) }]),
];

/// What users do in the seeds that are all about directories, where cycles are common.
const REARRANGING: [(u32, Draw<Vec<Act>>); 4] = [
    (3, |g, w, s| vec![Act::Mkdir(g.place(w, s))]),
    (1, |g, w, s| vec![Act::Write(g.place(w, s), g.text())]),
    (3, |g, w, s| remove_all(w.shown(s), &g.directory(w, s))),
    (12, |g, w, s| vec![Act::Rename(g.directory(w, s), g.place(w, s))]),
];

/// What users do in the seeds that are all about a few drawings, and go on working in their conflicts.
const EDITING: [(u32, Draw<Vec<Act>>); 9] = [
    (6, |g, w, s| vec![Act::Write(g.contested(w, s), g.text())]),
    (6, |g, w, s| g.program().save(&g.contested(w, s), &g.text())),
    (6, |g, w, s| {
        let file = g.contested(w, s);
        vec![Act::Load(file.clone()), Act::Write(file, g.text())]
    }),
    (6, |g, w, s| vec![Act::Open(g.contested(w, s)), Act::Close(g.text())]),
    (1, |g, _, _| vec![Act::Fsync(g.text())]),
    (1, |g, w, s| vec![g.attribute(w, s)]),
    (1, |g, w, s| vec![Act::Unlink(g.contested(w, s))]),
    (1, |g, w, s| vec![Act::Rename(g.contested(w, s), g.contested(w, s))]),
    (2, |g, w, s| g.renumbering(w, s)),
];

/// What users also do in the seeds in which permissions count.
const HIDING: [(u32, Draw<Vec<Act>>); 7] = [
    (6, |g, w, s| vec![Act::Chmod(g.anything(w, s), 0o700)]),
    (2, |g, w, s| vec![Act::Chmod(g.anything(w, s), *[0o770, 0o777].choose(&mut g.rng).expect("not empty"))]),
    (1, |g, w, s| vec![Act::Chgrp(g.anything(w, s), 10 * g.rng.random_range(1..=3))]),
    (1, |g, w, s| vec![Act::Share(g.anything(w, s), g.rng.random_range(1..=USERS))]),
    (8, |g, w, s| {
        let file = g.place(w, s);
        vec![Act::Open(file.clone()), Act::Chmod(file, 0o600), Act::Close(g.text()), Act::Release]
    }),
    (12, |g, w, s| {
        let (thing, hidden) = (g.anything(w, s), join(g.hideout(), &g.names[0].clone()));
        let inside = join(&hidden, &g.names[1].clone());
        vec![Act::Rename(thing, hidden.clone()), Act::Write(hidden, g.text()), Act::Write(inside, g.text())]
    }),
    (8, |g, w, s| vec![Act::Write(g.file(w, s), g.text())]),
];

/// The directories with which those seeds begin: a name, an owner and a mode. The owner's number is also the group's.
const HIDEOUTS: [(&str, u32, u16); 5] =
    [("h1", 1, 0o700), ("h2", 2, 0o700), ("h3", 3, 0o700), ("g10", 10, 0o770), ("g20", 20, 0o770)];

/// What else happens, and how often in an even mix.
const WEATHER: [(u32, Draw<Step>); 23] = [
    (16, |g, _, s| Step::Wait(s, *[50, 700, 2_500, 2_500].choose(&mut g.rng).expect("not empty"))),
    (6, |_, _, s| Step::Seal(s)),
    (1, |g, _, s| Step::Skew(s, g.rng.random_range(-4_000_000_000..4_000_000_000))),
    (6, |g, _, s| Step::Connect(s, g.peer(s))),
    (6, |g, w, s| Step::Cut(s, g.linked(w, s))),
    (2, |g, w, s| Step::Mute(s, g.linked(w, s))),
    (20, |g, w, s| Step::Deliver(s, g.linked(w, s), g.rng.random_range(1..4))),
    (2, |g, w, s| Step::Repeat(s, g.linked(w, s))),
    (1, |g, _, s| Step::Reingest(s, g.rng.random_range(0..4))),
    (16, |g, _, s| Step::Talk(s, g.peer(s))),
    (14, |g, _, s| Step::Meet(s, g.peer(s))),
    (8, |g, _, s| Step::Fetch(s, g.peer(s), g.rng.random())),
    (8, |_, _, s| Step::Land(s)),
    (3, |_, _, s| Step::Reclaim(s)),
    (1, |_, _, s| Step::DiskFull(s)),
    (1, |g, _, s| Step::NodeDies(s, g.rng.random_range(0..USERS))),
    (1, |_, _, s| Step::NewLeader(s)),
    (2, |_, _, s| Step::Restart(s)),
    (2, |_, _, s| Step::Backup(s)),
    (1, |_, _, s| Step::Restore(s)),
    (1, |_, _, s| Step::Lose(s)),
    (2, |_, _, s| Step::Doubt(s)),
    (1, |_, _, _| Step::Settle),
];

/// What also happens in the seeds in which programs lock files.
const LOCKING: [(u32, Draw<Step>); 2] =
    [(30, |g, w, s| Step::Lock(s, g.file(w, s))), (10, |_, _, s| Step::Unlock(s))];

/// What also happens in the seeds in which the fleet keeps nothing that it need not.
const FORGETTING: [(u32, Draw<Step>); 6] = [
    (10, |g, _, s| Step::Tidy(s, g.rng.random_range(1..6))),
    (8, |g, w, _| g.plan_reclaiming(w)),
    (8, |g, w, s| g.plan_old_backup(w, s)),
    (2, |_, _, _| Step::Settle),
    (4, |_, _, s| Step::Backup(s)),
    (4, |_, _, s| Step::Restore(s)),
];

/// What happens besides, in the seeds in which the primary and the members change.
const UPHEAVALS: [(u32, Draw<Step>); 5] = [
    (6, |_, _, s| Step::HandOver(s)),
    (4, |_, _, s| Step::TakeOver(s)),
    (1, |g, _, s| Step::Destroy(if g.rng.random() { s } else { PRIMARY })),
    (1, |_, _, s| Step::Retire(s)),
    (2, |g, _, _| if g.rng.random() { Step::Restore(PRIMARY) } else { Step::Lose(PRIMARY) }),
];

/// From this seed on, nodes may also stall, and living sites be retired. Earlier seeds keep the histories that they had.
pub const LATER_SEEDS: u64 = 1_000_000;

/// What also happens in the seeds in which nodes stall.
const STALLS: [(u32, Draw<Step>); 3] = [
    (8, |g, _, s| Step::Stall(s, g.user())),
    (3, |_, _, s| Step::Resume(s)),
    (8, |g, w, s| g.plan_stalled_save(w, s)),
];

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
            setup: Setup { sites, names: if folded { NameRules::Folded } else { NameRules::Exact } },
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
        if seed % 5 == 4 {
            generator.plan_permissions();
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
        generator
    }

    /// Root makes homes and shared directories, and leaves the rest to users, most of whom are discreet.
    fn plan_permissions(&mut self) {
        let mut acts = vec![Act::Chmod(Path::new(), 0o777)];
        for (name, owner, mode) in HIDEOUTS {
            acts.extend([
                Act::Mkdir(name.into()),
                Act::Chown(name.into(), owner),
                Act::Chmod(name.into(), mode),
            ]);
        }
        let discreet = (1..=USERS).filter(|_| self.rng.random_ratio(3, 4)).collect();
        let steps = acts.into_iter().map(|act| Step::Do(PRIMARY, 0, act));
        self.opening = [Step::Permissions(discreet)].into_iter().chain(steps).rev().collect();
        self.work.extend(HIDING);
        (self.first_user, self.left) = (1, self.left + 100);
    }

    fn user(&mut self) -> User {
        self.first_user + self.rng.random_range(0..USERS)
    }

    fn hideout(&mut self) -> &'static str {
        HIDEOUTS.choose(&mut self.rng).expect("not empty").0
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

    /// A few messages each way, after which the link may break.
    fn plan_exchange(&mut self, a: SiteIndex, b: SiteIndex) {
        self.exchange.extend(self.rng.random::<bool>().then_some(Step::Cut(a, b)));
        for turn in 0..self.rng.random_range(2..7) {
            let (from, to) = if turn % 2 == 0 { (a, b) } else { (b, a) };
            self.exchange.push(Step::Deliver(from, to, self.rng.random_range(1..4)));
        }
        self.exchange.push(Step::Wait(a, 3_000));
    }

    /// Every site acknowledges, and the primary truncates.
    fn plan_reclaiming(&mut self, world: &World) -> Step {
        let primary = world.primary().unwrap_or(PRIMARY);
        if !self.primary_away && self.setup.sites <= 5 {
            self.exchange.push(Step::Tidy(primary, self.rng.random_range(1..100)));
            for site in (0..self.setup.sites).filter(|site| *site != primary) {
                self.exchange.extend([
                    Step::Meet(site, primary),
                    Step::Tidy(site, 100),
                    Step::Meet(site, primary),
                ]);
            }
        }
        Step::Tidy(primary, 1)
    }

    /// A site is restored from a backup with files that have since been forgotten, and works on those.
    fn plan_old_backup(&mut self, world: &World, site: SiteIndex) -> Step {
        if site == PRIMARY && !self.has_upheavals
            || self.primary_away
            || self.writer.is_some()
            || !self.exchange.is_empty()
        {
            return Step::Seal(site);
        }
        let (peer, files) = (self.peer(site), [(); 3].map(|()| self.file(world, site)));
        let mut work = |site| {
            let act = |file: &Path| match self.rng.random_range(0..5) {
                0 | 1 => Act::Write(file.clone(), self.text()),
                2 => Act::Rename(file.clone(), self.place(world, site)),
                _ => Act::Unlink(file.clone()),
            };
            Vec::from_iter(files.iter().map(act).map(|act| Step::Do(site, 0, act)))
        };
        let (ashore, aboard) = (work(peer), work(site));
        // The rest of the transfer goes slowly, like any long replay.
        for _ in 0..3 {
            self.exchange.extend([Step::Deliver(peer, site, 2), Step::Deliver(site, peer, 2)]);
        }
        self.exchange.extend([Step::Wait(site, 3_000), Step::Connect(site, peer)]);
        // Out of everybody's reach, it may take over, or resume as the primary.
        let alone = [Step::Wait(site, 7_000), Step::TakeOver(site)];
        let alone = alone.into_iter().take(if self.has_upheavals { self.rng.random_range(0..=2) } else { 0 });
        self.exchange.extend(aboard.into_iter().chain(alone).chain([Step::Restore(site)]));
        self.plan_reclaiming(world);
        self.exchange.extend([Step::Settle].into_iter().chain(ashore));
        Step::Backup(site)
    }

    /// A save whose node stalls after one of its steps, while another site's work arrives.
    fn plan_stalled_save(&mut self, world: &World, site: SiteIndex) -> Step {
        let (site, user) = (self.writer.unwrap_or(site), self.user());
        let acts = self.program().save(&self.contested(world, site), &self.text());
        let mut steps = Vec::from_iter(acts.into_iter().map(|act| Step::Do(site, user, act)));
        let at = self.rng.random_range(1..=steps.len());
        steps.splice(at..at, [Step::Wait(site, 2_500), Step::Meet(site, self.peer(site))]);
        self.exchange.extend(steps.into_iter().rev());
        Step::Stall(site, user)
    }

    /// A backup that is made between two renames of one file, and restored after both have left the site.
    fn plan_busy_backup(&mut self, world: &World, site: SiteIndex) {
        let (file, interim, last) =
            (self.file(world, site), self.place(world, site), self.place(world, site));
        let rename = |from, to| Step::Do(site, 0, Act::Rename(from, to));
        let (first, second, peer) = (rename(file, interim.clone()), rename(interim, last), self.peer(site));
        let steps = [
            first,
            Step::Backup(site),
            second,
            Step::Seal(site),
            Step::Meet(site, peer),
            Step::Restore(site),
        ];
        self.exchange.extend(steps.into_iter().rev());
    }

    /// In a large fleet a few sites do most of the work, or they would seldom touch the same thing.
    fn site(&mut self) -> SiteIndex {
        let among = if self.rng.random() { self.setup.sites } else { self.setup.sites.min(5) };
        self.rng.random_range(0..among)
    }

    fn peer(&mut self, site: SiteIndex) -> SiteIndex {
        if self.primary_away && site == PRIMARY {
            return site;
        }
        loop {
            let peer = self.site();
            if peer != site && !(self.primary_away && peer == PRIMARY) {
                return peer;
            }
        }
    }

    fn linked(&mut self, world: &World, site: SiteIndex) -> SiteIndex {
        let away = |end: SiteIndex| self.primary_away && end == PRIMARY;
        let peers: Vec<_> = world.peers(site).filter(|peer| !away(site) && !away(*peer)).collect();
        peers.choose(&mut self.rng).copied().unwrap_or(site)
    }

    fn text(&mut self) -> Text {
        self.saves += 1;
        match self.rng.random_bool(self.twins) {
            true => (*["", "same", "same", "twin"].choose(&mut self.rng).expect("not empty")).to_owned(),
            false => format!("v{}", self.saves),
        }
    }

    fn program(&mut self) -> Program {
        *Program::ALL.choose(&mut self.rng).expect("not empty")
    }

    fn resolution(&mut self, world: &World, site: SiteIndex) -> Option<Act> {
        if self.writer.is_some() || !self.rng.random_bool(self.tidy) {
            return None;
        }
        let view = world.view(site);
        let path = self.pick(world.shown(site), |node| view.has_conflict(node.item.ino))?;
        Some(Act::Resolve(path, self.rng.random_range(0..Resolution::ALL.len())))
    }

    fn editor(&mut self, world: &World, site: SiteIndex) -> Vec<Act> {
        let (file, program) = (self.file(world, site), self.program());
        [vec![Act::Load(file.clone())], program.save(&file, &self.text()), program.save(&file, &self.text())]
            .concat()
    }

    /// One file makes way for another, whose name is then left empty, or taken by the first or by a new file.
    fn renumbering(&mut self, world: &World, site: SiteIndex) -> Vec<Act> {
        let (one, two, spare) = (self.file(world, site), self.file(world, site), self.place(world, site));
        let last = match self.rng.random_range(0..4) {
            0 => Act::Rename(spare.clone(), one.clone()),
            1 => Act::Write(one.clone(), self.text()),
            2 => Act::Swap(spare.clone(), two.clone()),
            _ => Act::Release,
        };
        vec![Act::Rename(two.clone(), spare), Act::Rename(one, two), last]
    }

    fn attribute(&mut self, world: &World, site: SiteIndex) -> Act {
        let path = if self.rng.random_ratio(1, 20) { Path::new() } else { self.anything(world, site) };
        let value = self.rng.random::<bool>().then(|| self.rng.random_range(0..2).to_string());
        match self.rng.random_range(0..6) {
            0 | 1 => Act::Chmod(path, *[0o644, 0o755, 0o700].choose(&mut self.rng).expect("not empty")),
            2 => Act::Chown(path, self.rng.random_range(0..2)),
            3 => Act::Touch(path, self.rng.random_range(-5..1_000_000)),
            4 => Act::Xattr(path, "security.NTACL".into(), value),
            _ => Act::Xattr(path, "user.note".into(), value),
        }
    }

    /// A name in a directory, free or not. Now and then it is one that a conflict copy has somewhere.
    fn place(&mut self, world: &World, site: SiteIndex) -> Path {
        if self.rng.random_ratio(1, 12) {
            let elsewhere = self.site();
            if let Some(copy) = self.pick(world.shown(elsewhere), |node| node.item.is_copy) {
                return copy;
            }
        }
        let deep = self.rng.random_ratio(3, 4);
        let directory = self.pick(world.shown(site), |node| deep && node.item.body.is_directory());
        join(&directory.unwrap_or_default(), self.names.choose(&mut self.rng).expect("not empty"))
    }

    fn file(&mut self, world: &World, site: SiteIndex) -> Path {
        let file = self.pick(world.shown(site), |node| node.item.body.kind() == Kind::File);
        file.unwrap_or_else(|| self.place(world, site))
    }

    /// A file that is a conflict copy or has one, if there is any.
    fn contested(&mut self, world: &World, site: SiteIndex) -> Path {
        let view = world.view(site);
        let is_it = |node: &Node| node.item.body.kind() == Kind::File && view.has_conflict(node.item.ino);
        self.pick(world.shown(site), is_it).unwrap_or_else(|| self.file(world, site))
    }

    fn directory(&mut self, world: &World, site: SiteIndex) -> Path {
        let directory = self.pick(world.shown(site), |node| node.item.body.is_directory());
        directory.unwrap_or_else(|| self.place(world, site))
    }

    fn anything(&mut self, world: &World, site: SiteIndex) -> Path {
        self.pick(world.shown(site), |_| true).unwrap_or_else(|| self.place(world, site))
    }

    fn pick(&mut self, tree: &Tree, wanted: impl Fn(&Node) -> bool) -> Option<Path> {
        let nodes: Vec<_> = tree.nodes().filter(|node| node.at.is_some() && wanted(node)).collect();
        nodes.choose(&mut self.rng).map(|node| node.path.clone())
    }
}

/// Leaves out about a third of the choices, and makes a few of the others much more likely.
fn tilt<T: Copy>(rng: &mut ChaCha8Rng, even: &[(u32, T)]) -> Vec<(u32, T)> {
    let mut choices = even.to_vec();
    choices.shuffle(rng);
    choices.truncate(rng.random_range(even.len() / 3..=even.len()));
    for (weight, _) in &mut choices {
        *weight *= if rng.random_ratio(1, 5) { 5 } else { 1 };
    }
    choices
}

fn weighted<T: Copy>(rng: &mut ChaCha8Rng, choices: &[(u32, T)]) -> T {
    choices.choose_weighted(rng, |choice| choice.0).expect("weights are positive").1
}

/// `rm -r`.
fn remove_all(tree: &Tree, directory: &str) -> Vec<Act> {
    let inside = format!("{directory}/");
    let mut doomed: Vec<_> =
        tree.nodes().filter(|node| node.path == directory || node.path.starts_with(&inside)).collect();
    doomed.sort_by(|a, b| b.path.cmp(&a.path));
    let remove =
        |node: &Node| if node.item.body.is_directory() { Act::Rmdir } else { Act::Unlink }(node.path.clone());
    doomed.into_iter().map(remove).collect()
}
