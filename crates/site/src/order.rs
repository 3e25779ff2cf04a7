//! What goes in the site log, and what it does to the rows. Pure: every node gets the same result.

use hawser_model::{Content, NodeId, Time};
use hawser_replica::{Command, Executed, Refusal, Reply};
use hawser_sitelog::Era;
use hawser_tree::storage::{Key, Rows, Table, Txn, decode_row, load};
use hawser_tree::{Call, CallError, Event, Ino};
use serde::{Deserialize, Serialize};

use crate::bytes::Cargo;
use crate::leases;
use crate::locks::{self, Holding, Lock};

/// An order as the log holds it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stamped {
    pub by: NodeId,
    /// That node's wall clock, for display only.
    pub at: Time,
    pub order: Order,
    /// The bytes of a small file that the order names.
    pub cargo: Cargo,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Order {
    /// For the replica.
    Replica(Command),
    /// For the replica, unless the node has lost the locks that it took in this life.
    Fenced(Life, Command),
    /// For the replica, unless it would log something: other sites must hear only of what is durable.
    Unsynced(Command),
    /// Replaces what one owner holds of a file, unless another's lock is in the way.
    Hold(Ino, Holding),
    /// The node has started or is stopping, so nothing is open or locked there.
    LetGo,
    /// The leader gives a node up for dead. Void in any era but the one in which it looked.
    GiveUp { node: NodeId, era: u64 },
    /// Changes who may hold a lease.
    Lease(leases::Step),
    /// Succeeds only the first time.
    Claim([u8; 16]),
    /// Changes nothing itself, but like any order it makes a new leader's era begin, and time pass.
    Nothing,
}

impl Order {
    /// The program's call that this is.
    pub fn call(&self) -> Option<&Call> {
        match self {
            Self::Replica(Command::Call { call, .. })
            | Self::Fenced(_, Command::Call { call, .. })
            | Self::Unsynced(Command::Call { call, .. }) => Some(call),
            _ => None,
        }
    }

    /// The bytes that this would bring into the tree from this node.
    pub fn content(&self) -> Option<Content> {
        match self.call()? {
            Call::Create { body, .. } => body.bytes_apart(),
            Call::Save(save) => Some(save.content),
            _ => None,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    Done,
    Replica(Result<Reply, Refusal>),
    Granted(Life),
    InTheWay(Lock),
    Claimed,
    /// A fenced or unsynced command, or a claim, was not carried out.
    Refused,
    /// The order never entered the log.
    TooLarge,
}

impl Answer {
    pub fn into_reply(self) -> Result<Reply, Refusal> {
        match self {
            Self::Replica(reply) => reply,
            Self::TooLarge => Err(Refusal::Call(CallError::Invalid)),
            _ => unreachable!("a command has a reply"),
        }
    }
}

/// A span in which a node has kept its locks and open drafts, named by the log index that began it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Life(u64);

/// The kinds of row in [`Table::Host`], which are the first byte of their keys.
#[derive(Clone, Copy)]
pub(crate) enum Row {
    /// The nonce of the current era.
    Era = 0,
    /// When the latest command was made.
    Clock = 1,
    /// Node → its life, if it may hold anything.
    Life = 2,
    /// Inode → the locks on it.
    Locks = 3,
    /// The keys that have been claimed.
    Claimed = 4,
    /// The nodes that may hold a lease.
    Tenants = 5,
}

impl Row {
    pub fn key(self) -> Key {
        Key::new().bytes(&[self as u8])
    }

    /// All rows of a kind whose keys are numbers.
    pub fn all<T: serde::de::DeserializeOwned>(self, rows: &dyn Rows) -> Vec<(u64, T)> {
        let rows = rows.scan(Table::Host, &[self as u8], &[self as u8]);
        rows.map(|(key, value)| (Key::split_number(&key[1..]).0, decode_row(Table::Host, &value))).collect()
    }
}

/// The nonce of the latest era to have begun.
pub(crate) fn era(rows: &dyn Rows) -> u64 {
    load(rows, Table::Host, Row::Era.key()).unwrap_or_default()
}

/// The node's life, unless it has been given up and has done nothing since.
pub(crate) fn life(rows: &dyn Rows, node: NodeId) -> Option<Life> {
    load(rows, Table::Host, Row::Life.key().number(node.0))
}

/// What orders have done, beyond changing rows.
#[derive(Default)]
pub(crate) struct Effects {
    pub events: Vec<(Option<NodeId>, Event)>,
    pub locks_changed: bool,
    /// A program made a call.
    pub called: bool,
}

/// Carries out orders.
pub(crate) struct Executor<'a> {
    pub txn: Txn<'a>,
    pub effects: &'a mut Effects,
}

impl Executor<'_> {
    /// Starts a leadership. Each has an origin of its own, so that no disk, however old, can make the
    /// site give two entries one name.
    pub fn begin(&mut self, era: Era) {
        self.txn.put(Table::Host, Row::Era.key(), &era.nonce);
        if let Some(at) = load(&self.txn, Table::Host, Row::Clock.key()) {
            let _ = self.run(at, &Command::Restart { nonce: era.nonce as u32, cold: era.cold });
        }
    }

