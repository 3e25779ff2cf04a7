//! Gathers what a source holds into batches, storing file bytes on the way.
//!
//! Invariant: each thing that a source hands over ends in [`Packer::ship`], is found to be in the tree already, or goes
//! through [`Packer::report`]. What the tree then refuses of a shipment reaches the same [`crate::report::Ledger`].

mod finish;
mod waiting;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path};

use hawser_content::{Purpose, Saved};
use hawser_model::{Attrs, Body, Content, Name, Time};
use hawser_replica::Command;
use hawser_site::Site;
use hawser_tree::{Call, Imported, Ino, Item, Listed, Plan, Protection, Shipment, View, placeholder};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use self::finish::Described;
use crate::memory::{Directories, Originals};
use crate::mending::needs_mending;
use crate::report::{Extent, Finding, HARD_LINK};
use crate::{Error, attributes, join};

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
    /// Each with its path.
    pub findings: Vec<(Vec<u8>, Finding)>,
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
    /// What else it says, which the tree cannot keep.
    pub losses: Vec<String>,
}

/// One thing on its way into the tree.
struct Parcel {
    path: Vec<Name>,
    body: Body,
    mtime: Time,
    attrs: Attrs,
    losses: Vec<String>,
    saved: Option<Saved>,
}

pub(crate) struct Packer {
    site: Site,
    to: Vec<Name>,
    owner: (u32, u32),
    /// An archive may have its entries in any order, and a path twice.
    is_archive: bool,
    batch: Batch,
    sender: mpsc::Sender<Batch>,
    buffer: Vec<u8>,
    /// The directory last looked for in the tree, and what it is there.
    looked_up: Option<(Vec<Name>, Option<Item>)>,
    /// The last question to [`Self::may_be_too_open`], and its answer.
    judged: Option<(Vec<Name>, bool)>,
    directories: Directories,
    described: Vec<Described>,
    originals: Originals,
    /// The destination, if it was there before the import, and so keeps its rights.
    destination: Option<Attrs>,
    /// The source has described its top.
    has_top: bool,
    /// See [`waiting`].
    waiting: BTreeMap<Vec<Name>, Parcel>,
}

impl Packer {
    pub fn new(
        site: Site,
        mut to: Vec<Name>,
        owner: (u32, u32),
        is_archive: bool,
        sender: mpsc::Sender<Batch>,
    ) -> Self {
        respell(&site.view().tree(), &mut to);
        let mut packer = Self {
            site,
            directories: Directories::new(to.len()),
            to,
            owner,
            is_archive,
            batch: Batch::default(),
            sender,
            buffer: vec![0; READ_BYTES],
            looked_up: None,
            judged: None,
            described: Vec::new(),
            originals: Originals::default(),
            destination: None,
            has_top: false,
            waiting: BTreeMap::new(),
        };
        if !packer.is_placeholder(&packer.to)
            && let Some(Item { attrs, .. }) = packer.find(&packer.to)
        {
            packer.directories.note(&packer.to, Some(Protection::of(&attrs)));
            packer.destination = Some(attrs);
        }
        packer
    }

    /// Adds a regular file of `size` bytes. One of a directory is opened only if the tree has none like it. An archive's bytes
    /// pass by in any case, and are compared, since an earlier run may have read a damaged copy.
    pub fn file<R: Read>(
        &mut self,
        found: Found,
        size: u64,
        open: impl FnOnce() -> io::Result<R>,
    ) -> Result<(), Error> {
        let Some(parcel) = self.admit(found, Body::File(Content::EMPTY))? else { return Ok(()) };
        let alike = self.in_tree(&parcel.path).filter(|item| {
            matches!(item.body, Body::File(content) if content.size == size)
                && item.mtime == parcel.mtime
                && item.attrs.same_access(&parcel.attrs)
                && !self.originals.has(&parcel.path)
        });
        let mends = alike.as_ref().is_some_and(|item| needs_mending(&self.site, &item.body));
        if let Some(item) = alike.as_ref().filter(|_| !self.is_archive && !mends) {
            return self.keep(parcel, item);
        }
        let store = |reader| store(&self.site, reader, &mut self.buffer, || self.sender.is_closed());
        match open().map_err(Error::Source).and_then(store) {
            Ok(saved) if saved.content.size == size => match (alike, Body::File(saved.content)) {
                (Some(item), body) if item.body == body => {
                    self.batch.saved.extend(mends.then_some(saved));
                    self.keep(parcel, &item)
                }
                (_, body) => self.pack(Parcel { body, saved: Some(saved), ..parcel }),
            },
            Ok(_) => self.leave_out(&parcel.path, "it was cut short, or changed while it was read"),
            Err(Error::Source(error)) => self.leave_out(&parcel.path, error),
            Err(error) => Err(error),
        }
    }

