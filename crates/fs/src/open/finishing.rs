//! Carries out what a file's [state machine](hawser_file_state) decides. **Nothing else saves a file, or ends its hold.**

use std::time::Instant;

use hawser_file_state::{Action, Event};
use hawser_model::Content;
use hawser_site::Cargo;
use hawser_tree::{Call, Fate, Item, LastShown, Manner, Save, UNFINISHED_XATTR, Writing};
use tokio::sync::MutexGuard;

use crate::open::file::{OpenFile, State, Turn};
use crate::open::save::Occasion;
use crate::{Errno, FileSystem, Result};

impl State {
    /// For an event that calls for no action, or that answers one. The caller has the file's turn.
    pub fn note(&mut self, event: Event) {
        self.progress.handle(Instant::now(), event);
    }
}

impl FileSystem {
    /// Passes `event` to the state machine, and does what follows from it. If that fails, staged writes stay staged.
    pub(crate) async fn tell(&self, file: &OpenFile, turn: &Turn<'_>, event: Event) -> Result<()> {
        // Other programs here may hold the file under the numbers of equal ones that it has merged with.
        let speaks_for_all = matches!(event, Event::Sync { .. } | Event::FinishAll);
        file.state.lock().await.note(event);
        self.act(file, turn, speaks_for_all, false).await
    }

    /// Makes any staged writes durable, and finishes nothing.
    pub(crate) async fn save_if_written(&self, file: &OpenFile, turn: &Turn<'_>) -> Result<()> {
        let is_unsaved = file.state.lock().await.unsaved.is_some();
        if is_unsaved { self.tell(file, turn, Event::Flush).await } else { Ok(()) }
    }

    /// Likewise when the stage cannot take the next write, even if the file has been unlinked.
    pub(crate) async fn empty_stage(&self, file: &OpenFile, turn: &Turn<'_>) -> Result<()> {
        file.state.lock().await.note(Event::Flush);
        self.act(file, turn, false, true).await
    }

    /// Carries out the actions that are due.
    pub(crate) async fn act(
        &self,
        file: &OpenFile,
        turn: &Turn<'_>,
        speaks_for_all: bool,
        is_stage_full: bool,
    ) -> Result<()> {
        let mut outcome = Ok(());
        loop {
            let state = file.state.lock().await;
            let Some(action) = state.progress.next_action() else { return outcome };
            let done = match action {
                Action::Save { writing, finishes } if state.unsaved.is_some() => {
                    drop(state);
                    self.save(file, turn, Occasion { writing, finishes, is_stage_full }).await
                }
                Action::Save { writing, finishes } => {
                    self.save_nothing_new(file, state, writing, finishes).await
                }
                Action::Release => self.end_hold(file, state, speaks_for_all).await,
                Action::BreakOff => self.break_hold(state).await,
                Action::Discard => self.discard_failed_writes(file, state),
                Action::Share => self.share(state).await,
            };
            if done.is_err() {
                file.state.lock().await.note(Event::Failed);
                outcome = outcome.and(done);
            }
        }
    }

    fn discard_failed_writes(&self, file: &OpenFile, mut state: MutexGuard<'_, State>) -> Result<()> {
        let reason = state.failed_close.map_or(Errno::IO, |(_, error)| error);
        self.discard_writes(file, &mut state, reason);
        Ok(())
    }

    async fn share(&self, mut state: MutexGuard<'_, State>) -> Result<()> {
        state.note(Event::Done(Action::Share));
        let ino = state.item.ino;
        let can_share = self.0.site.view().tree().can_share(ino);
        self.call_about(state, can_share.then_some(Call::Share(ino))).await;
        Ok(())
    }

    async fn save_nothing_new(
        &self,
        file: &OpenFile,
        mut state: MutexGuard<'_, State>,
        writing: Writing,
        finishes: bool,
    ) -> Result<()> {
        // Only its journal or log says how far a database has come.
        if !state.progress.is_held() || state.database.is_some() && !writing.is_unasked && !finishes {
            state.note(Event::Skipped);
            return Ok(());
        }
        let reclaims = !writing.is_unasked && self.has_lost_name(file, &mut state).await;
        self.restate(&mut state, Restatement { writing, finishes, reclaims, public: None }).await?;
        state.note(Event::Done(Action::Save { writing, finishes }));
        Ok(())
    }

    async fn end_hold(
        &self,
        file: &OpenFile,
        mut state: MutexGuard<'_, State>,
        for_all_numbers: bool,
    ) -> Result<()> {
        let reclaims = self.has_lost_name(file, &mut state).await;
        state.note(Event::Done(Action::Release));
        *file.maker.lock() = None;
        if reclaims {
            let restatement =
                Restatement { writing: Writing::default(), finishes: true, reclaims, public: None };
            return self.restate(&mut state, restatement).await;
        }
        let (own, node, held_save) = (state.item.ino, self.0.site.node(), state.held_save.take());
        let mut numbers =
            if for_all_numbers { self.0.site.view().tree().numbers_of(own) } else { Vec::new() };
        numbers.retain(|other| *other != own);
        // The hold of an unlinked file has gone with it, as that of SQLite's journal does at each commit.
        let rows = self.0.site.view();
        numbers.extend((!rows.tree().was_unlinked(own) || rows.stat(own).is_ok()).then_some(own));
        drop(rows);
        self.call_about(state, numbers.into_iter().map(|ino| Call::Release { ino, node })).await;
        held_save.into_iter().for_each(|save| self.note_final_version(own, save));
        Ok(())
    }

