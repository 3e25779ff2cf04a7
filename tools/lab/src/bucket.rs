//! Ceph and its S3 gateway, for the sites that keep their content in a bucket.
//!
//! One cluster serves them all. It runs beside the sites' switches, with an address on each site's own
//! network, so no cut reaches it.

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::Duration;

use crate::client::retry;
use crate::error::{Doing, Error, Result};
use crate::lab::{Lab, known};
use crate::launcher::succeeded;
use crate::sys;

const PATIENCE: Duration = Duration::from_secs(180);
/// As `ceph.sh` has it.
const PORT: u16 = 7480;
const KEY: &str = "hawser";
const SECRET: &str = "only-for-the-lab";

impl Lab {
    pub(crate) fn make_buckets(&self) -> Result<()> {
        let sites = || self.topology.sites.iter().enumerate().filter(|(_, site)| site.bucket);
        if sites().next().is_none() {
            return Ok(());
        }
        let mut ceph = self.beside_switches("timeout")?;
        fs::create_dir(self.ceph_dir()).doing("make Ceph's directory")?;
        ceph.arg(PATIENCE.as_secs().to_string()).args(["bash", "-c", include_str!("ceph.sh"), "ceph.sh"]);
        ceph.arg(self.ceph_dir()).args([KEY, SECRET]);
        succeeded("starting Ceph".into(), self.launcher.output(ceph)?)?;
        for (index, _) in sites() {
            let mut ip = self.beside_switches("ip")?;
            ip.args(["address", "add", &format!("{}/24", host(index)), "dev", &format!("site{index}")]);
            self.launcher.run(ip)?;
        }
        self.start_s3()?;
        sites().try_for_each(|(_, site)| self.s3(&site.name, "PUT", "").map(drop))
    }

    /// Tells `hawser serve` of its site's bucket, if that has one.
    pub(crate) fn give_bucket(&self, site: usize, serve: &mut Command) {
        if self.topology.sites[site].bucket {
            serve.env("HAWSER_BUCKET", url(site)).env("HAWSER_BUCKET_AFTER", "2s");
            serve.env("AWS_ACCESS_KEY_ID", KEY).env("AWS_SECRET_ACCESS_KEY", SECRET);
        }
    }

    /// Starts the S3 gateway, unless it is running, and waits until it answers.
    pub fn start_s3(&self) -> Result<()> {
        let mut gateway = self.s3_gateway.lock();
        if gateway.is_none() {
            let mut radosgw = self.beside_switches("radosgw")?;
            radosgw.arg("-d").env("CEPH_CONF", self.ceph_dir().join("ceph.conf"));
            *gateway = Some(self.launcher.spawn_logged(radosgw, &self.dir().join("logs/s3.log"))?);
        }
        let ask = || self.curl("GET", &format!("http://127.0.0.1:{PORT}/"));
        retry("the S3 gateway to answer (see logs/s3.log)", PATIENCE, ask).map(drop)
    }

    /// Sends SIGKILL to the S3 gateway. What the buckets hold stays.
    pub fn kill_s3(&self) -> Result<()> {
        let end = |mut gateway: Child| gateway.kill().and_then(|()| gateway.wait()).map(drop);
        self.s3_gateway.lock().take().map_or(Ok(()), end).doing("kill the S3 gateway")
    }

    /// Freezes the S3 gateway, so that requests hang, or lets it run again.
    pub fn pause_s3(&self, paused: bool) -> Result<()> {
        let signal = |gateway| sys::signal(gateway, if paused { libc::SIGSTOP } else { libc::SIGCONT });
        self.s3_gateway.lock().as_ref().map_or(Ok(()), signal).doing("signal the S3 gateway")
    }

    /// Makes a request without a body about a key in a site's bucket, or about the bucket if that is empty.
    pub fn s3(&self, site: &str, method: &str, key: &str) -> Result<String> {
        self.curl(method, &format!("{}/{key}", url(known(self.site(site)))))
    }

    fn curl(&self, method: &str, url: &str) -> Result<String> {
        let mut curl = self.beside_switches("curl")?;
        curl.args(["--silent", "--show-error", "--fail", "--max-time", "120", "--noproxy", "*"]);
        curl.args(["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", &format!("{KEY}:{SECRET}")]);
        curl.args(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--request", method, url]);
        succeeded(format!("{method} {url}"), self.launcher.output(curl)?)
    }

    fn ceph_dir(&self) -> PathBuf {
        self.dir().join("nodes/ceph")
    }

    /// The janitor ends whatever runs there.
    fn beside_switches(&self, program: &str) -> Result<Command> {
        let lacking = || Error::Invalid("a bucket needs the lab's own network, and so root".into());
        let switches = self.network.as_ref().ok_or_else(lacking)?.switches.path();
        let mut command = Command::new("nsenter");
        command.arg(format!("--net={}", switches.display())).args(["--", program]);
        Ok(command)
    }
}

fn host(site: usize) -> String {
    format!("10.42.{}.254", site + 1)
}

fn url(site: usize) -> String {
    format!("http://{}:{PORT}/site-{site}", host(site))
}
