//! Notices when this machine's clock is put forward, by holding it against the time since boot.
//!
//! Invariant: a span that is counted back from now covers at least that much real time, as far back as this node has run.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use hawser_model::Time;
use rustix::time::{ClockId, clock_gettime};

use crate::serve::Node;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The two clocks are read in whole seconds, so their difference wavers by less than this.
const LEAST_JUMP_SECONDS: i64 = 2;

const MAX_JUMPS: usize = 1000;

/// By how much the wall clock was ahead of the time since boot, until each of some such times.
#[derive(Default)]
pub(crate) struct Clock {
    earlier: VecDeque<(i64, i64)>,
    offset: Option<i64>,
}

impl Clock {
    fn note(&mut self, since_boot: i64, wall: i64) {
        let (offset, before) = (wall - since_boot, *self.offset.get_or_insert(wall - since_boot));
        if (offset - before).abs() >= LEAST_JUMP_SECONDS {
            self.earlier.drain(..self.earlier.len().saturating_sub(MAX_JUMPS - 1));
            self.earlier.push_back((since_boot, before));
            self.offset = Some(offset);
        }
    }

    /// The earliest second that the wall clock has shown within the last `span`.
    pub fn earliest_within(&mut self, span: Duration) -> i64 {
        let (since_boot, wall) = read();
        self.note(since_boot, wall);
        let start = since_boot.saturating_sub_unsigned(span.as_secs());
        let offsets = self.earlier.iter().filter(|(until, _)| *until >= start).map(|(_, offset)| *offset);
        start.saturating_add(offsets.fold(wall - since_boot, i64::min))
    }
}

/// Unlike the monotonic clock, the first runs on while the machine is suspended.
fn read() -> (i64, i64) {
    (clock_gettime(ClockId::Boottime).tv_sec, Time::from(SystemTime::now()).parts().0)
}

pub(crate) async fn watch(node: Arc<Node>) {
    loop {
        let (since_boot, wall) = read();
        node.clock.lock().note(since_boot, wall);
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
