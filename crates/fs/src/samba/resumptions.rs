//! A client that comes back after its save was broken off, opens the file anew, and writes the rest. The old version has the name by then.
//!
//! Invariant: the rest is never written into the old version. It goes into the client's own half if that is all there, and the old version
//! stays as a conflict copy. Otherwise it is refused, until the client reads the file, empties it or writes all of it.
//! The node is told neither the offsets nor the reads of a stream, so there it is refused until the client empties that.
//!
//! The client may come to another node, and this one may have died. So the site has a note of each save, from its first write to its flush or close.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use hawser_file_state::Event;
use hawser_model::{Body, Content, Level, Time, codec};
use hawser_tree::storage::Key;
use hawser_tree::{At, Ino};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::RwLock;

use super::opens::{ClientOpen, Descriptor};
use super::wire::Machine;
use crate::error::{Cause, broken};
use crate::file_system::now;
use crate::open::handles::Handle;
use crate::{Caller, Edit, FileSystem, HandleId, Result};

const COPIED_AT_ONCE: u64 = 1 << 20;
/// No program goes on with a save after so long.
const NOTES_LAST: Duration = Duration::from_secs(7 * 24 * 3600);
const MAY_BE_THE_REST: &str =
    "a client of Samba's may be going on with a save that was broken off, and must save the whole file again";

/// What a save has done to the bytes that the file had. Each goes further than the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Depth {
    Lengthened,
    Overwritten,
    Emptied,
}

/// In the note of a stream: it was not rewritten by itself, but went when its file was overwritten.
const REMOVED_WITH_FILE: Depth = Depth::Overwritten;

impl Depth {
    /// `None` if `edit` changes nothing in a file of `size` bytes.
    fn of(edit: &Edit, size: u64) -> Option<Self> {
        match *edit {
            Edit::Append(_) => Some(Self::Lengthened),
            Edit::Truncate(0) => (size > 0).then_some(Self::Emptied),
            _ if edit.overwrites(size) => Some(Self::Overwritten),
            _ => (edit.reach(size) > size).then_some(Self::Lengthened),
        }
    }
}

/// A save that has not been closed. Its key is the file's place, the user, and a random number.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Note {
    machine: Machine,
    /// Its number on the node where it was made.
    handle: u64,
    /// A new file keeps this number when it is set aside.
    file: Ino,
    at: Time,
    depth: Depth,
    /// What has been set aside, and what got the name back, which is empty if nothing did. `None` if its writes may have been lost with their node.
    left: Option<[Content; 2]>,
}

/// What a client's edit has to do with its [`Note`] that was broken off.
#[derive(Debug, PartialEq, Eq)]
enum Bearing {
    /// It goes by the file as it is now, or leaves nothing of that.
    None,
    /// It only makes room. The next edit will tell.
    Open,
    /// It is the rest of this half.
    Resumes(Content),
    /// It may be the rest, of a half that is not all there. Or nothing tells whether it is.
    Doubtful,
}

impl Note {
    /// `size` is that of the file which the client has now opened. Every open tells it.
    fn bearing(&self, edit: &Edit, size: u64) -> Bearing {
        let (half, offset) = (self.left.map(|[half, _]| half), edit.range(size).start);
        match *edit {
            Edit::Truncate(0) => Bearing::None,
            Edit::Truncate(to) | Edit::Grow(to) if to >= size => Bearing::Open,
            // All that it may have lost lay beyond the end. A write before that may be the header which counts it.
            _ if half.is_none() && self.depth == Depth::Lengthened && offset == size => Bearing::None,
            Edit::Truncate(_) => Bearing::Doubtful,
            // Any write covers an empty file, also the header of a new one.
            _ if size == 0 && offset == 0 && half.is_some_and(|half| half.size > edit.reach(0)) => {
                Bearing::Doubtful
            }
            _ if offset == 0 && edit.reach(size) >= size => Bearing::None,
            // Whether it begins again or ends with its header, it may do so on its own half.
            _ if offset == 0 => half
                .filter(|half| half.size == size && self.depth < Depth::Emptied)
                .map_or(Bearing::Doubtful, Bearing::Resumes),
            // It may add to the old version, repeat a write that had no answer, or go on from the size that it has been told.
            _ if offset == size && half.is_some_and(|half| half.size != size) => match self.depth {
                Depth::Lengthened => Bearing::None,
                Depth::Overwritten | Depth::Emptied => Bearing::Doubtful,
            },
            _ => half.filter(|half| offset <= half.size).map_or(Bearing::Doubtful, Bearing::Resumes),
        }
    }
}

