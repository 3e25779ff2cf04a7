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
}

impl Machine {
    pub fn new(store: Store, published: Arc<Published>) -> Self {
        Self { store, published, changes: Changes::default(), effects: Effects::default(), replaced: true }
    }

    fn with_executor<T>(&mut self, work: impl FnOnce(&mut Executor) -> T) -> T {
        let txn = Txn::resume(self.store.snapshot(), take(&mut self.changes));
        let mut executor = Executor { txn, effects: &mut self.effects };
        let result = work(&mut executor);
        self.changes = executor.txn.into_changes();
        result
    }

    fn discard(&mut self) {
        (self.changes, self.effects) = Default::default();
    }
}

impl StateMachine for Machine {
    fn open(&mut self) -> io::Result<Notes> {
        self.discard();
        Ok(self.store.notes())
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
        self.store.commit(take(&mut self.changes), notes)?;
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
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.store.sync();
        Ok(())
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
