//! The entries that a primary commits just before and just after a void one.
//!
//! Invariant: each living branch that the entry names has the same bytes, place and attributes after them as before them,
//! unless its newest version is itself a void one of the same life.
//!
//! | The entry | Before it | After it |
//! |---|---|---|
//! | saves over a file | the file is saved again, so the entry forks it | |
//! | claims the file's name for its save | the file is saved again, and claims it too | |
//! | deletes a file | the file is kept, so the delete gives way | |
//! | removes a directory, moves something, sets attributes or closes a record of unread work | | that is undone |
//! | makes or moves something of its own | | that yields the name to any other that wants it |
//!
//! Only what keeps people out is left standing: a narrower mode, or a move into a closed directory. Honest people may have
//! saved private work behind that, which the primary has yet to hear of.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{
    Action, AttrChange, Attrs, Barriers, Entry, Lamport, Level, MAX_OPS_PER_ENTRY, ObjectId, Op, Passage,
    Seen, VersionId, codec,
};
use hawser_tree::{Branch, Journal, Tree};

use super::forecast::Forecast;
use crate::BatchError;
use crate::writer::{MAX_ENTRY_BYTES, Writer};

/// What has yet to follow a void entry.
pub(super) struct Shield {
    way_back: Vec<Op>,
    /// Only the primary may say these, so a site whose takeover is not committed yet logs them behind that.
    after_takeover: Vec<Op>,
    /// Those name nothing later.
    after: Lamport,
}

/// A branch that the entry may not change, as it is before it.
struct Ward {
    object: ObjectId,
    index: usize,
    branch: Branch,
}

impl Shield {
    /// Commits what must come before `entry`. Its origin's entries have been void `since` some timestamp.
    pub fn raise(
        writer: &mut Writer,
        tree: &mut Tree,
        entry: &Entry,
        since: Lamport,
    ) -> Result<Self, BatchError> {
        writer.show_now(tree)?;
        let named = |is_it: fn(&Action) -> bool| {
            BTreeSet::from_iter(entry.ops.iter().filter(|op| is_it(&op.action)).map(|op| op.seen))
        };
        let (replaced, deleted) = (named(takes_bytes_away), named(|it| matches!(it, Action::Delete { .. })));
        let (origin, tip) = writer.side_origin(tree);
        let (mut ops, mut here, mut serial, mut after) = (Vec::new(), Vec::new(), tip.serial, Lamport(0));
        let before = wards(tree, entry, since);
        let displaced = displaced(&before, &named(|it| matches!(it, Action::Claim { .. })), || {
            Forecast::new(tree).with(entry, writer.head.csn.next())
        });
        for ward in before {
            after = after.max(ward.branch.head.lamport);
            if replaced.contains(&ward.head()) || displaced.contains(&ward.head()) {
                serial += 1;
                let again = Seen { object: ward.object, version: VersionId { origin, serial } };
                let is_here =
                    ward.branch.head.body.bytes_apart().is_none() || tree.view().holds_bytes_of(ward.head());
                here.extend(is_here.then_some(again));
                ops.extend(ward.save_again(tree, again));
                if displaced.contains(&ward.head()) {
                    ops.push(Op { seen: again, action: Action::Claim { apart: false } });
                    // No timestamp may be skipped. An equal one will do, since the entry's fork arrives later.
                    after = after.max(Lamport(entry.lamport.0.saturating_sub(1)));
                }
            } else if deleted.contains(&ward.head()) && !ward.branch.head.body.is_directory() {
                ops.push(Op { seen: ward.head(), action: Action::Keep });
            }
        }
        if commit(writer, tree, ops, after, false)? {
            writer.tail.keep_with_next();
        }
        writer.show_now(tree)?;
        here.into_iter().for_each(|version| tree.land_again(version));

        let (forecast, mut way_back) = (Forecast::new(tree).with(entry, writer.head.csn.next()), Vec::new());
        for ward in wards(tree, entry, since) {
            way_back
                .extend(ward.way_back(&forecast).into_iter().map(|action| Op { seen: ward.head(), action }));
            after = after.max(ward.branch.head.lamport).max(ward.branch.arrival.lamport);
        }
        let is_open = |seen: &Seen| tree.view().unread_record(*seen).is_some_and(|it| it.is_open);
        let closed = named(|it| *it == Action::Reviewed).into_iter().filter(is_open);
        way_back.extend(closed.map(|seen| Op { seen, action: Action::Unread }));
        let mut after_takeover = Vec::new();
        if tree.view().level() >= Level::VOID_NEWCOMERS {
            let ops = if Writer::may_speak_aside(tree) { &mut way_back } else { &mut after_takeover };
            for (seen, saved_at) in newcomers(&forecast, entry, since) {
                ops.push(Op { seen, action: Action::Yield });
                after = after.max(saved_at);
            }
        }
        Ok(Self { way_back, after_takeover, after: after.max(entry.lamport) })
    }

