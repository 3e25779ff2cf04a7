//! All projects' work, and checking a tree against its outcome.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, bail, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::project::{AREAS, CONTESTED, Desk, Step, VESSEL, Version, owner};
use crate::files::{Files, check_all};
use crate::floor;
use crate::measure::each_at_once;
use crate::workload::{SHORE, Side, Tar, Writer, shares};

const MOST_PROJECTS: usize = 128;
const LEAST_FILES_PER_PROJECT: usize = 40;

/// A side's operations on one day, in all projects together. A voyage has as many days as that takes.
const OPERATIONS_PER_DAY: usize = 5_000;
const LEAST_DAYS: usize = 4;

/// Saves within two seconds may count as one, and would leave nothing to supersede.
const NIGHT: Duration = Duration::from_secs(3);

pub struct Backlog {
    writer: Writer,
    projects: Vec<[Desk; 2]>,
    /// How many operations each side has made.
    pub operations: [usize; 2],
}

impl Backlog {
    /// Projects with so many files in all, on which no work has been done.
    pub fn new(seed: u64, files: usize) -> Self {
        let (writer, mut rng) = (Writer::new(seed), ChaCha8Rng::seed_from_u64(seed));
        let shares = shares(files, (files / LEAST_FILES_PER_PROJECT).clamp(1, MOST_PROJECTS), 0.3);
        let projects = shares.into_iter().map(|files| Desk::pair(rng.random(), files, &writer)).collect();
        Self { writer, projects, operations: [0; 2] }
    }

    /// Writes the projects as they are before any work.
    pub fn pack(&self, tar: &mut Tar<impl Write>) -> Result<()> {
        for (n, desks) in self.projects.iter().enumerate() {
            let areas = (0..AREAS).map(|area| format!("area-{area}").into());
            let mut directories = areas.chain(folders(desks));
            directories.try_for_each(|path| tar.directory(&top(n).join(path), Default::default()))?;
            for (path, bytes) in self.files(desks, SHORE) {
                tar.file(&top(n).join(path), Default::default(), &bytes)?;
            }
        }
        Ok(())
    }

    /// Has each side make about so many operations under its root.
    pub fn work(&mut self, operations: [usize; 2], roots: &[PathBuf; 2]) -> Result<()> {
        self.pass_days(operations, |side, top, steps, writer| {
            let top = roots[side].join(top);
            let take = |step: &Step| step.take(&top, writer).with_context(|| format!("{step:?} in {top:?}"));
            steps.iter().try_for_each(take).map(|()| thread::sleep(NIGHT))
        })
    }

    /// Works out what [`Self::work`] did.
    pub fn recall(&mut self, operations: [usize; 2]) -> Result<()> {
        self.pass_days(operations, |_, _, _, _| Ok(()))
    }

    fn pass_days(
        &mut self,
        operations: [usize; 2],
        act: impl Fn(Side, &Path, &[Step], &Writer) -> Result<()> + Sync,
    ) -> Result<()> {
        let by_project = operations.map(|all| shares(all, self.projects.len(), 0.6));
        let projects = self.projects.iter_mut().enumerate();
        let desks = projects.flat_map(|(n, desks)| desks.iter_mut().enumerate().map(move |desk| (n, desk)));
        let made = each_at_once(desks, |(n, (side, desk))| {
            let (days, mut made) = ((operations[side] / OPERATIONS_PER_DAY).max(LEAST_DAYS), 0);
            for day in 1..=days {
                let steps = desk.day((by_project[side][n] * day / days).saturating_sub(made), &self.writer);
                made += steps.len();
                act(side, &top(n), &steps, &self.writer)?;
            }
            Ok((side, made))
        })?;
        made.into_iter().for_each(|(side, made)| self.operations[side] += made);
        Ok(())
    }

    /// The floor, in bytes, for sending what one side did.
    pub fn floor_bytes(&self, side: Side) -> Result<u64> {
        floor::compressed_bytes(self.projects.iter().flat_map(|desks| desks[side].changes(&self.writer)))
    }

    /// How many of a side's operations have left nothing in its net change.
    pub fn superseded(&self, side: Side) -> usize {
        let lasting = self.projects.par_iter().map(|desks| desks[side].changes(&self.writer).count());
        self.operations[side].saturating_sub(lasting.sum())
    }

    /// Each side's busiest file of so many projects: where it ends, and the bytes of each version that it has had.
    pub fn histories(&self, projects: usize) -> Vec<(PathBuf, Vec<Vec<u8>>)> {
        let sample = self.projects.iter().enumerate().step_by(self.projects.len().div_ceil(projects));
        let of_project = |(n, desks): (usize, &[Desk; 2])| {
            let (folders, busiest) = (folders(desks), desks.iter().filter_map(|it| it.documents.first()));
            let versions = |last: Version| (0..=last.saves).map(move |n| last.after(n).bytes(&self.writer));
            Vec::from_iter(busiest.map(|file| {
                (top(n).join(&folders[file.folder]).join(&file.name), versions(file.version).collect())
            }))
        };
        sample.flat_map(of_project).collect()
    }

    /// Reads every byte of the projects under `root`. Anything missing, extra or different is an error.
    pub fn check(&self, root: &Path) -> Result<()> {
        let projects = self.projects.par_iter().with_max_len(1).enumerate();
        projects.try_for_each(|(n, desks)| self.check_project(&root.join(top(n)), desks))
    }

