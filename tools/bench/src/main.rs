//! Hawser's benchmarks. Each starts a real fleet in the lab, drives it only through its mounts and
//! its command line, counts bytes outside it, and checks every answer.

mod big_move;
mod blobs;
mod catch_up;
mod client;
mod failover;
mod fast_links;
mod files;
mod floor;
mod fresh_reads;
mod intake;
mod link;
mod local;
mod long_log;
mod measure;
mod month;
mod mount;
mod moved_over;
mod replay;
mod sequential;
mod size;
mod soak;
mod testbed;
mod transfer;
mod voyage;
mod workload;

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

use clap::{Parser, Subcommand};
use hawser_lab::Hosts;

use testbed::System;

/// As in a node, since the replay benchmark runs the replica in this process.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about = "Hawser's benchmarks. They need root, for network namespaces.")]
struct Arguments {
    /// The program to measure. By default, the one built beside this.
    #[arg(long, global = true, env = "HAWSER_BIN")]
    hawser: Option<PathBuf>,
    /// Repeats an earlier run's data. By default each run has new data.
    #[arg(long, global = true)]
    seed: Option<u64>,
    /// Measures another system at the same work, where it can do it.
    #[arg(long, global = true, value_enum, default_value = "hawser")]
    system: System,
    /// Spreads `fleet` or `steady` over these machines, each as HOST:PORT. Run the same command on all of them.
    #[arg(long, value_delimiter = ',', value_parser = look_up, requires_all = ["host", "seed"])]
    hosts: Vec<SocketAddr>,
    /// This machine's position among them, from 0.
    #[arg(long, requires = "hosts")]
    host: Option<usize>,
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(Subcommand)]
enum Benchmark {
    /// The main job: a vessel returns, and all sites reach the same tree while people keep working.
    CatchUp(catch_up::Arguments),
    /// The same among any number of sites, with a backlog from every office.
    Fleet(catch_up::fleet::Arguments),
    /// The same after three real weeks: three nodes a site, and up to 30 million files and ten million operations.
    Voyage(voyage::Arguments),
    /// A working month of the whole firm in ten minutes, with voyages, an outage and an upgrade.
    Month(month::Arguments),
    /// Catch-up at 20 to 1,000 Mbit/s, for each kind of work alone.
    FastLinks(fast_links::Arguments),
    /// Opens and saves of popular files on all nodes of one site, also as a node fails.
    FreshReads(fresh_reads::Arguments),
    /// Saves, opens and listings on one three-node site, against the disk that it runs on.
    Local(local::Arguments),
    /// Everyday commands on a source tree, beside the plain disk, bindfs and GlusterFS. Or through Samba.
    Mount(mount::Arguments),
    /// One node of three fails at peak load, and an empty one is rebuilt.
    Failover(failover::Arguments),
    /// The log alone: two replicas on real stores trade a long separation's entries, with no link or content.
    Replay(replay::Arguments),
    /// Moves a directory of half a million files, while a vessel that is cut off works inside it.
    BigMove(big_move::Arguments),
    /// Saves aboard, while 100,000 files that shore has moved over others are on their way.
    MovedOver(moved_over::Arguments),
    /// A large file written and read through a mount, against the bare disk, and the memory that takes.
    Sequential(sequential::Arguments),
    /// The content store alone, with millions of blobs: opening after a kill, lookups and reclaiming.
    Blobs(blobs::Arguments),
    /// How fast a site takes in small files when the link is not the limit.
    Intake(intake::Arguments),
    /// Overwrites, makes and deletes the same files many times over, and watches disk and memory.
    Soak(soak::Arguments),
    /// A site that is older than the kept log catches up from the primary's state.
    Transfer(transfer::Arguments),
    /// Imports a large tree, and measures a node's disk, memory and restart with it.
    Size(size::Arguments),
    /// Opens and saves all over trees of several sizes, side by side.
    Sizes(size::Stocks),
    /// One machine's part of a benchmark, on the mount of a node that is running already. See `scripts/bench-machines`.
    Client(client::Arguments),
    /// One step of a long log on separate machines. See `tools/bench/machines/long-log`.
    LongLog(long_log::Arguments),
    #[command(flatten)]
    Link(link::Benchmark),
}

/// What every benchmark is given.
#[derive(Clone)]
struct Run {
    hawser: PathBuf,
    seed: u64,
    system: System,
    hosts: Option<Hosts>,
}

fn look_up(host: &str) -> std::io::Result<SocketAddr> {
    host.to_socket_addrs()?.next().ok_or_else(|| std::io::Error::other("it has no address"))
}

fn main() -> anyhow::Result<()> {
    let Arguments { hawser, seed, system, hosts, host, benchmark } = Arguments::parse();
    let hosts = host.map(|here| Hosts { addresses: hosts, here });
    let hawser =
        hawser.map_or_else(|| std::env::current_exe().map(|exe| exe.with_file_name("hawser")), Ok)?;
    anyhow::ensure!(hawser.exists(), "{} is missing: run `cargo build --release`", hawser.display());
    let run = Run { hawser: hawser.canonicalize()?, seed: seed.unwrap_or_else(rand::random), system, hosts };
    let spreads = matches!(benchmark, Benchmark::Fleet(_) | Benchmark::Link(link::Benchmark::Steady(_)));
    anyhow::ensure!(host.is_none() || spreads && system == System::Hawser, "this runs on one machine only");
    let compares = matches!(
        benchmark,
        Benchmark::CatchUp(_) | Benchmark::Fleet(_) | Benchmark::FastLinks(_) | Benchmark::Link(_)
    );
    anyhow::ensure!(compares || system == System::Hawser, "only Hawser can do this benchmark's work");
    let load = std::fs::read_to_string("/proc/loadavg")?;
    println!("{system:?}, seed {}, load average {}", run.seed, load.split(' ').next().unwrap_or_default());
    match benchmark {
        Benchmark::CatchUp(arguments) => catch_up::run(&run, &arguments),
        Benchmark::Fleet(arguments) => catch_up::fleet::run(&run, &arguments),
        Benchmark::Voyage(arguments) => voyage::run(&run, &arguments),
        Benchmark::Month(arguments) => month::run(&run, &arguments),
        Benchmark::FastLinks(arguments) => fast_links::run(&run, &arguments),
        Benchmark::FreshReads(arguments) => fresh_reads::run(&run, &arguments),
        Benchmark::Local(arguments) => local::run(&run, &arguments),
        Benchmark::Mount(arguments) => mount::run(&run, &arguments),
        Benchmark::Failover(arguments) => failover::run(&run, &arguments),
        Benchmark::MovedOver(arguments) => moved_over::run(&run, &arguments),
        Benchmark::BigMove(arguments) => big_move::run(&run, &arguments),
        Benchmark::Replay(arguments) => replay::run(&run, &arguments),
        Benchmark::Sequential(arguments) => sequential::run(&run, &arguments),
        Benchmark::Blobs(arguments) => blobs::run(&arguments),
        Benchmark::Intake(arguments) => intake::run(&run, &arguments),
        Benchmark::Soak(arguments) => soak::run(&run, &arguments),
        Benchmark::Transfer(arguments) => transfer::run(&run, &arguments),
        Benchmark::Sizes(stocks) => size::compare(&run, &stocks),
        Benchmark::Size(arguments) => size::run(&run, &arguments),
        Benchmark::Client(arguments) => client::run(run.seed, arguments),
        Benchmark::LongLog(arguments) => long_log::run(&run, &arguments),
        Benchmark::Link(benchmark) => benchmark.run(&run),
    }
}
