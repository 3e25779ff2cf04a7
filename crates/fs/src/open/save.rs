//! Turns a file's unsaved writes into a version that is durable on a majority of the site's nodes.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use hawser_content::{Purpose, Saved, Store};
use hawser_file_state::{Action, Event};
use hawser_model::{Body, Content};
use hawser_site::{BytesError, Cargo, Family, Lock, Mode};
use hawser_tree::{Call, CallError, Companion, Ino, Item, Manner, Overwrites, Save, Writing};

use crate::crew::leave_request_thread;
use crate::editors::{Address, Tie};
use crate::error::Cause;
use crate::open::file::{OpenFile, State, Turn, Unsaved};
use crate::open::held_save::HeldSave;
use crate::open::own_side::OwnSide;
use crate::open::room::LOOK_AGAIN_AFTER;
use crate::open::stage::Stage;
use crate::open::truncation::Spared;
use crate::{Errno, FileSystem, Metadata, Result};

/// The right of way costs two rounds of the site log, which a chance collision is not worth.
const TRIES_WITHOUT_RIGHT_OF_WAY: usize = 2;

/// A neighbour keeps bytes that nothing names only until it restarts, or for two minutes. A save that
/// was held up for longer than this makes sure of them again, now that they have a name.
const SURELY_KEPT_FOR: Duration = Duration::from_secs(1);

/// Storing this much takes less time than handing it to another thread and back.
const BUILT_IN_PLACE_BYTES: u64 = 32 << 10;

/// The state machine's [`Action::Save`].
#[derive(Clone, Copy)]
pub(crate) struct Occasion {
    pub writing: Writing,
    pub finishes: bool,
    /// The stage cannot take the next write.
    pub is_stage_full: bool,
}

#[derive(PartialEq, Eq)]
enum Attempt {
    Done,
    /// Another node saved first, so the stage must be applied to what it saved.
    Overtaken,
}

enum Unbuilt {
    /// No node of the site has the version that the stage was to be applied to.
    BaseIsGone,
    Failed(Errno),
}

impl FileSystem {
    /// It [waits for room](crate::open::room). If it fails, the writes stay staged [for now](crate::open::refusals).
    /// If it succeeds, it has told the state machine.
    pub(super) async fn save(&self, file: &OpenFile, turn: &Turn<'_>, occasion: Occasion) -> Result<()> {
        let journal = self.journal_to_save_first(&*file.state.lock().await);
        if let Some(journal) = journal {
            Box::pin(self.save_if_written(&journal, &journal.turn.lock().await)).await?;
        }
        self.save_despite_full_disks(file, turn, occasion).await
    }

    /// The grant may be gone: with a node that has died, or on a large disk that another program has filled at a stroke.
    async fn save_despite_full_disks(
        &self,
        file: &OpenFile,
        turn: &Turn<'_>,
        occasion: Occasion,
    ) -> Result<()> {
        self.cover_overdraft(file, !occasion.writing.is_unasked).await?;
        let mut has_waited = false;
        loop {
            let saved = self.save_despite_other_nodes(file, occasion).await;
            // One that only empties a file was promised nothing.
            let has_bytes = |unsaved: &Unsaved| unsaved.stage.size(0) > 0;
            if saved != Err(Errno::NOSPC) || !file.state.lock().await.unsaved.as_ref().is_some_and(has_bytes)
            {
                return saved;
            }
            if !std::mem::replace(&mut has_waited, true) {
                tracing::warn!(ino = file.ino.0, "a save is waiting for room on the disks");
                self.hold_for_unsaved(file, turn).await?;
            }
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
            self.discard_unlocked_writes(file, turn).await;
            let state = file.state.lock().await;
            if state.unsaved.is_none() {
                return Err(state.discarded_for);
            }
        }
    }

