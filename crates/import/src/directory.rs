//! A directory on this machine as a source. Links are copied, never followed.

use std::fs::{self, File, Metadata};
use std::io::{self, Read};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use hawser_model::{Attrs, Body, Special, Time};

use crate::Error;
use crate::packer::{Found, Packer};

pub(crate) fn read(top: &Path, data: &Path, packer: &mut Packer) -> Result<(), Error> {
    let (device, data) = (top.metadata()?.dev(), data.metadata()?);
    fs::read_dir(top)?;
    let mut unread = vec![PathBuf::new()];
    while let Some(directory) = unread.pop() {
        let listed =
            fs::read_dir(top.join(&directory)).and_then(|entries| entries.collect::<io::Result<Vec<_>>>());
        let entries = listed.or_else(|error| packer.problem(&directory, error).map(|()| Vec::new()))?;
        for entry in entries {
            let (path, whole) = (&directory.join(entry.file_name()), entry.path());
            let described = entry
                .metadata()
                .and_then(|stat| Ok((describe(path, &whole, &stat)?, body(&whole, &stat)?, stat)));
            match described {
                Err(error) => packer.problem(path, error)?,
                Ok((found, None, stat)) => packer.file(found, stat.len(), || Steady::open(&whole, &stat))?,
                Ok((.., stat)) if (stat.dev(), stat.ino()) == (data.dev(), data.ino()) => {
                    packer.problem(path, "it is this node's own data directory")?;
                }
                // It might be the tree itself, and the import would then never end.
                Ok((.., stat)) if stat.is_dir() && stat.dev() != device => {
                    packer.problem(path, "it is another file system; import it by itself")?;
                }
                Ok((found, Some(body), stat)) => {
                    packer.add(found, body)?;
                    unread.extend(stat.is_dir().then(|| path.clone()));
                }
            }
        }
    }
    Ok(())
}

fn describe<'a>(path: &'a Path, whole: &Path, stat: &Metadata) -> io::Result<Found<'a>> {
    let mut attrs = Attrs::new((stat.mode() & 0o7777) as u16, stat.uid(), stat.gid());
    match xattr::list(whole) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => {}
        names => {
            for name in names? {
                attrs.xattrs.extend(xattr::get(whole, &name)?.map(|value| (name.into_vec(), value)));
            }
        }
    }
    Ok(Found { path, mtime: Time::from_parts(stat.mtime(), stat.mtime_nsec() as u32), attrs })
}

/// A file that fails at its end unless it is still as it was listed. People may be working in the source.
struct Steady<'a>(File, &'a Metadata);

impl<'a> Steady<'a> {
    /// Whoever owns the directory could have put a link or a pipe in the file's place.
    fn open(path: &Path, listed: &'a Metadata) -> io::Result<Self> {
        Ok(Self(
            File::options().read(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK).open(path)?,
            listed,
        ))
    }
}

impl Read for Steady<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let state = |stat: &Metadata| (stat.dev(), stat.ino(), stat.len(), stat.mtime(), stat.mtime_nsec());
        match self.0.read(buffer)? {
            0 if state(&self.0.metadata()?) != state(self.1) => {
                Err(io::Error::other("it changed while it was read"))
            }
            read => Ok(read),
        }
    }
}

/// `None` for a regular file.
fn body(whole: &Path, stat: &Metadata) -> io::Result<Option<Body>> {
    Ok(match stat.file_type() {
        kind if kind.is_dir() => Some(Body::Directory),
        kind if kind.is_symlink() => Some(Body::Symlink(fs::read_link(whole)?.into_os_string().into_vec())),
        kind if kind.is_fifo() => Some(Body::Special(Special::Fifo)),
        kind if kind.is_socket() => Some(Body::Special(Special::Socket)),
        kind if kind.is_char_device() => Some(Body::Special(Special::CharDevice(stat.rdev() as u32))),
        kind if kind.is_block_device() => Some(Body::Special(Special::BlockDevice(stat.rdev() as u32))),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_edited_or_swapped_for_a_link_after_it_was_listed_is_not_read() {
        let dir = tempfile::tempdir().unwrap();
        let (path, link) = (dir.path().join("file"), dir.path().join("link"));
        fs::write(&path, "first").unwrap();
        let listed = path.metadata().unwrap();
        let read = |path| Steady::open(path, &listed).and_then(io::read_to_string);
        assert_eq!(read(&path).unwrap(), "first");
        std::os::unix::fs::symlink(&path, &link).unwrap();
        assert!(read(&link).is_err());
        File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        assert!(read(&path).is_err());
    }
}
