//! Getting the bytes of an old version, which this site may have dropped or never have had.

use std::time::Duration;

use hawser_content::Pin;
use hawser_model::{Content, ObjectId};
use hawser_site::BytesError;
use hawser_tree::Ino;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::block_in_place;

use crate::fetch::Recalled;
use crate::{Answer, Question, Waiting, Wan, wait::mark};

const CLOSING_LIMIT: Duration = Duration::from_secs(3);
const ROUND: Duration = Duration::from_millis(100);

/// Why an old version's bytes cannot be had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RecallError {
    /// See the message.
    #[error("its bytes are not at this site, nor at any that this one has a link to now")]
    Nowhere,
    /// See the message.
    #[error("there is no room for its bytes")]
    Full,
    /// See the message.
    #[error(
        "its bytes are not at this site, and a pause or a spent budget lets no content cross a link: see `hawser link`"
    )]
    HeldBack,
}

impl From<BytesError> for RecallError {
    fn from(error: BytesError) -> Self {
        match error {
            BytesError::Lost => Self::Nowhere,
            BytesError::Full => Self::Full,
        }
    }
}

impl Wan {
    /// Makes this node hold `content`, until the pin is dropped.
    pub async fn recall(
        &self,
        content: Content,
        progress: &watch::Sender<Waiting>,
    ) -> Result<Pin, RecallError> {
        let site = &self.0.site;
        let pin = site.content().pin(content);
        while !site.try_hold(content).await {
            let fetched = self.fetch_to_gateway(content, progress).await;
            // If no other site has it, a node here that is down still may.
            match site.hold(content).await {
                Ok(()) => break,
                Err(BytesError::Full) => return Err(RecallError::Full),
                Err(BytesError::Lost) => fetched?,
            }
        }
        Ok(pin)
    }

    pub(super) async fn fetch_to_gateway(
        &self,
        content: Content,
        progress: &watch::Sender<Waiting>,
    ) -> Result<(), RecallError> {
        loop {
            let answer = self.ask(Question::Recall(content)).await;
            match answer {
                Some(Answer::Recalled(Recalled::Failed(error))) => return Err(error),
                Some(Answer::Recalled(Recalled::Coming { done_bytes })) => {
                    progress.send_replace(Waiting::Fetching {
                        files: 1,
                        done_bytes,
                        total_bytes: content.size,
                    });
                }
                _ => {}
            }
            tokio::time::sleep(ROUND).await;
            if let Some(Answer::Recalled(Recalled::Here)) = answer {
                return Ok(());
            }
        }
    }

    /// Like [`Self::await_logged`] for all objects, and gives programs a moment to finish closing files.
    /// Returns the files that have been written, and that the log still does not have.
    pub async fn await_saves_logged(&self) -> Vec<Ino> {
        let site = &self.0.site;
        let unlogged = |rows: hawser_site::View| block_in_place(|| rows.tree().held_files());
        site.stop_doubting(|_| true).await;
        let before = unlogged(site.fresh().await);
        // The kernel releases a file some time after `close` has returned.
        _ = tokio::time::timeout(CLOSING_LIMIT, mark::take(site)).await;
        let left = &before & &unlogged(site.fresh().await);
        self.await_logged(|_| true).await;
        // Sealing may have met a bug only now.
        let stuck = block_in_place(|| site.view().tree().stuck_files());
        Vec::from_iter(&left | &stuck)
    }

    /// Waits until the deletes and saves that have been made at this site are in its log, for the objects that `matter`.
    /// Files that are still open are not waited for.
    pub async fn await_logged(&self, matter: impl Fn(&ObjectId) -> bool) {
        let site = &self.0.site;
        let matters = |draft: &hawser_tree::DraftInfo| draft.objects.iter().any(&matter);
        loop {
            let cold_start = site.fresh().await.cold_start();
            site.stop_doubting(matters).await;
            // The draft of a file that stays open keeps its id, and may be given a new timer as often as it is sealed.
            let now_ms = site.fresh().await.tree().draft_clock_ms();
            mark::await_sealed(site, |draft| {
                draft.started_ms.is_some_and(|at| at <= now_ms) && matters(draft)
            })
            .await;
            // A cold start meanwhile has put the drafts in doubt, and then their timers end without sealing them.
            if site.view().cold_start() == cold_start {
                return;
            }
        }
    }
}
