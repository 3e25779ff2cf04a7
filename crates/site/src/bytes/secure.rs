//! Making bytes durable on a majority.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use hawser_content::{self as content, Blob, BlobId, Purpose, Saved, Scrutiny, Store};
use hawser_model::{Content, NodeId, codec};
use hawser_net::{NodeAddr, Service};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::pull::{Goal, Trouble};
use super::serve::{self, Keep};
use super::{BytesError, RETRY};
use crate::voters::Proposal;
use crate::{NodeStatus, Role, Site, address_of, or_wait};

/// A save sends this much unasked. Neighbours pull the rest, at their own pace.
const OFFERED_BYTES: usize = 1 << 20;

pub(super) const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// How long a save that is on a majority waits for a majority of the [proposed voters](crate::voters) too.
const PROPOSAL_PATIENCE: Duration = Duration::from_secs(30);

/// A neighbour serves each request on one thread, at some 30,000 small files a second.
const CONTENTS_PER_REQUEST: usize = 512;
const REQUESTS_AT_ONCE: usize = 4;

const CONVOY_FILE_BYTES: u64 = 128 << 10;
const CONVOY_FILES: usize = 64;

/// Small files that wait to be secured: one for each call that is saving.
#[derive(Default)]
pub(super) struct Convoy {
    waiting: Mutex<VecDeque<(Saved, oneshot::Sender<()>)>>,
    turn: tokio::sync::Mutex<()>,
}

/// What this node has secured, or is securing, and may not have named yet. Whoever will name a content pins it.
#[derive(Default)]
pub(super) struct Secured {
    contents: HashSet<Content>,
    tidy_at: usize,
}

impl Secured {
    fn note(&mut self, store: &Store, contents: &[Content]) {
        if self.contents.len() >= self.tidy_at {
            self.tidy(store);
        }
        self.contents.extend(contents);
    }

    pub fn list(&mut self, store: &Store) -> Vec<Content> {
        self.tidy(store);
        self.contents.iter().copied().collect()
    }

    fn tidy(&mut self, store: &Store) {
        self.contents.retain(|&content| store.is_pinned(content.into()));
        self.tidy_at = 2 * self.contents.len() + REQUESTS_AT_ONCE * CONTENTS_PER_REQUEST;
    }
}

impl Site {
    /// Makes what was just written to [`Self::content`] durable on a majority of the site's nodes.
    /// Only then may a call name it.
    pub async fn secure(&self, saved: &Saved) -> Result<(), BytesError> {
        if saved.content == Content::EMPTY {
            return Ok(());
        }
        if saved.content.size <= CONVOY_FILE_BYTES && self.join_convoy(saved).await {
            return Ok(());
        }
        self.secure_together(std::slice::from_ref(saved)).await
    }

    /// Secures a small file in one round with all that gathered during the round before. If that
    /// fails, each must try alone, so that none is refused for the others' sake.
    async fn join_convoy(&self, saved: &Saved) -> bool {
        let (Convoy { waiting, turn }, (secured, mut outcome)) = (&self.0.keeper.convoy, oneshot::channel());
        waiting.lock().push_back((saved.clone(), secured));
        loop {
            let _turn = tokio::select! {
                biased;
                outcome = &mut outcome => return outcome.is_ok(),
                turn = turn.lock() => turn,
            };
            let next = std::iter::from_fn(|| waiting.lock().pop_front()).take(CONVOY_FILES);
            let (files, callers): (Vec<_>, Vec<_>) = next.unzip();
            if !files.is_empty() && self.secure_together(&files).await.is_ok() {
                callers.into_iter().for_each(|caller| _ = caller.send(()));
            }
        }
    }

    async fn secure_together(&self, files: &[Saved]) -> Result<(), BytesError> {
        let fresh = Vec::from_iter(files.iter().flat_map(|file| &file.fresh).copied());
        let offered = match self.0.log.group().borrow().nodes.len() {
            1 => None,
            _ => Some(self.with_store(move |store| serve::load(store, &fresh, OFFERED_BYTES))),
        };
        let offered = match offered {
            Some(loading) => loading.await,
            None => Vec::new(),
        };
        self.on_majority(&Vec::from_iter(files.iter().map(|file| file.content)), Purpose::Save, offered).await
    }

    /// Like [`Self::secure`] for many contents that this node holds and has pinned, in few rounds.
    pub async fn secure_all(&self, contents: &[Content], purpose: Purpose) -> Result<(), BytesError> {
        let secure = |contents| self.on_majority(contents, purpose, Vec::new());
        let requests = Vec::from_iter(contents.chunks(CONTENTS_PER_REQUEST).map(secure));
        stream::iter(requests).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
    }

    /// Whether the site has `content`, sound or not. This node then does. What a majority lacks was never secured,
    /// so it waits for every node but those that are down. Unlike [`Self::try_hold`], it takes no failure for a no.
    pub async fn can_supply(&self, content: Content) -> Result<bool, BytesError> {
        self.is_to_be_had(Goal::Salvage(content, Purpose::Repair)).await
    }

    /// Likewise for a sound copy of one blob.
    pub async fn sound_blob(&self, id: BlobId) -> Result<Option<Blob>, BytesError> {
        match self.with_store(move |store| store.get(id)).await {
            Err(content::Error::Damaged(_) | content::Error::Missing(_)) => {}
            read => return Ok(Some(read?)),
        }
        if !self.is_to_be_had(Goal::Repair(id)).await? {
            return Ok(None);
        }
        Ok(Some(self.with_store(move |store| store.get(id)).await?))
    }

