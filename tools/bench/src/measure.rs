//! Timing, and what is read from outside a node.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fmt, fs, io, thread};

use anyhow::{Context, Result, ensure};
use hawser_lab::Lab;

/// How long each of many calls took.
#[derive(Clone, Default)]
pub struct Latencies(Vec<Duration>);

impl Latencies {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Times one more call.
    pub fn time<T>(&mut self, call: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = call();
        self.0.push(start.elapsed());
        result
    }

    /// Adds a call that was timed elsewhere.
    pub fn push(&mut self, time: Duration) {
        self.0.push(time);
    }

    /// Adds the calls that another client timed.
    pub fn absorb(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// The time in milliseconds that `share` of the calls stayed within.
    pub fn quantile_ms(&self, share: f64) -> f64 {
        let mut sorted = self.0.clone();
        sorted.sort();
        let rank = (sorted.len() as f64 * share).ceil() as usize;
        sorted.get(rank.saturating_sub(1)).map_or(f64::NAN, |time| time.as_secs_f64() * 1e3)
    }
}

impl fmt::Display for Latencies {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| self.quantile_ms(share));
        write!(f, "p50 {p50:.2} p99 {p99:.2} max {max:.1} ms (n={})", self.0.len())
    }
}

/// Runs one stage of a benchmark, and says how long it took.
pub fn stage<T>(name: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    let result = work().with_context(|| format!("while {name}"))?;
    println!("{name}: {:.1} s", start.elapsed().as_secs_f64());
    Ok(result)
}

/// The most memory that any of a site's nodes has had resident, in MB.
pub fn peak_memory_mb(lab: &Lab, site: &str) -> Result<u64> {
    let peak =
        |node: &String| peak_memory_of(lab.pid(node).with_context(|| format!("{node} is not running"))?);
    lab.nodes(site).iter().map(peak).try_fold(0, |most, peak| Ok(peak?.max(most)))
}

/// The most memory that a process has had resident, in MB.
pub fn peak_memory_of(pid: u32) -> Result<u64> {
    Ok(process_figure(pid, "VmHWM")? * 1024 / 1_000_000)
}

/// One number of `/proc/PID/status`. Sizes are in KiB.
pub fn process_figure(pid: u32, name: &str) -> Result<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let line = status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
    Ok(line.with_context(|| format!("no {name}"))?.trim().trim_end_matches(" kB").parse()?)
}

/// The disk taken by the files under `path` that count. They come and go while they are counted.
pub fn megabytes(path: &Path, counts: &dyn Fn(&Path) -> bool) -> f64 {
    let size = || -> io::Result<f64> {
        let metadata = fs::symlink_metadata(path)?;
        if metadata.is_dir() {
            return Ok(fs::read_dir(path)?.flatten().map(|entry| megabytes(&entry.path(), counts)).sum());
        }
        Ok(if counts(path) { metadata.blocks() as f64 * 512e-6 } else { 0.0 })
    };
    size().unwrap_or(0.0)
}

/// How many committed entries a site has not yet reclaimed.
pub fn commits_kept(lab: &Lab, at: &str) -> Result<u64> {
    let status = lab.status(at)?;
    Ok(status.committed_csn - status.raw["truncated_csn"].as_u64().context("no truncated_csn")?)
}

/// The processor time that a site's nodes have used since they started, in seconds. Unlike the time that
/// they took, it depends little on what else the machine is doing.
pub fn processor_seconds(lab: &Lab, site: &str) -> Result<f64> {
    let seconds = |node: &String| {
        processor_seconds_of(lab.pid(node).with_context(|| format!("{node} is not running"))?)
    };
    lab.nodes(site).iter().map(seconds).sum()
}

/// The same for one process.
pub fn processor_seconds_of(pid: u32) -> Result<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let user_and_system = stat.rsplit(") ").next().unwrap_or_default().split(' ').skip(11).take(2);
    Ok(user_and_system.map(str::parse::<f64>).sum::<Result<f64, _>>()? / 100.0)
}

/// What a site's nodes have spent. Like [`processor_seconds`], it depends little on the machine's load.
pub struct Spent {
    seconds: f64,
    /// How often each thread has gone to sleep.
    sleeps: std::collections::HashMap<std::path::PathBuf, u64>,
}

