//! Logs again, as this site's own, all that it showed and did not know to be committed: tentative entries, and then drafts.
//!
//! Their versions get new ids. So a save that the primary had committed after all is made twice, as by a restored site. The
//! two merge while they are equal, and otherwise one is a conflict copy. Nothing is lost either way.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use hawser_model::{Action, AttrChange, Lamport, ObjectId, Op, Origin, Place, Seen, Time, VersionId};
use hawser_replica::outset;
use hawser_store::Store;
use hawser_tree::View;
use hawser_tree::storage::{Key, Rows, Table};

use crate::old::{self, Before, Face};

/// What becomes one entry.
struct Step {
    at: Time,
    uid: u32,
    is_own: bool,
    ops: Vec<Op>,
}

pub fn log_again(
    rows: &dyn Rows,
    site: &old::Site,
    records: Vec<(ObjectId, old::Record)>,
    now: Time,
    store: &mut Store,
) -> Result<()> {
    let (mut here, mut drafts) = (HashSet::new(), Vec::new());
    for (object, record) in records {
        here.extend(record.landed.iter().map(|(version, ..)| *version));
        let slots =
            record.sketch.into_iter().filter(|sketch| sketch.draft.is_some()).flat_map(|sketch| sketch.slots);
        drafts.extend(slots.map(|slot| seal(object, slot, now)));
    }
    here.extend(drafts.iter().flat_map(made));
    let mut steps = tentative(rows, site)?;
    steps.extend(parents_first(drafts));
    drop_what_never_landed(&mut steps, &here);

    let mut names = NewNames { origin: View::new(store.snapshot()).origin(), given: HashMap::new() };
    for Step { at, uid, mut ops, .. } in steps.into_iter().filter(|step| !step.ops.is_empty()) {
        let mut landed = Vec::new();
        for op in &mut ops {
            let is_here = op.made().is_some_and(|made| here.contains(&made.version));
            names.rename(op);
            landed.extend(op.made().filter(|_| is_here));
        }
        store.commit(outset::log(store.snapshot(), at, uid, ops, &landed), &[])?;
    }
    Ok(())
}

/// In the order in which the site showed them.
fn tentative(rows: &dyn Rows, site: &old::Site) -> Result<Vec<Step>> {
    let mut entries = Vec::new();
    for (origin, row) in &site.origins {
        let prefix = Key::new().origin(*origin);
        for (_, value) in
            rows.scan(Table::Log, prefix.as_ref(), prefix.clone().number(row.committed + 1).as_ref())
        {
            for encoded in old::decode::<old::Entries>(&value)?.encoded {
                entries.extend(
                    Some(old::decode::<old::Entry>(&encoded)?).filter(|entry| entry.id.seq > row.committed),
                );
            }
        }
    }
    entries.sort_by_key(|entry| (entry.lamport, entry.id.origin));
    let step = |entry: old::Entry| Step {
        at: Time::from_parts(entry.wall_seconds, 0),
        uid: entry.uid,
        is_own: entry.id.origin.site == site.header.origin.site,
        ops: entry
            .ops
            .into_iter()
            .filter_map(|(seen, old)| Some(Op { seen, action: action(old)? }))
            .collect(),
    };
    Ok(entries.into_iter().map(step).collect())
}

/// `None` for word of who holds which bytes, which the sites find out anew.
fn action(old: old::Action) -> Option<Action> {
    use old::Action::*;
    Some(match old {
        Create { place, body, mtime, attrs } => Action::Create { place, body, mtime, attrs },
        Write { version, body, mtime } => Action::Write { version, body, mtime },
        Move { from, to, pin } => Action::Move { from, to, pin, passage: Default::default() },
        Delete { from } => Action::Delete { from },
        SetAttrs(changes) => Action::SetAttrs(changes),
        Claim { apart } => Action::Claim { apart },
        Close { site, seconds } => Action::Close { site, seconds },
        Absorb => Action::Absorb,
        Stored | Dropped | Lack { .. } | Abandon | Forget | Missing => return None,
    })
}

