//! What can go wrong. The lack of a majority is not here: calls wait for one.

use std::io;
use std::path::PathBuf;

use hawser_model::NodeId;
use serde::{Deserialize, Serialize};

/// Why a node's log could not be opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Part of the node's history is gone, and there is no neighbour to get it from.
    #[error(
        "the site log in {dir} is damaged ({reason}), and the site has no other node to repair it from; \
         `hawser reset --log` keeps all that was saved before the damage, also what has not been sent"
    )]
    Damaged {
        /// The log's directory.
        dir: PathBuf,
        /// What was found.
        reason: String,
    },
    /// A log is never founded twice.
    #[error("{0} already holds a site log")]
    Exists(PathBuf),
    /// The disk, or the state machine, failed.
    #[error("cannot open the site log: {0}")]
    Io(#[from] io::Error),
}

/// Why a node's log has stopped for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stopped {
    /// As asked.
    #[error("the node is shutting down")]
    ShutDown,
    /// By an administrator, by a recovery, or because another node took its address.
    #[error(
        "this node was removed from its site; to use the machine again, join with an empty data directory"
    )]
    Removed,
    /// It had served, when it found that the site has gone on with another history.
    #[error(
        "the site's other nodes have gone on from a backup, without entries that this node has applied; \
         if it is started again, it delivers what only it has, and catches up from them"
    )]
    Forked,
    /// Another process has started as this node since this one did.
    #[error(
        "a copy of this node's disk has been started, and has taken its place in the site; \
         to go back to this one, stop the copy first"
    )]
    Fenced,
}

/// Why a command got no reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// It was not submitted.
    #[error("a command of {0} bytes is too large for the site log")]
    TooLarge(usize),
    /// It may still take effect.
    #[error(transparent)]
    Stopped(#[from] Stopped),
}

/// Why a node was not removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RemoveError {
    /// It never was a member.
    #[error("the site has no node {0}")]
    Unknown(NodeId),
    /// The site would stop.
    #[error(
        "without node {0}, too few running nodes would remain to form a majority; start or add one first"
    )]
    Needed(NodeId),
    /// This node stopped before it knew the outcome.
    #[error("this node stopped; ask another whether the removal took effect")]
    Stopped,
}

/// Why a site was not recovered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RecoverError {
    /// Force is not needed.
    #[error("the site has a working majority, so there is nothing to recover; remove the lost nodes instead")]
    NotNeeded,
    /// No survivor has any of the site's history.
    #[error(
        "no reachable node holds any of the site's log; start one that does, or restore one from a backup"
    )]
    NothingLeft,
    /// What was agreed to is no longer what would be done.
    #[error("nodes have come or gone since the plan was made; nothing was changed, so look at it again")]
    PlanChanged,
    /// See [`SiteLog::outdated_by`](crate::SiteLog::outdated_by).
    #[error("this node has run apart from its site's other nodes, and cannot take their place")]
    Outdated,
    /// The outcome is unknown.
    #[error("the node that was to carry on did not answer; look at the site's status, and try again")]
    NoAnswer,
}
