//! Packs that the bucket has, and that this disk does not know.
//!
//! That is so when the disk has been put back from a backup, and compaction may have moved old files there
//! since. They are taken in at a start. If the bucket was down then, the node may since have given their
//! numbers to packs of its own.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use crate::RemoteOptions;
use crate::record::{self, PackId, Position};
use crate::remote::{parse_stub, stub_path};

pub(crate) struct Forgotten {
    pub pack: PackId,
    length: u64,
    /// This disk has a pack of that number, with records that the bucket's lacks.
    has_namesake: bool,
}

fn name(pack: PackId) -> String {
    format!("{:010}.pack", pack.0)
}

fn parse_name(name: &str) -> Option<PackId> {
    name.strip_suffix(".pack")?.parse().ok().map(PackId)
}

/// Whether one copy of `pack` has a sound record that the `other` lacks.
pub(crate) fn has_more(pack: PackId, copy: Vec<u8>, other: &[u8]) -> bool {
    record::scan(copy.into(), Position { pack, offset: 0 }).any(|(location, blob)| {
        let there = other.get(location.at.offset as usize..).unwrap_or_default();
        let data = there.strip_prefix(&record::header(&blob, location.at));
        !data.is_some_and(|data| data.starts_with(&blob.data))
    })
}

pub(crate) fn find(options: &RemoteOptions, dir: &Path) -> io::Result<Vec<Forgotten>> {
    let (prefix, mut found) = (format!("{}/", options.prefix), Vec::new());
    for (key, length) in options.bucket.list(&prefix)? {
        let Some(pack) = key.strip_prefix(&prefix).and_then(parse_name) else { continue };
        let (is_forgotten, has_namesake) = match fs::read(dir.join(name(pack))) {
            Ok(here) => {
                let there = options.bucket.get(&key, None)?.unwrap_or_default();
                (has_more(pack, there.clone(), &here), has_more(pack, here, &there))
            }
            Err(error) => {
                (error.kind() == ErrorKind::NotFound && !stub_path(dir, pack, length).exists(), false)
            }
        };
        found.extend(is_forgotten.then_some(Forgotten { pack, length, has_namesake }));
    }
    Ok(found)
}

/// Gives each a stub. A namesake moves to a number above `used` and all others. The caller must index anew
/// from the first of them on.
pub(crate) fn take_in(found: &[Forgotten], dir: &Path, used: PackId) -> io::Result<()> {
    let Some(mut last) = found.iter().map(|it| it.pack.max(used)).max() else { return Ok(()) };
    for entry in fs::read_dir(dir)? {
        let name = entry?.file_name().into_string().unwrap_or_default();
        last = last.max(parse_name(&name).or(parse_stub(&name).map(|(pack, _)| pack)).unwrap_or_default());
    }
    for &Forgotten { pack, length, has_namesake } in found {
        tracing::warn!(pack = pack.0, "taking in a pack that the bucket has and this disk had forgotten");
        if has_namesake {
            last.0 += 1;
            copy(dir, pack, last)?;
        }
        // The file goes first: beside it, a stub would say that the bucket has the same records.
        match fs::remove_file(dir.join(name(pack))) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => File::create(stub_path(dir, pack, length))?.sync_all()?,
        }
        File::open(dir)?.sync_all()?;
    }
    Ok(())
}

/// A record's checksum covers its place, so each is written anew.
fn copy(dir: &Path, from: PackId, to: PackId) -> io::Result<()> {
    let (records, mut bytes) = (fs::read(dir.join(name(from)))?, Vec::new());
    for (_, blob) in record::scan(records.into(), Position { pack: from, offset: 0 }) {
        bytes.extend(record::header(&blob, Position { pack: to, offset: bytes.len() as u32 }));
        bytes.extend_from_slice(&blob.data);
    }
    let path = dir.join(name(to));
    let written = File::create(&path).and_then(|mut file| file.write_all(&bytes).and(file.sync_all()));
    written.inspect_err(|_| drop(fs::remove_file(&path)))?;
    File::open(dir)?.sync_all()
}
