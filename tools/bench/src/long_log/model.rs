//! A large tree and both sides' work on it. It all follows from a seed, so any machine can work out the right outcome.
//!
//! Each file and folder is changed by one side only, though both sides work in every folder. So the outcome does not
//! depend on the order of the merge. The conflicts are in a folder of their own, which the caller deals with.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Zipf};

use crate::workload::{SHORE, Side, Writer};

/// How many different contents there are.
pub const CONTENTS: u16 = 2_000;
pub const FILES_PER_FOLDER: usize = 100;
const FOLDERS_PER_AREA: usize = 200;

/// One in so many files and folders is the vessel's to change.
const VESSELS_ONE_IN: usize = 10;

/// A prime, by which the busy files are scattered over the tree.
const SCATTER: usize = 2_147_483_647;

/// Where a file is, by its folder, or a folder, by its area. Each move gives it a new name.
#[derive(Clone, Copy)]
pub struct Spot {
    pub parent: u32,
    moves: u16,
}

#[derive(Clone, Copy)]
pub struct File {
    pub spot: Spot,
    /// `None` once it has been deleted.
    pub content: Option<u16>,
}

/// What has just been done to the model. Files and folders go by their numbers, and a spot is the one that was left.
pub enum Step {
    Save(usize),
    Create(usize),
    Move(usize, Spot),
    Delete(usize),
    MoveFolder(usize, Spot),
}

pub struct Model {
    seed: u64,
    words: Vec<String>,
    pub areas: usize,
    pub folders: Vec<Spot>,
    pub files: Vec<File>,
}

impl Model {
    /// With at least so many files.
    pub fn new(seed: u64, files: usize) -> Self {
        let (rng, writer) = (&mut ChaCha8Rng::seed_from_u64(seed), Writer::new(seed));
        let folders = files.div_ceil(FILES_PER_FOLDER).max(1).next_multiple_of(VESSELS_ONE_IN);
        let spot = |parent: usize| Spot { parent: parent as u32, moves: 0 };
        let words = (0..4_093).map(|_| writer.word(rng).to_owned()).collect();
        let file =
            |n| File { spot: spot(n / FILES_PER_FOLDER), content: Some(rng.random_range(0..CONTENTS)) };
        Self {
            seed,
            words,
            areas: folders.div_ceil(FOLDERS_PER_AREA),
            folders: (0..folders).map(|n| spot(n / FOLDERS_PER_AREA)).collect(),
            files: (0..folders * FILES_PER_FOLDER).map(file).collect(),
        }
    }

    pub fn folder_name(&self, n: usize, spot: Spot) -> String {
        format!(
            "{}-{n}-{}",
            self.words[(n * SCATTER + usize::from(spot.moves)) % self.words.len()],
            spot.moves
        )
    }

    pub fn file_name(&self, n: usize, spot: Spot) -> String {
        self.folder_name(n, spot) + ".dwg"
    }

    /// Makes a side's operations, and tells `take` of each. Four in five are saves, by Zipf's law. Its new files are numbered from `first_new_file`.
    pub fn work<E>(
        &mut self,
        side: Side,
        operations: usize,
        first_new_file: usize,
        mut take: impl FnMut(&Self, Step) -> Result<(), E>,
    ) -> Result<(), E> {
        let rng = &mut ChaCha8Rng::seed_from_u64(self.seed);
        rng.set_stream(side as u64 + 1);
        let (folders, imported) = (self.folders.len(), self.folders.len() * FILES_PER_FOLDER);
        // The numbers of files that the other side makes are left free.
        self.files.resize(first_new_file, File { spot: self.files[0].spot, content: None });
        let is_own = |n: &usize| n.is_multiple_of(VESSELS_ONE_IN) != (side == SHORE);
        let mut own = Vec::from_iter((0..imported).filter(is_own).map(|n| n as u32));
        let own_folders = Vec::from_iter((0..folders).filter(is_own));
        let (ranked, ranks) = (own.len(), Zipf::new(own.len() as f64, 0.9).expect("there are files"));
        let mut made = 0;
        while made < operations {
            let (kind, folder) = (rng.random_range(0..1000), rng.random_range(0..folders) as u32);
            let content = Some(rng.random_range(0..CONTENTS));
            let n = match kind {
                ..190 => own[rng.random_range(0..own.len())],
                _ => own[ranks.sample(rng) as usize * SCATTER % ranked],
            } as usize;
            let step = match kind {
                ..3 => {
                    let n = own_folders[rng.random_range(0..own_folders.len())];
                    Step::MoveFolder(n, self.folders[n].go_to(rng.random_range(0..self.areas) as u32))
                }
                3..100 => {
                    own.push(self.files.len() as u32);
                    self.files.push(File { spot: Spot { parent: folder, moves: 0 }, content });
                    Step::Create(self.files.len() - 1)
                }
                _ if self.files[n].content.is_none() => continue,
                100..150 => Step::Move(n, self.files[n].spot.go_to(folder)),
                150..190 => {
                    self.files[n].content = None;
                    Step::Delete(n)
                }
                _ => {
                    self.files[n].content = content;
                    Step::Save(n)
                }
            };
            take(self, step)?;
            made += 1;
        }
        Ok(())
    }
}

impl Spot {
    /// Returns where it was.
    fn go_to(&mut self, parent: u32) -> Self {
        std::mem::replace(self, Self { parent, moves: self.moves.wrapping_add(1) })
    }
}
