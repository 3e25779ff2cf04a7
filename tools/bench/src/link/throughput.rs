//! How much of a satellite link's rate carries file bytes, from a save until it can be read.

use std::fs;
use std::time::Duration;

use anyhow::Result;

use super::{SHORE, VESSEL};
use crate::Run;
use crate::files::{self, noise};
use crate::measure::{at_least, at_most, each_at_once};
use crate::testbed::{Testbed, firm};

/// A flapping link is down for so long, then up for so long.
const FLAP: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    /// The rates to try. Each link has a round trip of 600 ms and 1% loss.
    #[arg(long, num_args = 1.., default_values = ["2", "20"])]
    mbit: Vec<f64>,
    /// The file has as many bytes as the link carries in this time.
    #[arg(long, default_value_t = 180)]
    seconds: u32,
    /// The link is down for 30 s in every minute.
    #[arg(long)]
    flap: bool,
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    let cases = arguments.mbit.iter().flat_map(|&mbit| [(mbit, SHORE, VESSEL), (mbit, VESSEL, SHORE)]);
    each_at_once(cases, |(mbit, from, to)| measure(run, arguments, mbit, from, to)).map(drop)
}

fn measure(run: &Run, arguments: &Arguments, mbit: f64, from: &str, to: &str) -> Result<()> {
    let bed = Testbed::start(run, firm(1, 1, mbit))?;
    let bytes = noise(run.seed, (mbit * 1e6 / 8.0) as usize * arguments.seconds as usize);
    let (label, patience) =
        (format!("{mbit} Mbit/s, from {from}"), Duration::from_secs(1) * arguments.seconds * 6);
    bed.follow(from)?;
    let before = bed.lab.wire(from);
    fs::write(bed.root(from).join("survey"), &bytes)?;
    if arguments.flap {
        bed.lab.flap(VESSEL, FLAP)?;
    }
    let Some(time) = files::arrival(&bed.root(to).join("survey"), &bytes, patience)? else {
        println!("{label}: NOT THERE after {patience:?}");
        return Ok(());
    };
    let extra = 100.0 * ((bed.lab.wire(from) - before).sent_bytes as f64 / bytes.len() as f64 - 1.0);
    let (seconds, useful) = (time.as_secs_f64(), 100.0 * f64::from(arguments.seconds) / time.as_secs_f64());
    if arguments.flap {
        println!("{label}, flapping: {seconds:.1} s, {extra:.1}% extra bytes {}", at_most(extra, 10.0));
    } else {
        let verdict = at_least(useful, 90.0);
        println!(
            "{label}: {seconds:.1} s, {extra:.1}% extra bytes, {useful:.1}% of the rate useful {verdict}"
        );
    }
    Ok(())
}
