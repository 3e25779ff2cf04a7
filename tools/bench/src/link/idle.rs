//! What a vessel's link carries when nobody changes anything.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::{SHORE, VESSEL};
use crate::Run;
use crate::files::{self, Files};
use crate::measure::{at_most, stage};
use crate::testbed::{System, Testbed, firm};

/// Long enough for every site to give the vessel up.
const AWAY: Duration = Duration::from_secs(60);

/// All that crosses in this time after the link returns counts as the cost of reconnecting.
const RECONNECTING: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    /// Sites at 20 Mbit/s and 150 ms.
    #[arg(long, default_value_t = 14, value_parser = clap::value_parser!(u8).range(1..))]
    offices: u8,
    /// Sites at 2 Mbit/s, 600 ms and 1% loss.
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u8).range(1..))]
    vessels: u8,
    /// The size of the tree.
    #[arg(long, default_value_t = 1000)]
    files: usize,
    /// How long to watch the idle link. The day's figure is scaled up from this.
    #[arg(long, default_value_t = 300)]
    seconds: u64,
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    let bed = Testbed::start_in_port(run, firm(arguments.offices.into(), arguments.vessels.into(), 2.0))?;
    let file = |n: usize| (format!("folder-{}/note-{n}.txt", n / 100).into(), n.to_string().into_bytes());
    let tree: Files = (0..arguments.files).map(file).collect();
    stage("writing the tree", || files::write_all(&bed.root(SHORE), &tree))?;
    stage("copying it everywhere", || bed.leave_port())?;
    let both_ways = |work: &dyn Fn() -> Result<()>| -> Result<u64> {
        let before = bed.lab.wire(VESSEL);
        work()?;
        let wire = bed.lab.wire(VESSEL) - before;
        Ok(wire.sent_bytes + wire.received_bytes)
    };
    let stays_connected = matches!(run.system, System::Hawser | System::Syncthing);

    if stays_connected {
        sleep(RECONNECTING);
        let idle = both_ways(&|| {
            sleep(Duration::from_secs(arguments.seconds));
            Ok(())
        })?;
        let daily = idle as f64 / arguments.seconds as f64 * 86_400.0 / 1e6;
        println!(
            "idle: {idle} bytes in {} s, {daily:.1} MB a day {}",
            arguments.seconds,
            at_most(daily, 20.0)
        );
    }

    bed.lab.cut(VESSEL)?;
    sleep(AWAY);
    let reconnecting = both_ways(&|| {
        bed.heal()?;
        sleep(RECONNECTING);
        if stays_connected { Ok(()) } else { bed.deliver(SHORE) }
    })?;
    if run.system == System::Hawser {
        let connected = bed.lab.status(VESSEL)?.peers.iter().filter(|peer| peer.connected).count();
        ensure!(connected > 0, "the vessel did not reconnect");
        println!("the vessel is connected to {connected} sites");
    }
    files::check_all(&bed.root(VESSEL), &tree)?;
    println!("reconnecting: {reconnecting} bytes {}", at_most(reconnecting, 50_000));
    Ok(())
}
