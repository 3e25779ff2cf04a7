//! Keeps the mounts' notes of the saves that Samba's clients have begun, so that those outlast a node. The site does not read them.

use hawser_tree::storage::{Rows, Table, decode_row};

use crate::order::{Order, Row};
use crate::{Site, View};

impl Site {
    /// Replaces or removes one. It needs [`hawser_model::Level::SAMBA_MODULE`].
    pub async fn set_samba_note(&self, key: Vec<u8>, note: Option<Vec<u8>>) {
        self.submit(Order::SambaNote(key, note)).await;
    }
}

impl View {
    /// Those whose keys start with `prefix`.
    pub fn samba_notes(&self, prefix: &[u8]) -> Vec<(Vec<u8>, Vec<u8>)> {
        let prefix = Row::SambaNotes.key().bytes(prefix);
        let rows = self.scan(Table::Host, prefix.as_ref(), prefix.as_ref());
        rows.map(|(key, row)| (key[1..].to_vec(), decode_row(Table::Host, &row))).collect()
    }
}
