//! Reaching files by descriptor. Whoever owns a directory of the source can change what a path leads
//! to at any moment, but not what a descriptor does.
//!
//! With a [`Loan`], the lender does whatever needs a right to the source.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs::{File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxAttributes, StatxFlags};

use crate::loan::{Loan, Question, Ticket};

const MAX_SYMLINKS: usize = 40;

/// One file, directory or link, which is held but not opened.
pub(crate) struct Handle {
    file: File,
    /// As it was when the handle was made.
    pub stat: Metadata,
    lent: Option<(Arc<Loan>, Ticket)>,
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.lent.iter().for_each(|(loan, ticket)| loan.give_back(*ticket));
    }
}

impl Handle {
    /// Follows only the links that root or this user made. Anybody else's could lead anywhere.
    /// The lender of a `loan` has done that already.
    pub fn resolve(path: &Path, loan: Option<Loan>) -> io::Result<Self> {
        match loan {
            Some(loan) => Self::borrow(loan.into(), &Question::Top),
            None => Self::new(CWD, OsStr::new("."))?.walk(path, &mut { MAX_SYMLINKS }),
        }
    }

    fn borrow(loan: Arc<Loan>, question: &Question) -> io::Result<Self> {
        let (ticket, file) = loan.ask(question)?;
        let file = file.ok_or(rustix::io::Errno::MFILE).map_err(io::Error::from);
        let held = file.and_then(|file| Ok((file.metadata()?, file)));
        let (stat, file) = held.inspect_err(|_| loan.give_back(ticket))?;
        Ok(Self { file, stat, lent: Some((loan, ticket)) })
    }

    /// Fails once the lender has gone. What could not be reached since then may still be there.
    pub fn check_loan(&self) -> Result<(), crate::Error> {
        if self.lent.as_ref().is_some_and(|(loan, _)| loan.has_ended()) {
            Err(crate::Error::Abandoned)
        } else {
            Ok(())
        }
    }

    fn walk(self, path: &Path, links_left: &mut usize) -> io::Result<Self> {
        path.components().try_fold(self, |dir, part| {
            let next = dir.child(part.as_os_str())?;
            if !next.stat.is_symlink() {
                return Ok(next);
            } else if ![0, rustix::process::geteuid().as_raw()].contains(&next.stat.uid()) {
                let name = part.as_os_str().display();
                return Err(io::Error::other(format!("`{name}` is another user's link; give the real path")));
            }
            *links_left = links_left.checked_sub(1).ok_or(rustix::io::Errno::LOOP)?;
            dir.walk(&next.target()?, links_left)
        })
    }

    /// What has this name in the directory. A link is not followed.
    pub fn child(&self, name: &OsStr) -> io::Result<Self> {
        match &self.lent {
            Some((loan, ticket)) => {
                Self::borrow(loan.clone(), &Question::Child(*ticket, name.as_bytes().into()))
            }
            None => Self::new(&self.file, name),
        }
    }

    /// For reading. It does not wait for whoever holds a lease on the file.
    pub fn open(&self) -> io::Result<File> {
        if let Some((loan, ticket)) = &self.lent {
            return Ok(loan.ask::<()>(&Question::Open(*ticket))?.1.ok_or(rustix::io::Errno::MFILE)?);
        }
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        Ok(rustix::fs::open(self.path(), flags, Mode::empty())?.into())
    }

    /// Those in the directory.
    pub fn names(&self) -> io::Result<Vec<OsString>> {
        if let Some((loan, ticket)) = &self.lent {
            return Ok(loan.ask(&Question::Names(*ticket))?.0);
        }
        std::fs::read_dir(self.path())?.map(|entry| Ok(entry?.file_name())).collect()
    }

    pub fn xattrs(&self) -> io::Result<BTreeMap<Vec<u8>, Vec<u8>>> {
        if let Some((loan, ticket)) = &self.lent {
            return Ok(loan.ask(&Question::Xattrs(*ticket))?.0);
        }
        let (mut xattrs, path) = (BTreeMap::new(), self.path());
        match xattr::list_deref(&path) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => {}
            names => {
                for name in names? {
                    xattrs.extend(xattr::get_deref(&path, &name)?.map(|value| (name.into_vec(), value)));
                }
            }
        }
        Ok(xattrs)
    }

    /// The [ids](Self::id) of the directories above this one.
    pub fn ids_above(&self) -> io::Result<Vec<(u64, u64)>> {
        if let Some((loan, ticket)) = &self.lent {
            return Ok(loan.ask(&Question::IdsAbove(*ticket))?.0);
        }
        let parent = |dir: &Self| dir.child(OsStr::new("..")).ok().filter(|above| above.id() != dir.id());
        Ok(std::iter::successors(parent(self), parent).map(|dir| dir.id()).collect())
    }

    pub fn duplicate(&self) -> io::Result<File> {
        self.file.try_clone()
    }

    /// Where it is now, without links.
    pub fn real_path(&self) -> io::Result<PathBuf> {
        self.path().read_link()
    }

    fn new(dir: impl std::os::fd::AsFd, name: &OsStr) -> io::Result<Self> {
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = File::from(rustix::fs::openat(dir, name, flags, Mode::empty())?);
        Ok(Self { stat: file.metadata()?, file, lent: None })
    }

    /// A path that leads to this very thing, even if it is a link, for as long as the handle lasts.
    fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.file.as_raw_fd()).into()
    }

    pub fn stat_now(&self) -> io::Result<Metadata> {
        self.file.metadata()
    }

    /// Those of its `chattr` flags that say what may be done with it. The others only tune how its disk stores it.
    pub fn flags(&self) -> io::Result<Vec<&'static str>> {
        let known = [
            (StatxAttributes::IMMUTABLE, "immutable"),
            (StatxAttributes::APPEND, "append-only"),
            (StatxAttributes::NODUMP, "no-dump"),
        ];
        let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let set = rustix::fs::statx(&self.file, "", how, StatxFlags::empty())?.stx_attributes;
        Ok(known.into_iter().filter(|(flag, _)| set.contains(*flag)).map(|(_, name)| name).collect())
    }

    /// Whether it has further names, inside the source or not.
    pub fn is_hard_link(&self) -> bool {
        !self.stat.is_dir() && self.stat.nlink() > 1
    }

    /// Where a link points.
    pub fn target(&self) -> io::Result<PathBuf> {
        let target = rustix::fs::readlinkat(&self.file, "", Vec::new())?;
        Ok(OsString::from_vec(target.into_bytes()).into())
    }

    /// Tells it from every other file on the machine.
    pub fn id(&self) -> (u64, u64) {
        (self.stat.dev(), self.stat.ino())
    }
}
