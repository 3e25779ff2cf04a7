//! Changes to a tree that every node changes. There are few names, so that they often collide.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown, symlink};
use std::path::Path;

use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::fs::{AtFlags, CWD, RenameFlags, Timespec, Timestamps, renameat_with, utimensat};

use super::content::Content;
use super::session::Session;
use crate::history::{Op, Outcome, Pattern};
use crate::layout::{name_of, unique_name, unique_number};

/// Mostly for directories. Sometimes a file takes one.
const NAMES: [&str; 4] = ["deck", "hull", "keel", "mast"];

/// Returns the mean pause after it, in ms.
pub fn step(session: &mut Session) -> u64 {
    let (directory, names) = wander(session);
    let inside = |name: &str| format!("{directory}/{name}");
    let common = inside(NAMES.choose(&mut session.rng).expect("some names"));
    let files: Vec<_> = names.iter().filter(|name| unique_number(name).is_some()).collect();
    let file = files.choose(&mut session.rng).map(|name| inside(name));

    match (session.rng.random_range(0..40), file) {
        (0..7, _) => drop(session.change(Op::MakeDir(common), |path| fs::create_dir(path))),
        (7..12, _) if directory != "tree" => {
            let to = format!("{}/{}", wander(session).0, name_of(&common));
            rename(session, &directory, &to);
        }
        (12..15, _) if directory != "tree" => {
            files.iter().take(4).for_each(|name| delete(session, inside(name)));
            session.change(Op::RemoveDir(directory), |path| fs::remove_dir(path));
        }
        (15..18, Some(file)) => {
            let to = format!("{}/{}", wander(session).0, name_of(&file));
            rename(session, &file, &to);
        }
        (18..21, Some(file)) => delete(session, file),
        (21..29, Some(file)) => edit(session, &file),
        (29..33, file) => mark(session, file.filter(|_| rand::random()).unwrap_or(directory)),
        (33, _) => drop(
            session.change(Op::Link(inside("link")), |path| symlink(rand::random::<u8>().to_string(), path)),
        ),
        (34, _) if directory != "tree" => create(session, &common),
        (35, _) => create(session, &inside("notes.txt")),
        _ => create(session, &inside(&unique_name(rand::random()))),
    }
    400
}

/// Walks down from the top at random, and returns where it stopped and what is there.
fn wander(session: &mut Session) -> (String, Vec<String>) {
    let mut directory = "tree".to_owned();
    loop {
        let names = session.list(&directory);
        let below: Vec<_> = names.iter().filter(|name| NAMES.contains(&name.as_str())).collect();
        match below.choose(&mut session.rng) {
            Some(name) if session.rng.random_ratio(2, 3) => directory = format!("{directory}/{name}"),
            _ => return (directory, names),
        }
    }
}

fn create(session: &mut Session, path: &str) {
    let content = Content::fresh(&mut session.rng, 1000);
    session.save(path, None, &content, Pattern::Create);
}

/// Two nodes of a site that wrote one file in place at once could rightly mix their ranges.
fn edit(session: &mut Session, path: &str) {
    if unique_number(path).is_some_and(|number| session.is_mine(number as usize))
        && let Some(loaded) = session.load(path, false).filter(|loaded| loaded.version().is_some())
    {
        let content = Content::edited(&mut session.rng, &loaded.bytes);
        session.save(path, Some(loaded), &content, Pattern::Truncate);
    }
}

fn delete(session: &mut Session, path: String) {
    session.change(Op::Delete(path), |path| fs::remove_file(path));
}

fn rename(session: &mut Session, from: &str, to: &str) {
    session.call(Op::Move(from.into(), to.into()), |top| {
        renameat_with(CWD, top.join(from), CWD, top.join(to), RenameFlags::NOREPLACE)?;
        Ok(Outcome::Done)
    });
}

fn mark(session: &mut Session, path: String) {
    let (which, value) = (session.rng.random_range(0..4), session.rng.random_range(0..1000));
    let is_file = unique_number(&path).is_some();
    let time = Timespec { tv_sec: 1_700_000_000 + i64::from(value), tv_nsec: value.into() };
    // Directories keep their modes and owners, since only those that the same people may read merge.
    session.change(Op::Mark(path), |path: &Path| match which {
        0 if is_file => fs::set_permissions(path, Permissions::from_mode(0o600 | value & 0o177)),
        1 if is_file && nix::unistd::geteuid().is_root() => chown(path, Some(value), Some(value)),
        2 => {
            let times = Timestamps { last_access: time, last_modification: time };
            Ok(utimensat(CWD, path, &times, AtFlags::empty())?)
        }
        _ => xattr::set(path, format!("user.mark{}", value % 2), value.to_string().as_bytes()),
    });
}
