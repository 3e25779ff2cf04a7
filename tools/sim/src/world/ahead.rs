//! Previews, which travel apart from the log.

use std::collections::BTreeSet;

use hawser_model::{Action, Op, Seen};
use hawser_replica::{Command, Herald, Log, Reply, Unwinding};
use hawser_tree::{Declined, View};

use super::World;
use crate::check::{Checked, Promise, ensure};
use crate::history::SiteIndex;
use crate::shown::Tree;

impl World {
    /// Previews what the entry or step at `from` that is so many from the latest has changed. Bytes follow at once if it is `whole`.
    pub(super) fn preview(&mut self, (from, to): (SiteIndex, SiteIndex), age: usize, whole: bool) -> Checked {
        let (view, held) = (self.view(from), &self.sites[from].disk.held);
        let entries = Vec::from_iter(self.archive.committed(held).chain(self.archive.tentative(held)));
        let entries =
            entries.chunk_by(|first, next| Herald::may_be_one_draft(first, next)).flat_map(|parts| {
                vec![Vec::from_iter(parts.iter().flat_map(|entry| entry.ops.clone())); parts.len()]
            });
        let changes = Vec::from_iter(entries.chain(view.steps_after(0).map(|(.., ops)| ops)));
        let is_work =
            |ops: &&Vec<Op>| ops.iter().any(|op| !matches!(op.action, Action::Stored | Action::Forget));
        let ops = changes
            .iter()
            .rev()
            .filter(is_work)
            .nth(age)
            .filter(|_| from != to && !self.are_estranged(from, to));
        let mut subjects =
            Vec::from_iter(BTreeSet::from_iter(ops.into_iter().flatten().map(|op| op.seen.object)));
        while !subjects.is_empty() {
            let previews = Log::new(self.rows(from)).previews([subjects.clone()]);
            let reply = self.execute(to, Command::Preview { via: self.sites[from].id, previews })?;
            match if let Ok(Reply::Previewed(mut outcomes)) = reply { outcomes.pop() } else { None } {
                Some(Err(Declined::InTheWay(rivals))) => {
                    self.tally.count("ahead: another file is in the way");
                    subjects.splice(..0, rivals);
                }
                outcome => {
                    self.tally.count_if(outcome == Some(Err(Declined::Unsafe)), "ahead: declined");
                    break;
                }
            }
        }
        self.tally.count_if(self.view(to).lead().grafts > 0, "ahead: shown early");
        if whole {
            self.fetch(to, from, u8::MAX);
            self.land(to)?;
        }
        Ok(())
    }

    /// Drops the layers that the log has caught up with.
    pub(super) fn unwind(&mut self, index: SiteIndex) -> Checked {
        let is_ahead = self.view(index).may_unwind();
        for round in (0..).take_while(move |_| is_ahead) {
            ensure!(
                round < 100,
                Promise::Terminates,
                "site {index} never ends unwinding {:?}",
                self.view(index).lead()
            );
            let log = Log::new(self.rows(index));
            let Some(due) = log.unwinding(self.sites[index].exchange.has_heard_of_itself(self.elapsed, &log))
            else {
                break;
            };
            let steps = self.view(index).lead().steps;
            self.order(index, Command::Unwind(due))?;
            self.tally.count_if(self.view(index).lead().steps < steps, "ahead: a step is logged");
        }
        Ok(())
    }

    /// Asks the sources of a site's grafts whether their entries are still to come.
    pub(super) fn adopt_lost_grafts(&mut self, index: SiteIndex) -> Checked {
        for source in BTreeSet::from_iter(self.view(index).graft_sources().map(|(_, source)| source)) {
            let living = self.living().into_iter().find(|site| self.sites[*site].id == source);
            let prospect = living.map(|site| Log::new(self.rows(site)).prospect()).unwrap_or_default();
            let grafts = self.view(index).lost_grafts(
                (source, u64::MAX),
                &prospect,
                &Log::new(self.rows(index)).tips(),
            );
            if !grafts.is_empty() {
                self.tally.count("ahead: entries were lost");
                self.concurrent = true;
                self.order(index, Command::Unwind(Unwinding::Adopt { grafts, may_come: false }))?;
            }
        }
        Ok(())
    }

    pub(super) fn give_up(&mut self, index: SiteIndex) -> Checked {
        if self.view(index).lead().steps == 0 {
            return Ok(());
        }
        self.tally.count("ahead: given up");
        self.order(index, Command::Unwind(Unwinding::Flush))
    }
}

/// Whether a site need not keep the bytes of a version of a file with layers, since a later one has landed.
/// That one may yet be logged with other ancestors.
pub(super) fn is_overtaken_early(view: &View, shown: &Tree, seen: Seen) -> bool {
    let object = view.is_ahead(seen.object).then(|| view.object(seen.object)).flatten();
    let mut faces = shown.nodes().flat_map(|node| &node.members).filter(|it| it.object == seen.object);
    object.and_then(|it| view.find(&it, seen)).is_some_and(|it| it.version.body.bytes_apart().is_some())
        && view.has_landed(seen)
        && !faces.any(|it| *it == seen)
}
