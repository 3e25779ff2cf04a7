//! Where two committed states may differ, found without reading their objects.
//!
//! Objects with neighbouring ids form a *bucket*. Each commit stamps the buckets that it touches with the
//! commit chain. Two sites with the same stamp have the same commits up to that one, and neither has touched
//! the bucket since, so they have the same objects there.

use hawser_model::{ObjectId, VersionId};
use hawser_tree::storage::{Key, Rows, Table, Txn, decode_row};

use super::state::{Piece, Spot};
use crate::Chain;

/// How many ids a bucket has. A file takes about three when it is made.
const BUCKET: u64 = 64;

/// The beginning of a commit chain.
pub type Stamp = [u8; 8];

/// The first id of the bucket that `id` is in.
pub(crate) fn bucket_of(ObjectId(id): ObjectId) -> ObjectId {
    ObjectId(VersionId { serial: id.serial - id.serial % BUCKET, ..id })
}

pub(crate) fn store(txn: &mut Txn, bucket: ObjectId, Chain(chain): Chain) {
    txn.put::<Stamp>(Table::Stamps, Key::of(bucket), chain.first_chunk().expect("a chain has 32 bytes"));
}

pub(super) fn scan(rows: &dyn Rows, from: Spot) -> impl Iterator<Item = (Spot, Piece)> {
    let rows = rows.scan(Table::Stamps, &[], Key::of(from.object).as_ref());
    rows.map(|(key, value)| {
        (Spot::of(Key::split_object(&key).0), Piece::Stamp(decode_row(Table::Stamps, &value)))
    })
}

/// The stretches of ids that cover `buckets`, which are in order. Two are joined unless this site has a bucket between them.
pub(super) fn spans(rows: &dyn Rows, buckets: impl Iterator<Item = ObjectId>) -> Vec<(Spot, Option<Spot>)> {
    let mut spans: Vec<(Spot, Spot)> = Vec::new();
    for bucket @ ObjectId(first) in buckets {
        let (start, end) = (
            Spot::of(bucket),
            Spot::of(ObjectId(VersionId { serial: first.serial.saturating_add(BUCKET), ..first })),
        );
        match spans.last_mut() {
            Some((_, last))
                if *last == start || scan(rows, *last).next().is_none_or(|(next, _)| next >= start) =>
            {
                *last = end
            }
            _ => spans.push((start, end)),
        }
    }
    spans.into_iter().map(|(start, end)| (start, Some(end))).collect()
}
