//! What a node keeps for its reports: it is exact, and a change costs the same among many conflicts as among few.

use hawser_model::{AttrChange, Attrs, Body, Name, Time};
use hawser_replica::{Command, execute};
use hawser_sim::Metered;
use hawser_sim::history::PRIMARY;
use hawser_sim::hostile::{Replica, VICTIM};
use hawser_sim::shown::content;
use hawser_tree::{
    At, Call, ChangedKeys, Conflict, Ino, KeptConflicts, Refresh, RenameMode, Resolution, UnreadCount, View,
};
use rand::{Rng, SeedableRng};

fn names(path: &str) -> Vec<Name> {
    path.split('/').filter(|it| !it.is_empty()).map(|it| Name::new(it).unwrap()).collect()
}

fn at(site: &Replica, path: &str) -> At {
    let (view, mut names) = (View::new(&site.rows), names(path));
    let name = names.pop().unwrap();
    At { dir: names.iter().fold(Ino::ROOT, |dir, name| view.lookup(dir, name).unwrap().ino), name }
}

fn call(call: Call) -> Command {
    Command::Call { uid: 0, call }
}

fn create(at: At, body: Body) -> Command {
    call(Call::Create { at, body, attrs: Attrs::new(0o755, 0, 0), held_by: None, basis: None })
}

fn rename(from: At, to: At) -> Command {
    let mode = RenameMode::Replace;
    call(Call::Rename { from, to, mode, basis: None, remover: None, just_closed: false })
}

fn make(site: &mut Replica, path: &str, body: Body) {
    site.execute(&create(at(site, path), body)).unwrap();
    site.execute(&Command::Seal).unwrap();
}

fn hear(site: &mut Replica, primary: &mut Replica) {
    site.trade(primary);
    site.execute(&Command::Land(View::new(&site.rows).wants(None).map(|want| want.seen).collect())).unwrap();
}

/// A site, and what one of its nodes keeps.
struct Node<T> {
    site: Replica,
    kept: T,
}

impl<T: Refresh> Node<T> {
    fn execute(&mut self, command: &Command) {
        let changes = execute(&self.site.rows, Time(0), command).changes;
        self.kept.note(&ChangedKeys::of(&changes));
        self.site.rows.apply(changes);
    }

    /// Returns how many rows that has read.
    fn refresh(&mut self) -> u64 {
        let step = || {
            let rows = Metered::new(&self.site.rows);
            (self.kept.step(&rows), rows.reads())
        };
        let mut reads = 0;
        std::iter::repeat_with(step).any(|(is_done, more)| {
            reads += more;
            is_done
        });
        reads
    }
}

impl Node<KeptConflicts> {
    /// Two sites have each made `folders`, with so many files of the same names in each.
    fn with_conflicts(folders: &[&str], files: usize) -> Self {
        let (mut site, mut primary) = (Replica::new(VICTIM), Replica::new(PRIMARY));
        for (site, text) in [(&mut site, "sea"), (&mut primary, "shore")] {
            for folder in folders {
                make(site, folder, Body::Directory);
                (0..files).for_each(|it| make(site, &format!("{folder}/f{it}"), Body::File(content(text))));
            }
        }
        hear(&mut site, &mut primary);
        let mut node = Self { site, kept: KeptConflicts::default() };
        node.refresh();
        node
    }

    fn within(&self, path: &[Name]) -> Vec<Conflict> {
        let view = View::new(&self.site.rows);
        let list = self.kept.within(&view, path);
        let conflicts = Vec::from_iter(list.iter().map(|it| it.conflict(&view)));
        assert_eq!(conflicts.len() as u64, list.count());
        conflicts
    }

    fn settle(&mut self, conflict: &Conflict, how: &Resolution) {
        if let Ok(plan) = View::new(&self.site.rows).plan(conflict, how) {
            self.execute(&Command::CarryOut { uid: 0, plan });
        }
    }

    fn assert_exact(&self) {
        assert_eq!(self.within(&[]), View::new(&self.site.rows).conflicts());
    }
}

/// No change of one file makes more than a few pages stale.
const FEW_ROWS: u64 = 2_000;

#[test]
fn settling_one_conflict_of_thousands_reads_few_rows_again() {
    let mut node = Node::with_conflicts(&["survey"], 3_000);
    let search = Metered::new(&node.site.rows);
    assert!(View::new(&search).conflicts().len() >= 3_000 && search.reads() > 10 * FEW_ROWS);
    for how in [Resolution::KeepOriginal, Resolution::KeepCopy, Resolution::KeepBoth(None)] {
        let conflict = node.within(&names("survey")).swap_remove(1_234);
        node.settle(&conflict, &how);
        assert!(node.refresh() < FEW_ROWS);
        assert_eq!(node.within(&conflict.path), []);
    }
    node.assert_exact();
}

