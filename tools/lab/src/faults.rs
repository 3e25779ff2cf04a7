//! What the lab can do to links, disks and clocks.

use std::time::Duration;

use crate::clock::Clock;
use crate::error::{Error, Result};
use crate::lab::{Lab, known};
use crate::net::{Cut, Cuts, Network, Wire, seed_of_site};
use crate::{Link, Profile, Schedule};

/// Links. A cut loses packets silently, those in flight too; nobody is told.
impl Lab {
    /// Cuts a site off from all other sites, or one node from all other nodes.
    pub fn cut(&self, who: &str) -> Result<()> {
        let group = self.group(who)?;
        self.change_cuts(|cuts, _| cuts.add(Cut::Around(group)))
    }

    /// Cuts each node of `who` off from every other node, its neighbours included.
    pub fn isolate(&self, who: &str) -> Result<()> {
        let group = self.group(who)?;
        self.change_cuts(|cuts, _| group.for_each(|machine| cuts.add(Cut::Around(machine..machine + 1))))
    }

    /// Cuts a site's link now, restores it after `half_period`, and so on until it is healed.
    pub fn flap(&self, site: &str, half_period: Duration) -> Result<()> {
        self.site(site)?;
        let group = self.group(site)?;
        self.change_cuts(|cuts, since| cuts.add(Cut::Flapping { group, since, half_period }))
    }

    /// Loses what `from` sends to `to`. Each is a site or a node.
    pub fn cut_one_way(&self, from: &str, to: &str) -> Result<()> {
        let (from, to) = (self.group(from)?, self.group(to)?);
        self.change_cuts(|cuts, _| cuts.add(Cut::OneWay { from, to }))
    }

    /// Cuts two sites or nodes off from each other, and from nobody else.
    pub fn cut_between(&self, a: &str, b: &str) -> Result<()> {
        self.cut_one_way(a, b)?;
        self.cut_one_way(b, a)
    }

    /// Ends every cut that names `who` or one of its nodes.
    pub fn heal(&self, who: &str) -> Result<()> {
        let group = self.group(who)?;
        self.change_cuts(|cuts, _| cuts.heal(&group))
    }

    /// Undoes [`Self::cut_between`] and [`Self::cut_one_way`] for these two.
    pub fn heal_between(&self, a: &str, b: &str) -> Result<()> {
        let (a, b) = (self.group(a)?, self.group(b)?);
        self.change_cuts(|cuts, _| cuts.heal_between(&a, &b))
    }

    /// Ends every cut.
    pub fn heal_all(&self) -> Result<()> {
        self.change_cuts(|cuts, _| *cuts = Cuts::default())
    }

    /// Replaces all cuts, in one step, by these one-way cuts: for faults that overlap and end apart.
    pub fn set_cuts(&self, from_to: &[(String, String)]) -> Result<()> {
        let mut wanted = Cuts::default();
        for (from, to) in from_to {
            wanted.add(Cut::OneWay { from: self.group(from)?, to: self.group(to)? });
        }
        self.change_cuts(|cuts, _| *cuts = wanted)
    }

    /// Changes a site's link.
    pub fn reshape(&self, site: &str, link: impl Into<Schedule>) -> Result<()> {
        let (schedule, shaper) = (link.into(), &self.network()?.shaper);
        schedule.check()?;
        shaper.wan().reshape(shaper.now(), self.site(site)?, schedule);
        Ok(())
    }

    /// Gives a site one of the ready-made links.
    pub fn set_profile(&self, site: &str, profile: Profile) -> Result<()> {
        self.reshape(site, profile.schedule(seed_of_site(self.options.seed, self.site(site)?)))
    }

    /// Silences the name server, or lets it answer again. Needs `names`.
    pub fn set_name_server(&self, is_up: bool) -> Result<()> {
        let server = self.name_server.as_ref();
        server.ok_or_else(|| Error::Invalid("set names = true in the topology first".into()))?.set_up(is_up);
        Ok(())
    }

    /// A site's link as it is now.
    pub fn link(&self, site: &str) -> Link {
        let site = known(self.site(site));
        self.network
            .as_ref()
            .map_or(Link::UNSHAPED, |network| network.shaper.wan().link(network.shaper.now(), site))
    }

