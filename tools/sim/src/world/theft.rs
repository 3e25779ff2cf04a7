//! Sites whose keys are revoked, and the check that what they pass on with void keys takes nothing from the tree.

use ed25519_dalek::SigningKey;
use hawser_model::{Action, Entry, FleetChange, SiteId, SiteKey};
use hawser_replica::Command;

use super::World;
use crate::check::{Checked, Promise::VoidKeys, ensure};
use crate::history::SiteIndex;
use crate::reference::Reference;

/// What a site's nodes of one generation have.
pub(super) fn endorsing_key(site: SiteIndex, generation: u32) -> Option<SigningKey> {
    let seed = std::array::from_fn(|at| [site as u8, generation as u8, u8::MAX][at % 3]);
    (generation > 0).then(|| SigningKey::from_bytes(&seed))
}

impl World {
    pub(super) fn revoke(&mut self, index: SiteIndex) -> Checked {
        let id = self.sites[index].id;
        let may = |primary: &SiteIndex| {
            !self.view(*primary).has_authority(id) && !self.view(*primary).is_retired(id)
        };
        let Some(primary) = self.primary().filter(may) else { return Ok(()) };
        self.tally.count("keys: revoked");
        self.sites[index].revocations += 1;
        let generation = self.sites[index].revocations;
        let key = endorsing_key(index, generation).expect("it is not the first");
        self.order(
            primary,
            Command::Fleet(FleetChange::Revoke(id, generation, SiteKey(key.verifying_key().to_bytes()))),
        )
    }

    pub(super) fn rekey(&mut self, index: SiteIndex) -> Checked {
        let site = &mut self.sites[index];
        if std::mem::replace(&mut site.generation, site.revocations) == site.revocations {
            return Ok(());
        }
        self.restart(index)
    }

    /// The sites of which `primary` knows that all the keys which they have are void.
    pub(super) fn shut_out_by(&self, primary: SiteIndex) -> Vec<SiteId> {
        let view = self.view(primary);
        let sites = self
            .sites
            .iter()
            .filter(|it| view.is_retired(it.id) || it.generation < view.key_generation(it.id));
        sites.map(|it| it.id).filter(|id| *id != view.site()).collect()
    }

    /// Checks the commits after the `first` few, which `primary` has just made in one command.
    pub(super) fn check_void_commits(
        &mut self,
        primary: SiteIndex,
        first: usize,
        shut_out: &[SiteId],
    ) -> Checked {
        let view = hawser_tree::View::new(&self.sites[primary].disk.rows);
        let commits = Vec::from_iter(self.archive.committed(&self.sites[primary].disk.held));
        let is_unasked = |entry: &&&Entry| {
            let is_about_bytes = entry
                .ops
                .iter()
                .all(|op| matches!(op.action, Action::Stored | Action::Missing | Action::Lapsed));
            entry.id.origin.site == view.site() && (entry.id.origin != view.origin() || is_about_bytes)
        };
        for (at, entry) in commits.iter().enumerate().skip(first) {
            if !shut_out.contains(&entry.id.origin.site) || entry.ops.is_empty() {
                continue;
            }
            let end = at + 1 + commits[at + 1..].iter().take_while(is_unasked).count();
            let [before, after] = [at, end]
                .map(|end| Reference::replay(view.genesis(), commits[..end].iter().copied(), [].into_iter()));
            let harmed = after.has_harmed(&before, entry.id.origin);
            ensure!(harmed.is_none(), VoidKeys, "{harmed:?} was changed by {entry:?}");
            self.tally.count("keys: a void entry is committed");
            self.tally.count_if(end > at + 1, "keys: the primary follows a void entry with its own");
        }
        Ok(())
    }
}
