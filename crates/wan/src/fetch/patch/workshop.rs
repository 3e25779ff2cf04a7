//! A gateway's patches, and the threads that make and apply them.
//!
//! A pair is worked on once, whoever asks. What was made or received is kept for the next site that wants
//! it, until it has lain unused or the disk gets tight.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_content::{Pin, Store};
use hawser_model::Content;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};

use super::Offer;
use super::craft::{self, Pair, Terms};
use super::stream::contained;

/// Each takes some 200 MB while it compresses hard.
const MAX_THREADS: usize = 8;

/// A file of this size takes up to 700 MB, and a long time.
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

pub enum Stock {
    Absent,
    Making,
    /// `None` if plain blobs do as well.
    Made(Option<Offer>),
}

/// A patch that has arrived.
pub struct Rebuild {
    pub content: Content,
    pub offer: Offer,
    pub is_pressing: bool,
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
    /// Absent while it is being made.
    made: Option<Option<(Offer, Pin)>>,
    used_at: Instant,
}

/// Bounds the threads.
struct Benches {
    pressing: Arc<Semaphore>,
    usual: Arc<Semaphore>,
    large: Arc<Semaphore>,
}

impl Benches {
    fn new(threads: usize) -> Self {
        let [pressing, usual, large] =
            [4, threads, threads.div_ceil(2)].map(|count| Semaphore::new(count).into());
        Self { pressing, usual, large }
    }

    fn for_work(&self, content: Content, haste: Haste) -> Arc<Semaphore> {
        Arc::clone(match haste {
            _ if content.size >= LARGE_BYTES => &self.large,
            Haste::Person => &self.pressing,
            Haste::Link | Haste::Nobody => &self.usual,
        })
    }
}

impl Item {
    fn offer(&self) -> Option<&Offer> {
        Some(&self.made.as_ref()?.as_ref()?.0)
    }

    fn bytes(&self) -> u64 {
        self.offer().map_or(0, |offer| offer.patch.size)
    }
}

impl Workshop {
    pub fn new(store: Store) -> Arc<Self> {
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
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

    /// What there is for `pair`, or with `any_base`, for its content.
    pub fn stock(&self, pair: Pair, any_base: bool) -> Stock {
        let mut shelf = self.shelf.lock();
        let items = shelf.get_mut(&pair.content).into_iter().flatten();
        let fitting = items.filter(|item| item.base == pair.base || any_base && item.offer().is_some());
        let Some(item) = fitting.max_by_key(|item| item.base == pair.base) else { return Stock::Absent };
        item.used_at = Instant::now();
        if item.made.is_some() { Stock::Made(item.offer().cloned()) } else { Stock::Making }
    }

    /// Begins to make a patch, and says so, if a thread is free.
    pub fn begin(self: &Arc<Self>, pair: Pair, terms: Terms, haste: Haste) -> bool {
        let Ok(bench) = self.making.for_work(pair.content, haste).try_acquire_owned() else { return false };
        if self.shelve(pair, None) {
            let workshop = Arc::clone(self);
            work(bench, haste, move |bench| {
                let made = contained(|| craft::make(&workshop.store, pair, terms));
                let made = made.inspect_err(|error| tracing::debug!(?pair, %error, "no patch could be made"));
                workshop.shelve(pair, Some(made.ok().flatten()));
                drop(bench);
                workshop.finished.send_replace(());
            });
        }
        true
    }

    /// Stores the file if it can, and then keeps its patch for whoever asks this site next.
    pub async fn rebuild(self: Arc<Self>, Rebuild { content, offer, is_pressing }: Rebuild) {
        let haste = if is_pressing { Haste::Person } else { Haste::Link };
        let Ok(bench) = self.rebuilding.for_work(content, haste).acquire_owned().await else { return };
        let (reply, rebuilt) = oneshot::channel();
        work(bench, haste, move |_bench| match contained(|| craft::rebuild(&self.store, content, &offer)) {
            Ok(pin) => {
                let (pair, patch) = (Pair { content, base: offer.base }, self.store.pin(offer.patch));
                self.shelve(pair, Some(Some((offer, patch))));
                drop(reply.send(pin));
            }
            Err(error) => {
                tracing::info!(?content, %error, "a patch could not be applied; fetching plain bytes")
            }
        });
        drop(rebuilt.await);
    }

    /// Returns whether the pair is new.
    fn shelve(&self, pair: Pair, made: Option<Option<(Offer, Pin)>>) -> bool {
        let mut shelf = self.shelf.lock();
        let items = shelf.entry(pair.content).or_default();
        let Some(item) = items.iter_mut().find(|item| item.base == pair.base) else {
            items.push(Item { base: pair.base, made, used_at: Instant::now() });
            return true;
        };
        if made.is_some() {
            (item.made, item.used_at) = (made, Instant::now());
        }
        false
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
                item.made.is_none()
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
        let _ = rustix::process::nice(niceness);
        run();
    });
    if spawned.is_err() {
        tokio::task::spawn_blocking(spare);
    }
}
