//! What nodes ask of their site, and what it does to the rows. Pure.

use hawser_model::{Content, NodeId, Place, Tenure, Time};
use hawser_replica::{Command, Executed, Frontier, Refusal, Reply};
use hawser_sitelog::Era;
use hawser_tree::storage::{Key, Rows, Table, Txn, decode_row, load};
use hawser_tree::{At, Call, CallError, Event, Ino, RenameMode, Stopwatch};
use serde::{Deserialize, Serialize};

use crate::bytes::{Cargo, Thinning, note_thinning, release_history};
use crate::leases;
use crate::locks::{self, Family, Fence, Holding, Lock, Queue, Ticket, Waiter, losses};
use crate::poison::{self, StepId};
use crate::voters;

/// An order as it is submitted.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stamped {
    pub by: NodeId,
    /// That node's wall clock, for display only.
    pub at: Time,
    /// And its [stopwatch](crate::stopwatch).
    pub stopwatch_ms: u64,
    pub order: Order,
    /// The bytes of a small file that the order names.
    pub cargo: Cargo,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Order {
    /// For the replica.
    Replica(Command),
    /// For the replica, unless the node has lost more than it knew of.
    Fenced(Fence, Command),
    /// The same for a rename or `rmdir`, unless it no longer fits what its kernel has found.
    Move(Fence, Found, Command),
    /// For the replica, unless it would log something: other sites must hear only of what is durable.
    Unsynced(Option<Fence>, Command),
    /// Replaces what one owner holds of a file, unless another's lock is in the way.
    Hold(Ino, Option<Place>, Holding),
    /// The node has started or is stopping, so nothing is open or locked there.
    LetGo,
    /// The leader gives a node up for dead. Void in any era but the one in which it looked.
    GiveUp { node: NodeId, era: u64 },
    /// Changes who may hold a lease.
    Lease(leases::Step),
    /// Prepares a change of the site's voters.
    Voters(voters::Step),
    /// These nodes, with a vote or without, have all that the site shows, or it has said what it lacks.
    Holders(Vec<(NodeId, bool)>),
    /// Another site, which knew of this tenure, has said that this one is retired. `None` takes that back.
    Retired(Option<Tenure>),
    /// Does nothing. The logs of earlier releases have it.
    ConfirmPoison(StepId),
    /// An administrator has seen the steps that were skipped.
    ClearPoison,
    /// Changes nothing itself, but like any order it makes a new leader's era begin, and time pass.
    Nothing,
    /// An administrator lets full disks give up the history so far, of one user or of all.
    ReleaseHistory { user: Option<u32>, up_to: Frontier },
    /// Only in old logs.
    ThinnedHistory(Frontier),
    /// An administrator promises that no disk is put back unannounced, or takes that back.
    TrustDisks(bool),
    /// Like [`Self::Hold`], but it gives way to earlier waiters. If it is refused, it has a place behind them.
    HoldInTurn(Ino, Holding, Waiter),
    /// A wait for a lock has been broken off.
    LeaveQueue(Ino, Ticket),
    /// A waiter has not taken its turn, so those of its node lose their places.
    PassOver(Ino, Ticket),
    /// A disk has given up some of the history so far.
    Thinned(Box<Thinning>),
    /// What the site's link has carried in that month.
    LinkLedger(String, Vec<u8>),
    /// The other sites of which the gateway sees two copies running.
    Twins(Vec<hawser_model::SiteId>),
    /// Replaces or removes the [note](crate::samba_notes) with that key.
    SambaNote(Vec<u8>, Option<Vec<u8>>),
}

/// The directories that a kernel has found under the names of a rename or `rmdir`. Another node may have moved them since.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Found {
    /// It has checked the caller's right to give these a new parent.
    pub checked: Vec<Ino>,
    /// It will take this one for removed, and list it as empty for whoever has it open.
    pub removed: Option<Ino>,
}

