//! What nodes do for their own disks: keeping history while there is room, and finding damage.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use hawser_e2e::{
    Lab, Site, Topology, beyond_parity, converge, eventually, fleet, noise, privileged, seal, sh,
};

const MIB: usize = 1 << 20;

fn files_in(dir: PathBuf) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(dir).unwrap().map(|file| file.unwrap().path())
}

fn packs(lab: &Lab, node: &str) -> Vec<Vec<u8>> {
    // Compaction may move bytes from a pack that has yet to be read to one that was not listed.
    loop {
        let read = files_in(lab.data_dir(node).join("content/packs")).map(fs::read).collect();
        if let Ok(packs) = read {
            return packs;
        }
    }
}

/// Noise is stored as it is, so the start of a file can be looked for in the packs.
fn stores(lab: &Lab, node: &str, seed: u64) -> bool {
    let start = noise(seed, 16);
    packs(lab, node).iter().any(|pack| memchr::memmem::find(pack, &start).is_some())
}

fn flip(path: &Path, offset: u64) {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[!byte[0]], offset).unwrap();
}

/// Damages the file that was made from `seed`.
fn rot(lab: &Lab, node: &str, seed: u64) {
    eventually("the bytes to be on the node", || stores(lab, node, seed));
    for pack in files_in(lab.data_dir(node).join("content/packs")) {
        if let Some(at) = memchr::memmem::find(&fs::read(&pack).unwrap(), &noise(seed, 16)) {
            flip(&pack, at as u64);
        }
    }
    beyond_parity(lab, node);
}

#[track_caller]
fn verify(lab: &Lab, node: &str, patience: &str, status: i32) -> String {
    let output = lab.hawser(node, &["verify", "--patience", patience]).unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(status), "{said}");
    said
}

#[test]
fn old_bytes_stay_for_the_retention_and_then_go_from_a_disk_with_room() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen").nodes(3)]));
    let (mount, nodes) = (lab.mount("bergen"), lab.nodes("bergen"));
    for (seed, name) in ["model", "model", "deleted"].iter().enumerate() {
        fs::write(mount.join(name), noise(seed as u64, 2 * MIB)).unwrap();
        seal(&lab, "bergen");
    }
    fs::remove_file(mount.join("deleted")).unwrap();
    seal(&lab, "bergen");
    eventually("every node to have them", || {
        nodes.iter().all(|node| (0..3).all(|seed| stores(&lab, node, seed)))
    });

    assert!(lab.hawser("bergen", &["retention", "0s", "--yes"]).unwrap().status.success());
    eventually("the old bytes to go", || {
        !nodes.iter().any(|node| stores(&lab, node, 0) || stores(&lab, node, 2))
    });
    for node in &nodes {
        assert!(
            stores(&lab, node, 1) && fs::read(lab.mount(node).join("model")).unwrap() == noise(1, 2 * MIB)
        );
    }
}

#[test]
fn history_gives_way_oldest_first_and_all_of_it_before_a_save_is_refused() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen").disk_mib(256)]));
    let mount = lab.mount("bergen");
    let free_mib = || rustix::fs::statvfs(&mount).map(|disk| disk.f_bavail * disk.f_frsize).unwrap() >> 20;
    let mut next = 0;
    // A disk of this size is tight with some 45 MiB free, and pressed with under 30.
    // Sweeping what nothing names can end that, and then it takes one more version.
    eventually("the oldest version to go", || {
        let has_room = free_mib() > 42;
        if next > 0 && !stores(&lab, "bergen", 0) {
            return free_mib() > 50;
        } else if !has_room {
            return false;
        }
        let mib = if free_mib() > 70 { 16 } else { 4 };
        fs::write(mount.join("model"), noise(next, mib * MIB)).unwrap();
        seal(&lab, "bergen");
        // History is ordered by the second.
        std::thread::sleep(Duration::from_millis(500));
        next += 1;
        false
    });
    assert!(next > 8 && (next - 4..next).all(|seed| stores(&lab, "bergen", seed)), "of {next}");

    fs::write(mount.join("large"), noise(1000, 150 * MIB)).unwrap();
    assert!(fs::read(mount.join("large")).unwrap() == noise(1000, 150 * MIB));
}

