//! `hawser fetch`: putting the incoming files under a path before all others, and waiting for them.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use hawser_model::{Attrs, Name, ObjectId, Place, Seen};
use hawser_tree::View;
use tokio::sync::watch;
use tokio::task::block_in_place;

use crate::{Answer, Question, Waiting, Wan};

/// How many files the gateway is told of at a time. It is told again each round, so that a new
/// gateway learns of them too.
const FILES_PER_ROUND: usize = 1024;
const ROUND: Duration = Duration::from_millis(250);

/// A part of the tree.
pub struct Scope {
    /// The objects that show as one directory.
    pub directories: Vec<ObjectId>,
    /// One name in it, which need not be shown yet; or else all that is under it.
    pub name: Option<Name>,
}

impl Scope {
    /// The versions in it that are incoming, with their sizes, in directories that pass `may_list`.
    /// Among them are those elsewhere for whose sake a file in it is kept as it was.
    pub fn incoming(&self, view: &View, may_list: impl Fn(&Attrs) -> bool) -> Vec<(Seen, u64)> {
        let mut covers = self.covering(view, may_list);
        let kept = view.frozen().into_iter().filter(|it| view.places_of(it.object).iter().any(&mut covers));
        let mut awaited: HashSet<ObjectId> = kept.filter_map(|it| it.awaited).collect();
        let held = Vec::from_iter(view.held().filter(|held| held.places(view).any(|place| covers(&place))));
        awaited.extend(view.awaited_by(held.iter().map(|held| held.entry)).map(|want| want.seen.object));
        let wants =
            view.wants(None).filter(|want| awaited.contains(&want.seen.object) || covers(&want.place));
        wants.map(|want| (want.seen, want.content.size)).collect()
    }

    /// Whether any entry that changes it is held back.
    fn has_held(&self, view: &View) -> bool {
        let mut covers = self.covering(view, |_| true);
        view.held().any(|held| held.places(view).any(|place| covers(&place)))
    }

    /// Tells whether a place is in it.
    fn covering(&self, view: &View, may_list: impl Fn(&Attrs) -> bool) -> impl FnMut(&Place) -> bool {
        let mut inside: HashMap<ObjectId, bool> = self.directories.iter().map(|&dir| (dir, true)).collect();
        let mut is_inside = move |mut dir: ObjectId| {
            let mut path = Vec::new();
            while !inside.contains_key(&dir) {
                inside.insert(dir, false);
                path.push(dir);
                let branch = view.object(dir).and_then(|object| object.branches.into_iter().next());
                if let Some(branch) = branch.filter(|branch| may_list(&branch.attrs)) {
                    dir = branch.place.parent;
                }
            }
            let verdict = inside[&dir];
            inside.extend(path.into_iter().map(|dir| (dir, verdict)));
            verdict
        };
        move |place: &Place| match &self.name {
            Some(name) => self.directories.contains(&place.parent) && place.name == *name,
            None => is_inside(place.parent),
        }
    }
}

impl Wan {
    /// Returns once each of these versions of `scope`, given with its size, is readable here.
    pub async fn hurry(
        &self,
        scope: &Scope,
        mut versions: Vec<(Seen, u64)>,
        progress: &watch::Sender<Waiting>,
    ) {
        let bytes = |versions: &[(Seen, u64)]| {
            versions.iter().fold(0_u64, |sum, (_, size)| sum.saturating_add(*size))
        };
        let total_bytes = bytes(&versions);
        while !versions.is_empty() {
            let mut round = versions.split_off(versions.len().saturating_sub(FILES_PER_ROUND));
            let rows = self.0.site.view();
            block_in_place(|| {
                round.retain(|&(seen, _)| !rows.tree().is_readable(seen) && !rows.tree().is_missing(seen))
            });
            let objects: Vec<_> = round.iter().rev().map(|(seen, _)| seen.object).collect();
            versions.extend(round);
            if objects.is_empty() {
                continue;
            }
            let partly = match self.ask(Question::Hurry(objects)).await {
                Some(Answer::Arrived(bytes)) => bytes,
                _ => 0,
            };
            let done_bytes = (total_bytes - bytes(&versions)).saturating_add(partly).min(total_bytes);
            progress.send_replace(Waiting::Fetching { files: versions.len(), done_bytes, total_bytes });
            tokio::time::sleep(ROUND).await;
        }
        // What they let through may take a few ticks to show, or the stages of a large unit.
        let is_on_its_way =
            |view: &View| view.has_overdue_looks() || view.is_admitting() && scope.has_held(view);
        while block_in_place(|| is_on_its_way(&self.0.site.view().tree())) {
            tokio::time::sleep(ROUND).await;
        }
        self.0.site.settle().await;
    }
}
