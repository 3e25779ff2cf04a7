//! Compares a site with the naive reference.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, HashSet};

use hawser_model::{Action, Entry, EntryId, Level, Seen, Time};
use hawser_replica::{Command, Log, execute};
use hawser_tree::storage::{Rows, Txn};
use hawser_tree::{Ino, View};

use super::World;
use super::site::{Disk, Site};
use super::users::clearing_up;
use crate::check::finality::{Committed, Standing};
use crate::check::logs::version_made;
use crate::check::waits::meets_lock;
use crate::check::{Checked, Promise, ensure, posix, replica};
use crate::history::SiteIndex;
use crate::reference::{Naming, Reference, Thing, Withdrawals};
use crate::shown::{Node, Tree};

impl World {
    /// The reference knows nothing of drafts, so it is compared with what sealing them all would give.
    /// That in turn must be what is shown now, unless a draft hides what another site did. Nor does it
    /// know of forgotten versions that are still shown, so on the copy their successors land, nor of locks, so those end.
    pub(super) fn watch_replica(&mut self, index: SiteIndex, now: Time) -> Checked {
        let Site { disk, shown, .. } = &mut self.sites[index];
        disk.ever_shown.extend(shown.nodes().flat_map(|node| &node.members));
        let site = &self.sites[index];
        let drafts = self.view(index).drafts();
        let awaits_lock = self.view(index).locks_awaited().next().is_some();
        let is_frozen = self.view(index).totals().frozen > 0 || awaits_lock;
        let (rows, forks) = site.let_all_through(now);
        let mut here = Cow::Borrowed(&site.disk.here);
        if !forks.is_empty() {
            self.tally.count("shown: a forgotten version, until its successor lands");
            here.to_mut().extend(&forks);
        }
        let view = View::new(&rows);
        ensure!(
            view.drafts().is_empty(),
            Promise::Reference,
            "a draft cannot be sealed: {:?}",
            view.drafts()
        );
        let resealed =
            (!drafts.is_empty() || !forks.is_empty() || is_frozen).then(|| Tree::read(&view)).transpose()?;
        let tree = resealed.as_ref().unwrap_or(&site.shown);
        let mut waiting = Cow::Borrowed(&site.disk.waiting);
        if !forks.is_empty() || awaits_lock {
            waiting = Cow::Owned(self.still_waiting(index, &view, &here, [&[], &[]]));
        }
        let (reference, expected, withdrawals) = self.reference(&rows, &site.disk, &here, &waiting);
        replica::equals_reference(&view, tree, &expected)?;
        replica::misses_the_same(&view, &reference.missing())?;
        replica::has_the_same_unread(&view, tree, &reference.unread())?;
        self.digests.check(view.totals().digest, tree)?;

        if !drafts.is_empty() && !drafts.iter().any(|draft| draft.masking) {
            match resealed.as_ref().filter(|_| !is_frozen && forks.is_empty()) {
                Some(sealed) => posix::unchanged(&site.shown, sealed)?,
                None if is_frozen => {
                    posix::unchanged(&site.shown, &Tree::read(&View::new(&site.sealed(now)))?)?
                }
                None => {}
            }
        }
        self.tally.count_if(
            expected.values().any(|thing| thing.outdated),
            "shown: an older version, until bytes land",
        );
        self.sites[index].disk.withdrawals = withdrawals;
        self.watch_status(index, &reference)
    }

    /// A file is committed only when its version, name and ancestors have CSNs and the primary has its bytes.
    /// It then stays so, unless the order may fork.
    fn watch_status(&mut self, index: SiteIndex, reference: &Reference) -> Checked {
        let (view, log) = (self.view(index), Log::new(self.rows(index)));
        // An earlier primary's bytes are not enough. But nobody can know that the present one has lost its disks.
        let signer = self.sites.iter().find(|site| site.id == log.term().tenure.site && !site.restored);
        let is_frozen = |seen: &Seen| {
            view.is_frozen(seen.object) || view.frozen().iter().any(|frozen| frozen.object == seen.object)
        };
        let mut committed = Committed::default();
        for node @ Node { item, path, .. } in self.shown(index).nodes() {
            let (members, mut has_csns) = (view.members_of(item.ino).unwrap_or_default(), false);
            for member @ (seen, place) in &members {
                let has_stayed = self.sites[index].disk.committed.placed.contains(member);
                let is_held_back = has_stayed || view.is_held_back(seen.object) || is_frozen(seen);
                if reference.is_committed_at(seen.version, place, is_held_back) {
                    committed.placed.push(member.clone());
                    has_csns |=
                        reference.has_committed_ancestors(place, &self.sites[index].disk.committed.placed);
                }
            }
            let standing = Standing::of(&view, node);
            let was_committed = self.sites[index].disk.committed.has(&standing);
            if log.is_committed(item.ino) == Ok(false) {
                // One that must adopt a state cannot tell whether its old disks hold an order that has been given up.
                let is_rejoining =
                    self.sites[index].restored && (log.may_give_way() || self.archive.may_have_forked);
                // Nothing is taken from under a program, and below level 6 nothing is withdrawn.
                let must_stay = |seen: &Seen| {
                    view.level() < Level::WITHDRAWALS
                        || is_frozen(seen)
                        || view.drafts().iter().any(|draft| draft.objects.contains(&seen.object))
                };
                ensure!(
                    !was_committed
                        || self.archive.may_fork
                        || is_rejoining
                        || members
                            .iter()
                            .any(|(seen, _)| self.archive.was_revived_in_vain(*seen) && must_stay(seen)),
                    Promise::CommitIsFinal,
                    "{path} is tentative again at site {index}"
                );
                continue;
            }
            committed.things.push(standing);
            let safe = has_csns
                && item
                    .body
                    .bytes_apart()
                    .is_none_or(|content| self.sites.iter().any(|site| site.ashore.contains(&content)));
            ensure!(safe, Promise::NeverEarly, "{path} is called committed");
            let is_held = |primary: &Site| {
                item.body.bytes_apart().is_none_or(|content| primary.ashore.contains(&content))
                    || members.iter().any(|(seen, _)| View::new(&primary.disk.rows).is_readable(*seen))
            };
            ensure!(signer.is_none_or(is_held), Promise::NeverEarly, "the present primary lacks {path}");
        }
        self.sites[index].disk.committed = committed;
        Ok(())
    }