    async fn save_despite_other_nodes(&self, file: &OpenFile, occasion: Occasion) -> Result<()> {
        let keeps_right_of_way = file.keeps_right_of_way.load(Ordering::Relaxed);
        if !keeps_right_of_way {
            for _ in 0..TRIES_WITHOUT_RIGHT_OF_WAY {
                if self.try_save(file, occasion, false).await? == Attempt::Done {
                    return Ok(());
                }
            }
            // Other nodes now queue behind this one, so only the saves that they have begun can overtake it.
            self.0.site.lock(right_of_way(file.ino)).await;
        }
        let mut attempt = Ok(Attempt::Overtaken);
        while attempt == Ok(Attempt::Overtaken) {
            attempt = self.try_save(file, occasion, true).await;
        }
        if !keeps_right_of_way {
            self.give_way(file).await;
        }
        attempt.map(drop)
    }

    pub(crate) async fn give_way(&self, file: &OpenFile) {
        self.0.site.unlock(file.ino, Family::RightOfWay, 0, 0..=0).await;
    }

    async fn try_save(&self, file: &OpenFile, occasion: Occasion, has_right_of_way: bool) -> Result<Attempt> {
        let site = &self.0.site;
        let mut state = file.state.lock().await;
        let is_unlinked = async || file.is_unlinked(site, &*file.state.lock().await);
        if file.is_unlinked(site, &state) && !occasion.is_stage_full {
            state.note(Event::Skipped);
            return Ok(Attempt::Done);
        }
        let rows = site.view();
        state.observe(site, &rows);
        // Only now, so that nothing is built on what another node has saved with the right of way, and may be adding to.
        if !has_right_of_way && !site.seems_free(&right_of_way(file.ino)) {
            return Ok(Attempt::Overtaken);
        }
        let size = state.size();
        let mut spared = state.order_truncation(&rows);
        drop(rows);
        self.place_staged_lines(&mut state).await;
        if self.covers_later_save(&state).await? {
            spared = Spared::Copy;
            state.keep_makers_file_apart(&site.view());
        }
        let has_gained = matches!(spared, Spared::Tail(_)) || state.size() != size;
        let is_whole = !occasion.is_stage_full && spared == Spared::Nothing;
        let own_side =
            if is_whole && !file.outlives_removal(site, &state) { self.own_side(&state) } else { None };
        // A save that no program has asked for does not pass the name from one side to another.
        let own_side = own_side.filter(|own| !occasion.writing.is_unasked || own.has_name());
        let Some(unsaved) = &mut state.unsaved else { return Err(state.discarded_for) };
        if unsaved.stage.is_storing() {
            leave_request_thread().await;
        }
        Arc::get_mut(&mut unsaved.stage).into_iter().for_each(Stage::settle);
        let (stage, uid) = (unsaved.stage.clone(), unsaved.uid);
        // Emptying a file frees room, and any other save has asked for some, but this one only adds to the log.
        if stage.size(0) == 0 && state.base().size == 0 {
            site.admit_change(uid, state.item.attrs.xattr_bytes()).map_err(Cause::errno)?;
        }
        let attrs_bytes = state.item.attrs.xattr_bytes();
        site.admit_rewrite(uid, attrs_bytes, attrs_bytes).await.map_err(Cause::errno)?;
        let (built_on, mode) = (state.base(), state.item.attrs.mode);
        let (base, tail) = match spared {
            Spared::Tail(from) => (built_on, from),
            _ if stage.replaces_all() => (Content::EMPTY, 0),
            _ => (built_on, built_on.size),
        };
        let _base_pin = site.content().pin(base);
        drop(state);

        let appended_at = stage.only_appends().then_some(base.size);
        let built = match self.build(uid, base, tail, stage).await {
            Err(Unbuilt::BaseIsGone) => {
                let has_moved_on = file.state.lock().await.has_moved_on(site, base).await;
                if has_moved_on || is_unlinked().await && !occasion.is_stage_full {
                    return Ok(Attempt::Overtaken);
                }
                site.content().note_loss(base.into());
                return Err(BytesError::Lost.errno());
            }
            Err(Unbuilt::Failed(errno)) => return Err(errno),
            Ok(built) => built,
        };
        let written = built.as_ref().map_or(Content::EMPTY, |built| built.content);
        let extended = match &own_side {
            Some(own) => self.extend_own_side(own, base, written).await,
            None => None,
        };
        let own_side = own_side.filter(|_| extended.is_some());
        let content = extended.as_ref().map_or(written, |extended| extended.content);
        let securing_since = Instant::now();
        let cargo = site.cargo(content);
        let apart = extended.as_ref().or(built.as_ref()).filter(|_| cargo.is_none());
        if let Some(built) = apart
            && !is_unlinked().await
        {
            self.secure_save(uid, built).await.map_err(Cause::errno)?;
        }

        self.check_not_started(file.ino, mode).await?;

        // Held until the answer is in: a reader must not find the new base with the old stage on top.
        let mut state = file.state.lock().await;
        if built_on != state.base() {
            return Ok(Attempt::Overtaken);
        }
        let saved = match file.is_unlinked(site, &state) {
            true => Err(CallError::Unlinked),
            false => self
                .submit(
                    file,
                    &mut state,
                    (content, cargo.unwrap_or_default()),
                    spared,
                    occasion,
                    own_side.as_ref(),
                )
                .await
                .inspect_err(|lock_is_lost| self.keep_writes_as_copy(file, &mut state, *lock_is_lost))?,
        };
        let item = match saved {
            Ok(item) => item,
            Err(CallError::Changed) => return Ok(Attempt::Overtaken),
            Err(CallError::Unlinked) => {
                file.mark_unlinked(state.item.ino);
                if file.outlives_removal(site, &state) {
                    return Ok(Attempt::Overtaken);
                }
                None
            }
            Err(error) => return Err(error.errno()),
        };
        // If the site does not show the result, only the handles have it.
        let Metadata { mtime, ctime, .. } = self.as_seen_here(state.metadata(file.ino));
        let item = item.unwrap_or_else(|| Item { body: Body::File(content), mtime, ..state.item.clone() });
        file.maker.lock().take_if(|_| !occasion.writing.fate.is_half());
        file.is_out_of_touch.store(false, Ordering::Relaxed);
        self.0.append_runs.lock().note(&item, appended_at);
        if own_side.is_some() {
            state.saved_elsewhere(site, written);
        } else {
            // The file changes for this node too if it gains another's bytes.
            if !has_gained {
                self.0.change_times.lock().note_save(file.ino, item.ctime, ctime);
            }
            self.finish_save(file, &mut state, item, occasion);
        }
        drop(state);
        if let Some(built) = apart
            && securing_since.elapsed() > SURELY_KEPT_FOR
            && !is_unlinked().await
        {
            // The save has taken effect, so it is too late to refuse it.
            while let Err(error) = self.secure_save(uid, built).await {
                if error != BytesError::Full {
                    return Err(error.errno());
                }
                tokio::time::sleep(SURELY_KEPT_FOR).await;
            }
        }
        Ok(Attempt::Done)
    }

