//! Turns a file's unsaved writes into a version that is durable on a majority of the site's nodes.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use hawser_content::{Purpose, Saved, Store};
use hawser_model::{Body, Content};
use hawser_site::{BytesError, Cargo, Family, Lock, Mode};
use hawser_tree::{
    Call, CallError, Companion, Fate, Ino, Item, LastShown, Manner, Overwrites, Save, Writing,
};
use tokio::sync::MutexGuard;

use crate::editors::{Address, Tie};
use crate::error::Cause;
use crate::open::file::{OpenFile, State, Unsaved};
use crate::open::handles::Handle;
use crate::open::held_save::HeldSave;
use crate::open::own_side::OwnSide;
use crate::open::progress::Change;
use crate::open::room::LOOK_AGAIN_AFTER;
use crate::open::stage::Stage;
use crate::open::truncation::Spared;
use crate::sqlite::Role;
use crate::{Errno, FileSystem, Metadata, Result, UNFINISHED_XATTR};

/// The right of way costs two rounds of the site log, which a chance collision is not worth.
const TRIES_WITHOUT_RIGHT_OF_WAY: usize = 2;

/// A neighbour keeps bytes that nothing names only until it restarts, or for two minutes. A save that
/// was held up for longer than this makes sure of them again, now that they have a name.
const SURELY_KEPT_FOR: Duration = Duration::from_secs(1);

/// Storing this much takes less time than handing it to another thread and back.
const BUILT_IN_PLACE_BYTES: u64 = 32 << 10;

/// Why a file is being saved.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Occasion {
    /// `fsync`: the program says that this state is whole.
    Sync,
    /// A close or an unlock, after which the program may well write more.
    Close,
    /// The stage cannot take the next write.
    StageFull,
    /// No program has asked for it. With nothing unsaved, it only tells the site that the file is still open.
    Unasked,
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

/// Proof that the caller has [`OpenFile::turn`].
pub(crate) type Turn<'a> = MutexGuard<'a, ()>;

impl FileSystem {
    /// It [waits for room](crate::open::room). If it fails, the writes stay staged [for now](crate::open::refusals).
    pub(crate) async fn save(&self, file: &OpenFile, turn: &Turn<'_>, occasion: Occasion) -> Result<()> {
        if occasion == Occasion::Unasked && file.state.lock().await.unsaved.is_none() {
            return self.show_instead(file, turn, None, false).await;
        }
        self.release_finished_save(file, turn).await;
        let saved = match self.save_journal_of(file, turn).await {
            Ok(()) => self.save_despite_full_disks(file, turn, occasion).await,
            refused => refused,
        };
        if saved.is_err() {
            let State { unsaved, progress, .. } = &mut *file.state.lock().await;
            unsaved.iter().flat_map(|it| it.writers.keys()).for_each(|id| progress.set_half_way(*id, true));
        }
        saved
    }

