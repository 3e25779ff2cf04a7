//! What an administrator does to a running fleet, in the middle of the faults.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::AUTHORITY;
use super::injector::{Injector, Ongoing};
use super::plan::Planned;
use crate::history::FaultKind::*;
use crate::history::{Error, Op, Outcome};

/// How long one try may take. Its node may be paused, or lack a majority.
const TRY: Duration = Duration::from_secs(20);
/// The same for a bundle, whose export asks a site that is cut off for 30 s.
const BUNDLE_TRY: Duration = Duration::from_secs(60);

impl<'a> Injector<'a> {
    /// The site that commits, but for a change that has not finished.
    pub fn primary(&self) -> usize {
        self.primary.load(Relaxed)
    }

    pub fn forget(&'a self, rng: &mut impl Rng) -> Result<()> {
        let mut ongoing = self.begin(Forget, &[], "");
        ongoing.lasts(|| self.persist(|| self.try_at(self.primary(), &["retention", "0s", "--yes"], rng)))?;
        ongoing.finish();
        Ok(())
    }

    pub fn hand_over(&'a self, site: usize, rng: &mut impl Rng) -> Result<()> {
        let _turn = self.succession.lock();
        let Some(heir) = self.heir(site, rng) else { return Ok(()) };
        let mut ongoing = self.begin(Handover, &self.names(&[heir]), "");
        let command = ["primary", "hand-over", &self.fleet.0[heir].name, "--yes", "--timeout", "10"];
        ongoing.lasts(|| self.enthrone(heir, self.primary(), &command, rng))?;
        self.primary.store(heir, Relaxed);
        ongoing.finish();
        Ok(())
    }

    /// Takes a primary that is only cut off for lost. It goes on committing, and so may a rival.
    pub fn take_over(&'a self, planned: &Planned, rng: &mut impl Rng) -> Result<()> {
        let _turn = self.succession.lock();
        let (old, Some(heir)) = (self.primary(), self.heir(planned.site, rng)) else { return Ok(()) };
        let (rival, nominee) = (*self.others(old).choose(rng).expect("the heir"), self.others(old)[0]);
        let rival = Vec::from_iter((rival != heir && rng.random()).then_some(rival));
        let nominee = Vec::from_iter(rng.random_ratio(1, 4).then_some(nominee));
        let claimants = [&[heir], &rival[..], &nominee].concat();
        let detail = format!("rival {:?}, nominee {:?}", self.names(&rival), self.names(&nominee));
        let mut ongoing = self.begin(Takeover, &self.names(&claimants), detail);
        let mut apart = || {
            for name in self.names(&nominee) {
                _ = self.try_at(old, &["primary", "hand-over", &name, "--yes", "--timeout", "1"], rng);
            }
            [heir].iter().chain(&rival).try_for_each(|&site| self.claim(site, rng))?;
            self.rest(planned.lasts);
            anyhow::Ok(())
        };
        let mut cut = || self.part_if_any(&self.names(&rival), &mut apart);
        ongoing.lasts(|| self.part(Partition, &self.names(&[old]), &mut cut))???;
        self.await_one_primary(ongoing, &self.members(), rng)
    }

    /// Replaces a primary that has lost every node.
    pub fn replace_primary(&'a self, rng: &mut impl Rng) -> Result<()> {
        let others = self.others(self.primary());
        let heir = *others.choose(rng).expect("a finale has two sites");
        let mut ongoing = self.begin(Takeover, &self.names(&[heir]), "the primary is lost");
        ongoing.lasts(|| self.claim(heir, rng))?;
        self.await_one_primary(ongoing, &others, rng)
    }

    /// This site, or another if it is the primary already.
    fn heir(&self, site: usize, rng: &mut impl Rng) -> Option<usize> {
        let others = self.others(self.primary());
        if others.contains(&site) { Some(site) } else { others.choose(rng).copied() }
    }

