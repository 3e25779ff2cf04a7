//! Fresh saves that are shown ahead of the log.

use hawser_model::{Time, codec};
use hawser_replica::{Command, Log, Unwinding, execute};
use hawser_sim::history::{Act, SiteIndex, Step};
use hawser_sim::shown::Tree;
use hawser_tree::storage::Txn;
use hawser_tree::{Previews, View};

use crate::story::*;

impl Story {
    /// The latest change at one site reaches the other with its bytes, and no entry does.
    fn preview(self, from: SiteIndex, to: SiteIndex) -> Self {
        self.step(Step::Preview(from, to, 0, true))
    }

    fn mode_aboard(&self, folder: &str) -> u16 {
        let d = self.0.shown(SKARV).find("d").unwrap().item.clone();
        let id = if folder.is_empty() { d.place.parent } else { d.seen.object };
        self.0.view(SKARV).object(id).unwrap().trunk().attrs.mode
    }
}

#[test]
fn a_save_shows_in_folders_that_the_backlog_makes_and_moves() {
    Story::after(&[mkdir("a"), write("a/old", "old")])
        .at(
            BERGEN,
            &[write("backlog", "x"), mkdir("b"), mv("a", "b/a"), mkdir("b/a/c"), write("b/a/c/f", "new")],
        )
        .preview(BERGEN, SKARV)
        .shows(SKARV, &["b/", "b/a/", "b/a/old=old", "b/a/c/", "b/a/c/f=new"])
        .settle();
}

#[test]
fn two_sites_take_turns_at_a_file_without_a_conflict_and_across_restarts() {
    for (near, far) in [(BERGEN, SKARV), (SKARV, BERGEN)] {
        Story::after(&[write("f", "0")])
            .at(near, &[write("f", "1")])
            .at(near, &[write("new", "2"), mv("new", "f")])
            .preview(near, far)
            .shows(far, &["f=2"])
            .at(far, &[write("f", "3")])
            .preview(far, near)
            .shows(near, &["f=3"])
            .at(near, &[write("f", "4")])
            .step(Step::Restart(near))
            .step(Step::Restart(far))
            .settle()
            .ends_with(&["f=4"], &[]);
    }
}

#[test]
fn older_entries_change_nothing_that_is_shown_early() {
    Story::after(&[write("f", "0")])
        .at(BERGEN, &[write("f", "1"), mv("f", "g")])
        .meet(BERGEN, TERNE)
        .at(BERGEN, &[mv("g", "h")])
        .at(BERGEN, &[write("h", "2")])
        .preview(BERGEN, SKARV)
        .meet(TERNE, SKARV)
        .shows(SKARV, &["h=2"]);
}

#[test]
fn it_hides_no_save_that_its_source_had_not_seen() {
    let story = Story::after(&[write("f", "0")])
        .at(SKARV, &[write("f", "aboard")])
        .preview(SKARV, BERGEN)
        .at(TERNE, &[write("f", "elsewhere")])
        .meet(TERNE, BERGEN);
    story.shows(BERGEN, &["f=elsewhere", "f (conflict from Skarv)=aboard"]);
}

#[test]
fn a_file_that_has_left_the_name_in_the_backlog_makes_way() {
    Story::after(&[write("f", "old")])
        .at(BERGEN, &[mv("f", "kept")])
        .at(BERGEN, &[write("f", "new")])
        .preview(BERGEN, SKARV)
        .shows(SKARV, &["f=new", "kept=old"]);
}

#[test]
fn nothing_shows_early_in_a_folder_that_the_backlog_closes_or_comes_early_out_of_one() {
    let close = Act::Chmod("d".into(), 0o700);
    Story::after(&[mkdir("d"), write("d/f", "public")])
        .at(BERGEN, &[close.clone(), write("d/f", "secret")])
        .preview(BERGEN, SKARV)
        .shows(SKARV, &["d/", "d/f=public"]);
    Story::after(&[mkdir("d"), close, mkdir("d/e"), write("d/e/f", "secret")])
        .at(BERGEN, &[rm("d/e/f")])
        .at(BERGEN, &[mv("d/e", "e"), write("e/g", "public")])
        .preview(BERGEN, SKARV)
        .shows(SKARV, &["d/", "d/e/", "d/e/f=secret", "d/e/g=public"]);
}

