//! Executes one command at one site, and sets every checker on the result.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashSet};

use hawser_model::{Body, Seen, Time};
use hawser_replica::{Command, Executed, Log, Refusal, Reply, execute};
use hawser_tree::storage::{Rows, Txn};
use hawser_tree::{Call, Event, View};

use super::World;
use crate::check::logs::{Held, version_made};
use crate::check::posix::{self, Called};
use crate::check::{Checked, Promise, ensure, events, late, replica};
use crate::history::{PRIMARY, SiteIndex, User};
use crate::metered::Metered;
use crate::reference::{Naming, Reference, Thing};
use crate::shown::{Node, Tree};

impl World {
    pub(super) fn execute(&mut self, index: SiteIndex, command: Command) -> Checked<Result<Reply, Refusal>> {
        let now = self.wall_clock(index);
        self.commands += 1;
        let started = !matches!(command, Command::Start { .. });
        let drafts = if started { self.view(index).drafts() } else { Vec::new() };
        let masking =
            started && (drafts.iter().any(|draft| draft.masking) || !held_back(&self.view(index)).is_empty());
        let wanted: Vec<_> = if started { self.view(index).wants(None).collect() } else { Vec::new() };

        let Executed { reply, changes, events, log_grew } =
            execute(&Metered::new(self.rows(index)), now, &command);
        ensure!(
            reply.is_ok() || changes.is_empty(),
            Promise::Protocol,
            "{command:?} failed, and changed rows"
        );
        let idle = matches!(command, Command::Tick { .. } | Command::Seal) && drafts.is_empty() && !log_grew;
        self.sites[index].disk.rows.apply(changes);
        if idle && events.is_empty() {
            return Ok(reply);
        }
        let after = Tree::read(&self.view(index))?;
        self.sites[index].disk.past.show(&after);
        let before = std::mem::replace(&mut self.sites[index].shown, after);

        // A call that ends a draft also lets through whatever other sites did behind it.
        let unmasked = masking && (log_grew || self.view(index).drafts().len() < drafts.len());
        self.tally.count_if(unmasked, "draft: sealing let another site's change through");
        match &command {
            Command::Call { uid, call } => {
                self.watch_call(index, (*uid, call, now), &reply, &before, unmasked)?
            }
            Command::NodeGone(gone) => {
                let site = &mut self.sites[index];
                site.disk.holds.let_go(|_, node| node == *gone);
                site.disk.past.node_died(&before, &site.shown);
            }
            Command::Tick { .. } | Command::Seal => self.sites[index].disk.vacated.expire(),
            Command::Land(versions) => self.sites[index].disk.here.extend(versions),
            Command::Discard(_) => {
                posix::unchanged(&before, self.shown(index))?;
                let disk = &mut self.sites[index].disk;
                disk.here.retain(|seen| View::new(&disk.rows).has_landed(*seen));
            }
            _ => {}
        }
        self.watch_log(index, log_grew)?;

        let saved =
            if let Command::Call { call: Call::Save(save), .. } = &command { Some(save.ino) } else { None };
        events::announced(&before, self.shown(index), &events)?;
        events::bytes_stay(&before, self.shown(index), saved)?;
        for want in self.view(index).wants(None).filter(|want| wanted.iter().all(|old| old.seen != want.seen))
        {
            ensure!(
                events.contains(&Event::Wants(want.seen.object)),
                Promise::Events,
                "no event for {want:?}"
            );
        }
        if !matches!(command, Command::Call { .. } | Command::NodeGone(_)) {
            late::names_stay(&before, self.shown(index), &self.view(index))?;
        }
        self.check_bytes(index)?;
        self.watch_replica(index, now)?;
        Ok(reply)
    }

    fn watch_call(
        &mut self,
        index: SiteIndex,

        (user, call, now): (User, &Call, Time),
        reply: &Result<Reply, Refusal>,
        before: &Tree,
        unmasked: bool,
    ) -> Checked {
        let result = match reply {
            Ok(Reply::Item(item)) => Ok(Some(item)),
            Ok(Reply::Done) => Ok(None),
            Err(Refusal::Call(error)) => Err(*error),
            Err(refusal) => return Err(Promise::Posix.broken(format!("{call:?} was refused: {refusal}"))),
        };
        let site = &mut self.sites[index];
        let inode = result.map(|item| item.map(|item| item.ino));
        let (after, past) = (&site.shown, &site.disk.past);
        let called = Called { site: site.id, now, call, result: inode, before, after, unmasked, past };
        called.check()?;
        self.tally.count(if result.is_ok() { "call: succeeded" } else { "call: failed as POSIX says" });
        let Ok(item) = result else { return Ok(()) };
        site.disk.holds.record(call, item);
        site.disk.vacated.check(user, &called, &View::new(&site.disk.rows))?;
        self.ledger.record(index, &called);
        let stale = called.is_stale();
        site.disk.past.record(call, before);
        self.tally.count_if(stale, "call: stale editor");
        self.concurrent |= stale || self.writer.replace(index).is_some_and(|writer| writer != index);
        Ok(())
    }

