//! What ends a run: one long or drastic event, once the fleet has settled after its other faults.
//!
//! A site that loses its disks may lose saves that had not left it. So only notes are being saved
//! when that happens, and every other check stays as strict as it was.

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

use super::gate::{Need, Pass};
use super::injector::Injector;
use super::plan::Planned;
use super::{PATIENCE, disks};
use crate::client::Role;
use crate::history::FaultKind::*;

/// The label of a whole site's old disks.
const BACKUP: &str = "backup";
/// For how long clients work on each side of a disaster.
const SPELL: Duration = Duration::from_secs(5);
/// Just longer than the cuts in which sharing is judged.
const PRIMARY_AWAY: Duration = Duration::from_secs(26);
/// What `df` says of a mount that an influx is aimed at. The flooder saves far more.
const INFLUX_ROOM: u64 = 48 << 20;

impl<'a> Injector<'a> {
    /// Copies all of a site's disks in one instant, for its finale.
    pub fn back_up(&'a self, site: usize) -> Result<()> {
        let (plan, state) = (&self.fleet.0[site], &self.sites[site]);
        let nodes = plan.node_names();
        let Some(mut pass) = state.gate.enter(&nodes, Need::Rebuild, self.deadline()) else { return Ok(()) };
        let mut ongoing = self.begin(Backup, &nodes, "");
        self.lab.pause(&plan.name)?;
        ongoing.lasts(|| self.lab.snapshot_disk(&plan.name, BACKUP))?;
        self.lab.resume(&plan.name)?;
        state.backed_up.get_or_init(|| ());
        pass.release_nodes();
        ongoing.finish();
        Ok(())
    }

    /// Does a finale, from beginning to end.
    pub fn finale(&'a self, planned: &Planned) -> Result<()> {
        self.prolong(PATIENCE);
        let rng = &mut ChaCha8Rng::seed_from_u64(planned.seed);
        match planned.kind {
            PrimaryAway => self.primary_away(rng),
            Influx => self.influx(planned.site, rng),
            _ => self.disaster(planned, rng),
        }
    }

