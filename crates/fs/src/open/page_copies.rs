//! Tells which bytes of a page a mapping has changed.
//!
//! The kernel writes back whole pages, and another node may have saved other bytes of them meanwhile. So the node
//! keeps a *twin* of each page that it gives the kernel for a mapping, and stages only what differs from that.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::recent::Recent;

const PAGE_BYTES: usize = 4096;

/// For the whole node, and there may be twice as many. A page that has no twin counts as changed throughout.
const REMEMBERED: usize = 16_384;

/// Where a page has more changes than this, bytes between them have kept their values only by chance.
const FEW_CHANGES: usize = 8;
const CHANCE_BYTES: usize = 8;

/// Names the twins of one open file. It takes a new name to be rid of them all.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct TwinsOf(u64);

impl TwinsOf {
    pub fn new() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self(NEXT.fetch_add(1, Ordering::Relaxed))
    }
}

struct Twin {
    bytes: Vec<u8>,
    /// How much of the page was last written back. The kernel stops at what it takes for the file's end, and may then
    /// put zeros in the rest of its page, although that has bytes which were appended since it last asked for the size.
    written_bytes: usize,
}

/// By the page's offset.
pub(crate) struct Twins(Recent<(TwinsOf, u64), Twin>);

impl Twins {
    pub fn new() -> Self {
        Self(Recent::new(REMEMBERED))
    }

    /// The kernel has been given `bytes` for whole pages. It fills the last with zeros.
    pub fn keep(&mut self, file: TwinsOf, offset: u64, bytes: &[u8]) {
        for (page, at) in bytes.chunks(PAGE_BYTES).zip((offset..).step_by(PAGE_BYTES)) {
            let mut twin = page.to_vec();
            twin.resize(PAGE_BYTES, 0);
            self.0.insert((file, at), Twin { bytes: twin, written_bytes: PAGE_BYTES });
        }
    }

    pub fn forget(&mut self, file: TwinsOf, range: &Range<u64>) {
        let first = range.start - range.start % PAGE_BYTES as u64;
        (first..range.end).step_by(PAGE_BYTES).for_each(|at| _ = self.0.remove(&(file, at)));
    }

    /// The parts of `bytes`, which are being written back, that have changed, and each byte as it was, if that is known.
    /// Their twins then have those changes too.
    pub fn changes(
        &mut self,
        file: TwinsOf,
        offset: u64,
        bytes: &[u8],
    ) -> (Vec<Range<usize>>, Vec<Option<u8>>) {
        let (mut all, mut was) = (Vec::new(), vec![None; bytes.len()]);
        for (page, start) in bytes.chunks(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES)) {
            let key = (file, offset + start as u64);
            let Some(Twin { bytes: mut twin, written_bytes }) = self.0.remove(&key) else {
                add(&mut all, start..start + page.len(), 0);
                continue;
            };
            (written_bytes..page.len()).filter(|&at| page[at] == 0).for_each(|at| twin[at] = 0);
            for change in differences(page, &twin) {
                add(&mut all, start + change.start..start + change.end, 0);
            }
            was[start..].iter_mut().zip(&twin).for_each(|(was, byte)| *was = Some(*byte));
            twin[..page.len()].copy_from_slice(page);
            self.0.insert(key, Twin { bytes: twin, written_bytes: page.len() });
        }
        (all, was)
    }
}

fn differences(page: &[u8], twin: &[u8]) -> Vec<Range<usize>> {
    let mut exact = Vec::new();
    (0..page.len()).filter(|&at| page[at] != twin[at]).for_each(|at| add(&mut exact, at..at + 1, 0));
    if exact.len() <= FEW_CHANGES {
        return exact;
    }
    let (mut joined, ends) = (Vec::new(), [0, page.len()].map(|at| at..at));
    let [start, end] = ends;
    [start]
        .into_iter()
        .chain(exact)
        .chain([end])
        .for_each(|change| add(&mut joined, change, CHANCE_BYTES - 1));
    joined.retain(|change| !change.is_empty());
    joined
}

/// Joins `next` to the last of `ranges` if no more than `gap` bytes are between them.
fn add(ranges: &mut Vec<Range<usize>>, next: Range<usize>, gap: usize) {
    match ranges.last_mut().filter(|last| next.start <= last.end + gap) {
        Some(last) => last.end = next.end,
        None => ranges.push(next),
    }
}
