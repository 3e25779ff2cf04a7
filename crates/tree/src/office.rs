//! Who is the primary, who is to be next, and who has left the fleet.
//!
//! All of it only ever moves forward, so it does not matter in which order a site hears of it.

use hawser_model::{
    Action, Lamport, Name, ObjectId, Op, SealedAuthority, Seen, SiteId, Succession, Tenure, VersionId,
};
use serde::{Deserialize, Serialize};

use crate::object::{Branch, Position};
use crate::record::Record;
use crate::storage::{Table, load};
use crate::{Tree, View};

const KEY: &[u8] = b"office";

/// What every command needs to know of the fleet. Links are made on these terms, and end with them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Regime {
    /// The one in force.
    pub tenure: Tenure,
    /// The site to which the primary is handing over.
    pub heir: Option<SiteId>,
    /// How many sites have been retired or given new keys.
    pub(crate) revocations: u32,
}

/// The rest, which is seldom read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Office {
    /// The sites, other than the founder, that have been given the fleet's authority.
    holders: Vec<(SiteId, SealedAuthority)>,
    /// The latest.
    nomination: Option<Nomination>,
    retired: Vec<SiteId>,
    /// The sites whose keys have been replaced, with the generation that is good.
    generations: Vec<(SiteId, u32)>,
}

/// The primary's word on who is to follow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Nomination {
    during: Tenure,
    /// The timestamp of its entry.
    pub at: Lamport,
    heir: Option<SiteId>,
    /// The heir has said that it is ready.
    pub accepted: bool,
}

impl Regime {
    pub(crate) fn new(tenure: Tenure) -> Self {
        Self { tenure, heir: None, revocations: 0 }
    }
}

impl Office {
    fn entrust(&mut self, site: SiteId, sealed: SealedAuthority) {
        if self.holders.iter().all(|(holder, _)| *holder != site) {
            self.holders.push((site, sealed));
        }
    }
}

impl View<'_> {
    /// See [`Regime`].
    pub fn regime(&self) -> Regime {
        self.header.regime
    }

    /// The primary site, as far as this one knows. It may not have read that site's admission yet.
    pub fn primary(&self) -> SiteId {
        self.header.regime.tenure.site
    }

    /// Whether this is the primary site.
    pub fn is_primary(&self) -> bool {
        self.primary() == self.site()
    }

    /// Whether a site is, has been or was to be the primary. Its entries may say what only a primary may.
    pub fn has_authority(&self, site: SiteId) -> bool {
        site == self.genesis().primary.id || self.office().holders.iter().any(|(holder, _)| *holder == site)
    }

    /// The fleet's secret, if the log has brought it to this site.
    pub fn sealed_authority(&self) -> Option<SealedAuthority> {
        self.office().holders.into_iter().find(|(site, _)| *site == self.site()).map(|(_, sealed)| sealed)
    }

    /// The handover that is under way.
    pub fn nomination(&self) -> Option<Nomination> {
        self.header.regime.heir.and_then(|_| self.office().nomination)
    }

    /// The sites that have left the fleet. One that took over while its predecessor retired it has not.
    pub fn retired(&self) -> Vec<SiteId> {
        let mut retired = if self.header.regime.revocations > 0 { self.office().retired } else { Vec::new() };
        retired.retain(|site| *site != self.primary());
        retired
    }

    /// Whether a site has left the fleet.
    pub fn is_retired(&self, site: SiteId) -> bool {
        self.retired().contains(&site)
    }

    /// The sites whose keys have been replaced, each with the oldest generation that is still good.
    pub fn key_generations(&self) -> Vec<(SiteId, u32)> {
        self.office().generations
    }

    /// The oldest generation of a site's keys that is still good.
    pub fn key_generation(&self, site: SiteId) -> u32 {
        self.key_generations().into_iter().find(|(other, _)| *other == site).map_or(0, |(_, good)| good)
    }

    /// For a primary: of the next `limit` objects that are incoming, the operations that take back an
    /// earlier primary's word that it holds their bytes. Also where to go on, unless that was all.
    pub fn missing(&self, after: Option<ObjectId>, limit: usize) -> (Vec<Op>, Option<ObjectId>) {
        self.survey(Table::Incoming, after, limit, |object, record| {
            let missing = |version| Op { seen: Seen { object, version }, action: Action::Missing };
            record.owed().map(missing).collect()
        })
    }

    /// Like [`Self::missing`], for the versions that it holds and has not announced.
    pub fn unannounced(&self, after: Option<ObjectId>, limit: usize) -> (Vec<Op>, Option<ObjectId>) {
        self.survey(Table::Unstored, after, limit, |object, record| {
            let here = record.unstored().filter(|branch| record.head_is_here(branch));
            let stored = |version| Op { seen: Seen { object, version }, action: Action::Stored };
            here.map(|branch| stored(branch.head.id)).collect()
        })
    }

    /// The paths of the files whose bytes are here, and are not known to be at the primary.
    pub fn unsent(&self) -> impl Iterator<Item = Vec<Name>> {
        self.scan_after(Table::Unstored, None).flat_map(|(object, _)| {
            let record = self.record(object);
            let faces = record.faces(object).into_iter().filter(|face| !self.is_stored(face.seen));
            faces.filter_map(|face| self.path(face.ino)).collect::<Vec<_>>()
        })
    }

    fn survey(
        &self,
        table: Table,
        after: Option<ObjectId>,
        limit: usize,
        ops: impl Fn(ObjectId, Record) -> Vec<Op>,
    ) -> (Vec<Op>, Option<ObjectId>) {
        let objects: Vec<_> = self.scan_after(table, after).take(limit).map(|(object, _)| object).collect();
        let ops = objects.iter().flat_map(|object| ops(*object, self.record(*object))).collect();
        (ops, objects.last().copied().filter(|_| objects.len() == limit))
    }

    /// See [`Office`].
    pub fn office(&self) -> Office {
        load(self.rows, Table::Meta, KEY).unwrap_or_default()
    }
}

