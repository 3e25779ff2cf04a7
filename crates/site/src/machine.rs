//! The site log's state machine: orders in, batches of rows to the store, views out.

use std::io;
use std::mem::take;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_content::{Pin, Purpose};
use hawser_model::{Body, codec};
use hawser_sitelog::{Chore, Era, Index, Notes, Pieces, StateMachine};
use hawser_store::Store;
use hawser_tree::Call;
use hawser_tree::storage::{Changes, Txn};

use crate::changes::Published;
use crate::order::{Effects, Executor, Stamped};
use crate::{Applied, Change, View};

pub(crate) struct Machine {
    store: Store,
    content: hawser_content::Store,
    published: Arc<Published>,
    /// What has been executed since the last commit.
    changes: Changes,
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
    pub fn new(store: Store, content: hawser_content::Store, published: Arc<Published>) -> Self {
        let (changes, effects, pins, position) = Default::default();
        Self { store, content, published, changes, effects, pins, replaced: true, position }
    }

    fn with_executor<T>(&mut self, work: impl FnOnce(&mut Executor) -> T) -> T {
        let txn = Txn::resume(self.store.snapshot(), take(&mut self.changes));
        let mut executor = Executor { txn, effects: &mut self.effects };
        let result = work(&mut executor);
        self.changes = executor.txn.into_changes();
        result
    }

    fn publish(&mut self) {
        let position = self.position;
        let (Effects { events, locks_changed, called }, replaced) =
            (take(&mut self.effects), take(&mut self.replaced));
        let change = match replaced {
            true => Some(Change::Missed),
            false => (!events.is_empty()).then(|| Change::Applied(Arc::new(Applied { position, events }))),
        };
        self.published.publish(View { rows: self.store.snapshot().clone(), position }, change);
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
            self.publish();
        }
        Ok(notes)
    }

    fn begin(&mut self, era: Era) -> io::Result<()> {
        self.with_executor(|executor| executor.begin(era));
        Ok(())
    }

    fn pass_time(&mut self, elapsed_ms: u64) {
        self.with_executor(|executor| executor.pass_time(elapsed_ms));
        *self.published.time_passed_at.lock() = Instant::now();
        *self.published.time_passed.lock() += Duration::from_millis(elapsed_ms);
    }

    fn recall(&mut self, command: &[u8]) -> io::Result<()> {
        let Stamped { order, cargo, .. } = decode(command)?;
        // What a full disk lacks it has most likely reclaimed, so only a file that is shown gets the reserve.
        let is_shown = |call: &Call| {
            let tree = hawser_tree::View::new(self.store.snapshot());
            matches!(call, Call::Save(save) if tree.stat(save.ino).is_ok_and(|item| item.body == Body::File(save.content)))
        };
        match cargo.unload(&self.content, Purpose::Incoming) {
            Err(_)
                if hawser_replica::is_started(self.store.snapshot())
                    && order.call().is_some_and(is_shown) =>
            {
                cargo.unload(&self.content, Purpose::Logged).map(drop).map_err(io::Error::other)
            }
            _ => Ok(()),
        }
    }

    fn execute(&mut self, index: Index, command: &[u8]) -> io::Result<Bytes> {
        let order = decode(command)?;
        self.pins.extend(order.cargo.unload(&self.content, Purpose::Logged).map_err(io::Error::other)?);
        Ok(codec::encode(&self.with_executor(|executor| executor.execute(index.0, order))).into())
    }

    fn commit(&mut self, position: Index, notes: &[(u64, Option<Bytes>)]) -> io::Result<()> {
        self.position = position;
        self.store.commit(take(&mut self.changes), notes)?;
        self.publish();
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.store.sync()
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
        self.store.clear()
    }

    fn import(&mut self, piece: &[u8]) -> io::Result<()> {
        self.store.import(piece)
    }
}

fn decode(command: &[u8]) -> io::Result<Stamped> {
    codec::decode(command).map_err(|error| {
        io::Error::other(format!("cannot read the site log: {error}; run one version on all nodes"))
    })
}
