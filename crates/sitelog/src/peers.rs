//! What this node has heard from the others. All times are monotonic, and none is needed for safety.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use crate::admission::Report;
use crate::types::{LogId, Vote};

/// A node that has been silent for this long is shown as down.
pub(crate) const DOWN_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Peer {
    /// Where it says that it is, which may be newer than the membership.
    address: Option<String>,
    answered: Option<Instant>,
    /// Its last report, and when that was asked for.
    report: Option<(Report, Instant)>,
    /// What it really said, if it has applied another history. `report` is then blank.
    rival: Option<Report>,
    ticket: u64,
}

/// Holds only nodes with a certificate of this site.
#[derive(Default)]
pub(crate) struct Peers {
    peers: BTreeMap<u64, Peer>,
    /// When a node was last found to have restarted.
    restart_seen: Option<Instant>,
    /// When this node last dropped its history.
    gave_way: Option<Instant>,
    /// The tickets that were known when this node's latest campaign began.
    campaign: Option<(Vote, BTreeMap<u64, u64>)>,
    /// When this node last worked on sending a snapshot.
    pub snapshot_active: Option<Instant>,
    /// The latest point from which anyone thinks that the site may have forgotten entries.
    pub cold_from: Option<u64>,
    /// The delay of the quickest majority's disks. See [`crate::fitness`].
    pub pace: Duration,
    /// The slowest that it has been since this node began to wait for its own disk.
    pub worst_pace: Duration,
    /// For how many looks in a row each node has been fitter than this one or, if negative, less fit.
    pub streaks: BTreeMap<u64, i32>,
}

impl Peers {
    pub fn introduce(&mut self, id: u64, address: String) {
        self.peers.entry(id).or_default().address = Some(address);
    }

    pub fn addresses(&self) -> impl Iterator<Item = (u64, String)> {
        self.peers.iter().filter_map(|(&id, peer)| Some((id, peer.address.clone()?)))
    }

    pub fn address(&self, id: u64) -> Option<String> {
        self.peers.get(&id)?.address.clone()
    }

    pub fn note_answer(&mut self, id: u64) {
        self.peers.entry(id).or_default().answered = Some(Instant::now());
    }

    pub fn answered_within(&self, id: u64, period: Duration) -> bool {
        self.peers.get(&id).and_then(|peer| peer.answered).is_some_and(|at| at.elapsed() < period)
    }

    pub fn note_cold(&mut self, cold_from: Option<u64>) {
        self.cold_from = self.cold_from.max(cold_from);
    }

    pub fn note_report(&mut self, id: u64, report: Report, is_rival: bool, asked: Instant) {
        if Some(asked) < self.gave_way {
            return;
        }
        let (report, rival) =
            if is_rival { (Report::blank(report.run), Some(report)) } else { (report, None) };
        self.note_cold(report.cold_from);
        let peer = self.peers.entry(id).or_default();
        if peer.report.as_ref().is_none_or(|(last, _)| last.run != report.run) {
            self.restart_seen = Some(Instant::now());
        }
        (peer.report, peer.rival) = (Some((report, asked)), rival);
    }

    /// What was compared with this node's history no longer holds.
    pub fn forget_reports(&mut self) {
        self.peers.values_mut().for_each(|peer| (peer.report, peer.rival) = (None, None));
        (self.gave_way, self.cold_from) = (Some(Instant::now()), None);
    }

    pub fn is_rival(&self, id: u64) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.rival.is_some())
    }

    /// Whether that run of a node has been found to share this one's history.
    pub fn is_kin(&self, id: u64, run: u64) -> bool {
        let report = self.peers.get(&id).and_then(|peer| peer.report.as_ref());
        !self.is_rival(id) && report.is_some_and(|(report, _)| report.run == run)
    }

    /// The nodes that are not down, and share this one's history.
    pub fn kin(&self) -> BTreeSet<u64> {
        self.peers.keys().copied().filter(|&id| self.report(id).is_some() && !self.is_rival(id)).collect()
    }

    /// The reports of the rest that are not down.
    pub fn rivals(&self) -> BTreeMap<u64, Report> {
        let up = self.peers.iter().filter(|(id, _)| self.report(**id).is_some());
        up.filter_map(|(&id, peer)| Some((id, peer.rival.clone()?))).collect()
    }

    /// The last report of a node that is not down.
    pub fn report(&self, id: u64) -> Option<&Report> {
        let (report, _) = self.peers.get(&id)?.report.as_ref()?;
        self.answered_within(id, DOWN_AFTER).then_some(report)
    }

    /// Where a node's log ended when it was last heard from, however long ago.
    pub fn last_known(&self, id: u64) -> Option<LogId> {
        self.peers.get(&id)?.report.as_ref()?.0.last
    }

    /// The last report of each node that is not down.
    pub fn reports(&self) -> BTreeMap<u64, Report> {
        self.peers.keys().filter_map(|&id| Some((id, self.report(id)?.clone()))).collect()
    }

    /// The same, less any that is older than another node's restart: in between, that node may have
    /// handed over something that it has since forgotten.
    pub fn settled_reports(&self) -> BTreeMap<u64, Report> {
        let mut reports = self.reports();
        reports.retain(|id, _| self.peers[id].report.as_ref().map(|(_, asked)| *asked) > self.restart_seen);
        reports
    }

    /// Whether each node that is not down has been alive after `time`. An answer to an earlier question may outlive its sender.
    pub fn all_have_reported_since(&self, time: Instant) -> bool {
        self.reports()
            .keys()
            .all(|id| self.peers[id].report.as_ref().is_some_and(|(_, asked)| time <= *asked))
    }

    pub fn note_ticket(&mut self, id: u64, ticket: u64) {
        self.peers.entry(id).or_default().ticket = ticket;
    }

    /// The ticket to show to `voter` in the campaign for `vote`. All of a campaign's tickets are
    /// fixed before its first request leaves.
    pub fn ticket(&mut self, vote: Vote, voter: u64) -> Option<u64> {
        if self.campaign.as_ref().is_none_or(|(latest, _)| latest.leader_id < vote.leader_id) {
            self.campaign = Some((vote, self.peers.iter().map(|(&id, peer)| (id, peer.ticket)).collect()));
        }
        self.campaign.as_ref().filter(|(latest, _)| *latest == vote)?.1.get(&voter).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_answer_does_not_show_that_its_sender_still_lives() {
        let (mut peers, before) = (Peers::default(), Instant::now());
        let began = before + Duration::from_millis(1);
        for (asked, lives) in [(before, false), (began, true)] {
            peers.note_report(1, Report::blank(0), false, asked);
            peers.note_answer(1);
            assert_eq!(peers.all_have_reported_since(began), lives);
        }
    }
}
