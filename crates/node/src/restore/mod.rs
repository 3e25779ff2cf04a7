//! Bringing back a version, a deleted file, or all that was deleted with a directory.
//!
//! What comes back is saved or made anew, by the caller. So nothing is overwritten for good, other sites
//! see ordinary changes, and two sites that restore the same thing end up with one.
//!
//! A path only says where to look. What is found there goes back into the directory that it was deleted from, or into one
//! with the same access, and never into just any that has the name now.

mod bytes;
mod choice;
mod comparison;
mod remainder;
mod steps;
pub(crate) mod to_time;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use hawser_content::Purpose;
use hawser_model::{Action, AttrChange, Attrs, Body, Entry, Lamport, Name, ObjectId, Special, Time};
use hawser_tree::{
    At, Call, Companion, Imported, Ino, Item, PastVersion, Plan, Remains, Target, UNFINISHED_XATTR, View,
};
use hawser_wan::Waiting;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::block_in_place;

use self::choice::{
    Contents, Line, can_stand_for, contents, date_of, directories, goods, holder, is_directory, is_remake,
    names_for,
};
use self::comparison::Goal;
pub(crate) use self::remainder::is_all_back;
use crate::RestoreReport;
use crate::access::Caller;
use crate::history::Spot;
use crate::serve::Node;
use crate::status::spell;

/// Few enough that a save never queues long behind them.
const FILES_AT_ONCE: usize = 64;

/// How many of the things that could not be restored are named, and of those that got another name or other rights.
const MAX_EXCUSES: usize = 10_000;

const DENIED: &str = "permission denied";

const WRITING: &str = "somebody at this site is writing to it";

const LOCKED: &str = "a program at this site has it locked\nhint: close that program, and repeat the command";

const HAS_LOG: &str = "it has a -wal or -journal file, which would damage any other version of a database\nhint: open and close the database, or move that file away";

const JUST_GONE: &str = "its delete is not in the history yet\nhint: repeat the command; if that does not help, see `hawser status`";

pub(crate) const CHANGED_SINCE_SHOWN: &str = "it has changed since you looked, so nothing was done";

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
    /// One version, as a new file of this name in the same directory.
    Beside(String, Name),
    /// One version, unless it would replace another than these.
    Over(String, Vec<String>),
}

/// One restore under way.
struct Restorer<'a> {
    node: &'a Node,
    caller: &'a Caller,
    progress: &'a watch::Sender<Waiting>,
    report: RestoreReport,
    /// The directories that it or an interrupted one has made, with the times that they are to have once they are filled.
    dates: BTreeMap<Ino, Time>,
    /// What the steps that it has taken were to achieve.
    goals: Vec<(Vec<Name>, Goal)>,
}

/// A shown directory that is to be filled.
struct Destination {
    dir: Item,
    path: Vec<Name>,
    /// The deleted directories that it stands for.
    predecessors: Vec<ObjectId>,
}

impl Destination {
    fn path_of(&self, name: &Name) -> Vec<Name> {
        [&self.path[..], std::slice::from_ref(name)].concat()
    }

    /// Several deleted directories may come back as one.
    fn add_to(self, targets: &mut BTreeMap<Ino, Self>) {
        match targets.get_mut(&self.dir.ino) {
            Some(same) => same.predecessors.extend(self.predecessors),
            None => drop(targets.insert(self.dir.ino, self)),
        }
    }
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
        let mut restorer =
            Restorer { node: self, caller, progress, report, dates: BTreeMap::new(), goals: Vec::new() };
        let outcome = restorer.run(path, what).await.and(restorer.set_dates().await);
        restorer.compare();
        outcome.map(|()| restorer.report).map_err(|error| format!("{}: {error}", spell(path)))
    }
}

