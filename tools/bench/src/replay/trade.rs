//! Two replicas trading logs in memory. As on a node, each end sends, decodes and applies side by side.

use std::fmt;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use hawser_model::{Action, SiteId};
use hawser_replica::{Batch, Command, EFFORT, Exchange, Log, MAX_BATCHES, Message, Reply};
use hawser_store::Snapshot;
use hawser_wan::wire::{Decoder, Encoder};

use super::replica::{Replica, key};
use crate::measure::Latencies;

/// How long a thread with nothing to do waits before it looks again.
const IDLE: Duration = Duration::from_millis(1);

/// What one side took in.
#[derive(Default)]
pub struct Intake {
    steps: Latencies,
    executing: Duration,
    storing: Duration,
    entries: usize,
    wire_bytes: usize,
    hashes: usize,
}

/// What the threads of one end share.
struct End {
    peer: SiteId,
    state: Mutex<(Exchange, Snapshot)>,
}

/// Runs until both hold all that either had, and if one is the primary, know it to be committed.
pub fn trade([a, b]: [&mut Replica; 2], at_once: usize) -> Result<[Intake; 2]> {
    let (mut goal, commits) = (a.log().held(), a.log().is_primary());
    goal.merge(&b.log().held());
    let (ends, over) = (&[End::new(a, b), End::new(b, a)], &AtomicBool::new(false));
    thread::scope(|scope| {
        let sides = [(a, 0), (b, 1)].map(|(replica, side)| {
            let ((send, wire), (decoded, inbox)) = (mpsc::sync_channel(256), mpsc::sync_channel(MAX_BATCHES));
            let sender = scope.spawn(move || ends[1 - side].send(send, over));
            let decoder = scope.spawn(move || decode(wire, decoded));
            (sender, decoder, scope.spawn(move || ends[side].apply(replica, inbox, at_once)))
        });
        let has_all =
            |end: &End| end.with(|_, log| if commits { log.committed() } else { log.held() }).covers(&goal);
        while !ends.iter().all(has_all) && !sides.iter().any(|(_, _, applier)| applier.is_finished()) {
            thread::sleep(10 * IDLE);
        }
        over.store(true, Relaxed);
        let [a, b] = sides.map(|(sender, decoder, applier)| {
            let intake = applier.join().expect("no panic")?;
            sender.join().expect("no panic")?;
            anyhow::Ok(Intake { wire_bytes: decoder.join().expect("no panic")?, ..intake })
        });
        Ok([a?, b?])
    })
}

/// Returns how many bytes it was given.
fn decode(wire: Receiver<Vec<u8>>, decoded: SyncSender<Message>) -> Result<usize> {
    let (mut decoder, mut bytes) = (Decoder::new()?, 0);
    for packed in wire {
        bytes += packed.len();
        if decoded.send(decoder.decode(&packed)?).is_err() {
            break;
        }
    }
    Ok(bytes)
}

impl End {
    fn new(replica: &Replica, peer: &Replica) -> Self {
        let mut exchange = Exchange::new(key(replica.member().name.as_str()), Duration::ZERO);
        exchange.handle_connected(Duration::ZERO, peer.member().id);
        Self { peer: peer.member().id, state: Mutex::new((exchange, replica.rows().clone())) }
    }

    fn with<T>(&self, step: impl FnOnce(&mut Exchange, &Log) -> T) -> T {
        let (exchange, rows) = &mut *self.state.lock().expect("no panic");
        step(exchange, &Log::new(rows))
    }

    fn send(&self, wire: SyncSender<Vec<u8>>, over: &AtomicBool) -> Result<()> {
        let (mut encoder, start) = (Encoder::new()?, Instant::now());
        while !over.load(Relaxed) {
            // The clock starts late, so that neither waits to see whether the primary comes first.
            let now = start.elapsed() + Duration::from_secs(60);
            match self.with(|exchange, log| exchange.poll_message(now, log, self.peer)) {
                Some(message) => _ = wire.send(encoder.encode(&message)?.to_vec()),
                None => thread::sleep(IDLE),
            }
        }
        Ok(())
    }

    fn apply(&self, replica: &mut Replica, inbox: Receiver<Message>, at_once: usize) -> Result<Intake> {
        let (mut intake, mut next) = (Intake::default(), None);
        while let Some(first) = next.take().or_else(|| inbox.recv().ok()) {
            let (mut batches, mut messages) = (Vec::new(), vec![first]);
            while matches!(messages[0], Message::Batch(_)) && messages.len() < at_once && next.is_none() {
                match inbox.try_recv() {
                    Ok(batch @ Message::Batch(_)) => messages.push(batch),
                    Ok(other) => next = Some(other),
                    Err(_) => break,
                }
            }
            self.with(|exchange, log| {
                let mut handled =
                    messages.into_iter().map(|said| exchange.handle_message(log, self.peer, said));
                handled.try_for_each(|batch| batch.map(|batch| batches.extend(batch)))
            })?;
            intake.count(&batches);
            let (any, command) = (!batches.is_empty(), Command::Ingest { batches, effort: EFFORT });
            while any && intake.step(replica, &command)? == Reply::Again {}
            self.state.lock().expect("no panic").1 = replica.rows().clone();
        }
        Ok(intake)
    }
}

impl Intake {
    fn count(&mut self, batches: &[Batch]) {
        let has_hash = |action: &Action| matches!(action, Action::Create { body, .. } | Action::Write { body, .. } if body.bytes_apart().is_some());
        for entry in batches.iter().flat_map(Batch::entries) {
            self.entries += 1;
            self.hashes += entry.ops.iter().filter(|op| has_hash(&op.action)).count();
        }
    }

    fn step(&mut self, replica: &mut Replica, command: &Command) -> Result<Reply> {
        self.steps.time(|| {
            let start = Instant::now();
            let (reply, executing) = (replica.run(command)?, start.elapsed());
            replica.commit()?;
            self.executing += executing;
            self.storing += start.elapsed() - executing;
            Ok(reply)
        })
    }
}

impl fmt::Display for Intake {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { steps, executing, storing, entries, wire_bytes, hashes } = self;
        let bytes = wire_bytes.saturating_sub(32 * hashes) as f64 / (*entries).max(1) as f64;
        write!(f, "{entries} entries of {bytes:.1} bytes, hashes aside; ")?;
        write!(f, "{executing:.2?} executing and {storing:.2?} storing; steps {steps}")
    }
}
