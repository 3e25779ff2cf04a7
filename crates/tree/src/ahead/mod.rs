//! What a site shows *ahead* of its log, so that a fresh save passes a long backlog of entries.
//!
//! **The log stays causally closed, and knows nothing of this.** An object that is ahead keeps its logged state aside, and
//! shows that with some *layers* folded on top. All else in this crate takes the result for an ordinary object.
//!
//! A vessel is a million entries behind when somebody ashore saves `hull.dwg`.
//!
//! 1. The office [offers](offer) a [`Glimpse`] of the file, and of each directory above it.
//! 2. The vessel [accepts](accept) those as *grafts*, unless permissions have changed on the way. It fetches the bytes as ever.
//! 3. Somebody aboard saves on top of that. The entry would name a version that the log lacks, so it [waits](release) as a *step*.
//! 4. Each older entry for the file changes the logged state, and the layers are [folded](fold) again.
//! 5. The log gets the office's save. The graft is dropped and the step is logged, which changes nothing that is shown.
//!
//! If the entries do not come, the site [adopts](adopt) the grafts: it logs them as its own work.

mod accept;
mod adopt;
mod again;
mod backups;
mod fold;
mod follow;
mod latch;
mod offer;
mod release;

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{Barrier, Barriers, Csn, Lamport, ObjectId, Op, Origin, Seen, SiteId, VersionId};
use hawser_rules::{Arrival, Branch, Object, OldVersion};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::shown::record::Record;
use crate::storage::{Key, Table, decode_row, load};
use crate::{Tree, View};
pub use accept::Declined;
pub use backups::Recall;
pub use offer::MAX_PREVIEW_BYTES;
pub(crate) use release::Gate;
pub use release::{Prospect, Reached};

/// These begin the rows of `Table::Meta` that hold layers and echoes by number, and list the objects that a layer moves.
const GRAFT_ROW: &[u8] = b"ahead g";
const STEP_ROW: &[u8] = b"ahead s";
const ECHO_ROW: &[u8] = b"ahead e";
const MOVED_ROW: &[u8] = b"ahead m";

/// A set of entries: for each origin, all up to some timestamp.
pub type Tips = BTreeMap<Origin, Lamport>;

fn covers(tips: &Tips, origin: Origin, lamport: Lamport) -> bool {
    lamport <= tips.get(&origin).copied().unwrap_or_default()
}

fn covers_all(tips: &Tips, others: &Tips) -> bool {
    others.iter().all(|(origin, lamport)| covers(tips, *origin, *lamport))
}

fn include(tips: &mut Tips, origin: Origin, lamport: Lamport) {
    if !covers(tips, origin, lamport) {
        tips.insert(origin, lamport);
    }
}

/// One branch of an object, as a site shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Glimpse {
    object: ObjectId,
    branch: Branch,
    /// The versions of the object that the branch's head was not made from.
    others: Vec<VersionId>,
    /// Those that it was made from, and that the sender's own log lacks.
    early: Vec<VersionId>,
    /// The directories that keep people from it, and the root if that does.
    barriers: (Barriers, Option<Barrier>),
    /// Nothing else wants its place, and it has come there by a commit.
    holds_name: bool,
    /// Its head was made by a step of the sender's, and so has no entry yet.
    is_unlogged: bool,
}

/// Glimpses that are shown together or not at all, each directory before what is in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preview {
    /// The objects that it was made for.
    pub subjects: Vec<ObjectId>,
    glimpses: Vec<Glimpse>,
}

/// Previews that one site has made at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Previews {
    /// That site.
    pub source: SiteId,
    /// Its highest CSN then.
    pub csn: Csn,
    /// The entries that it held.
    pub tips: Tips,
    /// Oldest first.
    pub list: Vec<Preview>,
}

/// A glimpse that has been accepted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Graft {
    glimpse: Glimpse,
    source: SiteId,
    /// What the source held, as far as that can bear on this object.
    knows: Tips,
    /// The entries that its whole preview shows, and that the log lacked.
    needs: Tips,
    /// The source had all the commits that this site had.
    is_informed: bool,
    /// The log did not have the object.
    is_new: bool,
    /// It is only a [latch]. One that needs nothing has been lifted.
    is_latch: bool,
}

/// An entry of this site's that waits for the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Step {
    ops: Vec<Op>,
    /// Its timestamp is later than all that was shown, and is not the one that its entry will have.
    arrival: Arrival,
}

