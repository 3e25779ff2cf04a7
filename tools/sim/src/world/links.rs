//! Links between sites. Each carries encoded messages in order, until it is cut.

use std::collections::VecDeque;
use std::time::Duration;

use hawser_model::codec;
use hawser_replica::{Batch, Command, EFFORT, Impasse, Log, MAX_MESSAGE_BYTES, Message, Reply};

use super::World;
use crate::check::{
    Checked,
    Promise::{Digest, Protocol},
    ensure,
};
use crate::history::SiteIndex;

/// How many messages a lane takes before its sender has to wait.
const LANE_MESSAGES: usize = 4;

/// No exchange needs nearly so many rounds. One that does is going round in circles.
const MAX_ROUNDS: usize = 2_000;

/// Longer than anti-entropy waits for anything.
const PATIENCE: Duration = Duration::from_secs(7);

/// One direction of a link.
#[derive(Default)]
pub struct Lane {
    queue: VecDeque<Vec<u8>>,
    last: Option<Vec<u8>>,
    /// What has been received, and must be ingested before the next message.
    received: Vec<Batch>,
    pub transfer: Option<super::reclaiming::Transfer>,
    pub muted: bool,
    bytes: usize,
}

impl World {
    /// The sites that `site` has a link to.
    pub fn peers(&self, site: SiteIndex) -> impl Iterator<Item = SiteIndex> {
        self.lanes.range((site, 0)..(site + 1, 0)).map(|((_, peer), _)| *peer)
    }

    /// How much one site has sent another on their present link, before compression.
    pub fn sent_bytes(&self, from: SiteIndex, to: SiteIndex) -> usize {
        self.lanes.get(&(from, to)).map_or(0, |lane| lane.bytes)
    }

    /// A lane whose receiver is in the middle of a long replay, if there is one.
    pub fn replaying(&self) -> Option<(SiteIndex, SiteIndex)> {
        let is_long = |to, lane: &Lane| {
            !lane.received.is_empty() || lane.transfer.is_some() || Log::new(self.rows(to)).is_adopting()
        };
        self.lanes.iter().find(|((_, to), lane)| is_long(*to, lane) && !lane.muted).map(|(ends, _)| *ends)
    }

    pub(super) fn connect(&mut self, a: SiteIndex, b: SiteIndex) {
        if a == b || self.are_estranged(a, b) {
            return;
        }
        for (from, to) in [(a, b), (b, a)] {
            if !self.lanes.contains_key(&(from, to)) {
                let peer = self.sites[to].id;
                self.sites[from].exchange.handle_connected(self.elapsed, peer);
            }
            self.lanes.entry((from, to)).or_default().muted = false;
        }
    }

    pub(super) fn cut(&mut self, a: SiteIndex, b: SiteIndex) {
        for (from, to) in [(a, b), (b, a)] {
            if let Some(lane) = self.lanes.remove(&(from, to)) {
                self.tally.count_if(!lane.queue.is_empty(), "fault: exchange broken half-way");
                let peer = self.sites[to].id;
                self.sites[from].exchange.handle_disconnected(peer);
            }
        }
    }

    pub(super) fn cut_all(&mut self, site: SiteIndex) {
        (0..self.sites.len()).for_each(|peer| self.cut(site, peer));
    }

    /// Delivers at most `limit` messages, and says whether there were any. Batches that have queued up
    /// go as one, and each step of a long replay counts as one more.
    pub(super) fn deliver(&mut self, from: SiteIndex, to: SiteIndex, limit: usize) -> Checked<bool> {
        for count in 0..limit {
            if self.are_estranged(from, to) {
                self.cut(from, to);
            }
            self.fill(from, to)?;
            let Some(lane) = self.lanes.get_mut(&(from, to)).filter(|lane| !lane.muted) else {
                return Ok(count > 0);
            };
            let is_batch = |bytes: &mut Vec<u8>| matches!(codec::decode(bytes), Ok(Message::Batch(_)));
            let mut messages = Vec::new();
            if lane.received.is_empty() {
                let Some(mut first) = lane.queue.pop_front() else {
                    if self.transfer(from, to)? { continue } else { return Ok(count > 0) }
                };
                let more = is_batch(&mut first).then(|| lane.queue.pop_front_if(is_batch)).flatten();
                messages.extend([first].into_iter().chain(more));
                lane.last = messages.last().cloned();
            }
            let refusal = self.receive(from, to, &messages)?;
            // What was on its way may be from a log that has since turned out to differ.
            if let Some(reason) = refusal.clone().filter(|_| self.archive.has_forked) {
                let peer = self.sites[from].id;
                self.sites[to].exchange.handle_refusal(self.elapsed, peer, reason);
                self.cut(from, to);
                self.connect(from, to);
                return Ok(true);
            }
            ensure!(
                refusal.is_none(),
                Protocol,
                "site {to} refused site {from}: {}",
                refusal.unwrap_or_default()
            );
        }
        Ok(limit > 0)
    }

