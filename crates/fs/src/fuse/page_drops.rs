//! Has the kernel drop all pages of files while nobody may be answering its requests.
//!
//! The kernel goes through a range in order, and sticks at a page that is being read or has been stored into, until the
//! node answers. It keeps programs from that page meanwhile, but not from those after it. So a range that sticks is
//! cut into parts, which other threads try, until each thread that is stuck has a single page.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use hawser_tree::Ino;

use crate::open::writing::MAX_FILE_BYTES;

/// Where pages are larger, several threads stick at one.
const PAGE_BYTES: u64 = 4096;

/// Seven rounds then find a page in the largest file.
const PARTS: u64 = 64;

/// To take a slow range for a stuck one costs only another thread.
const STUCK_AFTER: Duration = Duration::from_millis(2);

/// The node shares a service's limit on threads, and stops if it gets none.
const MOST_THREADS: usize = 512;

type Part = (Ino, Range<u64>);

struct Round {
    /// Each with whether it has been dropped.
    parts: Vec<(Part, AtomicBool)>,
    next: AtomicUsize,
    /// The threads that have begun.
    at_work: AtomicUsize,
}

/// Returns once `drop_range` has dropped every page or is stuck at it, or no more threads can be had. Those that are stuck go on later.
pub(crate) fn drop_pages(files: &[Ino], drop_range: impl Fn(Ino, Range<u64>) + Send + Sync + 'static) {
    let drop_range = Arc::new(drop_range);
    let mut parts = Vec::from_iter(files.iter().map(|file| (*file, 0..MAX_FILE_BYTES)));
    while !parts.is_empty() {
        let Some(stuck) = try_each(parts, &drop_range) else {
            return tracing::warn!("too many changed pages: mappings may miss other nodes' saves");
        };
        parts = stuck.into_iter().flat_map(cut).collect();
    }
}

/// Returns the parts that have stuck, unless some could not be begun.
fn try_each<F>(parts: Vec<Part>, drop_range: &Arc<F>) -> Option<Vec<Part>>
where
    F: Fn(Ino, Range<u64>) + Send + Sync + 'static,
{
    let parts = parts.into_iter().map(|part| (part, false.into())).collect();
    let round = Arc::new(Round { parts, next: 0.into(), at_work: 0.into() });
    let add_thread = || {
        let (round, drop_range) = (round.clone(), drop_range.clone());
        let is_allowed = Arc::strong_count(&drop_range) <= MOST_THREADS;
        let work = move || {
            round.at_work.fetch_add(1, Relaxed);
            while let Some(((file, range), is_dropped)) = round.parts.get(round.next.fetch_add(1, Relaxed)) {
                drop_range(*file, range.clone());
                is_dropped.store(true, Relaxed);
            }
        };
        is_allowed && thread::Builder::new().spawn(work).is_ok()
    };
    let (mut threads, mut begun_before) = (0, 0);
    loop {
        let begun = round.next.load(Relaxed);
        if begun >= round.parts.len() {
            break;
        }
        // All are stuck, so as many again are started.
        if begun == begun_before && round.at_work.load(Relaxed) == threads {
            let added = (0..=threads).take_while(|_| add_thread()).count();
            threads += Some(added).filter(|added| *added > 0)?;
        }
        begun_before = begun;
        thread::sleep(STUCK_AFTER);
    }
    let stuck = round.parts.iter().filter(|(_, is_dropped)| !is_dropped.load(Relaxed));
    Some(stuck.map(|(part, _)| part.clone()).collect())
}

/// A single page has no parts.
fn cut((file, range): Part) -> impl Iterator<Item = Part> {
    let (len, end) = (range.end - range.start, range.end);
    let step = (len / PARTS).max(PAGE_BYTES);
    let starts = range.step_by(step as usize).filter(move |_| len > PAGE_BYTES);
    starts.map(move |start| (file, start..end.min(start + step)))
}

#[test]
fn every_page_is_reached_past_those_that_stick() {
    use std::collections::BTreeSet;

    use parking_lot::{Mutex, RwLock};

    let pages = || (1..=3).flat_map(|file| (0..200).chain([1 << 30]).map(move |page| (Ino(file), page)));
    let sticks = |page: u64| [0, 1, 70, 199].contains(&page);
    let (cached, node) = (Arc::new(Mutex::new(BTreeSet::from_iter(pages()))), Arc::new(RwLock::new(())));
    let (pause, kernel, answers) = (node.write(), cached.clone(), node.clone());
    drop_pages(&[1, 2, 3].map(Ino), move |file, range| {
        for page in pages().filter(|it| it.0 == file && range.contains(&(it.1 * PAGE_BYTES))) {
            kernel.lock().remove(&page);
            if sticks(page.1) {
                drop(answers.read());
            }
        }
    });
    // A thread may have taken its part and not have run yet.
    let limit = std::time::Instant::now() + Duration::from_secs(60);
    while !cached.lock().is_empty() {
        assert!(std::time::Instant::now() < limit, "{:?} stay", cached.lock());
        thread::sleep(STUCK_AFTER);
    }
    drop(pause);
}
