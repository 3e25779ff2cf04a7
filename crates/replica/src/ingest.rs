//! Taking in a batch from a peer. Nothing in it is trusted, and an error undoes all of it.

use std::collections::{BTreeSet, HashSet};

use foldhash::HashMap;
use hawser_model::{
    Action, Body, Entry, EntryId, FleetChange, Genesis, Lamport, Member, ObjectId, Op, Seen, SiteId, SiteKey,
    VersionId, codec,
};
use hawser_rules::Inapplicable;
use hawser_tree::storage::side_by_side;
use hawser_tree::{Need, Tree, View};

use crate::batch::{Batch, BatchError, CommitRun, Commits, MAX_BATCHES, MAX_ENTRIES, Run};
use crate::chain::Statement;
use crate::log::segment::Reader;
use crate::log::{RunRow, note_own_entries_returned};
use crate::replay::Expect;
use crate::revoked::Standing;
use crate::writer::Writer;
use crate::{Claim, Signature, office};

/// Adds batches to the logs. What they name is checked, and they are shown, from the writer's agenda.
pub(crate) fn ingest(tree: &mut Tree, writer: &mut Writer, batches: &[Batch]) -> Result<Arrived, BatchError> {
    if batches.len() > MAX_BATCHES || batches.iter().any(|batch| batch.weight() > MAX_ENTRIES) {
        return Err(BatchError::Size);
    }
    let runs = batches.iter().flat_map(|batch| &batch.commits).flat_map(|commits| &commits.runs);
    let reader = Reader::up_to(runs.map(CommitRun::last));
    let (genesis, members, arrived) = (tree.view().genesis().clone(), BTreeSet::new(), Arrived::default());
    let own_site = tree.view().site();
    let mut intake = Intake { tree, writer, own_site, genesis, members, reader, arrived, signed: Vec::new() };
    let added = batches.iter().try_for_each(|batch| {
        batch.commits.iter().try_for_each(|commits| intake.commits(commits))?;
        batch.tentative.iter().try_for_each(|run| intake.run(run))?;
        intake.writer.tail.flush(intake.tree.txn());
        Ok(())
    });
    // A forgery is the reason to give, even if it has made a later batch fail.
    let fleet = intake.genesis.fleet;
    let are_true = side_by_side(intake.tree.rows(), &intake.signed, |it| {
        it.statement.is_signed(fleet, &it.key, it.signature)
    });
    match intake.signed.into_iter().zip(are_true).find(|(_, is_true)| !is_true) {
        Some((forged, _)) => Err(forged.otherwise),
        None => added.map(|()| intake.arrived),
    }
}

/// A signature that has yet to be checked.
struct Signed {
    statement: Statement,
    key: SiteKey,
    signature: Signature,
    otherwise: BatchError,
}

/// The versions that a command's batches have brought.
#[derive(Default)]
pub(crate) struct Arrived {
    made: HashMap<Seen, Made>,
    /// Objects whose bytes an entry may have handed on to another.
    reused: BTreeSet<ObjectId>,
}

impl Arrived {
    /// Those that need no fetching. A rename over another file, or a backup, gives old bytes a new version.
    /// Waiting for those to be fetched would hide them for a while, though they may be this site's own save.
    /// `view` is from before the batches, which may also have had the old file forgotten.
    pub fn already_here(&self, view: &View) -> Vec<Seen> {
        let mut here = HashSet::new();
        if self.made.values().any(|made| made.body.bytes_apart().is_some()) {
            let retained = view.map(&Vec::from_iter(&self.reused), |view, object| view.retained_of(**object));
            here.extend(
                retained
                    .into_iter()
                    .flatten()
                    .filter(|(_, need)| matches!(need, Need::Shown | Need::Revivable))
                    .map(|(content, _)| content),
            );
        }
        let is_here = |body: &Body| body.bytes_apart().is_none_or(|content| here.contains(&content));
        let here = self.made.iter().filter(|(_, made)| is_here(&made.body)).map(|(seen, _)| *seen);
        here.collect::<BTreeSet<_>>().into_iter().collect()
    }
}

struct Intake<'t, 'a> {
    tree: &'t mut Tree<'a>,
    writer: &'t mut Writer,
    own_site: SiteId,
    genesis: Genesis,
    /// The sites that have been found to be members.
    members: BTreeSet<SiteId>,
    reader: Reader,
    arrived: Arrived,
    signed: Vec<Signed>,
}

struct Made {
    entry: EntryId,
    lamport: Lamport,
    body: Body,
}

