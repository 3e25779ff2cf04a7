//! The shape of the tree, at all times, and its sameness in the end.

use std::collections::BTreeSet;

use super::evidence::{Evidence, LOST_RACE, Survey};
use super::{Promise, Verdict};
use crate::history::{Call, Conflict, Op, Outcome};
use crate::layout::{Area, RECOVERED, ROOT, file_key, is_conflict_copy};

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
        Area::Own(_)
            if is_conflict_copy(path) && !(call.op == Op::Survey && evidence.may_be_doubled(path)) =>
        {
            verdict.accuse(
                Promise::NoNeedlessConflict,
                format!("only one site writes beside {path}"),
                &[call],
            );
        }
        Area::Tree if path.matches('/').count() > directories + 1 => {
            verdict.accuse(Promise::ValidTree, "a path has more directories than were ever made", &[call]);
        }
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
        names.iter().for_each(|name| check_path(&format!("{}/{name}", call.op.path()), call, verdict));
    }
    for survey in evidence.final_trees() {
        for (path, entry) in survey.tree {
            check_path(path, survey.call, verdict);
            if entry.repeats > 0 {
                verdict.accuse(Promise::ValidTree, format!("{path} is listed twice"), &[survey.call]);
            }
        }
    }
}

/// `Recovered/` is for a save whose directory the log has never heard of, and no client makes one.
fn check_recovered(evidence: &Evidence, survey: &Survey, verdict: &mut Verdict) {
    for (path, version) in survey.versions().filter(|(path, _)| path.starts_with(RECOVERED)) {
        let calls = Vec::from_iter(evidence.by_version.get(&version).map(|saved| saved.call));
        verdict.accuse(
            Promise::ValidTree,
            format!("a save had a place of its own, yet is at {path}"),
            &calls,
        );
    }
}

fn check_sameness(evidence: &Evidence, verdict: &mut Verdict) {
    let mut unsurveyed = evidence.fleet.nodes();
    unsurveyed.retain(|node| evidence.surveys.iter().all(|survey| *survey.call.node != **node));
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
    let needless = |path: &str| matches!(Area::of(path), Area::Own(_)) && !evidence.may_be_doubled(path);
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
