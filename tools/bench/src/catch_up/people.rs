//! The people who go on working at a site while it catches up.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Result, ensure};
use hawser_lab::Lab;
use rand::seq::IndexedRandom;

use crate::measure::{Latencies, each_at_once};
use crate::workload::write_durably;

/// With content that compresses to almost nothing, these saves are under 2% of a 2 Mbit/s link.
const SAVE_EVERY: Duration = Duration::from_millis(125);
const OPEN_EVERY: Duration = Duration::from_millis(20);
const SAVE_BYTES: usize = 16 << 10;

/// What the people at one site did, and how long they waited.
pub struct Experience {
    pub saves: Latencies,
    pub opens: Latencies,
    /// Relative to the mount.
    saved: Vec<PathBuf>,
}

/// Runs `task` while people work at each of `sites`.
pub fn while_working<T>(
    lab: &Lab,
    sites: &[impl AsRef<str> + Sync],
    label: &str,
    old: &[(PathBuf, Vec<u8>)],
    task: impl FnOnce() -> Result<T>,
) -> Result<(T, Vec<Experience>)> {
    let stop = AtomicBool::new(false);
    let work = |site: &str| work(&lab.mount(site), &format!("{label}-{site}"), old, &stop);
    thread::scope(|scope| {
        let people = scope.spawn(|| each_at_once(sites, |site| work(site.as_ref())));
        let result = task();
        stop.store(true, Ordering::Relaxed);
        Ok((result?, people.join().expect("no panic")?))
    })
}

/// Saves new files under `folder`, and opens `old` ones, until told to stop.
pub fn work(root: &Path, folder: &str, old: &[(PathBuf, Vec<u8>)], stop: &AtomicBool) -> Result<Experience> {
    fs::create_dir(root.join(folder))?;
    let mut saved = Vec::new();
    let save = |saves: &mut Latencies| {
        let path = Path::new(folder).join(format!("note-{}.txt", saved.len()));
        let bytes = content(&path);
        saves.time(|| write_durably(&root.join(&path), &bytes))?;
        saved.push(path);
        Ok(())
    };
    let open = |opens: &mut Latencies| {
        let (path, expected) = old.choose(&mut rand::rng()).expect("some files are left alone");
        let mut read = vec![0; expected.len()];
        opens.time(|| fs::File::open(root.join(path))?.read_exact(&mut read))?;
        ensure!(read == *expected, "{path:?} had the wrong bytes");
        Ok(())
    };
    let (saves, opens) = thread::scope(|scope| {
        let saves = scope.spawn(|| repeat(SAVE_EVERY, stop, save));
        let opens = repeat(OPEN_EVERY, stop, open);
        (saves.join().expect("the saver does not panic"), opens)
    });
    Ok(Experience { saves: saves?, opens: opens?, saved })
}

impl Experience {
    /// Checks that all that was saved is under `root`.
    pub fn check(&self, root: &Path) -> Result<()> {
        for path in &self.saved {
            ensure!(
                fs::read(root.join(path)).is_ok_and(|read| read == content(path)),
                "{path:?} is not in {root:?}"
            );
        }
        Ok(())
    }
}

fn repeat(
    every: Duration,
    stop: &AtomicBool,
    mut call: impl FnMut(&mut Latencies) -> Result<()>,
) -> Result<Latencies> {
    let mut latencies = Latencies::default();
    while !stop.load(Ordering::Relaxed) {
        let start = Instant::now();
        call(&mut latencies)?;
        thread::sleep(every.saturating_sub(start.elapsed()));
    }
    Ok(latencies)
}

pub fn content(path: &Path) -> Vec<u8> {
    format!("{}\n", path.display()).bytes().cycle().take(SAVE_BYTES).collect()
}
