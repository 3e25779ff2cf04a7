//! Changes that travel by disk: `hawser bundle`.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use hawser_e2e::{
    Lab, Link, PATIENCE, Site, Topology, assert_same_tree, converge, eventually, fleet, fleet_of, noise,
    privileged, seal, sh,
};

/// Runs `hawser bundle`, and returns what it said.
pub fn bundle(lab: &Lab, at: &str, words: &str, disks: &[&Path]) -> Result<String, String> {
    let disks = disks.iter().map(|disk| disk.to_str().unwrap());
    let args: Vec<&str> = ["bundle"].into_iter().chain(words.split(' ')).chain(disks).collect();
    let output = lab.hawser_within(at, &args, PATIENCE).unwrap();
    let said = String::from_utf8_lossy(&output.stderr).into_owned();
    if output.status.success() { Ok(said) } else { Err(said) }
}

#[track_caller]
fn assert_refused(outcome: Result<String, String>, reason: &str) {
    let said = outcome.expect_err(reason);
    assert!(said.contains(reason), "{said}");
}

fn parts(disk: &Path) -> Vec<PathBuf> {
    fs::read_dir(disk).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn size_bytes(disk: &Path) -> u64 {
    parts(disk).iter().map(|part| part.metadata().unwrap().len()).sum()
}

#[test]
fn two_sites_without_a_link_converge_over_several_disks() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("shore"), Site::new("skarv").nodes(3)]));
    let (shore, skarv) = (lab.mount("shore"), lab.mount("skarv-2"));
    lab.cut("skarv").unwrap();
    fs::write(shore.join("model"), noise(1, 20_000_000)).unwrap();
    sh(&shore, "mkdir many; for n in $(seq 300); do echo $n > many/$n; done; echo shore > plan");
    sh(&skarv, "echo skarv > plan; ln -s plan link");
    ["shore", "skarv"].iter().for_each(|site| seal(&lab, site));

    // One disk at a time, with a restart between two, and the large file on all three.
    let disks = ["a", "b", "c"].map(|name| lab.dir().join(name));
    assert_refused(bundle(&lab, "shore", "export --limit 12", &[&disks[0]]), "the next disk");
    lab.restart("shore").unwrap();
    sh(&shore, "echo meanwhile > many/1");
    seal(&lab, "shore");
    bundle(&lab, "shore", "export --limit 12", &[&disks[1], &disks[2]]).unwrap();
    assert!(disks.iter().all(|disk| size_bytes(disk) <= 12_000_000));
    assert!(disks.iter().map(|disk| size_bytes(disk)).sum::<u64>() < 20_500_000);

    assert_refused(bundle(&lab, "skarv-2", "verify", &[&disks[0], &disks[2]]), "between parts");
    assert!(bundle(&lab, "skarv-2", "verify", &[&disks[0]]).unwrap().contains("not the end"));
    assert_refused(bundle(&lab, "skarv-2", "apply", &[&disks[2]]), "an earlier part");
    disks.iter().for_each(|disk| _ = bundle(&lab, "skarv-2", "apply", &[disk]).unwrap());
    lab.kill("skarv-2").unwrap();
    assert!(fs::read(lab.mount("skarv-3").join("model")).unwrap() == noise(1, 20_000_000));

    eventually("the restarted primary to commit again", || {
        lab.status("shore").unwrap().tentative_entries == 0
    });

    // The vessel's work goes back the same way, and its commit comes out again.
    for (from, to, disk) in [("skarv-3", "shore", "d"), ("shore", "skarv-3", "e")] {
        let (site, disk) = (to.split('-').next().unwrap(), lab.dir().join(disk));
        let since = lab.status(to).unwrap().committed_csn.min(lab.status(from).unwrap().committed_csn);
        bundle(&lab, from, &format!("export --for {site} --since {}", since - 2), &[&disk]).unwrap();
        assert!(size_bytes(&disk) < 100_000);
        bundle(&lab, to, "apply", &[&disk]).unwrap();
    }
    eventually("the same tree", || {
        lab.status("skarv-3").unwrap().tree_digest == lab.status("shore").unwrap().tree_digest
    });
    assert_same_tree(&[shore, lab.mount("skarv-3")]);
    assert_eq!(lab.path_status("skarv-3", "link").unwrap().state, "committed");
    assert_eq!(sh(lab.mount("skarv-3"), "cat plan* many/1 | sort"), "meanwhile\nshore\nskarv\n");
}

