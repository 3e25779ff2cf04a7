//! Gathers what a source holds into batches, storing file bytes on the way.

use std::collections::HashSet;
use std::fmt::Display;
use std::hash::BuildHasher;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path};

use hawser_content::{Purpose, Saved};
use hawser_model::{AttrChange, Attrs, Body, Kind, Name, Time};
use hawser_replica::Command;
use hawser_site::Site;
use hawser_tree::{Call, Companion, Imported, Ino, Item, Listed, Plan, Protection, Shipment, placeholder};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use crate::memory::{Directories, Originals};
use crate::{Error, PROBLEMS_LISTED, spell};

/// A batch is one step of the site log, and local saves wait behind it.
const BATCH_THINGS: usize = 256;
/// So that progress shows, and little is read twice after an interruption.
const BATCH_CONTENT_BYTES: u64 = 64 << 20;
/// Of paths and extended attributes, which go in the site log.
const BATCH_COMMAND_BYTES: usize = 256 << 10;
const READ_BYTES: usize = 1 << 20;

/// No program could open a longer path by its name.
pub(crate) const MAX_PATH_BYTES: usize = 4096;
/// Of one thing's attributes and link. The tree has tighter bounds, but a command must reach it to be refused.
const MAX_DESCRIPTION_BYTES: usize = 256 << 10;

const MAX_DIFFERING: usize = 1 << 20;

const STALE_LOG: &str = "it is named like the log of a database, and the tree has another version of that";

#[derive(Default)]
pub(crate) struct Batch {
    pub shipments: Vec<Shipment>,
    /// Their pins keep the bytes until the tree names them.
    pub saved: Vec<Saved>,
    pub unchanged: u64,
    pub problems: Vec<String>,
    pub closed: Vec<String>,
    /// Paths that come a second time. It no longer matters if the tree refused them in an earlier batch.
    pub repeated: Vec<Vec<Name>>,
    /// Dropped once the batch is in the tree, for whoever waits for that.
    sign: Option<oneshot::Sender<()>>,
    is_shipment_open: bool,
    things: usize,
    content_bytes: u64,
    command_bytes: usize,
}

/// What a source says of one thing.
pub(crate) struct Found<'a> {
    /// Within the source.
    pub path: &'a Path,
    pub mtime: Time,
    pub attrs: Attrs,
}

pub(crate) struct Packer {
    site: Site,
    to: Vec<Name>,
    owner: (u32, u32),
    batch: Batch,
    sender: mpsc::Sender<Batch>,
    buffer: Vec<u8>,
    /// The directory last looked for in the tree, and what it is there.
    looked_up: Option<(Vec<Name>, Option<Ino>)>,
    directories: Directories,
    /// Only for a source that has hard links.
    originals: Option<Originals>,
    /// The destination, if it was there before the import, and so stays as it is.
    destination: Option<Attrs>,
    /// The hashed paths of files that the tree has with other bytes than the source.
    differing: HashSet<u64>,
}

impl Packer {
    pub fn new(site: Site, to: Vec<Name>, owner: (u32, u32), sender: mpsc::Sender<Batch>) -> Self {
        let mut packer = Self {
            site,
            directories: Directories::new(to.len()),
            to,
            owner,
            batch: Batch::default(),
            sender,
            buffer: vec![0; READ_BYTES],
            looked_up: None,
            originals: None,
            destination: None,
            differing: HashSet::new(),
        };
        if !packer.is_placeholder(&packer.to)
            && let Some(Item { attrs, .. }) = packer.find(&packer.to)
        {
            packer.directories.note(&packer.to, Some(Protection::of(&attrs)));
            packer.destination = Some(attrs);
        }
        packer
    }

    /// Needed before anything is added, if [`Self::copy`] is to work.
    pub fn expect_links(&mut self) {
        self.originals = Some(Originals::default());
    }

    /// Adds a regular file of `size` bytes. It is opened only if the tree does not have it.
    pub fn file<R: Read>(
        &mut self,
        found: Found,
        size: u64,
        open: impl FnOnce() -> io::Result<R>,
    ) -> Result<(), Error> {
        let same = |item: &Item| {
            matches!(item.body, Body::File(content) if content.size == size)
                && item.mtime == found.mtime
                && item.attrs.same_access(&found.attrs)
        };
        if let Ok(path) = self.names(found.path)
            // If the source has a path twice, the two may differ, however alike they look.
            && !self.has_had(&path)
            && let Some(item) = self.in_tree(&path).filter(same)
        {
            self.originals.iter_mut().for_each(|it| it.note(&path, Some((&item.body, &item.attrs)), false));
            self.batch.unchanged += 1;
            return self.count();
        }
        match open().map_err(Error::Source).and_then(|reader| self.store(reader)) {
            Ok(saved) if saved.content.size == size => {
                let (body, is_new) = (Body::File(saved.content), self.make_way(found.path)?);
                self.batch.content_bytes += size;
                self.batch.saved.push(saved);
                self.pack(found, body, is_new)
            }
            Ok(_) => self.problem(found.path, "it was cut short, or changed while it was read"),
            Err(Error::Source(error)) => self.problem(found.path, error),
            Err(error) => Err(error),
        }
    }

