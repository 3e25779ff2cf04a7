//! One top-level directory, as every site has it before the link is cut.

use std::io;
use std::path::{Path, PathBuf};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::bytes::{Writer, size};
use super::program::Program;
use super::tar::{Stamp, Tar};

const FILES_PER_FOLDER: usize = 24;
const FOLDERS_PER_AREA: usize = 8;

/// The share of files and folders that shore works on. The rest is divided among the vessels.
const SHORE_SHARE: f64 = 0.75;

/// The share of a vessel's files that shore works on too, unknown to it.
const CONTESTED_SHARE: f64 = 0.02;

/// Who is working: 0 is shore, and the others are vessels.
pub type Side = usize;
pub const SHORE: Side = 0;

/// A directory of areas, each of folders, each of files.
#[derive(Clone)]
pub struct Project {
    pub name: String,
    pub areas: Vec<String>,
    pub folders: Vec<Folder>,
    pub files: Vec<FileSpec>,
}

#[derive(Clone, PartialEq, Eq)]
pub struct Folder {
    pub area: usize,
    pub name: String,
    /// The one side that may move it, while others work inside.
    pub owner: Side,
}

/// A file, without its bytes.
#[derive(Clone)]
pub struct FileSpec {
    pub folder: usize,
    pub name: String,
    pub program: Program,
    pub text: bool,
    pub owner: Side,
    /// Shore may edit or delete it too. Nobody moves it.
    pub contested: bool,
    seed: u64,
    size: usize,
}

impl Project {
    pub fn new(seed: u64, number: usize, files: usize, vessels: usize, writer: &Writer) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let owner = |rng: &mut ChaCha8Rng| {
            if rng.random_bool(SHORE_SHARE) { SHORE } else { rng.random_range(1..=vessels) }
        };
        let folders = files.div_ceil(FILES_PER_FOLDER).max(1);
        let areas: Vec<String> =
            (0..=folders / FOLDERS_PER_AREA).map(|n| format!("{}-{n}", writer.word(rng))).collect();
        let folder = |n| Folder {
            area: rng.random_range(0..areas.len()),
            name: format!("{}-{n}", writer.word(rng)),
            owner: owner(rng),
        };
        let folders: Vec<Folder> = (0..folders).map(folder).collect();
        let file = |n: usize| {
            let (folder, owner) = (rng.random_range(0..folders.len()), owner(rng));
            let file = FileSpec::new(rng, writer, folder, &n.to_string(), owner);
            // Two sites' backups would conflict too, which is right but makes the answer harder to state.
            let contested =
                owner != SHORE && file.program != Program::AutoCad && rng.random_bool(CONTESTED_SHARE);
            FileSpec { contested, ..file }
        };
        let files = (0..files).map(file).collect();
        Self { name: format!("hull-{number:03}"), areas, folders, files }
    }

    pub fn folder_path(&self, folder: &Folder) -> PathBuf {
        [&self.name, &self.areas[folder.area], &folder.name].iter().collect()
    }

    pub fn file_path(&self, file: &FileSpec) -> PathBuf {
        self.folder_path(&self.folders[file.folder]).join(&file.name)
    }

    /// Writes the whole project under `root`.
    pub fn populate(&self, root: &Path, writer: &Writer) -> io::Result<()> {
        self.areas.iter().try_for_each(|area| std::fs::create_dir_all(root.join(&self.name).join(area)))?;
        self.folders
            .iter()
            .try_for_each(|folder| std::fs::create_dir(root.join(self.folder_path(folder))))?;
        self.files
            .iter()
            .try_for_each(|file| std::fs::write(root.join(self.file_path(file)), file.content(writer)))
    }

    /// Writes the whole project to `tar`, a folder at a time.
    pub fn pack(&self, tar: &mut Tar<impl io::Write>, writer: &Writer, stamp: Stamp) -> io::Result<()> {
        let areas = self.areas.iter().map(|area| Path::new(&self.name).join(area));
        let mut directories = areas.chain(self.folders.iter().map(|folder| self.folder_path(folder)));
        directories.try_for_each(|path| tar.directory(&path, stamp))?;
        let mut files: Vec<_> = self.files.iter().collect();
        files.sort_by_key(|file| file.folder);
        files.iter().try_for_each(|file| tar.file(&self.file_path(file), stamp, &file.content(writer)))
    }
}

impl FileSpec {
    /// `unique` tells its name from all others in the project.
    pub fn new(rng: &mut impl Rng, writer: &Writer, folder: usize, unique: &str, owner: Side) -> Self {
        let &(program, extension, text, _) =
            Program::MIX.choose_weighted(rng, |mix| mix.3).expect("valid weights");
        let name = format!("{}-{unique}.{extension}", writer.word(rng));
        let (seed, size) = (rng.random(), size(rng, 4096.0, 1.3, 4 << 20));
        Self { folder, name, program, text, owner, contested: false, seed, size }
    }

    /// Its bytes before any edit.
    pub fn content(&self, writer: &Writer) -> Vec<u8> {
        writer.content(self.seed, self.size, self.text)
    }
}
