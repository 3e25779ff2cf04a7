//! Asks that give only the first eight bytes of each name.
//!
//! An ask is mostly two hashes, and a returning vessel sends tens of thousands up its narrow link. The other end completes
//! them from its store. If it has no such blob, or several, it says so, and is sent that ask in full under the same ticket.
//! An answer is checked against the whole name as ever, so a wrong completion counts as lacking the blob.

use hawser_content::{BlobId, Hint, Store};

use super::class::Class;
use super::message::Ask;

const KEPT_BYTES: usize = size_of::<u64>();

/// 10 Mbit/s. On a faster link, looking the names up takes longer than sending them.
const MAX_RATE: u64 = 1_250_000;

/// Fewer fresh asks together take no more than their packet's headers and acknowledgements.
const MANY_FRESH: usize = 4;

/// A blob that is still on its way to the peer costs a round trip more. That must not hold up a person, or a chain of offices.
/// But a hub has nearly always fetched a small save by the time that a site which `is_narrow` has heard of it and asked.
pub fn pays(class: Class, asks: &[Ask], rate: u64, is_narrow: bool) -> bool {
    let are_there = match class {
        Class::Small => true,
        Class::FreshSmall => is_narrow && asks.len() >= MANY_FRESH,
        _ => !class.is_pressing() && asks.iter().all(|ask| ask.relayed.is_none()),
    };
    rate <= MAX_RATE && are_there
}

fn names(ask: &mut Ask) -> impl Iterator<Item = &mut [u8; 32]> {
    [&mut ask.id.0].into_iter().chain(ask.hint.as_mut().map(Hint::base_id))
}

/// The rest of each name becomes zeros, which the lane's compression removes. An ask that can be completed waits for no relay.
pub fn shorten(mut asks: Vec<Ask>) -> Vec<Ask> {
    asks.iter_mut().flat_map(names).for_each(|name| name[KEPT_BYTES..].fill(0));
    asks.iter_mut().for_each(|ask| ask.relayed = None);
    asks
}

/// Each of `asks` in full, unless it is unclear. Blocks on the disk.
pub fn complete(store: &Store, mut asks: Vec<Ask>) -> Vec<Option<Ask>> {
    let prefixes = asks.iter_mut().flat_map(names).map(|name| BlobId(*name).prefix()).collect();
    let whole = store.complete(&prefixes).unwrap_or_default();
    let complete = |mut ask: Ask| {
        for name in names(&mut ask) {
            *name = whole.get(&BlobId(*name).prefix())?.0;
        }
        Some(ask)
    };
    asks.into_iter().map(complete).collect()
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use hawser_content::{Assembly, Purpose};
    use hawser_model::codec;

    use super::*;
    use crate::log::wire::elastic::Elastic;

    #[test]
    fn short_asks_take_a_third_and_come_back_whole_unless_a_name_is_unknown() {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let open = |at: usize| Store::open(dirs[at].path(), Default::default()).unwrap();
        let (asker, mut peer, mut asks) = (open(0), open(1), Vec::new());
        for number in 0..300 {
            if number == 150 {
                // The first half is found in the index, and the second among the recent records.
                peer.sync().unwrap();
                drop(peer);
                peer = open(1);
            }
            let [old, new] = ["old", "new"].map(|it| format!("{it} {number}"));
            let base = asker.save(old.as_bytes()).unwrap().content;
            let content = peer.save(new.as_bytes()).unwrap().content;
            if number > 0 {
                peer.save(old.as_bytes()).unwrap();
            }
            let mut assembly = Assembly::new(&asker, content, Purpose::Incoming).unwrap().based_on(base);
            let id = assembly.request(1, u64::MAX)[0];
            asks.push(Ask { id, part_of: None, hint: assembly.hint(id), relayed: None, wish: None });
        }
        asks[1].id.0[0] ^= 1;
        let short = shorten(asks.clone());
        let bytes = |asks| Elastic::default().pack(Instant::now(), &[codec::encode(asks)]).unwrap().len();
        assert!(bytes(&short) * 3 < bytes(&asks), "{} of {}", bytes(&short), bytes(&asks));
        let expected = asks.iter().enumerate().map(|(number, ask)| (number > 1).then(|| ask.clone()));
        assert_eq!(complete(&peer, short.clone()), Vec::from_iter(expected));
    }
}
