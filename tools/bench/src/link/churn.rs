//! Bytes that are gone, or superseded, before the link can carry them.

use std::fs;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::{SHORE, VESSEL, allowance, crossing_seconds};
use crate::Run;
use crate::files::{self, Files, MB, noise};
use crate::measure::{at_most, each_at_once};
use crate::testbed::{Testbed, firm};
use crate::workload::Program;

const MBIT: f64 = 2.0;
const TEMPORARY_FILES: u64 = 60;
const SAVES: u64 = 120;
const PAUSE: Duration = Duration::from_millis(500);

pub fn run(run: &Run) -> Result<()> {
    let cases: [fn(&Run, &Testbed) -> Result<String>; 3] =
        [|run, bed| temporary_files(run, bed, false), |run, bed| temporary_files(run, bed, true), hot_file];
    let lines = each_at_once(cases, |case| case(run, &Testbed::start(run, firm(1, 1, MBIT))?))?;
    lines.iter().for_each(|line| println!("{line}"));
    Ok(())
}

/// Each is written, closed, and removed half a second later.
fn temporary_files(run: &Run, bed: &Testbed, online: bool) -> Result<String> {
    if online {
        bed.follow(SHORE)?
    } else {
        bed.lab.cut(VESSEL)?
    }
    let cost = bed.cost(|| {
        for n in 0..TEMPORARY_FILES {
            let path = bed.root(SHORE).join(format!("scratch-{n}.tmp"));
            fs::write(&path, noise(run.seed ^ n, MB))?;
            sleep(PAUSE);
            fs::remove_file(path)?;
        }
        if !online {
            bed.heal()?;
        }
        bed.deliver(SHORE)
    })?;
    files::check_all(&bed.root(VESSEL), &Files::new())?;
    let (when, wire) = (if online { "online" } else { "offline" }, cost.wire_bytes);
    Ok(format!(
        "{TEMPORARY_FILES} temporary files of 1 MB, {when}: wire {wire} {}",
        at_most(wire, allowance(0))
    ))
}

/// Every save is all new bytes, and takes eight times as long to send as the pause after it.
fn hot_file(run: &Run, bed: &Testbed) -> Result<String> {
    let version = |n: u64| [&n.to_le_bytes()[..], &noise(run.seed ^ n, MB)].concat();
    let [saved, shown] = [SHORE, VESSEL].map(|site| bed.root(site).join("results.dat"));
    let save = |n| {
        Program::Atomic.save(&saved, &version(n), 0..MB)?;
        sleep(PAUSE);
        std::io::Result::Ok(())
    };
    bed.follow(SHORE)?;
    let (mut seen, mut last_advance, mut longest_wait) = (Vec::new(), Instant::now(), Duration::ZERO);
    thread::scope(|scope| {
        let saver = scope.spawn(|| (0..SAVES).try_for_each(save));
        while !saver.is_finished() {
            sleep(Duration::from_millis(100));
            longest_wait = longest_wait.max(last_advance.elapsed());
            let Ok(bytes) = fs::read(&shown) else { continue };
            let n = u64::from_le_bytes(*bytes.first_chunk().context("the vessel showed an empty file")?);
            ensure!(bytes == version(n), "the vessel showed bytes that nobody saved");
            ensure!(seen.last() <= Some(&n), "the vessel went back to an older version");
            if seen.last() != Some(&n) {
                seen.push(n);
                last_advance = Instant::now();
            }
        }
        Ok(saver.join().expect("no panic")?)
    })?;
    let rest = bed.cost(|| bed.deliver(SHORE))?;
    files::check(&shown, &version(SAVES - 1))?;
    Ok(format!(
        "{SAVES} saves of a file that needs {} s to cross: the vessel showed {} meanwhile, at most {:.1} s \
         apart, and the last {:.1} s later",
        crossing_seconds(MB, MBIT),
        seen.len(),
        longest_wait.as_secs_f64(),
        rest.seconds
    ))
}
