//! [Inheriting](super::inherit) from another site, before it is retired or after it has been the primary.
//!
//! Sites fetch only what is shown, so the bytes of anything else may be at one site alone. They come like any old
//! version if there is a link to that site. Otherwise they come as answers to questions, which other sites relay.

use std::collections::{HashMap, HashSet};
use std::io;
use std::time::{Duration, Instant};

use hawser_content::{Blob, BlobId, Scrutiny};
use hawser_model::{Content, ObjectId, SiteId};
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::task::{JoinSet, block_in_place};

use super::inherit::{self, Gap, Leaver};
use crate::wait::mark::Topic;
use crate::{Waiting, Wan};

const CONTENTS_PER_QUESTION: usize = 512;
const FETCHED_TOGETHER: usize = 64;

/// A site counts as away after this long without a link or an answer. Links are opened anew after a handover.
const AWAY_AFTER: Duration = Duration::from_secs(10);
/// The same for an answer with bytes, which may have two slow links to cross.
const BYTES_AWAY_AFTER: Duration = Duration::from_secs(45);
/// How long a site that may be stolen stays a member, so that its history can come. Longer than [`AWAY_AFTER`].
const SALVAGE_LIMIT: Duration = Duration::from_secs(15);

/// Why this site may lack history that another has.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HistoryError {
    /// See the message.
    #[error("it did not answer")]
    Away,
    /// See the message.
    #[error("it stopped answering")]
    Interrupted,
    /// See the message.
    #[error("they could not be fetched: {0}")]
    Failed(String),
}

/// Another site, as one that may be switched off next.
struct Remote<'a> {
    wan: &'a Wan,
    site: SiteId,
    progress: &'a watch::Sender<Waiting>,
    offered: usize,
    has_answered: bool,
    is_silent: bool,
}

impl Remote<'_> {
    async fn ask<T: DeserializeOwned>(&mut self, topic: Topic, patience: Duration) -> io::Result<T> {
        tokio::select! {
            answer = self.wan.report_of::<Result<T, String>>(self.site, topic) => {
                self.has_answered = true;
                answer.map_err(io::Error::other)
            }
            () = self.wan.absence_of(self.site, patience) => {
                self.is_silent = true;
                Err(io::ErrorKind::TimedOut.into())
            }
        }
    }

    async fn held(&mut self, contents: Vec<Content>) -> io::Result<Vec<Content>> {
        if contents.is_empty() {
            return Ok(contents);
        }
        let held: HashSet<Content> = self.ask(Topic::Supplies(contents.clone()), AWAY_AFTER).await?;
        Ok(contents.into_iter().filter(|content| held.contains(content)).collect())
    }

    fn explain(&self, error: io::Error) -> HistoryError {
        match (self.is_silent, self.has_answered) {
            (true, false) => HistoryError::Away,
            (true, true) => HistoryError::Interrupted,
            (false, _) => HistoryError::Failed(error.to_string()),
        }
    }
}

impl Leaver for Remote<'_> {
    /// Relays queue whole answers, in front of other sites' questions.
    const BYTES_AT_ONCE: u64 = 128 << 10;

    async fn offer(&mut self, contents: Vec<Content>) -> io::Result<Vec<Content>> {
        let (held, mut offered) = (self.held(contents).await?, Vec::new());
        for contents in held.chunks(FETCHED_TOGETHER) {
            let left = self.wan.fetch_by_link(self.site, contents).await;
            offered.extend(contents.iter().filter(|content| !left.contains(content)));
            // It may have dropped them meanwhile, or be gone.
            offered.extend(self.held(left).await?);
            self.offered += contents.len();
            self.progress.send_replace(Waiting::History(self.offered));
        }
        Ok(offered)
    }

    async fn blobs(&mut self, _: Content, ids: Vec<BlobId>) -> io::Result<Vec<Blob>> {
        self.ask(Topic::Blobs(ids), BYTES_AWAY_AFTER).await
    }
}

impl Wan {
    /// Makes this site hold sound bytes of every version that `site` holds.
    pub async fn fetch_history_of(
        &self,
        site: SiteId,
        scrutiny: Scrutiny,
        progress: &watch::Sender<Waiting>,
    ) -> Result<(), HistoryError> {
        progress.send_replace(Waiting::History(0));
        let mut remote = self.remote(site, progress);
        inherit::inherit(&self.0.site, &mut remote, scrutiny).await.map_err(|error| remote.explain(error))
    }

    /// Like [`Self::fetch_history_of`], but gives up soon. History goes first, so that a backlog cannot crowd it out.
    pub async fn salvage_history_of(
        &self,
        site: SiteId,
        progress: &watch::Sender<Waiting>,
    ) -> Result<(), HistoryError> {
        progress.send_replace(Waiting::History(0));
        let mut remote = self.remote(site, progress);
        let salvage = async {
            inherit::fill_gaps(&self.0.site, &mut remote, Scrutiny::Known).await?;
            inherit::inherit(&self.0.site, &mut remote, Scrutiny::Known).await
        };
        let outcome = tokio::time::timeout(SALVAGE_LIMIT, salvage).await;
        let too_slow = |_| Err(io::Error::other(format!("that takes more than {SALVAGE_LIMIT:?}")));
        // What has come whole may not be durable yet.
        let synced = block_in_place(|| self.0.site.content().sync()).map_err(io::Error::other);
        outcome.unwrap_or_else(too_slow).and(synced).map(drop).map_err(|error| remote.explain(error))
    }