/// The part of a [`Record`] whose object is ahead.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ahead {
    /// The result of all entries held.
    pub logged: Option<Object>,
    /// The numbers of its layers, in order.
    layers: Vec<u64>,
    /// The versions that those supersede.
    pub old: Vec<OldVersion>,
    moves: Moves,
    /// The directories that grafts take it from and to.
    carried: Vec<(ObjectId, ObjectId)>,
}

/// Which layers may move an object. It is narrowed when a move would close a cycle, or cross a barrier.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Moves {
    #[default]
    All,
    Steps,
    None,
}

/// How much a site has ahead of its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lead {
    /// Other sites' changes that it shows early.
    pub grafts: u64,
    /// Its own entries that wait for those.
    pub steps: u64,
    /// Versions that it has adopted, and whose own entries may yet come.
    pub echoes: u64,
    /// No layer has a later timestamp.
    lamport: Lamport,
}

impl Lead {
    /// Whether the site shows anything that its log does not have.
    pub fn has_layers(self) -> bool {
        self.grafts + self.steps > 0
    }
}

impl Glimpse {
    fn seen(&self) -> Seen {
        Seen { object: self.object, version: self.branch.head.id }
    }
}

impl Step {
    fn objects(&self) -> BTreeSet<ObjectId> {
        self.ops.iter().map(|op| op.seen.object).collect()
    }
}

impl Record {
    /// The result of all entries held, without any layer.
    pub(crate) fn into_logged(self) -> Option<Object> {
        self.ahead.map_or(self.object, |ahead| ahead.logged)
    }
}

fn key(row: &[u8], number: u64) -> Key {
    Key::new().bytes(row).number(number)
}

fn moved_key(object: ObjectId) -> Key {
    Key::new().bytes(MOVED_ROW).version(object.0)
}

impl<'a> View<'a> {
    /// See [`Lead`].
    pub fn lead(&self) -> Lead {
        self.header.lead
    }

    /// A view whose objects and old versions are those of the log alone. It is of no use for what is shown.
    pub fn logged(&self) -> View<'a> {
        let mut header = self.header;
        header.lead = Lead::default();
        View::with_header(self.rows, header)
    }

    /// Whether a version is known only from a layer, so that no entry may name it.
    pub fn is_early(&self, seen: Seen) -> bool {
        self.is_ahead(seen.object) && !self.is_logged(seen)
    }

    /// Whether an object has layers.
    pub fn is_ahead(&self, id: ObjectId) -> bool {
        self.lead().has_layers() && self.record(id).ahead.is_some()
    }

    /// The objects that steps have changed. Some come more than once.
    pub fn objects_with_steps(&self) -> impl Iterator<Item = ObjectId> {
        self.steps().flat_map(|(_, step)| step.objects())
    }

    /// Layers are numbered as they are made. This is at least the number of each that there has been.
    pub fn last_layer(&self) -> u64 {
        self.header.serial
    }

    /// The number of the oldest step.
    pub fn first_step(&self) -> Option<u64> {
        self.steps().next().map(|(number, _)| number)
    }

    /// The numbers of the grafts, oldest first, each with its source.
    pub fn graft_sources(&self) -> impl Iterator<Item = (u64, SiteId)> {
        self.grafts().map(|(number, graft)| (number, graft.source))
    }

    /// The versions of an object that only layers supersede.
    pub(crate) fn superseded_early(&self, id: ObjectId) -> Vec<OldVersion> {
        let ahead = self.lead().has_layers().then(|| self.record(id).ahead).flatten();
        ahead.map(|ahead| ahead.old).unwrap_or_default()
    }

    fn is_logged(&self, seen: Seen) -> bool {
        self.logged().branch_of(seen).is_some()
    }

    fn layers_of(&self, id: ObjectId) -> Vec<u64> {
        self.record(id).ahead.map(|ahead| ahead.layers).unwrap_or_default()
    }

    fn has_steps(&self, id: ObjectId) -> bool {
        self.lead().steps > 0 && self.layers_of(id).into_iter().any(|number| self.step(number).is_some())
    }

    fn grafts_of(&self, id: ObjectId) -> impl DoubleEndedIterator<Item = (u64, Graft)> {
        self.grafts_and_latches_of(id).filter(|(_, graft)| !graft.is_latch)
    }

    fn grafts_and_latches_of(&self, id: ObjectId) -> impl DoubleEndedIterator<Item = (u64, Graft)> {
        self.layers_of(id).into_iter().filter_map(|number| Some((number, self.graft(number)?)))
    }

    fn graft(&self, number: u64) -> Option<Graft> {
        load(self.rows, Table::Meta, key(GRAFT_ROW, number))
    }

    fn step(&self, number: u64) -> Option<Step> {
        load(self.rows, Table::Meta, key(STEP_ROW, number))
    }

    fn grafts(&self) -> impl Iterator<Item = (u64, Graft)> {
        self.numbered(GRAFT_ROW, self.lead().grafts)
    }

    fn steps(&self) -> impl Iterator<Item = (u64, Step)> {
        self.numbered(STEP_ROW, self.lead().steps)
    }

    fn numbered<T: DeserializeOwned>(
        &self,
        row: &'static [u8],
        count: u64,
    ) -> impl Iterator<Item = (u64, T)> {
        let rows = (count > 0).then(|| self.rows.scan(Table::Meta, row, row)).into_iter().flatten();
        rows.map(|(key, value)| (Key::split_number(&key[row.len()..]).0, decode_row(Table::Meta, &value)))
    }
}

