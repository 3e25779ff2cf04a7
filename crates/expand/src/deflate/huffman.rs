//! Deflate's prefix codes (RFC 1951), and the ones that most writers choose for given counts.

use serde::{Deserialize, Serialize};

use super::bits::{Reader, Writer};

/// The order in which a header gives the lengths of its own code.
const ORDER: [usize; 19] = [16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15];

/// For the symbols 16, 17 and 18 of a header: the shortest run, and how many bits add to it.
const RUNS: [(usize, u8); 3] = [(3, 2), (3, 3), (11, 7)];

/// The bits and the length of each symbol's word.
pub struct Code(Vec<(u16, u8)>);

impl Code {
    /// Lengths must be under 16.
    pub fn new(lengths: &[u8]) -> Self {
        let mut next = [0u32; 17];
        lengths.iter().filter(|length| **length > 0).for_each(|length| next[usize::from(*length) + 1] += 1);
        (2..17).for_each(|length| next[length] = (next[length] + next[length - 1]) << 1);
        let word = |length: &u8| {
            next[usize::from(*length)] += 1;
            let bits = (next[usize::from(*length)] - 1).reverse_bits().unbounded_shr(32 - u32::from(*length));
            (bits as u16, *length)
        };
        Self(lengths.iter().map(word).collect())
    }

    #[inline]
    pub fn put(&self, symbol: usize, out: &mut Writer) -> Option<()> {
        self.0.get(symbol).map(|(bits, length)| out.put((*bits).into(), *length))
    }

    pub fn table(&self) -> Table {
        let mut table = vec![0; 1 << self.0.iter().map(|(_, length)| *length).max().unwrap_or(0)];
        for (symbol, (bits, length)) in self.0.iter().enumerate().filter(|(_, word)| word.1 > 0) {
            let entry = (symbol as u16) << 4 | u16::from(*length);
            table[usize::from(*bits)..].iter_mut().step_by(1 << length).for_each(|slot| *slot = entry);
        }
        Table(table)
    }
}

/// The symbol and its length, by the bits that come next.
pub struct Table(Vec<u16>);

impl Table {
    #[inline]
    pub fn take(&self, bits: &mut Reader) -> Option<usize> {
        let entry = usize::from(self.0[bits.peek() as usize & (self.0.len() - 1)]);
        bits.at += entry & 15;
        (entry != 0).then_some(entry >> 4)
    }
}

/// Huffman's lengths. Ties fall as in a binary heap that prefers shallow trees, which is what zlib's heirs have.
fn lengths(counts: &[u32], limit: usize) -> Vec<u8> {
    let mut counts = counts.to_vec();
    while counts.iter().filter(|count| **count > 0).count() < 2 {
        let spare =
            counts.iter().rposition(|count| *count > 0).map_or(0, |last| if last < 2 { last + 1 } else { 0 });
        counts[spare] = 1;
    }
    counts.truncate(counts.iter().rposition(|count| *count > 0).map_or(0, |last| last + 1));
    // Weight and height, then the node. Leaves come first among the nodes.
    let mut heap: Vec<_> =
        (0..counts.len()).filter(|at| counts[*at] > 0).map(|at| ((counts[at], 0u8), at)).collect();
    let sink = |heap: &mut Vec<((u32, u8), usize)>, mut at: usize| {
        while let Some(left) = heap.get(2 * at + 1) {
            let child = 2 * at + 1 + usize::from(heap.get(2 * at + 2).is_some_and(|right| right.0 <= left.0));
            if heap[at].0 <= heap[child].0 {
                break;
            }
            heap.swap(at, child);
            at = child;
        }
    };
    (0..heap.len() / 2).rev().for_each(|at| sink(&mut heap, at));
    let mut joined = Vec::new();
    while heap.len() > 1 {
        let first = heap.swap_remove(0);
        sink(&mut heap, 0);
        let second = heap[0];
        heap[0] = ((first.0.0 + second.0.0, first.0.1.max(second.0.1) + 1), counts.len() + joined.len() / 2);
        joined.extend([first.1, second.1]);
        sink(&mut heap, 0);
    }
    let (mut depths, mut at_depth, mut too_deep) =
        (vec![0; counts.len() + joined.len() / 2], [0usize; 17], 0usize);
    for (index, node) in joined.iter().enumerate().rev() {
        let depth = depths[counts.len() + index / 2] + 1;
        too_deep += usize::from(depth > limit);
        depths[*node] = depth.min(limit);
        at_depth[depths[*node]] += usize::from(*node < counts.len());
    }
    if too_deep > 0 {
        // Each round moves a leaf down, to make room beside it. Then the rarest symbols get the longest words.
        for _ in 0..too_deep.div_ceil(2) {
            let Some(depth) = (1..limit).rfind(|depth| at_depth[*depth] > 0) else { break };
            at_depth[depth] -= 1;
            at_depth[depth + 1] += 2;
            at_depth[limit] -= 1;
        }
        let longest_first = (1..=limit).rev().flat_map(|depth| std::iter::repeat_n(depth, at_depth[depth]));
        joined
            .iter()
            .filter(|node| **node < counts.len())
            .zip(longest_first)
            .for_each(|(leaf, depth)| depths[*leaf] = depth);
    }
    depths[..counts.len()].iter().map(|depth| *depth as u8).collect()
}

