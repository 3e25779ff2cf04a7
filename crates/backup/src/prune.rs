//! Removing old backups, and the packs that only they use. **Only the reader says what a backup needs:** each backup that
//! stays is read through, as by `verify`, and every pack which that has touched stays too.
//!
//! It needs no node and no lock. The newest backup always stays, and a run that is under way shares only what that one leads to.
//! Manifests go before packs, so an interrupted run leaves no backup with a hole in it. A note names the packs that go. It is
//! only a hint, which spares the next `create` reading the newest backup to learn that they are not missed.

use std::collections::BTreeSet;
use std::io::ErrorKind;

use crate::packs::{Inventory, name_of};
use crate::{Error, Result, Vault, Watcher, manifest};

const NOTES: &str = "pruned/";

/// What pruning would remove.
pub struct Pruning<'a> {
    vault: &'a Vault,
    /// The backups that go.
    pub numbers: Vec<u64>,
    /// The packs that go.
    packs: Inventory,
    /// Those that go or are gone, and that no sound note names.
    unnoted: Vec<u64>,
    /// Those that the other backups need.
    needed: Inventory,
}

impl Vault {
    /// Plans to remove all but the newest `keep` backups. It fails if one of those is damaged.
    pub fn plan_pruning(&self, keep: usize, watcher: &mut dyn Watcher) -> Result<Pruning<'_>> {
        let mut numbers = self.numbers()?;
        let kept = numbers.split_off(numbers.len().saturating_sub(keep.max(1)));
        let needed = self.packs_needed_by(&kept, watcher)?;
        let (mut known, mut has_whole) = (Inventory::new(), false);
        for number in kept {
            let manifest = self.manifest(number)?;
            has_whole |= manifest.tally.lacking == 0;
            known.extend(self.read::<Inventory>(manifest.inventory)?);
        }
        if !has_whole && !numbers.is_empty() {
            return Err(Error::Refused(
                "each backup that would stay lacks files, which an older one may have\nhint: keep more, or first make a whole one".into(),
            ));
        }
        let noted = self.pruned_packs()?;
        let mut waste = BTreeSet::from_iter(known.keys().chain(&noted).copied());
        // A backup's own inventory lies in a pack that it does not list. The next backup does not list that either.
        waste.extend(numbers.iter().filter_map(|number| Some(self.manifest(*number).ok()?.inventory.pack)));
        waste.retain(|pack| !needed.contains(pack));
        let mut packs = self.stored_packs()?;
        packs.retain(|pack, _| waste.contains(pack));
        known.retain(|pack, _| needed.contains(pack));
        let unnoted = waste.difference(&noted).copied().collect();
        let pruning = Pruning { vault: self, numbers, packs, unnoted, needed: known };
        pruning.require_needed_packs().map(|()| pruning)
    }

    /// Packs that have been removed on purpose, or are about to be. A damaged note is passed over.
    pub(crate) fn pruned_packs(&self) -> Result<BTreeSet<u64>> {
        let mut packs = BTreeSet::new();
        for (name, _) in self.list_whole(NOTES)? {
            match self.get_record::<Vec<u64>>(&name) {
                Err(Error::Damaged(..)) => {}
                noted => packs.extend(noted?),
            }
        }
        Ok(packs)
    }
}

impl Pruning<'_> {
    /// The size of what it deletes.
    pub fn bytes(&self) -> u64 {
        self.packs.values().sum()
    }

    /// Removes them, and then compares what is there with the plan.
    pub fn carry_out(&self) -> Result<()> {
        let vault = self.vault;
        self.numbers.iter().try_for_each(|number| vault.delete(&manifest::name_of(*number)))?;
        if let Some(number) = vault.numbers()?.into_iter().find(|number| self.numbers.contains(number)) {
            return Err(Error::Refused(format!("backup {number} is still listed in {}", vault.address(""))));
        }
        let is_noted = self.note_if_there_is_room()?;
        self.packs.keys().try_for_each(|pack| vault.delete(&name_of(*pack)))?;
        if !is_noted {
            self.note_if_there_is_room()?;
        }
        if let Some(pack) = vault.stored_packs()?.into_keys().find(|pack| self.packs.contains_key(pack)) {
            return Err(Error::Refused(format!("{} is still there", vault.address(&name_of(pack)))));
        }
        self.require_needed_packs()
    }

    /// Whether the room of what has been deleted is free. A bucket that keeps versions only hides an object.
    pub fn has_freed_room(&self) -> bool {
        !self.vault.has_kept_deleted()
    }

    /// Returns whether there was.
    fn note_if_there_is_room(&self) -> Result<bool> {
        if self.unnoted.is_empty() {
            return Ok(true);
        }
        match self.vault.put_record(&format!("{NOTES}{:016x}", rand::random::<u64>()), &self.unnoted) {
            Err(Error::Io(_, error))
                if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) =>
            {
                Ok(false)
            }
            noted => noted.map(|()| true),
        }
    }

    fn require_needed_packs(&self) -> Result<()> {
        self.vault.check_inventory(&self.needed)?.pop().map_or(Ok(()), |(_, damage)| Err(damage))
    }
}
