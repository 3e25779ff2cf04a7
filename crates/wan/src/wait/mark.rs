//! Asks other sites what they have, or what they lack.
//!
//! A site's *mark* is the version vector of all entries that it holds, taken once its drafts are sealed. Other sites'
//! entries count, since their authors may have been lost, or restored from a backup. Two sites
//! may have no link of their own (two vessels, each behind a NAT), so others relay the question, and the
//! answer is signed so that they cannot make it smaller.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use futures_util::FutureExt;
use futures_util::future::join_all;
use hawser_content::{BlobId, Purpose, Scrutiny};
use hawser_model::codec::{self, DecodeError};
use hawser_model::{Content, Level, Seen, SiteId};
use hawser_net::Lane;
use hawser_replica::{Lacking, Vector};
use hawser_site::Site;
use hawser_tree::{Call, DraftInfo, Ino, Past};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;

use crate::fetch::{Fetcher, inherit};
use crate::hubs::{self, Plan, steward::Steward};
use crate::links::twins::Twins;
use crate::links::uptime::{Uptime, Witness};
use crate::log::wire::compress::Unpacker;
use crate::log::wire::elastic::Elastic;
use crate::metered::{self, Meter};
use crate::wait::summary::{self, Inquiries};
use crate::{LinkError, Wait, notices};

/// How many copies of a question relays may make in all. A chain of sites is followed for this many
/// hops, while in a well-connected fleet the first relay either has a link to the site or drops it.
const COPIES: usize = 8;
/// A site with more links than that asks only so many relays at a time, the likeliest first.
const FEW_RELAYS: usize = 3;
/// Messages that wait for one link. More are dropped, and the asker asks again.
const QUEUED_MESSAGES: usize = 256;
/// Questions from one link that are being answered. More are dropped likewise.
const OPEN_QUESTIONS: usize = 256;
/// Room for the mark of a fleet that has had some 50,000 leaders. Relays queue messages, so they must be small.
const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// When every site waits, each is asked for much the same long mark by all others. So such messages are compressed.
const PACKED_FROM_BYTES: usize = 200;
const ANSWER_LIMIT: Duration = Duration::from_secs(60);
/// Less than [`ANSWER_LIMIT`], so that a slow bucket gives a no, and is not read over and over.
const BUCKET_LIMIT: Duration = Duration::from_secs(50);
/// How long a mark waits for the release of a file that has been closed.
const SHARE_HELD_AFTER: Duration = Duration::from_secs(20);
const FIRST_RETRY: Duration = Duration::from_secs(2);
const LAST_RETRY: Duration = Duration::from_secs(10);

/// What a site is asked to report.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Topic {
    /// Its mark, as a [`Vector`].
    Saved,
    /// A [`Lacking`].
    Lacking,
    /// For each of these versions, whether it has landed there, as a `Vec<bool>`.
    Landed(Vec<Seen>),
    /// For each of these, whether it can supply all the bytes, likewise.
    Holds(Vec<Content>),
    /// The sites of which it has seen two copies running, as a `Vec<SiteId>`.
    Twins,
    /// What its link has [carried](crate::metered::ledgers).
    Ledgers,
    /// Its [summary](super::summary), as a `Vec<u8>`.
    Summary,
    /// Which of these it has, as a `Result<Vec<Content>, String>`. Unlike [`Self::Holds`], a no is certain.
    Supplies(Vec<Content>),
    /// Those of these of which it has a sound copy, as a `Result<Vec<Blob>, String>`.
    Blobs(Vec<BlobId>),
    /// For each of these, whether it has just read it, and found it sound and durable there, as a `Vec<bool>`.
    Vouches(Vec<Content>),
    /// The same, and it begins to fetch those that it lacks.
    Keep(Vec<Content>),
    /// For each of these, whether it should have the bytes and cannot supply them, as a `Vec<bool>`.
    /// Only a primary of release 0.2.1 asks it.
    Lost(Vec<Past>),
}

#[derive(Clone, Serialize, Deserialize)]
enum Message {
    /// `path` lists the sites that it has come through, without the one that sends it.
    Ask {
        nonce: u64,
        site: SiteId,
        topic: Topic,
        path: Vec<SiteId>,
        copies: usize,
    },
    /// Goes back along `path`, from its end.
    /// What the sender is waiting for. See [`crate::wait::progress`].
    Waiting(Wait),
    Tell {
        nonce: u64,
        path: Vec<SiteId>,
        report: Vec<u8>,
        signature: Signature,
    },
    Hubs(hubs::Message),
    /// Any other, as the next part of the link's compressed stream.
    Packed(Bytes),
    Notices(notices::Message),
    Uptime(Uptime),
}