    pub fn execute(&mut self, index: u64, Stamped { by, at, order, .. }: Stamped) -> Answer {
        match order {
            Order::Fenced(since, _) if life(&self.txn, by) != Some(since) => Answer::Refused,
            Order::Replica(command) | Order::Fenced(_, command) => {
                self.carry_out(index, by, at, &command, true)
            }
            Order::Unsynced(command) => self.carry_out(index, by, at, &command, false),
            Order::Hold(file, holding) => match locks::replace(&mut self.txn, file, holding) {
                Ok(()) => {
                    self.effects.locks_changed = true;
                    Answer::Granted(self.live(index, by))
                }
                Err(lock) => Answer::InTheWay(lock),
            },
            Order::LetGo => self.release(by, at),
            Order::GiveUp { node, era: seen } if seen == era(&self.txn) => self.release(node, at),
            Order::Lease(step) => {
                leases::apply(&mut self.txn, index, by, step);
                Answer::Done
            }
            Order::Claim(key) => {
                let key = Row::Claimed.key().bytes(&key);
                let first = self.txn.get(Table::Host, key.as_ref()).is_none();
                self.txn.put(Table::Host, key, &());
                if first { Answer::Claimed } else { Answer::Refused }
            }
            Order::GiveUp { .. } | Order::Nothing => Answer::Done,
        }
    }

    /// Seals the drafts that fall due.
    pub fn pass_time(&mut self, elapsed_ms: u64) {
        if let Some(at) = load(&self.txn, Table::Host, Row::Clock.key())
            && hawser_replica::is_started(&self.txn)
            && hawser_tree::View::new(&self.txn).totals().timed_drafts > 0
        {
            let _ = self.run(at, &Command::Tick { elapsed_ms });
        }
    }

    fn carry_out(&mut self, index: u64, by: NodeId, at: Time, command: &Command, synced: bool) -> Answer {
        let executed = hawser_replica::execute(&self.txn, at, command);
        if executed.log_grew && !synced {
            return Answer::Refused;
        }
        let caller = matches!(command, Command::Call { .. }).then_some(by);
        if caller.is_some() {
            self.live(index, by);
            self.effects.called = true;
        }
        self.txn.put(Table::Host, Row::Clock.key(), &at);
        Answer::Replica(self.absorb(caller, executed))
    }

    fn run(&mut self, at: Time, command: &Command) -> Result<Reply, Refusal> {
        self.absorb(None, hawser_replica::execute(&self.txn, at, command))
    }

    fn absorb(&mut self, caller: Option<NodeId>, executed: Executed) -> Result<Reply, Refusal> {
        self.txn.absorb(executed.changes);
        self.effects.events.extend(executed.events.into_iter().map(|event| (caller, event)));
        executed.reply
    }

    /// Notes that `node` may hold something from now on.
    fn live(&mut self, index: u64, node: NodeId) -> Life {
        life(&self.txn, node).unwrap_or_else(|| {
            self.txn.put(Table::Host, Row::Life.key().number(node.0), &Life(index));
            Life(index)
        })
    }

    fn release(&mut self, node: NodeId, at: Time) -> Answer {
        if life(&self.txn, node).is_some() {
            self.txn.delete(Table::Host, Row::Life.key().number(node.0));
            locks::release_all(&mut self.txn, node);
            self.effects.locks_changed = true;
            let _ = self.run(at, &Command::NodeGone(node));
        }
        Answer::Done
    }
}
