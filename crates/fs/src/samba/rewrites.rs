//! A stream that a client overwrites, by itself or with its file. Samba empties or removes it at the open, and sets it anew for each write.
//!
//! Invariant: the site keeps the old stream until that client flushes or closes, or its file is opened up. Meanwhile the changes are staged, and only this node shows them.
//! A value that others have saved since a handle was opened becomes a copy if that handle writes, and stays if it deletes.
//! A half that is dropped, or stays staged for long, is saved as the stream `NAME (unfinished)`, which goes with that stream's next rewrite.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use hawser_file_state::SAVE_AFTER;
use hawser_model::{AttrChange, Attrs, marked_xattr, xattr_copy_name};
use hawser_tree::{Ino, Item, check_growth};
use parking_lot::Mutex;

use super::opens::ClientOpen;
use super::streams::{is_empty, stream_in};
use crate::error::Cause;
use crate::{Caller, Errno, FileSystem, Result};

/// One stream's staged change.
struct Rewrite {
    /// The handles that have a part in it, and have not gone. There is at least one.
    writers: Vec<Arc<ClientOpen>>,
    /// The value that it replaces.
    was: Vec<u8>,
    /// `None` if it has gone with the file's bytes.
    now: Option<Vec<u8>>,
    /// The first write that is on no disk.
    unsaved_since: Option<Instant>,
}

impl Rewrite {
    fn is_by(&self, open: &Arc<ClientOpen>) -> bool {
        self.writers.iter().any(|it| Arc::ptr_eq(it, open))
    }

    /// What finishes it, if the site has `saved` by now. What others have put there meanwhile was not to be replaced.
    fn changes(&self, name: &[u8], saved: &Attrs) -> Vec<AttrChange> {
        let (unseen, half) = (saved.xattrs.get(name).filter(|it| **it != self.was), name_of_half(name));
        let mut changes = Vec::from_iter(saved.xattrs.contains_key(&half).then(|| set(&half, None)));
        match unseen {
            Some(_) if self.now.is_none() || unseen == self.now.as_ref() => return changes,
            Some(unseen) => changes.push(set(&xattr_copy_name(name, unseen), Some(unseen.clone()))),
            None => {}
        }
        changes.push(set(name, self.now.clone()));
        changes
    }
}

/// What this node's clients are doing to one file's streams.
#[derive(Default)]
pub(super) struct Streams {
    /// The handles that are open on a stream, and may write to it or delete it.
    sights: Vec<Sight>,
    /// By the names of their attributes.
    rewrites: BTreeMap<Vec<u8>, Rewrite>,
}

/// A handle on a stream, and the saved value that its client may know: that of its open or its last whole read, or what this node's clients have made of that.
struct Sight {
    open: Arc<ClientOpen>,
    /// Empty if there was no such stream.
    value: Vec<u8>,
}

impl Streams {
    /// What `writer`, or else any handle of the client `caller`, takes `stream` to have, if others have saved another value there since.
    fn outdated_sight(
        &self,
        caller: Caller,
        writer: Option<&Arc<ClientOpen>>,
        stream: &[u8],
        saved: Option<&Vec<u8>>,
    ) -> Option<Vec<u8>> {
        let saved = saved.filter(|it| !is_empty(it))?;
        let is_own = |it: &&Sight| match writer {
            Some(writer) => Arc::ptr_eq(writer, &it.open),
            None => it.open.by.id == caller.thread && it.open.wish.is_for_stream(stream),
        };
        self.sights.iter().filter(is_own).map(|it| &it.value).find(|it| *it != saved).cloned()
    }

    /// The handle `by` has saved `new` in the attribute `name`, which had `old`.
    fn note_saved(&mut self, by: &Arc<ClientOpen>, name: &[u8], old: Option<&Vec<u8>>, new: Option<&[u8]>) {
        let is_on_it = |it: &&mut Sight| stream_in(name).is_some_and(|name| it.open.wish.is_for_stream(name));
        for sight in self.sights.iter_mut().filter(is_on_it) {
            if Arc::ptr_eq(&sight.open, by) || old.is_none_or(|old| is_empty(old) || *old == sight.value) {
                sight.value = new.unwrap_or_default().to_vec();
            }
        }
    }
}

/// It stays locked during a save, so that no reader finds neither the staged value nor the saved one.
pub(super) type SharedStreams = Arc<tokio::sync::Mutex<Streams>>;

/// Each entry lives as long as a handle has [joined](FileSystem::join_streams) it.
#[derive(Default)]
pub(crate) struct StreamTable(Mutex<HashMap<Ino, Weak<tokio::sync::Mutex<Streams>>>>);

