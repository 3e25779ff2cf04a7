//! What two gateways say to each other about content.
//!
//! The site that lacks bytes asks for blobs by name, many at a time and without waiting. Every ask
//! gets exactly one answer. Neither end remembers anything of a link once it is gone.

use hawser_content::{Blob, BlobId};
use serde::{Deserialize, Serialize};

/// The most asks of one class that may be unanswered on a link. More is a breach of protocol.
pub const MAX_ASKS: usize = 8192;

/// Files of very different sizes wait in different queues, so that none is stuck behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Class {
    Small,
    Medium,
    Large,
}

impl Class {
    pub const ALL: [Self; 3] = [Self::Small, Self::Medium, Self::Large];

    pub fn of(size_bytes: u64) -> Self {
        if size_bytes <= 256 << 10 {
            Self::Small
        } else if size_bytes <= 16 << 20 {
            Self::Medium
        } else {
            Self::Large
        }
    }
}

/// One `T` for each class.
#[derive(Default)]
pub struct ByClass<T>([T; Class::ALL.len()]);

impl<T> ByClass<T> {
    pub fn from_fn(make: impl FnMut(Class) -> T) -> Self {
        Self(Class::ALL.map(make))
    }
}

impl<T> std::ops::Index<Class> for ByClass<T> {
    type Output = T;

    fn index(&self, class: Class) -> &T {
        &self.0[class as usize]
    }
}

impl<T> std::ops::IndexMut<Class> for ByClass<T> {
    fn index_mut(&mut self, class: Class) -> &mut T {
        &mut self.0[class as usize]
    }
}

/// A message on the lane for wants.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Send these.
    Blobs(Class, Vec<BlobId>),
    /// Content has arrived here since I last said that I lacked some, so it is worth asking again.
    News,
}

/// A message on the bulk lane is a list of these.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Blob(Blob),
    Lack(BlobId),
}
