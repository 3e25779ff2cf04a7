//! The people who use one node, each with a user id and a project of their own. A few do most of the work.
//!
//! Nobody else touches a person's files, so each must end as they left it, with no conflict copy.

use std::io::{self, Write};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Zipf};
use rayon::prelude::*;
use rustix::thread::{Uid, set_thread_res_uid};

use super::outcome::Outcome;
use super::project::Project;
use super::shift::{Shift, Worker};
use super::tar::Stamp;
use super::{SHORE, Tar, Writer};
use crate::files;
use crate::measure::Latencies;

pub struct Staff<'a> {
    pub saves: Latencies,
    /// Each opens a file, and reads all of it.
    pub opens: Latencies,
    uids: Range<u32>,
    projects: Vec<Project>,
    shifts: Vec<Shift>,
    writer: &'a Writer,
    rng: ChaCha8Rng,
}

impl<'a> Staff<'a> {
    /// Each begins with so many `files`, under `folder`.
    pub fn new(seed: u64, folder: &str, uids: Range<u32>, files: usize, writer: &'a Writer) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let project = |uid| {
            let mut project = Project::new(rng.random(), 0, files, 1, writer);
            project.folders.iter_mut().for_each(|folder| folder.owner = SHORE);
            project.files.iter_mut().for_each(|file| file.owner = SHORE);
            Project { name: format!("{folder}/user-{uid}"), ..project }
        };
        let (projects, (saves, opens, shifts)) = (uids.clone().map(project).collect(), Default::default());
        Self { saves, opens, uids, projects, shifts, writer, rng }
    }

    /// Writes the files as they are at first.
    pub fn pack(&self, tar: &mut Tar<impl Write>) -> io::Result<()> {
        for (uid, project) in self.uids.clone().zip(&self.projects) {
            project.pack(tar, self.writer, Stamp { uid: uid.into(), mtime: 0 })?;
        }
        Ok(())
    }

    /// While each of `turns` is held, somebody reads one of their files under `root`, and then makes one action.
    pub fn work<T>(&mut self, root: &Path, turns: impl Iterator<Item = T>) -> Result<()> {
        let worker = |project| Worker::new(project, SHORE, root, self.writer, self.rng.random());
        let mut workers = Vec::from_iter(self.projects.iter().map(worker));
        let ranks = Zipf::new(workers.len() as f64, 0.8)?;
        for (number, _turn) in turns.enumerate() {
            let rank = ranks.sample(&mut self.rng) as usize - 1;
            let (worker, uid) = (&mut workers[rank], self.uids.start + rank as u32);
            let done = as_user(uid, || {
                if let Some((path, bytes)) = worker.any_file() {
                    self.opens.time(|| files::check(&path, &bytes))?;
                }
                Ok(self.saves.time(|| worker.act(&format!("x{number}")))?)
            });
            done.with_context(|| format!("user {uid} at {root:?}"))?;
        }
        self.shifts = workers.into_iter().map(|worker| worker.shift).collect();
        Ok(())
    }

    /// Checks every name and byte under `root` against the outcome of [`Self::work`].
    pub fn check(&self, root: &Path) -> Result<()> {
        let all = self.projects.par_iter().zip_eq(&self.shifts);
        all.try_for_each(|(before, shift)| Outcome::new(before, &[shift]).check(root, self.writer))
    }
}

/// Only this thread changes its user.
fn as_user(uid: u32, work: impl FnOnce() -> Result<()>) -> Result<()> {
    set_thread_res_uid(None, Uid::from_raw(uid), None)?;
    let done = work();
    set_thread_res_uid(None, Uid::ROOT, None)?;
    done
}
