//! Tells the fleet which lost versions this site cannot supply either. `hawser_tree` has the rules.

use std::time::{Duration, Instant};

use hawser_content::Purpose;
use hawser_model::{Content, Seen};
use hawser_replica::Command;
use hawser_site::{BytesError, Site};
use tokio::task::block_in_place;

use crate::links::twins::Twins;

const PAUSE: Duration = Duration::from_secs(1);
/// Few enough that a local save never queues long behind one command.
const MAX_BATCH: usize = 256;

/// Never returns.
pub(crate) async fn answer(site: &Site, twins: &Twins) {
    loop {
        let began = Instant::now();
        let (rows, unsure) = (site.view(), twins.possible(began));
        let is_sure = |(seen, _): &(Seen, _)| !unsure.contains(&seen.version.origin.site);
        let doubted: Vec<_> =
            block_in_place(|| rows.tree().doubted().filter(is_sure).take(MAX_BATCH).collect());
        drop(rows);
        // Thousands may wait for an absent vessel, and looking at them must stay a small part of the work.
        let pause = PAUSE.max(began.elapsed() * 20);
        if settle(site, &doubted).await < MAX_BATCH {
            tokio::time::sleep(pause).await;
        }
    }
}

/// Returns how many it has dealt with.
async fn settle(site: &Site, doubted: &[(Seen, Content)]) -> usize {
    let (mut found, mut lacked) = (Vec::new(), Vec::new());
    for &(seen, content) in doubted {
        // Some node may have the bytes, although the site's log has forgotten them.
        let pin = site.content().pin(content);
        match site.hold(content).await {
            Ok(()) if site.secure_all(&[content], Purpose::Incoming).await.is_ok() => found.push((seen, pin)),
            Err(BytesError::Lost) if site.lacks(content).await => lacked.push(seen),
            Ok(()) | Err(_) => {}
        }
    }
    let dealt_with = found.len() + lacked.len();
    if !found.is_empty() {
        let _ = site.execute_remote(Command::Land(found.iter().map(|(seen, _)| *seen).collect())).await;
    }
    if !lacked.is_empty() && !site.is_superseded().await {
        let files = lacked.len();
        tracing::warn!(
            files,
            "a site has lost saves that it had announced, and this site does not have them"
        );
        let _ = site.execute_remote(Command::Lack(lacked)).await;
    }
    dealt_with
}