    async fn secure_save(&self, uid: u32, saved: &Saved) -> Result<(), BytesError> {
        match self.0.site.secure_for(uid, saved).await {
            Err(BytesError::Full) if self.purpose_of_saves() == Purpose::Last => {
                self.0.site.secure_all(&[saved.content], Purpose::Last).await
            }
            secured => secured,
        }
    }

    /// The content that `stage` makes of `base`, in this node's store. An empty file takes no room
    /// there, so that a file can be emptied on a full disk.
    async fn build(
        &self,
        uid: u32,
        base: Content,
        tail: u64,
        stage: Arc<Stage>,
    ) -> Result<Option<Saved>, Unbuilt> {
        let site = &self.0.site;
        if stage.size(base.size) == 0 && tail == base.size {
            return Ok(None);
        }
        let attempt = || async {
            let purpose = self.purpose_of_saves();
            if base == Content::EMPTY && stage.size(0) <= BUILT_IN_PLACE_BYTES {
                return stage.build(base, tail, purpose);
            }
            let stage = stage.clone();
            hawser_site::blocking(move || stage.build(base, tail, purpose)).await
        };
        let mut built = attempt().await;
        if let Err(hawser_content::Error::Missing(_) | hawser_content::Error::Damaged(_)) = built {
            site.hold_for_program(base).await.map_err(|error| match error {
                BytesError::Lost => Unbuilt::BaseIsGone,
                BytesError::Full => Unbuilt::Failed(error.errno()),
            })?;
            built = attempt().await;
        }
        let mut room = site.search_for_room(Some(uid), stage.room_needed());
        while matches!(built, Err(hawser_content::Error::Full)) && room.find().await {
            built = attempt().await;
        }
        built.map(Some).map_err(|error| Unbuilt::Failed(error.errno()))
    }

