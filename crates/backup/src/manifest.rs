//! The one object for each backup. They are numbered, so that no clock decides which is the newest.

use hawser_model::{SiteName, Time};
use serde::{Deserialize, Serialize};

use crate::packs::Spot;
use crate::{Error, Opening, Result, Vault};

const BACKUPS: &str = "backups/";

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub opening: Opening,
    pub made: Time,
    pub tally: Tally,
    pub rows: Spot,
    pub catalogue: Spot,
    /// The packs that the next backup may build on.
    pub inventory: Spot,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub items: u64,
    /// The size of all versions of all files.
    pub bytes: u64,
    /// Files that the site showed, and could not read.
    pub lacking: u64,
    /// The site did not have every old version. It may fetch them with no change to its tree.
    #[serde(with = "hawser_model::Added::<6240>")]
    pub has_gaps_in_history: bool,
}

/// What one backup is.
#[derive(Clone, Debug)]
pub struct Summary {
    /// They count from 1.
    pub number: u64,
    /// The moment that it shows.
    pub made: Time,
    /// Whose it is.
    pub site: SiteName,
    /// Files, directories and links.
    pub items: u64,
    /// The size of the files, with their old versions.
    pub bytes: u64,
    /// Files that the site showed, and could not read.
    pub lacking: u64,
}

impl Manifest {
    pub fn summary(&self, number: u64) -> Summary {
        let Tally { items, bytes, lacking, .. } = self.tally;
        Summary { number, made: self.made, site: self.opening.site.clone(), items, bytes, lacking }
    }
}

impl Vault {
    /// The backups' numbers, in order.
    pub fn numbers(&self) -> Result<Vec<u64>> {
        let number =
            |(name, _): (String, u64)| name.strip_prefix(BACKUPS)?.parse::<u32>().ok().map(u64::from);
        let mut numbers = Vec::from_iter(self.list(BACKUPS)?.into_iter().filter_map(number));
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// What one of them is.
    pub fn summary(&self, number: u64) -> Result<Summary> {
        Ok(self.manifest(number)?.summary(number))
    }

    pub(crate) fn manifest(&self, number: u64) -> Result<Manifest> {
        self.get_record(&name_of(number))
    }

    pub(crate) fn add_manifest(&self, number: u64, manifest: &Manifest) -> Result<Summary> {
        // One that began later may have ended, and what this one shares may then have been pruned.
        if self.numbers()?.last() >= Some(&number) {
            return Err(Error::Refused(format!(
                "another node has added a backup to {} meanwhile\nhint: make a site's backups on one node at a time",
                self.address("")
            )));
        }
        self.put_record(&name_of(number), manifest).map(|()| manifest.summary(number))
    }
}

pub(crate) fn name_of(number: u64) -> String {
    format!("{BACKUPS}{number:06}")
}
