//! The test bed itself, with real packets, disks and processes but no Hawser.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use hawser_lab::{Error, Lab, Link, Options, Site, Topology};

const PATIENCE: Duration = Duration::from_secs(60);

/// IPv4 and UDP.
const HEADER_BYTES: u64 = 28;

fn shaped(topology: Topology) -> Option<Lab> {
    let probe = Lab::up(&Topology::new([Site::new("probe")]), Options::network_only()).unwrap();
    if !probe.is_shaped() {
        assert!(std::env::var_os("CI").is_none(), "this test needs root");
        let _ = writeln!(std::io::stderr(), "SKIPPED: this test needs root");
        return None;
    }
    Some(Lab::up(&topology, Options::network_only()).unwrap())
}

fn shore_and_vessel(link: Link) -> Option<Lab> {
    shaped(Topology::new([Site::new("shore"), Site::new("vessel").link(link)]))
}

fn socket(lab: &Lab, at: &str) -> UdpSocket {
    lab.enter(at, || UdpSocket::bind((lab.address(at).ip(), 0))).unwrap().unwrap()
}

/// Sends one packet, and says whether it arrives within `wait`.
fn hears(lab: &Lab, from: &str, to: &str, wait: Duration) -> bool {
    let receiver = socket(lab, to);
    receiver.set_read_timeout(Some(wait)).unwrap();
    socket(lab, from).send_to(b"ahoy", receiver.local_addr().unwrap()).expect("a cut is silent");
    receiver.recv(&mut [0; 4]).is_ok()
}

#[track_caller]
fn assert_cut_exactly(lab: &Lab, cut: &[(&str, &str)]) {
    let nodes: Vec<_> = lab.sites().iter().flat_map(|site| lab.nodes(site)).collect();
    for (from, to) in nodes.iter().flat_map(|a| nodes.iter().map(move |b| (a.as_str(), b.as_str()))) {
        let open = !cut.contains(&(from, to));
        let wait = if open { PATIENCE } else { Duration::from_millis(100) };
        assert_eq!(hears(lab, from, to, wait), open, "from {from} to {to}");
    }
}

