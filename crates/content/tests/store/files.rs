//! Writing, editing and reading files.

use hawser_content::{Error, Patch};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

/// If this fails, files saved before the change no longer have the ids of equal files saved after.
#[test]
fn ids_never_change() {
    let (_dir, store) = new_store();
    let hex = |content: Content| blake3::Hash::from_bytes(content.id.0).to_hex().to_string();
    assert_eq!(store.save(b"").unwrap().content, Content::EMPTY);
    assert_eq!(store.save(b"hull").unwrap().content.id.0, *blake3::hash(b"hull").as_bytes());
    let large = store.save(&noise(1, 20 * MIB)).unwrap().content;
    let sparse = store.edit(large, 1 << 40, &[], |_, _| unreachable!()).unwrap().content;
    assert_eq!(
        [hex(large), hex(sparse)],
        [
            "402e9aabee6fc19c97268882cbc56e127b1ab1d82c498214080e085cafb297f2",
            "beebb24b0c12107a02ddcbe993066f33f4509fe02566a263fcf7d5c3df946559"
        ]
    );
}

#[test]
fn a_small_file_is_one_blob_and_is_stored_once() {
    let (_dir, store) = new_store();
    let bytes = noise(1, 16 * KIB);
    let saved = store.save(&bytes).unwrap();
    assert_eq!(saved.fresh, [saved.content.into()]);
    assert_eq!(store.save(&bytes).unwrap().fresh, []);
}

#[test]
fn text_is_compressed() {
    let (dir, store) = new_store();
    let text: String =
        (0..100_000).map(|line| format!("#{line}=CARTESIAN_POINT('',(0.,1.,2.));\n")).collect();
    assert_reads(&store, store.save(text.as_bytes()).unwrap().content, text.as_bytes());
    assert!(pack_bytes(dir.path()) < text.len() / 5);
}

#[test]
fn reads_start_anywhere_and_stop_at_the_end() {
    let (_dir, store) = new_store();
    let bytes = noise(2, 9 * MIB);
    let content = store.save(&bytes).unwrap().content;
    let mut random = ChaCha8Rng::seed_from_u64(2);
    for _ in 0..200 {
        let (offset, length) = (random.random_range(0..10 * MIB), random.random_range(0..MIB));
        let expected = &bytes[offset.min(bytes.len())..(offset + length).min(bytes.len())];
        assert!(store.read(content, offset as u64, length).unwrap() == expected);
    }
}

#[test]
fn a_wrong_size_is_an_error() {
    let (_dir, store) = new_store();
    let content = Content { size: 9, ..store.save(b"hull").unwrap().content };
    assert!(matches!(store.read(content, 0, 9), Err(Error::Invalid { .. })));
}

/// The id of an edited file must be what writing its bytes afresh gives.
#[test]
fn equal_bytes_have_equal_ids_however_they_were_written() {
    let dir = TempDir::new().unwrap();
    let store = Store::open(dir.path(), Options::default()).unwrap();
    for seed in 0..12 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut bytes = noise(seed, [100, 300 * KIB, 12 * MIB][seed as usize % 3]);
        let mut content = store.save(&bytes).unwrap().content;
        for _ in 0..12 {
            let size =
                if random.random() { bytes.len() } else { random.random_range(0..bytes.len() + 2 * MIB) };
            bytes.resize(size, 0);
            let mut starts: Vec<_> =
                (0..random.random_range(0..6)).map(|_| random.random_range(0..=size)).collect();
            starts.push(size);
            starts.sort();
            let mut patches = Vec::new();
            for pair in starts.windows(2) {
                let end = pair[1].min(pair[0] + (1 << random.random_range(0..22)));
                let zeroed: bool = random.random();
                let fill =
                    if zeroed { vec![0; end - pair[0]] } else { noise(random.random(), end - pair[0]) };
                bytes[pair[0]..end].copy_from_slice(&fill);
                patches.push(if zeroed { Patch::Zeroed } else { Patch::Written }(pair[0] as u64..end as u64));
            }
            content = edit(&store, content, &bytes, &patches);
            assert_eq!(content, store.save(&bytes).unwrap().content, "seed {seed}: {patches:?}");
        }
        assert_reads(&store, content, &bytes);
    }
}

fn edit(store: &Store, base: Content, bytes: &[u8], patches: &[Patch]) -> Content {
    let read = |offset: u64, buffer: &mut [u8]| {
        buffer.copy_from_slice(&bytes[offset as usize..][..buffer.len()]);
        Ok(())
    };
    store.edit(base, bytes.len() as u64, patches, read).unwrap().content
}

