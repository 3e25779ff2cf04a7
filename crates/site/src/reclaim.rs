//! The leader's part in keeping the metadata within bounds. `hawser_replica` decides what is due.

use std::time::{Duration, Instant, SystemTime};

use hawser_replica::{Command, Now};
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::Site;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The time that has passed is put in the site log this often at least. A change of leader loses the rest.
const COUNT_EVERY: Duration = Duration::from_secs(60);

/// No one gap counts for more. A leader that was paused has been replaced, and the next has counted that time.
const LONGEST_GAP: Duration = Duration::from_secs(10);

impl Site {
    pub(crate) async fn do_chores(&self) {
        self.ready().await;
        let (mut began, mut uncounted) = (Instant::now(), Duration::ZERO);
        loop {
            let previous = std::mem::replace(&mut began, Instant::now());
            uncounted += (began - previous).min(LONGEST_GAP);
            let (effort, elapsed_ms) = (self.effort(), uncounted.as_millis() as u64);
            let now = Now { time: SystemTime::now().into(), elapsed_ms };
            let chore = block_in_place(|| self.view().log().chore(now, effort));
            let chore =
                chore.or((uncounted >= COUNT_EVERY).then_some(Command::Reclaim { effort, elapsed_ms }));
            if let Some(Command::Reclaim { .. }) = chore {
                uncounted -= Duration::from_millis(elapsed_ms);
            }
            if let Some(chore) = chore
                && self.execute_remote(chore).await.is_ok()
            {
                // Nobody is waiting for it, so it leaves the site log free half of the time. Other sites' work does wait for an adoption.
                if !self.view().log().is_adopting() {
                    sleep(began.elapsed()).await;
                }
            } else {
                sleep(LOOK_EVERY).await;
            }
        }
    }
}
