//! Decides what to do with one thing, from what the source had, what it has, and what the tree has.
//!
//! Invariant: bytes are replaced or removed only if they are the ones that the source had. If `hull.dwg` has been saved in
//! the tree, the source's delete leaves it, and the source's edit makes it a conflict copy.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use hawser_content::Saved;
use hawser_model::{AttrChange, Attrs, Body, Content, Name, Time};
use hawser_tree::{At, Call, Ino, Item, Reader, RenameMode, Save, Target, attributed_name};

use super::Pass;
use super::comparison::has_had;
use super::memory::Thing;
use super::steps::{Effect, Step};
use super::tally::Trust;
use crate::directory::Steady;
use crate::handle::Handle;
use crate::mending::needs_mending;
use crate::report::Finding;
use crate::{Error, packer};

const PUT_AWAY: &str = "it was moved into a closed directory at the source, and elsewhere in the tree, where it stays, \
    closed to all but its owner";

impl Pass {
    /// Anything but a directory. `known` is of the same kind.
    pub(super) fn merge_file(
        &mut self,
        path: &Path,
        thing: Thing,
        mut known: Option<Thing>,
        handle: &Handle,
    ) -> Result<(), Error> {
        if let Some(known) = &known {
            self.bring_back_if_lost(path, known, handle)?;
        }
        if let Some(lost) = known.take_if(|it| self.trust == Trust::Void && !self.has_reached_tree(it)) {
            self.memory.set(lost.id, None)?;
        }
        self.step_for_file(path, thing, known, handle)?.map_or(Ok(()), |step| self.push(step))
    }

    /// Whether the tree or its history bears out that `known` was brought over.
    fn has_reached_tree(&self, known: &Thing) -> bool {
        let rows = self.stage.view();
        known.twin.as_ref().is_some_and(|(object, _)| has_had(&rows.tree(), *object, &known.body))
    }

    /// If the site has lost the bytes that a pass brought over, and the source still has them, shows that version again.
    pub(super) fn bring_back_if_lost(
        &mut self,
        path: &Path,
        known: &Thing,
        handle: &Handle,
    ) -> Result<(), Error> {
        let Some(lost) = known.body.bytes_apart().filter(|it| self.lost.contains_key(it)) else {
            return Ok(());
        };
        let (content, saved) = self.read(handle)?;
        if content == lost {
            self.stage.secure(&saved)?;
            self.stage.land(&self.lost[&lost])?;
            self.lost.remove(&lost);
            self.ledger.counts.mirrored.changed += 1;
            self.note(path, Finding::Remark("the site has lost its bytes, which a pass brings over again"));
        }
        Ok(())
    }

