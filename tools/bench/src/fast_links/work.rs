//! The kinds of backlog. Each is uniform, so the floor of a sample gives that of any size.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::files::{self, Files, KB, MB};
use crate::floor::{self, Change};
use crate::workload::Writer;

const LARGE_FILE_MB: usize = 500;
const EDIT_BYTES: usize = 4096;
const EDITS_PER_MB: usize = 25;
const SMALL_FILE_BYTES: usize = 3 * KB;

/// So many new files, and half as many edits, count as one unit.
const SMALL_FILES_PER_UNIT: usize = 20;

/// The units whose floor is worked out. `zstd -19` takes ten seconds over them.
const SAMPLE_UNITS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Kind {
    /// Large new files of text.
    Text,
    /// Overwrites of 4 KiB, scattered over one model.
    Edits,
    /// New files of 3 KB, and half as many edits of such files.
    Small,
    /// Large new files that do not compress.
    Noise,
    /// A third each of text, noise and an edited model, and some small files: at four sites, with people saving.
    Mix,
}

/// A folder before and after some work.
pub struct Work {
    pub before: Files,
    /// Every file that is new or changed. None is removed, and all of `before` are changed.
    pub after: Files,
}

impl Kind {
    /// The bytes that one unit takes at the least. A unit is a megabyte of large files.
    pub fn floor_bytes_per_unit(self, seed: u64) -> Result<f64> {
        let units = if self == Self::Small { 10 * SAMPLE_UNITS } else { SAMPLE_UNITS };
        let units = if self == Self::Mix { units.next_multiple_of(3) } else { units };
        let Work { mut before, after } = self.make(seed, units);
        let name = |path: &PathBuf| Change { old: Vec::new(), new: format!("{}\n", path.display()).into() };
        let names = Vec::from_iter(after.keys().filter(|&path| !before.contains_key(path)).map(name));
        let change = |(path, new)| Change { old: before.remove(&path).unwrap_or_default(), new };
        Ok(floor::compressed_bytes(after.into_iter().map(change).chain(names))? as f64 / units as f64)
    }

    pub fn make(self, seed: u64, units: usize) -> Work {
        let (writer, rng) = (Writer::new(seed), &mut ChaCha8Rng::seed_from_u64(seed));
        let (mut before, mut after) = (Files::new(), Files::new());
        match self {
            Self::Mix => {
                for (number, kind) in (0..).zip([Self::Text, Self::Noise, Self::Edits, Self::Small]) {
                    let part = kind.make(seed.wrapping_add(number), units.div_ceil(3));
                    let apart = |(path, bytes)| (Path::new(&number.to_string()).join(path), bytes);
                    before.extend(part.before.into_iter().map(apart));
                    after.extend(part.after.into_iter().map(apart));
                }
            }
            Self::Text | Self::Noise => {
                for first in (0..units).step_by(LARGE_FILE_MB) {
                    let piece = |seed| writer.content(seed, MB, self == Self::Text);
                    let bytes = large_file(rng.random(), LARGE_FILE_MB.min(units - first), piece);
                    after.insert(format!("survey-{first}").into(), bytes);
                }
            }
            Self::Edits => {
                let mut model = large_file(rng.random(), units, |seed| coordinates(seed, MB));
                before.insert("model".into(), model.clone());
                for _ in 0..units * EDITS_PER_MB {
                    let at = rng.random_range(0..model.len() / EDIT_BYTES) * EDIT_BYTES;
                    model[at..][..EDIT_BYTES].copy_from_slice(&coordinates(rng.random(), EDIT_BYTES));
                }
                after.insert("model".into(), model);
            }
            Self::Small => {
                for number in 0..units * SMALL_FILES_PER_UNIT * 3 / 2 {
                    let path = PathBuf::from(format!("{}/{}.txt", number / 100, writer.word(rng)));
                    let path = path.with_extension(format!("{number}.txt"));
                    let mut bytes = writer.content(rng.random(), SMALL_FILE_BYTES, true);
                    if number % 3 == 0 {
                        before.insert(path.clone(), bytes.clone());
                        let at = rng.random_range(0..SMALL_FILE_BYTES - 100);
                        bytes.splice(at..at + 100, writer.content(rng.random(), 120, true));
                    }
                    after.insert(path, bytes);
                }
            }
        }
        Work { before, after }
    }
}

impl Work {
    /// Turns what was there before into what is there after. `create` is given the new files.
    pub fn carry_out(&self, root: &Path, create: impl FnOnce(&Files) -> Result<()>) -> Result<()> {
        if self.before.is_empty() {
            return create(&self.after);
        }
        let is_model = |path: &PathBuf| self.before.get(path).is_some_and(|old| old.len() >= MB);
        let others =
            self.after.iter().filter(|(path, _)| !is_model(path)).map(|(a, b)| (a.clone(), b.clone()));
        let (edited, new) = others.partition(|(path, _)| self.before.contains_key(path));
        create(&new).and_then(|()| files::write_all(root, &edited))?;
        for (path, new) in self.after.iter().filter(|(path, _)| is_model(path)) {
            let file = File::options().write(true).open(root.join(path))?;
            let pages = new.chunks(EDIT_BYTES).zip(self.before[path].chunks(EDIT_BYTES)).enumerate();
            for (number, (page, _)) in pages.filter(|(_, (new, old))| new != old) {
                file.write_all_at(page, (number * EDIT_BYTES) as u64)?;
            }
            file.sync_all()?;
        }
        Ok(())
    }
}

fn large_file(seed: u64, megabytes: usize, piece: impl Fn(u64) -> Vec<u8> + Sync) -> Vec<u8> {
    let mut bytes = vec![0; megabytes * MB];
    let fill = |(n, part): (usize, &mut [u8])| part.copy_from_slice(&piece(seed.wrapping_add(n as u64)));
    bytes.par_chunks_mut(MB).enumerate().for_each(fill);
    bytes
}

/// Floating-point numbers, which compress by about a tenth.
fn coordinates(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = files::noise(seed, length);
    for number in bytes.as_chunks_mut().0 {
        *number = (u32::from_le_bytes(*number) as f32 / 4e7).to_le_bytes();
    }
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn carrying_out_any_work_leaves_what_it_says() {
        for kind in [Kind::Text, Kind::Edits, Kind::Small, Kind::Noise, Kind::Mix] {
            let (dir, work) = (tempfile::tempdir().unwrap(), kind.make(1, 1));
            files::write_all(dir.path(), &work.before).unwrap();
            assert!(files::check_all(dir.path(), &work.after).is_err());
            work.carry_out(dir.path(), |new| files::write_all(dir.path(), new)).unwrap();
            files::check_all(dir.path(), &work.after).unwrap();
        }
    }
}
