//! Notices when this machine's clock is put forward, by holding it against the time since boot.
//!
//! Invariant: a span that is counted back from now covers at least that much real time, as far back as this node has run
//! since the machine was started. Across a boot, a clock that has been put forward looks just like time that has passed.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use hawser_model::{Time, codec};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::serve::Node;

/// In the data directory. It matters only until the next boot, so it is never synced.
const FILE: &str = "clock";

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The two clocks are read in whole seconds, so their difference wavers by less than this.
const LEAST_JUMP_SECONDS: i64 = 2;

const MAX_JUMPS: usize = 1000;

/// By how much the wall clock was ahead of the time since boot, until each of some such times.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Clock {
    boot_id: String,
    earlier: VecDeque<(i64, i64)>,
    offset: Option<i64>,
}

impl Clock {
    /// With what earlier runs of the node in `data` have noticed since this boot.
    pub fn load(data: &Path) -> Self {
        let Ok(boot_id) = std::fs::read_to_string("/proc/sys/kernel/random/boot_id") else {
            return Self::default();
        };
        let kept = std::fs::read(data.join(FILE)).ok().and_then(|bytes| codec::decode::<Self>(&bytes).ok());
        kept.filter(|it| it.boot_id == boot_id).unwrap_or(Self { boot_id, ..Self::default() })
    }

    fn store(&self, file: PathBuf) -> std::io::Result<()> {
        let new = file.with_extension("new");
        std::fs::write(&new, codec::encode(self)).and_then(|()| std::fs::rename(new, file))
    }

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
    let mut stored = Clock::default();
    loop {
        let (since_boot, wall) = read();
        node.clock.lock().note(since_boot, wall);
        let clock = node.clock.lock().clone();
        // On a full disk it is tried again.
        if clock != stored && tokio::task::block_in_place(|| clock.store(node.data.join(FILE))).is_ok() {
            stored = clock;
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