    /// For a name that the source has, though this archive leaves it to an earlier one.
    pub fn expect(&mut self, source: &Path) -> Result<(), Error> {
        match self.names(source).ok().filter(|path| self.in_tree(path).is_some()) {
            Some(path) => {
                // Nothing says that the tree still has the source's bytes there.
                self.originals.note(&path, None, false);
                self.batch.unchanged += 1;
                self.count()
            }
            None => self.problem(
                source,
                "tar has passed it over, as unchanged or as excluded, and the tree lacks it",
            ),
        }
    }

    /// For a directory that has been renamed since an earlier archive.
    pub fn note_rename(&mut self, from: &Path) -> Result<(), Error> {
        let path = self.names(from).unwrap_or_else(|_| self.to.clone());
        self.report(
            &path,
            short(Extent::Part, "the source has renamed it, which an import does not; import a full archive"),
        )
    }

    /// Counts a file that is `there` already.
    fn keep(&mut self, mut parcel: Parcel, there: &Item) -> Result<(), Error> {
        self.originals.note(&parcel.path, Some((&there.body, &there.attrs)), false);
        self.batch.unchanged += 1;
        parcel.compare_with(there);
        self.report_losses(&parcel)?;
        self.count()
    }

    /// Adds a copy of something that came earlier in the source, since the tree has no hard links.
    /// Its bytes and its rights are the original's, as they are on any file system.
    pub fn copy(&mut self, found: Found, original: &Path) -> Result<(), Error> {
        // `tar` writes that for a file that it is given twice.
        if found.path == original && self.names(original).is_ok_and(|path| self.originals.has(&path)) {
            return Ok(());
        }
        let mut linked = self.original(original, original);
        if linked.is_none() {
            self.settle()?;
            // An earlier run may have made this copy, and then replaced the original.
            linked = self.original(original, original).or_else(|| self.original(original, found.path));
        }
        let Some((body, attrs)) = linked else {
            let reason = format!("it is a link to {}, which was not imported", original.display());
            return self.problem(found.path, reason);
        };
        let saved = match body {
            Body::File(content) => {
                Some(Saved { content, pin: self.site.content().pin(content), fresh: Vec::new() })
            }
            _ => None,
        };
        let Some(parcel) = self.admit(Found { attrs, ..found }, body)? else { return Ok(()) };
        self.report(&parcel.path, HARD_LINK)?;
        self.pack(Parcel { saved, ..parcel })
    }

    /// For a file of a directory that has further names.
    pub fn note_hard_link(&mut self, source: &Path) -> Result<(), Error> {
        self.names(source).map_or(Ok(()), |path| self.report(&path, HARD_LINK))
    }

    /// What the tree has or is to get at `in_tree`, if that is what the source had at `path`.
    fn original(&mut self, path: &Path, in_tree: &Path) -> Option<(Body, Attrs)> {
        let (path, in_tree) = (self.names(path).ok()?, self.names(in_tree).ok()?);
        let waiting = self.waiting.get(&in_tree).map(|it| (it.body.clone(), it.attrs.clone()));
        let thing = waiting.or_else(|| self.in_tree(&in_tree).map(|it| (it.body, it.attrs)));
        thing.filter(|(body, attrs)| self.originals.is(&path, body, attrs))
    }

    /// Adds something whose content is at hand.
    pub fn add(&mut self, found: Found, body: Body) -> Result<(), Error> {
        let described =
            body.is_directory().then(|| Described { path: found.path.into(), mtime: found.mtime });
        let Some(parcel) = self.admit(found, body)? else { return Ok(()) };
        self.described.extend(described);
        self.pack(parcel)
    }

    /// Puts a thing in the tree's terms, or else leaves it out.
    fn admit(&mut self, found: Found, body: Body) -> Result<Option<Parcel>, Error> {
        let Found { path: source, mtime, mut attrs, mut losses } = found;
        let path = self.names(source).and_then(|path| {
            losses.extend(attributes::adapt(&mut attrs, &body)?);
            check_size(&body, &attrs)?;
            if path == self.to && !body.is_directory() {
                return Err("it has no name".into());
            }
            Ok(path)
        });
        match path {
            Ok(path) => Ok(Some(Parcel { path, body, mtime, attrs, losses, saved: None })),
            Err(reason) => self.problem(source, reason).map(|()| None),
        }
    }

