//! Things that wait for more of the source, since its order must not decide what becomes of them.
//!
//! Invariant: nothing is shown while a later entry could prove that wrong. There are two such cases.
//!
//! - An archive may describe a directory after its contents. So `kari/letter` does not go into the tree's open `kari` before the
//!   archive has said who may enter that, or has ended. A directory waits as a closed placeholder, which is filled meanwhile.
//! - SQLite writes any log into the database beside it. So neither comes beside the other, unless that is the source's own.

use hawser_model::{AttrChange, Attrs, Body, Kind, Name, Place};
use hawser_tree::{Call, Companion, Ino, Item, Listed, placeholder};
use tokio::runtime::Handle;

use super::{Packer, Parcel, is_as_closed};
use crate::Error;
use crate::attributes::OWNER_ONLY;
use crate::report::{Extent, Finding};

/// They are held in memory.
const MAX_WAITING: usize = 1_000_000;

const EXPOSED: &str = "it is in a more open directory than it was";
const STALE_LOG: &str = "it is named like the log of a database, and the tree has another version of that";
const STRANGE_LOG: &str =
    "the tree has a -wal or -journal file for it that is not the source's, and would damage it";

impl Packer {
    pub(super) fn ship_or_hold(&mut self, parcel: Parcel) -> Result<(), Error> {
        let (name, directory) = parcel.path.split_last().expect("the tree has its root");
        let is_taken = !parcel.body.is_directory() && self.waiting.contains_key(&parcel.path);
        if is_taken || !self.may_be_too_open(directory) && self.mismatch(&parcel).is_none() {
            return self.ship(parcel);
        } else if self.waiting.len() >= MAX_WAITING {
            return Err(Error::TooManyWaiting);
        } else if parcel.body.is_directory() {
            let (path, attrs) = (parcel.path.clone(), placeholder(self.owner, name));
            self.ship(Parcel {
                path,
                body: Body::Directory,
                attrs,
                losses: Vec::new(),
                saved: None,
                ..parcel
            })?;
        }
        self.waiting.insert(parcel.path.clone(), parcel);
        Ok(())
    }

    /// For when the source has no more to say.
    pub fn release_all(&mut self) -> Result<(), Error> {
        self.settle()?;
        std::mem::take(&mut self.waiting).into_values().try_for_each(|parcel| self.release(parcel))
    }

    /// For when the rest of the source cannot be had.
    pub fn give_up(&mut self) -> Result<(), Error> {
        for (path, parcel) in std::mem::take(&mut self.waiting) {
            let extent = if parcel.body.is_directory() { Extent::Part } else { Extent::Whole };
            let reason = "it is kept from users until the source has been read to its end";
            self.report(&path, Finding::Short(extent, reason.into()))?;
        }
        Ok(())
    }

    fn release(&mut self, parcel: Parcel) -> Result<(), Error> {
        match self.mismatch(&parcel) {
            Some(reason) => self.leave_out(&parcel.path, reason),
            None => self.ship(parcel),
        }
    }

    /// Whether people can reach `directory` whom the archive may yet say to keep out.
    fn may_be_too_open(&mut self, directory: &[Name]) -> bool {
        if let Some((_, answer)) = self.judged.as_ref().filter(|(last, _)| last == directory) {
            return *answer;
        }
        let mut upwards = (self.to.len()..=directory.len()).rev().map(|length| &directory[..length]);
        let is_described =
            |dir: &[Name]| if dir == self.to { self.has_top } else { self.directories.is_known(dir) };
        let answer = !upwards.clone().any(|dir| self.waiting.contains_key(dir))
            && upwards
                .find(|dir| !is_described(dir))
                .is_some_and(|dir| self.find(dir).is_some() && !self.is_placeholder(dir));
        self.judged = Some((directory.to_vec(), answer));
        answer
    }

    /// Why a new file cannot go beside what the tree has, as far as the source has been read.
    fn mismatch(&mut self, Parcel { path, body, .. }: &Parcel) -> Option<&'static str> {
        let (Body::File(_), (name, directory)) = (body, path.split_last()?) else { return None };
        if Companion::of(name).is_none() && self.directories.is_new(directory) || self.in_tree(path).is_some()
        {
            return None;
        }
        let place = Place { parent: self.directory(directory)?.seen.object, name: name.clone() };
        let rows = self.site.view();
        let view = rows.tree();
        let is_strange = |it: &Item| {
            let path = [directory, std::slice::from_ref(&it.place.name)].concat();
            matches!(it.body, Body::File(_))
                && (view.is_locked(it.ino) || !self.originals.is(&path, &it.body, &it.attrs))
        };
        if view.database_of(&place).is_some_and(|(_, database)| is_strange(&database)) {
            return Some(STALE_LOG);
        }
        let logs = [Companion::Wal, Companion::Journal].map(|kind| view.companion_of(&place, kind));
        logs.iter().flatten().any(|log| is_strange(log) && self.site.may_be_log(log)).then_some(STRANGE_LOG)
    }

    /// If the tree's directory turns out to be more open than the archive has `described` it, what the archive has had beneath
    /// it is closed to all but its owner. That includes files which an earlier run has brought.
    pub(super) fn close_if_exposed(
        &mut self,
        directory: &[Name],
        there: &Item,
        described: &Attrs,
    ) -> Result<(), Error> {
        if !self.is_archive || is_as_closed(&there.attrs, described, self.owner.0) {
            return Ok(());
        }
        let beneath = self.waiting.range(directory.to_vec()..).map(|(path, _)| path.clone());
        for path in Vec::from_iter(beneath.take_while(|path| path.starts_with(directory))) {
            let mut parcel = self.waiting.remove(&path).expect("just listed");
            if parcel.attrs.mode & !OWNER_ONLY != 0 && !matches!(parcel.body, Body::Symlink(_)) {
                parcel.attrs.mode &= OWNER_ONLY;
                parcel.losses.push(format!("{EXPOSED}, so it is closed to all but its owner"));
            }
            self.release(parcel)?;
        }
        self.settle()?;
        let mut unlisted = vec![(directory.to_vec(), there.ino)];
        while let Some((parent, dir)) = unlisted.pop() {
            for Listed { name, ino, kind } in self.list(dir) {
                let path = [&parent[..], &[name]].concat();
                match kind {
                    Kind::Directory => unlisted.push((path, ino)),
                    Kind::File => self.close_if_from_source(&path, ino)?,
                    _ => {}
                }
            }
        }
        Ok(())
    }

    fn close_if_from_source(&mut self, path: &[Name], ino: Ino) -> Result<(), Error> {
        let Ok(Item { body, attrs, .. }) = self.site.view().tree().stat(ino) else { return Ok(()) };
        if attrs.mode & !OWNER_ONLY == 0 || !self.originals.is(path, &body, &attrs) {
            return Ok(());
        }
        let call = Call::SetAttrs { ino, changes: vec![AttrChange::LimitMode(OWNER_ONLY)], atime: None };
        let outcome = match Handle::current().block_on(self.site.call(self.owner.0, call)) {
            Ok(_) => "so it is closed to all but its owner".to_owned(),
            Err(error) => format!("and it could not be closed: {error}"),
        };
        self.report(path, Finding::Short(Extent::Part, format!("{EXPOSED}, {outcome}")))
    }
}
