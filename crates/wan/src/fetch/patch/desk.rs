//! Where one peer's wishes wait for their patches. The link does not wait with them.
//!
//! The desk reckons how many bytes it has given the link to carry. While that is many, patches are compressed
//! hard. While it is few they are made quickly, and what an idle link could have carried goes as plain blobs.
//! So a large file crosses from both ends: as patches from its start, and as plain blobs from its end.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use hawser_model::{Content, ContentId};

use super::craft::{HARD_BYTES_PER_SECOND, Pair, Terms, is_expandable};
use super::slice::{SLICED_FROM_BYTES, Unshared};
use super::workshop::{Haste, Stock, Workshop};
use super::{Level, Offer, Patch, VERSION, Wish};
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

/// A link is given the end of a large file when it has less than this to carry, since the asks take a few round trips.
const LEAD_SECONDS: f64 = 3.0;
const CHUNK_BYTES: f64 = 80e3;

/// So much of a file that is being cut will soon be at work, and does not go plain.
const SOON_BEGUN_BYTES: u64 = 32 << 20;

#[derive(Clone, Copy)]
pub struct LinkState {
    /// Bytes a second.
    pub rate: f64,
    /// How many asks are waiting for it.
    pub asks: usize,
}

pub struct Desk {
    workshop: Arc<Workshop>,
    waiting: Vec<Waiting>,
    /// What the link has yet to carry of this desk's. Below zero, what it could have carried and was not given.
    owed_bytes: f64,
    /// For how long it has been kept busy by other files.
    crowded_seconds: f64,
    /// Whether there is a thread for every wish.
    is_short: bool,
    stepped_at: Instant,
    /// The new file in which each chunk was last met.
    chunks: HashMap<FileTag, Content>,
}

struct Waiting {
    pending: Pending,
    pair: Pair,
    any_base: bool,
    promised_bytes: u64,
    /// Only of a large file.
    unshared: Option<Unshared>,
}

