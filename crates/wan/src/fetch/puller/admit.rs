//! Which wants become jobs, and in which class.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use hawser_content::{Assembly, Blob, Purpose};
use hawser_model::ObjectId;

use super::{Puller, Wants};
use crate::fetch::class::{ByClass, Class};
use crate::fetch::job::{Job, Key, Route, Wanted};
use crate::fetch::message::{FileTag, Request};
use crate::fetch::peer::Peer;
use crate::fetch::sweep::Sweep;

/// How many wants one poll looks at for each class, so that answers are not kept waiting.
const SWEEP_STEP: usize = 2048;

/// How many interrupted files keep what they have received until their source returns.
const MAX_SUSPENDED: usize = 64;

/// How many saves wait for a fast lane, and for how long, before they join the backlog.
const MAX_FRESH: usize = 64;
const FRESH_FOR: Duration = Duration::from_secs(3);

/// A delete is a draft for two seconds, so this spares the link a file that lives for one.
const SETTLE_FOR: Duration = Duration::from_millis(3500);
const MAX_SETTLING: usize = 256;

/// How many files that people have asked for are remembered.
const MAX_URGENT: usize = 4096;

/// All that may become a job.
#[derive(Default)]
pub(super) struct Intake {
    /// Objects whose wants may have changed since the last poll.
    changed: Vec<ObjectId>,
    /// Waiting for the fast lane of each class, newest last.
    fresh: ByClass<VecDeque<(Duration, ObjectId)>>,
    /// New files that are being given a moment to turn out temporary, oldest first.
    settling: VecDeque<(Duration, ObjectId)>,
    urgent: VecDeque<ObjectId>,
    /// Begun, and without a source for now.
    suspended: HashMap<Key, Job>,
    sweeps: ByClass<Sweep>,
    repairs: Sweep,
}

impl Puller {
    pub fn handle_changed(&mut self, object: ObjectId) {
        self.intake.changed.push(object);
    }

    /// Anything may have changed.
    pub fn handle_unknown_changes(&mut self) {
        Class::BY_SIZE.into_iter().for_each(|class| self.intake.sweeps[class].restart());
        self.intake.repairs.restart();
    }

    /// The store has found more damage.
    pub fn handle_damage(&mut self) {
        self.intake.repairs.restart();
    }

    pub fn handle_news(&mut self) {
        Class::BY_SIZE.into_iter().for_each(|class| self.intake.sweeps[class].handle_news());
    }

    /// Somebody is waiting for these. They go before any that were asked for earlier.
    pub fn handle_urgent(&mut self, objects: Vec<ObjectId>) {
        objects.into_iter().rev().for_each(|object| self.intake.urgent.push_front(object));
        self.intake.urgent.truncate(MAX_URGENT);
    }

    pub(super) fn admit(&mut self, now: Duration, wants: &dyn Wants) {
        while self.has_room(Class::Urgent)
            && let Some(object) = self.intake.urgent.pop_front()
        {
            for wanted in wants.of(object) {
                self.take_on(now, wanted, Class::Urgent);
                self.hurry(wanted.key());
            }
        }
        for object in std::mem::take(&mut self.intake.changed) {
            self.review(now, object, wants.of(object));
        }
        while let Some((_, settled)) =
            self.intake.settling.pop_front_if(|(since, _)| now >= *since + SETTLE_FOR)
        {
            wants.of(settled).into_iter().for_each(|wanted| self.line_up(now, wanted));
        }
        for class in Class::BY_SIZE {
            self.admit_fresh(now, class, wants);
            self.sweep(now, class, wants);
        }
        self.take_on_repairs(now);
    }

    fn has_room(&self, class: Class) -> bool {
        self.active[class] < class.max_jobs()
    }

    /// Brings the jobs for `object` into line with what is wanted of it now.
    fn review(&mut self, now: Duration, object: ObjectId, wanted: Vec<Wanted>) {
        let is_stale = |key: &Key, job: &Job| {
            matches!(key, Key::File(of, _) if *of == object)
                && !wanted.iter().any(|wanted| job.is_for(wanted))
                && (wanted.is_empty() || !job.begun)
        };
        self.intake.suspended.retain(|key, job| !is_stale(key, job));
        let stale = self.jobs.range(Key::all_of(object)).filter(|(key, job)| is_stale(key, job));
        for key in stale.map(|(&key, _)| key).collect::<Vec<_>>() {
            if let Some(job) =
                self.remove(key).filter(|job| job.begun && !self.by_file.contains_key(&job.file))
            {
                self.actions.requests.extend(job.source().map(|source| (source, Request::Cancel(job.file))));
            }
        }
        for wanted in wanted {
            if self.may_be_temporary(&wanted) && self.intake.settling.len() < MAX_SETTLING {
                self.intake.settling.push_back((now, object));
            } else {
                self.line_up(now, wanted);
            }
        }
    }

    /// Whether it is a new file that would cost a slow link dear if it were gone in a moment.
    fn may_be_temporary(&self, wanted: &Wanted) -> bool {
        let is_far = self.peers.get(&wanted.author).is_some_and(Peer::is_far);
        wanted.base.is_none() && wanted.class() != Class::Small && is_far
    }

    fn line_up(&mut self, now: Duration, wanted: Wanted) {
        if wanted.class().fast_lane().is_some() {
            self.intake.fresh[wanted.fresh_class()].push_back((now, wanted.seen.object));
        } else {
            self.join_backlog(now, wanted);
        }
    }