impl Tree<'_> {
    /// Changes which layers an object has. [`Self::refold`] must follow.
    fn edit_layers(&mut self, id: ObjectId, edit: impl FnOnce(&mut Ahead)) {
        let mut record = self.view().record(id);
        let begin = || Box::new(Ahead { logged: record.object.clone(), ..Ahead::default() });
        edit(record.ahead.get_or_insert_with(begin));
        self.store(id, record);
    }

    fn refold(&mut self, id: ObjectId) {
        let (logged, tentative) = self.view().object_and_status(id);
        self.replace(id, logged, tentative);
    }

    /// [`Self::refold`] must follow.
    fn push_graft(&mut self, graft: &Graft) {
        // Its number may become its version's serial, and a handle follows only to a greater one.
        self.header.serial = self.header.serial.max(graft.glimpse.branch.head.id.serial);
        let number = self.header.next_serial();
        self.txn.put(Table::Meta, key(GRAFT_ROW, number), graft);
        self.header.lead.grafts += 1;
        self.edit_layers(graft.glimpse.object, |ahead| ahead.layers.push(number));
    }

    fn remove_graft(&mut self, number: u64, object: ObjectId) {
        self.txn.delete(Table::Meta, key(GRAFT_ROW, number));
        self.edit_layers(object, |ahead| ahead.layers.retain(|it| *it != number));
        self.refold(object);
        self.land_uncovered(object);
        self.prune_unread(object);
        self.count(|lead| lead.grafts -= 1);
    }

    /// Once a layer has gone or a state has been adopted, an older version may be the one to show. It needs no fetching if it has no bytes, or a step made it.
    pub fn land_uncovered(&mut self, object: ObjectId) {
        let view = self.view();
        let record = view.record(object);
        let Some(shown) =
            record.object.as_ref().filter(|_| record.living().any(|it| !record.head_is_here(it)))
        else {
            return;
        };
        let steps = view.layers_of(object).into_iter().filter_map(|number| view.step(number));
        let own = Vec::from_iter(steps.flat_map(|step| step.ops).filter_map(|op| op.made()));
        let heads = record.living().map(|it| Seen { object, version: it.head.id });
        let is_here = |seen: &Seen| {
            own.contains(seen)
                || view.find(shown, *seen).is_some_and(|it| it.version.body.bytes_apart().is_none())
        };
        for seen in
            Vec::from_iter(heads.chain(view.superseded(object).take(fold::MOST_SEARCHED)).filter(is_here))
        {
            if !self.view().has_landed(seen) {
                self.land(seen);
            }
        }
    }

    fn count(&mut self, change: impl FnOnce(&mut Lead)) {
        change(&mut self.header.lead);
        if !self.header.lead.has_layers() {
            self.header.lead.lamport = Lamport(0);
        }
    }

    /// Shows the log alone. This loses saves, so it is only for a copy of the rows that is to be another site's.
    pub fn forget_layers(&mut self) {
        let view = self.view();
        let objects = view.grafts().map(|(_, graft)| graft.glimpse.object).chain(view.objects_with_steps());
        for id in BTreeSet::from_iter(objects) {
            self.edit_layers(id, |ahead| ahead.layers.clear());
            self.refold(id);
        }
        for row in [GRAFT_ROW, STEP_ROW, ECHO_ROW] {
            let keys = Vec::from_iter(self.rows().scan(Table::Meta, row, row).map(|(key, _)| key));
            keys.into_iter().for_each(|key| self.txn.delete(Table::Meta, key));
        }
        self.header.lead = Lead::default();
    }
}
