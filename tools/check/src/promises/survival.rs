//! Which versions the final tree must hold, and which it must not, where sites change the same files.

use std::collections::{BTreeMap, HashMap};
use std::iter::successors;

use super::evidence::{Evidence, LOST_RACE, Saved, Survey};
use super::{Promise, Verdict};
use crate::history::{Call, Op, Pattern, Version};
use crate::layout::{Area, RECOVERED, file_key, is_conflict_copy};

/// Where each version is in the final tree.
type Places<'a> = HashMap<Version, Vec<&'a str>>;

pub fn check(evidence: &Evidence, verdict: &mut Verdict) {
    let mut changes: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for call in evidence.calls.iter().filter(|call| !call.failed_with(LOST_RACE)) {
        if matches!(call.op, Op::Delete(_) | Op::Move(..) | Op::Save(_)) {
            changes.entry(file_key(call.op.path())).or_default().push(call);
        }
    }
    for survey in evidence.final_trees() {
        let mut places = Places::new();
        survey.versions().for_each(|(path, version)| places.entry(version).or_default().push(path));
        for (&key, saves) in &evidence.saves {
            let changes = changes.get(key).map_or(&[][..], Vec::as_slice);
            match Area::of(&saves[0].save.path) {
                Area::Shared => check_shared(evidence, survey, &places, saves, verdict),
                Area::Tree if key == "tree" => check_untouched(survey, &places, saves, verdict),
                Area::Tree => check_moved(evidence, survey, &places, saves, changes, verdict),
                _ => {}
            }
        }
    }
}

/// Each editor said which version it had seen, so every other version must still be there, under the
/// document's name or as its conflict copy, and nothing else may.
fn check_shared<'a>(
    evidence: &Evidence<'a>,
    survey: &Survey,
    places: &Places,
    saves: &[Saved<'a>],
    verdict: &mut Verdict,
) {
    let paths = |saved: &Saved| places.get(&saved.save.version).map_or(&[][..], Vec::as_slice);
    let under_real_name = |saved: &Saved| paths(saved).iter().filter(|path| path.ends_with(".dwg")).count();
    let children = |saved: &Saved| {
        let version = saved.save.version;
        saves.iter().filter(move |child| child.save.parent == Some(version))
    };
    let took_effect = |saved: &Saved| {
        let left_a_trace = !paths(saved).is_empty() || children(saved).next().is_some();
        saved.call.acknowledged() || left_a_trace || saved.came_apart() || saved.cut_short()
    };
    // Such a save may replace or delete whatever its site showed, whether its author had read it or not.
    let is_blind = |saved: &Saved| {
        let Saved { call, save } = *saved;
        // Its first step is a delete, and an unseen version comes back only with its last.
        let has_only_deleted = save.pattern.vacates() && saved.came_apart() && !call.acknowledged();
        has_only_deleted || save.parent.is_none() && save.pattern != Pattern::Create
    };

    for saved in saves.iter().filter(|saved| saved.call.acknowledged()) {
        let version = saved.save.version;
        let survives = under_real_name(saved) > 0
            || paths(saved).iter().any(|path| path.starts_with(RECOVERED))
                && evidence.may_edit_forgotten_file(*saved)
            || children(saved).any(took_effect)
            || saves.iter().any(|other| {
                other.save.version != version && is_blind(other) && evidence.could_see(other.call, saved.call)
            });
        if !survives {
            let claim = format!("nobody replaced {version:?}, yet in the end it is at {:?}", paths(saved));
            let later = saves.iter().map(|other| other.call).filter(|other| other.end > saved.call.end);
            let mut calls: Vec<_> = later.collect();
            calls.sort_by_key(|call| call.start);
            calls.truncate(4);
            calls.insert(0, saved.call);
            verdict.accuse(Promise::NoLostSave, claim, &calls);
        }
    }
    let unravelled = evidence.unravelled(&saves[0].save.path);
    verdict.count("shared documents judged for needless copies", usize::from(unravelled.is_none()));
    let mut may_be_doubled = evidence.may_be_doubled(&saves[0].save.path, survey.call);
    for saved in saves.iter().filter(|saved| unravelled.is_none() && under_real_name(saved) > 0) {
        let (version, paths) = (saved.save.version, paths(saved));
        verdict.count("conflict copies", paths.iter().filter(|path| is_conflict_copy(path)).count());
        let replaced = children(saved).find(|child| child.call.acknowledged() && !child.came_apart());
        let surplus = under_real_name(saved) - usize::from(replaced.is_none());
        if surplus == 1 && std::mem::take(&mut may_be_doubled) {
            continue;
        }
        if let Some(child) = replaced {
            let claim = format!("{version:?} was replaced by someone who had it, yet remains at {paths:?}");
            verdict.accuse(Promise::NoNeedlessConflict, claim, &[child.call, saved.call]);
        } else if under_real_name(saved) > 1 {
            let claim = format!("{version:?} is there more than once: {paths:?}");
            verdict.accuse(Promise::NoNeedlessConflict, claim, &[survey.call, saved.call]);
        }
    }
}

