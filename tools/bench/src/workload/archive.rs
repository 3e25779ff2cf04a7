//! The old files that nobody works on, which are nearly all of a large tree.
//!
//! Their names, times and owners vary as real ones do, and neighbours have different contents, so their
//! metadata compresses no better than real files' would. The contents are small and shared, to fit the disk.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hawser_model::{Body, Name};
use hawser_tree::{Ino, View};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::bytes::{Writer, size};
use super::program::Program;
use super::tar::{Stamp, Tar};
use crate::files::{Files, check_all};

const FILES_PER_FOLDER: usize = 100;
const FOLDERS_PER_PARENT: usize = 50;
const CONTENTS: u64 = 1 << 16;
const USERS: u64 = 2_400;
const TWENTY_YEARS: std::ops::Range<u64> = 1_100_000_000..1_730_000_000;

/// It all follows from the seed, so none of it is kept in memory.
pub struct Archive {
    seed: u64,
    folders: usize,
    writer: Writer,
    contents: Vec<Vec<u8>>,
}

struct Folder<'a> {
    path: PathBuf,
    stamp: Stamp,
    files: Vec<(String, Stamp, &'a [u8])>,
}

impl Archive {
    pub fn new(seed: u64, files: usize) -> Self {
        let (writer, mut rng) = (Writer::new(seed), ChaCha8Rng::seed_from_u64(seed));
        let content = |_| writer.content(rng.random(), 30 + size(&mut rng, 120.0, 0.6, 2000), true);
        let contents = (0..CONTENTS).map(content).collect();
        Self { seed, folders: files.div_ceil(FILES_PER_FOLDER), writer, contents }
    }

    pub fn files(&self) -> usize {
        self.folders * FILES_PER_FOLDER
    }

    fn folder(&self, n: usize) -> Folder<'_> {
        let rng = &mut ChaCha8Rng::seed_from_u64(self.seed);
        rng.set_stream(n as u64 + 1);
        let (job, year) = (n / FOLDERS_PER_PARENT, n / FOLDERS_PER_PARENT.pow(2));
        let path = format!("archive/lot-{year}/job-{job}/{}-{n}", self.writer.word(rng)).into();
        let stamp = Stamp { uid: 1000 + rng.random_range(0..USERS), mtime: rng.random_range(TWENTY_YEARS) };
        let file = |n: usize| {
            let (word, (_, extension, ..)) =
                (self.writer.word(rng), Program::MIX.choose(rng).expect("a mix"));
            let name = format!("{word}-{}-{n}.{extension}", self.writer.word(rng));
            let stamp = Stamp { mtime: stamp.mtime + rng.random_range(0..30_000_000), ..stamp };
            (name, stamp, &self.contents.choose(rng).expect("there are some")[..])
        };
        Folder { path, stamp, files: (0..FILES_PER_FOLDER).map(file).collect() }
    }

    pub fn write(&self, tar: &mut Tar<impl Write>) -> Result<()> {
        for Folder { path, stamp, files } in (0..self.folders).map(|n| self.folder(n)) {
            tar.directory(&path, stamp)?;
            files.iter().try_for_each(|(name, stamp, bytes)| tar.file(&path.join(name), *stamp, bytes))?;
        }
        Ok(())
    }

    /// Files from all over it, with their bytes.
    pub fn sample(&self, count: usize) -> Vec<(PathBuf, Vec<u8>)> {
        let any = |_| {
            let Folder { path, files, .. } = self.folder(rand::random_range(0..self.folders));
            let (name, _, bytes) = files.choose(&mut rand::rng()).expect("no folder is empty");
            (path.join(name), bytes.to_vec())
        };
        (0..count).into_par_iter().map(any).collect()
    }

    /// Checks every name and byte under `root`, where `edits` have replaced some files.
    pub fn check(&self, root: &Path, edits: &Files) -> Result<()> {
        (0..self.folders).into_par_iter().try_for_each(|n| {
            let Folder { path, files, .. } = self.folder(n);
            let expected = files.into_iter().map(|(name, _, bytes)| {
                let bytes = edits.get(&path.join(&name)).map_or(bytes, |edited| edited).to_vec();
                (name.into(), bytes)
            });
            check_all(&root.join(&path), &expected.collect())
        })
    }

    /// Checks every name and byte in the data directory of a stopped node. Through a mount, that would take hours.
    pub fn check_stored(&self, data: &Path) -> Result<()> {
        let rows = hawser_store::Store::open(&data.join("rows"))?;
        let content = hawser_content::Store::open(&data.join("content"), Default::default())?;
        (0..self.folders).into_par_iter().try_for_each(|n| {
            let (view, Folder { path, files, .. }) = (View::new(rows.snapshot()), self.folder(n));
            let look_up = |dir: Ino, name: &str| -> Result<_> {
                view.lookup(dir, &Name::new(name)?).with_context(|| format!("finding {name} of {path:?}"))
            };
            let mut dir = Ino::ROOT;
            for name in &path {
                dir = look_up(dir, &name.to_string_lossy())?.ino;
            }
            let listed = view.list(dir, None, 2 * FILES_PER_FOLDER)?.names.len();
            ensure!(listed == files.len(), "{path:?} lists {listed} names");
            files.iter().try_for_each(|(name, _, bytes)| {
                let is_right = match look_up(dir, name)?.body {
                    Body::File(found) => content.read(found, 0, bytes.len() + 1)? == *bytes,
                    _ => false,
                };
                ensure!(is_right, "{name} of {path:?} has wrong bytes");
                Ok(())
            })
        })
    }
}
