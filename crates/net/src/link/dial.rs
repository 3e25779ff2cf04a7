//! Opens links. Both ends dial, since either may be behind a NAT, and each of a site's addresses is
//! tried by its own task.
//!
//! An attempt starts with a TCP connection. That costs 60 bytes if nobody is there, where QUIC would
//! spend 1,200. If somebody is, the link goes over QUIC, or over that connection should UDP be blocked
//! or [have failed](super::choice). A site that would otherwise be cut off also tries QUIC alone, now and then.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use hawser_model::SiteId;
use tokio::sync::watch;
use tokio::time::sleep;

use super::Keeper;
use super::carry::Wire;
use super::choice::Preference;
use super::peer::PeerState;
use super::pulse::Health;
use crate::greeting::{self, Purpose, Refusal};
use crate::socket::{self, Connected, Dial};
use crate::{LONGEST_ROUND_TRIP, within};

/// Short, because the kernel resends a connection request ever more slowly and a fresh one is prompt.
pub(super) const CONNECT_LIMIT: Duration = Duration::from_secs(3);
/// Of so many attempts that nobody answers, one waits for the longest round trip. That takes twice the packets.
const PATIENT_ONE_IN: u32 = 4;
/// Where a wait only saves bytes, a connection that took longer than this is taken to have lost its first request.
const LIKELY_ROUND_TRIP: Duration = Duration::from_millis(700);
const SHORTEST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(120);
const LONGEST_PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(30);
/// The first [hail](super::reach) waits out any election. Each takes a handshake, so the later ones grow rare.
const HAIL_AFTER: Duration = Duration::from_secs(10);
const LONGEST_PAUSE_AFTER_HAIL: Duration = Duration::from_secs(600);
/// QUIC alone is tried when TCP has had no answer for this long, and then ever more rarely.
const UDP_ALONE_AFTER: Duration = Duration::from_secs(15);
const LONGEST_PAUSE_AFTER_UDP_ALONE: Duration = Duration::from_secs(600);

pub(super) async fn keep_dialling(keeper: Arc<Keeper>, site: SiteId, address: String) {
    let is_silent = watch::Sender::new(false);
    tokio::join!(
        replace_lost_links(keeper.clone(), site, address.clone(), &is_silent),
        try_udp_alone(&keeper, site, &address, is_silent.subscribe()),
        retry_quic(&keeper, site, &address)
    );
}

/// Says in `is_silent` whether a link is wanted, and TCP gets no answer.
async fn replace_lost_links(
    keeper: Arc<Keeper>,
    site: SiteId,
    address: String,
    is_silent: &watch::Sender<bool>,
) {
    let mut beat = keeper.beat.subscribe();
    let mut last_attempt: Option<Instant> = None;
    let mut refused_since: Option<Instant> = None;
    let mut last_hail: Option<Instant> = None;
    let mut short_lives_at_hail = 0;
    let mut last_complaint = String::new();
    let mut unanswered = 0;
    let report_silence =
        |unanswered: u32| is_silent.send_if_modified(|it| std::mem::replace(it, unanswered > 0) != *it);
    loop {
        let pause = loop {
            match keeper.pause_between_attempts(site, refused_since) {
                None => (refused_since, unanswered) = (None, 0),
                Some(pause) if last_attempt.is_none_or(|at| at.elapsed() >= pause) => break pause,
                Some(_) => {}
            }
            report_silence(unanswered);
            let _ = beat.changed().await;
        };
        let started = *last_attempt.insert(Instant::now());
        let mut dial = keeper.prompt_dial(site);
        if unanswered % PATIENT_ONE_IN == 1 {
            dial = Dial { limit: LONGEST_ROUND_TRIP, afresh_every: pause.max(CONNECT_LIMIT), ..dial };
        }
        let is_answered = AtomicBool::new(false);
        let attempt = |connected| {
            is_answered.store(true, Relaxed);
            open(&keeper, site, &address, connected)
        };
        let outcome = keeper.names.reach(&address, dial, attempt).await;
        unanswered = if is_answered.into_inner() { 0 } else { unanswered + 1 };
        report_silence(unanswered);
        keeper.with_peer(site, |peer| match &outcome {
            Ok(()) => peer.failures.remove(&address),
            Err(error) => peer.failures.insert(address.clone(), explain(error, unanswered == 0)),
        });
        if unanswered > 0 {
            refused_since = None;
            keeper.with_peer(site, |peer| peer.note_unreached(&address));
        } else if let Err(error) = outcome {
            if error.kind() == io::ErrorKind::InvalidData && error.to_string() != last_complaint {
                tracing::warn!(%site, address, %error, "cannot link to a site");
                last_complaint = error.to_string();
            }
            refused_since =
                refused_since.or(Some(started)).filter(|_| error.kind() != io::ErrorKind::TimedOut);
            let refused_for = refused_since.map_or(Duration::ZERO, |since| since.elapsed());
            let pause = (refused_for / 3).min(LONGEST_PAUSE_AFTER_HAIL);
            if refused_for >= HAIL_AFTER && last_hail.is_none_or(|at| at.elapsed() >= pause) {
                last_hail = Some(Instant::now());
                let _ = keeper.hail(site, &address).await;
            }
        } else {
            // A link that is refused opens, and closes at once. Ask why, ever more rarely.
            let short_lives = keeper.peers.lock().get(&site).map_or(0, |peer| peer.short_lives);
            short_lives_at_hail = short_lives_at_hail.min(short_lives);
            if short_lives > 2 * short_lives_at_hail + 1 {
                short_lives_at_hail = short_lives;
                let _ = keeper.hail(site, &address).await;
            }
        }
    }
}

