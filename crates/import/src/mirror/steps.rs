//! Finds the tree's twin of a remembered thing, and changes the tree in batches.
//!
//! Invariant: a step is carried out only if its subject is still as it was seen, and is remembered and counted only
//! if the tree is then as its target says. A file that somebody saves just before its step is left for the next pass.

use std::collections::HashSet;
use std::io;
use std::path::{Path, PathBuf};

use hawser_content::Saved;
use hawser_model::{Attrs, Body, Place};
use hawser_replica::{Command, Refusal, Reply};
use hawser_tree::{
    At, Call, CallError, Companion, Imported, Ino, Item, Plan, Protection, Reader, Shipment, Target,
};
use tokio::sync::oneshot;

use super::memory::Thing;
use super::{Message, Pass};
use crate::Error;
use crate::report::Finding;

/// Few enough that a save never queues long behind them.
const STEPS_AT_ONCE: usize = 64;
/// So that progress shows, and little is read twice after an interruption.
const BYTES_AT_ONCE: u64 = 64 << 20;

pub(super) const TO_REMOVE: &str = "to remove";

const IN_USE: &str = "a program at this site is using it";
const BESIDE_DATABASE: &str =
    "in the tree that name belongs to a database that is in use, or that has left a -wal or -journal file";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Effect {
    Added,
    Changed,
    Conflict,
    Moved,
    Removed,
    /// A directory gets its time, or rights for the time being.
    Uncounted,
}

/// All that one thing needs.
pub(super) struct Step {
    pub path: PathBuf,
    /// To remember, or to forget if it is [`Effect::Removed`].
    pub thing: Thing,
    /// What stands for it in the tree.
    pub subject: Option<Item>,
    /// How it is to be afterwards, unless it is removed.
    pub target: Target,
    pub calls: Vec<Call>,
    pub goods: Option<(Ino, Imported)>,
    /// Where it is made, or moved to.
    pub named: Option<At>,
    /// Its pin keeps the bytes until the tree names them.
    pub saved: Option<Saved>,
    pub effect: Effect,
    pub remark: Option<&'static str>,
    /// Its directory is being removed too.
    pub is_within_removal: bool,
}

impl Step {
    pub fn new(path: &Path, thing: &Thing) -> Self {
        let (subject, target, calls, goods, named, saved, remark) = Default::default();
        let (path, thing, effect) = (path.to_owned(), thing.clone(), Effect::Changed);
        Self {
            path,
            thing,
            subject,
            target,
            calls,
            goods,
            named,
            saved,
            effect,
            remark,
            is_within_removal: false,
        }
    }

    fn changes_tree(&self) -> bool {
        !self.calls.is_empty() || self.goods.is_some()
    }

    fn bytes(&self) -> u64 {
        self.saved.as_ref().map_or(0, |saved| saved.content.size)
    }
}

impl Pass {
    pub(super) fn lookup(&self, at: &At) -> Option<Item> {
        self.stage.view().tree().lookup(at.dir, &at.name).ok()
    }

    /// What stands for `thing` in the tree: its twin, wherever that is, or else its like at its place.
    /// No file stands for two, or the edit of one would replace the bytes of the other.
    pub(super) fn shown(&self, thing: &Thing) -> Result<Option<Item>, Error> {
        match self.twin(thing) {
            None if thing.place.is_none() => Ok(self.destination(self.mirror.to.len())),
            None => match self.place_of(thing)?.and_then(|at| self.its_like_at(thing, &at)) {
                Some(like) if !like.body.is_directory() && self.is_a_twin(&like)? => Ok(None),
                like => Ok(like),
            },
            twin => Ok(twin),
        }
    }

    fn is_a_twin(&self, file: &Item) -> Result<bool, Error> {
        let things = self.memory.twinned_with(file.seen.object)?;
        Ok(things.iter().filter_map(|thing| self.twin(thing)).any(|twin| twin.ino == file.ino))
    }

