//! One project, and what people do to it day by day while their sites are apart.
//!
//! It all follows from a seed, and no bytes are kept, so a later run can work out the outcome again in seconds.

use std::collections::HashSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::{fs, io, mem};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, LogNormal, Zipf};

use crate::floor::Change;
use crate::workload::{Program, SHORE, Side, Writer};

pub const VESSEL: Side = 1;
pub const AREAS: usize = 4;

/// The one file of each project that both sides save. It is at the project's top.
pub const CONTESTED: &str = "contested.csv";

const FILES_PER_FOLDER: usize = 20;

/// One in so many files and folders is the vessel's to change, and the rest are shore's.
const VESSELS_ONE_IN: usize = 4;

/// A save rewrites one of a file's pieces, each in turn.
const PIECES: u32 = 4;

const BUILD_EVERY_DAYS: usize = 3;

/// One version of a file's bytes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Version {
    seed: u64,
    piece_bytes: usize,
    is_text: bool,
    /// How many saves lie before it.
    pub saves: u32,
}

impl Version {
    fn first(rng: &mut impl Rng, is_text: bool) -> Self {
        let size: f64 = LogNormal::new(700f64.ln(), 0.9).expect("valid parameters").sample(rng);
        Self { seed: rng.random(), piece_bytes: (size as usize).clamp(16, 64_000), is_text, saves: 0 }
    }

    /// The same file after so many saves.
    pub fn after(self, saves: u32) -> Self {
        Self { saves, ..self }
    }

    pub fn bytes(self, writer: &Writer) -> Vec<u8> {
        let piece = |n: u32| {
            let rewrites = (self.saves + PIECES - 1 - n) / PIECES;
            let seed = self.seed.wrapping_add((rewrites * PIECES + n).into());
            writer.content(seed, self.piece_bytes, self.is_text)
        };
        (0..PIECES).flat_map(piece).collect()
    }

    /// Where it differs from the one before.
    fn changed(self) -> Range<usize> {
        let start = ((self.saves - 1) % PIECES) as usize * self.piece_bytes;
        start..start + self.piece_bytes
    }
}

#[derive(Clone)]
pub struct File {
    pub folder: usize,
    pub name: String,
    pub version: Version,
    program: Program,
    /// The other side has its first version.
    is_shared: bool,
    is_moved: bool,
}

/// One operation, with paths from the project's top.
#[derive(Debug, PartialEq)]
pub enum Step {
    Write(PathBuf, Version),
    Save(PathBuf, Version, Program),
    Move(PathBuf, PathBuf),
    Remove(PathBuf),
}

impl Step {
    pub fn take(&self, top: &Path, writer: &Writer) -> io::Result<()> {
        match self {
            Self::Write(path, version) => fs::write(top.join(path), version.bytes(writer)),
            Self::Save(path, version, program) => {
                // Its author opens it first. To replace another site's version unread would leave a record.
                if version.saves == 1 {
                    fs::read(top.join(path))?;
                }
                program.save(&top.join(path), &version.bytes(writer), version.changed())
            }
            Self::Move(from, to) => fs::rename(top.join(from), top.join(to)),
            Self::Remove(path) => fs::remove_file(top.join(path)),
        }
    }
}

/// One side's part in a project. Both work in all folders, but each changes and moves only what is its own.
pub struct Desk {
    side: Side,
    rng: ChaCha8Rng,
    days: usize,
    made: usize,
    /// The area that each folder is in. Each side's builds go to the folder with its number.
    areas: Vec<usize>,
    moved_folders: HashSet<usize>,
    /// The busiest come first.
    pub documents: Vec<File>,
    temporaries: Vec<File>,
    objects: Vec<File>,
    /// The names of shared files that it has deleted.
    deleted: Vec<String>,
    /// Its version of [`CONTESTED`].
    pub contested: Version,
}

impl Desk {
    /// Shore's and the vessel's, as they part.
    pub fn pair(seed: u64, files: usize, writer: &Writer) -> [Self; 2] {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let folders = files.div_ceil(FILES_PER_FOLDER).max(VESSELS_ONE_IN);
        let contested = Version::first(&mut rng, true);
        [SHORE, VESSEL].map(|side| {
            let mut desk = Self {
                side,
                rng: ChaCha8Rng::seed_from_u64(rng.random()),
                days: 0,
                made: 0,
                areas: (0..folders).map(|n| n % AREAS).collect(),
                moved_folders: HashSet::new(),
                documents: Vec::new(),
                temporaries: Vec::new(),
                objects: Vec::new(),
                deleted: Vec::new(),
                contested,
            };
            let own = (0..files).filter(|&n| owner(n) == side);
            desk.documents = own.map(|_| File { is_shared: true, ..desk.document(writer) }).collect();
            desk
        })
    }

    pub fn folders(&self) -> usize {
        self.areas.len()
    }

    /// Where this side has a folder. After they have met, it is where its [`owner`] has it.
    pub fn folder(&self, n: usize) -> PathBuf {
        format!("area-{}/folder-{n}", self.areas[n]).into()
    }

    pub fn files(&self) -> impl Iterator<Item = &File> {
        self.documents.iter().chain(&self.temporaries).chain(&self.objects)
    }

