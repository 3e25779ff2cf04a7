//! Which directory has a pack's files.
//!
//! **A pack's files never move.** The first 4,096 packs lie in `packs/` itself, and each further 4,096 in a directory
//! under it, so pack 10,000 is `packs/2/0000010000.pack`. A later pack is *loose*, in `packs/` too, if an earlier
//! release put it there, or the disk had no room for its directory.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use parking_lot::RwLock;

use crate::record::PackId;

const PACKS_PER_DIRECTORY: u32 = 4096;

pub(crate) struct Layout {
    top: PathBuf,
    loose: RwLock<BTreeSet<PackId>>,
}

/// The files that a pack can have.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Pack,
    /// See [`Packs::is_unread`](crate::packs::Packs::is_unread).
    Unread,
    /// Stands for a pack of this length in the [bucket](crate::remote).
    Stub(u64),
}

pub(crate) fn name(pack: PackId, kind: Kind) -> String {
    match kind {
        Kind::Pack => format!("{:010}.pack", pack.0),
        Kind::Unread => format!("{:010}.unread", pack.0),
        Kind::Stub(length) => format!("{:010}.{length}.remote", pack.0),
    }
}

pub(crate) fn parse(name: &str) -> Option<(PackId, Kind)> {
    let (pack, rest) = name.split_once('.')?;
    let kind = match rest {
        "pack" => Kind::Pack,
        "unread" => Kind::Unread,
        _ => Kind::Stub(rest.strip_suffix(".remote")?.parse().ok()?),
    };
    Some((PackId(pack.parse().ok()?), kind))
}

fn names_in(dir: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name().into_string().unwrap_or_default())).collect()
}

impl Layout {
    pub fn open(top: PathBuf) -> io::Result<Self> {
        let loose = names_in(&top)?.iter().filter_map(|name| Some(parse(name)?.0)).collect();
        Ok(Self { top, loose: RwLock::new(loose) })
    }

    pub fn top(&self) -> &Path {
        &self.top
    }

    /// Every file of every pack.
    pub fn files(&self) -> io::Result<Vec<(PackId, Kind)>> {
        let mut files = Vec::new();
        for name in names_in(&self.top)? {
            match name.parse::<u32>() {
                Ok(_) => files.extend(names_in(&self.top.join(name))?.iter().filter_map(|name| parse(name))),
                Err(_) => files.extend(parse(&name)),
            }
        }
        Ok(files)
    }

    fn dir_of(&self, pack: PackId) -> PathBuf {
        match pack.0 / PACKS_PER_DIRECTORY {
            number if number == 0 || self.loose.read().contains(&pack) => self.top.clone(),
            number => self.top.join(number.to_string()),
        }
    }

    pub fn path(&self, pack: PackId, kind: Kind) -> PathBuf {
        self.dir_of(pack).join(name(pack, kind))
    }

    /// Call it before a pack's first file is made.
    pub fn prepare(&self, pack: PackId) {
        if fs::create_dir_all(self.dir_of(pack)).is_err() {
            self.loose.write().insert(pack);
        }
    }

    /// The directories on which the names of a pack's files depend.
    pub fn dirs_of(&self, pack: PackId) -> BTreeSet<PathBuf> {
        [self.top.clone(), self.dir_of(pack)].into()
    }

    /// Makes those names durable.
    pub fn sync(&self, pack: PackId) -> io::Result<()> {
        self.dirs_of(pack).iter().try_for_each(|dir| File::open(dir)?.sync_all())
    }
}
