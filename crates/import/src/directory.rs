//! A directory on this machine as a source. Links are copied, never followed.

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata};
use std::io::{self, Read};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::rc::Rc;

use hawser_model::{Attrs, Body, Name, ObjectId, Place, Special, Time};
use hawser_tree::Companion;

use crate::handle::Handle;
use crate::packer::{Found, MAX_PATH_BYTES, Packer};
use crate::{Error, Loan};

pub(crate) fn read(top: &Path, loan: Option<Loan>, data: &Path, packer: &mut Packer) -> Result<(), Error> {
    let (top, bounds) = open(top, loan, data)?;
    packer.add(describe(Path::new(""), &top)?, Body::Directory)?;
    let mut walk = Walk { bounds, packer, unread: Vec::new() };
    walk.list(top, Path::new(""))?;
    while let Some(directory) = walk.unread.pop() {
        match directory.reach() {
            Ok(handle) => walk.list(handle, &directory.path)?,
            Err(error) => walk.packer.problem(&directory.path, error)?,
        }
    }
    Ok(())
}

/// What a source must not lead into.
pub(crate) struct Bounds {
    device: u64,
    own: HashSet<(u64, u64)>,
}

impl Bounds {
    pub fn check(&self, handle: &Handle) -> Result<(), &'static str> {
        if self.own.contains(&handle.id()) {
            Err("it is this node's own data")
        } else if handle.stat.is_dir() && handle.stat.dev() != self.device {
            // It might be the tree itself, and the import would then never end.
            Err("it is another file system; import it by itself")
        } else {
            Ok(())
        }
    }
}

pub(crate) fn open(top: &Path, loan: Option<Loan>, data: &Path) -> io::Result<(Handle, Bounds)> {
    let (top, own) = (Handle::resolve(top, loan)?, own_files(data)?);
    refuse_within(&top, &own)?;
    top.names()?;
    let device = top.stat.dev();
    Ok((top, Bounds { device, own }))
}

/// The node's data directory and what is directly in it, such as its keys. They may have other names too.
fn own_files(data: &Path) -> io::Result<HashSet<(u64, u64)>> {
    let within = fs::read_dir(data)?.filter_map(|entry| entry.ok()?.metadata().ok());
    Ok(within.chain([data.metadata()?]).map(|stat| (stat.dev(), stat.ino())).collect())
}

fn refuse_within(top: &Handle, own: &HashSet<(u64, u64)>) -> io::Result<()> {
    if own.contains(&top.id()) || top.ids_above()?.iter().any(|dir| own.contains(dir)) {
        return Err(io::Error::other("it is this node's own data"));
    }
    Ok(())
}

struct Walk<'a> {
    bounds: Bounds,
    packer: &'a mut Packer,
    unread: Vec<Unread>,
}

/// A directory that has been added, and not yet listed. It holds only its parent, so that the open
/// descriptors go by the source's depth and not by its breadth.
struct Unread {
    parent: Rc<Handle>,
    path: PathBuf,
    added: Metadata,
}

impl Unread {
    /// Fails if something else has its name now, whose files would get this one's protection.
    fn reach(&self) -> io::Result<Handle> {
        let state = |stat: &Metadata| (stat.dev(), stat.ino(), stat.mode(), stat.uid(), stat.gid());
        let handle = self.parent.child(self.path.file_name().unwrap_or_default())?;
        if state(&handle.stat) != state(&self.added) {
            return Err(io::Error::other("it changed while it was read"));
        }
        Ok(handle)
    }
}

impl Walk<'_> {
    fn list(&mut self, directory: Handle, path: &Path) -> Result<(), Error> {
        let directory = Rc::new(directory);
        let names =
            directory.names().or_else(|error| self.packer.problem(path, error).map(|()| Vec::new()))?;
        let mut unreached = HashSet::<_>::from_iter(&names);
        for name in &names {
            if !unreached.contains(name) {
                continue;
            }
            let (mut paths, mut handles) = (Vec::new(), Vec::new());
            for name in with_its_fellows(name) {
                let was_listed = unreached.remove(&name);
                match directory.child(&name) {
                    Ok(handle) => {
                        paths.push(path.join(name));
                        handles.push(handle);
                    }
                    Err(error) if was_listed => self.packer.problem(&path.join(name), error)?,
                    Err(_) => {}
                }
            }
            for (path, handle) in paths.iter().zip(&handles) {
                self.add(&directory, path, handle, &handles)?;
            }
        }
        Ok(())
    }

    fn add(
        &mut self,
        parent: &Rc<Handle>,
        path: &Path,
        handle: &Handle,
        group: &[Handle],
    ) -> Result<(), Error> {
        let (stat, packer) = (&handle.stat, &mut *self.packer);
        if let Err(reason) = self.bounds.check(handle) {
            return packer.problem(path, reason);
        }
        if handle.is_hard_link() {
            packer.note_hard_link(path)?;
        }
        match describe(path, handle).and_then(|found| Ok((found, body(handle)?))) {
            Err(error) => packer.problem(path, error),
            Ok((found, None)) => {
                packer.file(found, stat.len(), || Ok(Steady { group, ..Steady::open(handle)? }))
            }
            Ok((found, Some(body))) => {
                if stat.is_dir() && path.as_os_str().len() <= MAX_PATH_BYTES {
                    self.unread.push(Unread {
                        parent: parent.clone(),
                        path: path.into(),
                        added: stat.clone(),
                    });
                }
                packer.add(found, body)
            }
        }
    }
}