impl Message {
    fn pack(&self, stream: &mut Elastic) -> std::io::Result<Bytes> {
        let plain = codec::encode(self);
        if plain.len() < PACKED_FROM_BYTES {
            return Ok(plain.into());
        }
        Ok(codec::encode(&Self::Packed(stream.pack_without_growing(Instant::now(), &[plain])?)).into())
    }

    fn unpack(bytes: &[u8], stream: &mut Option<Unpacker>) -> Result<Self, LinkError> {
        let packed = match Self::decode(bytes)? {
            Self::Packed(packed) => packed,
            plain => return Ok(plain),
        };
        let stream = match stream {
            Some(stream) => stream,
            unused => unused.insert(Unpacker::new()?),
        };
        Ok(Self::decode(&stream.unpack(&packed, MAX_MESSAGE_BYTES)?)?)
    }

    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let is_bounded = |message: &Self| match message {
            Self::Ask { path, .. } | Self::Tell { path, .. } => path.len() <= COPIES + 2,
            Self::Waiting(_) | Self::Hubs(_) | Self::Packed(_) | Self::Notices(_) | Self::Uptime(_) => true,
        };
        let message = (bytes.len() <= MAX_MESSAGE_BYTES).then(|| codec::decode(bytes)).transpose()?;
        message.filter(is_bounded).ok_or_else(|| DecodeError::Malformed("it is too long".into()))
    }
}

type Asking = (SiteId, Topic, oneshot::Sender<Vec<u8>>);

pub(crate) struct Marks {
    site: Site,
    me: SiteId,
    key: SigningKey,
    twins: Arc<Twins>,
    meter: Arc<Meter>,
    fetcher: Fetcher,
    inquiries: Inquiries,
    links: watch::Sender<HashMap<SiteId, mpsc::Sender<Message>>>,
    plan: watch::Sender<Plan>,
    waits: Mutex<HashMap<SiteId, Wait>>,
    /// Those that the node has yet to take.
    pub(crate) witnesses: Mutex<HashMap<SiteId, Witness>>,
    asking: Mutex<HashMap<u64, Asking>>,
}

/// Names all that this site had saved or received when this was called.
pub(crate) async fn take(site: &Site) -> Vector {
    site.share_files_of_absent_nodes().await;
    await_saves(site).await;
    // A node may have fallen silent meanwhile, with a file that it had closed.
    if site.share_files_of_absent_nodes().await {
        await_saves(site).await;
    }
    site.view().log().held()
}

async fn await_saves(site: &Site) {
    // A file that was closed is saved, but it has no entry until its last handle has gone too.
    let (shared, has_shared) = (Mutex::new(HashMap::<Ino, HashSet<_>>::new()), Mutex::new(HashSet::new()));
    // A busy database's log always has more. But the second version from now was begun later, so it has all that is there now.
    let is_awaited = |&(file, _): &(Ino, _)| {
        let mut shared = shared.lock();
        let versions = shared.entry(file).or_default();
        versions.insert(site.view().tree().last_shared(file));
        versions.len() <= 2 && !has_shared.lock().contains(&file)
    };
    let is_unsealed = |draft: &DraftInfo| draft.timed || draft.is_stuck || draft.is_in_doubt;
    let sealed = await_sealed(site, |draft| is_unsealed(draft) || draft.held_saves.iter().any(is_awaited));
    // Its program may keep a duplicate of the descriptor for days. What it has saved then goes under a marked name.
    let share = async {
        loop {
            tokio::time::sleep(SHARE_HELD_AFTER).await;
            let drafts = site.view().tree().drafts();
            for (file, _) in drafts.into_iter().flat_map(|draft| draft.held_saves) {
                if site.view().tree().can_share(file) && site.call(0, Call::Share(file)).await.is_ok() {
                    has_shared.lock().insert(file);
                }
            }
        }
    };
    tokio::select! {
        () = sealed => {}
        () = share => {}
    }
}

