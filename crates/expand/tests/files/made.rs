//! Small files of each kind, by writers that share nothing with the crate.

use std::collections::HashMap;

use miniz_oxide::deflate::{compress_to_vec, compress_to_vec_zlib};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub type Writer = fn(&[u8]) -> Vec<u8>;

/// Each kind that holds a text which can be edited.
pub const WRITERS: [(&str, Writer); 8] = [
    ("gzip", gzip),
    ("zip", |text| zip(&[&prose(1, 9000), text])),
    ("nested", |text| zip(&[&gzip(&prose(1, 9000)), &png(text)])),
    ("pdf", |text| [&b"%PDF-1.4\nstream\n"[..], &compress_to_vec_zlib(text, 6), b"\nendstream"].concat()),
    ("bare", |text| [&[7; 31][..], &compress_to_vec(text, 6), &[9; 17]].concat()),
    ("png", png),
    ("revit", revit),
    ("dwg", dwg),
];

pub fn random(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

pub fn prose(seed: u64, bytes: usize) -> Vec<u8> {
    let (mut random, mut text) = (random(seed), Vec::new());
    while text.len() < bytes {
        let part = ["frame", "keel", "stringer", "bulkhead", "deck"][random.random_range(0..5)];
        text.extend(format!("<{part} x=\"{}\"/>\n", random.random::<u32>()).bytes());
    }
    text
}

fn words(words: &[usize]) -> Vec<u8> {
    words.iter().flat_map(|word| (*word as u32).to_le_bytes()).collect()
}

pub fn gzip(text: &[u8]) -> Vec<u8> {
    [&b"\x1f\x8b\x08\x08\0\0\0\0\0\x03hull\0"[..], &compress_to_vec(text, 6), &[0; 8]].concat()
}

pub fn zip(members: &[&[u8]]) -> Vec<u8> {
    let member = |text: &&[u8]| {
        let (packed, sum) = (compress_to_vec(text, 6), text.iter().copied().map(usize::from).sum());
        [
            &b"PK\x03\x04\x14\0\0\0\x08\0\0\0\0\0"[..],
            &words(&[sum, packed.len(), text.len(), 4]),
            b"name",
            &packed,
        ]
        .concat()
    };
    members.iter().flat_map(member).collect()
}

fn png(text: &[u8]) -> Vec<u8> {
    let chunk = |name: &[u8], body: &[u8]| [&(body.len() as u32).to_be_bytes(), name, body, b"crc!"].concat();
    let pixels: Vec<u8> =
        compress_to_vec_zlib(text, 6).chunks(8192).flat_map(|body| chunk(b"IDAT", body)).collect();
    [b"\x89PNG\r\n\x1a\n".to_vec(), chunk(b"IHDR", &[1; 13]), pixels, chunk(b"IEND", &[])].concat()
}

/// One stream with a checksum after each page, in runs of sectors that are shuffled.
fn revit(text: &[u8]) -> Vec<u8> {
    const TABLES: usize = 4;
    const END: usize = 0xffff_fffe;
    let stream: Vec<u8> = gzip(text).chunks(64_896).flat_map(|page| [page, &[0xcc; 353]].concat()).collect();
    let mut places: Vec<_> = (TABLES + 1..).take(stream.len().div_ceil(512)).collect();
    let mut runs: Vec<_> = places.chunks(20).collect();
    runs.shuffle(&mut random(4));
    places = runs.concat();
    let (mut file, mut next) = (vec![0; 512 * (TABLES + 2 + places.len())], vec![END; 128 * TABLES]);
    let mut put = |at: usize, bytes: &[u8]| file[at..at + bytes.len()].copy_from_slice(bytes);
    for (index, sector) in stream.chunks(512).enumerate() {
        put(512 * (places[index] + 1), sector);
        next[places[index]] = *places.get(index + 1).unwrap_or(&END);
    }
    put(0, b"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1");
    put(30, &[9]);
    put(48, &words(&[TABLES, 0, 4096, END, 0, END, 0, 0, 1, 2, 3, END]));
    put(512, &words(&next));
    for (index, (name, start, length)) in
        [("BasicFileInfo", END, 0), ("Latest", places[0], stream.len())].into_iter().enumerate()
    {
        let entry = 512 * (TABLES + 1) + 128 * index;
        put(entry, &name.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>());
        put(entry + 66, &[2]);
        put(entry + 116, &words(&[start, length]));
    }
    file
}

fn dwg(text: &[u8]) -> Vec<u8> {
    let mut file = [&b"AC1032"[..], &[0; 250]].concat();
    for body in text.chunks(0x7400).map(dwg_page) {
        let mask = 0x4164_536b ^ file.len();
        file.extend(words(&[0x4163_043b, 7, body.len(), 0, 0, 0, 0, 0].map(|word| word ^ mask)));
        file.extend(body);
        file.resize(file.len().next_multiple_of(32), 0);
    }
    file
}

/// Greedy, but it overlooks some copies and cuts others short.
fn dwg_page(text: &[u8]) -> Vec<u8> {
    let (mut body, mut seen, mut at, mut written) = (Vec::<u8>::new(), HashMap::new(), 0, 0);
    let flush = |body: &mut Vec<u8>, literals: &[u8]| {
        match literals.len() {
            0 => {}
            few @ 1..4 => *body.iter_mut().nth_back(1).unwrap() |= few as u8,
            some @ 4..19 => body.push(some as u8 - 3),
            many => body.extend([0, u8::try_from(many - 18).unwrap()]),
        }
        body.extend(literals);
    };
    while at + 4 <= text.len() {
        let Some(from) = seen.insert(&text[at..at + 4], at).filter(|_| !text[at..].starts_with(b"77")) else {
            at += 1;
            continue;
        };
        let most = if text[at..].starts_with(b"99\"") { 4 } else { 33 };
        let length = text[from..].iter().zip(&text[at..]).take(most).take_while(|(a, b)| a == b).count();
        flush(&mut body, &text[written..at]);
        let offset = at - from - 1;
        let far = |code: &[u8], offset: usize| [code, &((offset << 2) as u16).to_le_bytes()].concat();
        body.extend(match (offset, length) {
            (..0x400, ..15) => vec![((length + 1) << 4 | (offset & 3) << 2) as u8, (offset >> 2) as u8],
            (..0x4000, _) => far(&[0x1e + length as u8], offset),
            (_, ..10) => far(&[0x0e + length as u8], offset - 0x3fff),
            _ => far(&[0x10, length as u8 - 9], offset - 0x3fff),
        });
        at += length;
        written = at;
    }
    flush(&mut body, &text[written..]);
    [body, vec![0x11, 0, 0]].concat()
}

/// A track over an uneven bottom, in thousandths.
fn track(points: usize) -> impl Iterator<Item = [i32; 3]> {
    let (mut random, mut point) = (random(5), [-40_000, 6_700_000, -80_000]);
    (0..points).map(move |_| {
        point = [point[0] + 311, point[1] - 127, point[2]].map(|value| value + random.random_range(-9..10));
        point
    })
}

pub fn xyz(points: usize) -> Vec<u8> {
    let lines = track(points).map(|point| point.map(|value| f64::from(value) / 1000.0));
    let lines = lines.map(|[east, north, depth]| format!("{east:.3} {north}, {depth:?} LINE\r\n"));
    ["Øst, nord, dybde -0.0 007 1e-5 12345678901234567890\n".to_owned(), lines.collect()]
        .concat()
        .into_bytes()
}

pub fn las(points: usize) -> Vec<u8> {
    let mut file = [&b"LASF"[..], &[0; 92], &words(&[227, 0]), &[1, 29, 0], &[0; 120]].concat();
    for (index, point) in track(points).enumerate() {
        file.extend(point.map(i32::to_le_bytes).as_flattened());
        file.extend([&[3; 8][..], &(1e5 + index as f64 / 8.0).to_le_bytes(), &[1]].concat());
    }
    file
}

pub fn jpeg(tag: &str) -> Vec<u8> {
    let (mut random, mut file) = (random(6), Vec::new());
    let pixels: Vec<u8> =
        (0..160 * 160 * 3).map(|at| (at / 480 + at % 480 / 9) as u8 + random.random_range(0..30)).collect();
    let mut encoder = jpeg_encoder::Encoder::new(&mut file, 90);
    encoder.add_app_segment(5, tag.as_bytes()).unwrap();
    encoder.encode(&pixels, 160, 160, jpeg_encoder::ColorType::Rgb).unwrap();
    file
}
