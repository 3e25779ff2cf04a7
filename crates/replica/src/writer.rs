//! Adding to the logs. Nothing here checks an entry; see [`crate::ingest`].

use std::collections::BTreeSet;

use hawser_model::{
    Action, Entry, EntryId, EntryRef, FleetChange, Lamport, ObjectId, Op, Origin, Sealed, Seen, codec,
};
use hawser_tree::storage::{Key, Table};
use hawser_tree::{Journal, PerhapsClosed, Regime, Tree};

use crate::batch::{BatchError, TARGET_ENTRIES};
use crate::charter::Charter;
use crate::log::segment::{Commits, Held, Reader};
use crate::log::tail::Tail;
use crate::log::{HEAD_KEY, Head, RunRow, Tip};
use crate::replay::{Agenda, Effort, Replay, committed_state};
use crate::revoked::Standing;
use crate::{Log, Sum, Term, office};

/// An entry ends with the operation that takes it past this.
pub(crate) const MAX_ENTRY_BYTES: usize = 1 << 20;

/// The logs while one command adds to them.
pub(crate) struct Writer {
    pub head: Head,
    pub tail: Tail,
    pub agenda: Agenda,
    pub is_primary: bool,
    loaded: Head,
    regime: Regime,
    /// The primary has committed all that it had held back.
    opens_epoch: bool,
    /// The entry that is being written has only the first part of a draft.
    is_mid_draft: bool,
    /// The primary has committed an earlier one's word on bytes, which may have misled its heir.
    must_name_heir_again: bool,
    /// The parts of a draft whose last has yet to come, each with its user.
    parts: Vec<(u32, Vec<Op>)>,
    /// A program is waiting for the command.
    is_for_call: bool,
    /// Objects that a commit may have left alive without their newest bytes.
    pub perhaps_lost: BTreeSet<ObjectId>,
    /// At the primary, files whose backups a commit may have left more open than they are themselves.
    perhaps_closed: BTreeSet<PerhapsClosed>,
}

impl Writer {
    pub fn open(tree: &Tree) -> Self {
        let (head, view) = (Head::load(tree.rows()), tree.view());
        Self {
            head,
            loaded: head,
            opens_epoch: false,
            is_mid_draft: false,
            must_name_heir_again: false,
            parts: Vec::new(),
            is_for_call: false,
            perhaps_lost: BTreeSet::new(),
            perhaps_closed: BTreeSet::new(),
            tail: Tail::default(),
            agenda: Agenda::default(),
            is_primary: view.is_primary(),
            regime: view.regime(),
        }
    }

    /// Returns whether there is anything new to tell peers.
    pub fn finish(mut self, tree: &mut Tree) -> bool {
        if self.opens_epoch && tree.view().is_primary() {
            self.head.committing = true;
            let opening = FleetChange::OpenEpoch(self.head.epoch + 1, tree.view().regime().tenure);
            self.write(tree, 0, Vec::new(), Some(opening));
        }
        // That voids its acceptance, so it looks again at what it has to fetch.
        if let Some(nomination) = self.must_name_heir_again.then(|| tree.view().renomination()).flatten() {
            self.write(tree, 0, Vec::new(), Some(FleetChange::Succession(nomination)));
        }
        for (replaced, by) in tree.take_skipped_replacements() {
            let committed = committed_state(&tree.view(), tree.rows(), replaced.object);
            let ops = committed.map(|object| tree.view().putting_back(&object, replaced, &by));
            self.write_all(tree, &ops.unwrap_or_default());
        }
        // A backup may have been renamed in turn. Rights only narrow, so that ends.
        while let Some(file) = self.perhaps_closed.pop_first().filter(|_| tree.view().is_primary()) {
            let ops = tree.view().closing_of_backups(file);
            self.write_all(tree, &ops);
        }
        // Only on a committed outcome, since a tentative one may yet turn out otherwise.
        for id in std::mem::take(&mut self.perhaps_lost) {
            let committed = committed_state(&tree.view(), tree.rows(), id);
            let ops = committed.map(|object| tree.restore(id, &object)).unwrap_or_default();
            self.write_from_here(tree, &ops);
        }
        let let_through = tree.admit(!self.is_for_call);
        Replay::show_admitted(tree, let_through);
        crate::log::landings::note_latecomers(tree);
        let mut forsaken = tree.take_forsaken();
        if !forsaken.is_empty() {
            self.tail.flush(tree.txn());
            let is_late = Log::new(tree.rows()).is_after_forgetting();
            forsaken.retain(|file| is_late(file.entry()));
            tree.save_forsaken(forsaken, &mut self);
        }
        if tree.view().regime() != self.regime {
            // Only now, so that no run is half committed.
            self.head.committing &= tree.view().regime().tenure == self.regime.tenure;
            tree.index_doubts_anew();
        }
        self.tail.flush(tree.txn());
        if self.tail.sum != Sum::default() {
            self.close_sum(tree);
        }
        let changed = self.head != self.loaded;
        if changed {
            tree.txn().put(Table::Meta, HEAD_KEY, &self.head);
        }
        changed
    }

