//! What an engineer does through Samba, on equal shares of the tree and of the plain disk. The client is an ordinary user, on an office network.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hawser_lab::{Lab, Link, Site, Topology};

use super::peers::Mounted;
use super::{SITE, System, Table, Work, output_of, shell};
use crate::testbed::PATIENCE;

const DRAWING_BYTES: usize = 50_000_000;

/// The client's machine. Only the way to another site can be shaped, so it is one whose node has been stopped.
const DESK: &str = "desk";
const LAN: Link = Link::new(1000.0, 1, 0.0);
const LOGIN: [&str; 2] = ["--user=alice%alice", "--configfile=/dev/null"];

const DBENCH_SECONDS: u32 = 6;

pub(super) fn with_desk(office: Site) -> Topology {
    Topology { case_insensitive: true, ..Topology::new([office, Site::new(DESK).link(LAN)]) }
}

pub(super) struct Shares<'a> {
    lab: &'a Lab,
    server: &'a str,
    entries: usize,
}

impl<'a> Shares<'a> {
    pub fn new(lab: &'a Lab, server: &'a str, mounts: &[Mounted], entries: usize) -> Result<Self> {
        let systems = Vec::from_iter(mounts.iter().map(|mount| mount.system));
        ensure!(systems == [System::Plain, System::Hawser], "--samba needs the systems `plain hawser`");
        let plain = mounts[0].top.to_string_lossy();
        shell(&mounts[0].top, &format!("mkdir wide; cd wide; seq -f ping-%.0f.xyz {entries} | xargs touch"))?;
        ensure!(lab.hawser_within(server, &["import", &plain], PATIENCE)?.status.success(), "cannot import");
        lab.wait(SITE, &[], PATIENCE)?;
        lab.stop(DESK)?;

        mounts.iter().try_for_each(|mount| shell(&mount.top, "chmod 777 .").map(drop))?;
        shell(&mounts[0].top, "chmod 755 ..")?;
        lab.share(server, &[])?;
        let config = fs::read_to_string(lab.samba_config(server))?;
        let share = config.split_once("[tree]").context("no share")?.1;
        let share = share.replace(&*lab.mount(server).to_string_lossy(), &plain).replace(" hawser\n", "\n");
        let share = Vec::from_iter(share.lines().filter(|line| !line.contains("preexec"))).join("\n");
        // smbtorture speaks only SMB 1 for dbench's trace.
        let config = format!("{config}[plain]{share}\n[global]\nserver min protocol = NT1\n");
        fs::write(lab.samba_config(server), config)?;
        Ok(Self { lab, server, entries })
    }

    pub fn take_turn(&self, work: &Work, system: System, table: &mut Table) -> Result<()> {
        let (drawing, name) = (&work.large[..DRAWING_BYTES], &work.name);
        fs::write(work.source.join("hull.dwg"), drawing)?;
        let back = work.source.join(format!("back-{system:?}"));
        fs::create_dir(&back)?;
        let share = if system == System::Plain { "plain" } else { "tree" };
        let share = format!("//{}/{share}", self.lab.address(self.server).ip());
        let mut step = |row, from, commands: String| {
            let mut client = self.lab.command(DESK, "smbclient");
            client.arg(&share).args(LOGIN).args(["--timeout=600", "-c"]);
            client.arg(commands).current_dir(from);
            table.time(row, system, || output_of(&mut client))
        };
        step("connect", &back, format!("mkdir {name}"))?;
        step("save 50 MB", &work.source, format!("cd {name}; put hull.dwg"))?;
        step("open 50 MB", &back, format!("cd {name}; get hull.dwg"))?;
        step("copy a project in", &work.source, format!("cd {name}; prompt; recurse; mput tree"))?;
        step("copy it out", &back, format!("cd {name}; prompt; recurse; mget tree"))?;
        let listed = step("list the large folder", &back, "ls wide/*".into())?.matches("ping-").count();
        ensure!(listed == self.entries, "{system:?} listed {listed} names");
        shell(&back, "cmp hull.dwg ../hull.dwg && diff -r tree ../tree")?;
        table.cell("dbench, for each 10 MB", system).push(self.dbench(&share)?);
        Ok(())
    }

    /// It runs for a fixed time, and reports a rate.
    fn dbench(&self, share: &str) -> Result<Duration> {
        let mut client = self.lab.command(DESK, "smbtorture");
        client
            .arg(share)
            .args(LOGIN)
            .arg(format!("--timelimit={DBENCH_SECONDS}"))
            .current_dir(self.lab.dir());
        client.args(["--option=client min protocol=NT1", "--loadfile=/usr/share/dbench/client.txt"]);
        let said = output_of(client.args(["--num-progs=1", "bench.nbench"]))?;
        let rate = said.split_whitespace().skip_while(|word| *word != "Throughput").nth(1);
        let megabytes_a_second: f64 =
            rate.filter(|_| !said.contains("ERROR")).context(said.clone())?.parse()?;
        Ok(Duration::try_from_secs_f64(10.0 / megabytes_a_second)?)
    }
}
