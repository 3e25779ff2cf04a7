//! One file that is open on this node. All of its handles share it, so each sees the others' writes.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_file_state::{FileState, SAVE_AFTER};
use hawser_model::{AttrChange, Body, Content, Op, Time};
use hawser_site::{Family, Grant, Position, Site, SitePin, View};
use hawser_tree::{Basis, Ino, Item, UNFINISHED_XATTR};
use tokio::sync::{Mutex, MutexGuard, RwLock, watch};

use crate::editors::Editor;
use crate::file_system::now;
use crate::locks::lost::{Maker, Program};
use crate::names::staged::Removal;
use crate::open::appends::HalfAppended;
use crate::open::held_save::HeldSave;
use crate::open::overlaps::Overwritten;
use crate::open::pages::PageCache;
use crate::open::reach::Reach;
use crate::open::stage::Stage;
use crate::open::table::{Cached, OpenFiles};
use crate::open::truncation::Truncated;
use crate::sqlite::{Index, LastCommits};
use crate::{Errno, HandleId, Metadata};

/// If a release has not begun this long after a close, another descriptor is still open.
pub(crate) const RELEASE_FOLLOWS_WITHIN: Duration = Duration::from_millis(500);

/// Proof that the caller has [`OpenFile::turn`].
pub(crate) type Turn<'a> = MutexGuard<'a, ()>;

pub(crate) struct OpenFile {
    pub ino: Ino,
    /// Held for the whole of an edit, a save or a release, and taken before `state`. Readers do not
    /// take it, so they go on while a large file is cut into chunks.
    pub turn: Mutex<()>,
    /// Held by a truncation or an `fallocate` until it is staged. The kernel keeps writes behind such a call only
    /// until it is interrupted, so they wait for this.
    pub resizing: RwLock<()>,
    pub state: Mutex<State>,
    /// Who may hold locks on the file, and through which handle they last asked.
    pub lock_owners: parking_lot::Mutex<HashMap<(Family, u64), HandleId>>,
    pub slots: crate::sqlite::Slots,
    /// If it was created with `O_EXCL`, until it is first finished or closed.
    pub maker: parking_lot::Mutex<Option<Maker>>,
    /// Shared by the releases in progress, so that they can be waited for.
    pub releasing: RwLock<()>,
    /// Held while the kernel is being brought up to date with it.
    pub refreshing: Mutex<()>,
    /// The kernel has read pages of it into its cache.
    pub has_pages: AtomicBool,
    /// Each is closed when such a read ends.
    page_reads: parking_lot::Mutex<Vec<watch::Receiver<()>>>,
    /// SQLite has locked it as a database.
    pub is_database: AtomicBool,
    /// Since when this node has left its index to another, though that was free.
    pub giving_way: parking_lot::Mutex<Option<Instant>>,
    /// If it is a database whose log was about to be removed.
    pub last_commits: parking_lot::Mutex<Option<LastCommits>>,
    pub is_autosaving: AtomicBool,
    /// Its last write could not learn how far the site has come.
    pub is_out_of_touch: AtomicBool,
    pub half_appended: parking_lot::Mutex<Option<HalfAppended>>,
    /// Shared by the saves that wait for the kernel to show that no [append](crate::open::appends) is under way.
    pub awaiting_gap: RwLock<()>,
    /// This node keeps other nodes' saves out until an append has ended. It changes only with the turn.
    pub keeps_right_of_way: AtomicBool,
    /// Of each user who has opened it for writing, but root.
    pub(super) reaches: parking_lot::Mutex<Vec<Reach>>,
    pub removal: Removal,
    table: OpenFiles,
}