    /// A day of so many operations, and a few more if clearing up takes them. No file is saved twice.
    pub fn day(&mut self, operations: usize, writer: &Writer) -> Vec<Step> {
        let mut steps = Vec::new();
        if self.days == 0 {
            self.contested = Version::first(&mut self.rng, true);
            steps.push(Step::Write(CONTESTED.into(), self.contested));
        }
        self.days += 1;
        let stale = mem::take(&mut self.temporaries);
        steps.extend(stale.iter().map(|file| Step::Remove(self.path(file))));
        if self.days % BUILD_EVERY_DAYS == 1 {
            self.build(operations / 3, &mut steps);
        }
        let mut saved = HashSet::new();
        while steps.len() < operations {
            // The second half is what people are done with.
            let count = self.documents.len();
            let idle = (count > 1).then(|| self.rng.random_range(count / 2..count));
            let step = match (self.rng.random_range(0..1000), idle) {
                (0..4, _) => Some(self.move_folder()),
                (4..30, Some(n)) => Some(self.move_file(n, writer)),
                (30..50, Some(n)) => Some(self.delete(n)),
                (50..120, _) => None,
                (120..240, _) => Some(self.temporary()),
                _ => self.save(&mut saved),
            };
            steps.push(step.unwrap_or_else(|| {
                let file = self.document(writer);
                saved.insert(file.version.seed);
                self.documents.push(file.clone());
                Step::Write(self.path(&file), file.version)
            }));
        }
        steps
    }

    /// What the other side must be told, however little it is told of the way there.
    pub fn changes<'a>(&'a self, writer: &'a Writer) -> impl Iterator<Item = Change> + 'a {
        let bytes = self.files().filter(|file| !file.is_shared || file.version.saves > 0).map(|file| {
            let mut new = file.version.bytes(writer);
            new.extend(file.name.bytes().filter(|_| !file.is_shared));
            Change { old: if file.is_shared { file.version.after(0).bytes(writer) } else { vec![] }, new }
        });
        let moved = self.files().filter(|file| file.is_shared && file.is_moved).map(|file| file.name.clone());
        let folders = (0..self.folders()).filter(|n| self.moved_folders.contains(n));
        let names = folders.map(|n| self.folder(n).display().to_string()).chain(moved);
        let others = names.chain(self.deleted.clone()).map(String::into_bytes);
        let contested = (self.days > 0).then(|| self.contested.bytes(writer));
        bytes.chain(others.chain(contested).map(|new| Change { old: vec![], new }))
    }

    fn path(&self, file: &File) -> PathBuf {
        self.folder(file.folder).join(&file.name)
    }

    fn name(&mut self, stem: &str, extension: &str) -> String {
        self.made += 1;
        format!("{stem}-{}{}.{extension}", ["s", "v"][self.side], self.made)
    }

    fn file(&mut self, name: String, program: Program, is_text: bool) -> File {
        let (folder, version) =
            (self.rng.random_range(0..self.folders()), Version::first(&mut self.rng, is_text));
        File { folder, name, version, program, is_shared: false, is_moved: false }
    }

    /// Of a program that leaves no backup, and keeps a file's size.
    fn document(&mut self, writer: &Writer) -> File {
        let mix = Program::MIX.iter().filter(|it| !matches!(it.0, Program::Logger | Program::AutoCad));
        let mix = Vec::from_iter(mix);
        let &&(program, extension, is_text, _) =
            mix.choose_weighted(&mut self.rng, |it| it.3).expect("a mix");
        let word = writer.word(&mut self.rng);
        let name = self.name(word, extension);
        self.file(name, program, is_text)
    }

    /// A file that was saved today gives way to the next, so the busiest are saved every day, as by an autosave.
    fn save(&mut self, saved: &mut HashSet<u64>) -> Option<Step> {
        let rank: f64 = Zipf::new(self.documents.len() as f64, 1.1).ok()?.sample(&mut self.rng);
        let n = (rank as usize - 1..self.documents.len())
            .find(|&n| saved.insert(self.documents[n].version.seed))?;
        self.documents[n].version.saves += 1;
        let file = &self.documents[n];
        Some(Step::Save(self.path(file), file.version, file.program))
    }

    /// It stays until the next day.
    fn temporary(&mut self) -> Step {
        let name = self.name("~scratch", "tmp");
        let file = self.file(name, Program::Script, false);
        self.temporaries.push(file.clone());
        Step::Write(self.path(&file), file.version)
    }

    /// `make clean all`.
    fn build(&mut self, objects: usize, steps: &mut Vec<Step>) {
        let stale = mem::take(&mut self.objects);
        steps.extend(stale.iter().map(|file| Step::Remove(self.path(file))));
        for n in 0..objects {
            let file = File { folder: self.side, ..self.file(format!("unit-{n}.o"), Program::Script, false) };
            steps.push(Step::Write(self.path(&file), file.version));
            self.objects.push(file);
        }
    }

    fn move_folder(&mut self) -> Step {
        let own = Vec::from_iter((0..self.folders()).filter(|&n| owner(n) == self.side));
        let n = *own.choose(&mut self.rng).expect("each side has a folder");
        let from = self.folder(n);
        self.areas[n] = (self.areas[n] + self.rng.random_range(1..AREAS)) % AREAS;
        self.moved_folders.insert(n);
        Step::Move(from, self.folder(n))
    }

    fn move_file(&mut self, n: usize, writer: &Writer) -> Step {
        let old = self.documents[n].clone();
        let (word, folder) = (writer.word(&mut self.rng), self.rng.random_range(0..self.folders()));
        let name = self.name(word, old.name.rsplit('.').next().unwrap_or_default());
        self.documents[n] = File { folder, name, is_moved: true, ..old };
        Step::Move(self.path(&old), self.path(&self.documents[n]))
    }

    fn delete(&mut self, n: usize) -> Step {
        let file = self.documents.swap_remove(n);
        self.deleted.extend(file.is_shared.then(|| file.name.clone()));
        Step::Remove(self.path(&file))
    }
}

/// The side that may move the folder with this number.
pub fn owner(n: usize) -> Side {
    if n % VESSELS_ONE_IN == 1 { VESSEL } else { SHORE }
}
