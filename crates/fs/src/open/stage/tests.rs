use hawser_content::{Error, Options, Store};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const MIB: usize = 1 << 20;

fn open(directory: &tempfile::TempDir, reserve_bytes: u64) -> Store {
    Store::open(directory.path(), Options { reserve_bytes: Some(reserve_bytes), ..Options::default() })
        .unwrap()
}

fn read(stage: &Stage, base: &[u8], range: Range<u64>) -> Vec<u8> {
    let base_size = base.len() as u64;
    let bytes = |piece| match piece {
        Piece::Base(range) => base[range.start as usize..range.end as usize].to_vec(),
        Piece::Staged(range) => {
            let mut bytes = vec![0; range.clone().count()];
            stage.read(base_size, range.start, &mut bytes).map(|()| bytes).unwrap()
        }
        Piece::Zeros(range) => vec![0; range.count()],
    };
    stage.pieces(base_size, range).into_iter().flat_map(bytes).collect()
}

fn apply_plainly(file: &mut Vec<u8>, edit: &Edit) {
    let mut write = |offset: usize, data: &[u8]| {
        file.resize(file.len().max(offset + data.len()), 0);
        file[offset..][..data.len()].copy_from_slice(data);
    };
    match edit {
        Edit::Write { offset, data } => write(*offset as usize, data),
        Edit::Zero(range) => write(range.start as usize, &vec![0; range.clone().count()]),
        Edit::Grow(size) => write(*size as usize, &[]),
        Edit::Append(data) => file.extend(data),
        Edit::Truncate(size) => file.resize(*size as usize, 0),
    }
}

#[test]
fn a_stage_has_the_effect_of_its_edits_on_any_base() {
    let directory = tempfile::tempdir().unwrap();
    let store = open(&directory, 0);
    let space = StagingSpace::with_limits(store.clone(), 1 << 20, 1000);
    let mut spilled = 0;
    for seed in 0..2000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let noise: Vec<u8> = (0..600).map(|_| rng.random_range(1..=255)).collect();
        let bases = [&noise[..0], &noise[..70], &noise[300..]];
        let mut files = bases.map(<[u8]>::to_vec);
        let mut stage = None;
        for _ in 0..30 {
            let (offset, len) = (rng.random_range(0..250), rng.random_range(1..60));
            let data = Bytes::copy_from_slice(&noise[rng.random_range(0..500)..][..len as usize]);
            let edit = match rng.random_range(0..20) {
                0 => Edit::Truncate(0),
                1 => Edit::Truncate(offset),
                2 => Edit::Grow(offset),
                3..6 => Edit::Zero(offset..offset + len),
                6..10 => Edit::Append(data),
                _ => Edit::Write { offset, data },
            };
            let stage = stage.get_or_insert_with(|| Stage::new(&space, &edit));
            if !stage.takes(&edit) {
                continue;
            }
            stage.apply(&edit).unwrap();
            for (base, file) in bases.iter().zip(&mut files) {
                apply_plainly(file, &edit);
                assert_eq!(stage.size(base.len() as u64), file.len() as u64, "seed {seed}");
                assert_eq!(read(stage, base, 0..u64::MAX), *file, "seed {seed}");
                let from = rng.random_range(0..400);
                let part: Vec<u8> = file.iter().copied().skip(from).take(40).collect();
                assert_eq!(read(stage, base, from as u64..from as u64 + 40), part, "seed {seed}");
            }
        }
        let stage = stage.unwrap();
        for (base, file) in bases.iter().zip(&files) {
            let built =
                stage.build(store.save(base).unwrap().content, base.len() as u64, Purpose::Save).unwrap();
            assert_eq!(built.content, store.save(file).unwrap().content, "seed {seed}");
        }
        spilled += usize::from(stage.extents.seam_bytes() > 0);
    }
    assert!((100..1900).contains(&spilled), "both memory and disk must be tried, and {spilled} spilled");
}

#[test]
fn stages_share_the_memory_of_the_node_and_give_it_back() {
    let directory = tempfile::tempdir().unwrap();
    let space = StagingSpace::with_limits(open(&directory, 0), 1500, 1500);
    let edit = Edit::Append(vec![7; 1000].into());
    let staged = || {
        let mut stage = Stage::new(&space, &edit);
        stage.apply(&edit).map(|()| stage).unwrap()
    };
    let (first, second) = (staged(), staged());
    assert!(first.extents.seam_bytes() == 0 && second.extents.seam_bytes() > 0);
    drop(first);
    assert_eq!(staged().extents.seam_bytes(), 0);
}

