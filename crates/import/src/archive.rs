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

/// What `tar` writes after its first block of zeros, at most: a second, and the rest of a record of 20.
const MAX_PADDING_BYTES: usize = 20 * 512;

/// GNU's kind for a directory in an incremental backup. Its data lists the names in it.
const LISTED_DIRECTORY: u8 = b'D';

pub(crate) fn read(stream: impl Read, packer: &mut Packer) -> Result<(), Error> {
    let tape = RefCell::default();
    let mut archive = Archive::new(Stream { bytes: BufReader::with_capacity(1 << 20, stream), tape: &tape });
    let mut entries = archive.entries()?;
    packer.expect_links();
    loop {
        tape.replace(Some(Vec::new()));
        let Some(mut entry) = entries.next().transpose()? else { break };
        if entry.header().entry_type() == EntryType::XGlobalHeader {
            check_global_header(entry)?;
            continue;
        }
        let headers = tape.take().unwrap_or_default();
        add(&mut entry, &Records::find(&headers)?, packer)?;
        // So that what is skipped is not taped.
        packer.skip(&mut entry)?;
    }
    packer.skip(Padding { bytes: archive.into_inner().bytes, zeros: 0 })
}

fn check_global_header(mut entry: impl Read) -> io::Result<()> {
    let mut bytes = Vec::new();
    entry.read_to_end(&mut bytes)?;
    if Records::parse(&bytes)?.describe_files() {
        return Err(io::Error::other("a global header sets names, owners or times for all that follows"));
    }
    Ok(())
}

fn add(entry: &mut Entry<impl Read>, records: &Records, packer: &mut Packer) -> Result<(), Error> {
    let (header, size) = (entry.header(), entry.size());
    let path_of = |key, plain: &[u8]| PathBuf::from(OsStr::from_bytes(records.get(key).unwrap_or(plain)));
    let path = path_of("path", &header.path_bytes());
    let link = path_of("linkpath", &header.link_name_bytes().unwrap_or_default());
    let stop = |reason: &str| Err(io::Error::other(format!("{} {reason}", path.display())).into());
    let kind = match header.entry_type() {
        // The oldest format has no other way of saying so.
        EntryType::Regular if path.as_os_str().as_bytes().ends_with(b"/") => EntryType::Directory,
        kind => kind,
    };
    // Programs differ on where the next entry then begins.
    let has_no_data =
        matches!(kind, EntryType::Link | EntryType::Directory | EntryType::Symlink | EntryType::Fifo);
    if records.number("size")?.is_some_and(|stated| stated != size) || has_no_data && size > 0 {
        return stop("has a size that cannot be made out");
    }
    if kind == EntryType::GNUSparse && size > MAX_SPARSE_BYTES {
        return stop("is a sparse file of over 16 TiB");
    }
    // Long names, extended headers and access lists, in dialects that the library does not know.
    if b"LKxXA".contains(&kind.as_byte()) {
        return stop("describes the next entry in a way that cannot be read");
    }
    // Without its list it would be open to more people.
    if records.has_list_only_as_text() {
        return stop("has an access control list that cannot be read; give tar --xattrs in place of --acls");
    }
    let found = match describe(&path, header, records) {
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
        other if other.as_byte() == LISTED_DIRECTORY => packer.add(found, Body::Directory),
        other => packer.problem(&path, format!("entries of the kind {other:?} are not imported from tar")),
    }
}

fn describe<'a>(path: &'a Path, header: &Header, records: &Records) -> io::Result<Found<'a>> {
    if records.is_sparse() {
        return Err(io::Error::other("sparse files in the pax format cannot be read; leave out --sparse"));
    }
    let id = |key, plain: io::Result<u64>| {
        u32::try_from(records.number(key)?.map_or(plain, Ok)?).map_err(io::Error::other)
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
        if read == 0 && self.zeros > MAX_PADDING_BYTES {
            return Err(io::Error::other(format!(
                "the tar stream ends in {} bytes of zeros, so its last files may have been wiped out; \
                 all before them was read, and nothing is missing if it was made with a blocking factor over 20",
                self.zeros
            )));
        }
        Ok(read)
    }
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
