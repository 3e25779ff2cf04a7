//! The firm's files beside people's own: what they hold at first, what is done to them, and what they must hold in the end.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{OnceLock, RwLock};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::SliceRandom;

use super::Arguments;
use crate::big_move;
use crate::files::{self, Files, KB, MB, noise};
use crate::link::drawings::{self, Save, made, repository};
use crate::workload::{self, Archive, Program, Workload};

const MODEL: &str = "hull.3dm";
const MODEL_EDIT_BYTES: usize = 20 * KB;
/// One save of the model in so many inserts, and writes the whole file anew. The others overwrite in place.
const MODEL_REWRITTEN_EVERY: usize = 9;
const DRAWINGS: &str = "drawings";
const PROJECTS: usize = 16;
const SHORT_VOYAGE_OPERATIONS: usize = 400;

pub struct Work {
    archive: Archive,
    archive_edits: OnceLock<Files>,
    /// The projects that a vessel shares with an office, and how many operations the office makes, and the vessel.
    voyages: Vec<(RwLock<Workload>, [usize; 2])>,
    model: RwLock<Vec<u8>>,
    drawings: Vec<Save>,
}

impl Work {
    pub fn new(arguments: &Arguments, voyages: usize, rng: &mut impl Rng) -> Result<Self> {
        let long = [arguments.operations / 10, arguments.operations];
        let voyage = |number| {
            let operations = if number == 0 { long } else { [SHORT_VOYAGE_OPERATIONS; 2] };
            (Workload::new(rng.random(), PROJECTS, operations[1] / 2, 1).into(), operations)
        };
        Ok(Self {
            voyages: (0..voyages).map(voyage).collect(),
            archive: Archive::new(rng.random(), arguments.moved_files),
            archive_edits: OnceLock::new(),
            model: noise(rng.random(), arguments.model_megabytes as usize * MB).into(),
            drawings: choose_drawings(&arguments.real, arguments.real_megabytes * MB, rng)?,
        })
    }

    /// Writes it all as it is at first, at the node that has this `data` and `root`.
    pub fn populate(&self, hawser: &Path, data: &Path, root: &Path) -> Result<()> {
        workload::import(hawser, data, |tar| self.archive.write(tar))?;
        ["old", "new", DRAWINGS].iter().try_for_each(|name| fs::create_dir(root.join(name)))?;
        fs::rename(root.join("archive"), root.join("old/archive"))?;
        for (number, (projects, _)) in self.voyages.iter().enumerate() {
            projects.read().expect("no panic").populate(&voyage_folder(root, number))?;
        }
        fs::write(root.join(MODEL), &*self.model.read().expect("no panic"))?;
        files::write_all(&root.join(DRAWINGS), &drawings::before(&self.drawings))
    }

    /// Does both sides' work for a voyage. The vessel must be cut off.
    pub fn voyage(&self, number: usize, shore: &Path, vessel: &Path) -> Result<()> {
        if number == 0 {
            let edits = big_move::cross(&self.archive, shore, vessel)?;
            self.archive_edits.get_or_init(|| edits);
        }
        let (projects, [on_shore, at_sea]) = &self.voyages[number];
        let sides = [(shore, *on_shore), (vessel, *at_sea)];
        let sides = sides.map(|(root, operations)| (vec![voyage_folder(root, number)], operations));
        projects.write().expect("no panic").work(&sides, |_| Ok(()))
    }

    pub fn save_model(&self, root: &Path, number: usize, rng: &mut impl Rng) -> Result<()> {
        let mut model = self.model.write().expect("no panic");
        let (at, inserts) =
            (rng.random_range(0..model.len() - MODEL_EDIT_BYTES), number % MODEL_REWRITTEN_EVERY == 1);
        let (program, removed) =
            if inserts { (Program::Atomic, 0) } else { (Program::InPlace, MODEL_EDIT_BYTES) };
        model.splice(at..at + removed, noise(rng.random(), MODEL_EDIT_BYTES));
        program.save(&root.join(MODEL), &model, at..at + MODEL_EDIT_BYTES).context("saving the model")
    }

    pub fn drawings(&self) -> usize {
        self.drawings.len()
    }

    pub fn save_drawing(&self, root: &Path, number: usize) -> Result<()> {
        self.drawings[number].make(&root.join(DRAWINGS), number).context("saving a drawing")
    }

    /// Checks every name and byte under `root`, and counts the conflict copies, which are all expected.
    pub fn check(&self, root: &Path) -> Result<usize> {
        for refuge in ["Quarantine", "Recovered"] {
            ensure!(!root.join(refuge).try_exists()?, "something has gone to {refuge}/");
        }
        self.archive
            .check(&root.join("new"), self.archive_edits.get().context("no long voyage was made")?)?;
        files::check(&root.join(MODEL), &self.model.read().expect("no panic"))?;
        files::check_all(&root.join(DRAWINGS), &drawings::after(&self.drawings))?;
        let check = |number: usize| {
            self.voyages[number].0.read().expect("no panic").check(&voyage_folder(root, number))
        };
        (0..self.voyages.len()).map(check).sum()
    }
}

fn voyage_folder(root: &Path, number: usize) -> PathBuf {
    root.join(format!("voyage-{number}"))
}

/// A git repository gives edits from its history, and any other folder gives its files as new ones.
fn choose_drawings(sources: &[PathBuf], most_bytes: usize, rng: &mut impl Rng) -> Result<Vec<Save>> {
    let is_repository = |it: &PathBuf| it.join(".git").exists() || it.join("HEAD").exists();
    let (repositories, folders): (Vec<_>, Vec<_>) = sources.iter().cloned().partition(is_repository);
    let formats = if sources.is_empty() {
        made::saves(most_bytes / 2, rng)?
    } else {
        repository::saves(&repositories, most_bytes / 4, rng)?
    };
    let mut saves = Vec::from_iter(formats.into_values().flatten());
    for (number, folder) in folders.iter().enumerate() {
        let size = |path: &PathBuf| folder.join(path).metadata().map_or(0, |it| it.len() as usize);
        for path in draw(files::list(folder)?, most_bytes / 2, size, rng) {
            let new =
                fs::read(folder.join(&path)).with_context(|| format!("reading {path:?} in {folder:?}"))?;
            saves.push(Save { path: Path::new(&format!("folder-{number}")).join(path), old: None, new });
        }
    }
    let saves = draw(saves, most_bytes, |save| save.new.len(), rng);
    ensure!(!saves.is_empty(), "no drawing fits in {most_bytes} bytes");
    Ok(saves)
}

/// Some of `all`, at random, that fit in `room` together.
fn draw<T>(mut all: Vec<T>, mut room: usize, size: impl Fn(&T) -> usize, rng: &mut impl Rng) -> Vec<T> {
    all.shuffle(rng);
    all.retain(|it| room.checked_sub(size(it)).map(|left| room = left).is_some());
    all
}
