//! A gateway's patches, and the threads that make and apply them.
//!
//! A pair is worked on once, whoever asks. What was made or received is kept for the next site that wants
//! it, until it has lain unused or the disk gets tight.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use hawser_content::{Pin, Store};
use hawser_model::Content;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};

use super::Patch;
use super::craft::{self, Pair, Terms};
use super::slice::{self, Slice};
use super::stream::contained;

/// Each takes some 60 MB.
const MAX_THREADS: usize = 8;

/// A slice of this size, which only a file that cannot be cut has, takes up to 700 MB, and a long time.
const LARGE_BYTES: u64 = 16 << 20;

/// How long an unused patch is kept, and besides as long as a poor link would take over it.
const KEPT_FOR: Duration = Duration::from_secs(1800);
const POOR_BYTES_PER_SECOND: u64 = 20_000;
const MAX_FILES: usize = 1 << 18;

/// Patches take at most this part of the room that other sites' work may use.
const ROOM_PER_PATCH_BYTE: u64 = 4;

/// Who is waiting for a piece of work.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Haste {
    /// A person. It has threads of its own, and so waits for no backlog.
    Person,
    Link,
    Nobody,
}

/// How far the work on one slice has come.
#[derive(Clone)]
pub enum Stock {
    /// Without the slice, if the file has yet to be cut.
    Absent(Option<Arc<Slice>>),
    Making,
    /// `None` if plain blobs do as well.
    Made(Option<Arc<(Patch, Pin)>>),
}

/// A patch that has arrived.
pub struct Rebuild {
    pub content: Content,
    pub base: Option<Content>,
    pub patch: Patch,
    pub is_pressing: bool,
}

/// What has come of it.
pub struct Rebuilt {
    pub content: Content,
    /// Of its range.
    pub start: u64,
    pub made: Option<Pin>,
}

pub struct Workshop {
    pub store: Store,
    threads: usize,
    shelf: Mutex<HashMap<Content, Vec<Item>>>,
    making: Benches,
    rebuilding: Benches,
    /// Ticks whenever a thread has finished.
    pub finished: watch::Sender<()>,
}

struct Item {
    base: Option<Content>,
    /// In the order of the file. What lies between them goes as plain blobs.
    slices: Vec<(Range<u64>, Stock)>,
    used_at: Instant,
}

/// Bounds the threads.
struct Benches {
    pressing: Arc<Semaphore>,
    usual: Arc<Semaphore>,
    large: Arc<Semaphore>,
    /// Work that nobody waits for has its own, since it may hardly get a processor.
    idle: Arc<Semaphore>,
}

impl Benches {
    fn new(threads: usize) -> Self {
        let [pressing, usual, large, idle] =
            [4, threads, threads.div_ceil(4), threads.div_ceil(4)].map(|count| Semaphore::new(count).into());
        Self { pressing, usual, large, idle }
    }

    fn for_work(&self, range: &Range<u64>, haste: Haste) -> Arc<Semaphore> {
        Arc::clone(match haste {
            Haste::Nobody => &self.idle,
            _ if range.end.saturating_sub(range.start) >= LARGE_BYTES => &self.large,
            Haste::Person => &self.pressing,
            Haste::Link => &self.usual,
        })
    }
}

impl Item {
    fn bytes(&self) -> u64 {
        let bytes = |stock: &Stock| if let Stock::Made(Some(made)) = stock { made.0.content.size } else { 0 };
        self.slices.iter().map(|(_, stock)| bytes(stock)).sum()
    }

    /// Puts these in the place of all that lies in `range`.
    fn replace(&mut self, range: &Range<u64>, slices: impl IntoIterator<Item = (Range<u64>, Stock)>) {
        let first = self.slices.partition_point(|(it, _)| it.end <= range.start);
        let end = self.slices.partition_point(|(it, _)| it.start < range.end);
        self.slices.splice(first..end.max(first), slices);
    }
}

/// How many patches this machine makes at once, or applies.
pub fn threads() -> u8 {
    static THREADS: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    MAX_THREADS.min(*THREADS) as u8
}

impl Workshop {
    pub fn new(store: Store) -> Arc<Self> {
        Self::with_threads(store, threads().into())
    }

    pub fn with_threads(store: Store, threads: usize) -> Arc<Self> {
        let (making, rebuilding) = (Benches::new(threads), Benches::new(threads));
        Arc::new(Self {
            store,
            threads,
            shelf: Mutex::default(),
            making,
            rebuilding,
            finished: Default::default(),
        })
    }

    pub fn threads(&self) -> usize {
        self.threads
    }

    /// `pair`, or if there is nothing for that, one with the same content that has patches.
    pub fn with_any_base(&self, pair: Pair) -> Pair {
        let shelf = self.shelf.lock();
        let items = shelf.get(&pair.content).into_iter().flatten();
        let fitting = items.filter(|item| item.base == pair.base || item.bytes() > 0);
        fitting
            .max_by_key(|item| item.base == pair.base)
            .map_or(pair, |item| Pair { base: item.base, ..pair })
    }

    /// What there is for each slice of `pair`.
    pub fn stock(&self, pair: Pair) -> Vec<(Range<u64>, Stock)> {
        let mut shelf = self.shelf.lock();
        let Some(item) = shelf.get_mut(&pair.content).into_iter().flatten().find(|it| it.base == pair.base)
        else {
            return vec![(0..pair.content.size, Stock::Absent(None))];
        };
        item.used_at = Instant::now();
        item.slices.clone()
    }

