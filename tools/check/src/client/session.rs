//! One client's use of one mount: the calls that several roles share, each one recorded.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::Result;
use nix::unistd::{setegid, seteuid, setgroups};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rustix::io::Errno;
use serde::de::DeserializeOwned;

use super::Post;
use super::content::{Content, recognise};
use super::patterns::Saving;
use crate::history::{
    Error, Micros, Op, Outcome, Pattern, Recorder, Save, Seen, Syscall, UNDER_A_LOCK, Version,
};
use crate::layout::{FLEET_FILE, Fleet, ROOT, index_of, site_of};

pub const STATE_ATTRIBUTE: &str = "user.hawser.state";

pub struct Session {
    pub post: Post,
    /// Known once attached.
    pub fleet: Fleet,
    pub rng: ChaCha8Rng,
    pub recorder: Recorder,
    /// When the oldest file was opened that this process has a lock on. Losing that stops it in every file.
    pub locked_since: Option<Micros>,
    /// The `O_EXCL` files whose close gave `EIO`, and when each was opened. The process may not remove those names.
    pub lost_names: Vec<(String, Micros)>,
    /// While a node is down its mount point is a plain directory, which paths must never reach.
    top: Option<File>,
}

/// A file as a program has it in memory.
pub struct Loaded {
    pub seen: Seen,
    pub bytes: Vec<u8>,
    /// Still open, for reading and writing.
    pub handle: Option<File>,
    /// When the program asked for the lock that it holds through that handle.
    pub locked: Option<Micros>,
}

impl Loaded {
    pub fn version(&self) -> Option<Version> {
        if let Seen::Whole(version) = self.seen { Some(version) } else { None }
    }
}

impl Session {
    pub fn open(post: &Post, role: &str, seed: u64) -> Result<Self> {
        let recorder = Recorder::create(&post.record, &post.node, role, post.clock, post.durable)?;
        let rng =
            ChaCha8Rng::from_seed(blake3::hash(format!("{seed} {} {role}", post.node).as_bytes()).into());
        Ok(Self {
            post: post.clone(),
            fleet: Fleet::default(),
            rng,
            recorder,
            locked_since: None,
            lost_names: Vec::new(),
            top: None,
        })
    }

    pub fn now(&self) -> Micros {
        self.recorder.now()
    }

    pub fn site(&self) -> &str {
        site_of(&self.post.node)
    }

    /// Whether the thing with this number falls to this node, and so to no other of its site.
    pub fn is_mine(&self, number: usize) -> bool {
        number % self.fleet.size_of(self.site()) == index_of(&self.post.node)
    }

    pub fn is_attached(&self) -> bool {
        self.top.is_some()
    }

    pub fn attach(&mut self) -> bool {
        self.recorder.begin(Op::Attach);
        let attached = File::open(self.post.mount.join(ROOT)).and_then(|top| {
            self.fleet = serde_json::from_slice(&fs::read(through(&top).join(FLEET_FILE))?)?;
            self.top = Some(top);
            Ok(Outcome::Done)
        });
        self.finish(attached.map_err(Error::from), 0) == Outcome::Done
    }

    /// Makes and records one call, given the top directory. Makes none once the mount has gone.
    pub fn call(&mut self, op: Op, work: impl FnOnce(&Path) -> Result<Outcome, Error>) -> Outcome {
        let Some(top) = self.top.as_ref().map(through) else { return Outcome::Unknown };
        if let Op::Fuzz(path, Syscall::Remove | Syscall::Rename, _) = &op {
            // Its directory may have been renamed since.
            let is_meant =
                |(lost, _): &&(String, _)| Path::new(lost).file_name() == Path::new(path).file_name();
            let lost = self.lost_names.iter().filter(is_meant).map(|(_, opened)| *opened);
            self.locked_since = lost.chain(self.locked_since).min();
        }
        self.recorder.begin(op);
        self.finish(work(&top), 0)
    }

    /// The same for a call on the operation's path that returns nothing. True if it succeeded.
    pub fn change<E: Into<Error>>(&mut self, op: Op, work: impl FnOnce(&Path) -> Result<(), E>) -> bool {
        let path = op.path().to_owned();
        self.call(op, |top| work(&top.join(path)).map(|()| Outcome::Done).map_err(E::into)) == Outcome::Done
    }

    fn finish(&mut self, result: Result<Outcome, Error>, gap: Micros) -> Outcome {
        if result.as_ref().is_err_and(|error| error.is(&[Errno::NOTCONN, Errno::CONNABORTED])) {
            self.top = None;
        }
        let result = result.map_err(|error| match self.locked_since.filter(|_| error.is(&[Errno::IO])) {
            Some(since) => {
                Error { opened: error.opened.into_iter().chain([since]).min(), ..error }.during(UNDER_A_LOCK)
            }
            None => error,
        });
        let outcome = result.unwrap_or_else(Outcome::Failed);
        self.recorder.end(outcome.clone(), gap);
        outcome
    }

