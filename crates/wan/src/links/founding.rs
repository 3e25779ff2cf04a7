//! Keeps two sets of nodes from both speaking for one site.
//!
//! Each end of a link first says which life of its site it is, and the latest of the other's that it knows.
//! An earlier life is traded nothing. Told of the later one, it closes its links, takes no more changes,
//! and [delivers](crate::links::delivery) what it has saved.

use std::time::{Duration, Instant};

use ed25519_dalek::SigningKey;
use hawser_model::{Added, FleetChange, Founding, Level, Release, SignedFounding, SiteId, codec};
use hawser_net::{Lane, LinkClosed};
use hawser_replica::Command;
use hawser_site::Site;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::LinkError;
use crate::links::twins::Twins;

/// How long a link that is refused stays open, so that the other end hears why.
const LINGER: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Every release must be able to read it, so it never changes again.
#[derive(Serialize, Deserialize)]
struct Introduction {
    mine: Founding,
    yours: Option<SignedFounding>,
    cold_start: u64,
    /// No longer written.
    #[serde(with = "Added::<5102>")]
    protocol: u32,
    #[serde(with = "Added::<5105>")]
    release: Option<Release>,
}

/// What the other end of a link has said that it is, once that has been accepted.
#[derive(Clone)]
pub(crate) struct Said(watch::Receiver<Option<Founding>>);

impl Said {
    pub(crate) fn channel() -> (watch::Sender<Option<Founding>>, Self) {
        let (sender, receiver) = watch::channel(None);
        (sender, Self(receiver))
    }

    pub(crate) async fn accepted(&mut self) -> Result<(), LinkClosed> {
        self.0.wait_for(Option::is_some).await.map(drop).map_err(|_| LinkClosed)
    }

    /// Returns once entries may be traded with `peer`. A site that has had only one life need not say so.
    pub(crate) async fn check(&mut self, site: &Site, peer: SiteId) -> Result<(), LinkError> {
        let Some(known) = site.view().tree().founding_of(peer) else { return Ok(()) };
        let said = self.0.wait_for(Option::is_some).await.map(|said| *said).map_err(|_| LinkClosed)?;
        // It may have grown since it spoke.
        if said.map(|said| said.grown(1)) < Some(known.founding) {
            Err(LinkError::Superseded)
        } else {
            Ok(())
        }
    }
}

/// The first message each way on the control lane. Returns which life the other end is, and the level of their messages.
pub(crate) async fn introduce(
    site: &Site,
    twins: &Twins,
    peer: SiteId,
    lane: &mut Lane,
) -> Result<(Founding, Level), LinkError> {
    let our_release = {
        let rows = site.view();
        Release { highest: rows.tree().known_level(), ..Release::THIS.at(rows.tree().level()) }
    };
    let known = || site.view().tree().founding_of(peer);
    let ours = Introduction {
        mine: site.log().founding(),
        yours: known(),
        cold_start: site.view().cold_start(),
        protocol: 0,
        release: Some(our_release),
    };
    lane.tx.send(codec::encode(&ours).into()).await?;
    let Introduction { mine: theirs, yours, cold_start, release, .. } =
        codec::decode(&lane.rx.recv().await?)?;
    let their_release = release.ok_or(LinkError::OtherRelease)?;
    let Some(level) = our_release.agree(their_release) else {
        tokio::time::sleep(LINGER).await;
        let is_later = their_release.lowest > our_release.highest;
        return Err(if is_later {
            LinkError::UnknownLevel(their_release.lowest)
        } else {
            LinkError::OtherRelease
        });
    };
    if let Some(later) = yours.filter(|yours| yours.founding > site.log().founding()) {
        record(site, later).await?;
    }
    if known().is_some_and(|known| theirs < known.founding) {
        tokio::time::sleep(LINGER).await;
        return Err(LinkError::Superseded);
    }
    twins.note(Instant::now(), peer, cold_start);
    Ok((theirs, level))
}

/// Tells the fleet which life this is, if it does not know. Returns false if it has a later one.
pub(crate) async fn announce(site: &Site, key: &SigningKey) -> bool {
    let (fleet, known) = {
        let rows = site.view();
        let view = rows.tree();
        (view.genesis().fleet, view.founding_of(view.site()).map(|known| known.founding).unwrap_or_default())
    };
    let ours = site.log().founding();
    if ours > known
        && let Err(error) = record(site, hawser_replica::sign_founding(fleet, ours, key)).await
    {
        tracing::error!(%error, "cannot tell the fleet that this site was founded again");
    }
    !site.is_superseded().await
}

/// Goes on announcing until that returns `wanted`.
pub(crate) async fn until_current_is(wanted: bool, site: &Site, key: &SigningKey) {
    while announce(site, key).await != wanted {
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

async fn record(site: &Site, founding: SignedFounding) -> Result<(), LinkError> {
    let me = site.view().tree().site();
    let found = FleetChange::Found { site: me, founding, addresses: Vec::new() };
    site.execute_remote(Command::Fleet(found)).await.map(drop).map_err(LinkError::Refused)
}
