//! Work that the nodes of one site do against each other.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::content::{Content, items, line};
use super::patterns::{close, step as named};
use super::session::{Session, names_in};
use crate::history::{Error, Op, Outcome, Pattern, SECOND};
use crate::layout::{Collection, board, is_marked_unfinished};

/// Returns the mean pause after it, in ms.
pub fn step(session: &mut Session) -> u64 {
    let site = session.site().to_owned();
    let collection = *Collection::PLAIN.choose(&mut session.rng).expect("some collections");
    let path = collection.path(&site);
    match session.rng.random_range(0..10) {
        0..2 => {
            let content = Content::fresh(&mut session.rng, 500);
            session.save(&board(&site), None, &content, Pattern::Replace);
        }
        2..5 => drop(session.load(&board(&site), false)),
        5..8 => {
            // Every node wants the same claim for a while.
            let slot = session.now() / (2 * SECOND) % 1_000_000;
            let item = if collection == Collection::Claims { slot } else { rand::random::<u64>() >> 28 };
            session.change(Op::Add(path, item), |path| add(collection, path, item));
        }
        _ => read(session, collection, &site),
    }
    120
}

fn add(collection: Collection, path: &Path, item: u64) -> Result<(), Error> {
    let line = line(item);
    let mut file = match collection {
        Collection::Log => File::options().append(true).open(path),
        Collection::Ledger => File::options().read(true).write(true).open(path),
        _ => File::create_new(path.join(line.trim_end())),
    }?;
    if collection == Collection::Ledger {
        named("lock", file.lock())?;
        let end = named("read", file.read_to_end(&mut Vec::new()))?;
        named("write", file.write_all_at(line.as_bytes(), end as u64))?;
        named("unlock", file.unlock())?;
    } else {
        named("write", file.write_all(line.as_bytes()))?;
    }
    close(file)
}

pub fn read(session: &mut Session, collection: Collection, site: &str) {
    let path = collection.path(site);
    session.call(Op::Items(path.clone()), |top| Ok(Outcome::Items(items_of(collection, &top.join(path))?)));
}

pub fn items_of(collection: Collection, path: &Path) -> std::io::Result<Vec<Option<u64>>> {
    Ok(match collection {
        // A claim that a stop has broken off was never made.
        Collection::Claims => names_in(path)?
            .iter()
            .filter(|name| !is_marked_unfinished(name))
            .map(|name| name.parse().ok())
            .collect(),
        _ => items(&fs::read(path)?),
    })
}
