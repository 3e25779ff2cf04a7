//! `hawser unit`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use hawser_model::UNIT_XATTR;
use rustix::fs::{XattrFlags, removexattr, setxattr};
use rustix::io::Errno;

use crate::escape::say;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A directory inside a mount, of which you are the owner
    path: PathBuf,
    /// Take its mark away
    #[arg(long)]
    off: bool,
}

pub(crate) fn unit(Args { path, off }: Args) -> Result<()> {
    let name = path.display();
    let is_directory = path.metadata().with_context(|| name.to_string())?.is_dir();
    ensure!(is_directory, "{name} is not a directory\nhint: mark the folder that holds all the parts");
    let is_in_mount = matches!(hawser_fs::locate(&path.canonicalize()?), Ok(Some(_)));
    ensure!(is_in_mount, "{name} is not inside a Hawser mount\nhint: see whether its node is serving");
    let changed = if off {
        removexattr(&path, UNIT_XATTR)
    } else {
        setxattr(&path, UNIT_XATTR, b"1", XattrFlags::empty())
    };
    match changed {
        Ok(()) | Err(Errno::NODATA) => {}
        Err(Errno::PERM | Errno::ACCESS) => bail!("only the owner of {name} and root may change its mark"),
        Err(error) => return Err(error).with_context(|| name.to_string()),
    }
    match off {
        true => say!("{name} is not marked as a unit."),
        false => {
            say!("{name} is a unit. Other sites show what is changed in it from now on in the same order.")
        }
    }
    Ok(())
}
