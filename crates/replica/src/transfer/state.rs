//! A site's committed state as one sorted sequence, which is the same at all sites that have the same commits.

use std::iter::Peekable;

use hawser_model::{Body, ObjectId, Seen, VersionId, codec};
use hawser_tree::storage::{Key, Rows, Table, decode_row, load};
use hawser_tree::{Need, Object, OldVersion, Tree, Version, View};
use serde::{Deserialize, Serialize};

use super::stamps::{Stamp, bucket_of};
use crate::replay::committed_state;
use crate::sum::{Addend, Sum};

/// Any further versions with the same bytes land a moment later, like those that are fetched.
const MAX_HEIRS: usize = 16;

/// A position in the state. An object comes just before its old versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Spot {
    /// The file or directory.
    pub object: ObjectId,
    pub(crate) version: Option<VersionId>,
}

/// What is at one spot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Piece {
    /// A file or directory, with its newest versions.
    Object(Object),
    /// A version that has been superseded.
    Version(Box<OldVersion>),
    /// That of a bucket of objects. It is never in one sequence with the other two.
    Stamp(Stamp),
}

/// What another site has at a spot where this one has something else.
pub type Difference = (Spot, Option<Piece>);

impl Spot {
    pub(super) const FIRST: Self = Self::of(ObjectId::ROOT);

    pub(super) const fn of(object: ObjectId) -> Self {
        Self { object, version: None }
    }

    pub(super) fn key(self) -> Key {
        self.version.into_iter().fold(Key::of(self.object), Key::version)
    }
}

impl Piece {
    pub(super) fn object(&self) -> Option<&Object> {
        if let Self::Object(object) = self { Some(object) } else { None }
    }

    /// Whether the rules could have made it, as far as can be told from it alone.
    pub(super) fn fits(&self, spot: Spot) -> bool {
        match self {
            Self::Stamp(_) => spot == Spot::of(bucket_of(spot.object)),
            Self::Version(old) => spot.version == Some(old.version.id),
            Self::Object(Object { branches }) => {
                let mut forks = branches.iter().map(|branch| branch.fork).enumerate();
                spot.version.is_none()
                    && !branches.is_empty()
                    && forks.all(|(index, fork)| fork.is_none_or(|(_, from)| from.branch < index))
            }
        }
    }
}

/// The committed state from `from` on. If `staged`, it is as the differences that wait here would leave it.
pub(super) fn scan(rows: &dyn Rows, from: Spot, staged: bool) -> impl Iterator<Item = (Spot, Piece)> {
    let mut held = committed(rows, from).peekable();
    let mut waiting = staged.then(|| self::staged(rows, &[], from)).into_iter().flatten().peekable();
    std::iter::from_fn(move || overlay(&mut held, &mut waiting))
}

/// The differences that wait here, from `from` on, whose keys start with `prefix`.
pub(super) fn staged<'r>(
    rows: &'r dyn Rows,
    prefix: &[u8],
    from: Spot,
) -> impl Iterator<Item = Difference> + use<'r> {
    rows.scan(Table::Staged, prefix, from.key().as_ref()).map(|(_, value)| decode_row(Table::Staged, &value))
}

/// The objects' part of the committed state, from reading all of them. `staged` is as for [`scan`].
pub(crate) fn sum_of_objects(rows: &dyn Rows, staged: bool) -> Sum {
    let mut sum = Sum::default();
    scan(rows, Spot::FIRST, staged)
        .for_each(|(spot, piece)| sum.add(Addend::object(spot.object, piece.object())));
    sum
}

/// Sets a difference aside.
pub(super) fn stage(tree: &mut Tree, difference @ (spot, piece): &Difference) {
    tree.txn().put(Table::Staged, spot.key(), difference);
    let versions = match piece.as_ref().filter(|_| tree.view().totals().items > 1) {
        Some(Piece::Object(object)) => object.branches.iter().map(|branch| &branch.head).collect(),
        Some(Piece::Version(old)) => vec![&old.version],
        _ => Vec::new(),
    };
    for Version { id, body, .. } in versions {
        let key = key_of(body).map(|key| key.version(*id));
        key.into_iter().for_each(|key| {
            tree.txn().put(Table::StagedBytes, key, &Seen { object: spot.object, version: *id })
        });
    }
}

