//! Calls that share the round of a save, so that a new file takes two rounds: its creation and its save.
//!
//! Each is made exactly once, and before that save: alone, if no save comes soon or if the save fails. Two kinds wait.
//!
//! - Attributes that a program gives to a file which it has created and not yet saved. This node shows them at once. They
//!   are no less durable for waiting, as the file itself is not. One that shuts anybody out never waits.
//! - The release of a new file, while new files follow each other closely. No program waits for a release.
//!
//! So when `tar` closes `b`, one command releases `a`, gives `b` its owner, mode and times, and saves it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_model::{AttrChange, Attrs, Time};
use hawser_tree::{Call, CallError, Ino, Item};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::callers::process::Process;
use crate::error::Cause;
use crate::file_system::now;
use crate::locks::lost::Program;
use crate::open::file::{OpenFile, State};
use crate::{Caller, FileSystem, Result};

/// Less than a site's nodes may differ by.
const ATTRIBUTES_WAIT: Duration = Duration::from_millis(200);
/// A release waits for as long as so many rounds take, within these bounds.
const RELEASE_WAITS_ROUNDS: u32 = 6;
const SHORTEST_WAIT: Duration = Duration::from_millis(20);
const LONGEST_WAIT: Duration = Duration::from_millis(100);
const MOST_CHANGES: usize = 16;
const MOST_XATTR_BYTES: usize = 1024;

/// Attributes that the site has not heard of.
pub(crate) struct Deferred {
    uid: u32,
    changes: Vec<AttrChange>,
    atime: Option<Time>,
    _stops_timer: oneshot::Sender<()>,
}

impl Deferred {
    pub fn apply_to(&self, item: &mut Item) {
        item.attrs.apply_all(&self.changes);
        item.atime = self.atime.unwrap_or(item.atime);
    }

    fn call(&self, ino: Ino) -> Call {
        Call::SetAttrs { ino, changes: self.changes.clone(), atime: self.atime }
    }
}

/// The releases that wait for a save.
#[derive(Default)]
pub(crate) struct Releases {
    waiting: Mutex<Vec<Release>>,
    latest: Mutex<Option<Instant>>,
    /// How long the last save's round took.
    round: Mutex<Duration>,
}

impl Releases {
    pub fn note_round(&self, took: Duration) {
        *self.round.lock() = took;
    }
}

pub(crate) struct Release {
    uid: u32,
    ino: Ino,
    /// If it is dropped instead, the release is made alone.
    made: oneshot::Sender<()>,
}

impl FileSystem {
    /// Returns whether the changes will go with the file's first save.
    pub(crate) async fn defer(
        &self,
        caller: Caller,
        ino: Ino,
        changes: &[AttrChange],
        atime: Option<Time>,
    ) -> Result<bool> {
        let Some(file) = self.0.files.get(ino) else { return Ok(false) };
        let by =
            Program { uid: caller.uid, id: self.0.threads.process_of(caller.thread).map_or(0, Process::pid) };
        let rows = self.0.site.fresh().await;
        let mut state = file.state.lock().await;
        state.observe(&self.0.site, &rows);
        let mut after = state.item.attrs.clone();
        let has_room = |it: &Deferred| it.uid == by.uid && it.changes.len() < MOST_CHANGES;
        let may_wait = state.is_new
            && state.shown
            && state.base().size == 0
            && state.unsaved.as_ref().is_some_and(|unsaved| unsaved.programs.contains(&by))
            && state.deferred.as_ref().is_none_or(has_room)
            && changes.iter().all(|change| change.is_valid() && after.apply(change).is_none())
            && shuts_nobody_out(&state.item.attrs, &after)
            && after.xattr_bytes() <= MOST_XATTR_BYTES;
        if !may_wait {
            return Ok(false);
        }
        self.check_locks_of(caller.into(), None)?;
        self.admit_attrs(by.uid, ino, changes).await?;
        let State { deferred, item, unsaved, .. } = &mut *state;
        let deferred = deferred.get_or_insert_with(|| self.begin_deferring(file.clone(), by.uid));
        deferred.changes.extend_from_slice(changes);
        deferred.atime = atime.or(deferred.atime);
        let has_other_access = !item.attrs.same_access(&after);
        deferred.apply_to(item);
        unsaved.iter_mut().for_each(|unsaved| unsaved.ctime = now());
        state.has_other_access |= has_other_access;
        Ok(true)
    }

