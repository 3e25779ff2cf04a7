//! What this node knows to be damaged and has not been able to repair.

use std::time::Duration;

use hawser_content::{self as content, Store};
use hawser_model::{Content, Name, ObjectId};
use tokio::time::{Instant, sleep};

use super::scrub::MAX_NAMED;
use crate::Site;

/// Most damage is repaired from a neighbour sooner than this, and then costs no search.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A damaged file may have been copied or restored since. A search reads the whole tree, so the pause
/// after it is this many times as long as it took.
const REST_FACTOR: u32 = 20;

/// Damage on one node.
#[derive(Clone, Debug, Default)]
pub struct Damage {
    /// Blobs that are damaged or lost.
    pub blobs: u64,
    /// The first thousand files that cannot be read for it.
    pub paths: Vec<Vec<Name>>,
    /// Some of the blobs have yet to be looked for among the files.
    pub is_searching: bool,
    /// What is wrong with the site log or the metadata.
    pub metadata: Vec<String>,
}

/// What the scrubs and the last search have found.
#[derive(Clone, Default)]
pub(super) struct Findings {
    pub log: Option<String>,
    pub tables: Option<String>,
    files: Vec<(ObjectId, Content)>,
    /// [`Store::damage_found`] when the search began.
    searched_after: u64,
}

impl Site {
    /// What is known to be damaged on this node. It reads the paths from the disk.
    pub fn damage(&self) -> Damage {
        let Findings { log, tables, files, searched_after } = self.0.keeper.findings.lock().clone();
        let (blobs, view) = (self.content().damaged().len() as u64, self.view());
        let files = files.into_iter().filter(|_| blobs > 0);
        Damage {
            blobs,
            paths: files.filter_map(|(id, content)| view.tree().path_of(id, content)).collect(),
            is_searching: blobs > 0 && searched_after != self.content().damage_found(),
            metadata: log.into_iter().chain(tables).collect(),
        }
    }

    /// While any blob is damaged, keeps finding out which files need it.
    pub(super) async fn watch_damage(&self) {
        self.ready().await;
        loop {
            sleep(LOOK_EVERY).await;
            if self.content().damaged().is_empty() {
                self.0.keeper.findings.lock().files.clear();
                continue;
            }
            let (began, searched_after) = (Instant::now(), self.content().damage_found());
            if let Ok(files) = self.find_damaged_files().await {
                let mut findings = self.0.keeper.findings.lock();
                (findings.files, findings.searched_after) = (files, searched_after);
            }
            let rested = Instant::now() + began.elapsed() * REST_FACTOR;
            while Instant::now() < rested && self.content().damage_found() == searched_after {
                sleep(LOOK_EVERY).await;
            }
        }
    }

    async fn find_damaged_files(&self) -> content::Result<Vec<(ObjectId, Content)>> {
        let (mut files, mut after) = (Vec::new(), None);
        loop {
            let (last, found) = self.find_shown(after, Store::has_damage_in).await?;
            files.extend(found.into_iter().take(MAX_NAMED - files.len()));
            if last.is_none() || files.len() == MAX_NAMED || self.content().damaged().is_empty() {
                return Ok(files);
            }
            after = last;
        }
    }
}
