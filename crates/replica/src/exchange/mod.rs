//! Anti-entropy: who sends which part of the log to whom.
//!
//! Any two sites can trade logs, but if all did at once, a vessel would receive each entry nineteen
//! times. So the receiver decides, by *pulling*:
//!
//! - A site and the primary *follow* each other: a pull that never ends.
//! - Two sites that both reach the primary say nothing more after their first status.
//! - Otherwise they announce what they get, and pull once when the other has news.
//! - No site has two pulls catching up on the same news: the commits, or one site's entries.

mod audit;
mod feed;
mod fork;
mod lacking;
mod message;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ed25519_dalek::SigningKey;
use hawser_model::{Csn, SiteId};
use hawser_tree::Regime;

pub use lacking::Lacking;
pub use message::{Claim, MAX_MESSAGE_BYTES, Message, Status};

use crate::{Batch, Command, Log, Term, Vector};
use feed::Feed;
pub use feed::Keys;
use fork::Fork;

/// A site that returns gets its links back one by one. Pulling from the first to come up would
/// make a dozen offices fetch the same backlog from one vessel, so they wait this long for the primary's.
const PRIMARY_FIRST: Duration = Duration::from_secs(3);

/// The least time between two announcements on one link.
const ANNOUNCE_EVERY: Duration = Duration::from_millis(100);

/// How long a primary that has started cold waits for absent peers, which may have a longer commit log.
const ADOPTION_WAIT: Duration = Duration::from_secs(6);

/// The most origins that a peer may claim to know of.
const MAX_ORIGINS: usize = 1 << 20;

/// Anti-entropy over all of a site's links.
///
/// Report links and messages with `handle_*`, and take what is to be sent from [`Self::poll_message`].
/// A batch that [`Self::handle_message`] returns must have been ingested before the same peer's next
/// message is handled, unless that is a batch too. If it is refused, the link must be dropped.
///
/// The site must also execute whatever [`Self::duty`] returns. Once this [is outdated](Self::is_outdated)
/// it falls silent, and must be replaced, with all links.
pub struct Exchange {
    key: SigningKey,
    authority: Option<SigningKey>,
    /// As it was when this first spoke.
    footing: Option<Footing>,
    started: Duration,
    peers: BTreeMap<SiteId, Peer>,
    forks: BTreeSet<SiteId>,
    diverged: BTreeSet<SiteId>,
    primary_lags: bool,
}

/// How a peer's log stands to this site's.
#[derive(Clone, Debug)]
pub struct Arrears {
    /// The entries that it holds or has been sent.
    pub has: Vector,
    /// How many it has announced that are not here.
    pub to_receive: u64,
    /// It is the primary site, and is committing.
    pub is_committing: bool,
}

/// All that a link takes to be fixed: who is the primary, who is a member, and that logs only grow.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Footing {
    regime: Regime,
    fence: Term,
    /// `None` while it is rising.
    taken_back: Option<u64>,
}

/// Why a link should be dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExchangeError {
    /// See the message.
    #[error("the peer broke the order of the protocol, or passed one of its bounds")]
    Protocol,
}

#[derive(Default)]
struct Peer {
    connected: Duration,
    /// Its latest status, with all origins.
    heard: Option<Status>,
    /// Ours as it knows it, with all origins, and when that was sent.
    told: Option<(Status, Duration)>,
    feed: Feed,
    /// Its pull from us.
    serving: Option<Pull>,
    last_served: u64,
    /// Our pull from it.
    pulling: Option<Pull>,
    last_pulled: u64,
    /// The news that our pull is catching up on.
    claims: BTreeSet<News>,
    /// It has sent what we had already, as it does after a bundle has come another way.
    is_behind_on_us: bool,
    fork: Option<Fork>,
    /// Our CSN, and since when it has been that.
    resting: (Csn, Duration),
    /// When it was last told our digest.
    audited: Option<Duration>,
    /// Its status was ahead of this site's log, so the two have yet to be compared.
    was_ahead: bool,
}

