//! Changes of primary that random histories are too short for, and attempts to force one.

use std::time::Duration;

use hawser_model::{Entry, FleetChange, Lamport, SealedAuthority, Tenure};
use hawser_replica::{
    Batch, BatchError, Claim, Command, Exchange, FleetError, Log, Message, Point, Refusal, Salvage, Term,
    take_over,
};
use hawser_sim::history::{Act, PRIMARY, Step};
use hawser_sim::hostile::{LIAR, Replica, VICTIM, lie_id, signed};
use hawser_sim::signing_key;

use crate::story::*;

#[test]
fn hundreds_of_commits_by_sites_that_are_gone_are_taken_back_and_passed_on() {
    let mut story = Story::after(&[mkdir("a"), write("a/f", "first")]);
    for round in 0..10 {
        let text = |n| format!("{round}-{n}");
        let saves: Vec<Act> = (0..15).map(|n| write("a/f", &text(n))).collect();
        let moves: Vec<Act> = (0..7).flat_map(|_| [mv("a", "b"), mv("b", "a")]).collect();
        story = story.at(BERGEN, &saves).at(LUNDE, &moves).meet(LUNDE, BERGEN);
    }
    let story = story.meet(SKARV, BERGEN).step(Step::Destroy(BERGEN)).step(Step::Destroy(LUNDE));
    let had = Log::new(story.0.rows(SKARV)).csn().0;
    let story = story.step(Step::TakeOver(TERNE)).at(TERNE, &[Act::Chmod("a/f".into(), 0o600)]);
    let story = story.step(Step::Wait(TERNE, 10_000)).settle().shows(TERNE, &["a/", "a/f=9-14"]);
    assert!(had > 256 && Log::new(story.0.rows(SKARV)).commits_taken_back() > 256, "it had {had}");
}

#[test]
fn a_site_cannot_take_over_without_the_authority() {
    let mut liar = Replica::new(LIAR);
    let change = take_over(&Log::new(&liar.rows), &signing_key(LIAR), SealedAuthority([0; 32]));
    assert_eq!(liar.execute(&Command::Fleet(change.clone())), Err(FleetError::NoAuthority.into()));

    // Nor with the genuine warrant of another site.
    let mut victim = Replica::new(VICTIM);
    let theirs = take_over(&Log::new(&victim.rows), &signing_key(PRIMARY), SealedAuthority([0; 32]));
    for change in [change, theirs] {
        let refusal = victim.execute(&Command::ingest(lie(Some(change))));
        assert_eq!(refusal, Err(Refusal::Batch(BatchError::NotPrimary(lie_id(1)))));
    }
}

#[test]
fn a_relay_cannot_pass_entries_off_as_salvaged() {
    let mut batch = lie(Some(FleetChange::Addresses(Vec::new())));
    batch.tentative[0].salvage = Some(Salvage::default());
    let refusal = Replica::new(VICTIM).execute(&Command::ingest(batch));
    assert_eq!(refusal, Err(Refusal::Batch(BatchError::ForgedEntries(lie_id(1).origin.site))));
}

#[test]
fn the_primary_does_not_give_way_to_a_term_that_is_only_claimed() {
    let (mut primary, liar) = (Replica::new(PRIMARY), lie_id(1).origin.site);
    let (log, now) = (Log::new(&primary.rows), Duration::ZERO);
    let mut exchange = Exchange::for_log(&log, signing_key(PRIMARY), None, now);
    exchange.handle_connected(now, liar);
    let term = Term { tenure: Tenure::first(liar).taken_by(liar), ..Term::default() };
    let claim =
        Claim { point: Point::default(), state: None, term, signature: lie(None).tentative[0].signature };
    assert!(exchange.handle_message(&log, liar, Message::Tenure(claim)).is_err());
    assert_eq!(exchange.duty(now, &log, 1), None);
    assert_eq!(primary.execute(&Command::Recognise(claim)), Err(FleetError::NoAuthority.into()));
}

fn lie(fleet: Option<FleetChange>) -> Batch {
    let lamport = Lamport(1);
    signed(
        LIAR,
        vec![Entry {
            id: lie_id(1),
            lamport,
            wall_seconds: 0,
            sealed: Default::default(),
            uid: 0,
            ashore: false,
            ops: Vec::new(),
            fleet,
        }],
    )
}

#[test]
fn naming_the_heir_again_does_not_void_its_acceptance() {
    let story = Story::after(&[]).step(Step::HandOver(SKARV)).step(Step::Talk(SKARV, BERGEN));
    assert!(story.0.view(SKARV).is_primary());
    let story = story.step(Step::HandOver(TERNE));
    let nomination = story.0.view(SKARV).nomination();
    let story = story.step(Step::HandOver(TERNE));
    assert!(nomination.is_some() && story.0.view(SKARV).nomination() == nomination);
}