    /// Notes the state that this command's commits have left: for signing if they were made here, and otherwise
    /// by comparing it with what was signed.
    fn close_sum(&mut self, tree: &mut Tree) {
        let mut sum = Sum::load(tree.rows());
        sum.absorb(std::mem::take(&mut self.tail.sum));
        sum.store(tree.txn());
        let Some(mut last) = Commits::ending_at(tree.rows(), self.head.csn) else { return };
        if last.signature.is_none() {
            (last.state, self.head.has_diverged) = (Some(sum.hash()), false);
            last.store(tree.txn(), self.head.csn);
        } else if let Some(signed) = last.state {
            self.head.has_diverged = signed != sum.hash();
        }
    }

    fn next_entry(&self, tree: &Tree, uid: u32, ops: Vec<Op>, fleet: Option<FleetChange>) -> Entry {
        let origin = tree.view().origin();
        let makes_version = ops.iter().any(|op| op.made().is_some());
        let (last, sealed) = (self.tail.origin(tree.rows(), origin), tree.sealed());
        let after = sealed.after.filter(|_| last.held == 0);
        let entry = Entry {
            id: EntryId { origin, seq: last.held + 1 },
            sealed: Sealed { after, ..if self.is_mid_draft { last.tip.sealed } else { sealed } },
            lamport: Lamport(self.head.lamport.0 + 1),
            wall_seconds: tree.entry_date(),
            uid,
            ashore: if makes_version { Self::may_store(tree) } else { tree.view().is_primary() },
            ops,
            fleet,
        };
        debug_assert_eq!(entry.check(), Ok(()), "{entry:?}");
        entry
    }

    /// Logs this site's next entry.
    pub fn write(&mut self, tree: &mut Tree, uid: u32, ops: Vec<Op>, fleet: Option<FleetChange>) {
        let entry = self.next_entry(tree, uid, ops, fleet);
        self.add_own(tree, &entry);
        // A move that waited in a draft may revive a version which only an earlier primary held.
        let committed = entry.ops.iter().filter(|_| self.head.committing);
        let corrections = Vec::from_iter(committed.flat_map(|op| tree.view().missing_of_revived(op)));
        self.tail.sum.absorb(std::mem::take(&mut self.agenda).show_own(tree));
        if !corrections.is_empty() {
            self.tail.keep_with_next();
            self.write(tree, 0, corrections, None);
        }
    }

    fn add_own(&mut self, tree: &mut Tree, entry: &Entry) {
        tree.note_choices(entry);
        if self.head.committing {
            return self.add_committed(tree, entry).expect("it is the next of its origin");
        }
        // Entries made here with nothing arriving between them are one run.
        let (newest, origin) = (self.head.next_run.checked_sub(1), entry.id.origin);
        let own = |run: &u64| RunRow::load(tree.rows(), *run).is_some_and(|row| row.last.origin == origin);
        let run = newest.filter(own).unwrap_or(self.head.next_run);
        self.add_tentative(tree, entry, run);
        self.end_run(
            tree,
            run,
            &RunRow { last: entry.id, signature: None, salvage: None, endorsement: None },
        );
    }

    /// Logs operations that no user asked for, and that do not depend on each other.
    pub fn write_all(&mut self, tree: &mut Tree, ops: &[Op]) {
        ops.chunks(TARGET_ENTRIES as usize).for_each(|ops| self.write(tree, 0, ops.to_vec(), None));
    }

    /// Like [`Self::write_all`], where any new version is made of bytes that are here.
    pub fn write_from_here(&mut self, tree: &mut Tree, ops: &[Op]) {
        self.write_all(tree, ops);
        ops.iter().filter_map(Op::made).for_each(|version| tree.land_again(version));
    }