    /// Where a pass has put `thing`, or would.
    pub(super) fn place_of(&self, thing: &Thing) -> Result<Option<At>, Error> {
        let Some((parent, _)) = &thing.place else { return Ok(None) };
        let Some(parent) = self.memory.get(*parent)? else { return Ok(None) };
        let (dir, missing) = self.nearest_shown(parent)?;
        Ok(dir.filter(|_| missing.is_empty()).and_then(|dir| within(dir, thing)))
    }

    /// Whether `shown` would be inside itself at the place of `thing`.
    pub(super) fn would_close_loop(&self, thing: &Thing, shown: &Item) -> Result<bool, Error> {
        let Some((parent, _)) = thing.place.as_ref().filter(|_| shown.body.is_directory()) else {
            return Ok(false);
        };
        let Some(parent) = self.memory.get(*parent)? else { return Ok(false) };
        let rows = self.stage.view();
        let mut way =
            std::iter::successors(self.nearest_shown(parent)?.0, |dir| Some(rows.tree().locate(*dir)?.dir));
        Ok(way.any(|dir| dir == shown.ino))
    }

    /// The place for `thing` under its own name. The directories above it are made, if the tree lacks them.
    pub(super) fn make_way(&mut self, thing: &Thing, step: &mut Step) -> Result<At, Error> {
        let Some((parent, name)) = thing.place.clone() else { return self.make_way_for_top() };
        let Some(parent) = self.memory.get(parent)? else {
            return Err(io::Error::other("its directory was not brought over").into());
        };
        let (mut dir, missing) = self.nearest_shown(parent)?;
        for mut above in missing {
            let at = match dir.and_then(|dir| within(dir, &above)) {
                Some(at) => self.at_or_beside(at, &above, step, None)?,
                None => self.make_way_for_top()?,
            };
            dir = Some(self.make_directory(&at, &above.attrs)?);
            above.twin = self.lookup(&at).map(|made| (made.seen.object, Some(at.name)));
            self.memory.set(above.id, Some(&above))?;
        }
        Ok(At { dir: dir.expect("it was shown, or has been made"), name })
    }

    /// The nearest of `directory` and those above it that the tree has, and those that it lacks, from the top down.
    fn nearest_shown(&self, directory: Thing) -> Result<(Option<Ino>, Vec<Thing>), Error> {
        if let Some(twin) = self.twin(&directory) {
            return Ok((Some(twin.ino), Vec::new()));
        }
        let (mut dir, mut missing) = (None, Vec::new());
        for thing in self.memory.ancestry(&directory)?.into_iter().rev() {
            let by_place = || match thing.place {
                None => self.destination(self.mirror.to.len()),
                Some(_) => self.its_like_at(&thing, &within(dir.filter(|_| missing.is_empty())?, &thing)?),
            };
            match self.twin(&thing).or_else(by_place) {
                Some(shown) => (dir, missing) = (Some(shown.ino), Vec::new()),
                None => missing.push(thing),
            }
        }
        Ok((dir, missing))
    }

    /// A side that another site has saved beside the source's version is not that, even once it is the only one left.
    fn twin(&self, thing: &Thing) -> Option<Item> {
        let (rows, (object, name)) = (self.stage.view(), thing.twin.as_ref()?);
        let view = rows.tree();
        let sides = view.inodes_of(*object).into_iter().filter_map(|ino| view.stat(ino).ok());
        let is_made_from_it = |side: &Item| {
            let seen = view.base_of_draft(side.seen).unwrap_or(side.seen);
            view.object(*object).is_none_or(|it| it.branches.len() == 1)
                || view.versions(seen, Reader { uid: 0, groups: &[] }).any(|it| it.version.body == thing.body)
        };
        let may_be_it = |side: &Item| {
            side.body == thing.body
                || !side.is_copy
                    && (Some(&side.place.name) == name.as_ref().or(thing.place.as_ref().map(|(_, it)| it))
                        || is_made_from_it(side))
        };
        sides.filter(may_be_it).min_by_key(|side| (side.body != thing.body, side.is_copy))
    }

