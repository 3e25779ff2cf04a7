//! A voyage's figures, each beside its target.

use std::time::Duration;

use hawser_lab::{Link, Profile, Schedule, Wire};

use super::SITES;
use super::stock::Stock;
use crate::catch_up::people::Experience;
use crate::measure::{Latencies, at_least, at_most};
use crate::workload::SHORE;

/// What the targets allow for an entry of the log, on top of the net change.
const ENTRY_BYTES: u64 = 44;

/// Since link-up.
#[derive(Debug, Default)]
pub struct Times {
    /// That one site had and the other lacked.
    pub entries: u64,
    pub first_entry: Duration,
    /// Until the vessel knew all of them as committed.
    pub log: Duration,
    /// Until all was readable too, at both sites.
    pub all: Duration,
}

pub struct Figures {
    pub schedule: Schedule,
    pub times: Times,
    /// The vessel's.
    pub wire: Wire,
    /// How long fresh saves took to the vessel, and from it.
    pub notes: [Latencies; 2],
    /// At each site.
    pub quiet: Vec<Experience>,
    pub busy: Vec<Experience>,
    pub memory_mb: u64,
    /// In the sample of the history: those listed, and those saved.
    pub versions: [usize; 2],
}

pub fn print(stock: &Stock, link: Profile, figures: &Figures) {
    let Figures { schedule, times, wire, notes, quiet, busy, memory_mb, versions: [listed, saved] } = figures;
    let (backlog, [down, up], nodes) = (&stock.backlog, stock.floor_bytes, stock.counts.nodes);
    let ([ashore, at_sea], superseded) = (backlog.operations, backlog.superseded(SHORE));
    println!(
        "{link:?}, {nodes} nodes a site: {ashore} operations ashore ({superseded} superseded), {at_sea} at sea"
    );
    println!("  every byte is right; the sampled histories list {listed} of {saved} saves");

    let Times { entries, first_entry, log, all } = *times;
    let rate = (entries as f64 / (log - first_entry).as_secs_f64()).round();
    let in_port = |verdict: String| if link == Profile::Port { verdict } else { String::new() };
    let verdict = in_port(at_least(rate, if nodes == 1 { 100_000.0 } else { 50_000.0 }));
    println!("  log: {entries} entries from {first_entry:.1?} to {log:.1?}, {rate} a second {verdict}");

    let floor = f64::max(
        sending_seconds(schedule, down, |link| link.rate_mbit),
        sending_seconds(schedule, up, |link| link.up_mbit.or(link.rate_mbit)),
    );
    let (floors, received) = (hundredths(all.as_secs_f64() / floor), wire.received_bytes);
    println!(
        "  bytes: {received} to the vessel for a change of {down}, {} from it for {up}",
        wire.sent_bytes
    );
    if link == Profile::Port {
        println!("  catch-up {all:.1?}, floor {floor:.2} s, {floors} floors");
        let beside_log = hundredths(received.saturating_sub(entries * ENTRY_BYTES) as f64 / down as f64);
        println!("  bytes without the log's: {beside_log} floors {}", at_most(beside_log, 1.5));
    } else {
        println!("  catch-up {all:.1?}, floor {floor:.2} s, {floors} floors {}", at_most(floors, 1.1));
        let extra = ((received as f64 - 1.1 * down as f64).max(0.0) / superseded.max(1) as f64).round();
        println!("  bytes beyond 1.1 floors: {extra} for each superseded operation {}", at_most(extra, 20.0));
    }

    for (way, waits) in ["to", "from"].iter().zip(notes) {
        let [median, slowest] = [0.5, 1.0].map(|share| hundredths(waits.quantile_ms(share) / 1e3));
        let verdict = at_most(slowest, 10.0);
        println!("  a fresh save {way} the vessel: median {median} s, slowest {slowest} {verdict}");
    }
    for ((site, quiet), Experience { saves, .. }) in SITES.iter().zip(quiet).zip(busy) {
        let quiet_ms = quiet.saves.quantile_ms(0.99);
        let times = hundredths(saves.quantile_ms(0.99) / quiet_ms);
        println!("  a save at {site}: {saves} {}", at_most(saves.quantile_ms(1.0), 250.0));
        println!("    its p99 is {times} times the quiet {quiet_ms:.1} ms {}", at_most(times, 2.0));
    }
    println!("  a node's peak memory: {memory_mb} MB {}", at_most(*memory_mb, 2000));
}

fn hundredths(figure: f64) -> f64 {
    (figure * 100.0).round() / 100.0
}

/// How long a link needs for so many bytes from its schedule's beginning. In a drop-out it carries none.
fn sending_seconds(schedule: &Schedule, bytes: u64, mbit: impl Fn(Link) -> Option<f64>) -> f64 {
    const TICK: Duration = Duration::from_millis(1);
    let (mut left, mut elapsed) = (bytes as f64, Duration::ZERO);
    while left > 0.0 {
        let link = schedule.at(elapsed);
        if link.loss_percent < 100.0 {
            left -= mbit(link).unwrap_or(f64::INFINITY) * 125_000.0 * TICK.as_secs_f64();
        }
        elapsed += TICK;
    }
    elapsed.as_secs_f64()
}
