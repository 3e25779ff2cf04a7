//! Which streams two versions share. A wrong answer costs only gain: the form rebuilds without the old version.

use std::collections::HashMap;
use std::iter::repeat_n;

use serde::{Deserialize, Serialize};

use crate::limits;

/// The streams of an old version. The default stands for no old version.
#[derive(Clone, Debug, Default)]
pub struct Streams {
    /// Hash and depth, in the order of a walk.
    found: Vec<(u64, usize)>,
    exists: bool,
}

impl Streams {
    pub(crate) fn of_some_version() -> Self {
        Self { found: Vec::new(), exists: true }
    }

    pub(crate) fn add(&mut self, packed: &[u8], depth: usize) {
        if self.found.len() < limits::STREAMS {
            self.found.push((hash(packed), depth));
        }
    }
}

pub(crate) fn hash(packed: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(packed).as_bytes().first_chunk().expect("a hash is 32 bytes"))
}

/// Which of the old version's streams stay packed. It takes a few bytes, and travels with the delta.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Kept {
    /// How many streams in a row are opened, then kept, then opened, and so on.
    runs: Vec<u32>,
}

pub(crate) type Flags<'a> = Box<dyn Iterator<Item = bool> + 'a>;

impl Kept {
    pub(crate) fn flags(&self) -> Flags<'_> {
        Box::new(
            self.runs.iter().enumerate().flat_map(|(index, run)| repeat_n(index % 2 == 1, *run as usize)),
        )
    }
}

/// Notes which old streams the new version has too.
pub(crate) struct Shared<'a> {
    old: &'a Streams,
    is_shared: HashMap<u64, bool>,
}

impl<'a> Shared<'a> {
    pub fn new(old: &'a Streams) -> Self {
        Self { old, is_shared: old.found.iter().map(|(hash, _)| (*hash, false)).collect() }
    }

    /// Whether the form will go by itself, so that only its own size counts.
    pub fn has_no_base(&self) -> bool {
        !self.old.exists
    }

    pub fn keeps(&mut self, packed: &[u8]) -> bool {
        !self.is_shared.is_empty()
            && self.is_shared.get_mut(&hash(packed)).map(|shared| *shared = true).is_some()
    }

    pub fn into_kept(self) -> Kept {
        let (mut flags, mut kept_depth) = (Vec::new(), usize::MAX);
        for (hash, depth) in &self.old.found {
            // The walk that makes the base never sees what lies inside a kept stream.
            if *depth <= kept_depth {
                flags.push(self.is_shared[hash]);
                kept_depth = if self.is_shared[hash] { *depth } else { usize::MAX };
            }
        }
        let none_opened = (flags.first() == Some(&true)).then_some(0);
        let runs = flags.chunk_by(|a, b| a == b).map(|run| run.len() as u32);
        Kept { runs: none_opened.into_iter().chain(runs).collect() }
    }
}