/// Bergen is restored to the moment when it had a draft, and commits that before it meets anybody.
fn primary_restored_with(draft: &[Act], then: &[Act], later: &[Act]) -> Story {
    let story = Story::after(&[write("a", "old")]).begin(BERGEN, draft).step(Step::Backup(BERGEN));
    let story = story.at(BERGEN, then).at(BERGEN, later).settle().step(Step::Restore(BERGEN));
    let story = story.at(BERGEN, &[]).at(BERGEN, &[]);
    assert!(Log::new(story.0.rows(BERGEN)).is_committing());
    story
}

#[test]
fn a_restored_primary_undoes_no_rename_that_it_had_committed() {
    let story = primary_restored_with(&[mv("a", "b")], &[mv("b", "c")], &[mv("c", "d")]).settle();
    assert_eq!(Log::new(story.0.rows(SKARV)).commits_taken_back(), 0);
    story.ends_with(&["d=old"], &[]);
}

#[test]
fn the_newest_version_keeps_its_name_when_a_restored_primary_commits_an_older_draft() {
    let story = primary_restored_with(&[write("f", "first")], &[], &[write("f", "second")]).settle();
    story.shows(BERGEN, &["a=old", "f=second"]);
}

#[test]
fn one_vessels_save_does_not_put_a_restored_primary_before_all_that_it_had_committed() {
    let story = Story::after(&[write("a", "old")]).begin(BERGEN, &[mv("a", "b")]).step(Step::Backup(BERGEN));
    let work = Vec::from_iter((0..20).map(|n| write("d", &n.to_string())));
    let story = story.at(BERGEN, &[mv("b", "c")]).at(BERGEN, &[mv("c", "d")]).at(BERGEN, &work);
    let story = story.meet(SKARV, BERGEN).step(Step::Restore(BERGEN)).at(BERGEN, &[]).at(BERGEN, &[]);
    let story = story.at(LUNDE, &[write("note", "vessel")]).meet(LUNDE, BERGEN).meet(SKARV, BERGEN).settle();
    story.ends_with(&["d=19", "note=vessel"], &[]);
}

#[test]
fn a_fleet_that_has_followed_a_restored_primary_does_not_go_back_for_one_vessel() {
    let story = Story::after(&[]).step(Step::Backup(BERGEN)).at(BERGEN, &[write("f", "earlier")]);
    let story = story.meet(LUNDE, BERGEN).step(Step::Restore(BERGEN));
    let story = story.at(SKARV, &[write("f", "later")]).meet(SKARV, BERGEN).settle();
    assert_eq!(Log::new(story.0.rows(SKARV)).commits_taken_back(), 0);
    story.shows(BERGEN, &["f=later", "f (conflict from Bergen)=earlier"]);
}

fn is_committed(story: &Story, site: usize, path: &str) -> bool {
    let file = story.0.shown(site).nodes().find(|node| node.path == path).unwrap();
    Log::new(story.0.rows(site)).is_committed(file.item.ino).unwrap()
}

/// Lets one message pass at a time, until the two have nothing more to say.
fn talk_slowly(mut story: Story, a: usize, b: usize, mut look: impl FnMut(&Story)) -> Story {
    story = story.step(Step::Connect(a, b));
    for (from, to) in [(a, b), (b, a)].repeat(150) {
        story = story.step(Step::Deliver(from, to, 1));
        look(&story);
    }
    story
}

#[test]
fn an_older_version_that_the_new_primary_lacks_is_not_called_committed() {
    let story = Story::after(&[write("f", "1")]).at(BERGEN, &[write("f", "2")]).meet(SKARV, BERGEN);
    let story =
        story.at(BERGEN, &[write("f", "3")]).step(Step::Talk(SKARV, BERGEN)).step(Step::Talk(TERNE, BERGEN));
    let story = story.step(Step::TakeOver(TERNE)).step(Step::Talk(SKARV, TERNE));
    assert!(!is_committed(&story, SKARV, "f") && is_committed(&story, TERNE, "f"));
    story.shows(SKARV, &["f=2"]).shows(TERNE, &["f=1"]);
}

#[test]
fn nothing_is_committed_after_a_takeover_until_the_new_primary_has_said_what_it_lacks() {
    let story =
        Story::after(&[]).at(BERGEN, &[write("f", "1")]).meet(SKARV, BERGEN).step(Step::Talk(TERNE, BERGEN));
    let backlog = Vec::from_iter((0..200).map(|n| Act::Chmod("d".into(), 0o700 + n % 2)));
    let story = story.step(Step::Cut(TERNE, BERGEN)).at(TERNE, &[mkdir("d")]).at(TERNE, &backlog);
    let story = story.step(Step::TakeOver(TERNE)).at(TERNE, &[]).at(TERNE, &[]);
    let story = talk_slowly(story, TERNE, SKARV, |story| {
        assert!(
            !story.0.view(SKARV).has_authority(story.0.view(TERNE).site())
                || !is_committed(story, SKARV, "f")
        );
    });
    assert!(is_committed(&story.meet(SKARV, TERNE), SKARV, "f"));
}

