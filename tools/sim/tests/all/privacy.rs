//! What was saved in private stays private, whatever other sites did meanwhile. The `Private` check watches
//! every step, so these stories only say where things end up.

use hawser_sim::history::{Act, SiteIndex, Step, User};
use hawser_sim::shown::describe;

use crate::story::*;

const KARI: User = 1;
const OLA: User = 3;

fn chmod(path: &str, mode: u16) -> Act {
    Act::Chmod(path.into(), mode)
}

fn by(story: Story, site: SiteIndex, user: User, acts: &[Act]) -> Story {
    acts.iter()
        .fold(story, |story, act| story.step(Step::Do(site, user, act.clone())))
        .step(Step::Wait(site, 5_000))
}

/// Kari works at Skarv and Ola at Terne. Each has a home, and all else is open to both.
fn race(shared: &[Act], kari: &[Act], ola: &[Act]) -> [Story; 2] {
    [[SKARV, TERNE], [TERNE, SKARV]].map(|order| {
        let mut story = Story::after(&[chmod("", 0o777)]).step(Step::Permissions(Vec::new()));
        for (home, user) in [("kari", KARI), ("ola", OLA)] {
            story = by(story, BERGEN, user, &[mkdir(home), chmod(home, 0o700)]);
        }
        for act in shared {
            let (Act::Mkdir(path) | Act::Write(path, _)) = act else { panic!("{act:?} makes nothing") };
            story = by(story, BERGEN, KARI, &[act.clone(), chmod(path, 0o777)]);
        }
        by(by(story.settle(), SKARV, KARI, kari), TERNE, OLA, ola).commit(&order)
    })
}

#[track_caller]
fn ends(stories: [Story; 2], tree: &[&str], conflicts: &[&str]) {
    for story in stories {
        story.ends_with(&[&["kari/", "ola/"], tree].concat(), conflicts);
    }
}

#[test]
fn a_directory_with_private_work_in_it_stays_where_its_author_put_it() {
    let kari = [mv("bid", "kari/bid"), write("kari/bid/prices", "secret")];
    let stories = race(&[mkdir("bid")], &kari, &[mv("bid", "bid2")]);
    ends(stories, &["kari/bid/", "kari/bid/prices=secret"], &["move-move kari/bid: Terne wanted bid2"]);
}

#[test]
fn what_was_only_moved_home_stays_there_too_since_a_program_may_have_it_open() {
    let (kari, ola) = ([mv("d", "kari/d"), mv("f", "kari/f")], [mv("d", "e"), mv("f", "g")]);
    let records = ["move-move kari/d: Terne wanted e", "move-move kari/f: Terne wanted g"];
    ends(race(&[mkdir("d"), write("f", "old")], &kari, &ola), &["kari/d/", "kari/f=old"], &records);
}

#[test]
fn so_does_a_file() {
    let stories =
        race(&[write("f", "old")], &[mv("f", "kari/f"), write("kari/f", "secret")], &[mv("f", "g")]);
    ends(stories, &["kari/f=secret"], &["move-move kari/f: Terne wanted g"]);
}

#[test]
fn nothing_is_moved_out_of_a_directory_that_was_closed_and_worked_in() {
    let kari = [chmod("d", 0o700), write("d/sub/f", "secret")];
    let stories = race(&[mkdir("d"), mkdir("d/sub")], &kari, &[mv("d/sub", "sub")]);
    ends(stories, &["d/", "d/sub/", "d/sub/f=secret"], &["move-move d/sub: Terne wanted sub"]);
}

#[test]
fn what_two_people_have_each_made_private_goes_into_quarantine() {
    let kari = [mv("bid", "kari/bid"), write("kari/bid/k", "kari's")];
    let ola = [mv("bid", "ola/bid"), write("ola/bid/o", "ola's")];
    ends(
        race(&[mkdir("bid")], &kari, &ola),
        &["Quarantine/", "Quarantine/bid/", "Quarantine/bid/k=kari's", "Quarantine/bid/o=ola's"],
        &[
            "move-move Quarantine/bid: Skarv wanted kari/bid",
            "move-move Quarantine/bid: Terne wanted ola/bid",
        ],
    );
}

#[test]
fn two_private_edits_of_one_file_each_stay_at_home() {
    let (kari, ola) = ([mv("f", "kari/f"), write("kari/f", "k")], [mv("f", "ola/f"), write("ola/f", "o")]);
    for story in race(&[write("f", "old")], &kari, &ola) {
        story.shows(BERGEN, &["kari/", "kari/f=k", "ola/", "ola/f=o"]);
    }
}

