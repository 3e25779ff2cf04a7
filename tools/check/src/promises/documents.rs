//! What a read of a document may return: one whole version, and no older one than is due.

use std::collections::BTreeMap;

use super::evidence::{Evidence, Saved};
use super::outages::ever;
use super::{Promise, Verdict};
use crate::history::{Call, Fault, FaultKind, Micros, Op, Outcome, Pattern, SECOND, Seen};
use crate::layout::{
    Area, SHARED_DOCUMENTS, is_conflict_copy, is_marked_unfinished, is_note, shared_document,
};

/// By how much one node may lead another in showing a change that has not returned at their site.
pub const NODE_LAG: Micros = 300_000;

/// By then a save that has returned is ready to leave its site.
const SEALING: Micros = 5 * SECOND;

/// One look at one path, by a client or in a survey.
#[derive(Clone, Copy)]
struct Look<'a> {
    call: &'a Call,
    path: &'a str,
    seen: Seen,
}

/// Once its witness has returned, a site must show this save or a later one.
struct Floor<'a> {
    saved: Saved<'a>,
    promise: Promise,
    /// The call that raised it.
    witness: &'a Call,
}

impl Floor<'_> {
    fn due_at(&self, node: &str) -> Micros {
        let returned = matches!(self.witness.op, Op::Save(_) | Op::Wait);
        self.witness.end + if returned || *self.witness.node == *node { 0 } else { NODE_LAG }
    }
}

pub fn check(evidence: &Evidence, verdict: &mut Verdict) {
    let mut documents = evidence.fleet.owned_documents();
    documents.extend((0..SHARED_DOCUMENTS).map(shared_document));
    let mut looks: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for call in &evidence.calls {
        if let Outcome::Saw(seen) = call.outcome {
            let path = call.op.path();
            looks.entry((path, call.site())).or_default().push(Look { call, path, seen });
        }
    }
    for survey in &evidence.surveys {
        for path in &documents {
            let seen = survey.tree.get(path).and_then(|entry| entry.seen).unwrap_or(Seen::Missing);
            looks.entry((path, survey.call.site())).or_default().push(Look { call: survey.call, path, seen });
        }
    }
    // Whatever is left in the end, under any name, is a whole version too.
    for survey in evidence.final_trees() {
        for (path, entry) in survey.tree {
            let is_copy = path.ends_with(".dwg") && !documents.contains(path);
            let judged = Area::of(path) == Area::Tree
                || is_copy && Area::of(path) != Area::Fuzz && !path.starts_with("../");
            if let Some(seen) = entry.seen.filter(|_| judged) {
                check_whole(evidence, Look { call: survey.call, path, seen }, verdict);
            }
        }
    }

    let commits = super::commit::answers(evidence);
    for (&(path, site), looks) in &looks {
        verdict.count("reads", looks.len());
        let whole: Vec<_> =
            looks.iter().copied().filter(|&look| check_whole(evidence, look, verdict)).collect();
        match Area::of(path) {
            Area::Own(owner) => {
                let mut floors = floors(evidence, path, site, owner, &whole);
                let committed = commits.iter().filter(|answer| {
                    answer.committed
                        && answer.path == path
                        && evidence.primary(answer.call.start, answer.call.end) == Some(site)
                });
                floors.extend(committed.map(|answer| Floor {
                    saved: answer.saved,
                    promise: Promise::NoEarlyCommit,
                    witness: answer.call,
                }));
                whole.iter().for_each(|&look| check_fresh(evidence, look, &floors, verdict));
            }
            Area::Shared => whole.iter().for_each(|&look| check_not_superseded(evidence, look, verdict)),
            _ => {}
        }
    }
}

/// Whether `saved` was in progress at the reader's own site, where POSIX lets its steps show.
fn beside(evidence: &Evidence, saved: Saved, look: Look) -> bool {
    saved.call.site() == look.call.site() && evidence.overlap(saved.call, look.call)
}