    /// Only the order of arrival tells a fresh save from the end of a backlog, so the newest goes first.
    fn admit_fresh(&mut self, now: Duration, class: Class, wants: &dyn Wants) {
        let Some((fast, backlog)) = class.fast_lane() else { return };
        let of_class = |object| wants.of(object).into_iter().filter(|wanted| wanted.fresh_class() == class);
        while self.has_room(fast)
            && let Some((_, object)) = self.intake.fresh[class].pop_back()
        {
            of_class(object).for_each(|wanted| self.take_on(now, wanted, fast));
        }
        while let Some(&(since, object)) = self.intake.fresh[class].front()
            && (self.intake.fresh[class].len() > MAX_FRESH
                || now >= since + FRESH_FOR
                || self.active[class] < backlog)
        {
            self.intake.fresh[class].pop_front();
            of_class(object).for_each(|wanted| self.join_backlog(now, wanted));
        }
    }

    fn join_backlog(&mut self, now: Duration, wanted: Wanted) {
        if self.has_room(wanted.class()) {
            self.take_on(now, wanted, wanted.class());
        } else {
            self.intake.sweeps[wanted.class()].restart();
        }
    }

    fn sweep(&mut self, now: Duration, class: Class, wants: &dyn Wants) {
        // Waiting for some room saves opening the list for every file that finishes.
        if self.active[class] > class.max_jobs() * 3 / 4 {
            return;
        }
        let Some(mut cursor) = self.intake.sweeps[class].poll(now) else { return };
        let (mut count, mut stopped) = (0, false);
        wants.after(cursor, &mut |wanted| {
            stopped = (count >= SWEEP_STEP || !self.has_room(class)) && cursor != Some(wanted.seen.object);
            if !stopped {
                (count, cursor) = (count + 1, Some(wanted.seen.object));
                if wanted.class() == class
                    && self.intake.settling.iter().all(|&(_, object)| object != wanted.seen.object)
                {
                    self.take_on(now, wanted, class);
                }
            }
            !stopped
        });
        self.intake.sweeps[class].advance(cursor.filter(|_| stopped));
        self.actions.poll_again |= stopped;
    }

    fn take_on(&mut self, now: Duration, wanted: Wanted, class: Class) {
        let key = wanted.key();
        if let Some(job) = self.jobs.get_mut(&key) {
            job.outdated |= !job.is_for(&wanted);
            return;
        }
        if self.landing.contains_key(&key) {
            return;
        }
        // Only the author is sure to have a version that has been superseded.
        let resumable = |job: &Job| job.is_for(&wanted) || self.peers.contains_key(&wanted.author);
        if let Some(job) = self.intake.suspended.remove(&key).filter(resumable) {
            let outdated = !job.is_for(&wanted);
            return self.start(now, key, class, Job { route: Route::default(), outdated, ..job });
        }
        let assembly = Assembly::new(&self.store, wanted.content, Purpose::Incoming).and_then(|assembly| {
            Ok(match wanted.base {
                Some(base) if base.size > 0 && self.store.holds(base)? => assembly.based_on(base),
                _ => assembly,
            })
        });
        match assembly {
            Ok(assembly) => {
                self.start(now, key, class, Job::new(Some(wanted), wanted.content.into(), assembly))
            }
            Err(error) => {
                self.intake.sweeps[wanted.class()].handle_miss(now);
                self.pause(now, &error);
            }
        }
    }

    fn hurry(&mut self, key: Key) {
        self.leave_line(key);
        if let Some(job) = self.jobs.get_mut(&key).filter(|job| job.class != Class::Urgent) {
            self.active[std::mem::replace(&mut job.class, Class::Urgent)] -= 1;
            self.active[Class::Urgent] += 1;
            self.actions.requests.extend(job.source().map(|source| (source, Request::Hurry(job.file))));
        }
        self.go_on(key);
    }

    fn take_on_repairs(&mut self, now: Duration) {
        if self.intake.repairs.poll(now).is_none() {
            return;
        }
        self.intake.repairs.advance(None);
        for id in self.store.damaged() {
            if self.jobs.contains_key(&Key::Repair(id)) {
                continue;
            }
            match Assembly::repair(&self.store, id) {
                Ok(assembly) if self.has_room(Class::Urgent) => {
                    self.start(now, Key::Repair(id), Class::Urgent, Job::new(None, id.into(), assembly));
                }
                _ => self.intake.repairs.handle_miss(now),
            }
        }
    }

    /// Stores a blob of a file that is not being fetched just now. If that fails it is asked for again.
    pub(super) fn keep_for_later(&mut self, file: FileTag, blob: &Blob) {
        let _ = match self.intake.suspended.values_mut().find(|job| job.file == file) {
            Some(job) => job.assembly.accept(blob),
            None => self.store.put(blob, Purpose::Incoming).map(drop),
        };
    }

    /// No peer can supply the job for now.
    pub(super) fn give_up(&mut self, now: Duration, key: Key) {
        let Some(job) = self.remove(key) else { return };
        let Some(wanted) = job.wanted else { return self.intake.repairs.handle_miss(now) };
        // The version that has superseded it may be of any size.
        for class in Class::BY_SIZE.into_iter().filter(|&class| job.outdated || class == wanted.class()) {
            self.intake.sweeps[class].handle_miss(now);
        }
        let author_lacks = self.peers.get(&wanted.author).is_some_and(|author| !author.is_silent);
        if job.outdated && author_lacks {
            self.handle_changed(wanted.seen.object);
            self.actions.poll_again = true;
        } else if job.begun && wanted.class() != Class::Small && self.intake.suspended.len() < MAX_SUSPENDED {
            self.intake.suspended.insert(key, job);
        }
    }
}