#[derive(Clone, Copy)]
struct Pull {
    number: u64,
    follow: bool,
    caught_up: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum News {
    Commits,
    EntriesOf(SiteId),
}

impl Exchange {
    /// No links yet. `key` is the site's, and `now` is by a monotonic clock with any zero.
    pub fn new(key: SigningKey, now: Duration) -> Self {
        let (peers, forks, diverged) = Default::default();
        Self {
            key,
            authority: None,
            footing: None,
            started: now,
            peers,
            forks,
            diverged,
            primary_lags: false,
        }
    }

    /// Like [`Self::new`], for a site whose primary may change. It needs the key that signs commits, if it has that.
    pub fn for_log(log: &Log, key: SigningKey, authority: Option<SigningKey>, now: Duration) -> Self {
        Self { authority, footing: Some(Footing::of(log)), ..Self::new(key, now) }
    }

    /// Whether the primary or the members have changed, or commits have been taken back.
    pub fn is_outdated(&self, log: &Log) -> bool {
        self.footing.is_some_and(|footing| footing != Footing::of(log))
    }

    fn is_silent(&self, log: &Log) -> bool {
        log.head.retreat.is_some() || self.is_outdated(log)
    }

    /// What the site should execute next, besides the batches. `effort` is as for [`Command::Ingest`].
    pub fn duty(&self, now: Duration, log: &Log, effort: u64) -> Option<Command> {
        if log.head.retreat.is_some() {
            Some(Command::Retreat { effort })
        } else if self.is_outdated(log) {
            None
        } else if self.epoch_is_due(now, log) {
            Some(Command::OpenEpoch { effort })
        } else {
            let verdict = self.peers.values().find_map(|peer| peer.fork.as_ref()?.verdict(log));
            verdict.or_else(|| log.needs_tending().then_some(Command::Tend))
        }
    }

    /// There is a new link to `peer`, in place of any other.
    pub fn handle_connected(&mut self, now: Duration, peer: SiteId) {
        self.peers.insert(peer, Peer { connected: now, ..Peer::default() });
    }

    /// The link to `peer` is lost.
    pub fn handle_disconnected(&mut self, peer: SiteId) {
        self.peers.remove(&peer);
    }

    /// Says whether the primary is late in answering. It takes seconds to give a link up, and other
    /// sites should not wait that long for this one's entries.
    pub fn handle_primary_lag(&mut self, lags: bool) {
        self.primary_lags = lags;
    }

    /// Takes one message, and returns the batch in it, if any, for [`crate::Command::Ingest`].
    pub fn handle_message(
        &mut self,
        log: &Log,
        site: SiteId,
        message: Message,
    ) -> Result<Option<Batch>, ExchangeError> {
        let is_silent = self.is_silent(log);
        let Some(peer) = self.peers.get_mut(&site).filter(|_| !is_silent) else {
            return Ok(None);
        };
        match message {
            Message::Forked(claim) => peer.fork.get_or_insert_default().handle_claim(log, claim),
            Message::Landmarks(landmarks) => {
                peer.fork.iter_mut().for_each(|fork| fork.handle_landmarks(log, &landmarks))
            }
            _ if peer.fork.is_some() => {}
            Message::Status(status) => {
                let is_ahead = log.is_committing() && status.csn > log.csn();
                let forked = log.chain_at(status.csn).map_or(is_ahead, |chain| chain != status.chain);
                // Only a claim can prove a new primary to a site that will never get the entry.
                let tenure = status.term.tenure;
                let is_stranded = status.floor > log.csn()
                    && tenure > log.view.regime().tenure
                    && tenure.site != log.view.site()
                    && !log.view.has_authority(site);
                if forked || is_stranded {
                    peer.fork = Some(Fork::default());
                } else if status.csn <= log.csn() {
                    self.forks.remove(&site);
                }
                peer.was_ahead = status.csn > log.csn();
                peer.hear(status)?;
            }
            _ if peer.heard.is_none() => return Err(ExchangeError::Protocol),
            Message::Pull { number, follow } if number > peer.last_served => {
                (peer.last_served, peer.serving) = (number, Some(Pull { number, follow, caught_up: false }));
            }
            Message::Pull { .. } => {}
            Message::Batch(batch) => {
                peer.feed.has(&batch);
                peer.is_behind_on_us |= log.has_all_of(&batch);
                return Ok(Some(batch));
            }
            Message::CaughtUp(number) if number == peer.last_pulled => {
                peer.pulling =
                    peer.pulling.filter(|pull| pull.follow).map(|pull| Pull { caught_up: true, ..pull });
                peer.claims.clear();
            }
            Message::CaughtUp(_) | Message::Question(_) | Message::Answer(_) => {}
        }
        if peer.fork.is_some() {
            peer.claims.clear();
            self.forks.insert(site);
        }
        Ok(None)
    }

