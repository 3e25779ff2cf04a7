//! Lists the [records](Unread) of other sites' versions that were replaced or removed here unread.
//!
//! A caller is told of one only if the history of its path shows them that version, so each can be restored by that path.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};

use hawser_model::{Name, ObjectId, Seen};
use hawser_tree::{Ascent, PastVersion, Standing, Unread, View};
use tokio::task::block_in_place;

use crate::access::Caller;
use crate::conflicts::is_same;
use crate::history::{Spot, first_saves};
use crate::serve::Node;
use crate::status::spell;
use crate::who::Who;
use crate::{UnreadReport, UnreadVersion};

/// The most records that are listed at once.
const MAX_LISTED: usize = 10_000;

impl Node {
    pub(crate) async fn unread(&self, caller: &Caller, under: &[Name]) -> Result<UnreadReport, String> {
        let rows = self.fresh().await?;
        let mut records = block_in_place(|| Vec::from_iter(rows.tree().unread()));
        drop(rows);
        // The history has a delete only once that has left its draft.
        let objects: HashSet<ObjectId> = records.iter().map(|it| it.version.object).collect();
        self.wan.await_logged(|object| objects.contains(object)).await;
        let rows = self.fresh().await?;
        Ok(block_in_place(|| {
            let (view, mut who, mut histories) = (rows.tree(), Who::default(), BTreeMap::new());
            records.sort_by_key(|it| Reverse(it.by.seconds));
            let mut has_withheld = false;
            let mut listed = records.into_iter().filter_map(|Unread { version, by }| {
                let path = path_in_history(&view, version)?;
                path.get(..under.len()).filter(|start| is_same(&view, start, under))?;
                let history = histories.entry(path.clone()).or_insert_with(|| {
                    let trail = Spot::trail(caller, &view, &path).ok()?;
                    let (file, above) = trail.split_last()?;
                    let can_find = above.iter().skip(under.len()).all(|dir| !dir.dirs.is_empty());
                    Some((can_find, Vec::from_iter(file.versions(caller, &view))))
                });
                let (can_find, history) = history.as_ref()?;
                let (past, first) = history
                    .iter()
                    .zip(first_saves(history))
                    .find(|(it, _)| it.version.id == version.version)?;
                let is_back = |it: &PastVersion| {
                    it.standing == Standing::Current && it.version.body == past.version.body
                };
                if history.iter().any(is_back) {
                    return None;
                } else if !can_find {
                    // Its path is not theirs to learn, but nor may the list of their own records pass for whole.
                    has_withheld |= [past.attrs.uid, past.version.by.uid, by.uid].contains(&caller.uid);
                    return None;
                }
                let version = self.version_report(&view, past, first, &mut who);
                Some(UnreadVersion { path: spell(&path), version, replaced: who.deed(&view, by) })
            });
            let versions = listed.by_ref().take(MAX_LISTED).collect();
            UnreadReport { versions, complete: listed.next().is_none() && !has_withheld }
        }))
    }
}

/// Where the file of `version` is shown, or was deleted from.
fn path_in_history(view: &View, version: Seen) -> Option<Vec<Name>> {
    let (mut seen, mut below, mut ascent) = (version, Vec::new(), Ascent::default());
    loop {
        if let Some(path) = view.shown_after(seen).and_then(|ino| view.path(ino)) {
            return Some(path.into_iter().chain(below.into_iter().rev()).collect());
        }
        let branch = view.branch_of(seen)?;
        let parent = ascent.pass(branch.place.parent);
        below.push(branch.pinned_from.unwrap_or(branch.place.name));
        seen = Seen { object: parent, version: parent.0 };
    }
}
