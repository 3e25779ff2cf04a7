//! What edits of one large, incompressible file cost on the wire.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{SHORE, VESSEL, allowance};
use crate::Run;
use crate::files::{self, Files, MB, noise};
use crate::measure::{Latencies, at_most, peak_memory_mb, stage};
use crate::testbed::{System, Testbed, firm};
use crate::workload::Program;

const NAME: &str = "hull.3dm";
const PAGE: usize = 4096;

#[derive(clap::Args)]
pub struct Arguments {
    /// The size of the file.
    #[arg(long, default_value_t = 3000, value_parser = clap::value_parser!(u32).range(50..))]
    megabytes: u32,
    /// The vessel's link, which has a round trip of 600 ms and 1% loss.
    #[arg(long, default_value_t = 20.0)]
    mbit: f64,
    /// Which edits to make.
    #[arg(long, value_enum, num_args = 0.., default_values = ["scatter", "insert", "append", "move-block"])]
    edits: Vec<Edit>,
    /// How to save each.
    #[arg(long, value_enum, num_args = 0.., default_values = ["in-place", "temp-file", "backup"])]
    ways: Vec<Way>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Edit {
    /// Overwrites 4 KiB in a thousand places.
    Scatter,
    /// Inserts 1 MB within the first 5.
    Insert,
    /// Appends 1 MB.
    Append,
    /// Moves 10 MB past the next 30.
    MoveBlock,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Way {
    /// Writes only the ranges that differ.
    InPlace,
    /// Writes it all to a new file, and renames that over the original.
    TempFile,
    /// The same, but the original stays behind as a `.bak`.
    Backup,
}

struct Bench {
    bed: Testbed,
    /// The file on shore.
    path: PathBuf,
    /// What both sites should have.
    files: Files,
    rng: ChaCha8Rng,
}

pub fn run(run: &Run, arguments: &Arguments) -> Result<()> {
    let bed = Testbed::start_in_port(run, firm(1, 1, arguments.mbit))?;
    let files = Files::from([(NAME.into(), noise(run.seed, arguments.megabytes as usize * MB))]);
    stage("writing the file", || files::write_all(&bed.root(SHORE), &files))?;
    stage("copying it to the vessel", || bed.prepare().and_then(|()| bed.deliver(SHORE)))?;
    print_memory(&bed)?;
    bed.leave_port()?;
    let (path, rng) = (bed.root(SHORE).join(NAME), ChaCha8Rng::seed_from_u64(!run.seed));
    let mut bench = Bench { bed, path, files, rng };

    bench.sixty_saves()?;
    for &way in &arguments.ways {
        arguments.edits.iter().try_for_each(|&edit| bench.edit(edit, way))?;
    }
    let copy = bench.bytes().clone();
    bench.files.insert("copy.3dm".into(), copy);
    bench.measure("A copy", 0, || {
        Ok(fs::copy(&bench.path, bench.path.with_file_name("copy.3dm")).map(drop)?)
    })?;
    print_memory(&bench.bed)
}

fn print_memory(bed: &Testbed) -> Result<()> {
    if bed.system == System::Hawser {
        let (shore, vessel) = (peak_memory_mb(&bed.lab, SHORE)?, peak_memory_mb(&bed.lab, VESSEL)?);
        println!("peak memory: {shore} MB on shore, {vessel} MB on the vessel");
    }
    Ok(())
}

impl Bench {
    fn bytes(&mut self) -> &mut Vec<u8> {
        self.files.get_mut(Path::new(NAME)).expect("it is never removed")
    }

    fn somewhere(&mut self, length: usize) -> Range<usize> {
        let last = self.bytes().len() - length;
        let start = self.rng.random_range(0..last);
        start..start + length
    }

    fn overwrite(&mut self, ranges: &[Range<usize>]) {
        let mut rng = ChaCha8Rng::from_rng(&mut self.rng);
        ranges.iter().for_each(|range| rng.fill_bytes(&mut self.bytes()[range.clone()]));
    }

    fn edit(&mut self, edit: Edit, way: Way) -> Result<()> {
        if way == Way::Backup {
            let original = self.bytes().clone();
            self.files.insert(Path::new(NAME).with_extension("bak"), original);
        }
        let size = self.bytes().len();
        let (ranges, new_bytes): (Vec<_>, _) = match edit {
            Edit::Scatter => {
                let ranges: Vec<_> = (0..1000).map(|_| self.somewhere(PAGE)).collect();
                self.overwrite(&ranges);
                (ranges, 1000 * PAGE)
            }
            Edit::Insert | Edit::Append => {
                let at = if edit == Edit::Insert { self.rng.random_range(0..5 * MB) } else { size };
                let new = noise(self.rng.random(), MB);
                self.bytes().splice(at..at, new);
                (std::iter::once(at..size + MB).collect(), MB)
            }
            Edit::MoveBlock => {
                let range = self.somewhere(40 * MB);
                self.bytes()[range.clone()].rotate_left(10 * MB);
                (vec![range], 0)
            }
        };
        self.measure(&format!("{edit:?}, {way:?}"), new_bytes, || self.save(way, &ranges))
    }

    /// Five ranges are overwritten again and again while the vessel is away.
    fn sixty_saves(&mut self) -> Result<()> {
        let (mut saves, ranges) = (Latencies::default(), [(); 5].map(|()| self.somewhere(PAGE)));
        self.bed.lab.cut(VESSEL)?;
        for _ in 0..60 {
            self.overwrite(&ranges);
            saves.time(|| self.save(Way::InPlace, &ranges))?;
        }
        println!("A save of 5 ranges in place: {saves} {}", at_most(saves.quantile_ms(1.0), 100.0));
        self.measure("Sixty of those, offline", ranges.len() * PAGE, || self.bed.heal())
    }

    fn save(&self, way: Way, ranges: &[Range<usize>]) -> Result<()> {
        let bytes = &self.files[Path::new(NAME)];
        match way {
            Way::TempFile => Program::Atomic.save(&self.path, bytes, 0..bytes.len())?,
            Way::Backup => Program::AutoCad.save(&self.path, bytes, 0..bytes.len())?,
            Way::InPlace => {
                let file = File::options().write(true).open(&self.path)?;
                for range in ranges {
                    file.write_all_at(&bytes[range.clone()], range.start as u64)?;
                }
                file.sync_all()?;
            }
        }
        Ok(())
    }

    /// Counts from before `save` until the vessel has the result, and checks that.
    fn measure(&self, label: &str, new_bytes: usize, save: impl FnOnce() -> Result<()>) -> Result<()> {
        let saving = self.bed.cost(save)?;
        let sending = self.bed.cost(|| self.bed.deliver(SHORE))?;
        files::check_all(&self.bed.root(VESSEL), &self.files)?;
        let wire = saving.wire_bytes + sending.wire_bytes;
        println!(
            "{label}: {new_bytes} new bytes, saved in {:.1} s, sent in {:.1} s, wire {wire} {}",
            saving.seconds,
            sending.seconds,
            at_most(wire, allowance(new_bytes))
        );
        Ok(())
    }
}