#[test]
fn a_move_by_somebody_who_was_let_in_takes_a_concurrent_edit_along() {
    let start = Story::after(&[chmod("", 0o777)]).step(Step::Permissions(Vec::new()));
    let start = by(
        start,
        BERGEN,
        KARI,
        &[mkdir("kari"), mkdir("kari/d"), write("kari/d/f", "old"), chmod("kari", 0o700)],
    );
    let moved = by(start.settle(), TERNE, KARI, &[mv("kari/d", "d"), mv("d", "e")]);
    by(moved, SKARV, KARI, &[write("kari/d/f", "new")])
        .commit(&[TERNE, SKARV])
        .ends_with(&["kari/", "e/", "e/f=new"], &[]);
}

/// Kari has worked in `d/sub/in` in private, and then done `opening`, which all have heard of. Now she does `closing` and saves a secret
/// in that folder, which is then at `place`, while Ola moves it from `seen_at` into the open.
#[track_caller]
fn stays_after(opening: &[Act], closing: &[Act], (seen_at, place): (&str, &str)) {
    for order in [[SKARV, TERNE], [TERNE, SKARV]] {
        let mut story = Story::after(&[chmod("", 0o777)]).step(Step::Permissions(Vec::new()));
        for (dir, mode) in [("kari", 0o700), ("d", 0o700), ("d/sub", 0o777), ("d/sub/in", 0o777)] {
            story = by(story, BERGEN, KARI, &[mkdir(dir), chmod(dir, mode)]);
        }
        let story = by(story, BERGEN, KARI, &[write("d/sub/in/old", "old")]).settle();
        let (story, secret) = (by(story, BERGEN, KARI, opening).settle(), format!("{place}/new"));
        let story = by(by(story, SKARV, KARI, closing), SKARV, KARI, &[write(&secret, "secret")]);
        let story = by(story, TERNE, OLA, &[mv(seen_at, "taken")]);
        assert!(story.0.shown(TERNE).find("taken").is_some(), "Ola could not move {seen_at}");
        let story = story.commit(&order).settle();
        let shown = story.0.shown(BERGEN);
        assert!(shown.find(&secret).is_some(), "{order:?}: {:?}", shown.listing());
    }
}

#[test]
fn to_have_seen_a_folder_open_is_not_to_pass_it_once_it_is_closed_again() {
    stays_after(&[chmod("d", 0o777)], &[chmod("d", 0o700)], ("d/sub/in", "d/sub/in"));
}

#[test]
fn nor_once_it_has_been_moved_behind_the_same_barrier() {
    let opening = [chmod("d", 0o777)];
    stays_after(&opening, &[mv("d", "kari/d")], ("d/sub/in", "kari/d/sub/in"));
    stays_after(&opening, &[mv("d/sub", "kari/sub")], ("d/sub/in", "kari/sub/in"));
    stays_after(&opening, &[mv("d/sub/in", "kari/in")], ("d/sub/in", "kari/in"));
}

#[test]
fn nor_once_it_has_been_moved_out_and_back() {
    stays_after(&[mv("d/sub", "sub")], &[mv("sub", "d/sub")], ("sub/in", "d/sub/in"));
}

#[test]
fn whoever_passes_a_folder_that_has_been_closed_again_takes_a_concurrent_edit_along() {
    let start = Story::after(&[chmod("", 0o777)]).step(Step::Permissions(Vec::new()));
    let start = by(start, BERGEN, KARI, &[mkdir("kari"), chmod("kari", 0o700), mkdir("kari/d")]).settle();
    let start = by(start, BERGEN, KARI, &[write("kari/d/f", "old"), chmod("kari", 0o755)]).settle();
    let start = by(start, BERGEN, KARI, &[chmod("kari", 0o700)]).settle();
    let moved = by(start, TERNE, KARI, &[mv("kari/d", "d")]);
    by(moved, SKARV, KARI, &[write("kari/d/f", "new")])
        .commit(&[SKARV, TERNE])
        .ends_with(&["kari/", "d/", "d/f=new"], &[]);
}

#[test]
fn each_side_of_a_conflict_keeps_its_own_owner_and_mode() {
    let kari = [chmod("f", 0o600), write("f", "secret")];
    for story in race(&[write("f", "old")], &kari, &[write("mine", "ola's"), mv("mine", "f")]) {
        let files = story.0.shown(BERGEN).nodes().filter(|node| node.path.starts_with('f'));
        let mut access: Vec<_> = files.map(|node| (node.item.attrs.uid, node.item.attrs.mode)).collect();
        access.sort();
        assert_eq!(access, [(KARI, 0o600), (OLA, 0o664)]);
    }
}

