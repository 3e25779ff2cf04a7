//! Seeds: starting a site from a disk that somebody carries there, since 40 TB would need half a year of link.
//!
//! A seed is a copy of a stopped primary node's rows and content, less all that was that node's or
//! that site's own: its keys, its site log, its drafts and its locks. A [`manifest`] that the primary
//! signs lists every file, so a site starts from exactly what the primary had, or not at all.
//!
//! Files that never change are linked where the file system allows it. So the node is stopped for
//! seconds, and a seed beside it takes little room.

mod files;
mod manifest;

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use ed25519_dalek::SigningKey;
use hawser_content::Scrutiny;
use hawser_model::{Content, Genesis};
use hawser_site::{CONTENT_DIR, ROWS_DIR};
use hawser_store::{Snapshot, Store};
use hawser_tree::{Holding, Need, View};
use rayon::prelude::*;

use manifest::Manifest;
pub use manifest::NAME as MANIFEST;

/// Objects whose bytes one thread looks for at a time.
const OBJECTS_PER_PAGE: usize = 4096;

/// Why a seed cannot be made or used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file system said no.
    #[error("cannot use {0}: {1}")]
    Io(PathBuf, io::Error),
    /// The rows cannot be opened.
    #[error(transparent)]
    Rows(#[from] hawser_store::OpenError),
    /// The file bytes cannot be opened.
    #[error(transparent)]
    Content(#[from] hawser_content::Error),
    /// The node's rows or bytes are not all that its site has committed.
    #[error(
        "this node had not caught up when it stopped: {0}\nhint: serve it until `hawser status` shows it as leader or \
         follower with nothing tentative, stop it, and try again"
    )]
    Behind(&'static str),
    /// Something happened to it on its way.
    #[error("the seed is damaged or incomplete: {0} {1}\nhint: copy it again from where it was made")]
    Damaged(PathBuf, String),
    /// It is whole, but not from this fleet's primary.
    #[error("a seed must be made at the primary site, {0}\nhint: stop one of its nodes, and run this there")]
    Elsewhere(String),
    /// See the message.
    #[error("the seed was not made by this fleet's primary site\nhint: make one there with `hawser seed`")]
    Foreign,
}

/// What a seed holds.
#[derive(Clone, Debug)]
pub struct Summary {
    /// Files, directories and links.
    pub items: u64,
    /// Its size.
    pub bytes: u64,
    /// The files and old versions whose bytes were damaged at the node, and so are in the seed.
    pub damaged: BTreeSet<String>,
}

/// Makes a seed in the empty directory `seed`, from the stores of a stopped node of the primary site.
/// Calls `copied` once that node may run again.
/// `key` gives the one that signs commits, which a later primary needs its rows for.
pub fn make(
    node: &Path,
    seed: &Path,
    key: impl FnOnce(&View) -> Option<SigningKey>,
    copied: impl FnOnce(),
) -> Result<Summary, Error> {
    files::list(node)?.iter().try_for_each(|path| files::copy(node, seed, path))?;
    copied();

    let mut store = Store::open(&seed.join(ROWS_DIR))?;
    if !hawser_replica::is_started(store.snapshot()) {
        return Err(Error::Behind("it holds nothing"));
    }
    let view = View::new(store.snapshot());
    let primary =
        view.member(view.primary()).map_or_else(|| view.primary().to_string(), |it| it.name.to_string());
    let key = &key(&view).filter(|_| view.is_primary()).ok_or(Error::Elsewhere(primary))?;
    if hawser_replica::Log::new(store.snapshot()).tentative_entries() > 0 {
        return Err(Error::Behind("it holds entries that it has yet to commit"));
    }
    hawser_site::disown(&mut store, key).map_err(files::at(seed))?;
    let content = hawser_content::Store::open(&seed.join(CONTENT_DIR), Default::default())?;
    require_bytes(store.snapshot(), &content)?;
    let damaged = find_damage(&View::new(store.snapshot()), &content)?;
    let items = View::new(store.snapshot()).totals().items - 1;
    drop((store, content));

    let manifest = Manifest::of(seed)?;
    manifest.write(seed, key)?;
    Ok(Summary { items, bytes: manifest.bytes(), damaged })
}

/// The rows say what the site holds, and one node of several may not have been sent all of that yet.
fn require_bytes(rows: &Snapshot, content: &hawser_content::Store) -> Result<(), Error> {
    let mut after = None;
    let pages = std::iter::from_fn(|| {
        let page: Vec<_> = View::new(rows).retained(after).take(OBJECTS_PER_PAGE).collect();
        after = Some(page.last()?.0);
        Some(page)
    });
    pages.par_bridge().try_for_each(|page| {
        // A deleted file's bytes may have been given up everywhere.
        let is_due = |(_, need): &(Content, Need)| matches!(need, Need::Shown | Need::Fallback);
        page.into_iter().flat_map(|(_, needs)| needs).filter(is_due).try_for_each(|(bytes, _)| {
            (bytes == Content::EMPTY || content.is_stored(bytes.into())?)
                .then_some(())
                .ok_or(Error::Behind("it lacks the bytes of some files"))
        })
    })
}

/// The manifest vouches for the packs as they are, so every blob is first checked against its own hash.
fn find_damage(view: &View, content: &hawser_content::Store) -> Result<BTreeSet<String>, Error> {
    let mut damaged = BTreeSet::new();
    // The scrub may find more damage than the store remembers.
    let is_sound = content.scrub(None, u64::MAX)?.damaged.is_empty();
    let scrutiny = if is_sound { Scrutiny::Known } else { Scrutiny::Read };
    for Holding { object, needs, past, .. } in view.holdings(None) {
        for bytes in needs.iter().map(|(bytes, _)| *bytes).chain(past.iter().map(|past| past.content)) {
            if content.is_stored(bytes.into())? && !content.prove(bytes, scrutiny).verdict()? {
                damaged.insert(view.label_of(object, bytes));
            }
        }
    }
    Ok(damaged)
}

/// A seed that looks complete. Nothing here changes it, so it can start any number of sites.
pub struct Seed {
    dir: PathBuf,
    manifest: manifest::Signed,
}

impl Seed {
    /// Makes the checks that are quick: that every file is there, and of the right size.
    pub fn open(dir: &Path) -> Result<Self, Error> {
        let manifest = manifest::Signed::read(dir)?;
        manifest.unverified().check_sizes(dir)?;
        Ok(Self { dir: dir.to_owned(), manifest })
    }

    /// Copies the stores into the data directory `node`, and checks every byte of the copy.
    /// They then need [`hawser_site::found_on_seed`].
    pub fn plant(&self, node: &Path, genesis: &Genesis) -> Result<(), Error> {
        let manifest = self.manifest.verify(&genesis.primary.key).ok_or(Error::Foreign)?;
        manifest.paths().try_for_each(|path| files::copy(&self.dir, node, path))?;
        manifest.check_hashes(node, &self.dir)
    }
}