/// A cut depends on the bytes just after it, which random edits almost never hit.
#[test]
fn edits_and_truncations_right_at_a_cut_move_it() {
    let (_dir, store) = new_store();
    let bytes = noise(3, MIB);
    let saved = store.save(&bytes).unwrap();
    let mut cut = 0;
    for &id in &saved.fresh[..8] {
        cut += store.get(id).unwrap().len();
        for at in cut - 1..cut + 3 {
            let mut changed = bytes.clone();
            changed[at] ^= 0xff;
            let patch = Patch::Written(at as u64..at as u64 + 1);
            assert_eq!(
                edit(&store, saved.content, &changed, &[patch]),
                store.save(&changed).unwrap().content
            );
            assert_eq!(
                edit(&store, saved.content, &bytes[..at], &[]),
                store.save(&bytes[..at]).unwrap().content
            );
        }
    }
}

#[test]
fn shifted_copies_have_the_id_of_their_bytes() {
    let (_dir, store) = new_store();
    let mut bytes = noise(4, 20 * MIB);
    bytes[5 * MIB..7 * MIB].fill(0);
    let base = store.save(&bytes).unwrap().content;
    let ranges = [9 * MIB + 1..20 * MIB, 77..9 * MIB, 6 * MIB..6 * MIB + 5, 0..MIB];
    let mut writer = store.writer(Purpose::Save);
    for range in ranges.clone() {
        writer.copy(base, range.start as u64..range.end as u64).unwrap();
    }
    let saved = writer.finish().unwrap();
    assert_eq!(saved.content, store.save(&ranges.map(|range| &bytes[range]).concat()).unwrap().content);
    assert!(saved.fresh.len() < 30, "{} new blobs", saved.fresh.len());
}

#[test]
fn an_edit_reads_and_writes_only_what_is_near_it() {
    let (dir, store) = new_store();
    let mut bytes = noise(5, 40 * MIB);
    let base = store.save(&bytes).unwrap().content;
    // Were any of these chunks read, the edit would fail.
    packs(dir.path())[12..18].iter().for_each(|pack| flip(pack, MIB));
    let before = pack_bytes(dir.path());
    bytes[3 * MIB..][..4096].fill(7);
    edit(&store, base, &bytes, &[Patch::Written(3 << 20..(3 << 20) + 4096)]);
    assert!(pack_bytes(dir.path()) - before < 600 * KIB);
}

#[test]
fn a_hole_is_the_same_as_written_zeros() {
    let (_dir, store) = new_store();
    let mut bytes = vec![0; 200 * MIB];
    bytes[..MIB].copy_from_slice(&noise(6, MIB));
    bytes[190 * MIB] = 1;
    let sparse = edit(&store, Content::EMPTY, &bytes, &[Patch::Written(0..1 << 20)]);
    let sparse = edit(&store, sparse, &bytes, &[Patch::Written(190 << 20..(190 << 20) + 1)]);
    assert_eq!(sparse, store.save(&bytes).unwrap().content);
}

#[test]
fn holes_of_any_size_cost_next_to_nothing() {
    let (dir, store) = new_store();
    let (size, middle) = (i64::MAX as u64, 1 << 50);
    let fill = |_, buffer: &mut [u8]| {
        buffer.copy_from_slice(&noise(7, buffer.len()));
        Ok(())
    };
    let empty = store.edit(Content::EMPTY, size, &[], fill).unwrap().content;
    let content = store.edit(empty, size, &[Patch::Written(middle..middle + 100_000)], fill).unwrap().content;
    assert_eq!(store.read(content, middle - 2, 4).unwrap(), [&[0, 0], &noise(7, 2)[..]].concat());
    assert_eq!(store.next_data(content, 0).unwrap(), middle);
    assert!((middle + 100_000..middle + 500_000).contains(&store.next_hole(content, middle).unwrap()));
    assert_eq!(store.next_hole(content, 5).unwrap(), 5);
    assert!(pack_bytes(dir.path()) < 200 * KIB);
    assert!(transfer(&store, &new_store().1, content) < 200 * KIB);
}

#[test]
fn a_refused_save_leaves_the_store_usable() {
    let (dir, store) = new_store();
    let old = store.save(b"hull").unwrap().content;
    drop(store);
    let store =
        Store::open(dir.path(), Options { reserve_bytes: Some(u64::MAX), ..Options::default() }).unwrap();
    assert!(matches!(store.save(b"keel"), Err(Error::Full)));
    assert_reads(&store, old, b"hull");
    assert_eq!(store.save(b"hull").unwrap().content, old);
}

#[test]
fn a_file_is_identified_as_it_would_be_stored() {
    let (_dir, store) = new_store();
    let with_hole = [noise(2, MIB), vec![0; 70 * MIB], noise(3, 5)].concat();
    let sizes = [0, 1, 16 * KIB, 256 * KIB - 1, 256 * KIB, 256 * KIB + 1, MIB, 20 * MIB];
    for bytes in sizes.map(|size| noise(1, size)).into_iter().chain([vec![0; 256 * KIB], with_hole]) {
        let identified = hawser_content::identify(&bytes[..], || Ok(())).unwrap();
        assert_eq!(identified, store.save(&bytes).unwrap().content, "{} bytes", bytes.len());
    }
}
