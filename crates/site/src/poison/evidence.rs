//! The files in which every node keeps the steps that were skipped, for people to inspect.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use bytes::Bytes;
use hawser_contain::Fault;
use serde::{Deserialize, Serialize};

use super::StepId;
use crate::order::Step;

/// Where a data directory has them.
pub const POISON_DIR: &str = "poison";

/// One step that was skipped.
#[derive(Serialize, Deserialize)]
pub(crate) struct Evidence {
    id: StepId,
    fault: String,
    description: String,
    /// As it was submitted, if it was.
    command: Bytes,
}

impl Evidence {
    pub fn new(id: StepId, fault: &Fault, step: &Step, command: Bytes) -> Self {
        Self { id, fault: fault.to_string(), description: step.describe(), command }
    }

    pub fn keep(&self, data_dir: &Path) {
        let (Self { id, fault, description, command }, dir) = (self, data_dir.join(POISON_DIR));
        tracing::error!(%id, "ALARM: a command meets a bug in Hawser, and is skipped: {fault}");
        let account = format!("Skipped, because {fault}\n\n{description}\n");
        let write = || -> io::Result<()> {
            fs::create_dir_all(&dir)?;
            for (extension, bytes) in [("txt", account.as_bytes()), ("bin", command)] {
                let mut file = File::create(dir.join(format!("{id}.{extension}")))?;
                file.write_all(bytes).and_then(|()| file.sync_all())?;
            }
            dir.ancestors().take(2).try_for_each(|dir| File::open(dir)?.sync_all())
        };
        // A full disk must not stop the site as well.
        if let Err(error) = write() {
            tracing::error!(%id, %error, "cannot keep a poison command");
        }
    }
}
