//! Reading a whole tree through its mount.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Everything under a directory, by path from it.
pub type Snapshot = BTreeMap<PathBuf, Entry>;

/// All that must be equal at every site.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Type and permissions.
    pub mode: u32,
    /// User and group.
    pub owner: (u32, u32),
    /// A file's length and hash, or a link's target.
    pub content: String,
    /// For a file: seconds and nanoseconds.
    pub mtime: Option<(i64, i64)>,
    /// Extended attributes.
    pub xattrs: BTreeMap<OsString, Option<Vec<u8>>>,
}

/// Reads every byte and attribute under `root`.
pub fn snapshot(root: impl AsRef<Path>) -> Snapshot {
    let root = root.as_ref();
    let mut found = Snapshot::new();
    let mut unlisted = vec![root.to_owned()];
    while let Some(dir) = unlisted.pop() {
        for child in must(&dir, fs::read_dir(&dir)) {
            let path = must(&dir, child).path();
            let entry = must(&path, read_entry(&path));
            if entry.is_dir() {
                unlisted.push(path.clone());
            }
            let relative = path.strip_prefix(root).expect("a child lies under the root").to_owned();
            assert!(found.insert(relative, entry).is_none(), "{} is listed twice", path.display());
        }
    }
    found
}

fn read_entry(path: &Path) -> io::Result<Entry> {
    let metadata = fs::symlink_metadata(path)?;
    let content = if metadata.is_file() {
        let mut hasher = blake3::Hasher::new();
        let length = io::copy(&mut File::open(path)?, &mut hasher)?;
        assert_eq!(length, metadata.len(), "{} is not as long as it says", path.display());
        format!("{length} bytes, {}", hasher.finalize())
    } else if metadata.is_symlink() {
        fs::read_link(path)?.display().to_string()
    } else {
        String::new()
    };
    let xattrs = xattr::list(path)?.map(|name| Ok((name.clone(), xattr::get(path, name)?)));
    Ok(Entry {
        mode: metadata.mode(),
        owner: (metadata.uid(), metadata.gid()),
        content,
        mtime: metadata.is_file().then(|| (metadata.mtime(), metadata.mtime_nsec())),
        xattrs: xattrs.collect::<io::Result<_>>()?,
    })
}

impl Entry {
    fn is_dir(&self) -> bool {
        self.mode & libc::S_IFMT == libc::S_IFDIR
    }
}

/// Checks that these directories hold the same names, bytes and attributes.
#[track_caller]
pub fn assert_same_tree(roots: &[PathBuf]) {
    let first = snapshot(&roots[0]);
    for root in &roots[1..] {
        let other = snapshot(root);
        let paths: BTreeSet<_> = first.keys().chain(other.keys()).collect();
        let differing = paths.into_iter().filter(|path| first.get(*path) != other.get(*path));
        let account =
            |path: &PathBuf| format!("{path:?}\n  {:?}\n  {:?}\n", first.get(path), other.get(path));
        let differences: String = differing.take(10).map(account).collect();
        assert!(
            differences.is_empty(),
            "{} and {} differ:\n{differences}",
            roots[0].display(),
            root.display()
        );
    }
}

/// A tree of small text files as sorted lines: `dir/file = text` for a file, `dir/` for an empty
/// directory. The date and tag of a conflict copy are left out: `hull (conflict from skarv).dwg`.
pub fn listing(root: impl AsRef<Path>) -> Vec<String> {
    let tree = snapshot(&root);
    let line = |(path, entry): (&PathBuf, &Entry)| {
        let name = without_date_and_tag(&path.to_string_lossy());
        if entry.is_dir() {
            return tree.keys().all(|other| other.parent() != Some(path)).then(|| format!("{name}/"));
        }
        let path = root.as_ref().join(path);
        Some(format!("{name} = {}", must(&path, fs::read_to_string(&path)).trim_end()))
    };
    let mut lines: Vec<_> = tree.iter().filter_map(line).collect();
    lines.sort();
    lines
}

fn without_date_and_tag(path: &str) -> String {
    let shortened = || {
        let (before, rest) = path.split_once("(conflict from ")?;
        let (label, after) = rest.split_once(')')?;
        Some(format!("{before}(conflict from {}){}", label.split(' ').next()?, without_date_and_tag(after)))
    };
    shortened().unwrap_or_else(|| path.to_owned())
}

#[track_caller]
fn must<T>(path: &Path, result: io::Result<T>) -> T {
    result.unwrap_or_else(|error| panic!("{}: {error}", path.display()))
}
