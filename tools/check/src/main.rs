//! `hawser-check`: see `docs/promises.md`.

use std::fs::{self, File};
use std::io::Write;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use hawser_check::client::{self, Post, Role};
use hawser_check::fleet::{Run, SITE_NAMES, fresh_directory};
use hawser_check::history::{FaultKind, History};
use hawser_check::layout::{Fleet, SitePlan};
use hawser_check::promises::judge;
use parking_lot::Mutex;

/// Holds a real fleet to Hawser's promises, from outside, under faults and load.
#[derive(Parser)]
enum Cli {
    /// Start a fleet on this machine for each seed, work it under faults, and judge what happened
    Run(Campaign),
    /// By hand, 1: make the clients' directories, at one node. Then run `hawser wait` at every site
    Prepare {
        #[command(flatten)]
        post: Post,
        /// Each site as NAME=NODES, the primary first
        #[arg(long = "site", required = true)]
        sites: Vec<SitePlan>,
    },
    /// By hand, 2: run one node's clients, and record their calls. It can be killed and run again
    Work {
        #[command(flatten)]
        post: Post,
        /// Play only this role, in this process
        #[arg(long)]
        role: Option<Role>,
        /// Decides the clients' choices
        #[arg(long, default_value_t = 0)]
        seed: u64,
        /// For how long
        #[arg(long, default_value_t = 120)]
        seconds: u64,
    },
    /// By hand, 3: after `hawser wait` at every site, record one node's whole tree
    Survey(Post),
    /// By hand, 4: merge the records of all nodes, and judge them
    Verify {
        /// Directories that hold the records
        #[arg(required = true)]
        records: Vec<PathBuf>,
        /// The most by which the machines' clocks differed
        #[arg(long, default_value_t = 0)]
        skew_ms: u64,
    },
    /// One connection of a client to a database
    #[command(hide = true)]
    Sqlite { database: PathBuf },
}

#[derive(clap::Args)]
struct Campaign {
    /// The program under test
    #[arg(long, default_value = "target/release/hawser")]
    hawser: PathBuf,
    /// One seed, or FIRST..LAST
    #[arg(long, default_value = "1", value_parser = parse_seeds)]
    seeds: RangeInclusive<u64>,
    /// For how long clients work and faults come, in each run
    #[arg(long, default_value_t = 120)]
    seconds: u64,
    /// How many fleets to run side by side
    #[arg(long, default_value_t = 1)]
    jobs: usize,
    /// How many sites
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..=SITE_NAMES.len() as i64))]
    sites: u8,
    /// How many nodes at each
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=7))]
    nodes: u8,
    // Gains a check of content in S3, which found a node that never caught up; the gain was not measured
    // otherwise. Off because it needs Ceph, and does not go with the `hoard` fault. Turn it on after a change
    // to buckets. See journal/content-in-s3.md.
    /// Have every site keep its content in a bucket of an S3 server, which the lab starts
    #[arg(long)]
    buckets: bool,
    // Gains many more random calls in a run; how many more was not measured. Off because fuzzers are judged
    // only on errors, time, health and sameness. Turn it on to look for crashes and hangs. See
    // journal/promise-checker.md.
    /// Run only fuzzers, three on each node and nearly without a pause, and no finale
    #[arg(long)]
    fuzz: bool,
    /// At most so many finales in each run
    #[arg(long, default_value_t = 3)]
    finales: usize,
    /// Only these kinds of fault; with no value, none [default: all]
    #[arg(long, value_delimiter = ',', num_args = 0..)]
    faults: Option<Vec<FaultKind>>,
    /// None of these kinds
    #[arg(long, value_delimiter = ',')]
    without: Vec<FaultKind>,
    /// Where a failed run leaves its history, logs and account, and every run a line in `totals`
    #[arg(long, default_value = "target/check")]
    out: PathBuf,
    /// Multiplies the limits on waiting, for a machine that cannot give each fleet two cores
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    slowness: u8,
    /// Keep runs that pass too
    #[arg(long)]
    keep: bool,
}

fn parse_seeds(text: &str) -> Result<RangeInclusive<u64>> {
    let (first, last) = text.split_once("..").unwrap_or((text, text));
    let seeds = first.parse()?..=last.parse()?;
    anyhow::ensure!(!seeds.is_empty(), "give the smaller seed first");
    Ok(seeds)
}

