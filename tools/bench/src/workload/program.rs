//! The ways in which real programs save a file.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// What saves a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Program {
    /// Overwrites a range in place, as a database or a large model does.
    InPlace,
    /// Adds to the end.
    Logger,
    /// Truncates, and writes it all again.
    Script,
    /// Writes a temporary file, and renames it over the original.
    Atomic,
    /// Moves the original to `name~`, writes a new file, and removes the backup.
    Vim,
    /// Writes a temporary file, moves the original aside, renames, and removes the original.
    Word,
    /// Like Word, but the original stays behind as a `.bak`.
    AutoCad,
}

impl Program {
    /// Each, with the extension of its files, whether they are text, and its share of all files.
    pub const MIX: [(Self, &str, bool, u32); 7] = [
        (Self::InPlace, "db", false, 8),
        (Self::Logger, "log", true, 10),
        (Self::Script, "csv", true, 17),
        (Self::Atomic, "step", true, 15),
        (Self::Vim, "py", true, 15),
        (Self::Word, "doc", false, 15),
        (Self::AutoCad, "dwg", false, 20),
    ];

    /// Saves `bytes` as `path`, where they differ from the last save in `changed`.
    pub fn save(self, path: &Path, bytes: &[u8], changed: Range<usize>) -> io::Result<()> {
        let beside = |name: &str| path.with_file_name(name);
        match self {
            Self::InPlace => {
                let file = OpenOptions::new().write(true).open(path)?;
                file.write_all_at(&bytes[changed.clone()], changed.start as u64)?;
                file.sync_all()
            }
            Self::Logger => OpenOptions::new().append(true).open(path)?.write_all(&bytes[changed]),
            Self::Script => fs::write(path, bytes),
            Self::Atomic => {
                write_durably(&path.with_extension("tmp"), bytes)?;
                fs::rename(path.with_extension("tmp"), path)
            }
            Self::Vim => {
                fs::rename(path, path.with_extension("py~"))?;
                write_durably(path, bytes)?;
                fs::remove_file(path.with_extension("py~"))
            }
            Self::Word => {
                write_durably(&beside("~WRD0000.tmp"), bytes)?;
                fs::rename(path, beside("~WRL0001.tmp"))?;
                fs::rename(beside("~WRD0000.tmp"), path)?;
                fs::remove_file(beside("~WRL0001.tmp"))
            }
            Self::AutoCad => {
                fs::write(path.with_extension("tmp"), bytes)?;
                match fs::remove_file(path.with_extension("bak")) {
                    Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                    _ => {}
                }
                fs::rename(path, path.with_extension("bak"))?;
                fs::rename(path.with_extension("tmp"), path)
            }
        }
    }
}

/// Create, write, `fsync` and close.
pub fn write_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}
