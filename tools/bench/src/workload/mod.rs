//! A firm's files, and what people do to them while their sites are apart.
//!
//! The tree is divided into projects. A few projects get most of the work, and in each a few files
//! do. Shore and the vessels work in the same directories, move them under each other, and now and
//! then edit or delete the same file. It all follows from a seed, so the right outcome is known.

mod archive;
mod bytes;
mod outcome;
mod program;
mod project;
mod shift;
mod staff;
mod tar;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

pub use self::tar::{Stamp, Tar, import};
pub use archive::Archive;
pub use bytes::Writer;
pub use program::{Program, write_durably};
pub use project::{SHORE, Side};
pub use staff::Staff;

use crate::floor;
use crate::measure::each_at_once;

use outcome::Outcome;
use project::Project;
use shift::Shift;

/// One person works on each project at each site, and one in so many is at work at a time.
const ONE_AT_WORK_IN: usize = 3;
const MOST_AT_WORK: usize = 160;

/// The files, and the work that has been done on them.
pub struct Workload {
    rng: ChaCha8Rng,
    writer: Writer,
    projects: Vec<Project>,
    /// By side, then by project.
    shifts: Vec<Vec<Shift>>,
}

impl Workload {
    pub fn new(seed: u64, projects: usize, files: usize, vessels: usize) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let writer = Writer::new(rng.random());
        let projects = shares(files, projects, 0.3)
            .into_iter()
            .enumerate()
            .map(|(n, files)| Project::new(rng.random(), n, files, vessels, &writer));
        Self { projects: projects.collect(), rng, writer, shifts: Vec::new() }
    }

    /// Writes the files as they are at first.
    pub fn populate(&self, root: &Path) -> Result<()> {
        self.projects
            .par_iter()
            .with_max_len(1)
            .try_for_each(|project| Ok(project.populate(root, &self.writer)?))
    }

    /// Like [`Self::populate`], but through `hawser import` at the node in `data`.
    pub fn import(&self, hawser: &Path, data: &Path) -> Result<()> {
        let import = |some: &[Project]| {
            import(hawser, data, |tar| {
                Ok(some.iter().try_for_each(|project| project.pack(tar, &self.writer, Default::default()))?)
            })
        };
        self.projects.par_chunks(self.projects.len().div_ceil(16)).with_max_len(1).try_for_each(import)
    }

    /// Has each side make its number of operations under its roots, which take the projects in turn. Shore comes first.
    /// A side begins once `ready` has returned for it.
    pub fn work(
        &mut self,
        sides: &[(Vec<PathBuf>, usize)],
        ready: impl Fn(Side) -> Result<()> + Sync,
    ) -> Result<()> {
        let (seed, writer): (u64, _) = (self.rng.random(), &self.writer);
        let side = |(side, (roots, operations)): (Side, &(Vec<PathBuf>, usize))| -> Result<Vec<Shift>> {
            let (count, shares) = (self.projects.len(), shares(*operations, self.projects.len(), 0.6));
            let shift = |(n, project): (usize, &Project)| {
                let seed = seed.wrapping_add((side * count + n) as u64);
                let root = &roots[n % roots.len()];
                let shift = Shift::work(project, side, shares[n], root, writer, seed);
                shift
                    .map(|shift| (n, shift))
                    .with_context(|| format!("working on {:?}", root.join(&project.name)))
            };
            ready(side)?;
            let people =
                rayon::ThreadPoolBuilder::new().num_threads(count.div_ceil(ONE_AT_WORK_IN).min(MOST_AT_WORK));
            // In order, so that the busiest projects begin first.
            let all = || {
                self.projects.iter().enumerate().par_bridge().map(shift).collect::<Result<BTreeMap<_, _>>>()
            };
            Ok(people.build()?.install(all)?.into_values().collect())
        };
        self.shifts = each_at_once(sides.iter().enumerate(), side)?;
        Ok(())
    }

    /// The floor, in bytes, for sending what one side did.
    pub fn floor_bytes(&self, side: Side) -> Result<u64> {
        let shifts = self.shifts[side].iter().zip(&self.projects);
        floor::compressed_bytes(shifts.flat_map(|(shift, before)| shift.changes(before, &self.writer)))
    }

    /// Checks every byte under `root` against the outcome of all the work, and counts the conflict copies.
    pub fn check(&self, root: &Path) -> Result<usize> {
        let check = |(n, before): (usize, &Project)| {
            let outcome =
                Outcome::new(before, &self.shifts.iter().map(|shifts| &shifts[n]).collect::<Vec<_>>());
            outcome.check(root, &self.writer).map(|()| outcome.copies())
        };
        self.projects.par_iter().with_max_len(1).enumerate().map(check).sum()
    }

    /// The files that nobody has changed or moved, each with its first bytes.
    pub fn untouched(&self, most: usize) -> Vec<(PathBuf, Vec<u8>)> {
        let files = self.projects.iter().enumerate().flat_map(|(p, project)| {
            let left_alone = move |n: &usize| {
                let path = project.file_path(&project.files[*n]);
                self.shifts.iter().map(|shifts| &shifts[p]).all(|Shift { project, written, .. }| {
                    !written.contains_key(n) && project.file_path(&project.files[*n]) == path
                })
            };
            (0..project.files.len())
                .filter(left_alone)
                .take(most / self.projects.len())
                .map(move |n| (project, &project.files[n]))
        });
        let first_bytes = |bytes: Vec<u8>| bytes[..bytes.len().min(4096)].to_vec();
        files
            .map(|(project, file)| (project.file_path(file), first_bytes(file.content(&self.writer))))
            .collect()
    }
}

/// Divides `total` into `count` parts, by Zipf's law with this exponent.
pub fn shares(total: usize, count: usize, exponent: f64) -> Vec<usize> {
    let weight = |n: usize| (0..n).map(|rank| (rank as f64 + 1.0).powf(-exponent)).sum::<f64>();
    let before = |n: usize| (total as f64 * weight(n) / weight(count)).round() as usize;
    (0..count).map(|n| before(n + 1) - before(n)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_check_accepts_what_was_done_and_notices_any_difference() {
        let dir = tempfile::tempdir().unwrap();
        let root = dir.path();
        let mut workload = Workload::new(1, 64, 600, 1);
        workload.populate(root).unwrap();
        workload.work(&[(vec![root.to_owned()], 600), (vec![root.to_owned()], 0)], |_| Ok(())).unwrap();
        assert_eq!(workload.check(root).unwrap(), 0);
        assert!(workload.floor_bytes(SHORE).unwrap() > workload.floor_bytes(1).unwrap());

        let path = root.join(&workload.untouched(64)[0].0);
        let bytes = std::fs::read(&path).unwrap();
        std::fs::write(&path, "other").unwrap();
        assert!(workload.check(root).is_err());
        std::fs::remove_file(&path).unwrap();
        assert!(workload.check(root).is_err());
        std::fs::write(&path, &bytes).unwrap();
        workload.check(root).unwrap();
        std::fs::write(path.with_extension("extra"), &bytes).unwrap();
        assert!(workload.check(root).is_err());
    }
}
