//! Writes a backup's tree out as a plain directory.
//!
//! A directory is private until all that is in it has been written, so nobody else can come between. A file gets its
//! name only once it is whole.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use hawser_content::{Checked, is_hole};
use hawser_model::{ACCESS_ACL, Body, Content, DEFAULT_ACL, Name, Special};
use hawser_tree::{Cursor, Ino, Item, LOG_OF_XATTR, Listed, UNFINISHED_XATTR, View};
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, RenameFlags, Timespec, Timestamps, XattrFlags};
use rustix::io::Errno;

use crate::blobs::{Part, Visitor};
use crate::directory::{LOST_AND_FOUND, partial_name, rename};
use crate::read::{SAVE_WAS_LOST, WAS_UNREADABLE, catching, despite_damage};
use crate::{Backup, Error, Result, Watcher, at, spell};

const NAMES_AT_ONCE: usize = 1024;

impl Backup<'_> {
    /// Writes what is at or under `only` into the empty directory `to`, with the directories on the way there.
    /// Returns how many things that made. The watcher hears of those that are left out, or not exactly as they were.
    pub fn extract(&self, only: &[Name], to: &Path, watcher: &mut dyn Watcher) -> Result<u64> {
        let view = catching(|| Ok(View::new(&self.rows)))?;
        for (_, path) in catching(|| Ok(view.own_lost_saves()))?.iter().filter(|it| it.1.starts_with(only)) {
            watcher.complain(&spell(path), SAVE_WAS_LOST);
        }
        let (root, way) = catching(|| {
            let absent = |_| Error::Refused(format!("this backup has no {}", spell(only)));
            let listed = |name, it: &Item| Listed { name, ino: it.ino, kind: it.body.kind() };
            let (mut dir, mut way) = (Ino::ROOT, Vec::new());
            for name in only {
                let item = view.lookup(dir, name).map_err(absent)?;
                let mut others = view.whole_database(&item);
                others.retain(|it| it.ino != item.ino && !item.body.is_directory());
                let others = others.iter().filter_map(|it| Some(listed(view.locate(it.ino)?.name, it)));
                // Where case is ignored, a database must still be spelt like its log.
                let spelling = view.locate(item.ino).map_or_else(|| name.clone(), |at| at.name);
                way.push(Vec::from_iter(others.chain([listed(spelling, &item)])));
                dir = item.ino;
            }
            Ok((view.stat(Ino::ROOT).map_err(absent)?, way))
        })?;
        crate::directory::make_empty(to)?;
        let here = File::open(to).map_err(at(to))?;
        here.set_permissions(Permissions::from_mode(0o700)).map_err(at(to))?;
        // Access lists that it has inherited would pass on to everything in it, and admit people whom the tree did not.
        for list in [ACCESS_ACL, DEFAULT_ACL] {
            match rustix::fs::fremovexattr(&here, list) {
                Ok(()) | Err(Errno::NODATA | Errno::NOTSUP) => {}
                Err(error) => return Err(at(to)(error)),
            }
        }
        let (path, levels) = Default::default();
        let mut extraction = Extraction { backup: self, view, watcher, way, to, here, path, levels, made: 0 };
        extraction.enter(root);
        extraction.run()?;
        rustix::fs::syncfs(&extraction.here).map_err(at(to))?;
        Ok(extraction.made)
    }
}

struct Extraction<'a> {
    backup: &'a Backup<'a>,
    view: View<'a>,
    watcher: &'a mut dyn Watcher,
    /// What to take from each of the first directories: one name, or those of one database.
    way: Vec<Vec<Listed>>,
    to: &'a Path,
    /// The directory that is being filled. Only this one is open, so a tree may be of any depth.
    here: File,
    /// Of what is being made.
    path: Vec<Name>,
    levels: Vec<Level>,
    made: u64,
}

/// A directory that has been begun.
struct Level {
    item: Item,
    names: std::vec::IntoIter<Listed>,
    /// Where its next names begin, if it has more.
    more: Option<Option<Cursor>>,
}

