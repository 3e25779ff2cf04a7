//! Opening a file: which version the handle begins with, and what its process had seen of that name before.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use hawser_model::{Attrs, Body, Seen};
use hawser_tree::{Basis, Ino, Item};
use parking_lot::Mutex;

use crate::callers::process::{Process, groups_of};
use crate::editors::perusal::Perusal;
use crate::editors::{Address, Editor, Tie};
use crate::locks::claims::Use;
use crate::locks::lost::Program;
use crate::nfs::{READ, SEARCH, WRITE};
use crate::open::file::{OpenFile, State};
use crate::open::handles::Handle;
use crate::{Access, Caller, Edit, Errno, FileSystem, Opened, Result};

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
        let rights = u16::from(access.read) * READ + u16::from(access.write || access.truncate) * WRITE;
        if process.is_some_and(Process::is_nfs_server) {
            self.admit_workstations(caller, ino, rights)?;
        }
        self.admit_samba_to(caller, ino, access).await?;
        self.refuse_if_open_elsewhere(caller, &rows, ino, access, self.samba_may_create(caller)).await?;
        let claim = match Use::of(access) {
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
            // The last save must be finished before the next begins, which may be broken off.
            if !file.state.lock().await.progress.is_held_unfinished() {
                file.outwait_release().await;
            }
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
        if self.is_closed_ahead(caller, &state.item, rights) || self.is_due_back(caller, ino, &state) {
            return Err(Errno::ACCESS);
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

        state.size_at_open = state.size_at_open.max(state.base().size);
        // A later writer may come by the file's new path, and does not speak for the first.
        if (access.write || access.truncate)
            && (state.guards.is_empty()
                || self.0.handles.those(|it| it.file.ino == ino && it.may_write()).is_empty())
        {
            state.guards = rows.tree().guards_at_open(&state.item);
        }

        let (mut way, mut is_stale) = (Way { is_blind: true, ..Way::default() }, false);
        if let Some((at, by_conflict_name)) = self.reached_by(&rows, ino) {
            way.by_conflict_name = by_conflict_name;
            if by_conflict_name && access.read {
                self.0.append_runs.lock().end_beside(&state.item);
            }
            let name = Address::new(&rows, &at);
            let editor = Editor::new(process, caller.uid);
            if let Some(editor) = editor.filter(|_| !access.write) {
                self.review_rereading(editor, name).await;
            }
            let mut editors = self.0.editors.lock();
            let view = rows.tree();
            let (reads, basis) = (access.read && !access.truncate, editors.basis(editor, name));
            // SQLite starts a companion afresh without reading it, and loses nothing by that.
            let basis = basis.filter(|_| !view.is_companion_in_use(&state.item.place));
            // Samba and HDF5 open a file for reading even to overwrite it, so only a read counts.
            is_stale = basis.is_some_and(|it| it.seen != state.item.seen);
            let lacks_proof =
                || basis != Some(state.item.seen.into()) && view.may_hold_foreign_work(&state.item);
            way.read_before = basis.map(|basis| basis.seen);
            way.unread = reads && state.base().size > 0 && (is_stale || lacks_proof());
            (way.name, way.is_blind) = (Some(name), basis.is_none() && (!reads || way.unread));
            if reads && !way.unread {
                editor.into_iter().for_each(|it| editors.read(it, name, state.item.seen.into()));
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
            true => self.0.handles.those(|it| it.file.ino == ino && it.may_write()),
            false => Vec::new(),
        };
        let handle = self.add_handle(caller, process, &file, &state, access, way);
        *handle.claim.lock() = claim;
        let unchanged = unchanged && !self.may_resume(&handle);
        if access.truncate {
            for emptier in originals.iter().chain([&handle]) {
                self.stage(emptier, &mut state, &Edit::Truncate(0)).expect("a truncation needs no room");
            }
        }
        Ok(handle.opened(&state, unchanged))
    }

    /// Whether another site has closed `file` to the caller, by a change that this one does not show yet.
    fn is_closed_ahead(&self, caller: Caller, file: &Item, rights: u16) -> bool {
        let ahead = self.0.site.view().tree().rights_ahead(file);
        let (later, above) = (ahead.file, ahead.above);
        if later.is_empty() && above.is_empty() {
            return false;
        } else if caller.uid == 0 {
            let admits_all = |it: &Attrs| it.uid == file.attrs.uid && it.admits_all_of(&file.attrs, rights);
            return self.acts_for_workstations(caller) && !later.iter().all(admits_all);
        }
        let groups = [groups_of(caller.thread).unwrap_or_default(), vec![caller.gid]].concat();
        later.iter().any(|it| !it.grants(caller.uid, &groups, rights))
            || above.iter().any(|it| !it.grants(caller.uid, &groups, SEARCH))
    }

    /// Whether another site has moved the file from behind a barrier that its writer here relies on, and the caller may not pass.
    /// Only the save takes it back, and every handle on this node reads the writes before that.
    fn is_due_back(&self, caller: Caller, ino: Ino, state: &State) -> bool {
        if caller.uid == 0 || state.guards.is_empty() {
            return false;
        }
        let barriers = self.0.site.view().tree().barriers_overdue(&state.guards);
        if barriers.is_empty() {
            return false;
        }
        let writers = self.0.handles.those(|it| it.file.ino == ino && it.may_write());
        let groups = [groups_of(caller.thread).unwrap_or_default(), vec![caller.gid]].concat();
        let passed = self.0.site.view().tree().barriers_admitting(&state.guards, caller.uid, &groups);
        (state.unsaved.is_some() || !writers.is_empty())
            && writers.iter().all(|writer| writer.uid != caller.uid)
            && !barriers.difference(&passed).all(|barrier| barrier.surely_admits(caller.uid, &groups))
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
        if access.write {
            self.note_reach(caller, file, &state.item);
        }
        let document = process.zip(name);
        let is_foreign = || self.0.site.view().tree().may_hold_foreign_work(&state.item);
        let handle = |id| Handle {
            id,
            file: file.clone(),
            uid: caller.uid,
            thread: caller.thread,
            access,
            process,
            samba: self.samba_descriptor(caller, id, (file.ino, state.size()), access),
            writer: Mutex::new(Program::of(caller.uid, process)),
            by_real_name: !by_conflict_name,
            basis: Mutex::new(basis),
            read_before,
            is_blind: is_blind.into(),
            document,
            perusal: unread.then(|| Perusal::new(state.base().size, is_foreign())).into(),
            bypasses_cache: self.bypasses_cache(access),
            run: Mutex::default(),
            has_written: false.into(),
            has_just_emptied: false.into(),
            has_just_made: false.into(),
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
}
