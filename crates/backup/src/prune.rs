//! Removing old backups, and the packs that only they use.
//!
//! It needs no node and no lock. The newest backup always stays, and a run that is under way shares only what that one leads to.
//! Manifests go first, then a note names the packs, and only then do those go. So an interrupted run leaves no backup with a
//! hole in it, and the next `create` does not take the missing packs for damage.

use std::collections::{BTreeSet, HashSet};

use hawser_content::{MIN_CHUNK_BYTES, is_hole};

use crate::blobs::{Part, parts};
use crate::packs::{Inventory, Spot, name_of};
use crate::pages::Pages;
use crate::{Error, Result, Vault, Watcher, manifest};

const NOTES: &str = "pruned/";

/// Beyond this it forgets which records it has read, which costs only time.
const MOST_VISITED: usize = 1 << 22;

/// What pruning would remove.
pub struct Pruning<'a> {
    vault: &'a Vault,
    /// The backups that go.
    pub numbers: Vec<u64>,
    /// The packs that go.
    packs: Inventory,
    /// Those that the other backups need.
    needed: Inventory,
}

impl Vault {
    /// Plans to remove all but the newest `keep` backups. It fails if one of those is damaged, since what that needs is then unknown.
    pub fn plan_pruning(&self, keep: usize, watcher: &mut dyn Watcher) -> Result<Pruning<'_>> {
        let mut numbers = self.numbers()?;
        let kept = numbers.split_off(numbers.len().saturating_sub(keep.max(1)));
        let (mut reach, mut known) = (Reach::default(), Inventory::new());
        let mut has_whole = false;
        for number in kept {
            let manifest = self.manifest(number)?;
            has_whole |= manifest.tally.lacking == 0;
            known.extend(self.read::<Inventory>(manifest.inventory)?);
            reach.add(self, &manifest, watcher)?;
        }
        if !has_whole && !numbers.is_empty() {
            return Err(Error::Refused(
                "each backup that would stay lacks files, which an older one may have\nhint: keep more, or first make a whole one".into(),
            ));
        }
        // A backup's own inventory lies in a pack that it does not list. The next backup does not list that either.
        let mut candidates = BTreeSet::from_iter(known.keys().copied().chain(self.pruned_packs()?));
        candidates
            .extend(numbers.iter().filter_map(|number| Some(self.manifest(*number).ok()?.inventory.pack)));
        let mut packs = self.stored_packs()?;
        packs.retain(|pack, _| candidates.contains(pack) && !reach.packs.contains(pack));
        known.retain(|pack, _| reach.packs.contains(pack));
        let pruning = Pruning { vault: self, numbers, packs, needed: known };
        pruning.require_needed_packs().map(|()| pruning)
    }

    /// The packs that have been removed on purpose, or are about to be.
    pub(crate) fn pruned_packs(&self) -> Result<BTreeSet<u64>> {
        let mut packs = BTreeSet::new();
        for (name, _) in self.list_whole(NOTES)? {
            packs.extend(self.get_record::<Vec<u64>>(&name)?);
        }
        Ok(packs)
    }
}

impl Pruning<'_> {
    /// The room that it frees.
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
        if !self.packs.is_empty() {
            let name = format!("{NOTES}{:016x}", rand::random::<u64>());
            vault.put_record(&name, &Vec::from_iter(self.packs.keys()))?;
        }
        self.packs.keys().try_for_each(|pack| vault.delete(&name_of(*pack)))?;
        if let Some(pack) = vault.stored_packs()?.into_keys().find(|pack| self.packs.contains_key(pack)) {
            return Err(Error::Refused(format!("{} is still there", vault.address(&name_of(pack)))));
        }
        self.require_needed_packs()
    }

    fn require_needed_packs(&self) -> Result<()> {
        self.vault.check_inventory(&self.needed)?.pop().map_or(Ok(()), |(_, damage)| Err(damage))
    }
}

/// The packs that some backups lead to.
#[derive(Default)]
struct Reach {
    packs: HashSet<u64>,
    visited: HashSet<Spot>,
}

impl Reach {
    fn add(&mut self, vault: &Vault, manifest: &manifest::Manifest, watcher: &mut dyn Watcher) -> Result<()> {
        self.packs.extend([manifest.rows, manifest.catalogue, manifest.inventory].map(|spot| spot.pack));
        self.packs.extend(Pages::open(vault, manifest.rows)?.spots().map(|spot| spot.pack));
        let catalogue = Pages::open(vault, manifest.catalogue)?;
        for spot in catalogue.spots() {
            if self.visit(spot) {
                for (_, row) in catalogue.read(spot)?.iter() {
                    let files = parts(row)?;
                    watcher.advance(files.iter().map(|file| file.content.size).sum());
                    self.add_files(vault, files)?;
                }
            }
        }
        Ok(())
    }

    /// Reads their lists of chunks, and of the chunks only those that may be a whole file's list.
    fn add_files(&mut self, vault: &Vault, mut ahead: Vec<Part>) -> Result<()> {
        while let Some(part) = ahead.pop() {
            if !is_hole(part.content) && self.visit(part.spot) && part.content.size > MIN_CHUNK_BYTES as u64 {
                let (blob, children) = vault.blob(part)?;
                match blob.level() {
                    ..=1 => self
                        .packs
                        .extend(children.iter().filter(|it| !is_hole(it.content)).map(|it| it.spot.pack)),
                    _ => ahead.extend(children),
                }
            }
        }
        Ok(())
    }

    /// Returns whether it is the first time.
    fn visit(&mut self, spot: Spot) -> bool {
        if self.visited.len() >= MOST_VISITED {
            self.visited.clear();
        }
        self.packs.insert(spot.pack);
        self.visited.insert(spot)
    }
}
