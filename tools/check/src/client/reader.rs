//! Clients that only look. Each function returns the mean pause after it, in ms.

use std::fs;
use std::io::ErrorKind;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::content::items;
use super::neighbour;
use super::session::Session;
use crate::history::{Op, Outcome, Seen};
use crate::layout::{Area, Collection, SHARED_DOCUMENTS, open_log, parent_of, shared_document};

pub fn read(session: &mut Session) -> u64 {
    let path = any_document(session);
    match session.rng.random_range(0..21) {
        0..10 => drop(session.load(&path, false)),
        10..14 => session.probe(&path, false),
        14..17 => {
            session.call(Op::Stat(path.clone()), |top| match fs::metadata(top.join(path)) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(Outcome::Saw(Seen::Missing)),
                found => Ok(Outcome::Saw(Seen::Size(found?.len()))),
            });
        }
        17..19 => drop(session.list(parent_of(&path))),
        19 => {
            let log = open_log(session.fleet.nodes().choose(&mut session.rng).expect("some nodes"));
            session.call(Op::Items(log.clone()), |top| Ok(Outcome::Items(items(&fs::read(top.join(log))?))));
        }
        _ => {
            let collection = *Collection::PLAIN.choose(&mut session.rng).expect("some collections");
            let site = session.fleet.0.choose(&mut session.rng).expect("some sites").name.clone();
            neighbour::read(session, collection, &site);
        }
    }
    // What the primary shows is the evidence against an early `committed`, so it is read most.
    if session.site() == session.fleet.primary() { 15 } else { 40 }
}

pub fn watch(session: &mut Session) -> u64 {
    let path = any_document(session);
    match session.rng.random_range(0..30) {
        0 => session.ask(Op::Wait, &["wait", "--timeout", "8"], |()| Outcome::Done),
        1..8 => session.probe(&path, true),
        _ => session.ask(Op::Status, &["status", "--json"], Outcome::Status),
    }
    400
}

fn any_document(session: &mut Session) -> String {
    let mut documents = session.fleet.owned_documents();
    if session.rng.random_ratio(1, 4) {
        documents.retain(|path| Area::of(path) == Area::Own(session.site()));
    } else {
        documents.extend((0..SHARED_DOCUMENTS).map(shared_document));
    }
    documents.choose(&mut session.rng).expect("this node's site is in the fleet").clone()
}
