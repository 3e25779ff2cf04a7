//! Measures gain and speed on directories of files `NAME.new`, each perhaps with an earlier version `NAME.old`.
//!
//! `cargo run --release --example gain -- LEVEL DIRECTORY...`. Ratios are to zstd at that level on the plain files,
//! with a long window and the old version as a prefix. Speeds are of the files as stored, on one core.

use std::io::Write;
use std::path::Path;
use std::time::Duration;
use std::{env, fs};

use hawser_expand::{Streams, base, expand, list, may_gain, rebuild};
use rayon::prelude::*;

fn compressed(level: i32, old: &[u8], new: &[u8]) -> f64 {
    let mut encoder = zstd::Encoder::with_ref_prefix(Vec::new(), level, old).unwrap();
    encoder.long_distance_matching(true).unwrap();
    encoder.window_log(27).unwrap();
    encoder.set_pledged_src_size(Some(new.len() as u64)).unwrap();
    encoder.write_all(new).unwrap();
    encoder.finish().unwrap().len() as f64
}

/// The seconds of processor that `work` takes, which other programs hardly change.
fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let now =
        || Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime)).unwrap();
    let began = now();
    (work(), (now() - began).as_secs_f64())
}

fn measure(level: i32, path: &Path) -> [f64; 14] {
    let (new, old) = (fs::read(path).unwrap(), fs::read(path.with_extension("old")).unwrap_or_default());
    let expanded = |streams: &Streams| {
        let (mut form, mut rebuilt) = (Vec::new(), Vec::new());
        let (expanded, there) = timed(|| expand(&new[..], streams, &mut form).unwrap());
        let ((), back) = timed(|| rebuild(&form[..], new.len() as u64, &mut rebuilt).unwrap());
        assert!(rebuilt == new, "{path:?} came back different");
        (expanded, form, there, back)
    };
    let (alone, form, there, back) = expanded(&Streams::default());
    let (plain, packed) = (compressed(level, &[], &new), compressed(level, &[], &form));
    let (mut floor, mut delta, mut basing) = (0.0, 0.0, 0.0);
    if !old.is_empty() {
        let ((edit, form, ..), mut prefix) = (expanded(&list(&old[..]).unwrap()), Vec::new());
        basing = timed(|| base(&old[..], &edit.kept, &mut prefix).unwrap()).1;
        floor = compressed(level, &old, &new);
        delta = compressed(level, &prefix, &form) + postcard::to_stdvec(&edit.kept).unwrap().len() as f64;
    }
    let [size, form, opened, recipe] =
        [alone.file_bytes, alone.form_bytes, alone.opened_bytes, alone.recipe_bytes]
            .map(|bytes| bytes as f64);
    let missed = if may_gain(&new) { 0.0 } else { opened };
    [
        size,
        form,
        opened,
        recipe,
        missed,
        plain,
        packed,
        floor,
        delta,
        delta.min(floor),
        there,
        back,
        basing,
        old.len() as f64,
    ]
}

fn main() {
    let level = env::args().nth(1).and_then(|level| level.parse().ok()).expect("a level of zstd");
    println!(
        "| Files | KB | Floor, KB | Edits | Or plain | New | Grows | Opened | Unforeseen | Recipes, KB | Expand, MB/s | Rebuild | Base |"
    );
    for directory in env::args().skip(2) {
        let paths = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
        let paths: Vec<_> = paths.filter(|path| path.extension().is_some_and(|end| end == "new")).collect();
        let rows: Vec<_> = paths.par_iter().map(|path| measure(level, path)).collect();
        let [
            size,
            form,
            opened,
            recipe,
            missed,
            plain,
            packed,
            floor,
            delta,
            least,
            there,
            back,
            basing,
            old,
        ] = std::array::from_fn(|column| rows.iter().map(|row| row[column]).sum::<f64>());
        print!("| {directory}, {} | {:.0} | {:.0} ", paths.len(), size / 1e3, floor / 1e3);
        print!("| {:.3} | {:.3} | {:.3} ", delta / floor, least / floor, packed / plain);
        print!("| {:.1} | {:.2} | {:.2} | {:.0} ", form / size, opened / size, missed / size, recipe / 1e3);
        println!("| {:.1} | {:.1} | {:.0} |", size / there / 1e6, size / back / 1e6, old / basing / 1e6);
    }
}
