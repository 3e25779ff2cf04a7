//! Fetching content that no version is waiting for, because somebody wants an old one back.

use std::time::Duration;

use hawser_content::{Assembly, BlobId, Purpose};
use hawser_model::Content;
use serde::{Deserialize, Serialize};

use super::Puller;
use crate::RecallError;
use crate::fetch::class::Class;
use crate::fetch::job::{Job, Key};

/// A failure that nobody has asked about for this long is forgotten, so that the next request tries anew.
const FAILURE_KEPT_FOR: Duration = Duration::from_secs(5);

/// How a recall stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recalled {
    Here,
    Coming { done_bytes: u64 },
    Failed(RecallError),
}

impl Puller {
    /// Begins to fetch `content` if need be. Ask again until it is here or has failed.
    pub fn handle_recall(&mut self, now: Duration, content: Content) -> Recalled {
        let key = Key::Recall(BlobId::from(content));
        self.unrecalled.retain(|_, at| now < *at + FAILURE_KEPT_FOR);
        if self.store.holds(content).is_ok_and(|held| held) {
            return Recalled::Here;
        } else if self.unrecalled.remove(&key).is_some() {
            let is_unasked = self.peers.keys().any(|peer| self.terms.standing.is_shut(*peer));
            return Recalled::Failed(if is_unasked { RecallError::HeldBack } else { RecallError::Nowhere });
        } else if let Some(job) = self.jobs.get(&key) {
            return Recalled::Coming {
                done_bytes: content.size.saturating_sub(job.assembly.missing_bytes()),
            };
        } else if self.store.admit(content.size, Purpose::Incoming).is_err() {
            return Recalled::Failed(RecallError::Full);
        }
        if self.active[Class::Urgent] < Class::Urgent.max_jobs() {
            match Assembly::new(&self.store, content, Purpose::Incoming) {
                Ok(assembly) => self.start(now, key, Class::Urgent, Job::new(None, content.into(), assembly)),
                Err(error) => self.pause(now, &error),
            }
        }
        Recalled::Coming { done_bytes: 0 }
    }
}
