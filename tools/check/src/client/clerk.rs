//! A user who changes names and attributes, and never any bytes: see [`Dial`].

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, chown, symlink};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, utimensat};

use super::session::{Session, names_in, state_of};
use crate::history::{Op, Outcome};
use crate::layout::{Dial, site_of};

const ATTRIBUTE: &str = "user.dial";
/// The file in a [`Dial::Folder`].
const INSIDE: &str = "inside";

/// Returns the mean pause after it, in ms.
pub fn step(session: &mut Session, resting: bool) -> u64 {
    let dial = *Dial::ALL.choose(&mut session.rng).expect("some dials");
    if !resting && session.rng.random_ratio(1, 8) {
        if dial != Dial::Owner || nix::unistd::geteuid().is_root() {
            // Not from the seed, so that a client that is started again repeats no number.
            let to = rand::random_range(1..1 << 31);
            session.change(Op::Turn(dial.path(&session.post.node), to), |path| turn(dial, path, to));
        }
    } else {
        let mut nodes = session.fleet.nodes();
        if session.rng.random() {
            nodes.retain(|node| site_of(node) == session.site());
        }
        let path = dial.path(nodes.choose(&mut session.rng).expect("this node is in the fleet"));
        look(session, dial, &path);
    }
    50
}

fn look(session: &mut Session, dial: Dial, path: &str) {
    let seen = session.call(Op::Items(path.into()), |top| Ok(Outcome::Items(read(dial, &top.join(path))?)));
    let Outcome::Items(numbers) = seen else { return };
    let file = match (dial, &numbers[..]) {
        (Dial::Name, [Some(number)]) => format!("{path}/{number}"),
        (Dial::Folder, [Some(number)]) => format!("{path}/{number}/{INSIDE}"),
        _ => return,
    };
    session.call(Op::State(file.clone()), |top| Ok(Outcome::State(state_of(&top.join(file))?)));
}

/// Makes a dial that shows 0.
pub fn make(dial: Dial, path: &Path) -> io::Result<()> {
    let zero = path.join("0");
    match dial {
        Dial::Name => fs::create_dir(path).and_then(|()| fs::write(zero, "name")),
        Dial::Folder => fs::create_dir_all(&zero).and_then(|()| fs::write(zero.join(INSIDE), "folder")),
        Dial::Stock => fs::create_dir_all(zero),
        Dial::Link => symlink("0", path),
        Dial::Owner => fs::write(path, ""),
        Dial::Time => fs::write(path, "").and_then(|()| File::open(path)?.set_modified(UNIX_EPOCH)),
        Dial::Attribute => fs::write(path, "").and_then(|()| turn(dial, path, 0)),
    }
}

fn turn(dial: Dial, path: &Path, to: u64) -> io::Result<()> {
    let name = to.to_string();
    match dial {
        Dial::Name | Dial::Folder => {
            let old = names_in(path)?.pop().ok_or(io::ErrorKind::NotFound)?;
            fs::rename(path.join(old), path.join(name))
        }
        Dial::Stock => {
            let old = names_in(path)?;
            fs::create_dir(path.join(name))?;
            old.iter().try_for_each(|old| fs::remove_dir(path.join(old)))
        }
        Dial::Link => {
            let temporary = path.with_file_name(format!("~{name}.tmp"));
            symlink(name, &temporary).and_then(|()| fs::rename(temporary, path))
        }
        Dial::Owner => chown(path, u32::try_from(to).ok(), None),
        Dial::Time => {
            let time = Timespec::try_from(Duration::from_secs(to)).map_err(io::Error::other)?;
            let times = Timestamps { last_access: time, last_modification: time };
            Ok(utimensat(CWD, path, &times, AtFlags::empty())?)
        }
        Dial::Attribute => xattr::set(path, ATTRIBUTE, name.as_bytes()),
    }
}

/// What a dial shows. Anything that is no number is `None`.
pub fn read(dial: Dial, path: &Path) -> io::Result<Vec<Option<u64>>> {
    let number = |text: &str| text.parse().ok();
    Ok(match dial {
        Dial::Name | Dial::Folder | Dial::Stock => names_in(path)?.iter().map(|name| number(name)).collect(),
        Dial::Link => vec![fs::read_link(path)?.to_str().and_then(number)],
        Dial::Owner => vec![Some(fs::metadata(path)?.uid().into())],
        Dial::Time => vec![fs::metadata(path)?.mtime().try_into().ok()],
        Dial::Attribute => {
            vec![number(&String::from_utf8_lossy(&xattr::get(path, ATTRIBUTE)?.unwrap_or_default()))]
        }
    })
}
