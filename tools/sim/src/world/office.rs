//! Administrators who move the primary and retire sites, and the disasters that make them.

use hawser_model::{Entry, FleetChange, SealedAuthority, Succession};
use hawser_replica::{Command, Exchange, Log, take_over};

use super::{World, signing_key};
use crate::check::{Checked, Promise::*, ensure};
use crate::history::{PRIMARY, SiteIndex};

/// Simulated sites are simply given the key.
const SEALED: SealedAuthority = SealedAuthority([0; 32]);

impl World {
    /// The sites that have not been destroyed.
    pub(crate) fn living(&self) -> Vec<SiteIndex> {
        (0..self.sites.len()).filter(|site| !self.sites[*site].destroyed).collect()
    }

    /// Of the sites that take themselves for the primary, the one with the best right.
    pub fn primary(&self) -> Option<SiteIndex> {
        let claimants = self.living().into_iter().filter(|site| self.view(*site).is_primary());
        claimants.max_by_key(|site| self.view(*site).regime().tenure)
    }

    pub(super) fn hand_over(&mut self, heir: SiteIndex) -> Checked {
        let Some(primary) = self.primary().filter(|site| !self.view(*site).is_retired(self.sites[heir].id))
        else {
            return Ok(());
        };

        let (during, heir) =
            (self.view(primary).regime().tenure, (heir != primary).then_some((self.sites[heir].id, SEALED)));
        self.order(primary, Command::Fleet(FleetChange::Succession(Succession::Nominate { during, heir })))
    }

    pub(super) fn take_over(&mut self, site: SiteIndex) -> Checked {
        self.tally.count("office: taken over");
        self.archive.may_fork = true;
        self.bequests.clear();

        self.order(site, Command::Fleet(take_over(&Log::new(self.rows(site)), &signing_key(PRIMARY), SEALED)))
    }

    /// The living sites that have not been retired.
    pub(super) fn members(&self) -> Vec<SiteIndex> {
        self.living().into_iter().filter(|site| !self.sites[*site].is_expelled).collect()
    }

    /// Whether either of two sites has heard that the other is retired, and so refuses its links.
    pub(super) fn are_estranged(&self, a: SiteIndex, b: SiteIndex) -> bool {
        let shuns = |site, peer: SiteIndex| {
            let peer = &self.sites[peer];
            peer.is_expelled && self.view(site).is_retired(peer.id)
                || peer.generation < peer.revocations
                    && peer.generation < self.view(site).key_generation(peer.id)
        };
        shuns(a, b) || shuns(b, a)
    }

    pub(super) fn expel(&mut self, index: SiteIndex) -> Checked {
        let members = self.members();
        let may_go = members.len() > 2 && members.contains(&index);
        let Some(primary) = self.primary().filter(|primary| may_go && *primary != index) else {
            return Ok(());
        };
        self.tally.count("office: living site retired");
        self.sites[index].is_expelled = true;
        self.order(primary, Command::Fleet(FleetChange::Retire(self.sites[index].id)))
    }

    pub(super) fn destroy_expelled(&mut self) {
        for site in self.living() {
            if self.sites[site].is_expelled {
                self.destroy(site);
            }
        }
    }

    pub(super) fn destroy(&mut self, index: SiteIndex) {
        if self.members().len() <= 2 && !self.sites[index].is_expelled || self.sites[index].destroyed {
            return;
        }
        self.tally.count_if(self.primary() == Some(index), "fault: primary destroyed");
        self.cut_all(index);
        let site = &mut self.sites[index];
        let bytes = std::mem::take(&mut site.bytes);

        (site.destroyed, self.concurrent) = (true, true);
        self.forget(index, &Default::default(), bytes);
    }

    pub(super) fn retire_destroyed(&mut self) -> Checked {
        let Some(primary) = self.primary() else { return Ok(()) };
        for site in self.sites.iter().filter(|site| site.destroyed).map(|site| site.id).collect::<Vec<_>>() {
            if !self.view(primary).is_retired(site) {
                self.tally.count("office: site retired");
                self.order(primary, Command::Fleet(FleetChange::Retire(site)))?;
            }
        }
        Ok(())
    }

    /// What an administrator does once the fleet has fallen quiet: replace a primary that has lost its disks,
    /// at any site, and retire what has been destroyed.
    pub(super) fn administer(&mut self) -> Checked {
        let living = self.living();
        let latest = living
            .iter()
            .map(|site| Log::new(self.rows(*site)).latest_tenure())
            .max()
            .expect("two sites are left");
        let primary = self.sites.iter().position(|site| site.id == latest.site).expect("it is a member");
        if self.sites[primary].destroyed {
            self.take_over(living[self.commands as usize % living.len()])
        } else if Log::new(self.rows(primary)).has_lost_authority() {
            ensure!(
                self.sites[primary].has_lost_authority,
                Convergence,
                "site {primary} lacks an authority that no restore took from it"
            );
            self.take_over(primary)
        } else {
            self.retire_destroyed()
        }
    }

    /// Begins a site's links afresh, as its gateway does.
    pub(super) fn reopen(&mut self, index: SiteIndex) {
        let peers: Vec<_> = self.peers(index).collect();
        self.cut_all(index);
        let authority = self.view(index).sealed_authorities().first().map(|_| signing_key(PRIMARY));
        self.sites[index].exchange =
            Exchange::for_log(&Log::new(self.rows(index)), signing_key(index), authority, self.elapsed)
                .endorsing_with(super::theft::endorsing_key(index, self.sites[index].generation));
        peers.into_iter().for_each(|peer| self.connect(index, peer));
    }

    /// An heir accepts only when it can read all that was committed when it was nominated.
    pub(super) fn watch_succession(&mut self, index: SiteIndex, entry: &Entry) -> Checked {
        let (view, log) = (self.view(index), Log::new(self.rows(index)));
        match entry.fleet.as_ref().filter(|_| entry.id.origin == view.origin()) {
            Some(FleetChange::Succession(Succession::Nominate { .. })) if !self.archive.may_fork => {
                let files = self.shown(index).nodes().filter(|node| node.item.body.bytes_apart().is_some());
                let committed = files.filter(|node| log.is_committed(node.item.ino) == Ok(true));
                let members = committed.flat_map(|node| view.members_of(node.item.ino).unwrap_or_default());
                let versions = members.map(|(seen, _)| seen).filter(|seen| view.is_stored(*seen)).collect();
                self.bequests.insert(entry.lamport, versions);
            }
            Some(FleetChange::Succession(Succession::Accept(nominated))) => {
                let mut bequest = self.bequests.get(nominated).into_iter().flatten();
                let lacked = bequest.find(|seen| !view.is_readable(**seen) && view.is_stored(**seen));
                ensure!(lacked.is_none(), NeverEarly, "site {index} would be the primary without {lacked:?}");
            }
            Some(FleetChange::Succession(Succession::HandOver(_))) => self.tally.count("office: handed over"),
            _ => {}
        }
        Ok(())
    }
}
