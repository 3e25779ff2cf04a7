//! Turns the steps of a route into calls that the caller could have made through the mount.
//!
//! Invariant: steps share a batch only if they have no name in common, and none changes a directory that another relies on.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::time::SystemTime;

use hawser_model::{AttrChange, Attrs, Barrier, Barriers, Body, Name};
use hawser_past::{Excuse, Folder, Put, Removal, name_aside};
use hawser_tree::{At, Call, Companion, Ino, Item, Plan, RenameMode, View};

use super::{DENIED, HAS_LOG, LOCKED, Restorer, WRITING, admits_no_more, has_log};

const CHANGED: &str = "somebody has just changed it";
const NO_FOLDER: &str = "its directory was not restored";
const STAYS_OPEN: &str = "the directory that protected it has not been closed again";
const TAKEN: &str = "its name is in use";

#[derive(Clone, Copy)]
pub(super) enum Step<'a> {
    /// With its index in the route.
    Put(usize, &'a Put),
    Remove(&'a Removal),
}

/// How far a route has come.
pub(super) struct Progress {
    /// The directories that its steps have made.
    pub made: HashMap<usize, Ino>,
    /// What a later step is to move or remove, and so may be put aside if it is in the way.
    pub leaving: HashSet<Ino>,
    /// The barriers that the directories which it has made stand for. They are the caller's now, and admit nobody new.
    pub stand_ins: HashMap<Ino, Barrier>,
}

/// The calls of one step or more.
#[derive(Default)]
pub(super) struct Batch {
    /// What sets things aside is logged first. With what follows, it would be taken for an editor's save with a backup.
    pub clearing: Plan,
    pub plan: Plan,
    pub steps: usize,
    names: HashSet<(Ino, Vec<u8>)>,
    changes_directory: bool,
}

impl<'a> Step<'a> {
    pub fn path(self) -> &'a [Name] {
        match self {
            Self::Put(_, put) => &put.path,
            Self::Remove(removal) => &removal.path,
        }
    }

    /// What it changes, as the route found it.
    pub fn subject(self) -> Option<&'a Item> {
        match self {
            Self::Put(_, put) => put.now.as_ref().map(|(item, _)| item),
            Self::Remove(removal) => Some(&removal.item),
        }
    }

    pub fn new_body(self) -> Option<&'a Body> {
        let Self::Put(_, put) = self else { return None };
        Some(&put.thing.body).filter(|body| self.subject().is_none_or(|item| item.body != **body))
    }
}

impl Progress {
    /// What keeps people out of a directory now.
    fn barriers(&self, view: &View, dir: Ino) -> Barriers {
        let above = std::iter::successors(Some(dir), |dir| Some(view.locate(*dir)?.dir));
        let own =
            |dir| [view.stat(dir).ok().and_then(|it| it.attrs.barrier()), self.stand_ins.get(&dir).copied()];
        above.flat_map(own).flatten().collect()
    }

    pub fn find(&self, folder: Folder) -> Option<Ino> {
        match folder {
            Folder::Shown(dir) => Some(dir),
            Folder::Made(index) => self.made.get(&index).copied(),
        }
    }
}

impl Batch {
    /// False if `next` must wait until this has been carried out.
    pub fn add(&mut self, next: Self) -> bool {
        if self.steps > 0
            && (self.changes_directory || next.changes_directory || !self.names.is_disjoint(&next.names))
        {
            return false;
        }
        for (plan, next) in [(&mut self.clearing, next.clearing), (&mut self.plan, next.plan)] {
            plan.premises.extend(next.premises);
            plan.unlocked.extend(next.unlocked);
            plan.calls.extend(next.calls);
            plan.goods.extend(next.goods);
        }
        self.names.extend(next.names);
        (self.steps, self.changes_directory) = (self.steps + 1, next.changes_directory);
        true
    }

    /// Notes that it uses a name, in a directory whose permissions must stay as they were checked.
    fn use_name(&mut self, view: &View, at: &At) {
        self.names.insert((at.dir, view.genesis().names.key(at.name.as_bytes()).into_owned()));
        self.plan.premises.extend(view.locate(at.dir).zip(view.stat(at.dir).ok()));
    }
}

