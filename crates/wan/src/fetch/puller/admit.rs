//! Which wants become jobs, and in which class.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};
use std::time::Duration;

use hawser_content::{Assembly, Blob, BlobId, Purpose};
use hawser_model::{ObjectId, SiteId};
use hawser_replica::Horizon;

use super::{Puller, Wants};
use crate::fetch::backlog::Backlog;
use crate::fetch::class::{ByClass, Class};
use crate::fetch::fresh::Fresh;
use crate::fetch::job::{Job, Key, Route, Wanted};
use crate::fetch::message::{FileTag, Request};
use crate::fetch::sweep::Sweep;

/// How many wants one poll looks at for each class, so that answers are not kept waiting.
const SWEEP_STEP: usize = 2048;

/// How many interrupted files keep what they have received until their source returns.
const MAX_SUSPENDED: usize = 64;

/// While there is a backlog, whose order is better, a walk looks at only so many wants, so often.
const SHORT_STEP: usize = 32;
const SHORT_STEP_EVERY: Duration = Duration::from_secs(1);

/// After any work, and with nothing else to wait for, the wants are walked this often. So one that was dropped costs only that long.
const LOOK_OVER_EVERY: Duration = Duration::from_secs(15);

/// How many fresh saves that nobody could supply are asked for again without waiting for a walk to find them.
const MAX_UNSUPPLIED: usize = 1024;

/// A delete is a draft for two seconds, so this spares the link a file that lives for one.
const SETTLE_FOR: Duration = Duration::from_millis(3500);
const MAX_SETTLING: usize = 256;

/// A version that is on its way is given up for one that is so many times smaller than what it still lacks. Sizes cannot
/// shrink for ever, so a busy file advances all the same.
const OVERTAKING_RATIO: u64 = 4;

/// How many files that people have asked for are remembered.
const MAX_URGENT: usize = 4096;

/// All that may become a job.
#[derive(Default)]
pub(super) struct Intake {
    /// Objects whose wants may have changed since the last poll.
    changed: Vec<ObjectId>,
    pub fresh: Fresh,
    /// The authors whose backlog of entries is still arriving.
    short_logs: BTreeSet<SiteId>,
    /// The authors whose small files wait only because their logs are very long.
    long_logs: BTreeSet<SiteId>,
    /// Fresh saves that nobody could supply, and when to ask for them again.
    unsupplied: Vec<ObjectId>,
    retries: Sweep,
    /// The versions that nobody could supply since the last poll, and whether each may have a successor to begin at once.
    given_up: Vec<(Wanted, bool)>,
    pub backlogs: ByClass<Backlog>,
    swept_at: ByClass<Duration>,
    /// See [`LOOK_OVER_EVERY`].
    look_over_at: Option<Duration>,
    /// New files that are being given a moment to turn out temporary, oldest first.
    settling: VecDeque<(Duration, ObjectId)>,
    urgent: VecDeque<ObjectId>,
    /// Begun, and without a source for now.
    pub suspended: HashMap<Key, Job>,
    sweeps: ByClass<Sweep>,
    repairs: Sweep,
    /// What the present walk of the damaged blobs has yet to find room for.
    damaged: Vec<BlobId>,
}

impl Intake {
    fn is_log_short(&self) -> bool {
        !self.short_logs.is_empty()
    }

    pub fn handle_started(&mut self, class: Class, wanted: &Wanted) {
        match class.is_fresh() {
            true => self.fresh.handle_started(wanted),
            false => self.backlogs[class].handle_started(wanted),
        }
    }

    pub fn handle_ended(&mut self, class: Class, wanted: &Wanted) {
        match class.is_fresh() {
            true => self.fresh.handle_ended(wanted),
            false => self.backlogs[class].handle_ended(wanted),
        }
    }
}

impl Puller {
    /// These entries are not fresh. It must be said before any of them is seen.
    pub fn handle_horizon(&mut self, horizon: &Horizon) {
        self.intake.fresh.handle_horizon(horizon);
    }