    /// If an archive has a path twice, the last counts. So this removes the earlier one, if this very import has made it
    /// and nobody has touched it since. Returns what has the name then.
    fn make_way(&mut self, path: &[Name]) -> Result<Option<Item>, Error> {
        if !self.originals.has(path) {
            return Ok(self.in_tree(path));
        } else if self.waiting.get(path).is_some_and(|it| !it.body.is_directory()) {
            self.waiting.remove(path);
        }
        self.settle()?;
        self.report(path, Finding::Repeated)?;
        let Some(item) = self.in_tree(path) else { return Ok(None) };
        let is_ours = self.originals.is_new(path, &item.body, &item.attrs)
            && !self.site.view().tree().is_being_written(item.ino);
        let Some(at) = self.site.view().tree().locate(item.ino).filter(|_| is_ours) else {
            return Ok(Some(item));
        };
        let (calls, unlocked) = (vec![Call::Unlink(at.clone(), None)], vec![item.ino]);
        let plan =
            Plan { premises: vec![(at, item.clone())], unlocked, calls, is_final: true, ..Plan::default() };
        let removal = self.site.execute(Command::CarryOut { uid: self.owner.0, plan });
        // If it stays, the tree refuses the later one, and that is reported.
        Ok(Handle::current().block_on(removal).is_err().then_some(item))
    }

    fn pack(&mut self, mut parcel: Parcel) -> Result<(), Error> {
        let there = self.make_way(&parcel.path)?;
        if parcel.body.is_directory() {
            self.judged = None;
            match &there {
                Some(there) => self.close_if_exposed(&parcel.path, there, &parcel.attrs)?,
                None => self.directories.note_new(&parcel.path),
            }
        } else {
            self.originals.note(&parcel.path, Some((&parcel.body, &parcel.attrs)), there.is_none());
        }
        // The source's top stands for the directory that is imported into.
        if parcel.path == self.to {
            self.has_top = true;
            return match &self.destination {
                None => self.ship(parcel),
                Some(there) if !is_as_closed(there, &parcel.attrs, self.owner.0) => {
                    Err(Error::OpenDestination)
                }
                Some(there) if *there == parcel.attrs => self.report_losses(&parcel),
                Some(_) => {
                    self.report_losses(&parcel)?;
                    self.report(&parcel.path, Finding::Remark("it keeps its own owner, mode and attributes"))
                }
            };
        }
        match there.filter(|_| !parcel.body.is_directory() || !self.is_placeholder(&parcel.path)) {
            Some(there) => {
                if there.body == parcel.body && there.attrs.access_hash() == parcel.attrs.access_hash() {
                    parcel.compare_with(&there);
                }
                self.ship(parcel)
            }
            None => self.ship_or_hold(parcel),
        }
    }

    /// Hands a thing to the tree, which makes it, has it already, or refuses it.
    fn ship(&mut self, parcel: Parcel) -> Result<(), Error> {
        self.report_losses(&parcel)?;
        let Parcel { path, body, mtime, attrs, saved, .. } = parcel;
        let (name, directory) = path.split_last().expect("the tree has its root");
        if !self.batch.is_shipment_open
            || self.batch.shipments.last().is_none_or(|it| it.directory != directory)
        {
            let Some(protections) = self.directories.along(directory) else {
                return self.leave_out(&path, "a directory above it was left out");
            };
            self.batch.command_bytes += size_of_val(&protections[..]) + join(directory).len();
            self.batch.shipments.push(Shipment {
                directory: directory.to_vec(),
                protections,
                goods: Vec::new(),
            });
            self.batch.is_shipment_open = true;
        }
        if body.is_directory() {
            self.directories.note(&path, Some(Protection::of(&attrs)));
        }
        self.batch.command_bytes += name.as_bytes().len() + description_bytes(&body, &attrs);
        self.batch.content_bytes += saved.as_ref().map_or(0, |saved| saved.content.size);
        self.batch.saved.extend(saved);
        let shipment = self.batch.shipments.last_mut().expect("one is open");
        shipment.goods.push(Imported { name: name.clone(), body, mtime, attrs });
        self.count()
    }

    /// Notes that something of the source is left out, and with it all that is beneath it or is a link to it.
    pub fn problem(&mut self, path: &Path, reason: impl Display) -> Result<(), Error> {
        if let Ok(path) = self.names(path) {
            return self.leave_out(&path, reason);
        }
        let path = path.as_os_str().as_bytes().iter().copied().take(MAX_PATH_BYTES).collect();
        self.batch.findings.push((path, short(Extent::Whole, reason)));
        self.count()
    }

    fn leave_out(&mut self, path: &[Name], reason: impl Display) -> Result<(), Error> {
        self.directories.note(path, None);
        self.originals.note(path, None, false);
        // Further things must not join a shipment that is already on its way there.
        self.batch.is_shipment_open = false;
        self.report(path, short(Extent::Whole, reason))
    }

