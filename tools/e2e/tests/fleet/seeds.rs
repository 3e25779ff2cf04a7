//! Starting a site from a disk: `hawser seed`, and `hawser join --seed`.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Instant;

use hawser_e2e::{Lab, PATIENCE, Site, Topology, converge, fleet, fleet_of, noise, privileged, sh};

use crate::open_files::LAST_CLOSE_WITHIN;

/// A site that has machines, but has not joined yet.
fn future(name: &str, machines: usize) -> Site {
    Site::new(name).nodes(0).spares(machines)
}

/// Returns the seed, or what the command said against making it.
fn make_seed(lab: &Lab, node: &str) -> Result<PathBuf, String> {
    let seed = lab.dir().join("seed");
    let output = lab.hawser(node, &["seed", seed.to_str().unwrap()]).unwrap();
    output.status.success().then_some(seed).ok_or_else(|| String::from_utf8_lossy(&output.stderr).into())
}

fn refusal(lab: &Lab, node: &str, seed: &Path) -> String {
    lab.join_from_seed(node, seed).expect_err("the seed is refused").to_string()
}

#[test]
fn a_seeded_site_is_sent_only_what_is_new_and_is_a_site_like_any_other() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("shore"), future("skarv", 2), future("tind", 1)]));
    let (shore, skarv) = (lab.mount("shore"), lab.mount("skarv-1"));
    fs::write(shore.join("model"), noise(1, 8_000_000)).unwrap();
    // More commits than a relay may put in one batch.
    sh(&shore, "mkdir many; for n in $(seq 1100); do mkdir many/$n; done; echo 1 > plan; echo 1 > log");
    converge(&lab);

    // The seed is made while saves are drafts, and a lock is held.
    let began = Instant::now();
    let mut open = [File::create(shore.join("new")), File::options().append(true).open(shore.join("log"))];
    for file in open.iter_mut().flatten() {
        file.write_all(b"unfinished\n").unwrap();
        file.lock().unwrap();
        drop(file.try_clone().unwrap());
    }
    lab.kill("shore").unwrap();
    let may_have_outlived_close = began.elapsed() >= LAST_CLOSE_WITHIN;
    drop(open);
    let seed = make_seed(&lab, "shore").unwrap();
    assert_eq!(sh(&seed, "ls"), "content\nformat\nmanifest\nrows\n");
    lab.start("shore").unwrap();
    sh(&shore, "echo shore > plan; echo later > later");

    lab.join_from_seed("skarv-1", &seed).unwrap();
    lab.cut("skarv").unwrap();
    lab.start("skarv-1").unwrap();
    assert!(fs::read(skarv.join("model")).unwrap() == noise(1, 8_000_000));
    assert_eq!(sh(&skarv, "ls; flock -n log cat log plan"), "log\nmany\nmodel\nplan\n1\n1\n");
    sh(&skarv, "echo skarv > plan; mv model many/7/");
    assert_eq!(lab.path_status("skarv", "plan").unwrap().state, "tentative");
    lab.heal_all().unwrap();
    converge(&lab);
    let new = sh(&skarv, "echo new*");
    assert!(
        new == "new\n" || may_have_outlived_close && new.starts_with("new (unfinished from shore "),
        "{new}"
    );
    assert_eq!(
        sh(&skarv, "cat new* log later; cat plan* | sort"),
        "unfinished\n1\nunfinished\nlater\nshore\nskarv\n"
    );
    assert!(lab.wire_between("shore", "skarv").sent_bytes < 200_000);

    // It can fill a second node, and pass the whole log on to a site that never hears the primary.
    assert!(refusal(&lab, "skarv-2", &seed).contains("has nodes already"));
    lab.start("skarv-2").unwrap();
    lab.start("tind-1").unwrap_or_else(|error| panic!("{error}"));
    lab.stop("tind").unwrap();
    converge_without_the_primary(&lab);

    // Nothing that any of them did has changed the seed.
    lab.stop("tind").unwrap();
    lab.wipe("tind").unwrap();
    lab.join_from_seed("tind-1", &seed).unwrap();
    lab.start("tind").unwrap();
    converge(&lab);
}

/// Has Tind start again with nothing, and fill itself from Skarv.
fn converge_without_the_primary(lab: &Lab) {
    lab.cut_between("shore", "tind").unwrap();
    assert!(lab.hawser("tind", &["reset"]).unwrap().status.success());
    lab.start("tind").unwrap();
    lab.wait("tind", &["--site", "skarv"], PATIENCE).unwrap();
    converge(lab);
    lab.heal_all().unwrap();
}

#[test]
fn only_a_whole_seed_from_this_fleets_stopped_primary_is_used() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("shore"), Site::new("tind"), future("skarv", 1)]));
    fs::write(lab.mount("shore").join("model"), noise(2, 100_000)).unwrap();
    converge(&lab);
    assert!(make_seed(&lab, "shore").unwrap_err().contains("already using"));
    lab.stop("tind").unwrap();
    assert!(make_seed(&lab, "tind").unwrap_err().contains("at the primary site"));

    lab.stop("shore").unwrap();
    sh(lab.data_dir("shore"), "mv content ../kept; mkdir content");
    assert!(make_seed(&lab, "shore").unwrap_err().contains("lacks the bytes"));
    sh(lab.data_dir("shore"), "rmdir content; mv ../kept content");
    let seed = make_seed(&lab, "shore").unwrap();
    lab.start("shore").unwrap();

    let carried = lab.dir().join("carried");
    for (damage, complaint) in [
        ("rm manifest", "manifest cannot be read"),
        ("echo hawser data format 4000 > format", "newer Hawser"),
        ("printf x >> manifest", "fails its checksum"),
        ("rm content/packs/*", "cannot be read"),
        ("truncate -s -1 content/packs/*", "wrong size"),
        ("printf rot | dd of=$(ls content/packs/* | head -1) seek=999 bs=1 conv=notrunc", "has changed"),
    ] {
        sh(lab.dir(), &format!("rm -rf carried; cp -a seed carried; cd carried; {damage}"));
        let refusal = refusal(&lab, "skarv-1", &carried);
        assert!(refusal.contains(complaint), "{damage}: {refusal}");
    }
    let other = fleet_of(&["shore"]);
    other.stop("shore").unwrap();
    assert!(
        refusal(&lab, "skarv-1", &make_seed(&other, "shore").unwrap()).contains("not made by this fleet")
    );

    lab.join_from_seed("skarv-1", &seed).unwrap();
    lab.start("skarv").unwrap();
    lab.start("tind").unwrap();
    converge(&lab);
}