/// Waits for the drafts that `matter` now to be sealed in their own time. Sealing them early could
/// cut a save by replacement in two, and other sites would see the file vanish for a while.
pub(crate) async fn await_sealed(site: &Site, matter: impl Fn(&DraftInfo) -> bool) {
    let mut positions = site.positions();
    let ids =
        |rows: hawser_site::View| rows.tree().drafts().into_iter().filter(&matter).map(|draft| draft.id);
    let Some(newest) = ids(site.fresh().await).max() else { return };
    // Drafts that join go on under the oldest one's id.
    while ids(site.view()).any(|id| id <= newest) {
        crate::wait::next_change(&mut positions).await;
    }
}

/// What this site has to say on `topic`, encoded.
pub(crate) async fn report(site: Site, twins: &Twins, inquiries: &Inquiries, topic: Topic) -> Vec<u8> {
    match topic {
        Topic::Saved => codec::encode(&take(&site).await),
        Topic::Lacking => {
            hawser_site::blocking(move || codec::encode(&Lacking::of(&site.view().log()))).await
        }
        Topic::Landed(versions) => {
            let rows = site.fresh().await;
            let landed = move || Vec::from_iter(versions.into_iter().map(|it| rows.tree().has_landed(it)));
            codec::encode(&hawser_site::blocking(landed).await)
        }
        Topic::Ledgers => codec::encode(&metered::ledgers(&site.fresh().await)),
        Topic::Summary => codec::encode(&summary::own(inquiries).await),
        Topic::Twins => codec::encode(&twins.testimony(&site).await),
        Topic::Vouches(contents) | Topic::Keep(contents) => codec::encode(&vouch_for(&site, &contents).await),
        Topic::Supplies(contents) => codec::encode(
            &inherit::held(&site, contents).await.map_err(|error| format!("at that site, {error}")),
        ),
        Topic::Blobs(ids) => codec::encode(
            &inherit::sound_blobs(&site, ids).await.map_err(|error| format!("at that site, {error}")),
        ),
        Topic::Lost(versions) => codec::encode(&inherit::lost(&site, &versions).await),
        Topic::Holds(contents) => codec::encode(&sound_among(&site, &contents).await),
    }
}

/// For each of `contents`, whether this node has it, as far as it knows, once it has asked its neighbours.
async fn sound_among(site: &Site, contents: &[Content]) -> Vec<bool> {
    let lacking = HashSet::<_>::from_iter(site.beyond_neighbours(contents.to_vec(), Scrutiny::Known).await);
    contents.iter().map(|content| !lacking.contains(content)).collect()
}

/// For each of `contents`, whether it is proven and durable at this site. Whatever a bucket does not deliver in time counts as no.
async fn vouch_for(site: &Site, contents: &[Content]) -> Vec<bool> {
    let is_kept = async |content| {
        let _pin = site.content().pin(content);
        site.try_hold(content).await && site.secure_all(&[content], Purpose::Incoming).await.is_ok()
    };
    let in_time = async |content| tokio::time::timeout(BUCKET_LIMIT, is_kept(content)).await == Ok(true);
    join_all(contents.iter().copied().map(in_time)).await
}

impl Marks {
    pub(crate) fn new(
        site: Site,
        me: SiteId,
        key: SigningKey,
        twins: Arc<Twins>,
        meter: Arc<Meter>,
        fetcher: Fetcher,
        inquiries: Inquiries,
    ) -> Self {
        Self {
            site,
            me,
            key,
            twins,
            meter,
            fetcher,
            inquiries,
            links: watch::Sender::default(),
            plan: watch::Sender::default(),
            asking: Mutex::default(),
            waits: Mutex::default(),
            witnesses: Mutex::default(),
        }
    }

    /// Says which relays to try first from now on.
    pub(crate) fn follow(&self, plan: Plan) {
        self.plan.send_replace(plan);
    }

    pub(crate) fn plan(&self) -> Plan {
        self.plan.borrow().clone()
    }

    /// What `peer` last said that it is waiting for, while there is a link to it.
    pub(crate) fn wait_of(&self, peer: SiteId) -> Option<Wait> {
        self.links.borrow().get(&peer).filter(|queue| !queue.is_closed())?;
        Some(self.waits.lock().get(&peer).copied().unwrap_or_default())
    }

    /// Returns whether there was a link with room for it.
    pub(crate) fn tell_wait(&self, peer: SiteId, wait: Wait) -> bool {
        self.tell(peer, Message::Waiting(wait))
    }

    /// Likewise.
    pub(crate) fn tell_hubs(&self, peer: SiteId, message: hubs::Message) -> bool {
        self.tell(peer, Message::Hubs(message))
    }