impl StreamTable {
    fn get(&self, file: Ino) -> Option<SharedStreams> {
        self.0.lock().get(&file)?.upgrade()
    }

    fn get_or_add(&self, file: Ino) -> SharedStreams {
        let mut table = self.0.lock();
        let streams = table.get(&file).and_then(Weak::upgrade).unwrap_or_default();
        table.insert(file, Arc::downgrade(&streams));
        streams
    }

    fn all(&self) -> Vec<(Ino, SharedStreams)> {
        let mut table = self.0.lock();
        table.retain(|_, streams| streams.strong_count() > 0);
        table.iter().filter_map(|(file, streams)| Some((*file, streams.upgrade()?))).collect()
    }
}

fn set(name: &[u8], value: Option<Vec<u8>>) -> AttrChange {
    AttrChange::Xattr { name: name.to_vec(), value }
}

fn name_of_half(name: &[u8]) -> Vec<u8> {
    marked_xattr(name, " (unfinished)")
}

impl FileSystem {
    /// A file's attributes, with the changes that are staged on this node.
    pub(crate) async fn attrs_with_staged(&self, file: Ino) -> Result<Attrs> {
        let (flags, streams) = (self.0.samba_clients.flags.of(file), self.0.streams.get(file));
        let streams = match &streams {
            Some(streams) => Some(streams.lock().await),
            None => None,
        };
        let mut attrs = self.as_saved(file).await?.attrs;
        let rewrites = streams.iter().flat_map(|it| &it.rewrites).map(|(name, it)| set(name, it.now.clone()));
        rewrites.chain(flags).for_each(|change| _ = attrs.apply(&change));
        Ok(attrs)
    }

