//! What it takes to make a committed operation tentative again: an *image* of its object as it was.
//!
//! The log cannot supply that, since its beginning is dropped. So each command that commits leaves a few
//! rows of images, which go when that part of the log does. The commonest operations need none. Before a
//! create there was nothing, and the word that bytes are stored may stand, as it is sure to be committed again.

use bytes::Bytes;
use foldhash::HashMap;
use hawser_model::{Action, Csn, ObjectId, Op, codec};
use hawser_tree::rules::Context;
use hawser_tree::storage::{Key, Rows, Table, Txn, decode_row};
use hawser_tree::{Object, OldVersion, Tree};
use serde::{Deserialize, Serialize};

use super::base::Base;
use super::queue::{Line, Rank};
use super::{Layer, Replay, Work};

/// The keys of so many CSNs differ only in their last byte.
const BUCKET: u64 = 256;

/// What it takes to undo one committed operation.
#[derive(Serialize, Deserialize)]
pub(super) struct Image {
    csn: Csn,
    /// The operation's position in its entry.
    index: u64,
    id: ObjectId,
    /// A [`Before`].
    encoded: Bytes,
}

/// An object before an operation, and the superseded version that this named, if it could change that.
pub(super) type Before = (Object, Option<OldVersion>);

/// The images for some commits.
pub(crate) struct Images(HashMap<(Csn, u64), Bytes>);

impl Images {
    /// Takes those from `first` on out of their rows. The commit log ends at `last`.
    pub fn take(txn: &mut Txn, first: Csn, last: Csn) -> Self {
        let mut taken = HashMap::default();
        for (key, value) in rows_between(txn, first, last) {
            let images: Vec<Image> = decode_row(Table::Undo, &value);
            let (kept, undone): (Vec<_>, Vec<_>) = images.into_iter().partition(|image| image.csn < first);
            taken.extend(undone.into_iter().map(|image| ((image.csn, image.index), image.encoded)));
            txn.delete(Table::Undo, key);
            store(txn, &kept);
        }
        Self(taken)
    }

    /// Deletes the rows that end among these commits, which are leaving the log.
    pub fn discard(txn: &mut Txn, first: Csn, last: Csn) {
        rows_between(txn, first, last).into_iter().for_each(|(key, _)| txn.delete(Table::Undo, key));
    }

    /// For the operation at `index` of the commit at `csn`, if it needed an image.
    pub(super) fn before(&mut self, csn: Csn, index: usize) -> Option<Before> {
        self.0.remove(&(csn, index as u64)).map(|encoded| decode_row(Table::Undo, &encoded))
    }
}

/// By buckets, or each scan would run on through all the rows that earlier steps have deleted.
fn rows_between(rows: &dyn Rows, first: Csn, last: Csn) -> Vec<(Vec<u8>, Vec<u8>)> {
    let bucket = |number: u64| {
        let from = Key::new().number(first.0.max(number * BUCKET));
        let (_, prefix) = from.as_ref().split_last().expect("a number has a length");
        rows.scan(Table::Undo, prefix, from.as_ref())
            .take_while(|(key, _)| Key::split_number(key).0 <= last.0)
    };
    (first.0 / BUCKET..=last.0 / BUCKET).flat_map(bucket).collect()
}

pub(super) fn store(txn: &mut Txn, images: &[Image]) {
    if let Some(last) = images.iter().max_by_key(|image| image.csn) {
        txn.put(Table::Undo, Key::new().number(last.csn.0).version(last.id.0), &images);
    }
}

impl Replay {
    /// Keeps the image for an operation that is about to be committed.
    pub(super) fn keep_image(&mut self, tree: &Tree, op: &Op, context: &Context) {
        let (id, arrival) = (op.seen.object, &context.arrival);
        let Some(object) = self.state(id, Layer::Committed).as_ref() else { return };
        let names_head = object.branches.iter().any(|branch| branch.head.id == op.seen.version);
        let old = match op.action {
            Action::Stored if names_head => return,
            Action::Stored | Action::Missing | Action::Forget if !names_head => {
                tree.view().old_version(op.seen)
            }
            _ => None,
        };
        let (csn, encoded) =
            (arrival.csn.expect("it is being committed"), codec::encode(&(object, old)).into());
        self.images.push(Image { csn, index: arrival.index, id, encoded });
    }

    /// Makes an object's last committed operation tentative. `context` is as for any tentative one.
    pub(super) fn uncommit(&mut self, tree: &mut Tree, op: &Op, context: &Context, before: Option<Before>) {
        let (id, rank) = (op.seen.object, Rank::of(context));
        let work = self.work.entry(id).or_insert_with(|| Work::load(tree, id));
        work.changed = true;
        let is_move = work.is_moved_by(op);
        let base = work.base.get_or_insert_with(|| Base::new(work.shown.clone(), op));
        if before.is_some() || op.action != Action::Stored {
            let (object, old) = before.unzip();
            (base.object, base.made_in) = (object, Base::new(None, op).made_in);
            old.flatten().iter().for_each(|old| tree.keep_old_version(id, old));
        }
        base.queue.insert(tree.txn(), Line::Object(id), rank, &(op, context));
        if is_move {
            base.moves += 1;
            self.moves.insert(tree, rank, id);
        }
        self.note_stale(id);
    }
}