    /// Likewise.
    pub(crate) fn tell_notices(&self, peer: SiteId, message: notices::Message) -> bool {
        self.tell(peer, Message::Notices(message))
    }

    fn tell(&self, peer: SiteId, message: Message) -> bool {
        self.links.borrow().get(&peer).is_some_and(|queue| queue.try_send(message).is_ok())
    }

    /// Whether the answer would be content, and the rules let none cross to or from `peer`.
    fn is_barred(&self, topic: &Topic, peer: SiteId) -> bool {
        matches!(topic, Topic::Blobs(_)) && self.meter.standing().borrow().is_shut(peer)
    }

    /// Asks until `site` answers, and returns its report, encoded.
    pub(crate) async fn ask(&self, site: SiteId, topic: Topic) -> Vec<u8> {
        if self.is_barred(&topic, site) {
            return codec::encode(&Err::<(), _>(
                "a pause or a spent budget lets no content cross the link: see `hawser link`",
            ));
        }
        let (nonce, (reply_to, mut reply)) = (rand::random(), oneshot::channel());
        self.asking.lock().retain(|_, (.., reply_to)| !reply_to.is_closed());
        self.asking.lock().insert(nonce, (site, topic.clone(), reply_to));
        // Each repetition is answered, and long answers would pile up on a slow link.
        let mut pause = if matches!(topic, Topic::Blobs(_)) { ANSWER_LIMIT } else { FIRST_RETRY };
        let mut links = self.links.subscribe();
        let mut plans = self.plan.subscribe();
        loop {
            let root = plans.borrow_and_update().root(site);
            let direct = links.borrow_and_update().get(&site).cloned();
            self.pass_on(nonce, site, &topic, Vec::new(), COPIES);
            // While a hundred links open, each is no reason to repeat a hundred questions.
            let is_news = |links: &HashMap<SiteId, mpsc::Sender<Message>>| {
                links.get(&site).is_some_and(|now| direct.as_ref().is_none_or(|then| !then.same_channel(now)))
                    || links.values().filter(|queue| !queue.is_closed()).count() <= COPIES
            };
            let new_way = async { while links.changed().await.is_ok() && !is_news(&links.borrow()) {} };
            let new_hub =
                plans.wait_for(|plan| plan.root(site).is_some_and(|now| now != site && Some(now) != root));
            tokio::select! {
                () = new_hub.map(drop) => pause = FIRST_RETRY,
                report = &mut reply => return report.expect("a question stays listed until it is answered"),
                () = new_way => pause = FIRST_RETRY,
                () = tokio::time::sleep(pause) => pause = (pause * 2).min(LAST_RETRY),
            }
        }
    }

    /// Asks, answers and relays over one link until it ends.
    pub(crate) async fn link(
        self: Arc<Self>,
        (peer, level): (SiteId, Level),
        mut lane: Lane,
        steward: &Steward,
        notices: notices::Linked<'_>,
    ) -> Result<(), LinkError> {
        let (queue, mut queued) = mpsc::channel::<Message>(QUEUED_MESSAGES);
        if let Some(uptime) = Uptime::now().filter(|_| level >= Level::WITNESSED_CLOCKS) {
            let _has_room = queue.try_send(Message::Uptime(uptime));
        }
        self.waits.lock().remove(&peer);
        self.links.send_modify(|links| drop(links.insert(peer, queue)));
        let linked = steward.link(peer);
        let send = async {
            let mut stream = Elastic::default();
            while let Some(message) = queued.recv().await {
                lane.tx.send(message.pack(&mut stream)?).await?;
            }
            Ok::<(), LinkError>(())
        };
        let receive = async {
            let (mut answers, mut stream) = (JoinSet::new(), None);
            loop {
                match Message::unpack(&lane.rx.recv().await?, &mut stream)? {
                    Message::Ask { topic, .. } if self.is_barred(&topic, peer) => {}
                    Message::Ask { nonce, site, topic, mut path, copies } => {
                        path.push(peer);
                        while answers.try_join_next().is_some() {}
                        if site != self.me {
                            self.pass_on(nonce, site, &topic, path, copies.min(COPIES));
                        } else if answers.len() < OPEN_QUESTIONS {
                            answers.spawn(tokio::time::timeout(
                                ANSWER_LIMIT,
                                self.clone().answer(nonce, topic, path),
                            ));
                        }
                    }
                    Message::Tell { nonce, path, report, signature } => {
                        self.pass_back(nonce, path, report, signature)
                    }
                    Message::Packed(_) => {
                        return Err(DecodeError::Malformed("it is packed twice".into()).into());
                    }
                    Message::Hubs(message) => linked.hear(message),
                    Message::Notices(message) => notices.hear(message),
                    Message::Uptime(uptime) => _ = self.witnesses.lock().insert(peer, uptime.witness()),
                    Message::Waiting(wait) => drop(self.waits.lock().insert(peer, wait)),
                }
            }
        };
        tokio::select! {
            ended = send => ended,
            ended = receive => ended,
        }
    }

