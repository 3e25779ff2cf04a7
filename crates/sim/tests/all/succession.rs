//! Changes of primary that random histories are too short for, and attempts to force one.

use std::time::Duration;

use hawser_model::{Csn, Entry, FleetChange, Lamport, SealedAuthority, Tenure};
use hawser_replica::{
    Batch, BatchError, Chain, Claim, Command, Exchange, FleetError, Log, Message, Refusal, Salvage, Status,
    Term, take_over,
};
use hawser_sim::history::{Act, PRIMARY, Step};
use hawser_sim::hostile::{LIAR, Replica, VICTIM, lie_id, signed};
use hawser_sim::signing_key;
use hawser_tree::View;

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
    let change = take_over(&View::new(&liar.rows), &signing_key(LIAR), SealedAuthority([0; 32]));
    assert_eq!(liar.execute(&Command::Fleet(change.clone())), Err(FleetError::NoAuthority.into()));

    // Nor with the genuine warrant of another site.
    let mut victim = Replica::new(VICTIM);
    let theirs = take_over(&View::new(&victim.rows), &signing_key(PRIMARY), SealedAuthority([0; 32]));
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
    let (primary, liar) = (Replica::new(PRIMARY), lie_id(1).origin.site);
    let (log, now) = (Log::new(&primary.rows), Duration::ZERO);
    let mut exchange = Exchange::for_log(&log, signing_key(PRIMARY), None, now);
    exchange.handle_connected(now, liar);
    let term = Term { tenure: Tenure::first(liar).taken_by(liar), ..Term::default() };
    let signature = Some((lie(None).tentative[0].signature, term));
    for message in [
        Message::Status(Status { number: 1, csn: Csn(1), term, ..Status::default() }),
        Message::Forked(Claim { csn: Csn(1), chain: Chain::default(), signature, floor: Csn(0) }),
        Message::Landmarks(vec![(Csn(0), Chain::default())]),
    ] {
        exchange.handle_message(&log, liar, message).unwrap();
    }
    assert_eq!((exchange.forks().count(), exchange.duty(now, &log, 1)), (1, None));
}

fn lie(fleet: Option<FleetChange>) -> Batch {
    let lamport = Lamport(1);
    signed(
        LIAR,
        vec![Entry {
            id: lie_id(1),
            lamport,
            wall_seconds: 0,
            uid: 0,
            ashore: false,
            ops: Vec::new(),
            fleet,
        }],
    )
}