    /// The backlog of these `authors`' entries, and of no others, is [still arriving](crate::fetch::log_first).
    /// Some of those logs are very `long`.
    pub fn handle_entries_coming(&mut self, mut authors: BTreeSet<SiteId>, mut long: BTreeSet<SiteId>) {
        self.intake.short_logs.clone_from(&authors);
        let is_narrow = |author: &SiteId| self.plan.is_narrow(self.plan.me) || self.plan.is_narrow(*author);
        authors.retain(is_narrow);
        long.retain(|author| !is_narrow(author));
        for class in Class::BY_SIZE {
            let also = long.iter().filter(|_| class == Class::Small);
            self.intake.backlogs[class].hold_back(authors.iter().chain(also).copied().collect());
        }
        for ended in self.intake.long_logs.difference(&long).filter(|author| !is_narrow(author)) {
            self.intake.backlogs[Class::Small].sort_by_object(*ended);
        }
        self.intake.long_logs = long;
    }

    pub fn handle_changed(&mut self, object: ObjectId) {
        self.intake.changed.push(object);
    }

    /// Anything may have changed.
    pub fn handle_unknown_changes(&mut self) {
        Class::BY_SIZE.into_iter().for_each(|class| self.intake.sweeps[class].restart());
        self.intake.repairs.restart();
    }

    pub(super) fn handle_new_source(&mut self) {
        Class::BY_SIZE.into_iter().for_each(|class| self.intake.sweeps[class].handle_new_source());
        self.intake.repairs.handle_new_source();
        self.intake.retries.handle_new_source();
        self.used.has_new_folders |= self.terms.has_first();
    }

    /// The store has found more damage.
    pub fn handle_damage(&mut self) {
        self.intake.repairs.restart();
    }

    pub fn handle_news(&mut self) {
        Class::BY_SIZE.into_iter().for_each(|class| self.intake.sweeps[class].handle_news());
        self.intake.retries.handle_news();
    }

    /// Somebody is waiting for these. They go before any that were asked for earlier.
    pub fn handle_urgent(&mut self, objects: Vec<ObjectId>) {
        objects.into_iter().rev().for_each(|object| self.intake.urgent.push_front(object));
        self.intake.urgent.truncate(MAX_URGENT);
    }

    pub(super) fn admit(&mut self, now: Duration, wants: &dyn Wants) {
        self.take_back_what_fits(wants);
        for (wanted, may_be_superseded) in std::mem::take(&mut self.intake.given_up) {
            if may_be_superseded && wants.still(wanted.seen).is_none() {
                self.handle_changed(wanted.seen.object);
            }
            self.take_on_next_fork(now, wanted, wants);
        }
        while self.has_room(Class::Urgent)
            && let Some(object) = self.intake.urgent.pop_front()
        {
            for wanted in wants.of(object) {
                self.take_on(now, wanted, Class::Urgent);
                self.hurry(wanted.key());
            }
        }
        let mut idle = Vec::from_iter(Class::BY_SIZE.into_iter().filter(|&class| self.is_idle(class, wants)));
        if self.intake.retries.poll(now).is_some() {
            self.intake.retries.advance(None);
            self.intake.changed.append(&mut self.intake.unsupplied);
        }
        let (mut changed, mut once) = (std::mem::take(&mut self.intake.changed), HashSet::new());
        changed.retain(|object| once.insert(*object));
        for (wanted, object) in wants.of_each(&changed).into_iter().zip(changed) {
            for old in wanted.iter().filter(|it| self.intake.fresh.is_backlog(it)) {
                idle.retain(|&class| class != old.class());
            }
            self.review(now, object, wanted);
        }
        while let Some((_, settled)) =
            self.intake.settling.pop_front_if(|(since, _)| now >= *since + SETTLE_FOR)
        {
            for key in self.jobs.range(Key::all_of(settled)).map(|(&key, _)| key).collect::<Vec<_>>() {
                self.jobs.entry(key).and_modify(|job| job.settling = false);
                self.go_on(key);
            }
            wants.of(settled).into_iter().for_each(|wanted| self.line_up(now, wanted));
        }
        self.admit_fresh(now, &idle, wants);
        self.admit_used(now, wants);
        self.admit_backlog(now, Class::Used, wants);
        self.look_over(now);
        for class in Class::BY_SIZE {
            self.sweep(now, class, wants);
            self.admit_backlog(now, class, wants);
        }
        self.take_on_repairs(now);
    }