#[test]
fn a_write_that_the_disk_has_no_room_for_fails_and_spoils_nothing() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let first = Edit::Write { offset: 0, data: "kept".into() };
    let mut stage = Stage::new(&StagingSpace::with_limits(open(&directories[0], 0), MIB, MIB), &first);
    stage.apply(&first).unwrap();
    stage.allowance = StagingSpace::with_limits(open(&directories[1], u64::MAX), MIB, MIB).allowance();
    assert!(matches!(stage.apply(&Edit::Write { offset: 2, data: vec![1; 600].into() }), Err(Error::Full)));
    assert_eq!(read(&stage, b"", 0..1000), b"kept");
}

#[test]
fn long_runs_are_stored_as_they_come_and_make_the_same_file() {
    let directory = tempfile::tempdir().unwrap();
    let store = open(&directory, 0);
    let space = StagingSpace::with_limits(store.clone(), 64 * MIB, 6 * MIB);
    for seed in 0..12 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut stage, mut file, mut next) = (Stage::new(&space, &Edit::Grow(0)), Vec::new(), 0);
        for _ in 0..150 {
            let longest = [100, 5000, MIB / 8, MIB][rng.random_range(0..4)];
            let mut data = vec![0; rng.random_range(1..longest)];
            if rng.random_bool(0.8) {
                rng.fill(&mut data[..]);
            }
            // Into what is being stored just now.
            let near = next - rng.random_range(0..=next.min(MIB as u64));
            let edit = match rng.random_range(0..60) {
                0 => Edit::Truncate(near),
                1 => Edit::Zero(near..near + 1000),
                2 => Edit::Write { offset: near, data: data.into() },
                _ => Edit::Write { offset: next, data: data.into() },
            };
            if let Edit::Write { .. } = edit {
                next = edit.reach(0);
            }
            stage.apply(&edit).unwrap();
            apply_plainly(&mut file, &edit);
        }
        assert!(stage.extents.within(0..u64::MAX).any(|(_, extent)| matches!(extent, Extent::Stored { .. })));
        assert!(read(&stage, b"", 0..u64::MAX) == file, "seed {seed}");
        stage.settle();
        assert_eq!(
            stage.build(Content::EMPTY, 0, Purpose::Save).unwrap().content,
            store.save(&file).unwrap().content,
            "seed {seed}"
        );
    }
}

#[test]
fn a_file_that_is_written_from_start_to_end_is_stored_only_once() {
    let directory = tempfile::tempdir().unwrap();
    let store = open(&directory, 0);
    let mut stage =
        Stage::new(&StagingSpace::with_limits(store.clone(), 12 * MIB, 12 * MIB), &Edit::Truncate(0));
    let mut bytes = vec![0; 40 * MIB];
    ChaCha8Rng::seed_from_u64(1).fill(&mut bytes[..]);
    stage.apply(&Edit::Truncate(0)).unwrap();
    bytes.chunks(MIB / 8).for_each(|part| stage.apply(&Edit::Append(part.to_vec().into())).unwrap());
    stage.settle();
    let built = stage.build(Content::EMPTY, 0, Purpose::Save).unwrap();
    assert!(store.written_bytes() < 40 * MIB as u64 + 200_000, "{} bytes", store.written_bytes());
    assert_eq!(built.content, store.save(&bytes).unwrap().content);
}

#[test]
fn a_piece_that_has_been_overwritten_needs_no_room() {
    let directory = tempfile::tempdir().unwrap();
    let space = StagingSpace::with_limits(open(&directory, 0), 500, 500);
    let edit = Edit::Write { offset: 10, data: vec![7; 1000].into() };
    let mut stage = Stage::new(&space, &edit);
    for _ in 0..10 {
        stage.apply(&edit).unwrap();
        assert_eq!(stage.room_needed(), 1000);
    }
}

#[test]
fn only_a_write_that_was_said_to_may_wait_for_the_store() {
    let directory = tempfile::tempdir().unwrap();
    let space = StagingSpace::with_limits(open(&directory, 0), MIB, 100 * MIB);
    let write = Edit::Append(vec![1; 4096].into());
    let mut stages = [(); 4].map(|()| Stage::new(&space, &write));
    let (mut warned, mut stored) = (0, 0);
    for turn in 0..400 {
        let stage = &mut stages[turn % 4];
        let (may_block, in_memory) = (stage.may_block(&write), stage.allowance.taken_bytes());
        stage.apply(&write).unwrap();
        let has_stored = stage.allowance.taken_bytes() <= in_memory;
        assert!(may_block || !has_stored, "write {turn}");
        (warned, stored) = (warned + usize::from(may_block), stored + usize::from(has_stored));
    }
    assert!(stored > 0 && warned < 100, "{stored} writes stored something, and {warned} were said to");
}