impl Order {
    /// What it asks of the replica.
    pub fn command(&self) -> Option<&Command> {
        match self {
            Self::Replica(command)
            | Self::Fenced(_, command)
            | Self::Move(_, _, command)
            | Self::Unsynced(_, command) => Some(command),
            _ => None,
        }
    }

    /// The program's call that this is.
    pub fn call(&self) -> Option<&Call> {
        if let Command::Call { call, .. } = self.command()? { Some(call) } else { None }
    }

    /// The bytes that this would bring into the tree from this node.
    pub fn content(&self) -> Option<Content> {
        match self.call()? {
            Call::Create { body, .. } => body.bytes_apart(),
            Call::Save(save) => Some(save.content),
            Call::KeepCopy { content, .. } => Some(*content),
            _ => None,
        }
    }
}

/// What an [`Executor`] does at a time.
#[derive(Serialize, Deserialize)]
pub(crate) enum Step {
    /// A leadership starts.
    Begin(Era),
    /// An order, and its index in the log.
    Order(u64, Stamped),
    /// A command that no node has submitted, because it follows from the log.
    Own(Command),
}

impl Step {
    pub fn command(&self) -> Option<&Command> {
        match self {
            Self::Begin(_) => None,
            Self::Order(_, stamped) => stamped.order.command(),
            Self::Own(command) => Some(command),
        }
    }

