//! Hawser, or a system to compare it with, on the lab's links.
//!
//! A benchmark writes under one site's root, has the change delivered, and reads under another's. It
//! need not know which system is in between.

mod hawser;
mod rsync;
mod syncthing;
mod unison;

use std::fs::File;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{net, thread};

use anyhow::{Context, Result, ensure};
use hawser_lab::{Lab, Link, Options, Site, Topology};

use crate::Run;
use crate::measure::{each_at_once, poll, stage};

/// Longer than anything here should take.
pub const PATIENCE: Duration = Duration::from_secs(6 * 3600);

/// An office's link.
pub const OFFICE: Link = Link::new(20.0, 150, 0.0);

/// A satellite link of this rate.
pub const fn satellite(mbit: f64) -> Link {
    Link::new(mbit, 600, 1.0)
}

/// Sites called `office1`, `office2` and so on, then `vessel1` and so on. The first is the primary.
pub fn firm(offices: usize, vessels: usize, vessel_mbit: f64) -> Vec<Site> {
    let offices = (1..=offices).map(|n| Site::new(format!("office{n}")).link(OFFICE));
    let vessels = (1..=vessels).map(|n| Site::new(format!("vessel{n}")).link(satellite(vessel_mbit)));
    offices.chain(vessels).collect()
}

/// What keeps the sites in step. `scripts/install-bench-tools` installs the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum System {
    Hawser,
    Rsync,
    Syncthing,
    Unison,
}

/// How one system is told to do things. A site's name as `from` says that no other site has changes.
trait Driver: Send + Sync {
    /// Returns once every site has what was saved before the call.
    fn deliver(&self, lab: &Lab, from: Option<&str>) -> Result<()>;

    /// The same among `sites` alone.
    fn deliver_among(&self, lab: &Lab, sites: &[String]) -> Result<()> {
        ensure!(sites == lab.sites(), "this system cannot leave a site out");
        self.deliver(lab, None)
    }

    /// From now on, delivers changes without being asked.
    fn follow(&self, lab: &Lab, from: &str) -> Result<()>;

    /// Does now the work that needs no link.
    fn prepare(&self, _: &Lab) -> Result<()> {
        Ok(())
    }

    /// Drops its connections, and with them what it has learnt about the links.
    fn reconnect(&self, _: &Lab) -> Result<()> {
        Ok(())
    }

    /// Forgets the connections of a site that is cut off, and has it wait to be told to [dial](Self::dial).
    fn hang_up(&self, _: &Lab, _site: &str) -> Result<()> {
        Ok(())
    }

    fn dial(&self, _: &Lab, _site: &str) -> Result<()> {
        Ok(())
    }
}

/// A running fleet.
pub struct Testbed {
    pub lab: Lab,
    pub system: System,
    sites: Vec<Site>,
    driver: Box<dyn Driver>,
}

/// What some work cost.
#[derive(Clone, Copy)]
pub struct Cost {
    /// IP bytes sent by all sites together, with acknowledgements and packets that were lost.
    pub wire_bytes: u64,
    pub seconds: f64,
}

impl Testbed {
    /// Starts the sites on their links.
    pub fn start(run: &Run, sites: Vec<Site>) -> Result<Self> {
        let bed = Self::launch(run, sites.clone(), sites)?;
        bed.deliver_all()?;
        Ok(bed)
    }

    /// Starts the sites on unlimited links, which stands in for seeding them from a disk.
    pub fn start_in_port(run: &Run, sites: Vec<Site>) -> Result<Self> {
        let in_port =
            |site: &Site| Site { link: Link::UNSHAPED, profile: None, schedule: None, ..site.clone() };
        Self::launch(run, sites.iter().map(in_port).collect(), sites)
    }

    fn launch(run: &Run, at_first: Vec<Site>, sites: Vec<Site>) -> Result<Self> {
        let hawser = (run.system == System::Hawser).then(|| run.hawser.clone());
        let options = Options { hawser, seed: run.seed, hosts: run.hosts.clone(), ..Options::default() };
        let lab = Lab::up(&Topology::new(at_first), options)?;
        ensure!(lab.is_shaped(), "this needs the privileges for network namespaces: run it as root");
        lab.meet()?;
        let driver: Box<dyn Driver> = match run.system {
            System::Hawser => Box::new(hawser::Hawser),
            System::Rsync => Box::new(rsync::Rsync::start(&lab)?),
            System::Syncthing => Box::new(syncthing::Syncthing::start(&lab)?),
            System::Unison => Box::new(unison::Unison::start(&lab)?),
        };
        Ok(Self { lab, system: run.system, sites, driver })
    }

    /// Delivers what has been written, and gives each site its own link.
    pub fn leave_port(&self) -> Result<()> {
        self.leave_port_without(&[])
    }

    /// The same, while the sites in `away` are cut off.
    pub fn leave_port_without(&self, away: &[String]) -> Result<()> {
        let present = Vec::from_iter(self.lab.sites().into_iter().filter(|site| !away.contains(site)));
        self.prepare()?;
        self.deliver_among(&present)?;
        self.shape_links()?;
        stage("reconnecting", || self.driver.reconnect(&self.lab).and_then(|()| self.deliver_among(&present)))
    }