/// How far one descriptor has come.
#[derive(Default)]
pub(super) struct Attempt {
    /// Its client is known to have no broken save of the file to go on with.
    is_clear: bool,
    /// The file's size before an edit whose bearing is [open](Bearing::Open).
    size_before: Option<u64>,
    note: Option<(Vec<u8>, Note)>,
}

#[derive(Default)]
pub(crate) struct Attempts {
    /// The notes, while the fleet is below [`Level::SAMBA_MODULE`].
    own: Mutex<BTreeMap<Vec<u8>, Vec<u8>>>,
    /// Shared by the handles that are being broken off, whose notes are about to change.
    pub(super) breaking_off: RwLock<()>,
}

/// A new length alone may be the last step of the broken save, and must not become the old version's.
async fn doubt(handle: &Handle, is_doubted: bool) {
    let _turn = handle.file.turn.lock().await;
    handle.file.state.lock().await.note(Event::Doubt(handle.id, is_doubted));
}

/// The client has no broken save of the file to go on with.
async fn clear(handle: &Handle, samba: &Descriptor) {
    samba.attempt.lock().is_clear = true;
    let was_doubted = samba.attempt.lock().size_before.take().is_some();
    if was_doubted {
        doubt(handle, false).await;
    }
}

impl FileSystem {
    /// Call it before an `edit`. If that goes on with a save that was broken off, the half is written again first.
    pub(super) async fn prepare_attempt(
        &self,
        handle: &Handle,
        samba: &Descriptor,
        edit: &Edit,
        drop_set_id: bool,
    ) -> Result<()> {
        let (keys, notes): (Vec<_>, Vec<_>) = self.broken_saves(handle, samba).await.into_iter().unzip();
        let size = handle.file.state.lock().await.base().size;
        let size = samba.attempt.lock().size_before.unwrap_or(size);
        let bearing = match notes.iter().max_by_key(|note| note.at) {
            Some(note) if !samba.open.wants_empty_file() => {
                self.bearing_now(handle, note, note.bearing(edit, size)).await
            }
            _ => Bearing::None,
        };
        match bearing {
            Bearing::Open => {
                samba.attempt.lock().size_before = Some(size);
                doubt(handle, true).await;
                return Ok(());
            }
            Bearing::Doubtful => return Err(self.refuse_rest(handle).await),
            Bearing::Resumes(half) => {
                self.note_save(handle, samba, Some(Depth::Emptied)).await;
                let written = self.write_again(handle, half, drop_set_id).await;
                if let Err(error) = written.and(self.remove_streams_again(&samba.open, handle.file.ino).await)
                {
                    handle.file.state.lock().await.abandoned.insert(handle.id, error);
                    return Err(error);
                }
            }
            Bearing::None => self.note_save(handle, samba, Depth::of(edit, size)).await,
        }
        self.forget_notes(keys).await;
        clear(handle, samba).await;
        Ok(())
    }

    /// Call it before a read. From now on the client goes by what the file has.
    pub(crate) async fn forget_broken_saves(&self, handle: &Handle) {
        let Some(samba) = handle.samba.as_ref().filter(|it| !it.attempt.lock().is_clear) else { return };
        let keys = Vec::from_iter(self.broken_saves(handle, samba).await.into_iter().map(|(key, _)| key));
        // It may be reading its own half, which loses the name once the node that holds it is given up.
        if !keys.is_empty() && self.is_held_by_another_node(handle.file.ino) {
            return;
        }
        if !keys.is_empty() {
            self.forget_removed_streams(&samba.open, handle.file.ino).await;
        }
        self.forget_notes(keys).await;
        // Otherwise it reads a save of its own that may yet be broken off.
        if self.notes_for(handle, samba).is_empty() {
            clear(handle, samba).await;
        }
    }

    fn is_held_by_another_node(&self, file: Ino) -> bool {
        let rows = self.0.site.view();
        let file = rows.stat(file).map_or(file, |it| it.ino);
        rows.tree().held_files().contains(&file) && !rows.tree().held_by(self.0.site.node()).contains(&file)
    }