impl Extraction<'_> {
    fn enter(&mut self, item: Item) {
        let only = self.way.get(self.levels.len()).cloned();
        self.levels.push(Level {
            item,
            more: only.is_none().then_some(None),
            names: only.unwrap_or_default().into_iter(),
        });
    }

    fn run(&mut self) -> Result<()> {
        while let Some(level) = self.levels.last_mut() {
            if let Some(Listed { name, ino, .. }) = level.names.next() {
                self.path.push(name);
                self.attempt(|this| this.make_all_of(ino))?;
            } else if let Some(after) = level.more.take() {
                let page = catching(|| {
                    self.view.list(level.item.ino, after.as_ref(), NAMES_AT_ONCE).map_err(broken)
                });
                if let Some(page) =
                    despite_damage(page, self.watcher, || format!("names in {}/", spell(&self.path)))?
                {
                    (level.names, level.more) = (page.names.into_iter(), page.next.map(Some));
                }
            } else if let Some(Level { item, .. }) = self.levels.pop() {
                let above = self.open(if self.levels.is_empty() { b"." } else { b".." })?;
                self.dress(&self.within(b"."), &item);
                self.here = above;
            }
            self.path.truncate(self.levels.len().saturating_sub(1));
        }
        Ok(())
    }

    /// Trouble that concerns only the present name stops nothing else.
    fn attempt(&mut self, make: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        use io::ErrorKind::{AlreadyExists, FileTooLarge, InvalidFilename, InvalidInput};
        match catching(|| make(self)) {
            Err(Error::Io(_, error))
                if matches!(error.kind(), AlreadyExists | FileTooLarge | InvalidFilename | InvalidInput) =>
            {
                self.watcher.complain(&spell(&self.path), &format!("it cannot be made: {error}"));
                Ok(())
            }
            made => despite_damage(made, self.watcher, || spell(&self.path)).map(drop),
        }
    }

    /// A file that was being rewritten comes out as it would after a crash at that moment.
    fn make_all_of(&mut self, ino: Ino) -> Result<()> {
        let item = self.view.stat(ino).map_err(broken)?;
        let Some((whole, copies)) = self.view.if_broken_off(&item) else { return self.make(item) };
        let last = self.path.len() - 1;
        let name = self.path[last].clone();
        for (name, copy) in copies {
            self.path[last] = name;
            self.attempt(|this| this.make(copy))?;
            self.watcher
                .remark(&spell(&self.path), "a program had not finished this when the backup was made");
        }
        self.path[last] = name;
        let Some(whole) = whole else {
            self.watcher.complain(&spell(&self.path), "it had no whole version when the backup was made");
            return Ok(());
        };
        self.make(whole)
    }

    fn make(&mut self, mut item: Item) -> Result<()> {
        if item.attrs.xattrs.remove(UNFINISHED_XATTR).is_some() {
            self.watcher.complain(&spell(&self.path), "it was still growing, and may lack its end");
        }
        item.attrs.xattrs.remove(LOG_OF_XATTR);
        // Nothing withholds a plain file.
        if let Some(version) = self.view.withheld_version(&item) {
            item.attrs = self.view.attrs_for_reuse(&version, item.attrs, item.place.parent);
        }
        let (name, shown) = (self.path[self.path.len() - 1].clone(), self.shown());
        let path = self.within(name.as_bytes());
        match &item.body {
            Body::Directory => {
                make_directory(&path).map_err(at(&shown))?;
                self.here = self.open(name.as_bytes())?;
                self.enter(item);
            }
            Body::File(content) => {
                let Some(part) = self.part_of(&item, *content)? else {
                    self.watcher.complain(&spell(&self.path), WAS_UNREADABLE);
                    return Ok(());
                };
                self.write(&path, &shown, part)?;
                self.dress(&path, &item);
            }
            Body::Symlink(target) => {
                std::os::unix::fs::symlink(OsStr::from_bytes(target), &path).map_err(at(&shown))?;
                self.dress(&path, &item);
            }
            Body::Special(special) => match make_special(&path, *special) {
                Ok(()) => self.dress(&path, &item),
                Err(error) => {
                    self.watcher.complain(&spell(&self.path), &format!("it cannot be made: {error}"));
                    return Ok(());
                }
            },
        }
        self.made += 1;
        Ok(())
    }

    fn part_of(&self, item: &Item, content: Content) -> Result<Option<Part>> {
        if content.size == 0 {
            return Ok(Some(Part { content, spot: Default::default() }));
        }
        Ok(self.backup.catalogue.of(item.seen.object)?.into_iter().find(|part| part.content == content))
    }

    fn write(&mut self, path: &Path, shown: &Path, part: Part) -> Result<()> {
        let partial = self.within(partial_name().as_bytes());
        let file =
            OpenOptions::new().write(true).create_new(true).mode(0o600).open(&partial).map_err(at(shown))?;
        let written = self.backup.vault.walk(part, &mut Filler { file: &file, shown, offset: 0 });
        self.watcher.advance(part.content.size);
        let ended = written.and_then(|()| file.set_len(part.content.size).map_err(at(shown)));
        // A network file system, such as the tree's own mount, may refuse the bytes only now.
        let closed = ended.and_then(|()| nix::unistd::close(file).map_err(at(shown)));
        let named = closed.and_then(|()| rename(&partial, path, RenameFlags::NOREPLACE).map_err(at(shown)));
        named.inspect_err(|_| drop(fs::remove_file(&partial)))
    }

    /// Gives something its owner, attributes, rights and times. What cannot get its group or its access list is closed
    /// to all but its owner.
    fn dress(&mut self, path: &Path, Item { attrs, body, mtime, atime, .. }: &Item) {
        let mut tell = |what: &str, outcome: io::Result<()>| {
            let why = |error| format!("{what} cannot be set: {error}");
            outcome.map_err(|error| self.watcher.complain(&spell(&self.path), &why(error))).is_ok()
        };
        let owned = std::os::unix::fs::lchown(path, Some(attrs.uid), Some(attrs.gid));
        // Anybody but root gets files of their own, as from `tar`.
        let mut is_exact =
            if rustix::process::geteuid().is_root() { tell("its owner", owned) } else { owned.is_ok() };
        for (name, value) in attrs.xattrs.iter() {
            // The stored list may be from before a `chmod`.
            let list = attrs.acl().filter(|_| name == ACCESS_ACL).map(|list| list.encode());
            let set =
                rustix::fs::lsetxattr(path, &name[..], list.as_ref().unwrap_or(value), XattrFlags::empty());
            is_exact &= tell(&String::from_utf8_lossy(name), set.map_err(Into::into)) || name != ACCESS_ACL;
        }
        if !matches!(body, Body::Symlink(_)) {
            let mode = if is_exact { attrs.mode } else { attrs.mode & 0o700 };
            tell("its mode", fs::set_permissions(path, Permissions::from_mode(mode.into())));
        }
        let [last_access, last_modification] =
            [atime, mtime].map(|time| Timespec { tv_sec: time.parts().0, tv_nsec: time.parts().1.into() });
        let dated = rustix::fs::utimensat(
            CWD,
            path,
            &Timestamps { last_access, last_modification },
            AtFlags::SYMLINK_NOFOLLOW,
        );
        tell("its times", dated.map_err(Into::into));
    }

    fn within(&self, name: &[u8]) -> PathBuf {
        Path::new(&format!("/proc/self/fd/{}", self.here.as_raw_fd())).join(OsStr::from_bytes(name))
    }

    fn open(&self, name: &[u8]) -> Result<File> {
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        rustix::fs::openat(&self.here, name, flags, Mode::empty()).map(File::from).map_err(at(&self.shown()))
    }

    fn shown(&self) -> PathBuf {
        self.to.join(spell(&self.path))
    }
}

