//! Cutting a large file into slices, each of which has a patch of its own.
//!
//! A slice is a whole number of the file's chunks, and needs no other slice. So its patch can be made, sent and
//! applied at any time, or done without. For example, a zip of 1 GB is some 300 slices, each with the 5 MB of the
//! old version that have most of its text.

use std::collections::HashMap;
use std::io;
use std::ops::Range;

use hawser_content::{BlobId, Store};
use hawser_expand::{Entrance, Span};
use hawser_model::Content;
use serde::{Deserialize, Serialize};

use super::craft::Pair;
use super::stream::{Pieces, contained};

/// A smaller file is one slice. More would cost it its lists, and their round trips.
pub const SLICED_FROM_BYTES: u64 = 8 << 20;

const SPANS_PER_SLICE: usize = 4;
const MAX_BASE_SPANS: usize = 10;

/// A slice runs on past its last span, by up to a chunk.
const OVERHANG_BYTES: u64 = 320 << 10;

/// A file of more chunks, some 16 GB, has no patches.
const MAX_CHUNKS: usize = 1 << 18;
const MAX_SAMPLES: usize = 8;

/// The bytes of a file that are expanded together.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Excerpt {
    pub entrance: Entrance,
    pub end: u64,
}

impl Excerpt {
    fn whole(content: Content) -> Self {
        Self { entrance: Entrance::default(), end: content.size }
    }

    pub fn read<'a>(&self, store: &'a Store, content: Content) -> Pieces<'a> {
        Pieces::of(store, content, self.entrance.offset..self.end)
    }
}

#[derive(Clone, Debug)]
pub struct Slice {
    /// The chunks that its patch makes.
    pub range: Range<u64>,
    /// It may begin before those.
    pub new: Excerpt,
    pub old: Option<Excerpt>,
    /// Of the chunks that the base lacks: their size, and a few of them.
    pub unshared_bytes: u64,
    pub samples: Vec<BlobId>,
}

/// The chunks of a file that its base lacks, in order.
pub struct Unshared(Vec<(Range<u64>, BlobId)>);

impl Unshared {
    pub fn of(store: &Store, Pair { content, base }: Pair) -> io::Result<Self> {
        let chunks = store.chunks_beyond(content, base, MAX_CHUNKS).map_err(io::Error::other)?;
        chunks.map(|chunks| Self(chunks.collect())).ok_or_else(|| io::Error::other("it has too many chunks"))
    }

    /// Those that begin in `range`.
    fn within(&self, range: &Range<u64>) -> &[(Range<u64>, BlobId)] {
        let place = |offset| self.0.partition_point(|(chunk, _)| chunk.start < offset);
        &self.0[place(range.start)..place(range.end.max(range.start))]
    }

    pub fn bytes_in(&self, range: &Range<u64>) -> u64 {
        self.within(range).iter().map(|(chunk, _)| chunk.end - chunk.start).sum()
    }

    /// The shortest end of `range` that has so many `bytes`, or else all of it.
    pub fn tail(&self, range: &Range<u64>, mut bytes: u64) -> Range<u64> {
        let first = self.within(range).iter().rfind(|(chunk, _)| {
            bytes = bytes.saturating_sub(chunk.end - chunk.start);
            bytes == 0
        });
        first.map_or(range.start, |(chunk, _)| chunk.start)..range.end
    }

    fn slice(&self, range: Range<u64>, entrance: Entrance, old: Option<Excerpt>) -> Slice {
        let (chunks, unshared_bytes) = (self.within(&range), self.bytes_in(&range));
        let samples = chunks.iter().step_by(chunks.len().div_ceil(MAX_SAMPLES).max(1)).map(|(_, id)| *id);
        let new = Excerpt { entrance, end: range.end };
        Slice { range, new, old, unshared_bytes, samples: samples.collect() }
    }
}

/// The slices that have anything new, in order.
pub fn slices(store: &Store, pair @ Pair { content, base }: Pair) -> io::Result<Vec<Slice>> {
    let unshared = Unshared::of(store, pair)?;
    let survey =
        |it: Content| contained(|| hawser_expand::survey(Excerpt::whole(it).read(store, it), it.size));
    let (new, old) = match base {
        _ if content.size < SLICED_FROM_BYTES => Default::default(),
        None => (survey(content)?, Vec::new()),
        Some(base) => std::thread::scope(|scope| {
            let old = std::thread::Builder::new().spawn_scoped(scope, move || survey(base))?;
            io::Result::Ok((survey(content)?, old.join().expect("a panic is contained")?))
        })?,
    };
    if new.is_empty() {
        return Ok(vec![unshared.slice(0..content.size, Entrance::default(), base.map(Excerpt::whole))]);
    }
    let old = Likenesses::new(old, base.map_or(0, |base| base.size));
    let groups = Vec::from_iter(new.chunks(SPANS_PER_SLICE));
    let slice = |(number, spans): (usize, &&[Span])| {
        let end = groups.get(number + 1).map_or(content.size, |next| next[0].entrance.offset);
        let chunks = unshared.within(&(spans[0].entrance.offset..end));
        let range = chunks.first()?.0.start..chunks.last()?.0.end;
        let first = spans.iter().rposition(|span| span.entrance.offset <= range.start)?;
        Some(unshared.slice(range, spans[first].entrance.clone(), old.most_like(&spans[first..])))
    };
    Ok(groups.iter().enumerate().filter_map(slice).collect())
}

/// Where in the old version each mark is.
struct Likenesses {
    spans: Vec<Span>,
    size: u64,
    /// `None` for a mark that is in several spans.
    places: HashMap<u64, Option<usize>>,
}

impl Likenesses {
    fn new(spans: Vec<Span>, size: u64) -> Self {
        let mut places = HashMap::new();
        for (number, span) in spans.iter().enumerate() {
            for &mark in &span.marks {
                places.entry(mark).or_insert(Some(number)).take_if(|place| *place != number);
            }
        }
        Self { spans, size, places }
    }

    fn most_like(&self, new: &[Span]) -> Option<Excerpt> {
        let known = Vec::from_iter(new.iter().flat_map(|it| &it.marks).filter_map(|it| self.places.get(it)));
        let mut hits = Vec::from_iter(known.iter().filter_map(|place| **place));
        // Text that repeats itself says only that the two versions still run side by side.
        if hits.is_empty() && !known.is_empty() {
            let beside =
                |it: &Span| self.spans.iter().rposition(|old| old.entrance.offset <= it.entrance.offset);
            hits.extend(new.iter().filter_map(beside));
        }
        hits.sort_unstable();
        let near = |from: usize| &hits[from..hits.partition_point(|hit| *hit < hits[from] + MAX_BASE_SPANS)];
        let best = (0..hits.len()).map(near).max_by_key(|hits| hits.len())?;
        let end = self.spans.get(best.last()? + 1).map_or(self.size, |next| next.entrance.offset);
        Some(Excerpt {
            entrance: self.spans[best[0]].entrance.clone(),
            end: self.size.min(end + OVERHANG_BYTES),
        })
    }
}
