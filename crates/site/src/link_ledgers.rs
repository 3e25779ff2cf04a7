//! Keeps what the gateway has counted of the site's link, so that it outlasts the gateway. The site does not read it.

use hawser_tree::storage::{Rows, Table, decode_row};

use crate::order::{Order, Row};
use crate::{Site, View};

impl Site {
    /// Replaces one month's. It needs [`hawser_model::Level::RULES`].
    pub async fn set_link_ledger(&self, month: String, ledger: Vec<u8>) {
        self.submit(Order::LinkLedger(month, ledger)).await;
    }
}

impl View {
    /// Each month's, in order.
    pub fn link_ledgers(&self) -> Vec<(String, Vec<u8>)> {
        let prefix = [Row::LinkLedger as u8];
        let rows = self.scan(Table::Host, &prefix, &prefix);
        rows.map(|(key, row)| (String::from_utf8_lossy(&key[1..]).into(), decode_row(Table::Host, &row)))
            .collect()
    }
}
