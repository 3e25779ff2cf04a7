//! What a project must be once all sides' work has met, and checking a tree against that.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use super::bytes::Writer;
use super::project::{FileSpec, Project};
use super::shift::Shift;

/// The directories and files of one project.
pub struct Outcome<'a> {
    top: &'a str,
    directories: BTreeSet<PathBuf>,
    /// A file that two sides edited has two contents: one under its name, and one in a conflict copy.
    files: BTreeMap<PathBuf, Vec<Source<'a>>>,
}

enum Source<'a> {
    Untouched(&'a FileSpec),
    Written(&'a [u8]),
}

impl<'a> Outcome<'a> {
    /// `shifts` has each side's work, in the order of the sides.
    pub fn new(before: &'a Project, shifts: &[&'a Shift]) -> Self {
        // A folder is where its owner left it, whoever worked inside.
        let folder = |shift: &Shift, n: usize| {
            let owner = before.folders.get(n).map_or(shift, |old| shifts[old.owner]);
            before.folder_path(&owner.project.folders[n])
        };
        let mut directories: BTreeSet<PathBuf> =
            before.areas.iter().map(|area| Path::new(&before.name).join(area)).collect();
        let mut files: BTreeMap<PathBuf, Vec<Source>> = BTreeMap::new();
        for shift in shifts {
            directories.extend((0..shift.project.folders.len()).map(|n| folder(shift, n)));
            for (n, bytes) in &shift.written {
                let file = &shift.project.files[*n];
                if let Some(bytes) = bytes {
                    files
                        .entry(folder(shift, file.folder).join(&file.name))
                        .or_default()
                        .push(Source::Written(bytes));
                }
            }
            for ((n, name), (_, bytes)) in &shift.backups {
                files.insert(folder(shift, *n).join(name), vec![Source::Written(bytes)]);
            }
        }
        for (n, old) in before.files.iter().enumerate() {
            if shifts.iter().all(|shift| !shift.written.contains_key(&n)) {
                let (shift, file) = (shifts[old.owner], &shifts[old.owner].project.files[n]);
                files.insert(folder(shift, file.folder).join(&file.name), vec![Source::Untouched(old)]);
            }
        }
        Self { top: &before.name, directories, files }
    }

    /// How many conflict copies it has.
    pub fn copies(&self) -> usize {
        self.files.values().map(|sources| sources.len() - 1).sum()
    }

    /// Reads every byte of the project under `root`. Anything missing, extra or different is an error.
    pub fn check(&self, root: &Path, writer: &Writer) -> Result<()> {
        let mut found: BTreeMap<PathBuf, Vec<PathBuf>> = BTreeMap::new();
        let (mut directories, mut unread) = (BTreeSet::new(), vec![PathBuf::from(self.top)]);
        while let Some(directory) = unread.pop() {
            for entry in
                fs::read_dir(root.join(&directory)).with_context(|| format!("listing {directory:?}"))?
            {
                let entry = entry?;
                let name = entry.file_name().to_string_lossy().into_owned();
                if entry.file_type()?.is_dir() {
                    directories.insert(directory.join(&name));
                    unread.push(directory.join(name));
                } else {
                    found.entry(directory.join(original_name(&name))).or_default().push(entry.path());
                }
            }
        }
        if let Some(odd) = directories.symmetric_difference(&self.directories).next() {
            bail!("the directory {odd:?} is missing, or should not be there");
        }
        for (path, sources) in &self.files {
            let paths = found.remove(path).unwrap_or_default();
            ensure!(paths.contains(&root.join(path)), "{path:?} is missing");
            let mut read = paths.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?;
            let mut expected: Vec<Vec<u8>> = sources.iter().map(|source| source.bytes(writer)).collect();
            read.sort();
            expected.sort();
            ensure!(read == expected, "{paths:?} should be {} file(s) with other bytes", expected.len());
        }
        found.values().next().map_or(Ok(()), |extra| bail!("{extra:?} should not be there"))
    }
}

impl Source<'_> {
    fn bytes(&self, writer: &Writer) -> Vec<u8> {
        match self {
            Self::Untouched(file) => file.content(writer),
            Self::Written(bytes) => bytes.to_vec(),
        }
    }
}

/// The name that a conflict copy is a copy of. Any other name is its own.
fn original_name(name: &str) -> String {
    // As Hawser and Unison name a copy, and as Syncthing does.
    let bracketed =
        || name.split_once(" (conflict").and_then(|(stem, rest)| Some((stem, rest.split_once(')')?.1)));
    let dotted =
        || name.split_once(".sync-conflict-").and_then(|(stem, rest)| Some((stem, &rest[rest.find('.')?..])));
    bracketed()
        .or_else(dotted)
        .map_or_else(|| name.to_owned(), |(stem, extension)| format!("{stem}{extension}"))
}
