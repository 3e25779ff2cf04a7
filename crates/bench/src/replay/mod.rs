//! How fast logs are traded and replayed when neither the link nor content is in the way.

mod replica;
mod work;

use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hawser_model::{Action, SiteId};
use hawser_replica::{Batch, Command, Exchange, Vector};
use hawser_tree::View;
use hawser_wan::wire::{Decoder, Encoder};

use crate::Run;
use crate::measure::{Latencies, stage};
use replica::Replica;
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

/// What one side took in.
#[derive(Default)]
struct Intake {
    slices: Latencies,
    wire_bytes: usize,
    hashes: usize,
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    let (mut shore, mut vessel) = Replica::pair()?;
    stage("making the tree", || Desk::populate(&mut shore, arguments.files, run.seed))?;
    stage("copying it", || trade(&mut shore, &mut vessel).and_then(|_| land(&mut vessel)))?;
    stage("working apart", || {
        let work = |replica: &mut Replica, seed, operations| {
            Desk::survey(replica, seed)?.work(replica, arguments.pattern, operations)
        };
        let (a, b) = rayon::join(
            || work(&mut shore, run.seed.wrapping_add(1), arguments.shore),
            || work(&mut vessel, run.seed.wrapping_add(2), arguments.vessel),
        );
        a.and(b)
    })?;

    let start = Instant::now();
    let intakes = trade(&mut shore, &mut vessel)?;
    let seconds = start.elapsed().as_secs_f64();
    stage("landing the versions", || land(&mut vessel).and_then(|()| land(&mut shore)))?;
    trade(&mut shore, &mut vessel)?;
    let digest = |replica: &Replica| View::new(replica.rows()).totals().digest;
    ensure!(digest(&shore) == digest(&vessel), "the trees differ");

    for (side, intake, operations) in
        [("shore", &intakes[0], arguments.vessel), ("vessel", &intakes[1], arguments.shore)]
    {
        let bytes = intake.wire_bytes.saturating_sub(32 * intake.hashes) as f64 / operations as f64;
        println!("{side} took in {bytes:.1} bytes an operation, hashes aside; slices {}", intake.slices);
    }
    println!("exchange and replay {seconds:.2} s");
    Ok(())
}

/// Pretends that all wanted bytes have arrived.
fn land(replica: &mut Replica) -> Result<()> {
    let wanted: Vec<_> = View::new(replica.rows()).wants(None).map(|want| want.seen).collect();
    wanted.chunks(256).try_for_each(|versions| {
        replica.run(&Command::Land(versions.to_vec())).and_then(|_| replica.commit())
    })
}

/// Runs both ends until each has committed all that either had.
fn trade(shore: &mut Replica, vessel: &mut Replica) -> Result<[Intake; 2]> {
    let mut goal = shore.log().held();
    goal.merge(&vessel.log().held());
    let ((to_vessel, from_shore), (to_shore, from_vessel)) = (mpsc::channel(), mpsc::channel());
    let (shore_id, vessel_id) = (shore.member.id, vessel.member.id);
    thread::scope(|scope| {
        let ashore = scope.spawn(|| converse(shore, vessel_id, to_vessel, from_vessel, None));
        let aboard = converse(vessel, shore_id, to_shore, from_shore, Some(&goal));
        Ok([ashore.join().expect("no panic")?, aboard?])
    })
}

/// One end. The one with a `goal` hangs up when it has reached it.
fn converse(
    replica: &mut Replica,
    peer: SiteId,
    tx: Sender<Vec<u8>>,
    rx: Receiver<Vec<u8>>,
    goal: Option<&Vector>,
) -> Result<Intake> {
    let (start, mut intake) = (Instant::now(), Intake::default());
    let (mut encoder, mut decoder) = (Encoder::new()?, Decoder::new()?);
    let mut exchange = Exchange::new(replica.key.clone(), Duration::ZERO);
    exchange.handle_connected(Duration::ZERO, peer);
    while goal.is_none_or(|goal| !replica.log().committed().covers(goal)) {
        let message = exchange.poll_message(start.elapsed(), &replica.log(), peer);
        let patience = Duration::from_millis(if message.is_some() { 0 } else { 5 });
        if let Some(message) = message {
            // The other end may have hung up, which the next receive reports.
            let _ = tx.send(encoder.encode(&message)?.to_vec());
        }
        let bytes = match rx.recv_timeout(patience) {
            Ok(bytes) => bytes,
            Err(mpsc::RecvTimeoutError::Timeout) => continue,
            Err(mpsc::RecvTimeoutError::Disconnected) => break,
        };
        intake.wire_bytes += bytes.len();
        if let Some(batch) = exchange.handle_message(&replica.log(), peer, decoder.decode(&bytes)?)? {
            intake.hashes += hashes(&batch);
            intake.slices.time(|| replica.run(&Command::ingest(batch)).and_then(|_| replica.commit()))?;
        }
    }
    Ok(intake)
}

fn hashes(batch: &Batch) -> usize {
    let committed = batch.commits.iter().flat_map(|commits| &commits.runs).flat_map(|run| &run.entries);
    let entries = committed.chain(batch.tentative.iter().flat_map(|run| &run.entries));
    let has_hash = |action: &Action| matches!(action, Action::Create { body, .. } | Action::Write { body, .. } if body.bytes_apart().is_some());
    entries.flat_map(|entry| &entry.ops).filter(|op| has_hash(&op.action)).count()
}
