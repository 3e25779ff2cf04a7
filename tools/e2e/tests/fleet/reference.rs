//! Random calls have the same results on the mount as in an ordinary directory.

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use hawser_e2e::{PATIENCE, Site, Topology, converge, fleet, fleet_of, privileged, sh};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::fs::{CWD, RenameFlags, renameat_with};

const HANDLES: usize = 4;
/// Stands for the error number of a call on a handle that the test has not opened.
const NOT_OPEN: i32 = 0;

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
        let handle = self.handles[slot].as_ref().ok_or(io::Error::from_raw_os_error(NOT_OPEN));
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

#[test]
fn random_calls_on_all_nodes_at_once_fail_only_as_they_could_on_a_local_disk() {
    use libc::{EEXIST, EINVAL, EISDIR, ELOOP, ENOENT, ENOTDIR, ENOTEMPTY};
    const CALLS: u64 = 1500;
    const EXPLICABLE: [i32; 8] = [NOT_OPEN, EEXIST, EINVAL, EISDIR, ELOOP, ENOENT, ENOTDIR, ENOTEMPTY];
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("bergen"), Site::new("skarv").nodes(3)]));
    let program = |index: u64, node: &str| {
        let mut subject = Subject::new(lab.mount(node));
        let steps = (index * CALLS..(index + 1) * CALLS).map(|seed| subject.step(seed));
        let strange = steps.filter_map(|(call, result)| Some((call, result.err()?)));
        let strange = strange.filter(|(_, errno)| !errno.is_some_and(|errno| EXPLICABLE.contains(&errno)));
        strange.map(|(call, errno)| format!("{node}: {call}: {errno:?}")).collect::<Vec<_>>()
    };
    let strange: Vec<String> = std::thread::scope(|scope| {
        let nodes = ["bergen-1", "bergen-1", "skarv-1", "skarv-1", "skarv-2", "skarv-3"];
        let programs = (0..).zip(nodes).map(|(index, node)| scope.spawn(move || program(index, node)));
        programs.collect::<Vec<_>>().into_iter().flat_map(|program| program.join().unwrap()).collect()
    });
    assert!(strange.is_empty(), "{strange:#?}");
    converge(&lab);
}

#[test]
fn a_directory_that_another_site_moved_can_be_used_under_its_new_path_at_once() {
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen", "skarv"]);
    let here = |path| lab.mount("skarv").join(path);
    sh(here(""), "mkdir -p old/hull/deck new outer/inner; echo plan > old/hull/deck/plan");
    let (held, number) =
        (File::open(here("old/hull")).unwrap(), here("old/hull/deck").metadata().unwrap().ino());
    lab.settle(PATIENCE).unwrap();
    sh(lab.mount("bergen"), "mv old/hull new; mv outer/inner .; mv outer inner");
    lab.settle(PATIENCE).unwrap();

    // Unlike `mv`, which looks first, this meets the directory while the kernel holds its rename lock.
    fs::rename(here("new/hull"), here("hull")).unwrap();
    assert_eq!(here("hull/deck").metadata().unwrap().ino(), number);
    assert_eq!(held.metadata().unwrap().ino(), here("hull").metadata().unwrap().ino());
    assert_eq!(
        sh(here("hull/deck"), "mv ../../hull ../../inner/outer; cat plan ../../../outer/hull/deck/plan"),
        "plan\nplan\n"
    );
}

#[test]
fn a_write_that_is_refused_does_not_stay_in_the_kernels_cache() {
    // The largest size is the easiest way to a refusal, and it takes the same path as a full disk.
    const END: u64 = 1 << 43;
    if !privileged() {
        return;
    }
    let lab = fleet_of(&["bergen"]);
    let path = lab.mount("bergen").join("model");
    File::create(&path).unwrap().write_all_at(b"saved", END - 5).unwrap();
    let tail = || {
        let mut tail = [0; 5];
        File::open(&path).unwrap().read_exact_at(&mut tail, END - 5).map(|()| tail).unwrap()
    };
    lab.settle(PATIENCE).unwrap();
    assert_eq!(&tail(), b"saved");
    let refused = File::options().write(true).open(&path).unwrap().write_at(b"too long", END - 5);
    assert_eq!(refused.unwrap_err().raw_os_error(), Some(libc::EFBIG));
    assert_eq!(&tail(), b"saved");
}
