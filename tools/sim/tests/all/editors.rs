//! One editor at each site, all saving one drawing while entries and bytes arrive in any order.
//!
//! The random histories forgive a save that was replaced by anybody who *could* see it. Here each save
//! says which version its editor had, so the end is known exactly: the versions that no editor built
//! on remain, each under the drawing's name or as a conflict copy of it, and no others do.
//! If the editors also resolve conflicts, a version that none of them built on or chose to drop must remain.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use hawser_model::Name;
use hawser_sim::history::{Act, SiteIndex, Step};
use hawser_sim::programs::Program;
use hawser_sim::shown::describe;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::story::*;

const DRAWING: &str = "f.dwg";
const BACKUP: &str = "f.dwg.bak";
/// Bytes that any site may come to save, as when a full disk refuses all of a save but its truncation.
/// Such saves merge, so it is not judged how many remain, only that one does if no editor has built on any.
const COMMON: &str = "common";
/// From this seed on the editors also resolve conflicts.
const RESOLVING: u64 = 500;

/// Any list of turns makes sense, so a failure can be shrunk by dropping some.
#[derive(Clone, Debug)]
enum Turn {
    /// Reads the drawing, and keeps it open if it is to be patched in place.
    Load(SiteIndex, bool),
    /// Begins a save unless one is under way, and makes so many of its calls.
    Save(SiteIndex, Program, usize),
    /// Saves [`COMMON`] in place, unless a save is under way.
    SaveCommon(SiteIndex),
    /// Changes the drawing's attributes, unless a save is under way.
    Label(SiteIndex),
    /// Resolves the conflict of one of the copies, in one of the first three ways, and reads the drawing again.
    Resolve(SiteIndex, usize, usize),
    Other(Step),
}

#[derive(Default)]
struct Editor {
    has: String,
    is_open: bool,
    calls: VecDeque<Act>,
}

fn draw(seed: u64) -> Vec<Turn> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let turn = |rng: &mut ChaCha8Rng| {
        let (site, peer) = (rng.random_range(0..4), rng.random_range(0..4));
        match rng.random_range(0..20) {
            0..2 => Turn::Load(site, rng.random_ratio(1, 3)),
            2 if seed % 2 == 1 && seed < RESOLVING => Turn::SaveCommon(site),
            3 if seed % 4 > 1 => Turn::Label(site),
            4 | 5 if seed >= RESOLVING => Turn::Resolve(site, rng.random_range(0..6), rng.random_range(0..3)),
            2..8 => Turn::Save(site, *Program::ALL.choose(rng).unwrap(), *[1, 2, 9, 9].choose(rng).unwrap()),
            8..11 => Turn::Other(Step::Wait(site, 2_500)),
            11..14 => Turn::Other(Step::Talk(site, peer)),
            14..16 => Turn::Other(Step::Meet(site, peer)),
            16..18 => Turn::Other(Step::Fetch(site, peer, rng.random())),
            18 => Turn::Other(Step::Land(site)),
            _ => Turn::Other(if rng.random() { Step::NewLeader(site) } else { Step::Land(site) }),
        }
    };
    (0..rng.random_range(30..120)).map(|_| turn(rng)).collect()
}

fn text_of(story: &Story, site: SiteIndex) -> Option<String> {
    let lines = story.0.shown(site).listing();
    lines.iter().find_map(|line| Some(line.strip_prefix(DRAWING)?.strip_prefix('=')?.to_owned()))
}

