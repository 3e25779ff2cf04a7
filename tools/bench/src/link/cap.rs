//! A vessel that may use 1 Mbit/s of its 20, while it and three offices all have plenty to send.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::VESSEL;
use crate::Run;
use crate::files::{self, Files, MB, noise};
use crate::measure::at_most;
use crate::testbed::{System, Testbed, firm};

const CAP_MBIT: f64 = 1.0;
const WINDOW: Duration = Duration::from_secs(10);
const WINDOWS: u32 = 8;

pub fn run(run: &Run) -> Result<()> {
    ensure!(run.system == System::Hawser, "only Hawser's cap is measured");
    let mut sites = firm(3, 1, 20.0);
    sites[3].serve_args = vec![format!("--max-rate={CAP_MBIT}mbit")];
    let bed = Testbed::start(run, sites)?;
    let mut all = Files::new();
    for (n, site) in (0..).zip(bed.lab.sites()) {
        let bytes = noise(run.seed ^ n, if site == VESSEL { 12 * MB } else { 4 * MB });
        let own = Files::from([(site.clone().into(), bytes)]);
        files::write_all(&bed.root(&site), &own)?;
        all.extend(own);
    }

    let window = |_| {
        let (before, start) = (bed.lab.wire(VESSEL), Instant::now());
        sleep(WINDOW);
        let wire = bed.lab.wire(VESSEL) - before;
        [wire.sent_bytes, wire.received_bytes].map(|n| n as f64 * 8e-6 / start.elapsed().as_secs_f64())
    };
    let rates: Vec<[f64; 2]> = (0..WINDOWS).map(window).collect();
    bed.deliver_all()?;
    bed.lab.sites().iter().try_for_each(|site| files::check_all(&bed.root(site), &all))?;

    for (way, name) in ["sent", "received"].into_iter().enumerate() {
        let mean = rates.iter().map(|rate| rate[way]).sum::<f64>() / f64::from(WINDOWS);
        let most = rates.iter().map(|rate| rate[way]).fold(0.0, f64::max);
        println!(
            "{name}: {most:.3} Mbit/s in the busiest {WINDOW:?}, {mean:.3} in all {}",
            at_most(mean, CAP_MBIT)
        );
    }
    Ok(())
}