fn eventually(what: &str, done: impl Fn() -> bool) {
    let started = Instant::now();
    while !done() {
        assert!(started.elapsed() < PATIENCE, "timed out waiting for {what}");
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn each_kind_of_cut_stops_exactly_its_own_pairs() {
    let Some(lab) = shaped(Topology::new([Site::new("a").nodes(2), Site::new("b"), Site::new("c")])) else {
        return;
    };
    assert_cut_exactly(&lab, &[]);

    lab.cut("a").unwrap();
    let a_and_b = [("a-1", "b-1"), ("a-2", "b-1"), ("b-1", "a-1"), ("b-1", "a-2")];
    let a_and_c = [("a-1", "c-1"), ("a-2", "c-1"), ("c-1", "a-1"), ("c-1", "a-2")];
    assert_cut_exactly(&lab, &[a_and_b, a_and_c].concat());
    lab.heal("a").unwrap();

    lab.cut_between("a", "b").unwrap();
    lab.cut_one_way("c", "b").unwrap();
    lab.cut_one_way("a-1", "a-2").unwrap();
    assert_cut_exactly(&lab, &[&a_and_b[..], &[("c-1", "b-1"), ("a-1", "a-2")]].concat());
    lab.heal_between("b", "a").unwrap();
    assert_cut_exactly(&lab, &[("c-1", "b-1"), ("a-1", "a-2")]);
    lab.heal_all().unwrap();

    lab.isolate("a-2").unwrap();
    let others = ["a-1", "b-1", "c-1"];
    assert_cut_exactly(&lab, &others.map(|other| [("a-2", other), (other, "a-2")]).concat());
    lab.heal("a-2").unwrap();
    assert_cut_exactly(&lab, &[]);
}

#[test]
fn wire_bytes_are_ip_bytes_and_loss_is_as_set() {
    let Some(lab) = shore_and_vessel(Link { loss_percent: 10.0, ..Link::UNSHAPED }) else { return };
    let (sender, receiver) = (socket(&lab, "shore"), socket(&lab, "vessel"));
    for _ in 0..5000 {
        sender.send_to(&[0; 100], receiver.local_addr().unwrap()).unwrap();
    }
    let wire = || lab.wire_between("shore", "vessel");
    eventually("every packet's fate", || wire().received_packets + wire().lost_packets == 5000);

    assert!((400..600).contains(&wire().lost_packets), "{:?}", wire());
    assert_eq!(lab.wire("shore").sent_bytes, 5000 * (100 + HEADER_BYTES));
    assert_eq!(lab.wire("vessel").received_bytes, wire().received_packets * (100 + HEADER_BYTES));
    let snmp = lab.command("vessel", "cat").arg("/proc/net/snmp").output().unwrap().stdout;
    let in_receives =
        String::from_utf8(snmp).unwrap().lines().nth(1).unwrap().split(' ').nth(3).map(String::from);
    assert_eq!(in_receives, Some(wire().received_packets.to_string()), "the receiver's kernel agrees");
}

#[test]
fn tcp_crosses_intact_and_never_beats_the_link() {
    let Some(lab) = shore_and_vessel(Link::new(8.0, 200, 0.0)) else { return };
    let address = lab.address("vessel");
    let listener = lab.enter("vessel", || TcpListener::bind(address)).unwrap().unwrap();
    let cargo: Vec<u8> = (0..3_000_000u32).map(|n| (n % 251) as u8).collect();

    let started = Instant::now();
    let mut sender = lab.enter("shore", || TcpStream::connect(address)).unwrap().unwrap();
    assert!(started.elapsed() >= Duration::from_millis(200));
    let mut received = Vec::new();
    thread::scope(|scope| {
        let cargo = &cargo;
        scope.spawn(move || sender.write_all(cargo).unwrap());
        listener.accept().unwrap().0.read_to_end(&mut received).unwrap();
    });
    assert!(received == cargo);
    assert!(started.elapsed() >= Duration::from_secs(3));
    assert!(lab.wire("vessel").received_bytes > 3_000_000 * 1500 / 1460);
}

#[test]
fn traffic_inside_a_site_never_meets_its_link() {
    let dreadful = Link::new(0.001, 60_000, 100.0);
    let Some(lab) = shaped(Topology::new([Site::new("a").nodes(2).link(dreadful)])) else { return };
    assert!(hears(&lab, "a-1", "a-2", PATIENCE));
    assert_eq!(lab.wire("a"), Default::default());
}

#[test]
fn a_small_disk_fills_rolls_back_and_loses_unsynced_writes() {
    let Some(lab) = shaped(Topology::new([Site::new("a").disk_mib(32)])) else { return };
    let filler = lab.disk_dir("a").join("filler");
    assert_eq!(fs::write(&filler, vec![1; 40 << 20]).unwrap_err().kind(), ErrorKind::StorageFull);
    fs::remove_file(filler).unwrap();

    let (data, file) = (lab.data_dir("a"), lab.data_dir("a").join("file"));
    fs::create_dir(&data).unwrap();
    fs::write(&file, "old").unwrap();
    lab.snapshot_disk("a", "monday").unwrap();
    fs::write(&file, "new").unwrap();
    lab.roll_back("a", "monday").unwrap();
    assert_eq!(fs::read(&file).unwrap(), b"old");

    let mut log = File::options().append(true).open(&file).unwrap();
    log.write_all(b" synced").and_then(|()| log.sync_all()).unwrap();
    log.write_all(b" unsynced").unwrap();
    drop(log);
    lab.power_loss("a").unwrap();
    assert_eq!(fs::read_to_string(&file).unwrap(), "old synced");

    // A second mount stands for the copy that every new mount namespace on this machine takes.
    let elsewhere = lab.disk_dir("a").with_file_name("elsewhere");
    fs::create_dir(&elsewhere).unwrap();
    let bound =
        std::process::Command::new("mount").arg("--bind").arg(lab.disk_dir("a")).arg(elsewhere).status();
    assert!(bound.unwrap().success());
    fs::File::options().append(true).open(&file).unwrap().write_all(b" unsynced").unwrap();
    lab.power_loss("a").unwrap();
    assert_eq!(fs::read_to_string(&file).unwrap(), "old synced");
    fs::write(&file, "new").unwrap();

    lab.wipe("a").unwrap();
    assert!(!data.exists());
}

#[test]
fn a_clock_jumps_under_a_running_process() {
    let topology = Topology { adjustable_clocks: true, ..Topology::new([Site::new("a")]) };
    let lab = Lab::up(&topology, Options::network_only()).unwrap();
    let mut shell = lab.command("a", "bash");
    shell.args(["-c", "echo started; read; echo $EPOCHSECONDS"]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut shell = shell.spawn().unwrap();
    let mut lines = BufReader::new(shell.stdout.take().unwrap()).lines().map(Result::unwrap);
    lines.next();

    lab.set_clock("a", -3 * 86_400).unwrap();
    shell.wait().unwrap();
    let behind =
        SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() - lines.next().unwrap().parse::<u64>().unwrap();
    assert!((3 * 86_400..3 * 86_400 + 600).contains(&behind), "{behind} s behind");
}

#[test]
fn on_loopback_nodes_talk_but_links_cannot_be_cut() {
    let options = Options { unshaped: true, ..Options::network_only() };
    let lab = Lab::up(&Topology::new([Site::new("a"), Site::new("b")]), options).unwrap();
    assert!(!lab.is_shaped());
    assert!(hears(&lab, "a", "b", PATIENCE));
    assert!(lab.command("a", "true").status().unwrap().success());
    assert!(matches!(lab.cut("a"), Err(Error::Unshaped)));
}

/// Runs itself again as the lab that is killed.
#[test]
fn a_killed_lab_leaves_no_process_mount_or_data() {
    if let Some(dir) = std::env::var_os("DOOMED_LAB") {
        let options = Options { dir: Some(dir.into()), ..Options::network_only() };
        let lab = Lab::up(&Topology::new([Site::new("a").disk_mib(16)]), options).unwrap();
        let mut daemon = lab.command("a", "setsid");
        daemon.args(["sh", "-c", "echo; echo daemon $$; exec sleep 600"]).status().unwrap();
        return;
    }
    let Some(bystander) = shaped(Topology::new([Site::new("a")])) else { return };
    let mut innocent = bystander.command("a", "sleep").arg("600").spawn().unwrap();

    let dir = tempfile::tempdir().unwrap();
    let mut doomed = Command::new(std::env::current_exe().unwrap());
    doomed.args(["--exact", "a_killed_lab_leaves_no_process_mount_or_data"]).env("DOOMED_LAB", dir.path());
    let mut doomed = doomed.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(doomed.stdout.take().unwrap()).lines().map(Result::unwrap);
    let daemon = lines.find_map(|line| line.strip_prefix("daemon ").map(String::from)).unwrap();
    let is_alive = || fs::read_link(format!("/proc/{daemon}/exe")).is_ok();
    let is_mounted = || fs::read_to_string("/proc/mounts").unwrap().contains(dir.path().to_str().unwrap());
    assert!(is_alive() && is_mounted());

    doomed.kill().and_then(|()| doomed.wait()).unwrap();
    eventually("the clean-up", || !is_alive() && !is_mounted() && !dir.path().join("nodes").exists());
    assert!(innocent.try_wait().unwrap().is_none(), "another lab's process was killed");
    let bystander_dir = bystander.dir().to_owned();
    drop(bystander);
    assert!(!innocent.wait().unwrap().success() && !bystander_dir.exists());
}

#[test]
fn a_directory_in_use_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let up =
        |dir| Lab::up(&Topology::new([Site::new("a")]), Options { dir: Some(dir), ..Options::default() });
    let first = up(dir.path().join("lab")).unwrap();
    assert!(up(first.dir().into()).err().unwrap().to_string().contains("a lab is running"));
    assert!(up(dir.path().into()).err().unwrap().to_string().contains("holds other files"));
}

#[test]
fn the_shipped_topologies_load_and_mistakes_are_named() {
    let halvard = Topology::load("../../topologies/halvard.toml").unwrap();
    assert_eq!(halvard.sites.iter().map(|site| site.nodes).sum::<usize>(), 60);
    Topology::load("../../topologies/demo.toml").unwrap();

    for (text, complaint) in [
        ("[[site]]\nname = 'a'\nnodez = 3", "nodez"),
        ("[[site]]\nname = 'a'\n[[site]]\nname = 'a-1'", "used twice"),
        ("[[site]]\nname = '../a'", "use letters"),
        ("[[site]]\nname = 'a'\nlink = { rate_mbit = 0 }", "impossible link"),
        ("[[site]]\nname = 'a'\nlink = { mtu = 9000 }", "impossible link"),
        ("[[site]]\nname = 'a'\nlink = { mtu = 1280 }\nprofile = 'port'", "only one of"),
        ("[[site]]\nname = 'a'\nprofile = 'moon'", "low-orbit"),
        ("[[site]]\nname = 'a'\nschedule = []", "a schedule has"),
        ("[[site]]\nname = 'a'\nschedule = [{ seconds = nan, link = {} }]", "a schedule has"),
        ("[[site]]\nname = 'a'\nschedule = [{ seconds = 1, link = { up_mbit = 0 } }]", "impossible link"),
        ("site = []", "primary"),
    ] {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, text).unwrap();
        let error = Topology::load(&file).unwrap_err().to_string();
        assert!(error.contains(complaint), "{error}");
    }
}

#[test]
fn a_stalled_sync_returns_only_when_allowed() {
    let topology = Topology { adjustable_clocks: true, ..Topology::new([Site::new("a")]) };
    let lab = Lab::up(&topology, Options::network_only()).unwrap();
    lab.stall_syncs("a", true).unwrap();
    let mut sync = lab.command("a", "sync").arg(lab.disk_dir("a")).spawn().unwrap();
    std::thread::sleep(Duration::from_millis(500));
    assert_eq!(sync.try_wait().unwrap(), None);
    lab.stall_syncs("a", false).unwrap();
    assert!(sync.wait().unwrap().success());
}

#[test]
fn names_are_found_only_while_the_name_server_runs_and_is_reached() {
    let topology = Topology { names: true, ..Topology::new([Site::new("shore"), Site::new("vessel")]) };
    let Some(lab) = shaped(topology) else { return };
    let finds = |at: &str, name: &str, seconds: u32| {
        let mut getent = lab.command(at, "getent");
        getent.args(["ahosts", name]).env("RES_OPTIONS", format!("timeout:{seconds} attempts:1"));
        String::from_utf8(getent.output().unwrap().stdout).unwrap().starts_with("10.42.2.1 ")
    };
    assert!(finds("vessel", "Vessel-1.lab.test.", 30) && !finds("vessel", "vessel-2.lab.test.", 30));
    lab.cut("vessel").unwrap();
    assert!(finds("shore", "vessel-1.lab.test.", 30) && !finds("vessel", "vessel-1.lab.test.", 1));
    lab.set_name_server(false).unwrap();
    assert!(!finds("shore", "vessel-1.lab.test.", 1));
}
