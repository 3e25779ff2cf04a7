//! Answering one peer's asks from the store.

use std::io;
use std::time::Instant;

use hawser_content::Store;
use parking_lot::Mutex;

use super::gears::Labour;
use super::message::Answer;
use super::parcel::Parceller;
use super::queue::{AskQueue, Pending, Search};

/// How many blobs may turn out not to be in the store before they are looked for elsewhere.
const MAX_UNMET: usize = 64;

pub struct Supplier {
    pub store: Store,
    pub parceller: Parceller,
}

#[derive(Default)]
pub struct Supplied {
    pub message: Option<Vec<u8>>,
    /// Not in the store. Each must go back into the queue with its search taken a step further.
    pub unmet: Vec<Pending>,
    /// The peer is being told that something is lacking.
    pub lacked: bool,
    pub labour: Labour,
}

impl Supplier {
    /// Answers as many asks as make one parcel.
    pub fn supply(&mut self, queue: &Mutex<AskQueue>) -> io::Result<Supplied> {
        let (mut supplied, began) = (Supplied::default(), Instant::now());
        while !self.parceller.is_full() && supplied.unmet.len() < MAX_UNMET {
            let Some(pending) = queue.lock().pop(self.parceller.way()) else { break };
            let blob = match &pending.search {
                Search::Found(blob) => Some(blob.clone()),
                Search::Failed => None,
                Search::Offered(offer) => {
                    let bytes = self.parceller.add(pending.ticket, Answer::Patch(offer.clone()));
                    queue.lock().answered(pending.class, bytes);
                    continue;
                }
                Search::NotBegun | Search::Waited | Search::Wished => match self.store.get(pending.ask.id) {
                    Ok(blob) => Some(blob),
                    Err(_) => {
                        supplied.unmet.push(pending);
                        continue;
                    }
                },
            };
            if pending.ask.wish.is_some() && blob.is_some() && !pending.is_found() {
                supplied.unmet.push(Pending { search: Search::Wished, ..pending });
                continue;
            }
            supplied.lacked |= blob.is_none();
            let Pending { ticket, class, ask, .. } = pending;
            let bytes = match blob {
                None => self.parceller.add(ticket, Answer::Lack),
                Some(blob) => self.parceller.add_blob(&self.store, ticket, blob, ask.hint.as_ref()),
            };
            queue.lock().answered(class, bytes);
        }
        supplied.labour = Labour { text_bytes: self.parceller.text_bytes(), other_time: began.elapsed() };
        if !self.parceller.is_empty() {
            supplied.message = Some(self.parceller.close()?);
        }
        Ok(supplied)
    }
}