    /// Whether the client may have yet to learn that its save of this file was broken off.
    pub(crate) fn may_resume(&self, handle: &Handle) -> bool {
        handle.samba.as_ref().is_some_and(|samba| !self.notes_for(handle, samba).is_empty())
    }

    /// Call it before a flush or close, which cannot succeed while the handle's new length is in [doubt].
    pub(super) async fn refuse_if_in_doubt(&self, handle: &Handle, samba: &Descriptor) -> Result<()> {
        let Some(size) = samba.attempt.lock().size_before else { return Ok(()) };
        let state = handle.file.state.lock().await;
        if state.size() == size {
            drop(state);
            doubt(handle, false).await;
            return Ok(());
        }
        let is_saved = !handle.has_staged(&state);
        drop(state);
        // A lock, or the passing of time, may have seen to that.
        if is_saved {
            self.abandon(handle).await;
        }
        Err(self.refuse_rest(handle).await)
    }

    /// Call it after `caller` has renamed something. The rest of its save would come under the new name.
    pub(crate) async fn move_notes(&self, caller: Caller) {
        let Ok(Some((_, file))) = self.meant_by_samba(caller) else { return };
        for handle in self.0.handles.those(|it| it.file.ino == file) {
            if let Some(samba) = handle.samba.as_ref().filter(|it| it.open.by.id == caller.thread) {
                self.move_note(&handle, samba).await;
            }
        }
    }

    /// Puts a descriptor's note under the name that its file has now.
    async fn move_note(&self, handle: &Handle, samba: &Descriptor) {
        let Some(prefix) = self.key_prefix(handle, samba) else { return };
        let (old, new, note) = match &mut samba.attempt.lock().note {
            Some((key, note)) if !key.starts_with(prefix.as_ref()) => {
                let new = prefix.number(rand::random()).as_ref().to_vec();
                (std::mem::replace(key, new.clone()), new, *note)
            }
            _ => return,
        };
        self.set_note(new, Some(note)).await;
        self.set_note(old, None).await;
    }

    pub(super) async fn note_finished(&self, samba: &Descriptor) {
        let Some((key, _)) = samba.attempt.lock().note.take() else { return };
        self.set_note(key, None).await;
    }

    /// `half` is what has been set aside of the file, which had the name `at`, and whether the handle had begun with an empty file.
    pub(super) async fn note_dropped(
        &self,
        handle: &Handle,
        samba: &Descriptor,
        at: Option<At>,
        half: Option<(Content, bool)>,
    ) {
        let Some((key, note)) = samba.attempt.lock().note.take() else { return };
        let rows = self.0.site.fresh().await;
        let whole = match at.and_then(|at| rows.lookup(at.dir, &at.name).ok()).map(|item| item.body) {
            Some(Body::File(content)) => content,
            _ => Content::EMPTY,
        };
        drop(rows);
        let has_lost_writes = handle.file.state.lock().await.abandoned.contains_key(&handle.id);
        let note = match half {
            Some((half, _)) if half == whole => None,
            Some((half, began_afresh)) => {
                let depth = if began_afresh { Depth::Emptied } else { note.depth };
                Some(Note { at: now(), depth, left: Some([half, whole]), ..note })
            }
            None => has_lost_writes.then_some(note),
        };
        self.set_note(key, note).await;
    }

    pub(super) async fn forget_old_saves(&self) {
        let oldest = Time::from(SystemTime::now() - NOTES_LAST);
        for (key, _) in self.notes(&[]).into_iter().filter(|(_, note)| note.at < oldest) {
            self.set_note(key, None).await;
        }
    }

    async fn refuse_rest(&self, handle: &Handle) -> crate::Errno {
        let error = broken(MAY_BE_THE_REST);
        let mut state = handle.file.state.lock().await;
        if handle.has_staged(&state) {
            state.abandoned.insert(handle.id, error);
        }
        error
    }

