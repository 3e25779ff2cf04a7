//! What happened: every call that a client made, and every fault. Nothing here judges it.

mod call;
mod fault;
mod file;

pub use self::call::{
    Alarm, Call, Conflict, Entry, Error, Held, Op, Outcome, Pattern, Save, Seen, Status, Syscall,
    UNDER_A_LOCK, Version,
};
pub use self::fault::{Fault, FaultKind};
pub use self::file::{Clock, Recorder};
use crate::layout::Fleet;

/// A time or a duration.
pub type Micros = u64;
/// One second.
pub const SECOND: Micros = 1_000_000;
/// The end of something that never ended. Durations can be added to it.
pub const NEVER: Micros = Micros::MAX / 4;

/// The merged records of one run.
#[derive(Debug, Default)]
pub struct History {
    /// The sites.
    pub fleet: Fleet,
    /// Client by client, each one's calls in the order in which it made them.
    pub calls: Vec<Call>,
    /// `None` if nobody recorded them, as when they were injected by hand.
    pub faults: Option<Vec<Fault>>,
    /// Each time at which all sites had everything, and nobody was working.
    pub settled: Vec<Micros>,
    /// The most by which two clients' clocks may differ.
    pub skew: Micros,
}

impl History {
    /// When the first call began.
    pub fn start(&self) -> Micros {
        self.calls.iter().map(|call| call.start).min().unwrap_or(0)
    }

    /// The last time at which a call began or ended.
    pub fn end(&self) -> Micros {
        let last = |call: &Call| if call.end == NEVER { call.start } else { call.end };
        self.calls.iter().map(last).max().unwrap_or(0)
    }

    /// The faults that are known.
    pub fn faults(&self) -> &[Fault] {
        self.faults.as_deref().unwrap_or_default()
    }

    /// Whether `earlier` is before `later` on anybody's clock.
    pub fn before(&self, earlier: Micros, later: Micros) -> bool {
        earlier + self.skew < later
    }

    /// Whether two calls may have been in progress together.
    pub fn overlap(&self, a: &Call, b: &Call) -> bool {
        !self.before(a.end, b.start) && !self.before(b.end, a.start)
    }
}
