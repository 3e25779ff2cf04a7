//! What this node knows to be damaged and has not been able to repair.

use std::time::Duration;

use hawser_content::{self as content, Store};
use hawser_model::{Content, Name, ObjectId, Seen};
use tokio::time::{Instant, sleep};

use super::scrub::MAX_NAMED;
use crate::Site;

/// Most damage is repaired from a neighbour sooner than this, and then costs no search.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A damaged file may have been copied or restored since. A search reads the whole tree, so the pause
/// after it is this many times as long as it took.
const REST_FACTOR: u32 = 20;

/// Likewise for each page of the search after a start.
const SEARCH_REST_FACTOR: u32 = 4;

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
        let Findings { log, tables, searched_after, .. } = self.0.keeper.findings.lock().clone();
        let blobs = self.content().damaged().len() as u64;
        Damage {
            blobs,
            paths: self.damaged_paths().take(MAX_NAMED).collect(),
            is_searching: blobs > 0 && searched_after != self.content().damage_found(),
            metadata: log.into_iter().chain(tables).collect(),
        }
    }

    /// All the files that are known to be unreadable on this node. It reads each path from the disk.
    pub fn damaged_paths(&self) -> impl Iterator<Item = Vec<Name>> + use<> {
        let (is_mended, view) = (self.content().damaged().is_empty(), self.view());
        let files = if is_mended { Vec::new() } else { self.0.keeper.findings.lock().files.clone() };
        files.into_iter().filter_map(move |(id, content)| view.tree().path_of(id, content))
    }

    /// The damaged versions that other sites may be waiting for: at the primary all, and elsewhere those that it lacks.
    pub fn damaged_unshared(&self) -> Vec<(Seen, Content)> {
        let (files, rows) = (self.0.keeper.findings.lock().files.clone(), self.view());
        let view = rows.tree();
        let version = |(object, content)| view.readable_of(object).into_iter().find(|it| it.1 == content);
        let versions = files.into_iter().filter_map(version);
        versions.filter(|(seen, _)| view.is_primary() || !view.is_stored(*seen)).collect()
    }

    /// A node that is alone compares its bytes with no neighbour's. But some may have gone while it was stopped,
    /// as when a disk check drops a pack, or a backup is copied over its files.
    async fn note_what_has_gone(&self) {
        let mut after = None;
        while self.nodes().len() == 1 && !self.is_cut_off_from_bucket() {
            let began = Instant::now();
            let Ok(Some(last)) = self.note_losses(after, &mut 0).await else { return };
            after = Some(last);
            sleep(began.elapsed() * SEARCH_REST_FACTOR).await;
        }
    }

    /// While any blob is damaged, keeps finding out which files need it.
    pub(super) async fn watch_damage(&self) {
        self.ready().await;
        tokio::join!(self.note_what_has_gone(), self.follow_damage());
    }

    async fn follow_damage(&self) {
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
            files.extend(found);
            if last.is_none() || self.content().damaged().is_empty() {
                return Ok(files);
            }
            after = last;
        }
    }
}