    /// An author can have several forks of one file, and a missing one has stand-ins. They share a job, so they take turns.
    fn take_on_next_fork(&mut self, now: Duration, given_up: Wanted, wants: &dyn Wants) {
        let forks = wants.of(given_up.seen.object).into_iter().filter(|it| it.key() == given_up.key());
        let next = forks.skip_while(|it| it.seen != given_up.seen).nth(1);
        if let Some(next) = next.filter(|next| self.has_room(next.class())) {
            self.intake.suspended.retain(|_, job| !job.is_for(&given_up));
            self.take_on(now, next, next.class());
        }
    }

    pub(super) fn has_room(&self, class: Class) -> bool {
        // Large files that have once crowded each other out would do so again.
        self.active[class]
            < if class == Class::Large && self.cramp.has_set_aside() { 1 } else { class.max_jobs() }
    }

    /// Brings the jobs for `object` into line with what is wanted of it now.
    fn review(&mut self, now: Duration, object: ObjectId, wanted: Vec<Wanted>) {
        let is_stale = |key: &Key, job: &Job| {
            let successors = || wanted.iter().filter(|it| it.key() == *key).map(|it| it.content.size);
            let is_overtaken = || {
                successors().max().is_some_and(|size| size < job.assembly.missing_bytes() / OVERTAKING_RATIO)
            };
            // It was out of date before the link came up. A backlog ends, so this cannot go on for ever.
            let is_replaced = || {
                let can_be_had = |it: &Wanted| it.stored || self.peers.contains_key(&it.author);
                let mut successors = wanted.iter().filter(|it| it.key() == *key);
                job.is_early
                    && successors.any(|it| self.intake.fresh.was_saved_before_link_up(it) && can_be_had(it))
            };
            matches!(key, Key::File { object: of, .. } if *of == object)
                && !wanted.iter().any(|wanted| job.is_for(wanted))
                && (!job.begun
                    || is_overtaken()
                    || is_replaced()
                    || wanted.iter().all(|wanted| wanted.base.map(FileTag::from) == Some(job.file)))
        };
        self.intake.suspended.retain(|key, job| !is_stale(key, job));
        let stale = self.jobs.range(Key::all_of(object)).filter(|(key, job)| is_stale(key, job));
        for key in stale.map(|(&key, _)| key).collect::<Vec<_>>() {
            if let Some(job) =
                self.remove(key).filter(|job| job.begun && !self.by_file.contains_key(&job.file))
                && let Some(source) = job.source()
            {
                self.actions.requests.push((source, Request::Cancel(job.file)));
                // Its refusals must not count against the next version's job, which has the same key.
                self.peers.entry(source).and_modify(|peer| peer.withdraw(job.file));
            }
        }
        for wanted in wanted {
            if !self.should_settle(&wanted) || self.intake.settling.len() == MAX_SETTLING {
                self.line_up(now, wanted);
                continue;
            }
            self.intake.settling.push_back((now, object));
            // The way down a large file's lists takes several round trips, and next to no bytes.
            let (key, is_linked) = (wanted.key(), self.plan.root(wanted.author).is_some());
            if wanted.class() == Class::Large
                && is_linked
                && self.has_room(Class::Large)
                && !self.jobs.contains_key(&key)
            {
                self.take_on(now, wanted, Class::Large);
                self.jobs.entry(key).and_modify(|job| job.settling = true);
            }
        }
    }