#[test]
fn it_is_withheld_if_a_site_that_has_not_seen_it_opens_a_folder_above_it() {
    for folder in ["", "d"] {
        let chmod = |mode| Act::Chmod(folder.into(), mode);
        let is_withheld =
            |it: &Story| it.0.view(SKARV).is_withheld(&it.0.shown(SKARV).find("d/f").unwrap().item);
        let story = Story::after(&[mkdir("d"), chmod(0o700)])
            .at(TERNE, &[chmod(0o755)])
            .at(BERGEN, &[write("d/f", "secret")])
            .preview(BERGEN, SKARV);
        assert!(!is_withheld(&story));
        assert!(is_withheld(&story.meet(TERNE, SKARV)));
    }
}

#[test]
fn a_folder_above_it_stays_closed_while_the_backlog_has_that_open() {
    for folder in ["", "d"] {
        let chmod = |mode| Act::Chmod(folder.into(), mode);
        let half_way = || {
            Story::after(&[mkdir("d"), chmod(0o700)])
                .at(BERGEN, &[chmod(0o755)])
                .meet(BERGEN, TERNE)
                .at(BERGEN, &[chmod(0o700), write("d/f", "secret")])
                .preview(BERGEN, SKARV)
                .meet(TERNE, SKARV)
        };
        assert_eq!(half_way().mode_aboard(folder), 0o700);
        assert_eq!(half_way().step(Step::Restart(SKARV)).mode_aboard(folder), 0o700);
        assert!(!half_way().settle().0.view(SKARV).lead().has_layers());
        // A change that is no part of the backlog does not wait for it.
        for site in [SKARV, TERNE] {
            assert_eq!(half_way().at(site, &[chmod(0o750)]).meet(TERNE, SKARV).mode_aboard(folder), 0o750);
        }
    }
}

#[test]
fn a_folder_that_the_backlog_makes_open_and_then_closes_is_never_open() {
    let story = Story::after(&[])
        .at(BERGEN, &[mkdir("d")])
        .meet(BERGEN, TERNE)
        .at(BERGEN, &[Act::Chmod("d".into(), 0o700)])
        .preview(BERGEN, SKARV)
        .at(BERGEN, &[write("d/f", "secret")])
        .preview(BERGEN, SKARV)
        .meet(TERNE, SKARV)
        .shows(SKARV, &["d/", "d/f=secret"]);
    assert_eq!(story.mode_aboard("d"), 0o700);
}

#[test]
fn an_office_that_gives_up_on_a_vessel_shares_its_edit_and_leaves_no_copy() {
    for before in [&[][..], &[write("f", "0")]] {
        Story::after(before)
            .at(SKARV, &[write("f", "1")])
            .at(SKARV, &[write("f", "2")])
            .preview(SKARV, BERGEN)
            .at(BERGEN, &[write("f", "3")])
            .step(Step::GiveUp(BERGEN))
            .meet(BERGEN, TERNE)
            .shows(TERNE, &["f=3"])
            .settle()
            .ends_with(&["f=3"], &[]);
    }
}

#[test]
fn a_save_that_has_come_only_as_a_preview_outlives_its_site() {
    Story::after(&[])
        .at(SKARV, &[mkdir("d"), write("d/f", "last")])
        .preview(SKARV, BERGEN)
        .step(Step::Retire(SKARV))
        .settle()
        .ends_with(&["d/", "d/f=last"], &[]);
}

#[test]
fn a_new_file_that_its_site_logs_under_another_id_leaves_no_copy() {
    Story::after(&[])
        .at(BERGEN, &[mkdir("d")])
        .preview(BERGEN, SKARV)
        .at(SKARV, &[write("d/f", "1")])
        .preview(SKARV, BERGEN)
        .shows(BERGEN, &["d/", "d/f=1"])
        .step(Step::Restart(SKARV))
        .at(SKARV, &[write("d/f", "2")])
        .settle()
        .ends_with(&["d/", "d/f=2"], &[]);
}