    /// The outer error says that the writes were made under a lock that is lost.
    async fn submit(
        &self,
        file: &OpenFile,
        state: &mut State,
        (content, cargo): (Content, Cargo),
        spared: Spared,
        occasion: Occasion,
        own_side: Option<&OwnSide>,
    ) -> Result<Result<Option<Item>, CallError>> {
        let role = self.role_of(&state.item);
        let is_unasked = match role.companion {
            Some(kind) => kind != Companion::Wal || content.size == 0,
            None => occasion.writing.is_unasked,
        };
        let writing = state.writing_as(role, Writing { is_unasked, ..occasion.writing });
        let doubted = self.doubted_basis(state).await;
        state.unsaved.iter_mut().for_each(|unsaved| unsaved.basis = doubted.or(unsaved.basis));
        let unsaved = state.unsaved.as_ref().expect("only the holder of the turn takes it");
        let Item { ino, seen, .. } = state.item;
        let began_afresh = unsaved.writers.keys().any(|writer| state.progress.began_afresh(*writer));
        let can_read = |writer: &_| self.0.handles.get(*writer).is_ok_and(|handle| handle.can_read());
        let manner = match spared {
            Spared::Tail(_) => Manner::Patch,
            _ if unsaved.stage.replaces_all() => Manner::Rewrite,
            _ if unsaved.stage.only_appends() => Manner::Append,
            _ if began_afresh => Manner::Rewrite,
            _ if unsaved.writers.keys().any(can_read) => Manner::Update,
            _ => Manner::Patch,
        };
        let overwrites = match unsaved.overwrites {
            true if manner == Manner::Rewrite && unsaved.stage.replaces_all() && state.database.is_none() => {
                Overwrites::All
            }
            true => Overwrites::Part,
            false => Overwrites::Nothing,
        };
        let writers = || unsaved.writers.keys().filter_map(|writer| self.0.handles.get(*writer).ok());
        let blind = writers().find(|handle| handle.saves_blindly());
        let outlives_removal = file.outlives_removal(&self.0.site, state);
        let save = Save {
            ino,
            content,
            mtime: unsaved.mtime,
            // Also if the inode is not shown: another node's save may have brought it back since.
            built_on: Some(state.base()),
            manner,
            overwrites,
            keeps_present: spared == Spared::Copy || outlives_removal,
            basis: unsaved.basis.or(Some(seen.into())),
            refills: writers().find_map(|handle| handle.read_before).filter(|_| state.base().size == 0),
            is_blind: blind.is_some() || writers().count() < unsaved.writers.len(),
            held_by: (!occasion.finishes).then(|| self.0.site.node()),
            reclaim: unsaved.by_real_name && !state.has_lost_no_name,
            last_shown: Some(state.last_shown()),
            writing,
            public: None,
            claim: role.claims && content.size > 0,
            in_place_of: None,
            synced_by: occasion.finishes.then(|| self.0.site.node()),
        };
        let save = if let Some(own) = own_side { own.redirect(save) } else { save };
        let call = Call::Save(save.clone());
        let is_stopped = || self.has_unlocked_writes(state);
        let saved = match own_side.is_none() && self.are_writers_shut_out(file, state) && !is_stopped() {
            true => Err(CallError::Forgotten),
            false => self.call_unless(is_stopped, unsaved.uid, call, cargo.clone()).await?,
        };
        let saved = match saved {
            Err(CallError::Forgotten) => self.recover(unsaved.uid, &state.item, save, cargo).await,
            result => result,
        };
        if let Ok(item) = &saved {
            state.has_lost_no_name |= outlives_removal && item.as_ref().is_some_and(|item| item.is_copy);
        }
        Ok(saved)
    }

