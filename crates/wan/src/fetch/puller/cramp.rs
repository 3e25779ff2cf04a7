//! What to do when the parts of unfinished files have taken all the room.
//!
//! Nobody knows beforehand what a file will take, since it may be compressed or share chunks with others. So
//! jobs run until the disk stops them. Then they are set aside one at a time, the one with most to come first,
//! and their parts are reclaimed. Each is tried again once there is more room than it had.

use std::time::Duration;

use super::{Puller, Wants};
use crate::fetch::class::Class;
use crate::fetch::job::{Job, Key, Wanted};

/// A job that has taken less is in nobody's way.
const LEAST_BYTES: u64 = 1 << 20;

/// How long reclaiming is given before a job is set aside.
const PATIENCE: Duration = Duration::from_secs(4);

/// And before the last is, which may finish with the room that the others have given up.
const LAST_PATIENCE: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Cramp {
    /// Since when nothing could be asked for, and nothing has been set aside.
    since: Option<Duration>,
    /// Each with the room that it waits for.
    set_aside: Vec<(Wanted, u64)>,
}

impl Cramp {
    pub fn has_set_aside(&self) -> bool {
        !self.set_aside.is_empty()
    }

    pub fn is_stopped(&self) -> bool {
        self.since.is_some()
    }

    pub fn keeps_out(&self, wanted: &Wanted) -> bool {
        self.set_aside.iter().any(|(aside, _)| aside.seen == wanted.seen)
    }
}

impl Puller {
    pub(super) fn make_room(&mut self, now: Duration, is_stopped: bool) {
        if !is_stopped || self.jobs.is_empty() {
            return self.cramp.since = None;
        }
        let waited = now - *self.cramp.since.get_or_insert(now);
        if waited < PATIENCE {
            return;
        }
        let is_in_the_way = |job: &Job| job.wanted.is_some() && job.fetched_bytes >= LEAST_BYTES;
        // These cannot go on in any case.
        if self.intake.suspended.extract_if(|_, job| is_in_the_way(job)).count() > 0 {
            return self.cramp.since = Some(now);
        }
        let large = Vec::from_iter(self.jobs.iter().filter(|(_, job)| is_in_the_way(job)));
        let worst = large.iter().max_by_key(|(_, job)| (job.outdated, job.assembly.missing_bytes()));
        let Some(&(&key, job)) = worst else { return };
        // A job that holds nobody up keeps what it has, in case somebody frees the disk.
        let is_due = large.len() > 1 || job.outdated || waited >= LAST_PATIENCE && self.has_other_work();
        if is_due {
            self.set_aside(key);
            self.cramp.since = Some(now);
        }
    }

    fn has_other_work(&self) -> bool {
        self.jobs.len() > 1 || self.intake.backlogs[Class::Large].len() > 0
    }

    fn set_aside(&mut self, key: Key) {
        let Some(Job { wanted: Some(wanted), fetched_bytes, assembly, .. }) = self.remove(key) else {
            return;
        };
        tracing::warn!(bytes = wanted.content.size, "an incoming file does not fit; it waits for room");
        let room = fetched_bytes + assembly.missing_bytes().min(fetched_bytes / 4);
        self.cramp.set_aside.push((wanted, room));
    }

    pub(super) fn take_back_what_fits(&mut self, wants: &dyn Wants) {
        if !self.cramp.has_set_aside() {
            return;
        }
        let room = self.store.space().map_or(0, |space| space.incoming_bytes);
        let is_idle = self.active[Class::Large] == 0;
        let is_over = |(wanted, needs): &mut (Wanted, u64)| {
            is_idle && room > *needs || wants.still(wanted.seen).is_none()
        };
        // One at a time, or they would all go for the same room.
        let over = self.cramp.set_aside.extract_if(.., is_over).next();
        if let Some((wanted, _)) = over {
            self.handle_changed(wanted.seen.object);
        }
    }
}
