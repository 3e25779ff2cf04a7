//! A seed's faults. The plan is fixed by the seed; who leads a site at the time is not.

use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::history::FaultKind::{self, *};
use crate::layout::Fleet;

/// Which nodes of a site.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Scope {
    Leader,
    Follower,
    Majority,
    All,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Planned {
    pub kind: FaultKind,
    pub at: Duration,
    pub lasts: Duration,
    pub site: usize,
    pub scope: Scope,
    /// Decides the particulars.
    pub seed: u64,
}

/// Each seed leaves some kinds out and has its own pace. So some runs have one fault at a time,
/// others many at once, and no common fault always hides a rare one.
pub fn plan(seed: u64, fleet: &Fleet, allowed: &[FaultKind], length: Duration) -> Vec<Planned> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let allowed: Vec<_> =
        allowed.iter().copied().filter(|kind| !kind.is_finale() && !kind.is_chore()).collect();
    let mut kinds: Vec<_> = allowed.iter().copied().filter(|_| rng.random_ratio(2, 3)).collect();
    if kinds.len() < 3 {
        kinds = allowed;
    }
    let mean_gap_ms = *[2000, 2000, 3500, 3500, 6000, 12_000].choose(&mut rng).expect("some paces");
    let weight = |kind: &FaultKind| match kind {
        Kill | PowerLoss | Partition => 3,
        Pause | Isolate => 2,
        _ => 1,
    };

    let (mut faults, mut at) = (Vec::new(), Duration::from_secs(3));
    while let (true, Ok(&kind)) = (at < length, kinds.choose_weighted(&mut rng, weight)) {
        // The primary has most to lose, so it gets more than its share.
        let site = if rng.random_ratio(1, 6) { 0 } else { rng.random_range(0..fleet.0.len()) };
        let scopes: &[_] = match kind {
            PowerLoss => {
                &[Scope::Leader, Scope::Follower, Scope::Majority, Scope::All, Scope::All, Scope::All]
            }
            Kill | Stop | Pause | FullDisk | Clock => {
                &[Scope::Leader, Scope::Leader, Scope::Follower, Scope::Majority, Scope::All]
            }
            Hoard => &[Scope::All],
            _ => &[Scope::Leader, Scope::Follower],
        };
        let longest_ms = match kind {
            Flap => 120_000,
            Partition | CutBetween | BadLink | Clock => 45_000,
            Pause | Isolate | CutInside | FullDisk => 16_000,
            _ => 8000,
        };
        let lasts = Duration::from_millis(rng.random_range(0..longest_ms));
        let scope = *scopes.choose(&mut rng).expect("some scopes");
        // A site of one node has no neighbours to be cut from, or to get its data back from.
        let needs_neighbours = matches!(kind, EmptyDisk | OldDisk | Damage | Isolate | CutInside);
        let fault = Planned { kind, at, lasts, site, scope, seed: rng.random() };
        faults.extend((!needs_neighbours || fleet.0[site].nodes >= 3).then_some(fault));
        at += Duration::from_millis(rng.random_range(0..2 * mean_gap_ms));
    }
    faults
}

/// Each chore comes in half of the seeds. They draw on their own numbers, and so move no fault.
pub fn chores(seed: u64, fleet: &Fleet, allowed: &[FaultKind], length: Duration) -> Vec<Planned> {
    let plan = |&kind: &FaultKind| {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(kind as u64);
        let (at, site) = (length.mul_f64(rng.random_range(0.0..0.7)), rng.random_range(0..fleet.0.len()));
        let lasts = Duration::from_millis(rng.random_range(0..20_000));
        let chore = Planned { kind, at, lasts, site, scope: Scope::All, seed: rng.random() };
        rng.random_ratio(1, 2).then_some(chore)
    };
    allowed.iter().filter(|kind| kind.is_chore()).filter_map(plan).collect()
}

/// Consecutive seeds take the finales in turn, and most have one or two others before or after theirs.
/// `at` is when a busy backup is made.
pub fn finales(
    seed: u64,
    fleet: &Fleet,
    allowed: &[FaultKind],
    length: Duration,
    most: usize,
) -> Vec<Planned> {
    let fits = |kind: &FaultKind| match kind {
        PrimaryAway | Retire => fleet.0.len() >= 3,
        LostMinority | LostMajority => fleet.0.len() >= 2 && fleet.0[1].nodes >= 3,
        _ => kind.is_finale() && fleet.0.len() >= 2,
    };
    let mut kinds: Vec<_> = allowed.iter().copied().filter(fits).collect();
    let Some(turn) = seed.checked_rem(kinds.len() as u64) else { return Vec::new() };
    let mut rng = ChaCha8Rng::seed_from_u64(!seed);
    kinds.swap(0, turn as usize);
    kinds[1..].shuffle(&mut rng);
    kinds.truncate(most.min(*[1, 2, 2, 3].choose(&mut rng).expect("some counts")));
    kinds.shuffle(&mut rng);

    let mut members: Vec<_> = (0..fleet.0.len()).collect();
    let plan = |kind| {
        let site = *members.choose(&mut rng).expect("some sites");
        members.retain(|&member| kind != Retire || member != site);
        let at = length.mul_f64(rng.random());
        Planned { kind, at, lasts: Duration::ZERO, site, scope: Scope::All, seed: rng.random() }
    };
    kinds.into_iter().map(plan).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use clap::ValueEnum;

    use super::*;

    #[test]
    fn any_two_kinds_meet_in_some_seed_and_any_site_can_lose_its_disks() {
        let fleet = Fleet(["a=3", "b=3", "c=3", "d=3"].map(|site| site.parse().unwrap()).into());
        let (all, length) = (FaultKind::value_variants(), Duration::from_secs(120));
        let (mut pairs, mut losses) = (BTreeSet::new(), BTreeSet::new());
        for seed in 0..1000 {
            let mut planned = [plan, chores].map(|part| part(seed, &fleet, all, length)).concat();
            planned.extend(finales(seed, &fleet, all, length, 3));
            pairs.extend(planned.iter().flat_map(|a| planned.iter().map(|b| (a.kind, b.kind))));
            losses.extend(planned.iter().filter(|it| it.kind.loses_saves()).map(|it| (it.kind, it.site)));
        }
        assert_eq!((pairs.len(), losses.len()), (all.len() * all.len(), 4 * 4));
    }
}
