//! A database that is copied in with its log or journal, and then meets another site's version.
//!
//! The two are separate files, so a conflict can part them. **SQLite is not let at a log that is known to be another version's.**
//! The site that they are copied into [notes](LOG_OF_XATTR) which bytes lay beside which. If just those have been parted when SQLite
//! comes for any side of the conflict, the site first recovers the database from its own log.

use std::sync::atomic::Ordering::Relaxed;

use hawser_model::{AttrChange, Body};
use hawser_replica::Command;
use hawser_tree::{Call, Companion, Item, LOG_OF_XATTR, Plan, Save};

use super::outdated::begins_use;
use crate::error::Cause;
use crate::file_system::now;
use crate::open::handles::Handle;
use crate::{Errno, FileSystem, LockRequest, Result};

const SMALLEST_PAGE_BYTES: u64 = 512;

fn may_be_part_of_database(file: &Item) -> bool {
    let is_log = || Companion::of(&file.place.name).is_some_and(|(kind, _)| kind != Companion::Index);
    file.body.bytes_apart().is_some_and(|it| it.size.is_multiple_of(SMALLEST_PAGE_BYTES) || is_log())
}

impl FileSystem {
    /// Call it once a close has saved a file.
    pub(crate) async fn note_log_at_close(&self, handle: &Handle) {
        if !handle.locks_database.load(Relaxed) {
            let file = handle.file.state.lock().await.item.clone();
            self.note_log(handle.uid, &file).await;
        }
    }

    /// Call it once `file` has been written or renamed, by anything but SQLite.
    pub(crate) async fn note_log(&self, uid: u32, file: &Item) {
        if !may_be_part_of_database(file) {
            return;
        }
        let pairs = self.0.site.view().tree().logs_to_note(file.ino);
        for (database, log, note) in pairs.into_iter().filter(|it| may_be_part_of_database(&it.0)) {
            let changes = vec![AttrChange::Xattr { name: LOG_OF_XATTR.into(), value: Some(note) }];
            let calls = vec![Call::SetAttrs { ino: log.ino, changes, atime: None }];
            let Some(plan) = self.plan_for([log, database]) else { continue };
            // Without a note, the files stay as they are.
            drop(self.0.site.execute(Command::CarryOut { uid, plan: Plan { calls, ..plan } }).await);
        }
    }

    /// Whether SQLite must be told that the database is busy, because another's log beside it cannot be taken away just now.
    pub(crate) async fn is_beside_anothers_log(&self, handle: &Handle, request: &LockRequest) -> bool {
        if !begins_use(request) {
            return false;
        }
        let (site, ino) = (&self.0.site, handle.file.ino);
        let parted = || site.view().tree().parted_logs(ino);
        let is_beside = |kind, log: &Item| {
            let rows = site.view();
            let place = rows.stat(ino).ok().and_then(|it| rows.tree().shown_place(&it));
            place.and_then(|it| rows.tree().companion_of(&it, kind)).is_some_and(|it| it.ino == log.ino)
        };
        // Taking one log away may free the name's holder to get its own.
        let (mut tried, mut failed) = (Vec::new(), Vec::new());
        while let Some((kind, log, database)) = parted().into_iter().find(|it| !tried.contains(&it.1.ino)) {
            tried.push(log.ino);
            if self.reunite(kind, &log, &database).await.is_err() {
                failed.push(log.ino);
            }
        }
        !failed.is_empty()
            && parted().iter().any(|(kind, log, _)| failed.contains(&log.ino) && is_beside(*kind, log))
    }

    /// Files that are only named like SQLite's are left alone.
    async fn reunite(&self, kind: Companion, log: &Item, database: &Item) -> Result<()> {
        let site = &self.0.site;
        let (&Body::File(old), &Body::File(pages)) = (&database.body, &log.body) else { return Ok(()) };
        let _pins = [old, pages].map(|content| site.content().pin(content));
        let mut plan = self.plan_for([log.clone(), database.clone()]).ok_or(Errno::AGAIN)?;
        let at = plan.premises[0].0.clone();
        let Some(recovered) = self.recovered(kind, at.dir, old, pages).await? else { return Ok(()) };
        if let Some(saved) = &recovered {
            site.secure(saved).await.map_err(Cause::errno)?;
            plan.calls.push(Call::Save(Save::new(database.ino, saved.content, now())));
        }
        plan.calls.push(Call::Unlink(at, None));
        let command = Command::CarryOut { uid: database.attrs.uid, plan: Plan { is_final: true, ..plan } };
        site.execute(command).await.map(drop).map_err(|_| Errno::AGAIN)
    }

    /// One that is refused if either file has been changed or locked.
    fn plan_for(&self, files: [Item; 2]) -> Option<Plan> {
        let (rows, unlocked) = (self.0.site.view(), files.iter().map(|it| it.ino).collect());
        let premises =
            files.into_iter().map(|it| Some((rows.tree().locate(it.ino)?, it))).collect::<Option<_>>()?;
        Some(Plan { premises, unlocked, ..Plan::default() })
    }
}
