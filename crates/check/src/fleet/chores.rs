//! What an administrator does to a running fleet, in the middle of the faults.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::injector::Injector;
use crate::history::FaultKind::*;

/// How long one try may take. Its node may be paused, or lack a majority.
const TRY: Duration = Duration::from_secs(20);

impl<'a> Injector<'a> {
    /// The site that commits, but for a handover that has not finished.
    pub fn primary(&self) -> &str {
        &self.fleet.0[self.heir.get().copied().unwrap_or(0)].name
    }

    pub fn forget(&'a self, rng: &mut impl Rng) -> Result<()> {
        let mut ongoing = self.begin(Forget, &[], "");
        ongoing.lasts(|| {
            self.persist(|| {
                let primary = self.heir.get().copied().unwrap_or(0);
                self.try_at(primary, &["retention", "0s", "--yes"], rng)
            })
        })?;
        ongoing.finish();
        Ok(())
    }

    pub fn hand_over(&'a self, site: usize, rng: &mut impl Rng) -> Result<()> {
        let heir = &self.fleet.0[site].name;
        let mut ongoing = self.begin(Handover, std::slice::from_ref(heir), "");
        let command = ["primary", "hand-over", heir, "--yes", "--timeout", "10"];
        // It goes on by itself when the command is cut short, and may then not be asked for again.
        let mut step = || {
            self.try_at(0, &command, rng).or_else(|refusal| {
                let status = self.try_at(site, &["status", "--json"], rng)?;
                let status: serde_json::Value = serde_json::from_str(&status).unwrap_or_default();
                if status["primary"] == **heir { Ok(String::new()) } else { Err(refusal) }
            })
        };
        ongoing.lasts(|| self.persist(&mut step))?;
        self.heir.get_or_init(|| site);
        ongoing.finish();
        Ok(())
    }

    /// A node that is away makes it fail. But it may find damage only where there is some.
    pub fn verify(&'a self, site: usize, rng: &mut impl Rng) -> Result<()> {
        let mut ongoing = self.begin(Verify, &[], &self.fleet.0[site].name);
        let (Ok(said) | Err(said)) =
            ongoing.lasts(|| self.try_at(site, &["verify", "--patience", "5s"], rng));
        ongoing.fault.detail += &format!(": {}", said.replace('\n', " "));
        ongoing.finish();
        let was_harmed = self.sites[site].frail.get().is_some();
        ensure!(
            was_harmed || !said.contains("damaged"),
            "`hawser verify` found damage that nobody did: {said}"
        );
        Ok(())
    }

    /// Runs a command at one of a site's nodes, and returns what it said either way.
    fn try_at(&self, site: usize, args: &[&str], rng: &mut impl Rng) -> Result<String, String> {
        let nodes = self.fleet.0[site].node_names();
        let node = nodes.choose(rng).expect("some nodes");
        let output = self.lab.hawser_within(node, args, TRY).map_err(|error| error.to_string())?;
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        if output.status.success() { Ok(said) } else { Err(format!("at {node}: {said}")) }
    }

    /// Tries something until it succeeds, as it must once the faults are over.
    fn persist(&self, mut step: impl FnMut() -> Result<String, String>) -> Result<()> {
        while let Err(said) = step() {
            ensure!(!self.is_hopeless(), "it never succeeded; {said}");
            sleep(Duration::from_secs(1));
        }
        Ok(())
    }
}
