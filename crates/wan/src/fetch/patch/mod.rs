//! Sending a file that is compressed inside as a *patch*: the difference between expanded forms.
//!
//! A patch is a temporary content in both stores, so it is asked for, resumed, relayed and checked like any other.
//! Nothing lands unless its own hash is right, and every failure leads back to plain blobs.
//!
//! For example, a vessel asks for the top blob of `hull.SLDPRT`, with a [`Wish`] that names the version it has.
//! The office's [`desk`] has the [`workshop`] make a patch, and answers with an [`Offer`]. The vessel
//! [fetches the patch](super::puller), and [rebuilds](craft::rebuild) the file. A large file has a patch for each [`slice`], and
//! is wished for again and again, each time for what is left.

mod absence;
mod ahead;
mod craft;
mod desk;
mod difference;
mod run;
mod slice;
mod stream;
mod workshop;

use std::ops::Range;

use hawser_content::BlobId;
use hawser_model::{Content, Name};
use serde::{Deserialize, Serialize};

pub use self::ahead::prepare;
pub use self::craft::is_expandable;
use self::difference::Level;
pub use self::run::{Counter, Errand, rebuild_all};
pub use self::workshop::{Rebuild, Rebuilt, Workshop, threads};

/// A smaller file is not worth a second round trip.
pub const LEAST_BYTES: u64 = (32 << 10) + 1;

/// Names the expanded form, the hard level and the layout of a patch.
pub const VERSION: [u8; 3] = [hawser_expand::FORM, hawser_squeeze::VERSION, 2];

/// The asker would take patches in place of this file's blobs. The top blob in answer means that there are no more.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wish {
    pub version: [u8; 3],
    /// How many patches it can apply at once.
    pub threads: u8,
    pub size: u64,
    /// The part of the file that no offer has settled yet.
    pub range: Range<u64>,
    /// What it has, or will have first, that the file probably resembles.
    pub base: Option<Content>,
    /// That is only a guess, so a patch that is ready will do, whatever its base.
    pub is_guess: bool,
    /// That of an earlier patch of the whole file. Made at the same level, the patch is the same, and what has arrived of it counts.
    pub level: Option<Level>,
}

/// What the supplier has for a wish so far.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The wish's range.
    pub wished: Range<u64>,
    pub base: Option<Content>,
    /// In the order of the file.
    pub patches: Vec<Patch>,
    /// What is still worth wishing for. All else is to go as plain blobs.
    pub rest: Range<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch {
    pub content: Content,
    /// The chunks of the file that it makes.
    pub range: Range<u64>,
    /// How hard it was compressed.
    pub level: Level,
    /// About what those would cost.
    pub plain_bytes: u64,
    /// A few of those blobs. An asker that has them already, in other files, may do better without the patch.
    pub samples: Vec<BlobId>,
}

impl Offer {
    const MAX_PATCHES: usize = 64;
    pub const MAX_IN_A_FILE: usize = 2048;

    /// Nothing if it would have no news, or none but that there are no more patches.
    pub fn new(
        wished: Range<u64>,
        base: Option<Content>,
        mut patches: Vec<Patch>,
        mut rest: Range<u64>,
    ) -> Option<Self> {
        if let Some(next) = patches.get(Self::MAX_PATCHES) {
            rest = next.range.start..wished.end;
            patches.truncate(Self::MAX_PATCHES);
        }
        let has_news = !patches.is_empty() || !rest.is_empty() && rest != wished;
        has_news.then_some(Self { wished, base, patches, rest })
    }
}

impl Patch {
    pub fn file_bytes(&self) -> u64 {
        self.range.end.saturating_sub(self.range.start)
    }
}

/// Whether a new file of this name is likely to expand. Where there is an earlier version, its bytes decide.
pub fn has_expandable_name(name: &Name) -> bool {
    const EXTENSIONS: &str = "3dm 3mf asc bak csv docm docx dwfx dwg dwt fcstd gz ifczip jpeg jpg kmz las nwc nwd \
                              odg odp ods odt pdf png pptx pts rfa rte rvt sldasm slddrw sldprt stpz tgz vsdx \
                              xlsm xlsx xyz zip";
    let extension = name.as_bytes().rsplit(|&byte| byte == b'.').next().unwrap_or_default();
    EXTENSIONS.split(' ').any(|known| known.as_bytes().eq_ignore_ascii_case(extension))
}
