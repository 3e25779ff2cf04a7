//! What a node says of releases and levels, and `hawser raise-level`.

use hawser_model::{FleetChange, Level, Release};
use hawser_replica::Log;
use hawser_tree::View;

use crate::{Alarm, AlarmKind};

/// At the primary: the change, and what it does in words.
pub(crate) fn plan_raise(view: &View, log: &Log) -> Result<(FleetChange, String), String> {
    let (now, next) = (view.level(), view.common_level());
    let known = |site| view.release_of(site).map_or(Level(0), |release| release.highest);
    let (behind, ahead): (Vec<_>, Vec<_>) =
        view.members().into_iter().partition(|member| known(member.id) <= now);
    if ahead.is_empty() && Release::THIS.highest <= now {
        Err(format!("the fleet is at {now}, and no site knows a higher one"))
    } else if next <= now {
        let names = Vec::from_iter(behind.iter().map(|member| member.name.as_str())).join(", ");
        Err(format!(
            "the fleet must stay at {now}, because of {names}\nhint: upgrade every node there, and let word of that arrive. \
             `hawser status` shows each site's release"
        ))
    } else if !log.is_committing() {
        Err("this site is not committing just now\nhint: see `hawser status`".to_owned())
    } else {
        let plan = format!(
            "The fleet goes from {now} to {next}. No node can then go back to a release that does not know that."
        );
        Ok((FleetChange::Level(next), plan))
    }
}

/// For a site whose peers have said that they need `level`.
pub(crate) fn alarm(view: &View, level: Level) -> Option<Alarm> {
    (level > view.known_level()).then(|| {
        AlarmKind::UnknownLevel.because(format!(
            "the fleet has gone on to {level}, and this site knows only up to {}. It goes on serving, and catches up \
             once all its nodes have been upgraded",
            view.known_level()
        ))
    })
}
