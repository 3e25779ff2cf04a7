//! Sending a blob as its difference from an earlier version of its file.
//!
//! The receiver says where in its version the blob probably came from. The sender, if it has that
//! version too, reads the same bytes there. So no signatures or lists of hashes cross the link.

use std::collections::HashMap;
use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use hawser_model::Content;
use serde::{Deserialize, Serialize};

use crate::blob::Node;
use crate::delta::Delta;
use crate::list::{Child, List};
use crate::read::Step;
use crate::{Blob, BlobId, Checked, Error, Pin, Result, Store};

const MAX_RANGES: usize = 3;
const MAX_RANGE_BYTES: u64 = 1 << 20;
const MAX_LISTS_IN_RANGE: usize = 8;

/// A base this small is offered whole.
const WHOLE_BASE_BYTES: u64 = 256 << 10;

/// Ranges are counted in these, which is as precise as they need be and makes them short to send.
const UNIT_BYTES: u64 = 4 << 10;

/// How far a range reaches to each side of where a blob of this size is expected.
fn margin_bytes(size: u64) -> u64 {
    size / 8 + 2 * UNIT_BYTES
}

/// The most subtrees of a base whose offsets are kept in memory: those of its first 64 GB or so.
const MAX_MAPPED: usize = 1 << 20;

/// The parts of a file, held by the receiver, that a blob probably resembles.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hint {
    base: Content,
    /// Each a start and a length, in units. With none, the start of the base is meant.
    ranges: Vec<(u64, u64)>,
}

/// A blob without its name, in a form that compresses well beside others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Described {
    level: u8,
    /// What it adds to the hinted bytes.
    pub delta: Delta,
}

impl Hint {
    /// The name of the version that it points into.
    pub fn base_id(&mut self) -> &mut [u8; 32] {
        &mut self.base.id.0
    }

    /// Whether it is no larger than an honest one.
    pub fn is_bounded(&self) -> bool {
        self.ranges.len() <= MAX_RANGES
    }

    fn ranges(&self) -> Vec<Range<u64>> {
        let offset = |units: u64| units.saturating_mul(UNIT_BYTES).min(self.base.size);
        let whole = [(0, WHOLE_BASE_BYTES / UNIT_BYTES)];
        let ranges = if self.ranges.is_empty() { &whole } else { self.ranges.as_slice() };
        ranges.iter().map(|&(start, length)| offset(start)..offset(start.saturating_add(length))).collect()
    }

    /// The ranges that a chunk's delta copies from, as if they were joined.
    fn chunk_ranges(&self) -> Vec<Range<u64>> {
        let clip =
            |range: Range<u64>| range.start..range.end.min(range.start.saturating_add(MAX_RANGE_BYTES));
        self.ranges().into_iter().map(clip).collect()
    }

    /// If a chunk of `size` bytes is expected in one place only: that range, and the part without its margins.
    fn only_place(&self, size: u64) -> Option<(Range<u64>, Range<u64>)> {
        let (&[(start, length)], range) = (self.ranges.as_slice(), self.chunk_ranges().pop()?) else {
            return None;
        };
        let (margin, end) =
            (margin_bytes(size) + UNIT_BYTES, start.checked_add(length)?.checked_mul(UNIT_BYTES)?);
        let start = if start == 0 { 0 } else { range.start.checked_add(margin)? };
        let middle = start..end.checked_sub(margin)?.min(range.end);
        (!middle.is_empty()).then_some((range, middle))
    }
}

/// Reads the chunks of a base only as they are needed, and each once. They are not hashed, since the blob that
/// is made of them will be, nor cached, since a long file would push out what people are reading.
struct BaseReader<'a> {
    store: &'a Store,
    base: Content,
    /// By their offsets.
    chunks: Vec<(u64, Bytes)>,
}

impl BaseReader<'_> {
    /// The chunk that has the byte at `offset`, which is inside the file, and where it begins.
    fn chunk(&mut self, offset: u64) -> Result<(u64, Bytes)> {
        let has_it = |(start, bytes): &&(u64, Bytes)| (*start..start + bytes.len() as u64).contains(&offset);
        if let Some(chunk) = self.chunks.iter().rfind(has_it) {
            return Ok(chunk.clone());
        }
        let leaf = self.store.leaf(self.base, offset)?;
        let chunk = (leaf.offset, self.store.chunk_unhashed(leaf.child)?);
        self.chunks.push(chunk.clone());
        Ok(chunk)
    }

    fn append(&mut self, Range { mut start, end }: Range<u64>, to: &mut Vec<u8>) -> Result<()> {
        while start < end {
            let (offset, chunk) = self.chunk(start)?;
            let part = &chunk[(start - offset) as usize..chunk.len().min((end - offset) as usize)];
            to.extend_from_slice(part);
            start += part.len() as u64;
        }
        Ok(())
    }

    /// Appends a part of the joined `ranges`.
    fn append_part(&mut self, ranges: &[Range<u64>], part: Range<usize>, to: &mut Vec<u8>) -> Result<bool> {
        let (mut start, mut end) = (part.start as u64, part.end as u64);
        for range in ranges {
            let length = range.end - range.start;
            self.append(range.start + start.min(length)..range.start + end.min(length), to)?;
            (start, end) = (start.saturating_sub(length), end.saturating_sub(length));
        }
        Ok(end == 0)
    }
}

