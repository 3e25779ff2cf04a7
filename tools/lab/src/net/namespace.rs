//! A network namespace without a name. It lasts only while the lab, or a process in it, does:
//! so labs cannot collide, and none can be left behind.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::thread;

use crate::error::Result;
use crate::launcher::Launcher;
use crate::sys;

pub struct Namespace(File);

impl Namespace {
    pub fn new() -> io::Result<Self> {
        on_own_thread(|| {
            let namespace = sys::enter_new_network()?;
            // After a one-way cut, packets arrive on another device than the one that replies leave by.
            fs::write("/proc/sys/net/ipv4/conf/all/rp_filter", "0")?;
            fs::write("/proc/sys/net/ipv4/conf/default/rp_filter", "0")?;
            Ok(Self(namespace))
        })
    }

    /// A path by which other processes can open it.
    pub fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd()).into()
    }

    /// Runs `work` inside. Sockets and devices that it makes stay there.
    pub fn enter<T: Send>(&self, work: impl FnOnce() -> T + Send) -> io::Result<T> {
        on_own_thread(|| sys::enter_network(&self.0).map(|()| work()))
    }

    /// Runs lines of `ip` commands inside.
    pub fn configure(&self, lines: &str, launcher: &Launcher) -> Result<()> {
        let mut ip = std::process::Command::new("sh");
        ip.args(["-c", r#"echo "$1" | nsenter --net="$0" ip -batch -"#]).arg(self.path()).arg(lines);
        launcher.run(ip)
    }
}

/// A thread that has changed namespace is never used for anything else.
fn on_own_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(work).join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