pub(crate) struct State {
    /// As the site shows it, or last showed it.
    pub item: Item,
    /// False once it has been unlinked, or another site has replaced it. Its handles then keep `item`.
    pub shown: bool,
    /// See [`hawser_tree::LastShown::changes`].
    pub unshown_changes: Vec<AttrChange>,
    /// See [`hawser_tree::LastShown::has_other_access`].
    pub has_other_access: bool,
    /// See [`hawser_tree::LastShown::guards`].
    pub guards: Vec<Op>,
    /// It is a conflict copy with no name to take back: while open, it was renamed over one, or came back as one after its removal.
    pub has_lost_no_name: bool,
    /// Up to this it needs no room under a quota.
    pub size_at_open: u64,
    /// How far the site log had got when `item` was read.
    position: Position,
    /// Keeps the bytes of `item` on the disk.
    _pin: SitePin,
    pub unsaved: Option<Unsaved>,
    /// Taken once much has been written. A file that stays open is saved many times, each on top of the last.
    pub stay: Option<hawser_content::Stay>,
    /// Some of the writes that were last saved here came through an open by the file's real name.
    pub by_real_name: bool,
    /// Whose writes were last saved here. The history names that user, so whatever continues the save must be theirs too.
    pub saver: Option<u32>,
    /// This node's last save, until its hold has ended.
    pub held_save: Option<HeldSave>,
    /// Handles whose writes were thrown away, and the error that their writes and saves now get.
    pub abandoned: HashMap<HandleId, Errno>,
    /// How often unsaved writes have been thrown away.
    pub discards: u64,
    /// Why, the last time.
    pub discarded_for: Errno,
    pub pages: PageCache,
    pub progress: FileState,
    /// If it is a write-ahead log, since when it has had commits that other sites lack.
    pub unshared_since: Option<Instant>,
    /// Likewise, a run of its frames that is known to lead to no commit.
    pub log_dead_end: Range<u64>,
    /// The [database](crate::sqlite) that it is or belongs to, if it has been written while that was in use.
    pub database: Option<Ino>,
    /// While it is in use as a database's index, this has its bytes.
    pub index: Option<Index>,
    /// When a close last failed, and why.
    pub failed_close: Option<(Instant, Errno)>,
    /// The content that was last found to need no [announcement](crate::attributes::opening_up) before it is written over.
    pub public_base: Option<Content>,
    /// The site has confirmed that announcement. One whose call was interrupted is taken back.
    pub is_announced: bool,
}

/// What the next save will consist of.
pub(crate) struct Unsaved {
    /// Shared only with a save in progress.
    pub stage: Arc<Stage>,
    /// When to save it, if no program has asked for that by then.
    pub due: Instant,
    pub mtime: Time,
    pub ctime: Time,
    /// The user who wrote last.
    pub uid: u32,
    /// An earlier version, if that is the last one that a writer saw.
    pub basis: Option<Basis>,
    /// A writer opened the file under its real name, and not as a conflict copy.
    pub by_real_name: bool,
    /// The handles that wrote, each with the process to credit with having seen the result.
    pub writers: HashMap<HandleId, Option<Editor>>,
    /// They change or cut some of the saved bytes.
    pub overwrites: bool,
    /// What was there, if the stage cuts the file short.
    pub truncated: Option<Truncated>,
    /// Likewise, if its first writer had emptied the file, and an earlier save has taken that truncation along.
    pub refilled: Option<Truncated>,
    /// They began as the first writes to an empty file, by a handle that had created it with `O_TRUNC`.
    pub is_makers: bool,
    /// What its ranges were written over.
    pub overwritten: Overwritten,
    /// The size of the saved bytes that its appends were made after, if some are [a Windows program's lines](crate::FileSystem::place_staged_lines).
    pub lines_origin: Option<u64>,
    /// If it is a write-ahead log: its header with these writes, and the saved bytes on which that was read.
    pub log_header: Option<(Content, Bytes)>,
    /// Those who made them, or may have.
    pub programs: HashSet<Program>,
    /// Some are pages of a mapping.
    pub is_mapped: bool,
    /// Some bytes were written while the file had a name, for all that this node knows.
    pub may_precede_removal: bool,
    /// What is set aside for their save.
    pub room: Option<Grant>,
    /// Some pages came when there was [no more](crate::open::room) of that.
    pub is_overdrawn: bool,
}

impl Unsaved {
    pub fn new(stage: Stage, now: Time) -> Self {
        Self {
            stage: Arc::new(stage),
            due: Instant::now() + SAVE_AFTER,
            mtime: now,
            ctime: now,
            uid: 0,
            basis: None,
            by_real_name: false,
            writers: HashMap::new(),
            overwrites: false,
            truncated: None,
            refilled: None,
            is_makers: false,
            overwritten: Overwritten::default(),
            lines_origin: None,
            log_header: None,
            programs: HashSet::new(),
            is_mapped: false,
            may_precede_removal: false,
            room: None,
            is_overdrawn: false,
        }
    }
}

