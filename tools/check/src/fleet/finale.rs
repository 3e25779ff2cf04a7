//! What ends a run: a few long or drastic events, each once the fleet has settled after the last.
//!
//! A site that loses its disks, or is retired, may lose saves that had not left it. So that site saves
//! only notes when it happens, and every other check stays as strict as it was. The other sites work as ever.

use std::process::Child;
use std::slice;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hawser_lab::Link;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::fs::statvfs;

use super::gate::Pass;
use super::injector::{Injector, Ongoing};
use super::plan::Planned;
use super::{PATIENCE, disks};
use crate::client::Role;
use crate::history::FaultKind::*;

/// For how long clients work on each side of a disaster.
const SPELL: Duration = Duration::from_secs(5);
/// Somewhat longer than the cuts in which sharing is judged.
const PRIMARY_AWAY: Duration = Duration::from_secs(28);
/// Somewhat longer than an open log may take to reach other sites.
const LULL: Duration = Duration::from_secs(68);
/// What `df` says of a mount that an influx is aimed at. The flooder saves far more.
const INFLUX_ROOM: u64 = 48 << 20;

impl<'a> Injector<'a> {
    /// Copies all of a site's disks in one instant, for its finale.
    pub fn back_up(&'a self, finale: &Planned) -> Result<()> {
        let (plan, state) = (&self.fleet.0[finale.site], &self.sites[finale.site]);
        let nodes = plan.node_names();
        let Some(pass) = state.gate.enter(&nodes, self.deadline()) else { return Ok(()) };
        let ongoing = self.copy_disks(&plan.name, &nodes, finale)?;
        state.backups.lock().insert(finale.kind, state.harm.lock().as_backed_up());
        drop(pass);
        ongoing.finish();
        Ok(())
    }

