//! What a gateway knows of one other site: its link, how the earlier ones ended, and why there is none.
//!
//! A site is in [`Trouble`] unless its link moves bytes or it needs none. A handshake does not end a stall: if a link
//! stalls at noon and is reopened twice in vain, the site has been in trouble since noon.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use hawser_model::SiteId;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use super::carry::{Carrier, Frame};
use super::choice::Choice;
use super::pace::Pace;
use super::pulse::Health;
use super::stall::Flow;

/// A link that ends sooner than this was probably closed for a reason that will recur.
const SHORT_LIFE: Duration = Duration::from_secs(3);
/// One that lasts this long, and this many round trips, has shown that its transport works.
const LONG_LIFE: (Duration, u32) = (Duration::from_secs(60), 30);

/// Why no bytes move between this site and another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trouble {
    /// In words.
    pub reason: String,
    /// For how many seconds this gateway has seen none move.
    pub seconds: u64,
}

/// What one link has carried since it opened.
#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    /// Tells it from an earlier link to the same site.
    pub opened: Instant,
    /// Of messages, without headers or repeats.
    pub sent_bytes: u64,
    /// Likewise.
    pub received_bytes: u64,
    /// For how long something has been waiting for it.
    pub backed_up: Duration,
    /// At present.
    pub round_trip: Duration,
    /// No answer is overdue.
    pub is_well: bool,
}

pub(super) struct PeerState {
    pub(super) link: Option<Held>,
    /// What was known of the path when a link was last well.
    pub(super) pace: Option<Pace>,
    pub(super) round_trip: Duration,
    /// It was last reached with a knock, and neither end needed a link.
    pub(super) spared: bool,
    /// When that was first so, since it last had a link, was needless or could not be reached.
    pub(super) knocked_at: Option<Instant>,
    /// Since when it has been in touch by another way. See [`super::Links::set_needless`].
    pub(super) needless_since: Option<Instant>,
    pub(super) choice: Choice,
    pub(super) last_well: Instant,
    pub(super) short_lives: u32,
    pub(super) gateway_address: Option<String>,
    pub(super) vital: bool,
    /// How long a link that is well is kept against a new one.
    pub(super) turn: Duration,
    /// How the last attempt at each address failed, since a link was last well.
    pub(super) failures: BTreeMap<String, String>,
    stalled_since: Option<Instant>,
    /// See [`Self::carried`].
    carried_earlier: (u64, u64),
}

pub(super) struct Held {
    pub(super) carrier: Arc<Carrier>,
    pub(super) dialler: SiteId,
    pub(super) since: Instant,
    pub(super) closed: CancellationToken,
    /// The share of the cap that the peer has been told.
    pub(super) allowed: Option<u64>,
    /// The cap that it is a share of.
    pub(super) cap: Option<NonZeroU64>,
    /// How many bytes had been received when the cap was last shared out.
    pub(super) counted: u64,
}

impl Default for PeerState {
    fn default() -> Self {
        Self {
            link: None,
            pace: None,
            round_trip: Duration::ZERO,
            spared: false,
            knocked_at: None,
            needless_since: None,
            choice: Choice::default(),
            last_well: Instant::now(),
            short_lives: 0,
            gateway_address: None,
            vital: false,
            turn: Duration::ZERO,
            failures: BTreeMap::new(),
            stalled_since: None,
            carried_earlier: (0, 0),
        }
    }
}

impl Held {
    pub(super) fn allow(&mut self, share: u64) {
        if NonZeroU64::new(share).is_some_and(|share| self.carrier.signal(Frame::Allowance(share))) {
            self.allowed = Some(share);
        }
    }

    /// Lets the peer have all of a new cap, until that is next shared out.
    pub(super) fn follow_cap(&mut self, cap: Option<NonZeroU64>) {
        if self.cap != cap && self.carrier.signal(Frame::Allowance(cap.unwrap_or(NonZeroU64::MAX))) {
            (self.cap, self.allowed) = (cap, cap.map(NonZeroU64::get));
        }
    }

    /// On a long path, a few round trips count as no more than `age`.
    pub(super) fn is_younger_than(&self, age: Duration) -> bool {
        self.since.elapsed() < age.max(3 * self.carrier.round_trip())
    }

    pub(super) fn may_yet_be_refused(&self) -> bool {
        self.is_younger_than(SHORT_LIFE)
    }

