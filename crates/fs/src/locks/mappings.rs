//! Treats a mapping that is shared and writable as a lock, so that no other site's version replaces its file.
//!
//! The kernel does not tell a file system of `mmap`. So this reads the maps of the processes that have
//! a file open for both reading and writing, which such a mapping needs. Where it may not, or the mapping
//! is in another process, it learns of that from the first page that is written back.

use std::collections::{HashMap, HashSet};
use std::sync::Weak;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use hawser_site::{Family, Lock, Mode};
use hawser_tree::Ino;

use crate::callers::inquiry::Inquiry;
use crate::callers::process::Process;
use crate::file_system::Shared;
use crate::{FileSystem, HandleId, Metadata};

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// However many processes there are, looking takes no more than one part in so many of the time.
const REST_PER_WORK: u32 = 50;

/// A handle that has a lock for its mapping.
struct Mapped {
    file: Ino,
    /// It was found in a map, so its end will be too. Otherwise it lasts until the release.
    is_visible: bool,
}

/// No program knows of these locks, or of those on running programs. So if the node loses them, this takes both kinds again.
pub(crate) async fn lock_mappings(shared: Weak<Shared>) {
    let (mut locked, mut rest) = (HashMap::<HandleId, Mapped>::new(), LOOK_EVERY);
    let mut locked_under = None;
    loop {
        tokio::time::sleep(rest).await;
        let Some(shared) = shared.upgrade() else { continue };
        let fence = shared.site.fence();
        let are_lost = locked_under.replace(fence).is_some_and(|earlier| earlier != fence);
        if are_lost {
            FileSystem(shared.clone()).lock_running_programs_again().await;
        }
        let handles = shared.handles.those(|handle| handle.could_be_mapped());
        let (began, device) = (Instant::now(), shared.device.get().copied());
        let processes: HashSet<Process> = handles.iter().filter_map(|handle| handle.process).collect();
        let maps = match device.filter(|_| !processes.is_empty()) {
            Some(device) => {
                let shared = shared.clone();
                let read = move |process: Process| {
                    (process, shared.inquire(Inquiry::MappedForWriting { pid: process.pid(), device }))
                };
                hawser_site::blocking(move || processes.into_iter().map(read).collect()).await
            }
            None => HashMap::<Process, _>::new(),
        };
        rest = LOOK_EVERY.max(began.elapsed() * REST_PER_WORK).min(LOOK_EVERY * 50);

        let (site, mut ended) = (&shared.site, std::mem::take(&mut locked));
        let mut mapped_bytes = HashMap::new();
        for handle in handles {
            let (file, map) =
                (handle.file.ino, handle.process.and_then(|process| maps.get(&process)?.as_ref()));
            let is_visible = map.is_some_and(|inodes: &HashSet<u64>| inodes.contains(&file.0));
            let was_visible = ended.get(&handle.id).is_some_and(|mapped| mapped.is_visible);
            if was_visible && map.is_some() {
                handle.wrote_back.store(false, Ordering::Relaxed);
            }
            // A process that has ended may have left its mapping to a child.
            if !(is_visible || was_visible && map.is_none() || handle.wrote_back.load(Ordering::Relaxed)) {
                continue;
            }
            mapped_bytes
                .insert(file, site.view().stat(file).map_or(0, |item| Metadata::of(&item, true).size));
            locked.insert(handle.id, Mapped { file, is_visible: is_visible || was_visible });
            if ended.remove(&handle.id).is_none() || are_lost {
                let (family, owner, pid) =
                    (Family::Mapping, handle.id.0, handle.process.map_or(0, Process::pid));
                let (uid, range, mode) = (handle.uid, 0..=0, Mode::Shared);
                site.lock(Lock { file, place: None, family, owner, pid, uid, range, mode }).await;
            }
        }
        site.expect_mapped_bytes(mapped_bytes.into_values().fold(0, u64::saturating_add));
        for (handle, Mapped { file, .. }) in ended {
            site.unlock(file, Family::Mapping, handle.0, 0..=0).await;
        }
    }
}
