//! Getting from neighbours what this node lacks.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use hawser_content::{self as content, Assembly, Blob, BlobId, Pin, Proof, Purpose, Scrutiny, Store};
use hawser_model::{Content, NodeId, codec};
use hawser_net::{NodeAddr, Service};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::serve::Give;
use super::{BytesError, Keeper, MESSAGE_BYTES, blocking};
use crate::{NodeStatus, Role, Site, address_of};

/// A neighbour that has not answered after this may be paused, so the next is asked as well.
const PATIENCE: Duration = Duration::from_millis(200);

/// After this it counts as unreachable.
const DEADLINE: Duration = Duration::from_secs(5);

/// Whoever borrows can do without, and should not be kept waiting by a paused node.
const BORROW_DEADLINE: Duration = Duration::from_secs(1);

const BLOBS_PER_REQUEST: usize = 1024;

/// A node reads all of a file of up to this size before it vouches for it.
const ALWAYS_READ_BYTES: u64 = 4 << 20;

/// Something that this node should have.
#[derive(Clone, Copy)]
pub(super) enum Goal {
    Hold(Content, Purpose),
    /// Likewise, but the chunks that no neighbour can read are left out, and count as damaged.
    Salvage(Content, Purpose),
    Repair(BlobId),
}

/// Why a pull did not finish.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Trouble {
    /// A node that may have the bytes did not answer.
    Unreachable,
    /// This node could not store them.
    Local(BytesError),
    /// Every node says that it lacks them.
    Nowhere,
    /// A majority lacks the bytes, and only nodes that are down did not answer. So the bytes were never
    /// secured, or are damaged.
    Unlikely,
}

impl Trouble {
    /// What to tell a caller, unless it should wait for the nodes that did not answer.
    pub fn verdict(self) -> Option<BytesError> {
        match self {
            Self::Local(error) => Some(error),
            Self::Nowhere => Some(BytesError::Lost),
            Self::Unreachable | Self::Unlikely => None,
        }
    }

    /// Of two troubles in one pull, the one that leaves more to gain by trying again.
    fn or(self, other: Self) -> Self {
        match (self, other) {
            (Self::Unreachable, _) | (_, Self::Nowhere) => self,
            _ => other,
        }
    }
}

impl From<content::Error> for Trouble {
    fn from(error: content::Error) -> Self {
        Self::Local(error.into())
    }
}

/// Many files on their way in, sharing round trips.
struct Pull {
    assemblies: Vec<Assembly>,
    is_salvage: bool,
    /// All of it is other sites' work.
    is_incoming: bool,
    /// What is being asked for, and the assemblies that wait for each.
    asked: Vec<BlobId>,
    waiting: HashMap<BlobId, Vec<usize>>,
}

impl Pull {
    fn begin(store: &Store, goals: &[Goal], offered: &[Blob]) -> content::Result<Self> {
        let is_salvage = goals.iter().all(|goal| matches!(goal, Goal::Salvage(..)));
        let is_incoming = goals.iter().all(|goal| matches!(goal, Goal::Hold(_, Purpose::Incoming)));
        let mut pull = Self {
            assemblies: Vec::new(),
            is_salvage,
            is_incoming,
            asked: Vec::new(),
            waiting: HashMap::new(),
        };
        for goal in goals {
            let mut assembly = match *goal {
                Goal::Hold(content, purpose) | Goal::Salvage(content, purpose) => {
                    Assembly::new(store, content, purpose)?
                }
                Goal::Repair(blob) => Assembly::repair(store, blob)?,
            };
            assembly.offer(offered)?;
            pull.assemblies.push(assembly);
        }
        pull.request();
        Ok(pull)
    }

    fn accept(mut self, store: &Store, mut blobs: Vec<Blob>) -> content::Result<Self> {
        blobs.retain(|blob| self.waiting.contains_key(&blob.id));
        let mut blobs = Blob::check_all(blobs);
        if self.is_incoming {
            // If this fails, the assemblies try each, and meet the error.
            let _ = store.put_chunks(blobs.iter_mut().flatten());
        }
        for blob in blobs {
            let blob = blob?;
            for waiting in self.waiting.remove(&blob.blob().id).unwrap_or_default() {
                self.assemblies[waiting].accept_checked(&blob)?;
            }
        }
        self.asked.retain(|id| self.waiting.contains_key(id));
        self.request();
        Ok(self)
    }

