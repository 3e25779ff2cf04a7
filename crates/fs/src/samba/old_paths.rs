//! Deletes and renames by a path that no longer leads to the client's file.
//!
//! Invariant: a client's delete takes only what it has opened, and its rename only that or a later version of it.
//!
//! A client asks through a handle, and Samba makes the call with the path that it remembers, though something else may have
//! come there since. Just before, it examines the handle. So it means the open file that it has examined last.

use hawser_model::Kind;
use hawser_site::View;
use hawser_tree::{At, Ino, Item};

use crate::callers::inquiry::Inquiry;
use crate::callers::process::Process;
use crate::editors::Address;
use crate::fuse::node_ids::ino;
use crate::{Caller, Errno, FileSystem, Result};

impl FileSystem {
    /// Whether an unlink is meant for another file than the one `at` the name. Windows deletes a file only at its last close.
    pub(crate) async fn deletes_earlier_version(&self, caller: Caller, at: &At) -> bool {
        let Some(client) = self.samba_client(caller) else { return false };
        let open = self.open_in(client).await.unwrap_or_default();
        let rows = self.0.site.fresh().await;
        let Ok(present) = rows.lookup(at.dir, &at.name) else { return false };
        let name = Address::new(&rows, at);
        let mut files = self.0.documents.lock().other_versions((client, name), present.ino);
        // The handle for a link is on the link's target.
        if present.body.kind() != Kind::Symlink {
            files.extend(open);
        }
        self.meant_instead(client, present.ino, &files).is_some()
    }

    /// Call it before a rename or `rmdir`. It fails if that would take something that Samba's client does not mean.
    pub(crate) async fn check_sambas_path(&self, caller: Caller, at: &At) -> Result<()> {
        let Some(client) = self.samba_client(caller) else { return Ok(()) };
        let Some(open) = self.open_in(client).await else { return Ok(()) };
        let rows = self.0.site.fresh().await;
        let Ok(present) = rows.lookup(at.dir, &at.name) else { return Ok(()) };
        let fits = match (present.body.kind(), self.meant_instead(client, present.ino, &open)) {
            (Kind::Symlink, _) => true,
            // Things that have merged go by one number.
            (Kind::Directory, _) | (_, None) => {
                open.iter().any(|it| rows.stat(*it).is_ok_and(|it| it.ino == present.ino))
            }
            (_, Some(meant)) => {
                let is_later_version = self.has_succeeded(&rows, meant, (at, &present));
                let successors = &mut self.0.documents.lock().successors;
                if is_later_version {
                    successors.insert((client, meant), present.ino);
                }
                successors.get(&(client, meant)) == Some(&present.ino)
            }
        };
        if fits { Ok(()) } else { Err(Errno::NOENT) }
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

    /// The one of `files` that `client` has examined last, unless it has examined `present` since.
    fn meant_instead(&self, client: Process, present: Ino, files: &[Ino]) -> Option<Ino> {
        let documents = self.0.documents.lock();
        let examined = |file: Ino| Some((*documents.examined.get(&(client, file))?, file));
        let (_, last) = files.iter().copied().chain([present]).filter_map(examined).max()?;
        (last != present).then_some(last)
    }

    /// All that `client` has open, according to the kernel. A handle that is not for a file's bytes is an `O_PATH`
    /// descriptor, of which the node is not told.
    async fn open_in(&self, client: Process) -> Option<Vec<Ino>> {
        let (shared, pid, device) = (self.0.clone(), client.pid(), *self.0.device.get()?);
        let inquiry = Inquiry::OpenInodes { pid, device, unused: Vec::new() };
        let inodes: Vec<u64> = hawser_site::blocking(move || shared.inquire(inquiry)).await?;
        Some(inodes.into_iter().map(|id| ino(fuser::INodeNo(id))).collect())
    }
}