    /// Commits what must follow the entry.
    pub fn lower(self, writer: &mut Writer, tree: &mut Tree) -> Result<(), BatchError> {
        commit(writer, tree, self.way_back, self.after, true)?;
        for ops in self.after_takeover.chunks(MAX_OPS_PER_ENTRY) {
            writer.show_now(tree)?;
            writer.append(tree, 0, ops.into());
        }
        Ok(())
    }
}

impl Ward {
    fn head(&self) -> Seen {
        Seen { object: self.object, version: self.branch.head.id }
    }

    /// More than one operation, by which other sites notice that they have the bytes.
    fn save_again(&self, tree: &Tree, again: Seen) -> Vec<Op> {
        let Branch { head, attrs, place, trail, .. } = &self.branch;
        let write = Action::Write { version: again.version, body: head.body.clone(), mtime: head.mtime };
        let attrs = tree.view().attrs_for_reuse(head, attrs.clone(), place.parent);
        let mut ops = vec![
            Op { seen: self.head(), action: write },
            Op { seen: again, action: Action::ReplaceAttrs(attrs) },
        ];
        if trail.as_ref().is_some_and(|trail| !trail.has_strayed) {
            ops.push(Op { seen: again, action: Action::SavedAt(place.clone()) });
        }
        ops
    }

    /// What makes the branch as it was, from what it is going to be.
    fn way_back(&self, forecast: &Forecast) -> Vec<Action> {
        let Some(now) = &forecast.object(self.object).and_then(|it| it.branches.into_iter().nth(self.index))
        else {
            return Vec::new();
        };
        let (was, mut actions) = (&self.branch, Vec::new());
        let go_to = |to: &Branch, passage| Action::Move {
            from: now.place.clone(),
            to: to.place.clone(),
            pin: false,
            passage,
        };
        if now.removal().is_some() {
            actions.push(if now.head.body.is_directory() {
                go_to(now, Passage::default())
            } else {
                Action::Keep
            });
        }
        if now.place != was.place {
            let [left, entered] = [now, was].map(|it| forecast.barriers(it.place.parent));
            let (renewals, relied_on): (Barriers, Barriers) =
                now.guarding.relied_on.iter().partition(|it| it.is_renewal());
            if left.is_subset(&entered) && relied_on.is_subset(&entered)
                || now.place.parent == was.place.parent
            {
                actions.push(go_to(was, Passage { left: &left | &renewals, entered }));
            }
        }
        let mut changes = now.attrs.changes_to(&attrs_to_restore(was, now));
        changes.extend((now.head.mtime != was.head.mtime).then_some(AttrChange::Mtime(was.head.mtime)));
        actions.extend((!changes.is_empty()).then_some(Action::SetAttrs(changes)));
        actions
    }
}

/// Those that it had, but for any right to read that has been taken away.
fn attrs_to_restore(was: &Branch, now: &Branch) -> Attrs {
    let barrier = if was.head.body.is_directory() { Attrs::barrier } else { Attrs::file_barrier };
    match barrier(&now.attrs) {
        Some(new) if Some(new) != barrier(&was.attrs) => was.attrs.no_wider_than(&now.attrs),
        _ => was.attrs.clone(),
    }
}

/// Whether it replaces the version that it names, or keeps people from its bytes. None of these does that to an older version.
fn takes_bytes_away(action: &Action) -> bool {
    matches!(action, Action::Write { .. } | Action::Absorb | Action::Dropped | Action::Confine(_))
}

