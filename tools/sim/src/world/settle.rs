//! The end of all faults, and the promises that hold from then on.

use hawser_replica::{Command, Log};

use super::World;
use crate::check::replica::facts;
use crate::check::{Checked, Promise::*, ensure};
use crate::history::SiteIndex;

/// A little more than any draft may wait for the rest of a save.
const DRAFT_MS: u64 = 2_100;

impl World {
    pub(super) fn meet(&mut self, a: SiteIndex, b: SiteIndex) -> Checked {
        self.connect(a, b);
        loop {
            self.talk(&[(a, b), (b, a)])?;
            self.fetch(a, b, u8::MAX);
            self.fetch(b, a, u8::MAX);
            if !(self.land(a)? | self.land(b)?) {
                self.cut(a, b);
                return Ok(());
            }
        }
    }

    /// Links that are up stay as they are, so anti-entropy must recover from whatever state it is in.
    /// The new ones form a tree, so most sites hear from the primary only through others.
    pub(super) fn settle(&mut self) -> Checked {
        self.destroy_expelled();
        let living = self.living();
        let sites = living.iter().copied();
        sites.clone().try_for_each(|site| self.rekey(site))?;
        for (rank, site) in sites.clone().enumerate() {
            let users: Vec<_> = self.sites[site].processes.keys().copied().collect();
            users.into_iter().try_for_each(|user| self.release(site, user))?;
            self.unlock(site, usize::MAX)?;
            self.resume(site)?;
            self.order(site, Command::Tick { elapsed_ms: DRAFT_MS })?;
            ensure!(
                self.view(site).drafts().iter().all(|draft| draft.is_in_doubt),
                Convergence,
                "site {site} keeps a draft for too long"
            );
            self.connect(site, living[rank / 2]);
        }
        self.lanes.values_mut().for_each(|lane| lane.muted = false);
        let lanes: Vec<_> = self.lanes.keys().copied().collect();
        for round in 0.. {
            ensure!(round < 100, Convergence, "the fleet never falls quiet");
            let commands = self.commands;
            self.talk(&lanes)?;
            for site in sites.clone() {
                self.fetch_from_all(site);
                self.land(site)?;
                self.doubt(site)?;
            }
            if commands == self.commands {
                self.administer()?;
            }
            if commands == self.commands {
                break;
            }
        }
        for (site, peer) in lanes.iter().copied() {
            let impasse = self.sites[site].exchange.impasses(self.elapsed).remove(&self.sites[peer].id);
            ensure!(impasse.is_none(), Convergence, "site {site} says of site {peer}: {impasse:?}");
        }
        lanes.into_iter().for_each(|(a, b)| self.cut(a, b));
        let primary = self.primary().ok_or_else(|| Convergence.broken("no site is the primary"))?;
        sites.clone().try_for_each(|site| self.check_converged(site, primary))?;
        if self.archive.has_forked {
            self.sites.iter_mut().for_each(|site| site.batches.clear());
        }
        self.archive.settle(&self.sites[primary].disk.held);
        for site in &mut self.sites {
            site.restored = false;
            site.orphans.clear();
            site.disk.once_hidden.clear();
        }
        self.writer = None;

        self.ledger.check_settled(self.shown(primary), &self.view(primary), |body| {
            self.archive.versions_with(body)
        })?;
        self.ledger.check_chosen(&self.sites[primary].shown)?;
        self.ledger.end_excuses(&living);
        self.gone.check_settled(&self.sites[primary].shown, &self.archive, &self.sites[primary].disk.held)?;
        let view = self.view(primary);
        let stands_in =
            |old| view.missing_versions().any(|(missing, _)| view.is_made_from(missing.version, old));
        self.overwrites.check_settled(self.shown(primary), &self.archive, stands_in)?;
        let conflicts = self.view(primary).conflicts();
        let copies = self.shown(primary).nodes().any(|node| node.item.is_copy);
        ensure!(self.concurrent || conflicts.is_empty() && !copies, NoNeedlessConflict, "{conflicts:?}");
        Ok(())
    }

    fn fetch_from_all(&mut self, site: SiteIndex) {
        if self.view(site).sought(None).next().is_some() {
            (0..self.sites.len()).for_each(|from| self.fetch(site, from, u8::MAX));
        }
    }

    fn check_converged(&self, site: SiteIndex, index: SiteIndex) -> Checked {
        let (view, log, primary) = (self.view(site), Log::new(self.rows(site)), self.view(index));
        let (tree, theirs) = (self.shown(site), self.shown(index));
        ensure!(view.drafts().is_empty(), Convergence, "site {site} stays in doubt about a draft");
        let (regime, agreed) = (view.regime(), primary.regime());
        ensure!(
            regime == agreed && agreed.heir.is_none(),
            Convergence,
            "site {site} has {regime:?}, and the primary {agreed:?}"
        );
        let want = view.wants(None).next();
        ensure!(want.is_none(), Bytes, "site {site} wants {want:?}, which no site has");
        let is_held = |content| self.living().iter().any(|other| self.sites[*other].bytes.contains(&content));
        let found = view.missing_versions().find(|(_, content)| is_held(*content));
        ensure!(found.is_none(), Bytes, "site {site} goes without {found:?}, which some site has");
        let same_log = self.sites[site].disk.held == self.sites[index].disk.held;
        ensure!(
            same_log && log.tentative_entries() == 0,
            Convergence,
            "site {site} never gets the whole log"
        );
        ensure!(
            facts(tree) == facts(theirs),
            Convergence,
            "site {site} shows {tree}, and the primary {theirs}"
        );

        self.check_same_state(site, index)?;
        let totals = view.totals();
        ensure!(
            totals.digest == primary.totals().digest,
            Digest,
            "site {site} has the same tree and another digest"
        );
        let idle = [
            totals.incoming_files,
            totals.incoming_bytes,
            totals.unstored_files,
            totals.outgoing_bytes,
            totals.held_entries,
        ] == [0; 5];
        ensure!(
            idle && view.unstored().next().is_none(),
            Convergence,
            "site {site} has work left: {totals:?}"
        );
        for node in tree.nodes() {
            let done = log.is_committed(node.item.ino) == Ok(true) && !view.is_incoming(node.item.ino);
            ensure!(done, Convergence, "site {site} never calls {} committed", node.path);
        }
        let records = |view: &hawser_tree::View| {
            let records = view.conflicts().into_iter();
            let mut records: Vec<_> = records
                .map(|c| (view.author_of(&c), c))
                .map(|(by, c)| {
                    format!("{:?}", (c.kind, c.path, c.copy_path, c.wanted, c.site, c.uid, c.time, by))
                })
                .collect();
            records.sort();
            records
        };
        let (ours, theirs) = (records(&view), records(&primary));
        ensure!(ours == theirs, Records, "site {site} lists {ours:?}, and the primary {theirs:?}");
        Ok(())
    }
}
