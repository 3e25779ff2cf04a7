//! Two sites whose logs cannot be joined: the commits differ, or one lacks commits that the other has dropped.
//!
//! They trade nothing. Each tells the other its [`Stance`], until one of them gives way and adopts the
//! other's state by a [`crate::transfer`].

use hawser_model::{Csn, SiteId};
use serde::{Deserialize, Serialize};

use super::Message;
use crate::{Log, Point, Term, Vector};

/// What decides which of two sites gives way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stance {
    /// In which its last commit was signed.
    pub term: Term,
    /// See [`Log::truncated`].
    pub truncated: Point,
    /// The other site's `truncated`, if this one will give way only to a greater term.
    pub accepts: Option<Csn>,
    /// See [`Log::committed`]. Only the primary of `term` needs that, so for any other site it is empty.
    pub committed: Vector,
}

/// How far that has come with one peer.
#[derive(Default)]
pub(super) struct Rift {
    /// One of the two has seen that their commits differ. Otherwise one may only be older than the other's log.
    pub is_fork: bool,
    /// It began because this site was older than the peer's log.
    pub is_behind: bool,
    told: Option<(Stance, bool)>,
    pub theirs: Option<Stance>,
}

impl Log<'_> {
    /// See [`Stance::accepts`], for a site that has truncated its log at `theirs`.
    pub(crate) fn accepts(&self, theirs: Point) -> Option<Csn> {
        (!self.lacks(theirs)).then_some(theirs.csn)
    }

    /// The lower term gives way, unless one of the two logs is plainly from a backup.
    ///
    /// - A site cannot take back commits that it has truncated, so a log that lacks those gives way.
    /// - So does a primary that [has forgotten](Self::has_forgotten) what it committed before it was restored.
    pub(crate) fn gives_way_to(&self, theirs: &Stance) -> bool {
        let prevails = theirs.term > self.head.term || self.has_forgotten(theirs);
        self.lacks(theirs.truncated) || prevails && theirs.accepts == Some(self.truncated().csn)
    }

    /// Whether this site made the last commits of both logs, and knows nothing of some in the other. Those are
    /// older than all that it has committed since it was restored, and should stay in front.
    ///
    /// The exception is a longer log that other sites have added to: three weeks of the fleet's work, say, against
    /// the last minute that one vessel heard before it sailed.
    fn has_forgotten(&self, theirs: &Stance) -> bool {
        let site = self.view.site();
        let has_more_at_stake = |ours: Vector| {
            ours.beyond(&theirs.committed).any(|last| last.origin.site != site)
                && ours.count_beyond(&theirs.committed) > theirs.committed.count_beyond(&ours)
        };
        self.head.term.tenure.site == site
            && theirs.term.tenure == self.head.term.tenure
            && !self.held().covers(&theirs.committed)
            && !has_more_at_stake(self.committed())
    }

    fn lacks(&self, truncated: Point) -> bool {
        truncated.csn > self.truncated().csn && !self.has(truncated)
    }
}

impl Rift {
    /// One that this site has found.
    pub fn new(is_fork: bool, is_behind: bool) -> Self {
        Self { is_fork, is_behind, ..Self::default() }
    }

    pub fn poll_message(&mut self, log: &Log, peer: SiteId) -> Option<Message> {
        let theirs = self.theirs.as_ref().filter(|theirs| !log.has_forgotten(theirs));
        let stance = Stance {
            term: log.head.term,
            truncated: log.truncated(),
            accepts: theirs.and_then(|theirs| log.accepts(theirs.truncated)),
            committed: if peer == log.head.term.tenure.site { log.committed() } else { Vector::default() },
        };
        let now = Some((stance.clone(), self.is_fork));
        let is_news = std::mem::replace(&mut self.told, now) != self.told;
        is_news.then_some(Message::Rift { stance, is_fork: self.is_fork })
    }

    /// Whether this site is the one to give way.
    pub fn is_lost(&self, log: &Log) -> bool {
        self.theirs.as_ref().is_some_and(|theirs| log.gives_way_to(theirs))
    }
}
