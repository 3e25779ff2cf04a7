//! Deletes and renames by a path that no longer leads to the client's file.
//!
//! Invariant: a client's delete takes only what it has opened, and its rename only that or a later version of it.
//!
//! A client asks through a handle, and Samba makes the call with the path that it remembers, though something else may have
//! come there since. The module says which file the handle is on.

use hawser_model::Kind;
use hawser_site::View;
use hawser_tree::{At, Ino, Item};

use crate::{Caller, Errno, FileSystem, Result};

impl FileSystem {
    /// Whether an unlink is meant for another file than the one `at` the name. Windows deletes a file only at its last close.
    pub(crate) async fn deletes_earlier_version(&self, caller: Caller, at: &At) -> Result<bool> {
        let Some((_, meant)) = self.meant_by_samba(caller)? else { return Ok(false) };
        let rows = self.0.site.fresh().await;
        Ok(rows.lookup(at.dir, &at.name).is_ok_and(|present| !is_meant(&rows, meant, &present)))
    }

    /// Call it before a rename or `rmdir`. It fails if that would take something that Samba's client does not mean.
    pub(crate) async fn check_sambas_path(&self, caller: Caller, at: &At) -> Result<()> {
        let Some((client, meant)) = self.meant_by_samba(caller)? else { return Ok(()) };
        let rows = self.0.site.fresh().await;
        let Some(present) = rows.lookup(at.dir, &at.name).ok().filter(|it| !is_meant(&rows, meant, it))
        else {
            return Ok(());
        };
        let mut successors = client.successors.lock();
        if !present.body.is_directory() && self.has_succeeded(&rows, meant, (at, &present)) {
            successors.insert(meant, present.ino);
        }
        if successors.get(&meant) == Some(&present.ino) { Ok(()) } else { Err(Errno::NOENT) }
    }

    /// Whether `present` is the same document as `earlier`, which it has replaced, or made its conflict copy or backup.
    /// An editor must be able to move that aside, or it could not save.
    fn has_succeeded(&self, rows: &View, earlier: Ino, (at, present): (&At, &Item)) -> bool {
        let view = rows.tree();
        match view.locate_original(earlier) {
            Some(At { dir, name }) => {
                dir == at.dir
                    && (view.genesis().names.same(&name, &at.name)
                        || hawser_rules::is_backup_of(&at.name, &name))
            }
            None => self.item(rows, earlier).is_ok_and(|(it, _)| it.seen.object == present.seen.object),
        }
    }
}

/// The handle for a link is on the link's target, and things that have merged go by one number.
fn is_meant(rows: &View, meant: Ino, present: &Item) -> bool {
    present.body.kind() == Kind::Symlink || rows.stat(meant).is_ok_and(|it| it.ino == present.ino)
}
