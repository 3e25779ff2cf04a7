//! Bringing back a version, a deleted file, or all that was deleted with a directory.
//!
//! What comes back is saved or made anew, by the caller. So nothing is overwritten for good, other sites
//! see ordinary changes, and two sites that restore the same thing end up with one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use hawser_content::Purpose;
use hawser_model::{Attrs, Body, Name, Special, Time};
use hawser_tree::{At, Call, Imported, Item, PastVersion, Plan, Remains, Stamp, View, attributed_name};
use hawser_wan::Waiting;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::block_in_place;

use crate::RestoreReport;
use crate::access::Caller;
use crate::history::Spot;
use crate::serve::Node;
use crate::status::spell;
use crate::who::site_name;

/// Deletes by one user with no longer pause between them are taken for one act.
const PAUSE_SECONDS: i64 = 60;

/// Files that left one name within this of each other were a file and its conflict copies.
const TOGETHER_SECONDS: u64 = 2;

/// Few enough that a save never queues long behind them.
const FILES_AT_ONCE: usize = 64;

/// How many of the things that could not be restored are named.
const MAX_EXCUSES: usize = 100;

const NAMES_AT_ONCE: usize = 4096;

const DENIED: &str = "permission denied";

/// What to bring back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Restore {
    /// One version of a file, by [`crate::VersionReport::id`].
    Version(String),
    /// A deleted file, or a deleted directory with all that was deleted along with it.
    Deleted {
        /// Instead, all beneath a directory that was deleted within this time.
        since: Option<Duration>,
    },
}

/// One restore under way.
struct Restorer<'a> {
    node: &'a Node,
    caller: &'a Caller,
    progress: &'a watch::Sender<Waiting>,
    report: RestoreReport,
}

impl Node {
    pub(crate) async fn restore(
        &self,
        caller: &Caller,
        path: &[Name],
        what: &Restore,
        progress: &watch::Sender<Waiting>,
    ) -> Result<RestoreReport, String> {
        let rows = self.with_recent_changes(caller, path).await?;
        let trail = block_in_place(|| Spot::trail(caller, &rows.tree(), path));
        drop(rows);
        // Anything may have just been deleted beneath a directory.
        if trail.is_ok_and(|trail| !trail[path.len()].dirs.is_empty()) {
            self.wan.await_logged(|_| true).await;
        }
        let report = RestoreReport { path: spell(path), ..RestoreReport::default() };
        let mut restorer = Restorer { node: self, caller, progress, report };
        let outcome = restorer.run(path, what).await;
        outcome.map(|()| restorer.report).map_err(|error| format!("{}: {error}", spell(path)))
    }
}

