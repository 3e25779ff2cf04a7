//! The system calls of each save [`Pattern`].

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::fd::IntoRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use super::content::Content;
use crate::history::{Error, Micros, NEVER, Pattern};

type Result<T = ()> = std::result::Result<T, Error>;

/// One save in progress.
pub struct Saving<'a> {
    path: PathBuf,
    content: &'a Content,
    handle: Option<File>,
    /// See [`Call::gap`](crate::history::Call::gap).
    pub gap: Micros,
}

impl<'a> Saving<'a> {
    pub fn new(path: PathBuf, content: &'a Content, handle: Option<File>) -> Self {
        Self { path, content, handle, gap: 0 }
    }

    pub fn run(&mut self, pattern: Pattern) -> Result {
        let (path, content) = (&self.path.clone(), self.content);
        let temporary = &path.with_file_name(format!("~WRD{}.tmp", content.version.0));
        let rename = |from: &Path, to: &Path| step("rename", fs::rename(from, to));
        let unlink = |path: &Path| step("unlink", fs::remove_file(path));
        let truncate = || step("open", File::options().write(true).truncate(true).open(path));
        let create = |path: &Path| step("create", File::create_new(path));
        if !pattern.in_place() {
            write(create(temporary)?, content, pattern == Pattern::Word)?;
        }
        // Programs look before they write. Here it keeps a node that is already dead out of the gap.
        step("stat", fs::metadata(path.parent().unwrap_or(path)).and_then(|_| path.try_exists()))?;
        match pattern {
            Pattern::Create => self.in_gap(|| write(create(path)?, content, false)),
            Pattern::Truncate => write(truncate()?, content, false),
            Pattern::Fsync => write(truncate()?, content, true),
            Pattern::Redirect => self.in_gap(|| {
                let opened = truncate()?;
                let output = step("dup", opened.try_clone())?;
                close(opened)?;
                write(output, content, false)
            }),
            Pattern::Patch => {
                let file = self.handle.take().expect("a patch goes through the handle that loaded the file");
                for range in &content.changed {
                    step("write", file.write_all_at(&content.bytes[range.clone()], range.start as u64))?;
                }
                sync_and_close(file)
            }
            Pattern::Replace => rename(temporary, path),
            Pattern::AutoCad => {
                let backup = &path.with_extension("bak");
                match fs::remove_file(backup) {
                    Err(error) if error.kind() == ErrorKind::NotFound => {}
                    removed => step("unlink", removed)?,
                }
                self.in_gap(|| rename(path, backup).and_then(|()| rename(temporary, path)))
            }
            Pattern::Word => {
                let aside = &path.with_file_name("~WRL0001.tmp");
                self.in_gap(|| rename(path, aside).and_then(|()| rename(temporary, path)))?;
                unlink(aside)
            }
            Pattern::Excel => self.in_gap(|| unlink(path).and_then(|()| rename(temporary, path))),
            Pattern::Vim => {
                let aside = &path.with_extension("dwg~");
                self.in_gap(|| {
                    rename(path, aside)?;
                    write(step("create", File::create(path))?, content, true)
                })?;
                unlink(aside)
            }
        }
    }

    fn in_gap(&mut self, steps: impl FnOnce() -> Result) -> Result {
        let started = Instant::now();
        self.gap = NEVER;
        steps()?;
        self.gap = started.elapsed().as_micros() as Micros;
        Ok(())
    }
}

fn write(mut file: File, content: &Content, sync: bool) -> Result {
    for piece in content.bytes.chunks(content.bytes.len().div_ceil(3).max(64)) {
        step("write", file.write_all(piece))?;
    }
    if sync { sync_and_close(file) } else { close(file) }
}

/// A `close` may yet save what `fsync` could not, so the error names it only if it has failed too.
fn sync_and_close(file: File) -> Result {
    match (step("fsync", file.sync_all()), close(file)) {
        (Err(refusal), Err(_)) => Err(refusal.during("close")),
        (synced, closed) => synced.and(closed),
    }
}

/// The standard library ignores what `close` returns, and here that is the acknowledgement.
pub fn close(file: File) -> Result {
    step("close", nix::unistd::close(file.into_raw_fd()).map_err(io::Error::from))
}

pub fn step<T>(name: &str, result: io::Result<T>) -> Result<T> {
    result.map_err(|error| Error::from(error).during(name))
}
