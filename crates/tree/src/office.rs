//! Who is the primary, who is to be next, and who has left the fleet.
//!
//! All of it only ever moves forward, so it does not matter in which order a site hears of it.

use std::collections::BTreeSet;

use hawser_model::{
    Action, Lamport, Level, ObjectId, Op, SealedAuthority, Seen, SignedFounding, SiteId, SiteKey, Succession,
    Tenure, VersionId,
};
use hawser_rules::{Branch, OldVersion, Position};
use serde::{Deserialize, Serialize};

use crate::shown::record::Record;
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
struct Office {
    /// The sites, other than the founder, that have been given the fleet's authority, once for each secret.
    holders: Vec<(SiteId, SealedAuthority)>,
    /// The latest.
    nomination: Option<Nomination>,
    retired: Vec<SiteId>,
    /// The sites whose keys have been replaced, with the generation that is good.
    generations: Vec<(SiteId, u32)>,
    /// The keys that the nodes of those generations endorse their site's entries with.
    #[serde(with = "hawser_model::Added::<4906>")]
    endorsers: Vec<(SiteId, u32, SiteKey)>,
}

fn founding_key(site: SiteId) -> Vec<u8> {
    [&b"founding"[..], &site.0.to_be_bytes()].concat()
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

fn claim_key(token: &[u8; 16]) -> Vec<u8> {
    [&b"claim"[..], token].concat()
}

impl Regime {
    pub(crate) fn new(tenure: Tenure) -> Self {
        Self { tenure, heir: None, revocations: 0 }
    }
}

impl Office {
    fn entrust(&mut self, site: SiteId, sealed: SealedAuthority) {
        if !self.holders.contains(&(site, sealed)) {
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

    /// Each of the fleet's secrets that the log has brought to this site. It has several if it has been replaced.
    pub fn sealed_authorities(&self) -> Vec<SealedAuthority> {
        let ours = self.office().holders.into_iter().filter(|(site, _)| *site == self.site());
        ours.map(|(_, sealed)| sealed).collect()
    }

    /// The handover that is under way.
    pub fn nomination(&self) -> Option<Nomination> {
        self.header.regime.heir.and_then(|_| self.office().nomination)
    }

    /// For a primary that has an heir: the step that names it again.
    pub fn renomination(&self) -> Option<Succession> {
        let heir = self.regime().heir.filter(|_| self.is_primary())?;
        let holder = self.office().holders.into_iter().rfind(|(site, _)| *site == heir)?;
        Some(Succession::Nominate { during: self.regime().tenure, heir: Some(holder) })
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

    /// The keys that only a revoked site's present nodes have. There are none if it was revoked at an earlier level.
    pub fn endorsing_keys(&self, site: SiteId) -> Vec<SiteKey> {
        let all = if self.header.regime.revocations > 0 { self.office().endorsers } else { Vec::new() };
        let good = all
            .into_iter()
            .filter(|(of, generation, _)| *of == site && *generation == self.key_generation(site));
        good.map(|(.., key)| key).collect()
    }

    /// The latest life of a site that this one has heard of, unless that is its first.
    pub fn founding_of(&self, site: SiteId) -> Option<SignedFounding> {
        load(self.rows, Table::Meta, founding_key(site).as_slice())
    }

    /// Whether a token is known to have been used.
    pub fn is_claimed(&self, token: &[u8; 16]) -> bool {
        load::<()>(self.rows, Table::Meta, claim_key(token).as_slice()).is_some()
    }

    /// Whether the bytes of this very version are known to be here.
    pub fn holds_bytes_of(&self, seen: Seen) -> bool {
        self.record(seen.object).landed.iter().any(|it| it.version == seen.version && !it.is_disowned)
    }

    /// For a primary: of the next `limit` objects that are incoming, the operations that take back an
    /// earlier primary's word that it holds their bytes. Also where to go on, unless that was all.
    pub fn missing(&self, after: Option<ObjectId>, limit: usize) -> (Vec<Op>, Option<ObjectId>) {
        self.survey(Table::Incoming, after, limit, |object, record| self.missing_of(object, &record))
    }

    /// The older versions count too, since other sites may still show them. Even one that is not stored
    /// may be about to be, by an earlier primary's word that has yet to be committed.
    pub(crate) fn missing_of(&self, object: ObjectId, record: &Record) -> Vec<Op> {
        let mut versions: BTreeSet<VersionId> = record.owed().collect();
        if !versions.is_empty() {
            let older = self.superseded(object).filter_map(|seen| self.old_version(seen));
            let is_lacked = |old: &OldVersion| {
                old.version.body.bytes_apart().is_some() && !record.has_reached(old.position())
            };
            versions.extend(older.filter(is_lacked).map(|old| old.version.id));
        }
        let op = |version, action| Op { seen: Seen { object, version }, action };
        let mut ops = Vec::from_iter(versions.into_iter().map(|version| op(version, Action::Missing)));
        // The older version that it does hold becomes the fallback, which its heir must then fetch.
        let is_fallback = |old: &OldVersion| {
            let branch = record.object.as_ref().map(|object| &object.branches[old.branch]);
            let mut newest =
                branch.into_iter().flat_map(|it| [Some(it.head.id), it.fallback.map(|(_, id)| id)]);
            old.version.stored && newest.any(|id| ops.iter().any(|op| Some(op.seen.version) == id))
        };
        let held = Vec::from_iter(record.landed_versions().map(|(old, _)| old).filter(is_fallback));
        ops.extend(held.into_iter().map(|old| op(old.version.id, Action::Stored)));
        ops
    }

    /// For a primary: what puts `op` right, if that is an earlier primary's word on bytes and is not true here.
    /// `ashore` is that of its entry.
    pub fn correction(&self, op: &Op, ashore: bool) -> Option<Op> {
        let seen = match &op.action {
            Action::Create { body, .. } | Action::Write { body, .. } if ashore => {
                body.bytes_apart().and(op.made())?
            }
            Action::Stored => op.seen,
            Action::Missing if self.has_landed(op.seen) && self.is_stored(op.seen) => {
                return Some(Op { seen: op.seen, action: Action::Stored });
            }
            _ => return None,
        };
        (!self.has_landed(seen)).then_some(Op { seen, action: Action::Missing })
    }

    /// For a primary: what must follow `corrections`. The word that they take back has cleared a file's fallback,
    /// so the older version that is here is called stored again. Otherwise the next primary would not answer for it.
    pub fn fallbacks_after(&self, corrections: &[Op]) -> Vec<Op> {
        let missing = corrections.iter().filter(|op| op.action == Action::Missing);
        let mut ops = Vec::new();
        for object in BTreeSet::from_iter(missing.map(|op| op.seen.object)) {
            let record = self.record(object);
            // The word that it is stored may have come in this very batch, and so not show yet.
            let is_held =
                |seen: &Seen| record.landed.iter().any(|it| it.version == seen.version && !it.is_disowned);
            let here = record.landed_versions().filter(|(old, _)| old.version.body.bytes_apart().is_some());
            let here = here.map(|(old, _)| Seen { object, version: old.version.id });
            ops.extend(here.filter(is_held).map(|seen| Op { seen, action: Action::Stored }));
        }
        ops
    }

    /// Like [`Self::missing`], for a file that `op` may have revived. While it was deleted, nobody asked for its bytes.
    pub fn missing_of_revived(&self, op: &Op) -> Vec<Op> {
        if !op.action.may_revive() {
            return Vec::new();
        }
        let mut record = self.record(op.seen.object);
        let branches = record.object.iter_mut().flat_map(|object| &mut object.branches);
        let may_revive = branches.filter_map(|branch| branch.dismissed.take()).count() > 0;
        let mut ops = if may_revive { self.missing_of(op.seen.object, &record) } else { Vec::new() };
        // What it lacks of a side that nobody has deleted is lost, and other sites go on showing that.
        let was_deleted = |seen| {
            let record = self.decoded(op.seen.object);
            let is_dismissed =
                |it| self.find(it, seen).is_some_and(|found| it.is_dismissed(found.position()));
            self.level() >= Level::WITHDRAWALS && record.object.as_ref().is_some_and(is_dismissed)
        };
        let missing = ops.iter().filter(|op| op.action == Action::Missing && was_deleted(op.seen));
        ops.extend(Vec::from_iter(missing.map(|op| Op { seen: op.seen, action: Action::Lapsed })));
        ops
    }

    /// Like [`Self::missing`], for the versions that it holds and has not announced.
    pub fn unannounced(&self, after: Option<ObjectId>, limit: usize) -> (Vec<Op>, Option<ObjectId>) {
        self.survey(Table::Unstored, after, limit, |object, record| {
            let here = record.unstored().filter_map(|branch| record.to_offer(branch));
            let stored = |version| Op { seen: Seen { object, version }, action: Action::Stored };
            here.map(|(version, _)| stored(version)).collect()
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

    fn office(&self) -> Office {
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
    /// This site's own counts only if it has the authority: others refuse a primary's entries until they know that.
    pub fn learn_of(&mut self, proven: Tenure) {
        let (view, site) = (self.view(), proven.site);
        if proven > view.regime().tenure && (site != view.site() || view.has_authority(site)) {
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

    /// Likewise, and that the nodes of `generation` have `key`.
    pub fn revoke(&mut self, site: SiteId, generation: u32, key: SiteKey) {
        self.rekey(site, generation);
        let new = (site, generation, key);
        self.change_office(|office, _| {
            office.endorsers.extend((!office.endorsers.contains(&new)).then_some(new))
        });
    }

    /// Takes note of a life of `site`. Returns whether it is the latest, and was not known.
    pub fn note_founding(&mut self, site: SiteId, new: SignedFounding) -> bool {
        let is_news = self.view().founding_of(site).is_none_or(|known| known.founding < new.founding);
        if is_news {
            self.txn.put(Table::Meta, founding_key(site).as_slice(), &new);
        }
        is_news
    }

    /// Takes note that a token has been used.
    pub fn note_claim(&mut self, token: &[u8; 16]) {
        self.txn.put(Table::Meta, claim_key(token).as_slice(), &());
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