    /// Works out which of a site's entries must wait for bytes, now that some have `arrived`, and checks that just those do.
    /// Returns those that have been admitted.
    pub(super) fn watch_arrivals(
        &mut self,
        index: SiteIndex,
        arrived: &[Entry],
        in_units: &[Ino],
    ) -> Checked<Vec<Entry>> {
        let origin = self.view(index).origin();
        self.sites[index]
            .disk
            .waiting
            .extend(arrived.iter().map(|entry| entry.id).filter(|id| id.origin != origin));
        let Disk { here, locked, .. } = &self.sites[index].disk;
        let still = self.still_waiting(index, &self.view(index), here, [locked, in_units]);
        let Site { disk, shown, .. } = &mut self.sites[index];
        let held = Vec::from_iter(still.iter().map(|id| self.archive.entry(*id)));
        disk.lock_waits = disk.lock_waits.next(&View::new(&disk.rows), shown, &held);
        let were = std::mem::replace(&mut self.sites[index].disk.waiting, still);
        let (view, waiting) = (self.view(index), &self.sites[index].disk.waiting);
        for entry in were.iter().map(|id| self.archive.entry(*id)) {
            let must_wait = waiting.contains(&entry.id);
            let how = if must_wait { "is shown too early" } else { "waits for nothing" };
            ensure!(
                view.is_held(entry.into()) == must_wait,
                Promise::LateBytes,
                "at site {index}, {entry:?} {how}"
            );
        }
        let count = view.totals().held_entries;
        ensure!(
            count == waiting.len() as u64,
            Promise::LateBytes,
            "site {index} counts {count} held entries"
        );
        let admitted = Vec::from_iter(were.difference(waiting).map(|id| self.archive.entry(*id).clone()));
        let held = Vec::from_iter(
            waiting.iter().map(|id| self.archive.entry(*id).after().cloned().unwrap_or_default()),
        );
        self.tally.count_if(!held.is_empty(), "shown: a name as it was, until other bytes land");
        self.tally.count_if(
            held.iter().any(|it| !it.units.is_empty()),
            "shown: a unit as it was, until all its bytes land",
        );
        self.tally.count_if(
            held.iter().any(|it| !it.entries.is_empty()),
            "shown: an entry waits behind another origin's",
        );
        let awaits_revision = |entry: &Entry| {
            entry.after().is_some_and(|it| it.units.is_empty() && !it.versions.is_empty())
                && entry.changes().all(|(_, op)| matches!(op.action, Action::Delete { .. }))
        };
        self.tally.count_if(
            waiting.iter().any(|id| awaits_revision(self.archive.entry(*id))),
            "shown: a deleted file, until its revision lands",
        );
        Ok(admitted)
    }

    fn still_waiting(
        &self,
        index: SiteIndex,
        view: &View,
        here: &HashSet<Seen>,
        [locked, in_units]: [&[Ino]; 2],
    ) -> BTreeSet<EntryId> {
        let Site { disk, shown, .. } = &self.sites[index];
        if disk.waiting.is_empty() {
            return BTreeSet::new();
        }
        let (committed, tentative) = (self.archive.committed(&disk.held), self.archive.tentative(&disk.held));
        let waiting = Vec::from_iter(disk.waiting.iter().map(|id| self.archive.entry(*id)));
        let reference = Reference::replay(view.genesis(), committed, tentative);
        // A log that was left here counts as its database's lock, and the end of that is noticed by the next tick.
        let is_left = view.totals().left_databases + view.totals().overdue_looks > 0;
        let may_hold = view.level() >= Level::WAITS_FOR_LOCKS;
        let awaits_lock = |entry: &Entry| {
            may_hold && meets_lock(shown, in_units, entry)
                || disk
                    .lock_waits
                    .lock_of(view, shown, entry, &waiting)
                    .is_some_and(|ino| is_left || locked.contains(&ino))
        };
        reference.still_held(view.genesis().names, &waiting, |seen| here.contains(&seen), awaits_lock)
    }