/// The difference that a draft has made to one thing.
fn seal(object: ObjectId, old::Slot { before, now, vacancies, absorbed, .. }: old::Slot, at: Time) -> Step {
    let remover = vacancies.last().map(|(uid, _)| *uid);
    let uid = remover.or(now.as_ref().map(|face| face.author.uid)).unwrap_or(0);
    let write = |seen, now: &Face| Op {
        seen,
        action: Action::Write { version: now.seen.version, body: now.body.clone(), mtime: now.mtime },
    };
    let ops = match (before, now) {
        (Before::New | Before::Unshown(_), None) => Vec::new(),
        (Before::New, Some(Face { place, body, mtime, attrs, .. })) => {
            vec![Op {
                seen: Seen { object, version: object.0 },
                action: Action::Create { place, body, mtime, attrs },
            }]
        }
        (Before::Unshown(version), Some(now)) => vec![write(Seen { object, version }, &now)],
        (Before::Shown(before), None) => {
            vec![Op {
                seen: before.seen,
                action: if absorbed { Action::Absorb } else { Action::Delete { from: before.place } },
            }]
        }
        (Before::Shown(before), Some(now)) => {
            let is_saved = now.seen != before.seen;
            let mut changes = before.attrs.changes_to(&now.attrs);
            changes.extend((!is_saved && now.mtime != before.mtime).then_some(AttrChange::Mtime(now.mtime)));
            let (from, to, pin) = (before.place, now.place.clone(), now.pinned_from.is_some());
            let actions = [
                (from != to).then(|| Action::Move { from, to, pin, passage: Default::default() }),
                (!changes.is_empty()).then_some(Action::SetAttrs(changes)),
                (![before.claim, Lamport(0)].contains(&now.claim))
                    .then_some(Action::Claim { apart: now.apart }),
            ];
            let rest = actions.into_iter().flatten().map(|action| Op { seen: now.seen, action });
            is_saved.then(|| write(before.seen, &now)).into_iter().chain(rest).collect()
        }
    };
    Step { at, uid, is_own: true, ops }
}

fn made(step: &Step) -> impl Iterator<Item = VersionId> {
    step.ops.iter().filter_map(|op| Some(op.made()?.version))
}

fn places(op: &mut Op) -> Vec<&mut Place> {
    match &mut op.action {
        Action::Create { place, .. } | Action::Delete { from: place } => vec![place],
        Action::Move { from, to, .. } => vec![from, to],
        _ => Vec::new(),
    }
}

fn parents_first(mut drafts: Vec<Step>) -> Vec<Step> {
    let mut ordered = Vec::new();
    loop {
        let (unmade, done): (HashSet<_>, _) = (drafts.iter().flat_map(made).collect(), ordered.len());
        let is_ready =
            |step: &mut Step| step.ops.iter_mut().flat_map(places).all(|it| !unmade.contains(&it.parent.0));
        ordered.extend(drafts.extract_if(.., is_ready));
        if ordered.len() == done {
            return ordered.into_iter().chain(drafts).collect();
        }
    }
}

/// This site cannot answer for another's version whose bytes it lacks, unless one that it has was made from that.
fn drop_what_never_landed(steps: &mut [Step], here: &HashSet<VersionId>) {
    let (mut needed, mut dropped) = (here.clone(), HashSet::new());
    for (op, is_own) in steps.iter().flat_map(|step| step.ops.iter().map(|op| (op, step.is_own))).rev() {
        match op.made() {
            Some(made) if !is_own && !needed.contains(&made.version) => dropped.insert(made.version),
            None if !is_own => false,
            _ => needed.insert(op.seen.version),
        };
    }
    let is_dropped = |op: &Op| dropped.contains(&op.made().unwrap_or(op.seen).version);
    steps.iter_mut().for_each(|step| step.ops.retain(|op| !is_dropped(op)));
}

struct NewNames {
    origin: Origin,
    given: HashMap<VersionId, VersionId>,
}

impl NewNames {
    fn rename(&mut self, op: &mut Op) {
        let next = VersionId { origin: self.origin, serial: self.given.len() as u64 + 1 };
        self.given.extend(op.made().map(|made| (made.version, next)));
        let rename = |id: &mut VersionId| *id = *self.given.get(id).unwrap_or(id);
        [&mut op.seen.object.0, &mut op.seen.version].into_iter().for_each(rename);
        places(op).into_iter().for_each(|place| rename(&mut place.parent.0));
        if let Action::Write { version, .. } = &mut op.action {
            rename(version);
        }
    }
}
