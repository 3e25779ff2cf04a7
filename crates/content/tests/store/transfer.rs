//! Moving blobs between stores.

use hawser_content::{Blob, Error};
use hawser_model::codec;

use super::*;

#[test]
fn only_missing_blobs_move() {
    let ((_a, from), (_b, to)) = (new_store(), new_store());
    let mut bytes = [noise(1, 10 * MIB), noise(1, 10 * MIB)].concat();
    let first = from.save(&bytes).unwrap().content;
    assert!((10 * MIB..11 * MIB).contains(&transfer(&from, &to, first)));
    bytes.insert(MIB, 0);
    let second = from.save(&bytes).unwrap().content;
    assert!(transfer(&from, &to, second) < 600 * KIB);
    assert_eq!(transfer(&from, &to, second), 0);
    assert_reads(&to, second, &bytes);
}

#[test]
fn a_transfer_resumes_after_a_restart_and_is_not_held_until_whole() {
    let ((_a, from), (dir, to)) = (new_store(), new_store());
    let bytes = noise(2, 30 * MIB);
    let content = from.save(&bytes).unwrap().content;
    let early = feed(&mut Assembly::new(&to, content, Purpose::Save).unwrap(), &from, 20 * MIB);
    drop(to);
    let to = open(dir.path());
    assert!(!to.holds(content).unwrap());
    assert!(early + transfer(&from, &to, content) < 30 * MIB + 100 * KIB);
    assert_reads(&to, content, &bytes);
}

#[test]
fn requests_that_were_lost_are_made_again() {
    let ((_a, from), (_b, to)) = (new_store(), new_store());
    let content = from.save(&noise(3, 2 * MIB)).unwrap().content;
    let mut assembly = Assembly::new(&to, content, Purpose::Save).unwrap();
    feed(&mut assembly, &from, 1);
    let lost = assembly.request(usize::MAX, u64::MAX);
    assert_eq!(assembly.request(1, 1), []);
    assembly.retry();
    assert_eq!(assembly.request(usize::MAX, u64::MAX), lost);
}

#[test]
fn an_offer_saves_asking() {
    let (_dir, from) = new_store();
    let saved = from.save(&noise(4, 9 * MIB)).unwrap();
    let all = from.blobs(saved.content, 1000).unwrap().unwrap();
    assert_eq!((all.len(), from.blobs(saved.content, 10).unwrap()), (saved.fresh.len(), None));
    for ids in [saved.fresh, all] {
        let (_dir, to) = new_store();
        let mut assembly = Assembly::new(&to, saved.content, Purpose::Save).unwrap();
        assembly.offer(&ids.iter().map(|&id| from.get(id).unwrap()).collect::<Vec<_>>()).unwrap();
        assert!(assembly.is_complete() && to.holds(saved.content).unwrap());
    }
}

#[test]
fn a_list_is_refused_before_its_children() {
    let ((_a, from), (_b, to)) = (new_store(), new_store());
    let content = from.save(&noise(5, MIB)).unwrap().content;
    assert!(matches!(to.put(&from.get(content.into()).unwrap(), Purpose::Save), Err(Error::Missing(_))));
}

#[test]
fn no_altered_blob_is_taken_for_other_bytes() {
    let ((_a, from), (_b, to)) = (new_store(), new_store());
    let text = b"frame 12, frame 13, frame 14, ".repeat(20);
    let content = from.save(&text).unwrap().content;
    let wire = codec::encode(&from.get(content.into()).unwrap());
    let mut refused = 0;
    for bit in 0..wire.len() * 8 {
        let mut altered = wire.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        match codec::decode::<Blob>(&altered).map(|blob| to.put(&blob, Purpose::Save)) {
            // A zstd frame has a few bits that mean nothing.
            Ok(Ok(_)) => assert_reads(&to, content, &text),
            Ok(Err(Error::Invalid { .. })) | Err(_) => refused += 1,
            Ok(Err(error)) => panic!("{error}"),
        }
    }
    assert!(refused > wire.len() * 7);
}

/// A site that relays a file must get first what the next site asks for first.
#[test]
fn chunks_are_requested_in_one_order_however_their_lists_arrive() {
    let (_dir, from) = new_store();
    let content = from.save(&noise(9, 60 * MIB)).unwrap().content;
    let chunks_requested = |reverse: bool| {
        let (_dir, to) = new_store();
        let mut assembly = Assembly::new(&to, content, Purpose::Save).unwrap();
        let root = assembly.request(1, u64::MAX)[0];
        assembly.accept(&from.get(root).unwrap()).unwrap();
        let mut lists = assembly.request(usize::MAX, u64::MAX);
        assert!(lists.len() > 1);
        if reverse {
            lists.reverse();
        }
        lists.iter().for_each(|&list| assembly.accept(&from.get(list).unwrap()).unwrap());
        assembly.request(usize::MAX, u64::MAX)
    };
    let in_order = chunks_requested(false);
    assert!(!in_order.is_empty());
    assert_eq!(chunks_requested(true), in_order);
}
