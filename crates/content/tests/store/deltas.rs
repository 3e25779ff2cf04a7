//! Moving a new version to a store that has the old one.

use hawser_model::codec;

use super::*;

/// The bytes in both directions, uncompressed, when `to` gets `content` with the help of `base`.
fn cost(from: &Store, to: &Store, base: Content, content: Content) -> usize {
    let mut assembly = Assembly::new(to, content, Purpose::Save).unwrap().based_on(base);
    let mut bytes = 0;
    while let Some(id) = assembly.request(1, 1).pop() {
        let hint = assembly.hint(id);
        let described = from.describe(&from.get(id).unwrap(), hint.as_ref()).unwrap();
        bytes += codec::encode(&(id, &hint, &described)).len();
        assembly.accept_checked(&to.reconstruct(id, &described, hint.as_ref()).unwrap()).unwrap();
    }
    assert!(assembly.is_complete());
    bytes
}

#[test]
fn every_kind_of_edit_costs_about_its_new_bytes() {
    let stores = [(); 2]
        .map(|()| TempDir::new().unwrap())
        .map(|dir| (Store::open(dir.path(), Options::default()).unwrap(), dir));
    let [(from, _), (to, _)] = &stores;
    for size in [3 * KIB, 200 * KIB, 40 * MIB] {
        let old = noise(1, size);
        let base = from.save(&old).unwrap().content;
        to.save(&old).unwrap();
        let (third, extra) = (size / 3, noise(2, size / 40));
        let mut overwritten = old.clone();
        (1..11)
            .for_each(|at| overwritten[at * (size / 11)..][..40].copy_from_slice(&noise(at as u64 + 9, 40)));
        let drifting = old.chunks(30 * KIB).flat_map(|piece| [piece, b"+1234567890"].concat()).collect();
        let edits: [(&str, Vec<u8>, usize); 6] = [
            ("overwrite", overwritten, 400),
            ("insert", [&old[..third], &extra, &old[third..]].concat(), extra.len()),
            ("append", [old.clone(), noise(3, size / 40)].concat(), size / 40),
            ("cut", [&old[..third], &old[2 * third..]].concat(), 0),
            ("move", [&old[2 * third..], &old[third..2 * third], &old[..third]].concat(), 0),
            ("drift", drifting, size / (30 * KIB) * 100),
        ];
        for (name, new, new_bytes) in edits {
            let content = from.save(&new).unwrap().content;
            let cost = cost(from, to, base, content);
            let allowance = if size > MIB { 6000 } else { 800 };
            assert!(cost <= new_bytes * 101 / 100 + allowance, "{name} of {size} bytes cost {cost}");
            assert_reads(to, content, &new);
        }
    }
}

#[test]
fn deltas_made_in_haste_cost_little_more() {
    let ((_a, from), (_b, to)) = (new_store(), new_store());
    let old = noise(1, 8 * MIB);
    let base = from.save(&old).unwrap().content;
    to.save(&old).unwrap();
    let mut overwritten = old.clone();
    for (seed, piece) in overwritten.chunks_exact_mut(37 * KIB).enumerate() {
        piece[..4 * KIB].copy_from_slice(&noise(seed as u64 + 9, 4 * KIB));
    }
    let inserted = [&old[..MIB], &noise(2, 300 * KIB), &old[MIB..]].concat();
    let drifting = old.chunks(30 * KIB).flat_map(|piece| [piece, b"+1234567890"].concat()).collect();
    for (new, new_bytes) in [(overwritten, 8 * MIB * 4 / 37), (inserted, 300 * KIB), (drifting, 60 * KIB)] {
        let content = from.save(&new).unwrap().content;
        let mut assembly = Assembly::new(&to, content, Purpose::Save).unwrap().based_on(base);
        let mut cost = 0;
        while let Some(id) = assembly.request(1, 1).pop() {
            let hint = assembly.hint(id);
            let described = from.describe_in_haste(&from.get(id).unwrap(), hint.as_ref()).unwrap();
            cost += codec::encode(&described).len();
            assembly.accept_checked(&to.reconstruct(id, &described, hint.as_ref()).unwrap()).unwrap();
        }
        assert!(cost <= new_bytes * 103 / 100 + 8 * KIB, "{cost} for {new_bytes}");
        assert_eq!(assembly.requested_bytes(), 0);
        assert_reads(&to, content, &new);
    }
}

#[test]
fn a_sender_without_the_base_sends_whole_blobs() {
    let ((_a, from), (_b, to)) = (new_store(), new_store());
    let mut bytes = noise(1, 10 * KIB);
    let base = to.save(&bytes).unwrap().content;
    bytes[0] ^= 1;
    let content = from.save(&bytes).unwrap().content;
    assert!(cost(&from, &to, base, content) > 10 * KIB);
    assert_reads(&to, content, &bytes);
}
