//! The seconds around a cold start for which a site cannot know what it showed.
//!
//! A site that has been put back from a backup or an old disk looks like one that was only switched off. But it may have
//! shown changes meanwhile which then come a second time. So a second between a stop and the next entry is unknown, once
//! another site's change from that second or before has come after the stop.

use std::collections::BTreeMap;

/// What has come between one stop and the next.
#[derive(Default)]
struct Life {
    first_arrival: Option<i64>,
    /// When the oldest of other sites' entries was made.
    oldest_news: Option<i64>,
}

/// By the second of each stop.
#[derive(Default)]
pub(super) struct Gaps(BTreeMap<i64, Life>);

impl Gaps {
    pub fn note_stop(&mut self, second: i64) {
        self.0.entry(second).or_default();
    }

    /// `made_elsewhere` is the time of another site's entry.
    pub fn note_entry(&mut self, arrived: i64, made_elsewhere: Option<i64>) {
        if let Some((_, life)) = self.0.range_mut(..arrived).next_back() {
            life.first_arrival = life.first_arrival.into_iter().chain([arrived]).min();
            life.oldest_news = life.oldest_news.into_iter().chain(made_elsewhere).min();
        }
    }

    pub fn contains(&self, second: i64) -> bool {
        self.0.range(..second).next_back().is_some_and(|(stop, life)| {
            let mut news = self.0.range(stop..).filter_map(|(_, it)| it.oldest_news);
            life.first_arrival.is_none_or(|first| second < first) && news.any(|made| made <= second)
        })
    }
}
