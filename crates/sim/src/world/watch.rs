//! Executes one command at one site, and sets every checker on the result.

use hawser_model::{Body, Seen, Time};
use hawser_replica::{Command, Executed, Log, Refusal, Reply, execute};
use hawser_tree::storage::{Rows, Table};
use hawser_tree::{Call, DraftInfo, Event, View};

use super::World;
use super::oracle::held_back;
use crate::check::called::Called;
use crate::check::logs::version_made;
use crate::check::{Checked, Promise, ensure, events, late, posix};
use crate::history::{SiteIndex, User};
use crate::metered::Metered;
use crate::shown::Tree;

impl World {
    pub(super) fn execute(&mut self, index: SiteIndex, command: Command) -> Checked<Result<Reply, Refusal>> {
        let now = self.wall_clock(index);
        self.commands += 1;
        let started = !matches!(command, Command::Start { .. });
        let drafts = if started { self.view(index).drafts() } else { Vec::new() };
        let forks = if started { held_back(&self.view(index)) } else { Vec::new() };
        let wanted: Vec<_> = if started { self.view(index).wants(None).collect() } else { Vec::new() };
        let may_commit = started && self.view(index).is_primary();
        let regime = started.then(|| self.view(index).regime());
        let counted = |view: View| (view.totals().conflict_changes, view.count_conflicts());
        let conflicts = started.then(|| counted(self.view(index)));

        if let Command::Call { call: Call::Save(save), .. } = &command {
            self.watch_old_handle(index, save);
        }

        let Executed { reply, changes, events, log_grew } =
            execute(&Metered::new(self.rows(index)), now, &command);
        if let Command::Ingest { .. } = command {
            let twin = execute(self.rows(index), now, &command);
            ensure!(twin.changes == changes, Promise::Protocol, "two nodes would differ after {command:?}");
        }
        ensure!(
            reply.is_ok() || changes.is_empty(),
            Promise::Protocol,
            "{command:?} failed, and changed rows"
        );
        if reply == Ok(Reply::Again) {
            self.tally.count(if log_grew {
                "replay: switched after a rehearsal"
            } else {
                "replay: one slice"
            });
        }
        let was_adopting = started && Log::new(self.rows(index)).is_adopting();
        self.tally.count_if(
            was_adopting && log_grew && matches!(command, Command::Call { .. }),
            "transfer: a local entry between two slices",
        );
        let is_folding = || self.rows(index).scan(Table::Folds, &[], &[]).count() > 1;
        let meanwhile = log_grew && matches!(command, Command::Call { .. }) && is_folding();
        self.tally.count_if(meanwhile, "replay: a local entry between two slices");
        let idle = matches!(command, Command::Tick { .. } | Command::Seal) && drafts.is_empty() && !log_grew;
        self.sites[index].disk.rows.apply(changes);
        if idle && events.is_empty() {
            return Ok(reply);
        }
        if let Some((changes, counts)) = conflicts {
            let now = counted(self.view(index));
            ensure!(
                now.0 > changes || now.1 == counts,
                Promise::Records,
                "the conflicts changed unannounced"
            );
        }
        let after = Tree::read(&self.view(index))?;
        self.sites[index].disk.past.show(&after);
        let before = std::mem::replace(&mut self.sites[index].shown, after);

        // A call that ends a draft also lets through whatever other sites did behind it.
        let left = self.view(index).drafts();
        let goes_on = |draft: &DraftInfo| {
            let whole =
                |now: &DraftInfo| now.timed == draft.timed && now.objects.len() >= draft.objects.len();
            left.iter().any(|now| now.id == draft.id && now.masking && whole(now))
        };
        // One whose calls cancel out is sealed with no entry, and goes on with only the files that are held.
        let shrank = |draft: &DraftInfo| {
            left.iter().any(|now| now.id == draft.id && now.objects.len() < draft.objects.len())
        };
        let unmasked = (log_grew
            || left.len() < drafts.len()
            || drafts.iter().any(|draft| draft.masking && shrank(draft)))
            && (drafts.iter().any(|draft| draft.masking && !goes_on(draft))
                || !forks.is_empty() && forks != held_back(&self.view(index)));
        self.tally.count_if(unmasked, "draft: sealing let another site's change through");
        match &command {
            Command::Call { uid, call } => {
                self.watch_call(index, (*uid, call, now), &reply, &before, unmasked)?
            }
            Command::NodeGone(gone) => {
                let site = &mut self.sites[index];
                site.disk.vacated.expire();
                site.disk.holds.let_go(|_, node| node == *gone);
                site.disk.past.node_died(&before, &site.shown);
            }
            Command::Restart { .. } => {
                let site = &mut self.sites[index];
                site.disk.past.new_leader(&before, &site.shown);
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
        self.watch_log(index, log_grew, may_commit)?;
        if was_adopting {
            let (disk, versions) = (&mut self.sites[index].disk, self.archive.versions());
            let bytesless = versions.filter(|(_, body)| body.bytes_apart().is_none()).map(|(seen, _)| seen);
            disk.here.extend(bytesless.filter(|seen| View::new(&disk.rows).has_landed(*seen)));
        }

        let saved =
            if let Command::Call { call: Call::Save(save), .. } = &command { Some(save.ino) } else { None };
        events::announced(&before, self.shown(index), &events)?;
        events::bytes_stay(&before, self.shown(index), saved)?;
        for want in self.view(index).wants(None).filter(|want| wanted.iter().all(|old| old.seen != want.seen))
        {
            // A gateway begins afresh when the regime changes, and looks at all that is wanted.
            ensure!(
                events.contains(&Event::Wants(want.seen.object)) || regime != Some(self.view(index).regime()),
                Promise::Events,
                "no event for {want:?}"
            );
        }
        if !matches!(command, Command::Call { .. } | Command::NodeGone(_)) {
            self.sites[index].disk.vacated.check_still_vacant(&before, self.shown(index))?;
            late::names_stay(&before, self.shown(index), &self.view(index))?;
        }
        self.check_bytes(index)?;
        // Half-way through an adoption the tree is whole, but is that of no log.
        if !Log::new(self.rows(index)).is_adopting() {
            self.watch_replica(index, now)?;
        }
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
            Ok(_) => Ok(None),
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
        site.disk.holds.record(call, now, item);
        site.disk.vacated.check(user, &called, &View::new(&site.disk.rows))?;
        self.ledger.record(index, &called);
        self.overwrites.record(&called);
        let (stale, own_copy) = (called.is_stale(), called.own_copy().map(|node| node.item.ino));
        site.disk.past.record(call, before, (!unmasked).then_some(after), own_copy);
        self.tally.count_if(stale, "call: stale editor");
        self.concurrent |= stale || self.writer.replace(index).is_some_and(|writer| writer != index);
        Ok(())
    }

    fn watch_log(&mut self, index: SiteIndex, log_grew: bool, may_commit: bool) -> Checked {
        let disk = &mut self.sites[index].disk;
        let held = disk.held.clone();
        let gained = self.archive.absorb(&Log::new(&disk.rows), &mut disk.held, may_commit)?;
        ensure!(log_grew || disk.held == held, Promise::Events, "the log of site {index} grew unannounced");
        let view = View::new(&disk.rows);
        if gained.iter().any(|entry| entry.id.origin == view.origin()) {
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
        gained.iter().try_for_each(|entry| self.check_forgetting(entry))?;
        gained.iter().try_for_each(|entry| self.watch_succession(index, entry))
    }
}