impl Restorer<'_> {
    fn read<T>(&self, read: impl FnOnce(&View) -> T) -> T {
        block_in_place(|| read(&self.node.site.view().tree()))
    }

    async fn run(&mut self, path: &[Name], what: &Restore) -> Result<(), String> {
        let trail = self.read(|view| {
            let trail = Spot::trail(self.caller, view, path).map_err(|error| error.to_string())?;
            let is_unclear = matches!(what, Restore::Deleted { .. }) && has_just_gone(view, &trail, path);
            if is_unclear { Err(JUST_GONE.to_owned()) } else { Ok(trail) }
        })?;
        let spot = &trail[path.len()];
        let (file, had, parent) = match (what, &spot.shown, holder(&spot.deleted)) {
            (Restore::Version(id) | Restore::Beside(id, _) | Restore::Over(id, _), shown, _) => {
                let past = self.read(|view| spot.version(self.caller, view, id))?;
                let deleted = self.read(|view| spot.deleted_with(self.caller, view, &past));
                let parent = match deleted {
                    Some(remains) => Some(self.make_way(&trail, path, remains).await?),
                    None => None,
                };
                // It stays out of a directory that merely has the name of the one that it was deleted from.
                let parent = parent.filter(|it| shown.is_none() || it.path != path[..path.len() - 1]);
                let (name, above) = path.split_last().expect("the root has no versions");
                let (parent, name) = match (what, parent) {
                    (Restore::Beside(_, name), None) => {
                        let dir = trail[above.len()].shown_dir().ok_or("it has just changed")?.clone();
                        (Destination { dir, path: above.to_vec(), predecessors: Vec::new() }, name.clone())
                    }
                    (Restore::Beside(_, name), Some(parent)) => (parent, name.clone()),
                    (_, Some(parent)) => (parent, name.clone()),
                    (Restore::Over(_, seen), None) if !self.shows_one_of(spot, seen) => {
                        return Err(CHANGED_SINCE_SHOWN.into());
                    }
                    (_, None) => return self.replace(path, spot, past).await,
                };
                let PastVersion { version, attrs, .. } = past;
                let had = attrs.clone();
                let attrs = self.read(|view| view.attrs_for_restore(&version, attrs, parent.dir.seen.object));
                let last =
                    spot.deleted.iter().find(|it| !is_directory(it)).map_or(&had, |it| &it.branch.attrs);
                let attrs = self.undoing_no_chown(spot, attrs, last, version.lamport);
                (Imported { name, body: version.body, mtime: version.mtime, attrs }, had, parent)
            }
            (_, Some(shown), _) if !shown.body.is_directory() && !spot.deleted.iter().any(is_directory) => {
                return Err("it is not deleted\nhint: give --version, from `hawser history`".into());
            }
            (_, None, Some(last)) if !is_directory(last) => (
                self.read(|view| goods(view, last)),
                last.branch.attrs.clone(),
                self.make_way(&trail, path, last).await?,
            ),
            (Restore::Deleted { since }, ..) => return self.restore_directory(&trail, path, *since).await,
        };
        if self.read(|view| view.lookup(parent.dir.ino, &file.name).is_ok()) {
            return Err(format!("its place, {}, is in use", spell(&parent.path_of(&file.name))));
        }
        let database = holder(&spot.deleted).filter(|it| it.branch.head.body == file.body);
        let log = database.and_then(|it| self.read(|view| choice::own_log(self.caller, view, it)));
        let log = log.filter(|it| self.read(|view| view.lookup(parent.dir.ino, it.name()).is_err()));
        let log = log.as_ref().map(|it| (self.read(|view| goods(view, it)), &it.branch.attrs));
        self.make(&parent, [(file, &had)].into_iter().chain(log).collect(), true)
            .await?
            .pop()
            .map_or(Ok(()), |(_, excuse)| Err(excuse))
    }

    async fn restore_directory(
        &mut self,
        trail: &[Spot],
        path: &[Name],
        since: Option<Duration>,
    ) -> Result<(), String> {
        let (spot, mut targets) = (&trail[path.len()], BTreeMap::new());
        let removed = directories(&spot.deleted);
        let line = match since {
            Some(since) => {
                let seconds =
                    Time::from(SystemTime::now()).parts().0.saturating_sub_unsigned(since.as_secs());
                // What came before this clock was put forward is dated that much too early.
                let heard = self.node.earliest_date_within(since).await;
                Line::Moment {
                    seconds,
                    news: block_in_place(|| self.node.site.view().log().deletes_since(heard)),
                    held: block_in_place(|| self.node.site.view().log().held_before_states(heard)),
                }
            }
            None => self
                .read(|view| Line::before_last_removal(view, spot))
                .ok_or("it is not deleted\nhint: give --since 1h for what was deleted from it")?,
        };
        if let (Some(dir), Some(_)) = (spot.shown_dir(), since) {
            Destination { dir: dir.clone(), path: path.to_vec(), predecessors: Vec::new() }
                .add_to(&mut targets);
        }
        for old in removed {
            if targets.is_empty() || line.admits(old) {
                let parent = self.make_way(trail, path, old).await?;
                self.enter(&parent, old).await?.add_to(&mut targets);
            }
        }
        self.refill(targets.into_values().collect(), &line).await
    }

    /// Whether what has the name at `spot` has the bytes of one of these versions.
    fn shows_one_of(&self, spot: &Spot, ids: &[String]) -> bool {
        let mut versions =
            ids.iter().filter_map(|id| self.read(|view| spot.version(self.caller, view, id)).ok());
        spot.shown.as_ref().is_some_and(|shown| versions.any(|it| it.version.body == shown.body))
    }

    /// Saves an old version over the one shown.
    async fn replace(
        &mut self,
        path: &[Name],
        spot: &Spot,
        PastVersion { version, attrs, .. }: PastVersion,
    ) -> Result<(), String> {
        let shown = spot.shown.as_ref().ok_or("it has just changed")?;
        let (at, is_open) = self.read(|view| (view.locate(shown.ino), view.is_being_written(shown.ino)));
        let at = at.filter(|_| !shown.body.is_directory()).ok_or("a directory has its name")?;
        if is_open || self.node.being_written().await.contains(&shown.ino) {
            return Err(WRITING.into());
        }
        let database = self.read(|view| view.database_of(&shown.place)).map(|(_, database)| database.ino);
        let unlocked = Vec::from_iter(database.into_iter().chain([shown.ino]));
        if self.read(|view| unlocked.iter().any(|file| view.is_locked(*file))) {
            return Err(LOCKED.into());
        }
        if self.read(|view| has_log(view, shown)) {
            return Err(HAS_LOG.into());
        }
        // Programs that go by modification times must notice.
        let mtime = SystemTime::now().into();
        let mut plan = Plan { premises: vec![(at.clone(), shown.clone())], unlocked, ..Plan::default() };
        let attrs = self.read(|view| view.attrs_for_restore(&version, attrs, shown.place.parent));
        // Saved in place, the old bytes would be open to whoever may read the present file.
        let is_as_private = admits_no_more(&shown.attrs, &attrs);
        // And a program that runs from the file would go on in another's code.
        let claim = match self.node.fs.get() {
            Some(fs) => Some(fs.claim_for_writing(shown.ino).await),
            None => None,
        };
        let in_place = is_as_private && claim.as_ref().is_none_or(Option::is_some);
        let mut is_altered = false;
        let mut target =
            Target { at: Some(at.clone()), body: Some(version.body.clone()), ..Target::default() };
        if let (Body::File(_), Body::File(content), true) = (&shown.body, &version.body, in_place) {
            let changes = self.changes_with_bytes(&shown.attrs, &attrs);
            plan.calls.push(Call::overwrite(shown.ino, *content, mtime));
            plan.calls.extend((!changes.is_empty()).then_some(Call::SetAttrs {
                ino: shown.ino,
                changes,
                atime: None,
            }));
        } else {
            let dir = self.read(|view| view.stat(at.dir)).map_err(|error| error.to_string())?;
            let are_files = matches!((&shown.body, &version.body), (Body::File(_), Body::File(_)));
            let attrs = self.undoing_no_chown(spot, attrs, &shown.attrs, version.lamport);
            let attrs = if are_files { within(attrs, &shown.attrs) } else { attrs };
            let thing = Imported { name: at.name.clone(), body: version.body.clone(), mtime, attrs };
            let thing = self.as_callers(&dir, thing)?;
            is_altered = !thing.attrs.same_access(&shown.attrs);
            target = Target::exactly(at.dir, thing.clone());
            plan.goods.push((at.dir, thing));
            plan.calls.push(Call::Unlink(at, None));
        }
        if !self.read(|view| self.caller.may_call(view, &plan.calls[0])) {
            return Err(DENIED.into());
        }
        let _pin = self.recall(&version.body).await?;
        self.secure_and_carry_out(Plan { is_final: true, ..plan }, [&version.body]).await?;
        self.goals.push((path.to_vec(), Goal::Is(target)));
        self.report.restored += 1;
        self.report.altered.extend(is_altered.then(|| self.report.path.clone()));
        Ok(())
    }

    /// The `old` attributes of a version that was `saved` then, for a path whose last file has the `present` ones.
    /// A restore or a copy makes a file anew, so the `chown` may have been of any that has had the path.
    fn undoing_no_chown(&self, spot: &Spot, old: Attrs, present: &Attrs, saved: Lamport) -> Attrs {
        let files = spot.shown.iter().map(|it| it.seen).chain(spot.deleted.iter().map(|it| it.seen));
        let is_taken = old.uid != present.uid
            && self.was_given_away(&files.map(|it| it.object).collect(), old.uid, saved);
        if is_taken { without_former_owner(old, present) } else { old }
    }

    /// Whether any of `files` has been given to another than `owner` since then. To replace it with one's own takes nothing from them.
    /// Nor does a `chown` of a later file that never was theirs.
    fn was_given_away(&self, files: &BTreeSet<ObjectId>, owner: u32, since: Lamport) -> bool {
        let new_owner = |changes: &[AttrChange]| {
            changes.iter().rev().find_map(|it| if let AttrChange::Uid(uid) = it { Some(*uid) } else { None })
        };
        let (mut made_for_others, mut theirs, mut given) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        let (rows, now) = (self.node.site.view(), SystemTime::now().into());
        let mut note = |entry: &Entry| {
            for op in entry.ops.iter().filter(|op| entry.lamport > since && files.contains(&op.seen.object)) {
                let (uid, if_other) = match &op.action {
                    Action::Create { attrs, .. } => (Some(attrs.uid), &mut made_for_others),
                    Action::SetAttrs(changes) => (new_owner(changes), &mut given),
                    Action::SetAccess(access) => (new_owner(&access.changes), &mut given),
                    Action::ReplaceAttrs(attrs) if attrs.uid == owner || attrs.uid != entry.uid => {
                        (Some(attrs.uid), &mut given)
                    }
                    _ => continue,
                };
                let set = if uid == Some(owner) { &mut theirs } else { if_other };
                set.extend(uid.map(|_| op.seen.object));
            }
        };
        block_in_place(|| rows.log().entries_after(Time(0), now).for_each(|(entry, _)| note(&entry)));
        given.iter().any(|file| theirs.contains(file) || !made_for_others.contains(file))
    }

    /// What changes in a file with `present` attributes when it is given the bytes of a version with `old` ones.
    fn changes_with_bytes(&self, present: &Attrs, old: &Attrs) -> Vec<AttrChange> {
        let (mut changes, mark) = (self.caller.toll_for_writing(present), old.xattrs.get(UNFINISHED_XATTR));
        if mark != present.xattrs.get(UNFINISHED_XATTR) {
            changes.push(AttrChange::Xattr { name: UNFINISHED_XATTR.into(), value: mark.cloned() });
        }
        changes
    }

    /// Brings back the deleted directories above `thing`, which is at the end of `trail`, and returns the one to put it in.
    async fn make_way(
        &mut self,
        trail: &[Spot],
        path: &[Name],
        thing: &Remains,
    ) -> Result<Destination, String> {
        let (mut depth, mut parent, mut missing) = (path.len() - 1, thing.branch.place.parent, Vec::new());
        while let Some(old) = trail[depth].deleted.iter().find(|it| it.seen.object == parent) {
            (depth, parent) = (depth - 1, old.branch.place.parent);
            missing.push(old);
        }
        let dir =
            trail[depth].shown_dir().expect("a trail passes only shown and deleted directories").clone();
        let mut target = Destination { dir, path: path[..depth].to_vec(), predecessors: Vec::new() };
        for old in missing.into_iter().rev() {
            target = self.enter(&target, old).await?;
        }
        Ok(target)
    }

    /// Finds or makes the directory that is to stand for `old`. If something else has its name, it goes beside that.
    async fn enter(&mut self, parent: &Destination, old: &Remains) -> Result<Destination, String> {
        let attrs = &old.branch.attrs;
        let fits = |item: &Item| can_stand_for(self.caller, &parent.dir, item, old);
        for name in self.read(|view| names_for(view, &parent.dir, old)) {
            let path = parent.path_of(&name);
            if self.read(|view| view.lookup(parent.dir.ino, &name).is_err()) {
                let thing = Imported { name: name.clone(), ..self.read(|view| goods(view, old)) };
                if let Some((_, excuse)) = self.make(parent, vec![(thing, attrs)], true).await?.pop() {
                    return Err(excuse);
                }
                if name != *old.name() {
                    self.note_other_name(&path);
                }
            }
            if let Some(dir) = self.read(|view| view.lookup(parent.dir.ino, &name).ok()).filter(fits) {
                let may_date = self.caller.is_administrator() || self.caller.uid == dir.attrs.uid;
                if may_date && !self.dates.contains_key(&dir.ino) {
                    let date =
                        |view: &View| is_remake(view, &dir, old).then(|| (dir.ino, date_of(view, old)));
                    self.dates.extend(self.read(date));
                }
                self.hand_on_quota(old.seen.object, dir.ino, &path).await?;
                return Ok(Destination { dir, path, predecessors: vec![old.seen.object] });
            }
        }
        Err("its name is in use by something with other rights".into())
    }

    /// Puts back all beneath these directories that was deleted after `line`.
    async fn refill(&mut self, mut pending: Vec<Destination>, line: &Line) -> Result<(), String> {
        while let Some(target) = pending.pop() {
            let Contents { files, deleted_dirs, shown_dirs, left_out, has_hidden } =
                self.read(|view| contents(self.caller, view, &target.dir, &target.predecessors, line));
            left_out.iter().for_each(|(name, excuse)| self.leave_out(&target.path_of(name), excuse));
            // A batch may end between the parts of a shapefile, which only a common draft keeps together.
            let is_final = files.len() <= FILES_AT_ONCE;
            for files in files.chunks(FILES_AT_ONCE) {
                let things = files.iter().map(|(name, old)| {
                    (Imported { name: name.clone(), ..self.read(|view| goods(view, old)) }, &old.branch.attrs)
                });
                let excuses = self.make(&target, things.collect(), is_final).await?;
                self.progress
                    .send_replace(Waiting::Nodes(format!("the restore: {} done", self.report.restored)));
                for (name, old) in files {
                    match excuses.iter().find(|(other, _)| other == name) {
                        Some((_, excuse)) => self.leave_out(&target.path_of(name), excuse),
                        None if name != old.name() => self.note_other_name(&target.path_of(name)),
                        None => {}
                    }
                }
            }
            if has_hidden {
                self.leave_out(&target.path, &hawser_past::Excuse::Hidden.to_string());
            }
            let mut inner = BTreeMap::new();
            for (name, dir) in shown_dirs {
                Destination { dir, path: target.path_of(&name), predecessors: Vec::new() }.add_to(&mut inner);
            }
            for old in deleted_dirs {
                match self.enter(&target, &old).await {
                    Ok(entered) => entered.add_to(&mut inner),
                    Err(excuse) => self.leave_out(&target.path_of(old.name()), &excuse),
                }
            }
            pending.extend(inner.into_values());
        }
        Ok(())
    }

    /// Makes those of `things` that it can, and says why not for each of the others. Each comes with the attributes that it had.
    /// A final batch is sealed at once: as a draft it could be caught by a backup, and be made a second time.
    async fn make(
        &mut self,
        target: &Destination,
        things: Vec<(Imported, &Attrs)>,
        is_final: bool,
    ) -> Result<Vec<(Name, String)>, String> {
        let (dir, mut altered) = (&target.dir, Vec::new());
        let (mut plan, mut excuses, mut pins) =
            (Plan { is_final, ..Plan::default() }, Vec::new(), Vec::new());
        for (thing, had) in things {
            let name = thing.name.clone();
            let prepare = async {
                let thing = self.as_callers(dir, thing)?;
                pins.push(self.recall(&thing.body).await?);
                Ok(thing)
            };
            match prepare.await {
                Ok(thing) => {
                    altered.extend((thing.attrs != *had).then(|| spell(&target.path_of(&name))));
                    plan.goods.push((dir.ino, thing));
                }
                Err(excuse) => excuses.push((name, excuse)),
            }
        }
        let database_of = |name: &Name| self.read(|view| view.lookup(dir.ino, &Companion::of(name)?.1).ok());
        plan.unlocked =
            plan.goods.iter().filter_map(|(_, thing)| Some(database_of(&thing.name)?.ino)).collect();
        // The directory's permissions were checked, and must not have changed since.
        let at: Option<At> = self.read(|view| view.locate(dir.ino));
        plan.premises.extend(at.map(|at| (at, dir.clone())));
        let bodies: Vec<Body> = plan.goods.iter().map(|(_, thing)| thing.body.clone()).collect();
        let goal = |(dir, thing): &(Ino, Imported)| {
            (target.path_of(&thing.name), Goal::Is(Target::exactly(*dir, thing.clone())))
        };
        let goals = Vec::from_iter(plan.goods.iter().map(goal));
        if !bodies.is_empty() {
            self.secure_and_carry_out(plan, &bodies).await?;
        }
        self.goals.extend(goals);
        self.report.restored += bodies.len() as u64;
        self.report.altered.extend(altered);
        self.report.altered.truncate(MAX_EXCUSES);
        Ok(excuses)
    }

    /// Has the quota of the deleted `folder`, if it has one, follow `dir` from now on.
    async fn hand_on_quota(&mut self, folder: ObjectId, dir: Ino, path: &[Name]) -> Result<(), String> {
        if self.read(|view| view.has_quota_by_place(folder)) {
            self.node
                .carry_out(self.caller, Plan { restored: Some((folder, dir)), ..Plan::default() })
                .await?;
            self.goals.push((path.to_vec(), Goal::HasQuotaOf(folder, dir)));
        }
        Ok(())
    }

    async fn set_dates(&self) -> Result<(), String> {
        let call =
            |&(&ino, &time): &_| Call::SetAttrs { ino, changes: vec![AttrChange::Mtime(time)], atime: None };
        for dates in Vec::from_iter(&self.dates).chunks(FILES_AT_ONCE) {
            let calls =
                self.read(|view| dates.iter().filter(|it| view.stat(*it.0).is_ok()).map(call).collect());
            self.node.carry_out(self.caller, Plan { calls, ..Plan::default() }).await?;
        }
        Ok(())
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
            self.report.excuses.push(format!("{}: {}", spell(path), excuse.replace("\nhint: ", "; ")));
        }
    }

    fn note_other_name(&mut self, path: &[Name]) {
        if self.report.renamed.len() < MAX_EXCUSES {
            self.report.renamed.push(spell(path));
        }
    }
}

