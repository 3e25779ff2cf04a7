//! Giving a site that has just been started a state that no log of this format has led to.
//!
//! The result is what a site would have that had made those commits, and truncated them all. So call [`put_objects`] for
//! every object, then [`begin_log`], and then [`log`] for whatever is tentative.

use hawser_model::{FleetChange, Lamport, Member, ObjectId, Op, Origin, Seen, Time, VersionId, codec};
use hawser_tree::storage::{Changes, Key, Rows, Table, Txn};
use hawser_tree::{Object, OldVersion, Tree, View};

use crate::charter::Charter;
use crate::log::{HEAD_KEY, Head, OriginRow, Tip};
use crate::reclaim::{Agreed, Floor};
use crate::sum::Addend;
use crate::transfer::{stamps, sum_of_objects};
use crate::writer::Writer;
use crate::{Chain, Point, Term};

const BUCKETS_AT_ONCE: usize = 1024;

/// One object, as the commits have left it.
pub struct Standing {
    /// Which.
    pub id: ObjectId,
    /// Its state.
    pub object: Object,
    /// Its old versions.
    pub superseded: Vec<OldVersion>,
    /// The versions whose bytes are here. Any that it does not have are passed over.
    pub landed: Vec<VersionId>,
}

/// All else that the commits gave. Sites with the same `point` must have the same, but for `members`.
pub struct Outset {
    /// The last of them.
    pub point: Point,
    /// Their greatest timestamp.
    pub lamport: Lamport,
    /// Each origin, with how many of its entries are committed, and the greatest serial that is forgotten.
    pub origins: Vec<(Origin, u64, u64)>,
    /// The changes to the fleet, in order.
    pub deeds: Vec<FleetChange>,
    /// With their addresses.
    pub members: Vec<Member>,
}

/// Shows some committed objects.
pub fn put_objects(rows: &dyn Rows, now: Time, objects: Vec<Standing>) -> Changes {
    let mut tree = Tree::open(rows, now);
    for Standing { id, object, superseded, landed } in objects {
        superseded.iter().for_each(|old| tree.keep_old_version(id, old));
        tree.replace(id, Some(object), None, false);
        landed.into_iter().for_each(|version| drop(tree.land(Seen { object: id, version })));
    }
    tree.finish().0
}

/// Has the log begin after those commits. Make all the changes, in order.
pub fn begin_log<'a>(
    rows: &'a dyn Rows,
    now: Time,
    outset: &Outset,
) -> impl Iterator<Item = Changes> + use<'a> {
    let (&Outset { point, lamport, .. }, mut tree) = (outset, Tree::open(rows, now));
    let (mut sum, charter) =
        (sum_of_objects(rows, false), Charter::of(tree.view().genesis().primary.id, &outset.deeds));
    charter.adopt(&mut tree);
    sum.add(charter.addends());
    outset.members.iter().for_each(|member| tree.put_member(member));
    let tip = Tip { lamport, ..Tip::default() };
    for &(origin, committed, forgotten) in outset.origins.iter().filter(|(_, committed, _)| *committed > 0) {
        let row = OriginRow { held: committed, committed, tip, committed_tip: tip, forgotten };
        tree.txn().put(Table::Origins, Key::new().origin(origin), &row);
        sum.add(Addend::origin(origin, row));
    }
    sum.store(tree.txn());
    Floor { point, claim: None }.store(tree.txn());
    Agreed { truncated: point, ..Agreed::default() }.store(tree.txn());
    let (Point { csn, chain }, tenure, head) = (point, tree.view().regime().tenure, Head::load(rows));
    let (term, opened_in) = (Term { tenure, ..head.term }, Some(tenure));
    tree.txn().put(
        Table::Meta,
        HEAD_KEY,
        &Head { csn, chain, term, opened_in, lamport, last_change: csn, committing: false, ..head },
    );
    [tree.finish().0].into_iter().chain(stamp_buckets(rows))
}

/// Stamps each bucket by what is in it, so that two sites compare only those that differ.
fn stamp_buckets(rows: &dyn Rows) -> impl Iterator<Item = Changes> {
    let mut objects = View::objects_from(rows, ObjectId::ROOT).peekable();
    std::iter::from_fn(move || {
        let mut txn = objects.peek().map(|_| Txn::new(rows))?;
        for _ in 0..BUCKETS_AT_ONCE {
            let Some(bucket) = objects.peek().map(|(id, ..)| stamps::bucket_of(*id)) else { break };
            let mut chain = Chain::default();
            while let Some((id, object, _)) = objects.next_if(|(id, ..)| stamps::bucket_of(*id) == bucket) {
                let has_old = object.iter().flat_map(|it| &it.branches).any(|branch| branch.head.depth > 0);
                let old = has_old.then(|| Vec::from_iter(View::old_versions_from(rows, id, None)));
                chain = chain.with_entry(&codec::encode(&(id, object, old)));
            }
            stamps::store(&mut txn, bucket, chain);
        }
        Some(txn.into_changes())
    })
}

/// Logs an entry that `uid` made `at` that time. The bytes of the versions in `landed` are here.
pub fn log(rows: &dyn Rows, at: Time, uid: u32, ops: Vec<Op>, landed: &[Seen]) -> Changes {
    let mut tree = Tree::open(rows, at);
    let mut writer = Writer::open(&tree);
    writer.write(&mut tree, uid, ops, None);
    landed.iter().for_each(|seen| drop(tree.land(*seen)));
    writer.finish(&mut tree);
    tree.finish().0
}
