//! Executes one command at one site, and sets every checker on the result.

use hawser_model::{Body, Entry, ObjectId, Seen, Time};
use hawser_replica::{Command, Executed, Log, Refusal, Reply, execute, execute_for};
use hawser_tree::storage::{Changes, Rows, Table};
use hawser_tree::{Call, DraftInfo, Event, Frozen, Stopwatch, View};

use super::World;
use super::oracle::held_back;
use super::site::Site;
use super::users::node_of;
use crate::check::called::Called;
use crate::check::kept::Kept;
use crate::check::logs::version_made;
use crate::check::waits::locks_in_units;
use crate::check::{Checked, Promise, ensure, events, locks, posix};
use crate::history::{SiteIndex, User};
use crate::metered::Metered;
use crate::shown::Tree;

impl World {
    pub(super) fn execute(&mut self, index: SiteIndex, command: Command) -> Checked<Result<Reply, Refusal>> {
        let node = if let Command::Call { uid, .. } = command { Some(node_of(uid)) } else { None };
        let caller =
            node.and_then(|node| Some(Stopwatch { node, ms: *self.sites[index].stalled.get(&node)? }));
        self.execute_for(caller, index, command)
    }

    pub(super) fn execute_for(
        &mut self,
        caller: Option<Stopwatch>,
        index: SiteIndex,
        command: Command,
    ) -> Checked<Result<Reply, Refusal>> {
        let now = self.wall_clock(index);
        self.commands += 1;
        let started = !matches!(command, Command::Start { .. });

        if let Command::Call { call: Call::Save(save), .. } = &command {
            self.watch_old_handle(index, save);
        }

        let rows = Metered::new(self.rows(index));
        let Executed { reply, changes, events, log_grew } = execute_for(caller, &rows, now, &command);
        let reads = rows.reads();
        ensure!(reads <= self.reads_per_command, Promise::Terminates, "{command:?} has read {reads} rows");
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
        if started && !log_grew && events.is_empty() && self.is_only_bookkeeping(index, &command, &changes) {
            self.sites[index].disk.rows.apply(changes);
            return Ok(reply);
        }
        let drafts = if started { self.view(index).drafts() } else { Vec::new() };
        let forks = if started { held_back(&self.view(index)) } else { Vec::new() };
        let forked = |view: View| Vec::from_iter(forks.iter().map(|fork| view.object(fork.object)));
        let were_forked = started.then(|| forked(self.view(index)));
        let frozen = if started { self.view(index).frozen() } else { Vec::new() };
        let wanted: Vec<_> = if started { self.view(index).sought(None).collect() } else { Vec::new() };
        let may_commit = started && self.view(index).is_primary();
        // Commits that have been taken back, or that another primary has made, have been judged already.
        let judges = may_commit
            && !self.archive.may_fork
            && (Log::new(self.rows(index)).is_committing() || matches!(command, Command::OpenEpoch { .. }));
        let shut_out = judges.then(|| (Log::new(self.rows(index)).csn(), self.shut_out_by(index)));
        let regime = started.then(|| self.view(index).regime());
        let kept = started.then(|| Kept::before(self.rows(index), &changes));
        let credited = |view: View| {
            let author =
                |it: &_| (view.level() >= hawser_model::Level::NAMED_WRITERS).then(|| view.author_of(it));
            Vec::from_iter(view.conflicts().into_iter().map(|it| (author(&it), it)))
        };
        let listed = matches!(command, Command::Reclaim { .. }).then(|| credited(self.view(index)));
        let is_reviewed = |seen: &Seen| self.view(index).unread_record(*seen).is_some_and(|it| !it.is_open);
        let members = self.shown(index).nodes().flat_map(|node| &node.members).copied();
        let reviewed =
            Vec::from_iter(members.filter(|it| matches!(command, Command::Call { .. }) && is_reviewed(it)));
        let may_part =
            matches!(&command, Command::Call { call, .. } if self.changes_a_groups_folder(index, call));
        self.tally.count_if(may_part, "call: rights changed on a folder of two owners");
        let was_adopting = started && Log::new(self.rows(index)).is_adopting();
        self.tally.count_if(
            was_adopting && log_grew && matches!(command, Command::Call { .. }),
            "transfer: a local entry between two slices",
        );
        let is_folding = || self.rows(index).scan(Table::Folds, &[], &[]).count() > 1;
        let meanwhile = log_grew && matches!(command, Command::Call { .. }) && is_folding();
        self.tally.count_if(meanwhile, "replay: a local entry between two slices");
        let idle = matches!(command, Command::Tick { .. } | Command::Seal) && drafts.is_empty() && !log_grew;
        let taken_back = |world: &Self| Log::new(world.rows(index)).commits_taken_back();
        let had_taken_back = was_adopting.then(|| taken_back(self));
        self.sites[index].disk.rows.apply(changes);
        match command {
            Command::Tick { elapsed_ms } => self.sites[index].disk.created.pass(elapsed_ms),
            Command::Seal => self.sites[index].disk.created.pass(2_000),
            _ => {}
        }
        self.tally
            .count_if(had_taken_back.is_some_and(|had| had < taken_back(self)), "office: commits taken back");
        if self.sites[index].has_lost_authority && self.view(index).has_authority(self.sites[index].id) {
            self.sites[index].has_lost_authority = false;
        }
        if may_commit || self.view(index).is_primary() {
            let site = &mut self.sites[index];
            site.was_primary = true;
            site.ashore.extend(&site.bytes);
        }
        if let Some(chain) =
            self.adoption.filter(|_| !was_adopting && Log::new(self.rows(index)).is_adopting())
        {
            self.archive.adopt(&mut self.sites[index].disk.held, chain)?;
        }
        kept.map_or(Ok(()), |kept| kept.compare_with(self.rows(index)))?;
        if idle && events.is_empty() {
            return Ok(reply);
        }
        if let Some((were, are)) = listed.map(|were| (were, credited(self.view(index)))) {
            ensure!(were == are, Promise::Records, "forgetting has changed {were:?} to {are:?}");
        }
        let after = Tree::read(&self.view(index))?;
        self.sites[index].disk.past.show(&after);
        let before = std::mem::replace(&mut self.sites[index].shown, after);

        let Site { shown, disk, .. } = &mut self.sites[index];
        let view = View::new(&disk.rows);
        let is_deleted = |seen: Seen| {
            view.object(seen.object)
                .is_some_and(|it| view.find(&it, seen).is_some_and(|found| it.is_dismissed(found.position())))
        };
        let is_shown = |seen: &&Seen| {
            shown.nodes().any(|node| node.members.contains(seen))
                && (drafts.is_empty() && !view.is_frozen(seen.object) || !is_deleted(**seen))
        };
        disk.once_hidden.extend(before.nodes().flat_map(|node| &node.members).filter(|seen| !is_shown(seen)));

        // A call that ends a draft also lets through whatever other sites did behind it.
        let left = self.view(index).drafts();
        let kept_open = &mut self.sites[index].disk.kept_open;
        kept_open.extend(frozen.iter().map(|frozen| frozen.object));
        kept_open.retain(|object| left.iter().any(|draft| draft.objects.contains(object)));
        kept_open.extend(left.iter().filter(|draft| !draft.timed).flat_map(|draft| &draft.objects));
        let goes_on = |draft: &DraftInfo| {
            let whole =
                |now: &DraftInfo| now.timed == draft.timed && now.objects.len() >= draft.objects.len();
            left.iter().any(|now| now.id == draft.id && now.masking && whole(now))
        };
        // One whose calls cancel out is sealed with no entry, and goes on with only the files that are held.
        let has_ended = |object: &ObjectId| left.iter().all(|now| !now.objects.contains(object));
        let unmasked = (log_grew || drafts.iter().flat_map(|draft| &draft.objects).any(has_ended))
            && (drafts.iter().any(|draft| draft.masking && !goes_on(draft))
                || !forks.is_empty()
                    && (forks != held_back(&self.view(index))
                        || were_forked != Some(forked(self.view(index)))));
        // So does one that removes or replaces a frozen file.
        let has_thawed = |it: &Frozen| has_ended(&it.object) && !self.view(index).is_frozen(it.object);
        let unmasked = unmasked || frozen.iter().any(has_thawed);
        self.tally.count_if(unmasked, "draft: sealing let another site's change through");
        match &command {
            Command::Call { uid, call } => {
                self.watch_call(index, (*uid, call, now), &reply, (&before, &reviewed), unmasked || may_part)?
            }
            Command::NodeGone(gone) => {
                let site = &mut self.sites[index];
                site.disk.vacated.expire();
                site.disk.holds.let_go(|_, node| node == *gone);
                site.disk.past.node_died(&before, &site.shown);
            }
            Command::Restart { cold, .. } => {
                let site = &mut self.sites[index];
                site.disk.past.new_leader(&before, &site.shown);
                let view = View::new(&site.disk.rows);
                for old in before.nodes().filter(|old| *cold && view.object(old.item.seen.object).is_some()) {
                    if site
                        .shown
                        .node(old.item.ino)
                        .is_some_and(|now| now.item.seen.object != old.item.seen.object)
                    {
                        self.ledger.hand_on(old.item.body.clone());
                    }
                }
            }
            Command::Tick { elapsed_ms } => {
                let Site { disk, stalled, .. } = &mut self.sites[index];
                let is_stalled = |user| stalled.contains_key(&node_of(user));
                let waits = disk.vacated.pass(*elapsed_ms, is_stalled, &View::new(&disk.rows))?;
                self.tally.count_if(waits, "draft: a name waits for a stalled node");
            }
            Command::Seal | Command::ReviewDrafts { .. } => self.sites[index].disk.vacated.expire(),
            Command::Land(versions) => self.sites[index].disk.here.extend(versions),
            Command::Discard(_) => {
                posix::unchanged(&before, self.shown(index))?;
                let disk = &mut self.sites[index].disk;
                disk.here.retain(|seen| View::new(&disk.rows).has_landed(*seen));
            }
            _ => {}
        }
        let gained = self.watch_log(index, log_grew, may_commit)?;
        // A revocation is concurrent with all that it voids.
        self.concurrent |= may_commit && !self.shut_out_by(index).is_empty();
        let origin = self.view(index).origin();
        for own in gained.iter().filter(|entry| entry.id.origin == origin) {
            self.successors.record(own, &before, &self.sites[index].shown);
            self.sites[index].disk.withdrawals.note_own(own);
        }
        if let Some((csn, sites)) = shut_out.filter(|(_, sites)| !sites.is_empty()) {
            self.check_void_commits(index, csn.0 as usize, &sites)?;
        }
        if !matches!(
            command,
            Command::Ingest { .. }
                | Command::Transfer { .. }
                | Command::OpenEpoch { .. }
                | Command::Reclaim { .. }
        ) {
            gained.iter().for_each(|entry| self.gone.allow(entry));
        }
        if was_adopting {
            let (disk, versions) = (&mut self.sites[index].disk, self.archive.versions());
            // It may have had a version forgotten in a commit that it now takes back.
            let forgotten = self.archive.forgotten().filter(|seen| !View::new(&disk.rows).has_landed(*seen));
            forgotten.for_each(|seen| _ = disk.here.remove(&seen));
            // It may land a version by itself, as when that comes in the log.
            disk.here.extend(
                versions.map(|(seen, _)| seen).filter(|seen| View::new(&disk.rows).has_landed(*seen)),
            );
        }
        // A state has no entries to keep in order with. Below that level files are frozen instead.
        let may_hold = self.view(index).level() >= hawser_model::Level::ARRIVALS;
        let admitted = if !may_hold || was_adopting || Log::new(self.rows(index)).is_adopting() {
            self.sites[index].disk.waiting.clear();
            Vec::new()
        } else {
            let (site, drafts) = (&self.sites[index], [&drafts[..], &left].concat());
            let in_units = locks_in_units(&site.disk.locked, [&before, &site.shown], &drafts);
            self.watch_arrivals(index, &gained, &in_units)?
        };

        let saved =
            if let Command::Call { call: Call::Save(save), .. } = &command { Some(save.ino) } else { None };
        events::announced(&before, self.shown(index), &events)?;
        events::bytes_stay(&before, self.shown(index), saved)?;
        for want in
            self.view(index).sought(None).filter(|want| wanted.iter().all(|old| old.seen != want.seen))
        {
            // A gateway begins afresh when the regime changes, and looks at all that is wanted.
            ensure!(
                events.contains(&Event::Wants(want.seen.object)) || regime != Some(self.view(index).regime()),
                Promise::Events,
                "no event for {want:?} after {command:?}"
            );
        }
        if !matches!(command, Command::Call { .. } | Command::NodeGone(_)) {
            self.sites[index].disk.vacated.check_still_vacant(&before, self.shown(index))?;
            locks::nothing_is_swapped(&self.sites[index].disk.locked, &before, self.shown(index))?;
            self.tally.count_if(
                self.view(index).totals().frozen > 0,
                "shown: a file as it was, until it is unlocked",
            );
            self.successors.names_stay(&admitted, &before, self.shown(index), &self.view(index))?;
            if was_adopting {
                crate::check::late::names_outlast_adoption(&before, self.shown(index), &self.view(index))?;
            }
        }
        self.check_bytes(index)?;
        self.ledger.check_own_saves(index, self.shown(index))?;
        self.privacy.check(index, self.shown(index), &self.view(index))?;
        // Half-way through an adoption the tree is whole, but is that of no log, and nothing is called committed.
        if !Log::new(self.rows(index)).is_adopting() {
            self.watch_replica(index, now)?;
        } else {
            self.sites[index].disk.committed = Default::default();
            let log = Log::new(self.rows(index));
            let early = self.shown(index).nodes().find(|node| log.is_committed(node.item.ino) == Ok(true));
            ensure!(
                early.is_none(),
                Promise::NeverEarly,
                "{:?} is called committed",
                early.map(|node| &node.path)
            );
        }
        Ok(reply)
    }

