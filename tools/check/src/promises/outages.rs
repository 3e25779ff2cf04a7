//! When the recorded faults give a node the right to wait, fail or refuse. Wide-area faults never do.

use std::collections::BTreeSet;

use crate::history::{Fault, FaultKind, History, Micros};
use crate::layout::site_of;

/// The state of a node's site at one moment.
pub struct Condition<'a> {
    node: &'a str,
    size: usize,
    disabled: BTreeSet<&'a str>,
    full: BTreeSet<&'a str>,
}

impl<'a> Condition<'a> {
    fn at(history: &'a History, node: &'a str, time: Micros) -> Self {
        let hit_by = |kind: fn(FaultKind) -> bool| {
            let faults =
                history.faults().iter().filter(|it| kind(it.kind) && (it.began..it.over).contains(&time));
            let targets = faults.flat_map(|fault| &fault.targets).map(String::as_str);
            targets.filter(|target| site_of(target) == site_of(node)).collect()
        };
        let (disabled, full) = (hit_by(FaultKind::disables_nodes), hit_by(FaultKind::fills_disks));
        Self { node, size: history.fleet.size_of(site_of(node)), disabled, full }
    }

    /// Too many of the site's nodes are away or full.
    pub fn lacks_majority(&self) -> bool {
        2 * self.disabled.union(&self.full).count() >= self.size
    }

    /// The node cannot reach a working majority.
    pub fn is_stranded(&self) -> bool {
        self.disabled.contains(self.node) || !self.disabled.is_empty() && self.lacks_majority()
    }

    /// Some node of the site is away, perhaps with a lock or the leadership.
    pub fn is_degraded(&self) -> bool {
        !self.disabled.is_empty()
    }

    /// The node has no room, or no majority has.
    pub fn is_full(&self) -> bool {
        self.full.contains(self.node) || !self.full.is_empty() && self.lacks_majority()
    }
}

/// Cuts `from..to` wherever one of the faults changes its phase.
fn pieces(faults: &[Fault], from: Micros, to: Micros) -> Vec<(Micros, Micros)> {
    let phases = faults.iter().flat_map(|fault| [fault.began, fault.lifted, fault.over]);
    let mut times: Vec<_> = phases.filter(|time| (from..to).contains(time)).chain([from, to]).collect();
    times.sort_unstable();
    times.windows(2).map(|pair| (pair[0], pair[1])).collect()
}

/// The longest stretch of `from..to` in which there was no excuse.
pub fn longest_without(
    history: &History,
    from: Micros,
    to: Micros,
    excuse: impl Fn(Micros) -> bool,
) -> Micros {
    let stretches = pieces(history.faults(), from, to).into_iter().scan(0, |stretch, (start, end)| {
        *stretch = if excuse(start) { 0 } else { *stretch + end - start };
        Some(*stretch)
    });
    stretches.max().unwrap_or(0)
}

/// For how much of `from..to` there was no excuse.
pub fn total_without(history: &History, from: Micros, to: Micros, excuse: impl Fn(Micros) -> bool) -> Micros {
    let pieces = pieces(history.faults(), from, to).into_iter();
    pieces.filter(|(start, _)| !excuse(*start)).map(|(start, end)| end - start).sum()
}

/// The first moment of `from..to` by which there had been no excuse for so long.
pub fn first_without(
    history: &History,
    from: Micros,
    to: Micros,
    length: Micros,
    excuse: impl Fn(Micros) -> bool,
) -> Option<Micros> {
    let mut since = from;
    pieces(history.faults(), from, to.max(from)).into_iter().find_map(|(start, end)| {
        if excuse(start) {
            since = end;
        }
        (since + length <= end).then_some(since + length)
    })
}

/// Whether `test` held for the node at this moment.
pub fn holds(history: &History, node: &str, time: Micros, test: fn(&Condition) -> bool) -> bool {
    test(&Condition::at(history, node, time))
}

/// Whether `test` held for the node at any moment of `from..to`.
pub fn ever(history: &History, node: &str, from: Micros, to: Micros, test: fn(&Condition) -> bool) -> bool {
    pieces(history.faults(), from, to).into_iter().any(|(start, _)| holds(history, node, start, test))
}
