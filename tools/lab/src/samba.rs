//! Debian's Samba on a node's machine, sharing its mount as `//ADDRESS/tree`.

use std::fs;
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use crate::client::retry;
use crate::error::{Doing, Error, Result};
use crate::lab::Lab;
use crate::lifecycle::path_str;
use crate::node::Node;

const PATIENCE: Duration = Duration::from_secs(120);
const PORT: u16 = 445;
/// Names a build of Samba's module that is not installed.
const MODULE: &str = "HAWSER_SAMBA_MODULE";

/// The accounts of every server, with their user numbers. Each one's password is its name. They exist
/// only for Samba, so nothing is added to the host.
pub const SAMBA_USERS: [(&str, u32); 4] = [("root", 0), ("alice", 7001), ("bob", 7002), ("carol", 7003)];
/// The group of all of them but root.
pub const SAMBA_GROUP: u32 = 7000;
/// One for all servers, as in a domain, so that a user's Windows id is the same at each.
const DOMAIN_SID: &str = "S-1-5-21-7400-7400-7400";

impl Lab {
    /// Starts Samba on each of `who`, with the share that `hawser samba-config` makes of `args`.
    /// It runs until the lab ends.
    pub fn share(&self, who: &str, args: &[&str]) -> Result<()> {
        if !self.is_shaped() {
            return Err(Error::Invalid("Samba needs the lab's own network, and so root".into()));
        }
        if built_module().is_none() && !is_module_installed() {
            let advice =
                "Samba needs Hawser's module: run scripts/build-samba-module, or install hawser-samba";
            return Err(Error::Invalid(advice.into()));
        }
        self.members(who)?.into_iter().try_for_each(|node| self.start_samba(node, args))
    }

    /// A node's `smb.conf`. An edit holds for the clients that connect after it.
    pub fn samba_config(&self, at: &str) -> PathBuf {
        self.dir().join("nodes").join(&self.first(at).name).join("samba/smb.conf")
    }

    fn start_samba(&self, node: &Node, args: &[&str]) -> Result<()> {
        let config = self.samba_config(&node.name);
        let dir = config.parent().expect("it is in a directory");
        fs::create_dir(dir).doing(format_args!("set up Samba on {}, which can be done once", node.name))?;
        let mount = path_str(&node.mount)?;
        let share = [&["samba-config", "--mount", mount, "--share", "tree"], args].concat();
        let log = self.dir().join(format!("logs/{}.samba.log", node.name));
        let write = |name: &str, text: String| fs::write(dir.join(name), text).doing("configure Samba");
        write("smb.conf", globals(dir, &log) + &self.ask(node, &share, PATIENCE)?)?;
        // Samba notices an edit by the file's time in whole seconds, and one may follow at once.
        let backdated = fs::File::open(&config)
            .and_then(|file| file.set_modified(std::time::UNIX_EPOCH + Duration::from_secs(1)));
        backdated.doing("configure Samba")?;
        write("passwd", passwd())?;
        write("group", format!("root:x:0:\nnogroup:x:65534:\ndesign:x:{SAMBA_GROUP}:\n"))?;
        let library = self.launcher.compile(&dir.join("module.c"), include_str!("samba.c"))?;

        let on_machine = |program: &str| {
            let mut command = self.command(&node.name, program);
            command.env("LD_PRELOAD", format!("libnss_wrapper.so {}", library.display()));
            command.env_remove(MODULE).envs(built_module().map(|module| (MODULE, module)));
            command.env("NSS_WRAPPER_PASSWD", dir.join("passwd")).env("NSS_WRAPPER_GROUP", dir.join("group"));
            command.env("SMB_CONF_PATH", &config);
            command
        };
        let mut script = format!("net setlocalsid {DOMAIN_SID}");
        for (user, _) in SAMBA_USERS {
            script +=
                &format!("\nprintf '%s\\n' {user} {user} | pdbedit --create --password-from-stdin -u {user}");
        }
        let mut accounts = on_machine("sh");
        accounts.args(["-ec", &script]);
        self.launcher.run(accounts)?;

        let mut smbd = on_machine("/usr/sbin/smbd");
        smbd.arg("--foreground");
        // The janitor ends it, with all else on the machine.
        let mut smbd = self.launcher.spawn_logged(smbd, &log)?;
        std::thread::spawn(move || smbd.wait());
        let address = SocketAddr::new(node.address.ip(), PORT);
        retry(&format!("Samba on {} to listen (see {})", node.name, log.display()), PATIENCE, || {
            self.enter(&node.name, || TcpStream::connect(address).map(drop))?.doing("connect")
        })
    }

    /// An `smbclient` on the machine `at`, logged in as `user` to the share at `server`.
    pub fn smbclient(&self, at: &str, server: std::net::IpAddr, user: &str) -> Command {
        let mut client = self.command(at, "stdbuf");
        client.args([
            "-i0",
            "-oL",
            "smbclient",
            &format!("//{server}/tree"),
            &format!("--user={user}%{user}"),
        ]);
        client.args(["--configfile=/dev/null", "--timeout=170"]);
        client
    }
}

/// The one that [`MODULE`] names, or else that of the source tree in which this program was built or is run.
fn built_module() -> Option<PathBuf> {
    let within = |path: PathBuf| {
        path.ancestors().map(|dir| dir.join("target/samba/hawser.so")).find(|it| it.is_file())
    };
    let places = [std::env::current_exe(), std::env::current_dir()];
    std::env::var_os(MODULE)
        .map(PathBuf::from)
        .filter(|it| it.is_file())
        .or_else(|| places.into_iter().flatten().find_map(within))
}

fn is_module_installed() -> bool {
    let mut architectures = fs::read_dir("/usr/lib").into_iter().flatten().flatten();
    architectures.any(|dir| dir.path().join("samba/vfs/hawser.so").is_file())
}

/// What keeps one server's files apart from the host's and the other nodes'.
fn globals(dir: &Path, log: &Path) -> String {
    let mut text = "[global]\n    server role = standalone server\n    netbios name = HAWSER\n".to_owned();
    for place in ["private dir", "lock directory", "state directory", "cache directory", "pid directory"] {
        text += &format!("    {place} = {}\n", dir.display());
    }
    text += &format!("    ncalrpc dir = {}\n    log file = {}\n", dir.join("rpc").display(), log.display());
    text + &format!("    smb ports = {PORT}\n    disable netbios = yes\n    load printers = no\n\n")
}

fn passwd() -> String {
    let group = |uid| if uid == 0 { 0 } else { SAMBA_GROUP };
    let users = SAMBA_USERS.map(|(name, uid)| format!("{name}:x:{uid}:{}::/:/bin/false\n", group(uid)));
    users.concat() + "nobody:x:65534:65534::/:/bin/false\n"
}
