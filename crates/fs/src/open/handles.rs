//! Opening, reading, writing and closing files.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_model::{Body, Content, Seen};
use hawser_site::{BytesError, Family};
use hawser_tree::{Basis, Companion, Fate, Ino, Item};
use parking_lot::{Mutex, RwLock};

use crate::callers::inquiry::Inquiry;
use crate::callers::process::{Process, lineage};
use crate::editors::{Address, Editor, Tie};
use crate::error::Cause;
use crate::file_system::now;
use crate::locks::claims::{Claim, Use};
use crate::locks::lost::Program;
use crate::open::appends::Habit;
use crate::open::file::{OpenFile, State, Unsaved};
use crate::open::page_copies::TwinsOf;
use crate::open::progress::{Change, SAVE_AFTER};
use crate::open::save::{Occasion, Turn};
use crate::open::stage::{Piece, Stage};
use crate::sqlite::Backoff;
use crate::{Caller, Edit, Errno, FileSystem, Metadata, Result};

/// The largest file: 8 TiB.
pub(crate) const MAX_FILE_BYTES: u64 = 1 << 43;

/// How long a close waits to learn which descriptors a process has.
pub(crate) const DESCRIPTORS_KNOWN_WITHIN: Duration = Duration::from_secs(1);

/// One open of a file or directory, however many descriptors share it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct HandleId(pub u64);

/// How a file is opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct Access {
    /// For reading.
    pub read: bool,
    /// For writing.
    pub write: bool,
    /// `O_APPEND`.
    pub append: bool,
    /// `O_TRUNC`.
    pub truncate: bool,
    /// `O_NOFOLLOW`.
    pub no_follow: bool,
    /// To run it.
    pub execute: bool,
    /// The caller lacks the privilege to truncate a file and leave it set-user-id.
    pub drop_set_id: bool,
    /// Not by its name, but by way of a descriptor, as with `/dev/stderr`.
    pub by_descriptor: bool,
}

/// A file that has just been opened.
#[derive(Clone, Copy, Debug)]
pub struct Opened {
    /// Its reads and writes are to go past the kernel's cache of pages.
    pub bypasses_cache: bool,
    /// For later calls, and at last for [`FileSystem::release`].
    pub handle: HandleId,
    /// The file.
    pub metadata: Metadata,
    /// What the caller has cached from earlier opens is still right. If not, it must drop that.
    pub unchanged: bool,
}

/// What `lseek` looks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seek {
    /// `SEEK_DATA`.
    Data,
    /// `SEEK_HOLE`.
    Hole,
}

/// Where a write comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    /// `drop_set_id` is as in [`Access`].
    Call { drop_set_id: bool },
    /// The kernel is writing a page back. No program hears of a refusal, and all that share the page would lose it.
    Mapping,
}

/// How a process came to a file that it opens.
#[derive(Default)]
pub(crate) struct Way {
    name: Option<Address>,
    by_conflict_name: bool,
    basis: Option<Basis>,
    read_before: Option<Seen>,
    unread: bool,
    is_blind: bool,
}

impl Way {
    /// A new file is a conflict copy if it is the next version of one that has just left that name.
    pub fn to_new(name: Address, file: &Item) -> Self {
        Self { name: Some(name), by_conflict_name: file.is_copy, ..Self::default() }
    }
}

pub(crate) struct Handle {
    pub id: HandleId,
    pub file: Arc<OpenFile>,
    pub uid: u32,
    pub access: Access,
    pub claim: Mutex<Option<Claim>>,
    pub process: Option<Process>,
    /// Who last wrote through it. It may have been handed on to any number of processes.
    writer: Mutex<Program>,
    pub by_real_name: bool,
    /// What the process had seen before it opened the file blind. The first write that is no append uses it up.
    basis: Mutex<Option<Basis>>,
    /// See [`hawser_tree::Save::refills`].
    pub read_before: Option<Seen>,
    /// See [`hawser_tree::Save::is_blind`].
    pub is_blind: AtomicBool,
    /// The process, and the name that it opened.
    document: Option<(Process, Address)>,
    /// The size of a version that was new to it when it opened that, until it has read any of it. Otherwise 0.
    unread_bytes: AtomicU64,
    /// Its reads and writes go past the kernel's cache of pages.
    pub bypasses_cache: bool,
    has_written: AtomicBool,
    /// A descriptor of it has been closed since it last took a lock. If that was the last one, its release is on the way.
    pub closed_since_lock: AtomicBool,
    pub habit: Mutex<Habit>,
    /// It has read or replaced the file, and so knows what is before the bytes that it appends.
    knows_content: AtomicBool,
    /// SQLite has locked it as a database.
    pub locks_database: AtomicBool,
    pub backoff: Mutex<Backoff>,
    /// The kernel has written pages of a mapping back through it.
    pub wrote_back: AtomicBool,
    /// The kernel was last told through this handle to drop its pages after this many changes.
    pub dropping_pages: AtomicU64,
    /// The file's [`State::discards`] when this handle last knew what is in it.
    discards: AtomicU64,
}

