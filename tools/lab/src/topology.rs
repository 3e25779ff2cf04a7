//! Which sites a lab has, and what their links are like.

use std::collections::HashSet;
use std::fmt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::error::{Doing, Error, Result};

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

/// A site's wide-area link. A pair of sites sees the larger round trip and the larger loss.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct Link {
    /// Millions of IP bits a second in each direction, over all peers together; unlimited if absent
    #[arg(long)]
    pub rate_mbit: Option<f64>,
    /// Round trip when idle, in milliseconds
    #[arg(long, default_value_t = 0)]
    pub round_trip_ms: u64,
    /// Percentage of packets lost, each way
    #[arg(long, default_value_t = 0.0)]
    pub loss_percent: f64,
}

fn one() -> usize {
    1
}

impl Topology {
    /// A fleet of these sites, with default settings.
    pub fn new(sites: impl IntoIterator<Item = Site>) -> Self {
        Self { sites: sites.into_iter().collect(), case_insensitive: false, adjustable_clocks: false }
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
            site.link.check()?;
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

    pub(crate) fn machines(&self) -> usize {
        self.nodes.saturating_add(self.spares)
    }

    pub(crate) fn node_names(&self) -> impl Iterator<Item = String> {
        (1..=self.machines()).map(|number| format!("{}-{number}", self.name))
    }
}

impl Link {
    /// No limit, delay or loss. It can still be cut, and its bytes are counted.
    pub const UNSHAPED: Self = Self { rate_mbit: None, round_trip_ms: 0, loss_percent: 0.0 };

    /// A link of limited rate.
    pub const fn new(rate_mbit: f64, round_trip_ms: u64, loss_percent: f64) -> Self {
        Self { rate_mbit: Some(rate_mbit), round_trip_ms, loss_percent }
    }

    pub(crate) fn check(&self) -> Result<()> {
        let sane = self.rate_mbit.is_none_or(|rate| (0.001..=100_000.0).contains(&rate))
            && self.round_trip_ms <= 60_000
            && (0.0..=100.0).contains(&self.loss_percent);
        if sane {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "impossible link ({self}): give 0.001 to 100000 Mbit/s, at most 60000 ms and 0 to 100% loss"
        )))
    }
}

impl fmt::Display for Link {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.rate_mbit {
            Some(rate) => write!(f, "{rate} Mbit/s")?,
            None => write!(f, "any rate")?,
        }
        write!(f, ", {} ms, {}% loss", self.round_trip_ms, self.loss_percent)
    }
}
