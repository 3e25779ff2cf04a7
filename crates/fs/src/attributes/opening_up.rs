//! New rights are for the bytes that programs last wrote, and must not fall on those that they wrote over.
//!
//! The site conceals a version once it knows that a save will replace it. So before a file or directory is opened up,
//! or moved from behind a barrier, every node saves what has been written over there. For a node that does not, the
//! site withholds the private files that it has said it is writing over.

use std::pin::Pin;

use hawser_model::{ACCESS_ACL, AttrChange, NodeId};
use hawser_site::{Family, Lock, Mode};
use hawser_tree::{At, Call, Ino, Item, Reader};

use crate::callers::process::groups_of;
use crate::error::Cause;
use crate::open::file::{OpenFile, State};
use crate::samba::streams::has_streams;
use crate::{Caller, Errno, FileSystem, Result};

const READABLE_TO_ALL: u16 = 0o044;

/// Staged writes that another node's call needs to have saved first.
#[derive(Clone, Copy, Debug)]
pub enum ToSave {
    /// What has been written over a file, or over any beneath a directory.
    Rewrites(Ino),
    /// All writes to a file.
    File(Ino),
}

/// Has the site's other nodes [save](FileSystem::save_for_neighbour), and returns those that have.
pub type AskNeighbours =
    Box<dyn Fn(ToSave) -> Pin<Box<dyn Future<Output = Vec<NodeId>> + Send>> + Send + Sync>;

impl FileSystem {
    /// Says how to reach the other nodes' file systems.
    pub fn ask_neighbours_by(&self, ask: AskNeighbours) {
        self.0.ask_neighbours.get_or_init(|| ask);
    }

    pub(crate) async fn save_before_opening_up(&self, ino: Ino, changes: &[AttrChange]) -> Result<()> {
        let Ok(item) = self.current(&self.0.site.view(), ino).await else { return Ok(()) };
        let (before, mut after) = (&item.attrs, item.attrs.clone());
        after.apply_all(changes);
        let opens_up = match item.body.is_directory() {
            true => before.loses_barrier(&after),
            false => after.no_wider_than(before) != after,
        };
        if opens_up { self.save_before_exposing(&item).await } else { Ok(()) }
    }

    pub(crate) async fn save_before_moving(&self, from: &At, into: Ino) -> Result<()> {
        let item = self.0.site.view().lookup(from.dir, &from.name);
        match item {
            Ok(item) if self.0.site.view().tree().is_way_out(from.dir, into) => {
                self.save_before_exposing(&item).await
            }
            _ => Ok(()),
        }
    }

    async fn save_before_exposing(&self, item: &Item) -> Result<()> {
        self.save_rewrites(item.ino).await?;
        let has_bytes = |item: &Item| item.body.bytes_apart().is_some();
        let may_expose = item.body.is_directory() || has_bytes(item) || has_streams(&item.attrs);
        let Some(ask) = self.0.ask_neighbours.get().filter(|_| may_expose) else { return Ok(()) };
        let (site, have_saved) = (&self.0.site, ask(ToSave::Rewrites(item.ino)).await);
        let mut silent = Vec::from_iter(site.nodes().iter().map(|node| node.member.id));
        silent.retain(|node| *node != site.node() && !have_saved.contains(node));
        if silent.is_empty() {
            return Ok(());
        }
        let (overwritten, is_within) = (site.fresh().await.being_overwritten(), self.is_within(item.ino));
        for (file, _) in
            overwritten.into_iter().filter(|(file, node)| silent.contains(node) && is_within(*file))
        {
            site.call(item.attrs.uid, Call::Withhold(file)).await.map_err(Cause::errno)?;
            // What that node has saved but still holds is not in the log, and only the log can conceal.
            let rows = site.view();
            if rows.stat(file).is_ok_and(|it| has_bytes(&it) && !rows.tree().is_withheld(&it)) {
                tracing::warn!(
                    ino = file.0,
                    "not opened up: a node that cannot save is writing over this file"
                );
                return Err(Errno::BUSY);
            }
        }
        Ok(())
    }

