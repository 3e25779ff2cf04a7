//! The types that openraft is instantiated with. Inside this crate a node's id is its bare number.

use std::fmt;

use bytes::Bytes;
use hawser_model::Founding;
use openraft::{EntryPayload, alias};
use serde::{Deserialize, Serialize};

use crate::machine::Era;
use crate::submit::Handling;

openraft::declare_raft_types!(pub(crate) Types: D = Payload, R = ());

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

/// Names a batch: the commands that one node submits at one time.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Tag {
    pub node: u64,
    /// Tells this run of the node from its earlier ones.
    pub run: u64,
    /// A batch takes effect only if this is above that of the node's last one in the same lane.
    pub serial: u64,
    /// How many of those just before it the node is still waiting for.
    pub awaited: u8,
    pub handling: Handling,
}

/// A batch on its way to the leader.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub tag: Tag,
    pub commands: Vec<Bytes>,
    /// The site may have forgotten entries from this index on.
    pub cold_from: Option<u64>,
}

/// What an ordinary entry holds.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Payload {
    /// See [`crate::upgrade`].
    Commands(Batch),
    /// Some of a long outcome. It is void unless the rest follows directly.
    Part(Bytes),
    Executed(Executed),
}

/// A batch that the leader has executed.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Executed {
    pub tag: Tag,
    /// The era that began with it.
    pub era: Option<Era>,
    /// How many entries before this one have parts of its outcome.
    pub earlier_parts: usize,
    pub last_part: Bytes,
}

impl Executed {
    /// `None` if some of the earlier `parts` are lacking.
    pub fn outcome(&self, mut parts: Vec<Bytes>) -> Option<Bytes> {
        parts.push(self.last_part.clone());
        (parts.len() - 1 == self.earlier_parts)
            .then(|| if let [only] = &parts[..] { only.clone() } else { parts.concat().into() })
    }
}

/// A batch as the releases that logged commands did. See [`Tag`] and [`Proposal`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub node: u64,
    pub run: u64,
    pub serial: u64,
    pub handling: Handling,
    pub commands: Vec<Bytes>,
    /// In case this batch begins an era.
    pub nonce: u64,
    pub elapsed_ms: u64,
    pub cold_from: Option<u64>,
}

/// An entry as those releases wrote it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct OldEntry {
    pub log_id: LogId,
    pub payload: OldPayload,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum OldPayload {
    Blank,
    Commands(Batch),
    Membership(Membership),
}

impl From<OldEntry> for Entry {
    fn from(OldEntry { log_id, payload }: OldEntry) -> Self {
        let payload = match payload {
            OldPayload::Blank => EntryPayload::Blank,
            OldPayload::Commands(batch) => EntryPayload::Normal(Payload::Commands(batch)),
            OldPayload::Membership(membership) => EntryPayload::Membership(membership),
        };
        Self { log_id, payload }
    }
}

impl fmt::Display for Payload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Commands(Batch { node, serial, .. })
            | Self::Executed(Executed { tag: Tag { node, serial, .. }, .. }) => {
                write!(f, "batch {serial} of node {node:016x}")
            }
            Self::Part(part) => write!(f, "{} bytes of an outcome", part.len()),
        }
    }
}

/// Leaves the content out, since it holds users' file names.
impl fmt::Debug for Payload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

pub(crate) fn has_commands(entry: &Entry) -> bool {
    matches!(entry.payload, EntryPayload::Normal(Payload::Commands(_)))
}

/// A little more than the room that a command or a reply takes.
pub(crate) fn command_bytes(command: &Bytes) -> usize {
    command.len() + 8
}

/// How the batch in `entry` is handled. Entries of other kinds are ordinary ones.
pub(crate) fn handling(entry: &Entry) -> Handling {
    match &entry.payload {
        EntryPayload::Normal(Payload::Executed(executed)) => executed.tag.handling,
        _ => Handling::Ordinary,
    }
}

/// About the room that `entry` takes.
pub(crate) fn entry_bytes(entry: &Entry) -> usize {
    64 + match &entry.payload {
        EntryPayload::Normal(Payload::Commands(batch)) => batch.commands.iter().map(command_bytes).sum(),
        EntryPayload::Normal(Payload::Part(part)) => part.len(),
        EntryPayload::Normal(Payload::Executed(executed)) => executed.last_part.len(),
        _ => 0,
    }
}

/// The entry that makes `membership` the site's, as if `leader` had written it at `index`.
pub(crate) fn membership_entry(leader: LeaderId, index: u64, membership: Membership) -> Entry {
    Entry { log_id: LogId::new(leader, index), payload: EntryPayload::Membership(membership) }
}
