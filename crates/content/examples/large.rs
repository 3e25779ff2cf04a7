//! Times the upkeep of a store that has the index of a very large one. Its chunks have eight bytes each.
//!
//! `large DIR fill GROUPS` makes it. A million groups have the files, lists and chunks of 40 TB.
//! `large DIR sweep N [sparing]` reclaims as if N groups in 200 had been deleted, and `large DIR scrub` reads all.
//! `large DIR write MEGABYTES` adds a file with chunks of the usual size.

use std::error::Error;
use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use hawser_content::{Blob, Effort, Options, Purpose, Store};
use hawser_model::{Content, codec};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn main() -> Result<()> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [dir, verb, rest @ ..] = &args[..] else { return Err("give a directory and what to do".into()) };
    let number: usize = rest.first().map_or(Ok(0), |text| text.parse())?;
    let (store, tree) = (Store::open(Path::new(dir), Options::default())?, Path::new(dir).join("tree"));
    let groups: Vec<Vec<Content>> = fs::read(&tree).map_or(Ok(Vec::new()), |bytes| codec::decode(&bytes))?;
    let live = || groups.iter().enumerate().filter(|(group, _)| group % 200 >= number).flat_map(|it| it.1);
    match verb.as_str() {
        "fill" => Ok(fs::write(&tree, codec::encode(&fill(&store, number)?))?),
        "write" => {
            let (mut writer, mut buffer) = (store.writer(Purpose::Save), vec![0; 1_000_000]);
            for _ in 0..number {
                rand::fill(&mut buffer[..]);
                writer.write(&buffer)?;
            }
            Ok(writer.finish().and_then(|_| store.sync())?)
        }
        "scrub" => beside_saves(&store, || {
            let mut step = store.scrub(None, 16 << 20)?;
            while step.last.is_some() && step.damaged.is_empty() {
                step = store.scrub(step.last, 16 << 20)?;
            }
            Ok(format!("{} damaged", step.damaged.len()))
        }),
        "sweep" => {
            let effort = if rest.len() > 1 { Effort::Sparing(Duration::ZERO) } else { Effort::Routine };
            let roots = |keep: &mut dyn FnMut(Content)| {
                live().copied().for_each(keep);
                Ok(())
            };
            // A sparing sweep is timed twice, the second time with nothing deleted.
            for _ in rest {
                beside_saves(&store, || Ok(format!("{} blobs dropped", store.sweep(effort, roots)?.blobs)))?;
            }
            for &content in live().step_by(101) {
                assert_eq!(store.verify(content)?, []);
            }
            Ok(())
        }
        _ => Err("say fill, write, sweep or scrub".into()),
    }
}

fn fill(store: &Store, groups: usize) -> Result<Vec<Vec<Content>>> {
    let mut serial = 0;
    let mut group = |number: usize| {
        let large: &[usize] = if number % 100 == 99 { &[2, 4, 64] } else { &[8, 64] };
        let shapes = [large].into_iter().chain([&[12][..]; 8]).chain([&[][..]; 21]);
        shapes.map(|shape| put_tree(store, shape, &mut serial)).collect()
    };
    let groups = (0..groups).map(&mut group).collect();
    store.sync()?;
    groups
}

/// Stores a tree with so many children at each level, from the top.
fn put_tree(store: &Store, widths: &[usize], serial: &mut u64) -> Result<Content> {
    *serial += 1;
    let (blob, content) = match widths {
        [] => Blob::of_bytes(&serial.to_le_bytes()),
        [width, below @ ..] => {
            let children: Result<Vec<_>> = (0..*width).map(|_| put_tree(store, below, serial)).collect();
            Blob::of_children(widths.len() as u8, &children?)
        }
    };
    drop(store.put(&blob, Purpose::Incoming)?);
    Ok(content)
}

/// Times `work`, and the small saves and reads that go on meanwhile.
fn beside_saves(store: &Store, work: impl FnOnce() -> Result<String>) -> Result<()> {
    let is_done = AtomicBool::new(false);
    let save = || {
        std::thread::sleep(Duration::from_millis(2));
        let began = Instant::now();
        let saved = store.save(&rand::random::<[u8; 32]>()).expect("there is room");
        store.sync().and_then(|()| store.read(saved.content, 0, 32)).expect("it is there");
        began.elapsed()
    };
    let tail = |mut times: Vec<Duration>| {
        times.sort();
        format!("p99 {:.2?}, worst {:.2?}", times[times.len() * 99 / 100], times[times.len() - 1])
    };
    let quiet = tail(std::iter::repeat_with(save).take(500).collect());
    std::thread::scope(|scope| {
        let next = |_: &Duration| (!is_done.load(Relaxed)).then(save);
        let saver = scope.spawn(move || std::iter::successors(Some(save()), next).collect());
        let (began, outcome) = (Instant::now(), work());
        let took = began.elapsed();
        is_done.store(true, Relaxed);
        let busy = tail(saver.join().expect("it does not panic"));
        println!("{} in {took:.2?}; saves: {busy}; when quiet: {quiet}", outcome?);
        Ok(())
    })
}
