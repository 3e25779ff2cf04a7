//! Alternate streams, which Samba keeps in extended attributes. A write to one is a save, so it reaches a file or fails.

use hawser_model::AttrChange;
use hawser_tree::{Ino, Item};

use crate::locks::claims::{Claim, Use};
use crate::locks::lost::Program;
use crate::{Caller, FileSystem, Result};

const PREFIX: &[u8] = b"user.DosStream.";
/// Samba ends each stream's attribute with a zero.
const EMPTY_SIZE: usize = 1;
/// The node is not told when a stream is closed.
const WRITERS_REMEMBERED: usize = 4096;

pub(crate) fn is_of_stream(change: &AttrChange) -> bool {
    matches!(change, AttrChange::Xattr { name, .. } if name.starts_with(PREFIX))
}

impl FileSystem {
    /// Call it before the extended attribute `name` gets `size` bytes. Samba does not open a stream's file for writing.
    ///
    /// Only the first step of a save may be refused, since the old content is gone after it.
    pub(crate) async fn claim_for_stream(
        &self,
        caller: Caller,
        file: Ino,
        name: &[u8],
        size: usize,
    ) -> Result<Option<Claim>> {
        if !name.starts_with(PREFIX) || !self.is_samba(caller) {
            return Ok(None);
        }
        let writer = (self.0.threads.process_of(caller.thread), file);
        let goes_on = size > EMPTY_SIZE && self.0.claims.stream_writers.lock().contains(&writer);
        let is_directory = self.0.site.view().stat(file).is_ok_and(|item| item.body.is_directory());
        if goes_on || is_directory {
            return Ok(None);
        }
        let claim = match self.0.claims.uses_of(file).contains(&Use::SambaWrite) {
            true => None,
            false => Some(self.claim(file, Use::SambaRemove, caller.into()).await?),
        };
        let mut writers = self.0.claims.stream_writers.lock();
        writers.push_front(writer);
        writers.truncate(WRITERS_REMEMBERED);
        Ok(claim)
    }

    /// Gives what is written to a stream of the version `old` to the one that has replaced it.
    /// A removal is for the old version alone, whose stream is all that the client has seen.
    pub(crate) async fn change_stream_of_replaced(
        &self,
        by: Program,
        old: Ino,
        changes: Vec<AttrChange>,
    ) -> Result<()> {
        if changes.iter().any(|change| matches!(change, AttrChange::Xattr { value: Some(_), .. })) {
            let next = self.next_version_with_same_access(old)?;
            Box::pin(self.set_attrs(by, next, changes.clone(), None)).await?;
        }
        if let Some(file) = self.0.files.get(old) {
            file.state.lock().await.change_unshown(changes, None);
        } else if let Ok((mut item, _)) = self.item(&self.0.site.view(), old) {
            item.attrs.apply_all(&changes);
            self.remember_streams(&item);
        }
        Ok(())
    }

    /// Samba reads a stream back for each further write, by when its `file` may have been replaced.
    pub(crate) fn remember_streams(&self, file: &Item) {
        let rows = self.0.site.view();
        if let Some((at, _)) = self.reached_by(&rows, file.ino) {
            self.remember(rows.position(), file, at);
        }
    }
}
