//! What also happens in the seeds in which keys are revoked.

use rand::Rng;

use super::Generator;
use super::mixes::Draw;
use super::mixes::weighted;
use crate::World;
use crate::history::{PRIMARY, SiteIndex, Step};

pub(super) const THEFTS: [(u32, Draw<Step>); 4] = [
    (3, |_, _, s| Step::Revoke(s)),
    (1, |_, _, s| Step::Expel(s)),
    (3, |_, _, s| Step::Rekey(s)),
    (40, |g, w, s| g.plan_theft(w, s)),
];

impl Generator {
    /// A site is revoked and works on. Another takes that in, works on top of it, and meets the primary, which may just have started.
    fn plan_theft(&mut self, world: &World, site: SiteIndex) -> Step {
        let (relay, primary) = (self.peer(site), world.primary().unwrap_or(PRIMARY));
        if site == primary || relay == primary || self.writer.is_some() || !self.exchange.is_empty() {
            return Step::Meet(site, relay);
        }
        let mut steps = vec![Step::Revoke(site)];
        for (at, programs) in [(site, 4), (relay, 1)] {
            for _ in 0..programs {
                let (user, acts) = (self.user(), weighted(&mut self.rng, &self.work)(self, world, at));
                steps.extend(acts.into_iter().map(|act| Step::Do(at, user, act)));
                steps.extend(self.rng.random_bool(0.8).then_some(Step::Seal(at)));
            }
            steps.push(if self.rng.random_bool(0.8) {
                Step::Meet(site, relay)
            } else {
                Step::Talk(site, relay)
            });
        }
        steps.extend(self.rng.random_bool(0.3).then_some(Step::Restart(primary)));
        steps.push(Step::Meet(relay, primary));
        self.left += steps.len() / 2;
        self.exchange.extend(steps.into_iter().rev());
        Step::Rekey(site)
    }
}