    fn claim(&self, site: usize, rng: &mut impl Rng) -> Result<()> {
        let authority = self.clients.run.dir.join(AUTHORITY);
        let command = ["primary", "take-over", "--yes", "--timeout", "10", "--authority"];
        self.enthrone(site, site, &[&command[..], &[&authority.to_string_lossy()]].concat(), rng)
    }

    /// A change of primary goes on by itself when its command is cut short, and may then not be asked for again.
    fn enthrone(&self, heir: usize, at: usize, command: &[&str], rng: &mut impl Rng) -> Result<()> {
        self.persist(|| {
            self.try_at(at, command, rng)
                .map(drop)
                .or_else(|refusal| if self.primary_at(heir, rng)? == heir { Ok(()) } else { Err(refusal) })
        })
    }

    /// Ends a takeover, once all these sites name the same one of its claimants, and follow it.
    fn await_one_primary(&self, mut ongoing: Ongoing, sites: &[usize], rng: &mut impl Rng) -> Result<()> {
        let primary = self.persist(|| {
            let named =
                sites.iter().map(|&site| self.primary_at(site, rng)).collect::<Result<Vec<_>, _>>()?;
            if named.iter().all(|&other| other == named[0])
                && ongoing.fault.hits(&self.fleet.0[named[0]].name)
            {
                return Ok(named[0]);
            }
            Err(format!("{:?} take {:?} for the primary", self.names(sites), self.names(&named)))
        })?;
        self.primary.store(primary, Relaxed);
        ongoing.lift();
        sites.iter().try_for_each(|&site| self.await_commits(site, rng))?;
        ongoing.fault.targets.sort_by_key(|site| *site != self.fleet.0[primary].name);
        ongoing.finish();
        self.takeovers[1].fetch_add(1, Relaxed);
        Ok(())
    }

    /// Waits until a site takes in the primary's commits again, or has them all.
    fn await_commits(&self, site: usize, rng: &mut impl Rng) -> Result<()> {
        let primary = &self.fleet.0[self.primary()].name;
        let wait = ["wait", "--site", primary, "--allow-missing", "--timeout", "1"];
        let mut first = None;
        self.persist(|| {
            let status = self.status(site, rng)?;
            let has_moved =
                *first.get_or_insert_with(|| status["committed_csn"].clone()) != status["committed_csn"];
            let is_forked =
                status["peers"].as_array().into_iter().flatten().any(|peer| peer["forked"] == true);
            // A site that has just heard of the winner opens its links again, and for a moment shows no fork.
            if is_forked || status["transferring"] == true || !status["succession"].is_null() {
                return Err(status.to_string());
            }
            if has_moved { Ok(()) } else { self.try_at(site, &wait, rng).map(drop) }
        })
    }

    fn status(&self, site: usize, rng: &mut impl Rng) -> Result<serde_json::Value, String> {
        let said = self.try_at(site, &["status", "--json"], rng)?;
        serde_json::from_str(&said).map_err(|_| said)
    }

    fn primary_at(&self, site: usize, rng: &mut impl Rng) -> Result<usize, String> {
        let status = self.status(site, rng)?;
        self.fleet.0.iter().position(|site| status["primary"] == site.name).ok_or_else(|| status.to_string())
    }

