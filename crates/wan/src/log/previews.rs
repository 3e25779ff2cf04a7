//! Carries previews over links, and has the site drop or adopt what it shows ahead of its log.
//!
//! They take the control lane, since the log's is full of the backlog. A site passes on those that it has accepted from
//! their source, so a vessel's save reaches every office by way of the one that is taking its log.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use hawser_model::{Lamport, ObjectId, SiteId, codec};
use hawser_replica::{Command, Herald, MAX_PREVIEWS, Reply, Unwinding, Vector};
use hawser_tree::{Declined, Previews, Prospect, Tips};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{broadcast, mpsc};
use tokio::task::block_in_place;
use tokio::time::{sleep, sleep_until, timeout};

use super::Trader;
use crate::wait::mark::{Marks, Topic};

/// How often a link is looked at, while there may be something to preview and otherwise.
const BUSY_TICK: Duration = Duration::from_millis(200);
const IDLE_TICK: Duration = Duration::from_secs(1);

/// A peer that is going to take entries has usually asked for them by then.
const PULLS_WITHIN: Duration = Duration::from_secs(3);

/// Only huge extended attributes make a preview longer.
const MAX_PREVIEW_LENGTH: usize = 12 << 10;

/// The most origins that a peer may list, for all sources together.
const MAX_ORIGINS: usize = 1 << 20;

/// How often the sources of grafts are asked whether the entries are still to come.
const ASK_EVERY: Duration = Duration::from_secs(10);

/// A source that has not answered in this time is away.
const AWAY_AFTER: Duration = Duration::from_secs(25);

/// See [`Suspects`].
const LOST_AFTER: Duration = Duration::from_secs(120);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Message {
    /// How many of these entries do you lack?
    Question(Vector),
    Answer(u64),
    /// Its tips are only those that differ from the last of that source on this link.
    Previews(Previews),
    /// Preview these objects together.
    Again(Vec<ObjectId>),
}

pub(crate) struct Previewer {
    trader: Arc<Trader>,
    marks: Arc<Marks>,
    accepted: broadcast::Sender<Arc<Previews>>,
    suspects: Mutex<HashMap<SiteId, Suspects>>,
}

/// One source's grafts that seem lost, and since when each has while the log was nearly up to date.
///
/// A source vouches only for entries that it or its own sources hold. Down a large fleet's tree, a preview can be further
/// ahead of its entry than that. If dozens of sites adopted it, each would make a fork, and preview that to the others.
#[derive(Default)]
struct Suspects(HashMap<u64, Duration>);

impl Suspects {
    /// Those of the grafts that seem lost `now` whose entries have had time to come.
    fn confirm(&mut self, now: Duration, mut grafts: Vec<u64>, is_far_behind: bool) -> Vec<u64> {
        let since = |graft| self.0.get(graft).copied().filter(|_| !is_far_behind).unwrap_or(now);
        self.0 = grafts.iter().map(|graft| (*graft, since(graft))).collect();
        grafts.retain(|graft| now >= self.0[graft] + LOST_AFTER);
        grafts
    }
}

/// One link's state.
struct Channel<'a> {
    previewer: &'a Previewer,
    peer: SiteId,
    opened: Instant,
    herald: Herald,
    /// The peer takes entries from this site.
    is_audience: bool,
    /// For each source, its tips as last sent and received.
    told: HashMap<SiteId, Tips>,
    heard: HashMap<SiteId, Tips>,
}

impl Previewer {
    pub(crate) fn new(trader: Arc<Trader>, marks: Arc<Marks>) -> Self {
        Self { trader, marks, accepted: broadcast::Sender::new(64), suspects: Mutex::default() }
    }

    /// Runs until the link ends.
    pub(crate) async fn link(&self, peer: SiteId, round_trip: Duration, mut inbox: mpsc::Receiver<Message>) {
        let herald = Herald::new(round_trip >= hawser_net::FAR_AWAY);
        let (is_audience, told, heard) = Default::default();
        let mut channel =
            Channel { previewer: self, peer, opened: Instant::now(), herald, is_audience, told, heard };
        let (mut accepted, mut next) = (self.accepted.subscribe(), Instant::now());
        loop {
            tokio::select! {
                message = inbox.recv() => match message {
                    Some(message) => channel.handle(message).await,
                    None => return,
                },
                Ok(previews) = accepted.recv() => {
                    if channel.is_audience && previews.source != peer {
                        channel.send(Previews::clone(&previews));
                    }
                }
                () = sleep_until(next.into()) => next = Instant::now() + channel.tick().await,
            }
        }
    }