    /// The next message for a peer. Ask whenever its link has room, since nothing is queued here.
    pub fn poll_message(&mut self, now: Duration, log: &Log, site: SiteId) -> Option<Message> {
        if self.is_silent(log) {
            return None;
        }
        let is_founder = log.view.site() == log.view.genesis().primary.id;
        let keys =
            Keys { site: &self.key, authority: self.authority.as_ref().or(is_founder.then_some(&self.key)) };
        let primary = log.view.primary();
        let agrees = |heard: &&Status| heard.tenure == Some(log.view.regime().tenure);
        let reaches_primary = !self.primary_lags
            && self
                .peers
                .get(&primary)
                .is_some_and(|peer| peer.heard.as_ref().filter(agrees).is_some() && peer.fork.is_none());
        let claimed: BTreeSet<News> =
            self.peers.values().flat_map(|peer| peer.claims.iter().copied()).collect();
        let peer = self.peers.get_mut(&site)?;
        if peer.turns_out_forked(log) {
            peer.claims.clear();
            peer.fork.get_or_insert_default();
            self.forks.insert(site);
        }
        if let Some(fork) = &mut peer.fork {
            return fork.poll_message(log, keys);
        }
        peer.audit(now, log, site, &mut self.diverged);
        let quiet =
            reaches_primary && peer.heard.as_ref().filter(agrees).is_some_and(|heard| heard.reaches_primary);
        let follow = site == primary || log.is_primary();
        let may_pull = peer.pulling.is_none()
            && !quiet
            && !peer.is_astray(log)
            && (follow || now >= peer.connected + PRIMARY_FIRST);
        let news = if may_pull { peer.news(log) } else { None };
        let news = news.filter(|news| (follow || !news.is_empty()) && news.is_disjoint(&claimed));

        // A pull is answered by what its sender last said that it had, so that must be current.
        let followed = peer.serving.is_some_and(|pull| pull.follow);
        let announce_due = peer.told.as_ref().is_none_or(|(_, at)| now >= *at + ANNOUNCE_EVERY);
        let announces = announce_due && (std::mem::take(&mut peer.is_behind_on_us) || !quiet && !followed);
        if let Some(status) = peer.tell(now, log, reaches_primary, news.is_some() || announces) {
            return Some(Message::Status(status));
        }
        if let Some(news) = news {
            peer.last_pulled += 1;
            (peer.pulling, peer.claims) =
                (Some(Pull { number: peer.last_pulled, follow, caught_up: false }), news);
            return Some(Message::Pull { number: peer.last_pulled, follow });
        }
        peer.serve(log, keys, quiet)
    }

