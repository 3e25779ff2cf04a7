//! A tar stream as a source.

mod asides;
mod blocks;
mod compression;
mod pax;
mod sparse;
#[cfg(test)]
mod tests;

use std::ffi::OsStr;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use hawser_model::{Attrs, Body, Special, Time};

use self::blocks::{BLOCK_BYTES, Blocks, Entry};
use self::sparse::Filled;
use crate::Error;
use crate::attributes::close_for_list;
use crate::packer::{Found, Packer};

/// What `tar` writes after its first block of zeros, at most: a second, and the rest of a record of 20.
const MAX_PADDING_BYTES: usize = 20 * BLOCK_BYTES;

pub(crate) fn read(stream: impl Read, packer: &mut Packer) -> Result<(), Error> {
    let mut blocks = Blocks::new(compression::unpacked(stream)?);
    let mut has_mac_list = None;
    while let Some(entry) = blocks.next()? {
        add(&entry, &mut blocks, &mut has_mac_list, packer)?;
        packer.skip(&mut blocks)?;
    }
    let mut padding = Padding { bytes: blocks.into_rest(), zeros: 0 };
    packer.skip(&mut padding)?;
    if padding.zeros > MAX_PADDING_BYTES {
        packer.release_all()?;
        return Err(Error::Source(io::Error::other(format!(
            "the tar stream ends in {} bytes of zeros, so its last files may have been wiped out; \
             all before them was read, and nothing is missing if it was made with a blocking factor over 20",
            padding.zeros
        ))));
    }
    Ok(())
}

/// A Mac writes an entry's access list just before it, and `has_mac_list` is what the last such list was for.
fn add(
    entry: &Entry,
    mut data: impl Read,
    has_mac_list: &mut Option<PathBuf>,
    packer: &mut Packer,
) -> Result<(), Error> {
    let Entry { header, records, size, .. } = entry;
    let path_of =
        |stated: Option<&[u8]>, plain: &[u8]| PathBuf::from(OsStr::from_bytes(stated.unwrap_or(plain)));
    let path = path_of(records.get("GNU.sparse.name").or(records.get("path")), &header.path_bytes());
    let link = path_of(records.get("linkpath"), &header.link_name_bytes().unwrap_or_default());
    let stop = |reason: &str| Err(io::Error::other(format!("{} {reason}", path.display())).into());
    let kind = match header.entry_type().as_byte() {
        // The oldest format has no other way of saying that it is a directory.
        b'0' if path.as_os_str().as_bytes().ends_with(b"/") => b'5',
        // Solaris's access list. Without it the next entry would be open to more people.
        b'A' => return stop("describes the next entry in a way that cannot be read"),
        kind => kind,
    };
    // These have no data, and programs differ on where the next entry then begins.
    if (b'1'..=b'6').contains(&kind) && *size > 0 {
        return stop("has a size that cannot be made out");
    }
    let mut found = match describe(&path, entry) {
        Ok(found) => found,
        Err(error) => return packer.problem(&path, error),
    };
    if has_mac_list.take().is_some_and(|listed| listed == path) {
        found.losses.push(close_for_list(&mut found.attrs, asides::MAC_LIST));
    }
    let body = match kind {
        b'0' | b'7' | b'S' => match Filled::new(entry, data) {
            Ok(mut bytes) => {
                return packer.file(found, bytes.size, || {
                    let head;
                    (*has_mac_list, head) = asides::mac_list_in(&path, &mut bytes)?;
                    Ok(io::Cursor::new(head).chain(bytes))
                });
            }
            Err(error) => Err(error),
        },
        b'1' => return packer.copy(found, &link),
        b'2' => Ok(Body::Symlink(link.as_os_str().as_bytes().to_vec())),
        b'3' => device(entry).map(Special::CharDevice).map(Body::Special),
        b'4' => device(entry).map(Special::BlockDevice).map(Body::Special),
        // The second is from one of GNU's incremental backups. Its data lists the names in it.
        b'5' | b'D' => {
            packer.add(found, Body::Directory)?;
            return asides::read_names(
                &path,
                records.get("GNU.dumpdir").unwrap_or_default().chain(&mut data),
                packer,
            );
        }
        b'6' => Ok(Body::Special(Special::Fifo)),
        b'M' => Err(io::Error::other("it continues a file from an earlier volume")),
        other => Err(io::Error::other(format!(
            "tar entries of the kind `{}` cannot be read",
            other.escape_ascii()
        ))),
    };
    match body {
        Ok(body) => packer.add(found, body),
        Err(error) => packer.problem(&path, error),
    }
}

fn describe<'a>(path: &'a Path, Entry { header, records, .. }: &Entry) -> io::Result<Found<'a>> {
    let id = |key, plain: io::Result<u64>| {
        let id = records.number(key)?.map_or(plain, Ok)?;
        u32::try_from(id).map_err(|_| io::Error::other(format!("its {key} is too large")))
    };
    let mut attrs =
        Attrs::new((header.mode()? & 0o7777) as u16, id("uid", header.uid())?, id("gid", header.gid())?);
    let losses = records.describe(&mut attrs)?;
    let mtime = match records.mtime()? {
        Some(mtime) => mtime,
        None => Time::from_parts(header.mtime()? as i64, 0),
    };
    Ok(Found { path, mtime, attrs, losses })
}

fn device(Entry { header, .. }: &Entry) -> io::Result<u32> {
    let number = header.device_major()?.zip(header.device_minor()?);
    let number = number.and_then(|(major, minor)| rustix::fs::makedev(major, minor).try_into().ok());
    number.ok_or_else(|| io::Error::other("it is a device whose number Linux cannot have"))
}

/// All that follows the first block of zeros. That ends an archive, but a damaged one may have it anywhere.
struct Padding<R> {
    bytes: R,
    zeros: usize,
}

impl<R: Read> Read for Padding<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.bytes.read(buffer)?;
        if buffer[..read].iter().any(|&byte| byte != 0) {
            return Err(io::Error::other(
                "the tar stream goes on after its end, so it is damaged or is several archives in a row; \
                 the rest was left out",
            ));
        }
        self.zeros += read;
        Ok(read)
    }
}
