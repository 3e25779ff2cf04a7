//! Which machines cannot hear which.

use std::ops::Range;
use std::time::Duration;

/// One machine, or all the machines of one site, by position in the lab.
pub type Group = Range<usize>;

#[derive(Clone, Debug, PartialEq)]
pub enum Cut {
    /// Nothing enters or leaves the group.
    Around(Group),
    /// As `Around` for one half period, then whole for the next, and so on.
    Flapping { group: Group, since: Duration, half_period: Duration },
    /// What `from` sends to `to` is lost.
    OneWay { from: Group, to: Group },
}

/// The cuts in force. They overlap freely, and a packet passes only if none stops it.
#[derive(Default)]
pub struct Cuts(Vec<Cut>);

impl Cuts {
    pub fn add(&mut self, cut: Cut) {
        if !self.0.contains(&cut) {
            self.0.push(cut);
        }
    }

    /// Ends every cut that names `healed` or a machine in it.
    pub fn heal(&mut self, healed: &Group) {
        self.0.retain(|cut| match cut {
            Cut::Around(group) | Cut::Flapping { group, .. } => !within(group, healed),
            Cut::OneWay { from, to } => !within(from, healed) && !within(to, healed),
        });
    }

    /// Ends the cuts that were made between these two, in either direction.
    pub fn heal_between(&mut self, a: &Group, b: &Group) {
        self.0.retain(|cut| match cut {
            Cut::OneWay { from, to } => {
                !(within(from, a) && within(to, b) || within(from, b) && within(to, a))
            }
            _ => true,
        });
    }

    pub fn blocks(&self, now: Duration, sender: usize, receiver: usize) -> bool {
        let crosses = |group: &Group| group.contains(&sender) != group.contains(&receiver);
        self.0.iter().any(|cut| match cut {
            Cut::Around(group) => crosses(group),
            Cut::Flapping { group, since, half_period } => {
                let half_periods = now.saturating_sub(*since).as_nanos() / half_period.as_nanos().max(1);
                crosses(group) && half_periods.is_multiple_of(2)
            }
            Cut::OneWay { from, to } => from.contains(&sender) && to.contains(&receiver),
        })
    }
}

fn within(inner: &Group, outer: &Group) -> bool {
    outer.start <= inner.start && inner.end <= outer.end
}
