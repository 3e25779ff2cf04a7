//! The ways to pack a text. Each takes any text and any arguments, and at worst makes nothing.

use serde::{Deserialize, Serialize};

use crate::deflate::corrections::Corrections;
use crate::deflate::zlib::{Deflater, Settings};
use crate::numbers::Columns;
use crate::order::Order;
use crate::{dwg, guarded, jpeg};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Codec {
    Zlib(Settings),
    /// Deflate, with the places where it differs from a prediction.
    Deflate(Corrections),
    Scatter(Order),
    DwgMasks,
    DwgPage,
    Jpeg,
    Numbers(Columns),
}

impl Codec {
    pub fn pack(&self, text: &[u8]) -> Option<Vec<u8>> {
        guarded(|| match self {
            Self::Zlib(settings) => {
                let mut packed = Vec::new();
                Deflater::new(*settings)?.deflate(text, true, &mut packed);
                Some(packed)
            }
            Self::Deflate(corrections) => corrections.pack(text, 0),
            Self::Scatter(order) => order.scatter(text),
            Self::DwgMasks => Some(dwg::toggle_masks(text)),
            Self::DwgPage => dwg::pack(text),
            Self::Jpeg => jpeg::pack(text),
            Self::Numbers(columns) => columns.pack(text),
        })
    }

    /// Itself, if it makes `packed` from `text`.
    pub fn checked(self, text: &[u8], packed: &[u8]) -> Option<Self> {
        (self.pack(text)? == packed).then_some(self)
    }
}
