//! Which of the things that were deleted a restore brings back, and under what names.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use hawser_model::{Attrs, Body, Kind, Lamport, Name, ObjectId, Seen, SiteId, Time};
use hawser_replica::Frontier;
use hawser_tree::{Branch, Companion, Imported, Item, Listed, LogNote, Remains, View, attributed_name};

use super::DENIED;
use crate::access::Caller;
use crate::history::{Spot, may_have};
use crate::who::site_name;

/// Deletes by one user with no longer pause between them are taken for one act.
const PAUSE_SECONDS: i64 = 60;

/// Deletes that are closer than this may be logged in either order.
const TOGETHER_SECONDS: u64 = 2;

/// How many other names are tried for something whose own is taken.
const NAMES_BESIDE: i64 = 100;

const IN_USE: &str = "its name is in use by something else; see `hawser history`";

const STALE_LOG: &str = "it is named like a database's log, and that file has been saved since; an old log would damage it, so restore this by name only if the two belong together";

/// What was deleted before it stays deleted.
pub(super) enum Line {
    /// In the order of the log, which no wrong clock upsets.
    Entry(Lamport),
    /// A moment. The deleter's clock may be slow, so a delete also counts if this site has only heard of it since.
    Moment {
        /// Since 1970.
        seconds: i64,
        /// See [`hawser_replica::Log::deletes_since`].
        news: BTreeSet<(SiteId, Lamport)>,
        /// See [`hawser_replica::Log::held_before_states`].
        held: Option<Frontier>,
    },
}

impl Line {
    /// Where the removal of the last directory at `spot` began, if any has been removed.
    pub fn before_last_removal(view: &View, spot: &Spot) -> Option<Self> {
        let removed = directories(&spot.deleted);
        // A namesake from which nothing was deleted must not hide the directory that had the files.
        let had_files = |dir: &&&Remains| view.restorable(dir.seen.object, None).next().is_some();
        Some(Self::before_removal(view, &spot.dirs, removed.iter().find(had_files).or(removed.first())?))
    }

    /// Where the user who removed `last` began to empty it. `dirs` are all that have had its path.
    fn before_removal(view: &View, dirs: &[ObjectId], last: &Remains) -> Self {
        let (mut dirs, mut deletes) = (dirs.to_vec(), BTreeMap::new());
        while let Some(dir) = dirs.pop() {
            for remains in view.restorable(dir, None) {
                let is_theirs = (remains.by.site, remains.by.uid) == (last.by.site, last.by.uid);
                if is_theirs {
                    let made = made_at(view, &remains);
                    let oldest = deletes.entry((removed_at(&remains), remains.by.seconds)).or_insert(made);
                    *oldest = (made.0.min(oldest.0), made.1.min(oldest.1));
                }
                dirs.extend(is_directory(&remains).then_some(remains.seen.object));
            }
        }
        Self::Entry(start_of_run(&deletes, (removed_at(last), last.by.seconds)))
    }

    pub fn admits(&self, remains: &Remains) -> bool {
        match self {
            Self::Entry(first) => removed_at(remains) >= *first,
            Self::Moment { seconds, news, held } => {
                // It went after it was saved.
                remains.by.seconds.max(remains.branch.head.by.seconds) >= *seconds
                    || news.contains(&(remains.by.site, removed_at(remains)))
                    || held.as_ref().is_some_and(|held| !held.covers(remains.by.site, removed_at(remains)))
            }
        }
    }
}

/// An entry, and its date by the remover's clock.
type When = (Lamport, i64);

const LONG_AGO: When = (Lamport(0), i64::MIN);

/// When the first version was saved.
fn made_at(view: &View, Remains { seen: Seen { object, .. }, by, .. }: &Remains) -> When {
    let first =
        view.object(*object).and_then(|it| view.find(&it, Seen { object: *object, version: object.0 }));
    let Some(first) = first.map(|it| it.version) else { return LONG_AGO };
    (first.lamport, if first.by.site == by.site { first.by.seconds } else { LONG_AGO.1 })
}