#[test]
fn verify_repairs_from_a_neighbour_or_another_site_and_names_what_it_cannot() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen"), Site::new("skarv").nodes(3)]));
    let (mount, nodes) = (lab.mount("skarv"), lab.nodes("skarv"));
    fs::create_dir(mount.join("hull")).unwrap();
    for (seed, name) in ["one", "hull/all", "sound"].iter().enumerate() {
        fs::write(mount.join(name), noise(seed as u64, MIB)).unwrap();
    }
    converge(&lab);
    assert_eq!(verify(&lab, "skarv-1", "0s", 0).matches("no damage").count(), 3);

    lab.cut("skarv").unwrap();
    rot(&lab, "skarv-2", 0);
    let said = verify(&lab, "skarv-1", "0s", 0);
    assert!(said.contains("1 damaged, all repaired") && stores(&lab, "skarv-2", 0), "{said}");

    nodes.iter().for_each(|node| rot(&lab, node, 1));
    let said = verify(&lab, "skarv-3", "0s", 1);
    assert!(said.contains("damaged: hull/all\n") && said.matches("damaged: ").count() == 1, "{said}");
    lab.heal("skarv").unwrap();
    verify(&lab, "skarv-3", "2min", 0);
    assert!(nodes.iter().all(|node| stores(&lab, node, 1)));

    lab.stop("skarv-3").unwrap();
    assert!(verify(&lab, "skarv-1", "0s", 1).contains("does not answer"));
}

#[test]
fn verify_fetches_files_that_a_lone_node_has_lost_without_a_trace() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen"), Site::new("skarv")]));
    fs::write(lab.mount("bergen").join("model"), noise(1, MIB)).unwrap();
    converge(&lab);
    lab.stop("skarv").unwrap();
    sh(lab.data_dir("skarv"), "rm -r content");
    // With a link, the search that follows a start may repair it first.
    lab.cut("skarv").unwrap();
    lab.start("skarv").unwrap();
    assert!(verify(&lab, "skarv", "0s", 1).contains("1 damaged, 1 not repaired, in 1 of the files"));
    lab.heal("skarv").unwrap();
    verify(&lab, "skarv", "2min", 0);
    lab.cut("skarv").unwrap();
    assert!(fs::read(lab.mount("skarv").join("model")).unwrap() == noise(1, MIB));
}

#[test]
fn verify_finds_a_damaged_site_log_and_a_restart_repairs_it() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen").nodes(3)]));
    let segments = files_in(lab.data_dir("bergen-2").join("log"));
    segments.filter(|path| path.extension().is_some_and(|it| it == "log")).for_each(|path| flip(&path, 10));
    let said = verify(&lab, "bergen-1", "0s", 1);
    assert!(said.contains("wrong checksum") && said.contains("restart that node"), "{said}");
    lab.restart("bergen-2").unwrap();
    verify(&lab, "bergen-1", "0s", 0);
}

#[test]
fn known_damage_raises_an_alarm_until_it_is_repaired() {
    if !privileged() {
        return;
    }
    let skarv = Site { serve_args: vec!["--http".into(), "7480".into()], ..Site::new("skarv") };
    let lab = fleet(Topology::new([Site::new("bergen"), skarv]));
    fs::create_dir(lab.mount("bergen").join("hull")).unwrap();
    for (seed, name) in ["hull/lines", "replaced", "sound"].iter().enumerate() {
        fs::write(lab.mount("bergen").join(name), noise(seed as u64, MIB)).unwrap();
    }
    converge(&lab);
    let alarms = || lab.status("skarv").unwrap().raw["alarms"].as_array().unwrap().clone();
    let said = |args: &[&str]| String::from_utf8(lab.hawser("skarv", args).unwrap().stdout).unwrap();
    let page = |name: &str| {
        let url = format!("localhost:7480/{name}");
        let curl =
            lab.command("skarv", "curl").args(["-s", "--noproxy", "*", "-w%{http_code}", &url]).output();
        String::from_utf8(curl.unwrap().stdout).unwrap()
    };
    let is_only = |kind: &str, paths: &[&str]| matches!(&alarms()[..], [it] if it["kind"] == kind && it["paths"].as_array().unwrap() == paths);
    assert_eq!((alarms().len(), page("health").as_str()), (0, "ok\n200"));

    lab.cut("skarv").unwrap();
    rot(&lab, "skarv", 1);
    verify(&lab, "skarv", "0s", 1);
    eventually("the file to be named", || is_only("damaged-files", &["replaced"]));
    fs::write(lab.mount("skarv").join("replaced"), "anew").unwrap();
    eventually("only its past to be damaged", || is_only("damaged-history", &[]));
    assert_eq!(page("health"), "ok\n200");

    rot(&lab, "skarv", 0);
    verify(&lab, "skarv", "0s", 1);
    eventually("the file to be named", || is_only("damaged-files", &["hull/lines"]));
    lab.restart("skarv").unwrap();
    eventually("it to be named after a restart", || is_only("damaged-files", &["hull/lines"]));
    assert!(said(&["status"]).contains("ALARM"));
    for (path, is_damaged) in [("hull/lines", true), ("hull", true), ("sound", false)] {
        assert_eq!(said(&["status", path]).contains("damaged"), is_damaged, "{path}");
    }
    assert_eq!([page("health"), page("ready")], ["damaged-files\n503", "ok\n200"]);
    assert!(page("metrics").contains("hawser_alarms{kind=\"damaged-files\"} 1"));

    lab.heal("skarv").unwrap();
    eventually("the repair", || page("health") == "ok\n200");
    assert!(!said(&["status", "hull/lines"]).contains("damaged"));
}
