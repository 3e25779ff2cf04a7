//! Lets go of files that the site holds back for this node, though no handle here is writing them.
//!
//! No way for that to happen is known: a hold remembers the number that its release will name. But a
//! save that stayed held would never reach another site, and nobody would be told, so this looks.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use hawser_site::{Site, View};
use hawser_tree::{Call, Ino, Item};
use tokio::sync::RwLock;

use crate::open::table::OpenFiles;

/// A stray hold delays a save by at most twice this.
const SWEEP_EVERY: Duration = Duration::from_secs(2);

pub(crate) async fn release_strays(site: Site, files: OpenFiles, creating: Arc<RwLock<()>>) {
    site.ready().await;
    let mut suspects = HashSet::new();
    loop {
        tokio::time::sleep(SWEEP_EVERY).await;
        let rows = site.view();
        let held = rows.tree().held_by(site.node());
        let mut strays: Vec<Item> = held.into_iter().filter_map(|ino| rows.stat(ino).ok()).collect();
        drop_those_in_use(&mut strays, &rows, &files);
        // A file looks the same while its create or its release is under way, so it must be seen twice.
        let earlier = std::mem::replace(&mut suspects, strays.iter().map(|item| item.ino).collect());
        strays.retain(|item| earlier.contains(&item.ino));
        if !suspects.is_empty() {
            site.confirmed().await;
        }
        if strays.is_empty() {
            continue;
        }
        drop(creating.write().await);
        drop_those_in_use(&mut strays, &rows, &files);
        for item in strays {
            // With its turn, so that a program that opens it just now does not lose its own hold.
            let (uid, ino) = (item.attrs.uid, item.ino);
            let file = files.get_or_open(&site, item, rows.position());
            let Ok(_turn) = file.turn.try_lock() else { continue };
            if file.state.lock().await.progress.is_held() {
                continue;
            }
            // A merged file may be held under any of its numbers.
            let mut held = site.view().tree().held_by(site.node());
            held.retain(|number| rows.stat(*number).is_ok_and(|shown| shown.ino == ino));
            for ino in held {
                tracing::warn!(ino = ino.0, "releasing a file that no handle was holding");
                drop(site.call(uid, Call::Release { ino, node: site.node() }).await);
            }
        }
    }
}

/// Leaves out the files that a handle holds, or may be about to.
fn drop_those_in_use(held: &mut Vec<Item>, rows: &View, files: &OpenFiles) {
    if held.is_empty() {
        return;
    }
    let mut inos = Vec::new();
    for file in files.all() {
        match file.state.try_lock() {
            Ok(state) if !state.progress.is_held() => {}
            Ok(state) => inos.push(state.item.ino),
            Err(_) => inos.push(file.ino),
        }
    }
    let in_use = as_shown(rows, inos);
    held.retain(|item| !in_use.contains(&item.ino));
}

/// Merged files go by the least of their numbers.
fn as_shown(rows: &View, inos: Vec<Ino>) -> HashSet<Ino> {
    inos.into_iter().filter_map(|ino| Some(rows.stat(ino).ok()?.ino)).collect()
}