/// Whether `saved` can have taken effect in the middle of this read, though its call had failed before.
///
/// A node can die after it has passed a `close` or `fsync` on, and the site then applies that when it can. That happens once:
/// not after the reader's node has shown it, or torn a read, and not after another save has returned. The old version is then gone.
fn lands_during(evidence: &Evidence, saved: Saved, look: Look) -> bool {
    let is_between = |call: &Call| saved.call.end < call.start && evidence.before(call.end, look.call.start);
    let settles_it = |call: &Call| match call.outcome {
        Outcome::Saw(Seen::Whole(version)) if call.node == look.call.node => version == saved.save.version,
        Outcome::Saw(Seen::Torn(_)) => call.node == look.call.node,
        _ => matches!(call.op, Op::Save(_)) && call.site() == look.call.site() && call.acknowledged(),
    };
    let disproves_it = |call: &Call| {
        let is_old = matches!((&call.outcome, look.seen), (Outcome::Saw(Seen::Whole(now)), Seen::Torn(Some(then))) if *now == then);
        let lag = if call.node == look.call.node { 0 } else { NODE_LAG };
        is_old && call.site() == look.call.site() && evidence.before(look.call.end + lag, call.start)
    };
    saved.save.pattern.in_place()
        && saved.lost_its_mount_in(&["close", "fsync"])
        && matches!(look.call.op, Op::Read(_))
        && saved.call.site() == look.call.site()
        && !evidence.calls.iter().any(|call| {
            (is_between(call) && settles_it(call) || disproves_it(call)) && call.op.path() == look.path
        })
}

/// Whether `saved` can account for what was seen.
fn explains(evidence: &Evidence, saved: Saved, look: Look) -> bool {
    let (save, beside) = (saved.save, beside(evidence, saved, look));
    let being_written = beside && save.pattern.in_place();
    // A survivor may have had the new name but not yet the save. That shows only there, and passes.
    let half_known = || {
        let survived = |loss: &Fault| {
            loss.kind == FaultKind::LostMajority
                && loss.hits(&look.call.node)
                && loss.in_force < look.call.start
                && evidence.last_wait_before(look.call).is_none_or(|wait| wait.start < loss.lifted)
                && !evidence.settled_within(loss.in_force, look.call.start)
        };
        is_note(look.path)
            && look.call.op != Op::Survey
            && evidence.endangered(saved.call).is_some_and(survived)
    };
    // A site that is restored from a copy made in the middle of a save shows that middle, until it catches up.
    let is_half_restored = || {
        let caught_it = |(backup, restore): (&Fault, &Fault)| {
            backup.hits(&saved.call.node)
                && saved.call.start <= backup.in_force
                && backup.began <= saved.call.end
                && !evidence.settled_within(restore.in_force, look.call.start)
                && evidence.last_wait_before(look.call).is_none_or(|wait| wait.start < restore.in_force)
        };
        saved.call.site() == look.call.site()
            && look.call.op != Op::Survey
            && evidence.restored_backups(look.call).any(caught_it)
    };
    // Its own site shows the half under the real name until it has given the node up. A temporary file never had that name.
    let may_show_half = is_marked_unfinished(look.path)
        || save.pattern == Pattern::Create
            && saved.call.site() == look.call.site()
            && look.call.op != Op::Survey;
    let is_partial = saved.cut_short() || evidence.was_stopped(saved) && may_show_half;
    let set_aside = saved.is_unfinished() && is_conflict_copy(look.path);
    // A site may hear of its retirement between making a file and saving it.
    let was_barred = save.pattern == Pattern::Create
        && saved.call.failed_with(&[rustix::io::Errno::ROFS])
        && saved.call.site() == look.call.site();
    let left_empty = was_barred
        || save.pattern.empties() && (saved.came_apart() || half_known())
        || set_aside && save.pattern != Pattern::Patch;
    !evidence.before(look.call.end, saved.call.start)
        && match look.seen {
            Seen::Whole(version) => version == save.version,
            Seen::Missing => save.pattern.vacates() && (beside || saved.came_apart() || is_half_restored()),
            Seen::Empty | Seen::Size(0) => being_written || left_empty || saved.cut_short(),
            Seen::Torn(version) => {
                being_written
                    || (set_aside || is_partial) && version == Some(save.version)
                    || version.is_some_and(|it| it != save.version) && lands_during(evidence, saved, look)
            }
            Seen::Size(len) => being_written || is_partial || len == save.len,
        }
}

fn check_whole(evidence: &Evidence, look: Look, verdict: &mut Verdict) -> bool {
    // Only a shared document has been there from the start; the others' floors tell when they are due.
    let may_be_missing = look.seen == Seen::Missing && Area::of(look.path) != Area::Shared;
    let saves = evidence.saves_of(look.path);
    let explained = may_be_missing || saves.iter().any(|&saved| explains(evidence, saved, look));
    if !explained {
        let earlier = saves.iter().map(|saved| saved.call).filter(|call| call.start < look.call.end);
        let calls: Vec<_> = [look.call].into_iter().chain(earlier.max_by_key(|call| call.start)).collect();
        let claim = format!("{} showed {:?}, which no save accounts for", look.path, look.seen);
        verdict.accuse(Promise::WholeVersions, claim, &calls);
    }
    explained
}

