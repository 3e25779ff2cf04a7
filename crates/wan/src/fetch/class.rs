//! Classes of urgency. Each has its own jobs, its own window and its own share of a link, so that no
//! kind of file is stuck behind another, and none is starved.

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Class {
    /// Somebody has asked for it.
    Urgent,
    /// Just saved. It travels [`Way::Express`].
    FreshSmall,
    /// Just saved, and passing a backlog of its size.
    FreshMedium,
    /// Up to 256 KiB.
    Small,
    /// Up to 16 MiB.
    Medium,
    Large,
}

/// How the asks of one class are answered.
#[derive(PartialEq, Eq)]
pub enum Order {
    /// Finishes files one by one.
    OldestFirst,
    NewestFirst,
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
    pub const ALL: [Self; 6] =
        [Self::Urgent, Self::FreshSmall, Self::FreshMedium, Self::Small, Self::Medium, Self::Large];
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

    /// The class in which a fresh save of this size passes others, and how many of those are a backlog.
    pub fn fast_lane(self) -> Option<(Self, usize)> {
        match self {
            Self::Small => Some((Self::FreshSmall, 64)),
            Self::Medium => Some((Self::FreshMedium, 2)),
            _ => None,
        }
    }

    /// Whether a person is likely to be waiting.
    pub fn is_pressing(self) -> bool {
        !Self::BY_SIZE.contains(&self)
    }

    pub fn way(self) -> Way {
        if self == Self::FreshSmall { Way::Express } else { Way::Bulk }
    }

    /// How many files are being fetched or landed at once. Each takes a few round trips, so with
    /// fewer a long link would idle; with more in a fast lane, that would be a backlog of its own.
    pub fn max_jobs(self) -> usize {
        match self {
            Self::Urgent => 1024,
            Self::FreshSmall => 16,
            Self::FreshMedium => 4,
            Self::Small => 8192,
            Self::Medium => 512,
            Self::Large => 32,
        }
    }

    /// Its share of a link, against the others on its way that have anything to send.
    pub fn weight(self) -> u64 {
        match self {
            Self::Urgent => 32,
            Self::FreshMedium => 4,
            Self::Small => 2,
            Self::FreshSmall | Self::Medium | Self::Large => 1,
        }
    }

    pub fn order(self) -> Order {
        match self {
            Self::Urgent | Self::Small | Self::Medium => Order::OldestFirst,
            Self::FreshSmall => Order::NewestFirst,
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
