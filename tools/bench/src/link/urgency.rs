//! What goes first when there is more to send than the link can carry.

use std::fs;
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Result, ensure};

use super::{SHORE, VESSEL, crossing_seconds};
use crate::Run;
use crate::files::{self, Files, KB, MB, noise};
use crate::measure::each_at_once;
use crate::testbed::{System, Testbed, firm};

const MBIT: f64 = 2.0;
const WANTED_BYTES: usize = 5 * MB;
const GIVE_UP: Duration = Duration::from_secs(300);

pub fn run(run: &Run) -> Result<()> {
    let cases: &[fn(&Run, &Testbed) -> Result<()>] =
        if run.system == System::Hawser { &[starvation, fetch] } else { &[starvation] };
    each_at_once(cases, |case| case(run, &Testbed::start(run, firm(1, 1, MBIT))?)).map(drop)
}

/// Small saves keep coming at one and a half times the link's rate, before and after one large file.
fn starvation(run: &Run, bed: &Testbed) -> Result<()> {
    let (root, large) = (bed.root(SHORE), noise(!run.seed, WANTED_BYTES));
    let pause = Duration::from_secs_f64(crossing_seconds(20 * KB, MBIT) / 1.5);
    bed.follow(SHORE)?;
    let time = thread::scope(|scope| {
        let watcher = scope.spawn(|| {
            sleep(Duration::from_secs(5));
            fs::write(root.join("large"), &large)?;
            files::arrival(&bed.root(VESSEL).join("large"), &large, GIVE_UP)
        });
        let start = std::time::Instant::now();
        for n in (0..).take_while(|_| !watcher.is_finished()) {
            fs::write(root.join(format!("note-{n}")), noise(run.seed ^ u64::from(n), 20 * KB))?;
            sleep((pause * n).saturating_sub(start.elapsed()));
        }
        watcher.join().expect("no panic")
    })?;
    match time {
        Some(time) => report("A 5 MB file among endless small saves", time.as_secs_f64()),
        None => println!("A 5 MB file among endless small saves: STARVED for {GIVE_UP:?}"),
    }
    Ok(())
}

/// The directory that is asked for was saved in the middle of a quarter of an hour's backlog.
fn fetch(run: &Run, bed: &Testbed) -> Result<()> {
    let folder = |n: u64| -> Files {
        let file = |m: u64| (format!("{m}.dat").into(), noise(run.seed ^ (n * 10 + m), WANTED_BYTES / 10));
        (0..10).map(file).collect()
    };
    (0..45).try_for_each(|n| files::write_all(&bed.root(SHORE).join(format!("survey-{n}")), &folder(n)))?;
    sleep(Duration::from_secs(15));
    let wanted = bed.root(VESSEL).join("survey-22");
    let cost = bed.cost(|| {
        let output = bed.lab.hawser_within(VESSEL, &["fetch", &wanted.to_string_lossy()], GIVE_UP)?;
        ensure!(output.status.success(), "fetch failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    })?;
    files::check_all(&wanted, &folder(22))?;
    report("`hawser fetch` of 5 MB in a backlog of 225 MB", cost.seconds);
    Ok(())
}

fn report(label: &str, seconds: f64) {
    let share = 100.0 * crossing_seconds(WANTED_BYTES, MBIT) / seconds;
    println!("{label}: {seconds:.1} s, which is {share:.0}% of the link");
}
