//! Histories on disk: one file of JSON lines for each recording process.
//!
//! A call is written before it is made, so a client that dies still tells what it may have done.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use super::{Call, Fault, History, Micros, NEVER, Op, Outcome, SECOND};
use crate::layout::Fleet;

const FORMAT: u32 = 2;

#[derive(Serialize, Deserialize)]
enum Line {
    Start {
        format: u32,
        node: String,
    },
    Fleet(Fleet),
    Begin(Micros, Op),
    End(Micros, Outcome, Micros),
    /// All faults of this run are in this file.
    Injecting,
    /// A later line about the same fault replaces an earlier one.
    Fault(usize, Fault),
    Settled(Micros),
}

/// Where recorded times come from.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Clock {
    /// Comparable between machines, as far as they are synchronised
    Wall,
    /// Exact on one machine, whatever is done to its wall clock
    Monotonic,
}

impl Clock {
    /// The time now.
    pub fn now(self) -> Micros {
        let time = clock_gettime(if self == Self::Wall { ClockId::Realtime } else { ClockId::Monotonic });
        time.tv_sec as Micros * SECOND + time.tv_nsec as Micros / 1000
    }
}

/// Writes one file of a history. It panics if it cannot, since a gap would blame Hawser.
pub struct Recorder {
    file: File,
    clock: Clock,
    durable: bool,
}

impl Recorder {
    /// Starts a new file in `dir`. If `durable`, each line is synced, and so survives a power cut.
    pub fn create(dir: &Path, node: &str, role: &str, clock: Clock, durable: bool) -> Result<Self> {
        fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
        let path = dir.join(format!("{node}.{role}.{:08x}.jsonl", rand::random::<u32>()));
        let file = File::options().append(true).create_new(true).open(&path);
        let file = file.with_context(|| format!("cannot make {}", path.display()))?;
        File::open(dir)?.sync_all()?;
        let recorder = Self { file, clock, durable };
        recorder.write(&Line::Start { format: FORMAT, node: node.into() });
        Ok(recorder)
    }

    /// The time now.
    pub fn now(&self) -> Micros {
        self.clock.now()
    }

    /// Says which sites there are.
    pub fn fleet(&self, fleet: &Fleet) {
        self.write(&Line::Fleet(fleet.clone()));
    }

    /// Says that a call is about to be made.
    pub fn begin(&self, op: Op) {
        self.write(&Line::Begin(self.now(), op));
    }

    /// Says how it ended.
    pub fn end(&self, outcome: Outcome, gap: Micros) {
        self.write(&Line::End(self.now(), outcome, gap));
    }

    /// Says that there will be no fault that is not recorded here.
    pub fn injecting(&self) {
        self.write(&Line::Injecting);
    }

    /// Says how far a fault has got.
    pub fn fault(&self, number: usize, fault: &Fault) {
        self.write(&Line::Fault(number, fault.clone()));
    }

    /// Says that all sites have everything, and that nobody is working.
    pub fn settled(&self) {
        self.write(&Line::Settled(self.now()));
    }

    fn write(&self, line: &Line) {
        let mut bytes = serde_json::to_vec(line).expect("a line is plain data");
        bytes.push(b'\n');
        (&self.file).write_all(&bytes).expect("the history's disk has room");
        if self.durable {
            self.file.sync_data().expect("the history's disk works");
        }
    }
}

impl History {
    /// Merges every `.jsonl` file in or under these paths.
    pub fn load(paths: &[PathBuf], skew: Micros) -> Result<Self> {
        let mut history = Self { skew, ..Self::default() };
        let mut pending = paths.to_vec();
        while let Some(path) = pending.pop() {
            let reading = || format!("cannot read {}", path.display());
            if fs::metadata(&path).with_context(reading)?.is_dir() {
                pending
                    .extend(fs::read_dir(&path).with_context(reading)?.flatten().map(|entry| entry.path()));
            } else if path.extension().is_some_and(|extension| extension == "jsonl") {
                history.merge(&path).with_context(reading)?;
            }
        }
        ensure!(!history.fleet.0.is_empty(), "the record of `prepare` is missing; give its directory too");
        history.arrange();
        Ok(history)
    }

    /// Puts the clients and the faults in the order in which they began, whatever order their files came in.
    pub fn arrange(&mut self) {
        let mut began = BTreeMap::new();
        for call in &self.calls {
            let first = began.entry(call.client.clone()).or_insert(call.start);
            *first = call.start.min(*first);
        }
        self.calls.sort_by_cached_key(|call| (began[&call.client], call.client.clone()));
        self.faults.iter_mut().for_each(|faults| faults.sort_by_key(|fault| fault.began));
    }

    fn merge(&mut self, path: &Path) -> Result<()> {
        let client: Arc<str> = path.file_stem().unwrap_or_default().to_string_lossy().into();
        let mut node: Arc<str> = "".into();
        let mut faults = BTreeMap::new();
        let bytes = fs::read(path)?;
        // A last line without its end was cut short by the client's death.
        for line in bytes.split_inclusive(|&byte| byte == b'\n').filter(|line| line.ends_with(b"\n")) {
            match serde_json::from_slice(line)? {
                Line::Start { format, node: name } => {
                    ensure!(format <= FORMAT, "it has format {format}; use the checker that recorded it");
                    node = name.into();
                }
                Line::Fleet(fleet) => self.fleet = fleet,
                Line::Begin(start, op) => {
                    let (client, node, outcome) = (client.clone(), node.clone(), Outcome::Unknown);
                    self.calls.push(Call { client, node, start, end: NEVER, op, outcome, gap: NEVER });
                }
                Line::End(end, outcome, gap) => {
                    let call = self.calls.last_mut().filter(|call| call.client == client);
                    let call = call.context("a call ends that never began")?;
                    (call.end, call.outcome, call.gap) = (end, outcome, gap);
                }
                Line::Injecting => drop(self.faults.get_or_insert_default()),
                Line::Fault(number, fault) => drop(faults.insert(number, fault)),
                Line::Settled(time) => self.settled.push(time),
            }
        }
        self.faults.iter_mut().for_each(|known| known.extend(faults.values().cloned()));
        Ok(())
    }
}
