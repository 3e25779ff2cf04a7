//! Content, which travels apart from the log and only from a site that has it.

use std::collections::HashSet;

use hawser_model::{Body, Seen};
use hawser_replica::Command;

use super::World;
use crate::check::{Checked, Promise::Bytes, ensure};
use crate::history::SiteIndex;
use crate::shown::describe;

impl World {
    pub(super) fn fetch(&mut self, site: SiteIndex, from: SiteIndex, mask: u8) {
        let from = if self.are_estranged(site, from) { site } else { from };
        let wants: Vec<_> = self.view(site).sought(None).collect();
        for (index, want) in wants.into_iter().enumerate() {
            let available =
                [site, from].iter().any(|holder| self.sites[*holder].bytes.contains(&want.content));
            let site = &mut self.sites[site];
            if mask >> (index % 8) & 1 == 1 && available && !site.fetched.contains(&(want.seen, want.content))
            {
                site.bytes.insert(want.content);
                site.fetched.push((want.seen, want.content));
            }
        }
    }

    /// Says whether there was anything to land.
    pub(super) fn land(&mut self, site: SiteIndex) -> Checked<bool> {
        let versions: Vec<_> = self.sites[site].fetched.drain(..).map(|(seen, _)| seen).collect();
        if versions.is_empty() {
            return Ok(false);
        }
        let superseded =
            |seen: &Seen| self.view(site).sought_of(seen.object).iter().all(|want| want.seen != *seen);
        self.tally
            .count_if(versions.iter().any(superseded), "fault: bytes landed after they were superseded");
        self.order(site, Command::Land(versions.clone()))?;
        let want = self.view(site).sought(None).find(|want| versions.contains(&want.seen));
        ensure!(want.is_none(), Bytes, "site {site} has landed {want:?}, and still wants it");
        Ok(true)
    }

    pub(super) fn doubt(&mut self, site: SiteIndex) -> Checked {
        let view = self.view(site);
        let lacked = view.doubted().filter(|(_, content)| !self.sites[site].bytes.contains(content));
        let lacked: Vec<_> = lacked.map(|(seen, _)| seen).collect();
        if lacked.is_empty() { Ok(()) } else { self.order(site, Command::Lack(lacked)) }
    }

    /// An old disk turns up at `site`, with all that the settled fleet is missing. Each of those versions must come to be shown.
    pub(super) fn unearth(&mut self, site: SiteIndex) -> Checked {
        let view = self.view(site);
        let is_newest =
            |seen: Seen| view.branch_of(seen).is_some_and(|branch| branch.head.id == seen.version);
        let found = Vec::from_iter(view.missing_versions().filter(|(seen, _)| is_newest(*seen)));
        if found.is_empty() {
            return Ok(());
        }
        for (_, content) in &found {
            self.sites[site].bytes.insert(*content);
            self.gone.allow_found(&Body::File(*content));
        }
        self.settle()?;
        for (seen, _) in found {
            let tree = self.shown(site);
            ensure!(
                tree.nodes().any(|it| it.members.contains(&seen)),
                Bytes,
                "{seen:?} has turned up, and all show {tree}"
            );
        }
        Ok(())
    }

    pub(super) fn reclaim(&mut self, index: SiteIndex) -> Checked {
        let view = self.view(index);
        let retained = view.retained(None).flat_map(|(_, contents)| contents).map(|(content, _)| content);
        let mut keep: HashSet<_> = retained.collect();
        let site = &mut self.sites[index];
        keep.extend(site.fetched.iter().map(|(_, content)| *content));
        let dropped: Vec<_> = site.bytes.extract_if(|content| !keep.contains(content)).collect();
        site.backup.iter_mut().for_each(|backup| backup.later.extend(&dropped));
        self.tally.count_if(!dropped.is_empty(), "bytes: reclaimed");
        // Its disks have outlived the rows that named these, and it may have been the only site to have them.
        let orphans: Vec<_> = dropped.into_iter().filter(|content| site.orphans.remove(content)).collect();
        self.lose(orphans);
        self.check_bytes(index)
    }

    pub(super) fn discard(&mut self, site: SiteIndex) -> Checked {
        let held = self.sites[site].bytes.clone();
        let objects = self.view(site).retained(None).map(|(object, _)| object).collect();
        self.order(site, Command::Discard(objects))?;
        self.reclaim(site)?;
        for content in held.difference(&self.sites[site].bytes) {
            self.ledger.allow_fallback_from(&Body::File(*content));
        }
        Ok(())
    }

    /// A site never waits on the network for a read.
    pub(super) fn check_bytes(&self, index: SiteIndex) -> Checked {
        let site = &self.sites[index];
        for node in site.shown.nodes() {
            let readable = node.item.body.bytes_apart().is_none_or(|content| site.bytes.contains(&content));
            ensure!(
                readable,
                Bytes,
                "site {index} shows {}{} without its bytes",
                node.path,
                describe(&node.item.body)
            );
        }
        Ok(())
    }
}
