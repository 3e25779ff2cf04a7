//! Content over one link, in both directions at once.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use futures_util::stream::FuturesOrdered;
use hawser_content::Store;
use hawser_model::codec;
use hawser_net::{Lane, LaneReceiver, LaneSender, LinkClosed};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};

use super::class::Way;
use super::consent::{self, Consent};
use super::crew::{Crew, Orders};
use super::driver::{Input, LinkId, Output};
use super::message::{MAX_ASKS, MAX_MESSAGE_BYTES, Parcel, Request};
use super::parcel::{Effort, FromMaker, MAX_MAKERS, Opener, PARCEL_BYTES, Parceller};
use super::patch::{Counter, Errand};
use super::queue::{AskQueue, Pending, Search};
use super::rebuild::{Batch, Unanswered, store_chunks};
use super::supply::{Supplied, Supplier};
use super::{FetchError, Shared, blocking, shorthand};
use crate::log::wire::compress::Unpacker;
use crate::log::wire::elastic::Elastic;

/// How many batches of express answers may be waiting for the disk.
const MAX_UNSTORED: usize = 8;

/// Batches are passed on in order, so with one each, all hands would wait for the slowest.
const BATCHES_PER_HAND: usize = 3;

/// How many blobs are sought at once among the site's other nodes.
const MAX_BORROWED: usize = 32;

/// How many of them may be waiting for the link before more are sought.
const MAX_IN_MEMORY: usize = 64;

/// The least time between two pieces of news.
const NEWS_PAUSE: Duration = Duration::from_millis(100);

/// Asks share their lane with express parcels and wait for two of them, so each is only so much of a second's worth.
const EXPRESS_PARCELS_A_SECOND: u64 = 32;

/// The express streams give their memory up after this long without work.
const EXPRESS_RESTS_AFTER: Duration = Duration::from_secs(30);

/// Among so many, large express streams to a few offices would spare little for their memory.
const MANY_PEERS: usize = 32;

/// How many messages about unclear asks may wait for the lane before no more requests are read.
const MAX_REPLIES: usize = 16;

const RECEIPT_EVERY: Duration = Duration::from_secs(5);

type Ended = Result<Infallible, FetchError>;

/// A batch, and the room for what it comes to.
type Admitted = (Batch, OwnedSemaphorePermit);

async fn admit(batch: Batch, room: &Arc<Semaphore>) -> Result<Admitted, LinkClosed> {
    Ok((batch, Arc::clone(room).acquire_owned().await.map_err(|_| LinkClosed)?))
}

struct Link<'a> {
    shared: &'a Shared,
    id: LinkId,
    /// A blob in a bucket that is down counts as lacking, or it would hold up all that comes after it.
    store: Store,
    unanswered: Mutex<Unanswered>,
    queue: Arc<Mutex<AskQueue>>,
    to_borrow: mpsc::UnboundedSender<Pending>,
    express_queued: Notify,
    bulk_queued: Notify,
    bulk: &'a LaneSender,
    /// The peer has been told that something is lacking, and has had no news since.
    lacked: Notify,
    has_news: Notify,
    may_squeeze: Mutex<bool>,
    errands: mpsc::UnboundedSender<Errand>,
}

pub async fn run(shared: &Shared, id: LinkId, wants: Lane, bulk: Lane) -> Result<(), FetchError> {
    let [express_queued, bulk_queued, lacked, has_news] = Default::default();
    // Both are bounded by what may be unanswered on a link, in one direction or the other.
    let (outputs, outbox) = mpsc::unbounded_channel();
    let (to_borrow, unmet) = mpsc::unbounded_channel();
    let (errands, for_desk) = mpsc::unbounded_channel();
    let link = Link {
        shared,
        id,
        store: shared.site.content().without_waiting(),
        unanswered: Mutex::default(),
        to_borrow,
        queue: Arc::default(),
        express_queued,
        bulk_queued,
        bulk: &bulk.tx,
        lacked,
        has_news,
        may_squeeze: false.into(),
        errands,
    };
    let (batches, to_rebuild) = mpsc::channel(1);
    let (replies, to_reply) = mpsc::channel(MAX_REPLIES);
    let sender = RequestSender { lane: wants.tx, stream: Mutex::default() };
    shared.tell(Input::Connected(id, outputs));
    let Err(error) = tokio::try_join!(
        link.follow_rules(&sender),
        link.carry_out(outbox, &sender),
        link.take_answers(bulk.rx, batches, &sender),
        link.rebuild_all(to_rebuild),
        link.take_requests(wants.rx, replies),
        sender.send_all(to_reply),
        link.answer_express(&sender),
        Crew::new(&shared.pool, &shared.large_bulk, |maker| link.hire(Way::Bulk, maker)).run(&link, &bulk.tx),
        link.borrow(unmet),
        link.serve_wishes(for_desk, &sender),
        link.send_news(&sender),
        link.take_news(),
    );
    Err(error)
}

