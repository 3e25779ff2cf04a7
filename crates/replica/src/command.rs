//! Every way in which a replica changes.

use hawser_model::{
    FleetChange, Genesis, Member, NodeId, ObjectId, Op, Origin, Seen, SiteName, Tenure, Time,
};
use hawser_tree::storage::{Changes, Remembered, Rows};
use hawser_tree::{Call, CallError, DraftId, Event, Forgotten, Ino, Item, Plan, Shipment, Stopwatch, Tree};
use serde::{Deserialize, Serialize};

use crate::ingest::may_admit;
use crate::log::{FIRST_RUN, OriginRow};
use crate::writer::{Writer, WriterIfNeeded};
use crate::{Batch, BatchError, Claim, Log, ashore, office, reclaim, rehearsal, transfer};

/// An effort that takes some ten milliseconds: how many tentative operations one command may redo.
pub const EFFORT: u64 = 4096;

/// One step of a replica. The same commands in the same order give the same rows on every node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// The first command of a site. It does nothing to one that has started.
    Start {
        /// The fleet.
        genesis: Genesis,
        /// This site.
        site: Member,
        /// Random, for its first origin.
        nonce: u32,
        /// The one in force when the site was invited, if it was.
        tenure: Option<Tenure>,
    },
    /// The site takes a new origin, because its rows may be older than what it has told others.
    /// A primary that starts cold also stops committing until [`Self::OpenEpoch`].
    Restart {
        /// Random.
        nonce: u32,
        /// The site as a whole may have forgotten something. Otherwise only its leader has changed.
        cold: bool,
    },
    /// Has the primary resume committing. Repeat it until [`crate::Log::is_committing`].
    OpenEpoch {
        /// See [`EFFORT`].
        effort: u64,
    },
    /// A program's call.
    Call {
        /// The user.
        uid: u32,
        /// The call.
        call: Call,
    },
    /// Makes many files at once.
    Import {
        /// The user and group that ask.
        owner: (u32, u32),
        /// A few hundred things at most.
        shipments: Vec<Shipment>,
    },
    /// Time has passed for the drafts.
    Tick {
        /// How much, by a monotonic clock.
        elapsed_ms: u64,
    },
    /// Seals every draft now, except for content that is held open.
    Seal,
    /// Seals one draft now, likewise.
    SealDraft(DraftId),
    /// Drops or seals the drafts that are [in doubt](hawser_tree::DraftInfo::is_in_doubt), as far as the log can tell which.
    ReviewDrafts {
        /// No more of this site's own entries are expected to come back, or it cannot wait for them.
        has_heard: bool,
    },
    /// Sealing this draft meets a bug, so it is left as it is.
    MarkStuck(DraftId),
    /// A node has died or restarted, and has no files open any more.
    NodeGone(NodeId),
    /// A file has got its first lock at this site, or with `false`, has lost its last.
    Locked(Ino, bool),
    /// A peer sent these. Repeat it while the reply is [`Reply::Again`], or with no batches until it is not.
    Ingest {
        /// In the order sent, and at most [`crate::MAX_BATCHES`]. All are taken in, or none.
        batches: Vec<Batch>,
        /// See [`EFFORT`].
        effort: u64,
    },
    /// The bytes of these versions are durable at this site.
    Land(Vec<Seen>),
    /// This site gives up the bytes of these objects' deleted versions.
    Discard(Vec<ObjectId>),
    /// No node of this site has the bytes of these versions, which are [doubted](hawser_tree::View::doubted).
    /// If this is the primary, neither has any site that it can reach.
    Lack(Vec<Seen>),
    /// No node of this site has the bytes of these versions any more, though they had landed. Each comes
    /// with the newest earlier one whose bytes are durable here.
    Lose(Vec<(Seen, Option<Seen>)>),
    /// Does a slice of whatever [`crate::Log::chore`] found to do.
    Reclaim {
        /// See [`EFFORT`].
        effort: u64,
        /// See [`crate::Now::elapsed_ms`].
        elapsed_ms: u64,
    },
    /// A step in catching up from another site's state. Repeat it like [`Self::Ingest`].
    Transfer {
        /// Random, and the same for all steps of one transfer.
        id: u64,
        /// The step.
        step: transfer::Step,
    },
    /// Changes the fleet's members or its primary, or publishes this site's addresses.
    Fleet(FleetChange),
    /// Several calls as one step. No file system is behind them, so every node hears of them as news.
    CarryOut {
        /// The user.
        uid: u32,
        /// The calls.
        plan: Plan,
    },
    /// Takes a change of primary a step further. Repeat it while [`crate::Log::needs_tending`].
    Tend,
    /// A peer has proof of a later primary than this site knows of.
    Recognise(Claim),
    /// A site to which this one delivers its entries has forgotten these versions, which were moved or kept here.
    SaveForgotten(Vec<Forgotten>),
    /// No longer written, and does nothing.
    LetGoOfUnseen(Vec<hawser_tree::Removal>),
    /// A file is about to be moved aside for its successor: see [`hawser_tree::Witness`].
    HoldUnseen(hawser_tree::At, Vec<hawser_tree::Witness>),
    /// Deals with some of [`View::strays`](hawser_tree::View::strays).
    CopyStrays(Vec<hawser_model::ObjectId>),
    /// Like [`Self::Land`], for one version. No longer written.
    LandDelivered(Seen),
    /// Like [`Self::Lose`] at the primary, for versions that are only damaged, and so go on being shown there.
    Disown(Vec<(Seen, Option<Seen>)>),
    /// A user has synced a directory.
    SyncDir {
        /// The user.
        uid: u32,
        /// The directory.
        dir: hawser_tree::Ino,
        /// The files that the user's program has created there in place of others, and still has open.
        #[serde(with = "hawser_model::Added::<5238>")]
        successors: Vec<hawser_tree::Ino>,
    },
    /// A node does not answer, and may be dead or only paused.
    NodeSilent(NodeId),
    /// A node that was silent has been heard again, with its files open as they were.
    NodeBack(NodeId),
}

