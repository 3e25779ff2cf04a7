//! What has lately been opened on this node. While the site is hours behind, the node keeps telling its gateway.
//!
//! It is kept in memory, so a node that restarts begins afresh.

use std::collections::HashMap;
use std::time::Duration;

use hawser_model::ObjectId;

use crate::{Question, Wan};

const MAX_FILES: usize = 8192;
const MAX_FOLDERS: usize = 2048;

const TELL_EVERY_SECONDS: u64 = 5;

/// A shorter backlog is left in the order of saving, in which it takes the fewest bytes.
const LONG_FROM_SECONDS: u64 = 1800;

/// The first estimates are wild, so one counts once it has been given this often in a row.
const ESTIMATES: u32 = 4;

/// Objects, each with the number of its last use.
#[derive(Default)]
struct Latest {
    used: HashMap<ObjectId, u64>,
    uses: u64,
}

impl Latest {
    fn insert(&mut self, object: ObjectId) {
        self.uses += 1;
        self.used.insert(object, self.uses);
    }

    /// Forgets all but the `most` latest, and returns those, the latest last.
    fn keep(&mut self, most: usize) -> Vec<ObjectId> {
        let mut all = Vec::from_iter(self.used.iter().map(|(&object, &at)| (at, object)));
        all.sort_unstable();
        all.drain(..all.len().saturating_sub(most)).for_each(|(_, object)| _ = self.used.remove(&object));
        all.into_iter().map(|(_, object)| object).collect()
    }
}

impl Wan {
    /// Never returns.
    pub(crate) async fn tell_of_usage(&self) {
        let (mut files, mut folders, mut long_estimates) = (Latest::default(), Latest::default(), 0);
        for second in 1_u64.. {
            tokio::time::sleep(Duration::from_secs(1)).await;
            for (file, folder) in self.0.site.take_opened() {
                files.insert(file);
                folders.insert(folder);
            }
            if second % TELL_EVERY_SECONDS != 0 {
                continue;
            }
            let question = Question::Used(files.keep(MAX_FILES), folders.keep(MAX_FOLDERS));
            long_estimates = if self.is_far_behind().await { ESTIMATES.min(long_estimates + 1) } else { 0 };
            if long_estimates == ESTIMATES {
                let _ =
                    tokio::time::timeout(Duration::from_secs(TELL_EVERY_SECONDS), self.ask(question)).await;
            }
        }
    }

    async fn is_far_behind(&self) -> bool {
        self.0.site.view().tree().totals().incoming_bytes > 0
            && self.contact().await.and_then(|it| it.progress.incoming.bytes.seconds)
                >= Some(LONG_FROM_SECONDS)
    }
}