    fn step_for_file(
        &mut self,
        path: &Path,
        mut thing: Thing,
        known: Option<Thing>,
        handle: &Handle,
    ) -> Result<Option<Step>, Error> {
        let is_untouched = known.as_ref().is_some_and(|it| {
            (it.inode, it.mtime, &it.attrs) == (thing.inode, thing.mtime, &thing.attrs)
                && it.inode.changed.is_some()
        });
        let mends = match known.as_ref().filter(|_| !self.stage.is_rehearsal()) {
            Some(known) => self
                .shown(known)?
                .is_some_and(|it| it.body == known.body && needs_mending(&self.stage.site, &it.body)),
            None => false,
        };
        let mut saved = None;
        match known.as_ref().filter(|_| is_untouched && !mends) {
            Some(_) if self.trust != Trust::Void => return Ok(None),
            Some(known) => thing.body = known.body.clone(),
            None if matches!(thing.body, Body::File(_)) => {
                let content;
                (content, saved) = self.read(handle)?;
                thing.body = Body::File(content);
            }
            None => {}
        }
        thing.twin = known.as_ref().and_then(|it| it.twin.clone());
        if mends {
            self.stage.secure(&saved)?;
        }
        let shown = self.shown(known.as_ref().unwrap_or(&thing))?;
        let is_edited = known.as_ref().is_none_or(|it| it.body != thing.body);
        let mut step = Step { saved, ..Step::new(path, &thing) };
        let Some(shown) = shown else {
            if is_edited {
                step.remark =
                    known.map(|_| "it was deleted in the tree and changed at the source, so it is back");
                self.add(&mut step, &thing)?;
            }
            return Ok(Some(step));
        };

        let was = known.as_ref().map_or((shown.mtime, &shown.attrs), |it| (it.mtime, &it.attrs));
        let is_base_sure = self.is_base_sure(known.as_ref(), &thing);
        let attrs = merge_attrs(was.1, is_base_sure, &thing.attrs, &shown.attrs, &mut step);
        let is_sources = known.as_ref().is_some_and(|it| it.body == shown.body);
        match thing.body {
            Body::File(content)
                if is_edited
                    && shown.body != thing.body
                    && (is_sources || !self.was_brought_over(&thing, known.as_ref(), &shown)) =>
            {
                // Neither version may be shown to those who could read only the other.
                let have_same_readers = attrs.same_access(&shown.attrs) && attrs.same_access(&thing.attrs);
                if !is_sources && !have_same_readers {
                    self.add(&mut step, &thing)?;
                    return Ok(Some(step));
                }
                let between = attrs.no_wider_than(&shown.attrs);
                let save = Save { keeps_present: !is_sources, ..Save::new(shown.ino, content, thing.mtime) };
                step.calls.extend(set(shown.ino, shown.attrs.changes_to(&between)));
                step.calls.push(Call::Save(save));
                step.calls.extend(set(shown.ino, between.changes_to(&attrs)));
                (step.target.body, step.target.mtime) = (Some(thing.body.clone()), Some(thing.mtime));
                step.effect = if is_sources { Effect::Changed } else { Effect::Conflict };
            }
            _ => {
                let mut changes = shown.attrs.changes_to(&attrs);
                let is_redated = shown.body == thing.body && shown.mtime == was.0 && thing.mtime != was.0;
                changes.extend(is_redated.then_some(AttrChange::Mtime(thing.mtime)));
                step.calls.extend(set(shown.ino, changes));
                step.target.mtime = is_redated.then_some(thing.mtime);
            }
        }
        step.target.attrs = Some(attrs);
        Ok(Some(Step { subject: Some(shown), ..step }))
    }

    /// Whether `shown` was made from the source's present version, which a pass has saved and the memory has lost.
    fn was_brought_over(&self, thing: &Thing, known: Option<&Thing>, shown: &Item) -> bool {
        let (Some(known), rows) = (known, self.stage.view()) else { return false };
        let view = rows.tree();
        let seen = view.base_of_draft(shown.seen).unwrap_or(shown.seen);
        let versions = view.versions(seen, Reader { uid: 0, groups: &[] }).map(|it| it.version);
        versions.skip_while(|it| it.id != seen.version).take_while(|it| it.body != known.body).any(|it| {
            (&it.body, it.mtime, it.by.site, it.by.uid)
                == (&thing.body, thing.mtime, view.site(), self.above.uid)
        })
    }

    /// Returns it as it is now remembered. A new one is only queued.
    pub(super) fn merge_directory(
        &mut self,
        path: &Path,
        mut thing: Thing,
        known: Option<Thing>,
        effect: Effect,
    ) -> Result<Thing, Error> {
        thing.twin = known.as_ref().and_then(|it| it.twin.clone());
        let mut step = Step { effect, ..Step::new(path, &thing) };
        match (self.shown(known.as_ref().unwrap_or(&thing))?, known) {
            (None, None) => {
                self.add(&mut step, &thing)?;
                return self.push(step).map(|()| thing);
            }
            // It is made again if anything is to go into it.
            (None, Some(_)) => {}
            (Some(shown), None) if !packer::is_as_closed(&shown.attrs, &thing.attrs, self.above.uid) => {
                return Err(Error::OpenDestination);
            }
            (Some(shown), known) => {
                let was = known.as_ref().map_or(&thing.attrs, |it| &it.attrs);
                // The destination may always have had rights of its own.
                let is_base_sure = self.is_base_sure(known.as_ref(), &thing)
                    || thing.place.is_none()
                        && packer::is_as_closed(&shown.attrs, &thing.attrs, self.above.uid);
                let attrs = merge_attrs(was, is_base_sure, &thing.attrs, &shown.attrs, &mut step);
                step.calls.extend(set(shown.ino, shown.attrs.changes_to(&attrs)));
                step.target.attrs = Some(attrs);
                step.subject = Some(shown);
            }
        }
        self.take(step)
    }

