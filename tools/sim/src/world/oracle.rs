//! Compares a site with the naive reference.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashSet};

use hawser_model::{Seen, Time};
use hawser_replica::{Command, Log, execute};
use hawser_tree::View;
use hawser_tree::storage::{Rows, Txn};

use super::World;
use super::site::Site;
use super::users::clearing_up;
use crate::check::finality::{Committed, Standing};
use crate::check::logs::{Held, version_made};
use crate::check::{Checked, Promise, ensure, posix, replica};
use crate::history::SiteIndex;
use crate::reference::{Naming, Reference, Thing};
use crate::shown::{Node, Tree};

impl World {
    /// The reference knows nothing of drafts, so it is compared with what sealing them all would give.
    /// That in turn must be what is shown now, unless a draft hides what another site did. Nor does it
    /// know of names that wait for a fork, so on the copy those forks land, nor of locks, so those end.
    pub(super) fn watch_replica(&mut self, index: SiteIndex, now: Time) -> Checked {
        let site = &self.sites[index];
        let drafts = self.view(index).drafts();
        let is_frozen = self.view(index).totals().frozen > 0;
        let awaits_revision = self.view(index).kept_for_revisions().next().is_some();
        self.tally.count_if(awaits_revision, "shown: a deleted file, until its revision lands");
        let (rows, forks) = site.let_all_through(now);
        let mut here = Cow::Borrowed(&site.disk.here);
        if !forks.is_empty() {
            self.tally.count("shown: a name as it was, until its fork lands");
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
        let (reference, expected) = self.reference(&rows, &site.disk.held, &here);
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
                ensure!(
                    !was_committed
                        || self.archive.may_fork
                        || is_rejoining
                        || members.iter().any(|(seen, _)| self.archive.was_revived_in_vain(*seen)),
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

    /// What a site with these rows must show.
    fn reference(
        &self,
        rows: &dyn Rows,
        held: &Held,
        here: &HashSet<Seen>,
    ) -> (Reference, BTreeMap<Seen, Thing>) {
        let view = View::new(rows);
        let sealed = held.clone().advance(&Log::new(rows), &[view.origin()]);
        let fresh: Vec<Seen> = sealed
            .iter()
            .flat_map(|entry| &entry.ops)
            .filter_map(version_made)
            .map(|(seen, _)| seen)
            .collect();
        let tentative = self.archive.tentative(held).chain(&sealed);
        let reference = Reference::replay(view.genesis(), self.archive.committed(held), tentative);
        let things =
            reference.show(view.genesis().names, |seen| here.contains(&seen) || fresh.contains(&seen));
        (reference, things)
    }

    /// Counts the rules that decided the committed order.
    pub(super) fn tally_rules(&mut self) {
        let disk = &self.sites[self.living()[0]].disk;
        let (reference, things) = self.reference(&disk.rows, &disk.held, &disk.here);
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

    /// A copy of its rows on which all drafts are sealed, all locks have ended, and the forks that names wait for have landed.
    /// Also those forks.
    pub(super) fn let_all_through(&self, now: Time) -> (Txn<'_>, Vec<Seen>) {
        let mut rows = self.sealed(now);
        for file in &self.disk.locked {
            rows.absorb(execute(&rows, now, &Command::Locked(*file, false)).changes);
        }
        // A companion that has waited for one database may then wait for a rival, or for a fork of its own.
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

/// The incoming versions of objects that are shown as they were, or whose companions are.
pub(super) fn held_back(view: &View) -> Vec<Seen> {
    let companions =
        view.frozen().into_iter().chain(view.kept_for_revisions()).filter_map(|frozen| frozen.awaited);
    let databases: Vec<_> = companions.collect();
    let is_awaited = |seen: &Seen| {
        view.is_held_back(seen.object)
            || view.shows_forgotten(seen.object)
            || databases.contains(&seen.object)
    };
    view.wants(None).map(|want| want.seen).filter(is_awaited).collect()
}