impl Intake<'_, '_> {
    fn commits(&mut self, commits: &Commits) -> Result<(), BatchError> {
        let held = self.writer.head.csn;
        if commits.runs.is_empty() || commits.runs.iter().any(|run| run.count() == 0) {
            return Err(BatchError::Size);
        } else if commits.first > held.next() || commits.first.0 == 0 {
            return Err(BatchError::CommitGap { first: commits.first, held });
        } else if commits.last() <= held {
            return Ok(());
        } else if self.writer.head.committing {
            return Err(BatchError::Forked);
        }
        let all = commits.runs.iter().flat_map(|run| {
            let sent = (0..run.held).map(|_| None).chain(run.entries.iter().map(Some));
            sent.zip(0..)
                .map(|(entry, n)| (EntryId { seq: run.first.seq.saturating_add(n), ..run.first }, entry))
        });
        // Another peer may have sent the start of it. If that differed, the signature will not match.
        for (id, sent) in all.skip((held.next().0 - commits.first.0) as usize) {
            let origin = self.writer.tail.origin(self.tree.rows(), id.origin);
            match sent {
                _ if id.seq != origin.committed + 1 => return Err(BatchError::OutOfOrder(id)),
                _ if id.seq <= origin.held => {
                    let held = self.reader.read(self.tree.rows(), id);
                    self.writer.commit(self.tree, &held.entry(), &held)?;
                }
                Some(entry) if entry.id == id => {
                    self.admit(entry, true)?;
                    self.writer.add_committed(self.tree, entry)?;
                }
                _ => return Err(BatchError::OutOfOrder(id)),
            }
        }
        let claim = Claim {
            point: self.writer.head.end(),
            state: commits.state,
            term: commits.term,
            signature: commits.signature,
        };
        let (statement, key) =
            (Statement::Commits(claim.point, claim.state, claim.term), self.genesis.primary.key);
        self.signed.push(Signed {
            statement,
            key,
            signature: claim.signature,
            otherwise: BatchError::ForgedCommits,
        });
        self.writer.tail.sign(claim);
        self.writer.head.term = claim.term;
        self.writer.recognise(self.tree, claim);
        Ok(())
    }

    fn run(&mut self, run: &Run) -> Result<(), BatchError> {
        let last = run.entries.last().ok_or(BatchError::Size)?.id;
        if let Some(stray) = run.entries.iter().find(|entry| entry.id.origin != last.origin) {
            return Err(BatchError::OutOfOrder(stray.id));
        }
        let origin = self.writer.tail.origin(self.tree.rows(), last.origin);
        if last.seq <= origin.held && last.seq > 0 {
            return Ok(());
        }
        let new = || run.entries.iter().skip_while(|entry| (1..=origin.held).contains(&entry.id.seq));
        let number = self.writer.head.next_run;
        let standing = if self.writer.head.committing && run.salvage.is_none() {
            let chain =
                || new().fold(origin.tip.chain, |chain, entry| chain.with_entry(&codec::encode(entry)));
            Standing::of(&self.tree.view(), last, run.endorsement, chain)
        } else {
            Standing::Good
        };
        for entry in new() {
            self.admit(entry, false)?;
            if self.writer.head.committing {
                self.writer.commit_as(standing, self.tree, entry, |writer, tree| {
                    writer.commit_arrival(tree, entry)
                })?;
            } else {
                self.writer.add_tentative(self.tree, entry, number);
            }
        }
        let author = self.tree.view().member(last.origin.site).ok_or(BatchError::Stranger(last))?;
        let chain = self.writer.tail.origin(self.tree.rows(), last.origin).tip.chain;
        let (statement, key) = match &run.salvage {
            None => (Statement::Entries(last, chain), author.key),
            Some(salvage) if salvage.after.len() as u64 > MAX_ENTRIES => return Err(BatchError::Size),
            Some(salvage) => (salvage.statement(chain), self.genesis.primary.key),
        };
        let otherwise = BatchError::ForgedEntries(author.id);
        self.signed.push(Signed { statement, key, signature: run.signature, otherwise });
        if !self.writer.head.committing {
            let row = RunRow {
                last,
                signature: Some(run.signature),
                salvage: run.salvage.clone(),
                endorsement: run.endorsement,
            };
            self.writer.end_run(self.tree, number, &row);
        }
        Ok(())
    }