impl Restorer<'_> {
    fn read<T>(&self, read: impl FnOnce(&View) -> T) -> T {
        block_in_place(|| read(&self.node.site.view().tree()))
    }

    async fn run(&mut self, path: &[Name], what: &Restore) -> Result<(), String> {
        let trail =
            self.read(|view| Spot::trail(self.caller, view, path)).map_err(|error| error.to_string())?;
        let spot = &trail[path.len()];
        let is_directory = |remains: &Remains| remains.branch.head.body.is_directory();
        let file = match (what, &spot.shown, spot.deleted.first()) {
            (Restore::Version(id), shown, _) => {
                let past = self.read(|view| spot.version(self.caller, view, id))?;
                if let Some(shown) = shown {
                    return self.replace(shown, past).await;
                }
                let PastVersion { version, attrs, .. } = past;
                Imported {
                    name: path[path.len() - 1].clone(),
                    body: version.body,
                    mtime: version.mtime,
                    attrs,
                }
            }
            (_, Some(shown), _) if !shown.body.is_directory() => {
                return Err("it is not deleted\nhint: give --version, from `hawser history`".into());
            }
            (_, None, Some(last)) if !is_directory(last) => goods(holders(&spot.deleted)[0]),
            (Restore::Deleted { since }, ..) => {
                let now = Time::from(SystemTime::now()).parts().0;
                let from = match (since, spot.deleted.iter().find(|remains| is_directory(remains))) {
                    (Some(since), _) => now.saturating_sub_unsigned(since.as_secs()),
                    (None, Some(removed)) => self.read(|view| start_of_removal(view, spot, removed.by)),
                    (None, None) => {
                        return Err(
                            "it is not deleted\nhint: give --since 1h for what was deleted from it".into()
                        );
                    }
                };
                let dir = self.make_way(&trail).await?;
                return self.refill(dir, spot.clone(), path.to_vec(), from).await;
            }
        };
        let dir = self.make_way(&trail[..path.len()]).await?;
        match self.make(&dir, vec![file]).await?.pop() {
            Some((_, excuse)) => Err(excuse),
            None => Ok(()),
        }
    }

    /// Saves an old version over the one shown.
    async fn replace(
        &mut self,
        shown: &Item,
        PastVersion { version, attrs, .. }: PastVersion,
    ) -> Result<(), String> {
        let (at, is_open) = self.read(|view| (view.locate(shown.ino), view.is_being_written(shown.ino)));
        let at = at.filter(|_| !shown.body.is_directory()).ok_or("a directory has its name")?;
        if is_open {
            return Err("somebody at this site is writing to it".into());
        }
        // Programs that go by modification times must notice.
        let mtime = SystemTime::now().into();
        let mut plan = Plan { premises: vec![(at.clone(), shown.clone())], ..Plan::default() };
        // Saved in place, the old bytes would be open to whoever may read the present file.
        let is_as_private = admits_no_more(&shown.attrs, &attrs);
        if let (Body::File(_), Body::File(content), true) = (&shown.body, &version.body, is_as_private) {
            let changes = self.caller.toll_for_writing(&shown.attrs);
            plan.calls.push(Call::overwrite(shown.ino, *content, mtime));
            plan.calls.extend((!changes.is_empty()).then_some(Call::SetAttrs {
                ino: shown.ino,
                changes,
                atime: None,
            }));
        } else {
            let dir = self.read(|view| view.stat(at.dir)).map_err(|error| error.to_string())?;
            let thing = Imported { name: at.name.clone(), body: version.body.clone(), mtime, attrs };
            plan.goods.push((at.dir, self.as_callers(&dir, thing)?));
            plan.calls.push(Call::Unlink(at));
        }
        if !self.read(|view| self.caller.may_call(view, &plan.calls[0])) {
            return Err(DENIED.into());
        }
        let _pin = self.recall(&version.body).await?;
        self.secure_and_carry_out(plan, [&version.body]).await?;
        self.report.restored += 1;
        Ok(())
    }

    /// Makes the directories of `trail` that are missing, and returns the last.
    async fn make_way(&mut self, trail: &[Spot]) -> Result<Item, String> {
        let mut dir = trail[0].shown.clone().expect("the root is shown");
        for spot in &trail[1..] {
            dir = self.enter(&dir, spot).await?;
        }
        Ok(dir)
    }

    async fn enter(&mut self, parent: &Item, spot: &Spot) -> Result<Item, String> {
        if spot.shown.is_some() {
            return spot.shown_dir().cloned().ok_or("a file has the name of a directory on the way".into());
        }
        let old = spot.deleted.iter().find(|remains| remains.branch.head.body.is_directory());
        let old = goods(old.ok_or("not a directory")?);
        if let Some((_, excuse)) = self.make(parent, vec![old.clone()]).await?.pop() {
            return Err(excuse);
        }
        let made = self.read(|view| view.lookup(parent.ino, &old.name)).ok();
        made.filter(|made| made.body.is_directory()).ok_or("somebody moved it at the same moment".into())
    }

    /// Puts back all beneath a directory that was deleted at or after the second `from`, where its name is free.
    async fn refill(&mut self, dir: Item, spot: Spot, path: Vec<Name>, from: i64) -> Result<(), String> {
        let mut pending = vec![(dir, spot, path)];
        while let Some((dir, spot, path)) = pending.pop() {
            let child = |name: &Name| [&path[..], std::slice::from_ref(name)].concat();
            let Contents { files, dirs, withheld } =
                self.read(|view| contents(self.caller, view, &dir, &spot, from));
            withheld.iter().for_each(|name| self.leave_out(&child(name), DENIED));
            for files in files.chunks(FILES_AT_ONCE) {
                let excuses = self.make(&dir, files.to_vec()).await?;
                excuses.iter().for_each(|(name, excuse)| self.leave_out(&child(name), excuse));
            }
            for (name, spot) in dirs {
                match self.enter(&dir, &spot).await {
                    Ok(inner) => pending.push((inner, spot, child(&name))),
                    Err(excuse) => self.leave_out(&child(&name), &excuse),
                }
            }
        }
        Ok(())
    }

    /// Makes those of `things` that it can, and says why not for each of the others.
    async fn make(&mut self, dir: &Item, things: Vec<Imported>) -> Result<Vec<(Name, String)>, String> {
        let (mut plan, mut excuses, mut pins) = (Plan::default(), Vec::new(), Vec::new());
        for thing in things {
            let name = thing.name.clone();
            let prepare = async {
                let thing = self.as_callers(dir, thing)?;
                pins.push(self.recall(&thing.body).await?);
                Ok(thing)
            };
            match prepare.await {
                Ok(thing) => plan.goods.push((dir.ino, thing)),
                Err(excuse) => excuses.push((name, excuse)),
            }
        }
        // The directory's permissions were checked, and must not have changed since.
        let at: Option<At> = self.read(|view| view.locate(dir.ino));
        plan.premises.extend(at.map(|at| (at, dir.clone())));
        let bodies: Vec<Body> = plan.goods.iter().map(|(_, thing)| thing.body.clone()).collect();
        if !bodies.is_empty() {
            self.secure_and_carry_out(plan, &bodies).await?;
        }
        self.report.restored += bodies.len() as u64;
        Ok(excuses)
    }

    fn as_callers(&self, dir: &Item, thing: Imported) -> Result<Imported, String> {
        let is_device = matches!(thing.body, Body::Special(Special::CharDevice(_) | Special::BlockDevice(_)));
        if !self.caller.may_add_to(&dir.attrs) || is_device && !self.caller.is_administrator() {
            return Err(DENIED.into());
        }
        Ok(Imported {
            attrs: self.caller.nearest_attrs(&thing.attrs, thing.body.is_directory(), &dir.attrs),
            ..thing
        })
    }

    async fn recall(&self, body: &Body) -> Result<Option<hawser_content::Pin>, String> {
        let Some(content) = body.bytes_apart() else { return Ok(None) };
        self.node.wan.recall(content, self.progress).await.map(Some).map_err(|error| error.to_string())
    }

    async fn secure_and_carry_out(
        &self,
        plan: Plan,
        bodies: impl IntoIterator<Item = &Body>,
    ) -> Result<(), String> {
        let contents: Vec<_> = bodies.into_iter().filter_map(Body::bytes_apart).collect();
        self.node.site.secure_all(&contents, Purpose::Save).await.map_err(|error| error.to_string())?;
        self.node.carry_out(self.caller, plan).await
    }

    fn leave_out(&mut self, path: &[Name], excuse: &str) {
        self.report.left_out += 1;
        if self.report.excuses.len() < MAX_EXCUSES {
            self.report.excuses.push(format!("{}: {excuse}", spell(path)));
        }
    }
}

