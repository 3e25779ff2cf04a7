//! A client's calls and their results.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::{fmt, io};

use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::Micros;
use crate::layout::site_of;

/// One user action, which may take several system calls.
#[derive(Clone, Debug)]
pub struct Call {
    /// Different for each process.
    pub client: Arc<str>,
    /// Whose mount it used.
    pub node: Arc<str>,
    /// Just before its first system call.
    pub start: Micros,
    /// Just after its last one, or [`NEVER`](super::NEVER).
    pub end: Micros,
    /// What was asked.
    pub op: Op,
    /// What came back.
    pub outcome: Outcome,
    /// For how long a save had the name vacant or the file empty; `NEVER` if it stopped there.
    pub gap: Micros,
}

impl Call {
    /// The site whose mount it used.
    pub fn site(&self) -> &str {
        site_of(&self.node)
    }

    /// Whether it returned success.
    pub fn acknowledged(&self) -> bool {
        !matches!(self.outcome, Outcome::Failed(_) | Outcome::Unknown)
    }

    /// From when on a fault may have spoilt it.
    pub fn exposed_from(&self) -> Micros {
        match &self.outcome {
            Outcome::Failed(Error { opened: Some(opened), .. }) => *opened,
            _ => self.start,
        }
    }

    /// Whether it returned one of these errors.
    pub fn failed_with(&self, errors: &[Errno]) -> bool {
        matches!(&self.outcome, Outcome::Failed(error) if error.is(errors))
    }
}

/// Begins the text of an `EIO` that a process got while it had a lock on any file.
pub const UNDER_A_LOCK: &str = "under a lock";

/// Names one save's content. It is random, and is written into that content.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version(pub u64);

impl fmt::Debug for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "v{}", self.0)
    }
}

/// What a client asked for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Op {
    /// Open the top directory. All later calls go through it, so none outlives the mount.
    Attach,
    /// Give a file new content.
    Save(Save),
    /// Open a file and read all of it.
    Read(String),
    /// Ask for a file's size.
    Stat(String),
    /// Read `user.hawser.state`.
    State(String),
    /// Run `hawser status PATH`.
    PathStatus(String),
    /// List a directory.
    List(String),
    /// Add an item to a [`Collection`](crate::layout::Collection).
    Add(String, u64),
    /// Set a [`Dial`](crate::layout::Dial) to this number.
    Turn(String, u64),
    /// Read a collection or a dial.
    Items(String),
    /// Write a line to an [`open_log`](crate::layout::open_log), and neither sync nor close it.
    Append(String, u64),
    /// Close a log or a database.
    Close(String),
    /// Take a file's lock if it is free, and keep it for a while.
    Hold(String),
    /// Run `hawser conflicts`, for one directory.
    Disputes(String),
    /// Run `hawser resolve`, on a conflict whose two versions have just been read.
    Resolve {
        /// The document.
        path: String,
        /// What was chosen, unless both were.
        kept: Option<Version>,
        /// What was not.
        dropped: Option<Version>,
    },
    /// Read some old version, with `hawser history`.
    Recall(String),
    /// Run `hawser restore`, which should bring this version back.
    Restore(String, Version),
    /// As this user, save a version that no other may ever read.
    Confide(String, u32, Version),
    /// As this user, read what is at a path, or in its history.
    Peek(String, u32),
    /// As this user, do something else among other users' files, as the text says.
    Meddle(String, u32, String),
    /// A fuzzer's call, and its particulars.
    Fuzz(String, Syscall, String),
    /// Unlink a file.
    Delete(String),
    /// Rename something to a name that is free.
    Move(String, String),
    /// Make a directory.
    MakeDir(String),
    /// Remove an empty directory.
    RemoveDir(String),
    /// Make a symbolic link.
    Link(String),
    /// Set a mode, owner, time or extended attribute.
    Mark(String),
    /// Having filled the disk and deleted this many bytes, save half as many, trying patiently.
    Refill(u64),
    /// Run `hawser status`.
    Status,
    /// Run `hawser wait`, for all sites.
    Wait,
    /// Run `hawser bundle apply`, on a bundle whose export began at this site and time.
    Apply(String, Micros),
    /// Run `hawser site unsent`, or list the archive of `hawser site rescue`, at a site that has been retired.
    Unsent,
    /// Run `hawser conflicts`, once the fleet has settled.
    Conflicts,
    /// Read the whole tree, once the fleet has settled.
    Survey,
}

