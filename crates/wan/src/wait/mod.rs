//! `hawser wait`: until what some sites had saved is here.
//!
//! It goes in three steps: learn each site's mark, wait for the log to pass the marks, then wait for
//! the bytes that those sites' entries name. Each step waits on a list that is fixed when it begins,
//! so it ends however busy the fleet stays.

pub(crate) mod drain;
mod holders;
pub(crate) mod mark;
pub(crate) mod progress;
mod put_off;
pub(crate) mod summary;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use hawser_model::{Lamport, Member, Seen, SiteId, SiteName};
use hawser_replica::Vector;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::{JoinSet, block_in_place};

use crate::Wan;

/// How far the saves must have come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Goal {
    /// They can be read here.
    Readable,
    /// They are also committed, and the primary site holds their bytes.
    Committed,
}

/// What a wait is held up by.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Waiting {
    /// This site's nodes.
    #[default]
    Majority,
    /// What follows from a change of this site's nodes, in words.
    Nodes(String),
    /// These sites have not said what they have saved.
    Answers(Vec<SiteName>),
    /// Entries that are on their way.
    Entries,
    /// The primary's commit order.
    Commits,
    /// The bytes of this many files, on their way here.
    Incoming(usize),
    /// The bytes of this many files, on their way to the primary.
    Outgoing(usize),
    /// Programs at this site, which keep other sites' changes to this many files from being shown.
    Programs(usize),
    /// The history of a site that is to be retired or has been the primary, of which this many versions have come.
    History(usize),
    /// One of the others, with the locks that may be holding it up, in words.
    Because(Box<Self>, String),
    /// Files that have been put before all others.
    Fetching {
        /// How many are left.
        files: usize,
        /// How much is here, whether or not it had to be sent.
        done_bytes: u64,
        /// Their size together.
        total_bytes: u64,
    },
}

impl fmt::Display for Waiting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Majority => write!(f, "a majority of this site's nodes"),
            Self::Nodes(what) => f.write_str(what),
            Self::Answers(sites) => {
                let sites = sites.iter().map(SiteName::as_str).collect::<Vec<_>>().join(", ");
                write!(f, "{sites} (unreachable, or a file saved there is still open for writing)")
            }
            Self::Entries => write!(f, "other sites' changes to arrive"),
            Self::Commits => write!(f, "the primary site to commit"),
            Self::Incoming(files) => write!(f, "the content of {files} file(s) to arrive"),
            Self::Outgoing(files) => write!(f, "the content of {files} file(s) to reach the primary site"),
            Self::Programs(files) => {
                write!(f, "programs here to let go of {files} file(s) that changed elsewhere")
            }
            Self::History(done) => write!(f, "its old versions and deleted files to arrive ({done} so far)"),
            Self::Because(waiting, locks) => write!(f, "{waiting}: {locks}"),
            Self::Fetching { files, done_bytes, total_bytes } => {
                const WIDTH: usize = 24;
                let [done, total] = [done_bytes, total_bytes].map(|&bytes| bytes as f64 / 1e6);
                let bar = "#".repeat((done / total * WIDTH as f64) as usize);
                write!(f, "{files} file(s) [{bar:WIDTH$}] {done:.1} of {total:.1} MB")
            }
        }
    }
}

/// No member of the fleet has that name.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the fleet has no site called `{0}`: `hawser status` lists its sites")]
pub struct UnknownSite(pub SiteName);