    /// For people, without the bytes of any file.
    pub fn describe(&self) -> String {
        match self {
            Self::Begin(era) => format!("{era:#?}"),
            Self::Order(_, Stamped { by, at, order, .. }) => format!("from node {by} at {at}: {order:#?}"),
            Self::Own(command) => format!("{command:#?}"),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    Done,
    Replica(Result<Reply, Refusal>),
    Granted(Life),
    InTheWay(Lock),
    /// A fenced or unsynced command, a step toward new voters, or a lock out of its turn was not carried out.
    Refused,
    /// The order never entered the log.
    TooLarge,
}

impl Answer {
    pub const POISON: Self = Self::Replica(Err(Refusal::Call(CallError::Poison)));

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
    /// The nodes that may hold a lease.
    Tenants = 5,
    /// The steps that have been skipped.
    Poison = 6,
    /// The change of voters that is being prepared.
    Proposal = 7,
    /// Node → what it has [lost](losses).
    Losses = 8,
    /// Directory → the new files in it that were dropped with their nodes.
    Dropped = 9,
    /// Node → the last locks that it has lost.
    Released = 10,
    /// See [`Order::Holders`].
    Holders = 11,
    /// The nonce of the latest era that began cold.
    ColdStart = 20,
    /// See [`Order::Retired`].
    Retired = 21,
    /// See [`Order::ReleaseHistory`].
    ReleasedHistory = 37,
    /// A serial number → what a disk has [given up](Order::Thinned). Old stores have an unused row 38.
    Thinnings = 39,
    /// See [`Order::TrustDisks`].
    TrustDisks = 45,
    /// Inode → who waits for locks on it.
    Queue = 46,
    /// Month → its [ledger](Order::LinkLedger).
    LinkLedger = 49,
    /// See [`Order::Twins`].
    Twins = 57,
    /// See [`Order::SambaNote`].
    SambaNotes = 139,
    /// How this copy of the rows has [differed](crate::digests) from the leader's. No entry of the log has it.
    Drift = 145,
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

/// Whether the node was given up with unfinished files, and has not been heard since. Its next order gives them their names again.
pub(crate) fn has_suspended_holds(rows: &dyn Rows, node: NodeId) -> bool {
    life(rows, node).is_none()
        && hawser_replica::is_started(rows)
        && hawser_tree::View::new(rows).silent_writers().contains(&node)
}

/// Whether a program's call would take a name from another user's file in a sticky directory. The kernel has
/// checked that for the file that it found, but another node may have put another there since.
fn breaks_sticky_rule(rows: &dyn Rows, uid: u32, call: &Call) -> bool {
    const STICKY: u16 = 0o1000;
    let is_barred = |at: &At| {
        let view = hawser_tree::View::new(rows);
        view.stat(at.dir).is_ok_and(|dir| dir.attrs.mode & STICKY != 0 && dir.attrs.uid != uid)
            && view.lookup(at.dir, &at.name).is_ok_and(|file| file.attrs.uid != uid)
    };
    uid != 0
        && match call {
            Call::Unlink(at, _)
            | Call::RemoveDir(at)
            | Call::Rename { from: at, mode: RenameMode::NoReplace, .. } => is_barred(at),
            Call::Rename { from, to, .. } => is_barred(from) || is_barred(to),
            _ => false,
        }
}

/// Whether a rename would give another user's directory a new parent, though the kernel found something else under
/// that name, and so has not asked for the right to write it.
fn moves_unchecked_directory(rows: &dyn Rows, uid: u32, call: &Call, checked: &[Ino]) -> bool {
    let Call::Rename { from, to, mode, .. } = call else { return false };
    let is_unchecked = |at: &At| {
        let found = hawser_tree::View::new(rows).lookup(at.dir, &at.name);
        found.is_ok_and(|it| it.body.is_directory() && it.attrs.uid != uid && !checked.contains(&it.ino))
    };
    uid != 0
        && from.dir != to.dir
        && (is_unchecked(from) || *mode == RenameMode::Exchange && is_unchecked(to))
}

/// Whether a call would leave the directory in the tree that the kernel will take for `removed` by it.
fn misses_directory(rows: &dyn Rows, call: &Call, removed: Option<Ino>) -> bool {
    let (from, to) = match call {
        Call::RemoveDir(at) => (at, at),
        Call::Rename { from, to, .. } => (from, to),
        _ => return false,
    };
    let view = hawser_tree::View::new(rows);
    let under = |at: &At| view.lookup(at.dir, &at.name).ok().map(|item| item.ino);
    let removed = removed.and_then(|dir| view.stat(dir).ok());
    removed.is_some_and(|dir| {
        let stays = matches!(call, Call::Rename { .. }) && under(from) == Some(dir.ino);
        under(from).is_some() && (under(to) != Some(dir.ino) || stays)
    })
}

/// What orders have done, beyond changing rows.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Effects {
    pub events: Vec<(Option<NodeId>, Event)>,
    pub locks_changed: bool,
    /// A program made a call.
    pub called: bool,
}

impl Effects {
    pub fn absorb(&mut self, later: Self) {
        self.events.extend(later.events);
        self.locks_changed |= later.locks_changed;
        self.called |= later.called;
    }
}

/// Carries out orders.
pub(crate) struct Executor<'a> {
    pub txn: Txn<'a>,
    pub effects: &'a mut Effects,
    /// The step is poison, so only what it does outside the replica is done, such as releasing locks.
    pub skips_replica: bool,
}

impl Executor<'_> {
    pub fn step(&mut self, step: &Step) -> Answer {
        match step {
            Step::Order(index, stamped) => return self.execute(*index, stamped),
            Step::Begin(era) => self.begin(*era),
            Step::Own(command) => self.run_now(command),
        }
        Answer::Done
    }

    /// Starts a leadership. Each has an origin of its own, so that no disk, however old, can make the
    /// site give two entries one name.
    fn begin(&mut self, era: Era) {
        self.txn.put(Table::Host, Row::Era.key(), &era.nonce);
        if era.cold {
            self.txn.put(Table::Host, Row::ColdStart.key(), &era.nonce);
        }
        self.run_now(&Command::Restart { nonce: era.nonce as u32, cold: era.cold });
    }

