//! A history, indexed, and the reasoning that several checks share.

use std::collections::{BTreeMap, HashMap};
use std::ops::Deref;

use rustix::io::Errno;

use crate::history::{
    Call, Entry, Fault, FaultKind, History, Micros, NEVER, Op, Outcome, SECOND, Save, Seen, Version,
};
use crate::layout::{file_key, site_of};

/// A save by replacement is one change only if its name is refilled this soon.
const REPLACEMENT_WINDOW: Micros = 2 * SECOND;

/// What a call gets when somebody else has changed the names that it uses. It then had no effect.
pub const LOST_RACE: &[Errno] =
    &[Errno::NOENT, Errno::EXIST, Errno::NOTEMPTY, Errno::NOTDIR, Errno::ISDIR, Errno::INVAL];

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

    /// Whether a full disk refused one of its writes, after which its `close` saved the others.
    pub fn cut_short(&self) -> bool {
        let refused =
            |error: &crate::history::Error| error.is(&[Errno::NOSPC]) && error.text.starts_with("write");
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
        };
        for call in &history.calls {
            if let Op::Save(save) = &call.op {
                evidence.saves.entry(file_key(&save.path)).or_default().push(Saved { call, save });
                evidence.by_version.insert(save.version, Saved { call, save });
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

    /// The site that was the primary for all of this time, unless a handover may have fallen in it.
    pub fn primary(&self, from: Micros, to: Micros) -> Option<&'a str> {
        match self.history.faults().iter().find(|fault| fault.kind == FaultKind::Handover) {
            Some(handover) if handover.over < from => Some(&handover.targets[0]),
            Some(handover) if handover.began <= to => None,
            _ => Some(self.history.fleet.primary()),
        }
    }

    /// Whether a change cannot have reached the primary by the end of a later call.
    pub fn kept_from_primary(&self, change: &Call, later: &Call) -> bool {
        let primary = self.primary(change.start, later.end);
        primary.is_some_and(|primary| self.parted(change.site(), primary, change.start, later.end))
    }

    /// Whether a partition kept two sites from hearing of each other for all of this time.
    pub fn parted(&self, a: &str, b: &str, from: Micros, to: Micros) -> bool {
        self.faults().iter().any(|fault| {
            matches!(fault.kind, FaultKind::Partition | FaultKind::Flap)
                && fault.hits(a) != fault.hits(b)
                && fault.in_force <= from
                && to <= fault.lifted
        })
    }

    /// The later loss of disks after which a call's site may not know of it, until other sites tell it.
    pub fn forgotten(&self, call: &Call) -> Option<&Fault> {
        self.faults().iter().find(|fault| {
            fault.kind.loses_saves()
                && site_of(&fault.targets[0]) == call.site()
                && call.start < fault.in_force
        })
    }

    /// Whether a backup that was later restored may leave a copy of this file, as `docs/site.md` allows:
    /// it was being written just then, or its save was still a draft and the site changed it again.
    pub fn may_be_doubled(&self, path: &str) -> bool {
        let find = |kind| self.faults().iter().find(|fault| fault.kind == kind);
        let (Some(backup), Some(restore)) = (find(FaultKind::Backup), find(FaultKind::BusyBackup)) else {
            return false;
        };
        let mut writes = self.calls.iter().filter(|call| {
            matches!(call.op, Op::Save(_) | Op::Add(..))
                && backup.hits(&call.node)
                && file_key(call.op.path()) == file_key(path)
        });
        let changed_again = writes.clone().any(|call| call.start > restore.in_force);
        let grace = if changed_again { REPLACEMENT_WINDOW } else { 0 };
        writes.any(|call| call.start <= backup.in_force && backup.began <= call.end + grace)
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

    /// The first save of a file that came apart with its name vacant. It is then a move or a delete,
    /// so from then on other sites' edits may follow the old version to a backup's name.
    pub fn unravelled(&self, path: &str) -> Option<&'a Call> {
        let apart =
            self.saves_of(path).iter().filter(|saved| saved.came_apart() && saved.save.pattern.vacates());
        apart.map(|saved| saved.call).min_by_key(|call| call.start)
    }
}