struct RequestSender {
    lane: LaneSender,
    stream: Mutex<Elastic>,
}

impl RequestSender {
    async fn send(&self, request: &Request) -> Result<(), FetchError> {
        let slot = self.lane.ready().await?;
        slot.send(self.pack(request)?);
        Ok(())
    }

    async fn send_all(&self, mut requests: mpsc::Receiver<Request>) -> Ended {
        loop {
            self.send(&requests.recv().await.ok_or(LinkClosed)?).await?;
        }
    }

    /// The result must be sent before anything else is packed.
    fn pack(&self, request: &Request) -> io::Result<Bytes> {
        let (now, parts) = (std::time::Instant::now(), [codec::encode(request)]);
        match request {
            Request::Express(_) => self.stream.lock().pack_without_growing(now, &parts),
            _ => self.stream.lock().pack(now, &parts),
        }
    }
}

impl Link<'_> {
    async fn carry_out(&self, mut outbox: mpsc::UnboundedReceiver<Output>, sender: &RequestSender) -> Ended {
        loop {
            // The outbox closes when a newer link to the same peer takes over.
            match outbox.recv().await.ok_or(LinkClosed)? {
                Output::Request(Request::Blobs(class, asks)) => {
                    self.unanswered.lock().note(&asks);
                    let is_narrow = {
                        let plan = self.shared.plan.lock();
                        plan.is_narrow(plan.me)
                    };
                    let request = match shorthand::pays(class, &asks, sender.lane.rate(), is_narrow) {
                        true => Request::Short(class, shorthand::shorten(asks)),
                        false => Request::Blobs(class, asks),
                    };
                    sender.send(&request).await?;
                }
                Output::Request(request) => sender.send(&request).await?,
                Output::Returned(pending) => self.put_back(*pending),
            }
        }
    }

    async fn follow_rules(&self, sender: &RequestSender) -> Ended {
        let (peer, mut standing, mut has_said) = (self.id.peer, self.shared.meter.standing(), false);
        loop {
            let now = standing.borrow_and_update().clone();
            if std::mem::replace(&mut self.queue.lock().is_shut, now.is_shut(peer)) {
                self.stir();
            }
            if has_said != now.holds(peer) {
                has_said = !has_said;
                sender.send(&Request::Hold(has_said)).await?;
            }
            if let Some(receipt) = self.shared.meter.take_receipt(peer) {
                sender.send(&Request::Receipt(receipt)).await?;
            }
            let _ = tokio::time::timeout(RECEIPT_EVERY, standing.changed()).await;
        }
    }

    fn put_back(&self, pending: Pending) {
        self.queue.lock().put_back(pending);
        self.stir();
    }

    fn stir(&self) {
        self.express_queued.notify_one();
        self.bulk_queued.notify_one();
    }

    async fn take_answers(
        &self,
        mut lane: LaneReceiver,
        to_rebuild: mpsc::Sender<Admitted>,
        sender: &RequestSender,
    ) -> Ended {
        let makers: [Arc<tokio::sync::Mutex<FromMaker>>; MAX_MAKERS] = Default::default();
        let (opening, mut opened) = mpsc::channel(super::crew::hands());
        // One thread cannot unpack what several have packed.
        let open = async {
            let mut consent = Consent::default();
            loop {
                let parcel = Parcel::from_message(&lane.recv().await?)?;
                let taken_at = self.shared.now();
                let mut maker = Arc::clone(&makers[usize::from(parcel.maker)]).lock_owned().await;
                if let Some(word) =
                    consent.handle_parcel(taken_at, self.shared.now(), || self.is_worth_squeezing())
                {
                    sender.send(&word).await?;
                }
                opening
                    .send(tokio::task::spawn_blocking(move || maker.open(parcel)))
                    .await
                    .map_err(|_| LinkClosed)?;
            }
        };
        let pass_on = async {
            loop {
                let answers = opened.recv().await.ok_or(LinkClosed)?.await.map_err(|_| LinkClosed)??;
                let batches = self.unanswered.lock().batches(answers);
                for batch in batches {
                    to_rebuild
                        .send(admit(batch, &self.shared.unstored).await?)
                        .await
                        .map_err(|_| LinkClosed)?;
                }
            }
        };
        tokio::select! {
            ended = open => ended,
            ended = pass_on => ended,
        }
    }

    fn is_narrow(&self) -> bool {
        let plan = self.shared.plan.lock();
        plan.is_narrow(plan.me) || plan.is_narrow(self.id.peer)
    }

    fn is_worth_squeezing(&self) -> bool {
        self.is_narrow() && self.shared.site.view().tree().level() >= consent::LEVEL
    }

    async fn rebuild_all(&self, mut batches: mpsc::Receiver<Admitted>) -> Ended {
        let hands = super::crew::hands();
        let free_hands = Arc::new(Semaphore::new(hands));
        let mut rebuilding = FuturesOrdered::new();
        loop {
            tokio::select! {
                Some(rebuilt) = rebuilding.next() => self.shared.tell(rebuilt),
                batch = batches.recv(), if rebuilding.len() < BATCHES_PER_HAND * hands => {
                    rebuilding.push_back(self.rebuild(batch.ok_or(LinkClosed)?, Some(&free_hands)));
                }
            }
        }
    }

    /// It takes one of the `hands` while it needs a processor, and not while it waits for the disk.
    async fn rebuild(&self, (batch, permit): Admitted, hands: Option<&Arc<Semaphore>>) -> Input {
        let hand = OptionFuture::from(hands.cloned().map(Semaphore::acquire_owned)).await;
        let store = self.store.clone();
        let work = move || {
            let mut outcomes = batch.rebuild(&store);
            drop(hand);
            store_chunks(&store, &mut outcomes);
            outcomes
        };
        Input::Answers(self.id, blocking(work).await, permit)
    }

    async fn take_requests(&self, mut lane: LaneReceiver, replies: mpsc::Sender<Request>) -> Ended {
        let mut stream = Unpacker::new()?;
        let (room, mut opener) = (Arc::new(Semaphore::new(MAX_UNSTORED)), Opener::default());
        loop {
            match codec::decode(&stream.unpack(&lane.recv().await?, MAX_MESSAGE_BYTES)?)? {
                Request::Blobs(class, asks) => {
                    self.queue.lock().push(class, asks)?;
                    self.stir();
                }
                Request::Short(_, asks) if asks.len() > MAX_ASKS => return Err(FetchError::TooManyAsks),
                Request::Short(class, asks) => {
                    let store = self.store.clone();
                    let asks = blocking(move || shorthand::complete(&store, asks)).await;
                    let unclear = self.queue.lock().push_some(class, asks)?;
                    self.stir();
                    if !unclear.is_empty() {
                        replies.send(Request::Unclear(class, unclear)).await.map_err(|_| LinkClosed)?;
                    }
                }
                Request::Unclear(_, tickets) if tickets.len() > MAX_ASKS => {
                    return Err(FetchError::TooManyAsks);
                }
                Request::Unclear(class, tickets) => {
                    let asks = self.unanswered.lock().asks_of(&tickets);
                    replies.send(Request::InFull(class, asks)).await.map_err(|_| LinkClosed)?;
                }
                Request::InFull(class, asks) => {
                    self.queue.lock().clarify(class, asks)?;
                    self.stir();
                }
                Request::Hurry(file) => {
                    self.queue.lock().hurry(file);
                    let _ = self.errands.send(Errand::Hurry(file));
                    let permit = Arc::clone(&room).acquire_owned().await.map_err(|_| LinkClosed)?;
                    self.shared.tell(Input::Hurried(self.id, file, permit));
                }
                Request::Cancel(file) => {
                    self.queue.lock().cancel(file);
                    let permit = Arc::clone(&room).acquire_owned().await.map_err(|_| LinkClosed)?;
                    self.shared.tell(Input::Cancelled(self.id, file, permit));
                }
                Request::Squeeze(version) => {
                    *self.may_squeeze.lock() = version == Some(hawser_squeeze::VERSION)
                }
                Request::Coming => {
                    if let Ok(permit) = Arc::clone(&room).try_acquire_owned() {
                        self.shared.tell(Input::Coming(self.id, permit));
                    }
                }
                Request::Express(parcel) => {
                    let answers = opener.open(&parcel)?;
                    let batches = self.unanswered.lock().batches(answers);
                    for batch in batches {
                        self.shared.tell(self.rebuild(admit(batch, &room).await?, None).await);
                    }
                }
                Request::News => self.has_news.notify_one(),
                Request::Hold(holds) => self.shared.meter.hear_hold(self.id.peer, holds),
                Request::Receipt(receipt) => self.shared.meter.hear_receipt(receipt),
            }
        }
    }

    fn hire(&self, way: Way, maker: u8) -> Supplier {
        Supplier { store: self.store.clone(), parceller: Parceller::new(way, maker) }
    }

    /// It has a maker of its own, and makes nothing ahead.
    async fn answer_express(&self, sender: &RequestSender) -> Ended {
        let (mut supplier, mut large) = (self.hire(Way::Express, 0), None);
        loop {
            while self.queue.lock().is_empty(Way::Express) {
                tokio::select! {
                    () = self.express_queued.notified() => {}
                    () = tokio::time::sleep(EXPRESS_RESTS_AFTER), if large.is_some() => {
                        large = None;
                        sender.send(&Request::Express(supplier.parceller.rest()?.into())).await?;
                    }
                }
            }
            if large.is_none() && (self.is_narrow() || self.shared.plan.lock().peers.len() < MANY_PEERS) {
                large = self.shared.large_express.try_acquire().ok();
            }
            supplier.parceller.is_lean = large.is_none();
            let bytes = (sender.lane.rate() / EXPRESS_PARCELS_A_SECOND).clamp(4 << 10, PARCEL_BYTES as u64);
            supplier.parceller.set(Effort::Strong, bytes as usize);
            let slot = sender.lane.ready().await?;
            let supplied;
            (supplied, supplier) = self.make(supplier).await?;
            if let Some(message) = supplied.message {
                slot.send(sender.pack(&Request::Express(message.into()))?);
            }
            if supplied.lacked {
                self.lacked.notify_one();
            }
        }
    }

    /// The site may hold what this node does not: a save is only sure to be on a majority.
    async fn borrow(&self, mut unmet: mpsc::UnboundedReceiver<Pending>) -> Ended {
        let mut batch = Vec::new();
        while unmet.recv_many(&mut batch, MAX_BORROWED).await > 0 {
            while self.queue.lock().blobs_in_memory() > MAX_IN_MEMORY {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            let ids: Vec<_> = batch.iter().map(|pending| pending.ask.id).collect();
            let blobs = self.shared.site.borrow(&ids).await;
            for pending in batch.drain(..) {
                let blob = blobs.iter().find(|blob| blob.id == pending.ask.id);
                self.put_back(Pending {
                    search: blob.cloned().map_or(Search::Failed, Search::Found),
                    ..pending
                });
            }
        }
        Err(LinkClosed.into())
    }

    async fn serve_wishes(&self, errands: mpsc::UnboundedReceiver<Errand>, sender: &RequestSender) -> Ended {
        let mut counter = Counter::new(&self.shared.workshop, errands);
        loop {
            let (ready, is_time_to_reassure) = counter.next(self.bulk, &self.queue).await;
            ready.into_iter().for_each(|pending| self.put_back(pending));
            if is_time_to_reassure {
                sender.send(&Request::Coming).await?;
            }
        }
    }

    async fn send_news(&self, sender: &RequestSender) -> Ended {
        let mut landed = self.shared.landed.subscribe();
        loop {
            self.lacked.notified().await;
            landed.changed().await.map_err(|_| LinkClosed)?;
            sender.send(&Request::News).await?;
            tokio::time::sleep(NEWS_PAUSE).await;
        }
    }

    async fn take_news(&self) -> Ended {
        loop {
            self.has_news.notified().await;
            self.shared.tell(Input::News);
            tokio::time::sleep(NEWS_PAUSE).await;
        }
    }
}

