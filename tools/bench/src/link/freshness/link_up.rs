//! Small saves in both directions just after a vessel has returned, while both have a backlog for each other.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rustix::fs::{XattrFlags, fsetxattr};

use super::{AUTHOR, Arguments, GIVE_UP, PRIMARY, Situation, VESSEL, manners, save_and_watch};
use crate::Run;
use crate::files::{self, KB, MB, noise};
use crate::measure::{at_most, each_at_once, poll};
use crate::testbed::{System, Testbed, firm};

const TARGET_SECONDS: f64 = 10.0;
const BACKLOG_FILE_BYTES: usize = 16 * KB;

/// A long log saves so many files over and over.
const BUSY_FILES: usize = 1000;

/// Returns a line for each direction.
pub fn measure(run: &Run, arguments: &Arguments, situation: Situation) -> Result<Vec<String>> {
    let bed = Testbed::start_in_port(run, firm(2, 1, 2.0))?;
    ensure!(run.system == System::Hawser, "only Hawser says when its link is up");
    let has_manners = situation == Situation::WorkBehindLog;
    for site in [AUTHOR, VESSEL].into_iter().filter(|_| has_manners) {
        manners::before_parting(&bed.root(PRIMARY), site)?;
    }
    bed.deliver_all()?;
    bed.lab.cut(VESSEL)?;
    let entries = if situation == Situation::Return { 0 } else { arguments.entries };
    for (site, seed, entries) in [(AUTHOR, run.seed, entries), (VESSEL, !run.seed, entries / 10)] {
        let folder = bed.root(site).join(format!("by-{site}"));
        fs::create_dir(&folder)?;
        let saves = if arguments.attributes { entries.min(BUSY_FILES) } else { entries };
        write_log(&folder, saves)?;
        write_attributes(&folder, entries - saves)?;
        if has_manners {
            manners::while_apart(&bed.root(site), site)?;
        }
        write_content(&folder, seed, arguments.return_megabytes * MB)?;
    }
    bed.leave_port_without(&[VESSEL.to_owned()])?;
    bed.heal()?;
    let is_up = || Ok(bed.lab.status(VESSEL)?.peers.iter().any(|it| it.site == PRIMARY && it.connected));
    poll(GIVE_UP, is_up)?.context("the link did not come up")?;

    each_at_once([(AUTHOR, VESSEL, run.seed), (VESSEL, AUTHOR, !run.seed)], |(from, to, seed)| {
        let [times] = match has_manners {
            true => [manners::save_and_watch(&bed, (from, to), seed.rotate_left(32), arguments.saves)?],
            false => save_and_watch(&bed, from, [to], seed.rotate_left(32), arguments.saves)?,
        };
        let commits =
            bed.lab.status(PRIMARY)?.committed_csn.saturating_sub(bed.lab.status(VESSEL)?.committed_csn);
        let [p50, p99] = [0.5, 0.99].map(|share| times.quantile_ms(share) / 1e3);
        let is_behind = commits > 0 || bed.lab.status(to)?.incoming_bytes > 0;
        Ok(format!(
            "{situation:?}, {from} to {to}: p50 {p50:.2} p99 {p99:.2} s {}, ending {commits} commits behind{}",
            at_most(p99, TARGET_SECONDS),
            if is_behind { "" } else { ", and the backlog had run out" }
        ))
    })
}

fn write_log(folder: &Path, entries: usize) -> Result<()> {
    (0..BUSY_FILES).into_par_iter().try_for_each(|file| {
        let mut saves = (file..entries).step_by(BUSY_FILES);
        Ok(saves.try_for_each(|save| fs::write(folder.join(format!("busy-{file}")), save.to_string()))?)
    })
}

fn write_attributes(folder: &Path, entries: usize) -> Result<()> {
    const PROGRAMS: usize = 64;
    let work = |program: usize| {
        let own = folder.join(format!("marked-{program}"));
        fs::create_dir(&own)?;
        let own = fs::File::open(own)?;
        let mark = |_| fsetxattr(&own, "user.hash", &rand::random::<[u8; 32]>(), XattrFlags::empty());
        Ok((program..entries).step_by(PROGRAMS).try_for_each(mark)?)
    };
    each_at_once(0..PROGRAMS.min(entries), work).map(drop)
}

fn write_content(folder: &Path, seed: u64, bytes: usize) -> Result<()> {
    let file = |n: usize| (format!("backlog-{n}").into(), noise(seed ^ n as u64, BACKLOG_FILE_BYTES));
    files::write_all(folder, &(0..bytes / BACKLOG_FILE_BYTES).map(file).collect())
}
