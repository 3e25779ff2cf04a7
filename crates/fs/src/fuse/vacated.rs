//! Keeps `getcwd` working in a directory that a program on this node has renamed.
//!
//! The kernel checks a name that it has cached without any lock. So a thread can take the directory's entry under the old name, and
//! hear that this is vacant only after the `rename` has moved the entry. It then drops the entry, and the directory counts as deleted
//! until its new name is looked up. The node cannot tell that lookup from a harmless later one, so it looks the new name up after either.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_tree::Ino;
use parking_lot::Mutex;

use super::errands::Errand;
use super::moves::{Mover, may_yet_act};
use super::node_ids::{HIDDEN_THREAD, Place};
use crate::recent::Recent;

/// How long after a `rename` a lookup may arrive that the kernel began before it.
const LATEST_ARRIVAL: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(5);
const REMEMBERED_RENAMES: usize = 1024;

/// The names that directories have just left.
pub(super) struct Vacated {
    mover: Mover,
    names: Mutex<Recent<Place, Departure>>,
    /// Each directory whose entry a thread may drop, with when that was answered. `None` while no task is mending them.
    at_risk: Mutex<Option<HashMap<(Ino, u32), Instant>>>,
}

struct Departure {
    dir: Ino,
    /// `None` while the `rename` is under way.
    ended: Option<Instant>,
    /// The threads that are known not to have the entry under this name any more.
    past: HashSet<u32>,
}

/// A `rename` of a directory, which is under way until this is dropped.
pub(super) struct Leaving(Arc<Vacated>, Place);

impl Vacated {
    pub fn new(mover: Mover) -> Arc<Self> {
        Arc::new(Self { mover, names: Recent::new(REMEMBERED_RENAMES).into(), at_risk: None.into() })
    }

    pub fn begin_rename(self: &Arc<Self>, thread: u32, from: &Place, dir: Ino) -> Leaving {
        self.names.lock().insert(from.clone(), Departure { dir, ended: None, past: HashSet::from([thread]) });
        Leaving(self.clone(), from.clone())
    }

    /// `thread` has been told what its lookup `found` at `place`.
    pub fn note_answer(self: &Arc<Self>, thread: u32, place: &Place, arrived: Instant, found: Option<Ino>) {
        let mut names = self.names.lock();
        let Some(departure) = names.get_mut(place).filter(|departure| Some(departure.dir) != found) else {
            return;
        };
        let is_early = departure.ended.is_none_or(|ended| arrived < ended + LATEST_ARRIVAL);
        if is_early && (thread == HIDDEN_THREAD || departure.past.insert(thread)) {
            self.look_up_after(thread, departure.dir);
        }
    }

    /// Gives `dir` its entry under its true name again, once `thread` has acted on the answer that it has just had.
    pub fn look_up_after(self: &Arc<Self>, thread: u32, dir: Ino) {
        let mut at_risk = self.at_risk.lock();
        if at_risk.is_none() {
            tokio::spawn(self.clone().mend());
        }
        at_risk.get_or_insert_default().insert((dir, thread), Instant::now());
    }

    /// Makes one lookup at a time, since each may itself meet a vacated name.
    async fn mend(self: Arc<Self>) {
        loop {
            let answers = self.at_risk.lock().clone().unwrap_or_default();
            // A thread has usually acted long before that is sure, so the others are not waited for.
            let dirs: HashSet<Ino> = answers.keys().map(|(dir, _)| *dir).collect();
            let mut acted_on = answers;
            acted_on.retain(|(_, thread), answered| !may_yet_act(*thread, Some(*answered)));
            for dir in dirs {
                let Some(path) = self.mover.site.view().tree().path(dir) else { continue };
                // If it fails, the directory has moved again, which gives it an entry too.
                let _ = self.mover.run_errand(Errand::LookUp(path)).await;
            }
            let all_are_mended = |at_risk: &mut HashMap<_, _>| {
                at_risk.retain(|key, answered| acted_on.get(key) != Some(answered));
                at_risk.is_empty()
            };
            if self.at_risk.lock().take_if(all_are_mended).is_some() {
                return;
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}

impl Drop for Leaving {
    fn drop(&mut self) {
        if let Some(departure) = self.0.names.lock().get_mut(&self.1) {
            departure.ended = Some(Instant::now());
        }
    }
}
