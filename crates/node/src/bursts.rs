//! Follows the log for bursts of destruction, and words their alarms.

use std::time::{Duration, SystemTime};

use hawser_model::Time;
use hawser_past::{Burst, MEMORY_S, Runs};
use hawser_replica::Vector;
use hawser_tree::View;
use tokio::task::block_in_place;

use crate::access::Caller;
use crate::serve::Node;
use crate::status::spell;
use crate::who::Who;
use crate::{Alarm, AlarmKind, Deed};

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// So that no view is held for long.
const ENTRIES_AT_ONCE: usize = 50_000;

impl Node {
    pub(crate) async fn watch_for_bursts(&self) {
        let (mut runs, mut read, mut judging) = (Runs::default(), Vector::default(), Duration::ZERO);
        loop {
            // Many bursts at once are looked at less often.
            tokio::time::sleep(LOOK_EVERY.max(50 * judging).min(10 * LOOK_EVERY)).await;
            let now_s = Time::from(SystemTime::now()).parts().0;
            let mut read_some = || {
                let (rows, from, mut count) = (self.site.view(), read.clone(), 0);
                let log = rows.log();
                for (entry, heard_s) in log.news(&from, now_s - MEMORY_S).take(ENTRIES_AT_ONCE) {
                    runs.note(&entry, heard_s);
                    read.insert(entry.id);
                    count += 1;
                }
                if count < ENTRIES_AT_ONCE {
                    read = log.held();
                }
                count
            };
            while block_in_place(&mut read_some) == ENTRIES_AT_ONCE {
                tokio::task::yield_now().await;
            }
            block_in_place(|| {
                let (rows, began) = (self.site.view(), std::time::Instant::now());
                let bursts = runs.bursts(&rows.tree(), now_s);
                judging = began.elapsed();
                self.site.protect_from(bursts.iter().map(|burst| burst.by).collect());
                let known = std::mem::replace(&mut *self.bursts.lock(), bursts.clone());
                for burst in bursts.iter().filter(|burst| known.iter().all(|it| it.by != burst.by)) {
                    tracing::warn!("{}", alarm(&Caller::ANYBODY, &rows.tree(), burst).message);
                }
            });
        }
    }

    pub(crate) fn burst_alarms(&self, caller: &Caller, view: &View) -> Vec<Alarm> {
        let bursts = self.bursts.lock().clone();
        bursts.iter().map(|burst| alarm(caller, view, burst)).collect()
    }
}

fn alarm(caller: &Caller, view: &View, Burst { by, files, under }: &Burst) -> Alarm {
    let Deed { site, uid, user, time } = Who::default().deed(view, *by);
    let (user, before) =
        (user.unwrap_or(format!("user {uid}")), Time::from_parts(by.seconds.saturating_sub(1), 0));
    let message = format!(
        "{user} at {site} has overwritten or deleted about {files} files, from {time} on. If that was not meant, stop it, \
         and run this at the top of the mount: `hawser restore . --at {before} --by {uid} --site {site}`"
    );
    let may_know =
        caller.is_administrator() || under.is_empty() || crate::alarms::may_see(caller, view, under);
    Alarm { paths: Vec::from_iter(may_know.then(|| spell(under))), ..AlarmKind::Destruction.because(message) }
}
