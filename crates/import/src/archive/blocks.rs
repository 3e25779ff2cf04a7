//! Cuts a tar stream into entries.
//!
//! Invariant: every byte belongs to a header, to an entry's data or to the padding, or else reading fails.
//!
//! The tar library only decodes the fields of a header. Its own reader cuts an extended header at each newline, and so finds a
//! path in any attribute that a user has made to look like one. It also knows neither labels nor the pax forms of sparse files.

use std::io::{self, Read};

use tar::{GnuExtSparseHeader, GnuSparseHeader, Header};

use super::pax::Records;

pub(super) const BLOCK_BYTES: usize = crate::TAR_BLOCK_BYTES;

/// All that describes one entry: long names, extended headers and a sparse file's map. It is held in memory.
pub(super) const MAX_HEADER_BYTES: u64 = 8 << 20;

/// Of the global headers, which are copied for each entry.
const MAX_GLOBAL_BYTES: usize = 64 << 10;

pub(super) struct Entry {
    pub header: Header,
    pub records: Records,
    /// For a sparse file in GNU's own format: an offset and a length for each stretch of data.
    pub map: Vec<u64>,
    /// How much data follows.
    pub size: u64,
}

/// As a reader, it gives the data of the last entry.
pub(super) struct Blocks<R> {
    stream: R,
    global: Records,
    has_begun: bool,
    data_left: u64,
    padding: usize,
    /// Where the stream has failed once, nothing after it can be trusted.
    failure: Option<String>,
}

impl<R: Read> Blocks<R> {
    pub fn new(stream: R) -> Self {
        Self { stream, global: Records::default(), has_begun: false, data_left: 0, padding: 0, failure: None }
    }

    /// The next entry, or `None` at a block of zeros. The last one's data must have been read.
    pub fn next(&mut self) -> io::Result<Option<Entry>> {
        let (mut own, mut room) = (Records::default(), MAX_HEADER_BYTES);
        loop {
            let Some(header) = self.header()? else {
                return if own.is_empty() {
                    Ok(None)
                } else {
                    Err(io::Error::other("an entry's header is missing"))
                };
            };
            let kind = header.entry_type().as_byte();
            // A label has no size.
            let plain_size = if kind == b'V' { header.entry_size().or(Ok(0)) } else { header.entry_size() };
            if !b"LKxXgV".contains(&kind) {
                let records = self.global.clone().overridden_by(own);
                let size = records.number("size")?.map_or(plain_size, Ok)?;
                let map = if kind == b'S' { self.sparse_map(&header, &mut room)? } else { Vec::new() };
                self.expect(size);
                return Ok(Some(Entry { header, records, map, size }));
            }
            let (size, mut data) = (plain_size?, Vec::new());
            spend(&mut room, size.saturating_add(BLOCK_BYTES as u64))?;
            self.expect(size);
            self.read_to_end(&mut data)?;
            match kind {
                b'L' => own.add_long_name("path", &data),
                b'K' => own.add_long_name("linkpath", &data),
                b'g' => {
                    self.global =
                        std::mem::take(&mut self.global).overridden_by(Records::parse(&header, &data)?)
                }
                b'V' => {}
                _ => own = own.overridden_by(Records::parse(&header, &data)?),
            }
            if self.global.bytes() > MAX_GLOBAL_BYTES {
                return Err(io::Error::other("its global headers are larger than 64 KiB"));
            } else if self.global.is_about_one_entry() {
                return Err(io::Error::other(
                    "a global header gives one name or size to all that follows, or continues an earlier volume",
                ));
            }
        }
    }

    /// All that follows the first block of zeros.
    pub fn into_rest(self) -> R {
        self.stream
    }

    fn expect(&mut self, size: u64) {
        (self.data_left, self.padding) = (size, (size.wrapping_neg() % BLOCK_BYTES as u64) as usize);
    }

