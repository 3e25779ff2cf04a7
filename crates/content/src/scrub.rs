//! Reading everything now and then, so that rot is found while there is still a good copy elsewhere.
//!
//! A scrub reads the packs from end to end, and notes the stretches that hold no sound blob. Then it reads the index from
//! end to end. **Only the entries that point into such a stretch, or past the end of their pack, are read one by one,** and so is
//! one for each pack, in case the whole file is another. So a torn record that nothing needs is no damage, and a pack that has gone is.
//! A blob that the disk has lost, and that can still be read from memory or mended by [parity](crate::parity), is stored again.

use std::ops::Range;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::parity::{self, FrailStripe, Seal};
use crate::record::{Location, PackId, Position};
use crate::{BlobId, Error, Purpose, Result, Store, crew};

/// What a seek is worth, and about what an entry takes in the index.
const SEEK_BYTES: u64 = 16 << 10;
const ENTRY_BYTES: u64 = 64;

/// Beyond this many, the last doubtful stretch grows to take in the next.
const MAX_STRETCHES: usize = 4096;

/// How far a scrub has come. It holds good after a restart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubPlace {
    /// The packs before this have been read.
    pack: PackId,
    /// Once they all have: the last entry of the index that has been.
    entry: Option<Option<BlobId>>,
    /// In order.
    doubtful: Vec<Range<Position>>,
    /// About how much of the packs has been read.
    pub percent: u8,
}

/// What one call of [`Store::scrub`] has read.
#[derive(Clone, Debug, Default)]
pub struct Scrubbed {
    /// Where to go on, unless it has reached the end.
    pub last: Option<ScrubPlace>,
    /// How many blobs it has finished with.
    pub blobs: u64,
    /// Their size in the packs.
    pub bytes: u64,
    /// Those that are damaged. They are among [`Store::damaged`] too.
    pub damaged: Vec<BlobId>,
    /// How many the disk had lost, and have been stored again from memory or parity.
    pub rescued: u64,
    /// What it has cost the disk.
    pub read_bytes: u64,
}

impl ScrubPlace {
    fn doubt(&mut self, stretch: Range<Position>) {
        match self.doubtful.get_mut(MAX_STRETCHES - 1) {
            Some(last) => last.end = stretch.end,
            None => self.doubtful.push(stretch),
        }
    }

    fn doubts(&self, at: Position) -> bool {
        let next = self.doubtful.partition_point(|stretch| stretch.end <= at);
        self.doubtful.get(next).is_some_and(|stretch| stretch.contains(&at))
    }
}

impl Store {
    /// Goes on checking all blobs against their hashes, for about `bytes` or to the end of a pack.
    pub fn scrub(&self, after: Option<ScrubPlace>, bytes: u64) -> Result<Scrubbed> {
        if after.is_none() {
            // If that fails, the index is made again.
            let index = &self.0.index;
            index.read(&self.0.packs, |opened| opened.check_files(index.dir()))?;
        }
        let done = self.scrub_for(after, bytes)?;
        if done.rescued > 0 {
            self.sync()?;
            tracing::warn!(
                blobs = done.rescued,
                "the disk has lost content, which was stored again from memory or parity"
            );
        }
        Ok(done)
    }

    fn scrub_for(&self, after: Option<ScrubPlace>, bytes: u64) -> Result<Scrubbed> {
        let (packs, mut place, mut done) = (&self.0.packs, after.unwrap_or_default(), Scrubbed::default());
        while done.read_bytes < bytes {
            if let Some(after) = place.entry {
                let page = self.page(0..=u8::MAX, after)?;
                if page.is_empty() {
                    return Ok(done);
                }
                for (id, location) in page {
                    self.scrub_entry(id, location, &place, &mut done)?;
                    place.entry = Some(Some(id));
                    if done.read_bytes >= bytes {
                        break;
                    }
                }
            } else if let Some(pack) = packs.first_from(place.pack) {
                done.read_bytes +=
                    SEEK_BYTES + u64::from(self.scrub_pack(pack, &mut place, &mut done.rescued)?);
                (place.pack, place.percent) = (PackId(pack.0 + 1), packs.percent_before(pack));
            } else {
                // On a full disk the newest blobs stay out of the index, and are left for another time.
                drop(self.sync_index());
                self.0.scrubbed_lengths.lock().clear();
                (place.entry, place.percent) = (Some(None), 99);
            }
        }
        Ok(Scrubbed { last: Some(place), ..done })
    }

