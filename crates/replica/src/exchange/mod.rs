//! Anti-entropy: who sends which part of the log to whom.
//!
//! Any two sites can trade logs, but if all did at once, a vessel would receive each entry nineteen
//! times. So the receiver decides, by *pulling*:
//!
//! - A site and the primary *follow* each other: a pull that never ends.
//! - Two sites that both reach the primary say nothing more after their first status.
//! - But in a large fleet, most take the commits from a [feeder].
//! - A slow site that does not reach it, and [its hub](bond), follow each other.
//! - Otherwise they announce what they get, and pull once when the other has news.
//! - No site has two pulls catching up on the same news: the commits, or one site's entries.

mod audit;
mod bond;
mod feed;
mod feeder;
mod horizon;
mod impasse;
mod lacking;
mod leftovers;
mod message;
mod peer;
mod rest;
mod rift;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ed25519_dalek::SigningKey;
use hawser_model::{Csn, SiteId, Tenure};
use hawser_tree::Regime;

pub(crate) use feed::next_commits;
pub use horizon::Horizon;
pub use impasse::Impasse;
pub use lacking::Lacking;
pub use leftovers::{Leftovers, Undeliverable};
pub use message::{MAX_MESSAGE_BYTES, Message, Status};
pub use rift::Stance;

use crate::log::Head;
use crate::{Batch, Claim, Command, Log, Vector};
use bond::Bond;
use feed::Feed;
pub use feed::Keys;
use feeder::Feeder;
use horizon::{Interrupted, Marks, Notice};
use rest::{Heeds, Rest};
use rift::Rift;

/// A site that returns gets its links back one by one. Pulling from the first to come up would
/// make a dozen offices fetch the same backlog from one vessel, so they wait this long for the primary's.
const PRIMARY_FIRST: Duration = Duration::from_secs(3);

/// The least time between two announcements on one link.
const ANNOUNCE_EVERY: Duration = Duration::from_millis(100);
/// A site that loses the primary is announced to by every peer, and a hundred would leave it no time for anything else.
const MANY_PEERS: usize = 24;
const ANNOUNCE_TO_MANY_EVERY: Duration = Duration::from_secs(1);

/// How long a primary that has started cold waits for absent peers, which may have a longer commit log.
const ADOPTION_WAIT: Duration = Duration::from_secs(6);

/// How long it waits for a peer that had a longer one to come back. A peer opens its links again when it hears of a takeover.
const RETURN_WAIT: Duration = Duration::from_secs(20);

/// A primary that commits nothing for this long, though there is work, may have a full or hung disk.
const STALLED_AFTER: Duration = Duration::from_secs(10);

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
    endorser: Option<SigningKey>,
    /// As it was when this first spoke.
    footing: Option<Footing>,
    /// It has let a message pass while it was silent, so its links are of no use even if the cause of that goes.
    has_ignored: bool,
    started: Duration,
    peers: BTreeMap<SiteId, Peer>,
    refusals: BTreeMap<SiteId, impasse::Refusal>,
    /// Of a later primary than the site knew of.
    proof: Option<Claim>,
    diverged: BTreeSet<SiteId>,
    primary_lags: bool,
    /// The CSN at which entries have been waiting to be committed, and since when.
    waiting: Option<(Csn, Duration)>,
    /// When each peer was last known to have more than this site, as a primary that has yet to commit.
    ahead: BTreeMap<SiteId, Duration>,
    horizon: Horizon,
    marks: Marks,
    interrupted: Interrupted,
    hub: Option<SiteId>,
    feeder: Feeder,
    /// What the log held when it had that head. Finding out reads a row for each origin.
    held: (Option<Head>, Vector),
}

/// How a peer's log stands to this site's.
#[derive(Clone, Debug)]
pub struct Arrears {
    /// The entries that it holds or has been sent.
    pub has: Vector,
    /// Those that it made, or has said that it holds. The rest may never have arrived.
    pub confirmed: Vector,
    /// How many it has announced that are not here.
    pub to_receive: u64,
    /// It is the primary site, and is committing.
    pub is_committing: bool,
}

