//! Translates what the commits gave. The result depends on nothing else, but for which versions have landed.

use anyhow::Result;
use hawser_model::{FleetChange, Genesis, Member, ObjectId, Succession, Tenure, Time};
use hawser_replica::Point;
use hawser_replica::outset::{self, Outset, Standing};
use hawser_store::Store;
use hawser_tree::storage::{Key, Rows, Table, Txn};
use hawser_tree::{Branch, Dismissal, Object, OldVersion, Version};

use crate::old;

const ROWS_AT_ONCE: usize = 1024;

/// Returns the records that have tentative changes or a draft.
pub fn convert(
    rows: &dyn Rows,
    site: &old::Site,
    genesis: &Genesis,
    now: Time,
    store: &mut Store,
) -> Result<Vec<(ObjectId, old::Record)>> {
    let mut unsettled = Vec::new();
    // Directories first, so that a file finds those above it.
    for directories in [true, false] {
        let mut records = rows.scan(Table::Objects, &[], &[]).peekable();
        while records.peek().is_some() {
            let mut objects = Vec::new();
            for (key, value) in records.by_ref().take(ROWS_AT_ONCE) {
                let (id, mut record) = (Key::split_object(&key).0, old::decode::<old::Record>(&value)?);
                let branches = if record.tentative {
                    old::load(rows, Table::Bases, &key)?.flatten()
                } else {
                    record.object.take()
                };
                let object =
                    branches.map(|branches| Object { branches: branches.into_iter().map(branch).collect() });
                if let Some(object) = object.filter(|object| object.is_directory() == directories) {
                    let landed = record.landed.iter().map(|(version, ..)| *version).collect();
                    objects.push(Standing {
                        id,
                        superseded: superseded(rows, &key, &object)?,
                        object,
                        landed,
                    });
                }
                if directories && (record.tentative || record.sketch.is_some()) {
                    unsettled.push((id, record));
                }
            }
            store.commit(outset::put_objects(store.snapshot(), now, objects), &[])?;
        }
    }
    let outset = Outset {
        point: Point { csn: site.head.csn, chain: site.head.chain },
        lamport: site.head.committed_lamport,
        origins: site.origins.iter().map(|(origin, row)| (*origin, row.committed, row.forgotten)).collect(),
        deeds: deeds(site, genesis),
        members: site.members.clone(),
    };
    let rows = store.snapshot().clone();
    outset::begin_log(&rows, now, &outset).try_for_each(|changes| store.commit(changes, &[]))?;
    Ok(unsettled)
}

/// An old version had no attributes of its own, and was shown with its file's.
fn superseded(rows: &dyn Rows, key: &[u8], object: &Object) -> Result<Vec<OldVersion>> {
    let mut versions = Vec::new();
    let has_any = object.branches.iter().any(|branch| branch.head.depth > 0);
    for (_, value) in has_any.then(|| rows.scan(Table::Versions, key, key)).into_iter().flatten() {
        let old::OldVersion { branch, version: found } = old::decode(&value)?;
        if let Some(Branch { attrs, place, .. }) =
            object.branches.get(branch).filter(|it| found.depth < it.head.depth)
        {
            versions.push(OldVersion {
                branch,
                version: version(found),
                attrs: attrs.clone(),
                parent: place.parent,
            });
        }
    }
    Ok(versions)
}

fn branch(old: old::Branch) -> Branch {
    let old::Branch {
        fork,
        place,
        arrival,
        pinned_from,
        attrs,
        head,
        fallback,
        dismissed,
        late_touch,
        notes,
        doubts,
    } = old;
    let lamport = head.lamport.max(arrival.lamport);
    let dismissed = dismissed.map(|old::Dismissal { depth, by, forgotten, absorbed }| Dismissal {
        depth,
        by,
        lamport,
        forgotten,
        absorbed,
    });
    Branch {
        fork,
        pinned_from,
        fallback,
        dismissed,
        late_touch,
        notes,
        doubts,
        ..Branch::new(place, arrival, attrs, version(head))
    }
}

fn version(
    old::Version { id, depth, body, mtime, by, lamport, claim, apart, stored, dropped }: old::Version,
) -> Version {
    let (concealed_by, confined_to, layer) = Default::default();
    Version {
        id,
        depth,
        body,
        mtime,
        by,
        lamport,
        claim,
        apart,
        stored,
        dropped,
        concealed_by,
        confined_to,
        written_by: None,
        lapsed: false,
        repeat_of: None,
        layer,
        same_as: None,
    }
}

/// Changes that give the fleet as it stands.
fn deeds(site: &old::Site, genesis: &Genesis) -> Vec<FleetChange> {
    let (office, during) = (&site.office, Tenure::first(genesis.primary.id));
    let admissions = site
        .members
        .iter()
        .map(|member| FleetChange::Admit(Member { addresses: Vec::new(), ..member.clone() }));
    let heirs = office
        .holders
        .iter()
        .copied()
        .map(Some)
        .chain([None])
        .map(|heir| Succession::Nominate { during, heir });
    admissions
        .chain(
            heirs
                .chain([Succession::HandOver(site.header.tenure.convert(genesis))])
                .map(FleetChange::Succession),
        )
        .chain(office.retired.iter().copied().map(FleetChange::Retire))
        .chain(office.generations.iter().map(|&(site, generation)| FleetChange::Rekey(site, generation)))
        .chain(site.retention_seconds.map(|seconds| FleetChange::Retain { seconds }))
        .collect()
}

/// Filling the directories has changed their times. Those rows have kept their form.
pub fn date_directories(rows: &dyn Rows, store: &mut Store) -> Result<()> {
    let converted = store.snapshot().clone();
    let mut keys =
        converted.scan(Table::Listed, &[], &[]).chain(rows.scan(Table::Listed, &[], &[])).peekable();
    while keys.peek().is_some() {
        let mut txn = Txn::new(&converted);
        for (key, _) in keys.by_ref().take(ROWS_AT_ONCE) {
            match old::load::<Time>(rows, Table::Listed, &key)? {
                Some(time) => txn.put(Table::Listed, key, &time),
                None => txn.delete(Table::Listed, key),
            }
        }
        store.commit(txn.into_changes(), &[])?;
    }
    Ok(())
}
