//! A long log's tree, work and check, for a fleet whose nodes are on separate machines. See `tools/bench/machines/long-log`.
//!
//! As in `replay`, the work is done straight on the store of a site's only node, which is stopped, and with contents that
//! both sites have.

mod check;
mod model;
mod work;

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Result;
use hawser_model::Name;
use hawser_tree::{Ino, Item, View};

use crate::Run;
use crate::files::noise;
use crate::workload::{SHORE, Side, Stamp, Tar, import};
use model::{CONTENTS, FILES_PER_FOLDER, Model};

/// The folder that has one file for each content.
const POOL: &str = "pool";

/// The folder of files that both sides save, and how many it has.
const CONTESTED: &str = "contested";
const CONTESTED_FILES: u16 = 200;

/// The folder in which a side makes an empty file before its work, and after each tenth of it.
const MARKS: &str = "marks";

const SITES: [&str; 2] = ["shore", "vessel"];

#[derive(clap::Args)]
pub struct Arguments {
    part: Part,
    /// The node's data directory.
    data: PathBuf,
    /// Files in the tree.
    #[arg(long)]
    files: usize,
    /// Operations on shore.
    #[arg(long)]
    shore: usize,
    /// Operations at the vessel.
    #[arg(long)]
    vessel: usize,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Part {
    /// Has a running node import the tree.
    Import,
    /// Does shore's work on the store of its only node, which is stopped.
    Shore,
    /// The same for the vessel.
    Vessel,
    /// Checks every name and byte in a stopped node, after the catch-up.
    Check,
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    let (mut model, data) = (Model::new(run.seed, arguments.files), &arguments.data);
    let (imported, operations) = (model.files.len(), [arguments.shore, arguments.vessel]);
    let first_new_file = |side| if side == SHORE { imported } else { imported + arguments.shore };
    let mut work =
        |side: Side| work::carry_out(&mut model, side, operations[side], first_new_file(side), data);
    match arguments.part {
        Part::Shore => work(0),
        Part::Vessel => work(1),
        Part::Import => import(&run.hawser, data, |tar| pack(&model, tar)),
        Part::Check => {
            for (side, operations) in operations.into_iter().enumerate() {
                model.work(side, operations, first_new_file(side), |_, _| anyhow::Ok(()))?;
            }
            println!("{} files are right", check::stored(&model, data)?);
            Ok(())
        }
    }
}

fn pack(model: &Model, tar: &mut Tar<impl Write>) -> Result<()> {
    let (contents, stamp) = (Vec::from_iter((0..CONTENTS).map(bytes)), Stamp::default());
    tar.directory(MARKS.as_ref(), stamp)?;
    for (folder, count) in [(POOL, CONTENTS), (CONTESTED, CONTESTED_FILES)] {
        tar.directory(folder.as_ref(), stamp)?;
        (0..count).try_for_each(|n| tar.file(&Path::new(folder).join(n.to_string()), stamp, &bytes(n)))?;
    }
    for (folder, &spot) in model.folders.iter().enumerate() {
        let path = Path::new(&area_name(spot.parent as usize)).join(model.folder_name(folder, spot));
        tar.directory(&path, stamp)?;
        for (n, file) in model.files.iter().enumerate().skip(folder * FILES_PER_FOLDER).take(FILES_PER_FOLDER)
        {
            let content = usize::from(file.content.expect("nothing has been deleted"));
            tar.file(&path.join(model.file_name(n, file.spot)), stamp, &contents[content])?;
        }
    }
    Ok(())
}

fn bytes(content: u16) -> Vec<u8> {
    noise(content.into(), 200)
}

fn area_name(area: usize) -> String {
    format!("area-{area}")
}

/// What a side saves in a contested file.
fn contested_content(file: u16, side: Side) -> u16 {
    file + CONTESTED_FILES * (side as u16 + 1)
}

fn look_up(view: &View, dir: Ino, name: &str) -> Result<Item> {
    view.lookup(dir, &Name::new(name)?).map_err(|error| anyhow::anyhow!("finding {name}: {error}"))
}
