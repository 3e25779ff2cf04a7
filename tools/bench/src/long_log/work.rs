//! Makes the model's operations on a stopped node's rows.

use std::collections::HashMap;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result};
use hawser_model::{Attrs, Body, Content, Name};
use hawser_replica::Command;
use hawser_tree::{At, Call, Ino, RenameMode, View};
use rayon::prelude::*;

use super::model::{CONTENTS, Model, Spot, Step};
use super::{CONTESTED, CONTESTED_FILES, MARKS, POOL, SITES, area_name, contested_content, look_up};
use crate::replay::replica::Replica;
use crate::workload::Side;

/// A replica, and its inode numbers for the things of the model.
struct Desk {
    replica: Replica,
    contents: Vec<Content>,
    areas: Vec<Ino>,
    folders: Vec<Ino>,
    /// Those that have been saved, made or moved.
    files: HashMap<usize, Ino>,
}

pub fn carry_out(
    model: &mut Model,
    side: Side,
    operations: usize,
    first_new_file: usize,
    data: &Path,
) -> Result<()> {
    let mut desk = Desk::open(model, data)?;
    let before = desk.entries();
    desk.mark(side, 0)?;
    let contested = desk.find(Ino::ROOT, CONTESTED)?;
    for n in 0..CONTESTED_FILES {
        desk.save(desk.find(contested, &n.to_string())?, contested_content(n, side))?;
    }
    let (mut made, mut tenths) = (0, 0);
    model.work(side, operations, first_new_file, |model, step| {
        desk.take(model, step)?;
        made += 1;
        while made * 10 >= (tenths + 1) * operations {
            tenths += 1;
            desk.mark(side, tenths)?;
        }
        anyhow::Ok(())
    })?;
    let digest = View::new(desk.replica.rows()).totals().digest;
    println!("{} entries, and the digest {digest}", desk.entries() - before);
    Ok(())
}

impl Desk {
    fn open(model: &Model, data: &Path) -> Result<Self> {
        let replica = Replica::open(&data.join("rows"))?;
        let (rows, view) = (replica.rows(), View::new(replica.rows()));
        let pool = look_up(&view, Ino::ROOT, POOL)?.ino;
        let content = |n: u16| look_up(&view, pool, &n.to_string())?.body.bytes_apart().context("no bytes");
        let contents = (0..CONTENTS).map(content).collect::<Result<_>>()?;
        let area = |n| Ok(look_up(&view, Ino::ROOT, &area_name(n))?.ino);
        let areas = (0..model.areas).map(area).collect::<Result<Vec<_>>>()?;
        let folder = |(n, spot): (usize, &Spot)| {
            Ok(look_up(&View::new(rows), areas[spot.parent as usize], &model.folder_name(n, *spot))?.ino)
        };
        let folders = model.folders.par_iter().enumerate().map(folder).collect::<Result<_>>()?;
        Ok(Self { replica, contents, areas, folders, files: HashMap::new() })
    }

    fn entries(&self) -> u64 {
        self.replica.log().csn().0 + self.replica.log().tentative_entries()
    }

    fn take(&mut self, model: &Model, step: Step) -> Result<()> {
        let file_at = |n, spot: Spot| at(self.folders[spot.parent as usize], &model.file_name(n, spot));
        let folder_at = |n, spot: Spot| at(self.areas[spot.parent as usize], &model.folder_name(n, spot));
        let content = |n: usize| model.files[n].content.context("the file has been deleted");
        let (n, ino) = match step {
            Step::Save(n) => {
                let spot = model.files[n].spot;
                let find = || self.find(self.folders[spot.parent as usize], &model.file_name(n, spot));
                let ino = self.files.get(&n).copied().map_or_else(find, Ok)?;
                self.save(ino, content(n)?)?;
                (n, ino)
            }
            Step::Create(n) => {
                (n, self.create(file_at(n, model.files[n].spot)?, self.contents[usize::from(content(n)?)])?)
            }
            Step::Move(n, from) => (n, self.rename(file_at(n, from)?, file_at(n, model.files[n].spot)?)?),
            Step::Delete(n) => {
                let call = Call::Unlink(file_at(n, model.files[n].spot)?, None);
                return self.replica.run(&Command::Call { uid: 1000, call }).map(drop);
            }
            Step::MoveFolder(n, from) => {
                return self.rename(folder_at(n, from)?, folder_at(n, model.folders[n])?).map(drop);
            }
        };
        self.files.insert(n, ino);
        Ok(())
    }

    /// Logs all that has been done, and then a mark.
    fn mark(&mut self, side: Side, tenths: usize) -> Result<()> {
        self.replica.rest()?;
        self.create(at(self.find(Ino::ROOT, MARKS)?, &format!("{}-{tenths}", SITES[side]))?, Content::EMPTY)?;
        self.replica.rest()
    }

    fn find(&self, dir: Ino, name: &str) -> Result<Ino> {
        Ok(look_up(&View::new(self.replica.rows()), dir, name)?.ino)
    }

    fn save(&mut self, ino: Ino, content: u16) -> Result<()> {
        let call = Call::overwrite(ino, self.contents[usize::from(content)], SystemTime::now().into());
        self.replica.call(call).map(drop)
    }

    fn create(&mut self, at: At, content: Content) -> Result<Ino> {
        let (body, attrs) = (Body::File(content), Attrs::new(0o644, 1000, 1000));
        Ok(self.replica.call(Call::Create { at, body, attrs, held_by: None, basis: None })?.ino)
    }

    fn rename(&mut self, from: At, to: At) -> Result<Ino> {
        let mode = RenameMode::Replace;
        let call = Call::Rename { from, to, mode, basis: None, remover: None, just_closed: false };
        Ok(self.replica.call(call)?.ino)
    }
}

fn at(dir: Ino, name: &str) -> Result<At> {
    Ok(At { dir, name: Name::new(name)? })
}
