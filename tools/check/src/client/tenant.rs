//! Users who keep secrets among each other's files, and try every way of reading the others'.
//!
//! A secret is saved with mode 0600 in a common directory, or with any mode in a directory that its
//! owner has taken home. No owner ever changes a mode, or moves anything out of their home.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, symlink};
use std::path::Path;

use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::fs::{CWD, OFlags, RenameFlags, renameat_with};
use rustix::io::Errno;

use super::arbiter::Record;
use super::archivist::Past;
use super::content::{Content, recognise};
use super::patterns::close;
use super::session::{Session, as_user, names_in};
use crate::history::{Error, Op, Outcome, Seen, Version};
use crate::layout::{COMMON, TENANTS, VISITOR, home};

const FILES: [&str; 4] = ["bid", "pay", "will", "diary"];
const FOLDERS: usize = 6;

/// Returns the mean pause after it, in ms.
pub fn step(session: &mut Session) -> u64 {
    let user = *[TENANTS[0], TENANTS[1], VISITOR].choose(&mut session.rng).expect("some users");
    as_user(user, || act(session, user));
    300
}

fn act(session: &mut Session, user: u32) {
    let name = FILES.choose(&mut session.rng).expect("some names");
    let file = format!("{COMMON}/{name}");
    let [folder, other] = [(); 2].map(|()| format!("{COMMON}/d{}", session.rng.random_range(0..FOLDERS)));
    let meddling = |path: &str, how: &str| Op::Meddle(path.into(), user, how.into());
    let post = session.post.clone();
    match session.rng.random_range(0..24) {
        0..3 => save(session, user, &file, |path, content| replace(path, content, user)),
        3..5 if user != VISITOR => save(session, user, &file, |path, content| rewrite(path, content, user)),
        5 if session.rng.random() => {
            _ = session.change(meddling(&file, "unlink"), |path| fs::remove_file(path))
        }
        5 => {
            session.change(meddling(&file, "replace by a link"), |path| {
                let temporary = path.with_extension(rand::random::<u32>().to_string());
                symlink("nowhere", &temporary).and_then(|()| fs::rename(temporary, path))
            });
        }
        6..8 => _ = session.change(meddling(&folder, "mkdir"), make_open_directory),
        8..10 if user != VISITOR => {
            let taken = format!("{}/{}", home(user), rand::random::<u32>());
            if rename(session, user, &folder, &taken) {
                let write = |path: &Path, content: &Content| write(create(path, 0o644)?, content);
                save(session, user, &format!("{taken}/{name}"), write);
            }
        }
        // Only the visitor does, since a tenant's own move may rightly carry their secret into the open.
        8..10 => _ = rename(session, user, &folder, &other),
        10 => {
            session.change(meddling(&file, "restore"), |_| {
                let full = post.full(&file);
                let past: Past = post.answer(&["history", &full, "--json"])?;
                let version = past.versions.iter().rfind(|it| it.here && rand::random());
                let version = version.iter().flat_map(|it| ["--version", &it.id]);
                post.hawser(&["restore", &full].into_iter().chain(version).collect::<Vec<_>>()).map(drop)
            });
        }
        11 => {
            session.change(meddling(COMMON, "resolve"), |_| {
                let mut records: Vec<Record> = post.answer(&["conflicts", &post.full(COMMON), "--json"])?;
                records.retain(|record| record.copy_path.is_some());
                let Some(record) = records.choose(&mut rand::rng()) else { return Ok(()) };
                let keep = ["original", "copy", "both"].choose(&mut rand::rng()).expect("some choices");
                post.hawser(&["resolve", "--id", &record.id, "--keep", keep]).map(drop)
            });
        }
        12..15 => {
            let path = if session.rng.random_ratio(3, 4) { file } else { format!("{folder}/{name}") };
            session.call(Op::Peek(path.clone(), user), |_| {
                let full = post.full(&path);
                let past: Past = post.answer(&["history", &full, "--json"])?;
                let here: Vec<_> = past.versions.iter().filter(|version| version.here).collect();
                let some = here.choose_multiple(&mut rand::rng(), 3);
                Ok(glimpsed(some.flat_map(|version| post.hawser(&["history", &full, "--cat", &version.id]))))
            });
        }
        _ => {
            let top = if session.rng.random_ratio(1, 8) { "homes" } else { COMMON };
            session.call(Op::Peek(top.into(), user), |mount| Ok(glimpsed(rummage(&mount.join(top), 3)?)));
        }
    }
}

/// Reads some of what can be read beneath a directory.
fn rummage(directory: &Path, depth: usize) -> std::io::Result<Vec<Vec<u8>>> {
    let mut found = Vec::new();
    for name in names_in(directory)?.choose_multiple(&mut rand::rng(), 10) {
        match fs::read(directory.join(name)) {
            Ok(bytes) => found.push(bytes),
            Err(_) if depth > 1 => {
                found.extend(rummage(&directory.join(name), depth - 1).unwrap_or_default())
            }
            Err(_) => {}
        }
    }
    Ok(found)
}

fn glimpsed(files: impl IntoIterator<Item = Vec<u8>>) -> Outcome {
    let version = |bytes: Vec<u8>| -> Option<Version> {
        match recognise(&bytes) {
            Seen::Whole(version) => Some(version),
            Seen::Torn(version) => version,
            _ => None,
        }
    };
    Outcome::Glimpsed(files.into_iter().filter_map(version).collect())
}

fn save(
    session: &mut Session,
    user: u32,
    path: &str,
    how: impl FnOnce(&Path, &Content) -> Result<(), Error>,
) {
    let content = Content::fresh(&mut session.rng, 200);
    let op = match user {
        VISITOR => Op::Meddle(path.into(), user, "replace".into()),
        _ => Op::Confide(path.into(), user, content.version),
    };
    session.change(op, |path| how(path, &content));
}

fn replace(path: &Path, content: &Content, user: u32) -> Result<(), Error> {
    let temporary = path.with_extension(content.version.0.to_string());
    write(create(&temporary, if user == VISITOR { 0o644 } else { 0o600 })?, content)?;
    Ok(fs::rename(temporary, path)?)
}

/// Saves in place, but only in a file that is this user's and private.
fn rewrite(path: &Path, content: &Content, user: u32) -> Result<(), Error> {
    let file = File::options().write(true).custom_flags(OFlags::NOFOLLOW.bits() as i32).open(path)?;
    let meta = file.metadata()?;
    if meta.uid() != user || meta.mode() & 0o077 != 0 {
        return Err(Errno::ACCESS.into());
    }
    file.set_len(0)?;
    write(file, content)
}

fn create(path: &Path, mode: u32) -> std::io::Result<File> {
    File::options().write(true).create_new(true).mode(mode).open(path)
}

fn write(mut file: File, content: &Content) -> Result<(), Error> {
    file.write_all(&content.bytes)?;
    close(file)
}

fn make_open_directory(path: &Path) -> Result<(), Errno> {
    let mask = rustix::process::umask(rustix::fs::Mode::empty());
    let made = rustix::fs::mkdir(path, 0o777.into());
    rustix::process::umask(mask);
    made
}

fn rename(session: &mut Session, user: u32, from: &str, to: &str) -> bool {
    let renamed = session.call(Op::Meddle(from.into(), user, format!("move to {to}")), |top| {
        renameat_with(CWD, top.join(from), CWD, top.join(to), RenameFlags::NOREPLACE)?;
        Ok(Outcome::Done)
    });
    renamed == Outcome::Done
}