    /// Returns its length.
    fn scrub_pack(&self, pack: PackId, place: &mut ScrubPlace, rescued: &mut u64) -> Result<u32> {
        let (packs, end) = (&self.0.packs, self.0.packs.end());
        let length = if end.pack == pack { end.offset } else { packs.length(pack)? as u32 };
        let sound = Mutex::new(Vec::new());
        crew::share(crew::size(), packs.read_pieces(pack, length), |(piece, bytes)| {
            let (bytes, mut runs) = (bytes?, Vec::<Range<u32>>::new());
            let seals = Seal::all_in(&bytes, piece.start());
            for (location, _) in piece.records(bytes).filter(|(_, it)| it.open().is_ok()) {
                match runs.last_mut() {
                    Some(run) if run.end == location.at.offset => run.end += location.bytes,
                    _ => runs.push(location.place()),
                }
            }
            runs.extend(seals.iter().filter(|seal| seal.is_sound).map(Seal::place));
            sound.lock().extend(runs);
            Ok(())
        })?;
        for gap in parity::gaps(0..length, sound.into_inner()) {
            // It may have been deleted, and would take later saves with it.
            packs.close(pack);
            place.doubt(Position { pack, offset: gap.start }..Position { pack, offset: gap.end });
            for stripe in packs.mend(pack, gap)? {
                let _alone = self.0.reclaiming.lock();
                *rescued += u64::from(self.store_again(&stripe)?);
            }
        }
        Ok(length)
    }

    /// Stores again what reads and scans have found frail, unless the store is being reclaimed.
    pub(crate) fn store_frail(&self) -> Result<()> {
        while self.0.packs.has_frail()
            && let Some(_alone) = self.0.reclaiming.try_lock()
            && let Some(stripe) = self.0.packs.take_frail()
        {
            let is_worth_it = stripe.has_lost_bytes || self.0.packs.has_parity();
            if is_worth_it && self.store_again(&stripe)? && stripe.has_lost_bytes {
                let pack = stripe.start.pack.0;
                tracing::warn!(pack, "the disk has lost content, which was stored again from parity");
            }
        }
        Ok(())
    }

    /// Moves all that is needed of `stripe`, whose parity is spent, and returns whether there was any. The caller keeps sweeps out.
    fn store_again(&self, stripe: &FrailStripe) -> Result<bool> {
        let mut needed = Vec::new();
        for (location, blob) in stripe.records() {
            if self.locate(blob.id)? == Some(location) && blob.open().is_ok() {
                needed.push(blob);
            }
        }
        self.append(&needed, Purpose::Repair).map(|()| !needed.is_empty())
    }

    fn scrub_entry(
        &self,
        id: BlobId,
        location: Location,
        place: &ScrubPlace,
        done: &mut Scrubbed,
    ) -> Result<()> {
        let (at, bytes, lengths) = (location.at, u64::from(location.bytes), &self.0.scrubbed_lengths);
        (done.blobs, done.bytes) = (done.blobs + 1, done.bytes + bytes);
        done.read_bytes += ENTRY_BYTES;
        let length = lengths.lock().get(&at.pack).copied();
        if Some(u64::from(at.offset) + bytes) <= length && !place.doubts(at) && !location.is_nowhere() {
            return Ok(());
        }
        done.read_bytes += SEEK_BYTES.max(bytes);
        let packs = &self.0.packs;
        match self.load(id) {
            Ok(_) if !packs.has_on_disk(id, location)? && !packs.is_remote(at.pack) => {
                self.rescue(id, location, done)?
            }
            Ok(_) if length.is_none() => _ = lengths.lock().insert(at.pack, packs.length(at.pack)?),
            Ok(_) | Err(Error::Missing(_)) => {}
            Err(Error::Damaged(_)) => done.damaged.push(id),
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn rescue(&self, id: BlobId, from: Location, done: &mut Scrubbed) -> Result<()> {
        // As in compaction, what a sweep has dropped must not come back.
        let (_alone, packs) = (self.0.reclaiming.lock(), &self.0.packs);
        if self.locate(id)? != Some(from) {
            return Ok(());
        }
        packs.close(from.at.pack);
        if let Some(blob) = packs.read(from)?.filter(|blob| blob.id == id) {
            self.append(&[blob], Purpose::Repair)?;
            done.rescued += 1;
        } else {
            self.note_damage(id);
            done.damaged.push(id);
        }
        Ok(())
    }
}
