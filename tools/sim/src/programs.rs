//! How real programs save a file.

use crate::history::Act::{self, *};

/// A way to put new bytes under an old name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Program {
    /// Writes in place.
    InPlace,
    /// `command > file`: closes a duplicate descriptor before it has written anything.
    Shell,
    /// Renames a finished lock file over the original.
    Git,
    /// Renames its temporary file over the original while it still has it open.
    Hasty,
    /// Unlinks the original, then creates it again.
    Install,
    /// Writes a temporary file, deletes the original, and renames.
    Excel,
    /// Writes a temporary file, moves the original aside, renames, and deletes the original.
    Word,
    /// Like Word, but the original stays as `.bak`, in place of the last one. Rhino does the same.
    AutoCad,
    /// Renames the original over the last backup, and creates the file again.
    Emacs,
    /// Probes the directory, moves the original aside, creates, syncs, and deletes the original.
    Vim,
}

impl Program {
    /// Every program.
    pub const ALL: [Self; 10] = {
        use Program::*;
        [InPlace, Shell, Git, Hasty, Install, Excel, Word, AutoCad, Emacs, Vim]
    };

    /// The name that it leaves the previous version under, if it does.
    pub fn backup(self, path: &str) -> Option<String> {
        matches!(self, Self::AutoCad | Self::Emacs).then(|| format!("{path}.bak"))
    }

    /// What it does to save `text` as `path`.
    pub fn save(self, path: &str, text: &str) -> Vec<Act> {
        let (file, text) = (|| path.to_owned(), || text.to_owned());
        let beside = |name: &str| format!("{}{name}", &path[..path.rfind('/').map_or(0, |slash| slash + 1)]);
        let (new, old, bak) = (|| beside("~WRD0.tmp"), || beside("~WRL1.tmp"), || format!("{path}.bak"));
        match self {
            Self::InPlace => vec![Write(file(), text())],
            Self::Shell => vec![Open(file()), Close(String::new()), Close(text()), Release],
            Self::Git => vec![Write(new(), text()), Rename(new(), file())],
            Self::Hasty => vec![Open(new()), Rename(new(), file()), Close(text()), Release],
            Self::Install => vec![Unlink(file()), Write(file(), text())],
            Self::Excel => vec![Write(new(), text()), Unlink(file()), Rename(new(), file())],
            Self::Word => {
                vec![Write(new(), text()), Rename(file(), old()), Rename(new(), file()), Unlink(old())]
            }
            Self::AutoCad => {
                vec![Write(new(), text()), Unlink(bak()), Rename(file(), bak()), Rename(new(), file())]
            }
            Self::Emacs => vec![Rename(file(), bak()), Write(file(), text())],
            Self::Vim => vec![
                Open(beside("4913")),
                Release,
                Unlink(beside("4913")),
                Rename(file(), old()),
                Open(file()),
                Fsync(text()),
                Release,
                Unlink(old()),
            ],
        }
    }
}
