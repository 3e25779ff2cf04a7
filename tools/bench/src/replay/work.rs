//! Operations made straight on a replica. No bytes are made for them.

use anyhow::Result;
use hawser_model::{Attrs, Body, Content, ContentId, Name};
use hawser_replica::Command;
use hawser_tree::{At, Call, Ino, RenameMode, View};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Zipf};

use super::Pattern;
use super::replica::Replica;
use crate::workload::Writer;

/// The directory whose files have the contents that all others share, on real nodes.
pub const POOL: &str = "pool";

const FILES_PER_FOLDER: usize = 24;
const FOLDERS_PER_AREA: usize = 200;

/// One site's idea of the tree, by its own inode numbers.
pub struct Desk {
    rng: ChaCha8Rng,
    words: Writer,
    areas: Vec<Ino>,
    folders: Vec<At>,
    files: Vec<At>,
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
        let (mut desk, view) = (Self::empty(replica, seed)?, View::new(replica.rows()));
        let list = |dir| view.list(dir, None, usize::MAX).map(|page| page.names);
        for area in list(Ino::ROOT)?.into_iter().filter(|area| area.name.as_bytes() != POOL.as_bytes()) {
            desk.areas.push(area.ino);
            for folder in list(area.ino)? {
                desk.files.extend(
                    list(folder.ino)?.into_iter().map(|file| At { dir: folder.ino, name: file.name }),
                );
                desk.folders.push(At { dir: area.ino, name: folder.name });
            }
        }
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
        let files = (0..self.files.len()).map(|n| self.find(replica, &self.files[n]));
        let mut files: Vec<(At, Ino)> = files.collect::<Result<_>>()?;
        let folders = (0..self.folders.len()).map(|n| self.find(replica, &self.folders[n]));
        let mut folders: Vec<(At, Ino)> = folders.collect::<Result<_>>()?;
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

    fn find(&self, replica: &Replica, at: &At) -> Result<(At, Ino)> {
        Ok((at.clone(), View::new(replica.rows()).lookup(at.dir, &at.name)?.ino))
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