    /// For the gateway. Never returns. `is_in_touch` says whether the site has a link to any other.
    pub(crate) async fn run(&self, is_in_touch: impl Fn() -> bool) {
        tokio::join!(self.unwind(), self.watch_sources(is_in_touch));
    }

    async fn unwind(&self) {
        let site = &self.trader.site;
        loop {
            let (began, rows) = (Instant::now(), site.view());
            let due = rows.tree().may_unwind().then(|| {
                let has_heard = self.trader.with(|exchange, now, log| exchange.has_heard_of_itself(now, log));
                block_in_place(|| rows.log().unwinding(has_heard))
            });
            drop(rows);
            // There may be thousands of layers, and looking at them must stay a small part of the work.
            let rest = began.elapsed() * 10;
            let has_done_any = match due.flatten() {
                Some(due) => site.execute_remote(Command::Unwind(due)).await.is_ok(),
                None => false,
            };
            if !has_done_any {
                sleep(BUSY_TICK.max(rest)).await;
            }
        }
    }

    async fn watch_sources(&self, is_in_touch: impl Fn() -> bool) {
        let site = &self.trader.site;
        loop {
            sleep(ASK_EVERY).await;
            let (sources, last) = block_in_place(|| {
                let rows = site.view();
                (BTreeSet::from_iter(rows.tree().graft_sources().map(|(_, it)| it)), rows.tree().last_layer())
            });
            join_all(sources.into_iter().map(|source| self.settle_with(source, last, &is_in_touch))).await;
        }
    }

    /// Adopts those of the grafts from `source`, up to the number `last`, whose entries it has lost. If it is away, adopts
    /// those that hold this site's own work back from others. A site that reaches nobody gains nothing by that.
    async fn settle_with(&self, source: SiteId, last: u64, is_in_touch: impl Fn() -> bool) {
        let (site, was_in_touch) = (&self.trader.site, is_in_touch());
        let prospect = match site.view().tree().is_retired(source) {
            true => Some(Prospect::default()),
            false => None,
        };
        let ask = async {
            codec::decode(&timeout(AWAY_AFTER, self.marks.ask(source, Topic::Prospect)).await.ok()?).ok()
        };
        let prospect = if prospect.is_some() { prospect } else { ask.await };
        let is_hopeless = || {
            was_in_touch && is_in_touch() && !self.trader.with(|exchange, _, log| exchange.is_far_behind(log))
        };
        let gives_up = prospect.is_none() && is_hopeless();
        let mut grafts = block_in_place(|| {
            let rows = site.view();
            let awaited =
                || rows.tree().awaited_grafts().into_iter().filter(|(_, from)| gives_up && *from == source);
            match &prospect {
                Some(prospect) => rows.tree().lost_grafts((source, last), prospect, &rows.log().tips()),
                None => awaited().map(|(number, _)| number).collect(),
            }
        });
        if prospect.is_some() && self.trader.is_large_fleet.load(Relaxed) {
            let (now, is_far_behind) =
                self.trader.with(|exchange, now, log| (now, exchange.is_far_behind(log)));
            grafts = self.suspects.lock().entry(source).or_default().confirm(now, grafts, is_far_behind);
        }
        if !grafts.is_empty() {
            tracing::info!(%source, changes = grafts.len(), is_away = gives_up, "logging another site's changes as this one's, since their entries have not come");
            let _ =
                site.execute_remote(Command::Unwind(Unwinding::Adopt { grafts, may_come: gives_up })).await;
        }
    }
}

