//! A client that comes back, and goes on with a save that was [broken off](super::departures) when it left.
//!
//! Invariant: a client that has not read the file since writes into its own half, and never into the version that got the name back.
//! Whether it means to finish the save is a guess, so that version stays as a conflict copy, as the half does.

use hawser_model::{Body, Content};
use hawser_tree::{At, Ino};

use crate::callers::connections::Peer;
use crate::callers::process::Process;
use crate::error::Cause;
use crate::open::file::State;
use crate::open::handles::Handle;
use crate::{Edit, FileSystem, Result};

const COPIED_AT_ONCE: u64 = 1 << 20;

/// An account on one machine, and a file.
pub(super) type Resumer = (u32, Peer, Ino);

/// A save that was set aside.
#[derive(Clone, Copy)]
pub(super) struct BrokenOff {
    /// The server's process for the lost connection.
    server: Process,
    half: Content,
    /// What got the name back.
    whole: Content,
    began_afresh: bool,
}

impl BrokenOff {
    fn goes_on_with(&self, edit: &Edit) -> bool {
        match *edit {
            Edit::Truncate(0) | Edit::Append(_) => false,
            // A save that began by overwriting begins again like that.
            Edit::Write { offset: 0, .. } => self.began_afresh,
            // Every open tells the file's length, which is all that an append goes by.
            Edit::Write { offset, .. } if offset == self.whole.size => {
                self.began_afresh && offset == self.half.size
            }
            _ => self.half.size > 0,
        }
    }
}

impl FileSystem {
    /// What `handle` had made of the file `at` that name has just been set aside.
    pub(super) async fn note_broken_off(&self, handle: &Handle, at: &At, half: Content, began_afresh: bool) {
        self.0.site.fresh().await;
        if let Some((item, server)) = self.item_at(at).zip(handle.process)
            && let Body::File(whole) = item.body
            && let Some(resumer) = self.resumer(handle, item.ino).filter(|_| whole != half)
        {
            self.0
                .documents
                .lock()
                .broken_off
                .insert(resumer, BrokenOff { server, half, whole, began_afresh });
        }
    }

    fn resumer(&self, handle: &Handle, file: Ino) -> Option<Resumer> {
        let (client, _) = handle.of_samba()?;
        let connection = self.0.documents.lock().connections.get(&client).copied()??;
        Some((handle.uid, connection.peer, file))
    }

    fn broken_off(&self, handle: &Handle) -> Option<BrokenOff> {
        let resumer = self.resumer(handle, handle.file.ino)?;
        self.0.documents.lock().broken_off.get(&resumer).copied()
    }

    /// Whether the client has yet to learn that its save of this file was set aside.
    pub(crate) fn may_resume(&self, handle: &Handle) -> bool {
        self.broken_off(handle).is_some()
    }

    /// From now on the client goes by what the file has.
    pub(crate) fn forget_broken_off(&self, handle: &Handle) {
        if let Some(resumer) = self.resumer(handle, handle.file.ino) {
            self.0.documents.lock().broken_off.remove(&resumer);
        }
    }

    /// Call it before a handle's first `edit`. If that goes on with a save that was broken off, the half is written again first.
    pub(crate) async fn resume_broken_off(
        &self,
        handle: &Handle,
        edit: &Edit,
        drop_set_id: bool,
    ) -> Result<()> {
        // The save may be being broken off at this moment.
        let turn = handle.file.turn.lock().await;
        let Some(save) = self.broken_off(handle) else { return Ok(()) };
        let (rows, mut state) = (self.0.site.fresh().await, handle.file.state.lock().await);
        state.observe(&self.0.site, &rows);
        let goes_on = save.goes_on_with(edit) && self.is_as_left(handle, &state, &save);
        drop((rows, state, turn));
        if goes_on && let Err(error) = self.write_again(handle, save.half, drop_set_id).await {
            handle.file.state.lock().await.abandoned.insert(handle.id, error);
            return Err(error);
        }
        self.forget_broken_off(handle);
        Ok(())
    }

    /// Whether nobody has set about changing the file, or has settled the conflict.
    fn is_as_left(&self, handle: &Handle, state: &State, save: &BrokenOff) -> bool {
        let is_rival = |it: &Handle| {
            it.file.ino == handle.file.ino
                && it.may_write()
                && ![handle.process, Some(save.server)].contains(&it.process)
        };
        let rows = self.0.site.view();
        let view = rows.tree();
        let copies = view.locate(state.item.ino).and_then(|at| view.copies_of(at.dir, &at.name).ok());
        let has_copy = copies.iter().flatten().any(|(_, copy)| copy.body == Body::File(save.half));
        state.unsaved.is_none()
            && state.base() == save.whole
            && (has_copy || save.half.size == 0)
            && self.0.handles.those(is_rival).is_empty()
    }

    async fn write_again(&self, handle: &Handle, half: Content, drop_set_id: bool) -> Result<()> {
        let site = &self.0.site;
        let _pin = site.pin(half);
        self.edit_as_it_is(handle, Edit::Truncate(0), drop_set_id).await?;
        handle.file.update_unsaved(|unsaved| unsaved.overwritten.is_known_to_cover = true).await;
        let mut offset = 0;
        while offset < half.size {
            let len = COPIED_AT_ONCE.min(half.size - offset);
            let data = site.read(half, offset, len as usize).await.map_err(Cause::errno)?;
            self.edit_as_it_is(handle, Edit::Write { offset, data }, drop_set_id).await?;
            let (store, end) = (site.content().clone(), offset + len);
            offset = hawser_site::blocking(move || store.next_data(half, end).unwrap_or(end).max(end)).await;
        }
        self.edit_as_it_is(handle, Edit::Grow(half.size), drop_set_id).await
    }
}