/// What there is to do in one directory.
#[derive(Default)]
struct Contents {
    files: Vec<Imported>,
    /// Shown or deleted.
    dirs: Vec<(Name, Spot)>,
    /// What the caller may not have back. A mere reader of the directory is not told.
    withheld: Vec<Name>,
}

fn contents(caller: &Caller, view: &View, dir: &Item, spot: &Spot, from: i64) -> Contents {
    let (rules, mut contents) = (view.genesis().names, Contents::default());
    if !caller.may_browse(&dir.attrs) {
        return contents;
    }
    let mut names = BTreeMap::<Vec<u8>, (Name, Vec<Remains>)>::new();
    let key = |name: &Name| rules.key(name.as_bytes()).into_owned();
    for remains in
        spot.dirs.iter().flat_map(|dir| view.remains(*dir, None)).filter(|it| it.by.seconds >= from)
    {
        names.entry(key(remains.name())).or_insert((remains.name().clone(), Vec::new())).1.push(remains);
    }
    let mut page = view.list(dir.ino, None, NAMES_AT_ONCE).ok();
    while let Some(hawser_tree::Page { names: listed, next }) = page {
        for listed in listed.into_iter().filter(|listed| listed.kind == hawser_model::Kind::Directory) {
            names.entry(key(&listed.name)).or_insert((listed.name, Vec::new()));
        }
        page = next.and_then(|next| view.list(dir.ino, Some(&next), NAMES_AT_ONCE).ok());
    }
    for (name, deleted) in names.into_values() {
        let spot = Spot::new(caller, view, view.lookup(dir.ino, &name).ok(), deleted);
        match (&spot.shown, spot.deleted.first()) {
            (Some(shown), _) if !shown.body.is_directory() => {}
            (None, None) => contents.withheld.extend(caller.may_add_to(&dir.attrs).then_some(name)),
            (None, Some(last)) if !last.branch.head.body.is_directory() => {
                for (rank, remains) in holders(&spot.deleted).into_iter().enumerate() {
                    let by = remains.branch.head.by;
                    let beside = attributed_name(&name, &site_name(view, by.site), by.time());
                    let name = if rank == 0 { name.clone() } else { beside };
                    if view.lookup(dir.ino, &name).is_err()
                        && contents.files.last().is_none_or(|it| it.name != name)
                    {
                        contents.files.push(Imported { name, ..goods(remains) });
                    }
                }
            }
            _ => contents.dirs.push((name, spot)),
        }
    }
    contents
}

