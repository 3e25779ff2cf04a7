//! Starts every process of the lab from one special thread.
//!
//! A child inherits its parent's open files and closes them as it starts. If one is on a Hawser
//! mount, that close is a save, and it waits for the node: a test with a file open on a site that
//! has lost its majority could never restart the node that would bring the majority back. So this
//! thread has a descriptor table of its own. It also lasts exactly as long as the lab, which lets
//! the kernel kill the nodes when the lab dies.

use std::fs::OpenOptions;
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, Command, Output, Stdio};
use std::sync::mpsc::{self, SyncSender};
use std::thread;

use crate::error::{Doing, Error, Result};
use crate::sys;

/// Runs on the launcher's thread, and may leave pipes there to be closed when the thread ends.
type Job = Box<dyn FnOnce(&mut Vec<ChildStdin>) + Send>;

/// The commands given to a launcher must hold no open file.
pub struct Launcher {
    /// Unbuffered: each caller waits its turn.
    jobs: SyncSender<Option<Job>>,
}

impl Launcher {
    pub fn start() -> Self {
        let (jobs, queue) = mpsc::sync_channel::<Option<Job>>(0);
        thread::spawn(move || {
            if let Err(error) = sys::detach_descriptors() {
                eprintln!("lab: faults may wait for files that are open on a mount (close_range: {error})");
            }
            let mut lifelines = Vec::new();
            while let Ok(Some(job)) = queue.recv() {
                job(&mut lifelines);
            }
        });
        Self { jobs }
    }

    /// Ends the thread, and with it every lifeline.
    pub fn stop(&self) {
        // Fails only if it has stopped already.
        let _ = self.jobs.send(None);
    }

    /// Starts a process whose output is appended to `log`.
    pub fn spawn_logged(&self, mut command: Command, log: &Path) -> Result<Child> {
        let log = log.to_owned();
        self.submit(describe(&command), move |_, reply| {
            let started =
                OpenOptions::new().create(true).append(true).open(log).and_then(|log| {
                    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()
                });
            let _ = reply.send(started);
        })
    }

    /// Starts a process whose standard input ends when the lab does, in whatever way.
    pub fn spawn_with_lifeline(&self, mut command: Command) -> Result<Child> {
        self.submit(describe(&command), move |lifelines, reply| {
            let mut started = command.stdin(Stdio::piped()).spawn();
            lifelines.extend(started.as_mut().ok().and_then(|child| child.stdin.take()));
            let _ = reply.send(started);
        })
    }

    /// Runs a process to its end. Many can run at once.
    pub fn output(&self, mut command: Command) -> Result<Output> {
        self.submit(describe(&command), move |_, reply| {
            // A panic here would end the launcher, and with it the whole lab.
            let refusal = reply.clone();
            let run = move || reply.send(command.stdin(Stdio::null()).output());
            if let Err(error) = thread::Builder::new().spawn(run) {
                let _ = refusal.send(Err(error));
            }
        })
    }

    /// Runs a process that must succeed.
    pub fn run(&self, command: Command) -> Result<()> {
        let what = describe(&command);
        succeeded(what, self.output(command)?).map(drop)
    }

    /// Writes C code to `source`, and makes a library to preload beside it.
    pub fn compile(&self, source: &Path, code: &str) -> Result<PathBuf> {
        let library = source.with_extension("so");
        std::fs::write(source, code).doing(format_args!("write {}", source.display()))?;
        let mut compile = command("cc", ["-O2", "-shared", "-fPIC", "-o"]);
        compile.args([&library, source]).arg("-ldl");
        self.run(compile).map(|()| library)
    }

    fn submit<T: Send + 'static>(
        &self,
        what: String,
        job: impl FnOnce(&mut Vec<ChildStdin>, SyncSender<io::Result<T>>) + Send + 'static,
    ) -> Result<T> {
        let (reply, result) = mpsc::sync_channel(1);
        let _ = self.jobs.send(Some(Box::new(move |lifelines| job(lifelines, reply))));
        let result = result.recv().unwrap_or_else(|_| Err(io::Error::other("the lab has ended")));
        result.doing(format_args!("run {what}"))
    }
}

/// A command from its words.
pub fn command<S: AsRef<std::ffi::OsStr>>(program: &str, args: impl IntoIterator<Item = S>) -> Command {
    let mut command = Command::new(program);
    command.args(args);
    command
}

/// The standard output of a process that succeeded.
pub fn succeeded(what: String, output: Output) -> Result<String> {
    if output.status.success() {
        return Ok(String::from_utf8_lossy(&output.stdout).into_owned());
    }
    let detail = format!("{}: {}", output.status, String::from_utf8_lossy(&output.stderr).trim());
    Err(Error::Failed { what, detail })
}

fn describe(command: &Command) -> String {
    let words = [command.get_program()].into_iter().chain(command.get_args());
    let words: Vec<_> = words.map(|word| word.to_string_lossy()).collect();
    format!("`{}`", words.join(" "))
}