    fn its_like_at(&self, thing: &Thing, at: &At) -> Option<Item> {
        self.lookup(at).filter(|there| {
            (there.body == thing.body || matches!((&there.body, &thing.body), (Body::File(_), Body::File(_))))
                && there.attrs.access_hash() == thing.attrs.access_hash()
                && self.stage.view().tree().locate(there.ino).is_some_and(|spelt| spelt.name == at.name)
        })
    }

    /// The directory that the first `depth` names of the destination lead to.
    pub(super) fn destination(&self, depth: usize) -> Option<Item> {
        let root = self.stage.view().tree().stat(Ino::ROOT).ok()?;
        let mut names = self.mirror.to[..depth].iter().cloned();
        names
            .try_fold(root, |dir, name| self.lookup(&At { dir: dir.ino, name }))
            .filter(|it| it.body.is_directory())
    }

    fn make_way_for_top(&self) -> Result<At, Error> {
        let (name, above) = self.mirror.to.split_last().expect("the root is always shown");
        let mut dir = Ino::ROOT;
        for (depth, name) in (1..).zip(above.iter().cloned()) {
            dir = match self.destination(depth) {
                Some(there) => there.ino,
                None => self.make_directory(&At { dir, name }, &self.above)?,
            };
        }
        Ok(At { dir, name: name.clone() })
    }

    fn make_directory(&self, at: &At, attrs: &Attrs) -> Result<Ino, Error> {
        let call = Call::Create {
            at: at.clone(),
            body: Body::Directory,
            attrs: attrs.clone(),
            held_by: None,
            basis: None,
        };
        match self.stage.execute(Command::Call { uid: self.above.uid, call }) {
            Ok(Reply::Item(made)) => Ok(made.ino),
            Ok(_) => unreachable!("a creation is answered with what it has made"),
            Err(Error::Refused(error)) => {
                Err(io::Error::other(format!("cannot make {}: {error}", at.name)).into())
            }
            Err(other) => Err(other),
        }
    }

    /// Takes a step now. Returns its thing as it is then remembered.
    pub(super) fn take(&mut self, step: Step) -> Result<Thing, Error> {
        self.carry_out(std::slice::from_ref(&step))?;
        self.conclude(step)
    }

    /// Takes both now, or neither.
    pub(super) fn take_together(&mut self, steps: [Step; 2]) -> Result<(), Error> {
        self.carry_out(&steps)?;
        steps.into_iter().try_for_each(|step| self.conclude(step).map(drop))
    }

    /// Takes a step sooner or later.
    pub(super) fn push(&mut self, step: Step) -> Result<(), Error> {
        if !step.changes_tree() {
            return self.conclude(step).map(drop);
        }
        // A plan's premises are all checked before its first call, so it may have only one step for a file.
        let file = |step: &Step| step.subject.as_ref().filter(|it| !it.body.is_directory()).map(|it| it.ino);
        if file(&step).is_some() && self.queue.iter().any(|queued| file(queued) == file(&step)) {
            self.flush()?;
        }
        self.queue.push(step);
        let is_full = self.queue.len() >= STEPS_AT_ONCE
            || self.queue.iter().map(Step::bytes).sum::<u64>() >= BYTES_AT_ONCE;
        if is_full { self.flush() } else { Ok(()) }
    }

    pub(super) fn flush(&mut self) -> Result<(), Error> {
        let (new, others) =
            std::mem::take(&mut self.queue).into_iter().partition(|step| step.goods.is_some());
        self.take_all(others)?;
        self.take_all(new)?;
        self.show_progress()
    }

    fn take_all(&mut self, steps: Vec<Step>) -> Result<(), Error> {
        let are_done = self.carry_out(&steps).is_ok();
        for step in steps {
            let path = step.path.clone();
            let outcome = if are_done { self.conclude(step) } else { self.take(step) };
            self.excuse(&path, outcome.map(drop))?;
        }
        Ok(())
    }

