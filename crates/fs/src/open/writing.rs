//! Writing to an open file. Every change is staged on this node, in the file's turn, until a save takes it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use hawser_file_state::{Event, SAVE_AFTER, Write};

use crate::callers::process::Process;
use crate::crew::leave_request_thread;
use crate::error::Cause;
use crate::file_system::now;
use crate::locks::lost::Program;
use crate::open::file::{State, Unsaved};
use crate::open::handles::Handle;
use crate::open::page_copies::TwinsOf;
use crate::open::stage::Stage;
use crate::{Caller, Edit, Errno, FileSystem, HandleId, Result};

/// The largest file: 8 TiB.
pub(crate) const MAX_FILE_BYTES: u64 = 1 << 43;

/// Where a write comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    /// `drop_set_id` is as in [`crate::Access`].
    Call { drop_set_id: bool },
    /// The kernel is writing a page back. No program hears of a refusal, and all that share the page would lose it.
    Mapping,
}

impl Edit {
    /// Whether it changes or cuts any of a file's first `size` bytes.
    pub(crate) fn overwrites(&self, size: u64) -> bool {
        self.range(size).start < size
    }

    /// As the state machine knows it, if the file has `size` bytes.
    fn as_write(&self, size: u64) -> Write {
        match *self {
            Self::Append(ref data) => Write::Append(data.len() as u64),
            Self::Truncate(to) => Write::Truncate(to),
            Self::Grow(to) => Write::Grow(to),
            Self::Write { .. } | Self::Zero(_) => Write::At(self.range(size)),
        }
    }
}

impl State {
    /// `edit` has failed, which may leave the file short of what its program means it to have.
    pub fn note_refusal(&mut self, handle: HandleId, edit: &Edit, error: Errno) {
        if !self.is_built_on() {
            self.note(Event::Refuse(handle, edit.as_write(self.size()), error.raw_os_error()));
        }
    }
}

impl FileSystem {
    /// Says who makes the next edit through `handle`. The kernel lets a file have one at a time.
    pub fn write_as(&self, caller: Caller, handle: HandleId) {
        if let Ok(handle) = self.0.handles.get(handle) {
            let id = self.0.threads.process_of(caller.thread).map_or(0, Process::pid);
            *handle.writer.lock() = Program { uid: caller.uid, id };
        }
    }

    /// Stages a change to the file's bytes. `drop_set_id` is as in [`crate::Access`].
    pub async fn edit(&self, handle: HandleId, edit: Edit, drop_set_id: bool) -> Result<()> {
        let handle = self.0.handles.get(handle)?;
        match &handle.samba {
            Some(samba) => Box::pin(self.edit_for_samba(&handle, samba, edit, drop_set_id)).await,
            None => self.edit_as_it_is(&handle, edit, drop_set_id).await,
        }
    }