/// Files whose names clash with others. Nobody edits or deletes them.
fn check_untouched(survey: &Survey, places: &Places, saves: &[Saved], verdict: &mut Verdict) {
    for saved in saves.iter().filter(|saved| saved.call.acknowledged()) {
        if !places.contains_key(&saved.save.version) {
            verdict.accuse(
                Promise::NoLostSave,
                "a file that nobody deleted is gone",
                &[saved.call, survey.call],
            );
        }
    }
}

/// One file that any site may edit, move or delete, while its directories move and vanish.
fn check_moved(
    evidence: &Evidence,
    survey: &Survey,
    places: &Places,
    saves: &[Saved],
    changes: &[&Call],
    verdict: &mut Verdict,
) {
    let remaining: Vec<_> =
        saves.iter().filter_map(|saved| places.get(&saved.save.version)).flatten().collect();
    let story = || [survey.call].into_iter().chain(changes.iter().copied()).collect::<Vec<_>>();
    let is_delete = |call: &Call| matches!(call.op, Op::Delete(_));

    for saved in saves.iter().filter(|saved| saved.call.acknowledged()) {
        let removes = |call: &&Call| {
            // Two edits cannot each have replaced the other.
            let is_edit =
                matches!(&call.op, Op::Save(other) if other.parent.is_some() && other != saved.save);
            let may_remove = is_delete(call)
                || is_edit && (!remaining.is_empty() || call.failed_with(&[rustix::io::Errno::NOSPC]));
            may_remove && evidence.could_see(call, saved.call)
        };
        let replaced = saves
            .iter()
            .any(|child| child.save.parent == Some(saved.save.version) && child.call.acknowledged());
        let deleted_later = |edit: &Saved| {
            edit.save.parent.is_some()
                && edit.save != saved.save
                && evidence.could_see(edit.call, saved.call)
                && changes.iter().any(|call| is_delete(call) && evidence.could_see(call, edit.call))
        };
        if !places.contains_key(&saved.save.version)
            && !replaced
            && !changes.iter().any(removes)
            && !saves.iter().any(deleted_later)
        {
            let claim = format!("{:?} is gone, and nobody who could see it removed it", saved.save.version);
            verdict.accuse(Promise::NoLostSave, claim, &story());
        }
    }

    // A delete gives way only to a concurrent edit or move, and only concurrent edits make copies.
    let one_site = changes.iter().all(|call| call.site() == changes[0].site());
    let only_deleted = changes.iter().filter(|call| !is_delete(call)).count() == 1;
    // A delete cannot have seen what a neighbour had only staged, so that save counts as the later call.
    // It has done so if it remains, or a version that was made from it after the delete had begun.
    // Without that bound a save that returns late, as on a paused node, would outlive its successor's delete.
    let is_overtaken = |delete: &Call| {
        let older = |child: &&Saved| {
            let parent = saves.iter().find(|it| Some(it.save.version) == child.save.parent);
            parent.filter(|_| !evidence.before(child.call.start, delete.start))
        };
        let kept = saves.iter().filter(|saved| places.contains_key(&saved.save.version));
        kept.flat_map(|saved| successors(Some(saved), older)).map(|it| it.call).any(|save| {
            save.site() == delete.site() && save.node != delete.node && evidence.overlap(save, delete)
        })
    };
    // A rewrite that was broken off leaves one copy. That is another file, whether it is deleted or stays.
    let broken_off = || saves.iter().filter(|saved| saved.is_unfinished());
    let is_of_such_copy =
        |call: &Call| is_conflict_copy(call.op.path()) && broken_off().any(|it| it.call.start < call.end);
    let deletes =
        || changes.iter().filter(|call| is_delete(call) && call.acknowledged() && !is_overtaken(call));
    let copies_deleted = deletes().filter(|call| is_of_such_copy(call)).count().min(broken_off().count());
    let deleted = deletes().count() > copies_deleted;
    // Only another site's change can bring a deleted one back.
    let copies_left = broken_off().count() - if one_site { copies_deleted } else { 0 };
    let is_copy = |saved: &&Saved| {
        places.get(&saved.save.version).is_some_and(|paths| paths.iter().any(|path| is_conflict_copy(path)))
    };
    let count = remaining.len() - broken_off().filter(is_copy).count().min(copies_left);
    let edits = saves.iter().filter(|saved| saved.save.parent.is_some()).count();
    let most = if deleted && (one_site || only_deleted) {
        0
    } else if one_site {
        1
    } else {
        edits.max(1)
    };
    if count > most && (count > most + 1 || !evidence.may_be_doubled(&saves[0].save.path, survey.call)) {
        let claim = format!("at most {most} versions of a file should remain, but there are {remaining:?}");
        verdict.accuse(Promise::NoNeedlessConflict, claim, &story());
    }
}
