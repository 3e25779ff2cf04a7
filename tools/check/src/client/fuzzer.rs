//! Random calls by several users on a handful of names, with files kept open across whatever happens.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt, lchown, symlink};
use std::path::Path;
use std::time::UNIX_EPOCH;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::fs::{CWD, FallocateFlags, FlockOperation, OFlags, RenameFlags};
use rustix::io::Errno;

use super::Post;
use super::arbiter::Record;
use super::patterns::close;
use super::session::{Session, as_user, names_in, state_of};
use crate::history::Syscall::{self, *};
use crate::history::{Error, Micros, Op, Outcome, SECOND};
use crate::layout::{TENANTS, parent_of};

/// Some mean something to Hawser: a backup, a lock file, and a database with its companions.
const FILES: [&str; 8] = ["a.dwg", "a.dwg", "b.dwg", "a.bak", "a.dwl", "c.db", "c.db-wal", "c.db-journal"];
const DIRECTORIES: [&str; 3] = ["x", "y", "z"];
const MOST_OPEN: usize = 4;
/// A file is closed once it has been open for longer. That is past every timer that saves it.
const LONGEST_OPEN: Micros = 35 * SECOND;

struct Handle {
    file: File,
    path: String,
    opened: Micros,
    writes: bool,
    is_exclusive: bool,
    /// Whether it has taken an `fcntl` lock, and a `flock`.
    locks: [bool; 2],
}

/// The files that one process has open.
#[derive(Default)]
pub struct Fuzzer(Vec<Handle>);

impl Fuzzer {
    /// Makes a few calls as one user. Returns the mean pause after them, in ms.
    pub fn step(&mut self, session: &mut Session) -> u64 {
        let user = *[0, 0, TENANTS[0], TENANTS[1]].choose(&mut session.rng).expect("some users");
        let rng = &mut ChaCha8Rng::seed_from_u64(session.rng.random());
        let mut calls = || {
            let directory = wander(session, rng);
            for _ in 0..rng.random_range(1..6) {
                let locks = self
                    .0
                    .iter()
                    .filter(|handle| handle.is_exclusive || handle.locks.contains(&true))
                    .map(|handle| handle.opened);
                session.locked_since = locks.min();
                if !self.0.is_empty() && rng.random_ratio(2, 5) {
                    self.on_handle(session, rng);
                } else {
                    self.on_path(session, &directory, rng);
                }
            }
        };
        if user == 0 || as_user(user, &mut calls).is_none() {
            calls();
        }
        500
    }

    /// Closes everything.
    pub fn finish(&mut self, session: &mut Session) {
        self.0.drain(..).for_each(|handle| handle.close(session));
    }