impl Restorer<'_> {
    pub(super) fn prepare(
        &self,
        view: &View,
        step: Step,
        progress: &Progress,
        unsaved: &HashSet<Ino>,
        is_running: bool,
    ) -> Result<Batch, String> {
        let mut batch = Batch::default();
        let subject = step.subject().map(|found| hold(view, found, unsaved, &mut batch)).transpose()?;
        let at = subject.as_ref().and_then(|item| view.locate(item.ino));
        let Step::Put(_, put) = step else {
            let at = at.ok_or(CHANGED)?;
            let call = if batch.changes_directory { Call::RemoveDir(at) } else { Call::Unlink(at, None) };
            return self.push(view, &mut batch, call).map(|()| batch);
        };

        let dir = progress.find(put.folder).and_then(|dir| view.stat(dir).ok()).ok_or(NO_FOLDER)?;
        let mut put = Cow::Borrowed(put);
        if !put.relies_on.is_empty() && !put.relies_on.is_subset(&progress.barriers(view, dir.ino)) {
            let opens_up = |it: &Item| {
                at.as_ref().is_some_and(|at| at.dir != dir.ino)
                    || ![0o4, 0o1].into_iter().all(|right| it.attrs.admits_all_of(&put.thing.attrs, right))
            };
            if step.new_body().is_some() {
                put.to_mut().thing.attrs.mode &= !0o077;
            } else if subject.as_ref().is_some_and(opens_up) {
                return Err(STAYS_OPEN.into());
            }
        }
        let to = match &at {
            Some(at) if !put.moves => at.clone(),
            _ => At { dir: dir.ino, name: put.thing.name.clone() },
        };
        if put.moves || subject.is_none() {
            self.clear_name(view, &to, subject.as_ref(), progress, &mut batch)?;
        }
        if matches!(put.thing.body, Body::File(_)) && (put.moves || step.new_body().is_some()) {
            hold_database(view, &to, put.database.as_ref(), unsaved, &mut batch)?;
        }
        let in_place = subject.as_ref().and_then(|item| self.calls_in_place(item, &put, is_running));
        match (in_place, at) {
            (Some(calls), at) => {
                let renaming = at.filter(|at| *at != to).map(|from| rename(view, from, to));
                // Its attributes are not the caller's to set.
                if renaming.is_none() && calls.is_empty() && subject.is_some_and(|it| !self.owns(&it.attrs)) {
                    return Err(DENIED.into());
                }
                renaming.into_iter().chain(calls).try_for_each(|call| self.push(view, &mut batch, call))?;
            }
            (None, at) => {
                at.map_or(Ok(()), |at| self.push(view, &mut batch, Call::Unlink(at, None)))?;
                batch.plan.goods.push((dir.ino, self.as_callers(&dir, put.thing.clone())?));
            }
        }
        Ok(batch)
    }

    /// Whatever has the name and is to leave it anyway takes another for now.
    fn clear_name(
        &self,
        view: &View,
        at: &At,
        subject: Option<&Item>,
        progress: &Progress,
        batch: &mut Batch,
    ) -> Result<(), String> {
        batch.use_name(view, at);
        let is_other = |there: &Item| subject.is_none_or(|it| it.ino != there.ino);
        let Some(there) = view.lookup(at.dir, &at.name).ok().filter(is_other) else { return Ok(()) };
        if !progress.leaving.contains(&there.ino) {
            return Err(TAKEN.into());
        }
        let (mut first, aside) =
            (Batch::default(), At { dir: at.dir, name: name_aside(&at.name, there.ino) });
        hold(view, &there, &HashSet::new(), &mut first)?;
        self.push(view, &mut first, rename(view, at.clone(), aside))?;
        (batch.clearing, batch.changes_directory) =
            (first.plan, batch.changes_directory || first.changes_directory);
        Ok(())
    }

    /// `None` if it has to be made anew instead.
    fn calls_in_place(
        &self,
        item: &Item,
        Put { thing, now, .. }: &Put,
        is_running: bool,
    ) -> Option<Vec<Call>> {
        let (is_owner, mut calls) = (self.owns(&item.attrs), Vec::new());
        let nearest = self.caller.nearest_attrs(&thing.attrs, thing.body.is_directory(), &Attrs::default());
        let may_set = is_owner && item.attrs != thing.attrs;
        let mut changes =
            if may_set { self.caller.settable(item.attrs.changes_to(&nearest)) } else { Vec::new() };
        if item.body != thing.body {
            // Whoever has the present file open could read the old bytes.
            let is_safe = admits_no_more(&item.attrs, &thing.attrs) && !is_running;
            let (Body::File(_), Body::File(content), true) = (&item.body, &thing.body, is_safe) else {
                return None;
            };
            calls.push(Call::overwrite(
                item.ino,
                *content,
                if is_owner { thing.mtime } else { SystemTime::now().into() },
            ));
            changes.splice(..0, self.changes_with_bytes(&item.attrs, &thing.attrs));
        } else if is_owner && now.as_ref().is_some_and(|(found, _)| found.mtime != thing.mtime) {
            changes.push(AttrChange::Mtime(thing.mtime));
        }
        calls.extend((!changes.is_empty()).then_some(Call::SetAttrs { ino: item.ino, changes, atime: None }));
        Some(calls)
    }

    pub(super) fn owns(&self, attrs: &Attrs) -> bool {
        self.caller.is_administrator() || self.caller.uid == attrs.uid
    }

    fn push(&self, view: &View, batch: &mut Batch, call: Call) -> Result<(), String> {
        // Those are made only for owners.
        if !matches!(call, Call::SetAttrs { .. }) && !self.caller.may_call_as_owner(view, &call) {
            return Err(DENIED.into());
        }
        batch.plan.calls.push(call);
        Ok(())
    }
}

