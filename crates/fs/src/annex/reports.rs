//! What the node has last made for each user.
//!
//! Samba looks a name up several times for one open, and must find the same file. So a user's report stays until they pause.

use std::hash::Hash;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::Result;
use crate::recent::Recent;

const PAUSE: Duration = Duration::from_millis(500);
const AT_MOST: Duration = Duration::from_secs(5);
const REMEMBERED_USERS: usize = 64;

pub(super) struct Reports<User, T>(Mutex<Recent<User, Last<T>>>);

struct Last<T> {
    report: Arc<T>,
    made: Instant,
    found: Instant,
}

impl<User: Clone + Eq + Hash, T> Reports<User, T> {
    pub fn new() -> Self {
        Self(Recent::new(REMEMBERED_USERS).into())
    }

    /// The user's last report, or else the one that `make` gives.
    pub async fn get(&self, user: User, make: impl Future<Output = Result<T>>) -> Result<Arc<T>> {
        if let Some(Last { report, made, found }) = self.0.lock().get_mut(&user)
            && found.elapsed() < PAUSE
            && made.elapsed() < AT_MOST
        {
            *found = Instant::now();
            return Ok(report.clone());
        }
        let (report, now) = (Arc::new(make.await?), Instant::now());
        self.0.lock().insert(user, Last { report: report.clone(), made: now, found: now });
        Ok(report)
    }
}