    /// Checks that an entry is well formed, is its author's to make, and follows from what is held.
    /// If it `is_committed`, the primary answers for what its author may say.
    fn admit(&mut self, entry: &Entry, is_committed: bool) -> Result<(), BatchError> {
        if entry.id.origin.site == self.own_site {
            note_own_entries_returned(self.tree.txn());
        }
        let (id, view) = (entry.id, self.tree.view());
        entry.check().map_err(|error| BatchError::Malformed(id, error))?;
        if self.members.insert(id.origin.site) {
            view.member(id.origin.site).ok_or(BatchError::Stranger(id))?;
        }
        let origin = self.writer.tail.origin(self.tree.rows(), id.origin);
        // Its author had nothing that is not here too, so its timestamp is at most one ahead.
        let timely = origin.tip.lamport < entry.lamport && entry.lamport.0 <= self.writer.head.lamport.0 + 1;
        if id.seq != origin.held + 1 || !timely {
            return Err(BatchError::OutOfOrder(id));
        }
        let author = id.origin.site;
        let for_primary = entry.ashore
            || entry.ops.iter().any(|op| {
                matches!(op.action, Action::Stored | Action::Missing | Action::Lapsed | Action::Forget)
            });
        let is_entitled = || {
            (!for_primary || view.has_authority(author))
                && entry.fleet.as_ref().is_none_or(|change| office::is_entitled(&view, author, change))
        };
        if !is_committed && !is_entitled() {
            return Err(BatchError::NotPrimary(id));
        }
        if let Some(FleetChange::Level(level)) = entry.fleet
            && level > view.known_level()
        {
            return Err(BatchError::UnknownLevel(level));
        }
        if matches!(&entry.fleet, Some(FleetChange::Admit(member)) if !may_admit(&view, member)) {
            return Err(BatchError::BadAdmission(id));
        }
        for (_, op) in entry.changes() {
            self.follows(entry, op, origin.tip.serial)
                .map_err(|error| BatchError::Inapplicable(id, error))?;
            // A delete may be an entry of its own because another user has touched its draft.
            let gives_up_bytes = matches!(op.action, Action::Delete { .. })
                || matches!(op.action, Action::Write { .. } | Action::Absorb) && entry.ops.len() > 1;
            self.arrived.reused.extend(gives_up_bytes.then_some(op.seen.object));
        }
        Ok(())
    }

    /// Checks that all that `op` names exists and sorts before `entry`, and that any version that it makes is
    /// new. Neither depends on the order in which entries arrive, so every site decides this alike.
    /// No earlier entry of its origin has made a version with a greater `serial`.
    fn follows(&mut self, entry: &Entry, op: &Op, serial: u64) -> Result<(), Inapplicable> {
        let makes_directory = matches!(&op.action, Action::Create { body, .. } if body.is_directory());
        let mut check = |seen: Seen, expect: Expect| {
            if let Some(made) = self.arrived.made.get(&seen) {
                let lamport = if made.entry == entry.id { Lamport(0) } else { made.lamport };
                expect.check(Some((made.body.is_directory(), lamport)))
            } else if seen.version.origin == entry.id.origin && seen.version.serial > serial {
                expect.check(None)
            } else {
                // Forgetting any version of a file also marks the file's own id.
                let is_old = |version: VersionId| {
                    (1..=self.writer.tail.origin(self.tree.rows(), version.origin).forgotten)
                        .contains(&version.serial)
                };
                let may_be_forgotten = !matches!(expect, Expect::New | Expect::Before(_, Some(true)))
                    && is_old(seen.version)
                    && is_old(seen.object.0);
                // A save may have made a file of this id. Only a file can be sealed so late, and so meet that.
                if matches!(expect, Expect::New) && is_old(seen.version) && makes_directory {
                    return Err(Inapplicable::Duplicate);
                }
                self.writer.agenda.check(entry.id, seen, expect, may_be_forgotten);
                Ok(())
            }
        };
        let earlier = |directory| Expect::Before(entry.lamport, directory);
        let first_of = |object: ObjectId| Seen { object, version: object.0 };
        let (made, body) = match &op.action {
            Action::Create { place, body, .. } => {
                check(first_of(place.parent), earlier(Some(true)))?;
                (op.seen, body)
            }
            Action::Write { version, body, .. } => {
                check(op.seen, earlier(Some(false)))?;
                (Seen { version: *version, ..op.seen }, body)
            }
            Action::Move { to, .. } | Action::Guard { place: to, .. } => {
                check(op.seen, earlier(None))?;
                return check(first_of(to.parent), earlier(Some(true)));
            }
            Action::Absorb
            | Action::SetAside { .. }
            | Action::Keep
            | Action::Reinstate
            | Action::PutBack { .. }
            | Action::Entrust(_)
            | Action::Respell { .. }
            | Action::Unread => {
                return check(op.seen, earlier(Some(false)));
            }
            Action::NoteLoss { .. } => return check(op.seen, earlier(Some(true))),
            _ => return check(op.seen, earlier(None)),
        };
        check(made, Expect::New)?;
        self.arrived.made.insert(made, Made { entry: entry.id, lamport: entry.lamport, body: body.clone() });
        Ok(())
    }
}

/// Whether a site could be admitted. A site that has joined knows of itself before it reads its admission.
pub(crate) fn may_admit(view: &View, new: &Member) -> bool {
    let compatible = |old: &Member| {
        let same_name = old.name.as_str().eq_ignore_ascii_case(new.name.as_str());
        if old.id == new.id { old.key == new.key && same_name } else { !same_name }
    };
    new.id == new.key.site_id() && view.members_ever().iter().all(compatible)
}
