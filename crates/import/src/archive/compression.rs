//! Tells what a stream is by its first bytes, and unpacks it if it is compressed.

use std::io::{self, BufRead, BufReader, Cursor, Read};

use bzip2::bufread::BzDecoder;
use flate2::bufread::GzDecoder;
use liblzma::bufread::XzDecoder;
use liblzma::stream::Stream;

use super::blocks::{BLOCK_BYTES, is_header};

/// What an xz or zstd stream may ask for, as a power of two. `xz -9` needs 65 MiB, and `zstd --long` 128.
const MEMORY_LOG: u32 = 28;

/// What people may give in place of a tar archive.
const OTHER_FORMATS: [(&[u8], &str); 8] = [
    (b"PK\x03\x04", "a zip archive"),
    (b"7z\xbc\xaf", "a 7-Zip archive"),
    (b"Rar!", "a RAR archive"),
    (b"0707", "a cpio archive"),
    (b"\x04\x22\x4d\x18", "compressed with lz4"),
    (b"LZIP", "compressed with lzip"),
    (b"\x89LZO", "compressed with lzop"),
    (b"\x1f\x9d", "compressed with compress"),
];

pub(super) fn unpacked<'a>(mut stream: impl Read + 'a) -> io::Result<Box<dyn Read + 'a>> {
    let mut start = Vec::new();
    stream.by_ref().take(BLOCK_BYTES as u64).read_to_end(&mut start)?;
    let whole = BufReader::with_capacity(1 << 20, Cursor::new(start.clone()).chain(stream));
    let format = match start[..] {
        // It begins with a file's name, which may be anything.
        _ if is_header(&start) => return Ok(Box::new(whole)),
        [0x1f, 0x8b, ..] => Format::Gzip,
        [b'B', b'Z', b'h', ..] => Format::Bzip2,
        [0xfd, b'7', b'z', b'X', b'Z', 0, ..] => Format::Xz,
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Format::Zstd,
        _ => {
            return match OTHER_FORMATS.iter().find(|(magic, _)| start.starts_with(magic)) {
                Some((_, what)) => Err(io::Error::other(format!("it is {what}; unpack it first"))),
                None => Ok(Box::new(whole)),
            };
        }
    };
    Ok(Box::new(Members { format, current: Some(format.open(whole)?) }))
}

#[derive(Clone, Copy, Debug)]
enum Format {
    Gzip,
    Bzip2,
    Xz,
    Zstd,
}

enum Member<R> {
    Gzip(Box<GzDecoder<R>>),
    Bzip2(BzDecoder<R>),
    Xz(XzDecoder<R>),
    Zstd(zstd::Decoder<'static, R>),
}

impl Format {
    fn open<R: BufRead>(self, input: R) -> io::Result<Member<R>> {
        Ok(match self {
            Self::Gzip => Member::Gzip(GzDecoder::new(input).into()),
            Self::Bzip2 => Member::Bzip2(BzDecoder::new(input)),
            Self::Xz => {
                Member::Xz(XzDecoder::new_stream(input, Stream::new_stream_decoder(1 << MEMORY_LOG, 0)?))
            }
            Self::Zstd => {
                let mut decoder = zstd::Decoder::with_buffer(input)?.single_frame();
                decoder.window_log_max(MEMORY_LOG)?;
                Member::Zstd(decoder)
            }
        })
    }
}

/// Compressed streams in a row, as parallel compressors write them. The libraries' own readers for that
/// stumble over the zeros that bsdtar adds when it writes to a pipe.
struct Members<R> {
    format: Format,
    current: Option<Member<R>>,
}

impl<R: BufRead> Read for Members<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(member) = self.current.as_mut().filter(|_| !buffer.is_empty()) {
            let read = match member {
                Member::Gzip(it) => it.read(buffer),
                Member::Bzip2(it) => it.read(buffer),
                Member::Xz(it) => it.read(buffer),
                Member::Zstd(it) => it.read(buffer),
            };
            match read {
                Ok(0) => self.advance()?,
                Ok(read) => return Ok(read),
                Err(error) => {
                    return Err(io::Error::other(format!(
                        "{}: {error}; if the archive is damaged, so may be files that came from it, \
                         and importing a sound copy names them",
                        format!("{:?}", self.format).to_lowercase()
                    )));
                }
            }
        }
        Ok(0)
    }
}

impl<R: BufRead> Members<R> {
    fn advance(&mut self) -> io::Result<()> {
        let mut input = match self.current.take() {
            Some(Member::Gzip(it)) => it.into_inner(),
            Some(Member::Bzip2(it)) => it.into_inner(),
            Some(Member::Xz(it)) => it.into_inner(),
            Some(Member::Zstd(it)) => it.finish(),
            None => return Ok(()),
        };
        loop {
            let ahead = input.fill_buf()?;
            match ahead.iter().take_while(|&&byte| byte == 0).count() {
                _ if ahead.is_empty() => return Ok(()),
                0 => break,
                zeros => input.consume(zeros),
            }
        }
        self.current = Some(self.format.open(input)?);
        Ok(())
    }
}