    fn execute(&mut self, index: u64, &Stamped { by, at, stopwatch_ms, ref order, .. }: &Stamped) -> Answer {
        let stopwatch = Stopwatch { node: by, ms: stopwatch_ms };
        // A node that starts gives up its lease, before or after it lets go of its files.
        let may_be_starting = matches!(order, Order::Lease(leases::Step::Leave));
        if !self.skips_replica && !may_be_starting && has_suspended_holds(&self.txn, by) {
            self.live(index, by);
            if !matches!(order, Order::LetGo) {
                let _ = self.run(at, &Command::NodeBack(by));
            }
        }
        match *order {
            Order::Fenced(fence, _) | Order::Move(fence, ..) | Order::Unsynced(Some(fence), _)
                if losses::of(&self.txn, by).fence != fence =>
            {
                Answer::Refused
            }
            Order::Move(_, ref found, Command::Call { uid, ref call })
                if !self.skips_replica
                    && (moves_unchecked_directory(&self.txn, uid, call, &found.checked)
                        || misses_directory(&self.txn, call, found.removed)) =>
            {
                Answer::Replica(Err(Refusal::Call(CallError::Changed)))
            }
            Order::Fenced(_, Command::Call { uid, ref call })
            | Order::Move(_, _, Command::Call { uid, ref call })
                if !self.skips_replica && breaks_sticky_rule(&self.txn, uid, call) =>
            {
                Answer::Replica(Err(Refusal::Call(CallError::Sticky)))
            }
            Order::Replica(ref command) | Order::Fenced(_, ref command) | Order::Move(_, _, ref command) => {
                self.carry_out(index, stopwatch, at, command, true)
            }
            Order::Unsynced(_, ref command) => self.carry_out(index, stopwatch, at, command, false),
            Order::Hold(file, ref place, ref holding) => self.hold(index, at, file, place.as_ref(), holding),
            Order::HoldInTurn(file, ref holding, ref waiter) => {
                let queue = Queue::of(&self.txn, file);
                let answer = match queue.is_ahead_of(&self.txn, waiter) {
                    true => Answer::Refused,
                    false => self.hold(index, at, file, waiter.place.as_ref(), holding),
                };
                match answer {
                    Answer::Granted(_) => queue.leave(&mut self.txn, waiter.ticket),
                    _ => queue.join(&mut self.txn, waiter),
                }
                self.live(index, by);
                answer
            }
            Order::LeaveQueue(file, ticket) => {
                Queue::of(&self.txn, file).leave(&mut self.txn, ticket);
                self.effects.locks_changed = true;
                Answer::Done
            }
            Order::PassOver(file, ticket) => {
                Queue::of(&self.txn, file).pass_over(&mut self.txn, ticket);
                self.effects.locks_changed = true;
                Answer::Done
            }
            Order::LetGo => {
                self.release(by, at, Command::NodeGone);
                locks::release(&mut self.txn, by, |family| family == Family::Overwrite);
                losses::forget_names(&mut self.txn, by);
                Answer::Done
            }
            Order::GiveUp { node, era: seen } if seen == era(&self.txn) => {
                self.release(node, at, Command::NodeSilent)
            }
            Order::Lease(ref step) => {
                leases::apply(&mut self.txn, index, by, step.clone());
                Answer::Done
            }
            Order::Voters(ref step) => {
                self.live(index, by);
                if voters::apply(&mut self.txn, by, step) { Answer::Done } else { Answer::Refused }
            }
            Order::Holders(ref nodes) => {
                self.txn.put(Table::Host, Row::Holders.key(), nodes);
                Answer::Done
            }
            Order::Retired(tenure) => {
                self.txn.put(Table::Host, Row::Retired.key(), &tenure);
                Answer::Done
            }
            Order::LinkLedger(ref month, ref ledger) => {
                self.txn.put(Table::Host, Row::LinkLedger.key().bytes(month.as_bytes()), ledger);
                Answer::Done
            }
            Order::SambaNote(ref key, ref note) => {
                let key = Row::SambaNotes.key().bytes(key);
                match note {
                    Some(note) => self.txn.put(Table::Host, key, note),
                    None => self.txn.delete(Table::Host, key),
                }
                Answer::Done
            }
            Order::Twins(ref sites) => {
                self.txn.put(Table::Host, Row::Twins.key(), sites);
                Answer::Done
            }
            Order::TrustDisks(trusts) => {
                self.txn.put(Table::Host, Row::TrustDisks.key(), &trusts);
                Answer::Done
            }
            Order::ReleaseHistory { user, ref up_to } => {
                release_history(&mut self.txn, user, up_to);
                Answer::Done
            }
            Order::ThinnedHistory(_) => Answer::Done,
            Order::Thinned(ref thinning) => {
                note_thinning(&mut self.txn, thinning);
                Answer::Done
            }
            Order::ClearPoison => {
                poison::clear(&mut self.txn);
                Answer::Done
            }
            Order::GiveUp { .. } | Order::ConfirmPoison(_) | Order::Nothing => Answer::Done,
        }
    }

