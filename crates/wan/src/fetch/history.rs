//! Fetching the old versions and deleted files that a site has, before it is retired or after it has been the primary.
//!
//! Sites fetch only what is shown, so the bytes of anything else may be at one site alone.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hawser_content::Purpose;
use hawser_model::{Content, ObjectId, SiteId};
use tokio::sync::watch;
use tokio::task::{JoinSet, block_in_place};

use crate::wait::mark::Topic;
use crate::{RecallError, Waiting, Wan};

const OBJECTS_PER_PAGE: usize = 16_384;
const CONTENTS_PER_QUESTION: usize = 512;
const FETCHED_TOGETHER: usize = 64;

/// A site counts as away after this long without a link or an answer. Links are opened anew after a handover.
const AWAY_AFTER: Duration = Duration::from_secs(10);
/// How often a fetch may fail although the site says that it has the bytes.
const ATTEMPTS: usize = 3;

/// Why this site may lack history that another has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HistoryError {
    /// See the message.
    #[error("it did not answer")]
    Away,
    /// See the message.
    #[error("it stopped answering")]
    Interrupted,
    /// See the message.
    #[error("one of them could not be fetched: {0}")]
    Recall(RecallError),
}

impl Wan {
    /// Makes this site hold the bytes of every old version and deleted file that `site` holds.
    pub async fn fetch_history_of(
        &self,
        site: SiteId,
        progress: &watch::Sender<Waiting>,
    ) -> Result<(), HistoryError> {
        let (mut after, mut silence, mut fetched) = (None, HistoryError::Away, 0);
        progress.send_replace(Waiting::History(fetched));
        while let Some((last, lacked)) = block_in_place(|| self.history_lacked(after, |_| true)) {
            for contents in lacked.chunks(CONTENTS_PER_QUESTION) {
                let mut left = contents.to_vec();
                for attempt in 1.. {
                    let theirs = self.held_at(site, left).await.ok_or(silence)?;
                    silence = HistoryError::Interrupted;
                    let mut failures = Vec::new();
                    for contents in theirs.chunks(FETCHED_TOGETHER) {
                        let failed = self.keep_all(contents).await;
                        fetched += contents.len() - failed.len();
                        failures.extend(failed);
                        progress.send_replace(Waiting::History(fetched));
                    }
                    // It may have dropped them meanwhile, so it is asked again.
                    match failures.first() {
                        None => break,
                        Some(&(_, error)) if attempt == ATTEMPTS => return Err(HistoryError::Recall(error)),
                        Some(_) => left = failures.into_iter().map(|(content, _)| content).collect(),
                    }
                }
            }
            after = Some(last);
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Whether an old version or deleted file would leave with `site`, which is away: this site lacks it, no other
    /// within reach holds it, and no other member has saved it. A primary also keeps what the sites that it retired had saved.
    pub async fn has_sole_history(&self, site: SiteId) -> bool {
        let contact = self.contact().await.unwrap_or_default();
        let mut others = [contact.connected, contact.on_demand].concat();
        others.retain(|other| *other != site);
        let mut authors = vec![site];
        if self.0.site.view().tree().has_authority(site) {
            authors.extend(self.0.site.view().tree().retired());
        }
        let mut after = None;
        while let Some((last, lacked)) =
            block_in_place(|| self.history_lacked(after, |by| authors.contains(&by)))
        {
            for contents in lacked.chunks(CONTENTS_PER_QUESTION) {
                let answers =
                    join_all(others.iter().map(|other| self.held_at(*other, contents.to_vec()))).await;
                if HashSet::<_>::from_iter(answers.into_iter().flatten().flatten()).len() < contents.len() {
                    return true;
                }
            }
            after = Some(last);
            tokio::task::yield_now().await;
        }
        false
    }

    /// The last of the next page of objects, and what this node lacks of their past, from the authors that count.
    fn history_lacked(
        &self,
        after: Option<ObjectId>,
        counts: impl Fn(SiteId) -> bool,
    ) -> Option<(ObjectId, Vec<Content>)> {
        let (rows, store) = (self.0.site.view(), self.0.site.content());
        let (mut last, mut lacked) = (None, HashSet::new());
        for (object, _, past) in rows.tree().retained_and_past(after).take(OBJECTS_PER_PAGE) {
            last = Some(object);
            let contents = past.into_iter().filter(|past| counts(past.saved.site)).map(|past| past.content);
            lacked.extend(contents.filter(|&it| it != Content::EMPTY && !store.holds(it).unwrap_or(false)));
        }
        Some((last?, Vec::from_iter(lacked)))
    }

    /// Those of `contents` that `site` holds, or `None` if it is away.
    pub(crate) async fn held_at(&self, site: SiteId, contents: Vec<Content>) -> Option<Vec<Content>> {
        let away = async {
            let mut linked_at = Instant::now();
            while linked_at.elapsed() < AWAY_AFTER {
                tokio::time::sleep(Duration::from_millis(200)).await;
                // Without a gateway this site cannot tell.
                if self.contact().await.is_none_or(|contact| contact.connected.contains(&site)) {
                    linked_at = Instant::now();
                }
            }
        };
        tokio::select! {
            held = self.which_at(site, &contents, Topic::Holds) => Some(held),
            () = away => None,
        }
    }

    /// Fetches `contents`, and makes them durable on a majority of the site's nodes. Returns those that failed.
    async fn keep_all(&self, contents: &[Content]) -> Vec<(Content, RecallError)> {
        let keep = |&content: &Content| {
            let wan = self.clone();
            async move {
                let keep = async {
                    let _pin = wan.recall(content, &watch::Sender::default()).await?;
                    Ok(wan.0.site.secure_all(&[content], Purpose::Incoming).await?)
                };
                keep.await.err().map(|error| (content, error))
            }
        };
        contents.iter().map(keep).collect::<JoinSet<_>>().join_all().await.into_iter().flatten().collect()
    }
}