    /// Whether a command leaves every row that the tree is read from as it is, so that there is nothing new to check.
    /// A long replay has thousands of such slices.
    fn is_only_bookkeeping(&self, index: SiteIndex, command: &Command, changes: &Changes) -> bool {
        let rows = self.rows(index);
        let is_aside = |(table, key, value): (Table, Vec<u8>, _)| match table {
            Table::Folds | Table::Crossed | Table::Rehearsed => true,
            Table::Staged | Table::StagedLog | Table::StagedBytes | Table::StagedStamps => true,
            Table::Meta if [&b"rehearsal"[..], b"pledge"].contains(&&key[..]) => true,
            _ => rows.get(table, &key) == value,
        };
        matches!(command, Command::Ingest { .. } | Command::OpenEpoch { .. } | Command::Reclaim { .. })
            && changes.clone().into_rows().all(is_aside)
    }

    /// Whether a call changes who may use directories of different owners that show as one. They may then part,
    /// which the reference judges, and POSIX cannot.
    fn changes_a_groups_folder(&self, index: SiteIndex, call: &Call) -> bool {
        let Call::SetAttrs { ino, changes, .. } = call else { return false };
        let Some(node) = self.shown(index).node(*ino).filter(|it| it.item.body.is_directory()) else {
            return false;
        };
        let (was, mut is) = (&node.item.attrs, node.item.attrs.clone());
        is.apply_all(changes);
        let mut members = node.members.iter().filter_map(|seen| self.view(index).branch_of(*seen));
        !is.same_access(was) && members.any(|it| it.attrs.uid != was.uid)
    }

