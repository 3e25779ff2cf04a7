//! What Samba needs that other programs do not. `journal/samba-module.md` has the reasons.
//!
//! Bytes and names come through the mount. What a client means by them comes through [a socket](socket), from our module in Samba.

mod appends;
pub(crate) mod clients;
mod departures;
mod documents;
mod flags;
pub(crate) mod news;
mod old_paths;
pub(crate) mod opens;
mod ranges;
pub(crate) mod resumptions;
pub(crate) mod rewrites;
pub(crate) mod share_modes;
pub(crate) mod socket;
pub(crate) mod stand_ins;
pub(crate) mod streams;
mod wire;

use hawser_model::{Kind, Name, NameRules};
use hawser_tree::Ino;

pub(crate) use self::documents::{Documents, is_among};
use self::opens::Descriptor;
use self::stand_ins::{with_stand_ins, without_stand_ins};
use crate::annex::is_in_annex;
use crate::error::Cause;
use crate::names::respelling::spelling;
use crate::open::handles::Handle;
use crate::{Caller, Edit, Errno, FileSystem, Metadata, Result};

impl FileSystem {
    /// Like [`Self::edit`], through one of Samba's descriptors.
    pub(crate) async fn edit_for_samba(
        &self,
        handle: &Handle,
        samba: &Descriptor,
        edit: Edit,
        drop_set_id: bool,
    ) -> Result<()> {
        let _editing = samba.editing.read().await;
        self.prepare_attempt(handle, samba, &edit, drop_set_id).await?;
        self.check_offsets(handle, samba, &edit).await?;
        self.edit_as_it_is(handle, edit, drop_set_id).await
    }

    /// Samba looks a name up, asks about what it has found, and takes a link count of 0 to mean that there is no such name.
    /// So for Samba a file that has been replaced keeps its link.
    pub(crate) fn metadata_for(&self, caller: Caller, metadata: Metadata) -> Metadata {
        let is_replaced = || {
            let name = self.reached_by(&self.0.site.view(), metadata.ino);
            name.is_some_and(|(at, _)| self.version_at(&at).is_some())
        };
        let keeps_link = || metadata.kind != Kind::Directory && self.is_samba(caller) && is_replaced();
        Metadata { linked: metadata.linked || keeps_link(), ..metadata }
    }

    /// How `name` is spelt in `dir`. In a fleet that minds case, Samba has to search for itself.
    async fn spelling_for_samba(&self, caller: Caller, dir: Ino, name: &[u8]) -> Result<Vec<u8>> {
        let rows = self.0.site.fresh().await;
        if rows.tree().genesis().names == NameRules::Exact {
            return Err(Errno::OPNOTSUPP);
        }
        let name = without_stand_ins(name).unwrap_or_else(|| name.to_vec());
        if is_in_annex(dir) {
            return Ok(with_stand_ins(&self.0.annex.spelling(caller, dir, &name).await?));
        }
        let found = rows.lookup(dir, &Name::new(name).map_err(|_| Errno::NOENT)?).map_err(Cause::errno)?;
        Ok(with_stand_ins(spelling(&rows, &found).as_bytes()))
    }
}
