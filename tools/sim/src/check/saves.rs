//! Nobody's work is dropped.
//!
//! The ledger follows bytes from call to call, as a person watching the users would. It knows
//! nothing of ids or versions, so it cannot share a mistake with the rules.

use std::collections::{HashMap, HashSet};

use hawser_model::Body;
use hawser_tree::{Call, ConflictKind, RenameMode, View};

use super::called::Called;
use super::{Checked, Promise, ensure};
use crate::history::SiteIndex;
use crate::shown::{Node, Tree, describe};

/// One acknowledged save.
#[derive(Clone, Debug)]
struct Saved {
    site: SiteIndex,
    body: Body,
    /// Someone who could see it has overwritten or deleted it.
    replaced: bool,
    /// Its site has since been restored from an older disk.
    forgotten: bool,
}

/// For each save up to some moment, whether its site had it then.
#[derive(Default)]
pub struct Mark(Vec<bool>);

/// Every save, and what users have done to it.
#[derive(Default)]
pub struct Ledger {
    saves: Vec<Saved>,
    /// What may be shown in place of some bytes. `None` is a deletion.
    heirs: HashMap<Body, Vec<Option<Body>>>,
    /// Bytes that were renamed over another file, which deletes the file that they were in. Nothing need
    /// stand in for that file's other versions while newer bytes travel.
    handed_on: HashSet<Body>,
    /// Bytes that were written over in place, and with what.
    overwritten: HashMap<Body, Body>,
    /// Bytes that may be in more files than one, so that overwriting one of them proves nothing.
    spread: HashSet<Body>,
    /// Bytes that somebody deleted without having read them, which made a conflict copy of them.
    copied: HashSet<Body>,
    /// Bytes that somebody has kept at a site, each with the other side of their conflict, which was deleted for that.
    chosen: Vec<(SiteIndex, Body, Body)>,
    /// Bytes that somebody has overwritten, or has deleted with no other side of a conflict left.
    given_up: HashSet<Body>,
}

impl Ledger {
    /// A file that was renamed aside just before a cold start has gone on as a backup, and the original is deleted.
    pub fn hand_on(&mut self, body: Body) {
        self.handed_on.insert(body);
    }

    /// Notes a call that succeeded.
    pub fn record(&mut self, site: SiteIndex, called: &Called, view: &View) {
        let body_at = |at| called.before.holder(at).map(|node| node.item.body.clone());
        let placed = match called.call {
            Call::Create { body, .. } => Some(body.clone()),
            Call::Save(save) => Some(Body::File(save.content)),
            Call::Rename { from, .. } => body_at(from),
            _ => None,
        };
        self.record_choice(site, called, view);
        for victim in called.victims() {
            let old = &victim.item.body;
            let count = |tree: &Tree| tree.nodes().filter(|node| node.item.body == *old).count();
            if matches!(called.call, Call::Unlink(..)) {
                let mut copies = called.after.nodes().filter(|it| it.item.is_copy && it.item.body == *old);
                self.copied
                    .extend(copies.any(|it| called.before.node(it.item.ino).is_none()).then(|| old.clone()));
            }
            if count(called.after) < count(called.before) || called.unmasked && !called.is_stale() {
                self.saves
                    .iter_mut()
                    .filter(|saved| saved.body == *old)
                    .for_each(|saved| saved.replaced = true);
                self.heirs.entry(old.clone()).or_default().push(placed.clone());
                if let Call::Save(save) = called.call {
                    self.overwritten.insert(old.clone(), Body::File(save.content));
                }
            }
        }
        let left = called.predecessors().map(|old| &old.item.body);
        for old in left.chain(called.read().filter(|_| called.is_stale() || called.sets_aside())) {
            self.heirs.entry(old.clone()).or_default().push(placed.clone());
        }
        if let Call::Rename { from, to, mode: RenameMode::Exchange, .. } = called.call {
            for (old, new) in [(from, to), (to, from)] {
                body_at(old)
                    .into_iter()
                    .for_each(|old| self.heirs.entry(old).or_default().push(body_at(new)));
            }
        }
        if let Call::Rename { to, mode, .. } = called.call {
            let moved = placed.into_iter().chain(body_at(to).filter(|_| *mode == RenameMode::Exchange));
            let replaces = body_at(to).is_some() || called.predecessors().next().is_some();
            for body in moved {
                self.handed_on.extend(replaces.then(|| body.clone()));
                self.spread.insert(body);
            }
        } else if let Some(body) = placed.filter(is_work) {
            if self.saves.iter().any(|saved| saved.body == body) {
                self.spread.insert(body.clone());
            }
            self.saves.push(Saved { site, body, replaced: false, forgotten: false });
        }
    }

