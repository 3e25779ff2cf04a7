//! What a new backup can share: all of the last one, and what runs since have stored before they were broken off.

use std::collections::HashMap;

use hawser_model::{Content, ObjectId};
use serde::{Deserialize, Serialize};

use crate::blobs::{Catalogue, Part};
use crate::manifest::Manifest;
use crate::packs::{Inventory, Packer, Spot};
use crate::pages::Pages;
use crate::{Error, Result, Vault, Watcher};

/// Each note has a name of its own, since a key that guards against ransomware may neither delete nor replace.
const PROGRESS: &str = "progress/";

/// So many of the largest files are recognised under any name.
const MOST_RECOGNISED: u64 = 1 << 20;

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    catalogues: Vec<Spot>,
    inventory: Spot,
}

pub(super) struct Earlier<'a> {
    vault: &'a Vault,
    /// Nothing here is believed until it has been read, and damage is no error.
    pub is_suspect: bool,
    pub last: Option<Manifest>,
    rows: Option<Pages<'a>>,
    /// Oldest first.
    catalogues: Vec<Catalogue<'a>>,
    /// Where those lie that no manifest has.
    unfinished: Vec<Spot>,
    inventory: Inventory,
    large: Option<HashMap<Content, Spot>>,
    /// The number of the backup that is being made.
    pub number: u64,
    /// How many notes of progress there have been for it.
    notes: u64,
}

impl<'a> Earlier<'a> {
    pub fn find(
        vault: &'a Vault,
        numbers: &[u64],
        is_suspect: bool,
        watcher: &mut dyn Watcher,
    ) -> Result<Self> {
        let (last, rows, catalogues, unfinished, inventory, large) = Default::default();
        let (number, notes) = (numbers.last().unwrap_or(&0) + 1, 0);
        let mut earlier =
            Self { vault, is_suspect, last, rows, catalogues, unfinished, inventory, large, number, notes };
        for number in numbers.iter().rev() {
            let taken = earlier.take_in(*number, watcher);
            if earlier.excusing(taken)?.is_some() {
                break;
            }
        }
        match earlier.take_in_progress() {
            Ok(()) | Err(Error::Damaged(..)) => Ok(earlier),
            Err(error) => Err(error),
        }
    }

    fn take_in(&mut self, number: u64, watcher: &mut dyn Watcher) -> Result<()> {
        let last = self.vault.manifest(number)?;
        let (rows, catalogue) =
            (Pages::open(self.vault, last.rows)?, Pages::open(self.vault, last.catalogue)?);
        let (inventory, mut missed) = self.read_inventory(last.inventory)?;
        if !missed.is_empty() && !self.is_suspect {
            // They may have been pruned with no note, or with one that is damaged.
            let needed = self.vault.packs_needed_by(&[number], watcher)?;
            missed.retain(|(pack, _)| needed.contains(pack));
        }
        self.take_in_inventory(inventory, missed)?;
        (self.last, self.rows, self.catalogues) = (Some(last), Some(rows), vec![Catalogue(catalogue)]);
        Ok(())
    }

    fn take_in_progress(&mut self) -> Result<()> {
        // A note for an earlier number may lead to what has been pruned since.
        let prefix = format!("{PROGRESS}{:06}-", self.number);
        let count = |(name, _): (String, u64)| name.strip_prefix(&prefix)?.parse::<u64>().ok();
        let Some(notes) = self.vault.list(PROGRESS)?.into_iter().filter_map(count).max() else {
            return Ok(());
        };
        self.notes = notes;
        let Progress { catalogues, inventory } = self.vault.get_record(&self.name_of_note())?;
        let opened = catalogues.iter().map(|spot| Pages::open(self.vault, *spot).map(Catalogue));
        let opened = opened.collect::<Result<Vec<_>>>()?;
        let (inventory, missed) = self.read_inventory(inventory)?;
        self.take_in_inventory(inventory, missed)?;
        self.catalogues.extend(opened);
        self.unfinished = catalogues;
        Ok(())
    }

