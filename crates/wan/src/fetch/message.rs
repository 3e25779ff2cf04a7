//! What two gateways say to each other about content.
//!
//! The site that lacks bytes asks for blobs by name, many at a time and without waiting. Every ask
//! gets exactly one answer, under its *ticket*: its number among the asks on that link. Neither end
//! remembers anything of a link once it is gone.

use bytes::Bytes;
use hawser_content::{BlobId, Described, Hint, Nameless};
use hawser_model::{Added, Content, Seen};
use serde::{Deserialize, Serialize};

use super::class::Class;
use super::patch::{Offer, Wish};
use crate::hubs::Rank;

/// The most asks of one class that a site leaves unanswered on a link.
pub const MAX_ASKS: usize = 8192;

/// The longest message of either kind, when unpacked.
pub const MAX_MESSAGE_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u32);

impl Ticket {
    /// Returns this ticket, and moves on to the next.
    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self(self.0.wrapping_add(1)))
    }
}

/// A short name for a file's content. It steers order and routes, never what is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileTag([u8; 8]);

impl From<BlobId> for FileTag {
    fn from(root: BlobId) -> Self {
        Self(root.prefix().to_le_bytes())
    }
}

impl From<Content> for FileTag {
    fn from(content: Content) -> Self {
        BlobId::from(content).into()
    }
}

/// A message on the lane for wants, which is compressed as one stream.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Blobs(Class, Vec<Ask>),
    /// What I have asked for this file has become urgent.
    Hurry(FileTag),
    /// I no longer want it. Answer what is left with [`Answer::Lack`].
    Cancel(FileTag),
    /// Content has arrived here since I last said that I lacked some, so it is worth asking again.
    News,
    /// I am still fetching what you are waiting for.
    Coming,
    /// A [`Parcel`] that must not wait for the bulk lane.
    Express(Bytes),
    /// Like `Blobs`, in [`super::shorthand`].
    Short(Class, Vec<Ask>),
    /// I cannot complete these of your short asks.
    Unclear(Class, Vec<Ticket>),
    /// In answer to that.
    InFull(Class, Vec<(Ticket, Ask)>),
    /// Whether a [rule](crate::metered) keeps all content off this link. What has been asked for is answered afterwards.
    Hold(bool),
    /// What you have sent me was for these folders and users.
    Receipt(crate::metered::Receipt),
    /// You may [squeeze](super::consent) text with this [`hawser_squeeze::VERSION`], or with none any more.
    Squeeze(Option<u8>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    pub id: BlobId,
    /// Absent if this blob is the top of the file.
    pub part_of: Option<FileTag>,
    pub hint: Option<Hint>,
    pub relayed: Option<Relayed>,
    /// Only for the top of a file.
    #[serde(with = "Added::<4401>")]
    pub wish: Option<Box<Wish>>,
}

impl Ask {
    pub fn file(&self) -> FileTag {
        self.part_of.unwrap_or(self.id.into())
    }
}

/// The asker will wait for a blob that is still on its way here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relayed {
    /// The version that it is for.
    pub seen: Seen,
    /// The asker's.
    pub rank: Rank,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The blob as it lies on the disk.
    Stored(Nameless),
    Described(Described),
    Lack,
    /// In answer to a wish: fetch this instead.
    Patch(Box<Offer>),
}

/// A message on the bulk lane. Its answers are taken apart, and each part continues a compressed stream
/// of its own kind: in a mixture, bytes that do not compress spoil the statistics of those that do.
#[derive(Serialize, Deserialize)]
pub struct Parcel {
    /// A list of [`Outline`]s.
    pub outlines: Bytes,
    /// Their new bytes, by [`Texture`].
    pub new: [Bytes; 2],
    /// Which of two streams the text continues.
    pub is_quick: bool,
    /// What there was no time to compress.
    pub stored: Vec<(Ticket, Nameless)>,
    /// Whose streams it continues. A fast link has several makers at once.
    #[serde(with = "Added::<4301>")]
    pub maker: u8,
    /// A bit for each of those streams that has ended, and begins anew if it is used again.
    #[serde(with = "Added::<4302>")]
    pub ended: u8,
    /// The text continues neither of the two, but one of [`hawser_squeeze`].
    #[serde(with = "Added::<4342>")]
    pub is_squeezed: bool,
}

/// An answer without the new bytes of its delta.
#[derive(Serialize, Deserialize)]
pub struct Outline {
    /// Of its ticket from the one before.
    pub distance: i32,
    pub answer: Answer,
    /// Where its new bytes are, and how many.
    pub new: (Texture, usize),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Texture {
    /// Anything that compresses.
    Text,
    Noise,
}
