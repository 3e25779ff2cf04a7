//! Sending a file that is compressed inside as a *patch*: the difference between expanded forms.
//!
//! A patch is a temporary content in both stores, so it is asked for, resumed, relayed and checked like any other.
//! Nothing lands unless its own hash is right, and every failure leads back to plain blobs.
//!
//! For example, a vessel asks for the top blob of `hull.SLDPRT`, with a [`Wish`] that names the version it has.
//! The office's [`desk`] has the [`workshop`] make a patch, and answers with an [`Offer`]. The vessel
//! [fetches the patch](super::puller), and [rebuilds](craft::rebuild) the file.

mod ahead;
mod craft;
mod desk;
mod difference;
mod run;
mod stream;
mod workshop;

use hawser_content::BlobId;
use hawser_model::{Content, Name};
use serde::{Deserialize, Serialize};

pub use self::ahead::prepare_while_cut_off;
pub use self::craft::is_expandable;
use self::difference::Level;
pub use self::run::{Counter, Errand, rebuild_all};
pub use self::workshop::{Rebuild, Workshop};

/// A smaller file is not worth a second round trip.
pub const LEAST_BYTES: u64 = (32 << 10) + 1;

/// Names both the expanded form and the layout of a patch.
pub const VERSION: (u8, u8) = (hawser_expand::FORM, 1);

/// The asker would take a patch in place of this file's blobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wish {
    pub version: (u8, u8),
    pub size: u64,
    /// What it has, or will have first, that the file probably resembles.
    pub base: Option<Content>,
    /// That is only a guess, so a patch that is ready will do, whatever its base.
    pub is_guess: bool,
    /// That of an earlier offer. Made at the same level, the patch is the same, and what has arrived of it counts.
    pub level: Option<Level>,
}

/// A patch that the supplier holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub patch: Content,
    pub base: Option<Content>,
    /// How hard it was compressed.
    pub level: Level,
    /// About what the file's blobs would cost.
    pub plain_bytes: u64,
    /// A few of those blobs. An asker that has them already, in other files, may do better without the patch.
    pub samples: Vec<BlobId>,
}

impl Wish {
    pub fn is_met_by(&self, offer: &Offer) -> bool {
        self.is_guess || offer.base == self.base
    }
}

/// Whether a new file of this name is likely to expand. Where there is an earlier version, its bytes decide.
pub fn has_expandable_name(name: &Name) -> bool {
    const EXTENSIONS: &str = "3dm 3mf bak docm docx dwfx dwg dwt fcstd gz ifczip jpeg jpg kmz las nwc nwd odg odp ods \
                              odt pdf png pptx rfa rte rvt sldasm slddrw sldprt stpz tgz vsdx xlsm xlsx xyz zip";
    let extension = name.as_bytes().rsplit(|&byte| byte == b'.').next().unwrap_or_default();
    EXTENSIONS.split(' ').any(|known| known.as_bytes().eq_ignore_ascii_case(extension))
}
