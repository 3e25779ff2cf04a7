//! What is dropped, and when.

use hawser_model::{Body, Name};
use hawser_replica::Log;
use hawser_sim::history::{Act, Step};
use hawser_sim::shown::content;
use hawser_tree::storage::{Rows, Table};
use hawser_tree::{ConflictKind, Ino, Resolution};

use crate::story::*;

const DAY: i64 = 86_400;

/// A save that has not read another site's version keeps that, until this.
const DISMISS: Act = Act::DismissUnread;

impl Story {
    /// Every site that is there does all its chores, as often as it takes.
    fn tidy(self, sites: &[usize]) -> Self {
        let turns = sites.iter().cycle().take(3 * sites.len());
        turns.fold(self, |story, &site| {
            story.meet(site, BERGEN).step(Step::Tidy(site, 1000)).meet(site, BERGEN)
        })
    }

    fn tidy_all(self) -> Self {
        self.tidy(&[SKARV, TERNE, LUNDE, BERGEN])
    }

    /// Has all that is outlived forgotten. Unless it `has_swept`, Terne still has the log from before.
    pub fn forget(self, has_swept: bool) -> Self {
        let story = self.tidy(&[SKARV, TERNE, LUNDE]).tidy(&[BERGEN]).settle();
        if has_swept { story.tidy_all() } else { story }
    }

    fn on_day(self, day: i64) -> Self {
        (BERGEN..=LUNDE).fold(self, |story, site| story.step(Step::Skew(site, day * DAY)))
    }

    fn rows(&self, site: usize, table: Table) -> usize {
        self.0.rows(site).scan(table, &[], &[]).count()
    }
}

#[test]
fn history_stays_for_thirty_days_and_then_for_as_long_as_a_site_is_away() {
    let story = Story::after(&[write("f", "1"), write("f", "2"), write("g", "3")]);
    let story = story.at(BERGEN, &[write("f", "4"), rm("g")]).settle();
    let kept = |story: &Story| [Table::Versions, Table::Objects].map(|table| story.rows(SKARV, table));
    let all = kept(&story);

    let story =
        story.tidy_all().on_day(29).tidy(&[SKARV, TERNE, BERGEN]).on_day(400).tidy(&[SKARV, TERNE, BERGEN]);
    let holding_back = Log::new(story.0.rows(SKARV)).holding_back(hawser_model::Time::from_parts(1 << 40, 0));
    assert_eq!((kept(&story), holding_back), (all, vec![story.0.view(LUNDE).site()]));
    let story = story.on_day(29).tidy_all();
    assert_eq!(kept(&story), all);
    let story = story.on_day(31).tidy_all();
    assert_eq!(kept(&story), [0, all[1] - 1]);
    story.settle().ends_with(&["f=4"], &[]);
}

#[test]
fn saves_deletes_and_settled_conflicts_leave_nothing_behind() {
    let mut story = Story::after(&[write("f", "0")]).step(Step::KeepNothing);
    let mut sizes = Vec::new();
    for round in 0..4 {
        let text = |who| format!("{who}{round}");
        story = story.at(SKARV, &[write("f", &text("s")), write("scratch", &text("x"))]);
        story = story.at(TERNE, &[write("f", &text("t"))]).commit(&[SKARV, TERNE]);
        story = story
            .at(LUNDE, &[mv("f (conflict from Terne)", "f"), rm("scratch"), DISMISS])
            .settle()
            .tidy_all()
            .settle();
        let tables = [Table::Objects, Table::Versions, Table::Log, Table::Commits, Table::Origins];
        sizes.push(tables.map(|table| story.rows(TERNE, table)));
        let view = story.0.view(TERNE);
        let file = view.lookup(Ino::ROOT, &Name::new("f").unwrap()).unwrap().seen.object;
        assert!(!view.object(file).unwrap().has_forked());
    }
    assert!(sizes.iter().all(|size| *size == sizes[0]), "{sizes:?}");

    // An idle fleet has nothing more to say.
    let csn = Log::new(story.0.rows(BERGEN)).csn();
    assert_eq!(Log::new(story.tidy_all().0.rows(BERGEN)).csn(), csn);
}

#[test]
fn a_conflict_is_of_the_same_kind_after_its_other_side_is_forgotten() {
    let story = Story::after(&[write("f", "0")]).step(Step::KeepNothing);
    let story = story.at(SKARV, &[write("f", "s")]).at(TERNE, &[write("f", "t")]).commit(&[SKARV, TERNE]);
    let story = story.at(LUNDE, &[rm("f (conflict from Terne)")]).settle();
    let story = story.at(SKARV, &[mv("f", "g")]).at(TERNE, &[write("g", "new")]).commit(&[TERNE, SKARV]);
    let kinds = |story: &Story| Vec::from_iter(story.0.view(LUNDE).conflicts().iter().map(|it| it.kind));
    assert_eq!(kinds(&story), [ConflictKind::SameName]);
    assert_eq!(kinds(&story.tidy_all().settle()), [ConflictKind::SameName]);
}

