//! Reclaiming the logs, and the transfer that a site then needs if it is restored.

use hawser_model::{Action, Entry, FleetChange, Seen, codec};
use hawser_replica::transfer::{self, Answer, Inquiry, Question, Step, Summit};
use hawser_replica::{Command, Log, Now, Refusal, Reply};
use hawser_tree::Save;
use hawser_tree::storage::{MemoryRows, Rows, Table};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::World;
use super::links::Lane;
use crate::check::{Checked, Promise::*, ensure};
use crate::history::SiteIndex;

/// A transfer under way, with the rows that each end had when it joined in.
pub struct Transfer {
    id: u64,
    source: MemoryRows,
    summit: Box<Summit>,
    stage: Stage,
}

enum Stage {
    Opened,
    Comparing(Inquiry, Box<MemoryRows>),
}

impl World {
    pub(super) fn keep_nothing(&mut self) -> Checked {
        let Some(primary) = self.primary() else { return Ok(()) };
        self.forgetful = true;
        self.order(primary, Command::Fleet(FleetChange::Retain { seconds: 0 }))
    }

    pub(super) fn tidy(&mut self, site: SiteIndex, limit: usize) -> Checked {
        for _ in 0..limit {
            let log = Log::new(self.rows(site));
            let run_ms = self.sites[site].leaps_ms + self.elapsed.as_secs() * 1000;
            let now = Now { time: self.wall_clock(site), elapsed_ms: run_ms - self.sites[site].counted_ms };
            let Some(chore) = log.chore(now, self.sites[site].effort) else { break };
            let floor = log.floor();
            if let Command::Reclaim { .. } = chore {
                self.sites[site].counted_ms = run_ms;
            }
            self.order(site, chore)?;
            self.tally.count_if(Log::new(self.rows(site)).floor() > floor, "log: swept");
        }
        Ok(())
    }

    /// Only a restore, a file that is kept open, or one that is revived can leave a site showing what is forgotten.
    pub(super) fn check_forgetting(&self, entry: &Entry) -> Checked {
        let has_gone_back = self.sites.iter().any(|site| site.restored);
        for op in entry.ops.iter().filter(|op| op.action == Action::Forget && !has_gone_back) {
            let shows = |site: &SiteIndex| {
                self.shown(*site).nodes().any(|node| node.members.contains(&op.seen))
                    && !self.view(*site).is_frozen(op.seen.object)
                    && !self.sites[*site].disk.kept_open.contains(&op.seen.object)
                    && !self.sites[*site].disk.once_hidden.contains(&op.seen)
            };
            let site = self.members().into_iter().find(shows);
            ensure!(site.is_none(), NeverEarly, "{:?} is forgotten while site {site:?} shows it", op.seen);
        }
        Ok(())
    }

    /// The log may have forgotten a handle's version, or never have had it. Its save then makes a new file.
    pub(super) fn watch_old_handle(&mut self, site: SiteIndex, save: &Save) {
        let view = self.view(site);
        let is_unknown =
            |seen: Seen| view.object(seen.object).is_none_or(|it| view.find(&it, seen).is_none());
        let may_be = |seen: Seen| self.forgetful || self.archive.versions().all(|(logged, _)| logged != seen);
        if self.shown(site).node(save.ino).is_none()
            && save.last_shown.as_ref().is_some_and(|last| is_unknown(last.seen) && may_be(last.seen))
        {
            self.sites[site].disk.past.abandon(save.ino);
        }
    }

    /// Takes a transfer over this lane one step further, and says whether there was one to take.
    pub(super) fn transfer(&mut self, from: SiteIndex, to: SiteIndex) -> Checked<bool> {
        let (site, log) = (&self.sites[to], Log::new(self.rows(to)));
        if log.is_adopting() {
            return self.tidy(to, 1).map(|()| true);
        }
        // A gateway runs one at a time.
        let is_rival = |(ends, lane): (&(_, _), &Lane)| {
            ends.1 == to && ends.0 != from && lane.transfer.is_some() && !lane.muted
        };
        let is_needed = site.exchange.needs_transfer(self.elapsed, &log, self.sites[from].id)
            && !self.lanes.iter().any(is_rival);
        let under_way = self.lanes.get_mut(&(from, to)).and_then(|lane| lane.transfer.take());
        let transfer = match under_way {
            _ if !is_needed => return Ok(false),
            Some(transfer) => self.converse(from, to, transfer)?,
            // Its gateway starts the links again at once. Asking it over and over would keep time from passing.
            None if self.sites[from].exchange.is_outdated(&Log::new(self.rows(from))) => {
                self.reopen(from);
                return Ok(true);
            }
            None => self.open_transfer(from, to),
        };
        self.lanes.get_mut(&(from, to)).expect("it is up").transfer = transfer;
        Ok(true)
    }

