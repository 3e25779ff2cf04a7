//! The same exchange between real nodes.
//!
//! A million saves through a mount would take most of the run, so they are made straight on the store
//! of a stopped node. Their contents are ones that both sites have, which leaves the link to the log.
//!
//! A site's other nodes join afterwards. Nodes that are stopped together may not have applied the same part of
//! their site's log, and the rest would be applied over the benchmark's rows.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hawser_lab::{Lab, Site};
use hawser_model::{Attrs, Body, Content, Name};
use hawser_tree::{At, Call, Ino, View};

use super::Arguments;
use super::replica::Replica;
use super::work::{POOL, write_tree};
use crate::Run;
use crate::files::{self, noise};
use crate::measure::{Latencies, at_most, each_at_once, peak_memory_mb, poll, processor_seconds, stage};
use crate::size::disk_bytes;
use crate::testbed::{PATIENCE, Testbed};
use crate::workload::{import, write_durably};

const SHORE: &str = "shore";
const OFFICE: &str = "office";
const VESSEL: &str = "vessel";

/// With a shorter site log, a new node is sent that log, which lacks the benchmark's rows.
const ENTRIES_FOR_A_SNAPSHOT: usize = 600;

const FOLLOWERS_LAG: Duration = Duration::from_secs(30);

/// How often the person at each site saves.
const SAVE_EVERY: Duration = Duration::from_millis(100);

pub fn run(run: &Run, arguments: &Arguments, nodes: usize) -> Result<()> {
    let sites = [SHORE, VESSEL].into_iter().chain(arguments.primary_away.then_some(OFFICE));
    let bed =
        Testbed::start(run, sites.map(|name| Site::new(name).spares(nodes.saturating_sub(1))).collect())?;
    let lab = &bed.lab;
    let pool = (0..2_000).map(|n| (Path::new(POOL).join(n.to_string()), noise(n, 800))).collect();
    files::write_all(&bed.root(SHORE), &pool)?;
    bed.deliver_all()?;
    let tree = |tar: &mut _| write_tree(tar, arguments.files, &pool, run.seed);
    stage("importing the tree", || import(&run.hawser, &lab.data_dir(SHORE), tree))?;
    stage("copying the rest of it", || bed.deliver_all())?;

    lab.sites().iter().try_for_each(|site| lab.cut(site))?;
    let apart = [if arguments.primary_away { OFFICE } else { SHORE }, VESSEL];
    let (mut ashore, mut vessel) = (stop(lab, apart[0])?, stop(lab, VESSEL)?);
    arguments.work_apart(run, &mut ashore, &mut vessel)?;
    make_last(&mut ashore, apart[0])?;
    make_last(&mut vessel, VESSEL)?;
    let (before_epoch, tentative) =
        (ashore.log().csn().0, ashore.log().tentative_entries() + vessel.log().tentative_entries());
    let written = [ashore, vessel].map(|replica| View::new(replica.rows()).totals().digest.to_string());
    each_at_once(apart.iter().zip(written), |(site, written)| {
        lab.start(site)?;
        ensure!(lab.status(site)?.tree_digest == written, "{site} has not kept the benchmark's rows");
        Ok(())
    })?;
    let grow = |node: String| lab.launch(&node).and_then(|()| lab.wait_ready(&node, PATIENCE));
    stage("adding the other nodes", || {
        each_at_once(lab.sites(), |site| Ok((2..=nodes).try_for_each(|n| grow(format!("{site}-{n}")))?))
    })?;
    apart.iter().try_for_each(|site| check_equal(lab, lab.nodes(site)))?;
    poll(PATIENCE, || Ok(arguments.primary_away || lab.status(SHORE)?.committed_csn > before_epoch))?;
    arguments.pause()?;

    let at_both = |holds: &dyn Fn(&str) -> Result<bool>| Ok(holds(apart[0])? && holds(VESSEL)?);
    if arguments.primary_away {
        let holds_all = |site: &str| Ok(lab.status(site)?.tentative_entries >= tentative);
        time(lab, arguments, &apart, &|| at_both(&holds_all))?;
    }
    let shows_all = |site: &str| {
        Ok(lab.path_status(site, &last(site))?.state == "committed" && lab.status(site)?.incoming_bytes == 0)
    };
    time(lab, arguments, &lab.sites(), &|| at_both(&shows_all))?;
    stage("delivering the rest", || bed.deliver_all())?;
    check_equal(lab, [SHORE, VESSEL].iter().flat_map(|site| lab.nodes(site)).collect())?;
    each_at_once(lab.sites(), |site| {
        let (memory, start) = (peak_memory_mb(lab, &site)?, Instant::now());
        lab.kill(&site)?;
        lab.launch(&site)?;
        // Not its role, which it regains only after checking that it holds the bytes of every file.
        poll(PATIENCE, || Ok(lab.mount(&site).join(POOL).exists()))?;
        let (restart, disk) = (start.elapsed(), disk_bytes(&lab.data_dir(&site)) / 1_000_000);
        println!(
            "{site}: peak memory {memory} MB in all, {disk} MB on disk; serves {restart:.1?} after kill -9"
        );
        Ok(())
    })
    .map(drop)
}

