//! The records of format 2, where they differ from today's. A type that ends a row has only the fields that are needed,
//! and those before them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use hawser_model::{
    AttrChange, Attrs, Body, Csn, EntryId, Genesis, Lamport, Member, Name, NameRules, NodeId, ObjectId,
    Origin, Place, SealedAuthority, Seen, SiteId, SiteName, Time, VersionId,
};
use hawser_replica::Chain;
use hawser_store::Store;
use hawser_tree::storage::{Key, Rows, Table};
use hawser_tree::{Arrival, Doubt, Note, Position, Stamp};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The first byte of each record.
pub const LABEL: u8 = 1;
pub const CLOCK_KEY: &[u8] = &[1];

/// They have rows only during a replay or a transfer. The last was then `Staged`.
pub const IN_BETWEEN: [Table; 3] = [Table::Folds, Table::Rehearsed, Table::ALL[31]];

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let record = bytes.strip_prefix(&[LABEL]).and_then(|rest| postcard::take_from_bytes(rest).ok());
    Ok(record.with_context(|| format!("a record is not of format 2: {}", std::any::type_name::<T>()))?.0)
}

pub fn load<T: DeserializeOwned>(rows: &dyn Rows, table: Table, key: impl AsRef<[u8]>) -> Result<Option<T>> {
    rows.get(table, key.as_ref()).map(|value| decode(&value)).transpose()
}

/// All that is small.
pub struct Site {
    pub header: Header,
    pub head: Head,
    pub office: Office,
    pub retention_seconds: Option<u64>,
    pub members: Vec<Member>,
    pub origins: BTreeMap<Origin, OriginRow>,
    /// How far this node had come in the site log.
    pub applied: u64,
    electorates: Vec<BTreeSet<u64>>,
    pub nodes: BTreeMap<u64, String>,
}

impl Site {
    pub fn read(store: &Store, identity: &Identity) -> Result<Self> {
        /// A term, a node and an index.
        type LogId = Option<(u64, u64, u64)>;
        const EMPTY: &str = "this node has never served\nhint: move its directory aside, and join again";
        let (rows, notes) = (store.snapshot(), store.notes());
        let applied: LogId = decode(notes.get(&u64::MAX).context(EMPTY)?)?;
        let (_, electorates, nodes): (LogId, _, BTreeMap<_, _>) =
            decode(notes.get(&(u64::MAX - 1)).context(EMPTY)?)?;
        nodes.get(&identity.node.0).context("this node has been removed from its site")?;
        let origin = |(key, value): (Vec<u8>, Vec<u8>)| Ok((Key::split_origin(&key).0, decode(&value)?));
        Ok(Self {
            header: load(rows, Table::Meta, "tree")?.context(EMPTY)?,
            head: load(rows, Table::Meta, "log")?.context(EMPTY)?,
            office: load(rows, Table::Meta, "office")?.unwrap_or_default(),
            retention_seconds: load(rows, Table::Meta, "retention")?,
            members: rows
                .scan(Table::Members, &[], &[])
                .map(|(_, value)| decode(&value))
                .collect::<Result<_>>()?,
            origins: rows.scan(Table::Origins, &[], &[]).map(origin).collect::<Result<_>>()?,
            applied: applied.context(EMPTY)?.2,
            electorates,
            nodes,
        })
    }

    pub fn voters(&self) -> Result<&BTreeSet<u64>> {
        let [voters] = &self.electorates[..] else {
            bail!("a node was being added or removed\n{}", crate::SETTLE)
        };
        Ok(voters)
    }

    /// For a new origin. Rows from another moment get another, since they may have other work to log.
    pub fn unused_nonce(&self) -> u32 {
        let Origin { site, nonce } = self.header.origin;
        let [a, b, c, d, ..] = *blake3::hash(&hawser_model::codec::encode(&(nonce, self.applied))).as_bytes();
        let mut nonces = (0..).map(|step| u32::from_le_bytes([a, b, c, d]).wrapping_add(step));
        nonces
            .find(|&nonce| !self.origins.contains_key(&Origin { site, nonce }))
            .expect("some nonce is unused")
    }
}

