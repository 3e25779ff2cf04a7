//! What is left to do when a source has been read to its end.
//!
//! Invariant: each directory that the source describes gets the source's time, or else the names that it has beyond
//! the source's are listed. A drawing that was deleted on the old server between two imports is such a name.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use hawser_model::{AttrChange, Attrs, Body, Name, Time};
use hawser_replica::Command;
use hawser_tree::{Call, Ino, Plan, Protection};
use tokio::runtime::Handle;

use super::{BATCH_THINGS, Found, Packer};
use crate::Error;
use crate::report::{Extent, Finding};

/// A directory of the source.
pub(super) struct Described {
    /// Within the source.
    pub path: PathBuf,
    pub mtime: Time,
}

impl Packer {
    pub fn finish(&mut self) -> Result<(), Error> {
        self.release_all()?;
        self.settle()?;
        self.compare_directories()?;
        for path in self.directories.take_undescribed() {
            if !self.is_placeholder(&path) {
                continue;
            } else if path == self.to {
                // Such a source has no top, so the destination is only what `mkdir` would have made.
                let (attrs, mtime) =
                    (Attrs::new(0o755, self.owner.0, self.owner.1), SystemTime::now().into());
                self.add(Found { path: Path::new(""), mtime, attrs, losses: Vec::new() }, Body::Directory)?;
            } else {
                self.report(&path, Finding::Closed)?;
            }
        }
        Ok(())
    }

    fn compare_directories(&mut self) -> Result<(), Error> {
        let mut dates = Vec::new();
        while let Some(Described { path, mtime }) = self.described.pop() {
            let path = self.names(&path).expect("it has been admitted");
            // One that the tree has refused is in the report already. Of two descriptions the last counts.
            let Some(dir) = self.in_tree(&path) else { continue };
            if !dir.body.is_directory() || !self.directories.conclude(&path, Protection::of(&dir.attrs)) {
                continue;
            }
            let has_more = !self.directories.is_new(&path) && self.report_surplus(&path, dir.ino)?;
            if !has_more && dir.mtime != mtime && dir.ino != Ino::ROOT {
                let changes = vec![AttrChange::Mtime(mtime)];
                dates.push((path, Call::SetAttrs { ino: dir.ino, changes, atime: None }));
            }
            if dates.len() == BATCH_THINGS {
                self.set_dates(&std::mem::take(&mut dates))?;
                self.send()?;
            }
        }
        self.set_dates(&dates)
    }

    /// Returns whether there is any.
    fn report_surplus(&mut self, directory: &[Name], ino: Ino) -> Result<bool, Error> {
        let mut has_more = false;
        for listed in self.list(ino) {
            let path = [directory, &[listed.name]].concat();
            if !self.originals.has(&path) && !self.directories.has(&path) {
                self.report(&path, Finding::Remark("the source does not have it, and it stays"))?;
                has_more = true;
            }
        }
        Ok(has_more)
    }

    fn set_dates(&mut self, dates: &[(Vec<Name>, Call)]) -> Result<(), Error> {
        if dates.is_empty() {
            return Ok(());
        }
        let plan = Plan { calls: dates.iter().map(|(_, call)| call.clone()).collect(), ..Plan::default() };
        match (
            Handle::current().block_on(self.site.execute(Command::CarryOut { uid: self.owner.0, plan })),
            dates,
        ) {
            (Ok(_), _) => Ok(()),
            (Err(error), [(path, _)]) => {
                self.report(path, Finding::Short(Extent::Part, format!("its time could not be set: {error}")))
            }
            (Err(_), _) => dates.chunks(1).try_for_each(|one| self.set_dates(one)),
        }
    }
}
