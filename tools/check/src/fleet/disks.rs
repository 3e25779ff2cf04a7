//! Harm done to a node's disk from outside, knowing nothing of what is on it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::fs::{FallocateFlags, fallocate, statvfs};

const FILLER: &str = "filler";

/// Takes all but `leave` bytes of the free space under `root`.
pub fn fill(root: &Path, leave: u64) -> io::Result<()> {
    let filler = File::options().create(true).append(true).open(root.join(FILLER))?;
    let free = statvfs(root).map(|it| it.f_bavail * it.f_frsize)?;
    if free <= leave {
        return Ok(());
    }
    match fallocate(&filler, FallocateFlags::empty(), filler.metadata()?.len(), free - leave) {
        Ok(()) | Err(rustix::io::Errno::NOSPC) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// Gives back what [`fill`] took.
pub fn unfill(root: &Path) -> io::Result<()> {
    fs::remove_file(root.join(FILLER))?;
    Ok(rustix::fs::syncfs(File::open(root)?)?)
}

/// Flips a bit in each of some bytes of one file under `data`, and says where.
pub fn damage(data: &Path, rng: &mut impl Rng) -> io::Result<String> {
    let mut files = files_under(data);
    let (path, used) = loop {
        // Between by size and by count, so that neither the bulk nor the small print is left out.
        let Ok((path, _)) = files.choose_weighted(rng, |(_, len)| len.isqrt()).cloned() else {
            return Ok("nothing".into());
        };
        // A running node may have removed it. Zeroes are mostly space that is not in use.
        let bytes = fs::read(&path).unwrap_or_default();
        let used: Vec<_> = (0..bytes.len()).step_by(7).filter(|&offset| bytes[offset] != 0).collect();
        if !used.is_empty() {
            break (path, used);
        }
        files.retain(|(other, _)| *other != path);
    };
    let Ok(file) = File::options().read(true).write(true).open(&path) else { return Ok("nothing".into()) };
    let count = *[1, 5, 200].choose(rng).expect("some counts");
    for &offset in used.choose_multiple(rng, count) {
        let mut byte = [0];
        if file.read_at(&mut byte, offset as u64)? == 1 {
            file.write_all_at(&[byte[0] ^ 1 << rng.random_range(0..8)], offset as u64)?;
        }
    }
    file.sync_all()?;
    Ok(format!("{count} bytes of {}", path.strip_prefix(data).unwrap_or(&path).display()))
}

fn files_under(directory: &Path) -> Vec<(PathBuf, u64)> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        match entry.metadata() {
            Ok(meta) if meta.is_dir() => files.extend(files_under(&entry.path())),
            Ok(meta) if meta.is_file() => files.push((entry.path(), meta.len())),
            _ => {}
        }
    }
    files.sort();
    files
}