    fn with_item<T>(&self, Pair { content, base }: Pair, change: impl FnOnce(&mut Item) -> T) -> T {
        let (mut shelf, used_at) = (self.shelf.lock(), Instant::now());
        let items = shelf.entry(content).or_default();
        let place = items.iter().position(|item| item.base == base).unwrap_or(items.len());
        items.extend((place == items.len()).then(|| Item { base, slices: Vec::new(), used_at }));
        items[place].used_at = used_at;
        change(&mut items[place])
    }

    /// Begins work on what is absent in `range`, and says so, if a thread is free.
    pub fn begin(self: &Arc<Self>, pair: Pair, range: Range<u64>, terms: Terms, haste: Haste) -> bool {
        let Ok(bench) = self.making.for_work(&range, haste).try_acquire_owned() else { return false };
        let before = self.with_item(pair, |item| {
            item.slices.extend(item.slices.is_empty().then_some((0..pair.content.size, Stock::Absent(None))));
            let is_it = |(it, stock): &&mut (_, _)| *it == range && matches!(stock, Stock::Absent(_));
            Some(std::mem::replace(&mut item.slices.iter_mut().find(is_it)?.1, Stock::Making))
        });
        if let Some(Stock::Absent(slice)) = before {
            let workshop = Arc::clone(self);
            work(bench, haste, move |bench| {
                let made = contained(|| workshop.cut_or_make(pair, slice, terms));
                let made = made.inspect_err(|error| tracing::debug!(?pair, %error, "no patch could be made"));
                let made = made.ok().filter(|made| !made.is_empty());
                let made = made.unwrap_or_else(|| vec![(range.clone(), Stock::Made(None))]);
                workshop.with_item(pair, |item| item.replace(&range, made));
                drop(bench);
                workshop.finished.send_replace(());
            });
        }
        true
    }

    fn cut_or_make(
        &self,
        pair: Pair,
        slice: Option<Arc<Slice>>,
        terms: Terms,
    ) -> std::io::Result<Vec<(Range<u64>, Stock)>> {
        let slices = match slice {
            Some(slice) => vec![slice],
            None => slice::slices(&self.store, pair)?.into_iter().map(Arc::new).collect(),
        };
        if let [only] = slices.as_slice() {
            let made = craft::make(&self.store, pair, only, terms)?;
            return Ok(vec![(only.range.clone(), Stock::Made(made.map(Arc::new)))]);
        }
        Ok(slices.into_iter().map(|slice| (slice.range.clone(), Stock::Absent(Some(slice)))).collect())
    }

    /// Stores what the patch makes, if it can, and then keeps the patch for whoever asks this site next.
    pub async fn rebuild(self: Arc<Self>, Rebuild { content, base, patch, is_pressing }: Rebuild) -> Rebuilt {
        let (haste, range) = (if is_pressing { Haste::Person } else { Haste::Link }, patch.range.clone());
        let ((reply, made), pair, start) = (oneshot::channel(), Pair { content, base }, range.start);
        if let Ok(bench) = self.rebuilding.for_work(&range, haste).acquire_owned().await {
            work(bench, haste, move |_bench| match contained(|| craft::rebuild(&self.store, pair, &patch)) {
                Ok(made) => {
                    let pin = self.store.pin(patch.content);
                    let stock = Stock::Made(Some((patch, pin).into()));
                    self.with_item(pair, |item| item.replace(&range, [(range.clone(), stock)]));
                    drop(reply.send(made));
                }
                Err(error) => {
                    tracing::info!(?content, %error, "a patch could not be applied; fetching plain bytes")
                }
            });
        }
        Rebuilt { content, start, made: made.await.ok() }
    }

    /// Forgets all patches that lead to `content`.
    pub fn discard(&self, content: Content) {
        self.shelf.lock().remove(&content);
    }

    /// Gives up what is stale, and then the least used of what does not fit. Returns whether there is room to spare.
    pub fn tidy(&self) -> bool {
        let room = self.store.space().map_or(0, |space| space.incoming_bytes) / ROOM_PER_PATCH_BYTE;
        let mut shelf = self.shelf.lock();
        let mut uses = Vec::from_iter(shelf.values().flatten().map(|item| (item.used_at, item.bytes())));
        uses.sort_unstable_by(|a, b| b.cmp(a));
        let (mut count, mut held) = (0, 0);
        let first_unfit = uses.into_iter().find(|(_, bytes)| {
            (count, held) = (count + 1, held + bytes);
            count > MAX_FILES || held > room
        });
        shelf.retain(|_, items| {
            items.retain(|item| {
                let life = KEPT_FOR + Duration::from_secs(item.bytes() / POOR_BYTES_PER_SECOND);
                item.slices.iter().any(|(_, stock)| matches!(stock, Stock::Making))
                    || item.used_at.elapsed() < life && first_unfit.is_none_or(|(at, _)| item.used_at > at)
            });
            !items.is_empty()
        });
        held < room / 2 && count < MAX_FILES / 2
    }
}

/// Runs `task` on a thread that gives way to the node's others, unless a person is waiting.
fn work(bench: OwnedSemaphorePermit, haste: Haste, task: impl FnOnce(OwnedSemaphorePermit) + Send + 'static) {
    let niceness = match haste {
        Haste::Person => 0,
        Haste::Link => 5,
        Haste::Nobody => 15,
    };
    // A thread of the runtime's could never be given its priority back. If there is none to be had, one must do.
    let task = Arc::new(Mutex::new(Some(move || task(bench))));
    let run = move || task.lock().take().into_iter().for_each(|task| task());
    let spare = run.clone();
    let spawned = std::thread::Builder::new().name("patches".to_owned()).spawn(move || {
        hawser_net::bulk::set_niceness(niceness);
        run();
    });
    if spawned.is_err() {
        tokio::task::spawn_blocking(spare);
    }
}
