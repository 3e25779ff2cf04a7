//! Programs that hold a file, or an old copy of it, while another site changes it.
//!
//! The test's own process is the editor. Everyone else is a shell, which has read nothing before.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};

use hawser_e2e::{Lab, PATIENCE, converge, eventually, fleet_of, listing, noise, privileged, sh};

/// Two sites that both have `hull.dwg`.
fn two_sites() -> Option<Lab> {
    let lab = privileged().then(|| fleet_of(&["shore", "vessel"]))?;
    from_shore(&lab, "echo old > hull.dwg");
    Some(lab)
}

/// Waits for the change to arrive, without the editor looking at it.
fn from_shore(lab: &Lab, script: &str) {
    sh(lab.mount("shore"), script);
    lab.settle(PATIENCE).unwrap();
}

#[track_caller]
fn assert_ends_with(lab: &Lab, tree: &[&str]) {
    converge(lab);
    assert_eq!(listing(lab.mount("shore")), tree);
    assert_eq!(lab.conflicts("shore").unwrap().len(), tree.len() - 1);
}

const BOTH_VERSIONS: [&str; 2] = ["hull (conflict from shore).dwg = unseen", "hull.dwg = mine"];

#[test]
fn an_open_handle_keeps_its_version_when_another_site_changes_the_file() {
    let Some(lab) = two_sites() else { return };
    let (ashore, aboard) = (lab.mount("shore").join("model"), lab.mount("vessel").join("model"));
    let changes = ["echo new > model", "echo new > tmp; mv tmp model", "rm model"];
    for (seed, change) in (0..).zip(changes) {
        let old = noise(seed, 3 << 20);
        fs::write(&ashore, &old).unwrap();
        lab.settle(PATIENCE).unwrap();
        let mut handle = File::open(&aboard).unwrap();
        let mut read = vec![0; 1000];
        handle.read_exact(&mut read).unwrap();

        from_shore(&lab, change);
        assert_eq!(fs::read(&aboard).ok(), fs::read(&ashore).ok(), "a new open sees `{change}`");
        assert_eq!(handle.metadata().unwrap().len(), old.len() as u64, "after `{change}`");
        handle.read_to_end(&mut read).unwrap();
        assert!(read == old, "the old handle read other bytes after `{change}`");
    }
}

#[test]
fn a_save_through_an_old_handle_keeps_the_unseen_version() {
    let Some(lab) = two_sites() else { return };
    let handle = File::options().read(true).write(true).open(lab.mount("vessel").join("hull.dwg")).unwrap();
    from_shore(&lab, "echo unseen > hull.dwg");
    handle.write_all_at(b"mine", 0).and_then(|()| handle.sync_all()).unwrap();
    drop(handle);
    assert_ends_with(&lab, &BOTH_VERSIONS);
}

#[test]
fn a_save_through_an_old_handle_brings_back_a_file_deleted_elsewhere() {
    let Some(lab) = two_sites() else { return };
    let handle = File::options().write(true).open(lab.mount("vessel").join("hull.dwg")).unwrap();
    from_shore(&lab, "rm hull.dwg");
    handle.write_all_at(b"mine", 0).and_then(|()| handle.sync_all()).unwrap();
    drop(handle);
    converge(&lab);
    assert_eq!(listing(lab.mount("shore")), ["hull.dwg = mine"]);
}

#[test]
fn a_save_through_an_open_handle_follows_a_rename_elsewhere() {
    let Some(lab) = two_sites() else { return };
    let handle = File::options().write(true).open(lab.mount("vessel").join("hull.dwg")).unwrap();
    from_shore(&lab, "mkdir done; mv hull.dwg done/keel.dwg");
    handle.write_all_at(b"mine", 0).and_then(|()| handle.sync_all()).unwrap();
    drop(handle);
    assert_ends_with(&lab, &["done/keel.dwg = mine"]);
}

