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

/// What also happens in the seeds in which the fleet keeps nothing that it need not.
const FORGETTING: [(u32, Draw<Step>); 6] = [
    (10, |g, _, s| Step::Tidy(s, g.rng.random_range(1..6))),
    (8, |g, _, _| g.plan_reclaiming()),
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
        let has_upheavals = rng.random_ratio(1, 3) && seed % 3 != 2;
        Self {
            has_upheavals,
            setup: Setup { sites, names: if folded { NameRules::Folded } else { NameRules::Exact } },
            names,
            work: if rng.random_ratio(1, 6) { REARRANGING.to_vec() } else { tilt(&mut rng, &WORK) },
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
            forgetful: seed % 3 == 2,
            prologue: rng.random_range(1..12),
            left: rng.random_range(40..200),
            saves: 0,
            rng,
        }
    }

    /// The fleet of this seed.
    pub fn setup(&self) -> Setup {
        self.setup
    }

    /// What happens next in `world`.
    pub fn next(&mut self, world: &World) -> Option<Step> {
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
            return Some(if left == 0 { Step::Settle } else { Step::Do(PRIMARY, 0, act) });
        }
        loop {
            let site = self.site();
            if let Some(act) = self.resolution(world, site) {
                return Some(Step::Do(site, self.rng.random_range(0..USERS), act));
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
                let (site, user) = (self.writer.unwrap_or(site), self.rng.random_range(0..USERS));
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
    fn plan_reclaiming(&mut self) -> Step {
        if !self.primary_away && self.setup.sites <= 5 {
            self.exchange.push(Step::Tidy(PRIMARY, self.rng.random_range(1..100)));
            for site in 1..self.setup.sites {
                self.exchange.extend([
                    Step::Meet(site, PRIMARY),
                    Step::Tidy(site, 100),
                    Step::Meet(site, PRIMARY),
                ]);
            }
        }
        Step::Tidy(PRIMARY, 1)
    }

    /// A site is restored from a backup with files that have since been forgotten, and works on those.
    fn plan_old_backup(&mut self, world: &World, site: SiteIndex) -> Step {
        if site == PRIMARY || self.primary_away || self.writer.is_some() || !self.exchange.is_empty() {
            return Step::Seal(site);
        }
        let files = [(); 3].map(|()| self.file(world, site));
        let mut work = |site| {
            let act = |file: &Path| match self.rng.random_range(0..5) {
                0 | 1 => Act::Write(file.clone(), self.text()),
                2 => Act::Rename(file.clone(), self.place(world, site)),
                _ => Act::Unlink(file.clone()),
            };
            Vec::from_iter(files.iter().map(act).map(|act| Step::Do(site, 0, act)))
        };
        let (ashore, aboard) = (work(PRIMARY), work(site));
        // The rest of the transfer goes slowly, like any long replay.
        for _ in 0..3 {
            self.exchange.extend([Step::Deliver(PRIMARY, site, 2), Step::Deliver(site, PRIMARY, 2)]);
        }
        self.exchange.push(Step::Connect(site, PRIMARY));
        self.exchange.extend(aboard.into_iter().chain([Step::Restore(site)]));
        self.plan_reclaiming();
        self.exchange.extend([Step::Settle].into_iter().chain(ashore));
        Step::Backup(site)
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