impl Desk {
    pub fn new(workshop: Arc<Workshop>) -> Self {
        Self {
            workshop,
            waiting: Vec::new(),
            owed_bytes: 0.0,
            crowded_seconds: 0.0,
            is_short: true,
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
                    let large = Some(pair).filter(|pair| pair.content.size >= SLICED_FROM_BYTES);
                    let unshared = large.and_then(|pair| Unshared::of(&self.workshop.store, pair).ok());
                    self.waiting.push(Waiting { pending, pair, any_base, promised_bytes: 0, unshared })
                }
                None => {
                    tracing::debug!(file = ?pending.ask.file(), rate = link.rate, "a patch would be of no use");
                    ready.push(answered(pending, None));
                }
            }
        }
        let slices =
            self.waiting.iter().map(|it| 1 + (2 * it.pair.content.size / SLICED_FROM_BYTES) as usize);
        self.is_short = self.waiting.len() <= self.workshop.threads();
        let threads = slices.sum::<usize>().min(self.workshop.threads());
        for mut waiting in std::mem::take(&mut self.waiting) {
            if waiting.any_base {
                waiting.pair = self.workshop.with_any_base(waiting.pair);
            }
            match self.attend(&mut waiting, link, threads) {
                Some(offer) => ready.push(answered(waiting.pending, offer)),
                None => self.waiting.push(waiting),
            }
        }
        while let Some(last) = self.waiting.pop_if(|last| {
            -self.owed_bytes >= last.pair.content.size as f64
                && matches!(self.workshop.stock(last.pair)[..], [(_, Stock::Absent(_))])
        }) {
            self.owed_bytes += last.pair.content.size as f64;
            ready.push(answered(last.pending, None));
        }
        ready
    }

    fn reckon(&mut self, link: LinkState) {
        let seconds = std::mem::replace(&mut self.stepped_at, Instant::now()).elapsed().as_secs_f64();
        self.owed_bytes -= seconds * link.rate;
        if link.asks == 0 {
            self.crowded_seconds = 0.0;
        } else if self.owed_bytes < 0.0 {
            self.crowded_seconds += seconds.min(1.0);
        }
        if link.asks > 0 || self.waiting.is_empty() {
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
        let is_open = wish.is_guess && wish.range == (0..wish.size);
        let twin = is_open.then(|| self.twin_of(content)).flatten();
        Some((Pair { base: twin.or(pair.base), ..pair }, is_open && twin.is_none()))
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
        let (pair, Wish { range: wished, threads: askers, .. }) =
            (waiting.pair, *waiting.pending.ask.wish.clone()?);
        // It may have been made for a slower link.
        let is_soon_undone = |patch: &Patch| {
            let seconds = patch.content.size as f64 / (HARD_BYTES_PER_SECOND * f64::from(askers));
            patch.level != Level::Hard || seconds < patch.plain_bytes as f64 / link.rate
        };
        let mut slices = self.workshop.stock(pair);
        slices.retain(|(range, _)| range.start < wished.end && wished.start < range.end);
        let made = slices.iter().take_while(|(_, stock)| matches!(stock, Stock::Made(_))).count();
        let patches = Vec::from_iter(slices.drain(..made).filter_map(|(_, stock)| match stock {
            Stock::Made(made) => Some(made?.0.clone()).filter(is_soon_undone),
            _ => None,
        }));
        if patches.iter().any(|patch| self.workshop.store.has_damage_in(patch.content).unwrap_or(true)) {
            self.workshop.discard(pair.content);
            return Some(None);
        }
        if !patches.is_empty() {
            let bytes: u64 = patches.iter().map(|patch| patch.content.size).sum();
            self.owed_bytes += bytes as f64 - waiting.promised_bytes as f64;
        }
        let mut rest =
            slices.first().map_or(wished.end, |(range, _)| range.start.max(wished.start))..wished.end;
        let (mut begun_until, mut has_threads) = (rest.start, true);
        for (range, stock) in slices {
            if let Stock::Absent(slice) = stock {
                // In a longer backlog, an idle link says so more surely than one reading of its rate.
                if slice.is_none() && self.is_short && !self.is_quicker(waiting, link, threads) {
                    tracing::debug!(?pair, rate = link.rate, "plain blobs will be quicker than a patch");
                    return Some(None);
                }
                has_threads = has_threads && self.begin(waiting, range.clone(), link);
                if !has_threads {
                    continue;
                }
            }
            begun_until = range.end.min(range.start.max(rest.start) + SOON_BEGUN_BYTES);
        }
        if let Some(unshared) = &waiting.unshared
            && link.asks as f64 * CHUNK_BYTES < LEAD_SECONDS * link.rate
            && self.owed_bytes < LEAD_SECONDS * link.rate
            && begun_until < rest.end
        {
            let plain = unshared.tail(&(begun_until..rest.end), (LEAD_SECONDS * link.rate) as u64);
            // For the second half of their time they are seen in the queue.
            self.owed_bytes = self.owed_bytes.max(0.0) + unshared.bytes_in(&plain) as f64 / 2.0;
            rest.end = plain.start;
        }
        (rest != wished || rest.is_empty()).then(|| Offer::new(wished, pair.base, patches, rest))
    }

    /// For how many seconds the link has other things to carry.
    fn slack(&self, link: LinkState) -> f64 {
        self.owed_bytes.max(0.0) / link.rate + self.crowded_seconds
    }

    fn is_quicker(&self, Waiting { pending, pair, .. }: &Waiting, link: LinkState, threads: usize) -> bool {
        let (size, gain) = (pair.content.size as f64, pair.base.map_or(GAIN_ALONE, |_| GAIN_WITH_BASE));
        let seconds = size / (BYTES_PER_THREAD_SECOND * threads as f64).max(LONE_BYTES_PER_SECOND);
        // An asker that has been offered some has part of it already, and a new link's rate is only a guess.
        let is_resumed = pending.ask.wish.as_ref().is_some_and(|it| it.level.is_some() || it.range.start > 0);
        is_resumed || seconds <= self.slack(link) + gain * size / link.rate
    }

    fn begin(&mut self, waiting: &mut Waiting, range: Range<u64>, link: LinkState) -> bool {
        let (Pending { class, ask, .. }, size) = (&waiting.pending, range.end - range.start);
        let (haste, slack) = if class.is_pressing() {
            (Haste::Person, self.slack(link).min(PRESSING_DELAY * size as f64 / link.rate))
        } else {
            (Haste::Link, self.slack(link))
        };
        // The end of a large file is sent only for want of patches, which is no reason to take longer over those.
        let slack = if waiting.unshared.is_some() { (slack - 2.0 * LEAD_SECONDS).max(0.0) } else { slack };
        let level = ask.wish.as_ref().and_then(|wish| {
            let keeps_up = usize::from(wish.threads) >= self.workshop.threads()
                || f64::from(wish.threads) * HARD_BYTES_PER_SECOND >= 2.0 * link.rate;
            wish.level.or((!keeps_up).then_some(Level::Usual))
        });
        let terms = Terms { rate: link.rate, slack, is_hinted: ask.hint.is_some(), level };
        let is_begun = self.workshop.begin(waiting.pair, range, terms, haste);
        if is_begun && waiting.unshared.is_none() {
            waiting.promised_bytes = MAX_PROMISED_BYTES.min(size / FILE_BYTES_PER_PATCH_BYTE);
            self.owed_bytes += waiting.promised_bytes as f64;
        }
        is_begun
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

    use super::super::craft::tests::{gzip, long_pair, text};
    use super::*;
    use crate::fetch::message::Ask;
    use crate::fetch::queue::AskQueue;

    /// What a new desk answers to wishes for these files.
    fn offers(workshop: &Arc<Workshop>, rate: f64, files: &[Content], wish: Wish) -> Vec<Option<Offer>> {
        offers_over(workshop, LinkState { rate, asks: 1000 }, files, wish)
    }

    fn wishes(files: &[Content], wish: Wish) -> Vec<Pending> {
        let ask = |&content: &Content| {
            let wish = Some(Box::new(Wish {
                size: content.size,
                range: wish.range.start..wish.range.end.min(content.size),
                ..wish
            }));
            Ask { id: content.into(), part_of: None, hint: None, relayed: None, wish }
        };
        let mut queue = AskQueue::default();
        queue.push(Class::Medium, files.iter().map(ask).collect()).unwrap();
        std::iter::from_fn(|| queue.pop(Class::Medium.way())).collect()
    }

    fn offers_over(
        workshop: &Arc<Workshop>,
        link: LinkState,
        files: &[Content],
        wish: Wish,
    ) -> Vec<Option<Offer>> {
        let mut desk = Desk::new(Arc::clone(workshop));
        let mut ready = desk.step(wishes(files, wish), link);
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
        let wish = Wish {
            version: VERSION,
            threads: 8,
            size: 0,
            range: 0..u64::MAX,
            base,
            is_guess: false,
            level: None,
        };
        assert_eq!(offers(&workshop, 1e8, &files, wish.clone()), [None]);
        assert_eq!(offers(&workshop, 1e5, &files, Wish { version: [0; 3], ..wish.clone() }), [None]);
        let first = offers(&workshop, 1e5, &files, Wish { level: Some(Level::Usual), ..wish.clone() });
        assert_eq!(
            first[0].as_ref().map(|offer| (offer.base, offer.patches[0].level)),
            Some((base, Level::Usual))
        );
        assert_eq!(offers(&workshop, 1e5, &files, Wish { level: Some(Level::Hard), ..wish }), first);
    }

    #[test]
    fn a_large_file_is_offered_before_all_its_patches_are_made_and_its_end_goes_to_an_idle_link() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Default::default()).unwrap();
        let (Pair { content, base }, workshop) = (long_pair(&store), Workshop::with_threads(store, 1));
        let offer = |range, asks| {
            let wish =
                Wish { version: VERSION, threads: 8, size: 0, range, base, is_guess: false, level: None };
            offers_over(&workshop, LinkState { rate: 1e5, asks }, &[content], wish).remove(0).unwrap()
        };
        let first = offer(0..content.size, 1000);
        assert_eq!(first.rest, first.patches[0].range.end..content.size);
        let second = offer(first.rest, 0);
        assert!((content.size - 1_000_000..content.size).contains(&second.rest.end), "{second:?}");
    }

    #[test]
    fn one_high_reading_of_the_rate_does_not_send_a_backlog_plain() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Default::default()).unwrap();
        let files = [1, 2, 3].map(|seed| gzip(&store, &text(seed)));
        let wish = Wish {
            version: VERSION,
            threads: 8,
            size: 0,
            range: 0..u64::MAX,
            base: None,
            is_guess: false,
            level: None,
        };
        let link = LinkState { rate: 0.9 * BYTES_PER_THREAD_SECOND, asks: 1000 };
        let ready = Desk::new(Workshop::with_threads(store, 1)).step(wishes(&files, wish), link);
        assert!(ready.is_empty(), "{ready:?}");
    }

    #[test]
    fn new_files_that_share_chunks_do_not_cost_them_twice() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Default::default()).unwrap();
        let shared = Vec::from_iter((1..12).flat_map(text));
        let files = [20, 21].map(|seed| gzip(&store, &[shared.clone(), text(seed)].concat()));
        let wish = Wish {
            version: VERSION,
            threads: 8,
            size: 0,
            range: 0..u64::MAX,
            base: None,
            is_guess: true,
            level: None,
        };
        let second = offers(&Workshop::new(store), 1e5, &files, wish).remove(1).unwrap();
        assert!(
            second.base == Some(files[0]) && second.patches[0].content.size < files[1].size / 4,
            "{second:?}"
        );
    }
}
