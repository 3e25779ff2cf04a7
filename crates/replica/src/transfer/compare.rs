//! Finding where two committed states differ, at a cost on the wire that grows with the difference.
//!
//! The asker sends digests of ranges of its state. It splits those that differ, until a range has so
//! little of its own that the other side may as well send all that it has there.

use std::collections::BTreeMap;

use hawser_model::codec;
use hawser_tree::storage::Rows;
use serde::{Deserialize, Serialize};

use super::stamps;
use super::state::{self, Difference, Piece, Spot};
use crate::ExchangeError;

/// The most ranges in one question.
const MAX_RANGES: usize = 512;

/// An answer ends with the piece that takes it past this. With its question, that is all that one round trip carries.
const ANSWER_BYTES: usize = 256 << 10;

/// A file with many forks can be longer than any message or command. A piece that is longer than this travels in slices.
pub(super) const SLICE_BYTES: usize = 1 << 20;

/// The most that a peer can have this site hold in slices. It is some two thousand forks, each with all the attributes that fit.
const MAX_SLICED_BYTES: usize = 256 << 20;

/// A range that differs is split in this many. Each level reads it again, so a long one is split finer.
const PARTS: (u64, u64) = (8, 256);
const LONG_PART: u64 = 1024;

/// From one spot up to another, or to the end.
pub(super) type Span = (Spot, Option<Spot>);

pub(super) const EVERYTHING: &[Span] = &[(Spot::FIRST, None)];

/// Which sequence is compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Layer {
    Stamps,
    Objects,
}

/// Part of the asker's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Range {
    layer: Layer,
    span: Span,
    count: u64,
    digest: [u8; 16],
    /// How much the asker has been sent of the other side's first piece there.
    sliced_bytes: u64,
}

/// What the other side has in one range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// The same.
    Same,
    /// Something else.
    Differs,
    /// These, and perhaps more from the given spot on.
    Has(Vec<(Spot, Piece)>, Option<Spot>),
    /// The next slice of a [`Self::Has`] with one piece, encoded, and whether that ends it.
    Slice(Vec<u8>, bool),
}

/// The asker's side. Its rows must be the same in every call.
#[derive(Clone)]
pub(super) struct Comparison {
    /// The ranges still in doubt, the first last. Going deep first bounds how many there are.
    open: Vec<Range>,
    staged: bool,
    /// What has come of a long piece, by the start of its range.
    sliced: BTreeMap<Spot, Vec<u8>>,
}

impl Range {
    fn of(layer: Layer, span: Span, pieces: impl Iterator<Item = (Spot, Piece)>) -> Self {
        let (mut hasher, mut count) = (blake3::Hasher::new(), 0);
        for piece in pieces {
            hasher.update(&codec::encode(&piece));
            count += 1;
        }
        Self {
            layer,
            span,
            count,
            digest: *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"),
            sliced_bytes: 0,
        }
    }
}

fn within(
    rows: &dyn Rows,
    layer: Layer,
    (from, to): Span,
    staged: bool,
) -> impl Iterator<Item = (Spot, Piece)> {
    let pieces: Box<dyn Iterator<Item = _>> = match layer {
        Layer::Stamps => Box::new(stamps::scan(rows, from)),
        Layer::Objects => Box::new(state::scan(rows, from, staged)),
    };
    pieces.take_while(move |(spot, _)| to.is_none_or(|to| *spot < to))
}

/// The verdicts on the first few of `ranges`.
pub(super) fn judge(rows: &dyn Rows, ranges: &[Range]) -> Vec<Verdict> {
    let (mut verdicts, mut bytes) = (Vec::new(), 0);
    for range in ranges.iter().take(MAX_RANGES) {
        let mut ours = within(rows, range.layer, range.span, false);
        let one_more = usize::try_from(range.count).unwrap_or(usize::MAX).saturating_add(1);
        verdicts.push(if Range::of(range.layer, range.span, ours.by_ref().take(one_more)) == *range {
            Verdict::Same
        } else if range.count > 1 {
            Verdict::Differs
        } else {
            let (mut ours, mut pieces) =
                (within(rows, range.layer, range.span, false).peekable(), Vec::new());
            let mut longest = 0;
            while let Some(piece) = ours.peek().filter(|_| bytes < ANSWER_BYTES) {
                let length = codec::encode(piece).len();
                if length > SLICE_BYTES && !pieces.is_empty() {
                    break;
                }
                (bytes, longest) = (bytes + length, longest.max(length));
                pieces.extend(ours.next());
            }
            let verdict = Verdict::Has(pieces, ours.next().map(|(spot, _)| spot));
            if longest > SLICE_BYTES { slice(&verdict, range.sliced_bytes) } else { verdict }
        });
        if bytes >= ANSWER_BYTES {
            break;
        }
    }
    verdicts
}