/// Handles by id. Each is a descriptor in some process, so the kernel bounds their number.
pub(crate) struct Handles<T> {
    open: RwLock<HashMap<HandleId, Arc<T>>>,
    next: AtomicU64,
}

impl<T> Handles<T> {
    pub fn new() -> Self {
        Self { open: RwLock::default(), next: AtomicU64::new(1) }
    }

    pub fn add(&self, handle: impl FnOnce(HandleId) -> T) -> (HandleId, Arc<T>) {
        let id = HandleId(self.next.fetch_add(1, Ordering::Relaxed));
        let handle = Arc::new(handle(id));
        self.open.write().insert(id, handle.clone());
        (id, handle)
    }

    pub fn get(&self, id: HandleId) -> Result<Arc<T>> {
        self.open.read().get(&id).cloned().ok_or(Errno::BADF)
    }

    pub fn those(&self, is_wanted: impl Fn(&T) -> bool) -> Vec<Arc<T>> {
        self.open.read().values().filter(|handle| is_wanted(handle)).cloned().collect()
    }

    pub fn remove(&self, id: HandleId) -> Result<Arc<T>> {
        self.open.write().remove(&id).ok_or(Errno::BADF)
    }
}

impl FileSystem {
    /// Opens a regular file. A truncation is staged like any write, so nobody else sees it yet.
    pub async fn open(&self, caller: Caller, ino: Ino, access: Access) -> Result<Opened> {
        let site = &self.0.site;
        let rows = site.fresh().await;
        let file = match self.0.files.get(ino) {
            Some(file) => file,
            None => match self.item(&rows, ino)?.0 {
                item @ Item { body: Body::File(_), .. } => {
                    self.0.files.get_or_open(site, item, rows.position())
                }
                item => return Err(if item.body.is_directory() { Errno::ISDIR } else { Errno::INVAL }),
            },
        };
        let process = self.0.threads.process_of(caller.thread);
        let claim = match Use::of(access, process) {
            Some(wanted) => Some(self.claim(ino, wanted, Program::of(caller.uid, process)).await?),
            None => None,
        };
        if access.truncate || !file.state.lock().await.pages.is_current() {
            file.outwait_page_reads().await;
        }
        file.outwait_refused_writes().await;
        self.discard_unlocked_writes_to(&file).await;
        if access.truncate {
            self.check_locks_of(caller.into(), None)?;
        }
        let _turn = if access.truncate { Some(file.turn.lock().await) } else { None };
        if access.truncate {
            self.drop_privileges(caller.into(), &file, access.drop_set_id).await?;
        }
        let mut state = file.state.lock().await;
        state.observe(site, &rows);
        // This node may have saved and closed the file since `rows`.
        state.observe(site, &site.view());
        if caller.uid != 0 && !access.truncate && self.is_withheld_from(caller, &state.item) {
            return Err(if state.shown { Errno::ACCESS } else { Errno::STALE });
        }
        while !access.truncate && state.unsaved.is_none() && !site.keep_within_reach(state.base()).await {
            let base = state.base();
            match state.has_moved_on(site, base).await {
                true => {}
                // The bytes are damaged, which is for a read to say.
                false if state.shown => break,
                // The kernel then looks the name up again.
                false => return Err(Errno::STALE),
            }
        }

        if access.truncate {
            self.announce_overwrite(ino, &mut state, caller.uid).await;
        }

        let view = rows.tree();
        let (mut way, mut is_stale) = (Way { is_blind: true, ..Way::default() }, false);
        if let Some((at, by_conflict_name)) = self.reached_by(&rows, ino) {
            way.by_conflict_name = by_conflict_name;
            let name = self.address_in(&view, caller, &at);
            let (editor, mut editors) = (Editor::new(process, caller.uid), self.0.editors.lock());
            let (reads, basis) = (access.read && !access.truncate, editors.basis(editor, name));
            // SQLite starts a companion afresh without reading it, and loses nothing by that.
            let basis = basis.filter(|_| !view.is_companion_in_use(&state.item.place));
            // Samba and HDF5 open a file for reading even to overwrite it, so only a read counts.
            is_stale = basis.is_some_and(|it| it.seen != state.item.seen);
            let lacks_proof =
                || basis != Some(state.item.seen.into()) && view.may_hold_foreign_work(&state.item);
            way.read_before = basis.map(|basis| basis.seen);
            way.unread = reads && state.size() > 0 && (is_stale || lacks_proof());
            (way.name, way.is_blind) = (Some(name), basis.is_none() && (!reads || way.unread));
            if reads && !way.unread {
                editors.read(editor, name, state.item.seen, false);
            } else if reads && basis.is_none() {
                editors.saw(editor, name, state.item.seen, Tie::Opened);
            } else {
                way.basis = basis;
            }
        }
        // A read from the kernel's cache would go unnoticed, and a save would then leave a needless copy.
        let unchanged = state.pages.is_current() && !(way.unread && is_stale);
        // `echo >/dev/stderr` is a step in writing the job's output, which is unfinished for as long as that is open.
        let originals = match access.truncate && access.by_descriptor {
            true => self.writers_inherited_by(caller, ino),
            false => Vec::new(),
        };
        let handle = self.add_handle(caller, process, &file, &state, access, way);
        *handle.claim.lock() = claim;
        if access.truncate {
            for emptier in originals.iter().chain([&handle]) {
                self.stage(emptier, &mut state, &Edit::Truncate(0)).expect("a truncation needs no room");
            }
        }
        Ok(handle.opened(&state, unchanged))
    }

