//! Looking for damage in the files, where a read of the rows might be answered from memory.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use fjall::AbstractTree;

use crate::generation::Generation;
use crate::{OpenError, Snapshot, Store, marker};

impl Store {
    /// Opens a store that has been condemned, if all of it reads well now. One wrong read proves nothing.
    pub fn acquit(dir: &Path) -> Option<Self> {
        marker::read_damaged(dir).ok()??;
        forget_cached_tables(dir).ok()?;
        let (store, mut checked) = (Self::open_current(dir).ok()?, None);
        while let next @ Some(_) = store.snapshot().check_table(checked).ok()? {
            checked = next;
        }
        marker::write_current(dir, store.snapshot().parts()?.0.number).ok()?;
        Some(store)
    }
}

/// The kernel may still have what it has misread.
fn forget_cached_tables(dir: &Path) -> io::Result<()> {
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_dir() {
            forget_cached_tables(&path)?;
        } else if crate::is_final(&path) {
            hawser_reserve::forget_cache(&File::open(path)?)?;
        }
    }
    Ok(())
}

impl Snapshot {
    /// Checks the next file of rows after the one numbered `after`, and returns its number, if there is one.
    /// Before the first, it checks the journals and the small files that the next start trusts.
    pub fn check_table(&self, after: Option<u64>) -> Result<Option<u64>, OpenError> {
        let Some((generation, _)) = self.parts() else { return Ok(None) };
        let explain = |error: io::Error| match generation.dir().to_owned() {
            dir if error.kind() == io::ErrorKind::InvalidData => {
                OpenError::Damaged { dir, reason: error.to_string() }
            }
            dir => OpenError::Io(dir, error),
        };
        if after.is_none() {
            check_all_but_tables(generation).map_err(explain)?;
        }
        // While this lives, compaction deletes none of its files.
        let version = generation.rows.tree.current_version();
        let later = version.iter_tables().filter(|table| Some(table.id()) > after);
        let Some(table) = later.min_by_key(|table| table.id()) else { return Ok(None) };
        hawser_lsm::check_table(&table.path, table.checksum().into_u128())
            .map(|()| Some(table.id()))
            .map_err(explain)
    }

    /// Makes the next [`crate::Store::open`] report damage, so that the rows are fetched again.
    pub fn condemn(&self, reason: &str) {
        if let Some((generation, _)) = self.parts() {
            generation.condemn(reason);
        }
    }
}

fn check_all_but_tables(generation: &Generation) -> io::Result<()> {
    hawser_lsm::check_file(generation.dir(), marker::CURRENT, |bytes| marker::checked(bytes).is_some())?;
    hawser_lsm::check_in_use(generation.path(), &generation.database, &generation.rows)
}
