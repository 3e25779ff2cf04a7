//! Replay does each tentative operation a bounded number of times, so a return's work grows only as its logs do.

use hawser_model::{AttrChange, Time};
use hawser_tree::Call;

use crate::bench::Counted;

/// Asserts that ten times the work at two sites takes the vessel at most twelve times the reads. `work` is told whether it is aboard.
fn assert_linear(before: impl Fn(&mut Counted, usize), work: impl Fn(&mut Counted, bool, usize)) {
    let [few, many] = [200, 2_000].map(|count| {
        let [mut shore, mut vessel] = Counted::pair();
        (0..count).for_each(|n| before(&mut shore, n));
        vessel.meet(&mut shore);
        for n in 0..count {
            work(&mut shore, false, n);
            work(&mut vessel, true, n);
        }
        vessel.count_anew();
        vessel.talk(&mut shore);
        let reads = vessel.reads;
        vessel.meet(&mut shore);
        assert_eq!(vessel.view().totals().digest, shore.view().totals().digest);
        reads
    });
    assert!(many <= 12 * few, "{few} rows became {many}");
}

fn one_file(site: &mut Counted, n: usize) {
    if n == 0 {
        site.write("position", "start");
    }
}

fn save(site: &mut Counted, is_aboard: bool, n: usize) {
    site.write("position", &format!("{is_aboard} {n}"));
}

fn set(site: &mut Counted, change: AttrChange) {
    site.call(Call::SetAttrs { ino: site.find("position").unwrap(), changes: vec![change], atime: None });
}

fn chmod(site: &mut Counted, n: usize) {
    set(site, AttrChange::Mode(0o600 + n as u16 % 2 * 0o40));
}

#[test]
fn both_sites_rewrite_a_file_unread() {
    assert_linear(one_file, save);
}

#[test]
fn the_vessel_changes_its_mode_first() {
    assert_linear(one_file, |site, is_aboard, n| {
        if is_aboard && n == 0 {
            chmod(site, n);
        }
        save(site, is_aboard, n);
    });
}

#[test]
fn both_change_its_mode_with_each_save() {
    assert_linear(one_file, |site, is_aboard, n| {
        save(site, is_aboard, n);
        chmod(site, n);
    });
}

#[test]
fn both_replace_it_by_a_rename() {
    assert_linear(one_file, |site, is_aboard, n| {
        site.write("position.new", &format!("{is_aboard} {n}"));
        site.rename("position.new", "position");
    });
}

#[test]
fn the_office_only_touches_it() {
    assert_linear(one_file, |site, is_aboard, n| match is_aboard {
        true => save(site, is_aboard, n),
        false => set(site, AttrChange::Mtime(Time(n as i128))),
    });
}

fn folders(site: &mut Counted, n: usize) {
    if n == 0 {
        site.mkdir("top");
    }
    ["a", "b", "c"].iter().for_each(|name| site.mkdir(&format!("top/{name}{n}")));
}

#[test]
fn both_move_folders_into_each_other() {
    assert_linear(folders, |site, is_aboard, n| {
        let [inner, outer] = if is_aboard { ["a", "b"] } else { ["b", "a"] };
        site.rename(&format!("top/{inner}{n}"), &format!("top/{outer}{n}/inner"));
    });
}

#[test]
fn the_office_moves_the_folders_that_the_vessel_fills_beneath_one_that_it_has_renamed() {
    assert_linear(folders, |site, is_aboard, n| {
        if is_aboard && n == 0 {
            site.rename("top", "renamed");
        }
        let [top, inner, outer] = if is_aboard { ["renamed", "a", "b"] } else { ["top", "b", "c"] };
        site.rename(&format!("{top}/{inner}{n}"), &format!("{top}/{outer}{n}/inner"));
    });
}