    /// Notes that the bytes of `versions` are here. The primary also tells the fleet.
    pub fn land(&mut self, tree: &mut Tree, versions: &[Seen]) {
        let unstored = tree.land_all(versions);
        if unstored.is_empty() || !Self::may_store(tree) {
            return;
        }
        for versions in unstored.chunks(TARGET_ENTRIES as usize) {
            let ops = versions.iter().map(|seen| Op { seen: *seen, action: Action::Stored }).collect();
            self.add_own(tree, &self.next_entry(tree, 0, ops, None));
        }
        self.show_now(tree).expect("entries made from what is shown apply to it");
    }

    /// Whether bytes that are here count as stored. An heir could never catch up if more kept coming.
    fn may_store(tree: &Tree) -> bool {
        tree.view().is_primary() && tree.view().regime().heir.is_none()
    }

    /// Adds the next entry of its origin, as part of the run that [`Self::end_run`] will record.
    pub fn add_tentative(&mut self, tree: &mut Tree, entry: &Entry, run: u64) {
        self.agenda.add_tentative(entry);
        self.head.tentative_entries += 1;
        self.hold(tree, entry, Some(run));
    }

    pub fn end_run(&mut self, tree: &mut Tree, run: u64, row: &RunRow) {
        tree.txn().put(Table::Runs, Key::new().number(run), row);
        self.head.next_run = run + 1;
    }

    /// Adds the next entry of its origin at the next CSN.
    pub fn add_committed(&mut self, tree: &mut Tree, entry: &Entry) -> Result<(), BatchError> {
        let held = self.hold(tree, entry, None);
        self.commit(tree, entry, &held)
    }

    /// For a primary: commits an entry that a peer has sent.
    ///
    /// An earlier primary may say in it which bytes it held or lacked. Where this one differs it says so in the very
    /// next commit, and no batch ends between the two. Otherwise a site could call a file committed too early,
    /// or take the word back.
    pub fn commit_arrival(&mut self, tree: &mut Tree, entry: &Entry) -> Result<(), BatchError> {
        self.add_committed(tree, entry)?;
        self.must_name_heir_again |= speaks_of_bytes(entry);
        let mut corrections =
            Vec::from_iter(entry.ops.iter().filter_map(|op| tree.view().correction(op, entry.ashore)));
        corrections.extend(tree.view().fallbacks_after(&corrections));
        corrections.extend(entry.ops.iter().flat_map(|op| tree.view().missing_of_revived(op)));
        if corrections.is_empty() {
            return Ok(());
        }
        self.tail.keep_with_next();
        self.add_committed(tree, &self.next_entry(tree, 0, corrections, None))
    }

    /// Gives the next CSN to an entry that is held.
    pub fn commit(&mut self, tree: &mut Tree, entry: &Entry, held: &Held) -> Result<(), BatchError> {
        let id = entry.id;
        if id.seq != self.tail.origin(tree.rows(), id.origin).committed + 1 {
            return Err(BatchError::OutOfOrder(id));
        }
        crate::reclaim::note_commit(tree, self, entry);
        (self.head.csn, self.head.chain) = (self.head.csn.next(), self.head.chain.with_commit(held.chain));
        self.tail.commit(tree.txn(), entry, held, self.head.end());
        if let Some(FleetChange::OpenEpoch(epoch, tenure)) = entry.fleet {
            self.head.opened_in = self.head.opened_in.max(Some(tenure));
            self.head.epoch = epoch.max(self.head.epoch);
        }
        let site = tree.view().site();
        let may_lose = |op: &&Op| match op.action {
            Action::Dropped => true,
            _ => op.action.may_revive() && id.origin.site == site,
        };
        self.perhaps_lost.extend(entry.ops.iter().filter(may_lose).map(|op| op.seen.object));
        if self.is_primary {
            self.perhaps_closed.extend(PerhapsClosed::by(entry));
        }
        if let Some(run) = held.run {
            self.leave_run(tree, run, id);
        }
        self.agenda.commit(entry, self.head.csn, held.run.is_some());
        Ok(())
    }

