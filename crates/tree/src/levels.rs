//! The fleet's level, and the release that each site has last said that it runs.
//!
//! Neither depends on the order in which a site hears of them.

use hawser_model::{Lamport, Level, Release, SiteId};

use crate::storage::{Rows, Table, load};
use crate::{Event, Tree, View};

const LEVEL_KEY: &[u8] = b"level";

fn release_key(site: SiteId) -> Vec<u8> {
    [&b"release"[..], &site.0.to_be_bytes()].concat()
}

/// What may be stored and logged. It reads one row, which every release can, whatever the others hold.
pub fn level(rows: &dyn Rows) -> Level {
    load(rows, Table::Meta, LEVEL_KEY).unwrap_or(Level(0)).max(Release::THIS.lowest)
}

impl View<'_> {
    /// See [`level`].
    pub fn level(&self) -> Level {
        level(self.rows)
    }

    /// That of a site's oldest node. A site says nothing before it runs one that has levels.
    pub fn release_of(&self, site: SiteId) -> Option<Release> {
        self.word_on_release(site).map(|(_, release)| release)
    }

    /// The last level that every node of this site knows.
    pub fn known_level(&self) -> Level {
        let said = self.release_of(self.site()).map_or(Release::THIS.highest, |release| release.highest);
        said.min(Release::THIS.highest)
    }

    /// The last level that every member has said that it knows.
    pub fn common_level(&self) -> Level {
        let known = |site| self.release_of(site).map_or(Level(0), |release| release.highest);
        self.members().iter().map(|member| known(member.id)).fold(self.known_level(), Level::min)
    }

    fn word_on_release(&self, site: SiteId) -> Option<(Lamport, Release)> {
        load(self.rows, Table::Meta, release_key(site))
    }
}

impl Tree<'_> {
    /// Takes note of what `site` has logged at `at`.
    pub fn note_release(&mut self, site: SiteId, at: Lamport, release: Release) {
        if self.view().word_on_release(site) < Some((at, release)) {
            self.txn.put(Table::Meta, release_key(site), &(at, release));
        }
    }

    /// Takes note that the fleet has reached a level.
    pub fn note_level(&mut self, level: Level) {
        let former = self.view().level();
        if former < level {
            self.txn.put(Table::Meta, LEVEL_KEY, &level);
            if former < Level::LOGS_NAME_VERSIONS && Level::LOGS_NAME_VERSIONS <= level {
                self.touched.add(Event::Reshuffled);
            }
        }
    }
}
