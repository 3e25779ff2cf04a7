//! Invented histories. Times are in seconds, and a call takes a tenth of one.

use std::collections::BTreeMap;

use hawser_check::history::*;
use hawser_check::layout::{Fleet, SHARED_DOCUMENTS, shared_document};
use hawser_check::promises::{Promise, judge};

/// A document that only `ship-1` writes.
pub const OWN: &str = "own/ship/1-0/plan.dwg";
/// A document that everyone edits. It begins as version 1000.
pub const SHARED: &str = "shared/0/plan.dwg";

/// A history of the primary `shore`, `ship` and `tug`, in which nothing is wrong yet.
pub struct Story {
    pub history: History,
    /// What every node holds in the end.
    pub tree: BTreeMap<String, Entry>,
}

pub fn micros(seconds: f64) -> Micros {
    (seconds * SECOND as f64) as Micros
}

pub fn whole(version: u64) -> Seen {
    Seen::Whole(Version(version))
}

pub fn failure(errno: i32) -> Outcome {
    Outcome::Failed(std::io::Error::from_raw_os_error(errno).into())
}

impl Story {
    pub fn new() -> Self {
        let fleet = Fleet(["shore=3", "ship=3", "tug=1"].map(|site| site.parse().unwrap()).into());
        let history = History { fleet: fleet.clone(), faults: Some(vec![]), ..History::default() };
        let mut story = Self { history, tree: BTreeMap::new() };
        for index in 0..SHARED_DOCUMENTS {
            let (path, version) = (shared_document(index), 1000 + index as u64);
            story.save(0.0, "shore-1", &path, version, None, Pattern::Create);
            story.ends_with(&path, version);
        }
        for (version, node) in (2000..).zip(fleet.nodes()) {
            story.save(0.0, &node, "hoard/first", version, None, Pattern::Create);
            story.read(0.5, &node, SHARED, whole(1000));
        }
        story
    }

    pub fn call(&mut self, at: f64, node: &str, op: Op, outcome: Outcome) -> &mut Call {
        let (start, end) = (micros(at), micros(at + 0.1));
        self.history.calls.push(Call {
            client: node.into(),
            node: node.into(),
            start,
            end,
            op,
            outcome,
            gap: 0,
        });
        self.history.calls.last_mut().unwrap()
    }

    /// A save of `version` bytes.
    pub fn save(
        &mut self,
        at: f64,
        node: &str,
        path: &str,
        version: u64,
        parent: Option<u64>,
        pattern: Pattern,
    ) -> &mut Call {
        let save = Save {
            path: path.into(),
            version: Version(version),
            len: version,
            parent: parent.map(Version),
            pattern,
        };
        self.call(at, node, Op::Save(save), Outcome::Done)
    }

    /// [`OWN`] gets version 1 at 1 s, and version 2 at 5 s.
    pub fn save_own_twice(&mut self, pattern: Pattern) -> &mut Call {
        self.ends_with(OWN, 2);
        self.save(1.0, "ship-1", OWN, 1, None, Pattern::Create);
        self.save(5.0, "ship-1", OWN, 2, Some(1), pattern)
    }

    pub fn read(&mut self, at: f64, node: &str, path: &str, seen: Seen) {
        self.call(at, node, Op::Read(path.into()), Outcome::Saw(seen));
    }

    /// Finds a version in some state.
    pub fn probe(&mut self, at: f64, node: &str, path: &str, version: u64, state: &str) {
        self.read(at, node, path, whole(version));
        self.call(at + 0.2, node, Op::State(path.into()), Outcome::State(state.into()));
        self.read(at + 0.4, node, path, whole(version));
    }

    pub fn fault(&mut self, kind: FaultKind, targets: &[&str], from: f64, to: f64) -> &mut Fault {
        let (targets, from, to) =
            (targets.iter().map(|it| it.to_string()).collect(), micros(from), micros(to));
        let faults = self.history.faults.as_mut().unwrap();
        faults.push(Fault {
            kind,
            targets,
            detail: String::new(),
            began: from,
            in_force: from,
            lifted: to,
            over: to,
        });
        faults.last_mut().unwrap()
    }

    pub fn ends_with(&mut self, path: &str, version: u64) {
        let entry = Entry { replicated: version.to_string(), seen: Some(whole(version)), ..Entry::default() };
        self.tree.insert(path.into(), entry);
    }

    /// What a collection, a log or a dial holds in the end.
    pub fn holds(&mut self, path: &str, items: &[u64]) {
        let items = Some(items.iter().copied().map(Some).collect());
        self.tree.insert(path.into(), Entry { items, ..Entry::default() });
    }

    pub fn survey(&mut self, node: &str) {
        self.call(900.0, node, Op::Survey, Outcome::Tree(self.tree.clone()));
    }

    /// Surveys the nodes that have not been, and expects exactly these promises to be broken.
    #[track_caller]
    pub fn breaks(mut self, promises: &[Promise]) {
        for node in self.history.fleet.nodes() {
            if !self.history.calls.iter().any(|call| call.op == Op::Survey && *call.node == node) {
                self.survey(&node);
            }
        }
        let verdict = judge(&self.history, 1);
        assert_eq!(verdict.broken(), promises, "\n{verdict}");

        self.history.calls.sort_by(|a, b| b.client.cmp(&a.client));
        let verdict = judge(&self.history, 1);
        assert_eq!(verdict.broken(), promises, "with the clients in another order\n{verdict}");
    }
}

/// Tells a story twice: it must break the promise, and only that one, just when `guilty`.
#[track_caller]
pub fn only_if_guilty(promise: Promise, tell: impl Fn(&mut Story, bool)) {
    for guilty in [false, true] {
        let mut story = Story::new();
        tell(&mut story, guilty);
        story.breaks(&[promise][..usize::from(guilty)]);
    }
}
