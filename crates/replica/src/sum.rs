//! The hash of a site's committed state, which a primary signs with its commits.
//!
//! So any site can check the state that another offers it, and every site checks its own as commits arrive,
//! however busy it is. It covers the objects, the origins and the [charter](crate::charter), but not old versions.
//!
//! The state is a set, and its hash is the sum of a long hash of each member, so a change costs two terms.
//! Short terms would let a member site make sums collide. These are as long as in LtHash16 (Lewi and others,
//! "Securing Update Propagation with Homomorphic Hashing", 2019).

use bytes::Bytes;
use hawser_model::{ObjectId, Origin, bulky, codec};
use hawser_tree::Object;
use hawser_tree::storage::{Rows, Table, Txn, load};
use serde::{Deserialize, Serialize};

use crate::charter::Deed;
use crate::log::OriginRow;

const KEY: &[u8] = b"sum";

/// Of 16 bits each.
const LANES: usize = 1024;

/// The hash of a set of addends, or the difference between two. That of none takes no room.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Bytes", into = "Bytes")]
pub struct Sum(Option<Box<[u16; LANES]>>);

/// A short hash of a [`Sum`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateHash(pub [u8; 16]);

/// One member of the committed state.
#[derive(Serialize)]
pub(crate) enum Addend<'a> {
    Object(ObjectId, &'a Object),
    Origin(Origin, Box<OriginRow>),
    Deed(usize, &'a Deed),
}

impl<'a> Addend<'a> {
    /// The root and the other built-in directories count from the start, like any other.
    pub fn object(id: ObjectId, object: Option<&'a Object>) -> Option<Self> {
        Some(Self::Object(id, object?))
    }

    pub fn origin(origin: Origin, row: OriginRow) -> Option<Self> {
        Some(row.as_committed())
            .filter(|row| *row != OriginRow::default())
            .map(|row| Self::Origin(origin, Box::new(row)))
    }
}

impl Sum {
    pub(crate) fn load(rows: &dyn Rows) -> Self {
        load(rows, Table::Meta, KEY).unwrap_or_default()
    }

    pub(crate) fn store(&self, txn: &mut Txn) {
        txn.put(Table::Meta, KEY, self);
    }

    pub(crate) fn add<'a>(&mut self, addends: impl IntoIterator<Item = Addend<'a>>) {
        addends.into_iter().for_each(|addend| self.combine(lanes(&long_hash(&addend)), u16::wrapping_add));
    }

    pub(crate) fn subtract<'a>(&mut self, addends: impl IntoIterator<Item = Addend<'a>>) {
        addends.into_iter().for_each(|addend| self.combine(lanes(&long_hash(&addend)), u16::wrapping_sub));
    }

    pub(crate) fn absorb(&mut self, difference: Self) {
        difference.0.into_iter().for_each(|lanes| self.combine(lanes.iter().copied(), u16::wrapping_add));
    }

    pub(crate) fn plus(mut self, difference: Self) -> Self {
        self.absorb(difference);
        self
    }

    pub(crate) fn hash(&self) -> StateHash {
        let hash = blake3::hash(&Bytes::from(self.clone()));
        StateHash(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    fn combine(&mut self, theirs: impl Iterator<Item = u16>, operation: impl Fn(u16, u16) -> u16) {
        let ours = self.0.get_or_insert_with(|| Box::new([0; LANES]));
        ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| *ours = operation(*ours, theirs));
    }
}

fn long_hash(addend: &Addend) -> [u8; 2 * LANES] {
    let mut bytes = [0; 2 * LANES];
    let encoded = match addend {
        // The hashes of its large values are known already.
        Addend::Object(_, object) if object.has_forked() => bulky::split(addend).0,
        _ => codec::encode(addend),
    };
    blake3::Hasher::new().update(&encoded).finalize_xof().fill(&mut bytes);
    bytes
}

fn lanes(bytes: &[u8; 2 * LANES]) -> impl Iterator<Item = u16> {
    bytes.as_chunks().0.iter().map(|lane| u16::from_le_bytes(*lane))
}

impl From<Bytes> for Sum {
    fn from(bytes: Bytes) -> Self {
        let mut sum = Self::default();
        bytes.first_chunk().into_iter().for_each(|bytes| sum.combine(lanes(bytes), u16::wrapping_add));
        sum
    }
}

impl From<Sum> for Bytes {
    fn from(sum: Sum) -> Self {
        sum.0.map_or([0; LANES], |lanes| *lanes).map(u16::to_le_bytes).as_flattened().to_vec().into()
    }
}