    /// Runs an administrator's command, which must succeed.
    pub fn order(&self, at: &str, args: &[&str]) -> Result<()> {
        let output = self.lab.hawser(at, args)?;
        ensure!(output.status.success(), "{args:?} failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    /// Gives each site its own link.
    pub fn shape_links(&self) -> Result<()> {
        let shape = |(n, site): (u64, &Site)| self.lab.reshape(&site.name, site.link_schedule(n));
        Ok((0..).zip(&self.sites).try_for_each(shape)?)
    }

    /// Where a site shows the tree.
    pub fn root(&self, site: &str) -> PathBuf {
        self.lab.mount(site)
    }

    /// Returns once every site has what was saved at `from`, the only site with changes.
    pub fn deliver(&self, from: &str) -> Result<()> {
        self.driver.deliver(&self.lab, Some(from))
    }

    /// Returns once every site has what was saved at any before [`Self::prepare`].
    pub fn deliver_all(&self) -> Result<()> {
        self.driver.deliver(&self.lab, None)?;
        Ok(self.lab.meet()?)
    }

    /// The same among `sites` alone.
    pub fn deliver_among(&self, sites: &[String]) -> Result<()> {
        self.driver.deliver_among(&self.lab, sites)?;
        Ok(self.lab.meet()?)
    }

    /// From now on, what is saved at `from` is delivered without asking.
    pub fn follow(&self, from: &str) -> Result<()> {
        self.driver.follow(&self.lab, from)
    }

    /// Lets the system do what it would have done while it was cut off.
    pub fn prepare(&self) -> Result<()> {
        self.driver.prepare(&self.lab)
    }

    /// Ends all cuts. A system that would sit out a TCP back-off first is spared that.
    pub fn heal(&self) -> Result<()> {
        self.lab.heal_all()?;
        if self.system == System::Hawser { Ok(()) } else { self.driver.reconnect(&self.lab) }
    }

    /// Readies a site that is cut off for [`Self::bring_back`]. Its name must be the last in the alphabet.
    pub fn hang_up(&self, site: &str) -> Result<()> {
        self.driver.hang_up(&self.lab, site)
    }

    /// Like [`Self::heal`], without the seconds that a system may need to drop its connections.
    pub fn bring_back(&self, site: &str) -> Result<()> {
        self.lab.heal_all()?;
        self.driver.dial(&self.lab, site)
    }

    /// Does `work`. Also gives a digit for each `step`: the tenths of `mbit` that `site` received in it.
    pub fn watch_link<T: Send>(
        &self,
        site: &str,
        mbit: f64,
        step: Duration,
        work: impl FnOnce() -> Result<T> + Send,
    ) -> Result<(T, String)> {
        thread::scope(|scope| {
            let (mut loads, mut received) = (String::new(), self.lab.wire(site).received_bytes);
            let work = scope.spawn(work);
            while !work.is_finished() {
                thread::sleep(step);
                let before = std::mem::replace(&mut received, self.lab.wire(site).received_bytes);
                let tenths = (received - before) as f64 / (mbit * 12_500.0 * step.as_secs_f64());
                loads.extend(char::from_digit((tenths as u32).min(9), 10));
            }
            Ok((work.join().expect("no panic")?, loads))
        })
    }

    /// Does `work`, and counts what all sites send meanwhile.
    pub fn cost(&self, work: impl FnOnce() -> Result<()>) -> Result<Cost> {
        let sent = || self.sites.iter().map(|site| self.lab.wire(&site.name).sent_bytes).sum::<u64>();
        let (before, start) = (sent(), Instant::now());
        work()?;
        Ok(Cost { wire_bytes: sent() - before, seconds: start.elapsed().as_secs_f64() })
    }
}

/// Runs `task` for every site of this host at once.
fn at_each_site(lab: &Lab, task: impl Fn(&str) -> Result<()> + Sync) -> Result<()> {
    each_at_once(lab.sites_here(), |site| task(&site)).map(drop)
}

/// Starts a program that runs until the lab ends, and logs in the site's place.
fn start_daemon(lab: &Lab, site: &str, mut command: Command) -> Result<()> {
    let log = File::options().create(true).append(true).open(lab.log(site))?;
    let mut daemon = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?;
    thread::spawn(move || daemon.wait());
    Ok(())
}

/// Waits until something listens on a site's own port.
fn await_port(lab: &Lab, site: &str, port: u16) -> Result<()> {
    let listens = || Ok(lab.enter(site, || net::TcpStream::connect(("127.0.0.1", port)).is_ok())?);
    let waited = poll(Duration::from_secs(60), listens)?;
    waited.map(drop).with_context(|| format!("nothing started at {site}: run scripts/install-bench-tools"))
}

/// Runs a program to its end, and returns what it printed.
fn run_to_end(mut command: Command) -> Result<String> {
    let output = command.stdin(Stdio::null()).output()?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
