//! Where this site's rows ended at each cold start. They may be those of a backup or an old disk, and so lack a later life.

use hawser_model::Level;
use hawser_tree::Tree;
use hawser_tree::storage::{Key, Table, decode_row};

use super::Log;

const STOPS: &[u8] = b"stopped";

/// Call it at a cold start, which runs at the time of the last command before it.
pub(crate) fn note(tree: &mut Tree) {
    if tree.view().level() >= Level::LANDING_TIMES {
        let second = tree.now().parts().0;
        tree.txn().put(Table::Meta, Key::new().bytes(STOPS).number(second.unsigned_abs()), &second);
    }
}

impl Log<'_> {
    /// The second of the last command before each cold start, since 1970.
    pub fn stops(&self) -> impl Iterator<Item = i64> {
        self.rows.scan(Table::Meta, STOPS, STOPS).map(|(_, row)| decode_row(Table::Meta, &row))
    }
}
