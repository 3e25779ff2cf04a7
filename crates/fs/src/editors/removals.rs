//! Tells the site when a program that has [removed a version unseen](Removal) can no longer be in the middle of a save.
//!
//! Until then the bytes stay, whatever the retention, and even on a full disk.
//!
//! Also has the site copy [edits that have strayed](hawser_tree::View::strays).

use std::collections::HashMap;
use std::time::{Duration, Instant};

use hawser_model::{NodeId, Time};
use hawser_replica::Command;
use hawser_site::Site;
use hawser_tree::Removal;

use crate::callers::process::is_over;
use crate::file_system::now;

const LOOK_EVERY: Duration = Duration::from_secs(2);
const LOOK_FOR_STRAYS_EVERY: Duration = Duration::from_millis(250);
const MOST_AT_ONCE: usize = 256;

/// How long a program has whose end no node can see: it is behind Samba, or its node has left the site.
const LONGEST_SAVE_SECONDS: u64 = 86_400;
/// A clock may jump, so this node must also have known of the removal for this long.
const LEAST_WATCH: Duration = Duration::from_secs(600);
/// How long a process has that may have had nothing to do with the removal. It may never end.
const BYSTANDERS_WATCH: Duration = Duration::from_secs(600);

pub(crate) async fn copy_strayed_edits(site: Site) {
    site.ready().await;
    loop {
        tokio::time::sleep(LOOK_FOR_STRAYS_EVERY).await;
        let rows = site.view();
        let strays = hawser_site::blocking(move || rows.tree().strays(now())).await;
        for records in strays.chunks(MOST_AT_ONCE) {
            // What is refused is found again.
            drop(site.execute(Command::CopyStrays(records.to_vec())).await);
        }
    }
}

pub(crate) async fn let_go_of_removals(site: Site) {
    site.ready().await;
    let mut watched_since = HashMap::new();
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let (rows, own) = (site.view(), site.node());
        let nodes = Vec::from_iter(site.nodes().iter().map(|node| node.member.id));
        let over;
        (over, watched_since) = hawser_site::blocking(move || {
            let since =
                |removal| (removal, watched_since.get(&removal).copied().unwrap_or_else(Instant::now));
            let watched: HashMap<Removal, Instant> = rows.tree().removals().into_iter().map(since).collect();
            let over = watched.iter().filter(|(it, since)| {
                is_past(it, since.elapsed(), now(), own, &nodes)
                    || it.by.node == own && rows.tree().is_succeeded(it)
            });
            (Vec::from_iter(over.map(|(removal, _)| *removal)), watched)
        })
        .await;
        for removals in over.chunks(MOST_AT_ONCE) {
            // What is refused is found again.
            drop(site.execute(Command::LetGoOfUnseen(removals.to_vec())).await);
        }
    }
}

fn is_past(
    Removal { by, at, is_bystander, .. }: &Removal,
    watched: Duration,
    now: Time,
    own: NodeId,
    nodes: &[NodeId],
) -> bool {
    match by.process {
        _ if *is_bystander && watched >= BYSTANDERS_WATCH => true,
        Some(process) if by.node == own => is_over(process),
        Some(_) if nodes.contains(&by.node) => false,
        _ => watched >= LEAST_WATCH && now.parts().0.abs_diff(at.parts().0) >= LONGEST_SAVE_SECONDS,
    }
}