impl Orders for Link<'_> {
    fn has_asks(&self) -> bool {
        !self.queue.lock().is_empty(Way::Bulk)
    }

    fn may_squeeze(&self) -> bool {
        *self.may_squeeze.lock()
    }

    fn is_dear(&self) -> bool {
        let plan = self.shared.plan.lock();
        plan.own.hub == Some(self.id.peer) || plan.own.wards.contains(&self.id.peer)
    }

    async fn asked(&self) {
        self.bulk_queued.notified().await;
    }

    async fn make(&self, mut supplier: Supplier) -> Result<(Supplied, Supplier), FetchError> {
        let queue = Arc::clone(&self.queue);
        let (supplied, supplier) = blocking(move || (supplier.supply(&queue), supplier)).await;
        let mut supplied = supplied?;
        for pending in supplied.unmet.drain(..) {
            match pending.search {
                Search::NotBegun => self.shared.tell(Input::Unmet(self.id, pending)),
                Search::Wished => self.errands.send(Errand::Wish(pending.into())).map_err(|_| LinkClosed)?,
                _ => self.to_borrow.send(pending).map_err(|_| LinkClosed)?,
            }
        }
        Ok((supplied, supplier))
    }

    fn handle_sent(&self, supplied: &Supplied) {
        if supplied.lacked {
            self.lacked.notify_one();
        }
    }
}

impl Drop for Link<'_> {
    fn drop(&mut self) {
        self.shared.tell(Input::Disconnected(self.id));
        self.shared.meter.hear_hold(self.id.peer, false);
    }
}
