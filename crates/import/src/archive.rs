//! A tar stream as a source.

use std::cell::RefCell;
use std::ffi::OsStr;
use std::io::{self, BufReader, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use hawser_model::{Attrs, Body, Special, Time};
use tar::{Archive, Entry, EntryType, Header};

use crate::Error;
use crate::packer::{Found, Packer};
use crate::pax::Records;

/// All that describes one entry: long names, extended headers and a sparse file's map. It is held in memory.
const MAX_HEADER_BYTES: usize = 8 << 20;

/// A few bytes of map can stand for any number of zeros, and they all have to be read.
const MAX_SPARSE_BYTES: u64 = 16 << 40;

pub(crate) fn read(stream: impl Read, packer: &mut Packer) -> Result<(), Error> {
    let tape = RefCell::default();
    let mut archive = Archive::new(Stream { bytes: BufReader::with_capacity(1 << 20, stream), tape: &tape });
    let mut entries = archive.entries()?;
    loop {
        tape.replace(Some(Vec::new()));
        let Some(mut entry) = entries.next().transpose()? else { return Ok(()) };
        let headers = tape.take().unwrap_or_default();
        add(&mut entry, &Records::find(&headers)?, packer)?;
        // So that what is skipped is not taped.
        packer.skip(&mut entry)?;
    }
}

fn add(entry: &mut Entry<impl Read>, records: &Records, packer: &mut Packer) -> Result<(), Error> {
    let (kind, size) = (entry.header().entry_type(), entry.size());
    let path_of = |key, plain: &[u8]| PathBuf::from(OsStr::from_bytes(records.get(key).unwrap_or(plain)));
    let path = path_of("path", &entry.path_bytes());
    let link = path_of("linkpath", &entry.link_name_bytes().unwrap_or_default());
    if records.number("size").is_some_and(|stated| stated != size) {
        return Err(io::Error::other(format!("the size of {} cannot be made out", path.display())).into());
    }
    if kind == EntryType::GNUSparse && size > MAX_SPARSE_BYTES {
        return Err(io::Error::other(format!("{} is a sparse file of over 16 TiB", path.display())).into());
    }
    // Without its list it would be open to more people, and so would all within it if it were only left out.
    if records.has_list_only_as_text() {
        let advice = "has an access control list that cannot be read; give tar --xattrs in place of --acls";
        return Err(io::Error::other(format!("{} {advice}", path.display())).into());
    }
    let found = match describe(&path, entry.header(), records) {
        _ if kind == EntryType::XGlobalHeader => return Ok(()),
        Ok(found) => found,
        Err(error) => return packer.problem(&path, error),
    };
    match kind {
        EntryType::Regular | EntryType::Continuous | EntryType::GNUSparse => {
            packer.file(found, size, || Ok(entry))
        }
        EntryType::Link => packer.copy(found, &link),
        EntryType::Directory => packer.add(found, Body::Directory),
        EntryType::Symlink => packer.add(found, Body::Symlink(link.as_os_str().as_bytes().to_vec())),
        EntryType::Fifo => packer.add(found, Body::Special(Special::Fifo)),
        other => packer.problem(&path, format!("entries of the kind {other:?} are not imported from tar")),
    }
}

fn describe<'a>(path: &'a Path, header: &Header, records: &Records) -> io::Result<Found<'a>> {
    if records.is_sparse() {
        return Err(io::Error::other("sparse files in the pax format cannot be read; leave out --sparse"));
    }
    let id = |key, plain: io::Result<u64>| {
        u32::try_from(records.number(key).map_or(plain, Ok)?).map_err(io::Error::other)
    };
    let mut attrs =
        Attrs::new((header.mode()? & 0o7777) as u16, id("uid", header.uid())?, id("gid", header.gid())?);
    attrs.xattrs.extend(records.xattrs());
    let mtime = match records.text("mtime").and_then(decimal_time) {
        Some(mtime) => mtime,
        None => Time::from_parts(header.mtime()? as i64, 0),
    };
    Ok(Found { path, mtime, attrs })
}

/// Reads a time such as `1799058805.25`.
fn decimal_time(text: &str) -> Option<Time> {
    let (seconds, fraction) = text.split_once('.').unwrap_or((text, ""));
    format!("{seconds}{fraction:0<9.9}").parse().ok().map(Time)
}

/// What the tar library reads from.
struct Stream<'a, R> {
    bytes: R,
    /// While there is one, it gets a copy of all that is read.
    tape: &'a RefCell<Option<Vec<u8>>>,
}

impl<R: Read> Read for Stream<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.bytes.read(buffer)?;
        // An archive ends with a mark of its own, so a stream that ends before that has been cut short.
        if read == 0 && !buffer.is_empty() {
            return Err(io::Error::other("the tar stream ends too soon"));
        }
        if let Some(tape) = &mut *self.tape.borrow_mut() {
            if tape.len() + read > MAX_HEADER_BYTES {
                let limit = MAX_HEADER_BYTES >> 20;
                return Err(io::Error::other(format!(
                    "the headers of one entry are larger than {limit} MiB"
                )));
            }
            tape.extend(&buffer[..read]);
        }
        Ok(read)
    }
}
