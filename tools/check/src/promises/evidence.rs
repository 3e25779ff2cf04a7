//! A history, indexed, and the reasoning that several checks share.

use std::collections::{BTreeMap, HashMap};
use std::ops::Deref;

use rustix::io::Errno;

use super::outages::{Condition, holds, longest_without, total_without};
use crate::history::{
    Call, Entry, Fault, FaultKind, History, Micros, NEVER, Op, Outcome, Pattern, SECOND, Save, Seen, Version,
};
use crate::layout::{file_key, site_of};

/// A save by replacement is one change only if its name is refilled this soon.
const REPLACEMENT_WINDOW: Micros = 2 * SECOND;

/// A draft is sealed at its node's first look after that window.
const LONGEST_DRAFT: Micros = REPLACEMENT_WINDOW + SECOND / 2;
/// A site that has a majority has a leader again this soon.
const FAILOVER: Micros = 10 * SECOND;
/// A write to a file that stays open is saved this soon.
pub const OPEN_FILE_SAVED: Micros = 30 * SECOND;

/// What a call gets when somebody else has changed the names that it uses. It then had no effect.
pub const LOST_RACE: &[Errno] =
    &[Errno::NOENT, Errno::EXIST, Errno::NOTEMPTY, Errno::NOTDIR, Errno::ISDIR, Errno::INVAL];

/// Whether the node of `call` ended during one of these steps.
pub fn lost_its_mount_in(call: &Call, steps: &[&str]) -> bool {
    matches!(&call.outcome, Outcome::Failed(error)
        if error.is(&[Errno::CONNABORTED, Errno::NOTCONN]) && steps.iter().any(|step| error.text.starts_with(step)))
}

/// A save, and the call that made it.
#[derive(Clone, Copy)]
pub struct Saved<'a> {
    pub call: &'a Call,
    pub save: &'a Save,
}

impl Saved<'_> {
    /// Whether it stopped or dawdled in its gap, so that its steps may travel one by one.
    pub fn came_apart(&self) -> bool {
        let pattern = self.save.pattern;
        (pattern.vacates() || pattern.empties())
            && self.call.gap >= REPLACEMENT_WINDOW
            && !(self.call.gap == NEVER && self.call.failed_with(LOST_RACE))
    }

    /// Whether it was rewriting its file and never finished. What it had written may be kept as a copy.
    pub fn is_unfinished(&self) -> bool {
        matches!(self.save.pattern, Pattern::Truncate | Pattern::Fsync | Pattern::Redirect)
            && !self.call.acknowledged()
            && !matches!(&self.call.outcome, Outcome::Failed(error) if error.text.starts_with("stat"))
            && !self.found_no_room("open")
            || matches!(self.save.pattern, Pattern::Vim | Pattern::Patch)
                && self.lost_its_mount_in(&["write"])
    }

    /// Whether its node ended while it was writing a new file, or a temporary one. What it had written may be kept under a marked name.
    pub fn left_new_file(&self) -> bool {
        (self.save.pattern == Pattern::Create || !self.save.pattern.in_place())
            && self.lost_its_mount_in(&["write", "fsync", "close"])
    }

    /// Whether its node ended during one of these steps.
    pub fn lost_its_mount_in(&self, steps: &[&str]) -> bool {
        lost_its_mount_in(self.call, steps)
    }

    /// Whether a full disk refused a write to its new file, after which its `close` saved the others.
    /// A file that it overwrites must keep its last whole version.
    pub fn cut_short(&self) -> bool {
        matches!(self.save.pattern, Pattern::Create | Pattern::Vim) && self.found_no_room("write")
    }

    /// Whether a full disk refused its `fsync`, and its `close` then succeeded. That is a save like any other.
    pub fn saved_by_close(&self) -> bool {
        self.found_no_room("fsync")
    }

    fn found_no_room(&self, step: &str) -> bool {
        let refused =
            |error: &crate::history::Error| error.is(&[Errno::NOSPC]) && error.text.starts_with(step);
        self.save.pattern.in_place() && matches!(&self.call.outcome, Outcome::Failed(error) if refused(error))
    }
}

/// One node's tree after the fleet had settled.
pub struct Survey<'a> {
    pub call: &'a Call,
    pub tree: &'a BTreeMap<String, Entry>,
}

impl Survey<'_> {
    /// Each file that holds a whole version.
    pub fn versions(&self) -> impl Iterator<Item = (&str, Version)> {
        self.tree.iter().filter_map(|(path, entry)| match entry.seen {
            Some(Seen::Whole(version)) => Some((path.as_str(), version)),
            _ => None,
        })
    }
}