impl Tree<'_> {
    /// Takes note of a step that `author` has logged at `at`.
    pub fn follow_succession(&mut self, author: SiteId, at: Lamport, step: &Succession) {
        self.change_office(|office, tenure| match *step {
            Succession::Nominate { during, heir } => {
                heir.into_iter().for_each(|(site, sealed)| office.entrust(site, sealed));
                let new = Nomination { during, at, heir: heir.map(|(site, _)| site), accepted: false };
                office.nomination = office.nomination.max(Some(new));
            }
            Succession::Accept(nominated) => {
                let answered = |it: &&mut Nomination| (it.at, it.heir) == (nominated, Some(author));
                office.nomination.iter_mut().filter(answered).for_each(|it| it.accepted = true);
            }
            Succession::HandOver(next) => *tenure = next.max(*tenure),
            Succession::TakeOver { tenure: next, authority, .. } => {
                office.entrust(author, authority);
                *tenure = next.max(*tenure);
            }
        });
    }

    /// Takes note of a tenure that is proven, although the entry that began it may not be here.
    /// This site's own counts only with that entry, which its later ones must follow.
    pub fn learn_of(&mut self, proven: Tenure) {
        if proven > self.header.regime.tenure && proven.site != self.header.origin.site {
            self.change_office(|_, tenure| *tenure = proven);
        }
    }

    /// Takes note that a site has left the fleet. [`Self::index_doubts_anew`] must follow.
    pub fn retire(&mut self, site: SiteId) {
        self.change_office(|office, _| {
            office.retired.extend((!office.retired.contains(&site)).then_some(site))
        });
    }

    /// Takes note that a site's keys before `generation` are void.
    pub fn rekey(&mut self, site: SiteId, generation: u32) {
        self.change_office(|office, _| {
            match office.generations.iter_mut().find(|(other, _)| *other == site) {
                Some((_, good)) => *good = generation.max(*good),
                None => office.generations.push((site, generation)),
            }
        });
    }

    /// Takes note of all that another site knows, for a site that will never see the entries.
    pub fn merge_office(&mut self, in_force: Tenure, theirs: &Office) {
        theirs.retired.iter().for_each(|site| self.retire(*site));
        theirs.generations.iter().for_each(|(site, generation)| self.rekey(*site, *generation));
        self.change_office(|office, tenure| {
            theirs.holders.iter().for_each(|(site, sealed)| office.entrust(*site, *sealed));
            (office.nomination, *tenure) = (office.nomination.max(theirs.nomination), in_force.max(*tenure));
        });
    }

    fn change_office(&mut self, change: impl FnOnce(&mut Office, &mut Tenure)) {
        let (mut office, mut tenure) = (self.view().office(), self.header.regime.tenure);
        change(&mut office, &mut tenure);
        let heir = office.nomination.filter(|it| it.during == tenure).and_then(|it| it.heir);
        let generations = office.generations.iter().map(|(_, generation)| *generation);
        self.header.regime = Regime {
            tenure,
            heir: heir.filter(|heir| !office.retired.contains(heir)),
            revocations: generations.fold(office.retired.len() as u32, u32::saturating_add),
        };
        self.txn.put(Table::Meta, KEY, &office);
    }
}

impl Record {
    /// The versions that are called stored, and that a primary would have to hold for this object, but are not here.
    pub(crate) fn owed(&self) -> impl Iterator<Item = VersionId> {
        let heads = self.incoming().filter(|branch| branch.head.stored).map(|branch| branch.head.id);
        heads.chain(self.owed_fallbacks())
    }

    /// Those of them that lie under a newer version, which the primary does not hold.
    pub(crate) fn owed_fallbacks(&self) -> impl Iterator<Item = VersionId> {
        let branches = self.object.iter().flat_map(|object| object.branches.iter().enumerate());
        branches.filter_map(|(branch, line @ Branch { fallback, fork, .. })| {
            let (depth, version) = (*fallback)?;
            let position = Position { branch, depth };
            // What a fork began from is on another branch, which answers for it.
            let is_own = fork.is_none_or(|(_, from)| from.depth < depth);
            let counts = is_own && line.removal().is_none() && !self.object.as_ref()?.is_dismissed(position);
            (counts && !self.has_reached(position)).then_some(version)
        })
    }
}