#[test]
fn a_change_of_mode_does_not_reach_another_users_replacement() {
    let ola = [
        Act::Open("mine".into()),
        chmod("mine", 0o600),
        Act::Close("secret".into()),
        Act::Release,
        mv("mine", "f"),
    ];
    for story in race(&[write("f", "old")], &[chmod("f", 0o644)], &ola) {
        let attrs = &story.0.shown(BERGEN).find("f").unwrap().item.attrs;
        assert_eq!((attrs.uid, attrs.mode), (OLA, 0o600));
    }
}

#[test]
fn an_old_handle_does_not_take_the_name_from_a_file_that_its_user_could_not_write() {
    let start = Story::after(&[write("job", "draft"), Act::Chown("job".into(), OLA)])
        .step(Step::Permissions(Vec::new()));
    let story = by(
        by(start, SKARV, OLA, &[Act::Open("job".into())]),
        BERGEN,
        0,
        &[write("new", "root's"), mv("new", "job")],
    );
    let saves = [Act::Fsync("one".into()), Act::Fsync("ola's".into()), Act::Release];
    let story = by(story.meet(BERGEN, SKARV), SKARV, OLA, &saves).settle();
    story.shows(BERGEN, &["job=root's", "job (conflict from Skarv)=ola's"]);
}

/// Kari's `home/d/f` is at Skarv. She does `acts` ashore, and only their entries follow.
fn opened_up(acts: &[Act]) -> Story {
    let start = Story::after(&[chmod("", 0o777)]).step(Step::Permissions(Vec::new()));
    let made = [mkdir("home"), chmod("home", 0o700), mkdir("home/d"), write("home/d/f", "secret")];
    let story = by(start, BERGEN, KARI, &made).settle();
    acts.iter()
        .fold(story, |story, act| story.step(Step::Do(BERGEN, KARI, act.clone())))
        .step(Step::Talk(BERGEN, SKARV))
}

fn is_secret_open_aboard(story: &Story) -> bool {
    let mut secrets = story.0.shown(SKARV).nodes().filter(|node| describe(&node.item.body) == "=secret");
    secrets.any(|node| !story.0.view(SKARV).is_withheld(&node.item))
}

#[test]
fn what_was_deleted_or_saved_over_is_not_opened_up_with_its_directory() {
    let cleanings = [
        vec![rm("home/d/f")],
        vec![write("home/d/f", "clean")],
        vec![write("home/d/new", "clean"), mv("home/d/new", "home/d/f")],
        vec![Act::Open("home/d/f".into()), Act::Close("clean".into())],
    ];
    for cleaning in cleanings {
        for opening in [chmod("home", 0o755), mv("home/d", "d")] {
            assert!(
                !is_secret_open_aboard(&opened_up(&[&cleaning[..], &[opening]].concat())),
                "{cleaning:?}"
            );
        }
    }
    let moved_out = opened_up(&[write("home/d/f", "clean"), mv("home/d/f", "f")]);
    let story = moved_out.step(Step::Wait(BERGEN, 5_000)).step(Step::Talk(BERGEN, SKARV));
    story.shows(SKARV, &["home/", "home/d/", "home/d/f=secret"]);
}

#[test]
fn nor_is_it_opened_up_by_a_site_that_lacks_the_new_version() {
    for opening in [chmod("f", 0o644), Act::Chown("f".into(), OLA)] {
        for has_heard in [false, true] {
            let start = Story::after(&[chmod("", 0o777)]).step(Step::Permissions(Vec::new()));
            let story = by(start, BERGEN, KARI, &[write("f", "secret"), chmod("f", 0o600)]).settle();
            let story = by(story, BERGEN, KARI, &[write("f", "clean")]);
            let story = if has_heard { story.step(Step::Talk(BERGEN, SKARV)) } else { story };
            let story = by(story, SKARV, 0, std::slice::from_ref(&opening)).step(Step::Talk(BERGEN, SKARV));
            assert!(!is_secret_open_aboard(&story), "{opening:?}");
        }
    }
}

/// Kari does `acts` in her home, and they are still a draft.
fn caught_at_home(acts: &[Act]) -> Story {
    let start = Story::after(&[chmod("", 0o777)]).step(Step::Permissions(Vec::new()));
    let made = [mkdir("home"), chmod("home", 0o700), mkdir("home/d"), write("home/d/old", "secret")];
    let story = by(start, SKARV, KARI, &made).settle();
    acts.iter().fold(story, |story, act| story.step(Step::Do(SKARV, KARI, act.clone())))
}

