//! Files that Samba closes for a client which has not closed them.
//!
//! Invariant: such a close finishes nothing. What was written meets the fate that it would if the node had stopped.
//!
//! Samba acts as the user for whatever a client asks, and as root when it clears up after a session or a share. An `smbd` that
//! ends has given up its connection by then, which also tells if the user is root, or the process was killed.

use crate::callers::connections::Socket;
use crate::callers::inquiry::Inquiry;
use crate::callers::process::Process;
use crate::open::file::State;
use crate::open::handles::Handle;
use crate::open::progress::Change;
use crate::open::save::Occasion;
use crate::{Caller, Errno, FileSystem, HandleId};

impl FileSystem {
    /// Finds the connection of a `client` that is new to this node.
    pub(super) async fn note_connection(&self, client: Process) {
        if !self.0.documents.lock().connections.contains_key(&client) {
            let connection = self.connection_of(client, None).await.flatten();
            self.0.documents.lock().connections.insert(client, connection);
        }
    }

    /// Call it before a close or an unlock, either of which would pass for a program's word that its writes are whole.
    pub(crate) async fn break_off_if_client_has_left(&self, caller: Caller, id: HandleId) {
        let Ok(handle) = self.0.handles.get(id) else { return };
        // Samba's children close all that they have inherited.
        let Some((client, _)) =
            handle.of_samba().filter(|(it, _)| handle.may_have_written() && it.has_thread(caller.thread))
        else {
            return;
        };
        let file = &handle.file;
        let has_changed = file.state.lock().await.progress.has_changed(id);
        if !has_changed || !(caller.uid == 0 && handle.uid != 0 || self.has_lost_connection(client).await) {
            return;
        }
        let (turn, mut state) = (self.turn_to_save(file).await, file.state.lock().await);
        if !self.leaves_half(&handle, &state) {
            return;
        }
        state.progress.set_half_way(id, true);
        let has_only_grown = state.progress.change() == Change::Grown;
        let began_afresh = state.progress.began_afresh(id);
        drop(state);
        tracing::warn!(ino = file.ino.0, "a client of Samba's has left a file half written");
        let is_saved = self.save(file, &turn, Occasion::Unasked).await.is_ok();
        if !is_saved || !has_only_grown {
            file.state.lock().await.abandoned.entry(id).or_insert(Errno::IO);
        }
        if has_only_grown {
            self.mark_unfinished(handle.uid, file, true).await;
            // Or its going would take the mark away again.
            file.state.lock().await.progress.forget(id);
        }
        let state = file.state.lock().await;
        let (at, half) = (self.0.site.view().tree().locate(state.item.ino), state.base());
        drop(state);
        self.let_go(&handle, &turn).await;
        if let Some(at) = at.filter(|_| is_saved) {
            self.note_broken_off(&handle, &at, half, began_afresh).await;
        }
    }

    fn leaves_half(&self, handle: &Handle, state: &State) -> bool {
        let (progress, id) = (&state.progress, handle.id);
        let is_partner =
            |it: &Handle| it.file.ino == handle.file.ino && it.may_write() && it.process != handle.process;
        // Those who share a file of records have built on one another's, which must not be taken from under them.
        let is_shared = progress.shares_records(id)
            || !progress.began_afresh(id) && !self.0.handles.those(is_partner).is_empty();
        progress.unfinished().any(|writer| writer == id)
            && (progress.is_half_way(id) || progress.began_afresh(id))
            && (state.size() > 0 || state.is_emptied())
            && state.database.is_none()
            && !is_shared
            && !handle.file.is_unlinked(&self.0.site, state)
    }

    async fn has_lost_connection(&self, client: Process) -> bool {
        let known = self.0.documents.lock().connections.get(&client).copied().flatten();
        known.is_some() && self.connection_of(client, known).await == Some(None)
    }

    async fn connection_of(&self, client: Process, known: Option<Socket>) -> Option<Option<Socket>> {
        let (shared, pid) = (self.0.clone(), client.pid());
        hawser_site::blocking(move || shared.inquire(Inquiry::Connection { pid, known })).await
    }
}
