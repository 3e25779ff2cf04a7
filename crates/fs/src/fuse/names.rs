//! The requests about names and directories, for which the node must [know what the kernel has](super::node_ids).
//!
//! Every answer that gives the kernel an inode is counted, and every one for a directory is noted, before it is sent.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, Instant};

use fuser::{
    FileAttr, FileHandle, FopenFlags, INodeNo, Mode, OpenFlags, RenameFlags, ReplyAttr, ReplyDirectory,
    ReplyEmpty, ReplyEntry, ReplyOpen, Request,
};
use hawser_model::{Body, Kind};
use hawser_site::Found;
use hawser_tree::{Ino, RenameMode};

use super::adapter::Adapter;
use super::cache::KernelCache;
use super::calls::Nature::{Change, Query};
use super::convert::{self, attr, bytes, caller, made_up, maker};
use super::detours::Detour;
use super::node_ids::{Answer, BY_NUMBER, Outcome, Place, ino};
use super::replies::{GENERATION, Reply, TTL};
use crate::names::OtherName;
use crate::{Caller, Errno, HandleId, Metadata, Result};

const FOR_EVER: Duration = Duration::from_secs(1 << 24);

impl Adapter {
    pub fn find(&self, req: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (fs, caller, name) = (self.fs.clone(), caller(req), bytes(name));
        if name == b"." || name == b".." {
            return self.find_by_handle(req, parent, name == b"..", reply);
        } else if parent == INodeNo::ROOT && self.cache.is_secret(&name) {
            return reply.entry(&FOR_EVER, &by_number(), GENERATION);
        }
        let (cache, gate_is_up) = (self.cache.clone(), self.gate_is_up());
        if parent == BY_NUMBER {
            let number = str::from_utf8(&name).ok().and_then(|name| name.parse().ok());
            let kernel = cache.clone();
            let work = async move { cache.answer_refresh(Ino(number.ok_or(Errno::NOENT)?)).await };
            return self.run(req, Query, work, reply, move |reply, file| {
                kernel.note_lookup(file.ino);
                reply.entry(&TTL, &attr(&file), GENERATION)
            });
        }
        let (kernel, place) = (self.cache.clone(), (parent, name.clone()));
        let work = async move {
            gate_is_up.await;
            fs.admit_workstations_into(caller, ino(parent))?;
            let look = || fs.lookup_for(Some(caller), ino(parent), &name);
            let (found, other_name) = fs.with_rewrites_in_place(look).await?;
            cache.up_to_date(found.ino).await;
            let true_name = match other_name {
                Some(OtherName::Spelt(name)) => name,
                // The kernel has one name for a directory, and would move it back for every process.
                Some(OtherName::Moved) => return Ok((found, Some(Detour::Alias))),
                None => return Ok((found, None)),
            };
            Ok((found, Some(Detour::choose(&fs, caller.thread, (ino(parent), name), true_name).await)))
        };
        let (links, arrived) = (self.detour_links.clone(), Instant::now());
        self.calls.run(req, Query, work, drop, move |answer: Result<(Metadata, Option<Detour>)>| {
            // To the kernel an alias is another directory.
            let itself = answer.as_ref().ok().filter(|(_, detour)| !matches!(detour, Some(Detour::Alias)));
            let found = itself.map(|(metadata, _)| metadata.ino);
            match answer {
                Ok((metadata, None)) => introduce(reply, &kernel, caller, place.clone(), &metadata),
                Ok((_, Some(Detour::Link { target, owner }))) => {
                    kernel.mover.directories.lock().found_none(caller.thread, place.clone());
                    let link = links.lock().introduce(target, owner);
                    reply.entry(&TTL, &link, GENERATION)
                }
                Ok((dir, Some(Detour::Alias))) => {
                    let id =
                        kernel.mover.directories.lock().found_alias(caller.thread, place.clone(), dir.ino);
                    introduce_directory(reply, &kernel, caller, id, &dir)
                }
                Ok((dir, Some(Detour::None))) => {
                    introduce(reply, &kernel, caller, place.clone(), &dir);
                    kernel.vacated.look_up_after(caller.thread, dir.ino)
                }
                Err(error) => {
                    kernel.mover.directories.lock().found_none(caller.thread, place.clone());
                    reply.fail(error)
                }
            }
            kernel.vacated.note_answer(caller.thread, &place, arrived, found);
        })
    }

