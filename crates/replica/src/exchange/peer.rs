//! One link's part in the exchange: what its peer has said, and what that is yet to be told and sent.

use std::collections::BTreeSet;
use std::time::Duration;

use hawser_model::{Csn, SiteId};

use super::{ExchangeError, Keys, MAX_ORIGINS, Message, News, Peer, Pull, Status};
use crate::{Claim, Log, Vector};

impl Peer {
    /// Compares its last status with the log, once that is long enough.
    pub(super) fn compare_last_status(&mut self, log: &Log) {
        let Some(heard) = self.heard.as_ref().filter(|heard| self.was_ahead && heard.csn <= log.csn()) else {
            return;
        };
        self.was_ahead = false;
        if log.chain_at(heard.csn).is_some_and(|chain| chain != heard.chain) {
            self.rift.get_or_insert_default().is_fork = true;
            self.claims.clear();
        }
    }

    pub(super) fn prevails(&self, log: &Log) -> bool {
        self.rift.as_ref().is_some_and(|rift| rift.is_lost(log))
    }

    /// Whether this site was older than the peer's log, and has since got that far from another's.
    pub(super) fn has_caught_up(&self, log: &Log) -> bool {
        self.rift.as_ref().is_some_and(|rift| rift.is_behind)
            && self.heard.as_ref().is_some_and(|heard| heard.floor <= log.csn())
    }

    /// The entry that began a tenure may be lost, or be beyond a rift. A signature in that tenure does as well.
    pub(super) fn proof_to_show(&mut self, log: &Log, keys: Keys) -> Option<Claim> {
        let known = self.heard.as_ref()?.tenure.max(self.shown);
        if known >= Some(log.head.fence.max(log.head.term).tenure) {
            return None;
        }
        self.shown = Some(log.head.fence.max(log.head.term).tenure);
        let proofs = log.proof_of_tenure().into_iter().chain(log.claim(keys.authority));
        proofs.max_by_key(|proof| proof.term).filter(|proof| Some(proof.term.tenure) > known)
    }

    pub(super) fn hear(&mut self, mut status: Status) -> Result<(), ExchangeError> {
        if self.heard.as_ref().is_some_and(|heard| status.number <= heard.number) {
            return Ok(());
        }
        self.feed.csn = self.feed.csn.max(status.csn);
        self.feed.held.merge(&status.held);
        if let Some(earlier) = &self.heard {
            status.held.merge(&earlier.held);
        }
        let bounded = status.held.heads().count() <= MAX_ORIGINS;
        self.heard = Some(status);
        if bounded { Ok(()) } else { Err(ExchangeError::Protocol) }
    }

    /// What the peer has and this site lacks, once it has said.
    pub(super) fn news(&self, log: &Log, held: &Vector) -> Option<BTreeSet<News>> {
        let heard = self.heard.as_ref()?;
        let entries = heard.held.beyond(held).map(|head| News::EntriesOf(head.origin.site));
        Some(entries.chain((heard.csn > log.csn()).then_some(News::Commits)).collect())
    }

    /// Whether the peer would otherwise wait for commits that have left this log.
    fn has_gap_to_tell(&self, log: &Log) -> bool {
        let Some((told, _)) = self.told.as_ref().filter(|_| self.serving.is_some()) else { return false };
        told.floor <= self.feed.csn && self.feed.csn < log.csn() && self.feed.csn < log.floor()
    }

    /// A status, if the site's role or term has changed, or if its log has and that is `wanted`.
    pub(super) fn tell(
        &mut self,
        now: Duration,
        (log, held): (&Log, &Vector),
        (reaches_primary, hub): (bool, Option<SiteId>),
        wanted: bool,
    ) -> Option<Status> {
        let (told, committing) = (self.told.as_ref().map(|(told, _)| told), log.is_committing());
        let same_role = told.is_some_and(|told| {
            (told.reaches_primary, told.hub, told.committing, told.term, told.has_diverged)
                == (reaches_primary, hub, committing, log.head.term, log.head.has_diverged)
        });
        let same_role = same_role && !self.has_gap_to_tell(log) && !self.has_digest_to_tell(now, log);
        if same_role && !wanted {
            return None;
        }
        let (csn, none) = (log.csn(), Vector::default());
        let advanced: Vector = held.beyond(told.map_or(&none, |told| &told.held)).collect();
        if same_role && advanced == none && told.is_some_and(|told| told.csn == csn) {
            return None;
        }
        let number = told.map_or(0, |told| told.number) + 1;
        let digest = log.settled_digest();
        let status = Status {
            number,
            csn,
            chain: log.head.chain,
            term: log.head.term,
            tenure: Some(log.view.regime().tenure),
            held: advanced,
            floor: log.floor(),
            digest,
            has_diverged: log.head.has_diverged,
            reaches_primary,
            committing,
            hub,
        };
        self.audited = digest.map(|_| now).or(self.audited);
        self.told = Some((Status { held: held.clone(), ..status.clone() }, now));
        Some(status)
    }

    pub(super) fn serve(&mut self, log: &Log, keys: Keys, quiet: bool) -> Option<Message> {
        let pull = self.serving.as_mut()?;
        // Every commit comes from the primary, so none is sent back to it.
        if self.heard.as_ref().is_some_and(|heard| heard.committing) {
            self.feed.csn = Csn::max(self.feed.csn, log.csn());
        }
        if let Some(batch) = (!quiet).then(|| self.feed.next(log, keys)).flatten() {
            return Some(Message::Batch(batch));
        }
        let Pull { number, follow, caught_up } = std::mem::replace(pull, Pull { caught_up: true, ..*pull });
        self.serving.take_if(|_| !follow);
        (!caught_up).then_some(Message::CaughtUp(number))
    }
}
