//! Bugs that tests plant in a running node. Release builds have none of this.
//!
//! The file `planted` in the data directory says how a step fails, and which: `panic`, `overflow` or `loop`,
//! and then `shown` for any that stores a file called `poison`, or `logged` for one that also adds to the log.

use std::hint::black_box;
use std::path::Path;

use hawser_contain::Watch;
use hawser_tree::storage::{Changes, Table};

const NAME: &[u8] = b"poison";

pub(super) fn strike(watch: &Watch, data_dir: &Path, changes: &Changes) {
    let Ok(plant) = watch.outside(|| std::fs::read_to_string(data_dir.join("planted"))) else { return };
    let rows: Vec<_> =
        changes.clone().into_rows().filter_map(|(table, _, row)| Some((table, row?))).collect();
    let is_shown = rows
        .iter()
        .any(|(table, row)| *table == Table::Objects && row.windows(NAME.len()).any(|it| it == NAME));
    let is_logged = rows.iter().any(|(table, _)| *table == Table::Log);
    match plant.split_whitespace().collect::<Vec<_>>()[..] {
        [_, when] if !is_shown || when == "logged" && !is_logged => {}
        ["panic", _] => panic!("a planted bug"),
        ["overflow", _] => _ = recurse(),
        ["loop", _] => while black_box(true) {},
        _ => {}
    }
}

fn recurse() -> u64 {
    if black_box(true) { black_box(recurse()) + 1 } else { 0 }
}