    /// Commits one slice of what gathered while the primary was not committing, and once that is
    /// all done, opens the next epoch.
    pub fn open_epoch(&mut self, tree: &mut Tree, entries: u64) -> Result<(), BatchError> {
        let mut reader = Reader::default();
        // Each slice has a term of its own, since another primary's commits may have been adopted in between.
        let (view, number) =
            (tree.view(), self.head.term.number.max(self.head.fence.number).saturating_add(1));
        self.head.term = Term { tenure: view.regime().tenure, number, nonce: view.origin().nonce };
        for _ in 0..entries.clamp(1, TARGET_ENTRIES) {
            let Some((_, run)) = RunRow::scan(tree.rows(), self.head.first_run).next() else {
                self.opens_epoch = !self.head.committing;
                break;
            };
            let seq = self.tail.origin(tree.rows(), run.last.origin).committed + 1;
            let held = reader.read(tree.rows(), EntryId { seq, ..run.last });
            let entry = held.entry();
            let standing = if run.signature.is_some() && run.salvage.is_none() {
                Standing::of(&tree.view(), run.last, run.endorsement, || {
                    Reader::default().read(tree.rows(), run.last).chain
                })
            } else {
                Standing::Good
            };
            let gathered = self.head.tentative_entries;
            self.commit_as(standing, tree, &entry, |writer, tree| {
                writer.commit(tree, &entry, &held)?;
                if entry.id.origin != tree.view().origin() && speaks_of_bytes(&entry) {
                    writer.correct_gathered(tree, &entry)?;
                }
                Ok(())
            })?;
            // A shield has logged an entry, which only the next command can read.
            if self.head.tentative_entries >= gathered {
                break;
            }
        }
        Ok(())
    }

    /// Like the corrections in [`Self::commit_arrival`], for an entry that was tentative here.
    ///
    /// They must be committed ahead of this site's tentative entries, so they have an origin of their own, and
    /// a timestamp that no peer finds too far ahead.
    fn correct_gathered(&mut self, tree: &mut Tree, entry: &Entry) -> Result<(), BatchError> {
        self.must_name_heir_again = true;
        let view = tree.view();
        // Until its takeover is committed, nothing is called committed.
        if !Self::may_speak_aside(tree) {
            return Ok(());
        }
        // What is shown has the entry's word already, and no longer says whether the version had been stored.
        let correction = |op: &Op| match op.action {
            Action::Missing => {
                view.has_landed(op.seen).then_some(Op { seen: op.seen, action: Action::Stored })
            }
            _ => view.correction(op, entry.ashore),
        };
        // They name only what the entry names: any other version that is shown may not be committed yet.
        let corrections = Vec::from_iter(entry.ops.iter().filter_map(correction));
        if corrections.is_empty() {
            return Ok(());
        }
        self.tail.keep_with_next();
        self.commit_aside(tree, corrections, entry.lamport)
    }

    /// Whether an entry that is [committed aside](Self::commit_aside) may speak as the primary. Should it be taken back, peers
    /// would refuse it ahead of this site's takeover.
    pub fn may_speak_aside(tree: &Tree) -> bool {
        let view = tree.view();
        view.site() == view.genesis().primary.id || Charter::load(tree.rows()).has_entrusted(view.site())
    }

    /// The origin of the next entry that is [committed aside](Self::commit_aside), and where its log ends.
    pub fn side_origin(&self, tree: &Tree) -> (Origin, Tip) {
        let own = tree.view().origin();
        let origins = (0..).map(|step| Origin { nonce: (!own.nonce).wrapping_add(step), ..own });
        let mut rows = origins.map(|origin| (origin, self.tail.origin(tree.rows(), origin)));
        // Earlier ones may have been taken back.
        let (origin, row) = rows.find(|(_, row)| row.held == row.committed).expect("some origin is unused");
        (origin, row.tip)
    }

    /// For a primary: commits `ops` ahead of any tentative entries of its own. They name nothing later than `after`.
    pub fn commit_aside(&mut self, tree: &mut Tree, ops: Vec<Op>, after: Lamport) -> Result<(), BatchError> {
        let (origin, tip) = self.side_origin(tree);
        let id = EntryId { origin, seq: self.tail.origin(tree.rows(), origin).held + 1 };
        let after = if self.head.committing { self.head.lamport } else { after.max(tip.lamport) };
        let entry = Entry {
            id,
            lamport: Lamport(after.0 + 1),
            wall_seconds: tree.entry_date(),
            uid: 0,
            // The bytes of a new version may not be here.
            ashore: tree.view().is_primary()
                && Self::may_speak_aside(tree)
                && ops.iter().all(|op| op.made().is_none()),
            ops,
            fleet: None,
            // It says nothing of the site's drafts, whose entries come after it.
            sealed: Sealed::default(),
        };
        self.add_committed(tree, &entry)
    }

    /// Shows all that has been added so far, however long that takes.
    pub fn show_now(&mut self, tree: &mut Tree) -> Result<(), BatchError> {
        let shown =
            std::mem::take(&mut self.agenda).show(tree, Effort { operations: u64::MAX, horizon: None })?;
        self.tail.sum.absorb(shown.ok().expect("the effort has no limit"));
        Ok(())
    }