/// The staged versions whose bytes this site has as those of `object`. A save by replacement and the settling
/// of a conflict both hand bytes from one file to another, and those must not be out of sight in between.
pub(super) fn sharing_bytes_with(view: &View, rows: &dyn Rows, object: ObjectId) -> Vec<Seen> {
    let here = view
        .retained_of(object)
        .into_iter()
        .filter(|(_, need)| matches!(need, Need::Shown | Need::Revivable));
    let heads =
        view.object(object).into_iter().flat_map(|object| object.branches).map(|branch| branch.head.body);
    let bodies =
        here.map(|(content, _)| Body::File(content)).chain(heads.filter(|body| body.bytes_apart().is_none()));
    bodies.flat_map(|body| staged_with(rows, &body)).collect()
}

/// The staged objects that have had the bytes which `object` is to have. A file that has gone on as a backup is shown
/// until that has landed, but only if both are adopted at once.
pub(super) fn staged_alike(rows: &dyn Rows, object: ObjectId) -> Vec<ObjectId> {
    let Some((_, Some(Piece::Object(staged)))) = load::<Difference>(rows, Table::Staged, Key::of(object))
    else {
        return Vec::new();
    };
    let bodies =
        staged.branches.iter().map(|branch| &branch.head.body).filter(|body| body.bytes_apart().is_some());
    bodies.flat_map(|body| staged_with(rows, body)).map(|seen| seen.object).collect()
}

fn staged_with(rows: &dyn Rows, body: &Body) -> Vec<Seen> {
    let Some(prefix) = key_of(body) else { return Vec::new() };
    let heirs = rows.scan(Table::StagedBytes, prefix.as_ref(), prefix.as_ref()).take(MAX_HEIRS);
    heirs.map(|(_, value)| decode_row(Table::StagedBytes, &value)).collect()
}

/// For a body that is somebody's work.
fn key_of(body: &Body) -> Option<Key> {
    let is_work = body.bytes_apart().is_some() || matches!(body, Body::Symlink(_));
    is_work.then(|| Key::new().bytes(blake3::hash(&codec::encode(body)).as_bytes()))
}

fn overlay(
    held: &mut Peekable<impl Iterator<Item = (Spot, Piece)>>,
    waiting: &mut Peekable<impl Iterator<Item = Difference>>,
) -> Option<(Spot, Piece)> {
    while let Some((spot, piece)) =
        waiting.next_if(|(spot, _)| held.peek().is_none_or(|(next, _)| spot <= next))
    {
        held.next_if(|(next, _)| *next == spot);
        if let Some(piece) = piece {
            return Some((spot, piece));
        }
    }
    held.next()
}

fn committed(rows: &dyn Rows, from: Spot) -> impl Iterator<Item = (Spot, Piece)> {
    let objects = View::objects_from(rows, from.object).filter_map(move |(id, shown, tentative)| {
        Some((id, if tentative { committed_state(&View::new(rows), rows, id) } else { shown }?))
    });
    objects.flat_map(move |(id, object)| {
        let first = from.version.filter(|_| id == from.object);
        // Most files have never been saved over, and a scan costs far more than a row of one.
        let has_past = object.branches.iter().any(|branch| branch.head.depth > 0);
        let past = has_past.then(|| (object.clone(), View::old_versions_from(rows, id, first)));
        let past =
            past.into_iter().flat_map(|(object, rows)| rows.filter(move |old| object.has_superseded(old)));
        let spot = move |old: &OldVersion| Spot { object: id, version: Some(old.version.id) };
        let itself = first.is_none().then_some((Spot::of(id), Piece::Object(object)));
        itself.into_iter().chain(past.map(move |old| (spot(&old), Piece::Version(old.into()))))
    })
}
