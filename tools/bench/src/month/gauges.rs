//! What each node uses, read from outside once a day, and whether that levels off.

use std::fmt::Write;
use std::fs;

use anyhow::{Context, Result};
use hawser_lab::{Lab, Wire};

use super::calendar::WEEK;
use crate::measure::{commits_kept, each_at_once, megabytes, process_figure, processor_seconds_of};

const LEVELS: [&str; 7] =
    ["memory MB", "disk MB", "of it rows", "of it content", "commits kept", "threads", "open files"];
const MEMORY: usize = 0;
const DISK: usize = 1;

/// A figure that has risen by less than this share has not risen.
const NOISE: f64 = 0.05;

struct Reading {
    day: f64,
    pid: u32,
    process_seconds: f64,
    /// Since the first reading. It misses what a process used between its last reading and its end.
    seconds: f64,
    /// Its whole site's.
    wire: Wire,
    levels: [f64; LEVELS.len()],
}

pub struct Gauges<'a> {
    lab: &'a Lab,
    /// None is empty.
    nodes: Vec<(String, Vec<Reading>)>,
}

impl<'a> Gauges<'a> {
    pub fn start(lab: &'a Lab) -> Result<Self> {
        let nodes = lab.sites().into_iter().flat_map(|site| lab.nodes(&site));
        let nodes = each_at_once(nodes, |node| read(lab, &node, 0.0, None).map(|first| (node, vec![first])))?;
        Ok(Self { lab, nodes })
    }

    /// Leaves out a node that is being restarted.
    pub fn read(&mut self, day: f64) -> Result<()> {
        let read = |(node, readings): &mut (String, Vec<Reading>)| {
            readings.extend(read(self.lab, node, day, readings.last()));
            Ok(())
        };
        each_at_once(&mut self.nodes, read).map(drop)
    }

    /// Every reading, with tabs between the columns.
    pub fn table(&self) -> Result<String> {
        let mut table = format!("node\tday\tprocessor s\tsite sent\tsite received\t{}\n", LEVELS.join("\t"));
        for (node, readings) in &self.nodes {
            for Reading { day, seconds, wire, levels, .. } in readings {
                let (wire, levels) =
                    (*wire - readings[0].wire, levels.map(|it| format!("{it:.0}")).join("\t"));
                writeln!(
                    table,
                    "{node}\t{day:.1}\t{seconds:.1}\t{}\t{}\t{levels}",
                    wire.sent_bytes, wire.received_bytes
                )?;
            }
        }
        Ok(table)
    }

    pub fn print_site(&self, site: &str) {
        let nodes = self.nodes.iter().filter(|(node, _)| self.lab.site_of(node) == site);
        let nodes = Vec::from_iter(nodes.map(|(_, readings)| &readings[..]));
        let most = |figure: fn(&Reading) -> f64| {
            let most = |all: &&[Reading]| format!("{:.0}", all.iter().map(figure).fold(0.0, f64::max));
            Vec::from_iter(nodes.iter().map(most)).join(" ")
        };
        let wire = nodes[0][nodes[0].len() - 1].wire - nodes[0][0].wire;
        println!(
            "{site}: sent {:.1} MB, received {:.1}; by node, processor {} s, most memory {} MB, most disk {} MB",
            wire.sent_bytes as f64 / 1e6,
            wire.received_bytes as f64 / 1e6,
            most(|it| it.seconds),
            most(|it| it.levels[MEMORY]),
            most(|it| it.levels[DISK]),
        );
    }

    /// Work ended on the day `end`, and one reading has been taken since, at rest.
    pub fn print_growth(&self, end: f64) {
        println!("the mean node (the highest) at first, after each week, and at rest:");
        let days = [0, 1, 2, 3].map(|week| f64::from(week * WEEK)).into_iter().chain([end, f64::INFINITY]);
        for (level, name) in LEVELS.iter().enumerate() {
            let on = |day: f64| {
                let last = self.nodes.iter().filter_map(|(_, all)| all.iter().rfind(|it| it.day <= day));
                let values = last.map(|reading| reading.levels[level]);
                (values.clone().sum::<f64>() / self.nodes.len() as f64, values.fold(0.0, f64::max))
            };
            let (means, highest): (Vec<_>, Vec<_>) = days.clone().map(on).unzip();
            let cells = means.iter().zip(&highest).map(|(mean, most)| format!("{mean:.0} ({most:.0})"));
            let verdict =
                if still_grows(&means) || still_grows(&highest) { "STILL GROWS" } else { "levels off" };
            println!("{name}: {}: {verdict}", Vec::from_iter(cells).join(", "));
        }
    }
}

/// Whether the last figure, at rest, is above all from before the last week.
fn still_grows(series: &[f64]) -> bool {
    let [earlier @ .., _, at_rest] = series else { return false };
    earlier.iter().all(|before| *at_rest > before * (1.0 + NOISE))
}

fn read(lab: &Lab, node: &str, day: f64, last: Option<&Reading>) -> Result<Reading> {
    let (pid, data) = (lab.pid(node).with_context(|| format!("{node} is not running"))?, lab.data_dir(node));
    let disk = |part: &str| megabytes(&data.join(part), &|_| true);
    let levels = [
        process_figure(pid, "VmRSS")? as f64 * 1024e-6,
        disk(""),
        disk("rows"),
        disk("content/packs"),
        commits_kept(lab, node)? as f64,
        process_figure(pid, "Threads")? as f64,
        fs::read_dir(format!("/proc/{pid}/fd"))?.count() as f64,
    ];
    let process_seconds = processor_seconds_of(pid)?;
    let counted = |last: &Reading| if last.pid == pid { last.process_seconds } else { 0.0 };
    let seconds = last.map_or(0.0, |last| last.seconds + process_seconds - counted(last));
    Ok(Reading { day, pid, process_seconds, seconds, wire: lab.wire(lab.site_of(node)), levels })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_stays_above_all_earlier_weeks_still_grows() {
        assert!(still_grows(&[100.0, 110.0, 120.0, 130.0, 140.0, 140.0]));
        assert!(!still_grows(&[100.0, 130.0, 139.0, 140.0, 141.0, 141.0]));
        assert!(!still_grows(&[0.0, 100.0, 200.0, 300.0, 400.0, 5.0]));
    }
}