#[test]
fn a_bundle_holds_what_a_slow_site_still_lacks_and_the_link_carries_only_the_rest() {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("shore"), Site::new("skarv").link(Link::new(0.2, 50, 0.0))]));
    let (shore, [first, disk]) = (lab.mount("shore"), ["first", "disk"].map(|name| lab.dir().join(name)));
    fs::write(shore.join("had"), noise(1, 8_000_000)).unwrap();
    fs::write(shore.join("edited"), noise(2, 8_000_000)).unwrap();
    seal(&lab, "shore");
    bundle(&lab, "shore", "export", &[&first]).unwrap();
    bundle(&lab, "skarv", "apply", &[&first]).unwrap();
    converge(&lab);

    let patch = |name, at| {
        fs::File::options()
            .write(true)
            .open(shore.join(name))
            .unwrap()
            .write_all_at(&noise(at, 2_000_000), at)
            .unwrap()
    };
    patch("edited", 3_000_000);
    fs::write(shore.join("new"), noise(3, 8_000_000)).unwrap();
    seal(&lab, "shore");
    eventually("the entries", || lab.status("skarv").unwrap().incoming_bytes >= 16_000_000);
    bundle(&lab, "shore", "export --for skarv", &[&disk]).unwrap();
    assert!((10_000_000..11_000_000).contains(&size_bytes(&disk)), "{}", size_bytes(&disk));

    // While the disk travels, one of its files is saved again.
    sh(&shore, "echo more >> new");
    seal(&lab, "shore");
    let sent_bytes = || lab.wire_between("shore", "skarv").sent_bytes;
    bundle(&lab, "skarv", "apply", &[&disk]).unwrap();
    let before = sent_bytes();
    lab.reshape("skarv", Link::new(20.0, 50, 0.0)).unwrap();
    converge(&lab);
    assert!(sent_bytes() - before < 2_000_000, "{} bytes", sent_bytes() - before);
}

#[test]
fn a_bundle_that_is_cut_short_altered_repeated_or_foreign_does_no_harm() {
    if !privileged() {
        return;
    }
    let (lab, other) = (fleet_of(&["shore", "skarv"]), fleet_of(&["shore"]));
    let (shore, skarv, disk) = (lab.mount("shore"), lab.mount("skarv"), lab.dir().join("disk"));
    lab.cut("skarv").unwrap();
    fs::write(shore.join("drawing"), noise(1, 1_000_000)).unwrap();
    seal(&lab, "shore");
    assert_refused(bundle(&lab, "shore", "export --for terne", &[&disk]), "no site called");
    assert_refused(bundle(&lab, "shore", "export", &[&shore.join("inside")]), "inside the tree");
    assert_refused(bundle(&lab, "skarv", "apply", &[lab.dir()]), "no bundle");
    bundle(&lab, "shore", "export", &[&disk]).unwrap();
    assert_refused(bundle(&other, "shore", "apply", &[&disk]), "another fleet");

    let part = parts(&disk).remove(0);
    let whole = fs::read(&part).unwrap();
    let flipped = |at: usize| [&whole[..at], &[whole[at] ^ 1], &whole[at + 1..]].concat();
    let name = whole.windows(7).position(|window| window == b"drawing").unwrap();
    for (bytes, reason, is_plain) in [
        (resealed(flipped(name)), "signature", false),
        (resealed(flipped(whole.len() / 2)), "was altered", false),
        (flipped(whole.len() / 2), "is damaged", true),
        (whole[..whole.len() / 2].to_vec(), "cut short", true),
    ] {
        fs::write(&part, bytes).unwrap();
        assert_eq!(bundle(&lab, "skarv", "verify", &[&disk]).is_err(), is_plain);
        assert_refused(bundle(&lab, "skarv", "apply", &[&disk]), reason);
        assert_eq!(sh(&skarv, "ls"), "");
    }
    fs::write(&part, whole).unwrap();
    bundle(&lab, "skarv", "apply", &[&disk]).unwrap();
    assert!(fs::read(skarv.join("drawing")).unwrap() == noise(1, 1_000_000));
    sh(&skarv, "rm drawing");
    seal(&lab, "skarv");
    bundle(&lab, "skarv", "apply", &[&disk]).unwrap();
    lab.heal("skarv").unwrap();
    converge(&lab);
    assert_eq!(sh(&shore, "ls"), "");
    assert!(lab.conflicts("shore").unwrap().is_empty());
}

/// The part with its checksums made right again, as a forger would.
fn resealed(mut part: Vec<u8>) -> Vec<u8> {
    let (mut rest, mut checksum) = (&mut part[..], [0; 8]);
    while let Some((length, after)) = rest.split_first_chunk_mut() {
        let (record, after) = after.split_at_mut(8 + u32::from_be_bytes(*length) as usize);
        let hash = blake3::Hasher::new().update(&checksum).update(&record[8..]).finalize();
        checksum = *hash.as_bytes().first_chunk().unwrap();
        record[..8].copy_from_slice(&checksum);
        rest = after;
    }
    part
}
