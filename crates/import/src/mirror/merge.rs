//! Decides what to do with one thing, from what the source had, what it has, and what the tree has.
//!
//! Invariant: bytes are replaced or removed only if they are the ones that the source had. If `hull.dwg` has been saved in
//! the tree, the source's delete leaves it, and the source's edit makes it a conflict copy.

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use hawser_content::{Purpose, Saved};
use hawser_model::{AttrChange, Attrs, Body, Content, Name, Time};
use hawser_tree::{At, Call, Ino, Item, Reader, RenameMode, Save, attributed_name};

use super::memory::Thing;
use super::steps::{Effect, Step};
use super::walk::os_name;
use super::{Mode, Pass};
use crate::directory::Steady;
use crate::handle::Handle;
use crate::mending::needs_mending;
use crate::report::Finding;
use crate::{Error, packer};

const BUFFER_BYTES: u64 = 1 << 20;

const PUT_AWAY: &str = "it was moved into a closed directory at the source, and elsewhere in the tree, where it stays, \
    closed to all but its owner";

impl Pass {
    /// Anything but a directory. `known` is of the same kind.
    pub(super) fn merge_file(
        &mut self,
        path: &Path,
        thing: Thing,
        known: Option<Thing>,
        handle: &Handle,
    ) -> Result<(), Error> {
        self.step_for_file(path, thing, known, handle)?.map_or(Ok(()), |step| self.push(step))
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
        let lost = known.as_ref().and_then(|it| self.lost.get(&it.body.bytes_apart()?));
        if lost.is_some() && !self.applies() {
            return Err(
                io::Error::other("the site has lost its bytes, which a pass brings over again").into()
            );
        }
        let mends = match known.as_ref().filter(|_| self.applies()) {
            Some(_) if lost.is_some() => true,
            Some(known) => self
                .shown(known)?
                .is_some_and(|it| it.body == known.body && needs_mending(&self.site, &it.body)),
            None => false,
        };
        if is_untouched && !mends && self.mirror.mode != Mode::Compare {
            return Ok(None);
        }
        thing.twin = known.as_ref().and_then(|it| it.twin.clone());
        let saved = self.read(&mut thing, known.as_ref(), is_untouched, handle)?;
        if let Some(saved) = saved.as_ref().filter(|_| mends) {
            let runtime = tokio::runtime::Handle::current();
            runtime.block_on(self.site.secure_all(&[saved.content], Purpose::Save))?;
            if let Some(versions) = self.lost.get(&saved.content) {
                runtime.block_on(self.site.land(versions)).map_err(io::Error::other)?;
            }
        }
        let shown = self.shown(known.as_ref().unwrap_or(&thing))?;
        let is_edited = known.as_ref().is_none_or(|it| it.body != thing.body);
        if let Some(known) = known.as_ref().filter(|_| is_untouched && is_edited) {
            self.memory.distrust(known)?;
        }
        let mut step = Step { saved, ..Step::new(path, &thing) };
        let Some(shown) = shown else {
            if is_edited {
                step.remark =
                    known.map(|_| "it was deleted in the tree and changed at the source, so it is back");
                self.add(&mut step, &thing)?;
            } else if self.mirror.mode == Mode::Compare {
                step.remark = Some("it was deleted in the tree");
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
                step.effect = if is_sources { Effect::Changed } else { Effect::Conflict };
            }
            _ => {
                let mut changes = shown.attrs.changes_to(&attrs);
                let is_redated = shown.body == thing.body && shown.mtime == was.0 && thing.mtime != was.0;
                changes.extend(is_redated.then_some(AttrChange::Mtime(thing.mtime)));
                step.calls.extend(set(shown.ino, changes));
                if self.mirror.mode == Mode::Compare {
                    step.remark = step.remark.or(self.difference(&thing, &shown, &attrs)?);
                }
            }
        }
        Ok(Some(Step { subject: Some(shown), ..step }))
    }