    /// Like [`Self::try_hold`] for many. Returns those that are still not sound here.
    pub async fn beyond_neighbours(&self, mut contents: Vec<Content>, scrutiny: Scrutiny) -> Vec<Content> {
        self.mend().await;
        for contents in contents.chunks(CONTENTS_PER_REQUEST) {
            let goals = Vec::from_iter(contents.iter().map(|&content| Goal::Hold(content, Purpose::Repair)));
            let _ = self.pull(goals, Vec::new(), None).await;
        }
        self.with_store(move |store| {
            contents.retain(|&content| !store.prove(content, scrutiny).is_proven());
            contents
        })
        .await
    }

    async fn is_to_be_had(&self, goal: Goal) -> Result<bool, BytesError> {
        loop {
            match self.pull(vec![goal], Vec::new(), None).await {
                Ok(_) => return Ok(true),
                Err(Trouble::Nowhere | Trouble::Unlikely) => return Ok(false),
                Err(Trouble::Local(error)) => return Err(error),
                Err(Trouble::Unreachable) => sleep(RETRY).await,
            }
        }
    }

    /// Asks every node, and returns with the first majority. Those that have been asked carry on.
    async fn on_majority(
        &self,
        contents: &[Content],
        purpose: Purpose,
        offered: Vec<Blob>,
    ) -> Result<(), BytesError> {
        self.ready().await;
        // Before looking for a proposal: one that this does not see will see this.
        self.0.keeper.secured.lock().note(self.content(), contents);
        let request =
            Bytes::from(codec::encode(&Keep::Whole { contents: contents.to_vec(), purpose, offered }));
        let ask = |node: NodeAddr, after: Duration| {
            let request = &request;
            async move {
                if !after.is_zero() {
                    sleep(after).await;
                }
                let reply = self.until_answered(&node, contents, purpose, request).await;
                (node, reply)
            }
        };
        let mut group = self.0.log.group();
        let (mut asked, mut replies) = (HashSet::new(), FuturesUnordered::new());
        let (mut holders, mut refusals) = (Vec::new(), Vec::<(NodeId, BytesError)>::new());
        let mut on_majority_since = None;
        loop {
            // In this order, since a proposal ends after the change that it was for.
            let proposal = Proposal::load(&self.view()).filter(|it| !it.is_majority(&holders));
            let is_on_majority = self.0.log.is_majority(&holders);
            if is_on_majority && proposal.is_none() {
                return Ok(());
            }
            {
                let group = group.borrow_and_update();
                let willing = may_yet_hold(&group.nodes, |id| refusals.iter().any(|(node, _)| *node == id));
                if let Some(&(_, error)) = refusals.first().filter(|_| !group.is_majority(&willing)) {
                    return Err(error);
                }
                for node in group.nodes.iter().filter(|node| asked.insert(node.member.id)) {
                    replies.push(ask(address_of(node), Duration::ZERO));
                }
            }
            if let Some(proposal) = proposal.filter(|_| is_on_majority) {
                let mut willing = self.nodes_up();
                willing.retain(|id| refusals.iter().all(|(node, _)| node != id));
                let waited = on_majority_since.get_or_insert_with(Instant::now).elapsed();
                if !proposal.is_majority(&willing) || waited > PROPOSAL_PATIENCE {
                    self.withdraw(&proposal).await;
                }
            }
            tokio::select! {
                () = sleep(RETRY), if is_on_majority => {}
                Some((node, reply)) = replies.next() => {
                    refusals.retain(|(earlier, _)| *earlier != node.id);
                    match reply {
                        Ok(()) => holders.push(node.id),
                        // The nodes that are left may be dead, so one that was full must be asked again.
                        Err(error) => {
                            refusals.push((node.id, error));
                            replies.push(ask(node, ASK_AGAIN_AFTER));
                        }
                    }
                }
                changed = group.changed() => or_wait(changed).await,
            }
        }
    }

    async fn until_answered(
        &self,
        node: &NodeAddr,
        contents: &[Content],
        purpose: Purpose,
        request: &Bytes,
    ) -> Result<(), BytesError> {
        loop {
            let reply = if node.id == self.node() {
                Some(self.vouch(contents, purpose, Vec::new(), node.id).await.map(drop))
            } else {
                self.ask(node, Service::Site, request.clone()).await
            };
            match reply {
                Some(Ok(())) => return Ok(()),
                Some(Err(trouble)) if let Some(error) = trouble.verdict() => return Err(error),
                Some(Err(_)) | None => sleep(RETRY).await,
            }
        }
    }
}

/// The nodes that are worth waiting for. One that is down may come back, unless a newcomer is taking
/// its place: that one then answers for it, and cannot vote for as long as it is too full.
pub(super) fn may_yet_hold(nodes: &[NodeStatus], has_refused: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
    let (refused, rest): (Vec<_>, Vec<_>) = nodes.iter().partition(|node| has_refused(node.member.id));
    let replaced = refused.iter().filter(|node| !node.voter).count();
    let (down, up): (Vec<_>, Vec<_>) =
        rest.into_iter().partition(|node| node.voter && node.role == Role::Down);
    up.into_iter().chain(down.into_iter().skip(replaced)).map(|node| node.member.id).collect()
}