/// Skarv's new `d/f` and `d/e` wait as steps and are previewed to Bergen. Skarv then changes its leader.
fn previewed_before_a_new_leader() -> Story {
    Story::after(&[])
        .at(BERGEN, &[mkdir("d")])
        .preview(BERGEN, SKARV)
        .at(SKARV, &[mkdir("d/e"), write("d/e/f", "1")])
        .preview(SKARV, BERGEN)
        .shows(BERGEN, &["d/", "d/e/", "d/e/f=1"])
        .step(Step::NewLeader(SKARV))
}

#[test]
fn nor_does_one_that_either_site_has_since_moved_deleted_or_edited() {
    for site in [SKARV, BERGEN] {
        let after = |act| previewed_before_a_new_leader().at(site, &[act]).settle();
        after(mv("d/e/f", "d/g")).ends_with(&["d/", "d/e/", "d/g=1"], &[]);
        after(mv("d/e", "e")).ends_with(&["d/", "e/", "e/f=1"], &[]);
        after(rm("d/e/f")).ends_with(&["d/", "d/e/"], &[]);
        after(write("d/e/f", "2")).ends_with(&["d/", "d/e/", "d/e/f=2"], &[]);
    }
}

#[test]
fn a_program_that_has_such_a_file_open_saves_to_the_one_in_the_log() {
    previewed_before_a_new_leader()
        .begin(BERGEN, &[Act::Load("d/e/f".into()), Act::Open("d/e/f".into()), Act::Close("2".into())])
        .meet(BERGEN, SKARV)
        .at(BERGEN, &[Act::Close("3".into())])
        .settle()
        .ends_with(&["d/", "d/e/", "d/e/f=3"], &[]);
}

#[test]
fn a_site_that_gives_up_while_its_log_has_the_folder_open_closes_it_for_the_others() {
    let half_way = || {
        Story::after(&[mkdir("d"), Act::Chmod("d".into(), 0o700)])
            .at(LUNDE, &[Act::Chmod("d".into(), 0o755)])
            .meet(LUNDE, TERNE)
            .at(LUNDE, &[Act::Chmod("d".into(), 0o700), write("d/f", "secret")])
            .preview(LUNDE, BERGEN)
            .meet(TERNE, BERGEN)
            .at(BERGEN, &[write("d/f", "edited")])
    };
    let gives_up = half_way().step(Step::GiveUp(BERGEN)).meet(BERGEN, SKARV);
    for story in [gives_up, half_way().step(Step::Retire(LUNDE)).settle()] {
        assert_eq!(story.mode_aboard("d"), 0o700);
        let story = story.shows(SKARV, &["d/", "d/f=edited"]).settle();
        assert_eq!(story.ends_with(&["d/", "d/f=edited"], &[]).mode_aboard("d"), 0o700);
    }
}

#[test]
fn a_file_stays_in_sight_while_two_users_draft_waits() {
    for age in 0..3 {
        let story = Story::after(&[])
            .at(BERGEN, &[mkdir("d"), write("d/f", "0")])
            .preview(BERGEN, SKARV)
            .step(Step::Do(SKARV, 1, Act::Load("d/f".into())))
            .at(BERGEN, &[write("d/f", "1")])
            .preview(BERGEN, SKARV)
            .at(SKARV, &[write("d/b", "moved")])
            .preview(SKARV, BERGEN)
            .at(SKARV, &[mkdir("d/e")])
            .step(Step::Do(SKARV, 2, write("d/tmp", "2")))
            .step(Step::Wait(SKARV, 2_500))
            .step(Step::Do(SKARV, 2, mv("d/tmp", "d/f")))
            .step(Step::Do(SKARV, 1, mv("d/b", "d/f")))
            .step(Step::Wait(SKARV, 5_000))
            .step(Step::Preview(SKARV, BERGEN, age, true));
        assert!(story.0.shown(BERGEN).listing().iter().any(|it| it.ends_with("=moved")));
    }
}

