//! Looking for damage in the files, where a read of the rows might be answered from memory.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use fjall::AbstractTree;
use xxhash_rust::xxh3::Xxh3Default;

use crate::{OpenError, Snapshot};

impl Snapshot {
    /// Checks the next file of rows after the one numbered `after`, and returns its number, if there is one.
    pub fn check_table(&self, after: Option<u64>) -> Result<Option<u64>, OpenError> {
        let Some((generation, _)) = self.parts() else { return Ok(None) };
        // While this lives, compaction deletes none of its files.
        let version = generation.rows.tree.current_version();
        let later = version.iter_tables().filter(|table| Some(table.id()) > after);
        let Some(table) = later.min_by_key(|table| table.id()) else { return Ok(None) };
        let dir = generation.dir().to_owned();
        let fault = match checksum(&table.path) {
            Ok(sum) if sum == table.checksum().into_u128() => return Ok(Some(table.id())),
            Ok(_) => "wrong checksum".to_owned(),
            Err(error) if is_lost(&error) => error.to_string(),
            Err(error) => return Err(OpenError::Io(dir, error)),
        };
        Err(OpenError::Damaged { dir, reason: format!("table {}: {fault}", table.id()) })
    }

    /// Makes the next [`crate::Store::open`] report damage, so that the rows are fetched again.
    pub fn condemn(&self, reason: &str) {
        if let Some((generation, _)) = self.parts() {
            generation.condemn(reason);
        }
    }
}

fn checksum(path: &Path) -> io::Result<u128> {
    let (mut file, mut hasher, mut block) = (File::open(path)?, Xxh3Default::new(), vec![0; 1 << 20]);
    while let length @ 1.. = file.read(&mut block)? {
        hasher.update(&block[..length]);
    }
    Ok(hasher.digest128())
}

fn is_lost(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotFound
        || error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error())
}
