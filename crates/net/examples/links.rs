//! Measures bare links between sites on the lab's shaped network, with no tree on top. As root:
//!
//! ```sh
//! cargo run --release -p hawser-net --example links -- [--tcp] [full] [both] [shared] [follow] [slump] [return] [cap] [idle]
//! ```
//!
//! `--tcp` keeps UDP from the nodes, as a firewall might. The cases run side by side, for two minutes.

use std::net::UdpSocket;
use std::num::NonZeroU64;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_lab::{Lab, Link as Shape, Options, Site, Topology};
use hawser_model::{NodeId, SiteId};
use hawser_net::{Link, LinkClosed, Net, Route};
use hawser_trust::Credentials;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

const WARM_UP: Duration = Duration::from_secs(20);
const MEASURED: Duration = Duration::from_secs(80);
const MESSAGE: &[u8] = &[0; 32 << 10];

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

/// What one site does on each link to or from `s0`.
#[derive(Clone, Copy, Default)]
struct Load {
    floods: bool,
    /// Sends a small, urgent message five times a second.
    chats: bool,
    /// Bytes a second.
    cap: Option<NonZeroU64>,
}

#[derive(Default)]
struct Tally {
    bytes: AtomicU64,
    links: AtomicU64,
    /// For each small message: when it was sent, and how long it took.
    delays: Mutex<Vec<(Duration, Duration)>>,
}

/// Site `s0` is behind the shaped link, and the others are on fast ones.
struct Fleet {
    tallies: Vec<Arc<Tally>>,
    _runtimes: Vec<Runtime>,
    lab: Lab,
}

impl Fleet {
    fn start(shape: Shape, near: Load, far: Load, peers: usize) -> Self {
        let names: Vec<_> = (0..=peers).map(|number| format!("s{number}")).collect();
        let sites =
            names.iter().map(|name| Site::new(name).link(if name == "s0" { shape } else { Shape::UNSHAPED }));
        let lab = Lab::up(&Topology::new(sites), Options::network_only()).expect("this needs root");
        let primary = Credentials::found_fleet("s1".parse().unwrap());
        let credentials = |name: &str| primary.for_site(&name.parse().unwrap()).unwrap();
        let route = |name: &String| Route {
            site: credentials(name).site(),
            addresses: vec![lab.address(name).to_string()],
            vital: name == "s1",
        };
        let start = |name: &String| {
            let (load, others) =
                (if name == "s0" { near } else { far }, names.iter().filter(|other| *other != name));
            let (routes, tally) = (others.map(route).collect(), Arc::<Tally>::default());
            let (address, identity) = (lab.address(name), credentials(name).identity(NodeId(1)));
            let runtime = lab.enter(name, || {
                let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
                let _firewall = std::env::args().any(|arg| arg == "--tcp").then(|| UdpSocket::bind(address));
                let net = runtime.block_on(Net::bind(&address.to_string(), identity)).unwrap();
                runtime.spawn(gateway(net, credentials("s0").site(), routes, load, tally.clone()));
                runtime
            });
            (tally, runtime.unwrap())
        };
        let (tallies, _runtimes) = names.iter().map(start).unzip();
        Self { tallies, _runtimes, lab }
    }

    /// Useful bytes into and out of `s0` during `period`, as percentages of its link's rate.
    fn use_over(&self, period: Duration) -> (f64, f64) {
        let count =
            |tallies: &[Arc<Tally>]| tallies.iter().map(|tally| tally.bytes.load(Relaxed)).sum::<u64>();
        let before = (count(&self.tallies[..1]), count(&self.tallies[1..]));
        sleep(period);
        let capacity = self.lab.link("s0").rate_mbit.unwrap() * 125_000.0 * period.as_secs_f64();
        let share = |bytes: u64| 100.0 * bytes as f64 / capacity;
        (share(count(&self.tallies[..1]) - before.0), share(count(&self.tallies[1..]) - before.1))
    }
}

async fn gateway(net: Net, s0: SiteId, routes: Vec<Route>, load: Load, tally: Arc<Tally>) {
    let links = net.open_links(load.cap);
    links.set_routes(&routes);
    loop {
        let link = links.next().await;
        tally.links.fetch_add(1, Relaxed);
        let load = if s0 == link.peer || s0 == net.site() { load } else { QUIET };
        tokio::spawn(work(link, load, tally.clone()));
    }
}

