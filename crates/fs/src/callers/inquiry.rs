//! What only root may learn of other users' programs. A node that has given up root asks its [gate](crate::gate).
//!
//! That node faces the network, so no answer has any of a program's bytes or addresses.

use std::time::Duration;

use hawser_model::{NameRules, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::callers::cached_size::cached_size;
use crate::callers::outputs::{has_mapped, outputs};
use crate::callers::paths::purpose_of_lookup;
use crate::callers::process::{has_open, is_reading_link, is_shell_or_flock, mapped_for_writing, may_create};
use crate::file_system::{FileSystem, Shared};
use crate::gate::Device;
use crate::names::respelling::is_respelling;
use crate::open::appends::WriteCall;

/// How long a call waits to learn which descriptors a process has.
pub(crate) const DESCRIPTORS_KNOWN_WITHIN: Duration = Duration::from_secs(1);

/// Each is named after the function that answers it.
#[derive(Serialize, Deserialize)]
pub(crate) enum Inquiry {
    WriteCall { thread: u32 },
    IsRespelling { thread: u32, rules: NameRules, name: Vec<u8> },
    CachedSize { pid: u32, device: Device, inode: u64 },
    MappedForWriting { pid: u32, device: Device },
    HasOpen { pid: u32, device: Device, inode: u64 },
    IsReadingLink { thread: u32 },
    IsShellOrFlock { thread: u32 },
    MayCreate { thread: u32 },
    Outputs { pid: u32, thread: u32, device: Device },
    HasMapped { pid: u32, device: Device, inode: u64 },
    PurposeOfLookup { thread: u32, name: Vec<u8> },
}

impl Inquiry {
    /// An encoded `Option`, which is `None` if the process is hidden.
    pub fn answer(self) -> Vec<u8> {
        match self {
            Self::WriteCall { thread } => codec::encode(&WriteCall::of(thread)),
            Self::IsRespelling { thread, rules, name } => codec::encode(&is_respelling(thread, rules, &name)),
            Self::PurposeOfLookup { thread, name } => codec::encode(&purpose_of_lookup(thread, &name)),
            Self::CachedSize { pid, device, inode } => codec::encode(&cached_size(pid, device, inode)),
            Self::MappedForWriting { pid, device } => codec::encode(&mapped_for_writing(pid, device)),
            Self::HasOpen { pid, device, inode } => codec::encode(&has_open(pid, device, inode)),
            Self::IsShellOrFlock { thread } => codec::encode(&is_shell_or_flock(thread)),
            Self::MayCreate { thread } => codec::encode(&may_create(thread)),
            Self::Outputs { pid, thread, device } => codec::encode(&outputs(pid, thread, device)),
            Self::HasMapped { pid, device, inode } => codec::encode(&has_mapped(pid, device, inode)),
            Self::IsReadingLink { thread } => codec::encode(&is_reading_link(thread)),
        }
    }
}

impl FileSystem {
    /// `None` if the process is hidden, or the answer takes longer than `limit`.
    pub(crate) async fn ask(&self, inquiry: Inquiry, limit: Duration) -> Option<bool> {
        let shared = self.0.clone();
        tokio::time::timeout(limit, hawser_site::blocking(move || shared.inquire(inquiry))).await.ok()?
    }
}

impl Shared {
    /// It blocks.
    pub fn inquire<T: DeserializeOwned>(&self, inquiry: Inquiry) -> Option<T> {
        match self.inquiries_go_to.get() {
            Some(gate) => gate.inquire(inquiry),
            None => codec::decode(&inquiry.answer()).expect("the caller knows the answer's type"),
        }
    }
}
