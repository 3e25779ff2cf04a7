//! Whether this node has a file's bytes. **Whoever gives up a copy, or says that one is safe, goes by [`Store::prove`].**
//!
//! [`Store::holds`] only looks a name up, which is enough to decide what to fetch. A proof has three answers, so that a
//! failure to look is never taken for a yes or a no. Any damage that it meets is recorded, and so is repaired.

use hawser_model::Content;

use crate::{BlobId, Error, Result, Store};

/// What counts as evidence, cheapest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scrutiny {
    /// Each blob was checked when it was stored, and no read, scrub or start has failed on it since.
    Known,
    /// Likewise, and its lists of chunks are read now, which shows whether their packs are still there.
    Lists,
    /// Each record is read now. A file that is partly in a bucket stays unknown, though its other parts are read.
    Disk,
    /// Each record is read now, from a bucket too.
    Read,
}

/// Whether a node has all of a file.
#[derive(Debug)]
#[must_use]
pub enum Proof {
    /// It has a sound copy.
    Proven,
    /// It has none. These blobs have been found damaged. There are none if it does not have the file, or read nothing.
    Lacks(Vec<BlobId>),
    /// It cannot say. [`Error::Invalid`] means that the file is not of the size claimed for it.
    Unknown(Error),
}

impl Proof {
    /// False if it is unknown.
    pub fn is_proven(&self) -> bool {
        matches!(self, Self::Proven)
    }

    /// Whether it is proven, for a caller that must not take a failure for a no.
    pub fn verdict(self) -> Result<bool> {
        match self {
            Self::Proven => Ok(true),
            Self::Lacks(_) => Ok(false),
            Self::Unknown(error) => Err(error),
        }
    }
}

impl Store {
    /// Whether `content` is here, whole and sound. It does not wait for a bucket that is down.
    pub fn prove(&self, content: Content, scrutiny: Scrutiny) -> Proof {
        let _pin = self.pin(content);
        self.without_waiting().try_to_prove(content, scrutiny).unwrap_or_else(Proof::Unknown)
    }

    fn try_to_prove(&self, content: Content, scrutiny: Scrutiny) -> Result<Proof> {
        if content == Content::EMPTY {
            return Ok(Proof::Proven);
        } else if !self.is_stored(content.into())? {
            return Ok(Proof::Lacks(Vec::new()));
        } else if matches!(scrutiny, Scrutiny::Known | Scrutiny::Lists) {
            let is_in_doubt = scrutiny == Scrutiny::Lists || !self.0.damaged.lock().is_empty();
            let is_damaged = is_in_doubt && self.has_damage_in(content)?;
            return Ok(if is_damaged { Proof::Lacks(Vec::new()) } else { Proof::Proven });
        }
        let reading = self.read_records(content, scrutiny == Scrutiny::Read)?;
        Ok(match reading {
            _ if !reading.bad.is_empty() => Proof::Lacks(reading.bad),
            _ if reading.has_left_out => Proof::Unknown(Error::InBucket),
            _ => Proof::Proven,
        })
    }

    /// Records as damaged all that is in a pack which the bucket's listing lacks, or has only a part of.
    pub fn check_bucket(&self) -> Result<()> {
        let Some(remote) = &self.0.packs.remote else { return Ok(()) };
        let lost = remote.lost_packs().map_err(|_| Error::BucketDown)?;
        if lost.is_empty() {
            return Ok(());
        }
        self.sync_index()?;
        self.each_entry(0..=u8::MAX, |(id, location)| {
            let end = u64::from(location.at.offset) + u64::from(location.bytes);
            if lost.get(&location.at.pack).is_some_and(|&left| end > left) {
                self.note_damage(id);
            }
            Ok(())
        })
    }
}