    async fn break_hold(&self, mut state: MutexGuard<'_, State>) -> Result<()> {
        let (ino, node) = (state.item.ino, self.0.site.node());
        let open = Vec::from_iter(state.progress.unfinished().filter(|id| self.0.handles.get(*id).is_ok()));
        state.note(Event::Done(Action::BreakOff));
        state.held_save = None;
        // A database can recover from any state of its files.
        if state.database.is_some() {
            self.call_about(state, [Call::Release { ino, node }]).await;
            return Ok(());
        }
        // Their offsets are not those of the version that gets the name back.
        let reason = state.failed_close.map_or(Errno::IO, |(_, error)| error);
        open.into_iter().for_each(|writer| _ = state.abandoned.entry(writer).or_insert(reason));
        self.call_about(state, [Call::Break { ino, node }]).await;
        Ok(())
    }

    /// For the calls that can fail only if the file is gone, and its hold with it. Readers need not wait for them.
    async fn call_about(&self, state: MutexGuard<'_, State>, calls: impl IntoIterator<Item = Call>) {
        let (uid, calls) = (state.saver.unwrap_or(state.item.attrs.uid), Vec::from_iter(calls));
        drop(state);
        for call in calls {
            drop(self.0.site.call(uid, call).await);
        }
    }

    /// Whether the site has set the file aside while this node was silent, and could not give it its name again. Only a save does that.
    async fn has_lost_name(&self, file: &OpenFile, state: &mut State) -> bool {
        if !state.progress.is_held_unfinished() || !state.by_real_name || state.database.is_some() {
            return false;
        }
        let site = &self.0.site;
        state.observe(site, &site.fresh().await);
        match state.shown {
            true if site.view().tree().interrupted_on(state.item.ino) == Some(site.node()) => true,
            true => state.item.is_copy && state.item.attrs.xattrs.contains_key(UNFINISHED_XATTR),
            // Only an empty file is set aside without a copy. Any other has been removed since.
            false => state.base().size == 0 && file.is_linked(site, state),
        }
    }

    /// Leaves a held file as it is, and says what other sites are to see of it meanwhile, if that is
    /// to change, and whether any save of it is still to be waited for.
    pub(crate) async fn show_instead(
        &self,
        file: &OpenFile,
        _: &Turn<'_>,
        public: Option<Content>,
        is_asked: bool,
    ) -> Result<()> {
        let mut state = file.state.lock().await;
        if !state.progress.is_held() && public.is_some() {
            // A hold needs a release to end it. One that is under way waits for the turn.
            self.mappers_of(file).iter().for_each(|handle| state.note(Event::Hold(handle.id)));
        }
        if !state.progress.is_held() {
            return Ok(());
        }
        let writing = state.progress.writing(is_asked);
        self.restate(&mut state, Restatement { writing, finishes: false, reclaims: false, public }).await
    }

    async fn restate(&self, state: &mut State, restatement: Restatement) -> Result<()> {
        let (site, Restatement { writing, finishes, reclaims, public }) = (&self.0.site, restatement);
        state.observe(site, &site.view());
        if !state.shown && !reclaims {
            return Ok(());
        }
        let (role, Item { ino, mtime, seen, .. }) = (self.role_of(&state.item), state.item.clone());
        let save = Save {
            built_on: Some(state.base()),
            manner: Manner::Append,
            basis: Some(seen.into()),
            held_by: (!finishes).then(|| site.node()),
            synced_by: finishes.then(|| site.node()),
            reclaim: reclaims,
            last_shown: reclaims.then(|| state.last_shown()),
            writing: state.writing_as(role, writing),
            public,
            claim: role.claims && public.is_some(),
            ..Save::new(ino, state.base(), mtime)
        };
        // What is shown of a database comes from its log, which others may have recovered and removed since.
        let is_stopped = || site.lost_locks().iter().any(|lost| Some(lost.file) == state.database);
        let uid = state.saver.unwrap_or(state.item.attrs.uid);
        // If the site refuses it, another node has saved or removed the file since, and has said what became of it.
        drop(self.call_unless(is_stopped, uid, Call::Save(save), Cargo::default()).await?);
        state.observe(site, &site.view());
        Ok(())
    }
}

/// A save that changes no byte.
struct Restatement {
    writing: Writing,
    finishes: bool,
    /// See [`Save::reclaim`].
    reclaims: bool,
    /// See [`Save::public`].
    public: Option<Content>,
}

impl State {
    pub fn last_shown(&self) -> Box<LastShown> {
        let (changes, has_other_access) = (self.unshown_changes.clone(), self.has_other_access);
        Box::new(LastShown {
            changes,
            has_other_access,
            guards: self.guards.clone(),
            ..LastShown::of(&self.item)
        })
    }

    /// What the state machine says, unless the file has a `role` in a database.
    pub fn writing_as(&mut self, role: crate::sqlite::Role, writing: Writing) -> Writing {
        self.database = role.database.or(self.database);
        let fate = match role.companion {
            Some(_) if role.is_disposable || self.size() == 0 => Fate::Dropped,
            // A database can recover from any state of its files, so none is half of a rewrite.
            _ if self.database.is_some() => Fate::Kept,
            _ => return writing,
        };
        Writing { fate, includes_save: false, is_finished: false, ..writing }
    }
}