/// A follower may be a moment behind its leader.
fn check_equal(lab: &Lab, nodes: Vec<String>) -> Result<()> {
    let digests = || nodes.iter().map(|node| Ok(lab.status(node)?.tree_digest)).collect::<Result<Vec<_>>>();
    let are_equal = || digests().map(|all| all.iter().all(|it| *it == all[0]));
    ensure!(poll(FOLLOWERS_LAG, are_equal)?.is_some(), "the trees differ: {nodes:?} have {:?}", digests()?);
    Ok(())
}

/// A site's last operation makes an empty file. When that is committed there, so is all before it.
/// To ask about a directory instead would have the node go through all that is incoming, each time.
fn make_last(replica: &mut Replica, site: &str) -> Result<()> {
    let (at, attrs) = (At { dir: Ino::ROOT, name: Name::new(last(site))? }, Attrs::new(0o755, 0, 0));
    replica.call(Call::Create { at, body: Body::File(Content::EMPTY), attrs, held_by: None, basis: None })?;
    replica.rest()
}

fn last(site: &str) -> String {
    format!("last-{site}")
}

/// Brings `sites` together until they are `done`. The clock starts when the vessel first hears anything.
fn time(
    lab: &Lab,
    arguments: &Arguments,
    sites: &[impl AsRef<str> + Sync],
    done: &dyn Fn() -> Result<bool>,
) -> Result<()> {
    let held = || anyhow::Ok(lab.status(VESSEL).map(|it| (it.committed_csn, it.tentative_entries))?);
    let meet = || {
        let (csn, tentative) = held()?;
        sites.iter().try_for_each(|site| lab.heal(site.as_ref()))?;
        // Saves at the vessel add a few tentative entries too.
        let linking = poll(PATIENCE, || held().map(|now| now.0 > csn || now.1 > tentative + 1_000))?;
        linking.zip(poll(PATIENCE, done)?).context("the vessel never caught up")
    };
    let used = || sites.iter().map(|site| processor_seconds(lab, site.as_ref())).collect::<Result<Vec<_>>>();
    let used_before = used()?;
    let over = &AtomicBool::new(false);
    let (times, saves) = thread::scope(|scope| {
        let person = |site| scope.spawn(move || keep_saving(&lab.mount(site).join(site), over));
        let people = Vec::from_iter(sites.iter().map(|site| arguments.saving.then(|| person(site.as_ref()))));
        let times = meet();
        over.store(true, Relaxed);
        (times, Vec::from_iter(people.into_iter().map(|it| it.map(|it| it.join().expect("no panic")))))
    });
    let used = used()?.into_iter().zip(used_before).map(|(after, before)| after - before);
    for ((site, saves), used) in sites.iter().map(AsRef::as_ref).zip(saves).zip(used) {
        println!("{site}: {used:.0} s of processor time, peak memory {} MB", peak_memory_mb(lab, site)?);
        if let Some(saves) = saves.transpose()? {
            println!("{site}: saves {saves} {}", at_most(saves.quantile_ms(1.0), 250.0));
        }
    }
    let (linking, trading) = times?;
    let (seconds, operations) = (trading.as_secs_f64(), (arguments.shore + arguments.vessel) as f64);
    println!(
        "exchange and replay {seconds:.2} s, {:.0}/s, beginning {linking:.1?} after link-up",
        operations / seconds
    );
    Ok(())
}

fn stop(lab: &Lab, site: &str) -> Result<Replica> {
    let padding = lab.mount(site).join(POOL).join(site);
    (0..ENTRIES_FOR_A_SNAPSHOT).try_for_each(|n| std::fs::create_dir_all(padding.join(n.to_string())))?;
    lab.stop(site)?;
    Replica::open(&lab.data_dir(site).join("rows"))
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
