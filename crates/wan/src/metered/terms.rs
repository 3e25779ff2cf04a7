//! What the rules for links mean for one file and one peer.
//!
//! Between two sites the rules of both hold. So if videos wait on a vessel's link, the office does not fetch the vessel's,
//! and the vessel does not fetch the office's.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use hawser_model::{LinkRules, Name, NameRules, ObjectId, Seen, Selection, SiteId};
use hawser_site::View;
use wildmatch::WildMatch;

/// How this site's links stand just now.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Standing {
    /// See [`hawser_tree::edition_of_rules`].
    pub edition: u64,
    pub own: LinkRules,
    pub others: Arc<BTreeMap<SiteId, LinkRules>>,
    /// This site's budget is used up.
    pub is_spent: bool,
    /// The peers that have said that no content may cross.
    pub held_by: BTreeSet<SiteId>,
}

impl Standing {
    fn all_rules(&self) -> impl Iterator<Item = &LinkRules> {
        self.others.values().chain([&self.own])
    }

    /// Whether any rule keeps some files for an unmetered link.
    pub fn has_waiting(&self) -> bool {
        self.all_rules().any(|rules| !rules.unmetered && !rules.waiting.is_empty())
    }

    /// This site's, unless its link is unmetered for now.
    pub fn budget(&self) -> Option<u64> {
        self.own.budget.filter(|_| !self.own.unmetered)
    }

    /// Whether this end knows of a reason why no content may cross to or from `peer`.
    pub fn holds(&self, peer: SiteId) -> bool {
        self.own.paused || self.is_spent || self.others.get(&peer).is_some_and(|rules| rules.paused)
    }

    /// Whether either end does.
    pub fn is_shut(&self, peer: SiteId) -> bool {
        self.holds(peer) || self.held_by.contains(&peer)
    }
}

/// A [`Standing`], and the tree to find files in if any rule is about them.
#[derive(Default)]
pub(crate) struct Terms {
    pub standing: Standing,
    tree: Option<(View, NameRules)>,
    paths: RefCell<HashMap<ObjectId, Vec<Name>>>,
}

impl Terms {
    pub fn new(standing: Standing, rows: &View) -> Self {
        let is_about_files =
            standing.all_rules().any(|rules| !rules.first.is_empty() || !rules.waiting.is_empty());
        let tree = is_about_files.then(|| (rows.clone(), rows.tree().genesis().names));
        Self { standing, tree, paths: RefCell::default() }
    }

    /// Goes by a later state of the tree.
    pub fn follow(&mut self, rows: &View) {
        if let Some((old, _)) = self.tree.as_mut().filter(|(old, _)| old.position() != rows.position()) {
            *old = rows.clone();
            self.paths.get_mut().clear();
        }
    }

    pub fn has_first(&self) -> bool {
        self.standing.all_rules().any(|rules| !rules.first.is_empty())
    }

    /// Whether what `author` has saved in `folder` goes first, on its way out or on its way here.
    pub fn is_first(&self, folder: ObjectId, author: SiteId) -> bool {
        self.rules_with(author).any(|rules| rules.first.iter().any(|top| self.is_under(folder, top)))
    }

    /// Whether a version in `folder` may not come from `source` for now.
    pub fn waits(&self, seen: Seen, folder: ObjectId, source: SiteId) -> bool {
        let name = || Some(self.tree.as_ref()?.0.tree().place_of(seen)?.name);
        let name = std::cell::LazyCell::new(name);
        let mut selections = self.rules_with(source).filter(|it| !it.unmetered).flat_map(|it| &it.waiting);
        selections.any(|selection| match selection {
            Selection::Folder(top) => self.is_under(folder, top),
            Selection::Pattern(pattern) => name.as_ref().is_some_and(|name| {
                WildMatch::new_case_insensitive(pattern).matches(&String::from_utf8_lossy(name.as_bytes()))
            }),
        })
    }

    fn rules_with(&self, peer: SiteId) -> impl Iterator<Item = &LinkRules> {
        self.standing.others.get(&peer).into_iter().chain([&self.standing.own])
    }

    fn is_under(&self, folder: ObjectId, top: &[Name]) -> bool {
        let Some((rows, names)) = &self.tree else { return false };
        let mut paths = self.paths.borrow_mut();
        let path = paths.entry(folder).or_insert_with(|| rows.tree().logged_path(folder));
        path.len() >= top.len() && path.iter().zip(top).all(|(a, b)| names.same(a, b))
    }
}
