//! Catch-up on fast links, for each kind of work alone. `journal/content-pipeline.md` has the rooflines.
//!
//! Each figure comes from a fleet of its own: shore works while the vessel is cut off, and the time runs
//! from link-up until both have everything. Then the link is cut again, and every byte is compared.

pub mod work;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use hawser_lab::{Link, Profile, Schedule, Site};

use crate::catch_up::people::{self, Experience};
use crate::measure::{confine, each_at_once, peak_memory_mb, poll, processor_seconds, stage};
use crate::testbed::{Cost, System, Testbed};
use crate::workload::import;
use crate::{Run, files};
use work::Kind;

const SITES: [&str; 2] = ["shore", "vessel"];
/// The mix has these too, on 1,000 Mbit/s.
const OFFICES: [&str; 2] = ["office2", "office3"];
const CORES_PER_NODE: usize = 8;
const CLIENTS: usize = 32;

/// A backlog has this floor, unless that takes more than so many units.
const FLOOR_SECONDS: f64 = 20.0;
const MAX_UNITS: f64 = 2000.0;

/// After this long the sites have given their link up, and with it what they knew of its rate.
const LEAST_CUT: Duration = Duration::from_secs(12);

/// The transfer counts as begun once the vessel has received this much. Until then the sites are mostly dialling.
const FIRST_BYTES: u64 = 4000;

/// Editing more small files than this allows would take minutes, and the rate is steady well before.
const MAX_SMALL_UNITS: f64 = 1000.0;

/// How long people are timed before the link returns.
const QUIET: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct Arguments {
    /// The kinds of work.
    #[arg(long, value_enum, value_delimiter = ',', default_value = "text,edits,small,mix")]
    work: Vec<Kind>,
    /// The vessel's links.
    #[arg(long, value_enum, value_delimiter = ',', default_value = "20,100,low-orbit,port")]
    links: Vec<Line>,
    /// Nodes at each site.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    nodes: u8,
    /// Multiplies each backlog. At 1 its floor is 20 s, but it has at most 2 GB, or 30,000 small files.
    #[arg(long, default_value_t = 1.0)]
    size: f64,
    /// People save and open files at both sites meanwhile, and are timed against quiet.
    #[arg(long)]
    people: bool,
    /// Gives the table for these too: `rsync`, `syncthing`, `unison`, or the path of another `hawser`.
    #[arg(long, value_delimiter = ',')]
    beside: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Line {
    /// 2 Mbit/s, 600 ms, 1% loss.
    Geostationary,
    /// 20 Mbit/s, 50 ms, 1% loss.
    #[value(name = "20")]
    Twenty,
    /// 100 Mbit/s, 50 ms, 0.5% loss.
    #[value(name = "100")]
    Hundred,
    /// 40 to 220 Mbit/s, with a new rate and a drop-out every 15 s.
    LowOrbit,
    /// 1,000 Mbit/s, 10 ms.
    Port,
}

impl Line {
    fn schedule(self, seed: u64) -> Schedule {
        match self {
            Self::Geostationary => Profile::Geostationary.schedule(seed),
            Self::Twenty => Link::new(20.0, 50, 1.0).into(),
            Self::Hundred => Link::new(100.0, 50, 0.5).into(),
            Self::LowOrbit => Profile::LowOrbit.schedule(seed),
            Self::Port => Profile::Port.schedule(seed),
        }
    }

    /// The bytes that it has carried towards the vessel after each millisecond, if it is always full.
    fn capacity(self, seed: u64) -> impl Iterator<Item = f64> {
        let schedule = self.schedule(seed);
        (0..).scan(0.0, move |bytes, ms| {
            let link = schedule.at(Duration::from_millis(ms));
            *bytes += link.rate_mbit.filter(|_| link.loss_percent < 100.0).unwrap_or(0.0) * 125.0;
            Some(*bytes)
        })
    }
}

/// One kind of work on one link.
struct Case<'a> {
    run: &'a Run,
    arguments: &'a Arguments,
    kind: Kind,
    line: Line,
    floor_bytes_per_unit: f64,
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    ensure!((0.001..=1000.0).contains(&arguments.size), "give a size from 0.001 to 1000");
    rayon::ThreadPoolBuilder::new().num_threads(CLIENTS).build_global()?;
    let floors = each_at_once(&arguments.work, |&kind| Ok((kind, kind.floor_bytes_per_unit(run.seed)?)))?;
    let (floors, mut table) = (BTreeMap::from_iter(floors), BTreeMap::new());
    let mut runs = vec![(name(&run.system), run.clone())];
    for other in &arguments.beside {
        let run = match System::from_str(other, true) {
            Ok(system) => Run { system, ..run.clone() },
            Err(_) => {
                let hawser =
                    fs::canonicalize(other).with_context(|| format!("{other} is no system or program"))?;
                Run { hawser, system: System::Hawser, ..run.clone() }
            }
        };
        runs.push((other.clone(), run));
    }
    for (number, (label, run)) in runs.iter().enumerate() {
        println!("{label}:");
        let rows = rows(run, arguments, &floors)?.into_iter();
        table.extend(rows.map(|(kind, row)| ((kind, number), format!("{row}  {label}"))));
    }
    let heads = String::from_iter(arguments.links.iter().map(|line| format!("{:>16}", name(line))));
    println!("{:<6}{heads}", "floors");
    table.iter().for_each(|((kind, _), row)| println!("{:<6}{row}", name(kind)));
    Ok(())
}

