//! The simulated fleet, and what each step of a history does to it.

mod absence;
mod bytes;
mod links;
mod office;
mod oracle;
mod reclaiming;
mod settle;
mod site;
mod theft;
mod users;
mod watch;

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use hawser_model::{Body, Content, FleetChange, FleetId, Genesis, Lamport, Origin, Seen, Time};
use hawser_replica::{Chain, Command};
use hawser_tree::storage::MemoryRows;
use hawser_tree::{LEAST_REFILL_MS, Stopwatch, View};

use crate::check::gone::Gone;
use crate::check::late::Successors;
use crate::check::logs::Archive;
use crate::check::private::Privacy;
use crate::check::replica::{Digests, indexes_agree};
use crate::check::saves::{Ledger, Mark};
use crate::check::superseded::Overwrites;
use crate::check::{Checked, Promise, ensure};
use crate::history::{PRIMARY, Setup, SiteIndex, Step};
use crate::shown::Tree;
use crate::tally::Tally;
use links::Lane;
pub use site::signing_key;
use site::{Backup, Disk, Site};

/// 2027-01-04, when every history starts.
const EPOCH_SECONDS: i64 = 1_799_020_800;

/// A fleet, with the checkers that watch it.
pub struct World {
    sites: Vec<Site>,
    /// By sender and receiver. A link is two lanes.
    lanes: BTreeMap<(SiteIndex, SiteIndex), Lane>,
    /// Monotonic time, which only anti-entropy sees.
    elapsed: Duration,
    /// Makes every reading of a wall clock differ.
    commands: u32,
    /// How many rows any command may read.
    pub(crate) reads_per_command: u64,
    archive: Archive,
    ledger: Ledger,
    overwrites: Overwrites,
    gone: Gone,
    successors: Successors,
    privacy: Privacy,
    digests: Digests,
    /// By the timestamp of a nomination, the versions that were committed then.
    bequests: BTreeMap<Lamport, Vec<Seen>>,
    /// The only site that has changed the tree since the fleet last settled.
    writer: Option<SiteIndex>,
    /// Somebody has acted without having seen all that was done before.
    concurrent: bool,
    /// There has been a [`Step::KeepNothing`].
    forgetful: bool,
    /// The commit chain of the state that a site is being told to adopt.
    adoption: Option<Chain>,
    tally: Tally,
}

impl World {
    /// A fleet with an empty tree, whose sites all know each other and have no links up.
    pub fn new(setup: Setup) -> Checked<Self> {
        let mut world = Self {
            sites: (0..setup.sites).map(Site::new).collect(),
            lanes: BTreeMap::new(),
            elapsed: Duration::ZERO,
            commands: 0,
            reads_per_command: u64::MAX,
            archive: Archive::default(),
            ledger: Ledger::default(),
            overwrites: Overwrites::default(),
            gone: Gone::default(),
            successors: Successors::default(),
            privacy: Privacy::default(),
            digests: Digests::default(),
            bequests: BTreeMap::new(),
            writer: None,
            concurrent: false,
            forgetful: false,
            adoption: None,
            tally: Tally::of_one_seed(),
        };
        let primary = world.sites[PRIMARY].member(PRIMARY);
        let genesis = Genesis {
            fleet: FleetId([7; 16]),
            names: setup.names,
            primary,
            root_owner: (0, 0),
            tag_format: None,
            level: setup.level,
        };
        for index in 0..setup.sites {
            let (site, nonce) = (world.sites[index].member(index), world.new_origin(index));
            world.order(
                index,
                Command::Start { genesis: genesis.clone(), site: site.clone(), nonce, tenure: None },
            )?;
            world.reopen(index);
            if index != PRIMARY {
                world.order(PRIMARY, Command::Fleet(FleetChange::Admit(site)))?;
            }
        }
        (1..setup.sites).try_for_each(|site| world.step(&Step::Meet(PRIMARY, site)))?;
        (0..setup.sites).try_for_each(|site| world.step(&Step::Backup(site)))?;
        Ok(world)
    }

    /// What a site shows.
    pub fn shown(&self, site: SiteIndex) -> &Tree {
        &self.sites[site].shown
    }

    /// A site's rows.
    pub fn rows(&self, site: SiteIndex) -> &MemoryRows {
        &self.sites[site].disk.rows
    }

