//! The shape of the tree, at all times, and its sameness in the end.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use super::evidence::{Evidence, LOST_RACE, Saved, Survey, lost_its_mount_in};
use super::{Promise, Verdict};
use crate::history::{Call, Conflict, NEVER, Op, Outcome, Seen, Version};
use crate::layout::{
    Area, Collection, QUARANTINE, RECOVERED, ROOT, file_key, is_conflict_copy, is_marked_unfinished,
    parent_of, site_of,
};

pub fn check(evidence: &Evidence, verdict: &mut Verdict) {
    check_names(evidence, verdict);
    evidence.final_trees().for_each(|survey| check_recovered(evidence, survey, verdict));
    check_sameness(evidence, verdict);
    check_records(evidence, verdict);
}

fn check_names(evidence: &Evidence, verdict: &mut Verdict) {
    let made = |call: &&Call| matches!(call.op, Op::MakeDir(_)) && !call.failed_with(LOST_RACE);
    let directories = evidence.calls.iter().filter(made).count();
    let check_path = |path: &str, call: &Call, verdict: &mut Verdict| match Area::of(path) {
        Area::Tree if path.matches('/').count() > directories + 1 => {
            verdict.accuse(Promise::ValidTree, "a path has more directories than were ever made", &[call]);
        }
        _ if path.starts_with(QUARANTINE)
            && evidence.calls.iter().any(|it| matches!(it.op, Op::Meddle(..) | Op::Fuzz(..))) => {}
        // A fuzzer may save through a handle whose directory the fleet has forgotten.
        _ if path.starts_with(RECOVERED) && evidence.forgets_by(NEVER) => {}
        _ if path.starts_with("../") => {
            verdict.accuse(Promise::ValidTree, format!("nobody made {path}"), &[call])
        }
        _ => {}
    };

    for call in &evidence.calls {
        let Outcome::Names(names) = &call.outcome else { continue };
        verdict.count("listings", 1);
        if names.iter().collect::<BTreeSet<_>>().len() < names.len() {
            verdict.accuse(Promise::ValidTree, "a listing has a name twice", &[call]);
        }
        let paths = Vec::from_iter(names.iter().map(|name| format!("{}/{name}", call.op.path())));
        paths.iter().for_each(|path| check_path(path, call, verdict));
        check_copies(evidence, call, paths.iter().map(|path| (path.as_str(), None)), verdict);
    }
    for survey in evidence.final_trees() {
        let files = survey.tree.iter().map(|(path, entry)| (path.as_str(), entry.seen));
        check_copies(evidence, survey.call, files, verdict);
        for (path, entry) in survey.tree {
            check_path(path, survey.call, verdict);
            if entry.repeats > 0 {
                verdict.accuse(Promise::ValidTree, format!("{path} is listed twice"), &[survey.call]);
            }
        }
    }
}

/// The saves of a document that had been cut off by the time of a look. Each rewrite may leave a conflict copy, and
/// each new file one that `is_marked` as unfinished.
fn unfinished(evidence: &Evidence, path: &str, is_marked: bool, look: &Call) -> Vec<Version> {
    let is_cause = |saved: &Saved| if is_marked { saved.left_new_file() } else { saved.is_unfinished() };
    let saves = evidence.saves_of(path).iter();
    let unfinished = saves.filter(|saved| is_cause(saved) && saved.call.start < look.end);
    unfinished.map(|saved| saved.save.version).collect()
}

/// How many claims beside a marked `path`, or lines of the ledger that it is a copy of, had been cut off by the time of a look.
fn unfinished_items(evidence: &Evidence, path: &str, is_marked: bool, look: &Call) -> usize {
    let (place, kind, last_step) = match is_marked {
        true => (parent_of(path), Collection::Claims, "close"),
        false => (path.split(" (").next().unwrap_or(path), Collection::Ledger, "unlock"),
    };
    let is_cause = |call: &&Call| {
        matches!(&call.op, Op::Add(to, _) if to == place && Collection::at(to) == Some(kind))
            && call.start < look.end
            && lost_its_mount_in(call, &["write", last_step])
    };
    evidence.calls.iter().filter(is_cause).count()
}

/// Where only one site writes, each copy among `files` needs a cause of its own. A survey also
/// says what the copy holds, which must be what that cause would leave.
fn check_copies<'a>(
    evidence: &Evidence,
    look: &Call,
    files: impl Iterator<Item = (&'a str, Option<Seen>)>,
    verdict: &mut Verdict,
) {
    let mut copies = Vec::from_iter(files.filter(|(path, _)| {
        matches!(Area::of(path), Area::Own(_) | Area::Archive)
            && (is_conflict_copy(path) || is_marked_unfinished(path))
    }));
    // Those that name their version choose first.
    copies.sort_by_key(|(_, seen)| version_in(*seen).is_none());
    let (mut causes, mut items) = (BTreeMap::new(), BTreeMap::new());
    for (path, seen) in copies {
        let is_marked = !is_conflict_copy(path);
        let (rewrites, doubled) =
            causes.entry((file_key(path), Path::new(path).extension(), is_marked)).or_insert_with(|| {
                (unfinished(evidence, path, is_marked, look), evidence.doubled_changes(path, look))
            });
        let may_hold = |version| version_in(seen).is_none_or(|held| held == version);
        let explains = |change: &&Call| match &change.op {
            // Under a backup's name is the version that the save replaced.
            Op::Save(save) if Path::new(&save.path).extension() != Path::new(path).extension() => {
                save.parent.is_some_and(may_hold)
            }
            Op::Save(save) => may_hold(save.version),
            _ => version_in(seen).is_none(),
        };
        if let Some(rewrite) = rewrites.iter().position(|version| may_hold(*version)) {
            rewrites.swap_remove(rewrite);
        } else if !is_marked && doubled.iter().any(explains) {
            doubled.clear();
        } else if let used = items.entry((file_key(path), is_marked)).or_insert(0)
            && *used < unfinished_items(evidence, path, is_marked, look)
        {
            *used += 1;
        } else {
            verdict.accuse(
                Promise::NoNeedlessConflict,
                format!("only one site writes beside {path}"),
                &[look],
            );
        }
    }
}