    /// The handles for writing `file` that the caller may have a descriptor of.
    fn writers_inherited_by(&self, caller: Caller, file: Ino) -> Vec<Arc<Handle>> {
        let lineage = lineage(caller.thread);
        let may_be_ancestor = |opener: Process| lineage.contains(&opener.pid()) || !opener.may_be_running();
        self.0
            .handles
            .those(|it| it.file.ino == file && it.may_write() && it.process.is_some_and(may_be_ancestor))
    }

    /// Whether the process that opened `input` has since opened another file for writing, as whatever copies a file does.
    fn has_opened_output_since(&self, input: &Handle) -> bool {
        let is_later = |it: &Handle| it.process == input.process && it.id.0 > input.id.0;
        !self.0.handles.those(|it| is_later(it) && it.may_write() && it.file.ino != input.file.ino).is_empty()
    }

    pub(crate) fn add_handle(
        &self,
        caller: Caller,
        process: Option<Process>,
        file: &Arc<OpenFile>,
        state: &State,
        access: Access,
        Way { name, by_conflict_name, basis, read_before, unread, is_blind }: Way,
    ) -> Arc<Handle> {
        self.0.site.note_opened(&state.item);
        let document = process.zip(name);
        let handle = |id| Handle {
            id,
            file: file.clone(),
            uid: caller.uid,
            access,
            process,
            writer: Mutex::new(Program::of(caller.uid, process)),
            by_real_name: !by_conflict_name,
            basis: Mutex::new(basis),
            read_before,
            is_blind: is_blind.into(),
            document,
            unread_bytes: if unread { state.size() } else { 0 }.into(),
            bypasses_cache: self.bypasses_cache(access),
            has_written: false.into(),
            habit: Mutex::default(),
            knows_content: (access.read && !unread).into(),
            locks_database: false.into(),
            backoff: Mutex::default(),
            claim: Mutex::default(),
            wrote_back: false.into(),
            closed_since_lock: AtomicBool::new(false),
            dropping_pages: state.pages.changes.into(),
            discards: state.discards.into(),
        };
        let (id, handle) = self.0.handles.add(handle);
        handle.of_samba().inspect(|document| self.0.documents.lock().opened(*document, id, file.ino));
        handle
    }

    /// All do, if the kernel can map a file through such a handle. It would put one read together from the size of one
    /// version and the pages of another, and would not tell the node who has read. Appends must in any case: it would put them
    /// where it last saw the file end, and would split one at a page boundary, where another node's record could then get in.
    fn bypasses_cache(&self, access: Access) -> bool {
        access.write && access.append || self.0.can_bypass.load(Ordering::Relaxed)
    }

    pub(crate) fn has_neighbours(&self) -> bool {
        self.0.site.log().group().borrow().nodes.len() > 1
    }

    /// Up to `len` bytes; fewer only at the end of the file.
    pub async fn read(&self, handle: HandleId, offset: u64, len: usize) -> Result<Bytes> {
        self.read_into(false, handle, offset, len).await
    }

    /// Like [`Self::read`], for the kernel's cache.
    pub async fn read_pages(&self, handle: HandleId, offset: u64, len: usize) -> Result<Bytes> {
        let file = self.0.handles.get(handle)?.file.clone();
        let _reading = file.begin_page_read();
        let state = file.state.lock().await;
        let (of, is_index) = (state.pages.twins, state.index.is_some());
        drop(state);
        let bytes = self.read_into(true, handle, offset, len).await?;
        let mapper = (!is_index && self.has_neighbours()).then(|| self.mappers_of(&file).pop()).flatten();
        if let Some(mapper) = &mapper {
            // No call will tell of a store into these pages.
            self.announce_overwrite(file.ino, &mut *file.state.lock().await, mapper.uid).await;
        }
        let mut twins = self.0.twins.lock();
        twins.forget(of, &(offset..offset + len as u64));
        if mapper.is_some() {
            twins.keep(of, offset, &bytes);
        }
        Ok(bytes)
    }

