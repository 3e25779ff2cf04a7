//! Making a backup: first the rows, so that the node soon lets go of that moment, and then the bytes that they name.
//!
//! The node keeps nothing for it meanwhile. If it has reclaimed a file by then, the backup is made again, of a later
//! moment, and has little left to copy.

mod copier;
mod earlier;

use std::thread;
use std::time::SystemTime;

use hawser_tree::View;

use crate::manifest::Manifest;
use crate::packs::Packer;
use crate::pages::{Binder, Pages};
use crate::read::{Stored, catching};
use crate::{Error, Result, Source, Summary, Vault, Watcher};
use copier::Copier;
use earlier::Earlier;

/// After so many, a file that cannot be read is taken to be damaged at the site.
const MOST_TRIES: u32 = 3;

impl Vault {
    /// Adds a backup, and also returns the bytes that it has stored. With `repair`, all that it would share with earlier
    /// ones is read first, and stored again if it is damaged.
    pub fn back_up(
        &self,
        source: &mut dyn Source,
        repair: bool,
        watcher: &mut dyn Watcher,
    ) -> Result<(Summary, u64)> {
        let mut earlier = Earlier::find(self, &self.numbers()?, repair, watcher)?;
        thread::scope(|scope| {
            let mut packer = Packer::new(self, scope);
            let mut tries = 1..=MOST_TRIES;
            let manifest = loop {
                let is_last = tries.next() == Some(MOST_TRIES);
                let manifest = attempt(source, &mut packer, &mut earlier, is_last, watcher)?;
                if manifest.tally.lacking == 0 || is_last {
                    break manifest;
                }
                earlier.add(&manifest)?;
            };
            if let Some((_, damage)) = self.check_inventory(&packer.stored)?.pop() {
                return Err(damage);
            }
            let summary = self.add_manifest(earlier.number, &manifest)?;
            earlier.forget_progress();
            Ok((summary, packer.stored.values().sum()))
        })
    }
}

fn attempt<'env>(
    source: &mut dyn Source,
    packer: &mut Packer<'_, 'env>,
    earlier: &mut Earlier<'env>,
    is_last: bool,
    watcher: &mut dyn Watcher,
) -> Result<Manifest> {
    let (made, whole) = (SystemTime::now().into(), earlier.whole());
    let opening = source.begin(whole.map(|last| &last.opening.mark))?;
    if let Some(Manifest { opening: other, .. }) = &earlier.last
        && (other.fleet, &other.site) != (opening.fleet, &opening.site)
    {
        let whose = if other.fleet == opening.fleet { other.site.as_str() } else { "another fleet" };
        let place = packer.vault.address("");
        return Err(Error::Refused(format!(
            "{place} has the backups of {whose}\nhint: give each site a place of its own"
        )));
    }
    if let Some(last) = whole.filter(|_| opening.is_unchanged) {
        return Ok(Manifest { opening, made, ..last.clone() });
    }

    let mut binder = Binder::sharing(earlier.rows());
    while let Some(piece) = source.rows()? {
        let rows = hawser_store::unpack(&piece).map_err(|error| Error::Io("the node".to_owned(), error))?;
        rows.into_iter().try_for_each(|row| binder.add(packer, row))?;
        watcher.advance(piece.len() as u64);
    }
    let rows = binder.bind(packer)?;
    packer.flush()?;

    let stored = Stored(Pages::open(packer.vault, rows)?);
    stored.require_known_level()?;
    let copier = Copier::new(source, packer, earlier, watcher, is_last);
    let (catalogue, tally) = catching(|| copier.copy_all(&View::new(&stored)))?;
    Ok(Manifest { opening, made, tally, rows, catalogue, inventory: earlier.take_stock(packer)? })
}
