//! What the nodes of a site say to each other.

use bytes::Bytes;
use hawser_model::{Added, Founding};
use openraft::alias::SnapshotMetaOf;
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, TransferLeaderResponse};
use openraft::raft::{VoteRequest, VoteResponse};
use serde::{Deserialize, Serialize};

use crate::admission::Report;
use crate::error::{RecoverError, RemoveError};
use crate::history::Point;
use crate::machine::Index;
use crate::recovery::RecoveryPlan;
use crate::types::{LogId, Proposal, Types, Vote};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Request {
    Probe(Probe),

    // Raft's own. `run` is the sender's.
    Append {
        run: u64,
        request: AppendEntriesRequest<Types>,
    },
    PreVote(VoteRequest<Types>),
    Vote {
        request: VoteRequest<Types>,
        ticket: u64,
    },
    Transfer(TransferLeaderRequest<Types>),
    Snapshot {
        run: u64,
        transfer: u64,
        part: SnapshotPart,
    },

    // To the leader.
    Propose(Proposal),
    ReadIndex,
    Change(Change),

    /// To the survivor that is to carry on.
    Recover(RecoveryPlan),

    /// Asks for a chunk of a snapshot that `covers` that index. See [`crate::loan`].
    Borrow {
        transfer: u64,
        offset: u64,
        covers: Option<u64>,
    },
}

/// Asks for a [`Report`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Probe {
    pub address: String,
    pub run: u64,
    /// How far the sender has come.
    pub point: Option<Point>,
    /// The latest that the sender has had a part in, unless its disk is empty.
    pub founding: Option<Founding>,
    /// Whether the sender takes the receiver for a member.
    pub knows_you: bool,
    /// At `point`, no run of the sender had started after this one. See [`crate::fence`].
    #[serde(with = "Added::<4561>")]
    pub is_latest_start: bool,
}

/// A snapshot travels as numbered chunks of one stream of bytes.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum SnapshotPart {
    Chunk { offset: u64, bytes: Bytes },
    Install { bytes: u64, vote: Vote, meta: SnapshotMetaOf<Types> },
}

/// A change of membership. Each can be repeated without harm.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Change {
    /// Makes the sender a learner, or records its new address.
    Admit {
        address: String,
    },
    /// Makes the sender a voter.
    Promote,
    Remove(u64),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Response {
    Done,
    /// Not now, or not here: try again.
    Busy,
    /// The sender is no longer a member.
    Removed,
    Report {
        report: Box<Report>,
        ticket: u64,
        /// The receiver has applied something else than the sender.
        contradicts: bool,
        /// By what the receiver has applied, the sender is no longer a member.
        removed: bool,
    },
    Appended(Option<LogId>),
    Conflict(LogId),
    /// The receiver's vote, which deposes a leader with a lower one.
    Follows(Vote),
    Voted {
        response: VoteResponse<Types>,
        ticket: u64,
        cold_from: Option<u64>,
    },
    Transferred(TransferLeaderResponse<Types>),
    ReadIndex(Index),
    NotRemoved(RemoveError),
    NotRecovered(RecoverError),
    Lent(Bytes),
    /// To a probe: the sender has started again since, at this address.
    Fenced(Option<String>),
}
