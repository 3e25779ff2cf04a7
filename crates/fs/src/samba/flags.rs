//! Windows' attributes and the creation time, which Samba keeps in one extended attribute, while a client overwrites their file.
//!
//! Invariant: those that it sets belong to the new version. They are saved once its bytes are finished, and until then only this node
//! shows them. If it goes first, the old version comes back with its own.

use std::collections::HashMap;
use std::sync::Arc;

use hawser_model::AttrChange;
use hawser_tree::Ino;
use parking_lot::Mutex;

use super::opens::ClientOpen;
use crate::attributes::length_of;
use crate::{Caller, FileSystem, Result};

const FLAGS_XATTR: &[u8] = b"user.DOSATTRIB";

/// The handle that overwrites a file, and the attribute's new value.
type Staged = (Arc<ClientOpen>, Vec<u8>);

#[derive(Default)]
pub(super) struct StagedFlags(Mutex<HashMap<Ino, Staged>>);

impl StagedFlags {
    /// Ask before reading what is saved, since a flush may move them from here to there.
    pub fn of(&self, file: Ino) -> Option<AttrChange> {
        self.0.lock().get(&file).map(|(_, value)| set(value.clone()))
    }

    pub fn files(&self) -> Vec<Ino> {
        self.0.lock().keys().copied().collect()
    }

    /// Call it when `open` has gone.
    pub fn discard(&self, open: &Arc<ClientOpen>) {
        self.0.lock().retain(|_, (by, _)| !Arc::ptr_eq(by, open));
    }
}

fn set(value: Vec<u8>) -> AttrChange {
    AttrChange::Xattr { name: FLAGS_XATTR.to_vec(), value: Some(value) }
}

impl FileSystem {
    /// Call it first in [`Self::set_xattr`]. Returns whether it has made the change.
    pub(crate) fn stage_flags(&self, caller: Caller, file: Ino, name: &[u8], value: Option<&[u8]>) -> bool {
        if name != FLAGS_XATTR {
            return false;
        }
        let has_old_version = || self.0.site.view().stat(file).is_ok_and(|it| length_of(&it.body) > 0);
        let (opening, writer) =
            self.samba_client(caller).map(|it| (it.opening(), it.writer())).unwrap_or_default();
        let overwriter =
            opening.filter(|it| it.wish.overwrites && it.wish.stream_name().is_none() && has_old_version());
        let mut staged = self.0.samba_clients.flags.0.lock();
        // A change through any other handle is saved at once, and is the later one.
        let earlier =
            staged.remove(&file).map(|(by, _)| by).filter(|by| writer.is_some_and(|it| Arc::ptr_eq(by, &it)));
        let Some((by, value)) = overwriter.or(earlier).zip(value) else { return false };
        staged.insert(file, (by, value.to_vec()));
        true
    }

    /// The bytes that `open` has written to `file` are saved, and will keep the name.
    pub(super) async fn finish_flags(&self, open: &Arc<ClientOpen>, file: Ino) -> Result<()> {
        let staged = &self.0.samba_clients.flags.0;
        let is_own = |(by, _): &&Staged| Arc::ptr_eq(by, open);
        // A flush has a thread of its own, so the client may set them again meanwhile.
        loop {
            let Some((_, value)) = staged.lock().get(&file).filter(is_own).cloned() else { return Ok(()) };
            let saved = self.current(&self.0.site.view(), file).await?.attrs;
            if saved.xattrs.get(FLAGS_XATTR) != Some(&value) {
                self.set_admitted_attrs(open.by, file, vec![set(value.clone())], None).await?;
            }
            let mut staged = staged.lock();
            if staged.get(&file).filter(is_own).is_some_and(|(_, now)| *now == value) {
                staged.remove(&file);
            }
        }
    }
}
