//! The firm during its month: each site follows the calendar while people work.
//!
//! Nobody uses a node's mount while that node is restarted. Every other call must succeed.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{RwLock, RwLockReadGuard};
use std::time::Instant;

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Exp};

use super::PATIENCE;
use super::calendar::{Clock, DAYS, Event};
use super::work::Work;
use crate::catch_up::notes::Notes;
use crate::measure::poll;
use crate::testbed::Testbed;
use crate::workload::Staff;

const MODEL_SAVES_A_DAY: u32 = 3;

pub struct Firm<'a> {
    pub bed: &'a Testbed,
    pub offices: &'a [String],
    pub work: &'a Work,
    pub notes: &'a Notes<'a>,
    pub next: Option<&'a Path>,
    pub clock: Clock,
    /// By node: read by whoever uses its mount, and written while it is restarted.
    pub in_use: HashMap<String, RwLock<()>>,
}

impl Firm<'_> {
    fn using(&self, node: &str) -> RwLockReadGuard<'_, ()> {
        self.in_use[node].read().expect("no panic")
    }

    /// Does `task` on the mount of a site's last node.
    fn at(&self, site: &str, task: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
        let node = self.bed.lab.nodes(site).pop().expect("a site has a node");
        let _using = self.using(&node);
        task(&self.bed.lab.mount(&node)).with_context(|| format!("at {node}"))
    }

    /// Has one node's people make so many operations a day, at random times, until the month ends.
    pub fn employ(&self, node: &str, staff: &mut Staff, daily: f64) -> Result<()> {
        let days = Exp::new(daily)?.sample_iter(rand::rng()).scan(0.0, |day, gap| {
            *day += gap;
            self.clock.reaches(*day).then(|| self.using(node))
        });
        staff.work(&self.bed.lab.mount(node), days)
    }

    /// One office edits the large model.
    pub fn edit_model(&self, seed: u64) -> Result<()> {
        let (office, rng) = (&self.offices[self.offices.len() / 2], &mut ChaCha8Rng::seed_from_u64(seed));
        let saves = (DAYS * MODEL_SAVES_A_DAY) as usize;
        self.spread(saves).try_for_each(|n| self.at(office, |root| self.work.save_model(root, n, rng)))
    }

    /// The sites save the drawings in turn, whether or not they are cut off.
    pub fn save_drawings(&self) -> Result<()> {
        let mut turns = self.spread(self.work.drawings()).zip(self.bed.lab.sites().into_iter().rev().cycle());
        turns.try_for_each(|(n, site)| self.at(&site, |root| self.work.save_drawing(root, n)))
    }

    /// Counts to `count`, evenly over the month.
    fn spread(&self, count: usize) -> impl Iterator<Item = usize> {
        (0..count).take_while(move |&n| self.clock.reaches(f64::from(DAYS) * n as f64 / count as f64))
    }

    /// Takes a site through its events, and returns a line for each catch-up.
    pub fn follow(&self, site: &str, events: &[(u32, Event)]) -> Result<Vec<String>> {
        let (lab, mut lines) = (&self.bed.lab, Vec::new());
        for &(_, event) in events.iter().take_while(|(day, _)| self.clock.reaches(*day)) {
            match event {
                Event::Upgrade => self.upgrade(site)?,
                Event::Outage { days } => lines.push(self.absence(site, days, "the primary", || Ok(()))?),
                Event::Voyage { number, days, link } => {
                    let office = &self.offices[(number + 2) % self.offices.len()];
                    lines.push(self.absence(site, days, &format!("{link:?}"), || {
                        lab.set_profile(site, link)?;
                        self.at(office, |shore| {
                            self.at(site, |vessel| self.work.voyage(number, shore, vessel))
                        })
                    })?);
                }
            }
        }
        Ok(lines)
    }

    fn upgrade(&self, site: &str) -> Result<()> {
        let lab = &self.bed.lab;
        for node in lab.nodes(site) {
            let _unused = (self.in_use[&node].write().expect("no panic"), self.notes.hold(site));
            self.next.iter().try_for_each(|next| lab.install(&node, next))?;
            lab.stop(&node)?;
            lab.start(&node)?;
        }
        Ok(())
    }

    /// The catch-up lasts until the site and all offices have each other's earlier saves, committed.
    /// It saves no notes while it is cut off, since their wait would only be the length of the absence.
    fn absence(
        &self,
        site: &str,
        days: u32,
        label: &str,
        meanwhile: impl FnOnce() -> Result<()>,
    ) -> Result<String> {
        let (lab, no_notes) = (&self.bed.lab, self.notes.hold(site));
        self.notes.await_read(site, PATIENCE)?;
        lab.cut(site)?;
        let (left, worked) = (self.clock.now(), self.clock.heed(meanwhile()));
        self.clock.reaches(left + f64::from(days));
        let (back, before, start) = (self.clock.now(), lab.wire(site), Instant::now());
        lab.heal(site)?;
        drop(no_notes);
        worked?;
        let among = lab.sites().into_iter().filter(|it| it == site || self.offices.contains(it));
        self.bed.deliver_among(&Vec::from_iter(among))?;
        let wire = lab.wire(site) - before;
        let line = format!(
            "{site} ({label}), away from day {left:.0} to {back:.0}: catch-up {:.1} s, down {:.1} MB, up {:.1}",
            start.elapsed().as_secs_f64(),
            wire.received_bytes as f64 / 1e6,
            wire.sent_bytes as f64 / 1e6
        );
        println!("day {:.1}: {line}", self.clock.now());
        Ok(line)
    }

    /// Ends the upgrade, once the primary has heard that every site has the next release.
    pub fn raise_level(&self) -> Result<()> {
        let primary = &self.offices[0];
        let is_offered = || Ok(self.bed.lab.status(primary)?.raw["next_level"].is_u64());
        poll(PATIENCE, is_offered)?.context("the primary offers no next level")?;
        println!("day {:.1}: the level is raised", self.clock.now());
        self.bed.order(primary, &["raise-level", "--yes"])
    }
}