    fn pass_on(&self, nonce: u64, site: SiteId, topic: &Topic, path: Vec<SiteId>, copies: usize) {
        let links = self.links.borrow();
        let open = links.iter().filter(|(peer, queue)| !queue.is_closed() && !path.contains(peer));
        let (direct, mut relays): (Vec<_>, Vec<_>) = open.partition(|(peer, _)| **peer == site);
        let next = if !direct.is_empty() {
            direct
        } else if relays.len() <= copies {
            relays
        } else if path.is_empty() {
            let plan = self.plan.borrow();
            let (root, primary) = (plan.root(site), plan.primary);
            relays.sort_by_cached_key(|&(&peer, _)| {
                (Some(peer) != root, !plan.reaches(peer, site), peer != primary, rand::random::<u32>())
            });
            relays.truncate(FEW_RELAYS);
            relays
        } else {
            return;
        };
        let copies = copies.saturating_sub(next.len()) / next.len().max(1);
        for (_, queue) in next {
            let _ = queue.try_send(Message::Ask {
                nonce,
                site,
                topic: topic.clone(),
                path: path.clone(),
                copies,
            });
        }
    }

    async fn answer(self: Arc<Self>, nonce: u64, topic: Topic, path: Vec<SiteId>) {
        if let Topic::Ledgers = topic {
            self.meter.write_down().await;
        }
        if let Topic::Keep(contents) = &topic {
            for &content in contents {
                self.fetcher.recall(content).await;
            }
        }
        let report = report(self.site.clone(), &self.twins, &self.inquiries, topic.clone()).await;
        let signature = self.key.sign(&statement(nonce, &topic, &report));
        self.pass_back(nonce, path, report, signature);
    }

    fn pass_back(&self, nonce: u64, mut path: Vec<SiteId>, report: Vec<u8>, signature: Signature) {
        if let Some(next) = path.pop() {
            if let Some(queue) = self.links.borrow().get(&next) {
                let _ = queue.try_send(Message::Tell { nonce, path, report, signature });
            }
            return;
        }
        let Some((site, topic)) =
            self.asking.lock().get(&nonce).map(|(site, topic, _)| (*site, topic.clone()))
        else {
            return;
        };
        let member = self.site.view().tree().member(site);
        let key = member.and_then(|member| VerifyingKey::from_bytes(&member.key.0).ok());
        if key.is_none_or(|key| key.verify_strict(&statement(nonce, &topic, &report), &signature).is_err()) {
            tracing::error!(%site, "ignored an answer that does not bear that site's signature");
        } else if let Some((.., reply_to)) = self.asking.lock().remove(&nonce) {
            let _ = reply_to.send(report);
        }
    }
}

/// The label keeps this apart from everything else that a site's key signs.
fn statement(nonce: u64, topic: &Topic, report: &[u8]) -> Vec<u8> {
    codec::encode(&("hawser mark", nonce, topic, report))
}

#[cfg(test)]
mod tests {
    use hawser_model::{EntryId, Origin};

    use super::*;

    #[test]
    fn a_relay_takes_no_endless_path_or_mark() {
        let is_taken = |hops: usize, origins: u32| {
            let head = |nonce| EntryId { origin: Origin { site: SiteId(u32::MAX), nonce }, seq: 1 };
            let (path, report) =
                (vec![SiteId(1); hops], codec::encode(&Vector::from_iter((0..origins).map(head))));
            let tell = Message::Tell { nonce: 0, path, report, signature: Signature::from_bytes(&[0; 64]) };
            Message::decode(&codec::encode(&tell)).is_ok()
        };
        assert!(is_taken(COPIES, 50_000));
        assert!(!is_taken(1000, 1) && !is_taken(1, 200_000));
    }
}