    /// Either all of them make new things, or none does. After a failure each may be tried again.
    fn carry_out(&self, steps: &[Step]) -> Result<(), Error> {
        if !steps.iter().any(Step::changes_tree) {
            return Ok(());
        }
        self.stage.secure(steps.iter().flat_map(|it| &it.saved))?;
        if steps.iter().any(|step| self.would_join_a_database(step)) {
            return Err(io::Error::other(BESIDE_DATABASE).into());
        }
        self.count_start()?;
        if steps[0].goods.is_some() {
            return self.load(steps);
        }
        let mut plan = Plan { is_final: true, unlocked: self.files_at_rest(steps)?, ..Plan::default() };
        for Step { subject, calls, .. } in steps {
            plan.premises
                .extend(subject.clone().and_then(|it| Some((self.stage.view().tree().locate(it.ino)?, it))));
            plan.calls.extend_from_slice(calls);
        }
        self.stage.execute(Command::CarryOut { uid: self.above.uid, plan }).map(drop)
    }

    fn load(&self, steps: &[Step]) -> Result<(), Error> {
        let goods = Vec::from_iter(steps.iter().flat_map(|step| &step.goods));
        let shipments = goods.chunk_by(|one, other| one.0 == other.0).map(|goods| {
            let (rows, dir) = (self.stage.view(), goods[0].0);
            let view = rows.tree();
            let way = Vec::from_iter(std::iter::successors(view.locate(dir), |at| view.locate(at.dir)));
            let protection = |at: &At| Some(Protection::of(&view.lookup(at.dir, &at.name).ok()?.attrs));
            let protections = way.iter().rev().map(protection).collect::<Option<_>>()?;
            let goods = goods.iter().map(|(_, thing)| thing.clone()).collect();
            Some(Shipment { directory: view.path(dir)?, protections, goods })
        });
        let shipments = shipments.collect::<Option<_>>().ok_or(Refusal::Call(CallError::OtherDirectory))?;
        let command = Command::Import { owner: (self.above.uid, self.above.gid), shipments };
        let Reply::Imported(outcomes) = self.stage.execute(command)? else {
            unreachable!("an import is answered with its outcomes")
        };
        Ok(outcomes.into_iter().collect::<Result<(), _>>().map_err(Refusal::Call)?)
    }

    /// Whether it would put a file where a program would take it for a part of another database.
    fn would_join_a_database(&self, Step { thing, named, .. }: &Step) -> bool {
        let Some(At { dir, name }) = named.as_ref().filter(|_| matches!(thing.body, Body::File(_))) else {
            return false;
        };
        let directory = self.stage.view().tree().stat(*dir);
        directory
            .is_ok_and(|it| self.is_of_open_database(&Place { parent: it.seen.object, name: name.clone() }))
    }

    /// Whether `place` is that of a database that has a log, or of a companion of one that has a log or is locked.
    fn is_of_open_database(&self, place: &Place) -> bool {
        let rows = self.stage.view();
        let view = rows.tree();
        let has_log = |place: &Place| {
            let logs = [Companion::Wal, Companion::Journal].map(|kind| view.companion_of(place, kind));
            logs.iter().flatten().any(|log| self.stage.is_real(log) && self.stage.site.may_be_log(log))
        };
        has_log(place)
            || view.database_of(place).is_some_and(|(_, it)| view.is_locked(it.ino) || has_log(&it.place))
    }

    /// The files that `steps` replace, move or remove. Fails if any is in use.
    fn files_at_rest(&self, steps: &[Step]) -> Result<Vec<Ino>, Error> {
        let disturbs = |call: &Call| matches!(call, Call::Save(_) | Call::Rename { .. } | Call::Unlink(..));
        let subjects =
            steps.iter().filter(|step| step.calls.iter().any(disturbs)).flat_map(|step| &step.subject);
        let files = Vec::from_iter(subjects.filter(|it| !it.body.is_directory()));
        let written = if files.is_empty() { HashSet::new() } else { self.being_written()? };
        let rows = self.stage.view();
        let view = rows.tree();
        let is_in_use = |file: &&Item| {
            written.contains(&file.ino)
                || view.is_being_written(file.ino)
                || view.is_locked(file.ino)
                || self.is_of_open_database(&file.place)
        };
        match files.iter().any(is_in_use) {
            true => Err(io::Error::other(IN_USE).into()),
            false => Ok(files.iter().map(|file| file.ino).collect()),
        }
    }

