//! File bytes between sites: interrupted transfers, and damage.

use std::fs;
use std::os::unix::fs::FileExt;

use hawser_e2e::{Lab, Link, Site, Topology, converge, eventually, fleet, fleet_of, noise, privileged};

const MIB: usize = 1 << 20;

fn flip_a_byte_in_each_pack(lab: &Lab, node: &str) {
    for pack in fs::read_dir(lab.data_dir(node).join("content/packs")).unwrap() {
        let pack = fs::File::options().read(true).write(true).open(pack.unwrap().path()).unwrap();
        let (offset, mut byte) = (pack.metadata().unwrap().len() / 2, [0]);
        pack.read_exact_at(&mut byte, offset).unwrap();
        pack.write_all_at(&[!byte[0]], offset).unwrap();
    }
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
