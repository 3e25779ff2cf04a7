//! The symbolic links that each thread has just followed.
//!
//! A call names only the file that its path leads to. An [editor](crate::editors) that loaded `current/hull` saves
//! to `current/hull`, though, wherever `current` points by then. The kernel reads a link each time it follows it.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use hawser_model::Name;

use crate::recent::Recent;

const THREADS: usize = 1024;
/// Enough for the two paths of a rename.
const LINKS_PER_THREAD: usize = 8;

/// Both paths are from the root of the tree.
struct Link {
    path: Vec<Name>,
    target: Vec<Name>,
}

pub(crate) struct Links {
    /// An absolute target leads into the tree if it begins with this.
    pub mountpoint: Option<PathBuf>,
    /// By thread, the latest first.
    followed: Recent<u32, Vec<Link>>,
}

impl Links {
    pub fn new() -> Self {
        Self { mountpoint: None, followed: Recent::new(THREADS) }
    }

    /// `thread` has read the link at `path`.
    pub fn note(&mut self, thread: u32, path: Vec<Name>, target: &[u8]) {
        let mut links = self.followed.remove(&thread).unwrap_or_default();
        links.retain(|link| link.path != path);
        if let Some(target) = self.resolve(&path, Path::new(OsStr::from_bytes(target))) {
            links.insert(0, Link { path, target });
        }
        links.truncate(LINKS_PER_THREAD);
        self.followed.insert(thread, links);
    }

    /// The path by which `thread` has probably come to `real`, if that has a link in it.
    pub fn way_to(&self, thread: u32, real: &[Name]) -> Option<Vec<Name>> {
        let mut way = real.to_vec();
        for Link { path, target } in self.followed.get(&thread)? {
            if let Some(rest) = way.strip_prefix(&target[..]) {
                way = [path, rest].concat();
            }
        }
        (way != real).then_some(way)
    }

    /// Where the link at `path` points, unless that is outside the tree.
    fn resolve(&self, path: &[Name], target: &Path) -> Option<Vec<Name>> {
        let (mut names, target) = match target.is_absolute() {
            true => (Vec::new(), target.strip_prefix(self.mountpoint.as_ref()?).ok()?),
            false => (path.split_last()?.1.to_vec(), target),
        };
        for component in target.components() {
            match component {
                Component::ParentDir => _ = names.pop()?,
                Component::Normal(name) => names.push(Name::new(name.as_bytes()).ok()?),
                _ => {}
            }
        }
        Some(names)
    }
}
