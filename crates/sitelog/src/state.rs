//! The log's own part of the replicated state: how far it is applied, who the members are, and which batches have had their turn.
//!
//! **A batch takes effect once, and only after the one before it in its lane.** The leader asks a copy of this state before it
//! executes, and every node records the batch as it applies the outcome. For example, batch 8 overtakes batch 7 on the
//! network, and is refused. Then 7 is executed, then 8 when it is sent again, and a late copy of 7 is a repeat.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use hawser_model::{Added, codec};
use openraft::EntryPayload;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::history::History;
use crate::machine::{Era, Index, Notes};
use crate::submit::{Handling, LANES};
use crate::types::{Entry, LeaderId, LogId, Membership, Roster, Tag, founding_of};

/// The keys of three notes. Every other holds sessions, under its node's id.
pub(crate) const POSITION: u64 = u64::MAX;
pub(crate) const MEMBERS: u64 = u64::MAX - 1;
pub(crate) const HISTORY: u64 = u64::MAX - 2;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Position {
    pub applied: Option<LogId>,
    /// Whose era it is.
    leader: Option<LeaderId>,
    /// The index at which the last cold era began.
    pub cold_at: Option<u64>,
    /// The first of an earlier release's commands that was executed after the upgrade. See [`crate::upgrade`].
    #[serde(with = "Added::<4503>")]
    pub upgraded_at: Option<u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Members {
    pub roster: Roster,
    /// Former members, which must not come back: eight bytes for each node that the site ever lost.
    pub removed: BTreeSet<u64>,
    /// How often the site has gone from one voter to more.
    pub growths: u64,
    /// The nodes that came through a recovery, and have had no vote since.
    #[serde(with = "Added::<4502>")]
    pub survivors: BTreeSet<u64>,
}

/// A node's last batch in one lane. The replies are here because the node may learn of its batch only from a snapshot.
#[derive(Serialize, Deserialize)]
pub(crate) struct Session {
    pub run: u64,
    pub serial: u64,
    index: Index,
    replies: Vec<Bytes>,
    /// The same for those before it that the node was still waiting for, latest first.
    #[serde(with = "Added::<4504>")]
    earlier: Vec<(Index, Vec<Bytes>)>,
}

impl Session {
    fn batches(&self) -> impl Iterator<Item = (Index, &Vec<Bytes>)> {
        let earlier = self.earlier.iter().map(|(index, replies)| (*index, replies));
        std::iter::once((self.index, &self.replies)).chain(earlier)
    }

    /// Where a batch took effect, and its replies. `None` if it has not.
    pub fn replies_to(&self, run: u64, serial: u64) -> Option<(Index, &Vec<Bytes>)> {
        self.batches().nth(self.serial.checked_sub(serial)? as usize).filter(|_| run == self.run)
    }
}

/// One for each lane in which the node has submitted anything.
pub(crate) type Sessions = [Option<Arc<Session>>; LANES];

/// Whether a batch is to be executed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Turn {
    Now,
    Past,
    NotYet,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub position: Position,
    pub members: Arc<Members>,
    pub sessions: BTreeMap<u64, Sessions>,
    pub history: Arc<History>,
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    codec::decode(bytes).map_err(io::Error::other)
}

impl State {
    pub fn from_notes(notes: Notes) -> io::Result<Self> {
        let mut state = Self::default();
        for (key, note) in notes {
            match key {
                POSITION => state.position = decode(&note)?,
                MEMBERS => state.members = decode(&note)?,
                HISTORY => state.history = decode(&note)?,
                node => drop(state.sessions.insert(node, decode(&note)?)),
            }
        }
        Ok(state)
    }

    pub fn keys(&self) -> BTreeSet<u64> {
        self.sessions.keys().copied().chain([POSITION, MEMBERS, HISTORY]).collect()
    }

    pub fn note(&self, key: u64) -> Option<Bytes> {
        Some(Bytes::from(match key {
            POSITION => codec::encode(&self.position),
            MEMBERS => codec::encode(&self.members),
            HISTORY => codec::encode(&self.history),
            node => codec::encode(self.sessions.get(&node)?),
        }))
    }

    fn session(&self, tag: &Tag) -> Option<&Session> {
        self.sessions.get(&tag.node)?[tag.handling.lane()].as_deref()
    }

    /// For each node, the run that has had the last turn in its ordinary lane.
    pub fn latest_runs(&self) -> BTreeMap<u64, u64> {
        let run = |sessions: &Sessions| Some(sessions[Handling::Ordinary.lane()].as_ref()?.run);
        self.sessions.iter().filter_map(|(node, sessions)| Some((*node, run(sessions)?))).collect()
    }

