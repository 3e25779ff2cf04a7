//! Packs that the bucket has, and that this disk does not know.
//!
//! That is so when the disk has been put back from a backup, and compaction may have moved old files there
//! since. They are taken in at a start. If the bucket was down then, the node may since have given their
//! numbers to packs of its own.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};

use crate::RemoteOptions;
use crate::layout::{self, Kind, Layout};
use crate::record::{self, PackId, Position};

pub(crate) struct Forgotten {
    pub pack: PackId,
    length: u64,
    /// This disk has a pack of that number, with records that the bucket's lacks.
    has_namesake: bool,
}

/// Whether one copy of `pack` has a sound record that the `other` lacks.
pub(crate) fn has_more(pack: PackId, copy: Vec<u8>, other: &[u8]) -> bool {
    record::scan(copy.into(), Position { pack, offset: 0 }).any(|(location, blob)| {
        let there = other.get(location.at.offset as usize..).unwrap_or_default();
        let data = there.strip_prefix(&record::header(&blob, location.at));
        !data.is_some_and(|data| data.starts_with(&blob.data))
    })
}

/// The packs that the bucket's listing names, with their keys and lengths.
pub(crate) fn listed(options: &RemoteOptions) -> io::Result<Vec<(PackId, String, u64)>> {
    let prefix = format!("{}/", options.prefix);
    let as_pack = |(key, length): (String, u64)| match layout::parse(key.strip_prefix(&prefix)?)? {
        (pack, Kind::Pack) => Some((pack, key, length)),
        _ => None,
    };
    Ok(options.bucket.list(&prefix)?.into_iter().filter_map(as_pack).collect())
}

pub(crate) fn find(options: &RemoteOptions, layout: &Layout) -> io::Result<Vec<Forgotten>> {
    let mut found = Vec::new();
    for (pack, key, length) in listed(options)? {
        let (is_forgotten, has_namesake) = match fs::read(layout.path(pack, Kind::Pack)) {
            Ok(here) => {
                let there = options.bucket.get(&key, None)?.unwrap_or_default();
                (has_more(pack, there.clone(), &here), has_more(pack, here, &there))
            }
            // A listing may still name what has been deleted.
            Err(error) => (
                error.kind() == ErrorKind::NotFound
                    && !layout.path(pack, Kind::Stub(length)).exists()
                    && options.bucket.get(&key, Some(0..1))?.is_some(),
                false,
            ),
        };
        found.extend(is_forgotten.then_some(Forgotten { pack, length, has_namesake }));
    }
    if !found.is_empty() {
        // No disk replaces an object by a part of it, so one that is shorter than its stub is only damaged.
        let stubs = HashMap::<_, _>::from_iter(layout.files()?.into_iter().filter_map(|file| match file {
            (pack, Kind::Stub(length)) => Some((pack, length)),
            _ => None,
        }));
        found.retain(|it| stubs.get(&it.pack).is_none_or(|known| it.length > *known));
    }
    Ok(found)
}

/// Gives each a stub. A namesake moves to a number above `used` and all others. The caller must index anew
/// from the first of them on.
pub(crate) fn take_in(found: &[Forgotten], layout: &Layout, used: PackId) -> io::Result<()> {
    let Some(highest) = found.iter().map(|it| it.pack.max(used)).max() else { return Ok(()) };
    let mut last = layout.files()?.into_iter().map(|(pack, _)| pack).fold(highest, PackId::max);
    for &Forgotten { pack, length, has_namesake } in found {
        tracing::warn!(pack = pack.0, "taking in a pack that the bucket has and this disk had forgotten");
        if has_namesake {
            last.0 += 1;
            copy(layout, pack, last)?;
        }
        layout.prepare(pack);
        // The file goes first: beside it, a stub would say that the bucket has the same records.
        match fs::remove_file(layout.path(pack, Kind::Pack)) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => File::create(layout.path(pack, Kind::Stub(length)))?.sync_all()?,
        }
        layout.sync(pack)?;
    }
    Ok(())
}

/// A record's checksum covers its place, so each is written anew.
fn copy(layout: &Layout, from: PackId, to: PackId) -> io::Result<()> {
    let (records, mut bytes) = (fs::read(layout.path(from, Kind::Pack))?, Vec::new());
    for (_, blob) in record::scan(records.into(), Position { pack: from, offset: 0 }) {
        bytes.extend(record::header(&blob, Position { pack: to, offset: bytes.len() as u32 }));
        bytes.extend_from_slice(&blob.data);
    }
    layout.prepare(to);
    let path = layout.path(to, Kind::Pack);
    let written = File::create(&path).and_then(|mut file| file.write_all(&bytes).and(file.sync_all()));
    written.inspect_err(|_| drop(fs::remove_file(&path)))?;
    layout.sync(to)
}
