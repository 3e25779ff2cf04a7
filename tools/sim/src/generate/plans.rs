//! Runs of steps that chance alone would hardly ever put together.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::mixes::{HIDEOUTS, HIDING};
use super::{Generator, USERS};
use crate::history::{Act, PRIMARY, Path, SiteIndex, Step};
use crate::shown::join;
use crate::world::World;

impl Generator {
    /// Root makes homes and shared directories, and leaves the rest to users, most of whom are discreet.
    pub(super) fn plan_permissions(&mut self) {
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

    /// Two sites make one folder for a group, and work in it. They may then meet, and either maker may change its mode.
    pub(super) fn plan_same_folder(&mut self, world: &World, site: SiteIndex) -> Step {
        if self.writer.is_some() {
            return Step::Seal(site);
        }
        let (folder, peer) = (self.place(world, site) + "2", self.peer(site));
        // User 1 is in both groups, and each of the others in one.
        let (group, other) = (10 * self.rng.random_range(1..=2), self.rng.random_range(2..=USERS));
        let (mut steps, mut later) = (Vec::new(), vec![Step::Meet(site, peer)]);
        for (site, user) in [(site, 1), (peer, other)] {
            let file = join(&folder, self.names.choose(&mut self.rng).expect("not empty"));
            let mode = *[0o700, 0o770, 0o770, 0o775].choose(&mut self.rng).expect("not empty");
            let by = |act| Step::Do(site, user, act);
            steps.extend(
                [Act::MkdirFor(folder.clone(), group), Act::Write(file.clone(), self.text())].map(by),
            );
            later.extend([Act::Chmod(folder.clone(), mode), Act::Write(file, self.text())].map(by));
        }
        later.shuffle(&mut self.rng);
        self.exchange.extend(steps.into_iter().chain(later).rev());
        Step::Seal(site)
    }

    /// A few messages each way, after which the link may break.
    pub(super) fn plan_exchange(&mut self, a: SiteIndex, b: SiteIndex) {
        self.exchange.extend(self.rng.random::<bool>().then_some(Step::Cut(a, b)));
        for turn in 0..self.rng.random_range(2..7) {
            let (from, to) = if turn % 2 == 0 { (a, b) } else { (b, a) };
            self.exchange.push(Step::Deliver(from, to, self.rng.random_range(1..4)));
        }
        self.exchange.push(Step::Wait(a, 3_000));
    }

    /// Every site acknowledges, and the primary truncates.
    pub(super) fn plan_reclaiming(&mut self, world: &World) -> Step {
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
    pub(super) fn plan_old_backup(&mut self, world: &World, site: SiteIndex) -> Step {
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
    pub(super) fn plan_stalled_save(&mut self, world: &World, site: SiteIndex) -> Step {
        let (site, user) = (self.writer.unwrap_or(site), self.user());
        let acts = self.program().save(&self.contested(world, site), &self.text());
        let mut steps = Vec::from_iter(acts.into_iter().map(|act| Step::Do(site, user, act)));
        let at = self.rng.random_range(1..=steps.len());
        steps.splice(at..at, [Step::Wait(site, 2_500), Step::Meet(site, self.peer(site))]);
        self.exchange.extend(steps.into_iter().rev());
        Step::Stall(site, user)
    }

    /// A backup that is made between two renames of one file, and restored after both have left the site.
    pub(super) fn plan_busy_backup(&mut self, world: &World, site: SiteIndex) {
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
}