impl Wan {
    /// Returns once all that this site and `names` (or, if there are none, all members) had saved when
    /// it was called has reached `goal`. It keeps `progress` up to date meanwhile.
    pub async fn wait(
        &self,
        names: &[SiteName],
        goal: Goal,
        progress: &watch::Sender<Waiting>,
    ) -> Result<(), UnknownSite> {
        let rows = self.0.site.fresh().await;
        let me = rows.tree().site();
        drop(rows);
        self.await_being_current(progress).await;
        let search = || Waiting::Nodes("this site to find out whether files went with a node".to_owned());
        self.until(progress, |_| self.0.site.may_have_lost_bytes().then(search)).await;
        // A site that has just joined may know of no member but the founder, which may be gone.
        self.until(progress, |rows| {
            rows.tree().member(rows.tree().primary()).is_none().then_some(Waiting::Entries)
        })
        .await;
        let members = || self.0.site.view().tree().members();
        let names = BTreeSet::from_iter(names);
        let unknown = || {
            let members = members();
            names.iter().copied().find(|name| members.iter().all(|member| member.name != **name))
        };
        if unknown().is_some() {
            // It may have been admitted while this site was away.
            let primary = self.0.site.view().tree().primary();
            self.await_entries(
                members().into_iter().filter(|member| member.id == primary).collect(),
                Goal::Readable,
                progress,
            )
            .await;
            unknown().map_or(Ok(()), |name| Err(UnknownSite(name.clone())))?;
        }

        // The entries that arrive may admit sites which were members already when this was called.
        let (mut sites, mut witnesses) = (BTreeSet::new(), Vec::new());
        loop {
            let wanted =
                |member: &Member| member.id == me || names.is_empty() || names.contains(&member.name);
            let more: Vec<_> = members().into_iter().filter(|m| wanted(m) && sites.insert(m.id)).collect();
            if more.is_empty() {
                break;
            }
            let (seen, ()) = tokio::join!(
                self.witnesses_of_twin(&more, goal),
                self.await_entries(more.clone(), goal, progress)
            );
            witnesses.extend(seen);
        }
        tracing::debug!("a wait has its entries");
        if let Some(&witness) = witnesses.first() {
            self.await_copies_at(witness, progress).await;
        }
        self.await_bytes(&sites, names.is_empty(), goal, progress).await;
        tracing::debug!("a wait has its bytes");
        self.await_holdings(&sites, &names, goal, progress).await;
        self.await_repairs(&sites, progress).await;
        if goal == Goal::Committed {
            self.inherit_history(&names, progress).await;
        }

        // A lock here can hide another site's change, and so can a draft, such as one that renames the file.
        // So can the late bytes of another file.
        if sites.len() > 1 {
            self.await_shown(&sites, progress).await;
        }
        // What has just arrived may belong in a conflict copy that only this site can make.
        self.0.site.copy_strays().await;
        self.0.site.settle().await;
        self.await_being_current(progress).await;
        tracing::debug!("a wait has ended");
        Ok(())
    }