fn play(turns: &[Turn]) -> Result<(), String> {
    let mut story = Story::after(&[write(DRAWING, "v0"), write(BACKUP, "older")]);
    let mut editors: [Editor; 4] = Default::default();
    for (site, editor) in editors.iter_mut().enumerate() {
        story = story.begin(site, &[Act::Load(DRAWING.into()), Act::Load(BACKUP.into())]);
        editor.has = "v0".into();
    }
    let (mut leaves, mut saves) = (BTreeSet::from(["v0".to_owned()]), 0);
    let (mut has_saved_common, mut has_built_on_common) = (false, false);
    let resolves = turns.iter().any(|turn| matches!(turn, Turn::Resolve(..)));
    for turn in turns {
        let mut steps = Vec::new();
        match *turn {
            // Keeping both can leave the name vacant.
            Turn::Load(site, _) | Turn::Save(site, ..)
                if resolves && editors[site].calls.is_empty() && text_of(&story, site).is_none() => {}
            Turn::Resolve(site, which, how) if editors[site].calls.is_empty() => {
                story.0.step(&Step::Do(site, 0, Act::Release)).map_err(|broken| broken.to_string())?;
                editors[site].is_open = false;
                let conflicts = story.0.view(site).conflicts();
                let pairs = conflicts.iter().filter_map(|it| Some([&it.copy_path.as_ref()?[0], &it.path[0]]));
                let pairs = pairs.map(|pair| pair.map(Name::to_string));
                // The name of a copy that is in two conflicts would not say which is meant.
                let is_in_one = |copy: &String| pairs.clone().filter(|pair| pair.contains(copy)).count() == 1;
                let pairs = pairs.clone().filter(|[copy, _]| copy.ends_with(".dwg") && is_in_one(copy));
                let Some(pair) = pairs.cycle().nth(which) else { continue };
                let dropped = pair.get(how).and_then(|name| story.0.shown(site).find(name));
                dropped.into_iter().for_each(|node| _ = leaves.remove(&describe(&node.item.body)[1..]));
                for act in [Act::Resolve(pair[0].clone(), how), Act::Load(DRAWING.into())] {
                    story.0.step(&Step::Do(site, 0, act)).map_err(|broken| broken.to_string())?;
                }
                editors[site].has = text_of(&story, site).unwrap_or(editors[site].has.clone());
            }
            Turn::Load(site, keeps_open) if editors[site].calls.is_empty() => {
                editors[site].has = text_of(&story, site).ok_or(format!("site {site} has no drawing"))?;
                editors[site].is_open = keeps_open;
                let open = keeps_open.then(|| Act::Open(DRAWING.into()));
                let acts = [Act::Release, Act::Load(DRAWING.into())].into_iter().chain(open);
                steps.extend(acts.map(|act| Step::Do(site, 0, act)));
            }
            Turn::Save(site, program, calls) => {
                let editor = &mut editors[site];
                if editor.calls.is_empty() {
                    saves += 1;
                    has_built_on_common |= editor.has == COMMON;
                    let text = format!("v{saves}");
                    editor.calls = match std::mem::take(&mut editor.is_open) {
                        true => [Act::Fsync(text.clone()), Act::Release].into(),
                        false => program.save(DRAWING, &text).into(),
                    };
                    leaves.remove(&std::mem::replace(&mut editor.has, text.clone()));
                    leaves.insert(text);
                }
                let calls = editor.calls.drain(..calls.min(editor.calls.len()));
                steps.extend(calls.map(|act| Step::Do(site, 0, act)));
            }
            Turn::SaveCommon(site) if editors[site].calls.is_empty() => {
                leaves.remove(&std::mem::replace(&mut editors[site].has, COMMON.into()));
                has_saved_common = true;
                let acts = match std::mem::take(&mut editors[site].is_open) {
                    true => vec![Act::Fsync(COMMON.into()), Act::Release],
                    false => vec![write(DRAWING, COMMON)],
                };
                steps.extend(acts.into_iter().map(|act| Step::Do(site, 0, act)));
            }
            Turn::Label(site) if editors[site].calls.is_empty() => {
                steps.push(Step::Do(site, 0, Act::Touch(DRAWING.into(), saves)));
            }
            // A save that takes over 2 s is no longer promised to be one.
            Turn::Other(Step::Wait(site, _)) if !editors[site].calls.is_empty() => {}
            Turn::Other(ref step) => steps.push(step.clone()),
            Turn::Load(..) | Turn::SaveCommon(_) | Turn::Label(_) | Turn::Resolve(..) => {}
        }
        steps.iter().try_for_each(|step| story.0.step(step)).map_err(|broken| broken.to_string())?;
    }
    let rest = editors
        .iter()
        .enumerate()
        .flat_map(|(site, editor)| editor.calls.iter().map(move |act| Step::Do(site, 0, act.clone())));
    rest.chain([Step::Settle])
        .try_for_each(|step| story.0.step(&step))
        .map_err(|broken| broken.to_string())?;

    let shown = story.0.shown(BERGEN).listing();
    let drawings = shown.iter().filter_map(|line| Some(line.split_once(".dwg=")?.1.to_owned()));
    let (common, mut texts): (Vec<String>, Vec<String>) = drawings.partition(|text| text == COMMON);
    texts.sort();
    let is_right = match resolves {
        true => leaves.iter().all(|leaf| texts.contains(leaf)),
        false => {
            texts.iter().eq(&leaves)
                && (!has_saved_common || has_built_on_common || !common.is_empty())
                && text_of(&story, BERGEN).is_some()
        }
    };
    if is_right { Ok(()) } else { Err(format!("{leaves:?} should remain, and all show {shown:?}")) }
}

