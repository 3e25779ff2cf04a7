//! Compares a site with the naive reference.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashSet};

use hawser_model::{Seen, Time};
use hawser_replica::{Command, Log, execute};
use hawser_tree::View;
use hawser_tree::storage::{Rows, Txn};

use super::World;
use crate::check::logs::{Held, version_made};
use crate::check::{Checked, Promise, ensure, posix, replica};
use crate::history::SiteIndex;
use crate::reference::{Naming, Reference, Thing};
use crate::shown::{Node, Tree};

impl World {
    /// The reference knows nothing of drafts, so it is compared with what sealing them all would give.
    /// That in turn must be what is shown now, unless a draft hides what another site did. Nor does it
    /// know of names that wait for a fork, so on the copy those forks land.
    pub(super) fn watch_replica(&mut self, index: SiteIndex, now: Time) -> Checked {
        let site = &self.sites[index];
        let drafts = self.view(index).drafts();
        let mut rows = Txn::new(&site.disk.rows);
        let releases = site.disk.holds.releases().map(|call| Command::Call { uid: 0, call });
        for command in releases.chain([Command::Seal]).filter(|_| !drafts.is_empty()) {
            rows.absorb(execute(&rows, now, &command).changes);
        }
        let forks = held_back(&View::new(&rows));
        let mut here = Cow::Borrowed(&site.disk.here);
        if !forks.is_empty() {
            self.tally.count("shown: a name as it was, until its fork lands");
            here.to_mut().extend(&forks);
            rows.absorb(execute(&rows, now, &Command::Land(forks.clone())).changes);
        }
        let view = View::new(&rows);
        ensure!(
            view.drafts().is_empty(),
            Promise::Reference,
            "a draft cannot be sealed: {:?}",
            view.drafts()
        );
        let resealed = (!drafts.is_empty() || !forks.is_empty()).then(|| Tree::read(&view)).transpose()?;
        let tree = resealed.as_ref().unwrap_or(&site.shown);
        let (reference, expected) = self.reference(&rows, &site.disk.held, &here);
        replica::equals_reference(&view, tree, &expected)?;
        self.digests.check(view.totals().digest, tree)?;
        self.ledger.check_own_saves(index, &site.shown)?;
        if !drafts.iter().any(|draft| draft.masking) {
            resealed
                .iter()
                .filter(|_| forks.is_empty())
                .try_for_each(|sealed| posix::unchanged(&site.shown, sealed))?;
        }
        self.tally.count_if(
            expected.values().any(|thing| thing.outdated),
            "shown: an older version, until bytes land",
        );
        self.watch_status(index, &reference)
    }

    /// A file is committed only when its version, name and ancestors have CSNs and the primary has its bytes.
    fn watch_status(&self, index: SiteIndex, reference: &Reference) -> Checked {
        let (view, log) = (self.view(index), Log::new(self.rows(index)));
        for Node { item, path, .. } in
            self.shown(index).nodes().filter(|node| log.is_committed(node.item.ino) != Ok(false))
        {
            let members = view.members_of(item.ino).unwrap_or_default();
            let has_csns = members.iter().any(|(seen, place)| {
                reference.is_committed(
                    seen.version,
                    place,
                    view.is_held_back(seen.object) || view.was_committed_at(*seen, place),
                )
            });
            let is_ashore = |content| {
                self.ashore.contains(&content)
                    || self.sites.iter().any(|site| site.entrusted && site.bytes.contains(&content))
            };
            let safe = has_csns && item.body.bytes_apart().is_none_or(is_ashore);
            ensure!(safe, Promise::NeverEarly, "{path} is called committed");
        }
        Ok(())
    }

    /// What a site with these rows must show.
    fn reference(
        &self,
        rows: &dyn Rows,
        held: &Held,
        here: &HashSet<Seen>,
    ) -> (Reference, BTreeMap<Seen, Thing>) {
        let view = View::new(rows);
        let sealed = held.clone().advance(&Log::new(rows), &[view.origin()]);
        let fresh: Vec<Seen> = sealed
            .iter()
            .flat_map(|entry| &entry.ops)
            .filter_map(version_made)
            .map(|(seen, _)| seen)
            .collect();
        let tentative = self.archive.tentative(held).chain(&sealed);
        let reference = Reference::replay(view.genesis(), self.archive.committed(held), tentative);
        let things =
            reference.show(view.genesis().names, |seen| here.contains(&seen) || fresh.contains(&seen));
        (reference, things)
    }

    /// Counts the rules that decided the committed order.
    pub(super) fn tally_rules(&mut self) {
        let disk = &self.sites[self.living()[0]].disk;
        let (reference, things) = self.reference(&disk.rows, &disk.held, &disk.here);
        reference.fired.iter().for_each(|rule| self.tally.count(rule.name()));
        for thing in things.values() {
            let directory = thing.body.is_directory();
            self.tally.count_if(thing.members > 1 && directory, "names: directories merged");
            self.tally.count_if(thing.members > 1 && !directory, "names: equal files merged");
            if let Naming::CopyOf(wanted, _) = &thing.name {
                self.tally.count(if directory {
                    "names: directory shown as a copy"
                } else {
                    "names: file shown as a copy"
                });
                self.tally.count_if(wanted.as_bytes().len() == 255, "names: copy of a 255-byte name");
            }
        }
    }
}

/// The incoming versions of objects that are shown as they were.
pub(super) fn held_back(view: &View) -> Vec<Seen> {
    view.wants(None).map(|want| want.seen).filter(|seen| view.is_held_back(seen.object)).collect()
}
