//! Reclaiming the logs, and the transfer that a site then needs if it is restored.

use hawser_model::{Action, Entry, FleetChange, Seen, codec};
use hawser_replica::transfer::{self, Inquiry, Question, Step};
use hawser_replica::{Command, Log, Refusal, Reply};
use hawser_tree::Save;
use hawser_tree::storage::MemoryRows;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::World;
use super::links::Lane;
use crate::check::{Checked, Promise::*, ensure};
use crate::history::{PRIMARY, SiteIndex};

/// A transfer under way, with the rows that each end had when it joined in.
pub struct Transfer {
    id: u64,
    asker: MemoryRows,
    source: Option<MemoryRows>,
    inquiry: Inquiry,
}

impl World {
    pub(super) fn keep_nothing(&mut self) -> Checked {
        self.forgetful = true;
        let primary = (0..self.sites.len()).find(|site| Log::new(self.rows(*site)).is_primary());
        self.order(primary.unwrap_or(PRIMARY), Command::Fleet(FleetChange::Retain { seconds: 0 }))
    }

    pub(super) fn tidy(&mut self, site: SiteIndex, limit: usize) -> Checked {
        for _ in 0..limit {
            let log = Log::new(self.rows(site));
            let Some(chore) = log.chore(self.wall_clock(site), self.sites[site].effort) else { break };
            let floor = log.floor();
            self.order(site, chore)?;
            self.tally.count_if(Log::new(self.rows(site)).floor() > floor, "log: swept");
        }
        Ok(())
    }

    /// Only a restore can leave a site showing what is forgotten.
    pub(super) fn check_forgetting(&self, entry: &Entry) -> Checked {
        for op in entry.ops.iter().filter(|op| op.action == Action::Forget && !self.has_gone_back) {
            let shows =
                |site: &SiteIndex| self.shown(*site).nodes().any(|node| node.members.contains(&op.seen));
            let site = (0..self.sites.len()).find(shows);
            ensure!(site.is_none(), NeverEarly, "{:?} is forgotten while site {site:?} shows it", op.seen);
        }
        Ok(())
    }

    /// A handle may stay open until its version has been forgotten. Its save then makes a new file.
    pub(super) fn watch_old_handle(&mut self, site: SiteIndex, save: &Save) {
        let view = self.view(site);
        let is_forgotten = |seen: Seen| {
            view.object(seen.object).is_none_or(|object| view.find(&object, seen).is_none())
                && self.archive.versions().any(|(logged, _)| logged == seen)
        };
        if self.forgetful && save.last_shown.as_ref().is_some_and(|last| is_forgotten(last.seen)) {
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
        let is_needed =
            site.exchange.needs_transfer(&log, self.sites[from].id) && !self.lanes.iter().any(is_rival);
        let under_way = self.lanes.get_mut(&(from, to)).and_then(|lane| lane.transfer.take());
        let transfer = match under_way {
            _ if !is_needed => return Ok(false),
            Some(transfer) => self.converse(from, to, transfer)?,
            None => {
                let id = u64::from(self.commands);
                self.take_step(to, id, Step::Begin)?.then(|| {
                    let asker = self.rows(to).clone();
                    Transfer { id, inquiry: Inquiry::for_transfer(&asker), asker, source: None }
                })
            }
        };
        self.lanes.get_mut(&(from, to)).expect("it is up").transfer = transfer;
        Ok(true)
    }

    fn converse(&mut self, from: SiteIndex, to: SiteIndex, mut it: Transfer) -> Checked<Option<Transfer>> {
        let question = carried(&it.inquiry.question());
        if question == Question::Open {
            it.source = Some(self.rows(from).clone());
        }
        let Some(mut answer) = transfer::answer(it.source.as_ref().expect("it has been opened"), &question)
        else {
            let summit = it.inquiry.summit().expect("it has been opened").clone();
            let had_work = Log::new(self.rows(to)).tentative_entries() > 0;
            let adopted = self.take_step(to, it.id, Step::Adopt(summit.into()))?;
            self.tally.count_if(adopted, "transfer: a state is adopted");
            self.tally.count_if(adopted && had_work, "transfer: with tentative entries");
            return Ok(None);
        };
        self.sites[from]
            .exchange
            .vouch(&Log::new(it.source.as_ref().expect("it has been opened")), &mut answer);
        let differences = it.inquiry.hear(&it.asker, carried(&answer));
        for step in Step::staging(&differences.map_err(|error| Protocol.broken(error.to_string()))?) {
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
        let mut inquiry = Inquiry::for_audit(self.rows(site));
        while let Some(answer) = transfer::answer(self.rows(other), &inquiry.question()) {
            let found = inquiry.hear(self.rows(site), answer);
            ensure!(found == Ok(Vec::new()), Convergence, "site {other} has {found:?}, unlike site {site}");
        }
        Ok(())
    }
}

fn carried<T: Serialize + DeserializeOwned>(message: &T) -> T {
    codec::decode(&codec::encode(message)).expect("it has just been encoded")
}