    /// SQLite would write an old log over its database's later commits.
    fn is_stale_log(&mut self, path: &[Name]) -> bool {
        let mut path = path.to_vec();
        let Some((_, name)) = path.pop().and_then(|name| Companion::of(&name)) else { return false };
        path.push(name);
        self.differing.contains(&self.differing.hasher().hash_one(&path))
            || self.in_tree(&path).is_some_and(|database| {
                let (rows, is_first_version) =
                    (self.site.view(), database.seen.object.0 == database.seen.version);
                matches!(database.body, Body::File(_))
                    && (!is_first_version || rows.tree().is_locked(database.ino))
            })
    }

    /// Adds a copy of something that came earlier in the source, since the tree has no hard links.
    /// Its bytes and its rights are the original's, as they are on any file system.
    pub fn copy(&mut self, found: Found, original: &Path) -> Result<(), Error> {
        // `tar` writes that for a file that it is given twice.
        if found.path == original && self.names(original).is_ok_and(|path| self.has_had(&path)) {
            return Ok(());
        }
        let mut linked = self.original(original, original);
        if linked.is_none() {
            self.settle()?;
            // An earlier run may have made this copy, and then replaced the original.
            linked = self.original(original, original).or_else(|| self.original(original, found.path));
        }
        let Some(Item { body, attrs, .. }) = linked else {
            let reason = format!("it is a link to {}, which was not imported", original.display());
            return self.problem(found.path, reason);
        };
        let saved = match body {
            Body::File(content) => {
                Some(Saved { content, pin: self.site.content().pin(content), fresh: Vec::new() })
            }
            _ => None,
        };
        let is_new = self.make_way(found.path)?;
        self.batch.saved.extend(saved);
        self.pack(Found { attrs, ..found }, body, is_new)
    }

    /// What the tree has at `in_tree`, if that is what the source had at `path`.
    fn original(&mut self, path: &Path, in_tree: &Path) -> Option<Item> {
        let (path, in_tree) = (self.names(path).ok()?, self.names(in_tree).ok()?);
        let item = self.in_tree(&in_tree)?;
        self.originals.as_ref()?.is(&path, &item.body, &item.attrs).then_some(item)
    }

    /// Adds something whose content is at hand.
    pub fn add(&mut self, found: Found, body: Body) -> Result<(), Error> {
        let is_new = self.make_way(found.path)?;
        self.pack(found, body, is_new)
    }

    /// If an archive has a path twice, the last counts. So this removes the earlier one, if this very import has made it
    /// and nobody has touched it since. Returns whether the name is free. It may send the batch.
    fn make_way(&mut self, path: &Path) -> Result<bool, Error> {
        let Some(path) = self.originals.as_ref().and(self.names(path).ok()) else { return Ok(false) };
        if self.has_had(&path) {
            self.settle()?;
            self.batch.repeated.push(path.clone());
        }
        let Some(item) = self.in_tree(&path) else { return Ok(true) };
        if !self.originals.as_ref().is_some_and(|it| it.is_new(&path, &item.body, &item.attrs)) {
            return Ok(false);
        }
        let at = self.site.view().tree().locate(item.ino);
        let Some(at) = at.filter(|_| !self.site.view().tree().is_being_written(item.ino)) else {
            return Ok(false);
        };
        let (calls, unlocked) = (vec![Call::Unlink(at.clone(), None)], vec![item.ino]);
        let plan = Plan { premises: vec![(at, item)], unlocked, calls, is_final: true, ..Plan::default() };
        // If it stays, the tree refuses the later one, and that is reported.
        Ok(Handle::current()
            .block_on(self.site.execute(Command::CarryOut { uid: self.owner.0, plan }))
            .is_ok())
    }