    async fn read_into(
        &self,
        is_for_cache: bool,
        handle: HandleId,
        offset: u64,
        len: usize,
    ) -> Result<Bytes> {
        let (site, handle) = (&self.0.site, self.0.handles.get(handle)?);
        let rows = site.fresh().await;
        if let Some(document) = handle.document
            && offset < handle.unread_bytes.load(Ordering::Relaxed)
            && handle.unread_bytes.swap(0, Ordering::Relaxed) > 0
            && self.counts_as_seen(&handle, document)
            && !handle.knows_content.swap(true, Ordering::Relaxed)
        {
            *handle.basis.lock() = None;
            handle.is_blind.store(false, Ordering::Relaxed);
            let seen = handle.file.state.lock().await.item.seen;
            let is_copying = handle.read_before.is_some() && self.has_opened_output_since(&handle);
            self.0.editors.lock().read(handle.editor(), document.1, seen, is_copying);
        }
        loop {
            let mut state = handle.file.state.lock().await;
            if let Some(index) = &state.index {
                return Ok(index.read(offset, len));
            }
            state.observe(site, &rows);
            self.check_lock_for_reading(&handle, &state.item)?;
            if is_for_cache {
                let size = state.size();
                state.pages.read(&(offset..offset.saturating_add(len as u64)), size);
            }
            let base = state.base();
            let _pin = site.content().pin(base);
            let read = match &state.unsaved {
                Some(unsaved) => self.read_staged(base, &unsaved.stage, offset, len).await?,
                None if offset >= base.size => Ok(Bytes::new()),
                None => {
                    drop(state);
                    match site.read(base, offset, len.min((base.size - offset) as usize)).await {
                        Ok(bytes) => return Ok(bytes),
                        failed => {
                            state = handle.file.state.lock().await;
                            failed
                        }
                    }
                }
            };
            if read == Err(BytesError::Lost) {
                if state.has_moved_on(site, base).await {
                    continue;
                }
                site.report_loss(base, offset, len).await;
            }
            return read.map_err(Cause::errno);
        }
    }

    /// The inner error is about the bytes of `base`.
    pub(crate) async fn read_staged(
        &self,
        base: Content,
        stage: &Stage,
        offset: u64,
        len: usize,
    ) -> Result<Result<Bytes, BytesError>> {
        let mut bytes = Vec::with_capacity(len);
        for piece in stage.pieces(base.size, offset..offset.saturating_add(len as u64)) {
            let filled = bytes.len();
            match piece {
                Piece::Base(range) => match self.0.site.read(base, range.start, range.count()).await {
                    Ok(saved) => bytes.extend_from_slice(&saved),
                    failed => return Ok(failed),
                },
                Piece::Staged(range) => {
                    bytes.resize((range.end - offset) as usize, 0);
                    stage.read(base.size, range.start, &mut bytes[filled..]).map_err(Cause::errno)?;
                }
                Piece::Zeros(range) => bytes.resize((range.end - offset) as usize, 0),
            }
        }
        Ok(Ok(bytes.into()))
    }

    /// Says who makes the next edit through `handle`. The kernel lets a file have one at a time.
    pub fn write_as(&self, caller: Caller, handle: HandleId) {
        if let Ok(handle) = self.0.handles.get(handle) {
            let id = self.0.threads.process_of(caller.thread).map_or(0, Process::pid);
            *handle.writer.lock() = Program { uid: caller.uid, id };
        }
    }

    /// Stages a change to the file's bytes. `drop_set_id` is as in [`Access`].
    pub async fn edit(&self, handle: HandleId, edit: Edit, drop_set_id: bool) -> Result<()> {
        self.write(&*self.0.handles.get(handle)?, edit, Source::Call { drop_set_id }, &[]).await
    }

    /// Like [`Self::edit`], for pages of a mapping. The kernel has kept those for long enough already.
    ///
    /// A refusal goes to the handles that may have mapped the file. The kernel would pass it on to any
    /// program that next reads or closes it.
    pub async fn write_back(&self, id: HandleId, edit: Edit) -> Result<()> {
        let handle = self.0.handles.get(id)?;
        handle.wrote_back.store(true, Ordering::Relaxed);
        let Edit::Write { offset, data } = edit else { return Err(Errno::INVAL) };
        let of = handle.file.state.lock().await.pages.twins;
        let (changes, was) = self.0.twins.lock().changes(of, offset, &data);
        for change in changes {
            let edit = Edit::Write { offset: offset + change.start as u64, data: data.slice(change.clone()) };
            if let Err(error) = self.write(&handle, edit, Source::Mapping, &was[change]).await {
                let mut state = handle.file.state.lock().await;
                state.abandoned.insert(id, error);
                self.fail_mappings(&handle.file, &mut state, error);
                return Ok(());
            }
        }
        let due = Instant::now() + SAVE_AFTER / 20;
        handle.file.update_unsaved(|unsaved| unsaved.due = unsaved.due.min(due)).await;
        Ok(())
    }