#[test]
fn what_a_losing_rival_said_of_bytes_that_it_lacked_takes_no_commit_back() {
    let story = Story::after(&[]).at(BERGEN, &[write("f", "1"), write("f", "2")]);
    let story = story
        .meet(TERNE, BERGEN)
        .meet(LUNDE, BERGEN)
        .step(Step::Talk(SKARV, BERGEN))
        .step(Step::Cut(SKARV, BERGEN));
    let story = [SKARV, TERNE, TERNE]
        .iter()
        .fold(story, |it, site| it.step(Step::TakeOver(*site)).at(*site, &[]).at(*site, &[]));
    let story = story.meet(LUNDE, TERNE).step(Step::Talk(SKARV, TERNE));
    assert!(Log::new(story.0.rows(SKARV)).commits_taken_back() > 0);
    let story = talk_slowly(story, TERNE, LUNDE, |story| assert!(is_committed(story, LUNDE, "f")));
    story.settle().ends_with(&["f=2"], &[]);
}

#[test]
fn a_loser_doubts_its_commits_at_once_although_its_rival_has_handed_the_office_on() {
    let story = Story::after(&[write("f", "1")]);
    let story = [SKARV, TERNE]
        .iter()
        .fold(story, |it, site| it.step(Step::TakeOver(*site)).at(*site, &[]).at(*site, &[]));
    let winner = story.0.primary().unwrap();
    let (loser, story) = (SKARV + TERNE - winner, story.step(Step::HandOver(LUNDE)).meet(LUNDE, winner));
    assert!(story.0.view(LUNDE).is_primary() && is_committed(&story, loser, "f"));
    talk_slowly(story, LUNDE, loser, |story| {
        let has_adopted = Log::new(story.0.rows(loser)).commits_taken_back() > 0;
        assert!(story.0.view(loser).is_primary() || has_adopted || !is_committed(story, loser, "f"));
    });
}

/// Terne has won, and Lunde calls `f` committed. Skarv has lost and does not know it, and has said that it lacks `f`.
fn rivals_of_which_the_loser_lacks_a_file() -> Story {
    let story = Story::after(&[]).at(BERGEN, &[write("f", "1")]).meet(TERNE, BERGEN).meet(LUNDE, BERGEN);
    let story = story.step(Step::Talk(SKARV, BERGEN)).step(Step::Cut(SKARV, BERGEN));
    let story = [SKARV, TERNE, TERNE]
        .iter()
        .fold(story, |it, site| it.step(Step::TakeOver(*site)).at(*site, &[]).at(*site, &[]));
    let story = story.meet(LUNDE, TERNE);
    assert!(is_committed(&story, LUNDE, "f"));
    story
}

#[test]
fn a_losing_rival_that_is_named_the_heir_first_fetches_what_it_had_said_was_missing() {
    let story = rivals_of_which_the_loser_lacks_a_file().step(Step::HandOver(SKARV));
    let story = story.step(Step::Talk(SKARV, TERNE)).at(SKARV, &[]).at(SKARV, &[]);
    let story = talk_slowly(story, SKARV, LUNDE, |story| assert!(is_committed(story, LUNDE, "f")));
    assert!(story.0.view(TERNE).is_primary());
    let story = story.settle().ends_with(&["f=1"], &[]);
    assert!(story.0.view(SKARV).is_primary());
}

#[test]
fn a_losing_rivals_word_takes_no_commit_back_when_it_arrives_while_the_primary_is_starting() {
    let backlog = Vec::from_iter((0..200).map(|n| Act::Chmod("d".into(), 0o700 + n % 2)));
    let story = backlog
        .chunks(1)
        .fold(rivals_of_which_the_loser_lacks_a_file().at(SKARV, &[mkdir("d")]), |it, act| it.at(SKARV, act));
    let story = story.step(Step::Talk(SKARV, LUNDE));
    let story = story.step(Step::Cut(SKARV, LUNDE)).step(Step::Restart(TERNE));
    let turns = [(SKARV, TERNE), (TERNE, SKARV)].repeat(6).into_iter();
    let story = turns
        .fold(story.step(Step::Connect(SKARV, TERNE)), |it, (from, to)| it.step(Step::Deliver(from, to, 50)));
    let log = Log::new(story.0.rows(TERNE));
    assert!(!log.is_committing());
    assert!(log.tentative_entries() > 100, "{}", log.tentative_entries());
    let story = story.at(TERNE, &[]).at(TERNE, &[]);
    let story = talk_slowly(story, TERNE, LUNDE, |story| assert!(is_committed(story, LUNDE, "f")));
    story.settle().ends_with(&["d/", "f=1"], &[]);
}
