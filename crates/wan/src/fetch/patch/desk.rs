//! Where one peer's wishes wait for their patches. The link does not wait with them.
//!
//! The desk reckons how many bytes it has given the link to carry. While that is many, patches are compressed
//! hard. While it is few they are made quickly, and what an idle link could have carried goes as plain blobs.

use std::sync::Arc;
use std::time::Instant;

use hawser_model::{Content, ContentId};

use super::craft::{Pair, Terms, is_expandable};
use super::workshop::{Haste, Stock, Workshop};
use super::{Offer, VERSION};
use crate::fetch::class::Class;
use crate::fetch::message::FileTag;
use crate::fetch::queue::{Pending, Search};

/// A link that carries this much for each thread that could be at work gains nothing by waiting.
const BYTES_PER_THREAD_SECOND: f64 = 1.5e6;

/// What a patch is expected to weigh while it is being made: a part of its file, and no more than is soon done.
const FILE_BYTES_PER_PATCH_BYTE: u64 = 3;
const MAX_PROMISED_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy)]
pub struct LinkState {
    /// Bytes a second.
    pub rate: f64,
    /// Asks are waiting for it.
    pub is_busy: bool,
}

pub struct Desk {
    workshop: Arc<Workshop>,
    waiting: Vec<Waiting>,
    /// What the link has yet to carry of this desk's. Below zero, what it could have carried and was not given.
    owed_bytes: f64,
    /// For how long it has been kept busy by other files.
    crowded_seconds: f64,
    stepped_at: Instant,
}

struct Waiting {
    pending: Pending,
    pair: Pair,
    any_base: bool,
    promised_bytes: u64,
}

impl Desk {
    pub fn new(workshop: Arc<Workshop>) -> Self {
        Self {
            workshop,
            waiting: Vec::new(),
            owed_bytes: 0.0,
            crowded_seconds: 0.0,
            stepped_at: Instant::now(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn hurry(&mut self, file: FileTag) {
        let asks = self.waiting.iter_mut().filter(|it| it.pending.ask.file() == file);
        asks.for_each(|it| it.pending.class = Class::Urgent);
    }

    /// Takes new wishes, and returns the asks that can now be answered. Blocks on the disk.
    pub fn step(&mut self, wishes: Vec<Pending>, link: LinkState) -> Vec<Pending> {
        self.reckon(link);
        let mut ready = Vec::new();
        for pending in wishes {
            match self.pair_for(&pending, link) {
                Some((pair, any_base)) => {
                    self.waiting.push(Waiting { pending, pair, any_base, promised_bytes: 0 })
                }
                None => ready.push(answered(pending, None)),
            }
        }
        let threads = self.waiting.len().min(self.workshop.threads());
        for mut waiting in std::mem::take(&mut self.waiting) {
            match self.attend(&mut waiting, link, threads) {
                Some(offer) => {
                    let bytes = offer.as_ref().map_or(waiting.promised_bytes, |offer| offer.patch.size);
                    self.owed_bytes += bytes as f64 - waiting.promised_bytes as f64;
                    ready.push(answered(waiting.pending, offer));
                }
                None => self.waiting.push(waiting),
            }
        }
        while let Some(last) = self.waiting.pop_if(|last| {
            -self.owed_bytes >= last.pair.content.size as f64
                && matches!(self.workshop.stock(last.pair, last.any_base), Stock::Absent)
        }) {
            self.owed_bytes += last.pair.content.size as f64;
            ready.push(answered(last.pending, None));
        }
        ready
    }

    fn reckon(&mut self, link: LinkState) {
        let seconds = std::mem::replace(&mut self.stepped_at, Instant::now()).elapsed().as_secs_f64();
        self.owed_bytes -= seconds * link.rate;
        if !link.is_busy {
            self.crowded_seconds = 0.0;
        } else if self.owed_bytes < 0.0 {
            self.crowded_seconds += seconds.min(1.0);
        }
        if link.is_busy || self.waiting.is_empty() {
            self.owed_bytes = self.owed_bytes.max(0.0);
        }
    }

    /// What patch is wanted, unless there is no point in one.
    fn pair_for(&self, pending: &Pending, link: LinkState) -> Option<(Pair, bool)> {
        let (wish, store) = (pending.ask.wish.as_ref()?, &self.workshop.store);
        let content = Content { id: ContentId(pending.ask.id.0), size: wish.size };
        let is_slow = link.rate < BYTES_PER_THREAD_SECOND * self.workshop.threads() as f64;
        (is_slow && wish.version == VERSION && is_expandable(store, content)).then(|| {
            let base = wish.base.filter(|&base| store.holds(base).unwrap_or(false));
            (Pair { content, base }, wish.is_guess)
        })
    }

    /// The answer, once there is one.
    fn attend(&mut self, waiting: &mut Waiting, link: LinkState, threads: usize) -> Option<Option<Offer>> {
        let Waiting { pending, pair, any_base, .. } = waiting;
        match self.workshop.stock(*pair, *any_base) {
            Stock::Made(Some(offer)) if self.workshop.store.has_damage_in(offer.patch).unwrap_or(true) => {
                self.workshop.discard(pair.content);
                Some(None)
            }
            Stock::Made(offer) => Some(offer),
            Stock::Making => None,
            Stock::Absent => {
                let slack = self.owed_bytes.max(0.0) / link.rate + self.crowded_seconds;
                let size = pair.content.size;
                if size as f64 / (BYTES_PER_THREAD_SECOND * threads as f64) > slack + size as f64 / link.rate
                {
                    return Some(None);
                }
                let (haste, slack) =
                    if pending.class.is_pressing() { (Haste::Person, 0.0) } else { (Haste::Link, slack) };
                let terms = Terms {
                    rate: link.rate,
                    slack,
                    is_hinted: pending.ask.hint.is_some(),
                    level: pending.ask.wish.as_ref().and_then(|wish| wish.level),
                };
                if self.workshop.begin(*pair, terms, haste) {
                    waiting.promised_bytes = MAX_PROMISED_BYTES.min(size / FILE_BYTES_PER_PATCH_BYTE);
                    self.owed_bytes += waiting.promised_bytes as f64;
                }
                None
            }
        }
    }
}

fn answered(mut pending: Pending, offer: Option<Offer>) -> Pending {
    pending.ask.wish = None;
    Pending { search: offer.map_or(Search::Waited, |offer| Search::Offered(offer.into())), ..pending }
}