#[test]
fn exactly_the_versions_that_no_editor_built_on_remain() {
    play_all(0..RESOLVING);
}

#[test]
fn a_version_goes_only_by_the_hand_of_somebody_who_had_read_it() {
    play_all(RESOLVING..RESOLVING + 200);
}

/// A site has taken the drawing from its name, which pins a copy, when a commit changes that copy's tag.
/// If the pin stayed, it would part the copy from a fork that another site saves as one file with it.
#[test]
fn a_commit_between_the_steps_of_a_save_shows_no_version_twice() {
    use Program::*;
    use Turn::*;
    let meet = |a, b| Other(Step::Meet(a, b));
    let pinned = [SaveCommon(3), meet(3, 1), SaveCommon(0), Save(1, Emacs, 9)];
    for (program, calls) in [(Install, 1), (Word, 2), (AutoCad, 3), (Emacs, 1)] {
        play(&[&pinned[..], &[Save(1, program, calls), meet(1, 0), Save(0, Word, 9)]].concat()).unwrap();
    }
}

fn play_all(seeds: Range<u64>) {
    let first_to_fail = seeds.into_par_iter().find_map_first(|seed| Some((seed, play(&draw(seed)).err()?)));
    if let Some((seed, mut failure)) = first_to_fail {
        let mut turns = draw(seed);
        for at in (0..turns.len()).rev().cycle().take(3 * turns.len()) {
            let shorter = [&turns[..at.min(turns.len())], &turns[(at + 1).min(turns.len())..]].concat();
            if let Err(again) = play(&shorter) {
                (turns, failure) = (shorter, again);
            }
        }
        panic!("seed {seed}: {failure}\n{turns:?}");
    }
}

#[test]
fn a_version_that_two_sites_chose_is_not_replaced_by_an_editor_of_the_other_side() {
    let copy_from = |story: &Story, site, whose: &str| {
        let conflicts = story.0.view(site).conflicts();
        let mut copies = conflicts.iter().filter_map(|it| Some(it.copy_path.as_ref()?[0].to_string()));
        copies.find(|name| name.contains(whose)).expect("it has such a copy")
    };
    let keep_copy = |story: Story, site, whose| {
        let copy = copy_from(&story, site, whose);
        story.at(site, &[Act::Resolve(copy, 1)])
    };
    let story = Story::after(&[write(DRAWING, "v0")]).at(BERGEN, &[write(DRAWING, "office")]);
    let story = story.at(LUNDE, &[write(DRAWING, "chosen")]).settle();
    // Terne chooses the copy over a version that Skarv has replaced meanwhile, and Skarv then chooses it too.
    let story = story.at(SKARV, &[write(DRAWING, "loaded")]).meet(SKARV, BERGEN);
    let story = keep_copy(story, TERNE, "Lunde").meet(TERNE, BERGEN);
    assert_eq!(text_of(&story, TERNE).as_deref(), Some("loaded"));
    let story = keep_copy(story.begin(TERNE, &[Act::Load(DRAWING.into())]), SKARV, "Lunde").settle();
    let story = story.shows(TERNE, &["f.dwg=chosen"]).at(TERNE, &[write(DRAWING, "stale")]).settle();
    let shown = story.0.shown(BERGEN).listing();
    assert!(shown.iter().any(|line| line.ends_with("=chosen")), "{shown:?}");
}

#[test]
fn a_copy_that_is_deleted_unread_leaves_only_a_record_although_its_original_has_been_replaced() {
    let copy = "f (conflict from Skarv)";
    let story = Story::after(&[write("f", "0")]).at(SKARV, &[write("f", "1")]).at(BERGEN, &[write("f", "2")]);
    let story =
        story.settle().at(BERGEN, &[mv("f", "g")]).at(BERGEN, &[write("f", "3"), Act::Load(copy.into())]);
    let story = story.meet(BERGEN, SKARV).at(SKARV, &[write(copy, "4")]).meet(BERGEN, SKARV);
    let story = story.at(BERGEN, &[rm(copy)]).settle().ends_with(&["f=3", "g=2"], &[]);
    let view = story.0.view(BERGEN);
    assert_eq!(view.lasting_unread().filter(|it| it.by.site == view.site()).count(), 1);
    assert_eq!(view.passing_unread().count(), 0);
}