impl OpenFile {
    pub fn new(
        site: &Site,
        table: OpenFiles,
        item: Item,
        position: Position,
        cached: Option<Cached>,
    ) -> Self {
        let content = content_of(&item);
        let cached = cached.filter(|cached| cached.content == content);
        let has_pages = cached.is_some_and(|cached| cached.has_pages);
        let pages = PageCache::new(cached.is_some(), has_pages.then_some(content.size));
        let (ino, _pin) = (item.ino, site.pin(content));
        let state = State {
            item,
            shown: true,
            unshown_changes: Vec::new(),
            has_other_access: false,
            guards: Vec::new(),
            has_lost_no_name: false,
            size_at_open: content.size,
            position,
            _pin,
            unsaved: None,
            stay: None,
            by_real_name: false,
            saver: None,
            held_save: None,
            abandoned: HashMap::new(),
            discards: 0,
            discarded_for: Errno::IO,
            pages,
            progress: FileState::default(),
            unshared_since: None,
            log_dead_end: 0..0,
            database: None,
            index: None,
            failed_close: None,
            public_base: None,
            is_announced: false,
        };
        Self {
            ino,
            turn: Mutex::new(()),
            resizing: RwLock::new(()),
            state: state.into(),
            reaches: parking_lot::Mutex::default(),
            lock_owners: Default::default(),
            slots: Default::default(),
            maker: Default::default(),
            releasing: RwLock::new(()),
            refreshing: Mutex::new(()),
            has_pages: has_pages.into(),
            page_reads: Default::default(),
            is_database: false.into(),
            giving_way: Default::default(),
            last_commits: Default::default(),
            is_autosaving: false.into(),
            is_out_of_touch: false.into(),
            half_appended: None.into(),
            awaiting_gap: RwLock::new(()),
            keeps_right_of_way: false.into(),
            removal: Removal::default(),
            table,
        }
    }

    /// Refused writes go with their last descriptor, but the kernel tells of that only after `close` has
    /// returned. Whoever opens the file next must not find them.
    pub async fn outwait_refused_writes(&self) {
        let until = Instant::now() + RELEASE_FOLLOWS_WITHIN;
        while self.state.lock().await.has_writes_to_discard() {
            let is_last_look = Instant::now() > until;
            drop(self.releasing.write().await);
            if is_last_look {
                break;
            }
            tokio::time::sleep(RELEASE_FOLLOWS_WITHIN / 50).await;
        }
        // The release may have begun, and the site not have put the last saved version back yet.
        if self.state.lock().await.failed_close.is_some() {
            drop(tokio::time::timeout(4 * RELEASE_FOLLOWS_WITHIN, self.releasing.write()).await);
        }
    }

    /// Waits for the release that follows a close which has just saved the file, unless that was not the last close.
    pub async fn outwait_release(&self) {
        let is_awaited = |progress: &FileState| {
            progress.is_held() && progress.closed_at().is_some_and(|at| at.elapsed() < RELEASE_FOLLOWS_WITHIN)
        };
        let until = Instant::now() + RELEASE_FOLLOWS_WITHIN;
        // One that has a large mapping to save is not waited for.
        let releases =
            async || drop(tokio::time::timeout(4 * RELEASE_FOLLOWS_WITHIN, self.releasing.write()).await);
        releases().await;
        while is_awaited(&self.state.lock().await.progress) && Instant::now() < until {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        releases().await;
    }

    /// The kernel is reading pages into its cache, until this is dropped.
    pub fn begin_page_read(&self) -> watch::Sender<()> {
        self.has_pages.store(true, Ordering::Relaxed);
        let ((ended, has_ended), mut reads) = (watch::channel(()), self.page_reads.lock());
        reads.retain(|read| read.has_changed().is_ok());
        reads.push(has_ended);
        ended
    }

    /// The kernel waits for those that are under way before it drops the pages, and no signal ends that wait.
    pub async fn outwait_page_reads(&self) {
        let reads = self.page_reads.lock().clone();
        for mut read in reads {
            let _ = read.changed().await;
        }
    }

    /// Changes the unsaved writes, if there are any.
    pub async fn update_unsaved(&self, change: impl FnOnce(&mut Unsaved)) {
        self.state.lock().await.unsaved.as_mut().map(change);
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        let state = self.state.get_mut();
        let cached = (state.pages.is_current() && state.unsaved.is_none())
            .then(|| Cached { content: state.base(), has_pages: *self.has_pages.get_mut() });
        self.table.closed(self.ino, cached);
    }
}

impl State {
    /// The saved bytes, to which the unsaved writes apply.
    pub fn base(&self) -> Content {
        content_of(&self.item)
    }

    pub fn size(&self) -> u64 {
        match (&self.index, &self.unsaved) {
            (Some(index), _) => index.size(),
            (None, Some(unsaved)) => unsaved.stage.size(self.base().size),
            (None, None) => self.base().size,
        }
    }

