//! Small saves made at every site during a catch-up, and how long they take to reach a vessel, and an office from it.

use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Result, ensure};
use hawser_lab::Lab;

use super::people::content;
use crate::measure::{Latencies, each_at_once};
use crate::workload::write_durably;

const FOLDER: &str = "notes";
const LOOK_EVERY: Duration = Duration::from_millis(200);

pub struct Notes<'a> {
    lab: &'a Lab,
    saved: Mutex<Vec<PathBuf>>,
    /// At the vessel, and at the office.
    readers: [Reader<'a>; 2],
}

struct Reader<'a> {
    site: &'a str,
    awaited: Mutex<Vec<(PathBuf, Instant)>>,
    waits: Mutex<Latencies>,
}

impl<'a> Notes<'a> {
    /// Makes the folder, which must reach all sites before they part.
    pub fn prepare(lab: &Lab) -> Result<()> {
        Ok(fs::create_dir(lab.mount(&lab.sites()[0]).join(FOLDER))?)
    }

    pub fn new(lab: &'a Lab, office: &'a str, vessel: &'a str) -> Self {
        let reader = |site| Reader { site, awaited: Mutex::default(), waits: Mutex::default() };
        Self { lab, saved: Mutex::default(), readers: [vessel, office].map(reader) }
    }

    /// Runs `task` while each site saves a note so often, if at all.
    pub fn while_saving<T>(&self, every: Option<Duration>, task: impl FnOnce() -> Result<T>) -> Result<T> {
        let Some(every) = every else { return task() };
        let stop = AtomicBool::new(false);
        thread::scope(|scope| {
            let savers =
                scope.spawn(|| each_at_once(self.lab.sites(), |site| self.save(&site, every, &stop)));
            for reader in &self.readers {
                scope.spawn(|| reader.watch(&self.lab.mount(reader.site), &stop));
            }
            let result = task();
            stop.store(true, Relaxed);
            savers.join().expect("no panic").and(result)
        })
    }

    fn save(&self, site: &str, every: Duration, stop: &AtomicBool) -> Result<()> {
        let reader = &self.readers[usize::from(site == self.readers[0].site)];
        thread::sleep(every.mul_f64(rand::random()));
        for number in (0..).take_while(|_| !stop.load(Relaxed)) {
            let path = Path::new(FOLDER).join(format!("{site}-{number}.txt"));
            write_durably(&self.lab.mount(site).join(&path), &content(&path))?;
            reader.awaited.lock().expect("no panic").push((path.clone(), Instant::now()));
            self.saved.lock().expect("no panic").push(path);
            thread::sleep(every);
        }
        Ok(())
    }

    /// Checks that every note is under `root`.
    pub fn check(&self, root: &Path) -> Result<()> {
        for path in self.saved.lock().expect("no panic").iter() {
            ensure!(is_readable(root, path), "{path:?} is not in {root:?}");
        }
        Ok(())
    }

    pub fn report(&self) -> String {
        let [to, from] = self.readers.each_ref().map(|reader| {
            let waits = reader.waits.lock().expect("no panic");
            let [median, p99, slowest] = [0.5, 0.99, 1.0].map(|share| waits.quantile_ms(share) / 1e3);
            format!("median {median:.1} s, p99 {p99:.1}, slowest {slowest:.1}")
        });
        format!("small saves to the vessel: {to}; from it: {from}")
    }
}

impl Reader<'_> {
    /// A note that has not come by the end counts with the time that it has waited until then.
    fn watch(&self, root: &Path, stop: &AtomicBool) {
        let (mut awaited, mut waits) = (Vec::new(), self.waits.lock().expect("no panic"));
        loop {
            let is_over = stop.load(Relaxed);
            awaited.append(&mut self.awaited.lock().expect("no panic"));
            let ended = awaited.extract_if(.., |(path, _)| is_over || is_readable(root, path));
            ended.for_each(|(_, saved)| waits.push(saved.elapsed()));
            if is_over {
                return;
            }
            thread::sleep(LOOK_EVERY);
        }
    }
}

fn is_readable(root: &Path, path: &Path) -> bool {
    fs::read(root.join(path)).is_ok_and(|read| read == content(path))
}