    /// Moves `known` to where `thing` is, unless it has been moved in the tree too. Returns whether it has been merged as well.
    pub(super) fn follow_move(
        &mut self,
        path: &Path,
        known: &mut Thing,
        thing: &Thing,
        handle: &Handle,
    ) -> Result<bool, Error> {
        let mut merge = None;
        // The name that it was given belongs to its old place. In the new one, that may be another's.
        let twin = known.twin.as_ref().map(|(object, _)| (*object, None));
        let mut step = Step::new(path, &Thing { place: thing.place.clone(), twin, ..known.clone() });
        if let Some(shown) = self.shown(known)? {
            let is_in_the_way = self.would_close_loop(thing, &shown)?;
            let stays = is_in_the_way || self.leaves_moved_directory(known, thing)?;
            match self.unmoved(known, &shown)?.filter(|_| !stays) {
                None if self.has_been_put_away(known, thing, &shown)? => {
                    step.remark = Some(PUT_AWAY);
                    let mode = shown.attrs.mode & !0o077;
                    step.calls.extend(set(shown.ino, vec![AttrChange::Mode(mode)]));
                    step.target.attrs = Some(Attrs { mode, ..shown.attrs.clone() });
                    step.subject = Some(shown);
                }
                None if is_in_the_way => {
                    step.remark = Some("in the tree its new directory is inside it, so it stays where it is")
                }
                None => step.remark = Some("it was moved in the tree too, and stays where it is there"),
                Some(from) => {
                    let to = self.free_name(thing, &mut step, Some(shown.ino))?;
                    // Where case is ignored, another spelling is in use by the thing itself.
                    let mode =
                        if self.lookup(&to).is_some() { RenameMode::Replace } else { RenameMode::NoReplace };
                    if self.would_expose(known, thing, &shown)? {
                        // A file is brought up to date in the same command. A closing would also fall on what other sites save meanwhile.
                        if matches!(shown.body, Body::File(_))
                            && shown.body == known.body
                            && known.attrs.same_access(&shown.attrs)
                        {
                            let thing = Thing { id: known.id, ..thing.clone() };
                            // If it cannot be read, the merge that follows says so.
                            merge =
                                self.step_for_file(path, thing, Some(known.clone()), handle).ok().flatten();
                            merge = merge
                                .filter(|it| it.subject.as_ref().is_some_and(|it| it.seen == shown.seen));
                        }
                        if merge.is_none() {
                            self.close_for_move(&mut step, known, thing, &shown)?;
                        }
                    }
                    step.calls.push(Call::Rename {
                        from,
                        to: to.clone(),
                        mode,
                        basis: None,
                        remover: None,
                        just_closed: false,
                    });
                    step.target.at = Some(to.clone());
                    (step.subject, step.named, step.effect) = (Some(shown), Some(to), Effect::Moved);
                }
            }
        }
        match merge {
            Some(merge) => {
                step.thing = merge.thing.clone();
                self.take_together([merge, step]).map(|()| true)
            }
            None => {
                *known = self.take(step)?;
                Ok(false)
            }
        }
    }

    /// Whether its move at the source has put it behind a barrier that `shown` is not behind.
    fn has_been_put_away(&self, known: &Thing, thing: &Thing, shown: &Item) -> Result<bool, Error> {
        let rows = self.stage.view();
        let view = rows.tree();
        let way = std::iter::successors(view.locate(shown.ino), |at| view.locate(at.dir));
        let mut passed = Vec::from_iter(way.filter_map(|at| view.stat(at.dir).ok()?.attrs.barrier()));
        passed.extend(self.memory.ancestry(known)?[1..].iter().filter_map(|it| it.attrs.barrier()));
        let now = self.memory.ancestry(thing)?;
        let is_link = matches!(shown.body, Body::Symlink(_));
        Ok(!is_link && now[1..].iter().filter_map(|it| it.attrs.barrier()).any(|it| !passed.contains(&it)))
    }

    /// Gives a directory the source's time.
    pub(super) fn date(&mut self, path: &Path, id: u64, mtime: Time) -> Result<(), Error> {
        let Some(known) = self.memory.get(id)? else { return Ok(()) };
        let shown = self.shown(&known)?.filter(|it| it.mtime != mtime && it.ino != Ino::ROOT);
        let calls = Vec::from_iter(shown.and_then(|it| set(it.ino, vec![AttrChange::Mtime(mtime)])));
        self.push(Step { calls, effect: Effect::Uncounted, ..Step::new(path, &Thing { mtime, ..known }) })
    }