    fn hold(&mut self, tree: &mut Tree, entry: &Entry, run: Option<u64>) -> Held {
        self.head.lamport = self.head.lamport.max(entry.lamport);
        entry.fleet.iter().for_each(|change| office::note(tree, entry.id.origin.site, entry.lamport, change));
        tree.note_dates(entry);
        tree.note_attr_edits(entry);
        if entry.id.origin != tree.view().origin() {
            tree.hold_if_early(entry);
        }
        let now = tree.now();
        self.tail.hold(tree.txn(), entry, run, now)
    }

    fn leave_run(&mut self, tree: &mut Tree, run: u64, id: EntryId) {
        self.head.tentative_entries -= 1;
        if RunRow::load(tree.rows(), run).is_some_and(|row| row.last == id) {
            tree.txn().delete(Table::Runs, Key::new().number(run));
            if run == self.head.first_run {
                let next = RunRow::scan(tree.rows(), run).next();
                self.head.first_run = next.map_or(self.head.next_run, |(number, _)| number);
            }
        }
    }
}

/// Whether `entry` says which bytes a primary holds or lacks.
fn speaks_of_bytes(entry: &Entry) -> bool {
    let speaks = |op: &Op| {
        matches!(op.action, Action::Stored | Action::Missing) || entry.ashore && op.made().is_some()
    };
    entry.ops.iter().any(speaks)
}

/// A writer that is opened by its first entry. Most calls log nothing, and then do not depend on where the logs end.
#[derive(Default)]
pub(crate) struct WriterIfNeeded(Option<Writer>);

impl WriterIfNeeded {
    /// See [`Writer::finish`].
    pub fn finish(self, tree: &mut Tree) -> bool {
        let writer = self.0.or_else(|| tree.has_loose_ends().then(|| Writer::open(tree)));
        writer.is_some_and(|writer| Writer { is_for_call: true, ..writer }.finish(tree))
    }
}

impl Journal for WriterIfNeeded {
    fn append(&mut self, tree: &mut Tree, uid: u32, ops: Vec<Op>) {
        self.0.get_or_insert_with(|| Writer::open(tree)).append(tree, uid, ops);
    }

    fn append_part(&mut self, tree: &mut Tree, uid: u32, ops: Vec<Op>) {
        self.0.get_or_insert_with(|| Writer::open(tree)).append_part(tree, uid, ops);
    }
}

impl Journal for Writer {
    fn append(&mut self, tree: &mut Tree, uid: u32, ops: Vec<Op>) {
        let parts = std::mem::take(&mut self.parts);
        let all = parts.iter().flat_map(|(_, ops)| ops).chain(&ops).filter(|_| !parts.is_empty());
        let made = Vec::from_iter(all.filter_map(Op::made));
        parts.into_iter().for_each(|(uid, ops)| self.write_draft(tree, uid, ops, &made, false));
        self.write_draft(tree, uid, ops, &made, true);
    }

    fn append_part(&mut self, _: &mut Tree, uid: u32, ops: Vec<Op>) {
        self.parts.push((uid, ops));
    }
}

impl Writer {
    /// If `ops` are only a part of a draft, all of that makes the versions `made`.
    fn write_draft(&mut self, tree: &mut Tree, uid: u32, ops: Vec<Op>, made: &[Seen], is_its_end: bool) {
        // Only huge extended attributes on dozens of files make a draft too large for other sites to take whole.
        let (mut entry, mut bytes) = (Vec::new(), 0);
        self.is_mid_draft = true;
        let ops = tree.view().with_word_on_forks(ops);
        for op in ops {
            if bytes >= MAX_ENTRY_BYTES {
                self.write_in_order(tree, uid, std::mem::take(&mut entry), made);
                bytes = 0;
            }
            bytes += codec::encode(&op).len();
            entry.push(op);
        }
        self.is_mid_draft = !is_its_end;
        if !entry.is_empty() {
            self.write_in_order(tree, uid, entry, made);
        }
    }

    /// Logs `ops`, with what other sites are to show them after.
    fn write_in_order(&mut self, tree: &mut Tree, uid: u32, mut ops: Vec<Op>, made: &[Seen]) {
        let entry = EntryRef { lamport: Lamport(self.head.lamport.0 + 1), origin: tree.view().origin() };
        ops.extend(tree.word_on_order(entry, &ops, made));
        self.write(tree, uid, ops, None);
    }
}
