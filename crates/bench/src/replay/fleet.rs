//! The same exchange between real nodes.
//!
//! A million saves through a mount would take most of the run, so they are made straight on the stores
//! of the stopped nodes. Their contents are ones that both sites have, which leaves the link to the log.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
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
    let before_epoch = shore.log().csn().0;
    drop((shore, vessel));
    each_at_once([SHORE, VESSEL], |site| Ok(lab.start(site)?))?;
    poll(PATIENCE, || Ok(lab.status(SHORE)?.committed_csn > before_epoch))?;
    arguments.pause()?;

    let over = &AtomicBool::new(false);
    let (times, saves) = thread::scope(|scope| {
        let person = |site| scope.spawn(move || keep_saving(&lab.mount(site).join(site), over));
        let people = [SHORE, VESSEL].map(|site| arguments.saving.then(|| person(site)));
        let times = catch_up(lab);
        over.store(true, Relaxed);
        (times, people.map(|person| person.map(|person| person.join().expect("no panic"))))
    });
    for (site, saves) in [SHORE, VESSEL].into_iter().zip(saves) {
        println!("{site}: peak memory {} MB", peak_memory_mb(lab, site)?);
        if let Some(saves) = saves.transpose()? {
            println!("{site}: saves {saves} {}", at_most(saves.quantile_ms(1.0), 250.0));
        }
    }
    let (linking, trading) = times?;
    println!(
        "exchange and replay {:.2} s, from the first commit {linking:.1?} after link-up",
        trading.as_secs_f64()
    );
    stage("landing the versions", || bed.deliver_all())?;
    ensure!(lab.status(SHORE)?.tree_digest == lab.status(VESSEL)?.tree_digest, "the trees differ");
    Ok(())
}

/// Returns how long it took until the vessel had its first commit, and from then until it had its last.
fn catch_up(lab: &Lab) -> Result<(Duration, Duration)> {
    let csn = lab.status(VESSEL)?.committed_csn;
    lab.heal_all()?;
    let linking = poll(PATIENCE, || Ok(lab.status(VESSEL)?.committed_csn > csn))?;
    let trading = poll(PATIENCE, || Ok(lab.path_status(VESSEL, LAST)?.state == "committed"))?;
    linking.zip(trading).context("the vessel never caught up")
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
