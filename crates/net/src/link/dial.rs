//! Opens links. Both ends dial, since either may be behind a NAT, and each of a site's addresses is
//! tried by its own task.
//!
//! An attempt starts with a TCP connection. That costs 60 bytes if nobody is there, where QUIC would
//! spend 1,200. If somebody is, the link goes over QUIC, or over that connection should UDP be blocked.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_model::SiteId;
use tokio::net::TcpStream;
use tokio::time::sleep;

use super::Keeper;
use super::carry::Wire;
use super::pulse::Health;
use crate::greeting::{self, Purpose, Refusal};
use crate::{socket, within};

/// Short, because the kernel resends a connection request ever more slowly and a fresh one is prompt.
pub(super) const CONNECT_LIMIT: Duration = Duration::from_secs(3);
pub(super) const GREETING_LIMIT: Duration = Duration::from_secs(8);
const SHORTEST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(120);
const LONGEST_PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(30);
/// The first [hail](super::reach) waits out any election. Each takes a handshake, so the later ones grow rare.
const HAIL_AFTER: Duration = Duration::from_secs(10);
const LONGEST_PAUSE_AFTER_HAIL: Duration = Duration::from_secs(600);

pub(super) async fn keep_dialling(keeper: Arc<Keeper>, site: SiteId, address: String) {
    let mut beat = keeper.beat.subscribe();
    let mut last_attempt: Option<Instant> = None;
    let mut refused_since: Option<Instant> = None;
    let mut last_hail: Option<Instant> = None;
    let mut short_lives_at_hail = 0;
    let mut last_complaint = String::new();
    loop {
        loop {
            match keeper.pause_between_attempts(site, refused_since) {
                None => refused_since = None,
                Some(pause) if last_attempt.is_none_or(|at| at.elapsed() >= pause) => break,
                Some(_) => {}
            }
            let _ = beat.changed().await;
        }
        let started = *last_attempt.insert(Instant::now());
        let Ok(tcp) = socket::connect(&address, CONNECT_LIMIT).await else {
            refused_since = None;
            keeper.note_unreached(site, &address);
            continue;
        };
        // At most: the first request may have been lost.
        let round_trip = started.elapsed().min(Duration::from_millis(700));
        let Some(tcp) = keeper.unless_spared(site, &address, tcp, round_trip).await else { continue };
        if keeper.gateway_was_elsewhere(site, &address) {
            // A handshake costs kilobytes, so give the likelier node time to finish its own.
            sleep(2 * round_trip).await;
        }
        if let Err(error) = open(&keeper, site, &address, tcp, round_trip).await {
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

async fn open(
    keeper: &Arc<Keeper>,
    site: SiteId,
    address: &str,
    tcp: TcpStream,
    round_trip: Duration,
) -> io::Result<()> {
    // A greeting makes the other end give up the link that it has, which may have recovered meanwhile.
    let needed = || keeper.pause_between_attempts(site, None).is_some();
    if !needed() {
        return Ok(());
    }
    // QUIC gets a start that lets it lose two packets. Where it failed last time, it must keep up.
    let blocked = keeper.udp.is_none() || keeper.peers.lock().entry(site).or_default().udp_blocked;
    let lead = if blocked { Duration::ZERO } else { 2 * round_trip + Duration::from_millis(500) };
    let to = tcp.peer_addr()?;
    let quic = async {
        match keeper.udp.as_ref()?.connect(to, site, round_trip).await {
            Err(error) if !error.get_ref().is_some_and(|cause| cause.is::<Refusal>()) => None,
            answer => Some(answer),
        }
    };
    let fallback = async {
        sleep(lead).await;
        socket::tune_for_link(&tcp)?;
        let stream =
            within(GREETING_LIMIT, greeting::secure(keeper.identity.client.clone(), site, tcp)).await?;
        // A node that was only slow to answer has now seen both.
        sleep(lead + round_trip / 4).await;
        io::Result::Ok(stream)
    };
    let wire = tokio::select! {
        Some(path) = quic => match path? {
            path if needed() => within(GREETING_LIMIT, path.open()).await?,
            _ => return Ok(()),
        },
        stream = fallback => match stream? {
            mut stream if needed() => {
                greeting::greet(&mut stream, Purpose::Link).await?;
                within(GREETING_LIMIT, greeting::welcome(&mut stream)).await?;
                Wire::from(stream)
            }
            _ => return Ok(()),
        },
    };
    if wire.path.is_none() && !blocked {
        tracing::warn!(%site, address, "UDP does not get through, so the link uses TCP, which is slower");
    }
    keeper.peers.lock().entry(site).and_modify(|peer| {
        (peer.gateway_address, peer.udp_blocked) = (Some(address.to_owned()), wire.path.is_none());
    });
    keeper.clone().adopt(site, keeper.identity.me.site, wire)
}

impl Keeper {
    /// How often to try `site`, or `None` if its link is well.
    ///
    /// Every attempt is paid for, and a vessel behind a NAT never answers one. So the site that is cut
    /// off does the frequent dialling, which is free while its link is down, and the others lose interest.
    fn pause_between_attempts(&self, site: SiteId, refused_since: Option<Instant>) -> Option<Duration> {
        let peers = self.peers.lock();
        let peer = peers.get(&site).filter(|peer| peer.health() != Health::Well)?;
        let alone = peers.values().all(|peer| peer.health() != Health::Well);
        let for_absence = match peer.spared {
            _ if alone || peer.vital => Duration::ZERO,
            true if self.thrift.lock().wants_more() => Duration::ZERO,
            true => LONGEST_PAUSE,
            false => peer.last_well.elapsed() / 30,
        };
        let for_refusals = refused_since.map_or(Duration::ZERO, |since| since.elapsed() / 4);
        let for_trouble =
            for_refusals.max(SHORTEST_PAUSE * peer.short_lives).min(LONGEST_PAUSE_AFTER_REFUSAL);
        Some(for_absence.max(for_trouble).clamp(SHORTEST_PAUSE, LONGEST_PAUSE))
    }

    pub(super) fn gateway_was_elsewhere(&self, site: SiteId, address: &str) -> bool {
        let peers = self.peers.lock();
        peers.get(&site).and_then(|peer| peer.gateway_address.as_deref()).is_some_and(|last| last != address)
    }
}