    /// Copies the disks of `who`, which is `nodes`, in one instant.
    fn copy_disks(&'a self, who: &str, nodes: &[String], finale: &Planned) -> Result<Ongoing<'a>> {
        let mut ongoing = self.begin(Backup, nodes, format!("for {:?}", finale.kind));
        self.lab.pause(who)?;
        ongoing.lasts(|| self.lab.snapshot_disk(who, &label(finale)))?;
        self.lab.resume(who)?;
        Ok(ongoing)
    }

    /// Does a finale, from beginning to end.
    pub fn finale(&'a self, planned: &Planned) -> Result<()> {
        self.prolong(PATIENCE);
        let rng = &mut ChaCha8Rng::seed_from_u64(planned.seed);
        match planned.kind {
            PrimaryAway => self.primary_away(rng),
            Influx => self.influx(planned.site, rng),
            Lull => self.lull(planned, rng),
            Retire => self.retire(planned.site, rng),
            _ => self.disaster(planned, rng),
        }
    }

    fn primary_away(&'a self, rng: &mut impl Rng) -> Result<()> {
        // All the others stay together, or only the two vessels.
        let mut together = self.names(&self.others(self.primary()));
        if together.len() < 2 {
            return Ok(());
        } else if rng.random_ratio(1, 3) {
            together.drain(..together.len() - 2);
        }
        // Sharing is judged only among sites that no fault has troubled for a while.
        sleep(SPELL + Duration::from_secs(1));
        let ongoing = self.begin(PrimaryAway, &[], "");
        self.part(Partition, &together, || {
            let mut clients = self.start_all(&self.nodes(&self.members()), Role::Editor, PRIMARY_AWAY)?;
            clients.extend(self.start_all(&self.one_node_each(None), Role::Scribe, PRIMARY_AWAY)?);
            self.clients.await_all(clients, PATIENCE)?;
            together.iter().try_for_each(|site| self.await_readable(site, &together))
        })??;
        ongoing.end();
        Ok(())
    }

    /// Gives open logs the time in which they must reach other sites. Then one site ends with them open.
    fn lull(&'a self, planned: &Planned, rng: &mut impl Rng) -> Result<()> {
        let mut clients = self.start_all(&self.nodes(&self.members()), Role::Logger, LULL + SPELL)?;
        clients.extend(self.start_all(&self.one_node_each(None), Role::Reader, LULL + SPELL)?);
        let mut ongoing = self.begin(Lull, &[], "");
        ongoing.lasts(|| sleep(LULL));
        ongoing.finish();
        self.inject(&Planned { kind: if rng.random() { Stop } else { PowerLoss }, ..planned.clone() })?;
        self.clients.await_all(clients, PATIENCE)
    }

    /// Retires a site that is saving notes. If it is the primary, it hands over first.
    fn retire(&'a self, site: usize, rng: &mut impl Rng) -> Result<()> {
        let (name, nodes) = (self.names(&[site]), self.nodes(&[site]));
        let mut working = self.clients.start_steady(&self.nodes(&self.others(site)), 4 * SPELL)?;
        if self.primary() == site {
            self.hand_over(site, rng)?;
        }
        working.extend(self.start_all(&self.one_node_each(Some(site)), Role::Scribe, 3 * SPELL)?);
        let scribes = self.start_all(&nodes, Role::Scribe, 2 * SPELL)?;
        sleep(SPELL / 2);
        self.part_if_any(&name[..usize::from(rng.random::<bool>())], || {
            sleep(SPELL / 2);
            let mut ongoing = self.begin(Retire, &name, "");
            let primary = &self.fleet.0[self.primary()].name;
            ongoing
                .lasts(|| self.insist(primary, &["site", "retire", &name[0], "--lose-history", "--yes"]))?;
            self.retired.get_or_init(|| site);
            ongoing.finish();
            self.clients.await_all(scribes, PATIENCE)
        })??;
        self.clients.await_all(working, PATIENCE)?;
        self.clients.run(nodes.choose(rng).expect("some nodes"), Role::Rescuer)
    }

    fn influx(&'a self, site: usize, rng: &mut impl Rng) -> Result<()> {
        let (nodes, mut others) = (self.fleet.0[site].node_names(), self.one_node_each(Some(site)));
        others.shuffle(rng);
        let source = [crate::layout::site_of(&others[0]).to_owned()];
        // On the usual links, enough to fill a disk would take minutes to arrive.
        self.fleet.0.iter().try_for_each(|site| self.lab.reshape(&site.name, Link::new(100.0, 20, 0.0)))?;

        let mut ongoing = self.begin(Influx, &nodes, format!("from {}", source[0]));
        let mut clients = self.start_all(&others[..1], Role::Flooder, SPELL)?;
        sleep(Duration::from_millis(rng.random_range(0..2000)));
        for node in &nodes {
            let free = |path| statvfs(path).map(|it| it.f_bavail * it.f_frsize);
            let reserve = free(self.lab.disk_dir(node))?.saturating_sub(free(self.lab.mount(node))?);
            disks::fill(&self.lab.disk_dir(node), reserve + INFLUX_ROOM)?;
        }
        ongoing.lasts(|| {
            clients.extend(self.start_all(&nodes, Role::Scribe, 2 * SPELL)?);
            self.clients.await_all(clients, PATIENCE)?;
            // By the time that a site with room has it all, so would this one, if nothing held it back.
            others.last().iter().try_for_each(|witness| self.await_readable(witness, &source))?;
            self.clients.await_all(self.start_all(&nodes, Role::Scribe, SPELL)?, PATIENCE)
        })?;
        nodes.iter().try_for_each(|node| disks::unfill(&self.lab.disk_dir(node)))?;
        ongoing.finish();
        Ok(())
    }

    /// A site loses disks while notes are being saved, and is mended as `docs/site.md` says.
    fn disaster(&'a self, planned: &Planned, rng: &mut impl Rng) -> Result<()> {
        let (lab, kind, state) = (self.lab, planned.kind, &self.sites[planned.site]);
        let site = &self.fleet.0[planned.site].name;
        if matches!(kind, OldSite | BusyBackup) && !state.backups.lock().contains_key(&kind) {
            self.back_up(planned)?;
            let clients = self.clients.start_steady(&self.nodes(&[planned.site]), 2 * SPELL)?;
            self.clients.await_all(clients, PATIENCE)?;
            self.settle()?;
        }
        let working = self.clients.start_steady(&self.nodes(&self.others(planned.site)), 5 * SPELL)?;
        // The node whose data has been harmed is the first to be lost, since it may be the worse for it.
        let mut nodes = self.fleet.0[planned.site].node_names();
        nodes.shuffle(rng);
        nodes.sort_by_key(|node| !state.harm.lock().is_whole(node));
        let mut lost = nodes.split_off(match kind {
            LostMinority => nodes.len() / 2 + 1,
            LostMajority | LostSite => 1,
            _ => nodes.len(),
        });
        // A node of a lost majority may come back with an old disk instead of an empty one.
        let goes_back = |node: &mut String| {
            kind == LostMajority && rng.random_ratio(1, 3) && state.harm.lock().is_whole(node)
        };
        let old = Vec::from_iter(lost.extract_if(.., goes_back));
        old.iter().try_for_each(|node| {
            self.copy_disks(node, slice::from_ref(node), planned).map(Ongoing::finish)
        })?;
        nodes.extend(old.iter().cloned());
        let enter = |nodes| state.gate.enter(nodes, self.deadline()).context("a node is busy");
        let (pass, lost_pass) = (enter(&nodes)?, enter(&lost)?);

        // Without the primary, what comes back has never been committed.
        let primary = self.names(&[self.primary()]);
        let away = if kind != LostSite && rng.random_ratio(1, 3) { &primary[..] } else { &[] };
        let mut ongoing = self.part_if_any(away, || {
            let mut scribes =
                self.start_all(&self.one_node_each(Some(planned.site)), Role::Scribe, 2 * SPELL)?;
            scribes.extend(self.start_all(&[&nodes[..], &lost].concat(), Role::Scribe, SPELL)?);
            sleep(SPELL / 4);
            // A survivor that stops early lacks what the others acknowledge meanwhile.
            let early = (kind == LostMajority).then(|| self.begin(Kill, &nodes[..1], "to fall behind"));
            early.iter().try_for_each(|_| lab.kill(&nodes[0]))?;
            sleep(SPELL / 2);
            let ongoing = self.begin(kind, &[&nodes[..], &lost].concat(), format!("{nodes:?} carry on"));
            lab.kill(site)?;
            early.into_iter().for_each(|early| early.end());
            self.clients.await_all(scribes, PATIENCE).map(|()| ongoing)
        })??;

        // While it is cut off, the site must name new saves without knowing what it had sent.
        let alone = if kind != LostSite && rng.random_ratio(2, 3) { slice::from_ref(site) } else { &[] };
        let mut absent = self.begin(EmptyDisk, &lost, "lost for good");
        let is_superseded = state.superseded.lock().contains(&kind);
        self.part_if_any(alone, || {
            ongoing.lasts(|| {
                lost.iter().try_for_each(|node| lab.wipe(node))?;
                old.iter().try_for_each(|node| lab.roll_back(node, &label(planned)))?;
                self.mend(planned, &nodes, pass, rng)?;
                if is_superseded && alone.is_empty() { self.reinstate(&nodes) } else { Ok(()) }
            })?;
            ongoing.fault.targets.clone_from(&nodes);
            ongoing.finish();
            let mut clients = self.start_all(&nodes, Role::Scribe, SPELL)?;
            clients.extend(self.start_all(&nodes, Role::Editor, SPELL)?);
            self.clients.await_all(clients, PATIENCE)
        })??;
        if is_superseded && !alone.is_empty() {
            self.reinstate(&nodes)?;
        }
        absent.lasts(|| lost.iter().try_for_each(|node| lab.start(node)))?;
        drop(lost_pass);
        absent.finish();
        self.clients.await_all(working, PATIENCE)
    }

    fn mend(&'a self, planned: &Planned, nodes: &[String], pass: Pass, rng: &mut impl Rng) -> Result<()> {
        let (lab, site) = (self.lab, &self.fleet.0[planned.site].name);
        match planned.kind {
            OldSite | BusyBackup => {
                let (state, then) = (
                    &self.sites[planned.site],
                    self.sites[planned.site].backups.lock()[&planned.kind].clone(),
                );
                *state.harm.lock() = then;
                lab.roll_back(site, &label(planned))?
            }
            LostSite => {
                lab.wipe(site)?;
                if self.primary() == planned.site {
                    self.replace_primary(rng)?;
                }
                let token = self.insist(&self.fleet.0[self.primary()].name, &["invite", "--site", site])?;
                let (data, listen) = (lab.data_dir(&nodes[0]), lab.address(&nodes[0]).to_string());
                let place = ["--data", &data.to_string_lossy(), "--listen", &listen];
                self.insist(
                    &nodes[0],
                    &[&["join", "--rebuild", "--token", token.trim()], &place[..]].concat(),
                )?;
            }
            _ => {}
        }
        if planned.kind == LostSite || nodes.len() < self.fleet.0[planned.site].nodes {
            let state = &self.sites[planned.site];
            state.superseded.lock().extend(state.backups.lock().keys());
        }
        self.bring_up(nodes)?;
        drop(pass);
        match planned.kind {
            LostSite => {
                lab.wait_ready(&nodes[0], PATIENCE)?;
                self.await_readable(&nodes[0], &self.names(&[self.primary()]))
            }
            _ if nodes.len() == self.fleet.0[planned.site].nodes => Ok(()),
            _ => {
                // An administrator first sees to it that every node that still exists is running.
                sleep(Duration::from_secs(3));
                self.insist(nodes.choose(rng).expect("a survivor"), &["recover", "--yes"]).map(drop)
            }
        }
    }

    /// A backup from before its site was rebuilt or recovered must be refused, until an administrator says otherwise.
    fn reinstate(&self, nodes: &[String]) -> Result<()> {
        let deadline = Instant::now() + PATIENCE / 3;
        while !self.insist(&nodes[0], &["status", "--json"])?.contains(r#""superseded""#) {
            ensure!(Instant::now() < deadline, "{} was not told that it has been superseded", nodes[0]);
            sleep(Duration::from_millis(250));
        }
        self.insist(&nodes[0], &["recover", "--yes"])?;
        nodes.iter().try_for_each(|node| Ok(self.lab.wait_ready(node, PATIENCE)?))
    }

    /// Runs a command that must succeed, though perhaps not at once, and returns what it printed.
    fn insist(&self, at: &str, args: &[&str]) -> Result<String> {
        let deadline = Instant::now() + PATIENCE / 6;
        loop {
            let output = self.lab.hawser_within(at, args, PATIENCE / 3)?;
            if output.status.success() {
                return Ok(String::from_utf8(output.stdout)?);
            }
            let said = String::from_utf8_lossy(&output.stderr);
            ensure!(Instant::now() < deadline, "`hawser {}` fails at {at}: {said}", args[0]);
            sleep(Duration::from_secs(1));
        }
    }

    /// A site that lost its disks may have left versions missing. Whether it may is judged from the final trees.
    fn await_readable(&self, at: &str, sites: &[String]) -> Result<()> {
        let named = sites.iter().flat_map(|site| ["--site", site]);
        let args: Vec<_> = named.chain(["--readable", "--allow-missing"]).collect();
        self.lab.wait(at, &args, PATIENCE).with_context(|| format!("{at} did not get the saves of {sites:?}"))
    }

    pub fn part_if_any<T>(&'a self, side: &[String], meanwhile: impl FnOnce() -> T) -> Result<T> {
        if side.is_empty() { Ok(meanwhile()) } else { self.part(Partition, side, meanwhile) }
    }

    fn one_node_each(&self, except: Option<usize>) -> Vec<String> {
        let sites = self.members().into_iter().filter(|&site| Some(site) != except);
        sites.map(|site| self.fleet.0[site].node_names().remove(0)).collect()
    }

    fn start_all(&self, nodes: &[String], role: Role, length: Duration) -> Result<Vec<Child>> {
        nodes.iter().map(|node| self.clients.start(node, role, length)).collect()
    }
}

/// What the old disks that a finale puts back are called.
fn label(finale: &Planned) -> String {
    format!("{:?}", finale.kind).to_lowercase()
}
