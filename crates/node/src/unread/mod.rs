//! Lists and settles the [records](Unread) of versions that were replaced or removed unread.
//!
//! A caller is told of one only if the history of its path shows them that version, so each can be restored by that path.
//! They may settle it if they may also have its bytes.

mod classes;
mod finder;
mod folders;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::HashSet;

use hawser_model::{Level, Name, ObjectId};
use hawser_tree::{KeptUnread, Plan, Resolution, Unread, View};
use hawser_wan::Waiting;
use tokio::sync::watch;
use tokio::task::block_in_place;

use crate::access::Caller;
use crate::serve::Node;
use crate::status::spell;
use crate::who::{Who, short_id};
use crate::{Deed, ResolveReport, Restore, UnreadFolder, UnreadReport, UnreadVersion};
pub(crate) use classes::file_records;
use finder::{Finder, Found};

/// The most records that are listed at once.
const MAX_LISTED: usize = 10_000;

/// Few enough that a save never queues long behind them.
const CLOSED_AT_ONCE: usize = 256;

impl Node {
    /// The records that this site has left, or those `of_all_sites`.
    pub(crate) async fn unread(
        &self,
        caller: &Caller,
        under: &[Name],
        of_all_sites: bool,
    ) -> Result<UnreadReport, String> {
        let (rows, mut records) = self.logged_records(under).await?;
        let site = rows.tree().site();
        records.retain(|(it, _)| of_all_sites || it.by.site == site);
        Ok(block_in_place(|| {
            let (view, mut who, mut has_withheld) = (rows.tree(), Who::default(), false);
            let mut listed = find(caller, &view, under, records).filter(|it| !it.is_back).filter(|it| {
                // Its path is not theirs to learn, but nor may the list of their own records pass for whole.
                let users = [it.past.attrs.uid, it.past.version.by.uid, it.record.by.uid];
                has_withheld |= !it.can_find && users.contains(&caller.uid);
                it.can_find
            });
            let versions =
                listed.by_ref().take(MAX_LISTED).map(|it| self.describe(&view, &it, &mut who)).collect();
            UnreadReport { versions, complete: listed.next().is_none() && !has_withheld }
        }))
    }

    /// Settles all of the caller's records at or under a path. To keep a version is to restore it.
    pub(crate) async fn settle_unread(
        &self,
        caller: &Caller,
        under: &[Name],
        how: &Resolution,
        progress: &watch::Sender<Waiting>,
    ) -> Result<ResolveReport, String> {
        let (rows, records) = self.logged_records(under).await?;
        if rows.tree().level() < Level::LASTING_RECORDS {
            return Err(
                "the fleet has no lasting records below level 5\nhint: see `hawser raise-level`".into()
            );
        }
        let mut found = block_in_place(|| {
            Vec::from_iter(find(caller, &rows.tree(), under, records).filter(|it| it.can_find))
        });
        let path = spell(under);
        let all = found.len();
        found.retain(|it| it.past.is_readable);
        if all == 0 {
            return Err(format!("{path} has no record of unread work\nhint: see `hawser unread --all`"));
        }
        let mut left = Vec::from_iter(
            (found.len() < all).then(|| format!("{} are not yours to settle", all - found.len())),
        );
        let (mut reviewed, mut restored) = (Vec::new(), HashSet::new());
        for it in &found {
            let id = short_id(&it.past.version.id);
            let restore = match how {
                Resolution::Redo | Resolution::KeepBoth(Some(_)) => {
                    return Err("that does not settle a record".into());
                }
                Resolution::Dismiss | Resolution::KeepOriginal => None,
                _ if it.is_back => None,
                // A delete is undone by `hawser restore`.
                _ if !it.is_lasting => continue,
                Resolution::KeepCopy if !restored.insert(&it.path) => {
                    left.push(format!("{}: only the latest can have the name", spell(&it.path)));
                    continue;
                }
                Resolution::KeepCopy => Some(Restore::Version(id)),
                Resolution::KeepBoth(None) => Some(Restore::Beside(id, it.name_beside(&rows.tree()))),
            };
            match restore {
                Some(what) if let Err(why) = self.restore(caller, &it.path, &what, progress).await => {
                    left.push(why)
                }
                _ => reviewed.push(it.record.version),
            }
        }
        for versions in reviewed.chunks(CLOSED_AT_ONCE) {
            self.carry_out(caller, Plan { reviewed: versions.to_vec(), ..Plan::default() }).await?;
        }
        let summary = format!("Closed {} record(s).", reviewed.len());
        match left.first() {
            None => Ok(ResolveReport { path, summary }),
            Some(why) => Err(format!("{summary} Others stay open: {why}\nhint: see `hawser unread --all`")),
        }
    }

    /// The lasting records at or under a path, and all passing ones, each with whether it is lasting. The history has a delete
    /// only once that has left its draft.
    async fn logged_records(
        &self,
        under: &[Name],
    ) -> Result<(hawser_site::View, Vec<(Unread, bool)>), String> {
        let select = |all: &KeptUnread, view: &View| all.within(view, under);
        let records = self.with_records(select, |view, folders| {
            let mut lasting = Vec::from_iter(folders.iter().flat_map(|folder| folder.records()));
            lasting.sort();
            let lasting = lasting.into_iter().map(|it| (it.record, true));
            Vec::from_iter(lasting.chain(view.passing_unread().map(|it| (it, false))))
        });
        let records = records.await?;
        let objects: HashSet<ObjectId> = records.iter().map(|(it, _)| it.version.object).collect();
        self.wan.await_logged(|object| objects.contains(object)).await;
        Ok((self.fresh().await?, records))
    }

    fn describe(&self, view: &View, found: &Found, who: &mut Who) -> UnreadVersion {
        UnreadVersion {
            path: spell(&found.path),
            version: self.version_report(view, &found.past, &found.first, who),
            replaced: who.deed(view, found.record.by),
            lasting: found.is_lasting,
        }
    }
}

impl UnreadFolder {
    /// A line for each of its latest records, with both authors, and one for the rest.
    pub fn in_words(&self) -> Vec<String> {
        let person =
            |it: &Deed| format!("{} at {}", it.user.clone().unwrap_or(format!("user {}", it.uid)), it.site);
        let named = self.latest.iter().map(|UnreadVersion { path, version, replaced, .. }| {
            format!(
                "{path}, as {} saved it, was replaced or deleted by {}",
                person(&version.saved),
                person(replaced)
            )
        });
        let more = self.count - self.latest.len() as u64;
        named.chain((more > 0).then(|| format!("and {more} more"))).collect()
    }
}

/// Those of `records` that are at or under a path and in the caller's history, the latest first.
fn find<'a>(
    caller: &'a Caller,
    view: &'a View,
    under: &'a [Name],
    mut records: Vec<(Unread, bool)>,
) -> impl Iterator<Item = Found> + 'a {
    records.reverse();
    records.sort_by_key(|(it, _)| Reverse(it.by.seconds));
    let mut finder = Finder::new(caller, view, under);
    records.into_iter().filter_map(move |(record, is_lasting)| finder.find(record, is_lasting))
}