/// Each of the `deletes` comes with when the oldest thing that it removed was made. What has come and gone during a pause does not shorten it.
fn start_of_run(deletes: &BTreeMap<When, When>, end: When) -> Lamport {
    let (mut start, mut steps) = (end.0, Vec::new());
    for (&(entry, seconds), &made) in deletes.range(..end).rev() {
        // A delete waits before it is logged, so what is made just after it may come first in the log.
        let just_after = seconds..=seconds.saturating_add_unsigned(TOGETHER_SECONDS);
        let came_later = |other: When| other.0 >= entry || other.1 > made.1 && just_after.contains(&other.1);
        while steps.pop_if(|(_, other)| came_later(*other)).is_some() {}
        let next = steps.last().map_or(end.1, |(seconds, _)| *seconds);
        if next.saturating_sub(seconds) > PAUSE_SECONDS {
            break;
        }
        steps.push((seconds, made));
        start = entry;
    }
    start
}

/// What there is to do in one directory.
#[derive(Default)]
pub(super) struct Contents {
    /// Each with the name that it is to have.
    pub files: Vec<(Name, Remains)>,
    /// Of those that had one name, its holder comes first.
    pub deleted_dirs: Vec<Remains>,
    pub shown_dirs: Vec<(Name, Item)>,
    pub left_out: Vec<(Name, &'static str)>,
    /// More is left out, of which the caller may not know the names.
    pub has_hidden: bool,
}

/// What has been deleted from `dir` and from its `predecessors`.
pub(super) fn contents(
    caller: &Caller,
    view: &View,
    dir: &Item,
    predecessors: &[ObjectId],
    line: &Line,
) -> Contents {
    let mut contents = Contents::default();
    if !caller.may_browse(&dir.attrs) {
        return contents;
    }
    let key = |name: &Name| view.genesis().names.key(name.as_bytes()).into_owned();
    let members = view.members_of(dir.ino).into_iter().flatten().map(|(seen, _)| seen.object);
    let sources: BTreeSet<_> = members.chain(predecessors.iter().copied()).collect();
    // Not even the name of what was deleted while the directory was closed to the caller.
    let is_known = |it: &Remains| {
        let Branch { head, attrs, place, .. } = &it.branch;
        view.was_within_reach(head, attrs, place.parent, caller.as_reader())
    };
    let mut by_name = BTreeMap::<Vec<u8>, Vec<Remains>>::new();
    for remains in sources.iter().flat_map(|dir| view.restorable(*dir, None)).filter(|it| line.admits(it)) {
        if remains.was_only_saved_over() {
            continue;
        } else if is_known(&remains) {
            by_name.entry(key(remains.name())).or_default().push(remains);
        } else if caller.may_add_to(&dir.attrs) && concerns(caller, &remains) {
            contents.has_hidden |= view.lookup(dir.ino, remains.name()).is_err();
        }
    }
    let mut spoken_for: HashSet<_> = by_name.keys().cloned().collect();

    for mut deleted in by_name.into_values() {
        let (name, count) = (deleted[0].name().clone(), deleted.len());
        let shown = view.lookup(dir.ino, &name).ok();
        deleted.retain(|remains| may_have(caller, view, remains));
        deleted.sort_by_key(|remains| Reverse(remains.order()));
        // A mere reader of the directory is not told.
        if deleted.len() < count && shown.is_none() && caller.may_add_to(&dir.attrs) {
            contents.left_out.push((name.clone(), DENIED));
        }
        let (holder, in_the_way) =
            (holder(&deleted), shown.as_ref().and_then(|item| view.branch_of(item.seen)));
        for file in last_files(&deleted) {
            let is_back_at = |name: &Name| {
                view.lookup(dir.ino, name).is_ok_and(|item| has_held(caller, view, &item, file))
            };
            if is_back_at(&name) {
                continue;
            } else if holder == Some(file) && shown.is_none() {
                contents.files.push((file.name().clone(), file.clone()));
                continue;
            } else if holder == Some(file) && in_the_way.as_ref().is_none_or(|it| !was_beside(file, it)) {
                // What was saved over is an old version, and was not deleted.
                if !was_replaced(file, in_the_way.as_ref()) {
                    contents.left_out.push((name.clone(), IN_USE));
                }
                continue;
            }
            let mut beside = names_beside(view, file);
            if beside.clone().any(|name| is_back_at(&name)) {
                continue;
            }
            match beside.find(|it| view.lookup(dir.ino, it).is_err() && spoken_for.insert(key(it))) {
                Some(beside) => contents.files.push((beside, file.clone())),
                None => contents.left_out.push((name.clone(), IN_USE)),
            }
        }
        contents.deleted_dirs.extend(directories(&deleted).into_iter().cloned());
    }

    let coming: HashMap<_, _> =
        contents.files.iter().map(|(name, it)| (key(name), it.branch.clone())).collect();
    let is_stale = |(name, log): &mut (Name, Remains)| {
        let Some((_, database)) = Companion::of(name) else { return false };
        match view.lookup(dir.ino, &database) {
            Err(_) => coming.get(&key(&database)).is_some_and(|it| !is_log_of(log, it)),
            Ok(shown) if !matches!(shown.body, Body::File(_)) => false,
            Ok(shown) => {
                // It has stayed, or has been restored already.
                let deleted = sources.iter().flat_map(|dir| view.restorable(*dir, Some(&database)));
                let past = view.branch_of(shown.seen).into_iter().chain(deleted.map(|it| it.branch));
                let mut same = past.filter(|it| it.head.body == shown.body);
                view.is_locked(shown.ino) || !same.any(|it| is_log_of(log, &it))
            }
        }
    };
    contents.left_out.extend(contents.files.extract_if(.., is_stale).map(|(name, _)| (name, STALE_LOG)));

    let dirs = view.list_all(dir.ino).filter(|listed| listed.kind == Kind::Directory);
    contents.shown_dirs.extend(dirs.filter_map(|listed| Some((listed.name, view.stat(listed.ino).ok()?))));
    contents
}

/// Whether the caller deleted or owned something, or had more right to it than anybody has. A stranger is not even told that it existed.
fn concerns(caller: &Caller, Remains { branch: Branch { attrs, .. }, by, .. }: &Remains) -> bool {
    let has = |who: &Caller, right| attrs.grants(who.uid, &who.groups, right);
    [by.uid, attrs.uid].contains(&caller.uid)
        || [0o4, 0o2].into_iter().any(|right| has(caller, right) && !has(&Caller::ANYBODY, right))
}

fn note_on(log: &Remains) -> Option<LogNote> {
    LogNote::on(&log.branch.head.body, &log.branch.attrs)
}

/// The deleted log that a deleted `database` is not whole without, if it has one and the caller may have that.
pub(super) fn own_log(caller: &Caller, view: &View, database: &Remains) -> Option<Remains> {
    let Branch { place, head, .. } = &database.branch;
    let places = [Companion::Wal, Companion::Journal].into_iter().filter_map(|it| it.place_beside(place));
    let logs = places.flat_map(|it| Vec::from_iter(view.restorable(it.parent, Some(&it.name))));
    let is_own = |log: &Remains| note_on(log).is_some_and(|note| note.was_written_for(&head.body));
    logs.filter(|log| is_own(log) && may_have(caller, view, log)).max_by_key(Remains::order)
}

/// Whether a deleted `log` and the last version of `database` were a pair. SQLite would write any other log over later commits.
///
/// Its note may say. Failing that, they must have been in the tree together. If the database was saved after the log, that save must not have been SQLite's,
/// which claims the name, and the log must have gone with the database, and not because of that save.
fn is_log_of(log: &Remains, database: &Branch) -> bool {
    match note_on(log).filter(LogNote::is_exact) {
        Some(note) if note.was_written_for(&database.head.body) => return true,
        Some(note) if !note.names(&database.head.body) => return false,
        _ => {}
    }
    let (saved, logged) = (&database.head, log.branch.head.lamport);
    let went_together = database.removal().is_some_and(|gone| {
        let (stood, apart) =
            (log.by.seconds.abs_diff(saved.by.seconds), gone.by.seconds.abs_diff(log.by.seconds));
        // One site's clock is surer than the order of its log, in which a delete may come late.
        let is_later = gone.by.site == log.by.site && gone.by.seconds > log.by.seconds;
        gone.lamport <= removed_at(log) && !is_later || apart < TOGETHER_SECONDS && apart < stood
    });
    was_beside(log, database)
        && (saved.lamport <= logged || saved.claim <= logged && (saved.depth == 0 || went_together))
}

/// The time that a deleted directory had: the last that it was given, unless something has come into it since.
pub(super) fn date_of(view: &View, directory: &Remains) -> Time {
    let (id, head) = (directory.seen.object, &directory.branch.head);
    let dated = view.dated_at(id).unwrap_or(head.lamport);
    let later = view.restorable(id, None).map(|it| it.branch.arrival).filter(|it| it.lamport > dated);
    later.map(|it| Time::from_parts(it.by.seconds, 0)).max().unwrap_or(head.mtime)
}

/// Whether `dir` is a new directory with nothing in it but what `old` had, as a restore makes it, or leaves it if interrupted.
pub(super) fn is_remake(view: &View, dir: &Item, old: &Remains) -> bool {
    let was_in_old = |listed: Listed| {
        let mut gone = view.restorable(old.seen.object, Some(&listed.name));
        view.stat(listed.ino).is_ok_and(|item| gone.any(|it| it.branch.head.body == item.body))
    };
    dir.seen.object != old.seen.object && view.list_all(dir.ino).all(was_in_old)
}

/// The last of `deleted`, which has the latest first, to have been shown under the name itself and not as a copy.
pub(super) fn holder(deleted: &[Remains]) -> Option<&Remains> {
    let group = side_by_side(deleted.iter());
    let Some(last) = group.iter().find(|it| it.branch.pinned_from.is_none()) else { return deleted.first() };
    let at_once = group.iter().filter(|it| it.by.seconds.abs_diff(last.by.seconds) <= TOGETHER_SECONDS);
    at_once.copied().min_by_key(|it| {
        (
            it.branch.pinned_from.is_some(),
            !is_directory(it),
            Reverse(it.branch.head.claim),
            it.branch.arrival.rank(),
        )
    })
}

/// The directories among `deleted`, the holder first.
pub(super) fn directories(deleted: &[Remains]) -> Vec<&Remains> {
    let (holder, mut dirs) = (holder(deleted), Vec::from_iter(deleted.iter().filter(|it| is_directory(it))));
    dirs.sort_by_key(|dir| Some(*dir) != holder);
    dirs
}

/// The last file of one name and its conflict copies, the holder first. Files that had the name before them are their past.
fn last_files(deleted: &[Remains]) -> Vec<&Remains> {
    let holder = holder(deleted).filter(|it| !is_directory(it));
    let mut files: Vec<&Remains> = Vec::new();
    for file in holder.into_iter().chain(side_by_side(deleted.iter().filter(|it| !is_directory(it)))) {
        let Branch { head, attrs, .. } = &file.branch;
        if !files.iter().any(|it| it.branch.head.body == head.body && it.branch.attrs.same_access(attrs)) {
            files.push(file);
        }
    }
    files
}

/// The first of `deleted`, and those that were all in the tree at one time with it.
fn side_by_side<'a>(deleted: impl Iterator<Item = &'a Remains>) -> Vec<&'a Remains> {
    let mut group: Vec<&Remains> = Vec::new();
    for remains in deleted {
        if group.iter().all(|later| was_beside(remains, &later.branch)) {
            group.push(remains);
        }
    }
    group
}