    fn check_project(&self, top: &Path, desks: &[Desk; 2]) -> Result<()> {
        let names = |dir: &Path| -> Result<Vec<PathBuf>> {
            let entries =
                fs::read_dir(top.join(dir)).with_context(|| format!("listing {dir:?} of {top:?}"))?;
            entries.map(|entry| Ok(dir.join(entry?.file_name()))).collect()
        };
        let (mut found, mut expected) = (Vec::new(), folders(desks));
        for area in 0..AREAS {
            found.extend(names(format!("area-{area}").as_ref())?);
        }
        found.sort();
        expected.sort();
        ensure!(found == expected, "{top:?} has the folders {found:?}, and not {expected:?}");

        let mut copies = names("".as_ref())?;
        copies.retain(|name| name.to_string_lossy().starts_with("contested (conflict"));
        let [copy] = &copies[..] else { bail!("{top:?} should have one conflict copy, and has {copies:?}") };
        let has_shores = fs::read(top.join(CONTESTED))? == desks[SHORE].contested.bytes(&self.writer);
        let (winner, loser) = if has_shores { (SHORE, VESSEL) } else { (VESSEL, SHORE) };
        let mut files = self.files(desks, winner);
        files.insert(copy.clone(), desks[loser].contested.bytes(&self.writer));
        check_all(top, &files)
    }

    /// Both sides' files of a project, with `winner`'s version of the contested one.
    fn files(&self, desks: &[Desk; 2], winner: Side) -> Files {
        let (folders, all) = (folders(desks), desks.iter().flat_map(Desk::files));
        let all = all.map(|file| (folders[file.folder].join(&file.name), file.version));
        let all = all.chain([(CONTESTED.into(), desks[winner].contested)]);
        all.map(|(path, version)| (path, version.bytes(&self.writer))).collect()
    }
}

fn top(project: usize) -> PathBuf {
    format!("projects/project-{project}").into()
}

/// Where each folder is once the sides have met.
fn folders(desks: &[Desk; 2]) -> Vec<PathBuf> {
    (0..desks[SHORE].folders()).map(|n| desks[owner(n)].folder(n)).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::files::{list, write_all};

    #[test]
    fn a_seed_gives_the_same_days_with_every_kind_of_work_and_no_file_saved_twice() {
        let writer = Writer::new(1);
        let days = |seed| {
            let [mut desk, _] = Desk::pair(seed, 200, &writer);
            Vec::from_iter((0..40).map(|_| desk.day(50, &writer)))
        };
        assert_eq!(days(1), days(1));
        assert_ne!(days(1), days(2));

        for day in days(1) {
            let mut saved = HashSet::new();
            assert!(day.iter().all(|step| !matches!(step, Step::Save(path, ..) if !saved.insert(path))));
        }
        let (steps, is) = (Vec::from_iter(days(1).into_iter().flatten()), Path::extension);
        assert!(steps.iter().any(|it| matches!(it, Step::Save(_, version, _) if version.saves > 30)));
        assert!(steps.iter().any(|it| matches!(it, Step::Move(from, _) if is(from).is_none())));
        for extension in ["tmp", "o"].map(AsRef::as_ref) {
            assert!(steps.iter().any(|it| matches!(it, Step::Remove(path) if is(path) == Some(extension))));
        }
    }

    #[test]
    fn a_long_backlog_has_its_size_and_is_mostly_superseded() {
        let mut backlog = Backlog::new(1, 5_000);
        backlog.recall([50_000, 1_000]).unwrap();
        assert!((50_000..51_000).contains(&backlog.operations[SHORE]), "{:?}", backlog.operations);
        assert!(backlog.superseded(SHORE) > 25_000);
    }

    #[test]
    fn the_check_accepts_what_was_done_and_notices_a_planted_fault() {
        let (dir, mut backlog) = (tempfile::tempdir().unwrap(), Backlog::new(1, 40));
        let (root, project) = (dir.path(), dir.path().join(top(0)));
        write_all(&project, &backlog.files(&backlog.projects[0], SHORE)).unwrap();
        // Only shore works here. The vessel's one save is put where a merge would put it.
        let work = |side, _: &Path, steps: &[Step], writer: &Writer| {
            Ok(steps.iter().filter(|_| side == SHORE).try_for_each(|step| step.take(&project, writer))?)
        };
        backlog.pass_days([400, 0], work).unwrap();
        assert!(backlog.check(root).is_err(), "the conflict copy is missing");
        let lost = backlog.projects[0][VESSEL].contested.bytes(&backlog.writer);
        fs::write(project.join("contested (conflict, vessel).csv"), lost).unwrap();
        backlog.check(root).unwrap();

        for path in list(&project).unwrap().into_iter().map(|path| project.join(path)) {
            let right = fs::read(&path).unwrap();
            let mut wrong = right.clone();
            wrong[right.len() / 2] ^= 1;
            fs::write(&path, wrong).unwrap();
            assert!(backlog.check(root).is_err(), "a wrong byte in {path:?}");
            fs::write(&path, right).unwrap();
        }
        let (path, versions) = &backlog.histories(1)[0];
        assert_eq!(fs::read(root.join(path)).ok().as_ref(), versions.last());
        fs::remove_file(root.join(path)).unwrap();
        assert!(backlog.check(root).is_err(), "a lost file");
        fs::write(root.join(path), &versions[versions.len() - 2]).unwrap();
        assert!(backlog.check(root).is_err(), "a stale file");
        fs::write(root.join(path), &versions[versions.len() - 1]).unwrap();
        backlog.check(root).unwrap();
        fs::create_dir(project.join("area-0/left-behind")).unwrap();
        assert!(backlog.check(root).is_err(), "an extra folder");
    }
}