impl Op {
    /// The path that it names first.
    pub fn path(&self) -> &str {
        use Op::*;
        match self {
            Save(save) => &save.path,
            Read(path) | Stat(path) | State(path) | PathStatus(path) | List(path) | Items(path) => path,
            Add(path, _) | Delete(path) | Move(path, _) | MakeDir(path) | RemoveDir(path) => path,
            Link(path) | Mark(path) | Turn(path, _) => path,
            Append(path, _) | Close(path) | Hold(path) | Disputes(path) | Resolve { path, .. } => path,
            Recall(path) | Restore(path, _) | Confide(path, ..) | Peek(path, _) | Meddle(path, ..) => path,
            Fuzz(path, ..) => path,
            Attach | Refill(_) | Status | Wait | Apply(..) | Unsent | Conflicts | Survey => "",
        }
    }
}

/// The kinds of call that a fuzzer makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Syscall {
    /// `open`, with any flags.
    Open,
    /// `stat`, a listing, or reading a whole file or its extended attributes.
    Look,
    /// `mkdir`, `symlink`, or saving a whole file.
    Make,
    /// `unlink` or `rmdir`.
    Remove,
    /// `rename`, with any flags.
    Rename,
    /// Setting or removing an attribute, by name.
    Mark,
    /// `read` or `fstat`, on an open file.
    Read,
    /// `write`, `ftruncate`, `fallocate`, `fsync` or `close`.
    Write,
    /// Setting an attribute of an open file.
    MarkOpen,
    /// Taking a lock without waiting, or giving one up.
    Lock,
    /// Some `hawser` command.
    Command,
}

/// What a program saw while it held a lock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Held {
    /// When it had got the lock.
    pub from: Micros,
    /// When it still had it.
    pub to: Micros,
    /// What it read at first through the locked descriptor, and at last by the file's name.
    pub seen: [Seen; 2],
    /// Whether another open of that name got the lock too.
    pub was_shared: bool,
}

/// One new version of a file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Save {
    /// Where.
    pub path: String,
    /// What.
    pub version: Version,
    /// Its length in bytes.
    pub len: u64,
    /// The version that this process last read or saved there.
    pub parent: Option<Version>,
    /// How.
    pub pattern: Pattern,
}

/// The ways in which real programs save.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pattern {
    /// Make a new file, write, close.
    Create,
    /// Open with `O_TRUNC`, write, close.
    Truncate,
    /// The same, with `fsync` before the close.
    Fsync,
    /// `command > file`, which closes a duplicate descriptor before it writes.
    Redirect,
    /// Overwrite some ranges through the handle that loaded the file, as a database does.
    Patch,
    /// Write a temporary file, and rename it over the original.
    Replace,
    /// Write a temporary file; delete `.bak`; rename the original to `.bak`, and the new one into place.
    AutoCad,
    /// As AutoCAD, but the original goes to `~WRL0001.tmp`, which is then deleted.
    Word,
    /// Write a temporary file; delete the original; rename.
    Excel,
    /// Rename the original to `name~`; create, write, `fsync`; delete `name~`.
    Vim,
}

impl Pattern {
    /// Whether the name is unused for a moment.
    pub fn vacates(self) -> bool {
        matches!(self, Self::AutoCad | Self::Word | Self::Excel | Self::Vim)
    }

    /// Whether an empty file has the name for a moment, on every node of the site.
    pub fn empties(self) -> bool {
        matches!(self, Self::Create | Self::Redirect | Self::Vim)
    }

