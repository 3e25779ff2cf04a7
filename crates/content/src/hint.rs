//! Sending a blob as its difference from an earlier version of its file.
//!
//! The receiver says where in its version the blob probably came from. The sender, if it has that
//! version too, reads the same bytes there. So no signatures or lists of hashes cross the link.

use std::collections::HashMap;
use std::ops::{ControlFlow, Range};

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
        let old = hint.and_then(|hint| self.hinted_bytes(hint, blob.level).ok()).unwrap_or_default();
        let plain = blob.plain()?;
        let in_place = (blob.level == 0).then(|| Delta::in_place(&old, &plain)).flatten();
        Ok(Described { level: blob.level, delta: in_place.unwrap_or_else(|| Delta::between(&old, &plain)) })
    }

    /// The blob that was described in answer to `hint`, checked against `id`.
    pub fn reconstruct(&self, id: BlobId, described: &Described, hint: Option<&Hint>) -> Result<Checked> {
        let Described { level, delta } = described;
        let old = hint.filter(|_| delta.copies()).map(|hint| self.hinted_bytes(hint, *level)).transpose()?;
        let plain = delta.apply(&old.unwrap_or_default());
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
        let margin = size / 8 + 2 * UNIT_BYTES;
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