/// The editor loads the drawing and closes it, another version arrives, and the editor saves.
fn stale_editor(save: fn(&std::path::Path) -> std::io::Result<()>) {
    let Some(lab) = two_sites() else { return };
    let drawing = lab.mount("vessel").join("hull.dwg");
    fs::read(&drawing).unwrap();
    from_shore(&lab, "echo unseen > hull.dwg");
    save(&drawing).unwrap();
    assert_eq!(sh(lab.mount("vessel"), "cat hull.dwg"), "mine", "the save takes the name at once");
    assert_ends_with(&lab, &BOTH_VERSIONS);
}

#[test]
fn a_stale_editor_that_saves_in_place_keeps_the_unseen_version() {
    stale_editor(|drawing| fs::write(drawing, "mine"));
}

#[test]
fn a_stale_editor_that_renames_over_keeps_the_unseen_version() {
    stale_editor(|drawing| {
        fs::write(drawing.with_extension("tmp"), "mine")?;
        fs::rename(drawing.with_extension("tmp"), drawing)
    });
}

#[test]
fn a_stale_editor_that_moves_the_original_aside_keeps_the_unseen_version() {
    stale_editor(|drawing| {
        fs::write(drawing.with_extension("tmp"), "mine")?;
        fs::rename(drawing, drawing.with_extension("old"))?;
        fs::rename(drawing.with_extension("tmp"), drawing)?;
        fs::remove_file(drawing.with_extension("old"))
    });
}

#[test]
fn a_stale_editor_that_unlinks_first_keeps_the_unseen_version() {
    stale_editor(|drawing| fs::remove_file(drawing).and_then(|()| fs::write(drawing, "mine")));
}

#[test]
fn an_editor_that_reloads_makes_no_conflict() {
    let Some(lab) = two_sites() else { return };
    let drawing = lab.mount("vessel").join("hull.dwg");
    fs::read(&drawing).unwrap();
    from_shore(&lab, "echo seen > hull.dwg");
    assert_eq!(fs::read(&drawing).unwrap(), b"seen\n");
    fs::write(&drawing, "mine").unwrap();
    assert_ends_with(&lab, &["hull.dwg = mine"]);
}

#[test]
fn an_append_replaces_nothing_unseen_and_with_o_sync_is_a_save() {
    let Some(lab) = two_sites() else { return };
    let drawing = |site| lab.mount(site).join("hull.dwg");
    fs::read(drawing("vessel")).unwrap();
    from_shore(&lab, "printf unseen > hull.dwg");
    let mut log = File::options().append(true).custom_flags(libc::O_SYNC).open(drawing("vessel")).unwrap();
    log.write_all(b" and mine").unwrap();
    eventually("the open file's line arrives", || fs::read(drawing("shore")).unwrap() == b"unseen and mine");
    assert_ends_with(&lab, &["hull.dwg = unseen and mine"]);
}

#[test]
fn a_write_with_o_sync_is_a_save_whether_or_not_it_goes_through_the_kernels_cache() {
    let Some(lab) = two_sites() else { return };
    for (name, read) in [("written", false), ("updated", true)] {
        let mut options = File::options();
        options.read(read).write(true).create(true).custom_flags(libc::O_SYNC);
        let mut file = options.open(lab.mount("vessel").join(name)).unwrap();
        file.write_all(b"mine").unwrap();
        let arrived = || fs::read(lab.mount("shore").join(name)).is_ok_and(|bytes| bytes == b"mine");
        eventually("the open file's bytes arrive", arrived);
    }
}

#[test]
fn two_editors_that_keep_saving_make_one_copy_between_them() {
    let Some(lab) = two_sites() else { return };
    let drawing = |site| lab.mount(site).join("hull.dwg");
    for site in ["shore", "vessel"] {
        fs::read(drawing(site)).unwrap();
    }
    for round in 1..=5 {
        for site in ["shore", "vessel"] {
            fs::write(drawing(site), format!("{site} {round}")).unwrap();
            lab.settle(PATIENCE).unwrap();
        }
    }
    assert_ends_with(&lab, &["hull (conflict from shore).dwg = shore 5", "hull.dwg = vessel 5"]);
}

