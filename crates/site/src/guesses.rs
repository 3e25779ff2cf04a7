//! A crowd's steps are first worked out side by side, each as if it were the only one.
//!
//! **A guess stands only if no earlier step has changed a row that it has read.** Otherwise its step is executed again, in its turn.
//! The one row that all of them change is [allotted](Allotment). For example, three people create a file, two of them in one folder.
//! The later of those two has read the folder's time, so only that guess is dropped.

use hawser_replica::Command;
use hawser_tree::Allotment;
use hawser_tree::storage::{Changed, Changes, Key, Rows, Scan, Table};
use parking_lot::Mutex;

use crate::order::{Answer, Effects, Step};

/// What one step came to.
pub(crate) type Done = (Answer, Changes, Effects);

pub(crate) struct Guess {
    pub allotment: Allotment,
    read: Vec<Read>,
    done: Done,
}

enum Read {
    Row(Table, Key),
    Prefix(Table, Key),
}

/// The header that each of `steps` should find, for those that are worth a guess.
pub(crate) fn allot<'s>(
    rows: &dyn Rows,
    steps: impl Iterator<Item = &'s Step>,
) -> Vec<Option<(&'s Step, Allotment)>> {
    let mut next = Allotment::next_on(rows);
    let allot = |(place, step): (usize, &'s Step)| {
        let allotment = next;
        match step.command()? {
            Command::Call { call, .. } => next.pass_call(call),
            Command::Tick { elapsed_ms } if place == 0 => next.pass_time(*elapsed_ms),
            _ => return None,
        }
        Some((step, allotment))
    };
    steps.enumerate().map(allot).collect()
}

impl Guess {
    pub fn make(rows: &dyn Rows, allotment: Allotment, execute: impl FnOnce(&dyn Rows) -> Done) -> Self {
        let noted = Noted { rows, read: Mutex::new(Vec::with_capacity(32)) };
        let done = execute(&Changed::resume(&noted, allotment.as_changes()));
        Self { allotment, read: noted.read.into_inner(), done }
    }

    /// `None` unless it holds on `rows`, which differ from those that it was made on by no more than `changes`.
    pub fn confirm(mut self, rows: &dyn Rows, changes: &Changes) -> Option<Done> {
        let has_changed = |read: &Read| match read {
            Read::Row(table, key) => changes.get(*table, key.as_ref()).is_some(),
            Read::Prefix(table, prefix) => changes.touches(*table, prefix.as_ref()),
        };
        let holds = !self.read.iter().any(has_changed)
            && self.allotment.fit(&mut self.done.1, &Allotment::next_on(rows));
        holds.then_some(self.done)
    }
}

/// Some rows, and what has been asked of them.
struct Noted<'a> {
    rows: &'a dyn Rows,
    read: Mutex<Vec<Read>>,
}

impl Rows for Noted<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Option<Vec<u8>> {
        self.read.lock().push(Read::Row(table, key.into()));
        self.rows.get(table, key)
    }

    fn scan(&self, table: Table, prefix: &[u8], from: &[u8]) -> Scan<'_> {
        self.read.lock().push(Read::Prefix(table, prefix.into()));
        self.rows.scan(table, prefix, from)
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::{Attrs, Body, Content, Name, Time};
    use hawser_tree::{At, Call, Ino};

    use super::*;
    use crate::testing::Group;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn guesses_stand_unless_they_share_a_folder_and_give_the_rows_of_one_step_after_another() {
        let group = Group::start(1).await;
        let create = |dir, name: &str, body: Body| {
            let held_by = (!body.is_directory()).then(|| group.site(0).node());
            let at = At { dir, name: Name::new(name).unwrap() };
            Call::Create { at, body, attrs: Attrs::new(0o755, 0, 0), held_by, basis: None }
        };
        let site = group.site(0);
        let folder =
            async |name| site.call(0, create(Ino::ROOT, name, Body::Directory)).await.unwrap().unwrap().ino;
        let (a, b, c) = (folder("a").await, folder("b").await, folder("c").await);
        let steps = [(a, "x"), (b, "x"), (a, "y"), (c, "x"), (b, "x")].map(|(dir, name)| {
            Step::Own(Command::Call { uid: 0, call: create(dir, name, Body::File(Content::EMPTY)) })
        });
        let execute = |rows: &dyn Rows, step: &Step| {
            let executed = hawser_replica::execute(rows, Time::default(), step.command().unwrap());
            (Answer::Replica(executed.reply), executed.changes, Effects::default())
        };

        let (base, mut changes, mut stood) = (site.view(), Changes::default(), Vec::new());
        for (step, allotment) in allot(&base, steps.iter()).into_iter().flatten() {
            let rows = Changed::resume(&base, &changes);
            let guessed = Guess::make(&base, allotment, |rows| execute(rows, step)).confirm(&rows, &changes);
            let (_, in_turn, _) = execute(&rows, step);
            stood.push(guessed.inspect(|(_, guessed, _)| assert_eq!(*guessed, in_turn)).is_some());
            changes.absorb(in_turn);
        }
        assert_eq!(stood, [true, true, false, true, false]);
    }
}
