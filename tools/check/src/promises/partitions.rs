//! What must go on during a partition, among sites that nothing else is troubling.

use super::evidence::Evidence;
use super::{Promise, Verdict};
use crate::history::{Call, Fault, FaultKind, Micros, Outcome, SECOND, Seen};
use crate::layout::{Area, site_of};

/// Long enough for sites to give up on the primary, find each other, and send something.
const LONG_ENOUGH: Micros = 25 * SECOND;
/// By then a site has taken in whatever reached it before the cut.
const DIGESTED: Micros = 5 * SECOND;

pub fn check(evidence: &Evidence, verdict: &mut Verdict) {
    let sites: Vec<_> = evidence.fleet.0.iter().map(|site| site.name.as_str()).collect();
    for cut in evidence.faults().iter().filter(|fault| fault.kind == FaultKind::Partition) {
        let primary = evidence.primaries(cut.began, cut.began)[0];
        let apart = sites.iter().copied().filter(|site| cut.hits(site) != cut.hits(primary));
        let calm: Vec<_> =
            apart.filter(|site| is_calm(evidence, cut, site, cut.in_force + LONG_ENOUGH)).collect();
        let mut judged = 0;
        for (from, to) in calm.iter().flat_map(|from| calm.iter().map(move |to| (from, to))) {
            if from != to && cut.lifted - cut.in_force >= LONG_ENOUGH * evidence.slowness {
                judged += usize::from(check_sharing(evidence, cut, from, to, verdict));
            }
        }
        let is_for_this = |finale: &Fault| {
            finale.kind == FaultKind::PrimaryAway && (finale.began..=finale.over).contains(&cut.in_force)
        };
        if judged == 0 && evidence.slowness == 1 && evidence.faults().iter().any(is_for_this) {
            verdict.accuse(Promise::Exercised, "the primary was away, but no sharing could be judged", &[]);
        }
        if let [site] = &cut.targets[..]
            && is_calm(evidence, cut, site, cut.in_force + DIGESTED)
        {
            check_alone(evidence, cut, site, verdict);
        }
    }
}

fn is_calm(evidence: &Evidence, cut: &Fault, site: &str, until: Micros) -> bool {
    let mut others = evidence.faults().iter().filter(|other| *other != cut && !other.kind.is_harmless());
    !evidence.is_retired(site, until)
        && others.all(|other| {
            let concerned = other.targets.iter().any(|it| site_of(it) == site);
            !concerned || other.over + DIGESTED < cut.in_force || other.began > until
        })
}

/// The reads that a site made during the cut and that found a whole version, each with its save.
fn reads<'a>(
    evidence: &'a Evidence,
    cut: &'a Fault,
    site: &'a str,
) -> impl Iterator<Item = (&'a Call, &'a Call)> {
    let during =
        move |call: &&Call| call.site() == site && cut.in_force < call.start && call.end < cut.lifted;
    evidence.calls.iter().filter(during).filter_map(|read| match read.outcome {
        Outcome::Saw(Seen::Whole(version)) => Some((read, evidence.by_version.get(&version)?.call)),
        _ => None,
    })
}

/// Returns whether there was anything to judge by.
fn check_sharing(evidence: &Evidence, cut: &Fault, from: &str, to: &str, verdict: &mut Verdict) -> bool {
    // A hoarder's cut can outlast the other clients, and a site where nobody looks reads nothing.
    let late = cut.in_force + LONG_ENOUGH..cut.lifted;
    if !evidence.calls.iter().any(|call| call.site() == to && late.contains(&call.start)) {
        verdict.count("pairs of sites where nobody looked", 1);
        return false;
    }
    verdict.count("pairs of sites without the primary", 1);
    if !reads(evidence, cut, to).any(|(_, save)| save.site() == from && save.start > cut.in_force) {
        let claim = format!("from {} on, {to} read nothing new from {from}", verdict.time(cut.in_force));
        verdict.accuse(Promise::SharingWithoutPrimary, claim, &[]);
    }
    true
}

/// With nothing arriving, a shared document shows the site's last save, however stale its editor was.
fn check_alone(evidence: &Evidence, cut: &Fault, site: &str, verdict: &mut Verdict) {
    for (read, shown) in
        reads(evidence, cut, site).filter(|(read, _)| Area::of(read.op.path()) == Area::Shared)
    {
        if evidence.bundle_crosses(cut, cut.in_force, read.end) {
            continue;
        }
        let mut own = evidence.saves_of(read.op.path()).iter().map(|saved| saved.call).filter(|save| {
            save.site() == site
                && save.acknowledged()
                && save.start > cut.in_force + DIGESTED * evidence.slowness
        });
        let is_newer = |save: &&Call| shown.site() != site || shown.start < save.start;
        if let Some(save) = own.find(|save| evidence.before(save.end, read.start) && is_newer(save)) {
            verdict.accuse(Promise::FreshReads, "a save did not take its name", &[read, save, shown]);
        }
    }
}