#[test]
fn a_site_that_still_shows_an_old_version_does_not_let_it_be_forgotten() {
    let story = Story::after(&[write("f", "1")]).step(Step::KeepNothing).at(BERGEN, &[write("f", "2")]);
    let story =
        story.step(Step::Talk(SKARV, BERGEN)).step(Step::Tidy(SKARV, 1000)).step(Step::Talk(SKARV, BERGEN));
    story.tidy(&[TERNE, LUNDE, BERGEN]).step(Step::Talk(SKARV, BERGEN)).shows(SKARV, &["f=1"]);
}

#[test]
fn a_restored_site_keeps_what_it_saves_on_forgotten_files() {
    let story = Story::after(&[write("f", "1"), write("g", "2"), write("h", "3")]).step(Step::KeepNothing);
    let story = story.step(Step::Backup(SKARV)).at(BERGEN, &[write("f", "4"), rm("g"), rm("h")]).settle();
    let story = story.tidy_all().step(Step::Restore(SKARV));
    let story =
        story.at(SKARV, &[write("f", "5"), write("g", "6"), mv("h", "i"), Act::Mkdir("own".into())]).settle();
    let recovered = story.0.shown(BERGEN).nodes().find(|node| node.path.starts_with("Recovered/")).unwrap();
    assert_eq!(recovered.item.attrs.mode, 0o600);
    let path = recovered.path.clone();
    story.ends_with(
        &["Recovered/", &format!("{path}=6"), "f=4", "f (conflict from Skarv)=5", "i=3", "own/"],
        &["edit-edit f: Skarv", &format!("recovered {path}: Skarv")],
    );
}

/// `site` is restored, and shows `gone`, which the fleet has deleted and forgotten. Others have swept their logs, or not yet.
fn restored_with_a_forgotten_file(site: usize, has_swept: bool) -> Story {
    let story = Story::after(&[write("gone", "1"), write("other", "2")]).step(Step::KeepNothing).settle();
    let story = story.step(Step::Backup(site)).at(LUNDE, &[rm("gone")]).settle();
    story.forget(has_swept).step(Step::Restore(site))
}

#[test]
fn a_forgotten_file_that_is_moved_over_another_is_saved_again() {
    for (site, has_swept) in [(SKARV, true), (SKARV, false), (BERGEN, true)] {
        let moved = || restored_with_a_forgotten_file(site, has_swept).begin(site, &[mv("gone", "other")]);
        moved().meet(site, TERNE).settle().shows(TERNE, &["other=1"]);
        moved().at(site, &[]).meet(site, TERNE).settle().shows(TERNE, &["other=1"]);
        let story = moved().at(site, &[]).step(Step::Restart(site)).step(Step::Talk(TERNE, site));
        story.settle().shows(TERNE, &["other=1"]).tidy_all().settle().shows(TERNE, &["other=1"]);
    }
}

#[test]
fn a_forgotten_copy_that_is_kept_in_place_of_its_original_is_saved_again() {
    let story = Story::after(&[write("f", "0")]).step(Step::KeepNothing);
    let story = story.at(SKARV, &[write("f", "s")]).at(TERNE, &[write("f", "t")]).commit(&[SKARV, TERNE]);
    let story = story.step(Step::Backup(SKARV)).at(LUNDE, &[rm("f (conflict from Terne)")]).settle();
    let story = story.tidy_all().step(Step::Restore(SKARV)).at(SKARV, &[rm("f")]).settle();
    // Lunde had chosen the other side, so both stay.
    story.shows(BERGEN, &["f=s", "f (conflict from Terne)=t"]);
}

#[test]
fn a_move_that_a_backup_had_yet_to_send_does_not_bring_a_forgotten_file_back() {
    for has_swept in [true, false] {
        let story = Story::after(&[write("f", "1")]).step(Step::KeepNothing).at(SKARV, &[mv("f", "g")]);
        let story = story.step(Step::Backup(SKARV)).settle().at(LUNDE, &[rm("g")]).settle();
        story.forget(has_swept).step(Step::Restore(SKARV)).meet(SKARV, TERNE).settle().ends_with(&[], &[]);
    }
}

#[test]
fn a_forgotten_file_that_is_saved_again_stays_as_private_as_its_directory_was() {
    let story = Story::after(&[mkdir("d"), Act::Chmod("d".into(), 0o700), write("d/f", "1")]);
    let story = story.step(Step::KeepNothing).step(Step::Backup(SKARV));
    let story = story.at(BERGEN, &[rm("d/f"), Act::Chmod("d".into(), 0o755)]).settle().tidy_all();
    let story = story.step(Step::Restore(SKARV)).at(SKARV, &[mv("d/f", "d/g")]).settle();
    let file = story.0.shown(BERGEN).nodes().find(|node| node.path == "d/g").unwrap();
    assert_eq!(file.item.attrs.mode & 0o077, 0);
}