    /// Whether `shown` was made from the source's present version, which a pass has saved and the memory has lost.
    fn was_brought_over(&self, thing: &Thing, known: Option<&Thing>, shown: &Item) -> bool {
        let (Some(known), rows) = (known, self.site.view()) else { return false };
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
        let (mut step, is_new) = (Step { effect, ..Step::new(path, &thing) }, known.is_none());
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
                if self.mirror.mode == Mode::Compare && thing.place.is_some() {
                    step.remark = step.remark.or(self.difference(&thing, &shown, &attrs)?);
                }
                step.subject = Some(shown);
            }
        }
        self.take(step).inspect(|thing| {
            if is_new {
                self.memory.suppose(thing);
            }
        })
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
        let mut step = Step::new(path, &Thing { place: thing.place.clone(), ..known.clone() });
        if let Some(shown) = self.shown(known)? {
            let is_in_the_way = self.would_close_loop(thing, &shown)?;
            match self.unmoved(known, &shown)?.filter(|_| !is_in_the_way) {
                None if self.has_been_put_away(known, thing, &shown)? => {
                    step.remark = Some(PUT_AWAY);
                    step.calls.extend(set(shown.ino, vec![AttrChange::Mode(shown.attrs.mode & !0o077)]));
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
                    self.gone.extend((!self.applies()).then_some(shown.ino));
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
        let rows = self.site.view();
        let view = rows.tree();
        let way = std::iter::successors(view.locate(shown.ino), |at| view.locate(at.dir));
        let mut passed = Vec::from_iter(way.filter_map(|at| view.stat(at.dir).ok()?.attrs.barrier()));
        passed.extend(self.memory.ancestry(known)?[1..].iter().filter_map(|it| it.attrs.barrier()));
        let now = self.memory.ancestry(thing)?;
        let is_link = matches!(shown.body, Body::Symlink(_));
        Ok(!is_link && now[1..].iter().filter_map(|it| it.attrs.barrier()).any(|it| !passed.contains(&it)))
    }

    /// Removes what the source no longer has, with all beneath it, but for what was saved, moved or made in the tree.
    pub(super) fn remove(&mut self, path: &Path, id: u64) -> Result<(), Error> {
        let mut pending = Vec::from_iter(self.memory.get(id)?.map(|known| (path.to_owned(), known, false)));
        while let Some((path, known, is_emptied)) = pending.pop() {
            let is_directory = known.body.is_directory();
            if self.moved.contains(&known.id) {
                continue;
            } else if is_directory && !is_emptied {
                let within = self.memory.within(known.id)?;
                pending.push((path.clone(), known, true));
                pending.extend(
                    within.into_iter().map(|it| (path.join(os_name(&it).unwrap_or_default()), it, false)),
                );
                continue;
            } else if is_directory && self.applies() {
                self.flush()?;
                if !self.memory.within(known.id)?.is_empty() {
                    continue;
                }
            }
            let mut step = Step {
                effect: Effect::Removed,
                is_within_removal: known.id != id,
                ..Step::new(&path, &known)
            };
            if let Some(shown) = self.shown(&known)? {
                let is_in_use = is_directory
                    && self.site.view().tree().list_all(shown.ino).any(|it| !self.gone.contains(&it.ino));
                match self.unmoved(&known, &shown)?.filter(|_| shown.body == known.body && !is_in_use) {
                    Some(at) if is_directory => step.calls.push(Call::RemoveDir(at)),
                    Some(at) => step.calls.push(Call::Unlink(at, None)),
                    None => {
                        step.remark =
                            Some("it was deleted at the source and changed in the tree, so it stays")
                    }
                }
                self.gone.extend((!self.applies() && !step.calls.is_empty()).then_some(shown.ino));
                step.subject = Some(shown);
            }
            self.push(step)?;
        }
        Ok(())
    }

    /// Gives a directory the source's time.
    pub(super) fn date(&mut self, path: &Path, id: u64, mtime: Time) -> Result<(), Error> {
        let Some(known) = self.memory.get(id)?.filter(|_| self.applies()) else { return Ok(()) };
        let shown = self.shown(&known)?.filter(|it| it.mtime != mtime && it.ino != Ino::ROOT);
        let calls = Vec::from_iter(shown.and_then(|it| set(it.ino, vec![AttrChange::Mtime(mtime)])));
        self.push(Step { calls, effect: Effect::Uncounted, ..Step::new(path, &Thing { mtime, ..known }) })
    }

    /// Notes the names that only the tree has in `directory`.
    pub(super) fn list_surplus(
        &mut self,
        path: &Path,
        directory: &Thing,
        names: &HashSet<OsString>,
    ) -> Result<(), Error> {
        let Some(shown) = self.shown(directory)? else { return Ok(()) };
        for listed in self.site.view().tree().list_all(shown.ino) {
            let name = OsStr::from_bytes(listed.name.as_bytes());
            if !names.contains(name) && self.memory.named(directory.id, &listed.name)?.is_none() {
                self.note(&path.join(name), Finding::Remark("only the tree has it"));
            }
        }
        Ok(())
    }

    fn difference(&self, thing: &Thing, shown: &Item, attrs: &Attrs) -> Result<Option<&'static str>, Error> {
        Ok(match self.unmoved(thing, shown)? {
            _ if shown.body != thing.body => Some("it was saved in the tree"),
            None => Some("it was moved in the tree"),
            Some(_) => (*attrs != thing.attrs).then_some("it has other attributes in the tree"),
        })
    }

    /// Where `shown` is, if that is where a pass has put it.
    fn unmoved(&self, known: &Thing, shown: &Item) -> Result<Option<At>, Error> {
        let at = self.site.view().tree().locate(shown.ino);
        Ok(self.place_of(known)?.filter(|place| Some(place) == at.as_ref()))
    }

    fn add(&mut self, step: &mut Step, thing: &Thing) -> Result<(), Error> {
        let at = self.free_name(thing, step, None)?;
        let (body, attrs) = (thing.body.clone(), thing.attrs.clone());
        step.goods =
            Some((at.dir, hawser_tree::Imported { name: at.name.clone(), body, mtime: thing.mtime, attrs }));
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
        let is_free = |at: &At| {
            self.lookup(at).is_none_or(|there| Some(there.ino) == own || self.gone.contains(&there.ino))
        };
        let at = names.find(is_free).ok_or_else(|| io::Error::other("its name is in use"))?;
        if at.name != name && thing.id != step.thing.id {
            step.remark = Some("its directory is back as \"(from import …)\", since the name is in use");
        } else if at.name != name {
            step.remark =
                Some("something else has its name in the tree, so it is beside that, as \"(from import …)\"");
        }
        Ok(at)
    }

    /// Finds out which bytes a regular file has. Only a pass that changes the tree stores them.
    fn read(
        &self,
        thing: &mut Thing,
        known: Option<&Thing>,
        is_untouched: bool,
        handle: &Handle,
    ) -> Result<Option<Saved>, Error> {
        let Body::File(Content { size, .. }) = thing.body else { return Ok(None) };
        let mut buffer = vec![0; size.clamp(1, BUFFER_BYTES) as usize];
        if self.applies() {
            let saved =
                packer::store(&self.site, Steady::open(handle)?, &mut buffer, || self.caller.is_closed())?;
            thing.body = Body::File(saved.content);
            return Ok(Some(saved));
        }
        let shown = self.shown(known.unwrap_or(thing))?.map(|it| it.body);
        if let Some(body) = &shown
            && self.holds(handle, body, &mut buffer)?
        {
            thing.body = body.clone();
        } else if let Some(Thing { body, .. }) = known.filter(|it| Some(&it.body) != shown.as_ref())
            // The history may have let those bytes go.
            && self.holds(handle, body, &mut buffer).unwrap_or(is_untouched)
        {
            thing.body = body.clone();
        }
        Ok(None)
    }

    fn holds(&self, handle: &Handle, body: &Body, buffer: &mut [u8]) -> Result<bool, Error> {
        let &Body::File(content) = body else { return Ok(false) };
        let (mut file, mut stored, mut offset) = (Steady::open(handle)?, buffer.to_vec(), 0);
        while content.size == handle.stat.len() {
            let read = file.read(buffer)?;
            if read == 0 {
                return Ok(offset == content.size);
            }
            self.site.content().read_at(content, offset, &mut stored[..read]).map_err(|error| {
                io::Error::other(format!("this node cannot read the tree's bytes: {error}"))
            })?;
            if stored[..read] != buffer[..read] {
                break;
            } else if self.caller.is_closed() {
                return Err(Error::Abandoned);
            }
            offset += read as u64;
        }
        Ok(false)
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
