//! A compound file (\[MS-CFB\]) scatters its streams over sectors. Revit also ends each page of a stream with a checksum.

use std::ops::Range;

use crate::find::{u16_at, u32_at};
use crate::order::Order;

pub const MAGIC: &[u8] = b"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1";

const REVIT_PAGE: usize = 65_249;
const REVIT_PAYLOAD: usize = 64_896;

/// A shorter stream lies inside the root's.
const LEAST_STREAM: usize = 4096;

struct Sectors<'a> {
    file: &'a [u8],
    size: usize,
    next: Vec<usize>,
    /// No sector is given out twice, which also ends every loop.
    is_taken: Vec<bool>,
}

impl<'a> Sectors<'a> {
    fn new(file: &'a [u8]) -> Option<Self> {
        let size = 1 << u16_at(file, 30).filter(|shift| [9, 12].contains(shift))?;
        let is_taken = vec![false; (file.len() / size).checked_sub(1)?];
        let mut sectors = Self { file, size, next: Vec::new(), is_taken };
        let (mut tables, mut more): (Vec<_>, _) = (numbers(&file[76..512]).collect(), u32_at(file, 68)?);
        while let Some(range) = sectors.take(more) {
            tables.extend(numbers(&file[range]));
            more = tables.pop()?;
        }
        for table in tables {
            let Some(range) = sectors.take(table) else { break };
            sectors.next.extend(numbers(&file[range]));
        }
        Some(sectors)
    }

    fn take(&mut self, sector: usize) -> Option<Range<usize>> {
        let was_taken = std::mem::replace(self.is_taken.get_mut(sector)?, true);
        (!was_taken).then(|| (sector + 1) * self.size..(sector + 2) * self.size)
    }

    fn chain(&mut self, mut sector: usize) -> Vec<Range<usize>> {
        let mut chain = Vec::new();
        while let Some(range) = self.take(sector) {
            chain.push(range);
            sector = self.next.get(sector).copied().unwrap_or(usize::MAX);
        }
        chain
    }

    fn entries(&mut self) -> Option<Vec<&'a [u8]>> {
        let file = self.file;
        Some(self.chain(u32_at(file, 48)?).into_iter().flat_map(|range| file[range].chunks(128)).collect())
    }
}

fn numbers(bytes: &[u8]) -> impl Iterator<Item = usize> {
    bytes.as_chunks().0.iter().map(|number| u32::from_le_bytes(*number) as usize)
}

/// The header, and then each stream in the order of their names.
pub fn order(file: &[u8]) -> Option<Order> {
    let mut sectors = Sectors::new(file)?;
    let mut entries = sectors.entries()?;
    entries.sort();
    let revit: Vec<u8> = "BasicFileInfo\0".encode_utf16().flat_map(u16::to_le_bytes).collect();
    let is_revit = entries.iter().any(|entry| entry.starts_with(&revit));
    let mut pieces = Vec::from_iter(std::iter::once(0..sectors.size));
    for entry in entries {
        let (is_root, is_stream) = (entry[66] == 5, entry[66] == 2 && u32_at(entry, 120)? >= LEAST_STREAM);
        let chain = if is_root || is_stream { sectors.chain(u32_at(entry, 116)?) } else { continue };
        for (index, sector) in chain.into_iter().enumerate() {
            if is_revit && is_stream {
                pieces.extend(payloads(sector, index * sectors.size % REVIT_PAGE));
            } else {
                pieces.push(sector);
            }
        }
    }
    Some(Order::new(pieces))
}

/// What is not checksum in a sector that starts `into` a page.
fn payloads(sector: Range<usize>, into: usize) -> impl Iterator<Item = Range<usize>> {
    let at = |offset: usize| sector.end.min(sector.start + offset.saturating_sub(into));
    [sector.start..at(REVIT_PAYLOAD), at(REVIT_PAGE)..sector.end].into_iter().filter(|part| !part.is_empty())
}