/// The heads of those `wards` that would lose their names to the versions which `claim` them.
fn displaced<'t, 'a: 't>(
    wards: &[Ward],
    claim: &BTreeSet<Seen>,
    forecast: impl FnOnce() -> Forecast<'t, 'a>,
) -> BTreeSet<Seen> {
    let forecast = LazyCell::new(forecast);
    let precedence = |ward: &&Ward| {
        let Branch { head, arrival, .. } = &ward.branch;
        (Reverse(Some(head.claim).filter(|claim| *claim >= arrival.lamport)), arrival.rank(), head.id)
    };
    let holder = |seen: &Seen| {
        let rival =
            forecast.object(seen.object)?.branches.into_iter().find(|it| it.head.id == seen.version)?;
        wards
            .iter()
            .filter(|ward| ward.branch.place == rival.place && ward.object == seen.object)
            .min_by_key(precedence)
    };
    claim
        .iter()
        .filter_map(holder)
        .filter(|ward| !ward.branch.head.body.is_directory())
        .map(Ward::head)
        .collect()
}

/// Whether its newest version is a void one of the same life as `entry`.
fn is_own(branch: &Branch, entry: &Entry, since: Lamport) -> bool {
    branch.head.id.origin == entry.id.origin && branch.head.lamport >= since
}

/// What `entry` is going to bring to a name, with the timestamp of each: its own things, and the removed directories that
/// are shown again for their sake.
fn newcomers(forecast: &Forecast, entry: &Entry, since: Lamport) -> BTreeMap<Seen, Lamport> {
    let (mut found, mut parents) = (BTreeMap::new(), BTreeSet::new());
    for object in BTreeSet::from_iter(entry.ops.iter().map(|op| op.seen.object)) {
        for branch in forecast.object(object).into_iter().flat_map(|it| it.branches) {
            let has_rank = !branch.arrival.yields || branch.head.claim == entry.lamport;
            if has_rank && branch.removal().is_none() && is_own(&branch, entry, since) {
                found.insert(Seen { object, version: branch.head.id }, branch.head.lamport);
                parents.insert(branch.place.parent);
            }
        }
    }
    for parent in parents {
        let removed = forecast.upwards(parent).take_while(|it| it.removal().is_some());
        // `Recovered/` and `Quarantine/` come from no entry.
        for Branch { head, .. } in removed.filter(|it| !it.arrival.yields && it.head.lamport > Lamport(0)) {
            found.insert(Seen { object: ObjectId(head.id), version: head.id }, head.lamport);
        }
    }
    found
}

/// Each directory comes before those inside it, so that moving them back closes no loop.
fn wards(tree: &Tree, entry: &Entry, since: Lamport) -> Vec<Ward> {
    let (present, mut wards) = (Forecast::new(tree), Vec::new());
    for object in BTreeSet::from_iter(entry.ops.iter().map(|op| op.seen.object)) {
        let branches = present.object(object).into_iter().flat_map(|it| it.branches).enumerate();
        let others = branches.filter(|(_, it)| it.removal().is_none() && !is_own(it, entry, since));
        wards.extend(others.map(|(index, branch)| Ward { object, index, branch }));
    }
    wards.sort_by_cached_key(|it| {
        it.branch.head.body.is_directory().then(|| present.upwards(it.object).count())
    });
    wards
}

/// Commits `ops`, which name nothing that is later than `after`. Returns whether they were one entry: only then
/// do they surely fit in a batch with the void one, which they may `follow`.
fn commit(
    writer: &mut Writer,
    tree: &mut Tree,
    ops: Vec<Op>,
    after: Lamport,
    follow: bool,
) -> Result<bool, BatchError> {
    let (mut entries, mut bytes) = (Vec::<Vec<Op>>::new(), 0);
    for op in ops {
        if entries.last().is_none_or(|last| bytes >= MAX_ENTRY_BYTES || last.len() == MAX_OPS_PER_ENTRY) {
            entries.push(Vec::new());
            bytes = 0;
        }
        bytes += codec::encode(&op).len();
        entries.last_mut().expect("just made sure").push(op);
    }
    let is_one = entries.len() == 1;
    if is_one && follow {
        writer.tail.keep_with_next();
    }
    entries.into_iter().try_for_each(|ops| writer.commit_aside(tree, ops, after))?;
    Ok(is_one)
}
