//! `committed` means safe ashore.

use std::fs;

use hawser_e2e::{
    Lab, Link, PATIENCE, Site, Topology, converge, eventually, fleet, fleet_of, noise, privileged, seal, sh,
};

/// By the status command. The attribute, read just before, may only lag behind it.
fn is_committed(lab: &Lab, site: &str, path: &str) -> bool {
    let attribute = xattr::get(lab.mount(site).join(path), "user.hawser.state").unwrap().unwrap();
    match (str::from_utf8(&attribute).unwrap(), lab.path_status(site, path).unwrap().state.as_str()) {
        ("tentative", "tentative") => false,
        ("tentative" | "committed", "committed") => true,
        states => panic!("{path} is {states:?}"),
    }
}

#[test]
fn a_file_is_committed_only_once_the_primary_holds_its_bytes() {
    if !privileged() {
        return;
    }
    let trickle = Link::new(0.1, 50, 0.0);
    let lab = fleet(Topology::new([Site::new("shore"), Site::new("vessel").link(trickle)]));
    let (ashore, aboard) = (lab.mount("shore").join("survey"), lab.mount("vessel").join("survey"));
    fs::write(&aboard, "old").unwrap();
    converge(&lab);
    assert!(is_committed(&lab, "vessel", "survey"));

    // At this rate the entry crosses at once, and the bytes would take five minutes.
    let survey = noise(1, 4 << 20);
    fs::write(&aboard, &survey).unwrap();
    eventually("the entry to reach shore", || lab.path_status("shore", "survey").unwrap().incoming);
    eventually("its CSN to come back", || lab.status("vessel").unwrap().tentative_entries == 0);
    assert!(!is_committed(&lab, "vessel", "survey"));
    assert_eq!(fs::read(&ashore).unwrap(), b"old", "shore shows what it showed before");
    assert!(lab.status("shore").unwrap().incoming_bytes > 0);

    lab.reshape("vessel", Link::new(8.0, 50, 0.0)).unwrap();
    eventually("the commit", || is_committed(&lab, "vessel", "survey"));
    lab.cut("vessel").unwrap();
    lab.restart("shore").unwrap();
    assert!(fs::read(&ashore).unwrap() == survey, "the only safe copy was on the vessel");
}

#[test]
fn nothing_is_committed_while_the_primary_is_away_though_other_sites_have_it() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["shore", "skarv", "terne"]);
    sh(lab.mount("skarv"), "mkdir dir; echo 1 > dir/inner; echo 2 > renamed; echo 3 > untouched");
    converge(&lab);

    lab.cut("shore").unwrap();
    sh(lab.mount("skarv"), "mv dir moved; mv renamed name; echo 4 > new");
    seal(&lab, "skarv");
    lab.wait("terne", &["--site", "skarv", "--readable"], PATIENCE).unwrap();
    assert_eq!(fs::read(lab.mount("terne").join("new")).unwrap(), b"4\n");
    let changed = ["moved/inner", "name", "new"];
    for site in ["skarv", "terne"] {
        assert!(is_committed(&lab, site, "untouched"));
        changed.iter().for_each(|path| assert!(!is_committed(&lab, site, path), "{path} at {site}"));
        let wait = lab.hawser(site, &["wait", "--site", "skarv", "--timeout", "1"]).unwrap();
        assert_eq!(wait.status.code(), Some(1));
    }

    // The author need not be there: any site that has the work can bring it ashore.
    lab.kill("skarv").unwrap();
    lab.heal("shore").unwrap();
    eventually("the commits", || changed.iter().all(|path| is_committed(&lab, "terne", path)));
    assert_eq!(fs::read(lab.mount("shore").join("new")).unwrap(), b"4\n");
}

#[test]
fn a_wait_in_the_middle_of_a_save_by_replacement_does_not_cut_it_in_two() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["shore", "skarv"]);
    // The two steps are one save only if they are within 2 s, which a busy machine can miss.
    for attempt in 0.. {
        let (old, new) = (format!("old{attempt}"), format!("new{attempt}"));
        fs::write(lab.mount("skarv").join(&old), "first").unwrap();
        converge(&lab);
        lab.cut("skarv").unwrap();
        fs::rename(lab.mount("shore").join(&old), lab.mount("shore").join(&new)).unwrap();
        let start = std::time::Instant::now();
        fs::remove_file(lab.mount("skarv").join(&old)).unwrap();
        lab.hawser("skarv", &["wait", "--site", "skarv", "--timeout", "0.3"]).unwrap();
        fs::write(lab.mount("skarv").join(&old), "second").unwrap();
        let in_time = start.elapsed().as_millis() < 1500;
        lab.heal("skarv").unwrap();
        converge(&lab);
        if in_time {
            assert_eq!(fs::read(lab.mount("shore").join(&new)).unwrap(), b"second");
            assert!(!lab.mount("shore").join(&old).exists());
            return;
        }
    }
}

#[test]
fn a_deposed_gateway_of_the_primary_does_not_take_later_commits_for_a_fork() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("shore").nodes(3), Site::new("vessel")]));
    for round in 0..4 {
        let deposed = lab.leader("shore").unwrap();
        let others: Vec<String> = lab.nodes("shore").into_iter().filter(|node| *node != deposed).collect();
        others.iter().for_each(|other| lab.cut_between(&deposed, other).unwrap());
        // It goes on dialling the vessel for a second or so, while its successor commits these.
        for number in 0..30 {
            fs::create_dir(lab.mount(&others[0]).join(format!("{round}-{number}"))).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
        lab.heal_all().unwrap();
        converge(&lab);
    }
    let log = fs::read_to_string(lab.log("vessel")).unwrap();
    assert!(!log.contains("ALARM"), "{log}");
}