#[derive(Deserialize)]
pub struct Identity {
    node: NodeId,
    addresses: (String, String),
    credentials: Credentials,
    pub genesis: Genesis,
    tenure: Tenure,
    primary_addresses: Vec<String>,
    neighbour_addresses: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct Credentials {
    name: SiteName,
    certificates: [Vec<u8>; 2],
    generation: u32,
    secrets: [[u8; 32]; 2],
    fleet_secret: Option<[u8; 32]>,
}

impl Identity {
    /// Every later release reads that.
    pub fn in_format_55(self, genesis: &Genesis) -> impl Serialize {
        let (renewal, other_sites, to_found) = (None::<()>, Vec::<()>::new(), None::<()>);
        let fleet = (genesis, self.tenure.convert(genesis), self.primary_addresses);
        (
            self.node,
            self.addresses,
            (self.credentials, renewal),
            fleet,
            self.neighbour_addresses,
            other_sites,
            to_found,
        )
    }
}

#[derive(Clone, Copy, Deserialize)]
pub struct Tenure {
    takeovers: u32,
    handovers: u32,
    site: SiteId,
}

impl Tenure {
    pub fn convert(self, genesis: &Genesis) -> hawser_model::Tenure {
        let Self { takeovers, handovers, site } = self;
        hawser_model::Tenure { takeovers, handovers, site, taker: genesis.primary.id }
    }
}

#[derive(Deserialize)]
pub struct Header {
    pub origin: Origin,
    _names: NameRules,
    _counters: [u64; 4],
    _totals: (u128, [u64; 9]),
    _overlay: u32,
    pub tenure: Tenure,
    pub heir: Option<SiteId>,
}

#[derive(Deserialize)]
pub struct Head {
    pub csn: Csn,
    pub chain: Chain,
    _terms: [(Tenure, u64, u32); 2],
    pub retreat: Option<Csn>,
    _taken_back: u64,
    _surveyed: Option<ObjectId>,
    _epoch: (u64, bool),
    _lamport: Lamport,
    pub committed_lamport: Lamport,
}

#[derive(Default, Deserialize)]
pub struct Office {
    pub holders: Vec<(SiteId, SealedAuthority)>,
    _nomination: Option<(Tenure, Lamport, Option<SiteId>, bool)>,
    pub retired: Vec<SiteId>,
    pub generations: Vec<(SiteId, u32)>,
}

#[derive(Deserialize)]
pub struct OriginRow {
    _held: u64,
    pub committed: u64,
    _tip: (Lamport, Chain, u64),
    pub forgotten: u64,
}

#[derive(Deserialize)]
pub struct Record {
    pub object: Option<Vec<Branch>>,
    pub tentative: bool,
    pub landed: Vec<(VersionId, u64, Option<OldVersion>)>,
    _occupied: bool,
    pub sketch: Option<Sketch>,
}

#[derive(Deserialize)]
pub struct Branch {
    pub fork: Option<(VersionId, Position)>,
    pub place: Place,
    pub arrival: Arrival,
    pub pinned_from: Option<Name>,
    pub attrs: Attrs,
    pub head: Version,
    pub fallback: Option<(u64, VersionId)>,
    pub dismissed: Option<Dismissal>,
    pub late_touch: Option<(VersionId, Time)>,
    pub notes: Vec<Note>,
    pub doubts: Vec<Doubt>,
}

#[derive(Deserialize)]
pub struct Version {
    pub id: VersionId,
    pub depth: u64,
    pub body: Body,
    pub mtime: Time,
    pub by: Stamp,
    pub lamport: Lamport,
    pub claim: Lamport,
    pub apart: bool,
    pub stored: bool,
    pub dropped: bool,
}

#[derive(Deserialize)]
pub struct OldVersion {
    pub branch: usize,
    pub version: Version,
}

#[derive(Deserialize)]
pub struct Dismissal {
    pub depth: u64,
    pub by: Stamp,
    pub forgotten: bool,
    pub absorbed: bool,
}

#[derive(Deserialize)]
pub struct Sketch {
    pub draft: Option<u64>,
    pub slots: Vec<Slot>,
}

#[derive(Deserialize)]
pub struct Slot {
    pub before: Before,
    pub now: Option<Face>,
    _hold: Option<Hold>,
    pub vacancies: Vec<(u32, Face)>,
    pub absorbed: bool,
    _interrupted: bool,
}

#[derive(Deserialize)]
pub enum Before {
    New,
    Shown(Box<Face>),
    Unshown(VersionId),
}

#[derive(Deserialize)]
struct Hold {
    _holders: Vec<(NodeId, u64)>,
    _public: Option<(Body, Time)>,
    _saved: bool,
}

#[derive(Deserialize)]
pub struct Face {
    pub seen: Seen,
    _numbers: (VersionId, u64),
    pub place: Place,
    _arrival: Arrival,
    pub claim: Lamport,
    pub apart: bool,
    _saved_at: Lamport,
    pub pinned_from: Option<Name>,
    pub body: Body,
    pub mtime: Time,
    pub attrs: Attrs,
    pub author: Stamp,
    _records: (Option<Stamp>, Vec<Note>),
}

#[derive(Deserialize)]
pub struct Entries {
    _chain: Chain,
    _run: Option<u64>,
    pub encoded: Vec<Vec<u8>>,
}

#[derive(Deserialize)]
pub struct Entry {
    pub id: EntryId,
    pub lamport: Lamport,
    pub wall_seconds: i64,
    pub uid: u32,
    _ashore: bool,
    pub ops: Vec<(Seen, Action)>,
}

#[derive(Deserialize)]
pub enum Action {
    Create { place: Place, body: Body, mtime: Time, attrs: Attrs },
    Write { version: VersionId, body: Body, mtime: Time },
    Move { from: Place, to: Place, pin: bool },
    Delete { from: Place },
    SetAttrs(Vec<AttrChange>),
    Stored,
    Dropped,
    Claim { apart: bool },
    Lack { _has: Option<u64> },
    Abandon,
    Close { site: SiteId, seconds: i64 },
    Forget,
    Missing,
    Absorb,
}
