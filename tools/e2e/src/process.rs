//! Using a mount from other processes, and keeping tests out of each other's way.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

/// Runs a bash script in `dir`, which must succeed within ten minutes, and returns its output.
#[track_caller]
pub fn sh(dir: impl AsRef<Path>, script: &str) -> String {
    let mut bash = Command::new("timeout");
    bash.args(["--signal=KILL", "600", "bash", "-euo", "pipefail", "-c", &format!("cd \"$0\"\n{script}")]);
    let output = bash.arg(dir.as_ref()).stdin(Stdio::null()).output().expect("bash runs");
    let stdout = String::from_utf8_lossy(&output.stdout).into_owned();
    let (dir, stderr) = (dir.as_ref().display(), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "in {dir}: {script}\n{}\n{stdout}{stderr}", output.status);
    stdout
}

/// Runs a bash script that `exec`s a long job, which must succeed. It may take any time, but no minute without a read or a write.
#[track_caller]
pub fn sh_while_it_works(dir: impl AsRef<Path>, script: &str) {
    let mut bash = Command::new("bash");
    bash.args(["-euo", "pipefail", "-c", &format!("cd \"$0\"\n{script}")]);
    let mut job = bash.arg(dir.as_ref()).stdin(Stdio::null()).spawn().expect("bash runs");
    let (mut counts, mut changed) = (None, Instant::now());
    let status = loop {
        if let Some(status) = job.try_wait().expect("it is our child") {
            break status;
        }
        let latest = fs::read(format!("/proc/{}/io", job.id())).ok();
        if latest != counts {
            (counts, changed) = (latest, Instant::now());
        } else if changed.elapsed() > Duration::from_secs(60) {
            _ = job.kill();
            panic!("this has made no read or write for a minute: {script}");
        }
        thread::sleep(Duration::from_secs(1));
    };
    assert!(status.success(), "in {}: {script}\n{status}", dir.as_ref().display());
}

/// Runs `work` on a thread whose open files are its own. No open file may be passed in or out.
///
/// Tests share a process. When one starts a program, the child closes its copy of every test's open
/// files, and each such close is a save. Use this where a half-written file must stay unsaved.
#[allow(unsafe_code)]
pub fn with_own_descriptors<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let detached = || {
        // SAFETY: the other threads keep their descriptors, and this one has not used any.
        let result =
            unsafe { libc::syscall(libc::SYS_close_range, 3, libc::c_uint::MAX, libc::CLOSE_RANGE_UNSHARE) };
        assert_eq!(result, 0, "close_range: {}", std::io::Error::last_os_error());
        work()
    };
    thread::scope(|scope| scope.spawn(detached).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// A Python program that stays running, and is given its statements one at a time. Dropping it kills it.
pub struct Program(Child, BufReader<ChildStdout>);

impl Program {
    /// Starts it in `dir`, with the modules for files, locks and databases imported.
    pub fn start(dir: impl AsRef<Path>) -> Self {
        const LOOP: &str = "import fcntl, mmap, os, sqlite3, struct, sys, threading, time\n\
                            for line in sys.stdin: exec(eval(line)); print('\\0', flush=True)";
        let mut python = Command::new("python3");
        python.args(["-c", LOOP]).current_dir(dir).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = python.spawn().expect("python3 runs");
        let output = BufReader::new(child.stdout.take().expect("it is piped"));
        Self(child, output)
    }

    /// Runs statements, which must succeed, and returns what they print.
    #[track_caller]
    pub fn run(&mut self, code: &str) -> String {
        writeln!(self.0.stdin.as_mut().expect("it is piped"), "{code:?}").expect("the program is running");
        let mut printed = Vec::new();
        self.1.read_until(0, &mut printed).expect("a pipe can be read");
        assert_eq!(printed.pop(), Some(0), "the program failed at: {code}");
        String::from_utf8_lossy(&printed).trim().to_owned()
    }

    /// Its process id.
    pub fn pid(&self) -> u32 {
        self.0.id()
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}
