//! The clients. Each is a process of its own, since Hawser follows what each process has read.
//!
//! They know a mount and perhaps the `hawser` program, and nothing of the lab, so they run as well
//! on separate machines. They record what they see and judge none of it.

mod arbiter;
mod archivist;
mod bookkeeper;
mod clerk;
mod content;
mod editor;
mod fuzzer;
mod hoarder;
mod holder;
mod logger;
mod mover;
mod neighbour;
mod patterns;
mod reader;
mod scribe;
mod session;
mod survey;
mod tenant;

use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;

pub use self::bookkeeper::serve as serve_sqlite;
use self::session::Session;
pub use self::survey::{prepare, survey};
use crate::history::{Clock, SECOND};

/// Where a client works, and where it records.
#[derive(Clone, Debug, clap::Args)]
pub struct Post {
    /// A node's mount
    #[arg(long)]
    pub mount: PathBuf,
    /// That node, as SITE-N with N from 1
    #[arg(long)]
    pub node: String,
    /// The directory to record in, outside the mount
    #[arg(long)]
    pub record: PathBuf,
    /// The hawser program; without it, only the mount is used
    #[arg(long)]
    pub hawser: Option<PathBuf>,
    /// Which clock to record by
    #[arg(long, value_enum, default_value_t = Clock::Wall)]
    pub clock: Clock,
    /// Sync every line of the record, if its disk is to lose power too
    #[arg(long)]
    pub durable: bool,
}

/// What a client does. A node may have at most one of each at a time, but for fuzzers.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Role {
    /// Saves the node's own documents, as every kind of program does
    Author,
    /// Edits documents that other sites edit too, often without reloading them
    Editor,
    /// Replaces, appends, locks and claims, against the other nodes of its site
    Neighbour,
    /// Makes, moves, edits and deletes things in a tree that everyone changes
    Mover,
    /// Renames things and sets attributes that are the node's own, and looks at everyone's
    Clerk,
    /// Reads, lists and asks for the state of everyone's files
    Reader,
    /// Runs `hawser status` and `hawser wait`
    Watcher,
    /// Adds rows to its site's SQLite databases, and reads those of every site
    Bookkeeper,
    /// Appends to a file that it neither syncs nor closes
    Logger,
    /// Edits documents under a lock, which other sites edit too
    Holder,
    /// Edits documents that other sites edit too, and settles their conflicts
    Arbiter,
    /// Restores old versions, and deleted files
    Archivist,
    /// Is each of several users, who keep secrets and pry into the others'
    Tenant,
    /// Makes random calls as several users, and keeps files open
    Fuzzer,
    /// The same, nearly without a pause
    FastFuzzer,
    /// Fills the disk, deletes what it saved, saves again, and ends
    Hoarder,
    /// Saves a great deal, and ends
    Flooder,
    /// Saves new files, and reads those of every site
    Scribe,
    /// Lists what a retired site never sent, and ends
    Rescuer,
}

impl Role {
    /// Those that run on every node all the time.
    pub const STEADY: [Self; 14] = {
        use Role::*;
        [
            Author, Editor, Neighbour, Mover, Clerk, Reader, Watcher, Bookkeeper, Logger, Holder, Arbiter,
            Archivist, Tenant, Fuzzer,
        ]
    };
    /// Those that do when nothing but fuzzing is wanted.
    pub const FUZZING: [Self; 4] = [Self::FastFuzzer, Self::FastFuzzer, Self::FastFuzzer, Self::Watcher];

    /// As it is spelt on the command line.
    pub fn name(self) -> String {
        clap::ValueEnum::to_possible_value(&self).expect("no role is hidden").get_name().into()
    }
}

/// Plays one role for this long, and then until its last call returns.
pub fn play(post: &Post, role: Role, seed: u64, duration: Duration) -> Result<()> {
    let mut session = Session::open(post, &role.name(), seed)?;
    let deadline = Instant::now() + duration;
    let (mut desk, mut logger, mut fuzzer) = <(editor::Desk, logger::Logger, fuzzer::Fuzzer)>::default();
    while Instant::now() < deadline {
        if !session.is_attached() {
            // A restarted node has forgotten what this process read, and says so in its documents.
            (desk, logger, fuzzer) = Default::default();
            if !session.attach() {
                sleep(Duration::from_millis(200));
            }
            continue;
        }
        // Writers rest together now and then: digests can be compared only when nothing is tentative.
        let resting = session.now() / SECOND % 40 < 5;
        let pause_ms = match role {
            Role::Reader => reader::read(&mut session),
            Role::Watcher => reader::watch(&mut session),
            Role::Hoarder => {
                hoarder::hoard(&mut session);
                break;
            }
            Role::Flooder => {
                hoarder::flood(&mut session);
                break;
            }
            Role::Rescuer => {
                scribe::list_unsent(&mut session);
                break;
            }
            Role::Scribe => scribe::step(&mut session),
            Role::Clerk => clerk::step(&mut session, resting),
            Role::Logger => logger.step(&mut session),
            Role::FastFuzzer => fuzzer.step(&mut session) / 10,
            _ if resting => {
                fuzzer.finish(&mut session);
                100
            }
            Role::Fuzzer => fuzzer.step(&mut session),
            Role::Bookkeeper => bookkeeper::step(&mut session),
            Role::Holder => holder::step(&mut session),
            Role::Arbiter => desk.edit_disputed(&mut session),
            Role::Archivist => archivist::step(&mut session),
            Role::Tenant => tenant::step(&mut session),
            Role::Author => desk.write_own(&mut session),
            Role::Editor => desk.edit_shared(&mut session),
            Role::Neighbour => neighbour::step(&mut session),
            Role::Mover => mover::step(&mut session),
        };
        sleep(Duration::from_millis(session.rng.random_range(0..=2 * pause_ms)));
    }
    logger.finish(&mut session);
    fuzzer.finish(&mut session);
    Ok(())
}