    /// `is_new` is what [`Self::make_way`] said.
    fn pack(&mut self, mut found: Found, body: Body, is_new: bool) -> Result<(), Error> {
        // The two were read at different moments.
        if !found.attrs.limit_mode_to_list() {
            return self.problem(found.path, "its access control list is damaged");
        }
        let mut directory = match self.names(found.path) {
            Ok(names) => names,
            Err(reason) => return self.problem(found.path, reason),
        };
        if let Body::File(_) = body {
            match self.in_tree(&directory) {
                None if self.is_stale_log(&directory) => return self.problem(found.path, STALE_LOG),
                Some(there) if there.body != body && self.differing.len() < MAX_DIFFERING => {
                    self.differing.insert(self.differing.hasher().hash_one(&directory));
                }
                _ => {}
            }
        } else if body.is_directory() {
            self.close_if_exposed(&directory, &found.attrs)?;
        }
        // The source's top stands for the directory that is imported into.
        if directory.len() == self.to.len() {
            match &self.destination {
                _ if !body.is_directory() => return self.problem(found.path, "it has no name"),
                Some(there) if is_as_closed(there, &found.attrs, self.owner.0) => return Ok(()),
                Some(_) => return Err(Error::OpenDestination),
                None => {}
            }
        }
        if body.is_directory() {
            self.directories.note(&directory, Some(Protection::of(&found.attrs)));
        } else if let Some(originals) = &mut self.originals {
            originals.note(&directory, Some((&body, &found.attrs)), is_new);
        }
        let name = directory.pop().expect("the tree has its root");
        let link = if let Body::Symlink(target) = &body { target.len() } else { 0 };
        let xattrs: usize = found.attrs.xattrs.iter().map(|(name, value)| name.len() + value.len()).sum();
        if link + xattrs > MAX_DESCRIPTION_BYTES {
            return self.problem(found.path, "its extended attributes, or its link, are too large");
        }
        self.batch.command_bytes += found.path.as_os_str().len() + link + xattrs;
        let thing = Imported { name, body, mtime: found.mtime, attrs: found.attrs };
        match self
            .batch
            .shipments
            .last_mut()
            .filter(|it| self.batch.is_shipment_open && it.directory == directory)
        {
            Some(shipment) => shipment.goods.push(thing),
            None => {
                let Some(protections) = self.directories.along(&directory) else {
                    return self.problem(found.path, "a directory above it was left out");
                };
                self.batch.command_bytes += size_of_val(&protections[..]);
                self.batch.shipments.push(Shipment { directory, protections, goods: vec![thing] });
                self.batch.is_shipment_open = true;
            }
        }
        self.count()
    }

    /// An archive may describe a directory after its contents. If the tree's directory then turns out to be more open,
    /// the archive's files beneath it are closed to all but their owners.
    fn close_if_exposed(&mut self, directory: &[Name], described: &Attrs) -> Result<(), Error> {
        let is_open = |there: &Item| !is_as_closed(&there.attrs, described, self.owner.0);
        let Some(there) = self.originals.as_ref().and_then(|_| self.find(directory)).filter(is_open) else {
            return Ok(());
        };
        self.settle()?;
        let mut unlisted = vec![(directory.to_vec(), there.ino, None)];
        while let Some((parent, dir, after)) = unlisted.pop() {
            let Ok(page) = self.site.view().tree().list(dir, after.as_ref(), BATCH_THINGS) else { continue };
            for Listed { name, ino, kind } in page.names {
                let path = [&parent[..], &[name]].concat();
                match kind {
                    Kind::Directory => unlisted.push((path, ino, None)),
                    Kind::File => self.close_if_from_source(&path, ino)?,
                    _ => {}
                }
            }
            unlisted.extend(page.next.map(|next| (parent, dir, Some(next))));
        }
        Ok(())
    }

    fn close_if_from_source(&mut self, path: &[Name], ino: Ino) -> Result<(), Error> {
        let Ok(Item { body, attrs, .. }) = self.site.view().tree().stat(ino) else { return Ok(()) };
        if attrs.mode & 0o077 == 0 || !self.originals.as_ref().is_some_and(|it| it.is(path, &body, &attrs)) {
            return Ok(());
        }
        let call = Call::SetAttrs { ino, changes: vec![AttrChange::LimitMode(0o7700)], atime: None };
        let outcome = match Handle::current().block_on(self.site.call(self.owner.0, call)) {
            Ok(_) => "so it is closed to all but its owner".to_owned(),
            Err(error) => format!("and it could not be closed: {error}"),
        };
        let problem = format!("{}: it is in a more open directory than it was, {outcome}", spell(path));
        self.batch.problems.push(problem);
        self.count()
    }

    /// Notes that something is left out, and with it all that is beneath it or is a link to it.
    pub fn problem(&mut self, path: &Path, reason: impl Display) -> Result<(), Error> {
        if let Ok(path) = self.names(path) {
            self.directories.note(&path, None);
            self.originals.iter_mut().for_each(|originals| originals.note(&path, None, false));
            // Further things must not join a shipment that is already on its way there.
            self.batch.is_shipment_open = false;
        }
        let (path, reason) = (path.to_string_lossy(), reason.to_string());
        self.batch.problems.push(format!("{path:.MAX_PATH_BYTES$}: {reason:.MAX_PATH_BYTES$}"));
        self.count()
    }