    fn report_losses(&mut self, Parcel { path, losses, .. }: &Parcel) -> Result<(), Error> {
        if losses.is_empty() { Ok(()) } else { self.report(path, short(Extent::Part, losses.join("; "))) }
    }

    fn report(&mut self, path: &[Name], finding: Finding) -> Result<(), Error> {
        self.batch.findings.push((join(path), finding));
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

    fn is_placeholder(&self, path: &[Name]) -> bool {
        let named = self.find(path).zip(path.last());
        named.is_some_and(|(item, name)| item.attrs == placeholder(self.owner, name))
    }

    fn find(&self, path: &[Name]) -> Option<Item> {
        let rows = self.site.view();
        let view = rows.tree();
        path.iter().try_fold(view.stat(Ino::ROOT).ok()?, |dir, name| named(&view, dir.ino, name))
    }

    fn directory(&mut self, path: &[Name]) -> Option<&Item> {
        if self.looked_up.as_ref().is_none_or(|(last, _)| last != path) {
            self.looked_up = Some((path.to_vec(), self.find(path)));
        }
        self.looked_up.as_ref()?.1.as_ref()
    }

    fn in_tree(&mut self, path: &[Name]) -> Option<Item> {
        let Some((name, directory)) = path.split_last() else { return self.find(path) };
        let dir = self.directory(directory)?.ino;
        named(&self.site.view().tree(), dir, name)
    }

    fn list(&self, dir: Ino) -> impl Iterator<Item = Listed> + use<> {
        let (site, mut next) = (self.site.clone(), Some(None));
        let page = move || {
            let page = site.view().tree().list(dir, next.take()?.as_ref(), BATCH_THINGS).ok()?;
            next = page.next.map(Some);
            Some(page.names)
        };
        std::iter::from_fn(page).flatten()
    }
}

impl Parcel {
    /// Notes what is lost because the tree keeps what is `there`, which has the same content and rights.
    fn compare_with(&mut self, there: &Item) {
        // Most formats of tar have only whole seconds.
        if !self.body.is_directory() && there.mtime.parts().0 != self.mtime.parts().0 {
            self.losses.push("the tree has it with another time".into());
        }
        let shown = there.attrs.xattrs.iter().filter(|(name, _)| *name != hawser_tree::LOG_OF_XATTR);
        if !self.attrs.xattrs.iter().eq(shown) {
            self.losses.push("the tree has it with other extended attributes".into());
        }
    }
}

/// Stores all that `reader` has on this node.
pub(crate) fn store(
    site: &Site,
    mut reader: impl Read,
    buffer: &mut [u8],
    is_abandoned: impl Fn() -> bool,
) -> Result<Saved, Error> {
    let mut writer = site.content().writer(Purpose::Save);
    while !is_abandoned() {
        match reader.read(buffer)? {
            0 => return Ok(writer.finish()?),
            read => writer.write(&buffer[..read])?,
        }
    }
    Err(Error::Abandoned)
}

pub(crate) fn check_size(body: &Body, attrs: &Attrs) -> Result<(), &'static str> {
    let fits = description_bytes(body, attrs) <= MAX_DESCRIPTION_BYTES;
    fits.then_some(()).ok_or("its extended attributes, or its link, are too large")
}

fn short(extent: Extent, reason: impl Display) -> Finding {
    Finding::Short(extent, format!("{:.MAX_PATH_BYTES$}", reason.to_string()))
}

fn description_bytes(body: &Body, attrs: &Attrs) -> usize {
    attrs.xattr_bytes() + if let Body::Symlink(target) = body { target.len() } else { 0 }
}

/// Where case is ignored, another spelling is another thing of the source, however alike they look.
fn named(view: &View, dir: Ino, name: &Name) -> Option<Item> {
    view.lookup(dir, name).ok().filter(|item| view.locate(item.ino).is_some_and(|at| at.name == *name))
}

/// The destination is no name of the source, so it may be typed in any case that the tree accepts.
fn respell(view: &View, path: &mut [Name]) {
    path.iter_mut().try_fold(Ino::ROOT, |dir, name| {
        let ino = view.lookup(dir, name).ok()?.ino;
        *name = view.locate(ino)?.name;
        Some(ino)
    });
}

/// Whether the directory `there` keeps out everybody whom `top` does, other than the `importer`.
pub(crate) fn is_as_closed(there: &Attrs, top: &Attrs, importer: u32) -> bool {
    let is_for_one = there.mode & 0o077 == 0 && [0, importer, top.uid].contains(&there.uid);
    top.barrier().is_none() || top.barrier() == there.barrier() || is_for_one
}