/// Finds again what the route has `found`, and has `batch` rely on its being unchanged and at rest.
fn hold(view: &View, found: &Item, unsaved: &HashSet<Ino>, batch: &mut Batch) -> Result<Item, String> {
    let item = view.stat(found.ino).ok().filter(|it| (&it.body, &it.attrs) == (&found.body, &found.attrs));
    let item = item.ok_or(CHANGED)?;
    if let Some(at) = view.locate(item.ino) {
        batch.use_name(view, &at);
        batch.plan.premises.push((at, item.clone()));
    }
    if item.body.is_directory() {
        batch.changes_directory = true;
        return Ok(item);
    }
    batch.plan.unlocked.extend(at_rest(view, &item, unsaved)?);
    Ok(item)
}

/// Fails if a program is at work on a file. Otherwise returns the files that must stay unlocked while it is changed.
pub(super) fn at_rest(view: &View, item: &Item, unsaved: &HashSet<Ino>) -> Result<[Ino; 2], String> {
    let database = view.database_of(&item.place).map_or_else(|| item.clone(), |(_, database)| database);
    if view.is_being_written(item.ino) || unsaved.contains(&item.ino) {
        return Err(WRITING.into());
    } else if view.is_locked(item.ino) || view.is_locked(database.ino) {
        return Err(LOCKED.into());
    } else if has_log(view, &database) {
        return Err(HAS_LOG.into());
    }
    Ok([item.ino, database.ino])
}

/// If `log` is the name of a database's log, has `batch` rely on that database's being `expected`, and at rest.
fn hold_database(
    view: &View,
    log: &At,
    expected: Option<&Body>,
    unsaved: &HashSet<Ino>,
    batch: &mut Batch,
) -> Result<(), String> {
    let Some((_, name)) = Companion::of(&log.name) else { return Ok(()) };
    let at = At { dir: log.dir, name };
    batch.use_name(view, &at);
    let Ok(database @ Item { body: Body::File(_), .. }) = view.lookup(at.dir, &at.name) else {
        return Ok(());
    };
    if expected != Some(&database.body)
        || view.is_being_written(database.ino)
        || unsaved.contains(&database.ino)
    {
        return Err(Excuse::StaleLog.to_string());
    } else if view.is_locked(database.ino) {
        return Err(LOCKED.into());
    }
    batch.plan.unlocked.push(database.ino);
    batch.plan.premises.push((at, database));
    Ok(())
}

fn rename(view: &View, from: At, to: At) -> Call {
    // Where case is ignored, another spelling is in use by the thing itself.
    let respells = from.dir == to.dir && view.genesis().names.same(&from.name, &to.name);
    let mode = if respells { RenameMode::Replace } else { RenameMode::NoReplace };
    Call::Rename { from, to, mode, basis: None, remover: None, just_closed: false }
}
