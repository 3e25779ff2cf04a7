//! What would be lost with this site's disks.

use std::time::Duration;

use hawser_model::{Csn, Name, SiteId};
use hawser_replica::Impasse;
use hawser_wan::{Contact, PeerProgress};
use tokio::task::block_in_place;

use crate::serve::Node;

/// What the list is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// To be read, at a site that expects to go on.
    Listing,
    /// To save what it names. The disks may be erased next.
    Rescue,
}

impl Node {
    /// The paths of all that may be only here. Where the site cannot know, it lists too much.
    pub(crate) async fn unsent(&self, purpose: Purpose) -> Result<Vec<Vec<Name>>, String> {
        let mut rows = self.fresh().await?;
        while rows.log().is_adopting() {
            tokio::time::sleep(Duration::from_millis(100)).await;
            rows = self.fresh().await?;
        }
        let contact = self.wan.contact().await.unwrap_or_default();
        Ok(block_in_place(|| {
            let (log, view) = (rows.log(), rows.tree());
            let others = view.members().into_iter().filter(|member| member.id != view.site());
            let is_out_of_touch = self.site.is_retired()
                || purpose == Purpose::Rescue && !trading(&contact).any(|site| *site == view.primary());
            let safe = if rows.may_give_way()
                || contact.transferring && contact.impasses.values().any(|it| *it == Impasse::Fork)
            {
                log.truncated().csn
            } else if log.is_primary() && !has_passed_all_on(&contact) {
                // It may have been replaced or retired without knowing, and then its commits count for nothing.
                others.map(|member| log.acknowledged_by(member.id)).max().unwrap_or(Csn(0))
            } else if !log.is_primary() && is_out_of_touch {
                // The primary may have been lost or restored since, and any other site may be all that is left.
                let others = others.filter(|member| member.id != view.primary());
                others.map(|member| log.acknowledged_by(member.id)).min().unwrap_or(Csn(0))
            } else {
                log.csn()
            };
            log.unsent(safe)
        }))
    }
}

/// Whether some site that is linked has all of this one's commits, and their bytes.
fn has_passed_all_on(contact: &Contact) -> bool {
    let lacks_nothing = |peer: &PeerProgress| {
        peer.entries_out.is_some_and(|entries| entries.left == 0)
            && peer.bytes_out.is_none_or(|wait| wait.bytes.left == 0)
    };
    trading(contact).any(|site| contact.progress.peers.get(site).is_some_and(lacks_nothing))
}

fn trading(contact: &Contact) -> impl Iterator<Item = &SiteId> {
    contact.connected.iter().filter(|site| !contact.impasses.contains_key(site))
}
