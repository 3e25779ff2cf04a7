//! One checker for each promise. None of them is told how the replica does its work.

pub mod called;
pub mod events;
pub mod finality;
pub mod gone;
pub mod holds;
pub mod kept;
pub mod late;
pub mod locks;
pub mod logs;
pub mod posix;
pub mod private;
pub mod replacement;
pub mod replica;
pub mod saves;
mod stale;
pub mod superseded;
mod unread;
pub mod waits;

use std::fmt;

/// What Hawser promises, and the simulator checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// No cycle, orphan or duplicate name.
    ValidTree,
    /// Any two committed logs agree on their common prefix, and an entry's name means one entry.
    OneOrder,
    /// A site shows its own saves.
    OwnSaves,
    /// A local call has exactly its POSIX effect.
    Posix,
    /// A save by replacement makes a new version of the same file.
    SameFile,
    /// A name does not vanish only because bytes are late.
    LateBytes,
    /// A replica shows what the naive reference does.
    Reference,
    /// Whatever was not applied as asked has a conflict record, and nothing else has.
    Records,
    /// Other sites never see a file that is still open and was not synced.
    NoHalfWritten,
    /// No other site changes what a locked file's name stands for.
    LocksHold,
    /// Nothing is called committed before it is safe ashore.
    NeverEarly,
    /// What has been called committed stays so, for as long as it is shown at the same place.
    CommitIsFinal,
    /// Digests are equal exactly when trees are.
    Digest,
    /// Every change is announced, and only this site changes the bytes under an inode number.
    Events,
    /// A site has the bytes of all that it shows, and a site somewhere has those of all that is wanted.
    Bytes,
    /// Honest peers are never refused, and a refusal changes nothing.
    Protocol,
    /// Once faults and edits stop, all sites show the same tree, all of it committed.
    Convergence,
    /// In the end every save is visible, unless someone who could see it replaced it.
    NoLostSave,
    /// In the end no save is visible that was overwritten by someone who could see it.
    NoSupersededSave,
    /// Whoever replaces or removes another site's version without having read it leaves a copy or a record.
    Unread,
    /// A history without concurrency has no conflict.
    NoNeedlessConflict,
    /// No outcome lets anybody read what was saved where they could not.
    Private,
    /// An entry that reaches the primary under keys which it knows to be void changes nothing that others have made.
    VoidKeys,
    /// No input makes a replica stop.
    NoPanic,
    /// No input makes a replica go round in circles.
    Terminates,
}

impl Promise {
    /// The promise is broken, as `detail` tells.
    pub fn broken(self, detail: impl Into<String>) -> Violation {
        Violation { promise: self, detail: detail.into() }
    }
}

/// A broken promise.
#[derive(Clone, Debug)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} is broken: {}", self.promise, self.detail)
    }
}

impl std::error::Error for Violation {}

/// The result of anything that the checkers watch.
pub type Checked<T = ()> = Result<T, Violation>;

/// Returns a violation of `$promise` unless `$holds`.
macro_rules! ensure {
    ($holds:expr, $promise:expr, $($detail:tt)+) => {{
        let holds: bool = $holds;
        if !holds {
            return Err($promise.broken(format!($($detail)+)));
        }
    }};
}
pub(crate) use ensure;