    /// Whether it is a new file that would cost a slow link dear if it were gone in a moment, or one
    /// whose author will now be opening its links again, and can spare the primary sending it to all.
    fn should_settle(&self, wanted: &Wanted) -> bool {
        wanted.class() != Class::Small
            && match self.plan.root(wanted.author) {
                Some(_) => self.plan.is_dear(wanted.author) && wanted.base.is_none(),
                None => !wanted.stored && self.once_linked.contains(&wanted.author),
            }
    }

    fn line_up(&mut self, now: Duration, wanted: Wanted) {
        if self.goes_first(&wanted) {
            return self.take_on(now, wanted, Class::Used);
        }
        for wanted in self.intake.fresh.push(now, wanted) {
            self.join_backlog(wanted);
        }
    }

    /// Whether there is no backlog: none in hand, none in the log to come, and none that a walk is about to find.
    fn is_idle(&self, class: Class, wants: &dyn Wants) -> bool {
        let walk_finds_any = || {
            let (mut left, mut is_found) = (SWEEP_STEP, false);
            wants.after(None, &mut |wanted| {
                (left, is_found) = (left - 1, self.intake.fresh.is_backlog(&wanted));
                left > 0 && !is_found
            });
            is_found
        };
        let sweep = &self.intake.sweeps[class];
        let is_in_hand = self.active[class] + self.intake.backlogs[class].len() > 0;
        !(is_in_hand
            || self.intake.is_log_short()
            || sweep.has_misses()
            || sweep.is_due() && walk_finds_any())
    }

    /// The `idle` classes have no backlog, but for what a flood has added in this poll.
    fn admit_fresh(&mut self, now: Duration, idle: &[Class], wants: &dyn Wants) {
        for class in Class::FRESH {
            while self.has_room(class)
                && let Some(wanted) = self.intake.fresh.pop(now, class)
            {
                let Some(wanted) = wants.still(wanted.seen) else { continue };
                // The newest goes first here, so a file that is saved all the time would never get to that one.
                if let Some(pinned) = wants.pinned_before(&wanted).filter(|it| self.has_room(it.class())) {
                    self.take_on(now, pinned, pinned.class());
                }
                self.take_on(now, wanted, class);
                // It waits for any earlier version that is on its way, and that must not wait for the backlog.
                let is_behind = |job: &Job| {
                    !job.class.is_fresh() && job.wanted.is_some_and(|it| it.class() == Class::Small)
                };
                if self.jobs.get(&wanted.key()).is_some_and(|job| is_behind(job)) {
                    self.hurry(wanted.key());
                }
            }
        }
        for &class in idle {
            for wanted in self.intake.fresh.take_bursts(now, class) {
                tracing::debug!(content = ?wanted.content, ?class, "a burst has nothing to pass");
                self.join_backlog(wanted);
            }
        }
    }

    fn join_backlog(&mut self, wanted: Wanted) {
        let class = if self.is_used(&wanted) { Class::Used } else { wanted.class() };
        if !self.intake.backlogs[class].push(wanted.author, wanted.seen) {
            self.intake.sweeps[wanted.class()].restart();
        }
    }

    fn admit_backlog(&mut self, now: Duration, class: Class, wants: &dyn Wants) {
        self.intake.backlogs[class].shares_a_link =
            self.plan.own.is_slow && self.plan.is_narrow(self.plan.me);
        let mut read_ahead = HashMap::<_, Vec<Wanted>>::new();
        for step in 0..SWEEP_STEP {
            let has_room = self.has_room(class);
            let backlog = &mut self.intake.backlogs[class];
            let Some((author, seen)) = backlog.next(now).filter(|_| has_room) else { return };
            if !read_ahead.contains_key(&seen.object) {
                let room = class.max_jobs().saturating_sub(self.active[class]).min(SWEEP_STEP - step);
                let objects = backlog.upcoming(now, author, room);
                read_ahead.extend(objects.iter().copied().zip(wants.of_each(&objects)));
            }
            let wanted = read_ahead[&seen.object].iter().copied().find(|wanted| wanted.seen == seen);
            backlog.pop(author);
            wanted.into_iter().for_each(|wanted| self.take_on(now, wanted, class));
        }
        self.actions.poll_again = true;
    }