    /// What a site has sent to and received from all other sites. All zero on loopback.
    pub fn wire(&self, site: &str) -> Wire {
        let site = known(self.site(site));
        self.network.as_ref().map(|network| network.shaper.wan().wire(site)).unwrap_or_default()
    }

    /// What one site has sent to another, and how much of that was received.
    pub fn wire_between(&self, from: &str, to: &str) -> Wire {
        let (from, to) = (known(self.site(from)), known(self.site(to)));
        self.network.as_ref().map(|network| network.shaper.wan().wire_between(from, to)).unwrap_or_default()
    }

    /// The most that any packet has been delivered after its time: how far to trust measured delays.
    pub fn shaper_lateness(&self) -> Duration {
        self.network.as_ref().map(|network| network.shaper.worst_lateness()).unwrap_or_default()
    }

    fn change_cuts(&self, change: impl FnOnce(&mut Cuts, Duration)) -> Result<()> {
        self.network()?.change_cuts(&self.launcher, change)
    }

    pub(crate) fn network(&self) -> Result<&Network> {
        self.network.as_ref().ok_or(Error::Unshaped)
    }
}

/// Disks and clocks.
impl Lab {
    /// Kills the nodes and empties their disks. When next started, each joins anew.
    pub fn wipe(&self, who: &str) -> Result<()> {
        self.kill(who)?;
        self.members(who)?.iter().try_for_each(|node| {
            node.note("wiping the disk");
            node.disk.wipe()
        })
    }

    /// Copies the nodes' disks as of one instant, pausing those that run for as long as it takes.
    pub fn snapshot_disk(&self, who: &str, label: &str) -> Result<()> {
        let nodes = self.members(who)?;
        let awake: Vec<_> = nodes.iter().filter(|node| node.is_awake()).collect();
        let copied = self
            .pause(who)
            .and_then(|()| nodes.iter().try_for_each(|node| node.disk.snapshot(label, &self.launcher)));
        awake.iter().try_for_each(|node| self.resume(&node.name))?;
        copied
    }

    /// Kills the nodes and puts their disks back as they were at [`Self::snapshot_disk`].
    pub fn roll_back(&self, who: &str, label: &str) -> Result<()> {
        self.kill(who)?;
        self.members(who)?.iter().try_for_each(|node| {
            node.note(&format!("rolling the disk back to {label}"));
            node.disk.roll_back(label, &self.launcher)
        })
    }

    /// Kills the nodes and loses whatever they had written but not synced. Needs `disk_mib`.
    pub fn power_loss(&self, who: &str) -> Result<()> {
        self.kill(who)?;
        self.members(who)?.iter().try_for_each(|node| {
            node.note("losing power");
            node.disk.lose_power(&self.launcher)
        })
    }

    /// Makes the nodes' wall clocks jump to this far ahead of the true time. Needs `adjustable_clocks`.
    pub fn set_clock(&self, who: &str, offset_seconds: i64) -> Result<()> {
        self.each_clock(who, &format!("setting the clock to {offset_seconds:+} s"), |it| {
            it.set(offset_seconds)
        })
    }

    /// Holds up the nodes' calls of `fsync` and `fdatasync`, or lets them go. Needs `adjustable_clocks`.
    ///
    /// Before a [`Self::power_loss`], it stretches the moment in which an early acknowledgement is a lie.
    pub fn stall_syncs(&self, who: &str, stalled: bool) -> Result<()> {
        self.each_clock(who, if stalled { "stalling syncs" } else { "allowing syncs" }, |it| {
            it.stall_syncs(stalled)
        })
    }

    fn each_clock(&self, who: &str, note: &str, change: impl Fn(&Clock) -> Result<()>) -> Result<()> {
        self.nodes[self.group(who)?].iter().try_for_each(|node| {
            let Some(clock) = &node.clock else {
                return Err(Error::Invalid("set adjustable_clocks = true in the topology first".into()));
            };
            node.note(note);
            change(clock)
        })
    }
}
