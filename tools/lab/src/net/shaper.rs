//! The thread that moves real packets through the [`Wan`].

use std::collections::HashMap;
use std::fs::File;
use std::io::{Read, Write};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

use super::wan::{Packet, Wan};
use crate::sys;

/// How often an idle shaper looks to see whether it should stop.
const IDLE_WAIT: Duration = Duration::from_millis(50);

/// Packets taken from one machine before the others, and deliveries, get their turn.
const READ_BATCH: usize = 64;

pub struct Shaper {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

struct Shared {
    wan: Mutex<Wan>,
    started: Instant,
    worst_lateness_us: AtomicU64,
    stopping: AtomicBool,
}

impl Shaper {
    /// `devices` and `addresses` have one item for each machine.
    pub fn start(wan: Wan, devices: Vec<File>, addresses: &[Ipv4Addr]) -> Self {
        let machines = addresses.iter().copied().zip(0..).collect();
        let shared = Arc::new(Shared {
            wan: Mutex::new(wan),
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
        // Benchmarks keep every core busy, and a shaper that waits for one stretches the round trip.
        if let Err(error) = sys::run_in_real_time() {
            eprintln!("lab: round trips may stretch when the machine is busy (real-time priority: {error})");
        }
        let mut buffer = vec![0; usize::from(u16::MAX)];
        let mut wait = IDLE_WAIT;
        while !self.stopping.load(Relaxed) {
            let readable = sys::wait_readable(devices, wait);
            let mut wan = self.wan.lock();
            for sender in readable {
                for _ in 0..READ_BATCH {
                    let Ok(length) = (&devices[sender]).read(&mut buffer) else { break };
                    let bytes = &buffer[..length];
                    if let Some(&receiver) = destination(bytes).and_then(|address| machines.get(&address)) {
                        let packet = Packet { sender, receiver, bytes: bytes.to_vec() };
                        wan.handle_packet(self.started.elapsed(), packet);
                    }
                }
            }
            let now = self.started.elapsed();
            while let Some((due, packet)) = wan.poll_delivery(now) {
                // A machine that cannot take a packet loses it, as a real one would.
                let _ = (&devices[packet.receiver]).write(&packet.bytes);
                self.worst_lateness_us.fetch_max((self.started.elapsed() - due).as_micros() as u64, Relaxed);
            }
            let until_due = wan.next_due().map(|due| due.saturating_sub(self.started.elapsed()));
            wait = until_due.unwrap_or(IDLE_WAIT).min(IDLE_WAIT);
        }
    }
}

fn destination(packet: &[u8]) -> Option<Ipv4Addr> {
    let address: [u8; 4] = packet.get(16..20)?.try_into().ok()?;
    (packet[0] >> 4 == 4).then(|| address.into())
}
