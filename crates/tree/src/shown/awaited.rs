//! How many incoming bytes each site has saved, so that status can say whose work is late without reading it all.

use std::collections::BTreeMap;

use hawser_model::SiteId;

use crate::View;
use crate::shown::record::Record;
use crate::storage::{Key, Table, Txn, load};

/// What one command changes. It is written once, however many files the command lands.
#[derive(Default)]
pub(crate) struct Difference(BTreeMap<SiteId, i128>);

impl Difference {
    pub fn exchange(&mut self, old: &Record, new: &Record) {
        for (record, sign) in [(old, -1), (new, 1)] {
            for head in record.incoming().map(|branch| &branch.head) {
                let size = head.body.bytes_apart().map_or(0, |content| content.size);
                *self.0.entry(head.by.site).or_default() += sign * i128::from(size);
            }
        }
    }

    pub fn absorb(&mut self, other: Self) {
        other.0.into_iter().for_each(|(author, change)| *self.0.entry(author).or_default() += change);
    }

    pub fn write(self, txn: &mut Txn) {
        for (author, change) in self.0.into_iter().filter(|(_, change)| *change != 0) {
            match load::<i128>(txn, Table::Meta, key(author)).unwrap_or(0) + change {
                0 => txn.delete(Table::Meta, key(author)),
                bytes => txn.put(Table::Meta, key(author), &bytes),
            }
        }
    }
}

impl View<'_> {
    /// The part of [`crate::Totals::incoming_bytes`] that was saved at `author`.
    pub fn awaited_from(&self, author: SiteId) -> u64 {
        load::<i128>(self.rows, Table::Meta, key(author)).unwrap_or(0).clamp(0, u64::MAX.into()) as u64
    }
}

fn key(author: SiteId) -> Key {
    Key::new().bytes(b"awaited").bytes(&author.0.to_be_bytes())
}
