//! rsync, with a daemon at every site, compressing, and looking for a similar file to start from.

use std::fs;
use std::process::Command;

use anyhow::Result;
use hawser_lab::Lab;

use super::{Driver, at_each_site, await_port, run_to_end, start_daemon};
use crate::measure::each_at_once;

const PORT: u16 = 873;

/// Names that begin with a dot are the half-received files of a run in the other direction.
const ALWAYS: [&str; 5] = ["--archive", "--compress", "--fuzzy", "--modify-window=-1", "--exclude=.*"];
const ONE_WAY: [&str; 2] = ["--delete-delay", "--delay-updates"];

/// rsync cannot tell a file deleted on one side from one created on the other, so it deletes nothing.
const BOTH_WAYS: [&str; 1] = ["--update"];

pub struct Rsync;

impl Rsync {
    pub fn start(lab: &Lab) -> Result<Self> {
        at_each_site(lab, |site| {
            let config = lab.disk_dir(site).join("rsyncd.conf");
            let module = format!("[tree]\npath = {}\nuid = 0\ngid = 0\n", lab.mount(site).display());
            fs::write(&config, format!("reverse lookup = no\nlog file = /dev/stderr\n{module}"))?;
            let mut daemon = lab.command(site, "rsync");
            daemon.args(["--daemon", "--no-detach", "--config"]).arg(config);
            start_daemon(lab, site, daemon)?;
            await_port(lab, site, PORT)
        })?;
        Ok(Self)
    }
}

impl Driver for Rsync {
    fn deliver(&self, lab: &Lab, from: Option<&str>) -> Result<()> {
        let Some(from) = from else { return self.deliver_among(lab, &lab.sites()) };
        at_each_site(lab, |to| if to == from { Ok(()) } else { pull(lab, to, from, &ONE_WAY) })
    }

    fn deliver_among(&self, lab: &Lab, sites: &[String]) -> Result<()> {
        // The first site is the hub. A second round passes on what it got in the first.
        let (hub, spokes) = sites.split_first().expect("a lab has a site");
        for _ in 0..spokes.len().min(2) {
            let pairs = spokes.iter().flat_map(|spoke| [(hub, spoke), (spoke, hub)]);
            each_at_once(pairs, |(to, from)| pull(lab, to, from, &BOTH_WAYS))?;
        }
        Ok(())
    }

    fn follow(&self, lab: &Lab, from: &str) -> Result<()> {
        lab.sites().iter().filter(|&to| to != from).try_for_each(|to| {
            let mut again_and_again = lab.command(to, "sh");
            again_and_again.args(["-c", r#"while sleep 0.1; do rsync --partial-dir=.part "$@"; done"#, "sh"]);
            start_daemon(lab, to, pull_with(again_and_again, lab, to, from, &ONE_WAY[..1]))
        })
    }
}

/// A run fails if another replaces the file that it started from, as happens at a hub. So it has three tries.
fn pull(lab: &Lab, to: &str, from: &str, options: &[&str]) -> Result<()> {
    let once = || run_to_end(pull_with(lab.command(to, "rsync"), lab, to, from, options)).map(drop);
    once().or_else(|_| once()).or_else(|_| once())
}

fn pull_with(mut command: Command, lab: &Lab, to: &str, from: &str, options: &[&str]) -> Command {
    let source = format!("rsync://{}/tree/", lab.address(from).ip());
    command.args(ALWAYS).args(options).arg(source).arg(lab.mount(to));
    command
}
