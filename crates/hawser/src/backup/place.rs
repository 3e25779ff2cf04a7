//! Where backups lie, as an administrator types it. **A backup goes only where it was meant to,** so a slip of the
//! keyboard or an absent disk never makes a folder on the node's own disk.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use hawser_backup::{Directory, Key, Vault};
use hawser_bucket::S3;

use crate::args::BadUsage;
use crate::bundle::outside_the_tree;

/// The Filesystem Hierarchy Standard sets the first two aside for mounting disks, and udisks uses the third.
const FOR_MOUNTS: [&str; 3] = ["/media", "/mnt", "/run/media"];

#[derive(clap::Args)]
pub(crate) struct Place {
    /// A directory, or a bucket as http[s]://HOST[:PORT]/BUCKET
    dest: PathBuf,
    /// The backups are encrypted, with the age identity in this file
    #[arg(long, value_name = "FILE", env = "HAWSER_BACKUP_KEY", hide_env_values = true)]
    pub key: Option<PathBuf>,
}

/// A place that a backup is about to be added to.
pub(super) enum Target {
    Bucket(Arc<S3>),
    /// With no symbolic link in its path.
    Directory(PathBuf),
}

impl Place {
    /// One that has backups.
    pub(super) fn open(&self) -> Result<Vault> {
        let key = self.read_key()?;
        Ok(match self.bucket()? {
            Some(bucket) => Vault::open(Arc::new(bucket), key)?,
            None => Vault::open(Arc::new(Directory::open(self.dest.clone())?), key)?,
        })
    }

    pub(super) fn target(&self) -> Result<Target> {
        if let Some(bucket) = self.bucket()? {
            return Ok(Target::Bucket(bucket.into()));
        }
        if seems_remote(&self.dest) {
            bail!(BadUsage(format!(
                "{} would be a folder on this machine\nhint: mount the other machine's folder and name that, or give a \
                 bucket as https://HOST[:PORT]/BUCKET. For a folder here, give its whole path",
                self.dest.display()
            )));
        }
        Ok(Target::Directory(hawser_fs::without_links(&outside_the_tree(vec![self.dest.clone()])?[0])?))
    }

    pub(super) fn read_key(&self) -> Result<Option<Key>> {
        Ok(self.key.as_deref().map(Key::read).transpose()?)
    }

    fn bucket(&self) -> Result<Option<S3>> {
        let url = self.dest.to_str().filter(|it| it.contains("://"));
        Ok(url.map(S3::for_backups).transpose().map_err(|error| BadUsage(error.to_string()))?)
    }
}

impl Target {
    /// Equal for two ways to type one place.
    pub fn address(&self) -> String {
        match self {
            Self::Bucket(bucket) => format!("{bucket:?}"),
            Self::Directory(dir) => dir.display().to_string(),
        }
    }

    /// Where the directory's file system is mounted.
    pub fn mount_point(&self) -> Result<Option<PathBuf>> {
        let Self::Directory(dir) = self else { return Ok(None) };
        Ok(Some(hawser_fs::mount_point_of(dir)?))
    }

    /// Those of `mount_points` above the directory on which nothing is mounted.
    pub fn absent_disks(&self, mount_points: &[PathBuf]) -> Result<Vec<PathBuf>> {
        let (Self::Directory(dir), Some(present)) = (self, self.mount_point()?) else {
            return Ok(Vec::new());
        };
        let is_absent = |point: &&PathBuf| dir.starts_with(point) && !present.starts_with(point);
        Ok(mount_points.iter().filter(is_absent).cloned().collect())
    }

    /// Refuses a directory whose disk is not there. That is one in `/etc/fstab`, or one of the `used` mount points.
    pub fn require_disk(&self, used: &[PathBuf]) -> Result<()> {
        let absent = self.absent_disks(&[used, &hawser_fs::mount_points_in_fstab()?].concat())?;
        ensure!(
            absent.is_empty(),
            "nothing is mounted on {}, so {} would be on another disk than it should\nhint: mount that disk, or add \
             --no-disk if the backups now belong there without it",
            absent[0].display(),
            self.address()
        );
        // Nothing else tells of a disk that is mounted by hand, and has not been used yet.
        if matches!(self, Self::Directory(dir) if !Directory::is_begun(dir))
            && let Some(above) = self.absent_disks(&FOR_MOUNTS.map(PathBuf::from))?.first()
        {
            bail!(
                "{} is under {}, and no disk is mounted there\nhint: mount that disk, or add --no-disk if the \
                 backups belong on this machine's own",
                self.address(),
                above.display()
            );
        }
        Ok(())
    }

    /// Makes the place, if it has no backups yet. It must still be on the disk at `mount_point`.
    pub fn open(&self, mount_point: Option<&Path>, key: Option<Key>) -> Result<Vault> {
        Ok(match self {
            Self::Bucket(bucket) => Vault::open_or_make(bucket.clone(), key)?,
            Self::Directory(dir) => {
                let directory = Directory::for_writing(dir.clone())?;
                ensure!(
                    self.mount_point()?.as_deref() == mount_point,
                    "the disk of {} has just gone",
                    dir.display()
                );
                Vault::open_or_make(Arc::new(directory), key)?
            }
        })
    }
}

/// Whether it names another machine as `scp`, `restic` or Windows would, or is a bucket's address without its scheme.
fn seems_remote(place: &Path) -> bool {
    let text = place.to_string_lossy();
    let (first, rest) = text.split_once('/').unwrap_or((&text, ""));
    let is_unknown_host = first.contains(['.', '@', '~']) && !rest.is_empty() && !Path::new(first).is_dir();
    let is_unknown_share = text
        .strip_prefix("//")
        .is_some_and(|share| !Path::new("/").join(share.split('/').next().unwrap_or_default()).is_dir());
    first.contains([':', '\\']) || is_unknown_host || is_unknown_share
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_machines_name_is_not_a_folder() {
        for remote in ["nas:/x", "me@nas:x", r"\\nas\x", "//nas/x", "s3.example/x", "D:/x", "~/x", "me@nas/x"]
        {
            assert!(seems_remote(Path::new(remote)), "{remote}");
        }
        for local in ["backups", "backups.2027", "new/bergen", "./nas:x", "../x", "/media/nas:x", "//tmp/x"] {
            assert!(!seems_remote(Path::new(local)), "{local}");
        }
    }
}
