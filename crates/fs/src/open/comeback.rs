//! A node that was taken for dead takes up its programs' rewrites again. From [`hawser_model::Level::UNFINISHED_FILES`] on, the site does that for it.
//!
//! The site has given each name back to the last whole version. **Before this node acts on any name, each rewrite has its own again**,
//! unfinished as it was. If somebody has saved, moved or locked that version meanwhile, it stays until the program asks for a save.

use std::sync::{Arc, Weak};
use std::time::Duration;

use hawser_site::Cargo;
use hawser_tree::{Call, Fate, Manner, Save, Writing};

use crate::FileSystem;
use crate::file_system::Shared;
use crate::open::file::OpenFile;

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// For the other nodes' sake, since no program here need make a call.
pub(crate) async fn watch_for_comeback(shared: Weak<Shared>) {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        if let Some(fs) = shared.upgrade().map(FileSystem).filter(FileSystem::is_busy) {
            fs.take_up_rewrites().await;
        }
    }
}

impl FileSystem {
    /// Takes a fresh `look` at a name, and another if the first may have found a rewrite set aside.
    pub(crate) async fn with_rewrites_in_place<F: Future>(&self, look: impl Fn() -> F) -> F::Output {
        loop {
            let taken_up_at = *self.0.taken_up_at.lock();
            let found = look().await;
            self.take_up_rewrites().await;
            if *self.0.taken_up_at.lock() == taken_up_at {
                return found;
            }
        }
    }

    /// Returns at once, unless this node has been given up since the last time.
    pub(crate) async fn take_up_rewrites(&self) {
        let fence = self.0.site.fence();
        // A node that is stopping lets go of them for good.
        if *self.0.taken_up_at.lock() == fence || self.0.writing.try_read().is_err() {
            return;
        }
        // Each in a task of its own, since a save must run to its end.
        let take_up = |file: Arc<OpenFile>| {
            let fs = self.clone();
            tokio::spawn(async move { fs.take_up_rewrite(&file).await })
        };
        for task in Vec::from_iter(self.0.files.all().into_iter().map(take_up)) {
            drop(task.await);
        }
        *self.0.taken_up_at.lock() = fence;
    }

    /// It saves nothing new, and so needs no turn.
    async fn take_up_rewrite(&self, file: &OpenFile) {
        let (site, mut state) = (&self.0.site, file.state.lock().await);
        let ino = state.item.ino;
        if site.view().tree().interrupted_on(ino) != Some(site.node()) {
            return;
        }
        // The node may have yet to hear what was done after it was given up.
        let rows = site.fresh().await;
        state.observe(site, &rows);
        let writers = Vec::from_iter(state.progress.holders().filter_map(|id| self.0.handles.get(id).ok()));
        // Only an empty file is set aside without a copy. Any other has been removed since.
        let is_removed = !state.shown && state.base().size > 0 || file.is_unlinked(site, &state);
        let goes_on =
            writers.iter().any(|it| it.by_real_name && state.progress.refusal(it.id, false).is_none());
        if !goes_on || is_removed || !rows.tree().awaits_rewrite(ino, &state.item.place) {
            return;
        }
        drop(rows);

        let save = Save {
            built_on: Some(state.base()),
            manner: Manner::Append,
            basis: Some(state.item.seen.into()),
            held_by: Some(site.node()),
            reclaim: true,
            last_shown: Some(state.last_shown()),
            writing: Writing { fate: Fate::SetAside, ..state.progress.writing(false) },
            ..Save::new(ino, state.base(), state.item.mtime)
        };
        let is_stopped = || self.is_stopped(writers.iter().map(|it| it.writer()), None);
        let uid = state.saver.unwrap_or(writers[0].uid);
        if let Ok(Ok(_)) = self.call_unless(is_stopped, uid, Call::Save(save), Cargo::default()).await {
            state.unshown_changes.clear();
            state.observe(site, &site.view());
        }
    }
}
