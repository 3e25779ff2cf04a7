//! The thread that moves real packets through the [`Wan`].

use std::collections::HashMap;
use std::fs::File;
use std::io::{Read, Write};
use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

use super::trunk::{Clocks, Trunk};
use super::wan::{Packet, Wan};
use crate::sys;

/// How often an idle shaper looks to see whether it should stop.
const IDLE_WAIT: Duration = Duration::from_millis(50);

/// Packets taken from one machine before the others, and deliveries, get their turn.
const READ_BATCH: usize = 64;

/// Handing a packet to a machine is most of the work, and one thread cannot do it for a hundred. So in a lab with
/// more than this many, each so many have a thread for that.
const MACHINES_PER_COURIER: usize = 24;

/// Batches that wait for one of those. The shaper then waits too.
const QUEUED_BATCHES: usize = 64;

/// Where an IP header has its addresses.
const SOURCE: usize = 12;
const DESTINATION: usize = 16;

pub struct Shaper {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

struct Shared {
    wan: Mutex<Wan>,
    trunk: Option<Trunk>,
    started: Instant,
    worst_lateness_us: AtomicU64,
    stopping: AtomicBool,
}

impl Shaper {
    /// `devices` and `addresses` have one item for each machine. A trunk's inlet follows the devices.
    pub fn start(wan: Wan, devices: Vec<File>, addresses: &[Ipv4Addr], trunk: Option<Trunk>) -> Self {
        let machines = addresses.iter().copied().zip(0..).collect();
        let shared = Arc::new(Shared {
            wan: Mutex::new(wan),
            trunk,
            started: Instant::now(),
            worst_lateness_us: AtomicU64::new(0),
            stopping: AtomicBool::new(false),
        });
        let worker = Arc::clone(&shared);
        Self { shared, thread: Some(thread::spawn(move || worker.run(&devices, &machines))) }
    }

    /// No packet moves while this is held.
    pub fn wan(&self) -> MutexGuard<'_, Wan> {
        self.shared.wan.lock()
    }

    /// The time as the [`Wan`] is told it.
    pub fn now(&self) -> Duration {
        self.shared.started.elapsed()
    }

    /// Tells, whenever it is called, whether no cut lies between a machine and `server`.
    pub fn reaches(&self, server: usize) -> impl Fn(usize) -> bool + Send + use<> {
        let shared = Arc::clone(&self.shared);
        move |machine| {
            let (wan, now) = (shared.wan.lock(), shared.started.elapsed());
            !wan.cuts.blocks(now, machine, server) && !wan.cuts.blocks(now, server, machine)
        }
    }

    pub fn worst_lateness(&self) -> Duration {
        Duration::from_micros(self.shared.worst_lateness_us.load(Relaxed))
    }
}

impl Drop for Shaper {
    fn drop(&mut self) {
        self.shared.stopping.store(true, Relaxed);
        self.thread.take().map(JoinHandle::join);
    }
}

impl Shared {
    fn run(&self, devices: &[File], machines: &HashMap<Ipv4Addr, usize>) {
        let deliver = |batch: Vec<(Duration, Packet)>| {
            for (due, packet) in batch {
                // A machine that cannot take a packet loses it, as a real one would.
                let _ = (&devices[packet.receiver]).write(&packet.bytes);
                self.worst_lateness_us.fetch_max((self.started.elapsed() - due).as_micros() as u64, Relaxed);
            }
        };
        if machines.len() - self.wan.lock().elsewhere.len() <= MACHINES_PER_COURIER {
            return self.shape(devices, machines, deliver);
        }
        thread::scope(|scope| {
            let hire = |_| {
                let (courier, batches) = mpsc::sync_channel(QUEUED_BATCHES);
                scope.spawn(move || {
                    let _ = sys::run_in_real_time();
                    batches.into_iter().for_each(deliver);
                });
                courier
            };
            let couriers = Vec::from_iter(devices.chunks(MACHINES_PER_COURIER).map(hire));
            self.shape(devices, machines, |mut batch| {
                let courier = |(_, packet): &(Duration, Packet)| packet.receiver % couriers.len();
                while let Some(first) = batch.first().map(courier) {
                    let _ = couriers[first].send(batch.extract_if(.., |it| courier(it) == first).collect());
                }
            });
        });
    }

    fn shape(
        &self,
        devices: &[File],
        machines: &HashMap<Ipv4Addr, usize>,
        deliver: impl Fn(Vec<(Duration, Packet)>),
    ) {
        // Benchmarks keep every core busy, and a shaper that waits for one stretches the round trip.
        if let Err(error) = sys::run_in_real_time() {
            eprintln!("lab: round trips may stretch when the machine is busy (real-time priority: {error})");
        }
        let mut buffer = vec![0; usize::from(u16::MAX)];
        let (mut wait, mut clocks) = (IDLE_WAIT, Clocks::default());
        let machine = |packet: &[u8], at| machines.get(&address(packet, at)?).copied();
        while !self.stopping.load(Relaxed) {
            let readable = sys::wait_readable(devices, wait);
            let mut wan = self.wan.lock();
            while let Some((length, host)) = self.trunk.as_ref().and_then(|trunk| trunk.receive(&mut buffer))
            {
                for (due, bytes) in clocks.unpack(self.started.elapsed(), host, &buffer[..length]) {
                    if let Some((sender, receiver)) = machine(bytes, SOURCE).zip(machine(bytes, DESTINATION))
                    {
                        wan.handle_arrival(due, Packet { sender, receiver, bytes: bytes.to_vec() });
                    }
                }
            }
            for sender in readable.into_iter().filter(|&device| device < machines.len()) {
                for _ in 0..READ_BATCH {
                    let Ok(length) = (&devices[sender]).read(&mut buffer) else { break };
                    let bytes = &buffer[..length];
                    if let Some(receiver) = machine(bytes, DESTINATION) {
                        let packet = Packet { sender, receiver, bytes: bytes.to_vec() };
                        wan.handle_packet(self.started.elapsed(), packet);
                    }
                }
            }
            let now = self.started.elapsed();
            let arrived = Vec::from_iter(std::iter::from_fn(|| wan.poll_delivery(now)));
            if let Some(trunk) = &self.trunk {
                trunk.send(now, wan.leaving.drain(..));
            }
            deliver(arrived);
            let until_due = wan.next_due().map(|due| due.saturating_sub(self.started.elapsed()));
            wait = until_due.unwrap_or(IDLE_WAIT).min(IDLE_WAIT);
        }
    }
}

fn address(packet: &[u8], at: usize) -> Option<Ipv4Addr> {
    let address: [u8; 4] = packet.get(at..at + 4)?.try_into().ok()?;
    (packet[0] >> 4 == 4).then(|| address.into())
}