fn slice(verdict: &Verdict, from: u64) -> Verdict {
    let whole = codec::encode(verdict);
    let rest = &whole[from.min(whole.len() as u64) as usize..];
    Verdict::Slice(rest[..rest.len().min(SLICE_BYTES)].to_vec(), rest.len() <= SLICE_BYTES)
}

impl Comparison {
    /// If `staged`, differences that an earlier comparison has left here count as made.
    pub fn new(rows: &dyn Rows, layer: Layer, spans: &[Span], staged: bool) -> Self {
        let range = |span: &Span| Range::of(layer, *span, within(rows, layer, *span, staged));
        Self { open: spans.iter().rev().map(range).collect(), staged, sliced: BTreeMap::new() }
    }

    /// What to ask next. It is empty once all differences have been found.
    pub fn question(&self) -> Vec<Range> {
        self.open.iter().rev().take(MAX_RANGES).copied().collect()
    }

    /// Takes the answer to the last question, and returns the differences that it shows.
    pub fn hear(
        &mut self,
        rows: &dyn Rows,
        verdicts: Vec<Verdict>,
    ) -> Result<Vec<Difference>, ExchangeError> {
        if !(1..=self.open.len().min(MAX_RANGES)).contains(&verdicts.len()) {
            return Err(ExchangeError::Protocol);
        }
        let (mut next, mut differences) = (Vec::new(), Vec::new());
        for verdict in verdicts {
            let range @ Range { layer, span: (from, to), .. } = self.open.pop().expect("counted above");
            let mut sliced = self.sliced.remove(&from).unwrap_or_default();
            let verdict = match verdict {
                Verdict::Slice(bytes, is_last) => {
                    let held = self.sliced.values().map(Vec::len).sum::<usize>() + sliced.len();
                    let is_sound = !bytes.is_empty() && held + bytes.len() <= MAX_SLICED_BYTES;
                    is_sound.then_some(()).ok_or(ExchangeError::Protocol)?;
                    sliced.extend(bytes);
                    if !is_last {
                        next.push(Range { sliced_bytes: sliced.len() as u64, ..range });
                        self.sliced.insert(from, sliced);
                        continue;
                    }
                    codec::decode(&sliced).map_err(|_| ExchangeError::Protocol)?
                }
                whole => whole,
            };
            match verdict {
                Verdict::Same => {}
                Verdict::Differs if range.count > 1 => next.extend(self.split(rows, range)),
                Verdict::Has(theirs, rest) if range.count <= 1 => {
                    let spots = || theirs.iter().map(|(spot, _)| *spot).chain(rest);
                    let is_sound = spots().is_sorted_by(|a, b| a < b)
                        && spots().all(|spot| from <= spot && to.is_none_or(|to| spot < to))
                        && theirs.iter().all(|(spot, piece)| {
                            piece.fits(*spot) && matches!(piece, Piece::Stamp(_)) == (layer == Layer::Stamps)
                        })
                        && (rest.is_none() || !theirs.is_empty());
                    is_sound.then_some(()).ok_or(ExchangeError::Protocol)?;
                    let mut ours: BTreeMap<_, _> =
                        within(rows, layer, (from, rest.or(to)), self.staged).collect();
                    let new =
                        theirs.into_iter().filter(|(spot, piece)| ours.remove(spot).as_ref() != Some(piece));
                    differences.extend(new.map(|(spot, piece)| (spot, Some(piece))));
                    differences.extend(ours.into_keys().map(|spot| (spot, None)));
                    next.extend(rest.map(|rest| {
                        Range::of(layer, (rest, to), within(rows, layer, (rest, to), self.staged))
                    }));
                }
                Verdict::Differs | Verdict::Has(..) | Verdict::Slice(..) => {
                    return Err(ExchangeError::Protocol);
                }
            }
        }
        self.open.extend(next.into_iter().rev());
        Ok(differences)
    }

    fn split(&self, rows: &dyn Rows, Range { layer, span: (mut from, to), count, .. }: Range) -> Vec<Range> {
        let size = count.div_ceil((count / LONG_PART).clamp(PARTS.0, PARTS.1));
        let (mut pieces, mut parts) = (within(rows, layer, (from, to), self.staged).peekable(), Vec::new());
        loop {
            let part = Range::of(layer, (from, to), pieces.by_ref().take(size as usize));
            let end = pieces.peek().map(|(spot, _)| *spot);
            parts.push(Range { span: (from, end.or(to)), ..part });
            let Some(end) = end else { return parts };
            from = end;
        }
    }
}
