//! Syncthing, compressing, and with nothing that would reach for the internet. It scans when it is told to, so no
//! time goes to waiting for a scan.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Command;
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hawser_lab::Lab;
use serde_json::Value;

use super::{Driver, PATIENCE, at_each_site, await_port, run_to_end, start_daemon};
use crate::measure::poll;

/// Its API, on each site's own loopback interface.
const API_PORT: u16 = 8384;
const API_KEY: &str = "benchmark";

/// So many sites are all connected to each other. More are connected to the first alone, as Syncthing's users do,
/// or a vessel would trade every change to the index with each of them.
const MOST_IN_A_MESH: usize = 4;

const STARTING: Duration = Duration::from_secs(60);

const OPTIONS: &str = "
    <listenAddress>tcp://0.0.0.0:22000</listenAddress>
    <globalAnnounceEnabled>false</globalAnnounceEnabled>
    <localAnnounceEnabled>false</localAnnounceEnabled>
    <relaysEnabled>false</relaysEnabled>
    <natEnabled>false</natEnabled>
    <stunKeepaliveStartS>0</stunKeepaliveStartS>
    <urAccepted>-1</urAccepted>
    <crashReportingEnabled>false</crashReportingEnabled>
    <autoUpgradeIntervalH>0</autoUpgradeIntervalH>
    <reconnectionIntervalS>5</reconnectionIntervalS>
    <setLowPriority>false</setLowPriority>";

pub struct Syncthing {
    /// By site.
    devices: BTreeMap<String, String>,
}

impl Syncthing {
    pub fn start(lab: &Lab) -> Result<Self> {
        let syncthing = |site: &str, arguments: &[&str]| {
            let mut command = lab.command(site, program());
            command.args(arguments).arg("--home").arg(home(lab, site)).env("HOME", home(lab, site));
            command
        };
        let mut devices = BTreeMap::new();
        for site in lab.sites() {
            run_to_end(syncthing(&site, &["generate"]))?;
            // As version 2 spells it, and then as version 1 does.
            let id = run_to_end(syncthing(&site, &["device-id"]))
                .or_else(|_| run_to_end(syncthing(&site, &["serve", "--device-id"])))?;
            devices.insert(site, id.trim().to_owned());
        }
        let this = Self { devices };
        at_each_site(lab, |site| {
            fs::write(home(lab, site).join("config.xml"), this.config(lab, site))?;
            let serve = ["serve", "--no-browser", "--no-upgrade"];
            start_daemon(lab, site, syncthing(site, &serve))?;
            await_port(lab, site, API_PORT)
        })?;
        Ok(this)
    }

    /// The site itself and its peers, with their devices.
    fn known_to(&self, lab: &Lab, site: &str) -> impl Iterator<Item = (&String, &String)> {
        let hub = lab.sites().swap_remove(0);
        let knows_all = site == hub || self.devices.len() <= MOST_IN_A_MESH;
        self.devices.iter().filter(move |(peer, _)| knows_all || *peer == site || **peer == hub)
    }