    pub fn turn_of(&self, tag: &Tag) -> Turn {
        match self.session(tag) {
            _ if self.members.roster.get_node(&tag.node).is_none() => Turn::NotYet,
            Some(last) if tag.serial <= last.serial => Turn::Past,
            Some(last) if (tag.run, tag.serial) == (last.run, last.serial + 1) => Turn::Now,
            _ if tag.awaited == 0 => Turn::Now,
            _ => Turn::NotYet,
        }
    }

    /// The era that must begin before `leader` executes a batch, if any.
    pub fn era_before(&self, leader: LeaderId, cold_from: Option<u64>, nonce: u64) -> Option<Era> {
        let cold = cold_from > self.position.cold_at;
        (cold || self.position.leader != Some(leader)).then_some(Era { nonce, cold })
    }

    /// Notes that a batch has had its turn.
    pub fn record(&mut self, at: LogId, tag: &Tag, era: Option<Era>, replies: Vec<Bytes>) {
        if let Some(era) = era {
            Arc::make_mut(&mut self.history).mix(at.index, &[era.nonce]);
            self.position.leader = Some(at.leader_id);
            self.position.cold_at = if era.cold { Some(at.index) } else { self.position.cold_at };
        }
        let earlier = self.session(tag).into_iter().flat_map(Session::batches).take(tag.awaited.into());
        let earlier = earlier.map(|(index, replies)| (index, replies.clone())).collect();
        let session = Session { run: tag.run, serial: tag.serial, index: Index(at.index), replies, earlier };
        self.sessions.entry(tag.node).or_default()[tag.handling.lane()] = Some(Arc::new(session));
    }

    pub fn change_members(&mut self, log_id: LogId, membership: Membership) {
        let Members { roster, removed, growths, survivors } = Arc::make_mut(&mut self.members);
        *growths += u64::from(roster.voter_ids().count() == 1 && membership.voter_ids().count() > 1);
        if roster.log_id().is_some_and(|id| founding_of(id.leader_id) < founding_of(log_id.leader_id)) {
            survivors.extend(membership.nodes().map(|(id, _)| *id));
        }
        survivors
            .retain(|&id| membership.get_node(&id).is_some() && membership.voter_ids().all(|it| it != id));
        removed.extend(roster.nodes().map(|(id, _)| *id).filter(|id| membership.get_node(id).is_none()));
        self.sessions.retain(|id, _| membership.get_node(id).is_some());
        *roster = Roster::new(Some(log_id), membership);
    }
}

/// The notes of a machine that has applied only the entry that founds its site.
pub(crate) fn notes_after_founding(Entry { log_id, payload }: Entry) -> Notes {
    let EntryPayload::Membership(membership) = payload else {
        unreachable!("a site begins with its members")
    };
    let members = Members { roster: Roster::new(Some(log_id), membership), ..Members::default() };
    let position = Position { applied: Some(log_id), ..Position::default() };
    let state = State { position, members: Arc::new(members), ..State::default() };
    state.keys().into_iter().filter_map(|key| Some((key, state.note(key)?))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_has_its_turn_once_and_after_the_one_before_it() {
        let at = |index| LogId::new(LeaderId { term: 1, node_id: 1 }, index);
        let tag = |run, serial, awaited| Tag { node: 1, run, serial, awaited, handling: Handling::Ordinary };
        let mut state = State::default();
        assert_eq!(state.turn_of(&tag(1, 7, 0)), Turn::NotYet, "it is no member");
        state.change_members(at(0), Membership::new_with_defaults(vec![[1].into()], []));
        assert_eq!(state.turn_of(&tag(1, 8, 1)), Turn::NotYet);
        for (serial, awaited) in [(7, 0), (8, 1), (9, 1)] {
            assert_eq!(state.turn_of(&tag(1, serial, awaited)), Turn::Now);
            state.record(at(serial), &tag(1, serial, awaited), None, Vec::new());
            assert_eq!(state.turn_of(&tag(1, 7, 0)), Turn::Past);
        }
        let session = state.session(&tag(1, 0, 0)).unwrap();
        let known = [7, 8, 9, 10].map(|serial| Some(session.replies_to(1, serial)?.0.0));
        assert_eq!(known, [None, Some(8), Some(9), None]);

        state.record(at(10), &tag(2, 10, 0), None, Vec::new());
        assert_eq!(state.turn_of(&tag(1, 11, 1)), Turn::NotYet, "a later run has taken the place before it");
    }
}
