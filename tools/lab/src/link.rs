//! What a site's link is like at one moment.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};

/// A site's wide-area link. A pair of sites sees the larger round trip, jitter and loss, and the smaller MTU.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct Link {
    /// Millions of IP bits a second in each direction, over all peers together; unlimited if absent
    #[arg(long)]
    pub rate_mbit: Option<f64>,
    /// The rate at which the site sends, if that differs
    #[arg(long)]
    pub up_mbit: Option<f64>,
    /// Round trip when idle, in milliseconds
    #[arg(long, default_value_t = 0)]
    pub round_trip_ms: u64,
    /// Up to so many milliseconds are added to a round trip, at random
    #[arg(long, default_value_t = 0)]
    pub jitter_ms: u64,
    /// Percentage of packets lost, each way
    #[arg(long, default_value_t = 0.0)]
    pub loss_percent: f64,
    /// Larger IP packets are lost, and nobody is told [default: 1500]
    #[arg(long)]
    pub mtu: Option<u16>,
}

impl Link {
    /// No limit, delay or loss. It can still be cut, and its bytes are counted.
    pub const UNSHAPED: Self =
        Self { rate_mbit: None, up_mbit: None, round_trip_ms: 0, jitter_ms: 0, loss_percent: 0.0, mtu: None };

    /// A link of limited rate.
    pub const fn new(rate_mbit: f64, round_trip_ms: u64, loss_percent: f64) -> Self {
        Self { rate_mbit: Some(rate_mbit), round_trip_ms, loss_percent, ..Self::UNSHAPED }
    }

    pub(crate) fn carries(&self, packet_bytes: usize) -> bool {
        self.mtu.is_none_or(|mtu| packet_bytes <= mtu.into())
    }

    pub(crate) fn check(&self) -> Result<()> {
        let sane = self.rate_mbit.iter().chain(&self.up_mbit).all(|rate| (0.001..=100_000.0).contains(rate))
            && self.round_trip_ms.max(self.jitter_ms) <= 60_000
            && (0.0..=100.0).contains(&self.loss_percent)
            && self.mtu.is_none_or(|mtu| (68..=1500).contains(&mtu));
        if sane {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "impossible link ({self}): give 0.001 to 100000 Mbit/s, at most 60000 ms, 0 to 100% loss and an MTU of 68 to 1500"
        )))
    }
}

impl fmt::Display for Link {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.rate_mbit {
            Some(rate) => write!(f, "{rate} Mbit/s")?,
            None => write!(f, "any rate")?,
        }
        if let Some(up) = self.up_mbit {
            write!(f, " down, {up} Mbit/s up")?;
        }
        match self.jitter_ms {
            0 => write!(f, ", {} ms", self.round_trip_ms)?,
            jitter => {
                write!(f, ", {} to {} ms", self.round_trip_ms, self.round_trip_ms.saturating_add(jitter))?
            }
        }
        write!(f, ", {}% loss", self.loss_percent)?;
        self.mtu.map_or(Ok(()), |mtu| write!(f, ", MTU {mtu}"))
    }
}
