//! One node's disk: a plain directory, or a small ext4 file system on a loop device.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::client::retry;
use crate::error::{Doing, Error, Result};
use crate::launcher::{Launcher, command};
use crate::sys;

/// A halted file system refuses to make this file.
const PROBE: &str = "probe";

pub struct Disk {
    home: PathBuf,
    image: Option<PathBuf>,
}

impl Disk {
    /// Makes an empty disk under `home`.
    pub fn create(home: &Path, size_mib: Option<u64>, launcher: &Launcher) -> Result<Self> {
        let disk = Self { home: home.to_owned(), image: size_mib.map(|_| home.join("disk.img")) };
        fs::create_dir_all(disk.root()).doing("make a node's directory")?;
        if let (Some(image), Some(mib)) = (&disk.image, size_mib) {
            let sized = File::create(image).and_then(|file| file.set_len(mib.saturating_mul(1 << 20)));
            sized.doing("make a disk image")?;
            // No blocks are reserved: nodes run as root, and would see different free space from others.
            let mut format = command("mkfs.ext4", ["-q", "-m0", "-b4096"]);
            format.arg(image);
            launcher.run(format)?;
            disk.mount(image, launcher)?;
        }
        Ok(disk)
    }

    pub fn root(&self) -> PathBuf {
        self.home.join("disk")
    }

    pub fn data(&self) -> PathBuf {
        self.root().join("data")
    }

    /// Whether the node has yet to be given an identity.
    pub fn is_blank(&self) -> bool {
        !self.data().exists()
    }

    pub fn wipe(&self) -> Result<()> {
        remove(&self.data())
    }

    pub fn snapshot(&self, label: &str, launcher: &Launcher) -> Result<()> {
        let copy = self.snapshot_path(label)?;
        remove(&copy)?;
        launcher.run(command("cp", [Path::new("-a"), &self.data(), &copy]))
    }

    pub fn roll_back(&self, label: &str, launcher: &Launcher) -> Result<()> {
        let copy = self.snapshot_path(label)?;
        if !copy.exists() {
            return Err(Error::Invalid(format!(
                "{} does not exist; take the snapshot first",
                copy.display()
            )));
        }
        self.wipe()?;
        launcher.run(command("cp", [Path::new("-a"), &copy, &self.data()]))?;
        // An old disk is durable, whatever happens to the power next.
        launcher.run(command("sync", [Path::new("--file-system"), &self.data()]))
    }

    /// Forgets every write that was not synced. Nothing may have the disk open.
    pub fn lose_power(&self, launcher: &Launcher) -> Result<()> {
        let Some(image) = &self.image else {
            return Err(Error::Invalid("power loss needs a file system to halt: set disk_mib".into()));
        };
        sys::halt_file_system(&self.root()).doing("halt a file system")?;
        // A command that is asking the dead node something has its data directory open for a moment.
        let unmount = || launcher.run(command("umount", [self.root()]));
        let unmount = || retry("a halted disk to be free", Duration::from_secs(20), unmount);
        unmount()?;
        self.mount(image, launcher)?;
        if fs::write(self.root().join(PROBE), "").is_ok() {
            return fs::remove_file(self.root().join(PROBE)).doing("remove a probe");
        }
        // Any mount namespace that was made meanwhile has a copy of the mount, which keeps the halted
        // file system alive, and mounting its image gives that back. A copy of the image starts afresh.
        unmount()?;
        let copy = image.with_extension("new");
        launcher.run(command("cp", [Path::new("--sparse=always"), image, &copy]))?;
        fs::rename(copy, image).doing("replace a disk image")?;
        self.mount(image, launcher)
    }

    fn mount(&self, image: &Path, launcher: &Launcher) -> Result<()> {
        launcher.run(command("mount", [Path::new("-oloop"), image, &self.root()]))
    }

    fn snapshot_path(&self, label: &str) -> Result<PathBuf> {
        if label.contains('/') {
            return Err(Error::Invalid(format!("snapshot label {label:?} may not contain a slash")));
        }
        Ok(self.home.join(format!("snapshot-{label}")))
    }
}

fn remove(dir: &Path) -> Result<()> {
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.doing(format_args!("remove {}", dir.display())),
    }
}
