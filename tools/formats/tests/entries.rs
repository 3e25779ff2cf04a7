//! The log entries that earlier releases wrote decode, and encode to the same bytes, so their hashes and signatures hold.
//!
//! `tests/kept/check` starts real nodes on the same archives.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

use hawser_model::{Entry, codec};
use hawser_replica::Chain;
use hawser_store::Store;
use hawser_tree::storage::{Rows, Table, decode_row};

fn for_each_store(mut look: impl FnMut(&dyn Rows)) {
    for archive in ["fleet", "folded"] {
        let dir = tempfile::tempdir().unwrap();
        let archive =
            Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../tests/kept/55/{archive}.tar.zst"));
        assert!(Command::new("tar").arg("-xf").arg(archive).current_dir(&dir).status().unwrap().success());
        for rows in dir.path().read_dir().unwrap().map(|entry| entry.unwrap().path().join("rows")) {
            if rows.exists() {
                look(Store::open(&rows).unwrap().snapshot());
            }
        }
    }
}

/// The position of an enum's variant.
fn position(variant: &impl serde::Serialize) -> u8 {
    codec::encode(variant)[1]
}

#[test]
fn entries_of_every_kind_keep_their_bytes() {
    let (mut actions, mut changes) = (BTreeSet::new(), BTreeSet::new());
    for_each_store(|rows| {
        for (_, row) in rows.scan(Table::Log, &[], &[]) {
            let (.., entries): (Chain, Option<u64>, Option<i64>, Vec<Vec<u8>>) = decode_row(Table::Log, &row);
            for bytes in entries {
                let entry: Entry = codec::decode(&bytes).unwrap();
                assert_eq!((codec::encode(&entry), entry.check()), (bytes, Ok(())), "{entry:?}");
                actions.extend(entry.ops.iter().map(|op| position(&op.action)));
                changes.extend(entry.fleet.iter().map(position));
            }
        }
    });
    assert_eq!((actions, changes), ((0..26).collect(), (0..11).collect()), "all that format 55 has");
}
