//! The makers of one link's bulk parcels, and their share of the node's processors.
//!
//! Each maker has its own compressed streams, so several work at once, and each one's parcels are sent in the
//! order in which it made them. The idle maker with the lowest number goes first: a link that one maker
//! can feed has one history to compress against, and one maker's memory.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hawser_net::LaneSender;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::FetchError;
use super::gears::{Gearbox, Lane};
use super::parcel::MAX_MAKERS;
use super::supply::{Supplied, Supplier};

/// The processors that are left to the people at the site, and to the network.
const SPARED_PROCESSORS: usize = 2;

/// A maker gives its large compressors up after this long without work.
const REST_AFTER: Duration = Duration::from_secs(30);
const HELPER_RESTS_AFTER: Duration = Duration::from_secs(3);
const TICK: Duration = Duration::from_secs(1);

/// How much less the threads that compress count for than all others.
const NICENESS: i32 = 10;

/// How many threads one link may keep busy, in either direction. The node's processors can change while it runs.
pub fn hands() -> usize {
    let processors = std::thread::available_parallelism().map_or(1, usize::from);
    processors.saturating_sub(SPARED_PROCESSORS).clamp(2, MAX_MAKERS)
}

/// Does `work`, which must take no lock, on a thread that gives way to saves and to the network. Otherwise a
/// link that is short of processors would seem full, and be compressed harder still.
pub fn giving_way<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    static THREADS: LazyLock<Option<rayon::ThreadPool>> = LazyLock::new(|| {
        let builder = rayon::ThreadPoolBuilder::new().num_threads(hands()).thread_name(|_| "compress".into());
        builder.start_handler(|_| hawser_net::bulk::set_niceness(NICENESS)).build().ok()
    });
    match &*THREADS {
        Some(threads) => threads.install(work),
        None => work(),
    }
}

/// The links that want more than one maker. Each holds a clone, and they share the hands evenly.
#[derive(Clone, Default)]
pub struct Pool(Arc<()>);

impl Pool {
    fn share(&self, hands: usize) -> usize {
        hands.div_ceil((Arc::strong_count(&self.0) - 1).max(1))
    }
}

/// What a crew needs of its link.
pub trait Orders {
    fn has_asks(&self) -> bool;

    /// See [`Gearbox::handle_consent`].
    fn may_squeeze(&self) -> bool;

    /// Whether its bytes are worth any memory.
    fn is_dear(&self) -> bool;

    /// Ends when there may be new asks.
    async fn asked(&self);

    /// Answers as many asks as make one parcel.
    async fn make(&self, supplier: Supplier) -> Result<(Supplied, Supplier), FetchError>;

    /// That parcel is on its way.
    fn handle_sent(&self, supplied: &Supplied);
}

pub struct Crew<'a> {
    pool: &'a Pool,
    claim: Option<Pool>,
    large_streams: &'a Semaphore,
    /// Leave to have those, until all makers rest.
    large: Option<SemaphorePermit<'a>>,
    gearbox: Gearbox,
    /// By number, those that are not at work, and when they last were.
    idle: Vec<Option<(Supplier, Instant)>>,
    ready: VecDeque<Supplied>,
}

impl<'a> Crew<'a> {
    pub fn new(pool: &'a Pool, large_streams: &'a Semaphore, hire: impl Fn(u8) -> Supplier) -> Self {
        let idle = (0..hands()).map(|number| Some((hire(number as u8), Instant::now()))).collect();
        Self {
            pool,
            claim: None,
            large_streams,
            large: None,
            gearbox: Gearbox::default(),
            idle,
            ready: VecDeque::new(),
        }
    }

    /// Keeps `lane` full for as long as there are asks.
    pub async fn run(mut self, orders: &impl Orders, lane: &LaneSender) -> Result<Infallible, FetchError> {
        let (mut making, mut has_room, mut then) = (FuturesUnordered::new(), false, Instant::now());
        loop {
            self.claim = self.gearbox.wants_help().then(|| self.pool.clone());
            let makers = self.pool.share(self.idle.len());
            let may_rest = self.rest_the_idle(makers)?;
            self.large.take_if(|_| !may_rest && making.is_empty());
            if let Some(mut supplied) = self.ready.pop_front_if(|_| has_room) {
                let message = supplied.message.take().unwrap_or_default();
                self.gearbox.handle_sent(message.len(), supplied.labour);
                lane.send(message.into()).await?;
                orders.handle_sent(&supplied);
                has_room = false;
            }
            let has_asks = orders.has_asks();
            while has_asks
                && making.len() + self.ready.len() < self.gearbox.lead(makers) + usize::from(has_room)
                && let Some((mut supplier, _)) = self.idle[..makers].iter_mut().find_map(Option::take)
            {
                supplier.parceller.set(self.gearbox.effort(), self.gearbox.parcel_bytes());
                supplier.parceller.is_lean = !self.may_be_large(orders);
                supplier.parceller.gives_way = self.gearbox.has_choice();
                making.push(orders.make(supplier));
            }
            let state = match has_room {
                false => Lane::Full,
                true if has_asks => Lane::Dry,
                true => Lane::Idle,
            };
            tokio::select! {
                biased;
                slot = lane.ready(), if !has_room => has_room = slot.map(|_| true)?,
                Some(made) = making.next() => self.take(made?),
                () = orders.asked() => {}
                () = tokio::time::sleep(TICK), if may_rest || self.claim.is_some() => {}
                () = lane.closed() => return Err(hawser_net::LinkClosed.into()),
            }
            let now = Instant::now();
            self.gearbox.handle_rate(lane.rate());
            self.gearbox.handle_consent(orders.may_squeeze());
            self.gearbox.handle_time(state, now - std::mem::replace(&mut then, now), makers);
        }
    }

    fn may_be_large(&mut self, orders: &impl Orders) -> bool {
        if self.large.is_none() && !orders.is_dear() {
            self.large = self.large_streams.try_acquire().ok();
        }
        self.large.is_some() || orders.is_dear()
    }

    fn take(&mut self, (supplied, supplier): (Supplied, Supplier)) {
        let number = usize::from(supplier.parceller.maker());
        self.idle[number] = Some((supplier, Instant::now()));
        self.ready.extend(supplied.message.is_some().then_some(supplied));
    }

    /// Frees the memory of makers that are not needed, at both ends. Returns whether any other has some.
    fn rest_the_idle(&mut self, makers: usize) -> io::Result<bool> {
        let mut is_any_left = false;
        for (number, maker) in self.idle.iter_mut().enumerate() {
            let Some((Supplier { parceller, .. }, since)) = maker else { continue };
            let patience = if number == 0 { REST_AFTER } else { HELPER_RESTS_AFTER };
            if parceller.is_large() && (number >= makers || since.elapsed() >= patience) {
                self.ready.push_back(Supplied { message: Some(parceller.rest()?), ..Supplied::default() });
            }
            is_any_left |= parceller.is_large();
        }
        Ok(is_any_left)
    }
}
