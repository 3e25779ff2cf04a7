//! Where one peer's wishes wait for their patches. The link does not wait with them.
//!
//! The desk reckons how many bytes it has given the link to carry. While that is many, patches are compressed
//! hard. While it is few they are made quickly, and what an idle link could have carried goes as plain blobs.

use std::collections::HashMap;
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

/// A file that has the processors to itself is made and rebuilt at about this speed.
const LONE_BYTES_PER_SECOND: f64 = 2.5e6;

/// The share of a file that a patch is hoped to save, with a base and without.
const GAIN_WITH_BASE: f64 = 0.7;
const GAIN_ALONE: f64 = 0.4;

/// How long a busy link lets a pressing file be compressed, as a share of what its plain blobs would take.
const PRESSING_DELAY: f64 = 0.4;

/// How many chunks of new files are remembered, in all and of each.
const MAX_CHUNKS: usize = 1 << 16;
const MAX_CHUNKS_OF_A_FILE: usize = 1 << 14;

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
    /// The new file in which each chunk was last met.
    chunks: HashMap<FileTag, Content>,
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
            chunks: HashMap::new(),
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
                None => {
                    tracing::debug!(file = ?pending.ask.file(), rate = link.rate, "a patch would be of no use");
                    ready.push(answered(pending, None));
                }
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
    fn pair_for(&mut self, pending: &Pending, link: LinkState) -> Option<(Pair, bool)> {
        let (wish, store) = (pending.ask.wish.as_ref()?, &self.workshop.store);
        let content = Content { id: ContentId(pending.ask.id.0), size: wish.size };
        let is_slow = link.rate < BYTES_PER_THREAD_SECOND * self.workshop.threads() as f64;
        let pair = (is_slow && wish.version == VERSION && is_expandable(store, content)).then(|| {
            let base = wish.base.filter(|&base| store.holds(base).unwrap_or(false));
            Pair { content, base }
        })?;
        let twin = wish.is_guess.then(|| self.twin_of(content)).flatten();
        Some((Pair { base: twin.or(pair.base), ..pair }, wish.is_guess && twin.is_none()))
    }

    /// An earlier new file with a good part of the same chunks. As plain blobs, those would cross only once.
    fn twin_of(&mut self, content: Content) -> Option<Content> {
        let blobs = self.workshop.store.blobs(content, MAX_CHUNKS_OF_A_FILE).ok()??;
        if self.chunks.len() > MAX_CHUNKS {
            self.chunks.clear();
        }
        let mut shared = HashMap::<Content, usize>::new();
        for &id in &blobs {
            self.chunks
                .insert(id.into(), content)
                .into_iter()
                .for_each(|other| *shared.entry(other).or_default() += 1);
        }
        let twins = shared.into_iter().filter(|&(other, count)| other != content && count > blobs.len() / 8);
        twins.max_by_key(|&(other, count)| (count, other)).map(|(other, _)| other)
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
                let (size, gain) = (pair.content.size, pair.base.map_or(GAIN_ALONE, |_| GAIN_WITH_BASE));
                let level = pending.ask.wish.as_ref().and_then(|wish| wish.level);
                let seconds =
                    size as f64 / (BYTES_PER_THREAD_SECOND * threads as f64).max(LONE_BYTES_PER_SECOND);
                // An asker that names a level has part of the patch already, and a new link's rate is only a guess.
                if level.is_none() && seconds > slack + gain * size as f64 / link.rate {
                    tracing::debug!(?pair, rate = link.rate, "plain blobs will be quicker than a patch");
                    return Some(None);
                }
                let (haste, slack) = if pending.class.is_pressing() {
                    (Haste::Person, slack.min(PRESSING_DELAY * size as f64 / link.rate))
                } else {
                    (Haste::Link, slack)
                };
                let terms = Terms { rate: link.rate, slack, is_hinted: pending.ask.hint.is_some(), level };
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use hawser_content::Store;

    use super::super::craft::tests::{gzip, text};
    use super::super::{Level, Wish};
    use super::*;
    use crate::fetch::message::Ask;
    use crate::fetch::queue::AskQueue;

    /// What a new desk answers to wishes for these files.
    fn offers(workshop: &Arc<Workshop>, rate: f64, files: &[Content], wish: Wish) -> Vec<Option<Offer>> {
        let ask = |&content: &Content| {
            let wish = Some(Box::new(Wish { size: content.size, ..wish }));
            Ask { id: content.into(), part_of: None, hint: None, relayed: None, wish }
        };
        let (mut queue, mut desk) = (AskQueue::default(), Desk::new(Arc::clone(workshop)));
        queue.push(Class::Medium, files.iter().map(ask).collect()).unwrap();
        let link = LinkState { rate, is_busy: true };
        let mut ready = desk.step(std::iter::from_fn(|| queue.pop(Class::Medium.way())).collect(), link);
        while !desk.is_empty() {
            std::thread::sleep(Duration::from_millis(5));
            ready.extend(desk.step(Vec::new(), link));
        }
        ready.sort_by_key(|pending| pending.ticket.0);
        ready
            .into_iter()
            .map(|it| if let Search::Offered(offer) = it.search { Some(*offer) } else { None })
            .collect()
    }

    #[test]
    fn a_patch_is_made_once_and_only_for_a_slow_link_and_this_version() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Default::default()).unwrap();
        let (workshop, files) = (Workshop::new(store.clone()), [gzip(&store, &text(1)[9..])]);
        let base = Some(gzip(&store, &text(1)));
        let wish = Wish { version: VERSION, size: 0, base, is_guess: false, level: None };
        assert_eq!(offers(&workshop, 1e8, &files, wish), [None]);
        assert_eq!(offers(&workshop, 1e5, &files, Wish { version: (0, 0), ..wish }), [None]);
        let first = offers(&workshop, 1e5, &files, Wish { level: Some(Level::Usual), ..wish });
        assert_eq!(first[0].as_ref().map(|offer| (offer.base, offer.level)), Some((base, Level::Usual)));
        assert_eq!(offers(&workshop, 1e5, &files, Wish { level: Some(Level::Hardest), ..wish }), first);
    }

    #[test]
    fn new_files_that_share_chunks_do_not_cost_them_twice() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Default::default()).unwrap();
        let shared = Vec::from_iter((1..12).flat_map(text));
        let files = [20, 21].map(|seed| gzip(&store, &[shared.clone(), text(seed)].concat()));
        let wish = Wish { version: VERSION, size: 0, base: None, is_guess: true, level: None };
        let second = offers(&Workshop::new(store), 1e5, &files, wish).remove(1).unwrap();
        assert!(second.base == Some(files[0]) && second.patch.size < files[1].size / 4, "{second:?}");
    }
}
