//! Files that a benchmark keeps in memory, to write at one site and to check at the others.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::measure::poll;

pub const KB: usize = 1000;
pub const MB: usize = 1000 * KB;

/// Contents by path from a root.
pub type Files = BTreeMap<PathBuf, Vec<u8>>;

/// Bytes that do not compress, the same ones for the same seed.
pub fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

/// All regular files under `root`.
pub fn read_all(root: &Path) -> Result<Files> {
    list(root)?.into_iter().map(|path| Ok((path.clone(), fs::read(root.join(path))?))).collect()
}

/// Writes `files` under `root`, several at a time.
pub fn write_all(root: &Path, files: &Files) -> Result<()> {
    files.keys().filter_map(|path| path.parent()).try_for_each(|dir| fs::create_dir_all(root.join(dir)))?;
    files.par_iter().try_for_each(|(path, bytes)| Ok(fs::write(root.join(path), bytes)?))
}

/// Fails unless `root` holds exactly these files.
pub fn check_all(root: &Path, files: &Files) -> Result<()> {
    if let Some(extra) = list(root)?.iter().find(|&path| !files.contains_key(path)) {
        bail!("{extra:?} should not be in {root:?}");
    }
    files.par_iter().try_for_each(|(path, bytes)| check(&root.join(path), bytes))
}

/// Fails unless the file holds exactly these bytes.
pub fn check(path: &Path, bytes: &[u8]) -> Result<()> {
    let mut file = File::open(path).with_context(|| format!("opening {path:?}"))?;
    ensure!(file.metadata()?.len() == bytes.len() as u64, "{path:?} has the wrong size");
    let mut buffer = vec![0; MB.min(bytes.len())];
    for expected in bytes.chunks(MB) {
        file.read_exact(&mut buffer[..expected.len()])?;
        ensure!(buffer[..expected.len()] == *expected, "{path:?} has wrong bytes");
    }
    Ok(())
}

/// How long a new file takes to appear, if it does within `patience`. It must appear whole.
pub fn arrival(path: &Path, bytes: &[u8], patience: Duration) -> Result<Option<Duration>> {
    let time = poll(patience, || Ok(path.exists()))?;
    time.map(|time| check(path, bytes).map(|()| time)).transpose()
}

/// The paths of all regular files under `root`, from there.
pub fn list(root: &Path) -> Result<Vec<PathBuf>> {
    let (mut files, mut unread) = (Vec::new(), vec![PathBuf::new()]);
    while let Some(dir) = unread.pop() {
        for entry in
            fs::read_dir(root.join(&dir)).with_context(|| format!("listing {:?}", root.join(&dir)))?
        {
            let entry = entry?;
            match entry.file_type()? {
                // Syncthing's mark on its folder.
                _ if entry.file_name() == ".stfolder" => {}
                kind if kind.is_dir() => unread.push(dir.join(entry.file_name())),
                kind if kind.is_file() => files.push(dir.join(entry.file_name())),
                _ => {}
            }
        }
    }
    Ok(files)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_check_notices_a_wrong_byte_a_missing_file_and_an_extra_one() {
        let dir = tempfile::tempdir().unwrap();
        let files = Files::from([("a/large".into(), noise(1, 2 * MB + 1)), ("empty".into(), vec![])]);
        write_all(dir.path(), &files).unwrap();
        check_all(dir.path(), &files).unwrap();
        assert_eq!(read_all(dir.path()).unwrap(), files);

        let differences: [fn(&mut Files); 4] = [
            |files| files.get_mut(Path::new("a/large")).unwrap()[2 * MB] ^= 1,
            |files| files.get_mut(Path::new("a/large")).unwrap().truncate(MB),
            |files| drop(files.remove(Path::new("empty"))),
            |files| drop(files.insert("other".into(), vec![])),
        ];
        for differ in differences {
            let mut other = files.clone();
            differ(&mut other);
            assert!(check_all(dir.path(), &other).is_err());
        }
    }
}
