//! Work that goes pack by pack, and where the packs lie.

use hawser_content::{BlobId, CheckedPiece, Effort, ScrubPlace};

use super::*;

/// Scrubs with a restart after every step. Returns the damage, and how much was read.
fn scrub(dir: &Path) -> (Vec<BlobId>, usize) {
    let (mut damaged, mut bytes) = (Vec::new(), 0);
    loop {
        let store = open(dir);
        let step = store.scrub(store.bookmark::<ScrubPlace>("test"), 2 << 20).unwrap();
        damaged.extend(step.damaged);
        bytes += step.read_bytes as usize;
        store.set_bookmark("test", step.last.as_ref());
        if step.last.is_none() {
            damaged.sort();
            return (damaged, bytes);
        }
    }
}

#[test]
fn a_scrub_finds_each_kind_of_damage_once_however_often_it_is_restarted() {
    let (dir, store) = new_store();
    let files = Vec::from_iter((0..900).map(|seed| store.save(&noise(seed, 16_000)).unwrap().content));
    drop(store);
    let (damaged, bytes) = scrub(dir.path());
    assert!(damaged.is_empty() && (14_400_000..15_000_000).contains(&bytes), "{bytes}");

    let packs = packs(dir.path());
    let resize = |pack, length| fs::File::options().write(true).open(pack).unwrap().set_len(length).unwrap();
    [0, 20, MIB].into_iter().for_each(|offset| flip(&packs[0], offset));
    // Between two records, so that what is left of the pack is sound.
    resize(&packs[1], 100 * (16_000 + 46));
    fs::remove_file(&packs[2]).unwrap();
    fs::copy(&packs[4], &packs[3]).unwrap();
    resize(&packs[5], 3 << 20);
    let found = scrub(dir.path()).0;
    let store = open(dir.path());
    let mut lost = Vec::from_iter(files.iter().flat_map(|&file| store.verify(file).unwrap()));
    lost.sort();
    assert_eq!((found.len(), found), (2 + 30 + 130 + 130, lost));
}

#[test]
fn pieces_bring_each_sound_blob_once_and_no_list_without_its_chunks() {
    let (dir, (_other, to), bytes) = (TempDir::new().unwrap(), new_store(), noise(1, 30 * MIB));
    let open =
        || Store::open(dir.path(), Options { cache_bytes: 0, reserve_bytes: Some(200 << 20) }).unwrap();
    let content = open().save(&bytes).unwrap().content;
    let (from, mut after, mut sent) = (open(), None, 0);
    flip(&packs(dir.path())[1], 4 * MIB);
    while let [piece] = from.pieces(after, 1).unwrap()[..] {
        let blobs = from.read_piece(piece).unwrap();
        (after, sent) = (Some(piece), sent + blobs.len());
        to.put_piece(&CheckedPiece::new(blobs)).unwrap();
    }
    flip(&packs(dir.path())[1], 4 * MIB);
    assert_eq!(sent + 1, from.blobs(content, usize::MAX).unwrap().unwrap().len());
    assert!(!to.holds(content).unwrap());
    assert!(transfer(&from, &to, content) < 300 * KIB);
    assert_reads(&to, content, &bytes);
}

#[test]
fn later_packs_go_in_directories_and_an_earlier_releases_stay_where_they_are() {
    let (dir, files) = (TempDir::new().unwrap(), [1, 2, 3].map(|seed| noise(seed, 3 * MIB)));
    let path = |name: &str| dir.path().join("packs").join(name);
    fs::create_dir(path("")).unwrap();
    fs::write(path("0000008188.pack"), b"").unwrap();
    let store = open(dir.path());
    let [old, dead, new] = files.each_ref().map(|bytes| store.save(bytes).unwrap().content);
    drop(store);
    assert!(path("2/0000008192.pack").exists());
    fs::rename(path("1/0000008189.pack"), path("0000008189.pack")).unwrap();
    fs::rename(path("1/0000008190.pack"), path("0000008190.pack")).unwrap();
    for _ in 0..2 {
        let store = open(dir.path());
        let name = |keep: &mut dyn FnMut(Content)| {
            [old, new].into_iter().for_each(keep);
            Ok(())
        };
        let mut waste = store.sweep(Effort::Thorough, name).unwrap();
        while store.compact(&mut waste).unwrap().is_some() {}
        assert!(!store.holds(dead).unwrap() && !path("0000008190.pack").exists());
        assert_reads(&store, old, &files[0]);
        assert_reads(&store, new, &files[2]);
        drop(store);
        fs::remove_dir_all(dir.path().join("index")).unwrap();
    }
}