    /// `was` is what a mapping had there before it was stored into, as far as that is known.
    async fn write(&self, handle: &Handle, edit: Edit, source: Source, was: &[Option<u8>]) -> Result<()> {
        let _writing = self.0.writing.read().await;
        let written = self.try_write(handle, edit.clone(), source, was).await;
        handle.file.state.lock().await.progress.note_outcome(handle.id, &edit, written);
        if written.is_err() {
            // The kernel puts a write in its cache before it asks, and leaves it there when refused.
            handle.file.state.lock().await.pages.outdate();
            self.refresh(&handle.file);
        }
        written
    }

    async fn try_write(&self, handle: &Handle, edit: Edit, source: Source, was: &[Option<u8>]) -> Result<()> {
        let file = &handle.file;
        if let Edit::Truncate(_) = edit {
            // It cuts all that has been saved by now.
            self.0.site.fresh().await;
        } else if source != Source::Mapping && !matches!(edit, Edit::Append(_)) && self.has_neighbours() {
            self.catch_up_before_writing(file).await;
        }
        let turn = file.turn.lock().await;
        self.discard_unlocked_writes(file, &turn).await;
        self.finish_closed_save(file, &edit, &turn).await;
        self.drop_privileges(handle.writer(), file, source == Source::Call { drop_set_id: true }).await?;
        let mut state = file.state.lock().await;
        if let Some(index) = &mut state.index {
            return index.apply(&edit);
        }
        if let Some(error) = state.abandoned.get(&handle.id) {
            return Err(*error);
        }
        if state.unsaved.is_none() || state.database.is_none() && state.size() == 0 {
            state.database = self.role_of(&state.item).database.or(state.database);
        }
        self.check_locks_of(handle.writer(), None)?;
        // It may have read writes that were then thrown away, and would be patching bytes that are not there.
        match edit {
            Edit::Truncate(0) => handle.discards.store(state.discards, Ordering::Relaxed),
            Edit::Append(_) => {}
            _ if handle.access.read && handle.discards.load(Ordering::Relaxed) != state.discards => {
                return Err(state.discarded_for);
            }
            _ => {}
        }
        if edit.reach(state.size()) > MAX_FILE_BYTES {
            return Err(Errno::FBIG);
        }
        // Making a file longer cuts nothing, also of what other nodes save meanwhile.
        let edit = match edit {
            Edit::Truncate(size) if size > 0 => {
                state.observe(&self.0.site, &self.0.site.view());
                if size >= state.size() { Edit::Grow(size) } else { edit }
            }
            _ => edit,
        };
        // Without `fsync` this is how a program hears that its commits are no longer being saved.
        let is_refused_log = state.kept_under.is_some()
            && matches!(edit, Edit::Write { .. })
            && self.role_of(&state.item).companion == Some(Companion::Wal);
        if is_refused_log || state.unsaved.as_ref().is_some_and(|unsaved| !unsaved.stage.takes(&edit)) {
            drop(state);
            self.save(file, &turn, Occasion::StageFull).await?;
            state = file.state.lock().await;
        }
        if Change::by(&edit, state.base().size) == Change::Rewritten {
            self.announce_overwrite(file.ino, &mut state, handle.uid).await;
        }
        let is_late = self.store_covers_later_save(&state, &edit, was).await;
        let mut staged = self.stage_from(source, handle, &mut state, &edit);
        state.unsaved.iter_mut().for_each(|unsaved| unsaved.overwritten.has_late_store |= is_late);
        let unsaved_bytes = state.unsaved.as_ref().map_or(0, |unsaved| unsaved.stage.room_needed());
        drop(state);
        let mut room = self.0.site.search_for_room(Some(handle.uid), unsaved_bytes);
        while staged == Err(Errno::NOSPC) && room.find().await {
            staged = self.stage_from(source, handle, &mut *file.state.lock().await, &edit);
        }
        staged
    }

    /// The caller has the file's turn.
    pub(crate) fn stage(&self, handle: &Handle, state: &mut State, edit: &Edit) -> Result<()> {
        match &mut state.index {
            Some(index) => index.apply(edit),
            None => self.stage_from(Source::Call { drop_set_id: false }, handle, state, edit),
        }
    }