impl Store {
    /// Describes `blob` by way of what `hint` names, or in full if this node does not have that.
    pub fn describe(&self, blob: &Blob, hint: Option<&Hint>) -> Result<Described> {
        let old = hint.and_then(|hint| self.hinted_bytes(hint, blob.level).ok()).unwrap_or_default();
        Ok(Described { level: blob.level, delta: Delta::between(&old, &blob.plain()?) })
    }

    /// Like [`Self::describe`], in a tenth of the time if bytes were only overwritten or all are new.
    /// It may miss a few kilobytes that the two have in common.
    pub fn describe_in_haste(&self, blob: &Blob, hint: Option<&Hint>) -> Result<Described> {
        let plain = blob.plain()?;
        let old = || hint.and_then(|hint| self.hinted_bytes(hint, blob.level).ok()).unwrap_or_default();
        let delta = match hint
            .filter(|_| blob.level == 0)
            .and_then(|hint| self.likeliest_bytes(hint, plain.len() as u64))
        {
            _ if blob.level > 0 => Delta::between(&old(), &plain),
            Some((skipped, likeliest)) => {
                Delta::in_place(skipped, &likeliest, &plain).unwrap_or_else(|| Delta::between(&old(), &plain))
            }
            None => {
                let old = old();
                Delta::in_place(0, &old, &plain).unwrap_or_else(|| Delta::between(&old, &plain))
            }
        };
        Ok(Described { level: blob.level, delta })
    }

    /// Those of the hinted bytes that are in the chunks at the hint's only place, and how many come before them.
    fn likeliest_bytes(&self, hint: &Hint, size: u64) -> Option<(usize, Vec<u8>)> {
        let (range, middle) = hint.only_place(size)?;
        let mut reader = BaseReader { store: self, base: hint.base, chunks: Vec::new() };
        let ((start, _), (last, chunk)) =
            (reader.chunk(middle.start).ok()?, reader.chunk(middle.end - 1).ok()?);
        let (start, end) = (start.max(range.start), range.end.min(last + chunk.len() as u64));
        let mut bytes = Vec::with_capacity((end - start) as usize);
        reader.append(start..end, &mut bytes).ok()?;
        Some(((start - range.start) as usize, bytes))
    }

    /// The blob that was described in answer to `hint`, checked against `id`.
    pub fn reconstruct(&self, id: BlobId, described: &Described, hint: Option<&Hint>) -> Result<Checked> {
        let Described { level, delta } = described;
        let plain = match hint.filter(|_| delta.copies()) {
            None => delta.apply(&[]),
            Some(hint) if *level > 0 => delta.apply(&self.hinted_bytes(hint, *level)?),
            Some(hint) => {
                let mut reader = BaseReader { store: self, base: hint.base, chunks: Vec::new() };
                let (ranges, mut read) = (hint.chunk_ranges(), Ok(true));
                let plain = delta.apply_with(|part, bytes| {
                    read = reader.append_part(&ranges, part, bytes);
                    matches!(read, Ok(true)).then_some(())
                });
                read.map(|_| plain)?
            }
        };
        let plain = plain.ok_or(Error::Invalid { blob: id, reason: "its delta is malformed" })?;
        Checked::seal(id, *level, plain.into())
    }

    /// For a chunk, the base's bytes in the ranges; for a list, the base's lists over them.
    fn hinted_bytes(&self, hint: &Hint, level: u8) -> Result<Vec<u8>> {
        let mut old = Vec::new();
        for Range { mut start, end } in hint.ranges() {
            if level == 0 {
                let bytes = self.read(hint.base, start, (end - start).min(MAX_RANGE_BYTES) as usize)?;
                if old.is_empty() {
                    old = bytes
                } else {
                    old.extend(bytes)
                }
                continue;
            }
            for _ in 0..MAX_LISTS_IN_RANGE {
                if start >= end {
                    break;
                }
                let path = self.path(hint.base, start)?;
                let at = path.into_iter().find(|at| at.level <= level).expect("a path ends at level 0");
                // Its own entry too, for when the file has grown a level.
                old.extend(List::encode(&[at.child]));
                if at.level > 0
                    && let Node::List(list) = self.node(at.child)?
                {
                    old.extend(List::encode(list.children()));
                }
                start = at.end();
            }
        }
        Ok(old)
    }
}