/// One system's part of the table.
fn rows(run: &Run, arguments: &Arguments, floors: &BTreeMap<Kind, f64>) -> Result<BTreeMap<Kind, String>> {
    let mut table = BTreeMap::<Kind, String>::new();
    for &line in &arguments.links {
        let case = |(&kind, &floor_bytes_per_unit)| Case { run, arguments, kind, line, floor_bytes_per_unit };
        let cases = Vec::from_iter(floors.iter().map(case));
        let fleets = stage("preparing", || each_at_once(&cases, Case::prepare))?;
        // In port one fleet needs the whole machine. On slower links all are timed together.
        let alone = Mutex::new(());
        let figures = each_at_once(cases.iter().zip(fleets), |(case, fleet)| {
            let _alone = (line == Line::Port).then(|| alone.lock());
            case.measure(fleet)
        })?;
        for (case, figure) in cases.iter().zip(figures) {
            *table.entry(case.kind).or_default() += &format!("{figure:>16}");
        }
    }
    Ok(table)
}

fn name(value: &impl ValueEnum) -> String {
    value.to_possible_value().map_or(String::new(), |value| value.get_name().to_owned())
}

/// A fleet that is cut in two, and what its shore has meanwhile.
struct Backlog {
    bed: Testbed,
    expected: files::Files,
    floor_bytes: f64,
}