    /// Whether this is a primary that has started cold, and has adopted any longer commit log within reach.
    fn epoch_is_due(&self, now: Duration, log: &Log) -> bool {
        if !log.is_primary() || log.is_committing() {
            return false;
        }
        let heard = |site: &SiteId| self.peers.get(site).and_then(|peer| peer.heard.as_ref());
        let all_heard =
            || log.view.members().iter().all(|m| m.id == log.view.site() || heard(&m.id).is_some());
        let mut sound = self.peers.values().filter(|peer| peer.fork.is_none() && !peer.is_astray(log));
        sound.all(|peer| peer.heard.as_ref().is_none_or(|heard| heard.csn <= log.csn()))
            && (now >= self.started + ADOPTION_WAIT || all_heard())
    }

    /// Signs the end of the commits in `answer`, which was made from `log`, if this site can and no other has.
    pub fn vouch(&self, log: &Log, answer: &mut crate::transfer::Answer) {
        if let crate::transfer::Answer::Summit(Some(summit)) = answer {
            let is_founder = log.view.site() == log.view.genesis().primary.id;
            let keys = Keys {
                site: &self.key,
                authority: self.authority.as_ref().or(is_founder.then_some(&self.key)),
            };
            summit.signature = summit.signature.or_else(|| keys.sign_commits(log, log.csn(), log.head.chain));
        }
    }

    /// Whether some peer's log no longer goes back far enough for this site.
    pub fn is_left_behind(&self, log: &Log) -> bool {
        self.peers.values().flat_map(|peer| &peer.heard).any(|heard| heard.floor > log.csn())
    }

    /// Whether to catch up by a [`crate::transfer`] from `site`, whose log no longer goes back far enough.
    ///
    /// A state bears no signature, so it is taken only from the primary. A primary that has been restored has
    /// to trust whoever is ahead of it.
    pub fn needs_transfer(&self, log: &Log, site: SiteId) -> bool {
        let heard =
            self.peers.get(&site).filter(|peer| peer.fork.is_none()).and_then(|peer| peer.heard.as_ref());
        // A former primary will do, unless this site knows of a later term. An adopted state cannot be taken back.
        let is_current = heard.is_some_and(|heard| heard.term >= log.head.term.max(log.head.fence));
        heard.is_some_and(|heard| heard.floor > log.csn())
            && !log.is_committing()
            && !self.is_silent(log)
            && (log.is_primary() || site == log.view.primary() || log.view.has_authority(site) && is_current)
    }

    /// What the link to `site` has still to carry, once the peer has said what it holds.
    pub fn arrears(&self, log: &Log, site: SiteId) -> Option<Arrears> {
        let peer = self.peers.get(&site)?;
        let (heard, held) = (peer.heard.as_ref()?, log.held());
        // Two sites that both reach the primary do not keep each other informed.
        let primary = log.view.primary();
        let is_direct = site == primary
            || log.is_primary()
            || !heard.reaches_primary
            || !self.peers.contains_key(&primary);
        is_direct.then(|| Arrears {
            has: peer.feed.held.clone(),
            to_receive: heard.held.count_beyond(&held),
            is_committing: heard.committing,
        })
    }

    /// The sites whose commit log has been found to differ from this one's. Nothing is exchanged until one gives way.
    pub fn forks(&self) -> impl Iterator<Item = SiteId> {
        self.forks.iter().copied()
    }
}

impl Footing {
    fn of(log: &Log) -> Self {
        let taken_back = log.head.retreat.is_none().then_some(log.head.taken_back);
        Self { regime: log.view.regime(), fence: log.head.fence, taken_back }
    }
}

impl Peer {
    /// Compares its last status with the log, once that is long enough.
    fn turns_out_forked(&mut self, log: &Log) -> bool {
        let Some(heard) = self.heard.as_ref().filter(|heard| self.was_ahead && heard.csn <= log.csn()) else {
            return false;
        };
        self.was_ahead = false;
        log.chain_at(heard.csn).is_some_and(|chain| chain != heard.chain)
    }