    /// Like [`Self::edit`], whatever the program takes the file to have.
    pub(crate) async fn edit_as_it_is(&self, handle: &Handle, edit: Edit, drop_set_id: bool) -> Result<()> {
        self.write(handle, edit, Source::Call { drop_set_id }, &[]).await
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
        if let Err(error) = written {
            let mut state = handle.file.state.lock().await;
            if matches!(edit, Edit::Write { .. } | Edit::Append(_)) {
                state.note_refusal(handle.id, &edit, error);
            }
            // The kernel puts a write in its cache before it asks, and leaves it there when refused.
            state.pages.outdate();
            drop(state);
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
        self.drop_privileges(handle.writer(), file, source == Source::Call { drop_set_id: true }).await?;
        let (edit, landing) = self.land(handle, edit, &turn).await?;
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
        self.check_write_by_connection(handle, &state.item)?;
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
        self.admit_edit(handle, &mut state, &edit).await?;
        if state.unsaved.as_ref().is_some_and(|unsaved| !unsaved.stage.takes(&edit)) {
            drop(state);
            self.empty_stage(file, &turn).await?;
            state = file.state.lock().await;
        }
        let may_block = match &state.unsaved {
            Some(unsaved) => unsaved.stage.may_block(&edit),
            None => Stage::new(&self.0.staging, &edit).may_block(&edit),
        };
        if may_block {
            leave_request_thread().await;
        }
        let grant = match source {
            Source::Mapping => self.room_for_page(&state, &edit),
            Source::Call { .. } => {
                drop(state);
                let grant = self.room_for(handle, &edit, &turn).await?;
                state = file.state.lock().await;
                Some(grant)
            }
        };
        if edit.overwrites(state.base().size) {
            self.announce_overwrite(file.ino, &mut state, handle.author()).await;
        }
        let is_late = self.store_covers_later_save(&state, &edit, was).await;
        let mut staged = self.stage_from(source, handle, &mut state, &edit);
        state.unsaved.iter_mut().for_each(|unsaved| unsaved.overwritten.is_known_to_cover |= is_late);
        let mut room = self.0.site.search_for_room(Some(handle.author()), 0);
        while staged == Err(Errno::NOSPC) {
            drop(state);
            if !room.find().await {
                return staged;
            }
            state = file.state.lock().await;
            staged = self.stage_from(source, handle, &mut state, &edit);
        }
        staged?;
        landing.note(handle, &mut state, &edit);
        state.unsaved.iter_mut().for_each(|unsaved| unsaved.is_overdrawn |= grant.is_none());
        state.add_room(grant);
        Ok(())
    }

    /// The caller has the file's turn.
    pub(crate) fn stage(&self, handle: &Handle, state: &mut State, edit: &Edit) -> Result<()> {
        match &mut state.index {
            Some(index) => index.apply(edit),
            None => self.stage_from(Source::Call { drop_set_id: false }, handle, state, edit),
        }
    }

    fn stage_from(&self, source: Source, handle: &Handle, state: &mut State, edit: &Edit) -> Result<()> {
        let refills = state.unsaved.is_none()
            && source != Source::Mapping
            && matches!(edit, Edit::Write { offset: 0, .. })
            && handle.has_just_emptied.load(Ordering::Relaxed);
        let mut truncated = (refills || matches!(edit, Edit::Truncate(_))).then(|| {
            let rows = self.0.site.view();
            state.observe(&self.0.site, &rows);
            state.as_truncated(&rows)
        });
        let (now, size) = (now(), state.size());
        let (changed, base) = (edit.range(state.size()), state.base());
        // A store may have been made long before its page is written back.
        let may_precede_removal = state.unsaved.as_ref().is_some_and(|it| it.may_precede_removal)
            || source == Source::Mapping
            || matches!(edit, Edit::Write { .. } | Edit::Append(_))
                && !changed.is_empty()
                && handle.file.is_linked(&self.0.site, state);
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
        (unsaved.mtime, unsaved.ctime, unsaved.uid) = (now, now, handle.author());
        let appends = matches!(edit, Edit::Append(_));
        if !appends {
            unsaved.basis = unsaved.basis.or(handle.basis.lock().take());
        }
        // An append to an empty file writes all of it.
        if !appends || changed.start == 0 {
            handle.knows_content.store(true, Ordering::Relaxed);
        }
        let empties = matches!(edit, Edit::Truncate(0));
        handle.has_just_emptied.store(empties, Ordering::Relaxed);
        unsaved.is_makers |= handle.has_just_made.swap(false, Ordering::Relaxed) && base.size == 0;
        unsaved.refilled = truncated.take_if(|_| refills).or(unsaved.refilled);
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
        unsaved.overwrites |= edit.overwrites(base.size);
        unsaved.by_real_name |= handle.by_real_name;
        unsaved.is_mapped |= source == Source::Mapping;
        unsaved.may_precede_removal = may_precede_removal;
        unsaved.programs.insert(handle.writer());
        if source == Source::Mapping {
            unsaved.programs.extend(self.mappers_of(&handle.file).iter().map(|mapper| mapper.opener()));
        }
        if !handle.has_written.swap(true, Ordering::Relaxed) {
            self.0.writers.lock().began(handle.file.ino);
        }
        // A process that only appends has not seen what is before its own lines.
        let blind = !handle.knows_content.load(Ordering::Relaxed) && !handle.access.truncate;
        unsaved.writers.insert(handle.id, handle.editor().filter(|_| !blind));
        let write =
            if source == Source::Mapping { Write::Page(changed.clone()) } else { edit.as_write(size) };
        state.note(Event::Write(handle.id, write, size));
        state.unshared_since.get_or_insert_with(Instant::now);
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
        let _resizing = file.resizing.write().await;
        let size = self.metadata(file.ino).await?.size;
        if range.end > MAX_FILE_BYTES {
            return Err(Errno::FBIG);
        }
        if !zero
            && range.end > size
            && let Err(error) =
                self.0.site.admit(caller.uid, range.end - size.max(range.start)).await.map_err(Cause::errno)
        {
            file.state.lock().await.note_refusal(id, &Edit::Grow(range.end), error);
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
}
