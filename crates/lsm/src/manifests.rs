//! A keyspace's list of tables, or *manifest*. The file `current` has its number and its checksum, and fjall reads only the number.
//!
//! **No store is opened with a list that fails that checksum.** Fjall would delete the tables that it lacks, and pass over
//! the batches that it takes for flushed. The checksum is wide enough to say which bit has flipped, so one is mended.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use bytes::Buf;
use xxhash_rust::xxh3::xxh3_128;

use crate::check::{blame, check_table, read, require};

const CURRENT: &str = "current";

/// Trying every bit of such a list takes a few seconds. It has about 2,000 tables.
const LONGEST_MENDED_BYTES: usize = 64 << 10;

/// Checks every keyspace of the closed store in `dir`.
pub(crate) fn check_or_mend_all(dir: &Path) -> io::Result<()> {
    for keyspace in fs::read_dir(dir.join("keyspaces")).into_iter().flatten() {
        let keyspace = keyspace?.path();
        let has_tables =
            fs::read_dir(keyspace.join("tables")).is_ok_and(|mut tables| tables.next().is_some());
        // A crash may have interrupted its making.
        if !has_tables && !keyspace.join(CURRENT).exists() {
            continue;
        }
        match check(&keyspace) {
            Err(damage) if damage.kind() == ErrorKind::InvalidData && mend(&keyspace).unwrap_or(false) => {
                tracing::warn!(dir = %keyspace.display(), "a bit had flipped, and has been mended: {damage}");
                check(&keyspace)?;
            }
            checked => checked?,
        }
    }
    Ok(())
}

/// Checks the list of the keyspace in `dir`, which may be in use.
pub(crate) fn check(dir: &Path) -> io::Result<()> {
    if !dir.ends_with("0") {
        return blame("the list of tables", read_manifest(dir).map(drop));
    }
    // The engine describes its keyspaces in this one, which is small, and does not change.
    let check_all = || {
        let tables = tables_in(&read_manifest(dir)?).ok_or(ErrorKind::InvalidData)?;
        tables.into_iter().try_for_each(|(id, sum)| check_table(&dir.join(format!("tables/{id}")), sum))
    };
    blame("the list of keyspaces", check_all())
}

fn read_manifest(dir: &Path) -> io::Result<Vec<u8>> {
    let follow = |current: &[u8]| {
        let (number, sum) = parse(current)?;
        let manifest = read(&dir.join(format!("v{number}")))?;
        require(xxh3_128(&manifest) == sum).map(|()| manifest)
    };
    loop {
        let current = read(&dir.join(CURRENT))?;
        let manifest = follow(&current);
        // A flush or a compaction may have replaced both meanwhile.
        if manifest.is_ok() || read(&dir.join(CURRENT))? == current {
            return manifest;
        }
    }
}

/// The number and the checksum in `current`.
fn parse(mut current: &[u8]) -> io::Result<(u64, u128)> {
    Ok((current.try_get_u64_le()?, current.try_get_u128_le()?))
}

/// Looks for the one bit, of `current` or of the list, that makes the two agree. Returns whether it has put that right.
fn mend(dir: &Path) -> io::Result<bool> {
    let current = read(&dir.join(CURRENT))?;
    let list_of = |number| read(&dir.join(format!("v{number}")));
    let leads_to_list = |current: &[u8]| {
        parse(current).is_ok_and(|(number, sum)| list_of(number).is_ok_and(|list| xxh3_128(&list) == sum))
    };
    let (number, sum) = parse(&current)?;
    if leads_to_list(&current) {
        return Ok(false);
    }
    if let Some(sound) = with_one_bit_flipped(current, leads_to_list) {
        return replace(dir, CURRENT, &sound).map(|()| true);
    }
    let list = Some(list_of(number)?).filter(|list| list.len() <= LONGEST_MENDED_BYTES);
    match list.and_then(|list| with_one_bit_flipped(list, |list| xxh3_128(list) == sum)) {
        Some(sound) => replace(dir, &format!("v{number}"), &sound).map(|()| true),
        None => Ok(false),
    }
}

fn with_one_bit_flipped(mut bytes: Vec<u8>, is_sound: impl Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
    for bit in 0..bytes.len() * 8 {
        bytes[bit / 8] ^= 1 << (bit % 8);
        if is_sound(&bytes) {
            return Some(bytes);
        }
        bytes[bit / 8] ^= 1 << (bit % 8);
    }
    None
}

/// A new file, since the old one's sector is suspect.
fn replace(dir: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    let next = dir.join("mended");
    let mut file = File::create(&next)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(next, dir.join(name))?;
    File::open(dir)?.sync_all()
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

#[cfg(test)]
mod tests {
    use fjall::{Database, KeyspaceCreateOptions};

    use super::*;
    use crate::check_before_opening;

    #[test]
    fn any_one_flipped_bit_is_mended_and_worse_damage_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let database = Database::builder(dir.path()).open().unwrap();
        let rows = database.keyspace("rows", KeyspaceCreateOptions::default).unwrap();
        rows.insert("hull", "lines").unwrap();
        rows.rotate_memtable_and_wait().unwrap();
        drop((rows, database));

        for keyspace in ["keyspaces/0", "keyspaces/1"].map(|name| dir.path().join(name)) {
            let (number, _) = parse(&fs::read(keyspace.join(CURRENT)).unwrap()).unwrap();
            for path in [keyspace.join(CURRENT), keyspace.join(format!("v{number}"))] {
                let sound = fs::read(&path).unwrap();
                // Nobody reads the last byte of `current`.
                for at in (0..sound.len() - 1).step_by(5) {
                    let mut bytes = sound.clone();
                    bytes[at] ^= 0b11;
                    fs::write(&path, &bytes).unwrap();
                    assert_eq!(check_before_opening(dir.path()).unwrap_err().kind(), ErrorKind::InvalidData);
                    bytes[at] = sound[at] ^ 1 << (at % 8);
                    fs::write(&path, &bytes).unwrap();
                    check_before_opening(dir.path()).unwrap();
                    assert!(fs::read(&path).unwrap() == sound, "byte {at} of {path:?}");
                }
                fs::remove_file(&path).unwrap();
                assert_eq!(check_before_opening(dir.path()).unwrap_err().kind(), ErrorKind::InvalidData);
                fs::write(&path, sound).unwrap();
            }
        }
    }
}
