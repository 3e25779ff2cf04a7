//! What one side does to one project while it is cut off, done for real and remembered.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Zipf};

use super::bytes::{Writer, size};
use super::program::Program;
use super::project::{FileSpec, Folder, Project, Side};
use crate::floor::Change;

/// With the share of new files below, this makes an operation leave about 800 compressed bytes.
const MEDIAN_EDIT_BYTES: f64 = 360.0;

/// A project as one side has changed it. Files and folders keep their numbers, and new ones follow.
pub struct Shift {
    pub project: Project,
    /// The bytes of each file that it wrote, or `None` if it deleted the file.
    pub written: BTreeMap<usize, Option<Vec<u8>>>,
    /// Backups by folder and name, each with the file that it is a backup of.
    pub backups: BTreeMap<(usize, String), (usize, Vec<u8>)>,
}

/// Makes a shift, one action at a time.
pub struct Worker<'a> {
    pub shift: Shift,
    side: Side,
    root: &'a Path,
    writer: &'a Writer,
    rng: ChaCha8Rng,
    /// The files that it works on, the busiest first.
    own: Vec<usize>,
}

impl Shift {
    /// Makes `operations` user actions under `root`.
    pub fn work(
        project: &Project,
        side: Side,
        operations: usize,
        root: &Path,
        writer: &Writer,
        seed: u64,
    ) -> io::Result<Self> {
        let mut worker = Worker::new(project, side, root, writer, seed);
        (0..operations).try_for_each(|n| worker.act(&format!("{side}x{n}")))?;
        Ok(worker.shift)
    }

    /// The net change from `before`: contents, and then the names created, moved or deleted.
    pub fn changes(&self, before: &Project, writer: &Writer) -> Vec<Change> {
        let (mut changes, mut names) = (Vec::new(), Vec::<PathBuf>::new());
        let mut backups: BTreeMap<usize, Vec<&Vec<u8>>> = BTreeMap::new();
        for ((folder, name), (file, bytes)) in &self.backups {
            backups.entry(*file).or_default().push(bytes);
            names.push(self.project.folder_path(&self.project.folders[*folder]).join(name));
        }
        for (n, file) in self.project.files.iter().enumerate() {
            let (old, written) = (before.files.get(n), self.written.get(&n));
            let deleted = matches!(written, Some(None));
            let moved = old.is_none_or(|old| (old.folder, &old.name) != (file.folder, &file.name));
            names.extend(old.filter(|_| deleted || moved).map(|old| before.file_path(old)));
            names.extend((moved && !deleted).then(|| self.project.file_path(file)));
            let contents = written.into_iter().flatten().chain(backups.remove(&n).unwrap_or_default());
            let new: Vec<u8> = contents.flatten().copied().collect();
            if !new.is_empty() {
                changes.push(Change { old: old.map(|old| old.content(writer)).unwrap_or_default(), new });
            }
        }
        for (n, folder) in
            self.project.folders.iter().enumerate().filter(|(n, now)| before.folders.get(*n) != Some(now))
        {
            names.extend(before.folders.get(n).map(|old| before.folder_path(old)));
            names.push(self.project.folder_path(folder));
        }
        names.sort();
        let new = names.iter().flat_map(|name| format!("{}\n", name.display()).into_bytes()).collect();
        changes.push(Change { old: Vec::new(), new });
        changes
    }
}

impl<'a> Worker<'a> {
    pub fn new(project: &Project, side: Side, root: &'a Path, writer: &'a Writer, seed: u64) -> Self {
        let mine = |file: &FileSpec| file.owner == side || file.contested && side == super::SHORE;
        let own = (0..project.files.len()).filter(|&n| mine(&project.files[n])).collect();
        let shift = Shift { project: project.clone(), written: BTreeMap::new(), backups: BTreeMap::new() };
        Self { shift, side, root, writer, rng: ChaCha8Rng::seed_from_u64(seed), own }
    }

    /// One of its files, with the bytes that it last saved there.
    pub fn any_file(&mut self) -> Option<(PathBuf, Vec<u8>)> {
        let n = *self.own.choose(&mut self.rng)?;
        let saved = self.shift.written.get(&n).cloned().flatten();
        Some((self.path(n), saved.unwrap_or_else(|| self.shift.project.files[n].content(self.writer))))
    }

