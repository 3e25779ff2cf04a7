//! Small saves made at every site during a catch-up, and how long they take to reach a vessel, and an office from it.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use hawser_lab::Lab;

use super::people::content;
use crate::measure::{Latencies, each_at_once, poll};
use crate::workload::write_durably;

const FOLDER: &str = "notes";
/// How many of a site's notes are looked for, beyond the last that has come.
const LOOK_AHEAD: u32 = 12;
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// A note, and when something happened to it. Hosts' clocks must agree.
type Timed = (PathBuf, SystemTime);

pub struct Notes<'a> {
    lab: &'a Lab,
    /// At this host's sites, and once saving has ended, at all.
    saved: Mutex<Vec<Timed>>,
    /// To the vessel, and from it.
    waits: Mutex<[Latencies; 2]>,
    /// Locked while that site saves.
    saving: HashMap<String, Mutex<()>>,
    /// It reads the vessel's notes.
    office: &'a str,
    /// It reads all the others.
    vessel: &'a str,
}

impl<'a> Notes<'a> {
    /// Makes the folder, which must reach all sites before they part.
    pub fn prepare(lab: &Lab) -> Result<()> {
        Ok(fs::create_dir(lab.mount(&lab.sites()[0]).join(FOLDER))?)
    }

    pub fn new(lab: &'a Lab, office: &'a str, vessel: &'a str) -> Self {
        let saving = lab.sites().into_iter().map(|site| (site, Mutex::default())).collect();
        Self { lab, saved: Mutex::default(), waits: Mutex::default(), saving, office, vessel }
    }

    /// Runs `task` while each site saves a note so often, if at all.
    /// A note that has not come by the end counts with the time that it has waited until then.
    pub fn while_saving<T>(&self, every: Option<Duration>, task: impl FnOnce() -> Result<T>) -> Result<T> {
        let Some(every) = every else { return task() };
        let stop = AtomicBool::new(false);
        let readers = [self.vessel, self.office].into_iter().filter(|site| self.lab.is_here(site));
        let (result, end, saved, seen) = thread::scope(|scope| {
            let saved =
                scope.spawn(|| each_at_once(self.lab.sites_here(), |site| self.save(&site, every, &stop)));
            let seen = scope.spawn(|| each_at_once(readers, |site| Ok(self.watch(site, every, &stop))));
            let (result, end) = (task(), SystemTime::now());
            stop.store(true, Relaxed);
            (result, end, saved.join().expect("no panic"), seen.join().expect("no panic"))
        });
        let result = saved.and(result)?;
        let seen: HashMap<_, _> =
            self.lab.gather("notes seen", seen?.concat())?.into_iter().flatten().collect();
        let (mut saved, own) = (self.saved.lock().expect("no panic"), format!("{FOLDER}/{}-", self.vessel));
        *saved = self.lab.gather("notes saved", saved.clone())?.concat();
        for (path, at) in saved.iter() {
            let wait = seen.get(path).unwrap_or(&end).duration_since(*at).unwrap_or_default();
            self.waits.lock().expect("no panic")[usize::from(path.to_string_lossy().starts_with(&own))]
                .push(wait);
        }
        Ok(result)
    }

    /// Nothing is saved at `site` while this is held.
    pub fn hold(&self, site: &str) -> MutexGuard<'_, ()> {
        self.saving[site].lock().expect("no panic")
    }

    /// Waits until the last note of a site, which is [held](Self::hold), has reached its reader.
    pub fn await_read(&self, site: &str, patience: Duration) -> Result<()> {
        let is_its = |(path, _): &&Timed| path.to_string_lossy().starts_with(&format!("{FOLDER}/{site}-"));
        let last = self.saved.lock().expect("no panic").iter().rfind(is_its).map(|(path, _)| path.clone());
        let root = self.lab.mount(self.reader_of(site));
        let waited = poll(patience, || Ok(last.as_ref().is_none_or(|path| is_readable(&root, path))))?;
        waited.map(drop).with_context(|| format!("{last:?} has not come to {root:?}"))
    }

    fn reader_of(&self, site: &str) -> &str {
        if site == self.vessel { self.office } else { self.vessel }
    }

    fn save(&self, site: &str, every: Duration, stop: &AtomicBool) -> Result<()> {
        thread::sleep(every.mul_f64(rand::random()));
        for number in (0..).take_while(|_| !stop.load(Relaxed)) {
            let (path, saving, start) = (path_of(site, number), self.hold(site), Instant::now());
            write_durably(&self.lab.mount(site).join(&path), &content(&path))?;
            self.saved.lock().expect("no panic").push((path, SystemTime::now()));
            drop(saving);
            thread::sleep(every.saturating_sub(start.elapsed()));
        }
        Ok(())
    }

    /// Looks for each note from the earliest time at which it can have been saved, since its site may be on another host.
    fn watch(&self, reader: &str, every: Duration, stop: &AtomicBool) -> Vec<Timed> {
        let authors = self.lab.sites().into_iter().filter(|author| self.reader_of(author) == reader);
        let mut come = Vec::from_iter(authors.map(|author| (author, BTreeSet::new())));
        let (root, start, mut seen) = (self.lab.mount(reader), Instant::now(), Vec::new());
        while !stop.load(Relaxed) {
            for (author, numbers) in &mut come {
                let last = start.elapsed().div_duration_f64(every) as u32;
                for number in 0..=last.min(numbers.last().unwrap_or(&0) + LOOK_AHEAD) {
                    if !numbers.contains(&number) && is_readable(&root, &path_of(author, number)) {
                        numbers.insert(number);
                        seen.push((path_of(author, number), SystemTime::now()));
                    }
                }
            }
            thread::sleep(LOOK_EVERY);
        }
        seen
    }

    /// Checks that every note is under `root`.
    pub fn check(&self, root: &Path) -> Result<()> {
        for (path, _) in self.saved.lock().expect("no panic").iter() {
            let read = fs::read(root.join(path)).with_context(|| format!("reading {path:?} in {root:?}"))?;
            ensure!(read == content(path), "{path:?} has {} wrong bytes in {root:?}", read.len());
        }
        Ok(())
    }

    /// To the vessel, and from it.
    pub fn waits(&self) -> [Latencies; 2] {
        self.waits.lock().expect("no panic").clone()
    }

    pub fn report(&self) -> String {
        let [to, from] = self.waits().map(|waits| {
            let [median, p99, slowest] = [0.5, 0.99, 1.0].map(|share| waits.quantile_ms(share) / 1e3);
            format!("median {median:.1} s, p99 {p99:.1}, slowest {slowest:.1}")
        });
        format!("small saves to the vessel: {to}; from it: {from}")
    }
}

fn path_of(site: &str, number: u32) -> PathBuf {
    Path::new(FOLDER).join(format!("{site}-{number}.txt"))
}

fn is_readable(root: &Path, path: &Path) -> bool {
    fs::read(root.join(path)).is_ok_and(|read| read == content(path))
}
