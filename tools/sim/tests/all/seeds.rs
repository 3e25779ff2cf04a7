//! Random histories, and the ones that once found a bug.

use std::fs;
use std::path::Path;

use hawser_sim::history::History;
use hawser_sim::{GROUP_SEEDS, LATER_SEEDS, LOG_SEEDS, SMALL_FLEET_SEEDS};
use rayon::prelude::*;

#[test]
fn thousands_of_seeds_keep_every_promise_and_reach_every_rule() {
    let report = hawser_sim::run_seeds(0..3_000, 1);
    if let Some(failure) = report.failures.into_iter().next() {
        panic!("{}", failure.shrunk());
    }
    println!("{}", report.tally);
    assert_eq!(report.tally.unreached(), [""; 0], "these never happened");
}

#[test]
fn so_do_seeds_in_which_nodes_stall_and_living_sites_are_retired() {
    let report = hawser_sim::run_seeds(LATER_SEEDS..LATER_SEEDS + 400, 1);
    if let Some(failure) = report.failures.into_iter().next() {
        panic!("{}", failure.shrunk());
    }
    for name in ["draft: a name waits for a stalled node", "office: living site retired"] {
        assert!(report.tally.get(name) > 0, "this never happened: {name}");
    }
}

#[test]
fn so_do_seeds_of_small_fleets() {
    let report = hawser_sim::run_seeds(SMALL_FLEET_SEEDS.start..SMALL_FLEET_SEEDS.start + 500, 1);
    if let Some(failure) = report.failures.into_iter().next() {
        panic!("{}", failure.shrunk());
    }
}

#[test]
fn so_do_seeds_in_which_members_of_a_group_make_the_same_folders() {
    let report = hawser_sim::run_seeds(GROUP_SEEDS.start..GROUP_SEEDS.start + 200, 1);
    if let Some(failure) = report.failures.into_iter().next() {
        panic!("{}", failure.shrunk());
    }
    assert!(report.tally.get("call: rights changed on a folder of two owners") > 0);
}

#[test]
fn so_do_seeds_in_which_databases_are_copied_in_with_their_logs() {
    let report = hawser_sim::run_seeds(LOG_SEEDS.start..LOG_SEEDS.start + 200, 1);
    if let Some(failure) = report.failures.into_iter().next() {
        panic!("{}", failure.shrunk());
    }
    assert!(report.tally.get("call: a log names its version") > 0);
}

#[test]
fn a_seed_always_gives_the_same_history() {
    (0..20).into_par_iter().for_each(|seed| {
        assert_eq!(hawser_sim::run_seed(seed).unwrap(), hawser_sim::run_seed(seed).unwrap());
    });
}

#[test]
fn histories_that_once_failed_now_pass() {
    let files = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/histories")).unwrap();
    let failures: Vec<String> = files
        .par_bridge()
        .map(|file| file.unwrap().path())
        .filter_map(|path| {
            let history: History = fs::read_to_string(&path).unwrap().parse().unwrap();
            assert_eq!(history.to_string().parse(), Ok(history.clone()));
            hawser_sim::replay(&history).err().map(|violation| format!("{}: {violation}", path.display()))
        })
        .collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
