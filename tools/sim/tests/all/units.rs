//! Files that mean something only together.

use hawser_model::{Attrs, Body, Name, Time, UNIT_XATTR};
use hawser_replica::{Command, execute};
use hawser_sim::history::{Act, PRIMARY, SiteIndex, Step};
use hawser_sim::hostile::{Replica, VICTIM};
use hawser_sim::programs::Program;
use hawser_sim::shown::content;
use hawser_sim::{Metered, UNIT_SEEDS};
use hawser_tree::{At, Call, Ino, RenameMode, View};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::story::*;

pub fn mark(folder: &str) -> Act {
    Act::Xattr(folder.into(), String::from_utf8_lossy(UNIT_XATTR).into(), Some("1".into()))
}

/// Skarv gets Bergen's entries, and lands the bytes of the files with these contents, if it wants them.
pub fn lands(story: Story, texts: &[&str]) -> Story {
    let story = story.step(Step::Talk(SKARV, BERGEN));
    let wants = Vec::from_iter(story.0.view(SKARV).sought(None));
    let is_meant = |at: &usize| texts.iter().any(|text| content(text) == wants[*at].content);
    let mask = (0..wants.len()).filter(is_meant).map(|at| 1 << at).sum();
    story.step(Step::Fetch(SKARV, BERGEN, mask)).step(Step::Land(SKARV))
}

fn packed() -> Story {
    let story = Story::after(&[mkdir("r.git"), mkdir("r.git/ab"), write("r.git/ab/loose", "commit")]);
    story.at(BERGEN, &[write("r.git/pack", "pack"), rm("r.git/ab/loose"), rmdir("r.git/ab")])
}

const LOOSE: [&str; 3] = ["r.git/", "r.git/ab/", "r.git/ab/loose=commit"];

#[test]
fn loose_objects_stay_until_their_pack_is_here() {
    let story = lands(packed(), &[]).shows(SKARV, &LOOSE);
    assert_eq!(story.0.view(SKARV).conflicts(), []);
    lands(story, &["pack"]).shows(SKARV, &["r.git/", "r.git/pack=pack"]).settle();
}

#[test]
fn a_directory_that_came_and_went_behind_the_pack_is_shown_only_in_its_turn() {
    let story = packed().at(BERGEN, &[mkdir("r.git/rebase"), write("r.git/rebase/todo", "todo")]);
    let story =
        story.at(BERGEN, &[write("r.git/next", "next"), rm("r.git/rebase/todo"), rmdir("r.git/rebase")]);
    let story = lands(lands(story, &[]).shows(SKARV, &LOOSE), &["pack"]);
    assert_eq!(story.0.view(SKARV).conflicts(), []);
    lands(story, &["next"]).shows(SKARV, &["r.git/", "r.git/next=next", "r.git/pack=pack"]).settle();
}

#[test]
fn they_outlast_a_pack_that_never_came() {
    let story = lands(packed(), &[])
        .at(BERGEN, &[write("r.git/second", "second"), write("r.git/ref", "ref"), rm("r.git/pack")]);
    let story = lands(lands(story, &["ref"]).shows(SKARV, &LOOSE), &["second"]);
    story.shows(SKARV, &["r.git/", "r.git/ref=ref", "r.git/second=second"]).settle();
}

#[test]
fn a_commit_waits_for_what_its_author_had_of_another_site() {
    let story = Story::after(&[mkdir("r.git")]).at(TERNE, &[write("r.git/a", "first")]).meet(TERNE, BERGEN);
    let story = lands(story.at(BERGEN, &[write("r.git/b", "second")]), &["second"]).shows(SKARV, &["r.git/"]);
    lands(story, &["first"]).shows(SKARV, &["r.git/", "r.git/a=first", "r.git/b=second"]).settle();
}

