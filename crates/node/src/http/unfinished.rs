//! A note in the data directory for each job that has yet to end, so that the node's next life can say so.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use hawser_model::Time;
use serde::{Deserialize, Serialize};

use crate::who::short_id;

const PREFIX: &str = "unfinished-job-";

#[derive(Serialize, Deserialize)]
pub(super) struct Note {
    pub kind: String,
    pub subject: String,
    pub began: Time,
}

impl Note {
    /// Returns the file, to be removed when the job has ended. A full disk must not keep the job from running.
    pub(super) fn leave(&self, data: &Path, request: &[u8]) -> PathBuf {
        let path = data.join(format!("{PREFIX}{}", short_id(&request)));
        let write = || -> io::Result<()> {
            let mut file =
                OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&path)?;
            file.write_all(&serde_json::to_vec(self)?)?;
            file.sync_all()?;
            File::open(data)?.sync_all()
        };
        if let Err(error) = write() {
            tracing::warn!(%error, "cannot note that a job has begun");
        }
        path
    }

    /// Reads and removes those that an earlier life has left, oldest first.
    pub(super) fn take_all(data: &Path) -> Vec<Self> {
        let take = |file: fs::DirEntry| {
            file.file_name().to_str().filter(|name| name.starts_with(PREFIX))?;
            let bytes = fs::read(file.path()).ok()?;
            _ = fs::remove_file(file.path());
            serde_json::from_slice::<Self>(&bytes).ok()
        };
        let mut notes = Vec::from_iter(fs::read_dir(data).into_iter().flatten().flatten().filter_map(take));
        notes.sort_by_key(|note| note.began);
        notes
    }
}