    fn header(&mut self) -> io::Result<Option<Header>> {
        let (mut header, padding) = (Header::new_old(), std::mem::take(&mut self.padding));
        self.fill(&mut [0; BLOCK_BYTES][..padding])?;
        self.fill(header.as_mut_bytes())?;
        match (is_header(header.as_bytes()), std::mem::replace(&mut self.has_begun, true)) {
            (true, _) => Ok(Some(as_tar_reads(header))),
            _ if *header.as_bytes() == [0; BLOCK_BYTES] => Ok(None),
            (_, true) => Err(io::Error::other("the tar stream is damaged: a header has the wrong checksum")),
            (_, false) => Err(io::Error::other("it is not a tar archive, or its first header is damaged")),
        }
    }

    fn sparse_map(&mut self, header: &Header, room: &mut u64) -> io::Result<Vec<u64>> {
        let header = header
            .as_gnu()
            .ok_or_else(|| io::Error::other("it has a sparse file in a format other than GNU's"))?;
        let mut map = Vec::new();
        let mut add = |stretches: &[GnuSparseHeader]| {
            for stretch in stretches.iter().filter(|it| !it.is_empty()) {
                map.extend([stretch.offset()?, stretch.length()?]);
            }
            io::Result::Ok(())
        };
        add(&header.sparse)?;
        let (mut more, mut goes_on) = (GnuExtSparseHeader::new(), header.is_extended());
        while goes_on {
            spend(room, BLOCK_BYTES as u64)?;
            self.fill(more.as_mut_bytes())?;
            add(more.sparse())?;
            goes_on = more.is_extended();
        }
        Ok(map)
    }

    /// An archive ends with a mark of its own, so a stream that ends before that has been cut short.
    fn fill(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        if self.failure.is_none() {
            self.failure = self.stream.read_exact(buffer).err().map(|error| match error.kind() {
                io::ErrorKind::UnexpectedEof => "the tar stream ends too soon".to_owned(),
                _ => error.to_string(),
            });
        }
        self.failure.clone().map_or(Ok(()), |failure| Err(io::Error::other(failure)))
    }
}

impl<R: Read> Read for Blocks<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.data_left.min(buffer.len() as u64) as usize;
        self.fill(&mut buffer[..length])?;
        self.data_left -= length as u64;
        Ok(length)
    }
}

/// The tar library is stricter than GNU tar. That needs no version to heed a path's prefix, and reads a blank number as 0.
fn as_tar_reads(mut header: Header) -> Header {
    let (magic, version) = header.as_mut_bytes()[257..265].split_at_mut(6);
    if magic == b"ustar\0" {
        version.copy_from_slice(b"00");
    }
    let old = header.as_old_mut();
    for number in [&mut old.uid[..], &mut old.gid, &mut old.mtime] {
        if number.iter().all(|byte| b"\0 ".contains(byte)) {
            number[0] = b'0';
        }
    }
    header
}

/// Takes `bytes` from what is left of [`MAX_HEADER_BYTES`].
pub(super) fn spend(room: &mut u64, bytes: u64) -> io::Result<()> {
    let too_large = || format!("the headers of one entry are larger than {} MiB", MAX_HEADER_BYTES >> 20);
    *room = room.checked_sub(bytes).ok_or_else(|| io::Error::other(too_large()))?;
    Ok(())
}

/// Whether a block has a header's checksum. Some old programs added up signed bytes.
pub(super) fn is_header(block: &[u8]) -> bool {
    let sum = |value: fn(u8) -> i64| {
        block[..148].iter().chain(&[b' '; 8]).chain(&block[156..]).map(|&byte| value(byte)).sum::<i64>()
    };
    let is_right = |stated| sum(i64::from) == stated || sum(|byte| (byte as i8).into()) == stated;
    block.len() == BLOCK_BYTES && Header::from_byte_slice(block).cksum().map(i64::from).is_ok_and(is_right)
}
