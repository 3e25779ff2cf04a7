//! Debian's Samba on top of the mounts, driven by `smbclient`. `docs/windows.md` says what must hold.

mod access;
mod client;
mod failover;
mod names;
mod saves;
mod suites;

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown};

use hawser_e2e::{Lab, Site, Topology, converge, fleet};
use hawser_lab::SAMBA_GROUP;

use self::client::Client;

/// A fleet for Windows, with Samba on every node, whose root all the lab's users may write.
fn shared(sites: impl IntoIterator<Item = Site>, args: &[&str]) -> Lab {
    let lab = fleet(Topology { case_insensitive: true, ..Topology::new(sites) });
    let root = lab.mount(&lab.sites()[0]);
    chown(&root, None, Some(SAMBA_GROUP)).unwrap();
    fs::set_permissions(&root, Permissions::from_mode(0o775)).unwrap();
    converge(&lab);
    lab.sites().iter().for_each(|site| lab.share(site, args).unwrap_or_else(|error| panic!("{error}")));
    lab
}

fn shore_and_vessel(args: &[&str]) -> Lab {
    shared(["shore", "vessel"].map(Site::new), args)
}