/// The last file to have had a name, and then the conflict copies that went with it.
fn holders(deleted: &[Remains]) -> Vec<&Remains> {
    let last = deleted.iter().take_while(|remains| {
        let was_beside =
            remains.branch.removal().is_some_and(|it| it.lamport >= deleted[0].branch.arrival.lamport);
        let was_beside = was_beside || remains.seen == deleted[0].seen;
        was_beside && remains.by.seconds.abs_diff(deleted[0].by.seconds) <= TOGETHER_SECONDS
    });
    let mut holders: Vec<_> = last.filter(|remains| !remains.branch.head.body.is_directory()).collect();
    holders.sort_by_key(|Remains { branch, .. }| {
        (branch.pinned_from.is_some(), Reverse(branch.head.claim), branch.arrival.rank())
    });
    holders.dedup_by_key(|remains| &remains.branch.head.body);
    holders
}

/// Whether all who may read a file with `new` could read one with `old`.
fn admits_no_more(new: &Attrs, old: &Attrs) -> bool {
    let is_for_all = old.mode & 0o444 == 0o444 && old.acl().is_none();
    is_for_all
        || new.mode & 0o044 & !old.mode == 0 && Attrs { mode: old.mode, ..new.clone() }.same_access(old)
}

fn goods(remains: &Remains) -> Imported {
    let (head, attrs) = (&remains.branch.head, remains.branch.attrs.clone());
    Imported { name: remains.name().clone(), body: head.body.clone(), mtime: head.mtime, attrs }
}

/// When the user who removed a directory began to empty it.
fn start_of_removal(view: &View, spot: &Spot, removal: Stamp) -> i64 {
    let (mut dirs, mut seconds) = (spot.dirs.clone(), BTreeSet::new());
    while let Some(dir) = dirs.pop() {
        for Remains { seen, branch, by } in view.remains(dir, None) {
            seconds.extend(((by.site, by.uid) == (removal.site, removal.uid)).then_some(by.seconds));
            dirs.extend(branch.head.body.is_directory().then_some(seen.object));
        }
    }
    start_of_run(&seconds, removal.seconds)
}

fn start_of_run(seconds: &BTreeSet<i64>, mut start: i64) -> i64 {
    while let Some(earlier) = seconds.range(start.saturating_sub(PAUSE_SECONDS)..start).next() {
        start = *earlier;
    }
    start
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_removal_reaches_back_to_the_last_long_pause() {
        let seconds = BTreeSet::from([10, 500, 550, 610, 611, 900]);
        assert_eq!(start_of_run(&seconds, 612), 500);
        assert_eq!(start_of_run(&seconds, 800), 800);
    }
}
