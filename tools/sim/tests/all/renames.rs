//! A rename holds whole or not at all, and a backup is a file of its own.

use hawser_model::{Name, NameRules};
use hawser_sim::history::Act;
use hawser_sim::shown::describe;
use hawser_tree::{Ino, Reader};

use crate::story::*;

fn drawings() -> [Act; 2] {
    [write("draft", "new"), write("hull", "issued")]
}

fn save_with_backup(text: &str) -> [Act; 3] {
    [write("t", text), mv("hull", "hull.bak"), mv("t", "hull")]
}

#[test]
fn a_skipped_move_replaces_nothing() {
    for over in [vec![mv("draft", "hull")], vec![rm("hull"), mv("draft", "hull")]] {
        let race = Race { before: &drawings(), skarv: &[mv("draft", "filed")], terne: &over };
        race.skarv_first().ends_with(
            &["filed=new", "hull=issued"],
            &["move-move filed: Terne wanted hull", "move-replace hull: Terne"],
        );
        race.terne_first().ends_with(&["hull=new"], &["move-move hull: Skarv wanted filed"]);
    }
}

#[test]
fn nor_does_it_bring_back_what_another_site_had_deleted() {
    Race { before: &drawings(), skarv: &[mv("draft", "filed"), rm("hull")], terne: &[mv("draft", "hull")] }
        .skarv_first()
        .ends_with(&["filed=new"], &["move-move filed: Terne wanted hull"]);
}

#[test]
fn two_sites_that_make_the_same_move_replace_the_file() {
    Race { before: &drawings(), skarv: &[mv("draft", "hull")], terne: &[mv("draft", "hull")] }
        .either_way_ends_with(&["hull=new"], &[]);
}

#[test]
fn a_save_under_another_spelling_commutes_with_a_move_and_with_a_delete() {
    for order in [[SKARV, TERNE], [TERNE, SKARV]] {
        let against = |act| {
            let story = Story::with_names(NameRules::Windows, &[write("Bid", "draft")]).at(SKARV, &[act]);
            story.at(TERNE, &[write("t", "final"), mv("t", "bid")]).commit(&order)
        };
        against(mv("Bid", "sent")).ends_with(&["sent=final"], &[]);
        against(rm("Bid")).ends_with(&["bid=final"], &["edit-delete bid: Skarv"]);
    }
}

#[test]
fn a_backup_that_is_renamed_keeps_its_bytes() {
    for order in [[SKARV, TERNE], [TERNE, SKARV]] {
        let story = Story::after(&[write("hull", "a")]).at(BERGEN, &save_with_backup("b")).settle();
        let story = story.at(SKARV, &[mv("hull.bak", "rescued")]).at(TERNE, &save_with_backup("c"));
        story
            .commit(&order)
            .ends_with(&["hull=c", "hull.bak=b", "rescued=a"], &["move-delete rescued: Terne"]);
    }
}

#[test]
fn a_file_that_gets_a_backups_name_keeps_its_history() {
    let story = Story::after(&[write("hull", "a")]).at(SKARV, &[write("hull", "b")]).settle();
    let story = story.at(SKARV, &[mv("hull", "hull.old")]).at(SKARV, &[mv("hull.old", "hull.bak")]).settle();
    let view = story.0.view(BERGEN);
    let file = view.lookup(Ino::ROOT, &Name::new("hull.bak").unwrap()).unwrap();
    let versions = view.versions(file.seen, Reader { uid: 0, groups: &[] });
    let mut texts = Vec::from_iter(versions.map(|it| describe(&it.version.body)));
    texts.dedup();
    assert_eq!(texts, ["=b", "=a"]);
}

/// Terne renames `hull` to `hull.old`, unaware of Skarv's `acts`. Only its owner may enter `private`.
fn backups_against(acts: &[Act]) -> [Story; 2] {
    let before =
        [mkdir("private"), chmod("private", 0o700), mkdir("open"), write("hull", "a"), chmod("hull", 0o644)];
    let race = Race { before: &before, skarv: acts, terne: &[mv("hull", "hull.old")] };
    [race.skarv_first(), race.terne_first()]
}

fn chmod(path: &str, mode: u16) -> Act {
    Act::Chmod(path.into(), mode)
}

fn mode_of_backup(story: &Story) -> u16 {
    story.0.view(LUNDE).lookup(Ino::ROOT, &Name::new("hull.old").unwrap()).unwrap().attrs.mode
}

#[test]
fn a_backup_is_closed_if_its_file_has_been_put_away_meanwhile() {
    let put_away = [mv("hull", "private/hull")];
    let in_two_steps = [mv("hull", "open/hull"), mkdir("open/d"), mv("open/hull", "private/hull")];
    for story in backups_against(&put_away).into_iter().chain(backups_against(&in_two_steps)) {
        assert_eq!(mode_of_backup(&story), 0o600);
        let story = story.at(TERNE, &[chmod("hull.old", 0o664)]).settle();
        let story = story.at(SKARV, &[mv("private/hull", "private/keel")]).settle();
        assert_eq!(mode_of_backup(&story), 0o664);
    }
}

#[test]
fn whoever_knows_of_a_backup_closes_only_the_file_that_they_name() {
    for later in [mv("open/hull", "private/hull"), chmod("open/hull", 0o600)] {
        for story in backups_against(&[mv("hull", "open/hull")]) {
            assert_eq!(mode_of_backup(&story.at(SKARV, std::slice::from_ref(&later)).settle()), 0o644);
        }
    }
}
