//! The site log's state machine: [outcomes](crate::outcome) in, batches of rows to the store, views out.
//!
//! **It executes nothing, and is the only way to the store**, on the leader too. For example, it is given the outcomes of three
//! entries, stores their rows in one commit, and then publishes one view with all their events.

use std::io;
use std::mem::take;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_content::{Pin, Purpose};
use hawser_model::Body;
use hawser_sitelog::{Chore, Executor, Index, Logged, Notes, Pieces, StateMachine};
use hawser_store::Store;
use hawser_tree::Call;
use hawser_tree::storage::{Changed, Changes};

use crate::bytes::Records;
use crate::changes::Published;
use crate::leader::Leader;
use crate::order::{Effects, Stamped};
use crate::outcome::{Outcome, decode};
use crate::poison::Neighbours;
use crate::{Applied, Cargo, Change, View, digests};

pub(crate) struct Machine {
    store: Store,
    content: hawser_content::Store,
    published: Arc<Published>,
    neighbours: Arc<Neighbours>,
    /// What has been applied since the last commit.
    changes: Changes,
    /// The keys of those that have gone to the store since the last view.
    stored: Vec<Arc<hawser_tree::ChangedKeys>>,
    effects: Effects,
    /// On the bytes that came with it.
    pins: Vec<Pin>,
    /// The rows have changed in a way that no events describe. Until the next commit, readers keep
    /// the view that they had.
    replaced: bool,
    /// Where the latest commit, made or tried, ends.
    position: Index,
}

impl Machine {
    pub fn new(
        store: Store,
        content: hawser_content::Store,
        published: Arc<Published>,
        neighbours: Arc<Neighbours>,
    ) -> Self {
        let (changes, stored, effects, pins, position) = Default::default();
        Self {
            store,
            content,
            published,
            neighbours,
            changes,
            stored,
            effects,
            pins,
            replaced: true,
            position,
        }
    }

    fn publish(&mut self, records: Records) {
        let position = self.position;
        let (Effects { events, locks_changed, called }, replaced) =
            (take(&mut self.effects), take(&mut self.replaced));
        if replaced {
            self.published.marks.note_all(position);
        }
        let change = match replaced {
            true => Some(Change::Missed),
            false => (!events.is_empty()).then(|| Change::Applied(Arc::new(Applied { position, events }))),
        };
        let view = View::new(self.store.snapshot().clone(), position);
        if let Some(change) = &change {
            self.published.retired.count(change, [&self.published.view(), &view], &self.content);
        }
        let changed = Some(take(&mut self.stored)).filter(|_| !replaced);
        let previous = self.published.row_feeds.lock().publish(view.clone(), &changed);
        drop(previous);
        self.published.publish(view, change.clone());
        if let Some(Change::Applied(applied)) = change {
            self.published.lately.note(applied, records);
        }
        self.pins.clear();
        if called {
            *self.published.called_at.lock() = Some(Instant::now());
        }
        if locks_changed || replaced {
            self.published.locks_changed.notify_waiters();
        }
    }

    fn discard(&mut self) {
        (self.changes, self.effects) = Default::default();
    }

    fn recall_cargo(&self, cargo: &Cargo, call: Option<&Call>) -> io::Result<()> {
        // What a full disk lacks it has most likely reclaimed, so only a file that is shown gets the reserve.
        let is_shown = |call: &Call| {
            let tree = hawser_tree::View::new(self.store.snapshot());
            matches!(call, Call::Save(save) if tree.stat(save.ino).is_ok_and(|item| item.body == Body::File(save.content)))
        };
        match cargo.unload(&self.content, Purpose::Incoming) {
            Err(_) if hawser_replica::is_started(self.store.snapshot()) && call.is_some_and(is_shown) => {
                cargo.unload(&self.content, Purpose::Logged).map(drop).map_err(io::Error::other)
            }
            _ => Ok(()),
        }
    }
}

impl StateMachine for Machine {
    fn open(&mut self) -> io::Result<Notes> {
        self.discard();
        let before = self.store.notes();
        self.store.recover()?;
        let notes = self.store.notes();
        // The commit that failed has been made after all, and the log will not repeat it.
        if notes != before {
            self.replaced = true;
            self.publish(Records::default());
        }
        Ok(notes)
    }

    fn is_astray(&self) -> bool {
        self.neighbours.check_own_rows().is_err()
    }

    fn executor(&mut self, position: Index) -> Box<dyn Executor> {
        let base = View::new(self.store.snapshot().clone(), position);
        Box::new(Leader::new(base, self.published.clone(), self.neighbours.clone()))
    }

    fn recall(&mut self, logged: &Logged) -> io::Result<()> {
        match logged {
            Logged::Outcome(outcome) => {
                let Outcome { cargoes, .. } = decode(outcome)?;
                cargoes.iter().try_for_each(|(cargo, call)| self.recall_cargo(cargo, call.as_ref()))
            }
            Logged::Command(command) => {
                let Stamped { order, cargo, .. } = decode(command)?;
                self.recall_cargo(&cargo, order.call())
            }
        }
    }

    fn apply(&mut self, outcome: &[u8]) -> io::Result<Vec<Bytes>> {
        self.neighbours.check_own_rows()?;
        let outcome: Outcome = decode(outcome)?;
        for (cargo, _) in &outcome.cargoes {
            self.pins.extend(cargo.unload(&self.content, Purpose::Logged).map_err(io::Error::other)?);
        }
        let before = Changed::resume(self.store.snapshot(), &self.changes);
        let (summary, changes) = outcome.unpack(&before)?.ok_or_else(|| self.neighbours.doubt_own_rows())?;
        if let Some(drift) = digests::drift(&before, summary.began_with) {
            self.changes.absorb(drift);
        }
        self.changes.absorb(changes);
        self.effects.absorb(summary.effects);
        summary.skipped.iter().for_each(|evidence| evidence.keep(&self.neighbours.dir));
        if summary.elapsed_ms > 0 {
            *self.published.time_passed_at.lock() = Instant::now();
            *self.published.time_passed.lock() += Duration::from_millis(summary.elapsed_ms);
        }
        Ok(summary.replies)
    }

    fn commit(&mut self, position: Index, notes: &[(u64, Option<Bytes>)]) -> io::Result<()> {
        self.position = position;
        self.published.marks.note(position, &self.changes);
        self.stored.push(hawser_tree::ChangedKeys::of(&self.changes).into());
        let records = Records::of(&self.changes, &self.effects.events);
        self.store.commit(take(&mut self.changes), notes)?;
        self.published.digests.note(position, self.store.snapshot());
        self.publish(records);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.store.sync()
    }

    fn can_sync(&mut self) -> bool {
        self.store.can_sync()
    }

    fn finish_sync(&mut self) -> Chore {
        let content = self.content.clone();
        Box::new(move || content.sync().map_err(io::Error::other))
    }

    fn checkpoint(&mut self) -> Chore {
        Box::new(self.store.checkpoint())
    }

    fn export(&mut self) -> io::Result<Pieces> {
        Ok(Box::new(self.store.snapshot().export().map(Ok)))
    }

    fn clear(&mut self) -> io::Result<()> {
        self.discard();
        self.replaced = true;
        self.published.digests.forget();
        self.neighbours.trust_own_rows();
        // Rows that could not be opened stay on the disk until there are others to write.
        if self.store.is_blank() { Ok(()) } else { self.store.clear() }
    }

    fn import(&mut self, piece: &[u8]) -> io::Result<()> {
        self.store.import(piece)
    }
}
