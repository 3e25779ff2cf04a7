//! The same exchange between real nodes.
//!
//! A million saves through a mount would take most of the run, so they are made straight on the stores
//! of the stopped nodes. Their contents are ones that both sites have, which leaves the link to the log.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hawser_lab::{Lab, Site};
use hawser_model::{Attrs, Body, Name};
use hawser_tree::{At, Call, Ino};

use super::Arguments;
use super::replica::Replica;
use super::work::{Desk, POOL};
use crate::Run;
use crate::files::{self, noise};
use crate::measure::{Latencies, at_most, each_at_once, peak_memory_mb, poll, stage};
use crate::testbed::{PATIENCE, Testbed};
use crate::workload::write_durably;

const SHORE: &str = "shore";
const VESSEL: &str = "vessel";

/// The vessel's last operation makes this directory. When that is committed there, so is all before it.
const LAST: &str = "last";

/// How often the person at each site saves.
const SAVE_EVERY: Duration = Duration::from_millis(100);

pub fn run(run: &Run, arguments: &Arguments, nodes: usize) -> Result<()> {
    let bed = Testbed::start(run, [SHORE, VESSEL].map(|name| Site::new(name).nodes(nodes)).into())?;
    let lab = &bed.lab;
    let pool = (0..2_000).map(|n| (Path::new(POOL).join(n.to_string()), noise(n, 800))).collect();
    files::write_all(&bed.root(SHORE), &pool)?;
    bed.deliver_all()?;
    stage("making the tree", || Desk::populate(&mut stop(lab, SHORE)?, arguments.files, run.seed))?;
    stage("copying it", || lab.start(SHORE).map_err(Into::into).and_then(|()| bed.deliver_all()))?;

    lab.cut(VESSEL)?;
    let (mut shore, mut vessel) = (stop(lab, SHORE)?, stop(lab, VESSEL)?);
    arguments.work_apart(run, &mut shore, &mut vessel)?;
    let (at, attrs) = (At { dir: Ino::ROOT, name: Name::new(LAST)? }, Attrs::new(0o755, 0, 0));
    vessel.call(Call::Create { at, body: Body::Directory, attrs, held_by: None, basis: None })?;
    vessel.rest()?;
    drop((shore, vessel));
    each_at_once([SHORE, VESSEL], |site| Ok(lab.start(site)?))?;
    fs::create_dir(bed.root(SHORE).join("committing"))?;
    poll(PATIENCE, || Ok(lab.path_status(SHORE, "committing")?.state == "committed"))?;
    arguments.pause()?;

    let (csn, over) = (lab.status(VESSEL)?.committed_csn, &AtomicBool::new(false));
    lab.heal_all()?;
    let linking = poll(PATIENCE, || Ok(lab.status(VESSEL)?.committed_csn > csn))?.unwrap_or_default();
    let start = Instant::now();
    let (seconds, saves) = thread::scope(|scope| {
        let people =
            [SHORE, VESSEL].map(|site| scope.spawn(move || keep_saving(&lab.mount(site).join(site), over)));
        let waited = poll(PATIENCE, || {
            thread::sleep(SAVE_EVERY);
            Ok(lab.path_status(VESSEL, LAST)?.state == "committed")
        });
        over.store(true, Relaxed);
        (waited.map(|_| start.elapsed().as_secs_f64()), people.map(|person| person.join().expect("no panic")))
    });
    for (site, saves) in [SHORE, VESSEL].into_iter().zip(saves) {
        let (saves, memory) = (saves?, peak_memory_mb(lab, site)?);
        println!("{site}: saves {saves} {}; peak memory {memory} MB", at_most(saves.quantile_ms(1.0), 250.0));
    }
    println!("exchange and replay {:.2} s, from the first commit {linking:.1?} after link-up", seconds?);
    stage("landing the versions", || bed.deliver_all())?;
    ensure!(lab.status(SHORE)?.tree_digest == lab.status(VESSEL)?.tree_digest, "the trees differ");
    Ok(())
}

fn stop(lab: &Lab, site: &str) -> Result<Replica> {
    lab.stop(site)?;
    Replica::open(lab.nodes(site).iter().map(|node| lab.data_dir(node).join("rows")))
}

/// Saves 16 KB and reads it back, until it is `over`.
fn keep_saving(path: &Path, over: &AtomicBool) -> Result<Latencies> {
    let mut saves = Latencies::default();
    while !over.load(Relaxed) {
        let bytes = noise(rand::random(), 16_000);
        saves.time(|| write_durably(path, &bytes))?;
        files::check(path, &bytes)?;
        thread::sleep(SAVE_EVERY);
    }
    Ok(saves)
}