    fn answer(&self, from: SiteIndex, rows: &MemoryRows, question: &Question) -> Option<Answer> {
        let authority = self.sites[from].exchange.authority(&Log::new(rows));
        carried(&transfer::answer(rows, authority, &carried(question)))
    }

    fn open_transfer(&self, from: SiteIndex, to: SiteIndex) -> Option<Transfer> {
        let source = self.rows(from).clone();
        let Answer::Summit(summit) = self.answer(from, &source, &Question::open(&Log::new(self.rows(to))))?
        else {
            return None;
        };
        Some(Transfer { id: u64::from(self.commands), source, summit: summit?, stage: Stage::Opened })
    }

    fn converse(&mut self, from: SiteIndex, to: SiteIndex, mut it: Transfer) -> Checked<Option<Transfer>> {
        let (inquiry, asker) = match &mut it.stage {
            Stage::Comparing(inquiry, asker) => (inquiry, asker),
            Stage::Opened => {
                if !self.take_step(to, it.id, Step::Begin(it.summit.clone()))? {
                    return Ok(None);
                }
                let asker = Box::new(self.rows(to).clone());
                it.stage = Stage::Comparing(
                    Inquiry::for_transfer(&*asker, &it.summit, it.id.is_multiple_of(16)),
                    asker,
                );
                return Ok(Some(it));
            }
        };
        let Some(answer) = self.answer(from, &it.source, &inquiry.question()) else {
            let (ours, theirs) = (Log::new(self.rows(to)), Log::new(&it.source));
            let (had_work, is_by_truncation) = (ours.tentative_entries() > 0, ours.term() > theirs.term());
            let is_reordered = !self.sites[to].restored && has_only_forgotten(&theirs, &ours);
            self.adoption = Some(theirs.chain());
            let adopted = self.take_step(to, it.id, inquiry.conclude(self.rows(to), &it.summit))?;
            self.adoption = None;
            ensure!(
                !(adopted && is_reordered),
                OneOrder,
                "site {to} gives way to a primary that has been alone"
            );
            self.tally.count_if(adopted, "transfer: a state is adopted");
            self.tally.count_if(adopted && had_work, "transfer: with tentative entries");
            self.tally.count_if(
                adopted && !self.sites[from].was_primary,
                "transfer: from a site that was never the primary",
            );
            self.tally.count_if(adopted && is_by_truncation, "transfer: the greater term gives way");
            return Ok(None);
        };
        for step in inquiry.hear(&**asker, answer).map_err(|error| Protocol.broken(error.to_string()))? {
            if !self.take_step(to, it.id, step)? {
                return Ok(None);
            }
        }
        Ok(Some(it))
    }

    /// Says whether the transfer can go on.
    fn take_step(&mut self, site: SiteIndex, id: u64, step: Step) -> Checked<bool> {
        match self.execute(site, Command::Transfer { id, step })? {
            Ok(Reply::Again) => {
                let effort = self.sites[site].effort;
                self.order(site, Command::Ingest { batches: Vec::new(), effort }).map(|()| false)
            }
            Ok(_) => Ok(true),
            Err(Refusal::Transfer(transfer::TransferError::Overtaken)) => Ok(false),
            Err(refusal) => Err(Protocol.broken(format!("site {site} refused a transfer: {refusal}"))),
        }
    }

    /// Sites that have the same commits have the same committed state, down to what is never shown.
    pub(super) fn check_same_state(&self, site: SiteIndex, other: SiteIndex) -> Checked {
        for table in [Table::Stamps, Table::Origins] {
            let is_same = self.rows(site).scan(table, &[], &[]).eq(self.rows(other).scan(table, &[], &[]));
            ensure!(is_same, Convergence, "sites {site} and {other} differ in {table:?}");
        }
        let mut inquiry = Inquiry::for_audit(self.rows(site));
        while let Some(answer) = transfer::answer(self.rows(other), None, &inquiry.question()) {
            let found = inquiry.hear(self.rows(site), answer);
            ensure!(found == Ok(Vec::new()), Convergence, "site {other} has {found:?}, unlike site {site}");
        }
        Ok(())
    }
}

/// Whether `primary` has forgotten commits that it gave to `other`, and has since committed nothing but its own work.
fn has_only_forgotten(primary: &Log, other: &Log) -> bool {
    primary.term().tenure.site == primary.origin().site
        && primary.term().tenure == other.term().tenure
        && !primary.held().covers(&other.committed())
        && primary
            .committed()
            .beyond(&other.committed())
            .all(|last| last.origin.site == primary.origin().site)
}

fn carried<T: Serialize + DeserializeOwned>(message: &T) -> T {
    codec::decode(&codec::encode(message)).expect("it has just been encoded")
}
