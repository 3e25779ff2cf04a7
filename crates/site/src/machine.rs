//! The site log's state machine: orders in, batches of rows to the store, views out.

use std::io;
use std::mem::take;
use std::sync::Arc;

use bytes::Bytes;
use hawser_model::codec;
use hawser_sitelog::{Era, Index, Notes, Pieces, StateMachine};
use hawser_store::Store;
use hawser_tree::storage::{Changes, Txn};

use crate::changes::Published;
use crate::order::{Effects, Executor};
use crate::{Applied, Change, View};

pub(crate) struct Machine {
    store: Store,
    published: Arc<Published>,
    /// What has been executed since the last commit.
    changes: Changes,
    effects: Effects,
    /// The rows have changed in a way that no events describe. Until the next commit, readers keep
    /// the view that they had.
    replaced: bool,
    /// Where the latest commit, made or tried, ends.
    position: Index,
}

impl Machine {
    pub fn new(store: Store, published: Arc<Published>) -> Self {
        let (changes, effects, position) = Default::default();
        Self { store, published, changes, effects, replaced: true, position }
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
        let (Effects { events, locks_changed }, replaced) =
            (take(&mut self.effects), take(&mut self.replaced));
        let change = match replaced {
            true => Some(Change::Missed),
            false => (!events.is_empty()).then(|| Change::Applied(Arc::new(Applied { position, events }))),
        };
        self.published.publish(View { rows: self.store.snapshot().clone(), position }, change);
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

    fn execute(&mut self, index: Index, command: &[u8]) -> io::Result<Bytes> {
        let order = codec::decode(command).map_err(|error| {
            io::Error::other(format!("cannot read the site log: {error}; run one version on all nodes"))
        })?;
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
