//! Content over one link, in both directions at once.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
use hawser_content::Store;
use hawser_model::codec;
use hawser_net::{Lane, LaneReceiver, LaneSender, LinkClosed};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};

use super::class::Way;
use super::crew::{Crew, Orders};
use super::driver::{Input, LinkId, Output};
use super::message::{MAX_MESSAGE_BYTES, Request};
use super::parcel::{Opener, Parceller};
use super::patch::{Counter, Errand};
use super::queue::{AskQueue, Pending, Search};
use super::rebuild::{Batch, Unanswered};
use super::supply::{Supplied, Supplier};
use super::{FetchError, Shared, blocking};
use crate::log::wire::compress::Unpacker;
use crate::log::wire::elastic::Elastic;

/// How many batches of express answers may be waiting for the disk.
const MAX_UNSTORED: usize = 8;

/// How many blobs are sought at once among the site's other nodes.
const MAX_BORROWED: usize = 32;

/// How many of them may be waiting for the link before more are sought.
const MAX_IN_MEMORY: usize = 64;

/// The least time between two pieces of news.
const NEWS_PAUSE: Duration = Duration::from_millis(100);

/// How much more may go express than has gone by the bulk lane, which so keeps half of the link. The link always
/// prefers the express lane, so without a bound small saves could starve all other content, and the log.
const MAX_EXPRESS_LEAD_BYTES: usize = 128 << 10;

/// That much may always go in this time. A trickle of saves must not wait for a bulk lane that has
/// only a small share of a slow link.
const EXPRESS_LEAD_EVERY: Duration = Duration::from_secs(2);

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
    /// Sent express, and not yet matched by the bulk lane.
    express_lead_bytes: AtomicUsize,
    /// The peer has been told that something is lacking, and has had no news since.
    lacked: Notify,
    has_news: Notify,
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
        express_lead_bytes: 0.into(),
        lacked,
        has_news,
        errands,
    };
    let (batches, to_rebuild) = mpsc::channel(1);
    let sender = RequestSender { lane: wants.tx, stream: Mutex::default() };
    shared.tell(Input::Connected(id, outputs));
    let Err(error) = tokio::try_join!(
        link.carry_out(outbox, &sender),
        link.take_answers(bulk.rx, batches),
        link.rebuild_all(to_rebuild),
        link.take_requests(wants.rx),
        link.answer_express(&sender),
        Crew::new(&shared.pool, |maker| link.hire(Way::Bulk, maker)).run(&link, &bulk.tx),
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

    /// The result must be sent before anything else is packed.
    fn pack(&self, request: &Request) -> io::Result<Bytes> {
        self.stream.lock().pack(std::time::Instant::now(), &[codec::encode(request)])
    }
}

impl Link<'_> {
    async fn carry_out(&self, mut outbox: mpsc::UnboundedReceiver<Output>, sender: &RequestSender) -> Ended {
        loop {
            // The outbox closes when a newer link to the same peer takes over.
            match outbox.recv().await.ok_or(LinkClosed)? {
                Output::Request(request) => {
                    if let Request::Blobs(_, asks) = &request {
                        self.unanswered.lock().note(asks);
                    }
                    sender.send(&request).await?;
                }
                Output::Returned(pending) => self.put_back(*pending),
            }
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

    async fn take_answers(&self, mut lane: LaneReceiver, to_rebuild: mpsc::Sender<Admitted>) -> Ended {
        let mut opener = Opener::default();
        loop {
            let answers = opener.open(&lane.recv().await?)?;
            let batches = self.unanswered.lock().batches(answers);
            for batch in batches {
                to_rebuild.send(admit(batch, &self.shared.unstored).await?).await.map_err(|_| LinkClosed)?;
            }
        }
    }

    async fn rebuild_all(&self, mut batches: mpsc::Receiver<Admitted>) -> Ended {
        let (mut rebuilding, hands) = (FuturesOrdered::new(), super::crew::hands());
        loop {
            tokio::select! {
                Some(rebuilt) = rebuilding.next() => self.shared.tell(rebuilt),
                batch = batches.recv(), if rebuilding.len() < hands => {
                    rebuilding.push_back(self.rebuild(batch.ok_or(LinkClosed)?));
                }
            }
        }
    }

    async fn rebuild(&self, (batch, permit): Admitted) -> Input {
        let store = self.store.clone();
        Input::Answers(self.id, blocking(move || batch.rebuild(&store)).await, permit)
    }

    async fn take_requests(&self, mut lane: LaneReceiver) -> Ended {
        let mut stream = Unpacker::new()?;
        let (room, mut opener) = (Arc::new(Semaphore::new(MAX_UNSTORED)), Opener::default());
        loop {
            match codec::decode(&stream.unpack(&lane.recv().await?, MAX_MESSAGE_BYTES)?)? {
                Request::Blobs(class, asks) => {
                    self.queue.lock().push(class, asks)?;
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
                Request::Coming => {
                    if let Ok(permit) = Arc::clone(&room).try_acquire_owned() {
                        self.shared.tell(Input::Coming(self.id, permit));
                    }
                }
                Request::Express(parcel) => {
                    let answers = opener.open(&parcel)?;
                    let batches = self.unanswered.lock().batches(answers);
                    for batch in batches {
                        self.shared.tell(self.rebuild(admit(batch, &room).await?).await);
                    }
                }
                Request::News => self.has_news.notify_one(),
            }
        }
    }

    fn hire(&self, way: Way, maker: u8) -> Supplier {
        Supplier { store: self.store.clone(), parceller: Parceller::new(way, maker) }
    }

    /// It has a maker of its own, and makes nothing ahead.
    async fn answer_express(&self, sender: &RequestSender) -> Ended {
        let mut supplier = self.hire(Way::Express, 0);
        loop {
            while self.queue.lock().is_empty(Way::Express) {
                self.express_queued.notified().await;
            }
            if !tokio::time::timeout(EXPRESS_LEAD_EVERY, self.give_way()).await.unwrap_or(false) {
                self.express_lead_bytes.store(0, Relaxed);
            }
            let slot = sender.lane.ready().await?;
            let supplied;
            (supplied, supplier) = self.make(supplier).await?;
            if let Some(message) = supplied.message {
                self.express_lead_bytes.fetch_add(message.len(), Relaxed);
                slot.send(sender.pack(&Request::Express(message.into()))?);
            }
            if supplied.lacked {
                self.lacked.notify_one();
            }
        }
    }

    /// Waits while express is too far ahead. Returns `false` if that is because nothing else has been asked for.
    async fn give_way(&self) -> bool {
        while self.express_lead_bytes.load(Relaxed) >= MAX_EXPRESS_LEAD_BYTES {
            if self.queue.lock().is_empty(Way::Bulk) {
                let _ = self.bulk.ready().await;
                return false;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        true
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

    fn handle_sent(&self, bytes: usize, supplied: &Supplied) {
        let _ =
            self.express_lead_bytes.fetch_update(Relaxed, Relaxed, |lead| Some(lead.saturating_sub(bytes)));
        if supplied.lacked {
            self.lacked.notify_one();
        }
    }
}

impl Drop for Link<'_> {
    fn drop(&mut self) {
        self.shared.tell(Input::Disconnected(self.id));
    }
}
