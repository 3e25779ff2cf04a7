//! Point records of LAS 1.0 to 1.4, field by field. Wrong fields would cost only gain.

use serde::{Deserialize, Serialize};

use super::{Layout, PIECE_BYTES, Split};
use crate::find::{u16_at, u32_at};

#[derive(Clone, Debug)]
pub struct Points {
    start: u64,
    widths: Vec<u8>,
}

/// The rest is `lead` bytes before the first whole record, and then those after the last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Records {
    lead: usize,
    widths: Vec<u8>,
}

impl Points {
    pub fn read(head: &[u8]) -> Option<Self> {
        const OLD: &[u8] = &[4, 4, 4, 2, 1, 1, 1, 1, 2];
        const NEW: &[u8] = &[4, 4, 4, 2, 1, 1, 1, 1, 2, 2, 8];
        const TIME: &[u8] = &[8];
        const COLOUR: &[u8] = &[2, 2, 2];
        const WAVE: &[u8] = &[1, 8, 4, 4, 4, 4, 4];
        let mut widths = match head.get(104).filter(|_| head.starts_with(b"LASF"))? {
            0 => OLD.to_vec(),
            1 => [OLD, TIME].concat(),
            2 => [OLD, COLOUR].concat(),
            3 => [OLD, TIME, COLOUR].concat(),
            4 => [OLD, TIME, WAVE].concat(),
            5 => [OLD, TIME, COLOUR, WAVE].concat(),
            6 => NEW.to_vec(),
            7 => [NEW, COLOUR].concat(),
            8 => [NEW, COLOUR, &[2]].concat(),
            9 => [NEW, WAVE].concat(),
            10 => [NEW, COLOUR, &[2], WAVE].concat(),
            _ => return None,
        };
        let extra = u16_at(head, 105)?.checked_sub(length(&widths)).filter(|extra| *extra <= 256)?;
        widths.resize(widths.len() + extra, 1);
        Some(Self { start: u32_at(head, 96)? as u64, widths })
    }

    pub fn split(&self, piece: &[u8], offset: u64) -> Option<Split> {
        let length = length(&self.widths);
        let lead = (self.start + offset.saturating_sub(self.start).next_multiple_of(length as u64) - offset)
            as usize;
        let records = piece.get(lead..)?.chunks_exact(length);
        let rest = [&piece[..lead], records.remainder()].concat();
        let mut columns = vec![Vec::with_capacity(records.len()); self.widths.len()];
        for mut record in records {
            for (column, width) in columns.iter_mut().zip(&self.widths) {
                let field = record.split_off(..usize::from(*width))?;
                let value = field.iter().rfold(0, |value, byte| value << 8 | i64::from(*byte));
                // Coordinates have a sign, and may cross zero.
                column.push(if *width == 4 { (value as i32).into() } else { value });
            }
        }
        Some((Layout::Records(Records { lead, widths: self.widths.clone() }), columns, rest))
    }
}

fn length(widths: &[u8]) -> usize {
    widths.iter().copied().map(usize::from).sum()
}

impl Records {
    pub fn join(&self, columns: &[Vec<i64>], rest: &[u8]) -> Option<Vec<u8>> {
        let (lead, tail) = rest.split_at_checked(self.lead)?;
        let mut piece = lead.to_vec();
        for row in 0..columns.first()?.len() {
            for (column, width) in columns.iter().zip(&self.widths) {
                piece.extend_from_slice(column.get(row)?.to_le_bytes().get(..usize::from(*width))?);
            }
        }
        piece.extend_from_slice(tail);
        (piece.len() <= PIECE_BYTES).then_some(piece)
    }
}
