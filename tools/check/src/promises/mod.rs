//! Judging a history. `docs/promises.md` says what each check means and what it lets pass.
//!
//! A check accuses only when no reading of the history is innocent: a call that failed or never
//! returned may have taken effect, and calls that overlap may have happened in either order.

mod alarms;
mod archives;
mod collections;
mod commit;
mod dials;
mod disputes;
mod documents;
mod evidence;
mod locks;
mod logs;
mod notes;
mod outages;
mod partitions;
mod privacy;
mod service;
mod settled;
mod survival;

use std::collections::BTreeMap;
use std::fmt;

use self::evidence::Evidence;
use crate::history::{Call, FaultKind, History, Micros, NEVER, Op, SECOND};

/// What Hawser promises, as far as it can be seen from outside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// An acknowledged save is in the final tree, unless replaced by someone who could see it.
    NoLostSave,
    /// Every node shows its site's saves, and nothing older than the site has shown.
    FreshReads,
    /// A read returns one whole saved version.
    WholeVersions,
    /// Appends, locks and exclusive creates are atomic across a site.
    AtomicInSite,
    /// A lock excludes the rest of its site, and nothing is swapped under it.
    LocksHold,
    /// A database that one site writes is never found unsound, there or elsewhere.
    SoundDatabases,
    /// Writes to a file that stays open are soon durable, and soon reach other sites.
    WrittenIsSoonSafe,
    /// `hawser restore` brings back the version that was asked for.
    RestoresWork,
    /// Nobody reads what another user saved out of their reach.
    PrivateStaysPrivate,
    /// `committed` means that the primary has it.
    NoEarlyCommit,
    /// `committed` is not taken back.
    CommitIsFinal,
    /// All sites commit the same order.
    SameOrder,
    /// After `hawser wait`, everything saved before it is here.
    WaitMeansHere,
    /// After `hawser bundle apply`, what the exporting site had saved is here.
    BundlesDeliver,
    /// Sites that reach each other exchange saves while the primary is away.
    SharingWithoutPrimary,
    /// No cycles, no duplicate names, no bookkeeping files.
    ValidTree,
    /// Trees end identical and committed.
    Convergence,
    /// No conflict without a concurrent change, and nothing superseded comes back.
    NoNeedlessConflict,
    /// Every conflict copy has a record.
    ConflictsAreRecorded,
    /// No call is refused while there is room; reads and deletes not even then.
    NoRefusal,
    /// Deleting frees space while other sites are away.
    DeletingFreesSpace,
    /// Other sites' work leaves room for a site's own.
    RoomForLocalSaves,
    /// Calls wait only for a majority of their own site.
    NoWaiting,
    /// A node stays up, and comes back without help.
    NodesRecover,
    /// An alarm is raised only for something that is wrong, and ends with it.
    NoFalseAlarm,
    /// The run did enough to mean something.
    Exercised,
}

/// One broken promise.
#[derive(Clone, Debug)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// When it showed.
    pub at: Micros,
    /// The evidence, for people.
    pub account: String,
}

/// What a history shows.
#[derive(Debug, Default)]
pub struct Verdict {
    /// In order of time.
    pub violations: Vec<Violation>,
    /// How much there was to judge.
    pub counts: BTreeMap<String, u64>,
    timeline: Vec<String>,
    start: Micros,
}

/// Holds a history to every promise. Limits on time are multiplied by `slowness`, which is 1 unless
/// the machine had too few cores.
pub fn judge(history: &History, slowness: u64) -> Verdict {
    let evidence = Evidence::new(history, slowness);
    let mut verdict = Verdict { start: history.start(), ..Verdict::default() };
    for check in [
        documents::check,
        collections::check,
        dials::check,
        survival::check,
        notes::check,
        commit::check,
        settled::check,
        partitions::check,
        service::check,
        alarms::check,
        logs::check,
        locks::check,
        disputes::check,
        archives::check,
        privacy::check,
    ] {
        check(&evidence, &mut verdict);
    }
    verdict.violations.sort_by_key(|violation| violation.at);

    verdict.count("calls", history.calls.len());
    verdict.count("waits", evidence.waits.len());
    let is_save = |call: &&Call| matches!(call.op, Op::Save(_) | Op::Add(..)) && call.acknowledged();
    verdict.count("saves", history.calls.iter().filter(is_save).count());
    for fault in history.faults() {
        verdict.count(if fault.kind == FaultKind::Exit { "exits" } else { "faults" }, 1);
        verdict.count(&format!("fault {:?}", fault.kind), 1);
        let times = [fault.began, fault.in_force, fault.lifted, fault.over].map(|time| verdict.time(time));
        let detail = fault.detail.lines().next().unwrap_or_default();
        verdict.timeline.push(format!("{}  {:?} {:?} {detail}", times.join(" "), fault.kind, fault.targets));
    }
    verdict
}

/// Whether any of a history's faults may have forked the commit log.
pub fn ever_forks(history: &History) -> bool {
    Evidence::new(history, 1).may_be_forked(0, NEVER)
}

impl Verdict {
    /// The promises that were broken.
    pub fn broken(&self) -> Vec<Promise> {
        let mut promises: Vec<_> = self.violations.iter().map(|violation| violation.promise).collect();
        promises.sort();
        promises.dedup();
        promises
    }

    /// The first few cases of each broken promise, with the calls that show them.
    pub fn accusations(&self) -> String {
        let of_promise = |promise| {
            let cases: Vec<_> = self.violations.iter().filter(|case| case.promise == promise).collect();
            let shown: String = cases.iter().take(4).map(|case| format!("  {}\n", case.account)).collect();
            format!("BROKEN: {promise:?}, {} times\n{shown}", cases.len())
        };
        self.broken().into_iter().map(of_promise).collect()
    }

    fn count(&mut self, what: &str, how_many: usize) {
        *self.counts.entry(what.into()).or_default() += how_many as u64;
    }

    /// The first of `calls` is the one in which it showed.
    fn accuse(&mut self, promise: Promise, claim: impl fmt::Display, calls: &[&Call]) {
        let lines: String = calls.iter().map(|call| format!("\n    {}", self.describe(call))).collect();
        let at = calls.first().map_or(self.start, |call| call.start);
        self.violations.push(Violation { promise, at, account: format!("{claim}{lines}") });
    }

    fn describe(&self, call: &Call) -> String {
        let (start, end) = (self.time(call.start), self.time(call.end));
        let outcome = format!("{:?}", call.outcome);
        let gap = if call.gap > SECOND / 10 { format!(", gap {}", seconds(call.gap)) } else { String::new() };
        format!("{start}..{end} {}: {:?} -> {outcome:.160}{gap}", call.client, call.op)
    }

    fn time(&self, time: Micros) -> String {
        seconds(if time == NEVER { NEVER } else { time.saturating_sub(self.start) })
    }
}

fn seconds(duration: Micros) -> String {
    if duration == NEVER { "never".into() } else { format!("{:.3}", duration as f64 / SECOND as f64) }
}

/// The short account: the first few cases of each broken promise, the faults, and the counts.
impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.accusations())?;
        if self.violations.is_empty() {
            writeln!(f, "Every promise was kept.")?;
        }
        writeln!(f, "\nTimes are seconds after {} microseconds on the recorded clock.", self.start)?;
        writeln!(f, "Faults (began, in force, lifted, over):")?;
        self.timeline.iter().try_for_each(|line| writeln!(f, "  {line}"))?;
        writeln!(f, "Counts: {:?}", self.counts)
    }
}
