//! Reports that ask about one record of a class equal those that ask about all, and read few rows.

use std::collections::BTreeSet;

use hawser_fs::UnreadEntry;
use hawser_model::{AttrChange, Attrs, Body, Kind, Name, Time};
use hawser_replica::{Command, execute};
use hawser_sim::Metered;
use hawser_sim::history::PRIMARY;
use hawser_sim::hostile::{Replica, VICTIM};
use hawser_sim::shown::content;
use hawser_tree::{At, Call, ChangedKeys, Ino, KeptUnread, Refresh, RenameMode, View};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::finder::Finder;
use super::{file_records, folders};
use crate::access::Caller;

const USERS: [u32; 3] = [70_001, 70_002, 70_003];
const GROUP: u32 = 70_000;

fn names(path: &str) -> Vec<Name> {
    path.split('/').filter(|it| !it.is_empty()).map(|it| Name::new(it).unwrap()).collect()
}

/// A site, and what one of its nodes keeps. Calls that cannot be made do nothing.
struct Site {
    replica: Replica,
    kept: KeptUnread,
}

impl Site {
    fn new(index: usize) -> Self {
        Self { replica: Replica::new(index), kept: KeptUnread::new(file_records) }
    }

    fn execute(&mut self, command: &Command) {
        let changes = execute(&self.replica.rows, Time(0), command).changes;
        self.kept.note(&ChangedKeys::of(&changes));
        self.replica.rows.apply(changes);
    }

    fn at(&self, path: &str) -> Option<At> {
        let mut names = names(path);
        let name = names.pop()?;
        Some(At { dir: Caller::ROOT.resolve(&View::new(&self.replica.rows), &names).ok()?, name })
    }

    fn call(&mut self, uid: u32, call: Option<Call>) {
        call.into_iter().for_each(|call| self.execute(&Command::Call { uid, call }));
    }

    fn create(&mut self, uid: u32, path: &str, body: Body, mode: u16) {
        let attrs = Attrs::new(mode, uid, GROUP);
        self.call(uid, self.at(path).map(|at| Call::Create { at, body, attrs, held_by: None, basis: None }));
    }

    fn rename(&mut self, uid: u32, from: &str, to: &str) {
        let mode = RenameMode::Replace;
        let call =
            |(from, to)| Call::Rename { from, to, mode, basis: None, remover: None, just_closed: false };
        self.call(uid, self.at(from).zip(self.at(to)).map(call));
    }

    /// Without a look at what was there.
    fn overwrite(&mut self, uid: u32, path: &str, text: &str, mode: u16) {
        let temporary = format!("{path}.tmp");
        self.create(uid, &temporary, Body::File(content(text)), mode);
        self.rename(uid, &temporary, path);
    }

    fn change(&mut self, path: &str, change: AttrChange) {
        let ino: Option<Ino> = Caller::ROOT.resolve(&View::new(&self.replica.rows), &names(path)).ok();
        self.call(0, ino.map(|ino| Call::SetAttrs { ino, changes: vec![change], atime: None }));
    }

    fn hear(&mut self, other: &mut Self) {
        [&mut *self, &mut *other].into_iter().for_each(|site| site.execute(&Command::Seal));
        self.replica.trade(&mut other.replica);
        for site in [self, other] {
            let wanted = View::new(&site.replica.rows).wants(None).map(|want| want.seen).collect();
            site.execute(&Command::Land(wanted));
            site.kept = KeptUnread::new(file_records);
        }
    }

    /// Returns how many rows that has read.
    fn refresh(&mut self) -> u64 {
        let mut reads = 0;
        loop {
            let rows = Metered::new(&self.replica.rows);
            let is_done = self.kept.step(&rows);
            reads += rows.reads();
            if is_done {
                return reads;
            }
        }
    }

    /// Returns how many records the caller is told of.
    fn assert_exact(&self, caller: &Caller, under: &[Name]) -> usize {
        let view = &View::new(&self.replica.rows);
        let found = view.lasting_unread().filter_map(|it| Finder::new(caller, view, under).find(it, true));
        let listed = Vec::from_iter(found.filter(|it| it.is_listed()));
        let sums =
            folders::sums(&mut Finder::new(caller, view, under), &self.kept.within(view, under), under.len());
        assert_eq!(sums.iter().map(|it| it.count).sum::<u64>(), listed.len() as u64);
        let size = |body: &Body| body.bytes_apart().map_or(0, |content| content.size);
        assert_eq!(
            sums.iter().map(|it| it.bytes).sum::<u64>(),
            listed.iter().map(|it| size(&it.past.version.body)).sum::<u64>()
        );
        assert!(sums.iter().all(|it| it.latest.len() as u64 == it.count.min(3)));

        let finder = &mut Finder::new(caller, view, &[]);
        let files =
            view.lasting_unread().filter_map(|it| folders::file(&mut Finder::new(caller, view, &[]), it));
        let inside = files
            .filter(|it| it.path.starts_with(under))
            .map(|it| (it.path[under.len()].clone(), it.path.len() == under.len() + 1));
        let shown = folders::names(finder, &Vec::from_iter(self.kept.beneath(view, under)), under.len());
        let kinds = shown.iter().map(|(name, kind)| (name.clone(), *kind == Kind::File));
        assert_eq!(BTreeSet::from_iter(kinds), BTreeSet::from_iter(inside));
        for (name, kind) in shown {
            let path = [under, &[name]].concat();
            let entry = folders::entry(finder, &folders::around(&self.kept, view, &path), &path);
            assert_eq!(entry.map(|it| matches!(it, UnreadEntry::File(_))), Some(kind == Kind::File));
        }
        listed.len()
    }
}

