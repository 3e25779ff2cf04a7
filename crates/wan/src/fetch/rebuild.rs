//! Turning one link's answers into stored chunks and checked lists, on many threads, so that the puller only has to note them.
//!
//! A parcel of 48 KiB can stand for hundreds of megabytes. So answers are rebuilt in batches of bounded
//! size, and each batch holds a permit until the puller has dealt with it.

use std::collections::HashMap;

use hawser_content::{Checked, Error, Store};

use super::message::{Answer, Ask, Ticket};
use super::patch::Offer;

/// A batch is closed once its blobs come to this much, or it has so many.
const BATCH_BYTES: usize = 1 << 20;
const BATCH_ANSWERS: usize = 256;

/// What an answer comes to.
pub enum Outcome {
    Blob(Checked),
    Lack,
    /// It says so only because it was told to answer no more.
    Withdrawn,
    /// It was a delta that could not be applied here.
    NoBase,
    /// It was not the blob that was asked for.
    Bad(Error),
    Patch(Box<Offer>),
}

impl Outcome {
    /// Reads the earlier version, if the answer is a delta.
    pub fn of(store: &Store, ask: &Ask, answer: Answer) -> Self {
        match answer {
            Answer::Stored(blob) => blob.named(ask.id).check().map_or_else(Self::Bad, Self::Blob),
            Answer::Described(described) => match store.reconstruct(ask.id, &described, ask.hint.as_ref()) {
                Ok(blob) => Self::Blob(blob),
                Err(_) if ask.hint.is_some() => Self::NoBase,
                Err(error) => Self::Bad(error),
            },
            Answer::Patch(offer) => Self::Patch(offer),
            Answer::Lack => Self::Lack,
        }
    }
}

/// Answers that one thread rebuilds.
#[derive(Default)]
pub struct Batch {
    answers: Vec<(Ticket, Ask, Answer)>,
    bytes: usize,
}

impl Batch {
    pub fn rebuild(self, store: &Store) -> Vec<(Ticket, Outcome)> {
        let rebuild = |(ticket, ask, answer)| (ticket, Outcome::of(store, &ask, answer));
        self.answers.into_iter().map(rebuild).collect()
    }
}

/// If this fails, the puller tries each, and deals with the error.
pub fn store_chunks(store: &Store, outcomes: &mut [(Ticket, Outcome)]) {
    let _ = store.put_chunks(outcomes.iter_mut().filter_map(|(_, outcome)| match outcome {
        Outcome::Blob(blob) => Some(blob),
        _ => None,
    }));
}

/// The asks that have gone out on a link and have no answer yet. The puller's windows bound them.
#[derive(Default)]
pub struct Unanswered {
    asks: HashMap<Ticket, Ask>,
    next_ticket: Ticket,
}

impl Unanswered {
    /// They must reach the peer in the order in which they are noted.
    pub fn note(&mut self, asks: &[Ask]) {
        self.asks.extend(asks.iter().map(|ask| (self.next_ticket.take(), ask.clone())));
    }

    /// Those of `tickets` that are unanswered, each with its ask.
    pub fn asks_of(&self, tickets: &[Ticket]) -> Vec<(Ticket, Ask)> {
        tickets.iter().filter_map(|ticket| Some((*ticket, self.asks.get(ticket)?.clone()))).collect()
    }

    /// Pairs answers with their asks, and drops any that has none.
    pub fn batches(&mut self, answers: Vec<(Ticket, Answer)>) -> Vec<Batch> {
        let mut batches = Vec::<Batch>::new();
        for (ticket, answer) in answers {
            let Some(ask) = self.asks.remove(&ticket) else { continue };
            let has_room =
                |batch: &mut Batch| batch.bytes < BATCH_BYTES && batch.answers.len() < BATCH_ANSWERS;
            let mut batch = batches.pop_if(has_room).unwrap_or_default();
            batch.bytes += match &answer {
                Answer::Stored(blob) => blob.plain_bytes(),
                Answer::Described(described) => described.delta.plain_bytes(),
                _ => 0,
            };
            batch.answers.push((ticket, ask, answer));
            batches.push(batch);
        }
        batches
    }
}
