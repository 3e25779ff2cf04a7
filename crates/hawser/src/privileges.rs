//! Root is needed to mount, and for nothing after that.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, anyhow};
use hawser_fs::EarlyMount;
use nix::unistd::{Gid, Uid, User, setgroups, setresgid, setresuid};

use crate::args::BadUsage;

/// Mounts, and then becomes `user` for good, with no capability and no way to gain one.
pub(crate) fn mount_and_become(user: &str, mountpoint: &Path, data: &Path) -> Result<EarlyMount> {
    let Some(User { uid, gid, .. }) = User::from_name(user)?.filter(|user| !user.uid.is_root()) else {
        return Err(BadUsage(format!("--user needs an account other than root, and {user} is none")).into());
    };
    if !nix::unistd::geteuid().is_root() {
        return Err(BadUsage("only root can give --user".into()).into());
    }
    // This one holds for each thread by itself, and so comes before there are any.
    nix::sys::prctl::set_no_new_privs()?;
    let mount = EarlyMount::new(mountpoint, data, uid.as_raw(), gid.as_raw())?;
    become_user(uid, gid).map_err(|error| anyhow!("cannot become {user}: {error}"))?;
    Ok(mount)
}

/// For a command that writes to a node's data directory: what root made there, the node's user could not read.
pub(crate) fn become_owner_of(data: &Path) -> Result<()> {
    match data.join("identity").metadata() {
        Ok(file) if nix::unistd::geteuid().is_root() && file.uid() != 0 => {
            become_user(file.uid().into(), file.gid().into())
                .map_err(|error| anyhow!("cannot become the owner of {}: {error}", data.display()))
        }
        _ => Ok(()),
    }
}

fn become_user(uid: Uid, gid: Gid) -> nix::Result<()> {
    setgroups(&[]).and_then(|()| setresgid(gid, gid, gid)).and_then(|()| setresuid(uid, uid, uid))
}