    pub fn examine(&self, req: &Request, id: INodeNo, reply: ReplyAttr) {
        if id == BY_NUMBER {
            return reply.attr(&FOR_EVER, &by_number());
        }
        let (directories, thread) = (self.directories.clone(), req.pid());
        directories.lock().heard_from(thread);
        self.fs.0.last_lookups.lock().note_step(thread);
        let is_stale = directories.lock().is_stale(id);
        let (fs, cache, caller) = (self.fs.clone(), self.cache.clone(), caller(req));
        let work = async move {
            let metadata = fs.metadata(ino(id)).await?;
            // The kernel asks this before each step from a directory.
            if is_stale && metadata.linked {
                directories.lock().note_refusal(thread, (id, Vec::new()));
                return Err(Errno::STALE);
            }
            cache.up_to_date(ino(id)).await;
            Ok(fs.metadata_for(caller, metadata))
        };
        self.run(req, Query, work, reply, |reply, metadata| reply.attr(&TTL, &attr(&metadata)))
    }

    pub fn open_dir(&self, req: &Request, id: INodeNo, flags: OpenFlags, reply: ReplyOpen) {
        let (dir, handle) = (ino(id), self.fs.open_dir(ino(id)));
        if flags.0 & libc::O_DIRECTORY != 0 || !self.fs.has_neighbours() {
            return self.calls.answer_now(|| reply.opened(FileHandle(handle.0), FopenFlags::empty()));
        }
        let (locks, caller) = (self.directory_locks.clone(), caller(req));
        let work = async move {
            locks.opened(caller, dir, handle).await;
            Ok(())
        };
        let (fs, locks) = (self.fs.clone(), self.directory_locks.clone());
        self.calls.run(req, Query, work, drop, move |opened| match opened {
            Ok(()) => reply.opened(FileHandle(handle.0), FopenFlags::empty()),
            Err(error) => {
                locks.released(dir, handle);
                fs.release_dir(handle);
                reply.fail(error)
            }
        })
    }

    pub fn list(&self, req: &Request, fh: FileHandle, offset: u64, reply: ReplyDirectory) {
        let (fs, caller) = (self.fs.clone(), caller(req));
        let work = async move { Ok((fs.read_dir(caller, HandleId(fh.0), offset).await?, fs)) };
        self.run(req, Query, work, reply, move |mut reply, (page, fs)| {
            for (next, item) in page.items() {
                if reply.add(
                    INodeNo(item.ino.0),
                    next,
                    convert::file_type(item.kind),
                    OsStr::from_bytes(&fs.name_for(caller, &item.name)),
                ) {
                    break;
                }
            }
            reply.ok()
        })
    }

    pub fn remove_dir(&self, req: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (fs, caller, name) = (self.fs.clone(), caller(req), bytes(name));
        let target = (parent, name.clone());
        let removed = self.directories.lock().begin_change(caller.thread, &target);
        let found = self.found(caller, Vec::new(), removed.id);
        let work = async move { fs.remove_dir_checked(caller, ino(parent), &name, Some(found)).await };
        self.change_names(req, work, target, [(removed, Outcome::Removed)], reply)
    }

    pub fn move_name(&self, req: &Request, from: Place, to: Place, flags: RenameFlags, reply: ReplyEmpty) {
        let mode = match flags {
            _ if flags.is_empty() => RenameMode::Replace,
            RenameFlags::RENAME_NOREPLACE => RenameMode::NoReplace,
            RenameFlags::RENAME_EXCHANGE => RenameMode::Exchange,
            _ => return reply.error(fuser::Errno::EINVAL),
        };
        let (fs, caller) = (self.fs.clone(), caller(req));
        // If both are one name, the last answer was for the target.
        let [displaced, moved] =
            [&to, &from].map(|at| self.directories.lock().begin_change(caller.thread, at));
        let is_exchange = mode == RenameMode::Exchange;
        let checked = [moved.id, displaced.id.filter(|_| is_exchange)];
        let checked = checked.into_iter().flatten().map(ino).collect();
        let found = self.found(caller, checked, displaced.id.filter(|_| !is_exchange));
        let target = to.clone();
        let outcome = if is_exchange { Outcome::MovedTo(from.0) } else { Outcome::Removed };
        let leaving = [(&from, moved.id), (&to, displaced.id.filter(|_| is_exchange))];
        let leaving =
            leaving.map(|(place, id)| Some(self.cache.vacated.begin_rename(caller.thread, place, ino(id?))));
        let outcomes = [(moved, Outcome::MovedTo(to.0)), (displaced, outcome)];
        let work = async move {
            let _leaving = leaving;
            fs.rename_checked(caller, (ino(from.0), &from.1), (ino(to.0), &to.1), mode, Some(found)).await?;
            fs.move_notes(caller).await;
            Ok(())
        };
        self.change_names(req, work, target, outcomes, reply)
    }