    fn look_over(&mut self, now: Duration) {
        let intake = &mut self.intake;
        if intake.is_log_short() || Class::ALL.into_iter().any(|class| intake.backlogs[class].len() > 0) {
            intake.look_over_at = Some(now + LOOK_OVER_EVERY);
        }
        if intake.look_over_at.take_if(|at| now >= *at).is_some() {
            Class::BY_SIZE.into_iter().for_each(|class| intake.sweeps[class].look_over());
            self.pass_over_standstills(now);
        }
        if !self.jobs.is_empty() {
            self.intake.look_over_at.get_or_insert(now + LOOK_OVER_EVERY);
        }
    }

    fn sweep(&mut self, now: Duration, class: Class, wants: &dyn Wants) {
        // Waiting for some room saves opening the list for every file that finishes.
        let step = match self.intake.backlogs[class].len() {
            0 if self.active[class] <= class.max_jobs() * 3 / 4 => SWEEP_STEP,
            1.. if self.has_room(class) && now >= self.intake.swept_at[class] + SHORT_STEP_EVERY => {
                SHORT_STEP
            }
            _ => return,
        };
        self.intake.swept_at[class] = now;
        let Some(mut cursor) = self.intake.sweeps[class].poll(now) else { return };
        let (mut count, mut stopped) = (0, false);
        wants.after(cursor, &mut |wanted| {
            stopped = (count >= step || !self.has_room(class)) && cursor != Some(wanted.seen.object);
            if !stopped {
                (count, cursor) = (count + 1, Some(wanted.seen.object));
                if wanted.class() == class
                    && self.intake.settling.iter().all(|&(_, object)| object != wanted.seen.object)
                {
                    match self.intake.fresh.class_of(&wanted) {
                        Some(_) => self.line_up(now, wanted),
                        None => self.take_on(now, wanted, class),
                    }
                }
            }
            !stopped
        });
        self.intake.sweeps[class].advance(cursor.filter(|_| stopped));
        self.actions.poll_again |= stopped;
    }

    pub(super) fn take_on(&mut self, now: Duration, wanted: Wanted, class: Class) {
        let key = wanted.key();
        let class = self.intake.fresh.class_of(&wanted).filter(|_| class == wanted.class()).unwrap_or(class);
        let class = if class != Class::Urgent && self.goes_first(&wanted) { Class::Used } else { class };
        if let Some(job) = self.jobs.get_mut(&key) {
            job.outdated |= !job.is_for(&wanted);
            return;
        }
        if self.landing.contains_key(&key) || class != Class::Urgent && self.cramp.keeps_out(&wanted) {
            return;
        }
        // Only the author is sure to have a version that has been superseded.
        let resumable = |job: &Job| job.is_for(&wanted) || self.plan.root(wanted.author).is_some();
        if let Some(job) = self.intake.suspended.remove(&key).filter(resumable) {
            let outdated = !job.is_for(&wanted);
            return self.start(
                now,
                key,
                class,
                Job { route: Route::default(), outdated, settling: false, ..job },
            );
        }
        let assembly = Assembly::new(&self.store, wanted.content, Purpose::Incoming).and_then(|assembly| {
            Ok(match wanted.base {
                Some(base) if base.size > 0 && self.store.holds(base)? => assembly.based_on(base),
                _ => assembly,
            })
        });
        match assembly {
            Ok(assembly) => {
                let is_early = self.intake.short_logs.contains(&wanted.author)
                    && !class.is_fresh()
                    && class != Class::Urgent;
                let job = Job::new(Some(wanted), wanted.content.into(), assembly);
                self.start(now, key, class, Job { is_early, ..job })
            }
            Err(error) => {
                self.intake.sweeps[wanted.class()].handle_miss(now);
                self.pause(now, &error);
            }
        }
    }

