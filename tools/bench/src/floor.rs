//! The fewest bytes that we expect a net change could be sent in, worked out without Hawser.

use std::io::{BufWriter, Write};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::measure::each_at_once;

const PIECE_BYTES: usize = 1_000_000_000;

/// Each takes a core, and a few times its size in memory.
const PIECES_AT_ONCE: usize = 3;

/// One file's part in a net change.
pub struct Change {
    /// What the other side has of it. Empty for a new file.
    pub old: Vec<u8>,
    /// Its final content, or a name that was created, moved or deleted.
    pub new: Vec<u8>,
}

/// The size of `changes`, compressed in solid pieces against the old versions.
pub fn compressed_bytes(changes: impl Iterator<Item = Change>) -> Result<u64> {
    let (mut changes, mut pieces) = (changes.filter(|change| !change.new.is_empty()).peekable(), Vec::new());
    while changes.peek().is_some() {
        let dir = tempfile::tempdir()?;
        let create = |name| std::fs::File::create(dir.path().join(name)).map(BufWriter::new);
        let (mut old, mut new, mut size) = (create("old")?, create("new")?, 0);
        while let Some(change) = changes.next_if(|change| size == 0 || size + change.new.len() <= PIECE_BYTES)
        {
            size += change.new.len().max(change.old.len());
            old.write_all(&change.old)?;
            new.write_all(&change.new)?;
        }
        old.flush()?;
        new.flush()?;
        pieces.push(dir);
    }
    let compress = |dir: &tempfile::TempDir| {
        // Lowest priority, since it runs while the fleet is being timed.
        let zstd = ["-n19", "zstd", "-q", "-19", "--long", "--patch-from=old", "new", "-o", "patch"];
        let output = Command::new("nice").args(zstd).current_dir(dir).output().context("running zstd")?;
        ensure!(output.status.success(), "zstd failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(dir.path().join("patch").metadata()?.len())
    };
    pieces.chunks(PIECES_AT_ONCE).map(|some| Ok(each_at_once(some, compress)?.iter().sum::<u64>())).sum()
}