    /// Whether its further commits may be the very ones that this site has given up.
    fn is_astray(&self, log: &Log) -> bool {
        self.heard.as_ref().is_some_and(|heard| heard.term < log.head.fence && heard.csn > log.csn())
    }

    fn hear(&mut self, mut status: Status) -> Result<(), ExchangeError> {
        if self.heard.as_ref().is_some_and(|heard| status.number <= heard.number) {
            return Ok(());
        }
        self.feed.csn = self.feed.csn.max(status.csn);
        self.feed.held.merge(&status.held);
        if let Some(earlier) = &self.heard {
            status.held.merge(&earlier.held);
        }
        let bounded = status.held.heads().count() <= MAX_ORIGINS;
        self.heard = Some(status);
        if bounded { Ok(()) } else { Err(ExchangeError::Protocol) }
    }

    /// What the peer has and this site lacks, once it has said.
    fn news(&self, log: &Log) -> Option<BTreeSet<News>> {
        let (heard, held) = (self.heard.as_ref()?, log.held());
        if heard.floor > log.csn() {
            return Some(BTreeSet::new());
        }
        let entries = heard.held.beyond(&held).map(|head| News::EntriesOf(head.origin.site));
        Some(entries.chain((heard.csn > log.csn()).then_some(News::Commits)).collect())
    }

    /// Whether either side would otherwise wait for commits that have left the other's log.
    fn has_gap_to_tell(&self, log: &Log) -> bool {
        let (Some((told, _)), Some(heard)) = (&self.told, &self.heard) else { return false };
        let is_left_behind = || told.floor <= self.feed.csn && self.feed.csn < log.floor();
        told.csn < heard.floor && heard.floor <= log.csn()
            || self.serving.is_some() && self.feed.csn < log.csn() && is_left_behind()
    }

    /// A status, if the site's role or term has changed, or if its log has and that is `wanted`.
    fn tell(&mut self, now: Duration, log: &Log, reaches_primary: bool, wanted: bool) -> Option<Status> {
        let (told, committing) = (self.told.as_ref().map(|(told, _)| told), log.is_committing());
        let same_role = told.is_some_and(|told| {
            (told.reaches_primary, told.committing, told.term) == (reaches_primary, committing, log.head.term)
        });
        let same_role = same_role && !self.has_gap_to_tell(log) && !self.has_digest_to_tell(now, log);
        if same_role && !wanted {
            return None;
        }
        let (csn, held, none) = (log.csn(), log.held(), Vector::default());
        let advanced: Vector = held.beyond(told.map_or(&none, |told| &told.held)).collect();
        if same_role && advanced == none && told.is_some_and(|told| told.csn == csn) {
            return None;
        }
        let number = told.map_or(0, |told| told.number) + 1;
        let digest = log.settled_digest();
        let status = Status {
            number,
            csn,
            chain: log.head.chain,
            term: log.head.term,
            tenure: Some(log.view.regime().tenure),
            held: advanced,
            floor: log.floor(),
            digest,
            reaches_primary,
            committing,
        };
        self.audited = digest.map(|_| now).or(self.audited);
        self.told = Some((Status { held, ..status.clone() }, now));
        Some(status)
    }

    fn serve(&mut self, log: &Log, keys: Keys, quiet: bool) -> Option<Message> {
        let pull = self.serving.as_mut()?;
        // Every commit comes from the primary, so none is sent back to it.
        if self.heard.as_ref().is_some_and(|heard| heard.committing) {
            self.feed.csn = Csn::max(self.feed.csn, log.csn());
        }
        if let Some(batch) = (!quiet).then(|| self.feed.next(log, keys)).flatten() {
            return Some(Message::Batch(batch));
        }
        let Pull { number, follow, caught_up } = std::mem::replace(pull, Pull { caught_up: true, ..*pull });
        self.serving.take_if(|_| !follow);
        (!caught_up).then_some(Message::CaughtUp(number))
    }
}
