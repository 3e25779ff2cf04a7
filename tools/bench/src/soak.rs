//! The same files are saved many times over. Disk and memory must level off.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result};
use hawser_lab::{Lab, Site};

use crate::Run;
use crate::files;
use crate::measure::{Latencies, commits_kept, each_at_once, megabytes, process_figure};
use crate::testbed::Testbed;
use crate::workload::Writer;

const SITES: [&str; 2] = ["office", "vessel"];
const CLIENTS: u64 = 8;

/// One save in this many is of a scratch file, which is deleted in the next round.
const SCRATCH_EVERY: u64 = 5;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many files.
    #[arg(long, default_value_t = 2000)]
    files: u64,
    /// Their size in bytes.
    #[arg(long, default_value_t = 200)]
    bytes: usize,
    /// How often each is saved.
    #[arg(long, default_value_t = 300)]
    rounds: u64,
    /// The most saves a second, over both sites. If replication cannot keep up, reclaiming rightly waits for it.
    #[arg(long, default_value_t = 250)]
    rate: u32,
    /// The fleet's retention, which stands for its 30 days. Give `30d` to see growth without reclaiming.
    #[arg(long, default_value = "10s")]
    retention: String,
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    let bed = Testbed::start_in_port(run, SITES.map(Site::new).into())?;
    bed.order(SITES[0], &["retention", &arguments.retention, "--yes"])?;
    bed.deliver_all()?;
    let writer = Writer::new(run.seed);
    let bytes = |file: u64, round: u64| writer.content(round << 32 | file, arguments.bytes, true);
    let path = |file: u64, round: u64| match file % SCRATCH_EVERY {
        0 => PathBuf::from(format!("scratch-{file}-{round}")),
        _ => PathBuf::from(format!("file-{file}")),
    };
    let pause = Duration::from_secs(CLIENTS) / arguments.rate.max(1);
    let work = |client: u64, round: u64| {
        let (root, mut saves) = (bed.root(SITES[client as usize % SITES.len()]), Latencies::default());
        for file in (client..arguments.files).step_by(CLIENTS as usize) {
            let (bytes, due) = (bytes(file, round), Instant::now() + pause);
            saves.time(|| fs::write(root.join(path(file, round)), bytes))?;
            if round > 0 && file % SCRATCH_EVERY == 0 {
                fs::remove_file(root.join(path(file, round - 1)))?;
            }
            thread::sleep(due.saturating_duration_since(Instant::now()));
        }
        Ok(saves)
    };

    println!(
        "saves\tseconds\tsave p99 ms\tthen for each site: commits kept, MB of tables, journal, content, memory"
    );
    let (started, mut saves) = (Instant::now(), Latencies::default());
    for round in 0..arguments.rounds {
        each_at_once(0..CLIENTS, |client| work(client, round))?.into_iter().for_each(|it| saves.absorb(it));
        if (round + 1) % arguments.rounds.div_ceil(20) == 0 {
            let sizes: Vec<_> = SITES.iter().map(|site| sizes(&bed.lab, site)).collect::<Result<_>>()?;
            let (count, p99) = ((round + 1) * arguments.files, std::mem::take(&mut saves).quantile_ms(0.99));
            println!("{count}\t{}\t{p99:.1}\t{}", started.elapsed().as_secs(), sizes.join("\t"));
        }
    }
    bed.deliver_all()?;
    let last = arguments.rounds.saturating_sub(1);
    for site in SITES {
        (0..arguments.files)
            .try_for_each(|file| files::check(&bed.root(site).join(path(file, last)), &bytes(file, last)))?;
    }
    Ok(())
}

fn sizes(lab: &Lab, site: &str) -> Result<String> {
    let (kept, data) = (commits_kept(lab, site)?, lab.data_dir(site));
    let is_journal = |path: &Path| path.extension().is_some_and(|extension| extension == "jnl");
    let [tables, journal, content] = [
        megabytes(&data.join("rows"), &|path| !is_journal(path)),
        megabytes(&data.join("rows"), &is_journal),
        megabytes(&data.join("content/packs"), &|_| true),
    ];
    let pid = lab.pid(&lab.nodes(site)[0]).context("the node is not running")?;
    let memory = process_figure(pid, "VmRSS")? as f64 * 1024e-6;
    Ok(format!("{kept}\t{tables:.1}\t{journal:.1}\t{content:.1}\t{memory:.0}"))
}
