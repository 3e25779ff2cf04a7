//! A fleet in which one site stays away, with whatever bytes only it has.

use super::World;
use crate::check::{Checked, Promise::Convergence, ensure};
use crate::history::{PRIMARY, SiteIndex};

impl World {
    /// All other sites meet until nothing moves. Each must then show whatever any of them shows.
    pub fn settle_without(&mut self, absent: SiteIndex) -> Checked {
        self.cut_all(absent);
        let present = Vec::from_iter(self.living().into_iter().filter(|site| *site != absent));
        for round in 0.. {
            ensure!(round < 100, Convergence, "the sites that are left never fall quiet");
            let commands = self.commands;
            for &site in &present {
                for &peer in present.iter().filter(|peer| **peer != site) {
                    self.meet(site, peer)?;
                }
                self.fetch_stranded(site, &present);
                self.land(site)?;
            }
            if commands == self.commands {
                break;
            }
        }
        let first = self.shown(present[0]);
        for &site in &present {
            let tree = self.shown(site);
            ensure!(
                tree.listing() == first.listing(),
                Convergence,
                "site {site} shows {tree}, and another {first}. It seeks {:?}",
                self.view(site).stranded(true)
            );
        }
        Ok(())
    }

    /// Fetches the newest stranded version that one of `sources` has, as a gateway does.
    fn fetch_stranded(&mut self, site: SiteIndex, sources: &[SiteIndex]) {
        let stranded = self.view(site).stranded(sources.contains(&PRIMARY));
        let mut sought = stranded.into_iter().filter(|it| it.has_spread || site == PRIMARY);
        if let Some(found) =
            sought.find(|it| sources.iter().any(|source| self.sites[*source].bytes.contains(&it.content)))
        {
            self.sites[site].bytes.insert(found.content);
            self.sites[site].fetched.push((found.seen, found.content));
        }
    }
}
