//! A node set up as an administrator would, on loopback, for tests of what the lab would hide.

use std::fs::{self, File, Permissions};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Child, Command, Output};

use hawser_e2e::{eventually, hawser_binary, with_own_descriptors};
use serde_json::Value;
use tempfile::TempDir;

pub struct Machine {
    dir: TempDir,
    pub data: PathBuf,
    pub mount: PathBuf,
    pub address: String,
    serving: Option<Child>,
}

/// A port on a loopback address of its own, so that no other test can take it meanwhile.
pub fn free_address() -> String {
    let [a, b, c]: [u8; 3] = rand::random();
    TcpListener::bind(format!("127.{}.{b}.{c}:0", a.clamp(1, 254))).unwrap().local_addr().unwrap().to_string()
}

/// Checks that a command failed with status 1, said `why`, and printed nothing that a script might use.
#[track_caller]
pub fn assert_refused(output: Output, why: &str) {
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && stderr.contains(why), "{}: {stderr}", output.status);
    assert_eq!(String::from_utf8_lossy(&output.stdout), "");
}

#[track_caller]
pub fn succeeded(output: Output) -> String {
    assert!(output.status.success(), "{}: {}", output.status, String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

pub fn run(command: &mut Command) -> Output {
    with_own_descriptors(|| command.output().unwrap())
}

impl Machine {
    pub fn blank() -> Self {
        let dir = tempfile::tempdir().unwrap();
        fs::set_permissions(dir.path(), Permissions::from_mode(0o755)).unwrap();
        // Longer than a socket's address may be, and in need of escaping in the mount table.
        let (data, mount) = (dir.path().join("ship's data ".repeat(10).trim()), dir.path().join("the tree"));
        fs::create_dir(&mount).unwrap();
        Self { dir, data, mount, address: free_address(), serving: None }
    }

    /// The first node of a new fleet, serving.
    pub fn primary(site: &str) -> Self {
        let mut machine = Self::blank();
        machine.ok(&["init", "--site", site, "--listen", &machine.address]);
        machine.serve();
        machine
    }

    /// A node of `site` that this one has invited, serving.
    pub fn enrol(&self, site: &str) -> Self {
        let mut machine = Self::blank();
        succeeded(machine.join(&self.invite(site)));
        machine.serve();
        machine
    }

    pub fn invite(&self, site: &str) -> String {
        self.ok(&["invite", "--site", site]).trim().to_owned()
    }

    pub fn join(&self, token: &str) -> Output {
        self.hawser(&["join", "--listen", &self.address, "--token", token])
    }

    pub fn serve(&mut self) {
        self.serve_with(&[]);
    }

    pub fn pid(&self) -> u32 {
        self.serving.as_ref().unwrap().id()
    }

    pub fn serve_with(&mut self, args: &[&str]) {
        let log = self.dir.path().join("log");
        let mut serve = Command::new(hawser_binary());
        serve.args(["serve", "--data"]).arg(&self.data).arg("--mount").arg(&self.mount).args(args);
        let mut child = with_own_descriptors(move || {
            serve.stderr(File::options().create(true).append(true).open(log).unwrap()).spawn().unwrap()
        });
        eventually("the node to serve", || {
            child.try_wait().unwrap().is_some() || self.hawser(&["status"]).status.success()
        });
        assert_eq!(self.serving.insert(child).try_wait().unwrap(), None);
    }

    /// Runs `serve` where it is expected to fail.
    pub fn try_serve(&self) -> Output {
        let mount = self.dir.path().join("second");
        fs::create_dir_all(&mount).unwrap();
        self.hawser(&["serve", "--mount", mount.to_str().unwrap()])
    }

    /// Returns the exit code.
    pub fn signal(&mut self, signal: &str) -> Option<i32> {
        let mut child = self.serving.take().unwrap();
        succeeded(run(Command::new("bash").args(["-c", &format!("kill -{signal} {}", child.id())])));
        child.wait().unwrap().code()
    }

    pub fn hawser(&self, args: &[&str]) -> Output {
        let mut command = Command::new("timeout");
        run(command.arg("180").arg(hawser_binary()).args(args).arg("--data").arg(&self.data))
    }

    #[track_caller]
    pub fn ok(&self, args: &[&str]) -> String {
        succeeded(self.hawser(args))
    }

    #[track_caller]
    pub fn json(&self, args: &[&str]) -> Value {
        serde_json::from_str(&self.ok(&[args, &["--json"]].concat())).unwrap()
    }

    /// What must stay the same when something is refused.
    pub fn standing(&self) -> Value {
        self.ok(&["wait", "--site", self.json(&["status"])["site"].as_str().unwrap()]);
        let status = self.json(&["status"]);
        let peers: Value =
            status["peers"].as_array().unwrap().iter().map(|peer| peer["site"].clone()).collect();
        serde_json::json!([status["committed_csn"], status["tree_digest"], status["nodes"], peers])
    }

    pub fn log(&self) -> String {
        fs::read_to_string(self.dir.path().join("log")).unwrap_or_default()
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        if let Some(mut child) = self.serving.take() {
            let _ = (child.kill(), child.wait());
        }
        run(Command::new("umount").arg("--lazy").arg(&self.mount));
        run(Command::new("chattr").arg("-i").arg(&self.mount));
        if std::thread::panicking() {
            eprintln!("---- the log of {} ----\n{}", self.address, self.log());
        }
    }
}
