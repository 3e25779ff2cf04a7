//! Queues of tentative operations on disk, in timestamp order.

use hawser_model::{Lamport, ObjectId, Origin};
use hawser_rules::Context;
use hawser_tree::storage::{Key, Rows, Table, Txn, decode_row};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// An operation's position among tentative ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Rank(Lamport, Origin, u64);

/// Which queue.
#[derive(Clone, Copy)]
pub(super) enum Line {
    /// The operations on one object.
    Object(ObjectId),
    /// The moves of all directories.
    Moves,
}

/// What is known of a queue without reading it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Queue {
    length: u64,
    /// Nothing in it lies outside these. Reads start at the first, and so pass no deleted rows.
    bounds: Option<(Rank, Rank)>,
    /// It has had operations of several origins. Those of one commit in the order of their timestamps.
    mixed: bool,
}

impl Rank {
    pub fn of(context: &Context) -> Self {
        Self(context.arrival.lamport, context.arrival.origin, context.arrival.index)
    }

    pub fn lamport(self) -> Lamport {
        self.0
    }

    pub fn successor(self) -> Self {
        Self(self.0, self.1, self.2 + 1)
    }
}

impl Line {
    fn table(self) -> Table {
        match self {
            Self::Object(_) => Table::Pending,
            Self::Moves => Table::Moves,
        }
    }

    fn prefix(self) -> Key {
        match self {
            Self::Object(id) => Key::of(id),
            Self::Moves => Key::new(),
        }
    }

    pub fn key(self, Rank(lamport, origin, index): Rank) -> Key {
        self.prefix().number(lamport.0).origin(origin).number(index)
    }
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn length(&self) -> u64 {
        self.length
    }

    /// Returns whether it went at the back.
    pub fn insert<T: Serialize>(&mut self, txn: &mut Txn, line: Line, rank: Rank, value: &T) -> bool {
        txn.put(line.table(), line.key(rank), value);
        let (low, high) = self.bounds.unwrap_or((rank, rank));
        let (bounds, mixed) =
            (Some((low.min(rank), high.max(rank))), self.length > 0 && self.mixed || rank.1 != low.1);
        *self = Self { length: self.length + 1, bounds, mixed };
        rank >= high
    }

    /// Returns whether it was at the front.
    pub fn remove(&mut self, txn: &mut Txn, line: Line, rank: Rank) -> bool {
        let (low, high) = self.bounds.expect("a tentative operation is in its queue");
        let key = line.key(rank);
        let first = || txn.scan(line.table(), line.prefix().as_ref(), line.key(low).as_ref()).next();
        let at_front = !self.mixed
            || self.length == 1
            || rank == low
            || first().is_some_and(|(first, _)| first == key.as_ref());
        txn.delete(line.table(), key);
        self.length -= 1;
        self.bounds = (self.length > 0).then_some((if at_front { rank } else { low }, high));
        at_front
    }

    /// Says that its items may leave in any order from now on.
    pub fn mix(&mut self) {
        self.mixed = true;
    }

    /// The row of its only item, if that is known without a scan.
    pub fn only_row(&self, line: Line) -> Option<(Table, Key)> {
        self.bounds.filter(|(low, high)| low == high).map(|(only, _)| (line.table(), line.key(only)))
    }

    /// What comes after `last`, or else all of it. Taking more than there is passes deleted rows.
    pub fn after<'r, T: DeserializeOwned>(
        &self,
        rows: &'r dyn Rows,
        line: Line,
        last: Option<Rank>,
    ) -> impl Iterator<Item = T> + use<'r, T> {
        let from = self.bounds.map(|(low, _)| last.map_or(low, Rank::successor));
        let rows = from.map(|from| rows.scan(line.table(), line.prefix().as_ref(), line.key(from).as_ref()));
        rows.into_iter().flatten().map(move |(_, value)| decode_row(line.table(), &value))
    }
}
