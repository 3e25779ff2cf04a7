//! Using a mount from other processes, and keeping tests out of each other's way.

use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;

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