    /// `unique` goes into any name that it makes.
    pub fn act(&mut self, unique: &str) -> io::Result<()> {
        match self.rng.random_range(0..1000) {
            _ if self.own.is_empty() => self.create(unique),
            0..90 => self.create(unique),
            90..140 => self.rename(unique),
            140..180 => self.delete(),
            180..190 => self.make_folder(unique),
            190..193 => self.move_folder(unique),
            _ => self.edit(),
        }
    }

    fn path(&self, file: usize) -> PathBuf {
        self.root.join(self.shift.project.file_path(&self.shift.project.files[file]))
    }

    fn any_folder(&mut self) -> usize {
        self.rng.random_range(0..self.shift.project.folders.len())
    }

    fn create(&mut self, unique: &str) -> io::Result<()> {
        let (folder, n) = (self.any_folder(), self.shift.project.files.len());
        let file = FileSpec::new(&mut self.rng, self.writer, folder, unique, self.side);
        let bytes = file.content(self.writer);
        self.shift.project.files.push(file);
        fs::write(self.path(n), &bytes)?;
        self.shift.written.insert(n, Some(bytes));
        let rank = self.rng.random_range(0..=self.own.len());
        self.own.insert(rank, n);
        Ok(())
    }

    fn edit(&mut self) -> io::Result<()> {
        let rank: f64 =
            Zipf::new(self.own.len() as f64, 0.9).expect("valid parameters").sample(&mut self.rng);
        let n = self.own[rank as usize - 1];
        let file = self.shift.project.files[n].clone();
        let old = self.shift.written.remove(&n).flatten().unwrap_or_else(|| file.content(self.writer));
        let length = size(&mut self.rng, MEDIAN_EDIT_BYTES, 1.0, 256 << 10);
        let fresh = self.writer.content(self.rng.random(), length, file.text);
        let at =
            if file.program == Program::Logger { old.len() } else { self.rng.random_range(0..=old.len()) };
        // All but an overwrite in place shift what follows.
        let removed =
            if file.program == Program::InPlace { length } else { self.rng.random_range(0..length) };
        let new = [&old[..at], &fresh, &old[old.len().min(at + removed)..]].concat();
        file.program.save(&self.path(n), &new, at..at + length)?;
        self.shift.written.insert(n, Some(new));
        if file.program == Program::AutoCad {
            self.shift.backups.insert((file.folder, file.name.replace(".dwg", ".bak")), (n, old));
        }
        Ok(())
    }

    fn rename(&mut self, unique: &str) -> io::Result<()> {
        let n = *self.own.choose(&mut self.rng).expect("it has files");
        if self.shift.project.files[n].contested {
            return self.edit();
        }
        let (from, folder, elsewhere) = (self.path(n), self.any_folder(), self.rng.random_bool(0.5));
        let file = &mut self.shift.project.files[n];
        if elsewhere && folder != file.folder {
            file.folder = folder;
        } else {
            let extension = file.name.rsplit('.').next().expect("it has an extension");
            file.name = format!("{}-{unique}.{extension}", self.writer.word(&mut self.rng));
        }
        fs::rename(from, self.path(n))
    }

    fn delete(&mut self) -> io::Result<()> {
        let n = self.own.remove(self.rng.random_range(0..self.own.len()));
        self.shift.written.insert(n, None);
        fs::remove_file(self.path(n))
    }

    fn new_folder(&mut self, unique: &str) -> Folder {
        let area = self.rng.random_range(0..self.shift.project.areas.len());
        Folder { area, name: format!("{}-{unique}", self.writer.word(&mut self.rng)), owner: self.side }
    }

    fn make_folder(&mut self, unique: &str) -> io::Result<()> {
        let folder = self.new_folder(unique);
        fs::create_dir(self.root.join(self.shift.project.folder_path(&folder)))?;
        self.shift.project.folders.push(folder);
        Ok(())
    }

    fn move_folder(&mut self, unique: &str) -> io::Result<()> {
        let (n, moved) = (self.any_folder(), self.new_folder(unique));
        let project = &mut self.shift.project;
        if project.folders[n].owner != self.side {
            return self.make_folder(unique);
        }
        let from = std::mem::replace(&mut project.folders[n], moved);
        fs::rename(
            self.root.join(project.folder_path(&from)),
            self.root.join(project.folder_path(&project.folders[n])),
        )
    }
}