    fn begin_deferring(&self, file: Arc<OpenFile>, uid: u32) -> Deferred {
        let (fs, (stops_timer, stopped)) = (self.clone(), oneshot::channel());
        tokio::spawn(async move {
            if timeout(ATTRIBUTES_WAIT, stopped).await.is_err() {
                // If the site takes no changes, the save will say so.
                let _ = fs.send_deferred(&mut *file.state.lock().await).await;
            }
        });
        Deferred { uid, changes: Vec::new(), atime: None, _stops_timer: stops_timer }
    }

    /// Tells the site of the file's attributes now.
    pub(crate) async fn send_deferred(&self, state: &mut State) -> Result<()> {
        let Some(deferred) = state.deferred.take() else { return Ok(()) };
        match self.0.site.call(deferred.uid, deferred.call(state.item.ino)).await {
            Ok(_) => state.observe(&self.0.site, &self.0.site.view()),
            Err(CallError::NotFound) => state.change_unshown(deferred.changes, deferred.atime),
            Err(error) => return Err(error.errno()),
        }
        Ok(())
    }

    /// Returns whether another file's save has ended this node's hold on a new one.
    pub(crate) async fn release_with_next_save(&self, uid: u32, ino: Ino) -> bool {
        let (Releases { waiting, latest, round }, (made, mut is_made)) =
            (&self.0.releases, oneshot::channel());
        let wait = (*round.lock() * RELEASE_WAITS_ROUNDS).clamp(SHORTEST_WAIT, LONGEST_WAIT);
        if latest.lock().replace(Instant::now()).is_none_or(|last| last.elapsed() > wait) {
            return false;
        }
        waiting.lock().push(Release { uid, ino, made });
        if let Ok(made) = timeout(wait, &mut is_made).await {
            return made.is_ok();
        }
        self.hasten_release(ino);
        is_made.await.is_ok()
    }

    /// A program is about to use the file again, and may have to wait for its release.
    pub(crate) fn hasten_release(&self, ino: Ino) {
        self.0.releases.waiting.lock().retain(|release| release.ino != ino);
    }

    /// Makes the releases of a user's that are waiting for a save.
    pub(crate) async fn finish_releases_of(&self, uid: u32) {
        let waiting = Vec::from_iter(
            self.0.releases.waiting.lock().extract_if(.., |it| it.uid == uid).map(|it| it.ino),
        );
        for file in waiting.into_iter().filter_map(|ino| self.0.files.get(ino)) {
            file.outwait_release().await;
        }
    }

    /// What is to go with a save of this file. If that succeeds, [`arrived`] must follow.
    pub(crate) fn riders(&self, state: &State) -> (Vec<(u32, Call)>, Vec<Release>) {
        let (releases, node) = (std::mem::take(&mut *self.0.releases.waiting.lock()), self.0.site.node());
        let calls = releases.iter().map(|it| (it.uid, Call::Release { ino: it.ino, node }));
        let calls = calls.chain(state.deferred.iter().map(|it| (it.uid, it.call(state.item.ino))));
        (calls.collect(), releases)
    }
}

pub(crate) fn arrived(state: &mut State, releases: Vec<Release>) {
    state.deferred = None;
    releases.into_iter().for_each(|release| _ = release.made.send(()));
}

/// Whether another node that still goes by `before` lets in nobody whom `after` would refuse.
fn shuts_nobody_out(before: &Attrs, after: &Attrs) -> bool {
    let is_plain =
        |attrs: &Attrs| attrs.mode <= 0o777 && attrs.xattrs.keys().all(|name| name.starts_with(b"user."));
    let keeps_owner = before.uid == 0 || before.uid == after.uid && before.mode & !after.mode & 0o700 == 0;
    let keeps_others = before.mode & 0o077 == 0
        || (before.uid, before.gid) == (after.uid, after.gid) && before.mode & !after.mode & 0o077 == 0;
    is_plain(before) && is_plain(after) && keeps_owner && keeps_others
}