/// What a command returns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "most replies are items")]
pub enum Reply {
    /// Nothing.
    Done,
    /// A long replay is under way, and has gone a step further. The command itself may not have been executed.
    Again,
    /// What a call made, saved, moved or changed.
    Item(Item),
    /// How it went for each thing in an import.
    Imported(Vec<Result<(), CallError>>),
}

/// Why a command changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// A call failed.
    #[error(transparent)]
    Call(#[from] CallError),
    /// A peer's batch is not acceptable.
    #[error(transparent)]
    Batch(#[from] BatchError),
    /// A change to the fleet is not allowed.
    #[error(transparent)]
    Fleet(#[from] FleetError),
    /// A transfer cannot go on.
    #[error(transparent)]
    Transfer(#[from] transfer::TransferError),
    /// There has been no [`Command::Start`].
    #[error("this site has not been started")]
    NotStarted,
}

/// Why a change to the fleet is not allowed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum FleetError {
    /// See the message.
    #[error("only the primary site can do that")]
    NotPrimary,
    /// See the message.
    #[error("the fleet already has a site called {0}")]
    NameTaken(SiteName),
    /// See the message.
    #[error("another node has just founded that site")]
    AlreadyFounded,
    /// See the message.
    #[error("the token has already been used")]
    Claimed,
    /// See the message.
    #[error("that takes another site which is a member of the fleet")]
    NotAnotherMember,
    /// See the message.
    #[error("the primary has changed meanwhile")]
    Overtaken,
    /// See the message.
    #[error("that is not this fleet's authority")]
    NoAuthority,
    /// See the message.
    #[error("that site has held the fleet's authority, so new keys would not shut a thief out")]
    HasAuthority,
    /// See the message.
    #[error("the change has too many addresses or too long a one, or is not one that can be asked for")]
    Invalid,
    /// See the message.
    #[error("not every site knows that level")]
    LevelUnknown,
}

/// The result of a command.
#[derive(Debug)]
pub struct Executed {
    /// For whoever submitted it.
    pub reply: Result<Reply, Refusal>,
    /// To be made atomically. Empty after a refusal.
    pub changes: Changes,
    /// What changed in the tree.
    pub events: Vec<Event>,
    /// There may be something new to tell peers.
    pub log_grew: bool,
}

impl Command {
    /// Takes in one batch, with the usual effort.
    pub fn ingest(batch: Batch) -> Self {
        Self::Ingest { batches: vec![batch], effort: EFFORT }
    }
}

impl Executed {
    pub(crate) fn new(tree: Tree, reply: Reply, log_grew: bool) -> Self {
        let (changes, events) = tree.finish_with(ashore::keep_word);
        Self { reply: Ok(reply), changes, events, log_grew }
    }

    /// That of a command which changes nothing.
    pub fn unchanged(reply: Result<Reply, Refusal>) -> Self {
        Self { reply, changes: Changes::default(), events: Vec::new(), log_grew: false }
    }
}

/// Whether `rows` have had a [`Command::Start`].
pub fn is_started(rows: &dyn Rows) -> bool {
    Tree::exists(rows)
}

/// Works out what `command` does to `rows`. `now` is only ever shown to people.
pub fn execute(rows: &dyn Rows, now: Time, command: &Command) -> Executed {
    execute_for(None, rows, now, command)
}

/// Like [`execute`], for a command from a node that may stall. If it vacates a name, the draft waits for that
/// node's stopwatch, which the node must go on reporting with ticks of its own.
pub fn execute_for(caller: Option<Stopwatch>, rows: &dyn Rows, now: Time, command: &Command) -> Executed {
    let remembered = &Remembered::new(rows);
    let mut tree = match (command, is_started(remembered)) {
        (Command::Start { genesis, site, nonce, .. }, false) => {
            Tree::create(remembered, now, genesis, Origin { site: site.id, nonce: *nonce })
        }
        (Command::Start { .. }, true) => return Executed::unchanged(Ok(Reply::Done)),
        (_, false) => return Executed::unchanged(Err(Refusal::NotStarted)),
        (Command::Ingest { effort, .. } | Command::OpenEpoch { effort }, true) => {
            return rehearsal::execute(rows, now, command, (*effort).max(1));
        }
        (Command::Transfer { .. }, true) if rehearsal::is_in_the_way(rows) => {
            return Executed::unchanged(Ok(Reply::Again));
        }
        (_, true) => Tree::open(remembered, now),
    };
    tree.set_caller(caller);
    if let Command::Call { uid, call } = command {
        let mut writer = WriterIfNeeded::default();
        return match tree.call(*uid, call, &mut writer) {
            Ok(item) => {
                let log_grew = writer.finish(&mut tree);
                Executed::new(tree, item.map_or(Reply::Done, Reply::Item), log_grew)
            }
            Err(error) => Executed::unchanged(Err(error.into())),
        };
    }
    let mut writer = Writer::open(&tree);
    match run(&mut tree, &mut writer, command) {
        Ok(reply) => {
            let log_grew = writer.finish(&mut tree);
            Executed::new(tree, reply, log_grew)
        }
        Err(refusal) => Executed::unchanged(Err(refusal)),
    }
}

fn run(tree: &mut Tree, writer: &mut Writer, command: &Command) -> Result<Reply, Refusal> {
    match command {
        Command::Start { site, tenure, .. } => {
            tree.put_member(site);
            writer.tail.sum = transfer::sum_of_objects(tree.rows(), false);
            let first = tree.view().regime().tenure;
            (writer.head.term.tenure, writer.head.opened_in) = (first, Some(first));
            tenure.iter().for_each(|tenure| tree.learn_of(*tenure));
            writer.head.committing = tree.view().is_primary();
            (writer.head.first_run, writer.head.next_run) = (FIRST_RUN, FIRST_RUN);
        }
        Command::Restart { nonce, cold } => {
            let origins =
                (0..).map(|step| Origin { site: tree.view().site(), nonce: nonce.wrapping_add(step) });
            let unused = |origin: &Origin| {
                *origin != tree.view().origin() && OriginRow::load(tree.rows(), *origin).held == 0
            };
            let origin = origins.into_iter().find(unused).expect("there are more nonces than restarts");
            tree.change_origin(origin);
            writer.head.committing &= !cold;
            if *cold {
                tree.start_cold(writer.head.lamport);
                crate::log::stops::note(tree);
            }
            // What was right to do in its last life, such as opening an epoch, may not be in this.
            rehearsal::abandon(tree.txn());
        }
        Command::OpenEpoch { .. } | Command::Ingest { .. } => {
            unreachable!("these may need a rehearsal")
        }
        Command::Call { .. } => unreachable!("it may need no writer"),
        Command::Import { owner, shipments } => {
            return Ok(Reply::Imported(
                shipments.iter().flat_map(|goods| tree.import(*owner, goods, writer)).collect(),
            ));
        }
        Command::CarryOut { uid, plan } => tree.carry_out(*uid, plan, writer)?,
        Command::Tick { elapsed_ms } => tree.tick(*elapsed_ms, writer),
        Command::Seal => tree.seal_all(writer),
        Command::SealDraft(draft) => tree.seal_after_waiting(*draft, writer),
        Command::ReviewDrafts { has_heard } => {
            // Half-way through an adoption the log is ahead of the objects.
            if !transfer::is_adopting(tree.rows()) {
                tree.review_drafts(&Log::new(tree.rows()).hindsight(tree.view().site()), *has_heard, writer)
            }
        }
        Command::MarkStuck(draft) => tree.mark_stuck(*draft),
        Command::LetGoOfUnseen(_) => {}
        Command::HoldUnseen(at, witnesses) => tree.note_making_way(at, witnesses),
        Command::CopyStrays(records) => records.iter().for_each(|record| tree.copy_strays(*record, writer)),
        Command::SyncDir { uid, dir, successors } => tree.confirm_removals(*uid, *dir, successors),
        Command::NodeGone(node) => tree.node_gone(*node, writer),
        Command::NodeSilent(node) => tree.node_silent(*node, writer),
        Command::NodeBack(node) => tree.node_back(*node, writer),
        Command::Locked(ino, is_locked) => tree.set_locked(*ino, *is_locked),
        Command::Land(versions) => {
            crate::log::landings::note(tree, versions);
            writer.land(tree, versions)
        }
        Command::LandDelivered(seen) => writer.land(tree, &[*seen]),
        Command::Discard(objects) => {
            objects.iter().for_each(|object| crate::log::landings::note_discard(tree, *object));
            let dropped: Vec<Op> = objects.iter().flat_map(|object| tree.discard(*object)).collect();
            writer.write_all(tree, &dropped);
        }
        Command::Lose(versions) => {
            for (seen, earlier) in versions {
                let missing = tree.lose(*seen, *earlier);
                writer.write_all(tree, &missing);
            }
        }
        Command::Disown(versions) => {
            for (seen, earlier) in versions {
                let ops = tree.disown(*seen, *earlier);
                writer.write_all(tree, &ops);
            }
        }
        Command::Lack(versions) => {
            // If more is left to bring back, the versions stay doubted, and the command is given again.
            let (reprieves, is_all) = tree.view().reprieves_before_absence(versions);
            writer.write_all(tree, &reprieves);
            for seen in versions.iter().filter(|_| is_all) {
                let ops = tree.view().absence_of(*seen);
                writer.write_all(tree, &ops);
            }
        }
        Command::Reclaim { effort, elapsed_ms } => reclaim::step(tree, writer, (*effort).max(1), *elapsed_ms),
        Command::Transfer { id, step } => transfer::step(tree, writer, *id, step)?,
        Command::Fleet(change) => change_fleet(tree, writer, change)?,
        Command::SaveForgotten(versions) => tree.save_forgotten(versions, writer),
        Command::Tend => writer.tend(tree),
        Command::Recognise(claim) if claim.is_signed(tree.view().genesis()) => writer.recognise(tree, *claim),
        Command::Recognise(_) => return Err(FleetError::NoAuthority.into()),
    }
    Ok(Reply::Done)
}

fn change_fleet(tree: &mut Tree, writer: &mut Writer, change: &FleetChange) -> Result<(), FleetError> {
    let view = tree.view();
    let done = match change {
        _ if !change.is_valid() => return Err(FleetError::Invalid),
        FleetChange::OpenEpoch(..) | FleetChange::Acknowledge { .. } | FleetChange::Truncate { .. } => {
            return Err(FleetError::Invalid);
        }
        FleetChange::Retain { .. } if !writer.is_primary => return Err(FleetError::NotPrimary),
        FleetChange::Retain { .. } => false,
        FleetChange::Admit(_) if !writer.is_primary => return Err(FleetError::NotPrimary),
        FleetChange::Admit(new) if !may_admit(&view, new) => {
            return Err(FleetError::NameTaken(new.name.clone()));
        }
        FleetChange::Admit(new) if view.member(new.id).is_some() => return Err(FleetError::AlreadyFounded),
        FleetChange::Admit(_) => false,
        FleetChange::Claim(token) if view.is_claimed(token) => return Err(FleetError::Claimed),
        FleetChange::Claim(_) => false,
        FleetChange::Runs(release) => view.release_of(view.site()) == Some(*release),
        FleetChange::Level(_) if !writer.head.committing => return Err(FleetError::NotPrimary),
        FleetChange::Level(level) if *level > view.common_level() => return Err(FleetError::LevelUnknown),
        FleetChange::Level(level) => *level <= view.level(),
        FleetChange::Rules(_) if view.level() < hawser_model::Level::RULES => {
            return Err(FleetError::LevelUnknown);
        }
        FleetChange::Rules(rules) if writer.is_primary || office::are_for_link_of(view.site(), rules) => {
            rules.is_empty()
        }
        FleetChange::Rules(_) => return Err(FleetError::NotPrimary),
        FleetChange::Addresses(new) => view.member(view.site()).is_some_and(|site| site.addresses == *new),
        _ => office::check_request(&view, change).map(|()| office::is_under_way(&view, change))?,
    };
    if !done {
        writer.write(tree, 0, Vec::new(), Some(change.clone()));
    }
    Ok(())
}
