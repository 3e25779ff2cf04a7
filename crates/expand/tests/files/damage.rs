//! Damaged files still come back, damaged forms are refused or make some file, and bombs stay within the limits.

use std::io::{self, ErrorKind};
use std::sync::Mutex;

use hawser_expand::{Entrance, Kept, Streams, base, limits, list, rebuild, survey};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::made::{self, WRITERS, prose};
use crate::round_trip;

/// The start is where headers and recipes lie, and so gets more than its share.
fn damaged(bytes: &[u8], random: &mut ChaCha8Rng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..random.random_range(1..4) {
        let reach = [128, 3000, usize::MAX][random.random_range(0..3)];
        let at = random.random_range(0..=bytes.len().min(reach));
        match (random.random_range(0..12), bytes.get_mut(at)) {
            (0, _) => bytes.truncate(at),
            (1, _) | (_, None) => bytes.insert(at, random.random()),
            (2..5, Some(byte)) => *byte = [0, 0x7f, 0xff][random.random_range(0..3)],
            (_, Some(byte)) => *byte ^= 1 << random.random_range(0..8),
        }
    }
    bytes
}

fn assert_spans_come_back(file: &[u8]) {
    let mut end = file.len();
    for span in survey(file, file.len() as u64).unwrap().iter().rev() {
        let start = span.entrance.offset as usize;
        let (part, mut form, mut rebuilt) = (&file[start..end], Vec::new(), Vec::new());
        span.entrance.expand(part, &Streams::default(), &mut form).unwrap();
        rebuild(&form[..], part.len() as u64, &mut rebuilt).unwrap();
        assert!(rebuilt == part);
        end = start;
    }
}

#[test]
fn damage_makes_no_parser_of_ours_panic() {
    // The crate catches panics, so only a hook can see them: one that comes before the hook that silences them.
    static PANICS: Mutex<Vec<String>> = Mutex::new(Vec::new());
    hawser_contain::catch(|| ());
    let usual = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let is_ours = panic.location().is_some_and(|place| place.file().contains("expand/src"));
        PANICS.lock().unwrap().extend(is_ours.then(|| panic.to_string()));
        usual(panic);
    }));
    let rounds = std::env::var("FUZZ_ROUNDS").map_or(80, |rounds| rounds.parse().unwrap());
    let files = WRITERS.map(|(name, write)| write(&prose(2, if name == "dwg" { 6000 } else { 30_000 })));
    for (seed, file) in files.into_iter().chain([made::jpeg(""), made::xyz(400), made::las(400)]).enumerate()
    {
        let (mut random, streams) = (made::random(seed as u64), list(&file[..]).unwrap());
        let form = round_trip(&file, &Streams::default()).1;
        for round in 0..rounds {
            let other = damaged(&file, &mut random);
            let (expanded, _) = round_trip(&other, [&streams, &Streams::default()][round % 2]);
            base(&other[..], &expanded.kept, io::sink()).unwrap();
            assert_spans_come_back(&other);
            if let Err(error) = rebuild(&damaged(&form, &mut random)[..], file.len() as u64, io::sink()) {
                assert_eq!(error.kind(), ErrorKind::InvalidData);
            }
        }
    }
    // Only a long stream is entered half-way. An entrance comes from another site.
    let (long, mut random) = (made::gzip(&prose(3, 25_000).repeat(900)), made::random(99));
    let inner = survey(&long[..], long.len() as u64).unwrap().pop().unwrap().entrance;
    assert!(inner.offset > 0);
    (0..rounds / 40).for_each(|_| assert_spans_come_back(&damaged(&long, &mut random)));
    for _ in 0..rounds {
        let entrance =
            postcard::from_bytes::<Entrance>(&damaged(&postcard::to_stdvec(&inner).unwrap(), &mut random));
        let rest = &long[inner.offset as usize..][..2000];
        entrance.iter().for_each(|it| drop(it.base(rest, &Kept::default(), io::sink())));
    }
    let panics = PANICS.lock().unwrap().clone();
    assert!(panics.is_empty(), "{panics:?}");
}

#[test]
fn a_bomb_is_unpacked_only_so_far() {
    let bomb = made::gzip(&made::gzip(&made::gzip(&vec![0; 1 << 20]).repeat(100)).repeat(100));
    let most = limits::FREE_BYTES + limits::EXPANSION * bomb.len() as u64 + (1 << 20);
    assert!(round_trip(&bomb, &Streams::default()).0.form_bytes < most);
    assert!(base(&bomb[..], &Kept::default(), io::sink()).unwrap() < most);
}

#[test]
fn nesting_is_followed_only_so_far() {
    let text = prose(1, 3000);
    for (depth, is_reached) in [(limits::DEPTH, true), (limits::DEPTH + 1, false)] {
        let file = (0..depth).fold(text.clone(), |inner, _| made::gzip(&[&inner[..], &[0; 500]].concat()));
        let form = round_trip(&file, &list(&[][..]).unwrap()).1;
        assert_eq!(form.windows(text.len()).any(|window| window == text), is_reached);
    }
}

#[test]
fn a_form_of_another_release_or_length_is_refused() {
    let file = made::gzip(&prose(1, 3000));
    let (form, length) = (round_trip(&file, &Streams::default()).1, file.len() as u64);
    let newer = [&[form[0] + 1], &form[1..]].concat();
    for (form, length) in
        [(&newer[..], length), (&form, length - 1), (&form, length + 1), (&form[..900], length)]
    {
        assert_eq!(rebuild(form, length, io::sink()).unwrap_err().kind(), ErrorKind::InvalidData);
    }
}
