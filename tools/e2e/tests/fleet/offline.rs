//! Plays many cases of offline work on one fleet, each in its own directory, over one cut.
//!
//! `shore` is the primary, so what is done there commits before what is done on `vessel`.
//! `office` only watches, and must end with the same tree.

use std::collections::HashMap;
use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind};

use hawser_e2e::{PATIENCE, assert_same_tree, fleet_of, listing, seal, sh};
use hawser_lab::{Conflict, Lab};

/// The scripts run in the case's directory.
pub struct Case {
    pub name: String,
    /// Run before the cut, and seen by all.
    pub before: String,
    pub at_shore: String,
    pub at_vessel: String,
    /// The [`listing`] that every site must end with.
    pub tree: Vec<String>,
    /// Whether `hawser conflicts` must list something here, or nothing.
    pub is_conflict: bool,
}

/// What went wrong, by the name of the case.
pub struct Verdicts(HashMap<String, Result<(), String>>);

impl Verdicts {
    #[track_caller]
    pub fn assert_passed(&self, case: &str) {
        self.0[case].as_ref().unwrap_or_else(|failure| panic!("{failure}"));
    }
}

pub fn play(cases: &[Case]) -> Verdicts {
    let lab = fleet_of(&["shore", "vessel", "office"]);
    let dir = |site: &str, case: &Case| lab.mount(site).join(&case.name);
    for case in cases {
        fs::create_dir(dir("shore", case)).unwrap();
        sh(dir("shore", case), &case.before);
    }
    lab.settle(PATIENCE).unwrap();

    lab.cut("vessel").unwrap();
    for case in cases {
        sh(dir("shore", case), &case.at_shore);
        sh(dir("vessel", case), &case.at_vessel);
    }
    seal(&lab, "shore");
    seal(&lab, "vessel");
    lab.heal("vessel").unwrap();
    lab.settle(PATIENCE).unwrap();

    let conflicts = lab.sites().iter().map(|site| lab.conflicts(site).unwrap()).collect::<Vec<_>>();
    let verdict = |case: &Case| {
        catch_unwind(AssertUnwindSafe(|| judge(&lab, case, &conflicts))).map_err(|panic| {
            lab.keep_logs();
            panic.downcast_ref::<String>().cloned().unwrap_or_default()
        })
    };
    Verdicts(cases.iter().map(|case| (case.name.clone(), verdict(case))).collect())
}

fn judge(lab: &Lab, case: &Case, conflicts_by_site: &[Vec<Conflict>]) {
    let dirs: Vec<_> = lab.sites().iter().map(|site| lab.mount(site).join(&case.name)).collect();
    let mut expected = case.tree.clone();
    expected.sort();
    assert_eq!(listing(&dirs[0]), expected);
    assert_same_tree(&dirs);

    let copies = expected.iter().filter(|line| line.contains("(conflict from")).count();
    for conflicts in conflicts_by_site {
        let here = |conflict: &&Conflict| conflict.path.split('/').next() == Some(&case.name);
        let listed: Vec<_> = conflicts.iter().filter(here).collect();
        assert_eq!(!listed.is_empty(), case.is_conflict, "`hawser conflicts` lists {listed:?}");
        let copy_paths: Vec<_> = listed.iter().filter_map(|conflict| conflict.copy_path.as_ref()).collect();
        assert_eq!(copy_paths.len(), copies, "`hawser conflicts` lists {listed:?}");
        assert!(copy_paths.iter().all(|path| lab.mount("shore").join(path).exists()), "{listed:?}");
    }
}
