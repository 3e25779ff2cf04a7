//! Feeding made-up files to `hawser import`, without their ever being on a disk.

use std::collections::HashSet;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::{ChildStdin, Command, Stdio};

use anyhow::{Result, ensure};
use tar::{Builder, EntryType, Header};

/// A file's owner, and its time in seconds.
#[derive(Clone, Copy, Default)]
pub struct Stamp {
    pub uid: u64,
    pub mtime: u64,
}

pub struct Tar<W: Write> {
    builder: Builder<W>,
    directories: HashSet<PathBuf>,
}

impl<W: Write> Tar<W> {
    /// Describes those above it too, since an import would close them to all but root.
    pub fn directory(&mut self, path: &Path, stamp: Stamp) -> io::Result<()> {
        if let Some(parent) = path.parent().filter(|parent| !self.directories.contains(*parent)) {
            self.directory(parent, Stamp::default())?;
        }
        self.directories.insert(path.to_owned());
        self.append(EntryType::Directory, 0o755, path, stamp, &[])
    }

    pub fn file(&mut self, path: &Path, stamp: Stamp, bytes: &[u8]) -> io::Result<()> {
        self.append(EntryType::Regular, 0o644, path, stamp, bytes)
    }

    fn append(
        &mut self,
        kind: EntryType,
        mode: u32,
        path: &Path,
        stamp: Stamp,
        bytes: &[u8],
    ) -> io::Result<()> {
        let mut header = Header::new_gnu();
        header.set_entry_type(kind);
        header.set_mode(mode);
        header.set_uid(stamp.uid);
        header.set_gid(100);
        header.set_mtime(stamp.mtime);
        header.set_size(bytes.len() as u64);
        self.builder.append_data(&mut header, path, bytes)
    }
}

/// Has the node in `data` import what `write` makes.
pub fn import(
    hawser: &Path,
    data: &Path,
    write: impl FnOnce(&mut Tar<BufWriter<ChildStdin>>) -> Result<()>,
) -> Result<()> {
    let mut command = Command::new(hawser);
    command.args(["import", "-", "--data"]).arg(data).stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn()?;
    let builder = Builder::new(BufWriter::with_capacity(1 << 16, child.stdin.take().expect("piped")));
    let mut tar = Tar { builder, directories: [PathBuf::new()].into() };
    let written = write(&mut tar).and_then(|()| Ok(tar.builder.into_inner()?.flush()?));
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "the import failed: {}", String::from_utf8_lossy(&output.stderr));
    written
}
