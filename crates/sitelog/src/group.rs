//! The site's nodes, as one of them sees them.

use std::collections::BTreeSet;
use std::fmt;

use hawser_model::NodeId;
use serde::{Deserialize, Serialize};

/// A node, and where to reach it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its id.
    pub id: NodeId,
    /// Passed to the [`Transport`](crate::Transport) as it is.
    pub address: String,
}

/// What a node is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// Orders the log.
    Leader,
    /// Serves and votes.
    Follower,
    /// Runs, but is new or has restarted, and does not yet count in full.
    CatchingUp,
    /// Has not answered lately.
    Down,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Leader => "leader",
            Self::Follower => "follower",
            Self::CatchingUp => "catching-up",
            Self::Down => "down",
        })
    }
}

/// One node of a [`Group`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Who it is.
    pub member: Member,
    /// What it is doing.
    pub role: Role,
    /// Whether it counts toward the majority.
    pub voter: bool,
    /// Whether it is up and applying the log. One whose disk is full or hangs is not, and its calls are stuck.
    pub applying: bool,
}

/// The site's nodes. This is a recent opinion: good for routing and for status, and no proof of
/// leadership.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Group {
    /// The leader, if one is known.
    pub leader: Option<NodeId>,
    /// Grows with each election.
    pub term: u64,
    /// Every member, in order of id.
    pub nodes: Vec<NodeStatus>,
    /// The voters: two sets while they are being changed.
    pub(crate) voters: Vec<BTreeSet<u64>>,
}

impl Group {
    /// Whether `holders` are a majority of the voters; during a change, of both the old and the new.
    pub fn is_majority(&self, holders: &[NodeId]) -> bool {
        !self.voters.is_empty()
            && self.voters.iter().all(|voters| is_majority(voters, |id| holders.contains(&NodeId(id))))
    }
}

/// Whether more than half of `voters` pass the test.
pub(crate) fn is_majority(voters: &BTreeSet<u64>, test: impl Fn(u64) -> bool) -> bool {
    2 * voters.iter().filter(|&&id| test(id)).count() > voters.len()
}
