//! The site's backlog over time, for the console's plots. It is kept in memory, and starts again with the node.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::Serialize;

use crate::access::Caller;
use crate::control::serving;
use crate::serve::Starting;

const EVERY: Duration = Duration::from_secs(2);

/// Beyond this many they are thinned, so that the last minutes are in detail, and the rest in outline.
const MAX_SAMPLES: usize = 600;

/// A catch-up on a slow link can last this long.
const KEPT_FOR: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy, Serialize)]
pub(super) struct Sample {
    age_seconds: u64,
    remaining_bytes: u64,
    outgoing_bytes: u64,
    tentative_entries: u64,
    entries_to_receive: u64,
}

#[derive(Default)]
pub(super) struct Samples(Mutex<Vec<(Instant, Sample)>>);

impl Samples {
    /// Oldest first.
    pub(super) fn recent(&self) -> Vec<Sample> {
        self.0
            .lock()
            .iter()
            .map(|(at, sample)| Sample { age_seconds: at.elapsed().as_secs(), ..*sample })
            .collect()
    }

    /// Runs until it is dropped.
    pub(super) async fn collect(&self, node: &Starting) {
        loop {
            if let Ok(node) = serving(node)
                && let report = node.report_without_counts(&Caller::ROOT).await
                && report.usable
            {
                self.add(
                    Instant::now(),
                    Sample {
                        age_seconds: 0,
                        remaining_bytes: report.remaining_bytes,
                        outgoing_bytes: report.outgoing_bytes,
                        tentative_entries: report.tentative_entries,
                        entries_to_receive: report
                            .peers
                            .iter()
                            .map(|peer| peer.entries_to_receive)
                            .max()
                            .unwrap_or(0),
                    },
                );
            }
            tokio::time::sleep(EVERY).await;
        }
    }

    fn add(&self, now: Instant, sample: Sample) {
        let mut samples = self.0.lock();
        samples.push((now, sample));
        if samples.len() > MAX_SAMPLES {
            // What is kept is spaced by a fortieth of its age.
            let mut last = None;
            samples.retain(|(at, _)| {
                let (age, is_apart) = (now - *at, last.is_none_or(|last| *at - last >= (now - *at) / 40));
                let is_kept = age < KEPT_FOR && is_apart;
                last = if is_kept { Some(*at) } else { last };
                is_kept
            });
        }
    }
}
