//! In a backlog of hours, what this site's people have lately used comes first.
//!
//! The nodes keep [telling](crate::fetch::usage) the gateway of those files and folders, and it forgets them when they stop.
//! A version that is announced later joins the backlog of [`Class::Used`]. A slow walk finds the others.
//!
//! The crew has opened one drawing in `engine/`. Its new version comes first, then the rest of `engine/`.

use std::collections::HashMap;
use std::time::Duration;

use hawser_model::ObjectId;

use super::{Puller, Wants};
use crate::fetch::class::Class;
use crate::fetch::job::Wanted;

const FORGET_AFTER: Duration = Duration::from_secs(60);

/// The walk shares a thread with all fetching. It passes a million wants in under two minutes.
const WALK_STEP: usize = 1024;
const WALK_STEP_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Used {
    /// Files and folders, each with when it was last told of.
    told_at: HashMap<ObjectId, Duration>,
    forgot_at: Duration,
    /// Files that have yet to be looked at, the latest last.
    new_files: Vec<ObjectId>,
    /// While walking: the last object that has been looked at.
    cursor: Option<Option<ObjectId>>,
    pub has_new_folders: bool,
    stepped_at: Duration,
}

impl Puller {
    /// People here have lately opened these files, the latest last, and others in these folders.
    pub fn handle_used(&mut self, now: Duration, files: Vec<ObjectId>, folders: Vec<ObjectId>) {
        let used = &mut self.used;
        used.new_files.extend(files.into_iter().filter(|&file| used.told_at.insert(file, now).is_none()));
        for folder in folders {
            used.has_new_folders |= used.told_at.insert(folder, now).is_none();
        }
    }

    /// What is fresh has its own ways to pass.
    pub(super) fn is_used(&self, wanted: &Wanted) -> bool {
        [wanted.seen.object, wanted.folder].iter().any(|object| self.used.told_at.contains_key(object))
            && self.intake.fresh.is_backlog(wanted)
            || self.goes_first(wanted)
    }

    pub(super) fn admit_used(&mut self, now: Duration, wants: &dyn Wants) {
        let used = &mut self.used;
        if now >= used.forgot_at + FORGET_AFTER {
            used.forgot_at = now;
            used.told_at.retain(|_, told_at| now < *told_at + FORGET_AFTER);
        }
        if now < used.stepped_at + WALK_STEP_EVERY {
            return;
        }
        used.stepped_at = now;
        let mut looks = 0..WALK_STEP;
        while self.has_room(Class::Used)
            && looks.next().is_some()
            && let Some(file) = self.used.new_files.pop()
        {
            wants.of(file).into_iter().for_each(|wanted| self.prefer(now, wanted));
        }
        if self.used.cursor.is_none() && std::mem::take(&mut self.used.has_new_folders) {
            self.used.cursor = Some(None);
        }
        let Some(mut cursor) = self.used.cursor else { return };
        let mut stopped = false;
        wants.after(cursor, &mut |wanted| {
            stopped =
                (looks.next().is_none() || !self.has_room(Class::Used)) && cursor != Some(wanted.seen.object);
            if !stopped {
                cursor = Some(wanted.seen.object);
                self.prefer(now, wanted);
            }
            !stopped
        });
        self.used.cursor = stopped.then_some(cursor);
    }

    /// Blobs that have been asked for already keep their places.
    fn prefer(&mut self, now: Duration, wanted: Wanted) {
        if self.is_used(&wanted) {
            self.take_on(now, wanted, Class::Used);
            if self.jobs.get(&wanted.key()).is_some_and(|job| Class::BY_SIZE.contains(&job.class)) {
                self.reclass(wanted.key(), Class::Used);
            }
        }
    }
}