    fn on_path(&mut self, session: &mut Session, directory: &str, rng: &mut ChaCha8Rng) {
        let path = &any_name(session, directory, rng);
        let folder = &format!("{directory}/{}", DIRECTORIES.choose(rng).expect("some names"));
        let (bytes, number) = (some_bytes(rng), rng.random_range(0..20_000));
        let now = session.now();
        match rng.random_range(0..40) {
            0..8 if self.0.len() < MOST_OPEN => {
                let access =
                    *[OFlags::RDONLY, OFlags::WRONLY, OFlags::RDWR, OFlags::RDWR].choose(rng).expect("some");
                let writes = access != OFlags::RDONLY;
                let extras = [
                    (OFlags::CREATE, 2),
                    (OFlags::EXCL, 8),
                    (OFlags::TRUNC, 4),
                    (OFlags::APPEND, 4),
                    (OFlags::SYNC, 12),
                ];
                let extras = extras.into_iter().filter(|&(_, one_in)| writes && rng.random_ratio(1, one_in));
                let flags = extras.fold(access | OFlags::CLOEXEC, |flags, (flag, _)| flags | flag);
                call(session, Open, path, format!("{flags:?}"), |full| {
                    let file = rustix::fs::open(full, flags, 0o666.into())?.into();
                    self.0.push(Handle {
                        file,
                        path: path.clone(),
                        opened: now,
                        writes,
                        is_exclusive: flags.contains(OFlags::EXCL),
                        locks: [false; 2],
                    });
                    Ok(())
                });
            }
            0..11 => call(session, Make, path, "write", |full| save(full, &bytes)),
            11..14 => call(session, Make, path, "replace", |full| {
                let temporary = full.with_file_name(format!("t{}", number % 3));
                save(&temporary, &bytes)?;
                Ok(fs::rename(temporary, full)?)
            }),
            14..17 => call(session, Look, path, "read", |full| Ok(fs::read(full).map(drop)?)),
            17 => call(session, Look, path, "attributes", |full| {
                fs::symlink_metadata(full)?;
                Ok(xattr::list(full).and_then(|_| state_of(full)).map(drop)?)
            }),
            18..21 => call(session, Make, folder, "mkdir", |full| {
                fs::create_dir(full)?;
                Ok(fs::set_permissions(full, Permissions::from_mode(0o777))?)
            }),
            21 => {
                call(session, Make, path, "symlink", |full| Ok(symlink(FILES[number % FILES.len()], full)?))
            }
            22..26 => call(session, Remove, path, "unlink", |full| Ok(fs::remove_file(full)?)),
            26 => call(session, Remove, folder, "rmdir", |full| Ok(fs::remove_dir(full)?)),
            27..34 => {
                let there = if rng.random_ratio(2, 3) { directory.to_owned() } else { wander(session, rng) };
                let (from, to) = match rng.random_range(0..4) {
                    0 => (folder, format!("{there}/{}", DIRECTORIES[number % DIRECTORIES.len()])),
                    _ => (path, any_name(session, &there, rng)),
                };
                let flags = [
                    RenameFlags::empty(),
                    RenameFlags::empty(),
                    RenameFlags::NOREPLACE,
                    RenameFlags::EXCHANGE,
                ];
                let flags = *flags.choose(rng).expect("some flags");
                session.call(Op::Fuzz(from.clone(), Rename, format!("{to} {flags:?}")), |top| {
                    rustix::fs::renameat_with(CWD, top.join(from), CWD, top.join(to), flags)?;
                    Ok(Outcome::Done)
                });
            }
            34..39 => {
                let how =
                    *["chmod", "chown", "truncate", "setxattr", "removexattr"].choose(rng).expect("some");
                call(session, Mark, path, how, |full| {
                    Ok(match how {
                        "chmod" => fs::set_permissions(
                            full,
                            Permissions::from_mode([0o777, 0o777, 0o755, 0o700][number % 4]),
                        ),
                        "chown" => lchown(full, Some(TENANTS[number % 2]), None),
                        "truncate" => nix::unistd::truncate(full, number as i64).map_err(io::Error::from),
                        "setxattr" => {
                            xattr::set(full, format!("user.{}", number % 2), &bytes[..bytes.len().min(200)])
                        }
                        _ => xattr::remove(full, format!("user.{}", number % 2)),
                    }?)
                });
            }
            _ if session.post.hawser.is_some() => {
                let post = session.post.clone();
                let verb = *["status", "history", "restore", "resolve", "resolve"].choose(rng).expect("some");
                call(session, Command, path, verb, |_| match verb {
                    "resolve" => resolve(&post, parent_of(path), rng),
                    _ => post.hawser(&[verb, &post.full(path)]).map(drop),
                });
            }
            _ => {}
        }
    }

    fn on_handle(&mut self, session: &mut Session, rng: &mut ChaCha8Rng) {
        let now = session.now();
        let old = self.0.iter().position(|handle| now > handle.opened + LONGEST_OPEN);
        let mut handle = self.0.swap_remove(old.unwrap_or_else(|| rng.random_range(0..self.0.len())));
        if old.is_some() || rng.random_ratio(1, 5) {
            return handle.close(session);
        }
        let (bytes, offset) = (some_bytes(rng), rng.random_range(0..20_000));
        let lock = [
            FlockOperation::NonBlockingLockExclusive,
            FlockOperation::NonBlockingLockShared,
            FlockOperation::Unlock,
        ];
        let lock = *lock.choose(rng).expect("some operations");
        let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let mut on = |syscall, how: &str, work: &dyn Fn(&File) -> io::Result<()>| {
            session.change(
                Op::Fuzz(handle.path.clone(), syscall, format!("{how} (open since {})", handle.opened)),
                |_| work(&handle.file).map_err(|error| Error::from(error).since(handle.opened)),
            )
        };
        let kind = rng.random_range(if handle.writes { 0..20 } else { 12..20 });
        let worked = match kind {
            0..4 => on(Write, "write", &|mut file| file.write_all(&bytes)),
            4..7 => on(Write, "pwrite", &|file| file.write_all_at(&bytes, offset)),
            7 => on(Write, "ftruncate", &|file| file.set_len(offset % 2 * offset)),
            8 => on(Write, "punch", &|file| Ok(rustix::fs::fallocate(file, hole, offset / 2, 5000)?)),
            9 => on(Write, "close a duplicate", &|file| file.try_clone().map(drop)),
            10..12 => on(Write, "fsync", &File::sync_all),
            12..15 => on(Read, "pread", &|file| {
                file.metadata().and_then(|_| file.read_at(&mut [0; 9000], offset / 4)).map(drop)
            }),
            15 => on(MarkOpen, "futimens", &|file| file.set_modified(UNIX_EPOCH)),
            16 => on(MarkOpen, "fsetxattr", &|file| xattr::FileExt::set_xattr(file, "user.0", b"open")),
            17 => on(Lock, &format!("fcntl {lock:?}"), &|file| Ok(rustix::fs::fcntl_lock(file, lock)?)),
            _ => on(Lock, &format!("flock {lock:?}"), &|file| Ok(rustix::fs::flock(file, lock)?)),
        };
        if worked && kind >= 17 {
            handle.locks[usize::from(kind > 17)] = lock != FlockOperation::Unlock;
        }
        if worked || rng.random() { self.0.push(handle) } else { handle.close(session) }
    }
}

