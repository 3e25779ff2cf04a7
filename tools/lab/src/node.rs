//! One machine of the lab, and the `hawser serve` process on it.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::clock::Clock;
use crate::disk::Disk;
use crate::error::{Doing, Error, Result};
use crate::launcher::Launcher;
use crate::sys;

/// How long a process may take to obey a signal that it cannot catch.
const SIGNAL_PATIENCE: Duration = Duration::from_secs(20);

pub struct Node {
    pub name: String,
    pub site: usize,
    pub address: SocketAddr,
    /// The address as other nodes know it, which may have a name.
    pub listen: String,
    pub mount: PathBuf,
    pub log: PathBuf,
    pub disk: Disk,
    pub clock: Option<Clock>,
    /// False for a spare until it has joined.
    pub member: AtomicBool,
    pub process: Mutex<Process>,
    /// What it runs, if not the lab's own program.
    pub program: Mutex<Option<PathBuf>>,
}

#[derive(Default)]
pub struct Process {
    child: Option<Child>,
    paused: bool,
    /// It has been sent a signal that should end it.
    dismissed: bool,
    /// It has at some time ended without being told to.
    crashed: bool,
    last_exit: Option<ExitStatus>,
}

impl Node {
    pub fn is_member(&self) -> bool {
        self.member.load(Relaxed)
    }

    pub fn pid(&self) -> Option<u32> {
        self.observe(|process| process.child.as_ref().map(Child::id))
    }

    /// Running, and not paused.
    pub fn is_awake(&self) -> bool {
        self.observe(|process| process.child.is_some() && !process.paused)
    }

    pub fn has_crashed(&self) -> bool {
        self.observe(|process| process.crashed)
    }

    /// Starts `serve`, unless the node is running.
    pub fn spawn(&self, serve: Command, launcher: &Launcher) -> Result<()> {
        self.observe(|process| {
            if process.child.is_none() {
                self.note("starting");
                let child = Some(launcher.spawn_logged(serve, &self.log)?);
                *process = Process { child, crashed: process.crashed, ..Process::default() };
            }
            Ok(())
        })
    }

    /// Sends a signal, if the node is running. It takes effect a little later.
    pub fn signal(&self, signal: libc::c_int) -> Result<()> {
        self.observe(|process| {
            let Some(child) = &process.child else { return Ok(()) };
            sys::signal(child, signal).doing(format_args!("signal {}", self.name))?;
            match signal {
                libc::SIGSTOP => self.note("pausing"),
                libc::SIGCONT => self.note("resuming"),
                _ => process.dismissed = true,
            }
            process.paused = signal == libc::SIGSTOP;
            Ok(())
        })
    }

    /// Waits until no thread of a node that was sent SIGSTOP can run.
    pub fn await_pause(&self) -> Result<()> {
        self.await_that("to pause", SIGNAL_PATIENCE, || self.pid().is_none_or(is_frozen))
    }

    /// Waits until a node that was sent SIGKILL is gone.
    pub fn await_death(&self) -> Result<()> {
        let gone = self.await_that("to die", SIGNAL_PATIENCE, || self.pid().is_none());
        if gone.is_err() {
            // One of its threads is waiting in the kernel for its own mount. That is reported, since
            // outside the lab it would take an administrator to free it.
            let _ = sys::abort_mount(&self.mount);
        }
        gone
    }

    /// Waits until a node that was sent SIGTERM has ended, which it must do with success.
    pub fn await_clean_exit(&self, patience: Duration) -> Result<()> {
        self.await_that("to stop", patience, || self.pid().is_none())?;
        if self.observe(|process| process.last_exit.is_none_or(|status| status.success())) {
            return Ok(());
        }
        Err(self.failure())
    }

    /// An account of why the node is not running.
    pub fn failure(&self) -> Error {
        Error::Failed { what: format!("node {}", self.name), detail: self.log_tail() }
    }

    pub fn log_tail(&self) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        format!("{} ends:\n{}", self.log.display(), lines[lines.len().saturating_sub(15)..].join("\n"))
    }

    /// Puts the lab's own actions among the node's output, where they explain it.
    pub fn note(&self, event: &str) {
        if let Ok(mut log) = OpenOptions::new().create(true).append(true).open(&self.log) {
            let _ = log.write_all(format!("--- lab: {event}\n").as_bytes());
        }
    }

    fn await_that(&self, what: &str, patience: Duration, done: impl Fn() -> bool) -> Result<()> {
        let started = Instant::now();
        while !done() {
            if started.elapsed() > patience {
                return Err(Error::Timeout {
                    what: format!("{} {what}", self.name),
                    detail: self.log_tail(),
                });
            }
            sleep(Duration::from_millis(2));
        }
        Ok(())
    }

    /// Looks at the process, having first noticed whether it has ended.
    fn observe<T>(&self, look: impl FnOnce(&mut Process) -> T) -> T {
        let mut process = self.process.lock();
        if let Some(Ok(Some(status))) = process.child.as_mut().map(Child::try_wait) {
            self.note(&format!("ended with {status}"));
            let crashed = process.crashed || !process.dismissed;
            *process = Process { crashed, last_exit: Some(status), ..Process::default() };
        }
        look(&mut process)
    }
}

/// A thread that is blocked in the kernel (state D) stops before it next runs the node's code.
fn is_frozen(pid: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok()).all(|stat| {
        stat.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with(['T', 'D', 'Z', 'X']))
    })
}
