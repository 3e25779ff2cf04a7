//! File bytes between sites: deltas, order, interruptions and damage.

use std::fs;
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::Duration;

use hawser_e2e::{
    Lab, Link, Site, Topology, beyond_parity, converge, eventually, fleet, fleet_of, noise, privileged, seal,
    sh,
};

const MIB: usize = 1 << 20;

fn flip_a_byte_in_each_pack(lab: &Lab, node: &str) {
    for pack in fs::read_dir(lab.data_dir(node).join("content/packs")).unwrap() {
        let pack = fs::File::options().read(true).write(true).open(pack.unwrap().path()).unwrap();
        let (offset, mut byte) = (pack.metadata().unwrap().len() / 2, [0]);
        pack.read_exact_at(&mut byte, offset).unwrap();
        pack.write_all_at(&[!byte[0]], offset).unwrap();
    }
    beyond_parity(lab, node);
}

#[test]
fn a_transfer_resumes_after_a_cut_and_after_the_death_of_either_gateway() {
    if !privileged() {
        return;
    }
    let link = Link::new(40.0, 20, 0.0);
    let lab = fleet(Topology::new([Site::new("bergen").nodes(3), Site::new("skarv").nodes(3).link(link)]));
    let (bytes, before) = (noise(1, 48 * MIB), lab.wire("skarv").received_bytes);
    let received_mib = || (lab.wire("skarv").received_bytes - before) as usize / MIB;
    fs::write(lab.mount("bergen").join("model"), &bytes).unwrap();

    eventually("the first part", || received_mib() >= 10);
    lab.cut("skarv").unwrap();
    eventually("the link to be missed", || {
        lab.status("skarv").unwrap().peers.iter().all(|peer| !peer.connected)
    });
    lab.heal("skarv").unwrap();
    for (site, part_mib) in [("bergen", 20), ("skarv", 32)] {
        eventually("another part", || received_mib() >= part_mib);
        let leader = lab.leader(site).unwrap();
        lab.kill(&leader).unwrap();
        eventually("a new leader", || lab.leader(site).is_ok_and(|new| new != leader));
        lab.start(&leader).unwrap();
    }
    converge(&lab);
    assert!(fs::read(lab.mount("skarv").join("model")).unwrap() == bytes);
    assert!(received_mib() < 64, "{} MiB crossed the link", received_mib());
}

#[test]
fn a_lone_node_never_returns_damaged_bytes_and_gets_good_ones_from_another_site() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen", "skarv"]);
    let (path, bytes) = (lab.mount("skarv").join("model"), noise(1, 2 * MIB));
    fs::write(&path, &bytes).unwrap();
    converge(&lab);
    lab.cut("skarv").unwrap();
    lab.stop("skarv").unwrap();
    flip_a_byte_in_each_pack(&lab, "skarv");
    lab.start("skarv").unwrap();
    assert_eq!(fs::read(&path).map(drop).unwrap_err().raw_os_error(), Some(libc::EIO));

    lab.heal("skarv").unwrap();
    eventually("the repair", || fs::read(&path).is_ok());
    assert!(fs::read(&path).unwrap() == bytes);
}

#[test]
fn a_gateway_sends_a_neighbours_copy_in_place_of_its_own_damaged_one() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen"), Site::new("skarv").nodes(3)]));
    let (gateway, bytes) = (lab.leader("skarv").unwrap(), noise(1, 2 * MIB));
    lab.cut("skarv").unwrap();
    fs::write(lab.mount(&gateway).join("model"), &bytes).unwrap();
    flip_a_byte_in_each_pack(&lab, &gateway);
    lab.heal("skarv").unwrap();
    converge(&lab);
    assert!(fs::read(lab.mount("bergen").join("model")).unwrap() == bytes);
}

#[test]
fn fetch_brings_a_file_or_a_directory_past_a_backlog() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen"), Site::new("skarv").link(Link::new(8.0, 20, 0.0))]));
    let (shore, vessel) = (lab.mount("bergen"), lab.mount("skarv"));
    lab.cut("skarv").unwrap();
    fs::create_dir_all(shore.join("hull/frames")).unwrap();
    let wanted = ["lines", "hull/deck", "hull/frames/12"];
    // In the middle, so that they are neither the oldest nor the newest.
    for (seed, name) in (0..200).map(|file| file.to_string()).enumerate() {
        let name = seed.checked_sub(120).and_then(|at| wanted.get(at)).map_or(name.as_str(), |name| name);
        fs::write(shore.join(name), noise(seed as u64, MIB / 2)).unwrap();
    }
    lab.heal("skarv").unwrap();
    let announced = lab.status("bergen").unwrap().committed_csn;
    eventually("the log", || lab.status("skarv").unwrap().committed_csn >= announced);

    let fetch = |path: &str| lab.hawser("skarv", &["fetch", vessel.join(path).to_str().unwrap()]).unwrap();
    for path in ["lines", "hull"] {
        let output = fetch(path);
        assert!(output.status.success(), "{output:?}");
    }
    for (at, name) in wanted.iter().enumerate() {
        assert!(fs::read(vessel.join(name)).unwrap() == noise(120 + at as u64, MIB / 2));
    }
    assert!(!vessel.join("100").exists(), "they only came in their turn");
    assert_eq!(fetch("no-such-file").status.code(), Some(1));
}

