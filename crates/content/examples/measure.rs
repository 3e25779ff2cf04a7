//! Times the store on a large incompressible file and on many small ones.
//!
//! `cargo run --release -p hawser-content --example measure -- DIR [MEGABYTES]`

use std::error::Error;
use std::time::Instant;

use hawser_content::{Effort, Options, Patch, Purpose, Store};

fn main() -> Result<(), Box<dyn Error>> {
    let mut args = std::env::args().skip(1);
    let dir = tempfile::tempdir_in(args.next().ok_or("give a directory to work in")?)?;
    let megabytes: u64 = args.next().map_or(Ok(3000), |text| text.parse())?;
    let store = Store::open(dir.path(), Options::default())?;
    let mut noise = blake3::Hasher::new().finalize_xof();
    let mut buffer = vec![0; 1_000_000];

    let started = Instant::now();
    let mut writer = store.writer(Purpose::Save);
    for _ in 0..megabytes {
        noise.fill(&mut buffer);
        writer.write(&buffer)?;
    }
    let mut saved = writer.finish()?;
    store.sync()?;
    println!("write {megabytes} MB: {:.1?}", started.elapsed());

    let (started, size) = (Instant::now(), saved.content.size);
    for offset in (0..size).step_by(buffer.len()) {
        store.read_at(saved.content, offset, &mut buffer)?;
    }
    println!("read it: {:.1?}", started.elapsed());

    for ranges in [1, 10, 1000] {
        let starts = (0..ranges).map(|range| size / ranges * range + 123_456);
        let patches: Vec<_> = starts.map(|start| Patch::Written(start..start + 4096)).collect();
        let started = Instant::now();
        saved = store.edit(saved.content, size, &patches, |_, buffer| {
            noise.fill(buffer);
            Ok(())
        })?;
        store.sync()?;
        println!("overwrite {ranges} ranges of 4 KiB: {:.1?}", started.elapsed());
    }

    let started = Instant::now();
    for _ in 0..100_000 {
        noise.fill(&mut buffer[..1000]);
        store.save(&buffer[..1000])?;
    }
    store.sync()?;
    println!("write 100,000 files of 1 KB: {:.1?}", started.elapsed());

    let started = Instant::now();
    let mut waste = store.sweep(Effort::Routine, |_| Ok(()))?;
    let reclaimed = (waste.blobs, waste.bytes());
    while store.compact(&mut waste)?.is_some() {}
    println!("reclaim all but the large file: {:.1?}, {reclaimed:?}", started.elapsed());
    let status = std::fs::read_to_string("/proc/self/status")?;
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default());
    Ok(())
}