fn floors<'a>(
    evidence: &Evidence<'a>,
    path: &str,
    site: &str,
    owner: &str,
    looks: &[Look<'a>],
) -> Vec<Floor<'a>> {
    let floor = |saved, promise, witness: &'a Call| Floor { saved, promise, witness };
    let acknowledged = || evidence.saves_of(path).iter().copied().filter(|saved| saved.call.acknowledged());
    let mut floors = Vec::new();
    if site == owner {
        floors.extend(acknowledged().map(|saved| floor(saved, Promise::FreshReads, saved.call)));
    }
    for look in looks.iter().filter(|look| look.call.op != Op::Survey) {
        // The writer's own node shows staged writes, which are not yet, and may never be, a save.
        if let Seen::Whole(version) = look.seen
            && let Some(&saved) = evidence.by_version.get(&version)
            && saved.call.node != look.call.node
        {
            floors.push(floor(saved, Promise::FreshReads, look.call));
        }
    }
    for wait in evidence.waits.iter().filter(|wait| wait.site() == site && site != owner) {
        let earlier = acknowledged().filter(|saved| evidence.before(saved.call.end, wait.start));
        let last = earlier.max_by_key(|saved| saved.call.start);
        floors.extend(last.map(|saved| floor(saved, Promise::WaitMeansHere, wait)));
    }
    for &(apply, source, exported) in evidence.bundles.iter().filter(|(apply, ..)| apply.site() == site) {
        let was_in_it = |saved: &Saved| {
            let (node, sealed) = (&saved.call.node, saved.call.end + SEALING * evidence.slowness);
            source == owner
                && sealed < exported
                && !ever(evidence, node, saved.call.start, sealed, |it| it.is_degraded())
        };
        let last = acknowledged().filter(was_in_it).max_by_key(|saved| saved.call.start);
        floors.extend(last.map(|saved| floor(saved, Promise::BundlesDeliver, apply)));
    }
    floors
}

/// A document that one site writes is a register: some save that explains the look must not be
/// older than the highest floor.
fn check_fresh<'a>(evidence: &Evidence<'a>, look: Look<'a>, floors: &[Floor<'a>], verdict: &mut Verdict) {
    let saves = evidence.saves_of(look.path);
    let last_save =
        saves.iter().filter(|saved| saved.call.acknowledged()).max_by_key(|saved| saved.call.start);
    let at_the_end = last_save.filter(|_| look.call.op == Op::Survey).map(|&saved| Floor {
        saved,
        promise: Promise::NoLostSave,
        witness: saved.call,
    });
    let due = floors.iter().filter(|floor| evidence.before(floor.due_at(&look.call.node), look.call.start));
    let highest = due.max_by_key(|floor| (floor.saved.call.start, std::cmp::Reverse(floor.witness.end)));

    for floor in at_the_end.iter().chain(highest) {
        let too_old = |saved: Saved| {
            let is_passing_state = match look.seen {
                Seen::Whole(_) => false,
                Seen::Size(len) => len != saved.save.len,
                _ => true,
            };
            let same = saved.save.version == floor.saved.save.version;
            evidence.precedes(saved.call, floor.saved.call)
                || same && is_passing_state && !beside(evidence, saved, look)
        };
        let explaining = || saves.iter().copied().filter(|&saved| explains(evidence, saved, look));
        if explaining().all(too_old) {
            let claim =
                format!("{} showed {:?} after {:?} was due", look.path, look.seen, floor.saved.save.version);
            let mut calls = vec![look.call, floor.witness, floor.saved.call];
            calls.dedup_by_key(|call| std::ptr::from_ref(*call));
            calls.extend(explaining().next_back().map(|saved| saved.call));
            return verdict.accuse(floor.promise, claim, &calls);
        }
    }
}

/// A shared document may show another site's concurrent version, but never one that this site has
/// already replaced.
fn check_not_superseded<'a>(evidence: &Evidence<'a>, look: Look<'a>, verdict: &mut Verdict) {
    let Seen::Whole(version) = look.seen else { return };
    if evidence.unravelled(look.path).is_some_and(|apart| apart.start < look.call.end) {
        return;
    }
    let own = evidence.saves_of(look.path).iter().filter(|saved| {
        saved.call.site() == look.call.site()
            && !evidence.is_not_back(saved.call, look.call)
            && saved.call.acknowledged()
            && evidence.before(saved.call.end, look.call.start)
    });
    for &saved in own {
        if evidence.lineage(saved).skip(1).any(|ancestor| ancestor.save.version == version) {
            let claim = format!("{} showed {version:?}, which this site had replaced", look.path);
            return verdict.accuse(Promise::FreshReads, claim, &[look.call, saved.call]);
        }
    }
}