#[test]
fn a_clock_that_is_wrong_for_a_while_neither_holds_history_nor_drops_it_early() {
    for (site, days) in [(SKARV, 365), (SKARV, -365), (BERGEN, -365)] {
        let story = Story::after(&[write("f", "1")]).tidy_all().step(Step::Skew(site, days * DAY));
        let story = story.at(site, &[write("f", "2"), DISMISS]).settle().tidy_all().on_day(0).tidy_all();
        let story =
            story.at(BERGEN, &[write("f", "3"), DISMISS]).settle().on_day(1).tidy_all().on_day(29).tidy_all();
        assert_eq!(story.rows(SKARV, Table::Versions), 2, "{days} days at site {site}");
        assert_eq!(story.on_day(32).tidy_all().rows(SKARV, Table::Versions), 0, "{days} days at site {site}");
    }
}

#[test]
fn a_primary_whose_clock_jumps_ahead_drops_nothing_early() {
    let story = Story::after(&[write("f", "1")]).at(BERGEN, &[write("f", "2")]).settle();
    let story = story.tidy_all().on_day(2).tidy_all();
    let story = story.step(Step::Jump(BERGEN, 367 * DAY)).tidy_all().step(Step::Jump(BERGEN, 2 * DAY));
    let story = story.on_day(29).tidy_all();
    assert_eq!(story.rows(SKARV, Table::Versions), 1);
    assert_eq!(story.on_day(31).tidy_all().rows(SKARV, Table::Versions), 0);
}

#[test]
fn a_primary_whose_clock_has_been_ahead_goes_on_reclaiming() {
    let story = Story::after(&[write("f", "1")]).step(Step::Skew(BERGEN, 365 * DAY));
    let story = story.at(BERGEN, &[write("f", "2")]).settle().tidy_all().on_day(0).tidy_all();
    assert_eq!(story.rows(SKARV, Table::Versions), 1);
    assert_eq!(story.on_day(31).tidy_all().rows(SKARV, Table::Versions), 0);
}

#[test]
fn a_file_that_is_kept_open_holds_nothing_back_and_its_save_is_kept() {
    let story = Story::after(&[write("f", "1"), write("g", "2")]).step(Step::KeepNothing);
    let story = story.step(Step::Do(SKARV, 1, Act::Open("f".into()))).step(Step::Do(
        SKARV,
        1,
        Act::Close("3".into()),
    ));
    let story = story.step(Step::Do(SKARV, 0, DISMISS));
    let story = story.at(BERGEN, &[write("f", "4"), write("g", "5")]).tidy_all();
    assert_eq!(story.rows(BERGEN, Table::Versions), 0);
    story
        .shows(SKARV, &["f=3", "g=5"])
        .settle()
        .ends_with(&["f=4", "f (conflict from Skarv)=3", "g=5"], &["edit-edit f: Skarv"]);
}

#[test]
fn a_file_that_was_open_on_a_backup_is_shown_once_though_its_earlier_version_is_forgotten() {
    let story = Story::after(&[write("f", "1")]).step(Step::KeepNothing);
    let story =
        story.begin(SKARV, &[Act::Open("f".into()), Act::Close("2".into())]).step(Step::Backup(SKARV));
    story
        .settle()
        .tidy_all()
        .step(Step::Restore(SKARV))
        .step(Step::Seal(SKARV))
        .settle()
        .ends_with(&["f=2"], &[]);
}

/// Skarv comes back from a backup whose files have all been saved over since, and has the log but no new bytes.
fn restored_with_forgotten_versions() -> Story {
    let files = |text: &str| {
        ["edited", "moved", "removed", "untouched"].map(|name| write(name, &format!("{text} {name}")))
    };
    let story = Story::after(&files("old")).step(Step::KeepNothing).step(Step::Backup(SKARV));
    let story = story.at(BERGEN, &files("new")).settle().tidy_all();
    story.step(Step::Restore(SKARV)).step(Step::Talk(SKARV, BERGEN))
}

#[test]
fn a_restored_site_shows_forgotten_versions_until_their_successors_land() {
    let story = restored_with_forgotten_versions();
    assert_eq!(Log::new(story.0.rows(SKARV)).csn(), Log::new(story.0.rows(BERGEN)).csn());
    story
        .shows(
            SKARV,
            &["edited=old edited", "moved=old moved", "removed=old removed", "untouched=old untouched"],
        )
        .step(Step::Fetch(SKARV, BERGEN, 0b1000))
        .step(Step::Land(SKARV))
        .shows(
            SKARV,
            &["edited=old edited", "moved=old moved", "removed=old removed", "untouched=new untouched"],
        );
}

