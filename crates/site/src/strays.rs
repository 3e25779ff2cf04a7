//! Has the conflict copies made that [edits which have strayed](hawser_tree::View::strays) are due.

use std::time::SystemTime;

use hawser_replica::Command;

use crate::{Site, blocking};

const MOST_AT_ONCE: usize = 256;

impl Site {
    /// Makes the copies that are due by what this node shows. They are changes of this site's, and tentative like any other.
    pub async fn copy_strays(&self) {
        let rows = self.view();
        let strays = blocking(move || rows.tree().strays(SystemTime::now().into())).await;
        for records in strays.chunks(MOST_AT_ONCE) {
            // What is refused is found again.
            drop(self.execute(Command::CopyStrays(records.to_vec())).await);
        }
    }
}