    pub(super) fn hurry(&mut self, key: Key) {
        if let Some(job) = self.jobs.get(&key).filter(|job| job.class != Class::Urgent) {
            self.actions.requests.extend(job.source().map(|source| (source, Request::Hurry(job.file))));
        }
        self.reclass(key, Class::Urgent);
    }

    /// Has a job ask in another class from now on.
    pub(super) fn reclass(&mut self, key: Key, class: Class) {
        self.leave_line(key);
        if let Some(job) = self.jobs.get_mut(&key) {
            let before = std::mem::replace(&mut job.class, class);
            self.active[before] -= 1;
            self.active[class] += 1;
            if let Some(wanted) = &job.wanted {
                self.intake.handle_ended(before, wanted);
                self.intake.handle_started(class, wanted);
            }
        }
        self.go_on(key);
    }

    fn take_on_repairs(&mut self, now: Duration) {
        if self.intake.damaged.is_empty() && self.intake.repairs.poll(now).is_some() {
            self.intake.repairs.advance(None);
            self.intake.damaged = self.store.damaged();
        }
        while self.has_room(Class::Urgent)
            && let Some(id) = self.intake.damaged.pop()
        {
            if self.jobs.contains_key(&Key::Repair(id)) {
                continue;
            }
            match Assembly::repair(&self.store, id) {
                Ok(assembly) => {
                    self.start(now, Key::Repair(id), Class::Urgent, Job::new(None, id.into(), assembly))
                }
                Err(_) => self.intake.repairs.handle_miss(now),
            }
        }
    }

    /// Stores a blob of a file that is not being fetched just now. If that fails it is asked for again.
    pub(super) fn keep_for_later(&mut self, from: SiteId, file: FileTag, blob: &Blob) {
        let _ = match self.intake.suspended.values_mut().find(|job| job.file == file) {
            Some(job) => {
                self.actions.note_fetched(from, job, blob);
                job.assembly.accept(blob)
            }
            None => self.store.put(blob, Purpose::Incoming).map(drop),
        };
    }

    /// No peer can supply the job for now.
    pub(super) fn give_up(&mut self, now: Duration, key: Key) {
        let Some(job) = self.remove(key) else { return };
        if let Key::Recall(_) = key {
            self.unrecalled.insert(key, now);
            return;
        }
        let Some(wanted) = job.wanted else { return self.intake.repairs.handle_miss(now) };
        // The version that has superseded it may be of any size.
        for class in Class::BY_SIZE.into_iter().filter(|&class| job.outdated || class == wanted.class()) {
            self.intake.sweeps[class].handle_miss(now);
        }
        if job.class.is_fresh() && self.intake.unsupplied.len() < MAX_UNSUPPLIED {
            self.intake.unsupplied.push(wanted.seen.object);
            self.intake.retries.handle_miss(now);
        }
        let author_lacks = self.peers.get(&wanted.author).is_some_and(|author| !author.is_silent);
        let is_worth_keeping = job.begun && wanted.class() != Class::Small;
        let moves_on = job.outdated && (author_lacks || !is_worth_keeping);
        self.intake.given_up.push((wanted, moves_on));
        if moves_on {
            self.actions.poll_again = true;
        } else if is_worth_keeping && self.intake.suspended.len() < MAX_SUSPENDED {
            // With a link for minutes a day, each day's backlog would otherwise begin a large file anew.
            self.intake.suspended.insert(key, Job { is_early: false, ..job });
        }
    }
}