    /// Exports a bundle at one site and applies it at another, which is cut off more often than not.
    pub fn carry_bundle(&'a self, planned: &Planned, rng: &mut impl Rng) -> Result<()> {
        let Some(&source) = self.others(planned.site).choose(rng) else { return Ok(()) };
        let sites = self.names(&[planned.site, source]);
        let disk = self.clients.run.dir.join("bundle");
        let mut export = vec!["bundle", "export", "--restart", disk.to_str().context("a path is not UTF-8")?];
        if rng.random() {
            export.extend(["--for", &sites[0]]);
        }
        let cut_off = &sites[..usize::from(rng.random_ratio(2, 3))];
        self.part_if_any(cut_off, || {
            self.rest(planned.lasts);
            let mut ongoing = self.begin(Bundle, &sites, export[4..].join(" "));
            let (began, past_takeovers) = (ongoing.fault.began, self.takeovers[1].load(Relaxed));
            ongoing.lasts(|| {
                let said = self.persist(|| {
                    _ = fs::remove_dir_all(&disk);
                    fs::create_dir(&disk).map_err(|error| error.to_string())?;
                    self.try_within(&self.any_node(source, rng), &export, BUNDLE_TRY)
                })?;
                // If the receiver is older than the log, the bundle says that it brings no save.
                let exported = if said.contains("holds only bytes") { 0 } else { began };
                self.persist(|| {
                    let node = self.any_node(planned.site, rng);
                    let recorder =
                        self.clients.recorder(&node, "courier").map_err(|error| error.to_string())?;
                    recorder.begin(Op::Apply(sites[1].clone(), exported));
                    let applied = self.try_within(&node, &["bundle", "apply", export[3]], BUNDLE_TRY);
                    let failed = |said| Outcome::Failed(Error::plain(said));
                    recorder.end(applied.clone().map_or_else(failed, |_| Outcome::Done), 0);
                    // A bundle of a log that a takeover has abandoned is of no use, and is rightly refused.
                    let is_obsolete = self.takeovers[0].load(Relaxed) > past_takeovers;
                    applied.or_else(|said| {
                        if is_obsolete && said.contains("could not be used") { Ok(said) } else { Err(said) }
                    })
                })
            })?;
            ongoing.finish();
            // Readers now see what the bundle alone has brought.
            self.rest(Duration::from_secs(4));
            Ok(fs::remove_dir_all(&disk)?)
        })?
    }

    /// A node that is away makes it fail. But it may find damage only where there is some.
    pub fn verify(&'a self, site: usize, rng: &mut impl Rng) -> Result<()> {
        let mut ongoing = self.begin(Verify, &[], &self.fleet.0[site].name);
        let (Ok(said) | Err(said)) =
            ongoing.lasts(|| self.try_at(site, &["verify", "--patience", "5s"], rng));
        ongoing.fault.detail += &format!(": {}", said.replace('\n', " "));
        ongoing.finish();
        let was_harmed = !self.sites[site].harm.lock().damaged.is_empty();
        ensure!(
            was_harmed || !said.contains("damaged"),
            "`hawser verify` found damage that nobody did: {said}"
        );
        Ok(())
    }

    /// Whether `hawser verify` finds all of a site's nodes sound, or makes them so.
    pub fn is_sound(&self, site: usize, rng: &mut impl Rng) -> bool {
        self.try_at(site, &["verify", "--patience", "1s"], rng).is_ok()
    }

    /// Runs a command at one of a site's nodes, and returns what it said either way.
    fn try_at(&self, site: usize, args: &[&str], rng: &mut impl Rng) -> Result<String, String> {
        self.try_within(&self.any_node(site, rng), args, TRY)
    }

    fn any_node(&self, site: usize, rng: &mut impl Rng) -> String {
        self.fleet.0[site].node_names().choose(rng).expect("some nodes").clone()
    }

    fn try_within(&self, node: &str, args: &[&str], patience: Duration) -> Result<String, String> {
        let output = self.lab.hawser_within(node, args, patience).map_err(|error| error.to_string())?;
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        if output.status.success() { Ok(said) } else { Err(format!("at {node}: {said}")) }
    }

    /// Tries something until it succeeds, as it must once the faults are over.
    fn persist<T>(&self, mut step: impl FnMut() -> Result<T, String>) -> Result<T> {
        loop {
            match step() {
                Ok(result) => return Ok(result),
                Err(said) => ensure!(!self.is_hopeless(), "it never succeeded; {said}"),
            }
            sleep(Duration::from_secs(1));
        }
    }
}
