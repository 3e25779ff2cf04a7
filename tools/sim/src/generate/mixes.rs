//! The kinds of step that a seed may have, each with its weight.
//!
//! A change to a list changes the history of every seed that draws from it, so a new kind gets a list and seeds of its own.

use hawser_model::UNIT_XATTR;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::{Generator, USERS};
use crate::history::{Act, PRIMARY, SiteIndex, Step};
use crate::shown::{Node, Tree, join};
use crate::world::World;

pub(super) type Draw<T> = fn(&mut Generator, &World, SiteIndex) -> T;

/// What users do, and how often in an even mix.
pub(super) const WORK: [(u32, Draw<Vec<Act>>); 21] = [
    (8, |g, w, s| vec![Act::Mkdir(g.place(w, s))]),
    (8, |g, w, s| vec![Act::Write(g.place(w, s), g.text())]),
    (8, |g, w, s| vec![Act::Write(g.file(w, s), g.text())]),
    (10, |g, w, s| g.program().save(&g.file(w, s), &g.text())),
    (5, |g, w, s| vec![Act::Unlink(g.file(w, s))]),
    (4, |g, w, s| vec![Act::Rmdir(g.directory(w, s))]),
    (3, |g, w, s| remove_all(w.shown(s), &g.directory(w, s))),
    (6, |g, w, s| vec![Act::Rename(g.file(w, s), g.place(w, s))]),
    (10, |g, w, s| vec![Act::Rename(g.directory(w, s), g.place(w, s))]),
    (3, |g, w, s| vec![Act::Rename(g.anything(w, s), g.anything(w, s))]),
    (1, |g, w, s| vec![Act::RenameNew(g.anything(w, s), g.place(w, s))]),
    (2, |g, w, s| vec![Act::Swap(g.anything(w, s), g.anything(w, s))]),
    (2, |g, w, s| vec![Act::Symlink(g.place(w, s), g.text())]),
    (1, |g, w, s| vec![Act::Mkfifo(g.place(w, s))]),
    (4, |g, w, s| vec![g.attribute(w, s)]),
    (3, |g, w, s| vec![Act::Load(g.file(w, s))]),
    (3, |g, w, s| g.editor(w, s)),
    (3, |g, w, s| vec![Act::Open(g.file(w, s))]),
    (3, |g, w, s| vec![Act::Open(g.file(w, s)), Act::Close(g.text()), Act::Close(g.text())]),
    (2, |g, w, s| vec![Act::Open(g.place(w, s)), Act::Close(g.text()), Act::Fsync(g.text()), Act::Release]),
    (6, |g, _, _| vec![if g.rng.random() { Act::Close(g.text()) } else { Act::Fsync(g.text()) }]),
];

/// What users do in the seeds that are all about directories, where cycles are common.
pub(super) const REARRANGING: [(u32, Draw<Vec<Act>>); 4] = [
    (3, |g, w, s| vec![Act::Mkdir(g.place(w, s))]),
    (1, |g, w, s| vec![Act::Write(g.place(w, s), g.text())]),
    (3, |g, w, s| remove_all(w.shown(s), &g.directory(w, s))),
    (12, |g, w, s| vec![Act::Rename(g.directory(w, s), g.place(w, s))]),
];

/// What users do in the seeds that are all about a few drawings, and go on working in their conflicts.
pub(super) const EDITING: [(u32, Draw<Vec<Act>>); 9] = [
    (6, |g, w, s| vec![Act::Write(g.contested(w, s), g.text())]),
    (6, |g, w, s| g.program().save(&g.contested(w, s), &g.text())),
    (6, |g, w, s| {
        let file = g.contested(w, s);
        vec![Act::Load(file.clone()), Act::Write(file, g.text())]
    }),
    (6, |g, w, s| vec![Act::Open(g.contested(w, s)), Act::Close(g.text())]),
    (1, |g, _, _| vec![Act::Fsync(g.text())]),
    (1, |g, w, s| vec![g.attribute(w, s)]),
    (1, |g, w, s| vec![Act::Unlink(g.contested(w, s))]),
    (1, |g, w, s| vec![Act::Rename(g.contested(w, s), g.contested(w, s))]),
    (2, |g, w, s| g.renumbering(w, s)),
];