    fn being_written(&self) -> Result<HashSet<Ino>, Error> {
        let (answer, answered) = oneshot::channel();
        self.caller.blocking_send(Message::WhatIsBeingWritten(answer)).map_err(|_| Error::Abandoned)?;
        answered.blocking_recv().map_err(|_| Error::Abandoned)
    }

    /// How the tree differs from what `step`, which has been carried out, was to leave.
    fn difference(&self, Step { subject, target, effect, .. }: &Step) -> Option<String> {
        let (rows, ino) = (self.stage.view(), subject.as_ref().map(|it| it.ino));
        let view = rows.tree();
        match effect {
            Effect::Removed => view.locate(ino?).map(|_| "it is still there".into()),
            _ if ino.is_none() && target.at.is_none() => None,
            _ => view.difference_from(target, ino),
        }
    }

    fn conclude(&mut self, step: Step) -> Result<Thing, Error> {
        if let Some(difference) = step.changes_tree().then(|| self.difference(&step)).flatten() {
            return Err(
                io::Error::other(format!("it is not as the pass was to leave it: {difference}")).into()
            );
        }
        let (changes_tree, bytes, counts) = (step.changes_tree(), step.bytes(), &mut self.ledger.counts);
        let Step { path, mut thing, subject, named, effect, remark, is_within_removal, .. } = step;
        let (count, forecast) = match effect {
            Effect::Added => (&mut counts.imported, "to add"),
            Effect::Changed => (&mut counts.mirrored.changed, "to change"),
            Effect::Conflict => (
                &mut counts.mirrored.conflicts,
                "saved on both sides; the tree's version becomes a conflict copy",
            ),
            Effect::Moved => (&mut counts.mirrored.moved, "to move here"),
            Effect::Removed => (&mut counts.mirrored.removed, TO_REMOVE),
            Effect::Uncounted => (&mut 0, ""),
        };
        *count += u64::from(changes_tree);
        counts.bytes += if changes_tree { bytes } else { 0 };
        // A directory stands for all that comes or goes with it.
        let is_implied = match (effect, &thing.place) {
            (Effect::Added, Some((parent, _))) => self.added.contains(parent),
            _ => is_within_removal,
        };
        let is_rehearsal = self.stage.is_rehearsal();
        self.added.extend(
            (is_rehearsal && effect == Effect::Added && thing.body.is_directory()).then_some(thing.id),
        );
        let is_listed = changes_tree && (is_rehearsal && !is_implied || effect == Effect::Conflict);
        if let Some(remark) = remark.or(is_listed.then_some(forecast).filter(|it| !it.is_empty())) {
            self.note(&path, Finding::Remark(remark));
        }
        // A save that leaves a conflict copy takes the inode to another object.
        let subject = subject.map(|it| self.stage.view().tree().stat(it.ino).unwrap_or(it));
        let object = named.as_ref().and_then(|at| self.lookup(at)).or(subject).map(|it| it.seen.object);
        if let Some(object) = object {
            let name = named.map(|at| at.name).or(thing.twin.and_then(|(_, name)| name));
            thing.twin = Some((object, name));
        }
        self.memory.set(thing.id, (effect != Effect::Removed).then_some(&thing))?;
        Ok(thing)
    }
}

/// The place of `thing` if `dir` stands for its directory.
fn within(dir: Ino, thing: &Thing) -> Option<At> {
    let (_, name) = thing.place.as_ref()?;
    Some(At { dir, name: thing.twin.as_ref().and_then(|(_, given)| given.as_ref()).unwrap_or(name).clone() })
}
