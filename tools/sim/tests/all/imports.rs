//! What an import's entries cost, and what they still say about order. These count rows.

use hawser_model::{Attrs, Body, Content, Name, Time};
use hawser_replica::{Command, execute};
use hawser_tree::storage::{Changes, Table, Txn};
use hawser_tree::{Imported, Shipment};

use crate::story::*;

/// How the rows begin that list newcomers by name, and that say which entry was the last in a unit.
const NEWCOMERS: &[u8] = b"N\x01";
const UNITS: &[u8] = b"Su";

/// Imports empty files into the root, so many seconds after some instant.
fn import(rows: &Txn, seconds: u64, names: impl IntoIterator<Item = String>) -> Changes {
    let now = Time::from(std::time::UNIX_EPOCH + std::time::Duration::from_secs(2_000_000_000 + seconds));
    let file = |name: String| Imported {
        name: Name::new(name).unwrap(),
        body: Body::File(Content::EMPTY),
        mtime: now,
        attrs: Attrs::new(0o644, 0, 0),
    };
    let goods = names.into_iter().map(file).collect();
    let shipments = vec![Shipment { directory: Vec::new(), protections: Vec::new(), goods }];
    execute(rows, now, &Command::Import { owner: (0, 0), shipments }).changes
}

fn drawings(count: usize) -> impl Iterator<Item = String> {
    (0..count).map(|n| format!("{n}.dwg"))
}

#[test]
fn an_import_stops_listing_newcomers_once_it_has_filled_the_lists_and_the_next_begins_again() {
    let story = Story::after(&[]);
    let mut rows = Txn::new(story.0.rows(BERGEN));
    let mut lists = |seconds| {
        // Only the lists are kept, so the same names are free each time.
        let changes = import(&rows, seconds, drawings(256)).only(&[Table::Locked]);
        let has_listed = changes.touches(Table::Locked, NEWCOMERS);
        rows.absorb(changes);
        has_listed
    };
    assert!((0..1024).all(|entry| lists(entry / 100)));
    assert!(!lists(11) && !lists(15));
    assert!(lists(21));
}

#[test]
fn a_database_among_many_imported_files_is_in_a_unit_with_its_log() {
    let story = Story::after(&[]);
    let is_unit = |earlier: &[&str], crowd: usize, beside: &[&str]| {
        let mut rows = Txn::new(story.0.rows(BERGEN));
        let crowd = (0..crowd).map(|n| format!("a{n}"));
        rows.absorb(import(&rows, 0, earlier.iter().map(|it| it.to_string()).chain(crowd)));
        let names = drawings(20).chain(beside.iter().map(|it| it.to_string()));
        import(&rows, 1, names).touches(Table::Locked, UNITS)
    };
    for crowd in [0, 200] {
        assert!(!is_unit(&["other-wal"], crowd, &["db"]));
        assert!(is_unit(&["db-wal"], crowd, &["db"]));
        assert!(is_unit(&["db-journal"], crowd, &["db"]));
        assert!(is_unit(&[], crowd, &["db", "db-wal"]));
        assert!(is_unit(&[], crowd, &["wrecks.shp", "wrecks.dbf"]));
    }
}
