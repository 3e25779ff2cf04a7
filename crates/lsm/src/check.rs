//! **Every file that opening a store trusts is checked first,** and can be checked while the store is in use.
//!
//! | File | If it were wrong | Checked by |
//! |---|---|---|
//! | `version`, `lock` | The store would not open | Fjall, and here while in use |
//! | `N.jnl` | Batches would be lost | [`crate::journals`] |
//! | `keyspaces/K/current` and `vN`, the list of tables | Tables would be deleted, or batches passed over | [`crate::manifests`] |
//! | `keyspaces/0/tables/N` | A keyspace would be deleted | The same |
//! | `keyspaces/K/tables/N` | A read fails, since each block has a checksum | Each read, and [`check_table`] |
//!
//! Damage is an error of the kind `InvalidData`.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::Path;

use fjall::{Database, Keyspace};
use hawser_reserve::read_past_cache;
use xxhash_rust::xxh3::Xxh3Default;

use crate::{journals, manifests};

/// How the file `version` begins.
const ENGINE_VERSION: &[u8] = b"FJL\x03";
const BLOCK_BYTES: u64 = 1 << 20;

/// Call it before opening the store in `dir`. It cuts off a journal's torn end, and mends a flipped bit in a list of tables.
pub fn check_before_opening(dir: &Path) -> io::Result<()> {
    let lock = File::open(dir.join("lock")).ok();
    if let Some(Err(TryLockError::WouldBlock)) = lock.as_ref().map(File::try_lock) {
        // The store is in use, as fjall will say.
        return Ok(());
    }
    let checked =
        manifests::check_or_mend_all(dir).and_then(|()| blame("the journal", journals::check_closed(dir)));
    checked.and(lock.map_or(Ok(()), |lock| lock.unlock()))
}

/// Reads from the disk all that the next opening of the store in `dir` would trust, but for the tables of its one `keyspace`.
pub fn check_in_use(dir: &Path, database: &Database, keyspace: &Keyspace) -> io::Result<()> {
    check_file(dir, "version", |bytes| bytes.starts_with(ENGINE_VERSION))?;
    check_file(dir, "lock", |_| true)?;
    manifests::check(keyspace.path())?;
    manifests::check(&dir.join("keyspaces/0"))?;
    blame("the journal", journals::check_in_use(dir, database, keyspace))
}

/// Reads a small file from the disk, and judges it.
pub fn check_file(dir: &Path, name: &str, is_sound: fn(&[u8]) -> bool) -> io::Result<()> {
    blame(&format!("the file `{name}`"), read(&dir.join(name)).and_then(|bytes| require(is_sound(&bytes))))
}

/// Reads a table from the disk, and compares it with the `sum` that the list of tables has for it.
pub fn check_table(path: &Path, sum: u128) -> io::Result<()> {
    let check = || {
        let mut hasher = Xxh3Default::new();
        for offset in (0..fs::metadata(path)?.len()).step_by(BLOCK_BYTES as usize) {
            hasher.update(&read_past_cache(path, offset..offset + BLOCK_BYTES)?);
        }
        require(hasher.digest128() == sum)
    };
    blame(&format!("table {}", path.file_name().unwrap_or_default().display()), check())
}

pub(crate) fn read(path: &Path) -> io::Result<Vec<u8>> {
    read_past_cache(path, 0..u64::MAX)
}

pub(crate) fn require(is_sound: bool) -> io::Result<()> {
    if is_sound { Ok(()) } else { Err(io::Error::new(ErrorKind::InvalidData, "wrong checksum")) }
}

/// Turns every sign of damage into [`ErrorKind::InvalidData`], and says `what` has it.
pub(crate) fn blame<T>(what: &str, checked: io::Result<T>) -> io::Result<T> {
    let is_lost = |error: &io::Error| {
        matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
            || error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error())
    };
    checked.map_err(|error| match is_lost(&error) {
        true => io::Error::new(ErrorKind::InvalidData, format!("{what}: {error}")),
        false => error,
    })
}
