//! Files that are compressed inside cross a slow link as patches, and arrive whole whatever happens.

use std::fs;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};

use hawser_e2e::{
    Lab, Link, Site, Topology, beyond_parity, converge, eventually, fleet, noise, privileged, seal,
};

const KB: u64 = 1000;

type Saving<'a> = &'a dyn Fn(&[u8]);

/// Lines of random digits, which pack to about half.
fn text(seed: u64, kilobytes: u64) -> Vec<u8> {
    let letter = |byte: u8| if byte < 8 { b'\n' } else { b'0' + byte % 10 };
    noise(seed, (kilobytes * KB) as usize).into_iter().map(letter).collect()
}

/// A zip archive of one member, as Python's library writes it.
fn archive(member: &[u8]) -> Vec<u8> {
    const SCRIPT: &str = "import io, sys, zipfile
out = io.BytesIO()
with zipfile.ZipFile(out, 'w', zipfile.ZIP_DEFLATED) as archive:
    archive.writestr('model.xml', sys.stdin.buffer.read())
sys.stdout.buffer.write(out.getvalue())";
    let mut python = Command::new("python3");
    let mut python =
        python.args(["-c", SCRIPT]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    python.stdin.take().unwrap().write_all(member).unwrap();
    python.wait_with_output().unwrap().stdout
}

/// `old` with new text at its start, and a byte less here and there, so that no packed chunk stays the same.
fn edited(old: &[u8], seed: u64, new_kilobytes: u64) -> Vec<u8> {
    let rest = old.chunks(20_000).flat_map(|part| &part[1..]).copied();
    text(seed, new_kilobytes).into_iter().chain(rest).collect()
}

/// Slow enough that a machine under load is still quicker.
fn slow_fleet(vessels: &[&str]) -> Lab {
    let vessels = vessels.iter().map(|name| Site::new(*name).link(Link::new(2.0, 100, 0.0)));
    fleet(Topology::new([Site::new("bergen")].into_iter().chain(vessels)))
}

/// What `site` sends and receives until all have the result of `work`.
fn cost(lab: &Lab, site: &str, work: impl FnOnce()) -> u64 {
    let moved = || lab.wire(site).sent_bytes + lab.wire(site).received_bytes;
    let before = moved();
    work();
    converge(lab);
    moved() - before
}

fn save(lab: &Lab, site: &str, name: &str, member: &[u8]) {
    fs::write(lab.mount(site).join(name), archive(member)).unwrap();
}

#[test]
fn an_edit_finds_its_base_however_it_is_saved() {
    if !privileged() {
        return;
    }
    let (lab, mut model) = (slow_fleet(&["skarv"]), text(1, 1200));
    let at = |name: &str| lab.mount("skarv").join(name);
    let plain_bytes = cost(&lab, "skarv", || save(&lab, "skarv", "hull rev A.3mf", &model));
    for folder in ["rev C", "rev D"] {
        fs::create_dir(at(folder)).unwrap();
    }
    cost(&lab, "skarv", || save(&lab, "skarv", "rev C/deck.3mf", &model));
    let ways: [(&str, Saving); 6] = [
        ("in place", &|model| save(&lab, "skarv", "hull rev A.3mf", model)),
        ("by a temporary file", &|model| {
            save(&lab, "skarv", "~hull.tmp", model);
            fs::rename(at("~hull.tmp"), at("hull rev A.3mf")).unwrap();
        }),
        ("as a new revision", &|model| save(&lab, "skarv", "hull rev B.3mf", model)),
        ("under another name, offline, without the old", &|model| {
            lab.cut("skarv").unwrap();
            save(&lab, "skarv", "issued.3mf", model);
            fs::remove_file(at("hull rev A.3mf")).unwrap();
            fs::remove_file(at("hull rev B.3mf")).unwrap();
            seal(&lab, "skarv");
            lab.heal("skarv").unwrap();
        }),
        ("in a new folder", &|model| {
            save(&lab, "skarv", "rev D/deck.3mf", model);
        }),
        ("at the other site", &|model| save(&lab, "bergen", "issued.3mf", model)),
    ];
    for (seed, (way, work)) in (2..).zip(ways) {
        model = edited(&model, seed, 2);
        let bytes = cost(&lab, "skarv", || work(&model));
        assert!(bytes < plain_bytes / 5, "{way}: {bytes} bytes, and {plain_bytes} for the whole file");
    }
}

#[test]
fn a_patch_resumes_after_a_cut_and_after_the_death_of_either_end() {
    if !privileged() {
        return;
    }
    let (lab, model) = (slow_fleet(&["skarv"]), text(1, 3000));
    save(&lab, "bergen", "hull.3mf", &model);
    converge(&lab);
    let (next, before) = (edited(&model, 2, 4000), lab.wire("skarv").received_bytes);
    let received = || lab.wire("skarv").received_bytes - before;
    save(&lab, "bergen", "hull.3mf", &next);

    eventually("the first part", || received() >= 500 * KB);
    lab.cut("skarv").unwrap();
    eventually("the link to be missed", || lab.status("skarv").unwrap().peers.iter().all(|it| !it.connected));
    lab.heal("skarv").unwrap();
    for (site, part) in [("skarv", 1000 * KB), ("bergen", 1400 * KB)] {
        eventually("another part", || received() >= part);
        lab.kill(site).unwrap();
        lab.start(site).unwrap();
    }
    converge(&lab);
    let whole = fs::read(lab.mount("skarv").join("hull.3mf")).unwrap();
    assert!(received() < whole.len() as u64, "{} bytes for a file of {}", received(), whole.len());
}

#[test]
fn a_site_that_is_cut_off_makes_its_patches_meanwhile() {
    if !privileged() {
        return;
    }
    let (lab, model) = (slow_fleet(&["skarv"]), text(1, 400));
    let plain_bytes = cost(&lab, "skarv", || save(&lab, "skarv", "hull.3mf", &model));
    let packs = || fs::read_dir(lab.data_dir("skarv").join("content/packs")).unwrap();
    let stored = || packs().map(|pack| pack.unwrap().metadata().unwrap().len()).sum::<u64>();
    lab.cut("skarv").unwrap();
    let (next, before) = (archive(&edited(&model, 2, 100)), stored());
    fs::write(lab.mount("skarv").join("hull.3mf"), &next).unwrap();
    eventually("the patch to be stored", || stored() > before + next.len() as u64 + 30 * KB);
    let bytes = cost(&lab, "skarv", || lab.heal("skarv").unwrap());
    assert!(bytes < plain_bytes / 2, "{bytes} bytes, and {plain_bytes} for the first version");
}

#[test]
fn an_office_makes_the_patches_of_a_vessel_that_is_away_from_the_version_that_it_has() {
    if !privileged() {
        return;
    }
    let vessel = Site::new("skarv").link(Link::new(2.0, 600, 0.0));
    let (lab, model) = (fleet(Topology::new([Site::new("bergen"), vessel])), text(1, 800));
    let plain_bytes = cost(&lab, "skarv", || save(&lab, "bergen", "hull.3mf", &model));
    let packs = || fs::read_dir(lab.data_dir("bergen").join("content/packs")).unwrap();
    let stored = || packs().map(|pack| pack.unwrap().metadata().unwrap().len()).sum::<u64>();
    lab.cut("skarv").unwrap();
    eventually("the link to be missed", || {
        lab.status("bergen").unwrap().peers.iter().all(|it| !it.connected)
    });
    let (second, before) = (edited(&model, 2, 100), stored());
    let saves = [archive(&second), archive(&edited(&second, 3, 1))];
    for save in &saves {
        fs::write(lab.mount("bergen").join("hull.3mf"), save).unwrap();
        seal(&lab, "bergen");
    }
    // A patch from the second version would be a kilobyte or two.
    eventually("the patch to be stored", || stored() > before + saves.concat().len() as u64 + 30 * KB);
    let bytes = cost(&lab, "skarv", || lab.heal("skarv").unwrap());
    assert!(bytes < plain_bytes / 3, "{bytes} bytes, and {plain_bytes} for the first version");
}

#[test]
fn a_patch_passes_through_the_primary_to_another_vessel() {
    if !privileged() {
        return;
    }
    let (lab, model) = (slow_fleet(&["skarv", "havsul"]), text(1, 1500));
    lab.cut_between("skarv", "havsul").unwrap();
    let plain_bytes = cost(&lab, "havsul", || save(&lab, "skarv", "hull.3mf", &model));
    let bytes = cost(&lab, "havsul", || save(&lab, "skarv", "hull.3mf", &edited(&model, 2, 200)));
    assert!(bytes < plain_bytes / 3, "{bytes} bytes, and {plain_bytes} for the whole file");
}

#[test]
fn a_large_archive_passes_through_the_primary_in_slices_and_resumes() {
    if !privileged() {
        return;
    }
    let (lab, model) = (fleet(Topology::new(["bergen", "skarv", "havsul"].map(Site::new))), text(1, 22_000));
    save(&lab, "skarv", "survey.zip", &model);
    converge(&lab);
    // New text all along, so that every slice's patch takes a while.
    let next = (2..).zip(model.chunks(2_000_000)).flat_map(|(seed, part)| edited(part, seed, 400));
    let next = archive(&Vec::from_iter(next));
    for vessel in ["skarv", "havsul"] {
        lab.stop(vessel).unwrap();
        lab.reshape(vessel, Link::new(4.0, 100, 0.0)).unwrap();
        lab.start(vessel).unwrap();
    }
    lab.cut_between("skarv", "havsul").unwrap();
    let moved = || [lab.wire("skarv").sent_bytes, lab.wire("havsul").received_bytes];
    let before = moved();
    fs::write(lab.mount("skarv").join("survey.zip"), &next).unwrap();
    for (site, part) in [("havsul", 500 * KB), ("bergen", 1000 * KB), ("skarv", 1500 * KB)] {
        eventually("another part", || moved()[1] - before[1] >= part);
        lab.kill(site).unwrap();
        lab.start(site).unwrap();
    }
    converge(&lab);
    assert!(fs::read(lab.mount("havsul").join("survey.zip")).unwrap() == next);
    for (after, before) in moved().into_iter().zip(before) {
        assert!(after - before < next.len() as u64, "{} bytes for a file of {}", after - before, next.len());
    }
}

#[test]
fn a_base_that_is_damaged_at_either_end_costs_only_bytes() {
    if !privileged() {
        return;
    }
    for damaged in ["bergen", "skarv"] {
        let (lab, model) = (slow_fleet(&["skarv"]), text(1, 600));
        save(&lab, "skarv", "hull.3mf", &model);
        converge(&lab);
        lab.cut("skarv").unwrap();
        lab.stop(damaged).unwrap();
        for pack in fs::read_dir(lab.data_dir(damaged).join("content/packs")).unwrap() {
            let pack = fs::File::options().write(true).open(pack.unwrap().path()).unwrap();
            pack.write_all_at(b"rot", 150 * KB).unwrap();
        }
        beyond_parity(&lab, damaged);
        lab.start(damaged).unwrap();
        let next = archive(&edited(&model, 2, 2));
        fs::write(lab.mount("skarv").join("hull.3mf"), &next).unwrap();
        lab.heal("skarv").unwrap();
        converge(&lab);
        assert!(fs::read(lab.mount("bergen").join("hull.3mf")).unwrap() == next);
    }
}

#[test]
fn a_file_that_is_broken_or_whose_base_the_sender_never_had_arrives_whole() {
    if !privileged() {
        return;
    }
    let (lab, model) = (slow_fleet(&["skarv"]), text(1, 400));
    save(&lab, "skarv", "broken.zip", &model);
    converge(&lab);
    let mut broken = archive(&edited(&model, 2, 2));
    broken[90_000..91_000].fill(0xff);
    broken.truncate(150_000);
    lab.cut("skarv").unwrap();
    fs::write(lab.mount("skarv").join("broken.zip"), &broken).unwrap();
    // Each site takes its own new file for the base of the other's.
    save(&lab, "skarv", "deck 1.3mf", &text(3, 400));
    save(&lab, "bergen", "deck 2.3mf", &text(4, 400));
    lab.heal("skarv").unwrap();
    converge(&lab);
    assert!(fs::read(lab.mount("bergen").join("broken.zip")).unwrap() == broken);
}
