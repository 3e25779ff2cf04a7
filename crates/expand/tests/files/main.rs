//! Files of every kind come back the same, and a small edit is a small delta.

mod damage;
mod made;

use std::io::{self, Read, Write};

use hawser_expand::{Expanded, Kept, Streams, base, expand, limits, list, may_gain, rebuild};
use made::{WRITERS, prose};
use rand::RngCore;

fn round_trip(file: &[u8], old: &Streams) -> (Expanded, Vec<u8>) {
    let (mut form, mut rebuilt) = (Vec::new(), Vec::new());
    let expanded = expand(file, old, &mut form).unwrap();
    rebuild(&form[..], file.len() as u64, &mut rebuilt).unwrap();
    assert!(rebuilt == file);
    assert_eq!((expanded.file_bytes, expanded.form_bytes), (file.len() as u64, form.len() as u64));
    (expanded, form)
}

fn compressed(prefix: &[u8], bytes: &[u8]) -> usize {
    let mut encoder = zstd::Encoder::with_ref_prefix(Vec::new(), 9, prefix).unwrap();
    encoder.long_distance_matching(true).unwrap();
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap().len()
}

fn delta(old: &[u8], new: &[u8]) -> (usize, Expanded) {
    let ((expanded, form), mut prefix) = (round_trip(new, &list(old).unwrap()), Vec::new());
    base(old, &expanded.kept, &mut prefix).unwrap();
    (compressed(&prefix, &form), expanded)
}

fn edited(text: &[u8]) -> Vec<u8> {
    [&text[..100], b"<hatch/>", &text[100..]].concat()
}

#[test]
fn a_small_edit_is_a_small_delta() {
    let text = prose(2, 400_000);
    for (name, write) in WRITERS {
        let (old, new) = (write(&text), write(&edited(&text)));
        let (bytes, _) = delta(&old, &new);
        assert!(may_gain(&new), "{name}");
        assert!(bytes < new.len() / 25, "{name}: {bytes} of {}", new.len());
    }
}

#[test]
fn pictures_and_numbers_shrink() {
    // The larger two span pieces.
    let zipped = made::zip(&[&made::xyz(9000)]);
    for (file, percent) in
        [(made::jpeg(""), 90), (made::xyz(200_000), 50), (made::las(200_000), 50), (zipped, 50)]
    {
        let bytes = compressed(&[], &round_trip(&file, &Streams::default()).1);
        assert!(may_gain(&file));
        assert!(bytes < compressed(&[], &file) * percent / 100, "{bytes} of {}", compressed(&[], &file));
    }
}

#[test]
fn what_a_plain_delta_sends_better_is_not_recoded() {
    for (old, new) in [(made::jpeg("draft"), made::jpeg("approved")), (made::xyz(9000), made::xyz(9005))] {
        let (bytes, expanded) = delta(&old, &new);
        assert!(bytes < 300 && expanded.opened_bytes == 0, "{bytes}, {expanded:?}");
    }
}

#[test]
fn a_stream_that_both_versions_have_stays_packed() {
    let (shared, text) = (made::gzip(&prose(1, 200_000)), prose(2, 5000));
    let (bytes, expanded) =
        delta(&made::zip(&[&shared, &text, &shared]), &made::zip(&[&edited(&text), &shared]));
    assert!(bytes < 300 && expanded.opened_bytes < 5000, "{bytes}, {expanded:?}");
}

#[test]
fn other_files_are_left_alone() {
    let mut noise = vec![0; 300_000];
    made::random(1).fill_bytes(&mut noise);
    for file in [Vec::new(), prose(1, 9000), noise] {
        assert!(!may_gain(&file));
        assert!(round_trip(&file, &Streams::default()).1.ends_with(&file));
    }
}

/// Gives its bytes in odd amounts.
struct Trickle<'a>(&'a [u8]);

impl Read for Trickle<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = buffer.len().min(1 + self.0.len() % 7919);
        self.0.read(&mut buffer[..length])
    }
}

#[test]
fn a_long_stream_goes_piece_by_piece() {
    let (mut text, mut random) = (prose(3, 3000).repeat(limits::TEXT_BYTES / 2800), made::random(3));
    text.iter_mut().step_by(251).for_each(|byte| *byte = random.next_u32() as u8);
    let file = made::zip(&[&text, b"and a short one after it, which is long enough to be unpacked as well"]);
    let (expanded, _) = round_trip(&file, &list(&[][..]).unwrap());
    assert!(expanded.opened_bytes > expanded.file_bytes - 100, "{expanded:?}");
    let mut prefix = Vec::new();
    base(Trickle(&file), &Kept::default(), &mut prefix).unwrap();
    assert!(prefix[34..].starts_with(&text));

    let (bytes, expanded) = delta(&file, &[&file[..], b"comment"].concat());
    assert!(bytes < 1000 && expanded.opened_bytes == 0, "{bytes}, {expanded:?}");
    let (cut, _) = round_trip(&file[..file.len() - 5000], &list(&[][..]).unwrap());
    assert!(cut.opened_bytes > cut.file_bytes * 9 / 10, "{cut:?}");
}

/// Two sites must get the same base. If this changes, so must `FORM`.
#[test]
fn the_base_is_that_of_this_form() {
    let mut hasher = blake3::Hasher::new();
    for (_, write) in WRITERS {
        base(Trickle(&write(&prose(2, 300_000))), &Kept::default(), &mut hasher).unwrap();
    }
    assert_eq!((hawser_expand::FORM, &hasher.finalize().to_hex()[..16]), (1, "225ed0ca5c121301"));
}
