//! Small saves in each of the manners that a long log makes hard, in turn.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{GIVE_UP, SAVE_BYTES};
use crate::files::noise;
use crate::measure::{Latencies, poll};
use crate::testbed::Testbed;

const MANNERS: usize = 6;

/// Each old document is saved once in this many rounds.
const DOCUMENTS: usize = 100;

fn folder(root: &Path, site: &str) -> PathBuf {
    root.join(format!("work-of-{site}"))
}

pub fn before_parting(root: &Path, site: &str) -> Result<()> {
    let folder = folder(root, site);
    ["current", "archive"].into_iter().try_for_each(|name| fs::create_dir_all(folder.join(name)))?;
    Ok((0..DOCUMENTS).try_for_each(|n| fs::write(folder.join(format!("document-{n}")), "first"))?)
}

pub fn while_apart(root: &Path, site: &str) -> Result<()> {
    let folder = folder(root, site);
    fs::create_dir_all(folder.join("new/deep"))?;
    Ok(fs::rename(folder.join("current"), folder.join("archive/moved"))?)
}

/// The times from the return of a save until it can be read at the other end. That of an answer is for the way back.
pub fn save_and_watch(bed: &Testbed, (from, to): (&str, &str), seed: u64, saves: usize) -> Result<Latencies> {
    let (near, far) = (&folder(&bed.root(from), from), &folder(&bed.root(to), from));
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    thread::scope(|scope| {
        let mut watchers = Vec::new();
        for n in 0..saves {
            let (round, [bytes, answer]) = (n / MANNERS, [(); 2].map(|()| noise(rng.random(), SAVE_BYTES)));
            let (name, is_replaced, is_answered) = match n % MANNERS {
                0 => (format!("note-{n}"), false, false),
                1 => (format!("new/deep/note-{n}"), false, false),
                2 => (format!("archive/moved/note-{n}"), false, false),
                3 => (format!("document-{}", round % DOCUMENTS), true, false),
                4 => (format!("../by-{from}/busy-{round}"), false, false),
                _ => (format!("question-{n}"), false, true),
            };
            fs::write(near.join(if is_replaced { "temporary" } else { &name }), &bytes)?;
            if is_replaced {
                fs::rename(near.join("temporary"), near.join(&name))?;
            }
            watchers.push(scope.spawn(move || {
                let mut times = vec![arrival(&far.join(&name), &bytes)?];
                if is_answered && times[0].is_some() {
                    fs::write(far.join(&name), &answer)?;
                    times.push(arrival(&near.join(&name), &answer)?);
                }
                anyhow::Ok(times)
            }));
            sleep(Duration::from_millis(rng.random_range(500..1500)));
        }
        let mut all = Latencies::default();
        for watcher in watchers {
            watcher.join().expect("no panic")?.into_iter().for_each(|time| all.push(time.unwrap_or(GIVE_UP)));
        }
        Ok(all)
    })
}

/// How long it takes until a file, which may have other bytes now, has these.
fn arrival(path: &Path, bytes: &[u8]) -> Result<Option<Duration>> {
    poll(GIVE_UP, || Ok(fs::read(path).is_ok_and(|read| read == bytes)))
}