    /// What is left of a `bearing`, given what has become of the file and of the half since.
    async fn bearing_now(&self, handle: &Handle, note: &Note, bearing: Bearing) -> Bearing {
        let Some([half, whole]) = note.left.filter(|_| bearing != Bearing::None) else { return bearing };
        let (rows, mut state) = (self.0.site.fresh().await, handle.file.state.lock().await);
        state.observe(&self.0.site, &rows);
        let view = rows.tree();
        let copies = view.locate(state.item.ino).and_then(|at| view.copies_of(at.dir, &at.name).ok());
        let marked = rows.stat(note.file).ok().filter(|_| note.file != handle.file.ino);
        let mut copies = copies.into_iter().flatten().map(|(_, copy)| copy).chain(marked);
        let has_copy = copies.any(|copy| copy.body == Body::File(half));
        let is_rival = |it: &Handle| {
            let has_ended = it.samba.as_ref().is_some_and(|samba| samba.word.initialized());
            it.file.ino == handle.file.ino && it.may_write() && it.process != handle.process && !has_ended
        };
        // A file that has just been made is unsaved too.
        let is_unchanged = state.unsaved.is_none() || whole.size == 0 && state.size() == 0;
        let is_as_left = is_unchanged && state.base() == whole && self.0.handles.those(is_rival).is_empty();
        match bearing {
            // Somebody has settled the conflict.
            _ if !has_copy && half.size > 0 => Bearing::None,
            Bearing::Resumes(_) if !is_as_left => Bearing::Doubtful,
            _ => bearing,
        }
    }

    /// This client's saves of the file that no handle is making any more.
    async fn broken_saves(&self, handle: &Handle, samba: &Descriptor) -> Vec<(Vec<u8>, Note)> {
        if samba.attempt.lock().is_clear {
            return Vec::new();
        }
        self.0.site.fresh().await;
        if self.notes_for(handle, samba).is_empty() {
            return Vec::new();
        }
        drop(self.0.attempts.breaking_off.write().await);
        let is_under_way = |(key, note): &(Vec<u8>, Note)| {
            let has_it = |it: &Descriptor| it.attempt.lock().note.as_ref().is_some_and(|(own, _)| own == key);
            self.0.handles.get(HandleId(note.handle)).is_ok_and(|it| it.samba.as_ref().is_some_and(has_it))
        };
        self.notes_for(handle, samba).into_iter().filter(|note| !is_under_way(note)).collect()
    }

    async fn forget_notes(&self, keys: Vec<Vec<u8>>) {
        for key in keys {
            self.set_note(key, None).await;
        }
    }

    /// It costs a round of the site's log only when the save goes deeper than its note says.
    async fn note_save(&self, handle: &Handle, samba: &Descriptor, depth: Option<Depth>) {
        let noted = samba.attempt.lock().note.as_ref().map(|(_, note)| note.depth);
        let Some(depth) = depth.filter(|depth| Some(*depth) > noted) else { return };
        let Some(prefix) = self.key_prefix(handle, samba) else { return };
        let note = Note {
            machine: samba.open.machine,
            handle: handle.id.0,
            file: handle.file.ino,
            at: now(),
            depth,
            left: None,
        };
        let key = {
            let mut attempt = samba.attempt.lock();
            let key = attempt
                .note
                .take()
                .map_or_else(|| prefix.number(rand::random()).as_ref().to_vec(), |(key, _)| key);
            attempt.note.insert((key, note)).0.clone()
        };
        self.set_note(key, Some(note)).await;
    }

    /// Call it when `open` begins to rewrite the stream in the attribute `name`, or removes it by overwriting the file.
    pub(super) async fn note_stream(&self, open: &ClientOpen, file: Ino, name: &[u8], is_removed: bool) {
        let Some(prefix) = self.prefix_for(open, file, Some(name)) else { return };
        let depth = if is_removed { REMOVED_WITH_FILE } else { Depth::Emptied };
        let note = Note { machine: open.machine, handle: 0, file, at: now(), depth, left: None };
        self.set_note(prefix.number(rand::random()).as_ref().to_vec(), Some(note)).await;
    }

    /// Whether the client of `open` takes the stream in the attribute `name` to have gone with an overwrite of its own.
    pub(super) fn has_removed_stream(&self, open: &ClientOpen, file: Ino, name: &[u8]) -> bool {
        self.notes_of(open, file, Some(name)).iter().any(|(_, note)| note.depth == REMOVED_WITH_FILE)
    }

    /// The client has read the old version, and so knows that its overwrite has removed nothing.
    async fn forget_removed_streams(&self, open: &ClientOpen, file: Ino) {
        let attrs = self.0.site.view().stat(file).map(|it| it.attrs).unwrap_or_default();
        let notes = attrs.xattrs.keys().flat_map(|name| self.notes_of(open, file, Some(name)));
        self.forget_notes(
            notes.filter(|(_, it)| it.depth == REMOVED_WITH_FILE).map(|(key, _)| key).collect(),
        )
        .await;
    }

