//! One stream of any length as its difference from another, in bounded memory.
//!
//! The new stream is cut into segments. Each is compressed against a window of the old stream,
//! and says how far that window has moved on. So 100 MB become four segments, whatever was inserted.

use std::io::{self, Read, Write};
use std::time::Instant;

use serde::{Deserialize, Serialize};
use zstd::stream::{Decoder, Encoder};
use zstd::zstd_safe::CParameter;

/// How much of each stream is in memory. Both ends must use the same.
#[derive(Clone, Copy)]
pub struct Spans {
    segment: usize,
    window: usize,
}

pub const SPANS: Spans = Spans { segment: 32 << 20, window: 64 << 20 };
const WINDOW_LOG: u32 = 27;

/// The end of a segment is sought in the window by so many pieces of this length.
const PROBES: usize = 8;
const PROBE_BYTES: usize = 256;

/// How hard to compress. `journal/patches.md` has what each gains and costs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Level {
    Quickest,
    Usual,
    /// By [`hawser_squeeze`], which takes as long to undo. The others are zstd's.
    Hard,
}

struct Window<R> {
    old: R,
    /// Part of the old stream, and then a segment of the new.
    bytes: Vec<u8>,
    old_bytes: usize,
}

impl<R: Read> Window<R> {
    fn new(old: R, spans: Spans) -> Self {
        // Growing would leave copies behind, and what is never touched takes no memory.
        Self { old, bytes: Vec::with_capacity(spans.window + spans.segment), old_bytes: 0 }
    }

    /// Also drops the segment.
    fn advance(&mut self, skip: usize, spans: Spans) -> io::Result<()> {
        self.bytes.truncate(self.old_bytes);
        self.bytes.drain(..skip.min(self.old_bytes));
        let room = spans.window - self.bytes.len();
        self.old.by_ref().take(room as u64).read_to_end(&mut self.bytes)?;
        self.old_bytes = self.bytes.len();
        Ok(())
    }
}

/// How far to move `window` on, so that what follows `segment` lies in the middle. Little, if all of it is new.
fn skip_after(window: &[u8], segment: &[u8], spans: Spans) -> usize {
    let end_by = |probe: usize| {
        let start = segment.len().checked_sub(PROBE_BYTES + probe * segment.len() / PROBES)?;
        let mut places = memchr::memmem::find_iter(window, &segment[start..][..PROBE_BYTES]);
        let (place, None) = (places.next()?, places.next()) else { return Some(None) };
        Some(Some(place + segment.len() - start))
    };
    let ends = Vec::from_iter((0..PROBES).filter_map(end_by));
    // Pieces that occur many times say only that the streams still run side by side.
    let end = ends.iter().flatten().next().copied();
    let margin = (spans.window - spans.segment) / 2;
    match end {
        Some(end) => end.saturating_sub(margin),
        None if ends.is_empty() => segment.len() / 4,
        None => segment.len(),
    }
}

/// Takes the new stream, and writes the difference.
pub struct Differ<R, W> {
    window: Window<R>,
    level: Level,
    /// Writing fails with `TimedOut` after this.
    pub deadline: Option<Instant>,
    spans: Spans,
    out: W,
}

impl<R: Read, W: Write> Differ<R, W> {
    pub fn new(old: R, level: Level, spans: Spans, out: W) -> io::Result<Self> {
        let mut differ = Self { window: Window::new(old, spans), level, deadline: None, spans, out };
        differ.open_segment(0).map(|()| differ)
    }

    pub fn finish(mut self) -> io::Result<W> {
        self.close_segment()?;
        Ok(self.out)
    }

    fn open_segment(&mut self, skip: usize) -> io::Result<()> {
        self.out.write_all(&(skip as u32).to_le_bytes())?;
        self.window.advance(skip, self.spans)
    }

    fn close_segment(&mut self) -> io::Result<()> {
        let frame = compress(&self.window.bytes, self.window.old_bytes, self.level, self.deadline)?;
        write_field(&mut self.out, &frame)
    }
}

impl<R: Read, W: Write> Write for Differ<R, W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (old, segment) = self.window.bytes.split_at(self.window.old_bytes);
        if segment.len() == self.spans.segment {
            let skip = skip_after(old, segment, self.spans);
            self.close_segment()?;
            self.open_segment(skip)?;
        }
        let count = bytes.len().min(self.window.old_bytes + self.spans.segment - self.window.bytes.len());
        self.window.bytes.extend_from_slice(&bytes[..count]);
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn compress(bytes: &[u8], old_bytes: usize, level: Level, deadline: Option<Instant>) -> io::Result<Vec<u8>> {
    if level == Level::Hard {
        let is_in_time = || deadline.is_none_or(|deadline| Instant::now() <= deadline);
        return hawser_squeeze::squeeze(bytes, old_bytes, is_in_time).ok_or(io::ErrorKind::TimedOut.into());
    }
    let (old, new) = bytes.split_at(old_bytes);
    let mut encoder = Encoder::with_ref_prefix(Vec::new(), if level == Level::Usual { 7 } else { 3 }, old)?;
    let reach = (old.len() + new.len()).next_power_of_two().ilog2();
    encoder.set_parameter(CParameter::WindowLog(reach.clamp(10, WINDOW_LOG)))?;
    encoder.long_distance_matching(true)?;
    encoder.set_pledged_src_size(Some(new.len() as u64))?;
    encoder.write_all(new)?;
    encoder.finish()
}

