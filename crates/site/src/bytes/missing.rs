//! Finding out what went with a node.
//!
//! After a recovery, the rows may show a version whose bytes no node that is left has. So whenever the site
//! has lost a node or a voter, or a node starts from a copy of its files, the leader looks for such versions, and makes them incoming again. They are then
//! fetched and waited for like any other, or are missing if no site has them.
//!
//! It does so only on the word of every node. At other times such a file counts as damaged, until the gateway finds that
//! no other site can mend it.

use std::time::Duration;

use hawser_content::{Pin, Purpose, Store};
use hawser_model::{Content, NodeId, ObjectId, Seen};
use hawser_replica::Command;
use hawser_tree::Need;
use hawser_tree::storage::{Table, load};
use tokio::time::sleep;

use super::blocking;
use super::pull::{Goal, Trouble};
use super::serve::Give;
use crate::order::{Order, Row};
use crate::{Site, View};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(500);
const OBJECTS_PER_PAGE: usize = 512;

/// The nodes that the site had when it last knew that it has what it shows, and whether each had a vote.
/// One without a vote counts too: after a recovery it may have the only copies.
fn holders(view: &View) -> Vec<(NodeId, bool)> {
    load(view, Table::Host, Row::Holders.key()).unwrap_or_default()
}

fn has_lost_any(holders: &[(NodeId, bool)], nodes: &[(NodeId, bool)]) -> bool {
    holders.iter().any(|&(node, voted)| !nodes.contains(&(node, true)) && !nodes.contains(&(node, voted)))
}

impl Site {
    /// Whether the site has lost a node or a voter, and has yet to find out whether any bytes went with it.
    pub fn may_have_lost_bytes(&self) -> bool {
        has_lost_any(&holders(&self.view()), &self.nodes_and_votes())
    }

    /// For a node whose files are a copy. If that was made while it ran, its rows may be later than its packs.
    /// So what it was copied from counts as a node that has been lost.
    pub async fn note_start_from_copy(&self) {
        self.submit(Order::Holders(vec![(NodeId::default(), true)])).await;
    }

    fn nodes_and_votes(&self) -> Vec<(NodeId, bool)> {
        self.nodes().iter().map(|node| (node.member.id, node.voter)).collect()
    }

    /// For the leader.
    pub(crate) async fn watch_for_missing_bytes(&self) {
        self.ready().await;
        loop {
            let (nodes, holders) = (self.nodes_and_votes(), holders(&self.view()));
            if has_lost_any(&holders, &nodes) {
                self.find_missing().await;
            }
            if nodes != holders {
                self.submit(Order::Holders(nodes)).await;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    async fn find_missing(&self) {
        let mut after = None;
        while let objects @ [.., last] = &self.objects_after(after).await[..] {
            while self.report_missing(objects).await.is_none() {
                sleep(TRY_AGAIN_AFTER).await;
            }
            after = Some(*last);
        }
    }

    async fn objects_after(&self, after: Option<ObjectId>) -> Vec<ObjectId> {
        let view = self.view();
        blocking(move || {
            view.tree().retained(after).take(OBJECTS_PER_PAGE).map(|(object, _)| object).collect()
        })
        .await
    }

    /// `None` unless it has found that all that is shown of `objects` is on some node. A version that is in a
    /// draft is reported at a later call, once that is sealed.
    pub async fn report_missing(&self, objects: &[ObjectId]) -> Option<()> {
        let view = self.view();
        let (lost, have_all_answered) = self.out_of_reach(&view, objects).await?;
        (lost.is_empty() || have_all_answered).then_some(())?;
        if !lost.is_empty() {
            self.stop_doubting(|draft| lost.iter().any(|(file, _)| draft.objects.contains(file))).await;
        }
        let mut versions = Vec::new();
        for &(object, content) in &lost {
            let rows = view.clone();
            let find = move || {
                let mut shown = rows.tree().readable_of(object).into_iter();
                let (seen, _) = shown.find(|(_, bytes)| *bytes == content)?;
                Some((seen, rows.tree().earlier_versions(seen)))
            };
            let Some((seen, earlier)) = blocking(find).await else { continue };
            versions.push((seen, self.first_held(earlier).await));
        }
        if !versions.is_empty() {
            tracing::warn!(files = versions.len(), "no node that is left has some files; asking other sites");
            let lost =
                versions.iter().map(|(seen, kept)| (*seen, kept.as_ref().map(|(version, _)| *version)));
            self.execute_remote(Command::Lose(lost.collect())).await.ok()?;
        }
        lost.is_empty().then_some(())
    }

    /// At the primary, takes back its word that it holds a damaged version, unless some node can mend that.
    pub async fn disown(&self, seen: Seen, content: Content) {
        if !self.is_beyond_repair(content).await {
            return;
        }
        let rows = self.view();
        let earlier = move || rows.tree().is_stored(seen).then(|| rows.tree().earlier_versions(seen));
        let Some(earlier) = blocking(earlier).await else { return };
        let kept = self.first_held(earlier).await;
        let versions = vec![(seen, kept.as_ref().map(|(version, _)| *version))];
        let _ = self.execute_remote(Command::Disown(versions)).await;
    }

    /// Whether every node has said that it cannot replace some damaged part of `content`.
    async fn is_beyond_repair(&self, content: Content) -> bool {
        let repairs = self.content().damaged().into_iter().map(Goal::Repair).collect();
        matches!(self.pull(repairs, Vec::new(), None).await, Err(Trouble::Nowhere))
            && self.with_store(move |store| store.has_damage_in(content).unwrap_or(false)).await
    }

    /// The first of `versions` whose bytes are sound and durable at this site.
    async fn first_held(&self, versions: Vec<(Seen, Content)>) -> Option<(Seen, Pin)> {
        for (version, content) in versions {
            let pin = self.content().pin(content);
            if self.hold(content).await.is_ok()
                && self.secure_all(&[content], Purpose::Save).await.is_ok()
                && self.try_hold(content).await
            {
                return Some((version, pin));
            }
        }
        None
    }

    /// What is shown of `objects` and is on no node that is up, and whether those are all the nodes.
    async fn out_of_reach(
        &self,
        view: &View,
        objects: &[ObjectId],
    ) -> Option<(Vec<(ObjectId, Content)>, bool)> {
        let (view, objects) = (view.clone(), objects.to_vec());
        let absent = self.with_store(move |store| absent(&view, store, &objects)).await?;
        if absent.is_empty() {
            return Some((absent, false));
        }
        let contents = absent.iter().map(|(_, content)| *content).collect();
        let replies: Vec<Vec<bool>> = self.ask_all(&Give::Census(contents)).await?;
        let is_lacked = |number: &usize| replies.iter().all(|has| has.get(*number) == Some(&false));
        let lacked = (0..absent.len()).filter(is_lacked).map(|number| absent[number]).collect();
        Some((lacked, replies.len() + 1 == self.nodes().len()))
    }
}

/// What is shown of `objects`, and is not on this node. `None` if its store cannot say.
fn absent(view: &View, store: &Store, objects: &[ObjectId]) -> Option<Vec<(ObjectId, Content)>> {
    let mut absent = Vec::new();
    for &object in objects {
        for (content, need) in view.tree().retained_of(object) {
            if need == Need::Shown
                && absent.last() != Some(&(object, content))
                && !store.is_stored(content.into()).ok()?
            {
                absent.push((object, content));
            }
        }
    }
    Some(absent)
}
