//! Showing versions whose bytes have arrived: first onto a majority of the site's disks, then into
//! the site log. One batch is secured while the last lands. Whatever arrives during a round goes in
//! the next, so batches size themselves.

use std::mem::take;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_content::{BucketState, Error, Proof, Purpose, Scrutiny, Store};
use hawser_site::{BytesError, blocking};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, block_in_place};

use super::Shared;
use super::class::Class;
use super::driver::Input;
use super::puller::Arrival;

/// The site cuts a batch into commands that no local save queues long behind.
const MAX_BATCH: usize = 4096;

/// Each landing takes a turn from the log's intake, however small. So a backlog's begin no more often than this,
/// unless they are large.
const GATHER_FOR: Duration = Duration::from_millis(30);

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The longest that a version waits for a repair before all of it is read again.
const REPAIR_PATIENCE: Duration = Duration::from_secs(60);

pub async fn run(shared: Arc<Shared>, arrivals: mpsc::UnboundedReceiver<Arrival>) {
    // Bounded like the arrivals, by the jobs that a class may have.
    let (secured, to_land) = mpsc::unbounded_channel();
    tokio::join!(secure(&shared, arrivals, secured), land(&shared, to_land));
}

async fn secure(
    shared: &Arc<Shared>,
    mut arrivals: mpsc::UnboundedReceiver<Arrival>,
    to_land: mpsc::UnboundedSender<Arrival>,
) {
    let (mut batch, mut apart) = (Vec::new(), JoinSet::new());
    while arrivals.recv_many(&mut batch, MAX_BATCH).await > 0 {
        if batch[0].class == Class::Large {
            shared.site.finish_sharing().await;
        }
        // A bucket may be slow or down, and must hold up only the versions that need it.
        let store = shared.site.content();
        let (slow, rest): (Vec<_>, Vec<_>) = match store.bucket_state() {
            None => (Vec::new(), take(&mut batch)),
            Some(_) => block_in_place(|| {
                batch.drain(..).partition(|it| store.is_partly_in_bucket(it.wanted.content))
            }),
        };
        if !slow.is_empty() {
            let (shared, to_land) = (shared.clone(), to_land.clone());
            apart.spawn(async move { secure_each(&shared, slow, &to_land).await });
        }
        while apart.try_join_next().is_some() {}
        secure_each(shared, rest, &to_land).await;
    }
}

/// Secures as many of `batch` as can be proven. A part that fails is halved, until only the versions at fault are left.
async fn secure_each(shared: &Arc<Shared>, batch: Vec<Arrival>, to_land: &mpsc::UnboundedSender<Arrival>) {
    let mut parts = vec![batch];
    while let Some(mut part) = parts.pop() {
        let contents = Vec::from_iter(part.iter().map(|arrival| arrival.wanted.content));
        match shared.site.secure_all(&contents, Purpose::Incoming).await {
            Ok(()) => part.into_iter().for_each(|arrival| drop(to_land.send(arrival))),
            Err(BytesError::Lost) if part.len() > 1 => parts.extend([part.split_off(part.len() / 2), part]),
            Err(BytesError::Lost) => part.into_iter().for_each(|arrival| put_off(shared, arrival)),
            Err(error) => {
                tracing::warn!(%error, "fetched content is not on a majority of nodes; trying again shortly");
                tokio::time::sleep(RETRY_PAUSE).await;
                shared.tell(Input::Landed(part.into_iter().map(|arrival| arrival.wanted).collect()));
            }
        }
    }
}

async fn land(shared: &Shared, mut secured: mpsc::UnboundedReceiver<Arrival>) {
    let mut batch = Vec::new();
    while secured.recv_many(&mut batch, MAX_BATCH).await > 0 {
        let next = tokio::time::Instant::now() + GATHER_FOR;
        let is_backlog = Class::BY_SIZE.contains(&batch[0].class);
        let versions: Vec<_> = batch.iter().map(|arrival| arrival.wanted.seen).collect();
        if let Err(refusal) = shared.site.land(&versions).await {
            tracing::error!(%refusal, "fetched content could not be landed");
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        shared.landed.send_replace(());
        shared.tell(Input::Landed(batch.drain(..).map(|arrival| arrival.wanted).collect()));
        if is_backlog && secured.len() < MAX_BATCH / 8 {
            tokio::time::sleep_until(next).await;
        }
    }
}

/// Has a version that could not be proven tried again later, without holding the others up. It waits for the repair of a blob
/// that it reuses, or for the bucket. No repair will mend one that claims a wrong size for its bytes.
fn put_off(shared: &Arc<Shared>, arrival: Arrival) {
    let store = shared.site.content().clone();
    let (shared, began, content) = (Arc::downgrade(shared), Instant::now(), arrival.wanted.content);
    tokio::spawn(async move {
        let prove = async |store: Store, scrutiny| blocking(move || store.prove(content, scrutiny)).await;
        let is_false = matches!(prove(store, Scrutiny::Disk).await, Proof::Unknown(Error::Invalid { .. }));
        loop {
            tokio::time::sleep(RETRY_PAUSE).await;
            let Some(shared) = shared.upgrade() else { return };
            let store = shared.site.content().clone();
            let is_waiting = is_false
                || store.bucket_state() == Some(BucketState::Down)
                || !prove(store, Scrutiny::Known).await.is_proven();
            if !is_waiting || began.elapsed() > REPAIR_PATIENCE {
                return shared.tell(Input::Landed(vec![arrival.wanted]));
            }
        }
    });
}
