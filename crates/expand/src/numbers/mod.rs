//! Survey data as columns of numbers, each compressed by pco. As with JPEG, two versions of that have nothing in common.

mod decimal;
mod las;

use pco::ChunkConfig;
use pco::standalone::{simple_compress, simple_decompress_into};
use serde::{Deserialize, Serialize};

use crate::HEAD_BYTES;

/// How much is recoded at a time.
pub const PIECE_BYTES: usize = 4 << 20;

#[derive(Clone, Debug)]
pub enum Table {
    Decimal,
    Las(las::Points),
}

/// How a piece is made of its columns and the rest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Layout {
    Decimal(decimal::Scales),
    Records(las::Records),
}

/// The text is each column, compressed, and then the rest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Columns {
    layout: Layout,
    /// The count of numbers and of bytes.
    sizes: Vec<(usize, usize)>,
}

impl Table {
    pub fn recognise(head: &[u8]) -> Option<Self> {
        let head = &head[..head.len().min(HEAD_BYTES)];
        las::Points::read(head).map(Self::Las).or_else(|| decimal::is_table(head).then_some(Self::Decimal))
    }

    /// A piece that lies at `offset` in the file. Nothing if zstd does as well by itself, as where rows repeat.
    pub fn recode(&self, piece: &[u8], offset: u64) -> Option<(Columns, Vec<u8>)> {
        let (layout, columns, rest) = match self {
            Self::Decimal => decimal::split(piece),
            Self::Las(points) => points.split(piece, offset)?,
        };
        let (mut sizes, mut text) = (Vec::new(), Vec::new());
        for column in columns {
            let packed = simple_compress(&column, &ChunkConfig::default()).ok()?;
            sizes.push((column.len(), packed.len()));
            text.extend(packed);
        }
        let compressed = |bytes| zstd::bulk::compress(bytes, 3).ok().map(|packed| packed.len());
        let pays = text.len() + compressed(&rest)? < compressed(piece)? * 4 / 5;
        text.extend(rest);
        pays.then_some((Columns { layout, sizes }, text))
    }
}

impl Columns {
    pub fn pack(&self, mut text: &[u8]) -> Option<Vec<u8>> {
        let (mut columns, mut room) = (Vec::new(), PIECE_BYTES);
        for (count, bytes) in &self.sizes {
            room = room.checked_sub(*count)?;
            let mut column = vec![0; *count];
            simple_decompress_into(text.split_off(..*bytes)?, &mut column).ok()?;
            columns.push(column);
        }
        match &self.layout {
            Layout::Decimal(scales) => decimal::join(scales, &columns, text),
            Layout::Records(records) => records.join(&columns, text),
        }
    }
}

/// The layout, the columns and the rest.
type Split = (Layout, Vec<Vec<i64>>, Vec<u8>);
