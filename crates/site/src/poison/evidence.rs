//! The files in which a node keeps the steps that it has skipped.
//!
//! They are for people to inspect, and also bind the node. If it executes its log again, after a crash and
//! perhaps as a program without the bug, it must skip the same steps.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use super::StepId;

/// Where a data directory has them.
pub const POISON_DIR: &str = "poison";

pub(crate) struct Evidence {
    dir: PathBuf,
    /// The names of the steps that have files.
    kept: HashSet<String>,
}

impl Evidence {
    pub fn open(data_dir: &Path) -> Self {
        let dir = data_dir.join(POISON_DIR);
        let paths = fs::read_dir(&dir).into_iter().flatten().flatten().map(|entry| entry.path());
        Self { kept: paths.filter_map(|path| Some(path.file_stem()?.to_str()?.to_owned())).collect(), dir }
    }

    pub fn is_empty(&self) -> bool {
        self.kept.is_empty()
    }

    pub fn has(&self, id: StepId) -> bool {
        !self.is_empty() && self.kept.contains(&id.to_string())
    }

    /// Keeps an account in words, and the command as the log has it.
    pub fn keep(&mut self, id: StepId, account: &str, command: &[u8]) {
        self.kept.insert(id.to_string());
        let write = || -> io::Result<()> {
            fs::create_dir_all(&self.dir)?;
            for (extension, bytes) in [("txt", account.as_bytes()), ("bin", command)] {
                let mut file = File::create(self.dir.join(format!("{id}.{extension}")))?;
                file.write_all(bytes).and_then(|()| file.sync_all())?;
            }
            self.dir.ancestors().take(2).try_for_each(|dir| File::open(dir)?.sync_all())
        };
        // A full disk must not stop the site as well. The rows are synced too, so the step is not met again.
        if let Err(error) = write() {
            tracing::error!(%id, %error, "cannot keep a poison command");
        }
    }
}
