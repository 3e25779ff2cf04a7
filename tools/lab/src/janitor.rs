//! The lab's directory, and the process that tidies it.
//!
//! The janitor is a separate process that waits for a pipe to close. So a lab that ends normally
//! and one that is killed are cleaned up by the same code.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use crate::error::{Doing, Error, Result};
use crate::launcher::{Launcher, command};

/// Held locked by a running lab. It also marks the directory as one that may be emptied.
const LOCK_FILE: &str = "lab.lock";

/// A directory that belongs to one lab.
pub struct Workspace {
    pub dir: PathBuf,
    _lock: File,
}

impl Workspace {
    /// Takes `dir`, or a fresh temporary directory, and removes whatever an earlier lab left there.
    pub fn claim(dir: Option<&Path>, launcher: &Launcher) -> Result<Self> {
        let dir = match dir {
            Some(dir) => fs::create_dir_all(dir).map(|()| dir.to_owned()),
            None => temporary_dir(),
        };
        let dir = dir.and_then(fs::canonicalize).doing("make the lab's directory")?;
        let name = dir.display();

        let in_use = fs::read_dir(&dir).doing(format_args!("list {name}"))?.next().is_some();
        if in_use && !dir.join(LOCK_FILE).exists() {
            return Err(Error::Invalid(format!("{name} holds other files; give the lab an empty directory")));
        }
        let lock = File::create(dir.join(LOCK_FILE)).doing(format_args!("write in {name}"))?;
        if lock.try_lock().is_err() {
            return Err(Error::Invalid(format!("a lab is running in {name}; end it with `hawser lab down`")));
        }
        if in_use {
            let mut sweep = script(&dir, &[]);
            sweep.env_remove("HAWSER_LAB_KEEP_DATA");
            launcher.run(sweep)?;
            launcher.run(command("rm", [Path::new("-rf"), &dir.join("logs")]))?;
        }
        fs::create_dir(dir.join("logs")).doing(format_args!("write in {name}"))?;
        Ok(Self { dir, _lock: lock })
    }

    /// Starts the janitor, which acts when the launcher stops.
    pub fn start_janitor(&self, namespaces: &[PathBuf], launcher: &Launcher) -> Result<Child> {
        let mut janitor = script(&self.dir, namespaces);
        // In its own group, it survives whatever is sent to the lab's.
        janitor.process_group(0).stdout(Stdio::null());
        launcher.spawn_with_lifeline(janitor)
    }
}

/// Open to all, since tests use the mounts as other users too.
fn temporary_dir() -> std::io::Result<PathBuf> {
    let open = std::os::unix::fs::PermissionsExt::from_mode(0o755);
    Ok(tempfile::Builder::new().prefix("hawser-lab-").permissions(open).tempdir()?.keep())
}

fn script(dir: &Path, namespaces: &[PathBuf]) -> Command {
    let mut script = command("bash", ["-c", include_str!("janitor.sh"), "hawser-lab-janitor"]);
    script.arg(dir).args(namespaces);
    script
}