    /// Reads a whole file in small pieces, and perhaps keeps it open for writing.
    pub fn load(&mut self, path: &str, keep_open: bool) -> Option<Loaded> {
        let (mut bytes, mut handle) = (Vec::new(), None);
        let outcome = self.call(Op::Read(path.into()), |top| {
            let mut file = match File::options().read(true).write(keep_open).open(top.join(path)) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Outcome::Saw(Seen::Missing)),
                opened => opened.map_err(|error| Error::from(error).during("open"))?,
            };
            while (&mut file).take(1 << 16).read_to_end(&mut bytes)? > 0 {}
            handle = keep_open.then_some(file);
            Ok(Outcome::Saw(recognise(&bytes)))
        });
        if let Outcome::Saw(seen) = outcome {
            Some(Loaded { seen, bytes, handle, locked: None })
        } else {
            None
        }
    }

    /// True if the save was acknowledged.
    pub fn save(&mut self, path: &str, over: Option<Loaded>, content: &Content, pattern: Pattern) -> bool {
        let Some(top) = self.top.as_ref().map(through) else { return false };
        let (parent, len) = (over.as_ref().and_then(Loaded::version), content.bytes.len() as u64);
        self.recorder.begin(Op::Save(Save {
            path: path.into(),
            version: content.version,
            len,
            parent,
            pattern,
        }));
        let locked = over.as_ref().and_then(|loaded| loaded.locked);
        let mut saving = Saving::new(top.join(path), content, over.and_then(|loaded| loaded.handle));
        let result =
            saving.run(pattern).map(|()| Outcome::Done).map_err(|error| Error { opened: locked, ..error });
        self.finish(result, saving.gap) == Outcome::Done
    }

    /// Asks for a file's state between two reads, which tell what version the answer was about.
    pub fn probe(&mut self, path: &str, by_command: bool) {
        if self.load(path, false).and_then(|loaded| loaded.version()).is_none() {
            return;
        }
        if by_command {
            #[derive(serde::Deserialize)]
            struct Answer {
                state: String,
            }
            let args = ["status", &self.post.full(path), "--json"];
            self.ask(Op::PathStatus(path.into()), &args, |answer: Answer| Outcome::State(answer.state));
        } else {
            self.call(Op::State(path.into()), |top| Ok(Outcome::State(state_of(&top.join(path))?)));
        }
        self.load(path, false);
    }

    pub fn list(&mut self, path: &str) -> Vec<String> {
        match self.call(Op::List(path.into()), |top| Ok(Outcome::Names(names_in(&top.join(path))?))) {
            Outcome::Names(names) => names,
            _ => Vec::new(),
        }
    }

    /// Runs `hawser`, if there is one, and records its JSON answer. No answer counts as `null`.
    pub fn ask<T: DeserializeOwned>(&mut self, op: Op, args: &[&str], outcome: impl FnOnce(T) -> Outcome) {
        let post = self.post.clone();
        if post.hawser.is_some() {
            self.call(op, |_| post.answer(args).map(outcome));
        }
    }
}

impl Post {
    /// The path by which another program finds something in the layout.
    pub(super) fn full(&self, path: &str) -> String {
        self.mount.join(ROOT).join(path).to_string_lossy().into_owned()
    }

    /// Runs `hawser` on this node, as the effective user, and returns what it printed.
    pub(super) fn hawser(&self, args: &[&str]) -> Result<Vec<u8>, Error> {
        let mut command = Command::new(self.hawser.as_ref().ok_or_else(|| Error::plain("no --hawser"))?);
        if std::env::var_os("HAWSER_DATA").is_none() {
            command.current_dir(&self.mount);
        }
        let output = command.args(args).stdin(Stdio::null()).output()?;
        if !output.status.success() {
            let said = String::from_utf8_lossy(&output.stderr);
            return Err(Error::plain(format!("{}: {said}", output.status)));
        }
        Ok(output.stdout)
    }

    /// The same, for an answer in JSON. Without `--json` it is `null`.
    pub(super) fn answer<T: DeserializeOwned>(&self, args: &[&str]) -> Result<T, Error> {
        let printed = self.hawser(args)?;
        let answer = serde_json::from_slice(if args.contains(&"--json") { &printed } else { b"null" });
        answer.map_err(|error| Error::plain(format!("unexpected answer: {error}")))
    }
}

/// Works as another user, who is in the group of the same number and no other. Only root can.
pub fn as_user<T>(user: u32, work: impl FnOnce() -> T) -> Option<T> {
    setgroups(&[]).and_then(|()| setegid(user.into())).and_then(|()| seteuid(user.into())).ok()?;
    let result = work();
    seteuid(0.into()).and_then(|()| setegid(0.into())).expect("the real user is still root");
    Some(result)
}

fn through(directory: &File) -> PathBuf {
    format!("/proc/self/fd/{}", directory.as_raw_fd()).into()
}

pub fn names_in(directory: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

pub fn state_of(path: &Path) -> io::Result<String> {
    Ok(String::from_utf8_lossy(&xattr::get(path, STATE_ATTRIBUTE)?.unwrap_or_default()).into_owned())
}
