//! Brings over what has changed in a directory since the last pass, while people work both there and in the tree.
//!
//! Invariant: a pass changes only what the source has changed since it was [remembered](memory), and removes or replaces
//! only bytes that came from the source. So a drawing that was saved in both places ends as two files.
//!
//! The tree is changed first, then held against each step's target, and only then is the step remembered. A pass that was
//! interrupted finds its work done, and remembers it. A dry run is the same pass, on [another stage](stage).

mod clearing;
mod comparison;
mod memory;
mod merge;
mod opening;
mod removal;
mod stage;
mod steps;
mod tally;
mod walk;

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::path::{Path, PathBuf};

use hawser_model::{Attrs, Content, Name, Seen};
use hawser_site::Site;
use hawser_tree::Ino;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot, watch};

use self::memory::Memory;
use self::opening::Openings;
use self::stage::Stage;
use self::steps::Step;
use self::tally::Trust;
use crate::report::{Extent, Finding, Ledger};
use crate::{Error, Loan, Progress};

/// What to mirror, and where to. Each such pair has a memory of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mirror {
    /// A directory on this machine.
    pub source: PathBuf,
    /// The directory of the tree that stands for it.
    pub to: Vec<Name>,
    /// What to do.
    pub mode: Mode,
}

/// What a pass does with the changes that it finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// Brings them over.
    Apply,
    /// Lists them.
    DryRun,
    /// Lists them, reads every byte on both sides, and also lists what was done in the tree.
    Compare,
}

/// What a pass has done, or would do, besides adding things.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mirrored {
    /// Things with new bytes, attributes or times.
    pub changed: u64,
    /// Things with a new name or directory.
    pub moved: u64,
    /// Things that are gone.
    pub removed: u64,
    /// Things that both sides have changed, and of which both versions are kept.
    pub conflicts: u64,
}

/// From the thread of a pass to its caller.
enum Message {
    Progress(Progress),
    WhatIsBeingWritten(oneshot::Sender<HashSet<Ino>>),
}

/// One pass's way into the tree.
struct Pass {
    stage: Stage,
    mirror: Mirror,
    /// Of the directories that are made above the destination. Their owner makes all changes.
    above: Attrs,
    memory: Memory,
    ledger: Ledger,
    queue: Vec<Step>,
    /// The things that it has found under other names, and so never removes.
    moved: HashSet<u64>,
    /// The directories that the source has [cleared](clearing), once all of it has been listed.
    emptied: HashSet<u64>,
    /// The directories that it has added. Each stands for all in it.
    added: HashSet<u64>,
    openings: Openings,
    /// The site's own saves whose bytes it has lost. They are not shown, though nobody has replaced them.
    lost: HashMap<Content, Vec<Seen>>,
    caller: mpsc::Sender<Message>,
    trust: Trust,
    /// See [`hawser_replica::Log::own_entries_returned`].
    returned: u64,
    /// This pass has raised the tally.
    is_counted: Cell<bool>,
}

/// Makes one pass as `owner`, with its memory in the node's `data`. Files that are `being_written` are left for the next.
/// Dropping the future stops it.
pub async fn mirror<F: Future<Output = HashSet<Ino>>>(
    site: &Site,
    (mirror, loan): (Mirror, Option<Loan>),
    data: PathBuf,
    owner: (u32, u32),
    being_written: impl Fn() -> F,
    progress: &watch::Sender<Progress>,
) -> Result<(), Error> {
    site.fresh().await;
    crate::mending::check_bucket(site).await?;
    let (own_site, (caller, mut messages)) = (site.clone(), mpsc::channel(1));
    let pass = tokio::task::spawn_blocking(move || {
        let source = walk::Source::open(&mirror.source, loan, &data)?;
        let mut pass = Pass::new(own_site, (mirror, source.top.real_path()?), &data, owner, caller)?;
        let outcome = walk::walk(&source, &mut pass);
        let counted = pass.count_end(outcome.is_ok());
        let outcome = outcome.and(counted).and_then(|()| match pass.mirror.mode {
            Mode::Compare => comparison::compare(&source, &mut pass),
            Mode::Apply | Mode::DryRun => Ok(()),
        });
        let outcome = outcome.and(pass.stage.check()).and(pass.memory.sync());
        let _ = pass.caller.blocking_send(Message::Progress(pass.ledger.close()));
        outcome
    });
    while let Some(message) = messages.recv().await {
        match message {
            Message::Progress(news) => drop(progress.send_replace(news)),
            Message::WhatIsBeingWritten(answer) => drop(answer.send(being_written().await)),
        }
    }
    // Until then a mount may still show a directory that the pass has removed.
    site.settle().await;
    pass.await.expect("a pass does not panic")
}

impl Pass {
    fn new(
        site: Site,
        (mirror, real_source): (Mirror, PathBuf),
        data: &Path,
        owner: (u32, u32),
        caller: mpsc::Sender<Message>,
    ) -> Result<Self, Error> {
        let rows = site.view();
        let destination =
            mirror.to.iter().try_fold(Ino::ROOT, |dir, name| Some(rows.lookup(dir, name).ok()?.ino));
        let members = destination.and_then(|dir| rows.tree().members_of(dir).ok()).unwrap_or_default();
        let mut memory =
            Memory::open(data, &mirror, real_source, members.into_iter().map(|(seen, _)| seen.object))?;
        let scratch = (mirror.mode != Mode::Apply).then(|| memory.begin_rehearsal()).transpose()?;
        let stage = Stage::new(site, scratch);

        let (rows, mut lost) = (stage.view(), HashMap::<_, Vec<_>>::new());
        let view = rows.tree();
        for want in view.sought(None).filter(|want| want.author == view.site() && !want.stored) {
            lost.entry(want.content).or_default().push(want.seen);
        }
        let returned = rows.log().own_entries_returned();
        let trust = memory.tally()?.map_or(Trust::Sound, |(tally, witness)| tally.trust(&witness, &rows));
        let (ledger, queue, moved, emptied, added, openings, is_counted) = Default::default();
        let above = Attrs::new(0o755, owner.0, owner.1);
        Ok(Self {
            stage,
            mirror,
            above,
            memory,
            ledger,
            queue,
            moved,
            emptied,
            added,
            openings,
            lost,
            caller,
            trust,
            returned,
            is_counted,
        })
    }

    /// Fails once nobody waits for the pass.
    fn show_progress(&self) -> Result<(), Error> {
        let _ = self.caller.try_send(Message::Progress(self.ledger.counts.clone()));
        if self.caller.is_closed() { Err(Error::Abandoned) } else { Ok(()) }
    }

    fn note(&mut self, path: &Path, finding: Finding) {
        self.ledger.note(path.as_os_str().as_encoded_bytes().to_vec(), finding);
    }

    /// Trouble with one thing of the source stops nothing else.
    fn excuse(&mut self, path: &Path, outcome: Result<(), Error>) -> Result<(), Error> {
        match outcome {
            Err(Error::Source(error)) => self.leave_out(path, error),
            Err(Error::Refused(error)) => self.leave_out(path, error),
            other => other?,
        }
        Ok(())
    }

    /// The memory stays as it is, so the next pass tries again.
    fn leave_out(&mut self, path: &Path, reason: impl Display) {
        self.openings.outdated.push(path.to_owned());
        self.note(path, Finding::Short(Extent::Whole, reason.to_string()));
    }
}
