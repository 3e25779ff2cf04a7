//! Content over one link, in both directions at once.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hawser_content::Store;
use hawser_model::codec;
use hawser_net::{Lane, LaneReceiver, LaneSender, LinkClosed};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, mpsc};

use super::message::{Answer, Request};
use super::queue::AskQueue;
use super::{FetchError, Input, LinkId, Shared, blocking};

/// A message is closed once it is this long, so that what is asked for next need not wait long.
const MESSAGE_BYTES: u64 = 32 << 10;

/// What an answer weighs besides its blob.
const ANSWER_BYTES: u64 = 40;

/// How many messages of answers may be waiting for the disk.
const MAX_UNSTORED: usize = 32;

/// The least time between two pieces of news, in either direction.
const NEWS_PAUSE: Duration = Duration::from_millis(100);

type Ended = Result<Infallible, FetchError>;

struct Link<'a> {
    shared: &'a Shared,
    id: LinkId,
    queue: Arc<Mutex<AskQueue>>,
    asked: Notify,
    /// The peer has been told that something is lacking, and has had no news since.
    lacked: Notify,
}

pub async fn run(shared: &Shared, id: LinkId, wants: Lane, bulk: Lane) -> Result<(), FetchError> {
    let link = Link { shared, id, queue: Arc::default(), asked: Notify::new(), lacked: Notify::new() };
    let (requests, outbox) = mpsc::unbounded_channel();
    shared.tell(Input::Connected(id, requests));
    let Err(error) = tokio::try_join!(
        send_requests(outbox, &wants.tx),
        link.take_answers(bulk.rx),
        link.take_requests(wants.rx),
        link.answer(&bulk.tx),
        link.send_news(&wants.tx),
    );
    Err(error)
}

async fn send_requests(mut outbox: mpsc::UnboundedReceiver<Request>, lane: &LaneSender) -> Ended {
    loop {
        // The outbox closes when a newer link to the same peer takes over.
        let request = outbox.recv().await.ok_or(LinkClosed)?;
        lane.send(codec::encode(&request).into()).await?;
    }
}

impl Link<'_> {
    async fn take_answers(&self, mut lane: LaneReceiver) -> Ended {
        let room = Arc::new(Semaphore::new(MAX_UNSTORED));
        loop {
            let permit = Arc::clone(&room).acquire_owned().await.map_err(|_| LinkClosed)?;
            let answers = codec::decode(&lane.recv().await?)?;
            self.shared.tell(Input::Answers(self.id, answers, permit));
        }
    }

    async fn take_requests(&self, mut lane: LaneReceiver) -> Ended {
        loop {
            match codec::decode(&lane.recv().await?)? {
                Request::Blobs(class, ids) => {
                    self.queue.lock().push(class, ids)?;
                    self.asked.notify_one();
                }
                Request::News => {
                    self.shared.tell(Input::News);
                    tokio::time::sleep(NEWS_PAUSE / 2).await;
                }
            }
        }
    }

    async fn answer(&self, lane: &LaneSender) -> Ended {
        loop {
            while self.queue.lock().is_empty() {
                self.asked.notified().await;
            }
            let slot = lane.ready().await?;
            let (store, queue) = (self.shared.site.content().clone(), Arc::clone(&self.queue));
            let mut answers = blocking(move || next_answers(&store, &queue)).await;
            self.borrow_lacking(&mut answers).await;
            slot.send(codec::encode(&answers).into());
        }
    }

    /// The site may hold what this node does not: a save is only sure to be on a majority.
    async fn borrow_lacking(&self, answers: &mut Vec<Answer>) {
        let mut lacking = Vec::new();
        answers.retain(|answer| match answer {
            Answer::Blob(_) => true,
            Answer::Lack(id) => {
                lacking.push(*id);
                false
            }
        });
        if lacking.is_empty() {
            return;
        }
        for blob in self.shared.site.borrow(&lacking).await {
            if let Some(at) = lacking.iter().position(|&id| id == blob.id) {
                lacking.swap_remove(at);
                answers.push(Answer::Blob(blob));
            }
        }
        if !lacking.is_empty() {
            self.lacked.notify_one();
        }
        answers.extend(lacking.into_iter().map(Answer::Lack));
    }

    async fn send_news(&self, lane: &LaneSender) -> Ended {
        let mut landed = self.shared.landed.subscribe();
        loop {
            self.lacked.notified().await;
            landed.changed().await.map_err(|_| LinkClosed)?;
            lane.send(codec::encode(&Request::News).into()).await?;
            tokio::time::sleep(NEWS_PAUSE).await;
        }
    }
}

impl Drop for Link<'_> {
    fn drop(&mut self) {
        self.shared.tell(Input::Disconnected(self.id));
    }
}

fn next_answers(store: &Store, queue: &Mutex<AskQueue>) -> Vec<Answer> {
    const MAX_LACKING: usize = 64;
    let (mut answers, mut total_bytes, mut lacking) = (Vec::new(), 0, 0);
    while total_bytes < MESSAGE_BYTES && lacking < MAX_LACKING {
        let Some((class, id)) = queue.lock().pop() else { break };
        let blob = store.get(id).ok();
        let bytes = ANSWER_BYTES + blob.as_ref().map_or(0, |blob| blob.len() as u64);
        queue.lock().charge(class, bytes);
        total_bytes += bytes;
        lacking += usize::from(blob.is_none());
        answers.push(blob.map_or(Answer::Lack(id), Answer::Blob));
    }
    answers
}
