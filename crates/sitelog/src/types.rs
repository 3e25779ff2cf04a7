//! The types that openraft is instantiated with. Inside this crate a node's id is its bare number.

use std::fmt;

use bytes::Bytes;
use hawser_model::Founding;
use openraft::alias;
use serde::{Deserialize, Serialize};

use crate::submit::Handling;

openraft::declare_raft_types!(pub(crate) Types: D = Batch, R = ());

pub(crate) type Raft = openraft::Raft<Types, crate::applier::Machine>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LeaderId = alias::LeaderIdOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Membership = alias::MembershipOf<Types>;
/// A membership, and the entry that brought it in.
pub(crate) type Roster = alias::StoredMembershipOf<Types>;

/// The lower bits of a term count elections, and the upper are the site's [`Founding`]. So no election among
/// the nodes of an earlier one can outrank it.
const ELECTION_BITS: u32 = 24;

pub(crate) fn first_term(founding: Founding) -> u64 {
    founding.0 << ELECTION_BITS
}

pub(crate) fn founding_of(leader: LeaderId) -> Founding {
    Founding(leader.term >> ELECTION_BITS)
}

/// What one node submits at one time: the payload of an ordinary entry.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub node: u64,
    /// Tells this run of the node from its earlier ones.
    pub run: u64,
    /// A batch takes effect only if this is above that of the node's last one in the same lane.
    pub serial: u64,
    pub handling: Handling,
    pub commands: Vec<Bytes>,
    /// Drawn by the leader, in case this batch begins an era.
    pub nonce: u64,
    /// Set by the leader: the time that passes before the commands.
    pub elapsed_ms: u64,
    /// The site may have forgotten entries from this index on.
    pub cold_from: Option<u64>,
}

impl fmt::Display for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "batch {} of node {:016x}: {} commands", self.serial, self.node, self.commands.len())
    }
}

/// Leaves the commands out, since they hold users' file names.
impl fmt::Debug for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A little more than the room that `command` takes in an entry.
pub(crate) fn command_bytes(command: &Bytes) -> usize {
    command.len() + 8
}

/// How the batch in `entry` is handled. Raft's own entries are ordinary ones.
pub(crate) fn handling(entry: &Entry) -> Handling {
    match &entry.payload {
        openraft::EntryPayload::Normal(batch) => batch.handling,
        _ => Handling::Ordinary,
    }
}

/// About the room that `entry` takes.
pub(crate) fn entry_bytes(entry: &Entry) -> usize {
    64 + match &entry.payload {
        openraft::EntryPayload::Normal(batch) => batch.commands.iter().map(command_bytes).sum(),
        _ => 0,
    }
}

/// The entry that makes `membership` the site's, as if `leader` had written it at `index`.
pub(crate) fn membership_entry(leader: LeaderId, index: u64, membership: Membership) -> Entry {
    Entry { log_id: LogId::new(leader, index), payload: openraft::EntryPayload::Membership(membership) }
}