/// In words that stay the same from one attempt to the next.
fn explain(error: &io::Error, was_connected: bool) -> String {
    match error.kind() {
        io::ErrorKind::TimedOut if was_connected => "it takes a connection, and then says nothing".to_owned(),
        io::ErrorKind::ConnectionRefused => "connection refused, so no node listens there".to_owned(),
        io::ErrorKind::HostUnreachable | io::ErrorKind::NetworkUnreachable => "no route to it".to_owned(),
        _ => error.to_string(),
    }
}

async fn open(keeper: &Arc<Keeper>, site: SiteId, address: &str, connected: Connected) -> io::Result<()> {
    let Some(connected) = keeper.unless_spared(site, connected).await? else { return Ok(()) };
    let (limit, Connected { tcp, round_trip: at_most }) = (connected.greeting_limit(), connected);
    let likely = at_most.min(LIKELY_ROUND_TRIP);
    if keeper.with_peer(site, |peer| peer.gateway_was_elsewhere(address)) {
        // A handshake costs kilobytes, so give the likelier node time to finish its own.
        sleep(2 * likely).await;
    }
    // A greeting makes the other end give up the link that it has, which may have recovered meanwhile.
    let needed = || keeper.pause_between_attempts(site, None).is_some();
    if !needed() {
        return Ok(());
    }
    let preference = keeper.with_peer(site, |peer| peer.choice.preference(Instant::now()));
    let udp = keeper.udp.get().filter(|_| preference != Preference::Tcp);
    // A start that lets QUIC lose two packets.
    let has_lead = udp.is_some() && preference == Preference::Quic;
    let lead =
        |round_trip| if has_lead { 2 * round_trip + Duration::from_millis(500) } else { Duration::ZERO };
    let to = tcp.peer_addr()?;
    let quic = async {
        match udp?.connect(to, site, likely).await {
            Err(error) if !error.get_ref().is_some_and(|cause| cause.is::<Refusal>()) => None,
            answer => Some(answer),
        }
    };
    let fallback = async {
        sleep(lead(likely)).await;
        socket::tune_for_link(&tcp)?;
        let began = Instant::now();
        let stream = within(limit, greeting::secure(keeper.identity.client.clone(), site, tcp)).await;
        if stream.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut) {
            keeper.with_peer(site, |peer| peer.choice.met_silence());
        }
        let (stream, round_trip) = (stream?, at_most.min(began.elapsed()));
        // A node that was only slow to answer has now seen both.
        sleep(lead(round_trip) + round_trip / 4).await;
        io::Result::Ok(stream)
    };
    let wire = tokio::select! {
        Some(path) = quic => match path? {
            path if needed() => within(limit, path.open()).await?,
            _ => return Ok(()),
        },
        stream = fallback => match stream? {
            mut stream if needed() => {
                let began = Instant::now();
                greeting::greet(&mut stream, Purpose::Link).await?;
                within(limit, greeting::welcome(&mut stream)).await?;
                Wire::over_tcp(stream, began.elapsed())
            }
            _ => return Ok(()),
        },
    };
    if preference == Preference::Tcp {
        tracing::warn!(%site, address, "links over UDP keep stalling, so this one uses TCP, which is slower");
    } else if wire.path.is_none() && has_lead {
        tracing::warn!(%site, address, "UDP does not get through, so the link uses TCP, which is slower");
    }
    keeper.adopt_dialled(site, address, wire)
}