#[test]
fn what_a_restored_site_makes_again_is_not_opened_up_with_its_directory() {
    let new = [write("home/d/f", "secret")];
    let stories = [
        (new.clone(), vec![rm("home/d/f"), rm("home/d/old")]),
        (new, vec![mv("home/d/f", "home/d/old"), write("home/d/old", "clean")]),
        ([mv("home/d/old", "home/d/f")], vec![mv("home/d/f", "home/d/g"), rm("home/d/g")]),
    ];
    for (caught, cleaning) in stories {
        for opening in [chmod("home", 0o755), mv("home/d", "d")] {
            let story = caught_at_home(&caught).step(Step::Backup(SKARV));
            let story = by(story, SKARV, KARI, &[&cleaning[..], &[opening]].concat()).meet(SKARV, BERGEN);
            let story = story.step(Step::Restore(SKARV)).step(Step::Seal(SKARV)).meet(SKARV, TERNE);
            // Skarv is away, and so cannot take anything back.
            let story = story.meet(TERNE, BERGEN);
            let secrets = story.0.shown(BERGEN).nodes().filter(|node| describe(&node.item.body) == "=secret");
            let withheld = Vec::from_iter(secrets.map(|node| story.0.view(BERGEN).is_withheld(&node.item)));
            assert_eq!(withheld, [true], "{cleaning:?}");
            assert!(!is_secret_open_aboard(&story.settle()), "{cleaning:?}");
        }
    }
}

#[test]
fn a_repeated_rename_does_not_bring_back_a_private_file_that_was_deleted() {
    for opening in [chmod("home", 0o755), mv("home/d", "d")] {
        let story = caught_at_home(&[mv("home/d/old", "home/d/f")]).step(Step::Backup(SKARV));
        let story = by(story, SKARV, KARI, &[rm("home/d/f"), opening.clone()]).meet(SKARV, BERGEN);
        let story = story.step(Step::Restore(SKARV)).step(Step::Seal(SKARV)).meet(SKARV, TERNE);
        let story = story.meet(TERNE, BERGEN);
        assert!(
            story.0.shown(BERGEN).nodes().all(|node| describe(&node.item.body) != "=secret"),
            "{opening:?}"
        );
        assert!(!is_secret_open_aboard(&story.settle()), "{opening:?}");
    }
}

#[test]
fn what_a_crash_has_caught_is_opened_up_by_whoever_has_it() {
    for opening in [chmod("home", 0o755), mv("home/d", "d"), mv("home/d/f", "f")] {
        for (site, has_settled) in [(SKARV, false), (SKARV, true), (BERGEN, true)] {
            let story = caught_at_home(&[mv("home/d/old", "home/d/f")]).step(Step::Restart(SKARV));
            let story = if has_settled { story.settle() } else { story };
            assert!(is_secret_open_aboard(&by(story, site, KARI, std::slice::from_ref(&opening)).settle()));
        }
    }
}

#[test]
fn a_backup_of_a_withheld_version_is_for_its_owner_alone() {
    for rest in [vec![], vec![write("home/d/f", "newer")]] {
        let story = opened_up(&[write("home/d/f", "clean"), chmod("home", 0o755)]);
        let story = by(story, SKARV, KARI, &[vec![mv("home/d/f", "home/d/f.bak")], rest].concat()).settle();
        let shown = story.0.shown(SKARV);
        let backup = &shown.find("home/d/f.bak").expect("it stays").item;
        assert_eq!((describe(&backup.body).as_str(), backup.attrs.mode & 0o077), ("=secret", 0));
    }
}

#[test]
fn what_was_opened_up_before_it_was_saved_over_stays_readable() {
    assert!(is_secret_open_aboard(&opened_up(&[chmod("home", 0o755), write("home/d/f", "newer")])));
}

#[test]
fn nor_does_an_old_handle_follow_such_a_file_to_another_directory() {
    let start = Story::after(&[mkdir("cron"), write("job", "draft"), Act::Chown("job".into(), OLA)]);
    let story = by(start.step(Step::Permissions(Vec::new())), SKARV, OLA, &[Act::Open("job".into())]);
    let story =
        story.at(BERGEN, &[write("new", "root's"), mv("new", "job")]).at(BERGEN, &[mv("job", "cron/job")]);
    let story = by(story.meet(BERGEN, SKARV), SKARV, OLA, &[Act::Fsync("ola's".into()), Act::Release]);
    story.settle().shows(BERGEN, &["cron/", "cron/job=root's", "job=ola's"]);
}