/// The names of a database and its logs, if `name` were one of them. They fit together only as they are at one moment,
/// and a log may have been made since the directory was listed.
fn with_its_fellows(name: &OsStr) -> Vec<OsString> {
    let database =
        Name::new(name.as_bytes()).ok().map(|name| Companion::of(&name).map_or(name, |(_, it)| it));
    let Some(database) = database.filter(|it| Companion::of(it).is_none()) else { return vec![name.into()] };
    let database = Place { parent: ObjectId::ROOT, name: database };
    let logs = [Companion::Journal, Companion::Wal, Companion::Index].map(|it| it.place_beside(&database));
    [database]
        .into_iter()
        .chain(logs.into_iter().flatten())
        .map(|it| OsString::from_vec(it.name.into()))
        .collect()
}

pub(crate) fn describe<'a>(path: &'a Path, handle: &Handle) -> io::Result<Found<'a>> {
    let stat = &handle.stat;
    let mut attrs = Attrs::new((stat.mode() & 0o7777) as u16, stat.uid(), stat.gid());
    attrs.xattrs.extend(handle.xattrs()?);
    Ok(Found {
        path,
        mtime: Time::from_parts(stat.mtime(), stat.mtime_nsec() as u32),
        attrs,
        losses: handle.flags()?.iter().map(|flag| format!("its {flag} flag is not kept")).collect(),
    })
}

/// A file that fails at its end unless it is still as it was listed. People may be working in the source.
pub(crate) struct Steady<'a> {
    file: File,
    listed: &'a Handle,
    opened: Metadata,
    /// The files that must not have changed either.
    group: &'a [Handle],
}

impl<'a> Steady<'a> {
    pub fn open(handle: &'a Handle) -> io::Result<Self> {
        let file = handle.open()?;
        Ok(Self { opened: file.metadata()?, file, listed: handle, group: &[] })
    }

    fn has_changed(&self) -> io::Result<bool> {
        let state = |stat: &Metadata| (stat.len(), stat.mtime(), stat.mtime_nsec());
        for handle in self.group.iter().filter(|it| it.stat.is_file()).chain([self.listed]) {
            if state(&handle.stat_now()?) != state(&handle.stat) {
                return Ok(true);
            }
        }
        // Its owner can put the other time back.
        let changed_at = |stat: &Metadata| (stat.ctime(), stat.ctime_nsec());
        Ok(changed_at(&self.file.metadata()?) != changed_at(&self.opened))
    }
}

impl Read for Steady<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.file.read(buffer)? {
            0 if self.has_changed()? => Err(io::Error::other("it changed while it was read")),
            read => Ok(read),
        }
    }
}

/// `None` for a regular file.
pub(crate) fn body(handle: &Handle) -> io::Result<Option<Body>> {
    let stat = &handle.stat;
    Ok(match stat.file_type() {
        kind if kind.is_dir() => Some(Body::Directory),
        kind if kind.is_symlink() => Some(Body::Symlink(handle.target()?.into_os_string().into_vec())),
        kind if kind.is_fifo() => Some(Body::Special(Special::Fifo)),
        kind if kind.is_socket() => Some(Body::Special(Special::Socket)),
        kind if kind.is_char_device() => Some(Body::Special(Special::CharDevice(stat.rdev() as u32))),
        kind if kind.is_block_device() => Some(Body::Special(Special::BlockDevice(stat.rdev() as u32))),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_read_as_it_was_listed_or_not_at_all() {
        let dir = tempfile::tempdir().unwrap();
        let [path, aside, secret] = ["file", "aside", "secret"].map(|name| dir.path().join(name));
        fs::write(&path, "first").unwrap();
        fs::write(&secret, "other").unwrap();
        let listed = Handle::resolve(&path, None).unwrap();
        let read = || Steady::open(&listed).and_then(io::read_to_string);
        fs::rename(&path, &aside).unwrap();
        std::os::unix::fs::symlink(&secret, &path).unwrap();
        assert_eq!(read().unwrap(), "first");
        File::open(&aside).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        assert!(read().is_err());
    }

    #[test]
    fn a_directory_that_is_swapped_before_its_turn_is_not_entered() {
        let dir = tempfile::tempdir().unwrap();
        let [path, aside, secret] = ["work", "aside", "secret"].map(|name| dir.path().join(name));
        [&path, &secret].iter().for_each(|dir| fs::create_dir(dir).unwrap());
        let parent = Rc::new(Handle::resolve(dir.path(), None).unwrap());
        let unread = Unread { parent, path: "work".into(), added: path.metadata().unwrap() };
        assert!(unread.reach().is_ok());
        fs::rename(&path, aside).unwrap();
        std::os::unix::fs::symlink(&secret, &path).unwrap();
        assert!(unread.reach().is_err());
        fs::remove_file(&path).and_then(|()| fs::rename(secret, &path)).unwrap();
        assert!(unread.reach().is_err());
    }
}