    /// A lane never repeats itself, so the receiver may hang up. It may do nothing worse.
    pub(super) fn repeat(&mut self, from: SiteIndex, to: SiteIndex) -> Checked {
        let last = self.lanes.get(&(from, to)).and_then(|lane| lane.last.clone());
        if let Some(bytes) = last.filter(|_| !self.are_estranged(from, to)) {
            self.tally.count("fault: duplicated message");
            if self.receive(from, to, &[bytes])?.is_some() {
                self.cut(from, to);
            }
        }
        Ok(())
    }

    /// Delivers on all of `lanes` until none has anything to say.
    pub(super) fn talk(&mut self, lanes: &[(SiteIndex, SiteIndex)]) -> Checked {
        let mut waited = false;
        for _ in 0..MAX_ROUNDS {
            let (mut busy, commands) = (false, self.commands);
            for &(from, to) in lanes {
                busy |= self.deliver(from, to, LANE_MESSAGES)?;
            }
            if !busy && waited {
                return Ok(());
            } else if !busy {
                self.pass(PATIENCE)?;
            }
            waited = !busy && commands == self.commands;
        }
        Err(Protocol.broken("the sites never stop talking"))
    }

    pub(super) fn pass(&mut self, span: Duration) -> Checked {
        self.elapsed += span;
        self.living().into_iter().try_for_each(|site| self.do_duties(site, span < PATIENCE))
    }

    fn do_duties(&mut self, index: SiteIndex, may_pause: bool) -> Checked {
        for _ in 0..MAX_ROUNDS {
            if self.sites[index].exchange.is_outdated(&Log::new(self.rows(index))) {
                self.reopen(index);
                self.commands += 1;
            }
            let site = &mut self.sites[index];
            let Some(duty) = site.exchange.duty(self.elapsed, &Log::new(&site.disk.rows), site.effort) else {
                return Ok(());
            };
            self.tally.count_if(matches!(duty, Command::OpenEpoch { .. }), "log: epoch opened");
            self.order(index, duty)?;
            // Other things may happen between its steps.
            if self.sites[index].effort < EFFORT && may_pause {
                return Ok(());
            }
        }
        Err(Protocol.broken(format!("site {index} never ends its duties")))
    }

    fn fill(&mut self, from: SiteIndex, to: SiteIndex) -> Checked {
        let (peer, site) = (self.sites[to].id, &mut self.sites[from]);
        let Some(lane) = self.lanes.get_mut(&(from, to)) else { return Ok(()) };
        let log = Log::new(&site.disk.rows);
        // A node polls only the links that are due, so any other may have only what can wait for a second.
        let mut is_due =
            lane.queue.len() >= LANE_MESSAGES || site.exchange.due(self.elapsed, &log).contains(&peer);
        while lane.queue.len() < LANE_MESSAGES
            && let Some(message) = site.exchange.poll_message(self.elapsed, &log, peer)
        {
            use hawser_replica::Message::{Batch, CaughtUp, Pull, Status};
            let is_news = matches!(&message, Status(status) if status.digest.is_none());
            let is_urgent = is_news || matches!(message, Batch(_) | Pull { .. } | CaughtUp(_));
            ensure!(is_due || !is_urgent, Protocol, "a resting link has {message:?} to send");
            is_due = true;
            let bytes = codec::encode(&message);
            ensure!(bytes.len() <= MAX_MESSAGE_BYTES, Protocol, "a message has {} bytes", bytes.len());
            lane.bytes += bytes.len();
            lane.queue.push_back(bytes);
        }
        Ok(())
    }

    /// Hands messages to their receiver, has it ingest what it has, and returns the reason if it refuses.
    fn receive(&mut self, from: SiteIndex, to: SiteIndex, messages: &[Vec<u8>]) -> Checked<Option<String>> {
        let (peer, site) = (self.sites[from].id, &mut self.sites[to]);
        let lane = self.lanes.get_mut(&(from, to)).expect("it has carried them");
        let mut batches = std::mem::take(&mut lane.received);
        for bytes in messages {
            let message = codec::decode(bytes).map_err(|error| Protocol.broken(error.to_string()))?;
            let handled = site.exchange.handle_message(&Log::new(&site.disk.rows), peer, message);
            let is_forked =
                site.exchange.impasses(self.elapsed).values().any(|impasse| *impasse == Impasse::Fork);
            let sound = !is_forked || self.archive.may_fork || self.archive.has_forked;
            ensure!(sound, Protocol, "site {to} sees a fork where there is none");
            let sound = site.exchange.diverged(&Log::new(&site.disk.rows)).is_empty();
            ensure!(sound, Digest, "site {to} raises a false alarm");
            match handled {
                Ok(batch) => batches.extend(batch),
                Err(error) => return Ok(Some(error.to_string())),
            }
        }
        if batches.is_empty() {
            return Ok(None);
        }
        let command = Command::Ingest { batches: batches.clone(), effort: site.effort };
        match self.execute(to, command)? {
            Ok(Reply::Again) => self.lanes.get_mut(&(from, to)).expect("it is still up").received = batches,
            Ok(_) => self.sites[to].batches.push(batches),
            Err(refusal) => return Ok(Some(refusal.to_string())),
        }
        Ok(None)
    }
}