    /// Whether the file has its real name while it is being written.
    pub fn in_place(self) -> bool {
        self.empties() || matches!(self, Self::Truncate | Self::Fsync | Self::Patch)
    }
}

/// What came back.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// Success, and nothing more.
    Done,
    /// An error. Some of the call's steps may have taken effect.
    Failed(Error),
    /// The client died, or is still waiting.
    Unknown,
    /// What a read or `stat` found.
    Saw(Seen),
    /// The versions that some bytes were, or began as.
    Glimpsed(Vec<Version>),
    /// A lock was held.
    Held(Held),
    /// `tentative` or `committed`.
    State(String),
    /// A listing, as it came.
    Names(Vec<String>),
    /// A collection's items, as they came. A line that is no item is `None`.
    Items(Vec<Option<u64>>),
    /// The answer of `hawser status`.
    Status(Status),
    /// The answer of `hawser conflicts`.
    Conflicts(Vec<Conflict>),
    /// Everything in the tree, by path.
    Tree(BTreeMap<String, Entry>),
}

/// Why a call failed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Error {
    /// From a system call; `None` from a command.
    pub errno: Option<i32>,
    /// Which step failed, and how.
    pub text: String,
    /// When its file was opened, if by an earlier call. Any fault since may be the cause.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opened: Option<Micros>,
}

impl Error {
    /// One that has no number.
    pub fn plain(text: impl Into<String>) -> Self {
        Self { errno: None, text: text.into(), opened: None }
    }

    /// Whether it is one of these.
    pub fn is(&self, errors: &[Errno]) -> bool {
        errors.iter().any(|error| self.errno == Some(error.raw_os_error()))
    }

    /// The same error, on a file that has been open since this time.
    pub fn since(self, opened: Micros) -> Self {
        Self { opened: Some(opened), ..self }
    }

    /// The same error, in a named step.
    pub fn during(self, step: &str) -> Self {
        Self { text: format!("{step}: {}", self.text), ..self }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self { errno: error.raw_os_error(), text: error.to_string(), opened: None }
    }
}

impl From<Errno> for Error {
    fn from(errno: Errno) -> Self {
        io::Error::from(errno).into()
    }
}

/// What was at a path.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Seen {
    /// Exactly this version.
    Whole(Version),
    /// Something else, which perhaps begins as this version does.
    Torn(Option<Version>),
    /// A file of no bytes.
    Empty,
    /// No such name.
    Missing,
    /// A file of this many bytes, which was not opened.
    Size(u64),
}

/// The fields of `hawser status --json` that the checks use.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The end of the commit log here.
    pub committed_csn: u64,
    /// Entries without a CSN.
    pub tentative_entries: u64,
    /// Content that has yet to arrive.
    pub incoming_bytes: u64,
    /// Equal for equal trees.
    pub tree_digest: String,
    /// What the node says is wrong.
    #[serde(default)]
    pub alarms: Vec<Alarm>,
}

/// One alarm in a [`Status`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Alarm {
    /// As `docs/operations.md` lists them.
    pub kind: String,
    /// For people.
    pub message: String,
}

/// One item of `hawser conflicts --json`. Its paths are from the top of the mount.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Conflict {
    /// What clashed.
    pub kind: String,
    /// Where.
    pub path: String,
    /// The conflict copy, if there is one.
    pub copy_path: Option<String>,
    /// Whose change was not applied as asked.
    pub site: String,
}

/// One thing in a surveyed tree.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// All that must be equal everywhere: type, mode, owner, extended attributes, time and bytes.
    pub replicated: String,
    /// What a file holds.
    pub seen: Option<Seen>,
    /// What a collection holds, or a dial shows.
    pub items: Option<Vec<Option<u64>>>,
    /// A file's or directory's `user.hawser.state`.
    pub state: Option<String>,
    /// How often its directory listed it, beyond once.
    pub repeats: usize,
}
