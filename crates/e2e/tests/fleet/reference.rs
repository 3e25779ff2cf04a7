//! Random calls have the same results on the mount as in an ordinary directory.

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use hawser_e2e::{Site, Topology, converge, fleet, privileged};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::fs::{CWD, RenameFlags, renameat_with};

const HANDLES: usize = 4;

/// A tree, and the files that the test has open in it.
struct Subject {
    root: PathBuf,
    handles: [Option<File>; HANDLES],
}

impl Subject {
    fn new(root: PathBuf) -> Self {
        Self { root, handles: Default::default() }
    }

    /// Makes the call that `seed` stands for, and says what it was and what came of it.
    fn step(&mut self, seed: u64) -> (String, Result<Vec<u8>, Option<i32>>) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        // Few names, so that calls collide in every way.
        let mut path = || -> PathBuf {
            let depth = *[1, 1, 1, 2, 2, 3].choose(&mut rng).unwrap();
            (0..depth).map(|_| ["a", "b", "c", "d"].choose(&mut rng).unwrap()).collect()
        };
        let (first, second) = (path(), path());
        let (path, other) = (self.root.join(&first), self.root.join(&second));
        let (slot, offset) = (rng.random_range(0..HANDLES), rng.random_range(0..150_000));
        let mut data = vec![0; *[3, 5000, 70_000].choose(&mut rng).unwrap()];
        rng.fill(&mut data[..]);
        let handle = self.handles[slot].as_ref().ok_or(io::Error::from_raw_os_error(0));
        let done = |result: io::Result<()>| result.map(|()| Vec::new());
        let rename = |flags| done(renameat_with(CWD, &path, CWD, &other, flags).map_err(Into::into));

        let (call, result) = match rng.random_range(0..30) {
            0..3 => ("mkdir", done(fs::create_dir(&path))),
            3..5 => ("rmdir", done(fs::remove_dir(&path))),
            5..7 => ("unlink", done(fs::remove_file(&path))),
            7..10 => ("rename", rename(RenameFlags::empty())),
            10 => ("rename without replacing", rename(RenameFlags::NOREPLACE)),
            11 => ("exchange", rename(RenameFlags::EXCHANGE)),
            12 => ("symlink", done(symlink(second.file_name().unwrap(), &path))),
            13 => (
                "chmod",
                done(fs::set_permissions(&path, Permissions::from_mode(0o700 | (offset as u32 & 0o77)))),
            ),
            14..16 => ("write whole", done(fs::write(&path, &data))),
            16 => ("read whole", fs::read(&path)),
            17..20 => {
                let (append, fresh) = (rng.random_ratio(1, 3), rng.random_ratio(1, 4));
                let mut options = OpenOptions::new();
                options.read(true).write(true).append(append).truncate(fresh && !append).create(true);
                ("open", done(options.open(&path).map(|file| self.handles[slot] = Some(file))))
            }
            20..24 => ("pwrite", done(handle.and_then(|file| file.write_all_at(&data, offset)))),
            24 => ("write", done(handle.and_then(|mut file| file.write_all(&data)))),
            25 => ("ftruncate", done(handle.and_then(|file| file.set_len(offset)))),
            26 => ("fsync", done(handle.and_then(File::sync_all))),
            27 => ("close", Ok(vec![self.handles[slot].take().is_some().into()])),
            28 => (
                "pread",
                handle.and_then(|file| file.read_at(&mut data, offset)).map(|len| data[..len].to_vec()),
            ),
            _ => (
                "fstat",
                handle.and_then(File::metadata).map(|stat| format!("{} {}", stat.len(), stat.nlink()).into()),
            ),
        };
        (
            format!("{call} {first:?} {second:?} handle {slot} offset {offset}"),
            result.map_err(|error| error.raw_os_error()),
        )
    }
}

/// Each thing in a tree, with its mode and a hash of its bytes or its target.
fn describe(root: &Path, inside: &Path) -> Vec<String> {
    let mut lines = Vec::new();
    for item in fs::read_dir(root.join(inside)).unwrap().map(Result::unwrap) {
        let (path, stat) = (inside.join(item.file_name()), item.metadata().unwrap());
        let body = match stat.file_type() {
            kind if kind.is_file() => {
                format!("{} {}", stat.len(), blake3::hash(&fs::read(item.path()).unwrap()))
            }
            kind if kind.is_symlink() => format!("{:?}", fs::read_link(item.path()).unwrap()),
            _ => {
                lines.extend(describe(root, &path));
                String::new()
            }
        };
        lines.push(format!("{path:?} {:o} {body}", stat.mode()));
    }
    lines.sort();
    lines
}

#[test]
fn random_calls_on_any_node_do_what_they_do_on_a_local_disk_and_another_site_agrees() {
    if !privileged() {
        return;
    }
    const ROUNDS: u64 = 30;
    const CALLS: u64 = 150;
    let lab = fleet(Topology::new([Site::new("bergen"), Site::new("skarv").nodes(3)]));
    let local = tempfile::tempdir().unwrap();
    let describe = |root: &Path| describe(root, Path::new(""));
    for (round, node) in (0..ROUNDS).zip(lab.nodes("skarv").iter().cycle()) {
        let (mut reference, mut mounted) = (Subject::new(local.path().into()), Subject::new(lab.mount(node)));
        assert_eq!(describe(&mounted.root), describe(&reference.root), "before round {round}, on {node}");
        for seed in round * CALLS..(round + 1) * CALLS {
            let ((call, expected), (_, got)) = (reference.step(seed), mounted.step(seed));
            let brief = |result: &Result<Vec<u8>, _>| result.clone().map(|bytes| bytes.len());
            assert!(
                got == expected,
                "call {seed}, {call}: {:?} instead of {:?}",
                brief(&got),
                brief(&expected)
            );
        }
        assert_eq!(describe(&mounted.root), describe(&reference.root), "after round {round}, on {node}");
    }
    converge(&lab);
    assert_eq!(describe(&lab.mount("bergen")), describe(local.path()));
    assert!(lab.conflicts("bergen").unwrap().is_empty());
}