/// Takes a difference, and gives the new stream.
pub struct Patcher<R, D> {
    window: Window<R>,
    difference: D,
    level: Level,
    /// Where in the window the next read begins.
    at: usize,
    spans: Spans,
}

impl<R: Read, D: io::BufRead> Patcher<R, D> {
    pub fn new(old: R, level: Level, spans: Spans, difference: D) -> Self {
        Self { window: Window::new(old, spans), difference, level, at: 0, spans }
    }

    fn open_segment(&mut self) -> io::Result<()> {
        let most = self.spans.segment;
        self.window.advance(read_number(&mut self.difference)?, self.spans)?;
        self.at = self.window.old_bytes;
        let frame = read_field(&mut self.difference, 2 * most)?;
        let is_sound = if self.level == Level::Hard {
            hawser_squeeze::restore(&frame, &mut self.window.bytes, most).is_some()
        } else {
            let mut decoder = Decoder::with_ref_prefix(frame.as_slice(), &self.window.bytes)?.single_frame();
            decoder.window_log_max(WINDOW_LOG)?;
            let mut segment = Vec::new();
            decoder.take(most as u64 + 1).read_to_end(&mut segment)?;
            self.window.bytes.extend_from_slice(&segment);
            segment.len() <= most
        };
        is_sound.then_some(()).ok_or_else(|| io::Error::other("a segment of a patch is malformed"))
    }
}

impl<R: Read, D: io::BufRead> Read for Patcher<R, D> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.at == self.window.bytes.len() && !self.difference.fill_buf()?.is_empty() {
            self.open_segment()?;
        }
        let count = self.window.bytes.get(self.at..).unwrap_or_default().read(buffer)?;
        self.at += count;
        Ok(count)
    }
}

pub fn write_field(out: &mut impl Write, bytes: &[u8]) -> io::Result<()> {
    out.write_all(&(bytes.len() as u32).to_le_bytes())?;
    out.write_all(bytes)
}

pub fn read_field(from: &mut impl Read, most_bytes: usize) -> io::Result<Vec<u8>> {
    let length = read_number(from)?;
    if length > most_bytes {
        return Err(io::Error::other("a part of a patch is too long"));
    }
    let mut bytes = vec![0; length];
    from.read_exact(&mut bytes).map(|()| bytes)
}

fn read_number(from: &mut impl Read) -> io::Result<usize> {
    let mut bytes = [0; 4];
    from.read_exact(&mut bytes).map(|()| u32::from_le_bytes(bytes) as usize)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::fetch::tests::world::noise;

    const SMALL: Spans = Spans { segment: 32 << 10, window: 64 << 10 };

    fn differ(old: &[u8], new: &[u8]) -> Vec<u8> {
        let mut differ = Differ::new(old, Level::Quickest, SMALL, Vec::new()).unwrap();
        differ.write_all(new).unwrap();
        differ.finish().unwrap()
    }

    fn patch(old: &[u8], difference: &[u8]) -> io::Result<Vec<u8>> {
        let mut new = Vec::new();
        Patcher::new(old, Level::Quickest, SMALL, difference).read_to_end(&mut new).map(|_| new)
    }

    #[test]
    fn the_window_follows_insertions_and_removals_that_add_up_to_far_more_than_it() {
        let old = noise(1, 2 << 20);
        let longer = old.chunks(100_000).flat_map(|part| [part, &noise(part[0].into(), 9000)].concat());
        let shorter = old.chunks(100_000).flat_map(|part| part[9000..].to_vec());
        for (new, most_bytes) in [(Vec::from_iter(longer), 210_000), (Vec::from_iter(shorter), 15_000)] {
            let difference = differ(&old, &new);
            assert!(patch(&old, &difference).unwrap() == new);
            assert!(difference.len() < most_bytes, "{}", difference.len());
        }
    }

    #[test]
    fn compressing_stops_at_its_deadline() {
        let mut differ = Differ::new(io::empty(), Level::Hard, SMALL, Vec::new()).unwrap();
        differ.deadline = Instant::now().checked_sub(std::time::Duration::from_millis(1));
        differ.write_all(b"hull").unwrap();
        assert_eq!(differ.finish().unwrap_err().kind(), io::ErrorKind::TimedOut);
    }

    #[test]
    fn a_damaged_difference_neither_panics_nor_swells() {
        let (old, mut random) = (noise(1, 100_000), rand::rngs::StdRng::seed_from_u64(1));
        let sound = differ(&old, &[&old[500..], &[7; 20_000]].concat());
        for _ in 0..3000 {
            let mut difference = sound[..random.random_range(sound.len() / 2..=sound.len())].to_vec();
            let at = random.random_range(0..difference.len());
            difference[at] = random.random();
            assert!(patch(&old, &difference).map_or(0, |new| new.len()) <= 4 * SMALL.segment);
        }
    }
}