    /// Catches up with `rows`, unless it has seen later ones.
    pub fn observe(&mut self, site: &Site, rows: &View) {
        if rows.position() < self.position {
            return;
        }
        self.position = rows.position();
        let found = rows.stat(self.item.ino);
        self.shown = found.is_ok();
        if let Ok(item) = found {
            if content_of(&item) != self.base() {
                let (pin, latest) = (site.pin(content_of(&item)), site.view());
                // The pin has come too late if the version was replaced and reclaimed since `rows`.
                if latest.position() > rows.position()
                    && !site.content().holds(content_of(&item)).unwrap_or(false)
                {
                    return self.observe(site, &latest);
                }
                let replaced = (self.base(), std::mem::replace(&mut self._pin, pin));
                self.pages.supersede(replaced);
            }
            self.has_other_access |= !item.attrs.same_access(&self.item.attrs);
            // An unfinished file has lost its name if the site has set it aside.
            let has_just_replaced = !self.item.is_copy
                && item.seen.object != self.item.seen.object
                && !item.attrs.xattrs.contains_key(UNFINISHED_XATTR)
                && rows.tree().interrupted_on(self.item.ino) != Some(site.node());
            self.has_lost_no_name = item.is_copy && (self.has_lost_no_name || has_just_replaced);
            // Equal files under one name show as one, under the least number. They may part again,
            // and the handles must then be left with their own.
            self.item = Item { ino: self.item.ino, ..item };
        }
    }

    /// For when no node has the bytes of `base`. That is no loss if the site has saved over it while this
    /// node was behind, and the caller must then start again from the version that this catches up with.
    pub async fn has_moved_on(&mut self, site: &Site, base: Content) -> bool {
        self.observe(site, &site.confirmed().await);
        self.base() != base
    }

    /// The unsaved writes have become `item`.
    pub fn saved_as(&mut self, site: &Site, item: Item) -> Option<Unsaved> {
        self._pin = site.pin(content_of(&item));
        self.has_other_access |= !item.attrs.same_access(&self.item.attrs);
        self.unshown_changes.clear();
        let kept_its_number = site.view().stat(self.item.ino).is_ok();
        self.item = Item { ino: if kept_its_number { self.item.ino } else { item.ino }, ..item };
        self.observe(site, &site.view());
        self.unsaved.take()
    }

    /// Changes the attributes of a file that the site no longer shows.
    pub fn change_unshown(&mut self, changes: Vec<AttrChange>, atime: Option<Time>) {
        let State { item, unshown_changes, has_other_access, .. } = self;
        let before = item.attrs.clone();
        for change in changes {
            item.mtime = item.attrs.apply(&change).unwrap_or(item.mtime);
            unshown_changes.retain(|earlier| !earlier.is_of_same_field(&change));
            unshown_changes.push(change);
        }
        *has_other_access |= !before.same_access(&item.attrs);
        (item.atime, item.ctime) = (atime.unwrap_or(item.atime), now());
    }

    fn has_writes_to_discard(&self) -> bool {
        // A shell has closed the file once it had emptied it, so the site may have that, and nothing be staged.
        let is_held_in_vain = self.progress.holders().any(|id| self.progress.has_failed(id));
        (self.progress.has_failed_writes() || is_held_in_vain) && !self.is_built_on()
    }

    /// Takes the unsaved writes from the file, and has their handles fail from now on.
    pub fn abandon_writes(&mut self, reason: Errno) -> Option<Unsaved> {
        let unsaved = self.unsaved.take()?;
        self.abandoned.extend(unsaved.writers.keys().map(|writer| (*writer, reason)));
        self.discards += 1;
        self.discarded_for = reason;
        self.pages.outdate();
        Some(unsaved)
    }

    pub fn metadata(&self, ino: Ino) -> Metadata {
        let mut metadata = Metadata { ino, size: self.size(), ..Metadata::of(&self.item, self.shown) };
        if let Some(unsaved) = &self.unsaved {
            if metadata.atime == metadata.mtime {
                // Until it is set, the access time follows the modification time.
                metadata.atime = unsaved.mtime;
            }
            metadata.mtime = unsaved.mtime;
            metadata.ctime = metadata.ctime.max(unsaved.ctime);
        }
        metadata
    }
}

fn content_of(item: &Item) -> Content {
    match item.body {
        Body::File(content) => content,
        _ => unreachable!("only regular files are opened, and an inode keeps its kind"),
    }
}
