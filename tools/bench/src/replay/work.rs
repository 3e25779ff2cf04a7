//! Operations made straight on a replica. No bytes are made for them.

use std::io::Write;
use std::mem::take;
use std::path::PathBuf;

use anyhow::Result;
use hawser_model::{Attrs, Body, Content, ContentId, Name};
use hawser_replica::Command;
use hawser_tree::{At, Call, Ino, RenameMode, View};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Zipf};
use rayon::prelude::*;

use super::Pattern;
use super::replica::Replica;
use crate::files::Files;
use crate::workload::{Tar, Writer};

/// The directory whose files have the contents that all others share, on real nodes.
pub const POOL: &str = "pool";

const FILES_PER_FOLDER: usize = 24;
const FOLDERS_PER_AREA: usize = 200;

/// A tree of the shape that [`Desk::populate`] makes, for an import, which is many times as quick.
pub fn write_tree(tar: &mut Tar<impl Write>, files: usize, pool: &Files, seed: u64) -> Result<()> {
    let (rng, words) = (&mut ChaCha8Rng::seed_from_u64(seed), Writer::new(seed));
    let pool = Vec::from_iter(pool.values());
    for n in 0..files {
        let folder = n / FILES_PER_FOLDER;
        let path = format!("area{}/folder{folder}/{}_{n}.dwg", folder / FOLDERS_PER_AREA, words.word(rng));
        tar.file(&PathBuf::from(path), Default::default(), pool.choose(rng).expect("the pool has files"))?;
    }
    Ok(())
}

/// One site's idea of the tree, by its own inode numbers.
pub struct Desk {
    rng: ChaCha8Rng,
    words: Writer,
    areas: Vec<Ino>,
    folders: Vec<(At, Ino)>,
    files: Vec<(At, Ino)>,
    made: u64,
    /// The contents to choose from. If there are none, they are made up.
    pool: Vec<Content>,
}

impl Desk {
    /// Makes a tree.
    pub fn populate(replica: &mut Replica, files: usize, seed: u64) -> Result<()> {
        let mut desk = Self::empty(replica, seed)?;
        let (mut area, mut folder) = (Ino::ROOT, Ino::ROOT);
        for n in 0..files {
            if n % (FILES_PER_FOLDER * FOLDERS_PER_AREA) == 0 {
                area = desk.create(replica, Ino::ROOT, Body::Directory)?.1;
            }
            if n % FILES_PER_FOLDER == 0 {
                folder = desk.create(replica, area, Body::Directory)?.1;
            }
            let body = Body::File(desk.content());
            desk.create(replica, folder, body)?;
        }
        replica.rest()
    }

    /// Lists the tree, in the same order at every site.
    pub fn survey(replica: &Replica, seed: u64) -> Result<Self> {
        let (mut desk, rows) = (Self::empty(replica, seed)?, replica.rows());
        let list = |dir| {
            let names = View::new(rows).list(dir, None, usize::MAX)?.names.into_iter();
            anyhow::Ok(Vec::from_iter(names.map(|it| (At { dir, name: it.name }, it.ino))))
        };
        let inside = |dirs: &[(At, Ino)]| {
            let lists = dirs.par_iter().map(|&(_, dir)| list(dir)).collect::<Result<Vec<_>>>()?;
            anyhow::Ok(Vec::from_iter(lists.into_iter().flatten()))
        };
        let mut areas = list(Ino::ROOT)?;
        areas.retain(|(at, _)| at.name.as_bytes() != POOL.as_bytes());
        desk.areas = areas.iter().map(|&(_, ino)| ino).collect();
        desk.folders = inside(&areas)?;
        desk.files = inside(&desk.folders)?;
        Ok(desk)
    }

    fn empty(replica: &Replica, seed: u64) -> Result<Self> {
        let (view, mut pool) = (View::new(replica.rows()), Vec::new());
        if let Ok(dir) = view.lookup(Ino::ROOT, &Name::new(POOL)?) {
            for file in view.list(dir.ino, None, usize::MAX)?.names {
                pool.extend(view.stat(file.ino)?.body.bytes_apart());
            }
        }
        let (rng, words) = (ChaCha8Rng::seed_from_u64(seed), Writer::new(seed));
        Ok(Self { rng, words, areas: Vec::new(), folders: Vec::new(), files: Vec::new(), made: 0, pool })
    }

    /// Makes `operations` user actions.
    pub fn work(mut self, replica: &mut Replica, pattern: Pattern, operations: usize) -> Result<()> {
        let (mut files, mut folders) = (take(&mut self.files), take(&mut self.folders));
        let offset = self.rng.random_range(0..files.len());
        for n in 0..operations {
            let rank: f64 = Zipf::new(files.len() as f64, 0.9)?.sample(&mut self.rng);
            let (any, folder) =
                (self.rng.random_range(0..files.len()), self.rng.random_range(0..folders.len()));
            match (pattern, self.rng.random_range(0..1000)) {
                (Pattern::SameFiles, _) => self.save(replica, files[n % files.len()].1)?,
                (Pattern::OneFile, _) => self.save(replica, files[0].1)?,
                (Pattern::Directories, _) | (_, 0..3) => {
                    let area = self.areas[self.rng.random_range(0..self.areas.len())];
                    self.rename(replica, &mut folders[folder].0, area)?;
                }
                (_, 3..100) => {
                    let body = Body::File(self.content());
                    files.push(self.create(replica, folders[folder].1, body)?);
                }
                (_, 100..150) => self.rename(replica, &mut files[any].0, folders[folder].1)?,
                (_, 150..190) => {
                    drop(replica.run(&Command::Call {
                        uid: 1000,
                        call: Call::Unlink(files.swap_remove(any).0, None),
                    })?)
                }
                // Each site has its own busy files, scattered over the tree.
                _ => self.save(replica, files[(offset + rank as usize * 7919) % files.len()].1)?,
            }
        }
        replica.rest()
    }

    fn name(&mut self) -> Name {
        self.made += 1;
        Name::new(format!("{}-{}.dwg", self.words.word(&mut self.rng), self.made)).expect("a valid name")
    }

    fn content(&mut self) -> Content {
        let shared = self.pool.choose(&mut self.rng).copied();
        shared.unwrap_or_else(|| Content {
            id: ContentId(self.rng.random()),
            size: self.rng.random_range(1..20_000),
        })
    }

    fn create(&mut self, replica: &mut Replica, dir: Ino, body: Body) -> Result<(At, Ino)> {
        let (at, attrs) = (At { dir, name: self.name() }, Attrs::new(0o755, 1000, 1000));
        Ok((at.clone(), replica.call(Call::Create { at, body, attrs, held_by: None, basis: None })?.ino))
    }

    fn save(&mut self, replica: &mut Replica, ino: Ino) -> Result<()> {
        let (content, mtime) = (self.content(), std::time::SystemTime::now().into());
        replica.call(Call::overwrite(ino, content, mtime)).map(drop)
    }

    fn rename(&mut self, replica: &mut Replica, at: &mut At, dir: Ino) -> Result<()> {
        let to = At { dir, name: self.name() };
        let from = std::mem::replace(at, to.clone());
        replica
            .call(Call::Rename {
                from,
                to,
                mode: RenameMode::Replace,
                basis: None,
                remover: None,
                just_closed: false,
            })
            .map(drop)
    }
}
