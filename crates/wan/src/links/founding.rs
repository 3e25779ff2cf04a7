//! Keeps two sets of nodes from both speaking for one site.
//!
//! Each end of a link first says which life of its site it is, and the latest of the other's that it knows.
//! An earlier life is traded nothing. Told of the later one, it closes its links, takes no more changes,
//! and [delivers](crate::links::delivery) what it has saved.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use ed25519_dalek::SigningKey;
use hawser_model::{Added, FleetChange, Founding, SignedFounding, SiteId, codec};
use hawser_net::{Lane, LinkClosed, Trouble};
use hawser_replica::Command;
use hawser_site::Site;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::LinkError;
use crate::links::twins::Twins;

/// Of what gateways say to each other. 7106f08 has 0.
const PROTOCOL: u32 = 1;

/// How long a link that is refused stays open, so that the other end hears why.
const LINGER: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct Introduction {
    mine: Founding,
    yours: Option<SignedFounding>,
    cold_start: u64,
    #[serde(with = "Added::<5102>")]
    protocol: u32,
}

/// What the other end of a link has said that it is, once that has been accepted.
#[derive(Clone)]
pub(crate) struct Said(watch::Receiver<Option<Founding>>);

impl Said {
    pub(crate) fn channel() -> (watch::Sender<Option<Founding>>, Self) {
        let (sender, receiver) = watch::channel(None);
        (sender, Self(receiver))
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

/// The sites that ran another release when they last introduced themselves.
#[derive(Default)]
pub(crate) struct OtherReleases(parking_lot::Mutex<HashSet<SiteId>>);

impl OtherReleases {
    pub(crate) fn note(&self, peer: SiteId, introduction: &Result<Founding, LinkError>) {
        match introduction {
            Err(LinkError::OtherRelease) => self.0.lock().insert(peer),
            Err(LinkError::Closed(_)) => false,
            _ => self.0.lock().remove(&peer),
        };
    }

    /// The network knows only that such a site's links close.
    pub(crate) fn explain(&self, peer: SiteId, trouble: &mut Trouble) {
        if self.0.lock().contains(&peer) {
            trouble.reason = format!("{} (when last reached, {})", trouble.reason, LinkError::OtherRelease);
        }
    }
}

/// The first message each way on the control lane.
pub(crate) async fn introduce(
    site: &Site,
    twins: &Twins,
    peer: SiteId,
    lane: &mut Lane,
) -> Result<Founding, LinkError> {
    let known = || site.view().tree().founding_of(peer);
    let ours = Introduction {
        mine: site.log().founding(),
        yours: known(),
        cold_start: site.view().cold_start(),
        protocol: PROTOCOL,
    };
    lane.tx.send(codec::encode(&ours).into()).await?;
    let Introduction { mine: theirs, yours, cold_start, protocol } = codec::decode(&lane.rx.recv().await?)?;
    if protocol != PROTOCOL {
        return Err(LinkError::OtherRelease);
    }
    if let Some(later) = yours.filter(|yours| yours.founding > site.log().founding()) {
        record(site, later).await?;
    }
    if known().is_some_and(|known| theirs < known.founding) {
        tokio::time::sleep(LINGER).await;
        return Err(LinkError::Superseded);
    }
    twins.note(Instant::now(), peer, cold_start);
    Ok(theirs)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_release_is_named_until_the_site_is_upgraded() {
        let (others, peer) = (OtherReleases::default(), SiteId(1));
        let is_named_after = |introduction| {
            let mut trouble = Trouble { reason: "its links close".to_owned(), seconds: 0 };
            others.note(peer, &introduction);
            others.explain(peer, &mut trouble);
            trouble.reason.contains("another release")
        };
        assert!(!is_named_after(Err(LinkClosed.into())));
        assert!(is_named_after(Err(LinkError::OtherRelease)));
        assert!(is_named_after(Err(LinkClosed.into())), "the other end may hang up first");
        assert!(!is_named_after(Ok(Founding::default())));
    }
}
