//! Windows appends by writing at the size that it was told. Through a handle that cannot read, that has no other meaning.
//!
//! Invariant: all of a handle's writes keep their places among one another. An append goes after whatever others have appended meanwhile,
//! so the client's offsets may be wrong from then on. A write that follows on is an append too, and any other must find the bytes unmoved.

use std::ops::Range;
use std::sync::atomic::Ordering;

use super::opens::Descriptor;
use crate::error::broken;
use crate::open::handles::Handle;
use crate::{Edit, FileSystem, Result};

/// Where the client takes the bytes to be that it has appended through a handle.
#[derive(Default)]
pub(super) enum Appended {
    #[default]
    Nothing,
    At(Range<u64>),
    /// They have been saved just there, and it appends no more.
    Fixed,
}

impl Handle {
    /// Whether a write at `offset` is to be made an append.
    pub(crate) async fn is_appending_for_windows(&self, offset: u64) -> bool {
        let Some(Descriptor { appended, .. }) = &self.samba else { return false };
        let has_only_appended = !self.knows_content.load(Ordering::Relaxed) && !self.access.truncate;
        if self.access.read || !has_only_appended || offset == 0 {
            return false;
        }
        let size = self.file.state.lock().await.size();
        let mut appended = appended.lock();
        match &*appended {
            Appended::At(range) if !range.is_empty() => offset == range.end,
            Appended::Fixed => false,
            _ => {
                *appended = Appended::At(offset..offset);
                offset == size
            }
        }
    }
}

impl Descriptor {
    pub(super) fn note_appended(&self, bytes: u64) {
        if let Appended::At(range) = &mut *self.appended.lock() {
            range.end += bytes;
        }
    }
}

impl FileSystem {
    /// Call it before an `edit`. It fails if that goes by offsets which no longer hold.
    pub(super) async fn check_offsets(&self, handle: &Handle, samba: &Descriptor, edit: &Edit) -> Result<()> {
        let end = match (&*samba.appended.lock(), edit) {
            (_, Edit::Append(_)) => return Ok(()),
            (Appended::At(range), _) if !range.is_empty() && edit.reach(0) > range.start => range.end,
            _ => return Ok(()),
        };
        let file = &handle.file;
        self.save_if_written(file, &self.turn_to_save(file).await).await?;
        if file.state.lock().await.size() != end {
            return Err(broken(
                "a client of Samba's would write over what another program has appended beside its own",
            ));
        }
        *samba.appended.lock() = Appended::Fixed;
        Ok(())
    }
}