async fn work(mut link: Link, load: Load, tally: Arc<Tally>) -> Result<(), LinkClosed> {
    let mut beat = tokio::time::interval(Duration::from_millis(200));
    loop {
        tokio::select! {
            slot = link.bulk.tx.ready(), if load.floods => slot?.send(Bytes::from_static(MESSAGE)),
            _ = beat.tick(), if load.chats => {
                let (lane, stamp) = (link.control.tx.clone(), EPOCH.elapsed().as_micros() as u64);
                tokio::spawn(async move { lane.send(stamp.to_be_bytes().to_vec().into()).await });
            }
            message = link.bulk.rx.recv() => drop(tally.bytes.fetch_add(message?.len() as u64, Relaxed)),
            stamp = link.control.rx.recv() => {
                let sent = Duration::from_micros(u64::from_be_bytes(stamp?[..].try_into().unwrap()));
                tally.delays.lock().push((sent, EPOCH.elapsed() - sent));
            }
        }
    }
}

const BUSY: Load = Load { floods: true, chats: true, cap: None };
const QUIET: Load = Load { floods: false, chats: false, cap: None };

fn full(mbit: f64, round_trip_ms: u64, loss: f64, both_ways: bool, peers: usize) -> String {
    let fleet = Fleet::start(
        Shape::new(mbit, round_trip_ms, loss),
        if both_ways { BUSY } else { QUIET },
        BUSY,
        peers,
    );
    let (early, _) = fleet.use_over(WARM_UP);
    fleet.tallies[0].delays.lock().clear();
    let (wire, links) = (fleet.lab.wire("s0"), fleet.tallies[0].links.load(Relaxed));
    let (inward, outward) = fleet.use_over(MEASURED);
    let (wire, relinked) = (fleet.lab.wire("s0") - wire, fleet.tallies[0].links.load(Relaxed) - links);
    let mut delays: Vec<_> =
        fleet.tallies[0].delays.lock().iter().map(|(_, delay)| delay.as_millis()).collect();
    delays.sort();
    let delay = |percent: usize| delays.get(delays.len() * percent / 100).copied().unwrap_or_default();
    let back = match both_ways {
        true => format!("{outward:.1}% out"),
        false => format!("acks {:.1}%", 100.0 * wire.sent_bytes as f64 / wire.received_bytes as f64),
    };
    format!(
        "{mbit:>2} Mbit/s {round_trip_ms} ms {loss}% loss, {peers:>2} peer(s): {inward:.1}% in, {back}; first {WARM_UP:?} \
         {early:.0}%; small message p50 {} p95 {} ms; overflow {:.1}%; {relinked} links replaced",
        delay(50),
        delay(95),
        100.0 * wire.overflow_packets as f64 / wire.received_packets as f64,
    )
}

fn follow(shapes: [(f64, u64); 4]) -> String {
    let shape = |(mbit, round_trip_ms)| Shape::new(mbit, round_trip_ms, 1.0);
    let fleet = Fleet::start(shape(shapes[0]), QUIET, BUSY, 1);
    let stage = |stage: (f64, u64)| {
        fleet.lab.reshape("s0", shape(stage)).unwrap();
        let shares = [(); 3].map(|()| format!("{:.0}", fleet.use_over(Duration::from_secs(10)).0));
        format!("{} Mbit/s {} ms: {}%", stage.0, stage.1, shares.join(" "))
    };
    format!("each 10 s: {}", shapes.map(stage).join("; "))
}

/// What the sender wastes, and how long small messages take, once a full link has become much slower.
fn slump(mbit: f64, round_trip_ms: u64) -> String {
    let fleet = Fleet::start(Shape::new(20.0, round_trip_ms, 1.0), QUIET, BUSY, 1);
    sleep(WARM_UP);
    fleet.lab.reshape("s0", Shape::new(mbit, round_trip_ms, 1.0)).unwrap();
    let (before, links) = (fleet.lab.wire("s1"), fleet.tallies[0].links.load(Relaxed));
    let (used, _) = fleet.use_over(2 * WARM_UP);
    let heard = fleet.tallies[0].delays.lock().last().map_or(Duration::ZERO, |(sent, _)| *sent);
    format!(
        "from 20 to {mbit} Mbit/s, {round_trip_ms} ms: {:.1} MB sent in {:?}, {used:.0}% in; the newest small message \
         is {:.1?} old; {} links replaced",
        (fleet.lab.wire("s1") - before).sent_bytes as f64 / 1e6,
        2 * WARM_UP,
        EPOCH.elapsed() - heard,
        fleet.tallies[0].links.load(Relaxed) - links,
    )
}

