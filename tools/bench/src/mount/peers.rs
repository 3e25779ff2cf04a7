//! Mounts each system that is measured.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use hawser_lab::Lab;

use super::{System, output_of};

/// Three copies, with default settings. Its state and logs stay in its own mount namespace, and the lab ends its processes.
const START_GLUSTER: &str = r#"
for dir in /run /var/lib/glusterd /var/log/glusterfs; do mount -t tmpfs none $dir; done
glusterd
gluster --mode=script volume create tree replica 3 "$0:$1/1" "$0:$1/2" "$0:$1/3" force
gluster --mode=script volume start tree"#;

pub(super) struct Mounted {
    pub system: System,
    pub top: PathBuf,
}

impl Mounted {
    /// A server runs on the machine of `node`.
    pub fn new(system: System, lab: &Lab, node: &str, scratch: &Path) -> Result<Self> {
        let [top, disk] = ["top", "disk"].map(|part| scratch.join(format!("{system:?}-{part}")));
        [&top, &disk].into_iter().try_for_each(fs::create_dir)?;
        match system {
            System::Plain => {}
            System::Hawser => return Ok(Self { system, top: lab.mount(node) }),
            System::Bindfs => drop(output_of(Command::new("bindfs").args([&disk, &top]))?),
            System::Glusterfs => {
                let (address, mut server) = (lab.address(node).ip(), lab.command(node, "unshare"));
                output_of(
                    server.args(["--mount", "sh", "-ec", START_GLUSTER, &address.to_string()]).arg(&disk),
                )?;
                let mut client = lab.command(node, "glusterfs");
                client.args(["--volfile-id=tree", &format!("--volfile-server={address}"), "--log-file"]);
                output_of(client.arg(disk.join("log")).arg(&top))?;
            }
        }
        Ok(Self { system, top })
    }
}

impl Drop for Mounted {
    fn drop(&mut self) {
        if matches!(self.system, System::Bindfs | System::Glusterfs)
            && let Err(error) = output_of(Command::new("umount").arg(&self.top))
        {
            eprintln!("{error}");
        }
    }
}
