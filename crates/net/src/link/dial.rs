//! Opens links. Both ends dial, since either may be behind a NAT, and each of a site's addresses is
//! tried by its own task.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_model::SiteId;
use tokio::net::TcpStream;

use super::Keeper;
use super::carry::Half;
use super::pulse::Health;
use crate::greeting::{self, Purpose};
use crate::{socket, within};

/// Short, because the kernel resends a connection request ever more slowly and a fresh one is prompt.
const CONNECT_LIMIT: Duration = Duration::from_secs(3);
const GREETING_LIMIT: Duration = Duration::from_secs(8);
const SHORTEST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(120);
const LONGEST_PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(30);

pub(super) async fn keep_dialling(keeper: Arc<Keeper>, site: SiteId, address: String) {
    let mut beat = keeper.beat.subscribe();
    let mut last_attempt: Option<Instant> = None;
    let mut refused_since: Option<Instant> = None;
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
        let connect = || socket::connect(&address, CONNECT_LIMIT);
        let Ok(sockets) = tokio::try_join!(connect(), connect()) else {
            refused_since = None;
            continue;
        };
        if keeper.gateway_was_elsewhere(site, &address) {
            // A handshake costs kilobytes, so give the likelier node time to finish its own.
            tokio::time::sleep(3 * started.elapsed().min(Duration::from_millis(700))).await;
        }
        if let Err(error) = within(GREETING_LIMIT, open(&keeper, site, &address, sockets)).await {
            if error.kind() == io::ErrorKind::InvalidData && error.to_string() != last_complaint {
                tracing::warn!(%site, address, %error, "cannot link to a site");
                last_complaint = error.to_string();
            }
            refused_since =
                refused_since.or(Some(started)).filter(|_| error.kind() != io::ErrorKind::TimedOut);
        }
    }
}

async fn open(
    keeper: &Arc<Keeper>,
    site: SiteId,
    address: &str,
    (urgent, bulk): (TcpStream, TcpStream),
) -> io::Result<()> {
    let needed = || keeper.pause_between_attempts(site, None).is_some();
    if !needed() {
        return Ok(());
    }
    let secure = async |tcp: TcpStream| {
        socket::tune_for_link(&tcp)?;
        greeting::secure(keeper.identity.client.clone(), site, tcp).await
    };
    let (mut urgent, mut bulk) = tokio::try_join!(secure(urgent), secure(bulk))?;
    // The greeting makes the other end give up the link that it has, which may have recovered by now.
    if !needed() {
        return Ok(());
    }
    let id = rand::random();
    greeting::greet(&mut urgent, Purpose::Link { id, half: Half::Urgent }).await?;
    greeting::greet(&mut bulk, Purpose::Link { id, half: Half::Bulk }).await?;
    greeting::welcome(&mut urgent).await?;
    keeper.peers.lock().entry(site).or_default().gateway_address = Some(address.to_owned());
    keeper.clone().adopt(site, keeper.identity.me.site, [urgent, bulk]);
    Ok(())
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
        let for_absence = if alone || peer.vital { Duration::ZERO } else { peer.last_well.elapsed() / 30 };
        let for_refusals = refused_since.map_or(Duration::ZERO, |since| since.elapsed() / 4);
        let for_trouble =
            for_refusals.max(SHORTEST_PAUSE * peer.short_lives).min(LONGEST_PAUSE_AFTER_REFUSAL);
        Some(for_absence.max(for_trouble).clamp(SHORTEST_PAUSE, LONGEST_PAUSE))
    }

    fn gateway_was_elsewhere(&self, site: SiteId, address: &str) -> bool {
        let peers = self.peers.lock();
        peers.get(&site).and_then(|peer| peer.gateway_address.as_deref()).is_some_and(|last| last != address)
    }
}