#[test]
fn every_user_is_told_what_asking_about_each_record_would_tell_them() {
    const FOLDERS: [&str; 3] = ["x", "x/y", "z"];
    let (mut told, mut records) = (0, 0);
    for seed in 0..2 {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (mut site, mut primary) = (Site::new(VICTIM), Site::new(PRIMARY));
        FOLDERS.iter().for_each(|it| primary.create(USERS[0], it, Body::Directory, 0o777));
        site.hear(&mut primary);
        for turn in 0..900 {
            let actor = if turn / 100 % 2 == 0 { &mut primary } else { &mut site };
            let [folder, elsewhere] = [(); 2].map(|()| *FOLDERS.choose(random).unwrap());
            let [file, other] = [folder, elsewhere].map(|it| format!("{it}/f{}", random.random_range(0..40)));
            let (uid, mode) =
                (*USERS[..2].choose(random).unwrap(), *[0o666, 0o644, 0o640, 0o600].choose(random).unwrap());
            match random.random_range(0..100) {
                0..70 => actor.overwrite(uid, &file, &"text".repeat(random.random_range(1..6)), mode),
                70..80 => actor.change(&file, AttrChange::Mode(mode)),
                80..84 => actor.change(&file, AttrChange::Uid(uid)),
                84..90 => actor.call(uid, actor.at(&file).map(|at| Call::Unlink(at, None))),
                90..96 => actor.rename(uid, &file, &other),
                _ => actor
                    .change(folder, AttrChange::Mode(*[0o777, 0o777, 0o770, 0o711].choose(random).unwrap())),
            }
            if random.random_ratio(9, 10) {
                actor.execute(&Command::Seal);
            }
            if turn % 33 == 0 {
                actor.refresh();
                for (uid, groups) in USERS.into_iter().zip([vec![GROUP], vec![GROUP], vec![]]) {
                    let caller = Caller { uid, groups };
                    told += actor.assert_exact(&caller, &[]);
                    records += View::new(&actor.replica.rows).lasting_unread().count();
                    [folder, &file].iter().for_each(|it| _ = actor.assert_exact(&caller, &names(it)));
                }
            }
            if turn % 100 == 99 {
                site.hear(&mut primary);
            }
        }
    }
    assert!(told > 1_000 && records > told + 1_000, "users were told of {told} records of {records}");
}

#[test]
fn a_report_on_thousands_of_records_reads_rows_only_for_those_that_it_names() {
    let (mut site, mut primary) = (Site::new(VICTIM), Site::new(PRIMARY));
    let files = || (0..2_000).map(|it| format!("build/d{}/f{it}", it % 4));
    for folder in ["build", "build/d0", "build/d1", "build/d2", "build/d3"] {
        primary.create(0, folder, Body::Directory, 0o755);
    }
    for file in files() {
        primary.create(0, &file, Body::File(content("old")), 0o644);
        primary.execute(&Command::Seal);
    }
    site.hear(&mut primary);
    for file in files() {
        site.overwrite(0, &file, "new", 0o644);
        site.execute(&Command::Seal);
    }
    site.refresh();
    site.create(0, "build/new", Body::Directory, 0o755);
    site.overwrite(0, "build/d0/f0", "newer", 0o644);
    site.execute(&Command::Seal);
    assert!(site.refresh() < 2_000);

    // The user may know of these records, and may have none of their bytes.
    for (caller, shown) in [(Caller::ROOT, 4), (Caller { uid: USERS[0], groups: Vec::new() }, 0)] {
        let rows = Metered::new(&site.replica.rows);
        let (view, build) = (&View::new(&rows), names("build"));
        let finder = &mut Finder::new(&caller, view, &[]);
        let sums = folders::sums(finder, &site.kept.within(view, &build), 1);
        assert_eq!(Vec::from_iter(sums.iter().map(|it| it.count)), [500; 4]);
        assert_eq!(folders::names(finder, &Vec::from_iter(site.kept.beneath(view, &build)), 1).len(), shown);
        assert!(rows.reads() < 2_000, "{} rows", rows.reads());
    }
}
