//! A working month of a whole firm, in compressed time. `docs/lab.md` says what happens in it.
//!
//! It fails unless every site ends with every save. Times and growth are only reported.

mod calendar;
mod firm;
mod gauges;
mod work;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use hawser_lab::{Lab, Topology};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::catch_up::notes::Notes;
use crate::measure::{Latencies, each_at_once, stage};
use crate::testbed::Testbed;
use crate::workload::{self, Staff, Writer, shares};
use crate::{Run, big_move};
use calendar::{Clock, DAYS, Event, FEWEST_VESSELS};
use firm::Firm;
use gauges::Gauges;
use work::Work;

const FIRST_UID: u32 = 10_000;
const FILES_EACH: usize = 5;
/// Of 2,400 people at 20 sites, this puts about 600 at the first.
const SITE_SKEW: f64 = 0.92;
const NOTE_EVERY: Duration = Duration::from_secs(5);
/// It stands for 30, so that reclaiming has work to do within the month.
const RETENTION_DAYS: u32 = 1;
const DAYS_OF_REST: u32 = 3;
const PATIENCE: Duration = Duration::from_secs(1800);

#[derive(clap::Args)]
pub struct Arguments {
    /// The offices, and then the vessels.
    #[arg(long, default_value = "topologies/halvard.toml")]
    topology: PathBuf,
    /// How many of its sites are vessels.
    #[arg(long, default_value_t = 6)]
    vessels: usize,
    /// The length of each of the 28 days.
    #[arg(long, default_value_t = 15, value_parser = value_parser!(u32).range(1..=86_400))]
    day_seconds: u32,
    /// People, over all sites.
    #[arg(long, default_value_t = 2400)]
    users: usize,
    /// What they do in a day, together. Each operation leaves about 800 bytes.
    #[arg(long, default_value_t = 600, value_parser = value_parser!(u32).range(1..))]
    daily: u32,
    /// What the first vessel does in its three weeks away.
    #[arg(long, default_value_t = 20_000)]
    operations: usize,
    /// The files of the directory that is moved meanwhile.
    #[arg(long, default_value_t = 50_000)]
    moved_files: usize,
    /// The size of the model that is saved three times a day.
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u32).range(1..))]
    model_megabytes: u32,
    /// Folders of real files, or git repositories with drawings in their histories. By default, archives are made up.
    #[arg(long, num_args = 1.., value_name = "DIR")]
    real: Vec<PathBuf>,
    /// How much of those is saved in the month.
    #[arg(long, default_value_t = 10)]
    real_megabytes: usize,
    /// The program to upgrade to, from `scripts/build-next --release`. Without it, nodes are only restarted.
    #[arg(long, value_name = "PROGRAM")]
    next: Option<PathBuf>,
    /// Writes each node's daily readings here.
    #[arg(long, value_name = "FILE")]
    readings: Option<PathBuf>,
}

/// The people at one node, and their operations in a day.
struct Team<'a> {
    node: String,
    staff: Staff<'a>,
    daily: f64,
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    let sites = Topology::load(&arguments.topology)?.sites;
    ensure!(sites.iter().all(|site| site.nodes > 0), "every site needs a node");
    ensure!(
        (FEWEST_VESSELS..sites.len()).contains(&arguments.vessels),
        "a firm needs an office, and at least {FEWEST_VESSELS} vessels"
    );
    ensure!(arguments.moved_files > 0, "the directory that is moved needs files");
    let find = |next: &PathBuf| next.canonicalize().with_context(|| format!("finding {next:?}"));
    let next = arguments.next.as_ref().map(find).transpose()?;
    let plan = calendar::plan(sites.len() - arguments.vessels, arguments.vessels);
    let voyages = plan.iter().flatten().filter(|(_, event)| matches!(event, Event::Voyage { .. })).count();
    let rng = &mut ChaCha8Rng::seed_from_u64(run.seed);
    let (work, writer) =
        (stage("choosing the files", || Work::new(arguments, voyages, rng))?, Writer::new(run.seed));

    let bed = &stage("starting", || Testbed::start_in_port(run, sites))?;
    let (lab, sites) = (&bed.lab, bed.lab.sites());
    lab.keep_logs();
    println!("logs in {}", lab.dir().display());
    let (offices, vessels) = sites.split_at(sites.len() - arguments.vessels);
    let (mut teams, day) =
        (hire(lab, arguments, &writer, rng)?, Duration::from_secs(arguments.day_seconds.into()));
    stage("writing the tree", || {
        let (primary, data) = (&sites[0], lab.data_dir(&sites[0]));
        // Sites take the tree in at far less cost in one piece than save by save.
        lab.cut(primary)?;
        bed.order(primary, &["retention", &format!("{}s", (day * RETENTION_DAYS).as_secs()), "--yes"])?;
        workload::import(&run.hawser, &data, |tar| {
            Ok(teams.iter().try_for_each(|it| it.staff.pack(tar))?)
        })?;
        work.populate(&run.hawser, &data, &lab.mount(primary))?;
        Notes::prepare(lab)
    })?;
    stage("copying it everywhere", || bed.heal().and_then(|()| bed.deliver_all()))?;
    bed.shape_links()?;

    let notes = &Notes::new(lab, &offices[offices.len() - 1], &vessels[vessels.len() - 1]);
    let (mut gauges, in_use) =
        (Gauges::start(lab)?, teams.iter().map(|it| (it.node.clone(), ().into())).collect());
    let firm =
        Firm { bed, offices, work: &work, notes, next: next.as_deref(), clock: Clock::start(day), in_use };
    let lived = stage("the month", || {
        notes.while_saving(Some(NOTE_EVERY), || live(&firm, &plan, &mut teams, &mut gauges, run.seed))
    });
    let end = firm.clock.now();
    let rested = lived.and_then(|catch_ups| {
        gauges.read(end)?;
        stage("settling", || Ok(lab.settle(PATIENCE)?))?;
        thread::sleep(day * DAYS_OF_REST);
        gauges.read(firm.clock.now()).map(|()| catch_ups)
    });
    if let Some(path) = &arguments.readings {
        fs::write(path, gauges.table()?).with_context(|| format!("writing {path:?}"))?;
    }
    let catch_ups = rested?;

    sites.iter().for_each(|site| gauges.print_site(site));
    gauges.print_growth(end);
    catch_ups.iter().for_each(|line| println!("{line}"));
    println!("{}", notes.report());
    for (name, sites) in
        [("the primary", &sites[..1]), ("the first vessel", &vessels[..1]), ("all sites", &sites)]
    {
        print_waits(name, teams.iter().filter(|team| sites.iter().any(|it| it == lab.site_of(&team.node))));
    }
    let copies = stage("checking every byte", || check(&firm, &teams, &vessels[0]))?;
    println!(
        "every site has every save, and {} nodes have one tree; {copies} conflict copies, all expected",
        teams.len()
    );
    Ok(())
}

