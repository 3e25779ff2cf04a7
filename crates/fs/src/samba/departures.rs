//! Files that Samba closes for a client which has not closed them.
//!
//! Invariant: such a close finishes nothing. What was written meets the fate that it would if the node had stopped.
//!
//! Samba acts as the user for whatever a client asks, and as root when it clears up after a session or a share. An `smbd` that
//! ends has given up its connection by then, which also tells if the user is root, or the process was killed.

use crate::callers::connections::Socket;
use crate::callers::inquiry::Inquiry;
use crate::callers::process::Process;
use crate::{Caller, FileSystem, HandleId};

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
        let has_written = handle.file.state.lock().await.progress.has_written(id);
        if !has_written || !(caller.uid == 0 && handle.uid != 0 || self.has_lost_connection(client).await) {
            return;
        }
        let at = self.0.site.view().tree().locate(handle.file.ino);
        if let Some((at, (half, began_afresh))) = at.zip(self.abandon(&handle).await) {
            self.note_broken_off(&handle, &at, half, began_afresh).await;
        }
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
