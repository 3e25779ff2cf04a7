//! A directory on this machine as a source. Links are copied, never followed.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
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
                Ok((found, None, stat)) => packer.file(found, stat.len(), || File::open(&whole))?,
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
