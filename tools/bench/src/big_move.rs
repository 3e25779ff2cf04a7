//! Moving a directory of half a million files, while a vessel that is cut off works inside it.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use hawser_lab::Lab;

use crate::Run;
use crate::files::{self, noise};
use crate::measure::{Latencies, at_most, stage};
use crate::testbed::{Testbed, firm};
use crate::workload::{self, Archive, write_durably};

const SHORE: &str = "office1";
const VESSEL: &str = "vessel1";

#[derive(clap::Args)]
pub struct Arguments {
    /// Files in the directory.
    #[arg(long, default_value_t = 500_000)]
    files: usize,
    /// Nodes at the site that moves it.
    #[arg(long, default_value_t = 3)]
    nodes: usize,
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    let mut sites = firm(1, 1, 2.0);
    sites[0] = sites[0].clone().nodes(arguments.nodes);
    let (bed, archive) = (Testbed::start_in_port(run, sites)?, Archive::new(run.seed, arguments.files));
    let (lab, shore, vessel) = (&bed.lab, bed.root(SHORE), bed.root(VESSEL));
    stage("importing", || workload::import(&run.hawser, &lab.data_dir(SHORE), |tar| archive.write(tar)))?;
    ["old", "new"].iter().try_for_each(|name| fs::create_dir(shore.join(name)))?;
    stage("copying it", || bed.leave_port())?;

    // With the link up. It ends in `old`.
    let (mut moves, mut most_bytes, mut from) = (Latencies::default(), 0, shore.join("archive"));
    for to in ["old", "new"].iter().cycle().take(11).map(|parent| shore.join(parent).join("archive")) {
        let cost = bed.cost(|| {
            moves.time(|| fs::rename(&from, &to))?;
            bed.deliver(SHORE)
        })?;
        (most_bytes, from) = (cost.wire_bytes.max(most_bytes), to);
    }
    println!("moving {} files: {moves} {}", archive.files(), at_most(moves.quantile_ms(1.0), 10.0));
    println!("at most {most_bytes} bytes on the wire, both ways {}", at_most(most_bytes, 10_000));

    lab.cut(VESSEL)?;
    let edits = cross(&archive, &shore, &vessel)?;
    let cost = bed.cost(|| bed.heal().and_then(|()| bed.deliver_all()))?;
    println!("{} offline edits and a cycle: {:.1} s, {} bytes", edits.len(), cost.seconds, cost.wire_bytes);

    let mut expected: files::Files = archive.sample(2_000).into_iter().collect();
    expected.extend(edits);
    for site in [SHORE, VESSEL] {
        let root = bed.root(site);
        expected.iter().try_for_each(|(path, bytes)| files::check(&root.join("new").join(path), bytes))?;
        check_cycle(lab, site, VESSEL)?;
        ensure!(lab.conflicts(site)?.len() == 1, "{site} lists other conflicts too");
    }
    ensure!(lab.status(SHORE)?.tree_digest == lab.status(VESSEL)?.tree_digest, "the trees differ");
    println!("the edits followed the move, and the vessel's move is recorded as a cycle");
    Ok(())
}

/// Shore moves `old/archive` into `new`. The vessel, which is cut off, edits in it, and moves `new` into it.
/// Returns the edits, which belong under `new`.
pub fn cross(archive: &Archive, shore: &Path, vessel: &Path) -> Result<files::Files> {
    fs::rename(shore.join("old/archive"), shore.join("new/archive"))?;
    let edit = |(n, (path, _))| (path, noise(n as u64, 800));
    let edits: files::Files = archive.sample(200).into_iter().enumerate().map(edit).collect();
    edits.iter().try_for_each(|(path, bytes)| write_durably(&vessel.join("old").join(path), bytes))?;
    fs::rename(vessel.join("new"), vessel.join("old/archive/new"))?;
    Ok(edits)
}

/// After [`cross`], shore's move must stand, and the vessel's be recorded.
pub fn check_cycle(lab: &Lab, at: &str, vessel: &str) -> Result<()> {
    let (root, mut cycles) = (lab.mount(at), lab.conflicts(at)?);
    ensure!(is_empty(&root.join("old"))? && !root.join("new/archive/new").exists(), "{at} has a wrong tree");
    cycles.retain(|conflict| conflict.kind == "move-cycle");
    ensure!(matches!(&cycles[..], [only] if only.site == vessel), "{at} lists {cycles:?}");
    Ok(())
}

fn is_empty(directory: &Path) -> Result<bool> {
    Ok(fs::read_dir(directory)?.next().is_none())
}
