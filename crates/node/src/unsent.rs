//! What would be lost with this site's disks.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use hawser_model::{Action, Csn, Name, Op, Place, SiteId};
use hawser_replica::{Command, Impasse, Log, execute};
use hawser_tree::storage::Changed;
use hawser_tree::{Ino, View};
use hawser_wan::{Contact, PeerProgress};
use tokio::task::block_in_place;
use tokio::time::timeout;

use crate::serve::Node;
use crate::status::spell;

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

/// All that may be only here. Where the site cannot know, that is too much.
pub(crate) struct Unsent {
    /// They hold in `rows`. In later ones they may be other files' names.
    pub paths: Vec<Vec<Name>>,
    pub rows: hawser_site::View,
    /// The last commit that is known to be elsewhere too.
    safe: Csn,
}

/// A change that an import of new files does not repeat, so that somebody must do so by hand.
pub(crate) struct Rearrangement {
    pub path: Vec<Name>,
    /// For people.
    pub what: String,
    /// Where the thing is shown now, if it is a directory.
    pub directory: Option<Vec<Name>>,
}

impl Unsent {
    /// The deletes, the moves, and the changes to a directory's attributes, in the order in which they were made.
    pub fn rearrangements(&self) -> Vec<Rearrangement> {
        // The last of them may still be drafts.
        let sealing = execute(&self.rows, SystemTime::now().into(), &Command::Seal);
        let sealed = Changed::resume(&self.rows, sealing.changes);
        let (view, mut found) = (View::new(&sealed), Vec::new());
        for entry in Log::new(&sealed).unsent_entries(self.safe) {
            found.extend(entry.ops.iter().filter_map(|op| Some((entry.lamport, self.describe(&view, op)?))));
        }
        found.sort_by_key(|(lamport, _)| *lamport);
        found.into_iter().map(|(_, it)| it).collect()
    }

    fn describe(&self, sealed: &View, Op { seen, action }: &Op) -> Option<Rearrangement> {
        let path_to = |place: &Place| [sealed.logged_path(place.parent), vec![place.name.clone()]].concat();
        let is_directory = || sealed.object(seen.object).is_some_and(|object| object.is_directory());
        let moved = |from, to| (path_to(from), format!("it was moved to {}", spell(&path_to(to))));
        let (path, what) = match action {
            Action::Delete { from } => (path_to(from), "it was deleted".to_owned()),
            Action::Move { from, to, pin: false, .. } => moved(from, to),
            Action::Respell { from, to } => moved(from, &Place { name: to.clone(), ..*from }),
            Action::SetAttrs(_) | Action::SetAccess(_) | Action::ReplaceAttrs(_) if is_directory() => {
                (sealed.logged_path(seen.object), "its rights or attributes were changed".to_owned())
            }
            _ => return None,
        };
        let shown = self.rows.tree();
        let directory =
            is_directory().then(|| shown.inodes_of(seen.object).into_iter().find_map(|it| shown.path(it)));
        Some(Rearrangement { path, what, directory: directory.flatten() })
    }
}

impl Node {
    pub(crate) async fn unsent(&self, purpose: Purpose) -> Result<Unsent, String> {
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
        let (paths, safe) = block_in_place(|| {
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
            (with_whole_databases(&view, log.unsent(safe)), safe)
        });
        Ok(Unsent { paths, rows, safe })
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