/// For a network that passes UDP and not TCP. Each attempt costs three large packets, so it is only for a link
/// to the primary, or for a site that has no other.
async fn try_udp_alone(
    keeper: &Arc<Keeper>,
    site: SiteId,
    address: &str,
    mut is_silent: watch::Receiver<bool>,
) {
    let Some(udp) = keeper.udp.get() else { return };
    let is_needed = || {
        let peers = keeper.peers.lock();
        let is_lacking = peers.get(&site).is_some_and(|peer| peer.vital && peer.health() != Health::Well);
        is_lacking || peers.values().all(|peer| peer.health() != Health::Well)
    };
    let attempt = async |at| {
        let path = within(CONNECT_LIMIT, udp.connect(at, site, LIKELY_ROUND_TRIP)).await.ok()?;
        within(CONNECT_LIMIT, is_needed().then_some(path)?.open()).await.ok()
    };
    let mut pause = UDP_ALONE_AFTER;
    while is_silent.wait_for(|it| *it).await.is_ok() {
        if tokio::time::timeout(pause, is_silent.wait_for(|it| !*it)).await.is_ok() {
            pause = UDP_ALONE_AFTER;
            continue;
        }
        for at in BTreeSet::from_iter(keeper.names.candidates(address)) {
            if !is_needed() {
                break;
            }
            pause = LONGEST_PAUSE_AFTER_UDP_ALONE.min(pause + pause / 2);
            if attempt(at).await.is_some_and(|wire| keeper.adopt_dialled(site, address, wire).is_ok()) {
                tracing::warn!(%site, address, "TCP does not get through, so links are slow to open");
            }
        }
    }
}

/// Now and then puts a link over QUIC in the place of one over TCP, which is left alone if the handshake fails.
async fn retry_quic(keeper: &Arc<Keeper>, site: SiteId, address: &str) {
    let Some(udp) = keeper.udp.get() else { return };
    let takes_turn = |peer: &mut PeerState| {
        let is_ours = peer.link.as_ref().is_some_and(|held| !held.is_quic() && held.dialler != site);
        let is_due =
            is_ours && !peer.gateway_was_elsewhere(address) && peer.choice.is_quic_due(Instant::now());
        is_due.then(|| peer.choice.postpone_quic(Instant::now())).is_some()
    };
    let handshake = |connected: Connected| {
        within(connected.greeting_limit(), async move {
            udp.connect(connected.tcp.peer_addr()?, site, connected.round_trip).await?.open().await
        })
    };
    loop {
        sleep(CONNECT_LIMIT).await;
        if keeper.with_peer(site, takes_turn)
            && let Ok(wire) = keeper.names.reach(address, keeper.prompt_dial(site), handshake).await
            && keeper.adopt_dialled(site, address, wire).is_ok()
        {
            tracing::info!(%site, address, "the link tries UDP again");
        }
    }
}

impl Keeper {
    fn with_peer<T>(&self, site: SiteId, work: impl FnOnce(&mut PeerState) -> T) -> T {
        work(self.peers.lock().entry(site).or_default())
    }

    /// How to connect to `site`, if the path is as it was.
    pub(super) fn prompt_dial(&self, site: SiteId) -> Dial {
        self.with_peer(site, |peer| Dial {
            limit: (2 * peer.round_trip).clamp(CONNECT_LIMIT, LONGEST_ROUND_TRIP),
            afresh_every: CONNECT_LIMIT,
            small_segments: peer.choice.needs_small_segments(),
        })
    }

    fn adopt_dialled(self: &Arc<Self>, site: SiteId, address: &str, wire: Wire) -> io::Result<()> {
        self.with_peer(site, |peer| {
            peer.gateway_address = Some(address.to_owned());
            peer.choice.dialled(Instant::now(), wire.path.is_some());
        });
        self.clone().adopt(site, self.identity.me.site, wire)
    }

    /// How often to try `site`, or `None` if its link is well or needless.
    ///
    /// Every attempt is paid for, and a vessel behind a NAT never answers one. So the site that is cut
    /// off does the frequent dialling, which is free while its link is down, and the others lose interest.
    fn pause_between_attempts(&self, site: SiteId, refused_since: Option<Instant>) -> Option<Duration> {
        let peers = self.peers.lock();
        let peer =
            peers.get(&site).filter(|peer| peer.health() != Health::Well && peer.needless_since.is_none())?;
        let alone = peers.values().all(|peer| peer.health() != Health::Well);
        let for_absence = match peer.spared {
            _ if alone || peer.vital => Duration::ZERO,
            true if self.thrift.lock().wants_more() => Duration::ZERO,
            true if peer.knocked_at.is_some_and(|at| self.thrift.lock().is_overdue(at)) => Duration::ZERO,
            true => LONGEST_PAUSE,
            false => peer.last_well.elapsed() / 30,
        };
        let for_refusals = refused_since.map_or(Duration::ZERO, |since| since.elapsed() / 4);
        let for_trouble =
            for_refusals.max(SHORTEST_PAUSE * peer.short_lives).min(LONGEST_PAUSE_AFTER_REFUSAL);
        Some(for_absence.max(for_trouble).clamp(SHORTEST_PAUSE, LONGEST_PAUSE))
    }
}
