//! How well the links are spent: only what changed, most urgent first, each byte once.
//! `docs/performance.md` has the figures.

mod cap;
mod churn;
pub mod drawings;
mod edits;
mod freshness;
mod idle;
mod large_file;
mod relay;
mod steady;
mod throughput;
mod urgency;

use anyhow::Result;

use crate::Run;

/// The two sites of the smallest firm.
const SHORE: &str = "office1";
const VESSEL: &str = "vessel1";

#[derive(clap::Subcommand)]
pub enum Benchmark {
    /// What edits of one large file cost, however they are saved, and sixty saves of it offline.
    LargeFile(large_file::Arguments),
    /// What edits of small files cost, and of real ones: source trees, models, compressed formats.
    Edits(edits::Arguments),
    /// A backlog of SolidWorks, DWG, Revit and Office saves, from the histories of git repositories.
    Drawings(drawings::Arguments),
    /// Temporary files, and a file that is saved faster than the link can carry it.
    Churn,
    /// Threads, memory, processor time and bytes among any number of sites, at rest and at light work.
    Steady(steady::Arguments),
    /// How soon a small save is readable at other sites, also behind a backlog.
    Freshness(freshness::Arguments),
    /// A large file among endless small saves, and `hawser fetch` in a backlog.
    Urgency,
    /// How much of a link's rate is put to use, also when it flaps.
    Throughput(throughput::Arguments),
    /// One large file to twenty sites.
    Relay(relay::Arguments),
    /// What a vessel's link carries when nothing changes, and when it reconnects.
    Idle(idle::Arguments),
    /// Whether a vessel keeps to the rate that it is given, in both directions.
    Cap,
}

impl Benchmark {
    pub fn run(&self, run: &Run) -> Result<()> {
        match self {
            Self::LargeFile(arguments) => large_file::run(run, arguments),
            Self::Edits(arguments) => edits::run(run, arguments),
            Self::Drawings(arguments) => drawings::run(run, arguments),
            Self::Steady(arguments) => steady::run(run, arguments),
            Self::Churn => churn::run(run),
            Self::Freshness(arguments) => freshness::run(run, arguments),
            Self::Urgency => urgency::run(run),
            Self::Throughput(arguments) => throughput::run(run, arguments),
            Self::Relay(arguments) => relay::run(run, arguments),
            Self::Idle(arguments) => idle::run(run, arguments),
            Self::Cap => cap::run(run),
        }
    }
}

/// How long `bytes` need to cross a link, if it carried nothing else, not even headers.
fn crossing_seconds(bytes: usize, mbit: f64) -> f64 {
    bytes as f64 * 8.0 / (mbit * 1e6)
}

/// The most that a change of so many bytes may cost on the wire.
fn allowance(changed_bytes: usize) -> u64 {
    changed_bytes as u64 * 6 / 5 + 64_000
}