    /// A view of a site's rows.
    pub fn view(&self, site: SiteIndex) -> View<'_> {
        View::new(self.rows(site))
    }

    /// The entries that any site holds.
    pub fn entries(&self) -> impl Iterator<Item = &hawser_model::Entry> {
        self.archive.entries()
    }

    /// What has happened so far.
    pub fn into_tally(mut self) -> Tally {
        self.tally_rules();
        self.tally.count_if(!self.concurrent, "seeds without concurrency");
        self.tally
    }

    /// Lives through one step.
    pub fn step(&mut self, step: &Step) -> Checked {
        self.tally.count("steps");
        self.pass(Duration::from_millis(100))?;
        match *step {
            _ if step.sites().iter().any(|site| self.sites[*site].destroyed) => {}
            Step::Do(site, user, ref act) => self.act(site, user, act)?,
            Step::Permissions(ref discreet) => self.privacy.enforce(discreet),
            Step::Wait(site, elapsed_ms) => {
                self.pass(Duration::from_millis(elapsed_ms))?;
                self.order(site, Command::Tick { elapsed_ms })?;
            }
            Step::Lock(site, ref path) => self.lock(site, path)?,
            Step::Unlock(site) => self.unlock(site, 1)?,
            Step::Seal(site) => self.order(site, Command::Seal)?,
            Step::Skew(site, seconds) => {
                self.tally.count("fault: wrong clock");
                let site = &mut self.sites[site];
                site.leaps_ms += (seconds - site.skew_seconds).max(0) as u64 * 1000;
                site.skew_seconds = seconds;
            }
            Step::Jump(site, seconds) => self.sites[site].skew_seconds = seconds,
            Step::Throttle(site, effort) => self.sites[site].effort = effort,

            Step::Connect(a, b) => self.connect(a, b),
            Step::Hub(site, hub) => {
                let hub = self.sites[hub].id;
                self.sites[site].exchange.handle_hub(Some(hub));
            }
            Step::Feeder(site, feeder) => {
                let feeder = self.sites[feeder].id;
                self.sites[site].exchange.handle_feeder(Some(feeder));
            }
            Step::Cut(a, b) => self.cut(a, b),
            Step::Mute(from, to) => {
                let lane = self.lanes.get_mut(&(from, to)).map(|lane| lane.muted = true);
                self.tally.count_if(lane.is_some(), "fault: one-way cut");
            }
            Step::Deliver(from, to, limit) => drop(self.deliver(from, to, limit)?),
            Step::Repeat(from, to) => self.repeat(from, to)?,
            Step::Reingest(site, age) => {
                if let Some(batches) = self.sites[site].batches.iter().rev().nth(age) {
                    self.tally.count("fault: batch ingested twice");
                    let effort = self.sites[site].effort;
                    let again = Command::Ingest { batches: batches.clone(), effort };
                    // Its commits may have been taken back since.
                    if self.archive.has_forked {
                        self.execute(site, again).map(drop)?
                    } else {
                        self.order(site, again)?
                    }
                }
            }
            Step::Talk(a, b) => {
                self.connect(a, b);
                self.talk(&[(a, b), (b, a)])?;
                indexes_agree(&self.view(a), self.shown(a), &self.archive)?;
            }
            Step::Meet(a, b) => {
                self.meet(a, b)?;
                indexes_agree(&self.view(a), self.shown(a), &self.archive)?;
            }

            Step::Fetch(site, from, mask) => self.fetch(site, from, mask),
            Step::Land(site) => drop(self.land(site)?),
            Step::Reclaim(site) => self.reclaim(site)?,
            Step::KeepNothing => self.keep_nothing()?,
            Step::Tidy(site, limit) => self.tidy(site, limit)?,
            Step::DiskFull(site) => self.discard(site)?,

            Step::NodeDies(site, user) => {
                self.tally.count("fault: node died");
                let node = users::node_of(user);
                self.sites[site].processes.retain(|user, _| users::node_of(*user) != node);
                self.order(site, Command::NodeGone(node))?;
            }
            Step::Stall(site, user) => {
                let ms = self.elapsed.as_millis() as u64;
                self.sites[site].stalled.entry(users::node_of(user)).or_insert(ms);
            }
            Step::Resume(site) => self.resume(site)?,
            Step::NewLeader(site) => self.new_leader(site, false)?,
            Step::Restart(site) => self.restart(site)?,
            Step::Backup(site) => {
                let site = &mut self.sites[site];
                site.backup = Some(Backup {
                    disk: site.disk.clone(),
                    bytes: site.bytes.clone(),
                    later: HashSet::new(),
                    mark: self.ledger.mark(),
                });
            }
            Step::Restore(site) => self.restore(site, true)?,
            Step::Lose(site) => self.restore(site, false)?,
            Step::Doubt(site) => self.doubt(site)?,
            Step::Unearth(site) => self.unearth(site)?,

            Step::HandOver(heir) => self.hand_over(heir)?,
            Step::TakeOver(site) => self.take_over(site)?,
            Step::Destroy(site) => self.destroy(site),
            Step::Retire(site) => {
                self.destroy(site);
                self.retire_destroyed()?;
            }
            Step::Revoke(site) => self.revoke(site)?,
            Step::Rekey(site) => self.rekey(site)?,
            Step::Expel(site) => self.expel(site)?,
            Step::Settle => {
                self.settle()?;
                self.privacy.settle();
            }
        }
        Ok(())
    }

    fn resume(&mut self, site: SiteIndex) -> Checked {
        for (node, ms) in std::mem::take(&mut self.sites[site].stalled) {
            let caller = Some(Stopwatch { node, ms: ms + LEAST_REFILL_MS });
            self.execute_for(caller, site, Command::Tick { elapsed_ms: 0 }).map(drop)?;
        }
        Ok(())
    }

    fn new_leader(&mut self, site: SiteIndex, cold: bool) -> Checked {
        self.cut_all(site);
        self.reopen(site);
        self.sites[site].fetched.clear();
        let nonce = self.new_origin(site);
        self.order(site, Command::Restart { nonce, cold })
    }

    fn restart(&mut self, site: SiteIndex) -> Checked {
        self.tally.count(if site == PRIMARY { "fault: primary restarted" } else { "fault: site restarted" });
        self.sites[site].processes.clear();
        self.sites[site].batches.clear();
        self.new_leader(site, true)?;
        (0..2).try_for_each(|user| self.order(site, Command::NodeGone(users::node_of(user))))?;
        self.unlock(site, usize::MAX)
    }

    fn restore(&mut self, index: SiteIndex, keeps_bytes: bool) -> Checked {
        let site = &mut self.sites[index];
        let Some(Backup { disk, bytes, later, mark }) = site.backup.take() else {
            return Ok(());
        };
        if site.was_primary {
            self.tally.count("fault: primary restored from an old disk");

            self.archive.may_fork = true;
        }
        self.tally.count("fault: site restored from an old disk");
        let has_authority = |disk: &Disk| View::new(&disk.rows).has_authority(site.id);
        site.has_lost_authority |= has_authority(&site.disk) && !has_authority(&disk);
        site.orphans.extend(site.bytes.difference(&bytes));
        let mut newer = std::mem::replace(&mut site.bytes, bytes);
        site.bytes.extend(newer.iter().filter(|_| keeps_bytes));
        newer.extend(later);
        site.shown = Tree::read(&View::new(&disk.rows))?;
        let drafted =
            HashSet::<_>::from_iter(View::new(&disk.rows).drafts().into_iter().flat_map(|it| it.objects));
        for node in
            site.shown.nodes().filter(|node| node.members.iter().any(|it| drafted.contains(&it.object)))
        {
            self.ledger.doubt(node.item.body.clone());
        }
        (site.disk, site.restored, self.concurrent) = (disk, true, true);

        self.note_forks(index)?;
        self.forget(index, &mark, newer);
        self.restart(index)
    }

    /// A site may have come to an order that the fleet had given up, and that the archive therefore knows already.
    fn note_forks(&mut self, index: SiteIndex) -> Checked {
        let held = |site: SiteIndex| &self.sites[site].disk.held;
        let rival = self.living().into_iter().find(|other| held(*other).contradicts(held(index)));
        let is_explained = self.archive.may_fork || self.sites.iter().any(|site| site.restored);
        ensure!(
            rival.is_none() || is_explained,
            Promise::OneOrder,
            "site {index} contradicts site {rival:?}"
        );
        self.archive.has_forked |= rival.is_some();
        Ok(())
    }

    /// Tells the checkers that a site has lost all that it did after `mark`, and perhaps some of `newer`.
    fn forget(&mut self, index: SiteIndex, mark: &Mark, newer: HashSet<Content>) {
        self.bequests.clear();
        self.privacy.restore();
        let sites: Vec<_> = self.sites.iter().filter(|site| !site.destroyed).collect();
        if self.archive.keep(|id| sites.iter().any(|site| site.disk.held.contains(id))) {
            self.gone.allow_all();
        }
        self.ledger.restore(index, mark, |body| self.archive.versions_with(body) > 0);
        self.lose(newer);
    }

    /// Tells the checkers which of `contents` no site has any more.
    fn lose(&mut self, contents: impl IntoIterator<Item = Content>) {
        let lost = contents
            .into_iter()
            .filter(|content| self.sites.iter().all(|site| !site.bytes.contains(content)));
        lost.for_each(|content| self.ledger.lose(Body::File(content)));
    }

    /// Nonces follow no order, as random ones would not.
    fn new_origin(&mut self, site: SiteIndex) -> u32 {
        let nonce = (self.archive.origins.len() as u32 + 1).wrapping_mul(0x9e37_79b9);
        self.archive.origins.push(Origin { site: self.sites[site].id, nonce });
        nonce
    }

    fn wall_clock(&self, site: SiteIndex) -> Time {
        let seconds = EPOCH_SECONDS + self.sites[site].skew_seconds + self.elapsed.as_secs() as i64;
        Time::from_parts(seconds, self.commands)
    }

    /// Executes a command that has no reason to fail.
    fn order(&mut self, site: SiteIndex, command: Command) -> Checked {
        let reply = self.execute(site, command)?;
        reply.map(drop).map_err(|refusal| Promise::Protocol.broken(format!("site {site} refused: {refusal}")))
    }
}
