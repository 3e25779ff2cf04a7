//! Files of every kind come back the same, and a small edit is a small delta.

use hawser_expand::{Expanded, Streams, base, expand, list, may_gain, rebuild};
use miniz_oxide::deflate::compress_to_vec;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

type Pack<'a> = &'a dyn Fn(&[u8]) -> Vec<u8>;

fn prose(seed: u64, bytes: usize) -> Vec<u8> {
    let (mut random, mut text) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
    while text.len() < bytes {
        let part = ["frame", "keel", "stringer", "bulkhead", "deck"][random.random_range(0..5)];
        text.extend(format!("<{part} x=\"{}\"/>\n", random.random_range(0..3000)).bytes());
    }
    text
}

fn edited(mut text: Vec<u8>) -> Vec<u8> {
    text.splice(100..100, *b"<hatch/>");
    text
}

fn gzip(text: &[u8]) -> Vec<u8> {
    [&b"\x1f\x8b\x08\x08\0\0\0\0\0\x03hull\0"[..], &compress_to_vec(text, 6), &[0; 8]].concat()
}

fn zip(members: &[&[u8]]) -> Vec<u8> {
    let header = [&b"PK\x03\x04\x14\0\0\0\x08\0"[..], &[0; 16], b"\x04\0\0\0name"].concat();
    members.iter().flat_map(|text| [header.clone(), compress_to_vec(text, 6)].concat()).collect()
}

fn round_trip(file: &[u8], old: &Streams) -> (Expanded, Vec<u8>) {
    let (mut form, mut rebuilt) = (Vec::new(), Vec::new());
    let expanded = expand(file, old, &mut form).unwrap();
    rebuild(&form[..], file.len() as u64, &mut rebuilt).unwrap();
    assert!(rebuilt == file);
    assert_eq!((expanded.file_bytes, expanded.form_bytes), (file.len() as u64, form.len() as u64));
    (expanded, form)
}

/// The size of the delta from `old` to `new`.
fn delta(old: &[u8], new: &[u8]) -> usize {
    let ((expanded, form), mut dictionary) = (round_trip(new, &list(old).unwrap()), Vec::new());
    base(old, &expanded.kept, &mut dictionary).unwrap();
    zstd::bulk::Compressor::with_dictionary(12, &dictionary).unwrap().compress(&form).unwrap().len()
}

#[test]
fn a_small_edit_is_a_small_delta() {
    let (other, text) = (prose(1, 100_000), prose(2, 100_000));
    let kinds: [Pack; 3] = [&gzip, &|text| zip(&[&other, text]), &|text| zip(&[&gzip(&other), &gzip(text)])];
    for pack in kinds {
        let (old, new) = (pack(&text), pack(&edited(text.clone())));
        assert!(may_gain(&new));
        assert!(delta(&old, &new) < new.len() / 10, "{} of {}", delta(&old, &new), new.len());
    }
    assert!(!may_gain(&text));
    round_trip(&[], &Streams::default());
}