/// What users also do in the seeds in which permissions count.
pub(super) const HIDING: [(u32, Draw<Vec<Act>>); 7] = [
    (6, |g, w, s| vec![Act::Chmod(g.anything(w, s), 0o700)]),
    (2, |g, w, s| vec![Act::Chmod(g.anything(w, s), *[0o770, 0o777].choose(&mut g.rng).expect("not empty"))]),
    (1, |g, w, s| vec![Act::Chgrp(g.anything(w, s), 10 * g.rng.random_range(1..=3))]),
    (1, |g, w, s| vec![Act::Share(g.anything(w, s), g.rng.random_range(1..=USERS))]),
    (8, |g, w, s| {
        let file = g.place(w, s);
        vec![Act::Open(file.clone()), Act::Chmod(file, 0o600), Act::Close(g.text()), Act::Release]
    }),
    (12, |g, w, s| {
        let (thing, hidden) = (g.anything(w, s), join(g.hideout(), &g.names[0].clone()));
        let inside = join(&hidden, &g.names[1].clone());
        vec![Act::Rename(thing, hidden.clone()), Act::Write(hidden, g.text()), Act::Write(inside, g.text())]
    }),
    (8, |g, w, s| vec![Act::Write(g.file(w, s), g.text())]),
];

/// What users also do in the seeds in which they keep logs.
pub(super) const APPENDING: [(u32, Draw<Vec<Act>>); 1] =
    [(50, |g, w, s| vec![Act::Append(g.contested(w, s), g.text())])];

/// What users also do in the seeds in which they replace files and folders by revisions.
pub(super) const REVISING: [(u32, Draw<Vec<Act>>); 2] = [
    (40, |g, w, s| {
        let (old, name) = (g.file(w, s), format!("f{}.dwg", g.rng.random_range(0..4)));
        let new = join(old.rsplit_once('/').unwrap_or_default().0, &name);
        vec![Act::Write(new, g.text()), Act::Unlink(old)]
    }),
    (15, |g, w, s| {
        let (file, new) = (g.file(w, s), g.place(w, s));
        let Some((old, name)) = file.rsplit_once('/') else { return vec![Act::Mkdir(new)] };
        let made = vec![Act::Mkdir(new.clone()), Act::Write(join(&new, name), g.text())];
        [made, remove_all(w.shown(s), old), vec![Act::Rename(new, old.into())]].concat()
    }),
];

/// What also happens in those: entries travel without their bytes.
pub(super) const HASTE: [(u32, Draw<Step>); 2] =
    [(25, |g, _, s| Step::Talk(s, g.peer(s))), (15, |_, _, s| Step::Wait(s, 2_500))];

/// What users also do in the seeds with units: they mark folders, save several files in one, and pack what is there.
pub(super) const PACKING: [(u32, Draw<Vec<Act>>); 3] = [
    (8, |g, w, s| {
        let mark = String::from_utf8_lossy(UNIT_XATTR).into();
        vec![Act::Xattr(g.directory(w, s), mark, g.rng.random_ratio(4, 5).then(|| "1".into()))]
    }),
    (25, |g, w, s| {
        let (folder, names) =
            (g.directory(w, s), Vec::from_iter(g.names.choose_multiple(&mut g.rng, 3).cloned()));
        names.iter().map(|name| Act::Write(join(&folder, name), g.text())).collect()
    }),
    (10, |g, w, s| {
        let pack = Act::Write(g.place(w, s), g.text());
        [vec![pack, Act::Unlink(g.file(w, s))], remove_all(w.shown(s), &g.directory(w, s))].concat()
    }),
];

/// What also happens in those: bytes land a few at a time.
pub(super) const TRICKLING: [(u32, Draw<Step>); 2] =
    [(20, |g, _, s| Step::Fetch(s, g.peer(s), g.rng.random())), (20, |_, _, s| Step::Land(s))];

/// What users also do in the seeds with logs: copy in a database and its log in either order, or only one of them, or recover it.
pub(super) const COPYING_DATABASES: [(u32, Draw<Vec<Act>>); 2] = [
    (80, |g, w, s| {
        let (name, suffix) = *[("a", "-journal"), ("f.dwg", "-wal")].choose(&mut g.rng).expect("not empty");
        let folder = if g.rng.random_ratio(1, 4) { g.directory(w, s) } else { String::new() };
        let database = join(&folder, name);
        let mut files = [(database.clone() + suffix, g.text()), (database, g.text() + "#")];
        files.shuffle(&mut g.rng);
        let copied = files.into_iter().skip(g.rng.random_ratio(1, 4).into());
        copied.flat_map(|(path, text)| [Act::Write(path.clone(), text), Act::Pair(path)]).collect()
    }),
    (15, |g, w, s| {
        let database = g.contested(w, s);
        let logs = ["-journal", "-wal"].map(|suffix| Act::Unlink(database.clone() + suffix));
        [Act::Write(database, g.text() + "#")].into_iter().chain(logs).collect()
    }),
];

/// What also happens in the seeds in which groups share folders.
pub(super) const SHARING: [(u32, Draw<Step>); 1] = [(12, |g, w, s| g.plan_same_folder(w, s))];

/// The directories with which seeds with permissions begin: a name, an owner and a mode. The owner's number is also the group's.
pub(super) const HIDEOUTS: [(&str, u32, u16); 5] =
    [("h1", 1, 0o700), ("h2", 2, 0o700), ("h3", 3, 0o700), ("g10", 10, 0o770), ("g20", 20, 0o770)];

