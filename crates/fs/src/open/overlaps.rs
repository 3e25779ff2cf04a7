//! Finds out whether staged writes would cover what another node has saved since they were made.
//!
//! Neither can simply give way: the other's bytes were saved later, but may have been written earlier.
//! So the stage is applied, and the version that it would spoil stays as a conflict copy.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use hawser_model::Content;
use hawser_site::{Site, SitePin};

use crate::error::Cause;
use crate::open::file::{OpenFile, State};
use crate::{Edit, FileSystem, Result};

const COMPARED_AT_ONCE: u64 = 1 << 20;
/// Reading across a gap this short costs less than another read, which unpacks a whole chunk.
const GAP_BYTES: u64 = 64 << 10;

/// How long a write waits for its node to catch up. If it goes on without, that costs at most a needless copy.
const CATCH_UP_WITHIN: Duration = Duration::from_secs(1);

/// The saved content that the file had when each staged range was last written.
#[derive(Default)]
pub(crate) struct Overwritten {
    /// By the range's start: its end, and that content. No two overlap.
    ranges: BTreeMap<u64, (u64, Content)>,
    pins: HashMap<Content, SitePin>,
    /// The stage covers a later save whatever its ranges say, as [a store into a mapping](FileSystem::store_covers_later_save) can.
    pub is_known_to_cover: bool,
}

impl Overwritten {
    /// Notes `base` for those parts of `range` that have none.
    pub fn fill(&mut self, site: &Site, mut range: Range<u64>, base: Content) {
        self.pins.entry(base).or_insert_with(|| site.pin(base));
        while !range.is_empty() {
            let before = self.ranges.range_mut(..range.end).next_back();
            let (start, end) = before.as_ref().map_or((0, 0), |(start, (end, _))| (**start, *end));
            let gap = end.max(range.start)..range.end;
            match before {
                _ if gap.is_empty() => {}
                Some((_, before)) if *before == (gap.start, base) => before.0 = gap.end,
                _ => _ = self.ranges.insert(gap.start, (gap.end, base)),
            }
            range.end = start;
        }
    }

    /// What to read of each content, so that ranges which lie close together share a read.
    fn spans(&self) -> Vec<(Content, Range<u64>)> {
        let (mut spans, mut latest) = (Vec::<(Content, Range<u64>)>::new(), HashMap::new());
        for (&start, &(end, base)) in &self.ranges {
            match latest.get(&base).map(|&at: &usize| &mut spans[at].1) {
                Some(span) if start - span.end <= GAP_BYTES => span.end = end,
                _ => {
                    latest.insert(base, spans.len());
                    spans.push((base, start..end));
                }
            }
        }
        spans
    }

    /// The parts of `range` that were written over `base`.
    fn within(&self, range: Range<u64>, base: Content) -> Vec<Range<u64>> {
        let ranges = self.ranges.range(..range.end).rev().take_while(|(_, (end, _))| *end > range.start);
        let of_base = ranges.filter(|(_, (_, earlier))| *earlier == base);
        of_base.map(|(&start, &(end, _))| start.max(range.start)..end.min(range.end)).collect()
    }

    pub fn remove(&mut self, range: Range<u64>) {
        while let Some((&start, &(end, base))) = self.ranges.range(..range.end).next_back()
            && end > range.start
        {
            self.ranges.remove(&start);
            self.ranges.extend((start < range.start).then_some((start, (range.start, base))));
            self.ranges.extend((end > range.end).then_some((range.end, (end, base))));
        }
    }
}

impl FileSystem {
    /// A save that has returned came before this write, and must not be taken for a later one.
    pub(crate) async fn catch_up_before_writing(&self, file: &OpenFile) {
        let site = &self.0.site;
        if file.state.lock().await.unsaved.as_ref().is_some_and(|unsaved| unsaved.truncated.is_some()) {
            return;
        }
        // A node that is cut off makes only the first of many writes wait.
        if !file.is_out_of_touch.load(Ordering::Relaxed) || !site.lease_left().is_zero() {
            let fresh = tokio::time::timeout(CATCH_UP_WITHIN, site.fresh()).await;
            file.is_out_of_touch.store(fresh.is_err(), Ordering::Relaxed);
        }
        file.state.lock().await.observe(site, &site.view());
    }

