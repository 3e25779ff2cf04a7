//! Unison, between the first site and each other, over its own socket. That does not compress.

use std::process::Command;

use anyhow::Result;
use hawser_lab::Lab;

use super::{Driver, await_port, run_to_end, start_daemon};

const PORT: u16 = 5000;
const OPTIONS: [&str; 6] = ["-batch", "-silent", "-times", "-copyonconflict", "-prefer", "newer"];

pub struct Unison;

impl Unison {
    pub fn start(lab: &Lab) -> Result<Self> {
        let hub = &lab.sites()[0];
        let mut server = unison(lab, hub);
        server.args(["-socket", &PORT.to_string()]);
        start_daemon(lab, hub, server)?;
        await_port(lab, hub, PORT)?;
        Ok(Self)
    }
}

impl Driver for Unison {
    fn deliver(&self, lab: &Lab, _: Option<&str>) -> Result<()> {
        // The server takes one client at a time, and those before the last need a second turn.
        let spokes = &lab.sites()[1..];
        let mut turns = spokes.iter().chain(&spokes[..spokes.len() - 1]);
        turns.try_for_each(|spoke| run_to_end(client(lab, spoke)).map(drop))
    }

    fn follow(&self, lab: &Lab, _: &str) -> Result<()> {
        lab.sites()[1..].iter().try_for_each(|spoke| {
            let mut client = client(lab, spoke);
            client.args(["-repeat", "1"]);
            start_daemon(lab, spoke, client)
        })
    }
}

fn unison(lab: &Lab, site: &str) -> Command {
    let mut command = lab.command(site, "unison");
    command.env("UNISON", lab.disk_dir(site).join("unison")).env("UNISONLOCALHOSTNAME", site);
    command
}

fn client(lab: &Lab, spoke: &str) -> Command {
    let hub = &lab.sites()[0];
    let remote = format!("socket://{}:{PORT}/{}", lab.address(hub).ip(), lab.mount(hub).display());
    let mut command = unison(lab, spoke);
    command.arg(lab.mount(spoke)).arg(remote).args(OPTIONS).arg("-log=false");
    command
}
