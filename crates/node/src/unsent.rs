//! What would be lost with this site's disks.

use std::collections::BTreeSet;
use std::time::Duration;

use hawser_model::{Csn, Name, SiteId};
use hawser_replica::Impasse;
use hawser_tree::{Ino, View};
use hawser_wan::{Contact, PeerProgress};
use tokio::task::block_in_place;
use tokio::time::timeout;

use crate::serve::Node;

/// A link that has died looks well for some time. So a site counts only if it answers, and is given this long.
const ANSWER_LIMIT: Duration = Duration::from_secs(5);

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
    /// They hold in the rows that come with them. In later ones they may be other files' names.
    pub(crate) async fn unsent(
        &self,
        purpose: Purpose,
    ) -> Result<(Vec<Vec<Name>>, hawser_site::View), String> {
        let mut rows = self.fresh().await?;
        while rows.log().is_adopting() {
            tokio::time::sleep(Duration::from_millis(100)).await;
            rows = self.fresh().await?;
        }
        let contact = self.wan.contact().await.unwrap_or_default();
        let (primary, held) = (rows.tree().primary(), rows.log().held());
        let is_primary = rows.log().is_primary();
        let ask = async {
            match is_primary {
                true if let Some(site) = caught_up(&contact) => self.wan.has_copies_at(site, &held).await,
                true => false,
                false if purpose == Purpose::Listing => true,
                false => {
                    trading(&contact).any(|site| *site == primary)
                        && self.wan.is_running(primary).await == Some(true)
                }
            }
        };
        let is_vouched_for = timeout(ANSWER_LIMIT, ask).await.unwrap_or(false);
        let paths = block_in_place(|| {
            let (log, view) = (rows.log(), rows.tree());
            let others = view.members().into_iter().filter(|member| member.id != view.site());
            let is_out_of_touch = self.site.is_retired() || !is_vouched_for;
            let safe = if rows.may_give_way()
                || contact.transferring && contact.impasses.values().any(|it| *it == Impasse::Fork)
            {
                log.truncated().csn
            } else if log.is_primary() && !is_vouched_for {
                // It may have been replaced or retired without knowing, and then its commits count for nothing.
                others.map(|member| log.acknowledged_by(member.id)).max().unwrap_or(Csn(0))
            } else if !log.is_primary() && is_out_of_touch {
                // The primary may have been lost or restored since, and any other site may be all that is left.
                let others = others.filter(|member| member.id != view.primary());
                others.map(|member| log.acknowledged_by(member.id)).min().unwrap_or(Csn(0))
            } else {
                log.csn()
            };
            with_whole_databases(&view, log.unsent(safe))
        });
        Ok((paths, rows))
    }
}

fn with_whole_databases(view: &View, paths: Vec<Vec<Name>>) -> Vec<Vec<Name>> {
    let mut whole = BTreeSet::new();
    for path in paths {
        let find = |dir, name| view.lookup(dir, name).map(|item| item.ino);
        if let Ok(item) = path.iter().try_fold(Ino::ROOT, find).and_then(|ino| view.stat(ino)) {
            whole.extend(view.whole_database(&item).iter().filter_map(|it| view.path(it.ino)));
        }
        whole.insert(path);
    }
    Vec::from_iter(whole)
}

/// A linked site that seems to have all of this one's commits, and their bytes.
fn caught_up(contact: &Contact) -> Option<SiteId> {
    let lacks_nothing = |peer: &PeerProgress| {
        peer.entries_out.is_some_and(|entries| entries.left == 0)
            && peer.bytes_out.is_none_or(|wait| wait.bytes.left == 0)
    };
    trading(contact).copied().find(|site| contact.progress.peers.get(site).is_some_and(lacks_nothing))
}

fn trading(contact: &Contact) -> impl Iterator<Item = &SiteId> {
    contact.connected.iter().filter(|site| !contact.impasses.contains_key(site))
}