/// Whether `other` had come before `gone` went.
fn was_beside(gone: &Remains, other: &Branch) -> bool {
    let is_copy = other.pinned_from.is_some();
    // Pinning a copy, which the delete of its original does, counts as its arrival.
    let came = if is_copy { other.head.lamport.min(other.arrival.lamport) } else { other.arrival.lamport };
    let was_asked_for = gone.branch.removal().is_some_and(|removal| !removal.absorbed);
    was_asked_for && (removed_at(gone) > came || is_copy && removed_at(gone) == came)
}

/// Whether `gone` went in the very step that brought what is shown.
fn was_replaced(gone: &Remains, shown: Option<&Branch>) -> bool {
    gone.branch.removal().is_some_and(|removal| removal.absorbed)
        || shown.is_some_and(|it| it.arrival.lamport == removed_at(gone))
}

/// Whether `item` is `file` brought back, perhaps with later changes.
fn has_held(caller: &Caller, view: &View, item: &Item, file: &Remains) -> bool {
    // Anybody else's file is another, whatever it holds.
    let is_it = |body: &Body, attrs: &Attrs| {
        *body == file.branch.head.body && [file.branch.attrs.uid, caller.uid].contains(&attrs.uid)
    };
    is_it(&item.body, &item.attrs)
        || item.seen.object != file.seen.object
            && view.versions(item.seen, caller.as_reader()).any(|past| is_it(&past.version.body, &past.attrs))
}

