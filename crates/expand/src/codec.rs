//! The ways to pack a text. Each takes any text and any arguments, and at worst makes nothing.

use serde::{Deserialize, Serialize};

use crate::order::Order;
use crate::zlib::{Deflater, Settings};
use crate::{dwg, guarded};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Codec {
    Zlib(Settings),
    /// Deflate, with the places where it differs from a prediction.
    Preflate(Vec<u8>),
    Scatter(Order),
    DwgMasks,
    DwgPage,
}

impl Codec {
    pub fn pack(&self, text: &[u8]) -> Option<Vec<u8>> {
        guarded(|| match self {
            Self::Zlib(settings) => {
                let mut packed = Vec::new();
                Deflater::new(*settings)?.deflate(text, true, &mut packed);
                Some(packed)
            }
            Self::Preflate(corrections) => preflate_rs::recreate_whole_deflate_stream(text, corrections).ok(),
            Self::Scatter(order) => order.scatter(text),
            Self::DwgMasks => Some(dwg::toggle_masks(text)),
            Self::DwgPage => dwg::pack(text),
        })
    }

    /// Itself, if it makes `packed` from `text`.
    pub fn checked(self, text: &[u8], packed: &[u8]) -> Option<Self> {
        (self.pack(text)? == packed).then_some(self)
    }
}