    fn record_choice(&mut self, site: SiteIndex, called: &Called, view: &View) {
        let mut victims = called.victims().map(|victim| victim.item.body.clone());
        if let Some(side) = called.other_side() {
            let deleted = victims.next().expect("it has unlinked something");
            // Whoever deletes it now may have seen that it was kept.
            self.chosen.retain(|(_, kept, _)| *kept != deleted);
            // A file that has never left its draft is in no conflict that anybody else could settle.
            let mut members = called.victims().flat_map(|victim| &victim.members);
            let is_choice = is_work(&side.item.body) && members.any(|it| view.object(it.object).is_some());
            self.chosen.extend(is_choice.then(|| (site, side.item.body.clone(), deleted)));
        }
        self.given_up.extend(victims);
        // An unlink whose name is filled again was the first step of a save, and chose nothing.
        for old in called.predecessors().map(|old| &old.item.body) {
            self.chosen.retain(|(.., deleted)| deleted != old);
            self.given_up.insert(old.clone());
        }
    }

    /// Somebody has settled a conflict in favour of `body`. That counts as saving it, whatever calls it took.
    pub fn keep(&mut self, site: SiteIndex, body: Body) {
        if is_work(&body) {
            self.saves.push(Saved { site, body, replaced: false, forgotten: false });
        }
    }

    /// A point to restore a site to.
    pub fn mark(&self) -> Mark {
        Mark(self.saves.iter().map(|saved| !saved.forgotten).collect())
    }

    /// A site has lost its disk since `mark`. Of its saves since, only those that it had `sent` count.
    pub fn restore(&mut self, site: SiteIndex, mark: &Mark, sent: impl Fn(&Body) -> bool) {
        let twins = |body: &Body| self.saves.iter().filter(|saved| saved.body == *body).count() > 1;
        let unsure: HashSet<Body> = self.spread.iter().filter(|body| twins(body)).cloned().collect();
        for (index, saved) in self.saves.iter_mut().enumerate().filter(|(_, saved)| saved.site == site) {
            saved.forgotten |= mark.0.get(index) != Some(&true);
        }
        // This may have been the only site that an earlier one had sent something to.
        for saved in self.saves.iter_mut().filter(|saved| saved.forgotten) {
            saved.replaced |= !sent(&saved.body) || unsure.contains(&saved.body);
        }
        self.chosen.retain(|(at, ..)| *at != site);
        let unsent = self.saves.iter().filter(|saved| saved.forgotten && !sent(&saved.body));
        for body in Vec::from_iter(unsent.map(|saved| saved.body.clone())) {
            self.allow_fallback_from(&body);
        }
    }

    /// A site has been restored with `body` in a draft, which it may seal a second time.
    /// This is for the known issue `restored-site-repeats-renamed-file`.
    pub fn doubt(&mut self, body: Body) {
        self.spread.insert(body);
    }

    /// The fleet has settled, so every site that is `living` has caught up, and has its own saves back.
    pub fn end_excuses(&mut self, living: &[SiteIndex]) {
        for saved in self.saves.iter_mut().filter(|saved| living.contains(&saved.site)) {
            saved.forgotten &= saved.replaced;
        }
    }

