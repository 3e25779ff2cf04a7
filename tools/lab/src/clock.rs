//! Wrong wall clocks, and syncs that take for ever.
//!
//! Time namespaces shift only the monotonic clocks, so the lab preloads a small library instead.

use std::fs::OpenOptions;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::error::{Doing, Result};
use crate::launcher::Launcher;

/// One machine's wall clock.
pub struct Clock {
    library: PathBuf,
    offset_file: PathBuf,
}

/// Compiles the library into `dir`, and returns its path.
pub fn build_library(dir: &Path, launcher: &Launcher) -> Result<PathBuf> {
    launcher.compile(&dir.join("clock.c"), include_str!("clock.c"))
}

impl Clock {
    /// A clock that is right, until it is set.
    pub fn new(library: &Path, offset_file: PathBuf) -> Result<Self> {
        let clock = Self { library: library.to_owned(), offset_file };
        clock.set(0)?;
        clock.stall_syncs(false)?;
        Ok(clock)
    }

    pub fn set(&self, offset_seconds: i64) -> Result<()> {
        self.write(0, offset_seconds)
    }

    pub fn stall_syncs(&self, stalled: bool) -> Result<()> {
        self.write(8, stalled.into())
    }

    fn write(&self, position: u64, number: i64) -> Result<()> {
        // Running processes have the file mapped, so it must never be shorter.
        let file = OpenOptions::new().create(true).write(true).truncate(false).open(&self.offset_file);
        file.and_then(|file| file.write_all_at(&number.to_ne_bytes(), position)).doing("set a clock")
    }

    /// Makes `command` read this clock.
    pub fn apply(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.library).env("HAWSER_LAB_CLOCK", &self.offset_file);
    }
}
