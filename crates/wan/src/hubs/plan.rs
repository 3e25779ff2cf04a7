//! Whom a site asks for what another has saved.
//!
//! Content enters the offices at one *root*: its author, or the author's hub. The other offices stand in an order that
//! each works out alike, and each asks one that stands before it. The root feeds the first, which is the primary, and
//! that feeds the second. From there a large file goes down the line, and a smaller one down a binary tree. A slow
//! site asks its hub. So what a vessel saves goes vessel, hub, primary, the other offices, the other vessels.
//!
//! A site keeps an ask waiting only if its own [`Rank`] is lower than the asker's. So however far two sites' plans
//! disagree, none waits in a circle.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hawser_model::SiteId;
use serde::{Deserialize, Serialize};

use super::LARGE_FLEET;

/// See [`Plan::source_after`].
const DETOURS: usize = 3;

/// 5 Mbit/s.
const DEAR_BELOW_RATE: u64 = 625_000;

/// What a site tells its peers about itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Of its link's slower direction, in bytes a second.
    pub rate: u64,
    /// It is to relay nothing that another site can.
    pub is_slow: bool,
    /// The office that a slow site trades with.
    pub hub: Option<SiteId>,
    /// The slow sites whose hub it is.
    pub wards: BTreeSet<SiteId>,
    /// The members that an office has no link to, and no link to the hub of.
    pub unreached: BTreeSet<SiteId>,
}

/// A site's place in the order for one author's content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank(u32);

impl Rank {
    /// Of a site that asks the author itself.
    pub const FIRST: Self = Self(0);
    const LAST: Self = Self(u32::MAX);
}

/// How content spreads among the offices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spread {
    /// All ask the root, which is quickest for a few bytes.
    Star,
    /// No site sends it more than twice.
    Tree,
    /// No site sends it more than once, and each adds half a round trip.
    Chain,
}

/// One site's view of the fleet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    pub me: SiteId,
    pub primary: SiteId,
    pub own: Arc<Standing>,
    /// The peers whose links answer.
    pub peers: BTreeMap<SiteId, Arc<Standing>>,
    /// Some site is in touch, and has no link to this one.
    pub spares_links: bool,
}

/// Knows of nobody, and names no source.
impl Default for Plan {
    fn default() -> Self {
        Self {
            me: SiteId(0),
            primary: SiteId(0),
            own: Arc::default(),
            peers: BTreeMap::new(),
            spares_links: false,
        }
    }
}

impl Plan {
    pub fn is_slow(&self, site: SiteId) -> bool {
        self.standing(site).map_or_else(|| self.hub_of(site).is_some(), |standing| standing.is_slow)
    }

    /// Whether `author`'s content has a link to cross on which every megabyte counts.
    pub fn is_dear(&self, author: SiteId) -> bool {
        [self.me, author].into_iter().any(|site| self.is_slow(site) || self.is_narrow(site))
    }

    /// Whether `site` is known to have a link that is far slower than its processors.
    pub fn is_narrow(&self, site: SiteId) -> bool {
        self.standing(site).is_some_and(|standing| standing.rate < DEAR_BELOW_RATE)
    }

    /// Whether `site` is an office that is in touch with `author`.
    pub fn reaches(&self, site: SiteId, author: SiteId) -> bool {
        self.standing(site).is_some_and(|standing| !standing.is_slow && !standing.unreached.contains(&author))
    }

    /// The site at which `author`'s content enters the offices, if it is in touch.
    pub fn root(&self, author: SiteId) -> Option<SiteId> {
        self.hub_of(author).or(self.peers.contains_key(&author).then_some(author))
    }

    /// The hub of `site`, if that is news since the `old` plan. So is the hub's own word, since it may hear of its ward last.
    pub fn new_hub_of(&self, site: SiteId, old: &Self) -> Option<SiteId> {
        let hub = self.hub_of(site)?;
        let has_said = |plan: &Self| plan.standing(hub).is_some_and(|hub| hub.wards.contains(&site));
        (old.hub_of(site) != Some(hub) || has_said(self) && !has_said(old)).then_some(hub)
    }

    /// Whom to ask first.
    #[cfg(test)]
    pub fn source(&self, author: SiteId, spread: Spread) -> Option<SiteId> {
        self.source_after(0, author, spread)
    }

    /// Whom to ask. Among many offices, one whose first `failures` sources lacked a file asks their neighbours in the tree. If all turned
    /// to the primary, they would fill the link that the whole tree hangs on.
    pub fn source_after(&self, failures: usize, author: SiteId, spread: Spread) -> Option<SiteId> {
        if self.own.is_slow {
            let is_only_link = |hub: &SiteId| !self.reaches(*hub, author) && self.peers.contains_key(&author);
            return self.own.hub.map(|hub| if is_only_link(&hub) { author } else { hub });
        }
        let root = self.root(author);
        if root == Some(self.me) {
            return Some(author);
        } else if spread == Spread::Star && root.is_some() {
            return root;
        }
        let own = (self.rank_of(self.me, author), self.me);
        let others = self.offices().filter(|site| Some(*site) != root);
        let mut before =
            Vec::from_iter(others.map(|site| (self.rank_of(site, author), site)).filter(|it| *it < own));
        let parent = match (before.len(), spread) {
            (0, _) => return root,
            (_, Spread::Star) | (1, _) => 0,
            (place, Spread::Tree) if self.peers.len() > LARGE_FLEET && failures <= DETOURS => {
                (place / 2).saturating_sub(failures)
            }
            (place, Spread::Tree) => place / 2,
            (place, Spread::Chain) => place - 1,
        };
        Some(before.select_nth_unstable(parent).1.1)
    }

    /// This site's, while it asks `source`.
    pub fn rank(&self, author: SiteId, source: SiteId) -> Rank {
        match (source == author, self.own.is_slow) {
            (true, _) => Rank::FIRST,
            (false, true) => Rank::LAST,
            (false, false) => self.rank_of(self.me, author),
        }
    }

    /// Those in touch with the author come first, and among them the primary. The rest differs from one author to the
    /// next, so that all offices share the work.
    fn rank_of(&self, office: SiteId, author: SiteId) -> Rank {
        let lot = if office == self.primary { 1 } else { 2 + (lot(office, author) >> 34) as u32 };
        Rank(u32::from(!self.reaches(office, author)) << 31 | lot)
    }

    pub(super) fn offices(&self) -> impl Iterator<Item = SiteId> {
        self.peers.iter().filter(|(_, standing)| !standing.is_slow).map(|(site, _)| *site)
    }

    fn standing(&self, site: SiteId) -> Option<&Standing> {
        if site == self.me { Some(&self.own) } else { self.peers.get(&site).map(Arc::as_ref) }
    }

    /// A site's own word comes before its hub's.
    fn hub_of(&self, site: SiteId) -> Option<SiteId> {
        match self.peers.get(&site) {
            Some(standing) => standing.hub.filter(|hub| self.standing(*hub).is_some()),
            None if self.own.wards.contains(&site) => Some(self.me),
            None => self.peers.iter().find(|(_, hub)| hub.wards.contains(&site)).map(|(hub, _)| *hub),
        }
    }
}

/// A number that looks random, and that every site gets alike for these two.
pub(super) fn lot(a: SiteId, b: SiteId) -> u64 {
    let hash = blake3::hash(&[a.0.to_le_bytes(), b.0.to_le_bytes()].concat());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
}