    pub(super) async fn forget_stream_notes(&self, open: &ClientOpen, file: Ino, name: &[u8]) {
        self.forget_notes(self.notes_of(open, file, Some(name)).into_iter().map(|(key, _)| key).collect())
            .await;
    }

    /// Call it before a change to a stream that no handle is rewriting.
    pub(super) async fn check_stream_is_no_rest(
        &self,
        open: &ClientOpen,
        file: Ino,
        name: &[u8],
        empties: bool,
    ) -> Result<()> {
        if empties {
            self.forget_stream_notes(open, file, name).await;
        } else if !self.notes_of(open, file, Some(name)).is_empty() {
            return Err(broken(MAY_BE_THE_REST));
        }
        Ok(())
    }

    fn key_prefix(&self, handle: &Handle, samba: &Descriptor) -> Option<Key> {
        self.prefix_for(&samba.open, handle.file.ino, None)
    }

    /// For the bytes of `file`, which go by its name since a broken save may take the file along.
    /// Or else for the attribute of one `stream`, which stays with the file wherever that is moved.
    fn prefix_for(&self, open: &ClientOpen, file: Ino, stream: Option<&[u8]>) -> Option<Key> {
        let rows = self.0.site.view();
        let key = match stream {
            // No directory has the number 0.
            Some(name) => {
                Key::new().number(0).version(self.item(&rows, file).ok()?.0.seen.object.0).bytes(name)
            }
            None => {
                let at = rows.tree().locate(file)?;
                Key::new().number(at.dir.0).bytes(&rows.tree().genesis().names.key(at.name.as_bytes()))
            }
        };
        Some(key.bytes(if stream.is_some() { b"\0" } else { b"/" }).number(open.by.uid.into()))
    }

    fn notes_for(&self, handle: &Handle, samba: &Descriptor) -> Vec<(Vec<u8>, Note)> {
        self.notes_of(&samba.open, handle.file.ino, None)
    }

    fn notes_of(&self, open: &ClientOpen, file: Ino, stream: Option<&[u8]>) -> Vec<(Vec<u8>, Note)> {
        let mut notes =
            self.prefix_for(open, file, stream).map(|it| self.notes(it.as_ref())).unwrap_or_default();
        notes.retain(|(_, note)| note.machine.may_be(open.machine));
        notes
    }

    fn notes(&self, prefix: &[u8]) -> Vec<(Vec<u8>, Note)> {
        let (mut notes, own) = (self.0.site.view().samba_notes(prefix), self.0.attempts.own.lock());
        let own = own.range(prefix.to_vec()..).take_while(|(key, _)| key.starts_with(prefix));
        notes.extend(own.map(|(key, note)| (key.clone(), note.clone())));
        notes.into_iter().filter_map(|(key, note)| Some((key, codec::decode(&note).ok()?))).collect()
    }

    async fn set_note(&self, key: Vec<u8>, note: Option<Note>) {
        let (site, note) = (&self.0.site, note.as_ref().map(codec::encode));
        self.0.attempts.own.lock().remove(&key);
        if site.view().tree().level() >= Level::SAMBA_MODULE {
            site.set_samba_note(key, note).await;
        } else {
            self.0.attempts.own.lock().extend(note.map(|note| (key, note)));
        }
    }

    async fn write_again(&self, handle: &Handle, half: Content, drop_set_id: bool) -> Result<()> {
        let site = &self.0.site;
        let _pin = site.pin(half);
        let has_old_version = handle.file.state.lock().await.size() > 0;
        self.edit_as_it_is(handle, Edit::Truncate(0), drop_set_id).await?;
        handle.file.update_unsaved(|unsaved| unsaved.overwritten.is_known_to_cover |= has_old_version).await;
        let mut offset = 0;
        while offset < half.size {
            let len = COPIED_AT_ONCE.min(half.size - offset);
            let data = site.read(half, offset, len as usize).await.map_err(Cause::errno)?;
            self.edit_as_it_is(handle, Edit::Write { offset, data }, drop_set_id).await?;
            let (store, end) = (site.content().clone(), offset + len);
            offset = hawser_site::blocking(move || store.next_data(half, end).unwrap_or(end).max(end)).await;
        }
        self.edit_as_it_is(handle, Edit::Grow(half.size), drop_set_id).await
    }
}