    /// Notes the names in `dir` that the source does not account for.
    pub(super) fn list_surplus(&mut self, path: &Path, dir: Ino, is_expected: impl Fn(&OsStr) -> bool) {
        for listed in self.stage.view().tree().list_all(dir) {
            let name = OsStr::from_bytes(listed.name.as_bytes());
            if !is_expected(name) {
                self.note(&path.join(name), Finding::Remark("only the tree has it"));
            }
        }
    }

    /// Where `shown` is, if that is where a pass has put it.
    pub(super) fn unmoved(&self, known: &Thing, shown: &Item) -> Result<Option<At>, Error> {
        let at = self.stage.view().tree().locate(shown.ino);
        Ok(self.place_of(known)?.filter(|place| Some(place) == at.as_ref()))
    }

    fn add(&mut self, step: &mut Step, thing: &Thing) -> Result<(), Error> {
        let at = self.free_name(thing, step, None)?;
        let (body, attrs) = (thing.body.clone(), thing.attrs.clone());
        let goods = hawser_tree::Imported { name: at.name.clone(), body, mtime: thing.mtime, attrs };
        (step.target, step.goods) = (Target::exactly(at.dir, goods.clone()), Some((at.dir, goods)));
        (step.named, step.effect) = (Some(at), Effect::Added);
        Ok(())
    }

    /// The place of `thing` in the tree, or one beside it if anything but `own` is there.
    fn free_name(&mut self, thing: &Thing, step: &mut Step, own: Option<Ino>) -> Result<At, Error> {
        let wanted = self.make_way(thing, step)?;
        self.at_or_beside(wanted, thing, step, own)
    }

    pub(super) fn at_or_beside(
        &self,
        At { dir, name }: At,
        thing: &Thing,
        step: &mut Step,
        own: Option<Ino>,
    ) -> Result<At, Error> {
        let beside =
            |later: i64| attributed_name(&name, "import", Time::from_parts(thing.mtime.parts().0 + later, 0));
        let mut names =
            [name.clone()].into_iter().chain((0..100).map(beside)).map(|name: Name| At { dir, name });
        let is_free = |at: &At| self.lookup(at).is_none_or(|there| Some(there.ino) == own);
        let at = names.find(is_free).ok_or_else(|| io::Error::other("its name is in use"))?;
        if at.name != name && thing.id != step.thing.id {
            step.remark = Some("its directory is back as \"(from import …)\", since the name is in use");
        } else if at.name != name {
            step.remark =
                Some("something else has its name in the tree, so it is beside that, as \"(from import …)\"");
        }
        Ok(at)
    }

    fn read(&self, file: &Handle) -> Result<(Content, Option<Saved>), Error> {
        self.stage.take_in(Steady::open(file)?, file.stat.len(), || self.caller.is_closed())
    }
}

pub(super) fn set(ino: Ino, changes: Vec<AttrChange>) -> Option<Call> {
    (!changes.is_empty()).then_some(Call::SetAttrs { ino, changes, atime: None })
}

/// The source's changes on top of the tree's. If both have changed who may use it, or may have, nobody gains a right.
fn merge_attrs(was: &Attrs, is_base_sure: bool, source: &Attrs, shown: &Attrs, step: &mut Step) -> Attrs {
    let mut merged = shown.clone();
    merged.apply_all(&was.changes_to(source));
    if is_base_sure && was.same_access(source) || was.same_access(shown) || source.same_access(shown) {
        return merged;
    }
    step.remark = Some("its rights were changed on both sides, so only those whom both admit may use it");
    let narrowed = merged.no_wider_than(shown);
    // An owner can always get in, and is taken to be in the thing's group.
    let admits_owner = |one: &Attrs, of: &Attrs| one.uid == of.uid || one.grants(of.uid, &[of.gid], 0o4);
    let uid = match () {
        () if admits_owner(source, shown) => shown.uid,
        () if admits_owner(shown, source) => source.uid,
        () => 0,
    };
    let set_id = if uid == shown.uid { 0 } else { 0o6000 };
    Attrs { uid, mode: narrowed.mode & (narrowed.no_wider_than(source).mode | !0o077) & !set_id, ..narrowed }
}
