//! A close after which the file stays open, through a duplicate of its descriptor.
//!
//! Most such closes are no program's word that the file is whole: each child of `script > file` makes one, and so does
//! the shell as it redirects. One is *meant* if the process that opened the file wrote to it last, and its first close is a
//! call to `close`. While no write follows, and the file is not locked, mapped or anybody's output, the duplicate is only a
//! leftover: the save keeps its name after a crash, and `hawser wait` waits for it. Other sites get it once that has lasted for
//! [`SAVE_AFTER`](crate::open::progress::SAVE_AFTER), since the program may only be pausing. A close is also meant if the opener
//! has written over the whole file since the one before.

use std::time::{Duration, Instant};

use crate::callers::inquiry::Inquiry;
use crate::open::closing::DESCRIPTORS_KNOWN_WITHIN;
use crate::open::file::{OpenFile, State};
use crate::open::handles::Handle;
use crate::open::progress::Closing;
use crate::open::save::Turn;
use crate::{Edit, FileSystem, HandleId};

/// How long a look at all processes may take. Only the autosave of that one file waits for it.
const USERS_KNOWN_WITHIN: Duration = Duration::from_secs(5);

impl FileSystem {
    /// Notes a close for which `thread` is waiting, and returns whether it is meant.
    pub(crate) async fn means_close(&self, handle: &Handle, state: &mut State, thread: Option<u32>) -> bool {
        let is_openers = |thread: &u32| handle.process.is_some_and(|opener| opener.has_thread(*thread));
        let Some(thread) = thread.filter(is_openers) else { return false };
        state.progress.note_openers_close(handle.id, state.size());
        if state.progress.closing(handle.id) != Closing::Awaited {
            return false;
        }
        let is_meant = state.size() > 0
            && state.database.is_none()
            && self.ask(Inquiry::IsClosing { thread }, DESCRIPTORS_KNOWN_WITHIN).await == Some(true);
        state.progress.set_closing(handle.id, if is_meant { Closing::Saving } else { Closing::Never });
        is_meant
    }

    /// Call it before a save. If the file is held only by handles whose closes were meant, another open has written it since.
    /// Their save must not become a part of that one, which may be broken off.
    pub(crate) async fn release_finished_save(&self, file: &OpenFile, _: &Turn<'_>) {
        let mut state = file.state.lock().await;
        let is_finished = |holder: &HandleId| state.progress.closing(*holder).is_meant();
        if state.unsaved.is_some() && !state.holders.is_empty() && state.holders.iter().all(is_finished) {
            state.holders.clear();
            let (uid, ino) = (state.item.attrs.uid, state.item.ino);
            drop(state);
            self.end_hold(uid, ino).await;
        }
    }

    /// Call it before `edit` is made. Whoever empties the file after a meant close was not pausing, but begins the next save.
    /// So does whoever overwrites it, if all of it was written anew between the last two closes.
    pub(crate) async fn finish_closed_save(&self, file: &OpenFile, edit: &Edit, turn: &Turn<'_>) {
        let state = file.state.lock().await;
        if state.unsaved.is_none()
            && state.database.is_none()
            && state.progress.begins_next_save(edit, state.size())
        {
            drop(state);
            self.call_whole(file, turn).await;
        }
    }

    /// Looks for leftovers of `file`, and in time does what their release would.
    pub(crate) async fn overlook_leftovers(&self, file: &OpenFile, now: Instant) {
        let outlived = file.state.lock().await.progress.outlived_meant_closes(now);
        for (handle, closing) in outlived {
            self.overlook_if_leftover(handle, closing).await;
        }
    }

    async fn overlook_if_leftover(&self, handle: HandleId, closing: Closing) {
        let (Ok(handle), Some(&device)) = (self.0.handles.get(handle), self.0.device.get()) else { return };
        let (file, could_be_mapped) = (&handle.file, handle.could_be_mapped());
        let inquiry = Inquiry::IsOutputOrMapped { device, inode: file.ino.0, could_be_mapped };
        let is_in_use = self.ask(inquiry, USERS_KNOWN_WITHIN).await;
        let turn = self.turn_to_save(file).await;
        let mut state = file.state.lock().await;
        if state.progress.closing(handle.id) != closing {
            return;
        }
        let is_leftover = is_in_use == Some(false)
            && !state.unsaved.as_ref().is_some_and(|unsaved| handle.may_have_staged(unsaved))
            && file.lock_owners.lock().is_empty()
            && state.database.is_none()
            && !self.role_of(&state.item).stays_here;
        match closing {
            _ if !is_leftover => state.progress.set_closing(handle.id, Closing::InUse),
            Closing::Meant(at) => state.progress.set_closing(handle.id, Closing::Leftover(at)),
            _ => self.stop_holding(&handle, state, &turn, false).await,
        }
    }

    pub(crate) async fn ask(&self, inquiry: Inquiry, limit: Duration) -> Option<bool> {
        let shared = self.0.clone();
        tokio::time::timeout(limit, hawser_site::blocking(move || shared.inquire(inquiry))).await.ok()?
    }
}