    /// What all the entries in these rows come to, what a site must show at which some are `waiting`, and what it has then withdrawn.
    fn reference(
        &self,
        rows: &dyn Rows,
        Disk { held, ever_shown, withdrawals, .. }: &Disk,
        here: &HashSet<Seen>,
        waiting: &BTreeSet<EntryId>,
    ) -> (Reference, BTreeMap<Seen, Thing>, Withdrawals) {
        let view = View::new(rows);
        let sealed = held.clone().advance(&Log::new(rows), &[view.origin()]);
        let fresh: Vec<Seen> = sealed
            .iter()
            .flat_map(|entry| &entry.ops)
            .filter_map(version_made)
            .map(|(seen, _)| seen)
            .collect();
        let replay = |waiting, whole| {
            let tentative = self.archive.tentative(held).chain(&sealed);
            Reference::replay_around(waiting, whole, view.genesis(), self.archive.committed(held), tentative)
        };
        let nothing = BTreeSet::new();
        let reference = replay(&nothing, None);
        let admitted = (!waiting.is_empty()).then(|| replay(waiting, Some(&reference)));
        let is_here = |seen| here.contains(&seen) || fresh.contains(&seen);
        let admitted = admitted.as_ref().unwrap_or(&reference);
        let mut withdrawals = withdrawals.clone();
        if view.level() >= Level::WITHDRAWALS {
            sealed.iter().for_each(|entry| withdrawals.note_own(entry));
            withdrawals = withdrawals.next(&reference, admitted, is_here);
        }
        let things =
            admitted.show(view.genesis().names, is_here, |seen| ever_shown.contains(&seen), &withdrawals);
        (reference, things, withdrawals)
    }

    /// Counts the rules that decided the committed order.
    pub(super) fn tally_rules(&mut self) {
        let disk = &self.sites[self.living()[0]].disk;
        let (reference, things, _) = self.reference(&disk.rows, disk, &disk.here, &disk.waiting);
        reference.fired.iter().for_each(|rule| self.tally.count(rule.name()));
        for thing in things.values() {
            let directory = thing.body.is_directory();
            self.tally.count_if(thing.members > 1 && directory, "names: directories merged");
            self.tally.count_if(thing.members > 1 && !directory, "names: equal files merged");
            if let Naming::CopyOf(wanted, _) = &thing.name {
                self.tally.count(if directory {
                    "names: directory shown as a copy"
                } else {
                    "names: file shown as a copy"
                });
                self.tally.count_if(wanted.as_bytes().len() == 255, "names: copy of a 255-byte name");
            }
        }
    }
}

impl Site {
    /// A copy of its rows on which all drafts are sealed. Its locks are still held.
    fn sealed(&self, now: Time) -> Txn<'_> {
        let mut rows = Txn::new(&self.disk.rows);
        let has_drafts = View::new(&rows).has_drafts();
        let releases = self
            .disk
            .holds
            .releases()
            .chain(clearing_up(&View::new(&rows)))
            .map(|call| Command::Call { uid: 0, call });
        for command in releases.chain([Command::Seal]).filter(|_| has_drafts) {
            rows.absorb(execute(&rows, now, &command).changes);
        }
        rows
    }

    /// A copy of its rows on which all drafts are sealed, all locks have ended, and the successors of forgotten versions have landed.
    /// Also those successors.
    pub(super) fn let_all_through(&self, now: Time) -> (Txn<'_>, Vec<Seen>) {
        let mut rows = self.sealed(now);
        for file in &self.disk.locked {
            rows.absorb(execute(&rows, now, &Command::Locked(*file, false)).changes);
        }
        let mut forks = Vec::new();
        loop {
            let mut more = held_back(&View::new(&rows));
            more.retain(|seen| !forks.contains(seen));
            if more.is_empty() {
                break;
            }
            rows.absorb(execute(&rows, now, &Command::Land(more.clone())).changes);
            forks.extend(more);
        }
        (rows, forks)
    }
}

/// The incoming versions of objects that are shown in forgotten ones, and those that their held entries wait for.
pub(super) fn held_back(view: &View) -> Vec<Seen> {
    let awaited = Vec::from_iter(view.frozen().into_iter().filter_map(|frozen| frozen.awaited));
    let is_awaited = |seen: &Seen| view.shows_forgotten(seen.object) || awaited.contains(&seen.object);
    let held = view
        .held()
        .filter(|held| held.objects.iter().any(|id| view.shows_forgotten(*id) || awaited.contains(id)));
    let for_entries = view.awaited_by(held.map(|held| held.entry)).map(|want| want.seen);
    BTreeSet::from_iter(view.wants(None).map(|want| want.seen).filter(is_awaited).chain(for_entries))
        .into_iter()
        .collect()
}
