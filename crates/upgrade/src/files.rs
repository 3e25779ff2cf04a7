//! How a conversion survives being cut off.
//!
//! All that is new is first written to `upgrade/`, whose `format` comes last. Until then the old program can go on. Then the
//! old `format` is set aside, so that no program opens the directory, and the new one is the last file to move in.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result};
use hawser_model::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

const STAGED: &str = "upgrade";
const ASIDE: &str = "format-2";
const FORMAT: &str = "format";
const OLD: [&str; 6] = [FORMAT, "identity", "rows", "log", "neighbours", "contacts"];
const NEW: [&str; 4] = ["identity", "rows", "log", FORMAT];

/// Whether the node in `dir` is of format 2, or has been converted half-way.
pub fn is_due(dir: &Path) -> bool {
    is_staged(dir) || fs::read(dir.join(FORMAT)).is_ok_and(|text| text == b"hawser data format 2\n")
}

/// While the old `format` is there, the old program may have run again, so what was staged does not count.
pub(crate) fn is_staged(dir: &Path) -> bool {
    dir.join(STAGED).join(FORMAT).exists() && !dir.join(FORMAT).exists()
}

/// The same lock that a node of any release holds.
pub(crate) fn lock(dir: &Path) -> Result<File> {
    let handle = File::open(dir)?;
    handle.try_lock().ok().context("another hawser process is using it\nhint: stop the node first")?;
    Ok(handle)
}

pub(crate) fn stage<T>(dir: &Path, fill: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
    let staged = dir.join(STAGED);
    if staged.exists() {
        fs::remove_dir_all(&staged)?;
    }
    let stage = || {
        DirBuilder::new().mode(0o700).create(&staged)?;
        let filled = fill(&staged)?;
        write(&staged.join(FORMAT), b"hawser data format 56\n")?;
        DirBuilder::new().mode(0o700).recursive(true).create(dir.join(ASIDE))?;
        [&staged, dir].into_iter().try_for_each(sync).map(|()| filled)
    };
    stage().inspect_err(|_| drop(fs::remove_dir_all(&staged)))
}

/// It can be repeated from any point.
pub(crate) fn move_in(dir: &Path) -> Result<()> {
    let (staged, aside) = (dir.join(STAGED), dir.join(ASIDE));
    let shift = |from: &Path, to: &Path, name: &str| {
        if from.join(name).exists() && !to.join(name).exists() {
            fs::rename(from.join(name), to.join(name))?;
        }
        [to, from].into_iter().try_for_each(sync)
    };
    OLD.iter().try_for_each(|name| shift(dir, &aside, name))?;
    NEW.iter().try_for_each(|name| shift(&staged, dir, name))?;
    Ok(fs::remove_dir_all(staged)?)
}

/// Makes a copy of a store that can be opened without changing the original. Its large files are only links.
pub(crate) fn mirror(from: &Path, to: &Path) -> Result<()> {
    for entry in
        fs::read_dir(from.canonicalize().with_context(|| format!("cannot read {}", from.display()))?)?
    {
        let entry = entry?;
        let (original, copy) = (entry.path(), to.join(entry.file_name()));
        if original.is_dir() {
            fs::create_dir(&copy)?;
            mirror(&original, &copy)?;
        } else if hawser_store::is_final(&original) {
            std::os::unix::fs::symlink(original, copy)?;
        } else {
            fs::copy(original, copy)?;
        }
    }
    Ok(())
}

pub(crate) fn read_record<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let whole = bytes.split_last_chunk().filter(|(record, sum)| blake3::hash(record) == **sum);
    crate::old::decode(whole.with_context(|| format!("{} is damaged", path.display()))?.0)
}

pub(crate) fn write_record(path: &Path, record: &impl Serialize) -> Result<()> {
    let bytes = codec::encode(record);
    write(path, &[&bytes[..], blake3::hash(&bytes).as_bytes()].concat())
}

fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(bytes)?;
    Ok(file.sync_all()?)
}

fn sync(dir: &Path) -> Result<()> {
    Ok(File::open(dir)?.sync_all()?)
}