    fn stage_from(&self, source: Source, handle: &Handle, state: &mut State, edit: &Edit) -> Result<()> {
        let truncated = matches!(edit, Edit::Truncate(_)).then(|| {
            let rows = self.0.site.view();
            state.observe(&self.0.site, &rows);
            state.as_truncated(&rows)
        });
        let (now, change) = (now(), Change::by(edit, state.size()));
        let (changed, base) = (edit.range(state.size()), state.base());
        let apply = |stage: &mut Stage| match (source, edit) {
            (Source::Mapping, Edit::Write { offset, data }) => {
                state.pages.trusted(changed.clone()).into_iter().try_for_each(|part| {
                    let data = data.slice((part.start - offset) as usize..(part.end - offset) as usize);
                    stage.apply_without_room(&Edit::Write { offset: part.start, data }).map_err(Cause::errno)
                })
            }
            _ => stage.apply(edit).map_err(Cause::errno),
        };
        let unsaved = match &mut state.unsaved {
            Some(unsaved) => {
                apply(Arc::get_mut(&mut unsaved.stage).expect("no save is in progress"))?;
                unsaved
            }
            none => {
                let mut stage = Stage::new(&self.0.staging, edit);
                apply(&mut stage)?;
                none.insert(Unsaved::new(stage, now))
            }
        };
        if state.stay.is_none() && unsaved.stage.is_large() {
            state.stay = self.0.site.content().stay();
        }
        (unsaved.mtime, unsaved.ctime, unsaved.uid) = (now, now, handle.uid);
        let appends = matches!(edit, Edit::Append(_));
        if !appends {
            unsaved.basis = unsaved.basis.or(handle.basis.lock().take());
        }
        // An append to an empty file writes all of it.
        if !appends || changed.start == 0 {
            handle.knows_content.store(true, Ordering::Relaxed);
        }
        let empties = matches!(edit, Edit::Truncate(0));
        unsaved.truncated = unsaved.truncated.filter(|_| !empties).or(truncated);
        match edit {
            Edit::Write { .. } | Edit::Zero(_) if unsaved.truncated.is_none() => {
                // A call comes after all that has been saved by now. A store may have been made long ago.
                if source != Source::Mapping {
                    unsaved.overwritten.remove(changed.clone());
                }
                unsaved.overwritten.fill(&self.0.site, changed.clone(), base)
            }
            Edit::Truncate(_) => unsaved.overwritten.remove(changed.clone()),
            _ => {}
        }
        unsaved.overwrites |= Change::by(edit, base.size) == Change::Rewritten;
        unsaved.by_real_name |= handle.by_real_name;
        unsaved.is_mapped |= source == Source::Mapping;
        unsaved.programs.insert(handle.writer());
        if source == Source::Mapping {
            unsaved.programs.extend(self.mappers_of(&handle.file).iter().map(|mapper| mapper.opener()));
        }
        if !handle.has_written.swap(true, Ordering::Relaxed) {
            self.0.writers.lock().began(handle.file.ino);
        }
        // A process that only appends has not seen what is before its own lines.
        let blind = !handle.knows_content.load(Ordering::Relaxed) && !handle.access.truncate;
        let is_by_opener = source != Source::Mapping && handle.writer().id == handle.opener().id;
        state.progress.note(handle.id, change, is_by_opener);
        state.progress.note_extent(handle.id, edit, is_by_opener);
        unsaved.writers.insert(handle.id, handle.editor().filter(|_| !blind));
        state.refused_close.take_if(|_| source != Source::Mapping);
        if empties {
            state.progress.note_fresh_start(handle.id);
        }
        match edit {
            _ if source == Source::Mapping || changed.is_empty() => {}
            Edit::Write { .. } | Edit::Append(_) if handle.bypasses_cache => state.pages.bypass(changed),
            Edit::Grow(_) => state.pages.renew(&changed),
            // The kernel makes this change to its pages too.
            _ => {
                state.pages.renew(&changed);
                state.pages.twins = TwinsOf::new();
            }
        }
        state.pages.changes += u64::from(appends);
        if state.pages.needs_refresh {
            self.refresh(&handle.file);
        }
        Ok(())
    }

    /// `fallocate`. It checks that there is room now, but reserves none: what bytes will take up is
    /// known only once they are compressed.
    pub async fn allocate(
        &self,
        caller: Caller,
        id: HandleId,
        range: Range<u64>,
        zero: bool,
        keep_size: bool,
    ) -> Result<()> {
        let file = &self.0.handles.get(id)?.file;
        let size = self.metadata(file.ino).await?.size;
        if range.end > MAX_FILE_BYTES {
            return Err(Errno::FBIG);
        }
        if !zero
            && range.end > size
            && let Err(error) =
                self.0.site.admit(caller.uid, range.end - size.max(range.start)).await.map_err(Cause::errno)
        {
            file.state.lock().await.progress.note_no_room(id, error);
            return Err(error);
        }
        let end = if keep_size { range.end.min(size) } else { range.end };
        let edit = match zero {
            true if range.start < end => Edit::Zero(range.start..end),
            false if end > size => Edit::Grow(end),
            _ => return Ok(()),
        };
        self.write_as(caller, id);
        self.edit(id, edit, caller.uid != 0).await
    }