    pub fn make(
        &self,
        req: &Request,
        parent: INodeNo,
        name: &OsStr,
        body: Result<Body>,
        (mode, umask): (u16, Mode),
        reply: ReplyEntry,
    ) {
        if self.is_annexed(parent, name) {
            return reply.fail(Errno::ROFS);
        }
        let (fs, caller, name) = (self.fs.clone(), maker(req, umask), bytes(name));
        let (cache, place) = (self.cache.clone(), (parent, name.clone()));
        let work = async move { fs.make(caller, ino(parent), &name, body?, mode).await };
        self.run(req, Change, work, reply, move |reply, made| introduce(reply, &cache, caller, place, &made))
    }

    /// What a `rename` or `rmdir` must fit. At its second try it goes ahead even if the directory to be `removed` has moved away
    /// again, which then costs that directory its id.
    fn found(&self, caller: Caller, checked: Vec<Ino>, removed: Option<INodeNo>) -> Found {
        let is_last_try = self.directories.lock().is_second_try(caller.thread);
        Found { checked, removed: removed.filter(|_| !is_last_try).map(ino) }
    }

    /// Runs a `rename` or `rmdir`, with what the kernel will do to the directories that it found if that succeeds.
    fn change_names<const N: usize>(
        &self,
        req: &Request,
        work: impl Future<Output = Result<()>> + Send + 'static,
        target: Place,
        outcomes: [(Answer, Outcome); N],
        reply: ReplyEmpty,
    ) {
        let (directories, cache, thread) = (self.directories.clone(), self.cache.clone(), req.pid());
        self.calls.run(req, Change, work, drop, move |result| {
            for (found, outcome) in &outcomes {
                directories.lock().end_change(found, result.map_or(Outcome::Unchanged, |()| *outcome));
            }
            if result == Err(Errno::STALE) {
                directories.lock().note_refusal(thread, target);
            }
            let moved = outcomes.iter().filter(|(_, it)| result.is_ok() && matches!(it, Outcome::MovedTo(_)));
            let moved = moved.flat_map(|(found, _)| found.ids());
            let aliases = Vec::from_iter(moved.filter(|id| directories.lock().is_alias(*id)));
            match result {
                Ok(()) => reply.ok(),
                Err(error) => reply.fail(error),
            }
            // The kernel renames only the alias, and programs stand in the directory itself.
            aliases.into_iter().for_each(|id| cache.vacated.look_up_after(thread, ino(id)));
            // The site may have done something else with them.
            outcomes.iter().flat_map(|(found, _)| found.ids()).for_each(|id| cache.follow_move(ino(id)));
        })
    }

    /// The kernel decides as it opens a file whether its reads go through the gate. Each open begins with a lookup.
    pub(super) fn gate_is_up(&self) -> impl Future<Output = ()> + Send + 'static {
        let waiting = (!*self.guarded.borrow()).then(|| self.guarded.clone());
        async {
            if let Some(mut guarded) = waiting {
                drop(guarded.wait_for(|guarded| *guarded).await);
            }
        }
    }
}

/// Introduces an inode to the kernel. Here, and only here, the inode number is the node id.
pub(super) fn introduce(
    reply: ReplyEntry,
    cache: &KernelCache,
    by: Caller,
    place: Place,
    metadata: &Metadata,
) {
    let directories = &cache.mover.directories;
    if metadata.kind != Kind::Directory {
        directories.lock().found_none(by.thread, place);
        cache.note_lookup(metadata.ino);
        cache.just_found.lock().insert(by.thread, metadata.ino);
        return reply.entry(&TTL, &attr(metadata), GENERATION);
    }
    let (id, is_new) = directories.lock().found(by.thread, place, metadata.ino);
    introduce_directory(reply, cache, by, id, metadata);
    // It may have moved since it was found.
    if is_new {
        cache.follow_move(metadata.ino);
    }
}

fn introduce_directory(reply: ReplyEntry, cache: &KernelCache, by: Caller, id: INodeNo, metadata: &Metadata) {
    cache.note_lookup(ino(id));
    reply.entry(&TTL, &FileAttr { ino: id, ..attr(metadata) }, GENERATION);
    cache.mover.directories.lock().sent(by.thread, id);
}

/// The directory in which the [`KernelCache`] looks inodes up.
fn by_number() -> FileAttr {
    made_up(BY_NUMBER, Kind::Directory, 0o100)
}