pub struct Evidence<'a> {
    history: &'a History,
    /// Multiplies every limit on time.
    pub slowness: u64,
    /// By [`file_key`].
    pub saves: BTreeMap<&'a str, Vec<Saved<'a>>>,
    pub by_version: HashMap<Version, Saved<'a>>,
    pub surveys: Vec<Survey<'a>>,
    /// Each `hawser wait` that succeeded.
    pub waits: Vec<&'a Call>,
    /// Each bundle that was applied, with the site and time of its export.
    pub bundles: Vec<(&'a Call, &'a str, Micros)>,
}

impl Deref for Evidence<'_> {
    type Target = History;

    fn deref(&self) -> &History {
        self.history
    }
}

impl<'a> Evidence<'a> {
    pub fn new(history: &'a History, slowness: u64) -> Self {
        let waits = history.calls.iter().filter(|call| call.op == Op::Wait && call.acknowledged()).collect();
        let mut evidence = Self {
            history,
            slowness,
            saves: BTreeMap::new(),
            by_version: HashMap::new(),
            surveys: vec![],
            waits,
            bundles: vec![],
        };
        for call in &history.calls {
            if let Op::Save(save) = &call.op {
                evidence.saves.entry(file_key(&save.path)).or_default().push(Saved { call, save });
                evidence.by_version.insert(save.version, Saved { call, save });
            } else if let Op::Apply(source, exported) = &call.op {
                if call.acknowledged() {
                    // One that says that it holds only bytes has the time 0. Only forgetting excuses that.
                    let carried = history
                        .faults()
                        .iter()
                        .filter(|it| it.kind == FaultKind::Bundle && it.began <= call.start);
                    let began = carried
                        .map(|it| it.began)
                        .max()
                        .filter(|_| *exported == 0 && !evidence.forgets_by(call.end));
                    evidence.bundles.push((call, source, began.unwrap_or(*exported)));
                }
            } else if let Outcome::Tree(tree) = &call.outcome {
                evidence.surveys.push(Survey { call, tree });
            }
        }
        evidence
    }

    /// All saves of the file at this path.
    pub fn saves_of(&self, path: &str) -> &[Saved<'a>] {
        self.saves.get(file_key(path)).map_or(&[], Vec::as_slice)
    }