#[test]
fn other_sites_see_nothing_half_written_until_fsync_or_the_last_close() {
    let Some(lab) = two_sites() else { return };
    let aboard = || listing(lab.mount("vessel"));
    let mut changed = File::create(lab.mount("shore").join("hull.dwg")).unwrap();
    let mut new = File::create(lab.mount("shore").join("new")).unwrap();
    // A shell closes a duplicate like this before the program has written anything.
    drop((changed.try_clone(), new.try_clone()));
    changed.write_all(b"half").and_then(|()| new.write_all(b"half")).unwrap();
    drop((changed.try_clone(), new.try_clone()));

    // Longer than any draft is kept back by a timer. Work done after that passes the open files.
    std::thread::sleep(std::time::Duration::from_secs(3));
    sh(lab.mount("shore"), "echo 1 > later");
    eventually("the later work", || lab.mount("vessel").join("later").exists());
    assert_eq!(lab.status("vessel").unwrap().incoming_bytes, 0);
    assert_eq!(aboard(), ["hull.dwg = old", "later = 1"]);

    changed.sync_all().unwrap();
    eventually("the synced file", || sh(lab.mount("vessel"), "cat hull.dwg") != "old\n");
    assert_eq!(aboard(), ["hull.dwg = half", "later = 1"]);

    new.write_all(b" and half").unwrap();
    drop(new);
    eventually("the closed file", || lab.mount("vessel").join("new").exists());
    assert_eq!(aboard(), ["hull.dwg = half", "later = 1", "new = half and half"]);
}

#[test]
fn what_the_kernel_had_cached_gives_way_to_another_sites_changes() {
    let Some(lab) = two_sites() else { return };
    let aboard = lab.mount("vessel");
    from_shore(&lab, "mkdir dir; echo 1 > dir/inner; echo 2 > doomed; echo 3 > mode; ln -s doomed link");
    listing(&aboard);
    assert!(!aboard.join("new").exists());

    let same_size_and_time = "touch -r hull.dwg new; echo NEW > hull.dwg; touch -r new hull.dwg";
    from_shore(
        &lab,
        &format!("{same_size_and_time}; mv dir moved; rm doomed; chmod 600 mode; ln -sfn mode link"),
    );
    assert!(
        aboard.join("new").exists() && !aboard.join("doomed").exists() && !aboard.join("dir/inner").exists()
    );
    assert_eq!(fs::metadata(aboard.join("mode")).unwrap().mode() & 0o777, 0o600);
    assert_eq!(listing(&aboard), ["hull.dwg = NEW", "link = 3", "mode = 3", "moved/inner = 1", "new = "]);
}

#[test]
fn a_read_counts_although_another_program_has_just_read_the_same_pages() {
    let Some(lab) = two_sites() else { return };
    let mut editor = hawser_e2e::Program::start(lab.mount("vessel"));
    editor.run("open('hull.dwg').read()");
    from_shore(&lab, "echo seen > hull.dwg");
    editor.run("file = open('hull.dwg')");
    sh(lab.mount("vessel"), "cat hull.dwg");
    editor.run("file.read(); file.close(); file = open('hull.dwg', 'w'); file.write('mine'); file.close()");
    assert_ends_with(&lab, &["hull.dwg = mine"]);
}

#[test]
fn opening_the_new_version_without_reading_it_is_not_seeing_it() {
    let ways = [
        "open('hull.dwg', 'r+').close(); file = open('hull.dwg', 'w')",
        "open('hull.dwg', 'r').close(); file = open('hull.dwg', 'w')",
        "file = open('hull.dwg', 'r+'); file.truncate(0)",
        "file = open('hull.dwg', 'a'); file.truncate(0)",
        "file = open('hull.dwg', 'a+'); os.write(file.fileno(), b'more'); file.truncate(0)",
    ];
    for way in ways {
        let Some(lab) = two_sites() else { return };
        let mut editor = hawser_e2e::Program::start(lab.mount("vessel"));
        editor.run("open('hull.dwg').read()");
        from_shore(&lab, "echo unseen > hull.dwg");
        editor.run(&format!("{way}; file.write('mine'); file.close()"));
        assert_ends_with(&lab, &BOTH_VERSIONS);
    }
}