impl Channel<'_> {
    /// Returns when to call it again.
    async fn tick(&mut self) -> Duration {
        let (trader, peer) = (&self.previewer.trader, self.peer);
        let audience = trader.in_turn(|exchange, _, log| exchange.audience(log, peer)).await;
        // Until the two have been introduced, whatever is said is lost.
        let audience = audience.filter(|_| self.previewer.marks.wait_of(peer).is_some());
        self.is_audience = audience.is_some();
        let Some(audience) = audience else {
            return if self.opened.elapsed() < PULLS_WITHIN { BUSY_TICK } else { IDLE_TICK };
        };
        let (question, subjects, has_layers) = block_in_place(|| {
            let (rows, now) = (trader.site.view(), trader.started.elapsed());
            let (log, herald) = (rows.log(), &mut self.herald);
            let has_layers = rows.tree().lead().has_layers();
            (
                herald.poll_question(now, &log, &audience),
                herald.poll_subjects(now, &log, &audience),
                has_layers,
            )
        });
        question.into_iter().for_each(|question| _ = self.tell(Message::Question(question)));
        subjects.chunks(MAX_PREVIEWS).for_each(|subjects| self.offer(subjects.to_vec()));
        if has_layers || self.herald.is_busy() { BUSY_TICK } else { IDLE_TICK }
    }

    async fn handle(&mut self, message: Message) {
        let site = &self.previewer.trader.site;
        match message {
            Message::Question(entries) => {
                self.tell(Message::Answer(block_in_place(|| {
                    entries.count_beyond(&site.view().log().held())
                })));
            }
            Message::Answer(lacked) => {
                tracing::debug!(peer = %self.peer, lacked, "a peer has said how far behind it is");
                self.herald.handle_answer(lacked);
            }
            Message::Again(subjects) => self.offer(vec![subjects]),
            Message::Previews(previews) => self.accept(previews).await,
        }
    }

    async fn accept(&mut self, mut previews: Previews) {
        if self.heard.values().map(|tips| tips.len() + 1).sum::<usize>() > MAX_ORIGINS {
            return;
        }
        let tips = self.heard.entry(previews.source).or_default();
        tips.append(&mut previews.tips);
        previews.tips = tips.clone();
        // What room is left is for this site's own saves.
        if !self.previewer.trader.site.content().space().is_ok_and(|it| it.free_bytes > it.headroom_bytes) {
            return;
        }
        let command = Command::Preview { via: self.peer, previews: previews.clone() };
        let began = Instant::now();
        let reply = self.previewer.trader.site.execute_remote(command).await;
        tracing::debug!(peer = %self.peer, count = previews.list.len(), took = ?began.elapsed(), "took previews in");
        let (Ok(Reply::Previewed(outcomes)), true) = (reply, previews.source == self.peer) else { return };
        for (preview, outcome) in std::mem::take(&mut previews.list).into_iter().zip(outcomes) {
            match outcome {
                Ok(()) => previews.list.push(preview),
                Err(Declined::InTheWay(rivals)) => {
                    _ = self.tell(Message::Again([rivals, preview.subjects].concat()))
                }
                Err(why) => tracing::debug!(?why, "declined a preview"),
            }
        }
        let _ = self.previewer.accepted.send(previews.into());
    }

    fn offer(&mut self, subjects: Vec<Vec<ObjectId>>) {
        self.send(block_in_place(|| self.previewer.trader.site.view().log().previews(subjects)));
    }

    fn send(&mut self, mut previews: Previews) {
        previews.list.retain(|preview| codec::encode(preview).len() <= MAX_PREVIEW_LENGTH);
        let (source, tips) = (previews.source, std::mem::take(&mut previews.tips));
        let told = self.told.entry(source).or_default();
        // A source that has been restored has fewer origins than it had.
        previews.tips.extend(
            told.keys().filter(|origin| !tips.contains_key(origin)).map(|origin| (*origin, Lamport(0))),
        );
        previews.tips.extend(tips.iter().filter(|(origin, tip)| told.get(origin) != Some(tip)));
        let count = previews.list.len();
        if count > 0 && self.tell(Message::Previews(previews)) {
            tracing::debug!(peer = %self.peer, %source, count, "sent previews");
            self.told.insert(source, tips);
        }
    }

    fn tell(&self, message: Message) -> bool {
        self.previewer.marks.tell_previews(self.peer, message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_graft_is_lost_only_once_it_has_long_seemed_so_to_a_site_that_is_not_behind() {
        let mut suspects = Suspects::default();
        let mut look = |seconds, grafts: &[u64], is_far_behind| {
            suspects.confirm(Duration::from_secs(seconds), grafts.to_vec(), is_far_behind)
        };
        assert!(look(0, &[1, 2], false).is_empty());
        assert!(look(500, &[1, 2], true).is_empty());
        assert!(look(600, &[1], false).is_empty());
        assert_eq!(look(620, &[1, 2, 3], false), [1]);
    }
}