    /// The only copy of some bytes has gone with a site's disks.
    pub fn lose(&mut self, body: Body) {
        self.saves.iter_mut().filter(|saved| saved.body == body).for_each(|saved| saved.replaced = true);
        self.allow_fallback_from(&body);
        self.heirs.entry(body).or_default().push(None);
    }

    /// Some bytes may be had no more, so what they had replaced may come back.
    pub fn allow_fallback_from(&mut self, body: &Body) {
        self.given_up.insert(body.clone());
        let (mut due, mut met) = (vec![body], HashSet::new());
        while let Some(later) = due.pop() {
            let earlier = self.heirs.iter().filter(|(_, heirs)| heirs.iter().flatten().any(|it| it == later));
            due.extend(earlier.map(|(old, _)| old).filter(|old| met.insert(*old)));
        }
        self.spread.extend(met.into_iter().cloned());
    }

    /// A site shows each of its own saves, or something that took its place.
    pub fn check_own_saves(&self, site: SiteIndex, tree: &Tree) -> Checked {
        for saved in self.saves.iter().filter(|saved| saved.site == site && !saved.forgotten) {
            let shown = self.stands(&saved.body, tree, &mut Vec::new());
            ensure!(
                shown,
                Promise::OwnSaves,
                "site {site} saved {}, and shows {tree}",
                describe(&saved.body)
            );
        }
        Ok(())
    }

    fn stands<'a>(&'a self, body: &'a Body, tree: &Tree, tried: &mut Vec<&'a Body>) -> bool {
        if tree.holds(body) {
            return true;
        }
        tried.push(body);
        let mut heirs = self.heirs.get(body).into_iter().flatten();
        heirs.any(|heir| {
            let Some(heir) = heir else { return true };
            let left_its_file = self.handed_on.contains(body) || self.handed_on.contains(heir);
            left_its_file || !tried.contains(&heir) && self.stands(heir, tree, tried)
        })
    }

    /// Having seen a save is no excuse for removing it together with somebody who kept it: of those who settle a
    /// conflict by deleting one side, the last still has the other once the fleet has settled.
    pub fn check_chosen(&mut self, tree: &Tree) -> Checked {
        for (_, body, _) in std::mem::take(&mut self.chosen) {
            let is_left = tree.holds(&body) || self.given_up.contains(&body);
            ensure!(is_left, Promise::NoLostSave, "{} was kept, and all show {tree}", describe(&body));
        }
        Ok(())
    }

    /// In a settled tree every save is visible unless it was replaced, and none that was overwritten is.
    pub fn check_settled(&self, tree: &Tree, view: &View, versions: impl Fn(&Body) -> usize) -> Checked {
        for Saved { site, body, replaced, .. } in &self.saves {
            let (text, shown) = (describe(body), tree.holds(body));
            ensure!(shown || *replaced, Promise::NoLostSave, "site {site} saved {text}, and all show {tree}");
            // A save that was deleted before it left its draft has overwritten nothing at other sites.
            let is_final = |heir: &Body| is_work(heir) && !self.spread.contains(heir) && versions(heir) > 0;
            // One save makes several versions if files have merged, and `superseded` tells those apart.
            let superseded = !self.spread.contains(body)
                && self.overwritten.get(body).is_some_and(is_final)
                && versions(body) == 1;
            // It was the copy that was overwritten, and the delete of the original has given way to a move.
            let outlived_delete = |node: &Node| {
                self.copied.contains(body)
                    && view
                        .conflicts()
                        .iter()
                        .any(|it| (it.ino, it.kind) == (node.item.ino, ConflictKind::MoveDelete))
            };
            ensure!(
                !superseded || tree.nodes().filter(|node| node.item.body == *body).all(outlived_delete),
                Promise::NoSupersededSave,
                "{text} was overwritten, and all show {tree}"
            );
        }
        Ok(())
    }
}

/// Whether `body` can be told from others of its kind.
fn is_work(body: &Body) -> bool {
    body.bytes_apart().is_some() || matches!(body, Body::Symlink(_))
}
