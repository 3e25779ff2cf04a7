//! How fast logs are traded and replayed when neither the link nor content is in the way.

mod fleet;
pub mod replica;
mod trade;
mod work;

use std::time::Instant;

use anyhow::{Result, ensure};
use hawser_replica::Command;
use hawser_tree::View;

use crate::Run;
use crate::measure::stage;
use replica::Replica;
use trade::trade;
use work::Desk;

#[derive(clap::Args)]
pub struct Arguments {
    /// Files in the tree.
    #[arg(long, default_value_t = 300_000)]
    files: usize,
    /// Operations on shore.
    #[arg(long, default_value_t = 1_000_000)]
    shore: usize,
    /// Tentative operations at the vessel.
    #[arg(long, default_value_t = 200_000)]
    vessel: usize,
    /// What both sides do.
    #[arg(long, value_enum, default_value = "mixed")]
    pattern: Pattern,
    /// Shore's work is done at an office, and is tentative too. The two meet, and then the primary returns.
    #[arg(long)]
    primary_away: bool,
    /// The most batches taken in by one command.
    #[arg(long, default_value_t = hawser_replica::MAX_BATCHES)]
    batches: usize,
    /// Runs on real nodes, so many at each site, over an unshaped link.
    #[arg(long, conflicts_with = "batches")]
    nodes: Option<usize>,
    /// Someone saves ten times a second at each site meanwhile.
    #[arg(long, requires = "nodes")]
    saving: bool,
    /// Waits for a line of input before the timed part, so that a profiler can be attached.
    #[arg(long)]
    pause: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Pattern {
    /// Mostly saves, of a few busy files, with some creates, moves and deletes.
    Mixed,
    /// Both save the same files, so that the outcome of every tentative operation changes.
    SameFiles,
    /// Both save one file, over and over.
    OneFile,
    /// Both move the same directories.
    Directories,
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    if let Some(nodes) = arguments.nodes {
        return fleet::run(run, arguments, nodes);
    }
    let [mut primary, mut office, mut vessel] = Replica::fleet()?;
    let meet = |a: &mut Replica, b: &mut Replica| trade([a, b], arguments.batches);
    stage("making the tree", || Desk::populate(&mut primary, arguments.files, run.seed))?;
    let others = [Some(&mut vessel), arguments.primary_away.then_some(&mut office)];
    for site in others.into_iter().flatten() {
        stage("copying it", || meet(&mut primary, site).and_then(|_| land(site)))?;
    }
    let shore = if arguments.primary_away { &mut office } else { &mut primary };
    arguments.work_apart(run, shore, &mut vessel)?;
    arguments.pause()?;

    let mut time = |other: &mut Replica| {
        // Resets the peak of resident memory.
        std::fs::write("/proc/self/clear_refs", "5")?;
        let start = Instant::now();
        let intakes = meet(other, &mut vessel)?;
        let seconds = start.elapsed().as_secs_f64();
        println!("{}: {}\nvessel: {}", other.member().name, intakes[0], intakes[1]);
        println!(
            "exchange and replay {seconds:.2} s; peak memory of all sites together {} MB",
            peak_memory_mb()?
        );
        anyhow::Ok(())
    };
    time(shore)?;
    if arguments.primary_away {
        time(&mut primary)?;
    }
    stage("landing the versions", || land(&mut vessel).and_then(|()| land(&mut primary)))?;
    meet(&mut primary, &mut vessel)?;
    let digest = |replica: &Replica| View::new(replica.rows()).totals().digest;
    ensure!(digest(&primary) == digest(&vessel), "the trees differ");
    Ok(())
}

impl Arguments {
    fn work_apart(&self, run: &Run, shore: &mut Replica, vessel: &mut Replica) -> Result<()> {
        let work = |replica: &mut Replica, side: u64, operations| {
            Desk::survey(replica, run.seed.wrapping_add(side))?.work(replica, self.pattern, operations)
        };
        stage("working apart", || {
            let (a, b) = rayon::join(|| work(shore, 1, self.shore), || work(vessel, 2, self.vessel));
            a.and(b)
        })
    }

    fn pause(&self) -> Result<()> {
        if self.pause {
            println!("press return to begin");
            std::io::stdin().read_line(&mut String::new())?;
        }
        Ok(())
    }
}

fn peak_memory_mb() -> Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak = status.split("VmHWM:").nth(1).and_then(|rest| rest.split_whitespace().next());
    Ok(peak.unwrap_or_default().parse::<u64>()? / 1024)
}

/// Pretends that all wanted bytes have arrived.
fn land(replica: &mut Replica) -> Result<()> {
    let wanted: Vec<_> = View::new(replica.rows()).wants(None).map(|want| want.seen).collect();
    wanted.chunks(256).try_for_each(|versions| {
        replica.run(&Command::Land(versions.to_vec())).and_then(|_| replica.commit())
    })
}