/// The names under which the directory `old` may come back into `parent`, the best first.
pub(super) fn names_for(view: &View, parent: &Item, old: &Remains) -> impl Iterator<Item = Name> + use<> {
    // A directory that has been removed is still shown while something is in it.
    let at = view.inodes_of(old.seen.object).first().and_then(|ino| view.locate(*ino));
    let shown = at.filter(|at| at.dir == parent.ino).map(|at| at.name);
    shown.into_iter().chain([old.name().clone()]).chain(names_beside(view, old))
}

/// Whether `item`, in `parent`, is a directory with the access that `old` had, or that a restore by the caller gives it.
pub(super) fn can_stand_for(caller: &Caller, parent: &Item, item: &Item, old: &Remains) -> bool {
    let (had, has) = (&old.branch.attrs, &item.attrs);
    item.body.is_directory()
        && (has.same_access(had) || has.same_access(&caller.nearest_attrs(had, true, &parent.attrs)))
}

/// Other names for it, which are the same at every site and on every run.
fn names_beside(view: &View, remains: &Remains) -> impl Iterator<Item = Name> + Clone + use<> {
    let (by, name) = (remains.branch.head.by, remains.name().clone());
    let site = site_name(view, by.site);
    let at =
        move |later| attributed_name(&name, &site, Time::from_parts(by.seconds.saturating_add(later), 0));
    (0..NAMES_BESIDE).map(at)
}

