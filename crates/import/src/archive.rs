//! A tar stream as a source.

use std::io::{self, BufReader, Read};
use std::os::unix::ffi::OsStringExt;
use std::path::Path;

use hawser_model::{Attrs, Body, Special, Time};
use tar::{Archive, Entry, EntryType};

use crate::Error;
use crate::packer::{Found, Packer};

pub(crate) fn read(stream: impl Read, packer: &mut Packer) -> Result<(), Error> {
    let mut archive = Archive::new(Unending(BufReader::with_capacity(1 << 20, stream)));
    for entry in archive.entries()? {
        let mut entry = entry?;
        let (path, link) = (entry.path()?.into_owned(), entry.link_name()?.unwrap_or_default().into_owned());
        let kind = entry.header().entry_type();
        if kind == EntryType::XGlobalHeader {
            continue;
        }
        let found = match describe(&path, &mut entry) {
            Ok(found) => found,
            Err(error) => {
                packer.problem(&path, error)?;
                continue;
            }
        };
        match kind {
            EntryType::Regular | EntryType::Continuous | EntryType::GNUSparse => {
                packer.file(found, entry.size(), || Ok(entry))
            }
            EntryType::Link => packer.copy(found, &link),
            EntryType::Directory => packer.add(found, Body::Directory),
            EntryType::Symlink => packer.add(found, Body::Symlink(link.into_os_string().into_vec())),
            EntryType::Fifo => packer.add(found, Body::Special(Special::Fifo)),
            other => {
                packer.problem(&path, format!("entries of the kind {other:?} are not imported from tar"))
            }
        }?;
    }
    Ok(())
}

fn describe<'a>(path: &'a Path, entry: &mut Entry<impl Read>) -> io::Result<Found<'a>> {
    let (header, id) = (entry.header(), |id: u64| u32::try_from(id).map_err(io::Error::other));
    let mut attrs = Attrs::new((header.mode()? & 0o7777) as u16, id(header.uid()?)?, id(header.gid()?)?);
    let mut mtime = Time::from_parts(header.mtime()? as i64, 0);
    for extension in entry.pax_extensions()?.into_iter().flatten() {
        let extension = extension?;
        let (key, value) = (extension.key_bytes(), extension.value_bytes());
        if let Some(name) = key.strip_prefix(b"SCHILY.xattr.") {
            attrs.xattrs.insert(name.to_vec(), value.to_vec());
        } else if key == b"mtime" {
            mtime = extension.value().ok().and_then(decimal_time).unwrap_or(mtime);
        } else if key.starts_with(b"GNU.sparse.") {
            return Err(io::Error::other(
                "sparse files in the pax format cannot be read; leave out --sparse",
            ));
        }
    }
    Ok(Found { path, mtime, attrs })
}

/// Reads a time such as `1799058805.25`.
fn decimal_time(text: &str) -> Option<Time> {
    let (seconds, fraction) = text.split_once('.').unwrap_or((text, ""));
    format!("{seconds}{fraction:0<9.9}").parse().ok().map(Time)
}

/// An archive ends with a mark of its own, so a stream that ends before that has been cut short.
struct Unending<R>(R);

impl<R: Read> Read for Unending<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.0.read(buffer)? {
            0 if !buffer.is_empty() => Err(io::Error::other("the tar stream ends too soon")),
            read => Ok(read),
        }
    }
}