    fn watch_call(
        &mut self,
        index: SiteIndex,
        (user, call, now): (User, &Call, Time),
        reply: &Result<Reply, Refusal>,
        (before, reviewed): (&Tree, &[Seen]),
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
        let called = Called { site: site.id, user, now, call, result: inode, before, after, unmasked, past };
        called.check()?;
        self.tally.count(if result.is_ok() { "call: succeeded" } else { "call: failed as POSIX says" });
        let Ok(item) = result else { return Ok(()) };
        called.check_unread(&View::new(&site.disk.rows), reviewed)?;
        site.disk.holds.record(call, now, item);
        let must_wait = site.stalled.contains_key(&node_of(user)) && !site.disk.created.may_end_save(&called);
        let is_new = site.disk.created.check(
            user,
            &called,
            |ino| site.disk.holds.has(ino),
            &View::new(&site.disk.rows),
        )?;
        site.disk.vacated.check((user, must_wait), &called, is_new, &View::new(&site.disk.rows))?;
        self.ledger.record(index, &called, &View::new(&site.disk.rows));
        self.overwrites.record(&called, &self.archive, &site.disk.held);
        self.privacy.record(user, call, item.map(|item| item.ino), before, after);
        let stale = called.is_stale()
            || called.has_missed_foreign_save(&View::new(&site.disk.rows))
            || called.removed_unseen().iter().any(|(_, old, _)| old.item.author != called.site);
        let own_copy = called.own_copy().map(|node| node.item.ino);
        site.disk.past.unseen = called.still_unseen();
        if let (Call::Rename { from, .. }, Some(item)) = (call, item)
            && let Some(source) = before.holder(from)
        {
            site.disk.past.record_rename(source.item.seen, item.seen);
            site.disk.holds.moved(source, site.id);
        }
        site.disk.past.record_kept(call, before, after);
        site.disk.past.record(call, before, after, unmasked, own_copy);
        self.tally.count_if(stale, "call: stale editor");
        self.concurrent |= stale || self.writer.replace(index).is_some_and(|writer| writer != index);
        Ok(())
    }

    /// Returns the entries that the log has gained.
    fn watch_log(&mut self, index: SiteIndex, log_grew: bool, may_commit: bool) -> Checked<Vec<Entry>> {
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
                made_here
                    || body.bytes_apart().is_none()
                    || view.holds_bytes_of(*seen)
                    || view.has_landed(*seen) && view.has_shown(*seen)
            };
            disk.here.extend(entry.ops.iter().filter_map(version_made).filter(is_here).map(|(seen, _)| seen));
        }
        if may_commit && log_grew {
            self.note_forks(index)?;
        }
        gained.iter().try_for_each(|entry| self.check_forgetting(entry))?;
        gained.iter().try_for_each(|entry| self.watch_succession(index, entry))?;
        Ok(gained)
    }
}