    /// Tops up what is asked for. The neighbour sends as much of it as fits a message.
    fn request(&mut self) {
        for (number, assembly) in self.assemblies.iter_mut().enumerate() {
            for id in assembly.request(BLOBS_PER_REQUEST - self.asked.len(), MESSAGE_BYTES as u64) {
                let waiting = self.waiting.entry(id).or_default();
                if waiting.is_empty() {
                    self.asked.push(id);
                }
                waiting.push(number);
            }
        }
    }

    /// Goes on without the chunks that are being asked for.
    fn do_without(mut self) -> content::Result<Self> {
        for (&id, waiting) in &self.waiting {
            waiting.iter().try_for_each(|&number| self.assemblies[number].do_without(id))?;
        }
        self.skip();
        Ok(self)
    }

    /// Leaves unfinished the files that need what is being asked for, and turns to the rest.
    fn skip(&mut self) {
        self.asked.clear();
        self.waiting.clear();
        self.request();
    }
}

/// Those of `contents` that `store` lacks, and their bad blobs.
fn unproven(
    store: &Store,
    contents: Vec<Content>,
    scrutiny: Scrutiny,
) -> content::Result<(Vec<Content>, Vec<BlobId>)> {
    let (mut lacking, mut all_bad) = (Vec::new(), Vec::new());
    for content in contents {
        match store.prove(content, scrutiny) {
            Proof::Proven | Proof::Unknown(content::Error::InBucket) => {}
            Proof::Unknown(error) => return Err(error),
            Proof::Lacks(bad) => {
                lacking.push(content);
                all_bad.extend(bad);
            }
        }
    }
    Ok((lacking, all_bad))
}

/// Marks contents as being pulled, for as long as it lives.
struct Pulling<'a>(&'a Keeper, Vec<Content>);

impl<'a> Pulling<'a> {
    fn new(keeper: &'a Keeper, goals: &[Goal]) -> Self {
        let contents = goals.iter().filter_map(|goal| match goal {
            Goal::Hold(content, _) | Goal::Salvage(content, _) => Some(*content),
            Goal::Repair(_) => None,
        });
        let (contents, mut pulling) = (Vec::from_iter(contents), keeper.pulling.lock());
        contents.iter().for_each(|&content| *pulling.entry(content).or_default() += 1);
        Self(keeper, contents)
    }
}

impl Drop for Pulling<'_> {
    fn drop(&mut self) {
        let mut pulling = self.0.pulling.lock();
        for content in &self.1 {
            if let Some(count @ 2..) = pulling.remove(content) {
                pulling.insert(*content, count - 1);
            }
        }
    }
}

impl Site {
    /// Like [`Self::pull`], and syncs.
    pub(super) async fn pull_durably(
        &self,
        goals: Vec<Goal>,
        offered: Vec<Blob>,
        first: Option<NodeId>,
    ) -> Result<Vec<Pin>, Trouble> {
        let pins = self.pull(goals, offered, first).await?;
        self.with_store(Store::sync).await?;
        Ok(pins)
    }

