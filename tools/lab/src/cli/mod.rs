//! `hawser lab`. `up` keeps a [`Lab`] in its process, and the other commands send it requests.

mod request;

use std::ffi::OsString;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;

use serde::{Deserialize, Serialize};

use self::request::{Request, overview};
use crate::error::{Doing, Error, Result};
use crate::{Lab, Options, Topology};

const SOCKET: &str = "control";
const MAX_MESSAGE_BYTES: u64 = 1 << 20;

/// Runs a whole fleet on this machine, over shaped links that can be cut
#[derive(Debug, clap::Args)]
pub struct Command {
    /// Where the lab keeps its mounts, disks and logs
    #[arg(long, global = true, env = "HAWSER_LAB", default_value = "lab-run")]
    dir: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Starts the fleet of a topology file, and runs until `down` or Ctrl-C
    Up(Up),
    /// Ends the lab, and removes its mounts and data
    Down,
    /// Runs a command on a node's machine, or on a site's first
    Exec {
        /// A site or node
        at: String,
        /// The program and its arguments
        #[arg(required = true, trailing_var_arg = true, allow_hyphen_values = true)]
        command: Vec<OsString>,
    },
    #[command(flatten)]
    Request(Request),
}

#[derive(Debug, clap::Args)]
struct Up {
    /// A TOML file; see docs/lab.md
    topology: PathBuf,
    /// The program that the nodes run [default: this one]
    #[arg(long, value_name = "PROGRAM")]
    hawser: Option<PathBuf>,
    /// Start no nodes: only the machines and their links
    #[arg(long, conflicts_with = "hawser")]
    network_only: bool,
    // Off by default: see `Options::unshaped` for what it gains and when to use it.
    /// Run on loopback, as a user without privileges would
    #[arg(long)]
    unshaped: bool,
    /// Decides which packets are lost
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// One line of JSON on the control socket. The answer is a `Result<String, String>`.
#[derive(Serialize, Deserialize)]
enum Message {
    Down,
    /// Asks for the arguments with which `env` runs a program on this node's machine.
    Enter(String),
    Request(Request),
}

impl Command {
    /// Does what the command line asked.
    pub fn run(self) -> Result<ExitCode> {
        match self.action {
            Action::Up(up) => serve(up.start(&self.dir)?)?,
            Action::Down => drop(send(&self.dir, &Message::Down)?),
            Action::Request(request) => print!("{}", send(&self.dir, &Message::Request(request))?),
            Action::Exec { at, command } => {
                let prefix = send(&self.dir, &Message::Enter(at))?;
                let error = std::process::Command::new("env").args(prefix.split('\0')).args(command).exec();
                return Err(error).doing("run the command");
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

impl Up {
    fn start(self, dir: &Path) -> Result<Lab> {
        let hawser = match self.hawser {
            _ if self.network_only => None,
            Some(program) => Some(program),
            None => Some(std::env::current_exe().doing("find this program")?),
        };
        let (dir, seed, unshaped) = (Some(dir.to_owned()), self.seed, self.unshaped);
        Lab::up(
            &Topology::load(&self.topology)?,
            Options { hawser, dir, seed, unshaped, ..Options::default() },
        )
    }
}

/// Answers requests until told to end. No signal needs handling, since the janitor cleans up.
fn serve(lab: Lab) -> Result<()> {
    let listener = UnixListener::bind(lab.dir().join(SOCKET)).doing("open the lab's control socket")?;
    print!("{}", overview(&lab));
    let (last_caller, _) = thread::scope(|scope| {
        loop {
            let Ok((caller, _)) =
                listener.accept().inspect_err(|error| eprintln!("lab: no request could be taken: {error}"))
            else {
                thread::sleep(std::time::Duration::from_millis(100));
                continue;
            };
            let lab = &lab;
            match read(&caller) {
                Ok(Message::Down) => {
                    // A request that is waiting for a node gives up once the node is gone.
                    return (caller, lab.sites().iter().try_for_each(|site| lab.kill(site)));
                }
                Ok(Message::Enter(at)) => answer(&caller, entry_arguments(lab, &at)),
                // On its own thread, since a start may be waiting for the next request to heal a cut.
                Ok(Message::Request(request)) => {
                    let work = move || answer(&caller, request.apply(lab));
                    if let Err(error) = thread::Builder::new().spawn_scoped(scope, work) {
                        eprintln!("lab: a request got no thread: {error}");
                    }
                }
                Err(error) => answer(&caller, Err(error).doing("read the request")),
            }
        }
    });
    drop(lab);
    answer(&last_caller, Ok(String::new()));
    Ok(())
}

fn entry_arguments(lab: &Lab, at: &str) -> Result<String> {
    lab.group(at)?;
    let command = lab.command(at, "env");
    let settings = command.get_envs().filter_map(|(name, value)| Some((name, value?)));
    let settings = settings.map(|(name, value)| format!("{}={}", name.display(), value.display()));
    let words = [command.get_program()].into_iter().chain(command.get_args());
    Ok(settings.chain(words.map(|word| word.display().to_string())).collect::<Vec<_>>().join("\0"))
}

fn answer(caller: &UnixStream, result: Result<String>) {
    // A caller that has gone away needs no answer.
    let _ = write(caller, &result.map_err(|error| error.to_string()));
}

fn send(dir: &Path, message: &Message) -> Result<String> {
    let lab = UnixStream::connect(dir.join(SOCKET)).map_err(|error| {
        let dir = dir.display();
        Error::Invalid(format!(
            "no lab answers in {dir} ({error}); start one with `hawser lab up`, or give --dir"
        ))
    })?;
    let answer: Result<String, String> =
        write(&lab, message).and_then(|()| read(&lab)).doing("ask the lab")?;
    answer.map_err(Error::Invalid)
}

fn write(mut socket: &UnixStream, message: &impl Serialize) -> io::Result<()> {
    writeln!(socket, "{}", serde_json::to_string(message)?)
}

fn read<T: serde::de::DeserializeOwned>(socket: &UnixStream) -> io::Result<T> {
    let mut line = String::new();
    BufReader::new(socket.take(MAX_MESSAGE_BYTES)).read_line(&mut line)?;
    Ok(serde_json::from_str(&line)?)
}
