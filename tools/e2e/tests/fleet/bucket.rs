//! A site that keeps its content in a bucket of a real Ceph cluster.

use std::fs;
use std::thread;
use std::time::Duration;

use hawser_e2e::{Lab, Site, Topology, converge, eventually, fleet, noise, privileged, sh};

const MIB: usize = 1 << 20;

fn await_offloading(lab: &Lab, node: &str) {
    eventually("the packs to move", || !sh(lab.data_dir(node), "ls content/packs").contains(".pack"));
}

fn packs_in_bucket(lab: &Lab, site: &str) -> Vec<String> {
    let listing = lab.s3(site, "GET", "").unwrap();
    let keys = listing.split("<Key>").filter_map(|rest| Some(rest.split_once("</Key>")?.0.to_owned()));
    keys.filter(|key| key.ends_with(".pack")).collect()
}

/// One test, since Ceph takes a while to start.
#[test]
fn content_outgrows_the_disk_and_survives_outages_and_losses_of_the_bucket() {
    if !privileged() {
        return;
    }
    let mut topology = Topology::new([Site::new("bergen").disk_mib(128).bucket(), Site::new("skarv")]);
    topology.adjustable_clocks = true;
    let lab = fleet(topology);
    let path = |name: &str| lab.mount("bergen").join(name);
    let (model, large) = (noise(1, 3 * MIB), noise(2, 130 * MIB));
    fs::write(path("model"), &model).unwrap();
    converge(&lab);
    lab.cut("skarv").unwrap();

    // Signatures must go by the server's clock.
    lab.set_clock("bergen", 3 * 86_400).unwrap();
    fs::write(path("large"), &large).unwrap();
    await_offloading(&lab, "bergen");
    lab.power_loss("bergen").unwrap();
    lab.start("bergen").unwrap();
    assert!(fs::read(path("large")).unwrap() == large);

    // In an outage a node starts and saves, even bytes that the bucket has. A read waits.
    lab.kill_s3().unwrap();
    lab.restart("bergen").unwrap();
    thread::scope(|scope| {
        let reader = scope.spawn(|| hawser_e2e::with_own_descriptors(|| fs::read(path("model"))));
        fs::write(path("during"), &large[..2 * MIB]).unwrap();
        assert!(fs::read(path("during")).unwrap() == large[..2 * MIB]);
        let verified = lab.hawser("bergen", &["verify"]).unwrap();
        thread::sleep(Duration::from_secs(2));
        let has_waited = !reader.is_finished();
        lab.start_s3().unwrap();
        assert!(has_waited && reader.join().unwrap().unwrap() == model);
        assert!(String::from_utf8_lossy(&verified.stdout).contains("bucket"), "{verified:?}");
        assert_eq!(verified.status.code(), Some(1));
    });
    await_offloading(&lab, "bergen");
    lab.pause_s3(true).unwrap();
    fs::write(path("during"), &large[..3 * MIB]).unwrap();
    lab.pause_s3(false).unwrap();

    // What is reclaimed leaves the bucket.
    let before = packs_in_bucket(&lab, "bergen").len();
    sh(lab.mount("bergen"), "rm large during");
    lab.heal("skarv").unwrap();
    converge(&lab);
    assert!(lab.hawser("bergen", &["retention", "0s", "--yes"]).unwrap().status.success());
    eventually("packs to leave the bucket", || packs_in_bucket(&lab, "bergen").len() + 10 < before);
    assert!(lab.hawser("bergen", &["retention", "30d"]).unwrap().status.success());
    await_offloading(&lab, "bergen");

    lab.stop("bergen").unwrap();
    let seed = lab.dir().join("nodes/seed");
    let refusal = lab.hawser("bergen", &["seed", seed.to_str().unwrap()]).unwrap();
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("in a bucket"), "{refusal:?}");
    packs_in_bucket(&lab, "bergen").iter().for_each(|key| drop(lab.s3("bergen", "DELETE", key).unwrap()));
    lab.start("bergen").unwrap();
    let verified = lab.hawser("bergen", &["verify", "--patience", "2min"]).unwrap();
    let said = String::from_utf8_lossy(&verified.stdout);
    assert!(verified.status.success() && said.contains("damaged"), "{verified:?}");
    lab.cut("skarv").unwrap();
    assert!(fs::read(path("model")).unwrap() == model);
    assert_eq!(lab.crashed(), Vec::<String>::new());
}