#[test]
fn a_large_file_arrives_while_small_saves_outrun_the_link() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen"), Site::new("skarv").link(Link::new(2.0, 100, 0.0))]));
    let (shore, arrived) = (lab.mount("bergen"), lab.mount("skarv").join("model"));
    let model = noise(0, 3 * MIB / 4);
    thread::scope(|scope| {
        let waiting = scope.spawn(|| {
            eventually("the first small saves", || shore.join("note-40").exists());
            fs::write(shore.join("model"), &model).unwrap();
            eventually("the large file", || arrived.exists());
        });
        for note in (1..).take_while(|_| !waiting.is_finished()) {
            fs::write(shore.join(format!("note-{note}")), noise(note, 40_000)).unwrap();
            thread::sleep(Duration::from_millis(40));
        }
    });
    assert!(fs::read(arrived).unwrap() == model);
}

#[test]
fn an_edit_crosses_as_a_delta_although_its_rename_came_late() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen", "skarv"]);
    let (shore, mut bytes) = (lab.mount("bergen"), noise(1, 20 * MIB));
    fs::write(shore.join("model"), &bytes).unwrap();
    converge(&lab);
    for (seed, script) in (2..).zip(["mv new model", "mv model model.bak; mv new model"]) {
        let before = lab.wire("skarv").received_bytes;
        lab.stop("skarv").unwrap();
        for place in 1..20 {
            bytes.splice(place * MIB..place * MIB, noise(seed * 100 + place as u64, 1000));
        }
        fs::write(shore.join("new"), &bytes).unwrap();
        // By then it is no longer a new file, and its rename is a move.
        sh(&shore, &format!("sleep 6; {script}"));
        seal(&lab, "bergen");
        lab.start("skarv").unwrap();
        converge(&lab);
        let received = lab.wire("skarv").received_bytes - before;
        assert!(received < 200_000, "`{script}` cost {received} bytes");
    }
}

#[test]
fn an_edit_crosses_as_a_delta_however_it_is_saved() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen", "skarv"]);
    let (shore, mut bytes) = (lab.mount("bergen"), noise(1, 20 * MIB));
    fs::write(shore.join("model"), &bytes).unwrap();
    converge(&lab);
    let scripts = ["cat new > model; rm new", "mv new model", "mv model model.bak; mv new model"];
    let cases =
        ["stopped", "cut off", "connected"].into_iter().flat_map(|ship| scripts.map(|script| (ship, script)));
    for (seed, (ship, script)) in (2..).zip(cases) {
        let before = lab.wire("skarv").received_bytes;
        match ship {
            "stopped" => lab.stop("skarv").unwrap(),
            // A short cut would only delay the entries, and they would then arrive one by one.
            "cut off" => {
                lab.cut("skarv").unwrap();
                let is_alone =
                    |site: &&str| lab.status(site).unwrap().peers.iter().all(|peer| !peer.connected);
                eventually("the link to be given up", || ["bergen", "skarv"].iter().all(is_alone));
            }
            _ => {}
        }
        for place in 1..20 {
            bytes.splice(place * MIB..place * MIB, noise(seed * 100 + place as u64, 1000));
        }
        fs::write(shore.join("new"), &bytes).unwrap();
        sh(&shore, script);
        // Or the removal of `new` would still be a draft, and `new` a file to fetch.
        seal(&lab, "bergen");
        lab.heal("skarv").and_then(|()| lab.start("skarv")).unwrap();
        converge(&lab);
        // A connected site may hear of `new` as a file of its own, and fetch the changed chunks whole: about
        // 100 KB for each place.
        let most = if ship == "connected" { 4 * MIB as u64 } else { 200_000 };
        let received = lab.wire("skarv").received_bytes - before;
        assert!(received < most, "`{script}` cost a site that was {ship} {received} bytes");
    }
}

#[test]
fn a_new_file_is_incoming_before_it_is_shown_to_those_who_could_find_it() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen"), Site::new("skarv").link(Link::new(1.0, 20, 0.0))]));
    let paths = ["lines", "hull/frames/12", "private/pay"];
    hawser_e2e::sh(lab.mount("bergen"), "mkdir -p hull/frames; mkdir -m 700 private");
    for (seed, path) in paths.iter().enumerate() {
        fs::write(lab.mount("bergen").join(path), noise(seed as u64, 20 * MIB)).unwrap();
    }
    for path in paths {
        eventually("word of the file", || lab.path_status("skarv", path).is_ok_and(|it| it.incoming));
        assert!(!lab.mount("skarv").join(path).exists());
    }
    let told = |path: &str| {
        let mut user = lab.command("skarv", "setpriv");
        user.args(["--reuid=7001", "--regid=7001", "--clear-groups"]).arg(hawser_e2e::hawser_binary());
        let output = crate::by_hand::run(user.args(["status", path, "--data"]).arg(lab.data_dir("skarv")));
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    for (path, answer) in [
        ("hull/frames/12", "incoming"),
        ("hull/12", "no such file"),
        ("lines/x", "no such file"),
        ("private/pay", "permission denied"),
        ("private/other", "permission denied"),
    ] {
        assert!(told(path).contains(answer), "{}", told(path));
    }
}
