//! Alternate streams, which Samba keeps in extended attributes. A write to one reaches a file or fails. It is a save, unless it is a part of [a rewrite](super::rewrites).

use hawser_model::{AttrChange, Attrs, xattr_copy_name};
use hawser_tree::{Ino, Item};

use crate::locks::lost::Program;
use crate::{FileSystem, Result};

const PREFIX: &[u8] = b"user.DosStream.";

/// The stream that the attribute `name` has, if any.
pub(super) fn stream_in(name: &[u8]) -> Option<&[u8]> {
    name.strip_prefix(PREFIX)?.split(|byte| *byte == b':').next()
}

/// Windows ignores the case of a stream's name.
pub(super) fn folded(stream: &[u8]) -> String {
    String::from_utf8_lossy(stream).to_uppercase()
}

/// Samba ends each stream's attribute with a zero.
pub(super) fn is_empty(value: &[u8]) -> bool {
    value.len() <= 1
}

pub(crate) fn has_streams(attrs: &Attrs) -> bool {
    attrs.xattrs.keys().any(|name| name.starts_with(PREFIX))
}

pub(crate) fn is_of_stream(change: &AttrChange) -> bool {
    matches!(change, AttrChange::Xattr { name, .. } if name.starts_with(PREFIX))
}

impl FileSystem {
    /// Gives what is written to a stream of the version `old` to the one that has replaced it. Any other value there becomes a copy.
    /// A removal is for the old version alone, whose stream is all that the client has seen.
    pub(crate) async fn change_stream_of_replaced(
        &self,
        by: Program,
        old: Ino,
        changes: Vec<AttrChange>,
    ) -> Result<()> {
        if changes.iter().any(|change| matches!(change, AttrChange::Xattr { value: Some(_), .. })) {
            let next = self.next_version_with_same_access(old)?;
            let rows = self.0.site.view();
            let (known, present) =
                (self.current(&rows, old).await?.attrs, self.current(&rows, next).await?.attrs);
            let copy_of_unseen = |(name, value): (&[u8], Option<&[u8]>)| {
                let is_unseen = |it: &&Vec<u8>| Some(*it) != known.xattrs.get(name) && Some(&it[..]) != value;
                let unseen = present.xattrs.get(name).filter(is_unseen).filter(|it| !is_empty(it))?;
                Some(AttrChange::Xattr { name: xattr_copy_name(name, unseen), value: Some(unseen.clone()) })
            };
            let copies = changes.iter().filter_map(AttrChange::xattr).filter_map(copy_of_unseen);
            Box::pin(self.set_attrs(by, next, copies.chain(changes.clone()).collect(), None)).await?;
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
