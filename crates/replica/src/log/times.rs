//! Reading the logs by the time of day. An entry's time is by the clock of the site that made it, so it is the same everywhere.

use std::collections::BTreeMap;

use hawser_model::{Csn, Entry, EntryId, Time};
use hawser_tree::MAX_BACKDATING_S;
use hawser_tree::storage::{Key, Table, decode_row};

use super::Log;
use super::segment::{Commits, Entries};
use crate::Vector;

fn dated(encoded: &[u8], arrived: Option<i64>, now: Time) -> (Entry, Time) {
    let entry: Entry = decode_row(Table::Log, encoded);
    let came = arrived.filter(|_| entry.time() > now).map(|seconds| Time::from_parts(seconds, 0));
    let time = came.unwrap_or(entry.time());
    (entry, time)
}

impl Log<'_> {
    /// The entries that were made after the second `since`, with their times, origin by origin. One that claims a time
    /// after `now` counts from when it came.
    pub fn entries_after(&self, since: Time, now: Time) -> impl Iterator<Item = (Entry, Time)> {
        let is_late = move |(_, time): &(Entry, Time)| time.parts().0 > since.parts().0;
        // A clock may go back, so no segment is passed over unseen.
        self.rows.scan(Table::Log, &[], &[]).flat_map(move |(_, value)| {
            let Entries { arrived, encoded, .. } = decode_row(Table::Log, &value);
            let dated = move |encoded: &[u8]| dated(encoded, arrived, now);
            let earliest = since.parts().0.saturating_sub(MAX_BACKDATING_S);
            let has_any = arrived > Some(earliest)
                || [encoded.last(), encoded.first()]
                    .into_iter()
                    .flatten()
                    .any(|it| dated(it).1.parts().0 > earliest);
            has_any.then_some(encoded).into_iter().flatten().map(move |it| dated(&it)).filter(is_late)
        })
    }

    /// The entries beyond `read` that have come here since `seconds` after 1970, each with when it came.
    pub fn news(&self, read: &Vector, seconds: i64) -> impl Iterator<Item = (Entry, i64)> {
        self.segments_beyond(read).flat_map(move |(it, seq)| {
            let arrived = it.arrived.filter(|at| *at >= seconds);
            let entries = it
                .encoded
                .into_iter()
                .map_while(move |it| arrived.map(|at| (decode_row(Table::Log, &it), at)));
            entries.filter(move |(entry, _): &(Entry, i64)| entry.id.seq > seq)
        })
    }

    /// All entries beyond `read`, with their times as in [`Self::entries_after`], and the second at which each came
    /// here, unless it came with another site's state.
    pub fn entries_beyond(
        &self,
        read: &Vector,
        now: Time,
    ) -> impl Iterator<Item = (Entry, Time, Option<i64>)> {
        self.segments_beyond(read).flat_map(move |(Entries { arrived, encoded, .. }, seq)| {
            encoded
                .into_iter()
                .map(move |it| dated(&it, arrived, now))
                .filter(move |(entry, _)| entry.id.seq > seq)
                .map(move |(entry, time)| (entry, time, arrived))
        })
    }

    /// Each with the last of its origin's entries that has been `read`.
    fn segments_beyond(&self, read: &Vector) -> impl Iterator<Item = (Entries, u64)> {
        let unread = self.origins().filter(|(origin, row)| row.held > read.get(*origin));
        unread.flat_map(move |(origin, _)| {
            let (prefix, seq) = (Key::new().origin(origin), read.get(origin));
            let rows = self.rows.scan(Table::Log, prefix.as_ref(), prefix.clone().number(seq + 1).as_ref());
            rows.map(move |(_, value)| (decode_row(Table::Log, &value), seq))
        })
    }

    /// When this site made its first entry that has no commit, or the oldest of a few hundred versions whose bytes the primary lacks.
    pub fn oldest_unsent(&self) -> Option<Time> {
        let own = self
            .origins()
            .filter(|(origin, row)| origin.site == self.view.site() && row.held > row.committed);
        let entries = own.filter_map(|(origin, row)| self.entry(EntryId { origin, seq: row.committed + 1 }));
        let unstored = (self.view.totals().outgoing_bytes > 0).then(|| self.view.unstored().take(256));
        let versions =
            unstored.into_iter().flatten().filter_map(|it| self.view.find(&self.view.object(it.object)?, it));
        let saves = versions.map(|it| it.version.by).filter(|by| by.site == self.view.site());
        entries.map(|entry| entry.time()).chain(saves.map(|by| by.time())).min()
    }

    /// Gives the commit number of any entry that is held. Tentative ones have the greatest, since they are applied last.
    pub fn commit_numbers(&self) -> impl Fn(EntryId) -> Csn + use<> {
        let mut stretches = BTreeMap::new();
        for (Csn(mut before), commits) in Commits::scan(self.rows, self.truncated().csn.next()) {
            for (first, count) in commits.stretches() {
                stretches.insert((first.origin, first.seq), (before, count));
                before += count;
            }
        }
        move |id| match stretches.range((id.origin, 0)..=(id.origin, id.seq)).next_back() {
            Some((&(_, first), &(before, count))) if id.seq - first < count => {
                Csn(before + 1 + id.seq - first)
            }
            _ => Csn(u64::MAX),
        }
    }

    /// The time after which the log lacks nothing, unless it has all that was ever done.
    pub fn reaches_back_to(&self) -> Option<Time> {
        self.first_after_truncation().map(|entry| entry.time())
    }

    /// An entry that was made after all that the log has dropped, and has come here after them too.
    pub fn first_after_truncation(&self) -> Option<Entry> {
        let end = Some(self.truncated().csn).filter(|csn| csn.0 > 0)?;
        let segments = Commits::scan(self.rows, end.next());
        let ids = segments.flat_map(|(before, it)| {
            Vec::from_iter(it.entries().skip(end.0.saturating_sub(before.0) as usize))
        });
        // A primary commits its entries as it makes them, so all that has been dropped was made before any of those.
        ids.filter_map(|id| self.entry(id)).find(|entry| entry.ashore)
    }
}