/// What else happens, and how often in an even mix.
pub(super) const WEATHER: [(u32, Draw<Step>); 23] = [
    (16, |g, _, s| Step::Wait(s, *[50, 700, 2_500, 2_500].choose(&mut g.rng).expect("not empty"))),
    (6, |_, _, s| Step::Seal(s)),
    (1, |g, _, s| Step::Skew(s, g.rng.random_range(-4_000_000_000..4_000_000_000))),
    (6, |g, _, s| Step::Connect(s, g.peer(s))),
    (6, |g, w, s| Step::Cut(s, g.linked(w, s))),
    (2, |g, w, s| Step::Mute(s, g.linked(w, s))),
    (20, |g, w, s| Step::Deliver(s, g.linked(w, s), g.rng.random_range(1..4))),
    (2, |g, w, s| Step::Repeat(s, g.linked(w, s))),
    (1, |g, _, s| Step::Reingest(s, g.rng.random_range(0..4))),
    (16, |g, _, s| Step::Talk(s, g.peer(s))),
    (14, |g, _, s| Step::Meet(s, g.peer(s))),
    (8, |g, _, s| Step::Fetch(s, g.peer(s), g.rng.random())),
    (8, |_, _, s| Step::Land(s)),
    (3, |_, _, s| Step::Reclaim(s)),
    (1, |_, _, s| Step::DiskFull(s)),
    (1, |g, _, s| Step::NodeDies(s, g.rng.random_range(0..USERS))),
    (1, |_, _, s| Step::NewLeader(s)),
    (2, |_, _, s| Step::Restart(s)),
    (2, |_, _, s| Step::Backup(s)),
    (1, |_, _, s| Step::Restore(s)),
    (1, |_, _, s| Step::Lose(s)),
    (2, |_, _, s| Step::Doubt(s)),
    (1, |_, _, _| Step::Settle),
];

/// What also happens in the seeds in which programs lock files.
pub(super) const LOCKING: [(u32, Draw<Step>); 2] =
    [(30, |g, w, s| Step::Lock(s, g.file(w, s))), (10, |_, _, s| Step::Unlock(s))];

/// What also happens in the seeds in which the fleet keeps nothing that it need not.
pub(super) const FORGETTING: [(u32, Draw<Step>); 6] = [
    (10, |g, _, s| Step::Tidy(s, g.rng.random_range(1..6))),
    (8, |g, w, _| g.plan_reclaiming(w)),
    (8, |g, w, s| g.plan_old_backup(w, s)),
    (2, |_, _, _| Step::Settle),
    (4, |_, _, s| Step::Backup(s)),
    (4, |_, _, s| Step::Restore(s)),
];

/// What happens besides, in the seeds in which the primary and the members change.
pub(super) const UPHEAVALS: [(u32, Draw<Step>); 5] = [
    (6, |_, _, s| Step::HandOver(s)),
    (4, |_, _, s| Step::TakeOver(s)),
    (1, |g, _, s| Step::Destroy(if g.rng.random() { s } else { PRIMARY })),
    (1, |_, _, s| Step::Retire(s)),
    (2, |g, _, _| if g.rng.random() { Step::Restore(PRIMARY) } else { Step::Lose(PRIMARY) }),
];

/// What also happens in the seeds in which nodes stall.
pub(super) const STALLS: [(u32, Draw<Step>); 3] = [
    (8, |g, _, s| Step::Stall(s, g.user())),
    (3, |_, _, s| Step::Resume(s)),
    (8, |g, w, s| g.plan_stalled_save(w, s)),
];

/// Leaves out about a third of the choices, and makes a few of the others much more likely.
pub(super) fn tilt<T: Copy>(rng: &mut ChaCha8Rng, even: &[(u32, T)]) -> Vec<(u32, T)> {
    let mut choices = even.to_vec();
    choices.shuffle(rng);
    choices.truncate(rng.random_range(even.len() / 3..=even.len()));
    for (weight, _) in &mut choices {
        *weight *= if rng.random_ratio(1, 5) { 5 } else { 1 };
    }
    choices
}

pub(super) fn weighted<T: Copy>(rng: &mut ChaCha8Rng, choices: &[(u32, T)]) -> T {
    choices.choose_weighted(rng, |choice| choice.0).expect("weights are positive").1
}

/// `rm -r`.
fn remove_all(tree: &Tree, directory: &str) -> Vec<Act> {
    let inside = format!("{directory}/");
    let mut doomed: Vec<_> =
        tree.nodes().filter(|node| node.path == directory || node.path.starts_with(&inside)).collect();
    doomed.sort_by(|a, b| b.path.cmp(&a.path));
    let remove =
        |node: &Node| if node.item.body.is_directory() { Act::Rmdir } else { Act::Unlink }(node.path.clone());
    doomed.into_iter().map(remove).collect()
}
