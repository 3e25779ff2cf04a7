//! The one account of an import.
//!
//! Invariant: whatever the source has, and the tree does not get exactly, is a [`Finding::Short`] here, and any one of
//! those makes the import [inexact](Progress::is_exact). A file whose access list cannot be expressed, say, arrives closed to
//! all but its owner, and is listed.

use std::collections::{BTreeMap, HashMap};
use std::hash::BuildHasher;

use hawser_model::Added;
use serde::{Deserialize, Serialize};

/// For the lines of each list. That is over 100,000 of them, and further ones are only counted.
const LIST_BYTES: usize = 32 << 20;

/// No failure, since every name has the bytes and the rights. It would otherwise fail each pass of a mirror for good.
pub(crate) const HARD_LINK: Finding =
    Finding::Remark("it is a hard link, and each of its names becomes a separate file");

/// How far an import has come. The lists are filled at its end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Files, directories and links that are now in the tree, and durable.
    pub imported: u64,
    /// The size of those that were read.
    pub bytes: u64,
    /// Files that were there already.
    pub unchanged: u64,
    /// Things that were left out.
    pub failed: u64,
    /// Those and the altered ones, each with the reason.
    pub problems: Vec<String>,
    /// The directories that the source did not describe, and that are therefore closed.
    pub closed: Vec<String>,
    /// Things that the tree has, but not exactly as the source does.
    #[serde(with = "Added::<9319>")]
    pub altered: u64,
    /// Where the tree differs from the source, though nothing of that is lost.
    #[serde(with = "Added::<9320>")]
    pub remarks: Vec<String>,
    /// Only a mirror has these.
    #[serde(with = "Added::<9377>")]
    pub mirrored: crate::Mirrored,
}

impl Progress {
    /// Whether the tree has all that was read, just as the source has it.
    pub fn is_exact(&self) -> bool {
        self.failed + self.altered == 0
    }
}

/// How much of a thing is missing.
#[derive(Clone, Copy)]
pub(crate) enum Extent {
    Whole,
    Part,
}

/// What there is to say about one path.
pub(crate) enum Finding {
    /// It was not carried over exactly, for this reason.
    Short(Extent, String),
    /// It comes a second time in an archive, so what became of the first no longer matters.
    Repeated,
    /// See [`Progress::closed`].
    Closed,
    /// See [`Progress::remarks`].
    Remark(&'static str),
}

#[derive(Default)]
pub(crate) struct Ledger {
    /// Without the lists.
    pub counts: Progress,
    /// By the hash of the path, since there may be many millions.
    shortfalls: HashMap<u64, Extent>,
    reasons: BTreeMap<Vec<u8>, Vec<String>>,
    reason_bytes: usize,
    closed: List,
    remarks: List,
}

impl Ledger {
    pub fn note(&mut self, path: Vec<u8>, finding: Finding) {
        let key = self.shortfalls.hasher().hash_one(&path);
        match finding {
            Finding::Short(extent, reason) => {
                let extent = if let Some(Extent::Whole) = self.uncount(key) { Extent::Whole } else { extent };
                self.shortfalls.insert(key, extent);
                *self.count(extent) += 1;
                if self.reason_bytes < LIST_BYTES {
                    self.reason_bytes += path.len() + reason.len();
                    let reasons = self.reasons.entry(path).or_default();
                    reasons.extend((reasons.last() != Some(&reason)).then_some(reason));
                }
            }
            Finding::Repeated => {
                self.uncount(key);
                self.reasons.remove(&path);
            }
            Finding::Closed => self.closed.push(spell(&path)),
            Finding::Remark(remark) => self.remarks.push(format!("{}: {remark}", spell(&path))),
        }
    }

    /// Whether the whole of it has been left out.
    pub fn is_left_out(&self, path: &[u8]) -> bool {
        matches!(self.shortfalls.get(&self.shortfalls.hasher().hash_one(path)), Some(Extent::Whole))
    }

    fn count(&mut self, extent: Extent) -> &mut u64 {
        match extent {
            Extent::Whole => &mut self.counts.failed,
            Extent::Part => &mut self.counts.altered,
        }
    }

    fn uncount(&mut self, key: u64) -> Option<Extent> {
        self.shortfalls.remove(&key).inspect(|extent| *self.count(*extent) -= 1)
    }

    pub fn close(self) -> Progress {
        let line =
            |(path, reasons): (&Vec<u8>, &Vec<String>)| format!("{}: {}", spell(path), reasons.join("; "));
        let problems = List {
            lines: self.reasons.iter().map(line).collect(),
            bytes: self.reason_bytes,
            more: self.shortfalls.len().saturating_sub(self.reasons.len()),
        };
        let [problems, closed, remarks] = [problems, self.closed, self.remarks].map(List::into_lines);
        Progress { problems, closed, remarks, ..self.counts }
    }
}

#[derive(Default)]
struct List {
    lines: Vec<String>,
    bytes: usize,
    more: usize,
}

impl List {
    fn push(&mut self, line: String) {
        if self.bytes < LIST_BYTES {
            self.bytes += line.len();
            self.lines.push(line);
        } else {
            self.more += 1;
        }
    }

    fn into_lines(mut self) -> Vec<String> {
        self.lines.extend((self.more > 0).then(|| format!("and {} more, too many to list", self.more)));
        self.lines
    }
}

fn spell(path: &[u8]) -> String {
    if path.is_empty() { ".".into() } else { String::from_utf8_lossy(path).into_owned() }
}
