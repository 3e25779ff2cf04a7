//! How a link changes with time. A schedule is a list of steps that repeats, and a steady link is one step.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::link::Link;

/// Each packet looks its step up.
const MAX_STEPS: usize = 100_000;

/// One state of a link. A drop-out is a step with 100% loss.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Step {
    /// How long it lasts.
    pub seconds: f64,
    /// The link meanwhile.
    pub link: Link,
}

/// Steps that follow each other, and then begin again.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "Vec<Step>")]
pub struct Schedule {
    /// When each ends. There is at least one.
    steps: Vec<(Duration, Link)>,
}

impl Schedule {
    /// The link so long after the schedule began.
    pub fn at(&self, elapsed: Duration) -> Link {
        let within = elapsed.as_nanos() % self.steps[self.steps.len() - 1].0.as_nanos();
        self.steps[self.steps.partition_point(|(end, _)| end.as_nanos() <= within)].1
    }

    pub(crate) fn check(&self) -> Result<()> {
        self.steps.iter().try_for_each(|(_, link)| link.check())
    }
}

impl From<Link> for Schedule {
    fn from(link: Link) -> Self {
        Self { steps: vec![(Duration::MAX, link)] }
    }
}

impl TryFrom<Vec<Step>> for Schedule {
    type Error = Error;

    fn try_from(steps: Vec<Step>) -> Result<Self> {
        if !(1..=MAX_STEPS).contains(&steps.len())
            || !steps.iter().all(|step| (0.001..=1e7).contains(&step.seconds))
        {
            return Err(Error::Invalid(format!(
                "a schedule has 1 to {MAX_STEPS} steps, of 0.001 to 10000000 seconds each"
            )));
        }
        let timed = steps.iter().scan(Duration::ZERO, |end, step| {
            *end += Duration::from_secs_f64(step.seconds);
            Some((*end, step.link))
        });
        Ok(Self { steps: timed.collect() })
    }
}

/// The three links that a vessel has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Profile {
    /// 2 Mbit/s, 600 ms, 1% loss
    Geostationary,
    /// 40 to 220 Mbit/s down and 8 to 25 up, 30 to 80 ms, 0.5% loss; new rates and a short drop-out every 15 s
    LowOrbit,
    /// 1,000 Mbit/s, 10 ms
    Port,
}

impl Profile {
    /// The same seed gives the same rates.
    pub fn schedule(self, seed: u64) -> Schedule {
        match self {
            Self::Geostationary => Link::new(2.0, 600, 1.0).into(),
            Self::Port => Link::new(1000.0, 10, 0.0).into(),
            Self::LowOrbit => {
                let mut dice = ChaCha8Rng::seed_from_u64(seed);
                let an_hour = Vec::from_iter((0..240).flat_map(|_| one_satellite(&mut dice)));
                an_hour.try_into().expect("the steps are within the limits")
            }
        }
    }
}

/// Its time overhead, and the hand-over to the next.
fn one_satellite(dice: &mut impl Rng) -> [Step; 2] {
    let link = Link {
        up_mbit: Some(dice.random_range(8..=25).into()),
        jitter_ms: 10,
        ..Link::new(dice.random_range(40..=220).into(), dice.random_range(30..=70), 0.5)
    };
    let gap = dice.random_range(0.05..0.25);
    [Step { seconds: 15.0 - gap, link }, Step { seconds: gap, link: Link { loss_percent: 100.0, ..link } }]
}
