//! A slow link carries each change once, whatever happens to its hub. These count bytes, never seconds.

use std::fs;

use hawser_e2e::{Lab, Link, PATIENCE, Site, Topology, converge, eventually, fleet, noise, privileged};

const OFFICES: [&str; 5] = ["bergen", "oslo", "gdansk", "busan", "santos"];
const MB: u64 = 1_000_000;

/// The offices, and a site called `vessel` on this link.
fn firm(office: Link, vessel: Link) -> Option<Lab> {
    let offices = OFFICES.map(|name| Site::new(name).link(office));
    privileged().then(|| fleet(Topology::new(offices.into_iter().chain([Site::new("vessel").link(vessel)]))))
}

/// Saves 3 MB in small files and 2 MB in a larger one, all new.
fn work(lab: &Lab, site: &str, seed: u64) -> u64 {
    for (number, size) in (seed..).zip([10_000; 300].into_iter().chain([2_000_000])) {
        fs::write(lab.mount(site).join(format!("{site}-{number}")), noise(number, size)).unwrap();
    }
    5 * MB
}

fn await_file(lab: &Lab, sites: &[&str], name: &str, bytes: &[u8]) {
    for site in sites {
        eventually(name, || lab.mount(site).join(name).exists());
        assert!(fs::read(lab.mount(site).join(name)).unwrap() == bytes);
    }
}

#[test]
fn a_returning_vessel_sends_its_work_once_and_then_keeps_two_links() {
    let Some(lab) = firm(Link::UNSHAPED, Link::new(4.0, 600, 0.0)) else { return };
    lab.cut("vessel").unwrap();
    let (up, down) = (work(&lab, "vessel", 0), work(&lab, "busan", 1000));
    let before = lab.wire("vessel");
    lab.heal("vessel").unwrap();
    converge(&lab);
    let wire = lab.wire("vessel") - before;
    assert!(wire.sent_bytes < up * 13 / 10 && wire.received_bytes < down * 13 / 10, "{wire:?}");

    eventually("two links, and the rest on demand", || {
        let peers = lab.status("vessel").unwrap().peers;
        peers.iter().filter(|peer| peer.connected).count() == 2
            && peers.iter().all(|it| it.connected || it.on_demand)
    });
    for site in OFFICES.into_iter().chain(["vessel"]) {
        fs::write(lab.mount(site).join(site), site).unwrap();
    }
    converge(&lab);
}

#[test]
fn a_vessel_goes_on_where_it_was_when_one_hub_after_another_fails() {
    let Some(lab) = firm(Link::UNSHAPED, Link::new(2.0, 600, 0.0)) else { return };
    lab.cut("vessel").unwrap();
    let size = work(&lab, "vessel", 0);
    let (before, mut offices) = (lab.wire("vessel"), OFFICES.to_vec());
    lab.heal("vessel").unwrap();
    for is_killed in [true, false] {
        let sent = |office: &str| lab.wire_between("vessel", office).sent_bytes;
        let earlier = Vec::from_iter(offices.iter().map(|office| sent(office)));
        let hub =
            || offices.iter().zip(&earlier).position(|(office, earlier)| sent(office) > earlier + size / 4);
        eventually("a quarter to reach one office", || hub().is_some());
        let hub = offices.remove(hub().unwrap());
        if is_killed { lab.kill(hub) } else { lab.cut(hub) }.unwrap();
    }
    for office in offices {
        lab.wait(office, &["--site", "vessel", "--readable"], PATIENCE).unwrap();
    }
    // What was on its way to each hub, or had got no further, is sent again.
    let wire = lab.wire("vessel") - before;
    assert!(wire.sent_bytes < size * 17 / 10, "{wire:?}");
    lab.heal_all().unwrap();
    OFFICES
        .iter()
        .filter(|office| !lab.is_running(&format!("{office}-1")))
        .for_each(|it| lab.start(it).unwrap());
    converge(&lab);
}

#[test]
fn a_near_vessel_with_a_narrow_uplink_relays_nothing_once_it_has_been_measured() {
    let low_orbit = Link { up_mbit: Some(1.0), ..Link::new(40.0, 40, 0.0) };
    let Some(lab) = firm(Link::new(40.0, 90, 0.0), low_orbit) else { return };
    work(&lab, "vessel", 0);
    converge(&lab);
    let before = lab.wire("vessel");
    for (seed, office) in (1000..).zip(OFFICES) {
        fs::write(lab.mount(office).join(office), noise(seed, 5 * MB as usize)).unwrap();
    }
    converge(&lab);
    let wire = lab.wire("vessel") - before;
    assert!(wire.sent_bytes < 25 * MB * 4 / 100, "{wire:?}");
}

#[test]
fn a_site_on_a_trickle_holds_up_nobody_even_if_it_is_the_primary() {
    let Some(lab) = firm(Link::UNSHAPED, Link::UNSHAPED) else { return };
    lab.reshape("bergen", Link::new(0.5, 20, 0.0)).unwrap();
    let (before, bytes) = (lab.wire("bergen"), noise(1, 20 * MB as usize));
    fs::write(lab.mount("oslo").join("model"), &bytes).unwrap();
    await_file(&lab, &OFFICES[1..], "model", &bytes);
    let wire = lab.wire("bergen") - before;
    assert!(wire.received_bytes < 5 * MB, "{wire:?}");
    lab.reshape("bergen", Link::UNSHAPED).unwrap();
    converge(&lab);
}

#[test]
fn a_backup_that_was_made_while_the_vessel_was_away_crosses_as_a_delta() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new(["bergen", "vessel"].map(Site::new)));
    let drawings =
        || (0..40).map(|seed| (lab.mount("bergen").join(format!("{seed}.dwg")), noise(seed, 12_000)));
    drawings().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    converge(&lab);
    lab.cut("vessel").unwrap();
    for (path, mut bytes) in drawings() {
        for at in [3000, 9000] {
            bytes[at] ^= 1;
            fs::write(path.with_extension("tmp"), &bytes).unwrap();
            fs::rename(&path, path.with_extension("bak")).unwrap();
            fs::rename(path.with_extension("tmp"), &path).unwrap();
        }
    }
    let before = lab.wire("vessel");
    lab.heal("vessel").unwrap();
    converge(&lab);
    let wire = lab.wire("vessel") - before;
    assert!(wire.received_bytes < 40 * 12_000 / 2, "{wire:?}");
}