    /// The packs that are as the inventory says, and what is wrong with the others, unless a note of pruning names them.
    fn read_inventory(&self, spot: Spot) -> Result<(Inventory, Vec<(u64, Error)>)> {
        let mut inventory: Inventory = self.vault.read(spot)?;
        let pruned = self.vault.pruned_packs()?;
        inventory.retain(|pack, _| !pruned.contains(pack));
        let missed = self.vault.check_inventory(&inventory)?;
        missed.iter().for_each(|(pack, _)| _ = inventory.remove(pack));
        Ok((inventory, missed))
    }

    fn take_in_inventory(&mut self, inventory: Inventory, mut missed: Vec<(u64, Error)>) -> Result<()> {
        self.excusing(missed.pop().map_or(Ok(()), |(_, damage)| Err(damage)))?;
        self.inventory.extend(inventory);
        Ok(())
    }

    /// Adds a try that will not be kept.
    pub fn add(&mut self, manifest: &Manifest) -> Result<()> {
        self.rows = Some(Pages::open(self.vault, manifest.rows)?);
        self.catalogues.push(Catalogue(Pages::open(self.vault, manifest.catalogue)?));
        self.unfinished.push(manifest.catalogue);
        Ok(())
    }

    /// `None` for damage, if that is being repaired.
    pub fn excusing<T>(&self, outcome: Result<T>) -> Result<Option<T>> {
        match outcome {
            Err(Error::Damaged(..)) if self.is_suspect => Ok(None),
            other => other.map(Some),
        }
    }

    /// The last backup, if it would do for a tree that has not changed.
    pub fn whole(&self) -> Option<&Manifest> {
        self.last
            .as_ref()
            .filter(|last| !self.is_suspect && last.tally.lacking == 0 && !last.tally.has_gaps_in_history)
    }

    pub fn rows(&self) -> Option<&Pages<'a>> {
        self.rows.as_ref().filter(|_| !self.is_suspect)
    }

    pub fn catalogue(&self) -> Option<&Pages<'a>> {
        self.catalogues.first().filter(|_| !self.is_suspect).map(|it| &it.0)
    }

    /// What is stored of an object, oldest first.
    pub fn parts_of(&self, object: ObjectId) -> Result<Vec<Part>> {
        let mut parts = Vec::new();
        for catalogue in &self.catalogues {
            parts.extend(self.excusing(catalogue.of(object))?.unwrap_or_default());
        }
        Ok(parts)
    }

    /// Where a large file lies, whichever object had it.
    pub fn recognise(&mut self, content: Content) -> Result<Option<Spot>> {
        let least_bytes = self.last.as_ref().map_or(0, |last| last.tally.bytes / MOST_RECOGNISED);
        if self.large.is_none() && content.size >= least_bytes {
            let mut large = HashMap::new();
            for row in self.catalogues.iter().flat_map(Catalogue::all) {
                let parts = self.excusing(row)?.into_iter().flat_map(|(_, parts)| parts);
                let room = (MOST_RECOGNISED as usize).saturating_sub(large.len());
                large.extend(
                    parts
                        .filter(|it| it.content.size >= least_bytes)
                        .take(room)
                        .map(|it| (it.content, it.spot)),
                );
            }
            self.large = Some(large);
        }
        Ok(self.large.as_ref().and_then(|large| large.get(&content).copied()))
    }

    /// Makes all that has been packed durable, and lists the packs.
    pub fn take_stock(&mut self, packer: &mut Packer) -> Result<Spot> {
        packer.flush()?;
        self.inventory.extend(&packer.stored);
        let spot = packer.add(&self.inventory)?;
        packer.flush().map(|()| spot)
    }

    /// Lets the next run share what this one has in `catalogue` so far.
    pub fn note_progress(&mut self, packer: &mut Packer, catalogue: Spot) -> Result<()> {
        let catalogues = [&self.unfinished[..], &[catalogue]].concat();
        let progress = Progress { catalogues, inventory: self.take_stock(packer)? };
        self.notes += 1;
        self.vault.put_record(&self.name_of_note(), &progress)
    }

    fn name_of_note(&self) -> String {
        format!("{PROGRESS}{:06}-{:06}", self.number, self.notes)
    }

    /// Removes the notes, if the key may. Those that stay are small, and are never read again.
    pub fn forget_progress(&self) {
        let notes = self.vault.list(PROGRESS).unwrap_or_default();
        let _ = notes.iter().try_for_each(|(name, _)| self.vault.delete(name));
    }
}
