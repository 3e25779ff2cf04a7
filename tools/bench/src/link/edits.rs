//! What edits of small files and of real files cost on the wire.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{SHORE, VESSEL};
use crate::Run;
use crate::files::{self, Files, KB};
use crate::floor::{self, Change};
use crate::measure::each_at_once;
use crate::testbed::{Testbed, firm};
use crate::workload::{Program, Writer};

#[derive(clap::Args)]
pub struct Arguments {
    /// Where `scripts/install-bench-tools` unpacked the real files.
    #[arg(long, default_value = "target/bench-data")]
    data: PathBuf,
    /// Works out the floor for each change instead of sending it. That takes minutes.
    #[arg(long)]
    floor: bool,
}

/// A tree before and after some work.
struct Case {
    name: &'static str,
    before: Files,
    after: Files,
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    let (rng, writer) = (&mut ChaCha8Rng::seed_from_u64(run.seed), Writer::new(run.seed));
    let real = |dir: &str| {
        files::read_all(&arguments.data.join("usr").join(dir)).context("run scripts/install-bench-tools")
    };
    let mut texts = |count: usize| -> Files {
        let text =
            |n| (format!("part-{}/{n}.txt", n / 50).into(), writer.content(rng.random(), 20 * KB, true));
        (0..count).map(text).collect()
    };
    let (one, many) = (texts(1), texts(2000));
    let (steps, meshes) = (real("share/opencascade/data/step")?, real("share/opencascade/data/stl")?);
    let (sources, next_sources) = (real("include/c++/11")?, real("include/c++/12")?);
    let mut edit = |files: &Files| -> Files {
        files.iter().map(|(path, bytes)| (path.clone(), change_three_lines(bytes, rng))).collect()
    };
    let (edited_steps, mut one_edited) = (edit(&steps), meshes.clone());
    one_edited.extend(edit(&meshes).pop_first());

    let case = |name, before: &Files, after| Case { name, before: before.clone(), after };
    let cases = [
        case("Nothing", &one, one.clone()),
        case("3 lines of one 20 KB text", &one, edit(&one)),
        case("3 lines of each of 2,000 such texts", &many, edit(&many)),
        case("A source tree, new", &Files::new(), sources.clone()),
        case("Its next major version", &sources, next_sources),
        case("STEP models, new", &Files::new(), steps.clone()),
        case("3 lines of each STEP model", &steps, edited_steps.clone()),
        case("Meshes, new", &Files::new(), meshes.clone()),
        case("3 lines of each mesh", &meshes, edit(&meshes)),
        case("3 lines of each STEP model, inside a zip", &zip(&steps)?, zip(&edited_steps)?),
        case("3 lines of one mesh, inside a zip of all", &zip(&meshes)?, zip(&one_edited)?),
    ];
    let results = each_at_once(&cases, |case| if arguments.floor { case.floor() } else { case.send(run) })?;
    for (case, result) in cases.iter().zip(results) {
        let size: usize = case.changed().map(|(_, bytes)| bytes.len()).sum();
        println!("{}: {} files of {size} bytes, {result}", case.name, case.changed().count());
    }
    Ok(())
}

impl Case {
    fn changed(&self) -> impl Iterator<Item = (&PathBuf, &Vec<u8>)> {
        self.after.iter().filter(|&(path, new)| self.before.get(path) != Some(new))
    }

    fn floor(&self) -> Result<String> {
        let old = |path| self.before.get(path).cloned().unwrap_or_default();
        let changes = self.changed().map(|(path, new)| Change { old: old(path), new: new.clone() });
        Ok(format!("floor {}", floor::compressed_bytes(changes)?))
    }

    /// Uses a fleet of its own, so that no bytes are left over from another case. The work is done
    /// offline and counted from the link's return, so the case in which nothing changes is the overhead.
    fn send(&self, run: &Run) -> Result<String> {
        let bed = Testbed::start_in_port(run, firm(1, 1, 2.0))?;
        let root = bed.root(SHORE);
        files::write_all(&root, &self.before)?;
        bed.leave_port()?;

        bed.lab.cut(VESSEL)?;
        for (path, bytes) in self.changed() {
            fs::create_dir_all(root.join(path).parent().expect("it is under the root"))?;
            Program::Atomic.save(&root.join(path), bytes, 0..bytes.len())?;
        }
        let mut gone = self.before.keys().filter(|&path| !self.after.contains_key(path));
        gone.try_for_each(|path| fs::remove_file(root.join(path)))?;
        let cost = bed.cost(|| bed.heal().and_then(|()| bed.deliver(SHORE)))?;
        files::check_all(&bed.root(VESSEL), &self.after)?;
        Ok(format!("wire {}, {:.1} s", cost.wire_bytes, cost.seconds))
    }
}

/// Puts new numbers in three places, a line's worth each.
pub fn change_three_lines(bytes: &[u8], rng: &mut impl Rng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..3 {
        let [x, y, z]: [f32; 3] = rng.random();
        let at = rng.random_range(0..bytes.len() - 40);
        bytes.splice(at..at + 40, format!("POINT({x},{y},{z});\n").into_bytes());
    }
    bytes
}

/// One archive whose members are compressed apart, as in `.docx`, `.3mf`, `.ifczip` or FreeCAD's files.
pub fn zip(members: &Files) -> Result<Files> {
    let dir = tempfile::tempdir()?;
    files::write_all(dir.path(), members)?;
    let name = Path::new("model.zip");
    let status = Command::new("zip").arg("-qX").arg(name).args(members.keys()).current_dir(&dir).status();
    ensure!(status.context("running zip")?.success(), "zip failed");
    Ok(Files::from([(name.to_owned(), fs::read(dir.path().join(name))?)]))
}
