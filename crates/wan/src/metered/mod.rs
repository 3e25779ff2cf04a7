//! A site's link, where its bytes cost money: counts them, and follows the administrator's rules.
//!
//! Invariant: a rule delays only content, never the log. So what waits is shown as incoming, and the rule that ends the wait
//! can always arrive. To the fetcher a vessel that is paused is one that is away, and it catches up in the same way.

mod ledger;
mod terms;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::num::NonZeroU64;
use std::time::{Duration, Instant, SystemTime};

use hawser_model::{Level, ObjectId, SiteId, Time, codec};
use hawser_net::Links;
use hawser_site::{Site, View, blocking};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::wait::mark::Topic;
use crate::{Question, Wan};
pub use ledger::{Carried, Ledger};
pub(crate) use terms::{Standing, Terms};

const TICK: Duration = Duration::from_millis(250);

/// The ledger goes to the site log once so much has been carried, and no more often than this. A crash forgets the rest.
const WRITE_FROM_BYTES: u64 = 256 << 10;
const WRITE_EVERY: Duration = Duration::from_secs(10);

/// Near the end of a budget the rate is capped, so that what is left would last this long. A fast link would else
/// be far beyond it by the next tick.
const LAST_SECONDS: u64 = 2;
const LAST_RATES: std::ops::Range<u64> = 128 << 10..256 << 20;

/// A receipt for less would not be worth its own bytes.
const RECEIPT_FROM_BYTES: u64 = 32 << 10;
const MAX_RECEIPT_LINES: usize = 256;

const MONTHS_REPORTED: usize = 13;

/// What a peer has sent here, by folder and user. A sender knows blobs only by their hashes, so it is told.
pub(crate) type Receipt = BTreeMap<(String, u32), u64>;

/// What `hawser status` says of the site's link.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// In this month.
    pub carried: Carried,
    /// See [`Ledger::metered_bytes`].
    pub metered_bytes: u64,
    /// The peers that have said that no content may cross.
    pub held_by: BTreeSet<SiteId>,
}

/// One node's. It does something only while the node is the gateway.
pub(crate) struct Meter {
    site: Site,
    standing: watch::Sender<Standing>,
    /// The months that this node has added to.
    ledgers: Mutex<BTreeMap<String, Ledger>>,
    /// Not yet entered: by peer, directory and user.
    fetched: Mutex<HashMap<(SiteId, ObjectId, u32), u64>>,
    receipts: Mutex<HashMap<SiteId, Receipt>>,
}

/// `2027-01`.
fn this_month() -> String {
    Time::from(SystemTime::now()).date()[..7].to_owned()
}

/// What the site log has, the latest month first.
pub(crate) fn ledgers(rows: &View) -> Vec<(String, Ledger)> {
    let latest = rows.link_ledgers().into_iter().rev().take(MONTHS_REPORTED);
    latest.filter_map(|(month, bytes)| Some((month, codec::decode(&bytes).ok()?))).collect()
}

impl Wan {
    /// What the link of `site` has carried in its last months, the latest first, however long it takes to reach it.
    pub async fn ledgers_of(&self, site: SiteId) -> Vec<(String, Ledger)> {
        if !self.0.meter.is_kept() {
            return Vec::new();
        } else if site == self.0.net.site() {
            self.ask(Question::WriteLedger).await;
        }
        let mut ledgers: Vec<(String, Ledger)> = self.report_of(site, Topic::Ledgers).await;
        ledgers.iter_mut().for_each(|(_, ledger)| ledger.scale_parts());
        ledgers
    }
}

impl Meter {
    pub fn new(site: Site) -> Self {
        let (standing, ledgers, fetched, receipts) = Default::default();
        Self { site, standing, ledgers, fetched, receipts }
    }

    /// Call it before any link opens. Another node may have been the gateway meanwhile.
    pub fn resume(&self) {
        self.ledgers.lock().retain(|month, ledger| ledger.total.sum() > self.stored(month).total.sum());
        // The rules of a site that has been retired no longer count.
        self.standing.send_modify(|standing| standing.edition = 0);
        self.review(&self.site.view());
    }

    pub fn standing(&self) -> watch::Receiver<Standing> {
        self.standing.subscribe()
    }

    /// Takes in any new rules, so that they hold for all that was logged after them.
    pub fn catch_up(&self, rows: &View) {
        if self.standing.borrow().edition < hawser_tree::edition_of_rules(rows) {
            self.review(rows);
        }
    }

    pub fn reading(&self) -> Option<Reading> {
        let (carried, metered_bytes) = self.with_ledger(|it| (it.total, it.metered_bytes));
        self.is_kept().then(|| Reading {
            carried,
            metered_bytes,
            held_by: self.standing.borrow().held_by.clone(),
        })
    }

    pub fn hear_hold(&self, peer: SiteId, holds: bool) {
        self.standing
            .send_if_modified(|it| if holds { it.held_by.insert(peer) } else { it.held_by.remove(&peer) });
    }

    pub fn note_fetched(&self, blobs: Vec<((SiteId, ObjectId, u32), u64)>) {
        let mut fetched = self.fetched.lock();
        for run in blobs.chunk_by(|a, b| a.0 == b.0) {
            *fetched.entry(run[0].0).or_default() += run.iter().map(|(_, bytes)| bytes).sum::<u64>();
        }
    }

    pub fn take_receipt(&self, peer: SiteId) -> Option<Receipt> {
        let mut receipts = self.receipts.lock();
        let lines = receipts.get_mut(&peer).filter(|it| it.values().sum::<u64>() >= RECEIPT_FROM_BYTES)?;
        Some(std::iter::from_fn(|| lines.pop_first()).take(MAX_RECEIPT_LINES).collect())
    }

