//! Tells a program that opens a guarded file for editing that another site has it open.
//!
//! Invariant: only an open that cannot be a save is refused. At first it asks to read and write, neither creates nor truncates, and comes
//! from a process that has not had the file open. So while Kari edits a drawing at sea, Ola's program gets `ETXTBSY`, which Samba
//! passes on as a sharing violation, and offers to open it read-only. Had it loaded the drawing before, it could save as ever.
//! The same holds after she has closed it, until her save is shown here or her site is out of reach.
//!
//! Many programs answer any error by making the file afresh. So whoever was refused, and has not read the file since, cannot empty it.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_model::{Document, Notice, Notices, SiteId};
use hawser_site::View;
use hawser_tree::Ino;
use parking_lot::{Mutex, RwLock};

use crate::callers::inquiry::Inquiry;
use crate::callers::process::Process;
use crate::editors::Address;
use crate::in_use::watch::document;
use crate::open::closing::DESCRIPTORS_KNOWN_WITHIN;
use crate::{Access, Caller, Errno, FileSystem, Result};

/// On a directory: the extensions that are guarded beneath it, between slashes, or `*` for all. The nearest such directory decides.
pub const GUARD_XATTR: &[u8] = b"trusted.hawser.guard";

const REMEMBERED_REFUSALS: usize = 4096;
/// A refusal is remembered for at least this long, in case its notice ends between a program's two tries.
const SECOND_TRY_WITHIN: Duration = Duration::from_secs(10);

/// The notices that a node knows of.
#[derive(Default)]
pub struct InUse {
    /// Those of its own site.
    pub here: BTreeSet<Notice>,
    /// Those of the sites within reach.
    pub elsewhere: Arc<Notices>,
}

impl InUse {
    /// Stands for the notice of whoever has saved `file` at a site within reach, while this one shows an older version.
    fn of_late_save(&self, rows: &View, file: Ino, document: Document) -> Option<Notice> {
        let view = rows.tree();
        let shown = view.stat(file).ok()?.seen;
        let head = view.branch_of(shown).filter(|it| it.removal().is_none() && !it.is_missing())?.head;
        let is_late = head.id != shown.version && self.elsewhere.contains_key(&head.by.site);
        is_late.then_some(Notice { document, uid: head.by.uid, since: 0 })
    }

    /// Other sites' notices of one file.
    pub fn elsewhere_of(&self, document: Document) -> impl Iterator<Item = (SiteId, Notice)> {
        self.elsewhere.iter().flat_map(move |(site, all)| document.among(all).map(|notice| (*site, notice)))
    }
}

#[derive(Default)]
pub(crate) struct Guard {
    in_use: RwLock<Arc<InUse>>,
    refused: Mutex<HashMap<(Process, Document), Refusal>>,
}

#[derive(Clone, Copy)]
struct Refusal {
    /// Whoever has been told, and has then opened the file read-only, is told again while this stands.
    notice: Notice,
    at: Instant,
    /// The process has not opened the file to read it since, and so has nothing to save.
    is_latest_try: bool,
}

/// Whether an administrator has chosen that a second site is told when `file` is in use.
pub fn is_guarded(rows: &View, file: Ino) -> bool {
    let view = rows.tree();
    let Some(at) = view.locate(file) else { return false };
    let mut above = std::iter::successors(Some(at.dir), |dir| Some(view.locate(*dir)?.dir));
    let rule =
        above.find_map(|dir| view.stat(dir).ok()?.attrs.xattrs.remove(GUARD_XATTR)).unwrap_or_default();
    let name = at.name.as_bytes().to_ascii_lowercase();
    let mut extensions = rule.split(|byte| *byte == b'/').filter(|it| !it.is_empty());
    extensions.any(|it| it == b"*" || name.strip_suffix(it).is_some_and(|stem| stem.ends_with(b".")))
}

impl FileSystem {
    /// As last [set](Self::set_in_use).
    pub fn in_use(&self) -> Arc<InUse> {
        self.0.guard.in_use.read().clone()
    }

    /// Says which files are open for editing in the fleet.
    pub fn set_in_use(&self, in_use: InUse) {
        let stands = |notice: &Notice| in_use.elsewhere.values().any(|all| all.contains(notice));
        self.0.guard.refused.lock().retain(|_, it| stands(&it.notice) || it.at.elapsed() < SECOND_TRY_WITHIN);
        let _freed_outside_the_lock = std::mem::replace(&mut *self.0.guard.in_use.write(), in_use.into());
    }

    pub(crate) async fn refuse_if_open_elsewhere(
        &self,
        caller: Caller,
        rows: &View,
        file: Ino,
        access: Access,
    ) -> Result<()> {
        let (in_use, refused) = (self.in_use(), &self.0.guard.refused);
        if (in_use.elsewhere.is_empty() || !access.write && !access.truncate) && refused.lock().is_empty() {
            return Ok(());
        }
        let Some(key) = self.0.threads.process_of(caller.thread).zip(document(rows, file)) else {
            return Ok(());
        };
        let earlier = refused.lock().get(&key).copied();
        let may_overwrite = access.truncate || access.write && !access.append;
        let is_second_try = may_overwrite && earlier.is_some_and(|it| it.is_latest_try);
        let is_for_update = may_overwrite && access.read && !access.truncate;
        let notice = is_for_update.then(|| self.notice_for(caller, rows, file, key, earlier)).flatten();
        // The kernel keeps `O_CREAT` to itself if the file is there, and Samba overwrites a file without `O_TRUNC`.
        let only_updates = is_for_update
            && (notice.is_some() || is_second_try)
            && self.ask(Inquiry::MayCreate { thread: caller.thread }, DESCRIPTORS_KNOWN_WITHIN).await
                == Some(false);

        let mut refused = refused.lock();
        match notice {
            _ if is_second_try && !only_updates => return Err(Errno::TXTBSY),
            // A refusal that could not be remembered would let the second try through.
            Some(notice) if only_updates && (earlier.is_some() || refused.len() < REMEMBERED_REFUSALS) => {
                refused.insert(key, Refusal { notice, at: Instant::now(), is_latest_try: true });
                return Err(Errno::TXTBSY);
            }
            _ => refused.get_mut(&key).into_iter().for_each(|it| it.is_latest_try &= !access.read),
        }
        Ok(())
    }

    /// The notice that a process is to be told of, if it opens `file` for editing.
    fn notice_for(
        &self,
        caller: Caller,
        rows: &View,
        file: Ino,
        (process, document): (Process, Document),
        earlier: Option<Refusal>,
    ) -> Option<Notice> {
        let in_use = self.in_use();
        let open = in_use.elsewhere_of(document).next().map(|(_, notice)| notice);
        let notice =
            open.or_else(|| in_use.of_late_save(rows, file, document)).filter(|_| is_guarded(rows, file))?;
        let name = Address::new(rows, &self.reached_by(rows, file)?.0);
        let has_read = self.0.editors.lock().has_used(process, name);
        let has_open =
            !self.0.handles.those(|it| it.file.ino == file && it.process == Some(process)).is_empty();
        let was_told = earlier.is_some_and(|it| it.notice == notice || open.is_none());
        // As after a new connection to Samba, which is a new process.
        let user_is_editing = document.among(&in_use.here).any(|it| it.uid == caller.uid);
        (!user_is_editing && (was_told || !has_read && !has_open)).then_some(notice)
    }
}
