//! Cutting the log into batches of what one peer lacks.
//!
//! Commits go first, then tentative runs in the order in which they arrived here. Both orders put
//! each entry after all that its author had seen, so a peer that stops anywhere has a sound log.

use ed25519_dalek::SigningKey;
use hawser_model::{Csn, EntryId, Level};
use serde::{Deserialize, Serialize};

use crate::batch::{Batch, CommitRun, Commits, Load, Run, Salvage, TARGET_ENTRIES};
use crate::chain::Statement;
use crate::log::segment::{self, Entries, Held, Reader};
use crate::log::{OriginRow, RunRow};
use crate::{Claim, Log, Point, Signature, Vector};

/// What a site signs with.
#[derive(Clone, Copy)]
pub struct Keys<'a> {
    /// For its own entries.
    pub site: &'a SigningKey,
    /// For commits, at a site that is or has been the primary.
    pub authority: Option<&'a SigningKey>,
    /// For its own entries too, if it has been revoked.
    pub endorser: Option<&'a SigningKey>,
}

impl Keys<'_> {
    /// Another site's entries need this only if this site had committed them, and has taken that back.
    pub(super) fn sign_entries(self, log: &Log, last: &Held) -> Option<(Signature, Option<Salvage>)> {
        let fleet = log.view.genesis().fleet;
        if last.id.origin.site == log.view.site() {
            return Some((Statement::Entries(last.id, last.chain).sign(fleet, self.site), None));
        }
        let salvage = Salvage::default();
        Some((salvage.statement(last.chain).sign(fleet, self.authority?), Some(salvage)))
    }

    /// See [`Run::endorsement`].
    pub(super) fn endorse(self, log: &Log, last: &Held) -> Option<Signature> {
        let is_due = || last.id.origin.site == log.view.site() && log.view.level() >= Level::ENDORSEMENTS;
        Some(
            Statement::Entries(last.id, last.chain)
                .sign(log.view.genesis().fleet, self.endorser.filter(|_| is_due())?),
        )
    }
}

/// What a peer has, or has been sent.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Feed {
    pub csn: Csn,
    pub held: Vector,
    /// It has all runs before this one.
    next_run: u64,
}

impl Feed {
    /// Notes that the peer has all of `batch`, because it sent it.
    pub fn has(&mut self, batch: &Batch) {
        if let Some(commits) = &batch.commits {
            self.csn = self.csn.max(commits.last());
            commits.runs.iter().for_each(|run| self.held.insert(run.last()));
        }
        batch
            .tentative
            .iter()
            .filter_map(|run| run.entries.last())
            .for_each(|entry| self.held.insert(entry.id));
    }

    /// The next batch, unless the peer has everything.
    pub fn next(&mut self, log: &Log, keys: Keys) -> Option<Batch> {
        if self.csn < log.csn() && self.csn < log.floor() || log.is_adopting() {
            return None;
        }
        let mut load = Load::default();
        let commits = self.commits(log, keys, &mut load);
        let tentative = if self.csn >= log.csn() { self.tentative(log, keys, &mut load) } else { Vec::new() };
        (commits.is_some() || !tentative.is_empty()).then_some(Batch { commits, tentative })
    }

    fn commits(&mut self, log: &Log, keys: Keys, load: &mut Load) -> Option<Commits> {
        let first = Csn(self.csn.0.checked_add(1)?);
        let (entries, Claim { signature, state, term, .. }) = next_commits(log, first, keys.authority, load)?;
        self.csn = Csn(self.csn.0 + entries.len() as u64);
        let mut runs = Vec::<CommitRun>::new();
        for held in entries {
            let id = held.id;
            if runs.last().is_none_or(|run| run.first.origin != id.origin) {
                runs.push(CommitRun { first: id, held: 0, entries: Vec::new() });
            }
            let run = runs.last_mut().expect("just pushed");
            if id.seq <= self.held.get(id.origin) {
                run.held += 1;
            } else {
                run.entries.push(held.entry());
                self.held.insert(id);
            }
        }
        Some(Commits { first, runs, signature, state, term })
    }

    pub fn tentative(&mut self, log: &Log, keys: Keys, load: &mut Load) -> Vec<Run> {
        let mut runs = Vec::new();
        for (number, RunRow { last, signature, salvage, endorsement }) in
            RunRow::scan(log.rows, self.next_run.max(log.head.first_run))
        {
            if load.is_full() {
                break;
            }
            // It stays on the newest run, which grows if this site makes more entries.
            self.next_run = number;
            let origin = last.origin;
            let has = self.held.get(origin).max(OriginRow::load(log.rows, origin).committed);
            if has >= last.seq {
                continue;
            }
            let mut entries = Vec::new();
            for held in Entries::scan(log.rows, EntryId { origin, seq: has + 1 }).flatten() {
                let id = held.id;
                load.add(&held.encoded);
                entries.push(held.entry());
                if id == last || load.is_full() && signature.is_none() {
                    let endorsement =
                        if signature.is_some() { endorsement } else { keys.endorse(log, &held) };
                    let kept = signature.map(|signature| (signature, salvage));
                    let Some((signature, salvage)) = kept.or_else(|| keys.sign_entries(log, &held)) else {
                        return runs;
                    };
                    runs.push(Run { entries, signature, salvage, endorsement });
                    self.held.insert(id);
                    break;
                }
            }
        }
        runs
    }
}

/// The entries for one batch of commits, which ends where this site has a signature or can sign.
///
/// The receiver keeps only that signature, so it can pass all of this on only in one piece. Hence
/// entries count even if it holds them already, and a relay stops short of the target if it can:
/// by going past it, each relay in a chain could leave a longer piece than the one before.
pub(crate) fn next_commits(
    log: &Log,
    first: Csn,
    authority: Option<&SigningKey>,
    load: &mut Load,
) -> Option<(Vec<Held>, Claim)> {
    if first > log.csn() {
        return None;
    }
    // Each possible end, with how many commits lead up to it.
    let (mut ids, mut ends) = (Vec::new(), Vec::new());
    for (before, segment) in segment::Commits::scan(log.rows, first) {
        ids.extend(segment.entries().skip(first.0.saturating_sub(before.0 + 1) as usize));
        ends.extend((authority.is_some() || segment.signature.is_some()).then_some((ids.len(), segment)));
        if ids.len() as u64 >= TARGET_ENTRIES && !ends.is_empty() {
            break;
        }
    }
    let least = ends.first()?.0;
    ends.retain(|(count, _)| *count <= least.max(TARGET_ENTRIES as usize));
    ids.truncate(ends.last()?.0);

    let (mut entries, mut reader) = (Vec::new(), Reader::up_to(ids.iter().copied()));
    for id in ids {
        if load.is_full() && entries.len() >= least {
            break;
        }
        let held = reader.read(log.rows, id);
        load.add(&held.encoded);
        entries.push(held);
    }
    let (count, last) = ends.into_iter().rfind(|(count, _)| *count <= entries.len())?;
    entries.truncate(count);
    let end = Point { csn: Csn(first.0 - 1 + count as u64), chain: last.chain };
    Some((entries, log.claim_at(end, last.state, last.signature, authority)?))
}
