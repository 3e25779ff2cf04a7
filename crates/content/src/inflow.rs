//! Storing other sites' chunks in bulk, without making a save wait for the disk.
//!
//! **The disk has one megabyte of them in its queue at most, and one more is waiting in memory.** A disk serves in order, so
//! a sync takes as long as whatever was queued before it. For example, when six threads bring a megabyte each, four wait here,
//! and a save's sync passes them.

use parking_lot::Mutex;

use crate::{Blob, Checked, Pin, Purpose, Result, Store, crew};

const WRITE_BYTES: usize = 1 << 20;

/// Less is no burden to the disk, and may be a fresh save, which must not queue behind a backlog.
const PACED_FROM_BYTES: usize = 128 << 10;

/// Checking less takes no longer than starting a thread.
const BYTES_PER_THREAD: usize = 1 << 20;

/// Each is held by one thread, which takes the second before it lets go of the first.
#[derive(Default)]
pub(crate) struct Turns {
    appending: Mutex<()>,
    writing_out: Mutex<()>,
}

impl Blob {
    /// [Checks](Self::check) them all, on several threads if they are large.
    pub fn check_all(blobs: Vec<Self>) -> Vec<Result<Checked>> {
        let threads = blobs.iter().map(Self::plain_bytes).sum::<usize>() / BYTES_PER_THREAD;
        let mut results = Vec::from_iter(blobs.iter().map(|_| None));
        let threads = if threads > 1 { threads.min(crew::size()) } else { 1 };
        let _ = crew::share(threads, blobs.into_iter().zip(&mut results), |(blob, result)| {
            *result = Some(blob.check());
            Ok(())
        });
        results.into_iter().flatten().collect()
    }
}

impl Store {
    /// Stores the chunks among `blobs`, which are [`Purpose::Incoming`], in few writes. An assembly then has only to note them.
    pub fn put_chunks<'a>(&self, blobs: impl Iterator<Item = &'a mut Checked>) -> Result<()> {
        let (mut pinned, mut new, mut bytes) = (Vec::new(), Vec::new(), 0);
        for chunk in blobs.filter(|checked| checked.blob.level == 0) {
            let pin = self.pin_blob(chunk.blob.id);
            if !self.has_sound_copy(chunk.blob.id)? {
                if bytes + chunk.blob.len() > WRITE_BYTES {
                    self.append_in_turn(&std::mem::take(&mut new), std::mem::take(&mut bytes))?;
                }
                bytes += chunk.blob.len();
                new.push(chunk.blob.clone());
            }
            pinned.push((chunk, pin));
        }
        self.append_in_turn(&new, bytes)?;
        pinned.into_iter().for_each(|(chunk, pin)| chunk.pin = Some(pin));
        Ok(())
    }

    /// Like [`Self::put`] for each of `blobs`, which are [`Purpose::Incoming`]. Leaves out those that fail.
    pub fn put_all(&self, blobs: Vec<Blob>) -> Vec<Pin> {
        let mut sound = Vec::from_iter(blobs.into_iter().filter_map(|blob| blob.check().ok()));
        let _ = self.put_chunks(sound.iter_mut());
        let put = |Checked { blob, node, pin }| {
            pin.or_else(|| self.put_opened(&blob, &node, Purpose::Incoming).ok())
        };
        sound.into_iter().filter_map(put).collect()
    }

    fn append_in_turn(&self, blobs: &[Blob], bytes: usize) -> Result<()> {
        let Some(first) = blobs.first() else { return Ok(()) };
        self.keep_pace()?;
        if bytes < PACED_FROM_BYTES {
            return self.append(blobs, Purpose::Incoming);
        }
        let appending = self.0.turns.appending.lock();
        self.append(blobs, Purpose::Incoming)?;
        let start = self.0.packs.recent(first.id);
        let _writing_out = self.0.turns.writing_out.lock();
        drop(appending);
        start.into_iter().for_each(|start| self.0.packs.write_out(start.at, bytes));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::RngCore;

    use super::*;

    #[test]
    fn a_bad_chunk_among_megabytes_of_good_ones_is_left_out_with_its_list() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Default::default()).unwrap();
        let mut bytes = vec![0; 5 << 20];
        rand::rng().fill_bytes(&mut bytes);
        let (mut blobs, parts): (Vec<_>, Vec<_>) = bytes.chunks(64 << 10).map(Blob::of_bytes).unzip();
        blobs[70].data = blobs[0].data.clone();
        let [good, bad] = [&parts[..40], &parts[40..]].map(|parts| Blob::of_children(1, parts));
        blobs.extend([good.0, bad.0]);

        let checked = Blob::check_all(blobs.clone()).into_iter().map(|it| Some(it.ok()?.blob.id));
        assert!(checked.eq(blobs.iter().enumerate().map(|(n, blob)| (n != 70).then_some(blob.id))));

        assert_eq!(store.put_all(blobs.clone()).len(), blobs.len() - 2);
        assert!(store.read(good.1, 0, 40 << 16).unwrap() == bytes[..40 << 16]);
        assert!(!store.holds(bad.1).unwrap() && !store.holds(parts[70]).unwrap());
        let written = store.written_bytes();
        assert_eq!((store.put_all(blobs.clone()).len(), store.written_bytes()), (blobs.len() - 2, written));
    }
}
