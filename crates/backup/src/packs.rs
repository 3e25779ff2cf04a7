//! Records, many to an object. One pack is being stored while the next is filled.

use std::collections::{BTreeMap, VecDeque};
use std::io::SeekFrom;
use std::thread::{Scope, ScopedJoinHandle};

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::vault::{MAX_OBJECT_BYTES, Object, summed};
use crate::{Error, Result, Vault};

const PACKS: &str = "packs/";

/// A pack ends with the record that takes it past this.
const PACK_BYTES: usize = 32 << 20;

/// The largest is the list of the rows' pages, which reaches this at some 600 million rows.
const MAX_RECORD_BYTES: usize = MAX_OBJECT_BYTES as usize - PACK_BYTES - (1 << 20);

const MOST_OPEN: usize = 16;

/// Where a record lies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Spot {
    /// Random.
    pub pack: u64,
    offset: u32,
    length: u32,
}

/// Packs, with their lengths.
pub(crate) type Inventory = BTreeMap<u64, u64>;

pub(crate) fn name_of(pack: u64) -> String {
    format!("{PACKS}{:02x}/{pack:016x}", pack >> 56)
}

/// The packs that were read last.
#[derive(Default)]
pub(crate) struct OpenPacks(Mutex<VecDeque<OpenPack>>);

/// A pack, and where its last read ended.
type OpenPack = (u64, u64, Box<dyn Object>);

impl Vault {
    pub(crate) fn read<T: DeserializeOwned>(&self, Spot { pack, offset, length }: Spot) -> Result<T> {
        self.packs_read.lock().insert(pack);
        let (name, mut open) = (name_of(pack), self.open_packs.0.lock());
        let (_, position, mut object) =
            match open.iter().position(|it| it.0 == pack).and_then(|at| open.remove(at)) {
                Some(found) => found,
                None => (pack, 0, self.object(&name)?),
            };
        let mut bytes = vec![0; (length as usize).min(MAX_RECORD_BYTES)];
        if position != u64::from(offset) {
            object.seek(SeekFrom::Start(offset.into())).map_err(self.unreadable(&name))?;
        }
        object.read_exact(&mut bytes).map_err(self.unreadable(&name))?;
        open.push_front((pack, u64::from(offset) + bytes.len() as u64, object));
        open.truncate(MOST_OPEN);
        self.checked(&name, offset, &bytes)
    }

    /// Those that are there.
    pub(crate) fn stored_packs(&self) -> Result<Inventory> {
        let pack = |(name, length): (String, u64)| {
            let pack = u64::from_str_radix(name.rsplit('/').next()?, 16).ok()?;
            (name_of(pack) == name).then_some((pack, length))
        };
        Ok(self.list(PACKS)?.into_iter().filter_map(pack).collect())
    }

    /// The damage that a listing shows.
    pub(crate) fn check_inventory(&self, inventory: &Inventory) -> Result<Vec<(u64, Error)>> {
        let found = self.stored_packs()?;
        let check = |(&pack, length)| match found.get(&pack) {
            None => Some((pack, self.damaged(&name_of(pack), "is missing"))),
            Some(other) if other != length => {
                Some((pack, self.damaged(&name_of(pack), "has the wrong size")))
            }
            Some(_) => None,
        };
        Ok(inventory.iter().filter_map(check).collect())
    }
}

pub(crate) struct Packer<'scope, 'env> {
    pub vault: &'env Vault,
    scope: &'scope Scope<'scope, 'env>,
    pack: u64,
    bytes: Vec<u8>,
    storing: Option<(u64, ScopedJoinHandle<'scope, Result<u64>>)>,
    /// What it has stored.
    pub stored: Inventory,
}

impl<'scope, 'env> Packer<'scope, 'env> {
    pub fn new(vault: &'env Vault, scope: &'scope Scope<'scope, 'env>) -> Self {
        Self {
            vault,
            scope,
            pack: rand::random(),
            bytes: Vec::new(),
            storing: None,
            stored: Inventory::new(),
        }
    }

    /// The record can be read after [`Self::flush`].
    pub fn add(&mut self, record: &impl Serialize) -> Result<Spot> {
        let offset = self.bytes.len() as u32;
        let bytes = summed(&name_of(self.pack), offset, record);
        if bytes.len() > MAX_RECORD_BYTES {
            return Err(Error::Refused("this tree has more metadata than a backup can list".to_owned()));
        }
        let spot = Spot { pack: self.pack, offset, length: bytes.len() as u32 };
        self.bytes.extend(bytes);
        if self.bytes.len() >= PACK_BYTES {
            self.hand_on()?;
        }
        Ok(spot)
    }

    pub fn has_written(&self, Spot { pack, .. }: Spot) -> bool {
        pack == self.pack
            || self.storing.as_ref().is_some_and(|it| it.0 == pack)
            || self.stored.contains_key(&pack)
    }

    pub fn flush(&mut self) -> Result<()> {
        self.hand_on().and_then(|()| self.hand_on())
    }

    /// Waits for the last pack, and sets out to store this one.
    fn hand_on(&mut self) -> Result<()> {
        if let Some((pack, storing)) = self.storing.take() {
            self.stored
                .insert(pack, storing.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
        }
        if !self.bytes.is_empty() {
            let (vault, pack) = (self.vault, std::mem::replace(&mut self.pack, rand::random()));
            let bytes = std::mem::take(&mut self.bytes);
            self.storing = Some((pack, self.scope.spawn(move || vault.put(&name_of(pack), bytes))));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use age::secrecy::ExposeSecret;

    use super::*;
    use crate::{Directory, Key};

    #[test]
    fn every_flipped_byte_and_lost_tail_is_damage_to_that_pack() {
        for is_encrypted in [false, true] {
            let dir = tempfile::tempdir().unwrap();
            #[expect(deprecated, reason = "`age-keygen` still makes this kind")]
            let classic = age::x25519::Identity::generate().to_string();
            std::fs::write(dir.path().join("key"), format!("# a comment\n{}\n", classic.expose_secret()))
                .unwrap();
            let open = || {
                let key = is_encrypted.then(|| Key::read(&dir.path().join("key")).unwrap());
                Vault::open_or_make(Arc::new(Directory::open(dir.path().into()).unwrap()), key).unwrap()
            };
            let (vault, records) = (open(), ["keel", "hull", "mast"]);
            let spots = std::thread::scope(|scope| {
                let mut packer = Packer::new(&vault, scope);
                let spots = records.map(|record| packer.add(&record).unwrap());
                packer.flush().map(|()| spots).unwrap()
            });
            let read = || {
                let vault = open();
                spots.iter().rev().map(|spot| vault.read(*spot)).collect::<Result<Vec<String>>>()
            };
            assert_eq!(read().unwrap(), ["mast", "hull", "keel"]);
            let path = dir.path().join(name_of(spots[0].pack));
            let good = std::fs::read(&path).unwrap();
            for at in 0..good.len() {
                let mut flipped = good.clone();
                flipped[at] ^= 4;
                for bad in [&flipped, &good[..at]] {
                    std::fs::write(&path, bad).unwrap();
                    let outcome = read();
                    assert!(
                        matches!(&outcome, Err(Error::Damaged(name, _)) if *name == path),
                        "{at}: {outcome:?}"
                    );
                }
            }
        }
    }
}