    fn primary_away(&'a self, rng: &mut impl Rng) -> Result<()> {
        // All the others stay together, or only the two vessels.
        let first = if rng.random_ratio(2, 3) { 1 } else { self.fleet.0.len() - 2 };
        let together: Vec<_> = self.fleet.0[first..].iter().map(|site| site.name.clone()).collect();
        // Sharing is judged only among sites that no fault has troubled for a while.
        sleep(SPELL);
        self.part(Partition, &together, || {
            let mut clients = self.start_all(&self.fleet.nodes(), Role::Editor, PRIMARY_AWAY)?;
            clients.extend(self.start_all(&self.one_node_each(None), Role::Scribe, PRIMARY_AWAY)?);
            self.clients.await_all(clients, PATIENCE)?;
            together.iter().try_for_each(|site| self.await_readable(site, &together))
        })?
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
        if matches!(kind, OldSite | BusyBackup) && state.backed_up.get().is_none() {
            self.back_up(planned.site)?;
            let nodes = self.fleet.0[planned.site].node_names();
            let clients = Role::STEADY.map(|role| self.start_all(&nodes, role, 2 * SPELL));
            clients.into_iter().try_for_each(|clients| self.clients.await_all(clients?, PATIENCE))?;
            lab.settle(PATIENCE)?;
        }
        // The node whose data has been harmed is the first to be lost, since it may be the worse for it.
        let mut nodes = self.fleet.0[planned.site].node_names();
        nodes.shuffle(rng);
        nodes.sort_by_key(|node| state.frail.get() == Some(node));
        let lost = nodes.split_off(match kind {
            LostMinority => nodes.len() / 2 + 1,
            LostMajority | LostSite => 1,
            _ => nodes.len(),
        });
        let enter = |nodes| state.gate.enter(nodes, Need::Nodes, self.deadline()).context("a node is busy");
        let (mut pass, lost_pass) = (enter(&nodes)?, enter(&lost)?);

        // Without the primary, what comes back has never been committed.
        let primary = [self.primary().to_owned()];
        let away = if kind != LostSite && rng.random_ratio(1, 3) { &primary[..] } else { &[] };
        let mut ongoing = self.part_if_any(away, || {
            let mut scribes =
                self.start_all(&self.one_node_each(Some(planned.site)), Role::Scribe, 2 * SPELL)?;
            scribes.extend(self.start_all(&[&nodes[..], &lost].concat(), Role::Scribe, SPELL)?);
            sleep(SPELL / 4);
            // A survivor that stops early lacks what the others acknowledge meanwhile.
            let early = (kind == LostMajority).then(|| self.begin(Kill, &nodes, "to fall behind"));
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
        self.part_if_any(alone, || {
            ongoing.lasts(|| {
                lost.iter().try_for_each(|node| lab.wipe(node))?;
                self.mend(planned, &nodes, &mut pass, rng)
            })?;
            ongoing.fault.targets.clone_from(&nodes);
            ongoing.finish();
            let mut clients = self.start_all(&nodes, Role::Scribe, SPELL)?;
            clients.extend(self.start_all(&nodes, Role::Editor, SPELL)?);
            self.clients.await_all(clients, PATIENCE)
        })??;
        absent.lasts(|| lost.iter().try_for_each(|node| lab.start(node)))?;
        drop(lost_pass);
        absent.finish();
        Ok(())
    }

    fn mend(&self, planned: &Planned, nodes: &[String], pass: &mut Pass, rng: &mut impl Rng) -> Result<()> {
        let (lab, site) = (self.lab, &self.fleet.0[planned.site].name);
        match planned.kind {
            OldSite | BusyBackup => lab.roll_back(site, BACKUP)?,
            LostSite => {
                lab.wipe(site)?;
                let token = self.insist(self.primary(), &["invite", "--site", site])?;
                let (data, listen) = (lab.data_dir(&nodes[0]), lab.address(&nodes[0]).to_string());
                let place = ["--data", &data.to_string_lossy(), "--listen", &listen];
                self.insist(
                    &nodes[0],
                    &[&["join", "--rebuild", "--token", token.trim()], &place[..]].concat(),
                )?;
            }
            _ => {}
        }
        self.bring_up(nodes)?;
        pass.release_nodes();
        match planned.kind {
            OldSite | BusyBackup => Ok(()),
            LostSite => {
                lab.wait_ready(&nodes[0], PATIENCE)?;
                self.await_readable(&nodes[0], &[self.primary().into()])
            }
            _ => {
                // An administrator first sees to it that every node that still exists is running.
                sleep(Duration::from_secs(3));
                self.insist(nodes.choose(rng).expect("a survivor"), &["recover", "--yes"]).map(drop)
            }
        }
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

    fn await_readable(&self, at: &str, sites: &[String]) -> Result<()> {
        let named = sites.iter().flat_map(|site| ["--site", site]);
        let args: Vec<_> = named.chain(["--readable"]).collect();
        self.lab.wait(at, &args, PATIENCE).with_context(|| format!("{at} did not get the saves of {sites:?}"))
    }

    fn part_if_any<T>(&'a self, side: &[String], meanwhile: impl FnOnce() -> T) -> Result<T> {
        if side.is_empty() { Ok(meanwhile()) } else { self.part(Partition, side, meanwhile) }
    }

    fn one_node_each(&self, except: Option<usize>) -> Vec<String> {
        let sites = self.fleet.0.iter().enumerate().filter(|&(index, _)| Some(index) != except);
        sites.map(|(_, site)| site.node_names().remove(0)).collect()
    }

    fn start_all(&self, nodes: &[String], role: Role, length: Duration) -> Result<Vec<Child>> {
        nodes.iter().map(|node| self.clients.start(node, role, length)).collect()
    }
}
