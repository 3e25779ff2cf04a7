//! How long a request may take. The first try is short, for a caller that can do without the answer. **Whoever asks the
//! same again after running out of time gets twice as long,** so a slow server is not taken for a dead one.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Beyond this many, all begin anew.
const MOST_REMEMBERED: usize = 4096;

pub(crate) struct Patience {
    limits: Range<Duration>,
    /// The requests that were slow at their last try, with the limit for their next.
    slow: Mutex<HashMap<String, Duration>>,
}

impl Patience {
    pub fn new(limits: Range<Duration>) -> Self {
        Self { limits, slow: Mutex::default() }
    }

    pub fn with<T>(&self, request: String, send: impl FnOnce(Duration) -> io::Result<T>) -> io::Result<T> {
        let limit = self.slow.lock().get(&request).copied().unwrap_or(self.limits.start);
        let began = Instant::now();
        let answer = send(limit);
        let (next, mut slow) = ((2 * began.elapsed()).min(self.limits.end), self.slow.lock());
        if next <= self.limits.start {
            slow.remove(&request);
        } else {
            if slow.len() >= MOST_REMEMBERED {
                slow.clear();
            }
            slow.insert(request, next);
        }
        answer
    }
}
