//! Looking for damage in the files, where a read of the rows might be answered from memory.

use std::path::Path;
use std::{fs, io};

use bytes::Buf;
use fjall::AbstractTree;
use hawser_reserve::read_past_cache;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use crate::generation::Generation;
use crate::{OpenError, Snapshot, marker};

/// How the file `version` begins.
const ENGINE_VERSION: &[u8] = b"FJL\x03";
const BLOCK_BYTES: u64 = 1 << 20;

impl Snapshot {
    /// Checks the next file of rows after the one numbered `after`, and returns its number, if there is one.
    /// Before the first, it checks the small files without which the store does not open.
    pub fn check_table(&self, after: Option<u64>) -> Result<Option<u64>, OpenError> {
        let Some((generation, _)) = self.parts() else { return Ok(None) };
        let explain = |error: io::Error| match generation.dir().to_owned() {
            dir if error.kind() == io::ErrorKind::InvalidData => {
                OpenError::Damaged { dir, reason: error.to_string() }
            }
            dir => OpenError::Io(dir, error),
        };
        if after.is_none() {
            check_small_files(generation).map_err(explain)?;
        }
        // While this lives, compaction deletes none of its files.
        let version = generation.rows.tree.current_version();
        let later = version.iter_tables().filter(|table| Some(table.id()) > after);
        let Some(table) = later.min_by_key(|table| table.id()) else { return Ok(None) };
        let checked = check_sum(&table.path, table.checksum().into_u128());
        blame(&format!("table {}", table.id()), checked).map(|()| Some(table.id())).map_err(explain)
    }

    /// Makes the next [`crate::Store::open`] report damage, so that the rows are fetched again.
    pub fn condemn(&self, reason: &str) {
        if let Some((generation, _)) = self.parts() {
            generation.condemn(reason);
        }
    }
}

fn check_small_files(generation: &Generation) -> io::Result<()> {
    let path = generation.path();
    let check = |dir: &Path, name: &str, is_sound: fn(&[u8]) -> bool| {
        blame(
            &format!("the file `{name}`"),
            read(&dir.join(name)).and_then(|bytes| require(is_sound(&bytes))),
        )
    };
    check(generation.dir(), marker::CURRENT, |bytes| marker::checked(bytes).is_some())?;
    check(path, "version", |bytes| bytes.starts_with(ENGINE_VERSION))?;
    check(path, "lock", |_| true)?;
    if !fs::read_dir(path)?.flatten().any(|file| file.path().extension().is_some_and(|it| it == "jnl")) {
        return blame("the journal", Err(io::ErrorKind::NotFound.into()));
    }
    blame("the list of tables", read_manifest(generation.rows.path()))?;
    // The engine describes its keyspaces in one more, which never changes.
    blame("the list of keyspaces", check_keyspace(&path.join("keyspaces/0")))
}

fn check_keyspace(dir: &Path) -> io::Result<()> {
    let tables = tables_in(&read_manifest(dir)?).ok_or(io::ErrorKind::InvalidData)?;
    tables.into_iter().try_for_each(|(id, sum)| check_sum(&dir.join(format!("tables/{id}")), sum))
}

/// A keyspace's `current` has the number of its manifest, and then that file's checksum.
fn read_manifest(dir: &Path) -> io::Result<Vec<u8>> {
    let follow = |mut current: &[u8]| {
        let (number, sum) = (current.try_get_u64_le()?, current.try_get_u128_le()?);
        let manifest = read(&dir.join(format!("v{number}")))?;
        require(xxh3_128(&manifest) == sum).map(|()| manifest)
    };
    loop {
        let current = read(&dir.join("current"))?;
        let manifest = follow(&current);
        // A flush or a compaction may have replaced both meanwhile.
        if manifest.is_ok() || read(&dir.join("current"))? == current {
            return manifest;
        }
    }
}

/// The number and checksum of each table. They are listed by level, and within that by run.
fn tables_in(manifest: &[u8]) -> Option<Vec<(u64, u128)>> {
    let sections = sfa::Reader::from_reader(&mut io::Cursor::new(manifest)).ok()?;
    let mut rest = manifest.get(sections.toc().section(b"tables")?.pos() as usize..)?;
    let mut tables = Vec::new();
    for _level in 0..rest.try_get_u8().ok()? {
        for _run in 0..rest.try_get_u8().ok()? {
            for _table in 0..rest.try_get_u32_le().ok()? {
                let (id, _kind_of_sum) = (rest.try_get_u64_le().ok()?, rest.try_get_u8().ok()?);
                let (sum, _seqno) = (rest.try_get_u128_le().ok()?, rest.try_get_u64_le().ok()?);
                tables.push((id, sum));
            }
        }
    }
    Some(tables)
}

fn read(path: &Path) -> io::Result<Vec<u8>> {
    read_past_cache(path, 0..u64::MAX)
}

fn check_sum(path: &Path, sum: u128) -> io::Result<()> {
    let mut hasher = Xxh3Default::new();
    for offset in (0..fs::metadata(path)?.len()).step_by(BLOCK_BYTES as usize) {
        hasher.update(&read_past_cache(path, offset..offset + BLOCK_BYTES)?);
    }
    require(hasher.digest128() == sum)
}

fn require(is_sound: bool) -> io::Result<()> {
    if is_sound { Ok(()) } else { Err(io::Error::new(io::ErrorKind::InvalidData, "wrong checksum")) }
}

/// Turns every sign of damage into [`io::ErrorKind::InvalidData`], and says `what` has it.
fn blame<T>(what: &str, checked: io::Result<T>) -> io::Result<T> {
    checked.map_err(|error| match is_lost(&error) {
        true => io::Error::new(io::ErrorKind::InvalidData, format!("{what}: {error}")),
        false => error,
    })
}

fn is_lost(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::NotFound | io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof
    ) || error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error())
}