#[test]
fn a_forgotten_version_that_is_still_shown_can_be_changed_like_any_other() {
    restored_with_forgotten_versions()
        .at(SKARV, &[write("edited", "skarv"), mv("moved", "aside"), rm("removed")])
        .shows(SKARV, &["edited=skarv", "aside=old moved", "untouched=old untouched"])
        .settle()
        .shows(
            SKARV,
            &[
                "edited=new edited",
                "edited (conflict from Skarv)=skarv",
                "aside=new moved",
                "removed=new removed",
                "untouched=new untouched",
            ],
        );
}

/// Terne is restored to when it had a copy. The fleet has since done `meanwhile` to that, and has forgotten the version.
fn on_forgotten_copy(meanwhile: Act, aboard: Act) -> Story {
    let story = Story::after(&[write("f", "0")]).step(Step::KeepNothing);
    let story = story.at(SKARV, &[write("f", "s")]).at(TERNE, &[write("f", "t")]).commit(&[SKARV, TERNE]);
    let story =
        story.step(Step::Backup(TERNE)).at(BERGEN, &[meanwhile, DISMISS]).settle().tidy_all().settle();
    story.step(Step::Restore(TERNE)).at(TERNE, &[aboard]).settle()
}

#[test]
fn what_is_done_to_a_forgotten_copy_is_not_done_to_its_original() {
    let copy = "f (conflict from Terne)";
    on_forgotten_copy(rm(copy), mv(copy, "crew")).ends_with(&["f=s", "crew=t"], &[]);
    on_forgotten_copy(rm(copy), rm(copy)).ends_with(&["f=s"], &[]);
    for meanwhile in [rm(copy), write(copy, "b")] {
        for aboard in [mv(copy, "crew"), Act::Chmod(copy.into(), 0o666)] {
            let story = on_forgotten_copy(meanwhile.clone(), aboard);
            let file = story.0.view(BERGEN).lookup(Ino::ROOT, &Name::new("f").unwrap()).unwrap();
            assert_eq!(file.attrs.mode, 0o644);
        }
    }
}

#[test]
fn a_version_that_was_replaced_unread_stays_until_its_record_is_closed_even_if_its_file_is_deleted() {
    for last in [write("f", "3"), rm("f")] {
        let story = Story::after(&[write("f", "1")]).step(Step::KeepNothing);
        let before = story.rows(TERNE, Table::Objects) - usize::from(last == rm("f"));
        let story = story.at(SKARV, &[write("f", "2"), last]).settle().forget(true);
        let records = Vec::from_iter(story.0.view(TERNE).lasting_unread());
        assert_eq!((records.len(), story.rows(TERNE, Table::Versions)), (1, 1));
        assert_eq!(story.0.view(TERNE).content_of(records[0].version).map(|it| it.size), Some(1));

        let story = story.at(TERNE, &[DISMISS]).settle().forget(true);
        assert_eq!([Table::Versions, Table::Objects].map(|table| story.rows(SKARV, table)), [0, before]);
    }
}

#[test]
fn a_file_keeps_all_its_records_open() {
    let mut story = Story::after(&[write("f", "0")]).step(Step::KeepNothing);
    for turn in 1..=135 {
        story = story.at([BERGEN, SKARV][turn % 2], &[write("f", &turn.to_string())]).meet(BERGEN, SKARV);
    }
    let story = story.settle().forget(true);
    assert_eq!(
        (story.0.view(TERNE).lasting_unread().count(), story.rows(TERNE, Table::Versions)),
        (135, 135)
    );
}

#[test]
fn whoever_has_only_kept_a_side_is_not_called_its_writer_once_the_first_save_is_forgotten() {
    let resolve = |how| [Act::Resolve("f".into(), Resolution::ALL.iter().position(|it| *it == how).unwrap())];
    for before in [&[write("f", "old")][..], &[]] {
        let race = Race { before, skarv: &[write("f", "skarv")], terne: &[write("f", "terne")] };
        let story = race.skarv_first().at(BERGEN, &resolve(Resolution::KeepCopy));
        let story =
            story.at(LUNDE, &resolve(Resolution::KeepOriginal)).settle().at(BERGEN, &[DISMISS]).settle();
        let story = story.tidy_all().on_day(31).tidy_all().tidy_all().settle();
        assert_eq!(story.rows(SKARV, Table::Versions), 0);
        for view in (BERGEN..=LUNDE).map(|site| story.0.view(site)) {
            let copy = view.conflicts().into_iter().find(|it| it.copy_path.is_some()).unwrap();
            let writer = view.member(view.author_of(&copy).site).unwrap().name.to_string().to_lowercase();
            assert_eq!(view.stat(copy.ino).unwrap().body, Body::File(content(&writer)));
        }
    }
}
