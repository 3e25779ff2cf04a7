//! Asking nodes questions, through the `hawser` command line and nothing else.

use std::process::{Command, Output};
use std::thread;
use std::time::{Duration, Instant};

use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::error::{Error, Result};
use crate::lab::Lab;
use crate::launcher::succeeded;
use crate::lifecycle::path_str;
use crate::node::Node;

/// How long a question may take. A node without a majority may never answer.
const QUESTION_PATIENCE: Duration = Duration::from_secs(20);

/// The answer of `hawser status --json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    /// The site that answered.
    pub site: String,
    /// The site that commits.
    pub primary: String,
    /// The end of the commit log here.
    pub committed_csn: u64,
    /// Entries held here that have no CSN yet.
    pub tentative_entries: u64,
    /// Content that has yet to arrive.
    pub incoming_bytes: u64,
    /// Content that has yet to leave.
    pub outgoing_bytes: u64,
    /// How many conflicts `hawser conflicts` would list.
    pub open_conflicts: u64,
    /// Equal at sites that have the same tree.
    pub tree_digest: String,
    /// This site's nodes.
    pub nodes: Vec<NodeStatus>,
    /// The other sites.
    pub peers: Vec<PeerStatus>,
    /// The whole answer, with any further fields.
    #[serde(skip)]
    pub raw: serde_json::Value,
}

/// One node in a [`Status`].
#[derive(Clone, Debug, Deserialize)]
pub struct NodeStatus {
    /// The address that it advertises.
    pub address: String,
    /// `leader`, `follower`, `catching-up` or `down`.
    pub role: String,
}

/// One other site in a [`Status`].
#[derive(Clone, Debug, Deserialize)]
pub struct PeerStatus {
    /// Its name.
    pub site: String,
    /// Whether there is a live link to it.
    pub connected: bool,
    /// Whether it was reached, and neither end needed a link. Early versions do not say.
    #[serde(default)]
    pub on_demand: bool,
}

/// The answer of `hawser status PATH --json`.
#[derive(Clone, Debug, Deserialize)]
pub struct PathStatus {
    /// From the root of the tree.
    pub path: String,
    /// `tentative` or `committed`.
    pub state: String,
    /// A newer version is on its way.
    pub incoming: bool,
    /// It is part of an open conflict.
    pub conflict: bool,
}

/// One item of `hawser conflicts --json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Conflict {
    /// What clashed.
    pub kind: String,
    /// Where.
    pub path: String,
    /// The conflict copy, if there is one.
    pub copy_path: Option<String>,
    /// The site whose change was not applied as asked.
    pub site: String,
}

impl Status {
    /// The role of the node at `address`, if it is listed.
    pub fn role_of(&self, address: impl ToString) -> Option<&str> {
        let listed = self.nodes.iter().filter(|node| node.address == address.to_string());
        // A node that was replaced may still be listed at the same address.
        listed.map(|node| node.role.as_str()).min_by_key(|role| *role == "down")
    }
}

impl Lab {
    /// Runs `hawser` with these arguments at a node, for at most ten minutes, whatever its exit status.
    pub fn hawser(&self, at: &str, args: &[&str]) -> Result<Output> {
        self.hawser_within(at, args, Duration::from_secs(600))
    }

    /// As [`Self::hawser`], killing the command at the timeout.
    pub fn hawser_within(&self, at: &str, args: &[&str], timeout: Duration) -> Result<Output> {
        let members = self.members(at)?;
        let node = members.into_iter().find(|node| node.is_awake()).unwrap_or(self.first(at));
        let mut command = self.hawser_command(node, Some(timeout))?;
        command.args(args);
        let started = Instant::now();
        let output = self.launcher.output(command)?;
        if !output.status.success() && started.elapsed() >= timeout {
            return Err(Error::Timeout {
                what: describe(at, args),
                detail: format!("no end in {timeout:?}"),
            });
        }
        Ok(output)
    }

    /// The state of a site, as one of its nodes sees it.
    pub fn status(&self, at: &str) -> Result<Status> {
        let raw: serde_json::Value = self.ask_json(at, &["status", "--json"])?;
        let status = Status::deserialize(&raw).map_err(|error| unreadable(at, &["status"], error))?;
        Ok(Status { raw, ..status })
    }

    /// The state of one file or directory, given by its path from the root of the tree.
    pub fn path_status(&self, at: &str, path: &str) -> Result<PathStatus> {
        let node = self.members(at)?.into_iter().find(|node| node.is_awake()).unwrap_or(self.first(at));
        self.ask_json(&node.name, &["status", path_str(&node.mount.join(path))?, "--json"])
    }

    /// The open conflicts.
    pub fn conflicts(&self, at: &str) -> Result<Vec<Conflict>> {
        self.ask_json(at, &["conflicts", "--json"])
    }