/// From the end of a cut until a message sent after it has arrived, in the slower direction.
fn comeback(load: Load, cuts: &[f64]) -> String {
    let fleet = Fleet::start(Shape::new(2.0, 600, 1.0), load, load, 1);
    let one = |&seconds: &f64| {
        sleep(Duration::from_secs(6));
        fleet.lab.cut("s0").unwrap();
        sleep(Duration::from_secs_f64(seconds));
        fleet.lab.heal("s0").unwrap();
        let healed = EPOCH.elapsed();
        let heard = |tally: &Arc<Tally>| tally.delays.lock().last().is_some_and(|(sent, _)| *sent > healed);
        while !fleet.tallies.iter().all(heard) {
            sleep(Duration::from_millis(10));
        }
        format!("{seconds} s: {:.1}", (EPOCH.elapsed() - healed).as_secs_f64())
    };
    let times: Vec<_> = cuts.iter().map(one).collect();
    format!("in use after a cut ({}) of {}", if load.floods { "full" } else { "light" }, times.join(", "))
}

fn capped(peers: usize) -> String {
    let near = Load { cap: NonZeroU64::new(125_000), ..BUSY };
    let fleet = Fleet::start(Shape::new(2.0, 600, 1.0), near, BUSY, peers);
    sleep(WARM_UP);
    let before = fleet.lab.wire("s0");
    sleep(MEASURED);
    let (wire, mbit) =
        (fleet.lab.wire("s0") - before, |bytes: u64| bytes as f64 / 125_000.0 / MEASURED.as_secs_f64());
    format!(
        "capped at 1 Mbit/s, {peers} peer(s): {:.2} in, {:.2} out",
        mbit(wire.received_bytes),
        mbit(wire.sent_bytes)
    )
}

fn idle(peers: usize) -> String {
    let fleet = Fleet::start(Shape::new(2.0, 600, 1.0), QUIET, QUIET, peers);
    let total = || (fleet.lab.wire("s0").sent_bytes + fleet.lab.wire("s0").received_bytes) as f64;
    sleep(WARM_UP);
    let opening = total();
    sleep(MEASURED + WARM_UP);
    let daily = (total() - opening) * 86_400.0 / (MEASURED + WARM_UP).as_secs_f64();
    format!(
        "idle with {peers} peer(s): {:.1} MB a day, after {:.0} kB to connect",
        daily / 1e6,
        opening / 1e3
    )
}

fn main() {
    const LIGHT: Load = Load { floods: false, chats: true, cap: None };
    type Case = (&'static str, fn() -> String);
    let cases: &[Case] = &[
        ("full", || full(2.0, 600, 1.0, false, 1)),
        ("full", || full(20.0, 600, 1.0, false, 1)),
        ("full", || full(20.0, 600, 3.0, false, 1)),
        ("full", || full(20.0, 150, 0.0, false, 1)),
        ("both", || full(2.0, 600, 1.0, true, 1)),
        ("both", || full(20.0, 600, 1.0, true, 1)),
        ("shared", || full(2.0, 600, 1.0, false, 4)),
        ("shared", || full(2.0, 600, 1.0, true, 19)),
        ("shared", || full(20.0, 150, 0.0, true, 19)),
        ("follow", || follow([(2.0, 600), (20.0, 600), (2.0, 600), (5.0, 600)])),
        ("follow", || follow([(20.0, 150), (20.0, 600), (20.0, 150), (2.0, 600)])),
        ("slump", || slump(0.1, 600)),
        ("slump", || slump(0.1, 50)),
        ("slump", || slump(0.5, 600)),
        ("slump", || slump(2.0, 600)),
        ("return", || comeback(BUSY, &[1.0, 2.5, 4.0, 6.3, 12.6, 40.9])),
        ("return", || comeback(LIGHT, &[1.0, 2.5, 4.0, 6.3, 12.6, 40.9])),
        ("cap", || capped(1)),
        ("cap", || capped(4)),
        ("idle", || idle(1)),
        ("idle", || idle(19)),
    ];
    let chosen: Vec<_> = std::env::args().skip(1).filter(|arg| arg != "--tcp").collect();
    let cases = cases.iter().filter(|(group, _)| chosen.is_empty() || chosen.iter().any(|arg| arg == group));
    for case in cases.map(|(_, case)| thread::spawn(*case)).collect::<Vec<_>>() {
        println!("{}", case.join().unwrap());
    }
}