    fn watch_log(&mut self, index: SiteIndex, log_grew: bool) -> Checked {
        let disk = &mut self.sites[index].disk;
        let held = disk.held.clone();
        let gained = self.archive.absorb(&Log::new(&disk.rows), &mut disk.held)?;
        ensure!(log_grew || disk.held == held, Promise::Events, "the log of site {index} grew unannounced");
        let view = View::new(&disk.rows);
        if log_grew {
            disk.vacated.expire();
        }
        for entry in &gained {
            // What comes back to a restored site is its own too, but from an earlier life.
            let made_here = entry.id.origin == view.origin();
            if made_here {
                disk.holds.check(entry)?;
            }
            // A site may land by itself a version whose bytes it has. That it has them is checked apart.
            let is_here = |(seen, body): &(Seen, &Body)| {
                made_here || body.bytes_apart().is_none() || view.has_landed(*seen)
            };
            disk.here.extend(entry.ops.iter().filter_map(version_made).filter(is_here).map(|(seen, _)| seen));
        }
        Ok(())
    }

    /// The reference knows nothing of drafts, so it is compared with what sealing them all would give.
    /// That in turn must be what is shown now, unless a draft hides what another site did. Nor does it
    /// know of names that wait for a fork, so on the copy those forks land.
    fn watch_replica(&mut self, index: SiteIndex, now: Time) -> Checked {
        let site = &self.sites[index];
        let drafts = self.view(index).drafts();
        let mut rows = Txn::new(&site.disk.rows);
        let releases = site.disk.holds.releases().map(|call| Command::Call { uid: 0, call });
        for command in releases.chain([Command::Seal]).filter(|_| !drafts.is_empty()) {
            rows.absorb(execute(&rows, now, &command).changes);
        }
        let forks = held_back(&View::new(&rows));
        let mut here = Cow::Borrowed(&site.disk.here);
        if !forks.is_empty() {
            self.tally.count("shown: a name as it was, until its fork lands");
            here.to_mut().extend(&forks);
            rows.absorb(execute(&rows, now, &Command::Land(forks.clone())).changes);
        }
        let view = View::new(&rows);
        ensure!(
            view.drafts().is_empty(),
            Promise::Reference,
            "a draft cannot be sealed: {:?}",
            view.drafts()
        );
        let resealed = (!drafts.is_empty() || !forks.is_empty()).then(|| Tree::read(&view)).transpose()?;
        let tree = resealed.as_ref().unwrap_or(&site.shown);
        let (reference, expected) = self.reference(&rows, &site.disk.held, &here);
        replica::equals_reference(&view, tree, &expected)?;
        self.digests.check(view.totals().digest, tree)?;
        let own_saves = self.ledger.check_own_saves(index, &site.shown);
        if !forks.is_empty() || drafts.iter().any(|draft| draft.masking) {
            // Another site may have renamed a save over the very file that the draft has frozen.
            own_saves.or_else(|_| self.ledger.check_own_saves(index, tree))?;
        } else {
            own_saves?;
            resealed.iter().try_for_each(|sealed| posix::unchanged(&site.shown, sealed))?;
        }
        self.tally.count_if(
            expected.values().any(|thing| thing.outdated),
            "shown: an older version, until bytes land",
        );
        self.watch_status(index, &reference)
    }

    /// A file is committed only when its version, name and ancestors have CSNs and the primary has its bytes.
    fn watch_status(&self, index: SiteIndex, reference: &Reference) -> Checked {
        let (view, log) = (self.view(index), Log::new(self.rows(index)));
        for Node { item, path, .. } in
            self.shown(index).nodes().filter(|node| log.is_committed(node.item.ino) != Ok(false))
        {
            let members = view.members_of(item.ino).unwrap_or_default();
            let has_csns = members.iter().any(|(seen, place)| reference.is_committed(seen.version, place));
            let is_ashore =
                |content| self.ashore.contains(&content) || self.sites[PRIMARY].bytes.contains(&content);
            let safe = has_csns && item.body.bytes_apart().is_none_or(is_ashore);
            ensure!(safe, Promise::NeverEarly, "{path} is called committed");
        }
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
        let disk = &self.sites[PRIMARY].disk;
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

/// The incoming versions of objects that are shown as they were.
fn held_back(view: &View) -> Vec<Seen> {
    view.wants(None).map(|want| want.seen).filter(|seen| view.is_held_back(seen.object)).collect()
}
