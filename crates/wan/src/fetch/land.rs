//! Showing versions whose bytes have arrived: first onto a majority of the site's disks, then into
//! the site log. One batch is secured while the last lands. Whatever arrives during a round goes in
//! the next, so batches size themselves.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_content::{Error, Purpose, Store};
use hawser_site::{BytesError, blocking};
use tokio::sync::mpsc;

use super::Shared;
use super::class::Class;
use super::driver::Input;
use super::puller::Arrival;

/// The site cuts a batch into commands that no local save queues long behind.
const MAX_BATCH: usize = 2048;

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
    let mut batch = Vec::new();
    while arrivals.recv_many(&mut batch, MAX_BATCH).await > 0 {
        if batch[0].class == Class::Large {
            shared.site.finish_sharing().await;
        }
        let contents: Vec<_> = batch.iter().map(|arrival| arrival.wanted.content).collect();
        let mut secured = shared.site.secure_all(&contents, Purpose::Incoming).await;
        if secured == Err(BytesError::Lost) {
            put_off_the_damaged(shared, &mut batch).await;
            let contents: Vec<_> = batch.iter().map(|arrival| arrival.wanted.content).collect();
            secured = shared.site.secure_all(&contents, Purpose::Incoming).await;
        }
        match secured {
            Ok(()) => batch.drain(..).for_each(|arrival| drop(to_land.send(arrival))),
            Err(error) => {
                tracing::warn!(%error, "fetched content is not on a majority of nodes; trying again shortly");
                tokio::time::sleep(RETRY_PAUSE).await;
                shared.tell(Input::Landed(batch.drain(..).map(|arrival| arrival.wanted).collect()));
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
        if is_backlog && secured.len() < MAX_BATCH / 4 {
            tokio::time::sleep_until(next).await;
        }
    }
}

/// Takes out the versions that reuse a blob which has turned out to be damaged. They wait for its repair
/// without holding the others up. So do those that claim a wrong size for their bytes, which no repair will mend.
async fn put_off_the_damaged(shared: &Arc<Shared>, batch: &mut Vec<Arrival>) {
    let is_damaged = async |store: Store, content| blocking(move || store.has_damage_in(content)).await;
    for arrival in std::mem::take(batch) {
        let (store, content) = (shared.site.content().clone(), arrival.wanted.content);
        let is_false = {
            let store = store.clone();
            matches!(blocking(move || store.find_damage_in(content)).await, Err(Error::Invalid { .. }))
        };
        if !is_false && !is_damaged(store, content).await.unwrap_or(false) {
            batch.push(arrival);
            continue;
        }
        let (shared, began) = (Arc::downgrade(shared), Instant::now());
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(RETRY_PAUSE).await;
                let Some(shared) = shared.upgrade() else { return };
                let is_waiting =
                    is_false || is_damaged(shared.site.content().clone(), content).await.unwrap_or(false);
                if !is_waiting || began.elapsed() > REPAIR_PATIENCE {
                    return shared.tell(Input::Landed(vec![arrival.wanted]));
                }
            }
        });
    }
}