fn main() -> Result<ExitCode> {
    let passed = match Cli::parse() {
        Cli::Run(campaign) => campaign.run()?,
        Cli::Prepare { post, sites } => client::prepare(&post, &Fleet(sites)).map(|()| true)?,
        Cli::Work { post, role: Some(role), seed, seconds } => {
            client::play(&post, role, seed, Duration::from_secs(seconds)).map(|()| true)?
        }
        Cli::Work { role: None, .. } => play_every_role()?,
        Cli::Survey(post) => client::survey(&post).map(|()| true)?,
        Cli::Sqlite { database } => client::serve_sqlite(&database).map(|()| true)?,
        Cli::Verify { records, skew_ms } => {
            let verdict = judge(&History::load(&records, skew_ms * 1000)?, 1);
            print!("{verdict}");
            verdict.violations.is_empty()
        }
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn play_every_role() -> Result<bool> {
    let start = |role: Role| {
        Command::new(env::current_exe()?).args(env::args_os().skip(1)).args(["--role", &role.name()]).spawn()
    };
    Role::STEADY
        .map(start)
        .into_iter()
        .try_fold(true, |passed, client| Ok(client?.wait()?.success() && passed))
}

impl Campaign {
    fn run(&self) -> Result<bool> {
        let seeds = Mutex::new(self.seeds.clone());
        let job = || {
            let next = std::iter::from_fn(|| seeds.lock().next());
            next.filter_map(|seed| self.run_seed(seed).transpose()).collect::<Result<Vec<_>>>()
        };
        let failures = thread::scope(|scope| {
            let jobs: Vec<_> = (0..self.jobs.max(1)).map(|_| scope.spawn(job)).collect();
            jobs.into_iter().map(|job| job.join().expect("a run does not panic")).collect::<Result<Vec<_>>>()
        })?
        .concat();
        // Again, for whoever keeps only the last lines.
        print!("{}", failures.concat());
        println!("{} passed, {} failed", self.seeds.clone().count() - failures.len(), failures.len());
        Ok(failures.is_empty())
    }

    /// Says in a few lines why the run failed, if it did.
    fn run_seed(&self, seed: u64) -> Result<Option<String>> {
        let mut faults = self.faults.clone().unwrap_or_else(|| FaultKind::value_variants().to_vec());
        faults.retain(|kind| !self.without.contains(kind));
        let run = Run {
            hawser: self
                .hawser
                .canonicalize()
                .with_context(|| format!("no program at {}", self.hawser.display()))?,
            checker: env::current_exe()?,
            dir: fresh_directory(&self.out.join(format!("seed-{seed}")))?,
            seed,
            length: Duration::from_secs(self.seconds),
            sites: self.sites.into(),
            nodes: self.nodes.into(),
            buckets: self.buckets,
            faults,
            finales: if self.fuzz { 0 } else { self.finales },
            roles: if self.fuzz { Role::FUZZING.into() } else { Role::STEADY.into() },
        };
        let trouble = run.record().err().map(|error| format!("{error:#}"));
        let verdict = match History::load(&[run.dir.join("history")], 0) {
            Err(_) if trouble.is_some() => Default::default(),
            history => judge(&history?, self.slowness.into()),
        };

        let passed = trouble.is_none() && verdict.violations.is_empty();
        let broken: Vec<_> = verdict.broken().iter().map(|promise| format!("{promise:?}")).collect();
        let totals = serde_json::json!({"seed": seed, "passed": passed, "broken": broken, "trouble": trouble,
            "seconds": self.seconds, "slowness": self.slowness, "sites": self.sites, "nodes": self.nodes, "counts": verdict.counts});
        let mut file = File::options().create(true).append(true).open(self.out.join("totals"))?;
        file.write_all(format!("{totals}\n").as_bytes())?;

        let trouble = trouble.map(|error| format!("CUT SHORT: {error}\n")).unwrap_or_default();
        let account = format!("{trouble}{verdict}");
        fs::write(run.dir.join("account.txt"), &account)?;
        if passed {
            let count = |what| verdict.counts.get(what).unwrap_or(&0);
            println!(
                "seed {seed}: passed ({} saves, {} reads, {} faults)",
                count("saves"),
                count("reads"),
                count("faults")
            );
        } else {
            println!("seed {seed}: FAILED {broken:?}; kept in {}\n{account}", run.dir.display());
        }
        if passed && !self.keep {
            fs::remove_dir_all(&run.dir)?;
        }
        Ok((!passed).then(|| format!("Why seed {seed} failed:\n{trouble}{}", verdict.accusations())))
    }
}
