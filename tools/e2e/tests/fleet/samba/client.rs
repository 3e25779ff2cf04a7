//! One Windows machine, as far as `smbclient` can play it.

use std::fs;
use std::io::{self, BufRead, BufReader, PipeReader, Write};
use std::net::IpAddr;
use std::process::{Child, Stdio};

use hawser_e2e::Lab;
use tempfile::TempDir;

/// One connection, and so one `smbd` process, for as long as it lives.
pub struct Client {
    process: Child,
    output: BufReader<PipeReader>,
    local: TempDir,
}

impl Client {
    /// Connects to a node's own Samba.
    pub fn new(lab: &Lab, at: &str, user: &str) -> Self {
        Self::connect(lab, at, lab.address(at).ip(), user)
    }

    pub fn connect(lab: &Lab, from: &str, server: IpAddr, user: &str) -> Self {
        let (local, (output, sink)) = (tempfile::tempdir().unwrap(), io::pipe().unwrap());
        let mut smbclient = lab.smbclient(from, server, user);
        smbclient.current_dir(&local).stdin(Stdio::piped()).stdout(sink.try_clone().unwrap()).stderr(sink);
        Self { process: smbclient.spawn().unwrap(), output: BufReader::new(output), local }
    }

    /// All that a command prints, errors too. `smbclient` gives up by itself on a silent server.
    pub fn ask(&mut self, command: &str) -> String {
        let _ = writeln!(self.process.stdin.as_mut().unwrap(), "{command}\npwd");
        let lines =
            (&mut self.output).split(b'\n').map(|line| String::from_utf8_lossy(&line.unwrap()).into_owned());
        lines.take_while(|line| !line.contains("Current directory is")).map(|line| line + "\n").collect()
    }

    /// Runs commands that must succeed.
    #[track_caller]
    pub fn run(&mut self, commands: &str) -> String {
        let output: String = commands.split("; ").map(|command| self.ask(command)).collect();
        // `allinfo` also tries each of the share's earlier times, at which the file need not have existed.
        let is_too_early = |line: &str| {
            line.starts_with("pathinfo(@GMT-") && line.ends_with("NT_STATUS_OBJECT_NAME_NOT_FOUND")
        };
        let has_failed = output.lines().any(|line| line.contains("NT_STATUS") && !is_too_early(line));
        assert!(!has_failed && self.process.try_wait().unwrap().is_none(), "{commands}:\n{output}");
        output
    }

    #[track_caller]
    pub fn put(&mut self, name: &str, text: &str) {
        fs::write(self.local.path().join("sent"), text).unwrap();
        self.run(&format!("put sent \"{name}\""));
    }

    #[track_caller]
    pub fn get(&mut self, name: &str) -> String {
        self.run(&format!("get \"{name}\" received"));
        fs::read_to_string(self.local.path().join("received")).unwrap()
    }

    /// Opens a file for reading and writing, and returns the command that closes it.
    #[track_caller]
    pub fn hold(&mut self, name: &str) -> String {
        let said = self.run(&format!("open \"{name}\""));
        format!("close {}", said.split_whitespace().last().unwrap())
    }

    /// What matches a pattern, without the dots, sorted.
    #[track_caller]
    pub fn names(&mut self, pattern: &str) -> Vec<String> {
        let listing = self.run(&format!("ls \"{pattern}\""));
        // The attributes, size and time take the last 43 columns.
        let name = |line: &str| Some(line.strip_prefix("  ")?[..line.len() - 45].trim_end().to_owned());
        let mut names: Vec<_> =
            listing.lines().filter_map(name).filter(|name| name != "." && name != "..").collect();
        names.sort();
        names
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}