    /// Holds `contents` durably, in order to count toward their majority. A copy that was here already may have
    /// rotted unseen, so it is read first.
    ///
    /// Another site's work must be proven, since that site may give up its copy. A change that is made here is not
    /// refused or held up for the parts that it leaves as they were, so of those only what is soon read is checked.
    pub(super) async fn vouch(
        &self,
        contents: &[Content],
        purpose: Purpose,
        offered: Vec<Blob>,
        from: NodeId,
    ) -> Result<Vec<Pin>, Trouble> {
        let is_incoming = purpose == Purpose::Incoming;
        // A save has read whatever it reuses of what it wrote.
        let mut doubtful =
            if from == self.node() && purpose == Purpose::Save { Vec::new() } else { contents.to_vec() };
        if !is_incoming && doubtful.iter().any(|content| content.size > ALWAYS_READ_BYTES) {
            doubtful = self
                .with_store(move |store| {
                    doubtful.retain(|&it| it.size <= ALWAYS_READ_BYTES || store.holds(it).unwrap_or(true));
                    doubtful
                })
                .await;
        }
        let goals = contents.iter().map(|&content| Goal::Hold(content, purpose)).collect();
        let pins = self.pull(goals, offered, Some(from)).await?;
        let (scrutiny, mut tried) =
            (if is_incoming { Scrutiny::Read } else { Scrutiny::Disk }, HashSet::new());
        // A list that has been mended may show damage below it.
        loop {
            let check = move |store: &Store| store.sync().and_then(|()| unproven(store, doubtful, scrutiny));
            let (lacking, bad) = self.with_store(check).await?;
            if lacking.is_empty() {
                return Ok(pins);
            }
            let repairs = Vec::from_iter(bad.into_iter().filter(|id| tried.insert(*id)).map(Goal::Repair));
            let repaired = match repairs.is_empty() {
                true => Err(Trouble::Nowhere),
                false => self.pull_durably(repairs, Vec::new(), Some(from)).await,
            };
            match repaired {
                // The file had that damage before it was changed, and the change should not be refused for it.
                Err(Trouble::Nowhere | Trouble::Unlikely)
                    if matches!(purpose, Purpose::Save | Purpose::Granted) =>
                {
                    return Ok(pins);
                }
                // Another site has it, so there is no need to wait for a node that is down.
                Err(Trouble::Unlikely) => return Err(Trouble::Nowhere),
                repaired => doubtful = repaired.map(|_| lacking)?,
            }
        }
    }

    /// Gets as much of `goals` as can be had, asking `first` first. Succeeds if that was all.
    pub(super) async fn pull(
        &self,
        goals: Vec<Goal>,
        offered: Vec<Blob>,
        first: Option<NodeId>,
    ) -> Result<Vec<Pin>, Trouble> {
        let _pulling = Pulling::new(&self.0.keeper, &goals);
        let mut pull = self.with_store(move |store| Pull::begin(store, &goals, &offered)).await?;
        let mut trouble = None;
        while !pull.asked.is_empty() {
            let useful = |blobs: Vec<Blob>| {
                Some(blobs).filter(|blobs| blobs.iter().any(|blob| pull.waiting.contains_key(&blob.id)))
            };
            match self.ask_any(first, &Give::Blobs(pull.asked.clone()), useful).await {
                Ok(blobs) => pull = self.with_store(|store| pull.accept(store, blobs)).await?,
                Err(Trouble::Nowhere | Trouble::Unlikely) if pull.is_salvage => {
                    pull = blocking(move || pull.do_without()).await?;
                }
                Err(why) => {
                    trouble = Some(trouble.map_or(why, |earlier: Trouble| earlier.or(why)));
                    pull.skip();
                }
            }
        }
        let trouble =
            trouble.or((!pull.assemblies.iter().all(Assembly::is_complete)).then_some(Trouble::Nowhere));
        trouble.map_or_else(|| Ok(pull.assemblies.into_iter().map(Assembly::finish).collect()), Err)
    }

    /// Those of `ids` that neighbours have and send soon. They are neither checked nor stored here.
    pub async fn borrow(&self, ids: &[BlobId]) -> Vec<Blob> {
        let (mut wanted, mut found) = (ids.to_vec(), Vec::new());
        let ask = async {
            while !wanted.is_empty() {
                let useful = |mut blobs: Vec<Blob>| {
                    blobs.retain(|blob| wanted.contains(&blob.id));
                    Some(blobs).filter(|blobs| !blobs.is_empty())
                };
                let Ok(blobs) = self.ask_any(None, &Give::Blobs(wanted.clone()), useful).await else { break };
                wanted.retain(|id| blobs.iter().all(|blob| blob.id != *id));
                found.extend(blobs);
            }
        };
        let _ = timeout(BORROW_DEADLINE, ask).await;
        found
    }

    /// Likewise, but all that are up have said that they lack the rest. It waits until they have.
    pub async fn borrow_surely(&self, ids: &[BlobId]) -> Vec<Blob> {
        let (mut wanted, mut found) = (ids.to_vec(), self.borrow(ids).await);
        loop {
            wanted.retain(|id| found.iter().all(|blob| blob.id != *id));
            if wanted.is_empty() {
                return found;
            }
            let Some(replies) = self.ask_all::<Vec<Blob>>(&Give::Blobs(wanted.clone())).await else {
                sleep(PATIENCE).await;
                continue;
            };
            match replies.into_iter().find(|blobs| blobs.iter().any(|blob| wanted.contains(&blob.id))) {
                Some(blobs) => found.extend(blobs),
                None => return found,
            }
        }
    }