    /// Reads what is not wanted, unless the import is abandoned first.
    pub fn skip(&mut self, mut reader: impl Read) -> Result<(), Error> {
        while reader.read(&mut self.buffer)? > 0 {
            if self.sender.is_closed() {
                return Err(Error::Abandoned);
            }
        }
        Ok(())
    }

    /// Deals with the directories that a source, now read to its end, has never described.
    pub fn finish(&mut self) -> Result<(), Error> {
        let undescribed = self.directories.take_undescribed();
        if undescribed.is_empty() {
            return Ok(());
        }
        self.settle()?;
        for path in undescribed {
            if !self.is_placeholder(&path) {
                continue;
            } else if path == self.to {
                // Such a source has no top, so the destination is only what `mkdir` would have made.
                let attrs = Attrs::new(0o755, self.owner.0, self.owner.1);
                self.add(Found { path: Path::new(""), mtime: Time::default(), attrs }, Body::Directory)?;
            } else if self.batch.closed.len() < PROBLEMS_LISTED {
                self.batch.closed.push(spell(&path));
            }
        }
        Ok(())
    }

    /// Waits until all that has been added is in the tree, or was refused.
    fn settle(&mut self) -> Result<(), Error> {
        let (sign, loaded) = oneshot::channel();
        self.batch.sign = Some(sign);
        self.send()?;
        let _ = loaded.blocking_recv();
        self.looked_up = None;
        Ok(())
    }

    pub fn send(&mut self) -> Result<(), Error> {
        self.sender.blocking_send(std::mem::take(&mut self.batch)).map_err(|_| Error::Abandoned)
    }

    fn count(&mut self) -> Result<(), Error> {
        self.batch.things += 1;
        let Batch { things, content_bytes, command_bytes, .. } = self.batch;
        let full = things >= BATCH_THINGS
            || content_bytes >= BATCH_CONTENT_BYTES
            || command_bytes >= BATCH_COMMAND_BYTES;
        if full { self.send() } else { Ok(()) }
    }

    fn store(&mut self, mut reader: impl Read) -> Result<Saved, Error> {
        let mut writer = self.site.content().writer(Purpose::Save);
        while !self.sender.is_closed() {
            match reader.read(&mut self.buffer)? {
                0 => return Ok(writer.finish()?),
                read => writer.write(&self.buffer[..read])?,
            }
        }
        Err(Error::Abandoned)
    }

    /// The path in the tree of a path in the source, which may be hostile.
    fn names(&self, path: &Path) -> Result<Vec<Name>, String> {
        if path.as_os_str().len() > MAX_PATH_BYTES {
            return Err(format!("its path is longer than {MAX_PATH_BYTES} bytes"));
        }
        let named = path.components().filter(|part| !matches!(part, Component::RootDir | Component::CurDir));
        let names =
            named.map(|part| Name::new(part.as_os_str().as_bytes()).map_err(|error| error.to_string()));
        self.to.iter().cloned().map(Ok).chain(names).collect()
    }

    fn has_had(&self, path: &[Name]) -> bool {
        self.originals.as_ref().is_some_and(|originals| originals.has(path))
    }

    fn is_placeholder(&self, path: &[Name]) -> bool {
        let named = self.find(path).zip(path.last());
        named.is_some_and(|(item, name)| item.attrs == placeholder(self.owner, name))
    }

    fn find(&self, path: &[Name]) -> Option<Item> {
        let rows = self.site.view();
        let view = rows.tree();
        path.iter().try_fold(view.stat(Ino::ROOT).ok()?, |dir, name| view.lookup(dir.ino, name).ok())
    }

    fn in_tree(&mut self, path: &[Name]) -> Option<Item> {
        let ((name, directory), rows) = (path.split_last()?, self.site.view());
        if self.looked_up.as_ref().is_none_or(|(last, _)| last != directory) {
            self.looked_up = Some((directory.to_vec(), self.find(directory).map(|dir| dir.ino)));
        }
        let view = rows.tree();
        let item = view.lookup(self.looked_up.as_ref()?.1?, name).ok()?;
        // Where case is ignored, another spelling is another file of the source, however alike they look.
        view.locate(item.ino).is_some_and(|at| at.name == *name).then_some(item)
    }
}

/// Whether the directory `there` keeps out everybody whom `top` does, other than the `importer`.
fn is_as_closed(there: &Attrs, top: &Attrs, importer: u32) -> bool {
    let is_for_one = there.mode & 0o077 == 0 && [0, importer, top.uid].contains(&there.uid);
    top.barrier().is_none() || top.barrier() == there.barrier() || is_for_one
}