/// What is known of where a subtree of the new version lies in the base.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Bearing {
    /// Its offset in the new version.
    pub offset: u64,
    /// The nearest places before and after it at which the two versions are known to meet.
    pub before: Anchor,
    pub after: Anchor,
}

/// An offset in the new version, and the offset in the base that it corresponds to.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Anchor {
    pub new: u64,
    pub old: u64,
}

impl Anchor {
    /// Where `offset` would be in the base, if nothing was added or removed between it and this.
    fn project(self, offset: u64) -> u64 {
        self.old.saturating_add(offset).saturating_sub(self.new)
    }
}

/// The version that a receiver holds.
pub(crate) struct Base {
    content: Content,
    /// Where each subtree is, by a prefix of its name. Made only once something turns out to have moved.
    offsets: Option<HashMap<u64, u64>>,
    _pin: Pin,
}

impl Base {
    pub fn new(store: &Store, content: Content) -> Self {
        Self { content, offsets: None, _pin: store.pin(content) }
    }

    /// The bearing of a whole file of `size` bytes: the two versions meet at both ends.
    pub fn bearing_of_root(&self, size: u64) -> Bearing {
        Bearing { offset: 0, before: Anchor::default(), after: Anchor { new: size, old: self.content.size } }
    }

    /// The bearings of the children of `list`. Those that are `present` may serve as anchors.
    pub fn bearings(&mut self, store: &Store, list: &List, own: Bearing, present: &[bool]) -> Vec<Bearing> {
        let (mut bearings, mut before) = (Vec::<Bearing>::new(), own.before);
        let mut unanchored = 0;
        for ((offset, child), &present) in list.placed(own.offset).zip(present) {
            bearings.push(Bearing { offset, before, after: own.after });
            if present && let Some(old) = self.find(store, child, before.project(offset)) {
                for bearing in &mut bearings[unanchored..] {
                    bearing.after = Anchor { new: offset, old };
                }
                unanchored = bearings.len();
                before = Anchor { new: offset + child.size, old: old + child.size };
            }
        }
        bearings
    }

    fn find(&mut self, store: &Store, child: Child, expected: u64) -> Option<u64> {
        if expected < self.content.size && self.offsets.is_none() {
            let path = store.path(self.content, expected).ok()?;
            if path.iter().any(|at| at.child == child && at.offset == expected) {
                return Some(expected);
            }
        }
        let offsets = self.offsets.get_or_insert_with(|| {
            let mut offsets = HashMap::new();
            // An incomplete map only makes for worse hints.
            let _ = store.walk(self.content, &mut |at| match at {
                _ if offsets.len() >= MAX_MAPPED => ControlFlow::Break(()),
                _ if at.is_hole() || offsets.insert(at.child.id.prefix(), at.offset).is_some() => {
                    ControlFlow::Continue(Step::Over)
                }
                _ => ControlFlow::Continue(Step::Into),
            });
            offsets
        });
        offsets.get(&child.id.prefix()).copied()
    }

    /// Looks in step with the anchor before, in step with the one after, and in proportion between.
    pub fn hint(&self, Bearing { offset, before, after }: Bearing, size: u64) -> Hint {
        let mut hint = Hint { base: self.content, ranges: Vec::new() };
        if self.content.size <= WHOLE_BASE_BYTES {
            return hint;
        }
        let (early, late) = (before.project(offset), after.project(offset));
        let share =
            offset.saturating_sub(before.new) as f64 / after.new.saturating_sub(before.new).max(1) as f64;
        let mut starts = [early, late, (early as f64 + (late as f64 - early as f64) * share) as u64];
        starts.sort();
        let margin = margin_bytes(size);
        for start in starts {
            let end = start.saturating_add(size).saturating_add(margin).div_ceil(UNIT_BYTES);
            let start = start.saturating_sub(margin) / UNIT_BYTES;
            match hint.ranges.last_mut() {
                Some((first, length)) if start <= *first + *length => *length = end - *first,
                _ => hint.ranges.push((start, end - start)),
            }
        }
        hint
    }
}