fn removed_at(remains: &Remains) -> Lamport {
    remains.branch.removal().expect("remains have been removed").lamport
}

pub(super) fn is_directory(remains: &Remains) -> bool {
    remains.branch.head.body.is_directory()
}

/// A file whose directory has been opened up since it was deleted comes back for its owner alone.
pub(super) fn goods(view: &View, remains: &Remains) -> Imported {
    let Branch { head, attrs, place, .. } = &remains.branch;
    let attrs = view.attrs_for_restore(head, attrs.clone(), place.parent);
    Imported { name: remains.name().clone(), body: head.body.clone(), mtime: head.mtime, attrs }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_removal_reaches_back_to_the_last_long_pause_even_if_the_clock_was_set_back() {
        let start = |seconds: &[i64], end: (u64, i64)| {
            let deletes = (1..).map(Lamport).zip(seconds.iter().copied()).map(|it| (it, LONG_AGO)).collect();
            start_of_run(&deletes, (Lamport(end.0), end.1)).0
        };
        assert_eq!(start(&[10, 500, 550, 610, 611, 612, 900], (6, 612)), 2);
        assert_eq!(start(&[10, 500, 550, 610, 611, 800, 900], (6, 800)), 6);
        assert_eq!(start(&[10, 5000, 5001, 1400], (4, 1400)), 2);
    }

    #[test]
    fn a_file_that_came_and_went_in_a_pause_does_not_shorten_it() {
        let start = |made| {
            let deletes = [(2, 0, 1), (4, 40, made), (5, 80, 1)];
            let deletes =
                deletes.map(|(entry, seconds, made)| ((Lamport(entry), seconds), (Lamport(made), -9)));
            start_of_run(&deletes.into(), (Lamport(6), 80)).0
        };
        assert_eq!([1, 3, 4].map(start), [2, 4, 4]);
    }

    #[test]
    fn a_file_that_overtook_a_delete_in_the_log_came_after_it_unless_the_two_were_made_together() {
        let start = |(first, second)| {
            let deletes = [(3, 0, (1, first)), (4, 40, (2, second)), (5, 80, (1, first))];
            let deletes = deletes.map(|(entry, at, made)| ((Lamport(entry), at), (Lamport(made.0), made.1)));
            start_of_run(&deletes.into(), (Lamport(6), 80)).0
        };
        assert_eq!([(-9, 0), (-9, 2)].map(start), [4, 4]);
        assert_eq!([(-9, -1), (0, 0), (3000, 3600)].map(start), [3, 3, 3]);
    }
}