fn version_in(seen: Option<Seen>) -> Option<Version> {
    match seen? {
        Seen::Whole(version) | Seen::Torn(Some(version)) => Some(version),
        _ => None,
    }
}

/// `Recovered/` is for a save whose directory the log has never heard of, and only a fuzzer makes one. It is also for edits of forgotten files.
/// `Quarantine/` is for what fuzzers and tenants move about, and neither makes a [`Op::Save`].
fn check_recovered(evidence: &Evidence, survey: &Survey, verdict: &mut Verdict) {
    for (path, version) in survey.versions() {
        let calls = Vec::from_iter(evidence.by_version.get(&version).map(|saved| saved.call));
        let belongs_there =
            evidence.by_version.get(&version).is_some_and(|it| evidence.may_edit_forgotten_file(*it));
        if path.starts_with(RECOVERED) && !belongs_there || path.starts_with(QUARANTINE) && !calls.is_empty()
        {
            verdict.accuse(
                Promise::ValidTree,
                format!("a save had a place of its own, yet is at {path}"),
                &calls,
            );
        }
    }
}

fn check_sameness(evidence: &Evidence, verdict: &mut Verdict) {
    let mut unsurveyed = evidence.fleet.nodes();
    unsurveyed.retain(|node| evidence.surveys.iter().all(|survey| *survey.call.node != **node));
    unsurveyed.retain(|node| !evidence.is_retired(site_of(node), NEVER));
    if !unsurveyed.is_empty() {
        verdict.accuse(Promise::Convergence, format!("no final tree was read at {unsurveyed:?}"), &[]);
    }
    let Some(first) = evidence.surveys.first() else { return };
    verdict.count("final entries", first.tree.len());
    for survey in evidence.final_trees() {
        let replicated = |path| [first, survey].map(|it| it.tree.get(path).map(|entry| &entry.replicated));
        let mut paths = first.tree.keys().chain(survey.tree.keys());
        if let Some(path) = paths.find(|&path| replicated(path)[0] != replicated(path)[1]) {
            let claim = format!("the final trees differ at {path}: {:?}", replicated(path));
            verdict.accuse(Promise::Convergence, claim, &[first.call, survey.call]);
        }
        let mut entries = survey.tree.iter();
        if let Some((path, _)) =
            entries.find(|(_, entry)| entry.state.as_ref().is_some_and(|it| it != "committed"))
        {
            verdict.accuse(Promise::Convergence, format!("{path} is still not committed"), &[survey.call]);
        }
    }
}

fn check_records(evidence: &Evidence, verdict: &mut Verdict) {
    let lists = evidence.calls.iter().filter_map(|call| match &call.outcome {
        Outcome::Conflicts(list) => Some((call, list.iter().collect::<BTreeSet<_>>())),
        _ => None,
    });
    let lists: Vec<_> = lists.collect();
    let Some((call, records)) = lists.first() else { return };
    verdict.count("conflict records", records.len());
    if let Some((other, list)) = lists.iter().find(|(_, list)| list != records) {
        let claim =
            format!("the lists of conflicts differ in {:?}", list.symmetric_difference(records).next());
        verdict.accuse(Promise::Convergence, claim, &[call, other]);
    }

    let inside = |record: &Conflict| {
        let path = record.path.trim_start_matches('/');
        path.strip_prefix(ROOT).unwrap_or(path).trim_start_matches('/').to_owned()
    };
    // The lines of a log are one draft, however many they are.
    let doubled = |path: &str| {
        let mut changes = evidence.doubled_changes(path, call);
        changes.dedup_by(|a, b| matches!((&a.op, &b.op), (Op::Append(..), Op::Append(..))));
        changes.len()
    };
    let is_marked = |record: &Conflict| record.copy_path.as_deref().is_some_and(is_marked_unfinished);
    let records_of = |path: &str, are_marked| {
        records
            .iter()
            .filter(|it| file_key(&inside(it)) == file_key(path) && is_marked(it) == are_marked)
            .count()
    };
    let cut_off = |path: &str, is_marked| {
        unfinished(evidence, path, is_marked, call).len() + unfinished_items(evidence, path, is_marked, call)
    };
    let needless = |path: &str| {
        matches!(Area::of(path), Area::Own(_) | Area::Archive)
            && (records_of(path, false) > cut_off(path, false) + doubled(path)
                || records_of(path, true) > cut_off(path, true))
    };
    if let Some(record) = records.iter().find(|record| needless(&inside(record))) {
        verdict.accuse(
            Promise::NoNeedlessConflict,
            format!("only one site wrote there: {record:?}"),
            &[call],
        );
    }
    for (path, _) in evidence.surveys.iter().take(1).flat_map(|survey| survey.versions()) {
        let has_record = || records.iter().any(|record| file_key(&inside(record)) == file_key(path));
        if Area::of(path) == Area::Shared && is_conflict_copy(path) && !has_record() {
            verdict.accuse(
                Promise::ConflictsAreRecorded,
                format!("no conflict is listed for {path}"),
                &[call],
            );
        }
    }
}