    /// Mends those of `damaged` that `site` can, and takes them off the list.
    pub(crate) async fn mend_from(
        &self,
        site: SiteId,
        damaged: &mut Vec<Content>,
    ) -> Result<(), HistoryError> {
        let unheard = watch::Sender::default();
        let mut remote = self.remote(site, &unheard);
        let mended = inherit::take(&self.0.site, &mut remote, damaged.clone()).await;
        let mended = mended.map_err(|error| remote.explain(error))?;
        damaged.retain(|content| !mended.contains_key(content));
        Ok(())
    }

    fn remote<'a>(&'a self, site: SiteId, progress: &'a watch::Sender<Waiting>) -> Remote<'a> {
        Remote { wan: self, site, progress, offered: 0, has_answered: false, is_silent: false }
    }

    /// The versions that may leave with `site`, which is away: neither this site nor another within reach can prove that it has them.
    /// `site` may have fetched any version, and a site that is away may have lost even those that it saved.
    pub async fn unproven_without(&self, site: SiteId) -> Vec<(ObjectId, Content)> {
        let mut unproven = self.gaps_of_site(Scrutiny::Disk, |_| true).await;
        let contact = self.contact().await.unwrap_or_default();
        for other in [contact.connected, contact.on_demand].concat().into_iter().filter(|it| *it != site) {
            for contents in Vec::from_iter(unproven.keys().copied()).chunks(CONTENTS_PER_QUESTION) {
                let Some(proven) = self.which_unless_away(other, contents, Topic::Vouches).await else {
                    break;
                };
                proven.iter().for_each(|content| _ = unproven.remove(content));
            }
        }
        unproven.into_iter().map(|(content, object)| (object, content)).collect()
    }

    /// Those of this node's gaps that count, and that its neighbours cannot fill, each with a file that it belongs to.
    pub(crate) async fn gaps_of_site(
        &self,
        scrutiny: Scrutiny,
        counts: impl Fn(Gap) -> bool,
    ) -> HashMap<Content, ObjectId> {
        let (site, mut after, mut gaps) = (&self.0.site, None, HashMap::new());
        while let Some((last, page)) = block_in_place(|| inherit::gaps_after(site, after, scrutiny)) {
            gaps.extend(
                page.into_iter()
                    .filter(|(.., gap)| counts(*gap))
                    .map(|(object, content, _)| (content, object)),
            );
            after = Some(last);
            tokio::task::yield_now().await;
        }
        let left = site
            .beyond_neighbours(
                gaps.keys().copied().collect(),
                if scrutiny == Scrutiny::Known { scrutiny } else { Scrutiny::Read },
            )
            .await;
        left.into_iter().map(|content| (content, gaps[&content])).collect()
    }

    /// Those of `contents` that `site` holds, or `None` if it is away.
    pub(crate) async fn held_at(&self, site: SiteId, contents: Vec<Content>) -> Option<Vec<Content>> {
        self.which_unless_away(site, &contents, Topic::Holds).await
    }

    async fn which_unless_away(
        &self,
        site: SiteId,
        contents: &[Content],
        topic: fn(Vec<Content>) -> Topic,
    ) -> Option<Vec<Content>> {
        tokio::select! {
            held = self.which_at(site, contents, topic) => Some(held),
            () = self.absence_of(site, AWAY_AFTER) => None,
        }
    }

    /// Returns once there has been no link to `site` for so long.
    async fn absence_of(&self, site: SiteId, patience: Duration) {
        let mut linked_at = Instant::now();
        while linked_at.elapsed() < patience {
            tokio::time::sleep(Duration::from_millis(200)).await;
            // Without a gateway this site cannot tell.
            if self.contact().await.is_none_or(|contact| contact.connected.contains(&site)) {
                linked_at = Instant::now();
            }
        }
    }

    /// Recalls `contents`, if there can be a link to `site`. Returns those that have not come.
    async fn fetch_by_link(&self, site: SiteId, contents: &[Content]) -> Vec<Content> {
        let contact = self.contact().await.unwrap_or_default();
        if !contact.connected.contains(&site) && !contact.on_demand.contains(&site) {
            return contents.to_vec();
        }
        let fetch = |&content: &Content| {
            let wan = self.clone();
            async move {
                let has_come = wan.fetch_to_gateway(content, &watch::Sender::default()).await.is_ok()
                    && wan.0.site.can_supply(content).await == Ok(true);
                (!has_come).then_some(content)
            }
        };
        contents.iter().map(fetch).collect::<JoinSet<_>>().join_all().await.into_iter().flatten().collect()
    }
}