fn make_directory(path: &Path) -> io::Result<()> {
    let is_own = |it: fs::Metadata| it.is_dir() && it.uid() == rustix::process::geteuid().as_raw();
    if path.ends_with(LOST_AND_FOUND) && path.symlink_metadata().is_ok_and(is_own) {
        return fs::set_permissions(path, Permissions::from_mode(0o700));
    }
    DirBuilder::new().mode(0o700).create(path)
}

fn make_special(path: &Path, special: Special) -> rustix::io::Result<()> {
    let (kind, device) = match special {
        Special::Fifo => (FileType::Fifo, 0),
        Special::Socket => (FileType::Socket, 0),
        Special::CharDevice(number) => (FileType::CharacterDevice, number),
        Special::BlockDevice(number) => (FileType::BlockDevice, number),
    };
    rustix::fs::mknodat(CWD, path, kind, Mode::RUSR | Mode::WUSR, device.into())
}

fn broken(error: hawser_tree::CallError) -> Error {
    Error::Damaged("its tree".to_owned(), format!("is broken: {error}"))
}

/// Writes a file's chunks, and leaves its holes.
struct Filler<'a> {
    file: &'a File,
    shown: &'a Path,
    offset: u64,
}

impl Visitor for Filler<'_> {
    fn skips(&mut self, Part { content, .. }: Part) -> Result<bool> {
        self.offset += if is_hole(content) { content.size } else { 0 };
        Ok(content.size == 0)
    }

    fn visit(&mut self, _: Part, blob: &Checked) -> Result<()> {
        let bytes = blob.chunk().unwrap_or_default();
        self.file.write_all_at(bytes, self.offset).map_err(at(self.shown))?;
        self.offset += bytes.len() as u64;
        Ok(())
    }
}
