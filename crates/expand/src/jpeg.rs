//! JPEG, by Lepton. That is a fifth smaller, but two versions of it have nothing in common, so no base holds it.

use std::io::Cursor;
use std::ops::Range;

use lepton_jpeg::{EnabledFeatures, SingleThreadPool, decode_lepton, encode_lepton};

use crate::limits;

/// A smaller picture gains less than its models take to learn.
const LEAST_BYTES: usize = 4096;

/// Lepton holds two bytes for each sample, and a thread may use about 100 MB.
const MOST_SAMPLES: usize = 50_000_000;

/// Pictures whose scans agree for so long probably have more in common, as with a document's thumbnail.
pub const MARK_BYTES: usize = 1024;

fn features() -> EnabledFeatures {
    EnabledFeatures {
        max_partitions: 1,
        max_processor_threads: 1,
        max_jpeg_width: limits::PICTURE_SIDE,
        max_jpeg_height: limits::PICTURE_SIDE,
        max_jpeg_file_size: limits::TEXT_BYTES as u32,
        ..EnabledFeatures::compat_lepton_vector_write()
    }
}

/// From the first scan to the end of the picture that `data` starts with. Editing its tags does not change that part.
pub fn scans(data: &[u8], work: &mut u64) -> Option<Range<usize>> {
    let (scans, frame) = layout(data, work)?;
    // The work goes by the pixels, and a nearly blank picture has little to gain.
    Some(scans).filter(|scans| scans.len() >= LEAST_BYTES.max(frame.pixels / 128))
}

#[derive(Default)]
struct Frame<'a> {
    pixels: usize,
    /// From the count of colours on.
    colours: &'a [u8],
}

impl Frame<'_> {
    /// A colour may have fewer samples than there are pixels.
    fn samples(&self) -> Option<usize> {
        let (count, colours) = self.colours.split_first()?;
        let shares = colours.as_chunks().0.iter().take((*count).into());
        let shares = shares.map(|[_, factors, _]| usize::from(factors >> 4) * usize::from(factors & 15));
        (self.pixels * shares.clone().sum::<usize>()).checked_div(shares.max()?)
    }
}

fn layout<'a>(data: &'a [u8], work: &mut u64) -> Option<(Range<usize>, Frame<'a>)> {
    let data = &data[..data.len().min(limits::TEXT_BYTES)];
    let number = |at: usize| Some(usize::from(u16::from_be_bytes(*data.get(at..)?.first_chunk()?)));
    let (mut at, mut first_scan, mut frame) = (2, None, Frame::default());
    loop {
        *work += 16;
        let marker = number(at)?;
        match marker {
            0xffd9 => break,
            0xffc0..=0xffc2 => {
                frame = Frame { pixels: number(at + 5)? * number(at + 7)?, colours: &data[at + 9..] }
            }
            0xffc3..=0xfffe => {}
            _ => return None,
        }
        at += 2 + number(at + 2)?;
        if marker == 0xffda {
            first_scan.get_or_insert(at);
            let rest = data.get(at..)?;
            let is_marker = |at: &usize| !matches!(rest.get(at + 1), Some(0 | 0xd0..=0xd7));
            let length = memchr::memchr_iter(0xff, rest).find(is_marker).unwrap_or(rest.len());
            (at, *work) = (at + length, *work + length as u64);
        }
    }
    Some((first_scan?..at + 2, frame))
}

pub fn recode(picture: &[u8]) -> Option<Vec<u8>> {
    layout(picture, &mut 0)?.1.samples().filter(|samples| *samples <= MOST_SAMPLES)?;
    let mut text = Cursor::new(Vec::new());
    encode_lepton(&mut Cursor::new(picture), &mut text, &features(), &SingleThreadPool::default()).ok()?;
    // A screenshot repeats itself, which zstd sees and Lepton does not.
    let plain = zstd::bulk::compress(picture, 3).ok()?.len();
    Some(text.into_inner()).filter(|text| text.len() < plain * 9 / 10)
}

pub fn pack(mut text: &[u8]) -> Option<Vec<u8>> {
    let mut picture = Vec::new();
    decode_lepton(&mut text, &mut picture, &features(), &SingleThreadPool::default()).ok()?;
    Some(picture)
}