    /// One survey for each different final tree. That there are several is another check's business.
    pub fn final_trees(&self) -> impl Iterator<Item = &Survey<'a>> {
        let is_new =
            |index: usize| self.surveys[..index].iter().all(|seen| seen.tree != self.surveys[index].tree);
        (0..self.surveys.len()).filter(move |&index| is_new(index)).map(|index| &self.surveys[index])
    }

    /// Of the waits that had succeeded at a call's site when it began, the one that covers most.
    pub fn last_wait_before(&self, call: &Call) -> Option<&'a Call> {
        let over = |wait: &&Call| wait.site() == call.site() && self.before(wait.end, call.start);
        self.waits.iter().copied().filter(over).max_by_key(|wait| wait.start)
    }

    /// The sites that may have committed at some moment of this time. It is one, unless the primary changed.
    pub fn primaries(&self, from: Micros, to: Micros) -> Vec<&'a str> {
        let mut primaries = vec![self.history.fleet.primary()];
        for change in self.history.faults() {
            if matches!(change.kind, FaultKind::Handover | FaultKind::Takeover) {
                if change.lifted < from {
                    primaries = vec![&change.targets[0]];
                } else if change.began <= to {
                    primaries.extend(change.targets.iter().map(String::as_str));
                }
            }
        }
        primaries
    }

    /// The site that was the primary for all of this time, if one was.
    pub fn primary(&self, from: Micros, to: Micros) -> Option<&'a str> {
        if let [primary] = self.primaries(from, to)[..] { Some(primary) } else { None }
    }

    /// Whether a change cannot have reached the primary by the end of a later call.
    pub fn kept_from_primary(&self, change: &Call, later: &Call) -> bool {
        let parted = |primary: &&str| self.parted(change.site(), primary, change.start, later.end);
        self.primaries(change.start, later.end).iter().all(parted)
    }

    /// Whether commits may have been taken back between two calls: by a takeover, or because the primary
    /// lost its disks. A site that has heard of a takeover may no longer call those commits `committed`,
    /// though they are in its log until it has adopted the new one.
    pub fn order_may_change(&self, earlier: &Call, later: &Call) -> bool {
        let ends = |takeover: &Fault| if earlier.op == Op::Status { takeover.over } else { takeover.lifted };
        self.may_fork(earlier.start, later.end, ends, |loss| self.primaries(loss.began, loss.began))
    }

    /// Whether two sites may have had logs that contradict each other during this time. Old disks can also
    /// make a former primary take itself for the present one.
    pub fn may_be_forked(&self, from: Micros, to: Micros) -> bool {
        self.may_fork(from, to, |takeover| takeover.over, |loss| self.primaries(0, loss.began))
    }

    /// Whether some site may have been adopting another's state, and so taking in changes in any order.
    pub fn may_be_adopting(&self, from: Micros, to: Micros) -> bool {
        let is_recent_loss = |fault: &Fault| {
            fault.kind.loses_saves() && fault.began < to && !self.settled_within(fault.began, from)
        };
        self.may_be_forked(from, to) || self.forgets_by(to) && self.faults().iter().any(is_recent_loss)
    }

    fn may_fork(
        &self,
        from: Micros,
        to: Micros,
        ends: impl Fn(&Fault) -> Micros,
        committers: impl Fn(&Fault) -> Vec<&'a str>,
    ) -> bool {
        self.faults().iter().filter(|fault| fault.began <= to).any(|fault| match fault.kind {
            FaultKind::Takeover => from <= ends(fault),
            kind if kind.loses_saves() => {
                committers(fault).contains(&site_of(&fault.targets[0]))
                    && !self.settled_within(fault.began, from)
            }
            _ => false,
        })
    }

    /// Whether the fleet settled at some moment of this time.
    pub fn settled_within(&self, from: Micros, to: Micros) -> bool {
        self.settled.iter().any(|time| (from..to).contains(time))
    }

    /// Whether a partition kept two sites from hearing of each other for all of this time.
    pub fn parted(&self, a: &str, b: &str, from: Micros, to: Micros) -> bool {
        let parts = |fault: &Fault| {
            matches!(fault.kind, FaultKind::Partition | FaultKind::Flap)
                && fault.hits(a) != fault.hits(b)
                && fault.in_force <= from
                && to <= fault.lifted
                && !self.bundle_crosses(fault, from, to)
        };
        self.faults().iter().any(parts)
    }

    /// Whether a bundle may have been on its way from one side of a cut to the other during this time.
    pub fn bundle_crosses(&self, cut: &Fault, from: Micros, to: Micros) -> bool {
        let mut bundles = self.faults().iter().filter(|it| it.kind == FaultKind::Bundle);
        bundles.any(|it| {
            it.began <= to && from <= it.over && cut.hits(&it.targets[0]) != cut.hits(&it.targets[1])
        })
    }

    /// Whether the retention may have been nothing by this time.
    pub fn forgets_by(&self, time: Micros) -> bool {
        self.faults().iter().any(|fault| fault.kind == FaultKind::Forget && fault.began <= time)
    }

    /// Whether a site had been, or was being, retired by this time.
    pub fn is_retired(&self, site: &str, time: Micros) -> bool {
        self.faults().iter().any(|it| it.kind == FaultKind::Retire && it.hits(site) && it.began <= time)
    }

    /// The losses of disks after a call, at its site.
    fn losses_after(&self, call: &Call) -> impl Iterator<Item = &'a Fault> {
        self.history.faults().iter().filter(|fault| {
            fault.kind.loses_saves()
                && site_of(&fault.targets[0]) == call.site()
                && call.start < fault.in_force
        })
    }

    /// The loss of disks that may have taken the only trace of a call, since the fleet had not settled.
    pub fn endangered(&self, call: &Call) -> Option<&'a Fault> {
        self.losses_after(call).find(|loss| !self.settled_within(call.start, loss.in_force))
    }

    /// Whether a call's site had lost its disks, and the fleet had not settled since.
    pub fn has_old_disks(&self, call: &Call) -> bool {
        self.faults().iter().any(|fault| {
            fault.kind.loses_saves()
                && site_of(&fault.targets[0]) == call.site()
                && fault.in_force < call.end
                && !self.settled_within(fault.in_force, call.start)
        })
    }

    /// Whether a site had lost its disks since a call, and may not yet have been told of it again.
    pub fn is_not_back(&self, call: &Call, later: &Call) -> bool {
        let is_recent = |loss: &Fault| !self.settled_within(loss.in_force, later.start);
        later.op != Op::Survey
            && self.losses_after(call).any(|loss| loss.in_force < later.end && is_recent(loss))
    }

    /// Whether a backup that has been restored may have left a copy of this file, or a record about it.
    pub fn may_be_doubled(&self, path: &str, look: &Call) -> bool {
        !self.doubled_changes(path, look).is_empty()
    }

    /// The changes of a file that were made a second time and may show that, as `docs/site.md` allows: they were
    /// under way or still drafts in a backup that has been restored, and the file went on changing.
    pub fn doubled_changes(&self, path: &str, look: &Call) -> Vec<&'a Call> {
        let mut doubled = Vec::new();
        for (backup, _) in self.restored_backups(look) {
            let changes = self.history.calls.iter().filter_map(|call| {
                let stays_a_draft = match call.op {
                    Op::Save(_) | Op::Add(..) | Op::Delete(_) | Op::Move(..) | Op::Turn(..) => LONGEST_DRAFT,
                    Op::Append(..) => OPEN_FILE_SAVED,
                    _ => return None,
                };
                (file_key(call.op.path()) == file_key(path)).then_some((call, stays_a_draft))
            });
            let changes: Vec<_> = changes.collect();
            if changes.iter().any(|(call, _)| backup.began <= call.end) {
                let caught = changes.into_iter().filter(|(call, stays_a_draft)| {
                    backup.hits(&call.node)
                        && call.start <= backup.in_force
                        && !self.has_had(*stays_a_draft, call, backup.began)
                });
                doubled.extend(caught.map(|(call, _)| call));
            }
        }
        doubled
    }

    /// The busy backups that had been restored by the end of a call, each with its restore.
    pub fn restored_backups(&self, look: &Call) -> impl Iterator<Item = (&'a Fault, &'a Fault)> {
        let of_kind = |kind| self.history.faults().iter().filter(move |fault| fault.kind == kind);
        let backups = of_kind(FaultKind::Backup).filter(|backup| backup.detail == "for BusyBackup");
        backups.zip(of_kind(FaultKind::BusyBackup)).filter(|(_, restore)| restore.in_force < look.end)
    }

    /// Whether a call's site has had so much time since. Its drafts wait while it has no leader, or no room.
    fn has_had(&self, span: Micros, call: &Call, by: Micros) -> bool {
        let while_it = |test: fn(&Condition) -> bool| move |time| holds(self, &call.node, time, test);
        let from = call.end.min(by);
        total_without(self, from, by, while_it(|it| it.is_degraded() || it.is_full())) > span
            || longest_without(self, from, by, while_it(|it| it.lacks_majority())) > span + FAILOVER
    }

    /// Whether the effect of `earlier` can have been showing where `later` was made.
    pub fn could_see(&self, later: &Call, earlier: &Call) -> bool {
        !self.before(later.end, earlier.start)
            && !self.parted(later.site(), earlier.site(), earlier.start, later.end)
    }

    /// Whether `a` certainly took effect before `b`, if at all. Both are at one site.
    pub fn precedes(&self, a: &Call, b: &Call) -> bool {
        if a.client == b.client { a.start < b.start } else { a.acknowledged() && self.before(a.end, b.start) }
    }

    /// The save, its parent, and so on, for as long as each is one change to the one before.
    pub fn lineage(&self, saved: Saved<'a>) -> impl Iterator<Item = Saved<'a>> {
        std::iter::successors(Some(saved), |child| {
            let parent = child.save.parent.filter(|_| !child.came_apart())?;
            self.by_version.get(&parent).copied()
        })
    }

    /// Whether it may be an edit of a file that was deleted and forgotten, which belongs in `Recovered/`: a save of that
    /// document came apart, the fleet has forgotten since, and this one's site has been restored from a backup.
    pub fn may_edit_forgotten_file(&self, saved: Saved) -> bool {
        let Some(apart) = self.unravelled(&saved.save.path) else { return false };
        let faults = || self.history.faults().iter().filter(|fault| fault.began < saved.call.end);
        let is_restore = |fault: &&Fault| matches!(fault.kind, FaultKind::OldSite | FaultKind::BusyBackup);
        faults().filter(is_restore).any(|restore| restore.hits(&saved.call.node))
            && faults().any(|fault| fault.kind == FaultKind::Forget && apart.start < fault.over)
    }

    /// Whether a clean stop of its node broke off the writing of its new file. What it had written must be kept.
    pub fn was_stopped(&self, saved: Saved) -> bool {
        let call = saved.call;
        let met = |fault: &Fault| {
            fault.kind == FaultKind::Stop
                && fault.hits(&call.node)
                && fault.began <= call.end
                && call.start <= fault.in_force
        };
        saved.left_new_file() && saved.lost_its_mount_in(&["write"]) && self.faults().iter().any(met)
    }

    /// The first save of a file that came apart with its name vacant. It is then a delete and a new file,
    /// so the name may be missing, and other sites' edits of the old file come back beside the new one.
    pub fn unravelled(&self, path: &str) -> Option<&'a Call> {
        let apart =
            self.saves_of(path).iter().filter(|saved| saved.came_apart() && saved.save.pattern.vacates());
        apart.map(|saved| saved.call).min_by_key(|call| call.start)
    }
}