#[test]
fn and_for_nothing_that_its_author_lacked() {
    let story = Story::after(&[mkdir("r.git")])
        .at(TERNE, &[write("r.git/a", "at sea")])
        .step(Step::Talk(TERNE, BERGEN));
    lands(story.at(BERGEN, &[write("r.git/b", "ashore")]), &["ashore"])
        .shows(SKARV, &["r.git/", "r.git/b=ashore"])
        .settle();
}

#[test]
fn what_an_absent_vessel_has_packed_is_fetched_all_the_same() {
    let story =
        Story::after(&[mkdir("r.git")]).at(BERGEN, &[write("r.git/loose", "commit")]).meet(TERNE, BERGEN);
    let story =
        story.at(TERNE, &[write("r.git/pack", "pack"), rm("r.git/loose")]).step(Step::Talk(TERNE, BERGEN));
    let story =
        story.step(Step::Cut(TERNE, BERGEN)).at(BERGEN, &[write("r.git/next", "next")]).meet(SKARV, BERGEN);
    story.shows(SKARV, &["r.git/", "r.git/loose=commit", "r.git/next=next"]).settle();
}

#[test]
fn what_follows_a_change_to_a_locked_file_waits_with_it_but_only_in_its_unit() {
    for (change, ends_with) in [(write("u/db", "new"), &["u/db=new"][..]), (rm("u/db"), &[])] {
        let story = Story::after(&[mkdir("u"), mark("u")]).at(BERGEN, &[write("u/db", "old")]).settle();
        let story = story.step(Step::Lock(SKARV, "u/db".into())).at(BERGEN, &[change]);
        let story =
            story.at(BERGEN, &[write("u/index", "index"), write("other", "other")]).meet(SKARV, BERGEN);
        let story = story.shows(SKARV, &["other=other", "u/", "u/db=old"]).step(Step::Unlock(SKARV));
        story.shows(SKARV, &[&["other=other", "u/", "u/index=index"], ends_with].concat()).settle();
    }
}

#[test]
fn a_change_of_leader_keeps_the_order() {
    let story = Story::after(&[mkdir("u"), mark("u")]).at(BERGEN, &[write("u/part", "part")]);
    let story = story.step(Step::NewLeader(BERGEN)).at(BERGEN, &[write("u/assembly", "assembly")]);
    lands(story, &["assembly"]).shows(SKARV, &["u/"]).settle();
}

#[test]
fn a_unit_that_is_saved_faster_than_it_crosses_still_advances() {
    let save = |round: u32| [write("u/a", &format!("a{round}")), write("u/b", &format!("b{round}"))];
    let mut story = Story::after(&[mkdir("u"), mark("u")]).at(BERGEN, &save(0)).settle();
    let mut states = Vec::new();
    // The link carries one file while two are saved, and takes the files in turn. It never has both of the newest.
    for round in 1..=24 {
        story = story.at(BERGEN, &save(round)).at(BERGEN, &save(round + 100)).step(Step::Talk(SKARV, BERGEN));
        let name = ["a", "b"][round as usize % 2];
        let at =
            story.0.view(SKARV).sought(None).position(|want| want.place.name.to_string() == name).unwrap();
        story = story
            .at(BERGEN, &save(round + 200))
            .step(Step::Fetch(SKARV, BERGEN, 1 << at))
            .step(Step::Land(SKARV));
        states.push(story.0.shown(SKARV).listing());
    }
    states.dedup();
    assert!(states.len() > 5, "{states:?}");
    story.settle();
}

#[test]
fn a_database_waits_for_its_log_and_then_for_what_has_taken_that_in() {
    let story = Story::after(&[]).at(BERGEN, &[write("db-wal", "log"), write("db", "first")]);
    let story = lands(story, &["first"]).shows(SKARV, &[]).at(BERGEN, &[write("db", "second"), rm("db-wal")]);
    lands(lands(story, &[]).shows(SKARV, &[]), &["second"]).shows(SKARV, &["db=second"]).settle();
}