/// All that a link takes to be fixed: who is the primary, who is a member, and that logs only grow.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Footing {
    regime: Regime,
    adoptions: u64,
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
    /// It is due a status. It may have sent what we had already, as it does after a bundle has come another way.
    is_behind_on_us: bool,
    rift: Option<Rift>,
    /// The latest tenure that it has been given proof of.
    shown: Option<Tenure>,
    /// It has said that it refuses what this site sends, and has been told the same.
    has_complained: bool,
    knows_complaint: bool,
    /// Its batches are being ignored.
    is_paused: bool,
    /// Our CSN, and since when it has been that.
    resting: (Csn, Duration),
    /// When it was last told our digest.
    audited: Option<Duration>,
    /// Its status was ahead of this site's log, so the two have yet to be compared.
    was_ahead: bool,
    notice: Notice,
    /// Since a poll found nothing for it.
    rest: Option<Rest>,
    heeds: Heeds,
    bond: Bond,
    is_one_of_many: bool,
    /// The number of its latest status, and since when that has been so.
    last_heard: (u64, Duration),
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
        let (peers, refusals, diverged) = Default::default();
        Self {
            key,
            authority: None,
            endorser: None,
            footing: None,
            has_ignored: false,
            started: now,
            peers,
            refusals,
            proof: None,
            diverged,
            primary_lags: false,
            waiting: None,
            ahead: BTreeMap::new(),
            horizon: Horizon::default(),
            marks: Marks::default(),
            interrupted: Interrupted::default(),
            hub: None,
            feeder: Feeder::default(),
            held: Default::default(),
        }
    }

    /// Like [`Self::new`], for a site whose primary may change. It needs the key that signs commits, if it has that.
    pub fn for_log(log: &Log, key: SigningKey, authority: Option<SigningKey>, now: Duration) -> Self {
        Self { authority, footing: Some(Footing::of(log)), ..Self::new(key, now) }
    }

    /// See [`Keys::endorser`].
    pub fn endorsing_with(self, endorser: Option<SigningKey>) -> Self {
        Self { endorser, ..self }
    }

    /// Whether the primary or the members have changed, or this site has closed a rift.
    pub fn is_outdated(&self, log: &Log) -> bool {
        self.footing.is_some_and(|footing| footing != Footing::of(log))
            || !log.is_adopting()
                && (self.has_ignored || self.peers.values().any(|peer| peer.has_caught_up(log)))
    }

    fn is_silent(&self, log: &Log) -> bool {
        log.is_adopting() || self.is_outdated(log)
    }

    /// The key that signs commits, if this site has it.
    pub fn authority(&self, log: &Log) -> Option<&SigningKey> {
        let is_founder = log.view.site() == log.view.genesis().primary.id;
        self.authority.as_ref().or(is_founder.then_some(&self.key))
    }

    /// What the site should execute next, besides the batches. `effort` is as for [`Command::Ingest`].
    pub fn duty(&mut self, now: Duration, log: &Log, effort: u64) -> Option<Command> {
        if self.is_silent(log) {
            None
        } else if let Some(proof) = self
            .proof
            .filter(|proof| proof.term.tenure > log.latest_tenure())
            .or_else(|| log.proof_to_resume())
        {
            Some(Command::Recognise(proof))
        } else if log.needs_tending() && !(log.has_just_handed_over() && self.may_lack_commits(log)) {
            Some(Command::Tend)
        } else if self.epoch_is_due(now, log) {
            Some(Command::OpenEpoch { effort })
        } else if log.view.has_doubts() {
            let has_heard = self.has_heard_of_itself(now, log);
            log.view
                .needs_review(&log.hindsight(log.view.site()), has_heard)
                .then_some(Command::ReviewDrafts { has_heard })
        } else {
            None
        }
    }

    /// Whether this site has all of its own entries that its peers hold, and has waited long enough for the best of them.
    /// A primary that is committing needs no peer, since its users would wait for their commits.
    pub fn has_heard_of_itself(&self, now: Duration, log: &Log) -> bool {
        let (held, primary) = (log.held(), log.view.primary());
        let has_more = |peer: &Peer| match &peer.rift {
            Some(rift) => rift.theirs.is_none() || rift.is_lost(log),
            None => {
                peer.heard.as_ref().is_some_and(|heard| !held.covers(&heard.held.of_site(log.view.site())))
            }
        };
        let is_best = |(site, peer): (&SiteId, &Peer)| {
            peer.heard.is_some() && (*site == primary || now >= peer.connected + PRIMARY_FIRST)
        };
        !self.peers.values().any(has_more) && (log.is_committing() || self.peers.iter().any(is_best))
    }

    /// Notes where the log stands, so that saves from just before a link opens count as fresh. Call it every second, or more often.
    pub fn handle_tick(&mut self, now: Duration, log: &Log) {
        self.marks.handle_tick(now, log);
    }

    /// There is a new link to `peer`, in place of any other.
    pub fn handle_connected(&mut self, now: Duration, peer: SiteId) {
        self.handle_disconnected(peer);
        let notice = self.interrupted.resume(now, peer);
        self.peers.insert(peer, Peer { connected: now, notice, ..Peer::default() });
    }

    /// The link to `peer` is lost.
    pub fn handle_disconnected(&mut self, peer: SiteId) {
        if let Some(lost) = self.peers.remove(&peer) {
            self.interrupted.keep(&self.marks, peer, lost.notice);
        }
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
        self.has_ignored |= is_silent;
        let Some(peer) = self.peers.get_mut(&site).filter(|_| !is_silent) else {
            return Ok(None);
        };
        peer.rest = None;
        match message {
            Message::Rift { stance, is_fork } => {
                let rift = peer.rift.get_or_insert_default();
                (rift.theirs, rift.is_fork) = (Some(stance), rift.is_fork || is_fork);
            }
            Message::Tenure(proof) if !proof.is_signed(log.view.genesis()) => {
                return Err(ExchangeError::Protocol);
            }
            Message::Tenure(proof) => {
                self.proof = self.proof.filter(|known| known.term > proof.term).or(Some(proof))
            }
            Message::Refused(reason) => {
                self.handle_complaint(site, reason);
                return Ok(None);
            }
            _ if peer.rift.is_some() => {}
            Message::Status(status) => {
                // All that a primary lacks is of another order, unless it has been replaced and has committed nothing since.
                let is_ahead = log.is_committing() && status.csn > log.csn();
                let is_fork = log
                    .chain_at(status.csn)
                    .map_or(is_ahead && status.term.tenure <= log.view.regime().tenure, |chain| {
                        chain != status.chain
                    });
                let is_behind = status.floor > log.csn();
                if is_fork || is_ahead || is_behind {
                    peer.rift = Some(Rift::new(is_fork, is_behind));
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
            Message::Backlog(horizon) => {
                // What is here already has come in good time.
                self.horizon.merge(&horizon.beyond(&Horizon::of(log)));
                peer.notice.known.merge(&horizon);
                if peer.notice.known.origins() > MAX_ORIGINS {
                    return Err(ExchangeError::Protocol);
                }
            }
            Message::CaughtUp(number) if number == peer.last_pulled => {
                peer.pulling =
                    peer.pulling.filter(|pull| pull.follow).map(|pull| Pull { caught_up: true, ..pull });
                peer.claims.clear();
            }
            Message::CaughtUp(_) | Message::Question(_) | Message::Answer(_) => {}
        }
        if peer.rift.is_some() {
            peer.claims.clear();
        }
        Ok(None)
    }

    /// The next message for a peer. Ask whenever its link has room, since nothing is queued here.
    pub fn poll_message(&mut self, now: Duration, log: &Log, site: SiteId) -> Option<Message> {
        if self.is_silent(log) {
            return None;
        }
        let peer = self.peers.get_mut(&site)?;
        (peer.rest, peer.heeds) = (None, Heeds::Everything);
        let message = self.next_message(now, log, site);
        if message.is_none() {
            self.let_rest(now, log, site);
        }
        message
    }

    fn next_message(&mut self, now: Duration, log: &Log, site: SiteId) -> Option<Message> {
        self.peers.get_mut(&site)?.compare_last_status(log);
        if let Some(complaint) = self.poll_complaint(log, site) {
            return Some(complaint);
        }
        let reaches_primary = self.reaches_primary(now, log);
        let hub = self.hub_in_use(now, reaches_primary, log);
        let hub = hub.filter(|hub| !reaches_primary || [*hub, log.view.primary()].contains(&site));
        if self.held.0 != Some(log.head) {
            self.held = (Some(log.head), log.held());
        }
        let (held, peers) = (&self.held.1, self.peers.len());
        debug_assert_eq!(*held, log.held());
        let is_feeder = reaches_primary && hub == Some(site);
        let is_founder = log.view.site() == log.view.genesis().primary.id;
        let keys = Keys {
            site: &self.key,
            endorser: self.endorser.as_ref(),
            authority: self.authority.as_ref().or(is_founder.then_some(&self.key)),
        };
        let agrees = |heard: &&Status| heard.tenure == Some(log.view.regime().tenure);
        let peer = self.peers.get_mut(&site)?;
        if let Some(proof) = peer.proof_to_show(log, keys) {
            return Some(Message::Tenure(proof));
        } else if let Some(rift) = peer.rift.as_mut().filter(|_| peer.told.is_some()) {
            return rift.poll_message(log, site);
        }
        peer.audit(now, log, site, &mut self.diverged);
        let quiet =
            reaches_primary && peer.heard.as_ref().filter(agrees).is_some_and(|heard| heard.reaches_primary);
        peer.update_bond(now, log, site, hub.filter(|_| !reaches_primary));
        peer.is_one_of_many = peers > MANY_PEERS;
        let is_fed_elsewhere = peer.feeder().map_or(quiet, |feeder| feeder != log.view.site());
        let is_idle = quiet && is_fed_elsewhere;
        let follow = peer.bond == Bond::Follow || is_feeder;
        if let Some(pull) = peer.pulling.as_mut().filter(|pull| pull.follow && !follow) {
            // Only another pull ends one that goes on.
            peer.last_pulled += 1;
            *pull = Pull { number: peer.last_pulled, follow, caught_up: false };
            return Some(Message::Pull { number: peer.last_pulled, follow });
        }
        let may_pull =
            peer.pulling.is_none() && peer.rift.is_none() && (is_feeder || !quiet && now >= peer.pull_at());
        let news = if may_pull { peer.news(log, held) } else { None };
        let news = news.filter(|news| follow || !news.is_empty());
        let is_claimed =
            |news: &BTreeSet<News>| self.peers.values().any(|peer| !peer.claims.is_disjoint(news));
        // Among many peers some pull is always under way, so one that is to go on must not wait for later ones.
        let is_owed_a_pull = |peer: &Peer| {
            peer.bond == Bond::Follow && peer.pulling.is_none() && peer.heard.is_some() && peer.rift.is_none()
        };
        let gives_way = || !follow && self.peers.values().any(is_owed_a_pull);
        let must_wait = news.as_ref().is_some_and(|news| is_claimed(news) || gives_way());
        let (news, peer) = (news.filter(|_| !must_wait), self.peers.get_mut(&site)?);
        if !must_wait && peer.rift.is_none() {
            peer.heeds = if is_idle { Heeds::Nothing } else { Heeds::Log };
        }

        // A pull is answered by what its sender last said that it had, so that must be current.
        let followed = peer.serving.is_some_and(|pull| pull.follow) && !is_fed_elsewhere;
        let announce_due = now >= peer.announce_at();
        let announces = announce_due && (std::mem::take(&mut peer.is_behind_on_us) || !quiet && !followed);
        if let Some(status) = peer.tell(now, (log, held), (reaches_primary, hub), news.is_some() || announces)
        {
            if status.number == 1 {
                peer.notice.handle_link_up(log, &self.marks);
            }
            return Some(Message::Status(status));
        }
        if let Some(news) = news {
            peer.last_pulled += 1;
            (peer.pulling, peer.claims) =
                (Some(Pull { number: peer.last_pulled, follow, caught_up: false }), news);
            return Some(Message::Pull { number: peer.last_pulled, follow });
        }
        if peer.serving.is_some()
            && !is_idle
            && let Some(horizon) = peer.notice.poll(&peer.feed.held, &self.horizon)
        {
            return Some(Message::Backlog(horizon));
        }
        peer.serve(log, keys, is_fed_elsewhere)
    }

    /// The entries that have come, or will, as a backlog. It has grown by the time that their batch is returned.
    pub fn horizon(&self) -> &Horizon {
        &self.horizon
    }

    fn reaches_primary(&mut self, now: Duration, log: &Log) -> bool {
        let agrees = |heard: &Status| heard.tenure == Some(log.view.regime().tenure);
        let is_sound = |peer: &Peer| peer.heard.as_ref().is_some_and(agrees) && peer.rift.is_none();
        !self.is_primary_stalled(now, log)
            && !self.primary_lags
            && self.peers.get(&log.view.primary()).is_some_and(is_sound)
    }

    /// Sites then pass their entries on to each other, as if it were away.
    fn is_primary_stalled(&mut self, now: Duration, log: &Log) -> bool {
        let waiting = self.waiting.filter(|(csn, _)| *csn == log.csn()).unwrap_or((log.csn(), now));
        self.waiting = Some(waiting).filter(|_| log.tentative_entries() > 0 && !log.is_primary());
        self.waiting.is_some_and(|(_, since)| now >= since + STALLED_AFTER)
    }

    /// Whether this is a primary that has started cold, and has adopted any longer commit log within reach.
    fn epoch_is_due(&mut self, now: Duration, log: &Log) -> bool {
        if !log.is_primary() || log.is_committing() || log.has_lost_authority() || log.awaits_inheritance() {
            return false;
        }
        let heard = |site: &SiteId| self.peers.get(site).and_then(|peer| peer.heard.as_ref());
        let all_heard =
            || log.view.members().iter().all(|m| m.id == log.view.site() || heard(&m.id).is_some());
        let has_more = |peer: &Peer| match &peer.rift {
            Some(rift) => rift.theirs.is_none() || rift.is_lost(log),
            // One that knows of another primary has yet to pass on the entry.
            None => peer.heard.as_ref().is_some_and(|heard| {
                heard.csn > log.csn()
                    || heard.tenure > Some(log.view.regime().tenure) && !log.held().covers(&heard.held)
            }),
        };
        for (site, peer) in &self.peers {
            if has_more(peer) {
                self.ahead.insert(*site, now);
            } else if peer.heard.is_some() {
                self.ahead.remove(site);
            }
        }
        self.ahead.values().all(|at| now >= *at + RETURN_WAIT)
            && (now >= self.started + ADOPTION_WAIT || all_heard())
    }

    /// A former primary that is only catching up with its handover has long ceased to answer for any bytes.
    fn may_lack_commits(&self, log: &Log) -> bool {
        let heard = self.peers.values().filter_map(|peer| Some(peer.heard.as_ref()?.csn));
        heard.max().is_none_or(|csn| csn > log.csn())
    }

    /// Whether this site has to adopt the state of some peer.
    pub fn is_giving_way(&self, log: &Log) -> bool {
        self.peers.values().any(|peer| peer.prevails(log))
    }

    /// The sites whose logs cannot be joined with this one. Only from those can a transfer be needed.
    pub fn rifts(&self) -> impl Iterator<Item = SiteId> {
        self.peers.iter().filter(|(_, peer)| peer.rift.is_some()).map(|(site, _)| *site)
    }

    /// How many peers are sent each entry as it comes.
    pub fn followers(&self, log: &Log) -> usize {
        let fed_here =
            self.peers.values().filter(|peer| peer.feeder().is_none_or(|it| it == log.view.site()));
        fed_here.filter(|peer| peer.serving.is_some_and(|pull| pull.follow)).count()
    }

    /// Whether to begin a [`crate::transfer`] from `site`. Any peer that prevails will do, but the primary's
    /// state is the latest, and a site that has it needs no second transfer.
    pub fn needs_transfer(&self, now: Duration, log: &Log, site: SiteId) -> bool {
        let (prevailing, primary) =
            (|site| self.peers.get(&site).filter(|peer| peer.prevails(log)), log.view.primary());
        let is_best = |peer: &Peer| {
            site == primary || prevailing(primary).is_none() && now >= peer.connected + PRIMARY_FIRST
        };
        prevailing(site).is_some_and(is_best) && !self.is_silent(log)
    }

    /// Has `site` told what this one holds, even if it needs no telling to go on. See [`Arrears::confirmed`].
    pub fn confirm_to(&mut self, site: SiteId) {
        self.peers.entry(site).and_modify(|peer| (peer.is_behind_on_us, peer.rest) = (true, None));
    }

    /// What the link to `site` has still to carry, once the peer has said what it holds.
    pub fn arrears(&self, log: &Log, site: SiteId) -> Option<Arrears> {
        let peer = self.peers.get(&site)?;
        let heard = peer.heard.as_ref()?;
        // Two sites that both reach the primary do not keep each other informed.
        let primary = log.view.primary();
        let is_direct = site == primary
            || log.is_primary()
            || !heard.reaches_primary
            || !self.peers.contains_key(&primary);
        is_direct.then(|| log.held()).map(|held| Arrears {
            has: peer.feed.held.clone(),
            confirmed: heard.held.heads().chain(held.of_site(site).heads()).collect(),
            to_receive: heard.held.count_beyond(&held),
            is_committing: heard.committing,
        })
    }
}

impl Footing {
    fn of(log: &Log) -> Self {
        Self { regime: log.view.regime(), adoptions: log.head.adoptions }
    }
}
