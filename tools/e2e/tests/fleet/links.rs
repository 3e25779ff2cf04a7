//! Links that die, return, and reach only some sites.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use hawser_e2e::{
    Lab, Link, Site, Topology, converge, eventually, fleet, fleet_of, listing, noise, privileged, sh,
};

fn shore_and_vessel(link: Link) -> Option<Lab> {
    privileged().then(|| fleet(Topology::new([Site::new("shore"), Site::new("vessel").link(link)])))
}

fn is_connected(lab: &Lab, site: &str) -> bool {
    lab.status(site).unwrap().peers.iter().any(|peer| peer.connected)
}

/// This bounds timers, not speed: TCP's retransmissions and any redialling back off during a cut,
/// and must not be what a returned link waits for.
#[test]
fn a_returned_link_is_in_use_within_five_seconds() {
    let Some(lab) = shore_and_vessel(Link::new(2.0, 150, 0.0)) else { return };
    for outage in [2, 7, 14, 33] {
        lab.cut("vessel").unwrap();
        let name = format!("after-{outage}-s");
        fs::create_dir(lab.mount("vessel").join(&name)).unwrap();
        sleep(Duration::from_secs(outage));

        lab.heal("vessel").unwrap();
        let healed = Instant::now();
        eventually("the vessel's work", || lab.mount("shore").join(&name).exists());
        let took = healed.elapsed();
        println!("after {outage} s away, in use in {took:.2?}");
        assert!(took < Duration::from_secs(5));
    }
}

#[test]
fn both_ends_notice_a_link_that_dies_in_either_direction() {
    let Some(lab) = shore_and_vessel(Link::UNSHAPED) else { return };
    for (from, to) in [("shore", "vessel"), ("vessel", "shore")] {
        lab.cut_one_way(from, to).unwrap();
        eventually("the cut to show", || !is_connected(&lab, from) && !is_connected(&lab, to));
        lab.heal_all().unwrap();
        eventually("the link to show", || is_connected(&lab, from) && is_connected(&lab, to));
    }
}

#[test]
fn a_vessel_opens_few_links_when_it_returns_and_any_other_once_it_needs_it() {
    if !privileged() {
        return;
    }
    let offices = ["bergen", "oslo", "gdansk", "busan", "santos", "houston", "perth"];
    let vessel = Site::new("vessel").link(Link::new(2.0, 600, 0.0));
    let lab = fleet(Topology::new(offices.into_iter().map(Site::new).chain([vessel]).collect::<Vec<_>>()));
    let peers = || lab.status("vessel").unwrap().peers;
    let connected = || peers().iter().filter(|peer| peer.connected).count();
    let reached = || peers().iter().filter(|peer| peer.connected || peer.on_demand).count();
    eventually("a hub, a standby and no other link", || connected() == 2 && reached() == offices.len());
    sleep(Duration::from_secs(2));
    lab.cut("vessel").unwrap();
    eventually("the cut to show", || reached() == 0);
    let before = lab.wire("vessel");
    lab.heal("vessel").unwrap();
    eventually("every site to be reached", || reached() == offices.len());
    let wire = lab.wire("vessel") - before;
    // A handshake with each would take 50,000 at the least.
    assert!(wire.sent_bytes + wire.received_bytes < 48_000, "{wire:?}");
    assert!(connected() < offices.len(), "a link that was never opened is called connected");

    // At most one of these has the link that the vessel keeps on standby.
    for only in ["perth", "houston"] {
        lab.heal_all().unwrap();
        offices
            .iter()
            .filter(|office| **office != only)
            .for_each(|office| lab.cut_between("vessel", office).unwrap());
        fs::write(lab.mount("vessel").join(only), only).unwrap();
        eventually("the vessel's save", || fs::read(lab.mount("bergen").join(only)).is_ok());
    }
}

#[test]
fn a_transfer_resumes_after_a_cut_and_after_either_end_is_killed() {
    const SIZE: u64 = 24 << 20;
    let Some(lab) = shore_and_vessel(Link::new(20.0, 50, 0.0)) else { return };
    let received = || lab.wire("shore").received_bytes;
    fs::write(lab.mount("vessel").join("model"), noise(1, SIZE as usize)).unwrap();

    eventually("two fifths", || received() > SIZE * 2 / 5);
    lab.cut("vessel").unwrap();
    eventually("the link to be given up", || !is_connected(&lab, "shore"));
    lab.heal("vessel").unwrap();
    eventually("three fifths", || received() > SIZE * 3 / 5);
    lab.restart("shore").unwrap();
    eventually("four fifths", || received() > SIZE * 4 / 5);
    lab.restart("vessel").unwrap();

    converge(&lab);
    // Starting over at any of the three would have cost at least two fifths more.
    assert!(received() < SIZE * 13 / 10, "{} bytes crossed for a file of {SIZE}", received());
}

#[test]
fn a_link_that_becomes_far_slower_is_not_flooded_with_what_was_in_flight() {
    let Some(lab) = shore_and_vessel(Link::new(20.0, 600, 0.0)) else { return };
    fs::write(lab.mount("shore").join("model"), noise(1, 24 << 20)).unwrap();
    eventually("a full link", || lab.wire("vessel").received_bytes > 8 << 20);
    lab.reshape("vessel", Link::new(0.1, 600, 0.0)).unwrap();
    sleep(Duration::from_secs(20));
    let before = lab.wire("shore");
    sleep(Duration::from_secs(10));
    let wire = lab.wire("shore") - before;
    assert!(wire.sent_bytes < 4 << 20, "{wire:?}");
    lab.reshape("vessel", Link::UNSHAPED).unwrap();
    converge(&lab);
}

#[test]
fn work_is_relayed_between_sites_that_never_meet() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["shore", "office", "vessel"]);
    lab.cut_between("shore", "vessel").unwrap();
    sh(lab.mount("shore"), "echo out > orders");
    sh(lab.mount("vessel"), "echo back > report");
    eventually("the orders", || lab.mount("vessel").join("orders").exists());
    eventually("the commit", || lab.path_status("vessel", "report").unwrap().state == "committed");
    assert_eq!(listing(lab.mount("shore")), ["orders = out", "report = back"]);
}

#[test]
fn a_lossy_link_that_flaps_still_carries_everything() {
    let Some(lab) = shore_and_vessel(Link::new(2.0, 600, 1.0)) else { return };
    lab.flap("vessel", Duration::from_secs(12)).unwrap();
    for (seed, site) in (0..200).zip(["shore", "vessel"].into_iter().cycle()) {
        fs::write(lab.mount(site).join(format!("{site}-{seed}")), noise(seed, 20_000)).unwrap();
    }
    converge(&lab);
    assert_eq!(fs::read_dir(lab.mount("shore")).unwrap().count(), 200);
}