    pub(super) fn traffic(&self) -> Traffic {
        Traffic {
            opened: self.since,
            sent_bytes: self.carrier.sent.load(Relaxed),
            received_bytes: self.carrier.received.load(Relaxed),
            backed_up: self.carrier.backlog.lock().total(),
            round_trip: self.carrier.round_trip(),
            is_well: self.carrier.health() == Health::Well,
        }
    }

    pub(super) fn is_quic(&self) -> bool {
        self.carrier.path.is_some()
    }
}

impl PeerState {
    pub(super) fn health(&self) -> Health {
        self.link.as_ref().map_or(Health::Dead, |held| held.carrier.health())
    }

    /// The IP bytes that all its links have sent and received. TCP does not tell, so there they are reckoned.
    pub(super) fn carried(&self) -> (u64, u64) {
        let reckoned = |bytes: &AtomicU64| (bytes.load(Relaxed) as f64 * super::cap::WIRE_COST) as u64;
        let (sent, received) =
            self.link.as_ref().map_or((0, 0), |Held { carrier, .. }| match &carrier.path {
                Some(path) => path.carried(),
                None => (reckoned(&carrier.sent), reckoned(&carrier.received)),
            });
        (self.carried_earlier.0 + sent, self.carried_earlier.1 + received)
    }

    /// Takes note of a link that is well.
    pub(super) fn observe(&mut self, now: Instant) {
        let Some(held) = self.link.as_ref().filter(|held| held.carrier.health() == Health::Well) else {
            return;
        };
        (self.last_well, self.round_trip) = (now, held.carrier.round_trip());
        held.carrier.pulse(|pulse| pulse.vital = self.vital);
        self.pace = held.carrier.path.as_ref().map(|path| path.governor.pace());
        self.failures.clear();
        self.stalled_since.take_if(|_| held.carrier.flow(now) == Flow::Moving);
        if now - held.since >= LONG_LIFE.0.max(LONG_LIFE.1 * self.round_trip) {
            self.choice.proved(held.is_quic());
        }
    }

    /// Closes the link, and holds it against its transport if it had failed.
    pub(super) fn close_link(&mut self) -> Option<Held> {
        self.carried_earlier = self.carried();
        let (now, held) = (Instant::now(), self.link.take()?);
        let is_stalled = held.carrier.flow(now) == Flow::Stalled;
        // Over TCP, the end whose bytes are stuck still hears the other, and sees only that it hangs up.
        let may_be_stuck = !held.is_quic() && !held.may_yet_be_refused();
        // A bare handshake has a pulse too, and the other end's next link may replace it before it counts as stalled.
        let was_mute = !held.carrier.has_received() && !held.may_yet_be_refused();
        if is_stalled || may_be_stuck || was_mute || held.carrier.health() != Health::Well {
            self.choice.failed(held.is_quic());
            if is_stalled || held.is_quic() && self.choice.distrusts_quic() {
                self.stalled_since.get_or_insert(now);
            }
        }
        held.closed.cancel();
        Some(held)
    }

    pub(super) fn gateway_was_elsewhere(&self, address: &str) -> bool {
        self.gateway_address.as_deref().is_some_and(|last| last != address)
    }

    /// Nothing took a connection at `address`.
    pub(super) fn note_unreached(&mut self, address: &str) {
        if !self.gateway_was_elsewhere(address) {
            (self.spared, self.knocked_at) = (false, None);
            self.choice.unreached();
        }
    }

    pub(super) fn trouble(&self) -> Option<Trouble> {
        let reason = if self.health() < Health::Dead
            || self.stalled_since.is_some() && self.failures.is_empty()
        {
            self.stalled_since?;
            "the link stalled, since too few of its UDP packets got through, and is being reopened".to_owned()
        } else if self.short_lives > 1
            && self.gateway_address.iter().all(|at| !self.failures.contains_key(at))
        {
            "links to it open, and are closed at once".to_owned()
        } else if self.failures.is_empty() {
            "it has not answered yet".to_owned()
        } else {
            Vec::from_iter(self.failures.iter().map(|(address, why)| format!("{address}: {why}"))).join(", ")
        };
        Some(Trouble { reason, seconds: self.stalled_since.unwrap_or(self.last_well).elapsed().as_secs() })
    }
}