impl Spent {
    pub fn so_far(lab: &Lab, site: &str) -> Result<Self> {
        let of_thread = |thread: fs::DirEntry| {
            let status = fs::read_to_string(thread.path().join("status")).ok()?;
            let count = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"))?;
            Some((thread.path(), count.trim().parse().ok()?))
        };
        let mut sleeps = std::collections::HashMap::new();
        for node in lab.nodes(site) {
            let pid = lab.pid(&node).with_context(|| format!("{node} is not running"))?;
            sleeps.extend(fs::read_dir(format!("/proc/{pid}/task"))?.flatten().filter_map(of_thread));
        }
        Ok(Self { seconds: processor_seconds(lab, site)?, sleeps })
    }

    /// In words, what each of `count` things has cost since `before`. It misses the sleeps of threads that have ended.
    pub fn for_each(&self, count: usize, before: &Self) -> String {
        let since = |(thread, now): (_, &u64)| now.saturating_sub(*before.sleeps.get(thread).unwrap_or(&0));
        let sleeps = self.sleeps.iter().map(since).sum::<u64>() as f64 / count as f64;
        let ms = (self.seconds - before.seconds) * 1000.0 / count as f64;
        format!("{ms:.2} ms of processor time and {sleeps:.1} thread switches")
    }
}

/// Runs `task` for all of `items` at the same time.
pub fn each_at_once<I: Send, T: Send>(
    items: impl IntoIterator<Item = I>,
    task: impl Fn(I) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    thread::scope(|scope| {
        let tasks: Vec<_> = items.into_iter().map(|item| scope.spawn(|| task(item))).collect();
        tasks.into_iter().map(|task| task.join().expect("no panic")).collect()
    })
}

/// How long it took until `holds`, to within 1% or 10 ms. `None` if that was not within `patience`.
pub fn poll(patience: Duration, mut holds: impl FnMut() -> Result<bool>) -> Result<Option<Duration>> {
    let start = Instant::now();
    while !holds()? {
        if start.elapsed() > patience {
            return Ok(None);
        }
        thread::sleep((start.elapsed() / 100).clamp(Duration::from_millis(10), Duration::from_millis(250)));
    }
    Ok(Some(start.elapsed()))
}

/// Says whether a figure stays within its target.
pub fn at_most<T: PartialOrd + fmt::Display>(figure: T, target: T) -> String {
    format!("[target at most {target}: {}]", if figure <= target { "met" } else { "MISSED" })
}

/// Says whether a figure reaches its target.
pub fn at_least<T: PartialOrd + fmt::Display>(figure: T, target: T) -> String {
    format!("[target at least {target}: {}]", if figure >= target { "met" } else { "MISSED" })
}

/// Shares this program's processors out evenly among the nodes. It stays free to use any of them.
pub fn set_apart(lab: &Lab) -> Result<()> {
    let (cpus, nodes) = (processors()?, all_nodes(lab).len());
    ensure!(cpus.len() >= nodes, "{nodes} nodes cannot be set apart on {} processors", cpus.len());
    assign(lab, &all_nodes(lab), cpus.chunks(cpus.len() / nodes))
}

/// Keeps each node to `most` processors. The leaders of the `busy` sites share theirs only if there are too few.
pub fn confine(lab: &Lab, most: usize, busy: &[&str]) -> Result<()> {
    let cpus = processors()?;
    if cpus.len() <= most {
        return Ok(());
    }
    let leaders = busy.iter().map(|site| lab.leader(site)).collect::<Result<Vec<_>, _>>()?;
    let others = Vec::from_iter(all_nodes(lab).into_iter().filter(|node| !leaders.contains(node)));
    let shares = cpus.chunks_exact(most);
    assign(lab, &leaders, shares.clone().cycle())?;
    let taken = if shares.len() > leaders.len() { leaders.len() } else { 0 };
    assign(lab, &others, shares.skip(taken).cycle())
}

fn processors() -> Result<Vec<usize>> {
    let allowed = rustix::thread::sched_getaffinity(None)?;
    Ok((0..rustix::thread::CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect())
}

fn all_nodes(lab: &Lab) -> Vec<String> {
    lab.sites().iter().flat_map(|site| lab.nodes(site)).collect()
}

fn assign<'a>(lab: &Lab, nodes: &[String], shares: impl Iterator<Item = &'a [usize]>) -> Result<()> {
    for (node, cpus) in nodes.iter().zip(shares) {
        let pid = lab.pid(node).with_context(|| format!("{node} is not running"))?;
        let list = Vec::from_iter(cpus.iter().map(usize::to_string)).join(",");
        let done = Command::new("taskset").args(["-acp", &list, &pid.to_string()]).output()?;
        ensure!(done.status.success(), "taskset failed: {}", String::from_utf8_lossy(&done.stderr));
    }
    Ok(())
}