impl Handle {
    fn close(self, session: &mut Session) {
        let how = format!("close (open since {})", self.opened);
        let close =
            |_: &Path| close(self.file).map(|()| Outcome::Done).map_err(|error| error.since(self.opened));
        let outcome = session.call(Op::Fuzz(self.path.clone(), Write, how), close);
        if self.is_exclusive && matches!(outcome, Outcome::Failed(error) if error.is(&[Errno::IO])) {
            session.lost_names.push((self.path, self.opened));
        }
    }
}

fn call(
    session: &mut Session,
    syscall: Syscall,
    path: &str,
    how: impl Into<String>,
    work: impl FnOnce(&Path) -> Result<(), Error>,
) {
    session.change(Op::Fuzz(path.into(), syscall, how.into()), work);
}

fn list(session: &mut Session, directory: &str) -> Vec<String> {
    let op = Op::Fuzz(directory.into(), Look, "list".into());
    match session.call(op, |top| Ok(Outcome::Names(names_in(&top.join(directory))?))) {
        Outcome::Names(names) => names,
        _ => Vec::new(),
    }
}

/// Walks down from the top at random.
fn wander(session: &mut Session, rng: &mut ChaCha8Rng) -> String {
    let mut directory = "fuzz".to_owned();
    while rng.random() {
        let mut names = list(session, &directory);
        names.retain(|name| DIRECTORIES.iter().any(|stem| name.starts_with(stem)));
        let Some(name) = names.choose(rng) else { break };
        directory = format!("{directory}/{name}");
    }
    directory
}

/// One of the usual names, or whatever is there: so conflict copies and directories too.
fn any_name(session: &mut Session, directory: &str, rng: &mut ChaCha8Rng) -> String {
    let present = if rng.random_ratio(1, 3) { list(session, directory) } else { Vec::new() };
    let usual = FILES.choose(rng).expect("some names");
    format!("{directory}/{}", present.choose(rng).map_or(*usual, String::as_str))
}

/// Often the same few bytes, since equal files merge.
fn some_bytes(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let mut bytes = vec![b'x'; *[0, 10, 10, 300, 300, 300, 5000, 20_000].choose(rng).expect("some lengths")];
    if bytes.len() > 10 {
        rng.fill(&mut bytes[..100]);
    }
    bytes
}

fn save(path: &Path, bytes: &[u8]) -> Result<(), Error> {
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o666).open(path)?;
    file.write_all(bytes)?;
    close(file)
}

fn resolve(post: &Post, directory: &str, rng: &mut ChaCha8Rng) -> Result<(), Error> {
    let records: Vec<Record> = post.answer(&["conflicts", &post.full(directory), "--json"])?;
    let Some(record) = records.choose(rng) else { return Ok(()) };
    let choices: &[_] = match record.copy_path {
        Some(_) => &["--keep=original", "--keep=copy", "--keep=both"],
        None => &["--redo", "--dismiss"],
    };
    post.hawser(&["resolve", "--id", &record.id, choices.choose(rng).expect("some choices")]).map(drop)
}