    /// Whether the version that a file shows is withheld, and the caller could not have read it before.
    pub(crate) fn is_withheld_from(&self, caller: Caller, file: &Item) -> bool {
        let rows = self.0.site.view();
        rows.tree().withheld_version(file).is_some_and(|version| {
            let groups = [groups_of(caller.thread).unwrap_or_default(), vec![caller.gid]].concat();
            !rows.tree().was_within_reach(
                &version,
                &file.attrs,
                file.place.parent,
                Reader { uid: caller.uid, groups: &groups },
            )
        })
    }

    /// Whether `file` is only still shown here, and was deleted out of the caller's reach. A move would undo that delete, and end the withholding.
    pub(crate) fn would_uncover(&self, caller: Caller, file: &Item) -> bool {
        let is_deleted =
            || self.0.site.view().tree().branch_of(file.seen).is_some_and(|it| it.removal().is_some());
        caller.uid != 0 && is_deleted() && self.is_withheld_from(caller, file)
    }

    /// Makes those writes durable, without calling them finished.
    pub async fn save_for_neighbour(&self, writes: ToSave) -> Result<()> {
        match writes {
            ToSave::Rewrites(ino) => self.save_rewrites(ino).await,
            ToSave::File(ino) => {
                self.save_staged(ino).await?;
                self.share_commits_now(ino).await;
                Ok(())
            }
        }
    }

    async fn save_rewrites(&self, ino: Ino) -> Result<()> {
        let is_within = self.is_within(ino);
        let is_meant = |file: &OpenFile| {
            // A save may have brought it back under another number. One that is under way is not waited for yet.
            file.ino == ino || is_within(file.state.try_lock().map_or(file.ino, |state| state.item.ino))
        };
        for file in self.0.files.all().into_iter().filter(|file| is_meant(file)) {
            if file.state.lock().await.database.is_some() {
                self.share_all_commits(&file).await?;
                continue;
            }
            self.collect_mapped_pages(&file).await;
            if file.state.lock().await.progress.is_overwritten() {
                self.save_if_written(&file, &file.turn.lock().await).await?;
            }
        }
        self.remove_overwritten_streams(is_within).await
    }

    /// Tells whether a file is `top`, or beneath it.
    fn is_within(&self, top: Ino) -> impl Fn(Ino) -> bool {
        let path_of = |ino| self.0.site.view().tree().path(ino);
        let is_directory = self.0.site.view().stat(top).is_ok_and(|item| item.body.is_directory());
        let above = is_directory.then(|| path_of(top)).flatten();
        move |file| {
            file == top
                || above.as_ref().is_some_and(|above| path_of(file).is_some_and(|it| it.starts_with(above)))
        }
    }

    /// Call it before saved bytes are written over, so that the site knows of that even if this node falls silent.
    pub(crate) async fn announce_overwrite(&self, file: Ino, state: &mut State, uid: u32) {
        let (site, family, base) = (&self.0.site, Family::Overwrite, state.base());
        if base.size == 0
            || state.public_base == Some(base)
            || !self.has_neighbours()
            || state.is_announced
            || state.database.is_some()
        {
            return;
        }
        if self.is_public(&state.item) {
            state.public_base = Some(base);
            return;
        }
        let lock =
            Lock { file, place: None, family, owner: 0, pid: 0, uid, range: 0..=0, mode: Mode::Shared };
        // Nothing can be in its way.
        state.is_announced = site.try_lock(lock).await.is_ok();
    }

    /// Call it when a handle has gone.
    pub(crate) async fn end_overwrite(&self, file: &OpenFile) {
        // Held to the end, so that the next writer announces itself afterwards.
        let (site, mut state) = (&self.0.site, file.state.lock().await);
        if site.is_locking(file.ino, Family::Overwrite, 0)
            && state.unsaved.is_none()
            && self.0.handles.those(|it| it.file.ino == file.ino && it.may_have_written()).is_empty()
        {
            state.is_announced = false;
            site.unlock(file.ino, Family::Overwrite, 0, 0..=0).await;
        }
    }

    pub(crate) fn is_public(&self, Item { ino, attrs, .. }: &Item) -> bool {
        let rows = self.0.site.view();
        attrs.mode & READABLE_TO_ALL == READABLE_TO_ALL
            && !attrs.xattrs.contains_key(ACCESS_ACL)
            && !rows.tree().locate(*ino).is_some_and(|at| rows.tree().is_way_out(at.dir, Ino::ROOT))
    }
}