    /// Superseded nodes know neither what the site has saved, nor what has been committed.
    async fn await_being_current(&self, progress: &watch::Sender<Waiting>) {
        while self.0.site.is_superseded().await {
            let what = "the fleet, which has gone on with other nodes as this site: see `hawser status`";
            progress.send_replace(Waiting::Nodes(what.to_owned()));
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
    }

    async fn await_shown(&self, sites: &BTreeSet<SiteId>, progress: &watch::Sender<Waiting>) {
        let rows = self.0.site.fresh().await;
        let (last, mut held) =
            (rows.log().lamport(), Vec::from_iter(sites.iter().map(|site| (*site, Lamport(0)))));
        drop(rows);
        self.until(progress, |rows| {
            let view = rows.tree();
            // Each look begins where the last has ended.
            held.retain_mut(|(site, since)| {
                view.first_held(*site, *since).inspect(|first| *since = first.lamport).is_some()
                    && *since <= last
            });
            (!held.is_empty()).then(|| Waiting::Incoming(view.totals().incoming_files.max(1) as usize))
        })
        .await;
        let rows = self.0.site.fresh().await;
        let mut awaited = block_in_place(|| rows.tree().hidden_by_programs());
        drop(rows);
        self.until(progress, |rows| {
            awaited = &awaited & &rows.tree().hidden_by_programs();
            (!awaited.is_empty()).then_some(Waiting::Programs(awaited.len()))
        })
        .await;
    }

    async fn await_entries(&self, sites: Vec<Member>, goal: Goal, progress: &watch::Sender<Waiting>) {
        let mut silent: BTreeMap<_, _> = sites.into_iter().map(|member| (member.id, member.name)).collect();
        let ask = |&site: &SiteId| {
            let wan = self.clone();
            async move {
                tokio::select! {
                    mark = wan.report_of(site, mark::Topic::Saved) => (site, mark),
                    () = wan.retirement_of(site) => (site, Vector::default()),
                }
            }
        };
        let (mut answers, mut marks) = (silent.keys().map(ask).collect::<JoinSet<_>>(), BTreeMap::new());
        progress.send_replace(Waiting::Answers(silent.values().cloned().collect()));
        while let Some(answer) = answers.join_next().await {
            let (site, mark) = answer.expect("asking is neither cancelled nor expected to panic");
            marks.insert(site, mark);
            silent.remove(&site);
            progress.send_replace(Waiting::Answers(silent.values().cloned().collect()));
        }
        tracing::debug!("a wait has its marks");
        self.until(progress, |rows| {
            // A site that was restored may have asked one that it has since found to be retired.
            let (log, retired) = (rows.log(), rows.tree().retired());
            let due = marks.iter().filter(|(site, _)| !retired.contains(site));
            let marks: Vector = due.flat_map(|(_, mark)| mark.heads()).collect();
            if !log.held().covers(&marks) || log.is_adopting() {
                return Some(Waiting::Entries);
            }
            // A primary that was restored has yet to say which of the bytes that are called stored it lacks.
            let is_unsure = rows.may_give_way() || log.is_primary() && rows.tree().totals().owed_files > 0;
            (goal == Goal::Committed && (!log.committed().covers(&marks) || is_unsure))
                .then_some(Waiting::Commits)
        })
        .await;
    }

    /// Only the bytes of `sites`: those of other sites may be out of reach for weeks.
    /// What retired sites saved counts if `sites` are the whole fleet, and as the primary's if that holds it.
    async fn await_bytes(
        &self,
        sites: &BTreeSet<SiteId>,
        is_fleet: bool,
        goal: Goal,
        progress: &watch::Sender<Waiting>,
    ) {
        let (incoming, outgoing) = block_in_place(|| {
            let rows = self.0.site.view();
            let view = rows.tree();
            let (retired, has_primary) = (view.retired(), sites.contains(&view.primary()));
            let theirs = |seen: &Seen| {
                let author = seen.version.origin.site;
                sites.contains(&author)
                    || retired.contains(&author) && (is_fleet || has_primary && view.is_stored(*seen))
            };
            // One of their versions may lie under another site's, and is then sent only as that.
            let theirs_in = |newest: Seen| match theirs(&newest) {
                true => vec![newest],
                false => view.superseded(newest.object).filter(theirs).collect(),
            };
            // Or its delete may be held, or its successor may have landed and be held.
            let behind = Vec::from_iter(view.newest_behind_held());
            let wanted = view.wants(None).map(|want| want.seen).chain(behind.iter().copied());
            let incoming: Vec<_> = wanted.flat_map(theirs_in).collect();
            let unstored = view.unstored().chain(behind).take_while(|_| goal == Goal::Committed);
            (incoming, unstored.flat_map(theirs_in).collect::<Vec<_>>())
        });
        self.await_versions(incoming, outgoing, |view, seen| view.is_missing(seen), progress).await;
    }

    /// Until `incoming` are readable here and the primary holds `outgoing`, but for those that are excused.
    async fn await_versions(
        &self,
        mut incoming: Vec<Seen>,
        mut outgoing: Vec<Seen>,
        is_excused: fn(&hawser_tree::View, Seen) -> bool,
        progress: &watch::Sender<Waiting>,
    ) {
        self.until(progress, |rows| {
            // Stopping at the first that is late keeps each look cheap, with a million files to come.
            let view = rows.tree();
            pop_while(&view, &mut incoming, |view, seen| view.has_shown(*seen) || is_excused(view, *seen));
            pop_while(&view, &mut outgoing, |view, seen| {
                view.is_stored_or_dead(*seen) || is_excused(view, *seen)
            });
            match (incoming.len(), outgoing.len()) {
                (0, 0) => None,
                (0, files) => {
                    Some(Waiting::Outgoing(files.min(view.totals().unstored_files.max(1) as usize)))
                }
                (files, _) => {
                    Some(Waiting::Incoming(files.min(view.totals().incoming_files.max(1) as usize)))
                }
            }
        })
        .await;
    }

    async fn until(
        &self,
        progress: &watch::Sender<Waiting>,
        mut obstacle: impl FnMut(&hawser_site::View) -> Option<Waiting>,
    ) {
        let mut positions = self.0.site.positions();
        while let Some(waiting) = block_in_place(|| obstacle(&self.0.site.view())) {
            progress.send_replace(waiting);
            // Not every obstacle is in the rows.
            let _ = tokio::time::timeout(Duration::from_secs(1), next_change(&mut positions)).await;
        }
    }
}

/// Takes those that are done off the end of `versions`. It looks at ever more at a time, so that threads can share them.
fn pop_while(
    view: &hawser_tree::View,
    versions: &mut Vec<Seen>,
    is_done: impl Fn(&hawser_tree::View, &Seen) -> bool + Sync,
) {
    const MOST_AT_A_TIME: usize = 4096;
    let mut count = 1;
    loop {
        let last = &versions[versions.len().saturating_sub(count)..];
        let done = view.map(last, &is_done).into_iter().rev().take_while(|is_done| *is_done).count();
        versions.truncate(versions.len() - done);
        if done < count {
            return;
        }
        count = MOST_AT_A_TIME.min(2 * count);
    }
}

/// Waits until the site has applied something, and a little longer so that a busy one is not polled hot.
pub(crate) async fn next_change<T>(positions: &mut watch::Receiver<T>) {
    if positions.changed().await.is_err() {
        std::future::pending::<()>().await;
    }
    tokio::time::sleep(Duration::from_millis(5)).await;
}
