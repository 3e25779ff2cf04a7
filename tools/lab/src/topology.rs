//! Which sites a lab has, and what their links are like.

use std::collections::HashSet;
use std::path::Path;

use serde::Deserialize;

use crate::error::{Doing, Error, Result};
use crate::link::Link;
use crate::schedule::{Profile, Schedule};

/// A site and a node each take one byte of an address.
const MAX_PER_BYTE: usize = 250;

/// A fleet to start. The first site is the primary.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    /// The sites, each a `[[site]]` table in a file.
    #[serde(rename = "site")]
    pub sites: Vec<Site>,
    // Gains a fleet like one that serves Windows; there is no figure for that. Off as in `hawser init`. Turn
    // it on to test Samba or the folding of names. See journal/samba.md.
    /// Make the fleet with `--case-insensitive`.
    #[serde(default)]
    pub case_insensitive: bool,
    // Gains wrong clocks as a fault; there is no figure for that. Off because it needs a compiler, and puts a
    // library between each node and its clock. Turn it on to test what depends on the date.
    // journal/rejoining.md has such a bug; no entry is about this switch.
    /// Allow [`Lab::set_clock`](crate::Lab::set_clock). Needs a C compiler.
    #[serde(default)]
    pub adjustable_clocks: bool,
    // Gains a name server that can fail; there is no figure for that. Off because it needs root, and scripts go by
    // the numeric addresses. Turn it on to test a fleet as the manual sets one up. See journal/lab-links.md.
    /// Nodes know each other as `NODE.lab.test`, through a name server on the first machine.
    #[serde(default)]
    pub names: bool,
}

/// One office or vessel.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    /// Letters, digits, `-` and `_`.
    pub name: String,
    /// How many nodes start with the lab.
    #[serde(default = "one")]
    pub nodes: usize,
    /// Further machines, which join when they are first started.
    #[serde(default)]
    pub spares: usize,
    /// Its one link to all other sites.
    #[serde(default)]
    pub link: Link,
    /// A ready-made link, in place of `link`.
    pub profile: Option<Profile>,
    /// A link that changes, in place of `link`.
    pub schedule: Option<Schedule>,
    /// Give each node its own ext4 file system of this size.
    pub disk_mib: Option<u64>,
    // Gains a real S3 server to test against; there is no figure for that. Off because Ceph must be started,
    // which took 5 s. Turn it on to test `serve --bucket`. See journal/content-in-s3.md.
    /// Keep content in a bucket of an S3 server that the lab starts. Needs Ceph.
    #[serde(default)]
    pub bucket: bool,
    /// Further arguments for `hawser serve` at this site alone.
    #[serde(default)]
    pub serve_args: Vec<String>,
}

fn one() -> usize {
    1
}

impl Topology {
    /// A fleet of these sites, with default settings.
    pub fn new(sites: impl IntoIterator<Item = Site>) -> Self {
        Self {
            sites: sites.into_iter().collect(),
            case_insensitive: false,
            adjustable_clocks: false,
            names: false,
        }
    }

    /// Reads a TOML file, as described in `docs/lab.md`.
    pub fn load(path: impl AsRef<Path>) -> Result<Self> {
        let name = path.as_ref().display();
        let text = std::fs::read_to_string(&path).doing(format_args!("read {name}"))?;
        let topology: Self =
            toml::from_str(&text).map_err(|error| Error::Invalid(format!("{name}: {error}")))?;
        topology.check()?;
        Ok(topology)
    }

    pub(crate) fn check(&self) -> Result<()> {
        let refuse = |reason: String| Err(Error::Invalid(reason));
        if self.sites.first().is_none_or(|primary| primary.nodes == 0) {
            return refuse("the first site is the primary, and needs at least one node".into());
        }
        if self.sites.len() > MAX_PER_BYTE {
            return refuse(format!("a lab holds at most {MAX_PER_BYTE} sites"));
        }
        let mut names = HashSet::new();
        for site in &self.sites {
            let plain = |c: char| c.is_ascii_alphanumeric() || c == '-' || c == '_';
            if site.name.is_empty() || !site.name.chars().all(plain) {
                return refuse(format!("site name {:?}: use letters, digits, - and _", site.name));
            }
            if !(1..=MAX_PER_BYTE).contains(&site.machines()) {
                return refuse(format!("site {} needs 1 to {MAX_PER_BYTE} nodes and spares", site.name));
            }
            let given = [site.link != Link::UNSHAPED, site.profile.is_some(), site.schedule.is_some()];
            if given.iter().filter(|is_given| **is_given).count() > 1 {
                return refuse(format!("site {}: give only one of link, profile and schedule", site.name));
            }
            site.link_schedule(0).check()?;
            for name in site.node_names().chain([site.name.clone()]) {
                if !names.insert(name.clone()) {
                    return refuse(format!("the name {name} is used twice"));
                }
            }
        }
        Ok(())
    }
}

impl Site {
    /// A site of one node, on an unshaped link.
    pub fn new(name: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            nodes: 1,
            spares: 0,
            link: Link::UNSHAPED,
            profile: None,
            schedule: None,
            disk_mib: None,
            bucket: false,
            serve_args: vec![],
        }
    }

    /// Sets the number of nodes.
    pub fn nodes(self, nodes: usize) -> Self {
        Self { nodes, ..self }
    }

    /// Sets the number of spare machines.
    pub fn spares(self, spares: usize) -> Self {
        Self { spares, ..self }
    }

    /// Sets the link.
    pub fn link(self, link: Link) -> Self {
        Self { link, ..self }
    }

    /// Gives each node a small file system of its own.
    pub fn disk_mib(self, mib: u64) -> Self {
        Self { disk_mib: Some(mib), ..self }
    }

    /// Has its nodes keep their content in a bucket.
    pub fn bucket(self) -> Self {
        Self { bucket: true, ..self }
    }

    /// Its link, in whichever of the three ways that was given.
    pub fn link_schedule(&self, seed: u64) -> Schedule {
        let profile = self.profile.map(|profile| profile.schedule(seed));
        profile.or_else(|| self.schedule.clone()).unwrap_or_else(|| self.link.into())
    }

    pub(crate) fn machines(&self) -> usize {
        self.nodes.saturating_add(self.spares)
    }

    pub(crate) fn node_names(&self) -> impl Iterator<Item = String> {
        (1..=self.machines()).map(|number| format!("{}-{number}", self.name))
    }
}
