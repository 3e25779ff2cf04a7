//! The clients. Each is a process of its own, since Hawser follows what each process has read.
//!
//! They know a mount and perhaps the `hawser` program, and nothing of the lab, so they run as well
//! on separate machines. They record what they see and judge none of it.

mod clerk;
mod content;
mod editor;
mod hoarder;
mod mover;
mod neighbour;
mod patterns;
mod reader;
mod scribe;
mod session;
mod survey;

use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;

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

/// What a client does. A node may have at most one of each at a time.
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
    /// Fills the disk, deletes what it saved, saves again, and ends
    Hoarder,
    /// Saves a great deal, and ends
    Flooder,
    /// Saves new files, and reads those of every site
    Scribe,
}

impl Role {
    /// Those that run on every node all the time.
    pub const STEADY: [Self; 7] =
        [Self::Author, Self::Editor, Self::Neighbour, Self::Mover, Self::Clerk, Self::Reader, Self::Watcher];

    /// As it is spelt on the command line.
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

/// Plays one role for this long, and then until its last call returns.
pub fn play(post: &Post, role: Role, seed: u64, duration: Duration) -> Result<()> {
    let mut session = Session::open(post, &role.name(), seed)?;
    let deadline = Instant::now() + duration;
    let mut desk = editor::Desk::default();
    while Instant::now() < deadline {
        if !session.is_attached() {
            // A restarted node has forgotten what this process read, and says so in its documents.
            desk = editor::Desk::default();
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
            Role::Scribe => scribe::step(&mut session),
            Role::Clerk => clerk::step(&mut session, resting),
            _ if resting => 100,
            Role::Author => desk.write_own(&mut session),
            Role::Editor => desk.edit_shared(&mut session),
            Role::Neighbour => neighbour::step(&mut session),
            Role::Mover => mover::step(&mut session),
        };
        sleep(Duration::from_millis(session.rng.random_range(0..=2 * pause_ms)));
    }
    Ok(())
}