    /// Finds data or a hole. A file with unsaved writes counts as data throughout, as POSIX allows.
    pub async fn seek(&self, handle: HandleId, offset: u64, seek: Seek) -> Result<u64> {
        let (site, handle) = (&self.0.site, self.0.handles.get(handle)?);
        let rows = site.fresh().await;
        let mut state = handle.file.state.lock().await;
        state.observe(site, &rows);
        let (base, size) = (state.base(), state.size());
        if offset >= size {
            return Err(Errno::NXIO);
        }
        let store = site.content().clone();
        let found = match seek {
            _ if state.unsaved.is_some() || state.index.is_some() => None,
            // If the bytes are not on this node, a read will fetch them.
            Seek::Data => hawser_site::blocking(move || store.next_data(base, offset)).await.ok(),
            Seek::Hole => hawser_site::blocking(move || store.next_hole(base, offset)).await.ok(),
        };
        match seek {
            Seek::Data => Some(found.unwrap_or(offset)).filter(|found| *found < size).ok_or(Errno::NXIO),
            Seek::Hole => Ok(found.unwrap_or(size)),
        }
    }

    /// `fsync`: saves the file, and lets other sites see it.
    pub async fn sync(&self, handle: HandleId) -> Result<()> {
        let handle = self.0.handles.get(handle)?;
        self.sync_in_turn(&handle, &self.turn_to_save(&handle.file).await).await
    }

    pub(crate) async fn sync_in_turn(&self, handle: &Handle, turn: &Turn<'_>) -> Result<()> {
        let file = &handle.file;
        self.discard_unlocked_writes(file, turn).await;
        let state = file.state.lock().await;
        if let Some(error) = state.abandoned.get(&handle.id) {
            return Err(*error);
        }
        // Another program has emptied the file, and has yet to write it.
        if state.is_emptied() && !state.progress.has_changed(handle.id) && state.database.is_none() {
            drop(state);
            return self.save_if_written(file, turn).await;
        }
        let stays_here = self.role_of(&state.item).stays_here;
        drop(state);
        self.save(file, turn, if stays_here { Occasion::Close } else { Occasion::Sync }).await?;
        // Its writes may have been saved before the loss, to a log that others have recovered and removed since.
        let database = file.state.lock().await.database;
        database.map_or(Ok(()), |database| self.check_locks_of(handle.writer(), Some(database)))
    }

    /// One descriptor of the handle is closed, by the process that locks as `owner`. Saves the file
    /// if it was written through this handle, but keeps it from other sites until the release.
    pub async fn close(&self, handle: HandleId, owner: u64) -> Result<()> {
        self.close_by(None, handle, owner).await
    }

    /// Like [`Self::close`], for a `thread` that waits for the answer. If it [means](crate::open::duplicates) the close, no release is needed.
    pub(crate) async fn close_by(&self, thread: Option<u32>, handle: HandleId, owner: u64) -> Result<()> {
        let handle = self.0.handles.get(handle)?;
        // Samba's children close all that they have inherited, which says nothing of the client.
        if handle.of_samba().zip(thread).is_none_or(|((client, _), thread)| client.has_thread(thread)) {
            self.close_document(&handle);
        }
        handle.closed_since_lock.store(true, Ordering::Relaxed);
        thread.into_iter().for_each(|thread| handle.file.note_other_call(thread));
        let saved = self.save_writes_of(&handle, thread).await;
        let locked = handle.file.lock_owners.lock().remove(&(Family::Posix, owner)).is_some();
        if locked {
            let saved = saved.and(self.hand_over_database(&handle.file).await);
            saved.and(self.save_and_unlock(&handle, Family::Posix, owner, 0..=u64::MAX).await)
        } else {
            saved
        }
    }

    /// The last descriptor and mapping of the handle are gone. Pages of a mapping may have been
    /// written since the last close, so this saves too, though no program hears the result.
    pub async fn release(&self, handle: HandleId) -> Result<()> {
        let handle = self.0.handles.remove(handle)?;
        let file = &handle.file;
        if handle.has_written.load(Ordering::Relaxed) {
            self.0.writers.lock().closed(file.ino, self.0.site.stopwatch());
        }
        let _releasing = file.releasing.read().await;
        let refusal =
            if handle.may_have_written() { file.state.lock().await.refusal_of(handle.id) } else { None };
        let saved =
            if let Some(error) = refusal { Err(error) } else { self.save_writes_of(&handle, None).await };
        if let Err(error) = saved {
            tracing::warn!(
                ino = file.ino.0,
                "a file was closed, and its last writes could not be saved: {error}"
            );
        }
        // Writes that are still staged must be thrown away before their claim goes.
        let _claim = handle.claim.lock().take().filter(|_| saved.is_err());
        self.close_document(&handle);
        self.let_go_of_name(&handle).await;
        if handle.may_have_written() {
            let turn = file.turn.lock().await;
            if !self.let_go_with_database(&handle, &turn).await {
                self.let_go(&handle, &turn).await;
            }
            file.state.lock().await.refused_close.take_if(|(refused, _)| *refused == handle.id);
        }
        self.unlock_all(&handle).await;
        handle.pages_were_dropped(&mut *file.state.lock().await);
        self.end_overwrite(file).await;
        saved
    }

    /// Already at the close, since the client may open the name again before the release arrives.
    fn close_document(&self, handle: &Handle) {
        handle.of_samba().inspect(|(client, _)| self.0.documents.lock().closed(*client, handle.id));
    }

