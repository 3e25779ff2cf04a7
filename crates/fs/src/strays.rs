//! Lets go of files that the site holds back for this node, though no handle here is writing them.
//!
//! A release names an inode. But an open file can merge with an equal one, or be split from its number
//! by a conflict, and its hold then ends up on an inode that no release will name. Left alone, that
//! save would never reach another site.

use std::time::Duration;

use hawser_site::{Site, View};
use hawser_tree::{Call, Ino};

use crate::open_files::OpenFiles;

/// The longest that a stray hold delays a save.
const SWEEP_EVERY: Duration = Duration::from_secs(2);

pub(crate) async fn release_strays(site: Site, files: OpenFiles) {
    site.ready().await;
    loop {
        tokio::time::sleep(SWEEP_EVERY).await;
        let rows = site.view();
        let held = rows.tree().held_by(site.node());
        if held.is_empty() {
            continue;
        }
        let in_use = in_use(&rows, &files);
        for item in held.into_iter().filter_map(|ino| rows.tree().stat(ino).ok()) {
            if in_use.contains(&item.ino) {
                continue;
            }
            // With its turn, so that a program that opens it just now does not lose its own hold.
            let (uid, call) = (item.attrs.uid, Call::Release { ino: item.ino, node: site.node() });
            let file = files.get_or_open(&site, item, rows.position());
            let Ok(_turn) = file.turn.try_lock() else { continue };
            if file.state.lock().await.holders.is_empty() {
                drop(site.call(uid, call).await);
            }
        }
    }
}

/// The files, as `rows` number them, that a handle holds or may be about to.
fn in_use(rows: &View, files: &OpenFiles) -> Vec<Ino> {
    let mut inos = Vec::new();
    for file in files.all() {
        match file.state.try_lock() {
            Ok(state) if state.holders.is_empty() => {}
            Ok(state) => inos.push(state.item.ino),
            Err(_) => inos.push(file.ino),
        }
    }
    inos.into_iter().filter_map(|ino| Some(rows.tree().stat(ino).ok()?.ino)).collect()
}