#[test]
fn a_garbled_preview_leaves_a_tree() {
    let story = Story::after(&[mkdir("a"), mkdir("a/b"), write("a/f", "0")])
        .at(BERGEN, &[mv("a/b", "b"), mkdir("b/c"), mv("a", "b/c/a"), write("b/c/a/f", "1")]);
    let file = story.0.shown(BERGEN).find("b/c/a/f").unwrap().item.seen.object;
    let sound = codec::encode(&Log::new(story.0.rows(BERGEN)).previews([vec![file]]));
    let mut accepted = 0;
    for (at, change) in (0..sound.len()).flat_map(|at| [1, 2, 3, 255].map(|change| (at, change))) {
        let mut bytes = sound.clone();
        bytes[at] = bytes[at].wrapping_add(change);
        let Ok(previews) = codec::decode::<Previews>(&bytes) else { continue };
        let mut rows = Txn::new(story.0.rows(SKARV));
        let via = story.0.view(BERGEN).site();
        rows.absorb(execute(&rows, Time(0), &Command::Preview { via, previews }).changes);
        let grafts = Vec::from_iter(View::new(&rows).graft_sources().map(|(number, _)| number));
        accepted += usize::from(!grafts.is_empty());
        for unwinding in [Unwinding::Adopt { grafts, may_come: false }, Unwinding::Flush] {
            Tree::read(&View::new(&rows)).unwrap();
            rows.absorb(execute(&rows, Time(0), &Command::Unwind(unwinding)).changes);
        }
        assert!(!View::new(&rows).lead().has_layers());
    }
    assert!(accepted > 100);
}

/// Terne is backed up with Skarv's preview of `d/f`, after `early`. It does `late`, gives up on Skarv, and tells Bergen.
fn adopted_after_a_backup(before: &[Act], early: &[Act], late: &[Act]) -> Story {
    let story = Story::after(before).at(SKARV, &[mkdir("d"), write("d/f", "1")]).preview(SKARV, TERNE);
    let story = story.at(TERNE, early).step(Step::Backup(TERNE)).at(TERNE, late);
    story.step(Step::GiveUp(TERNE)).meet(TERNE, BERGEN)
}

#[test]
fn a_preview_in_a_backup_does_not_bring_back_a_file_that_was_adopted_and_deleted() {
    for before in [&[][..], &[mkdir("d")], &[mkdir("d"), write("d/f", "0")]] {
        for early in [&[][..], &[write("d/f", "2")]] {
            println!("{before:?}, {early:?}");
            let story = adopted_after_a_backup(before, early, &[]).step(Step::Retire(SKARV)).settle();
            let story = story.at(BERGEN, &[rm("d/f"), rmdir("d")]).settle();
            story.step(Step::Restore(TERNE)).settle().ends_with(&[], &[]);
        }
    }
}

#[test]
fn nor_does_its_own_entry_whenever_that_comes() {
    for before in [&[mkdir("d")][..], &[mkdir("d"), write("d/f", "0")]] {
        for (late, tree) in [(rm("d/f"), &["d/"][..]), (write("d/f", "2"), &["d/", "d/f=2"])] {
            println!("{before:?}, {late:?}");
            let late = [late];
            let restored = || adopted_after_a_backup(before, &[], &late).step(Step::Restore(TERNE));
            restored().meet(TERNE, BERGEN).shows(TERNE, tree).settle().ends_with(tree, &[]);
            restored().meet(TERNE, SKARV).settle().ends_with(tree, &[]);
        }
    }
}

#[test]
fn what_is_saved_on_such_a_preview_after_the_restore_stays() {
    let story = adopted_after_a_backup(&[mkdir("d")], &[], &[rm("d/f")]).step(Step::Restore(TERNE));
    story.at(TERNE, &[write("d/f", "new")]).meet(TERNE, BERGEN).settle().ends_with(&["d/", "d/f=new"], &[]);
}