    /// `open` may change a stream of `file`. It must [leave](Self::leave_streams) again.
    fn join_streams<'o>(&self, open: &'o ClientOpen, file: Ino) -> &'o SharedStreams {
        &open.streams.get_or_init(|| (file, self.0.streams.get_or_add(file))).1
    }

    /// Samba has opened a stream of `file`, which `open` may write to or delete.
    pub(super) async fn note_stream_as_opened(&self, open: &Arc<ClientOpen>, file: Ino) {
        let mut streams = self.join_streams(open, file).lock().await;
        // A file of the past is not in the tree, and takes no change.
        let saved = self.as_saved(file).await.map(|it| it.attrs).unwrap_or_default();
        let is_it = |name: &[u8]| stream_in(name).is_some_and(|stream| open.wish.is_for_stream(stream));
        let value = saved.xattrs.iter().find(|(name, _)| is_it(name)).map(|(_, value)| value.clone());
        streams.sights.push(Sight { open: open.clone(), value: value.unwrap_or_default() });
    }

    /// The client is about to read the first `bytes` of the stream that `open` is on.
    pub(super) async fn note_stream_as_read(&self, open: &Arc<ClientOpen>, bytes: u32) {
        let Some((file, streams)) = open.streams.get() else { return };
        let mut streams = streams.lock().await;
        let saved = self.as_saved(*file).await.map(|it| it.attrs).unwrap_or_default();
        let is_read = |(name, value): &(&Vec<u8>, &Vec<u8>)| {
            stream_in(name).is_some_and(|stream| open.wish.is_for_stream(stream))
                && value.len().saturating_sub(1) <= bytes as usize
                && !streams.rewrites.contains_key(*name)
        };
        let Some((_, value)) = saved.xattrs.iter().find(is_read) else { return };
        streams
            .sights
            .iter_mut()
            .filter(|it| Arc::ptr_eq(&it.open, open))
            .for_each(|it| it.value = value.clone());
    }

    /// Call it first in [`Self::set_xattr`]. Returns whether it has made the change.
    pub(crate) async fn stage_stream(
        &self,
        caller: Caller,
        file: Ino,
        (name, value): (&[u8], Option<&[u8]>),
        must_exist: Option<bool>,
    ) -> Result<bool> {
        let Some(stream) = stream_in(name) else { return Ok(false) };
        let client = self.samba_client(caller);
        let opening = client.as_ref().and_then(|client| client.opening());
        let opening = opening.filter(|it| it.wish.overwrites || it.wish.stream_name().is_some());
        if let Some(open) = &opening {
            self.join_streams(open, file);
        }
        let Some(streams) = self.0.streams.get(file) else { return Ok(false) };
        let mut streams = streams.lock().await;
        let saved = self.as_saved(file).await?;
        let (staged, old) = (streams.rewrites.get(name), saved.attrs.xattrs.get(name));
        let exists = staged.map_or(old.is_some(), |it| it.now.is_some());
        if must_exist.is_some_and(|must_exist| must_exist != exists) {
            return Err(if exists { Errno::EXIST } else { Errno::NODATA });
        }

        // Any other removal is a delete, which is whole by itself.
        let is_meant = |open: &Arc<ClientOpen>| match value {
            Some(_) => open.wish.is_for_stream(stream),
            None => open.wish.stream_name().is_none(),
        };
        let has_joined =
            |open: &Arc<ClientOpen>| open.streams.get().is_some_and(|(joined, _)| *joined == file);
        let writer =
            opening.or(value.and(client).and_then(|it| it.writer())).filter(is_meant).filter(has_joined);
        let begins = value.is_none_or(is_empty);
        let outdated = streams.outdated_sight(caller, writer.as_ref(), stream, old);
        if value.is_none() && writer.is_none() && outdated.is_some() {
            return Ok(true);
        }
        let has_old_bytes = old.filter(|old| value.is_none() || !is_empty(old));
        let was =
            staged.map(|it| &it.was).or(outdated.as_ref().or(has_old_bytes).filter(|_| begins)).cloned();
        let is_staged = staged.is_some();
        let Some((writer, was)) = writer.clone().zip(was) else {
            if let Some(writer) = &writer {
                self.check_stream_is_no_rest(writer, file, name, begins).await?;
            }
            if !is_staged && (writer.is_none() || must_exist.is_some()) {
                return Ok(false);
            }
            let unseen = old.filter(|old| outdated.is_some() && Some(&old[..]) != value);
            let copy = unseen.map(|it| set(&xattr_copy_name(name, it), Some(it.clone())));
            let changes = copy.into_iter().chain([set(name, value.map(Vec::from))]).collect();
            self.set_attrs(caller.into(), file, changes, None).await?;
            if let Some(writer) = &writer {
                streams.note_saved(writer, name, old, value);
            }
            for writer in streams.rewrites.remove(name).into_iter().flat_map(|it| it.writers) {
                self.forget_stream_notes(&writer, file, name).await;
            }
            return Ok(true);
        };

        let earlier = staged.filter(|_| !begins);
        let mut rewrite = Rewrite {
            writers: earlier.map_or(Vec::new(), |it| it.writers.clone()),
            was,
            now: value.map(Vec::from),
            unsaved_since: earlier.and_then(|it| it.unsaved_since).or((!begins).then(Instant::now)),
        };
        if value.is_some() {
            self.admit_rewrite_of_stream(caller, file, &saved, &rewrite.changes(name, &saved.attrs)).await?;
        }
        if begins {
            self.note_stream(&writer, file, name, value.is_none()).await;
        }
        if !rewrite.is_by(&writer) {
            rewrite.writers.push(writer);
        }
        streams.rewrites.insert(name.to_vec(), rewrite);
        Ok(true)
    }

    /// `open` goes on with an overwrite of `file` that was broken off. The streams which that had removed go with it again.
    pub(super) async fn remove_streams_again(&self, open: &Arc<ClientOpen>, file: Ino) -> Result<()> {
        let mut streams = self.join_streams(open, file).lock().await;
        let saved = self.as_saved(file).await?.attrs;
        for (name, was) in saved.xattrs.iter().filter(|(name, _)| self.has_removed_stream(open, file, name)) {
            let removal =
                Rewrite { writers: vec![open.clone()], was: was.clone(), now: None, unsaved_since: None };
            streams.rewrites.entry(name.clone()).or_insert(removal);
        }
        Ok(())
    }

    /// Whether this node shows a change to the streams or flags of `file` that the site lacks.
    pub(crate) async fn has_staged_attrs(&self, file: Ino) -> bool {
        let has_flags = self.0.samba_clients.flags.of(file).is_some();
        let Some(streams) = self.0.streams.get(file) else { return has_flags };
        has_flags || !streams.lock().await.rewrites.is_empty()
    }

    /// The files of which that may be so.
    pub(crate) fn may_have_staged_attrs(&self) -> Vec<Ino> {
        self.0
            .streams
            .all()
            .into_iter()
            .map(|(file, _)| file)
            .chain(self.0.samba_clients.flags.files())
            .collect()
    }

    /// Windows tells no program of a failed close, so a write fails for whatever would keep the `changes` from `saved` now.
    async fn admit_rewrite_of_stream(
        &self,
        caller: Caller,
        file: Ino,
        saved: &Item,
        changes: &[AttrChange],
    ) -> Result<()> {
        let mut attrs = saved.attrs.clone();
        attrs.apply_all(changes);
        check_growth(&saved.attrs, &attrs).map_err(Cause::errno)?;
        self.check_locks_of(caller.into(), None)?;
        let is_shown = self.0.site.view().stat(saved.ino).is_ok();
        let target = if is_shown { saved.ino } else { self.next_version_with_same_access(file)? };
        self.admit_attrs(caller.uid, target, changes).await
    }

    /// The client has flushed or closed `open`, and any bytes of that are saved.
    pub(super) async fn finish_streams(&self, open: &Arc<ClientOpen>) -> Result<()> {
        let Some((file, streams)) = open.streams.get() else { return Ok(()) };
        let mut streams = streams.lock().await;
        if !streams.rewrites.values().any(|it| it.is_by(open)) {
            return Ok(());
        }
        let saved = self.as_saved(*file).await?.attrs;
        let own = streams.rewrites.iter().filter(|(_, it)| it.is_by(open));
        let changes = Vec::from_iter(own.flat_map(|(name, it)| it.changes(name, &saved)));
        if !changes.is_empty() {
            self.set_admitted_attrs(open.by, *file, changes, None).await?;
        }
        let finished = Vec::from_iter(streams.rewrites.extract_if(.., |_, it| it.is_by(open)));
        for (name, rewrite) in finished {
            streams.note_saved(open, &name, saved.xattrs.get(&name), rewrite.now.as_deref());
            for writer in &rewrite.writers {
                self.forget_stream_notes(writer, *file, &name).await;
            }
        }
        Ok(())
    }

    /// `open` has gone. What only it could have finished is broken off.
    pub(super) async fn leave_streams(&self, open: &Arc<ClientOpen>) {
        let Some((file, streams)) = open.streams.get() else { return };
        let (mut streams, is_another) = (streams.lock().await, |it: &Arc<_>| !Arc::ptr_eq(it, open));
        streams.sights.retain(|it| is_another(&it.open));
        for (name, rewrite) in &mut streams.rewrites {
            if !rewrite.writers.iter().any(is_another) {
                // It has been logged, and no program is left to tell.
                let _ = self.save_half(*file, name, rewrite).await;
            }
            rewrite.writers.retain(is_another);
        }
        streams.rewrites.retain(|_, it| !it.writers.is_empty());
    }

    /// Call it before the files that are `meant` are opened up. New rights must not fall on streams that clients have written over,
    /// so those go now, and a half stays under its marked name alone. Those that all could read already stay.
    pub(crate) async fn remove_overwritten_streams(&self, is_meant: impl Fn(Ino) -> bool) -> Result<()> {
        for (file, streams) in self.0.streams.all().into_iter().filter(|(file, _)| is_meant(*file)) {
            for (name, rewrite) in &streams.lock().await.rewrites {
                let item = self.as_saved(file).await?;
                if self.is_public(&item) {
                    break;
                }
                let saved = item.attrs;
                let (half, written) = (name_of_half(name), rewrite.now.clone().filter(|it| !is_empty(it)));
                let is_old = saved.xattrs.get(name) == Some(&rewrite.was);
                let mut changes = Vec::from_iter(is_old.then(|| set(name, None)));
                changes.extend((saved.xattrs.get(&half) != written.as_ref()).then(|| set(&half, written)));
                if !changes.is_empty() {
                    self.set_admitted_attrs(rewrite.writers[0].by, file, changes, None).await?;
                }
            }
        }
        Ok(())
    }

    /// Runs until it is dropped.
    pub(super) async fn autosave_streams(self) {
        loop {
            tokio::time::sleep(SAVE_AFTER / 4).await;
            // What fails is tried again.
            let _ = self.save_streams_older_than(SAVE_AFTER).await;
        }
    }

    /// Makes staged writes durable, and finishes nothing.
    pub(crate) async fn save_streams_older_than(&self, age: Duration) -> Result<()> {
        let mut outcome = Ok(());
        for (file, streams) in self.0.streams.all() {
            let mut streams = streams.lock().await;
            for (name, rewrite) in &mut streams.rewrites {
                if rewrite.unsaved_since.is_some_and(|since| since.elapsed() >= age) {
                    outcome = outcome.and(self.save_half(file, name, rewrite).await);
                }
            }
        }
        outcome
    }

    async fn save_half(&self, file: Ino, name: &[u8], rewrite: &mut Rewrite) -> Result<()> {
        if rewrite.unsaved_since.is_none() {
            return Ok(());
        }
        let (by, half) = (rewrite.writers[0].by, set(&name_of_half(name), rewrite.now.clone()));
        let saved = self.set_admitted_attrs(by, file, vec![half], None).await;
        if let Err(error) = saved {
            tracing::warn!(ino = file.0, "a stream's unfinished writes could not be saved: {error}");
        }
        rewrite.unsaved_since = saved.is_err().then(Instant::now);
        saved
    }

    async fn as_saved(&self, file: Ino) -> Result<Item> {
        self.current(&self.0.site.fresh().await, file).await
    }
}
