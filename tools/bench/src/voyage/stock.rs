//! Both sites' disks as they are just before link-up. They are made once, and copied for each run.
//!
//! Only the measured program writes to them, through its mounts and commands, so any build can be measured.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use hawser_lab::{Lab, Site};
use serde::{Deserialize, Serialize};

use super::backlog::Backlog;
use super::{Counts, SITES, last};
use crate::Run;
use crate::catch_up::notes::Notes;
use crate::measure::{each_at_once, stage};
use crate::size::copy_stopped;
use crate::testbed::{PATIENCE, Testbed};
use crate::workload::{Archive, import, write_durably};

/// It is written last, so a stock that has one is whole.
const RECIPE: &str = "recipe.json";

/// The projects have one file for so many operations ashore. The rest of the tree is archive.
const OPERATIONS_PER_FILE: usize = 10;

/// In which a site announces its new nodes.
const ADDRESSES_TIME: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct Recipe {
    seed: u64,
    counts: Counts,
    /// The hash of the program that made it.
    program: String,
    floor_bytes: [u64; 2],
}

pub struct Stock {
    dir: PathBuf,
    pub counts: Counts,
    /// Of each side's net change.
    pub floor_bytes: [u64; 2],
    pub archive: Archive,
    pub backlog: Backlog,
}

impl Stock {
    /// Takes the stock in `dir`, having made it if there is none.
    pub fn obtain(run: &Run, dir: &Path, counts: Counts) -> Result<Self> {
        let program = blake3::hash(&fs::read(&run.hawser)?).to_string();
        if !dir.join(RECIPE).exists() {
            fs::create_dir_all(dir)?;
            ensure!(dir.read_dir()?.next().is_none(), "{dir:?} has no whole stock, and is not empty");
            let floor_bytes = prepare(run, dir, counts)?;
            let recipe = Recipe { seed: run.seed, counts, program: program.clone(), floor_bytes };
            fs::write(dir.join(RECIPE), serde_json::to_vec(&recipe)?)?;
        }
        let recipe: Recipe = serde_json::from_slice(&fs::read(dir.join(RECIPE))?).context("a bad recipe")?;
        ensure!(recipe.counts == counts, "the stock in {dir:?} is of another size: {:?}", recipe.counts);
        let maker = if recipe.program == program { "this" } else { "ANOTHER" };
        println!("the stock has seed {}, and was made by {maker} build", recipe.seed);
        let (archive, mut backlog) = tree(recipe.seed, counts);
        backlog.recall(counts.operations)?;
        Ok(Self { dir: dir.to_owned(), counts, floor_bytes: recipe.floor_bytes, archive, backlog })
    }

    /// Starts a fleet on a copy of the disks, with the vessel cut off.
    pub fn start(&self, run: &Run) -> Result<Testbed> {
        let bed = Testbed::start_in_port(run, SITES.map(|it| Site::new(it).nodes(self.counts.nodes)).into())?;
        let lab = &bed.lab;
        each_at_once(SITES, |site| Ok(lab.stop(site).and_then(|()| lab.wipe(site))?))?;
        lab.cut(SITES[1])?;
        each_at_once(nodes(lab), |node| copy_stopped(&self.dir.join(&node), &lab.data_dir(&node)))?;
        each_at_once(SITES, |site| start(lab, site))?;
        Ok(bed)
    }
}

pub fn nodes(lab: &Lab) -> Vec<String> {
    SITES.iter().flat_map(|site| lab.nodes(site)).collect()
}

fn tree(seed: u64, counts: Counts) -> (Archive, Backlog) {
    let in_projects = counts.operations[0] / OPERATIONS_PER_FILE;
    let archive = Archive::new(seed, counts.files.saturating_sub(in_projects).max(1));
    (archive, Backlog::new(seed, in_projects))
}

/// Returns the floors.
fn prepare(run: &Run, dir: &Path, counts: Counts) -> Result<[u64; 2]> {
    let ([shore, vessel], (archive, mut backlog)) = (SITES, tree(run.seed, counts));
    let sites = [Site::new(shore).spares(counts.nodes - 1), Site::new(vessel).nodes(0).spares(counts.nodes)];
    let bed = Testbed::start_in_port(run, sites.into())?;
    let lab = &bed.lab;
    stage("importing the tree", || {
        import(&run.hawser, &lab.data_dir(shore), |tar| archive.write(tar).and_then(|()| backlog.pack(tar)))
    })?;
    Notes::prepare(lab)?;
    stage("seeding the vessel", || {
        let seed = lab.dir().join("seed");
        lab.stop(shore)?;
        let made = lab.hawser_within(shore, &["seed", &seed.to_string_lossy()], PATIENCE)?;
        ensure!(made.status.success(), "{}", String::from_utf8_lossy(&made.stderr));
        start(lab, shore)?;
        lab.join_from_seed(&format!("{vessel}-1"), &seed)?;
        fs::remove_dir_all(seed)?;
        start(lab, vessel)
    })?;
    let grow = |site| (2..=counts.nodes).try_for_each(|n| start(lab, &format!("{site}-{n}")));
    stage("adding the other nodes", || each_at_once(SITES, grow))?;
    // Each site must hear of the other's nodes before they part.
    thread::sleep(ADDRESSES_TIME);
    bed.deliver_all()?;
    lab.cut(vessel)?;
    stage("working apart", || backlog.work(counts.operations, &SITES.map(|site| lab.mount(site))))?;
    SITES.iter().try_for_each(|site| write_durably(&lab.mount(site).join(last(site)), b""))?;
    ensure!(lab.crashed().is_empty(), "these nodes crashed: {:?}", lab.crashed());
    each_at_once(SITES, |site| Ok(lab.stop(site)?))?;
    each_at_once(nodes(lab), |node| copy_stopped(&lab.data_dir(&node), &dir.join(&node)))?;
    let floors =
        stage("finding the floors", || each_at_once(0..SITES.len(), |side| backlog.floor_bytes(side)))?;
    Ok([floors[0], floors[1]])
}

/// With more patience than the lab's, since a node of a large tree checks its bytes before it takes its role.
fn start(lab: &Lab, who: &str) -> Result<()> {
    lab.launch(who)?;
    Ok(lab.wait_ready(who, PATIENCE)?)
}