impl Case<'_> {
    fn has_people(&self) -> bool {
        self.arguments.people || self.kind == Kind::Mix
    }

    fn prepare(&self) -> Result<Backlog> {
        let Self { run, arguments, .. } = self;
        let bytes = self.line.capacity(run.seed).nth((FLOOR_SECONDS * 1e3) as usize).unwrap_or_default();
        let most = if self.kind == Kind::Small { MAX_SMALL_UNITS } else { MAX_UNITS };
        let units = ((bytes / self.floor_bytes_per_unit).min(most) * arguments.size).ceil();
        let work = self.kind.make(run.seed, units as usize);
        let offices = OFFICES.into_iter().filter(|_| self.kind == Kind::Mix);
        let nodes = if run.system == System::Hawser { arguments.nodes.into() } else { 1 };
        let sites = SITES.into_iter().chain(offices.clone()).map(|site| Site::new(site).nodes(nodes));
        let bed = Testbed::start_in_port(run, sites.collect())?;
        let root = bed.root(SITES[0]).join("work");
        fs::create_dir(&root)?;
        // An import is many times as quick as a mount, for small files.
        let create = |new: &files::Files| match run.system == System::Hawser && self.kind == Kind::Small {
            true => import(&run.hawser, &bed.lab.data_dir(SITES[0]), |tar| {
                let add = |(path, bytes): (&PathBuf, &Vec<u8>)| {
                    tar.file(&Path::new("work").join(path), Default::default(), bytes)
                };
                Ok(new.iter().try_for_each(add)?)
            }),
            false => files::write_all(&root, new),
        };
        create(&work.before)?;
        fs::write(bed.root(SITES[0]).join("notice"), "notice")?;
        bed.prepare()?;
        bed.deliver_all()?;
        bed.lab.cut(SITES[1])?;
        let cut = Instant::now();
        // rsync takes two versions from within a second or so for equally new.
        thread::sleep(Duration::from_secs(3));
        work.carry_out(&root, create)?;
        bed.prepare()?;
        if self.kind == Kind::Mix {
            bed.deliver_among(&Vec::from_iter(bed.lab.sites().into_iter().filter(|site| site != SITES[1])))?;
            offices.into_iter().try_for_each(|site| bed.lab.set_profile(site, Profile::Port))?;
        }
        bed.hang_up(SITES[1])?;
        thread::sleep(LEAST_CUT.saturating_sub(cut.elapsed()));
        Ok(Backlog { bed, expected: work.after, floor_bytes: units * self.floor_bytes_per_unit })
    }

    /// Prints the details, and returns the figure for the table.
    fn measure(&self, Backlog { bed, expected, floor_bytes }: Backlog) -> Result<String> {
        let (is_hawser, lab) = (bed.system == System::Hawser, &bed.lab);
        if is_hawser && self.line == Line::Port {
            confine(lab, CORES_PER_NODE, &SITES)?;
        }
        let rest = || {
            thread::sleep(QUIET * u32::from(self.has_people()));
            Ok(())
        };
        let ((), quiet) = self.with_people(&bed, "quiet", rest)?;
        let used = || SITES.map(|site| processor_seconds(lab, site).unwrap_or(f64::NAN));
        let before = used();
        let mut dialling = None;
        let catch_up = || {
            lab.reshape(SITES[1], self.line.schedule(self.run.seed))?;
            let received = || lab.wire(SITES[1]).received_bytes;
            bed.cost(|| {
                let enough = received() + FIRST_BYTES;
                bed.bring_back(SITES[1])?;
                thread::scope(|scope| {
                    scope.spawn(|| dialling = poll(LEAST_CUT, || Ok(received() > enough)).ok().flatten());
                    bed.deliver_all()
                })
            })
        };
        let floor = self.line.capacity(self.run.seed).take_while(|&bytes| bytes < floor_bytes).count();
        let floor = (floor + 1) as f64 / 1e3;
        let (mbit, step) = (floor_bytes / floor / 125e3, Duration::from_secs_f64(floor.max(1.0) / 10.0));
        let ((Cost { wire_bytes, seconds }, loads), busy) =
            self.with_people(&bed, "busy", || bed.watch_link(SITES[1], mbit, step, catch_up))?;
        let after = used();
        lab.cut(SITES[1])?;
        let check = |node: &String| files::check_all(&lab.mount(node).join("work"), &expected);
        lab.nodes(SITES[1]).iter().try_for_each(check)?;
        ensure!(lab.crashed().is_empty(), "these nodes crashed: {:?}", lab.crashed());

        let bytes = wire_bytes as f64 / floor_bytes;
        let mut details = format!("{} {}: {seconds:.2} s", name(&self.kind), name(&self.line));
        details += &format!(", floor {floor:.2} s, bytes {bytes:.3}");
        details += &format!(", begun at {:.2} s", dialling.map_or(f64::NAN, |time| time.as_secs_f64()));
        if is_hawser {
            let [sender, receiver] = [0, 1].map(|side| after[side] - before[side]);
            let memory = [peak_memory_mb(lab, SITES[0])?, peak_memory_mb(lab, SITES[1])?];
            details += &format!(", processor {sender:.1}+{receiver:.1} s, MB {}+{}", memory[0], memory[1]);
        }
        for (busy, quiet) in busy.iter().zip(&quiet).take(SITES.len()) {
            for (call, busy, quiet) in
                [("save", &busy.saves, &quiet.saves), ("open", &busy.opens, &quiet.opens)]
            {
                let both = |share| format!("{:.1}/{:.1}", busy.quantile_ms(share), quiet.quantile_ms(share));
                let longest = busy.quantile_ms(1.0);
                details += &format!(", {call} p50 {} p99 {} max {longest:.0} ms", both(0.5), both(0.99));
            }
        }
        println!("{details}, tenths of the link {loads:.40}");
        Ok(match self.kind {
            Kind::Small => format!("{:.2} {:.0}/s", seconds / floor, expected.len() as f64 / seconds),
            _ => format!("{:.2}", seconds / floor),
        })
    }

    /// Runs `task`, while people work at both sites if they are asked for.
    fn with_people<T>(
        &self,
        bed: &Testbed,
        label: &str,
        task: impl FnOnce() -> Result<T>,
    ) -> Result<(T, Vec<Experience>)> {
        let (stop, old) = (AtomicBool::new(false), [(PathBuf::from("notice"), b"notice".to_vec())]);
        let sites = bed.lab.sites().into_iter().filter(|_| self.has_people());
        let work = |site: String| people::work(&bed.root(&site), &format!("{label}-{site}"), &old, &stop);
        thread::scope(|scope| {
            let people = scope.spawn(|| each_at_once(sites, work));
            let result = task();
            stop.store(true, Ordering::Relaxed);
            Ok((result?, people.join().expect("no panic")?))
        })
    }
}