    /// The node that most of a site's nodes call their leader. Waits out an election.
    pub fn leader(&self, site: &str) -> Result<String> {
        let members = self.members(site)?;
        retry(&format!("a leader at {site}"), 3 * QUESTION_PATIENCE, || {
            let awake = || members.iter().filter(|node| node.is_awake());
            let mut views = Vec::new();
            for witness in awake() {
                views.extend(self.status(&witness.name));
                let votes =
                    |node: &Node| views.iter().filter(|v| v.role_of(&node.listen) == Some("leader")).count();
                if let Some(leader) = awake().find(|node| 2 * votes(node) > awake().count()) {
                    return Ok(leader.name.clone());
                }
            }
            let views: Vec<_> = views.iter().map(|view| &view.nodes).collect();
            Err(Error::Invalid(format!("its nodes see {views:?}")))
        })
    }

    /// Runs `hawser wait` with these further arguments, and fails if it does.
    pub fn wait(&self, at: &str, args: &[&str], timeout: Duration) -> Result<()> {
        let seconds = timeout.as_secs().max(1).to_string();
        let args = [&["wait", "--timeout", &seconds], args].concat();
        succeeded(describe(at, &args), self.hawser_within(at, &args, timeout + QUESTION_PATIENCE)?).map(drop)
    }

    /// Waits for all that can be had. It goes by the message, since older releases have no `--allow-missing`.
    fn wait_for_what_exists(&self, at: &str, timeout: Duration) -> Result<()> {
        match self.wait(at, &[], timeout) {
            Err(Error::Failed { detail, .. }) if detail.contains("Give --allow-missing") => Ok(()),
            outcome => outcome,
        }
    }

    /// Waits until every site has everything committed and readable, but for missing versions, and all have the same digest.
    pub fn settle(&self, timeout: Duration) -> Result<()> {
        self.settle_among(&self.sites(), timeout)
    }

    /// As [`Self::settle`], for a fleet whose other sites have been retired.
    pub fn settle_among(&self, sites: &[String], timeout: Duration) -> Result<()> {
        let started = Instant::now();
        thread::scope(|scope| {
            let waits: Vec<_> =
                sites.iter().map(|site| scope.spawn(|| self.wait_for_what_exists(site, timeout))).collect();
            waits.into_iter().try_for_each(|wait| wait.join().expect("waiting does not panic"))
        })?;
        retry("equal trees", timeout.saturating_sub(started.elapsed()), || {
            let all = sites.iter().map(|site| self.status(site)).collect::<Result<Vec<_>>>()?;
            if all.iter().all(|status| status.incoming_bytes == 0 && status.tree_digest == all[0].tree_digest)
            {
                return Ok(());
            }
            let all: Vec<_> = all.iter().map(|status| status.raw.to_string()).collect();
            Err(Error::Invalid(all.join("\n")))
        })
    }

    /// The standard output of a `hawser` command that must succeed.
    pub(crate) fn ask(&self, node: &Node, args: &[&str], timeout: Duration) -> Result<String> {
        succeeded(describe(&node.name, args), self.hawser_within(&node.name, args, timeout)?)
    }

    fn ask_json<T: DeserializeOwned>(&self, at: &str, args: &[&str]) -> Result<T> {
        let answer = succeeded(describe(at, args), self.hawser_within(at, args, QUESTION_PATIENCE)?)?;
        serde_json::from_str(&answer).map_err(|error| unreadable(at, args, error))
    }

    /// `hawser` on a node's machine, to be started by the launcher and to die with it.
    pub(crate) fn hawser_command(&self, node: &Node, timeout: Option<Duration>) -> Result<Command> {
        let Some(program) = &self.options.hawser else {
            return Err(Error::Invalid("this lab is only a network, and runs no Hawser nodes".into()));
        };
        let mut command = self.command(&node.name, "setpriv");
        command.arg("--pdeathsig=KILL");
        if let Some(timeout) = timeout {
            let seconds = format!("{:.3}", timeout.as_secs_f64() + 0.001);
            command.args(["timeout", "--foreground", "--signal=KILL", &seconds]);
        }
        command.arg(node.program.lock().as_ref().unwrap_or(program));
        Ok(command)
    }
}

/// Repeats `attempt` until it succeeds. At the timeout, reports why the last one did not.
pub(crate) fn retry<T>(what: &str, timeout: Duration, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let started = Instant::now();
    loop {
        match attempt() {
            Ok(value) => return Ok(value),
            Err(error) if started.elapsed() >= timeout => {
                return Err(Error::Timeout { what: what.into(), detail: error.to_string() });
            }
            Err(_) => thread::sleep((started.elapsed() / 8).min(Duration::from_millis(250))),
        }
    }
}

fn describe(at: &str, args: &[&str]) -> String {
    format!("`hawser {}` at {at}", args.first().unwrap_or(&""))
}

fn unreadable(at: &str, args: &[&str], error: serde_json::Error) -> Error {
    Error::Failed { what: describe(at, args), detail: format!("unexpected answer: {error}") }
}