fn hire<'a>(
    lab: &Lab,
    arguments: &Arguments,
    writer: &'a Writer,
    rng: &mut impl Rng,
) -> Result<Vec<Team<'a>>> {
    let (sites, mut teams, mut uid) = (lab.sites(), Vec::new(), FIRST_UID);
    for (site, users) in sites.iter().zip(shares(arguments.users, sites.len(), SITE_SKEW)) {
        for (users, node) in shares(users, lab.nodes(site).len(), 0.0).into_iter().zip(lab.nodes(site)) {
            ensure!(users > 0, "with {} users, nobody works at {node}", arguments.users);
            let uids = uid..uid + u32::try_from(users)?;
            uid = uids.end;
            let staff = Staff::new(rng.random(), &format!("people/{site}"), uids, FILES_EACH, writer);
            teams.push(Team {
                node,
                staff,
                daily: f64::from(arguments.daily) * users as f64 / arguments.users as f64,
            });
        }
    }
    Ok(teams)
}

/// People work until the month is over, and a day after its last event. Returns a line for each catch-up.
fn live(
    firm: &Firm,
    plan: &[Vec<(u32, Event)>],
    teams: &mut [Team],
    gauges: &mut Gauges,
    seed: u64,
) -> Result<Vec<String>> {
    let clock = &firm.clock;
    let employ = |team: &mut Team| clock.heed(firm.employ(&team.node, &mut team.staff, team.daily));
    let follow_plan = || {
        let sites = firm.bed.lab.sites();
        let lines =
            each_at_once(sites.iter().zip(plan), |(site, events)| clock.heed(firm.follow(site, events)))?;
        if firm.next.is_some() && clock.reaches(0) {
            firm.raise_level()?;
        }
        clock.reaches(f64::max(DAYS.into(), clock.now() + 1.0));
        Ok(lines.concat())
    };
    thread::scope(|scope| {
        let join = |task: thread::ScopedJoinHandle<Result<()>>| task.join().expect("no panic");
        let endless = [
            scope.spawn(|| each_at_once(teams, employ).map(drop)),
            scope.spawn(|| {
                let days = std::iter::repeat_with(|| clock.now().floor() + 1.0);
                days.take_while(|day| clock.reaches(*day)).try_for_each(|day| gauges.read(day))
            }),
        ];
        let counted = [
            scope.spawn(|| clock.heed(firm.edit_model(seed))),
            scope.spawn(|| clock.heed(firm.save_drawings())),
        ];
        let (lines, counted) = (clock.heed(follow_plan()), counted.map(join));
        clock.end();
        counted.into_iter().chain(endless.map(join)).collect::<Result<()>>().and(lines)
    })
}

fn print_waits<'a>(name: &str, teams: impl Iterator<Item = &'a Team<'a>>) {
    let (mut saves, mut opens) = <(Latencies, Latencies)>::default();
    for Team { staff, .. } in teams {
        saves.absorb(staff.saves.clone());
        opens.absorb(staff.opens.clone());
    }
    println!("at {name}: save {saves}; open {opens}");
}

/// Reads everything at one node of each site, with all links cut, and compares the digests of all nodes.
fn check(firm: &Firm, teams: &[Team], long_away: &str) -> Result<usize> {
    let lab = &firm.bed.lab;
    lab.sites().iter().try_for_each(|site| lab.cut(site))?;
    let copies = each_at_once(lab.sites().iter().enumerate(), |(n, site)| {
        let node = &lab.nodes(site)[n % lab.nodes(site).len()];
        let check = |root: PathBuf| {
            teams.iter().try_for_each(|team| team.staff.check(&root))?;
            firm.notes.check(&root)?;
            big_move::check_cycle(lab, node, long_away)?;
            firm.work.check(&root)
        };
        check(lab.mount(node)).with_context(|| format!("at {node}"))
    })?;
    let digests = BTreeSet::from_iter(each_at_once(teams, |team| Ok(lab.status(&team.node)?.tree_digest))?);
    ensure!(digests.len() == 1, "the trees differ: {digests:?}");
    ensure!(lab.crashed().is_empty(), "these nodes crashed: {:?}", lab.crashed());
    Ok(copies[0])
}
