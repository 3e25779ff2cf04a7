//! The log in memory, and the records that change it.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use hawser_model::codec;
use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};

use crate::machine::Logged;
use crate::submit::Handling;
use crate::types::{Entry, LogId, OldEntry, Payload, Roster, Vote, entry_bytes, handling};

/// One change to the log.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Record {
    /// Only read.
    AppendOld(OldEntry),
    Vote(Vote),
    /// Drops the entries from this index on.
    Truncate(u64),
    /// Drops the entries up to this one.
    Purge(LogId),
    /// Drops every entry, and resumes after this one.
    Reset(Option<LogId>),
    Incomplete(bool),
    /// Changes nothing, but says that every entry so far has a lower index than this. See `salvage`.
    End(u64),
    Append(Entry),
}

impl Record {
    /// The records of one frame, with [`Self::AppendOld`] turned into [`Self::Append`].
    pub(super) fn decode_all(body: &[u8]) -> Result<impl Iterator<Item = Self>, codec::DecodeError> {
        Ok(codec::decode::<Vec<Self>>(body)?.into_iter().map(|record| match record {
            Self::AppendOld(entry) => Self::Append(entry.into()),
            record => record,
        }))
    }

    pub(super) fn index(&self) -> Option<u64> {
        match self {
            Self::Append(entry) => Some(entry.log_id.index),
            _ => None,
        }
    }

    /// Whether it must be on the disk before it is acknowledged.
    pub(super) fn needs_sync(&self) -> bool {
        !matches!(self, Self::Append(entry) if handling(entry) == Handling::Unsynced)
    }

    pub(super) fn bytes(&self) -> usize {
        match self {
            Self::Append(entry) => entry_bytes(entry),
            _ => 32,
        }
    }
}

/// All of the log but its entries.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Head {
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    /// The node is known to lack entries that it may once have acknowledged.
    pub incomplete: bool,
}

impl Head {
    pub(super) fn play(&mut self, record: &Record) {
        match *record {
            Record::Vote(vote) => self.vote = Some(vote),
            Record::Purge(last) => self.purged = Some(last),
            Record::Reset(last) => self.purged = last,
            Record::Incomplete(incomplete) => self.incomplete = incomplete,
            Record::AppendOld(_) | Record::Append(_) | Record::Truncate(_) | Record::End(_) => {}
        }
    }
}

/// Its size is bounded by purging: see `upkeep`.
#[derive(Default)]
pub(crate) struct Log {
    pub head: Head,
    pub entries: BTreeMap<u64, Entry>,
    /// Those of the entries that change the membership.
    rosters: Vec<Roster>,
    bytes: usize,
}

impl Log {
    pub fn play(&mut self, record: Record) {
        self.head.play(&record);
        let dropped = match record {
            Record::Vote(_) | Record::Incomplete(_) | Record::End(_) => return,
            Record::AppendOld(entry) => return self.play(Record::Append(entry.into())),
            Record::Append(entry) => {
                if let EntryPayload::Membership(membership) = &entry.payload {
                    self.rosters.push(Roster::new(Some(entry.log_id), membership.clone()));
                }
                self.bytes += entry_bytes(&entry);
                self.entries.insert(entry.log_id.index, entry);
                return;
            }
            Record::Truncate(from) => self.entries.split_off(&from),
            Record::Purge(last) => {
                let kept = self.entries.split_off(&(last.index + 1));
                std::mem::replace(&mut self.entries, kept)
            }
            Record::Reset(_) => std::mem::take(&mut self.entries),
        };
        self.bytes -= dropped.values().map(entry_bytes).sum::<usize>();
        self.rosters.retain(|roster| roster.log_id().is_some_and(|id| !dropped.contains_key(&id.index)));
    }

    pub fn last(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).or(self.head.purged)
    }

    /// What the entries at `indexes` hold for the machine. An outcome whose first parts were purged has been synced, and is left out.
    pub fn logged(&self, indexes: impl RangeBounds<u64>) -> Vec<Logged> {
        let (mut all, mut parts, mut next) = (Vec::new(), Vec::new(), 0);
        for (&index, entry) in self.entries.range(indexes) {
            // A damaged log has gaps.
            if std::mem::replace(&mut next, index + 1) != index {
                parts.clear();
            }
            match &entry.payload {
                EntryPayload::Normal(Payload::Part(part)) => parts.push(part.clone()),
                EntryPayload::Normal(Payload::Executed(it)) => {
                    all.extend(it.outcome(std::mem::take(&mut parts)).map(Logged::Outcome))
                }
                EntryPayload::Normal(Payload::Commands(it)) => {
                    all.extend(it.commands.iter().cloned().map(Logged::Command))
                }
                EntryPayload::Blank | EntryPayload::Membership(_) => parts.clear(),
            }
        }
        all
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The newest membership, committed or not, given the last one that was `applied`.
    pub fn roster<'a>(&'a self, applied: &'a Roster) -> &'a Roster {
        self.rosters.last().filter(|roster| roster.log_id() > applied.log_id()).unwrap_or(applied)
    }

    /// Whether the log can carry on from a state machine that has applied up to `applied`.
    pub fn continues(&self, applied: Option<LogId>) -> bool {
        applied == self.head.purged
            || applied.is_some_and(|id| self.entries.get(&id.index).is_some_and(|entry| entry.log_id == id))
    }

    pub(super) fn is_contiguous(&self) -> bool {
        self.entries.keys().copied().eq(self.head.purged.next_index()..self.last().next_index())
    }
}
