//! Lists and settles the [records](Unread) of versions that were replaced or removed unread.
//!
//! A caller is told of one only if the history of its path shows them that version, so each can be restored by that path.
//! They may settle it if they may also have its bytes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};

use hawser_fs::UnreadFile;
use hawser_model::{Body, Level, Name, ObjectId, Seen};
use hawser_tree::{Ascent, PastVersion, Plan, Resolution, Standing, Unread, View, attributed_name};
use hawser_wan::Waiting;
use tokio::sync::watch;
use tokio::task::block_in_place;

use crate::access::Caller;
use crate::conflicts::is_same;
use crate::history::{Spot, first_saves};
use crate::serve::Node;
use crate::status::spell;
use crate::who::{Who, short_id, site_name};
use crate::{Deed, ResolveReport, Restore, UnreadFolder, UnreadReport, UnreadVersion};

/// The most records that are listed at once.
const MAX_LISTED: usize = 10_000;

/// Records are summed at the greatest depth that gives no more folders than this, and each names its latest few.
const MAX_FOLDERS: usize = 20;
const NAMED_PER_FOLDER: usize = 3;

/// Few enough that a save never queues long behind them.
const CLOSED_AT_ONCE: usize = 256;

/// A record that the caller may know of.
struct Found {
    record: Unread,
    is_lasting: bool,
    path: Vec<Name>,
    past: PastVersion,
    /// The earliest save of those bytes.
    first: PastVersion,
    /// The file has them again.
    is_back: bool,
    /// The caller could come to it by listing directories.
    can_find: bool,
}

impl Node {
    /// The records that this site has left, or those `of_all_sites`.
    pub(crate) async fn unread(
        &self,
        caller: &Caller,
        under: &[Name],
        of_all_sites: bool,
    ) -> Result<UnreadReport, String> {
        let (rows, mut records) = self.logged_records().await?;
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

    /// The lasting records, summed.
    pub(crate) async fn unread_folders(
        &self,
        caller: &Caller,
        under: &[Name],
    ) -> Result<Vec<UnreadFolder>, String> {
        let rows = self.fresh().await?;
        Ok(block_in_place(|| {
            let (view, mut who) = (rows.tree(), Who::default());
            let records = view.lasting_unread().map(|it| (it, true)).collect();
            let found =
                Vec::from_iter(find(caller, &view, under, records).filter(|it| it.can_find && !it.is_back));
            let count_at = |depth| HashSet::<_>::from_iter(found.iter().map(|it| it.folder(depth))).len();
            let depths = under.len()..found.iter().map(|it| it.path.len()).max().unwrap_or(0);
            let depth =
                depths.take_while(|depth| count_at(*depth) <= MAX_FOLDERS).last().unwrap_or(under.len());

            let mut folders = BTreeMap::<_, UnreadFolder>::new();
            for it in &found {
                let empty = || UnreadFolder { path: spell(it.folder(depth)), ..UnreadFolder::default() };
                let folder = folders.entry(it.folder(depth)).or_insert_with(empty);
                folder.count += 1;
                folder.bytes += it.past.version.body.bytes_apart().map_or(0, |content| content.size);
                if folder.latest.len() < NAMED_PER_FOLDER {
                    folder.latest.push(self.describe(&view, it, &mut who));
                }
            }
            folders.into_values().collect()
        }))
    }

    /// The files that lasting records keep, and whose bytes the caller may have.
    pub(crate) async fn unread_files(&self, caller: &Caller) -> Result<Vec<UnreadFile>, String> {
        let rows = self.fresh().await?;
        Ok(block_in_place(|| {
            let view = rows.tree();
            let records = view.lasting_unread().map(|it| (it, true)).collect();
            let file = |it: Found| {
                let Body::File(content) = it.past.version.body else { return None };
                let path = [it.folder(usize::MAX), &[it.name_beside(&view)]].concat();
                Some(UnreadFile { path, content, mtime: it.past.version.mtime })
            };
            let found = find(caller, &view, &[], records);
            found.filter(|it| it.can_find && !it.is_back && it.past.is_readable).filter_map(file).collect()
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
        let (rows, records) = self.logged_records().await?;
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

    /// All records, each with whether it is lasting. The history has a delete only once that has left its draft.
    async fn logged_records(&self) -> Result<(hawser_site::View, Vec<(Unread, bool)>), String> {
        let rows = self.fresh().await?;
        let records = block_in_place(|| {
            let view = rows.tree();
            Vec::from_iter(
                view.lasting_unread().map(|it| (it, true)).chain(view.passing_unread().map(|it| (it, false))),
            )
        });
        drop(rows);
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

impl Found {
    /// What its version is called beside the file. It has the id, since a site may have saved several in one second.
    fn name_beside(&self, view: &View) -> Name {
        let by = self.first.version.by;
        let label = format!("{} {}", site_name(view, by.site), short_id(&self.past.version.id));
        attributed_name(&self.path[self.path.len() - 1], &label, by.time())
    }

    /// The directory that it is in, or the one above that at `depth`.
    fn folder(&self, depth: usize) -> &[Name] {
        &self.path[..depth.min(self.path.len() - 1)]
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
    let mut histories = BTreeMap::new();
    records.into_iter().filter_map(move |(record, is_lasting)| {
        let path = path_in_history(view, record.version)?;
        path.get(..under.len()).filter(|start| is_same(view, start, under))?;
        let history = histories.entry(path.clone()).or_insert_with(|| {
            let trail = Spot::trail(caller, view, &path).ok()?;
            let (file, above) = trail.split_last()?;
            let can_find = above.iter().skip(under.len()).all(|dir| !dir.dirs.is_empty());
            let history = Vec::from_iter(file.versions(caller, view));
            let current = history.iter().filter(|it| it.standing == Standing::Current);
            let current = Vec::from_iter(current.map(|it| it.version.body.clone()));
            let saves = history.iter().zip(first_saves(&history));
            let saves = saves.map(|(past, first)| (past.version.id, (past.clone(), first.clone())));
            Some((can_find, current, BTreeMap::from_iter(saves)))
        });
        let (can_find, current, saves) = history.as_ref()?;
        let (past, first) = saves.get(&record.version.version)?;
        let is_back = current.contains(&past.version.body);
        Some(Found {
            record,
            is_lasting,
            path,
            past: past.clone(),
            first: first.clone(),
            is_back,
            can_find: *can_find,
        })
    })
}

/// Where the file of `version` is shown, or was deleted from.
fn path_in_history(view: &View, version: Seen) -> Option<Vec<Name>> {
    let (mut seen, mut below, mut ascent) = (version, Vec::new(), Ascent::default());
    loop {
        if let Some(path) = view.shown_after(seen).and_then(|ino| view.path(ino)) {
            return Some(path.into_iter().chain(below.into_iter().rev()).collect());
        }
        let branch = view.branch_of(seen)?;
        let parent = ascent.pass(branch.place.parent);
        below.push(branch.pinned_from.unwrap_or(branch.place.name));
        seen = Seen { object: parent, version: parent.0 };
    }
}