    /// Whether a page that is being written back would change a byte which is no longer as it `was` in the mapping.
    /// The node hears of a store only now, often because another node's save has made the kernel drop the page.
    pub(crate) async fn store_covers_later_save(
        &self,
        state: &State,
        edit: &Edit,
        was: &[Option<u8>],
    ) -> bool {
        let (Edit::Write { offset, data }, base) = (edit, state.base()) else { return false };
        let superseded = state.pages.superseded.as_ref().map(|it| it.0).filter(|_| was.contains(&None));
        if was.iter().all(Option::is_none) && superseded.is_none()
            || state.database.is_some()
            || *offset >= base.size
        {
            return false;
        }
        // A page that has no twin was read from the version before.
        let earlier = match superseded.filter(|it| *offset < it.size) {
            Some(it) => self.0.site.read(it, *offset, data.len().min((it.size - offset) as usize)).await.ok(),
            None => Some(Bytes::new()),
        };
        let len = data.len().min((base.size - offset) as usize);
        let is = match &state.unsaved {
            Some(unsaved) => {
                self.read_staged(base, &unsaved.stage, *offset, len).await.ok().and_then(|it| it.ok())
            }
            None => self.0.site.read(base, *offset, len).await.ok(),
        };
        // What cannot be read may be anything.
        let (Some(is), Some(earlier)) = (is, earlier) else { return true };
        let was = |at: usize| was[at].or(superseded.map(|_| earlier.get(at).copied().unwrap_or(0)));
        // Bytes that this node's own calls have written since are left out of the write-back.
        let trusted = state.pages.trusted(*offset..offset + is.len() as u64);
        let mut places = trusted.into_iter().flatten().map(|at| (at - offset) as usize);
        places.any(|at| was(at).is_some_and(|was| was != is[at]) && is[at] != data[at])
    }

    /// Whether the stage would change a byte that has been saved since it was staged.
    pub(crate) async fn covers_later_save(&self, state: &State) -> Result<bool> {
        // A database's locks put its writes in order.
        let Some(unsaved) = state.unsaved.as_ref().filter(|_| state.database.is_none()) else {
            return Ok(false);
        };
        if unsaved.overwritten.is_known_to_cover {
            return Ok(true);
        }
        let (site, present) = (&self.0.site, state.base());
        let read = async |content: Content, range: Range<u64>| match content.size.min(range.end) {
            end if end > range.start => site.read(content, range.start, (end - range.start) as usize).await,
            _ => Ok(Bytes::new()),
        };
        for (earlier, span) in unsaved.overwritten.spans() {
            let (mut offset, end) = (span.start, span.end.min(present.size));
            while earlier != present && offset < end {
                let range = offset..end.min(offset + COMPARED_AT_ONCE);
                // What cannot be read may be anything.
                let (Ok(was), Ok(is)) =
                    (read(earlier, range.clone()).await, read(present, range.clone()).await)
                else {
                    return Ok(true);
                };
                for part in unsaved.overwritten.within(range.clone(), earlier) {
                    let [was, is] = [&was, &is].map(|bytes| {
                        let [from, to] =
                            [part.start, part.end].map(|at| bytes.len().min((at - offset) as usize));
                        &bytes[from..to]
                    });
                    if was == is {
                        continue;
                    }
                    let staged = self.read_staged(present, &unsaved.stage, part.start, is.len()).await?;
                    let (was, staged) =
                        (was.iter().chain(std::iter::repeat(&0)), staged.map_err(Cause::errno)?);
                    if is.iter().zip(was).zip(&staged).any(|((is, was), staged)| is != was && is != staged) {
                        return Ok(true);
                    }
                }
                offset =
                    if range.end < end { next_data(site, [earlier, present], range.end).await } else { end };
            }
        }
        Ok(false)
    }
}

/// The first offset, `from` on, at which either may have anything but a hole. A range can span terabytes of holes.
pub(crate) async fn next_data(site: &Site, contents: [Content; 2], from: u64) -> u64 {
    let store = site.content().clone();
    let next = move |content: Content| {
        Some(store.next_data(content, from).unwrap_or(from).max(from)).filter(|at| *at < content.size)
    };
    hawser_site::blocking(move || contents.into_iter().filter_map(next).min().unwrap_or(u64::MAX)).await
}

#[test]
fn scattered_writes_cost_one_span_for_each_version_that_they_were_made_on() {
    let base = |n: u64| Content { size: n % 2, ..Content::EMPTY };
    let starts = (0..100_000).map(|n| (n * 128, base(n))).chain([(1 << 40, base(0))]);
    let ranges = starts.map(|(start, base)| (start, (start + 8, base))).collect();
    let overwritten = Overwritten { ranges, ..Overwritten::default() };
    let spans = [(base(0), 0..12_799_752), (base(1), 128..12_799_880), (base(0), 1 << 40..(1 << 40) + 8)];
    assert_eq!(overwritten.spans(), spans);
    assert_eq!(overwritten.within(4..515, base(0)), [512..515, 256..264, 4..8]);
}