#[test]
fn saves_beside_thousands_of_conflicts_read_few_rows_again() {
    let mut node = Node::with_conflicts(&["survey"], 3_000);
    assert!(node.refresh() <= 1);
    for (path, body) in [("survey/new", Body::File(content("new"))), ("folder", Body::Directory)] {
        node.execute(&create(at(&node.site, path), body));
        node.execute(&Command::Seal);
        assert!(node.refresh() < FEW_ROWS, "{path}");
    }
    node.assert_exact();
}

#[test]
fn a_conflict_is_found_by_path_or_id_and_a_page_is_listed_without_a_search() {
    let node = Node::with_conflicts(&["survey"], 3_000);
    let conflict = &node.within(&names("survey"))[2_345];
    let rows = Metered::new(&node.site.rows);
    let view = View::new(&rows);
    let by_id = node.kept.with_ids(&[view.conflict_id(conflict)].into());
    let by_paths = [&conflict.path, conflict.copy_path.as_ref().unwrap()].map(|it| node.kept.at(&view, it));
    for list in by_paths.iter().chain([&by_id]) {
        assert_eq!(Vec::from_iter(list.iter().map(|it| it.conflict(&view))), std::slice::from_ref(conflict));
    }
    let page = Vec::from_iter(node.kept.within(&view, &[]).iter().take(500).map(|it| it.conflict(&view)));
    assert_eq!(page.len(), 500);
    assert!(rows.reads() < 200);
}

#[test]
fn a_list_stays_as_it_was_while_conflicts_are_settled() {
    let mut node = Node::with_conflicts(&["survey"], 10);
    let (then, were) = (node.site.clone(), node.within(&[]));
    let list = node.kept.within(&View::new(&then.rows), &[]);
    were.iter().for_each(|it| node.settle(it, &Resolution::KeepOriginal));
    node.refresh();
    assert!(node.within(&[]).len() < were.len());
    assert_eq!(Vec::from_iter(list.iter().map(|it| it.conflict(&View::new(&then.rows)))), were);
}

/// The simulator checks each command by itself, in trees of one page. These have many, and are refreshed by halves.
#[test]
fn the_kept_conflicts_stay_exact_through_random_changes() {
    for seed in 0..2 {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut node = Node::with_conflicts(&["x", "x/f5 too", "x/f5 too/z", "y"], 150);
        for turn in 0..150 {
            let conflicts = View::new(&node.site.rows).conflicts();
            let Some(last) = conflicts.len().checked_sub(1) else { break };
            let first = random.random_range(0..=last);
            let Conflict { dir, path, .. } = &conflicts[first];
            let here = At { dir: *dir, name: path[path.len() - 1].clone() };
            let fresh = |dir| At { dir, name: Name::new(format!("new {turn}")).unwrap() };
            match random.random_range(0..7) {
                0 => {
                    let how = &Resolution::ALL[random.random_range(0..3)];
                    conflicts[first..].iter().take(1 << (turn % 7)).for_each(|it| node.settle(it, how));
                }
                1 => node.execute(&rename(here, fresh(Ino::ROOT))),
                2 => node.execute(&call(Call::Unlink(here, None))),
                3 => node.execute(&create(fresh(*dir), Body::File(content("new")))),
                4 if let Some(folder) = View::new(&node.site.rows).locate(*dir) => {
                    node.execute(&rename(folder, fresh(Ino::ROOT)));
                }
                5 => {
                    let changes = vec![AttrChange::Mode(0o700 + turn % 8)];
                    node.execute(&call(Call::SetAttrs { ino: *dir, changes, atime: None }));
                }
                _ => node.execute(&Command::Seal),
            }
            if random.random_ratio(1, 3) {
                node.refresh();
                node.assert_exact();
            } else {
                node.kept.step(&node.site.rows);
            }
        }
    }
}

/// The site has replaced so many of the primary's files unread.
fn with_records(files: usize) -> Replica {
    let (mut site, mut primary) = (Replica::new(VICTIM), Replica::new(PRIMARY));
    make(&mut primary, "build", Body::Directory);
    (0..files).for_each(|it| make(&mut primary, &format!("build/f{it}"), Body::File(content("old"))));
    hear(&mut site, &mut primary);
    for file in 0..files {
        make(&mut site, "build/new", Body::File(content("new")));
        site.execute(&rename(at(&site, "build/new"), at(&site, &format!("build/f{file}")))).unwrap();
        site.execute(&Command::Seal).unwrap();
    }
    site
}

fn close_a_record<T: Refresh>(node: &mut Node<T>) {
    let reviewed =
        View::new(&node.site.rows).lasting_unread().skip(700).take(1).map(|it| it.version).collect();
    node.execute(&Command::CarryOut { uid: 0, plan: hawser_tree::Plan { reviewed, ..Default::default() } });
}

#[test]
fn counting_lasting_records_reads_only_those_beside_a_change() {
    let mut node = Node { site: with_records(2_000), kept: UnreadCount::default() };
    node.refresh();
    let records = View::new(&node.site.rows).lasting_unread().count() as u64;
    assert!(records >= 2_000);
    assert_eq!((node.refresh(), node.kept.get()), (1, records));
    close_a_record(&mut node);
    assert!(node.refresh() < 200);
    assert_eq!(node.kept.get(), records - 1);
}