#[test]
fn two_sites_changes_to_a_shapefile_leave_two_whole_layers() {
    let before = [write("w.shp", "shapes"), write("w.dbf", "rows"), write("w.prj", "projection")];
    let race = Race {
        before: &before,
        skarv: &[write("w.shp", "fewer shapes")],
        terne: &[write("w.dbf", "wider rows")],
    };
    for story in [race.skarv_first(), race.terne_first()] {
        let mut layers = std::collections::BTreeMap::<_, Vec<_>>::new();
        for node in story.0.shown(BERGEN).nodes().skip(1) {
            let stem = node.path.rsplit_once('.').unwrap().0.to_owned();
            layers.entry(stem).or_default().push(hawser_sim::shown::describe(&node.item.body));
        }
        let mut layers = Vec::from_iter(layers.into_values().map(|mut parts| {
            parts.sort();
            parts.concat()
        }));
        layers.sort();
        assert_eq!(layers, ["=fewer shapes=projection=rows", "=projection=shapes=wider rows"]);
    }
}

#[test]
fn two_shapefiles_merge_only_if_all_their_parts_are_equal() {
    let layer = |rows| [write("w.shp", "shapes"), write("w.dbf", rows)];
    let old = layer("old rows");
    for (before, rows, files) in [(&old[..0], "rows", 2), (&old[..0], "other rows", 4), (&old[..], "rows", 2)]
    {
        let race = Race { before, skarv: &layer("rows"), terne: &layer(rows) };
        for story in [race.skarv_first(), race.terne_first()] {
            assert_eq!(story.0.shown(BERGEN).listing().len(), files, "{:?}", story.0.shown(BERGEN).listing());
            let edited = story.at(SKARV, &[write("w.shp", "fewer shapes")]).settle();
            assert_eq!(edited.0.shown(TERNE).listing().len(), files);
        }
    }
}

/// The documents that a site shows. A program's temporary files are logged only if they last.
fn documents(story: &Story, site: SiteIndex) -> Vec<String> {
    story.0.shown(site).listing().into_iter().filter(|line| line.contains(".dwg=")).collect()
}

/// Sites take turns at a marked folder, while entries and bytes reach Lunde in any order.
fn take_turns(seed: u64) {
    let (mut rng, mut writer) = (ChaCha8Rng::seed_from_u64(seed), BERGEN);
    let files = ["u/a.dwg", "u/b.dwg", "u/c.dwg", "u/d/e.dwg"];
    let mut story = Story::after(&[mkdir("u"), mkdir("u/d"), mark("u")]);
    let (mut states, mut history) = (vec![Vec::new()], String::new());
    for round in 0..60 {
        let [file, other] = [(); 2].map(|()| *files.choose(&mut rng).unwrap());
        let by = |acts: Vec<Act>| Vec::from_iter(acts.into_iter().map(|act| Step::Do(writer, 0, act)));
        let steps = match rng.random_range(0..16) {
            0..5 => by(Program::ALL.choose(&mut rng).unwrap().save(file, &format!("v{round}"))),
            5 => by(vec![rm(file)]),
            6 => by(vec![mv(file, other)]),
            7 => vec![Step::Wait(writer, *[300, 1_000, 2_500].choose(&mut rng).unwrap())],
            8 => {
                let last = std::mem::replace(&mut writer, rng.random_range(BERGEN..LUNDE));
                vec![Step::Wait(last, 5_000), Step::Meet(last, BERGEN), Step::Meet(writer, BERGEN)]
            }
            9 => vec![Step::NewLeader(writer)],
            10..13 => vec![Step::Talk(writer, LUNDE)],
            _ => vec![Step::Fetch(LUNDE, rng.random_range(BERGEN..LUNDE), rng.random()), Step::Land(LUNDE)],
        };
        for step in steps {
            story = story.step(step.clone());
            history += &format!("{step:?}\n");
            states.push(documents(&story, writer));
            let shown = documents(&story, LUNDE);
            assert!(
                states.contains(&shown),
                "seed {seed}: Lunde shows {shown:?}, which nobody had, after\n{history}"
            );
        }
    }
    story.settle();
}