/// What a block with its own codes starts with, word for word.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    literals: usize,
    /// In [`ORDER`].
    own_lengths: Vec<u8>,
    /// Each symbol and, for a run, the bits that follow it.
    words: Vec<(u8, u8)>,
}

impl Header {
    /// The usual one for these counts of symbols.
    pub fn predict(literals: &[u32], distances: &[u32]) -> Self {
        let (literals, distances, mut words) = (lengths(literals, 15), lengths(distances, 15), Vec::new());
        for run in [&literals, &distances].into_iter().flat_map(|lengths| lengths.chunk_by(|a, b| a == b)) {
            let (length, mut left) = (run[0], run.len());
            if length > 0 {
                words.push((length, 0));
                left -= 1;
            }
            while left >= 3 {
                let kind = if length > 0 { 0 } else { 1 + usize::from(left >= RUNS[2].0) };
                let more = (left - RUNS[kind].0).min((1 << RUNS[kind].1) - 1);
                words.push((16 + kind as u8, more as u8));
                left -= RUNS[kind].0 + more;
            }
            words.extend(std::iter::repeat_n((length, 0), left));
        }
        let mut counts = [0; 19];
        words.iter().for_each(|(symbol, _)| counts[usize::from(*symbol)] += 1);
        let own = lengths(&counts, 7);
        let mut own_lengths = ORDER.map(|symbol| *own.get(symbol).unwrap_or(&0)).to_vec();
        own_lengths
            .truncate(own_lengths.iter().rposition(|length| *length > 0).map_or(0, |last| last + 1).max(4));
        Self { literals: literals.len(), own_lengths, words }
    }

    fn own_code(&self) -> Code {
        let mut lengths = [0; 19];
        ORDER.iter().zip(&self.own_lengths).for_each(|(symbol, length)| lengths[*symbol] = length & 7);
        Code::new(&lengths)
    }

    fn append(lengths: &mut Vec<u8>, (symbol, more): (u8, u8)) -> Option<()> {
        let (length, count) = match symbol {
            0..16 => (symbol, 1),
            16 => (*lengths.last()?, RUNS[0].0),
            _ => (0, RUNS.get(usize::from(symbol) - 16)?.0),
        };
        lengths.resize(lengths.len() + count + usize::from(more), length);
        (lengths.len() <= 320).then_some(())
    }

    fn extra_bits(symbol: u8) -> u8 {
        RUNS.get(usize::from(symbol).wrapping_sub(16)).map_or(0, |run| run.1)
    }

    fn lengths(&self) -> Option<Vec<u8>> {
        let mut lengths = Vec::new();
        self.words.iter().try_for_each(|word| Self::append(&mut lengths, *word)).map(|()| lengths)
    }

    /// For literals and lengths, and for distances.
    pub fn codes(&self) -> Option<[Code; 2]> {
        let lengths = self.lengths()?;
        lengths
            .split_at_checked(self.literals)
            .map(|(literals, distances)| [literals, distances].map(Code::new))
    }

    pub fn read(bits: &mut Reader) -> Option<Self> {
        let (literals, distances, own) = (257 + bits.take(5), 1 + bits.take(5), 4 + bits.take(4));
        let mut header =
            Self { literals, own_lengths: (0..own).map(|_| bits.take(3) as u8).collect(), words: Vec::new() };
        let (table, mut lengths) = (header.own_code().table(), Vec::new());
        while lengths.len() < literals + distances {
            let symbol = table.take(bits)? as u8;
            header.words.push((symbol, bits.take(Self::extra_bits(symbol)) as u8));
            Self::append(&mut lengths, *header.words.last()?)?;
        }
        Some(header)
    }

    pub fn write(&self, out: &mut Writer) -> Option<()> {
        out.put(self.literals.checked_sub(257)? & 31, 5);
        out.put((self.lengths()?.len().checked_sub(self.literals)?.checked_sub(1)?) & 31, 5);
        out.put(self.own_lengths.len().checked_sub(4)? & 15, 4);
        self.own_lengths.iter().for_each(|length| out.put((*length).into(), 3));
        let code = self.own_code();
        for (symbol, more) in &self.words {
            code.put((*symbol).into(), out)?;
            out.put((*more).into(), Self::extra_bits(*symbol));
        }
        Some(())
    }
}

pub fn fixed_codes() -> [Code; 2] {
    [Code::new(&[&[8; 144][..], &[9; 112], &[7; 24], &[8; 8]].concat()), Code::new(&[5; 30])]
}