    /// What `unsaved` makes of `base`, durable on a majority, though it is no version of any file.
    pub(super) async fn build_apart(&self, unsaved: &Unsaved, base: Content) -> Result<Saved> {
        let base = if unsaved.stage.replaces_all() { Content::EMPTY } else { base };
        let built = match self.build(unsaved.uid, base, base.size, unsaved.stage.clone()).await {
            Ok(built) => built.ok_or(Errno::INVAL)?,
            Err(Unbuilt::BaseIsGone) => return Err(BytesError::Lost.errno()),
            Err(Unbuilt::Failed(errno)) => return Err(errno),
        };
        self.secure_save(unsaved.uid, &built).await.map_err(Cause::errno)?;
        Ok(built)
    }

    /// Makes new content in this node's store, out of `sources` that may have to be fetched from another.
    pub(crate) async fn build_on<T: Send + 'static>(
        &self,
        sources: &[Content],
        build: impl FnOnce(&Store) -> hawser_content::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (site, store) = (&self.0.site, self.0.site.content().clone());
        for source in sources.iter().filter(|source| !store.holds(**source).unwrap_or(false)) {
            site.hold_for_program(*source).await.map_err(Cause::errno)?;
        }
        hawser_site::blocking(move || build(&store)).await.map_err(Cause::errno)
    }

    fn finish_save(&self, file: &OpenFile, state: &mut State, item: Item, occasion: Occasion) {
        let (site, seen, number) = (&self.0.site, item.seen, state.item.ino);
        let (was_empty, body) = (state.base().size == 0, item.body.clone());
        let unchanged = self.teaches_nothing(state, &item).then_some(state.item.seen);
        let Unsaved { writers, by_real_name, uid, basis, .. } =
            state.saved_as(site, item).expect("only the holder of the turn takes it");
        state.saver = Some(uid);
        for writer in writers.keys().filter(|_| unchanged.is_some()).flat_map(|id| self.0.handles.get(*id)) {
            let mut own = writer.basis.lock();
            *own = own.or(basis);
            if own.is_some() || writer.is_blind.load(Ordering::Relaxed) {
                drop(own);
                writer.may_read_afresh(state.base().size);
            }
        }
        for editor in writers.values().flatten() {
            self.0.editors.lock().rereadings.note_saved(editor.process(), state.base());
        }
        for editor in writers.values().flatten().filter(|_| was_empty && state.base().size > 0) {
            self.0.editors.lock().gave_first_bytes(*editor, state.item.ino);
        }
        // The site had dropped it with this node, and a rename will find it under its new number.
        if state.item.ino != number {
            self.0.files.note_number(file.ino, state.item.ino);
            self.0.writers.lock().closed(state.item.ino, site.stopwatch());
        }
        state.note(Event::Done(Action::Save { writing: occasion.writing, finishes: occasion.finishes }));
        let rows = site.view();
        let view = rows.tree();
        // Another site may have taken the name back already.
        state.by_real_name = by_real_name && !state.has_lost_no_name;
        let at = if state.by_real_name {
            view.locate_original(state.item.ino)
        } else {
            view.locate(state.item.ino)
        };
        if let Some(at) = at {
            let name = Address::new(&rows, &at);
            let mut editors = Vec::from_iter(writers.into_values().flatten());
            editors.retain(|it| {
                unchanged.is_none_or(|was| self.0.editors.lock().saves_knowingly(*it, name, was))
            });
            editors.iter().for_each(|editor| self.0.editors.lock().saw(Some(*editor), name, seen, Tie::Used));
            state.held_save = (!occasion.finishes).then_some(HeldSave { editors, name, seen, body });
        }
    }
}

/// The lock that keeps other nodes from beginning a save of `file`.
pub(crate) fn right_of_way(file: Ino) -> Lock {
    let (family, mode) = (Family::RightOfWay, Mode::Exclusive);
    Lock { file, place: None, family, owner: 0, pid: 0, uid: 0, range: 0..=0, mode }
}
