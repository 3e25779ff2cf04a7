//! Compares a stopped node's store with the model. Through a mount, that would take hours.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use hawser_model::{Body, ContentId};
use hawser_tree::{Ino, View};
use rayon::prelude::*;

use super::model::{CONTENTS, Model};
use super::{CONTESTED, CONTESTED_FILES, POOL, area_name, bytes, contested_content, look_up};

/// Anything missing, extra or different is an error, and so is an inode number that two files share. Returns the number of files.
///
/// Files with one content id share its stored bytes, so those are read once.
pub fn stored(model: &Model, data: &Path) -> Result<usize> {
    let rows = hawser_store::Store::open(&data.join("rows"))?;
    let store = hawser_content::Store::open(&data.join("content"), Default::default())?;
    let (rows, view) = (rows.snapshot(), View::new(rows.snapshot()));
    let (pool, mut contents) = (look_up(&view, Ino::ROOT, POOL)?.ino, HashMap::new());
    for n in 0..CONTENTS {
        let content = look_up(&view, pool, &n.to_string())?.body.bytes_apart().context("no bytes")?;
        ensure!(store.read(content, 0, bytes(n).len() + 1)? == bytes(n), "content {n} has wrong bytes");
        contents.insert((content.id, content.size), n);
    }
    check_contested(&list(&view, look_up(&view, Ino::ROOT, CONTESTED)?.ino, &contents)?)?;

    let areas = (0..model.areas).map(|n| Ok(look_up(&view, Ino::ROOT, &area_name(n))?.ino));
    let areas = areas.collect::<Result<Vec<_>>>()?;
    let listed = areas.iter().map(|&area| Ok(view.list(area, None, usize::MAX)?.names.len()));
    ensure!(listed.sum::<Result<usize>>()? == model.folders.len(), "there are too many or too few folders");

    let mut members = vec![Vec::new(); model.folders.len()];
    for (n, file) in model.files.iter().enumerate().filter(|(_, file)| file.content.is_some()) {
        members[file.spot.parent as usize].push(n);
    }
    let check_folder = |(folder, members): (usize, &Vec<usize>)| {
        let (view, spot) = (View::new(rows), model.folders[folder]);
        let name = model.folder_name(folder, spot);
        let found = list(&view, look_up(&view, areas[spot.parent as usize], &name)?.ino, &contents)?;
        let expected =
            members.iter().map(|&n| (model.file_name(n, model.files[n].spot), model.files[n].content));
        let expected = Listing::from_iter(expected);
        ensure!(found == expected, "{name} has {found:?}, and not {expected:?}");
        Ok(found.len())
    };
    members.par_iter().enumerate().map(check_folder).sum()
}

/// Each name, with the number of its content if that is one of the pool's.
type Listing = BTreeMap<String, Option<u16>>;

fn list(view: &View, dir: Ino, contents: &HashMap<(ContentId, u64), u16>) -> Result<Listing> {
    let mut listing = Listing::new();
    for listed in view.list(dir, None, usize::MAX)?.names {
        let (name, item) = (String::from_utf8_lossy(listed.name.as_bytes()), view.stat(listed.ino)?);
        ensure!(item.is_copy || item.place.name == listed.name, "{name} has the inode number of {item:?}");
        let content = match item.body {
            Body::File(content) => contents.get(&(content.id, content.size)).copied(),
            _ => None,
        };
        listing.insert(name.into_owned(), content);
    }
    Ok(listing)
}

/// Each file must have one side's save, and one conflict copy with the other's.
fn check_contested(found: &Listing) -> Result<()> {
    ensure!(found.len() == 2 * usize::from(CONTESTED_FILES), "the contested folder has {found:?}");
    for n in 0..CONTESTED_FILES {
        let is_its = |name: &str| name == n.to_string() || name.starts_with(&format!("{n} (conflict"));
        let mut saves = Vec::from_iter(found.iter().filter(|(name, _)| is_its(name)).map(|(_, it)| *it));
        saves.sort();
        let is_right = saves == [0, 1].map(|side| Some(contested_content(n, side)));
        ensure!(is_right && found.contains_key(&n.to_string()), "contested file {n} has {saves:?}");
    }
    Ok(())
}