    fn config(&self, lab: &Lab, site: &str) -> String {
        let (mut sharers, mut devices) = (String::new(), String::new());
        for (peer, id) in self.known_to(lab, site) {
            // If both ends of a pair dial at once they can collide, and then wait for minutes.
            let dials = peer.as_str() < site;
            let address =
                if dials { format!("tcp://{}:22000", lab.address(peer).ip()) } else { "dynamic".into() };
            let address = format!("<address>{address}</address>");
            sharers += &format!(r#"<device id="{id}"/>"#);
            devices += &format!(r#"<device id="{id}" name="{peer}" compression="always">{address}</device>"#);
        }
        format!(
            r#"<configuration version="36">
                <folder id="tree" path="{}" rescanIntervalS="0" fsWatcherEnabled="false" fsWatcherDelayS="1">
                    {sharers}<maxConflicts>-1</maxConflicts><disableFsync>true</disableFsync>
                </folder>
                {devices}
                <gui enabled="true"><address>127.0.0.1:{API_PORT}</address><apikey>{API_KEY}</apikey></gui>
                <options>{OPTIONS}</options>
            </configuration>"#,
            lab.mount(site).display()
        )
    }

    /// Whether `sites` know of the same files, have them, and have heard that from each other.
    fn is_complete(&self, lab: &Lab, sites: &[String]) -> Result<bool> {
        let mut sizes = Vec::new();
        for site in sites {
            let connections = ask(lab, site, "GET system/connections", "")?;
            for (peer, id) in self.known_to(lab, site).filter(|(peer, _)| sites.contains(peer)) {
                // It refuses while the folder starts.
                let request = format!("GET db/completion?folder=tree&device={id}");
                let Ok(state) = ask(lab, site, &request, "") else { return Ok(false) };
                let connected = peer == site || connections["connections"][id]["connected"] == true;
                if !connected || state["needItems"] != 0 || state["needDeletes"] != 0 {
                    return Ok(false);
                }
                sizes.push(state["globalBytes"].clone());
            }
        }
        Ok(sizes.iter().all(|size| *size == sizes[0]))
    }
}

impl Driver for Syncthing {
    fn deliver(&self, lab: &Lab, from: Option<&str>) -> Result<()> {
        from.map_or(Ok(()), |from| scan(lab, from))?;
        self.deliver_among(lab, &lab.sites())
    }

    fn deliver_among(&self, lab: &Lab, sites: &[String]) -> Result<()> {
        poll(PATIENCE, || self.is_complete(lab, sites))?.map(drop).context("Syncthing did not finish")
    }

    fn follow(&self, lab: &Lab, from: &str) -> Result<()> {
        ask(lab, from, "PATCH config/folders/tree", r#"{"fsWatcherEnabled": true}"#)?;
        self.deliver(lab, Some(from))
    }

    fn prepare(&self, lab: &Lab) -> Result<()> {
        at_each_site(lab, |site| scan(lab, site))
    }

    fn reconnect(&self, lab: &Lab) -> Result<()> {
        // A restart, because it holds back from dialling a peer whose connections keep ending.
        at_each_site(lab, |site| {
            let started = || anyhow::Ok(ask(lab, site, "GET system/status", "")?["startTime"].clone());
            let before = started()?;
            ask(lab, site, "POST system/restart", "")?;
            let restarted = || Ok(started().is_ok_and(|now: Value| now != before));
            poll(STARTING, restarted)?.map(drop).context("Syncthing did not restart")
        })
    }

    fn hang_up(&self, lab: &Lab, site: &str) -> Result<()> {
        self.reconnect(lab)?;
        self.prepare(lab)?;
        ask(lab, site, "POST system/pause", "")?;
        self.deliver_among(lab, &Vec::from_iter(lab.sites().into_iter().filter(|other| other != site)))
    }

    fn dial(&self, lab: &Lab, site: &str) -> Result<()> {
        ask(lab, site, "POST system/resume", "").map(drop)
    }
}

/// The one that `scripts/install-bench-tools` has put beside this program's directory, or else the system's.
fn program() -> &'static PathBuf {
    static PROGRAM: LazyLock<PathBuf> = LazyLock::new(|| {
        let own = std::env::current_exe().map(|exe| exe.with_file_name("../bench-tools/bin/syncthing"));
        let program = own.ok().filter(|own| own.exists()).unwrap_or("syncthing".into());
        let mut version = Command::new(&program);
        version.arg("--version");
        let version = run_to_end(version).unwrap_or_default();
        println!("{}", Vec::from_iter(version.split(' ').take(2)).join(" "));
        program
    });
    &PROGRAM
}

fn home(lab: &Lab, site: &str) -> PathBuf {
    lab.disk_dir(site).join("syncthing")
}

/// It refuses for a moment while the folder starts.
fn scan(lab: &Lab, site: &str) -> Result<()> {
    let scan = || ask(lab, site, "POST db/scan?folder=tree", "").map(drop);
    poll(STARTING, || Ok(scan().is_ok()))?.map_or_else(scan, |_| Ok(()))
}

/// One call of its REST API. `request` is a method and a path.
fn ask(lab: &Lab, site: &str, request: &str, body: &str) -> Result<Value> {
    let mut stream = lab.enter(site, || TcpStream::connect(("127.0.0.1", API_PORT)))??;
    let headers = format!("Host: localhost\r\nX-API-Key: {API_KEY}\r\nContent-Length: {}", body.len());
    write!(stream, "{} HTTP/1.0\r\n{headers}\r\n\r\n{body}", request.replacen(' ', " /rest/", 1))?;
    let mut answer = String::new();
    stream.read_to_string(&mut answer)?;
    let (head, body) = answer.split_once("\r\n\r\n").unwrap_or_default();
    ensure!(head.split(' ').nth(1) == Some("200"), "Syncthing at {site} refused {request}: {body}");
    Ok(serde_json::from_str(body).unwrap_or_default())
}
