//! What comes first when a site returns to a backlog.

use std::fs;

use hawser_e2e::{Link, PATIENCE, converge, eventually, fleet_of, noise, privileged};

/// Of 20 KB each, they are four minutes of the link.
const BACKLOG_FILES: u64 = 750;
const SLOW: Link = Link::new(0.5, 100, 0.0);

#[test]
fn saves_after_link_up_pass_the_backlog_both_ways_through_a_third_site() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen", "oslo", "skarv"]);
    lab.cut("skarv").unwrap();
    lab.cut_between("oslo", "skarv").unwrap();
    lab.reshape("skarv", SLOW).unwrap();
    let ends = [(0, "oslo", "skarv"), (10_000, "skarv", "oslo")];
    for (seed, site, _) in ends {
        for number in seed..seed + BACKLOG_FILES {
            fs::write(lab.mount(site).join(format!("old-{number}")), noise(number, 20_000)).unwrap();
        }
    }
    lab.wait("bergen", &["--site", "oslo"], PATIENCE).unwrap();
    eventually("the link's end", || lab.status("skarv").unwrap().peers.iter().all(|peer| !peer.connected));
    let cuts = [("oslo", "skarv"), ("skarv", "oslo")];
    lab.set_cuts(&cuts.map(|(from, to)| (from.to_owned(), to.to_owned()))).unwrap();
    for site in ["bergen", "skarv"] {
        eventually("the first entries", || lab.status(site).unwrap().incoming_bytes > 0);
    }

    let notes = || ends.iter().flat_map(|&(seed, from, to)| (seed..seed + 150).map(move |n| (n, from, to)));
    for (number, from, _) in notes() {
        fs::write(lab.mount(from).join(format!("new-{number}")), noise(!number, 1000)).unwrap();
    }
    for (number, _, to) in notes() {
        let path = lab.mount(to).join(format!("new-{number}"));
        eventually("a fresh save", || fs::read(&path).is_ok_and(|bytes| bytes == noise(!number, 1000)));
    }
    for (_, _, to) in ends {
        let incoming_bytes = lab.status(to).unwrap().incoming_bytes;
        assert!(incoming_bytes > BACKLOG_FILES * 20_000 / 2, "{to} lacks only {incoming_bytes} bytes");
    }
    lab.reshape("skarv", Link::UNSHAPED).unwrap();
    converge(&lab);
}

#[test]
fn in_a_backlog_of_hours_the_folder_that_people_have_used_comes_first() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen", "skarv"]);
    let (ashore, aboard) = (lab.mount("bergen"), lab.mount("skarv"));
    fs::create_dir(ashore.join("engine")).unwrap();
    fs::write(ashore.join("engine/manual"), "first").unwrap();
    lab.wait("skarv", &[], PATIENCE).unwrap();
    lab.cut("skarv").unwrap();
    lab.reshape("skarv", SLOW).unwrap();
    fs::read(aboard.join("engine/manual")).unwrap();
    for number in 0..700 {
        let name = if number == 600 { "engine/notice".to_owned() } else { number.to_string() };
        fs::write(ashore.join(name), noise(number, 250_000)).unwrap();
    }
    eventually("the link's end", || lab.status("skarv").unwrap().peers.iter().all(|peer| !peer.connected));
    lab.heal("skarv").unwrap();
    eventually("the notice", || aboard.join("engine/notice").exists());
    assert!(fs::read(aboard.join("engine/notice")).unwrap() == noise(600, 250_000));
    assert!(fs::read_dir(aboard).unwrap().count() < 350);
}
