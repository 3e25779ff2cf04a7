//! One large file to a whole fleet: how often it crosses each link, and how long it takes.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::crossing_seconds;
use crate::Run;
use crate::files::{self, MB, noise};
use crate::measure::{at_most, poll};
use crate::testbed::{OFFICE, System, Testbed, firm};

const NAME: &str = "survey";

#[derive(clap::Args)]
pub struct Arguments {
    /// Sites at 20 Mbit/s and 150 ms.
    #[arg(long, default_value_t = 14, value_parser = clap::value_parser!(u8).range(3..))]
    offices: u8,
    /// Sites at 600 ms and 1% loss.
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u8).range(1..))]
    vessels: u8,
    /// Their rate.
    #[arg(long, default_value_t = 2.0)]
    mbit: f64,
    /// The size of the file.
    #[arg(long, default_value_t = 100)]
    megabytes: usize,
    /// Who saves it: vessel1, or office1 for the primary.
    #[arg(long, default_value = "vessel1")]
    from: String,
    /// A third of the way through, kills the site that has passed on the most.
    #[arg(long)]
    kill_a_relay: bool,
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    ensure!(!arguments.kill_a_relay || run.system == System::Hawser, "only Hawser's relays can be killed");
    let bed = Testbed::start(run, firm(arguments.offices.into(), arguments.vessels.into(), arguments.mbit))?;
    let (lab, author) = (&bed.lab, &arguments.from);
    let mut others = lab.sites();
    others.remove(others.iter().position(|site| site == author).context("--from names no site")?);
    bed.follow(author)?;

    let bytes = noise(run.seed, arguments.megabytes * MB);
    let slowest_mbit = OFFICE.rate_mbit.map_or(arguments.mbit, |mbit| mbit.min(arguments.mbit));
    let once = Duration::from_secs_f64(crossing_seconds(bytes.len(), slowest_mbit));
    let before: std::collections::HashMap<_, _> =
        lab.sites().into_iter().map(|site| (site.clone(), lab.wire(&site))).collect();
    let wire = |site: &String| lab.wire(site) - before[site];
    fs::write(bed.root(author).join(NAME), &bytes)?;
    let start = Instant::now();

    if arguments.kill_a_relay {
        sleep(once / 3);
        others.sort_by_key(|site| wire(site).sent_bytes);
        let relay = others.pop().expect("there are several");
        lab.kill(&relay)?;
        println!("killed {relay}, which had passed on {} MB", wire(&relay).sent_bytes / MB as u64);
    }
    let mut waiting: Vec<_> = others.iter().collect();
    poll(once * 4 + Duration::from_secs(120), || {
        waiting.retain(|site| !bed.root(site).join(NAME).exists());
        Ok(waiting.is_empty())
    })?;
    let (seconds, crossings) = (start.elapsed().as_secs_f64(), start.elapsed().div_duration_f64(once));
    let times = |wire_bytes: u64| wire_bytes as f64 / bytes.len() as f64;
    let left = times(wire(author).sent_bytes);
    let entered = others.iter().map(|site| times(wire(site).received_bytes)).fold(0.0, f64::max);
    let passed_on = others.iter().map(|site| times(wire(site).sent_bytes)).fold(0.0, f64::max);
    let mut served = others.iter().filter(|site| !waiting.contains(site));
    served.try_for_each(|site| files::check(&bed.root(site).join(NAME), &bytes))?;

    println!("left {author} {left:.3} times {}", at_most(left, 1.1));
    println!("entered a site at most {entered:.3} times {}", at_most(entered, 1.1));
    println!("left another site at most {passed_on:.3} times");
    if waiting.is_empty() {
        println!(
            "everywhere in {seconds:.1} s, {crossings:.3} crossings of the slowest link {}",
            at_most(crossings, 1.3)
        );
    } else {
        println!("NOT at {} sites after {seconds:.0} s", waiting.len());
    }
    Ok(())
}
