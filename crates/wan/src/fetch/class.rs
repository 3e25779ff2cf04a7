//! Classes of urgency. Each has its own jobs, its own window and its own share of a link, so that no
//! kind of file is stuck behind another, and none is starved.

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Class {
    /// Somebody has asked for it.
    Urgent,
    /// Saved after link-up, and up to 32 KiB. It travels [`Way::Express`].
    FreshSmall,
    /// Saved after link-up, and up to 16 MiB.
    FreshMedium,
    /// Up to 256 KiB.
    Small,
    /// Up to 16 MiB.
    Medium,
    Large,
    /// Of any size, in a long backlog, and lately used at the site that wants it.
    Used,
}

/// How the asks of one class are answered.
#[derive(PartialEq, Eq)]
pub enum Order {
    /// Finishes files one by one.
    OldestFirst,
    /// A blob of each file in turn, so that a small edit does not wait for a whole new file.
    InTurn,
}

/// Which lane answers take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    /// The one for wants. Choosing well what to send next is not enough on a slow link: what is
    /// already in the bulk lane's buffers takes seconds to drain.
    Express,
    Bulk,
}

impl Class {
    pub const ALL: [Self; 7] = [
        Self::Urgent,
        Self::FreshSmall,
        Self::FreshMedium,
        Self::Small,
        Self::Medium,
        Self::Large,
        Self::Used,
    ];
    pub const FRESH: [Self; 2] = [Self::FreshSmall, Self::FreshMedium];
    pub const BY_SIZE: [Self; 3] = [Self::Small, Self::Medium, Self::Large];

    pub fn of(size_bytes: u64) -> Self {
        if size_bytes <= 256 << 10 {
            Self::Small
        } else if size_bytes <= 16 << 20 {
            Self::Medium
        } else {
            Self::Large
        }
    }

    pub fn is_fresh(self) -> bool {
        Self::FRESH.contains(&self)
    }

    /// Whether a person is likely to be waiting.
    pub fn is_pressing(self) -> bool {
        !Self::BY_SIZE.contains(&self)
    }

    pub fn way(self) -> Way {
        if self == Self::FreshSmall { Way::Express } else { Way::Bulk }
    }

    /// How many files are being fetched or landed at once. Each takes a few round trips, so with
    /// fewer a long link would idle. Fresh saves are also limited by [bytes](super::fresh).
    pub fn max_jobs(self) -> usize {
        match self {
            Self::Urgent | Self::Used => 1024,
            Self::FreshSmall => 4096,
            Self::FreshMedium => 256,
            Self::Small => 8192,
            Self::Medium => 512,
            Self::Large => 32,
        }
    }

    /// Its share of a link, against the others on its way that have anything to send.
    pub fn weight(self) -> u64 {
        match self {
            Self::Urgent => 32,
            Self::Used => 8,
            Self::FreshMedium => 4,
            Self::Small => 2,
            Self::FreshSmall | Self::Medium | Self::Large => 1,
        }
    }

    pub fn order(self) -> Order {
        match self {
            Self::Urgent | Self::FreshSmall | Self::Small | Self::Medium | Self::Used => Order::OldestFirst,
            Self::FreshMedium | Self::Large => Order::InTurn,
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

impl<T> Index<Class> for ByClass<T> {
    type Output = T;

    fn index(&self, class: Class) -> &T {
        &self.0[class as usize]
    }
}

impl<T> IndexMut<Class> for ByClass<T> {
    fn index_mut(&mut self, class: Class) -> &mut T {
        &mut self.0[class as usize]
    }
}