    pub fn hear_receipt(&self, receipt: Receipt) {
        let is_sound =
            |((folder, _), _): &((String, _), _)| folder.len() <= hawser_model::MAX_RULE_PATH_BYTES;
        for ((folder, user), sent) in receipt.into_iter().take(MAX_RECEIPT_LINES).filter(is_sound) {
            self.with_ledger(|ledger| ledger.enter(folder, user, Carried { sent, received: 0 }));
        }
    }

    /// For the gateway. `max_rate` is this node's own cap. Never returns.
    pub async fn run(&self, links: &Links, max_rate: Option<NonZeroU64>) {
        let count = async {
            let (mut before, mut news) = ((0, 0), self.standing());
            loop {
                let (now, is_metered) = (links.carried(), !self.standing.borrow().own.unmetered);
                let more = Carried {
                    sent: now.0.saturating_sub(before.0),
                    received: now.1.saturating_sub(before.1),
                };
                before = now;
                self.with_ledger(|ledger| {
                    ledger.total.add(more);
                    ledger.metered_bytes += if is_metered { more.sum() } else { 0 };
                });
                self.review(&self.site.view());
                links.set_cap(self.cap(max_rate));
                let _ = tokio::time::timeout(TICK, news.changed()).await;
            }
        };
        let write = async {
            let (mut written_bytes, mut written_at, mut was_spent) = (0, Instant::now(), false);
            loop {
                tokio::time::sleep(4 * TICK).await;
                self.enter_fetched().await;
                let ((sent, received), is_spent) = (links.carried(), self.standing.borrow().is_spent);
                let is_due = sent + received >= written_bytes + WRITE_FROM_BYTES
                    && written_at.elapsed() >= WRITE_EVERY;
                if is_due || is_spent != was_spent {
                    self.write_down().await;
                    (written_bytes, written_at, was_spent) = (sent + received, Instant::now(), is_spent);
                }
            }
        };
        tokio::join!(count, write);
    }

    /// The most bytes a second, just now.
    pub fn cap(&self, max_rate: Option<NonZeroU64>) -> Option<NonZeroU64> {
        let (used, standing) = (self.with_ledger(|it| it.metered_bytes), self.standing.borrow());
        let left = standing.budget().map(|budget| budget.saturating_sub(used));
        // In few steps, since every peer is told of each.
        let last = left.map(|left| 1 << (left / LAST_SECONDS).max(LAST_RATES.start).ilog2());
        let caps =
            [standing.own.cap_at(SystemTime::now().into()), last.filter(|rate| LAST_RATES.contains(rate))];
        caps.into_iter().flatten().filter_map(NonZeroU64::new).chain(max_rate).min()
    }

    /// Brings the site log's ledgers up to date. Whoever asks for those may just have made a rule.
    pub async fn write_down(&self) {
        self.catch_up(&self.site.view());
        self.enter_fetched().await;
        let ledgers = self.ledgers.lock().clone();
        for (month, ledger) in ledgers {
            if self.is_kept() && ledger != self.stored(&month) {
                self.site.set_link_ledger(month, codec::encode(&ledger)).await;
            }
        }
    }

    fn is_kept(&self) -> bool {
        hawser_tree::level(&self.site.view()) >= Level::RULES
    }

    fn stored(&self, month: &str) -> Ledger {
        let stored = self.site.view().link_ledgers().into_iter().find(|(of, _)| of == month);
        stored.and_then(|(_, bytes)| codec::decode(&bytes).ok()).unwrap_or_default()
    }

    fn with_ledger<T>(&self, work: impl FnOnce(&mut Ledger) -> T) -> T {
        work(self.ledgers.lock().entry(this_month()).or_insert_with_key(|month| self.stored(month)))
    }

    fn review(&self, rows: &View) {
        let (edition, used) = (hawser_tree::edition_of_rules(rows), self.with_ledger(|it| it.metered_bytes));
        self.standing.send_if_modified(|standing| {
            let before = standing.clone();
            if standing.edition < edition {
                let mut others = rows.tree().link_rules();
                standing.own = others.remove(&rows.tree().site()).unwrap_or_default();
                standing.others = others.into();
            }
            standing.is_spent = standing.budget().is_some_and(|budget| used >= budget);
            let has_changed = *standing != before;
            standing.edition = standing.edition.max(edition);
            has_changed
        });
    }

    async fn enter_fetched(&self) {
        let fetched = std::mem::take(&mut *self.fetched.lock());
        if fetched.is_empty() || !self.is_kept() {
            return;
        }
        let rows = self.site.view();
        let lines = blocking(move || {
            let remembered = hawser_tree::storage::Remembered::new(&rows);
            let (view, mut lines) = (hawser_tree::View::new(&remembered), HashMap::<_, u64>::new());
            for ((peer, folder, user), bytes) in fetched {
                let names = Vec::from_iter(view.logged_path(folder).iter().take(2).map(ToString::to_string));
                let folder = if names.is_empty() { ".".to_owned() } else { names.join("/") };
                *lines.entry((peer, folder, user)).or_default() += bytes;
            }
            lines
        })
        .await;
        for ((peer, folder, user), received) in lines {
            self.with_ledger(|ledger| ledger.enter(folder.clone(), user, Carried { sent: 0, received }));
            *self.receipts.lock().entry(peer).or_default().entry((folder, user)).or_default() += received;
        }
    }
}
