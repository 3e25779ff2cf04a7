//! The leader's part in keeping the metadata within bounds. `hawser_replica` decides what is due.

use std::time::{Duration, Instant, SystemTime};

use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::Site;

const LOOK_EVERY: Duration = Duration::from_secs(1);

impl Site {
    pub(crate) async fn do_chores(&self) {
        self.ready().await;
        loop {
            let began = Instant::now();
            let chore = block_in_place(|| self.view().log().chore(SystemTime::now().into(), self.effort()));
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