    fn hold(&mut self, index: u64, at: Time, file: Ino, place: Option<&Place>, holding: &Holding) -> Answer {
        match locks::replace(&mut self.txn, file, place, holding.clone()) {
            Ok(files) => {
                self.note_locks(at, files);
                Answer::Granted(self.live(index, holding.node))
            }
            Err(lock) => Answer::InTheWay(lock),
        }
    }

    /// Runs a command at the time of the latest order.
    fn run_now(&mut self, command: &Command) {
        if let Some(at) = load(&self.txn, Table::Host, Row::Clock.key()) {
            let _ = self.run(at, command);
        }
    }

    fn ask_replica(&self, by: Option<Stopwatch>, at: Time, command: &Command) -> Executed {
        match self.skips_replica {
            true => Executed::unchanged(Err(CallError::Poison.into())),
            false => hawser_replica::execute_for(by, &self.txn, at, command),
        }
    }

    fn carry_out(&mut self, index: u64, by: Stopwatch, at: Time, command: &Command, synced: bool) -> Answer {
        let executed = self.ask_replica(Some(by), at, command);
        if executed.log_grew && !synced {
            return Answer::Refused;
        }
        let caller = matches!(command, Command::Call { .. }).then_some(by.node);
        if caller.is_some() {
            self.live(index, by.node);
            self.effects.called = true;
        }
        self.txn.put(Table::Host, Row::Clock.key(), &at);
        let reply = self.absorb(caller, executed);
        if let Command::Call { call: Call::Create { at, .. } | Call::Rename { to: at, .. }, .. } = command
            && reply.is_ok()
        {
            losses::note_taken(&mut self.txn, at);
        }
        Answer::Replica(reply)
    }

    fn run(&mut self, at: Time, command: &Command) -> Result<Reply, Refusal> {
        self.absorb(None, self.ask_replica(None, at, command))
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

    /// Tells the tree which of `files` are locked, so that it keeps other sites' changes from those.
    fn note_locks(&mut self, at: Time, files: Vec<(Ino, bool)>) {
        self.effects.locks_changed = true;
        for (file, is_locked) in files {
            if hawser_tree::View::new(&self.txn).is_locked(file) != is_locked {
                let _ = self.run(at, &Command::Locked(file, is_locked));
            }
        }
    }

    fn held_by(&self, node: NodeId) -> Vec<(Ino, At)> {
        if self.skips_replica || !hawser_replica::is_started(&self.txn) {
            return Vec::new();
        }
        let view = hawser_tree::View::new(&self.txn);
        view.held_by(node).into_iter().filter_map(|file| Some((file, view.locate(file)?))).collect()
    }

    fn release(&mut self, node: NodeId, at: Time, command: fn(NodeId) -> Command) -> Answer {
        if life(&self.txn, node).is_some() {
            self.txn.delete(Table::Host, Row::Life.key().number(node.0));
            voters::release(&mut self.txn, node);
            Queue::release(&mut self.txn, node);
            losses::note_release(&mut self.txn, node);
            let held = self.held_by(node);
            let _ = self.run(at, &command(node));
            for (file, place) in held {
                if hawser_tree::View::new(&self.txn).locate(file).is_none_or(|now| now != place) {
                    losses::note_dropped(&mut self.txn, node, file, place);
                }
            }
            let files = locks::release(&mut self.txn, node, |family| family != Family::Overwrite);
            self.note_locks(at, files);
        }
        Answer::Done
    }
}