/// Whether the last thing to have had `path` has gone in a draft. What the history has under that name is then older.
fn has_just_gone(view: &View, trail: &[Spot], path: &[Name]) -> bool {
    let ([.., parent, spot], Some(name)) = (trail, path.last()) else { return false };
    let is_logged = |object| spot.deleted.iter().any(|it| it.seen.object == object);
    spot.shown.is_none() && !parent.dirs.iter().flat_map(|dir| view.vacated_by(*dir, name)).all(is_logged)
}

/// Whether all who may read a file with `new` could read one with `old`.
fn admits_no_more(new: &Attrs, old: &Attrs) -> bool {
    let is_for_all = old.mode & 0o444 == 0o444 && old.acl().is_none();
    is_for_all || new.uid == old.uid && old.admits_all_of(new, 0o4)
}

/// The `old` attributes of a file that has been taken from their owner. It is root's if they shut out the `present` owner.
fn without_former_owner(mut old: Attrs, present: &Attrs) -> Attrs {
    old.uid = if old.grants(present.uid, &[present.gid], 0o4) { present.uid } else { 0 };
    old.mode &= !0o6000;
    old.xattrs.remove(&b"security.capability"[..]);
    old
}

/// The `old` attributes, cut down to give nobody a right to read or write that the `present` ones withhold.
fn within(old: Attrs, present: &Attrs) -> Attrs {
    let modes = [old.mode, old.mode & (present.mode | !0o066)].map(|mode| Attrs { mode, ..old.clone() });
    let fits = |attrs: &Attrs| [0o4, 0o2].into_iter().all(|right| present.admits_all_of(attrs, right));
    modes.into_iter().find(fits).unwrap_or(Attrs { mode: old.mode & !0o077, ..old })
}

/// Whether a file has a write-ahead log or a journal with anything in it.
fn has_log(view: &View, file: &Item) -> bool {
    let mut logs =
        [Companion::Wal, Companion::Journal].into_iter().flat_map(|it| view.companion_of(&file.place, it));
    logs.any(|it| matches!(it.body, Body::File(content) if content.size > 0))
}