    /// A reader's close neither saves nor waits for a save.
    async fn save_writes_of(&self, handle: &Handle, closer: Option<u32>) -> Result<()> {
        if !handle.may_have_written() {
            return Ok(());
        }
        let turn = self.turn_to_save(&handle.file).await;
        let mut state = handle.file.state.lock().await;
        let is_whole = if handle.has_part_in(&state) { state.check_whole(Occasion::Close) } else { Ok(()) };
        if let Some(error) = state.abandoned.get(&handle.id).copied().or(is_whole.err()) {
            if state.progress.has_changed(handle.id) {
                state.note_refused_close(handle.id, error);
            }
            return Err(error);
        }
        // A shell begins `command > file` by emptying the file, duplicating the descriptor and closing the first.
        let is_output_to_come =
            state.is_emptied() && self.is_still_open_in_opener(handle).await != Some(false);
        let is_meant = self.means_close(handle, &mut state, closer).await;
        if state.unsaved.as_ref().is_some_and(|unsaved| handle.may_have_staged(unsaved)) {
            state.progress.note_close(Instant::now());
            drop(state);
            let occasion = if is_output_to_come { Occasion::Unasked } else { Occasion::Close };
            if let Err(error) = self.save(&handle.file, &turn, occasion).await {
                handle.file.state.lock().await.note_refused_close(handle.id, error);
                return Err(error);
            }
        } else if state.holders.contains(&handle.id)
            && (state.progress.told.is_unasked || is_meant && state.progress.told.fate == Fate::SetAside)
            && state.database.is_none()
            && !is_output_to_come
        {
            // The bytes are durable already, but only now are they a save.
            state.progress.closed_at = Some(Instant::now());
            drop(state);
            self.show_instead(&handle.file, &turn, None, true).await?;
        } else {
            drop(state);
        }
        if is_meant {
            handle.file.state.lock().await.progress.note_meant_close(handle.id, Instant::now());
        }
        Ok(())
    }

    /// The kernel does not say whether a close is the last, and `/proc` does not tell every node.
    pub(crate) async fn is_still_open_in_opener(&self, handle: &Handle) -> Option<bool> {
        let Some(&device) = self.0.device.get() else { return Some(false) };
        let (shared, pid, inode) = (self.0.clone(), handle.process?.pid(), handle.file.ino.0);
        let look =
            hawser_site::blocking(move || shared.inquire(Inquiry::FamilyHasOpen { pid, device, inode }));
        tokio::time::timeout(DESCRIPTORS_KNOWN_WITHIN, look).await.ok()?
    }
}

impl Handle {
    pub fn opened(&self, state: &State, unchanged: bool) -> Opened {
        let (metadata, bypasses_cache) = (state.metadata(self.file.ino), self.bypasses_cache);
        Opened { handle: self.id, metadata, unchanged, bypasses_cache }
    }

    pub fn opener(&self) -> Program {
        Program::of(self.uid, self.process)
    }

    pub fn editor(&self) -> Option<Editor> {
        Editor::new(self.process, self.uid)
    }

    fn writer(&self) -> Program {
        *self.writer.lock()
    }

    pub fn may_write(&self) -> bool {
        self.access.write
    }

    /// Samba maps no file of its clients.
    pub fn could_be_mapped(&self) -> bool {
        self.access.read && self.access.write && self.of_samba().is_none()
    }

    pub fn of_samba(&self) -> Option<(Process, Address)> {
        self.document.filter(|(process, _)| process.is_samba())
    }

    /// The kernel writes a mapping back through any handle that could have made it.
    pub fn may_have_staged(&self, unsaved: &Unsaved) -> bool {
        unsaved.writers.contains_key(&self.id) || unsaved.is_mapped && self.access.read && self.access.write
    }

    /// Whether any of the changes since the file was last whole may be its own.
    pub fn has_part_in(&self, state: &State) -> bool {
        state.progress.has_changed(self.id)
            || state.unsaved.as_ref().is_some_and(|it| self.may_have_staged(it))
    }

    pub fn can_read(&self) -> bool {
        self.access.read
    }

    pub fn may_have_written(&self) -> bool {
        self.access.write || self.access.truncate
    }

    /// It has taken a lock, so its program does not go by what it read before.
    pub fn reads_afresh(&self, state: &State) {
        self.discards.store(state.discards, Ordering::Relaxed);
    }

    /// The handle was opened by no system call, so the kernel dropped no pages for it.
    pub fn is_not_the_kernels(&self) {
        self.dropping_pages.store(0, Ordering::Relaxed);
    }

    /// The handle's open, and any lock that it took, have returned to their caller.
    pub fn pages_were_dropped(&self, state: &mut State) {
        let dropped_after = &mut state.pages.dropped_after;
        *dropped_after = self.dropping_pages.load(Ordering::Relaxed).max(*dropped_after);
    }
}
