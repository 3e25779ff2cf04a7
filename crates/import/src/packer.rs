//! Gathers what a source holds into batches, storing file bytes on the way.

use std::collections::HashMap;
use std::fmt::Display;
use std::hash::{BuildHasher, Hash, Hasher, RandomState};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path};

use hawser_content::{Purpose, Saved};
use hawser_model::{Attrs, Body, Name, Time};
use hawser_site::Site;
use hawser_tree::{Imported, Ino, Item, Protection, Shipment};
use tokio::sync::{mpsc, oneshot};

use crate::Error;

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

#[derive(Default)]
pub(crate) struct Batch {
    pub shipments: Vec<Shipment>,
    /// Their pins keep the bytes until the tree names them.
    pub saved: Vec<Saved>,
    pub unchanged: u64,
    pub problems: Vec<String>,
    /// Dropped once the batch is in the tree, for whoever waits for that.
    sign: Option<oneshot::Sender<()>>,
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
    batch: Batch,
    sender: mpsc::Sender<Batch>,
    buffer: Vec<u8>,
    /// The directory last looked for in the tree, and what it is there.
    looked_up: Option<(Vec<Name>, Option<Ino>)>,
    protections: Protections,
}

/// How the source protects each of its directories. They are kept by a hash of the path, since there may be millions.
#[derive(Default)]
struct Protections(HashMap<u64, Protection>, RandomState);

impl Protections {
    fn note(&mut self, path: &[Name], attrs: &Attrs) {
        let key = self.keys(path).last();
        self.0.extend(key.map(|key| (key, Protection::of(attrs))));
    }

    fn along(&self, path: &[Name]) -> Vec<Option<Protection>> {
        self.keys(path).map(|key| self.0.get(&key).copied()).collect()
    }

    fn keys(&self, path: &[Name]) -> impl Iterator<Item = u64> {
        path.iter().scan(self.1.build_hasher(), |hasher, name| {
            name.as_bytes().hash(hasher);
            Some(hasher.finish())
        })
    }
}

impl Packer {
    pub fn new(site: Site, to: Vec<Name>, sender: mpsc::Sender<Batch>) -> Self {
        Self {
            site,
            to,
            batch: Batch::default(),
            sender,
            buffer: vec![0; READ_BYTES],
            looked_up: None,
            protections: Protections::default(),
        }
    }

    /// Adds a regular file of `size` bytes. It is opened only if the tree does not have it.
    pub fn file<R: Read>(
        &mut self,
        found: Found,
        size: u64,
        open: impl FnOnce() -> io::Result<R>,
    ) -> Result<(), Error> {
        let same = |item: &Item| {
            item.mtime == found.mtime && matches!(item.body, Body::File(content) if content.size == size)
        };
        if self.in_tree(found.path).is_some_and(|item| same(&item)) {
            self.batch.unchanged += 1;
            return self.count();
        }
        match open().map_err(Error::Source).and_then(|reader| self.store(reader)) {
            Ok(saved) if saved.content.size == size => {
                let body = Body::File(saved.content);
                self.batch.content_bytes += size;
                self.batch.saved.push(saved);
                self.add(found, body)
            }
            Ok(_) => self.problem(found.path, "it was cut short, or changed while it was read"),
            Err(Error::Source(error)) => self.problem(found.path, error),
            Err(error) => Err(error),
        }
    }

    /// Adds a copy of something that came earlier in the source, since the tree has no hard links.
    pub fn copy(&mut self, found: Found, original: &Path) -> Result<(), Error> {
        if self.in_tree(original).is_none() {
            let (sign, loaded) = oneshot::channel();
            self.batch.sign = Some(sign);
            self.send()?;
            let _ = loaded.blocking_recv();
            self.looked_up = None;
        }
        // Links share their time. Another time means that the tree had its own file under that name.
        let linked = self.in_tree(original).filter(|item| item.mtime == found.mtime);
        let body = linked.map(|item| item.body).filter(|body| !body.is_directory());
        if let Some(Body::File(content)) = body {
            let pin = self.site.content().pin(content);
            self.batch.saved.push(Saved { content, pin, fresh: Vec::new() });
        }
        match body {
            Some(body) => self.add(found, body),
            None => self.problem(
                found.path,
                format!("it is a link to {}, which was not imported", original.display()),
            ),
        }
    }

    /// Adds something whose content is at hand.
    pub fn add(&mut self, found: Found, body: Body) -> Result<(), Error> {
        let mut directory = match self.names(found.path) {
            Ok(names) => names,
            Err(reason) => return self.problem(found.path, reason),
        };
        // The source's top stands for the directory that is imported into. If that is there, it stays as it is.
        if directory.len() == self.to.len() && (!body.is_directory() || self.has_destination()) {
            return Ok(());
        }
        if body.is_directory() {
            self.protections.note(&directory, &found.attrs);
        }
        let name = directory.pop().expect("the tree has its root");
        let link = if let Body::Symlink(target) = &body { target.len() } else { 0 };
        let xattrs: usize = found.attrs.xattrs.iter().map(|(name, value)| name.len() + value.len()).sum();
        if link + xattrs > MAX_DESCRIPTION_BYTES {
            return self.problem(found.path, "its extended attributes, or its link, are too large");
        }
        self.batch.command_bytes += found.path.as_os_str().len() + link + xattrs;
        let thing = Imported { name, body, mtime: found.mtime, attrs: found.attrs };
        match self.batch.shipments.last_mut().filter(|shipment| shipment.directory == directory) {
            Some(shipment) => shipment.goods.push(thing),
            None => {
                let protections = self.protections.along(&directory);
                self.batch.command_bytes += size_of_val(&protections[..]);
                self.batch.shipments.push(Shipment { directory, protections, goods: vec![thing] });
            }
        }
        self.count()
    }

    /// Notes that something is left out.
    pub fn problem(&mut self, path: &Path, reason: impl Display) -> Result<(), Error> {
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

    fn has_destination(&self) -> bool {
        self.find(&self.to).is_some()
    }

    fn find(&self, path: &[Name]) -> Option<Ino> {
        let rows = self.site.view();
        let view = rows.tree();
        path.iter().try_fold(Ino::ROOT, |dir, name| Some(view.lookup(dir, name).ok()?.ino))
    }

    fn in_tree(&mut self, path: &Path) -> Option<Item> {
        let (mut directory, rows) = (self.names(path).ok()?, self.site.view());
        let (name, view) = (directory.pop()?, rows.tree());
        if self.looked_up.as_ref().is_none_or(|(last, _)| *last != directory) {
            let ino = self.find(&directory);
            self.looked_up = Some((directory, ino));
        }
        let item = view.lookup(self.looked_up.as_ref()?.1?, &name).ok()?;
        // Where case is ignored, another spelling is another file of the source, however alike they look.
        view.locate(item.ino).is_some_and(|at| at.name == name).then_some(item)
    }
}
