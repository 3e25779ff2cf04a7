//! How long the fleet keeps what has been overwritten or deleted.

use std::time::Duration;

use crate::storage::{Table, load};
use crate::{Tree, View};

const KEY: &[u8] = b"retention";

impl View<'_> {
    /// The retention of a fleet that has set none.
    pub const DEFAULT_RETENTION_SECONDS: u64 = 30 * 86_400;

    /// Old versions and deleted files are remembered for at least this long after the commit that made them so.
    pub fn retention(&self) -> Duration {
        Duration::from_secs(load(self.rows, Table::Meta, KEY).unwrap_or(Self::DEFAULT_RETENTION_SECONDS))
    }
}

impl Tree<'_> {
    /// Changes [`View::retention`], or puts the default back.
    pub fn set_retention(&mut self, seconds: Option<u64>) {
        self.txn.put(Table::Meta, KEY, &seconds.unwrap_or(View::DEFAULT_RETENTION_SECONDS));
    }
}