    /// The grant may be gone: with a node that has died, or on a large disk that another program has filled at a stroke.
    async fn save_despite_full_disks(
        &self,
        file: &OpenFile,
        turn: &Turn<'_>,
        occasion: Occasion,
    ) -> Result<()> {
        self.cover_overdraft(file, occasion != Occasion::Unasked).await?;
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
        if file.is_unlinked(site, &state) && occasion != Occasion::StageFull {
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
        if self.covers_later_save(&state).await? {
            spared = Spared::Copy;
            state.keep_makers_file_apart(&site.view());
        }
        let has_gained = matches!(spared, Spared::Tail(_)) || state.size() != size;
        let is_whole = occasion != Occasion::StageFull && spared == Spared::Nothing;
        let own_side =
            if is_whole && !file.outlives_removal(site, &state) { self.own_side(&state) } else { None };
        // A save that no program has asked for does not pass the name from one side to another.
        let own_side = own_side.filter(|own| occasion != Occasion::Unasked || own.has_name());
        let Some(unsaved) = &mut state.unsaved else {
            if occasion == Occasion::Sync && !state.holders.is_empty() {
                state.holders.clear();
                state.progress.begin_again();
                let (uid, ino) = (state.item.attrs.uid, state.item.ino);
                drop(state);
                self.end_all_holds(uid, ino).await;
            }
            return Ok(Attempt::Done);
        };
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
                if has_moved_on || is_unlinked().await && occasion != Occasion::StageFull {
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
                .inspect_err(|lock_is_lost| self.discard_writes(file, &mut state, *lock_is_lost))?,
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
        *file.maker.lock() = None;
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
        let is_asked = match role.companion {
            Some(kind) => kind == Companion::Wal && content.size > 0,
            None => matches!(occasion, Occasion::Sync | Occasion::Close),
        };
        let writing = writing(state, role, is_asked);
        let doubted = self.doubted_basis(state).await;
        state.unsaved.iter_mut().for_each(|unsaved| unsaved.basis = doubted.or(unsaved.basis));
        let unsaved = state.unsaved.as_ref().expect("only the holder of the turn takes it");
        let Item { ino, seen, .. } = state.item;
        let (changes, has_other_access) = (state.unshown_changes.clone(), state.has_other_access);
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
        let blind = writers().find(|handle| handle.is_blind.load(Ordering::Relaxed));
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
            held_by: (occasion != Occasion::Sync).then(|| self.0.site.node()),
            reclaim: unsaved.by_real_name && !state.has_lost_no_name,
            last_shown: Some(Box::new(LastShown { changes, has_other_access, ..LastShown::of(&state.item) })),
            writing,
            public: None,
            claim: role.claims && content.size > 0,
            in_place_of: None,
            synced_by: (occasion == Occasion::Sync).then(|| self.0.site.node()),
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
            state.progress.told = writing;
            state.has_lost_no_name |= outlives_removal && item.as_ref().is_some_and(|item| item.is_copy);
        }
        Ok(saved)
    }

    /// Leaves the file as it is and held, and says what other sites are to see of it meanwhile, if that is
    /// to change, and whether any save of it is still to be waited for.
    pub(crate) async fn show_instead(
        &self,
        file: &OpenFile,
        _: &Turn<'_>,
        public: Option<Content>,
        is_asked: bool,
    ) -> Result<()> {
        let (site, mut state) = (&self.0.site, file.state.lock().await);
        state.observe(site, &site.view());
        if state.holders.is_empty() && public.is_some() {
            // A hold needs a release to end it. One that is under way waits for the turn.
            state.holders.extend(self.mappers_of(file).iter().map(|handle| handle.id));
        }
        if state.holders.is_empty() || !state.shown {
            return Ok(());
        }
        let (role, Item { ino, mtime, seen, .. }) = (self.role_of(&state.item), state.item.clone());
        let (writing, claim) = (writing(&mut state, role, is_asked), role.claims && public.is_some());
        let (built_on, held_by) = (Some(state.base()), Some(site.node()));
        let save = Save {
            built_on,
            manner: Manner::Append,
            basis: Some(seen.into()),
            held_by,
            writing,
            public,
            claim,
            ..Save::new(ino, state.base(), mtime)
        };
        // What is shown of a database comes from its log, which others may have recovered and removed since.
        let is_stopped = || site.lost_locks().iter().any(|lost| Some(lost.file) == state.database);
        let uid = state.saver.unwrap_or(state.item.attrs.uid);
        let call = self.call_unless(is_stopped, uid, Call::Save(save), Cargo::default());
        // If it fails, another node has saved or removed the file since, and has said what became of it.
        if call.await?.is_ok() {
            state.progress.told = writing;
        }
        state.observe(site, &site.view());
        Ok(())
    }

    pub(crate) async fn save_if_written(&self, file: &OpenFile, turn: &Turn<'_>) -> Result<()> {
        let is_unsaved = file.state.lock().await.unsaved.is_some();
        if is_unsaved { self.save(file, turn, Occasion::Unasked).await } else { Ok(()) }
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
        let Unsaved { writers, by_real_name, uid, .. } =
            state.saved_as(site, item).expect("only the holder of the turn takes it");
        state.saver = Some(uid);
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
        if occasion == Occasion::Sync {
            state.holders.clear();
            state.progress.begin_again();
        } else {
            state.progress.closed_at = (occasion == Occasion::Close).then(Instant::now);
            state.holders.retain(|holder| !writers.contains_key(holder));
            state.holders.extend(writers.keys());
        }
        let rows = site.view();
        let view = rows.tree();
        // Another site may have taken the name back already.
        let by_real_name = by_real_name && !state.has_lost_no_name;
        let at =
            if by_real_name { view.locate_original(state.item.ino) } else { view.locate(state.item.ino) };
        if let Some(at) = at {
            let name = Address::new(&rows, &at);
            let editors = Vec::from_iter(writers.into_values().flatten());
            editors.iter().for_each(|editor| self.0.editors.lock().saw(Some(*editor), name, seen, Tie::Used));
            state.held_save = (occasion != Occasion::Sync).then_some(HeldSave { editors, name, seen, body });
        }
    }

    /// Takes a released handle out of the file's affairs.
    pub(crate) async fn let_go(&self, handle: &Handle, turn: &Turn<'_>) {
        self.keep_commits_of_removed_log(&handle.file, turn).await;
        let is_shared_half = self.take_over_broken_rewrite(handle, turn).await;
        let mut state = handle.file.state.lock().await;
        let was_refused =
            state.refusal_of(handle.id).is_some() || state.check_whole(handle.id, Occasion::Close).is_err();
        self.leave_unsaved_writes(handle, &mut state);
        let has_failed = state.abandoned.remove(&handle.id).is_some() || was_refused;
        // What earlier closes saved of a file that it had emptied was only a beginning.
        let has_emptied =
            state.progress.began_afresh(handle.id) && state.progress.change() == Change::Rewritten;
        let is_broken_off = has_failed
            && (state.progress.told.fate == Fate::SetAside || has_emptied && state.database.is_none());
        self.stop_holding(handle, state, turn, is_broken_off || is_shared_half).await;
        self.forget_idle_database(&handle.file).await;
    }

    /// What `handle` has written is as finished as it will be.
    pub(crate) async fn stop_holding(
        &self,
        handle: &Handle,
        mut state: MutexGuard<'_, State>,
        _: &Turn<'_>,
        is_broken_off: bool,
    ) {
        if !is_broken_off && state.holders.contains(&handle.id) && state.database.is_none() {
            // An empty file that no close has saved is only the beginning of another descriptor's output.
            let is_whole = state.base().size > 0 || !state.progress.told.is_unasked;
            let is_stranger = |other| handle.strangers.lock().contains(&other);
            let wiped_out =
                if is_whole { state.progress.note_finished(handle.id, is_stranger) } else { Vec::new() };
            state.holders.retain(|holder| !wiped_out.contains(holder));
        }
        let ino = state.item.ino;
        let was_last = state.holders == [handle.id];
        let held_save = state.held_save.take_if(|_| was_last);
        state.progress.includes_save &= !was_last;
        state.holders.retain(|holder| *holder != handle.id);
        let is_finished = state.progress.forget(handle.id)
            && !is_broken_off
            && state.progress.change() < Change::Grown
            && state.item.attrs.xattrs.contains_key(UNFINISHED_XATTR);
        drop(state);
        if is_finished {
            self.mark_unfinished(handle.uid, &handle.file, false).await;
        }
        if was_last && is_broken_off {
            drop(self.0.site.call(handle.uid, Call::Break { ino, node: self.0.site.node() }).await);
        } else if was_last {
            self.end_hold(handle.uid, ino).await;
        }
        held_save.into_iter().for_each(|save| self.note_final_version(ino, save));
    }

    /// Ends this node's hold on what has been saved, though the file stays open.
    pub(crate) async fn let_other_sites_see(&self, file: &OpenFile, _: &Turn<'_>) {
        let mut state = file.state.lock().await;
        (state.progress.kept_since, state.progress.closed_at) = (None, None);
        state.progress.includes_save = false;
        let (uid, ino, holders) = (state.item.attrs.uid, state.item.ino, std::mem::take(&mut state.holders));
        drop(state);
        if !holders.is_empty() {
            self.end_all_holds(uid, ino).await;
        }
    }

    /// Like [`Self::let_other_sites_see`], when a program has as good as said that the file is whole.
    pub(crate) async fn call_whole(&self, file: &OpenFile, turn: &Turn<'_>) {
        file.state.lock().await.progress.begin_again();
        self.let_other_sites_see(file, turn).await;
    }

    /// Other programs here may hold a file under the numbers of equal ones that it has merged with.
    async fn end_all_holds(&self, uid: u32, ino: Ino) {
        let numbers = self.0.site.view().tree().numbers_of(ino);
        for ino in numbers.into_iter().filter(|other| *other != ino).chain([ino]) {
            self.end_hold(uid, ino).await;
        }
    }

    pub(crate) async fn end_hold(&self, uid: u32, ino: Ino) {
        // It can fail only if the file is gone, and its hold with it.
        drop(self.0.site.call(uid, Call::Release { ino, node: self.0.site.node() }).await);
    }
}

/// The lock that keeps other nodes from beginning a save of `file`.
pub(crate) fn right_of_way(file: Ino) -> Lock {
    let (family, mode) = (Family::RightOfWay, Mode::Exclusive);
    Lock { file, place: None, family, owner: 0, pid: 0, uid: 0, range: 0..=0, mode }
}

fn writing(state: &mut State, role: Role, is_asked: bool) -> Writing {
    state.database = role.database.or(state.database);
    let is_not_the_end = !is_asked
        || state.progress.outlives_closes
        || state.unfinished_writers().any(|writer| state.progress.is_half_way(writer));
    let fate = match role.companion {
        Some(_) if role.is_disposable || state.size() == 0 => Fate::Dropped,
        // A database can recover from any state of its files, so none is half of a rewrite.
        _ if state.database.is_some() => Fate::Kept,
        _ if state.progress.change() == Change::Rewritten && is_not_the_end => Fate::SetAside,
        _ if state.progress.change() == Change::Grown && is_not_the_end => Fate::Unfinished,
        _ => Fate::Sealed,
    };
    let is_finished = is_asked && fate == Fate::Sealed && state.progress.is_closed_by_all();
    let includes_save = state.progress.includes_save && fate.is_half();
    Writing {
        is_unasked: !is_asked,
        includes_save,
        is_finished,
        fate,
        only_patches: state.progress.only_patches(),
    }
}