    pub(super) async fn read_from_neighbours(
        &self,
        content: Content,
        offset: u64,
        length: usize,
    ) -> Result<Bytes, Trouble> {
        let end = content.size.min(offset.saturating_add(length as u64));
        let mut bytes = Vec::new();
        for offset in (offset..end).step_by(MESSAGE_BYTES) {
            let length = MESSAGE_BYTES.min((end - offset) as usize);
            let whole = |piece: Option<Bytes>| piece.filter(|piece| piece.len() == length);
            bytes.extend_from_slice(
                &self.ask_any(None, &Give::Range { content, offset, length }, whole).await?,
            );
        }
        Ok(bytes.into())
    }

    /// The replies of all the neighbours that are up. `None` unless each has answered, and they and this node
    /// are a majority.
    pub(super) async fn ask_all<R: DeserializeOwned>(&self, request: &Give) -> Option<Vec<R>> {
        self.ask_all_of(self.nodes(), request).await
    }

    /// Likewise, for a caller that must know which of the `nodes` were taken to be up. The replies are in their order.
    pub(super) async fn ask_all_of<R: DeserializeOwned>(
        &self,
        mut nodes: Vec<NodeStatus>,
        request: &Give,
    ) -> Option<Vec<R>> {
        let request = Bytes::from(codec::encode(request));
        nodes.retain(|node| node.role != Role::Down);
        let up = Vec::from_iter(nodes.iter().map(|node| node.member.id));
        self.0.log.group().borrow().is_majority(&up).then_some(())?;
        let ask = async |node: NodeAddr| {
            timeout(DEADLINE, self.ask(&node, Service::Content, request.clone())).await.ok()?
        };
        let others =
            Vec::from_iter(nodes.iter().filter(|node| node.member.id != self.node()).map(address_of));
        join_all(others.into_iter().map(ask)).await.into_iter().collect()
    }

    /// Asks one neighbour after another, until one's reply is `useful`.
    pub(super) async fn ask_any<R: DeserializeOwned, T>(
        &self,
        first: Option<NodeId>,
        request: &Give,
        useful: impl Fn(R) -> Option<T>,
    ) -> Result<T, Trouble> {
        let mut nodes = self.nodes();
        // A node that has only just joined may not know all of them, and then cannot say that none has it.
        let mut unreachable = !nodes.iter().any(|node| node.member.id == self.node());
        nodes.retain(|node| node.member.id != self.node());
        // The leader has the most to do already.
        nodes.sort_by_key(|node| {
            (Some(node.member.id) != first, node.role == Role::Down, node.role != Role::Follower)
        });

        let request = Bytes::from(codec::encode(request));
        let ask = async |node: NodeAddr| {
            (node.id, timeout(DEADLINE, self.ask(&node, Service::Content, request.clone())).await)
        };
        let (mut unasked, mut replies) =
            (nodes.iter().map(address_of).collect::<Vec<_>>().into_iter(), FuturesUnordered::new());
        let mut lacking = Vec::new();
        loop {
            replies.extend(unasked.next().map(&ask));
            tokio::select! {
                reply = replies.next() => match reply {
                    Some((node, Ok(Some(reply)))) => match useful(reply) {
                        Some(found) => return Ok(found),
                        None => lacking.push(node),
                    },
                    Some(_) => unreachable = true,
                    None if unreachable => {
                        lacking.push(self.node());
                        let unlikely = self.0.log.group().borrow().is_majority(&lacking)
                            && nodes.iter().all(|node| node.role == Role::Down || lacking.contains(&node.member.id));
                        return Err(if unlikely { Trouble::Unlikely } else { Trouble::Unreachable });
                    }
                    None => return Err(Trouble::Nowhere),
                },
                () = sleep(PATIENCE) => {
                    // A new node that has died half-way would cost each read the whole deadline.
                    let is_abandoned = |node: &NodeStatus| node.role == Role::Down && self.0.log.is_newcomer(node.member.id);
                    if nodes.iter().all(|node| lacking.contains(&node.member.id) || is_abandoned(node)) && unasked.len() == 0 {
                        replies.clear();
                        unreachable = true;
                    }
                }
            }
        }
    }
}
