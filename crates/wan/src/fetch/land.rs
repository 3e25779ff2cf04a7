//! Showing versions whose bytes have arrived: first onto a majority of the site's disks, then into
//! the site log. Whatever arrives during one round goes in the next, so batches size themselves.

use std::sync::Arc;
use std::time::Duration;

use hawser_content::Purpose;
use tokio::sync::mpsc;

use super::Shared;
use super::driver::Input;
use super::puller::Arrival;

/// Few enough that a local save never queues long behind one command.
const MAX_BATCH: usize = 256;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub async fn run(shared: Arc<Shared>, mut arrivals: mpsc::UnboundedReceiver<Arrival>) {
    let mut batch = Vec::new();
    while arrivals.recv_many(&mut batch, MAX_BATCH).await > 0 {
        let contents: Vec<_> = batch.iter().map(|arrival| arrival.wanted.content).collect();
        match shared.site.secure_all(&contents, Purpose::Incoming).await {
            Ok(()) => {
                let versions: Vec<_> = batch.iter().map(|arrival| arrival.wanted.seen).collect();
                if let Err(refusal) = shared.site.land(&versions).await {
                    tracing::error!(%refusal, "fetched content could not be landed");
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                shared.landed.send_replace(());
            }
            Err(error) => {
                tracing::warn!(%error, "fetched content is not on a majority of nodes; trying again shortly");
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        }
        shared.tell(Input::Landed(batch.drain(..).map(|arrival| arrival.wanted).collect()));
    }
}