#[test]
fn a_unit_is_shown_only_in_states_that_its_authors_had() {
    (0..300).into_par_iter().for_each(take_turns);
}

#[test]
fn seeds_with_units_keep_every_promise() {
    let report = hawser_sim::run_seeds(UNIT_SEEDS.start..UNIT_SEEDS.start + 300, 1);
    if let Some(failure) = report.failures.into_iter().next() {
        panic!("{}", failure.shrunk());
    }
    for name in
        ["shown: a unit as it was, until all its bytes land", "shown: an entry waits behind another origin's"]
    {
        assert!(report.tally.get(name) > 0, "this never happened: {name}");
    }
}

/// The primary moves so many `files` over others in a folder of this name. Returns how many rows another site reads
/// for a save while those are held, and the most that it reads in one command as they land, the first one last.
fn reads_beside_held_entries(folder: &str, files: usize) -> (u64, u64) {
    let (mut site, mut primary) = (Replica::new(VICTIM), Replica::new(PRIMARY));
    let at = |dir, name: &str| At { dir, name: Name::new(name).unwrap() };
    let create = |at, body| Call::Create { at, body, attrs: Attrs::default(), held_by: None, basis: None };
    let call = |site: &mut Replica, call| {
        site.execute(&Command::Call { uid: 0, call }).unwrap();
        site.execute(&Command::Seal).unwrap();
    };
    let wanted = |site: &Replica| Vec::from_iter(View::new(&site.rows).wants(None).map(|want| want.seen));
    call(&mut primary, create(at(Ino::ROOT, folder), Body::Directory));
    let dir = View::new(&primary.rows).lookup(Ino::ROOT, &Name::new(folder).unwrap()).unwrap().ino;
    let names = |start: &'static str| (0..files).map(move |file| format!("{start}{file}"));
    names("old").for_each(|name| call(&mut primary, create(at(dir, &name), Body::File(content(&name)))));
    site.execute(&Command::Seal).unwrap();
    site.trade(&mut primary);
    site.execute(&Command::Land(wanted(&site))).unwrap();
    names("new").for_each(|name| call(&mut primary, create(at(dir, &name), Body::File(content(&name)))));
    primary.execute(&Command::Tick { elapsed_ms: 2_000 }).unwrap();
    for (new, old) in names("new").zip(names("old")) {
        let (from, to, mode) = (at(dir, &new), at(dir, &old), RenameMode::Replace);
        call(&mut primary, Call::Rename { from, to, mode, basis: None, remover: None, just_closed: false });
    }
    site.trade(&mut primary);
    assert!(View::new(&site.rows).totals().held_entries >= files as u64);

    let measure = |site: &mut Replica, command: &Command| {
        let rows = Metered::new(&site.rows);
        let (executed, reads) = (execute(&rows, Time(0), command), rows.reads());
        site.rows.apply(executed.changes);
        reads
    };
    let save = Command::Call { uid: 0, call: create(at(Ino::ROOT, "note"), Body::File(content("note"))) };
    let for_save = measure(&mut site, &save) + measure(&mut site, &Command::Seal);
    let mut most = 0;
    for seen in wanted(&site).into_iter().rev() {
        most = most.max(measure(&mut site, &Command::Land(vec![seen])));
    }
    while View::new(&site.rows).needs_ticks() {
        most = most.max(measure(&mut site, &Command::Tick { elapsed_ms: 50 }));
    }
    assert_eq!(View::new(&site.rows).totals().held_entries, 0);
    (for_save, most)
}

#[test]
fn no_commands_work_grows_with_the_held_entries() {
    for folder in ["plain", "unit.git"] {
        let (few, many) = (reads_beside_held_entries(folder, 600), reads_beside_held_entries(folder, 2_400));
        assert!(many.0 <= few.0 && many.1 <= few.1 + few.1 / 10, "{folder}: {few:?} rows became {many:?}");
    }
}
